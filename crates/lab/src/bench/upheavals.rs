//! The faults that cost a leader most. A scenario asks for one by naming a stretch after it.

use safezone_protocol::TICK_MS;

use super::fault::{Fault, Signal};
use super::schedule::Step;
use crate::scenario::Traffic;

/// Longer than the 3 s, so that an alert must come while the fault is in force.
const DOWN_MS: u64 = 5000;
/// Longer than a lease, so that the new leader must do without the site.
const TAKEOVER_MS: u64 = 13_000;
const WAVES: usize = 16;
const WAVES_APART_MS: u64 = 8000;

/// Those that the scenario asks for, in order.
pub fn schedule(traffic: &Traffic) -> Vec<Step> {
    let (sites, mut steps) = (traffic.sites(), Vec::new());
    let mut add =
        |from_ms, lasts_ms, fault| steps.push(Step { from_ms, until_ms: from_ms + lasts_ms, fault });
    for (name, ticks) in traffic.stretches() {
        let from_ms = ticks.start * TICK_MS;
        match name {
            "takeover" => add(from_ms, TAKEOVER_MS, Fault::LeaderAndSite(sites - 1)),
            "freeze" => add(from_ms, DOWN_MS, Fault::Sites { signal: Signal::Pause, first: 0, end: sites }),
            "restart" => {
                let size = sites.div_ceil(WAVES);
                for (nth, first) in (0..).zip((0..sites).step_by(size)) {
                    let wave = Fault::Sites { signal: Signal::Stop, first, end: sites.min(first + size) };
                    add(from_ms + nth * WAVES_APART_MS, DOWN_MS, wave);
                }
            }
            _ => {}
        }
    }
    steps.sort_by_key(|step| step.from_ms);
    steps
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Options, Scenario};

    #[test]
    fn every_site_restarts_once_and_no_two_faults_overlap() {
        let options = Options { sites: Some(37), customers: Some(10), ..Options::default() };
        let traffic = Scenario::load("upheavals").unwrap().plan(&options).unwrap();
        let steps = schedule(&traffic);

        let stopped = steps.iter().flat_map(|step| match step.fault {
            Fault::Sites { signal: Signal::Stop, first, end } => first..end,
            _ => 0..0,
        });
        assert!(stopped.eq(0..37));
        assert!(steps.is_sorted_by(|a, b| a.until_ms < b.from_ms));
        assert!(steps.last().unwrap().until_ms < traffic.ticks() * TICK_MS);
    }
}

//! When a scenario will cross its limits, so that faults can be timed around that. It judges nothing.

use std::sync::Arc;

use rayon::prelude::*;
use safezone_zones::Finding;
use serde::Serialize;

use crate::scenario::Traffic;

/// A rule's value passing its limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Crossing {
    /// The first tick of the scenario on the new side.
    pub tick: u64,
    /// The rule's name.
    pub rule: String,
    /// False for a recovery.
    pub across: bool,
}

/// The story's crossings and recoveries, rule by rule, if every batch arrives on time.
pub fn crossings(traffic: &Arc<Traffic>) -> Vec<Crossing> {
    let panes = fleet_panes(traffic);
    let mut crossings = Vec::new();
    for rule in traffic.rules().rules().iter().filter(|rule| !rule.is_keyed()) {
        let (mut window, mut was_across) = (vec![0; rule.pane_indexes.len()], false);
        for (tick, pane) in (0..).zip(&panes) {
            let leaving = u64::checked_sub(tick, rule.window_ticks).map(|tick| &panes[tick as usize]);
            for (sum, &index) in window.iter_mut().zip(&rule.pane_indexes) {
                *sum += pane[index] - leaving.map_or(0, |pane| pane[index]);
            }
            let across = matches!(rule.condition.judge(&window), Finding::Across(_));
            if across != std::mem::replace(&mut was_across, across) && tick >= traffic.fill_ticks() {
                crossings.push(Crossing { tick, rule: rule.name.clone(), across });
            }
        }
    }
    crossings
}

/// The whole fleet's sums over each tick.
fn fleet_panes(traffic: &Arc<Traffic>) -> Vec<Vec<i128>> {
    let width = traffic.rules().pane_keys().len();
    let empty = || vec![vec![0; width]; traffic.ticks() as usize];
    let add = |total: &mut [i128], more: &[i128]| {
        total.iter_mut().zip(more).for_each(|(total, more)| *total += more)
    };
    let add_site = |mut totals: Vec<Vec<i128>>, site| {
        let (mut source, mut pane) = (traffic.site(site), vec![0; width]);
        for (tick, total) in (0..).zip(&mut totals) {
            source.pane(tick, &mut pane);
            add(total, &pane);
        }
        totals
    };
    (0..traffic.sites()).into_par_iter().with_min_len(32).fold(empty, add_site).reduce(
        empty,
        |mut totals, more| {
            totals.iter_mut().zip(&more).for_each(|(total, more)| add(total, more));
            totals
        },
    )
}

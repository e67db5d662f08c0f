//! Shippers hold batches back around the crossings and the other faults, and while their site is down.

use super::{Dice, Plan, Troubles};
use crate::sim::{Episode, Fault, Holdup, Target};

pub fn add(dice: &mut Dice, plan: &Plan, troubles: &mut Troubles) {
    let sites = plan.traffic.sites();
    for _ in 0..dice.pick(&[1, 2, 4]) {
        let (for_ms, trail_ms) = (dice.span(2000, 30_000), dice.one_in(3).then(|| dice.span(1500, 15_000)));
        let holdup = Holdup { percent: dice.pick(&[100, 100, 50, 10]), trail_ms };
        let at_ms = if dice.one_in(2) { troubles.instant() } else { troubles.near_a_fault(for_ms) };
        let episode = |site| Episode { at_ms, cue: None, for_ms, fault: Fault::Backlog(site, holdup) };
        troubles.add(dice.some_of(sites).into_iter().map(episode).collect());
    }
    let while_down = |episode: &Episode| match episode.fault {
        Fault::Kill(Target::Site(site), _)
        | Fault::PowerLoss(Target::Site(site), _)
        | Fault::Pause(Target::Site(site)) => {
            let fault = Fault::Backlog(site, Holdup { percent: 100, trail_ms: None });
            Some(Episode { fault, cue: None, ..*episode })
        }
        _ => None,
    };
    let kept = troubles.episodes().iter().filter_map(while_down).collect();
    troubles.add(kept);
}

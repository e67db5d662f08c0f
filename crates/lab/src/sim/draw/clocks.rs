//! One wall clock at a time is wrong as its node starts, while a site is on maintenance and edits are on their way.

use super::{Dice, Plan, Troubles};
use crate::sim::{Disk, Episode, Fault, Target, Way};

pub fn add(dice: &mut Dice, plan: &Plan, troubles: &mut Troubles) {
    let mut starts_ms = Vec::from_iter((0..dice.pick(&[1, 2, 3])).map(|_| troubles.near_a_fault(3000)));
    starts_ms.extend(dice.one_in(2).then_some(0));
    starts_ms.sort_unstable();
    let mut right_ms = 0;
    for at_ms in starts_ms {
        let (at_ms, site) = (at_ms.max(right_ms), Target::Site(dice.within(0..plan.members)));
        let standby = Target::Standby(dice.within(0..plan.coordinators));
        let node = dice.pick(&[site, standby, Target::Leader, Target::Leader]);
        // From a second to a year, either way.
        let by_ms = dice.pick(&[-1, 1]) * dice.span(1000, 365 * 86_400_000).cast_signed();
        let down_ms = dice.span(200, 2 * plan.rules.lease_ms());
        let for_ms = if at_ms == 0 { plan.boot_ms } else { down_ms } + dice.span(2000, 40_000);
        let episode = |for_ms, fault| Episode { at_ms, cue: None, for_ms, fault };
        troubles.add(vec![episode(for_ms, Fault::ClockStep(node, by_ms))]);
        right_ms = at_ms + for_ms + 1;
        if at_ms == 0 {
            continue;
        }
        // Now and then the others restart too, and the node with the wrong clock is the first to be back.
        let coordinators = Vec::from_iter((0..plan.coordinators).map(Target::Standby));
        let all = coordinators.iter().copied().chain((0..plan.members).map(Target::Site)).collect();
        let stop = dice.pick(&[Fault::Kill, Fault::PowerLoss]);
        troubles.add(vec![episode(down_ms, stop(node, Disk::Intact))]);
        for other in dice.pick(&[Vec::new(), Vec::new(), coordinators, all]) {
            troubles.add(vec![episode(down_ms + dice.span(100, 5000), stop(other, Disk::Intact))]);
        }
        if dice.one_in(2) {
            // Its leave runs out while the clock is wrong, and before the site is back.
            let site = dice.within(0..plan.members);
            let leave = episode(dice.within(1000..for_ms), Fault::Maintenance(site));
            let away = episode(for_ms, Fault::Isolate(Target::Site(site), Way::Both));
            troubles.add(vec![Episode { at_ms: at_ms - 1000, ..leave }, away]);
        }
    }
}

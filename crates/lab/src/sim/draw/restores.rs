//! Every coordinator stops, and starts again on an earlier state of the store.

use super::{Dice, Plan, Troubles};
use crate::sim::{Disk, Episode, Fault, Target};

pub fn add(dice: &mut Dice, plan: &Plan, troubles: &mut Troubles) {
    for _ in 0..dice.pick(&[1, 1, 2]) {
        let at_ms = troubles.instant() + dice.pick(&[0, 3000, 10_000]);
        let episode = |for_ms, fault| Episode { at_ms, cue: None, for_ms, fault };
        for coordinator in (0..plan.coordinators).map(Target::Standby) {
            troubles.add(vec![episode(dice.span(500, 8000), Fault::Kill(coordinator, Disk::Intact))]);
        }
        // By then no transaction is on its way any more.
        let transactions = dice.pick(&[2, 5, 20, 1000]);
        troubles.add(vec![Episode { at_ms: at_ms + 400, ..episode(1, Fault::StoreRollback(transactions)) }]);
        // The site at fault may be unable to say what it remembers.
        if dice.one_in(3) {
            let site = Target::Site(dice.within(0..plan.members));
            troubles.add(vec![episode(dice.span(1000, 30_000), Fault::Kill(site, Disk::Intact))]);
        }
    }
}

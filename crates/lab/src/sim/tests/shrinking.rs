//! The shrinker, on a bug that is planted in the simulated sites.

use super::*;
use crate::promises::Promise;

#[test]
fn a_lost_batch_is_cut_down_to_the_two_faults_that_lose_it() {
    let (mut plan, crossing_ms) = plan(1, 5, FLOOD);
    plan.acks_before_fsync = true;
    plan.episodes = vec![
        episode(36_000, 2000, Fault::Pause(Target::Standby(1))),
        episode(crossing_ms - 9000, 4000, Fault::SlowDisk(3)),
        episode(38_000, 500, Fault::StoreStall),
        episode(crossing_ms - 6000, 1000, Fault::PowerLoss(Target::Site(3), Disk::Intact)),
        episode(crossing_ms, 3000, Fault::Kill(Target::Leader, Disk::Intact)),
    ];
    let fails = |plan: &Plan| run(plan).verdict.broken.iter().any(|it| it.promise == Promise::InputKept);
    let shrunk = shrink(&plan, fails, || true);
    assert!(fails(&shrunk));
    assert!(shrunk.episodes.len() <= 2, "{:?}", shrunk.episodes);
    assert_eq!(shrunk.traffic.sites(), 1);
}

#[test]
fn a_failure_that_needs_luck_keeps_a_timing_that_shows_it() {
    let (mut plan, _) = plan(1, 2, FLOOD);
    plan.episodes =
        (0..6).map(|nth| episode(40_000 + nth, 500, Fault::StoreRollback(nth as usize))).collect();
    // Like a real race, this one moves to another timing whenever an episode is taken away.
    let fails = |plan: &Plan| {
        let has_cause = plan.episodes.iter().any(|episode| episode.fault == Fault::StoreRollback(4));
        has_cause && (plan.seed + plan.episodes.len() as u64) % 4 == 3
    };
    let shrunk = shrink(&plan, fails, || true);
    assert!(fails(&shrunk));
    assert_eq!(shrunk.episodes.len(), 1);
}

//! One member of a pair fails around a crossing. No site has an excuse in these runs.

use super::*;
use crate::promises::Promise;
use crate::sim::pairs::NEAR_MS;

/// A fleet of pairs, its crossing, and the site that is flooded.
fn pairs(seed: u64) -> (Plan, u64, usize) {
    let (plan, crossing_ms) = plan(seed, 3, FLOOD);
    let site = draw::scout(&plan.traffic).1;
    (Plan { has_pairs: true, round_trip_ms: 2..=NEAR_MS, ..plan }, crossing_ms, site)
}

#[test]
fn no_status_is_uncertain_or_late_whatever_befalls_one_member() {
    let (plan, crossing_ms, site) = pairs(1);
    let faults = [Target::Active(site), Target::Partner(site)].into_iter().flat_map(|member| {
        let ways = [Way::Both, Way::In, Way::Out].into_iter();
        let cuts = ways.flat_map(move |way| {
            [Fault::Isolate(member, way), Fault::CutSites(member, vec![], way), Fault::CutPeers(member, way)]
        });
        let disks = [Disk::Intact, Disk::Old(5000), Disk::Old(5001), Disk::Empty].into_iter();
        let deaths = disks.flat_map(move |disk| [Fault::Kill(member, disk), Fault::PowerLoss(member, disk)]);
        cuts.chain(deaths).chain([Fault::Pause(member)])
    });
    Vec::from_iter(faults).into_par_iter().for_each(|fault| {
        let plan = Plan { episodes: vec![episode(crossing_ms + 100, 6000, fault.clone())], ..plan.clone() };
        let outcome = run(&plan);
        assert!(
            plan.hits_only_members() && outcome.verdict.broken.is_empty(),
            "{fault:?}: {:?}",
            outcome.verdict.broken
        );
    });
}

#[test]
fn a_pair_that_acknowledges_too_soon_is_caught_when_its_standby_takes_over() {
    let (mut plan, crossing_ms, site) = pairs(2);
    plan.episodes = vec![episode(crossing_ms - 4000, 3000, Fault::SlowDisk(site))];
    assert_eq!(run(&plan).verdict.broken, []);
    let broken = run(&Plan { acks_before_fsync: true, ..plan }).verdict.broken;
    assert!(broken.iter().any(|broken| broken.promise == Promise::InputKept), "{broken:?}");
}

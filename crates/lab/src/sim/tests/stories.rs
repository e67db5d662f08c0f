//! The traps that are known by name, each set up on purpose.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use safezone_coordinator::json::State;

use super::*;

fn assert_one_timely_alert(outcome: &Outcome) {
    assert_eq!(outcome.verdict.broken, []);
    assert!(matches!(outcome.verdict.alert_delays_ms[..], [..=3000]), "{:?}", outcome.verdict);
    assert!(outcome.record.sightings.iter().all(|seen| seen.status.status != State::Uncertain));
}

/// Kills the leader, and the store's with it, when it has sent its last reference before a crossing to half of
/// the fleet. Gives the outcome if the crossing came while the fleet was torn, and no site saw anything amiss.
fn tear_before_crossing(ramp_at: f64) -> Option<Outcome> {
    let curve = [[ramp_at, 0.0], [ramp_at + 0.2, 0.5]];
    let story = format!("busiest = 1\npush = [{{ kind = 'shift', curve = {curve:?} }}]");
    let (mut plan, crossing_ms) = plan(1, 800, &story);
    let (at_ms, cue) = (crossing_ms - 700, Some(Cue::References(400)));
    plan.episodes = vec![
        Episode { cue, ..episode(at_ms, 10_000, Fault::PowerLoss(Target::Leader, Disk::Intact)) },
        Episode { cue, ..episode(at_ms, 700, Fault::StoreStall) },
    ];
    let mut world = World::new(&plan, None);
    world.run();
    let (record, start_ms) = (world.outside.record, world.outside.agenda.start_ms);
    let torn_ms = record.faults.iter().map(|fault| fault.from_ms - start_ms).min()?;

    let (mut references, mut terms, mut broke_a_floor) = (BTreeMap::new(), BTreeSet::new(), false);
    // Sites show which reference they hold, and whether their checks pass, at the beat that follows the order.
    for (sent_ms, site, report) in
        world.outside.reports.iter().filter(|report| report.0 <= crossing_ms.max(torn_ms + 400))
    {
        let Some(standing) = &report.standing else { continue };
        terms.insert(report.term);
        broke_a_floor |= *sent_ms >= torn_ms && standing.wants_ack && !standing.complete;
        references
            .extend(report.samples.iter().filter_map(|it| Some((*site, it.promise.as_ref()?.reference))));
    }
    let is_same_leader = terms.iter().filter(|term| term.0 > 0).count() == 1;
    let newest = references.values().max()?;
    let on_newest = references.values().filter(|reference| *reference == newest).count();
    let outcome = Outcome {
        verdict: promises::check(&record),
        record,
        reached: Reached::default(),
        start_ms,
        site_bytes: 0,
        mirrored_bytes: 0,
    };
    assert_one_timely_alert(&outcome);
    (torn_ms <= crossing_ms
        && on_newest == 400
        && references.len() == 800
        && is_same_leader
        && !broke_a_floor)
        .then_some(outcome)
}

#[test]
fn a_crossing_that_every_local_check_passes_fires_with_400_sites_on_each_reference() {
    // When the leader resyncs is its own affair, so the story is moved until one comes just before the crossing.
    let outcome = (0..12).find_map(|nth| tear_before_crossing(0.31 + 0.01 * f64::from(nth)));
    assert!(outcome.expect("no resync came just before a crossing").verdict.cuts_checked > 0);
}

#[test]
fn a_leader_that_is_cut_off_from_the_sites_alone_still_alerts_in_time() {
    let (mut plan, crossing_ms) = plan(2, 800, FLOOD);
    let cut = Fault::CutSites(Target::Leader, (0..800).collect(), Way::Both);
    plan.episodes = vec![episode(crossing_ms - 1000, 15_000, cut)];
    assert_one_timely_alert(&run(&plan));
}

#[test]
fn with_one_site_of_800_paused_the_rest_give_a_partial_finding() {
    let (mut plan, crossing_ms) = plan(3, 800, FLOOD);
    let bystander = (draw::scout(&plan.traffic).1 + 1) % 800;
    plan.episodes = vec![episode(crossing_ms - 17_000, 35_000, Fault::Pause(Target::Site(bystander)))];
    let Outcome { record, verdict, .. } = run(&plan);
    assert_eq!(verdict.broken, []);
    assert!(matches!(verdict.partial_delays_ms[..], [..=3000]), "{verdict:?}");
    let partial = record.cuts.iter().filter(|cut| cut.partial && cut.sites.len() == 799);
    assert_eq!(partial.map(|cut| cut.across).collect::<Vec<_>>(), [false, true, false].map(Some));
}

#[test]
fn standbys_that_lost_power_long_ago_can_take_over() {
    let (mut plan, crossing_ms) = plan(4, 5, FLOOD);
    let outage = |at_ms, target| episode(at_ms, 1000, Fault::PowerLoss(target, Disk::Intact));
    plan.episodes = vec![outage(34_000, Target::Standby(1)), outage(39_000, Target::Standby(2))];
    plan.episodes.push(Episode { for_ms: 10_000, ..outage(crossing_ms - 3500, Target::Leader) });
    assert_one_timely_alert(&run(&plan));
}

#[test]
fn a_standby_that_hears_nobody_does_not_take_over() {
    let (mut plan, _) = plan(5, 5, FLOOD);
    let cut_sites = Fault::CutSites(Target::Standby(1), (0..5).collect(), Way::Both);
    let cut_peers = Fault::CutPeers(Target::Standby(1), Way::Both);
    plan.episodes = vec![episode(35_000, 40_000, cut_sites), episode(35_000, 40_000, cut_peers)];
    let outcome = run(&plan);
    assert_one_timely_alert(&outcome);
    assert_eq!(outcome.record.cuts.len(), 3, "a new leader would have restated the status");
}

#[test]
fn a_deposed_leader_that_hears_no_peer_starts_no_duel_and_does_not_lead_when_it_is_the_last() {
    let (mut plan, crossing_ms) = plan(7, 5, FLOOD);
    plan.episodes = vec![
        episode(35_000, 40_000, Fault::CutPeers(Target::Leader, Way::Both)),
        episode(40_000, crossing_ms - 35_000, Fault::Kill(Target::Standby(1), Disk::Intact)),
        episode(crossing_ms, 3_000, Fault::Kill(Target::Leader, Disk::Intact)),
    ];
    let outcome = run(&plan);
    assert_eq!(outcome.verdict.broken, []);
    takeovers::assert_waits_for_a_majority(&outcome, 40_000..crossing_ms + 5_000, State::Firing);
    let record = outcome.record;
    let alert = record.sightings.iter().find(|seen| seen.status.status == State::Firing).unwrap();
    let earlier = record.cuts.iter().filter(|cut| cut.epoch < alert.status.epoch);
    assert_eq!(earlier.count(), 2, "one status from each of the first two leaders");
}

#[test]
fn a_standby_that_wakes_or_returns_deposes_nobody() {
    for fault in [Fault::Pause(Target::Standby(1)), Fault::Isolate(Target::Standby(1), Way::Both)] {
        let (mut plan, _) = plan(8, 5, FLOOD);
        plan.episodes = vec![episode(35_000, 30_000, fault)];
        let outcome = run(&plan);
        assert_one_timely_alert(&outcome);
        assert_eq!(outcome.record.cuts.len(), 3, "a new leader would have restated the status");
    }
}

#[test]
fn a_leader_that_sleeps_blames_no_site() {
    let reasons_after = |naps: Vec<Episode>| {
        let plan = Plan { coordinators: 1, episodes: naps, ..plan(10, 5, FLOOD).0 };
        let Outcome { record, verdict, .. } = run(&plan);
        assert_eq!(verdict.broken, []);
        record.sightings.iter().filter_map(|seen| seen.status.reason_code).collect::<Vec<_>>()
    };
    let nap = |at_ms, for_ms| episode(at_ms, for_ms, Fault::Pause(Target::Leader));
    let crossing_ms = plan(10, 5, FLOOD).1;
    let during_a_cut = Episode { cue: Some(Cue::References(5)), ..nap(crossing_ms - 500, 1600) };
    assert_eq!(reasons_after(vec![during_a_cut]), []);
    reasons_after((0..3).map(|nth| nap(35_000 + nth * 14_000, 11_000)).collect());
}

#[test]
fn a_site_remembers_its_loss_when_the_store_forgets() {
    let (mut plan, _) = plan(9, 5, FLOOD);
    plan.coordinators = 1;
    plan.episodes = vec![
        episode(40_000, 500, Fault::Kill(Target::Site(0), Disk::Empty)),
        episode(43_000, 500, Fault::Kill(Target::Leader, Disk::Intact)),
        episode(43_100, 1, Fault::StoreRollback(100)),
        episode(43_200, 100, Fault::Kill(Target::Site(0), Disk::Intact)),
    ];
    let Outcome { record, verdict, start_ms, .. } = run(&plan);
    assert_eq!(verdict.broken, []);
    let later = record.sightings.iter().filter(|seen| (43_500..49_500).contains(&(seen.at_ms - start_ms)));
    assert_eq!(later.map(|seen| seen.status.status == State::Uncertain).min(), Some(true));
}

#[test]
fn a_site_whose_disk_recovers_is_back_without_waiting_for_its_heartbeat() {
    let (mut plan, crossing_ms) = plan(6, 5, FLOOD);
    plan.episodes = vec![episode(crossing_ms - 13_000, 12_000, Fault::SlowDisk(0))];
    assert_eq!(run(&plan).verdict.broken, []);
}

/// A rule with `for = "8s"` crosses for good, and a site that has no part in that is cut off for a spell. Gives the
/// time of each change of status after the crossing. All times are counted from the crossing.
fn wait_with_a_bystander_away(lease: &str, spell_ms: Range<i64>) -> Vec<(State, i64)> {
    let (mut plan, crossing_ms) =
        plan(1, 3, "push = [{ kind = 'surge', curve = [[0.5, 0], [0.5, 3], [1, 3]] }]");
    let source = plan.rules.source().replace("lease = \"10s\"", &format!("lease = '{lease}'"));
    plan.rules = safezone_rules::RuleSet::parse(&format!("{source}\nfor = '8s'")).unwrap().into();
    let bystander = Target::Site((draw::scout(&plan.traffic).1 + 1) % 3);
    let (at_ms, for_ms) =
        (crossing_ms.saturating_add_signed(spell_ms.start), spell_ms.end.abs_diff(spell_ms.start));
    plan.episodes.push(episode(at_ms, for_ms, Fault::Isolate(bystander, Way::Both)));
    let Outcome { record, verdict, start_ms, .. } = run(&plan);
    assert_eq!(verdict.broken, []);
    let since_crossing = |at_ms: u64| at_ms.checked_signed_diff(start_ms + crossing_ms).unwrap();
    let mut changes =
        Vec::from_iter(record.sightings.iter().map(|seen| (seen.status.status, since_crossing(seen.at_ms))));
    changes.retain(|(_, at_ms)| *at_ms >= 0);
    changes.dedup_by_key(|(status, _)| *status);
    changes
}

/// The lease is short enough for the site to go missing, and to stay away for longer than one, within the wait.
#[test]
fn a_wait_goes_on_through_a_spell_of_uncertain() {
    let changes = wait_with_a_bystander_away("2s", 2_500..7_500);
    assert!(
        matches!(changes[..], [.., (State::Uncertain, _), (State::Safe, _), (State::Firing, 8_000..=11_000)]),
        "{changes:?}"
    );
}

#[test]
fn a_wait_that_began_on_a_partial_finding_goes_on_when_the_site_returns() {
    let changes = wait_with_a_bystander_away("10s", -12_000..4_000);
    let [.., (State::Safe, whole_ms), (State::Firing, fired_ms)] = changes[..] else { panic!("{changes:?}") };
    assert!(whole_ms <= 7_000 && (8_000..=11_000).contains(&fired_ms), "{changes:?}");
}

#[test]
fn once_a_partial_finding_has_paged_the_first_whole_cut_fires() {
    let changes = wait_with_a_bystander_away("10s", -12_000..12_000);
    assert!(matches!(changes[..], [(State::Uncertain, _), (State::Firing, 12_000..=15_000)]), "{changes:?}");
}

//! Elections and links: distant coordinators, half-open links, and several coordinators lost in a row.
//!
//! The seeds that a test names showed its situation at commit 25d0f9c. journal/election.md traces them.

use safezone_coordinator::json::State;
use safezone_protocol::Epoch;

use super::*;

const LEASE_MS: u64 = 10_000;

/// Runs a plan that must break no promise.
fn run_kept(plan: &Plan) -> Outcome {
    let outcome = run(plan);
    assert_eq!(outcome.verdict.broken, []);
    outcome
}

/// When a client first saw a state, from `from_ms` on, in the plan's time.
fn first_seen_ms(outcome: &Outcome, state: State, from_ms: u64) -> u64 {
    let sightings = outcome.record.sightings.iter().filter(|seen| seen.status.status == state);
    sightings.map(|seen| seen.at_ms - outcome.start_ms).find(|ms| *ms >= from_ms).unwrap_or(u64::MAX)
}

/// Nobody is served a status from a second after the majority is lost until it returns, and `state` is within 3 s of that.
pub(super) fn assert_waits_for_a_majority(outcome: &Outcome, lost_ms: std::ops::Range<u64>, state: State) {
    let polls =
        outcome.record.sightings.iter().filter(|seen| matches!(seen.channel, promises::Channel::Poll { .. }));
    let mut served_ms = polls.map(|seen| seen.at_ms - outcome.start_ms);
    assert_eq!(served_ms.find(|ms| (lost_ms.start + 1_000..lost_ms.end).contains(ms)), None);
    let back_ms = first_seen_ms(outcome, state, lost_ms.end);
    assert!(back_ms <= lost_ms.end + 3_000, "{back_ms}");
}

/// How many terms clients saw between two instants.
fn terms_seen(outcome: &Outcome, from_ms: u64, until_ms: u64) -> usize {
    let within = outcome
        .record
        .sightings
        .iter()
        .filter(|seen| (from_ms..until_ms).contains(&(seen.at_ms - outcome.start_ms)));
    within.map(|seen| Epoch(seen.status.epoch).term()).collect::<std::collections::BTreeSet<_>>().len()
}

/// The delays of alerts whose leader freezes, together with the store's, as it sends the alert's commit.
fn delays_ms_across(regions: Regions, seeds: std::ops::Range<u64>) -> Vec<u64> {
    delays_ms_across_election(700, regions, seeds)
}

/// The same if the store takes so long to elect.
fn delays_ms_across_election(election_ms: u64, regions: Regions, seeds: std::ops::Range<u64>) -> Vec<u64> {
    let delay_ms = |seed| {
        // The flood moves through the beat, and the store stalls first so that the commit does not get in.
        let at = 0.5 + 0.002 * (seed % 15) as f64;
        let curve = [[at, 0.0], [at, 30.0], [at + 0.02, 30.0], [at + 0.02, 0.0]];
        let (mut plan, crossing_ms) =
            plan(seed, 8, &format!("push = [{{ kind = 'surge', curve = {curve:?} }}]"));
        let freeze =
            |for_ms, fault| Episode { cue: Some(Cue::Commit), ..episode(crossing_ms - 200, for_ms, fault) };
        plan.episodes =
            vec![freeze(10_000, Fault::Pause(Target::Leader)), freeze(election_ms, Fault::StoreStall)];
        let outcome = run_kept(&Plan { regions, round_trip_ms: 180..=200, ..plan });
        first_seen_ms(&outcome, State::Firing, 0).saturating_sub(crossing_ms)
    };
    let mut delays_ms: Vec<u64> = seeds.into_par_iter().map(delay_ms).collect();
    delays_ms.sort_unstable();
    delays_ms
}

#[test]
fn coordinators_up_to_70_ms_apart_that_lose_packets_keep_the_3_s_through_a_failover() {
    for (round_trip_ms, loss_percent) in [(0, 0), (30, 2), (70, 2)] {
        let delays_ms = delays_ms_across(Regions { round_trip_ms, loss_percent }, 0..60);
        println!("{round_trip_ms} ms apart: median {} ms, worst {} ms", delays_ms[30], delays_ms[59]);
        assert!(delays_ms[59] <= 3_000, "{delays_ms:?}");
    }
}

/// One client's stream is on that leader, whose copy of the store will never have the alert. It may lose no more
/// time than the budget has to spare.
#[test]
fn a_stream_leaves_a_leader_that_has_lost_the_store_in_time_for_the_alert() {
    (0..15).into_par_iter().for_each(|seed| {
        let at = 0.5 + 0.002 * seed as f64;
        let curve = [[at, 0.0], [at, 30.0], [at + 0.02, 30.0], [at + 0.02, 0.0]];
        let (mut plan, crossing_ms) =
            plan(seed, 8, &format!("push = [{{ kind = 'surge', curve = {curve:?} }}]"));
        let cut = episode(crossing_ms - 200, 10_000, Fault::CutStore(Target::Leader));
        plan.episodes = vec![Episode { cue: Some(Cue::Commit), ..cut }];
        let outcome = run_kept(&Plan { round_trip_ms: 180..=200, ..plan });
        let firing = || outcome.record.sightings.iter().filter(|seen| seen.status.status == State::Firing);
        let heard_ms = [0, 1].map(|client| firing().find(|seen| seen.client == client).unwrap().at_ms);
        assert!(heard_ms[0].abs_diff(heard_ms[1]) <= 200, "seed {seed}: {heard_ms:?}");
    });
}

#[test]
fn coordinators_200_ms_apart_under_the_default_setting_keep_one_leader() {
    let (mut plan, _) = plan(0, 5, FLOOD);
    plan.rules = safezone_rules::RuleSet::parse(&with_setting(&plan, "10ms")).unwrap().into();
    let outcome = run_kept(&Plan { regions: Regions { round_trip_ms: 200, loss_percent: 0 }, ..plan });
    assert_eq!(terms_seen(&outcome, 0, 80_000), 1);
}

#[test]
fn coordinators_150_ms_apart_that_lose_packets_keep_one_leader() {
    for seed in 0..10 {
        let regions = Regions { round_trip_ms: 150, loss_percent: 2 };
        let outcome = run_kept(&Plan { regions, ..plan(seed, 5, FLOOD).0 });
        assert_eq!(terms_seen(&outcome, 0, 80_000), 1, "seed {seed}");
    }
}

fn with_setting(plan: &Plan, apart: &str) -> String {
    format!("coordinators_apart = '{apart}'\n{}", plan.rules.source())
}

#[test]
fn coordinators_70_ms_apart_under_the_default_setting_keep_one_leader_and_every_promise() {
    (0..10).into_par_iter().for_each(|seed| {
        let (mut plan, _) = plan(seed, 5, FLOOD);
        plan.rules = safezone_rules::RuleSet::parse(&with_setting(&plan, "10ms")).unwrap().into();
        let outcome = run_kept(&Plan { regions: Regions { round_trip_ms: 70, loss_percent: 0 }, ..plan });
        assert_eq!(terms_seen(&outcome, 0, 80_000), 1, "seed {seed}");
    });
}

/// A jam lets orders for the old beat arrive after those for the new one.
#[test]
fn a_change_of_coordinators_apart_costs_no_term_and_no_uncertainty() {
    (0..15).into_par_iter().for_each(|seed| {
        let (mut plan, crossing_ms) = plan(seed, 5, FLOOD);
        plan.next_configs = ["70ms", "40ms", "10ms"].map(|apart| with_setting(&plan, apart)).into();
        let edit = |nth: usize| {
            episode(crossing_ms - 6_000 + 100 * seed + 5_000 * nth as u64, 1, Fault::ApplyRules(nth))
        };
        plan.episodes = (0..3).map(edit).collect();
        plan.episodes.push(episode(crossing_ms - 6_000, 15_000, Fault::Jam(Target::Standby(1), 300)));
        let outcome = run_kept(&plan);
        assert_eq!((outcome.record.configs.len(), terms_seen(&outcome, 0, 80_000)), (4, 1), "seed {seed}");
        assert_eq!(first_seen_ms(&outcome, State::Uncertain, 30_000), u64::MAX, "seed {seed}");
    });
}

#[test]
fn standbys_that_lost_power_together_reach_every_site_once_the_leader_pauses() {
    for pause_after_ms in [1_500, 3_000, 6_000] {
        let (mut plan, _) = plan(1, 5, FLOOD);
        let outage = |target| episode(36_000, 3_000, Fault::PowerLoss(target, Disk::Intact));
        let pause = episode(36_000 + pause_after_ms, 28_000, Fault::Pause(Target::Leader));
        plan.episodes = vec![outage(Target::Standby(1)), outage(Target::Standby(2)), pause];
        assert!(run_kept(&plan).record.sightings.iter().all(|seen| seen.status.status != State::Uncertain));
    }
}

/// Seeds 111377, 126027 and 213009. The new leader gives up on its links while the sites are cut off, and the sites,
/// which are silent, do not notice. The old leader's kernel goes on taking whatever they send it.
#[test]
fn sites_find_the_new_leader_when_their_idle_links_died_and_the_old_one_is_paused() {
    for cut_at_ms in [35_500, 38_500, 41_500] {
        let (mut plan, _) = plan(2, 3, FLOOD);
        plan.episodes = vec![
            episode(cut_at_ms, 2_700, Fault::IsolateSites(vec![0, 1, 2], Way::Both)),
            episode(cut_at_ms + 100, 40_000, Fault::Pause(Target::Leader)),
        ];
        let (outcome, healed_ms) = (run_kept(&plan), cut_at_ms + 2_700);
        assert!(first_seen_ms(&outcome, State::Safe, healed_ms) <= healed_ms + LEASE_MS + 2_000);
    }
}

/// Seeds 307617 and 319546. The only coordinator that still runs has no links, and nobody can tell the sites.
#[test]
fn sites_find_the_last_coordinator_when_it_lost_power_and_both_others_are_paused() {
    let (mut plan, _) = plan(3, 3, FLOOD);
    plan.episodes = vec![
        episode(34_000, 11_000, Fault::PowerLoss(Target::Standby(2), Disk::Intact)),
        episode(39_000, 40_000, Fault::Pause(Target::Leader)),
        episode(43_000, 36_000, Fault::Pause(Target::Leader)),
    ];
    assert!(first_seen_ms(&run_kept(&plan), State::Safe, 45_000) <= 49_000);
}

/// Seed 221910. The sites' reports reach this standby, but its questions do not reach them.
#[test]
fn a_standby_that_hears_the_sites_but_no_peer_does_not_depose_a_leader_that_writes() {
    let (mut plan, _) = plan(4, 3, FLOOD);
    plan.episodes = vec![
        episode(36_000, 8_000, Fault::CutPeers(Target::Standby(1), Way::Both)),
        episode(36_350, 2_300, Fault::CutSites(Target::Standby(1), vec![0, 1, 2], Way::Out)),
    ];
    assert_eq!(terms_seen(&run_kept(&plan), 30_000, 80_000), 1);
}

/// Seed 311297. The second leader hears nothing, but its heartbeats go on arriving for a while.
#[test]
fn a_lease_that_ends_while_two_leaders_are_lost_in_a_row_turns_the_status_uncertain() {
    let (mut plan, _) = plan(5, 2, FLOOD);
    plan.round_trip_ms = 2..=10;
    plan.episodes = vec![
        episode(35_000, 20_000, Fault::IsolateSites(vec![0], Way::Out)),
        episode(40_000, 3_500, Fault::Kill(Target::Leader, Disk::Intact)),
        episode(41_300, 3_100, Fault::Isolate(Target::Leader, Way::In)),
        episode(41_300, 700, Fault::StoreStall),
    ];
    assert_waits_for_a_majority(&run_kept(&plan), 41_300..43_500, State::Uncertain);
    // Five keep their majority through both losses.
    plan.coordinators = 5;
    assert!(first_seen_ms(&run_kept(&plan), State::Uncertain, 35_000) <= 41_300 + 3_000);
}

/// The last leader gave no view, so the next must find out by itself that a site is missing.
#[test]
fn a_missing_site_delays_no_finding_when_the_store_goes_backward_and_two_leaders_are_lost() {
    let (mut plan, crossing_ms) = plan(8, 4, FLOOD);
    let bystander = (draw::scout(&plan.traffic).1 + 1) % 4;
    plan.episodes = vec![
        episode(33_000, crossing_ms - 27_000, Fault::IsolateSites(vec![bystander], Way::Out)),
        episode(crossing_ms - 3_400, 1, Fault::StoreRollback(4)),
        episode(crossing_ms - 1_900, 330, Fault::CutPeers(Target::Leader, Way::Both)),
        episode(crossing_ms - 1_900, 700, Fault::StoreStall),
        episode(crossing_ms, 14_000, Fault::CutStore(Target::Leader)),
        episode(crossing_ms, 700, Fault::StoreStall),
    ];
    run_kept(&plan);
}

/// The site's way to the leader led through a standby, and both standbys are paused.
#[test]
fn a_site_that_wakes_while_every_coordinator_is_paused_rejoins_when_a_majority_wakes() {
    let (mut plan, _) = plan(9, 8, FLOOD);
    plan.episodes = vec![
        episode(35_000, 12_000, Fault::Pause(Target::Site(6))),
        episode(42_700, 13_900, Fault::Pause(Target::Standby(2))),
        episode(45_300, 6_400, Fault::Pause(Target::Standby(1))),
        episode(47_050, 1_660, Fault::Pause(Target::Leader)),
        episode(47_050, 700, Fault::StoreStall),
    ];
    assert_waits_for_a_majority(&run_kept(&plan), 45_300..51_700, State::Safe);
}

#[test]
fn a_site_whose_clock_stepped_ahead_while_its_link_died_is_back_within_a_heartbeat() {
    let (mut plan, _) = plan(10, 3, FLOOD);
    plan.coordinators = 1;
    plan.episodes = (0..4)
        .map(|nth| episode(33_000 + nth * 5_550, 3_050, Fault::Isolate(Target::Site(1), Way::In)))
        .collect();
    plan.episodes.push(episode(37_200, 900, Fault::ClockStep(Target::Site(1), 19_500)));
    run_kept(&plan);
}

/// Seed 306079, with a dead standby and a missing site as well.
#[test]
fn a_leader_that_reaches_no_site_gives_way_to_a_standby_that_reaches_some() {
    let (mut plan, crossing_ms) = plan(7, 5, FLOOD);
    let bystander = (draw::scout(&plan.traffic).1 + 1) % 5;
    plan.episodes = vec![
        episode(32_000, 45_000, Fault::Kill(Target::Standby(2), Disk::Intact)),
        episode(36_000, 40_000, Fault::CutPeers(Target::Leader, Way::Both)),
        episode(38_000, 38_000, Fault::Pause(Target::Site(bystander))),
        episode(crossing_ms - 6_000, 20_000, Fault::CutSites(Target::Leader, (0..5).collect(), Way::Both)),
    ];
    // The first leader, its successor, and no duel once the first has most of its sites back.
    assert!(terms_seen(&run_kept(&plan), 30_000, 76_000) <= 2);
}

#[test]
fn a_leader_that_reaches_only_the_store_and_its_last_standby_both_wait_for_a_majority() {
    let (mut plan, crossing_ms) = plan(6, 5, FLOOD);
    plan.episodes = vec![
        episode(35_000, 40_000, Fault::Kill(Target::Standby(2), Disk::Intact)),
        episode(crossing_ms - 6_000, 20_000, Fault::CutPeers(Target::Leader, Way::Both)),
        episode(crossing_ms - 1_000, 15_000, Fault::CutSites(Target::Leader, (0..5).collect(), Way::Both)),
    ];
    assert_waits_for_a_majority(&run_kept(&plan), crossing_ms - 6_000..crossing_ms + 14_000, State::Safe);
    // If the third is back while the value is across, the alert follows, although the old leader is still cut off.
    plan.episodes[0].for_ms = crossing_ms + 2_000 - 35_000;
    assert_waits_for_a_majority(&run_kept(&plan), crossing_ms - 6_000..crossing_ms + 2_000, State::Firing);
}

/// The clients' streams are spread over the replicas, so one of them is on the leader.
#[test]
fn a_stream_on_a_leader_that_is_cut_off_ends_in_time_to_get_the_alert_elsewhere() {
    let (mut plan, _) = plan(6, 5, FLOOD);
    let alert_ms = first_seen_ms(&run_kept(&plan), State::Firing, 0);
    plan.episodes = vec![episode(alert_ms - 100, 20_000, Fault::Isolate(Target::Leader, Way::Both))];
    let outcome = run_kept(&plan);
    let mut first_ms = std::collections::BTreeMap::new();
    for seen in outcome.record.sightings.iter().filter(|seen| seen.status.status == State::Firing) {
        if matches!(seen.channel, promises::Channel::Stream { .. }) {
            first_ms.entry(seen.client).or_insert(seen.at_ms - outcome.start_ms);
        }
    }
    assert!(
        !first_ms.is_empty() && first_ms.values().all(|ms| *ms <= alert_ms + 1_200),
        "{first_ms:?}, {alert_ms}"
    );
}

#[test]
fn a_leader_that_has_lost_only_the_store_votes_for_its_last_standby() {
    let (mut plan, crossing_ms) = plan(6, 5, FLOOD);
    plan.episodes = vec![
        episode(35_000, 40_000, Fault::Kill(Target::Standby(2), Disk::Intact)),
        episode(crossing_ms, 20_000, Fault::CutStore(Target::Leader)),
    ];
    assert!(first_seen_ms(&run_kept(&plan), State::Firing, 0) <= crossing_ms + 3_000);
}

/// Seed 43021750. The site alone knows the last term and the time.
#[test]
fn a_lone_coordinator_that_starts_on_an_empty_store_and_a_slow_clock_serves_nothing_until_it_hears_a_site() {
    let (mut plan, _) = plan(18, 3, FLOOD);
    plan.coordinators = 1;
    plan.episodes = vec![
        episode(34_000, 20_000, Fault::ClockStep(Target::Leader, -86_400_000)),
        episode(35_000, 1_000, Fault::Kill(Target::Leader, Disk::Intact)),
        episode(35_500, 1, Fault::StoreRollback(100)),
        episode(35_500, 6_500, Fault::IsolateSites(vec![0, 1, 2], Way::Both)),
    ];
    assert_waits_for_a_majority(&run_kept(&plan), 35_000..42_000, State::Safe);
}

/// Seed 410 at a later commit. Nothing in the store or in the standby's copy shows that there was a commit.
#[test]
fn a_standby_that_missed_a_commit_which_the_store_forgot_serves_nothing_older() {
    (0..20).into_par_iter().for_each(|seed| {
        let (mut plan, _) = plan(seed, 3, FLOOD);
        let alert_ms = first_seen_ms(&run_kept(&plan), State::Firing, 0);
        plan.episodes = vec![
            episode(alert_ms - 50, 300, Fault::CutStore(Target::Standby(1))),
            episode(alert_ms - 50, 600, Fault::CutPeers(Target::Standby(1), Way::In)),
            episode(alert_ms + 200, 1, Fault::StoreRollback(2)),
        ];
        run_kept(&plan);
    });
}

/// Seed 826. The leader dies just before it would have given up on the site.
#[test]
fn a_site_that_was_added_and_never_answers_is_missed_in_time_across_a_failover() {
    let (mut plan, _) = plan(11, 4, FLOOD);
    plan.members = 3;
    plan.episodes = vec![
        episode(35_000, 10_000, Fault::Isolate(Target::Site(3), Way::Both)),
        episode(36_000, 0, Fault::AddSite),
        episode(37_400, 5_000, Fault::Pause(Target::Leader)),
    ];
    assert!(first_seen_ms(&run_kept(&plan), State::Uncertain, 36_000) <= 39_000);
}

/// Seed 1082. The leader has nothing to write, and cannot show itself in the store.
#[test]
fn a_standby_that_hears_nobody_leaves_an_idle_store_alone() {
    let (mut plan, _) = plan(12, 3, FLOOD);
    plan.episodes = vec![
        episode(34_000, 15_000, Fault::CutPeers(Target::Standby(1), Way::In)),
        episode(34_000, 15_000, Fault::CutSites(Target::Standby(1), vec![0, 1, 2], Way::Both)),
        episode(42_000, 5_000, Fault::CutStore(Target::Leader)),
    ];
    assert_eq!(terms_seen(&run_kept(&plan), 32_000, 49_000), 1);
}

/// Seed 106840. The store refuses the finding, so the leader begins a new term. It used to wait for the missing site
/// anew, and to lose the store meanwhile, and its successor waited once more.
#[test]
fn leaders_in_a_row_do_not_each_wait_a_whole_deadline_for_a_missing_site() {
    (0..12).into_par_iter().for_each(|nth| {
        let (mut plan, crossing_ms) = plan(13, 4, FLOOD);
        let bystander = (draw::scout(&plan.traffic).1 + 1) % 4;
        plan.episodes = vec![
            episode(33_000, 45_000, Fault::IsolateSites(vec![bystander], Way::Out)),
            episode(crossing_ms - 100, 1, Fault::StoreRollback(1)),
            episode(crossing_ms + 400 + nth * 200, 14_000, Fault::CutStore(Target::Leader)),
            episode(crossing_ms + 400 + nth * 200, 700, Fault::StoreStall),
        ];
        let outcome = run_kept(&plan);
        let finds = |seen: &&promises::Sighting| seen.status.partial.is_some_and(|partial| partial.across);
        let found_ms = outcome.record.sightings.iter().find(finds).map(|seen| seen.at_ms - outcome.start_ms);
        assert!(found_ms.is_some_and(|ms| ms <= crossing_ms + 3_000), "{nth}: {found_ms:?}, {crossing_ms}");
    });
}

/// Seed 304108. The heartbeats that queued up during the pause say that a site is missing, which is long since back.
#[test]
fn a_standby_that_wakes_and_takes_over_trusts_no_old_list_of_missing_sites() {
    let (mut plan, _) = plan(14, 8, FLOOD);
    plan.episodes = vec![
        episode(32_000, 14_000, Fault::Pause(Target::Site(6))),
        episode(44_000, 14_000, Fault::Pause(Target::Standby(1))),
        episode(45_000, 16_000, Fault::CutPeers(Target::Standby(1), Way::In)),
        episode(57_000, 10_000, Fault::Kill(Target::Standby(2), Disk::Intact)),
        episode(58_000, 10_000, Fault::Kill(Target::Leader, Disk::Intact)),
    ];
    assert_eq!(first_seen_ms(&run_kept(&plan), State::Uncertain, 50_000), u64::MAX);
}

/// Seed 32448. The site fell silent until its clock had caught up, and so did not find that its link was dead.
#[test]
fn a_step_of_a_sites_clock_does_not_put_off_the_heartbeat_that_finds_a_dead_link() {
    let (mut plan, _) = plan(15, 3, FLOOD);
    plan.coordinators = 1;
    plan.episodes = vec![
        episode(33_000, 900, Fault::ClockStep(Target::Site(1), 40_000)),
        episode(34_000, 14_000, Fault::Isolate(Target::Site(1), Way::In)),
    ];
    assert!(first_seen_ms(&run_kept(&plan), State::Firing, 48_000) <= 48_000 + LEASE_MS + 2_000);
}

/// Seed 3010130, among many. Nobody saw the old process end, so the new one is not yet believed when the leader dies.
#[test]
fn a_site_that_lost_power_just_before_a_failover_is_believed_in_time() {
    let (mut plan, _) = plan(16, 4, FLOOD);
    plan.episodes = vec![
        episode(40_000, 300, Fault::PowerLoss(Target::Site(2), Disk::Intact)),
        episode(41_500, 5_000, Fault::Pause(Target::Leader)),
    ];
    assert_eq!(first_seen_ms(&run_kept(&plan), State::Uncertain, 42_500), u64::MAX);
}

#[test]
fn a_passing_delay_between_coordinators_costs_no_term() {
    let (mut plan, _) = plan(17, 3, FLOOD);
    plan.episodes = vec![episode(38_000, 12_000, Fault::Jam(Target::Standby(1), 40))];
    assert_eq!(terms_seen(&run_kept(&plan), 30_000, 80_000), 1);
}

/// The checker counts such a coordinator toward the majority only after its wait. Here it is not told of that.
/// See journal/bugs/failovers-that-take-over-3-s.md.
#[test]
#[should_panic(expected = "the wait for the store makes an answer late")]
fn answers_come_in_time_when_the_majority_returns_with_a_coordinator_that_cannot_read_the_store() {
    let path = saved::folder().join("restart-without-the-store-delays-a-missing-site.toml");
    let plan = Saved::load(&path).unwrap().plan;
    let count_it_at_once = |record: &mut Record| {
        let is_lost = |it: &&mut promises::FaultSpan| it.kind == promises::FaultKind::TooFewCoordinators;
        let last = record.faults.iter_mut().filter(is_lost).max_by_key(|it| it.until_ms).unwrap();
        last.until_ms -= safezone_protocol::coordinator::STORE_WAIT_MS;
    };
    run_kept(&plan);
    for timing in 0..Saved::TIMINGS {
        let verdict = judge(World::new(&plan.with_timing(timing), None), count_it_at_once).verdict;
        assert_eq!(verdict.broken, [], "the wait for the store makes an answer late");
    }
}

/// An election takes up to twice etcd's timeout, and a retry. See journal/bugs/failovers-that-take-over-3-s.md.
#[test]
#[should_panic(expected = "the election makes alerts late")]
fn alerts_come_in_time_across_an_election_of_an_etcd_with_its_default_timeout() {
    let delays_ms = delays_ms_across_election(2_100, Regions { round_trip_ms: 70, loss_percent: 2 }, 0..15);
    assert!(delays_ms[14] <= 3_000, "the election makes alerts late: {delays_ms:?}");
}

//! Stories about wrong clocks, wrong sites and lost logs. A seed in a comment is the one that first showed the case.

use safezone_coordinator::json::{ReasonCode, State};

use super::*;

const YEAR_MS: i64 = 365 * 86_400_000;

/// Five sites at the far edge of the timing model, and when they cross.
fn distant_fleet(seed: u64) -> (Plan, u64) {
    let (plan, crossing_ms) = plan(seed, 5, FLOOD);
    (Plan { round_trip_ms: 180..=200, ..plan }, crossing_ms)
}

pub(super) fn run_unbroken(plan: &Plan, episodes: Vec<Episode>) -> Outcome {
    let outcome = run(&Plan { episodes: episodes.clone(), ..plan.clone() });
    assert_eq!(outcome.verdict.broken, [], "{episodes:?}");
    outcome
}

/// When clients were given this reason, counted from the start of the run.
pub(super) fn times_of(outcome: &Outcome, reason: ReasonCode) -> Vec<u64> {
    let sightings = outcome.record.sightings.iter().filter(|seen| seen.status.reason_code == Some(reason));
    sightings.map(|seen| seen.at_ms - outcome.start_ms).collect()
}

#[test]
fn a_step_of_any_one_clock_changes_nothing_that_a_client_sees() {
    let (plan, crossing_ms) = distant_fleet(1);
    let changes = |outcome: &Outcome| -> Vec<_> {
        outcome.record.cuts.iter().map(|cut| (cut.epoch, cut.tick, cut.across)).collect()
    };
    let undisturbed = changes(&run_unbroken(&plan, Vec::new()));
    for target in [Target::Leader, Target::Standby(1), Target::Site(0)] {
        for by_ms in [500, -500, 60_000, -5000, YEAR_MS, -30 * YEAR_MS] {
            let steps = [(35_000, 12_000), (crossing_ms - 500, 8000)]
                .map(|(at_ms, for_ms)| episode(at_ms, for_ms, Fault::ClockStep(target, by_ms)));
            assert_eq!(changes(&run_unbroken(&plan, steps.into())), undisturbed, "{target:?} by {by_ms} ms");
        }
    }
}

/// Seed 1007995 is the smallest step: too far off to agree, and too near to be certainly wrong by the tolerance.
#[test]
fn a_node_that_reboots_with_a_wrong_clock_takes_the_fleets_time() {
    let (plan, crossing_ms) = distant_fleet(2);
    let (kill, power_loss) =
        (|target| Fault::Kill(target, Disk::Intact), |target| Fault::PowerLoss(target, Disk::Intact));
    for (coordinators, target, outage, has_anyone_to_ask) in [
        (1, Target::Leader, kill(Target::Leader), true),
        // Its sites do not know that their links are dead, so it may have to lead on its own clock for a while.
        (1, Target::Leader, power_loss(Target::Leader), false),
        (3, Target::Leader, power_loss(Target::Leader), true),
        (3, Target::Site(0), power_loss(Target::Site(0)), true),
    ] {
        for by_ms in [150, 2000, -2000, YEAR_MS, -YEAR_MS] {
            let step = episode(36_000, 40_000, Fault::ClockStep(target, by_ms));
            let reboot = episode(crossing_ms - 16_000, 1000, outage.clone());
            let outcome = run_unbroken(&Plan { coordinators, ..plan.clone() }, vec![step, reboot]);
            assert!(matches!(outcome.verdict.alert_delays_ms[..], [..=3000]), "{:?}", outcome.verdict);
            let last_term = outcome.record.cuts.iter().map(|cut| cut.epoch / 1_000_000).max();
            let is_in_the_past = last_term <= Some(outcome.record.until_ms / 1000);
            assert!(
                is_in_the_past || !has_anyone_to_ask,
                "a term came from the wrong clock after {outage:?}"
            );
        }
    }
}

#[test]
fn a_hostile_site_only_makes_itself_missing() {
    let (plan, crossing_ms) = distant_fleet(3);
    let bystander = (draw::scout(&plan.traffic).1 + 1) % 5;
    for lie in Lie::ALL {
        let outcome =
            run_unbroken(&plan, vec![episode(crossing_ms - 17_000, 25_000, Fault::Hostile(bystander, lie))]);
        assert!(matches!(outcome.verdict.partial_delays_ms[..], [..=3000]), "{lie:?}: {:?}", outcome.verdict);
        let mut terms: Vec<u64> = outcome.record.cuts.iter().map(|cut| cut.epoch / 1_000_000).collect();
        terms.sort_unstable();
        terms.dedup();
        let latest = outcome.record.until_ms / 1000;
        assert!(terms.len() <= 2 && terms.last() <= Some(&latest), "{lie:?} moved the term: {terms:?}");
    }
}

/// Seed 417269.
#[test]
fn a_duplicate_that_appears_during_a_failover_is_in_no_cut() {
    let (plan, _) = distant_fleet(4);
    for lead_ms in (0..1200).step_by(100) {
        let duplicate = episode(40_600 - lead_ms, 4000, Fault::Duplicate(0));
        let outcome = run_unbroken(
            &plan,
            vec![duplicate, episode(40_000, 4000, Fault::Kill(Target::Leader, Disk::Intact))],
        );
        let inputs = outcome.record.cuts.iter().flat_map(|cut| &cut.sites);
        assert!(
            inputs.into_iter().all(|inputs| inputs.last.is_some()),
            "a cut has the duplicate's empty log"
        );
        assert!(!times_of(&outcome, ReasonCode::DuplicateSite).is_empty());
        assert!(times_of(&outcome, ReasonCode::LostInput).is_empty());
    }
}

/// Seed 1007964.
#[test]
fn a_standby_that_hears_only_a_duplicate_does_not_believe_it_when_it_takes_over() {
    let (plan, _) = distant_fleet(13);
    let episodes = vec![
        episode(34_000, 9000, Fault::CutSites(Target::Standby(1), vec![0], Way::Both)),
        episode(34_000, 9000, Fault::CutPeers(Target::Standby(1), Way::In)),
        episode(36_000, 12_000, Fault::Duplicate(0)),
        episode(43_000, 4000, Fault::Kill(Target::Leader, Disk::Intact)),
    ];
    assert!(times_of(&run_unbroken(&plan, episodes), ReasonCode::LostInput).is_empty());
}

/// Seeds 3020827 and 3056442. The standby starts with no memory, and the store's mark names the real process.
#[test]
fn a_standby_that_restarts_and_hears_only_a_duplicate_does_not_believe_it_when_it_takes_over() {
    let (plan, _) = distant_fleet(15);
    let standbys = [1, 2].map(Target::Standby);
    let mut episodes = vec![episode(34_000, 24_000, Fault::Duplicate(0))];
    for (standby, restart_ms) in standbys.into_iter().zip([36_000, 40_000]) {
        episodes.push(episode(33_000, 17_000, Fault::CutSites(standby, vec![0], Way::Both)));
        episodes.push(episode(restart_ms, 300, Fault::Kill(standby, Disk::Intact)));
    }
    episodes.push(episode(49_900, 4000, Fault::Kill(Target::Leader, Disk::Intact)));
    let outcome = run_unbroken(&plan, episodes);
    let inputs = outcome.record.cuts.iter().flat_map(|cut| &cut.sites);
    assert!(inputs.into_iter().all(|inputs| inputs.last.is_some()), "a cut has the duplicate's empty log");
}

/// Seed 31100.
#[test]
fn one_site_that_returns_to_an_empty_fleet_gives_a_partial_finding_in_time() {
    let (plan, _) = distant_fleet(5);
    for phase_ms in (0..1500).step_by(100) {
        let all = episode(35_000, 12_000 + phase_ms, Fault::IsolateSites((0..5).collect(), Way::Both));
        let rest = episode(35_000, 20_000, Fault::IsolateSites((1..5).collect(), Way::Both));
        run_unbroken(&plan, vec![all, rest]);
    }
}

/// Seed 105126.
#[test]
fn a_loss_that_the_store_forgets_is_not_dated_anew_by_a_later_restart() {
    let (plan, _) = distant_fleet(6);
    let outcome = run_unbroken(
        &Plan { coordinators: 1, ..plan },
        vec![
            episode(40_000, 500, Fault::Kill(Target::Site(0), Disk::Empty)),
            episode(46_000, 8000, Fault::Kill(Target::Leader, Disk::Intact)),
            episode(46_100, 1, Fault::StoreRollback(3)),
            episode(52_000, 500, Fault::Kill(Target::Site(0), Disk::Intact)),
        ],
    );
    assert!(times_of(&outcome, ReasonCode::LostInput).last().is_some_and(|ms| *ms < 54_000));
}

/// Seeds 118436, 401135 and 716720. No report says what a site took just before it stopped.
#[test]
fn an_empty_disk_is_doubted_for_one_window_even_if_the_old_one_was_empty_too() {
    let (plan, _) = distant_fleet(7);
    let idle = episode(0, 45_000, Fault::Drought(vec![0]));
    let outcome =
        run_unbroken(&plan, vec![idle, episode(36_000, 500, Fault::Kill(Target::Site(0), Disk::Empty))]);
    assert!(times_of(&outcome, ReasonCode::LostInput).last().is_some_and(|ms| (46_000..48_500).contains(ms)));
}

/// Seed 3003939. What a site acknowledges under its old log id is in no whole cut, so it must not do that for long.
#[test]
fn an_old_disk_is_renamed_before_its_doubt_grows() {
    let (plan, _) = distant_fleet(14);
    for phase_ms in (0..1500).step_by(300) {
        let outage = episode(36_000, 2000 + phase_ms, Fault::PowerLoss(Target::Site(0), Disk::Old(20_000)));
        let outcome = run_unbroken(&plan, vec![outage]);
        assert!(!times_of(&outcome, ReasonCode::LostInput).is_empty());
    }
}

/// Seed 411229.
#[test]
fn a_site_that_missed_a_failover_does_not_wait_for_the_paused_leader() {
    let (plan, _) = distant_fleet(8);
    let deaf = episode(35_000, 7600, Fault::IsolateSites(vec![0], Way::In));
    run_unbroken(&plan, vec![deaf, episode(35_050, 24_000, Fault::Pause(Target::Leader))]);
}

/// Seed 410828.
#[test]
fn sites_whose_other_links_have_died_do_not_wait_for_the_paused_leader() {
    let (plan, _) = distant_fleet(9);
    let episodes = vec![
        episode(35_000, 3840, Fault::Isolate(Target::Leader, Way::Out)),
        episode(37_780, 2930, Fault::Isolate(Target::Leader, Way::Both)),
        episode(39_230, 28_500, Fault::Pause(Target::Leader)),
    ];
    run_unbroken(&plan, episodes);
}

/// Seed 712439. Clients get 503 meanwhile.
#[test]
fn a_leader_that_hears_nobody_serves_no_old_status_and_the_fleet_recovers() {
    let (plan, _) = distant_fleet(10);
    let episodes = vec![
        episode(33_000, 24_000, Fault::CutPeers(Target::Leader, Way::Both)),
        episode(37_000, 18_000, Fault::IsolateSites((0..5).collect(), Way::Out)),
        episode(37_200, 18_000, Fault::CutPeers(Target::Leader, Way::In)),
    ];
    let Outcome { record, start_ms, .. } = run_unbroken(&plan, episodes);
    let during = record.sightings.iter().filter(|seen| (47_500..55_000).contains(&(seen.at_ms - start_ms)));
    assert!(during.into_iter().all(|seen| seen.status.status == State::Uncertain));
}

/// Seed 1000609. It waits for the fleet's time and for an earlier leader at once, not in turn.
#[test]
fn a_lone_coordinator_that_returns_to_no_sites_says_so_in_time() {
    let (plan, _) = distant_fleet(12);
    let silence = episode(35_000, 30_000, Fault::IsolateSites((0..5).collect(), Way::Both));
    let outage = episode(35_000, 15_000, Fault::Kill(Target::Leader, Disk::Intact));
    run_unbroken(&Plan { coordinators: 1, ..plan }, vec![silence, outage]);
}

/// Seed 403.
#[test]
fn a_status_that_is_carried_over_a_change_of_fleet_ends_with_the_sites_leases() {
    let (plan, _) = distant_fleet(11);
    let silence = episode(33_000, 16_000, Fault::IsolateSites((0..5).collect(), Way::Both));
    for at_ms in (33_500..43_000).step_by(700) {
        run_unbroken(
            &Plan { members: 4, ..plan.clone() },
            vec![silence.clone(), episode(at_ms, 0, Fault::AddSite)],
        );
    }
}

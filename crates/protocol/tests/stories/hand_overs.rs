//! An edit, a restart and a takeover change no answer.

use safezone_protocol::store::Maintenance;
use safezone_protocol::{Caveat, Epoch, Status, Term};

use crate::groups::{ERRORS, FAILING, HEALTHY, seconds_to_fire, settled, with_many_keys};
use crate::stage::{KEYED_CONFIG, SKEWED, START_MS, Stage};

/// Asserts that the one alert which fires goes on doing so, and that no status of it names an older cut than the last.
#[track_caller]
fn assert_keeps_firing(stage: &Stage) {
    let first = stage.changes.iter().position(|it| matches!(it.status, Status::Firing(_))).unwrap();
    let own = stage.changes[first..].iter().filter(|it| it.group == stage.changes[first].group);
    let cuts = Vec::from_iter(own.filter_map(|it| it.status.decision()).map(|it| (it.across, it.cut.tick)));
    assert!(cuts.iter().all(|(across, _)| *across) && cuts.is_sorted(), "{cuts:?}");
    assert!(matches!(stage.last_change.as_ref().unwrap().status, Status::Firing(_)));
}

#[test]
fn a_long_for_over_many_keys_ends_on_time_although_another_site_restarts() {
    for restart_s in [5, 12, 20, 30, 45] {
        let mut stage = with_many_keys();
        // Each key has an error somewhere, so the leader knows of them all.
        (0..600).for_each(|key| stage.set(key % 3, &format!("calm-{key}"), [1, 1]));
        for nth in 0..10 {
            stage.set(0, &format!("small-{nth}"), [1, 1]);
            stage.run(9_000);
            stage.set(0, &format!("small-{nth}"), [100, 1]);
        }
        // It is only just across, so it does not look like an incident until it is cut.
        stage.set(1, "acme", [1_000, 301]);
        stage.run(restart_s * 1_000);
        stage.restart(2);
        let seconds = seconds_to_fire(&mut stage).map(|seconds| seconds + restart_s);
        assert!(seconds.is_some_and(|it| (60..80).contains(&it)), "{seconds:?} after {restart_s}");
    }
}

/// The last heartbeat, at which the edited rule is judged first, is from before the failure.
#[test]
fn a_longer_for_does_not_resolve_a_key_that_has_just_fired() {
    for has_takeover in [false, true] {
        let mut stage = settled(3, ERRORS);
        stage.run_to(21.5);
        stage.set(1, "acme", FAILING);
        stage.run_to(24.0);
        stage.apply_rules(&format!("{KEYED_CONFIG}{ERRORS}for = '5m'"));
        stage.run(30);
        stage.dead = has_takeover.then_some(0);
        stage.run_to(45.0);
        assert_keeps_firing(&stage);
    }
}

/// Its wait ends between two beats, at 18.6 s.
#[test]
fn a_new_leader_does_not_go_back_to_the_beat_before_a_key_fired() {
    let mut stage = settled(3, &format!("{ERRORS}for = '2s'"));
    stage.run_to(16.3);
    stage.set(1, "acme", FAILING);
    stage.run_to(18.75);
    assert!(stage.has_paged());
    stage.dead = Some(0);
    assert_eq!(crate::tell::changes(&stage.run_to(19.7)), ["FIRING"], "its rule is restated at once");
    assert_keeps_firing(&stage);
}

#[test]
fn labels_in_a_row_do_not_resolve_a_rule_that_has_just_fired() {
    for crossing in 0..15 {
        let mut stage = Stage::settled(1);
        for nth in 0..30 {
            if nth == 6 + crossing {
                stage.windows[1] = SKEWED;
            }
            stage.edit_fleet(|fleet| _ = fleet.sites[0].labels.insert("rack".into(), nth.to_string()));
            stage.run(230);
        }
        stage.run(3_000);
        assert_keeps_firing(&stage);
    }
}

#[test]
fn a_key_that_finds_room_while_no_coordinator_runs_is_not_safe() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '8s'"));
    (stage.keeps_marks, stage.crowded) = (true, Some(1));
    stage.run(15_000);
    (stage.dead, stage.crowded) = (Some(0), None);
    stage.set(1, "cove", FAILING);
    stage.run(2_000);
    stage.dead = None;
    stage.restore(stage.back_up());
    assert_fires_before_it_is_safe(&mut stage, "cove");
}

#[track_caller]
pub fn assert_fires_before_it_is_safe(stage: &mut Stage, customer: &str) {
    let mut answers = (0..600).filter_map(|_| (stage.run(100), stage.answer_for(customer)).1);
    assert_eq!(answers.find(|answer| *answer != "UNCERTAIN"), Some("FIRING"));
}

/// A backup from the term of the incident is known only by its age, and one from an earlier term by what the sites say.
#[test]
fn an_alert_that_a_restored_store_has_forgotten_is_not_safe() {
    let cases = [(30, false), (8, true)].into_iter().flat_map(|case| [(case, 2..3), (case, 0..3)]);
    for ((wait_s, has_later_term), restarted) in cases {
        let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '{wait_s}s'"));
        stage.keeps_marks = true;
        stage.run(5_000);
        let backup = stage.back_up();
        if has_later_term {
            stage.restore(backup.clone());
        }
        stage.set(1, "acme", FAILING);
        assert!(seconds_to_fire(&mut stage).is_some());
        // The sites keep their past ticks, which would tell the new leader, unless one of them has restarted.
        // An old backup needs no witness.
        if !has_later_term {
            stage.witnessed = Default::default();
        }
        restarted.for_each(|site| stage.restart(site));
        stage.changes.clear();
        stage.restore(backup);
        assert_fires_before_it_is_safe(&mut stage, "acme");
    }
}

#[test]
fn an_alert_whose_rule_is_applied_again_to_an_empty_store_is_not_safe() {
    let first = format!("{}{ERRORS}", KEYED_CONFIG.replace("by-customer", "first"));
    let applied = format!("{KEYED_CONFIG}{ERRORS}for = '20s'");
    let mut stage = Stage::with_config(1, &first);
    let empty = stage.back_up();
    stage.run(5_000);
    stage.apply_rules(&applied);
    stage.run(3_000);
    stage.set(1, "acme", FAILING);
    assert!(seconds_to_fire(&mut stage).is_some());
    stage.changes.clear();
    stage.restore(empty);
    stage.run(10_000);
    stage.apply_rules(&applied);
    assert_fires_before_it_is_safe(&mut stage, "acme");
}

#[test]
fn a_coordinator_that_restarts_at_once_calls_a_new_crossing_pending() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '8s'"));
    stage.keeps_marks = true;
    stage.run(29_000);
    stage.set(1, "acme", FAILING);
    stage.restore(stage.back_up());
    stage.run(4_000);
    assert_eq!((stage.answer_for("acme"), stage.is_pending("acme")), (Some("SAFE"), true));
}

#[test]
fn a_rule_that_an_old_store_lacked_is_not_safe_when_it_is_applied_again() {
    let mut stage = settled(1, ERRORS);
    let backup = stage.back_up();
    let renamed = format!("{KEYED_CONFIG}{ERRORS}for = '8s'").replace("by-customer", "errors");
    stage.apply_rules(&renamed);
    stage.set(1, "acme", FAILING);
    assert!(seconds_to_fire(&mut stage).is_some());
    stage.restore(backup);
    stage.run(5_000);
    stage.changes.clear();
    stage.apply_rules(&renamed);
    assert_fires_before_it_is_safe(&mut stage, "acme");
}

/// A site's return has the key cut between two heartbeats. It was across at the earlier one, and at all before.
#[test]
fn a_new_leader_does_not_go_back_to_the_heartbeat_before_a_key_recovered() {
    let mut stage = settled(3, &format!("{ERRORS}for = '10s'"));
    stage.set(1, "acme", FAILING);
    stage.run_to(49.0);
    assert!(stage.has_paged());
    stage.set(1, "acme", HEALTHY);
    stage.caveat = Some(Caveat::LostInput);
    stage.run(1_000);
    stage.caveat = None;
    assert!(stage.run(3_000).contains("acme\"} SAFE"));
    stage.dead = Some(0);
    let after = stage.run(20_000);
    assert!(!after.contains("FIRING") && stage.stored_alerts() == 0, "{after}");
}

/// The sites' past ticks show that it was back after the gap, so it cannot have been firing.
#[test]
fn a_key_that_has_only_just_crossed_is_pending_after_a_long_outage() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '8s'"));
    stage.keeps_marks = true;
    stage.run(15_000);
    stage.dead = Some(0);
    stage.run_to(59.0);
    stage.set(1, "acme", FAILING);
    stage.run_to(60.5);
    stage.dead = None;
    stage.restore(stage.back_up());
    stage.run(4_000);
    assert_eq!((stage.answer_for("acme"), stage.is_pending("acme")), (Some("SAFE"), true));
}

#[test]
fn an_alert_that_a_backup_of_seconds_ago_has_forgotten_is_not_safe() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '8s'"));
    stage.keeps_marks = true;
    stage.run(2_000);
    let backup = stage.back_up();
    stage.set(1, "acme", FAILING);
    assert!(seconds_to_fire(&mut stage).is_some());
    stage.changes.clear();
    stage.restore(backup);
    assert_fires_before_it_is_safe(&mut stage, "acme");
}

#[test]
fn a_forgotten_alert_that_is_short_of_recover_at_is_not_safe() {
    let mut stage = settled(1, &format!("{ERRORS}recover_at = 0.05"));
    let backup = stage.back_up();
    stage.restore(backup.clone());
    stage.set(1, "acme", FAILING);
    assert!(seconds_to_fire(&mut stage).is_some());
    stage.set(1, "acme", [2_000, 300]);
    stage.run(3_000);
    stage.changes.clear();
    stage.restore(backup);
    let mut answers = (0..600).filter_map(|_| (stage.run(100), stage.answer_for("acme")).1);
    assert_eq!(answers.find(|answer| *answer != "UNCERTAIN"), None);
    stage.set(1, "acme", HEALTHY);
    stage.run(4_000);
    assert_eq!(stage.answer_for("acme"), Some("SAFE"));
}

#[test]
fn a_long_wait_goes_on_from_a_backup_of_seconds_ago() {
    for backup_ms in [45_000, 50_000, 55_000] {
        let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '1m'"));
        stage.keeps_marks = true;
        stage.run(5_000);
        stage.set(1, "acme", FAILING);
        stage.run(backup_ms);
        let backup = stage.back_up();
        assert!(seconds_to_fire(&mut stage).is_some());
        stage.changes.clear();
        stage.restore(backup);
        assert_fires_before_it_is_safe(&mut stage, "acme");
    }
}

/// No node knows whether it crossed 40 s ago or 70 s ago, when it would be due.
#[test]
fn a_value_that_crossed_during_a_long_outage_is_uncertain_until_it_fires() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '1m'"));
    stage.keeps_marks = true;
    stage.run(5_000);
    stage.dead = Some(0);
    stage.run(30_000);
    stage.set(1, "acme", FAILING);
    stage.run(40_000);
    stage.restart(2);
    stage.dead = None;
    stage.restore(stage.back_up());
    stage.run(6_000);
    assert_eq!(stage.answer_for("acme"), Some("UNCERTAIN"));
    stage.run(74_000);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
}

/// A plain rule fires, its first site's window is `then` for a while, and a store from before all that is restored.
fn restored_after_firing(coordinators: u8, options: &str, then: [i128; 2]) -> Stage {
    let mut stage = Stage::with_config(coordinators, &crate::stage::config("10s", options));
    stage.keeps_marks = true;
    stage.run(5_000);
    let backup = stage.back_up();
    stage.windows[0] = crate::stage::SKEWED;
    stage.run(6_000);
    assert!(stage.has_paged());
    stage.windows[0] = then;
    stage.run(4_000);
    stage.restart(0);
    stage.changes.clear();
    stage.restore(backup);
    stage
}

#[track_caller]
fn assert_unknown(transcript: &str) {
    assert!(transcript.contains("UnknownPast") && !transcript.contains("SAFE"), "{transcript}");
}

#[test]
fn a_forgotten_alert_is_uncertain_for_as_long_as_it_would_have_fired_and_no_longer() {
    let short_of_recovery = [250_000, 50_000];
    for (options, then) in
        [("recover_at = 0.99", short_of_recovery), ("keep_firing_for = '8s'", crate::stage::CALM)]
    {
        for coordinators in [1, 3] {
            let mut stage = restored_after_firing(coordinators, options, then);
            let transcript = stage.run(4_000);
            assert_unknown(&transcript);
            stage.windows[0] = crate::stage::CALM;
            assert!(stage.run(12_000).contains("SAFE"));
        }
    }
}

#[test]
fn an_alert_that_fired_and_recovered_since_the_backup_does_not_fire_again() {
    let mut stage = restored_after_firing(1, "recover_at = 0.99", crate::stage::CALM);
    stage.windows[0] = [250_000, 50_000];
    assert_unknown(&stage.run(6_000));
    let (leader, now) = stage.first();
    leader.confirm_store(now).unwrap();
    let transcript = stage.run(3_000);
    assert!(transcript.contains("SAFE") && !stage.has_paged(), "{transcript}");
}

#[test]
fn a_long_stop_on_an_intact_store_is_no_restore() {
    let mut stage = Stage::with_config(1, &crate::stage::config("10s", "recover_at = 0.99"));
    (stage.keeps_marks, stage.windows[0]) = (true, SKEWED);
    stage.run(6_000);
    (stage.dead, stage.windows[0]) = (Some(0), [250_000, 50_000]);
    stage.run(60_000);
    stage.dead = None;
    stage.restore(stage.back_up());
    let transcript = stage.run(6_000);
    assert!(transcript.contains("FIRING") && !transcript.contains("UNCERTAIN"), "{transcript}");
}

#[test]
fn a_forgotten_alert_is_not_safe_although_the_sites_that_remembered_it_have_restarted() {
    let mut stage = restored_after_firing(1, "recover_at = 0.99", [250_000, 50_000]);
    (0..3).for_each(|site| stage.restart(site));
    assert!(!stage.run(6_000).contains("SAFE"), "it is SAFE");
}

#[test]
fn a_forgotten_alert_is_not_safe_although_one_site_has_lost_its_epoch() {
    let mut stage = restored_after_firing(1, "recover_at = 0.99", [250_000, 50_000]);
    stage.witnessed[1] = Default::default();
    stage.restart(1);
    let transcript = stage.run(6_000);
    assert_unknown(&transcript);
}

#[test]
fn a_forgotten_alert_is_not_safe_although_its_only_site_is_heard_late() {
    let options = "recover_at = 0.99\n[[rule]]\nname = 'local'\nvalue = 'entropy(origin)'\nbelow = 0.8\n\
                   recover_at = 0.99\nsites = \"name == 'site-0'\"";
    for heard_ms in [0, 1_100] {
        let mut stage = Stage::with_config(1, &crate::stage::config("10s", options));
        stage.run(5_000);
        let backup = stage.back_up();
        (stage.windows[0], stage.second_windows[0]) = (SKEWED, SKEWED);
        stage.run(6_000);
        (stage.windows[0], stage.second_windows[0]) = ([250_000, 50_000], [70_000, 50_000]);
        stage.run(4_000);
        stage.restore(backup);
        // Its reports may get through until the first order.
        stage.run(heard_ms);
        stage.lost_reports[0] = usize::MAX;
        stage.run(12_000);
        stage.lost_reports[0] = 0;
        let transcript = stage.run(6_000);
        assert_unknown(&transcript);
    }
}

/// The store has lost nothing, but every start leaves a gap in the epochs that a liar can name.
#[test]
fn one_site_that_makes_up_an_epoch_pages_nobody_and_leaves_no_doubt() {
    for options in ["for = '1h'", "for = '8s'", "keep_firing_for = '1h'"] {
        let mut stage = Stage::with_config(1, &crate::stage::config("10s", options));
        stage.keeps_marks = true;
        stage.run(5_000);
        stage.forgery = Some(|report| report.witnessed.epoch = Epoch::start_of(Term(START_MS / 1_000 + 3)));
        stage.restore(stage.back_up());
        let transcript = stage.run(6_000);
        assert!(transcript.contains("SAFE") && !stage.has_paged(), "{transcript}");
        assert!(!stage.was_uncertain_since(5.0), "{transcript}");
    }
}

#[test]
fn a_forgotten_alert_is_not_safe_once_its_lost_rule_is_applied_again() {
    let lost = crate::stage::config("10s", "recover_at = 0.99");
    for first in [crate::stage::config("10s", ""), lost.replace("concentration", "another")] {
        let mut stage = Stage::with_config(1, &first);
        stage.run(5_000);
        let backup = stage.back_up();
        stage.apply_rules(&lost);
        stage.windows[0] = SKEWED;
        stage.run(6_000);
        stage.windows[0] = [250_000, 50_000];
        stage.run(4_000);
        stage.restore(backup);
        stage.run(6_000);
        stage.apply_rules(&lost);
        let transcript = stage.run(6_000);
        assert_unknown(&transcript);
    }
}

/// The first leader hears none of the sites that remember, or only one. The next is a standby, or has started again.
#[test]
fn a_forgotten_alert_is_not_safe_under_the_second_leader_either() {
    for (coordinators, unheard) in [(1, 0..3), (1, 0..2), (3, 0..3), (3, 0..2)] {
        let mut stage = restored_after_firing(coordinators, "recover_at = 0.99", [250_000, 50_000]);
        stage.cut_off.extend(unheard.flat_map(|site| (0..coordinators).map(move |id| (site, id))));
        stage.witnessed[1] = Default::default();
        stage.restart(1);
        let mut transcript = stage.run(8_000);
        assert!(transcript.contains("UNCERTAIN"), "{transcript}");
        if coordinators == 1 {
            stage.restore(stage.back_up());
        } else {
            stage.dead = Some(0);
        }
        transcript += &stage.run(3_000);
        stage.cut_off.clear();
        transcript += &stage.run(12_000);
        assert_unknown(&transcript);
        stage.windows[0] = crate::stage::CALM;
        assert!(stage.run(4_000).contains("SAFE"));
        assert!(stage.back_up().may_end_all_older_pages());
    }
}

#[test]
fn a_forgotten_alert_is_not_safe_although_the_leader_restarts_before_its_rule_is_applied_again() {
    let lost = crate::stage::config("10s", "recover_at = 0.99");
    let mut stage = Stage::with_config(1, &lost.replace("concentration", "another"));
    stage.run(5_000);
    let backup = stage.back_up();
    stage.apply_rules(&lost);
    stage.windows[0] = SKEWED;
    stage.run(6_000);
    stage.windows[0] = [250_000, 50_000];
    stage.run(4_000);
    stage.restore(backup);
    stage.run(6_000);
    stage.restore(stage.back_up());
    stage.run(6_000);
    stage.apply_rules(&lost);
    let transcript = stage.run(6_000);
    assert_unknown(&transcript);
}

/// Two keepers are on maintenance, so the alert has one witness and is judged without them. Another rule still lacks its only site.
#[test]
fn a_late_witness_does_not_bring_back_an_alert_that_has_been_judged_since() {
    let options = "keep_firing_for = '8s'\n[[rule]]\nname = 'local'\nvalue = 'entropy(origin)'\nbelow = 0.8\n\
                   sites = \"name == 'site-2'\"";
    let mut stage = Stage::with_config(3, &crate::stage::config("10s", options));
    stage.run(5_000);
    let leave = Maintenance { until_unix_ms: u64::MAX / 2, reason: String::new() };
    stage.edit_fleet(|fleet| fleet.sites[1..].iter_mut().for_each(|it| it.maintenance = Some(leave.clone())));
    stage.run(2_000);
    let backup = stage.back_up();
    stage.windows[0] = SKEWED;
    stage.run(6_000);
    stage.windows[0] = crate::stage::CALM;
    stage.cut_off.extend((1..3).flat_map(|site| (0..3).map(move |id| (site, id))));
    stage.restore(backup);
    assert!(stage.run(30_000).contains("SAFE"));
    stage.changes.clear();
    stage.cut_off.extend((0..3).map(|id| (0, id)));
    stage.run(12_000);
    stage.dead = Some(0);
    stage.run(3_000);
    stage.cut_off.retain(|(site, _)| *site != 1);
    let transcript = stage.run(15_000);
    assert!(!stage.has_paged(), "{transcript}");
}

/// See journal/bugs/two-late-witnesses-revive-a-judged-alert.md.
#[test]
fn two_late_witnesses_do_not_bring_back_an_alert_that_has_been_judged_since() {
    let options = "keep_firing_for = '8s'\n[[rule]]\nname = 'local'\nvalue = 'entropy(origin)'\nbelow = 0.8\n\
                   sites = \"name == 'site-2'\"";
    for returning in [1, 2] {
        let mut stage = Stage::with_config(3, &crate::stage::config("10s", options));
        stage.run(5_000);
        let leave = Some(Maintenance { until_unix_ms: u64::MAX / 2, reason: String::new() });
        stage.edit_fleet(|fleet| fleet.sites[1..].iter_mut().for_each(|it| it.maintenance = leave.clone()));
        stage.run(2_000);
        let backup = stage.back_up();
        stage.windows[0] = SKEWED;
        stage.run(6_000);
        stage.windows[0] = crate::stage::CALM;
        stage.cut_off.extend((1..3).flat_map(|site| (0..3).map(move |id| (site, id))));
        stage.restore(backup);
        assert!(stage.run(30_000).contains("SAFE"));
        stage.changes.clear();
        stage.cut_off.extend((0..3).map(|id| (0, id)));
        stage.run(15_000);
        stage.cut_off.retain(|(site, _)| !(1..=returning).contains(site));
        stage.run(15_000);
        assert!(!stage.has_paged(), "it pages when {returning} return");
    }
}

#[test]
fn a_second_restore_is_noticed_and_pages_for_no_finished_alert() {
    let options = "keep_firing_for = '8s'\n[[rule]]\nname = 'local'\nvalue = 'entropy(origin)'\nbelow = 0.8\n\
                   sites = \"name == 'site-2'\"";
    for is_judged_first in [false, true] {
        let mut stage = Stage::with_config(1, &crate::stage::config("10s", options));
        stage.run(5_000);
        let leave = Some(Maintenance { until_unix_ms: u64::MAX / 2, reason: String::new() });
        stage.edit_fleet(|fleet| fleet.sites[1..].iter_mut().for_each(|it| it.maintenance = leave.clone()));
        stage.run(2_000);
        let backup = stage.back_up();
        stage.windows[0] = if is_judged_first { crate::stage::CALM } else { SKEWED };
        stage.run(6_000);
        stage.windows[0] = crate::stage::CALM;
        stage.cut_off.extend([(2, 0)].into_iter().chain((!is_judged_first).then_some((1, 0))));
        stage.restore(backup);
        assert!(stage.run(30_000).contains("SAFE"));
        let backup = stage.back_up();
        if is_judged_first {
            stage.windows[0] = SKEWED;
            stage.run(12_000);
            assert!(stage.has_paged());
            stage.windows[0] = crate::stage::CALM;
        } else {
            stage.cut_off = [(0, 0)].into();
        }
        stage.changes.clear();
        stage.restore(backup);
        let transcript = stage.run(30_000);
        assert!(!stage.has_paged(), "{transcript}");
        if is_judged_first {
            assert_unknown(transcript.split("SAFE").next().unwrap());
        }
    }
}

/// The site that fails is missing for as long as the first leader lasts.
#[test]
fn the_second_leader_doubts_the_past_that_the_first_had_yet_to_judge() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '30s'"));
    stage.keeps_marks = true;
    stage.run(5_000);
    let backup = stage.back_up();
    stage.set(1, "acme", FAILING);
    assert!(seconds_to_fire(&mut stage).is_some());
    stage.cut_off.insert((1, 0));
    stage.restore(backup);
    stage.run(15_000);
    stage.cut_off.clear();
    stage.changes.clear();
    stage.restore(stage.back_up());
    stage.restart(1);
    assert_fires_before_it_is_safe(&mut stage, "acme");
}

/// Only the sites' old term shows that an empty store has a past, and the first leader hears no site. It may not even last
/// until its first commit. The sites come back to the second while it stands, or once it leads.
#[test]
fn the_second_leader_on_an_empty_store_doubts_the_past_although_the_first_heard_no_site() {
    let cases = [(1, 8_000), (1, 0), (3, 8_000)].into_iter().flat_map(|it| [(it, 0), (it, 4_000)]);
    for ((coordinators, first_ms), unheard_ms) in cases {
        let mut stage = Stage::with_config(coordinators, &crate::stage::config("10s", "for = '30s'"));
        let empty = stage.back_up();
        stage.windows[0] = SKEWED;
        stage.run(40_000);
        assert!(stage.has_paged());
        stage.cut_off.extend((0..3).flat_map(|site| (0..coordinators).map(move |id| (site, id))));
        stage.restore(empty);
        assert!((0..500).any(|_| stage.run(10).contains("leads")));
        stage.run(first_ms);
        stage.claim_ms = 400;
        if coordinators == 1 {
            stage.restore(stage.back_up());
        } else {
            stage.dead = Some(0);
        }
        let mut transcript = stage.run(unheard_ms);
        stage.cut_off.clear();
        transcript += &stage.run(50_000);
        let case = (coordinators, first_ms, unheard_ms);
        assert!(transcript.contains("FIRING") && !transcript.contains("SAFE"), "{case:?}: {transcript}");
    }
}

/// The first leader stores the epochs that it skipped, since it lacks two sites. None has followed an earlier term.
#[test]
fn a_first_start_calls_a_crossing_pending_under_its_second_leader_too() {
    for coordinators in [1, 3] {
        let mut stage = Stage::with_config(coordinators, &crate::stage::config("10s", "for = '30s'"));
        stage.windows[0] = SKEWED;
        stage.cut_off.extend((1..3).flat_map(|site| (0..coordinators).map(move |id| (site, id))));
        stage.run(8_000);
        assert!(!stage.back_up().lineage.skipped.is_empty());
        if coordinators == 1 {
            stage.restore(stage.back_up());
        } else {
            stage.dead = Some(0);
        }
        stage.cut_off.clear();
        let transcript = stage.run(15_000);
        assert!(transcript.contains("SAFE") && !transcript.contains("UnknownPast"), "{transcript}");
    }
}

/// The sites follow a term that has left no epoch in the store, which is intact.
#[test]
fn a_leader_that_stored_no_status_leaves_no_doubt() {
    let mut stage = Stage::with_config(1, &crate::stage::config("10s", "for = '30s'"));
    stage.windows[0] = SKEWED;
    assert!((0..500).any(|_| stage.run(10).contains("leads")));
    let claimed = stage.back_up();
    stage.change_ms = 10_000;
    stage.run(2_000);
    stage.change_ms = 0;
    stage.restore(claimed);
    let transcript = stage.run(8_000);
    assert!(transcript.contains("SAFE") && !transcript.contains("UnknownPast"), "{transcript}");
}

#[test]
fn none_of_many_forgotten_alerts_is_safe() {
    let mut stage = settled(1, &format!("{ERRORS}recover_at = 0.05"));
    let (backup, names) = (stage.back_up(), Vec::from_iter((0..100).map(|nth| format!("customer-{nth}"))));
    for sums in [[1_000, 500], [1_000, 100]] {
        names.iter().for_each(|name| stage.set(1, name, sums));
        stage.run(4_000);
    }
    assert!(names.iter().all(|name| stage.answer_for(name) == Some("FIRING")));
    stage.changes.clear();
    stage.restore(backup);
    stage.run(6_000);
    assert!(names.iter().all(|name| stage.answer_for(name) != Some("SAFE")), "some are SAFE");
}

#[test]
fn a_forgotten_key_is_not_safe_although_every_site_has_restarted() {
    let mut stage = settled(1, &format!("{ERRORS}recover_at = 0.05"));
    let backup = stage.back_up();
    for sums in [FAILING, [1_000, 60]] {
        (0..3).for_each(|site| stage.set(site, "acme", sums));
        stage.run(4_000);
    }
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    (0..3).for_each(|site| stage.restart(site));
    stage.changes.clear();
    stage.restore(backup);
    let mut answers = (0..200).filter_map(|_| (stage.run(100), stage.answer_for("acme")).1);
    assert_eq!(answers.find(|answer| *answer != "UNCERTAIN"), None);
    assert_eq!(stage.answer_for("bolt"), Some("SAFE"));
}

/// The first site fails, a healthy one goes missing, and the failure ends just as the coordinator restarts.
fn ended_during_a_restart() -> Stage {
    let mut stage = Stage::with_config(1, &crate::stage::config("10s", "keep_firing_for = '20s'"));
    stage.keeps_marks = true;
    stage.run(5_000);
    stage.windows[0] = SKEWED;
    stage.run_to(10.0);
    stage.cut_off.insert((2, 0));
    stage.run_to(25.0);
    stage.windows[0] = crate::stage::CALM;
    stage.restore(stage.back_up());
    stage.run_to(60.0);
    stage
}

#[test]
fn an_incident_that_ends_while_no_leader_runs_does_not_page_again_when_a_site_returns() {
    let mut stage = ended_during_a_restart();
    stage.cut_off.clear();
    stage.redial(2);
    let transcript = stage.run_to(90.0);
    assert!(transcript.contains("SAFE"), "{transcript}");
    let ids = Vec::from_iter(stage.changes.iter().filter_map(|it| Some(it.incident?.id)));
    assert!(!ids.is_empty() && ids.iter().all(|id| *id == ids[0]), "the site's return pages");
}

#[test]
fn an_incident_that_ends_while_no_leader_runs_does_not_wait_for_a_healthy_site() {
    let stage = ended_during_a_restart();
    assert!(stage.changes.iter().filter_map(|it| it.incident).any(|it| !it.is_live()), "the page is held");
}

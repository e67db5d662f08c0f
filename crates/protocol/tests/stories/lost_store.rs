//! The store comes back empty, or from a backup, without edits that the sites have followed.

use safezone_protocol::store::{Fleet, Maintenance, Stored};
use safezone_protocol::{Edition, Reason, SiteId, Status, Tick};
use safezone_rules::table::Table;

use crate::floods::are_vouched_for;
use crate::groups::{ERRORS, FAILING, seconds_to_fire};
use crate::incidents::told;
use crate::stage::{CALM, KEYED_CONFIG, SKEWED, Stage, config};

fn is_behind(stage: &Stage) -> bool {
    matches!(stage.changes.last().unwrap().status, Status::Uncertain { reason: Reason::StoreBehind(_), .. })
}

fn is_safe(stage: &Stage) -> bool {
    matches!(stage.changes.last().unwrap().status, Status::Safe(_))
}

fn edit_rules(stage: &mut Stage) {
    stage.apply_rules(&config("10s", "# edited"));
}

fn label(stage: &mut Stage) {
    stage.edit_fleet(|fleet| _ = fleet.sites[1].labels.insert("region".into(), "eu".into()));
}

/// A fleet that has followed an edit, with the store as it was when empty and as it was just before the edit.
fn edited(coordinators: u8, edit: fn(&mut Stage)) -> (Stage, [Stored; 2]) {
    let mut stage = Stage::new(coordinators);
    let empty = stage.back_up();
    stage.run(5_000);
    let old = stage.back_up();
    edit(&mut stage);
    stage.run(3_000);
    stage.installs = 0;
    (stage, [empty, old])
}

/// Each way to lose an edit, as the coordinators start again.
fn losses(coordinators: u8) -> impl Iterator<Item = (Stage, fn(&mut Stage))> {
    let cases = [edit_rules, label].into_iter().flat_map(|edit| [(edit, 0), (edit, 1)]);
    cases.map(move |(edit, which)| {
        let (mut stage, backups) = edited(coordinators, edit);
        stage.restore(backups[which].clone());
        (stage, edit)
    })
}

fn assert_held(stage: &mut Stage) {
    let transcript = stage.run(6_000);
    assert!(is_behind(stage) && !transcript.contains("SAFE") && stage.installs == 0, "{transcript}");
}

#[test]
fn a_store_that_lacks_an_edit_changes_no_site_and_calls_nothing_safe_through_failovers_and_restarts() {
    for (mut stage, _) in losses(3) {
        assert_held(&mut stage);
        stage.dead = stage.back_up().leader.map(|leader| leader.0);
        assert_held(&mut stage);
        stage.dead = None;
        stage.cut_off.extend((0..3).flat_map(|id| [(0, id), (2, id)]));
        stage.restore(stage.back_up());
        assert_held(&mut stage);
    }
}

#[test]
fn making_the_lost_edit_again_mends_the_store_and_no_site_changes_its_rules() {
    for (mut stage, edit) in losses(1) {
        assert_held(&mut stage);
        edit(&mut stage);
        let transcript = stage.run(3_000);
        assert!(is_safe(&stage) && stage.installs == 0, "{transcript}");
    }
}

#[test]
fn another_edit_reaches_the_sites_only_once_the_store_is_confirmed() {
    for (mut stage, _) in losses(1) {
        assert_held(&mut stage);
        stage.apply_rules(&config("10s", "# something else"));
        assert_held(&mut stage);
        let (leader, now) = stage.first();
        leader.confirm_store(now).unwrap();
        let transcript = stage.run(3_000);
        assert!(is_safe(&stage) && stage.installs == 3, "{transcript}");
    }
}

#[test]
fn a_confirmed_store_is_not_doubted_again_for_a_site_that_dials_late() {
    for (mut stage, _) in losses(1) {
        stage.cut_off.insert((2, 0));
        assert_held(&mut stage);
        let (leader, now) = stage.first();
        leader.confirm_store(now).unwrap();
        stage.run(1_000);
        stage.cut_off.clear();
        stage.restore(stage.back_up());
        let transcript = stage.run(5_000);
        assert!(is_safe(&stage), "{transcript}");
    }
}

#[test]
fn the_only_site_that_followed_an_edit_keeps_its_rules_however_late_it_dials() {
    let (mut stage, [_, old]) = edited(1, |stage| {
        stage.cut_off.extend([(0, 0), (1, 0)]);
        edit_rules(stage);
    });
    stage.run(3_000);
    (stage.cut_off, stage.installs) = ([(2, 0)].into(), 0);
    stage.restore(old);
    stage.run(5_000);
    label(&mut stage);
    stage.run(3_000);
    stage.cut_off.clear();
    stage.redial(2);
    assert_held(&mut stage);
}

#[test]
fn a_store_that_has_lost_a_member_is_not_safe_without_it() {
    let mut stage = Stage::settled(1);
    let two = Fleet::of(["site-0".into(), "site-1".into()]);
    stage.restore(Stored::new(stage.back_up().rules, two.into()));
    assert_held(&mut stage);
}

#[test]
fn a_store_that_lacks_no_edit_needs_no_operator() {
    let (mut stage, backups) = edited(1, |_| {});
    for backup in backups {
        stage.restore(backup);
        let transcript = stage.run(5_000);
        assert!(is_safe(&stage) && !transcript.contains("StoreBehind"), "{transcript}");
    }
}

#[test]
fn a_site_that_was_away_during_edits_follows_them() {
    let (mut stage, _) = edited(1, |stage| {
        stage.cut_off.insert((2, 0));
        edit_rules(stage);
    });
    label(&mut stage);
    stage.run(3_000);
    stage.cut_off.clear();
    stage.restore(stage.back_up());
    let transcript = stage.run(5_000);
    assert!(is_safe(&stage) && stage.installs == 1, "{transcript}");
}

#[test]
fn one_site_that_makes_up_an_edition_is_named_and_leaves_nothing_behind() {
    let mut stage = Stage::settled(1);
    stage.forgery = Some(|report| {
        report.edition = Some(Edition { since: Tick(u64::MAX), digest: 1, ..Edition::default() })
    });
    stage.run(10_000);
    let status = &stage.changes.last().unwrap().status;
    assert!(matches!(status, Status::Uncertain { reason: Reason::StoreBehind(SiteId(2)), .. }), "{status:?}");
    assert_eq!(stage.back_up().lineage.lost, None);
    stage.edit_fleet(|fleet| fleet.sites[2].retired = true);
    stage.run(3_000);
    assert!(is_safe(&stage));
}

#[test]
fn one_site_of_two_that_makes_up_an_edition_leaves_nothing_behind() {
    let mut stage = Stage::settled(1);
    stage.edit_fleet(|fleet| fleet.sites[0].retired = true);
    stage.run(3_000);
    stage.forgery = Some(|report| {
        report.edition = Some(Edition { since: Tick(u64::MAX), digest: 1, ..Edition::default() })
    });
    stage.run(10_000);
    assert!(is_behind(&stage));
    assert_eq!(stage.back_up().lineage.lost, None);
    stage.forgery = None;
    stage.run(12_000);
    assert!(is_safe(&stage));
}

/// It may come from a fleet whose time was ahead.
#[test]
fn a_confirmation_covers_one_site_whose_edition_is_dated_in_the_future() {
    let mut stage = Stage::settled(1);
    stage.forgery = Some(|report| {
        report.edition = Some(Edition { since: Tick(1 << 40), digest: 1, ..Edition::default() })
    });
    stage.run(10_000);
    let (leader, now) = stage.first();
    leader.confirm_store(now).unwrap();
    let transcript = stage.run(12_000);
    assert!(is_safe(&stage), "{transcript}");
}

#[test]
fn an_empty_store_with_the_running_rules_may_be_edited_before_every_site_has_dialled() {
    let (mut stage, _) = edited(1, edit_rules);
    let running = stage.back_up();
    stage.cut_off.insert((2, 0));
    stage.restore(Stored::new(running.rules, running.fleet));
    stage.run(5_000);
    label(&mut stage);
    stage.run(3_000);
    stage.cut_off.clear();
    stage.redial(2);
    let transcript = stage.run(5_000);
    assert!(is_safe(&stage), "{transcript}");
}

#[test]
fn an_empty_store_with_the_running_rules_takes_a_site_that_missed_the_last_edit_for_behind() {
    let (mut stage, _) = edited(1, edit_rules);
    stage.cut_off.insert((2, 0));
    stage.apply_rules(&config("10s", "# edited again"));
    stage.run(5_000);
    let running = stage.back_up();
    stage.restore(Stored::new(running.rules, running.fleet));
    stage.run(5_000);
    stage.restore(stage.back_up());
    stage.cut_off.clear();
    stage.redial(2);
    let transcript = stage.run(5_000);
    assert!(is_safe(&stage), "{transcript}");
}

#[test]
fn a_leader_that_starts_just_after_the_store_was_mended_does_not_call_a_forgotten_alert_safe() {
    let slow = config("10s", "for = '30s'");
    let mut stage = Stage::new(1);
    let empty = stage.back_up();
    stage.run(5_000);
    stage.apply_rules(&slow);
    stage.windows[0] = SKEWED;
    stage.run(60_000);
    assert!(stage.has_paged());
    stage.installs = 0;
    stage.restore(empty);
    assert_held(&mut stage);
    stage.apply_rules(&slow);
    stage.run(10);
    assert_eq!(stage.back_up().lineage.lost, None);
    // It knows no past tick, and neither does the next leader.
    stage.restart(1);
    stage.restore(stage.back_up());
    let transcript = stage.run(60_000);
    assert!(transcript.contains("FIRING") && !transcript.contains("SAFE"), "{transcript}");
    assert!(stage.back_up().may_end_all_older_pages());
}

fn end_maintenance(stage: &mut Stage) {
    stage.edit_fleet(|fleet| fleet.sites[2].maintenance = None);
}

#[test]
fn a_store_that_has_lost_the_end_of_a_maintenance_is_not_safe_without_that_site() {
    let mut stage = Stage::settled(1);
    let leave = Maintenance { until_unix_ms: 9_000_000, reason: String::new() };
    stage.edit_fleet(|fleet| fleet.sites[2].maintenance = Some(leave));
    stage.run(3_000);
    let old = stage.back_up();
    end_maintenance(&mut stage);
    stage.run(3_000);
    stage.cut_off.insert((2, 0));
    stage.restore(old);
    assert_held(&mut stage);
    end_maintenance(&mut stage);
    stage.cut_off.clear();
    stage.redial(2);
    stage.run(5_000);
    assert!(is_safe(&stage));
}

#[test]
fn sites_that_have_all_restarted_show_that_the_store_has_lost_an_edit_and_still_page() {
    for (edit, which) in [edit_rules, label].into_iter().flat_map(|edit| [(edit, 0), (edit, 1)]) {
        let (mut stage, backups) = edited(1, edit);
        (0..3).for_each(|site| stage.restart(site));
        stage.restore(backups[which].clone());
        assert_held(&mut stage);
        stage.windows[0] = SKEWED;
        let transcript = stage.run(3_000);
        assert!(stage.has_paged(), "{transcript}");
    }
}

/// The store has lost `edit`, and then the value crosses.
fn crossed_after_losing(edit: fn(&mut Stage)) -> Stage {
    let (mut stage, [empty, _]) = edited(1, edit);
    stage.restore(empty);
    assert_held(&mut stage);
    stage.windows[0] = SKEWED;
    stage.run(3_000);
    assert_eq!(stage.installs, 0);
    stage
}

#[test]
fn a_rule_that_no_lost_edit_touched_still_pages_and_one_that_was_redefined_does_not() {
    assert!(crossed_after_losing(edit_rules).has_paged());
    let move_limit = |stage: &mut Stage| stage.apply_rules(&config("10s", "").replace("0.8", "0.1"));
    assert!(!crossed_after_losing(move_limit).has_paged());
}

fn is_firing(stage: &Stage) -> bool {
    matches!(stage.changes.last().unwrap().status, Status::Firing(_))
}

#[test]
fn a_rule_that_no_lost_edit_touched_fires_before_the_store_is_mended() {
    // The rule goes by no label.
    for edit in [edit_rules, label] {
        let mut stage = crossed_after_losing(edit);
        assert!(is_firing(&stage), "it does not fire: {:?}", stage.last_change);
        stage.windows[0] = CALM;
        assert_held(&mut stage);
        edit(&mut stage);
        let transcript = stage.run(3_000);
        assert!(is_safe(&stage), "{transcript}");
    }
}

#[test]
fn a_group_fires_after_its_wait_and_through_a_failover_while_the_store_is_behind() {
    let rule = "value = 'mean(status >= 500)'\nabove = 0.2\nfor = '8s'";
    let mut stage = Stage::keyed(3, rule);
    let empty = stage.back_up();
    stage.run(5_000);
    stage.apply_rules(&format!("{KEYED_CONFIG}{rule} # edited"));
    stage.run(3_000);
    stage.restore(empty);
    stage.run(6_000);
    stage.set(1, "acme", [2_000, 2_000]);
    stage.run(7_000);
    assert_eq!(stage.answer_for("acme"), Some("UNCERTAIN"));
    stage.run(4_000);
    assert_eq!(["acme", "bolt"].map(|it| stage.answer_for(it)), [Some("FIRING"), Some("UNCERTAIN")]);
    stage.dead = stage.back_up().leader.map(|leader| leader.0);
    let transcript = stage.run(3_000);
    assert!(is_firing(&stage), "{transcript}");
    stage.set(1, "acme", [2_000, 0]);
    let transcript = stage.run(20_000);
    assert!(is_behind(&stage) && !transcript.contains("SAFE"), "{transcript}");
}

#[test]
fn no_incident_ends_while_the_store_is_behind_and_the_next_still_pages() {
    let (mut stage, [_, old]) = edited(1, edit_rules);
    stage.restore(old);
    for (window, pages) in [(SKEWED, 1), (CALM, 1), (SKEWED, 3), (CALM, 3)] {
        stage.windows[1] = window;
        stage.run(15_000);
        assert_eq!(told(&stage).len(), pages);
    }
    edit_rules(&mut stage);
    stage.run(3_000);
    assert!(is_safe(&stage));
    assert_eq!(told(&stage), ["firing", "firing", "resolved", "resolved"]);
}

#[test]
fn a_rule_whose_sites_a_lost_edit_may_have_changed_pages_only_as_a_partial_finding() {
    let retire = |stage: &mut Stage| stage.edit_fleet(|fleet| fleet.sites[2].retired = true);
    let stage = crossed_after_losing(retire);
    assert!(stage.has_paged() && is_behind(&stage));

    let mut stage = Stage::with_config(1, &config("10s", "sites = \"region != 'eu'\""));
    stage.run(5_000);
    stage.edit_fleet(|fleet| {
        fleet.sites.iter_mut().for_each(|site| _ = site.labels.insert("region".into(), "us".into()));
    });
    stage.run(5_000);
    let old = stage.back_up();
    label(&mut stage);
    stage.run(3_000);
    stage.restore(old);
    stage.windows[1] = SKEWED;
    stage.run(6_000);
    assert!(stage.has_paged() && is_behind(&stage));
}

#[test]
fn a_backup_from_during_an_incident_does_not_make_the_finished_alert_fire_again() {
    let mut stage = Stage::with_config(1, &config("10s", "recover_at = 0.95"));
    (stage.keeps_marks, stage.windows[1]) = (true, SKEWED);
    assert!(stage.run(10_000).contains("FIRING"));
    let backup = stage.back_up();
    stage.windows[1] = CALM;
    assert!(stage.run(10_000).contains("SAFE"));
    // An entropy of 0.88 is between the two limits.
    stage.windows = [[70_000, 30_000]; 3];
    stage.run(60_000);
    assert!(is_safe(&stage));
    stage.restore(backup);
    let transcript = stage.run(10_000);
    assert!(!transcript.contains("FIRING"), "the finished alert fires again: {transcript}");
}

/// The first round of the rule finds the sites still filling its window, so it says nothing of any key.
#[test]
fn the_view_vouches_for_no_key_while_the_past_of_a_rule_that_was_applied_again_is_unknown() {
    let first = format!("{}{ERRORS}", KEYED_CONFIG.replace("by-customer", "first"));
    let applied = format!("{KEYED_CONFIG}{ERRORS}for = '30s'");
    for filling_ms in (0..12).map(|nth| nth * 200) {
        let mut stage = Stage::with_config(1, &first);
        let empty = stage.back_up();
        stage.run(5_000);
        stage.apply_rules(&applied);
        stage.run(3_000);
        stage.set(1, "acme", FAILING);
        assert!(seconds_to_fire(&mut stage).is_some());
        stage.restore(empty);
        stage.run(10_000);
        stage.changes.clear();
        stage.apply_rules(&applied);
        for ms in (0..15_000).step_by(10) {
            stage.filling = ms < filling_ms;
            stage.run(10);
            let has_status = stage.changes.iter().any(|it| !it.group.is_empty());
            let (leader, now) = stage.first();
            if !has_status && leader.view(now).is_some_and(|view| !view.rules.is_empty()) {
                let vouched = are_vouched_for(&mut stage, ["acme"]);
                assert_eq!(vouched, [false], "at {ms} ms, after filling for {filling_ms} ms");
            }
        }
    }
}

#[test]
fn a_store_that_has_lost_a_row_calls_no_key_safe_and_pages_by_no_old_limit() {
    let apply = |stage: &mut Stage, rows: &str| {
        let table = Table::from_csv(format!("customer,most\n{rows}").as_bytes(), &[]).unwrap();
        let tables = stage.back_up().tables.with("t", Some(table)).unwrap();
        stage.first().0.apply_tables(tables).unwrap();
        stage.run(3_000);
    };
    let answers = |stage: &Stage| ["gold", "lax"].map(|key| stage.answer_for(key).unwrap());
    let rule = "value = 'mean(status >= 500)'\ntable = 't'\nabove = { column = 'most', default = 0.3 }";
    for which in 0..2 {
        let mut stage = Stage::keyed(1, rule);
        let empty = stage.back_up();
        stage.run(5_000);
        apply(&mut stage, "gold,0.5");
        let backups = [empty, stage.back_up()];
        apply(&mut stage, "gold,0.1\nlax,0.9");
        stage.set(1, "gold", [2_000, 400]);
        stage.set(1, "lax", [2_000, 1_000]);
        stage.run(4_000);
        assert_eq!(answers(&stage), ["FIRING", "SAFE"]);

        stage.restore(backups[which].clone());
        stage.changes.clear();
        let transcript = stage.run(8_000);
        let has_paged = crate::incidents::told(&stage).contains(&"firing");
        assert!(!has_paged && !transcript.contains("SAFE"), "{transcript}");
        assert_eq!(answers(&stage), ["UNCERTAIN"; 2]);
        apply(&mut stage, "gold,0.1\nlax,0.9");
        assert_eq!(answers(&stage), ["FIRING", "SAFE"]);
        assert!(stage.changes.iter().all(|it| it.incident.is_none() || it.group.0[0].1 == "gold"));
    }
}

#[test]
fn strangers_show_that_the_store_has_lost_them_only_beside_a_member_that_was_retired() {
    let lost = Edition { since: Tick(40), digest: 1, ..Edition::default() };
    for coordinators in [1, 3] {
        let mut stage = Stage::settled(coordinators);
        ["new", "other"].into_iter().for_each(|name| stage.first().0.handle_outsider(name.into(), lost));
        stage.run(3_000);
        assert!(is_safe(&stage));
        let in_force = *stage.back_up().lineage.editions.last().unwrap();
        stage.first().0.handle_outsider("site-1".into(), in_force);
        assert_held(&mut stage);
    }
}

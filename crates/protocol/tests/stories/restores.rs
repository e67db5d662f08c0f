//! A restored store calls nothing SAFE that it cannot know to be, and still pages for what it can.

use safezone_protocol::store::{Member, Stored};
use safezone_protocol::{Bounds, Edition, Status, Tick};

use crate::groups::{ERRORS, FAILING, HEALTHY};
use crate::incidents::told;
use crate::stage::{CALM, KEYED_CONFIG, SKEWED, Stage, config};

/// A store has just been restored, whose members have all been replaced since the backup. They have not heard of that.
fn restored_over_replaced_sites() -> Stage {
    let mut stage = Stage::settled(1);
    stage.restore(stage.back_up());
    stage
}

fn dial_from_the_new_sites(stage: &mut Stage) {
    for name in ["new-0", "new-1", "new-2"] {
        stage
            .first()
            .0
            .handle_outsider(name.into(), Edition { since: Tick(40), digest: 1, ..Edition::default() });
    }
}

/// They were down from before they were retired until the restore, so only the coordinator knows that they were.
#[test]
fn a_store_is_not_safe_over_replaced_sites_that_were_never_turned_away() {
    let mut stage = Stage::settled(1);
    let backup = stage.back_up();
    stage.cut_off.extend((0..3).map(|site| (site, 0)));
    stage.edit_fleet(|fleet| {
        fleet.sites.iter_mut().for_each(|site| site.retired = true);
        fleet.sites.push(Member::new("new-0".into()));
    });
    stage.run(3_000);
    stage.cut_off.clear();
    stage.remembering.push(0);
    stage.restore(backup);
    (0..3).for_each(|site| stage.restart(site));
    for _ in 0..20 {
        stage.run(500);
        dial_from_the_new_sites(&mut stage);
    }
    let status = stage.last_change.unwrap().status;
    assert!(!matches!(status, Status::Safe(_)), "it is SAFE over sites that were replaced");
}

#[test]
fn a_member_that_was_turned_away_is_heard_before_any_term_and_holds_up_safe_only_briefly() {
    let mut stage = restored_over_replaced_sites();
    let in_force = *stage.back_up().lineage.editions.last().unwrap();
    stage.first().0.handle_outsider("site-1".into(), in_force);
    let transcript = stage.run(2_000);
    assert!(transcript.contains("StoreBehind") && !transcript.contains("SAFE"), "{transcript}");
    assert!(stage.run(4_000).contains("SAFE"));
}

/// The leader hears of the new sites half a second after the old ones.
#[test]
fn a_store_is_not_safe_over_replaced_sites_that_dial_before_the_new_ones() {
    let mut stage = restored_over_replaced_sites();
    let in_force = *stage.back_up().lineage.editions.last().unwrap();
    assert!((0..300).any(|_| stage.run(10).contains("c0 leads")));
    (0..3).for_each(|site| stage.first().0.handle_outsider(format!("site-{site}"), in_force));
    let transcript = stage.run(490);
    dial_from_the_new_sites(&mut stage);
    let later = stage.run(6_000);
    assert!(later.contains("StoreBehind"), "{transcript}{later}");
    assert!(!transcript.contains("SAFE"), "it is SAFE before the new sites have dialled: {transcript}");
}

/// The first case is the control.
#[test]
fn a_key_that_keeps_firing_is_not_safe_once_its_lost_rule_is_applied_again() {
    let other = format!("{}{ERRORS}", KEYED_CONFIG.replace("by-customer", "other")).replace("0.1", "0.9");
    let applied = format!("{KEYED_CONFIG}{ERRORS}keep_firing_for = '5m'");
    for (first, how) in [(&applied, "has"), (&other, "lacks")] {
        let mut stage = Stage::with_config(1, first);
        stage.keeps_marks = true;
        stage.run_to(5.0);
        let backup = stage.back_up();
        stage.apply_rules(&applied);
        stage.run_to(10.0);
        stage.set(1, "acme", FAILING);
        stage.run_to(16.0);
        stage.set(1, "acme", HEALTHY);
        stage.run_to(40.0);
        assert_eq!(stage.answer_for("acme"), Some("FIRING"));
        stage.restore(backup);
        stage.run_to(46.0);
        stage.apply_rules(&applied);
        stage.run_to(58.0);
        assert_ne!(
            stage.answer_for("acme").unwrap(),
            "SAFE",
            "the key is SAFE early if the backup {how} its rule"
        );
    }
}

/// The first case is the control.
#[test]
fn a_key_pages_by_a_restored_row_only_if_the_store_lacks_no_other() {
    let apply = |stage: &mut Stage, more: &str| {
        crate::rows::apply_rows(stage, &format!("acme,0.1\n{more}"));
        stage.run(3_000);
        stage.back_up()
    };
    for (which, how) in [(1, "nothing"), (0, "another row")] {
        let mut stage =
            Stage::keyed(1, &ERRORS.replace("0.1", "{ column = 'most', default = 0.3 }\ntable = 't'"));
        stage.run(5_000);
        let backups = ["", "gold,0.5"].map(|more| apply(&mut stage, more));
        stage.restore(backups[which].clone());
        stage.run(8_000);
        stage.set(1, "acme", FAILING);
        stage.run(30_000);
        assert_eq!((told(&stage).len(), stage.is_unconfirmed()), (which, which == 0), "with {how} lost");
    }
}

#[test]
fn no_key_is_safe_after_a_restore_until_keep_firing_for_has_passed_although_no_site_remembers_it() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}keep_firing_for = '1m'"));
    stage.keeps_marks = true;
    stage.run_to(5.0);
    let backup = stage.back_up();
    stage.set(1, "acme", FAILING);
    stage.run_to(15.0);
    stage.set(1, "acme", HEALTHY);
    stage.run_to(20.0);
    (0..3).for_each(|site| stage.restart(site));
    stage.restore(backup);
    for second in 25..80 {
        stage.run_to(second.into());
        assert_eq!(stage.answer_for("acme"), Some("UNCERTAIN"), "at {second} s");
        assert_eq!(stage.answer_for("bolt") == Some("FIRING"), second > 40, "at {second} s");
        if second == 40 {
            stage.set(1, "bolt", FAILING);
        }
    }
    stage.run_to(86.0);
    assert_eq!(stage.answer_for("acme"), Some("SAFE"));
}

/// The sites of a store that has just been restored are out of reach while `meanwhile` runs.
fn restore_unheard(stage: &mut Stage, backup: Stored, meanwhile: impl FnOnce(&mut Stage)) {
    stage.cut_off.extend((0..3).map(|site| (site, 0)));
    stage.restore(backup);
    stage.run(3_000);
    meanwhile(stage);
    stage.run(1_000);
    stage.cut_off.clear();
    (0..3).for_each(|site| stage.redial(site));
    stage.installs = 0;
}

#[test]
fn edits_of_rows_before_the_sites_are_heard_neither_confirm_a_backup_nor_put_a_sound_store_in_doubt() {
    for has_lost_an_edit in [false, true] {
        let mut stage = Stage::settled(1);
        let old = stage.back_up();
        stage.apply_rules(&crate::stage::config("10s", "# edited"));
        stage.run(3_000);
        let backup = if has_lost_an_edit { old } else { stage.back_up() };
        restore_unheard(&mut stage, backup, |stage| {
            for row in 0..300 {
                crate::rows::apply_rows(stage, &format!("acme,{row}"));
                stage.run(50);
            }
        });
        let transcript = stage.run(6_000);
        assert_eq!(transcript.contains("StoreBehind"), has_lost_an_edit, "{transcript}");
        assert_eq!((transcript.contains("SAFE"), stage.installs), (!has_lost_an_edit, 0), "{transcript}");
    }
}

#[test]
fn rules_that_are_put_back_before_the_sites_are_heard_leave_no_old_version_to_decide() {
    let new = format!("{KEYED_CONFIG}{ERRORS}window = '1m'").replace("status", "code");
    let mut stage = Stage::keyed(1, &format!("{ERRORS}window = '1m'").replace("0.1", "0.9"));
    stage.run_to(5.0);
    let backup = stage.back_up();
    stage.apply_rules(&new);
    stage.set(1, "acme", FAILING);
    stage.run_to(80.0);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    restore_unheard(&mut stage, backup, |stage| stage.apply_rules(&new));
    let transcript = stage.run(3_000);
    assert!(stage.answer_for("acme") == Some("FIRING") && !transcript.contains("SAFE"), "{transcript}");
    assert_eq!((stage.answer_for("bolt"), stage.installs), (Some("SAFE"), 0), "{transcript}");
}

#[test]
fn a_site_that_was_down_at_the_backup_and_is_late_after_the_restore_pages_nobody() {
    for down_ms in [15_000, 200_000] {
        let rule =
            "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\nwindow = '10s'\nbelow = 250";
        let mut stage = Stage::with_config(1, rule);
        (stage.keeps_marks, stage.windows) = (true, [[100, 200]; 3]);
        stage.run_to(30.0);
        stage.cut_off.insert((2, 0));
        stage.run(down_ms);
        let backup = stage.back_up();
        stage.cut_off.clear();
        stage.redial(2);
        stage.windows = [[100, 100], [100, 100], [100, 900]];
        stage.run(150_000);
        stage.cut_off.insert((2, 0));
        stage.restore(backup);
        stage.changes.clear();
        let transcript = stage.run(100_000);
        assert!(!stage.has_paged(), "{transcript}");
        stage.run(40_000);
        assert!(stage.has_paged());
    }
}

/// Where the sites are too few, the coordinator's own file shows the restore.
#[test]
fn a_backup_from_during_an_incident_does_not_make_it_fire_again_although_only_one_site_witnesses_that() {
    for witnesses in [2, 1, 0] {
        let mut stage = Stage::with_config(1, &config("10s", "recover_at = 0.95"));
        (stage.keeps_marks, stage.windows[1]) = (true, SKEWED);
        assert!(stage.run(10_000).contains("FIRING"));
        let backup = stage.back_up();
        stage.windows[1] = CALM;
        assert!(stage.run(10_000).contains("SAFE"));
        // An entropy of 0.88 is between the two limits.
        stage.windows = [[70_000, 30_000]; 3];
        stage.run(60_000);
        stage.remembering.extend((witnesses < 2).then_some(0));
        stage.witnessed[witnesses..].fill(Default::default());
        (0..3).for_each(|site| stage.restart(site));
        stage.restore(backup);
        let transcript = stage.run(10_000);
        assert!(!transcript.contains("FIRING"), "the finished alert fires again with {witnesses} witnesses");
    }
}

/// See journal/bugs/restoring-labels-pages.md. The first case is the control.
#[test]
fn a_backup_that_lacks_some_of_a_rules_sites_pages_for_no_healthy_total() {
    let rule = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\nwindow = '10s'\nbelow = 250\n\
                sites = \"region == 'eu'\"";
    let label = |stage: &mut Stage, count: usize| {
        stage.edit_fleet(|fleet| {
            fleet.sites[..count].iter_mut().for_each(|it| _ = it.labels.insert("region".into(), "eu".into()));
        });
        stage.run(20_000);
    };
    for labelled in [3, 1] {
        let mut stage = Stage::with_config(1, rule);
        (stage.keeps_marks, stage.windows) = (true, [[100, 600]; 3]);
        stage.run_to(5.0);
        label(&mut stage, labelled);
        let backup = stage.back_up();
        // The traffic spreads over all three.
        label(&mut stage, 3);
        stage.windows = [[100, 200]; 3];
        stage.run(20_000);
        assert!(!stage.has_paged());
        stage.restore(backup);
        stage.run(200_000);
        assert!(
            told(&stage).is_empty(),
            "a healthy total pages over the {labelled} sites that the backup has"
        );
        assert_eq!(stage.is_unconfirmed(), labelled == 1);
    }
}

/// Two light keys have fired since the backup, and only `recover_at` holds them. One is at a single site, and the other is
/// healthy at a second. Each site may state 64 keys, and has so many `others`, which are heavier. Gives what first ends their doubt.
fn answers_for_forgotten_keys(others: usize) -> [Option<&'static str>; 2] {
    let bounds = Bounds { statements: 300, ..Bounds::default() };
    let mut stage = Stage::keyed(1, &format!("{ERRORS}recover_at = 0.05"));
    stage.set_bounds(bounds);
    stage.keeps_marks = true;
    for (site, nth) in (0..3).flat_map(|site| (0..others).map(move |nth| (site, nth))) {
        stage.set(site, &format!("other-{nth}"), [50_000, 0]);
    }
    stage.run_to(5.0);
    let backup = stage.back_up();
    stage.set(0, "spread", [1_000, 0]);
    for errors in [400, 60] {
        stage.set(1, "solo", [1_000, errors]);
        stage.set(1, "spread", [1_000, 2 * errors]);
        stage.run(4_000);
    }
    let keys = ["solo", "spread"];
    assert_eq!(keys.map(|key| stage.answer_for(key)), [Some("FIRING"); 2]);
    (0..3).for_each(|site| stage.restart(site));
    stage.restore(backup);
    stage.set_bounds(bounds);
    let mut answers = [None; 2];
    for _ in 0..300 {
        stage.run(100);
        for (first, key) in answers.iter_mut().zip(keys) {
            *first = first.or(stage.answer_for(key).filter(|it| *it != "UNCERTAIN"));
        }
    }
    stage.set(2, "light", [100, 100]);
    stage.run(3_000);
    assert_eq!(stage.answer_for("light"), Some("FIRING"));
    assert_eq!(stage.answer_for("other-0"), Some("SAFE"));
    answers
}

#[test]
fn a_forgotten_key_is_not_safe_although_its_site_has_more_keys_than_it_may_push() {
    assert_eq!(answers_for_forgotten_keys(10), [None; 2]);
    assert_eq!(answers_for_forgotten_keys(1_000), [None; 2]);
}

/// Each site may state 64 keys.
fn restored_with_many_keys(rule: &str, set_up: impl Fn(&mut Stage)) -> Stage {
    let bounds = Bounds { statements: 300, few_keys: 0, ..Bounds::default() };
    let mut stage = Stage::keyed(1, rule);
    stage.set_bounds(bounds);
    stage.keeps_marks = true;
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    stage.run(5_000);
    set_up(&mut stage);
    stage.run(5_000);
    let backup = stage.back_up();
    stage.restore(stage.back_up());
    stage.run(5_000);
    (0..3).for_each(|site| stage.restart(site));
    stage.restore(backup);
    stage.set_bounds(bounds);
    stage
}

#[test]
fn after_a_restore_only_the_keys_between_their_two_limits_stay_in_doubt_under_any_kind_of_rule() {
    let of_table = "above = 0.3\ntable = 't'\nrecover_at = { column = 'most', default = 0.2 }";
    // The errors of two keys at two of the sites, where they have 1,000 requests each. The first is between, and the second is back.
    let cases = [
        ("value = 'mean(status >= 500)'\nabove = 0.1\nrecover_at = 0.05".to_owned(), [90, 20], [90, 0]),
        (
            "value = 'mean(status >= 500)'\nabove = 0.1\nrecover_at = 0.05\nfor = '20s'".into(),
            [90, 20],
            [90, 0],
        ),
        ("value = 'sum(status >= 500)'\nabove = 3000\nrecover_at = 300".into(), [160, 160], [280, 0]),
        ("value = 'mean(status >= 500)'\nbelow = 0.05\nrecover_at = 0.1".into(), [60, 120], [60, 160]),
        (format!("value = 'mean(status >= 500)'\n{of_table}"), [90, 20], [90, 0]),
    ];
    for (rule, between, back) in cases {
        let mut stage = restored_with_many_keys(&rule, |stage| {
            crate::rows::apply_rows(stage, "between,0.05\nback,0.05");
            let healthy = if rule.contains("below") { 40_000 } else { 0 };
            for (site, nth) in (0..3).flat_map(|site| (0..500).map(move |nth| (site, nth))) {
                stage.set(site, &format!("other-{nth}"), [50_000, healthy]);
            }
            for (key, errors) in [("between", between), ("back", back)] {
                (0..2).for_each(|site| stage.set(site, key, [1_000, errors[site]]));
            }
        });
        for _ in 0..300 {
            stage.run(100);
            assert!(matches!(stage.answer_for("between"), None | Some("UNCERTAIN")), "{rule}");
        }
        let answers = ["between", "back", "other-0"].map(|key| stage.answer_for(key).unwrap());
        assert_eq!(answers, ["UNCERTAIN", "SAFE", "SAFE"], "{rule}");
    }
}

#[test]
fn no_key_is_safe_after_a_restore_on_the_silence_of_a_site_that_was_not_told_of_recover_at() {
    let mut stage = restored_with_many_keys(&format!("{ERRORS}recover_at = 0.05"), |stage| {
        stage.set(1, "solo", [1_000, 0]);
    });
    stage.forgery = Some(|report| report.ledgers.iter_mut().for_each(|(_, it)| it.has_recover_at = false));
    stage.run(30_000);
    assert_eq!(stage.answer_for("solo"), Some("UNCERTAIN"));
}

#[test]
fn a_site_with_too_many_keys_beyond_recover_at_goes_on_watching_and_leaves_the_doubt_to_an_operator() {
    let mut stage = restored_with_many_keys(&format!("{ERRORS}recover_at = 0.01"), |stage| {
        (0..500).for_each(|nth| stage.set(1, &format!("other-{nth}"), [50_000, 1_000]));
    });
    stage.run(30_000);
    stage.set(1, "light", [100, 100]);
    stage.run(3_000);
    assert_eq!(["light", "other-0"].map(|key| stage.answer_for(key)), [Some("FIRING"), Some("UNCERTAIN")]);
    let (leader, now) = stage.first();
    leader.confirm_store(now).unwrap();
    stage.run(3_000);
    assert_eq!(stage.answer_for("other-0"), Some("SAFE"));
}

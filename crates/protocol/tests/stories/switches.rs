//! A rule's new version takes over when that was announced, whatever happens to the leader or the store.

use safezone_protocol::Status;

use crate::groups::{ERRORS, FAILING};
use crate::stage::{KEYED_CONFIG, Stage};

/// The old version cannot fire. The new one reads a new field, so it takes over at 313 s.
fn edited(coordinators: u8) -> Stage {
    let rule = format!("{ERRORS}window = '5m'\nfor = '4m'");
    let mut stage = Stage::keyed(coordinators, &rule.replace("0.1", "0.9"));
    stage.keeps_marks = true;
    stage.run_to(10.0);
    stage.apply_rules(&format!("{KEYED_CONFIG}{rule}").replace("status", "code"));
    stage
}

#[test]
fn a_takeover_puts_off_neither_a_switch_nor_the_page_of_the_new_version() {
    for (fails_at, pages_at) in [(14.0, 313.0), (100.0, 340.0)] {
        let mut stage = edited(3);
        stage.run_to(fails_at);
        stage.set(1, "acme", FAILING);
        stage.run_to(310.0);
        stage.dead = Some(0);
        stage.run_to(pages_at - 1.0);
        assert!(!stage.has_paged());
        let transcript = stage.run_to(pages_at + 13.0);
        assert_eq!(stage.answer_for("acme"), Some("FIRING"), "{transcript}");
        assert_eq!(stage.stored_alerts(), 1);
    }
}

#[test]
fn a_backup_from_before_a_switch_does_not_make_the_old_version_decide_again() {
    let mut stage = edited(1);
    stage.set(1, "acme", FAILING);
    stage.run_to(15.0);
    let backup = stage.back_up();
    stage.run_to(330.0);
    stage.restore(backup);
    stage.changes.clear();
    stage.installs = 0;
    let transcript = stage.run_to(336.0);
    assert_eq!((stage.rules().switches().count(), stage.installs), (0, 0), "{transcript}");
    assert_eq!(stage.back_up().lineage.lost, None);
    assert!(!stage.changes.iter().any(|change| matches!(change.status, Status::Safe(_))), "{transcript}");
    stage.run_to(600.0);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
}

/// The first case is the control.
#[test]
fn a_takeover_does_not_put_off_a_switch_that_changes_a_rules_keys() {
    for (dead, when) in [(None, "under one leader"), (Some(0), "after a takeover")] {
        let config = format!("{KEYED_CONFIG}{ERRORS}window = '1m'\nfor = '30s'");
        let listed = "customer = { type = 'category', values = ['acme'] }";
        let mut stage = Stage::with_config(3, &config.replace("customer.type = \"string\"", listed));
        stage.run_to(10.0);
        stage.apply_rules(&config);
        stage.run_to(11.0);
        let (_, announced) = stage.rules().switches().next().unwrap();
        stage.run((announced - Stage::tick_ending(11.0).0) * safezone_protocol::TICK_MS - 3_000);
        assert_eq!(stage.rules().switches().count(), 1);
        stage.dead = dead;
        stage.run(20_000);
        assert_eq!(stage.rules().switches().count(), 0, "the switch is put off {when}");
    }
}

//! The store comes back empty, or from a backup, without edits that the sites have followed.

use safezone_protocol::store::{Fleet, Stored};
use safezone_protocol::{Edition, Reason, SiteId, Status, Tick};

use crate::stage::{Stage, config};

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
    stage.forgery = Some(|report| report.edition = Some(Edition { since: Tick(u64::MAX), digest: 1 }));
    stage.run(10_000);
    let status = &stage.changes.last().unwrap().status;
    assert!(matches!(status, Status::Uncertain { reason: Reason::StoreBehind(SiteId(2)), .. }), "{status:?}");
    assert_eq!(stage.back_up().lineage.lost, None);
    stage.edit_fleet(|fleet| fleet.sites[2].retired = true);
    stage.run(3_000);
    assert!(is_safe(&stage));
}

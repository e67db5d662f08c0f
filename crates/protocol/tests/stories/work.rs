//! No input and no step of the leader does work without a bound, however large the storm or the table is.

use safezone_protocol::coordinator::Coordinator;
use safezone_protocol::store::Stored;
use safezone_protocol::{Bounds, Status, Work};
use safezone_rules::table::{Table, Tables};

use crate::floods::{flood_site_2, only_announce, settled};
use crate::mass_changes::{OTHER, config_with, set_errors};
use crate::stage::{SKEWED, Stage};

/// Raises `most` to what a coordinator does in one call.
pub fn measure(coordinator: &mut Coordinator, most: &mut Work, call: impl FnOnce(&mut Coordinator)) {
    let before = coordinator.work();
    call(coordinator);
    let after = coordinator.work();
    let greater = |of: fn(&Work) -> usize| of(most).max(of(&after).saturating_sub(of(&before)));
    *most = Work {
        statements: greater(|it| it.statements),
        looks: greater(|it| it.looks),
        rows: greater(|it| it.rows),
    };
}

const OWN_LIMITS: &str =
    "value = 'mean(status >= 500)'\ntable = 'limits'\nabove = { column = 'limit', default = 0.5 }\n";
const ROWS: usize = 20_000;

/// Its shards have under 200 rows each. It gives acme a limit of 1%.
fn large_table() -> Table {
    let rows = String::from_iter((0..ROWS).map(|nth| format!("customer-{nth},2%,{:400}.\n", "note")));
    Table::from_csv(format!("customer,limit,note\nacme,1%,\n{rows}").as_bytes(), &[]).unwrap()
}

fn apply(stage: &mut Stage, table: Table) {
    let tables = Tables::with(&stage.back_up().tables, "limits", Some(table)).unwrap();
    stage.first().0.apply_tables(tables.clone()).unwrap();
    assert!((0..1_000).any(|_| (stage.run(10), stage.back_up().tables == tables).1));
}

/// A tenth of acme's requests fail.
fn with_own_limits() -> Stage {
    let mut stage = Stage::with_config(3, &config_with(&format!("{OWN_LIMITS}{OTHER}")));
    stage.set_bounds(Bounds { changes_per_step: 100, ..Bounds::default() });
    (0..3).for_each(|site| stage.set(site, "acme", [1_000, 100]));
    stage.run(5_000);
    stage
}

fn fires(stage: &Stage, rule: &str) -> bool {
    let last = stage.changes.iter().rfind(|it| it.rule == rule && it.group.is_empty());
    last.is_some_and(|it| matches!(it.status, Status::Firing(_)))
}

#[test]
fn a_large_table_is_gone_through_in_slices_at_its_edit_and_at_a_takeover() {
    let mut stage = with_own_limits();
    apply(&mut stage, large_table());
    stage.second_windows[0] = SKEWED;
    stage.run(4_000);
    assert!(fires(&stage, "other") && fires(&stage, "by-customer"));
    stage.copy_store();
    stage.dead = Some(0);
    (0..3).for_each(|site| stage.set(site, "acme", [1_000, 1]));
    stage.run(6_000);
    assert!(!fires(&stage, "by-customer") && !stage.was_uncertain_since(5.0));
    assert!((1..300).contains(&stage.work_of_step.rows), "{:?}", stage.work_of_step);
}

#[test]
fn a_site_that_restarts_gets_all_of_a_large_table_while_its_rows_are_being_edited() {
    let (mut stage, mut table) = (with_own_limits(), large_table());
    apply(&mut stage, table.clone());
    stage.run(4_000);
    let listed = stage.first().0.work().rows;
    for nth in 0..30 {
        table = table.with_row("acme", Some(&[("limit".into(), format!("{}%", nth + 2))].into())).unwrap();
        apply(&mut stage, table.clone());
        if nth == 10 {
            stage.restart_with(2, true);
        }
        stage.run(200);
    }
    stage.run(4_000);
    assert_eq!(stage.answer_for("acme"), Some("SAFE"));
    assert!(!stage.was_uncertain_since(5.0));
    assert!(stage.first().0.work().rows - listed < 2 * ROWS, "an edit of one row costs the whole table");
    assert!(stage.work_of_step.rows < 300, "{:?}", stage.work_of_step);
}

#[test]
fn an_edit_of_the_rules_the_fleet_or_a_table_does_not_finish_a_storms_round_at_once() {
    let edits: [fn(&mut Stage); 3] = [
        |stage| stage.apply_rules(&config_with(OWN_LIMITS)),
        |stage| stage.edit_fleet(|fleet| _ = fleet.sites[0].labels.insert("rack".into(), "7".into())),
        |stage| apply(stage, Table::from_csv(b"customer,limit\nbolt,1%", &[]).unwrap()),
    ];
    for (nth, edit) in edits.into_iter().enumerate() {
        let mut stage = Stage::with_config(1, &config_with(&format!("{OWN_LIMITS}{OTHER}")));
        stage.set_bounds(Bounds { slice: 20, ..Bounds::default() });
        stage.run(5_000);
        set_errors(&mut stage, 2_000, 200);
        assert!((0..5_000).any(|_| stage.run(10).contains("} FIRING")));
        let versions = |it: Stored| it.rules.version + it.fleet.version + it.tables.version;
        let before = versions(stage.back_up());
        edit(&mut stage);
        stage.run(3_000);
        assert_eq!((versions(stage.back_up()), stage.stored_alerts()), (before + 1, 2_000));
        assert!((1..400).contains(&stage.work_of_step.looks), "edit {nth}: {:?}", stage.work_of_step);
        assert_eq!(stage.work_of_report, Work::default());
    }
}

/// No standby has a mirror, so the sites state every key again. Half of the keys fire, and the others are in debt at one site.
#[test]
fn a_cold_start_takes_no_more_in_one_step_for_ten_times_the_keys() {
    let [few, many] = [500, 5_000].map(|keys| {
        let mut stage = Stage::keyed(1, crate::floods::ERRORS);
        let bounds = Bounds { slice: 20, changes_per_step: 100, report_bytes: 1_500, ..Bounds::default() };
        for nth in 0..keys {
            stage.set(0, &format!("c{nth}"), [100, 100]);
            stage.set(1, &format!("c{nth}"), [100_000 * (nth % 2) + 1, 0]);
        }
        stage.run(10_000);
        stage.restore(stage.back_up());
        stage.set_bounds(bounds);
        (stage.work_of_step, stage.work_of_report) = Default::default();
        stage.run(60_000);
        assert_eq!([stage.answer_for("c0"), stage.answer_for("c1")], [Some("FIRING"), Some("SAFE")]);
        assert_eq!(stage.work_of_report, Work::default());
        stage.work_of_step
    });
    assert!(many.looks < 2 * few.looks, "{many:?}, against {few:?}");
    assert!(many.statements < 2 * few.statements, "a site's first frame is decoded in one step: {many:?}");
}

#[test]
fn the_reports_of_a_site_on_probation_wait_for_a_step_like_any_other() {
    let mut stage = settled("", Bounds::default());
    stage.forgery = Some(only_announce);
    flood_site_2(&mut stage);
    stage.run(14_000);
    assert_eq!(stage.answer_for("acme"), Some("UNCERTAIN"));
    stage.forgery = None;
    stage.run(5_000);
    assert_eq!(stage.answer_for("acme"), Some("SAFE"));
    assert!(stage.work_of_step.statements >= 5_000);
    assert_eq!(stage.work_of_report, Work::default());
}

#[test]
fn a_site_that_sends_more_statements_than_it_may_is_missing_and_hides_no_crossing() {
    let mut stage = settled("", Bounds { statements_per_second: 200, ..Bounds::default() });
    let before = stage.first().0.work().statements;
    for wave in 0..20 {
        (0..1_000).for_each(|nth| stage.set(2, &format!("{wave}-{nth}"), [1, 1]));
        stage.run(1_500);
    }
    let decoded = stage.first().0.work().statements - before;
    assert!(decoded < 10_000, "{decoded} statements in 30 s");
    stage.set(0, "acme", [2_000, 1_000]);
    stage.run(3_000);
    assert!(stage.has_paged());
    stage.run(120_000);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
}

/// The store has the same rows of a missing site as the leader has made, so their bytes count its work.
#[test]
fn a_site_that_leaves_costs_nothing_for_the_calm_keys_that_it_never_had() {
    let stored_bytes = |keys| {
        let mut stage = Stage::keyed(1, crate::floods::ERRORS);
        stage.keeps_marks = true;
        stage.run(5_000);
        for nth in 0..keys {
            stage.set(0, &format!("c{nth}"), [100, 100]);
            stage.set(1, &format!("c{nth}"), [100_000, 0]);
        }
        stage.run(3_000);
        (0..2).for_each(|site| stage.customers[site].clear());
        stage.stop(2);
        stage.run(25_000);
        assert_eq!(stage.look_up(&["acme"]).unwrap().missing_sites, ["site-2"]);
        stage.back_up().last_sums.len()
    };
    let (few, many) = (stored_bytes(10), stored_bytes(2_000));
    assert!(many <= few, "{many} bytes, against {few}");
}

/// See journal/bugs/held-incidents-of-many-sites-stall-the-leader.md.
#[test]
fn a_key_costs_nothing_for_the_absent_sites_that_never_had_it() {
    let [few, many] = [1, 680].map(|absent| {
        let mut stage = Stage::keyed(1, crate::floods::ERRORS);
        stage.run(5_000);
        let added = safezone_protocol::store::Fleet::of((0..absent).map(|nth| format!("absent-{nth}")));
        stage.cut_off.extend((3..3 + absent).map(|site| (site, 0)));
        stage.edit_fleet(|fleet| fleet.sites.extend(added.sites));
        stage.run(15_000);
        set_errors(&mut stage, 500, 200);
        stage.run(3_000);
        assert_eq!(stage.stored_alerts(), 500);
        stage.first().0.work().looks
    });
    assert!(many < 2 * few, "each key costs by the fleet: {many} looks, against {few}");
}

//! In a storm, slow rules that count the same records by the same key take their sums from one sheet for each site.

use std::collections::BTreeMap;

use safezone_protocol::{Bounds, Change, Status};

use crate::stage::Stage;

const KEYS: usize = 300;
const ROUND_MS: u64 = 9_000;

/// The stage gives every rule with two sums the same ones, and any other rule none.
const RULES: [&str; 3] = [
    "name = 'errors'\nvalue = 'mean(status >= 500)'\nwindow = '5m'\nabove = 0.05\nfor = '1m'",
    "name = 'degraded'\nvalue = 'mean(status >= 500)'\nwindow = '2m'\nabove = 0.1\nfor = '30s'",
    "name = 'severe'\nvalue = 'mean(status >= 500)'\nwindow = '5m'\nabove = 0.12\nfor = '30s'",
];

fn config(rules: &[&str]) -> String {
    let rules = String::from_iter(rules.iter().map(|rule| format!("[[rule]]\nby = ['customer']\n{rule}\n")));
    format!("fields = {{ customer.type = 'string', status.type = 'number' }}\n{rules}")
}

/// Calm keys, too many to push them all. A round has just closed.
fn calm(rules: &[&str], shares: bool) -> Stage {
    let mut stage = Stage::with_config(3, &config(rules));
    stage.set_bounds(Bounds { shared_from: if shares { 100 } else { usize::MAX }, ..Bounds::default() });
    for (site, key) in (0..3).flat_map(|site| (0..4 * KEYS).map(move |key| (site, key))) {
        stage.set(site, &format!("key-{key}"), [1_000, 0]);
    }
    stage.run_to(14.0);
    stage
}

/// Runs a round in which every sum of the storm's keys changes. They have these errors at each site.
fn storm_round(stage: &mut Stage, errors: [i128; 3]) {
    for (site, key) in (0..3).flat_map(|site| (0..KEYS).map(move |key| (site, key))) {
        let name = format!("key-{key}");
        let requests = stage.customers[site][&name][0] + 1;
        stage.set(site, &name, [requests, errors[site] + requests % 2]);
    }
    stage.run(ROUND_MS);
}

fn cut_off_site_2(stage: &mut Stage) {
    stage.cut_off.extend((0..3).map(|coordinator| (2, coordinator)));
}

/// Too near the limit of `severe` for floors.
const FAILING: [i128; 3] = [130; 3];

fn of_keys(stage: &Stage) -> impl Iterator<Item = &Change> {
    stage.changes.iter().filter(|it| !it.group.is_empty())
}

/// How many keys of each rule have an open incident.
fn open(stage: &Stage) -> BTreeMap<&str, usize> {
    let last = BTreeMap::from_iter(of_keys(stage).map(|it| ((&it.rule[..], &it.group), it)));
    let is_open = |it: &Change| it.incident.is_some_and(|it| it.phase != safezone_protocol::Phase::Ended);
    let mut counts = BTreeMap::new();
    last.values().filter(|it| is_open(it)).for_each(|it| *counts.entry(&it.rule[..]).or_default() += 1);
    counts
}

fn all_open() -> BTreeMap<&'static str, usize> {
    [("degraded", KEYS), ("errors", KEYS), ("severe", KEYS)].into()
}

/// The statements that the first coordinator decodes in so many rounds.
fn statements_in(stage: &mut Stage, rounds: usize, errors: [i128; 3]) -> usize {
    let before = stage.first().0.work().statements;
    (0..rounds).for_each(|_| storm_round(stage, errors));
    stage.first().0.work().statements - before
}

#[test]
fn a_storm_gives_the_same_changes_and_no_rule_has_its_keys_pushed_by_every_site() {
    let [shared, alone] = [true, false].map(|shares| {
        let mut stage = calm(&RULES, shares);
        let statements = statements_in(&mut stage, 9, FAILING);
        assert_eq!(open(&stage), all_open());
        statements_in(&mut stage, 2, [0; 3]);
        assert_eq!(open(&stage), BTreeMap::new());
        let told = |it: &Change| {
            let decision = it.status.decision().unwrap();
            let movers = decision.movers.len();
            (
                it.rule.clone(),
                it.group.clone(),
                decision.cut.tick,
                decision.across,
                decision.sums.clone(),
                movers,
            )
        };
        let mut changes = Vec::from_iter(of_keys(&stage).map(told));
        changes.sort();
        (statements, changes)
    });
    assert!(shared.1 == alone.1 && shared.1.len() == 2 * RULES.len() * KEYS);
    // The first steps still ask the largest site, which is one of three here.
    assert!(5 * shared.0 < 3 * alone.0, "{} statements, against {}", shared.0, alone.0);
}

#[test]
fn sheets_stop_once_the_storm_is_over() {
    let mut stage = calm(&RULES, true);
    let bytes_of_round = |stage: &mut Stage| {
        let before = stage.site_bytes[2];
        storm_round(stage, [0; 3]);
        stage.site_bytes[2] - before
    };
    let before = bytes_of_round(&mut stage);
    statements_in(&mut stage, 3, FAILING);
    statements_in(&mut stage, 25, [0; 3]);
    assert!(bytes_of_round(&mut stage) < 2 * before);
}

#[test]
fn keys_that_stand_still_are_handed_back_and_then_cost_nothing() {
    let mut stage = calm(&RULES, true);
    let bytes_of_rounds = |stage: &mut Stage, rounds: u64| {
        let before = stage.site_bytes[2];
        stage.run(rounds * ROUND_MS);
        (stage.site_bytes[2] - before) / rounds as usize
    };
    let when_calm = bytes_of_rounds(&mut stage, 5);
    statements_in(&mut stage, 9, FAILING);
    let [on_sheets, _, handed_back] = [10, 25, 10].map(|rounds| bytes_of_rounds(&mut stage, rounds));
    assert!(
        on_sheets > 2 * when_calm && 2 * when_calm > handed_back,
        "{when_calm} {on_sheets} {handed_back}"
    );
    assert_eq!(open(&stage), all_open());
    assert!(!stage.was_uncertain_since(5.0));
}

#[test]
fn a_storm_fires_in_time_whatever_befalls_its_sheets() {
    let faults: [fn(&mut Stage); 8] = [
        |stage| stage.restart_with(2, true),
        |stage| stage.dead = Some(0),
        |stage| stage.stop(2),
        cut_off_site_2,
        |stage| stage.lost_reports[2] = 2,
        |stage| stage.crowded = Some(2),
        |stage| stage.apply_rules(&config(&[RULES[2], RULES[1], RULES[0]])),
        |stage| {
            stage.apply_rules(&config(&[&RULES[0].replace("errors", "other"), RULES[0], RULES[1], RULES[2]]))
        },
    ];
    for (nth, fault) in faults.into_iter().enumerate() {
        // Between rounds, just before one, and while its sheets are on their way.
        for delay_ms in [0, 6_900, 7_150] {
            let mut stage = calm(&RULES, true);
            stage.turned_away = safezone_protocol::KeySet::empty();
            statements_in(&mut stage, 2, FAILING);
            stage.run(delay_ms);
            fault(&mut stage);
            stage.run(ROUND_MS - delay_ms);
            assert!(!stage.has_paged());
            statements_in(&mut stage, 6, FAILING);
            let mut open = open(&stage);
            open.remove("other");
            assert_eq!(open, all_open(), "fault {nth} after {delay_ms} ms");
        }
    }
}

#[test]
fn the_last_sheet_stands_in_for_a_failing_site_that_has_left() {
    for takes_leader_along in [false, true] {
        let mut stage = calm(&RULES, true);
        statements_in(&mut stage, 9, [0, 0, 390]);
        assert_eq!(open(&stage), all_open());
        cut_off_site_2(&mut stage);
        stage.dead = takes_leader_along.then_some(0);
        (0..6).for_each(|_| storm_round(&mut stage, [0, 0, 390]));
        assert_eq!(open(&stage), all_open(), "{takes_leader_along}");
    }
}

#[test]
fn a_site_that_has_left_is_no_part_of_a_later_finding() {
    let mut stage = calm(&RULES, true);
    statements_in(&mut stage, 9, FAILING);
    cut_off_site_2(&mut stage);
    statements_in(&mut stage, 3, FAILING);
    let partial =
        |it: &Change| if let Status::Uncertain { partial, .. } = &it.status { partial.clone() } else { None };
    let findings = Vec::from_iter(of_keys(&stage).filter_map(partial));
    assert!(findings.len() >= RULES.len() * KEYS);
    assert!(findings.iter().all(|it| it.sums[0] / 1_000 == it.cut.inputs.len() as i128));
}

/// Its columns are all its siblings' too, and those are far across. But its own table at each site has no record.
#[test]
fn a_rule_takes_no_sums_that_its_own_tables_lack() {
    let burn = "name = 'burn'\nvalue = 'min(mean(status >= 500)[5m], mean(status >= 500)[2m])'\nwindow = '5m'\nabove = 0.1\nfor = '30s'";
    let mut stage = calm(&[RULES[0], RULES[1], RULES[2], burn], true);
    statements_in(&mut stage, 9, FAILING);
    assert_eq!(open(&stage), all_open());
    assert!(!stage.was_uncertain_since(5.0), "burn has keys across that no site can name");
}

/// Only the good records of site 2 keep the keys calm. It is asked to lend for none, so no mirror shows that.
#[test]
fn a_site_that_is_lost_with_the_leader_does_not_page_the_keys_that_its_sheets_kept_calm() {
    let sibling = RULES[1].replace("0.1", "0.05");
    let mut stage = calm(&[RULES[0], &sibling], true);
    // With so many debts, the store has no room for its word.
    for key in (0..10_001).map(|nth| format!("other-{nth}")) {
        stage.set(0, &key, [1_000, 0]);
        stage.set(2, &key, [1, 1]);
    }
    statements_in(&mut stage, 4, [60, 70, 0]);
    cut_off_site_2(&mut stage);
    stage.dead = Some(0);
    (0..11).for_each(|_| storm_round(&mut stage, [60, 70, 0]));
    assert_eq!(open(&stage), BTreeMap::new());
    (0..12).for_each(|_| storm_round(&mut stage, [60, 70, 0]));
    assert_eq!(open(&stage), [("degraded", KEYS), ("errors", KEYS)].into(), "once `unseen_for` is over");
}

//! Sites say in time that they cannot count their records, and quiet sites are not made to speak for it.

use std::ops::Range;

use safezone_coordinator::json::ReasonCode;
use safezone_rules::RuleSet;

use super::sites::{run_unbroken, times_of};
use super::*;

const CUSTOMERS: &str = r#"
    window = "5s"
    fields.origin = { type = "category", values = ["east", "west", "images"] }
    fields.customer = { type = "string" }
    fields.status = { type = "number" }
    rule = [{ name = "errors", value = "mean(status >= 500)", by = ["customer"], above = 0.5 }]
"#;

/// Good requests at one site. With an empty prefix they name no customer.
fn requests(prefix: &str, site: usize, when_ms: Range<i64>, every_ms: u64) -> Flow {
    let (prefix, sites) = (prefix.into(), vec![site]);
    Flow {
        seed: 1,
        prefix,
        name_bytes: 0,
        has_random_names: false,
        customers: 0..1,
        sites,
        when_ms,
        every_ms,
        is_random: false,
        records: 1,
        status: 200,
        ..Flow::default()
    }
}

fn plan_with(flows: Vec<Flow>) -> Plan {
    Plan { flows, rules: RuleSet::parse(CUSTOMERS).unwrap().into(), ..plan(1, 3, FLOOD).0 }
}

fn run_with(flows: Vec<Flow>) -> Outcome {
    run_unbroken(&plan_with(flows), Vec::new())
}

/// From the first time that clients were given a reason to the last.
fn span_of(outcome: &Outcome, reason: ReasonCode) -> Option<(u64, u64)> {
    let times = times_of(outcome, reason);
    times.first().copied().zip(times.last().copied())
}

#[test]
fn a_site_that_turns_its_records_away_is_noticed_within_3_s_and_through_restarts() {
    let episodes = vec![
        episode(35_000, 12_000, Fault::LateInput(1, 100)),
        episode(44_000, 300, Fault::Kill(Target::Site(1), Disk::Intact)),
        episode(46_000, 3000, Fault::Kill(Target::Leader, Disk::Intact)),
    ];
    let outcome = run_unbroken(&plan(1, 3, FLOOD).0, episodes);
    let (from_ms, until_ms) = span_of(&outcome, ReasonCode::LateRecords).unwrap();
    assert!(
        (40_000..43_000).contains(&from_ms) && (51_000..56_000).contains(&until_ms),
        "{from_ms}..{until_ms}"
    );
    let mut meanwhile = outcome
        .record
        .sightings
        .iter()
        .filter(|seen| (43_000..51_000).contains(&(seen.at_ms - outcome.start_ms)));
    assert!(meanwhile.all(|seen| seen.status.reason_code.is_some()));
}

#[test]
fn a_first_key_that_is_not_reported_yet_does_not_make_a_rule_blind() {
    for start_ms in (40_000..49_000).step_by(3000) {
        let keyless = requests("", 0, start_ms + 100..80_000, 1000);
        let outcome = run_with(vec![requests("acme-", 1, start_ms..200_000, 1000), keyless]);
        assert_eq!(span_of(&outcome, ReasonCode::NoKeys), None);
    }
}

#[test]
fn records_without_a_key_blind_a_rule_even_if_they_move_from_site_to_site() {
    let flows = (0..3).map(|site| requests("", site, 40_000 + 3000 * site as i64..75_000, 9000));
    let (from_ms, until_ms) = span_of(&run_with(flows.collect()), ReasonCode::NoKeys).unwrap();
    assert!(from_ms < 52_000 && until_ms > 75_000, "{from_ms}..{until_ms}");
}

#[test]
fn records_without_a_key_blind_a_rule_only_while_their_site_counts() {
    let plan = plan_with(vec![requests("", 1, 0..200_000, 500)]);
    let is_safe_meanwhile = |isolated| {
        let episodes = vec![
            episode(35_000, 13_000, Fault::Maintenance(isolated)),
            episode(38_000, 9000, Fault::Isolate(Target::Site(isolated), Way::Both)),
        ];
        let outcome = run_unbroken(&plan, episodes);
        let mut later = outcome.record.sightings.iter().filter(|seen| seen.at_ms > outcome.start_ms + 30_000);
        later.any(|seen| seen.status.reason_code.is_none())
    };
    assert_eq!([0, 1].map(is_safe_meanwhile), [false, true]);
}

#[test]
fn a_window_that_empties_and_fills_again_costs_no_report() {
    let reports = |flows| {
        let plan = plan_with(flows);
        let mut world = World::new(&plan, None);
        world.run();
        world.outside.reports.iter().filter(|(at_ms, ..)| (40_000..70_000).contains(at_ms)).count()
    };
    assert_eq!(
        reports(vec![requests("acme-", 1, 0..80_000, 7000)]),
        reports(vec![requests("acme-", 1, 0..80_000, 1000)])
    );
}

#[test]
fn one_lagging_source_of_ten_is_tolerated_and_three_are_not() {
    let plan = Plan { shippers: Some(crate::sim::Shippers::Named), ..plan(1, 3, FLOOD).0 };
    for (percent, is_doubted) in [(10, false), (30, true)] {
        let holdup = Fault::Backlog(1, crate::sim::Holdup { percent, trail_ms: None });
        let outcome = run_unbroken(&plan, vec![episode(43_000, 10_000, holdup)]);
        let mut uncounted = outcome.record.uncounted.values().flat_map(|it| it.values());
        let during = safezone_protocol::Tick::at(outcome.start_ms + 51_000).0;
        let is_excused = uncounted.any(|it| it.lagging.iter().any(|ticks| ticks.contains(&during)));
        assert_eq!(
            [span_of(&outcome, ReasonCode::SourceDown).is_some(), is_excused],
            [is_doubted; 2],
            "{percent}"
        );
    }
}

//! The world does what plans with customers, edits and lasting losses say, and sweeps notice what they never reach.

use safezone_coordinator::json::{ReasonCode, RuleStatus, State};
use safezone_rules::RuleSet;

use super::*;

const CUSTOMERS: &str = r#"
    fields.origin = { type = "category", values = ["east", "west", "images"] }
    fields.customer = { type = "string" }
    fields.status = { type = "number" }
    rule = [{ name = "errors", value = "sum(status >= 500)", by = ["customer"], window = "1h", above = 2.5 }]
"#;
const HOUR_MS: i64 = 3_600_000;

/// A run that is watched from 30 s to 80 s, in which `acme-0` has three errors at one instant.
fn errors_at(at_ms: i64) -> Plan {
    let flow = Flow {
        seed: 1,
        prefix: "acme-".into(),
        name_bytes: 0,
        has_random_names: false,
        customers: 0..1,
        sites: vec![1],
        when_ms: at_ms..at_ms + 1,
        every_ms: 1000,
        is_random: false,
        records: 3,
        status: 502,
        ..Flow::default()
    };
    Plan { flows: vec![flow], rules: RuleSet::parse(CUSTOMERS).unwrap().into(), ..plan(1, 3, FLOOD).0 }
}

/// The whole seconds at which clients first saw a group in some state.
fn first_seen(outcome: &Outcome, state: State) -> Option<u64> {
    let mut sightings = outcome.record.sightings.iter().filter(|seen| !seen.status.group.is_empty());
    sightings.find(|seen| seen.status.status == state).map(|seen| (seen.at_ms - outcome.start_ms) / 1000)
}

#[test]
fn errors_from_before_the_run_fire_until_they_leave_a_stepped_window() {
    let outcome = run(&errors_at(50_000 - HOUR_MS));
    assert_eq!(outcome.verdict.broken, []);
    assert_eq!(first_seen(&outcome, State::Firing), Some(30));
    assert!(first_seen(&outcome, State::Safe).is_some_and(|second| (50..63).contains(&second)));
    assert!(outcome.reached.has(Sometimes::SteppedWindowFires));
}

#[test]
fn edits_are_applied_in_the_order_of_their_times() {
    let next_configs = ["1.5", "3.5"].map(|limit| CUSTOMERS.replace("2.5", limit)).into();
    let episodes = vec![episode(60_000, 0, Fault::ApplyRules(0)), episode(45_000, 0, Fault::ApplyRules(1))];
    let outcome = run(&Plan { next_configs, episodes, ..errors_at(50_000) });
    assert_eq!(outcome.verdict.broken, []);
    assert!(first_seen(&outcome, State::Firing).is_some_and(|second| (60..63).contains(&second)));
}

#[test]
fn three_of_five_coordinators_alert_in_time_when_the_others_never_return() {
    let lose = |at_ms| episode(at_ms, Episode::FOR_GOOD_MS, Fault::PowerLoss(Target::Leader, Disk::Intact));
    let outcome =
        run(&Plan { coordinators: 5, episodes: vec![lose(40_000), lose(50_100)], ..errors_at(50_000) });
    assert_eq!(outcome.verdict.broken, []);
    assert!(first_seen(&outcome, State::Firing).is_some_and(|second| (50..53).contains(&second)));
    assert!(outcome.reached.has(Sometimes::TakeoverAmongFive));
}

#[test]
fn a_long_sweep_fails_if_it_never_reaches_a_state_that_it_draws() {
    let sweep = |seeds, missed| {
        let (mut coverage, mut reached) = (Coverage::default(), Reached::default());
        <Sometimes as clap::ValueEnum>::value_variants()
            .iter()
            .for_each(|state| reached.note(*state, *state != missed));
        (0..seeds).for_each(|_| coverage.add(&reached));
        coverage
    };
    let error = sweep(2000, Sometimes::KeyGivenUp).check(&Generator::default()).unwrap_err();
    assert!(error.to_string().contains("no credit for a key"), "{error}");
    assert!(sweep(1999, Sometimes::KeyGivenUp).check(&Generator::default()).is_ok());
    let without_bounds = Generator { without: vec![Feature::Bounds], ..Generator::default() };
    assert!(sweep(2000, Sometimes::KeyGivenUp).check(&without_bounds).is_ok());
}

/// The checker does not judge this. See `journal/bugs/own-finding-comes-before-its-keys.md`.
fn assert_rule_is_across_with_its_keys(name: &str, timings: u64) {
    let plan = Saved::load(&super::saved::folder().join(name)).unwrap().plan;
    for timing in 0..timings {
        let cuts = run(&plan.with_timing(timing)).record.cuts;
        for own in cuts.iter().filter(|cut| cut.group.is_empty() && cut.across == Some(false)) {
            let mut same = cuts.iter().filter(|cut| (cut.tick, &cut.sites) == (own.tick, &own.sites));
            assert!(
                same.all(|cut| cut.across != Some(true)),
                "{} is not across on a cut on which a key is",
                own.epoch
            );
        }
    }
}

#[test]
fn a_grouped_rule_is_across_on_each_cut_on_which_a_key_is() {
    assert_rule_is_across_with_its_keys("own-finding-comes-before-its-keys.toml", 12);
}

/// See `journal/bugs/own-finding-leaves-out-unwatched-keys.md`.
#[test]
fn a_grouped_rule_is_across_on_each_cut_on_which_a_key_that_was_given_up_is() {
    assert_rule_is_across_with_its_keys("given-up-key-fires-on.toml", 3);
}

#[test]
fn a_key_that_had_no_room_is_not_answered_as_not_across() {
    let mut plan = errors_at(50_000);
    plan.rules = RuleSet::parse(&CUSTOMERS.replace("2.5", "2.5, max_groups = 2")).unwrap().into();
    let old =
        Flow { prefix: "old-".into(), customers: 0..2, when_ms: 10_000..11_000, ..plan.flows[0].clone() };
    plan.flows.push(Flow { records: 1, ..old });
    let mut world = World::new(&plan, None);
    world.run();
    let visits = &world.clients.visits;
    let ask = |customer: &str| {
        let group = [("customer".to_owned(), customer.to_owned())];
        let at_ms = world.outside.agenda.start_ms + 70_000;
        visits::look_up(visits, promises::Question { rule: "errors", group: &group, at_ms, is_alone: false })
            .unwrap()
    };
    assert_eq!(ask("old-0").status, State::Safe);
    let failing = ask("acme-0");
    assert_eq!((failing.status, failing.partial, failing.cut_tick), (State::Uncertain, None, None));
}

/// See `journal/bugs/own-finding-leaves-out-unwatched-keys.md`.
#[test]
fn a_rule_is_not_said_to_be_back_while_a_site_turns_a_failing_key_away() {
    let mut plan = errors_at(50_000);
    plan.rules = RuleSet::parse(&CUSTOMERS.replace("2.5", "2.5, max_groups = 2")).unwrap().into();
    let old =
        Flow { prefix: "old-".into(), customers: 0..2, when_ms: 10_000..11_000, ..plan.flows[0].clone() };
    plan.flows.push(Flow { records: 1, ..old });
    let record = run(&plan).record;
    let is_flooded = |status: &&RuleStatus| status.reason_code == Some(ReasonCode::TooManyGroups);
    let own = record.sightings.iter().map(|seen| &seen.status).filter(|status| status.group.is_empty());
    let own = Vec::from_iter(own.filter(is_flooded));
    assert!(!own.is_empty() && own.iter().all(|status| (status.partial, status.cut_tick) == (None, None)));
    let lent = record.cuts.iter().find(|cut| cut.epoch == own[0].epoch).expect("calm keys name this cut");
    assert_eq!(lent.across, None);
}

#[test]
fn work_takes_time_and_too_much_of_it_makes_an_alert_late() {
    let verdict = |scale| run(&Plan { work_scale: WorkScale(scale), ..plan(1, 5, FLOOD).0 }).verdict;
    assert_eq!(verdict(1).broken, []);
    let broken = verdict(6000).broken;
    assert!(broken.iter().any(|it| it.promise == crate::promises::Promise::AlertInTime), "{broken:#?}");
}

//! A field that has gone resolves no page.

use safezone_protocol::{Caveat, Gap, Gaps, NoKeys, Reason, SiteId, Status, Tick};

use crate::incidents::told;
use crate::stage::{CALM, SKEWED, Stage, config};

const OPTIONS: [&str; 3] = ["", "for = '10s'", "keep_firing_for = '1s'"];
const EVENTS: [fn(&mut Stage); 4] = [
    |stage| stage.dead = Some(0),
    |stage| stage.apply_rules(&config("10s", "keep_firing_for = '2s'")),
    |stage| stage.restart(0),
    |stage| stage.restart(1),
];

/// The rule fires. At `seconds` its field goes from the one site that has it, and the value is back at once.
fn with_field_gone_at(seconds: f64, options: &str) -> Stage {
    let mut stage = Stage::with_config(3, &config("10s", options));
    let empty = NoKeys { since: Tick(0), keyless_since: None };
    stage.uncounted.iter_mut().skip(1).for_each(|idle| idle.no_keys.push((0, empty)));
    stage.windows[0] = SKEWED;
    stage.run_to(seconds);
    assert!(matches!(stage.last_change.as_ref().unwrap().status, Status::Firing(_)));
    let since = Stage::tick_ending(seconds);
    stage.uncounted[0].no_keys.push((0, NoKeys { since, keyless_since: Some(since) }));
    stage.windows[0] = CALM;
    stage.changes.clear();
    stage
}

fn absent_from(seconds: f64) -> Gaps {
    let from = Stage::tick_ending(seconds);
    Gaps::from_iter([Gap {
        cause: Caveat::AbsentField("origin".into()),
        from,
        through: from,
        is_growing: true,
        ..Gap::WHOLE
    }])
}

#[track_caller]
fn assert_never_safe(stage: &Stage, case: &str) {
    assert!(!stage.changes.iter().any(|it| matches!(it.status, Status::Safe(..))), "{case}");
    assert!(matches!(stage.last_change.as_ref().unwrap().status, Status::Uncertain { .. }), "{case}");
}

#[test]
fn a_page_does_not_resolve_while_idle_sites_have_yet_to_speak() {
    for options in OPTIONS {
        for seconds in 30..40 {
            let mut stage = with_field_gone_at(seconds.into(), options);
            stage.run(30_000);
            assert_never_safe(&stage, &format!("{options} at {seconds}"));
        }
    }
}

#[test]
fn a_plain_rule_stays_blind_through_a_takeover_an_edit_and_a_restart() {
    for options in OPTIONS {
        for (nth, event) in EVENTS.iter().enumerate() {
            for after_ms in [100, 1_000, 2_000, 5_000, 25_000] {
                let mut stage = with_field_gone_at(30.0, options);
                stage.run(after_ms);
                event(&mut stage);
                stage.run(30_000);
                assert_never_safe(&stage, &format!("{options}, event {nth} after {after_ms} ms"));
            }
        }
    }
}

#[test]
fn a_page_does_not_resolve_because_one_site_of_several_renames_a_field() {
    let mut stage = with_field_gone_at(30.0, "");
    stage.gaps[0] = absent_from(30.0);
    stage.uncounted[1].no_keys.clear();
    stage.run(30_000);
    assert_never_safe(&stage, "another site still has the field");
}

#[test]
fn one_sites_rename_keeps_a_rule_blind_through_a_takeover_an_edit_and_a_restart_until_it_is_mended() {
    for options in OPTIONS {
        for (nth, event) in EVENTS.iter().enumerate() {
            for after_ms in [100, 1_000, 5_000] {
                let mut stage = with_field_gone_at(30.0, options);
                stage.gaps[0] = absent_from(30.0);
                stage.uncounted[1].no_keys.clear();
                stage.run(after_ms);
                event(&mut stage);
                stage.run(30_000);
                assert_never_safe(&stage, &format!("{options}, event {nth} after {after_ms} ms"));
                stage.gaps[0] = Gaps::default();
                stage.run(15_000);
                assert!(matches!(stage.last_change.as_ref().unwrap().status, Status::Safe(..)));
            }
        }
    }
}

/// `safezone rules test` gives the same statuses.
#[test]
fn a_key_whose_records_have_left_a_blind_rules_window_is_safe_between_its_limits_and_keeps_its_page() {
    let mut stage =
        Stage::keyed(1, "value = 'mean(status >= 500)'\nwindow = '15s'\nabove = 0.5\nrecover_at = 0.2");
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    stage.set(0, "acme", [100, 100]);
    stage.run_to(30.0);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    stage.gaps[0] = absent_from(30.0);
    stage.run_to(45.0);
    stage.set(0, "acme", [0, 0]);
    stage.run_to(52.0);
    assert_eq!(stage.answer_for("acme"), Some("UNCERTAIN"));
    let close = |gap: &Gap| Gap { through: Stage::tick_ending(52.0), is_growing: false, ..gap.clone() };
    stage.gaps[0] = stage.gaps[0].iter().map(close).collect();
    stage.set(0, "acme", [100, 30]);
    stage.run_to(67.0);
    stage.gaps[0] = Gaps::default();
    stage.run_to(90.0);
    assert_eq!((stage.answer_for("acme"), told(&stage)), (Some("SAFE"), vec!["firing"]));
    stage.set(0, "acme", [100, 10]);
    stage.run(5_000);
    assert_eq!(told(&stage), ["firing", "resolved"]);
}

#[test]
fn a_drained_site_that_logs_only_its_health_checks_makes_no_rule_blind() {
    let mut stage = with_field_gone_at(30.0, "");
    stage.uncounted[1].no_keys.clear();
    stage.run(30_000);
    assert!(matches!(stage.last_change.as_ref().unwrap().status, Status::Safe(..)));
}

/// The second site is missing from 30 s on. The others' records have lacked the rule's field since `seconds`.
fn beside_a_missing_site(seconds: f64, is_required: bool) -> Stage {
    let (mut stage, since) = (Stage::with_config(1, &config("3s", "")), Stage::tick_ending(seconds));
    let lose_field = |stage: &mut Stage| {
        for site in [0, 2] {
            stage.uncounted[site].no_keys = vec![(0, NoKeys { since, keyless_since: Some(since) })];
            stage.gaps[site] = if is_required { absent_from(seconds) } else { Gaps::default() };
        }
    };
    stage.run_to(seconds.min(29.0));
    if seconds < 30.0 {
        lose_field(&mut stage);
    }
    stage.run_to(30.0);
    stage.stop(1);
    stage.run_to(seconds.max(31.0));
    lose_field(&mut stage);
    stage.run_to(60.0);
    stage
}

#[test]
fn the_pager_learns_that_a_rule_is_blind_beside_a_missing_site_if_its_field_is_required() {
    for (seconds, is_required) in [(40.0, true), (40.0, false), (10.0, true), (10.0, false)] {
        let blind = beside_a_missing_site(seconds, is_required).first().0.blind_rules().unwrap();
        let expected =
            is_required.then(|| Reason::Incomplete(SiteId(0), Caveat::AbsentField("origin".into())));
        assert_eq!(blind.into_values().next(), expected, "since {seconds}");
    }
}

#[test]
fn a_site_that_seldom_has_a_key_is_not_accused_while_the_one_with_the_keys_is_missing() {
    let mut stage = Stage::with_config(1, &config("3s", ""));
    let keyless_since = Some(Stage::tick_ending(10.0));
    let without_keys_from = |seconds| vec![(0, NoKeys { since: Stage::tick_ending(seconds), keyless_since })];
    stage.run_to(10.0);
    for site in stage.uncounted.iter_mut().skip(2) {
        site.no_keys = without_keys_from(10.0);
    }
    stage.run_to(30.0);
    stage.stop(1);
    // The first site has had health checks all along, and now its one key leaves the window.
    stage.run_to(40.0);
    stage.uncounted[0].no_keys = without_keys_from(40.0);
    stage.run_to(60.0);
    assert!(stage.first().0.blind_rules().unwrap().is_empty(), "a healthy site is accused");
}

#[test]
fn the_replicas_learn_that_a_rule_is_blind_beside_a_missing_site() {
    let mut stage = beside_a_missing_site(40.0, true);
    let (leader, now) = stage.first();
    assert_eq!(
        leader.view(now).unwrap().rules[0].reasons,
        [Reason::MissingSites, Reason::Incomplete(SiteId(0), Caveat::AbsentField("origin".into()))]
    );
}

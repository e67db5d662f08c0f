//! A partial finding that turns back resolves a page. One that is back only because something is not known is no turn.

use safezone_protocol::{Caveat, KeySet, NoKeys, Span, Status, Tick};

use crate::groups::{ERRORS, FAILING, HEALTHY};
use crate::pages::{configs, set_across};
use crate::stage::Stage;
use crate::tell::assert_first;

/// Site 2 is missing, and site 1 fails. `prepare` comes before both.
fn with_a_partial_page(config: &str, prepare: fn(&mut Stage)) -> Stage {
    let mut stage = Stage::with_config(1, config);
    stage.span = Some(Span { first: 1, last: 2 });
    stage.run_to(5.0);
    prepare(&mut stage);
    stage.cut_off.insert((2, 0));
    stage.run_to(20.0);
    set_across(&mut stage, true);
    stage.run_to(30.0);
    assert!(stage.has_paged(), "{config}");
    stage.changes.clear();
    stage
}

/// Whether the alert that pages has had a partial finding that is back.
fn has_turned(stage: &Stage) -> bool {
    let is_keyed = stage.rules().rules()[0].is_keyed();
    let mut own = stage.changes.iter().filter(|change| change.group.is_empty() != is_keyed);
    own.any(|it| matches!(&it.status, Status::Uncertain { partial: Some(found), .. } if !found.across))
}

/// The failures vanish from the sums as `hide` strikes. The finding may turn only once that has ended.
fn assert_no_turn_until_mended(prepare: fn(&mut Stage), hide: fn(&mut Stage, &str)) {
    for config in ["", "for = '2s'", "keep_firing_for = '2s'"].into_iter().flat_map(configs) {
        let mut stage = with_a_partial_page(&config, prepare);
        hide(&mut stage, &config);
        set_across(&mut stage, false);
        let story = stage.run_to(60.0);
        assert!(!has_turned(&stage), "it turns while the failures are hidden, under {config}: {story}");
        (stage.caveat, stage.uncounted) = Default::default();
        let story = stage.run_to(75.0);
        assert!(has_turned(&stage), "it does not turn in the end, under {config}: {story}");
    }
}

/// A known issue: see journal/bug-edit-resolves-partial-page.md.
#[test]
#[should_panic(expected = "it turns while the failures are hidden")]
fn a_finding_does_not_turn_because_the_older_part_of_its_window_is_no_longer_known() {
    assert_no_turn_until_mended(|_| {}, |stage, _| stage.caveat = Some(Caveat::LacksField("x".into())));
    assert_no_turn_until_mended(|_| {}, |stage, _| stage.caveat = Some(Caveat::ShortLog));
}

/// A known issue: see journal/bug-edit-resolves-partial-page.md.
#[test]
#[should_panic(expected = "it turns while the failures are hidden")]
fn a_finding_does_not_turn_on_a_second_edit_that_makes_less_of_its_window_known() {
    assert_no_turn_until_mended(
        |stage| stage.caveat = Some(Caveat::ShortLog),
        |stage, config| stage.apply_rules(&format!("{config}\nwindow = '20m'")),
    );
}

/// A known issue: see journal/bug-blind-partial-page-resolves.md.
#[test]
#[should_panic(expected = "it turns while the failures are hidden")]
fn a_finding_does_not_turn_while_its_rule_is_blind() {
    assert_no_turn_until_mended(|_| {}, |stage, _| stage.uncounted[1].is_mostly_late = true);
    assert_no_turn_until_mended(
        |_| {},
        |stage, _| {
            let renamed = NoKeys { since: Tick(1), keyless_since: Some(Tick(1)), is_renamed: true };
            stage.uncounted[1].no_keys.push((0, renamed));
        },
    );
}

/// A known issue: see journal/bug-blocked-site-resolves-page.md.
#[test]
#[should_panic(expected = "it turns while the failures are hidden")]
fn a_finding_does_not_turn_because_a_site_takes_no_records() {
    assert_no_turn_until_mended(|_| {}, |stage, _| stage.caveat = Some(Caveat::InputBlocked));
    assert_no_turn_until_mended(|stage| stage.caveat = Some(Caveat::InputBlocked), |_, _| {});
}

/// A known issue: see journal/bug-full-site-resolves-page.md. Acme's failures move to site 2, which has no room for it.
#[test]
#[should_panic(expected = "it turns while the failures are hidden")]
fn a_finding_does_not_turn_when_the_failures_move_to_a_full_site() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}resolve_on_partial = true"));
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    stage.set(0, "acme", FAILING);
    stage.run(15_000);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::of([KeySet::hash(b"acme")]));
    stage.run(15_000);
    assert_eq!((stage.answer_for("acme"), has_turned(&stage)), (Some("UNCERTAIN"), false));
    stage.set(0, "acme", HEALTHY);
    let story = stage.run(15_000);
    assert!(!has_turned(&stage), "it turns while the failures are hidden: {story}");
}

/// A new rule may lack a field for days, and a disk may stay full as long. Incidents must still end meanwhile.
#[test]
fn a_finding_turns_if_it_was_across_without_what_is_not_known() {
    let preparations: [fn(&mut Stage); 2] = [
        |stage| stage.caveat = Some(Caveat::LacksField("x".into())),
        |stage| (stage.caveat, stage.span) = (Some(Caveat::InputBlocked), None),
    ];
    for (config, prepare) in configs("").iter().flat_map(|it| preparations.map(|prepare| (it, prepare))) {
        for is_edited in [false, true] {
            let mut stage = with_a_partial_page(config, prepare);
            if is_edited {
                stage.apply_rules(
                    &config.replace("below = 0.8", "below = 0.1").replace("above = 0.1", "above = 0.99"),
                );
            } else {
                set_across(&mut stage, false);
            }
            let story = stage.run_to(35.0);
            assert!(has_turned(&stage), "under {config}: {story}");
        }
    }
}

/// Site 1 recovers while the sites say that they take no records, or while site 0 is late. With no turn, its next incident would page nobody.
#[test]
fn an_incident_can_end_although_input_stays_blocked_or_late() {
    let troubles: [fn(&mut Stage); 2] =
        [|stage| stage.caveat = Some(Caveat::InputBlocked), |stage| stage.uncounted[0].is_mostly_late = true];
    for (config, trouble) in configs("").iter().flat_map(|it| troubles.map(|trouble| (it, trouble))) {
        let mut stage = with_a_partial_page(config, |_| {});
        trouble(&mut stage);
        stage.run_to(35.0);
        set_across(&mut stage, false);
        let story = stage.run_to(60.0);
        assert!(has_turned(&stage), "the incident never ends, under {config}: {story}");
    }
}

/// With no turn, the next incident would page nobody. See journal/bug-takeover-swallows-next-page.md.
#[test]
fn an_incident_can_end_across_a_takeover_while_its_rule_lacks_a_field() {
    for config in configs("keep_firing_for = '12s'") {
        let mut stage =
            with_a_partial_page(&config, |stage| stage.caveat = Some(Caveat::LacksField("x".into())));
        set_across(&mut stage, false);
        stage.run_to(35.0);
        let stored = stage.back_up();
        stage.restore(stored);
        let story = stage.run_to(70.0);
        assert!(has_turned(&stage), "the incident never ends, under {config}: {story}");
    }
}

const BOTH_OPTIONS: &str = "keep_firing_for = '12s'\nresolve_on_partial = true";

/// The rule fires, site 2 goes missing, and the failure ends. `meanwhile` comes 5 s later, and must leave the rule with [`BOTH_OPTIONS`].
/// The turn resolves its page, so FIRING on the site's return would be a new one.
fn assert_safe_on_return(config: &str, meanwhile: impl FnOnce(&mut Stage)) {
    let mut stage = Stage::with_config(1, config);
    set_across(&mut stage, true);
    stage.run_to(10.0);
    stage.cut_off.insert((2, 0));
    stage.run_to(25.0);
    set_across(&mut stage, false);
    stage.run_to(30.0);
    meanwhile(&mut stage);
    stage.run_to(60.0);
    assert!(has_turned(&stage), "{config}");
    stage.cut_off.clear();
    stage.redial(2);
    assert_first(&stage.run_to(80.0), "SAFE", 60.0..=63.0);
}

#[test]
fn a_turn_counts_although_an_edit_came_first() {
    for (before, after) in configs("keep_firing_for = '12s'").iter().zip(configs(BOTH_OPTIONS)) {
        assert_safe_on_return(before, |stage| stage.apply_rules(&after));
    }
}

#[test]
fn a_turn_that_began_under_an_earlier_release_counts() {
    for config in configs(BOTH_OPTIONS) {
        assert_safe_on_return(&config, |stage| {
            let mut stored = stage.back_up();
            for (id, state) in stored.alerts.clone().iter() {
                stored.alerts.set(
                    id.clone(),
                    Some(safezone_protocol::store::AlertState { paged_over: None, ..state.clone() }),
                );
            }
            stage.restore(stored);
        });
    }
}

/// The earlier release stores no note of the partial finding, and the failure ends before this one has cut it.
/// A known issue: see journal/bug-upgrade-gap-pages-falsely.md.
#[test]
#[should_panic(expected = "the site's return pages")]
fn a_turn_counts_although_the_incident_ended_during_an_upgrade() {
    for config in configs(BOTH_OPTIONS) {
        let mut stage = Stage::with_config(1, &config);
        set_across(&mut stage, true);
        stage.run_to(10.0);
        stage.cut_off.insert((2, 0));
        stage.run_to(25.0);
        let mut stored = stage.back_up();
        for (id, state) in stored.alerts.clone().iter() {
            stored.alerts.set(
                id.clone(),
                Some(safezone_protocol::store::AlertState { paged_over: None, ..state.clone() }),
            );
        }
        set_across(&mut stage, false);
        stage.restore(stored);
        stage.run_to(60.0);
        assert!(has_turned(&stage), "{config}");
        stage.changes.clear();
        stage.cut_off.clear();
        stage.redial(2);
        let story = stage.run_to(80.0);
        let fires = stage.changes.iter().any(|change| matches!(change.status, Status::Firing(_)));
        assert!(!fires, "the site's return pages, under {config}: {story}");
    }
}

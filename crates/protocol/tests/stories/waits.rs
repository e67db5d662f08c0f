//! `for`, `keep_firing_for` and `recover_at`, through failovers, spells of UNCERTAIN and changes by an operator.
//!
//! Under a lease of 10 s, a rule with a long `for` is judged at 3.1 s and every 9 s after that.

use crate::groups::{ERRORS, FAILING, HEALTHY};
use crate::stage::{CALM, KEYED_CONFIG, SKEWED, Stage, config, wide_config};
use crate::tell::{assert_first, changes};

/// A rule with `for = "1m"` whose value crosses at 5 s, once with its sums pushed and once with floors.
fn pending(coordinators: u8) -> [Stage; 2] {
    [config, wide_config].map(|config| {
        let mut stage = Stage::with_config(coordinators, &config("10s", "for = '1m'"));
        stage.run_to(5.0);
        stage.windows[1] = SKEWED;
        stage
    })
}

/// When that rule fires if nothing goes wrong: at the first judged tick that is a minute after the one at 12.1 s.
const ON_TIME: std::ops::RangeInclusive<f64> = 72.1..=75.5;

#[test]
fn a_wait_survives_a_failover() {
    for death in [12.0, 12.2, 29.8, 30.1, 35.0, 74.0] {
        for mut stage in pending(3) {
            let before = stage.run_to(death);
            stage.dead = Some(0);
            assert_first(&(before + &stage.run_to(80.0)), "FIRING", 72.1..=76.0);
        }
    }
}

#[test]
fn a_wait_survives_a_leader_that_sleeps_through_two_judged_ticks() {
    for mut stage in pending(1) {
        stage.run_to(25.0);
        stage.dead = Some(0);
        stage.run_to(42.0);
        stage.dead = None;
        assert_first(&stage.run_to(80.0), "FIRING", ON_TIME);
    }
}

#[test]
fn a_wait_goes_on_through_a_spell_of_uncertain() {
    // Without site 2 the rest are still across.
    for mut stage in pending(1) {
        stage.run_to(25.0);
        stage.cut_off.insert((2, 0));
        assert_eq!(changes(&stage.run_to(50.0)), ["UNCERTAIN (MissingSites)"]);
        stage.cut_off.clear();
        assert_first(&stage.run_to(80.0), "FIRING", ON_TIME);
    }
}

#[test]
fn a_wait_goes_on_while_the_site_that_fails_is_away() {
    // Without site 1 the rest are not across, but its last sums count.
    for mut stage in pending(1) {
        stage.run_to(25.0);
        stage.cut_off.insert((1, 0));
        let spell = stage.run_to(50.0);
        assert!(changes(&spell).iter().all(|change| *change == "UNCERTAIN (MissingSites)"), "{spell}");
        assert!(spell.contains("UNCERTAIN (MissingSites): 1.000 over 2 sites"), "{spell}");
        stage.cut_off.clear();
        assert_first(&stage.run_to(130.0), "FIRING", ON_TIME);
    }
}

#[test]
fn a_wait_ends_once_no_finding_has_been_across_for_a_lease() {
    // The next leader has no sums of site 1, so nobody can tell whether the whole was across meanwhile.
    for mut stage in pending(1) {
        stage.run_to(25.0);
        stage.cut_off.insert((1, 0));
        let mut backup = stage.back_up();
        backup.last_sums = Default::default();
        stage.restore(backup);
        stage.run_to(50.0);
        stage.cut_off.clear();
        assert_first(&stage.run_to(130.0), "FIRING", 110.0..=130.0);
    }
}

#[test]
fn a_wait_goes_on_by_the_last_sums_that_the_last_leader_has_stored() {
    for mut stage in pending(1) {
        stage.run_to(25.0);
        stage.cut_off.insert((1, 0));
        stage.restore(stage.back_up());
        stage.run_to(50.0);
        stage.cut_off.clear();
        assert_first(&stage.run_to(130.0), "FIRING", ON_TIME);
    }
}

#[test]
fn a_wait_starts_again_if_the_sites_at_hand_turn_back() {
    for mut stage in pending(1) {
        stage.run_to(25.0);
        stage.cut_off.insert((2, 0));
        stage.run_to(45.0);
        stage.windows[1] = CALM;
        stage.run_to(50.0);
        stage.windows[1] = SKEWED;
        stage.cut_off.clear();
        assert_first(&stage.run_to(130.0), "FIRING", 110.0..=130.0);
    }
}

#[test]
fn a_wait_survives_a_site_that_lacks_a_judged_tick_and_answers_just_in_time() {
    for back in [30.5, 30.9, 31.0, 31.2] {
        for mut stage in pending(1) {
            stage.run_to(30.0);
            stage.stalled = Some(2);
            stage.run_to(back);
            stage.stalled = None;
            assert_first(&stage.run_to(80.0), "FIRING", ON_TIME);
        }
    }
}

#[test]
fn a_wait_survives_new_labels_and_another_rule() {
    for mut stage in pending(1) {
        stage.run_to(30.0);
        stage.edit_fleet(|fleet| _ = fleet.sites[0].labels.insert("rack".into(), "7".into()));
        assert_first(&stage.run_to(80.0), "FIRING", ON_TIME);
    }
    let [mut stage, _] = pending(1);
    stage.run_to(30.0);
    stage.apply_rules(&config(
        "10s",
        "for = '1m'\n[[rule]]\nname = 'more'\nvalue = 'entropy(origin)'\nbelow = 0.1",
    ));
    assert_first(&stage.run_to(80.0), "FIRING", ON_TIME);
}

#[test]
fn a_wait_starts_afresh_when_the_limit_is_edited() {
    let [mut stage, _] = pending(1);
    stage.run_to(50.0);
    stage.apply_rules(&config("10s", "for = '1m'").replace("below = 0.8", "below = 0.79"));
    assert_first(&stage.run_to(130.0), "FIRING", 110.0..=130.0);
}

#[test]
fn a_wait_survives_an_edit_that_leaves_the_value_the_window_and_the_limit_alone() {
    let [mut stage, _] = pending(1);
    stage.run_to(50.0);
    stage.apply_rules(&config("10s", "for = '1m'\nrecover_at = 0.9"));
    assert_first(&stage.run_to(80.0), "FIRING", ON_TIME);
}

/// The leader proves a tick from the floors as soon as it has ended, and stores that the wait goes on. The report
/// that says otherwise is still on its way.
#[test]
fn a_dip_that_the_last_leader_had_no_time_to_cut_ends_the_wait() {
    for death in [102.12, 102.2] {
        let mut stage = Stage::with_config(3, &wide_config("10s", "for = '2m'"));
        stage.windows[1] = SKEWED;
        stage.run_to(95.0);
        stage.windows[1] = CALM;
        stage.run_to(death);
        (stage.dead, stage.windows[1]) = (Some(0), SKEWED);
        assert_first(&stage.run_to(245.0), "FIRING", death + 120.0..=245.0);
    }
}

#[test]
fn keep_firing_for_survives_a_pause_that_is_longer_than_the_shortest_lease() {
    for tenths in 0..5 {
        let mut stage = Stage::with_config(1, &config("1s", "keep_firing_for = '20s'"));
        stage.windows[1] = SKEWED;
        stage.run_to(5.0);
        stage.windows[1] = CALM;
        stage.run_to(15.0 + f64::from(tenths) / 10.0);
        stage.dead = Some(0);
        stage.run(900); // as long as a failover during which etcd elects
        stage.dead = None;
        assert_first(&stage.run_to(30.0), "SAFE", 25.0..=28.0);
    }
}

#[test]
fn keep_firing_for_does_not_run_while_the_site_that_fails_is_away() {
    let mut stage = Stage::with_config(1, &config("3s", "keep_firing_for = '20s'"));
    stage.windows[1] = SKEWED;
    stage.run_to(10.0);
    stage.cut_off.insert((1, 0));
    stage.run_to(28.0);
    stage.windows[1] = CALM;
    stage.run_to(30.0);
    stage.cut_off.clear();
    assert_first(&stage.run_to(60.0), "SAFE", 48.0..=56.0);
}

#[test]
fn keep_firing_for_goes_on_while_a_site_that_was_seen_to_recover_is_away() {
    let mut stage = Stage::with_config(1, &config("3s", "keep_firing_for = '20s'"));
    stage.windows[1] = SKEWED;
    stage.run_to(5.0);
    stage.windows[1] = CALM;
    stage.run_to(10.0);
    stage.cut_off.insert((1, 0));
    stage.run_to(30.0);
    stage.cut_off.clear();
    assert_first(&stage.run_to(60.0), "SAFE", 30.0..=33.0);
}

#[test]
fn a_new_leader_goes_on_firing_between_the_limit_and_recover_at() {
    let in_between = [75_000, 25_000]; // an entropy of 0.81
    for has_fired in [false, true] {
        let mut stage = Stage::with_config(3, &config("10s", "recover_at = 0.9"));
        stage.windows[1] = if has_fired { SKEWED } else { CALM };
        stage.run_to(5.0);
        stage.windows = [in_between; 3];
        assert!(changes(&stage.run_to(10.0)).is_empty());
        stage.dead = Some(0);
        assert_eq!(changes(&stage.run_to(20.0)), [if has_fired { "FIRING" } else { "SAFE" }]);
        stage.windows = [CALM; 3];
        assert_eq!(changes(&stage.run_to(23.0)), Vec::from_iter(has_fired.then_some("SAFE")));
    }
}

#[test]
fn waits_end_on_time_under_any_lease() {
    for lease in [1.0, 1.1, 2.4, 3.4, 60.0] {
        for wait in [0.9, lease] {
            let [lease_ms, wait_ms] = [lease, wait].map(|seconds| format!("{:.0}ms", seconds * 1e3));
            let options = format!("for = '{wait_ms}'\nkeep_firing_for = '{wait_ms}'");
            let mut stage = Stage::with_config(1, &wide_config(&lease_ms, &options));
            let allowed = wait + if wait < lease { 3.0 } else { f64::max(2.0 * lease, 3.0) };
            let (crossing, recovery) = (5.0, 5.0 + allowed);
            stage.run_to(crossing);
            stage.windows[1] = SKEWED;
            assert_first(&stage.run_to(recovery), "FIRING", crossing + wait..=recovery);
            stage.windows[1] = CALM;
            assert_first(&stage.run_to(recovery + allowed), "SAFE", recovery + wait..=recovery + allowed);
        }
    }
}

#[test]
fn a_site_still_has_the_last_judged_tick_late_in_a_long_lease() {
    // The rule is judged at 196.6 s and at 255.1 s.
    let mut stage = Stage::with_config(1, &wide_config("1m", "for = '2m'"));
    stage.run_to(200.0);
    stage.windows[0] = [140_000, 10_000];
    let moved = stage.run_to(250.0);
    stage.redial(0);
    assert_eq!(changes(&(moved + &stage.run_to(260.0))), [""; 0]);
}

#[test]
fn a_wait_survives_an_edit_of_a_categorys_other_values_and_an_upgrade() {
    use safezone_protocol::store::{AlertState, Wait};

    let rule = |values: &str, value: &str| {
        let source = format!(
            "[fields]\norigin = {{ type = 'category', values = [{values}] }}\n\
             [[rule]]\nname = 'r'\nvalue = \"mean(origin == '{value}')\"\nabove = 0.5\nfor = '1h'"
        );
        safezone_rules::RuleSet::parse(&source).unwrap().rules()[0].clone()
    };
    let old = rule("'east', 'west'", "east");
    let wait = Some(Wait { since: Default::default(), seen: Default::default() });
    let waiting = AlertState { opening: wait, ..AlertState::default().under(&old) };
    assert_eq!(waiting.under(&rule("'north', 'east'", "east")).opening, wait);
    assert_eq!(waiting.under(&rule("'west', 'east'", "west")).opening, None);

    let of_the_last_release = u64::from(old.former_wait_fingerprints[0]) << 32;
    assert_eq!(AlertState { fingerprint: of_the_last_release, ..waiting }.under(&old).opening, wait);
}

#[test]
fn a_wait_survives_the_upgrade_that_renamed_the_sums_of_a_rule_with_an_or() {
    use safezone_protocol::store::{AlertState, Wait};

    let source = "fields = { x.type = 'number', y.type = 'number' }\n\
                  [[rule]]\nname = 'r'\nvalue = 'mean(x > 1 or y > 1)'\nabove = 0.5\nfor = '1h'";
    let rule = safezone_rules::RuleSet::parse(source).unwrap().rules()[0].clone();
    let opening = Some(Wait { since: Default::default(), seen: Default::default() });
    let fingerprint = u64::from(rule.format_2_wait_fingerprints.unwrap()[0]) << 32;
    assert_eq!(AlertState { opening, fingerprint, ..AlertState::default() }.under(&rule).opening, opening);
}

#[test]
fn a_wait_survives_when_a_category_becomes_a_string_or_a_string_a_category() {
    use safezone_protocol::store::{AlertState, Recovery, Wait};

    const CATEGORY: &str = "type = 'category', values = ['east', 'west']";
    const STRING: &str = "type = 'string'";
    let rule = |kind: &str, body: &str| {
        let source = format!(
            "[fields]\nx.type = 'number'\norigin = {{ {kind} }}\n[[rule]]\nname = 'r'\nabove = 0.5\n{body}"
        );
        safezone_rules::RuleSet::parse(&source).unwrap().rules()[0].clone()
    };
    let wait = Some(Wait { since: Default::default(), seen: Default::default() });
    for (body, survives) in [
        ("value = 'mean(x)'\nby = ['origin']", true),
        ("value = 'mean(x)'\nwhere = 'origin == \"east\"'", true),
        ("value = 'mean(origin != \"west\")'", true),
        // This one counts other records afterwards.
        ("value = 'mean(origin == \"other\")'", false),
    ] {
        for (from, to, firing) in [
            (CATEGORY, STRING, false),
            (CATEGORY, STRING, true),
            (STRING, CATEGORY, false),
            (STRING, CATEGORY, true),
        ] {
            let state = AlertState {
                opening: wait.filter(|_| !firing),
                seen: wait.filter(|_| firing).map(Recovery::Waiting).unwrap_or_default(),
                ..AlertState::default().under(&rule(from, body))
            };
            let wait_of = |state: AlertState| state.opening.or(state.seen.wait());
            assert_eq!(wait_of(state.under(&rule(to, body))).is_some(), survives, "{body}, to {to}");
            assert_eq!(wait_of(state.under(&rule(to, &format!("{body}\nwindow = '7s'")))), None);
        }
        // An earlier release knows what is stored.
        assert_eq!(rule(STRING, body).wait_fingerprints, rule(STRING, body).former_wait_fingerprints);
    }
}

#[test]
fn a_wait_to_recover_does_not_go_on_over_ticks_that_the_store_has_forgotten() {
    let mut stage = Stage::with_config(1, &config("10s", "keep_firing_for = '12s'"));
    stage.windows[1] = SKEWED;
    stage.run_to(5.0);
    stage.windows[1] = CALM;
    stage.run_to(8.0);
    let backup = stage.back_up();
    stage.windows[1] = SKEWED;
    stage.run_to(11.0);
    stage.windows[1] = CALM;
    stage.run_to(15.5);
    stage.restore(backup);
    assert_first(&stage.run_to(40.0), "SAFE", 23.0..=30.0);
}

/// A plain rule whose sums are pushed, one with floors and a keyed one.
fn of_each_kind(coordinators: u8, settings: &str, options: &str) -> [Stage; 3] {
    [config("10s", options), wide_config("10s", options), format!("{KEYED_CONFIG}{ERRORS}{options}")]
        .map(|rules| Stage::with_config(coordinators, &format!("{settings}\n{rules}")))
}

fn fail(stage: &mut Stage, is_failing: bool) {
    stage.windows[1] = if is_failing { SKEWED } else { CALM };
    stage.set(1, "acme", if is_failing { FAILING } else { HEALTHY });
}

/// None of these has anything to do with a store that has gone backward.
#[test]
fn a_wait_to_recover_survives_edits_and_a_slow_failover() {
    let shorten_for = |stage: &mut Stage| stage.apply_rules(&stage.rules().source().replace("'11s'", "'1s'"));
    let restart_and_label = |stage: &mut Stage| {
        stage.restart(0);
        stage.edit_fleet(|fleet| _ = fleet.sites[0].labels.insert("rack".into(), "7".into()));
    };
    let fail_over = |stage: &mut Stage| (stage.dead, stage.claim_ms) = (Some(0), 1_500);
    let events = [("11s", shorten_for as fn(&mut Stage)), ("0s", restart_and_label), ("0s", fail_over)];
    for (wait, event) in events {
        let options = format!("for = '{wait}'\nkeep_firing_for = '30s'");
        for mut stage in of_each_kind(3, "coordinators_apart = '120ms'", &options) {
            fail(&mut stage, true);
            assert!(stage.run_to(28.0).contains("FIRING"));
            fail(&mut stage, false);
            stage.run_to(53.4);
            event(&mut stage);
            assert_first(&stage.run_to(70.0), "SAFE", 58.0..=70.0);
        }
    }
}

#[test]
fn a_wait_of_for_does_not_go_on_over_a_dip_that_the_store_has_forgotten() {
    for mut stage in of_each_kind(1, "", "for = '9s'") {
        stage.run_to(5.0);
        fail(&mut stage, true);
        stage.run_to(8.0);
        let backup = stage.back_up();
        fail(&mut stage, false);
        stage.run_to(11.0);
        fail(&mut stage, true);
        stage.run_to(15.5);
        stage.restore(backup);
        let transcript = stage.run_to(40.0);
        assert_first(&transcript, "FIRING", 20.0..=28.0);
        // For all that the new leader knows, there was no dip and it has fired.
        assert!(transcript.contains("UnknownPast") && !transcript.contains("SAFE"), "{transcript}");
    }
}

#[test]
fn a_short_wait_of_for_survives_a_quick_restart_of_every_coordinator() {
    for mut stage in of_each_kind(1, "", "for = '9s'") {
        stage.run_to(5.0);
        fail(&mut stage, true);
        stage.run_to(11.0);
        stage.restore(stage.back_up());
        assert_first(&stage.run_to(20.0), "FIRING", 14.0..=17.0);
        assert!(!stage.was_uncertain_since(5.0));
    }
}

//! What may page, and what may resolve a page. Each story is told of a plain rule and of a keyed one.

use safezone_protocol::{Change, Status};

use crate::groups::{ERRORS, FAILING, HEALTHY};
use crate::stage::{CALM, KEYED_CONFIG, SKEWED, Stage, config, wide_config};
use crate::tell::{assert_first, changes};

/// A rule with `options`: with its sums pushed, with floors, and by customer.
pub fn configs(options: &str) -> [String; 3] {
    [config("10s", options), wide_config("10s", options), format!("{KEYED_CONFIG}{ERRORS}{options}")]
}

/// Takes the value of any of those across its limit, or well back.
pub fn set_across(stage: &mut Stage, is_across: bool) {
    stage.windows[1] = if is_across { SKEWED } else { CALM };
    stage.set(1, "acme", if is_across { FAILING } else { HEALTHY });
}

/// The rule is judged at 12.1 s, 21.1 s and 30.1 s. Only the sites at hand can say that it was back at the second.
#[test]
fn two_short_spells_do_not_add_up_to_a_wait_while_an_idle_site_is_away() {
    for config in configs("for = '15s'") {
        let mut stage = Stage::with_config(1, &config);
        stage.run_to(10.0);
        set_across(&mut stage, true);
        stage.run_to(14.0);
        set_across(&mut stage, false);
        stage.cut_off.insert((2, 0));
        stage.run_to(28.0);
        set_across(&mut stage, true);
        stage.run_to(31.0);
        stage.cut_off.clear();
        stage.redial(2);
        stage.run_to(42.0);
        assert!(!stage.has_paged(), "{config}");
    }
}

/// Without the site that fails, the rest are back. That is no recovery, so the page is still open when both return.
#[test]
fn a_partial_finding_that_has_paged_still_counts_after_the_site_that_fails_has_been_away_too() {
    for config in configs("for = '5s'") {
        let mut stage = Stage::with_config(1, &config);
        stage.run_to(5.0);
        stage.cut_off.insert((2, 0));
        stage.run_to(20.0);
        set_across(&mut stage, true);
        stage.run_to(30.0);
        assert!(stage.has_paged());
        stage.cut_off.insert((1, 0));
        stage.run_to(45.0);
        stage.cut_off.clear();
        (1..3).for_each(|site| stage.redial(site));
        let returned = changes(&stage.run_to(48.0));
        assert!(returned.iter().all(|change| !change.contains("SAFE")), "{returned:?} under {config}");
        assert_eq!(returned.last().unwrap(), "FIRING");
    }
}

/// The site that fails is away from 20 s to 45 s, and returns healthy. Only if the others were across without it, and then
/// came back, has on-call heard that the incident is over.
#[test]
fn resolve_on_partial_skips_keep_firing_for_only_after_a_turn() {
    for config in configs("keep_firing_for = '8s'\nresolve_on_partial = true") {
        for (away, safe_at) in [(1, 51.0..=58.0), (2, 45.0..=48.0)] {
            let mut stage = Stage::with_config(1, &config);
            set_across(&mut stage, true);
            stage.run_to(20.0);
            stage.cut_off.insert((away, 0));
            stage.run_to(33.0);
            set_across(&mut stage, false);
            stage.run_to(45.0);
            stage.cut_off.clear();
            stage.redial(away);
            assert_first(&stage.run_to(60.0), "SAFE", safe_at);
        }
    }
}

#[test]
fn an_edit_does_not_resolve_a_page_and_the_new_rule_says_when_it_recovers() {
    let edits: [fn(&str) -> String; 3] = [
        |config| config.replace("below = 0.8", "below = 0.81").replace("above = 0.1", "above = 0.09"),
        |config| config.replace("for = '6s'", "for = '1m'"),
        |config| format!("{config}\nmin_records = 7"),
    ];
    for (config, edit) in configs("for = '6s'").iter().flat_map(|it| edits.map(|edit| (it, edit))) {
        let mut stage = Stage::with_config(1, config);
        set_across(&mut stage, true);
        assert!(stage.run_to(15.0).contains("FIRING"));
        stage.apply_rules(&format!("{}\nkeep_firing_for = '25s'", edit(config)));
        let edited = changes(&stage.run_to(30.0));
        assert!(edited.iter().all(|change| !change.contains("SAFE")), "{edited:?}");
        assert_eq!(edited.last().unwrap(), "FIRING");
        set_across(&mut stage, false);
        assert_first(&stage.run_to(75.0), "SAFE", 55.0..=75.0);
    }
}

/// The leader sleeps through the judged tick at which the value has been back for long enough, and the value crosses
/// again before it wakes. The alert may resolve on that tick or go on firing, but not resolve on a cut that is across.
#[test]
fn a_status_that_keep_firing_for_ends_names_a_cut_that_shows_why() {
    for config in configs("for = '10s'\nkeep_firing_for = '15s'") {
        for (coordinators, wake) in
            [(1, 58.0), (1, 62.0), (1, 67.0), (1, 76.0), (1, 85.0), (3, 57.1), (3, 57.3)]
        {
            let mut stage = Stage::with_config(coordinators, &config);
            set_across(&mut stage, true);
            assert!(stage.run_to(35.0).contains("FIRING"));
            set_across(&mut stage, false);
            stage.run_to(57.0);
            (stage.dead, stage.changes) = (Some(0), Vec::new());
            stage.run_to(57.1);
            set_across(&mut stage, true);
            stage.run_to(wake);
            stage.dead = stage.dead.filter(|_| coordinators > 1);
            stage.run_to(90.0);
            assert_eq!(unexplained_recovery(&stage), None, "woken at {wake} s");
        }
    }
}

/// The value has been back for long enough just before a beat, and is across again at that beat. One site's reports are held up,
/// so both cuts complete in the same step.
#[test]
fn each_of_two_cuts_that_complete_together_is_published() {
    for config in configs("for = '1s'\nkeep_firing_for = '1200ms'") {
        for beat in [12.1, 13.6, 15.1] {
            let mut stage = Stage::with_config(1, &config);
            set_across(&mut stage, true);
            assert!(stage.run_to(beat - 0.5).contains("FIRING"));
            set_across(&mut stage, false);
            stage.run_to(beat + 1.1);
            (stage.held_up, stage.changes) = (Some(2), Vec::new());
            stage.run_to(beat + 1.4);
            set_across(&mut stage, true);
            stage.run_to(beat + 1.8);
            stage.held_up = None;
            stage.run_to(beat + 5.0);
            assert_eq!(unexplained_recovery(&stage), None, "back since {beat} s");
        }
    }
}

/// The change that ended an alert's firing, if its cut is across. A later SAFE may be pending again.
fn unexplained_recovery(stage: &Stage) -> Option<&Change> {
    let condition = &stage.rules().rules()[0].condition;
    let first = stage.changes.iter().find(|change| matches!(change.status, Status::Safe(_)))?;
    let decision = first.status.decision().filter(|decision| decision.value.is_some())?;
    (condition.judge(&decision.sums).side() == Some(safezone_zones::Side::Across)).then_some(first)
}

#[test]
fn a_rule_that_has_no_value_for_a_while_goes_on_firing_afterward() {
    for options in ["for = '2s'", "for = '20s'", "for = '2s'\nkeep_firing_for = '5s'"] {
        for config in [config, wide_config] {
            let mut stage = Stage::with_config(1, &config("10s", options));
            stage.windows[1] = SKEWED;
            assert!(stage.run_to(40.0).contains("FIRING"));
            stage.windows = [[0; 2]; 3];
            let empty = changes(&stage.run_to(70.0));
            assert!(matches!(&empty[..], [only] if only.contains("Undefined")), "{empty:?}");
            stage.windows = [CALM, SKEWED, CALM];
            assert_eq!(changes(&stage.run_to(110.0)), ["FIRING"], "{options}");
        }
    }
}

#[test]
fn a_standby_that_cannot_page_lets_the_other_take_over_and_stands_if_that_is_gone() {
    for (is_other_gone, within_ms, successor) in [(false, 1_000, "c2 leads"), (true, 2_500, "c1 leads")] {
        let mut stage = Stage::settled(3);
        stage.give_way(1);
        assert!(!stage.run(300).contains("leads") && stage.is_serving());
        stage.give_way(0);
        stage.dead = is_other_gone.then_some(2);
        let transcript = stage.run(within_ms);
        assert!(transcript.contains(successor), "{transcript}");
        assert!(!stage.run(10_000).contains("leads"));
    }
}

#[test]
fn a_leader_that_cannot_page_is_replaced_within_a_second_and_stands_again_only_if_nobody_else_does() {
    for (coordinators, within_ms, successor) in [(3, 1_000, "c1 leads"), (1, 2_000, "c0 leads")] {
        let mut stage = Stage::settled(coordinators);
        let (leader, now) = stage.first();
        leader.give_way(now);
        assert!(stage.run(within_ms).contains(successor));
        assert!(!stage.run(10_000).contains("leads") && stage.is_serving());
    }
}

//! A keyed rule's rounds when a site is slow or missing, or the leader is behind. None of that may add to the work.
//!
//! Beats end at 0.1 s and every 1.5 s after that. A rule with a long `for` is judged at 3.1 s and every 9 s after that.

use safezone_protocol::{Bounds, Progress, Wait};

use crate::floods::{ERRORS, junk};
use crate::stage::{START_MS, Stage};
use crate::tell::assert_first;

pub fn progress(stage: &mut Stage) -> Progress {
    let (leader, now) = stage.first();
    leader.progress(now).remove(0)
}

fn asks_for(said: &str, tick: &str) -> bool {
    said.lines().filter_map(|line| line.split_once("c0 → site")).any(|(_, order)| order.contains(tick))
}

/// The leader takes one step that lasts until then.
fn work_until(stage: &mut Stage, seconds: f64) -> String {
    stage.are_busy = true;
    let said = stage.run_to(seconds);
    stage.are_busy = false;
    let (leader, now) = stage.first();
    leader.handle_long_work(now);
    said
}

/// Gives the bytes to and from the first site in so many beats of a storm whose sums keep changing. The last site has no part in it.
fn storm(stage: &mut Stage, beats: i128) -> usize {
    let before = stage.site_bytes[0];
    for beat in 0..beats {
        for (site, nth) in (0..2).flat_map(|site| (0..3_000).map(move |nth| (site, nth))) {
            let wobble = (beat * 37 + nth * nth * (beat + 1)) % 101;
            stage.set(site, &format!("c{nth}"), [100_000 + 3 * wobble, 90_000 + wobble]);
        }
        stage.run(1_500);
    }
    stage.site_bytes[0] - before
}

#[test]
fn a_storm_costs_no_more_while_a_site_is_missing() {
    let mut stage = Stage::keyed(1, ERRORS);
    storm(&mut stage, 8);
    let whole = storm(&mut stage, 6);
    stage.stop(2);
    let partial = storm(&mut stage, 6);
    assert!(partial < whole + whole / 5, "{partial} bytes, against {whole}");
    assert!(stage.look_up(&["c7"]).unwrap().partial.unwrap().across);

    (0..2).for_each(|site| stage.set(site, "c7", [100_000, 0]));
    stage.run(2_000);
    assert!(!stage.look_up(&["c7"]).unwrap().partial.unwrap().across);
}

#[test]
fn a_site_that_returns_in_a_storm_is_the_only_one_to_be_asked_for_its_keys() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.run(3_000);
    (1..3).for_each(|site| stage.stop(site));
    storm(&mut stage, 10);
    let usual = storm(&mut stage, 4);
    stage.restart(2);
    let with_return = storm(&mut stage, 4);
    assert!(with_return < usual + 1_000, "{with_return} bytes, against {usual}");
    assert_eq!(stage.look_up(&["c7"]).unwrap().missing_sites, ["site-1"]);
}

#[test]
fn a_site_that_returns_with_a_new_process_opens_none_of_the_keys_that_fire() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.run(3_000);
    (1..3).for_each(|site| stage.stop(site));
    storm(&mut stage, 10);
    stage.run(500);
    stage.restart_with(2, true);
    let most_open = (0..450).map(|_| (stage.run(10), progress(&mut stage).open_keys).1).max();
    assert_eq!(most_open, Some(0));
    assert!(progress(&mut stage).keys_across >= 3_000);
    assert_eq!(stage.look_up(&["c7"]).unwrap().missing_sites, ["site-1"]);
}

#[test]
fn a_site_that_leaves_and_returns_has_no_key_restated_whose_page_never_said_that_it_was_missing() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}unseen_for = '0s'"));
    stage.run(3_000);
    stage.stop(1);
    stage.run(12_000);
    storm(&mut stage, 10);
    stage.stop(2);
    storm(&mut stage, 8);
    assert_eq!(stage.look_up(&["c7"]).unwrap().missing_sites, ["site-1", "site-2"]);
    let before = stage.changes.len();
    stage.restart(2);
    storm(&mut stage, 8);
    assert_eq!(stage.look_up(&["c7"]).unwrap().missing_sites, ["site-1"]);
    assert_eq!(stage.changes[before..].iter().filter(|it| !it.group.is_empty()).count(), 0);
}

#[test]
fn a_round_does_not_wait_for_the_sums_that_restate_a_firing_key() {
    let mut stage = Stage::keyed(1, ERRORS);
    storm(&mut stage, 8);
    (0..2).for_each(|site| stage.set(site, "c7", [100_000, 75_000]));
    stage.run_to(30.0);
    for _ in 0..900 {
        stage.run(50);
        assert_ne!(progress(&mut stage).wait, Wait::Replies);
    }
    assert_eq!(stage.look_up(&["c7"]).unwrap().value, Some(0.75));
}

#[test]
fn a_round_does_not_wait_for_a_reply_that_the_others_have_made_needless() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.run_to(5.0);
    stage.set(0, "acme", [1_000, 150]);
    stage.held_up = Some(2);
    stage.run_to(6.6);
    assert_eq!(progress(&mut stage).closed_age_ms, 500);
    assert_eq!(stage.answer_for("acme"), Some("SAFE"));
}

/// Every site has pushed `near` for so long that the leader has forgotten its name.
#[test]
fn a_round_that_lacks_only_a_name_waits_for_no_other_reply() {
    let mut stage = Stage::keyed(1, ERRORS);
    (0..3).for_each(|site| stage.set(site, "near", [1_000, 99]));
    (0..1_500).for_each(|nth| stage.set(nth % 3, &junk(nth, 0), [100, 0]));
    stage.run_to(44.0);
    stage.set(0, "near", [1_000, 200]);
    stage.set(1, "acme", [100_000, 0]);
    stage.set(0, "acme", [1_000, 150]);
    stage.run_to(45.16);
    // The second site's reply proves acme. The first's comes later, with the name, and the third's never does.
    (stage.held_up, stage.lost_reports[2]) = (Some(0), 100);
    let mut said = stage.run_to(45.4);
    stage.held_up = None;
    said += &stage.run_to(45.5);
    assert_eq!(stage.answer_for("near"), Some("FIRING"), "{said}");
    assert!(said.contains("name") && said.contains("the report of site-2 is lost"), "{said}");
}

#[test]
fn a_key_whose_wait_is_over_fires_while_another_is_still_open() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '12s'"));
    stage.run_to(10.0);
    stage.set(0, "acme", [1_000, 900]);
    stage.run_to(29.0);
    stage.set(0, "bolt", [1_000, 900]);
    assert_first(&stage.run_to(31.0), "FIRING", 30.1..=30.2);
    let fired = stage.changes.iter().find(|change| !change.group.is_empty()).unwrap();
    assert!(stage.is_pending("bolt") && !fired.status.decision().unwrap().movers.is_empty());
}

/// The wait begins at 12.1 s, so it can have been due to end at 33.1 s, and its deadline is 5 s into the round of 48.1 s.
#[test]
fn a_key_that_is_back_as_its_wait_ends_does_not_take_the_status_of_a_rule_whose_round_is_long() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '30s'")).without_policy();
    stage.set_bounds(Bounds { changes_per_step: 1, ..Default::default() });
    stage.run_to(10.0);
    stage.set(0, "acme", [1_000, 900]);
    stage.run_to(47.0);
    stage.set(0, "acme", [1_000, 0]);
    stage.set(0, "bolt", [1_000, 900]);
    stage.run_to(48.0);
    while progress(&mut stage).steps == 0 {
        stage.run(10);
    }
    work_until(&mut stage, 54.0);
    assert_eq!((progress(&mut stage).closed_age_ms, progress(&mut stage).is_served), (14_900, true));
    stage.run_to(56.0);
    assert!(!stage.has_paged() && !stage.is_pending("acme") && stage.is_pending("bolt"));
}

#[test]
fn a_slow_rule_that_loses_its_status_takes_no_other_rules_along() {
    let other = format!("[[rule]]\nname = 'other'\nby = ['customer']\n{ERRORS}");
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '30s'\n{other}"));
    stage.run_to(10.0);
    stage.set(0, "acme", [1_000, 900]);
    stage.run_to(47.0);
    (0..3_000).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
    stage.forgery = Some(|report| {
        report.ledgers.iter_mut().filter(|(rule, _)| *rule == 0).for_each(|(_, it)| it.chunk.drop_bytes());
    });
    stage.run_to(52.5);
    assert_eq!(stage.read(|leased| Some(leased.rules().count())), Some(2));
    stage.run_to(53.0);
    work_until(&mut stage, 53.2);
    assert_eq!(stage.read(|leased| Some(leased.rules().count())), Some(1));
}

#[test]
fn a_probe_of_the_last_site_repeats_an_order_of_many_keys() {
    let mut stage = Stage::keyed(2, ERRORS);
    stage.run_to(5.0);
    (0..190).for_each(|nth| stage.set(0, &format!("c{nth}"), [1_000, 900]));
    stage.cut_off.insert((2, 0));
    let said = stage.run_to(8.0);
    assert_first(&said, "FIRING", 6.1..=6.82);
}

#[test]
fn a_wait_is_carried_through_the_ticks_that_a_late_leader_passes_with_no_query() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '9s'"));
    stage.run_to(5.0);
    stage.set(0, "acme", [1_000, 900]);
    stage.run_to(7.0);
    let queries = progress(&mut stage).queries;
    work_until(&mut stage, 14.0);
    assert_first(&stage.run_to(16.0), "FIRING", 15.1..=15.5);
    assert_eq!(progress(&mut stage).queries, queries);
}

#[test]
fn a_dip_at_a_tick_that_is_passed_ends_a_wait() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '9s'"));
    stage.run_to(5.0);
    stage.set(0, "acme", [1_000, 900]);
    stage.run_to(7.0);
    for (seconds, errors) in [(10.0, 0), (11.0, 900), (14.0, 900)] {
        work_until(&mut stage, seconds);
        stage.set(0, "acme", [1_000, errors]);
    }
    assert_first(&stage.run_to(24.0), "FIRING", 21.1..=21.5);
}

#[test]
fn a_late_leader_does_not_ask_for_a_tick_that_the_sites_no_longer_have() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}keep_firing_for = '5s'"));
    stage.run_to(5.0);
    stage.set(0, "acme", [1_000, 900]);
    stage.run_to(6.12);
    work_until(&mut stage, 14.0);
    let said = stage.run_to(15.0);
    assert_first(&said, "FIRING", 14.0..=14.15);
    assert!(!asks_for(&said, "6.1"), "{said}");
    assert!(!stage.was_uncertain_since(5.0));
}

#[test]
fn a_step_that_outlasts_its_round_asks_the_other_sites_for_the_latest_tick() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.set_bounds(Bounds { changes_per_step: 1, ..Default::default() });
    stage.run_to(5.0);
    stage.set(0, "acme", [1_000, 900]);
    while progress(&mut stage).unwritten_orders == 0 {
        stage.run(10);
    }
    work_until(&mut stage, 14.0);
    let said = stage.run_to(15.0);
    assert_first(&said, "FIRING", 14.0..=14.3);
    assert!(!asks_for(&said, "6.1"), "{said}");
    assert!(!stage.was_uncertain_since(5.0));
}

#[test]
fn a_leader_whose_every_round_lapses_in_its_step_still_pages() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.set_bounds(Bounds { changes_per_step: 1, ..Default::default() });
    stage.run_to(5.0);
    stage.set(0, "acme", [1_000, 900]);
    for nth in 0..4 {
        while progress(&mut stage).unwritten_orders < 2 {
            stage.run(10);
        }
        stage.set(0, &format!("c{nth}"), [90, 90]);
        let lapse_ms =
            stage.first().1.wall_ms - START_MS + 3_100_u64.saturating_sub(progress(&mut stage).age_ms);
        work_until(&mut stage, lapse_ms as f64 / 1e3);
        stage.run(80);
    }
    assert!(stage.has_paged());
}

#[test]
fn a_key_pages_although_each_round_outlasts_the_sites_memory() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.set_bounds(Bounds { changes_per_step: 1, ..Default::default() });
    stage.run_to(5.0);
    stage.set(0, "acme", [1_000, 900]);
    stage.run_to(6.12);
    for nth in 1..8 {
        (0..3).for_each(|site| stage.set(site, &format!("c{nth}"), [30, 30]));
        work_until(&mut stage, 6.5 + 6.0 * f64::from(nth));
        while progress(&mut stage).age_ms > 1_500 {
            stage.run(10);
        }
    }
    assert!(stage.has_paged(), "no page");
}

/// The leader takes a step once in so many milliseconds, until then.
pub fn crawl_until(stage: &mut Stage, step_ms: u64, seconds: f64) -> String {
    // After a step of over a second, a leader first takes in what has come.
    let (mut said, rest_ms) = (String::new(), if step_ms > 1_000 { 50 } else { 10 });
    while let end = (stage.first().1.wall_ms - START_MS + step_ms - rest_ms) as f64 / 1e3
        && end <= seconds
    {
        said += &work_until(stage, end);
        said += &stage.run(rest_ms);
    }
    said
}

/// A key crosses at 12.1 s, and so does another at each later judged tick. The leader's rounds take longer than those are apart.
fn overloaded(rule: &str, dips_at: Option<u32>, debts: usize) -> (Stage, String) {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}{rule}")).without_policy();
    stage.set_bounds(Bounds { changes_per_step: 1, ..Default::default() });
    (0..debts).for_each(|nth| stage.set(1, &format!("rare-{nth}"), [1, 1]));
    let mut said = stage.run_to(10.0);
    for seconds in (10..100).step_by(9) {
        stage.set(0, "acme", [1_000, if dips_at == Some(seconds) { 0 } else { 900 }]);
        (0..3).for_each(|site| stage.set(site, &format!("c{seconds}"), [90, 90]));
        said += &crawl_until(&mut stage, 3_000, f64::from(seconds + 9));
    }
    (stage, said)
}

#[test]
fn sites_do_not_run_ahead_of_an_overloaded_leader_and_it_catches_up_at_once() {
    let (mut stage, said) = overloaded("for = '30s'", None, 0);
    // The first late round holds them only once they have spoken of the next tick.
    let is_ahead =
        |line: &&str| !line.contains("at 12.1") && line.contains(" is [") && line.contains("answers");
    assert_eq!(said.lines().find(is_ahead), None);
    assert!(stage.has_paged(), "{said}");
    assert_eq!(progress(&mut stage).rounds.1, 0, "a round was given up");
    stage.run(1_000);
    assert_eq!((progress(&mut stage).wait, stage.answer_for("acme")), (Wait::Nothing, Some("FIRING")));
    stage.run_to(112.0);
    assert_eq!(progress(&mut stage).closed_age_ms, 900);
}

#[test]
fn a_dip_at_a_tick_that_held_sites_have_skipped_ends_a_wait() {
    // With many other statements those ticks are queried, and with few they are heard in turn.
    for (dips_at, debts) in [19, 28, 37, 46].into_iter().flat_map(|at| [(at, 0), (at, 500)]) {
        let (mut stage, _) = overloaded("for = '90s'", Some(dips_at), debts);
        stage.run_to(f64::from(dips_at) + 101.0);
        assert_eq!((stage.answer_for("acme"), stage.answer_for("c10")), (Some("SAFE"), Some("FIRING")));
        stage.run(1_000);
        assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    }
}

#[test]
fn a_wait_is_carried_through_the_ticks_before_a_sites_return_with_no_query() {
    let [on_time, late] = [false, true].map(|is_late| {
        let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '2m'\nunseen_for = '0s'")).without_policy();
        stage.set_bounds(Bounds { changes_per_step: 1, ..Default::default() });
        stage.run_to(1.0);
        stage.stop(2);
        stage.set(0, "acme", [1_000, 900]);
        stage.run_to(if is_late { 22.0 } else { 50.0 });
        work_until(&mut stage, 50.0);
        stage.redial(2);
        let said = crawl_until(&mut stage, 500, 70.0) + &stage.run_to(150.0);
        assert!(!asks_for(&said, "acme at 30.1"), "{said}");
        said.lines().find(|line| line.contains("FIRING")).unwrap().split_once("***").unwrap().0.to_owned()
    });
    assert_eq!(late, on_time);
}

/// No key that was calm at 3.1 s can fire yet.
#[test]
fn a_slow_rule_is_served_while_the_keys_of_a_storm_are_being_cut() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '1m'")).without_policy();
    stage.set_bounds(Bounds { changes_per_step: 1, ..Default::default() });
    stage.run_to(10.0);
    stage.set(0, "acme", [1_000, 900]);
    (0..3).for_each(|site| stage.set(site, "c0", [90, 90]));
    crawl_until(&mut stage, 3_000, 25.0);
    assert!(progress(&mut stage).is_served, "no status");
}

#[test]
fn a_key_that_goes_on_firing_is_served_while_the_keys_of_a_storm_are_being_cut() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '30s'")).without_policy();
    stage.set_bounds(Bounds { changes_per_step: 1, ..Default::default() });
    stage.set(0, "bolt", [1_000, 900]);
    stage.run_to(55.0);
    assert_eq!(stage.answer_for("bolt"), Some("FIRING"));
    stage.set(0, "acme", [1_000, 900]);
    (0..3).for_each(|site| stage.set(site, "c0", [90, 90]));
    crawl_until(&mut stage, 3_000, 70.0);
    assert!(progress(&mut stage).is_served, "no status");
}

/// Lets the leader crawl or run until then, and gives the last time at which it served a key with this status.
fn last_served_as(stage: &mut Stage, status: &str, step_ms: u64, seconds: f64) -> f64 {
    let mut last = 0.0;
    while let end = (stage.first().1.wall_ms - START_MS + step_ms) as f64 / 1e3
        && end <= seconds
    {
        crawl_until(stage, step_ms, end);
        last = if stage.answer_for("acme") == Some(status) { end } else { last };
    }
    last
}

#[test]
fn a_slow_rule_in_an_endless_round_is_served_only_until_a_key_can_be_due_to_change() {
    for (errors, status, deadline) in [([0, 900], "SAFE", 30.0 + 20.0), ([900, 0], "FIRING", 20.0)] {
        let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '30s'")).without_policy();
        stage.set_bounds(Bounds { slice: 1, ..Default::default() });
        stage.set(0, "acme", [1_000, errors[0]]);
        stage.run_to(49.0);
        stage.set(0, "acme", [1_000, errors[1]]);
        (0..100).for_each(|nth| stage.set(1, &format!("c{nth}"), [1_000, 900]));
        let last = last_served_as(&mut stage, status, 3_000, 130.0);
        assert!((49.0 + deadline / 2.0..=49.0 + deadline).contains(&last), "{status} until {last}");
    }
}

/// The key turns at 16.7 s, and its wait can begin only at the oldest tick that the sites still have at 25 s.
#[test]
fn a_status_is_not_served_past_its_deadline_because_its_wait_began_late() {
    for (wait, errors, old, new) in
        [("for", [0, 900], "SAFE", "FIRING"), ("keep_firing_for", [900, 0], "FIRING", "SAFE")]
    {
        let mut stage = Stage::keyed(1, &format!("{ERRORS}{wait} = '9s'"));
        stage.set(0, "acme", [1_000, errors[0]]);
        stage.run_to(16.7);
        stage.set(0, "acme", [1_000, errors[1]]);
        stage.run_to(17.0);
        work_until(&mut stage, 25.0);
        let last = last_served_as(&mut stage, old, 50, 35.0);
        assert!((25.5..=16.7 + 9.0 + 3.0).contains(&last), "{old} until {last}");
        assert_eq!(stage.answer_for("acme"), Some(new));
    }
}

#[test]
fn a_leader_with_no_pause_between_its_rounds_still_gives_a_storm_floors() {
    for (step_ms, has_no_pause) in [(500, false), (700, true), (900, true)] {
        let mut stage = Stage::keyed(1, ERRORS);
        stage.set_bounds(Bounds { changes_per_step: 1_500, ..Default::default() });
        let mut said = stage.run_to(5.0);
        for seconds in 6..25 {
            for (site, nth) in (0..3).flat_map(|site| (0..1_500).map(move |nth| (site, nth))) {
                stage.set(site, &format!("c{nth}"), [100_000, 90_000].map(|sum| sum + i128::from(seconds)));
            }
            said += &crawl_until(&mut stage, step_ms, f64::from(seconds));
        }
        assert_eq!((stage.has_paged(), said.contains("stay at")), (true, has_no_pause));
        assert!(progress(&mut stage).pushed_keys < 300);
    }
}

#[test]
fn a_small_rule_with_no_for_holds_no_site_because_the_leaders_steps_are_long() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.set_bounds(Bounds { slice: 1, ..Default::default() });
    stage.run_to(5.0);
    (0..12).for_each(|nth| stage.set(0, &format!("c{nth}"), [1_000, 900]));
    let said = crawl_until(&mut stage, 500, 10.0) + &stage.run_to(12.0);
    assert!(stage.has_paged() && !said.contains("stay at"), "{said}");
}

#[test]
fn a_late_round_is_not_settled_if_the_next_is_at_hand() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.run_to(5.0);
    stage.set(0, "acme", [1_000, 150]);
    work_until(&mut stage, 7.0);
    stage.set(1, "bolt", [1_000, 900]);
    work_until(&mut stage, 8.1);
    assert_first(&stage.run_to(9.0), "FIRING", 8.1..=8.3);
}

/// The largest site has been asked for a key, and the other sites' next updates have got ahead of its reply. The leader
/// reads one report in a step.
fn with_a_reply_behind_updates(report_bytes: usize) -> Stage {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '1m'"));
    stage.set_bounds(Bounds { changes_per_step: 1, report_bytes, ..Default::default() });
    stage.set(0, "acme", [100_000, 0]);
    stage.run_to(10.0);
    stage.set(1, "acme", [1_000, 900]);
    while progress(&mut stage).steps == 0 {
        stage.run(10);
    }
    stage.held_up = Some(0);
    work_until(&mut stage, 21.2);
    stage.held_up = None;
    stage
}

#[test]
fn a_leader_does_not_ask_more_sites_while_the_reply_of_the_largest_waits_to_be_read() {
    let mut stage = with_a_reply_behind_updates(5);
    let said = stage.run_to(25.0);
    assert!(!said.lines().any(|line| line.contains("c0 → site-2") && line.contains("acme")), "{said}");
    assert_eq!(stage.answer_for("acme"), Some("SAFE"));
}

#[test]
fn a_late_round_closes_before_the_next_ones_updates_are_read() {
    let mut stage = with_a_reply_behind_updates(1_000);
    let rounds = progress(&mut stage).rounds;
    while progress(&mut stage).rounds == rounds {
        stage.run(10);
    }
    assert_eq!(progress(&mut stage).closed_age_ms, 9_150, "it has not closed in the first step");
}

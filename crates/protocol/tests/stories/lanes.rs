//! Several keyed rules have a storm at once, on a leader that has time for only a little in each step.

use safezone_protocol::{Bounds, Progress, Status, Workers};

use crate::floods::{ERRORS, junk};
use crate::stage::Stage;

const RULES: usize = 4;
const KEYS: usize = 1_500;

fn after_a_storm(workers: Workers, lanes: usize) -> (String, usize) {
    let rule = |nth| format!("\n[[rule]]\nname = 'copy-{nth}'\nby = ['customer']\n{ERRORS}");
    let mut stage = Stage::keyed(1, &format!("{ERRORS}{}", String::from_iter((1..RULES).map(rule))));
    stage.set_bounds(Bounds { slice: 40, changes_per_step: 100, ..Bounds::default() });
    stage.first().0.set_workers(workers, lanes);
    stage.run(6_000);
    for (site, nth) in (0..3).flat_map(|site| (0..KEYS).map(move |nth| (site, nth))) {
        stage.set(site, &junk(nth, 0), [100, 90]);
    }
    let said = stage.run(2_000);
    let fired =
        stage.changes.iter().filter(|it| !it.group.is_empty() && matches!(it.status, Status::Firing(_)));
    (said, fired.count())
}

#[test]
fn a_rule_in_a_lane_of_its_own_does_not_wait_for_the_storms_of_others() {
    let [together, apart] = [1, RULES].map(|lanes| after_a_storm(Workers::default(), lanes).1);
    assert!(together < RULES * KEYS && apart == RULES * KEYS, "{together} and {apart} fired");
}

#[test]
fn nothing_depends_on_the_order_in_which_workers_do_their_jobs() {
    let backward = Workers(|jobs| jobs.into_iter().rev().for_each(|job| job()));
    let at_once =
        Workers(|jobs| std::thread::scope(|all| jobs.into_iter().for_each(|job| _ = all.spawn(job))));
    let [expected, others @ ..] =
        [Workers::default(), backward, at_once].map(|it| after_a_storm(it, 2 * RULES));
    assert!(others.iter().all(|other| *other == expected));
}

#[test]
fn directions_that_each_outgrow_a_step_are_written_side_by_side() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.set_bounds(Bounds { changes_per_step: 100, ..Bounds::default() });
    stage.first().0.set_workers(Workers::default(), 3);
    for errors in [0, 90] {
        stage.run(6_000);
        for (site, nth) in (0..3).flat_map(|site| (0..KEYS).map(move |nth| (site, nth))) {
            stage.set(site, &junk(nth, 0), [200, errors]);
        }
    }
    let asked_for_names =
        |said: String| said.lines().filter(|it| it.contains("→ site") && it.contains("name ")).count();
    assert_eq!((0..300).map(|_| asked_for_names(stage.run(10))).find(|sites| *sites > 0), Some(3));
}

/// How long the first rule takes to fire in a storm that begins after `calm_ms`, beside some with a long `for`.
fn ms_to_fire(lanes: usize, slow_rules: usize, calm_ms: u64) -> u64 {
    let rule = |nth| format!("\n[[rule]]\nname = 'slow-{nth}'\nby = ['customer']\nfor = '1m'\n{ERRORS}");
    let mut stage = Stage::keyed(1, &format!("{ERRORS}{}", String::from_iter((0..slow_rules).map(rule))));
    stage.set_bounds(Bounds { changes_per_step: KEYS, ..Bounds::default() });
    stage.first().0.set_workers(Workers::default(), lanes);
    stage.run(calm_ms);
    for (site, nth) in (0..3).flat_map(|site| (0..KEYS).map(move |nth| (site, nth))) {
        stage.set(site, &junk(nth, 0), [100, 90]);
    }
    let has_fired = |_: &u64| {
        stage.run(10);
        stage.changes.iter().any(|it| matches!(it.status, Status::Firing(_)))
    };
    (0..3_000).step_by(10).find(has_fired).unwrap()
}

#[test]
fn a_rule_that_is_busy_alone_gets_the_time_of_every_lane() {
    let [one, many] = [1, 16].map(|lanes| ms_to_fire(lanes, 0, 6_000));
    assert!(many + 40 <= one, "{one} and {many} ms");
}

#[test]
fn a_rule_with_the_deadline_goes_first_at_a_beat_that_it_shares_with_slow_rules() {
    let [alone, among_slow] = [0, 12].map(|slow_rules| ms_to_fire(4, slow_rules, 11_000));
    assert!(among_slow <= alone + 10, "{alone} and {among_slow} ms");
}

#[test]
fn a_slow_rule_does_not_yield_to_one_that_always_has_a_little_to_do() {
    let slow = format!("\n[[rule]]\nname = 'slow'\nby = ['customer']\nfor = '1m'\n{ERRORS}");
    let mut stage = Stage::keyed(1, &format!("{ERRORS}{slow}"));
    // The first rule is still going through its storm at the slow rule's beat.
    stage.set_bounds(Bounds { slice: 4, ..Bounds::default() });
    stage.first().0.set_workers(Workers::default(), 2);
    stage.run(9_500);
    for (site, nth) in (0..3).flat_map(|site| (0..KEYS).map(move |nth| (site, nth))) {
        stage.set(site, &junk(nth, 0), [100, 90]);
    }
    let leaves_reports_unread = |_: &u32| {
        stage.run(10);
        progress(&mut stage).iter().any(|rule| rule.undecoded_bytes > 0)
    };
    let steps = (0..400).filter(leaves_reports_unread).count();
    assert!(steps < 10, "{steps} steps");
}

fn progress(stage: &mut Stage) -> Vec<Progress> {
    let (leader, now) = stage.first();
    leader.progress(now)
}

/// A leader that has taken no step for two beats, at each of which the first site has had news.
fn after_two_beats_of_work(bounds: Bounds, news: impl Fn(&mut Stage, usize)) -> (Stage, [u64; 2]) {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.set_bounds(bounds);
    stage.run_to(5.0);
    stage.are_busy = true;
    let unread = [0, 1].map(|beat| {
        news(&mut stage, beat);
        stage.run(1_500);
        progress(&mut stage)[0].undecoded_bytes
    });
    stage.are_busy = false;
    let (leader, now) = stage.first();
    leader.handle_long_work(now);
    (stage, unread)
}

#[test]
fn a_full_inbox_decodes_nothing_between_steps_and_asks_again_for_what_it_has_dropped() {
    let (mut stage, unread) =
        after_two_beats_of_work(Bounds { inbox_bytes: 1, ..Bounds::default() }, |stage, beat| {
            (0..KEYS).for_each(|nth| stage.set(0, &junk(nth, 0), [1, 1]));
            stage.set(0, "acme", [1_000, [0, 900][beat]]);
        });
    assert!(unread[0] > 0 && unread[1] == unread[0], "{unread:?}");
    let answer = (0..100).find_map(|_| {
        stage.run(10);
        (progress(&mut stage)[0].closed_age_ms < 1_500).then(|| stage.run(50))?;
        stage.answer_for("acme")
    });
    assert_eq!(answer, Some("FIRING"));
}

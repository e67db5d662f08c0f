//! Receivers that fail, and notes that a new leader cannot take at their word.

use std::cell::Cell;

use serde_json::json;

use super::world::{Answer, World};
use super::*;

#[test]
fn a_page_that_is_refused_holds_up_only_its_own_alert_and_arrives_once_it_is_taken() {
    for failure in [Outcome::Refused(400), Outcome::Refused(500), Outcome::Unavailable, Outcome::TimedOut] {
        let mut world = World::new(Bounds::default());
        let is_poison = |alert: &Alert| alert.group.get("key").is_some_and(|key| key == "0");
        let answer = |alert: &Alert| if is_poison(alert) { Answer::Fails(failure) } else { Answer::Takes };
        [0..2, 0..2].into_iter().for_each(|keys| world.turn("keyed", keys));
        world.turn("plain", 0..1);
        world.run(1000, answer);
        assert_eq!((world.heard_of("plain"), world.heard_of("keyed")), (vec![true], vec![true, false]));
        world.fail_over();
        world.run(5000, answer);
        assert_eq!((world.heard.len(), world.paging.backlog(RECEIVER)), (3, (2, 2)));
        world.settle();
        assert_eq!(world.heard_of("keyed"), [true, false, true, false]);
    }
}

#[test]
fn a_receiver_that_was_down_gets_a_rules_pages_in_order() {
    let mut world = World::new(Bounds::default());
    for nth in 0..20 {
        world.turn("keyed", nth..nth + 1);
        world.run(1500, |_| Answer::Fails(Outcome::Unavailable));
    }
    world.turn("keyed", 20..21);
    world.settle();
    assert!(world.heard.is_sorted_by_key(|page| page.number));
}

#[test]
fn a_receiver_that_refused_everything_gets_a_rules_pages_in_order() {
    for (failure, last_ms) in [Outcome::Refused(500), Outcome::Unavailable].into_iter().zip([700, 900]) {
        let mut world = World::new(Bounds::default());
        for nth in 0..30 {
            // Each key fires and resolves, so some pages must wait until the one before is recorded.
            world.turn("keyed", nth / 2..nth / 2 + 1);
            world.run(3000, |_| Answer::Fails(failure));
        }
        world.run(last_ms, |_| Answer::Fails(failure));
        world.turn("keyed", 30..40);
        world.land(world.checkpoint());
        while world.paging.backlog(RECEIVER).0 > 0 {
            if !world.deliver(|_| Answer::Takes) {
                world.now_ms += 20;
                world.land(world.progress());
            }
        }
        assert!(world.heard.is_sorted_by_key(|page| page.number), "after {failure:?}");
    }
}

#[test]
fn a_receiver_that_fails_now_and_then_gets_a_rules_pages_in_order() {
    for failure in [Outcome::Refused(500), Outcome::Unavailable] {
        let (mut world, requests) = (World::new(Bounds::default()), Cell::new(0));
        world.turn("keyed", 0..50);
        world.run(600_000, |_| {
            requests.set(requests.get() + 1);
            if requests.get() % 10 < 6 { Answer::Fails(failure) } else { Answer::Takes }
        });
        world.assert_right();
        assert!(world.heard.is_sorted_by_key(|page| page.number), "with {failure:?}");
    }
}

#[test]
fn many_pages_that_are_refused_hold_up_the_next_of_their_rule_for_under_a_second() {
    let mut world = World::new(Bounds::default());
    world.turn("keyed", 0..100);
    world.run(1000, |alert| {
        if &alert.group["key"] == "99" { Answer::Takes } else { Answer::Fails(Outcome::Refused(500)) }
    });
    assert_eq!(world.heard.len(), 1);
}

#[test]
fn a_store_that_is_put_back_pages_no_finished_incident_and_pages_again_what_fires() {
    let mut world = World::new(Bounds::default());
    world.turn("other", 0..1);
    world.settle();
    let backup = world.store.clone();
    for _ in 0..8 {
        world.turn("keyed", 0..1);
        world.settle();
    }
    world.heard.clear();
    world.restore(backup);
    assert_eq!(world.paging.incidents.doubted_before, Epoch::start_of(Term(2)));
    world.settle();
    assert_eq!(world.heard_of("keyed"), [false; 4]);
}

#[test]
fn a_write_that_lands_late_and_puts_an_earlier_note_back_pages_no_finished_incident() {
    let mut world = World::new(Bounds::default());
    let late = world.store["pages"].clone();
    for _ in 0..4 {
        world.turn("plain", 0..1);
        world.settle();
    }
    world.store.insert("pages", late);
    world.fail_over();
    world.settle();
    assert_eq!(world.heard_of("plain"), [true, false, true, false, false, false]);
}

#[test]
fn the_note_of_an_earlier_release_is_carried_on_from() {
    let alert = |key: &str| {
        json!({"kind": "crossing", "labels": {"alertname": "keyed", "rule": "keyed", "key": key}, "group": {"key": key},
               "annotations": {}, "starts_at_unix_ms": 1, "ends_at_unix_ms": null, "evidence": {"epoch": 1}})
    };
    let page = |number: u64, key| json!({"number": number, "epoch": 1, "alert": alert(key), "turn": 1});
    let note = json!({"epoch": 1, "alerts": [alert("a"), alert("b")], "last_page": 9, "waits": [], "partials": [],
        "outboxes": {RECEIVER: {"pages": [page(9, "a"), page(8, "b")], "last_turns": {"keyed": 2}}}});
    let mut world = World::new(Bounds::default());
    world.store.extend([("pages", note.to_string().into()), ("number", "9".into())]);
    world.fail_over();
    world.settle();
    assert_eq!(
        world.heard.iter().filter(|page| page.alert.is_firing()).map(describe).collect::<Vec<_>>(),
        ["+keyed b"]
    );
}

#[test]
fn a_request_that_was_given_up_has_a_lower_epoch_than_its_alerts_next_page_although_others_stay_open() {
    let mut world = World::new(Bounds::default());
    for rule in ["plain", "other"] {
        world.turn(rule, 0..1);
        world.land(world.checkpoint());
        world.begin_to_deliver();
    }
    world.answer_open(0, |_| Answer::TakesSlowly);
    world.turn("plain", 0..1);
    world.run(1000, |_| Answer::Takes);
    world.answer_open(0, |_| Answer::Takes);
    world.settle();
    let epochs = world.heard.iter().filter(|page| page.alert.rule() == "plain").map(|page| page.epoch);
    let [given_up, _, resolution] = Vec::from_iter(epochs)[..] else { panic!("{:?}", world.heard) };
    assert!(given_up < resolution, "were the first request to arrive last, it would open the alert again");
}

/// A rule is UNCERTAIN for this reason, but for a site's absence from 15 to 18 s, in which a new leader begins.
fn with_a_site_away_at_a_takeover(reason: Reason) -> Story {
    let mut story = Story::new("uncertain_for = '20s'");
    story.reason = Some(reason.clone());
    story.expect(0, "", &[]);
    story = story.successor(15);
    story.reason = Some(Reason::MissingSites);
    [15, 16].into_iter().for_each(|at_s| story.expect(at_s, "", &[]));
    story.reason = Some(reason);
    story.expect(18, "", &[]);
    story
}

#[test]
fn a_site_that_is_away_at_a_takeover_does_not_restart_the_wait_of_an_uncertain_rule() {
    let mut story = with_a_site_away_at_a_takeover(Reason::Undefined(Undefined::TooFewRecords));
    story.expect(20, "", &["+SafezoneUncertain"]);
}

#[test]
fn a_site_that_is_away_at_a_takeover_still_restarts_the_wait_for_a_window_to_fill() {
    let mut story = with_a_site_away_at_a_takeover(Reason::Incomplete(SiteId(0), Caveat::Filling));
    story.expect(37, "", &[]);
    story.expect(38, "", &["+SafezoneUncertain"]);
}

#[test]
fn a_held_page_resolves_only_once_the_receiver_has_taken_its_replacement() {
    let mut world = World::new(Bounds::default());
    world.turn("plain", 0..1);
    world.settle();
    world.publish_as(AlertId::of_rule("plain"), "replaced");
    world.run(
        10_000,
        |alert| if alert.is_firing() { Answer::Fails(Outcome::Refused(400)) } else { Answer::Takes },
    );
    assert_eq!(world.heard_of("plain"), [true]);
    world.settle();
    assert_eq!(world.heard_of("plain"), [true, true, false]);
}

#[test]
fn a_new_leader_has_the_resolutions_that_alertmanager_may_not_have_notified() {
    let mut story = Story::new("");
    story.expect(0, "firing", &["+narrow"]);
    story.expect(1, "safe", &["-narrow"]);
    assert!(story.successor(120).paging.alerts().next().is_some(), "it cannot be sent again");
}

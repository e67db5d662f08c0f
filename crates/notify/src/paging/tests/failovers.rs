//! Receivers that fail, and notes that a new leader cannot take at their word.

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
    assert_eq!(world.paging.findings.doubted_before, Epoch::start_of(Term(2)));
    world.settle();
    assert_eq!(world.heard_of("keyed"), [false]);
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
    assert_eq!(world.heard_of("plain"), [true, false, true, false, false]);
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

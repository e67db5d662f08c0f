//! What is kept for each receiver, through takeovers and restarts.

use std::collections::BTreeSet;

use super::world::{Answer, DOWN, REFUSES, World, alert_id, always};
use super::*;

fn is_key(alert: &Alert, key: &str) -> bool {
    alert.labels.get("key") == Some(key)
}

#[test]
fn a_takeover_or_a_restart_of_every_coordinator_repeats_nothing() {
    let mut world = World::new();
    world.turn("keyed", 0..2);
    world.turn("keyed", 1..2);
    world.settle();
    let (pages, notifications) = (world.heard.len(), world.notified.len());
    world.fail_over(true);
    world.settle();
    world.restart_all();
    world.settle();
    assert_eq!((world.heard.len(), world.notified.len()), (pages, notifications));
    world.assert_right(&BTreeSet::new());
}

#[test]
fn a_page_that_is_relabelled_just_before_every_coordinator_dies_leaves_no_copy_open_at_a_webhook() {
    let mut world = World::new();
    (world.saves_notes, world.alertmanager) = (false, always(DOWN));
    world.turn("keyed", 0..1);
    world.run(50);
    world.relabel("team = 'second'");
    world.restart_all();
    world.settle();
    world.assert_right(&Default::default());
}

#[test]
fn a_page_keeps_the_labels_of_its_own_rules_through_edits_that_no_note_has_seen() {
    let mut world = World::new();
    world.saves_notes = false;
    for (nth, labels) in ["team = 'second'", "team = 'third'"].into_iter().enumerate() {
        world.turn("keyed", nth..nth + 1);
        world.run(1500);
        world.relabel(labels);
    }
    assert_eq!(world.told(), ["+keyed 0", "+keyed 1"], "a page has waited for its note");
    world.turn("keyed", 2..3);
    world.restart_all();
    world.settle();
    let teams = world.heard.iter().map(|it| (&it.alert.labels["key"], &it.alert.labels["team"]));
    assert_eq!(teams.sorted().dedup().collect_vec(), [("0", "first"), ("1", "second"), ("2", "third")]);
    world.assert_right(&Default::default());
}

#[test]
fn a_page_whose_labels_read_its_row_leaves_for_a_webhook_only_once_a_note_has_those() {
    let mut world = World::new();
    world.edit("labels = { team = 'first' }", "table = 'keys', labels = { team = '{{ $row.owner }}' }");
    world.run(100);
    world.saves_notes = false;
    world.turn("keyed", 0..1);
    world.turn("other", 0..1);
    world.run(1000);
    assert_eq!(world.told(), ["+other 0"]);
    world.saves_notes = true;
    world.run(50);
    assert_eq!(world.told(), ["+other 0", "+keyed 0"]);
}

#[test]
fn alertmanagers_summary_stays_open_although_a_webhooks_with_the_same_labels_has_ended() {
    let mut world = World::with(Capacity { batch: 20, concurrency: 1 }, 8);
    let refuses_pages = |alert: &Alert| if alert.kind == Kind::Crossing { REFUSES } else { Answer::Takes };
    for has_webhook_failed in [false, true] {
        world.alertmanager = Box::new(refuses_pages);
        world.webhook = always(if has_webhook_failed { DOWN } else { Answer::Takes });
        (0..2).for_each(|_| world.turn("keyed", 0..30));
        world.run(3000);
    }
    // Its end is not taken, so the leader keeps it.
    let is_the_end = |alert: &Alert| alert.kind == Kind::Missed && !alert.is_firing();
    world.webhook = Box::new(move |alert| if is_the_end(alert) { REFUSES } else { Answer::Takes });
    world.run(10_000);
    assert_eq!(world.on_call(), ["+SafezoneMissedIncidents"]);
}

#[test]
fn a_resolution_waits_for_a_replicas_copy_of_its_page_and_no_other_does() {
    let mut world = World::new();
    let began_ms = world.now_ms - 100;
    world.turn("keyed", 0..1);
    world.run(3000);
    for _ in 0..3 {
        let until_ms = world.now_ms - began_ms + 16_000;
        world.leader().feed().note_copy(0, until_ms);
        world.run(1000);
    }
    world.turn("keyed", 0..2);
    world.run(3000);
    world.turn("keyed", 1..2);
    world.run(9000);
    assert_eq!(world.on_call(), ["+keyed 0", "+keyed 1", "-keyed 1"]);
    world.run(1100);
    assert_eq!(world.on_call()[3..], ["-keyed 0"], "a later copy has prolonged the wait");
}

#[test]
fn what_waits_outlasts_the_history_an_edit_of_labels_and_a_restart_of_every_coordinator() {
    let mut world = World::new();
    world.turn("keyed", 0..1);
    world.settle();
    (world.webhook, world.alertmanager) = (always(DOWN), always(DOWN));
    world.turn("keyed", 0..2);
    world.turn("keyed", 1..2);
    world.run(100);
    world.relabel("team = 'second'");
    world.sweep();
    world.restart_all();
    world.settle();
    assert_eq!(
        world.told().into_iter().sorted().collect_vec(),
        ["+keyed 0", "+keyed 1", "-keyed 0", "-keyed 1"]
    );
    assert!(world.heard.iter().all(|page| &page.alert.labels["team"] == "first"));
    world.assert_right(&BTreeSet::new());
}

#[test]
fn a_new_leader_pages_a_new_key_at_once_whatever_waits_of_its_rule() {
    for is_cold in [false, true] {
        let mut world = World::new();
        world.turn("keyed", 1..30_000);
        world.run(200);
        if is_cold {
            world.restart_all()
        } else {
            world.fail_over(true)
        }
        world.turn("keyed", 0..1);
        world.run(60);
        assert!(world.heard.iter().any(|page| is_key(&page.alert, "0")), "it waits at the webhook");
        assert!(world.posts.iter().flatten().any(|alert| is_key(alert, "0")), "it waits at Alertmanager");
    }
}

#[test]
fn a_keys_second_incident_takes_its_earlier_pages_past_the_storm_of_its_rule() {
    let mut world = World::new();
    world.turn("keyed", 0..5000);
    world.run(100);
    world.fail_over(true);
    (0..2).for_each(|_| world.turn("keyed", 4999..5000));
    world.run(300);
    assert_eq!(
        world.told().iter().filter(|it| it.ends_with(" 4999")).collect_vec(),
        ["+keyed 4999", "-keyed 4999", "+keyed 4999"]
    );
}

#[test]
fn beyond_the_bound_a_summary_stands_for_the_finished_incidents_that_were_never_sent() {
    let mut world = World::with(Capacity { batch: 1, concurrency: 1 }, 10);
    world.turn("keyed", 0..1);
    world.settle();
    (world.webhook, world.alertmanager) = (always(DOWN), always(DOWN));
    for first in [0, 1] {
        world.turn("keyed", first..80);
        world.turn("other", 0..1);
    }
    world.run(500);
    assert!(world.backlog().0 < 40, "{:?} wait", world.backlog());
    world.restart_all();
    world.settle();
    world.assert_right(&BTreeSet::new());
    for told in [world.told(), world.on_call()] {
        for page in
            ["+SafezoneMissedIncidents", "-SafezoneMissedIncidents", "-keyed 0", "+other 0", "-other 0"]
        {
            assert_eq!(told.iter().filter(|it| *it == page).count(), 1, "{page} in {told:?}");
        }
    }
    let summary = &world.heard.iter().find(|it| it.alert.kind == Kind::Missed).unwrap().alert;
    assert_eq!((&summary.labels["team"], summary.covers.unwrap().count), ("first", 69));
    assert!(summary.evidence.summary.contains("69 incidents of keyed were over"), "{summary:?}");
}

#[test]
fn no_summary_stands_for_a_page_that_the_last_leader_may_have_delivered() {
    let mut world = World::with(Capacity { batch: 1, concurrency: 1 }, 1);
    world.turn("keyed", 0..700);
    // By then the storm's summary is in the store, and the pages go on.
    world.run(200);
    world.saves_notes = false;
    world.run(10_000);
    assert!((400..700).contains(&world.heard.len()), "{} left", world.heard.len());
    (world.saves_notes, world.webhook) = (true, always(DOWN));
    world.fail_over(true);
    world.turn("keyed", 0..700);
    world.run(1000);
    world.settle();
    world.assert_right(&BTreeSet::new());
}

#[test]
fn what_is_saved_for_a_storm_is_small_and_nothing_of_it_stays() {
    let mut world = World::with(Capacity { batch: 500, concurrency: 1 }, 50_000);
    for _ in 0..2 {
        world.turn("keyed", 0..10_000);
        world.settle();
    }
    assert!(world.note_bytes.iter().all(|bytes| *bytes < 2000), "{:?}", world.note_bytes.iter().max());
    world.now_ms += 15 * 60_000;
    world.run(3000);
    assert_eq!(world.leader().records(), []);
}

#[test]
fn a_page_that_is_refused_holds_up_only_its_own_alert_and_is_shown_by_the_next_leader() {
    let mut world = World::new();
    let picky = || {
        Box::new(
            |alert: &Alert| if is_key(alert, "0") && alert.is_firing() { REFUSES } else { Answer::Takes },
        )
    };
    (world.webhook, world.alertmanager) = (picky(), picky());
    for _ in 0..2 {
        world.turn("keyed", 0..2);
        world.run(4000);
    }
    world.now_ms += 3_600_000;
    world.fail_over(true);
    world.run(4000);
    assert_eq!([world.told(), world.on_call()], [["+keyed 1", "-keyed 1"]; 2]);
    assert_eq!(world.backlog(), (2, 1));
    world.settle();
    assert_eq!([&world.told()[2..], &world.on_call()[2..]], [["+keyed 0", "-keyed 0"]; 2]);
}

#[test]
fn a_held_page_resolves_only_once_the_receiver_has_taken_its_replacement() {
    let mut world = World::new();
    world.turn("plain", 0..1);
    world.settle();
    world.publish(alert_id("plain", 0), "replaced", 1);
    let picky = || Box::new(|alert: &Alert| if alert.is_firing() { REFUSES } else { Answer::Takes });
    (world.webhook, world.alertmanager) = (picky(), picky());
    world.run(10_000);
    assert_eq!([world.told(), world.on_call()], [["+plain"]; 2]);
    world.settle();
    assert_eq!(world.told(), ["+plain", "+plain", "-plain"]);
    world.assert_right(&BTreeSet::new());
}

#[test]
fn a_webhook_that_is_new_or_back_is_told_what_fires_and_the_end_of_what_it_holds() {
    let mut world = World::new();
    world.turn("keyed", 0..1);
    world.settle();
    world.name_webhooks(&[]);
    world.fail_over(true);
    world.turn("keyed", 0..3);
    world.turn("keyed", 1..2);
    world.run(3000);
    world.name_webhooks(&["http://pager"]);
    world.restart_all();
    world.settle();
    assert_eq!(world.told().into_iter().sorted().collect_vec(), ["+keyed 0", "+keyed 2", "-keyed 0"]);
    world.heard.clear();
    world.name_webhooks(&["http://elsewhere"]);
    world.fail_over(true);
    world.settle();
    assert_eq!(world.told(), ["+keyed 2"]);
}

#[test]
fn an_incident_that_is_over_at_once_is_shown_for_two_seconds_and_one_that_was_missed_for_as_long_as_it_lasted()
 {
    for (lasted_ms, shown_ms) in [(0, 2000), (30_000, 30_000)] {
        let mut world = World::new();
        world.alertmanager = always(DOWN);
        for _ in 0..2 {
            world.turn("plain", 0..1);
            world.run(lasted_ms);
        }
        world.alertmanager = always(Answer::Takes);
        world.run(shown_ms - 100);
        assert_eq!(world.open_in_alertmanager(), 1);
        world.run(300);
        assert_eq!(world.open_in_alertmanager(), 0);
    }
}

#[test]
fn a_page_that_alertmanager_took_just_before_it_stopped_is_shown_again_by_any_leader() {
    for is_leader_lost in [false, true] {
        let mut world = World::new();
        (0..2).for_each(|_| world.turn("plain", 0..1));
        world.run(500);
        world.restart_alertmanager();
        if is_leader_lost {
            world.fail_over(true);
        }
        world.settle();
        assert_eq!(world.on_call(), ["+plain", "-plain"]);
    }
}

#[test]
fn a_resolution_can_be_sent_again_by_a_later_leader_however_long_alertmanager_was_away() {
    let mut world = World::new();
    (0..2).for_each(|_| world.turn("plain", 0..1));
    world.settle();
    world.alertmanager = always(DOWN);
    world.turn("other", 0..1);
    world.run(100);
    world.now_ms += 3_600_000;
    world.restart_all();
    world.run(1000);
    assert!(world.leader().repeat_resolutions(0, u64::MAX));
    world.posts.clear();
    world.settle();
    assert_eq!(world.posts.iter().flatten().filter(|it| !it.is_firing()).count(), 1);
}

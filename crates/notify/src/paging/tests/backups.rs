//! Resolutions that wait in a store which may be a backup, or may not.

use super::world::{Answer, World, alert_id};
use super::*;

const DOWN: Answer = Answer::Fails(Outcome::Unavailable);

/// The webhook has been paged for a rule's first key, and has been down since before that resolved.
fn with_a_resolution_waiting(rule: &str) -> World {
    let mut world = World::new(Bounds::default());
    world.turn(rule, 0..1);
    world.settle();
    world.turn(rule, 0..1);
    world.run(60_000, |_| DOWN);
    world.heard.clear();
    world
}

#[test]
fn a_restart_loses_no_resolution_that_was_waiting() {
    let mut world = with_a_resolution_waiting("plain");
    world.turn("plain", 0..1);
    world.run(60_000, |_| DOWN);
    world.now_ms += 5_000;
    world.start_cold(world.store.clone(), true);
    world.settle();
    assert_eq!(world.heard_of("plain")[..2], [false, true]);
}

#[test]
fn an_outage_of_the_store_loses_no_resolution_that_was_waiting() {
    let mut world = with_a_resolution_waiting("plain");
    world.turn("plain", 0..1);
    world.run(60_000, |_| DOWN);
    world.now_ms += 600_000;
    world.fail_over();
    world.settle();
    assert_eq!(world.heard_of("plain")[..2], [false, true]);
}

#[test]
fn a_long_stop_of_every_coordinator_loses_no_resolution_that_was_waiting() {
    let mut world = with_a_resolution_waiting("plain");
    world.now_ms += 60_000;
    world.start_cold(world.store.clone(), false);
    world.turn("plain", 0..1);
    world.settle();
    assert_eq!(world.heard_of("plain"), [false, true], "the end of the first incident was never paged");
}

/// A cold start on a store in which an incident is open, and has been sent to Alertmanager.
fn started_cold_in_an_incident() -> World {
    let mut world = World::new(Bounds::default());
    world.turn("plain", 0..1);
    world.tell_alertmanager(0);
    world.settle();
    world.start_cold(world.store.clone(), false);
    world.doubt("plain");
    assert_eq!(
        world.tell_alertmanager(0),
        [false; 0],
        "the sites have had no time to show a backup for what it is"
    );
    world
}

#[test]
fn a_finished_incident_from_a_backup_is_not_sent_to_alertmanager_while_its_rule_is_uncertain() {
    let mut world = started_cold_in_an_incident();
    world.publish_as(alert_id("plain", 0), "unknown");
    world.annotate();
    world.paging.feed().replica(0).trust_notes();
    assert_eq!(world.tell_alertmanager(60_000), [false; 0]);
    world.settle();
    world.fail_over_in_doubt("plain");
    assert_eq!(world.tell_alertmanager(60_000), [false; 0]);
    world.restate();
    world.catch_up();
    assert_eq!(world.tell_alertmanager(0), [true], "it is found to go on");
}

#[test]
fn an_open_page_is_sent_again_if_nothing_shows_the_store_to_be_a_backup() {
    let mut world = started_cold_in_an_incident();
    world.paging.feed().replica(0).trust_notes();
    assert_eq!(world.tell_alertmanager(0), [true]);
}

/// So many keys have been paged that a new leader saves no checkpoint for a while.
fn with_a_large_checkpoint() -> World {
    let mut world = World::new(Bounds::default());
    world.turn("keyed", 0..300);
    world.settle();
    world.land(world.checkpoint());
    world
}

fn restate_first_key(world: &mut World) {
    world.publish_as(alert_id("keyed", 0), "firing");
    world.settle();
}

/// Whether each of its pages fired, at a receiver that drops any `id` which it has ever seen.
fn news_of_first_key(world: &World) -> Vec<bool> {
    let mut ids = std::collections::HashSet::new();
    let alerts = world.heard.iter().map(|page| &page.alert).filter(|it| &it.group["key"] == "0");
    alerts.filter(|it| ids.insert(it.page_id())).map(|it| it.is_firing()).collect()
}

fn end_and_reopen_first_key(world: &mut World) {
    (0..2).for_each(|_| world.turn("keyed", 0..1));
    world.settle();
}

#[test]
fn coordinators_that_restart_one_by_one_page_no_incident_again_and_still_page_the_next() {
    let mut world = with_a_large_checkpoint();
    for _ in 0..3 {
        world.fail_over_to_a_newcomer();
        world.save_recent();
    }
    restate_first_key(&mut world);
    assert_eq!(world.heard.len(), 300);
    end_and_reopen_first_key(&mut world);
    assert_eq!(news_of_first_key(&world), [true, false, true]);
}

#[test]
fn a_page_keeps_its_id_when_the_notes_are_lost_under_running_coordinators() {
    let mut world = with_a_large_checkpoint();
    restate_first_key(&mut world);
    world.restore(Default::default());
    world.settle();
    assert_eq!(news_of_first_key(&world), [true]);
    end_and_reopen_first_key(&mut world);
    assert_eq!(news_of_first_key(&world), [true, false, true]);
}

#[test]
fn after_a_cold_start_a_page_is_repeated_once_under_its_own_id_although_the_first_leader_is_lost() {
    let mut world = with_a_large_checkpoint();
    world.stop_for_long();
    world.save_recent();
    world.fail_over();
    (0..2).for_each(|_| restate_first_key(&mut world));
    assert_eq!((world.heard.len(), news_of_first_key(&world)), (301, vec![true]));
}

/// See journal/bugs/lost-store-strands-webhook-pages.md.
#[test]
#[should_panic(expected = "its page stays open")]
fn a_page_whose_store_is_lost_is_resolved_at_a_webhook_with_no_alertmanager() {
    let mut world = World::new(Bounds::default());
    world.commit("plain", 0);
    world.settle();
    world.commit("plain", 0);
    world.start_cold(Default::default(), true);
    world.settle();
    assert!(world.heard_of("plain") != [true], "its page stays open");
}

/// See journal/bugs/backup-repeats-a-resolution.md.
#[test]
#[should_panic(expected = "the backup's pages come again")]
fn the_pages_that_wait_in_a_backup_come_once() {
    let mut world = World::new(Bounds::default());
    (0..2).for_each(|_| world.turn("plain", 0..1));
    world.land(world.checkpoint());
    let backup = world.store.clone();
    world.settle();
    world.start_cold(backup, true);
    world.settle();
    assert!(world.heard_of("plain").len() <= 2, "the backup's pages come again");
}

/// See journal/bugs/pages-are-late-in-a-flood.md.
#[test]
#[should_panic(expected = "it waits for the flood's checkpoint")]
fn another_rule_pages_after_a_restore_before_a_flood_has_been_saved_again() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 0..2500);
    world.catch_up();
    world.land(world.checkpoint());
    world.restore(world.store.clone());
    world.turn("plain", 0..1);
    world.recent().into_iter().for_each(|it| world.land(it));
    assert!(world.deliver(|_| Answer::Takes), "it waits for the flood's checkpoint");
}

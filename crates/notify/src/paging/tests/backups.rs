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

//! Resolutions that wait in a store which may be a backup, or may not.

use super::world::{Answer, World};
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
    world.resume_after_outage();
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

/// A known issue: see journal/bug-restore-pages-alertmanager-for-old-incident.md.
#[test]
#[should_panic(expected = "a finished incident is sent as firing")]
fn a_finished_incident_from_a_backup_is_not_sent_to_alertmanager_while_its_rule_is_uncertain() {
    let mut world = World::new(Bounds::default());
    world.turn("plain", 0..1);
    world.settle();
    let backup = world.store.clone();
    world.turn("plain", 0..1);
    world.settle();
    world.now_ms += 60_000;
    world.start_cold(backup, false);
    world.doubt("plain");
    let sent = world.paging.snapshot(|_| true).alerts;
    assert!(!sent.iter().any(|alert| alert.is_firing()), "a finished incident is sent as firing");
}

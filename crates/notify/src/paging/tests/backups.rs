//! Resolutions that wait in a store which may be a backup, or may not.

use super::world::{Answer, Store, World};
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

/// A backup from then, once the webhook has come back and a minute has passed.
fn with_an_old_backup(rule: &str) -> (World, Store) {
    let mut world = with_a_resolution_waiting(rule);
    let backup = world.store.clone();
    world.settle();
    world.heard.clear();
    world.now_ms += 60_000;
    (world, backup)
}

fn stay_uncertain(world: &mut World, rule: &str) {
    for _ in 0..3 {
        world.now_ms += 60_000;
        world.settle();
        world.fail_over_in_doubt(rule);
    }
    world.settle();
}

#[test]
fn a_resolution_from_a_backup_waits_for_as_long_as_its_rule_is_uncertain() {
    for (rule, fires) in [("plain", false), ("plain", true), ("keyed", false), ("keyed", true)] {
        let (mut world, backup) = with_an_old_backup(rule);
        world.start_cold(backup, false);
        world.doubt(rule);
        stay_uncertain(&mut world, rule);
        assert_eq!(world.heard_of(rule), [false; 0], "it resolved while its rule was UNCERTAIN");

        if fires {
            world.turn(rule, 0..1)
        } else {
            world.restate()
        }
        world.settle();
        world.fail_over();
        world.settle();
        assert_eq!(world.heard_of(rule).first(), Some(&fires));
        assert!(!world.heard_of(rule)[1..].contains(&false));
    }
}

#[test]
fn a_withheld_resolution_holds_up_no_other_key_and_is_not_lost_behind_it() {
    let mut world = World::new(Bounds::default());
    (0..2).for_each(|_| world.turn("keyed", 0..1));
    world.land(world.checkpoint());
    world.now_ms += 60_000;
    world.start_cold(world.store.clone(), false);
    world.commit("keyed", 1);
    world.doubt("keyed");
    world.settle();
    assert_eq!(world.heard.iter().map(describe).collect::<Vec<_>>(), ["+keyed 0", "+keyed 1"]);
    stay_uncertain(&mut world, "keyed");
    assert_eq!(world.wrong().len(), 1);

    world.restate();
    world.settle();
    world.assert_right();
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
    world.has_sites = true;
    world.now_ms += 60_000;
    world.start_cold(world.store.clone(), false);
    world.turn("plain", 0..1);
    world.settle();
    assert_eq!(world.heard_of("plain"), [false, true], "the end of the first incident was never paged");
}

#[test]
fn a_resolution_from_a_backup_of_seconds_ago_waits_while_its_rule_is_uncertain() {
    let mut world = with_a_resolution_waiting("plain");
    world.has_sites = true;
    let backup = world.store.clone();
    world.settle();
    world.turn("plain", 0..1);
    world.settle();
    world.heard.clear();
    world.start_cold(backup, false);
    world.doubt("plain");
    world.settle();
    assert_eq!(world.heard_of("plain"), [false; 0], "it resolved while its rule was UNCERTAIN");
}

#[test]
fn a_backup_is_doubted_by_a_second_leader_too() {
    for has_sites in [false, true] {
        let mut world = with_a_resolution_waiting("plain");
        world.turn("other", 0..1);
        world.run(3000, |_| DOWN);
        let backup = world.store.clone();
        world.settle();
        world.turn("plain", 0..1);
        world.settle();
        world.heard.clear();
        (world.now_ms, world.has_sites) = (world.now_ms + 60_000, has_sites);

        // The first leader records a delivery, and is lost before it has saved a checkpoint.
        world.start_cold(backup, false);
        assert!(world.deliver(|_| Answer::Takes));
        world.land(world.progress());
        world.fail_over_in_doubt("plain");
        world.settle();
        assert_eq!(world.heard_of("plain"), [false; 0], "it resolved during its incident");
    }
}

#[test]
#[should_panic(expected = "the end of the first incident was never paged")]
fn a_long_stop_after_which_no_site_answers_loses_no_resolution_that_was_waiting() {
    let mut world = with_a_resolution_waiting("plain");
    world.now_ms += 60_000;
    world.start_cold(world.store.clone(), false);
    world.turn("plain", 0..1);
    world.settle();
    assert_eq!(world.heard_of("plain"), [false, true], "the end of the first incident was never paged");
}

#[test]
fn one_site_that_makes_up_a_bookmark_costs_no_resolution_at_a_restart() {
    let mut world = with_a_resolution_waiting("plain");
    (world.has_sites, world.lie) = (true, Some(Bookmark { term: Term(99), at_unix_ms: 0 }));
    world.start_cold(world.store.clone(), false);
    world.turn("plain", 0..1);
    world.settle();
    assert_eq!(world.heard_of("plain"), [false, true]);
}

#[test]
#[should_panic(expected = "the end of the first incident was never paged")]
fn one_site_that_makes_up_a_bookmark_costs_no_resolution_after_a_long_stop() {
    let mut world = with_a_resolution_waiting("plain");
    (world.has_sites, world.lie) = (true, Some(Bookmark { term: Term(99), at_unix_ms: 0 }));
    world.now_ms += 60_000;
    world.start_cold(world.store.clone(), false);
    world.turn("plain", 0..1);
    world.settle();
    assert_eq!(world.heard_of("plain"), [false, true], "the end of the first incident was never paged");
}

#[test]
fn a_resolution_that_was_dropped_does_not_pass_for_delivered_under_the_next_leader() {
    let mut world = World::new(Bounds { pages: 4, ..Bounds::default() });
    world.turn("keyed", 0..1);
    world.settle();
    world.turn("keyed", 0..1);
    world.land(world.checkpoint());
    world.stop_for_long();
    world.commit("keyed", 1);
    world.doubt("keyed");
    world.settle();

    // The key fires again, which drops its withheld resolution. The leader is lost before a checkpoint says so.
    world.turn("keyed", 0..1);
    world.land(world.progress());
    world.fail_over();
    world.turn("keyed", 0..1);
    (0..2).for_each(|_| world.turn("keyed", 10..40));
    world.settle();
    world.assert_right();
}

/// An alert resolves and fires again. The store is then put back, and whatever else `also` does.
fn restore_in_a_later_incident(also: impl FnOnce(&mut World, Option<Bookmark>)) {
    let mut world = with_a_resolution_waiting("plain");
    let (backup, bookmark) = (world.store.clone(), world.bookmark);
    world.settle();
    world.turn("plain", 0..1);
    world.settle();
    world.heard.clear();
    also(&mut world, bookmark);
    world.start_cold(backup, false);
    world.doubt("plain");
    world.settle();
    assert_eq!(world.heard_of("plain"), [false; 0], "it resolved during its incident");
}

#[test]
#[should_panic(expected = "resolved during its incident")]
fn a_backup_of_seconds_ago_resolves_no_later_incident_although_no_site_answers() {
    restore_in_a_later_incident(|_, _| {});
}

#[test]
#[should_panic(expected = "resolved during its incident")]
fn an_old_backup_resolves_no_later_incident_although_the_sites_disks_are_put_back_too() {
    restore_in_a_later_incident(|world, bookmark| {
        (world.now_ms, world.has_sites, world.bookmark) = (world.now_ms + 60_000, true, bookmark);
    });
}

/// A known issue: see journal/bug-restore-pages-alertmanager-for-old-incident.md.
#[test]
#[should_panic(expected = "a finished incident is sent as firing")]
fn a_finished_incident_from_a_backup_is_not_sent_to_alertmanager_while_its_rule_is_uncertain() {
    let mut world = World::new(Bounds::default());
    world.turn("plain", 0..1);
    world.settle();
    let (backup, bookmark) = (world.store.clone(), world.bookmark);
    world.turn("plain", 0..1);
    world.settle();
    assert!(world.bookmark > bookmark, "the sites can show that it is a backup");
    (world.now_ms, world.has_sites) = (world.now_ms + 60_000, true);
    world.start_cold(backup, false);
    world.doubt("plain");
    let sent = world.paging.snapshot(|_| true).alerts;
    assert!(!sent.iter().any(|alert| alert.is_firing()), "a finished incident is sent as firing");
}

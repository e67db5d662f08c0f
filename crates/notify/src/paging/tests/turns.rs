//! New incidents, the ends of open ones and a backlog take turns.

use super::world::{Answer, World};
use super::*;

/// The next pages that the webhook takes, once all are saved.
fn next_pages(world: &mut World, count: usize) -> Vec<String> {
    world.catch_up();
    world.land(world.checkpoint());
    world.save_progress();
    assert!((0..count).all(|_| world.deliver(|_| Answer::Takes)));
    world.heard[world.heard.len() - count..].iter().map(describe).collect()
}

#[test]
fn a_customer_that_changes_in_one_cut_with_a_flood_pages_and_resolves_before_it() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 0..1000);
    next_pages(&mut world, 300);
    world.commit_together("keyed", 1000..2000);
    (1000..2000).for_each(|key| world.weigh(key, if key == 1500 { 90 } else { 1 + key as i128 % 3 }));
    assert_eq!(next_pages(&mut world, 3), ["+keyed 1500", "+keyed 300", "+keyed 301"]);
    world.commit_together("keyed", 0..2000);
    world.weigh(1500, 90);
    assert_eq!(next_pages(&mut world, 1), ["-keyed 1500"]);
}

/// See journal/bugs/resolution-waits-behind-a-flood.md.
#[test]
#[should_panic(expected = "it waits for the flood")]
fn a_silent_customer_resolves_before_the_backlog_of_a_flood_that_is_forgotten_with_it() {
    let mut world = World::new(Bounds::default());
    (0..2).for_each(|_| world.commit_together("keyed", 0..1000));
    let pages = Vec::from_iter((0..9).flat_map(|_| next_pages(&mut world, 100)));
    let has = |page: &str| pages.iter().any(|it| it == page);
    assert!(has("+keyed 300"));
    assert!(has("-keyed 300"), "it waits for the flood");
}

#[test]
fn neither_new_incidents_nor_a_mass_recovery_nor_a_storm_keep_the_others_from_a_webhook() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 0..1000);
    next_pages(&mut world, 300);
    world.commit_together("keyed", 0..300);
    world.turn("keyed", 1000..1010);
    let turns = ["+keyed 1009", "-keyed 0", "+keyed 300", "+keyed 1008", "-keyed 1", "+keyed 301"];
    assert_eq!(next_pages(&mut world, 6), turns);
}

/// Alertmanager takes one request, a second after the last. Gives what that says of the first key.
fn request(world: &mut World) -> Option<bool> {
    world.now_ms += 1000;
    let feed = world.paging.feed();
    let alerts = feed.next(0, world.now_ms).unwrap();
    feed.note_answer(0, world.now_ms, &alerts, true);
    world.land(world.hearing());
    alerts.iter().find(|it| &it.group["key"] == "0").map(|it| it.is_firing())
}

#[test]
fn an_incident_resolves_at_alertmanager_while_an_earlier_storm_is_still_being_sent_and_no_leader_pages_it_again()
 {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 1..5000);
    world.turn("keyed", 0..1);
    assert_eq!(request(&mut world), Some(true));
    world.turn("keyed", 0..1);
    assert!((0..2).any(|_| request(&mut world) == Some(false)), "its end waits for the storm");
    world.fail_over();
    assert!((0..20).all(|_| request(&mut world) != Some(true)));
}

#[test]
fn a_new_incident_waits_at_alertmanager_for_no_storm_that_began_just_after_it() {
    for fails_over in [false, true] {
        let mut world = World::new(Bounds::default());
        world.commit("keyed", 0);
        world.commit_together("keyed", 1..3000);
        world.catch_up();
        if fails_over {
            world.land(world.checkpoint());
            world.fail_over();
        }
        assert_eq!(request(&mut world), Some(true));
        (0..3).for_each(|_| _ = world.tell_alertmanager(3000));
        world.commit("keyed", 0);
        world.commit_together("keyed", 1..3000);
        world.catch_up();
        assert_eq!(request(&mut world), Some(false));
    }
}

#[test]
fn a_new_leader_tells_alertmanager_what_is_new_before_most_of_what_it_has_heard() {
    let mut world = World::new(Bounds::default());
    world.commit_together("other", 1..3000);
    world.commit_together("keyed", 400..3000);
    world.catch_up();
    world.tell_alertmanager(0);
    world.commit_together("keyed", 0..300);
    world.fail_over();
    let alerts = world.paging.feed().next(0, world.now_ms).unwrap();
    let is_new = |it: &&Arc<Alert>| it.rule() == "keyed" && it.group["key"].parse::<u32>().unwrap() < 400;
    assert_eq!((alerts.iter().filter(is_new).count(), alerts.len()), (300, 500));
}

#[test]
fn a_new_incident_keeps_its_turn_at_a_webhook_however_many_come_after_it() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 1000..3000);
    world.turn("keyed", 0..300);
    let pages = Vec::from_iter((0..6).flat_map(|_| next_pages(&mut world, 100)));
    assert!(pages.iter().any(|it| it == "+keyed 0"), "it waits for the storm");
}

/// What the webhook takes while only the small notes are saved.
fn pages_without_a_checkpoint(world: &mut World) -> Vec<String> {
    let before = world.heard.len();
    world.catch_up();
    world.save_recent();
    for _ in 0..20 {
        world.save_progress();
        world.deliver(|_| Answer::Takes);
    }
    world.heard[before..].iter().map(describe).collect()
}

#[test]
fn a_keys_second_incident_in_a_storm_waits_for_no_checkpoint() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 1..1500);
    (0..3).for_each(|_| world.turn("keyed", 0..1));
    assert_eq!(pages_without_a_checkpoint(&mut world), ["+keyed 0", "-keyed 0", "+keyed 0"]);
    world.fail_over();
    world.settle();
    assert_eq!(world.heard.len(), 1502, "a page was lost or repeated");
}

#[test]
fn a_new_incident_waits_for_no_checkpoint_although_other_keys_pages_were_given_up() {
    let mut world = World::new(Bounds { pages: 2000, ..Bounds::default() });
    for _ in 0..2 {
        world.land(world.checkpoint());
        world.commit_together("keyed", 1..1500);
        world.catch_up();
    }
    world.turn("keyed", 0..2);
    assert_eq!(pages_without_a_checkpoint(&mut world), ["+keyed 0"]);
    world.fail_over();
    world.settle();
    world.assert_right();
}

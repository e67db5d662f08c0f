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

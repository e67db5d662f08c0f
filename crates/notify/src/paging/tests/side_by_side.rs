//! Several groups' pages on their way to a webhook at once.

use super::world::{Answer, World};
use super::*;

fn save(world: &mut World, room: Room) {
    world.room = room;
    world.catch_up();
    world.land(world.checkpoint());
}

fn deliver_all(world: &mut World) -> Vec<String> {
    let before = world.heard.len();
    while world.deliver(|_| Answer::Takes) {
        world.save_progress();
    }
    world.heard[before..].iter().map(describe).collect()
}

#[test]
fn the_groups_of_a_storm_are_paged_side_by_side() {
    let mut world = World::new(Bounds::default());
    // Each resolution has an epoch of its own.
    for expected in ["+keyed 1", "-keyed 1"] {
        world.commit_together("keyed", 0..200);
        save(&mut world, Room::SideBySide);
        world.begin_to_deliver();
        assert_eq!(deliver_all(&mut world).first().expect("they leave one at a time"), expected);
        assert_eq!(world.paging.backlog(RECEIVER).1, 0, "an open request counts as failed");
        world.answer_open(0, |_| Answer::Takes);
        world.settle();
        world.save_progress();
    }
    assert_eq!(world.heard.len(), 400);
}

#[test]
fn a_new_page_waits_only_for_the_open_requests_of_a_storm_and_keeps_its_own_epoch() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 0..200);
    save(&mut world, Room::SideBySide);
    (0..3).for_each(|_| world.begin_to_deliver());
    world.commit("plain", 0);
    save(&mut world, Room::SideBySide);
    for _ in 0..5 {
        world.answer_open(0, |_| Answer::Takes);
        world.begin_to_deliver();
    }
    let plain = world.heard.iter().find(|it| it.alert.rule() == "plain").expect("it waits for the storm");
    assert_eq!(plain.epoch, world.stored().epoch);
}

#[test]
fn a_page_on_which_the_receiver_hangs_holds_up_no_other_group_of_its_rule_at_any_try() {
    let mut world = World::new(Bounds::default());
    (0..2).for_each(|_| world.commit("keyed", 0));
    save(&mut world, Room::OtherGroup);
    for key in 1..4 {
        world.begin_to_deliver();
        world.now_ms += SLOW_MS;
        world.commit("keyed", key);
        save(&mut world, Room::OtherGroup);
        assert_eq!(deliver_all(&mut world), [format!("+keyed {key}")]);
        assert!(world.answer_open(0, |_| Answer::Fails(Outcome::TimedOut)));
        world.now_ms += 60_000;
    }
    assert_eq!(deliver_all(&mut world), ["+keyed 0", "-keyed 0"]);
}

#[test]
fn a_receiver_that_fails_all_open_requests_gets_no_more_at_once() {
    for failure in [Outcome::Unavailable, Outcome::Refused(500), Outcome::TimedOut] {
        let mut world = World::new(Bounds::default());
        world.commit_together("keyed", 0..200);
        save(&mut world, Room::SideBySide);
        (0..6).for_each(|_| world.begin_to_deliver());
        while world.answer_open(0, |_| Answer::Fails(failure)) {
            world.begin_to_deliver();
        }
        assert_eq!(world.paging.backlog(RECEIVER), (200, 6), "after {failure:?}");
    }
}

#[test]
fn every_rule_has_its_turn_as_soon_as_a_receiver_is_back() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 0..200);
    world.run(1000, |_| Answer::Fails(Outcome::Unavailable));
    world.commit("plain", 0);
    world.run(30_000, |_| Answer::Fails(Outcome::Unavailable));
    while !world.deliver(|_| Answer::Takes) {
        world.now_ms += 1;
    }
    world.deliver(|_| Answer::Takes);
    assert_eq!((world.heard_of("plain").len(), world.heard_of("keyed").len()), (1, 1));
}

#[test]
fn a_page_whose_try_left_while_the_receiver_hung_on_all_is_tried_again_as_soon_as_that_is_given_up() {
    let mut world = World::new(Bounds::default());
    world.commit("plain", 0);
    save(&mut world, Room::OtherRule);
    assert!(world.deliver(|_| Answer::Fails(Outcome::TimedOut)));
    world.now_ms += 2000;
    world.begin_to_deliver();
    world.commit("keyed", 0);
    save(&mut world, Room::OtherRule);
    assert_eq!(deliver_all(&mut world), ["+keyed 0"]);
    world.now_ms += 5000;
    assert!(world.answer_open(0, |_| Answer::Fails(Outcome::TimedOut)));
    assert_eq!(deliver_all(&mut world), ["+plain"]);
}

//! A receiver that drops repeats by its last 1,000 ids.

use std::collections::HashMap;

use super::random::Dice;
use super::world::{Answer, World};
use super::*;

/// How many pages such a receiver takes. It must take none twice.
#[track_caller]
fn taken(world: &World) -> usize {
    let mut places = HashMap::new();
    for page in &world.heard {
        let count = places.len();
        let place = *places.entry(page.alert.page_id()).or_insert(count);
        assert!(count - place <= 1000, "{} came again after {} ids", describe(page), count - place);
    }
    places.len()
}

fn deliver(world: &mut World, most: usize) {
    let _ = (0..most).all(|_| world.deliver(|_| Answer::Takes));
}

#[test]
fn new_incidents_go_past_the_repeats_of_a_storm_and_push_out_none_of_their_ids() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 0..1050);
    world.catch_up();
    world.land(world.checkpoint());
    deliver(&mut world, usize::MAX);
    world.fail_over();
    for key in 2000..2400 {
        world.turn("keyed", key..key + 1);
        world.save_recent();
        deliver(&mut world, 2);
        assert_eq!(describe(&world.heard[world.heard.len() - 2]), format!("+keyed {key}"));
        world.save_progress();
    }
    world.settle();
    assert_eq!((taken(&world), world.heard.len()), (1450, 1950));
}

#[test]
fn a_page_that_went_past_a_storm_is_repeated_in_time_although_newer_ones_take_its_place() {
    let mut world = World::new(Bounds::default());
    world.batch = 500;
    world.commit_together("keyed", 1..3000);
    world.turn("keyed", 0..1);
    world.land(world.checkpoint());
    deliver(&mut world, 1);
    assert_eq!(describe(&world.heard[0]), "+keyed 0");
    (3000..3300).for_each(|key| world.commit("keyed", key));
    world.fail_over();
    world.settle();
    assert_eq!(taken(&world), 3300);
}

#[test]
fn repeats_that_the_receiver_never_takes_hold_up_no_other_rule() {
    for failure in [Outcome::Unavailable, Outcome::TimedOut, Outcome::Refused(400)] {
        let mut world = World::new(Bounds::default());
        world.commit_together("keyed", 0..900);
        world.catch_up();
        world.land(world.checkpoint());
        world.fail_over();
        world.commit_together("other", 0..1000);
        world.run(5000, |alert| if alert.rule() == "keyed" { Answer::Fails(failure) } else { Answer::Takes });
        assert_eq!(taken(&world), 1000, "behind {failure:?}");
    }
}

#[test]
fn no_page_is_taken_twice_whatever_the_storms_takeovers_and_lost_notes() {
    for seed in 0..std::env::var("PAGER_SEEDS").map_or(4, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let (mut dice, mut world, mut note) = (Dice(seed, 0), World::new(Bounds::default()), None);
        (world.plans_at_once, world.batch) = (false, [1, 500][dice.below(2)]);
        for step in 0..100 {
            let (rule, key) = (["keyed", "other"][dice.below(2)], dice.below(3000));
            match if step % 40 < 2 { 0 } else { 1 + dice.below(19) } {
                0 => world.commit_together(rule, key..key + 1200),
                1..3 => (key..key + dice.below(150)).for_each(|key| world.commit(rule, key)),
                3..5 if world.has_every_rule() => world.land(world.checkpoint()),
                3..6 => world.join(),
                6..8 => world.recent().into_iter().for_each(|it| world.land(it)),
                8..14 => match note.take() {
                    Some(note) => world.land(note),
                    None => note = world.paging.plan(RECEIVER).then(|| world.progress()),
                },
                14..18 => deliver(&mut world, dice.below(900)),
                _ => {
                    note.take().filter(|_| dice.below(2) == 0).into_iter().for_each(|it| world.land(it));
                    world.begin_to_fail_over();
                }
            }
            world.step();
        }
        note.into_iter().for_each(|it| world.land(it));
        world.join();
        world.batch = 500;
        world.settle();
        world.assert_right();
        assert_eq!(taken(&world), 2 * world.incidents.len() - world.going_on().len());
    }
}

/// A new leader that has yet to load the storm sends one request.
fn page_another_rule_in_a_takeover(world: &mut World) {
    world.begin_to_fail_over();
    world.commit("plain", 0);
    world.step();
    world.save_recent();
    world.save_progress();
    deliver(world, 1);
}

fn save_a_storm(world: &mut World, keys: std::ops::Range<usize>) {
    world.commit_together("keyed", keys);
    world.catch_up();
    world.land(world.checkpoint());
}

#[test]
fn a_storm_that_begins_just_before_a_takeover_leaves_room_for_another_rules_page() {
    for notes in 0..3 {
        let mut world = World::new(Bounds::default());
        world.plans_at_once = false;
        save_a_storm(&mut world, 0..2500);
        (0..notes).for_each(|_| world.save_progress());
        page_another_rule_in_a_takeover(&mut world);
        assert_eq!(world.heard_of("plain"), [true], "after {notes} notes of progress");
    }
}

#[test]
fn a_storm_that_is_still_growing_leaves_room_for_another_rules_page_through_takeovers_in_a_row() {
    for (notes, takeovers) in itertools::iproduct!(1..3, [0, 3]) {
        let mut world = World::new(Bounds::default());
        world.plans_at_once = false;
        save_a_storm(&mut world, 0..1500);
        (0..notes).for_each(|_| world.save_progress());
        save_a_storm(&mut world, 1500..2500);
        for first in (2500..).step_by(200).take(takeovers) {
            world.fail_over();
            world.save_progress();
            save_a_storm(&mut world, first..first + 200);
            world.save_progress();
        }
        page_another_rule_in_a_takeover(&mut world);
        assert_eq!(world.heard_of("plain"), [true], "after {notes} notes and {takeovers} takeovers");
    }
}

/// See journal/bugs/repeats-past-a-thousand-ids.md.
#[test]
#[should_panic(expected = "+plain came again after 1201 ids")]
fn a_page_whose_answer_is_lost_comes_again_within_a_thousand_ids() {
    let mut world = World::new(Bounds::default());
    world.commit("plain", 0);
    world.catch_up();
    world.land(world.checkpoint());
    assert!(world.deliver(|_| Answer::TakesSlowly));
    world.commit_together("keyed", 0..1200);
    // The receiver works through the storm, and fails that page meanwhile.
    let failure = Answer::Fails(Outcome::TimedOut);
    world.run(5000, |alert| if alert.rule() == "plain" { failure } else { Answer::Takes });
    world.settle();
    taken(&world);
}

/// See journal/bugs/repeats-past-a-thousand-ids.md.
#[test]
#[should_panic(expected = "+plain came again after 1201 ids")]
fn a_cold_start_repeats_no_page_after_a_thousand_others() {
    let mut world = World::new(Bounds::default());
    world.turn("plain", 0..1);
    world.settle();
    world.commit_together("keyed", 0..1200);
    world.settle();
    world.stop_for_long();
    world.restate();
    world.settle();
    taken(&world);
}

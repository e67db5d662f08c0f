//! What goes into a request to Alertmanager, and what a rule can have held back.

use std::ops::Range;

use super::world::{STEP_MS, World};
use super::*;

/// A storm of the keyed rule, in seconds.
struct Storm(World, u64);

impl Storm {
    fn new(is_paced: bool) -> Self {
        let mut world = World::new();
        world.name_webhooks(&[]);
        world.relabel(if is_paced { "updates = 'every-minute'" } else { "" });
        world.fail_over(false);
        let began_ms = world.now_ms;
        Self(world, began_ms)
    }

    fn of(keys: Range<usize>) -> Self {
        let mut storm = Self::new(true);
        assert_eq!(storm.step(0, keys.clone()), keys.len());
        storm
    }

    /// Turns some keys at a second. Gives how many Alertmanager takes to be firing a moment later.
    fn step(&mut self, at_s: u64, keys: Range<usize>) -> usize {
        let Self(world, began_ms) = self;
        world.now_ms = *began_ms + at_s * 1000;
        world.turn("keyed", keys);
        for _ in 0..8 {
            world.run(STEP_MS);
            let (open, firing) = (world.open_in_alertmanager(), world.disk.stored.alerts.len());
            assert!(open > 0 || firing == 0 || world.on_call().is_empty(), "a false resolved");
        }
        world.open_in_alertmanager()
    }

    /// The seconds at which Alertmanager is told of something, if a key turns `every_s` from 3 s to 130 s.
    fn updates(mut self, every_s: usize, first_key: usize) -> Vec<usize> {
        let mut open = self.step(1, 0..0);
        let is_update = |at: &usize| {
            let turns = at.is_multiple_of(every_s) && (3..=130).contains(at);
            let now_open = self.step(*at as u64, first_key + at..first_key + at + usize::from(turns));
            std::mem::replace(&mut open, now_open) != now_open
        };
        (2..200).filter(is_update).collect()
    }

    fn next_request_has(&mut self, page: &str) -> bool {
        self.0.run(STEP_MS);
        self.0.posts.last().unwrap().iter().any(|alert| describe(alert) == page)
    }
}

#[test]
fn a_storm_leaves_room_in_the_next_request_for_a_new_incident_of_any_rule() {
    for rule in ["keyed", "other"] {
        let mut storm = Storm::new(false);
        storm.0.turn("keyed", 1..4000);
        storm.0.run(STEP_MS);
        storm.0.turn(rule, 0..1);
        assert!(storm.next_request_has(&format!("+{rule} 0")));
    }
}

#[test]
fn a_storm_that_never_stops_changing_leaves_room_to_repeat_the_other_alerts() {
    let mut storm = Storm::new(false);
    storm.0.turn("other", 0..1);
    for first in (1..10_000).step_by(1000) {
        storm.0.now_ms += 1000;
        storm.0.turn("keyed", first..first + 1000);
        assert!(storm.next_request_has("+other 0"));
    }
}

#[test]
fn no_alert_of_a_storm_goes_over_five_minutes_without_a_repeat() {
    let mut storm = Storm::of(0..2000);
    storm.0.posts.clear();
    storm.step(301, 0..0);
    assert_eq!(storm.0.posts.iter().flatten().map(|it| &it.labels).sorted().dedup().count(), 2000);
}

#[test]
fn a_storm_that_keeps_growing_or_ebbing_is_updated_once_a_minute_and_when_it_stops() {
    assert_eq!(Storm::of(0..600).updates(1, 600), [60, 120, 132]);
    assert_eq!(Storm::of(0..600).updates(5, 600), [7, 12, 17, 77, 137]);
    assert_eq!(Storm::of(0..600).updates(1, 0), [3, 63, 123, 145]);
}

#[test]
fn nothing_is_held_back_from_a_small_storm_or_after_a_lull() {
    let mut storm = Storm::of(0..10);
    assert_eq!([storm.step(5, 10..18), storm.step(6, 0..1), storm.step(7, 1..2)], [18, 17, 16]);
    assert_eq!(Storm::of(0..600).step(15, 600..601), 601);
}

#[test]
fn what_is_held_back_is_sent_before_the_last_open_group_resolves() {
    let mut storm = Storm::of(0..7);
    assert_eq!([storm.step(9, 0..1), storm.step(10, 7..1007)], [6, 6]);
    assert_eq!(storm.step(11, 1..7), 1000);
}

#[test]
fn nothing_is_held_back_from_a_rule_that_has_not_asked() {
    let mut storm = Storm::of(0..600);
    assert_eq!(storm.step(5, 600..601), 600);
    storm.0.relabel("");
    assert_eq!(storm.step(6, 601..602), 602);
}

#[test]
fn a_group_that_relapses_while_its_recovery_is_held_back_is_never_without_a_page() {
    let mut storm = Storm::of(0..600);
    assert_eq!([storm.step(20, 0..1), storm.step(21, 1..2)], [599, 599]);
    assert_eq!([storm.step(22, 1..2), storm.step(100, 0..0)], [599, 599]);
    assert_eq!(storm.step(103, 1..2), 598);
}

#[test]
fn an_incident_that_ends_while_it_is_held_back_is_not_held_back_twice() {
    let mut storm = Storm::of(0..600);
    // Groups fire and recover all the time, so each update waits its whole minute.
    for (at_s, key) in (1..=76).zip(0..) {
        storm.0.turn("keyed", key..key + 1);
        storm.step(at_s, if [10, 16].contains(&at_s) { 9999..10_000 } else { 600 + key..601 + key });
    }
    let posted =
        storm.0.posts.iter().flatten().map(|it| describe(it)).filter(|it| it.ends_with("9999")).dedup();
    assert_eq!(posted.collect_vec(), ["+keyed 9999", "-keyed 9999"], "it is open a minute after its end");
}

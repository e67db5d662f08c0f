//! What goes into a request to Alertmanager, and what a rule can have held back.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use super::*;
use crate::Labels;

/// One rule's alerts, and those that its Alertmanager takes to be firing.
struct Storm {
    feed: Feed,
    is_paced: bool,
    firing: HashMap<usize, Arc<Alert>>,
    open: HashSet<Labels>,
}

fn firing(rule: &str, key: usize, at_s: u64, is_paced: bool) -> Arc<Alert> {
    let labels = [("rule", rule), ("key", &key.to_string()), ("incident", &at_s.to_string())];
    let labels = labels.into_iter().chain(is_paced.then_some(("updates", "every-minute")));
    let labels = labels.into_iter().collect();
    let group = [("key".into(), key.to_string())].into();
    Arc::new(Alert { group, ..Alert::new(Kind::Crossing, labels, at_s * 1000, Evidence::default()) })
}

impl Storm {
    fn new(is_paced: bool) -> Self {
        Self {
            feed: Feed::new(1, Heard::default(), 0),
            is_paced,
            firing: HashMap::new(),
            open: HashSet::new(),
        }
    }

    fn of(keys: Range<usize>) -> Self {
        let mut storm = Self::new(true);
        assert_eq!(storm.step(0, keys.clone(), 0..0), keys.len());
        storm
    }

    fn fire(&mut self, rule: &str, keys: Range<usize>, at_s: u64) {
        for key in keys {
            self.firing.insert(key, firing(rule, key, at_s, self.is_paced));
            self.feed.push(&self.firing[&key], false, &Bounds::default());
        }
    }

    fn request(&mut self, at_s: u64) -> Option<Vec<Arc<Alert>>> {
        self.feed.next(0, at_s * 1000).inspect(|request| self.feed.note_answer(0, at_s * 1000, request, true))
    }

    /// Fires some keys and resolves others. Gives how many Alertmanager then takes to be firing.
    fn step(&mut self, at_s: u64, fire: Range<usize>, resolve: Range<usize>) -> usize {
        self.fire("r", fire, at_s);
        for key in resolve {
            let resolved = self.firing.remove(&key).unwrap().resolved(0, Evidence::default());
            self.feed.push(&Arc::new(resolved), true, &Bounds::default());
        }
        while let Some(request) = self.request(at_s) {
            for alert in request {
                if alert.is_firing() {
                    self.open.insert(alert.labels.clone())
                } else {
                    self.open.remove(&alert.labels)
                };
            }
            assert!(!self.open.is_empty() || self.firing.is_empty(), "a false resolved");
        }
        self.open.len()
    }

    /// The seconds at which Alertmanager is told of something, if this change is made `every_s` for 130 s.
    fn updates(mut self, every_s: usize, change: impl Fn(usize) -> [Range<usize>; 2]) -> Vec<u64> {
        let mut open = self.step(0, 0..0, 0..0);
        let is_update = |at_s: &u64| {
            let at = usize::try_from(*at_s).unwrap();
            let [fire, resolve] = if at % every_s == 0 && at <= 130 { change(at) } else { [0..0, 0..0] };
            let now_open = self.step(*at_s, fire, resolve);
            std::mem::replace(&mut open, now_open) != now_open
        };
        (1..200).filter(is_update).collect()
    }
}

#[test]
fn a_storm_leaves_room_in_the_next_request_for_a_new_incident_of_any_rule() {
    for rule in ["flooded", "other"] {
        let mut storm = Storm::new(false);
        storm.fire("flooded", 1..2000, 0);
        storm.request(0);
        storm.fire(rule, 0..1, 1);
        assert!(storm.request(1).unwrap().contains(&storm.firing[&0]));
    }
}

#[test]
fn a_storm_that_never_stops_changing_leaves_room_to_repeat_the_other_alerts() {
    let mut storm = Storm::new(false);
    storm.fire("other", 0..1, 0);
    for (at_s, first) in (0..10).zip((1..).step_by(1000)) {
        storm.fire("storm", first..first + 1000, at_s);
        assert!(storm.request(at_s).unwrap().contains(&storm.firing[&0]));
    }
}

#[test]
fn no_alert_of_a_storm_goes_over_five_minutes_without_a_repeat() {
    let mut storm = Storm::of(0..2000);
    assert_eq!(std::iter::from_fn(|| storm.request(301)).flatten().count(), 2000);
}

#[test]
fn a_storm_that_keeps_growing_or_ebbing_is_updated_once_a_minute_and_when_it_stops() {
    let join = |at| [600 + at..601 + at, 0..0];
    assert_eq!(Storm::of(0..600).updates(1, join), [1, 61, 121, 132]);
    assert_eq!(Storm::of(0..600).updates(5, join), [7, 12, 17, 77, 137]);
    assert_eq!(Storm::of(0..600).updates(1, |at| [0..0, at..at + 1]), [1, 61, 121, 145]);
}

#[test]
fn nothing_is_held_back_from_a_small_storm_or_after_a_lull() {
    let mut storm = Storm::of(0..10);
    assert_eq!(
        [storm.step(5, 10..18, 0..0), storm.step(6, 0..0, 0..1), storm.step(7, 0..0, 1..2)],
        [18, 17, 16]
    );
    assert_eq!(Storm::of(0..600).step(15, 600..601, 0..0), 601);
}

#[test]
fn what_is_held_back_is_sent_before_the_last_open_group_resolves() {
    let mut storm = Storm::of(0..7);
    assert_eq!([storm.step(9, 0..0, 0..1), storm.step(10, 7..1007, 0..0)], [6, 6]);
    assert_eq!(storm.step(11, 1007..1008, 1..7), 1001);
}

#[test]
fn nothing_is_held_back_from_a_rule_that_has_not_asked() {
    let mut storm = Storm::of(0..600);
    assert_eq!(storm.step(5, 600..601, 0..0), 600);
    storm.is_paced = false;
    assert_eq!(storm.step(6, 601..602, 0..0), 602);
}

#[test]
fn a_group_that_relapses_while_its_recovery_is_held_back_is_never_without_a_page() {
    let mut storm = Storm::of(0..600);
    assert_eq!([storm.step(20, 0..0, 0..1), storm.step(21, 0..0, 1..2)], [599, 599]);
    assert_eq!([storm.step(22, 1..2, 0..0), storm.step(100, 0..0, 0..0)], [599, 599]);
    assert_eq!(storm.step(101, 0..0, 1..2), 598);
}

#[test]
fn an_incident_that_ends_while_it_is_held_back_is_not_held_back_twice() {
    let (mut storm, bounds) = (Storm::of(0..600), Bounds::default());
    let short = Alert {
        incident: Some(Incident { id: Epoch(1), ..Incident::opening_at(Tick(0)) }),
        ..Alert::clone(&firing("r", 9999, 10, true))
    };
    let mut was_shown = false;
    // Groups fire and recover all the time, so each update waits its whole minute.
    for (at_s, key) in (1..=76).zip(0..) {
        match at_s {
            10 => storm.feed.push(&Arc::new(short.clone()), false, &bounds),
            16 => storm.feed.push(&Arc::new(short.resolved(16_000, Evidence::default())), true, &bounds),
            _ => {}
        }
        storm.step(at_s, 600 + key..601 + key, key..key + 1);
        was_shown |= storm.open.contains(&short.labels);
        let heard = storm.feed.heard(Epoch(was_shown.into()), [].into_iter()).unwrap();
        storm.feed.note_saved(heard);
    }
    assert!(was_shown && !storm.open.contains(&short.labels), "it is open a minute after its end");
}

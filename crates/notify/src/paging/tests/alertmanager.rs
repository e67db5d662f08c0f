//! A model of Alertmanager that checks each alert against what really happened, and the leader's loops that inform it,
//! one step at a time.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use serde_json::Value;

use super::world::{World, alert_id};
use super::*;
use crate::alertmanager::{Comparison, Held, body};
use crate::links::Links;
use crate::storm::Storms;

/// An incident's alert and start.
type Known = (AlertId, u64);

#[derive(Default)]
pub struct Alertmanager {
    /// Each alert as it was last posted, and its end.
    kept: BTreeMap<Known, (Value, u64)>,
    /// The incidents that it has been told fire, and those that it has been told are over.
    pub fired: BTreeSet<Known>,
    ended: BTreeSet<Known>,
    /// Whether a finished incident may be sent as firing, as by a leader that had been replaced.
    pub allows_repeats: bool,
    informer: Informer,
}

/// What one leader knows of it.
#[derive(Default)]
struct Informer {
    takeovers: u64,
    request: Option<Vec<Arc<Alert>>>,
    listing: Option<(u64, Vec<Held>)>,
    comparison: Comparison,
}

fn unix_ms(time: &Value) -> u64 {
    let time = humantime::parse_rfc3339(time.as_str().unwrap()).unwrap();
    time.duration_since(UNIX_EPOCH).unwrap().as_millis().try_into().unwrap()
}

impl Alertmanager {
    /// It keeps nothing on disk.
    pub fn restart(&mut self) {
        self.kept.clear();
    }

    fn post(&mut self, world: &World, alerts: &[Arc<Alert>], forgotten: &[Held]) {
        let links = Links { coordinators: vec!["http://leader".into()], alertmanager: None };
        let body = body(alerts, forgotten, &Storms::default(), &links, "ours", world.now_ms);
        let body: serde_json::Value = serde_json::from_slice(&body).unwrap();
        for alert in body.as_array().unwrap() {
            let Some(rule) = alert["labels"]["rule"].as_str() else { continue };
            let id = AlertId {
                rule: rule.into(),
                group: alert["labels"]["key"].as_str().map(key).unwrap_or_default(),
            };
            let (start_ms, end_ms) = (unix_ms(&alert["startsAt"]), unix_ms(&alert["endsAt"]));
            assert!(start_ms <= end_ms, "{id} is refused");
            let incident = (id.clone(), start_ms);
            if end_ms > world.now_ms {
                assert!(
                    self.allows_repeats || !self.ended.contains(&incident),
                    "{incident:?} fired again after its end"
                );
                self.fired.insert(incident.clone());
            } else {
                assert_ne!(world.firing_since(&id), Some(start_ms), "{id} resolved during its incident");
                self.ended.insert(incident.clone());
            }
            self.kept.retain(|_, (kept, _)| kept["labels"] != alert["labels"]);
            self.kept.insert(incident, (alert.clone(), end_ms));
        }
    }

    /// Call it after each step of the world. A leader that has been replaced may still get its last request through.
    pub fn follow(&mut self, world: &mut World, sends_stale_request: bool) {
        if self.informer.takeovers == world.takeovers() {
            return;
        }
        let new = Informer { takeovers: world.takeovers(), ..Informer::default() };
        if let Some(stale) =
            std::mem::replace(&mut self.informer, new).request.filter(|_| sends_stale_request)
        {
            self.choose(world);
            self.send(world, true, true);
            self.allows_repeats = true;
            self.post(world, &stale, &[]);
        }
    }

    /// The leader chooses its next request.
    pub fn choose(&mut self, world: &mut World) {
        self.informer.request =
            self.informer.request.take().or_else(|| world.paging.next_request(0, world.now_ms).0);
    }

    /// The leader sends that request.
    pub fn send(&mut self, world: &mut World, arrives: bool, is_answered: bool) {
        let Some(request) = self.informer.request.take() else { return };
        let forgotten = std::mem::take(&mut self.informer.comparison.forgotten);
        if arrives {
            self.post(world, &request, &forgotten);
        }
        if arrives && is_answered {
            world.paging.feed().note_answer(0, world.now_ms, &request, true);
        } else {
            world.paging.feed().replica(0).note_timeout(world.now_ms, &request);
        }
    }

    /// The leader asks what fires or, if it has, compares the answer with what it knows now.
    pub fn list(&mut self, world: &mut World) {
        let Some((asked_ms, listing)) = self.informer.listing.take() else {
            let firing = self.kept.values().filter(|(_, end_ms)| *end_ms > world.now_ms);
            let listed = firing.map(|(alert, _)| serde_json::from_value(alert.clone()).unwrap());
            self.informer.listing = Some((world.now_ms, listed.collect()));
            return;
        };
        let (comparison, stored) = (&mut self.informer.comparison, world.stored().clone());
        *comparison = std::mem::take(comparison).next(0, asked_ms);
        listing.into_iter().for_each(|it| comparison.add(it, &mut world.paging, &stored, "ours", asked_ms));
    }

    /// Lets the leader work without faults for so many seconds, and gives the incidents that are then open.
    fn run(&mut self, world: &mut World, seconds: u64) -> BTreeSet<Known> {
        self.follow(world, false);
        for _ in 0..seconds {
            world.now_ms += 1000;
            world.paging.feed().replica(0).trust_notes();
            self.choose(world);
            self.send(world, true, true);
            (0..2).for_each(|_| self.list(world));
            world.land(world.hearing());
        }
        self.kept.iter().filter(|(_, (_, end_ms))| *end_ms > world.now_ms).map(|(it, _)| it.clone()).collect()
    }

    /// Ends all faults. It must hold open all that fires a few seconds later, and nothing else once the incidents that it
    /// had missed have been shown for as long as any can have lasted.
    pub fn settle(&mut self, world: &mut World) {
        let longest_ms = world.now_ms.min(300_000);
        assert!(self.run(world, 5).is_superset(&world.going_on()), "Alertmanager lacks an incident");
        world.now_ms += longest_ms;
        assert_eq!(self.run(world, 5), world.going_on(), "at Alertmanager");
    }
}

#[test]
fn an_incident_that_is_over_at_once_is_shown_for_two_seconds() {
    let mut world = World::new(Bounds::default());
    (0..2).for_each(|_| world.turn("plain", 0..1));
    assert_eq!([0, 1999, 1].map(|ms| world.tell_alertmanager(ms)), [[true], [true], [false]]);
}

#[test]
fn an_incident_that_alertmanager_missed_is_shown_for_as_long_as_it_lasted() {
    let mut world = World::new(Bounds::default());
    for lasts_ms in [40_000, 3_600_000] {
        world.turn("plain", 0..1);
        world.now_ms += lasts_ms;
    }
    assert_eq!([0, 39_000, 2000].map(|ms| world.tell_alertmanager(ms)), [[true], [true], [false]]);
}

#[test]
fn a_new_leader_shows_the_finished_incidents_that_alertmanager_missed_and_no_others() {
    let mut world = World::new(Bounds::default());
    world.turn("keyed", 0..1);
    world.tell_alertmanager(0);
    [0..2, 1..2].into_iter().for_each(|keys| world.turn("keyed", keys));
    world.now_ms += 3_600_000;
    world.settle();
    world.fail_over();
    assert_eq!([0, 2000].map(|ms| world.tell_alertmanager(ms)), [[true], [false]]);
}

#[test]
fn a_replica_that_was_away_is_not_shown_an_incident_that_another_has_had() {
    let mut story = Story::new("");
    story.paging.book.feed = Feed::new(2, Heard::default(), 0);
    story.expect(0, "firing", &["+narrow"]);
    let request = story.paging.feed().next(0, 0).unwrap();
    story.paging.feed().note_answer(0, 0, &request, true);
    let heard = story.paging.heard().unwrap();
    story.paging.feed().note_saved(heard);
    story.expect(10, "safe", &["-narrow"]);
    assert!(matches!(&story.paging.feed().next(1, 20_000).unwrap()[..], [only] if !only.is_firing()));
}

#[test]
fn a_page_that_a_lost_store_left_open_resolves_with_the_next_incident_although_a_site_stays_away() {
    let (mut alertmanager, mut lost) = (Alertmanager::default(), World::new(Bounds::default()));
    lost.turn("plain", 0..1);
    alertmanager.run(&mut lost, 1);

    let mut world = World::new(Bounds::default());
    world.stop_for_long();
    assert_eq!(alertmanager.run(&mut world, 2000).len(), 1, "it has lapsed or resolved");
    for (step, open) in [("partly-safe", 1), ("partly-across", 2), ("partly-over", 0)] {
        world.publish_as(alert_id("plain", 0), step);
        world.catch_up();
        assert_eq!(alertmanager.run(&mut world, 5).len(), open);
    }
}

/// Alertmanager takes a page, and stops at once. The incident ends 15 s later.
fn with_a_page_lost_in_a_stop() -> World {
    let mut world = World::new(Bounds::default());
    world.turn("plain", 0..1);
    assert_eq!(world.tell_alertmanager(0), [true]);
    fail_for(&mut world, 15_000);
    world.turn("plain", 0..1);
    fail_for(&mut world, 1000);
    world
}

fn fail_for(world: &mut World, ms: u64) {
    world.paging.feed().replica(0).note_failure();
    world.now_ms += ms;
    world.paging.next_request(0, world.now_ms);
    world.paging.book.forget_lapsed(world.now_ms);
    world.land(world.hearing());
    world.land(world.checkpoint());
}

#[test]
fn a_page_that_alertmanager_took_just_before_it_stopped_is_shown_for_as_long_as_it_lasted() {
    let mut world = with_a_page_lost_in_a_stop();
    assert_eq!(world.tell_alertmanager(1000), [true], "its restart has yet to be noticed");
    let now_ms = world.now_ms;
    world.paging.feed().note_restart(0, now_ms + 1000);
    assert_eq!([1000, 14_000, 2000].map(|ms| world.tell_alertmanager(ms)), [[true], [true], [false]]);
}

#[test]
fn a_page_that_alertmanager_took_just_before_it_stopped_is_shown_by_the_next_leader_too() {
    let mut world = with_a_page_lost_in_a_stop();
    world.fail_over();
    assert_eq!([0, 2000].map(|ms| world.tell_alertmanager(ms)), [[true], [false]]);
}

#[test]
fn resolutions_wait_through_takeovers_for_an_alertmanager_that_is_away_for_hours() {
    for takeovers in 0..3 {
        let mut world = World::new(Bounds::default());
        world.turn("keyed", 0..300);
        [0, 2000].into_iter().for_each(|ms| _ = world.tell_alertmanager(ms));
        world.turn("keyed", 0..300);
        fail_for(&mut world, 3_600_000);
        for _ in 0..takeovers {
            world.fail_over();
            fail_for(&mut world, 3_600_000);
        }
        world.paging.feed().replica(0).repeat_resolutions(0, u64::MAX);
        assert_eq!(world.tell_alertmanager(0), [false; 300], "after {takeovers} takeovers");
        world.tell_alertmanager(3_600_000);
        world.paging.book.forget_lapsed(world.now_ms);
        assert_eq!(world.paging.alerts().count(), 0);
    }
}

#[test]
fn a_page_stays_open_for_weeks_after_the_coordinators_are_gone() {
    let (mut alertmanager, mut world) = (Alertmanager::default(), World::new(Bounds::default()));
    world.turn("plain", 0..1);
    alertmanager.run(&mut world, 1);
    world.now_ms += 21 * 86_400_000;
    assert_eq!(alertmanager.run(&mut world, 0).len(), 1);
}

/// Whether a page that nobody has repeated for so many `minutes` is resolved.
fn resolves(world: &mut World, rule: &str, fleet: &str, epoch: Epoch, minutes: u64) -> bool {
    let held = serde_json::json!({
        "labels": {"alertname": rule, "rule": rule, "safezone_fleet": fleet},
        "annotations": {"epoch": epoch.to_string()},
        "startsAt": "1970-01-01T00:00:00Z",
        "endsAt": "1970-01-31T00:00:00Z",
    });
    let (mut comparison, now_ms, stored) = (Comparison::default(), minutes * 60_000, world.stored().clone());
    comparison.add(serde_json::from_value(held).unwrap(), &mut world.paging, &stored, "ours", now_ms);
    comparison.forgotten.iter().any(|it| it.end_ms(now_ms) <= now_ms)
}

#[test]
fn an_alert_of_ours_whose_rule_is_gone_is_resolved_once_nobody_repeats_it() {
    let mut world = World::new(Bounds::default());
    for (fleet, minutes, is_resolved) in [("ours", 14, false), ("ours", 16, true), ("theirs", 16, false)] {
        assert_eq!(resolves(&mut world, "gone", fleet, Epoch(1), minutes), is_resolved);
    }
}

#[test]
fn a_page_under_a_name_that_was_lost_with_the_store_is_resolved_and_a_dead_neighbours_is_not() {
    let mut world = World::new(Bounds::default());
    let lost = Epoch(world.stored().epoch.0 + 100);
    world.start_cold(Default::default(), true);
    let later = world.stored().epoch;
    assert_eq!([lost, later].map(|epoch| resolves(&mut world, "plain", "other", epoch, 16)), [true, false]);
}

/// See journal/bugs/restore-strands-a-relabelled-page.md.
#[test]
#[should_panic(expected = "left: [(false, false), (false, false), (false, false)]")]
fn a_forgotten_page_whose_labels_have_since_been_edited_is_resolved_unless_a_namesake_repeats_it() {
    let resolves = |is_lost: bool, unrepeated_s: u64| {
        let mut world = World::new(Bounds::default());
        let id = if is_lost { world.stored().epoch.0 + 100 } else { u64::MAX / 2 };
        world.start_cold(Default::default(), true);
        world.settle();
        let held = serde_json::json!({
            "labels": {"alertname": "plain", "rule": "plain", "safezone_fleet": "ours", "team": "a", "incident": id.to_string()},
            "startsAt": "1970-01-01T00:00:00Z",
            "endsAt": "1970-01-31T00:00:00Z",
        });
        let (mut comparison, now_ms, stored) =
            (Comparison::default(), unrepeated_s * 1000, world.stored().clone());
        comparison.add(serde_json::from_value(held).unwrap(), &mut world.paging, &stored, "ours", now_ms);
        world.settle();
        let teams =
            Vec::from_iter(world.heard.iter().map(|it| (it.alert.is_firing(), it.alert.labels.get("team"))));
        (comparison.forgotten.iter().any(|it| it.end_ms(now_ms) <= now_ms), teams == [(false, Some("a"))])
    };
    assert_eq!(
        [resolves(true, 40), resolves(true, 5), resolves(false, 40)],
        [(true, true), (false, false), (false, false)]
    );
}

/// See journal/bugs/restore-strands-a-relabelled-page.md.
#[test]
#[should_panic(expected = "right: [\"a\", \"b\"]")]
fn the_forgotten_pages_of_a_rule_that_is_gone_are_resolved_at_the_webhook_too() {
    let mut world = World::new(Bounds::default());
    let lost = world.stored().epoch.0 + 100;
    world.start_cold(Default::default(), true);
    world.settle();
    for (minutes, expected) in [(14, &[][..]), (16, &["a", "b"]), (17, &["a", "b"])] {
        for (key, id) in [("a", lost), ("b", lost + 1)] {
            let held = serde_json::json!({
                "labels": {"alertname": "gone", "rule": "gone", "safezone_fleet": "ours", "key": key, "incident": id.to_string()},
                "startsAt": "1970-01-01T00:00:00Z",
                "endsAt": "1970-01-31T00:00:00Z",
            });
            let (held, stored) = (serde_json::from_value(held).unwrap(), world.stored().clone());
            Comparison::default().add(held, &mut world.paging, &stored, "ours", minutes * 60_000);
        }
        world.settle();
        let resolved = world.heard.iter().filter(|it| !it.alert.is_firing());
        assert_eq!(Vec::from_iter(resolved.filter_map(|it| it.alert.labels.get("key"))), expected);
    }
}

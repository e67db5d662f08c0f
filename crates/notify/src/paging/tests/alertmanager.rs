//! A model of Alertmanager that checks each alert against what really happened, and the leader's loop that informs it,
//! one step at a time.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use serde_json::Value;
use tokio::time::Instant;

use super::world::World;
use super::*;
use crate::alertmanager::{Held, Mismatch, Sent, body};
use crate::links::Links;

/// An alert as it was last posted, from its start to its end.
struct Kept(Value, u64, u64);

pub struct Alertmanager {
    zero: Instant,
    kept: BTreeMap<AlertId, Kept>,
    /// The incidents that it has been told are over, by their alerts and starts, each with the latest end that it was told.
    ended: BTreeMap<(AlertId, u64), u64>,
    /// Whether a request has come from a leader that had been replaced, after which anything may be wrong for a moment.
    has_had_stale_request: bool,
    informer: Informer,
}

/// What one leader knows of it.
#[derive(Default)]
struct Informer {
    takeovers: u64,
    parts: usize,
    began_ms: u64,
    sent: Sent,
    /// While the crowded rules are being ranked: those rules, and what has been sent of the others.
    uncrowded: Option<(BTreeSet<String>, Sent)>,
    request: Option<Vec<Arc<Alert>>>,
    listing: Option<(u64, Vec<Held>)>,
    forgotten: Vec<Held>,
}

fn links() -> Links {
    Links { coordinators: vec!["http://leader".into()], alertmanager: None }
}

fn unix_ms(time: &Value) -> u64 {
    let time = humantime::parse_rfc3339(time.as_str().unwrap()).unwrap();
    time.duration_since(UNIX_EPOCH).unwrap().as_millis().try_into().unwrap()
}

impl Alertmanager {
    pub fn new() -> Self {
        let (kept, ended, informer) = Default::default();
        Self { zero: Instant::now(), kept, ended, has_had_stale_request: false, informer }
    }

    fn at(&self, ms: u64) -> Instant {
        self.zero + Duration::from_millis(ms)
    }

    /// It keeps nothing on disk.
    pub fn restart(&mut self) {
        self.kept.clear();
    }

    fn post(&mut self, world: &World, alerts: &[Arc<Alert>], forgotten: &[Held]) {
        let (now_ms, body) =
            (world.now_ms, body(alerts, forgotten, &Storms::default(), &links(), "", world.now_ms));
        for alert in body.as_array().unwrap() {
            let Some(rule) = alert["labels"]["rule"].as_str() else { continue };
            let group = alert["labels"]["key"].as_str().map(key).unwrap_or_default();
            let id = AlertId { rule: rule.into(), group };
            let (start_ms, end_ms) = (unix_ms(&alert["startsAt"]), unix_ms(&alert["endsAt"]));
            assert!(start_ms <= end_ms, "{id} is refused");
            let (fires, incident) = (end_ms > now_ms, (id.clone(), start_ms));
            let open = self.kept.get(&id).filter(|Kept(.., end_ms)| *end_ms > now_ms);
            if !self.has_had_stale_request {
                // After a gap in the history, an incident's start may be that of a later leader's restatement.
                let was_paged =
                    |since_ms| open.is_some_and(|Kept(last, ..)| unix_ms(&last["startsAt"]) >= since_ms);
                assert!(
                    fires || !world.firing_since(&id).is_some_and(was_paged),
                    "{id} resolved during its incident"
                );
                // A gap can also hide an end, and the next incident then goes on under the start of this one.
                let is_last = |ended_ms: &u64| {
                    let mut later = world.incidents.range((id.clone(), ended_ms + 1)..);
                    later.next().is_none_or(|(next, _)| *next != id)
                };
                assert!(
                    !(fires && self.ended.get(&incident).is_some_and(is_last)),
                    "{incident:?} fired again after its end"
                );
            }
            if !fires && world.firing_since(&id) != Some(start_ms) {
                self.ended.entry(incident).and_modify(|it| *it = end_ms.max(*it)).or_insert(end_ms);
            }
            // It merges an alert with one that it overlaps, and keeps the earlier start.
            let overlapped = self.kept.get(&id).filter(|it| start_ms < it.2 && end_ms > it.1);
            let start_ms = overlapped.map_or(start_ms, |it| it.1.min(start_ms));
            self.kept.insert(id, Kept(alert.clone(), start_ms, end_ms));
        }
    }

    /// Call it after each step of the world. A leader that has been replaced may still get its last request through.
    pub fn follow(&mut self, world: &World, sends_stale_request: bool) {
        if self.informer.takeovers == world.takeovers() {
            return;
        }
        let new = Informer { takeovers: world.takeovers(), began_ms: world.now_ms, ..Informer::default() };
        if let Some(stale) =
            std::mem::replace(&mut self.informer, new).request.filter(|_| sends_stale_request)
        {
            self.rank(world);
            self.send(world, true, true);
            self.has_had_stale_request = true;
            self.post(world, &stale, &[]);
        }
    }

    fn note_resolved_earlier(&mut self, world: &World) {
        let began = self.at(self.informer.began_ms);
        for part in &world.paging.resolved_earlier()[self.informer.parts..] {
            self.informer.sent.note(began, part.clone(), &Storms::default());
            self.informer.parts += 1;
        }
    }

    /// The leader chooses its next request. If it has, it sends the other rules' alerts ahead of the crowded ones'.
    pub fn rank(&mut self, world: &World) {
        let (paging, now, storms) = (&world.paging, self.at(world.now_ms), Storms::default());
        if self.informer.request.is_some() {
            let Some((crowded, mut sent)) = self.informer.uncrowded.take() else { return };
            if paging.resolved_earlier().len() == self.informer.parts {
                let alerts = paging.snapshot(|rule| !crowded.contains(rule)).alerts;
                let (request, _) = sent.most_urgent(now, alerts.iter(), &storms);
                self.post(world, &request, &[]);
                sent.note(now, request, &storms);
            }
            self.informer.uncrowded = Some((crowded, sent));
            return;
        }
        self.note_resolved_earlier(world);
        let (Informer { sent, uncrowded, request, .. }, crowded) =
            (&mut self.informer, paging.crowded_rules());
        let alerts = paging.snapshot(|rule| crowded.is_empty() || crowded.contains(rule)).alerts;
        if !crowded.is_empty() {
            let apart = sent.split_off(&paging.snapshot(|rule| !crowded.contains(rule)).alerts, &crowded);
            *uncrowded = Some((crowded, apart));
        }
        *request = Some(sent.most_urgent(now, alerts.iter(), &storms).0);
    }

    /// The leader sends that request.
    pub fn send(&mut self, world: &World, arrives: bool, is_answered: bool) {
        let Some(request) = self.informer.request.take() else { return };
        let Informer { sent, uncrowded, forgotten, .. } = &mut self.informer;
        uncrowded.take().into_iter().for_each(|(_, apart)| sent.absorb(apart));
        let mut forgotten = std::mem::take(forgotten);
        forgotten.retain(|held| held.alert_in(&world.paging).is_none());
        if arrives {
            self.post(world, &request, &forgotten);
        }
        if arrives && is_answered {
            let now = self.at(world.now_ms);
            self.informer.sent.note(now, request, &Storms::default());
        }
    }

    /// The leader asks what fires or, if it has, compares the answer with what it knows now.
    pub fn list(&mut self, world: &World) {
        if self.informer.listing.is_none() {
            let listed = |Kept(alert, start_ms, _): &Kept| {
                let (mut alert, start) = (alert.clone(), UNIX_EPOCH + Duration::from_millis(*start_ms));
                alert["startsAt"] = humantime::format_rfc3339_millis(start).to_string().into();
                serde_json::from_value(alert).unwrap()
            };
            let firing = self.kept.values().filter(|Kept(.., end_ms)| *end_ms > world.now_ms);
            self.informer.listing = Some((world.now_ms, firing.map(listed).collect()));
        } else if let Some((asked_ms, listing)) =
            self.informer.listing.take_if(|_| self.informer.request.is_none())
        {
            self.note_resolved_earlier(world);
            let asked = self.at(asked_ms);
            self.informer.forgotten.clear();
            for held in listing {
                match held.compare(&world.paging, world.stored(), &links(), "", world.now_ms) {
                    Some(Mismatch::Resolved(alert)) => _ = self.informer.sent.take_back(&alert, asked),
                    Some(Mismatch::Forgotten(held)) => self.informer.forgotten.push(held),
                    None => {}
                }
            }
        }
    }

    /// Ends all faults. A few seconds later it must hold open exactly what fires.
    pub fn settle(&mut self, world: &mut World) {
        for _ in 0..5 {
            world.now_ms += 1000;
            (0..2).for_each(|_| self.rank(world));
            self.send(world, true, true);
            (0..2).for_each(|_| self.list(world));
        }
        let open = self.kept.iter().filter(|(_, Kept(.., end_ms))| *end_ms > world.now_ms);
        let (open, firing): (BTreeSet<_>, _) =
            (open.map(|(id, _)| id).collect(), world.stored().alerts.keys().collect());
        assert_eq!(
            Vec::from_iter(open.symmetric_difference(&firing)),
            Vec::<&&AlertId>::new(),
            "at Alertmanager"
        );
    }
}

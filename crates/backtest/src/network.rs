//! A network that delays messages and counts them. It keeps their order, and loses none while a site is up.

use std::collections::BTreeMap;

use rayon::prelude::*;
use safezone_protocol::{CoordinatorId, SiteId};

use super::fleet::{Block, shard_sites};
use super::machine::{Edge, Hub, HubOutput, at};
use super::meter::Meter;
use super::report::Change;

/// The payloads of a new link's greeting and of its answer, which come before the protocol's messages.
const GREETING_BYTES: [usize; 2] = [40, 0];

enum Event {
    ToHub(CoordinatorId, Vec<u8>),
    ToSite(CoordinatorId, Vec<u8>),
    Timeout,
}

/// An event, when it is due, and the site that it concerns.
type Due = (u64, SiteId, Event);

struct Station {
    id: SiteId,
    edge: Box<dyn Edge>,
    one_way_ms: u64,
    up: bool,
    timeout_ms: Option<u64>,
}

impl Station {
    fn drain(&mut self, now_ms: u64, due: &mut Vec<Due>) {
        while let Some((to, bytes)) = self.edge.poll_send() {
            if self.up {
                due.push((now_ms + self.one_way_ms, self.id, Event::ToHub(to, bytes)));
            }
        }
        let timeout_ms = self.edge.poll_timeout();
        if std::mem::replace(&mut self.timeout_ms, timeout_ms) != timeout_ms {
            due.extend(timeout_ms.map(|timeout_ms| (timeout_ms.max(now_ms + 1), self.id, Event::Timeout)));
        }
    }
}

/// One protocol's whole fleet.
pub(super) struct Network {
    pub meter: Meter,
    pub changes: Vec<Change>,
    stations: Vec<Station>,
    hub: Box<dyn Hub>,
    events: BTreeMap<u64, Vec<(SiteId, Event)>>,
    now_ms: u64,
}

impl Network {
    /// A fleet with no links, that is to be counted from `start_ms`.
    pub fn new(hub: Box<dyn Hub>, edges: Vec<Box<dyn Edge>>, round_trips_ms: &[u64], start_ms: u64) -> Self {
        let stations = (0..).map(SiteId).zip(edges).zip(round_trips_ms).map(|((id, edge), round_trip_ms)| {
            Station { id, edge, one_way_ms: round_trip_ms.div_ceil(2).max(1), up: false, timeout_ms: None }
        });
        let (meter, stations) = (Meter::new(start_ms), stations.collect());
        Self { meter, changes: Vec::new(), stations, hub, events: BTreeMap::new(), now_ms: start_ms }
    }

    /// Hands every site one tick of a block.
    pub fn seal(&mut self, now_ms: u64, block: &Block, index: usize) {
        let shard_sites = shard_sites(&block[0][index].rules);
        let shards = self.stations.par_chunks_mut(shard_sites).zip(block.par_chunks(shard_sites));
        let due = shards.map(|(stations, sealed)| {
            let mut due = Vec::new();
            for (station, sealed) in stations.iter_mut().zip(sealed) {
                station.edge.handle_sealed(at(now_ms), &sealed[index]);
                station.drain(now_ms, &mut due);
            }
            due
        });
        for due in due.collect::<Vec<_>>() {
            self.schedule(due);
        }
    }

    /// Makes or breaks all of a site's links. What was on them is lost.
    pub fn set_up(&mut self, site: SiteId, up: bool) {
        if !up {
            let survives = |(of, event): &(SiteId, Event)| *of != site || matches!(event, Event::Timeout);
            self.events.values_mut().for_each(|events| events.retain(survives));
        }
        self.stations[site.0 as usize].up = up;
        let now = at(self.now_ms);
        for coordinator in (0..self.hub.coordinators()).map(CoordinatorId) {
            self.drive(site, |edge| edge.handle_link(now, coordinator, up));
            self.hub.handle_link(now, coordinator, site, up);
        }
        self.drain_hub();
    }

    /// Brings a site back, and counts what its new links cost.
    pub fn reconnect(&mut self, site: SiteId) {
        for _ in 0..self.hub.coordinators() {
            GREETING_BYTES.into_iter().for_each(|bytes| self.meter.count(self.now_ms, bytes));
        }
        self.set_up(site, true);
    }

    /// Runs every millisecond before `end_ms`.
    pub fn run_until(&mut self, end_ms: u64) {
        while self.now_ms < end_ms {
            let now = at(self.now_ms);
            while let Some(events) = self.events.first_entry().filter(|due| *due.key() <= self.now_ms) {
                for (site, event) in events.remove() {
                    match event {
                        Event::ToHub(to, bytes) => self.hub.handle_bytes(now, to, site, &bytes),
                        Event::ToSite(from, bytes) => {
                            self.drive(site, |edge| edge.handle_bytes(now, from, &bytes))
                        }
                        Event::Timeout => self.drive(site, |edge| edge.handle_timeout(now)),
                    }
                }
            }
            self.hub.advance(now);
            self.drain_hub();
            self.now_ms += 1;
        }
    }

    fn drive(&mut self, site: SiteId, input: impl FnOnce(&mut dyn Edge)) {
        let station = &mut self.stations[site.0 as usize];
        let mut due = Vec::new();
        input(station.edge.as_mut());
        station.drain(self.now_ms, &mut due);
        self.schedule(due);
    }

    fn drain_hub(&mut self) {
        while let Some(output) = self.hub.poll_output() {
            match output {
                HubOutput::Publish(change) => self.changes.push(change),
                HubOutput::Send(from, site, bytes) => {
                    let station = &self.stations[site.0 as usize];
                    let due = (self.now_ms + station.one_way_ms, site, Event::ToSite(from, bytes));
                    self.schedule(station.up.then_some(due));
                }
            }
        }
    }

    fn schedule(&mut self, due: impl IntoIterator<Item = Due>) {
        for (due_ms, site, event) in due {
            if let Event::ToHub(_, bytes) | Event::ToSite(_, bytes) = &event {
                self.meter.count(self.now_ms, bytes.len());
            }
            self.events.entry(due_ms).or_default().push((site, event));
        }
    }
}

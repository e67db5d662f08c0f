//! How a pair's active member copies its modelled disk to the other, and what waits for that.

use std::sync::Arc;

use rand::Rng;
use safezone_protocol::pair::{Beat, SILENCE_MS};
use safezone_protocol::{Epoch, LogId, Tick};
use safezone_simnet::{Segment, Socket};

use super::{Entry, Log, SiteHost};
use crate::sim::world::Outside;

/// What one member sends the other. It waits beside the network, whose segment only says that it has come.
pub enum Parcel {
    Beat(Beat),
    /// The log of one that begins to follow.
    Inventory(Vec<Entry>),
    Round(Round),
    Copied,
}

/// A disk, but for the first batches of its log, which the follower keeps. Its last sealed tick is the follower's promise.
pub struct Round {
    kept: usize,
    rest: Box<Log>,
}

impl Parcel {
    pub fn send(self, outside: &mut Outside, socket: Socket) {
        outside.parcels.entry(socket.other()).or_default().push_back(self);
        outside.network.send(&mut outside.agenda, socket, Segment::Data(vec![0]));
    }

    pub fn take(outside: &mut Outside, socket: Socket) -> Self {
        outside.parcels.entry(socket).or_default().pop_front().expect("each segment has its parcel")
    }
}

/// One spell as the active member.
pub struct Service {
    pub tenure: Epoch,
    pub is_awaited: bool,
    feed: Option<FeedStage>,
    /// When the round that is under way left, with how long it makes the partner's log, and its promise.
    in_flight: Option<(u64, usize, Tick)>,
    /// How many batches of this log the partner has.
    copied: usize,
    promised: Tick,
    /// How many batches it began with, until the clients of any that were never answered have been told so.
    recovered: Option<(usize, LogId)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum FeedStage {
    /// Nothing waits for the first round, which may be long.
    CatchingUp,
    Held,
}

impl Service {
    pub fn new(tenure: Epoch, is_awaited: bool, log: &Log) -> Self {
        let recovered = Some((log.entries.len(), log.id));
        Self { tenure, is_awaited, feed: None, in_flight: None, copied: 0, promised: Tick(0), recovered }
    }

    pub fn needs_partner(&self) -> bool {
        self.is_awaited || self.feed == Some(FeedStage::Held)
    }

    pub fn sealable(&self) -> Tick {
        if self.needs_partner() { self.promised } else { Tick(u64::MAX) }
    }

    pub fn start_feed(&mut self) {
        self.feed = Some(FeedStage::CatchingUp);
    }

    pub fn end_feed(&mut self) {
        (self.feed, self.in_flight) = (None, None);
    }

    pub fn has_feed_hung(&self, now_ms: u64) -> bool {
        self.needs_partner() && self.in_flight.is_some_and(|(sent_ms, ..)| sent_ms + SILENCE_MS < now_ms)
    }
}

impl SiteHost {
    pub(super) fn handle_parcel(&mut self, outside: &mut Outside, parcel: Parcel) {
        let now_ms = self.steady_ms(outside);
        let Some(driver) = self.pair.as_mut().and_then(|pair| pair.driver.as_mut()) else { return };
        match (parcel, &mut driver.service) {
            (Parcel::Inventory(theirs), Some(service)) => {
                let both = self.log.entries.iter().zip(&theirs);
                service.copied =
                    both.take_while(|(own, other)| Arc::ptr_eq(&own.batch, &other.batch)).count();
            }
            (Parcel::Copied, Some(service)) => {
                (_, service.copied, service.promised) = service.in_flight.take().expect("one was sent");
                if service.feed.replace(FeedStage::Held) == Some(FeedStage::Held) {
                    driver.member.handle_level();
                }
            }
            (Parcel::Round(round), None) => {
                let busy_ms = self.disk_busy_until_ms.saturating_sub(outside.agenda.now_ms);
                driver.writing = Some((now_ms + busy_ms + outside.agenda.rng.random_range(1..=10), round));
            }
            _ => {}
        }
    }

    /// The follower's part.
    pub(super) fn write_copy(&mut self, outside: &mut Outside) {
        let now_ms = self.steady_ms(outside);
        let Some(driver) = self.pair.as_mut().and_then(|pair| pair.driver.as_mut()) else { return };
        let Some((_, Round { kept, rest })) = driver.writing.take_if(|(due_ms, _)| *due_ms <= now_ms) else {
            return;
        };
        if self.is_disk_full {
            return driver.lose_link(outside, now_ms);
        }
        let mut entries = std::mem::replace(&mut self.log, *rest).entries;
        entries.truncate(kept);
        entries.append(&mut self.log.entries);
        self.log.entries = entries;
        driver.send(outside, Parcel::Copied);
    }

    /// The active member's part.
    pub(super) fn copy_and_release(&mut self, outside: &mut Outside) {
        let now = self.now(outside);
        let driver = self.pair.as_mut().and_then(|pair| pair.driver.as_mut());
        let Some((driver, process)) = driver.zip(self.process.as_mut()) else { return };
        let Some(service) = &mut driver.service else { return };
        let length = self.log.entries.len();
        let safe = if service.needs_partner() { service.copied } else { length };
        if let Some((count, id)) = service.recovered.take_if(|(count, _)| *count <= safe) {
            self.log.entries[..count].iter().for_each(|entry| entry.acknowledge(outside, self.site, id));
        }
        process.sequencer.handle_promise(service.sealable());
        process.release(&mut self.log, safe);
        let has_news = service.copied < length || service.promised <= now.tick();
        if service.feed.is_some() && service.in_flight.is_none() && has_news {
            let (kept, promise) = (service.copied, (now.tick() + 1).max(self.log.sealed));
            service.in_flight = Some((now.steady_ms, length, promise));
            let rest = Box::new(Log { sealed: promise, ..self.log.after(kept) });
            driver.send(outside, Parcel::Round(Round { kept, rest }));
        }
        self.carry_out(outside, now);
    }
}

impl Log {
    pub(super) fn position(&self) -> u64 {
        self.entries.last().map_or(0, |entry| entry.position)
    }

    /// A copy without its first batches. It has no checkpoint either, which only makes a start slower.
    fn after(&mut self, kept: usize) -> Self {
        let (entries, checkpoint) = (std::mem::take(&mut self.entries), self.checkpoint.take());
        let copy = Self { entries: entries[kept..].to_vec(), ..self.clone() };
        (self.entries, self.checkpoint) = (entries, checkpoint);
        copy
    }
}

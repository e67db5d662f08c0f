//! One site's stream of hashes, as the leader sees it.

use std::collections::{BTreeMap, VecDeque};

use safezone_rules::GroupKey;

use super::wanted::{ListEdition, WantedKeys};
use crate::message::Report;
use crate::message::distinct::{Answer, HashOrder, HashReport, List, Listed, Shown, decode};
use crate::message::stream::{Malformed, Stream};
use crate::monitor::provers::ledger::{Allowance, Backlog, Grant, Route};
use crate::{LogId, Now, SiteId, Tick};

/// A probe repeats up to so many bytes each way. More are asked for again only once they are seen to be missing.
const REPEATED_BYTES: u64 = crate::message::ledger::PACKET_BYTES as u64;

/// So many answers wait for the rounds of their ticks.
const MOST_WAITING: usize = 16;

/// The answer that a round needs.
#[derive(Clone, Copy, Debug)]
pub(super) struct NeededAnswer {
    pub tick: Tick,
    /// It must be under this edition, or a later one.
    pub edition: u64,
}

/// What an answer is of.
#[derive(Clone, Copy, Debug)]
struct Heading {
    tick: Tick,
    edition: u64,
    /// The log and its last batch, unless the site had no sets.
    log: Option<(LogId, u64)>,
}

impl Heading {
    fn meets(self, need: NeededAnswer) -> bool {
        self.tick == need.tick && self.edition >= need.edition
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct HashLine {
    id: u32,
    /// The incarnation of the process at the other end, and the number that it has for the stream.
    peer: (Option<u64>, Option<u64>),
    stream: Stream,
    /// That of the last request.
    requested: ListEdition,
    /// Those of the requests that no answer which has come follows. Each says whether it asks for a tick.
    unserved: VecDeque<(ListEdition, bool)>,
    /// How many requests the last answer that has come follows, and the edition that it is under.
    served: (u64, u64),
    /// The answers that have yet to be taken, each with the lists that the site has followed since the one before.
    waiting: VecDeque<(Heading, Vec<List>, Answer)>,
    /// The last that has been.
    taken: Option<Heading>,
    pub shown: Shown,
    /// For some keys of that, the part of its values that no other site had at the first round without this one.
    pub alone: BTreeMap<GroupKey, f64>,
    pub grant: Grant,
    /// When the leader's line last had no room for its bytes, on the steady clock.
    held_up_ms: u64,
}

impl HashLine {
    pub fn new(id: u32) -> Self {
        Self { id, ..Self::default() }
    }

    /// Takes in any report of the site's. After an error the stream is of no more use.
    pub fn receive(
        &mut self,
        now: Now,
        report: &Report,
        section: Option<&HashReport>,
        affords: impl FnOnce(u64) -> bool,
    ) -> Result<(), Malformed> {
        let is_same_process =
            *self.peer.0.get_or_insert(report.process.incarnation) == report.process.incarnation;
        is_same_process.then_some(()).ok_or(Malformed)?;
        let Some(section) = section.filter(|it| it.stream == self.id) else { return Ok(()) };
        (*self.peer.1.get_or_insert(section.start) == section.start).then_some(()).ok_or(Malformed)?;
        self.grant.take(now, &mut self.stream, &section.chunk, affords)?;
        while let Some(frame) = self.stream.read()? {
            let (answer, mut lists): (Answer, _) = (decode(&frame)?, Vec::new());
            while self.served.0 != answer.served {
                let (edition, _) = self.unserved.pop_front().ok_or(Malformed)?;
                self.served = (self.served.0 + 1, edition.number);
                lists.push(edition.list);
            }
            let log = answer.changes.as_ref().map(|_| (report.log, answer.position));
            self.waiting.push_back((
                Heading { tick: answer.tick, edition: self.served.1, log },
                lists,
                answer,
            ));
            self.take_answers(self.waiting.len().saturating_sub(MOST_WAITING))?;
        }
        Ok(())
    }

    fn take_answers(&mut self, count: usize) -> Result<(), Malformed> {
        for (heading, lists, answer) in self.waiting.drain(..count) {
            lists.into_iter().for_each(|list| self.shown.follow(list));
            answer.changes.iter().try_for_each(|changes| self.shown.take(changes))?;
            self.taken = Some(heading);
            self.alone.clear();
        }
        Ok(())
    }

    /// Whether [`Self::shown`] is the answer that is needed.
    pub fn meets(&self, need: NeededAnswer) -> bool {
        self.taken.is_some_and(|it| it.meets(need))
    }

    /// Whether that answer has the values of a log's batches up to this one. A site that has come back on an older copy of its
    /// disk lacks some that it has counted.
    pub fn has_values(&self, counted: Option<(LogId, u64)>) -> bool {
        let has = |(log, last): (LogId, u64)| counted.is_none_or(|it| it.0 == log && it.1 <= last);
        self.taken.and_then(|it| it.log).is_some_and(has)
    }

    /// Takes answers up to the one that is needed. If that has not come and none is on its way, it asks for it, and says so.
    pub fn seek(&mut self, need: NeededAnswer, wanted: &mut WantedKeys) -> Result<bool, Malformed> {
        if !self.meets(need) {
            self.take_answers(
                self.waiting.iter().position(|(it, ..)| it.meets(need)).map_or(0, |nth| nth + 1),
            )?;
        }
        let is_coming = self.stream.lacks_bytes() || self.unserved.iter().any(|(_, has_tick)| *has_tick);
        let asks = !self.meets(need) && !is_coming;
        if asks {
            self.request(wanted, Some(need.tick));
        }
        Ok(asks)
    }

    /// A round lacks the site, and the `others` have these hashes of a key below a bound, in order.
    pub fn note_absence(&mut self, Listed { number, key, bound }: &Listed, others: &[u64]) {
        if self.has_values(None) && !self.alone.contains_key(key) {
            let own = Vec::from_iter(self.shown.reader().hashes_of(*number, *bound));
            let alone = own.iter().filter(|hash| others.binary_search(hash).is_err()).count();
            self.alone.extend((!own.is_empty()).then(|| (key.clone(), alone as f64 / own.len() as f64)));
        }
    }

    /// Has the site follow the latest edition from its next answer on. True if that is news.
    pub fn tell(&mut self, wanted: &mut WantedKeys) -> bool {
        let is_news = self.requested.number < wanted.edition().number;
        if is_news {
            self.request(wanted, None);
        }
        is_news
    }

    fn request(&mut self, wanted: &mut WantedKeys, tick: Option<Tick>) {
        self.stream.write_shared(wanted.request(&self.requested, tick));
        self.requested = wanted.edition().clone();
        self.unserved.push_back((self.requested.clone(), tick.is_some()));
    }

    /// Whether the site needs an order for the rest of a request, or for room to send more.
    pub fn needs_order(&self) -> bool {
        self.stream.has_news(Route::Relayed.room(&self.stream).0) || self.grant.is_running_out(&self.stream)
    }

    /// The bytes that the site has announced, if some have yet to come.
    pub fn backlog(&mut self, now: Now, site: SiteId) -> Option<Backlog> {
        let backlog = self.stream.lacks_bytes().then(|| self.grant.backlog(site, &self.stream))?;
        self.held_up_ms = if backlog.on_its_way == 0 { now.steady_ms } else { self.held_up_ms };
        Some(backlog)
    }

    /// Until then, on the steady clock, the site was sending as fast as it was allowed to.
    pub fn moved_ms(&self) -> u64 {
        self.grant.moved_ms().max(self.held_up_ms)
    }

    /// `repeats` says that the last order may have been lost.
    pub fn order(&mut self, route: Route, repeats: bool, allowance: Allowance) -> HashOrder {
        if repeats && route != Route::Doubtful {
            self.stream.repeat_both_ways(REPEATED_BYTES);
        }
        let ((room, most), window) = (route.room(&self.stream), self.grant.window(&self.stream, allowance));
        HashOrder { stream: self.id, window, chunk: self.stream.chunk(room, most, repeats) }
    }
}

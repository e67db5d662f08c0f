//! Reports that wait to be decoded. That is most of a rule's work, so it is done a slice at a time, for many sites at once.
//!
//! Each site has a queue. So choosing what to read costs by the sites, however many reports wait.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use fixedbitset::FixedBitSet;

use super::feed::{Brought, Feed};
use super::{Book, LedgerMonitor, LedgerProver};
use crate::message::Report;
use crate::message::ledger::{Chunk, LedgerReport};
use crate::monitor::statuses::Prover;
use crate::workers::{Cost, Crew, Job};
use crate::{Now, SiteId};

/// A site's part of the memory is at least this. The short start of a long chunk must not keep the rest out.
const LEAST_MEMORY: usize = 4 << 10;

/// One job reads no more frames of a site once it has had this part of a worker's slice.
const JOBS_IN_A_SLICE: usize = 8;

/// A report takes as long as so many statements, beside those that it has.
const REPORT_STATEMENTS: usize = 4;

#[derive(Clone, Debug)]
struct Arrival {
    at: Now,
    report: Arc<Report>,
    section: Option<LedgerReport>,
}

impl Arrival {
    fn bytes(&self) -> usize {
        self.section.as_ref().map_or(0, |it| it.chunk.bytes.len())
    }

    fn drop_bytes(&mut self) {
        self.section.iter_mut().for_each(|section| section.chunk.drop_bytes());
    }

    /// True if it can also say all that a later one does.
    fn absorb(&mut self, later: &Self) -> bool {
        let is_same_process = self.report.process.incarnation == later.report.process.incarnation;
        let Some(new) = later.section.as_ref().filter(|_| is_same_process) else { return is_same_process };
        let are_alike = |old: &&mut LedgerReport| {
            (old.stream, old.start) == (new.stream, new.start) && old.chunk.bytes.len() + later.bytes() == 0
        };
        let Some(LedgerReport { chunk, .. }) = self.section.as_mut().filter(are_alike) else { return false };
        let end = |it: &Chunk| it.offset.saturating_add(it.backlog);
        let offset = chunk.offset.max(new.chunk.offset);
        let (received, resend) = (chunk.received, chunk.resend).max((new.chunk.received, new.chunk.resend));
        let backlog = end(chunk).max(end(&new.chunk)) - offset;
        *chunk = Chunk { offset, bytes: Vec::new(), backlog, received, resend };
        true
    }
}

/// What one site has sent. With no arrivals, it stands for the frames that its feed has had no time for.
#[derive(Clone, Debug)]
struct Queue {
    /// The oldest first, and their bytes in all.
    arrivals: VecDeque<Arrival>,
    bytes: usize,
    /// When the last one came that has been taken.
    taken: Now,
}

impl Queue {
    fn new(now: Now) -> Self {
        Self { arrivals: VecDeque::new(), bytes: 0, taken: now }
    }

    fn memory(&self) -> usize {
        self.bytes + self.arrivals.len() * (size_of::<Arrival>() + size_of::<Report>())
    }

    /// Gives the oldest report to the site's feed. False if there is none.
    fn pass_on(&mut self, feed: &mut Feed) -> bool {
        let Some(arrival) = self.arrivals.pop_front() else { return false };
        (self.bytes, self.taken) = (self.bytes - arrival.bytes(), arrival.at);
        let section = arrival.section.as_ref().filter(|it| it.stream == feed.id());
        feed.take(arrival.at, &arrival.report, section, |_| false);
        true
    }

    /// Decodes frames until they have had `most` statements, or the site has caught a copy up. `None` if the stream is broken.
    fn read(&mut self, feed: &mut Feed, book: &Book, most: usize) -> Option<Brought> {
        let mut brought = Brought::default();
        loop {
            brought.catch_up = feed.take_catch_up();
            brought.statements += brought.catch_up.as_ref().map_or(0, |it| it.statements);
            if brought.catch_up.is_some() || brought.statements >= most {
                break;
            } else if feed.can_read() {
                if feed.read_frames(self.taken, |bucket| book.only_id(bucket), most, &mut brought).is_err() {
                    (self.arrivals, self.bytes) = Default::default();
                    return None;
                }
            } else if self.pass_on(feed) {
                brought.statements += REPORT_STATEMENTS * usize::from(!feed.can_read());
                brought.statements += feed.sheets_mut().take_work();
            } else {
                break;
            }
        }
        Some(brought)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Inbox {
    queues: BTreeMap<SiteId, Queue>,
    /// Those of all queues.
    bytes: usize,
    memory: usize,
    /// See [`Bounds::inbox_bytes`](crate::Bounds::inbox_bytes).
    most_memory: usize,
    /// The statements that each site's reports have had in this step.
    decoded: Vec<(SiteId, usize)>,
}

/// Some sites' queues, in order, which are out of the inbox while they are read. Each has what it has brought.
pub(crate) struct TakenQueues(Vec<(SiteId, Cost, Queue, Option<Brought>)>);

impl LedgerMonitor {
    /// Takes in any report of a site's, with its sections for this rule. One that adds to the stream waits to be
    /// [read](Self::begin_reading), and so do all behind it. Until then the site's silence proves nothing.
    /// `affords` says whether the line can carry so many bytes a second time.
    pub fn receive(
        &mut self,
        now: Now,
        site: SiteId,
        report: &Arc<Report>,
        mut sections: impl Iterator<Item = LedgerReport>,
        affords: impl FnOnce(u64) -> bool,
    ) {
        self.prover.note_boot(now, report.process.boot_tick);
        let LedgerProver { inbox, feeds, book, changes_per_step, .. } = &mut self.prover;
        let own_part = LEAST_MEMORY.max(inbox.most_memory / feeds.len().max(1));
        let Some(feed) = feeds.get_mut(&site) else { return };
        let section = sections.find(|section| section.stream == feed.id());
        let adds =
            |it: &LedgerReport| !it.chunk.bytes.is_empty() && it.chunk.offset <= feed.stream().received();
        if !(feed.is_in_inbox || section.as_ref().is_some_and(adds)) {
            feed.take(now, report, section.as_ref(), affords);
            let mut brought = Queue::new(now).read(feed, book, *changes_per_step);
            self.catch_up([(site, &mut brought)]);
            return self.take_brought(now, site, brought);
        }
        let mut arrival = Arrival { at: now, report: report.clone(), section };
        let is_full = inbox.memory > inbox.most_memory;
        let mut queue = inbox.take(site).unwrap_or(Queue::new(now));
        if is_full && queue.memory() > own_part {
            arrival.drop_bytes();
        }
        if !queue.arrivals.back_mut().is_some_and(|last| last.absorb(&arrival)) {
            queue.bytes += arrival.bytes();
            queue.arrivals.push_back(arrival);
        }
        inbox.put(site, queue, feed);
    }

    /// Call it after each step's reading.
    pub fn take_decoded(&mut self) -> Vec<(SiteId, usize)> {
        std::mem::take(&mut self.prover.inbox.decoded)
    }

    /// Drops the bytes of a site's reports that wait.
    pub fn drop_unread(&mut self, site: SiteId) {
        let LedgerProver { inbox, feeds, .. } = &mut self.prover;
        if let Some((mut queue, feed)) = inbox.take(site).zip(feeds.get_mut(&site)) {
            queue.arrivals.iter_mut().for_each(Arrival::drop_bytes);
            inbox.put(site, Queue { bytes: 0, ..queue }, feed);
        }
    }

    pub fn unread_bytes(&self) -> usize {
        self.prover.inbox.bytes
    }

    /// Whether an earlier step has left work on the round undone, or over `bytes` are unread.
    pub fn has_backlog(&self, bytes: usize) -> bool {
        self.prover.is_out_of_time || self.prover.unsent.holds_up_round() || self.unread_bytes() > bytes
    }

    /// Whether an earlier step has left work on the book undone.
    pub fn is_book_behind(&self) -> bool {
        self.prover.is_out_of_time
    }

    /// Call it after each step's reading. Time that passes with a site's reports left unread is not its fault.
    pub fn excuse_unread(&mut self, now: Now) {
        let LedgerProver { inbox, feeds, .. } = &mut self.prover;
        inbox
            .queues
            .keys()
            .for_each(|site| _ = feeds.entry(*site).and_modify(|feed| feed.excuse.extend(now)));
    }

    /// The sites that it would read now, each with about what that costs. Those that the round awaits come first, and
    /// then those that have waited longest. Statements take far more room than their bytes, so it reads none while the book is behind.
    pub fn unread_sites(&self) -> Vec<(SiteId, Cost)> {
        let LedgerProver { inbox, feeds, changes_per_step, is_out_of_time, .. } = &self.prover;
        let waiting = inbox.queues.iter().filter(|_| !is_out_of_time).map(|(site, queue)| {
            let first = queue.arrivals.front();
            let piece = feeds[site].next_statements(first.map_or(0, Arrival::bytes));
            let all =
                piece.max(changes_per_step.div_ceil(JOBS_IN_A_SLICE).min(queue.bytes)) + REPORT_STATEMENTS;
            (first.map_or(queue.taken, |it| it.at).steady_ms, *site, Cost { all, piece })
        });
        let mut waiting = Vec::from_iter(waiting);
        if waiting.iter().map(|(.., cost)| cost.all).sum::<usize>() > *changes_per_step / 16 {
            let awaited = FixedBitSet::from_iter(self.prover.awaited().map(|(site, _)| site.index()));
            waiting.sort_unstable_by_key(|(ms, site, _)| (!awaited.contains(site.index()), *ms, *site));
        }
        waiting.into_iter().map(|(_, site, cost)| (site, cost)).collect()
    }

    /// Do [the jobs](Self::reading_jobs) next, and then [end it](Self::end_reading).
    pub fn begin_reading(&mut self, mut sites: Vec<(SiteId, Cost)>) -> TakenQueues {
        let LedgerProver { inbox, .. } = &mut self.prover;
        sites.sort_unstable_by_key(|(site, _)| *site);
        let take = |(site, cost)| Some((site, cost, inbox.take(site)?, None));
        TakenQueues(sites.into_iter().filter_map(take).collect())
    }

    /// One for each site, with about its statements.
    pub fn reading_jobs<'a>(
        &'a mut self,
        TakenQueues(reading): &'a mut TakenQueues,
    ) -> Vec<(usize, Job<'a>)> {
        let LedgerProver { feeds, book, changes_per_step, .. } = &mut self.prover;
        let (book, most) = (&*book, changes_per_step.div_ceil(JOBS_IN_A_SLICE));
        let feeds = feeds.some_mut(&Vec::from_iter(reading.iter().map(|(site, ..)| *site)));
        let jobs = feeds.into_iter().zip(reading).map(|((_, feed), (_, cost, queue, brought))| {
            (cost.all, Box::new(move || *brought = queue.read(feed, book, most)) as Job<'a>)
        });
        jobs.collect()
    }

    /// Gives how many statements have been read.
    pub fn end_reading(&mut self, TakenQueues(mut reading): TakenQueues) -> usize {
        self.catch_up(reading.iter_mut().map(|(site, .., brought)| (*site, brought)));
        let mut statements = 0;
        for (site, _, queue, brought) in reading {
            let (LedgerProver { inbox, feeds, .. }, at) = (&mut self.prover, queue.taken);
            feeds.entry(site).and_modify(|feed| inbox.put(site, queue, feed));
            let decoded = brought.as_ref().map_or(0, |it| it.statements) + REPORT_STATEMENTS;
            inbox.decoded.push((site, decoded));
            statements += decoded;
            self.take_brought(at, site, brought);
        }
        statements
    }

    /// Enters what these sites have stated since the copies that they go on from, and breaks the streams whose digests then
    /// differ. Their statements count for nothing yet, so the book may change at any time.
    fn catch_up<'a>(&mut self, all: impl IntoIterator<Item = (SiteId, &'a mut Option<Brought>)>) {
        let LedgerProver { feeds, book, .. } = &mut self.prover;
        let all = Vec::from_iter(
            all.into_iter().filter_map(|(site, it)| Some((site, it.as_mut()?.catch_up.take()?, it))),
        );
        if all.is_empty() {
            return;
        }
        let stated = all.iter().map(|(site, it, _)| (*site, feeds[site].terms().pushes_all, &it.changes[..]));
        book.state_all(&Vec::from_iter(stated));
        for (site, _, brought) in all.into_iter().filter(|(site, it, _)| book.digest_of(*site) != it.digest) {
            feeds.entry(site).and_modify(Feed::give_up);
            *brought = None;
        }
    }

    /// Says what it has to work with in this step.
    pub fn equip(&mut self, crew: Crew) {
        (self.prover.crew, self.prover.book.workers) = (crew, crew.workers);
    }
}

impl Inbox {
    pub fn new(most_memory: usize) -> Self {
        Self { most_memory, ..Self::default() }
    }

    pub fn has_any(&self) -> bool {
        !self.queues.is_empty()
    }

    /// Drops the reports of a site that has left the rule.
    pub fn forget(&mut self, site: SiteId) {
        self.take(site);
    }

    /// Has a later step read the frames that a feed has had no time for.
    pub fn note_rest(&mut self, now: Now, site: SiteId, feed: &mut Feed) {
        if !feed.is_in_inbox {
            self.put(site, Queue::new(now), feed);
        }
    }

    fn take(&mut self, site: SiteId) -> Option<Queue> {
        let queue = self.queues.remove(&site)?;
        (self.bytes, self.memory) = (self.bytes - queue.bytes, self.memory - queue.memory());
        Some(queue)
    }

    fn put(&mut self, site: SiteId, queue: Queue, feed: &mut Feed) {
        feed.is_in_inbox = !queue.arrivals.is_empty() || feed.has_whole_frames();
        if feed.is_in_inbox {
            (self.bytes, self.memory) = (self.bytes + queue.bytes, self.memory + queue.memory());
            self.queues.insert(site, queue);
        }
    }
}

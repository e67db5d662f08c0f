//! Cutting keys at a past tick, or at one between rounds, by asking every site for their sums.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use super::feed::Feed;
use super::findings;
use super::named::Named;
use crate::message::ledger::{Answer, Bucket, Hashing, KeyId, Rows, Sums, Window};
use crate::monitor::provers::cut::{PendingCut, holes_in, source_of};
use crate::monitor::scope::Scope;
use crate::monitor::statuses::Keys;
use crate::monitor::statuses::prover::{Round, Slot, Source};
use crate::{Inputs, LogId, Now, SiteId, Tick, Workers};
use safezone_rules::Rule;

/// So many of a bucket's first bits say which job adds up its answers.
const JOB_BITS: u32 = 4;

/// The keys that are asked for at one tick.
#[derive(Clone, Debug)]
struct Layer {
    tick: Tick,
    slots: Vec<Slot>,
    /// In order.
    buckets: Vec<Bucket>,
}

/// What one site has said of one layer.
#[derive(Clone, Debug)]
struct Part {
    log: LogId,
    window: Window,
    /// In order, and only those that are not empty.
    rows: Vec<(Bucket, Rows)>,
}

/// What the kernel has asked for. One is under way at a time.
#[derive(Clone, Debug)]
pub(super) struct Query {
    serial: u64,
    /// The oldest first.
    layers: Vec<Layer>,
    cut: PendingCut<Vec<Part>>,
    /// The parts of the sites that have yet to send them all.
    begun: BTreeMap<SiteId, Vec<Part>>,
    /// The sites that it has yet to be put to.
    unasked: BTreeSet<SiteId>,
}

/// Every site's answers to a query.
#[derive(Clone, Debug)]
pub(super) struct Answers {
    layers: Vec<Layer>,
    by_site: BTreeMap<SiteId, Vec<Part>>,
    hashing: Hashing,
    dims: usize,
}

impl Query {
    /// For each key at `tick`, and at as many of the judged ticks before it as go with the key.
    pub fn new(
        serial: u64,
        (tick, interval): (Tick, u64),
        wanted: &[(Slot, Bucket, u64)],
        sites: &[SiteId],
    ) -> Self {
        let layer = |back: u64| {
            let asked = || wanted.iter().filter(|(.., past)| back <= *past);
            let mut buckets = Vec::from_iter(asked().map(|(_, bucket, _)| *bucket));
            buckets.sort_unstable();
            buckets.dedup();
            Layer { tick: tick - back * interval, slots: asked().map(|(slot, ..)| *slot).collect(), buckets }
        };
        let most = wanted.iter().map(|(.., past)| *past).max().unwrap_or(0);
        Self {
            serial,
            layers: (0..=most).rev().map(layer).collect(),
            cut: PendingCut::default(),
            begun: BTreeMap::new(),
            unasked: sites.iter().copied().collect(),
        }
    }

    pub fn tick(&self) -> Tick {
        self.layers.last().expect("a query has its own tick").tick
    }

    /// It is being [written](Self::write_to) to a site. Whatever that has answered so far is dropped.
    pub fn wait_for(&mut self, now: Now, site: SiteId) {
        self.cut.wait_again(now, self.tick(), &[site]);
        self.begun.insert(site, Vec::new());
        self.unasked.remove(&site);
    }

    pub fn write_to(&self, feed: &mut Feed) {
        self.layers.iter().for_each(|layer| feed.query(self.serial, layer.tick, layer.buckets.clone()));
    }

    /// The next sites to put it to, with about so many buckets among them.
    pub fn take_unasked(&mut self, most: usize) -> Vec<SiteId> {
        let each: usize = self.layers.iter().map(|layer| layer.buckets.len()).sum();
        std::iter::from_fn(|| self.unasked.pop_first()).take(most.div_ceil(each.max(1))).collect()
    }

    pub fn has_unasked(&self) -> bool {
        !self.unasked.is_empty()
    }

    /// How many keys it asks for.
    pub fn keys(&self) -> usize {
        self.layers.last().map_or(0, |layer| layer.buckets.len())
    }

    pub fn cut(&self) -> &PendingCut<impl Sized> {
        &self.cut
    }

    pub fn take(&mut self, site: SiteId, log: LogId, (serial, answer): (u64, Answer)) {
        let Some(parts) = self.begun.get_mut(&site).filter(|_| serial == self.serial) else { return };
        let Some(layer) = self.layers.get(parts.len()).filter(|layer| layer.tick == answer.tick) else {
            return;
        };
        let rows = layer.buckets.iter().copied().zip(answer.rows);
        let rows = rows.filter(|(_, rows)| !rows.is_empty() && !answer.window.is_blank()).collect();
        parts.push(Part { log, window: answer.window, rows });
        if parts.len() == self.layers.len() {
            self.cut.add(site, self.begun.remove(&site).unwrap_or_default());
        }
    }

    /// Whether no site that is present owes an answer.
    pub fn is_answered(&mut self, now: Now, present: &[SiteId]) -> bool {
        self.cut.wait_only_for(present);
        !self.has_unasked() && !self.cut.is_waiting() && self.tick() < now.tick()
    }

    pub fn into_answers(self, present: &[SiteId], hashing: Hashing, dims: usize) -> Answers {
        Answers { layers: self.layers, by_site: self.cut.into_parts(present), hashing, dims }
    }
}

impl Answers {
    /// What they say of each tick that was asked for, the oldest first.
    pub fn rounds(
        &self,
        rule: &Rule,
        named: &Named,
        scope: &Scope,
        keys: &Keys,
        workers: Workers,
    ) -> VecDeque<Round> {
        let round = |(nth, layer): (usize, &Layer)| {
            let parts = || self.by_site.iter().map(move |(site, parts)| (*site, &parts[nth]));
            let workers = workers.for_statements(parts().map(|(_, part)| part.rows.len()).sum());
            let mut totals = workers.map(Vec::from_iter(0..1 << JOB_BITS), |job| self.totals(nth, job));
            let windows = Vec::from_iter(parts().map(|(site, part)| (site, &part.window)));
            let reading = findings::SumsReader::new(rule, &windows, scope);
            let finding = |&slot: &Slot| {
                let id = named.id(slot);
                let is_at = |site| self.row(&self.by_site[&site][nth], id).is_some();
                (
                    slot,
                    reading.finding(
                        named.key(slot),
                        totals[self.job_of(self.hashing.bucket(id))].remove(&id),
                        keys.has_alert(slot),
                        is_at,
                    ),
                )
            };
            let findings = layer.slots.iter().map(finding).collect();
            let inputs = parts().map(|(site, it)| {
                (Inputs { site, log: it.log, span: it.window.span }, it.window.gaps.flaw())
            });
            let (source, flaw) = source_of(layer.tick, inputs, scope);
            let source = if nth + 1 == self.layers.len() { source } else { Source::Past };
            let holes = holes_in(windows.iter().map(|(site, window)| (*site, &window.gaps)));
            Round { flaw, holes, ..Round::new(layer.tick, source, findings) }
        };
        self.layers.iter().enumerate().map(round).collect()
    }

    fn job_of(&self, bucket: Bucket) -> usize {
        (self.hashing.ids(bucket).start() >> (KeyId::BITS - JOB_BITS)) as usize
    }

    /// All sites' sums of one job's keys in one layer.
    fn totals(&self, layer: usize, job: usize) -> HashMap<KeyId, Vec<i128>, FixedState> {
        let mut totals = HashMap::default();
        for Part { rows, .. } in self.by_site.values().map(|parts| &parts[layer]) {
            let [start, end] =
                [job, job + 1].map(|job| rows.partition_point(|(it, _)| self.job_of(*it) < job));
            for (id, sums) in rows[start..end].iter().flat_map(|(_, rows)| rows.iter(self.dims)) {
                let total = totals.entry(id).or_insert_with(|| vec![0_i128; self.dims]);
                total.iter_mut().zip(sums).for_each(|(total, sum)| *total = total.wrapping_add(sum));
            }
        }
        totals
    }

    fn row(&self, part: &Part, id: KeyId) -> Option<Sums> {
        let place = part.rows.binary_search_by_key(&self.hashing.bucket(id), |(bucket, _)| *bucket).ok()?;
        part.rows[place].1.get(id, self.dims)
    }

    /// One site's sums for a key at the query's own tick.
    pub fn sums_at(&self, site: SiteId, id: KeyId) -> Option<Sums> {
        self.row(self.by_site.get(&site)?.last()?, id)
    }

    /// Those of each site that has the key.
    pub fn parts(&self, id: KeyId) -> impl Iterator<Item = (SiteId, Sums)> {
        self.by_site.keys().filter_map(move |site| Some((*site, self.sums_at(*site, id)?)))
    }
}

//! Cuts of many keys at once: from the sums that sites push, or from their answers to a query.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::statements::add;
use super::table::Slot;
use crate::message::keyed::{Answer, Query, Window};
use crate::monitor::Scope;
use crate::{Caveat, Cut, Inputs, LogId, Reason, SiteId, Tick};

/// What the sites' windows at one tick cover.
#[derive(Clone, Debug)]
pub(super) struct Coverage {
    pub tick: Tick,
    /// Why no finding at this tick is whole.
    pub flaw: Option<Reason>,
    /// The sites that leave some keys unwatched.
    pub crowded: Vec<SiteId>,
}

impl Coverage {
    pub fn of<'a>(
        tick: Tick,
        windows: impl Iterator<Item = (SiteId, &'a Window)>,
        doubt: Option<Reason>,
        scope: &Scope,
    ) -> Self {
        let (mut covered, mut caveat, mut crowded) = (0, None, Vec::new());
        for (site, window) in windows {
            covered += usize::from(scope.present.binary_search(&site).is_ok());
            caveat = caveat.or_else(|| Some(Reason::Incomplete(site, window.caveat.clone()?)));
            crowded.extend(window.crowded.then_some(site));
        }
        let missing = (covered < scope.present.len()).then_some(Reason::MissingSites);
        Self { tick, flaw: doubt.or(caveat).or(missing), crowded }
    }

    /// Why a key's finding is not whole, given the sites at which it has records.
    pub fn flaw_of(&self, has_records: impl Fn(SiteId) -> bool) -> Option<Reason> {
        let unwatched = || self.crowded.iter().find(|site| !has_records(**site));
        self.flaw.clone().or_else(|| Some(Reason::Incomplete(*unwatched()?, Caveat::TooManyGroups)))
    }
}

/// The batches behind a cut. A site that had no sums at that tick is not part of it.
pub(super) fn inputs<'a>(
    tick: Tick,
    windows: impl Iterator<Item = (SiteId, LogId, &'a Window)>,
    scope: &Scope,
) -> Arc<Cut> {
    let filled = windows.filter(|(_, _, window)| window.caveat != Some(Caveat::Filling));
    let inputs: Vec<_> = filled.map(|(site, log, window)| Inputs { site, log, span: window.span }).collect();
    let is_left_out = |site: &SiteId| inputs.binary_search_by_key(site, |inputs| inputs.site).is_err();
    let excluded = scope.excluded.iter().copied().filter(is_left_out).collect();
    Arc::new(Cut { tick, fleet_version: scope.fleet.version, inputs, excluded })
}

/// A query that is waiting for sites.
#[derive(Clone, Debug)]
pub(super) struct PendingQuery {
    pub query: Arc<Query>,
    /// From when, on the steady clock, sites can answer.
    pub since_ms: u64,
    pub awaited: Vec<SiteId>,
    /// The keys, each with the row at which its answers start.
    pub keys: Vec<(Slot, usize)>,
    dims: usize,
    /// A row for each key and tick, in the order of an answer.
    totals: Vec<i128>,
    answers: BTreeMap<SiteId, (LogId, Arc<Answer>)>,
}

impl PendingQuery {
    pub fn new(query: Query, slots: Vec<Slot>, dims: usize, awaited: &[SiteId], since_ms: u64) -> Self {
        let (mut keys, mut rows) = (Vec::new(), 0);
        for (slot, depth) in slots.into_iter().zip(&query.depths) {
            keys.push((slot, rows));
            rows += usize::from(*depth);
        }
        let (totals, awaited) = (vec![0; rows * dims], awaited.to_vec());
        Self { query: Arc::new(query), since_ms, awaited, keys, dims, totals, answers: BTreeMap::new() }
    }

    pub fn take(&mut self, site: SiteId, log: LogId, answer: Arc<Answer>) {
        let fits = (answer.id, answer.windows.len(), answer.sums.len())
            == (self.query.id, self.query.depth(), self.totals.len());
        if let (Ok(index), true) = (self.awaited.binary_search(&site), fits) {
            self.awaited.remove(index);
            add(&mut self.totals, &answer.sums);
            self.answers.insert(site, (log, answer));
        }
    }

    /// The sites' windows at the tick that lies `back` judged ticks before the query's.
    pub fn windows(&self, back: usize) -> impl Iterator<Item = (SiteId, LogId, &Window)> {
        self.answers.iter().map(move |(site, (log, answer))| (*site, *log, &answer.windows[back]))
    }

    /// A key's sums over all sites at that tick.
    pub fn total(&self, row: usize, back: usize) -> Vec<i128> {
        self.read(&self.totals, row, back)
    }

    /// A key's sums at one site at that tick.
    pub fn part(&self, site: SiteId, row: usize, back: usize) -> Vec<i128> {
        self.answers.get(&site).map(|(_, answer)| self.read(&answer.sums, row, back)).unwrap_or_default()
    }

    fn read(&self, differences: &[i128], row: usize, back: usize) -> Vec<i128> {
        let mut sums = vec![0; self.dims];
        differences[row * self.dims..]
            .chunks_exact(self.dims)
            .take(back + 1)
            .for_each(|step| add(&mut sums, step));
        sums
    }
}

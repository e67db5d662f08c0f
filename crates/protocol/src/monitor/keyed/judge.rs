//! Judging the keys of a round that has closed, and those of a query that has been answered.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::KeyedMonitor;
use super::cut::{Coverage, PendingQuery, inputs};
use super::table::Slot;
use crate::monitor::Scope;
use crate::{Caveat, Cut, Reason, SiteId};

/// What the members of a closed round have in common.
#[derive(Clone, Debug)]
pub(super) struct Round {
    pub coverage: Coverage,
    /// Their shares, added up.
    pub shared: u64,
    /// How many of them do not push every key.
    pub selective: usize,
    /// Their inputs, if all have spoken of this tick.
    pub cut: Option<Arc<Cut>>,
}

fn has_records(sums: &[i128]) -> bool {
    sums.iter().any(|sum| *sum != 0)
}

impl KeyedMonitor {
    /// Judges the keys that have changed. After the round `closes`, late news or a new doubt has them judged again.
    pub(super) fn judge_round(&mut self, closes: bool, scope: &Scope) {
        let have_changed = self.streams.take_changed();
        let old_flaw = self.round.as_ref().and_then(|round| round.coverage.flaw.clone()).filter(|_| !closes);
        let is_newly_doubted = old_flaw.is_none() && self.doubt_at(self.tick, scope).is_some();
        if !(closes || have_changed || is_newly_doubted || self.table.has_changes()) {
            return;
        }
        if have_changed || is_newly_doubted {
            self.answered.1.clear();
        }
        if have_changed {
            self.table.change_all();
            self.alerts.sites_changed();
        }
        let members = || self.streams.statements();
        let mut coverage = Coverage::of(
            self.tick,
            members().map(|(site, it)| (site, &it.window)),
            self.doubt_at(self.tick, scope),
            scope,
        );
        coverage.flaw = coverage.flaw.or(old_flaw);
        let windows = members().map(|(site, it)| (site, it.log, &it.window));
        let cut = self.all_have_spoken().then(|| inputs(self.tick, windows, scope));
        self.cut = match (&cut, self.cut.take()) {
            (Some(cut), _) => Some((cut.clone(), coverage.flaw.clone())),
            (None, old) => old.map(|(cut, flaw)| (cut, coverage.flaw.clone().or(flaw))),
        };
        let (shared, selective) =
            (members().map(|(_, it)| it.share).sum(), members().filter(|(_, it)| !it.pushes_all).count());
        self.round = Some(Round { coverage, shared, selective, cut });

        let mut slots = self.table.take_changed();
        slots.extend(self.alerts.slots().chain(self.open.keys().copied()));
        slots.sort_unstable();
        slots.dedup();
        self.judge_keys(&slots, scope);

        let is_needed = |slot: Slot| {
            self.has_alert(slot) || self.open.contains_key(&slot) || self.directory.mode(slot).is_some()
        };
        let (unused, judged): (Vec<_>, Vec<_>) =
            slots.iter().partition(|&&slot| self.table.totals(slot).names == 0 && !is_needed(slot));
        self.table.free(&unused);
        self.judged.retain(|slot| unused.binary_search(slot).is_err());
        self.judged.extend(judged);
    }

    fn judge_keys(&mut self, slots: &[Slot], scope: &Scope) {
        let Some(round) = &self.round else { return };
        let (tick, interval, dims) = (self.tick, self.rounds.interval, self.table.dims());
        let crowded = self.streams.statements().filter(|(_, statements)| statements.window.crowded);
        let watched: BTreeSet<(Slot, SiteId)> = crowded
            .flat_map(|(site, it)| {
                it.rows(dims).filter(|(_, sums)| has_records(sums)).map(move |(slot, _)| (slot, site))
            })
            .collect();
        let mut cut_keys = Vec::new();
        for &slot in slots {
            let judged = self.alerts.judged(slot);
            // An earlier leader may have left the key open. If it was waiting, the wait goes on from where it was.
            let backlog = if tick == self.first { self.rounds.backlog } else { 0 };
            let oldest = tick - backlog.min(tick.since(self.earliest) / interval) * interval;
            let unproved_since = match judged {
                Some(judged) if judged.0 > 0 => oldest.max(self.rounds.at(judged) + interval).min(tick),
                Some(_) => tick,
                None => oldest,
            };
            let since = self.open.get(&slot).copied().unwrap_or(unproved_since);
            if since > tick || judged > Some(tick) {
                continue; // it is being cut between this round and the next, or has been
            }
            if self.answered.0 == tick && self.answered.1.binary_search(&slot).is_ok() {
                continue;
            }
            let is_settled = if self.is_cut(slot) {
                let flaw = round.coverage.flaw_of(|site| watched.contains(&(slot, site)));
                let across = self.is_across(slot, self.table.sums(slot), flaw.is_none());
                let needs_past = since < tick && (across || judged.is_some());
                if !needs_past {
                    self.alerts.observe(slot, (tick, true), across, flaw);
                    cut_keys.extend(self.has_alert(slot).then_some(slot));
                }
                !needs_past
            } else {
                judged.is_none() && self.bound(slot).is_some_and(|bound| bound >= 0.0)
            };
            if is_settled {
                self.open.remove(&slot);
            } else {
                self.open.insert(slot, since);
            }
        }

        let Some(cut) = &round.cut else { return };
        let parts = LazyCell::new(|| {
            let mut parts: BTreeMap<Slot, Vec<(SiteId, &[i128])>> =
                cut_keys.iter().map(|slot| (*slot, Vec::new())).collect();
            for (site, statements) in self.streams.statements() {
                for (slot, sums) in statements.rows(dims).filter(|(_, sums)| has_records(sums)) {
                    parts.entry(slot).and_modify(|parts| parts.push((site, sums)));
                }
            }
            parts
        });
        for &slot in &cut_keys {
            let parts = || parts[&slot].iter().map(|(site, sums)| (*site, sums.to_vec())).collect();
            self.alerts.publish((slot, self.table.key(slot)), (cut, self.table.sums(slot)), parts, scope);
        }
    }

    /// A count that fires below its limit has a value with no records, until every site has forgotten the key.
    fn is_across(&self, slot: Slot, sums: &[i128], whole: bool) -> bool {
        (has_records(sums) || self.table.totals(slot).names > 0) && self.alerts.is_across(slot, sums, whole)
    }

    /// Judges a query's keys at each tick that it asked for, the oldest first.
    pub(super) fn judge_query(&mut self, pending: &PendingQuery, scope: &Scope) {
        let query = &pending.query;
        let cover = |back: usize| {
            let windows = pending.windows(back).map(|(site, _, window)| (site, window));
            let tick = query.tick - back as u64 * self.rounds.interval;
            Coverage::of(tick, windows, self.doubt_at(tick, scope), scope)
        };
        let coverages: Vec<_> = (0..query.depth()).map(cover).collect();
        let cut = inputs(query.tick, pending.windows(0), scope);
        self.cut = Some((cut.clone(), coverages[0].flaw.clone()));
        self.answered = (query.tick, pending.keys.iter().map(|(slot, _)| *slot).collect());
        self.answered.1.sort_unstable();
        for (&(slot, row), &depth) in pending.keys.iter().zip(&query.depths) {
            if self.open.remove(&slot).is_none() {
                continue;
            }
            for (back, coverage) in coverages.iter().enumerate().take(depth.into()).rev() {
                // A site that has restarted no longer has its past. A wait cannot start there, as it may have been broken.
                let is_blank =
                    pending.windows(back).any(|(_, _, window)| window.caveat == Some(Caveat::Filling));
                if back == 0 || !is_blank {
                    let flaw: Option<Reason> =
                        coverage.flaw_of(|site| has_records(&pending.part(site, row, back)));
                    let across = self.is_across(slot, &pending.total(row, back), flaw.is_none());
                    self.alerts.observe(slot, (coverage.tick, back == 0), across, flaw);
                }
            }
            let parts =
                || cut.inputs.iter().map(|inputs| (inputs.site, pending.part(inputs.site, row, 0))).collect();
            self.alerts.publish((slot, self.table.key(slot)), (&cut, &pending.total(row, 0)), parts, scope);
        }
    }
}

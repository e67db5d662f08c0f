//! Calling for the sheets that a family's rules wait for, and handing them out once every site has answered.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::Rule;

use super::super::{LedgerMonitor, LedgerProver, Phase};
use super::cut::FamilyCut;
use super::roster::Enrolment;
use super::{Call, ROWS_FOR_A_STATEMENT};
use crate::message::ledger::sheet::{Columns, MOST_COLUMNS, SheetRequest};
use crate::timing::{MAX_ROUND_TRIP_MS, MAX_SKEW_MS};
use crate::{Now, SiteId, Tick};

/// A call goes with any order that a site gets, or else this long before its tick ends.
const LEAD_MS: u64 = MAX_SKEW_MS + MAX_ROUND_TRIP_MS;

#[derive(Clone, Debug, Default)]
pub(super) struct Host {
    enrolment: Enrolment,
    calls: u64,
    /// The answers to the latest call so far.
    cut: Option<Arc<FamilyCut>>,
    /// The sites that some rule waits for, and since when on the steady clock.
    awaited: BTreeMap<SiteId, u64>,
    /// Whether its tick is so near that the call can no longer wait for an order to go with.
    is_posted: bool,
    /// Whether sheets have come that it has had no time to add up.
    is_behind: bool,
}

/// Has the monitors that share a family and a scope share their storms. Call it before they are stepped, and again afterward.
pub(crate) fn share_sums<'a>(now: Now, monitors: impl Iterator<Item = (usize, &'a mut LedgerMonitor)>) {
    let kin = |(scope, monitor): &(usize, &mut LedgerMonitor)| (monitor.prover.family.id, *scope);
    let mut all = Vec::from_iter(monitors.filter(|it| kin(it).0.is_some()));
    all.sort_by_key(kin);
    for family in all.chunk_by_mut(|a, b| kin(a) == kin(b)) {
        let mut family = Vec::from_iter(family.iter_mut().map(|(_, monitor)| &mut **monitor));
        // An edit may have put another rule first.
        family[1..].iter_mut().for_each(|it| it.prover.give_up_hosting());
        let mut host = std::mem::take(&mut family[0].prover.family.host);
        host.serve(now, &mut family);
        family[0].prover.family.host = host;
        if family[0].prover.family.host.enrolment.is_empty() || family.len() == 1 {
            family[0].prover.give_up_hosting();
        }
    }
}

/// Each distinct sum gets one place. A rule that would make the rows too wide gets none, and asks its sites itself.
fn columns_of<'a>(rules: impl Iterator<Item = &'a Rule>) -> Vec<Columns> {
    let mut sums = Vec::new();
    let columns = |rule: &Rule| {
        let own = Vec::from_iter(rule.sum_keys().iter().copied().zip(rule.windows.iter().copied()));
        (sums.len() + own.iter().filter(|it| !sums.contains(*it)).count() <= MOST_COLUMNS).then_some(())?;
        let mut place = |sum| {
            sums.iter().position(|other| *other == sum).unwrap_or_else(|| {
                sums.push(sum);
                sums.len() - 1
            })
        };
        Some(Columns { rule: rule.fingerprint, places: own.into_iter().map(&mut place).collect() })
    };
    rules.filter_map(columns).collect()
}

impl Host {
    fn serve(&mut self, now: Now, family: &mut [&mut LedgerMonitor]) {
        let has_siblings = family.len() > 1;
        for nth in 0..family.len() {
            let prover = &mut family[nth].prover;
            let Some((open, tick)) = prover.take_offer() else { continue };
            let is_taken = has_siblings && self.enrolment.admit(&open, tick, family);
            family[nth].prover.answer_offer(is_taken);
        }
        let is_live = has_siblings && !self.enrolment.is_empty();
        family.iter_mut().for_each(|it| it.prover.family.member.note_family(has_siblings, is_live));
        if is_live {
            self.gather(now, family);
        }
    }

    fn gather(&mut self, now: Now, family: &mut [&mut LedgerMonitor]) {
        let provers = || family.iter().map(|it| &it.prover);
        // The rule that is furthest behind comes first. Between rounds it calls ahead, so that sheets come with the updates.
        let wanted = provers().filter(|it| it.awaits_sheets()).map(|it| it.tick).min();
        let next = || {
            let is_idle = provers().all(|it| matches!(it.phase, Phase::Closed));
            provers().map(|it| it.tick + it.cadence.interval).max().filter(|_| is_idle)
        };
        self.is_behind = false;
        let Some(tick) = wanted.or_else(next) else { return self.awaited.clear() };
        self.enrolment.review(tick, family);
        if self.enrolment.is_empty() {
            return family.iter_mut().for_each(|it| it.prover.family.member.note_family(true, false));
        }
        let rules = columns_of(family.iter().map(|it| &**it.rule()));
        let is_current = |call: &Call| {
            call.tick == tick && call.rules == rules && Arc::ptr_eq(&call.roster, &self.enrolment.roster)
        };
        let is_new = !self.cut.as_ref().is_some_and(|cut| is_current(&cut.call));
        if is_new {
            self.calls += 1;
            let call = Call { serial: self.calls, tick, rules, roster: self.enrolment.roster.clone() };
            self.cut = Some(Arc::new(FamilyCut::new(Arc::new(call), family[0].prover.hashing)));
        }
        if is_new || wanted.is_none() {
            self.awaited.clear();
        }
        let is_near = now.unix_ms + LEAD_MS >= tick.end_ms();
        let was_posted = std::mem::replace(&mut self.is_posted, is_near);
        if !is_new && wanted.is_none() && was_posted == is_near {
            return;
        }
        let asker = family
            .iter()
            .map(|it| &it.prover)
            .find(|it| wanted.is_none() || (it.tick == tick && it.awaits_sheets()));
        let feeds = asker.into_iter().flat_map(|it| it.feeds.iter());
        let sites = Vec::from_iter(
            feeds.filter(|(_, it)| it.is_present && it.sheets().is_able).map(|(site, _)| *site),
        );
        if self.collect(now, &sites, wanted, &mut family[0].prover) && wanted.is_some() {
            let due = family.iter_mut().filter(|it| it.prover.tick == tick);
            due.for_each(|it| it.prover.family.member.receive(self.cut.clone()));
        }
    }

    /// Asks those of these sites that have yet to be, and adds up what has come. True once all have answered.
    fn collect(&mut self, now: Now, sites: &[SiteId], wanted: Option<Tick>, host: &mut LedgerProver) -> bool {
        let Some(cut) = &mut self.cut else { return false };
        let (call, mut rows_left) =
            (cut.call.clone(), host.crew.statements.saturating_mul(ROWS_FOR_A_STATEMENT));
        // Nearly all sites have the same roster, and so get the same bytes.
        let (mut requests, mut awaited) = (BTreeMap::<Option<u64>, Arc<[u8]>>::new(), BTreeMap::new());
        for &site in sites {
            let Some(line) = host.feeds.get(&site).map(|feed| feed.sheets()) else { continue };
            if let Some(filed) = line.answer_to(&call) {
                if cut.sheets().get(&site).is_none_or(|(_, sheet)| !Arc::ptr_eq(sheet, &filed.1)) {
                    self.is_behind |= rows_left == 0;
                    if rows_left > 0 {
                        rows_left = rows_left.saturating_sub(filed.1.ids().len());
                        Arc::make_mut(cut).set(site, Some(filed.clone()));
                    }
                }
                continue;
            }
            let is_asked = line.told.as_ref().is_some_and(|told| told.serial == call.serial);
            if !is_asked {
                let request = requests.entry(line.told.as_ref().map(|it| it.serial)).or_insert_with(|| {
                    let roster = call.roster.edit_from(line.told.as_ref().map(|it| &*it.roster));
                    SheetRequest { serial: call.serial, tick: call.tick, rules: call.rules.clone(), roster }
                        .encode()
                        .into()
                });
                host.feeds.entry(site).and_modify(|feed| {
                    feed.write_limits(request);
                    feed.sheets_mut().note_asked(&call);
                });
            }
            let is_unsent = host.feeds[&site].stream().has_news(u64::MAX);
            match wanted {
                Some(tick) if !is_asked || (is_unsent && !self.awaited.contains_key(&site)) => {
                    host.orders.post_request(site, tick);
                }
                None if is_unsent && self.is_posted => host.orders.post_upkeep(site),
                _ => {}
            }
            let since_ms = self.awaited.get(&site).filter(|_| is_asked).copied().unwrap_or(now.steady_ms);
            awaited.extend(wanted.map(|_| (site, since_ms)));
        }
        self.awaited = awaited;
        self.awaited.is_empty() && !self.is_behind
    }
}

impl LedgerProver {
    fn give_up_hosting(&mut self) {
        let host = &mut self.family.host;
        if host.cut.is_some() || !host.enrolment.is_empty() {
            *host = Host { calls: host.calls, ..Host::default() };
            self.feeds.values_mut().for_each(|feed| feed.sheets_mut().forget());
        }
    }

    /// The sites that owe it a sheet, and since when on the steady clock.
    pub(in super::super) fn owing_sheets(&self) -> impl Iterator<Item = (SiteId, u64)> {
        self.family.host.awaited.iter().map(|(site, since_ms)| (*site, *since_ms))
    }

    pub(in super::super) fn has_family_work_left(&self) -> bool {
        self.family.host.is_behind || self.family.member.has_news()
    }
}

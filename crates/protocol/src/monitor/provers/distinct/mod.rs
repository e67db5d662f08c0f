//! Between the prover of a distinct rule and the kernel. docs/internals/distinct.md has the argument.
//!
//! The prover adds up the sites' own counts. That total is never under the fleet's count, so what it proves calm is calm. But
//! its cuts say nothing of how many values the sites share. So a round is held until the sites have given their hashes for
//! the keys that it has cut, and the kernel gets the count of those in place of each total.

mod line;
mod wanted;

use std::any::Any;
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use safezone_rules::GroupKey;
use safezone_rules::distinct::COUNT_SUM;

use self::line::{HashLine, NeededAnswer};
use self::wanted::{WantedKey, WantedKeys};
use super::ledger::{Allowance, Backlog, Posting, Route};
use crate::message::Report;
use crate::message::distinct::{HashOrder, HashReport};
use crate::message::ledger::KeyId;
use crate::monitor::scope::Scope;
use crate::monitor::statuses::prover::{Finding, Round, Source};
use crate::monitor::statuses::{Monitor, Prover, Recounter, Slot, Subject};
use crate::{Caveat, LogId, Now, Reason, SiteId, Tick};

/// A key stays listed for this many rounds after the last that needed it, since one that is near its limit may soon be again.
const KEPT_ROUNDS: u64 = 4;

/// One step of the leader unites about so many hashes, which takes some 10 ms.
const HASHES_PER_STEP: usize = 500_000;

/// A site whose bytes keep coming is not late for this long.
const MAX_TRANSFER_MS: u64 = 10_000;

#[derive(Clone, Debug)]
pub(crate) struct Unions {
    interval: u64,
    wanted: WantedKeys,
    /// There are none while no key is wanted, so a calm rule costs what any total does.
    lines: BTreeMap<SiteId, HashLine>,
    /// What the id of the last line was made of.
    last_id: (u64, u64),
    /// The sites that have bytes to come.
    backlogged: BTreeSet<SiteId>,
    /// The bytes that the leader's line made room for and that have come, each with when it did so.
    delivered: Vec<(u64, u64)>,
    held: Option<Held>,
    posted: BTreeMap<SiteId, Posting>,
}

/// A round that waits for hashes.
#[derive(Clone, Debug)]
struct Held {
    round: Round,
    /// The sites that its totals are over, each with its log and the last batch that they count, if the round names those.
    sites: Vec<(SiteId, Option<(LogId, u64)>)>,
    /// The sites that were present when it came.
    present: Vec<SiteId>,
    /// The places of the findings that still have a total. The key with the lowest number is last.
    totals: Vec<usize>,
    /// Those for which the hashes at hand were too few.
    again: Vec<usize>,
    need: NeededAnswer,
    /// The sites that have yet to meet that need, and since when on the steady clock.
    awaited: (Vec<SiteId>, u64),
}

impl Unions {
    pub fn of(subject: &Subject) -> Option<Box<dyn Recounter>> {
        let rule = subject.names.rule();
        rule.is_distinct().then(|| {
            let (wanted, lines, backlogged, delivered, held, posted) = Default::default();
            let (interval, last_id) = (subject.cadence.interval, (0, rule.fingerprint));
            Box::new(Self { interval, wanted, lines, last_id, backlogged, delivered, held, posted }) as _
        })
    }

    fn hold<'a>(
        &mut self,
        now: Now,
        mut round: Round,
        scope: &Scope,
        key: impl Fn(Slot) -> Option<&'a GroupKey>,
    ) {
        let sites = match &round.source {
            Source::Cut(cut) => Vec::from_iter(
                cut.inputs.iter().map(|it| (it.site, Some((it.log, it.span.map_or(0, |span| span.last))))),
            ),
            _ => scope.without(&round.latecomers).present.iter().map(|site| (*site, None)).collect(),
        };
        let (mut totals, whole) = (Vec::new(), GroupKey::new([""]));
        assert!(round.still_across.is_clear(), "a total does not show that a distinct count is across");
        for (place, (slot, finding)) in round.findings.iter_mut().enumerate() {
            match finding {
                // Sites that have one value between them share none.
                Finding::Exact(sums, _) if sums[COUNT_SUM] > 1 => {
                    self.wanted.want((*slot, key(*slot).unwrap_or(&whole)), total_in(sums), now.tick());
                    totals.push(place);
                }
                Finding::Proved { across: true } => *finding = Finding::Open,
                _ => {}
            }
        }
        let ago = |rounds: u64| now.tick() - rounds * self.interval;
        self.wanted.forget(ago(KEPT_ROUNDS), ago(2 * KEPT_ROUNDS));
        self.lines.values_mut().for_each(|line| line.grant.note_round());
        let (need, present) = (NeededAnswer { tick: round.tick, edition: 0 }, scope.present.clone());
        self.held = Some(Held {
            round,
            sites,
            present,
            totals: Vec::new(),
            again: totals,
            need,
            awaited: Default::default(),
        });
    }

    /// The round that it holds, once that has every value. `None` if it awaits hashes, or has done a step's share of the work.
    fn release(&mut self, now: Now, scope: &Scope) -> Option<Round> {
        let mut held = self.held.take()?;
        let mut work = 0;
        while !(held.totals.is_empty() && held.again.is_empty()) {
            if held.totals.is_empty() {
                held.totals = std::mem::take(&mut held.again);
                let entry = |place: &usize| self.wanted.entry(held.round.findings[*place].0);
                held.totals.sort_by_cached_key(|place| Reverse(entry(place).listed.number));
                held.need.edition = held.totals.iter().map(|place| entry(place).since).max()?;
                held.awaited.1 = now.steady_ms;
            }
            self.seek(now, &mut held, scope);
            if !held.awaited.0.is_empty() || work >= HASHES_PER_STEP {
                self.held = Some(held);
                return None;
            }
            work += self.unite(&mut held, scope, HASHES_PER_STEP - work);
        }
        // A site that has returned meanwhile is not in it, although nothing is in doubt any more.
        if scope.present.iter().any(|site| held.present.binary_search(site).is_err()) {
            held.round.flaw.get_or_insert(Reason::MissingSites);
        }
        self.tell_sites(scope);
        Some(held.round)
    }

    /// Has each line come as near to what the round needs as it can.
    fn seek(&mut self, now: Now, held: &mut Held, scope: &Scope) {
        held.awaited.0.clear();
        for &(site, _) in held.sites.iter().filter(|(site, _)| is_present(*site, scope)) {
            let line = self.lines.entry(site).or_insert_with(|| {
                self.last_id.0 = now.unix_ms.max(self.last_id.0 + 1);
                HashLine::new(id_of(self.last_id))
            });
            match line.seek(held.need, &mut self.wanted) {
                Ok(_) if line.meets(held.need) => continue,
                Ok(true) => _ = self.posted.insert(site, Posting::Request(Reverse(held.need.tick))),
                Ok(false) => {}
                Err(_) => _ = self.lines.remove(&site),
            }
            held.awaited.0.push(site);
        }
    }

    /// Puts values in the place of totals until it has had about `most` hashes. Gives how many it has had.
    fn unite(&mut self, held: &mut Held, scope: &Scope, most: usize) -> usize {
        let is_in_round = BTreeSet::from_iter(held.sites.iter().map(|(site, _)| *site));
        let (at_hand, mut away): (BTreeMap<_, _>, BTreeMap<_, _>) =
            self.lines.iter_mut().partition(|(site, _)| is_in_round.contains(site));
        let (mut lines, round) = (Vec::new(), &mut held.round);
        for &(site, counted) in &held.sites {
            match at_hand
                .get(&site)
                .map(|line| &**line)
                .filter(|_| is_present(site, scope))
                .filter(|line| line.has_values(counted))
            {
                Some(line) => lines.push((site, line.shown.reader())),
                // That is as if it had given no sums for the tick.
                None => {
                    round.flaw = Some(Reason::Incomplete(site, Caveat::Filling));
                    round.source =
                        if matches!(round.source, Source::Past) { Source::Past } else { Source::Void };
                }
            }
        }
        let (mut work, mut hashes) = (0, Vec::new());
        while work < most
            && let Some(place) = held.totals.pop()
        {
            let (slot, Finding::Exact(sums, crowded)) = &mut round.findings[place] else { continue };
            let listed = &self.wanted.entry(*slot).listed;
            hashes.clear();
            for (_, line) in lines.iter_mut().filter(|(site, _)| crowded.sites.binary_search(site).is_err()) {
                hashes.extend(line.hashes_of(listed.number, listed.bound));
            }
            work += 1 + lines.len() + hashes.len();
            let (value, next) = listed.bound.unite(&mut hashes, total_in(sums));
            if lines.len() == held.sites.len() {
                away.values_mut().for_each(|line| line.note_absence(listed, &hashes));
            }
            self.wanted.set_bound(*slot, next);
            match value {
                Some(value) => sums[COUNT_SUM] = value.into(),
                None => held.again.push(place),
            }
        }
        work
    }

    /// Tells the sites of keys and hashes that are no longer wanted. An order with no section ends a stream.
    fn tell_sites(&mut self, scope: &Scope) {
        let is_over = self.wanted.is_empty();
        self.lines.retain(|site, line| {
            let goes_on = !(is_over && is_present(*site, scope)) && scope.members.binary_search(site).is_ok();
            // One that is away is told when it is next asked.
            if !goes_on || (is_present(*site, scope) && line.tell(&mut self.wanted)) {
                self.posted.entry(*site).or_insert(Posting::Upkeep);
            }
            goes_on
        });
    }

    /// Takes in any report of a site's, with its section for this rule. `affords` says whether the leader's line can carry
    /// so many bytes a second time.
    pub fn receive(
        &mut self,
        now: Now,
        site: SiteId,
        (report, section): (&Report, Option<&HashReport>),
        affords: impl FnOnce(u64) -> bool,
    ) {
        let Some(line) = self.lines.get_mut(&site) else { return };
        if line.receive(now, report, section, affords).is_err() {
            return drop(self.lines.remove(&site));
        }
        if line.needs_order() {
            self.posted.entry(site).or_insert(Posting::Upkeep);
        }
        self.backlogged.insert(site);
        self.delivered.extend(line.grant.take_delivered());
    }

    /// The streams that have bytes to come.
    pub fn backlogs(&mut self, now: Now) -> Vec<Backlog> {
        let mut backlogs = Vec::new();
        self.backlogged.retain(|site| {
            self.lines
                .get_mut(site)
                .and_then(|line| line.backlog(now, *site))
                .map(|it| backlogs.push(it))
                .is_some()
        });
        backlogs
    }

    pub fn take_delivered(&mut self) -> Vec<(u64, u64)> {
        std::mem::take(&mut self.delivered)
    }

    /// The leader's line has room for this many more of a site's bytes.
    pub fn widen(&mut self, now: Now, site: SiteId, bytes: u64) {
        self.lines.entry(site).and_modify(|line| line.grant.widen(now, bytes));
        self.posted.entry(site).or_insert(Posting::Upkeep);
    }

    /// The sites that are owed an order.
    pub fn take_postings(&mut self) -> BTreeMap<SiteId, Posting> {
        std::mem::take(&mut self.posted)
    }

    /// What a site is to be told. `repeats` says that the last order may have been lost.
    pub fn order_for(
        &mut self,
        site: SiteId,
        route: Route,
        repeats: bool,
        allowance: Allowance,
    ) -> Option<HashOrder> {
        Some(self.lines.get_mut(&site)?.order(route, repeats, allowance))
    }
}

fn is_present(site: SiteId, scope: &Scope) -> bool {
    scope.present.binary_search(&site).is_ok()
}

fn total_in(sums: &[i128]) -> u64 {
    u64::try_from(sums[COUNT_SUM]).unwrap_or(u64::MAX)
}

/// It differs from that of any line which the site has lately had, for this rule or another.
#[expect(clippy::cast_possible_truncation, reason = "only the low bits differ")]
fn id_of((started_ms, fingerprint): (u64, u64)) -> u32 {
    started_ms.wrapping_add(fingerprint) as u32
}

impl Recounter for Unions {
    fn begin<'a>(
        &mut self,
        now: Now,
        round: Round,
        scope: &Scope,
        key: &dyn Fn(Slot) -> Option<&'a GroupKey>,
    ) {
        self.hold(now, round, scope, key);
    }

    fn finish(&mut self, now: Now, scope: &Scope) -> Option<Round> {
        self.release(now, scope)
    }

    fn holds_round(&self) -> bool {
        self.held.is_some()
    }

    fn has_work_left(&self) -> bool {
        self.held.as_ref().is_some_and(|held| held.awaited.0.is_empty())
    }

    fn take_round(&mut self) -> Option<Round> {
        Some(self.held.take()?.round)
    }

    fn awaited(&self) -> Box<dyn Iterator<Item = (SiteId, u64)> + '_> {
        Box::new(self.held.iter().flat_map(move |Held { awaited: (sites, since_ms), .. }| {
            sites.iter().map(move |site| {
                let moved_ms = self.lines.get(site).map_or(0, HashLine::moved_ms);
                (*site, moved_ms.clamp(*since_ms, since_ms + MAX_TRANSFER_MS))
            })
        }))
    }

    fn parts_alone<'a>(
        &self,
        slots: &[Slot],
        name: &dyn Fn(Slot) -> (Option<&'a GroupKey>, KeyId),
    ) -> BTreeMap<(SiteId, KeyId), f64> {
        let (mut parts, whole) = (BTreeMap::new(), LazyCell::new(|| GroupKey::new([""])));
        for (site, line) in self.lines.iter().filter(|(_, line)| !line.alone.is_empty()) {
            let part = |slot: &Slot| {
                let (key, id) = name(*slot);
                Some(((*site, id), *line.alone.get(key.unwrap_or(&whole))?))
            };
            parts.extend(slots.iter().filter_map(part));
        }
        parts
    }

    fn value_over(
        &self,
        tick: Tick,
        (slot, key): (Slot, Option<&GroupKey>),
        sites: &[SiteId],
    ) -> Option<u64> {
        let WantedKey { listed, since, .. } =
            self.wanted.get(slot).filter(|it| key.is_none_or(|key| it.listed.key == *key))?;
        let mut hashes = Vec::new();
        for site in sites {
            let line = self.lines.get(site).filter(|it| it.meets(NeededAnswer { tick, edition: *since }))?;
            hashes.extend(line.shown.reader().hashes_of(listed.number, listed.bound));
        }
        Some(listed.bound.count(&mut hashes))
    }

    fn boxed_clone(&self) -> Box<dyn Recounter> {
        Box::new(self.clone())
    }
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// It has these if its rule is a distinct one.
    pub fn unions_mut(&mut self) -> Option<&mut Unions> {
        (self.recounter_mut()? as &mut dyn Any).downcast_mut()
    }
}

//! A simulated site's real [`Sources`], the shippers that feed them, and what the checker is told of both.

use std::ops::Range;

use safezone_protocol::message::lookup::{Answer, Found, Question};
use safezone_protocol::message::{FromSite, ToSite};
use safezone_protocol::{Caveat, Gaps, Now, SealedTick, TICK_MS, Tick, source_lists};
use safezone_simnet::Node;
use safezone_site::sources::{Claim, Delivery, Lines, Notice, Sources, Start};
use serde::{Deserialize, Serialize};

use super::{Entry, LATE_SPAN_TICKS, Log};
use crate::promises::{FaultKind, FaultSpan};
use crate::sim::backlogs::place_in_a_hundred;
use crate::sim::plan::{Fault, Plan};
use crate::sim::world::Outside;

/// A site has so many named sources. Each tick's batch is of one of them, so each speaks at least every 1.8 s.
const SOURCES: usize = 10;
/// One that speaks every 2 s lags once it is 4 s behind. The checker goes by a second less and a second more.
const LAGS_AFTER_TICKS: Range<u64> = 30..50;
/// So many late records of one source raise no doubt.
const STRAYS: usize = 30;
/// A site that has stood still for longer than this has been paused.
const PAUSE_MS: u64 = 2_000;

/// How the sites' input is shipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shippers {
    /// With no name, so a site's restarts and pauses are holes.
    Nameless,
    /// By ten sources, which say what they cover. Whatever they hold back or drop is a hole.
    Named,
}

/// By source, the last tick that a site has been sent, once it has been sent any.
pub type Delivered = [Option<Tick>; SOURCES];

pub struct Coverage {
    sources: Sources,
    /// With none, only late records make gaps.
    shippers: Option<Shippers>,
    marked_ms: Option<u64>,
}

fn source_of(tick: Tick) -> usize {
    place_in_a_hundred(tick) as usize * SOURCES / 100
}

impl Coverage {
    /// That of a process that starts. Without shippers, only a site whose input is ever late has any.
    pub(super) fn start(plan: &Plan, site: usize, log: &Log, now: Tick) -> Option<Self> {
        let is_late = |fault: &Fault| matches!(fault, Fault::LateInput(late, _) if *late == site);
        (plan.shippers.is_some() || plan.episodes.iter().any(|it| is_late(&it.fault))).then_some(())?;
        let ran = log.entries.last().map_or(log.sealed, |it| it.tick.max(log.sealed));
        let start = |now| Start { ran: ran.min(now), sealed: log.sealed, now, last_batch: None };
        let mut coverage = Self { sources: Sources::default(), shippers: plan.shippers, marked_ms: None };
        if log.sources.is_some() || plan.shippers == Some(Shippers::Named) {
            coverage.sources = Sources::load(log.sources.as_deref(), start(now));
            return Some(coverage);
        }
        coverage.sources = Sources::load(None, start(log.entries.first().map_or(now, |it| it.tick)));
        for entry in &log.entries {
            coverage.deliver(entry);
            coverage.sources.seal(entry.tick, &entry.rules.0);
        }
        Some(coverage)
    }

    /// What a named source says with the batch of a tick that is so old.
    pub(super) fn claim(&self, now: Now, written: Tick, age_ms: u64, has_batch: bool) -> Option<Claim> {
        (self.shippers == Some(Shippers::Named)).then_some(())?;
        let source = source_of(written);
        let from_age_ms = age_ms + TICK_MS * (1..).find(|ticks| source_of(written - *ticks) == source)?;
        let query = format!("source={source}&every_ms=2000&from_age_ms={from_age_ms}&to_age_ms={age_ms}");
        self.sources.read(Notice::parse(&query).ok()??, now, now.unix_ms, has_batch)
    }

    /// A source has no records for its interval.
    pub(super) fn hear(&mut self, now: Now, claim: Claim) {
        self.sources.hear(now.tick(), Delivery { claim: Some(claim), ..Delivery::default() });
    }

    /// A batch is durable.
    pub(super) fn deliver(&mut self, entry: &Entry) {
        let rules = &entry.rules.0;
        let lines = Lines::new(rules, entry.batch.records as u64, entry.pane(rules).counted(rules));
        let (claim, lines) =
            (entry.claim.as_ref().map(|it| it.0.clone()), Some(lines.with_flaws(0, entry.late.into())));
        self.sources.hear(entry.tick, Delivery { claim, lines, has_batch: true, ..Delivery::default() });
    }

    /// Adds its gaps to a sealed tick, and saves what is due.
    pub(super) fn mark(&mut self, now: Now, sealed: &mut SealedTick, log: &mut Log) {
        let still_ms = self.marked_ms.replace(now.steady_ms).map_or(0, |ms| now.steady_ms - ms);
        if self.shippers.is_some() && still_ms > PAUSE_MS {
            self.sources.note_downtime(now.tick() - still_ms / TICK_MS, now.tick());
        }
        let (gaps, summary) = self.sources.seal(sealed.tick, &sealed.rules);
        sealed.add_gaps(gaps);
        if self.shippers == Some(Shippers::Named) {
            sealed.input.sources.digest = summary.digest;
        }
        if self.shippers.is_some()
            && sealed.tick.0.is_multiple_of(1_000 / TICK_MS)
            && let Some((json, news)) = self.sources.to_save(false)
        {
            log.sources = Some(json);
            self.sources.handle_saved(news);
        }
    }

    /// The answer to a message, if that is the leader's question about the sources.
    pub(super) fn answer(&mut self, now: Now, message: &ToSite, log: &Log) -> Option<FromSite> {
        let ToSite::Lookup(lookup) = message else { return None };
        let Question::Explain(question) = &lookup.question else { return None };
        let question = source_lists::unpack::<source_lists::Question>(question)?;
        (lookup.id == source_lists::LOOKUP_ID && question.log == log.id).then_some(())?;
        let answer = Answer::Explain(source_lists::pack(&self.sources.answer(now.tick(), question)));
        Some(FromSite::Found(Found { id: lookup.id, answer }))
    }
}

impl Log {
    /// A named source's request for a tick has been taken.
    pub(super) fn note_delivered(&mut self, written: Tick) {
        let last = &mut self.delivered[source_of(written)];
        *last = Some(written).max(*last);
    }

    /// Tells the checker at which ticks up to this one the site is blind, or may be. That is worked out by other code than the
    /// site's. A start or a pause skips some ticks' seals, but what was so at those still counts.
    pub(super) fn seal(&mut self, sealed: &SealedTick, node: Node, outside: &mut Outside) {
        let tick = sealed.tick;
        let first = (std::mem::replace(&mut self.sealed, tick) + 1).min(tick);
        let Node::Site(host) = node else { return };
        let site = outside.site_of_host[host];
        let oldest = self.entries.first().map_or(tick + 1, |it| it.tick);
        let is_blind = |tick: &Tick| self.is_mostly_late(*tick) || self.do_all_lag(*tick);
        (first.max(oldest).0..=tick.0)
            .map(Tick)
            .filter(is_blind)
            .for_each(|tick| note_blind(outside, site, tick));

        let is_named = outside.plan.shippers == Some(Shippers::Named);
        let is_behind =
            |source: &usize| self.delivered[*source].is_none_or(|it| tick > it + LAGS_AFTER_TICKS.start);
        let behind = Vec::from_iter((0..SOURCES).filter(|source| is_named && is_behind(source)));
        for (index, rule) in sealed.rules.rules().iter().enumerate() {
            let mut gaps = Gaps::of_rule(&sealed.gaps, index).iter();
            let is_late = gaps.any(|gap| gap.is_growing && gap.cause == Caveat::LateRecords)
                && (self.may_fill_window(tick, rule.shortest_window_ticks())
                    || self.may_be_one_sources(tick));
            // Weighing a source takes long, and matters only if the site has doubts.
            let may_lag = match behind[..] {
                [] => false,
                [source] => {
                    Gaps::of_rule(&sealed.gaps, index).forbid_safe()
                        && self.is_small(source, sealed, index) != Some(true)
                }
                _ => true,
            };
            if is_late || may_lag {
                let of_site =
                    outside.record.uncounted.entry(rule.name.clone()).or_default().entry(site).or_default();
                let causes = [(is_late, &mut of_site.late), (may_lag, &mut of_site.lagging)];
                for (_, spells) in causes.into_iter().filter(|(is_so, _)| *is_so) {
                    match spells.last_mut().filter(|last| last.end >= first.0) {
                        Some(last) => last.end = last.end.max(tick.0 + 1),
                        None => spells.push(tick.0..tick.0 + 1),
                    }
                }
            }
        }
    }

    /// Whether a source has been well within the tolerance, by all records and by a rule's, over any span that a site may go by.
    /// None if the log cannot say, as after an edit or beside another source's backlog.
    fn is_small(&self, source: usize, sealed: &SealedTick, rule: usize) -> Option<bool> {
        let (rules, last) = (&sealed.rules, self.delivered[source]?);
        let window_ticks = rules.rules()[rule].windows.iter().map(|it| it.ticks).max()?;
        let spans = [50, 75, 100, window_ticks];
        let start = last - window_ticks.max(100);
        self.entries.first().filter(|it| it.tick < start)?;
        let (mut batches, mut arrived) = (Vec::new(), last);
        for entry in self.entries.iter().rev().take_while(|it| it.tick > start) {
            let written = entry.claim.as_ref()?.1;
            let is_own = source_of(written) == source;
            (entry.rules.0.digest() == rules.digest() && (is_own || entry.tick.since(written) < 10))
                .then_some(())?;
            arrived = if is_own { arrived.max(entry.tick) } else { arrived };
            batches.push((
                is_own,
                written,
                [entry.batch.records as u64, entry.pane(rules).counted(rules)[rule]],
            ));
        }
        let count = |of_source: bool, end: Tick, span: u64, kind: usize| {
            let within = batches.iter().filter(|it| it.0 == of_source && it.1 <= end && it.1 + span > end);
            within.map(|it| it.2[kind]).sum::<u64>() as f64
        };
        let ends = [last, arrived, sealed.tick.min(arrived + LAGS_AFTER_TICKS.end)];
        let most = 0.7 * rules.source_policy().tolerance;
        Some(spans.into_iter().flat_map(|span| ends.map(|end| (span, end))).all(|(span, end)| {
            let [all, of_rule] =
                [0, 1].map(|kind| [count(true, last, span, kind), count(false, end, span, kind)]);
            all[1] >= 100.0 && [all, of_rule].iter().all(|[own, others]| *own <= most * (own + others))
        }))
    }

    /// Whether late records may be over 40% of one named source's last few requests.
    fn may_be_one_sources(&self, tick: Tick) -> bool {
        let recent = self.entries.iter().rev().take_while(|entry| entry.tick + 2 * LATE_SPAN_TICKS > tick);
        let mut excess = [0; SOURCES];
        recent.filter_map(|entry| Some((entry, entry.claim.as_ref()?.1))).any(|(entry, written)| {
            let own = &mut excess[source_of(written)];
            *own += 3 * i64::from(entry.late) - 2 * entry.batch.records as i64;
            *own > 0
        })
    }

    fn do_all_lag(&self, tick: Tick) -> bool {
        self.delivered.iter().all(|it| it.is_some_and(|it| tick > it + LAGS_AFTER_TICKS.end))
    }

    /// Whether late records were the most in a window, or in what a site has seen of it since an edit. A site keeps the oldest
    /// eighth of a window only roughly.
    fn may_fill_window(&self, tick: Tick, window_ticks: u64) -> bool {
        let recent = self.entries.iter().rev().skip_while(|entry| entry.tick > tick);
        let recent = recent.take_while(|entry| entry.tick + window_ticks + window_ticks.div_ceil(8) > tick);
        let mut excess = 0;
        recent.into_iter().any(|entry| {
            let is_inside = entry.tick + window_ticks > tick + window_ticks.div_ceil(8);
            excess += i64::from(entry.late) - if is_inside { entry.batch.records as i64 } else { 0 };
            excess > 0
        })
    }

    /// Whether most records of the 10 s up to a tick were late, and more than some source's strays. The site works that out by
    /// other code.
    fn is_mostly_late(&self, tick: Tick) -> bool {
        let recent = self.entries.iter().rev().skip_while(|entry| entry.tick > tick);
        let recent = recent.take_while(|entry| entry.tick + LATE_SPAN_TICKS > tick);
        let mut counts = [[0; 2]; SOURCES];
        for entry in recent {
            let [late, good] = &mut counts[entry.claim.as_ref().map_or(0, |it| source_of(it.1))];
            (*late, *good) = (*late + entry.late as usize, *good + entry.batch.records);
        }
        counts.iter().any(|&[late, good]| late > good.max(STRAYS))
            && counts.iter().map(|it| it[0]).sum::<usize>() > counts.iter().map(|it| it[1]).sum()
    }
}

/// Tells the checker that a site is blind at the tick `sealed`.
fn note_blind(outside: &mut Outside, site: usize, sealed: Tick) {
    let (from_ms, until_ms, kind) = ((sealed - 1).end_ms(), sealed.end_ms(), FaultKind::RefusingLate(site));
    match outside.record.faults.iter_mut().rfind(|fault| fault.kind == kind && fault.until_ms == from_ms) {
        Some(fault) => fault.until_ms = until_ms,
        None => outside.record.faults.push(FaultSpan { from_ms, until_ms, kind }),
    }
}

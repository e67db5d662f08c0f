//! Closing a round: judging the buckets that have changed, and directing the sites until none is open.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use itertools::Itertools;
use smallvec::SmallVec;

use safezone_zones::{Condition, Side};

use super::book::Marks;
use super::findings::{Listed, has_records};
use super::proof::{KeyTally, Proof, Tally};
use super::unsent::{Draft, Unsent, Wish};
use super::{Attempt, LedgerProver, NEWS_MS, Phase};
use crate::message::ledger::{Bucket, KeyId, Mode, Statement};
use crate::monitor::prover::Round;
use crate::monitor::{Keys, Scope};
use crate::timing::{PATIENCE_MS, PROMISE_MS};
use crate::{Now, SiteId};

/// However little else a step of the leader may do, it judges this many buckets.
const LEAST_JUDGED: usize = 4_096;

/// A step is large if having every site push what is open would take more directives than this.
const LARGE_STEP: usize = 500_000;

/// With more than this, it cannot end within the 3 s deadline.
const HOPELESS_STEP: usize = 4_000_000;

/// With the 3 s deadline, more names than this are shared out among a few of each key's sites.
const MANY_NAMES: usize = 500;
const NAMING_SITES: usize = 8;

/// When more keys than this are open, few are across. If there is time, their names are asked for once that is known.
const MOST_NAMED_AHEAD: usize = 30_000;

/// To survey a key is so many times less work than for the kernel to judge it.
const SURVEYED_SLICES: usize = 2;

/// With more keys across than this, or than a slice has, a survey passes over those that have not changed.
const STORM_KEYS: usize = 500;

/// It passes over so many in the time that one takes to add up.
const PASSED_FOR_A_TALLY: usize = 8;

/// Under a long `for`, so many steps of a round may ask only the sites that the policy picks. Otherwise one may. From
/// the next step on, every site pushes what is open.
const SLOW_CHEAP_STEPS: u32 = 5;

/// With the 3 s deadline, there is time for a cheaper step only this long after the end of the round's tick.
const CHEAP_STEP_MS: u64 = 2 * NEWS_MS;

/// After this many more, a site that has yet to do as it was asked is left out of the round.
const FULL_STEPS: u32 = 5;

/// What stands in the way of closing a round.
#[derive(Clone, Debug, Default)]
pub(super) struct Lacks {
    /// In order.
    pub open: Vec<Bucket>,
    /// The keys that are across or may be, and have no name yet.
    pub names: Vec<KeyId>,
    /// Whether some keys need a cut, which takes every site's word on the round's tick.
    pub needs_cut: bool,
}

/// How far the keys that are across or have an alert have been gone through. It holds only while nothing else changes.
#[derive(Clone, Debug, Default)]
pub(super) struct Survey {
    /// The last bucket that it has had.
    last: Option<Bucket>,
    is_whole: bool,
    listed: Listed,
    lacks: Lacks,
}

impl LedgerProver {
    /// Gives the round, unless it has been given, something is awaited, or sites must be directed first.
    pub(super) fn try_to_close(&mut self, now: Now, scope: &Scope, keys: &Keys) -> Option<Round> {
        let begun = self.survey.take();
        let Phase::Gathering(attempt) = self.phase else { return None };
        let news_ms = if self.silent_sites().next().is_some() { NEWS_MS } else { 0 };
        let is_early = now.unix_ms < self.tick.end_ms() + news_ms;
        // Sites keep a tick's sums only in memory, so one slow site must not delay asking the others for long.
        let is_impatient = attempt
            .patient_until_ms
            .is_some_and(|until_ms| now.steady_ms >= until_ms.max(self.busy_ms + PATIENCE_MS));
        let is_awaited = |(site, _): (SiteId, u64)| !is_impatient || self.feeds[&site].owes_update(self.tick);
        let is_early = is_early || self.unsent.holds_up_round();
        if is_early || (attempt.is_fresh && self.query.is_some()) || self.owing().any(is_awaited) {
            return None;
        }
        self.seat_panel();
        if !self.take_down_last_words(self.changes_per_step)
            || !self.book.count_over(&self.panel, self.crew.statements)
        {
            self.is_out_of_time = true;
            return None;
        }
        self.doubt_old_floors();
        let is_whole = self.is_whole(scope);
        let begun = begun.filter(|it| it.is_whole == is_whole && !self.book.has_changed());
        if !self.judge_changes() {
            self.is_out_of_time = true;
            return None;
        }
        let mut survey = begun.unwrap_or_else(|| Survey { is_whole, ..Survey::default() });
        if !self.go_on_with(&mut survey, keys) {
            self.survey = Some(survey);
            return None;
        }
        let Survey { listed, mut lacks, .. } = survey;
        self.counts.nameless = lacks.names.len();
        lacks.open.extend(&self.open);
        lacks.open.sort_unstable();
        lacks.needs_cut = !listed.exact.is_empty() || !lacks.names.is_empty();
        let lacks_cut = lacks.needs_cut && self.silent_sites().next().is_some();
        let lacks_names = !lacks.names.is_empty() && attempt.steps < self.cheap_steps() + FULL_STEPS;
        if !lacks.open.is_empty() || lacks_cut || lacks_names {
            if !self.pass_overdue_tick(now, attempt, self.is_large(&lacks)) {
                self.phase = Phase::Directing(attempt, lacks);
            }
            return None;
        }
        self.phase = Phase::Closed;
        self.close(now, attempt.is_fresh, (listed, &lacks.names), scope, keys)
    }

    /// The sites of the round that have not spoken of its tick, since they had no news.
    pub(super) fn silent_sites(&self) -> impl Iterator<Item = SiteId> {
        let is_silent = |feed: &super::Feed| feed.stated_at(self.tick).is_some_and(|it| it.tick < self.tick);
        self.feeds.iter().filter(move |(_, feed)| is_silent(feed)).map(|(site, _)| *site)
    }

    /// False if some are left for the next step.
    fn judge_changes(&mut self) -> bool {
        let verdicts =
            self.book.judge(self.crew.statements.max(LEAST_JUDGED), |bucket, it| self.marks_of(bucket, it));
        self.book.mark(verdicts, |bucket, old, new| {
            if old.is_notable && !self.known_across.is_empty() {
                let known = self.known_across.len();
                let slots = self.named.slots_in(self.hashing.ids(bucket)).filter(|slot| *slot < known);
                slots.for_each(|slot| self.known_across.remove(slot));
            }
            for (set, was_in, is_in) in [
                (&mut self.open, old.is_open, new.is_open),
                (&mut self.notable, old.is_notable, new.is_notable),
                (&mut self.pushed, old.is_pushed, new.is_pushed),
            ] {
                _ = was_in != is_in && if is_in { set.insert(bucket) } else { set.remove(&bucket) };
            }
        });
        !self.book.has_changed()
    }

    fn marks_of(&self, bucket: Bucket, tally: &Tally) -> Marks {
        let proof = self.proof_of(bucket, tally);
        let is_pushed = tally.has_pushers && tally.keys.iter().any(|it| it.has_rows);
        let is_notable = match proof {
            Proof::Exact => tally.keys.iter().any(|key| self.is_notable(key, is_pushed)),
            Proof::Firing(_) => true,
            Proof::Calm | Proof::Open => false,
        };
        Marks { is_open: proof == Proof::Open, is_notable, is_pushed }
    }

    /// The condition with a key's own limit, if sites are told of one.
    fn condition_of(&self, id: KeyId) -> Cow<'_, Condition> {
        let own =
            self.limits.own.get(id).map(|own| Condition { limit: own.limit, ..self.rule.condition.clone() });
        own.map_or(Cow::Borrowed(&self.rule.condition), Cow::Owned)
    }

    /// Whether a key that every site pushes is certainly across.
    fn is_across(&self, key: &KeyTally) -> bool {
        key.has_rows
            && (self.rule.lists_limits() || !self.rule.has_own_limits())
            && self.condition_of(key.id).judge(&key.sums).side() == Some(Side::Across)
    }

    /// Whether the kernel must see a key's sums although it has no alert.
    fn is_notable(&self, key: &KeyTally, is_directed: bool) -> bool {
        let (rule, sums) = (&self.rule, &key.sums[..]);
        let own = self.limits.own.get(key.id);
        let at = |limit| Condition { limit, ..rule.condition.clone() };
        let condition = self.condition_of(key.id);
        let is_across = |condition: &Condition| condition.judge(sums).side() == Some(Side::Across);
        let may_have_fired = || {
            let recover_at = own.map_or(rule.recover_at, |own| own.recover_at);
            (is_directed && rule.keep_firing_for_ms > 0)
                || recover_at.is_some_and(|it| is_across(&at(condition.limit.at(it))))
        };
        // If the limit goes by a part of the key's name, only the kernel can tell.
        let is_unlisted = rule.has_own_limits() && !rule.lists_limits();
        key.has_rows
            && (is_unlisted
                || is_across(&condition)
                || condition.may_hide_a_crossing(sums)
                || (self.has_lost_past && may_have_fired()))
    }

    /// Goes through a slice of the keys that are across or have an alert. True if that was the last.
    fn go_on_with(&mut self, Survey { last, is_whole, listed, lacks }: &mut Survey, keys: &Keys) -> bool {
        let (is_whole, room) = (*is_whole, self.slice.saturating_mul(SURVEYED_SLICES));
        let notable = self.notable.range((last.map_or(Unbounded, Excluded), Unbounded));
        let named = self.named.after(last.map(|bucket| *self.hashing.ids(bucket).end()));
        let named =
            named.map(|(id, slot)| (self.hashing.bucket(id), keys.has_alert(slot).then_some((id, slot))));
        let all = self
            .book
            .fetching(notable, |bucket| **bucket)
            .map(|bucket| (*bucket, None))
            .merge_by(named, |a, b| a.0 <= b.0);
        // Fewer keys are cheap to judge at every round, which keeps their sums fresh.
        let is_storm = is_whole && self.notable.len() > self.slice.min(STORM_KEYS);
        let (steady, mut work) = (if is_storm { keys.steady() } else { FixedBitSet::new() }, 0);
        for (bucket, entries) in &all.chunk_by(|(bucket, _)| *bucket) {
            if work / PASSED_FOR_A_TALLY >= room {
                return false;
            }
            (*last, work) = (Some(bucket), work + 1);
            let mut alerts = Vec::from_iter(entries.filter_map(|(_, alert)| alert));
            let only = if let [only] = alerts[..] { Some(only) } else { None };
            if let Some((_, slot)) =
                only.filter(|(_, it)| steady.contains(*it) && self.known_across.contains(*it))
            {
                listed.still_across.grow_and_insert(slot);
                continue;
            }
            work += PASSED_FOR_A_TALLY - 1;
            if alerts.is_empty() && !self.notable.contains(&bucket) {
                continue;
            }
            let tally = self.tally(bucket);
            let proof = self.proof_of(bucket, &tally);
            if let (Some((id, slot)), [key], true) = (only, &tally.keys[..], is_storm)
                && key.id == id
                && (proof == Proof::Firing(id) || (proof == Proof::Exact && self.is_across(key)))
            {
                self.known_across.grow_and_insert(slot);
            }
            match proof {
                Proof::Exact => {
                    for key in tally.keys.iter().filter(|key| key.has_rows) {
                        let has_alert = alerts.extract_if(.., |(id, _)| *id == key.id).count() > 0;
                        if has_alert || self.is_notable(key, self.pushed.contains(&bucket)) {
                            match self.named.slot(key.id) {
                                Some(slot) => listed.exact.push((slot, Some(key.sums.to_vec()))),
                                None => lacks.names.push(key.id),
                            }
                        }
                    }
                    listed.exact.extend(alerts.into_iter().map(|(_, slot)| (slot, None)));
                }
                // Floors only keep a whole finding as it is.
                Proof::Firing(firing)
                    if matches!(alerts[..], [(id, slot)]
                        if id == firing && is_whole && keys.is_whole(slot) && keys.is_firing(slot) && !keys.is_to_be_restated(slot)) =>
                {
                    listed.firing.push(alerts[0].1);
                }
                Proof::Open => {}
                Proof::Calm | Proof::Firing(_) => lacks.open.push(bucket),
            }
        }
        true
    }

    /// The buckets that are open, and how many steps the round has taken, if sites are about to be directed and the
    /// policy may advise on that.
    pub fn turn(&self) -> Option<(&[Bucket], u32)> {
        match &self.phase {
            Phase::Directing(attempt, lacks) if attempt.steps <= self.cheap_steps() => {
                Some((&lacks.open, attempt.steps))
            }
            _ => None,
        }
    }

    /// How many steps of a round may ask only some sites.
    pub fn cheap_steps(&self) -> u32 {
        if self.cadence.is_slow { SLOW_CHEAP_STEPS } else { 1 }
    }

    /// How many fresh rounds have closed, if the last has and no query is under way.
    pub fn idle_after(&self) -> Option<u64> {
        (matches!(self.phase, Phase::Closed) && self.query.is_none()).then_some(self.rounds)
    }

    /// Drafts the directives that have been advised, together with all that the round lacks.
    pub(super) fn take_step(&mut self, now: Now, advised: Vec<(Vec<SiteId>, Wish)>) {
        let (attempt, lacks) = match std::mem::replace(&mut self.phase, Phase::Closed) {
            Phase::Directing(attempt, lacks) => (attempt, lacks),
            phase => {
                self.phase = phase;
                return advised.into_iter().for_each(|(sites, wish)| self.unsent.add(sites, wish));
            }
        };
        let is_of_use = |(sites, wish): &(Vec<SiteId>, Wish)| {
            !sites.is_empty()
                && wish.mode == Mode::Push
                && wish.buckets.iter().any(|bucket| lacks.open.binary_search(bucket).is_ok())
        };
        let patient_until_ms =
            self.cheap_step_end_ms(now, attempt, &lacks).filter(|_| advised.iter().any(is_of_use));
        let is_cheap = patient_until_ms.is_some();
        let steps = if is_cheap { attempt.steps + 1 } else { self.cheap_steps().max(attempt.steps + 1) };
        self.phase = Phase::Gathering(Attempt { steps, patient_until_ms, ..attempt });
        let mut unsent = Unsent { is_awaited: true, ..Unsent::default() };
        let except: Arc<[Bucket]> = if is_cheap { [].into() } else { lacks.open[..].into() };
        advised
            .into_iter()
            .for_each(|(sites, wish)| unsent.add(sites, Wish { except: except.clone(), ..wish }));
        if !is_cheap {
            let has_replied = |site: &SiteId| self.feeds[site].owes_reply().is_none();
            let sites = self.panel.sites().iter().copied().filter(has_replied).collect();
            let wish = Wish { buckets: lacks.open.clone(), mode: Mode::Push, except: [].into() };
            unsent.add(self.sites_to_direct(sites, &lacks.open, Mode::Push), wish);
        }
        // An open key may turn out to be across, and with the 3 s deadline there is no time to ask again.
        let may_need_cut = lacks.needs_cut || (!self.cadence.is_slow && !lacks.open.is_empty());
        if may_need_cut && !is_cheap {
            self.silent_sites().for_each(|site| _ = unsent.directions.entry(site).or_default());
        }
        self.ask_for_names(&mut unsent.directions, &lacks, attempt.steps, is_cheap);
        let is_too_late = |site: &SiteId, _: &mut _| {
            self.feeds[site].terms().from > self.tick || attempt.steps >= self.cheap_steps() + FULL_STEPS
        };
        for (site, _) in Vec::from_iter(unsent.directions.extract_if(.., is_too_late)) {
            self.leave_out_of_round(site);
        }
        self.unsent = unsent;
    }

    fn is_large(&self, lacks: &Lacks) -> bool {
        lacks.open.len() * self.feeds.len() > LARGE_STEP
    }

    /// Until when the round would wait for a step that asks only some sites, if it has the time for one.
    fn cheap_step_end_ms(&self, now: Now, attempt: Attempt, lacks: &Lacks) -> Option<u64> {
        // Asking every site for all that is open would then cost more time than it spares, in this round and the next.
        let is_too_large = self.is_large(lacks)
            && (self.cadence.is_slow
                || self.rounds == 0
                || attempt.passed > 0
                || lacks.open.len() * self.feeds.len() > HOPELESS_STEP);
        let has_time =
            self.cadence.is_slow || is_too_large || now.unix_ms <= self.tick.end_ms() + CHEAP_STEP_MS;
        let end_ms = match self.rounds {
            _ if is_too_large => now.steady_ms + PROMISE_MS,
            // Clients get no status meanwhile, so all such steps together get the time of one.
            0 if self.is_handed_over => attempt.patient_until_ms.unwrap_or(now.steady_ms + PATIENCE_MS),
            // Nobody lends yet, so it is worth waiting for the large sites.
            0 => now.steady_ms + self.cadence.first_patience_ms(),
            _ => now.steady_ms + PATIENCE_MS,
        };
        (has_time && attempt.steps < self.cheap_steps() && now.steady_ms < end_ms).then_some(end_ms)
    }

    fn leave_out_of_round(&mut self, site: SiteId) {
        self.feeds.entry(site).and_modify(|feed| feed.skipped = Some(self.tick));
    }

    /// Each name is asked of one site, if possible of one that gets an order anyway. That of an open key is asked for ahead,
    /// which spares a round trip if the key is across.
    fn ask_for_names(
        &self,
        directions: &mut BTreeMap<SiteId, Draft>,
        lacks: &Lacks,
        steps: u32,
        is_cheap: bool,
    ) {
        let holders = |bucket: Bucket| self.book.holders(bucket).filter(|site| self.panel.has(*site));
        // A row of zeros may outlast its key's name.
        let has_name = |site: &SiteId, id| self.row_at(*site, id).is_some_and(|sums| has_records(&sums));
        let is_in_haste = !self.cadence.is_slow && (self.rounds > 0 || !is_cheap);
        for &bucket in lacks.open.iter().filter(|_| is_in_haste || lacks.open.len() <= MOST_NAMED_AHEAD) {
            if self.named.has_any(self.hashing.ids(bucket)) {
                continue;
            }
            // If what is pushed of it is across already, it is worth an order of its own.
            let of_storm = || {
                let tally = (!self.cadence.is_slow).then(|| self.tally(bucket))?;
                let id = tally.keys.iter().find(|key| self.is_notable(key, false))?.id;
                holders(bucket).find(|site| has_name(site, id))
            };
            let is_asked = |site: &SiteId| {
                directions.contains_key(site)
                    && !matches!(self.book.cell(bucket, *site), Some(Statement::Lends { floor: 0, .. }))
            };
            if let Some(site) = holders(bucket).find(is_asked).or_else(of_storm) {
                directions.entry(site).or_default().names.push(bucket);
            }
        }
        for (nth, &id) in lacks.names.iter().enumerate() {
            let holders = || holders(self.hashing.bucket(id));
            let is_named = holders().any(|site| has_name(&site, id));
            let will_do =
                |site: &SiteId| if is_named { has_name(site, id) } else { self.row_at(*site, id).is_some() };
            let asked = if lacks.names.len() > MANY_NAMES && !self.cadence.is_slow {
                let some: SmallVec<[SiteId; NAMING_SITES]> = holders().take(NAMING_SITES).collect();
                some.get(nth % some.len().max(1)).copied().filter(will_do)
            } else {
                holders().find(|site| directions.contains_key(site) && will_do(site))
            };
            // Under a long `for` it can wait for a later step, in which its site may get an order.
            let first =
                asked.or_else(|| holders().find(will_do).filter(|_| !is_cheap || !self.cadence.is_slow));
            // One that has failed to give it must not be the only one to be asked again.
            let all =
                if steps > self.cheap_steps() + 1 { holders().filter(will_do).collect() } else { Vec::new() };
            let others = all.get(steps as usize % all.len().max(1)).copied();
            for site in first.into_iter().chain(others) {
                directions.entry(site).or_default().names.push(self.hashing.bucket(id));
            }
        }
    }
}

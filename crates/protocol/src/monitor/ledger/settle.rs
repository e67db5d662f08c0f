//! Closing a round: judging the buckets that have changed, until none is open.

use std::borrow::Cow;
use std::ops::Bound::{Excluded, Unbounded};

use fixedbitset::FixedBitSet;
use itertools::Itertools;

use safezone_zones::{Condition, Side};

use super::book::Marks;
use super::findings::Listed;
use super::proof::{KeyTally, Proof, Tally};
use super::steps::Lacks;
use super::{Attempt, LedgerProver, NEWS_MS, Phase};
use crate::message::ledger::{Bucket, KeyId};
use crate::monitor::prover::Round;
use crate::monitor::{Keys, Scope};
use crate::timing::PATIENCE_MS;
use crate::{Now, SiteId, Tick};

/// However little else a step of the leader may do, it judges this many buckets.
const LEAST_JUDGED: usize = 4_096;

/// To survey a key is so many times less work than for the kernel to judge it.
const SURVEYED_SLICES: usize = 2;

/// With more keys across than this, or than a slice has, a survey passes over those that have not changed.
const STORM_KEYS: usize = 500;

/// It passes over so many in the time that one takes to add up.
const PASSED_FOR_A_TALLY: usize = 8;

/// What a round has of the rule's sites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Attendance {
    #[default]
    Whole,
    /// No site is missing, but it lacks some records.
    Flawed,
    /// Some sites are missing.
    Partial,
    /// Some are, and it lacks one that is present too. So it can decide nothing.
    Void,
}

/// How far the keys that are across or have an alert have been gone through. It holds only while nothing else changes.
#[derive(Clone, Debug, Default)]
pub(super) struct Survey {
    /// The last bucket that it has had.
    last: Option<Bucket>,
    attendance: Attendance,
    listed: Listed,
    lacks: Lacks,
}

impl LedgerProver {
    /// Gives the round, unless it has been given, something is awaited, or sites must be directed first.
    pub(super) fn try_to_close(
        &mut self,
        now: Now,
        attempt: Attempt,
        scope: &Scope,
        keys: &Keys,
    ) -> Option<Round> {
        let begun = self.survey.take();
        let awaits_news = || {
            now.unix_ms < self.tick.end_ms() + NEWS_MS
                && (!self.has_updates_of(self.tick) || self.silent_sites().next().is_some())
        };
        let is_early = now.unix_ms < self.tick.end_ms() || self.unsent.holds_up_round() || awaits_news();
        if is_early || (attempt.is_fresh && self.query.is_some()) {
            return None;
        }
        if !self.has_updates_of(self.tick) {
            if self.may_step_ahead(now, attempt) && self.judge_changes() && !self.open.is_empty() {
                let lacks = self.with_open_buckets(Lacks::default());
                let lacks = Lacks { newcomers: Vec::new(), ..lacks };
                if self.cheap_step_end_ms(now, attempt, &lacks).is_some() && !self.has_lapsed(now) {
                    self.phase = Phase::Directing(attempt, lacks);
                }
            }
            return None;
        }
        // Sites keep a tick's sums only in memory, so one slow site must not delay asking the others for long.
        let is_impatient = attempt
            .patient_until_ms
            .is_some_and(|until_ms| now.steady_ms >= until_ms.max(self.busy_ms + PATIENCE_MS));
        // What a site has stated holds without its reply, so the others' may be enough.
        let awaits_replies = !is_impatient && self.owing().next().is_some();
        if awaits_replies && (attempt.needs_every_reply || self.inbox.has_any() || self.has_lapsed(now)) {
            return None;
        }
        if self.pass_forgotten_tick(now, attempt, keys) || !self.count_over_panel() {
            return None;
        }
        self.doubt_old_floors();
        let attendance = self.attendance(scope);
        let begun = begun.filter(|it| it.attendance == attendance && !self.book.has_changed());
        if !self.judge_changes() {
            self.is_out_of_time = true;
            return None;
        }
        if awaits_replies && !self.open.is_empty() {
            return None;
        }
        // The round cannot close yet, and one survey of a storm can take as long as a step.
        let earlier =
            self.surveyed.clone().filter(|_| !self.open.is_empty() && attempt.steps < self.cheap_steps());
        let mut survey = begun.unwrap_or_else(|| Survey { attendance, ..Survey::default() });
        let is_listed = earlier.is_none();
        if let Some(mut lacks) = earlier {
            lacks.names.retain(|id| self.named.slot(*id).is_none());
            survey.lacks = lacks;
        } else if !self.go_on_with(&mut survey, keys) {
            self.survey = Some(survey);
            return None;
        }
        let Survey { mut listed, lacks, .. } = survey;
        self.counts.nameless = lacks.names.len();
        let needs_cut = lacks.needs_cut || !listed.exact.is_empty() || !lacks.names.is_empty();
        let lacks = Lacks { needs_cut, ..lacks };
        self.surveyed = (self.notable.len() > STORM_KEYS).then(|| lacks.clone());
        let mut lacks = self.with_open_buckets(lacks);
        let leans_on_lost_sites = self.leave_to_next_round(&mut lacks);
        if matches!(attendance, Attendance::Whole | Attendance::Partial) {
            lacks.pressing = self.pressing(now, &lacks, keys);
        }
        let needs_step = self.needs_step(attempt, &lacks);
        if needs_step && !(is_listed && self.closes_ahead(&lacks, &mut listed, keys)) {
            if awaits_replies {
                self.phase = Phase::Gathering(Attempt { needs_every_reply: true, ..attempt });
            } else if !self.pass_late_round(now, attempt, &lacks, keys) {
                self.phase = Phase::Directing(Attempt { is_judged: true, ..attempt }, lacks);
                return self.end_waits(scope, keys);
            }
            return None;
        }
        self.phase = Phase::Closed;
        self.note_closing(needs_step);
        self.unsent.is_awaited = false;
        self.ask_for_stale_keys(lacks.stale);
        let round = self.close(now, attempt.is_fresh, (listed, &lacks.names), scope, keys)?;
        if attempt.is_fresh {
            self.name_local_keys();
        }
        Some(Round { leans_on_lost_sites, ..round })
    }

    fn attendance(&self, scope: &Scope) -> Attendance {
        let has_all = |site: &SiteId| {
            let stated = self.feeds.get(site).and_then(|feed| feed.stated_at(self.tick));
            stated.is_some_and(|it| it.window.gaps.flaw().is_none() && !it.window.crowded)
        };
        match scope.missing.is_empty() {
            true if scope.present.iter().all(has_all) => Attendance::Whole,
            true => Attendance::Flawed,
            false if scope.present.iter().all(|site| self.panel.has(*site)) => Attendance::Partial,
            false => Attendance::Void,
        }
    }

    /// The sites of the round that have not spoken of its tick, since they had no news.
    pub(super) fn silent_sites(&self) -> impl Iterator<Item = SiteId> {
        let is_silent = |feed: &super::Feed| feed.stated_at(self.tick).is_some_and(|it| it.tick < self.tick);
        self.feeds.iter().filter(move |(_, feed)| is_silent(feed)).map(|(site, _)| *site)
    }

    /// Whether the round at `tick` has closed with all that its sites will ever say of that tick.
    pub(in crate::monitor) fn has_read_all(
        &self,
        tick: Tick,
        heard_through: impl Fn(SiteId) -> Option<Tick>,
    ) -> bool {
        let mut present = self.feeds.iter().filter(|(_, feed)| feed.is_present);
        (self.tick == tick && matches!(self.phase, Phase::Closed) && !self.news.has_updates)
            && present.all(|(site, feed)| feed.is_read_through(tick, heard_through(*site)))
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
            Proof::Exact => tally.keys.iter().any(|key| self.is_notable(key)),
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
    pub(super) fn is_across(&self, key: &KeyTally) -> bool {
        key.has_rows
            && (self.rule.lists_limits() || !self.rule.has_own_limits())
            && self.condition_of(key.id).judge(&key.sums).side() == Some(Side::Across)
    }

    /// Whether the kernel must see a key's sums although it has no alert.
    pub(super) fn is_notable(&self, key: &KeyTally) -> bool {
        let (rule, sums) = (&self.rule, &key.sums[..]);
        let own = self.limits.own.get(key.id);
        let at = |limit| Condition { limit, ..rule.condition.clone() };
        let condition = self.condition_of(key.id);
        let is_across = |condition: &Condition| condition.judge(sums).side() == Some(Side::Across);
        let may_have_fired = || {
            let recover_at = own.map_or(rule.recover_at, |own| own.recover_at);
            recover_at.is_some_and(|it| is_across(&at(condition.limit.at(it))))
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
    fn go_on_with(&mut self, Survey { last, attendance, listed, lacks }: &mut Survey, keys: &Keys) -> bool {
        let (attendance, room) = (*attendance, self.slice.saturating_mul(SURVEYED_SLICES));
        let lacks_sites = matches!(attendance, Attendance::Partial | Attendance::Void);
        // Within a slow round, the cut for a fresh value takes no message of its own.
        let restates = self.cadence.is_slow && !self.is_revising();
        // Floors only keep a finding as it is, whole or partial.
        let stays_firing = |slot| {
            attendance != Attendance::Flawed
                && keys.is_whole(slot) != lacks_sites
                && keys.may_fire_on_floors(slot)
                && !(restates && keys.is_to_be_restated(slot))
        };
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
        let is_storm = attendance != Attendance::Flawed && self.notable.len() > self.slice.min(STORM_KEYS);
        let (steady, mut work) = (if is_storm { keys.steady(lacks_sites) } else { FixedBitSet::new() }, 0);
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
            if let ([key], true) = (&tally.keys[..], is_storm)
                && alerts.iter().all(|(id, _)| *id == key.id)
                && attendance != Attendance::Void
                && let Some(slot) = only.map(|(_, slot)| slot).or_else(|| self.named.slot(key.id))
                && (proof == Proof::Firing(key.id) || (proof == Proof::Exact && self.is_across(key)))
            {
                self.known_across.grow_and_insert(slot);
            }
            match proof {
                Proof::Exact => {
                    for key in tally.keys.iter().filter(|key| key.has_rows) {
                        let has_alert = alerts.extract_if(.., |(id, _)| *id == key.id).count() > 0;
                        if has_alert || self.is_notable(key) {
                            match self.named.slot(key.id) {
                                // A void cut would take the place of its last, and it would then need a query.
                                Some(slot)
                                    if attendance == Attendance::Void
                                        && stays_firing(slot)
                                        && self.is_across(key) =>
                                {
                                    listed.firing.push(slot)
                                }
                                Some(slot) => listed.exact.push((slot, Some(key.sums.to_vec()))),
                                None => lacks.names.push(key.id),
                            }
                        }
                    }
                    listed.exact.extend(alerts.into_iter().map(|(_, slot)| (slot, None)));
                }
                Proof::Firing(firing)
                    if matches!(alerts[..], [(id, slot)] if id == firing && stays_firing(slot))
                        && !self.deserted.contains(&bucket) =>
                {
                    listed.firing.push(alerts[0].1);
                    let is_stale = !self.cadence.is_slow && keys.is_to_be_restated(alerts[0].1);
                    lacks.stale.extend(is_stale.then_some(bucket));
                }
                Proof::Open => {}
                Proof::Calm | Proof::Firing(_) => lacks.open.push(bucket),
            }
        }
        true
    }
}

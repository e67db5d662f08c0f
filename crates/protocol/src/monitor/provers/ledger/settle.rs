//! Closing a round: judging the buckets that have changed, until none is open.

use std::borrow::Cow;

use safezone_zones::{Condition, Side};

use super::book::Marks;
use super::findings::has_records;
use super::proof::{KeyTally, Proof, Tally};
use super::steps::Obstacles;
use super::survey::{Attendance, STORM_KEYS, Survey};
use super::{Attempt, LedgerProver, NEWS_MS, Phase};
use crate::message::ledger::{Bucket, KeyId};
use crate::monitor::scope::Scope;
use crate::monitor::statuses::Keys;
use crate::monitor::statuses::prover::Round;
use crate::timing::PATIENCE_MS;
use crate::{Now, SiteId};

/// However little else a step of the leader may do, it judges this many buckets.
const LEAST_JUDGED: usize = 4_096;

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
                let lacks = self.with_open_buckets(Obstacles::default());
                let lacks = Obstacles { newcomers: Vec::new(), ..lacks };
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
        let has_new_names = attempt.known_names.is_some_and(|known| known < self.named.len());
        let needs_every_reply = attempt.needs_every_reply && !has_new_names;
        if awaits_replies && (needs_every_reply || self.inbox.has_any() || self.has_lapsed(now)) {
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
        let Survey { mut listed, lacks, mut across, .. } = survey;
        self.counts.nameless = lacks.names.len();
        let needs_cut = lacks.needs_cut || !listed.exact.is_empty() || !lacks.names.is_empty();
        let lacks = Obstacles { needs_cut, ..lacks };
        self.surveyed = (self.notable.len() > STORM_KEYS).then(|| lacks.clone());
        let mut lacks = self.with_open_buckets(lacks);
        let leans_on_lost_sites = self.leave_to_next_round(&mut lacks);
        if matches!(attendance, Attendance::Whole | Attendance::Partial) {
            lacks.pressing = self.pressing(now, &lacks, keys);
        }
        let needs_step = self.needs_step(attempt, &lacks);
        if needs_step && !(is_listed && self.closes_ahead(&lacks, &mut listed, keys)) {
            across.union_with(&listed.still_across);
            // A key's own limit may be edited at any moment.
            if !(across.is_clear() || self.rule.has_own_limits())
                && (attendance == Attendance::Whole && self.silent_sites().next().is_none())
                && (self.cadence.is_slow && keys.all_across_are_among(&across))
                && self.has_every_statement(now, scope)
            {
                self.still_across_at = Some(self.tick);
            }
            if awaits_replies {
                let known_names = lacks.open.is_empty().then(|| self.named.len());
                self.phase = Phase::Gathering(Attempt { needs_every_reply: true, known_names, ..attempt });
            } else if !self.pass_late_round(now, attempt, &lacks, keys) {
                self.phase = Phase::Directing(Attempt { is_judged: true, ..attempt }, lacks);
                self.offer_open_keys(now);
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
                (&mut self.brittle, old.is_brittle, new.is_brittle),
                (&mut self.notable, old.is_notable, new.is_notable),
                (&mut self.pushed, old.is_pushed, new.is_pushed),
            ] {
                _ = was_in != is_in && if is_in { set.insert(bucket) } else { set.remove(&bucket) };
            }
        });
        !self.book.has_changed()
    }

    fn marks_of(&self, bucket: Bucket, stated: &Tally) -> Marks {
        let is_pushed = stated.has_pushers && stated.keys.iter().any(|it| it.has_rows);
        let on_sheets = self.family.member.tally(bucket);
        let tally = on_sheets.as_ref().unwrap_or(stated);
        let proof = self.proof_of(bucket, tally);
        let is_notable = match proof {
            Proof::Exact => tally.keys.iter().any(|key| self.is_notable(key)),
            Proof::Firing(_) => true,
            Proof::Calm | Proof::Open => false,
        };
        let is_brittle = |key: &KeyTally| self.zones_of(key.id).is_some_and(|it| tally.is_brittle(key, it));
        let is_brittle = proof == Proof::Calm && !self.cadence.is_slow && tally.keys.iter().any(is_brittle);
        Marks { is_open: proof == Proof::Open, is_brittle, is_notable, is_pushed }
    }

    /// The condition with a key's own limit, if sites are told of one.
    fn condition_of(&self, id: KeyId) -> Cow<'_, Condition> {
        let own =
            self.limits.own.get(id).map(|own| Condition { limit: own.limit, ..self.rule.condition.clone() });
        own.map_or(Cow::Borrowed(&self.rule.condition), Cow::Owned)
    }

    /// Whether a key that every site pushes is certainly across.
    pub(super) fn is_across(&self, key: &KeyTally) -> bool {
        (key.has_rows && !self.rule.is_distinct())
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
        // Where silent keys are not remembered, a row of zeros is of a key that has left, and no site has its name.
        (key.has_rows && (has_records(sums) || rule.key_limits.forget_after_ticks > 0))
            && (is_unlisted
                || is_across(&condition)
                || condition.may_hide_a_crossing(sums)
                || (self.has_lost_past && may_have_fired()))
    }
}

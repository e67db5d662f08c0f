//! Taking in a prover's rounds: what each can be used for, and what its sums lack.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::OnceLock;

use itertools::Itertools;
use safezone_rules::Rule;

use super::past::Unjudged;
use super::prover::{Finding, Round, Source};
use super::slices::{Filling, StepWork};
use super::watch::Basis;
use super::watches::Mark;
use super::{Cover, Monitor, Prover, lacks_sums};
use crate::monitor::pages::{Comeback, Ranges};
use crate::monitor::parts::LastWord;
use crate::monitor::scope::Scope;
use crate::timing::PROMISE_MS;
use crate::{Caveat, GapKind, Gaps, Now, Reason, SiteId, TICK_MS, Tick};

impl<P: Prover + ?Sized> Monitor<P> {
    /// Whether its findings are put off, since sites are about to return that have left no last word. The leader has a
    /// site's sums for only a few of its keys.
    pub(super) fn awaits_returns(&self, now: Now, scope: &Scope) -> bool {
        let is_fresh = |since: Tick| now.tick() < since + self.rule().unseen_for_ticks();
        let has_word =
            |site: &SiteId| self.absences.words.of(*site).is_some_and(|(_, since)| is_fresh(since));
        scope.is_healing(now) && (self.rule().is_keyed() || !scope.missing.iter().all(has_word))
    }

    /// What its sites put in doubt, and what they keep it from seeing.
    pub(super) fn doubts_in(&self, ended: Tick, scope: &Scope) -> (Option<Reason>, Option<Reason>) {
        let blindness = self.store_lacks(scope).or_else(|| scope.blindness(self.subject.index));
        let blindness = blindness.or_else(|| scope.missing_past(self.rule(), ended));
        (self.doubt_at(ended, scope), blindness.or_else(|| self.past.blindness()))
    }

    fn doubt_at(&self, tick: Tick, scope: &Scope) -> Option<Reason> {
        let table = self.subject.limits.lacks_table().then_some(Reason::NoTable);
        table.or_else(|| scope.doubt(self.subject.index, self.rule(), tick))
    }

    /// The edit that the store lacks. No incident ends meanwhile.
    pub(super) fn store_lacks(&self, scope: &Scope) -> Option<Reason> {
        scope.site_ahead().or(self.mended_rows.map(|(site, _)| site)).map(Reason::StoreBehind)
    }

    /// Marks every finding at hand as flawed while there is a doubt. It stays so afterward. True if anything is new.
    pub(super) fn note_doubts(&mut self, ended: Tick, scope: &Scope) -> bool {
        let (doubt, blindness) = self.doubts_in(ended, scope);
        if (&doubt, &blindness) == (&self.doubt, &self.blindness) {
            return false;
        }
        if scope.site_ahead().is_some() {
            self.past.doubt(Unjudged::Gap, Tick(0), scope);
        }
        if matches!(self.blindness, Some(Reason::StoreBehind(_))) && self.store_lacks(scope).is_none() {
            for slot in Vec::from_iter(self.keys.marked(Mark::Held).map(|(slot, _)| slot)) {
                self.keys.watch(slot, None).reconsider(|_| {});
            }
        }
        if scope.members.is_empty() && scope.site_ahead().is_none() {
            self.keys.change_all(|_, watch| watch.alert.end());
        }
        if doubt.is_some() {
            self.cover.iter_mut().for_each(|cover| cover.flaw.clone_from(&doubt));
            self.latest.iter_mut().for_each(|latest| latest.flaw.clone_from(&doubt));
            self.keys.change_all(|_, watch| watch.flaw.clone_from(&doubt));
        }
        (self.doubt, self.blindness) = (doubt, blindness);
        true
    }

    pub(super) fn take_last_words(&mut self, now: Now, scope: &Scope) {
        let gaps =
            LazyCell::new(|| scope.gaps(self.subject.index, self.subject.names.rule(), now.tick() - 1));
        for (site, mut word) in self.prover.take_last_words() {
            // A site may learn of a hole only after it has begun, and its last word then lacks that part too.
            let is_unaware = word.gaps.iter().all(|gap| gap.cause.kind() != GapKind::Refused);
            let holes = gaps.get(&site).filter(|_| is_unaware).into_iter().flat_map(Gaps::iter);
            word.gaps.extend(
                holes
                    .filter(|it| {
                        it.cause.kind() == GapKind::Refused && (Tick(1)..=word.tick).contains(&it.from)
                    })
                    .cloned(),
            );
            let word = self.appraised(site, word, scope);
            self.absences.words.add(self.subject.names.rule(), site, word, now.tick());
        }
    }

    /// A prover's word, with what the leader knows of how far that can be trusted.
    pub(super) fn appraised(&self, site: SiteId, word: LastWord, scope: &Scope) -> LastWord {
        let reach = self.rule().reach_ticks();
        let is_past_loss = scope.last_loss(site).is_some_and(|through| word.tick >= through + reach);
        let has_returned =
            Comeback::of(self.rule(), &word.gaps, word.tick, self.absences.lease) == Comeback::Complete;
        LastWord { is_past_loss, has_returned, had_whole_past: !word.gaps.has(&Caveat::ShortLog), ..word }
    }

    /// Takes in all of a round but its findings, which it gives to be judged.
    pub(super) fn take(&mut self, now: Now, mut round: Round, scope: &Scope) -> StepWork {
        self.take_last_words(now, scope);
        self.note_gap(&round, scope);
        let (tick, subject, is_put_off) = (round.tick, &self.subject, self.awaits_returns(now, scope));
        let earlier_flaw = match (round.is_fresh, round.is_of_all_keys) {
            (true, _) => None,
            (false, true) => self.cover.as_ref().and_then(|cover| cover.flaw.clone()),
            (false, false) => self.latest.as_ref().and_then(|latest| latest.flaw.clone()),
        };
        let lacks_part = matches!(round.source, Source::Void)
            || matches!(round.flaw, Some(Reason::Incomplete(_, Caveat::Filling)))
            // With no limits, every key would seem to be back.
            || subject.limits.lacks_table()
            // The sites run another rule of this name, which the store has lost.
            || (matches!(self.doubt, Some(Reason::StoreBehind(_))) && scope.is_filling(subject.index))
            // A partial finding must not page while the statuses wait for a whole one.
            || (lacks_sums(&round.flaw) && self.can_wait(now));
        // Only a cut says which sites it leaves out.
        let lacks_sites = matches!(round.source, Source::Past) && lacks_sums(&round.flaw);
        let is_void = lacks_part || lacks_sites || is_put_off;
        // One that is back from maintenance is in past ticks at which it did not count. A slow rule takes those all the
        // same, or else each return would put its alerts off by all of `for`.
        let changed = scope.away_since.max(if subject.cadence.is_slow { Tick(0) } else { scope.returned() });
        let has_its_sites = self.turnover.lets_wait_start(tick, changed, subject.cadence);
        let (at_hand, gaps) = self.attendance(&round, scope);
        let basis = Basis {
            tick,
            cut: if let (Source::Cut(cut), false) = (&round.source, is_void) {
                Some(cut.clone())
            } else {
                None
            },
            flaw: self.doubt_at(tick, scope).or(round.flaw.clone()).or(earlier_flaw),
            is_void,
            is_put_off,
            // A site that has only just returned may be left out of past ticks at which it was there.
            // A finding that is put off pages nobody, but a wait counts from it.
            may_start_wait: !lacks_part
                && round.flaw != Some(Reason::MissingSites)
                && tick >= subject.watched_since
                && has_its_sites,
            unjudged: self.past.cause(),
            has_unheard_sites: !self.past.unheard(scope).is_empty(),
            crowded: Default::default(),
            store_lacks_edit: self.store_lacks(scope).is_some(),
            is_barred: scope.rests_on_lost_edit(self.rule()) || scope.lacks_some_past(self.rule(), tick),
            lacks_openings_through: lacks_openings_through(self.rule(), tick, at_hand.len(), &gaps),
        };
        if round.is_of_all_keys {
            self.absences.words.has_news |= tick <= self.unsettled_through;
            self.extend_cover(now, &round, basis.flaw.clone());
        }
        if !matches!(round.source, Source::Past) {
            if let Some(cover) =
                self.cover.as_mut().filter(|cover| tick >= cover.tick && basis.flaw.is_some())
            {
                cover.flaw.clone_from(&basis.flaw);
            }
            match (&round.source, &mut self.latest) {
                (_, Some(latest)) if tick < latest.tick => {}
                (Source::Floors, Some(latest)) => latest.flaw = basis.flaw.clone().or(latest.flaw.take()),
                (Source::Floors, None) => self.latest = Some(Basis { is_void: true, ..basis.clone() }),
                _ => self.latest = Some(basis.clone()),
            }
        }
        self.follow_absences(&round, &basis, scope, (&at_hand, &self.absences.words.with_losses(gaps)));
        let has_met_all = round.is_of_all_keys && !is_void && !scope.present.is_empty();
        self.keys.begin(&mut round, &basis, has_met_all.then_some(self.absences.serial));
        StepWork::judging(round, basis)
    }

    /// The sites that a round has, and the gaps in their sums.
    fn attendance(&self, round: &Round, scope: &Scope) -> (Vec<SiteId>, BTreeMap<SiteId, Gaps>) {
        let mut gaps = scope.gaps(self.subject.index, self.rule(), round.tick);
        let inputs = if let Source::Cut(cut) = &round.source { Some(&cut.inputs) } else { None };
        // A cut that is judged again may be from before a site's gap began.
        for inputs in inputs.into_iter().flatten() {
            let word = self.absences.words.of(inputs.site).map(|(word, _)| word);
            let word = word.filter(|word| word.log == inputs.log && round.tick <= word.tick);
            let Some(word) = word else { continue };
            // A stored word has been filled and lists no gaps. But every cut after a loss lacks that input.
            let all = gaps.insert(inputs.site, word.gaps.clone()).unwrap_or_default();
            let lost = all.iter().filter(|gap| gap.cause == Caveat::LostInput && gap.through < round.tick);
            gaps.entry(inputs.site).or_default().extend(lost.cloned());
        }
        for (site, holes) in &round.holes {
            let gaps = gaps.entry(*site).or_default();
            gaps.retain(|gap| !holes.has(&gap.cause));
            gaps.extend(holes.iter().cloned());
        }
        (inputs.map_or_else(|| scope.present.clone(), |all| all.iter().map(|it| it.site).collect()), gaps)
    }

    fn follow_absences(
        &mut self,
        round: &Round,
        basis: &Basis,
        scope: &Scope,
        (at_hand, gaps): (&[SiteId], &BTreeMap<SiteId, Gaps>),
    ) {
        let rule = &**self.subject.names.rule();
        // A keyed rule's prover keeps a site's sums only from a round of all keys.
        let has_sums = match rule.is_keyed() {
            true => {
                round.is_of_all_keys && (basis.cut.is_some() || !(basis.is_void || lacks_sums(&round.flaw)))
            }
            false => basis.cut.is_some(),
        };
        let has_sums_of = |site| self.prover.has_sums_of(site);
        self.absences.follow((rule, scope, round.tick), at_hand, gaps, has_sums.then_some(&has_sums_of));
    }

    /// Has the alerts take in a round's findings, with the last words of the sites that those lack.
    pub(super) fn judge(&mut self, round: &mut Round, basis: &Basis, scope: &Scope) {
        let (at_hand, gaps) = self.attendance(round, scope);
        let gaps = self.absences.words.with_losses(gaps);
        let slots = Vec::from_iter(round.findings.iter().map(|(slot, _)| *slot));
        let alone = self.parts_alone(&slots);
        let Self { subject, keys, prover, absences, recounter, .. } = self;
        let (tick, slots_by_id) = (round.tick, OnceLock::new());
        let count_over = |key, sites: &[SiteId]| {
            let by_id = || BTreeMap::from_iter(slots.iter().map(|slot| (prover.id_of(*slot), *slot)));
            let slot = *slots_by_id.get_or_init(by_id).get(&key)?;
            recounter.as_ref()?.value_over(tick, (slot, prover.key(slot)), sites)
        };
        let rule = &**subject.names.rule();
        let part_of = |site, key| prover.part_of(basis.cut.as_ref()?, site, key);
        let mut lacks = absences.lacks((rule, scope, round.tick), &at_hand, &gaps, &part_of);
        (lacks.alone, lacks.count_over) = (alone, &count_over);
        for (slot, _) in round.findings.iter().filter(|_| rule.has_own_limits()) {
            if !keys.has_alert(*slot) {
                keys.rules.note(*slot, prover.key(*slot));
            }
        }
        // The one key of any other rule may as well look at each site.
        if rule.is_keyed() && lacks.all().next().is_some() {
            let wanted = round.findings.iter().filter_map(|(slot, finding)| match finding {
                Finding::Exact(sums, _) if Filling::of(keys, *slot, sums) > Filling::None => {
                    Some((prover.id_of(*slot), &sums[..]))
                }
                _ => None,
            });
            lacks.ranges = Ranges::new(rule, &lacks, &Vec::from_iter(wanted), |_| None);
        }
        keys.take(round, basis, &lacks, &*prover);
    }

    /// A time with no round is a gap if it is longer than a failover, and a `for` could have run out in it.
    fn note_gap(&mut self, round: &Round, scope: &Scope) {
        let Self { subject, keys, past, .. } = self;
        let for_ms = subject.names.rule().for_ms;
        let usual = for_ms.min(subject.lease_ms).max(PROMISE_MS) / TICK_MS + subject.cadence.interval;
        past.advance(round.tick, round.is_of_all_keys, scope, |last| {
            let waits = keys.alerts().filter_map(|(_, watch)| watch.alert.pending_since());
            for_ms > 0
                && round.tick.since(last) > usual
                && round.tick.since(waits.fold(last, Tick::min)) >= for_ms / TICK_MS
        });
    }

    fn extend_cover(&mut self, now: Now, round: &Round, flaw: Option<Reason>) {
        let (cadence, old) = (self.subject.cadence, self.cover.take());
        let last = old.as_ref().map(|cover| cover.tick);
        if last < Some(round.tick) {
            last.into_iter().for_each(|last| self.note_lost_ticks(now, last, round.tick));
            // An earlier leader may have left calm keys open for as long as the sites keep their past.
            let back = |ticks| (round.tick - ticks).max(self.subject.watched_since.min(round.tick));
            self.keys
                .advance(last.unwrap_or(cadence.judged_at(back(cadence.backlog_ticks()) - 1)), round.tick);
            if last.is_none() {
                self.keys.look_back(back(cadence.past * cadence.interval)..round.tick);
            }
        }
        let is_news = round.is_fresh && (last < Some(round.tick) || round.has_other_sites);
        self.cover = Some(Cover {
            tick: round.tick.max(last.unwrap_or_default()),
            cut: if let Source::Cut(cut) = &round.source { Some(cut.clone()) } else { None },
            came_ms: old.as_ref().filter(|_| !is_news).map_or(now.steady_ms, |cover| cover.came_ms),
            flaw,
            crowded_site: round.unwatched,
            leans_on_lost_sites: round.leans_on_lost_sites,
            first: old.map_or(Some(round.tick), |cover| cover.first),
        });
    }
}

/// After an edit, sites sum afresh what their logs still have. If most of those `at_hand` lack the start of a window, this is the
/// last tick at which a page could have opened for records from that part. One that waited out `for` opened so much later.
fn lacks_openings_through(
    rule: &Rule,
    tick: Tick,
    at_hand: usize,
    gaps: &BTreeMap<SiteId, Gaps>,
) -> Option<Tick> {
    let through = |gaps: &Gaps| {
        let lost = gaps.iter().filter(|gap| {
            gap.from == Tick(0) && matches!(gap.cause, Caveat::ShortLog | Caveat::LacksField(_))
        });
        let through = lost.map(|gap| gap.through).max()?;
        let windows = rule.windows.iter().filter(|window| window.ticks_at(tick.0).start <= through.0);
        windows.map(|window| through + window.offset_ticks + rule.for_ms.div_ceil(TICK_MS)).max()
    };
    gaps.values().filter_map(through).sorted().rev().nth(at_hand / 2)
}

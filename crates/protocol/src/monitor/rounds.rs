//! Taking in a prover's rounds: what each can be used for, and what its sums lack.

use std::collections::BTreeMap;
use std::rc::Rc;

use super::alert::Uncounted;
use super::past::Unjudged;
use super::presumed::{Absences, Absent, Lack};
use super::prover::{Round, Source};
use super::scope::Return;
use super::slices::Work;
use super::watch::Basis;
use super::watches::Mark;
use super::{Cover, Monitor, Prover, Scope, lacks_sums};
use crate::timing::PROMISE_MS;
use crate::{Caveat, Gap, Gaps, Now, Reason, SiteId, TICK_MS, Tick};

impl<P: Prover + ?Sized> Monitor<P> {
    /// Whether its findings are put off, since sites are about to return that nothing stands in for. The leader has a
    /// site's sums for only a few of its keys.
    pub(super) fn awaits_returns(&self, now: Now, scope: &Scope) -> bool {
        let has_stand_in =
            |site: &SiteId| self.stand_ins.of(*site).is_some_and(|it| it.is_fresh_at(now.tick()));
        scope.is_healing(now) && (self.rule().is_keyed() || !scope.missing.iter().all(has_stand_in))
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
            self.keys.change_all(|_, watch| watch.alert.end(ended, &Uncounted::default()));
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
        for (site, word) in self.prover.take_last_words() {
            if !(scope.was_returning(site, word.tick) && self.stand_ins.keep_from_before_return(site, &word))
            {
                self.stand_ins.add(self.subject.names.rule(), site, word, now.tick());
            }
        }
    }

    /// Takes in all of a round but its findings, which it gives to be judged.
    pub(super) fn take(&mut self, now: Now, mut round: Round, scope: &Scope) -> Work {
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
            // A finding that is put off pages nobody, but a wait counts from it. See the plan `healing-links-put-off-a-wait`.
            may_start_wait: !lacks_part
                && round.flaw != Some(Reason::MissingSites)
                && tick >= subject.watched_since
                && has_its_sites,
            unjudged: self.past.cause(),
            unheard: self.past.unheard(scope),
            crowded: Default::default(),
            returning: scope.returning(now, tick),
            store_lacks: self.store_lacks(scope),
        };
        if round.is_of_all_keys {
            self.stand_ins.note_round(tick);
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
        self.keys.begin(&mut round, &basis);
        Work::judging(round, basis)
    }

    /// Has the alerts take in a round's findings, with stand-ins for what those lack.
    pub(super) fn judge(&mut self, round: &mut Round, basis: &Basis, scope: &Scope) {
        let Self { subject, keys, prover, stand_ins, .. } = self;
        let (rule, tick) = (&**subject.names.rule(), round.tick);
        let at_hand = match &round.source {
            Source::Cut(cut) => cut.inputs.iter().map(|inputs| inputs.site).collect(),
            _ => scope.present.clone(),
        };
        let mut gaps = scope.gaps(subject.index, rule, tick);
        // A cut that is judged again may be from before a site's gap began.
        for inputs in basis.cut.iter().flat_map(|cut| &cut.inputs) {
            let word = stand_ins
                .of(inputs.site)
                .map(|it| &it.word)
                .filter(|word| word.log == inputs.log && tick <= word.tick);
            gaps.extend(word.map(|word| (inputs.site, word.gaps.clone())));
        }
        let lack = |&site: &SiteId| match at_hand.binary_search(&site) {
            Ok(_) => Some((site, Lack::Gaps(gaps.remove(&site)?))),
            Err(_) if scope.excluded.binary_search(&site).is_ok() => None,
            Err(_) => Some((site, Lack::Missing(scope.missing_since(site).unwrap_or(tick)))),
        };
        let lacks = BTreeMap::from_iter(scope.members.iter().filter_map(lack));
        for (site, _) in lacks.iter().filter(|(_, lack)| matches!(lack, Lack::Gaps(_))) {
            stand_ins.take_back(*site, tick);
        }
        stand_ins.never_heard.follow(scope, basis.cut.as_deref());
        let lost_since = |(&site, lack): (&SiteId, &Lack)| match lack {
            Lack::Missing(since) => Some((site, scope.departure(site).map_or(*since, |it| it.missed))),
            Lack::Gaps(_) if stand_ins.of(site).is_some() => None,
            Lack::Gaps(gaps) => Some((site, gaps.iter().find(|it| it.cause == Caveat::LostInput)?.through)),
        };
        let excused = scope.excluded.iter().filter(|site| at_hand.binary_search(site).is_err());
        let excused =
            BTreeMap::from_iter(excused.filter_map(|&it| Some((it, scope.excused_departure(it, tick)?))));
        let left = excused.iter().map(|(site, departure)| (*site, departure.missed));
        stand_ins.use_recalled(rule, lacks.iter().filter_map(lost_since).chain(left).collect());
        // A site that is back may leave again before it has sent any sums. See the plan `brief-return-loses-a-stand-in`.
        // A keyed rule's prover keeps a site's sums only from a round of all keys.
        let has_sums = basis.cut.is_some() || (rule.is_keyed() && !basis.is_void && !lacks_sums(&round.flaw));
        if has_sums && (round.is_of_all_keys || !rule.is_keyed()) {
            let is_returning = |site| basis.returning.binary_search_by_key(&site, |it| it.site).is_ok();
            stand_ins.retain(
                rule,
                tick,
                |site, stand_in| {
                    lacks.contains_key(&site)
                        || excused.contains_key(&site)
                        // Its silent keys are owed their pages if it outstays its leave.
                        || (rule.key_limits.forget_after_ticks > 0
                            && scope.excluded.binary_search(&site).is_ok())
                        || tick <= stand_in.word.tick
                        || (at_hand.binary_search(&site).is_ok() && !prover.has_sums_of(site))
                },
                is_returning,
            );
        }
        let absent = |(site, lack)| {
            let departure = scope.departure(site).or(excused.get(&site).copied());
            Absent::new(rule, tick, site, lack, departure, stand_ins.of(site))
        };
        let slots = Vec::from_iter(round.findings.iter().map(|(slot, _)| *slot));
        let part_of =
            |site| basis.cut.as_ref().map(|cut| prover.part_of(cut, site, &slots)).unwrap_or_default();
        let lease_ticks = subject.lease_ms / TICK_MS;
        // Shippers get a lease to send what they have kept meanwhile.
        let downtime = |&Return { site, tick: through, was_missing, .. }: &Return| {
            // The stand-in from its absence is in force until a round has had all its sums. That fills its unseen gaps in any case.
            let is_seen =
                lacks.get(&site).is_none_or(|it| matches!(it, Lack::Gaps(gaps) if !gaps.has_unseen()));
            let stand_in = stand_ins
                .before_refilling(site, tick)
                .or(stand_ins.of(site).filter(|_| was_missing && is_seen));
            let stand_in = stand_in.filter(|_| tick < through + lease_ticks)?;
            let gap = Gap {
                from: stand_in.word.tick.max(stand_in.since - lease_ticks).min(through),
                ..Gap::up_to(Caveat::InputBlocked, through)
            };
            Some((site, Gaps::from_iter([gap]), stand_in))
        };
        let downtimes = Rc::<[_]>::from_iter(scope.restarts().filter_map(downtime));
        let absences_of = |lacks: BTreeMap<SiteId, Lack>, restarted: &[&Return]| {
            let sites = lacks.into_iter().filter_map(absent).collect();
            let mut absences = Absences::new(rule, (tick, lease_ticks), sites, &at_hand, &part_of);
            absences.restarted =
                restarted.iter().filter_map(|it| Some((**it, stand_ins.before_return(it.site)?))).collect();
            absences.given_up = stand_ins.never_heard.given_up_at(tick).collect();
            absences.downtimes = downtimes.clone();
            absences.are_all_refilling =
                at_hand.iter().all(|it| stand_ins.before_refilling(*it, tick).is_some());
            absences
        };
        let (back_from_leave, restarted): (Vec<_>, Vec<_>) =
            basis.returning.iter().partition(|it| scope.was_excused(it));
        let with_excused = (excused.len() + back_from_leave.len() > 0).then(|| {
            let away = excused.iter().map(|(site, departure)| (*site, Lack::Missing(departure.missed)));
            absences_of(lacks.clone().into_iter().chain(away).collect(), &back_from_leave)
        });
        let absences = absences_of(lacks, &restarted);
        for (slot, _) in round.findings.iter().filter(|_| rule.has_own_limits()) {
            if !keys.has_alert(*slot) {
                keys.rules.note(*slot, prover.key(*slot));
            }
        }
        keys.take(round, basis, (&absences, with_excused.as_ref()), |slot| prover.id_of(slot));
    }

    /// A time with no round is a gap if it is longer than a failover, and a `for` could have run out in it.
    fn note_gap(&mut self, round: &Round, scope: &Scope) {
        let Self { subject, keys, past, .. } = self;
        let for_ms = subject.names.rule().for_ms;
        let usual = for_ms.min(subject.lease_ms).max(PROMISE_MS) / TICK_MS + subject.cadence.interval;
        past.advance(round.tick, round.is_of_all_keys, scope, |last| {
            let waits = keys.alerts().filter_map(|(_, watch)| watch.alert.state().pending_since());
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

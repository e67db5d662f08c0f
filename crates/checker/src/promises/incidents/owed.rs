//! Pages that are missed, late or stuck. A wait runs on while sites come and go, and ends wherever a finding is due.

use std::cell::LazyCell;
use std::ops::Range;

use safezone_protocol::timing::BEAT_STEP_TICKS;
use safezone_protocol::{TICK_MS, Tick};

use super::super::absences::Lack;
use super::super::guesses::{Lean, Recall, added};
use super::super::leases::site_numbers;
use super::super::ranges::{self, Ranges};
use super::super::sides::Side;
use super::super::timing::Due;
use super::super::{DEADLINE_MS, DEADLINE_TICKS, FaultKind, Promise, SLACK_MS, Verdict};
use super::{Blame, Incidents, Paged};
use crate::oracle::Truth;

/// A wait that ends in a page, or in a resolution.
struct Wait {
    ticks: u64,
    /// The ticks by whose ends a leader must have had a finding on the wait's side.
    shown: Ranges,
    /// Those at which it may have lapsed, whatever the value was.
    breaks: Ranges,
}

/// A wait that was over.
struct Overdue {
    /// The tick since which every finding was on its side.
    began: u64,
    ticks: Range<u64>,
}

impl Incidents<'_> {
    pub(super) fn check_owed(&self, paged: &[Paged], verdict: &mut Verdict) {
        let rule = self.case.oracle.rule;
        let firing = self.wait(Due::Firing, rule.for_ms, |_| true);
        let told_ms = |ms| if self.case.record.pages_are_changes { ms } else { self.soonest_ms(ms) };
        let served = |it: &Paged| {
            Tick::at(told_ms(it.open_ms.start)).0..Tick::at(it.open_ms.end.saturating_add(SLACK_MS)).0
        };
        let lacking = |paged: &[Paged]| {
            ranges::without(firing.shown.clone(), &ranges::merged(paged.iter().map(served)))
        };
        for ticks in lacking(paged) {
            let is_across = |tick| {
                !self.may_be(Lean::NotAcross, tick, Recall::LOOSE)
                    && self.is_remembered(tick)
                    && !self.guesses().allow_uncounted(self.alert, tick, Lean::NotAcross)
            };
            if let Some(overdue) = self.overdue(&firing, ticks, is_across) {
                self.report(
                    Promise::PageInTime,
                    overdue,
                    "it has been across, and nobody was paged",
                    verdict,
                );
            }
        }
        for (index, it) in paged.iter().enumerate() {
            let open = it.opening.end..Tick::at(told_ms(it.open_ms.end)).0;
            let alone = ranges::within(&lacking(&paged[index + 1..]), &open);
            if let Some(overdue) = alone.into_iter().find_map(|ticks| self.swallowed(it, &firing, ticks)) {
                let why = format!("it has failed anew, and only incident {} was paged", it.id);
                self.report(Promise::PageInTime, overdue, &why, verdict);
            }
            if let Some(overdue) = self.stuck(&paged[..=index], &open) {
                let why = format!("its failure has been over, and incident {} stayed open", it.id);
                self.report(Promise::PageResolves, overdue, &why, verdict);
            }
        }
    }

    /// When a failure elsewhere was owed a page of its own, while an incident waited for absent sites.
    fn swallowed(&self, it: &Paged, firing: &Wait, ticks: Range<u64>) -> Option<Overdue> {
        let (case, absences) = (self.case, self.guesses().absences());
        let before = Some(it.opening.end..ticks.start).filter(|before| !before.is_empty())?;
        let easing_ms = case.oracle.rule.keep_firing_for_ms.max(case.oracle.lease_ms);
        let easing = self.wait(Due::Safe, easing_ms + case.longest_look_ticks() * TICK_MS, |_| true);
        let is_back = |tick| tick >= it.opening.end && !self.may_be(Lean::NotBack, tick, Recall::Nothing);
        let mut calms = ranges::within(&easing.shown, &before).into_iter().rev();
        let calm = calms.find_map(|ticks| self.overdue(&easing, ticks, is_back))?;
        let eased = calm.ticks.end - 1;

        // A site that has returned within `keep_firing_for` has yet to be seen well for that long.
        let keep_ticks = case.oracle.rule.keep_firing_for_ms / TICK_MS;
        let recent = if keep_ticks > 0 { eased - keep_ticks - case.grace_ticks() } else { eased };
        let awaited_at = |tick: u64| {
            let before = self.alert.sightings.iter().take_while(move |seen| seen.at_ms < tick * TICK_MS);
            let shown =
                before.max_by_key(|seen| seen.status.epoch).and_then(|seen| seen.status.incident.as_ref());
            shown.into_iter().flat_map(|it| site_numbers(&it.waiting_for))
        };
        // One that the incident waits for may do so for a lease longer. Its own failure is then not elsewhere.
        let lately = absences.sites(recent.saturating_sub(case.oracle.lease_ms / TICK_MS)..eased + 1);
        let absent =
            Vec::from_iter(lately.filter(|site| {
                absences.sites(recent..eased + 1).chain(awaited_at(eased)).any(|it| it == *site)
            }));
        let is_across = |tick| {
            let may_not_be = |holders| {
                self.guesses().allow_without(&holders, self.alert, tick, Recall::LOOSE, Lean::NotAcross)
            };
            self.is_remembered(tick)
                && !self.holders_among(&absent, it).any(may_not_be)
                && !self.guesses().allow_untaken(self.alert, tick)
        };
        let overdue = self.overdue(firing, ticks, is_across)?;
        // An incident is no longer held once one of its sites has returned failing, and has taken the value across before the
        // others did by themselves.
        let relapses = |site: usize, tick: u64| {
            let fails = self.guesses().history(Some(site), self.alert).is_none_or(|own| {
                let everywhere = added(&own.at(tick), &own.at(tick), case.record.sites as f64);
                Side::of_key(case.oracle, self.alert.key, tick, &everywhere).keeps_firing != Some(false)
            });
            fails
                && !absences.is_gone(site, &(tick..tick + 1))
                && self.may_be(Lean::NotBack, tick, Recall::Nothing)
        };
        let has_relapsed = absent.iter().any(|site| (eased..overdue.began).any(|tick| relapses(*site, tick)));
        // Nor is it once all are back, and only `keep_firing_for` is left to run.
        let was_held = awaited_at(overdue.began - case.grace_ticks()).next().is_some()
            || absent
                .iter()
                .all(|site| absences.is_gone(*site, &(eased - case.grace_ticks()..overdue.began)));
        (was_held && !has_relapsed).then_some(overdue)
    }

    /// When the last of some incidents was owed its resolution.
    fn stuck(&self, paged: &[Paged], open: &Range<u64>) -> Option<Overdue> {
        let (case, guesses, it) = (self.case, self.guesses(), paged.last()?);
        let rule = case.oracle.rule;
        let resolves = |is_whole| rule.resolve_on_partial || is_whole == Some(true);
        let mut recovery = self.wait(Due::Safe, rule.keep_firing_for_ms + case.oracle.lease_ms, resolves);
        recovery.breaks = ranges::merged(recovery.breaks.iter().chain(self.blind).cloned());
        // An incident that replaces another goes on waiting for that one's sites.
        let first = paged.windows(2).rposition(|pair| pair[0].open_ms.end < pair[1].open_ms.start);
        let chain = &paged[first.map_or(0, |index| index + 1)..];
        let blames = LazyCell::new(|| Vec::from_iter(chain.iter().map(|it| Blame::of(self, it))));
        let later = LazyCell::new(|| Vec::from_iter(chain.iter().map(|it| Blame::while_open(self, it))));
        // A site is back once the failure has been seen to be over with it at hand.
        let was_back = |site: usize, tick: u64| {
            let left = guesses.absences().since(site, tick).saturating_sub(case.grace_ticks());
            let first = left.saturating_sub(rule.keep_firing_for_ms / TICK_MS + case.grace_ticks());
            let is_seen_well = |tick| {
                guesses.absences().at(site, tick).next().is_none()
                    && !ranges::holds(&recovery.breaks, tick)
                    && !self.may_be(Lean::NotBack, tick, Recall::Nothing)
            };
            it.opening.end <= first && ranges::holds(&recovery.shown, left) && (first..left).all(is_seen_well)
        };
        let is_over = |tick: u64| {
            let absent = || guesses.absences().sites(tick..tick + 1);
            let has_no_suspect = || {
                let sites: Vec<usize> = absent().filter(|site| !was_back(*site, tick)).collect();
                let is_forgotten =
                    |site: &usize| guesses.may_have_forgotten(guesses.absences().since(*site, tick), tick);
                let part = if sites.iter().any(is_forgotten) { Blame::SLIGHT } else { Blame::MINOR };
                // A store that has gone backward has lost who was at fault.
                let is_restored = case.has_rollback(
                    it.opening.start.saturating_sub(case.news_ticks()) * TICK_MS,
                    tick * TICK_MS,
                );
                sites.is_empty()
                    || !is_restored
                        && !sites.iter().any(|site| {
                            is_forgotten(site)
                                && (self.left_failing(it, *site, tick)
                                    || self.kept_a_total_across(&chain[0], *site, tick)
                                    || self.may_have_the_key(it, *site, tick))
                        })
                        && case.judged_ticks().start <= it.opening.start
                        && blames.iter().all(|blame| blame.is_under(part, &sites))
                        && later.iter().all(|blame| blame.is_under(part, &sites))
            };
            tick >= it.opening.end
                && (rule.resolve_on_partial || absent().next().is_none())
                && !self.may_be(Lean::NotBack, tick, Recall::loose(it.opening.end))
                && !guesses.allow_uncounted(self.alert, tick, Lean::NotBack)
                && has_no_suspect()
        };
        ranges::within(&recovery.shown, open)
            .into_iter()
            .find_map(|ticks| self.overdue(&recovery, ticks, is_over))
    }

    /// Whether a site that is absent at a tick left before an incident opened, and was across by itself when it was last
    /// heard. Its last sums may then have kept the value across.
    fn left_failing(&self, it: &Paged, site: usize, tick: u64) -> bool {
        let (guesses, left) = (self.guesses(), self.guesses().absences().since(site, tick));
        guesses.history(Some(site), self.alert).filter(|_| left < it.opening.end).is_some_and(|own| {
            let fails = |then| guesses.excess(self.alert, then, &own.at(then)).is_some_and(|it| it > 0.0);
            // Any one site is across by itself under a total that fires on silence, and none can hide its failure.
            let silence = Side::of_key(self.case.oracle, self.alert.key, tick, &vec![0; own.at(left).len()]);
            silence.across == Some(false) && (left.saturating_sub(self.case.news_ticks())..=left).any(fails)
        })
    }

    /// Whether a site that is absent at a tick left during an incident with over a tenth of a total's limit, and the total was
    /// afterward across only with those last sums.
    fn kept_a_total_across(&self, it: &Paged, site: usize, tick: u64) -> bool {
        let guesses = self.guesses();
        let silence = guesses.absences().at(site, tick).find(|it| it.lack == Lack::Silent);
        let Some(left) = silence.map(|it| it.began) else { return false };
        let tips = |now: u64, last: &[i128]| {
            let is_gone = |other: &usize| guesses.absences().is_gone(*other, &(now..now + 1));
            let away =
                (0..self.case.record.sites).filter(is_gone).chain(guesses.outsiders(now)).chain([site]);
            let rest = guesses.sums_without(&away.collect(), self.alert, now)?;
            let (with, rule) = (added(&rest, last, 1.0), self.case.oracle.rule_at(self.alert.key, now)?);
            let moved = guesses.excess(self.alert, now, &with)? - guesses.excess(self.alert, now, &rest)?;
            let sides = [rest, with].map(|sums| Side::of(rule, &sums).keeps_firing);
            Some(sides == [Some(false), Some(true)] && moved > rule.condition.limit.threshold().abs() / 10.0)
        };
        let is_total = !self.case.oracle.rule.condition.statistic.is_per_record();
        guesses.history(Some(site), self.alert).filter(|_| is_total && left >= it.opening.start).is_some_and(
            |own| {
                let beats = |ticks: Range<u64>| ticks.filter(|tick| tick.is_multiple_of(BEAT_STEP_TICKS));
                let mut lasts =
                    beats(left.saturating_sub(self.case.news_ticks())..left + 1).map(|then| own.at(then));
                lasts.any(|last| beats(left..tick).any(|now| tips(now, &last) == Some(true)))
            },
        )
    }

    /// Whether a key has too few records at hand to go by, and a site has left during its incident. Its failing records may
    /// have moved there.
    fn may_have_the_key(&self, it: &Paged, site: usize, tick: u64) -> bool {
        let (guesses, condition) = (self.guesses(), &self.case.oracle.rule.condition);
        let away = guesses.absences().sites(tick..tick + 1).chain(guesses.outsiders(tick)).collect();
        self.alert.is_key
            && guesses.absences().since(site, tick) >= it.opening.start
            && guesses
                .sums_without(&away, self.alert, tick)
                .is_some_and(|sums| Truth::has_too_few_records(condition, &sums))
    }

    /// A wait for one side, in the stretches that `counts` picks by whether they are whole.
    fn wait(&self, due: Due, wait_ms: u64, counts: impl Fn(Option<bool>) -> bool) -> Wait {
        let (case, judged) = (self.case, self.case.judged_ticks());
        let stretches = self.timeline.stretches.iter().filter(|(stretch, _)| counts(stretch.is_whole));
        let shown = stretches.flat_map(|(stretch, sides)| {
            let runs = sides.runs(self.alert.key, |side| due.follows_from(side)).into_iter();
            runs.map(|run| run.start.max(judged.start) + stretch.deadline_ticks(case, 0)..run.end)
        });
        // A failover may take all of a short lease.
        let stops_findings = |kind: &FaultKind| {
            kind.is_outside_model()
                || matches!(kind, FaultKind::CoordinatorLost(_)) && case.oracle.lease_ms <= DEADLINE_MS
        };
        let faults = case.faults.iter().filter(|fault| stops_findings(&fault.kind));
        let outages = faults.map(|fault| match fault.kind {
            FaultKind::CoordinatorLost(_) => {
                Tick::at(fault.from_ms).0..Tick::at(fault.from_ms).0 + DEADLINE_TICKS
            }
            _ => Tick::at(fault.from_ms).0..Tick::at(fault.until_ms).0 + DEADLINE_TICKS,
        });
        let unjudged = [0..judged.start, judged.end..u64::MAX];
        let breaks = ranges::merged(outages.chain(unjudged).chain(self.alert.unwatched.iter().cloned()));
        Wait { ticks: wait_ms.div_ceil(TICK_MS), shown: ranges::merged(shown), breaks }
    }

    /// The last spell of some ticks at which a wait was over, if it goes on at each tick that `holds`.
    fn overdue(&self, wait: &Wait, ticks: Range<u64>, holds: impl Fn(u64) -> bool) -> Option<Overdue> {
        let grace_ticks = self.case.grace_ticks();
        let lapses =
            |tick: &u64| ranges::holds(&wait.breaks, *tick) || self.may_lack_finding(*tick) || !holds(*tick);
        let mut end = ticks.end;
        // The oldest tick is tried first: where a page came in time, the value had not crossed by then.
        while ticks.start < end {
            let shown = ranges::within(&wait.shown, &(0..end.saturating_sub(wait.ticks)));
            let first = (shown.last()?.end - 1).saturating_sub(grace_ticks);
            if let Some(lapse) = (first..end).find(lapses) {
                end = lapse;
                continue;
            }
            let began = (0..first).rfind(lapses).map_or(0, |lapse| lapse + 1);
            let seen = ranges::within(&shown, &(began + grace_ticks..end)).first()?.start;
            return Some(Overdue { began, ticks: (seen + wait.ticks).max(ticks.start)..end });
        }
        None
    }

    /// Whether a leader may have had no site to go by at a tick, or other sites than before.
    fn may_lack_finding(&self, tick: u64) -> bool {
        let (guesses, absences) = (self.guesses(), self.guesses().absences());
        let absent: Vec<usize> = absences.sites(tick..tick + 1).collect();
        let is_unknown = |site: &usize| absences.at(*site, tick).any(|it| it.lack == Lack::Unknown);
        let outsiders = guesses.outsiders(tick);
        absent.iter().any(is_unknown)
            || (0..self.case.record.sites).all(|site| absent.contains(&site) || outsiders.contains(&site))
    }

    /// Whether a key that silence takes across was known to the sites at hand.
    fn is_remembered(&self, tick: u64) -> bool {
        let mut stretches = self.timeline.stretches.iter();
        !Side::rests_on_memory(self.case.oracle.rule, &[])
            || stretches.any(|(_, sides)| sides.at(self.alert.key, tick).across == Some(true))
    }

    /// A page that is a lease late is missed, and one that is open a lease too long is stuck. Both are wrong.
    fn report(&self, promise: Promise, overdue: Overdue, why: &str, verdict: &mut Verdict) {
        let (case, Overdue { began, ticks }) = (self.case, overdue);
        let when_ms = Tick(ticks.start).end_ms()..Tick(ticks.end).end_ms();
        let evidence = format!("{}: since tick {began} {why}", self.alert.name);
        let is_lossy = case.has_fault(Tick(began).end_ms(), when_ms.start, |kind| *kind == FaultKind::Lossy);
        if when_ms.end - when_ms.start >= case.oracle.lease_ms && !case.record.has_bad_advice {
            verdict.wrong(promise, when_ms, evidence);
        } else if self.late_ms.iter().any(|late_ms| ranges::overlap(late_ms, &when_ms)) {
        } else if is_lossy {
            verdict.late_in_loss(promise, when_ms, evidence);
        } else {
            verdict.late(promise, when_ms, evidence);
        }
    }
}

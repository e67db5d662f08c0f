//! Promise 1 and its kin: whatever has been true for long enough is what the clients hold.

use std::ops::Range;

use safezone_coordinator::json::{ReasonCode, RuleStatus, State};
use safezone_protocol::{TICK_MS, Tick};

use super::ranges::{self, Ranges};
use super::sides::{Side, Sides};
use super::timeline::Stretch;
use super::unseen::{Lean, Values};
use super::{
    Alert, Case, DEADLINE_MS, DEADLINE_TICKS, FaultKind, FaultSpan, Promise, Sighting, Verdict, fires,
};

/// What the truth calls for. With sites missing, the first two are about the partial finding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    Firing,
    Safe,
    /// Anything but a finding that is not across.
    NotBack,
    /// UNCERTAIN, with no finding.
    NoValue,
    /// Anything but SAFE, by the time at which it would have had to fire. This is of a group with records and no value.
    OutOfDomain,
    /// SAFE or FIRING, or with sites missing UNCERTAIN.
    Either,
}

impl Due {
    /// Whether a tick on this side counts towards it.
    pub fn follows_from(self, side: Side) -> bool {
        match self {
            Self::Firing | Self::NotBack => side.across == Some(true),
            Self::Safe => side.has_status == Some(true) && side.keeps_firing == Some(false),
            Self::NoValue => side.has_status == Some(false),
            Self::OutOfDomain => side.is_out_of_domain == Some(true),
            Self::Either => side.has_status == Some(true),
        }
    }

    /// How long the rule has asked it to wait.
    pub fn wait_ticks(self, case: &Case) -> u64 {
        match self {
            Self::Firing | Self::NotBack | Self::OutOfDomain => case.oracle.rule.for_ms / TICK_MS,
            Self::Safe => case.oracle.rule.keep_firing_for_ms / TICK_MS,
            Self::NoValue | Self::Either => 0,
        }
    }

    fn promise(self, held: Option<&RuleStatus>, is_whole: Option<bool>) -> Promise {
        let is_uncertain = held.is_some_and(|held| held.status == State::Uncertain);
        match self {
            _ if is_whole == Some(false) && !is_uncertain && held.is_some() => Promise::UncertainPastLease,
            _ if is_whole != Some(true) => Promise::PartialInTime,
            Self::Firing => Promise::AlertInTime,
            Self::Safe if !is_uncertain => Promise::RecoveryInTime,
            _ => Promise::UncertainOnlyWithCause,
        }
    }
}

/// Notes that clients lacked what they were owed. That is wrong once it has outlasted its fault by a lease, and until
/// then it is late. Under random loss only its rate counts.
pub fn report_late(
    case: &Case,
    promise: Promise,
    when_ms: Range<u64>,
    evidence: String,
    verdict: &mut Verdict,
) {
    let since_ms = when_ms.start.saturating_sub(DEADLINE_MS + TICK_MS);
    let end_ms = |fault: &FaultSpan| match fault.kind {
        FaultKind::NotInFleet(_) | FaultKind::Lossy => None,
        // A fleet that has a majority for good is healed.
        FaultKind::CoordinatorLost(_) if fault.until_ms == u64::MAX => Some(fault.from_ms + DEADLINE_MS),
        _ => Some(fault.until_ms),
    };
    let begun = case.faults.iter().filter(|fault| fault.from_ms <= when_ms.end);
    let healed_ms = begun.filter_map(end_ms).filter(|ms| *ms > since_ms).max().unwrap_or(when_ms.start);
    let outlasts =
        |ms: u64| when_ms.end >= ms.saturating_add(case.oracle.lease_ms) && !case.record.has_bad_advice;
    let is_lossy = case.has_fault(since_ms, when_ms.start, |kind| *kind == FaultKind::Lossy);
    if is_lossy && !outlasts(when_ms.start) {
        verdict.late_in_loss(promise, when_ms, evidence);
    } else if outlasts(healed_ms) {
        verdict.wrong(promise, when_ms, format!("{evidence}, for a lease beyond any fault"));
    } else {
        verdict.late(promise, when_ms, evidence);
    }
}

/// What clients held of one alert during one stretch.
pub struct Held<'a> {
    case: &'a Case<'a>,
    alert: &'a Alert<'a>,
    stretch: &'a Stretch,
    /// Each sighting that was newer than all before it: what the clients together hold.
    news: &'a [&'a Sighting],
    /// When they have been found to lack something. Under loss, one miss is not counted again for another promise.
    missed_ms: Vec<(Promise, Range<u64>)>,
}

/// Of what clients got of an alert, the sightings that were newer than all before them.
pub fn news<'a>(alert: &Alert<'a>) -> Vec<&'a Sighting> {
    let mut news: Vec<&Sighting> = Vec::new();
    for seen in alert.sightings.iter().filter(|seen| seen.reached_a_client()) {
        news.extend(news.last().is_none_or(|last| seen.status.epoch > last.status.epoch).then_some(seen));
    }
    news
}

impl<'a> Held<'a> {
    pub fn new(
        case: &'a Case<'a>,
        alert: &'a Alert<'a>,
        news: &'a [&'a Sighting],
        stretch: &'a Stretch,
    ) -> Self {
        Self { case, alert, stretch, news, missed_ms: Vec::new() }
    }

    /// Checks the alert, and gives the ticks at whose ends it had to fire, and had not to.
    ///
    /// While it is `blind` it need not be SAFE. The sides are those over the sites at hand.
    pub fn check(
        &mut self,
        sides: &Sides,
        values: &Values,
        blind: &[Range<u64>],
        failovers_ms: &[Range<u64>],
        verdict: &mut Verdict,
    ) -> [Ranges; 2] {
        let is_whole = self.stretch.is_whole;
        let mut check = |due: Due| {
            let runs = ranges::without(
                sides.runs(self.alert.key, |side| due.follows_from(side)),
                &self.alert.unwatched,
            );
            let runs = ranges::without(runs, if due == Due::Firing { &[] } else { blind });
            let mut all = Vec::new();
            // The alert's own `keep_firing_for` may begin whenever the doubt ends.
            let runs = if is_whole.is_none() && due == Due::Safe && due.wait_ticks(self.case) > 0 {
                Vec::new()
            } else {
                runs
            };
            let runs = match due {
                Due::Firing => {
                    runs.into_iter().flat_map(|run| self.unexplained(run, values, verdict)).collect()
                }
                _ => runs,
            };
            for run in runs {
                let owed = self.owed(&run, self.stretch.deadline_ticks(self.case, due.wait_ticks(self.case)));
                verdict.ticks_checked += if due == Due::Either { 0 } else { owed.clone().count() as u64 };
                let misses = verdict.late_under_loss.len();
                self.expect(due, owed.clone(), Some(sides), verdict);
                let is_counted = verdict.late_under_loss.len() > misses;
                self.measure_delay(due, &run, verdict);
                self.count(due, &run, &owed, is_counted, failovers_ms, verdict);
                all.push(owed);
            }
            all
        };
        let owed = [check(Due::Firing), check(Due::Safe)];
        check(Due::NoValue);
        if is_whole == Some(true) {
            check(Due::Either);
        } else {
            self.expect_either(&[], verdict);
        }
        owed
    }

    /// When clients have been found to lack something.
    pub fn late_ms(&self) -> impl Iterator<Item = Range<u64>> {
        self.missed_ms.iter().map(|(_, when_ms)| when_ms.start..when_ms.end + 1)
    }

    /// What is left of a run in which the data at hand are across, without the ticks at which only an absence may take
    /// them there. At those, clients may hold no finding, but not one that says that the data are back.
    fn unexplained(&mut self, run: Range<u64>, values: &Values, verdict: &mut Verdict) -> Ranges {
        let wait_ticks = Due::Firing.wait_ticks(self.case);
        let owed = self.owed(&run, self.stretch.deadline_ticks(self.case, wait_ticks));
        let held_by = |tick: u64| self.news.partition_point(|seen| seen.at_ms <= Tick(tick).end_ms());
        let fires_throughout = || {
            let first = held_by(owed.start).checked_sub(1);
            first.is_some_and(|first| {
                self.news[first..held_by(owed.end - 1)].iter().all(|it| fires(&it.status))
            })
        };
        if self.stretch.is_whole == Some(true) || owed.is_empty() || fires_throughout() {
            return vec![run];
        }
        let explained =
            run.clone().filter(|tick| values.may_fill_in_part(self.alert, *tick, Lean::NotAcross));
        let explained = ranges::merged(explained.map(|tick| tick..tick + 1));
        if wait_ticks == 0 && !explained.is_empty() && !self.alert.is_key {
            self.expect(Due::NotBack, owed, None, verdict);
        }
        let owed = ranges::without(vec![run.clone()], &explained);
        // A finding that came before the filled value had to be across had no delay.
        let is_told =
            |first: &Range<u64>| self.is_news(Due::Firing, &run) && !self.is_news(Due::Firing, first);
        let is_partial = wait_ticks == 0 && self.stretch.is_whole == Some(false);
        verdict.partial_delays_ms.extend((is_partial && owed.first().is_some_and(is_told)).then_some(0));
        owed
    }

    /// Checks that the status is UNCERTAIN just when sites are missing, for an alert that always has a value.
    pub fn expect_either(&mut self, blind: &[Range<u64>], verdict: &mut Verdict) {
        let (grace_ticks, blind) = match self.stretch.is_whole {
            Some(true) => (self.case.grace_ticks(), blind),
            Some(false) => (DEADLINE_TICKS, &[][..]),
            None => return,
        };
        for run in ranges::without(vec![self.stretch.ticks.clone()], blind) {
            self.expect(Due::Either, self.owed(&run, grace_ticks), None, verdict);
        }
    }

    /// The ticks that follow directly on `length` ticks of a run.
    fn owed(&self, run: &Range<u64>, length: u64) -> Range<u64> {
        run.start.max(self.case.judged_ticks().start) + length..(run.end + 1).min(self.stretch.ticks.end)
    }

    /// Reports each spell of these ticks at whose ends clients hold something that does not meet `due`.
    pub fn expect(&mut self, due: Due, ticks: Range<u64>, sides: Option<&Sides>, verdict: &mut Verdict) {
        if ticks.is_empty() {
            return;
        }
        let came = |seen: &Sighting| Tick::at(seen.at_ms.saturating_sub(1)).0;
        let (before, during) =
            self.news.split_at(self.news.partition_point(|seen| came(seen) <= ticks.start));
        let during = &during[..during.partition_point(|seen| came(seen) < ticks.end)];
        let spells = [before.last()].into_iter().chain(during.iter().map(Some));
        let starts = [ticks.start].into_iter().chain(during.iter().map(|seen| came(seen)));
        let ends = during
            .iter()
            .map(|seen| (came(seen), seen.at_ms))
            .chain([(ticks.end, Tick(ticks.end - 1).end_ms())]);
        let mut misses = Vec::<(Option<&RuleStatus>, Range<u64>)>::new();
        for (seen, (start, (end, until_ms))) in spells.zip(starts.zip(ends)) {
            let held = seen.map(|seen| &seen.status);
            if self.meets(held, due) || self.is_between_findings(held, due) {
                continue;
            }
            let lapses_ms = held.filter(|_| self.alert.is_key).and_then(|held| self.case.lapses_at_ms(held));
            let lapses_ms = lapses_ms.filter(|_| due != Due::Firing).unwrap_or(u64::MAX);
            let is_missed = |tick: &u64| {
                Tick(*tick).end_ms() < lapses_ms
                    && held.is_none_or(|held| !self.is_ahead(held, *tick, due, sides))
            };
            // A status that is replaced within its tick is never held at an end, but UNCERTAIN pages all the same.
            let Some(tick) = (start..end.max(start + u64::from(due == Due::Either))).find(is_missed) else {
                continue;
            };
            let until_ms = until_ms.min(lapses_ms);
            match misses.last_mut().filter(|(_, last_ms)| last_ms.end + TICK_MS >= Tick(tick).end_ms()) {
                Some((_, last_ms)) => last_ms.end = until_ms,
                None => misses.push((held, Tick(tick).end_ms().min(until_ms)..until_ms)),
            }
        }
        for (held, when_ms) in misses {
            let promise = due.promise(held, self.stretch.is_whole);
            let is_lossy =
                self.case.has_fault(when_ms.start, when_ms.start, |kind| *kind == FaultKind::Lossy);
            let is_known = |(known, known_ms): &(Promise, Range<u64>)| {
                (is_lossy || *known == promise)
                    && known_ms.start <= when_ms.start
                    && when_ms.end <= known_ms.end
            };
            if !self.missed_ms.iter().any(is_known) {
                self.missed_ms.push((promise, when_ms.clone()));
                report_late(self.case, promise, when_ms, self.describe(due, ticks.start, held), verdict);
            }
        }
    }

    /// Whether a site that is in doubt has made it UNCERTAIN, and the finding before that still stands.
    fn is_between_findings(&self, held: Option<&RuleStatus>, due: Due) -> bool {
        let has_finding = |status: &RuleStatus| status.status != State::Uncertain || status.partial.is_some();
        let Some(held) = held.filter(|held| self.stretch.is_whole.is_none() && !has_finding(held)) else {
            return false;
        };
        let mut earlier =
            self.news.iter().map(|seen| &seen.status).filter(|status| status.epoch < held.epoch);
        self.meets(earlier.rfind(|status| has_finding(status)), due)
    }

    fn describe(&self, due: Due, since: u64, held: Option<&RuleStatus>) -> String {
        let held = held.map_or("nothing".into(), |held| {
            format!("{} ({:?}, {:?}) of epoch {}", held.status, held.reason_code, held.partial, held.epoch)
        });
        let of_rest = match self.stretch.is_whole {
            Some(true) => "",
            Some(false) => " with sites missing",
            None => " with a site in doubt",
        };
        format!("{} has owed {due:?}{of_rest} since tick {since}; clients hold {held}", self.alert.name)
    }

    fn meets(&self, held: Option<&RuleStatus>, due: Due) -> bool {
        let is_whole = |held: &RuleStatus| held.status != State::Uncertain;
        let has_right_sites =
            |held: &&RuleStatus| self.stretch.is_whole.is_none_or(|owed| owed == is_whole(held));
        // A key's group is mentioned only when it fires or stops. Otherwise it is as certain as its rule.
        if self.alert.is_key && due != Due::Firing {
            return held.is_none_or(|held| !fires(held) || due == Due::Either && has_right_sites(&held));
        }
        let Some(held) = held.filter(|held| has_right_sites(held) || due == Due::NoValue) else {
            return false;
        };
        match due {
            Due::Firing => fires(held),
            Due::NotBack => fires(held) || !is_whole(held) && held.partial.is_none(),
            Due::Safe => {
                !fires(held)
                    && (is_whole(held)
                        || held.partial.is_some()
                        || self.case.oracle.rule.is_grouped()
                        || self.has_heard_nobody(held))
            }
            Due::NoValue => !is_whole(held) && held.partial.is_none(),
            Due::OutOfDomain => held.status != State::Safe,
            Due::Either => true,
        }
    }

    /// Whether a status is of a lone coordinator that has been lost, and has missed every site since. Nobody may have told it the
    /// time, and a count over no site is no finding.
    fn has_heard_nobody(&self, status: &RuleStatus) -> bool {
        let case = self.case;
        let misses_all = |it: &RuleStatus| {
            it.missing_sites.len() + it.excluded_sites.len() + case.scope.others.len() >= case.record.sites
        };
        let was_lost_since_it_heard_one = || {
            let first = case.sightings.iter().find(|seen| seen.status.epoch >= status.epoch);
            let until_ms = first.map_or(status.changed_at_unix_ms, |seen| seen.at_ms);
            let heard =
                case.sightings.iter().rfind(|seen| seen.at_ms < until_ms && !misses_all(&seen.status));
            let since_ms = heard.map_or(0, |seen| seen.at_ms);
            case.has_fault(since_ms, until_ms, |kind| *kind == FaultKind::CoordinatorLost(0))
        };
        case.record.coordinators == 1 && misses_all(status) && was_lost_since_it_heard_one()
    }

    /// Whether a status is about the tick that is just ending, which sites whose clocks run ahead can already have reported.
    fn is_ahead(&self, status: &RuleStatus, tick: u64, due: Due, sides: Option<&Sides>) -> bool {
        match status.cut_tick {
            Some(cut) => cut >= tick && due != Due::Either,
            None => {
                let has_no_value = |sides: &Sides| sides.at(self.alert.key, tick).has_status != Some(true);
                // A blind rule's recovery is UNCERTAIN, and names no cut.
                let is_blind =
                    matches!(status.reason_code, Some(ReasonCode::LateRecords | ReasonCode::NoKeys));
                let is_new = Tick::at(status.changed_at_unix_ms).0 >= tick;
                let is_back = |sides: &Sides| sides.at(self.alert.key, tick).keeps_firing == Some(false);
                !self.case.oracle.rule.is_grouped() && sides.is_some_and(has_no_value)
                    || is_blind && is_new && due == Due::Firing && sides.is_some_and(is_back)
                    // Nor does a crossing that an absence explains.
                    || is_new && due == Due::Safe && self.stretch.is_whole != Some(true) && !sides.is_none_or(is_back)
            }
        }
    }

    /// Whether a run began within the stretch, and called for something that clients did not yet hold.
    fn is_news(&self, due: Due, run: &Range<u64>) -> bool {
        let before =
            &self.news[..self.news.partition_point(|seen| seen.at_ms + TICK_MS < Tick(run.start).end_ms())];
        run.start > self.stretch.ticks.start.max(self.case.judged_ticks().start)
            && !self.meets(before.last().map(|seen| &seen.status), due)
    }

    /// Counts a change that fell due under loss, unless it `is_counted` as a miss, and an alert that did during a failover.
    fn count(
        &self,
        due: Due,
        run: &Range<u64>,
        owed: &Range<u64>,
        is_counted: bool,
        failovers_ms: &[Range<u64>],
        verdict: &mut Verdict,
    ) {
        if owed.is_empty() || due == Due::Either || !self.is_news(due, run) {
            return;
        }
        let last_ms = Tick(owed.start).end_ms() - DEADLINE_MS..Tick(owed.start).end_ms();
        let is_lossy = self.case.has_fault(last_ms.start, last_ms.end, |kind| *kind == FaultKind::Lossy);
        verdict.counts.owed_under_loss += u64::from(is_lossy && !is_counted);
        let is_urgent = due == Due::Firing && !self.case.is_slow();
        let is_in_failover = failovers_ms.iter().any(|failover_ms| ranges::overlap(failover_ms, &last_ms));
        verdict.counts.alerts_in_failover += u64::from(is_urgent && is_in_failover);
    }

    /// The time from the end of a run's first tick until clients were told of it, if that was news.
    fn measure_delay(&self, due: Due, run: &Range<u64>, verdict: &mut Verdict) {
        let delays_ms = match (due, self.stretch.is_whole) {
            _ if !self.is_news(due, run) => return,
            (Due::Firing, _) if self.case.oracle.rule.for_ms > 0 => &mut verdict.waited_delays_ms,
            (Due::Safe, _) if self.case.oracle.rule.keep_firing_for_ms > 0 || self.case.is_slow() => return,
            (Due::Firing, Some(true)) => &mut verdict.alert_delays_ms,
            (Due::Safe, Some(true)) => &mut verdict.recovery_delays_ms,
            (Due::Firing, Some(false)) => &mut verdict.partial_delays_ms,
            _ => return,
        };
        // An answer that comes after the stretch was held up by whatever ended it.
        let (began_ms, until_ms) = (Tick(run.start).end_ms(), Tick(self.stretch.ticks.end - 1).end_ms());
        let after = &self.news[self.news.partition_point(|seen| seen.at_ms + TICK_MS < began_ms)..];
        let mut in_time = after.iter().take_while(|seen| seen.at_ms <= until_ms);
        let told = in_time.find(|seen| self.meets(Some(&seen.status), due));
        let told = told.filter(|seen| seen.status.cut_tick.is_some_and(|cut| run.contains(&cut)));
        delays_ms.extend(told.map(|seen| seen.at_ms.saturating_sub(began_ms)));
    }
}

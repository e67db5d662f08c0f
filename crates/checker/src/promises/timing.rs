//! Promise 1 and its kin: whatever has been true for long enough is what the clients hold.

use std::ops::Range;

use safezone_coordinator::json::{RuleStatus, State};
use safezone_protocol::{TICK_MS, Tick};

use super::timeline::{Side, Stretch};
use super::{
    Alert, Broken, Case, Channel, DEADLINE_TICKS, FaultKind, FaultSpan, Promise, Severity, Sighting, Verdict,
    fires,
};

/// What the truth calls for. With sites missing, the first two are about the partial finding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    Firing,
    Safe,
    /// UNCERTAIN, with no finding.
    NoValue,
    /// SAFE or FIRING, or with sites missing UNCERTAIN.
    Either,
}

impl Due {
    /// Whether a tick on this side counts towards it.
    fn follows_from(self, side: Side) -> bool {
        match self {
            Self::Firing => side.across == Some(true),
            Self::Safe => side.has_status && side.keeps_firing == Some(false),
            Self::NoValue => !side.has_status,
            Self::Either => side.has_status,
        }
    }

    fn promise(self, held: Option<&RuleStatus>, is_whole: bool) -> Promise {
        let is_uncertain = held.is_some_and(|held| held.status == State::Uncertain);
        match self {
            _ if !is_whole && !is_uncertain && held.is_some() => Promise::UncertainPastLease,
            _ if !is_whole => Promise::PartialInTime,
            Self::Firing => Promise::AlertInTime,
            Self::Safe if !is_uncertain => Promise::RecoveryInTime,
            _ => Promise::UncertainOnlyWithCause,
        }
    }
}

/// What clients held of one alert during one stretch.
pub struct Held<'a> {
    case: &'a Case<'a>,
    alert: &'a Alert<'a>,
    stretch: &'a Stretch,
    /// Each sighting that was newer than all before it: what the clients together hold.
    news: Vec<&'a Sighting>,
}

impl<'a> Held<'a> {
    pub fn new(case: &'a Case<'a>, alert: &'a Alert<'a>, stretch: &'a Stretch) -> Self {
        let mut news: Vec<&Sighting> = Vec::new();
        for seen in &alert.sightings {
            news.extend(news.last().is_none_or(|last| seen.status.epoch > last.status.epoch).then_some(seen));
        }
        Self { case, alert, stretch, news }
    }

    /// Checks the alert of one key, and gives the ticks at whose ends it had to fire, and had not to.
    pub fn check(&self, key: usize, verdict: &mut Verdict) -> [Vec<Range<u64>>; 2] {
        let (case, rule) = (self.case, self.case.oracle.rule);
        let mut check = |due: Due, wait_ms: u64| {
            let runs = self.stretch.runs(key, |side| due.follows_from(side));
            let owed: Vec<_> =
                runs.iter().map(|run| self.owed(run, wait_ms / TICK_MS + case.grace_ticks())).collect();
            for (run, ticks) in runs.iter().zip(&owed) {
                verdict.ticks_checked += if due == Due::Either { 0 } else { ticks.clone().count() as u64 };
                self.expect(due, ticks.clone(), verdict);
                self.measure_delay(due, run, verdict);
            }
            owed
        };
        let owed = [check(Due::Firing, rule.for_ms), check(Due::Safe, rule.keep_firing_for_ms)];
        check(Due::NoValue, 0);
        if self.stretch.is_whole {
            check(Due::Either, 0);
        } else {
            self.expect_either(verdict);
        }
        owed
    }

    /// Checks that the status is UNCERTAIN just when sites are missing, for an alert that always has a value.
    pub fn expect_either(&self, verdict: &mut Verdict) {
        let grace_ticks = if self.stretch.is_whole { self.case.grace_ticks() } else { DEADLINE_TICKS };
        self.expect(Due::Either, self.owed(&self.stretch.ticks, grace_ticks), verdict);
    }

    /// The ticks that follow directly on `length` ticks of a run.
    fn owed(&self, run: &Range<u64>, length: u64) -> Range<u64> {
        run.start.max(self.case.judged_ticks().start) + length..(run.end + 1).min(self.stretch.ticks.end)
    }

    /// Reports the first of these ticks at whose end clients hold something that does not meet `due`.
    pub fn expect(&self, due: Due, ticks: Range<u64>, verdict: &mut Verdict) {
        if ticks.is_empty() {
            return;
        }
        let came = |seen: &Sighting| Tick::at(seen.at_ms.saturating_sub(1)).0;
        let (before, during) =
            self.news.split_at(self.news.partition_point(|seen| came(seen) <= ticks.start));
        let during = &during[..during.partition_point(|seen| came(seen) < ticks.end)];
        let spells = [before.last()].into_iter().chain(during.iter().map(Some));
        let starts = [ticks.start].into_iter().chain(during.iter().map(|seen| came(seen)));
        let ends = during.iter().map(|seen| came(seen)).chain([ticks.end]);
        let wrong = spells.zip(starts.zip(ends)).find_map(|(seen, (start, end))| {
            let held = seen.map(|seen| &seen.status);
            // A status that is replaced within its tick is never held at an end, but UNCERTAIN pages all the same.
            let mut spell = start..end.max(start + u64::from(due == Due::Either));
            if self.meets(held, due) {
                return None;
            }
            let lapses_ms = held.filter(|_| self.alert.is_key).and_then(|held| self.case.lapses_at_ms(held));
            let has_lapsed =
                |tick: u64| due != Due::Firing && lapses_ms.is_some_and(|ms| ms <= Tick(tick).end_ms());
            let is_wrong =
                |tick: &u64| held.is_none_or(|held| !self.is_excused(held, *tick, due) && !has_lapsed(*tick));
            Some((held, spell.find(is_wrong)?))
        });
        if let Some((held, tick)) = wrong {
            let held_text = held.map_or("nothing".into(), |held| {
                format!(
                    "{} ({:?}, {:?}) of epoch {}",
                    held.status, held.reason_code, held.partial, held.epoch
                )
            });
            let (name, of_rest) =
                (&self.alert.name, if self.stretch.is_whole { "" } else { " with sites missing" });
            let evidence = format!(
                "{name} has owed {due:?}{of_rest} since tick {}; clients hold {held_text}",
                ticks.start
            );
            let (promise, at_ms) = (due.promise(held, self.stretch.is_whole), Tick(tick).end_ms());
            let stale = held.filter(|held| held.status != State::Uncertain);
            let is_served = self.alert.sightings.iter().any(|seen| {
                matches!(seen.channel, Channel::Poll { asked_ms } if (at_ms..at_ms + 200).contains(&asked_ms))
                    && stale.is_some_and(|stale| stale.epoch == seen.status.epoch)
            });
            let severity = if is_served { Severity::Wrong } else { Severity::Late };
            let broken = Broken { promise, severity, at_ms, lasted_ms: 0, evidence };
            let is_lossy =
                |fault: &FaultSpan| fault.kind == FaultKind::Lossy && fault.touches(at_ms - 3000, at_ms);
            if self.case.faults.iter().any(is_lossy) {
                &mut verdict.late_under_loss
            } else {
                &mut verdict.broken
            }
            .push(broken);
        }
    }

    fn meets(&self, held: Option<&RuleStatus>, due: Due) -> bool {
        // A key's group is mentioned only when it fires or stops. Otherwise it is as certain as its rule.
        if self.alert.is_key && due != Due::Firing {
            return held.is_none_or(|held| match due {
                Due::Either => (held.status != State::Uncertain) == self.stretch.is_whole || !fires(held),
                _ => !fires(held),
            });
        }
        let Some(held) = held
            .filter(|held| (held.status != State::Uncertain) == self.stretch.is_whole || due == Due::NoValue)
        else {
            return false;
        };
        match due {
            Due::Firing => fires(held),
            Due::Safe => {
                !fires(held)
                    && (self.stretch.is_whole || held.partial.is_some() || self.case.oracle.rule.is_grouped())
            }
            Due::NoValue => held.status == State::Uncertain && held.partial.is_none(),
            Due::Either => true,
        }
    }

    fn is_excused(&self, status: &RuleStatus, tick: u64, due: Due) -> bool {
        // Sites whose clocks run ahead can already have reported the tick that is just ending.
        match status.cut_tick {
            Some(cut) => cut >= tick && due != Due::Either,
            None => !self.case.oracle.rule.is_grouped() && !self.stretch.side(0, tick).has_status,
        }
    }

    /// The time from the end of a run's first tick until clients were told of it, if that was news.
    fn measure_delay(&self, due: Due, run: &Range<u64>, verdict: &mut Verdict) {
        let delays_ms = match (due, self.stretch.is_whole) {
            _ if run.start <= self.stretch.ticks.start.max(self.case.judged_ticks().start) => return,
            (Due::Firing, _) if self.case.oracle.rule.for_ms > 0 => &mut verdict.waited_delays_ms,
            (Due::Safe, _) if self.case.oracle.rule.keep_firing_for_ms > 0 || self.case.is_slow() => return,
            (Due::Firing, true) => &mut verdict.alert_delays_ms,
            (Due::Safe, true) => &mut verdict.recovery_delays_ms,
            (Due::Firing, false) => &mut verdict.partial_delays_ms,
            _ => return,
        };
        // An answer that comes after the stretch was held up by whatever ended it.
        let (began_ms, until_ms) = (Tick(run.start).end_ms(), Tick(self.stretch.ticks.end - 1).end_ms());
        let (before, after) =
            self.news.split_at(self.news.partition_point(|seen| seen.at_ms + TICK_MS < began_ms));
        if !self.meets(before.last().map(|seen| &seen.status), due) {
            let mut in_time = after.iter().take_while(|seen| seen.at_ms <= until_ms);
            let told = in_time.find(|seen| self.meets(Some(&seen.status), due));
            let told = told.filter(|seen| seen.status.cut_tick.is_some_and(|cut| run.contains(&cut)));
            delays_ms.extend(told.map(|seen| seen.at_ms.saturating_sub(began_ms)));
        }
    }
}

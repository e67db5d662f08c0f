//! Promise 1 and its kin: whatever has been true for 3 s is what the clients hold.

use safezone_coordinator::json::{ReasonCode, RuleStatus, State};
use safezone_protocol::{TICK_MS, Tick};

use super::faults::{Health, may_hold_back};
use super::{Case, DEADLINE_MS, Fault, FaultKind, Promise, Sighting, Verdict};
use crate::oracle::{Gap, Oracle, Truth};

const DEADLINE_TICKS: u64 = DEADLINE_MS / TICK_MS;

/// What the truth calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Due {
    Firing,
    Safe,
    /// UNCERTAIN, with this partial finding.
    Partial {
        across: bool,
    },
    /// UNCERTAIN, with no finding.
    NoValue,
    /// Either side, as the value is defined but has not stayed on one.
    Either,
}

impl Due {
    fn of(truth: &Truth, is_whole: bool) -> Self {
        match (truth.value, truth.across) {
            (None, _) => Self::NoValue,
            (_, None) => Self::Either,
            (_, Some(across)) if !is_whole => Self::Partial { across },
            (_, Some(true)) => Self::Firing,
            (_, Some(false)) => Self::Safe,
        }
    }

    /// What 3 s of such ticks call for together.
    fn of_all(dues: &[Self]) -> Option<Self> {
        if dues.iter().all(|due| *due == dues[0]) {
            return Some(dues[0]);
        }
        (!dues.contains(&Self::NoValue)).then_some(Self::Either)
    }

    fn is_met_by(self, status: &RuleStatus, is_whole: bool) -> bool {
        let partial = status.partial.map(|partial| partial.across);
        match self {
            Self::Firing => status.status == State::Firing,
            Self::Safe => status.status == State::Safe,
            Self::Partial { across } => status.status == State::Uncertain && partial == Some(across),
            Self::NoValue => status.status == State::Uncertain && partial.is_none(),
            Self::Either => (status.status != State::Uncertain) == is_whole,
        }
    }

    fn promise(self, held: Option<&RuleStatus>, is_whole: bool) -> Promise {
        let is_uncertain = held.is_some_and(|held| held.status == State::Uncertain);
        match self {
            _ if !is_whole && !is_uncertain => Promise::UncertainPastLease,
            _ if !is_whole => Promise::PartialInTime,
            Self::Firing => Promise::AlertInTime,
            Self::Safe if !is_uncertain => Promise::RecoveryInTime,
            _ => Promise::UncertainOnlyWithCause,
        }
    }
}

/// Ticks over which the same sites are missing and nothing else is wrong, with the 3 s before them.
struct Stretch<'a> {
    case: &'a Case<'a>,
    faults: &'a [Fault],
    /// Each sighting that was newer than all before it: what the clients together hold.
    news: &'a [&'a Sighting],
    is_whole: bool,
    first: Tick,
    dues: Vec<Due>,
}

pub fn check(case: &Case, faults: &[Fault], verdict: &mut Verdict) {
    let (record, oracle) = (case.record, &case.oracle);
    let mut earlier =
        case.config.checked_sub(1).into_iter().flat_map(|config| Oracle::of_config(&record.ledger, config));
    let is_old =
        case.config == 0 || earlier.any(|earlier| earlier.rule.fingerprint == oracle.rule.fingerprint);
    let concerns = |fault: &&Fault| !(is_old && matches!(fault.kind, FaultKind::Filling(_)));
    let faults = &faults.iter().filter(concerns).cloned().collect::<Vec<_>>();
    let mut news: Vec<&Sighting> = Vec::new();
    for seen in &case.sightings {
        news.extend(news.last().is_none_or(|last| seen.status.epoch > last.status.epoch).then_some(seen));
    }
    let from_ms = record.from_ms.max(record.configs[case.config].settled_ms) + DEADLINE_MS;
    let until_ms = record.configs.get(case.config + 1).map_or(record.until_ms, |next| next.asked_ms);
    let ticks = (Tick::at(from_ms).0..Tick::at(until_ms.min(record.until_ms)).0).map(Tick);
    let ticks: Vec<(Tick, Health)> =
        ticks.map(|tick| (tick, Health::at(faults, oracle.lease_ms, tick.end_ms()))).collect();

    for run in ticks.chunk_by(|a, b| a.1 == b.1).filter(|run| !run[0].1.is_disturbed) {
        let (first, last, health) = (run[0].0 - DEADLINE_TICKS, run[run.len() - 1].0, &run[0].1);
        let gaps: Vec<Gap> = health.outsiders.union(&health.missing).copied().map(Gap::whole).collect();
        let Some(truths) = oracle.truths(first..=last, &gaps) else { continue };
        let is_whole = health.missing.is_empty();
        let dues = truths.iter().map(|truth| Due::of(truth, is_whole)).collect();
        let stretch = Stretch { case, faults, news: &news, is_whole, first, dues };
        stretch.check(verdict);
        stretch.measure_delays(verdict);
    }
}

impl Stretch<'_> {
    fn check(&self, verdict: &mut Verdict) {
        let mut was_broken = false;
        for (nth, dues) in (0..).zip(self.dues.windows(DEADLINE_TICKS as usize + 1)) {
            let Some(due) = Due::of_all(&dues[..DEADLINE_TICKS as usize]) else { continue };
            let tick = self.first + nth + DEADLINE_TICKS;
            verdict.ticks_checked += u64::from(due != Due::Either);
            let wrong = self.wrong_at(tick, due);
            if let Some(held) = wrong.filter(|_| !was_broken) {
                let (rule, since) = (&self.case.oracle.rule.name, tick - DEADLINE_TICKS);
                let held_text = held.map_or("nothing".into(), |held| {
                    format!(
                        "{} ({:?}, {:?}) of epoch {}",
                        held.status, held.reason_code, held.partial, held.epoch
                    )
                });
                let evidence =
                    format!("{rule} has called for {due:?} since tick {since}; clients hold {held_text}");
                verdict.report(due.promise(held, self.is_whole), tick.end_ms(), evidence);
            }
            was_broken = wrong.is_some();
        }
    }

    /// What clients hold at the end of a tick, or got during it, that they should not.
    fn wrong_at(&self, tick: Tick, due: Due) -> Option<Option<&RuleStatus>> {
        let arrived_by = |ms: u64| self.news.partition_point(|seen| seen.at_ms <= ms);
        let (before, through) = (arrived_by(tick.end_ms() - TICK_MS), arrived_by(tick.end_ms()));
        let Some(held) = through.checked_sub(1) else { return Some(None) };
        // In a stretch's first tick, what came before the end still had an excuse.
        let is_first = tick == self.first + DEADLINE_TICKS;
        let passing = self.news[before.min(held)..held].iter().filter(|_| !is_first && due == Due::Either);
        let mut statuses = passing.chain([&self.news[held]]).map(|seen| &seen.status);
        statuses
            .find(|status| !due.is_met_by(status, self.is_whole) && !self.is_excused(status, tick, due))
            .map(Some)
    }

    fn is_excused(&self, status: &RuleStatus, tick: Tick, due: Due) -> bool {
        // Sites whose clocks run ahead can already have reported the tick that is just ending.
        let is_fresher = match status.cut_tick {
            Some(cut) => cut >= tick.0 && due != Due::Either,
            None => self.dues[(tick.0 - self.first.0) as usize] == Due::NoValue,
        };
        // The reason can move on without a new epoch, so any sighting of the epoch may be the one to give it.
        let says_so = |seen: &&Sighting| {
            (seen.status.epoch, seen.status.reason_code) == (status.epoch, Some(ReasonCode::Flapping))
        };
        let is_held_back = matches!(due, Due::Safe | Due::Either)
            && self.case.sightings.iter().any(says_so)
            && may_hold_back(self.faults, tick.end_ms());
        is_fresher || is_held_back
    }

    fn measure_delays(&self, verdict: &mut Verdict) {
        // An answer that comes after the stretch was held up by whatever ended it.
        let (mut start, until_ms) = (self.first, (self.first + self.dues.len() as u64 - 1).end_ms());
        for run in self.dues.chunk_by(|a, b| a == b) {
            let (began_ms, ticks) = (start.end_ms(), start.0..start.0 + run.len() as u64);
            let news = &self.news[self.news.partition_point(|seen| seen.at_ms + TICK_MS < began_ms)..];
            let tells = |seen: &&&Sighting| run[0].is_met_by(&seen.status, self.is_whole);
            let held = self.news[..self.news.len() - news.len()].last();
            let is_news = start != self.first && held.is_none_or(|held| !tells(&held));
            let of_run = |seen: &&&Sighting| seen.status.cut_tick.is_some_and(|cut| ticks.contains(&cut));
            let delay_ms = news
                .iter()
                .take_while(|seen| seen.at_ms <= until_ms)
                .find(tells)
                .filter(of_run)
                .map(|seen| seen.at_ms.saturating_sub(began_ms));
            match run[0] {
                _ if !is_news => {}
                Due::Firing => verdict.alert_delays_ms.extend(delay_ms),
                Due::Safe => verdict.recovery_delays_ms.extend(delay_ms),
                Due::Partial { across: true } => verdict.partial_delays_ms.extend(delay_ms),
                _ => {}
            }
            start = Tick(ticks.end);
        }
    }
}

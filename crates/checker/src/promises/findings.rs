//! Every finding is true at its cut: it has the exact value, and no alert starts or stops firing too soon.

use std::collections::{BTreeMap, HashMap};

use safezone_coordinator::json::State;
use safezone_protocol::timing::{Distance, Schedule};
use safezone_protocol::{TICK_MS, Tick};

use super::timeline::{Side, Stretch};
use super::{
    Alert, Case, DEADLINE_MS, DEADLINE_TICKS, Evidence, FaultKind, Promise, Sighting, Verdict, fires,
};
use crate::oracle::{Gap, Truth, agree};

/// One change that has a cut.
struct Finding<'a> {
    alert: &'a Alert<'a>,
    key: usize,
    seen: &'a Sighting,
    tick: Tick,
    /// The value that the cut itself states.
    stated: Option<f64>,
    before: Before,
}

/// What an alert may have been doing just before a change. Partial findings can leave both open.
#[derive(Clone, Copy, Debug)]
struct Before {
    may_fire: bool,
    may_rest: bool,
}

impl Before {
    const UNKNOWN: Self = Self { may_fire: true, may_rest: true };
    const RESTING: Self = Self { may_fire: false, may_rest: true };

    fn after(self, seen: &Sighting) -> Self {
        let (fires, is_whole) = (fires(&seen.status), seen.status.status != State::Uncertain);
        Self { may_fire: fires || self.may_fire && !is_whole, may_rest: !fires || self.may_rest && !is_whole }
    }
}

/// Checks the changes of a scope's alerts, which are in the order of the oracle's keys.
pub fn check(
    case: &Case,
    alerts: &[Alert],
    stretches: &[Stretch],
    evidence: &Evidence,
    verdict: &mut Verdict,
) {
    // The windows are slid once for all the cuts that leave out the same input.
    let mut by_gaps = HashMap::<Vec<Gap>, BTreeMap<Tick, Vec<Finding>>>::new();
    for (key, alert) in alerts.iter().enumerate() {
        check_pending(case, (key, alert), stretches, verdict);
        for (seen, before) in changes(case, alert) {
            match evidence.cut_behind(case, seen) {
                Ok(None) => {}
                Ok(Some((tick, stated, gaps))) => {
                    let finding = Finding { alert, key, seen, tick, stated, before };
                    by_gaps.entry(gaps).or_default().entry(tick).or_default().push(finding);
                }
                Err((promise, why)) => verdict.report(promise, seen.at_ms, alert.describe(seen, &why)),
            }
        }
    }
    for (gaps, mut findings) in by_gaps {
        let Some((&first, &last)) = findings.keys().next().zip(findings.keys().next_back()) else { continue };
        // A wait goes on while sites come and go, and a new leader judges past ticks over the sites that it has.
        // So only ticks with the same sites as the cut can show that a wait was too short.
        let alike: Vec<&Stretch> = stretches.iter().filter(|stretch| stretch.gaps == gaps).collect();
        case.oracle.sweep(first..=last, &gaps, |tick, table| {
            for finding in findings.remove(&tick).into_iter().flatten() {
                match finding.check(case, &alike, table.sums(finding.key)) {
                    Ok(()) => verdict.cuts_checked += 1,
                    Err((promise, why)) => {
                        verdict.report(
                            promise,
                            finding.seen.at_ms,
                            finding.alert.describe(finding.seen, &why),
                        );
                    }
                }
            }
        });
        verdict.cuts_unjudged += findings.values().map(|left| left.len() as u64).sum::<u64>();
    }
}

/// A SAFE alert that says since when it is pending has a `for`, and was across at that tick.
fn check_pending(case: &Case, (key, alert): (usize, &Alert), stretches: &[Stretch], verdict: &mut Verdict) {
    let is_safe =
        |seen: &&&Sighting| seen.status.rules_version == case.version() && seen.status.status == State::Safe;
    let sightings = alert.sightings.iter().rev().filter(is_safe);
    let first_seen: BTreeMap<u64, &Sighting> =
        sightings.filter_map(|seen| Some((seen.status.pending_since_tick?, *seen))).collect();
    for (since, seen) in first_seen {
        // The tick may have been judged over other sites, if any has come or gone since.
        let now = Tick::at(seen.at_ms).0;
        let alike: Vec<&Stretch> = stretches.iter().filter(|stretch| stretch.ticks.contains(&now)).collect();
        let past = Past { case, stretches: &alike, key, cut: now };
        if case.oracle.rule.for_ms == 0 || past.side(since).across == Some(false) {
            let why = format!("it says that it has been pending since tick {since}, when it was not");
            verdict.report(Promise::NeverSooner, seen.at_ms, alert.describe(seen, &why));
        }
    }
}

/// An alert's changes under this version of its rule, in order, each with what came before it.
fn changes<'a>(case: &Case, alert: &Alert<'a>) -> Vec<(&'a Sighting, Before)> {
    let by_epoch: BTreeMap<u64, &Sighting> =
        alert.sightings.iter().rev().map(|seen| (seen.status.epoch, *seen)).collect();
    // What an alert did before the clients began to watch is not on record.
    let (mut before, mut known_ms) = (Before::RESTING, 0);
    let mut changes = Vec::new();
    for seen in by_epoch.into_values() {
        let is_own = seen.status.rules_version == case.version();
        // A store that goes backward takes the alerts' states back with it.
        let mut outside = case.faults.iter().filter(|fault| fault.kind == FaultKind::OutsideModel);
        if outside.any(|fault| fault.touches(known_ms, seen.at_ms))
            || known_ms == 0 && seen.at_ms < case.record.from_ms + DEADLINE_MS
        {
            before = Before::UNKNOWN;
        }
        changes.extend(is_own.then_some((seen, before)));
        before = if is_own { before.after(seen) } else { Before::UNKNOWN };
        known_ms = seen.at_ms;
    }
    changes
}

impl Finding<'_> {
    fn check(&self, case: &Case, stretches: &[&Stretch], sums: &[i128]) -> Result<(), (Promise, String)> {
        let (rule, status, tick) = (case.oracle.rule, &self.seen.status, self.tick);
        let exact = Truth::at(&rule.condition, sums).value;
        let value = status.partial.map_or(status.value, |partial| partial.value);
        let is_true = |value: Option<f64>| match (exact, value) {
            (Some(exact), Some(value)) => agree(exact, value),
            (exact, value) => exact == value && rule.is_grouped(),
        };
        if !is_true(value) || !is_true(self.stated) {
            let why = format!("its value is {value:?}, but the inputs at tick {tick} give {exact:?}");
            return Err((Promise::ConsistentCut, why));
        }

        let side = if Side::rests_on_memory(rule, sums) { Side::UNKNOWN } else { Side::of(rule, sums) };
        let Before { may_fire, may_rest } = self.before;
        let past = Past { case, stretches, key: self.key, cut: tick.0 };
        let (fire_ticks, keep_ticks) =
            (rule.for_ms.div_ceil(TICK_MS), rule.keep_firing_for_ms.div_ceil(TICK_MS));
        let is_across = |side: Side| side.across != Some(false);
        let keeps_firing = |side: Side| side.keeps_firing != Some(false);
        let is_back = |side: Side| side.keeps_firing != Some(true);
        let (stays, turns, waited) = if fires(status) {
            let is_kept = keep_ticks > 0 && past.saw(keep_ticks + case.grace_ticks(), keeps_firing);
            (
                may_fire && (keeps_firing(side) || is_kept),
                may_rest && is_across(side),
                past.lasted(fire_ticks, is_across),
            )
        } else {
            let is_pending = fire_ticks > 0;
            (
                may_rest && (side.across != Some(true) || is_pending),
                may_fire && is_back(side),
                past.lasted(keep_ticks, is_back),
            )
        };
        match (stays, turns, waited) {
            (true, ..) | (_, true, true) => Ok(()),
            (_, true, false) => Err((Promise::NeverSooner, format!("its wait was not over at tick {tick}"))),
            _ => Err((Promise::TrueAtCut, format!("{value:?} is on the other side of the limit in force"))),
        }
    }
}

/// One alert's sides before a cut, as far as a leader can be held to have seen them.
struct Past<'a> {
    case: &'a Case<'a>,
    stretches: &'a [&'a Stretch],
    key: usize,
    cut: u64,
}

impl Past<'_> {
    /// Near a fault, or while the fleet starts, nobody knows which sites a tick was judged over.
    fn side(&self, tick: u64) -> Side {
        let (case, lease_ticks) = (self.case, self.case.oracle.lease_ms / TICK_MS);
        let is_starting = case.changing_ticks().contains(&tick);
        let is_settled = |stretch: &&&Stretch| {
            let is_last = stretch.ticks.end == case.judged_ticks().end;
            stretch.ticks.start + case.grace_ticks() <= tick
                && tick + if is_last { 0 } else { lease_ticks } < stretch.ticks.end
        };
        let stretch = self.stretches.iter().find(is_settled);
        stretch.filter(|_| !is_starting).map_or(Side::UNKNOWN, |stretch| stretch.side(self.key, tick))
    }

    /// Whether some one of the last `ticks` ticks passes a test.
    fn saw(&self, ticks: u64, test: impl Fn(Side) -> bool) -> bool {
        (self.cut.saturating_sub(ticks)..self.cut).any(|tick| test(self.side(tick)))
    }

    /// Whether a test has been passed for `ticks`: at every tick that had to be judged, and at ticks that are
    /// less than a lease apart.
    fn lasted(&self, ticks: u64, test: impl Fn(Side) -> bool) -> bool {
        let mut passed = self.cut;
        for tick in (0..self.cut).rev() {
            if self.cut - passed >= ticks {
                break;
            } else if test(self.side(tick)) {
                passed = tick;
            } else if self.had_to_be_judged(tick) || (passed - tick) * TICK_MS >= self.case.oracle.lease_ms {
                return false;
            }
        }
        self.cut - passed >= ticks
    }

    fn had_to_be_judged(&self, tick: u64) -> bool {
        let (case, end_ms) = (self.case, Tick(tick).end_ms());
        // Coordinators that find themselves far apart shorten the beat, and no client is told.
        let longest_round_trip_ms =
            if case.record.coordinators == 1 { 0 } else { Distance::Global.round_trip_ms() };
        let is_due = |round_trip_ms| {
            let schedule = Schedule::new(case.oracle.lease_ms, Distance::of(round_trip_ms));
            tick.is_multiple_of(if case.is_slow() { schedule.heartbeat_ticks } else { schedule.beat_ticks })
        };
        let is_in_failover = |from_ms: u64| from_ms.abs_diff(end_ms) <= DEADLINE_TICKS * TICK_MS;
        let mut losses =
            case.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::CoordinatorLost(_)));
        (0..=longest_round_trip_ms).step_by(10).all(is_due)
            && !losses.any(|fault| is_in_failover(fault.from_ms) || is_in_failover(fault.until_ms))
    }
}

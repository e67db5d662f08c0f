//! Holds one rule's changes against the truth at every tick.

use std::ops::Range;

use safezone_protocol::{TICK_MS, Tick};
use safezone_rules::Rule;

use super::report::{Change, State};
use super::truth::Truth;
use safezone_checker::oracle;

const PROMISE_MS: u64 = 3_000;
const PROMISE_TICKS: u64 = PROMISE_MS / TICK_MS;
/// SAFE may be held back for a minute after a site has flapped.
const HOLD_TICKS: u64 = 600;

/// What clients must be told, if it stays so for 3 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Due {
    /// A site has just gone down, and may hide anything until its lease ends; or the value is at the limit.
    Nothing,
    /// SAFE or FIRING.
    Whole { across: bool },
    /// UNCERTAIN, with this finding over the sites that are up.
    Partial { across: bool },
    /// SAFE, or UNCERTAIN for a site that was down not long ago.
    NotFiring,
    /// UNCERTAIN, as there is no value.
    Undefined,
}

impl Due {
    fn is_met_by(self, change: &Change) -> bool {
        let uncertain = change.status == State::Uncertain;
        match self {
            Self::Nothing => true,
            Self::Whole { across } => change.status == if across { State::Firing } else { State::Safe },
            Self::Partial { across } => uncertain && change.across == Some(across),
            Self::NotFiring => change.status != State::Firing,
            Self::Undefined => uncertain,
        }
    }

    fn is_alert(self) -> bool {
        matches!(self, Self::Whole { across: true } | Self::Partial { across: true })
    }
}

/// What an audit found.
#[derive(Debug, Default)]
pub(super) struct Findings {
    pub broken_promises: Vec<String>,
    pub alert_delays_ms: Vec<u64>,
}

pub(super) struct Audit<'a> {
    rule: &'a Rule,
    truth: &'a Truth,
    /// The ticks whose ends were replayed.
    ticks: Range<u64>,
    lease_ticks: u64,
    /// One for each of `ticks`.
    dues: Vec<Due>,
}

impl<'a> Audit<'a> {
    pub fn new(rule: &'a Rule, truth: &'a Truth, ticks: Range<u64>, lease_ms: u64) -> Self {
        let lease_ticks = lease_ms.div_ceil(TICK_MS);
        let (mut down_since, mut held_until) = (None, 0);
        let due = |tick: u64| {
            let down = &truth.down[tick as usize];
            if !down.is_empty() {
                held_until = tick + HOLD_TICKS;
            }
            let since = down_since.filter(|&since| truth.down[since as usize] == *down).unwrap_or(tick);
            down_since = Some(since);
            let reading = truth.reading(rule, tick, down);
            match reading.across {
                _ if !down.is_empty() && tick < since + lease_ticks => Due::Nothing,
                None if reading.value.is_some() => Due::Nothing,
                None => Due::Undefined,
                Some(across) if !down.is_empty() => Due::Partial { across },
                Some(false) if tick < held_until => Due::NotFiring,
                Some(across) => Due::Whole { across },
            }
        };
        let dues = ticks.clone().map(due).collect();
        Self { rule, truth, ticks, lease_ticks, dues }
    }

    /// Checks this rule's part of a protocol's changes.
    pub fn check(&self, changes: &[Change], findings: &mut Findings) {
        let changes: Vec<_> = changes.iter().filter(|change| change.rule == self.rule.name).collect();
        let wrong = changes.iter().filter_map(|change| {
            let fault = self.check_cut(change).or_else(|| self.check_doubt(change))?;
            Some(format!("epoch {} {fault}", change.epoch))
        });
        let mut broken: Vec<_> = wrong.chain(self.check_leases(&changes)).collect();
        let mut start = self.ticks.start;
        for stretch in self.dues.chunk_by(|a, b| a == b) {
            let ticks = start..start + stretch.len() as u64;
            start = ticks.end;
            broken.extend(self.check_stretch(&changes, stretch[0], ticks, &mut findings.alert_delays_ms));
        }
        findings.broken_promises.extend(broken.iter().map(|fault| format!("{}: {fault}", self.rule.name)));
    }

    /// Every status and every partial finding is true at its cut.
    fn check_cut(&self, change: &Change) -> Option<String> {
        let certain = change.status != State::Uncertain;
        let (Some(tick), Some(value), Some(across)) = (change.cut_tick, change.value, change.across) else {
            return certain.then(|| "names no cut".to_owned());
        };
        if let Some(site) = change.left_out.iter().find(|&&site| certain || !self.truth.is_fallible(site)) {
            return Some(format!("leaves out site {site}"));
        }
        if Tick(tick).end_ms() > change.at_ms {
            return Some(format!("names tick {tick}, which was not over"));
        }
        let truth = self.truth.reading(self.rule, tick, &change.left_out);
        let right = truth.value.is_some_and(|exact| oracle::agree(exact, value))
            && truth.across != Some(!across)
            && (!certain || across == (change.status == State::Firing));
        (!right).then(|| {
            format!("says {:?} with {value} at tick {tick}, where the truth is {truth:?}", change.status)
        })
    }

    /// A healthy fleet with data is never UNCERTAIN.
    fn check_doubt(&self, change: &Change) -> Option<String> {
        let now = (change.at_ms / TICK_MS - self.ticks.start) as usize;
        let recent = &self.dues[now.saturating_sub(PROMISE_TICKS as usize)..now.min(self.dues.len())];
        let was_down = |tick: u64| !self.truth.down[tick as usize].is_empty();
        let tick = change.at_ms / TICK_MS;
        let excused =
            || recent.contains(&Due::Undefined) || (tick.saturating_sub(HOLD_TICKS)..tick).any(was_down);
        (change.status == State::Uncertain && !excused()).then(|| "is UNCERTAIN with no cause".to_owned())
    }

    /// With a site down past its lease, the status is UNCERTAIN.
    fn check_leases(&self, changes: &[&Change]) -> Option<String> {
        // A site that is down in a tick goes down just after that tick's end.
        let past_lease = |tick: &u64| {
            let lease = &self.truth.down[(tick - self.lease_ticks - 1) as usize..=*tick as usize];
            lease[0].iter().any(|site| lease.iter().all(|down| down.contains(site)))
        };
        let certain = |tick: &u64| {
            from(changes, Tick(*tick).end_ms()).first().is_none_or(|change| change.status != State::Uncertain)
        };
        let tick = self.ticks.clone().skip(self.lease_ticks as usize + 1).filter(past_lease).find(certain)?;
        Some(format!("not UNCERTAIN at tick {tick}, with a site down past its lease"))
    }

    /// Whatever stays so for 3 s is told within those 3 s, all through a stretch.
    fn check_stretch(
        &self,
        changes: &[&Change],
        due: Due,
        ticks: Range<u64>,
        delays_ms: &mut Vec<u64>,
    ) -> Option<String> {
        let delay_ms = |tick: u64| {
            let end_ms = Tick(tick).end_ms();
            let told = from(changes, end_ms).iter().find(|change| due.is_met_by(change))?;
            Some(told.at_ms.saturating_sub(end_ms))
        };
        let mut lasting = ticks.start..(ticks.end + 1).saturating_sub(PROMISE_TICKS);
        let before = self.dues.get(((ticks.start - self.ticks.start) as usize).wrapping_sub(1));
        let crossed = before.is_some_and(|before| !before.is_alert() && *before != Due::Nothing);
        if due.is_alert() && crossed && !lasting.is_empty() {
            delays_ms.extend(delay_ms(ticks.start).filter(|&delay_ms| delay_ms > 0));
        }
        let late =
            lasting.find(|&tick| due != Due::Nothing && delay_ms(tick).is_none_or(|ms| ms > PROMISE_MS))?;
        Some(format!("{due:?} held for 3 s from tick {late}, and was not told in that time"))
    }
}

/// The change in force at an instant, if any, and all later ones.
fn from<'a>(changes: &'a [&'a Change], ms: u64) -> &'a [&'a Change] {
    &changes[changes.partition_point(|change| change.at_ms <= ms).saturating_sub(1)..]
}

/// Epochs rise, over all rules.
pub(super) fn check_epochs(changes: &[Change]) -> Option<String> {
    let pair = changes.windows(2).find(|pair| pair[0].epoch >= pair[1].epoch)?;
    Some(format!("epoch {} follows epoch {}", pair[1].epoch, pair[0].epoch))
}

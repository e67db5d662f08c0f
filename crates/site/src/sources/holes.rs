//! From the holes of single sources to the gaps of a rule.

use safezone_protocol::{Gap, Gaps, Part, Tick};
use serde::{Deserialize, Serialize};

use super::shares::Shares;

/// Shares are rounded, and two of a tenth must not exceed a fifth.
const ROUNDING: f64 = 1e-9;

/// A stretch that a source has left behind without covering it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Hole {
    /// The source's id.
    pub source: u64,
    /// It is the ticks after this one.
    pub after: Tick,
    pub through: Tick,
    /// Whether the source has said that it lost records here. No later interval fills it then.
    pub is_loss: bool,
    pub shares: Shares,
}

impl Hole {
    /// What is left of it once its source has covered the ticks after one and through another.
    pub fn without(self, after: Tick, through: Tick) -> impl Iterator<Item = Self> {
        let earlier = Self { through: self.through.min(after), ..self.clone() };
        [earlier, Self { after: self.after.max(through), ..self }]
            .into_iter()
            .filter(|it| it.after < it.through)
    }
}

/// A hole, as one rule sees it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stretch {
    pub after: Tick,
    pub through: Tick,
    pub share: f64,
    /// A source that is behind by less than it may be has a stretch up to the present that does not grow.
    pub is_growing: bool,
    /// Whether some source is to make up for it. None is for nameless input, or for a source that may be leaving.
    pub is_awaited: bool,
}

pub(super) fn exceeds(share: f64, tolerance: f64) -> bool {
    share > tolerance + ROUNDING
}

/// The ticks up to `tick` in which the stretches together lack more than the tolerance.
pub(super) fn gaps(stretches: &[Stretch], tick: Tick, tolerance: f64) -> Vec<Gap> {
    let ends = |it: &Stretch| {
        let awaited = if it.is_awaited { it.share } else { 0.0 };
        [(it.after.min(tick), it.share, awaited), (it.through.min(tick), -it.share, -awaited)]
    };
    let mut edges = Vec::from_iter(stretches.iter().flat_map(ends));
    edges.sort_by_key(|(tick, ..)| *tick);
    let (mut gaps, mut share, mut awaited) = (Vec::<Gap>::new(), 0.0, 0.0);
    for pair in edges.windows(2) {
        let [(after, step, awaited_step), (through, ..)] = [pair[0], pair[1]];
        (share, awaited) = (share + step, awaited + awaited_step);
        let (part, is_nameless) = (Part::of(share), !exceeds(awaited, tolerance));
        match gaps.last_mut() {
            _ if after == through || !exceeds(share, tolerance) => {}
            Some(last) if (last.through, last.part, last.is_nameless) == (after, part, is_nameless) => {
                last.through = through
            }
            _ => gaps.push(Gap { from: after + 1, through, part, is_nameless, ..Gap::WHOLE }),
        }
    }
    let growing = stretches.iter().filter(|it| it.is_growing);
    if let Some(last) = gaps.last_mut().filter(|last| last.through == tick)
        && exceeds(growing.clone().map(|it| it.share).sum(), tolerance)
    {
        last.is_growing = true;
        last.is_nameless = !exceeds(growing.filter(|it| it.is_awaited).map(|it| it.share).sum(), tolerance);
    }
    gaps
}

/// Joins closed gaps of one cause, which are in order, until a report has room for them. From `start` on they lack
/// as much as before.
pub(super) fn shorten(gaps: &mut Vec<Gap>, start: Tick) {
    /// Above this, looking for the best pair each time would take long.
    const MANY: usize = 64;
    if gaps.len() <= Gaps::MAX_STRETCHES {
        return;
    }
    gaps[0].from = gaps[0].from.max(start);
    let growing = gaps.pop_if(|last| last.is_growing);
    if gaps.len() > MANY {
        *gaps = gaps.chunks(gaps.len().div_ceil(MANY)).map(joined).collect();
    }
    while gaps.len() + usize::from(growing.is_some()) > Gaps::MAX_STRETCHES {
        let errors = gaps.windows(2).map(error_of_joining).enumerate();
        let (place, _) = errors.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there are several");
        gaps[place] = joined(&gaps[place..=place + 1]);
        gaps.remove(place + 1);
    }
    gaps.extend(growing);
}

fn ticks(gap: &Gap) -> f64 {
    (gap.through.since(gap.from) + 1) as f64
}

fn joined(gaps: &[Gap]) -> Gap {
    let whole = Gap { through: gaps[gaps.len() - 1].through, ..gaps[0].clone() };
    let lack: f64 = gaps.iter().map(|gap| gap.part.fraction() * ticks(gap)).sum();
    Gap { part: Part::of(lack / ticks(&whole)), is_nameless: gaps.iter().all(|gap| gap.is_nameless), ..whole }
}

/// How much of their lack would come to lie in other ticks.
fn error_of_joining(pair: &[Gap]) -> f64 {
    let mean = joined(pair).part.fraction();
    pair.iter().map(|gap| (gap.part.fraction() - mean).max(0.0) * ticks(gap)).sum()
}

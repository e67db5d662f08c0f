//! One key at one site: what has been said of it, and where to put its floor.
//!
//! A floor may be anywhere under the margin. Near it, it breaks often; far from it, the leader cannot prove the key.

use fixedbitset::FixedBitSet;
use safezone_rules::GroupKey;

use crate::message::keyed::{KeyFloor, Mode, Serial, Stance};
use crate::{GroupSums, Tick};

/// An earlier leader's directive to push is followed for this long, in which the new one takes it over.
const ORPHAN_TICKS: u64 = 1_200;

/// An exception that comes back need not be spelled out again, so a key keeps its number for this long at the default…
const IDLE_TICKS: u64 = 36_000;

/// …or for this long if it has no records.
const EMPTY_TICKS: u64 = 1_200;

/// With no directive, a floor lies under the margin by this part of the margin's size…
const GAP_PART: f64 = 0.25;

/// …and by this many times the fall that broke the last floor. That fall is often one bad record, which tells the
/// site the scale of its margin's steps, whatever the statistic.
const GAP_FALLS: f64 = 1.0;

/// A floor is raised once the margin is this many gaps above it.
const LOOSE_GAPS: f64 = 3.0;

/// The last statement that was sent.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) enum Said {
    /// The key has no number in the stream.
    #[default]
    Nothing,
    Floor(KeyFloor),
    Sums(Box<[i128]>),
}

/// A key at one tick.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    pub tick: Tick,
    pub margin: f64,
    /// How far the margin has fallen since the last check, if that broke the floor.
    pub fall: Option<f64>,
    pub records: f64,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Entry {
    pub said: Said,
    pub serial: Option<Serial>,
    /// Whether the stream has given its age.
    pub is_aged: bool,
    /// The leader's directive, and when it ends.
    directive: Option<(Mode, Tick)>,
    /// Until when the site pushes its sums of its own accord.
    unasked_until: Tick,
    /// How far under the margin the floor was put. It is `None` if the floor is to be chosen afresh.
    gap: Option<f64>,
    /// When the floor is next held against the lowest margin since the last review.
    review: Tick,
    lowest: f64,
    /// The last tick at which it was more than the default.
    needed: Tick,
    /// Where the key was in the last table, and nearly always still is.
    pub slot: Option<usize>,
}

impl Entry {
    pub fn new(review: Tick) -> Self {
        Self { review, lowest: f64::INFINITY, ..Self::default() }
    }

    /// Finds the key in the next table, in which the slots that are `kept` have the keys that they had.
    pub fn locate(&mut self, key: &GroupKey, table: &GroupSums, kept: &FixedBitSet) -> Option<usize> {
        self.slot = self.slot.filter(|&slot| kept.contains(slot)).or_else(|| table.slot_of(key));
        self.slot
    }

    pub fn direct(&mut self, mode: Mode, now: Tick) {
        let ends = now + mode.lifetime().saturating_mul(2);
        if self.directive.replace((mode, ends)).is_none_or(|(old, _)| old != mode) {
            (self.gap, self.unasked_until) = (None, Tick(0));
        }
    }

    /// The directive's leader is gone, or may have ended it while the site was away.
    pub fn orphan(&mut self, now: Tick) {
        self.serial = None;
        if let Some((Mode::Push, ends)) = &mut self.directive {
            *ends = now + ORPHAN_TICKS;
        }
    }

    /// Pushes its sums until the leader directs otherwise, or for long enough that the leader can take that over.
    pub fn push_unasked(&mut self, now: Tick) {
        (self.unasked_until, self.gap) = (now + ORPHAN_TICKS, None);
    }

    /// Ends a directive whose time is up, and returns its serial.
    pub fn expire(&mut self, now: Tick) -> Option<Serial> {
        self.directive.take_if(|(_, ends)| *ends < now)?;
        self.serial.take()
    }

    pub fn is_directed(&self) -> bool {
        self.directive.is_some()
    }

    /// Whether the leader needs what is stated of it to be sure of it, and has not asked for that.
    pub fn is_needless_doubt(&self) -> bool {
        self.serial.is_none() && (self.is_pushed() || self.floor().value() < 0.0)
    }

    /// Whether the present leader has asked for its sums.
    pub fn is_wanted(&self) -> bool {
        self.serial.is_some() && self.is_pushed()
    }

    pub fn is_pushed(&self) -> bool {
        matches!(self.directive, Some((Mode::Push, _)))
    }

    /// A new stream starts, in which a floor is stated only if it is needed.
    pub fn unsay(&mut self) {
        (self.said, self.gap, self.is_aged) = (Said::Nothing, None, false);
    }

    fn floor(&self) -> KeyFloor {
        if let Said::Floor(floor) = self.said { floor } else { KeyFloor::ZERO }
    }

    pub fn is_broken_by(&self, margin: f64) -> bool {
        !matches!(self.said, Said::Sums(_)) && margin < self.floor().value()
    }

    /// A floor that is not above the margin. With `None`, the sums are to be stated instead.
    pub fn next_floor(&mut self, stance: Stance, reading: Reading, review_ticks: u64) -> Option<KeyFloor> {
        let Reading { tick, margin, fall, records } = reading;
        if records > 0.0 && (stance != Stance::Exceptions || self.floor() != KeyFloor::ZERO) {
            self.needed = tick;
        }
        if stance == Stance::Push || self.is_pushed() || (tick < self.unasked_until && records > 0.0) {
            self.gap = None;
            return None;
        }
        // A site that returns is told of every key that has lately been released. To lend for those that it has no
        // records of, it would have to send all their names back. See the plan `43205364-shrunk`.
        let is_asked_to_lend = matches!(self.directive, Some((Mode::Floor(..), _)));
        if records == 0.0 && margin >= 0.0 && !self.was_needed_lately(tick) && !is_asked_to_lend {
            return Some(KeyFloor::ZERO);
        }
        let (mut gap, lends) = match self.directive {
            Some((Mode::Floor(fixed, each), _)) => (fixed.value() + each.value() * records, true),
            _ => (GAP_PART * margin.abs(), stance == Stance::Lend),
        };
        let floor = self.floor().value();
        self.lowest = self.lowest.min(margin);
        let mut is_loose = self.gap.is_none_or(|gap| margin - floor > LOOSE_GAPS * gap);
        if tick >= self.review {
            let lowest = std::mem::replace(&mut self.lowest, margin);
            is_loose |= if floor > 0.0 { !lends } else { floor < LOOSE_GAPS * lowest.min(0.0) };
            self.review = tick + review_ticks;
        }
        if margin >= floor && !is_loose {
            return Some(self.floor());
        }
        gap += GAP_FALLS * fall.unwrap_or(0.0).max(0.0);
        self.gap = Some(gap);
        // The default costs no bytes, so it is taken wherever it is about as good.
        if margin >= 0.0 && (!lends || margin < 2.0 * gap) {
            return Some(KeyFloor::ZERO);
        }
        KeyFloor::under(margin - gap.max(0.0))
    }

    /// Whether it is at the default and likely to stay there, so that its number can be freed.
    pub fn is_idle(&self, floor: Option<KeyFloor>, reading: Reading) -> bool {
        let patience = if reading.records > 0.0 { IDLE_TICKS } else { EMPTY_TICKS };
        floor == Some(KeyFloor::ZERO) && !self.is_directed() && reading.tick.since(self.needed) > patience
    }

    pub fn was_needed_lately(&self, now: Tick) -> bool {
        now.since(self.needed) <= EMPTY_TICKS
    }

    /// Whether the leader already holds this floor, or with `None` these sums.
    pub fn has_said(&self, floor: Option<KeyFloor>, sums: &[i128]) -> bool {
        match &self.said {
            Said::Nothing => floor == Some(KeyFloor::ZERO),
            Said::Floor(said) => floor == Some(*said),
            Said::Sums(said) => floor.is_none() && **said == *sums,
        }
    }

    /// Notes that the leader is being sent this floor, or with `None` these sums.
    pub fn say(&mut self, floor: Option<KeyFloor>, sums: &[i128]) {
        match (floor, &mut self.said) {
            (Some(floor), said) => *said = Said::Floor(floor),
            (None, Said::Sums(said)) => said.copy_from_slice(sums),
            (None, said) => *said = Said::Sums(sums.into()),
        }
    }

    /// There was no room to state the floor that was chosen, so the next check chooses afresh.
    pub fn put_off(&mut self) {
        (self.gap, self.is_aged) = (None, false);
    }
}

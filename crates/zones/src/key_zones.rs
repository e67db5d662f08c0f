//! The three margins of a keyed rule. They need no reference, so they cover a key that nobody has heard of.
//!
//! For a limit θ on errors e over n requests, with `min_records` m, they are `θn − e` (calm), `0.8 θn − e` (tilted) and
//! `e − θn` (firing). A key fires only with n ≥ m, so its tilted margin may be as low as `−0.2 θm`: that is the slack.

use crate::derive::default;
use crate::zone::SHARE_SLOT;
use crate::{Condition, LANES, Lanes, Statistic, Zone};

/// The tilt takes this part of what a harmless record adds to the calm margin, where bad records are rare…
const RARE_TILT: f64 = 0.4;
/// …and this part where a healthy key may be at most of its limit, as with a mean latency.
const COMMON_TILT: f64 = 0.1;
/// The tilt also makes debts, so it is as little as half of that while it still gives this much slack.
const AMPLE_SLACK: f64 = 10.0;
/// Bad records are rare if one of them outweighs this many harmless ones.
const RARE_ONE_IN: f64 = 2.2;
/// Floors are whole units, so less slack than this would not pay for the debts that a tilt makes.
const LEAST_SLACK: f64 = 2.0;
/// A limit on a total is at most this many units.
const MOST_UNITS: f64 = 65_536.0;
/// A unit is off by this part, so that rounding does not take a margin of whole records to the next floor.
const NUDGE: f64 = 1e-9;
/// A share is worth this much more than its whole units, for the same reason.
const SPARE_UNITS: f64 = 1e-4;

/// Lower bounds on concave, homogeneous functions of a share and one key's sums, in units of about one bad record.
///
/// Split a key's sums into parts, and give each a share, so that the shares add up to 1. The key is:
///
/// - not across, if the calm margins add up to 0 or more;
/// - not across, if the tilted margins and the [slack](Self::slack) add up to 0 or more;
/// - across, if the firing margins add up to more than 0, and it has [enough records](Self::least_records).
///
/// Only a formula over totals reads the share. No margin is NaN.
#[derive(Clone, Debug)]
pub struct KeyZones {
    calm: Zone,
    firing: Option<Zone>,
    unit: f64,
    /// In units for each record. Times `least_records`, it is no less than `slack`.
    tilt: f64,
    slack: f64,
    /// About what a harmless record adds to the calm margin, in units.
    harmless: f64,
    /// See [`Self::harmless_record`].
    harmless_record: f64,
    counted_dims: usize,
    least_records: u64,
    needs_witness: bool,
}

impl KeyZones {
    pub(crate) fn of(condition: &Condition) -> Option<Self> {
        let (statistic, least_records) = (&condition.statistic, condition.least_records());
        let calm = default::calm_with_whole_steps(condition)?;
        let needs_witness = !default::covers_no_records(statistic, &calm);
        let (bad, harmless) = record_weights(statistic, &calm);
        let whole = if statistic.is_per_record() { 0.0 } else { calm.margin(1.0, &vec![0; calm.dims]) };
        let unit = bad.max(whole.abs() / MOST_UNITS) * if needs_witness { 1.0 - NUDGE } else { 1.0 + NUDGE };
        let unit = if unit.is_normal() { unit } else { 1.0 };
        let part = if harmless * RARE_ONE_IN <= bad { RARE_TILT } else { COMMON_TILT };
        let most = part * harmless / unit * least_records as f64;
        let slack = AMPLE_SLACK.min(most).max(most / 2.0).round().min(MOST_UNITS * MOST_UNITS);
        let slack = if part * harmless > 0.0 && slack >= LEAST_SLACK && !needs_witness { slack } else { 0.0 };
        Some(Self {
            calm,
            // Whether a silent key is still remembered does not show in any margin.
            firing: default::firing(condition).filter(|_| !needs_witness),
            unit,
            tilt: if slack > 0.0 { (slack / (least_records as f64).next_down()).next_up() } else { 0.0 },
            slack,
            harmless: if slack > 0.0 { harmless / unit * part / RARE_TILT } else { 0.0 },
            harmless_record: match (statistic, condition.limit) {
                (Statistic::Mean { .. } | Statistic::Ratio { .. }, crate::Limit::Above(limit))
                    if limit > 0.0 =>
                {
                    limit
                }
                _ if harmless.is_normal() && statistic.is_per_record() => harmless,
                _ => 1.0,
            },
            counted_dims: statistic.counted_dims(),
            least_records,
            needs_witness,
        })
    }

    /// About what a harmless record adds to the margin of the default zone, or 1 where the limit has no bearing on that. A
    /// margin that is counted in these keeps its meaning under another limit.
    pub fn harmless_record(&self) -> f64 {
        self.harmless_record
    }

    /// How far the sums are from firing. With no records it is not negative, unless the rule
    /// [needs a witness](Self::needs_witness) and the share is above 0.
    #[inline]
    pub fn calm(&self, share: f64, sums: &[i128]) -> f64 {
        let margin = in_units(&self.calm, self.unit, share, sums);
        let is_empty = || sums.len() == self.calm.dims && sums.iter().all(|sum| *sum == 0);
        // The function is 0 or more there. Rounding must not hide that.
        if margin < 0.0 && (share == 0.0 || !self.needs_witness) && is_empty() { 0.0 } else { margin }
    }

    /// The calm margin, less a little for each record.
    #[inline]
    pub fn tilted(&self, share: f64, sums: &[i128]) -> f64 {
        let calm = self.calm(share, sums);
        let records = self.records(sums);
        if self.tilt == 0.0 || records <= 0 {
            return calm;
        }
        (calm - (self.tilt * (records as f64).next_up()).next_up()).next_down()
    }

    /// Which of many keys clearly have no debt: their tilted margin is 0 or more or, if the rule
    /// [needs a witness](Self::needs_witness), their calm margin is with shares of 0 and of 1. The others may have none either.
    ///
    /// `slots` has their sums from its second place on. The rest of it is room to work in.
    pub fn clearly_calm(&self, share: f64, slots: &mut Vec<Lanes>) -> [bool; LANES] {
        let (mut least, mut are_calm) = ([0.0; LANES], [true; LANES]);
        // The nudge is far more than the rounding in `tilted`.
        let for_each_record = self.tilt * self.unit * (1.0 + NUDGE);
        for counts in slots.iter().skip(SHARE_SLOT + 1).take(self.counted_dims) {
            least.iter_mut().zip(counts).for_each(|(least, count)| *least += for_each_record * count.abs());
        }
        for &share in if self.needs_witness { &[0.0, 1.0] } else { std::slice::from_ref(&share) } {
            slots[SHARE_SLOT] = [share; LANES];
            let Some(margins) = self.calm.margins(slots) else { return [false; LANES] };
            (0..LANES).for_each(|lane| are_calm[lane] &= margins[lane] > least[lane] + NUDGE * self.unit);
        }
        are_calm
    }

    /// How far the sums are from recovering. It is −∞ unless the rule [can fire](Self::can_fire) on floors.
    #[inline]
    pub fn firing(&self, share: f64, sums: &[i128]) -> f64 {
        // Bad records add to this margin, so its unit is nudged the other way.
        let unit = self.unit * (1.0 - 2.0 * NUDGE);
        self.firing.as_ref().map_or(f64::NEG_INFINITY, |zone| in_units(zone, unit, share, sums))
    }

    /// The part of a share that is worth whole units. Floors would round the rest away, so the leader had better keep it.
    pub fn useful_share(&self, share: f64) -> f64 {
        let units = self.calm(share, &vec![0; self.calm.dims]);
        if units > SPARE_UNITS { share * ((units.floor() + SPARE_UNITS) / units).min(1.0) } else { share }
    }

    /// About how far the margins move by chance as the window slides: the root of the bad records. It proves nothing.
    pub fn noise(&self, sums: &[i128]) -> f64 {
        ((self.harmless * self.records(sums) as f64 - self.calm(0.0, sums)).max(0.0) + 1.0).sqrt()
    }

    /// What `min_records` adds to the tilted margins of a key. It counts once, however many sites there are.
    #[expect(clippy::cast_possible_truncation, reason = "it is whole, and at most 2^32")]
    pub fn slack(&self) -> i64 {
        self.slack as i64
    }

    /// One unit, as a margin of the [default zone](crate::DefaultZone).
    pub fn unit(&self) -> f64 {
        self.unit
    }

    /// With fewer records a key is not across.
    pub fn least_records(&self) -> u64 {
        self.least_records
    }

    /// Whether firing margins can prove anything.
    pub fn can_fire(&self) -> bool {
        self.firing.is_some()
    }

    /// Whether a key with no records has a negative margin, as with `count()` and `below`. Sites then take a share of 0.
    /// One whose own sums are calm with a share of 1 is a witness: it proves the key while no other site has a debt.
    pub fn needs_witness(&self) -> bool {
        self.needs_witness
    }

    #[inline]
    fn records(&self, sums: &[i128]) -> i128 {
        sums.iter().take(self.counted_dims).fold(0, |all, sum| all.saturating_add(*sum))
    }
}

#[inline]
fn in_units(zone: &Zone, unit: f64, share: f64, sums: &[i128]) -> f64 {
    let margin = zone.margin(share, sums);
    if margin == 0.0 { 0.0 } else { (margin / unit).next_down() }
}

/// About what a bad record takes from the margin, and what a harmless one adds. They only tune the zones.
fn record_weights(statistic: &Statistic, calm: &Zone) -> (f64, f64) {
    let ones = vec![1; calm.dims];
    let slope = |index: usize| {
        let mut more = ones.clone();
        more[index] += 1;
        calm.margin(0.0, &more) - calm.margin(0.0, &ones)
    };
    let slopes = (0..calm.dims).map(slope);
    let (gain, loss) = slopes.fold((0.0, 0.0), |(gain, loss): (f64, f64), it| (gain.max(it), loss.max(-it)));
    match statistic {
        Statistic::Quantile { .. } => (1.0, gain),
        Statistic::Entropy { .. } | Statistic::Herfindahl { .. } | Statistic::Divergence { .. } => (1.0, 0.0),
        Statistic::Variance { .. } | Statistic::StdDev { .. } => (gain.max(loss), 0.0),
        // Where successes are counted, a harmless record adds to both sums.
        _ => (gain.max(loss), if gain < loss { gain } else { gain - loss }),
    }
}

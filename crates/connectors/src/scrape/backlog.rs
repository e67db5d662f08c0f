//! What the counters gained between two readings, spread evenly over that time.

use std::collections::HashMap;
use std::io::Write;

use serde::{Deserialize, Serialize};

use crate::clock::longest_batch_ms;

/// The increases of about a second go in one batch.
const UNSPREAD_MS: u64 = 1_500;
const MAX_PIECES: u64 = 1 << 12;
/// The golden ratio, as a part of 2^64. Its multiples fill that range evenly.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
/// Imported rules read a fraction in these units.
const UNITS_IN_ONE: u128 = 1_000_000_000_000;

/// How a backlog is cut into batches. A state keeps that, so that a restart cuts it the same way.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cutting {
    least_batch_ms: u64,
    /// Whether every series has the same share of its gain in a batch. Only a backlog that 0.3.0 saved has not.
    is_alike: bool,
}

impl Cutting {
    /// Into batches that each stand for at least so long.
    pub fn new(least_batch_ms: u64) -> Self {
        Self { least_batch_ms, is_alike: true }
    }
}

/// What one series or bucket has gained. With neither weight nor fraction, it only says that the series is there.
#[derive(Debug, Serialize, Deserialize)]
pub struct Increase {
    /// When its series last had a number.
    pub since_ms: u64,
    pub weight: u64,
    /// What it has gained beyond that. It is negative if the weight includes what it had gained before.
    pub fraction: f64,
    /// The other fields of its records, as a JSON object.
    pub fields: String,
}

/// All that there is to send of one reading. It always gives the same batches, so that a restart can send them again.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Backlog {
    pub(super) from_ms: u64,
    pub(super) to_ms: u64,
    pub(super) increases: Vec<Increase>,
    /// Whether some of what was counted in its time is not known, so that it covers nothing.
    pub(super) is_partial: bool,
}

impl Backlog {
    pub(super) fn new(from_ms: u64, to_ms: u64) -> Self {
        Self { from_ms, to_ms, ..Self::default() }
    }

    /// Its batches as NDJSON, oldest first, each with the time at which it ends. Only the last can be empty.
    pub fn batches(
        &self,
        Cutting { least_batch_ms, is_alike }: Cutting,
    ) -> impl Iterator<Item = (u64, Vec<u8>)> {
        let oldest_ms = self.increases.iter().filter(|it| it.is_gain()).map(|it| it.since_ms).min();
        let oldest_ms = oldest_ms.filter(|oldest_ms| oldest_ms + UNSPREAD_MS < self.to_ms);
        let earlier =
            |end_ms: &u64| end_ms.checked_sub(longest_batch_ms(self.to_ms - end_ms, least_batch_ms));
        let is_needed = |end_ms: &u64| oldest_ms.is_some_and(|oldest_ms| *end_ms > oldest_ms);
        let ends =
            Vec::from_iter(std::iter::successors(Some(self.to_ms), |it| earlier(it).filter(is_needed)));
        let phases = match is_alike && ends.len() > 1 {
            true => self.phases(ends.len() as u64),
            false => (0..self.increases.len() as u64).map(|place| place.wrapping_mul(GOLDEN)).collect(),
        };
        (0..ends.len()).rev().filter_map(move |nth| {
            let (start_ms, mut lines) = (ends.get(nth + 1).copied().unwrap_or(0), Vec::new());
            for (increase, &phase) in self.increases.iter().zip(&phases) {
                increase.write_part([start_ms, ends[nth], self.to_ms], phase, is_alike, &mut lines);
            }
            (nth == 0 || !lines.is_empty()).then(|| (ends[nth], lines))
        })
    }

    /// Where each increase rounds its weight. Equal gains round alike, so that equal counters stay equal. But a thousand series
    /// that gained one each would then all do so at once, so those of one metric with too little for every batch take turns.
    fn phases(&self, batches: u64) -> Vec<u64> {
        #[derive(Deserialize)]
        struct Named {
            #[serde(rename = "__name__")]
            name: String,
        }
        let mut phases = vec![1 << 63; self.increases.len()];
        let mut small =
            Vec::from_iter(self.increases.iter().zip(&mut phases).filter(|it| it.0.weight < batches));
        small.sort_by(|a, b| a.0.fields.cmp(&b.0.fields));
        let mut turns = HashMap::<_, u64>::new();
        for (increase, phase) in small {
            let metric = serde_json::from_str::<Named>(&increase.fields).ok().map(|it| it.name);
            let turn = turns.entry((metric, increase.weight)).or_insert(*phase);
            *phase = std::mem::replace(turn, turn.wrapping_add(GOLDEN));
        }
        phases
    }
}

impl Increase {
    fn is_gain(&self) -> bool {
        self.weight > 0 || self.fraction != 0.0
    }

    /// The weight is whole, and is rounded at `phase`. With the fraction it is exactly the batch's share of the gain.
    fn write_part(
        &self,
        [start_ms, end_ms, now_ms]: [u64; 3],
        phase: u64,
        is_alike: bool,
        lines: &mut Vec<u8>,
    ) {
        let whole_ms = u128::from(now_ms.saturating_sub(self.since_ms).max(1));
        let passed_ms =
            |ms: u64| if ms == now_ms { whole_ms } else { ms.saturating_sub(self.since_ms).into() };
        let offset = (u128::from(phase) * whole_ms) >> 64;
        let weight_by = |ms| (u128::from(self.weight) * passed_ms(ms) + offset) / whole_ms;
        let weight = u64::try_from(weight_by(end_ms) - weight_by(start_ms)).unwrap_or(self.weight);
        let share = (passed_ms(end_ms) - passed_ms(start_ms)) as f64 / whole_ms as f64;
        let units_by = |ms| passed_ms(ms) * UNITS_IN_ONE / whole_ms;
        let exact = u128::from(self.weight) * (units_by(end_ms) - units_by(start_ms));
        let rounding = exact.wrapping_sub(u128::from(weight) * UNITS_IN_ONE).cast_signed();
        let fraction = match is_alike {
            // No rule reads a histogram's fractions, and it has many records.
            true if self.fields.contains("\"__bounds__\":") => 0.0,
            true => rounding as f64 / UNITS_IN_ONE as f64 + self.fraction * share,
            false if self.fraction == 0.0 => 0.0,
            false => self.weight as f64 * share - weight as f64 + self.fraction * share,
        };
        let mut fraction = Some(fraction).filter(|it| it.is_normal());
        if weight == 0 && fraction.is_none() && (self.is_gain() || end_ms < now_ms) {
            return;
        }
        for weight in pieces(weight) {
            let fraction = fraction.take().map_or(String::new(), |it| format!("\"__fraction__\":{it},"));
            _ = writeln!(lines, "{{\"__weight__\":{weight},{fraction}{}", &self.fields[1..]);
        }
    }
}

/// A weight in pieces that a site takes. Of one that would need very many, the last is too heavy, and is counted as rejected.
fn pieces(weight: u64) -> impl Iterator<Item = u64> {
    let most = u64::from(u32::MAX);
    let whole = (weight.saturating_sub(1) / most).min(MAX_PIECES);
    (0..whole).map(move |_| most).chain([weight - whole * most])
}

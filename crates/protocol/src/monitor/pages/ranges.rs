//! Between which sums a key's filled value lies, whatever rule 1 makes of each site that a round lacks.
//!
//! Say that 400 sites have each missed 5 s of a window of 5 minutes. Filling those holes adds at most 1.7% to any count, so a key
//! that is a tenth over its limit stays across. Only the keys that are nearer need a look at each site.

use std::borrow::Cow;
use std::sync::OnceLock;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use itertools::{Either, izip};
use safezone_rules::Rule;
use safezone_zones::{DefaultZone, KeyZones};

use super::absences::{Absent, Lacks, Run};
use crate::message::Goal;
use crate::message::ledger::Sums;
use crate::monitor::parts::may_fire_on_silence;
use crate::monitor::parts::rows::{KeyId, Rows, stretch};

/// To search a word for one key takes as long as to go through so many of its rows.
const ROWS_PER_SEARCH: usize = 16;

/// With more sums than this, a range has too many corners to try them all.
const MOST_DIMS_OF_A_BOX: usize = 4;

/// Those of some keys of one round.
#[derive(Debug, Default)]
pub(in crate::monitor) struct Ranges {
    places: HashMap<KeyId, usize, FixedState>,
    /// For each key in turn, and each of its sums: the least and the most that is added.
    added: Vec<[f64; 2]>,
    /// For each key: the most that its positive floors add up to, and its negative ones. `None` if it has no range.
    floors: Vec<Option<[f64; 2]>>,
    /// Those of the rule, if its keys have no limits of their own.
    zones: OnceLock<Zones>,
}

/// That of one key.
pub(super) struct Range {
    pub low: Sums,
    pub high: Sums,
    pub credits: f64,
    pub debts: f64,
}

/// The margins that floors add to.
#[derive(Clone, Debug)]
pub(super) struct Zones {
    pub of_limit: Option<KeyZones>,
    pub of_recovery: Option<DefaultZone>,
}

impl Ranges {
    /// Those of some keys with these sums. `under_zero` adds up the negative sums among the parts of a key, if that is known.
    pub fn new(
        rule: &Rule,
        lacks: &Lacks<'_>,
        keys: &[(KeyId, &[i128])],
        under_zero: impl Fn(KeyId) -> Option<Sums>,
    ) -> Self {
        let dims = rule.condition.dims();
        let mut ranges = Self {
            places: keys.iter().map(|(key, _)| *key).zip(0..).collect(),
            added: vec![[0.0; 2]; keys.len() * dims],
            floors: vec![Some([0.0; 2]); keys.len()],
            zones: OnceLock::new(),
        };
        if !keys.is_empty() {
            // Rule 4 may drop a word under a total that fires on silence, and sites share the values of a distinct count.
            let do_words_add_up = !may_fire_on_silence(rule) && !rule.is_distinct();
            lacks.all().for_each(|absent| ranges.add_word(absent, keys, do_words_add_up));
            ranges.add_stretches(rule, lacks, keys, under_zero);
        }
        ranges
    }

    fn add_word(&mut self, absent: &Absent<'_>, keys: &[(KeyId, &[i128])], do_words_add_up: bool) {
        let Some(word) = absent.word else { return };
        let weights = absent.weights(Run::Page, false);
        let is_certain = do_words_add_up && absent.is_missing && !absent.is_excused && !absent.has_run_out;
        for (place, sums) in rows_of(word.sums.rows(), keys, &self.places) {
            for ([least, most], sum, weight) in izip!(&mut self.added[place * sums.len()..], sums, weights) {
                let part = *sum as f64 * weight;
                *least += if is_certain { part } else { part.min(0.0) };
                *most += if is_certain { part } else { part.max(0.0) };
            }
        }
        let nameless =
            word.nameless_debts.iter().filter(|(_, debts)| !debts.is_empty()).flat_map(|(hashing, debts)| {
                let of_key = |(place, (key, _)): (usize, &(KeyId, _))| {
                    Some((place, debts.get(hashing.bucket(*key).into())?))
                };
                keys.iter().enumerate().filter_map(of_key)
            });
        let weight = weights.iter().copied().fold(0.0, f64::max);
        for (place, floor) in rows_of(&word.floors, keys, &self.places).chain(nameless) {
            self.floors[place]
                .iter_mut()
                .for_each(|it| it[usize::from(floor[0] < 0.0)] += weight * floor[0].abs());
        }
    }

    /// The sites together have no more of a sum than all have, so one factor bounds them. The few that lack far more than
    /// the rest would make that useless, and their parts are looked up.
    fn add_stretches(
        &mut self,
        rule: &Rule,
        lacks: &Lacks<'_>,
        keys: &[(KeyId, &[i128])],
        under_zero: impl Fn(KeyId) -> Option<Sums>,
    ) {
        let longest = |it: &Absent<'_>| it.weights(Run::Page, false).iter().copied().fold(0.0, f64::max);
        let mut sites = Vec::from_iter(lacks.all().filter(|it| !it.is_missing));
        sites.sort_by(|a, b| longest(a).total_cmp(&longest(b)));
        let Some(usual) = sites.get(sites.len() / 2).map(|it| longest(it)) else { return };
        let may_be_left_out = |it: &Absent<'_>| it.lacks_a_window || longest(it) >= 1.0;
        let (few, rest): (Vec<_>, Vec<_>) =
            sites.into_iter().partition(|it| may_be_left_out(it) || longest(it) > 2.0 * usual);
        let dims = rule.condition.dims();
        let most_of =
            |nth| rest.iter().map(|it| stretch(it.weights(Run::Page, false)[nth])).fold(0.0, f64::max);
        let factors = Vec::from_iter((0..dims).map(most_of));
        let are_counts = rule.only_counts() || rule.condition.statistic.counted_dims() == dims;
        for (&(key, sums), added, floors) in izip!(keys, self.added.chunks_mut(dims), &mut self.floors) {
            let under_zero =
                if are_counts || rest.is_empty() { Some(Sums::from_elem(0, dims)) } else { under_zero(key) };
            let Some(under_zero) = under_zero else {
                *floors = None;
                continue;
            };
            for ([least, most], sum, under_zero, factor) in izip!(&mut *added, sums, under_zero, &factors) {
                *least += factor * under_zero as f64;
                *most += factor * (*sum as f64 - under_zero as f64);
            }
            for (absent, own) in few.iter().filter_map(|it| Some((it, lacks.part(it.site, key)?))) {
                for (nth, ([least, most], own)) in added.iter_mut().zip(own).enumerate() {
                    let ways = [(Run::Page, false), (Run::Page, true), (Run::Status, false)];
                    let times = ways.map(|(run, has_run_out)| stretch(absent.weights(run, has_run_out)[nth]));
                    let times = times.into_iter().chain(may_be_left_out(absent).then_some(-1.0));
                    let parts = times.map(|times| own as f64 * times);
                    *least += parts.clone().fold(0.0, f64::min);
                    *most += parts.fold(0.0, f64::max);
                }
            }
        }
    }

    #[expect(clippy::cast_possible_truncation, reason = "it is rounded outward, and saturates")]
    pub(super) fn of(&self, key: KeyId, sums: &[i128]) -> Option<Range> {
        let place = *self.places.get(&key)?;
        let ([credits, debts], added) = (self.floors[place]?, &self.added[place * sums.len()..]);
        let each = || sums.iter().zip(added);
        let low = each().map(|(sum, [least, _])| sum.saturating_add(least.floor() as i128)).collect();
        let high = each().map(|(sum, [_, most])| sum.saturating_add(most.ceil() as i128)).collect();
        Some(Range { low, high, credits, debts })
    }

    /// Those of a rule with one key's limit.
    pub(super) fn zones(&self, rule: &Rule) -> Cow<'_, Zones> {
        let make = || Zones {
            of_limit: rule.condition.key_zones(),
            of_recovery: Goal::limit_for(rule, true).default_zone(),
        };
        if rule.has_own_limits() { Cow::Owned(make()) } else { Cow::Borrowed(self.zones.get_or_init(make)) }
    }
}

/// The rows of some keys, each with its key's place among those. It goes through whichever is shorter.
fn rows_of<'a, Number>(
    rows: &'a Rows<Number>,
    keys: &'a [(KeyId, &[i128])],
    places: &'a HashMap<KeyId, usize, FixedState>,
) -> impl Iterator<Item = (usize, &'a [Number])> {
    if keys.len() * ROWS_PER_SEARCH < rows.len() {
        Either::Left(keys.iter().enumerate().filter_map(|(place, (key, _))| Some((place, rows.get(*key)?))))
    } else {
        Either::Right(rows.iter().filter_map(|(key, row)| Some((*places.get(&key)?, row))))
    }
}

impl Range {
    /// No more than a concave margin is anywhere in it. That is least at a corner of the range, or of a simplex around that.
    pub fn least(&self, margin: impl Fn(&[i128]) -> f64) -> f64 {
        let (dims, mut corner) = (self.low.len(), self.low.clone());
        let is_box = dims <= MOST_DIMS_OF_A_BOX;
        let at = |which: usize| {
            for (nth, (sum, low, high)) in izip!(&mut corner, &self.low, &self.high).enumerate() {
                let times = if is_box { which >> nth & 1 } else { dims * usize::from(which == nth) };
                *sum = low.saturating_add(high.saturating_sub(*low).saturating_mul(times as i128));
            }
            margin(&corner)
        };
        (0..if is_box { 1 << dims } else { dims + 1 }).map(at).fold(f64::INFINITY, f64::min)
    }

    /// No less than it is anywhere. At the middle it is at least the mean of what it is at any two opposite points.
    pub fn most(&self, margin: impl Fn(&[i128]) -> f64) -> f64 {
        let half = |(low, high): (&i128, &i128)| high.saturating_sub(*low).saturating_add(1) / 2;
        let halves = Sums::from_iter(self.low.iter().zip(&self.high).map(half));
        let after = |from: &Sums| {
            Sums::from_iter(from.iter().zip(&halves).map(|(sum, half)| sum.saturating_add(*half)))
        };
        let middle = after(&self.low);
        2.0 * margin(&middle) - Self { low: self.low.clone(), high: after(&middle), ..*self }.least(margin)
    }
}

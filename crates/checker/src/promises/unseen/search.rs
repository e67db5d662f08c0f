//! Whether some choice among each site's possible sums puts a value on one side.

use safezone_rules::Rule;
use safezone_zones::{Condition, Limit};

use super::super::sides::Side;
use crate::oracle::Truth;

/// Up to this many ways to choose are all tried.
const EVERY_WAY_MAX: usize = 256;

pub type Sums = Vec<i128>;

/// What is asked of a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lean {
    /// That it is beyond the limit.
    Across,
    NotAcross,
    /// That it is beyond `recover_at`, or else the limit. So is a plain rule that has no value.
    NotBack,
    Back,
    /// That it is back, or has no value.
    NotFailing,
    /// That it is not back, and does not merely lack records.
    Failing,
    /// That a group has too few records for a value, and that those are not back.
    FewAndFailing,
    /// That it is back, and not for that reason.
    Clear,
    /// That it has no records.
    Empty,
}

impl Lean {
    /// Whether a value on this side may be so, if its number of records does not matter.
    pub fn fits(self, side: Side) -> bool {
        match self {
            Self::Across => side.across != Some(false),
            Self::NotAcross => side.across != Some(true),
            Self::NotBack | Self::Failing => side.keeps_firing != Some(false),
            Self::Back | Self::NotFailing | Self::Clear => side.keeps_firing != Some(true),
            Self::FewAndFailing | Self::Empty => false,
        }
    }

    /// Whether it holds where there is nothing to go by.
    pub(super) fn fits_no_finding(self) -> bool {
        matches!(self, Self::NotAcross | Self::NotBack | Self::NotFailing)
    }

    /// Whether these sums may be so. A key with no records that may have been forgotten may be anything.
    fn fits_sums(self, rule: &Rule, is_remembered: bool, sums: &[i128]) -> bool {
        let is_faded = !is_remembered && Side::rests_on_memory(rule, sums);
        let fits = self.fits(if is_faded { Side::FADED } else { Side::of(rule, sums) });
        let is_few = || Truth::has_too_few_records(&rule.condition, sums);
        let few_side = || {
            let has_some = Truth::size(&Condition { min_records: 0, ..rule.condition.clone() }, sums) > 0;
            let mut lax = Some(rule).filter(|_| rule.is_grouped() && has_some && is_few())?.clone();
            lax.condition.min_records = 1;
            Some(Side::of(&lax, sums))
        };
        match self {
            Self::NotFailing => fits || Truth::at(&rule.condition, sums).value.is_none(),
            Self::Failing => fits && !is_few(),
            Self::FewAndFailing => few_side().is_some_and(|side| Self::NotBack.fits(side)),
            Self::Clear => fits && few_side().is_none_or(|side| Self::NotAcross.fits(side)),
            Self::Empty => sums.iter().all(|sum| *sum == 0),
            _ => fits,
        }
    }

    /// 1 if a value that is further beyond the limit suits it better, and otherwise -1.
    fn sign(self) -> f64 {
        if matches!(self, Self::Across | Self::NotBack | Self::Failing | Self::FewAndFailing) {
            1.0
        } else {
            -1.0
        }
    }
}

/// Whether `rest` leans this way with one choice of each site's added.
///
/// Where the ways are too many to try, it starts from each site's first choice, from its smallest and from its largest.
/// Each site in turn then takes the choice that leans furthest, twice over.
pub fn can_lean(rule: &Rule, is_remembered: bool, rest: Sums, choices: &[Vec<Sums>], lean: Lean) -> bool {
    let fits = |sums: &Sums| lean.fits_sums(rule, is_remembered, sums);
    if choices.iter().fold(1_usize, |ways, own| ways.saturating_mul(own.len())) <= EVERY_WAY_MAX {
        let every_way = choices.iter().fold(vec![rest], |ways, own| {
            own.iter().flat_map(|own| ways.iter().map(|way| added(way, own, 1.0))).collect()
        });
        return every_way.iter().any(fits);
    }
    let climbs = |size_sign: i128| {
        let size = |sums: &&Sums| size_sign * Truth::size(&rule.condition, sums);
        let mut chosen = Vec::from_iter(choices.iter().filter_map(|own| own.iter().min_by_key(size)));
        let mut sums = chosen.iter().fold(rest.clone(), |sums, choice| added(&sums, choice, 1.0));
        let open = choices.iter().enumerate().filter(|(_, own)| own.len() > 1);
        fits(&sums)
            || open.clone().chain(open).any(|(site, own)| {
                let (others, mut furthest) = (added(&sums, chosen[site], -1.0), f64::NEG_INFINITY);
                own.iter().any(|choice| {
                    let way = added(&others, choice, 1.0);
                    let (is_found, leans) = (fits(&way), excess(rule, &way).map(|it| lean.sign() * it));
                    if let Some(leans) = leans.filter(|it| *it > furthest) {
                        (furthest, chosen[site], sums) = (leans, choice, way);
                    }
                    is_found
                })
            })
    };
    [0, 1, -1].into_iter().any(climbs)
}

/// Some sums, and so many times some others.
pub fn added(sums: &[i128], more: &[i128], times: f64) -> Sums {
    sums.iter().zip(more).map(|(sum, more)| sum + scaled(*more, times)).collect()
}

#[expect(clippy::cast_possible_truncation, reason = "a part of a sum is rounded to whole units")]
pub(super) fn scaled(sum: i128, times: f64) -> i128 {
    if times.abs() == 1.0 { sum * times as i128 } else { (sum as f64 * times).round() as i128 }
}

/// How far a value is beyond the limit, if there is one. That is negative on the safe side.
fn excess(rule: &Rule, sums: &[i128]) -> Option<f64> {
    Truth::at(&rule.condition, sums).value.map(|value| match rule.condition.limit {
        Limit::Above(limit) => value - limit,
        Limit::Below(limit) => limit - value,
    })
}

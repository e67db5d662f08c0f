//! Rule 1: a site that has been back for a lease, and has lost nothing, speaks for itself.

use safezone_protocol::TICK_MS;
use safezone_rules::{Rule, Window};
use safezone_zones::{Binary, Condition, Expr, Statistic};

use super::super::{Alert, Hole, Sight};
use super::filled::uncovered;
use super::{Departure, Held, Lean, Look, Odds, Site, Standing, Sums, Values};
use crate::oracle::Truth;

/// Holes that take up more than this part of a window are long.
const LONG: f64 = 0.1;

/// So many records show that a site is well, if its last word does not.
const ENOUGH_RECORDS: i128 = 10;

/// What may fill the holes of a site at hand.
#[derive(Default)]
pub(super) struct Filling {
    /// Whether its last word may.
    pub by_word: bool,
    /// What its own sums may then come to.
    pub stretched: Vec<Sums>,
}

impl Values<'_> {
    /// Each list of holes that a finding may have had of a site at hand.
    fn holes_of<'a>(&self, site: &'a Site, held: Held<'a>, look: &'a Look) -> Vec<&'a [Hole]> {
        let Held::Sight(sight @ Sight::AtHand(_), Some(_)) = held else { return Vec::new() };
        let holes = |sight: &'a Sight| if let Sight::AtHand(holes) = sight { Some(&holes[..]) } else { None };
        site.reported_sights(look).chain([sight]).filter_map(holes).collect()
    }

    /// Whether these holes ended a lease ago, and none is a loss that is still in a window.
    fn are_over(&self, holes: &[Hole], tick: u64) -> Odds {
        let (rule, definition) = (self.case.oracle.rule, self.case.definition);
        let ended = |lease_ms: u64, more: u64| {
            holes.iter().all(|hole| {
                let lasts = if hole.is_lost { rule.span_ticks() } else { lease_ms / TICK_MS };
                hole.ticks.end.saturating_add(lasts + more) <= tick + 2
            })
        };
        Odds { may: ended(self.case.oracle.lease_ms, 0), must: ended(definition.longest_lease_ms(), 2) }
    }

    /// Whether a site has been back for a lease, so that it explains nothing.
    pub(super) fn is_back(&self, site: &Site, held: Held, look: &Look) -> Odds {
        let all =
            Vec::from_iter(self.holes_of(site, held, look).iter().map(|it| self.are_over(it, look.tick)));
        Odds { may: all.iter().any(|it| it.may), must: !all.is_empty() && all.iter().all(|it| it.must) }
    }

    /// What may fill its holes, if it has these sums.
    pub(super) fn filling(
        &self,
        (alert, site, held): (&Alert, &Site, Held),
        (look, standing, lean): (&Look, &Standing, Lean),
        own: &[i128],
    ) -> Filling {
        let all = self.holes_of(site, held, look);
        let (Held::Sight(_, Some(departure)), false) = (held, all.is_empty()) else {
            return Filling { by_word: true, stretched: Vec::new() };
        };
        let (rule, mut filling) = (self.case.oracle.rule, Filling::default());
        let (left, is_for_an_end) = (standing.has_seen_leave(departure), !matches!(standing, Standing::Calm));
        for holes in all {
            let had = Vec::from_iter(rule.windows.iter().map(|it| 1.0 - uncovered(holes, it, look.tick)));
            let (back, thin) = (self.are_over(holes, look.tick), self.lacks_a_window(&had));
            let keeps = self.keeps_its_word(alert, holes, &had, look.tick);
            // A page ends if the value is back either way, so no word keeps it open against records that say enough.
            let is_outvoted =
                lean == Lean::NotBack && !thin.may && self.say_enough(alert, look, departure, own, had[0]);
            filling.by_word |= !back.must || (keeps.may || left.may) && !is_outvoted;
            // While its holes are long, a page also opens by its word, and no records do not outweigh that.
            let lacked =
                uncovered(holes, &Window::new(rule.span_ticks(), 0), look.tick) * rule.span_ticks() as f64;
            let ended = holes.iter().map(|it| it.ticks.end).max().unwrap_or(0);
            let has_none = Truth::size(&Condition { min_records: 0, ..rule.condition.clone() }, own) == 0;
            filling.by_word |= !matches!(standing, Standing::Open(_))
                && lacked > 0.99 * LONG * rule.shortest_window_ticks() as f64
                && (lean == Lean::Across
                    || has_none && look.tick <= ended.saturating_add(rule.unseen_for_ticks()));
            if back.may && (!keeps.must || is_for_an_end || self.may_lack_word(alert, departure, look)) {
                let weights = Vec::from_iter(had.iter().map(|part| 1.0 / part.max(f64::MIN_POSITIVE)));
                filling.stretched.extend((!thin.must).then(|| self.part_of(own, &weights)));
                filling.stretched.extend(thin.may.then(|| vec![0; own.len()]));
            }
        }
        filling
    }

    /// Whether a site has under a lease, and under a tenth, of a window with an offset. It `had` these parts of its windows.
    fn lacks_a_window(&self, had: &[f64]) -> Odds {
        let lacks = |more: f64| {
            self.case.oracle.rule.windows.iter().zip(had).any(|(window, part)| {
                let least = ((self.case.oracle.lease_ms / TICK_MS) as f64).min(LONG * window.ticks as f64);
                *part <= 0.0 || window.offset_ticks > 0 && part * (window.ticks as f64) < least + more
            })
        };
        Odds { may: lacks(1.0), must: lacks(-1.0) }
    }

    /// Whether it does so under a low total or a comparison of windows: while its holes are long, for up to `unseen_for`.
    fn keeps_its_word(&self, alert: &Alert, holes: &[Hole], had: &[f64], tick: u64) -> Odds {
        let (rule, ended) = (self.case.oracle.rule, holes.iter().map(|it| it.ticks.end).max().unwrap_or(0));
        let (most, thin) = (had.iter().map(|part| 1.0 - part).fold(0.0, f64::max), self.lacks_a_window(had));
        let (until, applies) = (
            ended.saturating_add(rule.unseen_for_ticks()),
            self.is_low_total(alert, tick) || compares_windows(rule),
        );
        Odds {
            may: (applies || rule.key_limits.forget_after_ticks > 0)
                && (thin.may || most > 0.99 * LONG && tick <= until),
            must: applies && (thin.must || most > 1.01 * LONG && tick + 2 < until),
        }
    }

    /// Whether a site's sums must do to end a page: they have `min_records`, or are back where enough records came or were due.
    fn say_enough(&self, alert: &Alert, look: &Look, departure: &Departure, own: &[i128], had: f64) -> bool {
        let condition = &self.case.oracle.rule.condition;
        let lax = Condition { min_records: 0, ..condition.clone() };
        let records = Truth::size(&lax, own);
        let were_due = || {
            let is_busy = |word: &Sums| Truth::size(&lax, word) as f64 * had > 1.01 * ENOUGH_RECORDS as f64;
            !alert.is_key && self.words(alert, look, departure).is_some_and(|it| it.all.iter().all(is_busy))
        };
        let is_back = || {
            let limits = self.case.oracle.rule_at(alert.key, look.tick).map(|it| it.condition.limit);
            Truth::at(&lax, own).value.zip(limits).is_some_and(|(value, limit)| !limit.is_across(value))
        };
        records >= i128::from(condition.min_records.max(1))
            || is_back() && (records >= ENOUGH_RECORDS || were_due())
    }
}

/// Whether some `+`, `-`, `*` or `/` of a rule has sums on both sides, and those are not all of one window.
fn compares_windows(rule: &Rule) -> bool {
    fn parts(formula: &Expr) -> Vec<&Expr> {
        let inner = match formula {
            Expr::Unary(_, inner) => parts(inner),
            Expr::Binary(_, left, right) => [parts(left), parts(right)].concat(),
            _ => Vec::new(),
        };
        [vec![formula], inner].concat()
    }
    let read = |formula: &Expr| -> Vec<Window> {
        let sums = parts(formula).into_iter();
        sums.filter_map(|it| if let Expr::Total(nth) = it { Some(rule.windows[*nth]) } else { None })
            .collect()
    };
    let Statistic::Totals { formula, .. } = &rule.condition.statistic else { return false };
    parts(formula).into_iter().any(|part| match part {
        Expr::Binary(Binary::Min | Binary::Max, ..) => false,
        Expr::Binary(_, left, right) => read(left).iter().any(|a| read(right).iter().any(|b| a != b)),
        _ => false,
    })
}

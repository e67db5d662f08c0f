//! Taking in what a round has found of single keys. No key depends on another, so workers judge their sums side by side.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::Range;

use itertools::{Either, Itertools};
use safezone_zones::Side;

use super::super::past::Unjudged;
use super::super::prover::{Finding, Prover, Round, Slot, Source};
use super::super::watch::{Basis, KeySums, Watch};
use super::Keys;
use crate::SiteId;
use crate::monitor::pages::Lacks;

/// A key's sums that its watch is to take in, and what that must know besides.
struct Due<'a> {
    found: KeySums,
    basis: &'a Basis,
    /// The absences that it had not been settled without.
    unmet: Range<u64>,
    is_before_edit: bool,
    was_unwatched: Option<SiteId>,
}

impl Keys {
    /// Takes findings out of a round that has begun. `basis` and `lacks` are those of the exact ones.
    pub(in crate::monitor) fn take(
        &mut self,
        round: &mut Round,
        basis: &Basis,
        lacks: &Lacks<'_>,
        prover: &(impl Prover + ?Sized),
    ) {
        let mut narrowed = BTreeMap::new();
        for (_, finding) in &round.findings {
            if let Finding::Exact(_, crowded) = finding
                && !(crowded.sites.is_empty() || narrowed.contains_key(crowded))
            {
                narrowed.insert(crowded.clone(), basis.without(crowded));
            }
        }
        let mut exact = Vec::new();
        for (slot, finding) in std::mem::take(&mut round.findings) {
            let is_settled = match (finding, &round.source) {
                (Finding::Exact(sums, crowded), _) => {
                    exact.push((slot, narrowed.get(&crowded).unwrap_or(basis), sums, true));
                    continue;
                }
                (Finding::Absent(sums), _) => {
                    exact.push((slot, basis, sums, false));
                    continue;
                }
                (Finding::Proved { across }, _) => {
                    // A keyed rule's prover gets the cut that restates a key, at a time of its own choosing.
                    let wants_cut = !self.rule.is_keyed() && self.is_to_be_restated(slot);
                    // Whatever a key did at earlier ticks, it goes on firing if it is across now.
                    let may_change = across && !(self.rule.is_keyed() && self.is_firing(slot));
                    !wants_cut
                        && !self.lacks_past(slot, round.tick, may_change)
                        && self.watch(slot, None).take_proof(basis, across)
                }
                (Finding::SafeAgain(sums), Source::Cut(cut)) if basis.flaw.is_none() => {
                    let rule = self.rule.clone();
                    self.watch(slot, None).return_to(&rule, cut.clone(), sums)
                }
                (Finding::SafeAgain(_) | Finding::Open, _) => false,
            };
            self.note_outcome(slot, is_settled, round, basis);
        }

        let screened = prover.workers().map_keys(exact, |some| {
            some.into_iter().partition_map::<Vec<_>, Vec<_>, _, _, _>(|(slot, basis, sums, is_known)| {
                let found = KeySums { key: prover.id_of(slot), sums, is_known };
                match self.outcome_without(slot, basis, &found, round.is_of_all_keys) {
                    Some(is_settled) => Either::Left((slot, is_settled)),
                    None => Either::Right((slot, self.due(slot, basis, found, lacks, round.is_of_all_keys))),
                }
            })
        });
        let (outcomes, due): (Vec<_>, Vec<_>) = screened.into_iter().unzip();
        let (mut outcomes, due) = (outcomes.concat(), Vec::from_iter(due.into_iter().flatten()));
        outcomes.extend(due.iter().map(|(slot, _)| (*slot, basis.tick >= self.tick)));
        self.watch_each(
            prover.workers(),
            due,
            |_| None,
            |(), (_, rule), watch, Due { found, basis, unmet, is_before_edit, was_unwatched }| {
                let basis =
                    if is_before_edit { &Basis { may_start_wait: false, ..basis.clone() } } else { basis };
                watch.take_sums(rule, basis, lacks, (found, unmet), was_unwatched);
                true
            },
        );
        for (slot, is_settled) in outcomes {
            self.note_outcome(slot, is_settled, round, basis);
        }
    }

    /// If a key's sums are out of order or no news, whether it is settled at the latest round without them.
    fn outcome_without(&self, slot: Slot, basis: &Basis, found: &KeySums, is_unasked: bool) -> Option<bool> {
        let judged = self.watches.get(slot).map(|watch| watch.judged);
        if judged > Some(basis.tick) {
            return Some(judged >= Some(self.tick));
        }
        (is_unasked && self.cadence.past > 0).then_some(())?;
        let condition = &self.rules.of(slot).condition;
        let is_across =
            LazyCell::new(|| found.is_known && condition.judge(&found.sums).side() == Some(Side::Across));
        let may_have_fired = matches!(basis.unjudged, Some(Unjudged::Lost(_)));
        if judged.is_none() && !may_have_fired && !*is_across && !condition.may_hide_a_crossing(&found.sums) {
            return Some(true);
        }
        (self.lacks_past(slot, basis.tick, self.is_firing(slot) != *is_across) && !basis.is_void)
            .then_some(false)
    }

    /// The last absence that a key had been settled without, before the latest round.
    pub(in crate::monitor) fn met_by(&self, slot: Slot) -> u64 {
        self.open.get(&slot).map_or(self.met.0, |open| open.met)
    }

    fn due<'a>(
        &self,
        slot: Slot,
        basis: &'a Basis,
        found: KeySums,
        lacks: &Lacks<'_>,
        is_unasked: bool,
    ) -> Due<'a> {
        let (open, met) = (self.open.get(&slot), self.met_by(slot));
        // The last cut of a rule with no keys is judged again as a site leaves, but may be far older than that.
        let lasts = if is_unasked || self.rule.is_keyed() { lacks.serial } else { met };
        Due {
            found,
            basis,
            unmet: met..lasts,
            is_before_edit: !self.rules.has_had_limit_since(slot, basis.tick),
            was_unwatched: open.and_then(|open| open.given_up),
        }
    }

    /// A key's finding has been taken in, and has settled it at the latest round or not.
    fn note_outcome(&mut self, slot: Slot, is_settled: bool, round: &Round, basis: &Basis) {
        if matches!(round.source, Source::Past) {
            // The sites have shown that it had room then, and was calm. Every later tick follows.
            let was_calm = |watch: &Watch| {
                watch.judged == round.tick && watch.flaw.is_none() && watch.alert.is_calm() && !basis.is_void
            };
            if self.watches.get(slot).is_some_and(was_calm) && basis.may_start_wait {
                self.open.entry(slot).and_modify(|open| open.given_up = None);
            }
        } else if is_settled {
            self.open.remove(&slot);
        } else {
            self.leave_open(slot, round.has_other_sites);
        }
    }
}

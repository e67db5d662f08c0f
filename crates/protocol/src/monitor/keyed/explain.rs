//! Saying which sites made a group fire, from the sums that are at hand just after it has been cut.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_zones::Condition;

use super::has_records;
use super::query::Answers;
use super::streams::Streams;
use super::table::Table;
use crate::monitor::Scope;
use crate::monitor::evidence::Comparison;
use crate::monitor::prover::{Slot, Source};
use crate::monitor::stand_ins::Rows;
use crate::store::Blame;
use crate::{Cut, Decision, SiteId};

/// Comparing a group's sites takes a judgement for each. One cut gets this many, and further groups go without.
const COMPARED_SITES: usize = 25_600;

/// A group counts as this many sites at least, since its movers also take room in the store.
const SITES_MIN: usize = 25;

/// The cuts whose parts are at hand.
#[derive(Clone, Debug, Default)]
pub(super) struct Explainer {
    /// That of the last round, whose parts are the sites' statements.
    of_round: Option<Arc<Cut>>,
    of_query: Option<(Arc<Cut>, Answers)>,
}

fn cut_of(source: &Source) -> Option<Arc<Cut>> {
    if let Source::Cut(cut) = source { Some(cut.clone()) } else { None }
}

impl Explainer {
    pub fn note_round(&mut self, source: &Source) {
        self.of_round = cut_of(source);
    }

    pub fn note_answers(&mut self, answers: Answers, source: Option<&Source>) {
        self.of_query = source.and_then(cut_of).map(|cut| (cut, answers));
    }

    pub fn forget_answers(&mut self) {
        self.of_query = None;
    }

    pub fn explain(
        &self,
        decisions: Vec<(Slot, &mut Decision)>,
        condition: &Condition,
        streams: &Streams,
        scope: &Scope,
    ) -> Vec<(Slot, Vec<Blame>)> {
        let firing =
            decisions.into_iter().filter(|(_, decision)| decision.across && decision.value.is_some());
        let firing: Vec<_> = firing.take(COMPARED_SITES / SITES_MIN).collect();
        let is_on = |decision: &Decision, cut: &Arc<Cut>| Arc::ptr_eq(&decision.cut, cut);
        let pushed = firing
            .iter()
            .filter(|(_, decision)| self.of_round.as_ref().is_some_and(|cut| is_on(decision, cut)));
        let mut stated = stated_parts(pushed.map(|(slot, _)| *slot), condition.dims(), streams);
        let (mut compared, mut blames) = (0, Vec::new());
        for (slot, decision) in firing {
            let answered = || {
                self.of_query.as_ref().filter(|(cut, _)| is_on(decision, cut)).map(|(_, it)| it.parts(slot))
            };
            let Some((mut parts, value)) = stated.remove(&slot).or_else(answered).zip(decision.value) else {
                continue;
            };
            parts.retain(|(_, sums)| has_records(sums));
            let comparison = Comparison {
                condition,
                total: &decision.sums,
                value,
                rose: condition.limit.is_across(f64::INFINITY),
            };
            let by_site = parts.iter().map(|(site, sums)| (*site, &sums[..])).collect();
            let found = comparison.movers(&by_site, &BTreeMap::new(), scope);
            (decision.movers, decision.regions, decision.compares_sites) =
                (found.movers, found.regions, true);
            blames.push((slot, found.blames));
            compared += parts.len().max(SITES_MIN);
            if compared >= COMPARED_SITES {
                break;
            }
        }
        blames
    }

    /// One site's sums in a cut whose parts are at hand.
    pub fn part_of(&self, cut: &Arc<Cut>, site: SiteId, streams: &Streams, table: &Table) -> Rows {
        if let Some((_, answers)) = self.of_query.as_ref().filter(|(it, _)| Arc::ptr_eq(it, cut)) {
            return answers.part_of(site).map(|(slot, sums)| (table.id(slot), sums)).collect();
        }
        let rows = streams.statements_of(site).into_iter().flat_map(|it| it.rows(table.dims()));
        rows.map(|(slot, sums)| (table.id(slot), sums)).collect()
    }
}

/// The sums that each site states of some keys.
pub(super) fn stated_parts(
    slots: impl Iterator<Item = Slot>,
    dims: usize,
    streams: &Streams,
) -> BTreeMap<Slot, Vec<(SiteId, Vec<i128>)>> {
    let mut parts: BTreeMap<Slot, Vec<_>> = slots.map(|slot| (slot, Vec::new())).collect();
    if !parts.is_empty() {
        for (site, statements) in streams.statements() {
            for (slot, sums) in statements.rows(dims).filter(|(_, sums)| has_records(sums)) {
                parts.entry(slot).and_modify(|parts| parts.push((site, sums.to_vec())));
            }
        }
    }
    parts
}

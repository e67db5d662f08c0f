//! Saying which sites made a key fire, from the sums that are at hand just after it has been cut.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_zones::Condition;

use super::LedgerProver;
use super::findings::has_records;
use super::query::Answers;
use crate::message::ledger::{KeyId, Statement, Sums};
use crate::monitor::parts::evidence::{Comparison, SumsBySite};
use crate::monitor::scope::Scope;
use crate::monitor::statuses::prover::{Slot, Source};
use crate::{Cut, Decision, SiteId};

/// Comparing a key's sites takes a judgement for each. One cut gets this many, and further keys go without.
const COMPARED_SITES: usize = 25_600;

/// A key counts as this many sites at least, since its movers also take room in the store.
const SITES_MIN: usize = 25;

/// The cuts whose parts are at hand.
#[derive(Clone, Debug, Default)]
pub(super) struct AtHand {
    /// That of the round, whose parts are in the book, and the keys that it has listed.
    of_round: Option<(Arc<Cut>, Vec<Slot>)>,
    of_query: Option<(Arc<Cut>, Answers)>,
}

fn cut_of(source: &Source) -> Option<Arc<Cut>> {
    if let Source::Cut(cut) = source { Some(cut.clone()) } else { None }
}

impl AtHand {
    pub fn note_round(&mut self, source: &Source, slots: Vec<Slot>) {
        self.of_round = cut_of(source).map(|cut| (cut, slots));
    }

    pub fn forget_round(&mut self) {
        self.of_round = None;
    }

    pub fn note_answers(&mut self, answers: Answers, source: Option<&Source>) {
        self.of_query = source.and_then(cut_of).map(|cut| (cut, answers));
    }

    pub fn forget_answers(&mut self) {
        self.of_query = None;
    }

    fn has(&self, cut: &Arc<Cut>) -> bool {
        self.listed_on(cut).is_some() || self.answers_on(cut).is_some()
    }

    fn listed_on(&self, cut: &Arc<Cut>) -> Option<&[Slot]> {
        self.of_round.as_ref().filter(|(it, _)| Arc::ptr_eq(it, cut)).map(|(_, slots)| &slots[..])
    }

    fn answers_on(&self, cut: &Arc<Cut>) -> Option<&Answers> {
        self.of_query.as_ref().filter(|(it, _)| Arc::ptr_eq(it, cut)).map(|(_, answers)| answers)
    }
}

impl LedgerProver {
    /// The sums of each site of the round that pushes a key, if every site does.
    pub(super) fn pushed_parts(&self, id: KeyId) -> Option<Vec<(SiteId, Sums)>> {
        let bucket = self.hashing.bucket(id);
        if let Some(parts) = self.family.member.parts(bucket, id) {
            return Some(parts.collect());
        }
        let rows = self.book.cells(bucket).filter_map(|(site, statement)| match statement {
            Statement::Pushes(rows) if self.book.counts(site) => Some((site, rows.get(id, self.dims())?)),
            _ => None,
        });
        self.tally(bucket).is_exact().then(|| rows.collect())
    }

    pub(super) fn add_movers(&self, decisions: Vec<(Slot, &mut Decision)>, scope: &Scope) -> bool {
        let mut compared = 0;
        let mut across =
            decisions.into_iter().filter(|(_, it)| it.across && self.at_hand.has(&it.cut)).peekable();
        while compared < COMPARED_SITES && across.peek().is_some() {
            // So many have room, although each were at every site.
            let count = (COMPARED_SITES - compared).div_ceil(self.feeds.len().max(SITES_MIN));
            let some = Vec::from_iter(across.by_ref().take(count));
            let workers = self.crew.workers.for_statements(some.len() * self.feeds.len());
            let sites = workers.map(some, |(slot, it)| self.compare_sites(slot, it, scope));
            compared += sites.into_iter().flatten().map(|sites| sites.max(SITES_MIN)).sum::<usize>();
        }
        compared > 0
    }

    /// Gives a decision its movers, if its parts are at hand. Also gives how many sites have a part.
    fn compare_sites(&self, slot: Slot, decision: &mut Decision, scope: &Scope) -> Option<usize> {
        let (id, value) = (self.named.id(slot), decision.value?);
        let pushed = self.at_hand.listed_on(&decision.cut).and_then(|_| self.pushed_parts(id));
        let parts = pushed.or_else(|| Some(self.at_hand.answers_on(&decision.cut)?.parts(id).collect()))?;
        let parts = parts.iter().map(|(site, sums)| (*site, &sums[..]));
        let parts = SumsBySite::from_iter(parts.filter(|(_, sums)| has_records(sums)));
        let limit = decision.limit.map_or(self.rule.condition.limit, |own| own.limit);
        let condition = &Condition { limit, ..self.rule.condition.clone() };
        let rose = condition.limit.is_across(f64::INFINITY);
        let comparison = Comparison { condition, total: &decision.sums.clone(), value, rose };
        comparison.add_movers(decision, &parts, &BTreeMap::new(), scope);
        Some(parts.len())
    }

    /// One site's sums of a key, in a cut whose parts are at hand.
    pub(super) fn site_part(&self, cut: &Arc<Cut>, site: SiteId, id: KeyId) -> Option<Sums> {
        let answers = self.at_hand.answers_on(cut);
        let sums = || answers.map_or_else(|| self.row_at(site, id), |answers| answers.sums_at(site, id));
        self.at_hand.has(cut).then(|| sums().unwrap_or_else(|| Sums::from_elem(0, self.dims())))
    }
}

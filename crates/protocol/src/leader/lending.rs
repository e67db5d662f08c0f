//! Slow keyed rules are lent to another thread, a slice of their work at a time, so that no other rule waits for them.
//!
//! To a rule that is lent, the leader seems to take long steps. It is judged with the sites as they were when it left, and its
//! reports wait until it is back. Its statuses are served as that judgement left them, and no longer than the first of those
//! sites' leases. Whatever needs all monitors is done in the steps between two errands.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::errand::{Errand, Loan};
use super::overruns::Overruns;
use super::rules::{Monitored, RunningRule};
use super::{Leader, past, view};
use crate::message::ledger::{LedgerOrder, LedgerReport};
use crate::message::{Report, RuleIndex};
use crate::monitor::ledger::Backlog;
use crate::store::HighWaterMark;
use crate::{Now, SiteId, Tick, Work};

#[derive(Clone, Debug, Default)]
pub(super) struct Lending {
    /// Whether the caller has a thread for errands.
    pub is_wanted: bool,
    pub out: Option<Out>,
    /// The step that has just ended, if an errand may follow it.
    pub due: Option<Now>,
    /// Whether the last errand stopped at the end of a slice.
    pub has_work_left: bool,
    /// When the sites that these rules wait for are next to be looked at, on the steady clock.
    pub check_ms: u64,
    /// An order that an errand draws up leaves only at its end.
    pub overruns: Overruns,
    /// What each site was last told of these rules, without the bytes.
    sections: BTreeMap<SiteId, Vec<(RuleIndex, LedgerOrder)>>,
    /// The sites whose probes only repeated that.
    probed: BTreeSet<SiteId>,
}

/// The errand that is under way, and what the leader goes by meanwhile.
#[derive(Clone, Debug)]
pub(super) struct Out {
    loan: Loan,
    since_ms: u64,
    /// The reports that have come since.
    pub mail: Vec<Letter>,
    pub watermarks: BTreeMap<u64, Tick>,
    /// The bits of the rules. Their sites stay as crowded as they were.
    pub bits: u64,
    /// One for each stream with bytes to come. They keep their sites' places in the line, and take no room there.
    pub backlogs: Vec<Backlog>,
    /// Of the sites on probation, those that are [trusted](Leader::is_distrusted), and those that owe updates.
    pub trusted: BTreeSet<SiteId>,
    pub owing: BTreeSet<SiteId>,
    pub work: Work,
}

/// When a site's report came, and its sections for the rules that were lent.
type Letter = (Now, SiteId, Arc<Report>, Vec<(RuleIndex, LedgerReport)>);

impl Lending {
    /// Call it when the rules have got other places or streams.
    pub fn forget_sections(&mut self) {
        self.sections.clear();
    }
}

impl RunningRule {
    fn can_be_lent(&self) -> bool {
        self.is_apart
            || (self.rule.is_keyed()
                && !self.rule.is_distinct()
                && self.monitored.iter().all(|it| it.monitor().cadence().is_slow))
    }
}

impl Leader {
    pub fn lend_slow_rules(&mut self, is_wanted: bool) {
        self.lending.is_wanted = is_wanted;
    }

    /// Whether it has every rule's monitors at hand.
    pub(super) fn is_whole(&self) -> bool {
        self.lending.out.is_none()
    }

    pub fn lent_rules(&self) -> impl Iterator<Item = &str> {
        self.running.iter().filter(|it| it.monitored.is_empty()).map(|it| it.rule.name.as_str())
    }

    /// Call it at the end of each step.
    pub(super) fn plan_errand(&mut self, now: Now, liveness_check: bool) {
        let may_lend = self.lending.is_wanted && self.claimed && self.may_judge() && self.adviser.is_none();
        if !may_lend || !self.is_whole() {
            return;
        }
        let mut judged =
            Vec::from_iter(self.running.iter_mut().filter(|it| !it.is_apart && it.can_be_lent()));
        judged.iter_mut().for_each(|running| running.is_apart = true);
        self.lending.has_work_left |= !judged.is_empty();
        view::fix_views(now, judged, &self.scopes, &self.sites);
        if liveness_check {
            self.lending.check_ms = self.liveness_check_ms;
        }
        let is_due = liveness_check || self.lending.has_work_left;
        self.lending.due = (is_due && self.running.iter().any(|it| it.is_apart)).then_some(now);
    }

    /// The next errand, if the step that has just ended calls for one.
    pub fn lend(&mut self) -> Option<Errand> {
        let now = self.lending.due.take()?;
        for site in Vec::from_iter(self.sites.members().filter(|it| !self.lending.sections.contains_key(it)))
        {
            self.lose_an_order(site);
        }
        let suspects = Vec::from_iter(self.sites.members().filter(|it| self.sites.is_on_probation(now, *it)));
        let trusted = suspects.iter().copied().filter(|site| !self.is_distrusted(now, *site)).collect();
        let owing = suspects.into_iter().filter(|site| self.owes_updates(*site)).collect();

        let lend = |running: &mut RunningRule| {
            let mut stand_in = RunningRule::new(running.rule.clone(), Vec::new(), &[]);
            (stand_in.is_apart, stand_in.fixed_view) = (true, running.fixed_view.take());
            std::mem::replace(running, stand_in)
        };
        let mut rules = Vec::from_iter(self.running.iter_mut().filter(|it| it.is_apart).map(lend));
        let keyed = rules.iter_mut().flat_map(|it| &mut it.monitored).filter_map(Monitored::keyed_mut);
        let backlogs =
            keyed.flat_map(|it| it.monitor.backlogs()).filter(|it| self.sites.is_attending(it.site));
        let backlogs = backlogs.map(|it| Backlog { waiting: 0, on_its_way: 1, ..it }).collect();
        let watermarks = past::watermarks(super::deciding(&rules));
        let bits = rules.iter().fold(0, |bits, it| bits | HighWaterMark::bit_of(&it.rule));
        let work = super::progress::work_of(&rules);

        let loan = self.make_loan(now, rules);
        let (errand, since_ms, mail) = (loan.errand(), now.steady_ms, Vec::new());
        self.lending.out =
            Some(Out { loan, since_ms, mail, watermarks, bits, backlogs, trusted, owing, work });
        self.lending.has_work_left = false;
        Some(errand)
    }

    pub fn handle_errand(&mut self, now: Now, errand: &Errand) {
        if self.lending.out.as_ref().is_some_and(|out| out.loan.is_for(errand)) {
            self.take_back(now);
        }
    }

    /// Takes the rules back with what they have found, and gives them their reports. It waits for an errand that is under way.
    pub fn take_back(&mut self, now: Now) {
        let Some(Out { loan, since_ms, mail, .. }) = self.lending.out.take() else { return };
        let (rules, found) = loan.end();
        self.running.iter_mut().filter(|it| it.is_apart).zip(rules).for_each(|(place, rule)| *place = rule);
        let took_ms = now.steady_ms.saturating_sub(since_ms);
        self.lending.overruns.note(now, took_ms);
        self.line.allow_for_step(took_ms);
        self.liveness_check_ms = self.liveness_check_ms.min(self.lending.check_ms);
        self.lending.has_work_left = found.has_work_left;
        if found.has_newly_inherited {
            self.publisher.grant_soon();
        }
        self.take_outcomes(now, found.outcomes);
        self.note_decoded(now, found.decoded);
        for (came, site, report, mut sections) in mail {
            self.deliver(came, site, || report.clone(), &mut sections, |running| running.is_apart);
        }
        let apart = self.running.iter_mut().filter(|it| it.is_apart).flat_map(|it| &mut it.monitored);
        apart.filter_map(Monitored::keyed_mut).for_each(|it| it.monitor.excuse_unread(now));
    }

    /// Call it before changing the monitors. The next step then judges every rule itself, so that the change shows at once.
    pub(super) fn recall(&mut self, now: Now) {
        self.take_back(now);
        self.running.iter_mut().for_each(|running| running.is_apart = false);
        (self.lending.due, self.lending.has_work_left) = (None, false);
    }

    /// A site ends any stream that an order leaves out. So while rules are lent, it is told of them what it was last told, which
    /// is as if that order had come twice.
    pub(super) fn with_lent_sections(
        &mut self,
        site: SiteId,
        mut sections: Vec<(RuleIndex, LedgerOrder)>,
        is_probe: bool,
    ) -> Vec<(RuleIndex, LedgerOrder)> {
        if !self.is_whole() {
            self.lending.probed.extend(is_probe.then_some(site));
            sections.extend(self.lending.sections.get(&site).into_iter().flatten().cloned());
            sections.sort_by_key(|(index, _)| *index);
        } else if self.lending.is_wanted {
            let mut last = Vec::new();
            for (index, section) in sections.iter_mut().filter(|(it, _)| self.running[*it].can_be_lent()) {
                let bytes = std::mem::take(&mut section.chunk.bytes);
                let mut repeat = section.clone();
                (repeat.chunk.offset, repeat.chunk.resend) =
                    (repeat.chunk.offset + bytes.len() as u64, false);
                section.chunk.bytes = bytes;
                last.push((*index, repeat));
            }
            self.lending.sections.insert(site, last);
        }
        sections
    }

    /// The sites that were probed while rules were lent, and that may lack what those have to say.
    pub(super) fn take_probed_in_vain(&mut self) -> Vec<SiteId> {
        let probed = if self.is_whole() { std::mem::take(&mut self.lending.probed) } else { BTreeSet::new() };
        let lacks_updates = |site: &SiteId| {
            let mut keyed = self.monitored_at(*site).filter_map(Monitored::keyed);
            keyed.any(|it| it.monitor.cadence().is_slow && it.monitor.lacks_updates(*site))
        };
        probed.into_iter().filter(lacks_updates).collect()
    }
}

//! Changes of rules, rows and fleet, made one at a time and asked for again until the store holds them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use safezone_protocol::store::{Maintenance, OpenIncidents, Stored};
use safezone_protocol::{SiteId, Term};
use safezone_simnet::Node;

use super::agenda::Detail;
use super::plan::id_of;
use super::rows::{self, Cells};
use super::world::{Event, World};
use crate::promises::{self, Applied, FaultKind};

/// How long sites get to hear of new rules and fill their windows, on top of the 3 s.
const FILL_MS: u64 = 1000;

#[derive(Clone, Debug)]
pub enum Edit {
    /// Applies the first of the run's configurations that is not yet in the record.
    ApplyRules,
    Row(String, Cells),
    Relabel(usize, BTreeMap<String, String>),
    /// Adds a site that is new, or was retired.
    Add(usize),
    Retire(usize),
    /// Gives a site leave to be away until this instant.
    Excuse(usize, u64),
}

#[derive(Default)]
pub struct Operator {
    /// Each with when it was wanted.
    edits: VecDeque<(Edit, u64)>,
    /// The term whose leader has taken the first edit.
    asked_in: Option<Term>,
    pub added: usize,
}

impl Operator {
    pub fn is_idle(&self) -> bool {
        self.edits.is_empty()
    }
}

impl World<'_> {
    pub fn begin_edit(&mut self, edit: Edit) {
        if self.operator.is_idle() {
            self.outside.agenda.after(0..=0, Event::Operator);
        }
        self.operator.edits.push_back((edit, self.outside.agenda.now_ms));
    }

    pub fn handle_operator(&mut self) {
        let Some((edit, asked_ms)) = self.operator.edits.front().cloned() else { return };
        let stored = self.outside.store.head().stored.clone();
        let member = |site| id_of(&stored.fleet, site).map(|id| &stored.fleet.sites[id.index()]);
        let is_done = match edit {
            Edit::ApplyRules => {
                self.outside.record.configs.last().is_some_and(|last| stored.rules.version > last.version)
            }
            Edit::Row(ref key, ref cells) => rows::has_row(&stored.tables, key, cells),
            Edit::Relabel(site, ref labels) => member(site).is_some_and(|it| it.labels == *labels),
            Edit::Add(site) => member(site).is_some_and(|it| !it.retired),
            Edit::Retire(site) => member(site).is_some_and(|it| it.retired),
            Edit::Excuse(site, until_ms) => member(site)
                .and_then(|it| it.maintenance.as_ref())
                .is_some_and(|it| it.until_unix_ms == until_ms),
        };
        if is_done {
            self.finish_edit(edit, asked_ms, &stored);
        } else if self.operator.asked_in != Some(stored.term) && self.ask(edit, &stored).is_some() {
            self.operator.asked_in = Some(stored.term);
        }
        if !self.operator.is_idle() {
            self.outside.agenda.after(20..=50, Event::Operator);
        }
    }

    fn ask(&mut self, edit: Edit, stored: &Stored) -> Option<()> {
        let index = usize::from(stored.leader?.0);
        let replica = &mut self.replicas[index];
        let now = replica.clock.read(&self.outside.agenda);
        let process =
            replica.process.as_mut().filter(|_| !self.paused.contains_key(&Node::Coordinator(index)))?;
        let mut fleet = (*stored.fleet).clone();
        fleet.version += 1;
        let place = |site| id_of(&stored.fleet, site).map(SiteId::index);
        match edit {
            Edit::ApplyRules => {
                let rules = self.outside.configs.0[self.outside.record.configs.len()].clone();
                return process.machine.apply_rules(now, rules, OpenIncidents::End).ok().map(drop);
            }
            Edit::Row(key, cells) => {
                return process.machine.apply_tables(rows::with_rows(&stored.tables, [(&key, &cells)])).ok();
            }
            Edit::Relabel(site, labels) => fleet.sites[place(site)?].labels = labels,
            Edit::Add(site) => {
                let mut member = self.outside.plan.member(site);
                place(site).inspect(|old| member.labels = fleet.sites[*old].labels.clone());
                fleet.sites.push(member);
            }
            Edit::Retire(site) => fleet.sites[place(site)?].retired = true,
            Edit::Excuse(site, until_unix_ms) => {
                fleet.sites[place(site)?].maintenance =
                    Some(Maintenance { until_unix_ms, reason: String::new() });
            }
        }
        process.machine.apply_fleet(Arc::new(fleet), OpenIncidents::End).ok()
    }

    fn finish_edit(&mut self, edit: Edit, asked_ms: u64, stored: &Stored) {
        (self.operator.asked_in, _) = (None, self.operator.edits.pop_front());
        let now_ms = self.outside.agenda.now_ms;
        match edit {
            Edit::ApplyRules => {
                let (configs, index) = (&self.outside.configs.0, self.outside.record.configs.len());
                for difference in configs[index - 1].diff(&configs[index]) {
                    self.outside.agenda.tell(Detail::Story, "operator", format_args!("{difference}"));
                }
                let applied =
                    Applied { version: stored.rules.version, asked_ms, settled_ms: now_ms + FILL_MS };
                self.outside.record.configs.push(applied);
                self.healed_ms = self.healed_ms.max(applied.settled_ms);
            }
            Edit::Row(key, cells) => {
                self.outside.agenda.tell(
                    Detail::Story,
                    "operator",
                    format_args!("{key} has the row {cells:?}"),
                );
                for ledger in self.outside.offered.iter_mut().chain([&mut self.outside.record.ledger]) {
                    ledger.edit_row(rows::for_oracle(&key, &cells, asked_ms..now_ms + 1));
                }
                self.healed_ms = self.healed_ms.max(now_ms);
            }
            Edit::Relabel(site, labels) => {
                self.outside.record.relabels.push(promises::Relabel {
                    site,
                    labels,
                    asked_ms,
                    stored_ms: now_ms,
                });
                self.healed_ms = self.healed_ms.max(now_ms);
            }
            Edit::Add(site) => {
                let mut faults = self.outside.record.faults.iter_mut();
                faults
                    .find(|fault| fault.kind == FaultKind::NotInFleet(site) && fault.until_ms == u64::MAX)
                    .into_iter()
                    .for_each(|fault| fault.until_ms = asked_ms.max(fault.from_ms));
                self.note_fault(asked_ms..now_ms, FaultKind::Moving(site));
            }
            Edit::Excuse(site, until_ms) => {
                let leave = promises::Maintenance { site, asked_ms, stored_ms: now_ms, until_ms };
                self.outside.record.maintenance.push(leave);
            }
            Edit::Retire(site) => {
                self.note_fault(asked_ms..now_ms, FaultKind::Moving(site));
                self.note_fault(now_ms..u64::MAX, FaultKind::NotInFleet(site));
            }
        }
    }
}

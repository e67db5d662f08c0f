//! Carrying the hashes of distinct rules in orders and reports.

use std::collections::BTreeMap;

use super::Leader;
use super::rules::{Plain, RunningRule};
use crate::message::distinct::HashOrder;
use crate::message::{Report, RuleIndex};
use crate::monitor::distinct::Unions;
use crate::monitor::ledger::{Allowance, Backlog, Posting, Route};
use crate::{Now, SiteId};

impl Leader {
    /// A section names its stream and its offsets itself, so it can be taken from any report.
    pub(super) fn take_hashes(&mut self, now: Now, site: SiteId, report: &mut Report) {
        let mut sections = std::mem::take(&mut report.hashes);
        if !sections.is_empty() && self.sites.has_sent_too_much(now, site) {
            sections.iter_mut().for_each(|(_, section)| section.chunk.drop_bytes());
        }
        for (index, running) in distinct(&mut self.running) {
            let section = sections.iter().find(|(rule, _)| *rule == index).map(|(_, section)| section);
            let unions =
                running.monitored_at(site, &self.scopes).and_then(|it| it.monitor_mut().unions_mut());
            unions.into_iter().for_each(|unions| {
                unions.receive(now, site, (report, section), |bytes| self.line.afford_copy(now, bytes, true))
            });
        }
    }

    /// The streams of hashes that have bytes to come, each with its monitor's place among those of distinct rules.
    pub(super) fn hash_backlogs(&mut self, now: Now) -> (Vec<Backlog>, Vec<usize>) {
        let (mut backlogs, mut owners) = (Vec::new(), Vec::new());
        for (nth, unions) in all_unions(&mut self.running).enumerate() {
            self.line.note_delivered(now, unions.take_delivered());
            backlogs.extend(unions.backlogs(now).into_iter().filter(|it| self.sites.is_attending(it.site)));
            owners.resize(backlogs.len(), nth);
        }
        (backlogs, owners)
    }

    /// Gives those streams the room that the line has for each. Returns the sites that are owed an order for the sake of hashes.
    pub(super) fn post_hashes(
        &mut self,
        now: Now,
        (backlogs, owners): (Vec<Backlog>, Vec<usize>),
        grants: Vec<u64>,
    ) -> Vec<BTreeMap<SiteId, Posting>> {
        let mut all = Vec::from_iter(all_unions(&mut self.running));
        for ((backlog, owner), bytes) in
            backlogs.iter().zip(owners).zip(grants).filter(|(_, bytes)| *bytes > 0)
        {
            all[owner].widen(now, backlog.site, bytes);
        }
        all.into_iter().map(Unions::take_postings).collect()
    }

    /// `repeats` says that the last order may have been lost.
    pub(super) fn hash_orders(
        &mut self,
        site: SiteId,
        route: Route,
        repeats: bool,
        allowance: Allowance,
    ) -> Vec<(RuleIndex, HashOrder)> {
        let section = |(index, running): (RuleIndex, &mut RunningRule)| {
            let unions = running.monitored_at(site, &self.scopes)?.monitor_mut().unions_mut()?;
            Some((index, unions.order_for(site, route, repeats, allowance)?))
        };
        distinct(&mut self.running).filter_map(section).collect()
    }
}

fn all_unions(running: &mut [RunningRule]) -> impl Iterator<Item = &mut Unions> {
    let monitored = distinct(running).flat_map(|(_, running)| &mut running.monitored);
    monitored.filter_map(|it| it.monitor_mut().unions_mut())
}

fn distinct(running: &mut [RunningRule]) -> impl Iterator<Item = (RuleIndex, &mut RunningRule)> {
    running.iter_mut().enumerate().filter(|(_, running)| running.rule.is_distinct())
}

impl Plain {
    /// The value at its last cut, and that over each site's newest sums. For a distinct rule, the prover has only the totals
    /// of the sites' counts, so the second takes the sites to share as large a part of their values as they did at that cut.
    pub(super) fn values(&self) -> (Option<f64>, Option<f64>) {
        let (cut, estimate) = (self.monitor.cut(), self.tuner.estimate());
        let (total, rule) = (cut.and_then(|cut| cut.value), self.monitor.rule());
        if !rule.is_distinct() {
            return (total, estimate);
        }
        let judged = self.monitor.last_cuts(0).next();
        let value = judged.as_ref().and_then(|(.., sums, _)| rule.condition.judge(sums).value());
        let part = value.zip(total).map_or(1.0, |(value, total)| (value / total).min(1.0));
        let is_judged = judged.map(|(_, _, judged, ..)| judged.tick) == cut.map(|cut| cut.tick);
        (value.filter(|_| is_judged), estimate.map(|total| total * part))
    }
}

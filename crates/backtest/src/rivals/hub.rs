//! What every rival's coordinator does: keep leases, take cuts, and publish statuses.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rayon::prelude::*;
use safezone_protocol::coordinator::STEP_MS;
use safezone_protocol::{CoordinatorId, Now, SiteId, TICK_MS, Tick};
use safezone_rules::RuleSet;

use super::alerts::Alerts;
use super::reference::{Reference, Zones};
use super::tables::Tables;
use super::wire::{Codec, Down, Layout, Message, Up};
use super::{Method, Next, least_push_ticks, push_ticks};
use crate::Change;
use crate::fleet::shard_sites;
use crate::machine::{COMMIT_MS, Hub, HubOutput};

const CUT_DEADLINE_MS: u64 = 1_400;
/// A lease is ended this early, so that UNCERTAIN is published by the time it really ends.
const LEASE_GUARD_MS: u64 = 100;

struct Link {
    sending: Codec,
    receiving: Codec,
    stamp: u8,
    /// The messages that have come since the last step, each after its place among those of all links.
    unread: Vec<(u64, Vec<u8>)>,
}

struct Cut {
    tick: Tick,
    deadline_ms: u64,
    asked: bool,
    awaited: BTreeSet<SiteId>,
    answers: BTreeMap<SiteId, Vec<i128>>,
}

pub(super) struct RivalHub<M> {
    rules: Arc<RuleSet>,
    layout: Arc<Layout>,
    links: Vec<Option<Link>>,
    /// How many messages have come since the last step.
    unread: u64,
    /// When each lease began; `None` for a missing site.
    heard_ms: Vec<Option<u64>>,
    /// No lease ends before this.
    next_expiry_ms: u64,
    cut: Option<Cut>,
    last_cut: Tick,
    resync: bool,
    watch: Option<(Reference, M)>,
    push_ticks: u64,
    /// One of each for each rule.
    alerts: Vec<Alerts>,
    tables: Vec<Tables>,
    epoch: u64,
    outputs: VecDeque<HubOutput>,
}

impl<M: Method> RivalHub<M> {
    pub fn new(now: Now, rules: Arc<RuleSet>, layout: Arc<Layout>, sites: usize) -> Self {
        Self {
            layout,
            links: (0..sites).map(|_| None).collect(),
            unread: 0,
            heard_ms: vec![Some(now.steady_ms); sites],
            next_expiry_ms: 0,
            cut: None,
            last_cut: now.tick() - 1,
            resync: false,
            watch: None,
            push_ticks: least_push_ticks(&rules),
            alerts: rules.rules().iter().map(Alerts::new).collect(),
            tables: rules.rules().iter().map(|_| Tables::default()).collect(),
            epoch: 0,
            outputs: VecDeque::new(),
            rules,
        }
    }

    fn sites(&self) -> impl Iterator<Item = SiteId> + use<M> {
        (0..).take(self.links.len()).map(SiteId)
    }

    fn send(&mut self, site: SiteId, tick: Tick, body: Down) {
        if let Some(link) = &mut self.links[site.0 as usize] {
            link.stamp = link.stamp.wrapping_add(1);
            let bytes = link.sending.encode(Message { tick, stamp: link.stamp, body });
            self.outputs.push_back(HubOutput::Send(CoordinatorId(0), site, bytes));
        }
    }

    /// Decodes the links side by side, and takes their messages in the order in which they came.
    fn read_messages(&mut self) {
        if std::mem::take(&mut self.unread) == 0 {
            return;
        }
        let links =
            (0..).map(SiteId).zip(&mut self.links).filter_map(|(site, link)| Some((site, link.as_mut()?)));
        let links = Vec::from_iter(links.filter(|(_, link)| !link.unread.is_empty()));
        let links = links.into_par_iter().with_min_len(shard_sites(&self.rules));
        let mut messages: Vec<_> = links
            .flat_map_iter(|(site, Link { unread, receiving, .. })| {
                unread.drain(..).map(move |(place, bytes)| (place, site, receiving.decode(&bytes)))
            })
            .collect();
        messages.sort_by_key(|(place, ..)| *place);
        messages.into_iter().for_each(|(_, site, message)| self.handle_message(site, message));
    }

    fn handle_message(&mut self, from: SiteId, Message { tick, stamp, body }: Message<Up>) {
        let is_current = self.links[from.0 as usize].as_ref().is_some_and(|link| link.stamp == stamp);
        let body = match body {
            Up::Tables(sums, updates) => {
                updates.into_iter().for_each(|update| self.tables[update.rule].apply(from.0, update));
                Up::Sums(sums)
            }
            other => other,
        };
        match (body, &mut self.cut, &mut self.watch) {
            (Up::Sums(sums), Some(cut), _) if cut.tick == tick && cut.awaited.contains(&from) => {
                cut.awaited.remove(&from);
                cut.answers.insert(from, sums);
            }
            (report, _, Some((_, method))) if is_current => method.handle(from, tick, report),
            _ => {}
        }
    }

    fn end_leases(&mut self, now: Now) {
        if now.steady_ms < self.next_expiry_ms {
            return;
        }
        let lease_ms = self.rules.lease_ms() - LEASE_GUARD_MS.min(self.rules.lease_ms());
        let leases = self.heard_ms.iter_mut();
        if leases.filter_map(|heard_ms| heard_ms.take_if(|ms| *ms + lease_ms <= now.steady_ms)).count() > 0 {
            let rules = self.alerts.iter_mut().zip(&self.tables);
            let changes = rules.flat_map(|(alerts, tables)| alerts.doubt(&tables.keys)).collect();
            self.publish(now, changes);
            self.resync = M::uses_zones(&self.rules);
        }
        self.next_expiry_ms = self.heard_ms.iter().flatten().min().unwrap_or(&now.steady_ms) + lease_ms;
    }

    fn open_cut(&mut self, now: Now, asked: bool) {
        let tick = now.tick() - 1;
        let expected =
            |site: &SiteId| self.links[site.0 as usize].is_some() || self.heard_ms[site.0 as usize].is_some();
        // A cut is closed before the next sums arrive, as the tables hold only each site's latest.
        let deadline_ms = now.steady_ms + CUT_DEADLINE_MS.min((self.push_ticks - 1) * TICK_MS);
        let awaited = self.sites().filter(expected).collect();
        self.cut = Some(Cut { tick, deadline_ms, asked, awaited, answers: BTreeMap::new() });
        (self.last_cut, self.resync, self.watch) = (tick, false, None);
        if asked {
            self.sites().for_each(|site| self.send(site, tick, Down::Collect));
        }
    }

    fn close_cut(&mut self, now: Now, cut: Cut) {
        cut.awaited.iter().for_each(|site| self.heard_ms[site.0 as usize] = None);
        let left_out: Vec<_> =
            self.sites().filter(|site| !cut.answers.contains_key(site)).map(|site| site.0).collect();
        let rules = self.rules.clone();
        let mut total = vec![0; rules.rules().last().map_or(0, |rule| rule.range.end)];
        for sums in cut.answers.values() {
            total.iter_mut().zip(sums).for_each(|(total, sum)| *total += sum);
        }
        for (index, rule) in rules.rules().iter().enumerate() {
            let (alerts, tables, at) =
                (&mut self.alerts[index], &self.tables[index], (cut.tick, &left_out[..]));
            let changes = if !rule.is_keyed() {
                alerts.judge(at, &total[rule.range.clone()]).into_iter().collect()
            } else if cut.tick.0.is_multiple_of(push_ticks(rule, rules.lease_ms())) {
                alerts.judge_groups(at, &tables.keys, &tables.total(&left_out))
            } else {
                continue;
            };
            self.publish(now, changes);
        }
        let suits_zones = M::uses_zones(&rules) && self.alerts.iter().all(Alerts::suits_a_zone);
        if let Some(zones) = suits_zones.then(|| Zones::around(&rules, &total)).flatten() {
            let reference = Reference::new(zones, cut.answers);
            for (&site, part) in &reference.parts {
                self.send(
                    site,
                    cut.tick,
                    Down::Reference(total.clone(), part.shares.clone(), reference.parts.len()),
                );
            }
            self.watch = Some((reference, M::default()));
        } else if cut.asked {
            // The order to push must arrive before the first tick that it is for.
            self.last_cut = now.tick() + 2;
            cut.answers.keys().for_each(|&site| self.send(site, cut.tick, Down::Push));
        }
    }

    fn publish(&mut self, now: Now, changes: Vec<Change>) {
        for change in changes {
            self.epoch += 1;
            let change = Change { epoch: self.epoch, at_ms: now.unix_ms + COMMIT_MS, ..change };
            self.outputs.push_back(HubOutput::Publish(change));
        }
    }
}

impl<M: Method> Hub for RivalHub<M> {
    fn coordinators(&self) -> u8 {
        1
    }

    fn handle_link(&mut self, _: Now, _: CoordinatorId, site: SiteId, up: bool) {
        self.read_messages();
        let codec = || Codec::new(&self.layout);
        let link = || Link { sending: codec(), receiving: codec(), stamp: 0, unread: Vec::new() };
        self.links[site.0 as usize] = up.then(link);
        self.tables.iter_mut().for_each(|tables| tables.forget(site.0));
        self.resync |= up && M::uses_zones(&self.rules);
    }

    fn handle_bytes(&mut self, now: Now, _: CoordinatorId, from: SiteId, bytes: &[u8]) {
        let Some(link) = &mut self.links[from.0 as usize] else { return };
        link.unread.push((self.unread, bytes.to_vec()));
        (self.unread, self.heard_ms[from.0 as usize]) = (self.unread + 1, Some(now.steady_ms));
    }

    fn advance(&mut self, now: Now) {
        if !now.steady_ms.is_multiple_of(STEP_MS) {
            return;
        }
        self.read_messages();
        self.end_leases(now);
        if let Some(cut) = self.cut.take_if(|cut| cut.awaited.is_empty() || now.steady_ms >= cut.deadline_ms)
        {
            self.close_cut(now, cut);
        }
        if let Some((reference, method)) = &mut self.watch {
            let mut orders = Vec::new();
            self.resync |= method.step(now, reference, &mut orders) == Next::Resync;
            orders.into_iter().for_each(|(site, tick, order)| self.send(site, tick, order));
        }
        let sealed = now.tick() - 1;
        let is_pushed =
            self.watch.is_none() && sealed > self.last_cut && sealed.0.is_multiple_of(self.push_ticks);
        if self.cut.is_none() && (self.resync || is_pushed) {
            self.open_cut(now, self.resync);
        }
    }

    fn poll_output(&mut self) -> Option<HubOutput> {
        self.outputs.pop_front()
    }
}

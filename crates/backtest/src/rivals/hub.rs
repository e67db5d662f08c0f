//! What every rival's coordinator does: keep leases, take cuts, and publish statuses.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use safezone_protocol::coordinator::STEP_MS;
use safezone_protocol::{CoordinatorId, Now, SiteId, Tick};
use safezone_rules::RuleSet;
use safezone_zones::Finding;

use super::reference::{Reference, Zones};
use super::wire::{Codec, Down, Layout, Message, Up};
use super::{Method, Next, PACE_TICKS};
use crate::machine::{COMMIT_MS, Hub, HubOutput};
use crate::{Change, State};

const CUT_DEADLINE_MS: u64 = 1_400;
/// A lease is ended this early, so that UNCERTAIN is published by the time it really ends.
const LEASE_GUARD_MS: u64 = 100;

struct Link {
    sending: Codec,
    receiving: Codec,
    stamp: u8,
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
    /// When each lease began; `None` for a missing site.
    heard_ms: Vec<Option<u64>>,
    /// No lease ends before this.
    next_expiry_ms: u64,
    cut: Option<Cut>,
    last_cut: Tick,
    resync: bool,
    watch: Option<(Reference, M)>,
    /// For each rule, the last status and its finding.
    told: Vec<Option<(State, Option<bool>)>>,
    epoch: u64,
    outputs: VecDeque<HubOutput>,
}

impl<M: Method> RivalHub<M> {
    pub fn new(now: Now, rules: Arc<RuleSet>, layout: Arc<Layout>, sites: usize) -> Self {
        Self {
            layout,
            links: (0..sites).map(|_| None).collect(),
            heard_ms: vec![Some(now.steady_ms); sites],
            next_expiry_ms: 0,
            cut: None,
            last_cut: now.tick() - 1,
            resync: false,
            watch: None,
            told: vec![None; rules.rules().len()],
            epoch: 0,
            outputs: VecDeque::new(),
            rules,
        }
    }

    fn sites(&self) -> impl Iterator<Item = SiteId> + use<M> {
        (0..self.links.len() as u32).map(SiteId)
    }

    fn send(&mut self, site: SiteId, tick: Tick, body: Down) {
        if let Some(link) = &mut self.links[site.0 as usize] {
            link.stamp = link.stamp.wrapping_add(1);
            let bytes = link.sending.encode(Message { tick, stamp: link.stamp, body });
            self.outputs.push_back(HubOutput::Send(CoordinatorId(0), site, bytes));
        }
    }

    fn end_leases(&mut self, now: Now) {
        if now.steady_ms < self.next_expiry_ms {
            return;
        }
        let lease_ms = self.rules.lease_ms() - LEASE_GUARD_MS.min(self.rules.lease_ms());
        let leases = self.heard_ms.iter_mut();
        if leases.filter_map(|heard_ms| heard_ms.take_if(|ms| *ms + lease_ms <= now.steady_ms)).count() > 0 {
            (0..self.told.len()).for_each(|rule| self.tell(now, rule, None, &[]));
            self.resync = M::USES_ZONES;
        }
        self.next_expiry_ms = self.heard_ms.iter().flatten().min().unwrap_or(&now.steady_ms) + lease_ms;
    }

    fn open_cut(&mut self, now: Now, asked: bool) {
        let tick = now.tick() - 1;
        let expected =
            |site: &SiteId| self.links[site.0 as usize].is_some() || self.heard_ms[site.0 as usize].is_some();
        let (awaited, deadline_ms) =
            (self.sites().filter(expected).collect(), now.steady_ms + CUT_DEADLINE_MS);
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
            let finding = match rule.condition.judge(&total[rule.range.clone()]) {
                Finding::Safe(value) => Some((cut.tick, value, false)),
                Finding::Across(value) => Some((cut.tick, value, true)),
                Finding::Undefined(_) => None,
            };
            self.tell(now, index, finding, &left_out);
        }
        if let Some(zones) = M::USES_ZONES.then(|| Zones::around(&rules, &total)).flatten() {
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
            // The order to turn paced must arrive before the first tick that it is for.
            self.last_cut = now.tick() + 2;
            cut.answers.keys().for_each(|&site| self.send(site, cut.tick, Down::Pace));
        }
    }

    /// Publishes a finding, given as its tick, its value and whether that is across, if it is news.
    fn tell(&mut self, now: Now, rule: usize, finding: Option<(Tick, f64, bool)>, left_out: &[u32]) {
        let across = finding.map(|(_, _, across)| across);
        let status = match across {
            Some(true) if left_out.is_empty() => State::Firing,
            Some(false) if left_out.is_empty() => State::Safe,
            _ => State::Uncertain,
        };
        if self.told[rule].replace((status, across)) == Some((status, across)) {
            return;
        }
        self.epoch += 1;
        self.outputs.push_back(HubOutput::Publish(Change {
            epoch: self.epoch,
            status,
            at_ms: now.unix_ms + COMMIT_MS,
            cut_tick: finding.map(|(tick, ..)| tick.0),
            rule: self.rules.rules()[rule].name.clone(),
            value: finding.map(|(_, value, _)| value),
            across,
            left_out: left_out.to_vec(),
        }));
    }
}

impl<M: Method> Hub for RivalHub<M> {
    fn coordinators(&self) -> u8 {
        1
    }

    fn handle_link(&mut self, _: Now, _: CoordinatorId, site: SiteId, up: bool) {
        let link =
            || Link { sending: Codec::new(&self.layout), receiving: Codec::new(&self.layout), stamp: 0 };
        self.links[site.0 as usize] = up.then(link);
        self.resync |= up && M::USES_ZONES;
    }

    fn handle_bytes(&mut self, now: Now, _: CoordinatorId, from: SiteId, bytes: &[u8]) {
        let Some(link) = &mut self.links[from.0 as usize] else { return };
        let Message { tick, stamp, body } = link.receiving.decode(bytes);
        self.heard_ms[from.0 as usize] = Some(now.steady_ms);
        match (body, &mut self.cut, &mut self.watch) {
            (Up::Sums(sums, _), Some(cut), _) if cut.tick == tick && cut.awaited.contains(&from) => {
                cut.awaited.remove(&from);
                cut.answers.insert(from, sums);
            }
            (report, _, Some((_, method))) if stamp == link.stamp => method.handle(from, tick, report),
            _ => {}
        }
    }

    fn advance(&mut self, now: Now) {
        if !now.steady_ms.is_multiple_of(STEP_MS) {
            return;
        }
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
        let paced = self.watch.is_none() && sealed > self.last_cut && sealed.0.is_multiple_of(PACE_TICKS);
        if self.cut.is_none() && (self.resync || paced) {
            self.open_cut(now, self.resync);
        }
    }

    fn poll_output(&mut self) -> Option<HubOutput> {
        self.outputs.pop_front()
    }
}

//! What every rival's site does: keep recent ticks, answer cuts, and send heartbeats.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use safezone_protocol::{CoordinatorId, Now, SealedTick, Tick};
use safezone_rules::RuleSet;

use super::reference::{Holding, Part, Zones};
use super::tables::Sender;
use super::wire::{Codec, Down, Layout, Message, Up};
use super::{Check, Method, least_push_ticks, push_ticks};
use crate::machine::Edge;

const HISTORY_TICKS: usize = 40;
/// A heartbeat leaves this long before the lease would end.
const HEARTBEAT_LEAD_MS: u64 = 1_000;

pub(super) struct RivalEdge<M: Method> {
    rules: Arc<RuleSet>,
    layout: Arc<Layout>,
    /// The codecs for sending and for receiving, while the link is up.
    link: Option<(Codec, Codec)>,
    stamp: u8,
    history: VecDeque<(Tick, Vec<i128>)>,
    is_pushing: bool,
    push_ticks: u64,
    /// By rule.
    tables: BTreeMap<usize, Sender>,
    watch: Option<(Holding, M::Check)>,
    checked_through: Tick,
    last_sent_ms: u64,
    outbox: VecDeque<Vec<u8>>,
}

impl<M: Method> RivalEdge<M> {
    pub fn new(rules: Arc<RuleSet>, layout: Arc<Layout>) -> Self {
        Self {
            push_ticks: least_push_ticks(&rules),
            tables: BTreeMap::new(),
            rules,
            layout,
            link: None,
            stamp: 0,
            history: VecDeque::with_capacity(HISTORY_TICKS),
            is_pushing: false,
            watch: None,
            checked_through: Tick(0),
            last_sent_ms: 0,
            outbox: VecDeque::new(),
        }
    }

    fn send(&mut self, now: Now, tick: Tick, body: Up) {
        if let Some((codec, _)) = &mut self.link {
            self.last_sent_ms = now.steady_ms;
            self.outbox.push_back(codec.encode(Message { tick, stamp: self.stamp, body }));
        }
    }

    fn push(&mut self, now: Now, sealed: &SealedTick) {
        let mut updates = Vec::new();
        for (index, table) in &sealed.groups {
            let rule = &self.rules.rules()[*index];
            if sealed.tick.0.is_multiple_of(push_ticks(rule, self.rules.lease_ms())) {
                updates.push(self.tables.entry(*index).or_default().update(
                    *index,
                    rule.windows.len(),
                    table,
                ));
            }
        }
        let sums = sealed.sums.clone();
        let body = if updates.is_empty() { Up::Sums(sums) } else { Up::Tables(sums, updates) };
        self.send(now, sealed.tick, body);
    }

    fn obey(&mut self, order: Down, sums: Vec<i128>) -> Option<Up> {
        match order {
            Down::Collect => {
                self.watch = None;
                return Some(Up::Sums(sums));
            }
            Down::Push => self.is_pushing = true,
            Down::Reference(reference, shares, sites) => {
                let zones =
                    Zones::around(&self.rules, &reference).expect("the coordinator found a zone there");
                let holding = Holding { zones, part: Part { shares, base: sums }, sites };
                let check = M::Check::begin(&holding);
                (self.watch, self.is_pushing) = (Some((holding, check)), false);
            }
            order => {
                return self.watch.as_mut().and_then(|(holding, check)| check.obey(holding, order, &sums));
            }
        }
        None
    }

    fn check(&mut self, now: Now) {
        for index in
            self.history.partition_point(|(tick, _)| *tick <= self.checked_through)..self.history.len()
        {
            let (tick, sums) = &self.history[index];
            self.checked_through = *tick;
            if let Some(report) = self.watch.as_mut().and_then(|(holding, check)| check.check(holding, sums))
            {
                self.send(now, self.checked_through, report);
            }
        }
    }
}

impl<M: Method> Edge for RivalEdge<M> {
    fn handle_sealed(&mut self, now: Now, sealed: &SealedTick) {
        let oldest = (self.history.len() == HISTORY_TICKS).then(|| self.history.pop_front()).flatten();
        let (_, mut sums) = oldest.unwrap_or_default();
        sums.clone_from(&sealed.sums);
        self.history.push_back((sealed.tick, sums));
        if self.is_pushing && self.link.is_some() && sealed.tick.0.is_multiple_of(self.push_ticks) {
            self.push(now, sealed);
        }
        self.check(now);
        let lease_ms = self.rules.lease_ms();
        let due = now.steady_ms >= self.last_sent_ms + lease_ms - HEARTBEAT_LEAD_MS.min(lease_ms / 2);
        if due && !self.is_pushing {
            self.send(now, sealed.tick, Up::Heartbeat);
        }
    }

    fn handle_link(&mut self, now: Now, _: CoordinatorId, up: bool) {
        self.link = up.then(|| (Codec::new(&self.layout), Codec::new(&self.layout)));
        self.tables.clear();
        (self.stamp, self.watch, self.last_sent_ms) = (0, None, now.steady_ms);
        self.is_pushing = !M::uses_zones(&self.rules);
    }

    fn handle_bytes(&mut self, now: Now, _: CoordinatorId, bytes: &[u8]) {
        let Some((_, codec)) = &mut self.link else { return };
        let Message { tick, stamp, body } = codec.decode(bytes);
        self.stamp = stamp;
        let Some((_, sums)) = self.history.iter().find(|(sealed, _)| *sealed == tick) else { return };
        if let Some(report) = self.obey(body, sums.clone()) {
            self.send(now, tick, report);
        }
        self.checked_through = tick;
        self.check(now);
    }

    fn poll_send(&mut self) -> Option<(CoordinatorId, Vec<u8>)> {
        self.outbox.pop_front().map(|bytes| (CoordinatorId(0), bytes))
    }
}

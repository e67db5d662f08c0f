//! A site's side of keyed rules: a stream of statements for each rule. docs/internals/ledger.md explains them.

mod book;
mod choice;
mod credit;
mod ids;
mod kept;
mod limits;
mod line;
mod screen;
mod sender;
mod sheets;
mod spared;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::{GroupKey, Rule, RuleSet};

use self::ids::KeyIds;
use self::sender::{Sender, SumsSource};
use self::sheets::has_siblings;
use super::history::{self, History};
use crate::message::ledger::{Hashing, LedgerReport};
use crate::message::{Order, RuleIndex};
use crate::{Bounds, CoordinatorId, SealedTick, Tick, Workers};

/// All keyed rules together take no more of one report than this. A coordinator closes the link at a message of over 16 MiB.
const REPORT_BYTES: usize = 4 << 20;

/// A candidate that has been silent for this long has lost.
const ABANDONED_TICKS: u64 = 30;

/// Rules are checked side by side if they have this many keys besides those of the largest. That takes some 5 ms.
const SHARED_OUT_KEYS: usize = 40_000;

/// To restate this many statements takes some 30 ms.
const MANY_RESTATED: usize = 50_000;

/// Who a stream is for: a candidate, or with `None` the leader.
type Asker = Option<CoordinatorId>;

/// Whether keyed rules call for a report to the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// They do not.
    Silent,
    /// They do, and the leader is not waiting for it, so it must acknowledge it.
    News,
    /// The leader is waiting for one, as it does at every judged tick.
    Routine,
    /// The leader has asked for one.
    Due,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Ledgers {
    pub bounds: Bounds,
    pub workers: Workers,
    /// The last tick that was sealed.
    sealed: Option<Tick>,
    /// How many streams this process has started.
    starts: u64,
    /// By the rule's fingerprint, so that a rule that stays keeps its stream when others change.
    streams: BTreeMap<(Asker, u64), Running>,
    /// The link on which each candidate last asked, and when. It has one stream however many links it asks on.
    candidates: BTreeMap<CoordinatorId, (CoordinatorId, Tick)>,
    /// One for the rules of each dictionary.
    ids: Vec<(Keying, KeyIds)>,
}

#[derive(Clone, Debug)]
struct Running {
    rules: Arc<RuleSet>,
    index: RuleIndex,
    sender: Sender,
    /// Whether the leader or the rules have changed since its last order.
    is_paused: bool,
}

impl Running {
    fn rule(&self) -> &Rule {
        &self.rules.rules()[self.index]
    }

    fn advance(&mut self, history: &History, sealed: Tick, ids: &mut KeyIds) {
        let (index, limits) = (self.index, self.sender.book.chooser.limits.clone());
        self.sender.advance(&mut SumsSource {
            index,
            rule: &self.rules.rules()[index],
            rules: &self.rules,
            history,
            sealed,
            ids,
            limits,
            kept: self.sender.kept.clone(),
        });
    }
}

/// Rules that agree in this share a dictionary of keys.
#[derive(Clone, Debug)]
struct Keying {
    by: Vec<String>,
    max_key_bytes: usize,
    hashing: Hashing,
}

impl Keying {
    fn of(stream: &Running) -> Self {
        let (rule, hashing) = (stream.rule(), stream.sender.terms.hashing);
        Self { by: rule.by_names.clone(), max_key_bytes: rule.key_limits.max_key_bytes, hashing }
    }

    fn serves(&self, stream: &Running) -> bool {
        let (rule, hashing) = (stream.rule(), stream.sender.terms.hashing);
        (&self.by, self.max_key_bytes, self.hashing)
            == (&rule.by_names, rule.key_limits.max_key_bytes, hashing)
    }
}

impl Ledgers {
    /// Checks every statement that is due, now that `tick` is in the history.
    pub fn handle_sealed(&mut self, tick: Tick, history: &History) {
        self.sealed = Some(tick);
        self.candidates.retain(|_, (_, ordered)| tick.since(*ordered) <= ABANDONED_TICKS);
        self.streams.retain(|(asker, _), _| asker.is_none_or(|it| self.candidates.contains_key(&it)));
        self.ids.retain(|(keying, _)| self.streams.values().any(|stream| keying.serves(stream)));
        self.advance(history);
    }

    /// A new leader has spoken, or brought new rules. What the site has told it as a candidate stands.
    ///
    /// Every stream pauses until its next order. One that gets none only passes its modes on.
    pub fn follow(&mut self, leader: CoordinatorId) {
        self.streams.values_mut().for_each(|stream| stream.is_paused = true);
        let offered: Vec<_> = self.streams.extract_if(.., |(asker, _), _| asker.is_some()).collect();
        let its_own = offered.into_iter().filter(|((asker, _), _)| *asker == Some(leader));
        self.streams.extend(its_own.map(|((_, fingerprint), stream)| ((None, fingerprint), stream)));
    }

    /// Takes on the sections of a candidate's order, which has come on `link`.
    pub fn handle_candidate(&mut self, link: CoordinatorId, rules: &Arc<RuleSet>, order: &Order, now: Tick) {
        self.candidates.insert(order.leader, (link, self.sealed.unwrap_or(now)));
        self.handle_order(Some(order.leader), rules, order);
    }

    /// Takes on the sections of an order whose rules are `rules`. Call [`Self::advance`] next.
    pub fn handle_order(&mut self, asker: Asker, rules: &Arc<RuleSet>, order: &Order) {
        let mut ordered = BTreeMap::new();
        for (index, order) in &order.ledgers {
            let rule = rules.rules().get(*index).filter(|rule| rule.is_keyed() && order.terms.interval > 0);
            let Some(rule) = rule else { continue };
            let old = self.streams.remove(&(asker, rule.fingerprint));
            let is_new =
                old.as_ref().is_none_or(|it| it.sender.id != order.stream || !Arc::ptr_eq(&it.rules, rules));
            let mut sender = match old {
                Some(old) if old.sender.id == order.stream => old.sender,
                Some(old) if old.sender.id > order.stream && !old.is_paused => {
                    ordered.insert((asker, rule.fingerprint), old);
                    continue;
                }
                old => {
                    self.starts += 1;
                    // A candidate, or a rule whose limit was edited, is likely to need the same modes.
                    let others = self.streams.values().chain(ordered.values());
                    let mut like = others.filter(|it| it.rule().name == rule.name).map(|it| &it.sender);
                    let is_mirrored = |it: &Sender| it.lacked_by(order).is_some();
                    let mut old = old.map(|it| it.sender);
                    let earlier = (old.take_if(|it| is_mirrored(it)))
                        .or_else(|| like.clone().find(|it| is_mirrored(it)).cloned())
                        .or(old)
                        .or_else(|| like.next().cloned());
                    Sender::new(rule, order, self.starts - 1, earlier)
                }
            };
            sender.follow(order, self.bounds);
            if is_new && has_siblings(rule, rules) {
                sender.offer_sheets();
            }
            let stream = Running { rules: Arc::clone(rules), index: *index, sender, is_paused: false };
            ordered.insert((asker, rule.fingerprint), stream);
        }
        self.streams.retain(|(other, _), _| *other != asker);
        self.streams.append(&mut ordered);
    }

    /// Takes the bytes in an order of the leader's that a later one has overtaken.
    pub fn handle_overtaken(&mut self, rules: &RuleSet, order: &Order) {
        for (index, order) in &order.ledgers {
            let stream =
                rules.rules().get(*index).and_then(|rule| self.streams.get_mut(&(None, rule.fingerprint)));
            if let Some(stream) = stream.filter(|stream| stream.sender.id == order.stream) {
                stream.sender.take(&order.chunk);
            }
        }
    }

    /// Whether its new streams have so much to restate that a plain rule's answer should not wait for them.
    pub fn has_much_to_restate(&self) -> bool {
        let streams = self.streams.values().filter(|it| !it.is_paused);
        streams.map(|it| it.sender.book.unsent()).sum::<usize>() >= MANY_RESTATED
    }

    /// Has each stream state and answer all that the history allows.
    pub fn advance(&mut self, history: &History) {
        let Some(sealed) = self.sealed else { return };
        let mut due = Vec::new();
        for stream in self.streams.values_mut().filter(|it| !it.is_paused && it.sender.may_advance(sealed)) {
            let place = self.ids.iter().position(|(keying, _)| keying.serves(stream)).unwrap_or_else(|| {
                self.ids.push((Keying::of(stream), KeyIds::new(stream.sender.terms.hashing)));
                self.ids.len() - 1
            });
            due.push((stream, place));
        }
        let keys = due.iter().map(|(stream, _)| stream.sender.book.keys());
        if keys.clone().sum::<usize>() < keys.max().unwrap_or(0) + SHARED_OUT_KEYS {
            return due
                .into_iter()
                .for_each(|(it, place)| it.advance(history, sealed, &mut self.ids[place].1));
        }
        for (place, (_, ids)) in self.ids.iter_mut().enumerate() {
            if let Some((stream, _)) = due.iter().find(|(_, own)| *own == place) {
                ids.index(&history.groups_at(sealed, stream.index, stream.rule()).table);
            }
        }
        self.workers.map(due, |(it, place)| it.advance(history, sealed, &mut self.ids[place].1.clone()));
    }

    /// Whether the leader or a candidate is waiting for a rule's groups at this tick.
    pub fn is_asked_for(&self, rule: &Rule, tick: Tick) -> bool {
        let mut askers = self.candidates.keys().copied().map(Some).chain([None]);
        askers.any(|asker| {
            self.streams.get(&(asker, rule.fingerprint)).is_some_and(|it| it.sender.is_asked_for(tick))
        })
    }

    /// The keys that the leader has named, for each rule that a tick was sealed with and that serves one of its own.
    pub fn named_keys<'a>(
        &'a self,
        sealed: &'a SealedTick,
    ) -> impl Iterator<Item = (&'a Rule, Arc<[GroupKey]>)> {
        self.running(None).filter(|stream| !stream.sender.reserved.is_empty()).filter_map(|stream| {
            let found = history::find(sealed, stream.index, stream.rule())?;
            Some((&sealed.rules.rules()[found], Arc::clone(&stream.sender.reserved)))
        })
    }

    /// Whether the leader is owed a report.
    pub fn urgency(&self) -> Urgency {
        self.running(None).map(|stream| stream.sender.urgency).max().unwrap_or(Urgency::Silent)
    }

    /// The links on which a candidate is owed a report.
    pub fn candidates(&self) -> impl Iterator<Item = CoordinatorId> {
        let is_owed = |asker| self.running(Some(asker)).any(|stream| stream.sender.urgency > Urgency::Silent);
        self.candidates.iter().filter(move |(asker, _)| is_owed(**asker)).map(|(_, (link, _))| *link)
    }

    /// The sections for a report to the leader, or to the candidates on a link. One that is `complete` has them all,
    /// and repeats what may have been lost.
    ///
    /// The rules that have bytes to send get equal parts of the report, so a large one never holds up another.
    pub fn take_reports(
        &mut self,
        link: Option<CoordinatorId>,
        complete: bool,
    ) -> Vec<(RuleIndex, LedgerReport)> {
        let link_of = |asker: Asker| self.candidates.get(&asker?).map(|(link, _)| *link);
        let streams =
            self.streams.iter_mut().filter(|((asker, _), it)| link_of(*asker) == link && !it.is_paused);
        let streams = streams.map(|(_, stream)| stream);
        let has_word = |it: &Sender| it.urgency > Urgency::Silent || it.has_news();
        let streams = Vec::from_iter(streams.filter(|it| complete || has_word(&it.sender)));
        let busy = streams.iter().filter(|stream| stream.sender.has_news()).count();
        let most = self.bounds.report_bytes.min(REPORT_BYTES / busy.max(1));
        let mut sections =
            Vec::from_iter(streams.into_iter().map(|it| (it.index, it.sender.report(most, complete))));
        sections.sort_by_key(|(index, _)| *index);
        sections
    }

    fn running(&self, asker: Asker) -> impl Iterator<Item = &Running> {
        self.streams
            .range((asker, 0)..=(asker, u64::MAX))
            .map(|(_, stream)| stream)
            .filter(|it| !it.is_paused)
    }
}

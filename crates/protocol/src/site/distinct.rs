//! A site's side of distinct rules: it gives the hashes behind its counts to whoever asks. docs/internals/distinct.md explains it.

use std::collections::{BTreeMap, VecDeque};

use safezone_rules::{Rule, RuleSet};

use super::history::{self, History};
use super::plan::SitePlan;
use crate::message::distinct::{Answer, HashReport, Request, Shown, decode, encode};
use crate::message::stream::{Chunk, Malformed, Stream};
use crate::message::{Order, RuleIndex};
use crate::timing::cadence::Cadence;
use crate::{Caveat, CoordinatorId, Tick};

/// A candidate that has been silent for this long has lost.
const ABANDONED_TICKS: u64 = 30;

/// After a tick that was asked for, it answers for at most so many judged ones at once.
const MOST_FOLLOWING: u64 = 8;

/// The link on which a candidate has asked, or with `None` the leader.
type Asker = Option<CoordinatorId>;

#[derive(Clone, Debug, Default)]
pub(super) struct HashStreams {
    /// How many this process has started.
    starts: u64,
    /// By the coordinator and the rule's fingerprint.
    streams: BTreeMap<(CoordinatorId, u64), Sender>,
}

#[derive(Clone, Debug, Default)]
struct Sender {
    id: u32,
    start: u64,
    asker: Asker,
    /// When its last order came.
    ordered: Tick,
    stream: Stream,
    window: u64,
    requests: VecDeque<Request>,
    served: u64,
    shown: Shown,
    /// The tick of its last answer.
    answered: Option<Tick>,
    /// Whether the other end is waiting for a report.
    is_due: bool,
    /// Whether that has sent what does not fit this stream, as when it has had an earlier one with the same id.
    is_broken: bool,
}

impl HashStreams {
    /// Takes on the sections of an order whose rules are `rules`. Call [`Self::advance`] next.
    pub fn handle_order(&mut self, asker: Asker, rules: &RuleSet, order: &Order, now: Tick) {
        let mut ordered = BTreeMap::new();
        for (index, section) in &order.hashes {
            let Some(rule) = rules.rules().get(*index).filter(|rule| rule.is_distinct()) else { continue };
            let name = (order.leader, rule.fingerprint);
            let mut sender =
                self.streams.remove(&name).filter(|it| it.id == section.stream).unwrap_or_else(|| {
                    self.starts += 1;
                    Sender { id: section.stream, start: self.starts - 1, ..Sender::default() }
                });
            (sender.asker, sender.ordered, sender.window) = (asker, now, section.window);
            sender.take(&section.chunk);
            ordered.insert(name, sender);
        }
        // A candidate ends no stream but its own, and a leader those of earlier leaders too.
        self.streams.retain(|(of, _), it| *of != order.leader && (asker.is_some() || it.asker.is_some()));
        self.streams.append(&mut ordered);
    }

    /// The same for a leader's order that a later one has overtaken. It neither starts nor ends a stream.
    pub fn handle_overtaken(&mut self, rules: &RuleSet, order: &Order) {
        for (index, section) in &order.hashes {
            let sender = rules
                .rules()
                .get(*index)
                .and_then(|it| self.streams.get_mut(&(order.leader, it.fingerprint)));
            sender.into_iter().filter(|it| it.id == section.stream).for_each(|it| it.take(&section.chunk));
        }
    }

    /// Writes every answer that the history allows.
    pub fn advance(&mut self, plan: &SitePlan, history: &History) {
        let Some(sealed) = history.latest().map(|it| it.tick) else { return };
        self.streams.retain(|(_, fingerprint), sender| {
            let is_wanted = sender.asker.is_none() || sealed.since(sender.ordered) <= ABANDONED_TICKS;
            index_of(&plan.rules, *fingerprint).filter(|_| is_wanted).is_some_and(|index| {
                let rule = &plan.rules.rules()[index];
                let cadence = Cadence::of(rule, plan.rules.lease_ms(), plan.schedule);
                sender.advance((index, rule, history), cadence, sealed).is_ok()
            })
        });
    }

    /// Those who are waiting for a report.
    pub fn askers(&self) -> impl Iterator<Item = Asker> {
        self.streams.values().filter(|it| it.is_due).map(|it| it.asker)
    }

    /// The sections for a report, each with at most `most` bytes. One that is `complete` has them all, and repeats what may
    /// have been lost.
    pub fn take_reports(
        &mut self,
        asker: Asker,
        rules: &RuleSet,
        (complete, most): (bool, usize),
    ) -> Vec<(RuleIndex, HashReport)> {
        let section = |((_, fingerprint), it): (&(CoordinatorId, u64), &mut Sender)| {
            (it.asker == asker).then_some(())?;
            let window = it.usable_window();
            (std::mem::take(&mut it.is_due) || complete || it.stream.has_news(window)).then_some(())?;
            let mut chunk = it.stream.chunk(window, most, complete);
            // No stream is that long, so the leader gives this one up too.
            chunk.received = if it.is_broken { u64::MAX } else { chunk.received };
            Some((index_of(rules, *fingerprint)?, HashReport { stream: it.id, start: it.start, chunk }))
        };
        self.streams.iter_mut().filter_map(section).collect()
    }
}

fn index_of(rules: &RuleSet, fingerprint: u64) -> Option<RuleIndex> {
    rules.rules().iter().position(|rule| rule.fingerprint == fingerprint)
}

/// A rule with its index, and the ticks that have its sets.
type Source<'a> = (RuleIndex, &'a Rule, &'a History);

impl Sender {
    fn usable_window(&self) -> u64 {
        if self.stream.is_withheld_under(self.window) { 0 } else { self.window }
    }

    fn take(&mut self, chunk: &Chunk) {
        self.is_broken = self.is_broken || self.read(chunk).is_err();
        self.is_due |= self.is_broken;
    }

    fn read(&mut self, chunk: &Chunk) -> Result<(), Malformed> {
        self.stream.take(chunk)?;
        while let Some(frame) = self.stream.read()? {
            self.requests.push_back(decode(&frame)?);
        }
        // The leader waits for an acknowledgement before it sends the rest.
        self.is_due |= chunk.backlog > 0 || self.stream.has_news(self.usable_window());
        Ok(())
    }

    fn advance(&mut self, source: Source<'_>, cadence: Cadence, sealed: Tick) -> Result<(), Malformed> {
        while let Some(request) = self.requests.pop_front_if(|it| it.tick <= Some(sealed)) {
            self.shown.follow(request.applied_to(self.shown.list())?);
            self.served += 1;
            if let Some(tick) = request.tick {
                self.answer(tick, source);
                self.is_due = true;
            }
        }
        let oldest = sealed - MOST_FOLLOWING * cadence.interval;
        while let Some(next) = self.answered.map(|it| cadence.next(it.max(oldest))).filter(|it| *it <= sealed)
        {
            self.answered = Some(next);
            // A leader that is behind, or gone, asks for the tick that it needs.
            if self.stream.unacked() <= self.window {
                self.answer(next, source);
            }
        }
        Ok(())
    }

    fn answer(&mut self, tick: Tick, (index, rule, history): Source<'_>) {
        let sets = history.at(tick).and_then(|sealed| {
            let found = history::find(sealed, index, rule)?;
            let (_, sets) = sealed.sets.iter().find(|(it, _)| *it == found)?;
            (sets.has(tick) && !history::gaps(sealed, index, rule).has(&Caveat::Filling)).then_some(sets)
        });
        let changes = sets
            .map(|sets| self.shown.show(|key, bound, hashes| sets.read(tick, key.as_bytes(), bound, hashes)));
        let position = history.at(tick).map_or(0, |sealed| sealed.position);
        self.stream.write(&encode(&Answer { served: self.served, tick, position, changes }));
        self.answered = Some(tick);
    }
}

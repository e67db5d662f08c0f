//! A site's lanes. Each models the daemon's thread, and answers through the product's [`Respondent`].

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use safezone_protocol::lookup::{LANES, lane_of};
use safezone_protocol::message::lookup::{self, Found, Opaque};
use safezone_protocol::message::{FromSite, ToSite};
use safezone_protocol::{SealedTick, Tick, source_lists};
use safezone_query::{Answer, Parts, Plan, Question, Records, Respondent, Scanned, Splitter};
use safezone_rules::{Batch, Rule, RuleSet};
use safezone_simnet::Socket;
use safezone_site::Translation;
use safezone_site::window::Stamp;

use crate::sim::agenda::Agenda;

/// As in the daemon: how long a lane keeps its rows, and how long it waits for a tick.
const KEEP_MS: u64 = 15_000;
const MOST_WAIT_MS: u64 = 2200;

/// One process's lanes.
#[derive(Default)]
pub struct Desk {
    incarnation: u64,
    lanes: [Option<Lane>; LANES],
    last_sealed: Tick,
    /// What is to be sent, and on which link.
    pub outbox: Vec<(Socket, FromSite)>,
}

struct Lane {
    id: u64,
    asked_ms: u64,
    /// When the work on the question is done, if its tick has come by then.
    done_ms: u64,
    sealed: Option<SealedTick>,
    state: State,
    respondent: Respondent,
}

enum State {
    /// With the link that asked last.
    Working(Question, Socket),
    /// With the links that have had it.
    Done(Answer, Vec<Socket>),
}

impl Desk {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, ..Self::default() }
    }

    /// Takes any message from a coordinator.
    pub fn take(&mut self, agenda: &mut Agenda, link: Socket, message: &ToSite) {
        let ToSite::Lookup(lookup::Lookup { id, question: lookup::Question::Explain(bytes) }) = message
        else {
            return;
        };
        let decoded = Question::decode(&bytes.0).filter(|_| *id != source_lists::LOOKUP_ID);
        let Some((_, question)) = decoded.filter(|(incarnation, _)| *incarnation == self.incarnation) else {
            return;
        };
        let slot = &mut self.lanes[lane_of(*id)];
        slot.take_if(|lane| lane.done_ms + KEEP_MS < agenda.now_ms);
        match slot {
            Some(lane) if lane.id > *id => {}
            Some(lane) if lane.id == *id => {
                self.outbox.extend(lane.repeat(link).map(|it| (link, found(*id, &it))))
            }
            _ => {
                let is_slow = matches!(question, Question::Begin(..)) && agenda.rng.random_ratio(1, 8);
                *slot = Some(Lane {
                    id: *id,
                    asked_ms: agenda.now_ms,
                    done_ms: agenda.now_ms + if is_slow { agenda.rng.random_range(0..2500) } else { 0 },
                    sealed: None,
                    state: State::Working(question, link),
                    respondent: slot.take().map(|lane| lane.respondent).unwrap_or_default(),
                });
            }
        }
    }

    pub fn wants_groups(&self, rule: &Rule, tick: Tick) -> bool {
        self.lanes.iter().flatten().any(|lane| lane.awaited() == Some((tick, Some(rule.sums_fingerprint))))
    }

    /// Hands a tick to the queries that wait for it.
    pub fn offer(&mut self, sealed: &SealedTick) {
        self.last_sealed = sealed.tick;
        for lane in self.lanes.iter_mut().flatten().filter(|lane| lane.sealed.is_none()) {
            if lane.awaited().is_some_and(|(tick, running)| tick <= sealed.tick && running.is_some()) {
                lane.sealed = Some(sealed.clone());
            }
        }
    }

    /// Answers what can be answered by now. The `log`'s batches have the fields of `rules`.
    pub fn work<'a>(
        &mut self,
        agenda: &mut Agenda,
        rules: &'a RuleSet,
        log: impl Iterator<Item = (Stamp, &'a Batch)> + Clone,
    ) {
        for lane in self.lanes.iter_mut().flatten() {
            let State::Working(question, link) = &lane.state else { continue };
            let is_behind = lane.awaited().is_some_and(|(tick, running)| {
                tick > self.last_sealed || (running.is_some() && lane.sealed.is_none())
            });
            if agenda.now_ms < if is_behind { lane.asked_ms + MOST_WAIT_MS } else { lane.done_ms } {
                continue;
            }
            let (log, seed) = (log.clone().collect(), agenda.rng.random());
            let records = InMemory { rules, log, sealed: lane.sealed.take(), is_behind, seed };
            let answer = lane.respondent.answer(lane.id, question.clone(), &records, seed);
            self.outbox.push((*link, found(lane.id, &answer)));
            lane.state = State::Done(answer, vec![*link]);
        }
    }
}

impl Lane {
    /// The tick that it is asked about, and any running rule that has the sums.
    fn awaited(&self) -> Option<(Tick, Option<u64>)> {
        let State::Working(Question::Begin(scope, _), _) = &self.state else { return None };
        Some((Tick(scope.tick), scope.running))
    }

    fn repeat(&mut self, link: Socket) -> Option<Answer> {
        match &mut self.state {
            State::Working(_, last) => {
                *last = link;
                Some(Answer::Working)
            }
            State::Done(_, told) if told.contains(&link) => None,
            State::Done(answer, told) => {
                told.push(link);
                Some(answer.clone())
            }
        }
    }
}

fn found(id: u64, answer: &Answer) -> FromSite {
    FromSite::Found(Found { id, answer: lookup::Answer::Explain(Opaque(answer.encode())) })
}

struct InMemory<'a> {
    rules: &'a RuleSet,
    log: Vec<(Stamp, &'a Batch)>,
    sealed: Option<SealedTick>,
    is_behind: bool,
    seed: u64,
}

impl Records for InMemory<'_> {
    fn reach(&self) -> Tick {
        Tick(0)
    }

    fn sealed(&self) -> Result<Option<SealedTick>, String> {
        if self.is_behind { Err("its disk or its clock is behind".into()) } else { Ok(self.sealed.clone()) }
    }

    /// The daemon's threads meet the keys in no fixed order.
    fn scan(&self, plan: &Plan) -> Result<Scanned, String> {
        let mut batches =
            Vec::from_iter(self.log.iter().filter(|(stamp, _)| plan.ticks().contains(&stamp.tick)));
        batches.shuffle(&mut SmallRng::seed_from_u64(self.seed));
        let (translation, mut translated) = (Translation::new(self.rules, &plan.rules), Batch::default());
        let rows = Parts::new(plan, self.seed);
        let mut splitter = Splitter::new(plan, &rows);
        for (stamp, batch) in batches {
            translation.apply(batch, &mut translated, |_| unreachable!("a run keeps its fields"));
            splitter.add(stamp.dated, &translated);
        }
        splitter.finish();
        Ok(Scanned { rows, flaw: None, work: Default::default() })
    }

    fn first_tick(&self) -> Option<Tick> {
        self.log.first().map(|(stamp, _)| stamp.tick)
    }
}

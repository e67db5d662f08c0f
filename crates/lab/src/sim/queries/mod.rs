//! A client that keeps putting queries and previews to whichever coordinator takes itself for the leader.
//!
//! The leader's rounds and the site's answers are the product's own. Its threads, and the files of its log, are models.

mod leader;
mod questions;
mod site;

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use safezone_protocol::{CoordinatorId, Tick};
use safezone_rules::Batch;
use safezone_simnet::Node;

pub use self::leader::Calls;
use self::questions::Questions;
pub use self::site::Desk;
use super::plan::{Configs, Episode, Fault, Plan};
use super::world::{Event, World};
use crate::oracle::{Ack, Ledger};
use crate::promises::queries::{self, Query, Reply};
use crate::promises::{FaultKind, FaultSpan, Record, Verdict};

/// What may be asked, and what came of it.
pub struct Client {
    questions: Questions,
    ledger: Ledger,
    /// By site, the last tick of an acknowledged batch.
    acknowledged: BTreeMap<usize, Tick>,
    pub calls: Vec<(Query, Reply)>,
}

impl Client {
    pub fn new(configs: &Configs) -> Self {
        let questions = Questions::about(configs);
        let ledger = Ledger::new(&[questions.rules.source()]).expect("the oracle takes the plan's own rules");
        Self { questions, ledger, acknowledged: BTreeMap::new(), calls: Vec::new() }
    }

    pub fn note_ack(&mut self, ack: Ack, batch: &Batch) {
        self.ledger.add(ack, batch);
        let last = self.acknowledged.entry(ack.site).or_default();
        *last = ack.tick.max(*last);
    }

    pub fn judge(&self, record: &Record, plan: &Plan, start_ms: u64) -> Verdict {
        let cut_off = |episode: &Episode| {
            let site = episode.fault.pair().filter(|_| matches!(episode.fault, Fault::CutPeers(..)))?;
            let from_ms = start_ms + episode.at_ms;
            Some(FaultSpan {
                from_ms,
                until_ms: from_ms + episode.for_ms,
                kind: FaultKind::Unreachable(site),
            })
        };
        queries::check(
            record,
            &self.ledger,
            &self.calls,
            &Vec::from_iter(plan.episodes.iter().filter_map(cut_off)),
        )
    }
}

impl World<'_> {
    pub(super) fn ask_a_query(&mut self) {
        let (agenda, Some(client)) = (&mut self.outside.agenda, &self.outside.queries) else { return };
        agenda.after(0..=1000, Event::Query);
        let leads = |index: &usize| {
            let process = self.replicas[*index].process.as_ref();
            !self.stopped.contains(&Node::Coordinator(*index))
                && process.is_some_and(|it| it.machine.leader() == Some(CoordinatorId(*index as u8)))
        };
        let leaders = Vec::from_iter((0..self.replicas.len()).filter(leads));
        let Some(process) =
            leaders.choose(&mut agenda.rng).and_then(|it| self.replicas[*it].process.as_mut())
        else {
            return;
        };
        if let Some((query, asked)) = client.questions.draw(&mut agenda.rng, &process.copy.stored) {
            let (acknowledged, when_ms) = (client.acknowledged.clone(), agenda.now_ms..0);
            process.calls.begin(Query { acknowledged, when_ms, ..query }, asked);
        }
    }
}

//! What the leader would have said of single keys while their rule had no status.
//!
//! It is copied at such times, and asked after the run.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use safezone_coordinator::json::RuleStatus;
use safezone_protocol::coordinator::{Coordinator, STEP_MS};
use safezone_protocol::{AlertId, Group, MachineTime};
use safezone_simnet::Node;
use safezone_store::{Leased, LocalCopy};

use super::world::World;
use crate::promises::Question;

/// A run keeps no more copies than this.
const MOST_COPIES: usize = 100;

#[derive(Default)]
pub struct KeyVisits {
    /// When the last was due.
    last_ms: u64,
    leaders: BTreeMap<u64, (Mutex<Coordinator>, MachineTime, Arc<LocalCopy>)>,
}

impl KeyVisits {
    pub fn look_up(&self, question: Question) -> Option<RuleStatus> {
        let (leader, now, copy) = self.leaders.get(&question.at_ms)?;
        let id = AlertId { rule: question.rule.to_owned(), group: Group(question.group.into()) };
        let rule = copy.stored.rules.set.rules().iter().find(|rule| rule.name == id.rule)?;
        let leader =
            leader.lock().ok().filter(|_| question.group.iter().map(|(name, _)| name).eq(&rule.by_names))?;
        Leased::key(&leader.lease_key(*now, &id)?, copy, &id.group, leader.now(*now).unix_ms)
    }
}

impl World<'_> {
    /// Call it before each event.
    pub fn visit_the_leader(&mut self) {
        let (visits, now_ms) = (&mut self.clients.key_visits, self.outside.agenda.now_ms);
        let due_ms = now_ms - now_ms % Question::ALONE_EVERY_MS;
        if std::mem::replace(&mut visits.last_ms, due_ms) == due_ms || now_ms > due_ms + STEP_MS {
            return;
        }
        for (index, replica) in self.replicas.iter().enumerate() {
            let is_awake = !self.paused.contains_key(&Node::Coordinator(index));
            let Some(process) = replica.process.as_ref().filter(|_| is_awake) else { continue };
            let (machine, now) = (&process.machine, replica.clock.read(&self.outside.agenda));
            let is_ready = |it: &safezone_protocol::Progress| it.rounds.0 > 0;
            let served = machine.view(now).map_or(0, |view| view.rules.len());
            let lacks_a_rule = served < process.copy.stored.rules.set.rules().len();
            if lacks_a_rule
                && visits.leaders.len() < MOST_COPIES
                && machine.progress(now).iter().any(is_ready)
            {
                visits.leaders.insert(due_ms, (Mutex::new(machine.clone()), now, process.copy.clone()));
            }
        }
    }
}

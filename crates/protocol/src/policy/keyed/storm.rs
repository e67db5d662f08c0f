//! The bound on a storm: when orders cost too much, every site pushes every key for a while.
//!
//! With the 3 s deadline, each key that is found open costs an order and an answer. Where keys are so small that one
//! bad record is news, that happens at every beat, and is three times the messages of pushing. With a long `for`, the
//! same holds for a rule that has few keys, since those are cut at once.

use crate::Tick;
use crate::message::keyed::Stance;
use crate::monitor::keyed::KeyedMonitor;
use crate::policy::token_bucket::TokenBucket;

/// Pushing this many keys for a round takes about the bytes of an order and an answer.
const FEW_KEYS: usize = 500;

/// The orders and answers that each site may cost in a round, on average, and in a burst.
const BUDGET: (f64, f64) = (0.45, 16.0);

/// The same when there are few keys and sites speak in every round anyway, so that pushing would cost little more.
const SMALL_BUDGET: (f64, f64) = (0.1, 6.0);

/// A burst may have one more for this many keys, since spelling out that many for pushing takes the bytes of a message.
const KEYS_FOR_A_MESSAGE: f64 = 40.0;

/// Sites push for this many rounds at first. That doubles for as long as the storm comes straight back.
const ROUNDS: u64 = 200;
const MAX_ROUNDS: u64 = 2_400;

/// Whether the leader knows of so few keys that pushing them all is always an affordable way out.
pub(super) fn has_few_keys(monitor: &KeyedMonitor) -> bool {
    monitor.prover().table().len() <= FEW_KEYS
}

#[derive(Clone, Debug, Default)]
pub(super) struct Storm {
    /// It saves nothing. A burst overdraws it, since how large one may be changes from round to round.
    budget: TokenBucket,
    /// When the last spell of pushing ends, and its length in rounds.
    spell: Option<(Tick, u64)>,
    is_pushing: bool,
}

impl Storm {
    pub fn is_pushing(&self) -> bool {
        self.is_pushing
    }

    /// Whether some site may be pushing every key because it was told to.
    pub fn has_happened(&self) -> bool {
        self.spell.is_some()
    }

    pub fn spend(&mut self, messages: f64) {
        self.budget.spend(messages);
    }

    /// Takes in a round. True if sites are to start or stop pushing.
    pub fn update(&mut self, monitor: &KeyedMonitor) -> bool {
        let (tick, keys, is_slow) =
            (monitor.prover().tick(), monitor.prover().table().len(), monitor.cadence().is_slow);
        let is_cheap = has_few_keys(monitor) && (is_slow || monitor.prover().directory().pushed() > 0);
        let (income, burst) = if is_cheap { SMALL_BUDGET } else { BUDGET };
        self.budget.earn(income);
        // With a long `for`, many keys cost few messages by waiting.
        if is_slow && !is_cheap {
            self.budget.forgive_debt();
        }
        let interval = monitor.cadence().interval;
        let recent = self.spell.filter(|(end, rounds)| tick.since(*end) < rounds * interval);
        let spelling = if recent.is_some() { 0.0 } else { keys as f64 / KEYS_FOR_A_MESSAGE };
        let is_overdrawn = self.budget.balance() < -(burst + spelling);
        let is_inherited =
            self.spell.is_none() && monitor.prover().streams().any(|update| update.stance == Stance::Push);
        if !self.is_pushing && monitor.prover().has_zone() && (is_overdrawn || is_inherited) {
            let rounds = recent.map_or(ROUNDS, |(_, rounds)| (2 * rounds).min(MAX_ROUNDS));
            self.spell = Some((tick + rounds * interval, rounds));
        }
        if let Some((end, _)) =
            self.spell.as_mut().filter(|_| is_slow && self.is_pushing && keys > 2 * FEW_KEYS)
        {
            *end = tick;
        }
        let is_pushing = self.spell.is_some_and(|(end, _)| tick < end);
        if is_pushing {
            self.budget.forgive_debt();
        }
        std::mem::replace(&mut self.is_pushing, is_pushing) != is_pushing
    }
}

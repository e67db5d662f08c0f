//! Sharing the bytes of an order among keyed rules.
//!
//! A site that returns is sent the directives of all rules in one message, and would close its link at one of over 16 MiB.

use super::rules::{Kind, Monitored, RunningRule};

/// These bytes are divided equally, so that no rule can be left with nothing…
const OWN_BYTES: usize = 4 << 20;

/// …and these go to the rules that need more. The rest of a message is for the rule file and the plain rules.
const SHARED_BYTES: usize = 8 << 20;

/// How the rules stand, while they take their turns.
pub(super) struct OrderRoom {
    keyed_rules: usize,
    /// How much of [`SHARED_BYTES`] is taken.
    shared: usize,
}

impl OrderRoom {
    pub fn of(running: &[RunningRule]) -> Self {
        let mut room =
            Self { keyed_rules: running.iter().filter(|it| it.rule.is_keyed()).count(), shared: 0 };
        room.shared = running.iter().map(|running| room.shared_by(running)).sum();
        room
    }

    /// A rule is about to act. It may take half of what the others have left, or all if there are no others.
    pub fn begin_turn(&mut self, running: &mut RunningRule) {
        self.shared -= self.shared_by(running);
        let bytes = self.own() + SHARED_BYTES.saturating_sub(self.shared) / self.keyed_rules.clamp(1, 2);
        for monitored in &mut running.monitored {
            if let Kind::Keyed(keyed) = &mut monitored.kind {
                keyed.monitor.set_order_bytes(bytes);
            }
        }
    }

    pub fn end_turn(&mut self, running: &RunningRule) {
        self.shared += self.shared_by(running);
    }

    fn own(&self) -> usize {
        OWN_BYTES / self.keyed_rules.max(1)
    }

    /// A site is in just one of a rule's regions, so only the largest counts.
    fn shared_by(&self, running: &RunningRule) -> usize {
        let regions = running.monitored.iter().filter_map(Monitored::keyed);
        regions
            .map(|it| it.monitor.prover().directory().bytes().saturating_sub(self.own()))
            .max()
            .unwrap_or(0)
    }
}

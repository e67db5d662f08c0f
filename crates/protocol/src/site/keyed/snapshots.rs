//! One keyed rule's tables of groups at recent ticks.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::message::RuleIndex;
use crate::message::keyed::Window;
use crate::rounds::Rounds;
use crate::timing::Schedule;
use crate::{Caveat, GroupSums, SealedTick, Tick};

/// Covers a cut that is asked for a beat late and then waits out its deadline.
const RECENT_TICKS: u64 = 45;

#[derive(Clone, Debug)]
pub(in crate::site) struct Snapshot {
    pub tick: Tick,
    pub window: Window,
    pub table: Arc<GroupSums>,
}

impl Snapshot {
    /// Stands for a tick at which the site was down, or was still filling the rule's window.
    fn blank(tick: Tick) -> Self {
        Self {
            tick,
            window: Window { caveat: Some(Caveat::Filling), ..Window::default() },
            table: Arc::default(),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Snapshots(VecDeque<Snapshot>);

impl Snapshots {
    /// Keeps a rule's table, and drops those that no leader can ask for any more.
    pub fn push(&mut self, sealed: &SealedTick, index: RuleIndex, table: Arc<GroupSums>, schedule: Schedule) {
        let caveats = || sealed.caveats.iter().filter(|(rule, _)| *rule == index).map(|(_, caveat)| caveat);
        if !caveats().any(|caveat| *caveat == Caveat::Filling) {
            let window = Window {
                span: sealed.spans[index],
                caveat: caveats().find(|caveat| **caveat != Caveat::TooManyGroups).cloned(),
                crowded: caveats().any(|caveat| *caveat == Caveat::TooManyGroups),
            };
            self.0.push_back(Snapshot { tick: sealed.tick, window, table });
        }
        let rounds = Rounds::of(&sealed.rules.rules()[index], sealed.rules.lease_ms(), schedule);
        let oldest = rounds.at(sealed.tick) - (rounds.backlog + 1) * rounds.interval;
        self.0.retain(|old| {
            sealed.tick.since(old.tick) <= RECENT_TICKS
                || (old.tick >= oldest && rounds.at(old.tick) == old.tick)
        });
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Snapshot> {
        self.0.iter().rev()
    }

    pub fn at(&self, tick: Tick) -> Snapshot {
        self.0.iter().find(|snapshot| snapshot.tick == tick).cloned().unwrap_or_else(|| Snapshot::blank(tick))
    }
}

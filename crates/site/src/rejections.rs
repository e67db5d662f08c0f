//! The counts of a site's recently flawed records, which outlast a restart so that it does not pass for a recovery.

use safezone_protocol::{RecentInput, TICK_MS, Tick};
use serde::{Deserialize, Serialize};

const RECENT_TICKS: u64 = RecentInput::SPAN_MS / TICK_MS;

/// The counts of a [`RecentInput`], in the order of its fields.
pub type Counts = [u64; 4];

/// Follows the site's counters.
#[derive(Debug, Default)]
pub struct Rejections {
    /// The counters at the last seal.
    counted: Counts,
    /// What the earlier process saved as [`Remembered::recent`].
    inherited: Option<(Tick, Counts)>,
    pub remembered: Remembered,
}

/// What the next process must know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remembered {
    /// The stretch in which most records were being rejected, as an earlier release saved it.
    #[serde(default, skip_serializing)]
    pub spell: Option<FormerSpell>,
    /// The last tick with a flawed record, and the recent input.
    recent: Option<(Tick, Counts)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct FormerSpell {
    pub from: Tick,
    pub through: Tick,
    pub records: u64,
}

impl Remembered {
    pub fn move_ticks(&mut self, moved: impl Fn(Tick) -> Tick) {
        self.recent.iter_mut().for_each(|(tick, _)| *tick = moved(*tick));
    }
}

impl Rejections {
    pub fn after(remembered: Remembered) -> Self {
        Self {
            inherited: remembered.recent,
            remembered: Remembered { spell: None, ..remembered },
            ..Self::default()
        }
    }

    /// Takes the counters at a seal, and adds the earlier process's part to `recent`.
    pub fn update(&mut self, tick: Tick, counts: Counts, recent: &mut RecentInput) {
        let before = std::mem::replace(&mut self.counted, counts);
        let is_recent = |(last_flaw, _): &(Tick, Counts)| tick.since(*last_flaw) < RECENT_TICKS;
        let (_, mut all) = self.inherited.filter(is_recent).unwrap_or_default();
        let RecentInput { accepted, rejected, late, unreadable } = recent;
        for (own, all) in [accepted, rejected, late, unreadable].into_iter().zip(&mut all) {
            *all += *own;
            *own = *all;
        }
        let last_flaw =
            (counts[1..] != before[1..]).then_some(tick).or(self.remembered.recent.map(|it| it.0));
        self.remembered.recent = last_flaw.map(|tick| (tick, all)).filter(is_recent);
    }
}

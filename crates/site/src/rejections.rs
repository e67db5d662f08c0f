//! What a site remembers of its flawed records, across restarts too.
//!
//! A site that rejects most of what it is sent, as after a change of a log's format, is as blind as one that refuses it.

use std::collections::VecDeque;

use safezone_protocol::timing::LATE_SPAN_TICKS;
use safezone_protocol::{Caveat, Gap, RecentInput, TICK_MS, Tick};
use serde::{Deserialize, Serialize};

use crate::window::{LASTING_TICKS, RECOVERED_PERCENT, rivals};

/// Fewer rejected records than this are strays.
const MIN_RECORDS: u64 = 30;
const RECENT_TICKS: u64 = RecentInput::SPAN_MS / TICK_MS;

/// The counts of a [`RecentInput`], in the order of its fields.
pub type Counts = [u64; 4];

/// Follows the site's counters.
#[derive(Debug, Default)]
pub struct Rejections {
    /// The counters at the last seal.
    counted: Counts,
    /// The records that were accepted and rejected in each tick of the last 10 s of input.
    latest: VecDeque<(Tick, u64, u64)>,
    /// What the earlier process saved as [`Remembered::recent`].
    inherited: Option<(Tick, Counts)>,
    pub remembered: Remembered,
}

/// What the next process must know, so that a restart does not pass for a recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remembered {
    spell: Option<Spell>,
    /// The latest ticks with input, back to the last in which most records were taken.
    #[serde(default)]
    run: Option<Spell>,
    /// The last tick with a flawed record, and the recent input.
    recent: Option<(Tick, Counts)>,
}

/// A stretch in which most records were rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Spell {
    from: Tick,
    through: Tick,
    records: u64,
}

impl Spell {
    fn at(tick: Tick) -> Self {
        Self { from: tick, through: tick, records: 0 }
    }

    fn and(self, tick: Tick, records: u64) -> Self {
        Self { through: tick, records: self.records + records, ..self }
    }

    fn has_lasted(&self) -> bool {
        self.through.since(self.from) >= LASTING_TICKS
    }

    fn rivals(&self, good: u64) -> bool {
        rivals(self.records, self.through.since(self.from), good)
    }

    fn gap(self, is_growing: bool) -> Gap {
        Gap { cause: Caveat::InputBlocked, from: self.from, through: self.through, is_growing, ..Gap::WHOLE }
    }
}

impl Remembered {
    pub fn move_ticks(&mut self, moved: impl Fn(Tick) -> Tick) {
        let of_spell = self
            .spell
            .iter_mut()
            .chain(&mut self.run)
            .flat_map(|spell| [&mut spell.from, &mut spell.through]);
        of_spell.chain(self.recent.iter_mut().map(|(tick, _)| tick)).for_each(|tick| *tick = moved(*tick));
    }
}

impl Rejections {
    pub fn after(remembered: Remembered) -> Self {
        Self { inherited: remembered.recent, remembered, ..Self::default() }
    }

    /// The gap of a site that is rejecting most of its records. It begins with the first such tick, although it does not grow
    /// yet, since a window would otherwise drain and resolve its page before the site is known to be blind.
    pub fn gap(&self) -> Option<Gap> {
        let run = self.remembered.run.filter(|run| run.rivals(self.latest.iter().map(|it| it.1).sum()));
        Some(self.remembered.spell.or(run)?.gap(self.is_blind()))
    }

    fn is_blind(&self) -> bool {
        self.remembered.spell.is_some_and(|spell| spell.records >= MIN_RECORDS && spell.has_lasted())
    }

    /// Takes the counters at a seal, and adds the earlier process's part to `recent`. Gives a gap that has just ended.
    pub fn update(&mut self, tick: Tick, counts: Counts, recent: &mut RecentInput) -> Option<Gap> {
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

        let was_blind = self.is_blind();
        let ended = self.follow_spell(tick, counts[0] - before[0], counts[1] - before[1]);
        if !was_blind && self.is_blind() {
            tracing::error!(
                "most records are being rejected, so this site's rules are not SAFE; the shippers' answers say why"
            );
        }
        ended.filter(Spell::has_lasted).map(|spell| spell.gap(false))
    }

    /// Silence is no recovery, since a shipper may send only now and then. It ends a spell once that is no longer recent.
    fn follow_spell(&mut self, tick: Tick, accepted: u64, rejected: u64) -> Option<Spell> {
        let Remembered { spell, run, .. } = &mut self.remembered;
        if accepted + rejected == 0 {
            let is_over = |spell: &mut Spell| tick.since(spell.through) >= RECENT_TICKS;
            return spell.take_if(is_over).or(run.take_if(is_over));
        }
        self.latest.retain(|(old, ..)| *old <= tick && tick.since(*old) < LATE_SPAN_TICKS);
        self.latest.push_back((tick, accepted, rejected));
        let (good, bad) = self.latest.iter().fold((0, 0), |(good, bad), it| (good + it.1, bad + it.2));
        if bad > good && rejected > 0 {
            *spell = Some(spell.or(*run).unwrap_or(Spell::at(tick)).and(tick, rejected));
        }
        let ended_run = run.take_if(|_| rejected <= accepted).filter(|run| run.rivals(good));
        if rejected > accepted {
            *run = Some(run.unwrap_or(Spell::at(tick)).and(tick, rejected));
        }
        spell.take_if(|_| 100 * bad <= RECOVERED_PERCENT * (good + bad)).or(ended_run)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "they pass for strays")]
    fn few_rejected_records_are_a_gap_once_the_good_input_has_stopped() {
        let mut rejections = Rejections::default();
        for tick in 0..=210_u64 {
            let counts = [100 * (tick + 1).min(200), 10 * (tick + 1).saturating_sub(200), 0, 0];
            rejections.update(Tick(tick), counts, &mut RecentInput::default());
        }
        assert_eq!(
            rejections.gap().map(|gap| (gap.from.0, gap.through.0)),
            Some((200, 210)),
            "they pass for strays"
        );
    }
}

//! Lines that reached the site and do not count, because they are malformed or late.
//!
//! They make a growing gap while they outnumber the records that were taken, in a rule's window or in one source's last 10 s.
//! The gap is only as large as they are, so two stray lines a second do not stand for the traffic that an outage has ended.

use std::collections::{BTreeMap, VecDeque};

use safezone_protocol::timing::LATE_SPAN_TICKS;
use safezone_protocol::{Caveat, Gap, Part, TICK_MS, Tick};
use serde::{Deserialize, Serialize};

use super::holes::exceeds;
use super::shares::Shares;
use super::source::GRACE_TICKS;
use super::tally::Tally;
use super::weights::{ALL_RECORDS_TICKS, Lines};

const SECOND: u64 = 1_000 / TICK_MS;
/// No more lines than the first of these raise a doubt. Malformed ones must also outnumber the source's last good batch, taken
/// as the second at most. Otherwise they are strays at a quiet time, or between batches that come seldom.
const STRAYS: [u64; 2] = [30, 1_000];
/// Older spells are forgotten.
const MAX_SPELLS: usize = 256;

/// What the rules with one shortest window have been unable to count.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct TurnedAway {
    /// By tick, over that window: the records that were taken, those that were malformed and those that were late.
    tallies: [Tally; 3],
    /// By the source's id.
    lately: BTreeMap<u64, Lately>,
    judged: Tick,
    /// The oldest is first.
    pub spells: VecDeque<Spell>,
    /// Those that are in no rule's window. An edit may bring them into one.
    #[serde(default)]
    old_spells: VecDeque<Spell>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Lately {
    /// The same three counts for each tick of the 10 s up to the source's last request.
    ticks: VecDeque<(Tick, [u64; 3])>,
    last_good_batch: u64,
    /// The malformed lines since that batch.
    rejected_since: u64,
    /// The late ones.
    #[serde(default)]
    late_since: u64,
    /// The last pause between its batches, which says when the next is due. Requests that come together are one batch.
    #[serde(default)]
    pause_ticks: u64,
    /// Whether its last batch was a bad one.
    #[serde(default)]
    was_bad: bool,
}

/// A stretch in which most of a source's lines were turned away.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Spell {
    pub source: u64,
    from: Tick,
    through: Tick,
    rejected: u64,
    late: u64,
    /// The source's records in a tick, before it began.
    usual: f64,
    pub shares: Shares,
    /// The last tick at which they were most of the source's last 10 s.
    outnumbered: Option<Tick>,
    /// The good records that the other sources have brought since its last line.
    #[serde(default)]
    others_since: u64,
    is_growing: bool,
    /// Whether the source's last batch was a good one.
    has_paused: bool,
    has_ended: bool,
}

impl Lately {
    fn sum(&self, after: Tick) -> [u64; 3] {
        let ticks = self.ticks.iter().filter(|(tick, _)| *tick > after);
        ticks.fold([0; 3], |sum, (_, more)| std::array::from_fn(|nth| sum[nth].saturating_add(more[nth])))
    }

    /// Whether the lines that were turned away, times `factor`, are more than the source's others and `more_good`. Silence is
    /// no recovery from malformed lines, since a shipper may send only now and then.
    fn are_outnumbered(&self, tick: Tick, factor: f64, more_good: u64) -> bool {
        let ([good, rejected, late], [good_now, _, late_now]) =
            (self.sum(Tick(0)), self.sum(tick - LATE_SPAN_TICKS));
        let is_more = |bad: u64, good: u64| bad as f64 * factor > good as f64;
        let are_strays =
            !is_more(rejected.max(self.rejected_since), self.last_good_batch.clamp(STRAYS[0], STRAYS[1]));
        let bad = rejected.saturating_add(late);
        let are_few = !is_more(bad.max(self.rejected_since.saturating_add(self.late_since)), STRAYS[0]);
        let is_late = is_more(late_now, good_now) && !are_few;
        is_late || (is_more(bad, good.saturating_add(more_good)) && !are_strays)
    }
}

impl TurnedAway {
    pub fn new(window_ticks: u64) -> Self {
        let tallies = std::array::from_fn(|_| Tally::new(window_ticks));
        Self {
            tallies,
            lately: BTreeMap::new(),
            judged: Tick(0),
            spells: VecDeque::new(),
            old_spells: VecDeque::new(),
        }
    }

    /// That of a new window, which goes on from another's spells.
    pub fn following(&self, window_ticks: u64) -> Self {
        Self { tallies: Self::new(window_ticks).tallies, ..self.clone() }
    }

    /// The rules have changed, and may reach further back.
    pub fn recall_old_spells(&mut self) {
        self.old_spells.append(&mut self.spells);
        self.spells = std::mem::take(&mut self.old_spells);
    }

    /// Notes a request of a source that usually has so many records in a tick. `is_too_old` if its batch is outside this window.
    pub fn add(&mut self, tick: Tick, source: u64, lines: &Lines, is_too_old: bool, usual: f64) {
        let Lines { accepted, rejected, late, .. } = *lines;
        let counts = if is_too_old {
            [0, rejected, late.saturating_add(accepted)]
        } else {
            [accepted, rejected, late]
        };
        self.tallies.iter_mut().zip(counts).for_each(|(tally, count)| tally.add(tick.0, count));
        let lately = self.lately.entry(source).or_default();
        let previous = lately.ticks.back().map_or(tick, |(previous, _)| *previous);
        lately.ticks.retain(|(old, _)| *old <= tick && tick.since(*old) < LATE_SPAN_TICKS);
        match lately.ticks.back_mut().filter(|(last, _)| *last == tick) {
            Some((_, known)) => {
                known.iter_mut().zip(counts).for_each(|(it, more)| *it = it.saturating_add(more))
            }
            None => lately.ticks.push_back((tick, counts)),
        }
        let [good, rejected, late] = counts;
        let is_bad = rejected.saturating_add(late) > good;
        // One refused body is somebody's mistake, whatever came before it.
        let is_one_off = lines.is_refused && !lately.was_bad;
        match tick.since(previous) {
            pause if is_one_off || pause > ALL_RECORDS_TICKS => lately.pause_ticks = 0,
            pause if pause > GRACE_TICKS => lately.pause_ticks = pause,
            _ => {}
        }
        lately.was_bad = is_bad;
        lately.rejected_since = lately.rejected_since.saturating_add(rejected);
        lately.late_since = lately.late_since.saturating_add(late);
        if good > 0 && !is_bad {
            (lately.last_good_batch, lately.rejected_since, lately.late_since) = (good, 0, 0);
        }
        for spell in self.spells.iter_mut().filter(|it| it.source != source && !it.has_ended) {
            spell.others_since = spell.others_since.saturating_add(good);
        }
        let place = self.spells.iter().rposition(|it| it.source == source && !it.has_ended);
        match (place, is_bad) {
            (Some(place), true) => {
                let spell = &mut self.spells[place];
                (spell.has_paused, spell.others_since) = (false, 0);
                (spell.through, spell.rejected, spell.late) =
                    (tick, spell.rejected.saturating_add(rejected), spell.late.saturating_add(late));
            }
            (None, true) => self.begin(Spell::new(
                source,
                (previous + 1).clamp(tick - SECOND, tick),
                tick,
                [rejected, late],
                usual,
            )),
            (Some(place), false) if good > 0 && !self.spells[place].is_growing => self.end(place),
            (Some(place), false) if good > 0 => self.spells[place].has_paused = true,
            _ => {}
        }
    }

    fn begin(&mut self, spell: Spell) {
        self.spells.drain(..self.spells.len().saturating_sub(MAX_SPELLS));
        self.spells.push_back(spell);
    }

    /// One bad batch among good ones leaves no gap. The last sums of the site lack such batches too.
    fn end(&mut self, place: usize) {
        let spell = &mut self.spells[place];
        spell.has_ended = true;
        if spell.outnumbered.is_none() && spell.through.since(spell.from) <= 2 * SECOND {
            self.spells.remove(place);
        }
    }

    /// Decides which spells grow, and says whether there is anything new to save.
    pub fn judge(
        &mut self,
        tick: Tick,
        lease_ticks: u64,
        reach_ticks: u64,
        is_listed: impl Fn(u64) -> bool,
    ) -> bool {
        self.lately.retain(|source, _| is_listed(*source));
        let is_old = |spell: &Spell| tick.since(spell.through) >= reach_ticks.max(LATE_SPAN_TICKS);
        let old = self.spells.iter().filter(|it| is_old(it)).cloned();
        self.old_spells.extend(old.map(|it| Spell {
            is_growing: false,
            has_ended: true,
            shares: Shares::new(),
            ..it
        }));
        self.old_spells.drain(..self.old_spells.len().saturating_sub(MAX_SPELLS));
        self.spells.retain(|spell| !is_old(spell));
        let mut has_changed = false;
        for spell in self.spells.iter_mut().filter(|it| !it.has_ended) {
            let lately = self.lately.get(&spell.source);
            let are_outnumbered =
                |factor, more| lately.is_some_and(|it| it.are_outnumbered(tick, factor, more));
            // Input with no name may never come again, so the others' records count against it once it has missed its turn.
            // A named source says when it will speak, and lags if it does not.
            let due = spell.through + lately.map_or(0, |it| 2 * it.pause_ticks);
            let others =
                if spell.source != super::NAMELESS || due > self.judged { 0 } else { spell.others_since };
            spell.outnumbered = are_outnumbered(1.0, others).then_some(tick).or(spell.outnumbered);
            // A share that hovers about one half would otherwise change every rule's status at every beat.
            let is_growing =
                spell.outnumbered.is_some_and(|it| tick.since(it) < lease_ticks) && are_outnumbered(1.5, 0);
            let was_growing = std::mem::replace(&mut spell.is_growing, is_growing);
            spell.has_ended = was_growing && !is_growing;
            let lasts =
                spell.through > self.judged && (is_growing || spell.through.since(spell.from) > SECOND);
            has_changed |= was_growing != is_growing || lasts;
        }
        self.judged = tick;
        has_changed
    }

    /// The gaps of the rule whose sums have this fingerprint, and whose shortest window begins at `start`.
    pub fn gaps(&self, rule: u64, start: Tick, tick: Tick, tolerance: f64) -> Vec<Gap> {
        let [good, rejected, late] = self.tallies.each_ref().map(|it| it.at(tick.0));
        let mut lasting = (rejected + late > good.max(STRAYS[0] as f64)).then(|| cause(late > rejected));
        let mut gaps = Vec::new();
        for spell in self.spells.iter().filter(|it| it.from <= tick) {
            let lines = spell.rejected.saturating_add(spell.late) as f64;
            let per_tick = lines / (spell.through.since(spell.from) + 1).max(SECOND) as f64;
            let share = spell.shares.get(&rule).copied().unwrap_or(1.0) * (per_tick / spell.usual).min(1.0);
            let cause = cause(spell.late > spell.rejected);
            let forbids_safe = spell.is_growing && spell.through >= start.min(tick - LATE_SPAN_TICKS);
            lasting = forbids_safe.then(|| cause.clone()).or(lasting);
            if forbids_safe || exceeds(share, tolerance) {
                let (from, through, is_growing) =
                    (spell.from, spell.through.min(tick), forbids_safe && !spell.has_paused);
                gaps.push(Gap { cause, from, through, is_growing, part: Part::of(share), ..Gap::WHOLE });
            }
        }
        // Good records are coming again, so the ticks to come lack nothing. They do not outnumber the others yet.
        let lasting = lasting.filter(|_| !gaps.iter().any(|gap| gap.is_growing));
        let empty = |cause| Gap {
            cause,
            from: tick,
            through: tick,
            is_growing: true,
            part: Part::of(0.0),
            ..Gap::WHOLE
        };
        gaps.extend(lasting.map(empty));
        gaps
    }

    pub fn move_ticks(&mut self, window_ticks: u64, moved: impl Fn(Tick) -> Tick) {
        *self = self.following(window_ticks);
        self.recall_old_spells();
        let lately = self.lately.values_mut().flat_map(|it| &mut it.ticks).map(|(tick, _)| tick);
        let spells = self
            .spells
            .iter_mut()
            .flat_map(|it| [&mut it.from, &mut it.through].into_iter().chain(&mut it.outnumbered));
        lately.chain(spells).for_each(|tick| *tick = moved(*tick));
    }
}

impl Spell {
    fn new(source: u64, from: Tick, through: Tick, [rejected, late]: [u64; 2], usual: f64) -> Self {
        let (shares, outnumbered, is_growing, has_paused, has_ended) = Default::default();
        Self {
            source,
            from,
            through,
            rejected,
            late,
            usual,
            shares,
            outnumbered,
            others_since: 0,
            is_growing,
            has_paused,
            has_ended,
        }
    }
}

fn cause(is_late: bool) -> Caveat {
    if is_late { Caveat::LateRecords } else { Caveat::InputBlocked }
}

//! Which silent keys the site remembered at each past beat, for audits.
//!
//! A silent key is across its limit until every site has forgotten it. The log is seldom kept for that long, so it cannot
//! say when that was.

mod file;

use std::collections::{BTreeMap, HashMap, VecDeque};

use safezone_protocol::{Caveat, Gaps, GroupSums, SealedTick, Tick};
use safezone_rules::{GroupKey, Rule};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::file::{FILE, SilentKeysFile};
use crate::sequencer::CATCH_UP_TICKS;

/// A history keeps this many beats and forgotten keys together, and then drops its oldest beats.
const MAX_ITEMS: usize = 1 << 20;

/// The history of each table that remembers silent keys, for as long as the log has its ticks.
#[derive(Default)]
pub struct SilentKeys {
    /// By [`table_of`].
    histories: BTreeMap<u64, History>,
    /// What has not been saved yet.
    news: Vec<Update>,
}

/// A key's hash, and when it had come.
type Stay = (u64, Tick);

#[derive(Clone, Default)]
struct History {
    /// The keys of the newest beat, without their sums.
    newest: GroupSums,
    /// In place of those, if an earlier process sealed that beat.
    inherited: HashMap<u64, Tick>,
    /// Whether one did.
    is_inherited: bool,
    /// Oldest first.
    beats: VecDeque<Beat>,
    items: usize,
}

#[derive(Clone, Serialize, Deserialize)]
struct Beat {
    tick: Tick,
    /// Whether the table lacked no key.
    is_whole: bool,
    /// Each key that the beat before had and this one has not.
    forgotten: Vec<Stay>,
}

/// The next beats of a history.
#[derive(Serialize, Deserialize)]
struct Update {
    table: u64,
    /// Whether they replace the earlier ones.
    starts_anew: bool,
    beats: Vec<Beat>,
    /// The keys of the last of them that are new since the update before.
    came: Vec<Stay>,
}

impl SilentKeys {
    /// Takes in the tables of a tick. The log has lost its batches up to the tick `removed`.
    pub fn note(&mut self, sealed: &SealedTick, removed: Tick) {
        for (index, table) in &sealed.groups {
            let rule = &sealed.rules.rules()[*index];
            if rule.key_limits.forget_after_ticks > 0 {
                let (id, gaps) = (table_of(rule), Gaps::of_rule(&sealed.gaps, *index));
                self.news.extend(self.histories.entry(id).or_default().push(id, sealed.tick, table, gaps));
            }
        }
        self.histories.values_mut().for_each(|history| history.trim(removed));
        self.histories.retain(|_, history| !history.beats.is_empty());
    }

    /// Whether the rule's table had a key at `tick`, if that is still known.
    pub fn had(&self, rule: &Rule, key: &GroupKey, tick: Tick) -> Option<bool> {
        let History { newest, inherited, beats, .. } = self.histories.get(&table_of(rule))?;
        let place = beats.binary_search_by_key(&tick, |beat| beat.tick).ok()?;
        let (hash, forgotten) =
            (xxh3_64(key.as_bytes()), beats.range(place + 1..).flat_map(|it| &it.forgotten));
        let ended_stays = forgotten.filter(|(its, _)| *its == hash).map(|(_, arrival)| *arrival);
        let last_stay = inherited.get(&hash).copied().unwrap_or(newest.seniority(newest.slot_of(key)).0);
        let had = ended_stays.chain([last_stay]).any(|arrival| arrival <= tick);
        (had || beats[place].is_whole).then_some(had)
    }
}

/// A hash of all that decides which keys a rule's table has.
fn table_of(rule: &Rule) -> u64 {
    let limits = rule.key_limits;
    let limits = [limits.max_groups as u64, limits.max_key_bytes as u64, limits.forget_after_ticks];
    let windows = rule.windows.iter().flat_map(|it| [it.ticks, it.offset_ticks]);
    let numbers = rule.sum_keys().iter().copied().chain(windows).chain(limits);
    xxh3_64(&Vec::from_iter(numbers.flat_map(u64::to_le_bytes)))
}

fn stay(table: &GroupSums, slot: usize) -> Option<Stay> {
    Some((xxh3_64(table.key(slot)?.as_bytes()), table.seniority(Some(slot)).0))
}

impl History {
    fn push(&mut self, id: u64, tick: Tick, table: &GroupSums, gaps: &Gaps) -> Option<Update> {
        let last = self.beats.back().map(|beat| beat.tick);
        // A start seals the last ticks of the process before it once more, with the keys that they had.
        let repeated_ticks = if self.is_inherited { CATCH_UP_TICKS } else { 0 };
        if last.is_some_and(|last| (tick..=tick + repeated_ticks).contains(&last)) {
            return None;
        }
        self.is_inherited = false;
        // A fill brings keys that came before beats which lacked them. And a clock that was set back has ticks sealed anew.
        let starts_anew = last.is_none() || gaps.has(&Caveat::Filling) || last > Some(tick);
        if starts_anew {
            *self = Self::default();
        }
        if gaps.has(&Caveat::Filling) {
            return Some(Self::default().into_update(id));
        }
        let old = std::mem::replace(&mut self.newest, table.project(&[]));
        let changed = self.newest.changed_since(&old);
        let only_in = |one: &GroupSums, other: &GroupSums| {
            let is_alone =
                |slot: &&usize| one.key(**slot).is_some_and(|key| other.find(key.as_bytes()).is_none());
            Vec::from_iter(changed.iter().filter(is_alone).filter_map(|&slot| stay(one, slot)))
        };
        let (mut forgotten, came) = (only_in(&old, &self.newest), only_in(&self.newest, &old));
        let mut inherited = std::mem::take(&mut self.inherited);
        for (hash, arrival) in &came {
            forgotten.extend(inherited.remove_entry(hash).filter(|(_, earlier)| earlier < arrival));
        }
        forgotten.extend(inherited);
        let beat = Beat { tick, is_whole: gaps.is_empty(), forgotten };
        self.push_beat(beat.clone());
        Some(Update { table: id, starts_anew, beats: vec![beat], came })
    }

    fn push_beat(&mut self, beat: Beat) {
        self.items += 1 + beat.forgotten.len();
        self.beats.push_back(beat);
    }

    /// Takes in what an earlier process has saved.
    fn inherit(&mut self, Update { starts_anew, beats, came, .. }: Update) {
        if starts_anew {
            *self = Self::default();
        }
        for beat in beats {
            beat.forgotten.iter().for_each(|(hash, _)| _ = self.inherited.remove(hash));
            self.push_beat(beat);
        }
        self.inherited.extend(came);
        self.is_inherited = true;
    }

    fn into_update(self, table: u64) -> Update {
        let came = (0..self.newest.slots()).filter_map(|slot| stay(&self.newest, slot));
        Update {
            table,
            starts_anew: true,
            came: came.chain(self.inherited).collect(),
            beats: self.beats.into(),
        }
    }

    fn trim(&mut self, removed: Tick) {
        while let Some(beat) = self.beats.pop_front_if(|beat| beat.tick <= removed || self.items > MAX_ITEMS)
        {
            self.items -= 1 + beat.forgotten.len();
        }
    }
}

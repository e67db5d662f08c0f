//! Which silent keys the site remembered at each past beat, for audits.
//!
//! A silent key is across its limit until every site has forgotten it. The log is seldom kept for that long, so it cannot
//! say when that was.

use std::collections::VecDeque;

use safezone_protocol::{Caveat, Gaps, GroupSums, SealedTick, Tick};
use safezone_rules::{GroupKey, KeyLimits, Rule, Window as Lookback};
use xxhash_rust::xxh3::xxh3_64;

/// A history keeps this many beats and forgotten keys together, and then drops its oldest beats.
const MAX_ITEMS: usize = 1 << 20;

/// The history of each table that remembers silent keys, for as long as the log has its ticks.
#[derive(Default)]
pub struct SilentKeys(Vec<History>);

struct History {
    sum_keys: Vec<u64>,
    windows: Vec<Lookback>,
    limits: KeyLimits,
    /// The keys of the newest beat, without their sums.
    newest: GroupSums,
    /// Oldest first.
    beats: VecDeque<Beat>,
    items: usize,
}

struct Beat {
    tick: Tick,
    /// Whether the table lacked no key.
    is_whole: bool,
    /// Each key that the beat before had and this one has not: its hash, and when it had come.
    forgotten: Vec<(u64, Tick)>,
}

impl SilentKeys {
    /// Takes in the tables of a tick. The log has lost its batches up to the tick `removed`.
    pub fn note(&mut self, sealed: &SealedTick, removed: Tick) {
        for (index, table) in &sealed.groups {
            let rule = &sealed.rules.rules()[*index];
            if rule.key_limits.forget_after_ticks > 0 {
                let place = self.0.iter().position(|history| history.is_of(rule)).unwrap_or_else(|| {
                    self.0.push(History::new(rule));
                    self.0.len() - 1
                });
                self.0[place].push(sealed.tick, table, Gaps::of_rule(&sealed.gaps, *index));
            }
        }
        self.0.iter_mut().for_each(|history| history.trim(removed));
        self.0.retain(|history| !history.beats.is_empty());
    }

    /// Whether the rule's table had a key at `tick`, if that is still known.
    pub fn had(&self, rule: &Rule, key: &GroupKey, tick: Tick) -> Option<bool> {
        let History { newest, beats, .. } = self.0.iter().find(|history| history.is_of(rule))?;
        let place = beats.binary_search_by_key(&tick, |beat| beat.tick).ok()?;
        let (hash, forgotten) =
            (xxh3_64(key.as_bytes()), beats.range(place + 1..).flat_map(|it| &it.forgotten));
        let ended_stays = forgotten.filter(|(its, _)| *its == hash).map(|(_, arrival)| *arrival);
        let had = ended_stays.chain([newest.seniority(newest.slot_of(key)).0]).any(|arrival| arrival <= tick);
        (had || beats[place].is_whole).then_some(had)
    }
}

impl History {
    fn new(rule: &Rule) -> Self {
        let (newest, beats, items) = Default::default();
        let (sum_keys, windows) = (rule.sum_keys().into(), rule.windows.clone());
        Self { sum_keys, windows, limits: rule.key_limits, newest, beats, items }
    }

    fn is_of(&self, rule: &Rule) -> bool {
        self.sum_keys == rule.sum_keys() && self.windows == rule.windows && self.limits == rule.key_limits
    }

    fn push(&mut self, tick: Tick, table: &GroupSums, gaps: &Gaps) {
        let last = self.beats.back().map(|beat| beat.tick);
        if last == Some(tick) {
            return;
        }
        // A fill brings keys that came before beats which lacked them. And a clock that was set back has ticks sealed anew.
        if gaps.has(&Caveat::Filling) || last > Some(tick) {
            (self.newest, self.beats, self.items) = Default::default();
        }
        let old = std::mem::replace(&mut self.newest, table.project(&[]));
        let forgotten = Vec::from_iter(self.newest.changed_since(&old).into_iter().filter_map(|slot| {
            let key = old.key(slot)?.as_bytes();
            self.newest.find(key).is_none().then(|| (xxh3_64(key), old.seniority(Some(slot)).0))
        }));
        self.items += 1 + forgotten.len();
        self.beats.push_back(Beat { tick, is_whole: gaps.is_empty(), forgotten });
    }

    fn trim(&mut self, removed: Tick) {
        while let Some(beat) = self.beats.pop_front_if(|beat| beat.tick <= removed || self.items > MAX_ITEMS)
        {
            self.items -= 1 + beat.forgotten.len();
        }
    }
}

//! The sets as a checkpoint holds them. A restarted site answers for no earlier tick, so hashes that have left are not saved.

use safezone_protocol::Tick;
use safezone_rules::RuleSet;
use safezone_rules::distinct::HASH_END;
use serde::{Deserialize, Serialize};

use super::sets::KeySets;
use super::{Distinct, Entry, Shared};
use crate::varint;
use crate::window::UnseenGaps;
use crate::window::keyed::turned_away::TurnedAway;
use crate::window::saved_parts::MAX_COUNT;

/// The sets of a window's distinct rules, in order.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SavedDistinct(Vec<SavedEntry>);

#[derive(Debug, Serialize, Deserialize)]
struct SavedEntry {
    fill_until: Option<Tick>,
    gaps: UnseenGaps,
    whole_from: Tick,
    refused: TurnedAway,
    /// For each key: its text, the tick from which it is whole, and its hashes. Each of those is followed by the ticks
    /// that it stays for.
    sets: Vec<u8>,
}

impl SavedDistinct {
    /// Whether the window had no distinct rule.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Distinct {
    pub fn save(&self, tick: Tick) -> SavedDistinct {
        let saved = |entry: &Entry| {
            let (all, mut sets, mut hashes) = (entry.sets.lock(), Vec::new(), Vec::new());
            for (key, set) in all.iter() {
                hashes.clear();
                for (hash, until) in set.remaining(tick) {
                    varint::put(&mut hashes, hash);
                    varint::put(&mut hashes, until.since(tick));
                }
                varint::put_bytes(&mut sets, key);
                varint::put(&mut sets, set.whole_from.0);
                varint::put_bytes(&mut sets, &hashes);
            }
            let (whole_from, refused) = (all.whole_from, all.refused.clone());
            SavedEntry { fill_until: entry.fill_until, gaps: entry.gaps.clone(), whole_from, refused, sets }
        };
        SavedDistinct(self.0.iter().map(saved).collect())
    }

    /// `None` unless what was saved at `tick` fits these rules, which have run since `from`.
    pub fn restore(
        SavedDistinct(saved): SavedDistinct,
        rules: &RuleSet,
        from: Tick,
        tick: Tick,
    ) -> Option<Self> {
        let mut all = Self::new(rules);
        (all.0.len() == saved.len()).then_some(())?;
        for (entry, saved) in all.0.iter_mut().zip(saved) {
            saved.fill_until.is_none_or(|until| until == from).then_some(())?;
            let mut sets = restore_sets(&saved.sets, tick)?;
            (sets.whole_from, sets.refused) = (saved.whole_from, saved.refused);
            (entry.sets, entry.fill_until, entry.gaps) = (Shared::new(sets), saved.fill_until, saved.gaps);
        }
        Some(all)
    }
}

fn restore_sets(mut bytes: &[u8], tick: Tick) -> Option<KeySets> {
    let (mut sets, mut hashes) = (KeySets::default(), Vec::new());
    while !bytes.is_empty() {
        let (key, whole_from) = (varint::take_bytes(&mut bytes)?, Tick(varint::take(&mut bytes)?));
        let mut packed = varint::take_bytes(&mut bytes)?;
        while !packed.is_empty() {
            let hash = varint::take(&mut packed).filter(|hash| *hash < HASH_END)?;
            hashes.push((hash, tick + varint::take(&mut packed).filter(|ticks| *ticks < MAX_COUNT)?));
        }
        sets.put(key, whole_from, hashes.drain(..), tick);
    }
    Some(sets)
}

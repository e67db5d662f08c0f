//! What a leader has last heard of each site's part of the totals that fire on silence, for the next leader or an edited rule.
//!
//! Without it, a missing site might have any part of such a total, and no outage could page until that site counted as dead.
//! It is only ever a stand-in, so no status is wrong if it is old or lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::stand_ins::{LastWord, Rows, fires_on_silence};
use super::{Monitor, Prover};
use crate::timing::ABSENCE_TICKS;
use crate::{LogId, Now, SiteId, Tick};

/// What all rules together may take in the store. A site takes about 20 bytes, or as many for each key.
const STORED_BYTES: usize = 256 << 10;

/// No stand-in is of more rows of sums than this, nor are the sites at hand of all rules together.
const ROWS_MAX: usize = 10_000;

/// One site's sums.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Word {
    site: SiteId,
    /// How many ticks older they are than their entry.
    age: u64,
    sums: Rows,
    totals: Rows,
    /// How many ticks after the word's own tick [`LastWord::totals_tick`] is.
    totals_after: u64,
    may_lack_keys: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Entry {
    /// The stand-in of a site that has been absent since that tick.
    Absent(Tick, Word),
    /// The newest sums of all the sites that were at hand at that tick. Any of them may be lost with the leader.
    AtHand(Tick, Vec<Word>),
    /// The sites that had so few keys at that tick that they pushed them all.
    Small(Tick, Vec<SiteId>),
}

/// The entries of some monitors, by their [digests](Monitor::digest_of_sums).
#[derive(Clone, Debug, Default)]
pub(crate) struct LastSums {
    entries: BTreeMap<u64, Vec<Entry>>,
    rows_at_hand: usize,
}

impl Word {
    fn new(site: SiteId, word: &LastWord, tick: Tick) -> Self {
        Self {
            site,
            age: tick.since(word.tick),
            sums: word.sums.clone(),
            totals: word.totals.clone(),
            totals_after: word.totals_tick.since(word.tick),
            may_lack_keys: word.may_lack_keys,
        }
    }

    fn recall(&self, tick: Tick, log: LogId) -> LastWord {
        let Self { age, sums, totals, totals_after, may_lack_keys, .. } = self.clone();
        let tick = tick - age;
        let totals_tick = Tick(tick.0.saturating_add(totals_after));
        LastWord { tick, log, sums, totals, totals_tick, may_lack_keys, ..LastWord::default() }
    }
}

impl LastSums {
    /// As many entries as the store has room for: those of absent sites first, and the smallest first.
    /// A change to this encoding needs another tag in the store's schema.
    pub fn encode(&self) -> Arc<[u8]> {
        let entries =
            self.entries.iter().flat_map(|(digest, entries)| entries.iter().map(move |it| (digest, it)));
        let mut encoded =
            Vec::from_iter(entries.filter_map(|it| {
                Some((!matches!(it.1, Entry::Absent(..)), postcard::to_allocvec(&it).ok()?))
            }));
        encoded.sort_by_key(|(is_at_hand, bytes)| (*is_at_hand, bytes.len()));
        let mut all = Vec::new();
        for (_, bytes) in encoded {
            if all.len() + bytes.len() <= STORED_BYTES {
                all.extend(bytes);
            }
        }
        all.into()
    }

    pub(super) fn note_small_sites(&mut self, digest: u64, now: Now, sites: Vec<SiteId>) {
        if !sites.is_empty() {
            self.entries.entry(digest).or_default().push(Entry::Small(now.tick(), sites));
        }
    }

    /// After a long stop, or in a backup, those may have many keys by now.
    pub(super) fn small_sites(&self, digest: u64, now: Now) -> Option<&[SiteId]> {
        self.entries.get(&digest)?.iter().find_map(|entry| match entry {
            Entry::Small(tick, sites) if now.tick().0.abs_diff(tick.0) < ABSENCE_TICKS => Some(&sites[..]),
            _ => None,
        })
    }

    pub fn decode(mut bytes: &[u8]) -> Self {
        let mut all = Self::default();
        while let Ok(((digest, entry), rest)) = postcard::take_from_bytes(bytes) {
            all.entries.entry(digest).or_default().push(entry);
            bytes = rest;
        }
        all
    }
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// Names its rule, its region and what its sums mean.
    pub(super) fn digest_of_sums(&self) -> u64 {
        self.names().digest() ^ self.rule().sums_fingerprint
    }

    /// Whether what the store has is outdated, since this was last asked.
    pub fn take_news_of_sums(&mut self) -> bool {
        self.stand_ins.take_news() && fires_on_silence(self.rule())
    }

    /// Adds what it knows to `all`.
    pub fn note_last_sums(&self, now: Now, all: &mut LastSums) {
        let (rule, tick) = (&**self.rule(), now.tick());
        if !fires_on_silence(rule) {
            return;
        }
        let entries = all.entries.entry(self.digest_of_sums()).or_default();
        for (site, it) in self.stand_ins.iter() {
            if it.counts_at(rule, tick) && it.word.sums.len() <= ROWS_MAX {
                entries.push(Entry::Absent(it.since, Word::new(site, &it.word, it.since)));
            }
        }
        let recalled = self.stand_ins.recalled().map(|(site, word)| (site, Word::new(site, word, tick)));
        let newest = self.prover.newest_words(ROWS_MAX.saturating_sub(all.rows_at_hand)).into_iter();
        let newest = newest.filter_map(|(site, word)| {
            Some((site, Word::new(site, &self.stand_ins.to_store(rule, site, word, tick)?, tick)))
        });
        let by_site = BTreeMap::from_iter(recalled.chain(newest));
        all.rows_at_hand += by_site.values().map(|word| word.sums.len()).sum::<usize>();
        entries.push(Entry::AtHand(tick, by_site.into_values().collect()));
    }

    /// Goes on from what was known of its sums before it started. `log_of` gives the log that a site last had.
    pub fn recall_last_sums(&mut self, now: Now, all: &LastSums, log_of: impl Fn(SiteId) -> LogId) {
        for entry in all.entries.get(&self.digest_of_sums()).into_iter().flatten() {
            match entry {
                Entry::Absent(since, word) => {
                    let since = (*since).min(now.tick());
                    let last = word.recall(since, log_of(word.site));
                    self.stand_ins.add(self.subject.names.rule(), word.site, last, since);
                }
                Entry::Small(..) => {}
                // After a long stop, or in a backup, these say too little of what a site has now.
                Entry::AtHand(tick, _) if now.tick().0.abs_diff(tick.0) >= ABSENCE_TICKS => {}
                Entry::AtHand(tick, words) => {
                    for word in words {
                        self.stand_ins
                            .recall(word.site, word.recall((*tick).min(now.tick()), log_of(word.site)));
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_store_keeps_the_absent_sites_and_the_small_rules() {
        let word = |keys: u64| {
            let sums = (0..keys).map(|key| (!key, [1])).collect();
            Word::new(SiteId(0), &LastWord { sums, ..LastWord::default() }, Tick(0))
        };
        let at_hand = |keys| vec![Entry::AtHand(Tick(0), vec![word(keys)])];
        let absent = Entry::Absent(Tick(0), word(10_000));
        let large = (0..10).map(|digest| (digest, at_hand(9_000)));
        let entries = large.chain([(10, at_hand(1)), (11, vec![absent])]).collect();
        let bytes = LastSums { entries, ..LastSums::default() }.encode();
        assert!(bytes.len() <= STORED_BYTES);
        assert_eq!(Vec::from_iter(LastSums::decode(&bytes).entries.into_keys()), [0, 10, 11]);
    }
}

//! What a leader has last heard of each site's sums, for the next leader or an edited rule.
//!
//! Without it, a missing site might have any part of a value. Its absence could then page, it would hold every incident, and no
//! outage could page until it counted as dead. It is only ever a guess, so no status is wrong if it is old or lost.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_rules::Rule;
use serde::{Deserialize, Serialize};

use super::{Monitor, Prover};
use crate::message::ledger::Bucket;
use crate::monitor::parts::rows::{Rows, add_scaled};
use crate::monitor::parts::{LastWord, Origin, SiteSums, Unstated, may_fire_on_silence};
use crate::monitor::scope::Scope;
use crate::store::generation::scope_digest;
use crate::timing::ABSENCE_TICKS;
use crate::{LogId, Now, SiteId, Tick};

/// What all rules together may take in the store. A site takes about 20 bytes, or as many for each key.
const STORED_BYTES: usize = 256 << 10;

/// The lists of all rosters may take this much on top. A bucket takes 4 bytes.
const ROSTER_BYTES: usize = 128 << 10;

/// No last word is of more rows of sums than this, nor are the sites at hand of all rules together.
const ROWS_MAX: usize = 10_000;

/// The store has room for no more rows than this, so no more of the absent sites' are taken down.
const ABSENT_ROWS_MAX: usize = STORED_BYTES / 8;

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

/// The rest of a [`LastWord`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Details {
    floors: Rows<f64>,
    /// Not used any more.
    with_refused: Option<Rows>,
    earlier: Rows,
}

/// The store holds it by the place of its variant, so new ones go at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Entry {
    /// An [`Entry::Absent`] with no details, as an earlier release has stored it.
    BareAbsent(Tick, Word),
    /// The same for an [`Entry::AtHand`].
    BareAtHand(Tick, Vec<Word>),
    /// The sites that had so few keys at that tick that they pushed them all.
    Small(Tick, Vec<SiteId>),
    /// The last word of a site that has been absent since that tick.
    Absent(Tick, Box<(Word, Details)>),
    /// The newest sums of the sites that were at hand at that tick. Any of them may be lost with the leader.
    AtHand(Tick, Vec<(Word, Details)>),
    /// What the sums [add up](Monitor::digest_of_records), and the length of each one's window.
    Windows(u64, Vec<u64>),
    /// Not used any more.
    NeverHeard(Tick, BTreeMap<SiteId, Tick>),
    /// The names of the silent keys that an absent site may be the only one to know.
    Names(SiteId, Vec<Vec<u8>>),
    /// The same for a site that was at hand.
    NamesAtHand(SiteId, Vec<Vec<u8>>),
    /// The sites whose words [lack a whole past](LastWord::had_whole_past), and those whose words are [of the store](Origin::Store).
    Doubts(Vec<SiteId>, Vec<SiteId>),
    /// The buckets on the roster of a family, or `None` if they are too many to list. See [`Unstated`].
    Roster(Option<BTreeSet<Bucket>>),
}

impl Entry {
    fn names(&self) -> Option<(SiteId, &[Vec<u8>])> {
        if let Self::Names(site, names) | Self::NamesAtHand(site, names) = self {
            Some((*site, names))
        } else {
            None
        }
    }

    fn with_details(self) -> Self {
        let plain = |word| (word, Details::default());
        match self {
            Self::BareAbsent(since, word) => Self::Absent(since, Box::new(plain(word))),
            Self::BareAtHand(tick, words) => Self::AtHand(tick, words.into_iter().map(plain).collect()),
            other => other,
        }
    }
}

/// The entries of some monitors, by their [digests](Monitor::digest_of_sums).
#[derive(Clone, Debug, Default)]
pub(crate) struct LastSums {
    entries: BTreeMap<u64, Vec<Entry>>,
    /// The monitors that may fire on silence. They cannot page in time without their entries.
    first: BTreeSet<u64>,
    rows_at_hand: usize,
    absent_rows: usize,
}

impl Word {
    fn of(site: SiteId, word: &LastWord, tick: Tick) -> (Self, Details) {
        let (age, totals_after) = (tick.since(word.tick), word.totals_tick.since(word.tick));
        let LastWord { sums, totals, may_lack_keys, floors, earlier, unstated, .. } = word.clone();
        let may_lack_keys = may_lack_keys || !matches!(unstated, Unstated::None);
        (
            Self { site, age, sums: sums.iter().collect(), totals, totals_after, may_lack_keys },
            Details { floors, with_refused: None, earlier },
        )
    }

    fn recall(&self, details: &Details, tick: Tick, log: LogId) -> LastWord {
        let Self { age, sums, totals, totals_after, may_lack_keys, .. } = self.clone();
        let Details { floors, earlier, .. } = details.clone();
        let tick = tick - age;
        let totals_tick = Tick(tick.0.saturating_add(totals_after));
        LastWord {
            tick,
            log,
            sums: sums.into(),
            totals,
            totals_tick,
            may_lack_keys,
            floors,
            earlier,
            ..LastWord::default()
        }
    }
}

impl LastWord {
    /// What it says under a rule whose windows have had these lengths until an edit.
    fn stretched_from(self, lengths: &[u64], rule: &Rule) -> Self {
        let times = || rule.windows.iter().zip(lengths).map(|(new, old)| new.ticks as f64 / *old as f64);
        let stretch = |rows: &Rows| {
            rows.map(|old| {
                let mut sums = vec![0; old.len()];
                add_scaled(rule, &mut sums, old, times());
                sums
            })
        };
        let least = times().fold(f64::INFINITY, f64::min);
        Self {
            sums: SiteSums::new(stretch(self.sums.rows()), self.sums.asked().clone(), lengths.len()),
            totals: stretch(&self.totals),
            earlier: stretch(&self.earlier),
            floors: self.floors.map(|floor| [floor[0] * least]),
            ..self
        }
    }
}

fn rows_in(word: &LastWord) -> usize {
    (word.sums.len() + word.floors.len()).max(1)
}

impl LastSums {
    /// As many entries as the store has room for: those of totals that fire on silence first, then those of absent sites,
    /// and then the smallest. The names of the sites at hand get what room is left.
    pub fn encode(&self) -> Arc<[u8]> {
        let entries =
            self.entries.iter().flat_map(|(digest, entries)| entries.iter().map(move |it| (digest, it)));
        let (rosters, entries): (Vec<_>, Vec<_>) = entries.partition(|it| matches!(it.1, Entry::Roster(_)));
        let mut encoded = Vec::from_iter(entries.into_iter().filter_map(|it| {
            // A coordinator stops reading at an entry that its release does not know.
            let is_spare = (matches!(it.1, Entry::Doubts(..)), matches!(it.1, Entry::NamesAtHand(..)));
            Some((
                (is_spare, !self.first.contains(it.0), !matches!(it.1, Entry::Absent(..))),
                postcard::to_allocvec(&it).ok()?,
            ))
        }));
        encoded.sort_by_key(|(rank, bytes)| (*rank, bytes.len()));
        let mut all = Vec::new();
        for (_, bytes) in encoded {
            if all.len() + bytes.len() <= STORED_BYTES {
                all.extend(bytes);
            }
        }
        // No roster may be left out, since that would make a word say too much.
        let most = all.len() + ROSTER_BYTES;
        for (digest, roster) in rosters {
            let listed =
                postcard::to_allocvec(&(digest, roster)).ok().filter(|it| all.len() + it.len() <= most);
            all.extend(
                listed
                    .or_else(|| postcard::to_allocvec(&(digest, Entry::Roster(None))).ok())
                    .unwrap_or_default(),
            );
        }
        all.into()
    }

    pub(in crate::monitor) fn note_small_sites(&mut self, digest: u64, now: Now, sites: Vec<SiteId>) {
        if !sites.is_empty() {
            self.entries.entry(digest).or_default().push(Entry::Small(now.tick(), sites));
        }
    }

    /// After a long stop, or in a backup, those may have many keys by now.
    pub(in crate::monitor) fn small_sites(&self, digest: u64, now: Now) -> Option<&[SiteId]> {
        self.entries.get(&digest)?.iter().find_map(|entry| match entry {
            Entry::Small(tick, sites) if now.tick().0.abs_diff(tick.0) < ABSENCE_TICKS => Some(&sites[..]),
            _ => None,
        })
    }

    /// Adds to the buckets of a family.
    pub(in crate::monitor) fn note_roster(&mut self, digest: u64, buckets: Option<BTreeSet<Bucket>>) {
        let entries = self.entries.entry(digest).or_default();
        let all = match entries.pop() {
            Some(Entry::Roster(old)) => old.zip(buckets).map(|(old, new)| &old | &new),
            _ => buckets,
        };
        entries.push(Entry::Roster(all));
    }

    pub(in crate::monitor) fn roster(&self, digest: u64) -> Option<Option<&BTreeSet<Bucket>>> {
        if let Entry::Roster(buckets) = self.entries.get(&digest)?.first()? {
            Some(buckets.as_ref())
        } else {
            None
        }
    }

    pub(in crate::monitor) fn note_names(
        &mut self,
        digest: u64,
        site: SiteId,
        is_at_hand: bool,
        names: Vec<Vec<u8>>,
    ) {
        let entry = if is_at_hand { Entry::NamesAtHand } else { Entry::Names };
        self.entries.entry(digest).or_default().push(entry(site, names));
    }

    pub fn decode(mut bytes: &[u8]) -> Self {
        let mut all = Self::default();
        while let Ok(((digest, entry), rest)) = postcard::take_from_bytes(bytes) {
            all.entries.entry(digest).or_default().push(Entry::with_details(entry));
            bytes = rest;
        }
        all
    }
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// Names its rule, its region and what its sums mean.
    pub(in crate::monitor) fn digest_of_sums(&self) -> u64 {
        self.names().digest() ^ self.rule().sums_fingerprint
    }

    /// The same, whatever its windows are. A rule without keys shares it with any that adds up the same over the same sites.
    /// Which keys a word has depends on its rule's limit.
    fn digest_of_records(&self) -> u64 {
        let rule = self.rule();
        let keys = rule.sum_keys().iter().map(|key| key.to_le_bytes());
        let seed = match rule.is_keyed() {
            true => self.names().digest() ^ u64::from(rule.key_limits.forget_after_ticks > 0),
            false => scope_digest(&format!("{:?}", rule.sites), self.names().labels().0.iter()),
        };
        keys.fold(seed, |digest, key| xxhash_rust::xxh3::xxh3_64_with_seed(&key, digest))
    }

    /// Its entries, or else those of the same records under other windows or another name, with the lengths that these had.
    fn entries_in<'a>(&self, all: &'a LastSums) -> Option<(&'a [Entry], Option<&'a [u64]>)> {
        let digest = self.digest_of_records();
        let before_edit = |entries: &'a Vec<Entry>| {
            entries.iter().rev().find_map(|entry| match entry {
                Entry::Windows(of, lengths) if *of == digest => Some((&entries[..], Some(&lengths[..]))),
                _ => None,
            })
        };
        let own = all.entries.get(&self.digest_of_sums()).map(|entries| (&entries[..], None));
        own.or_else(|| all.entries.values().find_map(before_edit))
    }

    /// The names that it has stored for each site.
    pub(in crate::monitor) fn names_in<'a>(
        &self,
        all: &'a LastSums,
    ) -> impl Iterator<Item = (SiteId, &'a [Vec<u8>])> + use<'a, P> {
        self.entries_in(all).unwrap_or_default().0.iter().filter_map(Entry::names)
    }

    /// Whether what the store has is outdated, since this was last asked.
    pub fn take_news_of_sums(&mut self) -> bool {
        std::mem::take(&mut self.absences.words.has_news) | self.prover.take_news_of_words()
    }

    /// Adds what it knows to `all`, which must have its names by now.
    pub fn note_last_sums(&self, now: Now, scope: &Scope, all: &mut LastSums) {
        let (rule, tick) = (&**self.rule(), now.tick());
        all.first.extend(may_fire_on_silence(rule).then(|| self.digest_of_sums()));
        let entries = all.entries.entry(self.digest_of_sums()).or_default();
        // A last word does not age during an incident, and may be all that knows of a key which waits to fire.
        let has_alert = LazyCell::new(|| self.keys.alerts().any(|(_, it)| !it.alert.is_calm()));
        let named = BTreeSet::from_iter(entries.iter().filter_map(Entry::names).map(|(site, _)| site));
        let words = &self.absences.words;
        for (site, word, since) in words.iter() {
            let (rows, counts) =
                (rows_in(word), tick < since + rule.span_ticks().max(rule.unseen_for_ticks()));
            if rows <= ROWS_MAX.min(ABSENT_ROWS_MAX - all.absent_rows)
                && (counts || named.contains(&site) || *has_alert)
            {
                all.absent_rows += rows;
                entries.push(Entry::Absent(since, Box::new(Word::of(site, word, since))));
            }
        }
        let recalled = words.recalled().map(|(site, word)| (site, word.clone()));
        let newest = self.prover.newest_words(ROWS_MAX.saturating_sub(all.rows_at_hand)).into_iter();
        let newest = newest.filter_map(|(site, word)| {
            Some((site, words.filled(rule, site, self.appraised(site, word, scope))?))
        });
        let by_site = BTreeMap::from_iter(recalled.chain(newest));
        let those = |test: fn(&LastWord) -> bool| {
            let all = words
                .iter()
                .map(|(site, word, _)| (site, word))
                .chain(by_site.iter().map(|(site, word)| (*site, word)));
            all.filter(|(_, word)| test(word)).map(|(site, _)| site).collect()
        };
        entries.push(Entry::Doubts(those(|it| !it.had_whole_past), those(|it| it.origin == Origin::Store)));
        all.rows_at_hand += by_site.values().map(rows_in).sum::<usize>();
        entries
            .push(Entry::Windows(self.digest_of_records(), rule.windows.iter().map(|it| it.ticks).collect()));
        entries.push(Entry::AtHand(
            tick,
            by_site.iter().map(|(site, word)| Word::of(*site, word, tick)).collect(),
        ));
    }

    /// Goes on from what was known of its sums before it started. `log_of` gives the log that a site last had.
    pub fn recall_last_sums(&mut self, now: Now, all: &LastSums, log_of: impl Fn(SiteId) -> LogId) {
        let (rule, (entries, lengths)) = (self.rule().clone(), self.entries_in(all).unwrap_or_default());
        let doubts = entries
            .iter()
            .find_map(|it| if let Entry::Doubts(young, old) = it { Some((young, old)) } else { None });
        // Under any other rule a word has every key's sums, or says that it has not.
        let is_lent_on_demand = !may_fire_on_silence(&rule) && rule.condition.key_zones().is_some();
        let recall = |word: &Word, details, tick, is_old: bool| {
            let mut last = word.recall(details, tick, log_of(word.site));
            last.had_whole_past =
                lengths.is_none() && doubts.is_some_and(|(young, _)| !young.contains(&word.site));
            if is_old || doubts.is_some_and(|(_, old)| old.contains(&word.site)) {
                last.origin = Origin::Store;
                last.may_lack_keys |= is_lent_on_demand;
            }
            if let Some(lengths) = lengths { last.stretched_from(lengths, &rule) } else { last }
        };
        for entry in entries {
            match entry {
                Entry::Absent(since, both) => {
                    let (since, (word, details)) = ((*since).min(now.tick()), &**both);
                    let last = recall(word, details, since, false);
                    self.absences.words.add(self.subject.names.rule(), word.site, last, since);
                }
                Entry::Small(..)
                | Entry::Names(..)
                | Entry::NamesAtHand(..)
                | Entry::Doubts(..)
                | Entry::Roster(..)
                | Entry::Windows(..)
                | Entry::NeverHeard(..)
                | Entry::BareAbsent(..)
                | Entry::BareAtHand(..) => {}
                // After a long stop, or in a backup, these say too little of what a site has now.
                Entry::AtHand(tick, _) if now.tick().0.abs_diff(tick.0) >= ABSENCE_TICKS => {}
                Entry::AtHand(tick, words) => {
                    for (word, details) in words {
                        let last = recall(word, details, (*tick).min(now.tick()), *tick != now.tick());
                        self.absences.words.recall(word.site, last);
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
            let sums = Rows::from_iter((0..keys).map(|key| (!key, [1]))).into();
            Word::of(SiteId(0), &LastWord { sums, ..LastWord::default() }, Tick(0))
        };
        let at_hand = |keys| vec![Entry::AtHand(Tick(0), vec![word(keys)])];
        let absent = Entry::Absent(Tick(0), Box::new(word(10_000)));
        let large = (0..10).map(|digest| (digest, at_hand(9_000)));
        let entries = large.chain([(10, at_hand(1)), (11, vec![absent])]).collect();
        let bytes = LastSums { entries, ..LastSums::default() }.encode();
        assert!(bytes.len() <= STORED_BYTES);
        assert_eq!(Vec::from_iter(LastSums::decode(&bytes).entries.into_keys()), [0, 10, 11]);
    }
}

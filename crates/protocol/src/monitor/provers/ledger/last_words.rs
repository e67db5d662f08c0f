//! What a site last stated, which is its last word while it is missing or its sums have a gap.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use safezone_zones::KeyZones;

use super::LedgerProver;
use super::family::LastSheets;
use crate::message::ledger::{Bucket, KeyId, Statement, Sums, Terms};
use crate::monitor::parts::rows::Rows;
use crate::monitor::parts::{LastWord, Origin, SiteSums, Unstated, may_fire_on_silence};
use crate::sums::add_up;
use crate::{Caveat, SiteId, Tick};

#[derive(Clone, Debug, Default)]
pub(super) struct TakenDown {
    /// The words that the kernel has yet to take.
    pub words: Vec<(SiteId, LastWord)>,
    /// The sites that have since stated nothing and been in no round. The kernel still has their words.
    pub sites: BTreeSet<SiteId>,
    /// It is kept until all the sites that are leaving have their words.
    of_note: Option<KeysOfNote>,
}

/// What the book says of the keys that may have an alert. It is the same for all the sites that leave together.
#[derive(Clone, Debug, Default)]
struct KeysOfNote {
    /// Each list is in order.
    all: Arc<[KeyId]>,
    pushed_by_all: Arc<[KeyId]>,
    pushed_by_some: Vec<KeyId>,
    /// See [`LastWord::all_sites`].
    all_sites: Arc<Rows>,
}

/// The rows of one last word.
#[derive(Default)]
struct Draft {
    sums: Vec<(KeyId, Sums)>,
    totals: Vec<(KeyId, Vec<i128>)>,
    floors: Vec<(KeyId, [f64; 1])>,
    /// By bucket.
    nameless_debts: Vec<(KeyId, [f64; 1])>,
}

impl LedgerProver {
    /// Takes down the words of the sites that are leaving, until those have had about `most` statements. True once it has
    /// them all. The book must not change until then, so that each word has the totals that all were still part of.
    pub(super) fn take_down_last_words(&mut self, most: usize) -> bool {
        let (mut work, mut sites) = (0, Vec::new());
        while work < most
            && let Some(site) = self.leaving.pop_front()
        {
            if self.is_mirrored(site) || self.taken_down.sites.insert(site) {
                work += self.cost_of_last_word(site);
                sites.push(site);
            }
        }
        let mut of_note = self.taken_down.of_note.take();
        let words = self.last_words_of(sites, &mut of_note);
        self.taken_down.words.extend(words);
        self.taken_down.of_note = of_note.filter(|_| !self.leaving.is_empty());
        self.is_out_of_time |= !self.leaving.is_empty();
        self.leaving.is_empty()
    }

    /// The words of as many sites at hand as have about so many `rows` in all, the shortest first.
    pub(super) fn words_at_hand(&self, mut rows: usize) -> Vec<(SiteId, LastWord)> {
        let of_note = self.named.count_of_note();
        let size = |site: &SiteId| {
            let keys =
                self.feeds.get(site).and_then(|feed| feed.keys()).filter(|_| may_fire_on_silence(&self.rule));
            let without_records = if self.was_away_all_term(*site) { 0 } else { of_note };
            (keys.unwrap_or(self.cost_of_last_word(*site) + without_records), *site)
        };
        let mut sizes = Vec::from_iter(self.panel.sites().iter().map(size));
        sizes.sort_unstable();
        let mut sites = Vec::from_iter(sizes.into_iter().map_while(|(size, site)| {
            rows = rows.checked_sub(size)?;
            Some(site)
        }));
        sites.sort_unstable();
        self.last_words_of(sites, &mut None)
    }

    /// Whether only an earlier leader has heard what the book has of a site.
    fn is_mirrored(&self, site: SiteId) -> bool {
        self.feeds.get(&site).is_some_and(|feed| feed.stated.is_none())
    }

    /// In statements.
    pub(super) fn cost_of_last_word(&self, site: SiteId) -> usize {
        self.book.held_by(site) + self.last_sheets(site).len()
    }

    /// Such a site gets its word as a takeover begins, when the book has nothing to say of the keys of note.
    fn was_away_all_term(&self, site: SiteId) -> bool {
        self.feeds.get(&site).is_some_and(|feed| feed.stated.is_none() && feed.joined_ms == 0)
    }

    /// The sums that a site last pushed of a key that now fires on floors, unless its `floor` shows that they have grown or
    /// shrunk since. A new floor is a quarter under its margin, and is raised before it is under half.
    fn sums_behind(&self, site: SiteId, key: KeyId, floor: i64) -> Option<Sums> {
        let sums = match self.book.before_firing(self.hashing.bucket(key), site) {
            Some(Statement::Pushes(rows)) => rows.get(key, self.dims()),
            // A mirror that began from a snapshot has not seen them.
            _ if self.is_mirrored(site) => return None,
            _ => None,
        };
        let sums = sums.unwrap_or_else(|| Sums::from_elem(0, self.dims()));
        let margin = self.zones_of(key)?.firing(0.0, &sums);
        (floor <= 0 || (floor as f64..=2.0 * floor as f64).contains(&margin)).then_some(sums)
    }

    fn keys_of_note(&self) -> KeysOfNote {
        let all = Vec::from_iter(self.named.of_note().sorted_unstable());
        let (mut pushed_by_all, mut pushed_by_some, mut all_sites) = (Vec::new(), Vec::new(), Vec::new());
        for &id in self.book.fetching(all.iter(), |id| self.hashing.bucket(**id)) {
            let bucket = self.hashing.bucket(id);
            let tally = self.book.tally(bucket);
            if tally.is_exact() {
                pushed_by_all.push(id);
            } else if tally.has_pushers {
                pushed_by_some.push(id);
            }
            let exact =
                Some(tally).filter(|it| it.is_exact()).or_else(|| self.family.member.last_tally(bucket));
            all_sites.extend(
                exact.into_iter().flat_map(|it| it.keys).find(|it| it.id == id).map(|it| (id, it.sums)),
            );
        }
        let all_sites = Rows::from_iter(all_sites).into();
        KeysOfNote { all: all.into(), pushed_by_all: pushed_by_all.into(), pushed_by_some, all_sites }
    }

    /// Those that a site pushes. It is worth knowing of a key with an alert that the site had no records for it.
    fn pushed_among(&self, of_note: &KeysOfNote, site: SiteId, pushes_all: bool) -> Arc<[KeyId]> {
        if pushes_all {
            // Where silence matters, a word that has all of a site's keys says so.
            return if may_fire_on_silence(&self.rule) { Arc::default() } else { of_note.all.clone() };
        }
        let KeysOfNote { pushed_by_all, pushed_by_some, .. } = of_note;
        let pushes = |id: &&KeyId| self.book.pushers(self.hashing.bucket(**id))(site);
        let more = Vec::from_iter(pushed_by_some.iter().filter(pushes));
        match self.book.panel().is_selective(site) {
            true if more.is_empty() => pushed_by_all.clone(),
            true => pushed_by_all.iter().merge(more).copied().collect(),
            false => pushed_by_all.iter().filter(pushes).merge(more).copied().collect(),
        }
    }

    /// `of_note` is filled in if it is needed.
    fn last_words_of(&self, sites: Vec<SiteId>, of_note: &mut Option<KeysOfNote>) -> Vec<(SiteId, LastWord)> {
        if sites.iter().any(|site| !self.was_away_all_term(*site)) {
            of_note.get_or_insert_with(|| self.keys_of_note());
        }
        let (work, none) =
            (sites.iter().map(|site| self.cost_of_last_word(*site)).sum(), KeysOfNote::default());
        let word = |site| {
            let of_note = of_note.as_ref().filter(|_| !self.was_away_all_term(site));
            Some((site, self.last_word_of(site, of_note.unwrap_or(&none))?))
        };
        self.crew.workers.for_statements(work).map(sites, word).into_iter().flatten().collect()
    }

    fn last_word_of(&self, site: SiteId, of_note: &KeysOfNote) -> Option<LastWord> {
        let feed = self.feeds.get(&site)?;
        let stated = feed.last_stated().filter(|it| !it.window.is_blank())?;
        let Terms { pushes_all, share, .. } = stated.terms;
        let sheets = self.last_sheets(site);
        let draft = self.draft_of(site, &sheets, share.fraction(), self.limits.changed_since(stated.edition));
        // A site learns of its loss from the leader, and takes its first sums for complete.
        let mut gaps = stated.window.gaps.clone();
        if let Some(through) = feed.lost_through.filter(|it| stated.tick < *it + self.rule.span_ticks()) {
            gaps.note(Caveat::LostInput, through);
        }
        let mut asked = self.pushed_among(of_note, site, pushes_all);
        if !sheets.is_empty() {
            let on_sheets = of_note.all.iter().filter(|id| sheets.cover(self.hashing.bucket(**id)));
            asked = asked.iter().merge(on_sheets).dedup().copied().collect();
        }
        Some(LastWord {
            all_sites: if self.book.counts(site) { of_note.all_sites.clone() } else { Arc::default() },
            tick: stated.tick,
            log: stated.log,
            gaps,
            sums: SiteSums::new(draft.sums.into_iter().collect(), asked, self.dims()),
            may_lack_keys: !pushes_all && self.zones.as_ref().is_some_and(|it| it.needs_witness()),
            unstated: if self.is_mirrored(site) { self.family.member.unstated() } else { Unstated::None },
            is_of_some_keys: !pushes_all,
            origin: if self.is_mirrored(site) { Origin::Mirror } else { Origin::Heard },
            totals: draft.totals.into_iter().collect(),
            // A mirror's totals may have any site, however long ago that left.
            totals_tick: if self.is_mirrored(site) { Tick(0) } else { self.tick },
            floors: draft.floors.into_iter().collect(),
            nameless_debts: Some((self.hashing, draft.nameless_debts.into_iter().collect())),
            ..LastWord::default()
        })
    }

    /// Goes through a site's statements. The limits of the `changed` buckets have been edited since, or those of any.
    fn draft_of(
        &self,
        site: SiteId,
        sheets: &LastSheets<'_>,
        share: f64,
        changed: Option<BTreeSet<Bucket>>,
    ) -> Draft {
        let (dims, with_totals, mut draft) = (self.dims(), may_fire_on_silence(&self.rule), Draft::default());
        // A floor that was lent under a higher limit would pass for many more records than the site had.
        let has_its_limit = |bucket| changed.as_ref().is_some_and(|it| !it.contains(&bucket));
        // A floor under a total includes the site's share of the limit, which none of its records made.
        let no_sums = Sums::from_elem(0, dims);
        let share_in = |zones: &KeyZones| zones.calm(share, &no_sums).max(0.0);
        let usual = self.zones.as_ref().map(|zones| (zones, share_in(zones)));
        let margin = |floor: i64, zones: &KeyZones| {
            let known = usual.filter(|(usual, _)| std::ptr::eq(*usual, zones));
            (floor as f64 - known.map_or_else(|| share_in(zones), |(_, share)| share)) * zones.unit()
        };
        draft.sums.extend(sheets.rows());
        for (bucket, statement) in self.book.cells_of(site).filter(|(bucket, _)| !sheets.cover(*bucket)) {
            match statement {
                Statement::Pushes(rows) => {
                    draft.sums.extend(rows.iter(dims));
                    if with_totals {
                        let keys = self.tally(bucket).keys;
                        // A site that leaves again before its first round is in no tally.
                        let own =
                            |id| rows.get(id, dims).filter(|_| !self.book.counts(site)).unwrap_or_default();
                        draft
                            .totals
                            .extend(keys.iter().map(|it| (it.id, add_up(dims, [&it.sums[..], &own(it.id)]))));
                    }
                }
                Statement::Fires { key, floor, .. } => match self.sums_behind(site, key, floor) {
                    Some(sums) => draft.sums.push((key, sums)),
                    None if floor <= 0 => {}
                    None => {
                        draft.floors.extend(self.zones_of(key).map(|it| (key, [-(floor as f64) * it.unit()])))
                    }
                },
                Statement::Lends { key, floor } | Statement::Owes { key: Some(key), floor } if floor < 0 => {
                    draft.floors.extend(self.zones_of(key).map(|zones| (key, [margin(floor, zones)])));
                }
                Statement::Owes { key: None, floor } if floor < 0 => {
                    draft
                        .nameless_debts
                        .extend(self.zones.as_ref().map(|it| (bucket.into(), [margin(floor, it)])));
                }
                Statement::Lends { key, floor } if floor > 0 && has_its_limit(bucket) => {
                    let own = self.zones_of(key).map(|it| margin(floor, it) / it.harmless_record());
                    draft.floors.extend(own.filter(|own| *own > 0.0).map(|own| (key, [own])));
                }
                _ => {}
            }
        }
        draft
    }
}

//! What a site last stated, which is its last word while it is missing or its sums have a gap.

use std::collections::BTreeMap;

use safezone_zones::KeyZones;

use super::LedgerProver;
use crate::message::ledger::{KeyId, Statement, Sums};
use crate::monitor::parts::{LastWord, Origin, may_fire_on_silence};
use crate::sums::add_up;
use crate::{Caveat, SiteId, Tick};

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
            work += self.cost_of_last_word(site);
            sites.push(site);
        }
        let words = self.crew.workers.for_statements(work).map(sites, |site| self.last_words_of(&[site]));
        self.last_words.extend(words.into_iter().flatten());
        self.is_out_of_time |= !self.leaving.is_empty();
        self.leaving.is_empty()
    }

    /// The words of as many sites at hand as have about so many `rows` in all, the shortest first.
    pub(super) fn words_at_hand(&self, mut rows: usize) -> Vec<(SiteId, LastWord)> {
        let size = |site: &SiteId| {
            let keys =
                self.feeds.get(site).and_then(|feed| feed.keys()).filter(|_| may_fire_on_silence(&self.rule));
            (keys.unwrap_or_else(|| self.cost_of_last_word(*site)), *site)
        };
        let mut sizes = Vec::from_iter(self.panel.sites().iter().map(size));
        sizes.sort_unstable();
        let mut sites = Vec::from_iter(sizes.into_iter().map_while(|(size, site)| {
            rows = rows.checked_sub(size)?;
            Some(site)
        }));
        sites.sort_unstable();
        self.last_words_of(&sites)
    }

    /// Whether only an earlier leader has heard what the book has of a site.
    fn is_mirrored(&self, site: SiteId) -> bool {
        self.feeds.get(&site).is_some_and(|feed| feed.stated.is_none())
    }

    /// In statements.
    pub(super) fn cost_of_last_word(&self, site: SiteId) -> usize {
        self.book.held_by(site) + if self.was_away_all_term(site) { 0 } else { self.named.count_of_note() }
    }

    /// Hundreds of such sites may get their words in one takeover, so those do not go through the keys of note.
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

    pub(super) fn last_words_of(&self, sites: &[SiteId]) -> Vec<(SiteId, LastWord)> {
        let stated = |site: &SiteId| self.feeds.get(site)?.last_stated().filter(|it| !it.window.is_blank());
        let mut drafts = BTreeMap::from_iter(
            sites.iter().filter(|it| stated(it).is_some()).map(|it| (*it, Draft::default())),
        );
        if drafts.is_empty() {
            return Vec::new();
        }
        let (dims, no_sums, with_totals) =
            (self.dims(), Sums::from_elem(0, self.dims()), may_fire_on_silence(&self.rule));
        for (site, draft) in &mut drafts {
            // A floor that was lent under a higher limit would pass for many more records than the site had.
            let changed = stated(site).and_then(|it| self.limits.changed_since(it.edition));
            let has_its_limit = |bucket| changed.as_ref().is_some_and(|it| !it.contains(&bucket));
            // A site that owes has used up its share of a total's limit as well.
            let share = stated(site).map_or(0.0, |it| it.terms.share.fraction());
            let debt =
                |floor: i64, it: &KeyZones| [(floor as f64 - it.calm(share, &no_sums).max(0.0)) * it.unit()];
            for (bucket, statement) in self.book.cells_of(*site) {
                match statement {
                    Statement::Pushes(rows) => {
                        draft.sums.extend(rows.iter(dims));
                        if with_totals {
                            let keys = self.tally(bucket).keys;
                            // A site that leaves again before its first round is in no tally.
                            let own = |id| {
                                rows.get(id, dims).filter(|_| !self.book.counts(*site)).unwrap_or_default()
                            };
                            draft.totals.extend(
                                keys.iter().map(|it| (it.id, add_up(dims, [&it.sums[..], &own(it.id)]))),
                            );
                        }
                    }
                    Statement::Fires { key, floor, .. } => match self.sums_behind(*site, key, floor) {
                        Some(sums) => draft.sums.push((key, sums)),
                        None if floor <= 0 => {}
                        None => draft
                            .floors
                            .extend(self.zones_of(key).map(|it| (key, [-(floor as f64) * it.unit()]))),
                    },
                    Statement::Lends { key, floor } | Statement::Owes { key: Some(key), floor }
                        if floor < 0 =>
                    {
                        draft.floors.extend(self.zones_of(key).map(|zones| (key, debt(floor, zones))));
                    }
                    Statement::Owes { key: None, floor } if floor < 0 => {
                        draft
                            .nameless_debts
                            .extend(self.zones.as_ref().map(|it| (bucket.into(), debt(floor, it))));
                    }
                    Statement::Lends { key, floor } if floor > 0 && has_its_limit(bucket) => {
                        // A floor under a total includes the site's share of the limit, which none of its records made.
                        let own = self.zones_of(key).map(|it| {
                            (floor as f64 - it.calm(share, &no_sums).max(0.0)) * it.unit()
                                / it.harmless_record()
                        });
                        draft.floors.extend(own.filter(|own| *own > 0.0).map(|own| (key, [own])));
                    }
                    _ => {}
                }
            }
        }
        let word = |(site, mut draft): (SiteId, Draft)| {
            let stated = stated(&site)?;
            // It is worth knowing of a key with an alert that the site had no records for it.
            let pushes =
                |id: &KeyId| stated.terms.pushes_all || self.book.pushers(self.hashing.bucket(*id))(site);
            let is_brief = self.was_away_all_term(site);
            let of_note = || self.named.of_note().take_while(|_| !is_brief);
            let without = of_note()
                // Where silence matters, a word that has all of a site's keys says so.
                .take_while(|_| !(with_totals && stated.terms.pushes_all))
                .filter(|id| pushes(id) && self.row_at(site, *id).is_none());
            let without = Vec::from_iter(without.map(|id| (id, no_sums.clone())));
            // A site learns of its loss from the leader, and takes its first sums for complete.
            let mut gaps = stated.window.gaps.clone();
            if let Some(through) =
                self.feeds[&site].lost_through.filter(|it| stated.tick < *it + self.rule.span_ticks())
            {
                gaps.note(Caveat::LostInput, through);
            }
            let all_sites = of_note().filter_map(|id| {
                self.row_at(site, id).filter(|_| self.book.counts(site))?;
                let tally = self.tally(self.hashing.bucket(id));
                let key = tally.keys.iter().find(|it| it.id == id && tally.with_floors == 0)?;
                Some((id, key.sums.to_vec()))
            });
            let word = LastWord {
                all_sites: all_sites.collect(),
                tick: stated.tick,
                log: stated.log,
                gaps,
                sums: draft.sums.into_iter().chain(without).collect(),
                may_lack_keys: !stated.terms.pushes_all
                    && self.zones.as_ref().is_some_and(|it| it.needs_witness()),
                is_of_some_keys: !stated.terms.pushes_all,
                origin: if self.is_mirrored(site) { Origin::Mirror } else { Origin::Heard },
                totals: draft.totals.drain(..).collect(),
                // A mirror's totals may have any site, however long ago that left.
                totals_tick: if self.is_mirrored(site) { Tick(0) } else { self.tick },
                floors: draft.floors.into_iter().collect(),
                nameless_debts: Some((self.hashing, draft.nameless_debts.into_iter().collect())),
                ..LastWord::default()
            };
            Some((site, word))
        };
        drafts.into_iter().filter_map(word).collect()
    }
}

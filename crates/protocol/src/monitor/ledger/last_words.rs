//! What a site last stated, for the kernel to stand in with while the site is missing or its sums have a gap.

use std::collections::BTreeMap;

use super::LedgerProver;
use crate::message::ledger::{KeyId, Statement, Sums};
use crate::monitor::stand_ins::{LastWord, fires_on_silence};
use crate::{SiteId, Tick};

/// The rows of one last word.
#[derive(Default)]
struct Draft {
    sums: Vec<(KeyId, Sums)>,
    totals: Vec<(KeyId, Vec<i128>)>,
    floors: Vec<(KeyId, [f64; 1])>,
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

    /// In statements.
    pub(super) fn cost_of_last_word(&self, site: SiteId) -> usize {
        self.book.held_by(site) + self.named.len()
    }

    pub(super) fn last_words_of(&self, sites: &[SiteId]) -> Vec<(SiteId, LastWord)> {
        let stated = |site: &SiteId| self.feeds.get(site)?.stated.as_ref().filter(|it| !it.window.is_blank());
        let mut drafts = BTreeMap::from_iter(
            sites.iter().filter(|it| stated(it).is_some()).map(|it| (*it, Draft::default())),
        );
        if drafts.is_empty() {
            return Vec::new();
        }
        let (dims, no_sums, with_totals) =
            (self.dims(), Sums::from_elem(0, self.dims()), fires_on_silence(&self.rule));
        for (site, draft) in &mut drafts {
            for (bucket, statement) in self.book.cells_of(*site) {
                match statement {
                    Statement::Pushes(rows) => {
                        draft.sums.extend(rows.iter(dims));
                        if with_totals {
                            let keys = self.tally(bucket).keys;
                            draft.totals.extend(keys.iter().map(|key| (key.id, key.sums.to_vec())));
                        }
                    }
                    Statement::Fires { key, floor, .. } => {
                        if let Some(Statement::Pushes(rows)) = self.book.before_firing(bucket, *site) {
                            // Sums from when it was well say nothing of a site that has begun to fail.
                            let was_well = |sums: &Sums| {
                                self.zones_of(key).is_some_and(|it| it.firing(0.0, sums) <= 0.0)
                            };
                            draft
                                .sums
                                .extend(rows.iter(dims).filter(|(_, sums)| floor <= 0 || !was_well(sums)));
                        } else if floor <= 0 {
                            draft.sums.push((key, no_sums.clone()));
                        }
                    }
                    Statement::Lends { key, floor } if floor > 0 => {
                        let unit = self.zones_of(key).map_or(0.0, |zones| zones.unit());
                        draft.floors.push((key, [floor as f64 * unit]));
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
            let without = self
                .named
                .after(None)
                // Where silence matters, a word that has all of a site's keys says so.
                .take_while(|_| !(with_totals && stated.terms.pushes_all))
                .map(|(id, _)| id)
                .filter(|id| pushes(id) && self.row_at(site, *id).is_none());
            let without = Vec::from_iter(without.map(|id| (id, no_sums.clone())));
            let word = LastWord {
                tick: stated.tick,
                log: stated.log,
                gaps: stated.window.gaps.clone(),
                sums: draft.sums.into_iter().chain(without).collect(),
                with_refused: None,
                may_lack_keys: !stated.terms.pushes_all
                    && self.zones.as_ref().is_some_and(|it| it.needs_witness()),
                totals: draft.totals.drain(..).collect(),
                totals_tick: Tick(u64::MAX),
                floors: draft.floors.into_iter().collect(),
            };
            Some((site, word))
        };
        drafts.into_iter().filter_map(word).collect()
    }
}

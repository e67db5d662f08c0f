//! What a site last stated, for the kernel to stand in with while the site is missing or its sums have a gap.

use std::collections::BTreeMap;

use safezone_zones::KeyZones;

use super::LedgerProver;
use crate::message::ledger::{KeyId, Statement, Sums};
use crate::monitor::add_up;
use crate::monitor::stand_ins::{LastWord, add_scaled, may_fire_on_silence};
use crate::{Caveat, SiteId, Tick};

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

    /// In statements.
    pub(super) fn cost_of_last_word(&self, site: SiteId) -> usize {
        self.book.held_by(site) + self.named.count_of_note()
    }

    /// A guess at a site's sums from its floor under a key that fires. What it last pushed says nothing once it has begun to
    /// fail, or fails far more. Failing sums are then scaled to the floor, its own if it has had any.
    fn sums_behind(&self, site: SiteId, key: KeyId, floor: i64) -> Option<Sums> {
        let (bucket, mut sums) = (self.hashing.bucket(key), Sums::from_elem(0, self.dims()));
        let last_pushed = |site| match self.book.before_firing(bucket, site) {
            Some(Statement::Pushes(rows)) => rows.get(key, self.dims()),
            _ => self.row_at(site, key),
        };
        let Some(zones) = self.zones_of(key).filter(|_| floor > 0) else {
            return last_pushed(site).or(Some(sums));
        };
        let pushed = [site].into_iter().chain(self.book.holders(bucket)).filter_map(last_pushed);
        let (margin, like) =
            pushed.map(|it| (zones.firing(0.0, &it), it)).find(|(margin, _)| *margin > 0.0)?;
        // A new floor is a quarter under its margin, and is raised before it is under half.
        let fits = (floor as f64..=2.0 * floor as f64).contains(&margin);
        let times = if fits { 1.0 } else { floor.saturating_add(floor / 3) as f64 / margin };
        add_scaled(&self.rule, &mut sums, &like, std::iter::repeat(times));
        Some(sums)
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
            (self.dims(), Sums::from_elem(0, self.dims()), may_fire_on_silence(&self.rule));
        for (site, draft) in &mut drafts {
            // A floor that was lent under a higher limit would pass for many more records than the site had.
            let changed = stated(site).and_then(|it| self.limits.changed_since(it.edition));
            let has_its_limit = |bucket| changed.as_ref().is_some_and(|it| !it.contains(&bucket));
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
                    Statement::Fires { key, floor, .. } => {
                        draft.sums.extend(self.sums_behind(*site, key, floor).map(|sums| (key, sums)));
                    }
                    Statement::Lends { key, floor } | Statement::Owes { key: Some(key), floor }
                        if floor < 0 =>
                    {
                        // It has used up its share of a total's limit as well.
                        let share = stated(site).map_or(0.0, |it| it.terms.share.fraction());
                        let debt =
                            |it: &KeyZones| (floor as f64 - it.calm(share, &no_sums).max(0.0)) * it.unit();
                        draft.floors.extend(self.zones_of(key).map(|zones| (key, [debt(zones)])));
                    }
                    Statement::Lends { key, floor } if floor > 0 && has_its_limit(bucket) => {
                        // A floor under a total includes the site's share of the limit, which none of its records made.
                        let share = stated(site).map_or(0.0, |it| it.terms.share.fraction());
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
            let without = self
                .named
                .of_note()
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
            let word = LastWord {
                tick: stated.tick,
                log: stated.log,
                gaps,
                sums: draft.sums.into_iter().chain(without).collect(),
                may_lack_keys: !stated.terms.pushes_all
                    && self.zones.as_ref().is_some_and(|it| it.needs_witness()),
                is_of_some_keys: !stated.terms.pushes_all,
                totals: draft.totals.drain(..).collect(),
                totals_tick: Tick(u64::MAX),
                floors: draft.floors.into_iter().collect(),
                ..LastWord::default()
            };
            Some((site, word))
        };
        drafts.into_iter().filter_map(word).collect()
    }
}

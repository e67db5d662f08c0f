//! How a leader finds out that its store has lost an edit.
//!
//! A store that is empty, or is restored from a backup, looks sound by itself. But each site remembers the edition of the
//! rules, tables and fleet that it last followed, and the store lists those that led up to its own. A site with any other
//! has followed an edit that the store lacks. Giving it the store's rules would destroy sums, and a status over the
//! store's fleet could leave out the site that fails.

use std::collections::BTreeMap;
use std::ops::Range;

use safezone_rules::Rule;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Generation, Recollection, Review, SiteId, Tick};

/// A store lists this many editions. A site that has missed more edits than that is taken to be behind, and not ahead.
const EDITIONS_MAX: usize = 256;

/// It lists up to this many while most sites have yet to be heard. A site that has missed even more is taken to be ahead.
const UNWITNESSED_MAX: usize = 8 * EDITIONS_MAX;

/// A store lists the epochs that this many terms have skipped. A witness that stays away for longer counts for nothing.
const SKIPPED_MAX: usize = 64;

/// The rules, the tables, and the members with their labels and accepted losses, as one edit left them.
/// A switch makes a new one too, and so does cutting a maintenance short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Edition {
    /// When that edit was made, or 0 for what a store began with. It tells an edit from one that it took back.
    pub since: Tick,
    /// The sum of the digests of the rules and the fleet. If there are tables, its lower half is that of their digest instead.
    pub digest: u64,
    /// A digest of the members' names alone, or 0 if they are not known.
    #[serde(default)]
    pub members: u32,
    /// The same with their labels and accepted losses: the upper half of the fleet's digest.
    #[serde(default)]
    pub labels: u32,
}

impl Edition {
    /// A digest as `members` and `labels` hold it.
    pub(crate) fn shorten(digest: u64) -> u32 {
        ((digest >> 32) as u32).max(1)
    }

    pub(crate) fn digest_of(rules_and_fleet: u64, tables: Option<u64>) -> u64 {
        let lower = u64::from(u32::MAX);
        tables.map_or(rules_and_fleet, |tables| rules_and_fleet & !lower | tables & lower)
    }

    /// Whether it has the rules with this digest, whatever its fleet and its tables.
    pub fn has_rules(self, digest: u64) -> bool {
        // The lower half may not tell whether the sum carried.
        let rest = ((self.digest >> 32) as u32).wrapping_sub((digest >> 32) as u32);
        [rest, rest.wrapping_sub(1)].iter().any(|fleet| (*fleet).max(1) == self.labels)
    }

    /// Whether it is known to have the same tables as `other`. Without any, that shows only if all else is the same too.
    fn has_tables_of(self, other: Self) -> bool {
        Self::digest_of(self.digest, Some(other.digest)) == self.digest
    }
}

/// Since when a site has been reading its records otherwise than the fleet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MisreadSince {
    /// The first edit of a `path` or of the `weight_field` that it has missed.
    pub first: Tick,
    /// The first edit of each field that was still read rightly after that one.
    pub by_field: BTreeMap<String, Tick>,
}

impl MisreadSince {
    /// Any field may have been misread since this tick.
    pub fn all(first: Tick) -> Self {
        Self { first, by_field: BTreeMap::new() }
    }

    /// That of one field.
    pub fn of(&self, field: &str) -> Tick {
        self.by_field.get(field).copied().unwrap_or(self.first)
    }
}

/// What a store may have lost of the fleet, beside any rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct FleetLoss {
    members: bool,
    labels: bool,
    end_of_maintenance: bool,
}

impl FleetLoss {
    /// Whether a rule may be over other sites than the store says. `has_excluded` says that it leaves some out for maintenance.
    pub fn touches(self, rule: &Rule, has_excluded: bool) -> bool {
        let reads_labels = rule.sites.is_some() || rule.by.iter().any(|entry| entry.field().is_none());
        self.members || (self.labels && reads_labels) || (self.end_of_maintenance && has_excluded)
    }
}

/// The editions that a store knows of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    /// The generation that the store is in.
    pub generation: Generation,
    /// The last is the one in force. A store that has had no edit lists none.
    pub editions: Vec<Edition>,
    /// When a field's `path` or the `weight_field` was edited, the oldest first, and which fields that was. An earlier release named none.
    pub reading_edits: Vec<(Tick, Vec<String>)>,
    /// Any edition from before this tick counts as known.
    pub known_before: Tick,
    /// The latest edition that sites run and the store lacks, with one such site. While there is one, the store is behind.
    pub lost: Option<(SiteId, Edition)>,
    /// The ticks over which sites are on maintenance, or a switch is due. An unknown edition from among them may have ended the
    /// one or made the other, although its digest is the same.
    pub maintenance: Range<Tick>,
    /// The epochs that lie between its terms, the oldest first. No site holds one of them unless the store was restored.
    pub skipped: Vec<Range<Epoch>>,
    /// For a digest of each rule and region, the tick through which its alerts were judged.
    pub watermarks: BTreeMap<u64, Tick>,
    /// For the same digests, the tick through which the waits that [keep up](crate::store::AlertState::keeps_up) have gone on.
    /// It is stored only after every state from before it.
    pub waits_through: BTreeMap<u64, Tick>,
    /// For the same digests, the sites that every key has been judged without. It too is stored only after the states.
    pub judged_without: BTreeMap<u64, std::sync::Arc<crate::store::JudgedWithout>>,
    /// The in-sync set of each site that is a pair, or has been one.
    pub pairs: std::sync::Arc<BTreeMap<SiteId, crate::pair::InSyncSet>>,
}

impl Lineage {
    /// The edition in force.
    pub(crate) fn current(&self) -> Option<Edition> {
        self.editions.last().copied()
    }

    /// Whether a site that follows this edition has seen an edit that the store lacks.
    pub(crate) fn lacks(&self, edition: Edition) -> bool {
        // An empty store may begin with the very rules and fleet that the sites follow, and be edited before all have dialled.
        let then = self.editions.iter().rfind(|it| it.since <= edition.since);
        let is_alike = self.editions.last().into_iter().chain(then).any(|it| it.digest == edition.digest);
        (!is_alike || self.maintenance.contains(&edition.since))
            && edition.since >= self.known_before
            && !self.editions.contains(&edition)
    }

    /// Whether the edition in force is just like this earlier one, which the store has never had.
    pub(crate) fn has_made_again(&self, edition: Edition) -> bool {
        let is_alike = |it: Edition| {
            it.digest == edition.digest && (self.known_before..it.since).contains(&edition.since)
        };
        self.current().is_some_and(is_alike) && !self.editions.contains(&edition)
    }

    /// Whether the store began empty with the very rules and fleet of this edition, which an earlier store made.
    pub(crate) fn began_as(&self, edition: Edition) -> bool {
        let is_alike = |first: &Edition| first.since == Tick(0) && first.digest == edition.digest;
        self.editions.first().is_some_and(is_alike) && !self.editions.contains(&edition)
    }

    /// A term begins after these epochs. Those from before the generation are no longer of interest.
    pub(crate) fn note_skipped(&mut self, epochs: Range<Epoch>) {
        let epochs = epochs.start.max(Epoch(self.generation.began.0 + 1))..epochs.end;
        self.skipped.retain(|earlier| earlier.start < epochs.start);
        self.skipped.extend((!epochs.is_empty()).then_some(epochs));
        self.skipped.drain(..self.skipped.len().saturating_sub(SKIPPED_MAX));
    }

    /// Whether a store whose `last` epoch is this lacks something that is remembered from its present generation.
    pub(crate) fn was_restored(
        &self,
        last: Epoch,
        Recollection { epoch, edition, .. }: Recollection,
    ) -> bool {
        let Generation { began, .. } = self.generation;
        let lacks_epoch = epoch > last || self.skipped.iter().any(|epochs| epochs.contains(&epoch));
        let lacks_edit = |(_, edition): (SiteId, Edition)| {
            self.lacks(edition) && (began == Epoch(0) || edition.since >= self.generation.start())
        };
        (lacks_epoch && epoch > began) || (self.lost.is_none() && edition.is_some_and(lacks_edit))
    }

    /// Forgets how far the alerts of the last generation were judged.
    pub(crate) fn begin(&mut self, generation: Generation) {
        self.generation = generation;
        (self.skipped, self.watermarks, self.waits_through, self.judged_without) = Default::default();
    }

    /// Adds to `loss` how the fleet of a lost edition differs from the one in force.
    pub(crate) fn add_fleet_loss(&self, loss: &mut FleetLoss, lost: Edition) {
        let current = self.current().unwrap_or_default();
        loss.members |= lost.members != current.members;
        loss.labels |= lost.labels != current.labels;
        loss.end_of_maintenance |= self.maintenance.contains(&lost.since);
    }

    /// Whether a lost edition may have other tables than the one in force.
    pub(crate) fn may_lack_rows_of(&self, lost: Edition) -> bool {
        !self.current().is_some_and(|current| current.has_tables_of(lost))
    }

    /// When the tables were last edited, or 0.
    pub(crate) fn rows_since(&self) -> Tick {
        self.editions
            .windows(2)
            .rfind(|pair| !pair[0].has_tables_of(pair[1]))
            .map_or(Tick(0), |pair| pair[1].since)
    }

    /// These fields are to be read otherwise from this tick on.
    pub(crate) fn note_reading_edit(&mut self, tick: Tick, fields: Vec<String>) {
        self.reading_edits.push((tick, fields));
        self.reading_edits.drain(..self.reading_edits.len().saturating_sub(EDITIONS_MAX));
    }

    /// Since when a site that follows this edition has been reading its records otherwise than the fleet, if it has.
    pub(crate) fn misread_since(&self, edition: Edition) -> Option<MisreadSince> {
        let missed = self.reading_edits.iter().filter(|(tick, _)| *tick > edition.since);
        let mut since = MisreadSince::all(missed.clone().next()?.0);
        for (tick, fields) in missed.take_while(|(_, fields)| !fields.is_empty()) {
            fields.iter().for_each(|name| _ = since.by_field.entry(name.clone()).or_insert(*tick));
        }
        since.by_field.retain(|_, tick| *tick > since.first);
        Some(since)
    }

    /// A maintenance has been cut short, or a rule's earlier version has ceased to decide. Were the store to lose that, it would
    /// say SAFE without a site that is missing, or by that version.
    pub(crate) fn note_early_end(&mut self, edition: Edition) {
        self.editions.push(edition);
    }

    /// The configuration is now of this edition. If that is what was lost, the store has been mended.
    pub(crate) fn note_edit(&mut self, edition: Edition) {
        let Edition { since: tick, digest, .. } = edition;
        if self.current().is_none_or(|current| current.digest != digest) {
            self.editions.push(edition);
        }
        let is_made_again = |lost: &Edition| lost.digest == digest && !self.maintenance.contains(&lost.since);
        if let Some(lost) = self.lost.map(|(_, lost)| lost).filter(is_made_again) {
            self.confirm(lost.since.min(tick), []);
        }
    }

    /// Drops the oldest editions, if they are too many. Any from before those then counts as known, which would cover a lost
    /// one too. So that takes a store which `is_witnessed`: most sites have been heard, and none has an edit that it lacks.
    pub(crate) fn shorten(&mut self, is_witnessed: bool) {
        let most = if is_witnessed || self.lost.is_some() { EDITIONS_MAX } else { UNWITNESSED_MAX };
        let tick = self.current().unwrap_or_default().since;
        for dropped in self.editions.drain(..self.editions.len().saturating_sub(most)) {
            if is_witnessed && self.lost.is_none() {
                self.known_before = self.known_before.max(tick.min(dropped.since + 1));
            }
        }
    }

    /// A site runs this edition. Nothing changes unless the store lacks it, and has heard of no later one.
    pub(crate) fn note_lost(&mut self, site: SiteId, edition: Edition) {
        if self.lacks(edition) && self.lost.is_none_or(|(_, lost)| lost < edition) {
            (self.lost, self.generation.review) = (Some((site, edition)), Review::Pending([].into()));
            self.watermarks.clear();
        }
    }

    /// The edition in force is to replace all from before `tick`, and the lost one and these `others` whatever their dates.
    pub(crate) fn confirm(&mut self, tick: Tick, others: impl IntoIterator<Item = Edition>) {
        self.known_before = self.known_before.max(tick);
        for edition in self.lost.take().map(|(_, lost)| lost).into_iter().chain(others) {
            if edition.since >= self.known_before && !self.editions.contains(&edition) {
                self.editions.insert(self.editions.len().saturating_sub(1), edition);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn edition(since: u64, digest: u64) -> Edition {
        Edition { since: Tick(since), digest, ..Edition::default() }
    }

    #[test]
    fn a_field_is_misread_from_its_own_first_edit_unless_an_earlier_one_names_no_fields() {
        let mut lineage = Lineage::default();
        for (tick, names) in [(5, "y"), (10, "x"), (20, "x y"), (30, "y"), (40, ""), (50, "z")] {
            lineage.note_reading_edit(Tick(tick), names.split_whitespace().map(Into::into).collect());
        }
        let since = lineage.misread_since(edition(7, 1)).unwrap();
        assert_eq!(["x", "y", "z"].map(|field| since.of(field).0), [10, 20, 10]);
    }

    fn edit(lineage: &mut Lineage, edition: Edition) {
        lineage.note_edit(edition);
        lineage.shorten(true);
    }

    fn of(edits: impl IntoIterator<Item = (u64, u64)>) -> Lineage {
        let mut lineage = Lineage::default();
        edits.into_iter().for_each(|(tick, digest)| edit(&mut lineage, edition(tick, digest)));
        lineage
    }

    #[test]
    fn a_lost_edit_is_told_from_the_earlier_rules_that_it_brought_back() {
        let lineage = of([(0, 1), (10, 2)]);
        assert!(!lineage.lacks(edition(0, 1)) && lineage.lacks(edition(20, 1)));
    }

    #[test]
    fn a_later_edit_does_not_hide_a_lost_one_from_a_site_that_dials_late() {
        assert!(of([(0, 1), (30, 3)]).lacks(edition(20, 2)));
    }

    #[test]
    fn a_site_that_has_missed_very_many_edits_is_not_ahead() {
        let lineage = of((0..1_000).map(|nth| (nth / 3, nth)));
        assert_eq!(lineage.editions.len(), EDITIONS_MAX);
        assert!((0..1_000).all(|nth| !lineage.lacks(edition(nth / 3, nth))));
        assert!(lineage.lacks(edition(400, 5)));
    }

    #[test]
    fn no_number_of_edits_confirms_a_store_that_is_behind() {
        let mut lineage = of([(0, 1)]);
        lineage.note_lost(SiteId(0), edition(20, 3));
        (100..1_000).for_each(|nth| edit(&mut lineage, edition(nth, nth)));
        assert!(lineage.lacks(edition(20, 3)) && lineage.lacks(edition(10, 2)));
        assert_eq!(lineage.editions.len(), EDITIONS_MAX);
        edit(&mut lineage, edition(1_000, 3));
        assert_eq!(lineage.lost, None);
        assert!(!lineage.lacks(edition(10, 2)) && (100..1_000).all(|nth| !lineage.lacks(edition(nth, nth))));
    }

    #[test]
    fn only_the_latest_lost_edition_mends_a_store() {
        let mut lineage = of([(0, 1)]);
        [edition(20, 3), edition(10, 2)].into_iter().for_each(|lost| lineage.note_lost(SiteId(0), lost));
        edit(&mut lineage, edition(30, 2));
        assert!(lineage.lost.is_some());
        edit(&mut lineage, edition(40, 3));
        assert_eq!((lineage.lost, lineage.current()), (None, Some(edition(40, 3))));
        assert!(!lineage.lacks(edition(10, 2)) && lineage.lacks(edition(25, 4)));
    }
}

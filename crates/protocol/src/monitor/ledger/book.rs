//! Every site's statements, by bucket. It depends only on the streams, and decides nothing.

use fixedbitset::FixedBitSet;
use foldhash::fast::FixedState;
use hashbrown::HashMap;

use crate::SiteId;
use crate::message::ledger::{Bucket, Mode, Statement};

/// A search through more cells than this would miss the cache several times.
const FEW_CELLS: usize = 16;

/// What the sites state about one bucket, other than what they state without a word.
#[derive(Clone, Debug, Default)]
pub(crate) struct Entry {
    /// In the order of the sites. A site that pushes no rows has none.
    cells: Vec<(SiteId, Statement)>,
    /// Their sites, unless they have never been more than a few.
    index: Option<Box<FixedBitSet>>,
    /// The sites that push it, although they do not push every key. Most have no records for it, and take only this bit.
    pushers: FixedBitSet,
    is_changed: bool,
}

impl Entry {
    /// The statements that have a floor or a row, in the order of their sites.
    pub fn cells(&self) -> &[(SiteId, Statement)] {
        &self.cells
    }

    pub fn pushers(&self) -> &FixedBitSet {
        &self.pushers
    }

    pub fn cell(&self, site: SiteId) -> Option<&Statement> {
        self.place_of(site).ok().map(|place| &self.cells[place].1)
    }

    /// The mode of a site that does not push every key.
    pub fn mode(&self, site: SiteId) -> Mode {
        if self.pushers.contains(site.index()) {
            return Mode::Push;
        }
        self.cell(site).map_or(Mode::Owe, Statement::mode)
    }

    fn place_of(&self, site: SiteId) -> Result<usize, usize> {
        let Some(index) = &self.index else {
            return self.cells.binary_search_by_key(&site, |(site, _)| *site);
        };
        let place = index.count_ones(..site.index().min(index.len()));
        if index.contains(site.index()) { Ok(place) } else { Err(place) }
    }

    fn has(&self, site: SiteId) -> bool {
        self.pushers.contains(site.index()) || self.place_of(site).is_ok()
    }

    /// Gives how many cells that adds.
    fn set(&mut self, site: SiteId, statement: Option<Statement>, is_pusher: bool) -> isize {
        if is_pusher {
            self.pushers.grow_and_insert(site.index());
        } else if self.pushers.contains(site.index()) {
            self.pushers.remove(site.index());
        }
        let before = self.cells.len();
        match (self.place_of(site), statement) {
            (Ok(place), Some(statement)) => self.cells[place].1 = statement,
            (Ok(place), None) => _ = self.cells.remove(place),
            (Err(place), Some(statement)) => {
                // Most buckets have one or two, and a million lists that doubled would be half empty.
                if before == self.cells.capacity() {
                    self.cells.reserve_exact(1 + before / 4);
                }
                self.cells.insert(place, (site, statement));
            }
            (Err(_), None) => {}
        }
        match &mut self.index {
            Some(index) if self.cells.len() > before => index.grow_and_insert(site.index()),
            Some(index) if self.cells.len() < before => index.remove(site.index()),
            None if self.cells.len() > FEW_CELLS => {
                self.index = Some(Box::new(self.cells.iter().map(|(site, _)| site.index()).collect()));
            }
            _ => {}
        }
        self.cells.len().cast_signed() - before.cast_signed()
    }
}

/// The statements of one monitor's sites, whether or not those count for the round.
#[derive(Clone, Debug, Default)]
pub(crate) struct Book {
    entries: HashMap<Bucket, Entry, FixedState>,
    /// The buckets that have yet to be judged as they are now. Each has an entry, with `is_changed`.
    changed: Vec<Bucket>,
    /// How many cells each site has, or `None` if it has stated nothing.
    held: Vec<Option<usize>>,
}

impl Book {
    /// Whether some bucket has changed since it was last judged.
    pub(super) fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn get(&self, bucket: Bucket) -> Option<&Entry> {
        self.entries.get(&bucket)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Bucket, &Entry)> {
        self.entries.iter().map(|(bucket, entry)| (*bucket, entry))
    }

    /// How many of a site's statements have a floor or a row.
    pub fn held_by(&self, site: SiteId) -> usize {
        self.held.get(site.index()).copied().flatten().unwrap_or(0)
    }

    /// Replaces a site's statement about a bucket.
    pub(super) fn state(&mut self, site: SiteId, pushes_all: bool, bucket: Bucket, statement: Statement) {
        let is_pusher = !pushes_all && statement.mode() == Mode::Push;
        let is_blank = match &statement {
            Statement::Owes { floor, .. } => *floor >= 0,
            Statement::Pushes(rows) => rows.is_empty(),
            Statement::Lends { .. } | Statement::Fires { .. } => false,
        };
        let entry = self.entries.entry(bucket).or_default();
        let added = entry.set(site, (!is_blank).then_some(statement), is_pusher);
        if !std::mem::replace(&mut entry.is_changed, true) {
            self.changed.push(bucket);
        }
        self.held.resize(self.held.len().max(site.index() + 1), None);
        self.held[site.index()] = Some(self.held_by(site).saturating_add_signed(added));
    }

    /// Forgets all that these sites have stated. It goes through the whole book, so give it all of them at once.
    pub(super) fn strike(&mut self, sites: &[SiteId]) {
        let has_stated = |site: &SiteId| self.held.get_mut(site.index()).and_then(Option::take).is_some();
        let sites = Vec::from_iter(sites.iter().copied().filter(has_stated));
        if sites.is_empty() {
            return;
        }
        let struck = FixedBitSet::from_iter(sites.iter().map(|site| site.index()));
        for (bucket, entry) in &mut self.entries {
            if matches!(sites[..], [only] if !entry.has(only)) {
                continue;
            }
            entry.cells.retain(|(site, _)| !struck.contains(site.index()));
            entry.index.iter_mut().for_each(|index| index.difference_with(&struck));
            entry.pushers.difference_with(&struck);
            if !std::mem::replace(&mut entry.is_changed, true) {
                self.changed.push(*bucket);
            }
        }
    }

    /// Has every bucket judged again.
    pub(super) fn change(&mut self, bucket: Bucket) {
        let entry = self.entries.entry(bucket).or_default();
        if !std::mem::replace(&mut entry.is_changed, true) {
            self.changed.push(bucket);
        }
    }

    pub(super) fn change_all(&mut self) {
        for (bucket, entry) in &mut self.entries {
            if !std::mem::replace(&mut entry.is_changed, true) {
                self.changed.push(*bucket);
            }
        }
    }

    /// A bucket that has changed. It has no entry if no site has anything to say of it.
    pub(super) fn take_changed(&mut self) -> Option<Bucket> {
        let bucket = self.changed.pop()?;
        let entry = self.entries.get_mut(&bucket).expect("a changed bucket keeps its entry");
        entry.is_changed = false;
        if entry.cells.is_empty() && entry.pushers.is_clear() {
            self.entries.remove(&bucket);
        }
        Some(bucket)
    }
}

//! Every site's statements, and what those of the panel add up to for each bucket. It depends only on the streams, and
//! decides nothing.
//!
//! Statements are held by site and totals by bucket. So a change costs the same however many sites share its bucket, and
//! a site that comes or goes costs only its own statements.

mod page;
mod site_set;
#[cfg(test)]
mod tests;
mod totals;

use std::hint::black_box;

use fixedbitset::FixedBitSet;
use foldhash::fast::FixedState;
use hashbrown::HashMap;

use self::page::Page;
use self::site_set::SiteSet;
use self::totals::{Shift, Totals};
use super::panel::{Panel, Role};
use super::proof::Tally;
use crate::SiteId;
use crate::message::ledger::{Bucket, Hashing, KeyId, Mode, Rows, Statement};

/// So many changes go through each stage together. Their cache misses then overlap.
const BATCH: usize = 64;

/// What a site states that is among a bucket's pushers, and not among its holders.
static NO_ROWS: Statement = Statement::Pushes(Rows::NONE);

/// Where a bucket's entry is.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place(u32);

/// What the prover last found a bucket to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Marks {
    pub is_open: bool,
    pub is_notable: bool,
    pub is_pushed: bool,
}

/// What the sites state about one bucket, other than what they state without a word.
#[derive(Clone, Debug, Default)]
#[repr(C)]
struct Entry {
    /// With none, its place is free.
    bucket: Option<Bucket>,
    totals: Totals,
    /// The sites that have a floor or a row for it.
    holders: SiteSet,
    /// The sites that push it, although they do not push every key. Most have no records for it, and take only this bit.
    pushers: SiteSet,
    marks: Marks,
}

/// All that one site has stated.
#[derive(Clone, Debug, Default)]
struct Account {
    /// The statements that have a floor or a row.
    cells: Page,
    /// What it last pushed of the buckets that it states firing floors for. Floors cannot stand in for a failing site.
    before_firing: Page,
    /// Whether it may be among some bucket's pushers.
    has_pushed: bool,
    /// That of all its statements, by which the site can check a standby's copy.
    digest: u64,
}

/// The statements of one monitor's sites, whether or not those count for the round.
#[derive(Clone, Debug)]
pub(crate) struct Book {
    hashing: Hashing,
    dims: usize,
    /// By site.
    accounts: Vec<Account>,
    places: HashMap<Bucket, Place, FixedState>,
    entries: Vec<Entry>,
    free: Vec<Place>,
    /// The sites that the totals are over.
    panel: Panel,
    /// The places of the buckets that have yet to be judged as they are now, and how many those are.
    changed: (FixedBitSet, usize),
}

/// Reading it.
impl Book {
    pub fn new(hashing: Hashing, dims: usize) -> Self {
        let (accounts, places, entries, free, panel, changed) = Default::default();
        Self { hashing, dims, accounts, places, entries, free, panel, changed }
    }

    fn entry(&self, bucket: Bucket) -> Option<&Entry> {
        Some(&self.entries[self.places.get(&bucket)?.0 as usize])
    }

    /// The buckets that some site has something to say of.
    pub fn buckets(&self) -> impl Iterator<Item = Bucket> {
        self.entries.iter().filter_map(|entry| entry.bucket)
    }

    /// A site's statement, if it has a floor or a row.
    pub fn cell(&self, bucket: Bucket, site: SiteId) -> Option<Statement> {
        self.accounts.get(site.index())?.cells.get(self.hashing, bucket)
    }

    /// The sites that have such a statement, in order.
    pub fn holders(&self, bucket: Bucket) -> impl Iterator<Item = SiteId> {
        self.entry(bucket).into_iter().flat_map(|entry| entry.holders.iter())
    }

    /// Those, with their statements. Each costs a cache miss.
    pub fn cells(&self, bucket: Bucket) -> impl Iterator<Item = (SiteId, Statement)> {
        self.holders(bucket).filter_map(move |site| Some((site, self.cell(bucket, site)?)))
    }

    /// The sites that push rows of a bucket, although they do not push every key. They are in order.
    pub fn row_pushers(&self, bucket: Bucket) -> impl Iterator<Item = SiteId> {
        let entry = self.entry(bucket).into_iter();
        entry.flat_map(|entry| entry.holders.iter().filter(|site| entry.pushers.contains(*site)))
    }

    /// Says of any site whether it pushes a bucket, although it does not push every key.
    pub fn pushers(&self, bucket: Bucket) -> impl Fn(SiteId) -> bool {
        let entry = self.entry(bucket);
        move |site| entry.is_some_and(|entry| entry.pushers.contains(site))
    }

    /// Those of some sites that push all of these buckets.
    pub fn pushers_of_all(&self, sites: &[SiteId], buckets: &[Bucket]) -> FixedBitSet {
        let (mut left, nobody) =
            (FixedBitSet::from_iter(sites.iter().map(|site| site.index())), SiteSet::default());
        for bucket in buckets {
            if left.is_clear() {
                break;
            }
            self.entry(*bucket).map_or(&nobody, |entry| &entry.pushers).narrow(&mut left);
        }
        left
    }

    /// Whether a site that does not push every key states a bucket in this mode.
    #[inline]
    pub fn follows(&self, bucket: Bucket, site: SiteId, mode: Mode) -> bool {
        let pushes = self.pushers(bucket)(site);
        match mode {
            Mode::Push => pushes,
            _ => !pushes && self.cell(bucket, site).map_or(Mode::Owe, |cell| cell.mode()) == mode,
        }
    }

    /// How many buckets some site has something to say of.
    pub fn size(&self) -> usize {
        self.places.len()
    }

    /// The one id that any site gives for a bucket. A new statement about it is likely to have that too.
    pub fn only_id(&self, bucket: Bucket) -> Option<KeyId> {
        let mut ids = self.entry(bucket)?.totals.ids();
        ids.next().filter(|_| ids.next().is_none())
    }

    /// A site's statements that have a floor or a row, in no order.
    pub fn cells_of(&self, site: SiteId) -> impl Iterator<Item = (Bucket, Statement)> {
        self.accounts.get(site.index()).into_iter().flat_map(|it| it.cells.iter(self.hashing))
    }

    /// How many those are.
    pub fn held_by(&self, site: SiteId) -> usize {
        self.accounts.get(site.index()).map_or(0, |it| it.cells.len())
    }

    /// Those, and the buckets that it pushes with no rows. It looks at every bucket.
    pub(super) fn statements_of(&self, site: SiteId) -> impl Iterator<Item = (Bucket, Statement)> {
        let bare =
            self.entries.iter().filter(move |it| it.pushers.contains(site) && !it.holders.contains(site));
        self.cells_of(site).chain(bare.filter_map(|entry| Some((entry.bucket?, NO_ROWS.clone()))))
    }

    pub(super) fn digest_of(&self, site: SiteId) -> u64 {
        self.accounts.get(site.index()).map_or(0, |it| it.digest)
    }

    /// What a site last pushed of a bucket that it states firing floors for.
    pub(super) fn before_firing(&self, bucket: Bucket, site: SiteId) -> Option<Statement> {
        self.accounts.get(site.index())?.before_firing.get(self.hashing, bucket)
    }

    /// Whether a site's statements are in the totals.
    pub(super) fn counts(&self, site: SiteId) -> bool {
        self.panel.has(site)
    }

    /// What those sites state about a bucket, added up.
    pub fn tally(&self, bucket: Bucket) -> Tally {
        self.entry(bucket).map_or_else(|| self.tally_of(&Entry::default()), |entry| self.tally_of(entry))
    }

    #[inline]
    fn tally_of(&self, entry: &Entry) -> Tally {
        let (selective, count, share) = self.panel.selective();
        Tally {
            keys: entry.totals.keys(self.dims),
            unnamed_debt: entry.totals.unnamed_debt,
            has_pushers: !entry.pushers.is_empty(),
            with_floors: count - entry.pushers.count_among(selective),
            given_away: share - entry.totals.unused_share,
            dims: self.dims,
        }
    }
}

/// Changing it.
impl Book {
    /// Replaces some of a site's statements.
    pub fn state(&mut self, site: SiteId, pushes_all: bool, changes: &[(Bucket, Statement)]) {
        self.accounts.resize_with(self.accounts.len().max(site.index() + 1), Account::default);
        let (hashing, role) = (self.hashing, self.panel.role_of(site));
        let (mut places, mut olds) = (Vec::new(), Vec::new());
        for batch in changes.chunks(BATCH) {
            self.change_each(site, batch, &mut places);
            let Account { cells, before_firing, has_pushed, digest } = &mut self.accounts[site.index()];
            olds.extend(batch.iter().map(|(bucket, new)| cells.replace(hashing, *bucket, as_cell(new))));
            for (((bucket, new), old), place) in batch.iter().zip(olds.drain(..)).zip(&places) {
                let (entry, old) = (&mut self.entries[place.0 as usize], old.map(|old| old.statement()));
                as_cell(new).inspect(|new| entry.totals.shift(new, Shift::made(role), self.dims));
                old.as_ref().inspect(|old| entry.totals.shift(old, Shift::withdrawn(role), self.dims));
                let no_rows = || entry.pushers.contains(site).then_some(&NO_ROWS);
                let withdrawn =
                    old.as_ref().or_else(no_rows).map_or(0, |old| old.digest(*bucket, pushes_all));
                *digest = digest.wrapping_sub(withdrawn).wrapping_add(new.digest(*bucket, pushes_all));
                if old.is_some() != as_cell(new).is_some() {
                    entry.holders.set(site, old.is_none());
                }
                let is_pusher = !pushes_all && new.mode() == Mode::Push;
                if !(is_pusher && matches!(old, Some(Statement::Pushes(_)))) {
                    entry.pushers.set(site, is_pusher);
                }
                *has_pushed |= is_pusher;
                match (old.as_ref().map(Statement::mode), new.mode()) {
                    (Some(Mode::Push), Mode::Fire) => {
                        _ = before_firing.replace(hashing, *bucket, old.as_ref())
                    }
                    (_, Mode::Fire) => {}
                    (Some(Mode::Fire) | None, _) => _ = before_firing.replace(hashing, *bucket, None),
                    _ => {}
                }
            }
        }
    }

    /// Forgets all that these sites have stated. It looks at every bucket, so give it all of them at once.
    pub fn strike(&mut self, sites: &[SiteId]) {
        let mut pushers = FixedBitSet::new();
        for &site in sites {
            let Some(account) = self.accounts.get_mut(site.index()) else { continue };
            account.digest = 0;
            pushers.extend(std::mem::take(&mut account.has_pushed).then_some(site.index()));
            let (cells, shift) =
                (std::mem::take(&mut account.cells), Shift::withdrawn(self.panel.role_of(site)));
            self.shift_all(site, &cells, shift, |entry| entry.holders.set(site, false));
        }
        if pushers.is_empty() {
            return;
        }
        for (place, entry) in self.entries.iter_mut().enumerate() {
            self.changed.1 += usize::from(entry.pushers.remove_all(&pushers) && !self.changed.0.put(place));
        }
    }

    /// Brings the totals nearer to being over these sites, by about `most` statements. True once they are.
    pub(super) fn count_over(&mut self, panel: &Panel, most: usize) -> bool {
        let mut work = 0;
        for site in Vec::from_iter(self.panel.differences(panel)) {
            if work >= most {
                return false;
            }
            work += self.held_by(site);
            self.count(site, panel.role_of(site));
        }
        true
    }

    /// Has the totals count a site's statements in this role, or not at all.
    pub(crate) fn count(&mut self, site: SiteId, role: Option<Role>) {
        let old = self.panel.role_of(site);
        if old == role {
            return;
        }
        if let Some(cells) = self.accounts.get_mut(site.index()).map(|it| std::mem::take(&mut it.cells)) {
            self.shift_all(site, &cells, Shift::recounted(old, role), |_| {});
            self.accounts[site.index()].cells = cells;
        }
        self.panel.set(site, role);
        // It has a floor of 0 and a share in every bucket that it says nothing of.
        self.change_all();
    }

    fn shift_all(&mut self, site: SiteId, cells: &Page, shift: Shift, also: impl Fn(&mut Entry)) {
        let (mut cells, mut batch, mut places) =
            (cells.iter(self.hashing).peekable(), Vec::new(), Vec::new());
        while cells.peek().is_some() {
            batch.extend(cells.by_ref().take(BATCH));
            self.change_each(site, &batch, &mut places);
            for ((_, statement), place) in batch.drain(..).zip(&places) {
                let entry = &mut self.entries[place.0 as usize];
                entry.totals.shift(&statement, shift, self.dims);
                also(entry);
            }
        }
    }

    /// Has these buckets judged again, and fetches into the cache what a site's statements about them would change.
    fn change_each(&mut self, site: SiteId, batch: &[(Bucket, Statement)], places: &mut Vec<Place>) {
        places.clear();
        places.extend(batch.iter().map(|(bucket, _)| self.change(*bucket)));
        let entries = || places.iter().map(|place| &self.entries[place.0 as usize]);
        for entry in entries() {
            black_box((entry.bucket, entry.totals.unused_share, entry.marks));
        }
        for entry in entries() {
            black_box((
                entry.holders.contains(site),
                entry.pushers.contains(site),
                entry.totals.firing_sites(),
            ));
        }
    }
}

/// Keeping track of what has to be judged.
impl Book {
    /// Whether some bucket has changed since it was last judged.
    pub(super) fn has_changed(&self) -> bool {
        self.changed.1 > 0
    }

    /// Has a bucket judged again.
    #[inline]
    pub(super) fn change(&mut self, bucket: Bucket) -> Place {
        let place = *self.places.entry(bucket).or_insert_with(|| {
            let place = self.free.pop().unwrap_or_else(|| {
                self.entries.push(Entry::default());
                self.changed.0.grow(self.entries.capacity());
                Place(u32::try_from(self.entries.len() - 1).expect("there are no more entries than buckets"))
            });
            self.entries[place.0 as usize].bucket = Some(bucket);
            place
        });
        self.changed.1 += usize::from(!self.changed.0.put(place.0 as usize));
        place
    }

    /// Has every bucket judged again.
    pub(super) fn change_all(&mut self) {
        if std::mem::replace(&mut self.changed.1, self.entries.len()) < self.entries.len() {
            self.changed.0.insert_range(..self.entries.len());
        }
    }

    /// For a prover that has judged none of it.
    pub(super) fn forget_marks(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.marks = Marks::default());
    }

    /// Up to so many of the buckets that have changed. Each is to be [marked](Self::mark).
    #[expect(clippy::cast_possible_truncation, reason = "it was made from a place")]
    pub(super) fn changed(&self, most: usize) -> Vec<Place> {
        self.changed.0.ones().take(most.min(self.changed.1)).map(|place| Place(place as u32)).collect()
    }

    /// The bucket at a place, unless that is free, and its tally.
    #[inline]
    pub(super) fn tally_at(&self, place: Place) -> Option<(Bucket, Tally)> {
        let entry = &self.entries[place.0 as usize];
        Some((entry.bucket?, self.tally_of(entry)))
    }

    /// A bucket that had changed has been judged. Gives its old marks. It is forgotten if there is nothing to say of it.
    #[inline]
    pub(super) fn mark(&mut self, place: Place, marks: Marks) -> Marks {
        self.changed.0.remove(place.0 as usize);
        self.changed.1 -= 1;
        let entry = &mut self.entries[place.0 as usize];
        let old = std::mem::replace(&mut entry.marks, marks);
        if marks == Marks::default()
            && entry.totals.ids().next().is_none()
            && entry.holders.is_empty()
            && entry.pushers.is_empty()
            && let Some(bucket) = std::mem::take(entry).bucket
        {
            self.places.remove(&bucket);
            self.free.push(place);
        }
        old
    }
}

/// A statement, if it has a floor or a row.
#[inline]
fn as_cell(statement: &Statement) -> Option<&Statement> {
    let is_blank = match statement {
        Statement::Owes { floor, .. } => *floor >= 0,
        Statement::Pushes(rows) => rows.is_empty(),
        Statement::Lends { .. } | Statement::Fires { .. } => false,
    };
    (!is_blank).then_some(statement)
}

//! The part of a book that is about one range of buckets. Shards share nothing, so each can have a thread.

use std::slice::from_ref;

use fixedbitset::FixedBitSet;
use prefetch_index::prefetch_index;

use super::super::panel::SiteRole;
use super::page::Page;
use super::site_set::SiteSet;
use super::totals::{Shift, Totals};
use crate::SiteId;
use crate::message::ledger::{Bucket, Hashing, Mode, Places, Rows, Statement};

/// So many changes go through each stage together. Their cache misses then overlap.
pub(super) const BATCH: usize = 32;

/// What a site states that is among a bucket's pushers, and not among its holders.
static NO_ROWS: Statement = Statement::Pushes(Rows::NONE);

/// What the prover last found a bucket to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Marks {
    pub is_open: bool,
    pub is_brittle: bool,
    pub is_notable: bool,
    pub is_pushed: bool,
}

/// What the sites state about one bucket, other than what they state without a word.
#[derive(Clone, Debug, Default)]
#[repr(C, align(64))]
pub(super) struct BucketEntry {
    /// With none, its place is free.
    pub bucket: Option<Bucket>,
    pub totals: Totals,
    /// The sites that have a floor or a row for it.
    pub holders: SiteSet,
    /// The sites that push it, although they do not push every key. Most have no records for it, and take only this bit.
    pub pushers: SiteSet,
    pub marks: Marks,
}

impl BucketEntry {
    #[inline]
    fn prefetch(&self) {
        prefetch_index(from_ref(&self.bucket), 0);
        prefetch_index(from_ref(&self.totals.unused_share), 0);
        prefetch_index(from_ref(&self.marks), 0);
    }

    /// Has the processor fetch what it points to, as far as that concerns a site.
    #[inline]
    fn prefetch_parts(&self, site: SiteId) {
        self.holders.prefetch(site);
        self.pushers.prefetch(site);
        self.totals.prefetch();
    }

    fn is_blank(&self) -> bool {
        self.totals.ids().next().is_none() && self.holders.is_empty() && self.pushers.is_empty()
    }
}

/// All that one site has stated.
#[derive(Clone, Debug, Default)]
pub(super) struct Account {
    /// The statements that have a floor or a row.
    pub cells: Page,
    /// What it last pushed of the buckets that it states firing floors for. Floors cannot stand in for a failing site.
    pub before_firing: Page,
    /// Whether it may be among some bucket's pushers.
    has_pushed: bool,
    /// That of all its statements, by which the site can check a standby's copy.
    pub digest: u64,
}

/// Whose some statements are.
#[derive(Clone, Copy, Debug)]
pub(super) struct Speaker {
    pub site: SiteId,
    pub pushes_all: bool,
    pub role: Option<SiteRole>,
}

/// What has been found of the first buckets that had changed.
#[derive(Default)]
pub(super) struct Judged {
    /// How many those are, and the place after the last.
    count: usize,
    end: usize,
    /// Those that there is something to do about.
    marks: Vec<(Bucket, usize, Marks)>,
}

#[derive(Clone, Debug)]
pub(super) struct Shard {
    hashing: Hashing,
    dims: usize,
    /// By site.
    accounts: Vec<Account>,
    /// Where each bucket's entry is.
    places: Places,
    entries: Vec<BucketEntry>,
    free: Vec<usize>,
    /// The places of all buckets that some site pushes, and of some that none does any more.
    pushed: FixedBitSet,
    /// The places of the buckets that have yet to be judged as they are now, and how many those are.
    changed: (FixedBitSet, usize),
}

impl Shard {
    pub fn new(hashing: Hashing, dims: usize) -> Self {
        let (accounts, places, entries, free, pushed, changed) = Default::default();
        Self { hashing, dims, accounts, places, entries, free, pushed, changed }
    }

    #[inline]
    pub fn entry(&self, bucket: Bucket) -> Option<&BucketEntry> {
        Some(&self.entries[self.places.get(bucket)? as usize])
    }

    /// Has the processor fetch what the tallies of some buckets will read.
    pub fn prefetch(&self, buckets: &[Bucket]) {
        let entries = || buckets.iter().filter_map(|bucket| self.entry(*bucket));
        buckets.iter().for_each(|bucket| self.places.prefetch(*bucket));
        entries().for_each(BucketEntry::prefetch);
        entries().for_each(|entry| entry.prefetch_parts(SiteId(0)));
    }

    #[inline]
    pub fn prefetch_place(&self, bucket: Bucket) {
        self.places.prefetch(bucket);
    }

    pub fn entries(&self) -> &[BucketEntry] {
        &self.entries
    }

    /// The buckets that a site pushes with no rows.
    pub fn bare(&self, site: SiteId) -> impl Iterator<Item = Bucket> {
        let entries = self.pushed.ones().map(|place| &self.entries[place]);
        entries
            .filter(move |it| it.pushers.contains(site) && !it.holders.contains(site))
            .filter_map(|it| it.bucket)
    }

    pub fn account(&self, site: SiteId) -> Option<&Account> {
        self.accounts.get(site.index())
    }

    pub fn size(&self) -> usize {
        self.places.len()
    }

    /// Replaces some of a site's statements.
    pub fn state(&mut self, Speaker { site, pushes_all, role }: Speaker, changes: &[(Bucket, Statement)]) {
        self.accounts.resize_with(self.accounts.len().max(site.index() + 1), Account::default);
        let (hashing, mut places) = (self.hashing, [0; BATCH]);
        for batch in changes.chunks(BATCH) {
            batch.iter().for_each(|(bucket, _)| self.accounts[site.index()].cells.prefetch(*bucket));
            self.change_each(site, batch, &mut places);
            let Account { cells, before_firing, has_pushed, digest } = &mut self.accounts[site.index()];
            for ((bucket, new), place) in batch.iter().zip(&places) {
                let old = cells.replace(hashing, *bucket, as_cell(new));
                let (entry, old) = (&mut self.entries[*place], old.map(|old| old.statement()));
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
                    self.pushed.extend(is_pusher.then_some(*place));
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

    /// Forgets all that these sites have stated.
    pub fn strike(&mut self, sites: &[(SiteId, Shift)]) {
        let mut pushers = FixedBitSet::new();
        for &(site, shift) in sites {
            let Some(account) = self.accounts.get_mut(site.index()) else { continue };
            account.digest = 0;
            pushers.extend(std::mem::take(&mut account.has_pushed).then_some(site.index()));
            let cells = std::mem::take(&mut account.cells);
            self.shift_all(site, &cells, shift, |entry| entry.holders.set(site, false));
        }
        if pushers.is_empty() {
            return;
        }
        for (place, entry) in self.entries.iter_mut().enumerate() {
            self.changed.1 += usize::from(entry.pushers.remove_all(&pushers) && !self.changed.0.put(place));
        }
    }

    /// These sites get other roles.
    pub fn recount(&mut self, sites: &[(SiteId, Shift)]) {
        for &(site, shift) in sites {
            let Some(account) = self.accounts.get_mut(site.index()) else { continue };
            let cells = std::mem::take(&mut account.cells);
            self.shift_all(site, &cells, shift, |_| {});
            self.accounts[site.index()].cells = cells;
        }
        // Each has a floor of 0 and a share in every bucket that it says nothing of.
        self.change_all();
    }

    fn shift_all(&mut self, site: SiteId, cells: &Page, shift: Shift, also: impl Fn(&mut BucketEntry)) {
        let (mut cells, mut batch, mut places) =
            (cells.iter(self.hashing).peekable(), Vec::new(), [0; BATCH]);
        while cells.peek().is_some() {
            batch.extend(cells.by_ref().take(BATCH));
            self.change_each(site, &batch, &mut places);
            for ((_, statement), place) in batch.drain(..).zip(&places) {
                let entry = &mut self.entries[*place];
                entry.totals.shift(&statement, shift, self.dims);
                also(entry);
            }
        }
    }

    /// Has these buckets judged again, and fetches into the cache what a site's statements about them would change.
    fn change_each(&mut self, site: SiteId, batch: &[(Bucket, Statement)], places: &mut [usize; BATCH]) {
        batch.iter().for_each(|(bucket, _)| self.places.prefetch(*bucket));
        for ((bucket, _), place) in batch.iter().zip(&mut *places) {
            *place = self.change(*bucket);
            self.entries[*place].prefetch();
        }
        places[..batch.len()].iter().for_each(|place| self.entries[*place].prefetch_parts(site));
    }
}

/// Keeping track of what has to be judged.
impl Shard {
    /// How many buckets have changed since they were last judged.
    pub fn changed(&self) -> usize {
        self.changed.1
    }

    /// Has a bucket judged again, and gives its place.
    #[inline]
    pub fn change(&mut self, bucket: Bucket) -> usize {
        let place = self.places.get(bucket).map_or_else(|| self.add(bucket), |place| place as usize);
        self.changed.1 += usize::from(!self.changed.0.put(place));
        place
    }

    fn add(&mut self, bucket: Bucket) -> usize {
        let place = self.free.pop().unwrap_or_else(|| {
            self.entries.push(BucketEntry::default());
            self.changed.0.grow(self.entries.capacity());
            self.entries.len() - 1
        });
        self.entries[place].bucket = Some(bucket);
        self.places.insert(bucket, u32::try_from(place).expect("there are no more entries than buckets"));
        place
    }

    pub fn change_all(&mut self) {
        if std::mem::replace(&mut self.changed.1, self.entries.len()) < self.entries.len() {
            self.changed.0.insert_range(..self.entries.len());
        }
    }

    pub fn forget_marks(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.marks = Marks::default());
    }

    /// Judges up to so many of the buckets that have changed. Nothing may change until they are [marked](Self::mark).
    pub fn judge(&self, most: usize, judge: impl Fn(Bucket, &BucketEntry) -> Marks) -> Judged {
        let mut judged = Judged { count: most.min(self.changed.1), ..Judged::default() };
        for batch in Vec::from_iter(self.changed.0.ones().take(judged.count)).chunks(BATCH) {
            batch.iter().for_each(|place| self.entries[*place].prefetch());
            batch.iter().for_each(|place| self.entries[*place].prefetch_parts(SiteId(0)));
            for &place in batch {
                judged.end = place + 1;
                let entry = &self.entries[place];
                let Some(bucket) = entry.bucket else { continue };
                let marks = judge(bucket, entry);
                if marks != entry.marks || marks.is_notable || entry.is_blank() {
                    judged.marks.push((bucket, place, marks));
                }
            }
        }
        judged.marks.sort_unstable_by_key(|(bucket, ..)| *bucket);
        judged
    }

    /// Forgets the buckets that there is nothing to say of. `note` gets the old marks and the new.
    pub fn mark(&mut self, judged: Judged, note: &mut impl FnMut(Bucket, Marks, Marks)) {
        self.changed.0.remove_range(..judged.end);
        self.changed.1 -= judged.count;
        for (bucket, place, marks) in judged.marks {
            let entry = &mut self.entries[place];
            note(bucket, std::mem::replace(&mut entry.marks, marks), marks);
            if !marks.is_pushed && self.pushed.contains(place) && entry.pushers.is_empty() {
                self.pushed.remove(place);
            }
            if marks == Marks::default() && entry.is_blank() {
                *entry = BucketEntry::default();
                self.places.remove(bucket);
                self.free.push(place);
            }
        }
    }
}

/// A statement, if it has a floor or a row.
#[inline]
pub(super) fn as_cell(statement: &Statement) -> Option<&Statement> {
    let is_blank = match statement {
        Statement::Owes { floor, .. } => *floor >= 0,
        Statement::Pushes(rows) => rows.is_empty(),
        Statement::Lends { .. } | Statement::Fires { .. } => false,
    };
    (!is_blank).then_some(statement)
}

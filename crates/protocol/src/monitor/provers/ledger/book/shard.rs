//! The part of a book that is about one range of buckets. Shards share nothing, so each can have a thread.

use std::slice::from_ref;

use fixedbitset::FixedBitSet;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use super::super::panel::SiteRole;
use super::page::Page;
use super::site_set::SiteSet;
use super::totals::{Shift, Totals};
use crate::SiteId;
use crate::message::ledger::{Bucket, Hashing, Mode, Places, Rows, Statement};

type Change = (Bucket, Statement);

/// So many changes go through each stage together. Their cache misses then overlap.
pub(super) const BATCH: usize = 64;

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

/// What the sites state about one bucket, other than what they state without a word. It is one line of the cache.
#[derive(Clone, Debug, Default)]
#[repr(align(64))]
pub(super) struct BucketEntry {
    /// With none, its place is free.
    heading: Option<(Bucket, Marks)>,
    pub totals: Totals,
    /// The sites that have a floor or a row for it.
    pub holders: SiteSet,
}

const _: () = assert!(size_of::<BucketEntry>() == 64);

impl BucketEntry {
    pub fn bucket(&self) -> Option<Bucket> {
        self.heading.map(|(bucket, _)| bucket)
    }

    /// The sites that push it, although they do not push every key.
    #[inline]
    pub fn pushers(&self) -> &SiteSet {
        self.totals.pushers()
    }
}

/// Has the processor fetch what the tallies of some entries will read.
pub(super) fn prefetch_tallies<'a>(entries: impl Iterator<Item = &'a BucketEntry> + Clone) {
    entries.clone().for_each(|entry| prefetch_index(from_ref(entry), 0));
    entries.clone().for_each(|entry| entry.totals.prefetch(true));
    entries.for_each(|entry| entry.pushers().prefetch(SiteId(0)));
}

/// The same for whether a site pushes them.
pub(super) fn prefetch_pushers<'a>(entries: impl Iterator<Item = &'a BucketEntry> + Clone, site: SiteId) {
    entries.clone().for_each(|entry| prefetch_index(from_ref(entry), 0));
    entries.clone().for_each(|entry| prefetch_index(from_ref(entry.pushers()), 0));
    entries.for_each(|entry| entry.pushers().prefetch(site));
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

    #[inline]
    pub fn prefetch_place(&self, bucket: Bucket) {
        self.places.prefetch(bucket);
    }

    pub fn entries(&self) -> &[BucketEntry] {
        &self.entries
    }

    /// The buckets that a site pushes with no rows.
    pub fn bare(&self, site: SiteId) -> Vec<Bucket> {
        let mut bare = Vec::new();
        for batch in Vec::from_iter(self.pushed.ones().map(|place| &self.entries[place])).chunks(BATCH) {
            prefetch_pushers(batch.iter().copied(), site);
            batch.iter().for_each(|entry| entry.holders.prefetch(site));
            let some = batch.iter().filter(|it| it.pushers().contains(site) && !it.holders.contains(site));
            bare.extend(some.filter_map(|entry| entry.bucket()));
        }
        bare
    }

    pub fn account(&self, site: SiteId) -> Option<&Account> {
        self.accounts.get(site.index())
    }

    pub fn size(&self) -> usize {
        self.places.len()
    }

    /// Has the processor fetch what [`Self::begin`] reads.
    #[inline]
    fn prefetch_for(&mut self, site: SiteId, bucket: Bucket) {
        if self.accounts.len() <= site.index() {
            self.accounts.resize_with(site.index() + 1, Account::default);
        }
        prefetch_index(&self.accounts, site.index());
        self.places.prefetch(bucket);
    }

    /// Has a bucket judged again, gives its place, and has the processor fetch its entry and the site's statement.
    #[inline]
    fn begin(&mut self, site: SiteId, bucket: Bucket) -> usize {
        self.accounts[site.index()].cells.prefetch(bucket);
        let place = self.change(bucket);
        prefetch_index(&self.entries, place);
        place
    }

    /// Puts a statement on its site's page, and gives the one that was there.
    #[inline]
    fn swap(&mut self, site: SiteId, (bucket, new): &Change) -> Option<Statement> {
        let account = &mut self.accounts[site.index()];
        let old = account.cells.replace(self.hashing, *bucket, as_cell(new)).map(|old| old.statement());
        if old.as_ref().is_none_or(|old| (old.mode() == Mode::Fire) != (new.mode() == Mode::Fire)) {
            account.before_firing.prefetch(*bucket);
        }
        old
    }

    /// Brings all else up to date with a statement that has been swapped.
    #[inline]
    fn enter(&mut self, speaker: Speaker, place: usize, old: Option<&Statement>, (bucket, new): &Change) {
        let (Speaker { site, pushes_all, role }, hashing) = (speaker, self.hashing);
        let Account { before_firing, has_pushed, digest, .. } = &mut self.accounts[site.index()];
        let entry = &mut self.entries[place];
        as_cell(new).inspect(|new| entry.totals.shift(new, Shift::made(role), self.dims));
        old.inspect(|old| entry.totals.shift(old, Shift::withdrawn(role), self.dims));
        let no_rows = || entry.pushers().contains(site).then_some(&NO_ROWS);
        let withdrawn = old.or_else(no_rows).map_or(0, |old| old.digest(*bucket, pushes_all));
        *digest = digest.wrapping_sub(withdrawn).wrapping_add(new.digest(*bucket, pushes_all));
        match (old, as_cell(new)) {
            (None, Some(_)) => entry.holders.insert(site),
            (Some(_), None) => entry.holders.remove(site),
            _ => {}
        }
        let is_pusher = !pushes_all && new.mode() == Mode::Push;
        let was_no_pusher = old.is_some_and(|old| old.mode() != Mode::Push);
        if old.is_none() || is_pusher == was_no_pusher {
            entry.totals.set_pusher(site, is_pusher);
            self.pushed.set(place, is_pusher || self.pushed.contains(place));
        }
        *has_pushed |= is_pusher;
        match (old.map(Statement::mode), new.mode()) {
            (Some(Mode::Push), Mode::Fire) => _ = before_firing.replace(hashing, *bucket, old),
            (_, Mode::Fire) => {}
            (Some(Mode::Fire) | None, _) => _ = before_firing.replace(hashing, *bucket, None),
            _ => {}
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
            self.shift_all(site, &cells, shift, |entry| entry.holders.remove(site));
        }
        if pushers.is_empty() {
            return;
        }
        for batch in Vec::from_iter(self.pushed.ones()).chunks(BATCH) {
            prefetch_pushers(batch.iter().map(|place| &self.entries[*place]), SiteId(0));
            for &place in batch {
                let had_any = self.entries[place].totals.remove_pushers(&pushers);
                self.changed.1 += usize::from(had_any && !self.changed.0.put(place));
            }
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
            prefetch_index(&self.entries, *place);
        }
        for entry in places[..batch.len()].iter().map(|place| &self.entries[*place]) {
            entry.totals.prefetch(true);
            entry.holders.prefetch(site);
        }
    }
}

/// Replaces statements, each in the nth of these shards.
pub(super) fn state<'a>(
    shards: &mut [Shard],
    mut changes: impl Iterator<Item = (usize, Speaker, &'a Change)>,
) {
    let mut batch = SmallVec::<[_; BATCH]>::new();
    let (mut places, mut olds) = ([0; BATCH], [const { None }; BATCH]);
    loop {
        batch.clear();
        for (shard, speaker, change) in changes.by_ref().take(BATCH) {
            shards[shard].prefetch_for(speaker.site, change.0);
            batch.push((shard, speaker, change));
        }
        if batch.is_empty() {
            return;
        }
        for (&(shard, speaker, change), place) in batch.iter().zip(&mut places) {
            *place = shards[shard].begin(speaker.site, change.0);
        }
        for (&(shard, _, (_, new)), place) in batch.iter().zip(&places) {
            shards[shard].entries[*place].totals.prefetch(new.mode() != Mode::Push);
        }
        for (&(shard, speaker, change), old) in batch.iter().zip(&mut olds) {
            *old = shards[shard].swap(speaker.site, change);
        }
        for ((&(shard, speaker, (_, new)), place), old) in batch.iter().zip(&places).zip(&olds) {
            let entry = &shards[shard].entries[*place];
            if old.is_some() != as_cell(new).is_some() {
                entry.holders.prefetch(speaker.site);
            }
            if old.as_ref().is_none_or(|old| old.mode() != new.mode()) {
                entry.pushers().prefetch(speaker.site);
            }
        }
        for ((&(shard, speaker, change), place), old) in batch.iter().zip(&places).zip(&olds) {
            shards[shard].enter(speaker, *place, old.as_ref(), change);
        }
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
            self.pushed.grow(self.entries.capacity());
            self.entries.len() - 1
        });
        self.entries[place].heading = Some((bucket, Marks::default()));
        self.places.insert(bucket, u32::try_from(place).expect("there are no more entries than buckets"));
        place
    }

    pub fn change_all(&mut self) {
        if std::mem::replace(&mut self.changed.1, self.entries.len()) < self.entries.len() {
            self.changed.0.insert_range(..self.entries.len());
        }
    }

    pub fn forget_marks(&mut self) {
        self.entries
            .iter_mut()
            .flat_map(|it| &mut it.heading)
            .for_each(|(_, marks)| *marks = Marks::default());
    }

    /// Judges up to so many of the buckets that have changed. Nothing may change until they are [marked](Self::mark).
    pub fn judge(&self, most: usize, judge: impl Fn(Bucket, &BucketEntry) -> Marks) -> Judged {
        let mut judged = Judged { count: most.min(self.changed.1), ..Judged::default() };
        for batch in Vec::from_iter(self.changed.0.ones().take(judged.count)).chunks(BATCH) {
            prefetch_tallies(batch.iter().map(|place| &self.entries[*place]));
            for &place in batch {
                judged.end = place + 1;
                let entry = &self.entries[place];
                let Some((bucket, old)) = entry.heading else { continue };
                let marks = judge(bucket, entry);
                if marks != old || marks.is_notable || entry.totals.is_blank() || entry.totals.is_untidy() {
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
            note(bucket, entry.heading.replace((bucket, marks)).unwrap_or_default().1, marks);
            entry.totals.tidy();
            if !marks.is_pushed && self.pushed.contains(place) && entry.pushers().is_empty() {
                self.pushed.remove(place);
            }
            if marks == Marks::default() && entry.totals.is_blank() {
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

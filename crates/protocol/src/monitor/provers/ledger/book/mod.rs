//! Every site's statements, and what those of the panel add up to for each bucket. It depends only on the streams, and
//! decides nothing.
//!
//! Statements are held by site and totals by bucket. So a change costs the same however many sites share its bucket, and
//! a site that comes or goes costs only its own statements.

mod page;
mod shard;
mod site_set;
#[cfg(test)]
mod tests;
mod totals;

use fixedbitset::FixedBitSet;

pub(super) use self::shard::Marks;
use self::shard::{Account, BATCH, BucketEntry, Judged, Shard, Speaker, prefetch_pushers, prefetch_tallies};
use self::site_set::SiteSet;
use self::totals::Shift;
use super::panel::{Panel, SiteRole};
use super::proof::Tally;
use crate::message::ledger::{Bucket, Hashing, KeyId, Mode, Statement};
use crate::{SiteId, Workers};

/// So many of a bucket's first bits give its shard.
const SHARD_BITS: u32 = 4;

/// To look at so many buckets is worth waking a worker for.
const JOB_BUCKETS: usize = 256;

/// Fewer statements are not worth the workers, and are entered in batches that go across the shards.
const SHARDED_STATEMENTS: usize = 2_000;

/// A site, whether it pushes every key, and its new statements.
pub(super) type Restatement<'a> = (SiteId, bool, &'a [(Bucket, Statement)]);

/// What has been found of some buckets, by shard.
pub(super) struct BucketVerdicts(Vec<(usize, Judged)>);

/// The statements of one monitor's sites, whether or not those count for the round.
#[derive(Clone, Debug)]
pub(crate) struct Book {
    hashing: Hashing,
    dims: usize,
    shards: Vec<Shard>,
    /// By site, how many statements have a floor or a row.
    held: Vec<usize>,
    /// The sites that the totals are over.
    panel: Panel,
    pub(super) workers: Workers,
}

#[inline]
fn shard_of(hashing: Hashing, bucket: Bucket) -> usize {
    (hashing.ids(bucket).start() >> (KeyId::BITS - SHARD_BITS)) as usize
}

/// Reading it.
impl Book {
    pub fn new(hashing: Hashing, dims: usize) -> Self {
        let (held, panel, workers) = Default::default();
        Self { hashing, dims, shards: vec![Shard::new(hashing, dims); 1 << SHARD_BITS], held, panel, workers }
    }

    #[inline]
    fn shard_of(&self, bucket: Bucket) -> usize {
        shard_of(self.hashing, bucket)
    }

    #[inline]
    fn entry(&self, bucket: Bucket) -> Option<&BucketEntry> {
        self.shards[self.shard_of(bucket)].entry(bucket)
    }

    /// Those of up to a batch of buckets. The searches for them overlap.
    #[inline]
    fn entries_of(&self, batch: &[Bucket]) -> [Option<&BucketEntry>; BATCH] {
        batch.iter().for_each(|bucket| self.shards[self.shard_of(*bucket)].prefetch_place(*bucket));
        std::array::from_fn(|nth| self.entry(*batch.get(nth)?))
    }

    fn entries(&self) -> impl Iterator<Item = &BucketEntry> {
        self.shards.iter().flat_map(Shard::entries)
    }

    fn accounts(&self, site: SiteId) -> impl Iterator<Item = &Account> {
        self.shards.iter().filter_map(move |shard| shard.account(site))
    }

    /// The same items. The entries of their buckets are fetched into the cache a batch ahead.
    pub fn fetching<T>(
        &self,
        mut items: impl Iterator<Item = T>,
        bucket: impl Fn(&T) -> Bucket,
    ) -> impl Iterator<Item = T> {
        let batches = std::iter::from_fn(move || {
            let batch = Vec::from_iter(items.by_ref().take(BATCH));
            prefetch_tallies(
                self.entries_of(&Vec::from_iter(batch.iter().map(&bucket))).into_iter().flatten(),
            );
            (!batch.is_empty()).then_some(batch)
        });
        batches.flatten()
    }

    /// What `look` finds for each item, from the entry of its bucket. Many are shared among the workers.
    pub fn map_buckets<T: Sync, U: Send>(
        &self,
        items: &[T],
        bucket: impl Fn(&T) -> Bucket + Sync,
        look: impl Fn(&T) -> U + Sync,
    ) -> Vec<U> {
        let each = |some: &[T]| Vec::from_iter(self.fetching(some.iter(), |item| bucket(item)).map(&look));
        self.workers.map(items.chunks(JOB_BUCKETS).collect(), each).into_iter().flatten().collect()
    }

    /// The buckets that some site has something to say of.
    pub fn buckets(&self) -> impl Iterator<Item = Bucket> {
        self.entries().filter_map(BucketEntry::bucket)
    }

    /// A site's statement, if it has a floor or a row.
    pub fn cell(&self, bucket: Bucket, site: SiteId) -> Option<Statement> {
        self.shards[self.shard_of(bucket)].account(site)?.cells.get(self.hashing, bucket)
    }

    /// The sites that have such a statement, in order.
    pub fn holders(&self, bucket: Bucket) -> impl Iterator<Item = SiteId> {
        self.entry(bucket).into_iter().flat_map(|entry| entry.holders.iter())
    }

    /// How many those are.
    pub fn holder_count(&self, bucket: Bucket) -> usize {
        self.entry(bucket).map_or(0, |entry| entry.holders.len())
    }

    /// Those, with their statements.
    pub fn cells(&self, bucket: Bucket) -> impl Iterator<Item = (SiteId, Statement)> {
        let shard = &self.shards[self.shard_of(bucket)];
        let pages = move || self.holders(bucket).filter_map(|site| Some((site, &shard.account(site)?.cells)));
        pages().for_each(|(_, page)| page.prefetch(bucket));
        pages().filter_map(move |(site, page)| Some((site, page.get(self.hashing, bucket)?)))
    }

    /// The sites that push rows of a bucket, although they do not push every key. They are in order.
    pub fn row_pushers(&self, bucket: Bucket) -> impl Iterator<Item = SiteId> {
        let entry = self.entry(bucket).into_iter();
        entry.flat_map(|entry| entry.holders.iter().filter(|site| entry.pushers().contains(*site)))
    }

    /// Adds those to a set.
    pub fn add_row_pushers(&self, bucket: Bucket, all: &mut FixedBitSet) {
        self.entry(bucket).inspect(|entry| entry.holders.add_shared(entry.pushers(), all));
    }

    /// Says of any site whether it pushes a bucket, although it does not push every key.
    pub fn pushers(&self, bucket: Bucket) -> impl Fn(SiteId) -> bool {
        let entry = self.entry(bucket);
        move |site| entry.is_some_and(|entry| entry.pushers().contains(site))
    }

    /// Those of some sites that push all of these buckets.
    pub fn pushers_of_all(&self, sites: &[SiteId], buckets: &[Bucket]) -> FixedBitSet {
        let (mut left, nobody) =
            (FixedBitSet::from_iter(sites.iter().map(|site| site.index())), SiteSet::default());
        for bucket in buckets {
            if left.is_clear() {
                break;
            }
            self.entry(*bucket).map_or(&nobody, BucketEntry::pushers).narrow(&mut left);
        }
        left
    }

    /// Whether a site that does not push every key states a bucket in this mode.
    #[inline]
    pub fn follows(&self, bucket: Bucket, site: SiteId, mode: Mode) -> bool {
        self.is_mode(mode, self.pushers(bucket)(site), bucket, site)
    }

    #[inline]
    fn is_mode(&self, mode: Mode, pushes: bool, bucket: Bucket, site: SiteId) -> bool {
        match mode {
            Mode::Push => pushes,
            _ => !pushes && self.cell(bucket, site).map_or(Mode::Owe, |cell| cell.mode()) == mode,
        }
    }

    /// Those of some buckets for which it does not.
    pub fn unfollowed(&self, buckets: &[Bucket], site: SiteId, mode: Mode) -> impl Iterator<Item = Bucket> {
        buckets.chunks(BATCH).flat_map(move |batch| {
            let entries = self.entries_of(batch);
            prefetch_pushers(entries.iter().flatten().copied(), site);
            let pushes = entries.map(|it| it.is_some_and(|it| it.pushers().contains(site)));
            let all = batch.iter().copied().zip(pushes);
            all.filter(move |(it, pushes)| !self.is_mode(mode, *pushes, *it, site)).map(|(it, _)| it)
        })
    }

    /// How many buckets some site has something to say of.
    pub fn size(&self) -> usize {
        self.shards.iter().map(Shard::size).sum()
    }

    /// The one id that any site gives for a bucket. A new statement about it is likely to have that too.
    pub fn only_id(&self, bucket: Bucket) -> Option<KeyId> {
        let mut ids = self.entry(bucket)?.totals.ids();
        ids.next().filter(|_| ids.next().is_none())
    }

    /// A site's statements that have a floor or a row, in no order.
    pub fn cells_of(&self, site: SiteId) -> impl Iterator<Item = (Bucket, Statement)> {
        self.accounts(site).flat_map(|it| it.cells.iter(self.hashing))
    }

    /// How many those are.
    pub fn held_by(&self, site: SiteId) -> usize {
        self.held.get(site.index()).copied().unwrap_or(0)
    }

    /// The same for all sites.
    pub fn held(&self) -> usize {
        self.held.iter().sum()
    }

    /// The buckets that a site pushes with no rows, in no order.
    pub(super) fn bare(&self, site: SiteId) -> impl Iterator<Item = Bucket> {
        self.shards.iter().flat_map(move |shard| shard.bare(site))
    }

    pub(super) fn digest_of(&self, site: SiteId) -> u64 {
        self.accounts(site).fold(0, |digest, it| digest.wrapping_add(it.digest))
    }

    /// What a site last pushed of a bucket that it states firing floors for.
    pub(super) fn before_firing(&self, bucket: Bucket, site: SiteId) -> Option<Statement> {
        self.shards[self.shard_of(bucket)].account(site)?.before_firing.get(self.hashing, bucket)
    }

    /// Whether a site's statements are in the totals.
    pub(super) fn counts(&self, site: SiteId) -> bool {
        self.panel.has(site)
    }

    /// The sites that the totals are over.
    pub(super) fn panel(&self) -> &Panel {
        &self.panel
    }

    /// What those sites state about a bucket, added up.
    pub fn tally(&self, bucket: Bucket) -> Tally {
        self.entry(bucket)
            .map_or_else(|| self.tally_of(&BucketEntry::default()), |entry| self.tally_of(entry))
    }

    #[inline]
    fn tally_of(&self, entry: &BucketEntry) -> Tally {
        let (selective, count, share) = self.panel.selective();
        let with_floors = count - entry.pushers().count_among(selective);
        Tally {
            keys: entry.totals.keys(self.dims),
            unnamed_debt: entry.totals.unnamed_debt(),
            has_pushers: !entry.pushers().is_empty(),
            with_floors,
            given_away: (share - entry.totals.unused_share()).min(self.panel.most_share_of(with_floors)),
            dims: self.dims,
        }
    }
}

/// Changing it.
impl Book {
    /// Replaces some of a site's statements.
    pub fn state(&mut self, site: SiteId, pushes_all: bool, changes: &[(Bucket, Statement)]) {
        self.state_all(&[(site, pushes_all, changes)]);
    }

    /// The same for many sites at once.
    pub(super) fn state_all(&mut self, all: &[Restatement<'_>]) {
        let (count, hashing) = (all.iter().map(|(.., changes)| changes.len()).sum::<usize>(), self.hashing);
        let speakers = all.iter().map(|&(site, pushes_all, changes)| {
            (Speaker { site, pushes_all, role: self.panel.role_of(site) }, changes)
        });
        if count < SHARDED_STATEMENTS {
            let all = speakers.flat_map(|(speaker, some)| some.iter().map(move |it| (speaker, it)));
            shard::state(&mut self.shards, all.map(|(speaker, it)| (shard_of(hashing, it.0), speaker, it)));
        } else {
            let by_shard = self.workers.map(speakers.collect(), |(speaker, changes)| {
                let parts = changes.chunk_by(|a, b| shard_of(hashing, a.0) == shard_of(hashing, b.0));
                Vec::from_iter(parts.map(|part| (shard_of(hashing, part[0].0), (speaker, part))))
            });
            let mut parts = [const { Vec::new() }; 1 << SHARD_BITS];
            by_shard.into_iter().flatten().for_each(|(shard, part)| parts[shard].push(part));
            let jobs = self.shards.chunks_mut(1).zip(parts).filter(|(_, parts)| !parts.is_empty());
            self.workers.map(jobs.collect(), |(shard, parts)| {
                let all =
                    parts.into_iter().flat_map(|(speaker, part)| part.iter().map(move |it| (0, speaker, it)));
                shard::state(shard, all);
            });
        }
        all.iter().filter(|(.., changes)| !changes.is_empty()).for_each(|(site, ..)| self.note_held(*site));
    }

    fn note_held(&mut self, site: SiteId) {
        self.held.resize(self.held.len().max(site.index() + 1), 0);
        self.held[site.index()] = self.accounts(site).map(|it| it.cells.len()).sum();
    }

    /// Forgets all that these sites have stated. It looks at every bucket, so give it all of them at once.
    pub fn strike(&mut self, sites: &[SiteId]) {
        let shifts = sites.iter().map(|site| (*site, Shift::withdrawn(self.panel.role_of(*site))));
        self.shift(&Vec::from_iter(shifts), Shard::strike);
        sites.iter().for_each(|site| self.note_held(*site));
    }

    /// Brings the totals nearer to being over these sites, by about `most` statements. True once they are.
    pub(super) fn count_over(&mut self, panel: &Panel, most: usize) -> bool {
        let (sites, mut work) = (Vec::from_iter(self.panel.differences(panel)), 0);
        let mut roles = Vec::new();
        for &site in &sites {
            if work < most {
                work += self.held_by(site);
                roles.push((site, panel.role_of(site)));
            }
        }
        self.count_all(&roles);
        roles.len() == sites.len()
    }

    /// Has the totals count a site's statements in this role, or not at all.
    pub(crate) fn count(&mut self, site: SiteId, role: Option<SiteRole>) {
        self.count_all(&[(site, role)]);
    }

    fn count_all(&mut self, roles: &[(SiteId, Option<SiteRole>)]) {
        let mut shifts = Vec::new();
        for &(site, role) in roles {
            let old = self.panel.role_of(site);
            shifts.extend((old != role).then(|| (site, Shift::recounted(old, role))));
            self.panel.set(site, role);
        }
        self.shift(&shifts, Shard::recount);
    }

    fn shift(&mut self, sites: &[(SiteId, Shift)], shift: fn(&mut Shard, &[(SiteId, Shift)])) {
        if !sites.is_empty() {
            let workers =
                self.workers.for_statements(sites.iter().map(|(site, _)| self.held_by(*site)).sum());
            workers.map(self.shards.iter_mut().collect(), |shard| shift(shard, sites));
        }
    }
}

/// Keeping track of what has to be judged.
impl Book {
    /// Whether some bucket has changed since it was last judged.
    pub(super) fn has_changed(&self) -> bool {
        self.shards.iter().any(|shard| shard.changed() > 0)
    }

    /// Has a bucket judged again.
    pub(super) fn change(&mut self, bucket: Bucket) {
        let shard = self.shard_of(bucket);
        self.shards[shard].change(bucket);
    }

    /// Has every bucket judged again.
    pub(super) fn change_all(&mut self) {
        self.shards.iter_mut().for_each(Shard::change_all);
    }

    /// For a prover that has judged none of it.
    pub(super) fn forget_marks(&mut self) {
        self.shards.iter_mut().for_each(Shard::forget_marks);
    }

    /// Judges about so many of the buckets that have changed. The book must not change until they are [marked](Self::mark).
    pub(super) fn judge(
        &self,
        most: usize,
        judge: impl Fn(Bucket, &Tally) -> Marks + Sync,
    ) -> BucketVerdicts {
        self.judge_entries(most, |bucket, entry| judge(bucket, &self.tally_of(entry)))
    }

    fn judge_entries(
        &self,
        most: usize,
        judge: impl Fn(Bucket, &BucketEntry) -> Marks + Sync,
    ) -> BucketVerdicts {
        let shards = Vec::from_iter(self.shards.iter().enumerate().filter(|(_, shard)| shard.changed() > 0));
        let workers = self.workers.for_statements(shards.iter().map(|(_, shard)| shard.changed()).sum());
        let each = most.div_ceil(shards.len().max(1));
        BucketVerdicts(workers.map(shards, |(nth, shard)| (nth, shard.judge(each, &judge))))
    }

    /// `note` gets the old marks and the new of each bucket that is notable or gets other marks.
    pub(super) fn mark(&mut self, verdicts: BucketVerdicts, mut note: impl FnMut(Bucket, Marks, Marks)) {
        verdicts.0.into_iter().for_each(|(nth, judged)| self.shards[nth].mark(judged, &mut note));
    }

    /// For a book that nobody judges. It forgets the buckets that no site speaks of, among so many that have changed.
    pub(super) fn tidy(&mut self, most: usize) {
        self.mark(self.judge_entries(most, |_, _| Marks::default()), |_, _, _| {});
    }
}

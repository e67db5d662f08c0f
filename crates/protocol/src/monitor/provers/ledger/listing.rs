//! Working out the keys' own limits from a table, once for all the regions of a rule, and a slice at a time.

use std::sync::{Arc, OnceLock};

use safezone_rules::table::{LimitChanges, Limits};

use crate::Tick;
use crate::message::ledger::own_limits::OwnLimits;
use crate::message::ledger::{Bucket, Hashing, LimitsWriter};

/// While a site is behind by no more than this many keys, all sites push those. Beyond that, the round goes without it.
pub(super) const MAX_DOUBTED: usize = 2_000;

/// One edition of a rule's limits.
#[derive(Debug)]
pub(crate) struct Listing {
    pub(super) edition: u64,
    pub(super) own: OwnLimits,
    /// What brings a site here from the edition before.
    pub(super) change: Arc<[u8]>,
    /// The buckets that this touches, unless they are over [`MAX_DOUBTED`].
    pub(super) buckets: Option<Vec<Bucket>>,
    /// What brings any site here, once one has needed that.
    pub(super) whole: OnceLock<Arc<[u8]>>,
    limits: Limits,
}

/// A pass through the rows that differ between two versions of a table.
#[derive(Clone, Debug)]
struct Pass {
    changes: LimitChanges,
    writer: LimitsWriter,
    aim: Aim,
}

#[derive(Clone, Debug)]
enum Aim {
    /// The next edition, as far as it has come.
    Edition { limits: Limits, own: Box<OwnLimits>, buckets: Vec<Bucket>, since: Tick },
    /// The [whole](Listing::whole) of this one.
    Whole(Arc<Listing>),
}

/// Makes the editions of one rule.
#[derive(Clone, Debug)]
pub(crate) struct Lister {
    hashing: Hashing,
    latest: Option<Arc<Listing>>,
    /// The limits that no pass has begun on, and since when some have waited for one.
    wanted: Option<(Limits, Tick)>,
    pass: Option<Pass>,
}

impl Lister {
    pub fn new(limits: Limits, hashing: Hashing) -> Self {
        Self { hashing, latest: None, wanted: Some((limits, Tick(0))), pass: None }
    }

    pub fn hashing(&self) -> Hashing {
        self.hashing
    }

    pub fn latest(&self) -> Option<&Arc<Listing>> {
        self.latest.as_ref()
    }

    /// The table was edited at this tick.
    pub fn follow(&mut self, limits: Limits, tick: Tick) {
        self.wanted = Some((limits, self.wanted.take().map_or(tick, |(_, since)| since)));
    }

    /// The tick of the first edit that the latest edition lacks.
    pub fn behind_since(&self) -> Option<Tick> {
        match self.pass {
            Some(Pass { aim: Aim::Edition { since, .. }, .. }) => Some(since),
            _ => self.wanted.as_ref().map(|(_, since)| *since),
        }
    }

    pub fn has_work_left(&self) -> bool {
        self.pass.is_some() || self.wanted.is_some()
    }

    /// Begins a pass unless one is under way, and gives the rows that it has left. An edition that a site `lacks` goes first.
    pub fn begin(&mut self, lacks: Option<&Arc<Listing>>) -> Option<usize> {
        if self.pass.is_none() {
            let (changes, aim) = match lacks {
                Some(listing) => (listing.limits.changes_since(None), Aim::Whole(listing.clone())),
                None => {
                    let ((limits, since), old) = (self.wanted.take()?, self.latest.as_deref());
                    let own =
                        old.map_or_else(|| OwnLimits::new(&limits.rule().condition), |it| it.own.clone());
                    let changes = limits.changes_since(old.map(|it| &it.limits));
                    (changes, Aim::Edition { limits, own: Box::new(own), buckets: Vec::new(), since })
                }
            };
            self.pass = Some(Pass { changes, writer: LimitsWriter::default(), aim });
        }
        self.pass.as_ref().map(|pass| pass.changes.rows_left())
    }

    /// Goes on with the pass for `most` rows, and to the end of that shard. Gives how many those were.
    pub fn go_on(&mut self, most: usize) -> usize {
        let Some(Pass { changes, writer, aim }) = &mut self.pass else { return 0 };
        let before = changes.rows_left();
        while before - changes.rows_left() < most
            && let Some(of_shard) = changes.next()
        {
            for (key, limit) in of_shard {
                writer.add(&key, limit.map(|own| own.limit.threshold()));
                if let Aim::Edition { own, buckets, .. } = aim {
                    let id = self.hashing.id(key.as_bytes());
                    own.set(id, limit);
                    buckets.extend((buckets.len() <= MAX_DOUBTED).then(|| self.hashing.bucket(id)));
                }
            }
        }
        let rows = before - changes.rows_left();
        if let Some(pass) = self.pass.take_if(|_| rows == before) {
            self.finish(pass);
        }
        rows
    }

    fn finish(&mut self, Pass { writer, aim, .. }: Pass) {
        let (limits, own, buckets) = match aim {
            Aim::Whole(listing) => {
                return drop(listing.whole.set(writer.finish(listing.edition, None).into()));
            }
            Aim::Edition { limits, own, buckets, .. } => (limits, *own, buckets),
        };
        let old = self.latest.take();
        let edition = old.as_ref().map_or(0, |old| old.edition + u64::from(!buckets.is_empty()));
        let change = Arc::<[u8]>::from(writer.finish(edition, old.as_ref().map(|old| old.own.digest())));
        let whole = match old {
            None => change.clone().into(),
            Some(old) if old.edition == edition => old.whole.clone(),
            Some(_) => OnceLock::new(),
        };
        let buckets = Some(buckets).filter(|buckets| buckets.len() <= MAX_DOUBTED);
        self.latest = Some(Arc::new(Listing { edition, own, change, buckets, whole, limits }));
    }
}

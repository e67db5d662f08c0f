//! Splits a window into a table, from the log.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use safezone_protocol::{Caveat, Tick};
use safezone_query::{Plan, Splitter, Table, flaw_in_words};
use safezone_rules::Batch;

use crate::lock;
use crate::log::reread::{self, Visitor};
use crate::log::{Catalog, Segment};
use crate::shared::Shared;
use crate::window::{Stamp, UnseenGaps};

const MAX_THREADS: usize = 4;

/// Another thread is started for each so much of the log.
const BYTES_PER_THREAD: u64 = 16 << 20;

/// Of a window that is longer than the log must keep, no more than this is read.
const MAX_LONG_BYTES: u64 = 1 << 30;

/// The tables of all threads together. That is some 8 million short keys.
const MAX_TABLE_BYTES: usize = 512 << 20;

/// How often the last tick is looked for, which was not over when the leader asked.
const SEAL_CHECK_EVERY: Duration = Duration::from_millis(10);
const SEAL_CHECKS: usize = 120;

/// The first tick from which the log is whole, and short enough to read.
pub fn reach(catalog: &Catalog) -> Tick {
    let mut bytes = 0;
    let too_far = catalog.segments.iter().rev().find(|segment| {
        bytes += segment.bytes;
        bytes > MAX_LONG_BYTES
    });
    too_far.map(|segment| segment.last).or(catalog.removed).map_or(Tick(0), |place| place.tick + 1)
}

/// Reads the window, for as long as it `is_wanted`. Gives its rows, and what the log lacks there.
pub fn scan(
    shared: &Shared,
    plan: &Plan,
    is_wanted: &(impl Fn() -> bool + Sync),
) -> anyhow::Result<(Table, Option<String>)> {
    let (tick, ticks) = (Tick(plan.scope.tick), plan.ticks());
    let is_sealed = (0..SEAL_CHECKS).any(|_| {
        let is_sealed = lock(&shared.sealed).as_ref().is_some_and(|sealed| sealed.tick >= tick);
        if !is_sealed {
            thread::sleep(SEAL_CHECK_EVERY);
        }
        is_sealed
    });
    ensure!(is_sealed, "its disk or its clock is behind");
    let catalog = lock(&shared.catalog).clone();
    let job = Job {
        plan,
        segments: catalog.segments_of(&ticks).collect(),
        taken: AtomicUsize::new(0),
        table_bytes: AtomicUsize::new(0),
    };
    let (table, mut gaps) = job.run(is_wanted)?;
    catalog.removed.into_iter().for_each(|removed| gaps.note(Caveat::ShortLog, removed.tick));
    if catalog.has_hole_in(&ticks) {
        gaps.note(Caveat::LostInput, tick);
    }
    Ok((table, flaw_in_words(plan, gaps.into_gaps())))
}

/// What the threads of one scan share.
struct Job<'a> {
    plan: &'a Plan,
    segments: Vec<&'a Segment>,
    taken: AtomicUsize,
    table_bytes: AtomicUsize,
}

impl Job<'_> {
    fn run(&self, is_wanted: &(impl Fn() -> bool + Sync)) -> anyhow::Result<(Table, UnseenGaps)> {
        let bytes: u64 = self.segments.iter().map(|segment| segment.bytes).sum();
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let helpers =
            usize::try_from(bytes / BYTES_PER_THREAD).unwrap_or(usize::MAX).min(cores.min(MAX_THREADS) - 1);
        thread::scope(|scope| {
            // The work goes on without a thread that cannot be started.
            let start = |_| thread::Builder::new().spawn_scoped(scope, || self.work(is_wanted)).ok();
            let helpers = Vec::from_iter((0..helpers).filter_map(start));
            let (mut table, mut gaps) = self.work(is_wanted)?;
            for helper in helpers {
                let (more, more_gaps) = helper.join().expect("a scan does not panic")?;
                table.merge(&more);
                gaps.merge(more_gaps);
            }
            Ok((table, gaps))
        })
    }

    fn work(&self, is_wanted: &impl Fn() -> bool) -> anyhow::Result<(Table, UnseenGaps)> {
        let has_room = || self.table_bytes.load(Ordering::Relaxed) <= MAX_TABLE_BYTES;
        let next = || self.segments.get(self.taken.fetch_add(1, Ordering::Relaxed)).copied();
        let segments = std::iter::from_fn(next).take_while(|_| has_room() && is_wanted());
        let mut adder = Adder { job: self, splitter: Splitter::new(self.plan, rand::random()), bytes: 0 };
        let is_read = |field| self.plan.split.reads(field);
        let gaps = reread::visit(segments, &self.plan.rules, is_read, self.plan.ticks(), &mut adder)?;
        ensure!(
            has_room(),
            "its records have too many different values; split by fewer fields, or count fewer records"
        );
        ensure!(is_wanted(), "it could not read its log in time");
        Ok((adder.splitter.table, gaps))
    }
}

struct Adder<'a> {
    job: &'a Job<'a>,
    splitter: Splitter<'a>,
    /// The table's part of the job's bytes.
    bytes: usize,
}

impl Visitor for Adder<'_> {
    fn needs(&self, field: usize) -> bool {
        self.job.plan.split.reads(field)
    }

    fn batch(&mut self, _: u64, stamp: Stamp, batch: &Batch) {
        let table_bytes = &self.job.table_bytes;
        if table_bytes.load(Ordering::Relaxed) <= MAX_TABLE_BYTES {
            self.splitter.add(stamp.dated, batch);
            let before = std::mem::replace(&mut self.bytes, self.splitter.table.bytes());
            if self.bytes > before {
                table_bytes.fetch_add(self.bytes - before, Ordering::Relaxed);
            }
        }
    }
}

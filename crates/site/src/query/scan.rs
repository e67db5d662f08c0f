//! Splits a window into rows, from the log.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use safezone_protocol::{Caveat, Tick};
use safezone_query::{Parts, Plan, Scanned, Splitter, flaw_in_words};
use safezone_rules::Batch;

use super::{BEHIND, MOST_WAIT};
use crate::log::reread::{self, Visitor};
use crate::log::{Catalog, Segment};
use crate::shared::Shared;
use crate::window::{Stamp, UnseenGaps};
use crate::{lock, threads};

/// Another thread is started for each so much of the log.
const BYTES_PER_THREAD: usize = 16 << 20;

/// Of a window that is longer than the log must keep, no more than this is read.
const MAX_LONG_BYTES: u64 = 1 << 30;

/// That is some 8 million short keys.
const MAX_ROW_BYTES: usize = 512 << 20;

/// How often the last tick is looked for, which was not over when the leader asked.
const SEAL_CHECK_EVERY: Duration = Duration::from_millis(10);

/// The first tick from which the log is whole, and short enough to read.
pub fn reach(catalog: &Catalog) -> Tick {
    let mut bytes = 0;
    let too_far = catalog.segments.iter().rev().find(|segment| {
        bytes += segment.bytes;
        bytes > MAX_LONG_BYTES
    });
    too_far.map(|segment| segment.last).or(catalog.removed).map_or(Tick(0), |place| place.tick + 1)
}

/// Reads the window, for as long as it `is_wanted`. The segments that are closed are read while its last tick is yet to end.
pub fn scan(shared: &Shared, plan: &Plan, is_wanted: &(impl Fn() -> bool + Sync)) -> anyhow::Result<Scanned> {
    let (tick, ticks, began) = (Tick(plan.scope.tick), plan.ticks(), Instant::now());
    let job = Job { plan, parts: Parts::new(plan, rand::random()), is_wanted };
    let mut closed = Vec::from_iter(lock(&shared.catalog).segments_of(&ticks).cloned());
    closed.pop();
    let (mut gaps, work) = (job.read(&closed)?, began.elapsed());

    while lock(&shared.sealed).as_ref().is_none_or(|sealed| sealed.tick < tick) {
        ensure!(began.elapsed() < MOST_WAIT, BEHIND);
        thread::sleep(SEAL_CHECK_EVERY);
    }
    let (resumed, catalog) = (Instant::now(), lock(&shared.catalog).clone());
    let read_through = closed.last().map_or(0, |segment| segment.last.position);
    let (read, rest): (Vec<_>, Vec<_>) =
        catalog.segments_of(&ticks).cloned().partition(|segment| segment.first.position <= read_through);
    // The oldest may have been removed since. A site that corrects its clock also writes batches again.
    closed.retain(|segment| segment.last.position > catalog.removed.unwrap_or_default().position);
    let extent = |segment: &Segment| (segment.first, segment.last);
    ensure!(read.iter().map(extent).eq(closed.iter().map(extent)), "it has rewritten its log meanwhile");
    gaps.merge(job.read(&rest)?);

    catalog.removed.into_iter().for_each(|removed| gaps.note(Caveat::ShortLog, removed.tick));
    if catalog.has_hole_in(&ticks) {
        gaps.note(Caveat::LostInput, tick);
    }
    Ok(Scanned {
        rows: job.parts,
        flaw: flaw_in_words(plan, gaps.into_gaps()),
        work: work + resumed.elapsed(),
    })
}

/// What the threads of one scan share.
struct Job<'a, F> {
    plan: &'a Plan,
    parts: Parts,
    is_wanted: &'a F,
}

impl<F: Fn() -> bool + Sync> Job<'_, F> {
    /// Adds some segments to the rows, and gives what those lack.
    fn read(&self, segments: &[Segment]) -> anyhow::Result<UnseenGaps> {
        let bytes = usize::try_from(segments.iter().map(|it| it.bytes).sum::<u64>()).unwrap_or(usize::MAX);
        let (helpers, taken) =
            ((bytes / BYTES_PER_THREAD).min(threads::for_bytes(bytes) - 1), AtomicUsize::new(0));
        let work = || self.work(std::iter::from_fn(|| segments.get(taken.fetch_add(1, Ordering::Relaxed))));
        thread::scope(|scope| {
            // The work goes on without a thread that cannot be started.
            let start = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
            let helpers = Vec::from_iter((0..helpers).filter_map(start));
            let mut gaps = work()?;
            for helper in helpers {
                gaps.merge(helper.join().expect("a scan does not panic")?);
            }
            Ok(gaps)
        })
    }

    fn work<'s>(&self, segments: impl Iterator<Item = &'s Segment>) -> anyhow::Result<UnseenGaps> {
        let Self { plan, parts, is_wanted } = self;
        let segments = segments.take_while(|_| has_room(parts) && is_wanted());
        let mut adder = Adder { plan, parts, splitter: Splitter::new(plan, parts) };
        let gaps =
            reread::visit(segments, &plan.rules, |field| plan.split.reads(field), plan.ticks(), &mut adder)?;
        ensure!(
            has_room(parts),
            "its records have too many different values; split by fewer fields, or count fewer records"
        );
        ensure!(is_wanted(), "it could not read its log in time");
        adder.splitter.finish();
        Ok(gaps)
    }
}

fn has_room(parts: &Parts) -> bool {
    parts.bytes() <= MAX_ROW_BYTES
}

struct Adder<'a> {
    plan: &'a Plan,
    parts: &'a Parts,
    splitter: Splitter<'a>,
}

impl Visitor for Adder<'_> {
    fn needs(&self, field: usize) -> bool {
        self.plan.split.reads(field)
    }

    fn batch(&mut self, _: u64, stamp: Stamp, batch: &Batch) {
        if has_room(self.parts) {
            self.splitter.add(stamp.dated, batch);
        }
    }
}

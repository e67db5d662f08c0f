//! Checks the segments that a start did not read, because a checkpoint had their sums.

use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use super::format::Contents;
use super::{Catalog, Segment};
use crate::lock;

/// Reads each segment, and gives those that are damaged or missing. After each it calls `rest` with the time that
/// the read took.
pub fn scrub(
    segments: &[Segment],
    catalog: &Mutex<Catalog>,
    rest: impl Fn(Duration),
) -> impl Iterator<Item = Segment> {
    let mut buffer = Vec::new();
    let is_damaged = move |segment: &&Segment| {
        let started = Instant::now();
        let is_intact = is_intact(segment, &mut buffer).unwrap_or(false);
        rest(started.elapsed());
        let has_grown_old = lock(catalog).removed.is_some_and(|last| last.position >= segment.last.position);
        !is_intact && !has_grown_old
    };
    segments.iter().filter(is_damaged).cloned()
}

fn is_intact(segment: &Segment, buffer: &mut Vec<u8>) -> io::Result<bool> {
    segment.read(buffer)?;
    let batches: usize = Contents::parse(buffer).groups.iter().map(|group| group.batches.len()).sum();
    Ok(segment.first.position + batches as u64 == segment.last.position + 1)
}

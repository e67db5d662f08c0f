//! The last lines that were read, by which the place is found again in a file that has been cut short or edited.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::source::Source;

const MAX_LINES: usize = 1024;
/// So many lines in a row are not alike by chance.
const TELLING_LINES: usize = 8;

/// A hash of each line, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail(VecDeque<u32>);

impl Trail {
    pub fn of(lines: &[u8]) -> Self {
        let lines = lines.split_inclusive(|&byte| byte == b'\n');
        let mut hashes: Vec<_> = lines.rev().take(MAX_LINES).map(hash).collect();
        hashes.reverse();
        Self(hashes.into())
    }

    pub fn append(&mut self, mut later: Self) {
        self.0.append(&mut later.0);
        self.keep_last(MAX_LINES);
    }

    /// Keeps enough to know a copy by, for a file that is no longer written.
    pub fn shorten(&mut self) {
        self.keep_last(4 * TELLING_LINES);
    }

    fn keep_last(&mut self, lines: usize) {
        self.0.drain(..self.0.len().saturating_sub(lines));
    }

    /// Whether there may have been earlier lines than these.
    pub fn is_full(&self) -> bool {
        self.0.len() == MAX_LINES
    }

    /// Whether only a copy would have these lines. A log without times may well have the same ones again.
    pub fn is_telling(&self) -> bool {
        self.0.len() >= TELLING_LINES && 2 * self.0.iter().collect::<HashSet<_>>().len() > self.0.len()
    }

    /// Where the last of these lines ends that the file has after `start`. Some of them may be missing from it.
    pub fn find(&self, source: &mut Source, start: u64) -> io::Result<Option<u64>> {
        let mut places: HashMap<u32, Vec<usize>> = HashMap::new();
        self.0.iter().enumerate().for_each(|(place, &hash)| places.entry(hash).or_default().push(place));
        // The place in the trail that comes next, and how many lines in a row have been in it, or have not.
        let (mut next, mut hits, mut misses, mut found) = (0, 0, 0, None);
        source.scan(start, |offset, lines| {
            let mut end = offset;
            for line in lines.split_inclusive(|&byte| byte == b'\n') {
                let is_first = end == start;
                end += line.len() as u64;
                let place = places.get(&hash(line)).and_then(|all| all.iter().find(|&&place| place >= next));
                match (place, found) {
                    (Some(&place), _) => {
                        (next, hits, misses) = (place + 1, hits + 1, 0);
                        let is_sure = hits >= TELLING_LINES.min(self.0.len()) || is_first && place == 0;
                        found = (is_sure || found.is_some()).then_some(end);
                    }
                    (None, None) => (next, hits) = (0, 0),
                    (None, Some(_)) if misses < MAX_LINES => misses += 1,
                    (None, Some(_)) => return ControlFlow::Break(()),
                }
            }
            ControlFlow::Continue(())
        })?;
        Ok(found)
    }
}

fn hash(line: &[u8]) -> u32 {
    (xxh3_64(line) >> 32) as u32
}

//! Whether a file is a log with its lines masked, as `sed -i` leaves one from which it has taken the addresses.
//!
//! No line of such a file need be as it was. But each is in its old place, and has lost words of its own and gained
//! none, where a new log's lines have new times, sizes and paths.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io;
use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::source::{BATCH_BYTES, Source};

/// So many of the last lines are compared…
const SAMPLE_LINES: Range<usize> = 16..256;
/// …or so many, if all that is left of the old file is what the state has of it.
const SAVED_LINES: usize = 32;
/// Of a longer line, only the beginning is compared.
const MAX_LINE_BYTES: usize = 16 << 10;
/// A line of more words is saved with none, and so no other passes for it.
const MAX_SAVED_WORDS: usize = 256;
/// A log that is long when it is first followed is counted in steps of this much, between batches.
const STEP_BYTES: u64 = 8 * BATCH_BYTES;

/// A hash of each word of a line. It is odd if the word has a digit other than 0.
type Words = BTreeSet<u16>;

/// If `new` is `old` with its lines masked, where the last of those ends in it.
pub fn end_of_old_lines(old: &mut Source, new: &mut Source) -> io::Result<Option<u64>> {
    let all = Wording::first(old, usize::MAX, SAMPLE_LINES.end)?;
    let after = Wording::first(new, all.count, SAMPLE_LINES.end)?;
    // The server may have written a few more lines to the old file while it was being copied.
    if after.count < all.count - all.count / 10 {
        return Ok(None);
    }
    let before =
        if after.count == all.count { all } else { Wording::first(old, after.count, SAMPLE_LINES.end)? };
    Ok(before.is_masked_in(&after).then_some(after.end))
}

/// The first lines of a file: how many they are, where they end, and the words of the last few.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wording {
    count: usize,
    end: u64,
    last: VecDeque<Words>,
}

impl Wording {
    pub fn of_all(source: &mut Source) -> io::Result<Self> {
        Self::first(source, usize::MAX, SAVED_LINES)
    }

    fn first(source: &mut Source, limit: usize, kept: usize) -> io::Result<Self> {
        let mut read = Self::default();
        source.scan(0, |_, lines| {
            read.add(lines, limit, kept);
            if read.count < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(read)
    }

    /// Takes in lines until there are `limit` in all.
    fn add(&mut self, text: &[u8], limit: usize, kept: usize) {
        let lines = Vec::from_iter(text.split_inclusive(|&byte| byte == b'\n').take(limit - self.count));
        self.count += lines.len();
        self.end += lines.iter().map(|line| line.len() as u64).sum::<u64>();
        self.last.extend(lines[lines.len().saturating_sub(kept)..].iter().map(|line| words(line)));
        self.last.drain(..self.last.len().saturating_sub(kept));
    }

    /// Reads on towards `end`, where a line ends.
    pub fn read_on(&mut self, source: &mut Source, end: u64) -> io::Result<()> {
        if self.end < end {
            let lines = source.read_lines(self.end, (end - self.end).min(STEP_BYTES))?;
            self.add(&lines, usize::MAX, SAVED_LINES);
            self.last.iter_mut().filter(|words| words.len() > MAX_SAVED_WORDS).for_each(Words::clear);
        }
        Ok(())
    }

    /// If `new` begins with these lines masked, and they ended at `end`, where the last `newest` of them now are.
    pub fn find_masked(&self, end: u64, newest: usize, new: &mut Source) -> io::Result<Option<Range<u64>>> {
        if self.end != end {
            return Ok(None);
        }
        let after = Self::first(new, self.count, SAVED_LINES)?;
        if !self.is_masked_in(&after) {
            return Ok(None);
        }
        Ok(Some(Self::first(new, self.count.saturating_sub(newest), 0)?.end..after.end))
    }

    /// Itself, if its lines end at this offset.
    pub fn ending_at(&self, end: u64) -> Option<&Self> {
        Some(self).filter(|_| self.end == end)
    }

    /// Where the first line within `bytes` begins that is no rewriting of one of the `newest` of these lines, or else where
    /// `bytes` end. Such a line has none of the words that tell those from the rest, and has a number of its own.
    pub fn first_new_line(&self, newest: usize, source: &mut Source, bytes: Range<u64>) -> io::Result<u64> {
        let old = self.last.iter().rev().take(newest);
        if newest > self.last.len()
            || bytes.end - bytes.start > BATCH_BYTES
            || old.clone().any(Words::is_empty)
        {
            return Ok(bytes.end);
        }
        let (common, old) = (self.common_words(), Words::from_iter(old.flatten().copied()));
        let text = source.read(bytes.start, bytes.end - bytes.start)?;
        let may_be_old = |line: &&[u8]| {
            let own = &words(line) - &common;
            !own.is_disjoint(&old) || own.iter().all(|word| word % 2 == 0)
        };
        let old_lines = text.split_inclusive(|&byte| byte == b'\n').take_while(may_be_old);
        Ok(bytes.start + old_lines.map(|line| line.len() as u64).sum::<u64>())
    }

    fn is_masked_in(&self, after: &Self) -> bool {
        if after.count != self.count || after.count < SAMPLE_LINES.start {
            return false;
        }
        let (common_before, common_after) = (self.common_words(), after.common_words());
        let (mut telling, mut masked) = (0, 0);
        for (old, new) in self.last.iter().zip(&after.last) {
            // A mask is the same in many lines. So are a time and a status in a round of probes, but those have digits.
            // See `a_round_of_probes_that_all_fail_is_no_masked_log`.
            if new.difference(old).any(|word| !common_after.contains(word) || word % 2 == 1) {
                return false;
            }
            telling += usize::from(!new.is_subset(&common_after));
            // A new round of probes has the same hosts in the same order. But it has lost only what they all shared.
            masked += usize::from(!(old - &common_before).is_subset(new));
        }
        4 * telling >= 3 * after.last.len() && 4 * masked >= after.last.len()
    }

    /// The words that over a quarter of the last lines have.
    fn common_words(&self) -> Words {
        let mut lines_with = HashMap::<u16, usize>::new();
        self.last.iter().flatten().for_each(|word| *lines_with.entry(*word).or_default() += 1);
        lines_with
            .into_iter()
            .filter(|(_, lines)| *lines > self.last.len() / 4)
            .map(|(word, _)| word)
            .collect()
    }
}

fn words(line: &[u8]) -> Words {
    let words = line[..line.len().min(MAX_LINE_BYTES)].split(|byte| !byte.is_ascii_alphanumeric());
    let hash = |word: &[u8]| {
        (xxh3_64(word) >> 48) as u16 & !1 | u16::from(word.iter().any(|byte| (b'1'..=b'9').contains(byte)))
    };
    words.filter(|word| !word.is_empty()).map(hash).collect()
}

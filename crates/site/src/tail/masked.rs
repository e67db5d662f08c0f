//! Whether a file is a log with its lines masked, as `sed -i` leaves one from which it has taken the addresses.
//!
//! No line of such a file need be as it was. But each is in its old place, and has lost words of its own and gained
//! none, where a new log's lines have new times, sizes and paths.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::ops::{ControlFlow, Range};

use super::source::Source;

/// So many of the last lines are compared.
const SAMPLE_LINES: Range<usize> = 16..256;

/// If `new` is `old` with its lines masked, where the last of those ends in it.
pub fn end_of_old_lines(old: &mut Source, new: &mut Source) -> io::Result<Option<u64>> {
    let all = Lines::first(old, usize::MAX)?;
    let after = Lines::first(new, all.count)?;
    // The server may have written a few more lines to the old file while it was being copied.
    if after.count < SAMPLE_LINES.start || after.count < all.count - all.count / 10 {
        return Ok(None);
    }
    let before = if after.count == all.count { all } else { Lines::first(old, after.count)? };
    let (common_before, common_after) = (before.common_words(), after.common_words());
    let (mut telling, mut masked) = (0, 0);
    for (old_line, new_line) in before.last.iter().zip(&after.last) {
        let (old_words, new_words) = (words(old_line), words(new_line));
        let own = &new_words - &common_after;
        if !own.is_subset(&old_words) {
            return Ok(None);
        }
        telling += usize::from(!own.is_empty());
        // A new round of probes has the same hosts in the same order. But it has lost only what they all shared, such as a time.
        masked += usize::from(!(&old_words - &common_before).is_subset(&new_words));
    }
    Ok((4 * telling >= 3 * after.last.len() && 4 * masked >= after.last.len()).then_some(after.end))
}

/// The first lines of a file: how many they are, where they end, and the last few.
#[derive(Default)]
struct Lines {
    count: usize,
    end: u64,
    last: VecDeque<Vec<u8>>,
}

impl Lines {
    fn first(source: &mut Source, limit: usize) -> io::Result<Self> {
        /// Of a longer line, only the beginning is compared.
        const MAX_BYTES: usize = 16 << 10;
        let mut read = Self::default();
        source.scan(0, |_, lines| {
            for line in lines.split_inclusive(|&byte| byte == b'\n').take(limit - read.count) {
                (read.count, read.end) = (read.count + 1, read.end + line.len() as u64);
                read.last.push_back(line[..line.len().min(MAX_BYTES)].to_vec());
                read.last.drain(..read.last.len().saturating_sub(SAMPLE_LINES.end));
            }
            if read.count < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(read)
    }

    /// The words that over a quarter of the last lines have.
    fn common_words(&self) -> HashSet<&[u8]> {
        let mut lines_with = HashMap::<&[u8], usize>::new();
        self.last
            .iter()
            .flat_map(|line| words(line))
            .for_each(|word| *lines_with.entry(word).or_default() += 1);
        lines_with
            .into_iter()
            .filter(|(_, lines)| *lines > self.last.len() / 4)
            .map(|(word, _)| word)
            .collect()
    }
}

fn words(line: &[u8]) -> HashSet<&[u8]> {
    line.split(|byte| !byte.is_ascii_alphanumeric()).filter(|word| !word.is_empty()).collect()
}

//! The last lines that were read, by which the place is found again in a file that has been cut short or edited.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::masked::Wording;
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

    /// These and then `later`, however many that makes.
    pub fn and(&self, later: &Self) -> Self {
        Self(self.0.iter().chain(&later.0).copied().collect())
    }

    pub fn ends_like(&self, other: &Self) -> bool {
        self.0.back() == other.0.back()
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

    /// Where the last of these lines ends that the file has after `start`. Some may be missing from it, or rewritten.
    /// `wording` is that of the last of them, if it is known.
    pub fn find(
        &self,
        source: &mut Source,
        start: u64,
        wording: Option<&Wording>,
    ) -> io::Result<Option<u64>> {
        let mut places: HashMap<u32, Vec<usize>> = HashMap::new();
        self.0.iter().enumerate().for_each(|(place, &hash)| places.entry(hash).or_default().push(place));
        // The place after the last line that was in the trail, how many have been in it, and how many since have not.
        let (mut next, mut hits, mut misses) = (0, 0, 0);
        let (mut found, mut is_rewritten, mut is_first) = (None, false, true);
        let (enough, mut beginning) = (TELLING_LINES.min(self.0.len()), None);
        let (mut is_unbroken, mut is_thinned, mut known_end) = (true, false, start);
        each_line(source, start, |hash, end| {
            // The first lines may be only a banner, after which a line that happens to be known shows nothing.
            if found.is_some() && hits < enough && misses > 2 {
                (beginning, next, hits, is_rewritten) = (found.take(), 0, 0, false);
            }
            // Lines that were rewritten leave the others in their places.
            let in_step = Some(next + misses).filter(|&place| hits > 0 && self.0.get(place) == Some(&hash));
            let known = places.get(&hash);
            if known.is_some() && in_step.is_none() && found.is_none() && misses > 0 {
                (next, hits, is_rewritten) = (0, 0, false);
            }
            if let Some(place) = in_step.or_else(|| known?.iter().copied().find(|&place| place >= next)) {
                // Nor does one that comes soon after the banner, unless the file is just as it was up to there.
                is_unbroken &= is_first || in_step.is_some() && misses == 0;
                let is_chance = found.is_some() && !is_unbroken && hits + 1 < enough.min(self.0.len() / 2);
                is_rewritten |= in_step.is_some() && misses > 0 && !is_chance;
                is_thinned |= hits > 0 && place > next + misses;
                (next, hits, misses, known_end) = (place + 1, hits + 1, 0, end);
                if hits >= enough || is_first && place == 0 || found.is_some() && !is_chance {
                    found = Some(end);
                }
            } else {
                misses += 1;
                found =
                    found.map(|last| if is_rewritten && next + misses <= self.0.len() { end } else { last });
            }
            is_first = false;
            found.is_none() || misses <= MAX_LINES
        })?;
        // The lines after the last known one have been taken for rewritten ones. But an edit that deletes lines may have
        // deleted those, and these are then new. See `no_new_line_is_left_out_after_an_edit_has_masked_lines_and_deleted_the_last`.
        if let (Some(end), Some(wording)) = (found.filter(|end| is_thinned && *end > known_end), wording) {
            return wording.first_new_line(self.0.len() - next, source, known_end..end).map(Some);
        }
        Ok(found.or(beginning))
    }

    /// Whether `bytes` have many of these lines in their order, though an edit may have deleted or changed one in every few.
    /// Only the lines that are here once count.
    pub fn is_thinned_in(&self, source: &mut Source, bytes: Range<u64>) -> io::Result<bool> {
        const ENOUGH: usize = 2 * TELLING_LINES;
        let places = self.single_places();
        // The place of the last line that counted, and how many lines and unknown lines have come since.
        let (mut hits, mut last, mut lines, mut misses) = (0, 0, 0, 0);
        each_line(source, bytes.start, |hash, end| {
            lines += 1;
            match places.get(&hash) {
                Some(&Some(place)) => {
                    let follows = misses == 0 && place > last || misses <= 2 && place == last + lines;
                    (hits, last, lines, misses) = (if follows { hits + 1 } else { 1 }, place, 0, 0);
                }
                Some(None) => {}
                None => misses += 1,
            }
            hits < ENOUGH && end < bytes.end
        })?;
        Ok(hits >= ENOUGH)
    }

    /// Whether the file's first `bytes` have lines that only a copy would: different ones in their order, of which each
    /// came for the last time before the next came for the first. Lines that take turns may do so again, as they do from
    /// clients that retry within a second. See `a_trimmed_copy_of_a_log_whose_last_lines_come_in_pairs_is_not_sent_again`.
    pub fn is_copied_in(&self, source: &mut Source, bytes: u64) -> io::Result<bool> {
        /// So many will do if the file has no other known line.
        const FEW: usize = 3;
        let mut spans = HashMap::new();
        for (place, &hash) in self.0.iter().enumerate() {
            spans.entry(hash).or_insert((place, place)).1 = place;
        }
        // The earliest place at which a series of one such line can end, then a series of two, and so on.
        let mut ends: Vec<usize> = Vec::new();
        let (mut known, mut lines) = (HashSet::new(), 0);
        each_line(source, 0, |hash, end| {
            lines += 1;
            if let Some(&(first, last)) = spans.get(&hash) {
                known.insert(hash);
                let before = ends.partition_point(|&place| place < first);
                match ends.get_mut(before) {
                    Some(place) => *place = last.min(*place),
                    None => ends.push(last),
                }
            }
            ends.len() < TELLING_LINES && end < bytes
        })?;
        Ok(ends.len() >= known.len().max(FEW.min(lines)).min(TELLING_LINES))
    }

    /// The place of each line, or none if it is here more than once.
    fn single_places(&self) -> HashMap<u32, Option<usize>> {
        let mut places = HashMap::new();
        for (place, &hash) in self.0.iter().enumerate() {
            places.entry(hash).and_modify(|it| *it = None).or_insert(Some(place));
        }
        places
    }

    /// See [`Known::in_order`].
    pub fn in_order(&self) -> Option<Known> {
        Known::in_order(&Vec::from(self.0.clone()))
    }

    pub fn known(&self) -> Known {
        Known::new(&Vec::from(self.0.clone()), 1)
    }
}

/// Some lines that were sent.
pub struct Known {
    /// The [`digests`] of each stretch of `span` lines, sorted.
    digests: Vec<u64>,
    span: usize,
}

impl Known {
    fn new(hashes: &[u32], span: usize) -> Self {
        let mut digests: Vec<_> = digests(hashes, span).collect();
        digests.sort_unstable();
        Self { digests, span }
    }

    /// Those with these hashes, oldest first, unless new lines would pass for them. In a log without times nearly every new
    /// line is among the last few million, so there they are known only in their order.
    pub fn telling(hashes: &[u32]) -> Option<Self> {
        let span = [1, TELLING_LINES].into_iter().find(|&span| !recur(hashes, span, 16))?;
        Some(Self::new(hashes, span))
    }

    /// The same if single lines come again and again, in stretches that are long enough not to, or else as long as can be.
    pub fn in_order(hashes: &[u32]) -> Option<Self> {
        let span = [1, TELLING_LINES, 8 * TELLING_LINES].into_iter().find(|&span| !recur(hashes, span, 100));
        (span != Some(1)).then(|| Self::new(hashes, span.unwrap_or(MAX_LINES / 2)))
    }

    fn contains(&self, digest: u64) -> bool {
        self.digests.binary_search(&digest).is_ok()
    }

    pub fn has_all_of(&self, trail: &Trail) -> bool {
        digests(&Vec::from(trail.0.clone()), self.span).all(|digest| self.contains(digest))
    }

    /// Where the last run of these lines ends within `bytes`. One at the very start may be short.
    /// Also gives how far the file has been read, if it ends before `bytes` does.
    pub fn last_run(&self, source: &mut Source, bytes: Range<u64>) -> io::Result<(Option<u64>, Option<u64>)> {
        let (mut run, mut found, mut read) = (TELLING_LINES, None, bytes.start);
        let mut push = rolling_digest(self.span);
        each_line(source, bytes.start, |hash, end| {
            read = end;
            if let Some(digest) = push(hash) {
                run = if self.contains(digest) { run + 1 } else { 0 };
                found = if run >= TELLING_LINES && end <= bytes.end { Some(end) } else { found };
            }
            end < bytes.end
        })?;
        Ok((found, (read < bytes.end).then_some(read)))
    }
}

/// Whether more than one in `few` of the newest stretches of `span` lines are in the older half too.
pub fn recur(hashes: &[u32], span: usize, few: usize) -> bool {
    let newest = Vec::from_iter(digests(&hashes[hashes.len() - MAX_LINES.min(hashes.len() / 4)..], span));
    let mut fresh: HashSet<u64> = newest.iter().copied().collect();
    digests(&hashes[..hashes.len() / 2], span).for_each(|digest| _ = fresh.remove(&digest));
    few * newest.iter().filter(|it| !fresh.contains(it)).count() > newest.len()
}

/// A hash of each stretch of `span` lines.
fn digests(hashes: &[u32], span: usize) -> impl Iterator<Item = u64> {
    hashes.iter().copied().filter_map(rolling_digest(span))
}

/// Takes the hash of one line after another, and gives that of the last `span` once there are so many.
fn rolling_digest(span: usize) -> impl FnMut(u32) -> Option<u64> {
    const FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;
    let oldest_factor = (0..span).fold(1, |power: u64, _| power.wrapping_mul(FACTOR));
    let (mut stretch, mut digest) = (VecDeque::new(), 0u64);
    move |hash| {
        stretch.push_back(u64::from(hash));
        let oldest = if stretch.len() > span { stretch.pop_front().unwrap_or_default() } else { 0 };
        digest = digest.wrapping_mul(FACTOR).wrapping_add(hash.into());
        digest = digest.wrapping_sub(oldest.wrapping_mul(oldest_factor));
        (stretch.len() == span).then_some(digest)
    }
}

/// Shows `visit` the hash and the end of each line from `start` on, for as long as it answers true.
fn each_line(source: &mut Source, start: u64, mut visit: impl FnMut(u32, u64) -> bool) -> io::Result<()> {
    let outcome = source.scan(start, |mut end, lines| {
        let goes_on = lines.split_inclusive(|&byte| byte == b'\n').all(|line| {
            end += line.len() as u64;
            visit(hash(line), end)
        });
        if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    outcome.map(drop)
}

pub fn hash(line: &[u8]) -> u32 {
    (xxh3_64(line) >> 32) as u32
}

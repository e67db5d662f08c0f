//! Where the new lines begin after a break, which is anything that happens to a log other than growth or rotation.
//!
//! Only the lines' times say so. A log without times is sent from its start.

use std::collections::{HashSet, VecDeque};

use safezone_ingest::LogFormat;
use serde::{Deserialize, Serialize};

use super::source::{BATCH_BYTES, Fingerprint};

/// How many of the last lines are known one by one, to tell them from new lines of the same time.
const KNOWN_LINES: usize = 1024;
/// A log may be a little out of order, so the time at the end of some lines is the latest of so many.
const DATING_LINES: usize = 16;
/// No server is taken to keep a line in its buffer for longer.
const LONGEST_FLUSH_MS: i64 = 300_000;

/// Why a file may begin with lines that have been sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// The log was rotated, and had this first line. The file is new unless it begins with that same, old line.
    AfterRotation(Option<Fingerprint>),
    /// The log broke off, and had this first line. The file is new unless it begins with that line, or an old one.
    AfterBreak(Option<Fingerprint>),
    /// The same, and it is the very same file, which has been emptied or written anew.
    AfterEmptying(Option<Fingerprint>),
    /// The file has had only old lines so far, and has come past this many of the recent ones.
    Repeating { passed: usize },
}

/// The last lines that were chosen, from whichever file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recent {
    pub unix_ms: Option<i64>,
    lines: VecDeque<u32>,
    /// The log's first line, and the time at its start.
    #[serde(default)]
    first: Option<(Fingerprint, i64)>,
}

impl Doubt {
    pub fn is_after_break(self) -> bool {
        matches!(self, Self::AfterBreak(_) | Self::AfterEmptying(_))
    }
}

impl Recent {
    pub fn note(&mut self, lines: &[u8], format: &LogFormat) {
        let Some(latest) = time_at_end(lines, format) else { return };
        // A line from the future must not make all that follow it look old.
        self.unix_ms = self.unix_ms.max(Some(latest)).min(Some(safezone_net::now().unix_ms.cast_signed()));
        let last: Vec<u32> = split(lines).rev().take(KNOWN_LINES).map(crc32fast::hash).collect();
        self.lines.extend(last.into_iter().rev());
        self.lines.drain(..self.lines.len().saturating_sub(KNOWN_LINES));
    }

    /// Notes how the log begins.
    pub fn note_head(&mut self, head: &[u8], format: &LogFormat) {
        let line = Fingerprint::of_first_line(head);
        if line != self.first.map(|(known, _)| known) {
            self.first = line.zip(time_at_start(head, format));
        }
    }

    pub fn forget_lines(&mut self) {
        self.lines.clear();
    }

    pub fn has_times(&self) -> bool {
        self.unix_ms.is_some()
    }

    /// Whether these lines end later than any that has been sent.
    pub fn is_before(&self, lines: &[u8], format: &LogFormat) -> bool {
        time_at_end(lines, format) > self.unix_ms
    }

    /// How many of the first bytes of `lines` have been sent. It ends the doubt at the first new line.
    pub fn pass_repeats(&self, doubt: &mut Option<Doubt>, lines: &[u8], format: &LogFormat) -> usize {
        let Some(reason) = doubt.take_if(|_| !lines.is_empty()) else { return 0 };
        let Some(last_ms) = self.unix_ms.filter(|_| self.is_repeated_in(lines, reason, format)) else {
            return 0;
        };
        let mut passed = if let Doubt::Repeating { passed } = reason {
            passed
        } else {
            tracing::warn!(
                "a break: skipping any lines at the log's start that are dated before the last one sent"
            );
            0
        };
        let (mut repeated, mut read) = (0, 0);
        if time_at_end(lines, format).is_some_and(|unix_ms| unix_ms < last_ms) {
            repeated = lines.len();
        }
        for line in split(&lines[repeated..]) {
            read += line.len();
            let Some(unix_ms) = format.unix_ms_of(line) else { continue };
            // Each known line stands for one line of the file, so that a retry of it counts.
            let hash = crc32fast::hash(line);
            match self.lines.iter().skip(passed).position(|&known| known == hash) {
                Some(at) if passed + at + 1 == self.lines.len() => return read,
                Some(at) => passed += at + 1,
                None if unix_ms < last_ms => {}
                None => return repeated,
            }
            repeated = read;
        }
        *doubt = Some(Doubt::Repeating { passed });
        repeated
    }

    /// Whether a file begins with a line that is dated before the last one sent, as an edited log does.
    pub fn is_repeated_at_start_of(&self, head: &[u8], format: &LogFormat) -> bool {
        self.begins_old(head, DATING_LINES, format)
    }

    fn begins_old(&self, lines: &[u8], among: usize, format: &LogFormat) -> bool {
        let first = split(lines).take(among).find_map(|line| format.unix_ms_of(line));
        first.is_some() && first < self.unix_ms
    }

    /// Whether an emptied log begins with lines that a worker had kept in its buffer. They are a little older than the last
    /// that was sent. An edit would have left either some line as it was, or the log's first time.
    fn may_be_a_flush(&self, lines: &[u8], first_line: Option<Fingerprint>, format: &LogFormat) -> bool {
        let former_ms = self.first.filter(|(line, _)| Some(*line) == first_line).map(|(_, unix_ms)| unix_ms);
        let Some((former_ms, first_ms)) = former_ms.zip(time_at_start(lines, format)) else { return false };
        let known = HashSet::<_>::from_iter(&self.lines);
        first_ms != former_ms
            && Some(first_ms.saturating_add(LONGEST_FLUSH_MS)) >= self.unix_ms
            && (lines.len() as u64) < BATCH_BYTES / 2
            && !known.is_empty()
            && !split(lines).any(|line| known.contains(&crc32fast::hash(line)))
    }

    fn is_repeated_in(&self, lines: &[u8], doubt: Doubt, format: &LogFormat) -> bool {
        let is_old = |among| self.begins_old(lines, among, format);
        match doubt {
            Doubt::AfterRotation(first_line) => first_line == Fingerprint::of_first_line(lines) && is_old(1),
            Doubt::AfterEmptying(first_line) if self.may_be_a_flush(lines, first_line, format) => false,
            Doubt::AfterBreak(first_line) | Doubt::AfterEmptying(first_line) => {
                first_line == Fingerprint::of_first_line(lines) || is_old(DATING_LINES)
            }
            Doubt::Repeating { .. } => true,
        }
    }
}

pub fn time_at_start(lines: &[u8], format: &LogFormat) -> Option<i64> {
    split(lines).take(DATING_LINES).find_map(|line| format.unix_ms_of(line))
}

pub fn time_at_end(lines: &[u8], format: &LogFormat) -> Option<i64> {
    split(lines).rev().take(DATING_LINES).filter_map(|line| format.unix_ms_of(line)).max()
}

pub fn split(lines: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    lines.split_inclusive(|&byte| byte == b'\n')
}

//! When each line was written, and how far the site has all of them.
//!
//! A line that `tail` sees appear is dated then, whatever it says, since many servers date a request by its start. Lines
//! that have gathered unseen, while `tail` was away or in a server's buffer, are dated by the running maximum of their
//! own times, within the time in which they gathered.
//!
//! `tail` is away whenever it has not reached the end of its logs for 2 s. A backlog goes in batches that each stand
//! for a 50th of their age, from 0.5 to 2 s, and beyond ten minutes for a 300th; or for three times as long as a batch takes. After a flush, what it has covered
//! trails by that flush's span, until twice the span has passed with no other.

use std::io;
use std::time::SystemTime;

use safezone_ingest::LogFormat;
use serde::{Deserialize, Serialize};

use super::breaks::{split, time_at_end};
use super::source::Source;
use crate::clock::{BATCH_MS, Clock, Pace, longest_batch_ms};
use crate::shipper::{Health, Notice};

/// A hole spans a whole tick at least.
const LEAST_HOLE_MS: u64 = 200;

/// All of its times are by the [`Clock`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// The site has every line until then, or a hole for it. None if the next request covers nothing earlier.
    pub covered_ms: Option<u64>,
    /// Lines since then may be lost, and the site has not been told.
    pub lost_since_ms: Option<u64>,
    /// When every line had last been chosen.
    pub looked_ms: u64,
    /// No line that is still to be chosen is dated earlier.
    pub floor_ms: u64,
    /// Lines that may be dated until then have been sent, though the cursors are before them.
    pub sent_until_ms: Option<u64>,
    /// How long the server's last flush had been held back, and until when the next one is waited for.
    flush: Option<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    /// At most of what was written between two looks, as whenever a log is emptied or missing. That leaves only its hole.
    Moment,
    /// Of any number of lines, among which may be a whole failure.
    Lines,
}

/// The choice of one batch, from all the logs.
pub struct Round<'a> {
    pub format: &'a LogFormat,
    pub clock: &'a Clock,
    pub pace: Pace,
    pub now_ms: u64,
    /// The earliest date of its lines. None if they are all dated now.
    pub floor_ms: Option<u64>,
    /// Of one log: the date of the last line that was taken, and that of the first that was left as too late.
    pub taken_ms: Option<u64>,
    pub left_ms: Option<u64>,
}

impl Clock {
    pub(super) fn of(&self, time: SystemTime) -> u64 {
        let unix = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.of_unix_ms(unix.as_millis().try_into().unwrap_or(u64::MAX))
    }
}

impl Timeline {
    /// One that last looked at this time.
    pub fn at(looked_ms: u64) -> Self {
        Self { covered_ms: looked_ms.checked_sub(1), looked_ms, floor_ms: looked_ms, ..Self::default() }
    }

    /// By how much the coverage trails, since that much may be in a server's buffer.
    pub fn trail_ms(&self) -> u64 {
        self.flush.map_or(0, |(span_ms, _)| span_ms)
    }

    /// Whether it has seen the lines appear, so that none is older than the last look.
    pub fn is_watching(&self, now_ms: u64) -> bool {
        now_ms < self.looked_ms + BATCH_MS && self.floor_ms + self.trail_ms() >= self.looked_ms
    }

    /// Takes lines that have appeared together for a flush, if their times are spread over a part of the silence before them.
    /// A slow request that is dated by its start has only new lines beside it.
    pub fn notice_flush(&mut self, round: &Round, lines: &[u8], silent_since_ms: u64) {
        let first_ms = split(lines).next().and_then(|line| round.date(round.format.unix_ms_of(line)));
        let (Some(first_ms), Some(last_ms)) = (first_ms, round.date(time_at_end(lines, round.format))) else {
            return;
        };
        let first_ms = first_ms.max(silent_since_ms);
        let span_ms = round.now_ms.saturating_sub(first_ms);
        let until_ms = round.now_ms + 2 * span_ms;
        let middle =
            split(lines).nth(split(lines).count() / 2).and_then(|it| round.date(round.format.unix_ms_of(it)));
        let is_spread = middle.is_some_and(|ms| ms + last_ms.saturating_sub(first_ms) / 8 < last_ms);
        if is_spread
            && last_ms > first_ms + BATCH_MS
            && self.flush.is_none_or(|(_, earlier_ms)| until_ms > earlier_ms)
        {
            (self.flush, self.floor_ms) = (Some((span_ms, until_ms)), self.floor_ms.min(first_ms));
        }
    }

    /// Every line that was there at `now_ms` has been chosen.
    pub fn catch_up(&mut self, now_ms: u64) {
        // A flush that came while it was away has not been seen as one.
        let away_ms = now_ms.saturating_sub(self.looked_ms + BATCH_MS);
        let flush = self.flush.map(|(span_ms, until_ms)| (span_ms, until_ms + away_ms));
        self.flush = flush.filter(|(_, until_ms)| now_ms < *until_ms);
        self.sent_until_ms = None;
        (self.looked_ms, self.floor_ms) = (now_ms, now_ms.saturating_sub(self.trail_ms()));
    }

    /// For a batch of this date. It covers the time before it as far as no line is still to come from there.
    pub fn notice(&self, to_ms: u64, now_ms: u64) -> Notice {
        let is_complete =
            to_ms <= self.floor_ms && (self.flush.is_none() || to_ms + self.trail_ms() <= now_ms);
        let from_ms = self.covered_ms.filter(|_| is_complete).map_or(to_ms, |it| it.min(to_ms));
        Notice { from_ms, to_ms, health: Health::Up, lost_since_ms: self.lost_since_ms }
    }

    /// The site has taken a request with this notice.
    pub fn acknowledge(&mut self, notice: Notice) {
        self.lost_since_ms.take_if(|_| notice.lost_since_ms.is_some());
        if notice.from_ms < notice.to_ms || self.covered_ms.is_none() {
            self.covered_ms = self.covered_ms.max(Some(notice.to_ms));
        }
    }

    /// Leaves a hole for all the time until then that has not been covered.
    pub fn lose_until(&mut self, ms: u64, loss: Loss) {
        if loss == Loss::Lines {
            self.lost_since_ms.get_or_insert(self.covered_ms.unwrap_or(self.looked_ms).min(ms));
        }
        self.covered_ms = self.covered_ms.max(Some(ms + LEAST_HOLE_MS));
    }
}

impl Round<'_> {
    /// None for a time that is yet to come, as that of a line from another time zone.
    fn date(&self, unix_ms: Option<i64>) -> Option<u64> {
        Some(self.clock.of_unix_ms(unix_ms?.try_into().ok()?)).filter(|ms| *ms <= self.now_ms + BATCH_MS)
    }

    /// How many bytes of a file's next lines belong to this batch. Lines whose own times do not lie in the time in which
    /// they gathered are spread evenly over it, up to the file's last change.
    pub fn take(&mut self, file: &Source, offset: u64, lines: &[u8]) -> io::Result<usize> {
        let Some(floor_ms) = self.floor_ms.filter(|_| !lines.is_empty()) else { return Ok(lines.len()) };
        let until_ms =
            floor_ms + longest_batch_ms(self.now_ms.saturating_sub(floor_ms), self.pace.least_batch_ms());
        let has_times =
            self.date(time_at_end(lines, self.format)).is_some_and(|ms| ms + BATCH_MS >= floor_ms);
        let start_ms = if floor_ms == 0 { self.clock.of(file.made()?) } else { floor_ms };
        let spread_ms = self.clock.of(file.metadata()?.modified()?).saturating_sub(start_ms);
        let (bytes, mut taken) = (file.known_bytes()?.saturating_sub(offset).max(lines.len() as u64), 0);
        for (nth, line) in split(lines).enumerate() {
            let share = u128::from(spread_ms) * (taken + line.len()) as u128 / u128::from(bytes);
            let date_ms = match has_times {
                // Reading every line's time would hold up a large backlog.
                true if nth > 256 && nth % 16 > 0 => None,
                true if nth == 0 => split(lines).find_map(|line| self.date(self.format.unix_ms_of(line))),
                true => self.date(self.format.unix_ms_of(line)),
                false => u64::try_from(share).ok().map(|share_ms| start_ms + share_ms),
            };
            let date_ms = date_ms.unwrap_or(0).min(self.now_ms).max(floor_ms);
            if date_ms > until_ms {
                self.left_ms = Some(date_ms);
                break;
            }
            (self.taken_ms, taken) = (self.taken_ms.max(Some(date_ms)), taken + line.len());
        }
        Ok(taken)
    }
}

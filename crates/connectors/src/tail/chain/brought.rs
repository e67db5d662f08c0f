//! A file that matches the pattern and has lines from before its own birth. No server wrote those to it: it has been copied
//! or unpacked there. What it shares with a file that is known is not sent, and the rest goes by its own times.

use std::io;
use std::time::SystemTime;

use super::{Chain, Link, UNWATCHED, shared_end};
use crate::clock::BATCH_MS;
use crate::tail::breaks::{time_at_end, time_at_start};
use crate::tail::cursor::Cursor;

/// Whether one time is earlier than another by more than a log's rounding.
fn is_before(unix_ms: Option<i64>, later_ms: Option<i64>) -> bool {
    unix_ms.map(|ms| ms.saturating_add_unsigned(BATCH_MS)) < later_ms
}

impl Chain {
    /// The time of the latest line that it has chosen, or has begun after.
    pub fn latest_ms(&self) -> Option<i64> {
        self.place.recent.unix_ms
    }

    /// When the log's file was born, if it begins earlier, has changed lately, and has given no line from since then.
    fn birth_after_its_lines(&self) -> io::Result<Option<i64>> {
        let Some(file) = self.links.last().and_then(|it| it.source.as_ref()) else { return Ok(None) };
        let born = file.identity.born.and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
        let born_ms = born.and_then(|it| it.as_millis().try_into().ok());
        if self.stamp.1.elapsed() >= UNWATCHED && !self.is_behind() || !is_before(self.latest_ms(), born_ms) {
            return Ok(None);
        }
        let first_ms = time_at_start(&file.head()?, &self.format);
        Ok(born_ms.filter(|_| first_ms.is_some() && is_before(first_ms, born_ms)))
    }

    /// Passes over what the log has of the `others`. Gives the time of its next line, if it is to be dated by that.
    ///
    /// A new log may begin with a request that took long, and a log that is replayed has only old times. So its lines must be
    /// a kilobyte or more, and older than some other log's.
    pub fn sift<'a>(&mut self, others: impl Iterator<Item = &'a Self> + Clone) -> io::Result<Option<i64>> {
        let Some(born_ms) = self.birth_after_its_lines()? else { return Ok(None) };
        let Some(Link { cursor, source: Some(file), .. }) = self.links.last_mut() else { return Ok(None) };
        let (head, born) = (file.head()?, file.identity.born);
        for older in others.clone().flat_map(|it| &it.links).flat_map(|it| &it.source) {
            if older.identity.born < born
                && older.head()?.starts_with(&head)
                && let Some(mut end) = shared_end(&mut older.reopen(), &mut file.reopen())?
                && end.seen_bytes() > cursor.seen_bytes()
            {
                end.identity = file.identity;
                *cursor = end;
            }
        }
        let lines = file.read_lines(cursor.seen_bytes())?;
        let last_ms = time_at_end(&lines, &self.format).filter(|ms| is_before(Some(*ms), Some(born_ms)));
        if last_ms.is_some() && others.clone().any(|it| it.place.has_finished_original_of(file, &head)) {
            *cursor = Cursor::at_end(file)?;
            return Ok(None);
        }
        let is_old = last_ms.is_some() && is_before(last_ms, others.filter_map(Self::latest_ms).max());
        Ok(time_at_start(&lines, &self.format).or(last_ms).filter(|_| is_old && cursor.is_telling()))
    }
}

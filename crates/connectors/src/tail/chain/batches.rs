//! From the files' new bytes to batches of whole lines.
//!
//! A container's runtime logs a long line in pieces, between which the log may be rotated. The pieces wait in the saved
//! place, so they hold back no other line. Half a line is joined to nothing, since its end may have been dropped.

use std::io;
use std::time::Instant;

use safezone_ingest::{LogFormat, gather_records};
use serde::de::IgnoredAny;

use super::{Chain, LINGER, Link};
use crate::tail::source::BATCH_BYTES;
use crate::tail::timeline::{Loss, Round};

impl Chain {
    /// The batch in flight, if its file is still there.
    pub fn sending(&mut self) -> io::Result<Option<Vec<u8>>> {
        let mut sending =
            self.links.iter_mut().filter_map(|it| it.cursor.sending(it.source.as_mut()?).transpose());
        Ok(sending.next().transpose()?.map(|read| assemble(&self.place.carried, read, &self.format).0))
    }

    /// Whether there were more lines than have been chosen.
    pub fn is_behind(&self) -> bool {
        self.links.iter().any(|link| link.cursor.is_behind)
    }

    /// The log's next lines.
    pub fn peek(&mut self) -> io::Result<Vec<u8>> {
        let Some(Link { cursor, source: Some(source), .. }) = self.links.last_mut() else {
            return Ok(Vec::new());
        };
        source.read_lines(cursor.seen_bytes())
    }

    /// Chooses a batch from the oldest file that has new lines. It is empty if there are none, or none is due.
    pub fn choose(&mut self, round: &mut Round) -> io::Result<Vec<u8>> {
        let (live, place, mut lines, mut has_chosen) =
            (self.live_identity(), &mut self.place, Vec::new(), false);
        let mut later = &mut self.links[..];
        while let Some((link, rest)) = later.split_first_mut() {
            later = rest;
            if has_chosen {
                link.look_ahead()?;
            }
            let Link { cursor, source, quiet_since } = link;
            // A file's first lines wait for a survey, since it may have been rotated unseen while it seemed empty.
            let Some(source) = source.as_mut().filter(|_| !cursor.is_blank()) else { continue };
            while !has_chosen {
                let mut read =
                    cursor.choose(source, later.first().map(|it| &it.cursor), &place.recent, round)?;
                if read.is_empty() && !cursor.is_behind && Some(source.identity) != live {
                    let is_over =
                        cursor.is_continued || quiet_since.is_some_and(|since| since.elapsed() >= LINGER);
                    read = cursor.choose_rest(source, |rest| is_over || is_whole_json(rest))?;
                }
                if read.is_empty() {
                    has_chosen = cursor.is_behind;
                    quiet_since.get_or_insert_with(Instant::now);
                    break;
                }
                source.sync();
                if source.is_damaged_within(cursor.seen_bytes() - read.len() as u64..cursor.seen_bytes()) {
                    self.loss = Some(Loss::Lines);
                }
                place.recent.note(&read, &self.format);
                if Some(source.identity) == live {
                    place.recent.note_head(&source.head()?, &self.format);
                }
                *quiet_since = None;
                let unfinished;
                (lines, unfinished) = assemble(&place.unfinished, read, &self.format);
                place.carried = std::mem::replace(&mut place.unfinished, unfinished);
                has_chosen = !lines.is_empty();
                if !has_chosen {
                    cursor.advance();
                }
            }
        }
        Ok(lines)
    }

    pub fn advance(&mut self) {
        self.links.iter_mut().for_each(|link| link.cursor.advance());
    }
}

/// The lines that are whole once `read` has come, and what is unfinished then.
///
/// A line that is longer than a batch, or that will never get its newline, goes as it is. The site counts it if it
/// must turn it away.
fn assemble(unfinished: &[u8], read: Vec<u8>, format: &LogFormat) -> (Vec<u8>, Vec<u8>) {
    if !read.ends_with(b"\n") {
        return (read, unfinished.to_vec());
    }
    if are_abandoned_pieces(unfinished, &read, format) {
        // At a batch's end they are joined to nothing, and the site counts them as rejected.
        let (lines, rest) = gather_records(&read);
        return ([&lines, unfinished].concat(), rest);
    }
    let (mut lines, mut unfinished) = gather_records(&[unfinished, &read].concat());
    if unfinished.len() as u64 >= BATCH_BYTES {
        lines.append(&mut unfinished);
    }
    (lines, unfinished)
}

/// Whether the pieces of a container's line are followed by a record that they would spoil, as after a kill. A saved
/// state may also hold half a line.
fn are_abandoned_pieces(unfinished: &[u8], read: &[u8], format: &LogFormat) -> bool {
    let next = read.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let is_spoilt = || format.is_record(next) && !format.is_record(&[unfinished, next].concat());
    unfinished.last().is_some_and(|&last| last != b'\n' || is_spoilt())
}

fn is_whole_json(text: &[u8]) -> bool {
    text.starts_with(b"{") && serde_json::from_slice::<IgnoredAny>(text).is_ok()
}

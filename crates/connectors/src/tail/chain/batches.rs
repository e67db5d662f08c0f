//! From the files' new bytes to batches of whole lines.
//!
//! A line may come in parts: a container's runtime logs it in pieces, between which the log may be rotated, and
//! `copytruncate` may fall in its middle. The parts wait in the saved place, so they hold back no other line.

use std::io;
use std::time::Instant;

use safezone_ingest::{LogFormat, gather_records};
use serde::de::IgnoredAny;

use super::{Chain, LINGER, Link};
use crate::tail::source::BATCH_BYTES;

impl Chain {
    /// The batch in flight, if its file is still there.
    pub fn sending(&mut self) -> io::Result<Option<Vec<u8>>> {
        let mut sending =
            self.links.iter_mut().filter_map(|it| it.cursor.sending(it.source.as_mut()?).transpose());
        Ok(sending.next().transpose()?.map(|read| assemble(&self.place.carried, read, &self.format).0))
    }

    /// Chooses a batch from the oldest file that has new lines.
    pub fn choose(&mut self) -> io::Result<Option<Vec<u8>>> {
        let (live, place) = (self.live_identity(), &mut self.place);
        for Link { cursor, source, quiet_since } in &mut self.links {
            // A file's first lines wait for a survey, since it may have been rotated unseen while it seemed empty.
            while let Some(source) = source.as_mut().filter(|_| !cursor.is_blank()) {
                let mut read = cursor.choose(source, &place.recent, &self.format)?;
                if read.is_empty() && Some(source.identity) != live {
                    if std::mem::take(&mut cursor.is_continued) {
                        place.unfinished.extend(cursor.choose_rest(source, |_| true)?);
                        cursor.advance();
                    } else {
                        let is_abandoned = quiet_since.is_some_and(|since| since.elapsed() >= LINGER);
                        read = cursor.choose_rest(source, |rest| is_abandoned || is_whole_json(rest))?;
                    }
                }
                if read.is_empty() {
                    break;
                }
                source.sync();
                place.recent.note(&read, &self.format);
                *quiet_since = None;
                let (lines, unfinished) = assemble(&place.unfinished, read, &self.format);
                place.carried = std::mem::replace(&mut place.unfinished, unfinished);
                if !lines.is_empty() {
                    return Ok(Some(lines));
                }
                cursor.advance();
            }
            quiet_since.get_or_insert_with(Instant::now);
        }
        Ok(None)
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
    // A server that writes on at its old offset leaves zeros between a line's halves.
    let zeros = read.iter().take_while(|&&byte| byte == 0 && !unfinished.is_empty()).count();
    let read = &read[zeros..];
    if are_abandoned_pieces(unfinished, read, format) {
        // At a batch's end they are joined to nothing, and the site counts them as rejected.
        let (lines, rest) = gather_records(read);
        return ([&lines, unfinished].concat(), rest);
    }
    let between: &[u8] = if has_lost_its_end(unfinished, read, format) { b"\n" } else { b"" };
    let (mut lines, mut unfinished) = gather_records(&[unfinished, between, read].concat());
    if unfinished.len() as u64 >= BATCH_BYTES {
        lines.append(&mut unfinished);
    }
    (lines, unfinished)
}

/// Whether the pieces of a container's line are followed by a record that they would spoil, as after a kill.
fn are_abandoned_pieces(unfinished: &[u8], read: &[u8], format: &LogFormat) -> bool {
    let next = read.split(|&byte| byte == b'\n').next().unwrap_or_default();
    unfinished.ends_with(b"\n") && format.is_record(next) && !format.is_record(&[unfinished, next].concat())
}

/// Whether half a line is followed by a whole one, and not by its own end.
fn has_lost_its_end(unfinished: &[u8], read: &[u8], format: &LogFormat) -> bool {
    let is_newline = |byte: &u8| *byte == b'\n';
    let half = unfinished.rsplit(is_newline).next().unwrap_or_default();
    let next = read.split(is_newline).next().unwrap_or_default();
    match half {
        [] => false,
        [b'{', ..] => is_whole_json(next),
        // The end of a line that was split in its first field passes for a record too.
        _ => format.is_record(next) && !format.is_record(&[half, next].concat()),
    }
}

fn is_whole_json(text: &[u8]) -> bool {
    text.starts_with(b"{") && serde_json::from_slice::<IgnoredAny>(text).is_ok()
}

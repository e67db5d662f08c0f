//! How far one file has been sent, whatever it is called by now.

use std::io;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::source::{HEAD_BYTES, Identity, Source};

pub const BATCH_BYTES: u64 = 1 << 20;

/// A hash of a file's first line. Every copy of the file has it, however early it was made and however it is packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FirstLine(u64);

impl FirstLine {
    /// None until the file has a whole line.
    pub fn of(source: &Source) -> io::Result<Option<Self>> {
        Ok(Self::in_head(&source.head()?))
    }

    fn in_head(head: &[u8]) -> Option<Self> {
        let length =
            memchr::memchr(b'\n', head).or((head.len() as u64 == HEAD_BYTES).then_some(head.len()))?;
        Some(Self(xxh3_64(&head[..length])))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub identity: Identity,
    pub first_line: Option<FirstLine>,
    /// All before this has been acknowledged.
    sent_bytes: u64,
    /// The length of the batch after that, once it has been chosen. It may have reached the site.
    sending_bytes: u64,
    /// A hash of the beginning of those bytes, by which truncation is noticed.
    head: u64,
}

impl Cursor {
    /// A cursor at the beginning of a file.
    pub fn new(source: &Source) -> Self {
        Self {
            identity: source.identity,
            first_line: None,
            sent_bytes: 0,
            sending_bytes: 0,
            head: xxh3_64(&[]),
        }
    }

    /// A cursor after a file's last whole line.
    pub fn at_end(source: &mut Source) -> io::Result<Self> {
        let length = if source.is_compressed()? { 0 } else { source.metadata()?.len() };
        let mut cursor = Self::new(source);
        let mut offset = length.saturating_sub(BATCH_BYTES);
        while let length @ 1.. = whole_lines(&source.read(offset, BATCH_BYTES)?) {
            offset += length as u64;
        }
        cursor.sent_bytes = offset;
        cursor.note_head(&source.head()?);
        Ok(cursor)
    }

    pub fn seen_bytes(&self) -> u64 {
        self.sent_bytes + self.sending_bytes
    }

    pub fn is_sending(&self) -> bool {
        self.sending_bytes > 0
    }

    /// Whether a file holds what this cursor has seen.
    pub fn fits(&self, source: &Source) -> io::Result<bool> {
        Ok(!source.is_shorter_than(self.seen_bytes())? && self.hash_seen(&source.head()?) == self.head)
    }

    /// The batch that was chosen, or else a new one of whole lines. Empty if there is none.
    pub fn choose(&mut self, source: &mut Source) -> io::Result<Vec<u8>> {
        let head = source.head()?;
        let limit = if self.is_sending() { self.sending_bytes } else { BATCH_BYTES };
        let mut lines = source.read(self.sent_bytes, limit)?;
        lines.truncate(whole_lines(&lines));
        if lines.is_empty() {
            return Ok(lines);
        }
        // Checked last, so that a truncation during the read is not missed.
        let later_head = source.head()?;
        if !later_head.starts_with(&head) || !self.fits(source)? {
            return Ok(Vec::new());
        }
        self.sending_bytes = lines.len() as u64;
        self.note_head(&later_head);
        Ok(lines)
    }

    pub fn advance(&mut self) {
        self.sent_bytes += std::mem::take(&mut self.sending_bytes);
    }

    fn note_head(&mut self, head: &[u8]) {
        (self.head, self.first_line) = (self.hash_seen(head), FirstLine::in_head(head));
    }

    fn hash_seen(&self, head: &[u8]) -> u64 {
        xxh3_64(&head[..head.len().min(usize::try_from(self.seen_bytes()).unwrap_or(usize::MAX))])
    }
}

/// The length of the whole lines. A line longer than a batch goes in pieces, which the site turns away and counts.
fn whole_lines(bytes: &[u8]) -> usize {
    let none = if bytes.len() as u64 == BATCH_BYTES { bytes.len() } else { 0 };
    memchr::memrchr(b'\n', bytes).map_or(none, |at| at + 1)
}

//! How far one file has been sent, whatever it is called by now.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub const BATCH_BYTES: usize = 1 << 20;
/// How much of a file's beginning stands for its content.
pub const HEAD_BYTES: u64 = 4096;

/// Tells files apart across renames. The time of birth is there because inodes are used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    inode: u64,
    born: Option<SystemTime>,
}

impl Identity {
    pub fn of(file: &File) -> io::Result<Self> {
        file.metadata().map(|found| Self { inode: found.ino(), born: found.created().ok() })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub identity: Identity,
    /// Random, so that no two files' batches share a key.
    name: u64,
    /// All before this has been acknowledged.
    sent_bytes: u64,
    /// The length of the batch after that, once it has been chosen. It may have reached the site.
    pub sending_bytes: u64,
    /// A hash of the beginning of those bytes, by which truncation is noticed and a copy is known.
    head: u64,
}

impl Cursor {
    /// A cursor at the beginning of a file.
    pub fn new(identity: Identity) -> Self {
        Self { identity, name: rand::random(), sent_bytes: 0, sending_bytes: 0, head: xxh3_64(&[]) }
    }

    /// A cursor after a file's last whole line.
    pub fn at_end(file: &File) -> io::Result<Self> {
        let from = file.metadata()?.len().saturating_sub(BATCH_BYTES as u64);
        let sent_bytes = from + whole_lines(&read(file, from, BATCH_BYTES as u64)?) as u64;
        let head = xxh3_64(&read(file, 0, sent_bytes.min(HEAD_BYTES))?);
        Ok(Self { sent_bytes, head, ..Self::new(Identity::of(file)?) })
    }

    pub fn key(&self) -> String {
        format!("tail-{:x}-{}", self.name, self.sent_bytes)
    }

    pub fn seen_bytes(&self) -> u64 {
        self.sent_bytes + self.sending_bytes
    }

    /// Whether a file holds what this cursor has seen.
    pub fn fits(&self, file: &File) -> io::Result<bool> {
        Ok(file.metadata()?.len() >= self.seen_bytes() && self.begins_alike(file)?)
    }

    /// Goes on in a copy of its file, if that is one. The copy may have been made before the last lines were seen.
    pub fn follow_into(&mut self, copy: &File) -> io::Result<bool> {
        let is_copy = self.begins_alike(copy)?;
        if is_copy && self.fits(copy)? {
            self.identity = Identity::of(copy)?;
        } else if is_copy {
            *self = Self::at_end(copy)?;
        }
        Ok(is_copy)
    }

    fn begins_alike(&self, file: &File) -> io::Result<bool> {
        Ok(xxh3_64(&read(file, 0, self.seen_bytes().min(HEAD_BYTES))?) == self.head)
    }

    /// The batch that was chosen, or else a new one of whole lines. Empty if there is none.
    pub fn choose(&mut self, file: &File) -> io::Result<Vec<u8>> {
        let limit = if self.sending_bytes > 0 { self.sending_bytes } else { BATCH_BYTES as u64 };
        let mut lines = read(file, self.sent_bytes, limit)?;
        lines.truncate(whole_lines(&lines));
        if lines.is_empty() {
            return Ok(lines);
        }
        let head = read(file, 0, (self.sent_bytes + lines.len() as u64).min(HEAD_BYTES))?;
        // Checked last, so that a truncation during those reads is not missed.
        if !self.fits(file)? {
            return Ok(Vec::new());
        }
        (self.sending_bytes, self.head) = (lines.len() as u64, xxh3_64(&head));
        Ok(lines)
    }

    pub fn advance(&mut self) {
        self.sent_bytes += std::mem::take(&mut self.sending_bytes);
    }
}

/// The length of the whole lines. A line longer than a batch goes in pieces, which the site turns away and counts.
fn whole_lines(bytes: &[u8]) -> usize {
    let none = if bytes.len() == BATCH_BYTES { BATCH_BYTES } else { 0 };
    memchr::memrchr(b'\n', bytes).map_or(none, |at| at + 1)
}

pub fn read(mut file: &File, offset: u64, limit_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.seek(SeekFrom::Start(offset))?;
    file.take(limit_bytes).read_to_end(&mut bytes)?;
    Ok(bytes)
}

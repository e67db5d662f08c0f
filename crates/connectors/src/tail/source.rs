//! One open file of a log, read as text whether or not it is compressed.
//!
//! A server may lengthen its log ahead of time, and write into the zeros. So a plain file's text ends at its last other byte.

use std::cell::Cell;
use std::fs::{self, File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::archive::{Compressor, MAGIC_BYTES};
use super::gzip::Inflater;

pub const BATCH_BYTES: u64 = 1 << 20;
/// How much of a file's beginning stands for its content.
pub const HEAD_BYTES: u64 = 4096;
/// The zeros at a file's end are read in pieces of this size.
const ZEROS_BYTES: u64 = 64 << 10;

/// Tells files apart across renames. The time of birth is there because inodes are used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    inode: u64,
    pub born: Option<SystemTime>,
}

impl Identity {
    pub fn of(file: &Metadata) -> Self {
        Self { inode: file.ino(), born: file.created().ok() }
    }

    /// None on a file system that has no times of birth.
    pub fn fingerprint(self) -> Option<Fingerprint> {
        let born = self.born?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        Some(Fingerprint(xxh3_64_with_seed(&born.as_nanos().to_le_bytes(), self.inode)))
    }
}

/// A hash that stands for some of a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub u64);

impl Fingerprint {
    pub fn of(bytes: &[u8]) -> Self {
        Self(xxh3_64(bytes))
    }

    /// Every copy of a file has it, however early it was made. None until the text has a whole line.
    pub fn of_first_line(text: &[u8]) -> Option<Self> {
        let end =
            text.iter().zip(1..=HEAD_BYTES).position(|(&byte, nth)| byte == b'\n' || nth == HEAD_BYTES)?;
        let line = &text[..=end];
        Some(Self::of(line.strip_suffix(b"\n").unwrap_or(line)))
    }
}

pub struct Source {
    pub identity: Identity,
    file: Arc<File>,
    inflater: Inflater,
    /// The length that it had when it last ended in zeros, and that of its text then.
    padded: Cell<(u64, u64)>,
}

impl Source {
    /// None if the file is not there, as it may not be in the middle of a rotation.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        // Opening a pipe would wait for a writer.
        if fs::metadata(path).is_ok_and(|it| !it.is_file()) {
            return Err(io::Error::other(
                "it is no file; have the server write to one, in which a place can be kept",
            ));
        }
        match File::open(path) {
            Ok(file) => {
                let identity = Identity::of(&file.metadata()?);
                Ok(Some(Self {
                    identity,
                    file: file.into(),
                    inflater: Inflater::default(),
                    padded: Cell::default(),
                }))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    /// The earliest time at which it is known to have been there.
    pub fn made(&self) -> io::Result<SystemTime> {
        let file = self.metadata()?;
        file.modified().map(|modified| file.created().map_or(modified, |born| born.min(modified)))
    }

    /// The same file, with nothing of it read yet.
    pub fn reopen(&self) -> Self {
        Self {
            identity: self.identity,
            file: Arc::clone(&self.file),
            inflater: Inflater::default(),
            padded: self.padded.clone(),
        }
    }

    pub fn is_compressed(&self) -> io::Result<bool> {
        Ok(Compressor::of(&self.read_raw(0, MAGIC_BYTES)?).is_some())
    }

    /// Whether its text is known to be shorter than this. That of a compressed file is not known without reading it,
    /// unless the file has shrunk.
    pub fn is_shorter_than(&self, bytes: u64) -> io::Result<bool> {
        match self.is_compressed()? {
            true => Ok(self.metadata()?.len() < self.inflater.file_bytes()),
            false => Ok(self.plain_bytes()? < bytes),
        }
    }

    /// How long its text is known to be. That of a compressed file is known only as far as it has been read.
    pub fn known_bytes(&self) -> io::Result<u64> {
        Ok(if self.is_compressed()? { self.inflater.text_end() } else { self.plain_bytes()? })
    }

    /// Makes what has been read outlast a power loss, as the note that it was sent will. A server never syncs its log.
    pub fn sync(&self) {
        // Not every file system can, and the lines must be sent all the same.
        let _ = self.file.sync_data();
    }

    /// The first [`HEAD_BYTES`] of its text, as they are now.
    pub fn head(&self) -> io::Result<Vec<u8>> {
        if !self.is_compressed()? {
            return self.read_plain(0, HEAD_BYTES);
        }
        Inflater::default().read(&self.file, self.metadata()?.len().min(4 * HEAD_BYTES), 0, HEAD_BYTES)
    }

    /// Up to `limit_bytes` of its text. A compressed file is cheap to read only at offsets that never fall.
    pub fn read(&mut self, offset: u64, limit_bytes: u64) -> io::Result<Vec<u8>> {
        if !self.is_compressed()? {
            return self.read_plain(offset, limit_bytes);
        }
        let (known_damage, file_bytes) = (self.inflater.damaged_at(), self.metadata()?.len());
        let text = self.inflater.read(&self.file, file_bytes, offset, limit_bytes)?;
        if let Some(at_byte) = self.inflater.damaged_at().filter(|&at| Some(at) > known_damage) {
            tracing::warn!(
                at_byte,
                "a part of a gzip file is damaged or cut short, and the rest of that part is lost"
            );
        }
        Ok(text)
    }

    /// Whether some text is missing from this part of a gzip file's.
    pub fn is_damaged_within(&self, offsets: Range<u64>) -> bool {
        self.inflater.gap_at.is_some_and(|at| offsets.contains(&at))
    }

    /// As many whole lines as a batch has room for. A longer line goes in pieces, which the site turns away and counts.
    pub fn read_lines(&mut self, offset: u64) -> io::Result<Vec<u8>> {
        self.read_lines_within(offset, BATCH_BYTES)
    }

    /// The same, for a batch with so much room.
    pub fn read_lines_within(&mut self, offset: u64, room_bytes: u64) -> io::Result<Vec<u8>> {
        let mut bytes = self.read(offset, room_bytes)?;
        let none = if bytes.len() as u64 >= room_bytes { bytes.len() } else { 0 };
        bytes.truncate(memchr::memrchr(b'\n', &bytes).map_or(none, |at| at + 1));
        Ok(bytes)
    }

    /// The text just before the end of its last whole line, and where that is.
    pub fn last_lines(&mut self) -> io::Result<(Vec<u8>, u64)> {
        let (mut last, mut offset) = (Vec::new(), self.known_bytes()?.saturating_sub(BATCH_BYTES));
        loop {
            let lines = self.read_lines(offset)?;
            if lines.is_empty() {
                return Ok((last, offset));
            }
            offset += lines.len() as u64;
            last = lines;
        }
    }

    /// Stands for its length and its last whole line.
    pub fn end(&self) -> io::Result<Fingerprint> {
        let (lines, length) = self.reopen().last_lines()?;
        let last = lines.split_inclusive(|&byte| byte == b'\n').next_back().unwrap_or_default();
        Ok(Fingerprint(xxh3_64_with_seed(last, length)))
    }

    /// The length of a plain file, without the zeros at its end.
    fn plain_bytes(&self) -> io::Result<u64> {
        let (file_bytes, (known_bytes, known_end)) = (self.metadata()?.len(), self.padded.get());
        let is_text = |end: u64| io::Result::Ok(end == 0 || self.read_raw(end - 1, 1)? != [0]);
        let end_within = |offset: u64| {
            let last = self.read_raw(offset, ZEROS_BYTES)?.iter().rposition(|&byte| byte != 0);
            io::Result::Ok(last.map(|at| offset + at as u64 + 1))
        };
        if is_text(file_bytes)? {
            return Ok(file_bytes);
        }
        // The zeros are searched once for each length of the file. From then on, text comes where the text ended.
        let mut end = known_end;
        if known_bytes != file_bytes || !is_text(end)? {
            let mut ends =
                (0..file_bytes.div_ceil(ZEROS_BYTES)).rev().map(|nth| end_within(nth * ZEROS_BYTES));
            end = ends.find_map(Result::transpose).transpose()?.unwrap_or(0);
        }
        while let Some(later) = end_within(end)? {
            end = later;
        }
        self.padded.set((file_bytes, end));
        Ok(end)
    }

    fn read_plain(&self, offset: u64, limit_bytes: u64) -> io::Result<Vec<u8>> {
        let bytes = self.read_raw(offset, limit_bytes)?;
        if bytes.last().is_none_or(|&last| last != 0) {
            return Ok(bytes);
        }
        self.read_raw(offset, self.plain_bytes()?.saturating_sub(offset).min(limit_bytes))
    }

    fn read_raw(&self, offset: u64, limit_bytes: u64) -> io::Result<Vec<u8>> {
        let length = self.metadata()?.len().saturating_sub(offset).min(limit_bytes);
        let mut bytes = vec![0; usize::try_from(length).map_err(io::Error::other)?];
        let read = self.file.read_at(&mut bytes, offset)?;
        bytes.truncate(read);
        Ok(bytes)
    }
}

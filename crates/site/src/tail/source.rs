//! One open file of a log, read as text whether or not it is compressed.

use std::fs::{File, Metadata};
use std::io;
use std::ops::ControlFlow;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::gzip::Inflater;

pub const BATCH_BYTES: u64 = 1 << 20;
/// How much of a file's beginning stands for its content.
pub const HEAD_BYTES: u64 = 4096;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// Tells files apart across renames. The time of birth is there because inodes are used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    inode: u64,
    born: Option<SystemTime>,
}

impl Identity {
    pub fn of(file: &Metadata) -> Self {
        Self { inode: file.ino(), born: file.created().ok() }
    }
}

pub struct Source {
    pub identity: Identity,
    file: Arc<File>,
    inflater: Inflater,
}

impl Source {
    /// None if the file is not there, as it may not be in the middle of a rotation.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        match File::open(path) {
            Ok(file) => {
                let identity = Identity::of(&file.metadata()?);
                Ok(Some(Self { identity, file: file.into(), inflater: Inflater::default() }))
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    /// Whether it was there before `old` was deleted, as a file is that was made beside the log and then moved over it.
    pub fn was_moved_over(&self, old: &Self) -> io::Result<bool> {
        let (old, own) = (old.metadata()?, self.metadata()?);
        // A file's time of change is that of its deletion, unless the server has written to it since.
        let seconds = Duration::from_secs(old.ctime().try_into().unwrap_or_default());
        let changed =
            SystemTime::UNIX_EPOCH + seconds + Duration::from_nanos(old.ctime_nsec().unsigned_abs());
        Ok(old.nlink() == 0 && own.created().ok().is_none_or(|born| born <= changed))
    }

    pub fn is_compressed(&self) -> io::Result<bool> {
        Ok(self.read_raw(0, 2)? == GZIP_MAGIC)
    }

    /// Whether its text is known to be shorter than this. That of a compressed file is not known without reading it,
    /// unless the file has shrunk.
    pub fn is_shorter_than(&self, bytes: u64) -> io::Result<bool> {
        Ok(self.metadata()?.len() < if self.is_compressed()? { self.inflater.file_bytes() } else { bytes })
    }

    /// How long its text is known to be. That of a compressed file is known only as far as it has been read.
    pub fn known_bytes(&self) -> io::Result<u64> {
        Ok(if self.is_compressed()? { self.inflater.text_end() } else { self.metadata()?.len() })
    }

    /// Makes what has been read outlast a power loss, as the note that it was sent will. A server never syncs its log.
    pub fn sync(&self) {
        // Not every file system can, and the lines must be sent all the same.
        let _ = self.file.sync_data();
    }

    /// The first [`HEAD_BYTES`] of its text, as they are now.
    pub fn head(&self) -> io::Result<Vec<u8>> {
        if !self.is_compressed()? {
            return self.read_raw(0, HEAD_BYTES);
        }
        Inflater::default().read(&self.file, self.metadata()?.len().min(4 * HEAD_BYTES), 0, HEAD_BYTES)
    }

    /// Up to `limit_bytes` of its text. A compressed file is cheap to read only at offsets that never fall.
    pub fn read(&mut self, offset: u64, limit_bytes: u64) -> io::Result<Vec<u8>> {
        if !self.is_compressed()? {
            return self.read_raw(offset, limit_bytes);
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

    /// The whole lines in up to `limit_bytes`. A line longer than a batch goes in pieces, which the site turns away and counts.
    pub fn read_lines(&mut self, offset: u64, limit_bytes: u64) -> io::Result<Vec<u8>> {
        let mut bytes = self.read(offset, limit_bytes)?;
        let none = if bytes.len() as u64 >= BATCH_BYTES { bytes.len() } else { 0 };
        bytes.truncate(memchr::memrchr(b'\n', &bytes).map_or(none, |at| at + 1));
        Ok(bytes)
    }

    /// Shows `visit` the whole lines from `offset` on, a batch at a time, and gives the offset at which that stopped.
    pub fn scan(
        &mut self,
        mut offset: u64,
        mut visit: impl FnMut(u64, &[u8]) -> ControlFlow<()>,
    ) -> io::Result<u64> {
        loop {
            let lines = self.read_lines(offset, BATCH_BYTES)?;
            if lines.is_empty() || visit(offset, &lines).is_break() {
                return Ok(offset);
            }
            offset += lines.len() as u64;
        }
    }

    fn read_raw(&self, offset: u64, limit_bytes: u64) -> io::Result<Vec<u8>> {
        let length = self.metadata()?.len().saturating_sub(offset).min(limit_bytes);
        let mut bytes = vec![0; usize::try_from(length).map_err(io::Error::other)?];
        let read = self.file.read_at(&mut bytes, offset)?;
        bytes.truncate(read);
        Ok(bytes)
    }
}

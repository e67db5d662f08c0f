//! A hash of each of the last few million lines that were sent, in files beside the state.
//!
//! A cursor's trail is enough to find the place after an ordinary edit. If a log has lost all of those lines, nothing less
//! than a hash of each earlier one can tell what is left of it from what has been written since.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::trail::{self, Known, Trail};

const HASH_BYTES: u64 = size_of::<u32>() as u64;
/// The newer file replaces the older once it has this many lines.
const FILE_LINES: u64 = 2 << 20;

pub struct Ledger {
    newer: PathBuf,
    older: PathBuf,
    has_warned: bool,
}

impl Ledger {
    pub fn beside(state_file: &Path) -> Self {
        let [newer, older] = ["lines", "old-lines"].map(|name| state_file.with_added_extension(name));
        Self { newer, older, has_warned: false }
    }

    /// Notes lines that are about to be sent. They go even if that fails.
    pub fn note(&mut self, lines: &[u8]) {
        let failure = self.append(lines).err();
        if let Some(error) = failure.as_ref().filter(|_| !self.has_warned) {
            tracing::warn!(%error, file = %self.newer.display(), "cannot note which lines were sent");
        }
        self.has_warned = failure.is_some();
    }

    fn append(&self, lines: &[u8]) -> io::Result<()> {
        let hashes = lines.split_inclusive(|&byte| byte == b'\n').map(trail::hash);
        let mut file = File::options().create(true).append(true).open(&self.newer)?;
        // A write may have been cut short.
        let length = file.metadata()?.len();
        if length % HASH_BYTES != 0 {
            file.set_len(length - length % HASH_BYTES)?;
        }
        file.write_all(&hashes.flat_map(u32::to_le_bytes).collect::<Vec<_>>())?;
        file.sync_data()?;
        if length >= FILE_LINES * HASH_BYTES { fs::rename(&self.newer, &self.older) } else { Ok(()) }
    }

    /// If `lines` are its last `count` with some deleted, they with an empty line for each of those.
    pub fn pad(&self, lines: &[u8], count: usize) -> Option<Vec<u8>> {
        let lines = lines.split_inclusive(|&byte| byte == b'\n');
        if lines.clone().count() >= count {
            return None;
        }
        let (hashes, mut lines, mut padded) = (self.hashes(), lines.peekable(), Vec::new());
        for &hash in &hashes[hashes.len().checked_sub(count)?..] {
            padded.extend_from_slice(lines.next_if(|line| trail::hash(line) == hash).unwrap_or(b"\n"));
        }
        lines.next().is_none().then_some(padded)
    }

    /// Its lines, if they go on into `trail`, and new ones would not pass for them. They do not go on if an older release
    /// sent the trail.
    pub fn reaching(&self, trail: &Trail) -> Option<Known> {
        Known::telling(&self.hashes()).filter(|known| known.has_all_of(trail))
    }

    /// The order of its lines, if they are so alike that nothing else tells them from new ones. If they do not go on
    /// into `trail`, it has to do alone.
    pub fn in_order(&self, trail: &Trail) -> Option<Known> {
        Known::in_order(&self.hashes()).filter(|known| known.has_all_of(trail)).or_else(|| trail.in_order())
    }

    /// Whether most lines have not come before, as in a log with times.
    pub fn is_mostly_fresh(&self) -> bool {
        !trail::recur(&self.hashes(), 1, 2)
    }

    /// Whether long stretches of lines come again in the same order, as rounds of probes without times do.
    pub fn has_rounds(&self) -> bool {
        trail::recur(&self.hashes(), 64, 100)
    }

    fn hashes(&self) -> Vec<u32> {
        let files = [&self.older, &self.newer].map(|path| fs::read(path).unwrap_or_default());
        files.iter().flat_map(|bytes| bytes.as_chunks().0).copied().map(u32::from_le_bytes).collect()
    }
}

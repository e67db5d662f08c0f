//! One file of the log.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use safezone_protocol::Tick;
use safezone_rules::RuleSet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Misread;
use super::format::Header;
use crate::files;
use crate::watchdog::watch;

/// A batch's place in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub tick: Tick,
    pub position: u64,
}

/// A segment, as far as it is durable.
#[derive(Clone, Debug)]
pub struct Segment {
    pub path: PathBuf,
    pub first: Place,
    pub last: Place,
    pub bytes: u64,
    /// What the start knew of misread fields. A segment that this process has written has none.
    pub misread: Option<Arc<Misread>>,
}

impl Segment {
    /// The segment that begins with this batch, with nothing in it yet.
    pub fn new(dir: &Path, first: Place) -> Self {
        let path = dir.join(format!("{:016}-{}.log", first.position, first.tick));
        Self { path, first, last: first, bytes: 0, misread: None }
    }

    /// The segments in a directory, oldest first. Their `last` is not known until they have been read.
    pub fn list(dir: &Path) -> io::Result<Vec<Self>> {
        let (mut segments, _watched) = (Vec::new(), watch());
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if let Some(first) = entry.file_name().to_str().and_then(parse_name) {
                let bytes = match entry.metadata() {
                    // Any length will do for a file that cannot be opened, but for none, which is no damage.
                    Err(error) if files::is_unreadable(&error) => 1,
                    // Another thread has just removed it for its age.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    metadata => metadata?.len(),
                };
                segments.push(Self { path: entry.path(), first, last: first, bytes, misread: None });
            }
        }
        segments.sort_by_key(|segment| segment.first.position);
        Ok(segments)
    }

    /// Replaces the content of `buffer` with the segment's. A bad sector is given as damaged bytes, and the result is
    /// where the last of those ends, or 0.
    pub fn read(&self, buffer: &mut Vec<u8>) -> io::Result<usize> {
        let (bytes, _watched) = (usize::try_from(self.bytes).unwrap_or(0), watch());
        buffer.clear();
        buffer.reserve_exact(bytes);
        match File::open(&self.path).and_then(|file| file.take(self.bytes).read_to_end(buffer)) {
            Err(error) if files::is_unreadable(&error) => {
                tracing::error!(%error, segment = %self.path.display(), "the disk cannot read all of a segment");
                Ok(files::salvage(&self.path, bytes, buffer))
            }
            outcome => outcome.map(|_| 0),
        }
    }

    /// The fields that any of its batches has from another path than the fleet's.
    pub fn misread_fields(&self, header: Header<'_>) -> Vec<String> {
        let positions = self.first.position..=self.last.position;
        let of_header = |it: &Arc<Misread>| it.fields(xxh3_64(header.source.as_bytes()), positions);
        self.misread.as_ref().map(of_header).unwrap_or_default()
    }

    /// The rules that its header names, [without](Misread::without) some fields. `known` is tried first, as most segments
    /// share theirs.
    pub fn rules(
        &self,
        header: Header<'_>,
        misread: &[String],
        known: &Arc<RuleSet>,
    ) -> anyhow::Result<Arc<RuleSet>> {
        if known.source().strip_prefix(if misread.is_empty() { "" } else { "\n" }) == Some(header.source) {
            return Ok(Arc::clone(known));
        }
        let rules = RuleSet::parse(header.source).with_context(|| {
            format!("{} was written by a release whose rules this one cannot read", self.path.display())
        })?;
        Ok(Arc::new(if misread.is_empty() { rules } else { Misread::without(&rules, misread) }))
    }

    /// Durably cuts the file down to `bytes`. If that leaves nothing, it is removed.
    pub fn trim(&self) -> io::Result<()> {
        let _watched = watch();
        if self.bytes == 0 {
            self.remove()?;
            return self.sync_directory();
        }
        let file = File::options().write(true).open(&self.path)?;
        // Even a cut that removes nothing can need room.
        if file.metadata()?.len() != self.bytes {
            file.set_len(self.bytes)?;
        }
        file.sync_all()
    }

    /// Writes the segment's last bytes over themselves. [`Self::trim`] syncs them.
    ///
    /// A full disk that copies on write has no room for that, and the site must start all the same. Should those bytes
    /// then never reach the disk, the next start reports the loss.
    pub fn rewrite_end(&self, end: &[u8]) -> io::Result<()> {
        let _watched = watch();
        let file = File::options().write(true).open(&self.path)?;
        match file.write_all_at(end, self.bytes - end.len() as u64) {
            Err(error) if files::is_full(&error) => Ok(()),
            outcome => outcome,
        }
    }

    /// Durably writes some bytes at each of these offsets.
    pub fn overwrite(&self, pieces: &[(u64, impl AsRef<[u8]>)]) -> io::Result<()> {
        let _watched = watch();
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        pieces.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes.as_ref(), *offset))?;
        file.sync_all()?;
        self.sync_directory()
    }

    pub fn remove(&self) -> io::Result<()> {
        files::remove_if_present(&self.path)
    }

    pub fn sync_directory(&self) -> io::Result<()> {
        files::sync_parent(&self.path)
    }
}

fn parse_name(name: &str) -> Option<Place> {
    let (position, tick) = name.strip_suffix(".log")?.split_once('-')?;
    Some(Place { tick: Tick(tick.parse().ok()?), position: position.parse().ok()? })
}

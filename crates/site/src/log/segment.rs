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

use super::format::Header;

/// A batch's place in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
}

impl Segment {
    /// The segment that begins with this batch, with nothing in it yet.
    pub fn new(dir: &Path, first: Place) -> Self {
        let path = dir.join(format!("{:016}-{}.log", first.position, first.tick));
        Self { path, first, last: first, bytes: 0 }
    }

    /// The segments in a directory, oldest first. Their `last` is not known until they have been read.
    pub fn list(dir: &Path) -> io::Result<Vec<Self>> {
        let mut segments = Vec::new();
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if let Some(first) = entry.file_name().to_str().and_then(parse_name) {
                segments.push(Self {
                    path: entry.path(),
                    first,
                    last: first,
                    bytes: entry.metadata()?.len(),
                });
            }
        }
        segments.sort_by_key(|segment| segment.first.position);
        Ok(segments)
    }

    /// Replaces the content of `buffer` with the segment's.
    pub fn read(&self, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.clear();
        buffer.reserve_exact(usize::try_from(self.bytes).unwrap_or(0));
        File::open(&self.path)?.take(self.bytes).read_to_end(buffer).map(drop)
    }

    /// The rules that its header names. `known` is tried first, as most segments share theirs.
    pub fn rules(&self, header: Header<'_>, known: &Arc<RuleSet>) -> anyhow::Result<Arc<RuleSet>> {
        if header.source == known.source() {
            return Ok(Arc::clone(known));
        }
        RuleSet::parse(header.source).map(Arc::new).with_context(|| {
            format!("{} was written by a release whose rules this one cannot read", self.path.display())
        })
    }

    /// Durably cuts the file down to `bytes`. If that leaves nothing, it is removed.
    pub fn trim(&self) -> io::Result<()> {
        if self.bytes == 0 {
            self.remove()?;
            return self.sync_directory();
        }
        let file = File::options().write(true).open(&self.path)?;
        file.set_len(self.bytes)?;
        file.sync_all()
    }

    /// Writes the segment's last bytes over themselves. [`Self::trim`] syncs them.
    pub fn rewrite_end(&self, end: &[u8]) -> io::Result<()> {
        File::options().write(true).open(&self.path)?.write_all_at(end, self.bytes - end.len() as u64)
    }

    pub fn remove(&self) -> io::Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    pub fn sync_directory(&self) -> io::Result<()> {
        crate::files::sync_parent(&self.path)
    }
}

fn parse_name(name: &str) -> Option<Place> {
    let (position, tick) = name.strip_suffix(".log")?.split_once('-')?;
    Some(Place { tick: Tick(tick.parse().ok()?), position: position.parse().ok()? })
}

//! What is saved of a chain.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

use safezone_ingest::LogFormat;
use serde::{Deserialize, Serialize};

use super::search;
use crate::tail::breaks::Recent;
use crate::tail::cursor::Cursor;
use crate::tail::naming::Naming;
use crate::tail::rotations::{self, Rotation};
use crate::tail::source::{Fingerprint, Source};

const MAX_FINISHED: usize = 512;
const MAX_ENDS: usize = 64;
/// Files are dated by a coarse clock, which may be this far behind.
const FILE_TIME_LAG: Duration = Duration::from_millis(50);

/// How far the files have been sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The log's time of modification when it was last looked at. A file that is older was not the log after that.
    pub looked: SystemTime,
    /// Oldest first, so the last is the log's.
    pub cursors: Vec<Cursor>,
    /// Of files that are done with.
    pub(super) finished: VecDeque<Fingerprint>,
    /// The head and the end of those of them that were not compressed.
    #[serde(default)]
    pub(super) ends: VecDeque<[Fingerprint; 2]>,
    #[serde(default)]
    pub(super) recent: Recent,
    /// The unusual names under which the log has been found rotated.
    #[serde(default)]
    pub(super) namings: VecDeque<Naming>,
    /// The file that the log's path last led to.
    #[serde(default)]
    pub(super) target: Option<String>,
    /// What has been read of lines whose ends have not come yet.
    #[serde(default)]
    pub(super) unfinished: Vec<u8>,
    /// What was unfinished before the last batch was chosen.
    #[serde(default)]
    pub(super) carried: Vec<u8>,
    /// Lines that were written since then may be gone, and the site has not been told.
    #[serde(default)]
    pub lost_since: Option<SystemTime>,
}

impl Place {
    /// After what the log holds, or with `from_start` before it.
    pub fn first(log: &Path, from_start: bool, format: &LogFormat) -> io::Result<Self> {
        let looked = SystemTime::UNIX_EPOCH;
        let (cursors, finished, ends, recent, namings, unfinished, carried, lost_since) = Default::default();
        let target = search::target_of(log);
        let mut place = Self {
            looked,
            cursors,
            finished,
            ends,
            recent,
            namings,
            target,
            unfinished,
            carried,
            lost_since,
        };
        let mut rotations = rotations::list(log, looked)?;
        rotations.sort_by_key(|rotation| rotation.modified);
        for rotation in rotations {
            place.looked = rotation.modified;
            place.finished.extend(rotation.source.identity.fingerprint());
            place.finish(&rotation.source)?;
        }
        if let Some(mut live) = Source::open(log)? {
            place.looked = live.metadata()?.modified()?;
            if from_start {
                place.cursors.push(Cursor::new(&live, &[], None));
            } else {
                place.cursors.push(Cursor::at_end(&mut live)?);
                place.recent.note(&live.last_lines()?.0, format);
            }
        } else {
            place.looked = place.looked.max(SystemTime::now() - FILE_TIME_LAG);
        }
        Ok(place)
    }

    pub(super) fn finish(&mut self, file: &Source) -> io::Result<()> {
        let head = Fingerprint::of(&file.head()?);
        if !file.is_compressed()? {
            self.ends.push_back([head, file.end()?]);
            self.ends.drain(..self.ends.len().saturating_sub(MAX_ENDS));
        }
        self.finished.push_back(head);
        self.finished.drain(..self.finished.len().saturating_sub(MAX_FINISHED));
        Ok(())
    }

    /// Whether it lay beside the log when that was last looked at, and so has not been the log since.
    pub(super) fn was_there(&self, Rotation { source, made, .. }: &Rotation) -> bool {
        *made < self.looked || source.identity.fingerprint().is_some_and(|it| self.finished.contains(&it))
    }

    /// A saved state may also know a file by its first line.
    pub(super) fn is_finished(&self, Rotation { source, head, .. }: &Rotation) -> bool {
        [Some(Fingerprint::of(head)), source.identity.fingerprint(), Fingerprint::of_first_line(head)]
            .iter()
            .flatten()
            .any(|fingerprint| self.finished.contains(fingerprint))
    }
}

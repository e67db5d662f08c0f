//! What is saved of a chain.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

use super::{Chain, Link, search};
use crate::tail::breaks::Recent;
use crate::tail::cursor::Cursor;
use crate::tail::rotations::{self, Rotation};
use crate::tail::source::{Fingerprint, Identity, Source};
use crate::tail::timeline::Loss;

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
    /// The file that the log's path last led to.
    #[serde(default)]
    pub target: Option<String>,
    /// The file that it led to and that was another log's, with its first kilobyte.
    #[serde(default)]
    pub(super) yielded: Option<(Identity, Fingerprint)>,
    /// Rotations that have no more than a banner so far. Each may be a log that will be written to, or the beginning of a copy.
    #[serde(default)]
    pub(super) undecided: Vec<Identity>,
    /// What has been read of lines whose ends have not come yet.
    #[serde(default)]
    pub(super) unfinished: Vec<u8>,
    /// What was unfinished before the last batch was chosen.
    #[serde(default)]
    pub(super) carried: Vec<u8>,
}

impl Place {
    /// Before any file that has been made since `looked`.
    pub fn new(looked: SystemTime) -> Self {
        let (cursors, finished, ends, recent, target, yielded, undecided, unfinished, carried) =
            Default::default();
        let looked = looked - FILE_TIME_LAG;
        Self { looked, cursors, finished, ends, recent, target, yielded, undecided, unfinished, carried }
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
        *made < self.looked && !self.undecided.contains(&source.identity)
            || source.identity.fingerprint().is_some_and(|it| self.finished.contains(&it))
    }

    /// Whether a file begins as another does that is done with.
    pub(super) fn has_finished_original_of(&self, source: &Source, head: &[u8]) -> bool {
        self.is_finished(source, head)
            && source.identity.fingerprint().is_none_or(|it| !self.finished.contains(&it))
    }

    /// A saved state may also know a file by its first line.
    pub(super) fn is_finished(&self, source: &Source, head: &[u8]) -> bool {
        [Some(Fingerprint::of(head)), source.identity.fingerprint(), Fingerprint::of_first_line(head)]
            .iter()
            .flatten()
            .any(|fingerprint| self.finished.contains(fingerprint))
    }
}

impl Chain {
    /// Begins in the log's file at a length that it once had. False if the log is no longer that file.
    pub fn begin_after(&mut self, identity: Identity, file_bytes: u64) -> io::Result<bool> {
        let Some(mut file) = Source::open(&self.log)?.filter(|it| it.identity == identity) else {
            return Ok(false);
        };
        if self.is_empty() {
            self.begin(true)?;
            self.links.clear();
        }
        let cursor = match (file_bytes, file.is_compressed()?) {
            (0, _) => Cursor::new(&file, &file.head()?, None),
            (_, false) => Cursor::within(&mut file, file_bytes)?,
            // Its length says nothing of how much text it had.
            (_, true) => {
                self.loss = Some(Loss::Lines);
                Cursor::at_end(&mut file)?
            }
        };
        self.place.yielded = None;
        self.links.push(Link::new(cursor, Some(file)));
        Ok(true)
    }

    /// Passes over the rotations that are there now, and unless `from_start` over what the log holds.
    pub fn begin(&mut self, from_start: bool) -> io::Result<()> {
        for rotation in rotations::list(|| self.names(), SystemTime::UNIX_EPOCH)? {
            self.place.finished.extend(rotation.source.identity.fingerprint());
            self.place.finish(&rotation.source)?;
        }
        self.place.target = search::target_of(&self.log);
        if let Some(mut live) = Source::open(&self.log)? {
            self.place.looked = live.metadata()?.modified()?;
            let cursor =
                if from_start { Cursor::new(&live, &live.head()?, None) } else { Cursor::at_end(&mut live)? };
            if !from_start {
                self.place.recent.note(&live.last_lines()?.0, &self.format);
                self.place.recent.note_head(&live.head()?, &self.format);
            }
            self.links.push(Link::new(cursor, Some(live)));
            self.surveyed = Some(Instant::now());
        }
        Ok(())
    }
}

//! Copying the files beside the log. A lone site saves them lazily too, so nothing waits for these copies.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::message::FileStep;
use crate::{checkpoint, files, known_rules, log, reserve_file, shippers, silent_keys, sources, writer};

/// In the order in which they are copied. The rules' hash must be known before the rules are.
pub const COPIED: [&str; 8] = [
    known_rules::FILE,
    writer::RULES_FILE,
    log::MISREAD_FILE,
    sources::FILE,
    shippers::FILE,
    reserve_file::FILE,
    silent_keys::FILE,
    checkpoint::FILE,
];

const DRAFT: &str = "copy.new";

/// A piece may be on the wire ahead of a batch.
const PIECE_BYTES: u64 = 128 << 10;

/// So many steps may wait at the follower.
const WINDOW_STEPS: u64 = 16;

/// The draft is synced as it grows, so that the log's next fsync never queues behind all of it.
const SYNC_BYTES: usize = 1 << 20;

/// A file's inode, length and time of change, or nothing if it does not exist.
pub type Version = Option<(u64, u64, i64, i64)>;

/// The active member's end.
#[derive(Default)]
pub struct Sender {
    /// The version of each file that has been sent, or is being sent.
    sent: BTreeMap<&'static str, Version>,
    due: VecDeque<&'static str>,
    sending: Option<(&'static str, File)>,
    steps: u64,
    steps_done: u64,
}

pub fn version(path: &Path) -> io::Result<Version> {
    match fs::metadata(path) {
        Ok(it) => Ok(Some((it.ino(), it.len(), it.mtime(), it.mtime_nsec()))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

impl Sender {
    /// Finds the files that have changed.
    pub fn look(&mut self, data: &Path) -> io::Result<()> {
        for name in COPIED {
            if self.sent.get(name) != Some(&version(&data.join(name))?) && !self.due.contains(&name) {
                self.due.push_back(name);
            }
        }
        Ok(())
    }

    /// Whether the follower has every file as it was at the last look, or later.
    pub fn is_settled(&self) -> bool {
        self.due.is_empty() && self.sending.is_none() && self.steps_done == self.steps
    }

    /// Whether the next round could take it further.
    pub fn has_steps(&self) -> bool {
        (!self.due.is_empty() || self.sending.is_some()) && self.steps < self.steps_done + WINDOW_STEPS
    }

    pub fn note_done(&mut self, steps: u64) {
        self.steps_done = steps;
    }

    /// The next steps, of which there are at most so many.
    pub fn take_steps(&mut self, data: &Path, most: usize) -> io::Result<Vec<FileStep>> {
        let mut steps = Vec::new();
        while steps.len() < most && self.has_steps() {
            if let Some((name, file)) = &self.sending {
                let mut piece = Vec::new();
                file.take(PIECE_BYTES).read_to_end(&mut piece)?;
                let finish = piece.is_empty().then(|| FileStep::Finish((*name).into()));
                self.sending.take_if(|_| finish.is_some());
                steps.push(finish.unwrap_or(FileStep::Write(piece.into())));
            } else if let Some(name) = self.due.pop_front() {
                // If it is replaced in between, it is only sent once more.
                let found = version(&data.join(name))?;
                self.sent.insert(name, found);
                if found.is_some() {
                    self.sending = Some((name, File::open(data.join(name))?));
                    continue;
                }
                steps.push(FileStep::Remove(name.into()));
            }
            self.steps += 1;
        }
        Ok(steps)
    }
}

/// The follower's end.
pub struct Receiver {
    data: PathBuf,
    /// The file that is being written, and how much of it is not synced.
    draft: Option<(File, usize)>,
}

impl Receiver {
    pub fn new(data: &Path) -> Self {
        Self { data: data.into(), draft: None }
    }

    /// A file that only a later release has is passed over.
    pub fn take(&mut self, step: FileStep) -> io::Result<()> {
        let draft = self.data.join(DRAFT);
        let mut open = || self.draft.take().map_or_else(|| File::create(&draft).map(|file| (file, 0)), Ok);
        match step {
            FileStep::Write(piece) => {
                let (mut file, mut unsynced) = open()?;
                file.write_all(&piece)?;
                unsynced += piece.len();
                if unsynced >= SYNC_BYTES {
                    file.sync_data()?;
                    unsynced = 0;
                }
                self.draft = Some((file, unsynced));
            }
            FileStep::Finish(name) => {
                open()?.0.sync_all()?;
                if name == checkpoint::FILE && !checkpoint::is_intact(&draft)? {
                    tracing::error!(
                        "the active member's checkpoint is damaged, so this member keeps its own"
                    );
                } else if COPIED.contains(&name.as_str()) {
                    fs::rename(&draft, self.data.join(name))?;
                    files::sync_parent(&draft)?;
                }
            }
            FileStep::Remove(name)
                if COPIED.contains(&name.as_str()) && self.data.join(&name).try_exists()? =>
            {
                fs::remove_file(self.data.join(name))?;
                files::sync_parent(&draft)?;
            }
            FileStep::Remove(_) => {}
        }
        Ok(())
    }
}

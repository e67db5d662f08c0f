//! Copying the files beside the log. A lone site saves them lazily too, so nothing waits for these copies.
//!
//! A lack is never copied: the active member sends only what it has written itself, and the follower removes no file.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use super::message::FileStep;
use crate::files::{self, Version, version};
use crate::log::frame;
use crate::watchdog::{watch, watched};
use crate::{checkpoint, known_rules, log, reserve_file, shippers, silent_keys, sources, writer};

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
pub const PIECE_BYTES: u64 = 128 << 10;

/// So many steps may wait at the follower.
const WINDOW_STEPS: u64 = 16;

/// The draft is synced as it grows, so that the log's next fsync never queues behind all of it.
const SYNC_BYTES: usize = 1 << 20;

/// The active member's end.
#[derive(Default)]
pub struct Sender {
    /// The version of each file that has been sent, or is being sent.
    sent: BTreeMap<&'static str, Version>,
    due: VecDeque<&'static str>,
    sending: Option<(&'static str, File)>,
    steps: u64,
    steps_done: u64,
    /// Whether the checkpoint that the writer has saved was gone before it could be sent, until it is mended or saved again.
    lacks_checkpoint: bool,
}

/// Whether one of these files is there, and shows no damage.
pub fn is_sound(data: &Path, name: &str) -> io::Result<bool> {
    let path = data.join(name);
    if name == checkpoint::FILE {
        return Ok(version(&path)?.is_some() && checkpoint::is_intact(&path)?);
    }
    // The rules and their hashes vouch for each other.
    let is_of_rules = [known_rules::FILE, writer::RULES_FILE].contains(&name);
    let content =
        match files::read_if_present(&if is_of_rules { data.join(writer::RULES_FILE) } else { path }) {
            Err(error) if files::is_unreadable(&error) => None,
            content => content?,
        };
    let Some(content) = content else { return Ok(false) };
    if is_of_rules {
        return known_rules::contains(data, &String::from_utf8_lossy(&content));
    }
    Ok(frame::take(&mut &content[..]).is_some()
        || serde_json::from_slice::<serde::de::IgnoredAny>(&content).is_ok()
        || (name == silent_keys::FILE && content.is_empty()))
}

/// Durably moves those of these files that exist out of the way. They do not go with the log that the follower is given.
pub fn set_aside(data: &Path, names: &[&str]) -> io::Result<()> {
    let aside = data.join(writer::SET_ASIDE_DIR);
    for (name, path) in names.iter().map(|name| (name, data.join(name))) {
        if version(&path)?.is_some() {
            files::create_dir(&aside)?;
            files::change(&path, || fs::rename(&path, aside.join(name)))?;
            files::sync_parent(&path)?;
        }
    }
    Ok(())
}

impl Sender {
    /// Finds the files that have changed.
    pub fn look(&mut self, data: &Path) -> io::Result<()> {
        for (name, path) in COPIED.map(|name| (name, data.join(name))) {
            if files::is_tampered_with(&path) {
                let is_sent = self.sent.get(name).copied().flatten() == files::last_written(&path);
                self.lacks_checkpoint |= name == checkpoint::FILE && !is_sent;
                continue;
            }
            self.lacks_checkpoint &= name != checkpoint::FILE;
            if self.sent.get(name).copied().flatten() != version(&path)? && !self.due.contains(&name) {
                self.due.push_back(name);
            }
        }
        Ok(())
    }

    /// Whether the follower has every file as it was at the last look, or later.
    pub fn is_settled(&self) -> bool {
        self.due.is_empty()
            && self.sending.is_none()
            && self.steps_done == self.steps
            && !self.lacks_checkpoint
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
                watched(|| file.take(PIECE_BYTES).read_to_end(&mut piece))?;
                let is_over = piece.is_empty();
                // The draft cannot be taken back, so only a new link gets rid of what may have been sent of another file.
                if is_over && files::is_tampered_with(&data.join(name)) {
                    return Err(io::Error::other(format!("something else has deleted or changed {name}")));
                }
                steps.push(if is_over {
                    FileStep::Finish((*name).into())
                } else {
                    FileStep::Write(piece.into())
                });
                self.sending.take_if(|_| is_over);
                self.steps += 1;
            } else if let Some(name) = self.due.pop_front() {
                // If it is replaced in between, it is only sent once more.
                self.sent.insert(name, version(&data.join(name))?);
                self.sending = Some((name, watched(|| File::open(data.join(name)))?));
            }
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
        // The disk may be full, and the log needs the room more.
        self.write(step).inspect_err(|_| _ = files::remove_if_present(&self.data.join(DRAFT)))
    }

    fn write(&mut self, step: FileStep) -> io::Result<()> {
        let (draft, watched) = (self.data.join(DRAFT), watch());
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
                drop(watched);
                if name == checkpoint::FILE && !checkpoint::is_intact(&draft)? {
                    tracing::error!(
                        "the active member's checkpoint is damaged, so this member keeps its own"
                    );
                } else if COPIED.contains(&name.as_str()) {
                    let path = self.data.join(name);
                    files::change(&path, || fs::rename(&draft, &path))?;
                    files::sync_parent(&draft)?;
                }
            }
            FileStep::Remove(_) => {}
        }
        Ok(())
    }
}

//! Numbered batches from a log, which stay the same across a crash until they are acknowledged.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use anyhow::Context;
use bytes::Bytes;
use safezone_ingest::LogFormat;
use safezone_net::files;
use serde::{Deserialize, Serialize};

use super::chain::{Chain, Place};
use super::source::Fingerprint;

pub struct Batch {
    /// With `number`, what the site knows the batch by.
    pub stream: u64,
    pub number: u32,
    pub lines: Bytes,
    /// If an earlier run may have sent it, when that one chose it.
    pub chosen_earlier: Option<SystemTime>,
}

/// What is kept across restarts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct State {
    /// Random, and drawn afresh for each run's first new batch, so that no two shippers share it.
    stream: u64,
    /// The number of the last batch that was chosen, and when that was.
    number: u32,
    chosen: SystemTime,
    /// Of that batch's lines, until they are acknowledged.
    #[serde(default)]
    in_flight: Option<Fingerprint>,
    #[serde(flatten)]
    place: Place,
}

pub struct Follower {
    state_file: PathBuf,
    /// A copy of the batch in flight, in case the log is edited. It is not synced, since the log is.
    spool_file: PathBuf,
    /// Its place is the one that was last saved. The current one is the chain's.
    state: State,
    chain: Chain,
    /// Whether this run has drawn the stream's name. One that was saved may be in a copy of the state too.
    has_own_stream: bool,
}

impl Follower {
    /// With no saved state, begins after what the log holds; or, with `from_start`, before it.
    pub fn open(log: &Path, format: &LogFormat, state_file: &Path, from_start: bool) -> anyhow::Result<Self> {
        let state = match files::read_if_present(state_file)? {
            Some(json) => {
                serde_json::from_slice(&json).context("it is damaged; remove it to start afresh")?
            }
            None => State {
                stream: rand::random(),
                number: 0,
                chosen: SystemTime::now(),
                in_flight: None,
                place: Place::first(log, from_start, format)?,
            },
        };
        let follower = Self {
            state_file: state_file.into(),
            spool_file: state_file.with_added_extension("batch"),
            chain: Chain::new(log, format.clone(), state.place.clone()),
            state,
            has_own_stream: false,
        };
        follower.write_state()?;
        Ok(follower)
    }

    /// Whether there were more lines than the last batch had room for.
    pub fn is_behind(&self) -> bool {
        self.state.place.cursors.iter().any(|cursor| cursor.is_behind)
    }

    /// See [`Chain::has_log`].
    pub fn has_log(&self) -> bool {
        self.chain.has_log()
    }

    /// The next batch. It is the same one, also after a restart, until [`Self::advance`].
    pub fn next(&mut self) -> io::Result<Option<Batch>> {
        self.chain.survey()?;
        let (lines, chosen_earlier) = match self.in_flight()? {
            Some(lines) => (Some(lines), Some(self.state.chosen)),
            None => (self.choose()?, None),
        };
        self.chain.retire_quiet_files()?;
        self.save()?;
        let State { stream, number, .. } = self.state;
        Ok(lines.map(|lines| Batch { stream, number, lines: lines.into(), chosen_earlier }))
    }

    /// The last batch has been acknowledged.
    pub fn advance(&mut self) {
        self.state.in_flight = None;
        self.chain.advance();
    }

    /// The last batch will not be sent again, though the site may lack it.
    pub fn give_up_batch(&mut self) {
        self.chain.note_loss(self.state.chosen);
        self.advance();
    }

    /// Since when lines may have been lost, until [`Self::forget_loss`].
    pub fn lost_since(&self) -> Option<SystemTime> {
        self.state.place.lost_since
    }

    /// The site has been told of the loss.
    pub fn forget_loss(&mut self) {
        self.chain.forget_loss();
    }

    /// Has a file that is gone looked for in these directories too.
    pub fn search_in(&mut self, old_dirs: &[PathBuf]) {
        self.chain.old_dirs = old_dirs.into();
    }

    /// Goes on as another shipper would, because the site has other batches from this one.
    pub fn rename_stream(&mut self) -> io::Result<()> {
        self.state.stream = rand::random();
        self.write_state()
    }

    pub fn save(&mut self) -> io::Result<()> {
        let place = self.chain.place();
        // Only its time shows that an empty log was emptied again while it was watched.
        let is_emptied =
            place.looked != self.state.place.looked && place.cursors.last().is_some_and(|it| it.is_blank());
        if !is_emptied && (&place.cursors, place.lost_since) == (&self.state.place.cursors, self.lost_since())
        {
            return Ok(());
        }
        let saved = std::mem::replace(&mut self.state.place, place);
        self.write_state().inspect_err(|_| self.state.place = saved)
    }

    fn write_state(&self) -> io::Result<()> {
        files::replace(&self.state_file, &serde_json::to_vec(&self.state)?)
    }

    fn in_flight(&mut self) -> io::Result<Option<Vec<u8>>> {
        let in_log = self.chain.sending()?;
        let Some(fingerprint) = self.state.in_flight else { return Ok(in_log) };
        let mut copies = in_log.into_iter().chain(files::read_if_present(&self.spool_file)?);
        let lines = copies.find(|lines| Fingerprint::of(lines) == fingerprint);
        if lines.is_none() {
            tracing::warn!(
                "a break: the batch that was being sent is gone, and is lost unless the site has it"
            );
            self.give_up_batch();
        }
        Ok(lines)
    }

    fn choose(&mut self) -> io::Result<Option<Vec<u8>>> {
        let Some(lines) = self.chain.choose()? else { return Ok(None) };
        // On a full disk the lines must go all the same, and a copy that is cut short is known by its fingerprint.
        let _ = overwrite(&self.spool_file, &lines);
        let state = &mut self.state;
        // No batch is in doubt now, and the name is saved with this one before it is sent.
        if !std::mem::replace(&mut self.has_own_stream, true) {
            state.stream = rand::random();
        }
        (state.number, state.chosen) = (state.number.wrapping_add(1), SystemTime::now());
        state.in_flight = Some(Fingerprint::of(&lines));
        Ok(Some(lines))
    }
}

/// Keeps the file's pages. Truncating it first would free them, and have ext4 write every batch to the disk.
fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = fs::File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(bytes, 0)?;
    file.set_len(bytes.len() as u64)
}

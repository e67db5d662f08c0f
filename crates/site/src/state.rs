//! The few facts that a site keeps beside its log.

use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use safezone_protocol::message::{LaterStarts, Predecessor, Start};
use safezone_protocol::{Edition, Epoch, FleetId, Gaps, LogId, Term, Tick, Witnessed};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::excess::Excess;
use crate::files;
use crate::log::{Place, frame};
use crate::mirror::Mirror;
use crate::rejections::Remembered;
use crate::sequencer::Horizon;
use crate::watchdog::watch;

/// One page, so that a torn write of one slot cannot touch the other.
const SLOT_BYTES: usize = 4096;
/// A checkpoint follows an edit within seconds, so few are needed.
const MAX_EDITS: usize = 64;
/// A checkpoint follows a new id within seconds too.
const MAX_FORMER_LOGS: usize = 4;

#[cfg(test)]
thread_local! {
    /// While this file exists, a save fails as it does on a full disk that copies on write.
    pub static FULL_WHILE: std::cell::RefCell<Option<std::path::PathBuf>> = const { std::cell::RefCell::new(None) };
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub log: LogId,
    /// The ids that this log had before, oldest first. What was saved beside it under one of those still holds.
    #[serde(default)]
    pub former_logs: Vec<LogId>,
    /// The highest term that a leader has told of.
    pub term: Term,
    /// The edition of the rules and the fleet that a leader last told of.
    pub edition: Option<Edition>,
    /// The latest epoch that a leader has said was stored.
    #[serde(default)]
    pub witnessed: Epoch,
    /// The id of the fleet whose epoch that is.
    #[serde(default)]
    pub fleet: FleetId,
    /// The boot of the machine that `horizon` was measured in.
    pub boot: Option<String>,
    /// Where the steady clock of that boot stood.
    pub slew: Option<safezone_net::Slew>,
    pub horizon: Horizon,
    /// No earlier tick takes a batch. It outlasts a horizon that was lowered to follow the clock.
    pub open: Tick,
    /// The log has held this position, so that a shorter log is noticed.
    pub position: u64,
    /// The batches after this position were stamped by a guess of the time that no coordinator has confirmed.
    #[serde(default)]
    pub guessed_after: Option<u64>,
    /// While those batches can still be moved to other ticks: the last tick that was sealed or stamped before the guess.
    pub before_guess: Option<Tick>,
    /// They have been written again under other ticks, and those segments have yet to replace the log's.
    #[serde(default)]
    pub is_restamping: bool,
    /// The last batch that was removed for its age.
    pub removed: Option<Place>,
    /// Input up to here may have been lost, and that has been made known.
    pub lost: Option<Place>,
    /// The positions that the log was found to lack, as far as [`Self::lost`] stands for them. A release that did not
    /// list them meant all up to that one.
    pub holes: Option<Vec<RangeInclusive<u64>>>,
    /// Those of them that no checkpoint had counted, so that a partner's copy of their batches can be taken again.
    #[serde(default)]
    pub uncounted: Vec<RangeInclusive<u64>>,
    /// The latest loss, if a partner may have all of its batches.
    pub awaited: Option<Awaited>,
    /// A loss through this tick has been made good, although a checkpoint may still have its gap.
    pub made_good: Option<Tick>,
    /// While a member of a pair goes on alone: its tenure, and where its log ended as that began.
    pub parted: Option<(Epoch, u64)>,
    /// Whether the store had it alone before its disk knew. If that disk is a snapshot, it has lost batches that no partner had.
    #[serde(default)]
    pub may_have_parted_earlier: bool,
    /// An operator has given up the input that was lost up to this tick.
    pub accepted_loss: Option<Tick>,
    /// The first start since a leader last acknowledged a report.
    pub unheard_start: Option<Start>,
    /// The starts after that one.
    #[serde(default)]
    pub later_starts: LaterStarts,
    /// The last process that a leader acknowledged.
    pub last_heard: Option<Predecessor>,
    /// The tick of the newest batch whose idempotency key may have been forgotten.
    pub keys_forgotten: Option<Tick>,
    /// The first ticks of the last few sets of rules, oldest first. The log shows only their first batches.
    #[serde(default)]
    pub edits: Vec<Tick>,
    /// Up to this tick, an earlier release may have forgotten silent keys before their pages were due.
    pub forgot_early_through: Option<Tick>,
    /// How long the site had gone without a record.
    #[serde(default)]
    pub idle_ticks: u64,
    /// For how long it had been refusing every batch, if it was.
    #[serde(default)]
    pub refused_ms: Option<u64>,
    /// The stretches in which it did so, and which may still be in a window.
    #[serde(default)]
    pub refused_gaps: Gaps,
    /// The stretches in which a source was away that has since sent its backlog, as an earlier release saved them.
    #[serde(default, skip_serializing_if = "Gaps::is_empty")]
    pub absences: Gaps,
    /// The records that it had lately rejected.
    #[serde(default)]
    pub rejections: Remembered,
    /// It is saved before the batches that add to it.
    #[serde(default)]
    pub excess: Excess,
}

/// A loss that ends once a partner has handed in all of its batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// Its last tick, by which the partner names it.
    pub through: Tick,
    /// Its positions, if it is damage that has taken them.
    pub holes: Vec<RangeInclusive<u64>>,
    /// What [`State::lost`] would be without it.
    others: Option<Place>,
}

impl State {
    /// Reads a file that another may have open, and changes nothing.
    pub fn read(path: &Path) -> io::Result<Self> {
        Slots::read(path)
    }

    /// Whether it has been made known that the log lacks these positions.
    pub fn has_recorded(&self, hole: &RangeInclusive<u64>) -> bool {
        let unlisted = [0..=self.lost.unwrap_or_default().position];
        let recorded = self.holes.as_deref().unwrap_or(&unlisted);
        recorded.iter().any(|it| it.contains(hole.start()) && it.contains(hole.end()))
    }

    /// Whether the steady clock has run on since it was saved.
    pub fn is_of_this_boot(&self) -> bool {
        self.boot.is_some() && self.boot == safezone_net::boot_id()
    }

    pub fn witnessed(&self) -> Witnessed {
        Witnessed { epoch: self.witnessed, fleet: self.fleet }
    }

    /// The log's id, and those that it had before.
    pub fn log_ids(&self) -> Vec<LogId> {
        [&self.former_logs[..], &[self.log]].concat()
    }

    /// Whether the log has, or has had, one of these ids.
    pub fn is_akin_to(&self, ids: &[LogId]) -> bool {
        self.log_ids().iter().any(|id| ids.contains(id))
    }

    pub fn renew_log(&mut self) {
        self.former_logs.push(self.log);
        self.former_logs.drain(..self.former_logs.len().saturating_sub(MAX_FORMER_LOGS));
        self.log = LogId(rand::random());
    }

    /// Moves every tick that was noted by a guess of the time.
    pub fn move_ticks(&mut self, moved: impl Fn(Tick) -> Tick) {
        let starts = self.unheard_start.iter_mut().chain(self.later_starts.iter_mut()).map(|it| &mut it.tick);
        let places = self.removed.iter_mut().chain(&mut self.lost).map(|it| &mut it.tick);
        let others = self.edits.iter_mut().chain(&mut self.made_good);
        starts.chain(places).chain(others).for_each(|tick| *tick = moved(*tick));
        self.awaited = None;
        self.refused_gaps = self.refused_gaps.iter().map(|gap| gap.moved(&moved)).collect();
        self.rejections.move_ticks(&moved);
        self.excess.move_ticks(moved);
    }

    pub fn note_start(&mut self, start: Start) {
        match self.unheard_start {
            None => self.unheard_start = Some(start),
            Some(_) => self.later_starts.push(start),
        }
    }

    /// A leader has acknowledged this process, and so has checked the log against all its starts.
    pub fn note_heard(&mut self, process: Predecessor) {
        (self.unheard_start, self.later_starts) = Default::default();
        self.last_heard = Some(process);
    }

    pub fn note_edit(&mut self, from: Tick) {
        self.edits.push(from);
        self.edits.drain(..self.edits.len().saturating_sub(MAX_EDITS));
    }

    pub fn note_loss(&mut self, loss: Place) {
        for lost in self.awaited.iter_mut().map(|it| &mut it.others).chain([&mut self.lost]) {
            let known = lost.unwrap_or_default();
            *lost =
                Some(Place { tick: loss.tick.max(known.tick), position: loss.position.max(known.position) });
        }
    }

    /// Notes a loss that a partner may make good. Any earlier one then stays.
    pub fn await_loss(&mut self, loss: Place, holes: Vec<RangeInclusive<u64>>) {
        let others = self.lost;
        self.note_loss(loss);
        self.awaited = Some(Awaited { through: loss.tick, holes, others });
    }

    /// Whether a loss of this tick's input has been made known, whatever became of that.
    pub fn knows_of_loss(&self, tick: Tick) -> bool {
        Some(tick) <= self.lost.map(|lost| lost.tick).max(self.accepted_loss).max(self.made_good)
    }

    /// All the batches of the awaited loss count again.
    pub fn make_good(&mut self) {
        if let Some(Awaited { others, .. }) = self.awaited.take() {
            let lost = std::mem::replace(&mut self.lost, others);
            self.made_good = self.made_good.max(lost.map(|lost| lost.tick));
        }
    }
}

/// Two slots that are overwritten in turn. A save needs no free space, so a full disk stops no seal.
#[derive(Debug)]
pub struct Slots<T> {
    file: File,
    path: PathBuf,
    /// How many saves there have been. The newer slot has the higher count.
    saves: u64,
    state: T,
}

/// The file that holds a site's [`State`].
#[derive(Debug)]
pub struct StateFile {
    slots: Slots<State>,
    mirror: Option<Arc<Mirror>>,
}

impl StateFile {
    /// Opens the file. Where there is none, or neither slot is intact, makes one with a new log id, which
    /// tells the coordinator that nothing about the old log can be taken for granted.
    pub fn open(path: &Path) -> io::Result<Self> {
        let slots = Slots::open(path, || State { log: LogId(rand::random()), ..State::default() })?;
        Ok(Self { slots, mirror: None })
    }

    /// Has each later save shown to a partner.
    pub fn mirror_to(&mut self, mirror: Option<Arc<Mirror>>) {
        mirror.iter().for_each(|mirror| mirror.show_state(self.get()));
        self.mirror = mirror;
    }

    /// What was last saved.
    pub fn get(&self) -> &State {
        self.slots.get()
    }

    /// See [`Slots::save`].
    pub fn save(&mut self, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let saved = self.slots.save(change);
        self.mirror.iter().for_each(|mirror| mirror.set_failing(saved.is_err()));
        saved?;
        self.mirror.iter().for_each(|mirror| mirror.show_state(self.slots.get()));
        Ok(())
    }
}

impl<T: Clone + Serialize + DeserializeOwned> Slots<T> {
    /// Opens the file. Where there is none, or neither slot is intact, makes one that holds the `first` value.
    pub fn open(path: &Path, first: impl FnOnce() -> T) -> io::Result<Self> {
        let (mut content, _watched) = (Vec::new(), watch());
        let has_bad_sector = match files::read_if_present(path) {
            Err(error) if files::is_unreadable(&error) => {
                tracing::error!(%error, file = %path.display(), "a part of the state cannot be read");
                files::salvage(path, 2 * SLOT_BYTES, &mut content);
                true
            }
            found => {
                content = found?.unwrap_or_default();
                false
            }
        };
        let newest = newest(&content);
        let is_new = newest.is_none();
        let (saves, state) = newest.unwrap_or_else(|| (0, first()));
        let write_afresh = || files::replace_for_overwriting(path, &slot(saves, &state).repeat(2));
        if is_new || has_bad_sector {
            write_afresh()?;
        } else if files::is_copied_on_write(path)
            && let Err(error) = write_afresh()
        {
            tracing::warn!(%error, "cannot have the state overwritten in place, so a full disk may stop the seals");
        }
        Ok(Self { file: File::options().write(true).open(path)?, path: path.into(), saves, state })
    }

    /// Reads a file that another may have open, and changes nothing.
    pub fn read(path: &Path) -> io::Result<T> {
        let content = files::read_if_present(path)?.ok_or(io::ErrorKind::NotFound)?;
        Ok(newest(&content).ok_or(io::ErrorKind::InvalidData)?.1)
    }

    /// What was last saved.
    pub fn get(&self) -> &T {
        &self.state
    }

    /// Makes a change durable, or else leaves [`Self::get`] as it was. A retry writes the whole slot afresh.
    pub fn save(&mut self, change: impl FnOnce(&mut T)) -> io::Result<()> {
        let (saves, mut state) = (self.saves + 1, self.state.clone());
        change(&mut state);
        #[cfg(test)]
        if FULL_WHILE.with_borrow(|path| path.as_ref().is_some_and(|path| path.exists())) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (content, _watched) = (slot(saves, &state), watch());
        if files::is_in_place(&self.file, &self.path, 2 * SLOT_BYTES as u64) {
            self.file.write_all_at(&content, saves % 2 * SLOT_BYTES as u64)?;
            self.file.sync_data()?;
        } else {
            tracing::warn!(file = %self.path.display(), "something else has deleted or changed a file; writing it again");
            files::replace_for_overwriting(&self.path, &content.repeat(2))?;
            self.file = File::options().write(true).open(&self.path)?;
        }
        (self.saves, self.state) = (saves, state);
        Ok(())
    }
}

/// The value of the newer intact slot, and how many saves it took.
fn newest<T: DeserializeOwned>(content: &[u8]) -> Option<(u64, T)> {
    let slots = content.chunks(SLOT_BYTES).filter_map(|mut slot| frame::take(&mut slot));
    slots.filter_map(|json| serde_json::from_slice(json).ok()).max_by_key(|(saves, _)| *saves)
}

fn slot(saves: u64, state: &impl Serialize) -> Vec<u8> {
    let mut slot = Vec::with_capacity(SLOT_BYTES);
    frame::put(&mut slot, |out| {
        serde_json::to_writer(out, &(saves, state)).expect("a vector takes any write")
    });
    slot.resize(SLOT_BYTES, 0);
    slot
}

//! When to save a [`Checkpoint`]. Another thread writes it, so no batch waits for one.

use std::io;
use std::thread::{self, JoinHandle};

use safezone_protocol::{LogId, Tick};

use super::Writer;
use crate::checkpoint::{self, Checkpoint, Extent, outlast_the_log};
use crate::log::RECORD_TICKS;
use crate::sequencer::CATCH_UP_TICKS;
use crate::window::Window;
use crate::{files, lock};

/// A checkpoint is due when a start would read this much of the log, or half a checkpoint's size if that is more.
const REPLAY_BYTES: u64 = 8 << 20;
/// Where the rules remember more than the log does, one is also due this often, and after each edit and each fill.
const INTERVAL_TICKS: u64 = RECORD_TICKS / 2;
/// How long to wait after a write has failed.
const RETRY_TICKS: u64 = 300;

#[derive(Debug, Default)]
pub(super) struct Checkpoints {
    saved: Saved,
    progress: Progress,
}

/// The checkpoint on the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Saved {
    log: LogId,
    tick: Tick,
    position: u64,
    /// See [`Window::revision`](crate::window::Window::revision).
    revision: u64,
    bytes: u64,
}

#[derive(Debug, Default)]
enum Progress {
    #[default]
    Idle,
    /// A restart seals the last few ticks again, which it cannot do from a checkpoint of a later one. So a checkpoint
    /// is held back until it is older than those.
    Held(Box<Checkpoint>),
    Writing(JoinHandle<io::Result<Saved>>),
    Failed {
        retry_at: Tick,
    },
}

impl Saved {
    pub fn of(window: &Window, bytes: u64) -> Self {
        Self {
            log: window.log(),
            tick: window.tick(),
            position: window.position(),
            revision: window.revision(),
            bytes,
        }
    }
}

impl Checkpoints {
    pub fn new(saved: Saved) -> Self {
        Self { saved, progress: Progress::Idle }
    }

    /// Ends all work on the file, so that another may write it.
    pub fn finish(&mut self) {
        if let Progress::Writing(thread) = std::mem::take(&mut self.progress) {
            let _ = thread.join();
        }
    }

    /// Waits for a write that has begun.
    #[cfg(test)]
    pub fn wait(&self) {
        while matches!(&self.progress, Progress::Writing(thread) if !thread.is_finished()) {
            thread::yield_now();
        }
    }
}

impl Writer {
    /// Takes the next step towards a checkpoint, if one is due.
    pub(super) fn advance_checkpoint(&mut self) {
        let now = lock(&self.shared.core).now().tick();
        let is_gone = files::is_tampered_with(&self.data.join(checkpoint::FILE));
        if is_gone {
            self.checkpoints.saved = Saved::default();
        }
        self.checkpoints.progress = match std::mem::take(&mut self.checkpoints.progress) {
            Progress::Idle if is_gone || self.is_checkpoint_due() => {
                Progress::Held(Box::new(self.take_checkpoint()))
            }
            Progress::Held(checkpoint) if checkpoint.window.log() != self.state.get().log => Progress::Idle,
            Progress::Held(checkpoint) if now > checkpoint.window.tick() + CATCH_UP_TICKS => {
                let (data, saved) = (self.data.clone(), Saved::of(&checkpoint.window, 0));
                let write = move || checkpoint.write(&data).map(|bytes| Saved { bytes, ..saved });
                let started = thread::Builder::new().name("checkpoint".into()).spawn(write);
                started.map_or_else(|error| self.finish_checkpoint(Err(error), now), Progress::Writing)
            }
            Progress::Writing(thread) if thread.is_finished() => {
                self.finish_checkpoint(thread.join().expect("writing a checkpoint does not panic"), now)
            }
            Progress::Failed { retry_at } if now >= retry_at => Progress::Idle,
            unchanged => unchanged,
        };
        self.mirror.iter().for_each(|mirror| mirror.show_lack(self.is_only_in_memory()));
        self.shared.metrics.checkpoint_bytes.set(self.saved_checkpoint().bytes.cast_signed());
    }

    /// The last batch that may be removed for its age. One that the rules still count must be in a checkpoint first.
    ///
    /// A fill may need it even then, and so may the same fill after a restart, until a checkpoint has that too. See
    /// `a_new_rule_keeps_its_silent_key_through_a_long_stop` and `a_fill_that_no_checkpoint_has_keeps_its_log`.
    pub(super) fn last_removable_position(&self) -> u64 {
        if !self.rules_outlast_the_log() {
            return u64::MAX;
        }
        let (saved, mut core) = (self.saved_checkpoint(), lock(&self.shared.core));
        let is_settled =
            !core.sequencer.may_need_fill() && core.sequencer.window().revision() == saved.revision;
        if is_settled { saved.position } else { 0 }
    }

    /// A checkpoint of another log is of no use.
    fn saved_checkpoint(&self) -> Saved {
        Some(self.checkpoints.saved).filter(|saved| saved.log == self.state.get().log).unwrap_or_default()
    }

    fn rules_outlast_the_log(&self) -> bool {
        outlast_the_log(&self.rules) || outlast_the_log(&self.shared.rules())
    }

    /// Whether the window counts batches that neither the log nor the checkpoint has, as after a full disk.
    fn is_only_in_memory(&self) -> bool {
        let removed = lock(&self.shared.catalog).removed.unwrap_or_default();
        removed.position > self.saved_checkpoint().position && self.rules_outlast_the_log()
    }

    /// Saves, as the site stops, what its next start could not find otherwise.
    pub(super) fn save_last_checkpoint(&mut self) {
        if !self.is_only_in_memory() || lock(&self.shared.core).may_rewind() {
            return;
        }
        // One that is being written may have been taken too early.
        self.checkpoints.finish();
        let saved = self.take_checkpoint().write(&self.data);
        self.log_failure("save a checkpoint of the batches that a full disk has removed", saved.map(drop));
    }

    fn is_checkpoint_due(&self) -> bool {
        let saved = self.saved_checkpoint();
        let (tick, position, revision) = {
            let mut core = lock(&self.shared.core);
            let window = core.sequencer.window();
            (window.tick(), window.position(), window.revision())
        };
        let new_bytes: u64 = {
            let catalog = lock(&self.shared.catalog);
            let newer = catalog.segments.iter().filter(|segment| segment.first.position > saved.position);
            newer.map(|segment| segment.bytes).sum()
        };
        let is_slow_to_replay = position > saved.position && new_bytes >= REPLAY_BYTES.max(saved.bytes / 2);
        let is_stale = tick >= saved.tick + INTERVAL_TICKS || revision != saved.revision;
        is_slow_to_replay
            || self.is_only_in_memory()
            || position > 0 && is_stale && self.rules_outlast_the_log()
    }

    /// The window holds only durable batches, and this thread has noted the keys of all those.
    pub(super) fn take_checkpoint(&self) -> Checkpoint {
        let window = lock(&self.shared.core).sequencer.window().clone();
        let keys = self.keys.pack_through(window.position());
        let catalog = lock(&self.shared.catalog);
        // The newest segment may still grow, and a start must look at its end.
        let closed = catalog.segments.iter().take(catalog.segments.len().saturating_sub(1));
        let covered = closed.take_while(|segment| segment.last.position <= window.position());
        let segments = covered.map(|it| Extent { first: it.first, last: it.last, bytes: it.bytes }).collect();
        Checkpoint { window, keys, segments }
    }

    fn finish_checkpoint(&mut self, outcome: io::Result<Saved>, now: Tick) -> Progress {
        match outcome {
            Ok(saved) => {
                self.checkpoints.saved = saved;
                Progress::Idle
            }
            Err(error) => {
                self.log_failure("save a checkpoint, so the next start will be slower", Err(error));
                Progress::Failed { retry_at: now + RETRY_TICKS }
            }
        }
    }
}

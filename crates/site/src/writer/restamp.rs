//! Moving the batches that a wrong [`Guess`] has stamped to their true ticks.
//!
//! Their segments are first written again beside the log. One save of the state then changes the time and says that those
//! segments count, so a crash leaves every batch either under the old time or under the new.

use std::path::Path;
use std::{fs, io};

use safezone_protocol::Tick;
use safezone_protocol::clock::Clock;

use super::Writer;
use super::room::LOG_DIR;
use crate::clock::Guess;
use crate::inbox::Requests;
use crate::log::format::Contents;
use crate::log::{Place, Segment};
use crate::sequencer::Horizon;
use crate::state::StateFile;
use crate::watchdog::watched;
use crate::{files, lock};

const DRAFT_DIR: &str = "log.restamped";

impl Writer {
    /// Undoes a guess that has proved wrong, and stops holding the log for one that has lasted too long.
    pub(super) fn correct_guess(&mut self) -> anyhow::Result<()> {
        let mut core = lock(&self.shared.core);
        let (right, Some(guess)) = (core.settle_guess(), core.guess) else { return Ok(()) };
        drop(core);
        match right.map(|right| self.restamp(guess, right)) {
            Some(Ok(())) => {
                finish(&self.data, &mut self.state)?;
                self.recover_again()?;
                lock(&self.shared.core).settle_guess();
                return Ok(());
            }
            Some(failed) => self.log_failure("move the batches of a wrong guess to their true ticks", failed),
            None if self.can_hold(guess) => return Ok(()),
            None => {}
        }
        let lost_through = lock(&self.shared.core).keep_guess();
        if let Some(tick) = lost_through {
            let saved = self.state.save(|state| state.note_loss(Place { tick, position: 0 }));
            self.log_failure("save the loss of the batches of a wrong guess", saved);
        }
        self.keep_state(&Requests::default());
        Ok(())
    }

    /// Nothing leaves the log while a guess can be undone, so that ends when its own first batch is due to.
    fn can_hold(&self, guess: Guess) -> bool {
        let kept_from = self.oldest_record_needed() - self.retention.audit_ticks;
        let catalog = lock(&self.shared.catalog);
        catalog.segments.iter().find(|it| it.first.position > guess.before.position).is_none_or(|first| {
            first.first.tick >= kept_from
                && catalog.bytes() <= self.retention.max_log_bytes
                && self.keys.count() < self.retention.max_keys / 2
        })
    }

    /// After an error, nothing has changed.
    fn restamp(&mut self, Guess { clock, before }: Guess, right: Clock) -> io::Result<()> {
        self.repair()?;
        let machine = (lock(&self.shared.core).machine)();
        let (wrong, now) = (clock.read(machine), right.read(machine));
        let step_ms = now.offset_ms() - wrong.offset_ms();
        tracing::warn!(step_ms, "moving the batches of a wrong guess of the time to their true ticks");
        let moved = |tick: Tick| match tick > before.tick {
            true => (now.tick() - wrong.tick().since(tick)).max(before.tick + 1),
            false => tick,
        };
        let drafts = self.data.join(DRAFT_DIR);
        let mut segments = lock(&self.shared.catalog).segments.clone();
        segments.retain(|segment| segment.first.position > before.position);
        let position = self.durable_position();
        let saved =
            write_drafts(&drafts, segments.make_contiguous(), |tick| moved(tick.max(before.tick + 1)))
                .and_then(|()| {
                    self.state.save(|state| {
                        state.move_ticks(moved);
                        state.horizon = Horizon { through: now.tick(), offset_ms: now.offset_ms() };
                        (state.open, state.position, state.is_restamping) = (before.tick + 1, position, true);
                    })
                });
        saved.inspect_err(|_| _ = remove_drafts(&drafts))?;
        lock(&self.shared.intake).move_ticks(moved);
        Ok(())
    }
}

fn write_drafts(dir: &Path, segments: &[Segment], moved: impl Fn(Tick) -> Tick) -> io::Result<()> {
    remove_drafts(dir)?;
    files::create_dir(dir)?;
    let (mut buffer, mut last_rules, mut earliest) = (Vec::new(), String::new(), Tick(0));
    for segment in segments {
        segment.read(&mut buffer)?;
        let Contents { header: Some(header), groups, .. } = Contents::parse(&buffer) else {
            return Err(io::Error::other(format!("{} is damaged", segment.path.display())));
        };
        // No tick has batches of two sets of rules.
        if std::mem::replace(&mut last_rules, header.source.to_owned()) != header.source {
            earliest = earliest + 1;
        }
        let first = Place { tick: moved(segment.first.tick).max(earliest), ..segment.first };
        let mut draft = Vec::new();
        header.put(&mut draft);
        for mut group in groups {
            earliest = moved(group.tick).max(earliest);
            group.tick = earliest;
            group.put(&mut draft);
        }
        files::replace(&Segment::new(dir, first).path, &draft)?;
    }
    Ok(())
}

/// Puts the drafts in the place of the log's segments, if the state says that they count. It may be repeated after a crash.
pub(super) fn finish(data: &Path, state: &mut StateFile) -> io::Result<()> {
    let (dir, log) = (data.join(DRAFT_DIR), data.join(LOG_DIR));
    if state.get().is_restamping && dir.try_exists()? {
        let old = Segment::list(&log)?;
        for draft in Segment::list(&dir)? {
            old.iter()
                .filter(|it| it.first.position == draft.first.position)
                .try_for_each(Segment::remove)?;
            let new = Segment::new(&log, draft.first);
            watched(|| fs::hard_link(&draft.path, &new.path))?;
            new.sync_directory()?;
        }
    }
    if state.get().is_restamping {
        state.save(|state| state.is_restamping = false)?;
    }
    remove_drafts(&dir)
}

fn remove_drafts(dir: &Path) -> io::Result<()> {
    watched(|| if dir.try_exists()? { fs::remove_dir_all(dir) } else { Ok(()) })
}

#[cfg(test)]
impl Writer {
    /// Does what a site has done if it dies just after it has saved the new time.
    pub(super) fn restamp_without_finishing(&mut self) {
        let mut core = lock(&self.shared.core);
        let (right, guess) = (core.settle_guess().unwrap(), core.guess.unwrap());
        drop(core);
        self.restamp(guess, right).unwrap();
    }
}

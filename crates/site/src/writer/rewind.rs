//! Coming back from a time that was ahead, when its batches can no longer be moved as `restamp` does.

use std::sync::Arc;

use anyhow::Context;
use safezone_protocol::{LogId, Tick};

use super::Writer;
use super::room::LOG_DIR;
use crate::clock::PILES_UP_TICKS;
use crate::inbox::Requests;
use crate::log::{Log, Place};
use crate::recovery::{Recovered, Recovery};
use crate::sequencer::Horizon;
use crate::state::State;
use crate::{files, lock};

/// What has been given up, and is kept for an operator to look at.
pub const SET_ASIDE_DIR: &str = "log.set-aside";

/// No leader takes a report of a tick that is this far ahead, so nobody has relied on such a seal.
const UNHEARD_TICKS: u64 = 10;

/// If the last batch is further ahead than this and a window, waiting costs more than a new log does.
const MAX_WAIT_TICKS: u64 = 6000;

impl Writer {
    /// Brings the sequencer back to the present, if the fleet's time has turned out to be behind it.
    pub(super) fn rewind(&mut self) -> anyhow::Result<()> {
        self.correct_guess()?;
        let core = lock(&self.shared.core);
        let (now, open, sealed_at_start) = (core.now().tick(), core.sequencer.open_tick(), core.start.sealed);
        let (is_set, has_stamped) = (core.clock.is_set() && core.guess.is_none(), core.has_stamped());
        drop(core);
        if !is_set || open <= now + UNHEARD_TICKS {
            Ok(())
        } else if !has_stamped && open > sealed_at_start + 1 {
            self.unseal_after(sealed_at_start).context("cannot take back the ticks that were sealed too soon")
        } else if now + self.rules.longest_window_ticks().max(MAX_WAIT_TICKS) < open {
            self.begin_new_log(now).context("cannot begin a new log")
        } else if open > now + PILES_UP_TICKS {
            self.doubt_through(open);
            Ok(())
        } else {
            Ok(())
        }
    }

    /// Every batch gets the tick `open` until the time has caught up, so no window with that tick has true sums.
    fn doubt_through(&mut self, open: Tick) {
        if self.state.get().lost.is_none_or(|lost| lost.tick < open) {
            self.keep_state(&Requests { lost_through: Some(open), ..Requests::default() });
        }
    }

    /// Starts again from the log as this process found it. Nothing is lost, as it has added and removed nothing.
    fn unseal_after(&mut self, sealed: Tick) -> anyhow::Result<()> {
        tracing::warn!(
            "ticks were sealed on a wrong guess of the time and hold no batch; reading the log again"
        );
        self.state
            .save(|state| (state.boot, state.horizon, state.open) = (None, Horizon::default(), sealed + 1))?;
        self.recover_again()
    }

    /// Gives up a log whose batches lie far in the future. They cannot change, so the ticks to come get a new one.
    ///
    /// The old one is linked aside and not moved, so that a crash before the state is saved finds it whole.
    fn begin_new_log(&mut self, now: Tick) -> anyhow::Result<()> {
        self.repair()?;
        let aside = self.data.join(SET_ASIDE_DIR);
        files::link_all(&self.data.join(LOG_DIR), &aside)
            .with_context(|| format!("cannot set the log aside in {}", aside.display()))?;
        tracing::error!(
            old_log = %aside.display(),
            "the log's ticks are far ahead of the fleet's time; beginning a new log, and keeping the old one until this happens again"
        );
        let end = Some(Place { tick: now, position: self.durable_position() });
        self.state.save(|state| {
            *state = State {
                log: LogId(rand::random()),
                term: state.term,
                edition: state.edition,
                witnessed: state.witnessed,
                fleet: state.fleet,
                removed: end,
                lost: end,
                ..State::default()
            };
        })?;
        self.recover_again()
    }

    pub(super) fn recover_again(&mut self) -> anyhow::Result<()> {
        let (machine, clock) = {
            let core = lock(&self.shared.core);
            (Arc::clone(&core.machine), core.clock.clone())
        };
        let recovery = Recovery::begin(&self.data, &self.rules, self.state.get());
        let Recovered { core, keys, catalog, .. } =
            recovery.finish(&self.rules, &mut self.state, machine, clock)?;
        (*lock(&self.shared.catalog), self.keys) = (catalog, keys);
        self.log = Log::new(self.data.join(LOG_DIR), Arc::clone(&self.shared.catalog))
            .mirrored_to(self.mirror.clone());
        *lock(&self.shared.core) = core;
        Ok(self.renew_horizon(Horizon::default())?)
    }
}

//! A standby reads its copy as it comes, so that a takeover need not load a checkpoint and sum up the log since.
//!
//! This is only ever an early part of the ordinary recovery. Without it a takeover is slower, and no different.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use super::follower::Progress;
use crate::log::Place;
use crate::recovery::Recovery;
use crate::writer::own_rules;
use crate::{checkpoint, files, lock};

const PAUSE: Duration = Duration::from_millis(200);

/// It begins again this often, from a newer checkpoint or a log that has aged. That has forgotten old idempotency keys, and may have a fill.
const RENEW_EVERY: Duration = Duration::from_secs(60);

/// A recovery, and how often the follower had cut the log when it began.
type Kept = Arc<Mutex<Option<(Recovery, u64)>>>;

pub struct HeadStart {
    kept: Kept,
    progress: Arc<Mutex<Progress>>,
    stop: mpsc::Sender<()>,
    thread: JoinHandle<()>,
}

impl HeadStart {
    /// Reads a directory that is whole, and that a follower keeps so.
    pub fn start(data: PathBuf, progress: Arc<Mutex<Progress>>) -> std::io::Result<Self> {
        let ((stop, stopped), kept) = (mpsc::channel(), Kept::default());
        let shared = (kept.clone(), progress.clone());
        let thread = thread::Builder::new().name("head-start".into()).spawn(move || {
            let mut began = None;
            loop {
                let pause = step(&data, &shared.0, &shared.1, &mut began).unwrap_or_else(|error| {
                    tracing::warn!(
                        error = format!("{error:#}"),
                        "cannot read the log ahead, so a takeover will be slower"
                    );
                    *lock(&shared.0) = None;
                    RENEW_EVERY
                });
                if stopped.recv_timeout(pause) != Err(mpsc::RecvTimeoutError::Timeout) {
                    return;
                }
            }
        })?;
        Ok(Self { kept, progress, stop, thread })
    }

    /// What it has read, once the follower has stopped.
    pub fn take(self) -> Option<Recovery> {
        drop(self.stop);
        let at_hand = lock(&self.kept).take();
        // A first reading that is under way is further than a new one would be.
        let (recovery, cuts) =
            at_hand.or_else(|| self.thread.join().ok().and_then(|()| lock(&self.kept).take()))?;
        (cuts == lock(&self.progress).cuts).then_some(recovery)
    }
}

/// Reads a little more, and gives how long to rest. `began` has the time, the checkpoint and the last removal of the last beginning.
fn step(
    data: &Path,
    kept: &Kept,
    progress: &Mutex<Progress>,
    began: &mut Option<(Instant, (files::Version, Option<Place>))>,
) -> anyhow::Result<Duration> {
    let Progress { state, cuts, .. } = lock(progress).clone();
    let version = (files::version(&data.join(checkpoint::FILE))?, state.removed);
    let is_stale = began.is_some_and(|(at, known)| known != version && at.elapsed() >= RENEW_EVERY);
    let mut known = lock(kept);
    known.take_if(|(recovery, known_cuts)| *known_cuts != cuts || !recovery.goes_with(&state));
    if let Some((recovery, _)) = known.as_mut().filter(|_| !is_stale) {
        let read = recovery.read_closed_segment().inspect_err(|_| *known = None);
        return Ok(if read? { Duration::ZERO } else { PAUSE });
    }
    let has_one = known.is_some();
    drop(known);
    let Some(rules) = own_rules(data, &state)? else { return Ok(PAUSE) };
    let mut recovery = Recovery::begin(data, &Arc::new(rules), &state);
    while has_one && recovery.read_closed_segment()? {}
    *began = Some((Instant::now(), version));
    let old = lock(kept).replace((recovery, cuts));
    drop(old);
    Ok(Duration::ZERO)
}

//! Finding damage in a member's log, and mending it from the partner's copy.
//!
//! Two copies of a segment have the same bytes, so the good ones are written over the bad in place. Neither a crash nor a
//! writer that has the file open is any the worse for that.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use safezone_protocol::LogId;
use safezone_protocol::pair::SILENCE_MS;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::links::{Partner, PartnerChannel};
use super::message::{Message, Patch};
use super::standby_api::StandbyApi;
use crate::lock;
use crate::log::format::{BatchGroup, Contents};
use crate::log::{Segment, frame};
use crate::state::State;
use crate::writer::{LOG_DIR, STATE_FILE};

/// A running member reads its log again and again, and rests this many times as long as it reads, and this long in between.
const REST_FACTOR: u32 = 200;
const REST_BETWEEN: Duration = Duration::from_secs(2);

const DIAL_PATIENCE: Duration = Duration::from_millis(SILENCE_MS);
const PATCH_PATIENCE: Duration = Duration::from_secs(5);

/// Some positions that a log lacks.
pub type Hole = RangeInclusive<u64>;

pub struct Mender {
    data: PathBuf,
    partner: Arc<Partner>,
    standby: Arc<StandbyApi>,
    /// See [`Opened::may_have_holes`](super::directory::Opened::may_have_holes).
    may_have_holes: AtomicBool,
}

impl Mender {
    pub fn new(data: &Path, partner: Arc<Partner>, standby: Arc<StandbyApi>, may_have_holes: bool) -> Self {
        Self { data: data.into(), partner, standby, may_have_holes: may_have_holes.into() }
    }

    /// Mends what the start has left, if the partner is there. Call it before the log is recovered, or offered as a copy.
    pub async fn prepare(&self) {
        if self.may_have_holes.load(Relaxed) && self.dial().await.is_ok() {
            self.mend(0).await;
        }
    }

    /// Mends what comes later, whenever both members have the same log.
    pub async fn watch(self: Arc<Self>) {
        loop {
            sleep(REST_BETWEEN).await;
            if self.standby.is_level() {
                self.mend(REST_FACTOR).await;
            }
        }
    }

    async fn dial(&self) -> anyhow::Result<PartnerChannel> {
        Ok(timeout(DIAL_PATIENCE, self.partner.dial()).await??)
    }

    async fn mend(&self, rest_factor: u32) {
        let (data, rest) = (self.data.clone(), move |read| std::thread::sleep(read * rest_factor));
        let mend = async {
            for hole in spawn_blocking(move || holes(&data, rest)).await?? {
                self.fill(hole).await?;
            }
            anyhow::Ok(())
        };
        match mend.await {
            Ok(()) => self.may_have_holes.store(false, Relaxed),
            Err(error) => {
                tracing::warn!(error = format!("{error:#}"), "cannot mend the log from the partner's")
            }
        }
    }

    async fn fill(&self, mut hole: Hole) -> anyhow::Result<()> {
        let log = State::read(&self.data.join(STATE_FILE))?.log;
        while !hole.is_empty() {
            let mut channel = self.dial().await?;
            channel.sender.send(&Message::Hole(log, hole.clone())).await?;
            let Message::Patch(Some(patch)) = timeout(PATCH_PATIENCE, channel.receiver.recv()).await?? else {
                tracing::error!(?hole, "batches are damaged or gone, and the partner has no copy of them");
                return Ok(());
            };
            let (data, first, last) = (self.data.clone(), *hole.start(), patch.last);
            spawn_blocking(move || apply(&data, &patch)).await??;
            // What has been read ahead may have the hole.
            lock(&self.standby.progress).cuts += 1;
            tracing::warn!(
                first,
                last,
                "batches were damaged or gone, and have been mended from the partner's copy"
            );
            hole = last.max(first) + 1..=*hole.end();
        }
        Ok(())
    }
}

/// Reads the whole log, and gives the holes whose loss has not been made known. After each segment it calls `rest` with the
/// time that the read took.
pub fn holes(data: &Path, rest: impl Fn(Duration)) -> io::Result<Vec<Hole>> {
    let before = State::read(&data.join(STATE_FILE))?;
    let (mut holes, mut last, mut buffer) = (Vec::new(), 0, Vec::new());
    for segment in Segment::list(&data.join(LOG_DIR))? {
        let started = Instant::now();
        match segment.read(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            read => read?,
        };
        for group in Contents::parse(&buffer).groups {
            holes.extend((group.first > last + 1).then(|| last + 1..=group.first - 1));
            last = last.max(group.span().last);
        }
        rest(started.elapsed());
    }
    holes.push(last + 1..=before.position);
    let after = State::read(&data.join(STATE_FILE))?;
    // Batches that a guess of the time has stamped may be on their way to other segments.
    if [&before, &after].iter().any(|state| state.before_guess.is_some() || state.is_restamping) {
        return Ok(Vec::new());
    }
    let first_kept = after.removed.unwrap_or_default().position + 1;
    let kept = holes.into_iter().map(|hole| first_kept.max(*hole.start())..=*hole.end());
    Ok(kept.filter(|hole| !hole.is_empty() && !after.has_recorded(hole)).collect())
}

/// What is intact of a hole in a copy of this log, in the segment where that begins.
pub fn patch(data: &Path, log: LogId, hole: &Hole) -> io::Result<Option<Patch>> {
    let (segments, mut bytes) = (Segment::list(&data.join(LOG_DIR))?, Vec::new());
    let is_same_log = State::read(&data.join(STATE_FILE))?.log == log;
    let index = segments.iter().rposition(|it| is_same_log && it.first.position <= *hole.start());
    let Some(index) = index else { return Ok(None) };
    segments[index].read(&mut bytes)?;
    let (mut rest, mut frames, mut last) = (&bytes[..], Vec::new(), None);
    while let Some(start) = frame::skip_to_intact(rest) {
        rest = start;
        let (offset, group) = (bytes.len() - start.len(), frame::take(&mut rest).and_then(BatchGroup::parse));
        // The log's last group may never have been acknowledged, and the partner may have given its positions to other batches.
        let is_last = rest.is_empty() && index + 1 == segments.len();
        let group = group.filter(|group| hole.contains(&group.first) && !is_last);
        if offset == 0 || group.is_some() {
            frames.push((offset as u64, Bytes::copy_from_slice(&start[..start.len() - rest.len()])));
        }
        last = last.max(group.map(|group| group.span().last));
    }
    Ok(last.map(|last| Patch { first: segments[index].first, last, frames }))
}

/// Durably writes a patch, unless the segment of that name is another.
pub fn apply(data: &Path, Patch { first, frames, .. }: &Patch) -> anyhow::Result<()> {
    let (segment, mut own) = (Segment::new(&data.join(LOG_DIR), *first), Vec::new());
    let file = File::options().write(true).create(true).truncate(false).open(&segment.path)?;
    if let Some((0, header)) = frames.first() {
        Segment { bytes: header.len() as u64, ..segment.clone() }.read(&mut own)?;
        let is_another = frame::take(&mut &own[..]).is_some() && own != *header;
        ensure!(!is_another, "the partner's {} is no copy of this member's", segment.path.display());
    }
    frames.iter().try_for_each(|(offset, frame)| file.write_all_at(frame, *offset))?;
    file.sync_all()?;
    Ok(segment.sync_directory()?)
}

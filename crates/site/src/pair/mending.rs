//! Finding damage in a member's directory, and mending it from the partner's copy.
//!
//! Two copies of a segment have the same bytes, so the good ones are written over the bad in place. Neither a crash nor a
//! writer that has the file open is any the worse for that.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bytes::Bytes;
use safezone_protocol::LogId;
use safezone_protocol::pair::SILENCE_MS;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::directory::{self, Kept};
use super::files::{COPIED, PIECE_BYTES, is_sound};
use super::front::{Front, Route};
use super::links::PartnerChannel;
use super::message::{Message, Patch};
use super::{strays, whole};
use crate::log::format::{BatchGroup, Contents};
use crate::log::{Segment, frame, reached};
use crate::state::{Slots, State};
use crate::watchdog::{Piecewise, watched};
use crate::writer::{LOG_DIR, STATE_FILE};
use crate::{checkpoint, files, lock, recovery};

const DRAFT: &str = "mended.new";

/// A running member reads its log again and again, and rests this many times as long as it reads, and this long in between.
const REST_FACTOR: u32 = 200;
const REST_BETWEEN: Duration = Duration::from_secs(2);

const DIAL_PATIENCE: Duration = Duration::from_millis(SILENCE_MS);
const PATCH_PATIENCE: Duration = Duration::from_secs(5);

/// Some positions that a log lacks.
pub type Hole = RangeInclusive<u64>;

pub struct Mender {
    data: PathBuf,
    front: Arc<Front>,
    /// See [`Opened::may_have_holes`](super::directory::Opened::may_have_holes).
    may_have_holes: AtomicBool,
    /// Whether the files beside the log are still as the start found them, and may be missing or damaged.
    has_files_of_start: AtomicBool,
}

impl Mender {
    pub fn new(front: Arc<Front>, may_have_holes: bool) -> Self {
        let data = front.site.args.data.clone();
        Self { data, front, may_have_holes: may_have_holes.into(), has_files_of_start: true.into() }
    }

    /// Mends what the start has left in the log, if the partner is there. Call it before the log is offered as a copy.
    pub async fn prepare(&self) {
        if self.may_have_holes.load(Relaxed) && self.dial().await.is_ok() {
            log_failure(self.mend_log(0).await);
        }
    }

    /// The same before a recovery, which needs the other files too. Nothing is dialled unless something is known to be amiss.
    pub async fn prepare_to_serve(&self) {
        let is_short = directory::position(&self.data).is_ok_and(|it| it < reached::read(&self.data));
        self.may_have_holes.fetch_or(is_short, Relaxed);
        let is_of_start = self.has_files_of_start.swap(false, Relaxed);
        let is_tampered_with = COPIED.iter().any(|name| files::is_tampered_with(&self.data.join(name)));
        if (is_of_start || is_tampered_with || self.may_have_holes.load(Relaxed)) && self.dial().await.is_ok()
        {
            log_failure(self.mend_files(is_of_start).await);
            self.prepare().await;
        }
    }

    /// The partner has sent every file that it has.
    pub fn note_level(&self) {
        self.has_files_of_start.store(false, Relaxed);
    }

    /// Mends what comes later, whenever both members have the same log.
    pub async fn watch(self: Arc<Self>, kept: Arc<Mutex<Slots<Kept>>>) {
        let log = async {
            loop {
                sleep(REST_BETWEEN).await;
                if self.front.standby.is_level() {
                    log_failure(self.mend_log(REST_FACTOR).await);
                }
            }
        };
        let rest = async {
            loop {
                sleep(REST_BETWEEN).await;
                let kept = kept.clone();
                log_failure(self.on_disk(move |data| directory::refresh(data, &mut lock(&kept))).await);
                if self.front.standby.is_level() {
                    log_failure(self.mend_files(false).await);
                }
                log_failure(self.hand_in_strays().await);
                log_failure(self.take_last_write().await);
            }
        };
        tokio::join!(log, rest);
    }

    async fn dial(&self) -> anyhow::Result<PartnerChannel> {
        Ok(timeout(DIAL_PATIENCE, self.front.partner.dial()).await??)
    }

    async fn ask(&self, plea: &Message) -> anyhow::Result<(PartnerChannel, Message)> {
        let mut channel = self.dial().await?;
        channel.sender.send(plea).await?;
        let answer = timeout(PATCH_PATIENCE, channel.receiver.recv()).await??;
        Ok((channel, answer))
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        on_disk(&self.data, work).await
    }

    async fn mend_log(&self, rest_factor: u32) -> anyhow::Result<()> {
        let rest = move |read| std::thread::sleep(read * rest_factor);
        for hole in self.on_disk(move |data| holes(data, rest)).await? {
            self.fill(hole).await?;
        }
        self.may_have_holes.store(false, Relaxed);
        Ok(())
    }

    /// Takes the partner's copy of each file that has been tampered with, and, `is_of_start`, of each that is missing or damaged.
    async fn mend_files(&self, is_of_start: bool) -> anyhow::Result<()> {
        let find = move |data: &Path| {
            let (state, mut bad) = (State::read(&data.join(STATE_FILE))?, Vec::new());
            for (name, path) in COPIED.map(|name| (name, data.join(name))) {
                let version = files::version(&path)?;
                // A short window needs no checkpoint, and is better off without another disk's.
                let is_lacking = || match name {
                    checkpoint::FILE if recovery::lacks_checkpoint(data, &state) => Ok(true),
                    checkpoint::FILE if version.is_none() => Ok(false),
                    _ => is_sound(data, name).map(|is_sound| !is_sound),
                };
                if files::is_tampered_with(&path) || (is_of_start && is_lacking()?) {
                    bad.push((name, version));
                }
            }
            Ok((state.log, bad))
        };
        let (log, bad) = self.on_disk(find).await?;
        for (name, version) in bad {
            let (mut channel, mut answer) = self.ask(&Message::Lack(log, name.into())).await?;
            if !matches!(answer, Message::Piece(_)) {
                // With no better copy to be had, one that shows no damage must reach the partner.
                let trust =
                    move |data: &Path| Ok(is_sound(data, name)?.then(|| files::trust(&data.join(name))));
                self.on_disk(trust).await?;
            }
            let mut draft = None;
            while let Message::Piece(piece) = answer {
                let is_over = piece.is_empty();
                let write = move |data: &Path| {
                    let file = draft.map_or_else(|| watched(|| File::create(data.join(DRAFT))), Ok)?;
                    Piecewise(&file).write_all(&piece)?;
                    watched(|| file.sync_data()).map(|()| file)
                };
                draft = Some(self.on_disk(write).await?);
                if is_over {
                    self.on_disk(move |data| files::restore(&data.join(name), version, &data.join(DRAFT)))
                        .await?;
                    tracing::warn!(
                        file = name,
                        "a file was damaged or gone, and has been taken from the partner"
                    );
                    break;
                }
                answer = timeout(PATCH_PATIENCE, channel.receiver.recv()).await??;
            }
        }
        Ok(())
    }

    /// See [`Word::may_take_last_write_of`](safezone_protocol::pair::Word::may_take_last_write_of).
    async fn take_last_write(&self) -> anyhow::Result<()> {
        let words = self.front.standby.words().filter(|(own, partner)| own.may_take_last_write_of(*partner));
        let Some((own, partner)) = words else { return Ok(()) };
        let log = self.on_disk(|data| State::read(&data.join(STATE_FILE))).await?.log;
        let (_, answer) = self.ask(&Message::Hole(log, own.position + 1..=partner.position)).await?;
        let Message::Patch(Some(patch)) = answer else { return Ok(()) };
        // A log that lacks more is an old one, and so is the state beside it.
        if patch.last == partner.position
            && patch.frames.iter().filter(|(offset, _)| *offset > 0).count() == 1
        {
            let position = self
                .on_disk(move |data| apply(data, &patch).and_then(|()| directory::position(data)))
                .await?;
            lock(&self.front.standby.progress).position = position;
            tracing::info!(position, "took the last write, which had reached only the partner's disk");
        }
        Ok(())
    }

    /// Has whichever member is active count the batches that this one has kept for it, and end its loss if those are all.
    async fn hand_in_strays(&self) -> anyhow::Result<()> {
        let made_good = self.on_disk(|data| Ok(whole::read(data))).await?;
        for path in self.on_disk(strays::owed).await? {
            let (route, owed) = (self.front.route.borrow().clone(), path.clone());
            let file =
                Bytes::from(self.on_disk(move |_| files::read_if_present(&owed)).await?.unwrap_or_default());
            match route {
                Route::Own(own) => timeout(PATCH_PATIENCE, strays::count_again(&own.shared, &file)).await??,
                // Until then, this member's log may still have them at their old positions.
                Route::Partner(_) if self.front.standby.is_level() => {
                    ensure!(matches!(self.ask(&Message::Strays(file)).await?, (_, Message::Counted)));
                }
                Route::Partner(_) | Route::Hold(_) => return Ok(()),
            }
            self.on_disk(move |_| files::remove_if_present(&path).and_then(|()| files::sync_parent(&path)))
                .await?;
            tracing::warn!("batches that the active member had lost count again");
        }
        let (Some(through), route) = (made_good, self.front.route.borrow().clone()) else { return Ok(()) };
        match route {
            Route::Own(own) => timeout(PATCH_PATIENCE, whole::make_good(&own.shared, through)).await?,
            Route::Partner(_) if self.front.standby.is_level() => {
                ensure!(matches!(self.ask(&Message::MadeGood(through)).await?, (_, Message::Counted)));
            }
            Route::Partner(_) | Route::Hold(_) => return Ok(()),
        }
        self.on_disk(|data| whole::save(data, None)).await
    }

    async fn fill(&self, mut hole: Hole) -> anyhow::Result<()> {
        let log = self.on_disk(|data| State::read(&data.join(STATE_FILE))).await?.log;
        while !hole.is_empty() {
            let (_, Message::Patch(Some(patch))) = self.ask(&Message::Hole(log, hole.clone())).await? else {
                tracing::error!(?hole, "batches are damaged or gone, and the partner has no copy of them");
                return Ok(());
            };
            let (first, last) = (*hole.start(), patch.last);
            self.on_disk(move |data| apply(data, &patch)).await?;
            // What has been read ahead may have the hole.
            lock(&self.front.standby.progress).cuts += 1;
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

fn log_failure(outcome: anyhow::Result<()>) {
    if let Err(error) = outcome {
        tracing::warn!(error = format!("{error:#}"), "cannot mend this member's directory, or its partner's");
    }
}

/// No thread that carries beats may wait for the disk.
async fn on_disk<T: Send + 'static>(
    data: &Path,
    work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let data = data.to_owned();
    Ok(spawn_blocking(move || work(&data)).await??)
}

/// Gives the partner's [`Mender`] what it asks for.
pub async fn answer(channel: &mut PartnerChannel, plea: Message, front: Arc<Front>) -> anyhow::Result<()> {
    let is_owed_its_end =
        front.standby.words().is_some_and(|(own, partner)| partner.may_take_last_write_of(own));
    let (data, is_level) = (&front.site.args.data, front.standby.is_level() || is_owed_its_end);
    let last = match plea {
        Message::Hole(log, hole) => {
            Message::Patch(on_disk(data, move |data| patch(data, log, &hole, is_level)).await.unwrap_or(None))
        }
        Message::Lack(log, name) => {
            let open = move |data: &Path| {
                let is_good = COPIED.contains(&name.as_str())
                    && State::read(&data.join(STATE_FILE))?.log == log
                    && !files::is_tampered_with(&data.join(&name))
                    && is_sound(data, &name)?;
                is_good.then(|| watched(|| File::open(data.join(name)).map(Arc::new))).transpose()
            };
            let Some(file) = on_disk(data, open).await? else {
                return Ok(channel.sender.send(&Message::Patch(None)).await?);
            };
            loop {
                let (file, mut piece) = (file.clone(), Vec::new());
                let read = move |_: &Path| {
                    Piecewise(file).take(8 * PIECE_BYTES).read_to_end(&mut piece).map(|_| piece)
                };
                match on_disk(data, read).await? {
                    piece if piece.is_empty() => break Message::Piece(Bytes::new()),
                    piece => channel.sender.send(&Message::Piece(piece.into())).await?,
                }
            }
        }
        Message::Strays(file) => {
            let Route::Own(own) = front.route.borrow().clone() else { bail!("this member is not active") };
            strays::count_again(&own.shared, &file).await.map(|()| Message::Counted)?
        }
        Message::MadeGood(through) => {
            let Route::Own(own) = front.route.borrow().clone() else { bail!("this member is not active") };
            timeout(PATCH_PATIENCE, whole::make_good(&own.shared, through))
                .await
                .map(|()| Message::Counted)?
        }
        _ => bail!("that begins no connection"),
    };
    Ok(channel.sender.send(&last).await?)
}

/// Reads the whole log, and gives the holes whose loss has not been made known. After each segment it calls `rest` with the
/// time that the read took.
pub fn holes(data: &Path, rest: impl Fn(Duration)) -> io::Result<Vec<Hole>> {
    let (before, reached) = (State::read(&data.join(STATE_FILE))?, reached::read(data));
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
    holes.push(last + 1..=before.position.max(reached));
    let after = State::read(&data.join(STATE_FILE))?;
    // Batches that a guess of the time has stamped may be on their way to other segments.
    if [&before, &after].iter().any(|state| state.before_guess.is_some() || state.is_restamping) {
        return Ok(Vec::new());
    }
    let first_kept = after.removed.unwrap_or_default().position + 1;
    let kept = holes.into_iter().map(|hole| first_kept.max(*hole.start())..=*hole.end());
    Ok(kept.filter(|hole| !hole.is_empty() && !after.has_recorded(hole)).collect())
}

/// What is intact of a hole in a copy of this log, in the segment where that begins. While the pair `is_level`, or is
/// one write from that, no position has been given to two batches.
pub fn patch(data: &Path, log: LogId, hole: &Hole, is_level: bool) -> io::Result<Option<Patch>> {
    let (segments, mut bytes) = (Segment::list(&data.join(LOG_DIR))?, Vec::new());
    let is_same_log = State::read(&data.join(STATE_FILE))?.log == log;
    let index = segments.iter().rposition(|it| is_same_log && it.first.position <= *hole.start());
    let Some(index) = index else { return Ok(None) };
    segments[index].read(&mut bytes)?;
    let (mut frames, mut last) = (Vec::new(), None);
    for (offset, frame, payload) in frame::intact(&bytes) {
        // The log's last group may never have been acknowledged, and the partner may have given its positions to other batches.
        let is_last = offset + frame.len() as u64 == bytes.len() as u64 && index + 1 == segments.len();
        let group =
            BatchGroup::parse(payload).filter(|group| hole.contains(&group.first) && (is_level || !is_last));
        if offset == 0 || group.is_some() {
            frames.push((offset, Bytes::copy_from_slice(frame)));
        }
        last = last.max(group.map(|group| group.span().last));
    }
    Ok(last.map(|last| Patch { first: segments[index].first, last, frames }))
}

/// Durably writes a patch, unless the segment of that name is another.
pub fn apply(data: &Path, Patch { first, frames, .. }: &Patch) -> io::Result<()> {
    let (segment, mut own) = (Segment::new(&data.join(LOG_DIR), *first), Vec::new());
    if let Some((0, header)) = frames.first()
        && files::version(&segment.path)?.is_some()
    {
        Segment { bytes: header.len() as u64, ..segment.clone() }.read(&mut own)?;
        if frame::take(&mut &own[..]).is_some() && own != *header {
            let path = segment.path.display();
            return Err(io::Error::other(format!("the partner's {path} is no copy of this member's")));
        }
    }
    segment.overwrite(frames)
}

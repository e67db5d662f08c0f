//! The standby's end of the copying. Whenever it stops, its directory is one that a crash of the active member could have left.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use anyhow::{bail, ensure};
use safezone_protocol::{LogId, Now, Tick};

use super::message::{End, FileStep, Held, Message, Receipt, Round};
use super::{directory, files, links};
use crate::lock;
use crate::log::format::Contents;
use crate::log::{Place, Segment};
use crate::sequencer::Horizon;
use crate::state::{State, StateFile};
use crate::writer::{LOG_DIR, STATE_FILE};

const SET_ASIDE_DIR: &str = "log.set-aside";

/// How far a follower has come.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    pub position: u64,
    pub promised: Option<Tick>,
    /// The log, and its last sealed tick.
    pub sealed: Option<(LogId, Tick)>,
    /// The state that it last saved.
    pub state: Arc<State>,
    /// How often its log has been cut or mended.
    pub cuts: u64,
}

/// Writes the log and the state.
pub struct Follower {
    data: PathBuf,
    state: StateFile,
    /// The segment that was last written, and whether all of that is durable.
    open: Option<(Place, File, bool)>,
    /// Whether it has had a round. Later cuts are the active member's own doing.
    has_begun: bool,
    horizon: Horizon,
    progress: Arc<Mutex<Progress>>,
}

impl Follower {
    /// Trims what a crash tore, makes the rest durable, and lists that.
    pub fn open(data: &Path, progress: Arc<Mutex<Progress>>) -> io::Result<(Self, Vec<Held>)> {
        let (mut segments, mut buffer) = (Segment::list(&data.join(LOG_DIR))?, Vec::new());
        while let Some(last) = segments.last_mut() {
            last.read(&mut buffer)?;
            let contents = Contents::parse(&buffer);
            last.bytes = if contents.groups.is_empty() { 0 } else { contents.intact_bytes as u64 };
            if last.bytes > 0 {
                last.rewrite_end(&buffer[contents.last_group_at..contents.intact_bytes])?;
            }
            last.trim()?;
            last.sync_directory()?;
            if segments.pop_if(|last| last.bytes == 0).is_none() {
                break;
            }
        }
        let held = |it: &Segment| Ok(Held { first: it.first, bytes: it.bytes, head: directory::head(it)? });
        let holdings = segments.iter().map(held).collect::<io::Result<_>>()?;
        let (state, horizon) = (StateFile::open(&data.join(STATE_FILE))?, Horizon::default());
        Ok((Self { data: data.into(), state, open: None, has_begun: false, horizon, progress }, holdings))
    }

    /// Carries out all of a round but its files, and gives [`Receipt::lost_through`].
    pub fn take(
        &mut self,
        Round { cuts, appends, end, .. }: &Round,
        steady_ms: u64,
    ) -> anyhow::Result<Option<Tick>> {
        let lost_through = if self.has_begun { None } else { self.set_aside(cuts)? };
        self.has_begun = true;
        for &(first, bytes) in cuts {
            lock(&self.progress).cuts += 1;
            self.sync()?;
            self.open = None;
            Segment { bytes, ..self.segment(first) }.trim()?;
        }
        for (first, from, bytes) in appends {
            self.append(*first, *from, bytes)?;
        }
        self.sync()?;
        end.iter().try_for_each(|end| self.end(end, steady_ms))?;
        Ok(lost_through)
    }

    fn segment(&self, first: Place) -> Segment {
        Segment::new(&self.data.join(LOG_DIR), first)
    }

    /// A group is written only once the one before has been acknowledged. So if more than one is cut away, input was lost.
    /// An old disk can cause that, and so can an operator who accepts a loss.
    fn set_aside(&self, cuts: &[(Place, u64)]) -> io::Result<Option<Tick>> {
        let (mut ticks, mut copies) = (Vec::new(), Vec::new());
        for &(first, kept) in cuts {
            let path = self.segment(first).path;
            let bytes = std::fs::read(&path)?;
            let kept =
                Contents::parse(&bytes[..bytes.len().min(usize::try_from(kept).unwrap_or(usize::MAX))]);
            ticks.extend(
                Contents::parse(&bytes).groups.iter().skip(kept.groups.len()).map(|group| group.tick),
            );
            copies.push((path, first));
        }
        if ticks.len() <= 1 {
            return Ok(None);
        }
        let aside = self.data.join(SET_ASIDE_DIR);
        tracing::error!(copy = %aside.display(), "giving up acknowledged batches that the active member lacks");
        crate::files::create_dir(&aside)?;
        for (path, first) in copies {
            crate::files::replace(&Segment::new(&aside, first).path, &std::fs::read(path)?)?;
        }
        Ok(ticks.into_iter().max())
    }

    fn append(&mut self, first: Place, from: u64, bytes: &[u8]) -> anyhow::Result<()> {
        if self.open.as_ref().is_none_or(|(open, ..)| *open != first) {
            // A segment is begun only when the one before is whole, so a crash tears the very last alone.
            self.sync()?;
            let segment = self.segment(first);
            let file = File::options().write(true).create(true).truncate(false).open(&segment.path)?;
            ensure!(file.metadata()?.len() == from, "{} has changed behind its back", segment.path.display());
            segment.sync_directory()?;
            self.open = Some((first, file, true));
        }
        let (_, file, is_durable) = self.open.as_mut().expect("it has just been opened");
        *is_durable = false;
        Ok(file.write_all_at(bytes, from)?)
    }

    fn sync(&mut self) -> io::Result<()> {
        if let Some((_, file, is_durable @ false)) = &mut self.open {
            file.sync_data()?;
            *is_durable = true;
        }
        Ok(())
    }

    /// The state is the active member's, but for the horizon. That bounds this member's promises, by its own steady clock.
    fn end(&mut self, end: &End, steady_ms: u64) -> anyhow::Result<()> {
        let now = Now { unix_ms: end.unix_ms, steady_ms };
        let (renewal, removed) = (self.horizon.renewal(now), self.state.get().removed);
        if end.state.is_some() || renewal.is_some() {
            let sent = end.state.as_deref().map(serde_json::from_slice::<State>).transpose()?;
            let horizon = renewal.unwrap_or(self.horizon);
            self.state.save(|state| {
                let (boot, slew) = (safezone_net::boot_id(), safezone_net::Slew::so_far());
                *state = State { boot, slew, horizon, ..sent.unwrap_or_else(|| state.clone()) };
                state.open = state.open.max(now.tick() + 1);
            })?;
            self.horizon = horizon;
            lock(&self.progress).state = Arc::new(self.state.get().clone());
        }
        if let Some(last) = self.state.get().removed.filter(|last| Some(*last) != removed) {
            self.open.take_if(|(first, ..)| first.position <= last.position);
            let segments = Segment::list(&self.data.join(LOG_DIR))?;
            segments.iter().filter(|it| it.first.position <= last.position).try_for_each(Segment::remove)?;
        }
        let progress = &mut *lock(&self.progress);
        (progress.position, progress.promised) = (end.position, Some(now.tick()));
        progress.sealed = Some((self.state.get().log, end.sealed));
        Ok(())
    }
}

/// Follows until the link ends.
pub fn run(
    data: &Path,
    progress: Arc<Mutex<Progress>>,
    (outbox, inbox): (links::Outbox, mpsc::Receiver<Message>),
) -> anyhow::Result<()> {
    let (mut follower, holdings) = Follower::open(data, progress)?;
    outbox.send(Message::Holdings(holdings))?;
    let ((steps, due), done) = (mpsc::channel::<FileStep>(), &AtomicU64::new(0));
    thread::scope(|scope| {
        let copying = thread::Builder::new().name("copy".into()).spawn_scoped(scope, move || {
            let mut receiver = files::Receiver::new(data);
            due.into_iter().try_for_each(|step| receiver.take(step).map(|()| _ = done.fetch_add(1, SeqCst)))
        })?;
        for message in inbox.into_iter().take_while(|_| !copying.is_finished()) {
            let Message::Round(round) = message else { bail!("the partner has sent no round") };
            let lost_through = follower.take(&round, safezone_net::machine_now().steady_ms)?;
            round.files.into_iter().for_each(|step| _ = steps.send(step));
            outbox.send(Message::Receipt(Receipt { file_steps: done.load(SeqCst), lost_through }))?;
        }
        drop(steps);
        Ok(copying.join().expect("copying a file does not panic")?)
    })
}

//! The standby's end of the copying. Whenever it stops, its directory is one that a crash of the active member could have left.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{bail, ensure};
use safezone_protocol::{LogId, Now, Tick};

use super::message::{End, FileStep, Held, Message, News, Receipt, Round};
use super::{directory, files, links, strays, whole};
use crate::files::{is_full, is_in_place};
use crate::log::format::{BatchGroup, Contents};
use crate::log::{Place, Segment, frame, reached};
use crate::sequencer::Horizon;
use crate::state::{State, StateFile};
use crate::watchdog::{self, watched};
use crate::writer::{LOG_DIR, STATE_FILE, give_up_audit_records, save_rules};
use crate::{checkpoint, lock};

/// How long a member whose disk has failed it waits before it tries to catch up again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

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
    /// Whether the last link ended for want of room.
    pub was_full: bool,
    /// Whether this process began on a copy of its directory, whose log may end too early.
    pub may_be_old: bool,
}

/// Writes the log and the state.
pub struct Follower {
    data: PathBuf,
    state: StateFile,
    open: Option<Open>,
    /// Whether the state is one that has come by this link.
    has_state: bool,
    /// The last batch that it has given up to make room, although the active member may still keep it for audits.
    given_up: Option<Place>,
    /// The segments that it had before this link and that no round has changed, and the last position that it had confirmed.
    earlier: (Vec<Segment>, u64),
    horizon: Horizon,
    progress: Arc<Mutex<Progress>>,
}

/// The segment that was last written.
struct Open {
    segment: Segment,
    file: File,
    is_durable: bool,
}

impl Open {
    fn of(segment: Segment) -> io::Result<Self> {
        let file = watched(|| File::options().write(true).create(true).truncate(false).open(&segment.path))?;
        segment.sync_directory()?;
        Ok(Self { segment, file, is_durable: true })
    }

    /// The next link sends again whatever the log then lacks.
    fn check(&self) -> io::Result<()> {
        let Segment { path, bytes, .. } = &self.segment;
        let changed =
            || io::Error::other(format!("something else has deleted or changed {}", path.display()));
        is_in_place(&self.file, path, *bytes).then_some(()).ok_or_else(changed)
    }
}

impl Follower {
    /// Trims what a crash tore, makes the rest durable, and lists that.
    pub fn open(data: &Path, progress: Arc<Mutex<Progress>>) -> io::Result<(Self, Vec<Held>)> {
        crate::files::create_dir(&data.join(LOG_DIR))?;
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
        let earlier = (segments.clone(), reached::read(data));
        let holdings = segments.iter().map(held).collect::<io::Result<_>>()?;
        let (state, open) =
            (StateFile::open(&data.join(STATE_FILE))?, segments.pop().map(Open::of).transpose()?);
        let (data, horizon) = (data.into(), Horizon::default());
        Ok((
            Self { data, state, open, has_state: false, given_up: None, earlier, horizon, progress },
            holdings,
        ))
    }

    /// Carries out all of a round but its files, and gives [`Receipt::lost_through`].
    pub fn take(
        &mut self,
        Round { cuts, appends, end, .. }: &Round,
        steady_ms: u64,
    ) -> io::Result<Option<Tick>> {
        let changed = Vec::from_iter(cuts.iter().map(|it| it.0).chain(appends.iter().map(|it| it.0)));
        self.earlier.0.retain(|segment| !changed.contains(&segment.first));
        if !cuts.is_empty() {
            self.with_room(|it| it.cut(cuts))?;
        }
        for (first, from, bytes) in appends {
            self.with_room(|it| it.append(*first, *from, bytes))?;
        }
        self.sync()?;
        end.as_ref().map_or(Ok(None), |end| self.with_room(|it| it.end(end, steady_ms)))
    }

    /// On a full disk, the records that only an audit could need give way.
    fn with_room<T>(&mut self, write: impl Fn(&mut Self) -> io::Result<T>) -> io::Result<T> {
        match write(self) {
            Err(error) if is_full(&error) => self.make_room().and_then(|()| write(self)),
            outcome => outcome,
        }
    }

    fn make_room(&mut self) -> io::Result<()> {
        let promised = lock(&self.progress).promised.filter(|_| self.has_state);
        let last = give_up_audit_records(&self.data, &mut self.state, promised)?;
        self.given_up = last.or(self.given_up);
        last.inspect(|_| Arc::make_mut(&mut lock(&self.progress).state).removed = last);
        self.open.take_if(|open| last.is_some_and(|last| open.segment.first.position <= last.position));
        Ok(())
    }

    fn has_given_up(&self, first: Place) -> bool {
        self.given_up.is_some_and(|last| first.position <= last.position)
    }

    fn segment(&self, first: Place, bytes: u64) -> Segment {
        Segment { bytes, ..Segment::new(&self.data.join(LOG_DIR), first) }
    }

    /// No batch leaves the log before a copy of it is durable beside the log.
    fn cut(&mut self, cuts: &[(Place, u64)]) -> io::Result<()> {
        self.sync()?;
        let kept = cuts.iter().filter(|(first, _)| !self.has_given_up(*first));
        let kept = Vec::from_iter(kept.map(|(first, bytes)| self.segment(*first, *bytes)));
        let mut groups = 0;
        for segment in &kept {
            groups += strays::save_cut(&self.data, segment)?;
        }
        // Its checkpoint may count them. None counts a last group that was never acknowledged, or one stamped by a guess.
        if groups > 1 && self.state.get().before_guess.is_none() {
            files::set_aside(&self.data, &[checkpoint::FILE])?;
        }
        assert!(groups == 0 || strays::are_saved(&self.data), "no batch leaves the log without a copy");
        reached::forget(&self.data)?;
        lock(&self.progress).cuts += 1;
        self.open = None;
        kept.iter().try_for_each(Segment::trim)
    }

    /// The active member cuts only segments that it still has. Older ones may have batches that it never had, too.
    fn cut_old_strays(&mut self, sent: &State) -> io::Result<()> {
        let (own, (segments, confirmed)) = (self.state.get(), &self.earlier);
        let parted = sent.parted.filter(|_| sent.parted != own.parted && sent.is_akin_to(&own.log_ids()));
        let (mut cuts, mut bytes) = (Vec::new(), Vec::new());
        let Some((_, shared)) = parted.filter(|(_, shared)| shared < confirmed) else { return Ok(()) };
        let is_old =
            |it: &&Segment| it.first.position <= sent.removed.unwrap_or_default().position.min(*confirmed);
        for segment in segments.iter().rev().filter(is_old).filter(|it| !self.has_given_up(it.first)) {
            segment.read(&mut bytes)?;
            let groups =
                frame::intact(&bytes).filter_map(|(at, _, it)| Some((at, BatchGroup::parse(it)?.first)));
            cuts.extend(
                groups.filter(|(_, first)| *first > shared).map(|(at, _)| (segment.first, at)).take(1),
            );
        }
        if !cuts.is_empty() {
            self.cut(&cuts)?;
        }
        self.earlier.0.clear();
        Ok(())
    }

    fn append(&mut self, first: Place, from: u64, bytes: &[u8]) -> io::Result<()> {
        if self.has_given_up(first) {
            return Ok(());
        }
        if self.open.as_ref().is_none_or(|open| open.segment.first != first) {
            // A segment is begun only when the one before is whole, so a crash tears the very last alone.
            self.sync()?;
            self.open = Some(Open::of(self.segment(first, from))?);
        }
        let open = self.open.as_mut().expect("it has just been opened");
        if open.segment.bytes != from {
            return Err(io::Error::other("the partner has sent bytes that do not follow this member's"));
        }
        open.check()?;
        open.is_durable = false;
        // A full disk may take a part of them.
        watched(|| open.file.write_all_at(bytes, from).inspect_err(|_| _ = open.file.set_len(from)))?;
        open.segment.bytes += bytes.len() as u64;
        Ok(())
    }

    /// A receipt says that the log is durable under its name, so every round checks that, also one that has written nothing.
    fn sync(&mut self) -> io::Result<()> {
        let Some(open) = &mut self.open else { return Ok(()) };
        if !open.is_durable {
            watched(|| open.file.sync_data())?;
            open.is_durable = true;
        }
        open.check()
    }

    /// The state is the active member's, but for the horizon. That bounds this member's promises, by its own steady clock.
    fn end(&mut self, end: &End, steady_ms: u64) -> io::Result<Option<Tick>> {
        let now = Now { unix_ms: end.unix_ms, steady_ms };
        let news = end.state.as_deref().map(News::parse).transpose()?;
        let (sent, rules) = news.map(|it| (it.state, it.rules_source)).unzip();
        sent.as_ref().filter(|_| !self.has_state).map_or(Ok(()), |sent| self.cut_old_strays(sent))?;
        let (own, has_state) = (self.state.get(), self.has_state);
        let first = sent.as_ref().filter(|sent| !has_state && sent.is_akin_to(&own.log_ids()));
        let filled = first.map(|sent| whole::holes_filled(&self.data, sent)).transpose()?.flatten();
        let lack = strays::compare(&self.data, sent.as_ref().unwrap_or(own), own.before_guess.is_some())?;
        let confirmed = Some(self.earlier.1).filter(|it| *it > 0 && !lock(&self.progress).may_be_old);
        let made_good = match &lack {
            Some(lack) => first.zip(confirmed).and_then(|(sent, last)| whole::end_filled(sent, lack, last)),
            None => filled,
        };
        if let Some(sent) = &sent {
            if !has_state && !sent.is_akin_to(&own.log_ids()) {
                files::set_aside(&self.data, &files::COPIED)?;
            } else if !has_state && sent.log != own.log && sent.removed != own.removed {
                // The two logs may have parted at batches that are gone by now.
                files::set_aside(&self.data, &[checkpoint::FILE])?;
            }
            if (!has_state || sent.uncounted != own.uncounted) && !sent.uncounted.is_empty() {
                strays::take_uncounted(&self.data, &sent.uncounted)?;
                lock(&self.progress).cuts += 1;
            }
        }
        if made_good.or(lack.as_ref().map(|it| it.through)).is_some() {
            whole::save(&self.data, made_good)?;
        }
        rules.flatten().map_or(Ok(()), |source| save_rules(&self.data, &source))?;
        // A new state says for itself how far the active member has come, whose time may have been put back.
        let renewal = if sent.is_some() { Horizon::default() } else { self.horizon }.renewal(now);
        let removed = own.removed.filter(|_| has_state);
        if let Some(horizon) = renewal {
            self.state.save(|state| {
                let (boot, slew) = (safezone_net::boot_id(), safezone_net::Slew::so_far());
                *state = State { boot, slew, horizon, ..sent.unwrap_or_else(|| state.clone()) };
                state.open = state.open.max(now.tick() + 1);
                state.removed = state.removed.into_iter().chain(self.given_up).max_by_key(|it| it.position);
            })?;
            (self.horizon, self.has_state) = (horizon, true);
            lock(&self.progress).state = Arc::new(self.state.get().clone());
        }
        if let Some(last) = self.state.get().removed.filter(|last| Some(*last) != removed) {
            self.open.take_if(|open| open.segment.first.position <= last.position);
            let segments = Segment::list(&self.data.join(LOG_DIR))?;
            segments.iter().filter(|it| it.first.position <= last.position).try_for_each(Segment::remove)?;
        }
        if !has_state || end.position != lock(&self.progress).position {
            reached::note(&self.data, end.position);
        }
        let progress = &mut *lock(&self.progress);
        (progress.position, progress.promised) = (end.position, Some(now.tick()));
        progress.sealed = Some((self.state.get().log, end.sealed));
        Ok(lack.map(|it| it.through))
    }
}

/// Follows until the link ends.
pub fn run(
    data: &Path,
    progress: &Arc<Mutex<Progress>>,
    (outbox, inbox): (links::Outbox, mpsc::Receiver<Message>),
) -> anyhow::Result<()> {
    let was_full = std::mem::take(&mut lock(progress).was_full);
    // Nothing comes before the holdings have been sent, so only the end of the link cuts this short.
    ensure!(!was_full || matches!(inbox.recv_timeout(RETRY_PAUSE), Err(mpsc::RecvTimeoutError::Timeout)));
    let outcome = follow(data, progress, was_full, (outbox, inbox));
    lock(progress).was_full = outcome.as_ref().is_err_and(|error| error.downcast_ref().is_some_and(is_full));
    outcome
}

fn follow(
    data: &Path,
    progress: &Arc<Mutex<Progress>>,
    mut needs_room: bool,
    (outbox, inbox): (links::Outbox, mpsc::Receiver<Message>),
) -> anyhow::Result<()> {
    let (mut follower, holdings) = Follower::open(data, progress.clone())?;
    outbox.send(Message::Holdings(holdings))?;
    let ((steps, due), done) = (mpsc::channel::<FileStep>(), &AtomicU64::new(0));
    thread::scope(|scope| {
        let copying = thread::Builder::new().name("copy".into()).spawn_scoped(scope, move || {
            let mut receiver = files::Receiver::new(data);
            due.into_iter().try_for_each(|step| receiver.take(step).map(|()| _ = done.fetch_add(1, SeqCst)))
        })?;
        for message in inbox.into_iter().take_while(|_| !copying.is_finished()) {
            let Message::Round(round) = message else { bail!("the partner has sent no round") };
            ensure!(!watchdog::has_hung(), "this member's disk hangs");
            let lost_through = follower.take(&round, safezone_net::machine_now().steady_ms)?;
            // The files come after the log, and it may have been they that found no room.
            if round.end.is_some() && std::mem::take(&mut needs_room) {
                follower.make_room()?;
            }
            round.files.into_iter().for_each(|step| _ = steps.send(step));
            outbox.send(Message::Receipt(Receipt { file_steps: done.load(SeqCst), lost_through }))?;
        }
        drop(steps);
        Ok(copying.join().expect("copying a file does not panic")?)
    })
}

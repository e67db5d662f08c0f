//! The active member's end of the copying. Each round sends what the follower lacks, so catching up and keeping up are one.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use safezone_protocol::Tick;
use safezone_protocol::pair::SILENCE_MS;
use safezone_rules::RuleSet;

use super::message::{End, Held, Message, News, Receipt, Round};
use super::{directory, files, links};
use crate::log::{Catalog, Place, Segment, frame};
use crate::mirror::{Mirror, Shown};
use crate::shared::Shared;
use crate::state::State;
use crate::writer::LOG_DIR;
use crate::{lock, watchdog};

/// The most of the log that one round carries. No beat waits long behind that.
const ROUND_BYTES: u64 = 1 << 20;

/// An idle feed asks for a promise this often. Each covers the tick that is running, so none holds up a seal.
const PROMISE_EVERY: Duration = Duration::from_millis(30);

const LOOK_AT_FILES_EVERY: Duration = Duration::from_millis(100);

/// How long a receipt may take while batches wait for it, and while none do.
const PATIENCE: Duration = Duration::from_millis(SILENCE_MS);
const PATIENCE_WHILE_COPYING: Duration = Duration::from_secs(30);

/// What the follower has, and what to send it next.
pub struct Copier {
    data: PathBuf,
    held: HashMap<Place, Held>,
    files: files::Sender,
    looked: Instant,
    /// The last state that it was sent, and the layout of the last complete round.
    sent: Option<(Arc<State>, u64)>,
    /// The removal that it has been told of. It may have only an older checkpoint, which needs the segments since.
    removed: Option<Place>,
    /// The last rules that it was sent with a state.
    rules: Option<Arc<RuleSet>>,
}

impl Copier {
    pub fn new(data: &Path, holdings: Vec<Held>) -> Self {
        let held = holdings.into_iter().map(|held| (held.first, held)).collect();
        let (data, files, looked) = (data.into(), files::Sender::default(), Instant::now());
        Self { data, held, files, looked, sent: None, removed: None, rules: None }
    }

    /// The next round toward `shown`, and whether the follower then has every file too. While it `is_level`, it has been sent
    /// each group before the next was written. `catalog` says what the log should hold.
    pub fn round(
        &mut self,
        shown: &Shown,
        is_level: bool,
        catalog: &Mutex<Catalog>,
    ) -> io::Result<(Round, bool)> {
        let is_same_layout = self.sent.as_ref().is_some_and(|(_, layout)| *layout == shown.layout);
        if !is_same_layout
            || self.removed != shown.state.removed
            || self.looked.elapsed() >= LOOK_AT_FILES_EVERY
        {
            self.files.look(&self.data)?;
            self.looked = Instant::now();
        }
        let (dir, mut round) = (self.data.join(LOG_DIR), Round::default());
        let segments = if is_level && is_same_layout {
            let is_kept =
                |(first, _): &(Place, u64)| first.position > shown.state.removed.unwrap_or_default().position;
            Vec::from_iter(
                shown
                    .tail
                    .filter(is_kept)
                    .map(|(first, bytes)| Segment { bytes, ..Segment::new(&dir, first) }),
            )
        } else {
            let (mut segments, catalog) = (Segment::list(&dir)?, lock(catalog).clone());
            segments.retain(|it| it.first.position > catalog.removed.unwrap_or_default().position);
            round.cuts = self.cuts(&segments, &catalog, !is_same_layout)?;
            segments
        };
        let is_complete = self.append(&mut round, &segments)?;
        let is_settled = is_complete && self.files.is_settled();
        if is_complete {
            // A checkpoint may reach the follower only after the batches that it counts.
            round.files = self.files.take_steps(&self.data, if is_level { 1 } else { 8 })?;
            round.end = Some(self.end(shown, (is_settled && !shown.lacks_batches) || self.sent.is_none()));
        }
        Ok((round, is_settled))
    }

    pub fn note_receipt(&mut self, receipt: &Receipt) {
        self.files.note_done(receipt.file_steps);
    }

    /// What the follower has and this log has not, but for what has grown old, and for what damage has taken from it.
    fn cuts(
        &mut self,
        segments: &[Segment],
        catalog: &Catalog,
        compares_heads: bool,
    ) -> io::Result<Vec<(Place, u64)>> {
        let mut own = HashMap::new();
        for segment in segments.iter().chain(&catalog.segments) {
            let known = own.entry(segment.first).or_insert(segment);
            *known = std::cmp::max_by_key(*known, segment, |it| it.bytes);
        }
        let (removed, mut cuts) = (catalog.removed.unwrap_or_default().position, Vec::new());
        for held in self.held.values_mut().filter(|held| held.first.position > removed) {
            let bytes = match own.get(&held.first) {
                Some(segment)
                    if compares_heads && unless_removed(is_another(segment, held))? == Some(true) =>
                {
                    0
                }
                segment => segment.map_or(0, |segment| segment.bytes),
            };
            if bytes < held.bytes {
                held.bytes = bytes;
                cuts.push((held.first, bytes));
            }
        }
        cuts.sort_by_key(|(first, _)| std::cmp::Reverse(first.position));
        Ok(cuts)
    }

    /// False if more is left than one round holds.
    fn append(&mut self, round: &mut Round, segments: &[Segment]) -> io::Result<bool> {
        let mut room = ROUND_BYTES;
        for segment in segments {
            let from = self.held.get(&segment.first).map_or(0, |held| held.bytes);
            let wanted = segment.bytes.saturating_sub(from);
            let mut bytes = vec![0; usize::try_from(wanted.min(room)).expect("a round fits in memory")];
            if !bytes.is_empty() {
                let read = watchdog::watched(|| File::open(&segment.path)?.read_exact_at(&mut bytes, from));
                let Some(()) = unless_removed(read)? else { return Ok(false) };
                let new = Held { first: segment.first, bytes: 0, head: Vec::new() };
                let held = self.held.entry(segment.first).or_insert(new);
                if from == 0 {
                    held.head = bytes[..bytes.len().min(directory::HEAD_BYTES)].into();
                }
                held.bytes += bytes.len() as u64;
                round.appends.push((segment.first, from, bytes.into()));
            }
            let Some(left) = room.checked_sub(wanted) else { return Ok(false) };
            room = left;
        }
        Ok(true)
    }

    fn end(&mut self, shown: &Shown, may_remove: bool) -> End {
        let removed = if may_remove { shown.state.removed } else { self.removed };
        let is_sent = self.sent.as_ref().is_some_and(|(state, _)| Arc::ptr_eq(state, &shown.state));
        let rules =
            shown.rules.clone().filter(|new| self.rules.as_ref().is_none_or(|old| !Arc::ptr_eq(old, new)));
        self.rules.clone_from(&shown.rules);
        let state = (!is_sent || removed != self.removed || rules.is_some()).then(|| {
            self.held.retain(|first, _| removed.is_none_or(|last| first.position > last.position));
            let state = State { removed, ..State::clone(&shown.state) };
            let rules_source = rules.map(|rules| rules.source().to_owned());
            serde_json::to_vec(&News { state, rules_source }).expect("a state is plain data")
        });
        (self.sent, self.removed) = (Some((shown.state.clone(), shown.layout)), removed);
        End { position: shown.position, state: state.map(Into::into), unix_ms: 0, sealed: Tick(0) }
    }
}

/// Whether the follower's segment of that name is no copy of this one. A header that is damaged shows nothing.
fn is_another(segment: &Segment, held: &Held) -> io::Result<bool> {
    let mut bytes = Vec::new();
    Ok(directory::head(segment)? != held.head
        && segment.read(&mut bytes).map(|_| frame::take(&mut &bytes[..]))?.is_some())
}

/// The writer may remove or trim a segment at any time. The next round then finds the log as it is.
fn unless_removed<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Ok(None),
        read => read.map(Some),
    }
}

/// Feeds a follower until the link ends, and calls `on_level` once every batch and seal waits for it.
pub fn run(
    data: &Path,
    (mirror, shared): (&Mirror, &Shared),
    (outbox, inbox): (links::Outbox, mpsc::Receiver<Message>),
    mut on_level: Option<impl FnOnce()>,
) -> anyhow::Result<()> {
    let Message::Holdings(holdings) = inbox.recv_timeout(PATIENCE_WHILE_COPYING)? else {
        bail!("the follower has not said what it holds");
    };
    let mut copier = Copier::new(data, holdings);
    let (mut version, mut pause, mut is_held, mut promised) = (0, Duration::ZERO, false, Tick(0));
    let removed = || mirror.shown_after(0, Duration::ZERO).state.removed;
    let mut stuck = None;
    loop {
        let (shown, is_level) = (mirror.shown_after(version, pause), on_level.is_none());
        let (mut round, is_settled) =
            copier.round(&shown, is_level, &shared.catalog).context("cannot read the log")?;
        // The end of the log cannot be read back. If that lasts, the disk counts as hung, and the partner takes over.
        let is_stuck = is_level && round.end.is_none() && round.appends.is_empty();
        stuck = is_stuck.then(|| stuck.take().unwrap_or_else(watchdog::watch));
        let (is_complete, now) = (round.end.is_some(), lock(&shared.core).now());
        if let Some(end) = &mut round.end {
            end.unix_ms = now.unix_ms;
            end.sealed = Tick(shared.metrics.sealed_tick.get().cast_unsigned());
        }
        let has_news = round.end.as_ref().is_some_and(|end| end.state.is_some());
        outbox.send(Message::Round(round))?;
        let receipt = inbox.recv_timeout(if is_held { PATIENCE } else { PATIENCE_WHILE_COPYING });
        let Message::Receipt(receipt) = receipt.context("the follower has not written its disk in time")?
        else {
            bail!("the follower has sent no receipt");
        };
        copier.note_receipt(&receipt);
        if let Some(tick) = receipt.lost_through.map(|tick| tick.min(now.tick())) {
            tracing::error!(through_tick = %tick, "the partner had acknowledged batches that this log lacks");
            shared.inbox.ask(|requests| requests.strays_through = requests.strays_through.max(Some(tick)));
        }
        let is_whole = is_settled && (is_level || shown.state.removed == removed());
        if is_complete && (is_level || (is_held && is_whole)) {
            mirror.note_copied(shown.version, is_settled, now.tick());
            if std::mem::replace(&mut promised, now.tick()) + 1 < now.tick() || has_news {
                shared.sealable.notify_one();
            }
            on_level.take().into_iter().for_each(|on_level| on_level());
        } else if is_complete && is_held != is_whole {
            // The next round that is whole began after this, so nothing has been acknowledged or sealed behind its back.
            is_held = is_whole;
            mirror.set_held(is_held);
        }
        version = shown.version;
        pause = match (is_complete && !copier.files.has_steps(), is_settled && on_level.is_none()) {
            (false, _) if !is_stuck => Duration::ZERO,
            (false, _) | (true, false) => Duration::from_millis(1),
            (true, true) => PROMISE_EVERY,
        };
    }
}

//! The leader's end: it sends one standby whatever that lacks of each stream.
//!
//! The leader notes how far each copy has come, and sends a snapshot if the stream's transcript no longer reaches back to there.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::Read;

use super::Record;
use super::pace::{Moment, Pace};
use crate::message::ledger::StreamMark;
use crate::message::mirror::{Heading, LedgerId, Mirroring, Word};
use crate::message::{Lane, PeerMessage};
use crate::monitor::ledger::{LedgerProver, Piece};
use crate::outputs::outbox::{Outbox, Output};
use crate::timing::STEP_MS;
use crate::{CoordinatorId, Now, SiteId, Term, Workers};

/// A lane says something at least this often, so that a standby which has restarted can say so.
const QUIET_STEPS: u64 = 100;

/// A session is given up if a message has had no answer for this long.
const LOST_STEPS: u64 = 1_000;

/// The lanes together queue up to this much for a standby that lags. A transcript is short, and snapshots of its streams would take
/// far more bytes than the burst that caused them.
const QUEUED_BYTES: usize = 64 << 20;

/// A stream's snapshots are at least this far apart, so a standby that cannot keep up costs the leader little.
const SNAPSHOT_MS: u64 = 30_000;

/// A stream that is too large for a snapshot costs as much as one of so many bytes.
const OVERSIZED_BYTES: usize = 2 << 20;

/// Snapshots are made side by side, a batch at a time. The next batch waits until later scans have earned its bytes.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotBytes {
    pub earned: usize,
    pub batch: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct Feeder {
    standby: CoordinatorId,
    /// The last session.
    session: (u64, u64),
    /// The leader's steps, of which at most one counts in each [`STEP_MS`], and when the last was.
    step: u64,
    stepped_ms: u64,
    ledgers: Vec<Heading>,
    /// By ledger and site, the standby's copies as they will be after all that has been written.
    copies: Vec<Vec<Progress>>,
    /// The ledgers of which the last scan left no copy behind. The next need only look at the streams that have grown.
    level: BTreeSet<usize>,
    lanes: BTreeMap<Lane, Session>,
    /// The lane that sent last.
    turn: Lane,
    pace: Pace,
    /// The bytes of snapshots that later scans have yet to pay for.
    snapshot_debt: usize,
}

#[derive(Clone, Debug, Default)]
struct Session {
    id: (u64, u64),
    /// Whether the standby has said what it holds.
    is_open: bool,
    unsent: VecDeque<u8>,
    /// `acked <= sent`.
    sent: u64,
    acked: u64,
    /// For each message that has had no answer, the offset of its end and when it was sent.
    unanswered: VecDeque<(u64, Moment)>,
    /// When it is next to say something, although it has nothing to say.
    due: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    mark: StreamMark,
    next_snapshot_ms: u64,
    /// The mark that the stream had when it was last found not to reach back to the copy.
    outrun_at: StreamMark,
}

/// What the standby lacks of one ledger.
#[derive(Default)]
struct Lacks {
    /// The lanes that have no session.
    unopened: Vec<Lane>,
    /// What brings some streams up to date, and the streams that only a snapshot can.
    records: Vec<(SiteId, Vec<u8>)>,
    outdated: Vec<SiteId>,
    /// Whether any copy is behind even with those records.
    is_behind: bool,
}

impl Lacks {
    fn of(
        (heading, prover): (Heading, &LedgerProver),
        copies: &mut [Progress],
        lanes: &BTreeMap<Lane, Session>,
        was_level: bool,
    ) -> Self {
        let mut lacks = Self::default();
        for (site, transcript) in prover.transcripts(was_level) {
            let (lane, Some(copy)) = (Lane::mirroring(site), copies.get_mut(site.index())) else { continue };
            let Some(session) = lanes.get(&lane) else {
                lacks.unopened.push(lane);
                lacks.is_behind = true;
                continue;
            };
            let is_full = session.unsent.len() > QUEUED_BYTES / lanes.len();
            if !session.is_open || copy.mark == transcript.mark() || is_full {
                lacks.is_behind |= !session.is_open || copy.mark != transcript.mark();
                continue;
            }
            let since = |mark| Some(Piece::Entries(mark, transcript.since(mark)?));
            if copy.outrun_at != transcript.mark()
                && let Some(piece) = since(copy.mark).or_else(|| since(StreamMark::default()))
            {
                (copy.mark, copy.outrun_at) = (transcript.mark(), StreamMark::default());
                lacks.records.push((site, record(heading.id, site, &piece)));
            } else {
                (copy.outrun_at, lacks.is_behind) = (transcript.mark(), true);
                lacks.outdated.extend(prover.is_at_rest(site).then_some(site));
            }
        }
        lacks
    }
}

fn record(ledger: LedgerId, site: SiteId, piece: &Piece) -> Vec<u8> {
    let record: Record<'_> = (ledger, site, &postcard::to_allocvec(piece).expect("a Vec takes any piece"));
    postcard::to_allocvec(&record).expect("a Vec takes any record")
}

impl Feeder {
    pub fn new(standby: CoordinatorId, term: Term) -> Self {
        let (step, stepped_ms, ledgers, copies, lanes, turn, pace, snapshot_debt) = Default::default();
        Self {
            standby,
            session: (term.0, 0),
            step,
            stepped_ms,
            ledgers,
            copies,
            level: BTreeSet::new(),
            lanes,
            turn,
            pace,
            snapshot_debt,
        }
    }

    pub fn handle(&mut self, now: Now, Mirroring { lane, session: id, word }: Mirroring) {
        let Some(session) = self.lanes.get_mut(&lane).filter(|session| session.id == id) else { return };
        match word {
            Word::Holds(marks) if !session.is_open => {
                session.is_open = true;
                self.level.clear();
                let marks = BTreeMap::from_iter(marks.into_iter().map(|(id, site, mark)| ((id, site), mark)));
                for (heading, copies) in self.ledgers.iter().zip(&mut self.copies) {
                    let all = (0..).map(SiteId).zip(copies);
                    for (site, copy) in all.filter(|(site, _)| Lane::mirroring(*site) == lane) {
                        let mark = marks.get(&(heading.id, site)).copied().unwrap_or_default();
                        *copy = Progress { mark, ..Progress::default() };
                    }
                }
            }
            Word::Took(bytes) => session.acked = bytes.clamp(session.acked, session.sent),
            _ => {
                self.level.clear();
                return drop(self.lanes.remove(&lane));
            }
        }
        while let Some((_, sent)) = session.unanswered.pop_front_if(|(end, _)| *end <= session.acked) {
            self.pace.note_answer(sent, Moment { step: self.step, ms: now.steady_ms });
        }
    }

    /// Writes what the standby lacks to each lane that has room.
    pub fn scan(
        &mut self,
        now: Now,
        ledgers: &[(Heading, &LedgerProver)],
        sites: usize,
        (workers, SnapshotBytes { earned, batch }): (Workers, SnapshotBytes),
    ) {
        if !ledgers.iter().map(|(heading, _)| heading).eq(&self.ledgers) {
            self.ledgers = ledgers.iter().map(|(heading, _)| *heading).collect();
            (self.copies, self.lanes) = (vec![Vec::new(); ledgers.len()], BTreeMap::new());
            self.level.clear();
        }
        let all = ledgers.iter().zip(&mut self.copies).enumerate().collect();
        let found = workers.map(all, |(nth, (ledger, copies))| {
            copies.resize(sites.max(copies.len()), Progress::default());
            Lacks::of(*ledger, copies, &self.lanes, self.level.contains(&nth))
        });
        self.level = (0..found.len()).filter(|nth| !found[*nth].is_behind).collect();
        self.snapshot_debt = self.snapshot_debt.saturating_sub(earned);
        let lane_bytes = self.pace.window() / self.lanes.len().max(1);
        let (mut snapshots, mut planned, mut all_planned) = (Vec::new(), BTreeMap::new(), 0);
        for (nth, Lacks { unopened, records, outdated, .. }) in found.into_iter().enumerate() {
            for lane in unopened {
                self.lanes.entry(lane).or_insert_with(|| {
                    self.session.1 += 1;
                    Session { id: self.session, ..Session::default() }
                });
            }
            records.into_iter().for_each(|(site, record)| self.write(site, record));
            for site in outdated {
                if self.snapshot_debt > 0 || all_planned >= batch {
                    break;
                }
                let lane = Lane::mirroring(site);
                let planned: &mut usize = planned.entry(lane).or_default();
                if self.lanes[&lane].unsent.len() + *planned < lane_bytes
                    && self.copies[nth][site.index()].next_snapshot_ms <= now.steady_ms
                {
                    let bytes = ledgers[nth].1.snapshot_bytes(site);
                    (*planned, all_planned) = (*planned + bytes, all_planned + bytes);
                    snapshots.push((nth, site));
                }
            }
        }
        let snapshots = workers.map(snapshots, |(nth, site)| {
            let (Heading { id, .. }, prover) = ledgers[nth];
            (nth, site, prover.snapshot(site).map(|(mark, piece)| (mark, record(id, site, &piece))))
        });
        for (nth, site, snapshot) in snapshots {
            let copy = &mut self.copies[nth][site.index()];
            self.snapshot_debt += snapshot.as_ref().map_or(OVERSIZED_BYTES, |(_, record)| record.len());
            let (mark, record) = snapshot.unwrap_or((copy.mark, Vec::new()));
            *copy = Progress { mark, next_snapshot_ms: now.steady_ms + SNAPSHOT_MS, ..Progress::default() };
            self.write(site, record);
        }
    }

    fn write(&mut self, site: SiteId, record: Vec<u8>) {
        self.lanes.entry(Lane::mirroring(site)).and_modify(|session| session.unsent.extend(record));
    }

    /// Call it at each of the leader's steps. The lanes take turns at the window.
    pub fn send(&mut self, now: Now, outbox: &mut Outbox) {
        self.step += u64::from(
            std::mem::replace(&mut self.stepped_ms, now.steady_ms) / STEP_MS < now.steady_ms / STEP_MS,
        );
        let sessions = self.lanes.len();
        self.lanes.retain(|_, session| {
            let patience = if session.is_open { LOST_STEPS } else { QUIET_STEPS };
            session.unanswered.front().is_none_or(|(_, sent)| self.step < sent.step + patience)
        });
        if self.lanes.len() < sessions {
            self.level.clear();
        }
        let flying = self.lanes.values().map(|session| session.sent - session.acked).sum::<u64>();
        let mut room = self.pace.window().saturating_sub(usize::try_from(flying).unwrap_or(usize::MAX));
        let mut say = |lane: Lane, session: &mut Session, word: Word| {
            session.unanswered.push_back((session.sent, Moment { step: self.step, ms: now.steady_ms }));
            session.due = self.step + QUIET_STEPS;
            let message = PeerMessage::Mirror(Mirroring { lane, session: session.id, word });
            outbox.outputs.push_back(Output::Peer(self.standby, message));
        };
        while let Some((&lane, session)) = (self.lanes.iter_mut().filter(|(_, it)| !it.unsent.is_empty()))
            .min_by_key(|(lane, _)| (**lane <= self.turn, **lane))
        {
            if room == 0 {
                self.pace.note_full();
                break;
            }
            let (offset, count) = (session.sent, session.unsent.len().min(self.pace.message_bytes()));
            let mut bytes = vec![0; count];
            session.unsent.read_exact(&mut bytes).expect("it has so many");
            (self.turn, room, session.sent) = (lane, room.saturating_sub(count), offset + count as u64);
            say(lane, session, Word::Bytes(offset, bytes));
        }
        for (lane, session) in self.lanes.iter_mut().filter(|(_, session)| session.due <= self.step) {
            let word = match session.is_open {
                true => Word::Bytes(session.sent, Vec::new()),
                false => Word::Open(self.ledgers.clone()),
            };
            say(*lane, session, word);
        }
    }
}

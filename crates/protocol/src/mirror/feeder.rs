//! The leader's end: it sends one standby whatever that lacks of each stream.
//!
//! The leader notes how far each copy has come, and sends a snapshot if the stream's transcript no longer reaches back to there.

use std::collections::{BTreeMap, VecDeque};

use super::Record;
use super::pace::{Moment, Pace};
use crate::message::ledger::StreamMark;
use crate::message::mirror::{Heading, LedgerId, Mirroring, Word};
use crate::message::{Lane, PeerMessage};
use crate::monitor::ledger::{LedgerProver, Piece};
use crate::outbox::{Outbox, Output};
use crate::{CoordinatorId, Now, SiteId, Term};

/// The streams are gone through once in this many steps.
const SCAN_STEPS: u64 = 4;

/// A lane says something at least this often, so that a standby which has restarted can say so.
const QUIET_STEPS: u64 = 100;

/// A session is given up if a message has had no answer for this long.
const LOST_STEPS: u64 = 1_000;

/// A lane queues up to this much for a standby that lags. A transcript is short, and snapshots of its streams would take
/// far more bytes than the burst that caused them.
const QUEUED_BYTES: usize = 4 << 20;

/// Snapshots take the leader's time, so it makes on average no more bytes of them at each scan.
const SNAPSHOT_BYTES: usize = 512 << 10;

/// A stream's snapshots are at least this far apart, so a standby that cannot keep up costs the leader little.
const SNAPSHOT_STEPS: u64 = 3_000;

#[derive(Clone, Debug)]
pub(crate) struct Feeder {
    standby: CoordinatorId,
    /// The last session.
    session: (u64, u64),
    step: u64,
    ledgers: Vec<Heading>,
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
    /// The standby's copies, as they will be after all that has been written. `None` until it has said what it holds.
    copies: Option<BTreeMap<(LedgerId, SiteId), Progress>>,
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
    next_snapshot: u64,
}

impl Feeder {
    pub fn new(standby: CoordinatorId, term: Term) -> Self {
        let (step, ledgers, lanes, turn, pace, snapshot_debt) = Default::default();
        Self { standby, session: (term.0, 0), step, ledgers, lanes, turn, pace, snapshot_debt }
    }

    pub fn handle(&mut self, now: Now, Mirroring { lane, session: id, word }: Mirroring) {
        let Some(session) = self.lanes.get_mut(&lane).filter(|session| session.id == id) else { return };
        match word {
            Word::Holds(marks) if session.copies.is_none() => {
                let copy = |(ledger, site, mark)| ((ledger, site), Progress { mark, next_snapshot: 0 });
                session.copies = Some(marks.into_iter().map(copy).collect());
            }
            Word::Took(bytes) => session.acked = bytes.clamp(session.acked, session.sent),
            _ => return drop(self.lanes.remove(&lane)),
        }
        while let Some((_, sent)) = session.unanswered.pop_front_if(|(end, _)| *end <= session.acked) {
            self.pace.note_answer(sent, Moment { step: self.step, ms: now.steady_ms });
        }
    }

    /// Call it at each of the leader's steps.
    pub fn step(&mut self, now: Now, ledgers: &[(Heading, &LedgerProver)], outbox: &mut Outbox) {
        self.step += 1;
        if !ledgers.iter().map(|(heading, _)| heading).eq(&self.ledgers) {
            self.ledgers = ledgers.iter().map(|(heading, _)| *heading).collect();
            self.lanes.clear();
        }
        self.lanes.retain(|_, session| {
            let patience = if session.copies.is_some() { LOST_STEPS } else { QUIET_STEPS };
            session.unanswered.front().is_none_or(|(_, sent)| self.step < sent.step + patience)
        });
        if self.step.is_multiple_of(SCAN_STEPS) {
            self.scan(ledgers);
        }
        self.send(now, outbox);
    }

    /// Writes what the standby lacks to each lane that has room.
    fn scan(&mut self, ledgers: &[(Heading, &LedgerProver)]) {
        self.snapshot_debt = self.snapshot_debt.saturating_sub(SNAPSHOT_BYTES);
        let lane_bytes = self.pace.window() / self.lanes.len().max(1);
        for &(Heading { id: ledger, .. }, prover) in ledgers {
            for (site, transcript) in prover.transcripts() {
                let session = self.lanes.entry(Lane::mirroring(site)).or_insert_with(|| {
                    self.session.1 += 1;
                    Session { id: self.session, ..Session::default() }
                });
                let Some(copies) = &mut session.copies else { continue };
                let copy = copies.entry((ledger, site)).or_default();
                if copy.mark == transcript.mark() || session.unsent.len() > QUEUED_BYTES {
                    continue;
                }
                let may_snapshot = self.snapshot_debt < SNAPSHOT_BYTES
                    && session.unsent.len() < lane_bytes
                    && copy.next_snapshot <= self.step;
                let since = |mark| Some(Piece::Entries(mark, transcript.since(mark)?));
                let mut piece = since(copy.mark).or_else(|| since(StreamMark::default()));
                if piece.is_none() && may_snapshot && prover.is_at_rest(site) {
                    (piece, copy.next_snapshot) = (prover.snapshot(site), self.step + SNAPSHOT_STEPS);
                    self.snapshot_debt += if piece.is_none() { 4 * SNAPSHOT_BYTES } else { 0 };
                }
                let Some(piece) = piece else { continue };
                let bytes = postcard::to_allocvec(&piece).expect("a Vec takes any piece");
                copy.mark = transcript.mark();
                self.snapshot_debt += if matches!(piece, Piece::Snapshot(_)) { bytes.len() } else { 0 };
                let record: Record<'_> = (ledger, site, &bytes);
                session.unsent.extend(postcard::to_allocvec(&record).expect("a Vec takes any record"));
            }
        }
    }

    /// The lanes take turns at the window.
    fn send(&mut self, now: Now, outbox: &mut Outbox) {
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
            let bytes = session.unsent.drain(..count).collect();
            (self.turn, room, session.sent) = (lane, room.saturating_sub(count), offset + count as u64);
            say(lane, session, Word::Bytes(offset, bytes));
        }
        for (lane, session) in self.lanes.iter_mut().filter(|(_, session)| session.due <= self.step) {
            let word = match session.copies {
                Some(_) => Word::Bytes(session.sent, Vec::new()),
                None => Word::Open(self.ledgers.clone()),
            };
            say(*lane, session, word);
        }
    }
}

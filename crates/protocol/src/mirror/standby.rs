//! The standby's end: it keeps a copy of each ledger.

use std::collections::{BTreeMap, VecDeque};

use super::Record;
use crate::message::ledger::StreamMark;
use crate::message::mirror::{LedgerId, Mirroring, Word};
use crate::message::{Lane, PeerMessage, Share};
use crate::monitor::ledger::LedgerCopy;
use crate::outputs::outbox::{Outbox, Output};
use crate::{CoordinatorId, SiteId, Workers};

/// One step reads about this many bytes for each ledger or worker, and this many statements of one stream. The leader needs
/// this standby's pings.
const STEP_BYTES: usize = 32 << 10;
const STEP_STATEMENTS: usize = 25_000;

/// While a ledger has more than this to read, the standby acknowledges nothing.
const UNREAD_BYTES: usize = 16 * STEP_BYTES;

#[derive(Clone, Debug, Default)]
pub(crate) struct Mirror {
    ledgers: BTreeMap<LedgerId, Mirrored>,
    lanes: BTreeMap<Lane, Session>,
}

#[derive(Clone, Debug)]
struct Mirrored {
    copy: LedgerCopy,
    /// Pieces that have come, and their bytes in all.
    unread: VecDeque<(SiteId, Vec<u8>)>,
    unread_bytes: usize,
}

#[derive(Clone, Debug)]
struct Session {
    leader: CoordinatorId,
    id: (u64, u64),
    received: u64,
    /// The start of a record.
    partial: Vec<u8>,
    owes_answer: bool,
}

impl Mirror {
    /// Takes in a word of the leader's.
    pub fn handle(&mut self, leader: CoordinatorId, message: Mirroring, outbox: &mut Outbox) {
        let Mirroring { lane, session: id, word } = message;
        let fresh = Session { leader, id, received: 0, partial: Vec::new(), owes_answer: false };
        match (word, self.lanes.get_mut(&lane)) {
            (Word::Open(ledgers), _) => {
                self.ledgers.retain(|id, _| ledgers.iter().any(|heading| heading.id == *id));
                for heading in ledgers {
                    let new = || Mirrored::new(LedgerCopy::new(&heading));
                    self.ledgers.entry(heading.id).or_insert_with(new).copy.share = Share(heading.share);
                }
                fresh.say(lane, Word::Holds(self.start_lane(lane)), outbox);
                self.lanes.insert(lane, fresh);
            }
            (Word::Bytes(offset, bytes), Some(session)) if (session.id, session.received) == (id, offset) => {
                (session.received, session.owes_answer) = (offset + bytes.len() as u64, true);
                session.partial.extend(bytes);
                let mut rest = &session.partial[..];
                while let Ok(((ledger, site, piece), after)) = postcard::take_from_bytes::<Record<'_>>(rest) {
                    rest = after;
                    let Some(ledger) = self.ledgers.get_mut(&ledger) else { continue };
                    ledger.unread.push_back((site, piece.to_vec()));
                    ledger.unread_bytes += piece.len();
                }
                session.partial.drain(..session.partial.len() - rest.len());
                self.answer(outbox);
            }
            (Word::Bytes(..), _) => fresh.say(lane, Word::Lost, outbox),
            _ => {}
        }
    }

    /// There are `count` workers.
    pub fn step(&mut self, workers: Workers, count: usize, outbox: &mut Outbox) {
        let workers = workers.for_statements(self.ledgers.values().map(|ledger| ledger.unread_bytes).sum());
        let busy = self.ledgers.values().filter(|ledger| !ledger.unread.is_empty()).count();
        let bytes = STEP_BYTES * count.max(busy) / busy.max(1);
        for lane in
            workers.map(self.ledgers.values_mut().collect(), |it| it.read_some(bytes, workers)).concat()
        {
            self.lanes.remove(&lane).into_iter().for_each(|session| session.say(lane, Word::Lost, outbox));
        }
        self.answer(outbox);
    }

    pub fn has_work_left(&self) -> bool {
        self.ledgers.values().any(|ledger| !ledger.unread.is_empty())
    }

    pub fn statements(&self) -> usize {
        self.ledgers.values().map(|ledger| ledger.copy.statements()).sum()
    }

    /// Gives all that it has to a candidate.
    pub fn take(&mut self) -> BTreeMap<LedgerId, LedgerCopy> {
        std::mem::take(self).ledgers.into_iter().map(|(id, ledger)| (id, ledger.copy)).collect()
    }

    /// Goes on from what a leader or a candidate has left.
    pub fn keep(&mut self, copies: impl IntoIterator<Item = (LedgerId, LedgerCopy)>) {
        self.ledgers.extend(copies.into_iter().map(|(id, copy)| (id, Mirrored::new(copy))));
    }

    /// Drops what is unread of a lane, and gives the marks of its streams.
    fn start_lane(&mut self, lane: Lane) -> Vec<(LedgerId, SiteId, StreamMark)> {
        let mut marks = Vec::new();
        for (id, ledger) in &mut self.ledgers {
            ledger.unread.retain(|(site, _)| Lane::mirroring(*site) != lane);
            ledger.unread_bytes = ledger.unread.iter().map(|(_, piece)| piece.len()).sum();
            let own = ledger.copy.marks().filter(|(site, _)| Lane::mirroring(*site) == lane);
            marks.extend(own.map(|(site, mark)| (*id, site, mark)));
        }
        marks
    }

    fn answer(&mut self, outbox: &mut Outbox) {
        let has_room = self.ledgers.values().all(|ledger| ledger.unread_bytes <= UNREAD_BYTES);
        for (lane, session) in self.lanes.iter_mut().filter(|(_, session)| has_room && session.owes_answer) {
            session.owes_answer = false;
            session.say(*lane, Word::Took(session.received), outbox);
        }
    }
}

impl Mirrored {
    fn new(copy: LedgerCopy) -> Self {
        Self { copy, unread: VecDeque::new(), unread_bytes: 0 }
    }

    /// Gives the lanes of the pieces that were of no use.
    fn read_some(&mut self, bytes: usize, workers: Workers) -> Vec<Lane> {
        let (left, mut failed) = (self.unread_bytes.saturating_sub(bytes), Vec::new());
        let mut is_cut_short = false;
        while !self.unread.is_empty() && self.unread_bytes >= left && !is_cut_short {
            let mut pieces = BTreeMap::new();
            while let Some((site, bytes)) =
                self.unread.pop_front_if(|(site, _)| self.unread_bytes >= left && !pieces.contains_key(site))
            {
                self.unread_bytes -= bytes.len();
                pieces.insert(site, bytes);
            }
            for (site, rest) in self.copy.take(pieces, STEP_STATEMENTS, workers) {
                let Ok(rest) = rest else {
                    failed.push(Lane::mirroring(site));
                    continue;
                };
                let rest = postcard::to_allocvec(&rest).expect("a Vec takes any piece");
                (self.unread_bytes, is_cut_short) = (self.unread_bytes + rest.len(), true);
                self.unread.push_front((site, rest));
            }
        }
        self.copy.tidy(2 * STEP_STATEMENTS);
        failed
    }
}

impl Session {
    fn say(&self, lane: Lane, word: Word, outbox: &mut Outbox) {
        let message = PeerMessage::Mirror(Mirroring { lane, session: self.id, word });
        outbox.outputs.push_back(Output::Peer(self.leader, message));
    }
}

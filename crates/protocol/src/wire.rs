//! The binary form of messages. The caller frames them, and opens each link with [`VERSION`].
//!
//! A message is written in postcard's format, whose integers take fewer bytes the smaller they are. So each
//! large number is first replaced by its difference from the last one sent in its place.

use std::collections::BTreeMap;
use std::marker::PhantomData;

use safezone_rules::{Rule, RuleSet};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::message::{FromSite, PeerMessage, Report, RuleIndex, ToSite};

/// The version of the wire format.
pub const VERSION: u16 = 2;

/// The most numbers that one link remembers. It then starts afresh, at both ends alike.
const MAX_REMEMBERED: usize = 1 << 16;

/// The most bytes that an honest site's message can take under these rules, with room to spare.
pub fn max_report_bytes(rules: &RuleSet) -> usize {
    /// The longest encoding of one sum, and of all else in a sample.
    const SUM_BYTES: usize = 19;
    const SAMPLE_BYTES: usize = 128;
    /// A report holds one rule's sums for at most this many ticks.
    const TICKS: usize = 16;
    /// A keyed rule speaks only of its exceptions, which take about a megabyte at worst.
    const KEYED_BYTES: usize = 4 << 20;
    let plain = |rule: &Rule| TICKS * (SAMPLE_BYTES + SUM_BYTES * rule.condition.dims());
    let bytes = rules.rules().iter().map(|rule| if rule.is_keyed() { KEYED_BYTES } else { plain(rule) });
    bytes.fold(64 << 10, usize::saturating_add)
}

/// Bytes that are not a message. The link must be closed.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct WireError(pub &'static str);

/// A message that can cross a link.
pub trait Message: Clone + Serialize + DeserializeOwned {
    /// Passes each large number through `memory`, which turns it into a difference or back.
    fn walk(&mut self, memory: &mut Memory);
}

/// One end of one direction of one connection. It remembers earlier messages in order to send only
/// differences, so it must see every message in order, and a new connection needs a new one.
#[derive(Debug)]
pub struct Codec<M> {
    memory: Memory,
    message: PhantomData<M>,
}

impl<M> Default for Codec<M> {
    fn default() -> Self {
        Self { memory: Memory::default(), message: PhantomData }
    }
}

impl<M: Message> Codec<M> {
    /// Appends a message to `out`.
    pub fn encode(&mut self, message: &M, out: &mut Vec<u8>) {
        let mut message = message.clone();
        message.walk(self.memory.begin(Pass::Encode));
        *out = postcard::to_extend(&message, std::mem::take(out)).expect("a Vec takes any message");
    }

    /// Reads one whole message.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<M, WireError> {
        let (mut message, rest) = postcard::take_from_bytes::<M>(bytes)
            .map_err(|_| WireError("cut short, or of an unknown kind"))?;
        if !rest.is_empty() {
            return Err(WireError("bytes follow its end"));
        }
        message.walk(self.memory.begin(Pass::Decode));
        Ok(message)
    }
}

#[derive(Clone, Copy, Debug, Default)]
enum Pass {
    #[default]
    Encode,
    Decode,
}

impl Pass {
    /// Swaps a number for its difference from `last`, with the sign in the lowest bit, or back.
    fn number(self, number: &mut u64, last: &mut u64) {
        match self {
            Self::Encode => {
                let difference = number.wrapping_sub(*last).cast_signed();
                *last = *number;
                *number = ((difference << 1) ^ (difference >> 63)).cast_unsigned();
            }
            Self::Decode => {
                *number = last.wrapping_add((*number >> 1) ^ (*number & 1).wrapping_neg());
                *last = *number;
            }
        }
    }

    fn sum(self, sum: &mut i128, last: &mut i128) {
        (*sum, *last) = match self {
            Self::Encode => (sum.wrapping_sub(*last), *sum),
            Self::Decode => (sum.wrapping_add(*last), sum.wrapping_add(*last)),
        };
    }
}

/// The places in a message that have a last value.
#[derive(Clone, Copy)]
enum Place {
    Incarnation,
    BootTick,
    BootPosition,
    LostThrough,
    Term,
    Digest,
    Log,
    Tick,
    Position,
    Rejected,
    Late,
    Unreadable,
    First,
    Steady,
    Offset,
    Session,
    Number,
}

/// The last number sent in each place, and each rule's last sums.
#[derive(Debug, Default)]
pub struct Memory {
    pass: Pass,
    numbers: [u64; Place::Number as usize + 1],
    sums: BTreeMap<RuleIndex, Vec<i128>>,
    remembered: usize,
}

impl Memory {
    fn begin(&mut self, pass: Pass) -> &mut Self {
        if self.remembered > MAX_REMEMBERED {
            *self = Self::default();
        }
        self.pass = pass;
        self
    }

    fn number(&mut self, place: Place, number: &mut u64) {
        self.pass.number(number, &mut self.numbers[place as usize]);
    }

    fn sums(&mut self, rule: RuleIndex, sums: &mut [i128]) {
        let last = self.sums.entry(rule).or_default();
        if last.is_empty() || last.len() != sums.len() {
            self.remembered += sums.len() + 1;
            *last = vec![0; sums.len()];
        }
        for (sum, last) in sums.iter_mut().zip(last) {
            self.pass.sum(sum, last);
        }
    }
}

impl Message for ToSite {
    fn walk(&mut self, memory: &mut Memory) {
        match self {
            Self::Order(order) => {
                memory.number(Place::Term, &mut order.term.0);
                memory.number(Place::Digest, &mut order.rules_digest);
                for (_, keyed) in &mut order.keyed {
                    memory.number(Place::Session, &mut keyed.session);
                    memory.number(Place::Tick, &mut keyed.from.0);
                }
                for ask in &mut order.asks {
                    memory.number(Place::Tick, &mut ask.tick.0);
                }
            }
            Self::Ack { incarnation, number } => {
                memory.number(Place::Incarnation, incarnation);
                memory.number(Place::Number, number);
            }
            Self::ProbeLink(_) | Self::Clock(_) => {}
        }
    }
}

impl Message for FromSite {
    fn walk(&mut self, memory: &mut Memory) {
        match self {
            Self::Report(report) => report.walk(memory),
            Self::Clock(reading, report) => {
                let mut offset_ms = reading.offset_ms.cast_unsigned();
                memory.number(Place::Steady, &mut reading.steady_ms);
                memory.number(Place::Offset, &mut offset_ms);
                reading.offset_ms = offset_ms.cast_signed();
                report.iter_mut().for_each(|report| report.walk(memory));
            }
        }
    }
}

impl Message for Report {
    fn walk(&mut self, memory: &mut Memory) {
        memory.number(Place::Incarnation, &mut self.process.incarnation);
        memory.number(Place::BootTick, &mut self.process.boot_tick.0);
        memory.number(Place::BootPosition, &mut self.process.boot_position);
        memory.number(Place::LostThrough, &mut self.process.lost_through.0);
        memory.number(Place::Term, &mut self.term.0);
        memory.number(Place::Digest, &mut self.rules_digest);
        memory.number(Place::Tick, &mut self.through.0);
        memory.number(Place::Log, &mut self.log.0);
        memory.number(Place::Position, &mut self.position);
        memory.number(Place::Rejected, &mut self.input.rejected);
        memory.number(Place::Late, &mut self.input.late);
        memory.number(Place::Unreadable, &mut self.input.unreadable);
        for sample in &mut self.samples {
            memory.number(Place::Tick, &mut sample.tick.0);
            memory.sums(sample.rule, &mut sample.sums);
            if let Some(span) = &mut sample.span {
                memory.number(Place::First, &mut span.first);
                memory.number(Place::Position, &mut span.last);
            }
        }
        for (_, keyed) in &mut self.keyed {
            memory.number(Place::Session, &mut keyed.session);
        }
        if let Some(standing) = &mut self.standing {
            memory.number(Place::Number, &mut standing.number);
            memory.number(Place::Tick, &mut standing.next_due.0);
        }
    }
}

impl Message for PeerMessage {
    /// Coordinators are few and near each other, and a relay mixes many sites, so nothing is gained.
    fn walk(&mut self, _: &mut Memory) {}
}

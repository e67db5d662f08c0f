//! The binary form of messages. The caller frames them, and opens each link with [`VERSION`].
//!
//! A message is sent as its **shape** and then its **numbers**. The numbers are those that are large and move
//! little, and each is sent as [a difference](bits) from the last one in its place. The shape is what remains, in
//! postcard's format. One that is like the last, as those of heartbeats and paced reports are, takes a single byte.

mod bits;

use std::collections::BTreeMap;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use self::bits::{Last, Reader, Writer};
use crate::message::{PeerMessage, Report, RuleIndex, ToSite};

/// The version of the wire format.
pub const VERSION: u16 = 3;

/// The most numbers that one link remembers. It then starts afresh, at both ends alike.
const MAX_REMEMBERED: usize = 1 << 16;

/// The most sums in one message. Each may take a single bit, so the size of a frame is no bound.
const MAX_SUMS: usize = 1 << 22;

/// A longer shape is not remembered.
const MAX_SHAPE_BYTES: usize = 256;

/// Bytes that are not a message. The link must be closed.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct WireError(pub &'static str);

/// A message that can cross a link.
pub trait Message: Clone + Serialize + DeserializeOwned {
    /// Passes each of its numbers through `pass`, which takes it out or puts it back.
    fn walk(&mut self, pass: &mut Pass<'_>) -> Result<(), WireError>;
}

/// One end of one direction of one connection. It remembers earlier messages in order to send only
/// differences, so it must see every message in order, and a new connection needs a new one.
#[derive(Debug)]
pub struct Codec<M> {
    memory: Memory,
    shape: Vec<u8>,
    message: PhantomData<M>,
}

impl<M> Default for Codec<M> {
    fn default() -> Self {
        Self { memory: Memory::default(), shape: Vec::new(), message: PhantomData }
    }
}

impl<M: Message> Codec<M> {
    /// Appends a message to `out`.
    pub fn encode(&mut self, message: &M, out: &mut Vec<u8>) {
        let (mut message, mut numbers) = (message.clone(), Vec::new());
        message
            .walk(&mut self.memory.begin(Way::Out(Writer::new(&mut numbers))))
            .expect("only reading fails");
        let shape = postcard::to_allocvec(&message).expect("a Vec takes any message");
        out.push(u8::from(shape == self.shape));
        if shape != self.shape {
            out.extend(&shape);
            self.remember(&shape);
        }
        out.extend(numbers);
    }

    /// Reads one whole message.
    pub fn decode(&mut self, bytes: &[u8]) -> Result<M, WireError> {
        let unknown = |_| WireError("cut short, or of an unknown kind");
        let (mut message, numbers): (M, _) = match bytes.split_first() {
            Some((0, bytes)) => {
                let (message, numbers) = postcard::take_from_bytes(bytes).map_err(unknown)?;
                self.remember(&bytes[..bytes.len() - numbers.len()]);
                (message, numbers)
            }
            Some((1, numbers)) => (postcard::from_bytes(&self.shape).map_err(unknown)?, numbers),
            _ => return Err(WireError("it has no shape")),
        };
        let mut pass = self.memory.begin(Way::In(Reader::new(numbers)));
        message.walk(&mut pass)?;
        match pass.way {
            Way::In(reader) if reader.is_at_end() => Ok(message),
            _ => Err(WireError("bytes follow its end")),
        }
    }

    fn remember(&mut self, shape: &[u8]) {
        if shape.len() <= MAX_SHAPE_BYTES {
            shape.clone_into(&mut self.shape);
        }
    }
}

/// The places in a message that have a last value.
#[derive(Clone, Copy)]
enum Place {
    Incarnation,
    BootTick,
    BootPosition,
    Term,
    Digest,
    Log,
    Tick,
    Position,
    SampleTick,
    First,
    LastBatch,
    FloorTick,
    Due,
    Number,
}

/// The last number sent in each place, and each rule's last sums.
#[derive(Debug, Default)]
struct Memory {
    numbers: [Last; Place::Number as usize + 1],
    sums: BTreeMap<RuleIndex, (Last, Vec<Last>)>,
    remembered: usize,
}

impl Memory {
    fn begin<'a>(&'a mut self, way: Way<'a>) -> Pass<'a> {
        if self.remembered > MAX_REMEMBERED {
            *self = Self::default();
        }
        Pass { memory: self, way, room: MAX_SUMS }
    }
}

enum Way<'a> {
    Out(Writer<'a>),
    In(Reader<'a>),
}

impl Way<'_> {
    /// Writes `value` and gives zero in its stead, or reads one.
    fn swap(&mut self, value: i128, last: &mut Last) -> Result<i128, WireError> {
        match self {
            Self::Out(writer) => {
                writer.number(value, last);
                Ok(0)
            }
            Self::In(reader) => reader.number(last),
        }
    }
}

/// One walk through one message.
pub struct Pass<'a> {
    memory: &'a mut Memory,
    way: Way<'a>,
    /// How many more sums may be read.
    room: usize,
}

impl Pass<'_> {
    fn number(&mut self, place: Place, number: &mut u64) -> Result<(), WireError> {
        *number = self.way.swap(i128::from(*number), &mut self.memory.numbers[place as usize])? as u64;
        Ok(())
    }

    fn sums(&mut self, rule: RuleIndex, sums: &mut Vec<i128>) -> Result<(), WireError> {
        let (last_count, last) = self.memory.sums.entry(rule).or_default();
        let count = self.way.swap(sums.len() as i128, last_count)? as usize;
        if matches!(self.way, Way::In(_)) {
            self.room = self.room.checked_sub(count).ok_or(WireError("it has too many sums"))?;
            sums.resize(count, 0);
        }
        if last.is_empty() || last.len() != sums.len() {
            self.memory.remembered += sums.len() + 1;
            *last = vec![Last::default(); sums.len()];
        }
        for (sum, last) in sums.iter_mut().zip(last) {
            *sum = self.way.swap(*sum, last)?;
        }
        sums.truncate(count);
        Ok(())
    }
}

impl Message for ToSite {
    fn walk(&mut self, pass: &mut Pass<'_>) -> Result<(), WireError> {
        match self {
            Self::Order(order) => {
                pass.number(Place::Term, &mut order.term.0)?;
                pass.number(Place::Digest, &mut order.rules_digest)?;
                order.asks.iter_mut().try_for_each(|(tick, _)| pass.number(Place::Tick, &mut tick.0))
            }
            Self::Ack { incarnation, number } => {
                pass.number(Place::Incarnation, incarnation)?;
                pass.number(Place::Number, number)
            }
            Self::Knock(_) => Ok(()),
        }
    }
}

impl Message for Report {
    fn walk(&mut self, pass: &mut Pass<'_>) -> Result<(), WireError> {
        pass.number(Place::Incarnation, &mut self.process.incarnation)?;
        pass.number(Place::BootTick, &mut self.process.boot_tick.0)?;
        pass.number(Place::BootPosition, &mut self.process.boot_position)?;
        pass.number(Place::Term, &mut self.term.0)?;
        pass.number(Place::Digest, &mut self.rules_digest)?;
        pass.number(Place::Tick, &mut self.through.0)?;
        pass.number(Place::Log, &mut self.log.0)?;
        pass.number(Place::Position, &mut self.position)?;
        for sample in &mut self.samples {
            pass.number(Place::SampleTick, &mut sample.tick.0)?;
            pass.sums(sample.rule, &mut sample.sums)?;
            if let Some(span) = &mut sample.span {
                pass.number(Place::First, &mut span.first)?;
                pass.number(Place::LastBatch, &mut span.last)?;
            }
        }
        if let Some(standing) = &mut self.standing {
            pass.number(Place::Number, &mut standing.number)?;
            for floor in &mut standing.floors {
                pass.number(Place::FloorTick, &mut floor.from.0)?;
                pass.sums(floor.rule, &mut floor.base)?;
            }
            pass.number(Place::Due, &mut standing.next_due.0)?;
        }
        Ok(())
    }
}

impl Message for PeerMessage {
    /// Coordinators are few and near each other, and a relay mixes many sites, so nothing is gained.
    fn walk(&mut self, _: &mut Pass<'_>) -> Result<(), WireError> {
        Ok(())
    }
}

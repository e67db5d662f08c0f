//! What a segment's frames hold: a header, and then one frame for each group of batches.
//!
//! A group is written and synced as a whole, so a crash can tear the last frame and no other.
//!
//! A header has a number that is not read. A pair draws it at random, so that two segments which begin alike are copies of one. A group, and each batch in it, has a string of bytes that is not read either, and is
//! written empty: a later release can put more there without another kind of frame.

use safezone_protocol::{Span, Tick};
use safezone_rules::RuleSet;

use super::frame;
use crate::keys::{FlawCounts, Key};
use crate::varint::{self, put_bytes, take_bytes};
use crate::window::Stamp;

const HEADER: u8 = b'H';
const GROUP: u8 = b'D';
/// A group whose batches have neither an age nor that string. Stored logs have these.
const UNDATED_GROUP: u8 = b'G';

/// Says how to read a segment, whatever rules are running by then.
#[derive(Clone, Copy, Debug)]
pub struct Header<'a> {
    /// The configuration that its batches were taken under. Its fields are their columns.
    pub source: &'a str,
}

/// Batches with one stamp that became durable together.
#[derive(Clone, Debug)]
pub struct BatchGroup<'a> {
    pub tick: Tick,
    pub first: u64,
    /// Never empty.
    pub batches: Vec<Logged<'a>>,
}

/// One batch, with what is needed to answer for it again.
#[derive(Clone, Copy, Debug)]
pub struct Logged<'a> {
    pub key: Option<Key>,
    /// The shipper's hash of the batch. It is logged only with a key.
    pub digest: Option<u64>,
    pub accepted: u32,
    pub flaws: FlawCounts,
    /// How many ticks before the group's tick it is dated.
    pub age_ticks: u32,
    pub columns: &'a [u8],
}

/// All that can be read of a segment.
#[derive(Debug, Default)]
pub struct Contents<'a> {
    pub header: Option<Header<'a>>,
    pub groups: Vec<BatchGroup<'a>>,
    /// Where the last of those groups begins…
    pub last_group_at: usize,
    /// …and ends.
    pub intact_bytes: usize,
    /// What comes after that.
    pub tail: Tail,
}

/// The end of a segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tail {
    #[default]
    Clean,
    /// What a crash during a write leaves.
    Torn,
    /// What it does not.
    Damaged,
}

impl<'a> Header<'a> {
    pub fn of(rules: &'a RuleSet) -> Self {
        Self { source: rules.source() }
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        self.put_numbered(out, 0);
    }

    pub fn put_numbered(&self, out: &mut Vec<u8>, number: u64) {
        frame::put(out, |out| {
            out.push(HEADER);
            varint::put(out, number);
            out.extend_from_slice(self.source.as_bytes());
        });
    }

    fn parse(payload: &'a [u8]) -> Option<Self> {
        let mut bytes = payload.strip_prefix(&[HEADER])?;
        varint::take(&mut bytes)?;
        Some(Self { source: str::from_utf8(bytes).ok()? })
    }
}

impl<'a> BatchGroup<'a> {
    pub fn span(&self) -> Span {
        Span { first: self.first, last: self.first + self.batches.len() as u64 - 1 }
    }

    /// Each batch, with its position and its ticks.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Stamp, &Logged<'a>)> {
        let stamp = |batch: &Logged| Stamp { tick: self.tick, dated: self.tick - u64::from(batch.age_ticks) };
        self.batches.iter().zip(self.first..).map(move |(batch, position)| (position, stamp(batch), batch))
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        frame::put(out, |out| {
            out.push(GROUP);
            varint::put(out, self.tick.0);
            varint::put(out, self.first);
            put_bytes(out, &[]);
            for batch in &self.batches {
                match (batch.key, batch.digest) {
                    (Some(key), Some(digest)) => {
                        put_bytes(out, &[&key.0[..], &digest.to_le_bytes()].concat())
                    }
                    (key, _) => put_bytes(out, key.as_ref().map_or(&[], |key| &key.0)),
                }
                varint::put(out, batch.accepted.into());
                put_flaws(out, batch.flaws);
                varint::put(out, batch.age_ticks.into());
                put_bytes(out, &[]);
                put_bytes(out, batch.columns);
            }
        });
    }

    pub fn parse(payload: &'a [u8]) -> Option<Self> {
        let (&kind, mut bytes) =
            payload.split_first().filter(|(kind, _)| [GROUP, UNDATED_GROUP].contains(kind))?;
        let bytes = &mut bytes;
        let (tick, first) = (Tick(take_count(bytes)?), take_count(bytes)?);
        take_bytes(bytes)?;
        let mut group = Self { tick, first, batches: Vec::new() };
        while !bytes.is_empty() {
            let (key, digest) = take_bytes(bytes)?.split_first_chunk().unzip();
            group.batches.push(Logged {
                key: key.copied().map(Key),
                digest: digest.and_then(|digest| digest.try_into().ok()).map(u64::from_le_bytes),
                accepted: varint::take(bytes)?.try_into().ok()?,
                flaws: take_flaws(bytes)?,
                age_ticks: if kind == GROUP { take_age(bytes)? } else { 0 },
                columns: take_bytes(bytes)?,
            });
        }
        (first > 0 && !group.batches.is_empty()).then_some(group)
    }
}

impl<'a> Contents<'a> {
    /// Reads every intact group. Damage between groups shows as a gap in their positions.
    pub fn parse(file: &'a [u8]) -> Self {
        let mut rest = file;
        let Some(header) = frame::take(&mut rest).and_then(Header::parse) else {
            let torn = frame::could_be_torn(file, 0);
            return Self { tail: if torn { Tail::Torn } else { Tail::Damaged }, ..Self::default() };
        };
        let mut contents =
            Self { header: Some(header), intact_bytes: file.len() - rest.len(), ..Self::default() };
        while !rest.is_empty() {
            let start = rest;
            // After a power loss, some file systems show blocks of deleted segments at the end of this one.
            let follows = |group: &BatchGroup<'_>| {
                contents.groups.last().is_none_or(|last| group.first > last.span().last)
            };
            if let Some(group) = frame::take(&mut rest).and_then(BatchGroup::parse).filter(follows) {
                contents.groups.push(group);
                contents.last_group_at = file.len() - start.len();
                contents.intact_bytes = file.len() - rest.len();
            } else {
                rest = frame::skip_to_intact(&start[1..]).unwrap_or_default();
            }
        }
        contents.tail = match &file[contents.intact_bytes..] {
            [] => Tail::Clean,
            tail if frame::could_be_torn(tail, contents.intact_bytes) => Tail::Torn,
            _ => Tail::Damaged,
        };
        contents
    }
}

/// Set in the count of rejected records when the other two counts follow, as for most batches they do not.
const MORE_FLAWS: u64 = 1 << 32;

fn put_flaws(out: &mut Vec<u8>, FlawCounts { rejected, late, unreadable }: FlawCounts) {
    if (late, unreadable) == (0, 0) {
        return varint::put(out, rejected.into());
    }
    for count in [u64::from(rejected) | MORE_FLAWS, late.into(), unreadable.into()] {
        varint::put(out, count);
    }
}

fn take_flaws(bytes: &mut &[u8]) -> Option<FlawCounts> {
    let first = varint::take(bytes)?;
    let mut next = || if first & MORE_FLAWS == 0 { Some(0) } else { varint::take(bytes)?.try_into().ok() };
    Some(FlawCounts { rejected: (first & !MORE_FLAWS).try_into().ok()?, late: next()?, unreadable: next()? })
}

/// A batch's age, and the string that follows it.
fn take_age(bytes: &mut &[u8]) -> Option<u32> {
    u32::try_from(varint::take(bytes)?).ok().filter(|_| take_bytes(bytes).is_some())
}

/// A tick or a position, small enough that adding to it cannot overflow.
fn take_count(bytes: &mut &[u8]) -> Option<u64> {
    varint::take(bytes).filter(|&count| count < 1 << 53)
}

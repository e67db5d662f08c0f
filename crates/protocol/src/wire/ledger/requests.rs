//! What the leader writes to a stream.

use safezone_rules::GroupKey;

use super::Shape;
use super::coder::{Coder, Topic};
use crate::Tick;
use crate::message::ledger::{Bucket, Direction, Mode, Request};
use crate::wire::WireError;

const MODES: [Mode; 4] = [Mode::Owe, Mode::Lend, Mode::Fire, Mode::Push];

/// What earlier requests tell of the next.
#[derive(Clone, Debug)]
pub struct Requests {
    shape: Shape,
    tick: u64,
    name: Vec<u8>,
}

impl Requests {
    pub fn new(shape: Shape) -> Self {
        Self { shape, tick: 0, name: Vec::new() }
    }

    pub fn code(&mut self, coder: &mut Coder<'_>, request: &Request) -> Result<Request, WireError> {
        let blank = Direction::default();
        let (kind, direction, tick, buckets, keys) = match request {
            Request::Direct(direction) => (0, direction, direction.tick, &[][..], &[][..]),
            Request::Query { tick, buckets } => (1, &blank, *tick, &buckets[..], &[][..]),
            Request::Reserve(keys) => (2, &blank, Tick(0), &[][..], &keys[..]),
        };
        match coder.symbol(Topic::Kind.given([]), 2, kind) {
            0 => Ok(Request::Direct(Direction {
                tick: self.tick(coder, tick)?,
                directives: self.directives(coder, &direction.directives)?,
                names: coder.subset(Topic::Count.given([0]), self.shape.buckets(), &direction.names)?,
            })),
            1 => Ok(Request::Query {
                tick: self.tick(coder, tick)?,
                buckets: coder.subset(Topic::Count.given([1]), self.shape.buckets(), buckets)?,
            }),
            2 => names(coder, &mut self.name, keys).map(Request::Reserve),
            _ => Err(WireError("an unknown kind of request")),
        }
    }

    fn tick(&mut self, coder: &mut Coder<'_>, tick: Tick) -> Result<Tick, WireError> {
        coder.after(Topic::Tick.given([]), &mut self.tick, tick.0).map(Tick)
    }

    fn directives(
        &self,
        coder: &mut Coder<'_>,
        directives: &[(Bucket, Mode)],
    ) -> Result<Vec<(Bucket, Mode)>, WireError> {
        let buckets = Vec::from_iter(directives.iter().map(|(bucket, _)| *bucket));
        let buckets = coder.subset(Topic::Count.given([2]), self.shape.buckets(), &buckets)?;
        let (mut modes, mut last) = (directives.iter().map(|(_, mode)| *mode), 0);
        let with_mode = |bucket| {
            last = coder.symbol(Topic::Mode.given([last.into()]), 2, modes.next().unwrap_or_default() as u8);
            (bucket, MODES[usize::from(last)])
        };
        Ok(buckets.into_iter().map(with_mode).collect())
    }
}

/// Keys by name. Each is told by how it differs from the last.
pub fn names(
    coder: &mut Coder<'_>,
    last: &mut Vec<u8>,
    keys: &[GroupKey],
) -> Result<Vec<GroupKey>, WireError> {
    coder.list(Topic::Count.given([3]), keys, |coder, key| {
        coder.text(last, key.map_or(&[], GroupKey::as_bytes))?;
        GroupKey::from_bytes(last).ok_or(WireError("a key is not UTF-8"))
    })
}

//! What the leader writes to a stream.

use itertools::Itertools;

use super::arithmetic::Way;
use super::bucket_list::{BucketList, Cursor};
use super::chances::Topic;
use super::coder::{Coder, LONG_LIST};
use super::seal::Need;
use super::{Shape, names};
use crate::Tick;
use crate::message::ledger::{Bucket, Direction, Mode, Request, Spelling};
use crate::wire::WireError;

/// Beyond this many directed buckets, both ends forget them and begin again.
const MAX_DIRECTED: usize = 1 << 18;

/// What earlier requests tell of the next.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Requests {
    shape: Shape,
    tick: u64,
    name: Vec<u8>,
    /// The buckets that have had a directive or a query, in order.
    pub directed: BucketList,
    /// Those of the last request, if that was a query.
    queried: Vec<Bucket>,
    /// What the last request told the site, for its updates and for its other frames.
    pub needs: [Need; 2],
}

impl Requests {
    pub fn new(shape: Shape) -> Self {
        Self {
            shape,
            tick: 0,
            name: Vec::new(),
            directed: BucketList::default(),
            queried: Vec::new(),
            needs: [Need::USUAL; 2],
        }
    }

    pub fn code(
        &mut self,
        coder: &mut Coder<'_, impl Way>,
        request: &Request,
        needs: [Need; 2],
    ) -> Result<Request, WireError> {
        for (Need(told), Need(need)) in self.needs.iter_mut().zip(needs) {
            let is_news = need.abs_diff(*told) > *told / 4;
            coder.after(Topic::Key.given([]), told, if is_news { need } else { *told })?;
        }
        let blank = Direction::default();
        let (kind, direction, tick, buckets, keys) = match request {
            Request::Direct(direction) => (0, direction, direction.tick, &[][..], &[][..]),
            Request::Query { tick, buckets } => (1, &blank, *tick, &buckets[..], &[][..]),
            Request::Reserve(keys) => (2, &blank, Tick(0), &[][..], &keys[..]),
            Request::Limits => (3, &blank, Tick(0), &[][..], &[][..]),
            Request::Spell(spelling) => (4, &blank, Tick(0), &spelling.places[..], &[][..]),
            Request::Hold(Some(tick)) => (5, &blank, *tick, &[][..], &[][..]),
            Request::Hold(None) => (6, &blank, Tick(0), &[][..], &[][..]),
        };
        let queried = std::mem::take(&mut self.queried);
        match coder.symbol::<8>(Topic::Kind.given([]), kind) {
            0 => Ok(Request::Direct(Direction {
                tick: self.tick(coder, tick)?,
                directives: self.directives(coder, &direction.directives)?,
                names: coder.subset(Topic::Count.given([0]), self.shape.buckets(), &direction.names)?,
                may_wait: coder.flag(Topic::Flag.given([]), direction.may_wait),
            })),
            1 => Ok(Request::Query {
                tick: self.tick(coder, tick)?,
                buckets: self.queried(coder, &queried, buckets)?,
            }),
            2 => names::plain(coder, &mut self.name, keys).map(Request::Reserve),
            3 => Ok(Request::Limits),
            5 => Ok(Request::Hold(Some(self.tick(coder, tick)?))),
            6 => Ok(Request::Hold(None)),
            _ => {
                let (hash, ids) = if let Request::Spell(it) = request { (it.hash, it.ids) } else { (0, 0) };
                let [hash, ids] = [
                    coder.bits(u64::BITS, hash.into()),
                    coder.unsigned(Topic::Count.given([2]), 0, ids.into()),
                ]
                .map(|number| u64::try_from(number).unwrap_or(u64::MAX));
                let places = coder.subset(Topic::Count.given([2]), ids, buckets)?;
                Ok(Request::Spell(Spelling { hash, ids, places }))
            }
        }
    }

    fn tick(&mut self, coder: &mut Coder<'_, impl Way>, tick: Tick) -> Result<Tick, WireError> {
        coder.after(Topic::Tick.given([]), &mut self.tick, tick.0).map(Tick)
    }

    /// A query's buckets are named as if they were to be pushed. One for each of several ticks has all the buckets of the
    /// `last`, and names only the others.
    fn queried(
        &mut self,
        coder: &mut Coder<'_, impl Way>,
        last: &[Bucket],
        buckets: &[Bucket],
    ) -> Result<Vec<Bucket>, WireError> {
        let mut lacking = last.iter().peekable();
        let more = Vec::from_iter(buckets.iter().filter(|it| lacking.next_if_eq(it).is_none()).copied());
        let repeats = !last.is_empty() && coder.flag(Topic::Flag.given([]), lacking.peek().is_none());
        let (repeated, named) = if repeats { (last, &more[..]) } else { (&[][..], buckets) };
        let named =
            self.directives(coder, &Vec::from_iter(named.iter().map(|bucket| (*bucket, Mode::Push))))?;
        self.queried = repeated.iter().copied().merge(named.into_iter().map(|(bucket, _)| bucket)).collect();
        let is_each_once = self.queried.is_sorted_by(|before, after| before < after);
        is_each_once.then(|| self.queried.clone()).ok_or(WireError("a bucket is named in two ways"))
    }

    /// Most directives are about buckets that have had one before. Those are named by their places among such buckets.
    fn directives(
        &mut self,
        coder: &mut Coder<'_, impl Way>,
        directives: &[(Bucket, Mode)],
    ) -> Result<Vec<(Bucket, Mode)>, WireError> {
        self.directed.prefetch(directives.len().max(coder.bytes_left()));
        let (mut again, mut new, mut cursor) =
            (Vec::with_capacity(directives.len()), Vec::new(), Cursor::default());
        for &(bucket, mode) in directives {
            match self.directed.find(&mut cursor, bucket).ok().and_then(|at| u32::try_from(at).ok()) {
                Some(place) => again.push((place, mode)),
                None => new.push((bucket, mode)),
            }
        }
        let mut read = with_modes(coder, 0, self.directed.len() as u64, &again)?;
        cursor = Cursor::default();
        read.iter_mut().for_each(|(place, _)| *place = self.directed.at(&mut cursor, *place));
        let new = with_modes(coder, 1, self.shape.buckets(), &new)?;
        cursor = Cursor::default();
        let places =
            new.iter().map(|&(bucket, _)| Some((bucket, self.directed.find(&mut cursor, bucket).err()?)));
        let places = places.collect::<Option<Vec<_>>>().ok_or(WireError("a bucket is named in two ways"))?;
        if self.directed.len() + new.len() > MAX_DIRECTED {
            self.directed = Vec::from_iter(new.iter().take(MAX_DIRECTED).map(|(bucket, _)| *bucket)).into();
        } else {
            self.directed.insert(&places);
        }
        read.extend(new);
        read.sort_by_key(|(bucket, _)| *bucket);
        Ok(read)
    }
}

/// Some of the numbers below `range`, each with a mode.
fn with_modes(
    coder: &mut Coder<'_, impl Way>,
    list: u32,
    range: u64,
    given: &[(u32, Mode)],
) -> Result<Vec<(u32, Mode)>, WireError> {
    let numbers = Vec::from_iter(given.iter().map(|(number, _)| *number));
    let numbers = coder.subset(Topic::Count.given([4 + list]), range, &numbers)?;
    let (mut modes, mut last) = (given.iter().map(|(_, mode)| *mode), 0);
    let is_uniform =
        numbers.len() >= LONG_LIST && coder.flag(Topic::Flag.given([1]), modes.clone().all_equal());
    let with_mode = |(nth, number)| {
        if nth == 0 || !is_uniform {
            last = coder
                .symbol::<8>(Topic::Mode.given([list, last.into()]), modes.next().unwrap_or_default() as u8);
        }
        (number, Mode::ALL.get(usize::from(last)).copied().unwrap_or(Mode::Push))
    };
    Ok(numbers.into_iter().enumerate().map(with_mode).collect())
}

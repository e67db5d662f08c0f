//! The binary form of an update. One goes with nearly every report, and most of its lists are empty.

use serde::{Serialize, Serializer};

use super::packed::{KEY_OVERHEAD, Reader, Writer};
use super::{Age, KeyFloor, Stance, Update, Window, bytes_of};
use crate::{Gaps, Span};

const STANCES: [Stance; 3] = [Stance::Exceptions, Stance::Lend, Stance::Push];

impl Serialize for Update {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut writer = Writer::default();
        let stance = STANCES.iter().take_while(|stance| **stance != self.stance).count() as u64;
        for number in [self.number, self.ticks, self.version, stance] {
            writer.number(number.into());
        }
        writer.bits(self.again.into(), 1);
        writer.bits(self.window.crowded.into(), 1);
        writer.bits(self.size.into(), 8);
        writer.list(self.start.as_slice(), |writer, share| writer.number((*share).into()));
        writer.list(self.window.span.as_slice(), |writer, span| {
            writer.number(span.first.into());
            writer.number(span.last.into());
        });
        for list in [&self.dropped, &self.named, &self.listed, &self.floored, &self.pushed, &self.moved] {
            writer.ascending(list);
        }
        writer.names(&self.names);
        writer.signed(&self.serials);
        writer
            .list(&self.floors, |writer, floor| floor.0.iter().for_each(|&byte| writer.bits(byte.into(), 8)));
        writer.signed(&self.differences);
        // Only an order of version 6 or later asks for ages, so the bytes of the earlier versions end here.
        if !self.aged.is_empty() {
            writer.ascending(&self.aged);
            let mut last = 0;
            let step = |age: &Age| i128::from(age.0) - std::mem::replace(&mut last, age.0.into());
            writer.signed(&Vec::from_iter(self.ages.iter().map(step)));
        }
        (&self.window.gaps, writer.finish()).serialize(serializer)
    }
}

impl Update {
    /// Reads what follows the gaps, and takes the memory of its lists from `allowance`.
    pub(crate) fn unpack(gaps: Gaps, bytes: &[u8], allowance: &mut usize) -> Option<Self> {
        read(gaps, &mut Reader::new(bytes, allowance))
    }

    /// The memory that its lists take.
    pub(crate) fn memory(&self) -> usize {
        let numbers = self.lists_of_numbers().map(|list| size_of_val(&list[..]));
        let names = self.names.iter().map(|key| size_of_val(key) + key.as_bytes().len() + KEY_OVERHEAD);
        let others = [&self.serials, &self.differences].map(|list| size_of_val(&list[..]));
        // Ages are read as steps first.
        let ages = self.ages.len() * size_of::<i128>();
        numbers.into_iter().chain(names).chain(others).sum::<usize>() + size_of_val(&self.floors[..]) + ages
    }

    /// What it counts for against [`Bounds::report_bytes`](crate::Bounds::report_bytes).
    pub(crate) fn bytes(&self) -> usize {
        bytes_of(self, std::slice::from_ref(&self.window), self.memory())
    }

    /// Whether no list speaks of more than this many keys, each with `dims` sums.
    pub(crate) fn fits(&self, keys: usize, dims: usize) -> bool {
        let others = [self.names.len(), self.serials.len(), self.floors.len(), self.differences.len() / dims];
        self.lists_of_numbers().map(Vec::len).into_iter().chain(others).all(|length| length <= keys)
    }

    fn lists_of_numbers(&self) -> [&Vec<u32>; 7] {
        [&self.dropped, &self.named, &self.listed, &self.floored, &self.pushed, &self.moved, &self.aged]
    }
}

fn read(gaps: Gaps, reader: &mut Reader<'_>) -> Option<Update> {
    let (number, ticks, version) = (reader.small()?, reader.small()?, reader.small()?);
    let stance = *STANCES.get(reader.small::<usize>()?)?;
    let (again, crowded, size) = (reader.bits(1)? == 1, reader.bits(1)? == 1, reader.byte()?);
    let start = reader.list(Reader::small)?.pop();
    let span = reader.list(|reader| Some(Span { first: reader.small()?, last: reader.small()? }))?.pop();
    let mut update = Update {
        number,
        start,
        ticks,
        window: Window { span, gaps, crowded, ..Window::default() },
        amends_unwatched: false,
        again,
        version,
        stance,
        size,
        dropped: reader.ascending()?,
        named: reader.ascending()?,
        listed: reader.ascending()?,
        floored: reader.ascending()?,
        pushed: reader.ascending()?,
        moved: reader.ascending()?,
        names: reader.names()?,
        serials: reader.signed()?,
        floors: reader.list(|reader| Some(KeyFloor([reader.byte()?, reader.byte()?])))?,
        differences: reader.signed()?,
        aged: Vec::new(),
        ages: Vec::new(),
    };
    if !reader.is_at_end() {
        update.aged = reader.ascending()?;
        let mut age = 0_i128;
        let next = |step| {
            age = age.checked_add(step)?;
            age.try_into().ok().map(Age)
        };
        update.ages = reader.signed()?.into_iter().map(next).collect::<Option<_>>()?;
        // Ages of no key would be lost when a standby passes the update on.
        if update.aged.is_empty() || update.aged.len() != update.ages.len() {
            return None;
        }
    }
    Some(update)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ages_of_no_key_are_refused() {
        let bytes = postcard::to_extend(&Update::default(), Vec::new()).unwrap();
        let (_, packed): (Gaps, &[u8]) = postcard::from_bytes(&bytes).unwrap();
        // The last bit that is set ends the update, and the ages follow it.
        let mut writer = Writer::default();
        let (last, others) = packed.split_last().unwrap();
        others.iter().for_each(|byte| writer.bits((*byte).into(), 8));
        writer.bits((*last).into(), last.ilog2() + 1);
        writer.ascending(&[]);
        writer.signed(&[1]);
        assert_eq!(Update::unpack(Default::default(), &writer.finish(), &mut 1_000), None);
    }
}

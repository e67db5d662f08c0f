//! The changes or the states that one round gives many keys, held as they are stored: the first whole, and of the others
//! only what is their own.
//!
//! Whole, a key's change and state take over a kilobyte in a dozen allocations. Touching that much fresh memory was most
//! of what a storm and a start cost a replica.

use std::hash::Hasher;
use std::sync::Arc;

use siphasher::sip128::{Hasher128, SipHasher13};

use crate::Group;

/// One row that is still in force keeps its whole run in memory, so runs are no longer than this.
pub(super) const RUN_ROWS_MAX: usize = 256;

/// Whatever is of one group.
pub trait OfGroup {
    /// The group's names, each with its value.
    fn labels(&self) -> impl Iterator<Item = (&str, &str)>;

    /// Stands for the group. It has twice the bits of the id by which sites tell keys apart. That of the empty group is 0.
    fn digest(&self) -> u128 {
        digest_of(self.labels())
    }

    /// The group.
    fn to_group(&self) -> Group {
        Group(self.labels().map(|(name, value)| (name.to_owned(), value.to_owned())).collect())
    }
}

fn digest_of<'a>(labels: impl Iterator<Item = (&'a str, &'a str)>) -> u128 {
    let mut hasher = None;
    for text in labels.flat_map(|(name, value)| [name, value]) {
        let hasher = hasher.get_or_insert_with(SipHasher13::new);
        hasher.write(text.as_bytes());
        // No text has this byte.
        hasher.write_u8(0xff);
    }
    hasher.map_or(0, |hasher| hasher.finish128().into())
}

impl OfGroup for Group {
    fn labels(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, value)| (name.as_str(), value.as_str()))
    }
}

/// A first row, and others that differ from it only in the values of their labels and in their `Own`.
#[derive(Debug)]
pub struct Run<First, Own> {
    first: First,
    group: Group,
    /// The values of the other rows' labels, one after another, and where each ends.
    text: String,
    ends: Vec<usize>,
    rest: Vec<Own>,
    /// Those of all rows. Records are read side by side, and taken in one after another.
    digests: Vec<u128>,
}

impl<First, Own> Run<First, Own> {
    /// Begins with a row of this `group`, and has room for so many `more`.
    pub fn new(first: First, group: Group, more: usize) -> Self {
        let more = more.min(RUN_ROWS_MAX - 1);
        let (ends, rest) = (Vec::with_capacity(more * group.0.len()), Vec::with_capacity(more));
        let mut digests = Vec::with_capacity(1 + more);
        digests.push(group.digest());
        Self { first, group, text: String::new(), ends, rest, digests }
    }

    /// Whether the next row should begin another.
    pub fn is_full(&self) -> bool {
        self.rest.len() + 1 >= RUN_ROWS_MAX
    }

    /// Adds a row, with a value for each label of the first, and with its digest if that is at hand.
    pub fn push(&mut self, values: &[&str], digest: Option<u128>, own: Own) {
        debug_assert_eq!(values.len(), self.group.0.len());
        let labels = self.group.labels().zip(values).map(|((name, _), value)| (name, *value));
        self.digests.push(digest.unwrap_or_else(|| digest_of(labels)));
        for value in values {
            self.text += value;
            self.ends.push(self.text.len());
        }
        self.rest.push(own);
    }

    /// All of its rows.
    pub fn into_rows(mut self) -> impl Iterator<Item = Row<First, Own>> {
        self.text.shrink_to_fit();
        let run = Arc::new(self);
        (0..=run.rest.len()).map(move |nth| Row { run: run.clone(), nth })
    }
}

/// One row of a [`Run`].
pub struct Row<First, Own> {
    run: Arc<Run<First, Own>>,
    nth: usize,
}

impl<First, Own> Row<First, Own> {
    /// The only row of its run.
    pub fn alone(first: First, group: Group) -> Self {
        Self { run: Arc::new(Run::new(first, group, 0)), nth: 0 }
    }

    /// The first row of its run.
    pub fn first(&self) -> &First {
        &self.run.first
    }

    /// What sets it apart from that, unless it is the first.
    pub fn own(&self) -> Option<&Own> {
        self.run.rest.get(self.nth.checked_sub(1)?)
    }

    /// The names of its labels.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.run.group.0.iter().map(|(name, _)| name)
    }

    /// How many rows of its run come before it.
    pub fn nth(&self) -> usize {
        self.nth
    }

    /// Has the processor fetch rows that lie all over memory, all at once.
    pub fn fetch<'a>(rows: impl Iterator<Item = &'a Self> + Clone, touch: impl Fn(&Own) -> u64)
    where
        Self: 'a,
    {
        let end = |row: &Self| row.run.ends.get((row.nth * row.run.group.0.len()).checked_sub(1)?).copied();
        let first = rows.clone().filter_map(|row| Some(touch(row.own()?) ^ end(row)? as u64));
        let then = rows.filter_map(|row| row.run.text.as_bytes().get(end(row)?.checked_sub(1)?));
        std::hint::black_box(first.chain(then.map(|byte| u64::from(*byte))).fold(0, |all, one| all ^ one));
    }

    /// Whether the other is a clone of it.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.run, &other.run) && self.nth == other.nth
    }
}

impl<First, Own> OfGroup for Row<First, Own> {
    fn digest(&self) -> u128 {
        self.run.digests[self.nth]
    }

    fn labels(&self) -> impl Iterator<Item = (&str, &str)> {
        let Run { group, text, ends, .. } = &*self.run;
        group.labels().enumerate().map(move |(label, (name, value))| {
            let Some(place) = self.nth.checked_sub(1).map(|row| row * group.0.len() + label) else {
                return (name, value);
            };
            (name, &text[place.checked_sub(1).map_or(0, |before| ends[before])..ends[place]])
        })
    }
}

impl<First, Own> Clone for Row<First, Own> {
    fn clone(&self) -> Self {
        Self { run: self.run.clone(), nth: self.nth }
    }
}

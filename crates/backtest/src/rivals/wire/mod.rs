//! The rivals' messages, in the shortest code that we know. `journal/fair-push.md` has what else was tried.
//!
//! Each distinct sum is sent once. Both ends of a link predict it, and a range coder carries the error.

mod entered;
mod keyed;
mod numbers;
mod plain;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::Tick;
use safezone_rules::{Rule, RuleSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::keyed::{Column, Spelling};
use self::numbers::{Coder, Reader, Series, Writer};
use self::plain::PlainSums;
use super::push_ticks;
use super::tables::Update;

/// From a site. Sums are every rule's, end to end.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Up {
    Heartbeat,
    /// The site's part of a cut. The batches behind it cost nothing, since in a replay they follow from the tick.
    Sums(#[serde(skip)] Vec<i128>),
    /// The same, with the keyed rules that are due.
    Tables(#[serde(skip)] Vec<i128>, Vec<Update>),
    /// Classic: the sums of a site that has left its zone, or was asked to help.
    Pool(#[serde(skip)] Vec<i128>),
    /// FGM: how far some rules' counters have risen.
    Counts(Vec<(usize, u64)>),
    /// FGM: each rule's margin.
    Margins(Vec<f64>),
}

/// From the coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Down {
    /// Send your part of a cut.
    Collect,
    /// Send it unasked from now on.
    Push,
    /// The fleet's sums, the site's share for each rule, and the number of sites.
    Reference(#[serde(skip)] Vec<i128>, Vec<u64>, usize),
    /// Classic: add your sums to the pool.
    Help,
    /// Classic: count your drift as being this.
    Rebalance(Vec<i128>),
    /// FGM: send your margins.
    Poll,
    /// FGM: count afresh, in these quanta.
    Quanta(Vec<f64>),
}

/// What a [`Codec`] carries. Serde writes its outline, which is all but the sums and the tables.
pub(super) trait Body: Serialize + DeserializeOwned {
    fn sums(&mut self) -> Option<&mut Vec<i128>>;

    fn tables(&mut self) -> &mut [Update] {
        &mut []
    }
}

impl Body for Up {
    fn sums(&mut self) -> Option<&mut Vec<i128>> {
        if let Self::Sums(sums) | Self::Tables(sums, ..) | Self::Pool(sums) = self {
            Some(sums)
        } else {
            None
        }
    }

    fn tables(&mut self) -> &mut [Update] {
        if let Self::Tables(_, updates) = self { updates } else { &mut [] }
    }
}

impl Body for Down {
    fn sums(&mut self) -> Option<&mut Vec<i128>> {
        if let Self::Reference(sums, ..) = self { Some(sums) } else { None }
    }
}

#[derive(Debug)]
pub(super) struct Message<B> {
    pub tick: Tick,
    /// How many orders the link has carried, as the sender knows. It tells a stale report from a current one.
    pub stamp: u8,
    pub body: B,
}

/// Which of the rules' sums are the same sum over the same window.
#[derive(Debug)]
pub(super) struct Layout {
    /// For each of the rules' sums, its place among the distinct ones.
    places: Vec<usize>,
    distinct: usize,
    /// For each of each rule's sums, how many times it is pushed in its window.
    pushes: Vec<Vec<f32>>,
}

impl Layout {
    pub fn of(rules: &RuleSet) -> Self {
        let mut known = BTreeMap::new();
        let sums = rules.rules().iter().flat_map(|rule| rule.pane_indexes.iter().zip(&rule.windows));
        let place = |sum| {
            let next = known.len();
            *known.entry(sum).or_insert(next)
        };
        let pushes = |rule: &Rule| {
            let ticks = push_ticks(rule, rules.lease_ms());
            rule.windows.iter().map(|window| window.ticks as f32 / ticks as f32).collect()
        };
        Self {
            places: sums.map(place).collect(),
            distinct: known.len(),
            pushes: rules.rules().iter().map(pushes).collect(),
        }
    }
}

/// One end of one direction of a link.
#[derive(Debug)]
pub(super) struct Codec {
    layout: Arc<Layout>,
    tick: Tick,
    /// The last message's outline. That of a push is the same each time.
    outline: Vec<u8>,
    outline_lengths: Series,
    sums: PlainSums,
    spelling: Spelling,
    /// By rule.
    tables: BTreeMap<usize, Vec<Column>>,
}

impl Codec {
    pub fn new(layout: &Arc<Layout>) -> Self {
        Self {
            layout: layout.clone(),
            tick: Tick(0),
            outline: Vec::new(),
            outline_lengths: Series::new(16),
            sums: PlainSums::new(layout.distinct),
            spelling: Spelling::new(),
            tables: BTreeMap::new(),
        }
    }

    pub fn encode<B: Body>(&mut self, Message { tick, stamp, mut body }: Message<B>) -> Vec<u8> {
        let ticks_later = tick.0.wrapping_sub(std::mem::replace(&mut self.tick, tick).0).cast_signed();
        let outline =
            postcard::to_allocvec(&(ticks_later, stamp, &body)).expect("a vector takes any message");
        let mut writer = Writer::default();
        self.code_outline(&mut writer, &outline);
        self.code_sums(&mut writer, &mut body);
        writer.finish()
    }

    pub fn decode<B: Body>(&mut self, bytes: &[u8]) -> Message<B> {
        let mut reader = Reader::new(bytes);
        self.code_outline(&mut reader, &[]);
        let (ticks_later, stamp, mut body): (i64, u8, B) =
            postcard::from_bytes(&self.outline).expect("a codec wrote this");
        self.tick = Tick(self.tick.0.wrapping_add_signed(ticks_later));
        self.code_sums(&mut reader, &mut body);
        Message { tick: self.tick, stamp, body }
    }

    /// A length of 0 stands for the same outline again.
    fn code_outline(&mut self, coder: &mut impl Coder, outline: &[u8]) {
        let length =
            self.outline_lengths.length(coder, if outline == self.outline { 0 } else { outline.len() });
        if length > 0 {
            self.outline =
                (0..length).map(|at| coder.few_bits(8, outline.get(at).copied().unwrap_or(0))).collect();
        }
    }

    fn code_sums(&mut self, coder: &mut impl Coder, body: &mut impl Body) {
        if let Some(sums) = body.sums() {
            let mut distinct = vec![0; self.layout.distinct];
            sums.iter().zip(&self.layout.places).for_each(|(&sum, &place)| distinct[place] = sum);
            self.sums.code(coder, &mut distinct);
            *sums = self.layout.places.iter().map(|&place| distinct[place]).collect();
        }
        for Update { rule, new_keys, columns: values } in body.tables() {
            let new_columns = || self.layout.pushes[*rule].iter().copied().map(Column::new).collect();
            let columns = self.tables.entry(*rule).or_insert_with(new_columns);
            self.spelling.code(coder, new_keys);
            values.resize(columns.len(), Vec::new());
            columns
                .iter_mut()
                .zip(values)
                .for_each(|(column, values)| column.code(coder, new_keys.len(), values));
        }
    }
}

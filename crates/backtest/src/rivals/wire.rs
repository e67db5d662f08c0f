//! The rivals' messages. Each distinct sum is sent once, as a difference from the last one on that link.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::Tick;
use safezone_rules::RuleSet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::tables::Update;

/// From a site. Sums are every rule's, end to end.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Up {
    Heartbeat,
    /// The site's part of a cut. The batches behind it cost one byte for each end, as differences do.
    Sums(Vec<i128>, [u8; 2]),
    /// The same, with the keyed rules that are due.
    Tables(Vec<i128>, [u8; 2], Vec<Update>),
    /// Classic: the sums of a site that has left its zone, or was asked to help.
    Pool(Vec<i128>),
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
    Reference(Vec<i128>, Vec<u64>, usize),
    /// Classic: add your sums to the pool.
    Help,
    /// Classic: count your drift as being this.
    Rebalance(Vec<i128>),
    /// FGM: send your margins.
    Poll,
    /// FGM: count afresh, in these quanta.
    Quanta(Vec<f64>),
}

/// What a [`Codec`] carries.
pub(super) trait Body: Serialize + DeserializeOwned {
    fn sums(&mut self) -> Option<&mut Vec<i128>>;
}

impl Body for Up {
    fn sums(&mut self) -> Option<&mut Vec<i128>> {
        if let Self::Sums(sums, _) | Self::Tables(sums, ..) | Self::Pool(sums) = self {
            Some(sums)
        } else {
            None
        }
    }
}

impl Body for Down {
    fn sums(&mut self) -> Option<&mut Vec<i128>> {
        if let Self::Reference(sums, ..) = self { Some(sums) } else { None }
    }
}

#[derive(Debug, Serialize, Deserialize)]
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
}

impl Layout {
    pub fn of(rules: &RuleSet) -> Self {
        let mut known = BTreeMap::new();
        let sums = rules.rules().iter().flat_map(|rule| rule.pane_indexes.iter().zip(&rule.windows));
        let place = |sum| {
            let next = known.len();
            *known.entry(sum).or_insert(next)
        };
        Self { places: sums.map(place).collect(), distinct: known.len() }
    }
}

/// One end of one direction of a link.
#[derive(Debug)]
pub(super) struct Codec {
    layout: Arc<Layout>,
    tick: Tick,
    sums: Vec<i128>,
}

impl Codec {
    pub fn new(layout: &Arc<Layout>) -> Self {
        Self { layout: layout.clone(), tick: Tick(0), sums: vec![0; layout.distinct] }
    }

    pub fn encode<B: Body>(&mut self, Message { tick, stamp, mut body }: Message<B>) -> Vec<u8> {
        if let Some(sums) = body.sums() {
            let before = self.sums.clone();
            sums.iter().zip(&self.layout.places).for_each(|(&sum, &place)| self.sums[place] = sum);
            *sums = self.sums.iter().zip(before).map(|(now, before)| now - before).collect();
        }
        let ticks_later = tick.0.wrapping_sub(std::mem::replace(&mut self.tick, tick).0).cast_signed();
        postcard::to_allocvec(&(ticks_later, stamp, body)).expect("a vector takes any message")
    }

    pub fn decode<B: Body>(&mut self, bytes: &[u8]) -> Message<B> {
        let (ticks_later, stamp, mut body): (i64, u8, B) =
            postcard::from_bytes(bytes).expect("a codec wrote this");
        self.tick = Tick(self.tick.0.wrapping_add_signed(ticks_later));
        if let Some(sums) = body.sums() {
            self.sums.iter_mut().zip(&*sums).for_each(|(sum, difference)| *sum += difference);
            *sums = self.layout.places.iter().map(|&place| self.sums[place]).collect();
        }
        Message { tick: self.tick, stamp, body }
    }
}

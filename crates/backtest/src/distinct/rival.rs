//! The rival for a distinct count: at every beat, each site pushes the hashes that are new in its window.
//!
//! It is as accurate as the product. Under a limit of over 16,384 it sends only the part of the hashes that leaves so many
//! at the limit. It has its best chance, so its bytes are the least that such a system could send: keys have numbers
//! that cost nothing to agree on, the leader is told for free when a value comes again or leaves, and nothing is
//! acknowledged. So it has only its senders here.

use foldhash::HashMap;
use rayon::prelude::*;
use safezone_protocol::TICK_MS;
use safezone_protocol::timing::Schedule;
use safezone_rules::distinct::{EXACT, HASH_END, Sightings};
use safezone_rules::table::{Limits, Tables};
use safezone_rules::{KeyRef, RuleSet};
use safezone_site::window::Pane;

use crate::meter::wire_bytes;
use crate::trace::Shape;

/// What is no longer in the window is forgotten this often.
const TIDY_TICKS: u64 = 100;

/// All sites' senders, for the first rule of a set.
pub struct HashPush {
    limits: Limits,
    beat_ticks: u64,
    shape: Shape,
    sites: Vec<Sender>,
}

#[derive(Clone, Default)]
struct Sender {
    /// Each key's number, and the bound below which its hashes are sent.
    keys: HashMap<Vec<u8>, (usize, u64)>,
    /// For each key's hash, the first tick whose window lacks it.
    known: HashMap<(usize, u64), u64>,
    unsent: Vec<(usize, u64)>,
    wire_bytes: usize,
    /// Those of the window's first hashes, which a new leader would have to be sent.
    first_bytes: usize,
}

impl HashPush {
    /// Its bytes count once the window is full, as in a replay.
    pub fn new(rules: &RuleSet, tables: &Tables, shape: Shape) -> Self {
        let limits = Limits::new(rules.rules()[0].clone().into(), tables);
        let beat_ticks = Schedule::for_lease(rules.lease_ms()).beat_ticks;
        Self { limits, beat_ticks, shape, sites: vec![Sender::default(); shape.sites] }
    }

    /// Takes each site's pane of the next tick.
    pub(super) fn push(&mut self, tick: u64, panes: &[Pane]) {
        self.sites.par_iter_mut().zip(panes).for_each(|(sender, pane)| {
            sender.see(&self.limits, tick, &pane.sightings()[0]);
            if tick.is_multiple_of(self.beat_ticks) {
                let bytes = wire_bytes(message(tick, std::mem::take(&mut sender.unsent)).len());
                sender.wire_bytes += if tick >= self.shape.fill_ticks { bytes } else { 0 };
            }
            if tick + 1 == self.shape.fill_ticks {
                let hashes = sender.known.iter().filter(|(_, until)| **until > tick).map(|(it, _)| *it);
                sender.first_bytes = wire_bytes(message(tick, hashes.collect()).len());
            }
            if tick.is_multiple_of(TIDY_TICKS) {
                sender.known.retain(|_, until| *until > tick);
            }
        });
    }

    /// What it has sent so far.
    pub fn bytes(&self) -> RivalBytes {
        let seconds = ((self.shape.ticks - self.shape.fill_ticks) * TICK_MS) as f64 / 1e3;
        let rate = |of: fn(&Sender) -> usize| {
            self.sites.iter().map(of).sum::<usize>() as f64 / self.sites.len() as f64 / seconds
        };
        RivalBytes {
            running: rate(|it| it.wire_bytes),
            with_start: rate(|it| it.wire_bytes + it.first_bytes),
        }
    }
}

/// Wire bytes per site per second.
#[derive(Clone, Copy, Debug, Default)]
pub struct RivalBytes {
    /// If its leader has the full window already as the count begins.
    pub running: f64,
    /// If its leader starts empty then, as the product's does in a replay.
    pub with_start: f64,
}

impl Sender {
    fn see(&mut self, limits: &Limits, tick: u64, sightings: &Sightings) {
        let mut entry_of = |key: &[u8]| {
            self.keys.get(key).copied().unwrap_or_else(|| {
                let limit =
                    limits.of(&KeyRef::new(key).to_key()).unwrap_or(limits.rule().default_limit()).limit;
                #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it saturates")]
                let entry = (self.keys.len(), (HASH_END as f64 * EXACT as f64 / limit.threshold()) as u64);
                *self.keys.entry(key.into()).or_insert(entry)
            })
        };
        let (keys, until) =
            (Vec::from_iter(sightings.keys().map(&mut entry_of)), super::expiry(limits.rule(), tick));
        for &(row, hash) in sightings.hashes().iter().filter(|(row, hash)| *hash < keys[*row].1) {
            if self.known.insert((keys[row].0, hash), until).is_none_or(|before| before <= tick) {
                self.unsent.push((keys[row].0, hash));
            }
        }
    }
}

/// Keys and hashes are in order, and each is the step from the one before, as in the product's messages.
fn message(tick: u64, mut hashes: Vec<(usize, u64)>) -> Vec<u8> {
    hashes.sort_unstable();
    let mut last_key = 0;
    let of_key = |entries: &[(usize, u64)]| {
        let steps = entries.iter().scan(0, |last, (_, hash)| Some(hash - std::mem::replace(last, *hash)));
        (entries[0].0 - std::mem::replace(&mut last_key, entries[0].0), Vec::from_iter(steps))
    };
    let keys = Vec::from_iter(hashes.chunk_by(|a, b| a.0 == b.0).map(of_key));
    postcard::to_stdvec(&(tick, keys)).expect("a vector takes any message")
}

//! A host's record: a file of entries that only grows.
//!
//! It holds no records and no sums, since those follow from the plan. What cannot be known beforehand is
//! each batch's acknowledgement, and nearly all of those take three bytes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use safezone_protocol::Tick;
use serde::{Deserialize, Serialize};

use super::Plan;
use crate::bench::meter::Reading;
use crate::cluster::Node;
use crate::oracle::{Ack, Summary};

pub const EXTENSION: &str = "tape";
/// How often a batch's digest is kept, to show that the report regenerates what was sent.
const DIGEST_EVERY: u64 = 256;

/// Names a run, and a host's part in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub host: String,
    pub start_unix_ms: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Entry {
    /// The first entry.
    Label(Label),
    /// Observers keep the plan, so that the records alone make a report.
    Plan(Box<Plan>),
    /// A site's next batch took its log's next position, this many ticks after it was due.
    /// `slot` counts this tape's sites in the order of their first batch.
    Next { slot: u8, lag_ticks: u8 },
    /// Any other batch.
    Batch(Sent),
    /// What a node spent.
    Reading(Reading),
    /// What clients saw, as a deflated list in JSON.
    Seen(Vec<u8>),
    /// A node ended by itself, or by another's hand.
    Ended { node: Node, at_ms: u64 },
    /// A pair lost the member that the plan names.
    MemberLost { site: usize, at_ms: u64 },
    /// Both of its members were ready again.
    MemberBack { site: usize, at_ms: u64 },
}

/// An acknowledged batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    /// Its tick in the scenario.
    pub tick: u64,
    pub ack: Ack,
    pub digest: Option<u64>,
}

pub fn digest(sums: &Summary) -> u64 {
    let mut hasher = DefaultHasher::new();
    sums.hash(&mut hasher);
    hasher.finish()
}

/// The last batch of each site, from which the next is told by its difference.
struct Heads {
    start: Tick,
    slots: Vec<Sent>,
}

impl Heads {
    fn next(&self, slot: u8, lag_ticks: u8) -> Option<Sent> {
        let last = self.slots.get(usize::from(slot))?;
        let (tick, position) = (last.tick + 1, last.ack.position + 1);
        Some(Sent {
            tick,
            ack: Ack { position, tick: self.start + tick + lag_ticks.into(), ..last.ack },
            digest: None,
        })
    }

    fn abbreviate(&self, sent: Sent) -> Option<Entry> {
        let slot = self.slot_of(sent.ack.site)?.try_into().ok()?;
        let lag_ticks = sent.ack.tick.0.checked_sub((self.start + sent.tick).0)?.try_into().ok()?;
        (self.next(slot, lag_ticks)? == sent).then_some(Entry::Next { slot, lag_ticks })
    }

    fn advance(&mut self, sent: Sent) {
        match self.slot_of(sent.ack.site) {
            Some(slot) => self.slots[slot] = sent,
            None => self.slots.push(sent),
        }
    }

    fn slot_of(&self, site: usize) -> Option<usize> {
        self.slots.iter().position(|last| last.ack.site == site)
    }
}

/// A tape, read back.
pub struct Playback {
    pub label: Label,
    /// Each site's batches, in order.
    pub sent: BTreeMap<usize, Vec<Sent>>,
    /// The entries that are not batches.
    pub others: Vec<Entry>,
    heads: Heads,
    whole_bytes: usize,
}

impl Playback {
    /// Reads up to the last whole entry: a power loss may have torn one more.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let Ok((Entry::Label(label), mut rest)) = postcard::take_from_bytes(&bytes) else {
            anyhow::bail!("{} is no host's record", path.display())
        };
        let mut heads = Heads { start: Tick::at(label.start_unix_ms), slots: Vec::new() };
        let (mut by_site, mut others) = (BTreeMap::<usize, Vec<Sent>>::new(), Vec::new());
        while let Ok((entry, after)) = postcard::take_from_bytes(rest) {
            let sent = match entry {
                Entry::Label(_) => break,
                Entry::Next { slot, lag_ticks } => {
                    Some(heads.next(slot, lag_ticks).context("a record is damaged")?)
                }
                Entry::Batch(sent) => Some(sent),
                other => {
                    others.push(other);
                    None
                }
            };
            if let Some(sent) = sent {
                heads.advance(sent);
                by_site.entry(sent.ack.site).or_default().push(sent);
            }
            rest = after;
        }
        Ok(Self { label, sent: by_site, others, heads, whole_bytes: bytes.len() - rest.len() })
    }
}

/// A tape that is being written. Nothing is buffered, so a killed host loses no acknowledgement.
pub struct Tape {
    file: File,
    heads: Heads,
}

impl Tape {
    /// Begins a host's tape, or goes on with it.
    pub fn open(dir: &Path, label: &Label) -> anyhow::Result<Self> {
        let path = PathBuf::from(format!("{}.{EXTENSION}", dir.join(&label.host).display()));
        let file = File::options().create(true).append(true).open(&path);
        let mut file = file.with_context(|| format!("cannot open {}", path.display()))?;
        ensure!(
            file.try_lock().is_ok(),
            "this host's command is running already: it holds {}",
            path.display()
        );
        if file.metadata()?.len() == 0 {
            file.write_all(&postcard::to_stdvec(&Entry::Label(label.clone()))?)?;
        }
        let past = Playback::read(&path)?;
        ensure!(
            past.label == *label,
            "{} is of a run with another start; use new directories",
            path.display()
        );
        file.set_len(past.whole_bytes as u64)?;
        Ok(Self { file, heads: past.heads })
    }

    /// The first tick that a site has not been heard to acknowledge.
    pub fn next_tick(&self, site: usize) -> u64 {
        self.heads.slot_of(site).map_or(0, |slot| self.heads.slots[slot].tick + 1)
    }

    pub fn append_batch(
        &mut self,
        tick: u64,
        ack: Ack,
        sums: impl FnOnce() -> Summary,
    ) -> anyhow::Result<()> {
        let sent = Sent { tick, ack, digest: tick.is_multiple_of(DIGEST_EVERY).then(|| digest(&sums())) };
        self.append(&self.heads.abbreviate(sent).unwrap_or(Entry::Batch(sent)))?;
        self.heads.advance(sent);
        Ok(())
    }

    pub fn append(&mut self, entry: &Entry) -> anyhow::Result<()> {
        self.file.write_all(&postcard::to_stdvec(entry)?).context("cannot append to this host's record")
    }
}

#[cfg(test)]
mod tests {
    use safezone_protocol::LogId;

    use super::*;

    #[test]
    fn a_torn_tape_goes_on_from_its_last_whole_batch_at_three_bytes_each() {
        let (dir, label) = (tempfile::tempdir().unwrap(), Label { host: "a".into(), start_unix_ms: 7000 });
        let path = dir.path().join("a.tape");
        let ack = |tick: u64| Ack {
            site: 9,
            log: LogId(5),
            position: tick + 1,
            tick: Tick(70 + tick + tick / 2000),
            dated: None,
        };
        let fill = |until| {
            let mut tape = Tape::open(dir.path(), &label).unwrap();
            (tape.next_tick(9)..until)
                .for_each(|tick| tape.append_batch(tick, ack(tick), Summary::default).unwrap());
            tape.file
        };
        let file = fill(1000);
        file.set_len(file.metadata().unwrap().len() - 1).unwrap();
        drop(file);
        assert!(fill(4000).metadata().unwrap().len() < 4000 * 3 + 500);
        let acks = Playback::read(&path).unwrap().sent[&9].iter().map(|sent| sent.ack).collect::<Vec<_>>();
        assert_eq!(acks, (0..4000).map(ack).collect::<Vec<_>>());
    }
}

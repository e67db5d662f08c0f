//! The store is a log of records: one for each claim, and one or more for each commit.
//!
//! A record is one byte that names its format, and then a compressed Protocol Buffers message. The messages in
//! `schema` are apart from the protocol's types, so those can change without changing what is stored.

mod alert_state;
mod columns;
mod convert;
mod details;
mod draft;
mod epochs;
mod format_1;
mod inputs;
mod judged_without;
mod lineage;
mod pairs;
mod published;
mod schema;
mod stamp;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, bail};
use bytes::Bytes;
use prost::Message;
use safezone_protocol::store::{Fleet, HighWaterMark, StateRow};
use safezone_protocol::{Epoch, Lineage, SiteId, Term};
use safezone_rules::table::Shard;

pub(crate) use self::draft::Draft;
pub use self::epochs::Epochs;
pub use self::inputs::{ChangeInputs, PackedInputs};
pub use self::published::Published;
pub use self::schema::Manifest;
pub use self::stamp::Stamp;
use crate::ended::Ended;
use crate::json::{Config, Edit};

/// The first byte of every record. A new field does not raise it, since older releases skip fields that they do
/// not know. Only a change that they would misread does: format 3 is format 2 with runs in columns.
const FORMAT: u8 = 3;

/// The most that a record or a note may unpack to.
const UNPACKED_BYTES_MAX: usize = 256 << 20;

/// What one transaction wrote.
#[derive(Debug)]
pub struct Record {
    /// Its name.
    pub stamp: Stamp,
    /// The last epoch before this record. It shows a reader where history has a hole.
    pub previous: Epoch,
    /// The changes.
    pub changes: Vec<Published>,
    /// Replaces the running rules.
    pub config: Option<Config>,
    /// The rules that `config` removes or gives another meaning.
    pub ended_rules: BTreeSet<String>,
    /// Replaces the fleet.
    pub fleet: Option<Arc<Fleet>>,
    /// Rows of tables.
    pub shards: Vec<Arc<Shard>>,
    /// Replaces the tables.
    pub manifest: Option<Manifest>,
    /// Replaces the lineage.
    pub lineage: Option<Arc<Lineage>>,
    /// In a claim, the last term that was claimed from a store that had gone backward. Otherwise 0.
    pub mended_in: Term,
    /// The last term that restates every key.
    pub restated_in: Term,
    /// In a claim, the last record that its author's copy had taken in.
    pub follows: Option<Stamp>,
    /// Replaces all high-water marks.
    pub marks: Option<Arc<BTreeMap<SiteId, HighWaterMark>>>,
    /// Replaces the sites' last sums.
    pub last_sums: Option<Arc<[u8]>>,
    /// Sets the states of alerts, or removes them, in order.
    pub alerts: Vec<StateRow>,
    /// The incidents that end with no change to say so.
    pub(crate) ended_incidents: Vec<Ended>,
    /// Its share of a checkpoint.
    pub checkpoint: Option<CheckpointPart>,
    /// Who changed the rules or the fleet.
    pub edit: Option<Edit>,
    /// Its size before compression.
    pub bytes: usize,
}

/// One record's share of a checkpoint. It describes the store as it was just before that record.
#[derive(Debug)]
pub struct CheckpointPart {
    /// Whether a checkpoint begins with it.
    pub is_first: bool,
    /// The next states.
    pub states: Vec<StateRow>,
    /// In the last part only: the epochs of all the changes that are still in force.
    pub in_force: Option<Epochs>,
}

/// A record in its binary form.
#[derive(Clone, Debug)]
pub struct Packed(pub Bytes);

impl Packed {
    fn of(record: &schema::Record) -> anyhow::Result<Self> {
        Ok(Self([&[FORMAT], &compress(&record.encode_to_vec())?[..]].concat().into()))
    }

    /// Reads it, or says why this release cannot.
    pub fn unpack(&self) -> anyhow::Result<Record> {
        let (&format, compressed) = self.0.split_first().context("a stored record is empty")?;
        if format > FORMAT {
            bail!("the store has format {format}, and this release reads {FORMAT}; upgrade this coordinator")
        }
        let read = || {
            let plain = decompress(compressed)?;
            let record =
                if format == 1 { format_1::read(&plain)? } else { schema::Record::decode(&plain[..])? };
            convert::record(record, plain.len())
        };
        read().context("a stored record is damaged")
    }
}

/// Compresses with a checksum, because redb verifies its own only after a crash.
pub fn compress(plain: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.include_checksum(true)?;
    compressor.compress(plain)
}

/// Undoes [`compress`].
pub fn decompress(compressed: &[u8]) -> std::io::Result<Vec<u8>> {
    let size = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten().unwrap_or(0);
    zstd::bulk::decompress(compressed, usize::try_from(size).unwrap_or(usize::MAX).min(UNPACKED_BYTES_MAX))
}

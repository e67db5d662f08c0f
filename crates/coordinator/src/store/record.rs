//! The store is a log of records: one for each claim and each commit. This is their binary form.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, bail};
use bytes::Bytes;
use safezone_protocol::store::{AlertState, Commit, Fleet, Mark};
use safezone_protocol::{
    AlertId, Change, CoordinatorId, Cut, Epoch, Inputs, LogId, SiteId, Span, Status, Term,
};
use serde::{Deserialize, Serialize};

use crate::json::Config;

/// The first byte of every record.
const FORMAT: u8 = 1;

/// The most that a record may unpack to.
const UNPACKED_BYTES_MAX: usize = 256 << 20;

/// Names a record, and orders it. No two records get the same stamp. The default stands for an empty store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub term: Term,
    /// Rises with each record that the author tries to write.
    pub number: u64,
    pub author: CoordinatorId,
    /// Random for each process. Two may try for the same term, and by mistake even under the same name.
    pub incarnation: u64,
}

/// Padded, so that the text sorts as the stamp does.
impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { term, number, author, incarnation } = self;
        write!(f, "{:012}.{number:012}.{:03}.{incarnation:016x}", term.0, author.0)
    }
}

impl FromStr for Stamp {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let [term, number, author, incarnation] = text.split('.').collect::<Vec<_>>()[..] else {
            bail!("{text:?} does not name a record");
        };
        Ok(Self {
            term: Term(term.parse()?),
            number: number.parse()?,
            author: CoordinatorId(author.parse()?),
            incarnation: u64::from_str_radix(incarnation, 16)?,
        })
    }
}

/// What one transaction writes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    pub stamp: Stamp,
    /// The last epoch before this record. It shows a reader where history has a hole.
    pub previous: Epoch,
    /// Each change with its cut's inputs taken out, and their index in `inputs`.
    pub changes: Vec<(Change, Option<usize>)>,
    pub config: Option<Config>,
    pub fleet: Option<Arc<Fleet>>,
    pub marks: Option<Arc<BTreeMap<SiteId, Mark>>>,
    pub alerts: Vec<(AlertId, Option<AlertState>)>,
    inputs: Vec<Columns>,
}

/// A record in its binary form.
#[derive(Clone, Debug)]
pub struct Packed(pub Bytes);

impl Record {
    pub fn new(stamp: Stamp, previous: Epoch, commit: &Commit) -> Self {
        let mut cuts = Vec::new();
        let changes = commit.changes.iter().map(|change| take_inputs(change.clone(), &mut cuts)).collect();
        let config = commit
            .rules
            .as_ref()
            .map(|rules| Config { version: rules.version, source: rules.set.source().into() });
        let inputs = cuts.iter().map(|cut| Columns::of(&cut.inputs)).collect();
        Self {
            stamp,
            previous,
            changes,
            config,
            fleet: commit.fleet.clone(),
            marks: commit.marks.clone(),
            alerts: commit.alerts.clone(),
            inputs,
        }
    }

    pub fn inputs(&self, index: usize) -> Option<Vec<Inputs>> {
        self.inputs.get(index).map(Columns::rows)
    }

    pub fn pack(&self) -> Packed {
        let plain = postcard::to_stdvec(self).expect("a record is plain data");
        let compress = || {
            let mut compressor = zstd::bulk::Compressor::new(zstd::DEFAULT_COMPRESSION_LEVEL)?;
            // redb checks its own checksums only after a crash.
            compressor.include_checksum(true)?;
            compressor.compress(&plain)
        };
        let compressed = compress().expect("compressing in memory cannot fail");
        Packed([&[FORMAT], &compressed[..]].concat().into())
    }
}

impl Packed {
    /// The record, and its size before compression.
    pub fn unpack(&self) -> anyhow::Result<(Record, usize)> {
        let Some((&FORMAT, compressed)) = self.0.split_first() else {
            bail!("a stored record has a format that this release does not know; upgrade this coordinator");
        };
        let size = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten().unwrap_or(0);
        let plain = zstd::bulk::decompress(compressed, UNPACKED_BYTES_MAX.min(size as usize))
            .context("a stored record is damaged")?;
        Ok((postcard::from_bytes(&plain).context("a stored record is damaged")?, plain.len()))
    }
}

/// Moves a change's inputs to `cuts`, where rules with the same window share one entry.
fn take_inputs(mut change: Change, cuts: &mut Vec<Arc<Cut>>) -> (Change, Option<usize>) {
    let decision = match &mut change.status {
        Status::Safe(decision) | Status::Firing(decision) => Some(decision),
        Status::Uncertain { partial, .. } => partial.as_mut(),
    };
    let index = decision.map(|decision| {
        let bare = Cut { inputs: Vec::new(), excluded: decision.cut.excluded.clone(), ..*decision.cut };
        let cut = std::mem::replace(&mut decision.cut, Arc::new(bare));
        cuts.iter().position(|known| *known == cut).unwrap_or_else(|| {
            cuts.push(cut);
            cuts.len() - 1
        })
    });
    (change, index)
}

/// A cut's inputs, column by column. Cuts over different windows differ only in `lengths`, so
/// compression stores the other columns once.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Columns {
    site_steps: Vec<u32>,
    logs: Vec<[u8; 8]>,
    lasts: Vec<u64>,
    /// 0 for an empty window.
    lengths: Vec<u64>,
}

impl Columns {
    fn of(rows: &[Inputs]) -> Self {
        let mut columns = Self::default();
        let mut site = 0;
        for row in rows {
            columns.site_steps.push(row.site.0.wrapping_sub(site));
            site = row.site.0;
            columns.logs.push(row.log.0.to_le_bytes());
            columns.lasts.push(row.span.map_or(0, |span| span.last));
            columns
                .lengths
                .push(row.span.map_or(0, |span| span.last.wrapping_sub(span.first).wrapping_add(1)));
        }
        columns
    }

    fn rows(&self) -> Vec<Inputs> {
        let mut site = 0u32;
        let columns = self.site_steps.iter().zip(&self.logs).zip(&self.lasts).zip(&self.lengths);
        let row = |(((step, log), &last), &length): (((&u32, &[u8; 8]), &u64), &u64)| {
            site = site.wrapping_add(*step);
            let span = (length > 0).then(|| Span { first: last.wrapping_sub(length - 1), last });
            Inputs { site: SiteId(site), log: LogId(u64::from_le_bytes(*log)), span }
        };
        columns.map(row).collect()
    }
}

/// Compresses with a checksum, because redb verifies its own only after a crash.
pub fn compress(plain: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    compressor.include_checksum(true)?;
    compressor.compress(plain)
}

pub fn decompress(compressed: &[u8]) -> std::io::Result<Vec<u8>> {
    let size = zstd::zstd_safe::get_frame_content_size(compressed).ok().flatten().unwrap_or(0);
    zstd::bulk::decompress(compressed, usize::try_from(size).unwrap_or(usize::MAX).min(UNPACKED_BYTES_MAX))
}

//! Every batch that a site acknowledged, reduced to its sums.

use std::collections::BTreeMap;

use safezone_protocol::{LogId, Tick};
use safezone_rules::Batch;
use serde::{Deserialize, Serialize};

use super::Summarizer;

/// A site's answer to a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// The number in the site's name.
    pub site: usize,
    /// The log that holds the batch.
    pub log: LogId,
    /// Its place in that log.
    pub position: u64,
    /// The tick that it was stamped with.
    pub tick: Tick,
}

/// The acknowledged inputs of a run, or of one host's part in it.
///
/// Add each batch once. One that got no answer may be in the log all the same, so send it again with the
/// same idempotency key until it has one.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Entries", into = "Entries")]
pub struct Ledger {
    summarizer: Summarizer,
    pub(super) entries: Entries,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Entries {
    sources: Vec<String>,
    /// The whole fleet's sums over each tick.
    pub totals: BTreeMap<u64, Vec<i128>>,
    pub sites: BTreeMap<usize, SiteEntries>,
    /// The only sites whose own sums are kept, if not all.
    detailed: Option<Vec<usize>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct SiteEntries {
    /// In order of tick and position.
    pub rows: Vec<Row>,
    /// The rows' sums, as variable-length integers.
    packed: Vec<u8>,
}

/// One batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Row {
    pub tick: Tick,
    pub position: u64,
    pub log: LogId,
    /// Where its sums are packed, if they were kept.
    offset: Option<u32>,
}

impl Ledger {
    /// For a run that uses these configurations, in the order of their versions.
    pub fn new(sources: &[&str]) -> anyhow::Result<Self> {
        Entries { sources: sources.iter().map(ToString::to_string).collect(), ..Entries::default() }
            .try_into()
    }

    /// From now on, keeps the sums of other sites only as a total, which takes far less room. A cut that
    /// leaves out one of those others cannot be judged, so name every site that is to fail.
    pub fn keep_sums_only_of(&mut self, sites: Vec<usize>) {
        self.entries.detailed = Some(sites);
    }

    /// What turns records into the sums for [`Self::add_sums`].
    pub fn summarizer(&self) -> &Summarizer {
        &self.summarizer
    }

    /// Notes an acknowledged batch.
    pub fn add(&mut self, ack: Ack, batch: &Batch) {
        self.add_sums(ack, &self.summarizer.sums(batch));
    }

    /// Notes an acknowledged batch by its sums. With one configuration, those are its pane.
    pub fn add_sums(&mut self, ack: Ack, sums: &[i128]) {
        self.entries.add_total(ack.tick.0, sums);
        let detailed = self.entries.detailed.as_ref().is_none_or(|sites| sites.contains(&ack.site));
        let site = self.entries.sites.entry(ack.site).or_default();
        let offset = u32::try_from(site.packed.len()).ok().filter(|_| detailed);
        if offset.is_some() {
            postcard::to_io(sums, &mut site.packed).expect("writing to memory cannot fail");
        }
        let at = site.rows.partition_point(|row| (row.tick, row.position) <= (ack.tick, ack.position));
        site.rows.insert(at, Row { tick: ack.tick, position: ack.position, log: ack.log, offset });
    }

    /// Takes in the ledger of other sites, as from another host.
    ///
    /// # Panics
    /// If the two have a site in common, or are for different configurations.
    pub fn merge(&mut self, other: Self) {
        assert_eq!(self.entries.sources, other.entries.sources, "the ledgers are of different runs");
        other.entries.totals.iter().for_each(|(tick, sums)| self.entries.add_total(*tick, sums));
        for (site, entries) in other.entries.sites {
            assert!(self.entries.sites.insert(site, entries).is_none(), "site {site} is in both ledgers");
        }
    }

    /// A site's batches, in order of tick and position.
    pub(crate) fn rows(&self, site: usize) -> &[Row] {
        self.entries.sites.get(&site).map_or(&[], |site| &site.rows)
    }

    /// One batch's sums, if they were kept.
    pub(super) fn sums(&self, site: usize, row: &Row) -> Option<Vec<i128>> {
        postcard::from_bytes(self.entries.sites[&site].packed.get(row.offset? as usize..)?).ok()
    }
}

impl Entries {
    fn add_total(&mut self, tick: u64, sums: &[i128]) {
        let total = self.totals.entry(tick).or_insert_with(|| vec![0; sums.len()]);
        total.iter_mut().zip(sums).for_each(|(total, sum)| *total += sum);
    }
}

impl TryFrom<Entries> for Ledger {
    type Error = anyhow::Error;

    fn try_from(entries: Entries) -> anyhow::Result<Self> {
        let sources: Vec<&str> = entries.sources.iter().map(String::as_str).collect();
        Ok(Self { summarizer: Summarizer::new(&sources)?, entries })
    }
}

impl From<Ledger> for Entries {
    fn from(ledger: Ledger) -> Self {
        ledger.entries
    }
}

//! Every batch that a site acknowledged, reduced to its sums.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::{LogId, Tick};
use safezone_rules::{Batch, RuleSet};
use serde::{Deserialize, Serialize};

use super::backdated::{Backdated, Dates};
use super::keys::{Numbering, Series, put, take};
use super::{Key, Rows, Summarizer, Summary};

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
    /// Its date, if that is earlier.
    #[serde(default)]
    pub dated: Option<Tick>,
}

/// The acknowledged inputs of a run.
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
    /// The whole fleet's sums over each tick, but for `backdated`.
    pub totals: BTreeMap<u64, Vec<i128>>,
    /// The same for each keyed rule.
    pub keyed: Vec<Series>,
    #[serde(default)]
    pub backdated: Vec<Backdated>,
    pub numbering: Numbering,
    /// In order.
    #[serde(default)]
    pub row_edits: Vec<super::RowEdit>,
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
    /// Its sums for each keyed rule.
    pub keyed: Vec<Series>,
}

/// One batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Row {
    pub tick: Tick,
    pub position: u64,
    pub log: LogId,
    /// Its date, if that is before its tick. Its sums then count as zeros here, and are among [`Entries::backdated`].
    #[serde(default)]
    pub dated: Option<Tick>,
    /// Where its sums are packed, if they were kept.
    offset: u32,
}

impl Ledger {
    /// For a run that uses these configurations, in the order of their versions.
    pub fn new(sources: &[&str]) -> anyhow::Result<Self> {
        Entries { sources: sources.iter().map(ToString::to_string).collect(), ..Entries::default() }
            .try_into()
    }

    /// For a replay, which has only sums. No [`Oracle`](super::Oracle) then stands for a distinct rule.
    pub fn of_sums(source: &str) -> anyhow::Result<Self> {
        let entries = Entries { sources: vec![source.into()], ..Entries::default() };
        Ok(Self { summarizer: Summarizer::with(&[source], false)?, entries })
    }

    /// Before anything is added: keeps the sums of other sites only as a total, which takes far less room. A cut that
    /// leaves out one of those others cannot be judged, so name every site that is to fail.
    pub fn keep_sums_only_of(&mut self, sites: Vec<usize>) {
        self.entries.detailed = Some(sites);
    }

    /// Notes an edit of the table. Edits come in order.
    pub fn edit_row(&mut self, edit: super::RowEdit) {
        self.entries.row_edits.push(edit);
    }

    /// When each row was being edited.
    pub(crate) fn row_edits_ms(&mut self) -> impl Iterator<Item = &mut std::ops::Range<u64>> {
        self.entries.row_edits.iter_mut().map(|edit| &mut edit.when_ms)
    }

    /// What turns records into the sums for [`Self::add_summary`].
    pub fn summarizer(&self) -> &Summarizer {
        &self.summarizer
    }

    /// The configurations, in order.
    pub fn configs(&self) -> &[Arc<RuleSet>] {
        &self.summarizer.configs
    }

    /// The number of a key in [`Rows`]. Keys are numbered from 0, in the order in which they are first met.
    pub fn number(&mut self, key: &Key) -> u32 {
        self.entries.numbering.number(key)
    }

    /// Notes an acknowledged batch.
    pub fn add(&mut self, ack: Ack, batch: &Batch) {
        self.add_summary(ack, &self.summarizer.summarize(batch));
    }

    /// The same, for a batch that has been added up already.
    pub fn add_summary(&mut self, ack: Ack, summary: &Summary) {
        let mut number = |groups: &Vec<(Key, Vec<i128>)>| Rows {
            keys: groups.iter().map(|(key, _)| self.entries.numbering.number(key)).collect(),
            sums: groups.iter().flat_map(|(_, sums)| sums).copied().collect(),
        };
        let groups: Vec<Rows> = summary.groups.iter().map(&mut number).collect();
        self.add_sums(ack, &summary.panes, &groups);
    }

    /// The same, given its panes and its rows under each keyed rule.
    pub fn add_sums(&mut self, ack: Ack, panes: &[i128], groups: &[Rows]) {
        if let Some(Tick(dated)) = ack.dated {
            let dates = Dates { tick: ack.tick.0, dated };
            self.entries.backdated.push(Backdated {
                site: ack.site,
                dates,
                panes: panes.into(),
                groups: groups.into(),
            });
            return self.add_to_site(ack, &vec![0; panes.len()], &[]);
        }
        self.add_up(ack.tick, panes, groups, Series::add);
        self.add_to_site(ack, panes, groups);
    }

    /// Half of [`Self::add_sums`]. A replay, whose cuts name no batches, adds up all sites and calls this once.
    pub fn add_to_total(&mut self, tick: Tick, panes: &[i128], groups: &[Rows]) {
        self.add_up(tick, panes, groups, Series::add_whole);
    }

    fn add_up(&mut self, tick: Tick, panes: &[i128], groups: &[Rows], add: fn(&mut Series, u64, &Rows)) {
        let Entries { totals, keyed, .. } = &mut self.entries;
        let total = totals.entry(tick.0).or_default();
        total.resize(total.len().max(panes.len()), 0);
        total.iter_mut().zip(panes).for_each(|(total, sum)| *total += sum);
        keyed.resize_with(keyed.len().max(groups.len()), Series::default);
        keyed.iter_mut().zip(groups).for_each(|(series, rows)| add(series, tick.0, rows));
    }

    /// The other half, which a replay needs only for the sites that go down.
    pub fn add_to_site(&mut self, ack: Ack, panes: &[i128], groups: &[Rows]) {
        let is_detailed = self.has_sums_of(ack.site);
        let site = self.entries.sites.entry(ack.site).or_default();
        let offset = u32::try_from(site.packed.len()).expect("one site's sums take less than 4 GiB");
        if is_detailed {
            put(&mut site.packed, panes.len() as i128);
            panes.iter().for_each(|sum| put(&mut site.packed, *sum));
            site.keyed.resize_with(site.keyed.len().max(groups.len()), Series::default);
            site.keyed.iter_mut().zip(groups).for_each(|(series, rows)| series.append(ack.tick.0, rows));
        }
        let at = site.rows.partition_point(|row| (row.tick, row.position) <= (ack.tick, ack.position));
        site.rows.insert(
            at,
            Row { tick: ack.tick, position: ack.position, log: ack.log, dated: ack.dated, offset },
        );
    }

    /// A site's batches, in order of tick and position.
    pub(crate) fn rows(&self, site: usize) -> &[Row] {
        self.entries.sites.get(&site).map_or(&[], |site| &site.rows)
    }

    /// Whether a site's own sums are kept.
    pub(super) fn has_sums_of(&self, site: usize) -> bool {
        self.entries.detailed.as_ref().is_none_or(|sites| sites.contains(&site))
    }

    /// The panes of one batch of a site whose sums are kept.
    pub(super) fn sums(&self, site: usize, row: &Row) -> Vec<i128> {
        let mut bytes = &self.entries.sites[&site].packed[row.offset as usize..];
        let mut sums = vec![0; usize::try_from(take(&mut bytes)).expect("they were kept")];
        sums.fill_with(|| take(&mut bytes));
        sums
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

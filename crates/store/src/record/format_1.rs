//! Reads the first format of a record, which is in postcard's encoding. The order of these fields and variants is the format.

use std::collections::BTreeMap;

use anyhow::Context;
use safezone_protocol::{CoordinatorId, Term};
use serde::Deserialize;

use super::inputs::Columns;
use super::{Stamp, schema};

#[derive(Deserialize)]
struct Record {
    stamp: (Term, u64, CoordinatorId, u64),
    previous_epoch: u64,
    /// Each with the index of its cut's inputs.
    changes: Vec<(Change, Option<usize>)>,
    config: Option<(u64, String)>,
    /// Its version, and each site's name and whether it has retired.
    fleet: Option<(u64, Vec<(String, bool)>)>,
    marks: Option<BTreeMap<u32, Mark>>,
    inputs: Vec<Columns>,
}

#[derive(Deserialize)]
struct Change {
    epoch: u64,
    rule: String,
    rules_version: u64,
    at_unix_ms: u64,
    status: Status,
}

#[derive(Deserialize)]
enum Status {
    Safe(Decision),
    Firing(Decision),
    Uncertain { reason: Reason, missing: Vec<u32>, partial: Option<Decision> },
}

#[derive(Deserialize)]
struct Decision {
    value: f64,
    across: bool,
    /// Its tick, its fleet's version, and a list that is always empty.
    cut: (u64, u64, Vec<u8>),
    movers: Vec<(u32, f64)>,
    moved_since: Option<u64>,
}

#[derive(Deserialize)]
enum Reason {
    MissingSites,
    DuplicateSite(u32),
    Incomplete(u32, Caveat),
    Flapping(u32),
    Undefined(Undefined),
}

#[derive(Deserialize)]
enum Caveat {
    Filling,
    LacksField(String),
    ShortLog,
    LostInput,
}

#[derive(Deserialize)]
enum Undefined {
    TooFewRecords,
    NoVariance,
    OutOfDomain,
}

#[derive(Deserialize)]
struct Mark {
    log: u64,
    position: u64,
    tick: u64,
    lost_through: Option<u64>,
}

/// The same record in the present format.
pub fn read(plain: &[u8]) -> anyhow::Result<schema::Record> {
    let old: Record = postcard::from_bytes(plain)?;
    let (term, number, author, incarnation) = old.stamp;
    let member = |(name, retired)| schema::Member { name, retired, ..Default::default() };
    let mark = |(site, Mark { log, position, tick, lost_through })| schema::HighWaterMark {
        site,
        log,
        position,
        tick,
        lost_through,
        ..Default::default()
    };
    let mut record = schema::Record {
        stamp: Stamp { term, number, author, incarnation }.to_string(),
        previous_epoch: old.previous_epoch,
        config: old.config.map(|(version, source)| schema::Config { version, source, ..Default::default() }),
        fleet: old.fleet.map(|(version, sites)| schema::Fleet {
            version,
            sites: sites.into_iter().map(member).collect(),
            ..Default::default()
        }),
        marks: old.marks.map(|marks| schema::HighWaterMarks { marks: marks.into_iter().map(mark).collect() }),
        ..Default::default()
    };
    for (change, inputs) in old.changes {
        change.add_to(&mut record, inputs.and_then(|index| old.inputs.get(index)))?;
    }
    Ok(record)
}

impl Change {
    fn add_to(self, record: &mut schema::Record, inputs: Option<&Columns>) -> anyhow::Result<()> {
        let Self { epoch, rule, rules_version, at_unix_ms, status } = self;
        let is_firing = matches!(status, Status::Firing(_));
        let mut change =
            schema::Change { epoch, rule, rules_version, at_unix_ms, is_firing, ..Default::default() };
        let decision = match status {
            Status::Safe(decision) | Status::Firing(decision) => {
                // This format has no states of alerts. One fires if its last certain status says so.
                let whole = schema::Track { firing: true, ..Default::default() };
                let state = is_firing.then(|| schema::AlertState {
                    whole: Some(whole.clone()),
                    partial: Some(whole),
                    ..Default::default()
                });
                record.alerts.push(schema::Alert { rule: change.rule.clone(), state, ..Default::default() });
                Some(decision)
            }
            Status::Uncertain { reason, mut missing, partial } => {
                if let Reason::Flapping(site) = reason {
                    missing.extend((!missing.contains(&site)).then_some(site));
                }
                change.reason = Some(reason.into());
                change.missing_list = Some(record.site_lists.len().try_into()?);
                record.site_lists.push(schema::SiteList { sites: missing });
                partial
            }
        };
        if let Some(decision) = decision {
            change.decision =
                Some(decision.add_to(record, inputs.context("a change names a cut that its record lacks")?)?);
        }
        record.changes.push(change);
        Ok(())
    }
}

impl Decision {
    fn add_to(self, record: &mut schema::Record, inputs: &Columns) -> anyhow::Result<schema::Decision> {
        let Self { value, across, cut: (tick, fleet_version, _), movers, moved_since } = self;
        let (cut, inputs) = (record.cuts.len().try_into()?, postcard::to_stdvec(inputs)?.into());
        record.cuts.push(schema::Cut { tick, fleet_version, inputs, ..Default::default() });
        let mover = |(site, moved_by)| schema::Mover { site, moved_by, ..Default::default() };
        Ok(schema::Decision {
            value: Some(value),
            across,
            cut,
            movers: movers.into_iter().map(mover).collect(),
            moved_since,
            sums: postcard::to_stdvec::<[i128]>(&[])?,
            ..Default::default()
        })
    }
}

impl From<Reason> for schema::Reason {
    fn from(reason: Reason) -> Self {
        let (code, site) = match reason {
            Reason::MissingSites | Reason::Flapping(_) => ("missing_sites", 0),
            Reason::DuplicateSite(site) => ("duplicate_site", site),
            Reason::Incomplete(site, Caveat::Filling) => ("filling", site),
            Reason::Incomplete(site, Caveat::LacksField(field)) => {
                return Self { code: "lacks_field".into(), site, field };
            }
            Reason::Incomplete(site, Caveat::ShortLog) => ("short_log", site),
            Reason::Incomplete(site, Caveat::LostInput) => ("lost_input", site),
            Reason::Undefined(Undefined::TooFewRecords) => ("too_few_records", 0),
            Reason::Undefined(Undefined::NoVariance) => ("no_variance", 0),
            Reason::Undefined(Undefined::OutOfDomain) => ("out_of_domain", 0),
        };
        Self { code: code.into(), site, field: String::new() }
    }
}

//! Merges the hosts' records into the evidence of one run.
//!
//! With customers, the report has to draw every record again. It keeps the own sums only of the sites that the faults
//! name, which take about 150 MB each.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use flate2::read::DeflateDecoder;
use rayon::prelude::*;
use safezone_protocol::TICK_MS;

use super::pairs::Spell;
use super::tape::{self, Entry, Playback, Sent};
use super::{Pair, Plan, faults, outages};
use crate::bench::clients::Seen;
use crate::bench::meter::Reading;
use crate::bench::{Evidence, Intake, Silences};
use crate::clock;
use crate::oracle::{Ack, Ledger, Rows};
use crate::promises::{Applied, Record};
use crate::scenario::Traffic;

/// How deep below a directory tapes are looked for.
const DEPTH: usize = 4;
/// How many ticks of every site are worked out at a time.
const REPLAY_TICKS: u64 = 10;

/// All the tapes' entries, by kind.
#[derive(Default)]
struct Merged {
    plan: Option<Plan>,
    sent: BTreeMap<usize, Vec<Sent>>,
    seen: Vec<Seen>,
    readings: Vec<Reading>,
    injected: Vec<(u64, String)>,
    spells: BTreeMap<usize, Spell>,
}

/// Reads every tape under `dirs`. Those of a run that is still going are judged as far as they all reach.
pub fn gather(dirs: &[PathBuf], faults_file: Option<&Path>) -> anyhow::Result<Evidence> {
    let (start_ms, Merged { plan, sent, seen, readings, mut injected, spells }) = merge(dirs)?;
    let plan = plan.context("no observer's record is among these")?;
    let traffic = plan.story.traffic()?;
    let time_of = |tick: u64| start_ms + tick * TICK_MS;

    let (mut sightings, cuts) = Seen::separate(seen);
    let mut until_ms =
        time_of(traffic.ticks()).min(sightings.last().context("the observers saw nothing")?.at_ms);
    for (site, host) in plan.sites.iter().enumerate() {
        let last = sent.get(&site).and_then(|batches| batches.last());
        let last =
            last.with_context(|| format!("no batch of site-{site} is on record; is {host}'s record here?"))?;
        until_ms = until_ms.min((last.ack.tick - 1).end_ms());
    }
    if until_ms + 1000 < time_of(traffic.ticks()) {
        eprintln!(
            "Some records end early: judging only up to start + {} s.",
            until_ms.saturating_sub(start_ms) / 1000
        );
    }
    sightings.retain(|sighting| sighting.at_ms < until_ms);
    let other_keys = sightings.extract_if(.., |seen| Traffic::is_bystander(&seen.status.group)).collect();

    let due = plan.pairs.iter().filter(|(_, pair)| start_ms + pair.at_s * 1000 < until_ms);
    let outcome = |(site, pair): (&usize, &Pair)| {
        pair.outcome(*site, spells.get(site).copied().unwrap_or_default(), &sent[site])
    };
    let member_losses = Vec::from_iter(due.map(outcome));
    injected.extend(member_losses.iter().filter_map(|loss| Some((loss.at_unix_ms?, loss.what.clone()))));

    let file = faults_file.map(faults::read).transpose()?.unwrap_or_default();
    let mut faults = faults::of_pairs(&file.fault, &plan);
    for fault in file.fault {
        faults.extend(fault.faults(&plan)?);
        injected.push((fault.began_ms(), fault.what));
    }
    faults.extend(file.duplicate.iter().map(|duplicate| duplicate.fault(traffic.rules().lease_ms())));
    faults.extend(outages::faults(&plan, start_ms));
    let mut ledger = Ledger::new(&[traffic.rules().source()])?;
    if !traffic.keys().is_empty() {
        traffic.keys().iter().for_each(|key| _ = ledger.number(&key.values().map(String::from).collect()));
        // Every site's own sums for every customer would take over 100 GB.
        ledger.keep_sums_only_of(faults.iter().filter_map(|fault| fault.kind.site()).collect());
    }
    let (ledger, intake) = regenerate(&traffic, &sent, ledger)?;
    let (sites, coordinators, configs) = (plan.sites.len(), plan.coordinators.len(), vec![Applied::FIRST]);
    let from_ms = time_of(traffic.fill_ticks());
    let record = Record {
        has_incidents: true,
        configs,
        from_ms,
        until_ms,
        sightings,
        cuts,
        faults,
        maintenance: file.maintenance.iter().map(faults::SiteLeave::maintenance).collect(),
        other_keys,
        ..Record::new(sites, coordinators, ledger)
    };
    let silences = Some(Silences::of(&record));
    let stretches =
        traffic.stretches().map(|(name, ticks)| (name.into(), time_of(ticks.start)..time_of(ticks.end)));
    Ok(Evidence {
        record,
        intake,
        readings,
        injected,
        stretches: stretches.collect(),
        silences,
        member_losses,
        prometheus: None,
    })
}

fn merge(dirs: &[PathBuf]) -> anyhow::Result<(u64, Merged)> {
    let mut paths = Vec::new();
    dirs.iter().try_for_each(|dir| find_tapes(dir, DEPTH, &mut paths))?;
    let (mut start_ms, mut merged) = (None, Merged::default());
    for path in paths {
        let Playback { label, sent, others, .. } = Playback::read(&path)?;
        let is_same_run = *start_ms.get_or_insert(label.start_unix_ms) == label.start_unix_ms;
        ensure!(is_same_run, "{} is of a run with another start", path.display());
        for (site, batches) in sent {
            ensure!(merged.sent.insert(site, batches).is_none(), "{}'s record is here twice", label.host);
        }
        others.into_iter().try_for_each(|entry| merged.add(entry))?;
    }
    Ok((start_ms.context("there is no host's record in those directories")?, merged))
}

impl Merged {
    fn add(&mut self, entry: Entry) -> anyhow::Result<()> {
        match entry {
            Entry::Plan(plan) => self.plan = Some(*plan),
            Entry::Reading(reading) => self.readings.push(reading),
            Entry::Seen(packed) => {
                let json = std::io::read_to_string(DeflateDecoder::new(&packed[..]))?;
                self.seen.extend(serde_json::from_str::<Vec<Seen>>(&json)?);
            }
            Entry::Ended { node, at_ms } => self.injected.push((at_ms, format!("{node:?} ended"))),
            Entry::MemberLost { site, at_ms } => self.spells.entry(site).or_default().lost_ms = Some(at_ms),
            Entry::MemberBack { site, at_ms } => self.spells.entry(site).or_default().back_ms = Some(at_ms),
            Entry::Label(_) | Entry::Next { .. } | Entry::Batch(_) => {}
        }
        Ok(())
    }
}

fn find_tapes(dir: &Path, depth: usize, found: &mut Vec<PathBuf>) -> anyhow::Result<()> {
    for entry in dir.read_dir().with_context(|| format!("cannot list {}", dir.display()))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == tape::EXTENSION) {
            found.push(path);
        } else if depth > 0 && path.is_dir() {
            find_tapes(&path, depth - 1, found)?;
        }
    }
    Ok(())
}

/// Works out again what each acknowledged batch held. All sites move on together, a few ticks at a time, because
/// the ledger adds up keyed sums cheaply only for the latest ticks.
fn regenerate(
    traffic: &Arc<Traffic>,
    sent: &BTreeMap<usize, Vec<Sent>>,
    mut ledger: Ledger,
) -> anyhow::Result<(Ledger, Intake)> {
    let ticks = sent.values().flatten().map(|batch| batch.tick + 1).max().unwrap_or(0);
    let bar = clock::progress("replaying the load", ticks);
    let mut sites: Vec<_> = sent.iter().map(|(&site, batches)| (traffic.site(site), &batches[..])).collect();
    let (mut intake, summarizer) = (Intake::default(), ledger.summarizer().clone());
    for end in (1..=ticks.div_ceil(REPLAY_TICKS)).map(|block| block * REPLAY_TICKS) {
        let drawn = sites.par_iter_mut().flat_map_iter(|(source, batches)| {
            let due;
            (due, *batches) = batches.split_at(batches.partition_point(|batch| batch.tick < end));
            due.iter().map(|&Sent { tick, ack, digest }| {
                let mut pane = vec![0; traffic.rules().pane_keys().len()];
                source.pane(tick, &mut pane);
                ensure!(
                    digest
                        .is_none_or(|digest| digest
                            == tape::digest(&summarizer.summarize(&source.judged_batch(tick)))),
                    "site-{} was sent other records at tick {tick}; report with the hosts' own binary",
                    ack.site
                );
                Ok(Drawn { ack, pane, groups: source.rows(tick), records: source.records() as u64 })
            })
        });
        let mut drawn = drawn.collect::<anyhow::Result<Vec<_>>>()?;
        drawn.sort_by_key(|batch| batch.ack.tick);
        for batch in &drawn {
            ledger.add_to_total(batch.ack.tick, &batch.pane, &[]);
            ledger.add_to_site(batch.ack, &batch.pane, &batch.groups);
            *intake.records.entry(batch.ack.tick.0).or_default() += batch.records;
        }
        let by_tick = drawn.par_chunk_by_mut(|a, b| a.ack.tick == b.ack.tick);
        let totals: Vec<_> = by_tick.map(|batches| (batches[0].ack.tick, take_total(batches))).collect();
        totals.iter().for_each(|(tick, groups)| ledger.add_to_total(*tick, &[], groups));
        bar.set_position(end);
    }
    Ok((ledger, intake))
}

/// What one acknowledged batch held.
struct Drawn {
    ack: Ack,
    pane: Vec<i128>,
    /// Its rows under each keyed rule.
    groups: Vec<Rows>,
    records: u64,
}

/// Takes the rows out of some batches, and adds them up for each keyed rule.
fn take_total(batches: &mut [Drawn]) -> Vec<Rows> {
    let rules = 0..batches[0].groups.len();
    let total_of = |rule: usize| {
        let (mut table, mut dims) = (Vec::new(), 0);
        for batch in &mut *batches {
            for (key, sums) in std::mem::take(&mut batch.groups[rule]).iter() {
                dims = sums.len();
                let start = key as usize * dims;
                table.resize(table.len().max(start + dims), 0);
                table[start..].iter_mut().zip(sums).for_each(|(total, sum)| *total += sum);
            }
        }
        Rows::of_table(&table, dims)
    };
    rules.map(total_of).collect()
}

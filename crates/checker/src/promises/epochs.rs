//! Promise 3: epochs rise, each names one change, and no client sees one go backward.

use std::collections::BTreeMap;

use safezone_coordinator::json::RuleStatus;

use super::{Channel, Promise, Record, Sighting, Verdict};

pub fn check(record: &Record, verdict: &mut Verdict) {
    let mut changes: BTreeMap<u64, &RuleStatus> = BTreeMap::new();
    for seen in &record.sightings {
        let (status, known) = (&seen.status, *changes.entry(seen.status.epoch).or_insert(&seen.status));
        let content =
            |s: &RuleStatus| (s.status, s.value, s.cut_tick, s.partial.map(|partial| partial.across));
        if (&known.rule, &known.group) != (&status.rule, &status.group) || content(known) != content(status) {
            let evidence = format!("one epoch names two changes: {known:?} and {status:?}");
            verdict.wrong(Promise::EpochsRise, seen.at_ms..seen.at_ms, evidence);
        }
        if !record.configs.iter().any(|config| config.version == status.rules_version) {
            let evidence = format!("epoch {} names rules that were never applied", status.epoch);
            verdict.wrong(Promise::ConsistentCut, seen.at_ms..seen.at_ms, evidence);
        }
    }

    let mut of_alert = BTreeMap::new();
    let mut of_stream: BTreeMap<usize, u64> = BTreeMap::new();
    for seen @ Sighting { client, status, .. } in &record.sightings {
        let mut report = |what: String| {
            let evidence = format!("client {client} got epoch {} {what}", status.epoch);
            verdict.wrong(Promise::EpochsRise, seen.at_ms..seen.at_ms, evidence);
        };
        if let Some(last) = of_alert.insert((*client, &status.rule, &status.group), status.epoch)
            && status.epoch < last
        {
            report(format!("of {} after {last}", status.rule));
        }
        if let Channel::Stream { resumed } = seen.channel
            && let Some(last) = of_stream.insert(*client, status.epoch).filter(|_| resumed)
        {
            if status.epoch <= last {
                report(format!("in its stream after {last}"));
            } else if let Some((skipped, _)) = changes.range(last + 1..status.epoch).next() {
                report(format!("in its stream, but never {skipped}"));
            }
        }
    }
}

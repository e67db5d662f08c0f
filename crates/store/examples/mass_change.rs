//! The processor time that each stage of the store takes for a mass change, with no network or disk:
//! `cargo run --release -p safezone-store --example mass_change -- KEYS`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use safezone_protocol::store::{AlertState, Commit, Request, Rules, Stored};
use safezone_protocol::{Change, CoordinatorId, Decision, Epoch, Group, Incident, Phase, Status, Term};
use safezone_rules::RuleSet;
use safezone_store::record::Packed;
use safezone_store::{LocalCopy, Retention, Step, Unpacked, Writer, Writing};

const TERM: Term = Term(1_800_000_000);
const KEYS_PER_COMMIT: usize = 12_000;
const RETENTION: Retention = Retention { changes: 100_000, bytes: 64 << 20, ..Retention::NONE };

struct Rig {
    writer: Writer,
    copy: LocalCopy,
    records: Vec<Packed>,
    stages: Stages,
}

#[derive(Default)]
struct Stages(BTreeMap<&'static str, Duration>);

impl Stages {
    fn time<T>(&mut self, stage: &'static str, work: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), work());
        *self.0.entry(stage).or_default() += began.elapsed();
        outcome
    }
}

impl Rig {
    fn carry_out(&mut self, request: Request) -> anyhow::Result<()> {
        let Self { writer, copy, records, stages } = self;
        let Some(mut writing) = stages.time("encode", || Writing::new(request.into())) else { return Ok(()) };
        loop {
            // In the daemon, the protocol's thread holds the last version of the states.
            let (_held, base) = (copy.stored.clone(), stages.time("encode", || writing.base(copy)));
            let Step::Append(append) = stages.time("encode", || writer.next(&mut writing, base, None)) else {
                return Ok(());
            };
            let unpacked =
                stages.time("decode", || Unpacked::new([&append.record], &copy.stored.rules.set))?;
            stages.time("apply", || copy.take_in(unpacked));
            writing.handle_head(append.stamp);
            records.push(append.record);
        }
    }
}

fn commit(keys: &[u64], after: Epoch, phase: Phase) -> Commit {
    let (mut commit, cut) = (Commit { term: TERM, ..Commit::default() }, Arc::default());
    for (key, epoch) in keys.iter().zip(after.0 + 1..) {
        let noise =
            key.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let (requests, errors) = (1_000 + noise % 9_000, noise % 997);
        let (value, across) = (Some(errors as f64 / requests as f64), phase == Phase::Open);
        let found = Decision {
            value,
            across,
            cut: Arc::clone(&cut),
            sums: vec![requests.into(), errors.into()],
            ..Decision::default()
        };
        let incident = Some(Incident {
            id: Epoch(Epoch::start_of(TERM).0 + key),
            started_at_unix_ms: 1,
            phase,
            value,
            is_shadow: false,
            storm: None,
            awaits_storm: false,
        });
        let change = Change {
            epoch: Epoch(epoch),
            rule: "customer-errors".into(),
            group: Group([("customer".into(), format!("{noise:016x}"))].into()),
            rules_version: 1,
            at_unix_ms: 1,
            status: if across { Status::Firing(found) } else { Status::Safe(found) },
            incident,
            holders: Vec::new(),
            scopes: Vec::new(),
        };
        commit
            .alerts
            .push((change.alert(), across.then(|| AlertState { incident, ..AlertState::default() })));
        commit.changes.push(change);
    }
    commit
}

fn main() -> anyhow::Result<()> {
    let keys = Vec::from_iter(1..=std::env::args().nth(1).map_or(Ok(100_000), |keys| keys.parse())?);
    let seed = Stored::new(Rules { version: 1, set: Arc::new(RuleSet::parse("")?) }, Arc::default());
    let (writer, copy) = (Writer::new(CoordinatorId(0), 1), LocalCopy::new(seed, RETENTION));
    let mut rig = Rig { writer, copy, records: Vec::new(), stages: Stages::default() };
    rig.carry_out(Request::Claim { expected: Term(0), term: TERM, recall: Default::default() })?;
    for phase in [Phase::Open, Phase::Ended] {
        let before = rig.records.len();
        for keys in keys.chunks(KEYS_PER_COMMIT) {
            rig.carry_out(Request::Commit(commit(
                keys,
                rig.copy.stored.epoch.max(Epoch::start_of(TERM)),
                phase,
            )))?;
        }
        let mut fresh = rig.copy.blank();
        rig.stages.time("start", || {
            Unpacked::new(&rig.records, &fresh.stored.rules.set).map(|all| fresh.take_in(all))
        })?;
        let bytes: usize = rig.records[before..].iter().map(|record| record.0.len()).sum();
        println!(
            "{phase:?}: {} records, {bytes} bytes, {:.0?}",
            rig.records.len() - before,
            std::mem::take(&mut rig.stages.0)
        );
    }
    Ok(())
}

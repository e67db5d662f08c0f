//! The store on its real databases.

mod columns;
mod embedded;
mod etcd;
mod groups;
mod incidents;
mod measure;
mod succession;
mod tables;
mod unpaged;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use safezone_protocol::store::{AlertState, Commit, Fleet, HighWaterMark, Reply, Request, Rules, Stored};
use safezone_protocol::{
    AlertId, Change, CoordinatorId, Cut, Decision, Epoch, Inputs, LogId, SiteId, Span, Status, Term, Tick,
};
use safezone_rules::RuleSet;
use safezone_store::record::Record;
use safezone_store::record::{Packed, Stamp};
use safezone_store::{Base, CommitPlan, Gone, Retention};

use super::{Store, Writer};

const AMPLE: Retention = Retention { changes: 10_000, bytes: 1 << 30, ..Retention::NONE };

/// Rules `a` and `b`. Only `a` differs between versions.
fn rules(version: u64) -> Rules {
    let rule = |name, limit| format!("[[rule]]\nname = '{name}'\nvalue = 'mean(x)'\nabove = {limit}\n");
    let source = format!("[fields]\nx = {{ type = 'number' }}\n{}{}", rule("a", version), rule("b", 0));
    Rules { version, set: Arc::new(RuleSet::parse(&source).unwrap()) }
}

fn seed(sites: u32) -> Stored {
    Stored {
        term: Term(0),
        leader: None,
        epoch: Epoch(0),
        rules: rules(1),
        fleet: Arc::new(Fleet::of((0..sites).map(|index| format!("site-{index}")))),
        lineage: Arc::default(),
        last_sums: Arc::default(),
        marks: Arc::default(),
        alerts: Default::default(),
        inherited: None,
        tables: Default::default(),
        lacks_shards: false,
    }
}

fn epoch(term: u64, count: u64) -> Epoch {
    Epoch(Epoch::start_of(Term(term)).0 + count)
}

fn noise(of: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(of)
}

/// A cut that compresses no better than a real one: each window has its own first batches.
fn cut(sites: u32, window: u64) -> Arc<Cut> {
    let inputs = |site| {
        let last = 1_000_000 + noise((site, "last")) % 100_000_000;
        let span = (site % 97 != 3).then(|| Span { first: last - noise((site, window)) % 100_000, last });
        Inputs { site: SiteId(site), log: LogId(noise(site)), span }
    };
    Arc::new(Cut {
        tick: Tick(17_990_000_000),
        fleet_version: 1,
        inputs: (0..sites).map(inputs).collect(),
        excluded: Vec::new(),
    })
}

fn marks(sites: u32) -> Arc<BTreeMap<SiteId, HighWaterMark>> {
    let mark = |inputs: &Inputs| HighWaterMark {
        tenure: Default::default(),
        away_since: None,
        log: inputs.log,
        position: inputs.span.map_or(0, |span| span.last),
        tick: Tick(17_990_000_000 + inputs.log.0 % 90),
        lost_through: None,
        incarnation: 1,
        is_silent: false,
        crowded_rules: 4,
        duplicate_through: inputs.site.0.is_multiple_of(100).then_some(Tick(17_990_000_000)),
    };
    Arc::new(cut(sites, 0).inputs.iter().map(|inputs| (inputs.site, mark(inputs))).collect())
}

fn change(rule: &str, epoch: Epoch, cut: Arc<Cut>) -> Change {
    let decision = Decision { value: Some(0.5), across: false, cut, ..Decision::default() };
    Change {
        incident: None,
        holders: Vec::new(),
        scopes: Vec::new(),
        epoch,
        rule: rule.into(),
        group: Default::default(),
        rules_version: 1,
        at_unix_ms: 0,
        status: Status::Safe(decision),
    }
}

fn commit(term: u64, changes: &[(&str, u64)]) -> Commit {
    let changes = changes.iter().map(|&(rule, count)| change(rule, epoch(term, count), cut(4, 0)));
    Commit { term: Term(term), changes: changes.collect(), ..Commit::default() }
}

/// One change for each of 64 rules, over this many distinct windows.
fn restatement(term: u64, after: u64, sites: u32, windows: u64) -> Commit {
    let cuts: Vec<_> = (0..windows).map(|window| cut(sites, window)).collect();
    let changes = (1..=64)
        .map(|n| change("a", epoch(term, after + n), cuts[usize::try_from(n % windows).unwrap()].clone()));
    Commit { term: Term(term), changes: changes.collect(), ..Commit::default() }
}

/// The record that a commit begins with in an empty store.
fn record(stamp: Stamp, commit: &Commit) -> Packed {
    Base {
        head: Stamp::default(),
        stored: seed(0),
        mended_in: Term(0),
        restated_in: Term(0),
        checkpoint: None,
    }
    .commit(stamp, commit, &CommitPlan::new(commit), None)
    .unwrap()
    .0
}

/// A coordinator, as the store sees it.
struct Author {
    store: Store,
    writer: Writer,
}

impl Author {
    fn new(store: Store, id: u8) -> Self {
        Self { writer: Writer::new(store.clone(), CoordinatorId(id)), store }
    }

    async fn claims(&mut self, expected: u64, term: u64) -> bool {
        let claim = Request::Claim { expected: Term(expected), term: Term(term), recall: Default::default() };
        matches!(self.writer.carry_out(claim.into()).await, Some(Reply::Claimed(_)))
    }

    async fn commits(&mut self, commit: Commit) -> bool {
        matches!(self.writer.carry_out(Request::Commit(commit).into()).await, Some(Reply::Committed))
    }

    /// Takes in what another's database holds.
    async fn reads(&self, other: &Self) {
        let backend = &other.store.backend;
        let records = backend.stamps().await.into_iter().zip(backend.records_after(Stamp::default()).await);
        self.store.copy.take_in(&Vec::from_iter(records)).unwrap();
    }

    fn changes_after(&self, cursor: Epoch) -> Result<Vec<Epoch>, Gone> {
        let changes = self.store.copy().history.after(cursor, usize::MAX)?;
        Ok(changes.iter().map(|published| published.epoch()).collect())
    }

    fn status(&self, rule: &str) -> Option<Epoch> {
        self.store.copy().statuses.of_rule(rule).map(|published| published.epoch())
    }
}

fn states_in(record: &Record) -> Vec<(AlertId, Option<AlertState>)> {
    record.alerts.iter().map(|row| (row.id(), row.state())).collect()
}

async fn assert_a_late_write_puts_no_note_back(mut leader: Author) {
    assert!(leader.claims(0, 5).await);
    for note in [b"first", b"later"] {
        let given_up = super::backend::Turn::next(Term(5));
        assert!(leader.store.set_note(Term(5), "n", note.into()).await);
        let late = super::notes::in_one_part(b"late").unwrap();
        assert!(!leader.store.backend.set_note(given_up, "n", late).await);
        assert_eq!(leader.store.note("n").await, Some(note.into()));
    }
}

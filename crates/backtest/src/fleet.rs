//! Every site's window, kept by the site's own code. All the protocols of one replay share them.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;
use safezone_protocol::timing::{BEAT_STEP_TICKS, Schedule};
use safezone_protocol::{LogId, SealedTick, Span, Tick};
use safezone_rules::{Rule, RuleSet};
use safezone_site::window::Window;

use super::totals::Totals;
use super::trace::Trace;
use super::truth::{Input, Truth};

/// Sites are handed to threads this many at a time. One with groups is far more work, and the largest far more than the rest.
pub(super) fn shard_sites(rules: &RuleSet) -> usize {
    if rules.rules().iter().any(Rule::is_keyed) { 1 } else { 50 }
}

/// For each site, some consecutive ticks.
pub(super) type Block = Vec<Vec<SealedTick>>;

pub(super) struct Fleet {
    windows: Vec<Window>,
}

impl Fleet {
    pub fn new(rules: &RuleSet, sites: usize) -> Self {
        let shard_sites = shard_sites(rules);
        // Each shard compiles its own rules: threads that shared one reference count would queue for it.
        let shard = |first: usize| {
            let rules = Arc::new(RuleSet::parse(rules.source()).expect("these rules compiled before"));
            (first..sites.min(first + shard_sites)).map(move |site| Window::new(rules.clone(), log_of(site)))
        };
        let windows = (0..sites).step_by(shard_sites).flat_map(shard).collect();
        Self { windows }
    }

    /// The rules as each site holds them.
    pub fn rules(&self) -> impl Iterator<Item = &Arc<RuleSet>> {
        self.windows.iter().map(Window::rules)
    }

    /// Adds each site's input of each tick as one batch, tells `truth` of it, and replaces `block` with the ticks
    /// that lie in `seen`.
    pub fn push(&mut self, source: &Source, truth: &mut Truth, block: &mut Block) -> Result<()> {
        let shard_sites = shard_sites(source.trace.rules());
        // Ticks are sealed before any protocol has seen the ones before them, so they hold all that may be asked for.
        let schedule = Schedule::for_lease(source.trace.rules().lease_ms());
        let may_want_groups =
            |_: &Rule, tick: Tick| tick.0.is_multiple_of(BEAT_STEP_TICKS) || schedule.beat_at(tick) == tick;
        block.resize(self.windows.len(), Vec::new());
        let totals = |&rule: &usize| {
            Totals::new(source.trace.keys(rule).len(), source.trace.rules().rules()[rule].windows.len())
        };
        let tables =
            Vec::from_iter(source.ticks.clone().map(|_| Vec::from_iter(source.keyed.iter().map(totals))));
        let shards =
            self.windows.par_chunks_mut(shard_sites).zip(block.par_chunks_mut(shard_sites)).enumerate();
        let shards = shards.with_max_len(1).map(|(shard, (windows, block))| {
            let (mut inputs, mut input) = (Inputs::new(source), Input::default());
            for ((site, window), sealed) in (shard * shard_sites..).zip(windows).zip(block) {
                sealed.clear();
                for ((tick, (total, own)), tables) in source.ticks.clone().zip(&mut inputs.0).zip(&tables) {
                    source.read(tick, site, &mut input)?;
                    source.push(tick, site, &input, window);
                    sealed.extend(
                        source.seen.contains(&tick).then(|| window.seal(Tick(tick), may_want_groups)),
                    );
                    add(total, &input.pane);
                    tables.iter().zip(&input.tables).for_each(|(totals, rows)| totals.add(rows));
                    own.extend(
                        u32::try_from(site)
                            .ok()
                            .and_then(|site| truth.fallible.get(&site))
                            .map(|&site| (site, input.clone())),
                    );
                }
            }
            anyhow::Ok(inputs)
        });
        let inputs = shards.try_reduce(|| Inputs::new(source), |some, more| Ok(some.join(more)))?;
        for ((tick, (pane, own)), tables) in source.ticks.clone().zip(inputs.0).zip(tables) {
            let total = Input { pane, tables: tables.into_iter().map(Totals::into_rows).collect() };
            truth.push(source.trace, Tick(tick), &total, &own);
        }
        for (site, sealed) in block.iter().enumerate() {
            sealed.iter().for_each(|sealed| truth.note_uncounted(site, sealed));
        }
        Ok(())
    }
}

/// Some ticks that a trace has just read.
pub(super) struct Source<'a> {
    pub trace: &'a dyn Trace,
    pub ticks: Range<u64>,
    pub panes: &'a [i128],
    /// The ticks that protocols get to see.
    pub seen: Range<u64>,
    /// The indexes of the keyed rules.
    pub keyed: &'a [usize],
}

impl Source<'_> {
    fn read(&self, tick: u64, site: usize, input: &mut Input) -> Result<()> {
        let (pane_len, Range { start, end }) = (self.trace.rules().pane_keys().len(), self.ticks.clone());
        #[expect(
            clippy::cast_possible_truncation,
            reason = "these are ticks of one block, which is in memory"
        )]
        let pane = site * (end - start) as usize + (tick - start) as usize;
        self.panes[pane * pane_len..][..pane_len].clone_into(&mut input.pane);
        input.tables =
            self.keyed.iter().map(|&rule| self.trace.read_groups(tick, site, rule)).collect::<Result<_>>()?;
        Ok(())
    }

    fn push(&self, tick: u64, site: usize, input: &Input, window: &mut Window) {
        let span = Span { first: tick + 1, last: tick + 1 };
        if let Some(batch) = self.trace.batch(tick, site) {
            return batch.into_iter().for_each(|pane| window.push_pane(Tick(tick), span, pane));
        }
        window.push(Tick(tick), span, &input.pane);
        for (&rule, table) in self.keyed.iter().zip(&input.tables).filter(|(_, table)| !table.keys.is_empty())
        {
            let keys = self.trace.keys(rule);
            window.push_groups(rule, table.iter().map(|(key, sums)| (&keys[key as usize], sums)));
        }
    }
}

/// For each tick, the panes of some sites added up, and the input of each fallible one among them.
struct Inputs(Vec<(Vec<i128>, OwnInputs)>);

type OwnInputs = Vec<(u32, Input)>;

impl Inputs {
    fn new(source: &Source) -> Self {
        Self(source.ticks.clone().map(|_| Default::default()).collect())
    }

    fn join(mut self, other: Self) -> Self {
        for ((total, own), (more, more_own)) in self.0.iter_mut().zip(other.0) {
            add(total, &more);
            own.extend(more_own);
        }
        self
    }
}

fn add(totals: &mut Vec<i128>, sums: &[i128]) {
    totals.resize(totals.len().max(sums.len()), 0);
    totals.iter_mut().zip(sums).for_each(|(total, sum)| *total += sum);
}

/// Real log ids are random, and so take their full width on the wire.
fn log_of(site: usize) -> LogId {
    LogId(u64::MAX - site as u64)
}

//! Every site's window, kept by the site's own code. All the protocols of one replay share them.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use safezone_protocol::{LogId, SealedTick, Span, Tick};
use safezone_rules::RuleSet;
use safezone_site::window::Window;

/// Sites are handed to threads this many at a time.
pub(super) const SHARD_SITES: usize = 100;

/// For each site, some consecutive ticks.
pub(super) type Block = Vec<Vec<SealedTick>>;

pub(super) struct Fleet {
    windows: Vec<Window>,
    pane_len: usize,
}

impl Fleet {
    pub fn new(rules: &RuleSet, sites: usize) -> Self {
        // Each shard compiles its own rules: threads that shared one reference count would queue for it.
        let shard = |first: usize| {
            let rules = Arc::new(RuleSet::parse(rules.source()).expect("these rules compiled before"));
            (first..sites.min(first + SHARD_SITES)).map(move |site| Window::new(rules.clone(), log_of(site)))
        };
        let windows = (0..sites).step_by(SHARD_SITES).flat_map(shard).collect();
        Self { windows, pane_len: rules.pane_keys().len() }
    }

    /// The rules as each site holds them.
    pub fn rules(&self) -> impl Iterator<Item = &Arc<RuleSet>> {
        self.windows.iter().map(Window::rules)
    }

    /// Adds each pane as one batch, and replaces `block` with the ticks that lie in `seen`.
    pub fn push(&mut self, ticks: Range<u64>, panes: &[i128], seen: &Range<u64>, block: &mut Block) {
        block.resize(self.windows.len(), Vec::new());
        let panes = panes.par_chunks(panes.len() / self.windows.len());
        let sites = (&mut self.windows, panes, block).into_par_iter().with_min_len(SHARD_SITES / 2);
        sites.for_each(|(window, panes, sealed)| {
            sealed.clear();
            for (tick, pane) in ticks.clone().zip(panes.chunks(self.pane_len)) {
                window.push(Tick(tick), Span { first: tick + 1, last: tick + 1 }, pane);
                sealed.extend(seen.contains(&tick).then(|| window.seal(Tick(tick))));
            }
        });
    }
}

/// Real log ids are random, and so take their full width on the wire.
fn log_of(site: usize) -> LogId {
    LogId(u64::MAX - site as u64)
}

//! Every site's window, kept by the site's own code. All the protocols of one replay share them.

use std::sync::Arc;

use rayon::prelude::*;
use safezone_protocol::{LogId, SealedTick, Span, Tick};
use safezone_rules::RuleSet;
use safezone_site::window::Window;

/// Sites are handed to threads this many at a time.
pub(super) const SHARD_SITES: usize = 32;

pub(super) struct Fleet {
    windows: Vec<Window>,
    pane_len: usize,
    /// The latest sealed tick of each site.
    pub sealed: Vec<SealedTick>,
}

impl Fleet {
    pub fn new(rules: &RuleSet, sites: usize) -> Self {
        // Each shard compiles its own rules: threads that shared one reference count would queue for it.
        let shard = |first: usize| {
            let rules = Arc::new(RuleSet::parse(rules.source()).expect("these rules compiled before"));
            (first..sites.min(first + SHARD_SITES)).map(move |site| Window::new(rules.clone(), log_of(site)))
        };
        let windows: Vec<_> = (0..sites).step_by(SHARD_SITES).flat_map(shard).collect();
        let sealed = windows.iter().map(|window| window.clone().seal(Tick(0))).collect();
        Self { windows, pane_len: rules.pane_keys().len(), sealed }
    }

    /// The rules as each site holds them.
    pub fn rules(&self) -> impl Iterator<Item = &Arc<RuleSet>> {
        self.windows.iter().map(Window::rules)
    }

    /// Adds one tick, as one batch at each site. Sealing can be left out while nobody looks.
    pub fn push(&mut self, tick: u64, panes: &[i128], seal: bool) {
        let span = Span { first: tick + 1, last: tick + 1 };
        let sites = (&mut self.windows, panes.par_chunks(self.pane_len), &mut self.sealed).into_par_iter();
        sites.with_min_len(SHARD_SITES).for_each(|(window, pane, sealed)| {
            window.push(Tick(tick), span, pane);
            if seal {
                *sealed = window.seal(Tick(tick));
            }
        });
    }
}

/// Real log ids are random, and so take their full width on the wire.
fn log_of(site: usize) -> LogId {
    LogId(u64::MAX - site as u64)
}

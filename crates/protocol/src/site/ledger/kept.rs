//! The tables that a site keeps for a leader which holds it at a tick, however long that leader's round takes.

use std::sync::Arc;

use safezone_rules::Rule;

use crate::Tick;
use crate::message::ledger::Reply;
use crate::site::history::SealedTable;

#[derive(Clone, Debug, Default)]
pub(super) struct Kept {
    /// The tick that they are kept for.
    pub hold: Option<Tick>,
    tables: Arc<[(Tick, SealedTable)]>,
}

impl Kept {
    /// Those that are at hand of the held tick, and of the judged ticks before it that a wait may hang on.
    pub fn new(hold: Option<Tick>, rule: &Rule, interval: u64, at: impl Fn(Tick) -> SealedTable) -> Self {
        let past = if rule.for_ms > 0 || rule.keep_firing_for_ms > 0 { Reply::MAX_EARLIER as u64 } else { 0 };
        let ticks = (0..=past).filter_map(|back| Some(hold? - back.saturating_mul(interval)));
        let tables = ticks.map(|tick| (tick, at(tick))).filter(|(_, it)| !it.window.is_blank());
        Self { hold, tables: tables.collect() }
    }

    pub fn at(&self, tick: Tick) -> Option<SealedTable> {
        self.tables.iter().find(|(kept, _)| *kept == tick).map(|(_, snapshot)| snapshot.clone())
    }
}

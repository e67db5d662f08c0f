//! A site's time to answer stands still while the leader's own step overruns.
//!
//! An order leaves only at the end of a step, and a report is acted on only in the next. So under steps of half a second,
//! a site that needs one more order would have lost most of its deadline before it could do anything.

use std::collections::VecDeque;

use crate::Now;
use crate::timing::LEADER_HEARTBEAT_MS;

/// No site is waited for as long as this.
const KEPT_MS: u64 = 60_000;

/// When each of the latest long steps ended on the steady clock, and by how much it overran.
#[derive(Clone, Debug, Default)]
pub(super) struct Overruns(VecDeque<(u64, u64)>);

impl Overruns {
    /// A step begins this long after the last. Gives how much of that the sites' deadlines do not allow for.
    pub fn note(&mut self, now: Now, gap_ms: u64) -> u64 {
        while self.0.pop_front_if(|(end_ms, _)| *end_ms + KEPT_MS < now.steady_ms).is_some() {}
        let overrun_ms = gap_ms.saturating_sub(LEADER_HEARTBEAT_MS);
        self.0.extend((overrun_ms > 0).then_some((now.steady_ms, overrun_ms)));
        overrun_ms
    }

    /// Moves the start of a wait on by all the overruns since then.
    pub fn put_off(&self, since_ms: u64) -> u64 {
        if crate::x!("OLD7") & 1 > 0 { return since_ms; }
        let later = self.0.iter().rev().take_while(|(end_ms, _)| *end_ms > since_ms);
        since_ms + later.map(|(end_ms, overrun_ms)| (end_ms - since_ms).min(*overrun_ms)).sum::<u64>()
    }
}

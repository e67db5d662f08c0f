//! When a leader that gets too little of a processor gives way.
//!
//! Its heartbeats take next to no time, so the standbys see nothing wrong. One that is only overloaded has a processor, and a
//! successor would have to do all its work again. So it gives way only if it both waits for a processor and fails to serve.

use crate::Now;

/// The processor time is added up over spans of this length.
const SPAN_MS: u64 = 1_000;

/// A coordinator that has given way does not do so again for this long, which doubles if it is starved in its next turn too.
/// So an overload of them all does not pass the lead around.
const FIRST_HOLD_MS: u64 = 20_000;

/// What a process has asked of its machine since it last said so.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessorTime {
    /// For how long a step has been due or under way.
    pub wanted_us: u64,
    /// For how long its threads have run, added up.
    pub got_us: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Starvation {
    /// When the present span began, on the steady clock, and what it has had.
    span: (u64, ProcessorTime),
    /// Whether it wanted a processor for three quarters of the last span, and got under half of one.
    is_starved: bool,
    /// While it leads: since when, and whether it has served every rule at some time.
    lead: Option<(u64, bool)>,
    /// When it last gave way, and for how long it then keeps any lead.
    hold: Option<(u64, u64)>,
}

impl Starvation {
    pub fn note(&mut self, now: Now, time: ProcessorTime) {
        let (began_ms, total) = &mut self.span;
        (total.wanted_us, total.got_us) = (total.wanted_us + time.wanted_us, total.got_us + time.got_us);
        let span_us = 1_000 * now.steady_ms.saturating_sub(*began_ms);
        if span_us >= 1_000 * SPAN_MS {
            self.is_starved = 4 * total.wanted_us >= 3 * span_us && 2 * total.got_us < total.wanted_us;
            self.span = (now.steady_ms, ProcessorTime::default());
        }
    }

    /// Call it at each step in which the coordinator does not lead.
    pub fn note_standby(&mut self) {
        self.lead = None;
    }

    /// Call it at each step in which it leads. True if it is to give way.
    ///
    /// A leader that has yet to serve every rule may have taken over from one that gave way, so it holds on too.
    pub fn gives_way(&mut self, now: Now, serves_every_rule: bool) -> bool {
        let (since_ms, has_served) = self.lead.get_or_insert((now.steady_ms, false));
        *has_served |= serves_every_rule;
        let holds_on = (!*has_served && now.steady_ms < *since_ms + FIRST_HOLD_MS)
            || self.hold.is_some_and(|(from_ms, for_ms)| now.steady_ms < from_ms + for_ms);
        let gives_way = self.is_starved && !serves_every_rule && !holds_on;
        if gives_way {
            let recent = self.hold.filter(|(from_ms, for_ms)| now.steady_ms < from_ms + 8 * for_ms);
            self.hold = Some((now.steady_ms, recent.map_or(FIRST_HOLD_MS, |(_, for_ms)| 2 * for_ms)));
        }
        gives_way
    }
}

//! Decoding a body for the running rules, and leaving its late records out.

use std::sync::Arc;

use safezone_ingest::{Decoder, Limits};
use safezone_protocol::TICK_MS;
use safezone_rules::RuleSet;

pub struct Decoders {
    pub rules: Arc<RuleSet>,
    plain: Decoder,
    checking_age: Decoder,
    /// The rule file's `max_age`. Without one it is the shortest window, which an older record would have left
    /// by now had it come on time, but at least a lease, to allow for clocks and for times in whole seconds.
    pub max_age_ms: u64,
}

impl Decoders {
    pub fn new(rules: Arc<RuleSet>, limits: Limits) -> Self {
        let shortest_ms = rules.rules().iter().map(|rule| rule.window_ticks * TICK_MS).min().unwrap_or(0);
        Self {
            plain: Decoder::new(&rules, limits),
            checking_age: Decoder::assuming_time(&rules, limits),
            max_age_ms: rules.freshness().map_or(shortest_ms.max(rules.lease_ms()), |it| it.max_age_ms),
            rules,
        }
    }

    pub fn get(&self, check_age: bool) -> &Decoder {
        if check_age { &self.checking_age } else { &self.plain }
    }
}

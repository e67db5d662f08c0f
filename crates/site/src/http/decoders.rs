//! Decoding a body for the running rules, and leaving its late records out.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use safezone_ingest::{Decoder, Limits};
use safezone_protocol::TICK_MS;
use safezone_rules::RuleSet;

use crate::lock;

/// Requests choose their weight fields, so only this many of their decoders are kept.
const MAX_WEIGHTED: usize = 16;

pub struct Decoders {
    pub rules: Arc<RuleSet>,
    limits: Limits,
    plain: Arc<Decoder>,
    checking_age: Arc<Decoder>,
    /// By whether they check ages, and by their weight fields.
    weighted: Mutex<HashMap<(bool, String), Arc<Decoder>>>,
    /// The rule file's `max_age`. Without one it is the shortest window, which an older record would have left
    /// by now had it come on time, but at least a lease, to allow for clocks and for times in whole seconds.
    pub max_age_ms: u64,
}

impl Decoders {
    pub fn new(rules: Arc<RuleSet>, limits: Limits) -> Self {
        let shortest_ms = rules.shortest_window_ticks() * TICK_MS;
        Self {
            limits,
            plain: Decoder::new(&rules, limits).into(),
            checking_age: Decoder::assuming_time(&rules, limits).into(),
            weighted: Mutex::default(),
            max_age_ms: rules.freshness().map_or(shortest_ms.max(rules.lease_ms()), |it| it.max_age_ms),
            rules,
        }
    }

    pub fn get(&self, check_age: bool, weight_field: Option<&str>) -> Arc<Decoder> {
        let Some(path) = weight_field else {
            return Arc::clone(if check_age { &self.checking_age } else { &self.plain });
        };
        let mut weighted = lock(&self.weighted);
        if weighted.len() > MAX_WEIGHTED {
            weighted.clear();
        }
        let new = if check_age { Decoder::assuming_time } else { Decoder::new };
        let known = weighted.entry((check_age, path.to_owned()));
        Arc::clone(known.or_insert_with(|| new(&self.rules, self.limits).weighted_by(path).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_age_is_that_of_the_shortest_window_in_brackets() {
        for (value, minutes) in [("min(count()[1h], count()[5m])", 5), ("count()[1h]", 60), ("count()", 10)] {
            let rules = RuleSet::parse(&format!("rule = [{{ name = 'r', value = '{value}', above = 1 }}]"));
            assert_eq!(Decoders::new(rules.unwrap().into(), Limits::default()).max_age_ms, minutes * 60_000);
        }
    }
}

//! Decoding a body for the running rules, and leaving its late records out.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use safezone_ingest::{Decoded, Decoder, Limits};
use safezone_protocol::TICK_MS;
use safezone_rules::RuleSet;

use super::backlog::Backlog;
use crate::lock;

/// Requests choose their weight fields, so only this many of their decoders are kept.
const MAX_WEIGHTED: usize = 16;
/// A shipper that has not asked for a check of ages may gather its batches for this long.
const GATHERING_MS: u64 = 60_000;

pub struct Decoders {
    pub rules: Arc<RuleSet>,
    limits: Limits,
    plain: Arc<Decoder>,
    checking_age: Arc<Decoder>,
    /// By whether they check ages, and by their weight fields.
    weighted: Mutex<HashMap<(bool, String), Arc<Decoder>>>,
    /// The greatest age that the window of some rule allows.
    max_age_ms: u64,
    backlog: Mutex<Backlog>,
}

impl Decoders {
    pub fn new(rules: Arc<RuleSet>, limits: Limits) -> Self {
        Self {
            limits,
            plain: Decoder::noticing_time(&rules, limits).into(),
            checking_age: Decoder::assuming_time(&rules, limits).into(),
            weighted: Mutex::default(),
            backlog: Mutex::default(),
            max_age_ms: rules.max_ages_ticks().last().map_or(0, |ticks| ticks * TICK_MS),
            rules,
        }
    }

    /// Takes a batch's late records out. Without a `max_age`, those are the ones that are too old for every rule, and each
    /// rule judges the others by their ages. A lease is never too old, to allow for clocks and for times in whole seconds.
    pub fn drop_late(&self, decoded: &mut Decoded, clocks_unix_ms: [i64; 2], check_age: Option<bool>) {
        let on_time_ms = match (self.rules.freshness(), check_age) {
            (Some(written), _) => return decoded.drop_late(clocks_unix_ms, written.max_age_ms),
            (None, Some(false)) => return,
            (None, Some(true)) => self.rules.lease_ms(),
            (None, None) if self.is_backlog(decoded, clocks_unix_ms) => self.unasked_ms(),
            (None, None) => return,
        };
        decoded.note_ages(clocks_unix_ms, on_time_ms, TICK_MS);
        decoded.drop_late(clocks_unix_ms, self.max_age_ms.max(on_time_ms));
    }

    fn unasked_ms(&self) -> u64 {
        self.rules.lease_ms().max(GATHERING_MS)
    }

    /// The first clock is the fleet's, which does not step.
    fn is_backlog(&self, decoded: &Decoded, [fleet_ms, wall_ms]: [i64; 2]) -> bool {
        let on_time_from_ms = fleet_ms.min(wall_ms).saturating_sub_unsigned(self.unasked_ms());
        let old = decoded.times_unix_ms(fleet_ms).flatten().filter(|ms| *ms < on_time_from_ms).count();
        lock(&self.backlog).includes(fleet_ms.unsigned_abs(), old, decoded.batch.records)
    }

    /// Makes a whole batch too old for the rules with a window that is shorter than this.
    pub fn require_window(&self, decoded: &mut Decoded, window_ms: u64) {
        if window_ms > self.max_age_ms {
            decoded.drop_all_as_late();
        } else if window_ms > 0 {
            let least = window_ms.div_ceil(TICK_MS).try_into().unwrap_or(u32::MAX);
            decoded.batch.ages.resize(decoded.batch.records, 0);
            decoded.batch.ages.iter_mut().for_each(|age| *age = least.max(*age));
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
        let new = if check_age { Decoder::assuming_time } else { Decoder::noticing_time };
        let known = weighted.entry((check_age, path.to_owned()));
        Arc::clone(known.or_insert_with(|| new(&self.rules, self.limits).weighted_by(path).into()))
    }
}

#[cfg(test)]
mod tests {
    use safezone_ingest::{Encoding, Format};

    use super::*;

    #[test]
    fn a_record_or_a_sources_backlog_is_late_only_if_it_is_too_old_for_every_rule() {
        let rule = |name| format!("[[rule]]\nname = 'r{name}'\nvalue = 'count()[{name}]'\nabove = 1\n");
        let decoders =
            Decoders::new(RuleSet::parse(&(rule("15s") + &rule("1m"))).unwrap().into(), Limits::default());
        let body = [10, 30, 61, 60].map(|age| format!("{{\"time\": {}}}\n", 1_800_000_000 - age)).concat();
        for (window_ms, ages) in [(0, vec![0, 300, 600]), (40_000, vec![400, 400, 600]), (60_001, vec![])] {
            let mut decoded =
                decoders.get(true, None).decode(Format::Ndjson, Encoding::Identity, body.as_bytes()).unwrap();
            decoders.drop_late(&mut decoded, [1_800_000_000_000; 2], Some(true));
            decoders.require_window(&mut decoded, window_ms);
            assert_eq!((decoded.flaws.late, decoded.batch.ages), (4 - ages.len(), ages));
        }
    }

    #[test]
    fn a_backlog_is_late_although_nobody_has_asked_for_that_if_its_times_are_beyond_doubt() {
        let rules = RuleSet::parse("rule = [{ name = 'r', value = 'count()[10s]', above = 1 }]");
        let decoders = Decoders::new(rules.unwrap().into(), Limits::default());
        let unsure =
            ["1799999950", "0.25", "{}", r#""soon""#, r#""2020-01-01T00:00:00""#].map(|time| (time, 0));
        for (time, late) in [("1799999900", 1), (r#""2020-01-01T00:00:00Z""#, 1)].into_iter().chain(unsure) {
            let body = format!("{{\"time\": {time}}}");
            let mut decoded = decoders
                .get(false, None)
                .decode(Format::Ndjson, Encoding::Identity, body.as_bytes())
                .unwrap();
            decoders.drop_late(&mut decoded, [1_800_000_000_000; 2], None);
            assert_eq!((decoded.flaws.late, decoded.flaws.unreadable), (late, 0), "{time}");
        }
    }

    #[test]
    fn the_default_age_is_that_of_the_shortest_window_in_brackets() {
        for (value, minutes) in [("min(count()[1h], count()[5m])", 5), ("count()[1h]", 60), ("count()", 10)] {
            let rules = RuleSet::parse(&format!("rule = [{{ name = 'r', value = '{value}', above = 1 }}]"));
            assert_eq!(Decoders::new(rules.unwrap().into(), Limits::default()).max_age_ms, minutes * 60_000);
        }
    }

    #[test]
    fn a_minority_of_old_records_counts_unless_somebody_has_asked_for_a_check() {
        let rules = RuleSet::parse("rule = [{ name = 'r', value = 'count()[1m]', above = 1 }]");
        let decoders = Decoders::new(rules.unwrap().into(), Limits::default());
        let lines = |age: u64, count| format!("{{\"time\": {}}}\n", 1_800_000_000 - age).repeat(count);
        for (body, late) in [(lines(0, 7) + &lines(65, 3), 0), (lines(65, 1), 0), (lines(65, 50), 50)] {
            let mut decoded = decoders
                .get(false, None)
                .decode(Format::Ndjson, Encoding::Identity, body.as_bytes())
                .unwrap();
            decoders.drop_late(&mut decoded, [1_800_000_000_000; 2], None);
            assert_eq!(decoded.flaws.late, late);
        }
    }
}

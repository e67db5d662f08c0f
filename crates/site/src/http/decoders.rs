//! Decoding a body for the running rules, and leaving its late records out.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use safezone_ingest::{Decoded, Decoder, Limits};
use safezone_protocol::TICK_MS;
use safezone_rules::RuleSet;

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
    /// The rule file's `max_age`. Without one it is the shortest window, which an older record would have left
    /// by now had it come on time, but at least a lease, to allow for clocks and for times in whole seconds.
    max_age_ms: u64,
}

impl Decoders {
    pub fn new(rules: Arc<RuleSet>, limits: Limits) -> Self {
        let shortest_ms = rules.shortest_window_ticks() * TICK_MS;
        Self {
            limits,
            plain: Decoder::noticing_time(&rules, limits).into(),
            checking_age: Decoder::assuming_time(&rules, limits).into(),
            weighted: Mutex::default(),
            max_age_ms: rules.freshness().map_or(shortest_ms.max(rules.lease_ms()), |it| it.max_age_ms),
            rules,
        }
    }

    /// Takes a batch's late records out. Without a `max_age`, `is_backlog` is told how many of all its records are too old for
    /// the shortest window. Unless it is one, only those that are too old for every window are late.
    pub fn drop_late(
        &self,
        decoded: &mut Decoded,
        clocks_unix_ms: [i64; 2],
        check_age: Option<bool>,
        is_backlog: impl FnOnce(usize, usize) -> bool,
    ) {
        let shortest_ms = match check_age {
            _ if self.rules.freshness().is_some() => {
                return decoded.drop_late(clocks_unix_ms, self.max_age_ms);
            }
            Some(false) => return,
            Some(true) => self.max_age_ms,
            None => self.max_age_ms.max(GATHERING_MS),
        };
        let longest_ms = self.rules.longest_window_ticks() * TICK_MS;
        let now_ms = clocks_unix_ms[0].min(clocks_unix_ms[1]);
        let old = || {
            decoded
                .times_unix_ms(now_ms)
                .flatten()
                .filter(|ms| *ms < now_ms.saturating_sub_unsigned(shortest_ms))
                .count()
        };
        let is_lenient = longest_ms > shortest_ms && !is_backlog(old(), decoded.batch.records);
        decoded.drop_late(clocks_unix_ms, if is_lenient { longest_ms } else { shortest_ms });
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
    use crate::http::backlog::Backlog;

    #[test]
    fn a_short_window_turns_away_a_backlog_and_not_the_timeouts_that_a_longer_one_counts() {
        let rule = |name| format!("[[rule]]\nname = 'r{name}'\nvalue = 'count()[{name}]'\nabove = 1\n");
        let decoders =
            Decoders::new(RuleSet::parse(&(rule("15s") + &rule("1m"))).unwrap().into(), Limits::default());
        let mut backlog = Backlog::default();
        let lines = |age: u64, count| format!("{{\"time\": {}}}\n", 1_800_000_000 - age).repeat(count);
        for (body, late) in
            [(lines(0, 8) + &lines(30, 2), 0), (lines(30, 1), 0), (lines(90, 1), 1), (lines(30, 50), 50)]
        {
            let mut decoded =
                decoders.get(true, None).decode(Format::Ndjson, Encoding::Identity, body.as_bytes()).unwrap();
            decoders.drop_late(&mut decoded, [1_800_000_000_000; 2], Some(true), |old, all| {
                backlog.includes(0, old, all)
            });
            assert_eq!(decoded.flaws.late, late);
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
            decoders.drop_late(&mut decoded, [1_800_000_000_000; 2], None, |_, _| true);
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
}

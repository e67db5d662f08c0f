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
/// Unless somebody has asked for a check of ages, a record this old is on time. It may be dated by the start of a request that
/// timed out after five minutes, and then have waited a minute for its batch.
const UNASKED_MS: u64 = 360_000;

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
        if let Some(written) = self.rules.freshness() {
            return decoded.drop_late(clocks_unix_ms, written.max_age_ms);
        }
        let old = if check_age.is_none() { self.count_old(decoded, clocks_unix_ms) } else { 0 };
        // The first clock is the fleet's, which does not step.
        let is_backlog =
            lock(&self.backlog).includes(clocks_unix_ms[0].unsigned_abs(), old, decoded.batch.input());
        let on_time_ms = match check_age {
            Some(true) => self.rules.lease_ms(),
            None if is_backlog => self.unasked_ms(),
            _ => return,
        };
        decoded.note_ages(clocks_unix_ms, on_time_ms, TICK_MS);
        decoded.drop_late(clocks_unix_ms, self.max_age_ms.max(on_time_ms));
    }

    fn unasked_ms(&self) -> u64 {
        self.rules.lease_ms().max(UNASKED_MS)
    }

    fn count_old(&self, decoded: &Decoded, [fleet_ms, wall_ms]: [i64; 2]) -> usize {
        let on_time_from_ms = fleet_ms.min(wall_ms).saturating_sub_unsigned(self.unasked_ms());
        decoded.times_unix_ms(fleet_ms).flatten().filter(|ms| *ms < on_time_from_ms).count()
    }

    /// Makes a whole batch too old for the rules with a window that is shorter than this.
    pub fn require_window(&self, decoded: &mut Decoded, window_ms: u64) {
        if window_ms > self.max_age_ms {
            // A record of no weight only says that its series is there, which is true now.
            let Decoded { batch, flaws, .. } = decoded;
            flaws.late += batch.input();
            batch.retain(&Vec::from_iter((0..batch.records).map(|it| batch.weights.get(it) == Some(&0))));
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
    fn a_sources_backlog_is_not_late_for_its_records_of_no_weight() {
        let (decoders, body) = (of_a_minute(), b"{\"w\": 0}\n{\"w\": 7}\n{\"w\": 0}\n");
        let mut decoded =
            decoders.get(false, Some("w")).decode(Format::Ndjson, Encoding::Identity, body).unwrap();
        decoders.require_window(&mut decoded, 61_000);
        assert_eq!((decoded.flaws.late, decoded.batch.weights), (1, vec![0, 0]));
    }

    #[test]
    fn a_backlog_is_late_although_nobody_has_asked_for_that_if_its_times_are_beyond_doubt() {
        let rules = RuleSet::parse("rule = [{ name = 'r', value = 'count()[10s]', above = 1 }]");
        let decoders = Decoders::new(rules.unwrap().into(), Limits::default());
        let unsure =
            ["1799999950", "0.25", "{}", r#""soon""#, r#""2020-01-01T00:00:00""#].map(|time| (time, 0));
        for (time, late) in [("1799999600", 1), (r#""2020-01-01T00:00:00Z""#, 1)].into_iter().chain(unsure) {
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
        for (body, late) in [(lines(0, 7) + &lines(365, 3), 0), (lines(365, 1), 0), (lines(365, 50), 50)] {
            let mut decoded = decoders
                .get(false, None)
                .decode(Format::Ndjson, Encoding::Identity, body.as_bytes())
                .unwrap();
            decoders.drop_late(&mut decoded, [1_800_000_000_000; 2], None);
            assert_eq!(decoded.flaws.late, late);
        }
    }

    fn late_of(decoders: &Decoders, age_s: u64, records: usize, check_age: Option<bool>) -> usize {
        let body = format!("{{\"time\": {}}}\n", 1_800_000_000 - age_s).repeat(records);
        let decoder = decoders.get(check_age == Some(true), None);
        let mut decoded = decoder.decode(Format::Ndjson, Encoding::Identity, body.as_bytes()).unwrap();
        decoders.drop_late(&mut decoded, [1_800_000_000_000; 2], check_age);
        decoded.flaws.late
    }

    fn of_a_minute() -> Decoders {
        let rules = RuleSet::parse("rule = [{ name = 'r', value = 'count()[1m]', above = 1 }]");
        Decoders::new(rules.unwrap().into(), Limits::default())
    }

    #[test]
    fn timeouts_that_are_dated_by_their_start_count_although_they_are_all_of_the_input() {
        assert_eq!([65, 305].map(|age_s| late_of(&of_a_minute(), age_s, 50, None)), [0, 0]);
    }

    #[test]
    fn a_line_of_haproxy_or_envoy_is_as_old_as_the_end_of_its_request() {
        let haproxy = r#"1.2.3.4:5 [15/Jan/2027:07:58:55.000 +0000] fe be/a 0/0/0/-1/MS 504 1 - - sH-- 1/1/0/0/0 0/0 "GET / HTTP/1.1""#;
        let envoy = r#"[2027-01-15T07:58:55.000Z] "GET / HTTP/1.1" 504 UT 0 1 MS - "-" "-" "-" "-" "-""#;
        for (format, line) in [("haproxy_raw", haproxy), ("envoy", envoy)] {
            let decoders = of_a_minute();
            let body = String::from_iter(["65000", "3", "-1"].map(|ms| line.replace("MS", ms) + "\n"));
            let (decoder, format) = (decoders.get(true, None), format.parse().unwrap());
            let mut decoded = decoder.decode_log(&format, Encoding::Identity, body.as_bytes()).unwrap();
            decoders.drop_late(&mut decoded, [1_800_000_000_000; 2], Some(true));
            assert_eq!(
                (decoded.batch.records, decoded.flaws.late, decoded.flaws.unreadable),
                (1, 2, 0),
                "{line}"
            );
        }
    }

    #[test]
    #[should_panic(expected = "it is late")]
    fn a_timeout_in_apaches_combined_log_counts() {
        let lines = ["08:00:00 +0000] \"GET / HTTP/1.1\" 200", "07:58:55 +0000] \"GET / HTTP/1.1\" 504"];
        let body = lines.map(|it| format!("1.2.3.4 - - [15/Jan/2027:{it} 1 \"-\" \"-\"\n")).concat();
        let decoders = of_a_minute();
        let mut decoded =
            decoders.get(true, None).decode(Format::Log, Encoding::Identity, body.as_bytes()).unwrap();
        decoders.drop_late(&mut decoded, [1_800_000_000_000; 2], Some(true));
        assert_eq!(decoded.flaws.late, 0, "it is late");
    }

    #[test]
    fn old_records_are_no_backlog_beside_more_input_whose_ages_are_checked() {
        let decoders = of_a_minute();
        late_of(&decoders, 0, 100, Some(true));
        assert_eq!(late_of(&decoders, 3_600, 50, None), 0);
    }

    #[test]
    #[should_panic(expected = "the backlog counts as new")]
    fn a_backlog_of_a_few_minutes_is_late_although_nobody_has_asked_for_that() {
        assert_eq!(late_of(&of_a_minute(), 180, 5_000, None), 5_000, "the backlog counts as new");
    }
}

//! A batch's own time, and which of its records are late.
//!
//! A batch has one time. A line's text often gives the start of its request, so a window that went by each line's time would
//! hold too few of the slow ones, which are the ones that failed.

use safezone_ingest::Decoded;
use safezone_protocol::{Now, Tick};
use safezone_rules::RuleSet;

use crate::window::FRESH_TICKS;

/// What a batch is dated by.
#[derive(Clone, Copy, Debug)]
pub enum Dating {
    /// The end of the interval that its source says it covers, by the steady clock.
    Interval { end_steady_ms: i64 },
    /// Its newest record that has one of these times, or else its arrival.
    Records(Times),
}

/// Which of the records' times are read. A rule file's `max_age` has all of them read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Times {
    Ignored,
    /// Those in the rule file's `time_field`, or else the Unix times and those with a zone.
    Certain,
    All,
}

impl Times {
    pub const ALL: [Self; 3] = [Self::Ignored, Self::Certain, Self::All];
}

impl Dating {
    /// For a request with this `check_age`, whose source's interval, if it has a source, ends at `end_unix_ms`.
    pub fn new(end_unix_ms: Option<u64>, check_age: Option<bool>, now: Now) -> Self {
        match (end_unix_ms, check_age) {
            (Some(end_unix_ms), _) => {
                Self::Interval { end_steady_ms: end_unix_ms.cast_signed() - now.offset_ms() }
            }
            (None, Some(false)) => Self::Records(Times::Ignored),
            (None, None) => Self::Records(Times::Certain),
            (None, Some(true)) => Self::Records(Times::All),
        }
    }

    pub fn times(self) -> Times {
        match self {
            Self::Interval { .. } => Times::Ignored,
            Self::Records(times) => times,
        }
    }

    /// Takes a batch's late records out, and gives its time by the steady clock, unless it goes by its arrival.
    pub fn apply(self, decoded: &mut Decoded, rules: &RuleSet, now: Now, wall_ms: u64) -> Option<i64> {
        // A shipper shares either this machine's clock or the fleet's time.
        let clocks_unix_ms = [now.unix_ms, wall_ms].map(u64::cast_signed);
        let now_steady_ms = now.steady_ms.cast_signed();
        if rules.freshness().is_some() || self.times() == Times::All {
            decoded.drop_late(clocks_unix_ms, rules.max_age_ms().unwrap_or(u64::MAX));
        }
        let age_ms = match self {
            Self::Interval { end_steady_ms } => u64::try_from(now_steady_ms - end_steady_ms).unwrap_or(0),
            Self::Records(Times::Ignored) => return None,
            Self::Records(_) => decoded.least_age_ms(clocks_unix_ms)?,
        };
        if !is_outside_every_window(rules, now.tick(), Tick::at(now.unix_ms.saturating_sub(age_ms))) {
            return Some(now_steady_ms.saturating_sub_unsigned(age_ms));
        }
        match self {
            Self::Interval { .. } => decoded.drop_all_as_late(),
            // That leaves those with no time, which are never late.
            Self::Records(_) => decoded.drop_late(clocks_unix_ms, 0),
        }
        None
    }
}

/// With no rule there is no window to miss, and the log keeps the records for the first rule to come.
fn is_outside_every_window(rules: &RuleSet, tick: Tick, dated: Tick) -> bool {
    let oldest = || rules.rules().iter().map(|rule| rule.span_at(tick.0).start).min();
    tick.since(dated) >= FRESH_TICKS && oldest().is_some_and(|oldest| dated.0 < oldest)
}

#[cfg(test)]
mod tests {
    use safezone_ingest::{Encoding, Format, Limits};

    use super::super::decoders::Decoders;
    use super::*;

    const NOW: Now = Now { unix_ms: 1_800_000_000_000, steady_ms: 5_000 };
    const MINUTE: &str = "rule = [{ name = 'r', value = 'count()[1m]', above = 1 }]";

    /// How many records are accepted, how many are late, and the batch's age in seconds, unless it goes by its arrival.
    fn take(config: &str, dating: Dating, format: Format, body: &str) -> (usize, usize, Option<i64>) {
        let decoders = Decoders::new(RuleSet::parse(config).unwrap().into(), Limits::default());
        let decoder = decoders.get(dating.times(), None);
        let mut decoded = decoder.decode(format, Encoding::Identity, body.as_bytes()).unwrap();
        let time = dating.apply(&mut decoded, &decoders.rules, NOW, NOW.unix_ms);
        (decoded.batch.records, decoded.flaws.late, time.map(|ms| (5_000 - ms) / 1000))
    }

    fn take_aged(config: &str, dating: Dating, ages_s: &[i64]) -> (usize, usize, Option<i64>) {
        let body =
            String::from_iter(ages_s.iter().map(|age| format!("{{\"time\": {}}}\n", 1_800_000_000 - age)));
        take(config, dating, Format::Ndjson, &body)
    }

    fn nameless(check_age: Option<bool>) -> Dating {
        Dating::new(None, check_age, NOW)
    }

    fn named(age_s: u64) -> Dating {
        Dating::new(Some(NOW.unix_ms - 1000 * age_s), Some(true), NOW)
    }

    #[test]
    fn a_nameless_batch_is_dated_by_its_newest_record_so_its_timeouts_count() {
        for check_age in [None, Some(true)] {
            assert_eq!(take_aged(MINUTE, nameless(check_age), &[365, 0, 65]), (3, 0, Some(0)));
            assert_eq!(take_aged(MINUTE, nameless(check_age), &[365, 15, 65]), (3, 0, Some(15)));
            assert_eq!(
                take_aged(MINUTE, nameless(check_age), &[15, -30]),
                (2, 0, Some(0)),
                "none is dated ahead"
            );
        }
        assert_eq!(take_aged(MINUTE, nameless(Some(false)), &[15, 3600]), (2, 0, None));
    }

    #[test]
    fn a_backlog_of_a_few_minutes_is_late_although_nobody_has_asked_for_that() {
        assert_eq!(take_aged(MINUTE, nameless(None), &[180; 50]), (0, 50, None));
    }

    #[test]
    fn a_batch_is_late_only_if_it_is_outside_every_window() {
        let rules = "rule = [{ name = 'r', value = 'count()[15s]', above = 1 }, \
                     { name = 'past', value = 'count()[10s] offset 50s', above = 1 }]";
        assert_eq!(take_aged(rules, nameless(None), &[59]), (1, 0, Some(59)));
        assert_eq!(take_aged(rules, nameless(None), &[60]), (0, 1, None));
        assert_eq!(take_aged(rules, named(59), &[0]), (1, 0, Some(59)));
        assert_eq!(take_aged(rules, named(60), &[0]), (0, 1, None));
        let brief = "rule = [{ name = 'r', value = 'count()[1s]', above = 1 }]";
        assert_eq!(take_aged(brief, nameless(None), &[1]), (1, 0, Some(1)), "it counts as new");
    }

    #[test]
    fn a_time_that_is_in_doubt_dates_nothing_and_its_record_is_never_late() {
        for time in ["0.25", "{}", r#""soon""#, r#""2020-01-01T00:00:00""#, "null"] {
            let body = format!("{{\"time\": {time}}}\n");
            assert_eq!(take(MINUTE, nameless(None), Format::Ndjson, &body), (1, 0, None), "{time}");
            let beside_an_old_one = body + r#"{"time": "2020-01-01T00:00:00Z"}"#;
            assert_eq!(
                take(MINUTE, nameless(None), Format::Ndjson, &beside_an_old_one),
                (1, 1, None),
                "{time}"
            );
        }
    }

    #[test]
    fn a_timeout_in_apaches_combined_log_counts() {
        let line =
            |time| format!("1.2.3.4 - - [15/Jan/2027:{time} +0000] \"GET / HTTP/1.1\" 504 1 \"-\" \"-\"\n");
        let both = line("08:00:00") + &line("07:58:55");
        assert_eq!(take(MINUTE, nameless(Some(true)), Format::Log, &both), (2, 0, Some(0)));
        assert_eq!(
            take(MINUTE, named(0), Format::Log, &line("07:58:55")),
            (1, 0, Some(0)),
            "also in a total outage"
        );
    }

    #[test]
    fn a_line_of_haproxy_or_envoy_is_as_old_as_the_end_of_its_request() {
        let haproxy = r#"1.2.3.4:5 [15/Jan/2027:07:58:55.000 +0000] fe be/a 0/0/0/-1/MS 504 1 - - sH-- 1/1/0/0/0 0/0 "GET / HTTP/1.1""#;
        let envoy = r#"[2027-01-15T07:58:55.000Z] "GET / HTTP/1.1" 504 UT 0 1 MS - "-" "-" "-" "-" "-""#;
        let decoders = Decoders::new(RuleSet::parse(MINUTE).unwrap().into(), Limits::default());
        let formats = [("haproxy_raw", haproxy), ("envoy", envoy)];
        for ((format, line), dating) in
            formats.into_iter().flat_map(|it| [(it, nameless(Some(true))), (it, nameless(None))])
        {
            for (ms, late) in [("65000", 0), ("3", 1), ("-1", 1)] {
                let (format, body) = (format.parse().unwrap(), line.replace("MS", ms) + "\n");
                let decoder = decoders.get(dating.times(), None);
                let mut decoded = decoder.decode_log(&format, Encoding::Identity, body.as_bytes()).unwrap();
                dating.apply(&mut decoded, &decoders.rules, NOW, NOW.unix_ms);
                assert_eq!((decoded.flaws.late, decoded.flaws.unreadable), (late, 0), "{body}");
            }
        }
    }

    #[test]
    fn a_written_max_age_judges_each_record_by_its_text() {
        let config = format!("time_field = 'time'\nmax_age = '30s'\n{MINUTE}");
        assert_eq!(take_aged(&config, nameless(None), &[31, 20, 30]), (2, 1, Some(20)));
        assert_eq!(take_aged(&config, nameless(Some(false)), &[31, 20]), (1, 1, None));
        assert_eq!(take_aged(&config, named(5), &[31, 20]), (1, 1, Some(5)));
    }

    #[test]
    fn a_time_field_needs_no_max_age() {
        let config = format!("time_field = 'at'\n{MINUTE}");
        let body = "{\"at\": 1799999990}\n{\"at\": 1799990000, \"time\": 1800000000}\n";
        assert_eq!(take(&config, nameless(None), Format::Ndjson, body), (2, 0, Some(10)));
        assert_eq!(take(&config, named(0), Format::Ndjson, "{\"at\": \"soon\"}"), (1, 0, Some(0)));
    }
}

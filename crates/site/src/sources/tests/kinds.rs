//! Series that a rule with no field leaves out beside a log.

use super::*;

/// Only the first can be taken across by series that it leaves out.
const RULES: &str = "window = '1m'
    fields = { status.type = 'number', __name__ = { type = 'string', default = '-' } }
    rule = [
        { name = 'surge', value = 'rate()', above = 5000 },
        { name = 'quiet', value = 'rate()', below = 1 },
        { name = 'errors', value = 'mean(status >= 500)', above = 0.1 },
        { name = 'bytes', value = 'rate()', where = \"__name__ == 'bytes_total'\", above = 1e9 },
    ]";

impl Rig {
    fn export(&mut self, metric: &str, records: u64) {
        let for_all = if self.sources.has_a_log() { 0 } else { records };
        let lines = Lines::new(&self.rules, records, [for_all, for_all, records, 0]);
        self.request(&format!("source=exporter&metric={metric}&every_ms=1000&from_age_ms=1000"), Some(lines));
    }

    fn log_and_scrape(&mut self, seconds: u64, [lines, series]: [u64; 2]) {
        self.run(seconds, |rig| {
            rig.send("log", lines);
            rig.export("requests_total", series);
        });
    }
}

#[test]
fn records_with_no_name_are_a_log_only_while_they_keep_coming() {
    let mut rig = Rig::new(COUNT);
    for is_a_log in [false, true] {
        rig.run(1, |rig| rig.request("", Some(rig.lines(40))));
        assert_eq!(rig.sources.has_a_log(), is_a_log);
    }
    rig.run(20, |_| {});
    assert!(!rig.sources.has_a_log());
}

#[test]
fn series_that_outnumber_the_log_doubt_the_rules_that_they_could_take_across_also_after_a_restart() {
    let mut rig = Rig::new(RULES);
    rig.log_and_scrape(15, [100, 1_000]);
    for _ in 0..2 {
        assert_eq!([0, 1, 2, 3].map(|rule| rig.gaps[rule].forbid_safe()), [true, false, false, false]);
        rig.restart(0);
        rig.log_and_scrape(1, [100, 1_000]);
    }
    rig.log_and_scrape(10, [1_000, 1_000]);
    assert!(rig.is_safe());
}

#[test]
fn series_that_may_be_the_logs_own_requests_or_are_meant_for_another_rule_raise_no_doubt() {
    let mut rig = Rig::new(RULES);
    // The exporter counts its own readings, and shows a surge before the log does.
    for (seconds, records) in [(30, [0, 1]), (3, [0, 1_001]), (30, [1_000, 1_001]), (30, [600, 1_001])] {
        for _ in 0..seconds {
            rig.log_and_scrape(1, records);
            assert!(rig.gaps[0].is_empty(), "{records:?}");
        }
    }
    rig.run(30, |rig| {
        rig.send("log", 100);
        rig.export("bytes_total", 1_000_000);
    });
    assert!(rig.is_safe());
}

#[test]
fn series_that_were_left_out_for_a_log_that_ended_are_a_hole_and_no_rule_is_safe_meanwhile() {
    for last_words in ["", "&state=stopping&leaving=true"] {
        let mut rig = Rig::new(RULES);
        rig.log_and_scrape(70, [1_000, 1_000]);
        rig.request(&format!("source=log&every_ms=1000{last_words}"), None);
        rig.run(20, |rig| rig.export("requests_total", 1_000));
        assert!(!rig.is_safe(), "{last_words}");
        rig.sources.retire("log");
        rig.run(5, |rig| rig.export("requests_total", 1_000));
        assert!(rig.is_safe() && rig.gaps[2].is_empty());
        assert_near(rig.lacks(), 20.0);
    }
}

#[test]
fn a_nameless_log_that_pauses_leaves_a_hole_until_its_next_batch_unless_the_series_fell_with_it() {
    for series in [1_000, 1] {
        let mut rig = Rig::new(RULES);
        rig.run(70, |rig| {
            rig.request("", Some(rig.lines(1_000)));
            rig.export("requests_total", 1_000);
        });
        rig.run(15, |rig| rig.export("requests_total", series));
        assert_eq!(rig.lacks() > 4.0, series > 1, "{:?}", rig.gaps[0]);
        rig.run(1, |rig| rig.request("", Some(rig.lines(15 * series))));
        assert!(rig.gaps[0].is_empty());
    }
}

/// A known issue: see journal/bugs/series-are-left-out-with-no-doubt.md.
#[test]
#[should_panic(expected = "outnumbered in turn")]
fn a_log_that_is_seldom_flushed_is_not_outnumbered_by_its_own_exporter() {
    let mut rig = Rig::new(RULES);
    for turn in 0..4 {
        rig.log_and_scrape(1, [30_000, 1_000]);
        for second in 1..30 {
            rig.log_and_scrape(1, [0, 1_000]);
            assert!(!rig.sources.is_log_outnumbered, "outnumbered in turn {turn}, second {second}");
        }
    }
}

#[test]
fn a_log_that_stops_for_good_beside_a_steady_exporter_is_outnumbered() {
    let mut rig = Rig::new(RULES);
    rig.log_and_scrape(60, [1_000, 1_000]);
    rig.log_and_scrape(30, [0, 1_000]);
    assert!(rig.sources.is_log_outnumbered);
}

#[test]
fn an_idle_exporters_own_readings_raise_no_doubt_under_a_long_lease() {
    let mut rig = Rig::new(&format!("lease = '60s'\n{RULES}"));
    rig.log_and_scrape(100, [0, 1]);
    assert!(rig.gaps[0].is_empty());
}

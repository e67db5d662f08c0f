mod fleets;
mod kinds;
mod lists;
mod namesakes;
mod oracle;
mod shares;
mod turned_away;

use safezone_protocol::source_lists::SourceState;
use safezone_protocol::{Caveat, Gap, Gaps, SourcesSummary};

use super::*;

const START: Tick = Tick(18_000_000_000);
const COUNT: &str = "window = '1m'\nrule = [{ name = 'r', value = 'count()', above = 1 }]";

/// A site's sources, with a clock.
struct Rig {
    sources: Sources,
    rules: RuleSet,
    tick: Tick,
    disk: Option<Vec<u8>>,
    /// Those of each rule at the last seal.
    gaps: Vec<Gaps>,
    summary: SourcesSummary,
    last_batch: Option<Tick>,
}

impl Rig {
    fn new(config: &str) -> Self {
        let start = Start { ran: Tick(0), sealed: Tick(0), now: START, last_batch: None };
        let (sources, rules) = (Sources::load(None, start), RuleSet::parse(config).unwrap());
        Self {
            sources,
            rules,
            tick: START,
            disk: None,
            gaps: Vec::new(),
            summary: Default::default(),
            last_batch: None,
        }
    }

    fn now(&self) -> Now {
        Now { unix_ms: self.tick.end_ms() - 50, steady_ms: self.tick.since(START) * TICK_MS }
    }

    /// A request with this query, and with so many records for each rule if it has a batch.
    fn request(&mut self, query: &str, lines: Option<Lines>) {
        let (now, has_batch) = (self.now(), lines.is_some());
        self.last_batch = self.last_batch.max(has_batch.then_some(self.tick));
        let claim = Notice::parse(query)
            .unwrap()
            .map(|it| self.sources.read(it, now, now.unix_ms, has_batch).unwrap());
        self.sources.hear(self.tick, Delivery { claim, lines, has_batch, ..Delivery::default() });
    }

    fn lines(&self, records: u64) -> Lines {
        Lines::new(&self.rules, records, std::iter::repeat(records))
    }

    /// A source covers the last second.
    fn send(&mut self, name: &str, records: u64) {
        self.request(&format!("source={name}&every_ms=1000&from_age_ms=1000"), Some(self.lines(records)));
    }

    fn step(&mut self) {
        let (gaps, summary) = self.sources.seal(self.tick, &self.rules);
        (self.gaps, self.summary) = (gaps.into_iter().map(Gaps::from_iter).collect(), summary);
        if self.tick.0.is_multiple_of(10)
            && let Some((json, news)) = self.sources.to_save(false)
        {
            self.disk = Some(json);
            self.sources.handle_saved(news);
        }
        self.tick = self.tick + 1;
    }

    /// In each of these seconds, it does something and then seals ten ticks.
    fn run(&mut self, seconds: u64, mut each_second: impl FnMut(&mut Self)) {
        for _ in 0..seconds {
            each_second(self);
            (0..10).for_each(|_| self.step());
        }
    }

    /// The servers with these numbers send ten records a second.
    fn serve(&mut self, seconds: u64, servers: std::ops::Range<u32>) {
        self.run(seconds, |rig| servers.clone().for_each(|n| rig.send(&format!("web-{n}"), 10)));
    }

    /// As after `kill -9`.
    fn restart(&mut self, down_ticks: u64) {
        let (ran, now) = (self.tick - 1, self.tick + down_ticks);
        self.sources =
            Sources::load(self.disk.as_deref(), Start { ran, sealed: ran, now, last_batch: self.last_batch });
        self.tick = now;
    }

    fn is_safe(&self) -> bool {
        !self.gaps[0].forbid_safe()
    }

    /// The seconds of a site's whole input that the first rule's first window lacks.
    fn lacks(&self) -> f64 {
        let window = self.rules.rules()[0].windows[0];
        self.gaps[0].uncovered(window, self.tick - 1).refused * window.ticks as f64 / 10.0
    }

    fn names(&self) -> Vec<&str> {
        self.sources.by_name.keys().map(String::as_str).collect()
    }

    fn state(&self, name: &str) -> Option<SourceState> {
        self.sources.by_name.get(name).map(|it| it.listed)
    }
}

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found - expected).abs() <= 0.11 + expected * 0.02, "{found} is not {expected}");
}

#[test]
fn one_dead_server_of_thirty_leaves_no_gap_and_half_of_them_do() {
    for (dead, state) in [
        (1, SourceState::Tolerated),
        (5, SourceState::Tolerated),
        (7, SourceState::Awaited),
        (15, SourceState::Awaited),
    ] {
        let mut rig = Rig::new(COUNT);
        rig.serve(70, 0..30);
        rig.serve(30, dead..30);
        assert_eq!((rig.state("web-0"), rig.state("web-29")), (Some(state), Some(SourceState::Up)), "{dead}");
        assert_eq!(rig.is_safe(), state == SourceState::Tolerated, "{dead}");
        assert_near(rig.lacks(), if rig.is_safe() { 0.0 } else { 31.0 * f64::from(dead) / 30.0 });
    }
}

#[test]
fn a_dead_servers_share_does_not_grow_when_the_others_traffic_ends() {
    let mut rig = Rig::new(COUNT);
    rig.serve(70, 0..30);
    rig.serve(10, 1..30);
    rig.run(200, |rig| (1..30).for_each(|n| rig.send(&format!("web-{n}"), 0)));
    assert!(rig.gaps[0].is_empty(), "{:?}", rig.gaps);
}

#[test]
fn a_server_that_was_drained_for_a_window_has_no_share() {
    for (drained_seconds, is_safe) in [(70, true), (10, false)] {
        let mut rig = Rig::new(COUNT);
        rig.serve(70, 0..2);
        rig.run(drained_seconds, |rig| {
            [("web-0", 0), ("web-1", 20)].into_iter().for_each(|(name, n)| rig.send(name, n))
        });
        rig.serve(10, 1..2);
        assert_eq!(rig.is_safe(), is_safe, "{drained_seconds}");
    }
}

#[test]
fn a_server_that_has_only_just_got_half_of_the_traffic_is_waited_for_and_one_with_a_tenth_is_not() {
    // It is new, or has been idle, or has had only a load balancer's checks.
    for (before, (after, is_safe)) in
        [None, Some(0), Some(1)].into_iter().flat_map(|it| [(it, (100, false)), (it, (10, true))])
    {
        let mut rig = Rig::new(&COUNT.replace("1m", "10m"));
        rig.run(620, |rig| {
            rig.send("old", 100);
            before.into_iter().for_each(|records| rig.send("new", records));
        });
        rig.run(5, |rig| [("old", 100), ("new", after)].into_iter().for_each(|(name, n)| rig.send(name, n)));
        rig.run(10, |rig| rig.send("old", 100));
        assert_eq!(rig.is_safe(), is_safe, "from {before:?} to {after}");
    }
}

#[test]
fn a_source_that_is_retired_leaves_no_gap_that_could_hold_a_page() {
    let mut rig = Rig::new(COUNT);
    rig.serve(70, 0..3);
    rig.serve(5, 2..3);
    rig.serve(5, 0..3);
    rig.serve(10, 1..3);
    assert!(rig.sources.retire("web-0"));
    rig.serve(1, 1..3);
    assert_near(rig.lacks(), 5.0 / 3.0);
}

#[test]
fn a_source_within_the_tolerance_expires_and_any_other_is_waited_for() {
    for (dead, is_kept) in [(1, false), (5, true)] {
        let mut rig = Rig::new(&format!("source_expiry = '90s'\n{COUNT}"));
        rig.serve(70, 0..10);
        rig.serve(85, dead..10);
        assert!(rig.state("web-0").is_some());
        rig.restart(10);
        rig.serve(10, dead..10);
        assert_eq!((rig.state("web-0").is_some(), rig.is_safe()), (is_kept, !is_kept));
    }
}

#[test]
fn the_sites_own_downtime_does_not_count_toward_a_sources_expiry() {
    let mut rig = Rig::new(&format!("source_expiry = '90s'\n{COUNT}"));
    rig.serve(70, 0..10);
    rig.restart(3_000);
    rig.serve(70, 1..10);
    assert_eq!(rig.state("web-0"), Some(SourceState::Tolerated));
    rig.serve(30, 1..10);
    assert_eq!(rig.state("web-0"), None);
}

#[test]
fn a_retired_servers_hole_stays_as_small_for_a_rule_that_is_added_later() {
    let mut rig = Rig::new(COUNT);
    rig.serve(70, 0..10);
    rig.serve(10, 1..10);
    assert!(rig.sources.retire("web-0"));
    rig.rules = RuleSet::parse(&COUNT.replace("1m", "2m")).unwrap();
    rig.serve(1, 1..10);
    assert!(rig.gaps[0].is_empty(), "{:?}", rig.gaps);
}

#[test]
fn a_source_that_says_it_is_down_never_expires() {
    let mut rig = Rig::new(&format!("source_expiry = '10s'\n{COUNT}"));
    rig.serve(70, 0..10);
    rig.run(60, |rig| {
        rig.request("source=web-0&every_ms=1000&state=down&from_age_ms=1000", Some(rig.lines(0)));
        (1..10).for_each(|n| rig.send(&format!("web-{n}"), 10));
    });
    assert_eq!(rig.state("web-0"), Some(SourceState::Tolerated));
}

const TWO_METRICS: &str = "window = '1m'\nfields.__name__.type = 'string'\n\
    [[rule]]\nname = 'ratio'\nvalue = \"sum(__name__ == 'errors_total') / sum(__name__ == 'requests_total')\"\nabove = 0.05\n\
    [[rule]]\nname = 'lines'\nvalue = 'count()'\nabove = 1";

impl Rig {
    /// A scraper's records count for both rules, and a log's only for the second.
    fn scrape(&mut self, name: &str, metrics: &str, records: u64) {
        let metrics = String::from_iter(metrics.split_whitespace().map(|it| format!("&metric={it}")));
        let counted = if metrics.is_empty() { 0 } else { records };
        let lines = Lines::new(&self.rules, records, [counted, records]);
        self.request(&format!("source={name}&every_ms=1000&from_age_ms=1000{metrics}"), Some(lines));
    }
}

#[test]
fn a_dead_scraper_hides_neither_behind_a_busy_log_nor_behind_another_metric() {
    for (errors, requests) in [(1, 100), (0, 100), (0, 0)] {
        let mut rig = Rig::new(TWO_METRICS);
        let others = |rig: &mut Rig| {
            rig.scrape("log", "", 10_000);
            rig.scrape("requests", "requests", requests);
        };
        rig.run(70, |rig| {
            others(rig);
            rig.scrape("errors", "errors", errors);
        });
        rig.run(10, others);
        assert_eq!([0, 1].map(|rule| rig.gaps[rule].forbid_safe()), [true, false], "{errors} of {requests}");
    }
}

#[test]
fn a_rule_that_has_had_no_record_goes_by_all_records_and_so_does_one_that_is_added_later() {
    let later = COUNT.replace("1m", "2m");
    for ((dead, is_safe), config) in
        [(1, true), (15, false)].into_iter().flat_map(|it| [(it, COUNT), (it, &later)])
    {
        let mut rig = Rig::new(COUNT);
        let serve = |rig: &mut Rig, first: u32| {
            for n in first..30 {
                rig.request(
                    &format!("source=web-{n}&every_ms=1000&from_age_ms=1000"),
                    Some(Lines::new(&rig.rules, 10, [0])),
                );
            }
        };
        rig.run(70, |rig| serve(rig, 0));
        rig.run(10, |rig| serve(rig, dead));
        rig.rules = RuleSet::parse(config).unwrap();
        rig.run(10, |rig| serve(rig, dead));
        assert_eq!(rig.is_safe(), is_safe, "{dead} under {config}");
    }
}

#[test]
fn a_metric_that_is_read_later_than_another_of_its_rule_leaves_that_rule_a_gap_that_names_it() {
    for (head_start, is_short) in [(1, false), (70, true)] {
        let mut rig = Rig::new(TWO_METRICS);
        rig.run(head_start, |rig| rig.scrape("a", "requests", 100));
        rig.run(55, |rig| rig.scrape("a", "requests errors", 100));
        assert_eq!([0, 1].map(|rule| rig.gaps[rule].has(&Caveat::lacks_metric("errors"))), [is_short, false]);
        rig.run(5, |rig| rig.scrape("a", "requests errors", 100));
        assert!(rig.gaps[0].is_empty());
    }
}

#[test]
fn a_low_total_of_a_metric_that_its_source_has_only_just_been_given_has_a_short_log() {
    for (limit, source, is_short) in [("below", "a", true), ("above", "a", false), ("below", "b", false)] {
        let rule = format!("value = 'count()', where = \"__name__ == 'errors_total'\", {limit} = 100");
        let mut rig =
            Rig::new(&format!("fields.__name__.type = 'string'\nrule = [{{ name = 'r', {rule} }}]"));
        rig.run(70, |rig| rig.scrape("a", "requests", 100));
        rig.run(5, |rig| {
            rig.scrape("a", if source == "a" { "requests errors" } else { "requests" }, 100);
            rig.scrape("b", "errors", 0);
        });
        assert_eq!(rig.gaps[0].has(&Caveat::ShortLog), is_short, "{limit} at {source}");
    }
}

#[test]
fn a_backlog_fills_its_hole_batch_by_batch() {
    let mut rig = Rig::new(COUNT);
    rig.serve(70, 0..2);
    rig.serve(19, 1..2);
    for behind in [20, 18, 16, 14, 12, 10] {
        rig.send("web-1", 10);
        rig.request(
            &format!("source=web-0&every_ms=1000&from_age_ms={behind}000&to_age_ms={}000", behind - 2),
            Some(rig.lines(20)),
        );
        assert_near(rig.lacks(), f64::from(behind) / 2.0);
        rig.sources.seal(rig.tick - 1, &rig.rules);
        assert_eq!(
            rig.state("web-0"),
            Some(SourceState::Awaited),
            "its batch is not in the sums of that tick"
        );
        rig.step();
        rig.tick = rig.tick - 1;
    }
    rig.request("source=web-0&every_ms=1000&from_age_ms=8000", None);
    rig.step();
    assert!(rig.gaps[0].is_empty());
}

#[test]
fn an_interval_that_is_skipped_stays_a_hole_that_does_not_forbid_safe_also_after_a_restart() {
    let mut rig = Rig::new(COUNT);
    rig.serve(70, 0..2);
    rig.serve(20, 1..2);
    rig.serve(5, 0..2);
    for _ in 0..2 {
        assert!(rig.is_safe() && !rig.gaps[0].iter().any(|gap| gap.is_nameless));
        assert_near(rig.lacks(), 10.0);
        rig.restart(0);
        rig.serve(5, 0..2);
    }
    rig.request("source=web-0&every_ms=1000&from_age_ms=30000&to_age_ms=20000", None);
    rig.serve(1, 0..2);
    assert_near(rig.lacks(), 5.0);
    rig.serve(50, 0..2);
    assert!(rig.gaps[0].is_empty());
}

#[test]
fn a_source_that_only_ever_starts_lags() {
    let mut rig = Rig::new(COUNT);
    rig.serve(10, 0..1);
    for shipper in 0..30 {
        rig.run(1, |rig| {
            rig.request(
                &format!("source=web-0&every_ms=1000&shipper={shipper}&from_age_ms=0"),
                Some(rig.lines(0)),
            )
        });
        assert!(shipper < 3 || !rig.is_safe(), "it passes for up");
    }
    assert!(rig.names().len() <= 4, "{:?}", rig.names());
}

#[test]
fn a_source_that_keeps_failing_keeps_its_share() {
    let mut rig = Rig::new(COUNT);
    rig.serve(70, 0..2);
    for _ in 0..3 {
        rig.serve(100, 1..2);
        assert!(!rig.is_safe());
        rig.serve(1, 0..2);
    }
}

#[test]
fn a_backlog_that_is_older_than_every_window_keeps_its_source_awaited() {
    let mut rig = Rig::new(COUNT);
    rig.serve(70, 0..2);
    rig.serve(300, 1..2);
    let query = "source=web-0&every_ms=1000&from_age_ms=301000&to_age_ms=100000";
    let claim = rig.sources.read(Notice::parse(query).unwrap().unwrap(), rig.now(), u64::MAX, true);
    rig.sources.hear(rig.tick, Delivery { claim, has_batch: true, ..Delivery::default() });
    rig.serve(1, 1..2);
    assert!(!rig.is_safe() && !rig.gaps[0].has(&Caveat::LateRecords));
}

#[test]
fn a_request_that_lay_in_a_paused_sites_socket_is_dated_when_it_was_sent() {
    let mut rig = Rig::new(COUNT);
    let query =
        |clock_ms: u64| format!("source=a&every_ms=1000&from_age_ms=1000&clock_ms={}", clock_ms + 777_000);
    rig.run(5, |rig| rig.request(&query(rig.now().steady_ms), Some(rig.lines(10))));
    let sent = rig.now();
    rig.tick = rig.tick + 300;
    for attempt in [0, 10_000] {
        let notice = Notice::parse(&query(sent.steady_ms + attempt)).unwrap().unwrap();
        let claim = rig.sources.read(notice, rig.now(), u64::MAX, true).unwrap();
        assert_eq!(claim.end_unix_ms(), sent.unix_ms + attempt);
        rig.sources.hear(rig.tick, Delivery { claim: Some(claim), ..Delivery::default() });
    }
}

#[test]
fn a_source_whose_clock_stood_still_is_soon_dated_rightly_again() {
    let mut rig = Rig::new(COUNT);
    let query = |rig: &Rig, lost_ms: u64| {
        format!("source=a&every_ms=1000&from_age_ms=1000&clock_ms={}", rig.now().steady_ms - lost_ms)
    };
    rig.run(5, |rig| rig.request(&query(rig, 0), Some(rig.lines(10))));
    rig.run(30, |_| {});
    rig.run(6, |rig| rig.request(&query(rig, 30_000), Some(rig.lines(10))));
    assert_eq!((rig.state("a"), rig.is_safe()), (Some(SourceState::Up), true));
}

#[test]
fn a_site_that_has_lost_its_input_lacks_even_the_second_since_the_last_batch() {
    for (has_lost_input, lacks) in [(false, 0.0), (true, 0.9)] {
        let mut rig = Rig::new(COUNT);
        rig.sources.has_lost_input = has_lost_input;
        rig.serve(10, 0..2);
        assert_near(rig.lacks(), lacks);
        assert!(rig.is_safe());
    }
}

#[test]
fn a_source_that_trails_on_purpose_has_a_closed_gap() {
    let mut rig = Rig::new(COUNT);
    rig.run(90, |rig| {
        rig.request("source=a&every_ms=20000&from_age_ms=16000&to_age_ms=15000", Some(rig.lines(10)))
    });
    assert!(!rig.gaps[0].is_growing());
    assert_near(rig.lacks(), 16.0);
}

#[test]
fn a_heartbeat_for_records_that_come_with_no_name_stands_for_them_all() {
    let mut rig = Rig::new(COUNT);
    rig.run(20, |rig| {
        rig.request("", Some(rig.lines(100)));
        rig.request("source=a&every_ms=2500&state=up", None);
    });
    assert!(rig.gaps[0].is_empty());
    rig.run(6, |rig| rig.request("", Some(rig.lines(100))));
    assert!(!rig.is_safe());
    rig.run(1, |rig| rig.request("source=a&every_ms=2500&state=up", None));
    assert!(rig.gaps[0].is_empty());
}

#[test]
fn a_sites_downtime_in_nameless_input_grows_until_its_first_batch_and_never_forbids_safe() {
    for (backoff, lacks) in [(45, 50.0), (200, 125.0)] {
        let mut rig = Rig::new(&COUNT.replace("1m", "10m"));
        rig.run(20, |rig| rig.request("", Some(rig.lines(100))));
        rig.restart(50);
        rig.run(20, |_| {});
        rig.restart(0);
        for second in 20..backoff {
            rig.run(1, |_| {});
            assert!(rig.is_safe() && rig.gaps[0].is_growing() == (second < 140), "at {second}");
        }
        rig.run(2, |rig| rig.request("", Some(rig.lines(100))));
        assert!(rig.gaps[0].iter().all(|gap| gap.is_nameless && !gap.is_growing));
        assert_near(rig.lacks(), if backoff > 120 { lacks + 20.0 } else { lacks });
    }
}

#[test]
fn a_site_with_only_named_sources_has_no_hole_once_they_have_caught_up() {
    let mut rig = Rig::new(COUNT);
    rig.serve(75, 0..3);
    rig.restart(200);
    rig.step();
    assert!(!rig.is_safe());
    (0..3).for_each(|n| {
        rig.request(&format!("source=web-{n}&every_ms=1000&from_age_ms=21100"), Some(rig.lines(200)))
    });
    rig.step();
    assert!(rig.gaps[0].is_empty(), "{:?}", rig.gaps);
}

#[test]
fn a_quick_restart_of_the_site_makes_no_source_lag() {
    let mut rig = Rig::new(COUNT);
    rig.serve(79, 0..3);
    rig.restart(3);
    rig.step();
    assert!(rig.gaps[0].is_empty(), "{:?}", rig.gaps);
}

#[test]
fn a_source_that_may_be_leaving_is_stood_in_for_and_then_retired() {
    let mut rig = Rig::new(COUNT);
    rig.serve(70, 0..2);
    rig.request(
        "source=web-0&every_ms=1000&from_age_ms=1000&state=stopping&leaving=true",
        Some(rig.lines(10)),
    );
    rig.serve(119, 1..2);
    assert!(rig.gaps[0].is_growing() && rig.is_safe());
    assert_eq!(rig.state("web-0"), Some(SourceState::Leaving));
    rig.serve(2, 1..2);
    assert_eq!((rig.state("web-0"), rig.gaps[0].is_growing()), (None, false));
}

#[test]
fn a_loss_is_a_hole_that_no_interval_fills_and_forbids_safe_for_a_lease() {
    let mut rig = Rig::new(COUNT);
    rig.serve(70, 0..2);
    let claim = rig.sources.read(
        Notice::parse("source=web-0&every_ms=1000&from_age_ms=30000").unwrap().unwrap(),
        rig.now(),
        u64::MAX,
        false,
    );
    rig.sources.hear(rig.tick, Delivery { claim, lost_ticks: Some(200), ..Delivery::default() });
    rig.serve(9, 0..2);
    assert!(!rig.is_safe());
    rig.request("source=web-0&every_ms=1000&from_age_ms=40000", None);
    rig.serve(2, 0..2);
    assert!(rig.is_safe());
    assert_near(rig.lacks(), 10.0);
}

#[test]
fn a_site_says_since_when_it_has_input_while_a_rule_looks_further_back() {
    let mut rig =
        Rig::new("rule = [{ name = 'r', value = 'count()[10s] - count()[10s] offset 30s', above = 1 }]");
    rig.run(5, |_| {});
    assert_eq!(rig.summary.young_since, Some(SourcesSummary::NO_INPUT));
    rig.run(20, |rig| rig.request("", Some(rig.lines(1))));
    rig.restart(0);
    rig.run(19, |_| {});
    assert_eq!(rig.summary.young_since, Some(START + 50));
    rig.run(2, |_| {});
    assert_eq!(rig.summary.young_since, None);
}

#[test]
fn a_hole_is_a_gap_again_when_it_reaches_the_window_of_the_past() {
    let mut rig =
        Rig::new("rule = [{ name = 'r', value = 'count()[10s] offset 2m - count()[10s]', above = 1 }]");
    rig.serve(20, 0..1);
    rig.run(5, |_| {});
    rig.serve(60, 0..1);
    assert!(rig.gaps[0].is_empty());
    rig.serve(62, 0..1);
    assert_near(rig.lacks(), 5.0);
}

#[test]
fn many_holes_are_joined_into_a_few_gaps_that_lack_as_much() {
    let mut rig = Rig::new(&COUNT.replace("1m", "10m"));
    for _ in 0..100 {
        rig.serve(4, 0..1);
        rig.run(1, |_| {});
    }
    rig.serve(1, 0..1);
    assert_eq!(rig.gaps[0].iter().count(), Gaps::MAX_STRETCHES);
    assert_near(rig.lacks(), 100.0);
}

#[test]
fn the_first_formats_sources_are_waited_for_as_before() {
    let saved = format!(
        r#"{{"format": {{"state": "up", "covered": 5, "patience_ticks": 50, "reads": [1]}},
            "web-0": {{"state": "down", "covered": {}, "patience_ticks": 30}}}}"#,
        (START - 300).0
    );
    let mut rig = Rig::new(COUNT);
    (rig.disk, rig.last_batch) = (Some(saved.into()), Some(START - 1));
    rig.restart(0);
    rig.step();
    assert_eq!(
        rig.sources.states(rig.tick),
        [("format".into(), State::Up), ("web-0".into(), State::Down)].into()
    );
    assert_eq!(
        Vec::from_iter(rig.gaps[0].iter().cloned()),
        [Gap { from: START - 299, through: START, is_growing: true, ..Gap::WHOLE }]
    );
    assert_eq!(rig.sources.first_input, Some(Tick(0)));
    rig.run(3, |rig| ["format", "web-0"].into_iter().for_each(|name| rig.send(name, 10)));
    assert_eq!((rig.names(), rig.is_safe()), (vec!["format", "web-0"], true));
}

#[test]
fn a_request_that_makes_no_sense_is_refused_with_its_reason() {
    let long = format!("source={}&every_ms=1", "x".repeat(257));
    for (query, reason) in [
        ("source=a", "every_ms"),
        ("source=&every_ms=1", "1 to 256 bytes"),
        (&long, "1 to 256 bytes"),
        ("source=a&every_ms=1&from_age_ms=1&to_age_ms=2", "ends before it begins"),
        ("source=a&every_ms=1&state=fine", "`up`"),
    ] {
        let error = Notice::parse(query).unwrap_err();
        assert!(error.contains(reason), "{query}: {error}");
    }
}

#[test]
fn the_largest_numbers_are_taken_like_any_others() {
    let (mut rig, max) = (Rig::new(COUNT), u64::MAX);
    for clock_ms in [0, max, 0] {
        let query = format!(
            "source=a&every_ms={}&from_age_ms={max}&to_age_ms={}&clock_ms={clock_ms}",
            u32::MAX,
            max - clock_ms
        );
        rig.run(1, |rig| rig.request(&query, Some(rig.lines(max).with_flaws(max, max))));
    }
    assert_eq!(rig.names(), ["a"]);
}

#[test]
fn a_longer_window_lacks_what_was_dropped_skipped_or_malformed_before_the_edit_also_after_a_restart() {
    for fault in ["dropped", "skipped", "malformed"] {
        let mut rig = Rig::new(&COUNT.replace("1m", "10s"));
        rig.serve(40, 0..1);
        rig.run(30, |rig| {
            if fault == "malformed" {
                rig.request(
                    "source=web-0&every_ms=1000&from_age_ms=1000",
                    Some(rig.lines(0).with_flaws(10, 0)),
                );
            }
        });
        for age in (12..=30).rev().filter(|_| fault == "dropped") {
            let query = format!("source=web-0&every_ms=1000&from_age_ms={}000&to_age_ms={age}000", age + 1);
            let claim = rig.sources.read(Notice::parse(&query).unwrap().unwrap(), rig.now(), u64::MAX, true);
            rig.sources
                .hear(rig.tick, Delivery { claim, has_batch: true, is_dropped: true, ..Delivery::default() });
        }
        if fault == "dropped" {
            rig.request("source=web-0&every_ms=1000&from_age_ms=12000", Some(rig.lines(120)));
        }
        rig.serve(30, 0..1);
        rig.restart(0);
        rig.serve(1, 0..1);
        assert!(rig.gaps[0].is_empty(), "{fault}: {:?}", rig.gaps);
        rig.rules = RuleSet::parse(&COUNT.replace("1m", "2m")).unwrap();
        rig.serve(1, 0..1);
        assert!(rig.is_safe());
        assert_near(rig.lacks(), if fault == "dropped" { 19.0 } else { 30.0 });
    }
}

//! What a dead source stands for, as its peers fail, leave and come, and as its site restarts.

use super::*;

impl Rig {
    /// A source covers the last second with so many records, of which so many count for the rule.
    fn send_some(&mut self, name: &str, records: u64, counted: u64) {
        let lines = Lines::new(&self.rules, records, [counted]);
        self.request(&format!("source={name}&every_ms=1000&from_age_ms=1000"), Some(lines));
    }

    fn leave(&mut self, servers: std::ops::Range<u32>) {
        for n in servers {
            let query = format!("source=web-{n}&every_ms=1000&from_age_ms=1000&state=stopping&leaving=true");
            self.request(&query, Some(self.lines(10)));
        }
    }
}

#[test]
fn a_stray_error_at_a_small_server_does_not_excuse_a_large_one() {
    for (records, is_safe) in [(95, false), (1, true)] {
        let mut rig = Rig::new(COUNT);
        for errors in [0, 1, 0] {
            rig.run(1 + 9 * (1 - errors), |rig| {
                rig.send_some("dies", records, 0);
                rig.send_some("lives", 100 - records, errors);
            });
        }
        rig.run(10, |rig| rig.send_some("lives", 100 - records, 0));
        assert_eq!(rig.is_safe(), is_safe, "{records}");
    }
}

#[test]
fn a_log_is_weighed_among_the_logs_however_busy_a_scraper_is() {
    let mut rig = Rig::new(TWO_METRICS);
    rig.run(70, |rig| {
        rig.scrape("log", "", 10);
        rig.scrape("requests", "requests", 10_000);
    });
    rig.run(10, |rig| rig.scrape("requests", "requests", 10_000));
    assert_eq!([0, 1].map(|rule| rig.gaps[rule].forbid_safe()), [false, true]);
}

#[test]
fn with_no_tolerance_even_an_idle_source_is_waited_for() {
    for (tolerance, state) in [(0.0, SourceState::Awaited), (0.2, SourceState::Tolerated)] {
        let mut rig = Rig::new(&format!("source_tolerance = {tolerance:?}\n{COUNT}"));
        rig.run(70, |rig| [("idle", 0), ("busy", 10)].into_iter().for_each(|(name, n)| rig.send(name, n)));
        rig.run(10, |rig| rig.send("busy", 10));
        assert_eq!((rig.state("idle"), rig.is_safe()), (Some(state), state == SourceState::Tolerated));
    }
}

#[test]
fn servers_that_have_been_replaced_make_no_share_smaller_or_greater() {
    // Of so many servers all but the last are replaced. Then a new one dies, or that old one.
    for (servers, is_safe) in [(3, false), (10, true)] {
        for live in [servers - 1..2 * servers - 2, servers..2 * servers - 1] {
            let mut rig = Rig::new(&COUNT.replace("1m", "10m"));
            rig.serve(620, 0..servers);
            rig.leave(0..servers - 1);
            rig.serve(12, servers - 1..2 * servers - 1);
            rig.serve(5, live.clone());
            for _ in 0..150 {
                rig.serve(1, live.clone());
                assert_eq!(rig.is_safe(), is_safe, "{live:?} of {servers}");
            }
        }
    }
}

#[test]
fn a_dead_server_is_waited_for_once_so_many_have_left_that_it_is_over_the_tolerance() {
    for (staying, is_safe) in [(2, false), (6, true)] {
        let mut rig = Rig::new(COUNT);
        rig.serve(70, 0..10);
        rig.serve(10, 1..10);
        assert!(rig.is_safe());
        rig.leave(1 + staying..10);
        for _ in 0..2 {
            rig.serve(100, 1..1 + staying);
            assert_eq!(rig.is_safe(), is_safe, "{staying}");
            rig.restart(0);
        }
    }
}

#[test]
fn a_server_that_died_at_a_busy_time_does_not_dwarf_one_that_dies_at_a_quiet_one() {
    let mut rig = Rig::new(COUNT);
    rig.run(70, |rig| (0..20).for_each(|n| rig.send(&format!("web-{n}"), 10_000)));
    rig.run(10, |rig| (1..20).for_each(|n| rig.send(&format!("web-{n}"), 10_000)));
    let quiet = |rig: &mut Rig| (2..20).for_each(|n| rig.send(&format!("web-{n}"), 1));
    rig.run(700, |rig| {
        rig.send("web-1", 18);
        quiet(rig);
    });
    assert!(rig.is_safe());
    rig.run(10, quiet);
    assert!(!rig.is_safe());
}

#[test]
fn no_number_of_restarts_of_its_site_puts_off_the_lag_of_a_dead_source_by_more_than_seconds() {
    for (first, is_beside_another) in (1..20).flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = Rig::new(COUNT);
        let beside = |rig: &mut Rig| (0..u32::from(is_beside_another)).for_each(|_| rig.send("small", 1));
        for _ in 0..3 {
            rig.run(10, beside);
            rig.request("source=slow&every_ms=10000&from_age_ms=10000", Some(rig.lines(1_000)));
        }
        for second in 1..=24 {
            rig.run(1, beside);
            assert!(second > 19 || rig.is_safe(), "it lags after {second} s, with restarts from {first} s");
            if second >= first && (second - first) % 3 == 0 {
                rig.restart(0);
            }
        }
        rig.step();
        assert!(!rig.is_safe(), "with restarts from {first} s");
    }
}

#[test]
fn a_dead_source_that_was_saved_with_no_share_is_weighed_again() {
    let saved = include_bytes!("a8ed07c0.json");
    let tick = Tick(
        serde_json::from_slice::<serde_json::Value>(saved).unwrap()["sources"]["tick"].as_u64().unwrap(),
    );
    let mut rig = Rig::new(include_str!("a8ed07c0.toml"));
    (rig.disk, rig.tick, rig.last_batch) = (Some(saved.into()), tick + 1, Some(tick));
    rig.restart(0);
    rig.step();
    assert_eq!([rig.state("large"), rig.state("small")], [Some(SourceState::Awaited), Some(SourceState::Up)]);
}

#[test]
fn a_source_whose_intervals_trail_lags_as_soon_as_any_other_once_it_is_silent() {
    let mut rig = Rig::new(COUNT);
    let speak = |rig: &mut Rig| {
        rig.request(
            "source=a&every_ms=42500&trail_ms=40000&from_age_ms=41000&to_age_ms=40000",
            Some(rig.lines(10)),
        )
    };
    rig.run(29, speak);
    rig.restart(0);
    rig.run(2, |_| {});
    assert!(rig.is_safe());
    rig.run(10, speak);
    rig.run(5, |_| {});
    assert!(!rig.is_safe());
}

#[test]
fn a_dead_scraper_doubts_a_rule_that_names_no_metric_only_at_a_site_with_no_log() {
    for has_a_log in [false, true] {
        let mut rig = Rig::new(COUNT);
        let log = |rig: &mut Rig| (0..u32::from(has_a_log)).for_each(|_| rig.send("log", 10));
        rig.request("", Some(rig.lines(1)));
        rig.run(70, |rig| {
            log(rig);
            let lines = Lines::new(&rig.rules, 1_000, [if has_a_log { 0 } else { 1_000 }]);
            rig.request("source=exporter&metric=requests&every_ms=1000&from_age_ms=1000", Some(lines));
        });
        rig.run(10, log);
        assert_eq!(rig.is_safe(), has_a_log);
    }
}

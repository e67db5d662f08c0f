use super::*;

impl Rig {
    /// These processes all give the name `web`.
    fn clones(&mut self, seconds: u64, shippers: &[&str]) {
        self.run(seconds, |rig| shippers.iter().for_each(|it| rig.send(&format!("web&shipper={it}"), 10)));
    }
}

#[test]
fn clones_are_each_waited_for_also_after_a_restart_of_the_site() {
    let mut rig = Rig::new(COUNT);
    rig.clones(70, &["a", "b", "c"]);
    rig.restart(0);
    rig.clones(10, &["a", "c"]);
    assert_eq!(rig.names(), ["web", "web #2", "web #3"]);
    assert_eq!((rig.state("web #2"), rig.is_safe()), (Some(SourceState::Awaited), false));
}

#[test]
fn a_clone_that_starts_beside_a_live_source_never_covers_for_it() {
    let mut rig = Rig::new(COUNT);
    rig.clones(70, &["a"]);
    rig.clones(5, &["a", "b"]);
    rig.clones(10, &["b"]);
    assert_eq!((rig.state("web"), rig.is_safe()), (Some(SourceState::Awaited), false));
}

#[test]
fn a_restart_leaves_one_source_and_exactly_the_time_that_neither_process_covered() {
    for (away, from_age_s, lacks) in [(0, 1, 0.0), (20, 21, 0.0), (20, 1, 20.0)] {
        let mut rig = Rig::new(COUNT);
        rig.clones(70, &["a"]);
        rig.run(away, |_| {});
        rig.run(1, |rig| {
            rig.request(&format!("source=web&shipper=b&every_ms=1000&from_age_ms={from_age_s}000"), None)
        });
        for _ in 0..5 {
            assert!(rig.is_safe());
            rig.clones(1, &["b"]);
        }
        assert_eq!(rig.names(), ["web"]);
        assert_near(rig.lacks(), lacks);
    }
}

#[test]
fn one_new_process_takes_the_place_of_only_one_dead_clone() {
    let mut rig = Rig::new(COUNT);
    rig.clones(70, &["a", "b"]);
    rig.run(10, |_| {});
    rig.clones(20, &["c"]);
    assert_eq!((rig.names().len(), rig.is_safe()), (2, false));
    rig.clones(5, &["c", "d"]);
    assert_eq!((rig.names(), rig.is_safe()), (vec!["web", "web #2"], true));
}

#[test]
fn clones_that_all_restart_leave_no_entry_behind() {
    let mut rig = Rig::new(COUNT);
    for shippers in [["a", "b", "c"], ["d", "e", "f"], ["g", "e", "h"]] {
        rig.clones(10, &shippers);
        assert_eq!(rig.names(), ["web", "web #2", "web #3"]);
        assert!(rig.gaps[0].is_empty(), "{:?}", rig.gaps);
    }
}

#[test]
fn a_dead_process_whose_request_comes_after_its_successors_leaves_no_entry_behind() {
    let mut rig = Rig::new(COUNT);
    rig.clones(70, &["a"]);
    rig.run(10, |_| {});
    rig.send("web&shipper=b", 10);
    rig.step();
    rig.send("web&shipper=a", 10);
    rig.clones(10, &["b"]);
    assert_eq!((rig.names(), rig.is_safe()), (vec!["web"], true));
}

#[test]
fn a_source_that_gives_its_former_name_takes_that_entry() {
    let mut rig = Rig::new(COUNT);
    rig.run(70, |rig| ["old", "other"].into_iter().for_each(|name| rig.send(name, 10)));
    rig.run(10, |rig| rig.send("other", 10));
    rig.run(5, |rig| ["new&replaces=old", "other"].into_iter().for_each(|name| rig.send(name, 10)));
    assert_eq!(rig.names(), ["new", "other"]);
    assert_near(rig.lacks(), 5.0);
}

#[test]
fn a_restart_with_another_metric_leaves_no_entry_behind_and_shows_when_that_metric_began() {
    let mut rig = Rig::new(TWO_METRICS);
    rig.run(70, |rig| {
        ["a", "b"].into_iter().for_each(|it| rig.scrape(&format!("web&shipper={it}"), "requests", 10))
    });
    rig.run(10, |rig| {
        ["c", "d"].into_iter().for_each(|it| rig.scrape(&format!("web&shipper={it}"), "requests errors", 10))
    });
    assert_eq!(rig.names(), ["web", "web #2"]);
    assert!(rig.gaps[0].has(&Caveat::lacks_metric("errors")) && rig.gaps[1].is_empty());
}

#[test]
fn scrapers_that_begin_to_name_their_metrics_at_an_upgrade_leave_no_short_log() {
    let mut rig = Rig::new(TWO_METRICS);
    rig.run(70, |rig| ["a", "b"].into_iter().for_each(|name| rig.send(name, 10)));
    rig.run(20, |rig| {
        rig.scrape("a&shipper=new", "requests", 10);
        rig.send("b", 10);
    });
    rig.run(10, |rig| {
        [("a", "requests"), ("b", "errors")]
            .into_iter()
            .for_each(|(name, it)| rig.scrape(&format!("{name}&shipper=new"), it, 10))
    });
    assert!(rig.gaps[0].is_empty(), "{:?}", rig.gaps);
}

impl Rig {
    /// `large` has nine tenths of the records, and dies. `small` is killed so long before or after that.
    fn after_two_clones_have_died(small_outlives_s: i64) -> Self {
        let mut rig = Self::new(COUNT);
        for second in 0..80 {
            rig.run(1, |rig| {
                let alive = [("large", 90, 70), ("small", 10, 70 + small_outlives_s)];
                for (shipper, records, _) in alive.into_iter().filter(|(.., until)| second < *until) {
                    rig.send(&format!("web&shipper={shipper}"), records);
                }
            });
        }
        rig
    }
}

#[test]
fn a_small_clone_that_restarts_never_takes_the_place_of_a_large_dead_one() {
    for follows in ["", "&follows=small", "&follows=unheard"] {
        for small_outlives_s in [10, 5, -5] {
            let mut rig = Rig::after_two_clones_have_died(small_outlives_s);
            for _ in 0..10 {
                rig.clones(1, &[&format!("new{follows}")]);
                assert!(!rig.is_safe(), "{follows} {small_outlives_s}");
            }
            let states = ["web", "web #2"].map(|name| rig.state(name));
            assert_eq!(states, [SourceState::Awaited, SourceState::Up].map(Some));
            assert_eq!(rig.names().len(), 2);
        }
    }
}

#[test]
fn a_large_clone_that_says_whom_it_follows_gets_its_own_place_back_also_from_an_older_state() {
    let mut rig = Rig::after_two_clones_have_died(5);
    for process in ["second&follows=large", "third&follows=second", "fourth&follows=large"] {
        rig.clones(5, &[process]);
        assert_eq!((rig.names().len(), rig.state("web #2")), (2, Some(SourceState::Tolerated)), "{process}");
        rig.restart(0);
    }
}

#[test]
fn a_clone_of_a_live_server_takes_no_dead_ones_place() {
    let mut rig = Rig::after_two_clones_have_died(10);
    rig.clones(20, &["small", "clone&follows=small"]);
    assert_eq!((rig.names().len(), rig.is_safe()), (3, false));
}

#[test]
fn a_clone_that_returns_after_its_retirement_takes_no_dead_ones_place_and_keeps_its_new_one() {
    for returning in ["small", "next&follows=small"] {
        let mut rig = Rig::after_two_clones_have_died(0);
        assert!(rig.sources.retire("web #2"));
        rig.clones(10, &[returning]);
        rig.clones(10, &[&format!("last&follows={}", returning.split('&').next().unwrap())]);
        assert_eq!((rig.names(), rig.is_safe()), (vec!["web", "web #2"], false), "{returning}");
    }
}

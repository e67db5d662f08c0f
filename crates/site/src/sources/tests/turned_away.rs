use super::*;

impl Rig {
    /// In each of these seconds, a batch with no name has so many good, malformed and late lines.
    fn offer(&mut self, seconds: u64, [good, rejected, late]: [u64; 3]) {
        self.run(seconds, |rig| {
            if good + rejected + late > 0 {
                rig.request("", Some(rig.lines(good).with_flaws(rejected, late)));
            }
        });
    }
}

fn rig_with_history(records: u64) -> Rig {
    let mut rig = Rig::new(COUNT);
    rig.offer(70, [records, 0, 0]);
    rig
}

#[test]
fn lines_that_are_turned_away_are_a_gap_from_the_first_and_forbid_safe_while_they_are_most_of_ten_seconds() {
    for (lines, cause) in [([0, 100, 0], Caveat::InputBlocked), ([0, 0, 100], Caveat::LateRecords)] {
        let mut rig = rig_with_history(100);
        for second in 1..=12 {
            rig.offer(1, lines);
            assert!(rig.gaps[0].has(&cause) && rig.is_safe() == (second <= 5), "{cause:?} at {second}");
        }
        rig.offer(7, [100, 0, 0]);
        assert!(rig.is_safe());
        assert_near(rig.lacks(), 12.0);
    }
}

#[test]
fn a_site_that_rejects_most_records_is_blind_through_silence_and_a_restart_until_it_takes_them() {
    let mut rig = rig_with_history(100);
    rig.offer(15, [10, 90, 0]);
    rig.restart(0);
    rig.offer(15, [0, 0, 0]);
    assert!(!rig.is_safe());
    rig.offer(1, [100, 0, 0]);
    assert!(rig.is_safe());
}

#[test]
fn a_short_window_is_not_safe_while_most_of_ten_seconds_were_late_and_lacks_none_of_the_good_time_after() {
    let mut rig = Rig::new(&COUNT.replace("1m", "3s"));
    for (seconds, lines) in [(20, [100, 0, 0]), (12, [0, 0, 100]), (4, [100, 0, 0])] {
        rig.offer(seconds, lines);
    }
    assert_eq!((rig.is_safe(), rig.lacks()), (false, 0.0));
}

#[test]
fn a_rule_is_not_safe_while_its_window_has_more_such_lines_than_records() {
    let mut rig = rig_with_history(100);
    rig.offer(70, [0, 100, 0]);
    rig.offer(27, [100, 0, 0]);
    assert!(!rig.is_safe());
    rig.offer(5, [100, 0, 0]);
    assert!(rig.is_safe());
}

#[test]
fn stray_lines_in_an_outage_stand_for_no_more_records_than_they_are() {
    for strays in [[0, 2, 0], [0, 0, 2]] {
        let mut rig = rig_with_history(1_000);
        for _ in 0..100 {
            rig.offer(1, strays);
            assert!(rig.lacks() < 0.2, "{:?}", rig.gaps);
        }
    }
}

#[test]
fn few_such_lines_are_a_gap_once_the_good_input_has_stopped_and_stay_one() {
    for lines in [[0, 40, 0], [0, 0, 40]] {
        let mut rig = rig_with_history(100);
        rig.offer(1, lines);
        assert!(!rig.gaps[0].is_empty(), "they pass for strays");
        rig.offer(3, lines);
        rig.offer(2, [100, 0, 0]);
        assert_near(rig.lacks(), 1.6);
    }
}

#[test]
fn stray_lines_beside_a_shipper_that_sends_every_15_s_blind_no_site() {
    let mut rig = Rig::new(COUNT);
    for _ in 0..12 {
        rig.offer(1, [2_000, 2, 0]);
        for _ in 0..14 {
            rig.offer(1, [0, 2, 0]);
            assert!(rig.gaps[0].is_empty(), "{:?}", rig.gaps);
        }
    }
}

#[test]
fn a_large_batch_after_a_pause_does_not_hide_that_the_input_after_it_is_rejected() {
    let mut rig = rig_with_history(100);
    for (seconds, lines) in [(25, [0; 3]), (1, [30_000, 0, 0]), (13, [0, 100, 0])] {
        rig.offer(seconds, lines);
    }
    assert!(!rig.is_safe());
}

#[test]
fn one_bad_batch_or_a_minority_of_bad_lines_leaves_no_gap() {
    let mut rig = rig_with_history(100);
    for (seconds, lines) in [(1, [0, 500, 0]), (12, [100, 0, 0]), (70, [60, 40, 0])] {
        rig.offer(seconds, lines);
        assert!(rig.is_safe());
    }
    for _ in 0..30 {
        rig.offer(1, [0, 60, 0]);
        rig.offer(1, [200, 0, 0]);
    }
    assert!(rig.gaps[0].is_empty(), "{:?}", rig.gaps);
}

#[test]
fn a_few_malformed_lines_at_a_quiet_site_do_not_blind_it() {
    let mut rig = Rig::new(COUNT);
    rig.offer(5, [0, 1, 0]);
    assert!(rig.is_safe());
    rig.offer(30, [0, 1, 0]);
    assert!(!rig.is_safe());
}

#[test]
fn a_share_that_hovers_about_one_half_does_not_flap() {
    let mut rig = Rig::new(COUNT);
    for late in [60, 40].repeat(20) {
        for _ in 0..3 {
            rig.offer(1, [100 - late, 0, late]);
            assert!(!rig.is_safe());
        }
    }
    rig.offer(70, [55, 0, 45]);
    assert!(rig.is_safe());
}

#[test]
fn a_log_that_turns_malformed_does_not_hide_behind_a_busy_source() {
    let mut rig = Rig::new(COUNT);
    for (seconds, good, is_safe) in [(70, 100, true), (12, 0, false)] {
        rig.run(seconds, |rig| {
            rig.send("busy", 9_900);
            rig.request(
                "source=log&every_ms=1000&from_age_ms=1000",
                Some(rig.lines(good).with_flaws(100 - good, 0)),
            );
        });
        assert_eq!(rig.is_safe(), is_safe);
    }
    assert_near(rig.lacks(), 0.13);
}

#[test]
fn a_nameless_batch_is_late_only_for_the_rules_whose_window_it_has_left() {
    let rule = |window: &str| format!("{{ name = 'r{window}', value = 'count()[{window}]', above = 1 }}");
    let mut rig = Rig::new(&format!("rule = [{}, {}]", rule("1m"), rule("1h")));
    rig.run(12, |rig| {
        let delivery = Delivery {
            lines: Some(rig.lines(100)),
            has_batch: true,
            age_ticks: 1_200,
            ..Delivery::default()
        };
        rig.sources.hear(rig.tick, delivery);
    });
    assert_eq!([0, 1].map(|rule| rig.gaps[rule].forbid_safe()), [true, false]);
}

#[test]
fn up_to_30_late_or_malformed_lines_of_a_quiet_source_raise_no_doubt() {
    for ([rejected, late], is_safe) in
        [([0, 1], true), ([0, 30], true), ([15, 15], true), ([0, 31], false), ([16, 15], false)]
    {
        let mut rig = Rig::new(COUNT);
        rig.run(20, |rig| [("busy", 200), ("quiet", 0)].into_iter().for_each(|(name, n)| rig.send(name, n)));
        rig.request(
            "source=quiet&every_ms=1000&from_age_ms=1000",
            Some(rig.lines(0).with_flaws(rejected, late)),
        );
        rig.run(1, |rig| rig.send("busy", 200));
        assert_eq!(rig.is_safe(), is_safe, "{rejected} and {late}");
    }
}

#[test]
fn a_quiet_source_whose_every_line_is_late_is_doubted_in_the_end() {
    let mut rig = Rig::new(COUNT);
    for (seconds, is_safe) in [(30, true), (1, false)] {
        rig.run(seconds, |rig| {
            rig.send("busy", 200);
            rig.request("source=quiet&every_ms=1000&from_age_ms=1000", Some(rig.lines(0).with_flaws(0, 1)));
        });
        assert_eq!(rig.is_safe(), is_safe);
    }
}

#[test]
fn the_doubt_of_a_refused_body_ends_a_lease_after_good_records_outnumber_it_unless_more_are_refused() {
    for (every_seconds, is_safe) in [(1_000, true), (8, false)] {
        let mut rig = Rig::new(&COUNT.replace("1m", "10m"));
        rig.run(20, |rig| rig.send("tail", 1_000));
        for second in 0..40 {
            rig.run(1, |rig| {
                if second % every_seconds == 0 {
                    rig.request("", Some(Lines::default().with_flaws(100, 0)));
                }
                rig.send("tail", 1_000);
            });
            assert_eq!(rig.is_safe(), is_safe && second >= 10, "at {second} s");
        }
    }
}

#[test]
fn a_source_that_seldom_sends_and_is_always_malformed_stays_in_doubt_between_its_batches() {
    let mut rig = Rig::new(&COUNT.replace("1m", "10m"));
    for (good, rejected) in [(800, 0), (0, 900), (0, 900)] {
        rig.request(
            "source=big&every_ms=25000&from_age_ms=25000",
            Some(rig.lines(good).with_flaws(rejected, 0)),
        );
        for _ in 0..25 {
            rig.run(1, |rig| rig.send("small", 100));
            assert_eq!(rig.is_safe(), good > 0);
        }
    }
}

#[test]
fn a_nameless_shipper_that_seldom_sends_and_is_always_malformed_stays_in_doubt_until_it_misses_its_turn() {
    for is_refused in [false, true] {
        let mut rig = Rig::new(&COUNT.replace("1m", "10m"));
        rig.request("", Some(rig.lines(800)));
        rig.run(25, |rig| rig.send("small", 100));
        for nth in 0..3 {
            let bad = if is_refused { Lines::refused(900) } else { rig.lines(0).with_flaws(900, 0) };
            rig.request("", Some(bad));
            for second in 0..25 {
                rig.run(1, |rig| rig.send("small", 100));
                let is_one_off = is_refused && nth == 0 && second >= 17;
                assert_eq!(rig.is_safe(), is_one_off, "{second} s after batch {nth}, {is_refused}");
            }
        }
        rig.run(36, |rig| rig.send("small", 100));
        assert!(rig.is_safe());
    }
}

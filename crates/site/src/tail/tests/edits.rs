//! Logs whose lines repeat, are rewritten, or are copied back slowly.

use std::fs::File;
use std::time::{Duration, SystemTime};

use xxhash_rust::xxh3::xxh3_64;

use super::{Bench, numbered};

impl Bench {
    fn count(&mut self, follower: &mut super::Follower) -> usize {
        self.drain(follower).split(' ').count()
    }

    pub(super) fn set_modified(&self, time: SystemTime) {
        File::options().write(true).open(self.path("log")).unwrap().set_modified(time).unwrap();
    }

    /// Does as `sed -i` does, to every line whose number is a multiple of `every`.
    fn rewrite(&self, lines: u32, every: u32) {
        let edit = |number: u32| match number % every {
            0 => format!("redacted-{number}\n"),
            _ => numbered(number..number + 1),
        };
        self.write("copy", (0..lines).map(edit).collect::<String>());
        self.rename("copy", "log");
    }
}

#[test]
fn a_log_whose_lines_repeat_is_not_sent_again_when_it_has_lost_its_end() {
    for period in [1, 7, 700, 1500] {
        let lines = |count| (0..count).map(|line| format!("{}\n", line % period)).collect::<String>();
        let (mut bench, _) = Bench::having_sent(lines(5000));
        bench.cut(lines(4900).len());
        bench.write("log", "new\n".repeat(20));
        assert_eq!(bench.count(&mut bench.start()), 5020, "every {period} lines");
    }
}

#[test]
fn a_log_whose_lines_repeat_is_not_sent_again_when_a_copy_without_one_replaces_it() {
    let many = "a\n".repeat(3000);
    for is_running in [false, true] {
        let (mut bench, running) = Bench::having_sent(format!("{many}secret\n{many}"));
        bench.write("copy", format!("{many}{many}new\n"));
        bench.rename("copy", "log");
        assert_eq!(bench.count(&mut if is_running { running } else { bench.start() }), 6002);
    }
}

#[test]
fn a_log_in_which_many_lines_were_rewritten_is_not_sent_again() {
    for (every, is_running) in [2, 5, 30].into_iter().flat_map(|every| [(every, false), (every, true)]) {
        let (mut bench, running) = Bench::having_sent(numbered(0..3001));
        bench.rewrite(3001, every);
        bench.write("log", numbered(3001..3100));
        bench.assert_counts(&mut if is_running { running } else { bench.start() }, 0..3100);
    }
}

#[test]
fn a_log_that_is_copied_back_slowly_is_not_sent_again() {
    for (lines, is_in_place) in [(900, true), (900, false), (5000, true), (5000, false)] {
        let text = numbered(0..lines);
        let (mut bench, mut follower) = Bench::having_sent(&text);
        match is_in_place {
            true => bench.cut(0),
            false => bench.rename("log", "backup"),
        }
        for part in text.as_bytes().chunks(5000) {
            bench.write("log", part);
            // However long this test is held up, the copy does not seem to have ended.
            bench.set_modified(SystemTime::now() + Duration::from_secs(3600));
            bench.drain(&mut follower);
        }
        bench.write("log", numbered(lines..lines + 10));
        bench.assert_counts(&mut follower, 0..lines + 10);
    }
}

#[test]
fn new_lines_wait_only_a_moment_for_a_copy_that_does_not_come() {
    let (mut bench, mut follower) = Bench::having_sent(numbered(0..3000));
    bench.cut(numbered(0..500).len());
    bench.drain(&mut follower);
    bench.write("log", numbered(3000..3100));
    bench.set_modified(SystemTime::now() - Duration::from_secs(2));
    bench.assert_counts(&mut follower, 0..3100);
}

#[test]
fn a_log_that_was_trimmed_and_then_rotated_while_it_was_down_is_not_sent_again() {
    let (mut bench, _) = Bench::having_sent(numbered(0..2000));
    bench.write("copy", numbered(700..2010));
    bench.rename("copy", "log");
    bench.rename("log", "log.1");
    bench.write("log", numbered(2010..2020));
    bench.assert_counts(&mut bench.start(), 0..2020);
}

#[test]
fn new_lines_count_after_a_log_has_lost_more_than_its_remembered_lines() {
    let (mut bench, _) = Bench::having_sent(numbered(0..3000));
    bench.cut(numbered(0..1000).len());
    bench.write("log", numbered(3000..3100));
    bench.assert_counts(&mut bench.start(), 0..3100);
}

#[test]
fn no_line_is_lost_or_doubled_however_much_a_log_loses_and_whatever_was_in_flight() {
    for (kept, new) in [(1, 5), (1000, 7000), (3500, 100), (5900, 100)] {
        for (is_running, is_in_flight) in [(false, false), (false, true), (true, false), (true, true)] {
            let (mut bench, mut running) = Bench::having_sent(numbered(0..3000));
            bench.write("log", numbered(3000..6000));
            bench.send_one(&mut running);
            if !is_in_flight {
                running.advance();
                running.save().unwrap();
            }
            bench.cut(numbered(0..kept).len());
            bench.write("log", numbered(6000..6000 + new));
            bench.set_modified(SystemTime::now() - Duration::from_secs(2));
            bench.assert_counts(&mut if is_running { running } else { bench.start() }, 0..6000 + new);
        }
    }
}

#[test]
fn a_copy_that_pauses_long_before_the_last_lines_is_not_sent_again() {
    for is_running in [false, true] {
        let text = numbered(0..5000);
        let (mut bench, mut follower) = Bench::having_sent(&text);
        bench.cut(0);
        for part in text.as_bytes().chunks(5000) {
            bench.write("log", part);
            bench.set_modified(SystemTime::now() - Duration::from_secs(60));
            if !is_running {
                follower = bench.start();
            }
            bench.drain(&mut follower);
        }
        bench.write("log", numbered(5000..5010));
        bench.assert_counts(&mut follower, 0..5010);
    }
}

/// Lines without times, each one of so many kinds.
fn items(numbers: std::ops::Range<u32>, kinds: u64) -> String {
    numbers.map(|nth| format!("/item/{}\n", xxh3_64(&nth.to_le_bytes()) % kinds)).collect()
}

/// How many of 100 new lines count once such a log has lost most of its lines.
fn counted_after_a_long_cut(kinds: u64) -> usize {
    let (mut bench, _) = Bench::having_sent(items(0..20_000, kinds));
    bench.cut(items(0..5000, kinds).len());
    bench.write("log", items(20_000..20_100, kinds));
    bench.count(&mut bench.start()) - 20_000
}

#[test]
fn new_lines_count_after_a_log_without_times_has_lost_more_than_its_remembered_lines() {
    assert_eq!(counted_after_a_long_cut(5000), 100);
}

/// A known issue: any few lines in a row may be old ones.
#[test]
#[should_panic(expected = "new lines were left out")]
fn new_lines_count_after_a_log_with_two_kinds_of_line_has_lost_its_end() {
    assert_eq!(counted_after_a_long_cut(2), 100, "new lines were left out");
}

#[test]
fn new_lines_that_were_seen_long_ago_count_after_a_log_without_times_is_cut_to_its_banner() {
    let lines = |numbers| items(numbers, 10_000);
    let (mut bench, mut follower) = Bench::having_sent(format!("path\n{}", lines(0..50_000)));
    bench.cut("path\n".len());
    bench.drain(&mut follower);
    bench.write("log", format!("/new\n{}", lines(50_000..50_500)));
    bench.set_modified(SystemTime::now() - Duration::from_secs(2));
    assert_eq!(bench.count(&mut follower), 50_502);
}

#[test]
fn a_copy_that_has_only_the_first_few_lines_of_the_log_is_not_sent_again() {
    for (kept, is_running) in [(1, false), (1, true), (100, false), (100, true)] {
        let (mut bench, running) = Bench::having_sent(numbered(0..3000));
        bench.write("copy", numbered(0..kept));
        bench.rename("copy", "log");
        bench.write("log", numbered(3000..3100));
        bench.assert_counts(&mut if is_running { running } else { bench.start() }, 0..3100);
    }
}

#[test]
fn a_new_log_with_the_same_banner_loses_no_line_whether_or_not_the_old_one_was_sent_from_its_start() {
    for (was_sent, is_running) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut bench = Bench::new();
        bench.write("log", if was_sent { "" } else { "banner\n" });
        let mut running = bench.start();
        bench.write("log", if was_sent { "banner\n" } else { "" }.to_owned() + &numbered(0..3000));
        bench.drain(&mut running);
        bench.write("copy", format!("banner\n{}", numbered(3000..3100)));
        bench.rename("copy", "log");
        assert_eq!(bench.count(&mut if is_running { running } else { bench.start() }), 3101);
    }
}

#[test]
fn a_new_round_of_probes_that_is_moved_over_the_last_is_no_masked_log() {
    let round = |time: u32, status: u32| {
        (0..100).map(|host| format!("{time},host{host},{status}\n")).collect::<String>()
    };
    let (mut bench, mut follower) = Bench::having_sent(round(1500, 200));
    bench.write("copy", round(1501, 502));
    bench.rename("copy", "log");
    assert_eq!(bench.count(&mut follower), 200);
}

/// Requests as nginx logs them. Those before `masked_until` have lost their addresses.
fn requests(numbers: std::ops::Range<u32>, masked_until: u32) -> String {
    let line = |number: u32| {
        let address = if number < masked_until { "x".into() } else { format!("10.0.{}.7", number % 251) };
        format!(
            "{address},[15:{:02}:{:02}],/item/{},200\n",
            number / 600,
            number / 10 % 60,
            number * 7919 % 10_007
        )
    };
    numbers.map(line).collect()
}

#[test]
fn a_log_in_which_every_line_was_masked_is_not_sent_again() {
    for (lines, late) in [(20, 0), (3000, 0), (3000, 30)] {
        let (mut bench, mut follower) = Bench::having_sent(requests(0..lines, 0));
        bench.write("copy", requests(0..lines, lines));
        bench.write("log", requests(lines..lines + late, 0));
        bench.rename("copy", "log");
        bench.drain(&mut follower);
        bench.write("log", requests(lines + late..lines + 100, 0));
        assert_eq!(bench.count(&mut follower), lines as usize + 100);
        assert_eq!(bench.count(&mut bench.start()), lines as usize + 100);
    }
}

#[test]
fn a_file_of_as_many_new_lines_that_is_moved_over_the_log_is_sent() {
    for (first, second) in
        [(requests(0..100, 0), requests(100..200, 200)), (numbered(0..100), numbered(100..200))]
    {
        let (mut bench, mut follower) = Bench::having_sent(first);
        bench.write("copy", second);
        bench.rename("copy", "log");
        assert_eq!(bench.count(&mut follower), 200);
    }
}

/// A known issue: no word of a line is left, so this is also what the test above does.
#[test]
#[should_panic(expected = "200 lines of 100")]
fn a_log_in_which_every_line_was_rewritten_is_not_sent_again() {
    let (mut bench, mut follower) = Bench::having_sent(numbered(0..100));
    bench.rewrite(100, 1);
    bench.assert_counts(&mut follower, 0..100);
}

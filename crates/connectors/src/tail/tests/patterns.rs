//! Several logs, and logs that are named by the day.

use std::fs;
use std::os::unix::fs::symlink;

use super::dates::aged;
use super::{Bench, numbered};

#[test]
fn every_log_that_matches_is_followed_and_one_that_appears_is_read_from_its_start() {
    let mut bench = Bench::given("@*.log");
    bench.write("a.log", "old\n");
    bench.write("b.txt", "other\n");
    let mut follower = bench.start();
    bench.write("a.log", "a\n");
    bench.write("b.log", "b\n");
    assert_eq!(bench.drain(&mut follower), "a b");
    assert_eq!(bench.taken.len(), 1, "one batch has the lines of all the logs");
    bench.write("c.log", "c\n");
    bench.write("b.log", "d\n");
    let mut follower = bench.start();
    assert_eq!((&*bench.drain(&mut follower), follower.has_lost()), ("a b c d", false));
}

#[test]
fn two_logs_with_the_very_same_lines_both_count_and_one_log_under_two_names_counts_once() {
    for lines in [aged([0; 500]), numbered(0..500).replace(',', "-")] {
        let mut bench = Bench::given("@*.log");
        bench.write("web1.log", "");
        symlink("web1.log", bench.path("current.log")).unwrap();
        let mut follower = bench.start();
        for name in ["web1.log", "web10.log"] {
            bench.write(name, &lines);
        }
        bench.drain(&mut follower);
        assert_eq!(bench.drain(&mut bench.start()).split(' ').count(), 1000);
    }
}

#[test]
fn a_copy_under_the_pattern_gives_only_the_lines_that_it_gains_afterward() {
    for (is_running, seen_bytes) in [true, false].into_iter().flat_map(|it| [0, 30, 5_000].map(|n| (it, n))) {
        let mut bench = Bench::given("@*.log");
        let mut follower = bench.start();
        bench.write("a.log", numbered(0..500));
        bench.drain(&mut follower);
        // Files are dated by a coarse clock.
        std::thread::sleep(std::time::Duration::from_millis(20));
        bench.write("a.log", numbered(500..600));
        let copied = numbered(0..600);
        for part in [&copied[..seen_bytes], &copied[seen_bytes..]] {
            bench.write("backup.log", part);
            if !is_running {
                follower = bench.start();
            }
            bench.drain(&mut follower);
        }
        bench.write("a.log", numbered(600..700));
        bench.write("backup.log", numbered(700..800));
        bench.assert_counts(&mut follower, 0..800);
    }
}

#[test]
fn a_date_in_the_name_stands_for_any_date_and_from_start_is_for_the_named_day_alone() {
    for date in ["2027-01-0N", "2027010N", "2027.01.0N-13_00"] {
        let name = |day: &str| format!("access.{}.log", date.replace('N', day));
        let mut bench = Bench::given(&format!("@{} --from-start", name("2")));
        bench.write(&name("1"), "old\n");
        bench.write(&name("2"), "a\n");
        let mut follower = bench.start();
        bench.write(&name("3"), "b\n");
        bench.write(&name("3").replace("access", "error"), "other\n");
        assert_eq!(bench.drain(&mut follower), "a b");
    }
}

#[test]
fn a_day_that_is_begun_and_compressed_during_a_stop_is_read() {
    for pattern in ["@day.*.log", "@day.*"] {
        let mut bench = Bench::given(pattern);
        let mut follower = bench.start();
        bench.write("day.20270101.log", numbered(0..100));
        bench.drain(&mut follower);
        for day in 1..=2 {
            let name = format!("day.2027010{day}.log");
            bench.write(&name, numbered(100 * day..100 * day + 100));
            bench.compress(&name, &format!("{name}.gz"));
        }
        bench.write("day.20270103.log", numbered(300..400));
        let mut follower = bench.start();
        bench.assert_counts(&mut follower, 0..400);
        assert!(!follower.has_lost());
    }
}

#[test]
fn a_pattern_takes_over_the_place_of_one_log_and_sends_no_old_line_of_the_others() {
    let mut bench = Bench::given("@b.log");
    bench.write_old("a.log");
    let mut follower = bench.start();
    bench.write("b.log", "a\n");
    bench.drain(&mut follower);
    bench.write("b.log", "b\n");
    bench.write("c.log", "c\n");
    bench.words = vec!["@?.log".into()];
    assert_eq!(bench.drain(&mut bench.start()), "a b c");
}

#[test]
fn a_log_that_cannot_be_read_holds_back_no_other_and_nothing_is_covered_meanwhile() {
    let mut bench = Bench::given("@*.log");
    bench.write("a.log", "");
    let mut follower = bench.start();
    bench.drain(&mut follower);
    let looked_ms = follower.state.timeline.looked_ms;
    fs::remove_file(bench.path("a.log")).unwrap();
    fs::create_dir(bench.path("a.log")).unwrap();
    bench.write("b.log", "b\n");
    assert_eq!(bench.drain(&mut follower), "b");
    assert!(follower.failure.as_ref().unwrap().contains("a.log: it is no file"));
    assert_eq!(follower.notice().to_ms, looked_ms);
}

#[test]
fn a_pipe_or_a_directory_is_refused_by_its_name() {
    let bench = Bench::new();
    assert!(std::process::Command::new("mkfifo").arg(bench.path("log")).status().unwrap().success());
    let error = format!("{:#}", bench.start_with(&[]).err().unwrap());
    assert!(error.starts_with("cannot read the log") && error.contains("logs/log: it is no file"), "{error}");
}

#[test]
fn half_a_line_of_one_log_is_not_joined_to_a_line_of_another() {
    let mut bench = Bench::given("@?");
    let mut follower = bench.start();
    bench.write("a", "a\nhal");
    bench.drain(&mut follower);
    bench.copy("a", "a.1");
    fs::write(bench.path("a"), "").unwrap();
    bench.write("b", "b\n");
    assert_eq!(bench.drain(&mut follower), "a b hal");
}

#[test]
fn a_log_that_is_renamed_to_another_match_is_not_read_again_once_its_first_name_is_done_with() {
    let mut bench = Bench::given("@*.log");
    let mut follower = bench.start();
    bench.write("a.log", numbered(0..100));
    bench.drain(&mut follower);
    bench.rename("a.log", "b.log");
    bench.drain(&mut follower);
    follower.close().unwrap();
    bench.words = vec!["@b*.log".into()];
    bench.assert_counts(&mut bench.start(), 0..100);
}

#[test]
fn a_log_that_a_new_pattern_leaves_out_is_no_longer_followed() {
    let mut bench = Bench::given("@*.log");
    let mut follower = bench.start();
    ["a", "b"].into_iter().for_each(|name| bench.write(&format!("{name}.log"), format!("{name}\n")));
    bench.drain(&mut follower);
    ["a", "b"].into_iter().for_each(|name| bench.write(&format!("{name}.log"), format!("{name}2\n")));
    bench.words = vec!["@a.log".into()];
    assert_eq!(bench.drain(&mut bench.start()), "a a2 b");
}

#[test]
fn a_log_with_a_number_before_its_extension_is_followed_from_its_first_new_line() {
    for words in ["@*.log", "@*.log --rotated none"] {
        let mut bench = Bench::given(words);
        let logs = [("web.log", "a\n"), ("web.1.log", "b\n"), ("web-1.log", "c\n")];
        logs.into_iter().for_each(|(name, _)| bench.write_old(name));
        let mut follower = bench.start();
        logs.into_iter().for_each(|(name, line)| bench.write(name, line));
        assert_eq!(bench.drain(&mut follower), "a b c");
    }
}

#[test]
fn a_log_that_is_written_compressed_is_followed_under_a_pattern() {
    let mut bench = Bench::given("@access*");
    bench.write("access.log.gz", super::gzip("old\n"));
    let mut follower = bench.start();
    bench.write("access.log.gz", super::gzip("a\n"));
    assert_eq!(bench.drain(&mut follower), "a");
}

//! Logs whose lines repeat, are rewritten, or are copied back slowly.

use std::fs::File;
use std::time::{Duration, SystemTime};

use xxhash_rust::xxh3::xxh3_64;

use super::{Bench, numbered};

impl Bench {
    pub fn count(&mut self, follower: &mut super::Follower) -> usize {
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

/// A known issue: the first two new lines are the same as the first two lost ones. So this is the very file that a log
/// leaves which has kept two lines more, and gained two fewer.
#[test]
#[should_panic(expected = "new lines were left out")]
fn new_lines_count_after_a_log_with_two_kinds_of_line_has_lost_its_end() {
    assert_eq!(items(0..5000, 2) + &items(20_000..20_100, 2), items(0..5002, 2) + &items(20_002..20_100, 2));
    assert_eq!(counted_after_a_long_cut(2), 100, "new lines were left out");
}

#[test]
fn new_lines_count_however_few_kinds_of_line_a_cut_log_has() {
    for (kinds, kept) in [2, 20, 5000].into_iter().flat_map(|it| [(it, 2000), (it, 5100), (it, 5995)]) {
        for (first_new, is_in_flight) in [(7000, false), (8000, false), (9000, true)] {
            let (mut bench, mut running) = Bench::having_sent(items(0..5800, kinds));
            bench.write("log", items(5800..6000, kinds));
            bench.send_one(&mut running);
            if !is_in_flight {
                running.advance();
                running.save().unwrap();
            }
            bench.cut(items(0..kept, kinds).len());
            bench.write("log", items(first_new..first_new + 300, kinds));
            // Nothing tells a new line from the lost one in whose place it is, if it and all before it are the same.
            let item = |nth| items(nth..nth + 1, kinds);
            let same = (0..6000 - kept).take_while(|nth| item(kept + nth) == item(first_new + nth)).count();
            let case = format!("{kinds} kinds, {kept} kept, from {first_new}");
            assert_eq!(bench.count(&mut bench.start()), 6300 - same, "{case}");
        }
    }
}

#[test]
fn errors_count_after_a_log_of_little_but_successes_has_lost_its_end() {
    let line = |nth| if items(nth..nth + 1, 300) == "/item/0\n" { "500\n" } else { "200\n" };
    let (mut bench, _) = Bench::having_sent(String::from_iter((0..20_000).map(line)));
    bench.cut(4 * 19_000);
    bench.write("log", "500\n".repeat(100));
    assert!((20_099..=20_100).contains(&bench.count(&mut bench.start())));
}

#[test]
fn a_cut_is_noticed_although_the_last_batch_is_in_its_place_again() {
    let (mut bench, mut follower) = Bench::having_sent(items(0..3000, 2));
    bench.write("log", "/item/0\n");
    bench.drain(&mut follower);
    follower.save().unwrap();
    bench.cut(items(0..2950, 2).len());
    bench.write("log", "/item/2\n".repeat(50) + "/item/0\n");
    assert_eq!(bench.count(&mut bench.start()), 3052);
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
fn a_new_log_without_times_loses_no_line_although_it_begins_with_the_same_banner() {
    let ways = ["rotated", "replaced", "emptied"];
    for (way, is_running) in ways.into_iter().flat_map(|way| [(way, false), (way, true)]) {
        for (sent, kinds) in [(50, 5000), (900, 20), (900, 5000), (9000, 20), (9000, 5000)] {
            let (mut bench, running) = Bench::having_sent(format!("path\n{}", items(0..sent, kinds)));
            match way {
                "rotated" => bench.rename("log", "log.1"),
                "replaced" => std::fs::remove_file(bench.path("log")).unwrap(),
                _ => bench.cut(0),
            }
            bench.write("log", format!("path\n{}", items(20_000..20_500, kinds)));
            bench.set_modified(SystemTime::now() - Duration::from_secs(2));
            let counted = bench.drain(&mut if is_running { running } else { bench.start() });
            let case = format!("{way}, running: {is_running}, {sent} lines of {kinds} kinds");
            assert_eq!(counted.matches("item").count(), sent as usize + 500, "{case}");
        }
    }
}

#[test]
fn a_rotation_loses_no_line_of_a_log_without_times_that_was_there_before_it() {
    let mut bench = Bench::new();
    bench.write("log", format!("path\n{}", items(0..900, 2000)));
    bench.drain(&mut bench.start());
    bench.rename("log", "log.1");
    bench.write("log", format!("path\n{}", items(20_000..20_500, 2000)));
    assert_eq!(bench.drain(&mut bench.start()).matches("item").count(), 500);
}

#[test]
fn a_log_that_is_emptied_loses_no_line_although_its_banner_was_never_sent() {
    for is_running in [false, true] {
        let mut bench = Bench::new();
        bench.write("log", "banner\n");
        let mut running = bench.start();
        bench.write("log", numbered(0..3000));
        bench.drain(&mut running);
        running.save().unwrap();
        bench.cut(0);
        bench.write("log", format!("banner\n{}", numbered(3000..3500)));
        bench.set_modified(SystemTime::now() - Duration::from_secs(2));
        bench.assert_counts(&mut if is_running { running } else { bench.start() }, 0..3500);
    }
}

/// Half of the lines are the same, so eight that have been sent soon come in a row.
#[test]
fn a_log_without_times_that_is_emptied_loses_no_line_although_its_banner_was_never_sent() {
    let line = |nth| if nth % 20 < 9 { items(nth..nth + 1, 10) } else { numbered(nth..nth + 1) };
    let lines = |numbers: std::ops::Range<u32>| String::from_iter(numbers.map(line));
    let mut bench = Bench::new();
    bench.write("log", "banner\n");
    let mut follower = bench.start();
    bench.write("log", lines(0..900));
    bench.drain(&mut follower);
    bench.cut(0);
    bench.write("log", format!("banner\n{}", lines(910..1410)));
    bench.set_modified(SystemTime::now() - Duration::from_secs(2));
    assert_eq!(bench.count(&mut follower), 1400);
}

#[test]
fn a_rotation_loses_no_line_that_follows_the_banner_and_has_come_before() {
    let (mut bench, mut follower) = Bench::having_sent(format!("banner\n{}", numbered(0..100)));
    bench.rename("log", "log.1");
    bench.write("log", format!("banner\n{}{}", numbered(100..101), numbered(40..41)));
    assert_eq!(bench.count(&mut follower), 104);
}

#[test]
fn a_rotation_loses_no_round_of_probes_that_have_no_times() {
    for is_running in [false, true] {
        let (mut bench, running) = Bench::having_sent(numbered(0..800).repeat(5));
        bench.rename("log", "log.1");
        bench.write("log", numbered(0..800).repeat(2));
        assert_eq!(bench.count(&mut if is_running { running } else { bench.start() }), 7 * 800);
    }
}

#[test]
fn a_rotation_loses_none_of_the_first_lines_although_the_old_log_began_with_the_same() {
    let ways = ["renamed", "compressed", "copied and emptied"];
    for (way, is_running) in ways.into_iter().flat_map(|way| [(way, false), (way, true)]) {
        for (same, new) in [(1, 100), (5, 0), (50, 100)] {
            let (mut bench, running) = Bench::having_sent(numbered(0..800));
            match way {
                "renamed" => bench.rename("log", "log.1"),
                "compressed" => bench.compress("log", "log.1.gz"),
                _ => {
                    bench.copy("log", "log.1");
                    bench.cut(0);
                }
            }
            bench.write("log", numbered(0..same) + &numbered(800..800 + new));
            let counted = bench.count(&mut if is_running { running } else { bench.start() });
            assert_eq!(counted, (800 + same + new) as usize, "{way}, running: {is_running}");
        }
    }
}

/// Times are in whole seconds, so a client that tries again and again writes the same line on both sides of a rotation.
#[test]
fn a_rotation_loses_no_line_of_a_burst_of_retries() {
    let ways = ["renamed", "compressed", "deleted", "copied and emptied", "copied early and emptied"];
    let mixed = |from: u32| String::from_iter((from..from + 9).map(|nth| numbered(nth..nth + 1) + "retry\n"));
    let bursts = [
        ("retry\n".repeat(15), "retry\n".repeat(15)),
        ("retry\n".repeat(400), "retry\n".repeat(400)),
        ("get\npost\n".repeat(15), "get\npost\n".repeat(15)),
        (numbered(7000..7012).repeat(3), numbered(7000..7012).repeat(3)),
        ("retry\n".repeat(30), mixed(5000) + &"retry\n".repeat(9) + &mixed(6000)),
    ];
    for (way, is_running) in ways.into_iter().flat_map(|way| [(way, false), (way, true)]) {
        for (before, after) in &bursts {
            let (old, new) = (numbered(0..3000) + before, after.clone() + &numbered(3000..3100));
            let (mut bench, running) = Bench::having_sent(&old);
            match way {
                "renamed" => bench.rename("log", "log.1"),
                "compressed" => bench.compress("log", "log.1.gz"),
                "deleted" => std::fs::remove_file(bench.path("log")).unwrap(),
                _ => {
                    bench.write("log.1", &old[..old.len() - if way.contains("early") { 18 } else { 0 }]);
                    bench.cut(0);
                }
            }
            bench.write("log", &new);
            let counted = bench.count(&mut if is_running { running } else { bench.start() });
            assert_eq!(counted, (old + &new).lines().count(), "{way}, running: {is_running}");
        }
    }
}

#[test]
fn a_trimmed_copy_of_a_log_that_ends_in_a_burst_of_retries_is_not_sent_again() {
    for (first, is_running) in [1, 2500, 2990].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut bench, running) = Bench::having_sent(numbered(0..3000) + &"retry\n".repeat(50));
        bench.write("copy", numbered(first..3000) + &"retry\n".repeat(50) + &numbered(3000..3100));
        bench.rename("copy", "log");
        assert_eq!(bench.count(&mut if is_running { running } else { bench.start() }), 3150);
    }
}

/// How many lines count when a log is trimmed to its last `kept`, and then gains 100.
fn count_after_trim(old: &str, kept: usize, is_running: bool) -> usize {
    let (mut bench, running) = Bench::having_sent(old);
    let rest = String::from_iter(old.split_inclusive('\n').skip(old.lines().count() - kept));
    bench.write("copy", rest + &numbered(9000..9100));
    bench.rename("copy", "log");
    bench.count(&mut if is_running { running } else { bench.start() })
}

/// 600 lines that each come twice, in turns of `step`.
fn pairs(step: u32) -> Vec<String> {
    Vec::from_iter((0..600 / step).map(|nth| numbered(3000 + nth * step..3000 + (nth + 1) * step).repeat(2)))
}

/// Two health checkers behind one address write each line twice, and a quiet server logs little else.
#[test]
fn a_trimmed_copy_of_a_log_whose_last_lines_come_in_pairs_is_not_sent_again() {
    for (step, kept) in [(1, 4100), (1, 100), (1, 10), (2, 4100), (2, 100)] {
        let mut probes = pairs(step);
        probes.insert(probes.len() / 2, numbered(5000..5003));
        let old = numbered(0..3000) + &probes.concat();
        for is_running in [false, true] {
            let counted = count_after_trim(&old, kept, is_running);
            assert_eq!(counted, 4303, "{kept} lines kept, in turns of {step}, running: {is_running}");
        }
    }
}

/// A known issue: see journal/bug-tail-resends-trimmed-log-of-paired-probes.md.
#[test]
#[should_panic(expected = "it was sent again")]
fn a_trimmed_copy_of_a_log_whose_last_lines_all_come_twice_is_not_sent_again() {
    let old = numbered(0..3000) + &pairs(1).concat();
    assert_eq!(count_after_trim(&old, 4100, false), 4300, "it was sent again");
}

#[test]
fn a_log_that_is_put_back_from_its_rotated_name_is_not_sent_again() {
    let copies = [numbered(0..800), numbered(0..700), numbered(1..800), numbered(790..800)];
    for (copy, is_running) in copies.iter().flat_map(|copy| [(copy, false), (copy, true)]) {
        let (mut bench, running) = Bench::having_sent(numbered(0..800));
        bench.rename("log", "log.1");
        bench.write("log", copy.clone() + &numbered(800..900));
        bench.assert_counts(&mut if is_running { running } else { bench.start() }, 0..900);
    }
}

/// A known issue: a new log that begins as the old one did leaves the very same files, and its lines must be sent.
#[test]
#[should_panic(expected = "950 lines of 900")]
fn the_first_few_lines_of_a_rotated_log_are_not_sent_again_when_they_are_put_back() {
    let (mut bench, _) = Bench::having_sent(numbered(0..800));
    bench.rename("log", "log.1");
    bench.write("log", numbered(0..50) + &numbered(800..900));
    bench.assert_counts(&mut bench.start(), 0..900);
}

/// A known issue: a log that is put back whole from its rotated name leaves the very same files, and must not be sent.
#[test]
#[should_panic(expected = "the second round was left out")]
fn a_rotation_after_the_first_round_of_probes_without_times_loses_none_of_the_second() {
    let (mut bench, _) = Bench::having_sent(numbered(0..800));
    bench.rename("log", "log.1");
    bench.write("log", numbered(0..900));
    assert_eq!(bench.count(&mut bench.start()), 1700, "the second round was left out");
}

/// Lines with times, but for every tenth. With `is_thinned`, every third is deleted.
fn with_pings(numbers: std::ops::Range<u32>, is_thinned: bool) -> String {
    let line = |nth| if nth % 10 == 0 { "ping\n".to_owned() } else { numbered(nth..nth + 1) };
    numbers.filter(|nth| !is_thinned || nth % 3 != 1).map(line).collect()
}

#[test]
fn an_edit_all_through_a_log_with_times_doubles_nothing_although_some_lines_are_alike() {
    for is_running in [false, true] {
        let (mut bench, running) = Bench::having_sent(with_pings(0..3000, false));
        bench.write("copy", with_pings(0..3000, true) + &with_pings(3000..3100, false));
        bench.rename("copy", "log");
        assert_eq!(bench.count(&mut if is_running { running } else { bench.start() }), 3100);
    }
}

/// A known issue: the lines after the deleted one are too few to be known by their order.
#[test]
#[should_panic(expected = "the last lines were sent again")]
fn deleting_one_of_the_last_lines_doubles_nothing_although_some_lines_are_alike() {
    let (mut bench, _) = Bench::having_sent(with_pings(0..3000, false));
    bench.write("copy", with_pings(0..2995, false) + &with_pings(2996..3100, false));
    bench.rename("copy", "log");
    let counted = bench.count(&mut bench.start());
    assert!((3100..=3104).contains(&counted), "{counted} lines");
    assert_eq!(counted, 3100, "the last lines were sent again");
}

/// Lines recur only within a second, so the record of all that were sent shows no need to know their order.
#[test]
fn a_batch_in_flight_counts_once_after_a_busy_log_has_lost_its_beginning() {
    let line = |nth| if nth % 10 == 0 { format!("ping@{}\n", nth / 2000) } else { numbered(nth..nth + 1) };
    let lines = |numbers: std::ops::Range<u32>| String::from_iter(numbers.map(line));
    let (mut bench, mut running) = Bench::having_sent(lines(0..7900));
    bench.write("log", lines(7900..7940));
    bench.send_one(&mut running);
    bench.write("copy", lines(4000..7990));
    bench.rename("copy", "log");
    assert_eq!(bench.count(&mut bench.start()), 7990);
}

#[test]
fn an_edited_log_without_times_is_not_sent_again() {
    for (gone, is_running) in
        [0..1, 0..2000, 1500..1600].into_iter().flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let (mut bench, mut running) = Bench::having_sent(items(0..3000, 5000));
        bench.write("log", items(3000..3100, 5000));
        running.next().unwrap();
        bench.write("copy", items(0..gone.start, 5000) + &items(gone.end..3200, 5000));
        bench.rename("copy", "log");
        assert_eq!(bench.count(&mut if is_running { running } else { bench.start() }), 3200, "{gone:?}");
    }
}

/// A known issue: each line that is left could as well be a new one, and no long stretch of them has been sent.
#[test]
#[should_panic(expected = "the log was sent again")]
fn a_log_without_times_that_has_lost_every_third_line_is_not_sent_again() {
    let (mut bench, _) = Bench::having_sent(items(0..3000, 20));
    bench.write("copy", String::from_iter((0..1000).map(|nth| items(3 * nth..3 * nth + 2, 20))));
    bench.rename("copy", "log");
    assert_eq!(bench.count(&mut bench.start()), 3000, "the log was sent again");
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

#[test]
fn a_round_of_probes_that_all_fail_is_no_masked_log() {
    for is_running in [false, true] {
        let healthy = (0..100).map(|host| format!("1500,host{host},{}ms\n", 20 + host));
        let (mut bench, running) = Bench::having_sent(String::from_iter(healthy));
        bench.write("copy", String::from_iter((0..100).map(|host| format!("1501,host{host},timeout\n"))));
        bench.rename("copy", "log");
        assert_eq!(bench.count(&mut if is_running { running } else { bench.start() }), 200);
    }
}

/// Requests as nginx logs them. Those before `masked_until` have lost their addresses.
pub fn requests(numbers: std::ops::Range<u32>, masked_until: u32) -> String {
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
fn a_log_that_was_masked_in_place_or_while_it_was_down_loses_and_doubles_no_line() {
    let ways = ["by a copy", "in place", "in place while it runs", "and rotated"];
    for (way, banner) in ways.into_iter().flat_map(|way| [(way, ""), (way, "banner\n")]) {
        for (sent, has_arrived) in [(3000, true), (2995, true), (2995, false), (1000, false)] {
            let mut bench = Bench::new();
            bench.write("log", format!("{banner}{}", requests(0..500, 0)));
            let mut running = bench.start();
            bench.write("log", requests(500..sent, 0));
            bench.drain(&mut running);
            bench.write("log", requests(sent..3000, 0));
            _ = if has_arrived { bench.send_one(&mut running) } else { running.next().is_ok() };
            let name = if way.starts_with("in place") { "log" } else { "copy" };
            std::fs::write(bench.path(name), format!("{banner}{}", requests(0..3050, 3050))).unwrap();
            bench.rename(name, if way == "and rotated" { "log.1" } else { "log" });
            if way == "and rotated" {
                std::fs::remove_file(bench.path("log")).unwrap();
            }
            bench.write("log", requests(3050..3100, 0));
            let mut follower = if way.ends_with("runs") { running } else { bench.start() };
            assert_eq!(bench.count(&mut follower), 2600, "{way}, {banner:?}, {sent}, {has_arrived}");
        }
    }
}

#[test]
fn a_file_of_as_many_new_lines_that_is_moved_over_the_log_is_sent() {
    for (first, second) in
        [(requests(0..100, 0), requests(100..200, 200)), (numbered(0..100), numbered(100..200))]
    {
        for is_running in [false, true] {
            let (mut bench, running) = Bench::having_sent(&first);
            bench.write("copy", &second);
            bench.rename("copy", "log");
            assert_eq!(bench.count(&mut if is_running { running } else { bench.start() }), 200);
        }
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

/// A known issue: `a_log_that_is_put_back_from_its_rotated_name_is_not_sent_again` has the very same files, and must not
/// send those lines. See journal/bug-tail-drops-repeated-round-at-rotation.md.
#[test]
#[should_panic(expected = "the retries were left out")]
fn a_rotation_loses_no_line_of_a_round_of_requests_that_is_tried_again() {
    let (mut bench, _) = Bench::having_sent(numbered(0..800));
    bench.rename("log", "log.1");
    bench.write("log", numbered(790..800) + &numbered(800..900));
    assert_eq!(bench.count(&mut bench.start()), 910, "the retries were left out");
}

/// Of 300 lines that were sent, an edit deletes every 7th and masks every 5th. The last is then `last`, and 20 new ones
/// follow. Gives how many lines count in all.
fn count_after_thinning_and_masking(line: impl Fn(u32) -> String, last: &str, is_running: bool) -> usize {
    let (mut bench, running) = Bench::having_sent(String::from_iter((0..300).map(&line)));
    let edit =
        |number: u32| line(number).replace("user", if number.is_multiple_of(5) { "XX" } else { "user" });
    bench.write("copy", String::from_iter((0..299).filter(|number| number % 7 > 0).map(edit)) + last);
    bench.rename("copy", "log");
    bench.write("log", String::from_iter((300..320).map(line)));
    bench.count(&mut if is_running { running } else { bench.start() })
}

#[test]
fn no_new_line_is_left_out_after_an_edit_has_masked_lines_and_deleted_the_last() {
    for is_running in [false, true] {
        let count = count_after_thinning_and_masking(|number| format!("user/{number}\n"), "", is_running);
        assert_eq!(count, 320);
    }
}

#[test]
fn a_last_line_that_was_rewritten_is_not_sent_again_although_the_edit_also_deleted_lines() {
    for last in ["XX/299\n", "u4711/299\n", "redacted\n"] {
        assert_eq!(count_after_thinning_and_masking(|number| format!("user/{number}\n"), last, false), 320);
    }
}

/// A known issue: see journal/bug-tail-takes-new-line-for-a-masked-one.md.
#[test]
#[should_panic(expected = "a new line is left out")]
fn a_new_line_that_shares_a_word_with_the_deleted_last_line_is_not_left_out() {
    let line = |number: u32| format!("user/{number}/client{}\n", number.div_ceil(2));
    assert_eq!(count_after_thinning_and_masking(line, "", false), 320, "a new line is left out");
}

/// The same known issue.
#[test]
#[should_panic(expected = "the burst counts twice")]
fn a_burst_at_the_end_is_not_sent_again_after_an_edit_has_masked_it_with_digits_and_deleted_lines() {
    let line = |number: u32| match number {
        ..180 => format!("10.0.1.{number},GET,/page/{number},200\n"),
        _ => "10.9.9.9,GET,/login,500\n".to_owned(),
    };
    let (mut bench, _) = Bench::having_sent(String::from_iter((0..200).map(line)));
    let kept = (0..200).filter(|number| *number >= 180 || number % 7 != 3);
    bench.write("copy", String::from_iter(kept.map(line)).replace("10.9.9.9", "127.0.0.1"));
    bench.rename("copy", "log");
    let mut follower = bench.start();
    assert_eq!(bench.count(&mut follower), 200, "the burst counts twice");
}

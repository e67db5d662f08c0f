//! Logs that are cut or edited, and rotations that only look like that.

use std::fs;

use super::{Bench, Follower, numbered};

/// Every way of rotating the log once.
const ROTATIONS: [fn(&Bench); 3] = [
    |bench| bench.rename("log", "log.1"),
    |bench| bench.compress("log", "log.1.gz"),
    |bench| {
        bench.copy("log", "log.1");
        bench.cut(0);
    },
];

impl Bench {
    fn count(&mut self, follower: &mut Follower) -> usize {
        self.drain(follower).split(' ').count()
    }

    /// Replaces a file as `sed -i` does.
    fn rewrite(&self, name: &str, text: &str) {
        self.write("copy", text);
        self.rename("copy", name);
    }
}

/// How many lines count in all once `old` has been sent and `change` made. A restart must make no difference.
#[track_caller]
fn count_after(old: &str, change: impl Fn(&Bench)) -> usize {
    let [running, restarted] = [true, false].map(|is_running| {
        let (mut bench, running) = Bench::having_sent(old);
        change(&bench);
        let count = bench.count(&mut if is_running { running } else { bench.start() });
        assert_eq!(bench.count(&mut bench.start()), count);
        count
    });
    assert_eq!(running, restarted);
    running
}

fn masked(lines: &str) -> String {
    lines.replace(',', ",f1")
}

#[test]
fn a_rotation_loses_no_line_however_much_the_new_log_repeats_of_the_old() {
    let untimed = numbered(0..800).replace(',', "-");
    let logs = [
        (numbered(0..800), numbered(790..900)),
        (numbered(0..800), numbered(700..900)),
        (numbered(0..1).repeat(500), numbered(0..1).repeat(400)),
        (untimed.clone(), untimed[..untimed.len() / 2].to_owned() + "\nnew\n"),
    ];
    for ((old, new), rotate) in logs.iter().flat_map(|logs| ROTATIONS.map(|rotate| (logs, rotate))) {
        let count = count_after(old, |bench| {
            rotate(bench);
            bench.write("log", new);
        });
        assert_eq!(count, old.lines().count() + new.lines().count());
    }
}

#[test]
fn a_second_round_of_probes_without_times_counts_after_a_rename() {
    let round = numbered(0..800).replace(',', "-");
    let count = count_after(&round, |bench| {
        bench.rename("log", "log.1");
        bench.write("log", &round);
    });
    assert_eq!(count, 1600);
}

#[test]
fn deleting_lines_from_a_log_with_times_loses_and_doubles_nothing() {
    let pairs = String::from_iter((3000..3600).map(|nth| numbered(nth..nth + 1).repeat(2)));
    let old = numbered(0..3000) + &pairs;
    let keeps: [fn(usize) -> bool; 5] =
        [|nth| nth >= 100, |nth| nth % 3 > 0, |nth| nth != 4195, |nth| nth < 4195, |nth| nth == 0];
    for keep in keeps {
        let kept = old.split_inclusive('\n').enumerate().filter(|(nth, _)| keep(*nth)).map(|it| it.1);
        let edited = String::from_iter(kept) + &numbered(3600..3700);
        assert_eq!(count_after(&old, |bench| bench.rewrite("log", &edited)), 4300);
        assert_eq!(count_after(&old, |bench| fs::write(bench.path("log"), &edited).unwrap()), 4300);
    }
}

#[test]
fn rewriting_every_line_loses_no_new_one_and_repeats_only_those_of_the_last_time() {
    let edited = masked(&numbered(0..2993)) + &numbered(2994..3100);
    assert_eq!(count_after(&numbered(0..2994), |bench| bench.rewrite("log", &edited)), 3100 + 3);
}

#[test]
fn an_edit_before_any_line_was_sent_sends_no_old_one() {
    let mut bench = Bench::new();
    bench.write("log", numbered(0..1000));
    let mut follower = bench.start();
    bench.rewrite("log", &numbered(1..1100));
    bench.assert_counts(&mut follower, 1000..1100);
}

/// A log that was cut to 98 lines and gained 8 is byte for byte one that was emptied and gained 106.
#[test]
fn a_log_without_times_is_sent_from_its_start_after_a_break_so_that_no_new_line_is_lost() {
    let new = "200\n".repeat(98) + &"500\n".repeat(8);
    assert_eq!(count_after(&"200\n".repeat(200), |bench| fs::write(bench.path("log"), &new).unwrap()), 306);
}

#[test]
fn a_log_without_times_is_not_sent_again_when_a_copy_replaces_it() {
    let old = numbered(0..800).replace(',', "-");
    assert_eq!(count_after(&old, |bench| bench.rewrite("log", &format!("{old}new\n"))), 801);
}

#[test]
fn a_file_of_new_lines_that_is_moved_over_the_log_is_sent() {
    assert_eq!(count_after(&numbered(0..105), |bench| bench.rewrite("log", &numbered(105..200))), 200);
}

#[test]
fn a_log_that_is_copied_back_slowly_is_not_sent_again() {
    for is_in_place in [true, false] {
        let text = numbered(0..5005);
        let (mut bench, mut follower) = Bench::having_sent(&text);
        match is_in_place {
            true => bench.cut(0),
            false => bench.rename("log", "backup"),
        }
        for part in text.as_bytes().chunks(5000) {
            bench.drain(&mut follower);
            bench.write("log", part);
        }
        bench.write("log", numbered(5005..5020));
        bench.assert_counts(&mut follower, 0..5020);
    }
}

#[test]
fn a_rotated_file_that_is_edited_is_not_sent_again() {
    for edited in [masked(&numbered(0..100)), numbered(1..100)] {
        for (is_rotation_seen, is_running) in [(false, false), (false, true), (true, false), (true, true)] {
            let (mut bench, mut running) = Bench::having_sent(numbered(0..100));
            bench.rename("log", "log.1");
            bench.write("log", "");
            if is_rotation_seen {
                bench.drain(&mut running);
            }
            bench.rewrite("log.1", &edited);
            let mut follower = if is_running { running } else { bench.start() };
            bench.drain(&mut follower);
            bench.write("log", numbered(100..200));
            bench.assert_counts(&mut follower, 0..200);
            bench.assert_counts(&mut bench.start(), 0..200);
        }
    }
}

#[test]
fn a_log_that_was_trimmed_and_written_to_and_rotated_unseen_is_sent_from_its_new_lines() {
    let count = count_after(&numbered(0..2000), |bench| {
        bench.rewrite("log", &numbered(700..2015));
        bench.rename("log", "log.1");
        bench.write("log", numbered(2015..2020));
    });
    assert_eq!(count, 2020);
}

#[test]
fn a_batch_in_flight_goes_again_as_it_was_although_an_edit_deletes_and_rewrites_its_lines() {
    let (mut bench, mut follower) = Bench::having_sent(numbered(0..100));
    bench.write("log", numbered(100..200));
    let first = follower.next().unwrap().unwrap();
    fs::write(bench.path("log"), numbered(0..120) + "rewritten\n" + &numbered(131..210)).unwrap();
    let mut follower = bench.start();
    let again = follower.next().unwrap().unwrap();
    assert!((again.stream, again.number, again.lines) == (first.stream, first.number, first.lines));
    bench.assert_counts(&mut follower, 0..210);
}

/// The other side of the bias in `a_log_without_times_is_sent_from_its_start_after_a_break_so_that_no_new_line_is_lost`.
#[test]
fn an_edited_log_without_times_is_sent_again() {
    let [old, edited] = ["-", "-f1"].map(|between| numbered(0..800).replace(',', between));
    assert_eq!(count_after(&old, |bench| bench.rewrite("log", &edited)), 1600);
}

#[test]
fn a_log_that_was_renamed_is_still_there_and_one_that_was_removed_during_a_stop_is_not() {
    let (mut bench, mut follower) = Bench::having_sent(numbered(0..100));
    bench.rename("log", "log.1");
    bench.drain(&mut follower);
    assert!(follower.has_log());
    for is_there in [true, false] {
        if !is_there {
            fs::remove_file(bench.path("log.1")).unwrap();
        }
        follower = bench.start();
        bench.drain(&mut follower);
        assert_eq!(follower.has_log(), is_there);
    }
}

#[test]
fn an_archive_does_not_pass_for_the_log() {
    let (mut bench, _) = Bench::having_sent(numbered(0..100));
    bench.compress("log", "log.1.gz");
    for _start in 0..2 {
        let mut follower = bench.start();
        bench.assert_counts(&mut follower, 0..100);
        assert!(!follower.has_log());
    }
}

//! Which of the files beside a log are read, and from where.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::{Duration, SystemTime};

use super::edits::requests;
use super::{Bench, numbered};
use crate::tail::rotations;

/// Replaces a file as `sed -i` does. Its time is set, since the clock of a file system moves in steps.
fn rewrite(bench: &Bench, name: &str, text: String) {
    bench.write("copy", text);
    let copy = fs::File::options().write(true).open(bench.path("copy")).unwrap();
    copy.set_modified(SystemTime::now() + Duration::from_secs(5)).unwrap();
    bench.rename("copy", name);
}

#[test]
fn a_rotated_file_that_is_masked_is_not_sent_again() {
    for (unsent, is_rotation_seen) in [(0, false), (0, true), (50, false)] {
        let (mut bench, mut follower) = Bench::having_sent(requests(0..100 - unsent, 0));
        bench.write("log", requests(100 - unsent..100, 0));
        bench.rename("log", "log.1");
        bench.write("log", "");
        if is_rotation_seen {
            bench.drain(&mut follower);
        }
        rewrite(&bench, "log.1", requests(0..100, 100));
        bench.drain(&mut follower);
        bench.write("log", requests(100..200, 0));
        assert_eq!(bench.count(&mut follower), 200);
        assert!(!bench.drain(&mut follower).contains("x,"), "the lines go as they were logged");
        assert_eq!(bench.count(&mut bench.start()), 200);
    }
}

#[test]
fn a_restart_before_the_rest_of_a_masked_rotation_has_been_sent_loses_none_of_it() {
    for has_arrived in [false, true] {
        let (mut bench, mut follower) = Bench::having_sent(requests(0..100, 0));
        bench.write("log", requests(100..150, 0));
        bench.rename("log", "log.1");
        rewrite(&bench, "log.1", requests(0..150, 150));
        bench.write("log", requests(150..200, 0));
        bench.set_modified(SystemTime::now() + Duration::from_secs(9));
        _ = if has_arrived { bench.send_one(&mut follower) } else { follower.next().is_ok() };
        assert_eq!(bench.count(&mut bench.start()), 200);
    }
}

#[test]
fn a_rotated_file_that_was_written_on_to_and_is_masked_during_a_stop_is_not_sent_again() {
    for is_acknowledged in [true, false] {
        let (mut bench, mut follower) = Bench::having_sent(requests(0..95, 0));
        bench.rename("log", "log.1");
        bench.write("log", "");
        bench.write("log.1", requests(95..100, 0));
        if is_acknowledged {
            bench.drain(&mut follower);
        } else {
            follower.next().unwrap();
        }
        rewrite(&bench, "log.1", requests(0..105, 105));
        bench.write("log", requests(105..200, 0));
        assert_eq!(bench.count(&mut bench.start()), 200);
    }
}

#[test]
fn a_log_that_was_masked_and_written_to_and_rotated_unseen_is_sent_from_its_new_lines() {
    let (mut bench, mut follower) = Bench::having_sent(requests(0..100, 0));
    rewrite(&bench, "log", requests(0..150, 100));
    bench.rename("log", "log.1");
    bench.write("log", requests(150..200, 0));
    assert_eq!(bench.count(&mut follower), 200);
}

#[test]
fn a_file_that_was_the_log_unseen_is_sent_whole_although_the_one_before_it_is_deleted() {
    let (mut bench, mut follower) = Bench::having_sent(requests(0..100, 0));
    rewrite(&bench, "log.1", requests(100..200, 200));
    fs::remove_file(bench.path("log")).unwrap();
    bench.write("log", requests(200..300, 0));
    assert_eq!(bench.count(&mut follower), 300);
}

/// A known issue: see journal/bug-tail-resends-masked-rotation.md.
#[test]
#[should_panic(expected = "the rotated file was sent again")]
fn a_rotated_file_that_loses_its_first_line_is_not_sent_again() {
    let (mut bench, mut follower) = Bench::having_sent(requests(0..100, 0));
    bench.rename("log", "log.1");
    bench.write("log", "");
    rewrite(&bench, "log.1", requests(1..100, 0));
    assert_eq!(bench.count(&mut follower), 100, "the rotated file was sent again");
}

/// A known issue: see journal/bug-tail-resends-masked-rotation.md.
#[test]
#[should_panic(expected = "the rotated file was sent again")]
fn a_linked_logs_rotation_that_is_masked_with_a_number_is_not_sent_again() {
    let mut bench = Bench::new();
    fs::create_dir(bench.path("pod")).unwrap();
    symlink("pod/0.log", bench.path("log")).unwrap();
    let mut follower = bench.start();
    bench.write("pod/0.log", requests(0..100, 0));
    assert_eq!(bench.count(&mut follower), 100);
    bench.rename("pod/0.log", "pod/0.log.1");
    bench.write("pod/0.log", "");
    rewrite(&bench, "pod/0.log.1", requests(0..100, 100).replace("x,", "127.0.0.1,"));
    assert_eq!(bench.count(&mut follower), 100, "the rotated file was sent again");
}

#[test]
fn the_rotations_of_a_linked_log_are_found_beside_its_target() {
    for (is_copied, is_running) in [(false, false), (true, false), (true, true)] {
        let mut bench = Bench::new();
        fs::create_dir(bench.path("pod")).unwrap();
        symlink("pod/link", bench.path("log")).unwrap();
        symlink("0.log", bench.path("pod/link")).unwrap();
        bench.write("pod/0.log.2", "older\n");
        let mut running = bench.start();
        bench.write("pod/0.log", numbered(0..100));
        bench.drain(&mut running);
        bench.write("pod/0.log", numbered(100..200));
        if is_copied {
            bench.copy("pod/0.log", "pod/0.log.1");
            bench.cut(0);
        } else {
            bench.rename("pod/0.log", "pod/0.log.1");
        }
        // After the rename, the link leads nowhere until the next line.
        let mut follower = if is_running { running } else { bench.start() };
        bench.assert_counts(&mut follower, 0..200);
        bench.write("pod/0.log", numbered(200..300));
        bench.assert_counts(&mut follower, 0..300);
    }
}

#[test]
fn a_link_that_is_moved_on_to_each_new_file_loses_and_doubles_nothing() {
    let mut bench = Bench::new();
    let mut follower = bench.start();
    for day in 0..4 {
        let name = format!("log-2027010{day}");
        bench.write(&name, "");
        symlink(name, bench.path("link")).unwrap();
        bench.rename("link", "log");
        bench.write("log", numbered(200 * day..200 * day + 100));
        if day % 2 == 1 {
            follower = bench.start();
        }
        bench.assert_counts(&mut follower, 0..200 * day + 100);
        bench.write("log", numbered(200 * day + 100..200 * day + 200));
    }
}

#[test]
fn a_listing_has_every_file_although_a_rotation_shifts_them_meanwhile() {
    let bench = Bench::new();
    bench.write("log.1", "b\n");
    bench.write("log.2", "a\n");
    let mut shifts = [("log.2", "log.3"), ("log.1", "log.2")].into_iter();
    let read_names = || {
        let names = rotations::names(&bench.path("log"));
        shifts.next().inspect(|(from, to)| bench.rename(from, to));
        names
    };
    let listed = rotations::list_by(read_names, SystemTime::UNIX_EPOCH).unwrap();
    let mut texts = Vec::from_iter(listed.iter().map(|it| it.source.head().unwrap()));
    texts.sort();
    assert_eq!(texts, [b"a\n", b"b\n"]);
}

/// A log and a `log.443` that both have a line before the first start, and another after it. Gives what is sent.
fn sent_beside_443(was_the_log: bool) -> String {
    let mut bench = Bench::new();
    bench.write(if was_the_log { "log" } else { "log.443" }, "older\n");
    if was_the_log {
        bench.rename("log", "log.443");
    }
    bench.write("log", "old\n");
    let mut follower = bench.start();
    bench.write("log.443", "a\n");
    bench.write("log", "b\n");
    bench.drain(&mut follower)
}

#[test]
fn a_rotation_with_a_high_number_is_followed_while_one_of_the_servers_writes_on_to_it() {
    assert_eq!(sent_beside_443(true), "a b");
}

/// A known issue: see journal/bug-tail-sends-sibling-log.md.
#[test]
#[should_panic(expected = "the other log was sent")]
fn another_log_whose_name_ends_in_a_port_is_not_sent() {
    assert_eq!(sent_beside_443(false), "b", "the other log was sent");
}

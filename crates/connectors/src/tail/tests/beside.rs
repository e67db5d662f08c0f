//! Which of the files beside a log are read, and from where.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::SystemTime;

use super::{Bench, gzip, numbered};
use crate::tail::rotations;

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
        let names = rotations::Rotated::default().names(&[bench.path("log")]);
        shifts.next().inspect(|(from, to)| bench.rename(from, to));
        names
    };
    let listed = rotations::list(read_names, SystemTime::UNIX_EPOCH).unwrap();
    let mut texts = Vec::from_iter(listed.iter().map(|it| it.source.head().unwrap()));
    texts.sort();
    assert_eq!(texts, [b"a\n", b"b\n"]);
}

#[test]
fn a_rotation_with_a_high_number_is_followed_while_one_of_the_servers_writes_on_to_it() {
    let (mut bench, _) = Bench::having_sent("a\n");
    bench.rename("log", "log.443");
    bench.write("log", "b\n");
    let mut follower = bench.start();
    bench.drain(&mut follower);
    bench.write("log.443", "c\n");
    assert_eq!(bench.drain(&mut follower), "a b c");
}

#[test]
fn another_log_whose_name_ends_in_a_port_is_not_sent_however_the_two_are_rotated() {
    let mut bench = Bench::new();
    bench.write("log", "old\n");
    bench.write("log.443", "other\n");
    let mut follower = bench.start();
    for turn in 0..4 {
        bench.write("log", numbered(turn..turn + 1));
        bench.write("log.443", format!("other-{turn}\n"));
        if turn == 3 {
            follower = bench.start();
        }
        bench.assert_counts(&mut follower, 0..turn + 1);
        bench.rename("log", &format!("log.{turn}"));
        if turn > 0 {
            bench.rename("log.443", &format!("log.443.{turn}"));
        }
    }
}

#[test]
fn files_that_begin_with_the_same_banner_are_all_read_after_a_stop() {
    let (mut bench, _) = Bench::having_sent("#\na\n");
    bench.compress("log", "log.2.gz");
    bench.write("log.1", "#\nb\n");
    bench.write("log", "#\nc\n");
    assert_eq!(bench.drain(&mut bench.start()), "# # # a b c");
}

#[test]
fn another_log_whose_name_ends_in_a_port_is_not_sent_although_it_is_new() {
    for is_running in [true, false] {
        let (mut bench, running) = Bench::having_sent("a\n");
        bench.write("log.443", "other\n");
        bench.rename("log", "log.1");
        bench.write("log", "b\n");
        assert_eq!(bench.drain(&mut if is_running { running } else { bench.start() }), "a b");
    }
}

#[test]
fn the_compressed_log_is_read_and_not_an_earlier_backup() {
    let (mut bench, _) = Bench::having_sent(numbered(0..100));
    bench.write("log", numbered(100..400));
    bench.copy("log", "log.20270109");
    bench.write("log", numbered(400..500));
    bench.compress("log", "log.1.gz");
    bench.assert_counts(&mut bench.start(), 0..500);
}

#[test]
fn a_gzip_log_that_is_compressed_again_is_read_on() {
    for name in ["log.1.gz", "log.1.xz"] {
        let (mut bench, _) = Bench::having_sent(gzip(&numbered(0..100)));
        bench.write("log", gzip(&numbered(100..200)));
        bench.rotate_to(name);
        bench.assert_counts(&mut bench.start(), 0..200);
    }
}

/// The first case is the control.
#[test]
fn a_file_without_times_is_read_although_a_finished_one_began_with_the_same_4_kib() {
    for (line, how) in [("other\n", "otherwise"), ("probe\n", "alike")] {
        let mut bench = Bench::new();
        bench.write("log.3", "probe\n".repeat(1_000) + "old\n");
        let mut follower = bench.start();
        bench.write("log", "a\n");
        assert_eq!(bench.drain(&mut follower), "a");
        drop(follower);
        bench.rename("log", "log.2");
        bench.write("log.1", line.repeat(1_000) + "missed\n");
        bench.write("log", "b\n");
        let counted = bench.drain(&mut bench.start());
        assert!(counted.starts_with("a b"));
        assert!(counted.contains("missed"), "the file that begins {how} is skipped");
    }
}

#[test]
fn a_finished_file_without_times_is_not_sent_when_it_is_compressed_or_copied_during_a_stop() {
    let mut bench = Bench::new();
    bench.write("log.1", "probe\n".repeat(1_000) + "old\n");
    bench.write("log.2.gz", gzip(&("probe\n".repeat(2_000) + "older\n")));
    bench.write("log", "");
    drop(bench.start());
    bench.compress("log.1", "log.1.gz");
    bench.write("log.2", "probe\n".repeat(1_500));
    bench.write("log", "a\n");
    assert_eq!(bench.drain(&mut bench.start()), "a");
}

#[test]
fn several_copytruncates_during_a_stop_lose_no_line_of_a_server_that_writes_on_at_its_old_offset() {
    for (lines, seen) in [20, 500].into_iter().flat_map(|lines| (0..4).map(move |seen| (lines, seen))) {
        let mut bench = Bench::new();
        let mut server = fs::File::create(bench.path("log")).unwrap();
        let mut follower = bench.start();
        for turn in 0..6 {
            std::io::Write::write_all(&mut server, numbered(lines * turn..lines * (turn + 1)).as_bytes())
                .unwrap();
            if turn < seen {
                bench.drain(&mut follower);
                bench.drain(&mut follower);
            }
            if turn < 5 {
                bench.copy("log", &format!("log-{turn}"));
                bench.cut(0);
            }
        }
        // Logrotate has meanwhile deleted the oldest, which were sent in full.
        (1..seen).for_each(|turn| fs::remove_file(bench.path(&format!("log-{}", turn - 1))).unwrap());
        let counted = bench.drain(&mut bench.start()).replace('\0', "");
        let mut counted = Vec::from_iter(counted.split(' '));
        counted.sort_unstable();
        assert!(
            numbered(0..lines * 6).lines().eq(counted.clone()),
            "{} of 6 × {lines}, {seen} seen",
            counted.len()
        );
    }
}

#[test]
fn a_file_without_times_that_may_be_a_copy_of_a_deleted_archive_is_a_hole() {
    let mut bench = Bench::new();
    bench.write("log.3", "probe\n".repeat(1_000) + "old\n");
    bench.compress("log.3", "log.3.gz");
    let mut follower = bench.start();
    bench.write("log", "a\n");
    assert_eq!(bench.drain(&mut follower), "a");
    drop(follower);
    fs::remove_file(bench.path("log.3.gz")).unwrap();
    bench.rename("log", "log.2");
    bench.write("log.1", "probe\n".repeat(1_000) + "missed\n");
    bench.write("log", "b\n");
    let mut follower = bench.start();
    assert_eq!((&*bench.drain(&mut follower), follower.has_lost()), ("a b", true));
}

#[test]
fn a_copy_that_is_first_seen_empty_while_the_log_is_missing_is_not_sent() {
    for (is_running, banner) in [(true, ""), (false, ""), (true, "#\n"), (false, "#\n")] {
        let (mut bench, mut follower) = Bench::having_sent(banner.to_owned() + &numbered(0..100));
        let once = bench.drain(&mut follower);
        bench.rename("log", "log.tmp");
        for part in [banner, &numbered(0..100)] {
            bench.write("log.1", part);
            if !is_running {
                follower = bench.start();
            }
            bench.drain(&mut follower);
        }
        fs::remove_file(bench.path("log.tmp")).unwrap();
        bench.write("log", "z\n");
        assert!(bench.drain(&mut bench.start()) == once + " z", "{is_running} {banner:?}");
    }
}

#[test]
fn a_log_that_was_rotated_while_empty_is_read_if_a_worker_writes_on_to_it() {
    let (mut bench, mut follower) = Bench::having_sent("");
    bench.rename("log", "log.1");
    bench.write("log", numbered(0..100));
    bench.drain(&mut follower);
    bench.write("log.1", numbered(100..110));
    bench.assert_counts(&mut follower, 0..110);
}

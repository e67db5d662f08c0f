//! Rotations under other names and in other places, and lines that are gone.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use super::{Bench, numbered};

impl Bench {
    /// Moves the log to a name, and compresses it if the name says so.
    pub fn rotate_to(&self, name: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        let programs = [(".gz", "gzip"), (".bz2", "bzip2"), (".xz", "xz"), (".zst", "zstd")];
        let Some((ending, program)) = programs.into_iter().find(|(ending, _)| name.ends_with(ending)) else {
            return self.rename("log", name);
        };
        let packed = Command::new(program).arg("-c").arg(self.path("log")).output().expect(ending);
        self.write(name, packed.stdout);
        fs::remove_file(self.path("log")).unwrap();
    }
}

#[test]
fn two_rotations_during_a_stop_lose_nothing_if_they_are_declared_and_are_a_hole_if_not() {
    let usual = ["log.N", "log_2027010N", "log.N.xz", "log.N.zst", "log.N.bz2"];
    let names = usual.into_iter().chain(["old/log.N", "log.N.txt", "old/log-N.txt.gz"]);
    for (name, is_declared) in names.flat_map(|name| [(name, false), (name, true)]) {
        let (mut bench, _) = Bench::having_sent(numbered(0..100));
        for turn in 1..3 {
            bench.write("log", numbered(100 * turn..100 * turn + 100));
            bench.rotate_to(&name.replace('N', &turn.to_string()));
        }
        bench.write("log", numbered(300..400));
        bench.write("log-api.2", "another log\n");
        if is_declared {
            bench.add_flag("--rotated", &format!("@{}", name.replace('N', "?")));
        }
        let (mut follower, is_found) = (bench.start(), is_declared || usual.contains(&name));
        let expected = numbered(0..if is_found { 300 } else { 200 }) + &numbered(300..400);
        assert!(bench.drain(&mut follower).split(' ').eq(expected.lines()), "{name}");
        assert_eq!(follower.has_lost(), !is_found, "{name}");
    }
}

#[test]
fn a_distant_directory_is_known_from_the_flag_alone() {
    for is_given in [true, false] {
        let (mut bench, mut follower) = Bench::having_sent(numbered(0..100));
        bench.rotate_to("a/b/log.1");
        bench.write("log", numbered(100..200));
        bench.drain(&mut follower);
        assert!(!follower.has_lost(), "a rotation that it sees needs no flag");
        bench.write("log", numbered(200..300));
        bench.rotate_to("a/b/log.2.gz");
        if is_given {
            bench.add_flag("--olddir", "@a/b");
        }
        let mut follower = bench.start();
        bench.assert_counts(&mut follower, 0..if is_given { 300 } else { 200 });
        assert_eq!(follower.has_lost(), !is_given);
    }
}

#[test]
fn a_link_that_is_pointed_elsewhere_during_a_stop_loses_nothing() {
    let mut bench = Bench::new();
    symlink("blue", bench.path("log")).unwrap();
    let mut follower = bench.start();
    bench.write("blue", numbered(0..100));
    bench.drain(&mut follower);
    bench.write("blue", numbered(100..200));
    symlink("green", bench.path("link")).unwrap();
    bench.rename("link", "log");
    bench.write("green", numbered(200..300));
    bench.assert_counts(&mut bench.start(), 0..300);
}

/// Points the log at a new file with these lines.
fn link_to(bench: &Bench, name: &str, lines: String) {
    fs::create_dir_all(bench.path(name).parent().unwrap()).unwrap();
    bench.write(name, lines);
    symlink(name, bench.path("link")).unwrap();
    bench.rename("link", "log");
}

#[test]
fn a_link_that_moves_on_takes_no_neighbours_log_along() {
    let mut bench = Bench::new();
    link_to(&bench, "09/web2.log", String::new());
    let mut follower = bench.start();
    bench.write("log", numbered(0..100));
    bench.drain(&mut follower);
    link_to(&bench, "10/web2.log", numbered(100..200));
    bench.write("10/web1.log", "another log\n");
    bench.assert_counts(&mut follower, 0..200);
}

#[test]
fn a_link_that_moves_on_by_several_files_during_a_stop_is_a_loss() {
    let mut bench = Bench::new();
    link_to(&bench, "a.09.log", String::new());
    let mut follower = bench.start();
    bench.write("log", numbered(0..100));
    bench.drain(&mut follower);
    link_to(&bench, "a.10.log", "skipped\n".into());
    link_to(&bench, "a.11.log", numbered(200..300));
    let mut follower = bench.start();
    assert!(bench.drain(&mut follower).contains("skipped") || follower.has_lost(), "the site is not told");
}

#[test]
fn a_log_that_is_deleted_during_a_stop_is_a_loss_until_the_site_has_been_told() {
    let (mut bench, _) = Bench::having_sent(numbered(0..100));
    fs::remove_file(bench.path("log")).unwrap();
    bench.write("log", numbered(200..300));
    bench.drain(&mut bench.start());
    let mut follower = bench.start();
    assert!(follower.has_lost());
    follower.state.timeline.acknowledge(follower.notice());
    follower.close().unwrap();
    assert!(!bench.start().has_lost());
}

#[test]
fn a_file_that_only_begins_as_another_does_is_no_copy() {
    let probes = "#\n".repeat(3000);
    let (mut bench, _) = Bench::having_sent(format!("{probes}a\n"));
    bench.rename("log", "log.2");
    bench.write("log.1", format!("{probes}b\n"));
    bench.copy("log.1", "log-20270104");
    bench.write("log", format!("{probes}c\n"));
    assert_eq!(bench.drain(&mut bench.start()).replace("# ", ""), "a b c");
}

/// The first case is the control.
#[test]
fn another_log_is_not_sent_after_both_are_rotated_with_their_extension() {
    for other in ["admin", "access.8080", "access.7"] {
        let (mut bench, log) = (Bench::given("@access.log"), |name| format!("{name}.log"));
        bench.write(&log(other), "other\n");
        let mut follower = bench.start();
        for turn in 0..3 {
            bench.write("access.log", numbered(100 * turn..100 * turn + 100));
            bench.write(&log(other), format!("other-{turn}\n"));
            assert!(!bench.drain(&mut follower).contains("other"), "{other}.log is sent too");
            for name in ["access", other] {
                bench.rename(&log(name), &format!("{name}.{}.log", turn + 1));
            }
        }
    }
}

#[test]
fn a_log_that_was_empty_at_a_stop_is_found_in_its_olddir_or_is_a_loss() {
    for (name, is_found) in [("old/log.1.gz", false), ("a/b/log.1.gz", true), ("c/d/log.1.gz", false)] {
        let (mut bench, _) = Bench::having_sent("");
        bench.write_old("a/b/log.9");
        bench.write("log", numbered(0..100));
        bench.rotate_to(name);
        bench.write("log", numbered(100..200));
        bench.add_flag("--olddir", "@a/b");
        let mut follower = bench.start();
        bench.assert_counts(&mut follower, if is_found { 0..200 } else { 100..200 });
        assert_eq!(follower.has_lost(), !is_found, "{name}");
    }
}

#[test]
fn the_usual_names_of_rotations_are_a_fixed_list() {
    let is_usual =
        |name: &str| crate::tail::rotations::Rotated::default().is_usual(name.as_ref(), "a.log".as_ref());
    let rotations = "a.log.1 a.log.79.gz a.log-20270104 a.log_2027-01-04.xz a.log.1799539200 \
        a.log.20270104-185008 a-20270104.log a.2027-01-04T18-50-08.000.log.gz";
    let others = "a.log a.log.443 a.log.443.1 a.log.8080-20270104 a.2.log a.8080.log a.log.bak a.log1 a-api.log.1 ab.log.1";
    assert_eq!(rotations.split(' ').find(|name| !is_usual(name)), None);
    assert_eq!(others.split(' ').find(|name| is_usual(name)), None);
}

#[test]
fn another_log_that_is_begun_beside_an_empty_one_is_no_loss() {
    let (mut bench, _) = Bench::having_sent("");
    bench.write("log.8080.txt", "other\n");
    bench.write("log_api.1", "other\n");
    let mut follower = bench.start();
    assert_eq!((bench.drain(&mut follower), follower.has_lost()), (String::new(), false));
}

#[test]
fn archives_and_backups_in_a_directory_are_not_sent_while_the_log_is_missing_or_empty() {
    let mut bench = Bench::new();
    bench.write("log", numbered(0..100));
    bench.rotate_to("old/log.1");
    let earlier = std::time::SystemTime::now() - std::time::Duration::from_secs(5);
    fs::File::open(bench.path("old/log.1")).unwrap().set_modified(earlier).unwrap();
    assert_eq!(bench.drain(&mut bench.start()), "");
    bench.write("log", "");
    assert_eq!(bench.drain(&mut bench.start()), "");
    fs::create_dir(bench.path("backup")).unwrap();
    bench.copy("old/log.1", "backup/log.1");
    assert_eq!(bench.drain(&mut bench.start()), "");
}

#[test]
fn another_log_with_the_name_of_the_next_rotation_is_not_sent() {
    let (mut bench, mut follower) = Bench::having_sent(numbered(0..100));
    for turn in 1..=2 {
        bench.rotate_to(&format!("log.{turn}.txt"));
        bench.write("log", numbered(99 + turn..100 + turn));
        bench.drain(&mut follower);
    }
    bench.write("log.3.txt", "another\n");
    bench.assert_counts(&mut bench.start(), 0..102);
}

#[test]
fn new_lines_in_a_log_that_was_empty_are_no_hole_if_its_rotations_would_be_found() {
    for (words, rotation) in [("@log --rotated @old/*", "old/any"), ("@log", "log.1")] {
        let mut bench = Bench::given(words);
        bench.write_old(rotation);
        bench.write("log", "");
        bench.drain(&mut bench.start());
        bench.write("log", "a\n");
        let mut follower = bench.start();
        assert_eq!((&*bench.drain(&mut follower), follower.has_lost()), ("a", false));
    }
}

/// Whether it is a loss if a log that was empty at a stop is copied far away and emptied, and then gets these lines.
fn is_loss_after_a_distant_copytruncate(later_lines: &str) -> bool {
    let (mut bench, _) = Bench::having_sent("");
    bench.write("log", numbered(0..100));
    fs::create_dir_all(bench.path("c/d")).unwrap();
    bench.copy("log", "c/d/log.1");
    fs::write(bench.path("log"), later_lines).unwrap();
    // Files are dated by a coarse clock.
    let later = std::time::SystemTime::now() + std::time::Duration::from_secs(1);
    fs::File::open(bench.path("log")).unwrap().set_modified(later).unwrap();
    let mut follower = bench.start();
    bench.drain(&mut follower);
    follower.has_lost()
}

#[test]
fn an_empty_log_that_has_been_emptied_again_during_a_stop_is_a_loss() {
    assert!(is_loss_after_a_distant_copytruncate(""));
}

#[test]
fn an_empty_log_that_has_been_emptied_and_written_to_during_a_stop_is_a_loss() {
    assert!(is_loss_after_a_distant_copytruncate(&numbered(100..200)), "the lines are lost in silence");
}

#[test]
fn an_empty_log_that_was_emptied_again_while_it_was_watched_is_no_loss_after_a_restart() {
    let (mut bench, _) = Bench::having_sent("");
    let mut follower = bench.start();
    bench.drain(&mut follower);
    let later = std::time::SystemTime::now() + std::time::Duration::from_secs(1);
    fs::File::open(bench.path("log")).unwrap().set_modified(later).unwrap();
    bench.drain(&mut follower);
    // A stall of this test would pass for a stop.
    follower.state.timeline.lost_since_ms = None;
    follower.close().unwrap();
    let mut follower = bench.start();
    bench.drain(&mut follower);
    assert!(!follower.has_lost());
}

/// A server writes to the rotated file until it reopens the log, and only a line in the log shows that it has.
#[test]
fn a_rotation_that_is_deleted_during_a_stop_is_a_loss_unless_the_server_had_been_seen_to_leave_it() {
    for (old, new) in [("a\n", ""), ("", ""), ("a\n", "b\n"), ("", "b\n")] {
        let (mut bench, mut follower) = Bench::having_sent(old);
        bench.rename("log", "log.1");
        bench.write("log", new);
        bench.drain(&mut follower);
        assert!(!follower.has_lost());
        bench.write(if new.is_empty() { "log.1" } else { "log" }, "c\n");
        bench.write("log", "d\n");
        bench.rename("log", "log.2");
        bench.write("log", "");
        fs::remove_file(bench.path("log.1")).unwrap();
        let mut follower = bench.start();
        assert_eq!(bench.drain(&mut follower).contains('c'), !new.is_empty());
        assert_eq!(follower.has_lost(), new.is_empty(), "{old:?} and {new:?}");
    }
}

#[test]
fn an_archive_that_is_seen_empty_while_the_log_is_missing_is_not_sent_once_it_is_written() {
    let (mut bench, mut follower) = Bench::having_sent(numbered(0..100));
    bench.rename("log", "log.1");
    bench.write("log.1.gz", "");
    bench.drain(&mut follower);
    bench.compress("log.1", "log.1.gz");
    bench.write("log", numbered(100..200));
    bench.assert_counts(&mut follower, 0..200);
}

#[test]
fn an_archive_that_is_seen_with_one_byte_makes_no_later_rotation_pass_for_an_edited_copy() {
    let (mut bench, mut follower) = Bench::having_sent("a\n");
    let packed = super::gzip("a\n");
    bench.rename("log", "log.1");
    bench.write("log", "");
    bench.write("log.1.gz", &packed[..1]);
    bench.drain(&mut follower);
    bench.write("log.1.gz", &packed[1..]);
    for (line, name) in [("b\n", "log.2"), ("c\n", "log.3")] {
        bench.write("log", line);
        bench.rename("log", name);
    }
    bench.write("log", "d\n");
    let mut follower = bench.start();
    assert_eq!((&*bench.drain(&mut follower), follower.has_lost()), ("a b c d", false));
}

#[test]
fn a_rotation_that_is_only_compressed_during_a_stop_is_no_loss_although_the_log_is_still_empty() {
    for (old, expected) in [("a\n", "a b"), ("", "b")] {
        let (mut bench, mut follower) = Bench::having_sent(old);
        bench.rename("log", "log.1");
        bench.write("log", "");
        bench.drain(&mut follower);
        bench.write_old("log.2");
        bench.write("log.1", "b\n");
        bench.compress("log.1", "log.1.gz");
        let mut follower = bench.start();
        assert_eq!((&*bench.drain(&mut follower), follower.has_lost()), (expected, false));
    }
}

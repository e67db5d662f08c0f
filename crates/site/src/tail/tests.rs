//! Following a log through every way of rotating it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use flate2::Compression;
use flate2::write::GzEncoder;

use super::follower::Follower;
use super::source::HEAD_BYTES;

/// A log, and a site that counts each number once.
struct Bench {
    dir: tempfile::TempDir,
    taken: BTreeMap<u32, Vec<u8>>,
}

impl Bench {
    fn new() -> Self {
        Self { dir: tempfile::tempdir().unwrap(), taken: BTreeMap::new() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn write(&self, name: &str, text: impl AsRef<[u8]>) {
        let mut file = File::options().create(true).append(true).open(self.path(name)).unwrap();
        file.write_all(text.as_ref()).unwrap();
    }

    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.path(from), self.path(to)).unwrap();
    }

    fn copy(&self, from: &str, to: &str) {
        fs::copy(self.path(from), self.path(to)).unwrap();
    }

    /// Replaces a file by its compressed form, as logrotate does.
    fn compress(&self, from: &str, to: &str) {
        self.write(to, gzip(&fs::read_to_string(self.path(from)).unwrap()));
        fs::remove_file(self.path(from)).unwrap();
    }

    fn start(&self) -> Follower {
        Follower::open(&self.path("log"), &self.path("state"), false).unwrap()
    }

    fn send_one(&mut self, follower: &mut Follower) -> bool {
        follower.next().unwrap().map(|batch| self.taken.entry(batch.number).or_insert(batch.lines)).is_some()
    }

    /// Sends all there is, and gives every line that has been counted.
    fn drain(&mut self, follower: &mut Follower) -> String {
        while self.send_one(follower) {
            follower.advance();
        }
        let mut lines: Vec<_> =
            self.taken.values().flat_map(|t| str::from_utf8(t).unwrap().lines()).collect();
        lines.sort_unstable();
        lines.join(" ")
    }
}

#[test]
fn old_lines_are_left_and_half_a_line_waits() {
    let mut bench = Bench::new();
    bench.write("log.1", "older\n");
    bench.write("log", "old\na");
    let mut follower = bench.start();
    bench.write("log", "1\nb");
    assert_eq!(bench.drain(&mut follower), "a1");
    bench.write("log", "2\n");
    assert_eq!(bench.drain(&mut follower), "a1 b2");
}

#[test]
fn a_crash_after_sending_repeats_the_same_batch_though_the_log_has_grown() {
    let mut bench = Bench::new();
    let mut follower = bench.start();
    bench.write("log", "a\n");
    bench.send_one(&mut follower);
    bench.write("log", "b\n");
    assert_eq!(bench.drain(&mut bench.start()), "a b");
}

#[test]
fn lines_written_to_the_old_file_after_a_rotation_count() {
    let mut bench = Bench::new();
    let mut follower = bench.start();
    bench.write("log", "a\n");
    bench.drain(&mut follower);
    bench.rename("log", "log.1");
    bench.write("log", "c\n");
    bench.drain(&mut follower);
    bench.write("log.1", "b\n");
    fs::remove_file(bench.path("log.1")).unwrap();
    assert_eq!(bench.drain(&mut follower), "a b c");
}

#[test]
fn two_rotations_while_it_is_down_lose_nothing() {
    let mut bench = Bench::new();
    let mut follower = bench.start();
    bench.write("log", "a\n");
    bench.drain(&mut follower);
    bench.write("log", "b\n");
    bench.rename("log", "log.2");
    bench.write("log.1", "c\n");
    bench.write("log", "d\n");
    assert_eq!(bench.drain(&mut bench.start()), "a b c d");
}

#[test]
fn copying_and_truncating_doubles_nothing() {
    let mut bench = Bench::new();
    let mut follower = bench.start();
    bench.write("log", "a\n");
    bench.drain(&mut follower);
    bench.write("log.1", "a\n");
    assert_eq!(bench.drain(&mut follower), "a");
    bench.write("log.1", "b\n");
    fs::write(bench.path("log"), "c\nd\ne\n").unwrap();
    assert_eq!(bench.drain(&mut follower), "a b c d e");
}

#[test]
fn a_copy_that_lacks_the_last_lines_sent_is_not_sent_again() {
    let mut bench = Bench::new();
    let mut follower = bench.start();
    let many = "a\n".repeat(HEAD_BYTES.try_into().unwrap());
    bench.write("log.1", &many);
    bench.write("log", format!("{many}b\n"));
    let before = bench.drain(&mut follower);
    fs::write(bench.path("log"), "c\n").unwrap();
    assert_eq!(bench.drain(&mut follower), before + " c");
}

fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn an_archive_that_is_unpacked_beside_the_log_is_not_sent() {
    let mut bench = Bench::new();
    bench.write("log.2.gz", gzip("old\n"));
    bench.write("log", "");
    let mut follower = bench.start();
    // As zcat leaves one that was there, and as gunzip leaves one that was fetched from elsewhere.
    bench.write("log.2", "old\n");
    bench.write("log.9", "ancient\n");
    let ancient = File::options().write(true).open(bench.path("log.9")).unwrap();
    ancient.set_modified(SystemTime::now() - Duration::from_secs(86_400)).unwrap();
    bench.write("log", "a\n");
    assert_eq!(bench.drain(&mut follower), "a");
    bench.rename("log", "log.1");
    bench.write("log", "b\n");
    assert_eq!(bench.drain(&mut bench.start()), "a b");
}

#[test]
fn a_backup_of_the_log_is_not_sent_at_the_next_rotation() {
    let mut bench = Bench::new();
    let mut follower = bench.start();
    bench.write("log", "a\n");
    bench.copy("log", "log-20270104");
    bench.write("log", "b\n");
    bench.drain(&mut follower);
    bench.copy("log", "log-20270105");
    bench.write("log", "c\n");
    bench.rename("log", "log.1");
    bench.write("log", "d\n");
    assert_eq!(bench.drain(&mut follower), "a b c d");
}

#[test]
fn after_copytruncate_the_fullest_copy_is_read_and_a_short_one_is_not() {
    let mut bench = Bench::new();
    let mut follower = bench.start();
    bench.write("log", "a\n");
    bench.copy("log", "log-1");
    bench.write("log", "b\n");
    bench.drain(&mut follower);
    bench.copy("log", "log-2");
    bench.write("log", "c\n");
    bench.copy("log", "log-3");
    fs::write(bench.path("log"), "d\n").unwrap();
    assert_eq!(bench.drain(&mut follower), "a b c d");
}

#[test]
fn copytruncate_at_any_moment_of_a_survey_doubles_nothing() {
    let mut bench = Bench::new();
    let mut follower = bench.start();
    let log = bench.path("log");
    let rotator = std::thread::spawn(move || {
        for turn in 0..300 {
            let mut file = File::options().create(true).append(true).open(&log).unwrap();
            for line in 0..3 {
                file.write_all(format!("{turn}-{line}\n").as_bytes()).unwrap();
                std::thread::sleep(Duration::from_micros(turn * 7 % 900));
            }
            fs::copy(&log, log.with_extension(turn.to_string())).unwrap();
            file.set_len(0).unwrap();
        }
    });
    while !rotator.is_finished() {
        bench.drain(&mut follower);
    }
    let taken = bench.drain(&mut follower);
    let lines: Vec<_> = taken.split(' ').collect();
    assert!(lines.is_sorted_by(|a, b| a < b), "{taken}");
    assert_eq!(lines.len(), 900);
}

#[test]
fn files_that_were_rotated_and_compressed_while_it_was_down_are_read() {
    let mut bench = Bench::new();
    let mut follower = bench.start();
    bench.write("log", "a\n");
    bench.drain(&mut follower);
    bench.write("log", "b\n");
    bench.send_one(&mut follower);
    bench.write("log", "c\n");
    bench.compress("log", "log.2.gz");
    bench.write("log.1.gz", gzip("d\n"));
    bench.write("log", "e\n");
    assert_eq!(bench.drain(&mut bench.start()), "a b c d e");
}

#[test]
fn a_log_that_is_written_compressed_is_followed_as_it_grows() {
    let mut bench = Bench::new();
    bench.write("log", gzip("old\n"));
    let mut follower = bench.start();
    let lines: Vec<_> = (0..300_000).map(|line| format!("{line:07}")).collect();
    let members = [gzip(&(lines.join("\n") + "\n")), gzip("z\n")].concat();
    for part in members.chunks(members.len() / 3 - 1) {
        bench.write("log", part);
        bench.drain(&mut follower);
    }
    assert!(bench.drain(&mut bench.start()) == lines.join(" ") + " z");
}

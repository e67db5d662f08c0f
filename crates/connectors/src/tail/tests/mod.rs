//! Following a log through every way of rotating it.

mod beside;
mod breaks;
mod dates;
mod elsewhere;
mod parts;
mod patterns;
mod random;
mod released;
mod rotators;
mod unread;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use flate2::Compression;
use flate2::write::GzEncoder;
use safezone_ingest::LogFormat;

use super::TailArgs;
use super::follower::Follower;
use super::source::HEAD_BYTES;

/// A log, and a site that counts each number once.
struct Bench {
    dir: tempfile::TempDir,
    taken: BTreeMap<u32, Vec<u8>>,
    /// What `tail` is given: the log, and further flags. `@` stands for the log's directory.
    words: Vec<String>,
}

#[derive(clap::Parser)]
#[command(args_override_self = true)]
struct Command {
    #[command(flatten)]
    args: TailArgs,
}

impl Follower {
    /// Whether it has a loss to tell its site of.
    fn has_lost(&self) -> bool {
        self.state.timeline.lost_since_ms.is_some()
    }
}

impl Bench {
    fn new() -> Self {
        // A `tail` searches the directories beside its log's, so those must not be other tests'.
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("logs")).unwrap();
        Self { dir, taken: BTreeMap::new(), words: vec!["@log".into()] }
    }

    fn given(words: &str) -> Self {
        Self { words: words.split(' ').map(String::from).collect(), ..Self::new() }
    }

    fn add_flag(&mut self, flag: &str, value: &str) {
        self.words.extend([flag, value].map(String::from));
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join("logs").join(name)
    }

    fn write(&self, name: &str, text: impl AsRef<[u8]>) {
        let mut file = File::options().create(true).append(true).open(self.path(name)).unwrap();
        file.write_all(text.as_ref()).unwrap();
    }

    /// Leaves a file that was last written to long ago.
    fn write_old(&self, name: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        self.write(name, "old\n");
        File::open(self.path(name))
            .unwrap()
            .set_modified(SystemTime::now() - Duration::from_secs(500))
            .unwrap();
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
        self.start_with(&[]).unwrap()
    }

    fn start_with(&self, more: &[&str]) -> anyhow::Result<Follower> {
        let (format, dir) = (format(), self.path("").display().to_string());
        let usual = ["tail", "--url", "unused", "--state", "@state", "--log-format", format.as_str()];
        let words =
            usual.into_iter().chain(self.words.iter().map(String::as_str)).chain(more.iter().copied());
        let Command { args } = clap::Parser::parse_from(words.map(|word| word.replace('@', &dir)));
        Follower::open(&args)
    }

    fn send_one(&mut self, follower: &mut Follower) -> bool {
        follower
            .next()
            .unwrap()
            .map(|batch| self.taken.entry(batch.number).or_insert(batch.lines.into()))
            .is_some()
    }

    /// Sends all there is, and gives every line that has been counted.
    fn drain(&mut self, follower: &mut Follower) -> String {
        while self.send_one(follower) {
            follower.advance(true);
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
fn two_servers_that_were_cloned_with_the_state_share_only_the_batch_that_was_in_flight() {
    let (bench, mut follower) = Bench::having_sent("a\n");
    bench.write("log", "b\n");
    let in_flight = follower.next().unwrap().unwrap();
    bench.copy("state", "cloned");
    let keys = ["@state", "@cloned"].map(|state| {
        let mut follower = bench.start_with(&["--state", state]).unwrap();
        let again = follower.next().unwrap().unwrap();
        assert_eq!((again.stream, again.number), (in_flight.stream, in_flight.number));
        follower.advance(true);
        bench.write("log", "c\n");
        let new = follower.next().unwrap().unwrap();
        let mut restarted = bench.start_with(&["--state", state]).unwrap();
        let again = restarted.next().unwrap().unwrap();
        assert_eq!((again.stream, again.number), (new.stream, new.number));
        (new.stream, new.number)
    });
    assert_ne!(keys[0], keys[1], "the site would take the second batch for a repeat of the first");
}

#[test]
fn copytruncate_loses_no_line_of_a_server_that_writes_on_at_its_old_offset() {
    for is_running in [false, true] {
        let mut bench = Bench::new();
        let mut server = File::create(bench.path("log")).unwrap();
        let mut follower = bench.start();
        for turn in 0..4 {
            server.write_all(numbered(500 * turn..500 * (turn + 1)).as_bytes()).unwrap();
            if !is_running {
                follower = bench.start();
            }
            bench.drain(&mut follower);
            let counted = bench.drain(&mut follower).split(' ').count();
            assert_eq!(counted, 500 * (turn as usize + 1), "running: {is_running}");
            bench.copy("log", &format!("log-{turn}"));
            bench.cut(0);
        }
    }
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
fn a_rotation_does_not_inflate_a_compressed_log_from_its_start_again() {
    let member = |nth: u32| gzip(&numbered(20_000 * nth..20_000 * (nth + 1)));
    let (mut bench, mut follower) = Bench::having_sent((0..16).flat_map(member).collect::<Vec<_>>());
    bench.taken.clear();
    // With the second member gone, whoever inflates the file again finds every later line in another place.
    let file = File::options().write(true).open(bench.path("log")).unwrap();
    file.write_all_at(&vec![0; member(1).len()], member(0).len() as u64).unwrap();
    bench.write("log", gzip("a\n"));
    bench.rename("log", "log.1");
    bench.write("log", gzip("b\n"));
    assert_eq!(bench.drain(&mut follower), "a b");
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
    let mut bench = Bench::given("@log --rotated @log.*");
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

/// That of [`numbered`]. Any other line has no time.
fn format() -> LogFormat {
    "$msec,$request_id".parse().unwrap()
}

/// Lines that sort in the order of their numbers. Ten have each time.
fn numbered(numbers: Range<u32>) -> String {
    let line =
        |nth: u32| format!("17000{:05}.000,{}{:x}\n", nth / 10, nth % 10, nth.wrapping_mul(2_654_435_761));
    numbers.map(line).collect()
}

impl Bench {
    /// A log with these lines, all of which have been sent.
    fn having_sent(text: impl AsRef<[u8]>) -> (Self, Follower) {
        let mut bench = Self::new();
        let mut follower = bench.start();
        bench.write("log", text);
        bench.drain(&mut follower);
        (bench, follower)
    }

    fn cut(&self, bytes: usize) {
        File::options().write(true).open(self.path("log")).unwrap().set_len(bytes as u64).unwrap();
    }

    #[track_caller]
    fn assert_counts(&mut self, follower: &mut Follower, numbers: Range<u32>) {
        let (counted, wanted) = (self.drain(follower), numbered(numbers).trim_end().replace('\n', " "));
        assert!(counted == wanted, "{} lines of {}", counted.split(' ').count(), wanted.split(' ').count());
    }
}

#[test]
fn a_log_that_lost_its_end_goes_on_with_the_new_lines_however_many_came_before_the_start() {
    for (kept, before_start) in [(2900, 0), (2900, 50), (2900, 400), (10, 0)] {
        let (mut bench, _) = Bench::having_sent(numbered(0..3000));
        bench.cut(numbered(0..kept).len());
        bench.write("log", numbered(3000..3000 + before_start));
        let mut follower = bench.start();
        bench.drain(&mut follower);
        bench.write("log", numbered(3000 + before_start..3500));
        bench.assert_counts(&mut follower, 0..3500);
    }
}

#[test]
fn what_is_left_of_a_batch_in_flight_goes_under_its_number() {
    let (mut bench, mut follower) = Bench::having_sent(numbered(0..500));
    bench.write("log", numbered(500..600));
    bench.send_one(&mut follower);
    bench.cut(numbered(0..550).len());
    bench.write("log", numbered(600..700));
    bench.assert_counts(&mut bench.start(), 0..700);
}

#[test]
fn a_log_that_lost_its_end_is_not_sent_again_beside_a_backup_that_has_it() {
    let (mut bench, _) = Bench::having_sent(numbered(0..1000));
    bench.copy("log", "log-20270104");
    bench.cut(numbered(0..900).len());
    bench.write("log", numbered(1000..1200));
    bench.assert_counts(&mut bench.start(), 0..1200);
}

#[test]
fn a_compressed_log_that_lost_its_end_goes_on_with_the_new_lines() {
    let kept = gzip(&numbered(0..900));
    for is_running in [false, true] {
        let (mut bench, running) = Bench::having_sent([kept.clone(), gzip(&numbered(900..1000))].concat());
        bench.cut(kept.len());
        bench.write("log", gzip(&numbered(1000..1050)));
        bench.assert_counts(&mut if is_running { running } else { bench.start() }, 0..1050);
    }
}

#[test]
fn a_copy_that_replaces_the_log_is_read_from_where_the_log_had_come_to() {
    let edits = [numbered(0..2000), numbered(700..2000), numbered(0..1500) + &numbered(1600..2000)];
    for (copy, is_running) in edits.iter().flat_map(|copy| [(copy, false), (copy, true)]) {
        let (mut bench, running) = Bench::having_sent(numbered(0..2000));
        bench.write("log", numbered(2000..2010));
        bench.write("copy", copy.clone() + &numbered(2000..2010));
        bench.rename("copy", "log");
        bench.write("log", numbered(2010..2020));
        bench.assert_counts(&mut if is_running { running } else { bench.start() }, 0..2020);
        bench.write("log", numbered(2020..2030));
        bench.assert_counts(&mut bench.start(), 0..2030);
    }
}

#[test]
fn a_server_that_writes_on_to_the_replaced_log_is_still_followed() {
    let (mut bench, mut follower) = Bench::having_sent(numbered(0..100));
    let mut server = File::options().append(true).open(bench.path("log")).unwrap();
    bench.copy("log", "copy");
    bench.rename("copy", "log");
    server.write_all(numbered(100..110).as_bytes()).unwrap();
    bench.drain(&mut follower);
    server.write_all(numbered(110..120).as_bytes()).unwrap();
    bench.write("log", numbered(120..130));
    bench.assert_counts(&mut follower, 0..130);
}

#[test]
fn a_log_that_is_emptied_and_filled_again_is_not_sent_again() {
    let (mut bench, mut follower) = Bench::having_sent(numbered(0..100));
    bench.cut(0);
    bench.drain(&mut follower);
    bench.write("log", numbered(0..110));
    bench.assert_counts(&mut follower, 0..110);
}

#[test]
fn a_new_log_whose_lines_are_like_the_old_ones_is_no_copy() {
    let (mut bench, mut follower) = Bench::having_sent("a\n".repeat(20));
    bench.compress("log", "log.1.gz");
    bench.write("log", "a\n".repeat(30));
    assert_eq!(bench.drain(&mut follower).split(' ').count(), 50);
}

#[test]
fn lines_that_are_like_the_old_ones_count_after_the_log_is_emptied() {
    for (is_seen_empty, lines) in [(true, 30), (true, 10), (false, 10)] {
        let (mut bench, mut follower) = Bench::having_sent("a\n".repeat(20));
        bench.cut(0);
        if is_seen_empty {
            bench.drain(&mut follower);
        }
        bench.write("log", "a\n".repeat(lines));
        assert_eq!(bench.drain(&mut follower).split(' ').count(), 20 + lines);
    }
}

#[test]
fn a_file_that_is_compressed_while_it_waits_for_its_turn_is_read() {
    let (mut bench, _) = Bench::having_sent("a\n");
    bench.write("log", "b\n");
    bench.rename("log", "log.2");
    bench.write("log.1", "c\n");
    let waiting = File::options().write(true).open(bench.path("log.1")).unwrap();
    bench.write("log", "d\n");
    let modified = waiting.metadata().unwrap().modified().unwrap();
    File::options()
        .write(true)
        .open(bench.path("log"))
        .unwrap()
        .set_modified(modified + Duration::from_secs(9))
        .unwrap();
    bench.send_one(&mut bench.start());
    bench.compress("log.1", "log.1.gz");
    assert_eq!(bench.drain(&mut bench.start()), "a b c d");
}

#[test]
fn a_gzip_member_that_is_cut_short_costs_only_its_own_last_lines() {
    let (cut, logged) = (gzip(&numbered(100..200)), numbered(0..400));
    for (length, zeros) in (2..cut.len()).step_by(37).flat_map(|length| [(length, 0), (length, 600)]) {
        let (mut bench, mut follower) = Bench::having_sent(gzip(&numbered(0..100)));
        for part in [[&cut[..length], &vec![0; zeros]].concat(), gzip(&numbered(200..300))] {
            bench.write("log", part);
            bench.drain(&mut follower);
        }
        bench.write("log", gzip(&numbered(300..400)));
        let counted = bench.drain(&mut bench.start());
        let (mut whole, halves): (Vec<_>, Vec<_>) =
            counted.split_whitespace().partition(|counted| logged.lines().any(|line| line == *counted));
        assert!(halves.len() <= 1 && whole.is_sorted_by(|a, b| a < b), "cut at {length}: {counted}");
        whole.retain(|line| !line.starts_with("170000001"));
        assert_eq!(whole.len(), 300, "cut at {length}");
    }
}

#[test]
fn what_a_gzip_member_lacks_is_a_loss_once() {
    let cut = gzip(&numbered(100..200));
    let (mut bench, mut follower) = Bench::having_sent(gzip(&numbered(0..100)));
    bench.write("log", [&cut[..cut.len() / 2], &gzip(&numbered(200..300))].concat());
    bench.drain(&mut follower);
    assert!(follower.has_lost());
    follower.state.timeline.acknowledge(follower.notice());
    follower.close().unwrap();
    bench.write("log", gzip(&numbered(300..400)));
    let mut follower = bench.start();
    bench.drain(&mut follower);
    assert!(!follower.has_lost());
}

#[test]
fn lines_that_it_is_told_to_skip_are_not_sent_and_hold_back_no_other() {
    let mut bench = Bench::given("@log --skip ^x --skip z$");
    let mut follower = bench.start();
    bench.write("log", "x\n");
    assert_eq!(bench.drain(&mut follower), "");
    bench.write("log", "ax\nxa\nbz\r\nzb\n");
    bench.send_one(&mut follower);
    assert_eq!(bench.drain(&mut bench.start()), "ax zb");
}

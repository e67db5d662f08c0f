//! Whatever matches is read, or the site is told that it is not.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt, symlink};
use std::time::{Duration, SystemTime};

use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use super::{Bench, gzip, numbered};

impl Bench {
    /// Even root may not read it afterward, on this thread.
    fn set_mode(&self, name: &str, mode: u32) {
        let sets = capabilities(None).unwrap();
        let effective = sets.effective - CapabilitySet::DAC_OVERRIDE - CapabilitySet::DAC_READ_SEARCH;
        set_capabilities(None, rustix::thread::CapabilitySets { effective, ..sets }).unwrap();
        fs::set_permissions(self.path(name), fs::Permissions::from_mode(mode)).unwrap();
    }
}

#[test]
fn a_directory_that_cannot_be_read_is_a_failure_until_it_can_and_then_nothing_is_lost() {
    for (pattern, mode) in
        [("@*/a.log", 0o000), ("@*/a.log", 0o400), ("@*/*.log", 0o100), ("@**/*.log", 0o000)]
    {
        let mut bench = Bench::given(pattern);
        ["shop/a.log", "lost+found/a"].into_iter().for_each(|name| bench.write_old(name));
        bench.set_mode("lost+found", 0);
        let mut follower = bench.start();
        fs::create_dir(bench.path("blog")).unwrap();
        [("shop/a.log", "a\n"), ("blog/a.log", "b\n")]
            .into_iter()
            .for_each(|(name, line)| bench.write(name, line));
        bench.set_mode("blog", mode);
        assert_eq!(bench.drain(&mut follower), "a");
        assert!(follower.failure.as_ref().unwrap().contains("blog"), "{pattern}");
        assert!(bench.start_with(&["--state", "@other"]).is_err());
        ["blog", "lost+found"].into_iter().for_each(|name| bench.set_mode(name, 0o700));
        bench.write("lost+found/a", "");
        assert_eq!((&*bench.drain(&mut follower), follower.failure), ("a b", None));
    }
}

#[test]
fn a_match_that_is_a_pipe_or_has_a_name_that_is_no_text_is_a_failure() {
    for is_pipe in [true, false] {
        let mut bench = Bench::given("@*.log");
        let mut follower = bench.start();
        match is_pipe {
            true => assert!(
                std::process::Command::new("mkfifo").arg(bench.path("b.log")).status().unwrap().success()
            ),
            false => fs::write(bench.path("").join(OsStr::from_bytes(b"\xff.log")), "b\n").unwrap(),
        }
        bench.write("a.log", "a\n");
        assert_eq!((&*bench.drain(&mut follower), follower.failure.is_some()), ("a", true));
    }
}

#[test]
fn a_link_is_followed_once_its_target_is_there() {
    let mut bench = Bench::given("@*.log");
    symlink("target", bench.path("a.log")).unwrap();
    let mut follower = bench.start();
    bench.drain(&mut follower);
    bench.write("target", "a\n");
    assert_eq!(bench.drain(&mut follower), "a");
}

#[test]
fn a_missed_rotation_that_cannot_be_read_is_a_loss() {
    let (mut bench, follower) = Bench::having_sent(numbered(0..500));
    follower.close().unwrap();
    bench.rename("log", "log.2");
    bench.write("log.1", numbered(500..600));
    File::open(bench.path("log.1"))
        .unwrap()
        .set_modified(SystemTime::now() + Duration::from_secs(1))
        .unwrap();
    bench.set_mode("log.1", 0);
    bench.write("log", numbered(600..700));
    let mut follower = bench.start();
    bench.drain(&mut follower);
    assert!(follower.has_lost());
}

#[test]
fn two_stars_at_the_end_reach_every_depth_once_even_if_links_go_in_a_circle() {
    let mut bench = Bench::given("@all/**");
    ["all/a.log", "all/api/eu/b.log"].into_iter().for_each(|name| bench.write_old(name));
    symlink("..", bench.path("all/api/up")).unwrap();
    let mut follower = bench.start();
    [("all/a.log", "a\n"), ("all/api/eu/b.log", "b\n")]
        .into_iter()
        .for_each(|(name, line)| bench.write(name, line));
    assert_eq!((&*bench.drain(&mut follower), follower.failure), ("a b", None));
}

#[test]
fn each_line_of_workers_whose_logs_are_named_as_rotations_counts_once_also_across_restarts() {
    for (pattern, worker) in [("@*.log", "web.1.log"), ("@web*", "web.log.1"), ("@*.log", "web-20270110.log")]
    {
        for (is_there, is_running) in [(true, true), (true, false), (false, true), (false, false)] {
            let mut bench = Bench::given(pattern);
            bench.write("web.log", "old\n".repeat(500));
            is_there.then(|| bench.write(worker, "older\n".repeat(500)));
            let mut follower = bench.start();
            for turn in 0..5 {
                bench.write("web.log", numbered(200 * turn..200 * turn + 100));
                bench.write(worker, numbered(200 * turn + 100..200 * turn + 200));
                if !is_running {
                    follower.close().unwrap();
                    follower = bench.start();
                }
                bench.drain(&mut follower);
            }
            bench.assert_counts(&mut follower, 0..1_000);
        }
    }
}

#[test]
fn a_rotation_that_grows_as_it_is_copied_or_compressed_is_not_sent() {
    let (old, live) = (numbered(5_000..9_000), numbered(0..4_000));
    for (name, bytes) in [
        ("web.log.3", old.clone().into_bytes()),
        ("web.log.3.gz", gzip(&old)),
        ("web.log.1", live.clone().into_bytes()),
    ] {
        let mut bench = Bench::given("@web*");
        bench.write("web.log.2", &old);
        bench.write("web.log", "");
        let mut follower = bench.start();
        bench.write("web.log", &live);
        for piece in bytes.chunks(bytes.len() / 7) {
            bench.drain(&mut follower);
            bench.write(name, piece);
        }
        match name {
            "web.log.1" => fs::write(bench.path("web.log"), "").unwrap(),
            _ => fs::remove_file(bench.path("web.log.2")).unwrap(),
        }
        bench.drain(&mut follower);
        bench.assert_counts(&mut follower, 0..4_000);
    }
}

#[test]
fn a_date_between_letters_stands_for_any_date() {
    let mut bench = Bench::given("@log20270110a.txt");
    bench.write("log20270110a.txt", "");
    let mut follower = bench.start();
    bench.write("log20270111a.txt", "a\n");
    assert_eq!(bench.drain(&mut follower), "a");
}

#[test]
fn a_dated_log_that_has_stopped_while_a_later_one_grows_is_a_failure() {
    let day = |ahead: u64| {
        let time = humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_secs(86_400 * ahead));
        time.to_string()[..10].replace('-', "")
    };
    let (today, tomorrow, unix) = (day(0), day(1), safezone_net::now().unix_ms / 1_000);
    let short = [&today, &tomorrow].map(|it| format!("u_ex{}.log", &it[2..]));
    let monthly = ["202001", &today[..6]].map(|it| format!("access-{it}.log"));
    let by_seconds = [unix - 86_400, unix].map(|it| format!("access_log.{it}"));
    for (log, other, is_later) in [
        (&*short[0], &*short[1], true),
        (&monthly[0], &monthly[1], true),
        (&by_seconds[0], &by_seconds[1], true),
        ("2027/01/31/access.log", "2027/02/01/access.log", true),
        ("2027-01-10/access-20270110.log", "2027-01-11/access-20270111.log", true),
        ("access-10-Jan-2027.log", "access-11-Jan-2027.log", true),
        ("access-10.01.2027.log", "access-11.01.2027.log", true),
        ("log20270110.txt", "log20270110_001.txt", true),
        ("web1.log", "web2.log", false),
        ("access-8080.log", "access-8443.log", false),
        ("access-2027-01-10.log", "access-2027-01-10-443.log", false),
        ("ip-172-91-10-25.log", "ip-172-91-11-17.log", false),
        ("shop-910412.log", "shop-910511.log", false),
        ("u_ex270110-1.log", "u_ex270111-2.log", false),
    ] {
        let mut bench = Bench::given(&format!("@{log}"));
        [log, other].into_iter().for_each(|name| bench.write_old(name));
        fs::remove_file(bench.path(other)).unwrap();
        let mut follower = bench.start();
        bench.drain(&mut follower);
        assert_eq!(follower.failure, None);
        bench.write(other, "a\n");
        bench.drain(&mut follower);
        assert_eq!(follower.failure.is_some(), is_later, "{other}");
        bench.write(log, "b\n");
        File::open(bench.path(log))
            .unwrap()
            .set_modified(SystemTime::now() + Duration::from_secs(60))
            .unwrap();
        assert_eq!((&*bench.drain(&mut follower), follower.failure), ("b", None));
    }
}

#[test]
fn a_log_that_is_lengthened_ahead_of_its_lines_is_read_as_they_come() {
    for (is_running, ahead_bytes) in [(true, 3 << 20), (false, 3 << 20), (true, 2_000)] {
        let mut bench = Bench::new();
        let server = File::create(bench.path("log")).unwrap();
        server.set_len(ahead_bytes).unwrap();
        let (mut follower, mut end) = (bench.start(), 0);
        for turn in 0..8 {
            let lines = numbered(50 * turn..50 * (turn + 1));
            server.write_all_at(lines.as_bytes(), end).unwrap();
            end += lines.len() as u64;
            if turn % 3 == 0 {
                // In the end it lets go of the room that it has not used.
                server.set_len(if turn == 6 { end } else { end + ahead_bytes }).unwrap();
            }
            if !is_running && turn > 0 {
                follower = bench.start();
            }
            bench.assert_counts(&mut follower, 0..50 * (turn + 1));
            assert!(!follower.has_lost());
        }
    }
}

#[test]
fn a_log_that_is_renamed_to_another_match_goes_on_whenever_tail_restarts() {
    for (from, to) in [("a/shop.log", "a/store.log"), ("a", "b")] {
        for is_running in [true, false] {
            let mut bench = Bench::given("@*/*.log");
            fs::create_dir(bench.path("a")).unwrap();
            let mut follower = bench.start();
            bench.write("a/shop.log", numbered(0..200));
            bench.drain(&mut follower);
            bench.rename(from, to);
            for turn in 1..4 {
                if is_running {
                    bench.drain(&mut follower);
                }
                bench
                    .write(if to == "b" { "b/shop.log" } else { to }, numbered(200 * turn..200 * turn + 200));
                follower = bench.start();
                bench.assert_counts(&mut follower, 0..200 * turn + 200);
                assert!(!follower.has_lost());
            }
        }
    }
}

#[test]
fn a_log_that_begins_as_its_sibling_does_is_read_once_it_differs() {
    for probes in [100, 1_000] {
        let mut bench = Bench::given("@*.log");
        let mut follower = bench.start();
        for log in ["access.log", "access_8080.log"] {
            bench.write(log, numbered(0..probes).replace(',', "-"));
            bench.drain(&mut follower);
        }
        for turn in 0..3 {
            bench.drain(&mut follower);
            bench.write("access_8080.log", format!("own-{turn}\n"));
        }
        assert_eq!(bench.drain(&mut follower).split(' ').count(), 2 * probes as usize + 3);
    }
}

#[test]
fn a_log_that_comes_and_is_rotated_during_a_stop_is_read() {
    let mut bench = Bench::given("@*.log");
    bench.write_old("gone.log.1");
    bench.start().close().unwrap();
    bench.write("new.log.1", "a\n");
    let mut follower = bench.start();
    assert_eq!(bench.drain(&mut follower), "a");
    bench.write("new.log", "b\n");
    assert_eq!(bench.drain(&mut follower), "a b");
}

#[test]
fn a_flush_into_a_log_that_has_just_been_emptied_is_sent() {
    let (mut bench, mut follower) = Bench::having_sent(numbered(0..100) + &numbered(200..210));
    bench.cut(0);
    bench.drain(&mut follower);
    bench.write("log", numbered(100..200));
    bench.assert_counts(&mut follower, 0..210);
}

#[test]
fn a_large_directory_is_listed_again_as_soon_as_it_changes() {
    let (bench, listings) = (Bench::new(), crate::tail::listings::Listings::default());
    (0..300).for_each(|nth| bench.write(&format!("{nth}.log"), ""));
    File::open(bench.path("")).unwrap().set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
    let count = || listings.beginning(&bench.path(""), OsStr::new("7.")).unwrap().len();
    assert_eq!([count(), count()], [1, 1]);
    for nth in 2..5 {
        bench.write(&format!("7.log.{nth}"), "");
        assert_eq!(count(), nth);
    }
}

#[test]
fn an_old_rotation_that_is_slowly_copied_back_is_not_sent() {
    for (text, piece_bytes) in [(numbered(0..4_000), 1_000), ("no time\n".repeat(1_000), 999)] {
        let mut bench = Bench::given("@web*");
        bench.write("web.log", numbered(5_000..5_500));
        let mut follower = bench.start();
        for piece in text.as_bytes().chunks(piece_bytes) {
            bench.write("web.log.9", piece);
            assert_eq!(bench.drain(&mut follower), "");
        }
    }
}

#[test]
fn the_lines_of_an_idle_worker_that_wakes_and_is_rotated_during_a_stop_are_sent() {
    let mut bench = Bench::given("@*.log");
    bench.write("web.log", "older\n".repeat(500));
    bench.write_old("web.1.log");
    bench.start().close().unwrap();
    bench.write("web.1.log", "a\n");
    bench.rename("web.1.log", "web.1.log.1");
    assert_eq!(bench.drain(&mut bench.start()), "a");
}

#[test]
fn its_own_state_is_no_log() {
    let mut bench = Bench::given("@**");
    let mut follower = bench.start();
    bench.write("a.log", "a\n");
    assert_eq!([bench.drain(&mut follower), bench.drain(&mut follower)], ["a"; 2]);
}

#[test]
fn a_log_that_is_appended_to_its_archive_and_emptied_counts_once() {
    let (mut bench, mut follower) = Bench::having_sent("");
    for turn in 0..3 {
        let lines = numbered(100 * turn..100 * (turn + 1));
        bench.write("log", &lines);
        bench.drain(&mut follower);
        bench.write("log-20270110", &lines);
        bench.cut(0);
        bench.drain(&mut follower);
    }
    assert!(bench.drain(&mut follower).split(' ').count() == 300, "lines count twice");
}

#[test]
fn lines_that_reach_an_appended_archive_unread_are_sent_once_whenever_it_looks_or_restarts() {
    for (looks_between, restarts) in [(false, false), (true, false), (false, true), (true, true)] {
        let ((mut bench, mut follower), mut all) = (Bench::having_sent(""), String::new());
        for turn in 0..3 {
            let [read, unread] = [0, 50].map(|it| numbered(100 * turn + it..100 * turn + it + 50));
            bench.write("log", &read);
            bench.drain(&mut follower);
            bench.write("log", &unread);
            bench.write("log-20270110", read.clone() + &unread);
            if looks_between {
                bench.drain(&mut follower);
            }
            bench.cut(0);
            if restarts {
                drop(follower);
                follower = bench.start();
            }
            all += &(read + &unread);
            assert_eq!(bench.drain(&mut follower), Vec::from_iter(all.lines()).join(" "), "turn {turn}");
        }
    }
}

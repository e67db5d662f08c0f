//! The dates of batches, and the time that they cover.

use std::fs::File;
use std::time::{Duration, SystemTime};

use super::{Bench, Follower};
use crate::shipper::Outrun;
use crate::tail::timeline::Timeline;

/// A line for each of these ages, in tenths of a second.
pub fn aged(ages: impl IntoIterator<Item = u64>) -> String {
    let now_ms = safezone_net::machine_now().wall_ms;
    ages.into_iter()
        .map(|age| now_ms - 100 * age)
        .map(|ms| format!("{}.{:03},a\n", ms / 1000, ms % 1000))
        .collect()
}

/// One batch: its lines, and the ages in milliseconds between which it covers.
#[derive(Debug)]
struct Sent {
    lines: usize,
    from: u64,
    to: u64,
}

/// Sends all there is. The ages are as of the call, so a slow machine does not change them.
fn send_all(follower: &mut Follower) -> Vec<Sent> {
    let (now_ms, mut sent) = (follower.state.clock.now_ms(), Vec::new());
    while let Some(batch) = follower.next().unwrap() {
        let notice = follower.notice();
        let [from, to] = [notice.from_ms, notice.to_ms].map(|ms| now_ms.saturating_sub(ms));
        sent.push(Sent { lines: batch.lines.iter().filter(|&&byte| byte == b'\n').count(), from, to });
        follower.state.timeline.acknowledge(notice);
        follower.advance(true);
    }
    sent
}

/// A follower of these logs, which last looked so long ago. They were last written to a minute ago.
fn away_for(seconds: u64, logs: &[&str]) -> (Bench, Follower) {
    let bench = Bench::given("@*.log");
    for log in logs {
        bench.write(log, aged([600]));
        File::open(bench.path(log))
            .unwrap()
            .set_modified(SystemTime::now() - Duration::from_secs(60))
            .unwrap();
    }
    let mut follower = bench.start();
    assert!(send_all(&mut follower).is_empty());
    let looked_ms = follower.state.clock.now_ms() - 1000 * seconds;
    follower.state.timeline = Timeline::at(looked_ms);
    (bench, follower)
}

/// The lines that are dated over so many seconds ago.
fn older_than(seconds: u64, sent: &[Sent]) -> usize {
    sent.iter().filter(|it| it.to > 1000 * seconds).map(|it| it.lines).sum()
}

#[track_caller]
fn assert_covers_all_from(seconds: u64, sent: &[Sent]) {
    assert!(sent[0].from >= 1000 * seconds && sent.windows(2).all(|it| it[0].to == it[1].from), "{sent:?}");
}

#[test]
fn a_line_that_it_sees_appear_is_dated_then_whatever_it_says() {
    for ages in [vec![650, 650, 650], vec![0, 0, 300], vec![300]] {
        let (bench, mut follower) = away_for(0, &["a.log"]);
        bench.write("a.log", aged(ages.clone()));
        let sent = send_all(&mut follower);
        assert_eq!((sent.len(), older_than(1, &sent)), (1, 0), "{ages:?}");
        assert_eq!(follower.state.timeline.trail_ms(), 0);
    }
}

#[test]
fn a_backlog_of_several_logs_goes_in_batches_of_two_seconds_by_the_running_maximum_of_its_times() {
    let (bench, mut follower) = away_for(30, &["a.log", "b.log"]);
    // Every fifth request has timed out after a minute, and is dated by its start.
    bench.write("a.log", aged((0..300).rev().map(|age| if age % 5 == 1 { age + 600 } else { age })));
    bench.write("b.log", aged((100..150).rev()));
    let sent = send_all(&mut follower);
    assert_covers_all_from(30, &sent);
    assert!(sent.iter().all(|it| it.from - it.to <= 2_001), "{sent:?}");
    for (seconds, lines) in [(20, 100), (8, 270)] {
        assert!((lines - 21..lines + 12).contains(&older_than(seconds, &sent)), "{sent:?}");
    }
    assert_eq!(sent.iter().map(|it| it.lines).sum::<usize>(), 350);
}

#[test]
fn a_large_log_does_not_fall_behind_a_small_one_in_a_backlog() {
    let (bench, mut follower) = away_for(10, &["a.log", "b.log"]);
    let wide =
        aged((0..100).rev().flat_map(|age| [age; 100])).replace(",a", &format!(",{}", "a".repeat(1000)));
    bench.write("a.log", wide);
    bench.write("b.log", aged((0..100).rev()));
    let sent = send_all(&mut follower);
    assert_covers_all_from(10, &sent);
    assert!((3_900..6_500).contains(&older_than(5, &sent)), "{sent:?}");
}

#[test]
fn a_backlog_with_no_usable_times_is_spread_evenly() {
    for lines in ["200\n".repeat(300), aged([36_000; 300])] {
        let (bench, mut follower) = away_for(30, &["a.log"]);
        bench.write("a.log", lines);
        let sent = send_all(&mut follower);
        assert_covers_all_from(30, &sent);
        assert!(
            sent.iter().all(|it| it.lines <= 21) && (130..=160).contains(&older_than(15, &sent)),
            "{sent:?}"
        );
    }
}

#[test]
fn the_batch_in_flight_keeps_its_date_across_a_restart() {
    let (bench, mut follower) = away_for(30, &["a.log"]);
    bench.write("a.log", aged((0..300).rev()));
    follower.next().unwrap().unwrap();
    let mut restarted = bench.start();
    restarted.next().unwrap().unwrap();
    assert_eq!(restarted.notice(), follower.notice());
}

#[test]
fn lines_from_before_the_first_start_have_their_own_times_and_cover_nothing_earlier() {
    let bench = Bench::given("@log --from-start");
    bench.write("log", format!("#Version: 1.0\n{}", aged([36_000, 600, 599, 10])));
    let sent = send_all(&mut bench.start());
    let seconds =
        Vec::from_iter(sent.iter().map(|it| (it.lines, (it.from + 500) / 10_000, (it.to + 500) / 10_000)));
    assert_eq!(seconds, [(2, 360, 360), (2, 360, 6), (1, 6, 0)]);
}

#[test]
fn a_flush_of_a_servers_buffer_is_a_backlog_and_the_coverage_trails_until_two_flushes_are_missed() {
    let (bench, mut follower) = away_for(0, &["a.log"]);
    bench.write("a.log", aged((0..200).rev()));
    let sent = send_all(&mut follower);
    assert!(sent.iter().all(|it| it.lines <= 21 && it.from == it.to), "{sent:?}");
    assert!((80..=110).contains(&older_than(10, &sent)), "{sent:?}");
    let timeline = &mut follower.state.timeline;
    let (trail_ms, flushed_ms) = (timeline.trail_ms(), timeline.looked_ms);
    assert_eq!((trail_ms + 500) / 5_000, 4);
    for (now_ms, is_trailing) in (flushed_ms..).step_by(1000).zip((0..50).map(|second| second < 30)) {
        timeline.catch_up(now_ms);
        assert!(!is_trailing || timeline.floor_ms == now_ms - trail_ms);
    }
    assert_eq!(timeline.floor_ms, timeline.looked_ms);
}

#[test]
fn an_old_log_that_is_unpacked_under_the_pattern_goes_by_its_own_times_however_slowly_it_comes() {
    let (bench, mut follower) = away_for(0, &["a.log"]);
    for part in 0..3 {
        bench.write("old.log", aged((0..500).rev().map(|nth| 2 * 864_000 - 500 * part + nth)));
        bench.write("a.log", aged([650]));
        std::thread::sleep(Duration::from_millis(110));
        let sent = send_all(&mut follower);
        assert_eq!(sent.iter().map(|it| it.lines).sum::<usize>(), 501);
        assert_eq!([10, 86_400].map(|age| older_than(age, &sent)), [500; 2], "{sent:?}");
    }
}

#[test]
fn a_new_log_that_begins_with_timeouts_or_has_only_old_times_like_the_last_is_dated_now() {
    for ages in [vec![6_000], vec![600; 500], [vec![6_000; 500], vec![0]].concat()] {
        let (bench, mut follower) = away_for(0, &["a.log"]);
        bench.write("b.log", aged(ages.clone()).replace('a', "b"));
        let sent = send_all(&mut follower);
        assert!(matches!(sent[..], [Sent { lines, to: 0, .. }] if lines == ages.len()), "{sent:?}");
    }
}

#[test]
fn on_an_old_copy_of_its_state_it_sends_no_line_again_and_leaves_a_hole_for_those_that_it_skips() {
    for has_times in [true, false] {
        let (bench, mut follower) = away_for(30, &["a.log"]);
        if !has_times {
            bench.write("b.log", "");
            follower.next().unwrap();
            follower.state.timeline = Timeline::at(follower.state.clock.now_ms() - 30_000);
            bench.write("b.log", "b\n".repeat(300));
        }
        bench.write("a.log", aged((0..300).rev()));
        let until_ms = Some(follower.state.clock.now_ms() - 10_000);
        follower.pass_over(&Outrun { last_batch: 70, until_ms });
        let sent = send_all(&mut follower);
        let lines: usize = sent.iter().map(|it| it.lines).sum();
        let from = sent.iter().find(|it| it.from > it.to).map_or(0, |it| it.from);
        assert!(lines < 100 && (lines > 85) == has_times && from <= 100 * lines as u64, "{sent:?}");
        assert_eq!(follower.state.number as usize, 70 + sent.len());
    }
}

#[test]
fn each_batch_of_a_backlog_stands_for_longer_than_a_slow_site_takes_over_it() {
    for (took_ms, batches) in [(5, 30..=45), (1_000, 6..=8)] {
        let (bench, mut follower) = away_for(20, &["a.log"]);
        bench.write("a.log", aged((0..200).rev()));
        (0..3).for_each(|_| follower.pace.note(Duration::from_millis(took_ms), 1_000));
        let sent = send_all(&mut follower);
        assert!(batches.contains(&sent.len()), "{sent:?}");
        assert_covers_all_from(20, &sent);
    }
}

#[test]
fn a_backlog_is_dated_by_the_fields_that_the_site_has_named() {
    let (bench, mut follower) = away_for(40, &["a.log"]);
    let (time_field, duration_field) = ("ts".into(), Some("took".into()));
    follower.use_times(Some(safezone_ingest::TimeFields {
        time_field,
        duration_field,
        duration_unit_ns: Some(1_000_000_000),
    }));
    follower.close().unwrap();
    let now = safezone_net::machine_now().wall_ms / 1_000;
    let line = |age: u64, took: u64| format!("{{\"ts\": {}, \"took\": {took}}}\n", now - age);
    bench.write("a.log", line(35, 0).repeat(10) + &line(35, 34).repeat(100) + &line(0, 0).repeat(100));
    assert_eq!(older_than(10, &send_all(&mut bench.start())), 10);
}

#[test]
fn a_slow_request_and_its_retry_are_no_flush() {
    let (bench, mut follower) = away_for(0, &["a.log"]);
    bench.write("a.log", aged([400, 0]));
    send_all(&mut follower);
    assert_eq!(follower.state.timeline.trail_ms(), 0);
}

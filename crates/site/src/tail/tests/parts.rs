//! Lines that come in parts.

use super::{Bench, numbered};

#[test]
fn a_containers_unfinished_line_holds_back_no_other_and_is_joined_after_a_rotation_and_kills() {
    let cri = |stream: &str, text: &str, ends| {
        format!("2027-01-04T18:50:09Z {stream} {} {text}\n", if ends { "F" } else { "P" })
    };
    let docker = |stream: &str, text: &str, ends| {
        let end = if ends { "\\n" } else { "" };
        format!("{{\"log\":\"{text}{end}\",\"stream\":\"{stream}\",\"time\":\"2027-01-04T18:50:09Z\"}}\n")
    };
    for line in [cri, docker] {
        let [begun, other, ended] =
            [line("stderr", "a", false), line("stdout", "b", true), line("stderr", "c", true)];
        let (mut bench, _) = Bench::having_sent(format!("{begun}{other}"));
        assert!(bench.taken.values().eq([other.as_bytes()]));
        bench.rename("log", "log.1");
        bench.write("log", format!("{other}{ended}"));
        let first = bench.start().next().unwrap().unwrap().lines;
        assert_eq!(first, format!("{other}{begun}{ended}"));
        std::fs::remove_file(bench.path("state.batch")).unwrap();
        bench.drain(&mut bench.start());
        assert!(bench.taken.values().eq([other.as_bytes(), &first]));
    }
}

#[test]
fn a_line_that_copytruncate_splits_is_joined() {
    let (text, middle) = (numbered(0..200), numbered(0..100).len() + 7);
    for is_running in [true, false] {
        let (mut bench, running) = Bench::having_sent(&text[..middle]);
        bench.copy("log", "log.1");
        bench.cut(0);
        bench.write("log", &text[middle..]);
        bench.assert_counts(&mut if is_running { running } else { bench.start() }, 0..200);
    }
}

#[test]
fn a_rotated_files_last_record_needs_no_newline_and_half_of_one_waits() {
    let (mut bench, mut follower) = Bench::having_sent("{}\n{\"a\":");
    bench.rename("log", "log.1");
    assert_eq!(bench.drain(&mut follower), "{}");
    bench.write("log.1", "1}");
    assert_eq!(bench.drain(&mut follower), "{\"a\":1} {}");
}

/// The first case is the control.
#[test]
fn half_a_line_whose_end_copytruncate_dropped_costs_no_other_line() {
    for (half, what) in [("", "a whole line"), ("{\"x\":", "half a line")] {
        let (mut bench, mut follower) = Bench::having_sent(format!("{{\"x\":1}}\n{half}"));
        bench.copy("log", "log.1");
        bench.cut(0);
        bench.write("log", "{\"x\":3}\n{\"x\":4}\n");
        let counted = bench.drain(&mut follower);
        assert!(
            counted.split(' ').any(|it| it == "{\"x\":3}"),
            "a whole line is lost after {what}: {counted}"
        );
    }
}

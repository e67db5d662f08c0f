//! Lines that come in parts.

use super::Bench;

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

#[test]
fn half_a_line_is_sent_as_cut_short_after_a_truncation_and_spoils_no_other_line() {
    let line = "192.0.2.1 - - [04/Jan/2027:18:50:08 +0000] \"GET / HTTP/1.1\" 200 1 \"-\" \"curl\"\n";
    let next = line.replace(":08 ", ":09 ");
    for (split, is_running) in (1..line.len()).step_by(3).flat_map(|at| [(at, false), (at, true)]) {
        let mut bench = Bench::given("@log --log-format combined");
        let mut running = bench.start();
        bench.write("log", [line, &line[..split]].concat());
        bench.drain(&mut running);
        bench.copy("log", "log.1");
        bench.cut(0);
        bench.write("log", &next);
        bench.drain(&mut if is_running { running } else { bench.start() });
        assert!(bench.taken.values().eq([line, &line[..split], &next].map(str::as_bytes)), "{split}");
    }
}

#[test]
fn the_last_piece_of_a_killed_container_spoils_no_line_of_the_next() {
    let [piece, next] =
        ["P {\"a\":\"b", "F {\"a\":1}"].map(|it| format!("2027-01-04T18:50:09Z stdout {it}\n"));
    let (mut bench, mut follower) = Bench::having_sent(format!("{next}{piece}"));
    bench.rename("log", "log.1");
    bench.write("log", next.replace(":09Z", ":10Z"));
    bench.drain(&mut follower);
    assert!(super::format().is_record(&bench.taken[&2]));
}

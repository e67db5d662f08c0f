use std::io::Cursor;
use std::time::Duration;

use safezone_coordinator::json::ReasonCode;
use safezone_zones::Limit;

use super::trace::{ArrayRule, Logs, Npy, Statistic, Step};
use super::*;

fn options(protocols: &[Protocol]) -> Options {
    Options { protocols: protocols.into(), ..Options::default() }
}

fn statuses(report: &Report) -> Vec<State> {
    report.changes.iter().map(|change| change.status).collect()
}

/// Two sites whose two categories are even, until all records turn to the first at tick 6,100.
fn array(descr: &str, shape: &str, ticks: i64) -> Vec<u8> {
    let header =
        format!("{:<117}\n", format!("{{'descr': '{descr}', 'fortran_order': False, 'shape': {shape}, }}"));
    let sums = (0..ticks).flat_map(|tick| if tick < 6_100 { [1, 1, 1, 1] } else { [100, 0, 100, 0] });
    b"\x93NUMPY\x01\x00\x76\x00"
        .iter()
        .copied()
        .chain(header.bytes())
        .chain(sums.flat_map(i64::to_le_bytes))
        .collect()
}

fn rule(statistic: Statistic, limit: Limit) -> ArrayRule {
    ArrayRule {
        has_table: false,
        statistic,
        limit,
        settings: RuleSettings::default(),
        lease: Duration::from_secs(10),
        step: Step::TICK,
    }
}

fn replay_array(bytes: Vec<u8>) -> Result<Outcome> {
    let mut array = Npy::open(Cursor::new(bytes), &rule(Statistic::Entropy, Limit::Below(0.9)))?;
    replay(&mut array, &options(&Protocol::ALL), |_| {})
}

#[test]
fn an_array_is_counted_from_the_end_of_its_first_window() {
    for report in replay_array(array("<i8", "(6400, 2, 2)", 6_400)).unwrap().reports {
        assert_eq!((report.sites, report.seconds), (2, 40.0));
        assert_eq!(statuses(&report), [State::Safe, State::Firing], "{}", report.protocol);
        assert!(report.changes[0].cut_tick >= Some(5_999) && report.changes[0].at_ms < 603_000);
    }
}

#[test]
fn a_bad_array_is_refused_with_the_reason() {
    let mut negative = array("<i8", "(6400, 2, 2)", 6_400);
    *negative.last_mut().unwrap() = 0xff;
    for (bytes, reason) in [
        (b"time,value".to_vec(), "not a .npy array"),
        (array("<f8", "(6400, 2, 2)", 0), "astype('<i8')"),
        (array("<i8", "(6400, 4)", 0), "must be (ticks, sites, dims)"),
        (array("<i8", "(6400, 4, 1)", 0), "at least 2 categories"),
        (array("<i8", "(6000, 2, 2)", 0), "only fill the window"),
        (array("<i8", "(6400, 2, 2)", 6_200), "stops in row 6200 of 6400"),
        (negative, "[6399, 1, 1] is negative"),
    ] {
        let error = replay_array(bytes).unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
}

#[test]
fn recorded_logs_show_when_a_rule_would_have_fired() {
    let config = "window = '5s'\n[fields]\nms = { type = 'number' }\n[[rule]]\nname = 'slow'\nvalue = 'mean(ms)'\nabove = 100";
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, time: fn(u32) -> String| {
        let line = |second| {
            format!("{{\"time\": {}, \"ms\": {}}}\n", time(second), if second < 20 { 10 } else { 900 })
        };
        std::fs::write(folder.path().join(name), (0..40).map(line).collect::<String>() + "torn\n").unwrap();
        folder.path().join(name)
    };
    let paths = [
        write("nginx", |second| format!("\"{}.000\"", 1_800_000_000 + second)),
        write("envoy", |second| format!("\"2027-01-15T09:00:{second:02}+01:00\"")),
    ];
    let mut logs =
        Logs::open(Arc::new(RuleSet::parse(config).unwrap()), &paths, &Default::default()).unwrap();
    let outcome = replay(&mut logs, &options(&[Protocol::default()]), |_| {}).unwrap();
    assert_eq!(statuses(&outcome.reports[0]), [State::Safe, State::Firing]);
    assert!(text::describe(&outcome).contains("2027-01-15T08:00:2"));
    assert_eq!(logs.warnings().len(), 2);
}

#[test]
fn an_unreadable_log_does_not_pass_for_a_quiet_site() {
    let config = "window = '5s'\n[fields]\nms = { type = 'number' }\n[[rule]]\nname = 'slow'\nvalue = 'mean(ms)'\nabove = 100";
    let folder = tempfile::tempdir().unwrap();
    let open_with = |second: &[u8]| {
        let paths = ["first", "second"].map(|name| folder.path().join(name));
        std::fs::write(&paths[0], "{\"time\": 1800000000}\n{\"time\": 1800000010}\n").unwrap();
        std::fs::write(&paths[1], second).unwrap();
        Logs::open(Arc::new(RuleSet::parse(config).unwrap()), &paths, &Default::default()).map(drop)
    };
    open_with(b"").unwrap();
    assert!(open_with(b"\x1f\x8b\x08").unwrap_err().to_string().contains("cannot read"));
    assert!(open_with(b"an error log").unwrap_err().to_string().contains("second is a record with a time"));
}

#[test]
fn a_right_answer_is_not_accused_where_floating_point_would_cancel() {
    let config = "window = '1s'\n[fields]\nx = { type = 'number' }\n[[rule]]\nname = 'r'\nvalue = 'variance(x / 0.7)'\nabove = 0";
    let log = tempfile::NamedTempFile::new().unwrap();
    let line =
        |tick: u32| format!("{{\"time\": {}.{}, \"x\": 1234567}}\n", 1_700_000_000 + tick / 10, tick % 10);
    std::fs::write(&log, (0..100).map(line).collect::<String>()).unwrap();
    let mut logs =
        Logs::open(Arc::new(RuleSet::parse(config).unwrap()), &[log.path().into()], &Default::default())
            .unwrap();
    let report = &replay(&mut logs, &options(&[Protocol::default()]), |_| {}).unwrap().reports[0];
    assert_eq!((statuses(report), &report.broken_promises[..]), (vec![State::Safe], &[][..]));
}

#[test]
fn a_rule_for_each_site_is_judged_by_that_sites_own_records() {
    let config = "window = '5s'\n[fields]\nms = { type = 'number' }\n\
                  [[rule]]\nname = 'slow'\nvalue = 'mean(ms)'\nabove = 100\nby = ['site.name']";
    let folder = tempfile::tempdir().unwrap();
    let paths = [150, 0].map(|later_ms| {
        let path = folder.path().join(later_ms.to_string());
        let line = |second| {
            format!(
                "{{\"time\": {}, \"ms\": {}}}\n",
                1_800_000_000 + second,
                later_ms * i32::from(second > 15)
            )
        };
        std::fs::write(&path, (0..40).map(line).collect::<String>()).unwrap();
        path
    });
    let mut logs =
        Logs::open(Arc::new(RuleSet::parse(config).unwrap()), &paths, &Default::default()).unwrap();
    let report = &replay(&mut logs, &options(&[Protocol::default()]), |_| {}).unwrap().reports[0];
    assert_eq!((&report.broken_promises[..], report.alert_delays_ms.len()), (&[][..], 1));
}

/// Replays a rule on 90 s of logs, with five lines a second that go to two sites in turn. `fields` makes a line from its time and its number.
fn replay_log(rule: &str, fields: impl Fn(u32, u32) -> String) -> Report {
    outcome_of_log(rule, fields).reports.remove(0)
}

fn outcome_of_log(rule: &str, fields: impl Fn(u32, u32) -> String) -> Outcome {
    let config = format!(
        "window = '10s'\ntime_field = 'time'\nmax_age = '5s'\n[fields]\nstatus = {{ type = 'number' }}\n\
         host = {{ type = 'string' }}\n[[rule]]\nname = 'r'\nabove = 0.5\n{rule}"
    );
    let folder = tempfile::tempdir().unwrap();
    let line = |nth: u32| format!("{{{}}}\n", fields(1_800_000_000 + nth / 5, nth));
    let paths = [0, 1].map(|site: u32| {
        let path = folder.path().join(site.to_string());
        std::fs::write(&path, (site..450).step_by(2).map(line).collect::<String>()).unwrap();
        path
    });
    let rules = Arc::new(RuleSet::parse(&config).unwrap());
    let mut logs = Logs::open(rules, &paths, &Default::default()).unwrap();
    replay(&mut logs, &options(&[Protocol::default()]), |_| {}).unwrap()
}

/// A log with no keys, and one whose field goes.
fn blind_replays() -> [Report; 2] {
    [
        replay_log("value = 'mean(status >= 500)'\nby = ['host']", |time, _| {
            format!("\"time\": {time}, \"status\": 502")
        }),
        replay_log("value = 'sum(status >= 500)'", |time, nth| {
            format!("\"time\": {time}, \"{}\": 200", if nth < 150 { "status" } else { "code" })
        }),
    ]
}

#[test]
fn errors_that_are_logged_far_out_of_order_still_fire() {
    let report = replay_log("value = 'mean(status >= 500)'", |time, nth| {
        let (time, status) = if nth > 150 && nth % 5 > 0 { (time - 20, 502) } else { (time, 200) };
        format!("\"time\": {time}, \"status\": {status}")
    });
    assert!(statuses(&report).contains(&State::Firing), "{:?}", report.changes);
    assert!(report.broken_promises.is_empty(), "{:?}", report.broken_promises);
}

#[test]
fn a_rule_that_cannot_count_the_lines_of_a_log_is_not_safe() {
    for report in blind_replays() {
        assert_eq!(statuses(&report).last(), Some(&State::Uncertain), "{:?}", report.changes);
    }
}

#[test]
fn a_doubt_that_the_records_give_cause_for_is_no_broken_promise() {
    let no_value = replay_log("value = 'ratio(status >= 500, status < 500)'\nby = ['host']", |time, _| {
        format!("\"time\": {time}, \"host\": \"shop\", \"status\": 502")
    });
    let no_room = replay_log("value = 'mean(status >= 500)'\nby = ['host']\nmax_groups = 2", |time, nth| {
        // The first site has only host 0. That comes to the second once its table is full.
        let host = match (nth % 2, nth) {
            (0, _) => 0,
            (_, ..100) => 1,
            (_, ..250) => 1 + nth / 2 % 2,
            _ => nth / 2 % 3,
        };
        format!("\"time\": {time}, \"host\": \"{host}\", \"status\": 502")
    });
    for report in [no_value, no_room].into_iter().chain(blind_replays()) {
        assert!(statuses(&report).contains(&State::Uncertain));
        assert_eq!(report.broken_promises, [""; 0], "{:?}", report.changes);
    }
}

#[test]
fn a_doubt_that_blames_healthy_records_is_a_broken_promise() {
    use safezone_coordinator::json::ReasonCode::{LateRecords, NoKeys, OutOfDomain, TooManyGroups};
    let config = "window = '5s'\n[fields]\nhost = { type = 'string' }\n\
                  [[rule]]\nname = 'r'\nvalue = 'count()'\nabove = 100\nby = ['host']";
    let log = tempfile::NamedTempFile::new().unwrap();
    let line = |second| format!("{{\"time\": {}, \"host\": \"shop\"}}\n", 1_800_000_000 + second);
    std::fs::write(&log, (0..60).map(line).collect::<String>()).unwrap();
    let rules = Arc::new(RuleSet::parse(config).unwrap());
    let mut logs = Logs::open(rules, &[log.path().into()], &Default::default()).unwrap();
    let mut outcome = replay(&mut logs, &options(&[Protocol::default()]), |_| {}).unwrap();
    let safe = outcome.reports[0].changes[0].clone();
    assert_eq!(outcome.broken_promises(std::slice::from_ref(&safe)), [""; 0]);
    for reason in [OutOfDomain, TooManyGroups, NoKeys, LateRecords] {
        let doubt = Change { status: State::Uncertain, reason_code: Some(reason), ..safe.clone() };
        assert_ne!(outcome.broken_promises(&[doubt]), [""; 0], "{reason:?}");
    }
}

/// Which of some false doubts about a whole rule the checker lets pass. Each of two sites has a line a second for a minute,
/// with the given field. Also gives what the product said last.
fn excused_doubts(rule: &str, fields: [&str; 2]) -> (State, Vec<ReasonCode>) {
    use ReasonCode::{LateRecords, MissingSites, NoKeys, OutOfDomain, TooManyGroups};
    let config = format!(
        "window = '5s'\n[fields]\nhost = {{ type = 'string', required = false }}\n\
         [[rule]]\nname = 'r'\nvalue = 'count()'\nabove = 100\n{rule}"
    );
    let folder = tempfile::tempdir().unwrap();
    let paths = [0, 1].map(|site| {
        let (path, field) = (folder.path().join(site.to_string()), fields[site]);
        let line = |second| format!("{{\"time\": {}, \"{field}\": \"shop\"}}\n", 1_800_000_000 + second);
        std::fs::write(&path, (0..60).map(line).collect::<String>()).unwrap();
        path
    });
    let rules = Arc::new(RuleSet::parse(&config).unwrap());
    let mut logs = Logs::open(rules, &paths, &Default::default()).unwrap();
    let mut outcome = replay(&mut logs, &options(&[Protocol::default()]), |_| {}).unwrap();
    assert_eq!(outcome.reports[0].broken_promises, [""; 0]);
    let own: Vec<_> = outcome.reports[0].changes.iter().filter(|it| it.group.is_empty()).cloned().collect();
    let (last, earlier) = own.split_last().unwrap();
    let mut excused = vec![OutOfDomain, TooManyGroups, NoKeys, LateRecords, MissingSites];
    excused.retain(|reason| {
        [None, Some(false)].into_iter().any(|across| {
            let doubt =
                Change { status: State::Uncertain, reason_code: Some(*reason), across, ..last.clone() };
            outcome.broken_promises(&[earlier, &[doubt]].concat()).is_empty()
        })
    });
    (last.status, excused)
}

#[test]
fn a_site_without_keys_excuses_no_doubt_while_another_has_some() {
    for fields in [["host", "host"], ["host", "other"]] {
        assert_eq!(excused_doubts("by = ['host']", fields), (State::Safe, vec![]), "{fields:?}");
    }
}

#[test]
fn records_without_keys_excuse_no_other_reason() {
    assert_eq!(excused_doubts("by = ['host']", ["other"; 2]), (State::Uncertain, vec![ReasonCode::NoKeys]));
}

#[test]
fn records_without_keys_excuse_doubt_only_where_their_site_counts() {
    let selecting = excused_doubts("by = ['host']\nsites = \"name == 'site-0'\"", ["host", "other"]);
    assert_eq!(selecting, (State::Safe, vec![]));
    assert_eq!(excused_doubts("by = ['site.name', 'host']", ["host", "other"]).0, State::Uncertain);
}

#[test]
fn a_doubt_that_passes_from_one_sites_blind_spell_to_anothers_is_no_broken_promise() {
    let report = replay_log("value = 'mean(status >= 500)'\nby = ['site.name', 'host']", |time, nth| {
        let (site, second) = (nth % 2, nth / 5);
        let is_keyless = if site == 0 { (5..50).contains(&second) } else { (35..70).contains(&second) };
        let time = time - 20 * u32::from(site == 0 && second >= 65 && nth % 10 > 0);
        format!(
            "\"time\": {time}, \"status\": 200, \"{}\": \"shop\"",
            if is_keyless { "other" } else { "host" }
        )
    });
    assert!(statuses(&report).contains(&State::Uncertain));
    assert_eq!(report.broken_promises, [""; 0], "{:?}", report.changes);
}

#[test]
fn a_doubt_with_the_right_reason_in_one_region_excuses_none_in_another() {
    // Each site is a region, and the lines of both lose their field.
    let mut outcome = outcome_of_log("value = 'sum(status >= 500)'\nby = ['site.name']", |time, nth| {
        format!("\"time\": {time}, \"{}\": 200", if nth < 150 { "status" } else { "code" })
    });
    let changes = outcome.reports[0].changes.clone();
    assert_eq!(outcome.broken_promises(&changes), [""; 0]);
    // With no region, it is the rule's own status that is falsified.
    for region in [Some("site-0"), Some("site-1"), None] {
        for reason in [ReasonCode::LateRecords, ReasonCode::OutOfDomain, ReasonCode::TooManyGroups] {
            let mut forged = changes.clone();
            let own = forged.iter_mut().filter(|it| it.group.values().map(String::as_str).eq(region));
            for doubt in own.filter(|it| it.status == State::Uncertain) {
                doubt.reason_code = Some(reason);
            }
            assert_ne!(outcome.broken_promises(&forged), [""; 0], "{region:?}, {reason:?}: {forged:?}");
        }
    }
}

#[test]
fn no_rival_forgets_in_a_lull_that_a_rule_fires() {
    let config = "window = '5s'\n[fields]\nx = { type = 'number' }\n\
                  [[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 0.5\nfor = '20s'";
    let file = tempfile::NamedTempFile::new().unwrap();
    let line = |second: u32| format!("{{\"time\": {second}, \"x\": {}}}\n", u8::from(second > 20));
    std::fs::write(&file, (0..32).chain(50..100).chain(130..200).map(line).collect::<String>()).unwrap();
    let rules = Arc::new(RuleSet::parse(config).unwrap());
    let mut logs = Logs::open(rules, &[file.path().into()], &Default::default()).unwrap();
    for report in replay(&mut logs, &options(&Protocol::ALL), |_| {}).unwrap().reports {
        assert_eq!(report.broken_promises, [""; 0], "{:?}", report.changes);
    }
}

#[test]
fn a_tape_plays_only_while_the_leader_gives_the_taped_orders() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let bytes = Cursor::new(array("<i8", "(6400, 2, 2)", 6_400));
    let mut trace = Npy::open(bytes, &rule(Statistic::Entropy, Limit::Below(0.9))).unwrap();
    replay(&mut trace, &Options { tape: Some(file.path().into()), ..Options::default() }, |_| {}).unwrap();
    let periods = |tape: &[u8]| {
        let mut periods = 0;
        let count = |_| {
            periods += 1;
            Ok(())
        };
        tape::play(tape, safezone_coordinator::WORKERS, 9_000, count).map(|()| periods)
    };
    let mut tape = std::fs::read(file.path()).unwrap();
    assert_eq!(periods(&tape).unwrap(), 4);
    let limit = tape.windows(3).position(|text| text == b"0.9").unwrap();
    tape[limit + 2] = b'5';
    assert!(periods(&tape).unwrap_err().to_string().contains("other orders"));
}

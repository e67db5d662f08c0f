//! The leader must trust no floor but those that the sites keep, whichever messages are lost, repeated or forged.
//!
//! Beats end at 0.1 s and every 1.5 s after that. A settled fleet sends heartbeats at 10.6 s and every 9 s after that.

use insta::assert_snapshot;
use safezone_protocol::advice::{Advice, Why};
use safezone_protocol::message::{Aim, Goal, Report, Share};
use safezone_protocol::{SiteId, Status, Tick};
use safezone_zones::Side;

use crate::stage::{SKEWED, Stage, config};
use crate::tell::assert_first;

#[test]
fn only_the_site_with_the_widest_floor_is_polled() {
    let mut stage = Stage::settled(1);
    stage.windows = [[70_000, 30_000]; 3];
    stage.run(30_000);
    stage.growth = [[100, -100], [-100, 100], [0, 0]];
    assert_snapshot!(stage.run(10_000));
}

#[test]
fn a_lost_report_of_a_broken_floor_is_repeated() {
    for losses in [1, 2] {
        let mut stage = Stage::settled(1);
        stage.run_to(11.0);
        (stage.windows[1], stage.lost_reports[1]) = (SKEWED, losses);
        assert_first(&stage.run_to(14.0), "FIRING", 11.0..=14.0);
    }
}

#[test]
fn a_later_report_does_not_pass_for_the_one_that_was_lost() {
    let second_rule = "[[rule]]\nname = 'second'\nvalue = 'entropy(origin)'\nbelow = 0.1";
    let mut stage = Stage::with_config(1, &config("10s", second_rule));
    stage.run_to(12.0);
    (stage.windows[1], stage.lost_reports[1]) = (SKEWED, 1);
    stage.run_to(12.1);
    // The second rule's floor breaks before the first report is repeated. The rule itself stays safe.
    stage.second_windows[1] = [400_000, 0];
    let transcript = stage.run_to(15.0);
    assert!(transcript.contains("12.20  site-1 → c0  sums at 12.2"), "{transcript}");
    // From the next beat on, a poll for the second rule could bring the first one's sums along by luck.
    assert_first(&transcript, "FIRING", 12.0..=13.5);
}

/// Nobody waits for the answer to such a probe, and nobody confirms it, so its loss would go unnoticed.
#[test]
fn a_stray_probe_does_not_make_a_site_change_its_floors() {
    let mut stage = Stage::settled(1);
    stage.lost_reports[0] = 1;
    stage.run_to(12.0);
    stage.growth[0] = [300, -300];
    let mut floors = "sums at 0.1".to_owned();
    for _ in 0..8 {
        let said = stage.run(1_500);
        let stated = said.lines().rfind(|line| line.contains("site-0 → c0  sums"));
        floors = stated
            .map_or(floors, |line| line.split_once("c0  ").unwrap().1.split(" with").next().unwrap().into());
        stage.repeat_last_probe();
        let answer = stage.run(10);
        assert!(answer.contains(&format!("site-0 → c0  {floors} with")), "not {floors}: {answer}");
    }
}

#[test]
fn sums_that_a_site_does_not_have_prove_nothing() {
    let mut stage = Stage::new(1).without_policy();
    stage.run_to(1.0);
    stage.advise(Advice::Resync {
        tick: Stage::tick_ending(1.6),
        sums: vec![150_000, 150_000, 0],
        aims: vec![Aim { goal: Goal { recovery: false, side: Side::Safe }, slack: 0.0 }],
        shares: (0..3).map(|site| (SiteId(site), Share(1 << 29))).collect(),
        why: Why::Start,
    });
    let calm = stage.run_to(10.6);
    assert!(!calm.contains("send sums at 9.1"), "the floors do not prove the beats: {calm}");

    // Site 1 crosses in a stall, and skips the beat that it is then polled for.
    (stage.windows[1], stage.stalled) = (SKEWED, Some(1));
    stage.run_to(11.9);
    stage.advise(Advice::Poll { tick: Stage::tick_ending(12.1), sites: vec![SiteId(1)], aim: None });
    stage.run_to(12.1);
    stage.stalled = None;
    assert_first(&stage.run_to(15.0), "FIRING", 12.1..=13.6);
}

#[test]
fn no_sums_or_floors_that_a_site_can_send_stop_the_leader() {
    fn floors(report: &mut Report, level: f32, slope: f32) {
        for promise in report.samples.iter_mut().flat_map(|sample| &mut sample.promise) {
            promise.trend = slope;
            promise.floors.iter_mut().for_each(|floor| (floor.level, floor.slope) = (level, slope));
        }
    }
    let forgeries: [fn(&mut Report); 8] = [
        |report| report.samples.iter_mut().for_each(|sample| sample.sums.fill(i128::MAX)),
        |report| report.samples.iter_mut().for_each(|sample| sample.sums.fill(i128::MIN)),
        |report| report.samples.iter_mut().for_each(|sample| sample.sums.fill(-100_000)),
        |report| report.samples.iter_mut().for_each(|sample| sample.sums.clear()),
        |report| report.samples.iter_mut().for_each(|sample| sample.tick = Tick(u64::MAX)),
        |report| report.samples.iter_mut().for_each(|sample| sample.tick = Tick(0)),
        |report| floors(report, f32::NAN, f32::NAN),
        |report| floors(report, f32::NEG_INFINITY, f32::INFINITY),
    ];
    for forgery in forgeries {
        let mut stage = Stage::settled(1);
        (stage.forgery, stage.growth) = (Some(forgery), [[200, -200]; 3]);
        stage.run(20_000);
        (stage.forgery, stage.growth) = (None, [[0; 2]; 3]);
        stage.redial(2);
        stage.run(15_000);
        assert!(stage.is_serving() && matches!(stage.last_change.unwrap().status, Status::Firing(_)));
    }
}

/// The leader replaces a reference that is a thousand times the fleet's sums. Under the old one, the crossing that
/// follows would be too small a drift for any site to report.
#[test]
fn floors_under_an_old_reference_do_not_hide_a_crossing() {
    let mut stage = Stage::new(1).without_policy();
    for (seconds, requests) in [(1.0, 150_000_000), (4.0, 150_000)] {
        stage.run_to(seconds);
        stage.advise(Advice::Resync {
            tick: Stage::tick_ending(seconds + 0.6),
            sums: vec![requests, requests, 0],
            aims: vec![Aim { goal: Goal { recovery: false, side: Side::Safe }, slack: 0.0 }],
            shares: (0..3).map(|site| (SiteId(site), Share(1 << 29))).collect(),
            why: Why::Start,
        });
    }
    let calm = stage.run_to(8.0);
    assert!(!calm.contains("send sums at 7.6"), "the floors do not prove the beats: {calm}");
    // The next heartbeat, which would bring the sums along, is at 13.6 s.
    stage.windows[1] = SKEWED;
    assert_first(&stage.run_to(11.0), "FIRING", 8.0..=11.0);
}

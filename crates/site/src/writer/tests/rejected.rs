//! A site that is sent records which it cannot read.

use safezone_protocol::SealedTick;

use super::{MEAN_OF_X, MINUTE_MS, Site};
use crate::lock;

/// Runs for some seconds, in each of which so many records are accepted and rejected.
fn run(site: &mut Site, seconds: u64, accepted: u64, rejected: u64) -> SealedTick {
    let second = |_| {
        site.pass(900);
        let (mut sealed, shared) = (site.try_seal().unwrap(), &site.writer.shared);
        shared.metrics.records_accepted.inc_by(accepted);
        shared.metrics.records_rejected.inc_by(rejected);
        lock(&shared.intake).mark(lock(&site.now).steady_ms, &shared.metrics, &mut sealed);
        sealed
    };
    (0..seconds).map(second).reduce(|_, later| later).unwrap()
}

fn is_blind(sealed: &SealedTick) -> bool {
    sealed.gaps.iter().any(|(_, gaps)| gaps.is_growing())
}

#[test]
fn a_site_that_rejects_most_records_is_blind_through_silence_and_a_restart_until_it_takes_them() {
    let mut site = Site::new(MEAN_OF_X);
    run(&mut site, 10, 100, 0);
    assert!(is_blind(&run(&mut site, 15, 10, 90)));
    site.restart();
    assert!(is_blind(&run(&mut site, 30, 0, 0)));
    assert!(!is_blind(&run(&mut site, 1, 100, 0)));
}

#[test]
fn rejected_records_are_a_gap_from_the_first_of_them_and_stay_one() {
    let mut site = Site::new(MEAN_OF_X);
    let last_good = run(&mut site, 10, 1, 0).tick;
    for (seconds, accepted, rejected) in [(1, 0, 1), (2, 0, 1), (20, 1, 0)] {
        let sealed = run(&mut site, seconds, accepted, rejected);
        let gap = sealed.gaps[0].1.iter().next().unwrap();
        assert!(!gap.is_growing && gap.from.since(last_good) < 20, "{gap:?}");
    }
}

#[test]
fn stray_lines_between_the_batches_of_a_good_shipper_are_no_gap() {
    let mut site = Site::new(MEAN_OF_X);
    for (seconds, accepted, rejected) in [(1, 200, 0), (3, 0, 1), (1, 200, 0)] {
        let sealed = run(&mut site, seconds, accepted, rejected);
        assert!(sealed.gaps.iter().all(|(_, gaps)| gaps.is_empty()), "{:?}", sealed.gaps);
    }
}

/// A gap would put off the page of a total that falls.
#[test]
fn stray_lines_are_no_gap_in_the_first_seconds_of_an_outage() {
    let mut site = Site::new(MEAN_OF_X);
    run(&mut site, 20, 1_000, 2);
    let sealed = run(&mut site, 8, 0, 2);
    assert!(sealed.gaps.iter().all(|(_, gaps)| gaps.is_empty()), "{:?}", sealed.gaps);
}

#[test]
#[should_panic(expected = "a gap puts off the page")]
fn stray_lines_are_no_gap_later_in_an_outage() {
    let mut site = Site::new(MEAN_OF_X);
    run(&mut site, 20, 1_000, 2);
    let sealed = run(&mut site, 24, 0, 2);
    assert!(sealed.gaps.iter().all(|(_, gaps)| gaps.is_empty()), "a gap puts off the page");
}

#[test]
#[should_panic(expected = "the strays are a gap")]
fn stray_lines_beside_a_shipper_that_sends_every_15_s_blind_no_site() {
    let mut site = Site::new(MEAN_OF_X);
    for _ in 0..6 {
        run(&mut site, 1, 2_000, 2);
        let sealed = run(&mut site, 14, 0, 2);
        assert!(sealed.gaps.iter().all(|(_, gaps)| gaps.is_empty()), "the strays are a gap");
    }
}

#[test]
fn a_large_batch_after_a_pause_does_not_hide_that_the_input_after_it_is_rejected() {
    let mut site = Site::new(MEAN_OF_X);
    for (seconds, accepted) in [(20, 100), (25, 0), (1, 30_000)] {
        run(&mut site, seconds, accepted, 0);
    }
    assert!(is_blind(&run(&mut site, 13, 0, 100)));
}

#[test]
fn one_bad_batch_or_a_minority_of_bad_records_blinds_no_site() {
    let mut site = Site::new(MEAN_OF_X);
    for (seconds, accepted, rejected) in [(1, 0, 500), (3, 0, 0), (12, 100, 0), (20, 60, 40)] {
        assert!(!is_blind(&run(&mut site, seconds, accepted, rejected)));
    }
}

#[test]
fn rejected_records_stay_recent_for_five_minutes_however_often_the_site_restarts() {
    let mut site = Site::new(MEAN_OF_X);
    run(&mut site, 1, 100, 7);
    for rejected in [7, 7, 0] {
        run(&mut site, 1, 0, 0);
        site.pass(2 * MINUTE_MS);
        site.restart();
        assert_eq!(run(&mut site, 1, 0, 0).input.recent.rejected, rejected);
    }
}

#[test]
#[should_panic(expected = "the site is blind")]
fn a_log_in_which_most_lines_have_never_been_records_blinds_no_site() {
    assert!(!is_blind(&run(&mut Site::new(MEAN_OF_X), 60, 30, 70)), "the site is blind");
}

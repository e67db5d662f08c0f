use std::path::PathBuf;

use safezone_protocol::clock::{Purpose, Reading, SiteClock};
use safezone_protocol::message::ToSite;
use safezone_protocol::{Caveat, CoordinatorId, Tick};

use super::{MEAN_OF_X, MINUTE_MS, Site};
use crate::inbox::Requests;
use crate::lock;
use crate::log::Segment;

const YEAR_MS: i64 = 365 * 86_400_000;

/// A site with one record, and the last tick that it has sealed.
fn site() -> (Site, Tick) {
    let mut site = Site::new(MEAN_OF_X);
    site.take_x(7);
    site.pass(3000);
    let sealed = site.try_seal().unwrap().tick;
    (site, sealed)
}

fn step(site: &Site, by_ms: i64) {
    let mut now = lock(&site.now);
    now.wall_ms = now.wall_ms.saturating_add_signed(by_ms);
}

fn reboot(site: &mut Site) {
    site.writer.state.save(|state| state.boot = Some("another".into())).unwrap();
    lock(&site.now).steady_ms = 5000;
    site.restart();
}

/// Makes the site's time a guess, as after a start with nobody to ask.
fn doubt(site: &Site) {
    let mut core = lock(&site.writer.shared.core);
    core.clock = SiteClock::guess(core.clock.clock());
}

/// A coordinator says that the fleet's time is `by_ms` ahead of the site's.
pub(super) fn correct(site: &mut Site, by_ms: i64) {
    let lost_through = tell(site, by_ms);
    site.writer.keep_state(&Requests { lost_through, ..Requests::default() });
    site.pass(0);
}

/// The same, before the writer has heard of it. Gives any loss.
fn tell(site: &Site, by_ms: i64) -> Option<Tick> {
    let now = lock(&site.writer.shared.core).now();
    let (steady_ms, offset_ms, purpose) = (now.steady_ms, now.offset_ms() + by_ms, Purpose::Answer);
    let reading =
        Reading { steady_ms, offset_ms, wall_lead_ms: 0, echo_ms: Some(steady_ms), is_set: true, purpose };
    lock(&site.writer.shared.core).correct_clock(CoordinatorId(0), &ToSite::Clock(reading)).1
}

#[test]
fn no_sealed_tick_takes_a_batch_after_a_restart_or_a_reboot_with_the_clock_set_back() {
    for back_ms in [0, 150, 2000, 30_000, YEAR_MS] {
        for again in [Site::restart, reboot] {
            let (mut site, sealed) = site();
            step(&site, -back_ms);
            again(&mut site);
            assert!(site.take_x(1).tick > sealed, "set back by {back_ms} ms");
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_restart_on_a_good_clock_stamps_the_present() {
    let (mut site, sealed) = site();
    site.restart();
    assert_eq!(site.take_x(1).tick, sealed + 1);
}

#[test]
fn after_a_quick_reboot_nothing_is_sealed_until_stamps_are_in_the_present_again() {
    let (mut site, _) = site();
    reboot(&mut site);
    site.take_x(1);
    assert!(site.try_seal().is_none());
    site.pass(10_000);
    assert_eq!(site.window(), (vec![2, 8], None));
}

#[cfg(target_os = "linux")]
#[test]
fn a_step_of_the_wall_clock_changes_nothing_even_across_a_restart() {
    for by_ms in [YEAR_MS, -YEAR_MS] {
        let (mut site, sealed) = site();
        step(&site, by_ms);
        assert_eq!(site.try_seal().unwrap().tick, sealed + 1);
        site.pass(2 * MINUTE_MS);
        site.restart();
        step(&site, -by_ms);
        site.pass(2 * MINUTE_MS);
        assert_eq!(site.window(), (vec![1, 7], None));
    }
}

#[test]
fn a_wrong_guess_that_no_batch_was_stamped_on_loses_nothing() {
    let (mut site, _) = site();
    let log = site.writer.state.get().log;
    step(&site, YEAR_MS);
    reboot(&mut site);
    doubt(&site);
    site.pass(20_000);
    assert_eq!(site.window(), (vec![0, 0], None));
    correct(&mut site, -YEAR_MS);
    assert_eq!((site.window(), site.writer.state.get().log), ((vec![1, 7], None), log));
}

#[test]
fn input_that_was_stamped_on_a_guess_that_was_far_off_counts_as_lost() {
    for by_ms in [YEAR_MS, -YEAR_MS] {
        let (mut site, _) = site();
        let first_log = site.writer.state.get().log;
        doubt(&site);
        correct(&mut site, by_ms);
        assert_eq!(site.writer.state.get().log == first_log, by_ms > 0, "future ticks need a new log");
        assert_eq!(site.take_x(2).tick, lock(&site.writer.shared.core).now().tick());
        assert_eq!(site.window(), (vec![1, 2], Some(Caveat::LostInput)));
        site.restart();
        assert_eq!(site.window(), (vec![1, 2], Some(Caveat::LostInput)));
        site.pass(5 * MINUTE_MS);
        assert_eq!(site.window(), (vec![0, 0], None));
    }
}

#[test]
fn a_log_in_the_future_is_set_aside_and_only_the_last_such_log_is_kept() {
    let contents = |dir: PathBuf| -> Vec<Vec<u8>> {
        Segment::list(&dir).unwrap().iter().map(|segment| std::fs::read(&segment.path).unwrap()).collect()
    };
    let (mut site, _) = site();
    for x in [1, 2] {
        site.take_x(x);
        let old = contents(site.dir.path().join("log"));
        assert!(!old.is_empty());
        doubt(&site);
        correct(&mut site, -YEAR_MS);
        assert!(site.segments().is_empty());
        site.restart();
        assert_eq!(contents(site.dir.path().join("log.set-aside")), old);
    }
}

#[test]
fn input_that_was_stamped_after_the_machines_clocks_had_stood_still_counts_as_lost() {
    for (stood_ms, caveat) in [(5000, None), (40_000, Some(Caveat::LostInput))] {
        let (mut site, _) = site();
        correct(&mut site, stood_ms);
        assert_eq!(site.window().1, caveat);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_restart_does_not_hide_that_input_was_stamped_on_a_guess_that_was_behind() {
    for (reboots, has_stamped) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut site, _) = site();
        site.restart();
        doubt(&site);
        site.pass(10_000);
        if has_stamped {
            site.take_x(1);
        }
        if reboots {
            step(&site, 3_600_000);
            reboot(&mut site);
        } else {
            site.restart_on_a_guess();
            correct(&mut site, 3_600_000);
        }
        assert_eq!(site.window().1, has_stamped.then_some(Caveat::LostInput), "it reboots: {reboots}");
    }
}

#[test]
fn input_that_piles_up_in_one_tick_after_a_guess_that_was_ahead_is_not_taken_for_true() {
    let (mut site, _) = site();
    doubt(&site);
    correct(&mut site, -60_000);
    site.take_x(1);
    site.pass(61_000);
    assert_eq!(site.window().1, Some(Caveat::LostInput));
}

#[test]
fn no_more_than_a_window_of_input_piles_up_after_a_guess_that_was_ahead() {
    let (mut site, _) = site();
    doubt(&site);
    correct(&mut site, -9 * MINUTE_MS.cast_signed());
    for (minutes, is_turned_away) in [(0, true), (3, true), (2, false)] {
        site.pass(minutes * MINUTE_MS);
        assert_eq!(site.writer.shared.is_too_far_ahead(), is_turned_away);
    }
}

/// A site with one record that is a minute old, which has rebooted on a clock that is so far off, with nobody to ask.
fn guessing_site(error_ms: i64) -> Site {
    let (mut site, _) = site();
    reboot_alone(&mut site, 57_000 + error_ms);
    site
}

fn reboot_alone(site: &mut Site, step_ms: i64) {
    site.writer.state.save(|state| state.boot = Some("another".into())).unwrap();
    step(site, step_ms);
    restart_alone(site);
}

fn restart_alone(site: &mut Site) {
    *site = Site::open_by(MEAN_OF_X, site.dir.clone(), site.now.clone(), SiteClock::guess);
}

#[test]
fn batches_keep_their_distance_after_a_guess_that_was_ahead() {
    let mut site = guessing_site(60_000);
    site.take_x(1);
    correct(&mut site, -60_000);
    let first = site.take_x(1).tick;
    site.pass(30_000);
    assert_eq!(site.take_x(1).tick, first + 300, "they share a tick");
}

#[cfg(target_os = "linux")]
#[test]
fn the_batches_of_a_wrong_guess_count_in_their_true_ticks_through_restarts_and_crashes() {
    for error_ms in [YEAR_MS, 60_000, 2_000, -30_000] {
        for (restarts, crashes) in [(false, false), (true, false), (false, true)] {
            let mut site = guessing_site(error_ms);
            let log = site.writer.state.get().log;
            for x in [10, 100] {
                site.take_x(x);
                site.pass(MINUTE_MS);
            }
            if restarts {
                restart_alone(&mut site);
            }
            if crashes {
                tell(&site, -error_ms);
                site.writer.restamp_without_finishing();
                site.restart();
            } else {
                correct(&mut site, -error_ms);
            }
            for (ms, sums) in [
                (119_000, [3, 117]),
                (1000, [2, 110]),
                (58_000, [2, 110]),
                (2000, [1, 100]),
                (MINUTE_MS, [0, 0]),
            ] {
                site.pass(ms);
                assert_eq!(site.window(), (sums.into(), None), "{error_ms}, {restarts}, {crashes}");
            }
            assert_eq!(site.writer.state.get().log, log);
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_guess_that_was_ahead_is_still_a_guess_after_a_restart_or_a_reboot() {
    for again in [restart_alone, |site: &mut Site| reboot_alone(site, 0)] {
        let mut site = guessing_site(YEAR_MS);
        site.idle(1);
        assert!(!crate::clock::guess(site.writer.state.get(), *lock(&site.now)).1, "it is sure of its guess");
        again(&mut site);
        correct(&mut site, -YEAR_MS);
        assert_eq!(site.window(), (vec![1, 7], None));
    }
}

#[test]
fn a_guess_that_outlasts_the_retention_lets_old_batches_go_and_is_a_loss_if_it_was_behind() {
    let mut site = guessing_site(-30_000);
    for _ in 0..20 {
        site.take_x(1);
        site.pass(MINUTE_MS);
    }
    assert!(site.segments().len() < 10);
    correct(&mut site, 30_000);
    assert_eq!(site.window().1, Some(Caveat::LostInput));
}

#[test]
fn a_start_on_a_slow_guess_is_dated_by_the_true_time() {
    let mut site = guessing_site(-30_000);
    correct(&mut site, 30_000);
    let core = lock(&site.writer.shared.core);
    assert_eq!(core.boot.as_ref().unwrap().tick, core.now().tick());
}

#[test]
fn a_guess_that_a_coordinator_has_only_borrowed_can_still_be_undone() {
    let mut site = guessing_site(20_000);
    let now = lock(&site.writer.shared.core).now();
    let (steady_ms, offset_ms, purpose) = (now.steady_ms, now.offset_ms(), Purpose::Answer);
    let reading =
        Reading { steady_ms, offset_ms, wall_lead_ms: 0, echo_ms: Some(steady_ms), is_set: false, purpose };
    lock(&site.writer.shared.core).correct_clock(CoordinatorId(0), &ToSite::Clock(reading));
    site.take_x(1);
    correct(&mut site, -20_000);
    assert_eq!(site.window(), (vec![2, 8], None));
}

#[test]
fn batches_keep_their_distance_after_a_guess_that_can_no_longer_be_undone() {
    let (mut site, _) = site();
    doubt(&site);
    correct(&mut site, -60_000);
    let date = |site: &mut Site| Some(site.take_x(1)).map(|it| it.tick - u64::from(it.age_ticks)).unwrap();
    let first = date(&mut site);
    site.pass(30_000);
    assert_eq!(date(&mut site), first + 300, "they share a date");
}

#[test]
fn steady_input_is_no_surge_after_a_guess_that_was_ahead_and_can_no_longer_be_undone() {
    for guessed_s in [1, 20, 200] {
        let (mut site, _) = site();
        site.restart_with(&MEAN_OF_X.replace("mean(x)", "count()[10s] + 0 * count()"));
        let mut counts = Vec::new();
        for second in 0..guessed_s + 100 {
            if second == guessed_s {
                doubt(&site);
                correct(&mut site, -60_000);
            }
            if !site.writer.shared.is_too_far_ahead() {
                site.take_x(1);
            }
            site.pass(900);
            counts.extend(site.try_seal().map(|sealed| *sealed.sums.iter().min().unwrap()));
        }
        assert!(
            counts.iter().all(|count| *count <= 12) && counts.last() == Some(&10),
            "{guessed_s}: {counts:?}"
        );
    }
}

use std::path::PathBuf;

use safezone_protocol::{Caveat, Tick};

use super::{MEAN_OF_X, MINUTE_MS, Site};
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
    now.unix_ms = now.unix_ms.saturating_add_signed(by_ms);
}

fn reboot(site: &mut Site) {
    site.writer.state.save(|state| state.boot = Some("another".into())).unwrap();
    lock(&site.now).steady_ms = 5000;
    site.restart();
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

#[test]
fn a_large_step_that_is_taken_back_within_a_minute_changes_nothing() {
    for by_ms in [YEAR_MS, -YEAR_MS] {
        let (mut site, sealed) = site();
        step(&site, by_ms);
        assert_eq!(site.try_seal().unwrap().tick, sealed + 1);
        site.pass(50_000);
        step(&site, -by_ms);
        site.pass(MINUTE_MS);
        assert_eq!(site.window(), (vec![1, 7], None));
    }
}

#[test]
fn a_lasting_step_forward_is_a_loss_and_a_later_step_back_begins_a_new_log() {
    let (mut site, _) = site();
    let first_log = site.writer.state.get().log;
    let follow = |site: &mut Site, by_ms| {
        step(site, by_ms);
        site.pass(0);
        site.pass(MINUTE_MS);
        assert_eq!(site.take_x(2).tick, lock(&site.now).tick());
        assert_eq!(site.window(), (vec![1, 2], Some(Caveat::LostInput)));
        site.writer.state.get().log
    };
    assert_eq!(follow(&mut site, YEAR_MS), first_log);
    assert_ne!(follow(&mut site, -YEAR_MS), first_log);
    site.restart();
    assert_eq!(site.window(), (vec![1, 2], Some(Caveat::LostInput)));
    site.pass(5 * MINUTE_MS);
    assert_eq!(site.window(), (vec![0, 0], None));
}

#[test]
fn a_lasting_step_back_sets_the_old_log_aside_and_only_the_last_such_log_is_kept() {
    let contents = |dir: PathBuf| -> Vec<Vec<u8>> {
        Segment::list(&dir).unwrap().iter().map(|segment| std::fs::read(&segment.path).unwrap()).collect()
    };
    let (mut site, _) = site();
    for x in [1, 2] {
        site.take_x(x);
        let old = contents(site.dir.path().join("log"));
        assert!(!old.is_empty());
        step(&site, -YEAR_MS);
        site.pass(0);
        site.pass(MINUTE_MS);
        assert!(site.segments().is_empty());
        site.restart();
        assert_eq!(contents(site.dir.path().join("log.set-aside")), old);
    }
}

//! A full disk on which even the state cannot be saved, as where files are copied on write.

use safezone_protocol::{Caveat, Epoch};

use super::{MEAN_OF_X, MINUTE_MS, Site};
use crate::inbox::Requests;
use crate::lock;
use crate::state::FULL_WHILE;

/// Seven segments a minute apart. The disk is full until the first, which has left the window, is removed.
fn full_site() -> Site {
    let mut site = Site::new(MEAN_OF_X);
    for _ in 0..7 {
        site.take_x(1);
        site.pass(MINUTE_MS);
    }
    site.pass(MINUTE_MS / 2);
    FULL_WHILE.set(site.segments().first().cloned());
    site
}

#[test]
fn old_segments_make_room_for_the_state_and_seals_go_on() {
    let mut site = full_site();
    let log = site.writer.state.get().log;
    site.pass(20_000);
    assert_eq!(site.segments().len(), 4);
    assert_eq!(site.window(), (vec![4, 4], None));
    site.restart();
    assert_eq!((site.window(), site.writer.state.get().log), ((vec![4, 4], None), log));
}

#[test]
fn the_stores_last_epoch_outlasts_a_restart_although_the_disk_was_full() {
    let mut site = full_site();
    site.writer.keep_state(&Requests {
        witnessed: safezone_protocol::Witnessed { epoch: Epoch(7), ..Default::default() },
        ..Requests::default()
    });
    site.pass(20_000);
    site.restart();
    assert_eq!(site.writer.state.get().witnessed, Epoch(7));
}

#[test]
fn a_site_starts_on_a_full_disk_and_has_lost_nothing() {
    let mut site = full_site();
    let log = site.writer.state.get().log;
    site.restart();
    assert_eq!((site.window(), site.writer.state.get().log), ((vec![4, 4], None), log));
}

impl Site {
    /// Runs for some seconds, with or without a refusal in each, and gives in how many its input was blocked.
    fn blocked_seconds(&mut self, seconds: usize, is_refusing: bool) -> usize {
        let is_blocked = |_: &usize| {
            let mut sealed = self.try_seal().unwrap();
            let (shared, now_ms) = (&self.writer.shared, lock(&self.now).steady_ms);
            if is_refusing {
                lock(&shared.intake).note_refusal(now_ms, &shared.metrics, "the disk is full");
            }
            lock(&shared.intake).mark(
                safezone_protocol::Now { steady_ms: now_ms, unix_ms: sealed.tick.end_ms() },
                &shared.metrics,
                &mut sealed,
            );
            self.pass(900);
            sealed.gaps.iter().any(|(_, gaps)| gaps.has(&Caveat::InputBlocked) && gaps.forbid_safe())
        };
        (0..seconds).filter(is_blocked).count()
    }
}

#[test]
fn input_stays_blocked_through_a_restart_until_a_batch_is_taken() {
    let mut site = Site::new(MEAN_OF_X);
    site.take_x(1);
    assert_eq!(site.blocked_seconds(11, true), 1);
    for is_refusing in [true, false, false] {
        site.restart();
        assert_eq!(site.blocked_seconds(3, is_refusing), 3);
    }
    site.take_x(1);
    site.restart();
    assert_eq!(site.blocked_seconds(3, false), 0);
}

#[test]
fn a_restarted_site_that_refuses_nothing_is_blocked_for_only_a_lease() {
    let mut site = Site::new(MEAN_OF_X);
    site.blocked_seconds(11, true);
    site.restart();
    assert_eq!(site.blocked_seconds(15, false), 10);
    site.restart();
    assert_eq!(site.blocked_seconds(3, false), 0);
}

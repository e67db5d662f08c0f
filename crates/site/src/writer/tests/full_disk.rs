//! A full disk on which even the state cannot be saved, as where files are copied on write.

use super::{MEAN_OF_X, MINUTE_MS, Site};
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
fn a_site_starts_on_a_full_disk_and_has_lost_nothing() {
    let mut site = full_site();
    let log = site.writer.state.get().log;
    site.restart();
    assert_eq!((site.window(), site.writer.state.get().log), ((vec![4, 4], None), log));
}

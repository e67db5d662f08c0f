use std::fs;
use std::path::PathBuf;

use safezone_protocol::{Caveat, LogId};

use super::{MEAN_OF_X, MINUTE_MS, Site};
use crate::inbox::Refusal;
use crate::log::FAILURES;

/// Three segments of two batches each, all known to the state.
fn site() -> Site {
    let mut site = Site::new(MEAN_OF_X);
    for x in 1..=6 {
        site.take_x(x);
        site.pass(MINUTE_MS * 2 / 3);
    }
    site
}

fn log(site: &Site) -> LogId {
    site.writer.state.get().log
}

/// The files of a site as they are now, to be put back before each trial.
fn snapshot(site: &Site) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = site.segments().into_iter().chain([site.dir.path().join("state")]);
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn restore(files: &[(PathBuf, Vec<u8>)]) {
    files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

#[test]
fn a_write_torn_at_any_byte_is_trimmed_and_is_no_loss() {
    for begins_a_segment in [false, true] {
        let mut site = Site::new(MEAN_OF_X);
        site.take_x(1);
        site.pass(if begins_a_segment { MINUTE_MS } else { 100 });
        let whole = if begins_a_segment { 0 } else { fs::read(&site.segments()[0]).unwrap().len() };
        site.take_x(2);
        let (files, id) = (snapshot(&site), log(&site));
        let (path, bytes) = &files[files.len() - 2];
        for cut in whole..bytes.len() {
            restore(&files);
            fs::write(path, &bytes[..cut]).unwrap();
            site.restart();
            assert_eq!((site.window(), log(&site)), ((vec![1, 1], None), id), "cut at {cut}");
        }
        assert_eq!(site.take_x(3).position, 2);
    }
}

#[test]
fn a_flipped_bit_in_any_byte_is_a_loss_and_gives_a_new_log() {
    let mut site = site();
    let (files, id) = (snapshot(&site), log(&site));
    let now = *crate::lock(&site.now);
    for (path, bytes) in &files[..3] {
        for at in 0..bytes.len() {
            restore(&files);
            *crate::lock(&site.now) = now;
            let mut damaged = bytes.clone();
            damaged[at] ^= 1 << (at % 8);
            fs::write(path, damaged).unwrap();
            site.restart();
            assert_eq!(site.window().1, Some(Caveat::LostInput), "byte {at} of {}", path.display());
            assert_ne!(log(&site), id);
        }
    }
}

#[test]
fn rot_in_a_batch_that_the_state_does_not_know_yet_is_not_taken_for_a_tear() {
    let mut site = Site::new(MEAN_OF_X);
    site.take_x(1);
    let mut bytes = fs::read(&site.segments()[0]).unwrap();
    *bytes.iter_mut().nth_back(1).unwrap() ^= 1;
    fs::write(&site.segments()[0], bytes).unwrap();
    site.restart();
    assert_eq!(site.window().1, Some(Caveat::LostInput));
}

#[test]
fn blocks_of_an_older_segment_after_a_torn_write_are_not_counted() {
    let mut site = site();
    let (files, id) = (snapshot(&site), log(&site));
    fs::write(&files[2].0, [&files[2].1, &[0; 100][..], &files[0].1].concat()).unwrap();
    site.restart();
    assert_eq!((site.window(), log(&site)), ((vec![6, 21], None), id));
}

#[test]
fn any_missing_segment_is_a_loss_that_is_told_once_and_ends_with_the_window() {
    for (missing, left) in [(0, 18), (1, 14), (2, 10)] {
        let mut site = site();
        let id = log(&site);
        fs::remove_file(&site.segments()[missing]).unwrap();
        site.restart();
        assert_eq!(site.window(), (vec![4, left], Some(Caveat::LostInput)));
        let renewed = log(&site);
        assert_ne!(renewed, id);
        assert_eq!(site.take_x(0).position, 7);

        site.restart();
        assert_eq!((site.window(), log(&site)), ((vec![5, left], Some(Caveat::LostInput)), renewed));
        site.pass(5 * MINUTE_MS);
        assert_eq!(site.window().1, None);
    }
}

#[test]
fn a_torn_save_of_the_state_leaves_the_one_before_and_a_lost_state_gives_a_new_log() {
    let mut site = site();
    let (files, id) = (snapshot(&site), log(&site));
    let (path, state) = &files[3];
    for (flips, keeps_id) in [(&[20][..], true), (&[4116], true), (&[20, 4116], false)] {
        let mut damaged = state.clone();
        flips.iter().for_each(|&at| damaged[at] ^= 1);
        fs::write(path, damaged).unwrap();
        site.restart();
        assert_eq!((site.window().0, log(&site) == id), (vec![6, 21], keeps_id));
    }
}

/// Reading this gives EIO, as a bad sector does.
#[cfg(target_os = "linux")]
fn make_unreadable(path: &std::path::Path) {
    let _ = fs::remove_file(path);
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn a_segment_that_the_disk_cannot_read_is_a_loss_and_the_site_starts() {
    for (unreadable, left) in [(0, 18), (1, 14), (2, 10)] {
        let mut site = site();
        make_unreadable(&site.segments()[unreadable]);
        site.restart();
        assert_eq!(site.window(), (vec![4, left], Some(Caveat::LostInput)));
        assert_eq!(site.take_x(0).position, 7);
    }
    // The state does not know of this batch yet, and it must not pass for a torn write.
    let mut site = Site::new(MEAN_OF_X);
    site.take_x(1);
    make_unreadable(&site.segments()[0]);
    site.restart();
    assert_eq!(site.window().1, Some(Caveat::LostInput));
}

#[test]
#[cfg(target_os = "linux")]
fn a_site_starts_whichever_other_file_the_disk_cannot_read() {
    for name in ["state", "rules.toml", "rules.hashes", "checkpoint"] {
        let mut site = site();
        make_unreadable(&site.dir.path().join(name));
        site.restart();
        assert_eq!(site.window().0, [6, 21], "{name}");
    }
}

#[test]
fn a_batch_that_cannot_be_cut_off_the_log_is_not_said_to_be_refused() {
    let mut site = Site::new(MEAN_OF_X);
    site.take_x(1);
    // The sync fails, and the cut succeeds.
    FAILURES.set(1);
    assert!(matches!(site.offer(None, r#"{"x": 10}"#), Err(Refusal::Disk(_))));
    // The sync fails, and so does every cut. The second batch is never written.
    FAILURES.set(u32::MAX);
    let first = site.offer(Some("key"), r#"{"x": 100}"#);
    assert!(matches!(site.offer(None, r#"{"x": 1000}"#), Err(Refusal::Disk(_))));
    FAILURES.set(0);
    site.restart();
    site.offer(Some("key"), r#"{"x": 100}"#).unwrap();
    assert_eq!(site.window().0, [2, 101]);
    assert!(matches!(first, Err(Refusal::InDoubt(_))), "it counts, and the answer was {first:?}");
}

#[test]
fn an_accepted_loss_does_not_hide_later_damage_to_older_batches() {
    let mut site = site();
    for segment in site.segments()[..2].iter().rev() {
        let before = log(&site);
        fs::remove_file(segment).unwrap();
        site.restart();
        let (after, accepted_loss) = (log(&site), site.writer.state.get().lost.map(|lost| lost.tick));
        assert_eq!(site.window().1, Some(Caveat::LostInput));
        assert_ne!(after, before);
        site.writer.keep_state(&super::Requests { accepted_loss, ..Default::default() });
        site.restart();
        assert_eq!((site.window().1, log(&site)), (None, after));
    }
}

#[test]
fn an_accepted_loss_does_not_hide_damage_that_a_running_site_finds_later() {
    let mut site = site();
    let accept = |site: &mut Site| {
        let gaps = site.try_seal().unwrap().gaps;
        let accepted_loss = gaps[0].1.iter().map(|gap| gap.through).max();
        site.writer.keep_state(&super::Requests { accepted_loss, ..Default::default() });
        assert_eq!(site.window().1, None);
    };
    let fill = |site: &mut Site, least: u32| {
        super::rules::install(site, &format!("{MEAN_OF_X}where = 'x > {least}'\n"));
        site.window().1
    };
    let segments = site.segments();
    fs::write(&segments[1], [0xff; 300]).unwrap();
    site.restart();
    accept(&mut site);
    assert_eq!(fill(&mut site, 1), None);

    fs::write(&segments[0], [0xff; 300]).unwrap();
    assert_eq!(fill(&mut site, 2), Some(Caveat::LostInput));
    assert_eq!(fill(&mut site, 3), Some(Caveat::LostInput));
    accept(&mut site);
    assert_eq!(fill(&mut site, 4), None);
}

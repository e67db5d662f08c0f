//! What one disk lacks is not copied to the other, and comes back from it.

use std::fs;

use futures::FutureExt;

use super::*;
use crate::checkpoint;
use crate::pair::made_good;
use crate::state::FULL_WHILE;
use crate::writer::RULES_FILE;

impl Standby {
    fn segments(&self) -> Vec<Segment> {
        Segment::list(&self.dir.path().join(LOG_DIR)).unwrap()
    }

    /// Has the site count what this member has kept for it. That is not forgotten, as it is not if the answer is lost.
    fn hand_in(&self, site: &mut Site) {
        for path in owed(self.dir.path()).unwrap() {
            let (shared, file) = (site.writer.shared.clone(), fs::read(path).unwrap());
            let mut counting = Box::pin(count_again(&shared, &file));
            while (&mut counting).now_or_never().map(Result::unwrap).is_none() {
                site.writer.commit_all(shared.inbox.take(Duration::ZERO).batches);
            }
        }
    }

    /// Catches up with a site that has gone on alone, hands in what it has kept, and says whether a loss is still reported.
    fn leaves_a_loss_at(site: &mut Site, dir: Arc<TempDir>) -> bool {
        let mut standby = Self::of(site, dir);
        let strays_through = standby.catch_up(site);
        site.writer.keep_state(&Requests { strays_through, ..Requests::default() });
        assert_eq!(site.window().1, Some(Caveat::LostInput));
        site.save_checkpoint();
        standby.hand_in(site);
        site.writer.keep_state(&Requests { made_good: made_good(standby.dir.path()), ..Requests::default() });
        standby.catch_up(site);
        let (window, heirs) = (site.window(), standby.take_over(site, LONG).window());
        assert_eq!(window, heirs);
        window.1.is_some()
    }
}

impl Site {
    /// A member that starts on this directory, and goes on without its partner.
    fn alone(dir: Arc<TempDir>, before: &Self) -> Self {
        let mut site = Self::open(LONG, dir, Arc::new(Mutex::new(*lock(&before.now))));
        site.writer.mirror = Some(Standby::of(&mut site, new_dir()).mirror);
        site.pass(200);
        site
    }
}

/// Spoils one of a segment's groups.
fn spoil(Segment { path, .. }: &Segment, group: u64) {
    let mut bytes = fs::read(path).unwrap();
    let at = crate::log::frame::intact(&bytes).nth(group as usize + 1).unwrap().0;
    bytes[at as usize] = 0;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_snapshots_loss_ends_once_its_batches_count_again_unless_any_other_may_be_lost() {
    for flaw in ["none", "told by a source", "hole", "no end", "parted earlier", "other loss"] {
        let mut first = Site::new(LONG);
        let mut standby = Standby::of(&mut first, new_dir());
        let early = first.take_x(1).tick;
        let snapshot = copy_of(first.dir.path());
        (0..3).for_each(|_| _ = first.take_x(10));
        standby.catch_up(&first);
        let shorter = fs::read(&standby.segments()[0].path).unwrap();
        first.take_x(10);
        standby.catch_up(&first);

        let mut site = Site::alone(snapshot, &first);
        site.take_x(100);
        match flaw {
            "told by a source" => {
                let (log, started) =
                    (site.writer.state.get().log, lock(&site.writer.shared.core).now().tick());
                let batch = crate::receipts::Acknowledged { log, started_ms: 0, position: 5, tick: early };
                site.writer
                    .keep_state(&Requests { lacked: vec![(batch, started); 2], ..Requests::default() });
                assert_eq!(site.window().1, Some(Caveat::LostInput));
            }
            "hole" => spoil(&standby.segments()[0], 1),
            "no end" => fs::write(&standby.segments()[0].path, shorter).unwrap(),
            "parted earlier" => site.writer.state.save(|it| it.may_have_parted_earlier = true).unwrap(),
            "other loss" => {
                site.writer.keep_state(&Requests { lost_through: Some(early), ..Requests::default() })
            }
            _ => {}
        }
        let is_left = flaw != "none";
        assert_eq!(Standby::leaves_a_loss_at(&mut site, standby.dir.clone()), is_left, "{flaw}");
        assert!(!["none", "told by a source"].contains(&flaw) || site.window().0 == [6, 141]);
    }
}

#[test]
fn a_loss_by_damage_ends_once_its_batches_count_again_unless_the_partner_lacks_some() {
    for (spoiled, is_left) in [(&[2][..], false), (&[2, 3], false), (&[3, 4], true), (&[2, 5], true)] {
        let mut first = Site::new(LONG);
        let mut standby = Standby::of(&mut first, new_dir());
        (0..3).for_each(|_| _ = first.take_x(10));
        standby.catch_up(&first);
        let mut alone = Site::alone(first.dir.clone(), &first);
        (0..2).for_each(|_| _ = alone.take_x(100));
        let dir = copy_of(alone.dir.path());
        crate::files::remove_if_present(&dir.path().join(checkpoint::FILE)).unwrap();
        let segments = Segment::list(&dir.path().join(LOG_DIR)).unwrap();
        for &position in spoiled.iter().rev() {
            let segment = segments.iter().rfind(|it| it.first.position <= position).unwrap();
            spoil(segment, position - segment.first.position);
        }
        let mut site = Site::alone(dir, &alone);
        assert_eq!(Standby::leaves_a_loss_at(&mut site, standby.dir.clone()), is_left, "{spoiled:?}");
        assert!(is_left || site.window().0 == [5, 230]);
    }
}

#[test]
fn a_standby_gives_no_receipt_once_its_newest_segment_is_gone_and_has_it_again_on_the_next_link() {
    for content in [None, Some(vec![1; 10])] {
        let (mut site, mut standby) = three_segments();
        put(&standby.segments()[2].path, content);
        site.take_x(9);
        assert!(standby.try_round(&site).is_err());
        let mut standby = Standby::of(&mut site, standby.dir.clone());
        assert_eq!(standby.catch_up(&site), None);
        assert_eq!(standby.take_over(&site, MEAN_OF_X).window(), (vec![10, 45], None));
    }
}

#[test]
fn a_log_that_has_lost_only_its_last_group_is_damaged_at_either_member() {
    let (mut site, mut standby) = three_segments();
    let before = fs::read(&site.segments()[2]).unwrap();
    site.take_x(9);
    standby.round(&site);
    for dir in [site.dir.clone(), standby.dir.clone()] {
        fs::write(&Segment::list(&dir.path().join(LOG_DIR)).unwrap()[2].path, &before).unwrap();
        assert_eq!(holes(dir.path(), drop).unwrap(), [10..=10]);
        assert_eq!(Site::open(MEAN_OF_X, dir, site.now.clone()).window().1, Some(Caveat::LostInput));
    }
}

#[test]
fn a_site_whose_newest_segment_is_deleted_writes_its_next_batch_to_a_new_one() {
    let mut site = Site::new(MEAN_OF_X);
    site.take_x(1);
    fs::remove_file(&site.segments()[0]).unwrap();
    site.take_x(2);
    site.restart();
    assert_eq!(site.window(), (vec![1, 2], Some(Caveat::LostInput)));
}

#[test]
fn a_file_that_is_deleted_or_changed_at_the_active_member_stays_whole_at_the_standby() {
    for content in [None, Some(b"{}".to_vec())] {
        let (mut site, mut standby) = three_segments();
        site.writer.rules_are_saved = false;
        site.writer.save_rules();
        standby.mirror.show_log(9);
        standby.catch_up(&site);
        let names = [RULES_FILE, checkpoint::FILE];
        let copies = |dir: &TempDir| names.map(|name| fs::read(dir.path().join(name)).unwrap());
        let good = copies(&standby.dir);
        names.iter().for_each(|name| put(&site.dir.path().join(name), content.clone()));
        for _ in 0..10 {
            standby.mirror.show_log(9);
            standby.round(&site);
        }
        assert_eq!(copies(&standby.dir), good);
    }
}

#[test]
fn a_checkpoint_that_is_deleted_under_a_site_is_saved_again() {
    let mut site = Site::new(LONG);
    site.take_x(7);
    site.idle(20);
    fs::remove_file(site.dir.path().join(checkpoint::FILE)).unwrap();
    (0..3).for_each(|_| site.pass(5000));
    site.restart_with(LONG);
    assert_eq!(site.window(), (vec![1, 7], None));
}

#[test]
fn a_directory_of_another_log_keeps_none_of_its_files() {
    let [mut site, other] = [1, 2].map(|_| Site::new(MEAN_OF_X));
    other.save_checkpoint();
    Standby::of(&mut site, other.dir.clone()).catch_up(&site);
    assert!(!other.dir.path().join(checkpoint::FILE).exists());
}

#[test]
fn a_standby_whose_disk_is_full_gives_up_the_records_that_are_kept_for_audits() {
    let (mut site, mut standby) = three_segments();
    for _ in 0..9 {
        site.pass(30_000);
        standby.round(&site);
    }
    assert_eq!(site.segments().len(), 3);
    site.pass(6000);
    FULL_WHILE.set(Some(standby.segments()[0].path.clone()));
    standby.round(&site);
    assert!(standby.segments().len() < 3);
    assert_eq!(standby.take_over(&site, MEAN_OF_X).window(), site.window());
}

#[test]
fn a_standby_keeps_the_batches_that_a_full_disk_takes_from_its_partner_before_a_checkpoint_has_them() {
    let mut site = Site::new(LONG);
    let mut standby = Standby::of(&mut site, new_dir());
    site.writer.mirror = Some(standby.mirror.clone());
    site.take_x(7);
    standby.catch_up(&site);
    lock(&site.now).steady_ms += 20 * MINUTE_MS;
    lock(&site.now).wall_ms += 20 * MINUTE_MS;
    site.writer.make_room();
    assert!(site.segments().is_empty());
    standby.catch_up(&site);
    assert_eq!(standby.take_over(&site, LONG).window(), (vec![1, 7], None));
}

#[test]
fn batches_that_a_snapshot_has_lost_count_again_once_and_by_their_old_dates() {
    let mut first = Site::new(MEAN_OF_X);
    let mut standby = Standby::of(&mut first, new_dir());
    first.take_x(1);
    let snapshot = copy_of(first.dir.path());
    for (key, x) in [(None, 10), (Some("sent again"), 100), (Some("sent once"), 1000)] {
        first.offer(key, &format!("{{\"x\": {x}}}")).unwrap();
    }
    standby.catch_up(&first);
    first.pass(2 * MINUTE_MS);

    let mut site = Site::open(MEAN_OF_X, snapshot, first.now.clone());
    // This one has the position and the body of one that was lost.
    site.take_x(10);
    site.offer(Some("sent again"), "{\"x\": 100}").unwrap();
    let mut standby = Standby::of(&mut site, standby.dir.clone());
    assert!(standby.catch_up(&site).is_some());
    for _ in 0..2 {
        standby.hand_in(&mut site);
        assert_eq!(site.window().0, [5, 1121]);
    }
    site.pass(3 * MINUTE_MS + 10_000);
    assert_eq!(site.window().0, [2, 110]);
}

#[test]
fn a_member_that_returns_once_the_log_has_aged_hands_in_what_a_snapshot_has_lost_and_nothing_else() {
    for (is_snapshot, has_copied_some) in [(true, false), (false, false), (false, true)] {
        let mut first = Site::new(LONG);
        let mut standby = Standby::of(&mut first, new_dir());
        first.take_x(1);
        let snapshot = copy_of(first.dir.path());
        first.take_x(10);
        first.take_x(100);
        standby.catch_up(&first);

        let mut site = Site::open(LONG, if is_snapshot { snapshot } else { first.dir }, first.now);
        site.writer.mirror = Some(Standby::of(&mut site, new_dir()).mirror);
        site.pass(200);
        (0..3).for_each(|_| _ = site.take_x(1000));
        if has_copied_some {
            Standby::of(&mut site, standby.dir.clone()).round(&site);
        }
        site.idle(20);
        assert!(site.segments().is_empty());
        let mut standby = Standby::of(&mut site, standby.dir.clone());
        assert_eq!(standby.catch_up(&site).is_some(), is_snapshot);
        standby.hand_in(&mut site);
        assert_eq!(site.window().0, [6, 3111]);
    }
}

#[test]
fn batches_that_damage_has_taken_count_again_once_unless_a_checkpoint_has_them() {
    for has_checkpoint in [false, true] {
        let (site, standby) = three_segments();
        for segment in 0..3 {
            let good = fs::read(&site.segments()[segment]).unwrap();
            let frames = Vec::from_iter(memchr::memmem::find_iter(&good, &good[..4]));
            let broken = |at: usize| Some([&good[..at], &[0], &good[at + 1..]].concat());
            for damaged in [None, broken(0), broken(frames[2]), broken(frames[3])] {
                let dir = copy_of(site.dir.path());
                put(&Segment::list(&dir.path().join(LOG_DIR)).unwrap()[segment].path, damaged);
                if !has_checkpoint {
                    fs::remove_file(dir.path().join(checkpoint::FILE)).unwrap();
                }
                let mut alone = Site::open(MEAN_OF_X, dir, Arc::new(Mutex::new(*lock(&site.now))));
                alone.take_x(100);
                let mut standby = Standby::of(&mut alone, copy_of(standby.dir.path()));
                assert_eq!(standby.catch_up(&alone), None);
                standby.hand_in(&mut alone);
                standby.catch_up(&alone);
                let case = format!("segment {segment}, with a checkpoint: {has_checkpoint}");
                assert_eq!(alone.window().0, [10, 136], "{case}");
                assert_eq!(standby.take_over(&alone, MEAN_OF_X).window().0, [10, 136], "{case}");
            }
        }
    }
}

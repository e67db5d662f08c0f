//! A standby's copy of the directory, against the site that it is copied from.

mod lacks;
mod takeovers;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use safezone_protocol::Epoch;
use safezone_protocol::pair::{Disk, InSyncSet, MemberId};

use super::*;
use crate::log::{FAILURES, Log};
use crate::mirror::Mirror;
use crate::pair::{
    COPIED, Copier, Follower, Receipt, Receiver, apply, count_again, holes, owed, patch, prepare_to_serve,
};
use crate::recovery::Recovery;
use crate::writer::{LOG_DIR, Pairing};

/// Its window outlasts the log, so it needs the checkpoint too.
const LONG: &str =
    "window = '1h'\n[fields]\nx = { type = 'number' }\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 1\n";

struct Standby {
    dir: Arc<TempDir>,
    mirror: Arc<Mirror>,
    follower: Follower,
    copier: Copier,
    files: (Receiver, u64),
    is_level: bool,
}

fn new_dir() -> Arc<TempDir> {
    let dir = TempDir::new().unwrap();
    std::fs::create_dir(dir.path().join(LOG_DIR)).unwrap();
    dir.into()
}

fn copy_of(dir: &Path) -> Arc<TempDir> {
    let copy = TempDir::new().unwrap();
    assert!(
        std::process::Command::new("cp")
            .arg("-a")
            .args([&dir.join("."), copy.path()])
            .status()
            .unwrap()
            .success()
    );
    copy.into()
}

impl Standby {
    /// Begins to follow a site, on a new link.
    fn of(site: &mut Site, dir: Arc<TempDir>) -> Self {
        let (mirror, writer) = (Arc::new(Mirror::new(Epoch(1), false, 0)), &mut site.writer);
        writer.state.mirror_to(Some(mirror.clone()));
        writer.repair().unwrap();
        writer.log = Log::new(writer.data.join(LOG_DIR), writer.shared.catalog.clone())
            .mirrored_to(Some(mirror.clone()));
        let (follower, holdings) = Follower::open(dir.path(), Arc::default()).unwrap();
        let (copier, files) = (Copier::new(site.dir.path(), holdings), (Receiver::new(dir.path()), 0));
        Self { dir, mirror, follower, copier, files, is_level: false }
    }

    /// Gives whether it has every file, and any loss that it has found.
    fn round(&mut self, site: &Site) -> (bool, Option<Tick>) {
        self.try_round(site).unwrap()
    }

    fn try_round(&mut self, site: &Site) -> std::io::Result<(bool, Option<Tick>)> {
        let shown = self.mirror.shown_after(0, Duration::ZERO);
        let (mut round, is_settled) =
            self.copier.round(&shown, self.is_level, &site.writer.shared.catalog).unwrap();
        let now = lock(&site.writer.shared.core).now();
        round.end.iter_mut().for_each(|end| end.unix_ms = now.unix_ms);
        let lost_through = self.follower.take(&round, now.steady_ms)?;
        for step in round.files {
            self.files.0.take(step).unwrap();
            self.files.1 += 1;
        }
        self.copier.note_receipt(&Receipt { file_steps: self.files.1, lost_through });
        self.is_level |= is_settled;
        Ok((is_settled, lost_through))
    }

    fn catch_up(&mut self, site: &Site) -> Option<Tick> {
        let (_, lost_through) = self.round(site);
        while !self.round(site).0 {}
        lost_through
    }

    /// A site on a copy of its directory as it is now.
    fn take_over(&self, site: &Site, config: &str) -> Site {
        Site::open(config, copy_of(self.dir.path()), Arc::new(Mutex::new(*lock(&site.now))))
    }
}

#[test]
fn a_standby_that_takes_over_at_any_moment_has_the_window_and_the_keys() {
    for seed in 0..6 {
        let (mut dice, config) = (StdRng::seed_from_u64(seed), [MEAN_OF_X, LONG][seed as usize % 2]);
        let mut site = Site::new(config);
        let mut standby = Standby::of(&mut site, new_dir());
        standby.catch_up(&site);
        let mut last = None;
        for step in 0..60 {
            match dice.random_range(0..10) {
                0 => {
                    FAILURES.set(1);
                    site.offer(None, "{\"x\": 1000}").unwrap_err();
                }
                1 => {
                    site = Site::open(config, site.dir.clone(), site.now.clone());
                    standby = Standby::of(&mut site, standby.dir.clone());
                    assert_eq!(standby.catch_up(&site), None);
                }
                2..=4 => site.idle(dice.random_range(1..8)),
                _ => {
                    last = Some((
                        step,
                        site.offer(Some(&step.to_string()), &format!("{{\"x\": {step}}}")).unwrap(),
                    ))
                }
            }
            // The files may lag by any number of rounds.
            standby.round(&site);
            let mut heir = standby.take_over(&site, config);
            assert_eq!(heir.window(), site.window(), "seed {seed}, step {step}");
            if let Some((key, first)) = last.take() {
                assert_eq!(heir.offer(Some(&key.to_string()), "{\"x\": 5}").unwrap(), first);
            }
        }
    }
}

#[test]
fn a_recovery_that_has_read_ahead_gives_the_same_window() {
    let mut site = Site::new(LONG);
    let mut standby = Standby::of(&mut site, new_dir());
    let (data, rules) = (standby.dir.clone(), site.writer.shared.rules());
    let mut ahead: Option<Recovery> = None;
    for minute in 0..40 {
        site.take_x(minute);
        standby.catch_up(&site);
        let state = StateFile::open(&data.path().join(STATE_FILE)).unwrap();
        if minute >= 7 {
            let ahead = ahead.get_or_insert_with(|| Recovery::begin(data.path(), &rules, state.get()));
            while ahead.read_closed_segment().unwrap() {}
            assert!(ahead.goes_with(state.get()));
        }
        site.idle(1);
    }
    standby.catch_up(&site);
    assert!(lock(&site.writer.shared.catalog).removed.is_some());
    // What it has read counts, although the disk no longer has it.
    std::fs::remove_file(data.path().join(crate::checkpoint::FILE)).unwrap();

    let now = Arc::new(Mutex::new(*lock(&site.now)));
    let (machine, clock) = (now.clone(), lock(&site.writer.shared.core).clock.clone());
    let pairing = Pairing { mirror: Arc::new(Mirror::new(Epoch(2), false, 0)), head_start: ahead };
    let (rules, metrics) = (RuleSet::parse(LONG).unwrap(), Metrics::register(&mut Default::default()));
    let machine = Arc::new(move || *lock(&machine));
    let writer =
        Writer::open(data.path(), rules, site.writer.retention, metrics, machine, clock, Some(pairing));
    let mut heir = Site { writer: writer.unwrap(), dir: data, now };
    assert_eq!(heir.window(), (vec![40, (0..40).sum()], None));
    assert_eq!(heir.segments().len(), site.segments().len());
}

#[test]
fn a_member_that_returns_gives_up_its_last_group_in_silence_and_reports_any_more() {
    for unshared in [1, 2] {
        let mut old = Site::new(MEAN_OF_X);
        let mut standby = Standby::of(&mut old, new_dir());
        old.take_x(1);
        standby.catch_up(&old);
        let mut heir = standby.take_over(&old, MEAN_OF_X);
        let last = (0..unshared).map(|_| old.take_x(100).tick).last();
        heir.pass(200);
        let mut returned = Standby::of(&mut heir, old.dir.clone());
        heir.take_x(2);
        assert_eq!(returned.catch_up(&heir), last.filter(|_| unshared > 1));
        assert_eq!(returned.take_over(&heir, MEAN_OF_X).window(), (vec![2, 3], None));
        assert_eq!(old.dir.path().join("log.set-aside").exists(), unshared > 1);
    }
}

#[test]
fn two_segments_with_one_name_and_length_are_not_taken_for_copies() {
    let mut sites = [1, 2].map(|_| Site::new(MEAN_OF_X));
    for (site, x) in sites.iter_mut().zip([1, 2]) {
        Standby::of(site, new_dir());
        site.take_x(x);
    }
    let [mut active, other] = sites;
    assert_eq!(active.segments()[0].file_name(), other.segments()[0].file_name());
    let mut standby = Standby::of(&mut active, other.dir.clone());
    standby.catch_up(&active);
    assert_eq!(standby.take_over(&active, MEAN_OF_X).window(), (vec![1, 1], None));
}

/// Three segments of three batches each, at a site and at its standby.
fn three_segments() -> (Site, Standby) {
    let mut site = Site::new(MEAN_OF_X);
    let mut standby = Standby::of(&mut site, new_dir());
    for x in 0..9 {
        site.pass(if x % 3 == 0 { 61_000 } else { 100 });
        site.take_x(x);
    }
    site.writer.save_position().unwrap();
    site.save_checkpoint();
    standby.catch_up(&site);
    assert_eq!(site.segments().len(), 3);
    (site, standby)
}

/// Each way to damage a file: one byte changed, its end cut off, or all of it removed.
fn damages(good: &[u8]) -> impl Iterator<Item = Option<Vec<u8>>> {
    let flipped = |at: usize| [&good[..at], &[!good[at]], &good[at + 1..]].concat();
    let places = (0..good.len()).step_by(13);
    places.flat_map(move |at| [Some(flipped(at)), Some(good[..at].to_vec())]).chain([None])
}

fn put(path: &Path, content: Option<Vec<u8>>) {
    content.map_or_else(|| std::fs::remove_file(path), |bytes| std::fs::write(path, bytes)).unwrap();
}

#[test]
fn any_damage_in_the_active_log_spares_the_standbys_copy_and_is_mended_from_it() {
    let (mut site, mut standby) = three_segments();
    let (data, copy, log) = (site.dir.clone(), standby.dir.clone(), site.writer.state.get().log);
    // The last group of a log is not given out.
    site.pass(61_000);
    site.take_x(9);
    standby.catch_up(&site);
    for segment in &site.segments()[..3] {
        let good = std::fs::read(segment).unwrap();
        for damaged in damages(&good) {
            put(segment, damaged);
            standby.mirror.show_log(10);
            assert_eq!(standby.catch_up(&site), None);
            let [hole] = &holes(data.path(), drop).unwrap()[..] else { panic!("one hole was to be found") };
            assert!(patch(copy.path(), safezone_protocol::LogId(7), hole, false).unwrap().is_none());
            apply(data.path(), &patch(copy.path(), log, hole, false).unwrap().unwrap()).unwrap();
            assert_eq!(std::fs::read(segment).unwrap(), good);
        }
    }
    assert!(patch(copy.path(), log, &(10..=10), false).unwrap().is_none());
    assert_eq!(standby.take_over(&site, MEAN_OF_X).window(), (vec![10, 45], None));
}

#[test]
fn each_copy_of_a_segment_is_mended_from_the_other_although_that_is_damaged_elsewhere() {
    let (site, standby) = three_segments();
    let (log, own) = (site.writer.state.get().log, site.segments().remove(1));
    let (good, copy) =
        (std::fs::read(&own).unwrap(), standby.dir.path().join(LOG_DIR).join(own.file_name().unwrap()));
    let frames = Vec::from_iter(memchr::memmem::find_iter(&good, &good[..4]));
    for (path, at) in [(&own, frames[3]), (&copy, frames[1])] {
        std::fs::write(path, [&good[..at], &[0], &good[at + 1..]].concat()).unwrap();
    }
    for (to, from) in [(&site.dir, &standby.dir), (&standby.dir, &site.dir)] {
        let hole = holes(to.path(), drop).unwrap().remove(0);
        apply(to.path(), &patch(from.path(), log, &hole, false).unwrap().unwrap()).unwrap();
    }
    assert_eq!([own, copy].map(|path| std::fs::read(path).unwrap()), [good.clone(), good]);
}

#[test]
fn a_damaged_checkpoint_does_not_replace_the_standbys() {
    let (site, mut standby) = three_segments();
    let [own, copy] = [&site.dir, &standby.dir].map(|dir| dir.path().join(crate::checkpoint::FILE));
    let good = std::fs::read(&own).unwrap();
    put(&own, damages(&good).next().unwrap());
    standby.mirror.show_log(9);
    standby.catch_up(&site);
    assert_eq!(std::fs::read(copy).unwrap(), good);
}

#[test]
fn a_standby_that_takes_over_stamps_no_tick_that_it_has_promised() {
    let mut site = Site::new(MEAN_OF_X);
    let mut standby = Standby::of(&mut site, new_dir());
    standby.catch_up(&site);
    site.pass(500);
    standby.round(&site);
    let promised = lock(&site.writer.shared.core).now().tick();
    let set = InSyncSet::first(Disk { member: MemberId::B, id: 1 });
    prepare_to_serve(standby.dir.path(), set, Some(promised), false).unwrap();
    assert_eq!(standby.take_over(&site, MEAN_OF_X).take_x(1).tick, promised + 1);
}

#[test]
fn every_file_that_a_site_writes_is_copied_or_belongs_to_its_machine() {
    let own = ["owner", "pair", "reached", "turned-away", STATE_FILE];
    let mut named = BTreeSet::new();
    let mut dirs = vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("src")];
    while let Some(dir) = dirs.pop() {
        for path in std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            dirs.extend(path.is_dir().then_some(path));
            let names = text
                .lines()
                .filter_map(|line| line.split_once(concat!("FILE", ": &str = \""))?.1.split_once('"'));
            named.extend(names.map(|(name, _)| name.to_owned()));
        }
    }
    assert_eq!(named, COPIED.iter().chain(&own).map(|name| (*name).to_owned()).collect());
}

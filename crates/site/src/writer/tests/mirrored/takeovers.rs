//! A takeover gives what a restart would, and reports no loss that there has not been.

use safezone_rules::GroupKey;

use super::super::clocks::correct;
use super::*;
use crate::inbox::Refusal;

/// A new site whose clock is so far ahead, and which has nobody to ask.
fn on_a_fast_clock(ahead_ms: u64) -> Site {
    let now = MachineTime { wall_ms: 1_800_000_000_000 + ahead_ms, steady_ms: 1_000_000 };
    Site::open_by(MEAN_OF_X, new_dir(), Arc::new(Mutex::new(now)), SiteClock::guess)
}

#[test]
fn a_standby_follows_a_correction_of_the_time_whether_it_is_there_or_away() {
    for (ahead_ms, is_away) in [(300_000, false), (3_600_000, false), (300_000, true)] {
        let mut site = on_a_fast_clock(ahead_ms);
        let mut standby = Standby::of(&mut site, new_dir());
        site.writer.mirror = Some(standby.mirror.clone());
        for x in 1..=3 {
            site.take_x(x);
            site.pass(300);
            standby.catch_up(&site);
        }
        correct(&mut site, -ahead_ms.cast_signed());
        lock(&site.now).wall_ms -= ahead_ms;
        if is_away {
            standby = Standby::of(&mut site, standby.dir.clone());
        }
        assert_eq!(standby.catch_up(&site), None);
        let mut heir = standby.take_over(&site, MEAN_OF_X);
        assert_eq!(heir.window(), (vec![3, 6], None));
        assert!(heir.take_x(4).tick < Tick::at(lock(&site.now).wall_ms + 1000));
    }
}

#[test]
fn an_accepted_loss_gives_up_nothing_that_the_checkpoint_has() {
    let mut site = Site::new(LONG);
    let mut standby = Standby::of(&mut site, new_dir());
    let (_, first) = site.offer(Some("first"), "{\"x\": 7}").unwrap();
    site.idle(20);
    standby.catch_up(&site);
    assert!(site.segments().is_empty());
    let lost_through = Some(lock(&site.writer.shared.core).now().tick());
    let set = InSyncSet { lost_through, ..InSyncSet::first(Disk { member: MemberId::B, id: 1 }) };
    prepare_to_serve(standby.dir.path(), set, lost_through, false).unwrap();
    let mut heir = standby.take_over(&site, LONG);
    assert_eq!(heir.window().0, [1, 7]);
    assert_eq!(heir.offer(Some("first"), "{\"x\": 7}").unwrap().1, first);
}

#[test]
fn a_member_that_is_deposed_writes_no_second_group_for_a_repeated_key() {
    let mut site = Site::new(MEAN_OF_X);
    let mirror = Standby::of(&mut site, new_dir()).mirror;
    mirror.set_awaited(true);
    site.writer.mirror = Some(mirror.clone());
    let (batches, outcomes): (Vec<_>, Vec<_>) =
        (0..2).map(|_| site.submission(Some("k"), "{\"x\": 1}")).unzip();
    let version = mirror.shown_after(0, Duration::ZERO).version;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            mirror.shown_after(version, Duration::from_secs(600));
            mirror.end();
        });
        site.writer.commit_all(batches);
    });
    assert_eq!(mirror.position(), 1);
    assert!(outcomes.into_iter().all(|mut it| matches!(it.try_recv(), Ok(Err(Refusal::InDoubt(_))))));
}

#[test]
fn a_reading_that_began_before_room_was_kept_for_a_key_begins_again() {
    let mut site = Site::new(
        "fields.who.type = 'string'\nrule = [{ name = 'r', value = 'count()', by = ['who'], above = 5 }]",
    );
    let ahead = Recovery::begin(site.dir.path(), &site.writer.rules, site.writer.state.get());
    assert!(ahead.goes_with(site.writer.state.get()));
    let (fingerprint, keys) = (site.writer.rules.rules()[0].fingerprint, [GroupKey::new(["bank"])].into());
    lock(&site.writer.shared.core).sequencer.window().reserve(fingerprint, keys);
    site.pass(1000);
    site.writer.reserves.wait();
    assert!(!ahead.goes_with(site.writer.state.get()));
}

#[test]
fn a_standby_has_new_rules_with_the_next_round_and_before_their_file() {
    let (site, mut standby) = three_segments();
    let edited = MEAN_OF_X.replace("type = 'number'", "type = 'number', path = 'y'");
    standby.mirror.set_awaited(true);
    assert!(
        !standby.mirror.has_copied(standby.mirror.show_rules(Arc::new(RuleSet::parse(&edited).unwrap())))
    );
    standby.round(&site);
    assert_eq!(standby.take_over(&site, MEAN_OF_X).writer.rules.source(), edited);
}

#[test]
fn a_quiet_pair_stays_level_when_its_last_segment_grows_old() {
    let mut site = Site::new(MEAN_OF_X);
    let mut standby = Standby::of(&mut site, new_dir());
    standby.catch_up(&site);
    site.take_x(1);
    standby.round(&site);
    site.idle(10);
    assert!(site.segments().is_empty());
    assert!((0..10).map(|_| standby.round(&site).0).last().unwrap());
}

//! Failovers, a store that stalls or goes backward, lost history, small bounds, and a receiver that is slow, down or
//! refuses, mixed at random, for a webhook and for Alertmanager. The seeds are fixed, and nothing reads a clock.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::alertmanager::Alertmanager;
use super::world::{Answer, World, Write, alert_id, id_of};
use super::*;

const STEPS: usize = 600;

const FAILURES: [Outcome; 4] =
    [Outcome::Refused(400), Outcome::Refused(500), Outcome::Unavailable, Outcome::TimedOut];

pub struct Dice(pub u64, pub u64);

impl Dice {
    pub fn below(&mut self, bound: usize) -> usize {
        self.1 += 1;
        usize::try_from(xxh3_64_with_seed(&self.1.to_le_bytes(), self.0) % bound as u64).unwrap()
    }
}

/// The keys whose pages the receiver refuses for as long as the faults last.
fn is_poison(group: &Group) -> bool {
    group.0.iter().any(|(_, key)| key.ends_with('3'))
}

/// If it `stops`, half of the failovers are long stops of every coordinator.
fn run(seed: u64, slice: usize, stops: bool) {
    run_with(seed, slice, stops, None, false);
}

/// With an `alertmanager`, a takeover's second part comes later, and requests to the webhook overlap. If it `is_stormy`, many keys
/// change at one moment, incidents replace each other, and the webhook may take batches.
fn run_with(seed: u64, slice: usize, stops: bool, alertmanager: Option<Alertmanager>, is_stormy: bool) {
    run_in(&[Room::OtherRule], seed, slice, stops, alertmanager, is_stormy);
}

/// At each step, one of these `rooms` says which pages may leave beside open requests.
fn run_in(
    rooms: &[Room],
    seed: u64,
    slice: usize,
    stops: bool,
    mut alertmanager: Option<Alertmanager>,
    is_stormy: bool,
) {
    let mut room_dice = Dice(seed, 1 << 32);
    let (mut dice, mut more_dice) = (Dice(seed, 0), Dice(!seed, 0));
    // A store that has gone backward and a history with a gap, together, leave no trace of what was paged.
    let (is_tight, loss) = (dice.below(2) == 0, dice.below(3));
    let (goes_backward, loses_history) = (loss == 1, loss == 2);
    let (recent, small) = (1 + dice.below(20), dice.below(20));
    let pages = if is_tight { 2 + dice.below(30) } else { usize::MAX };
    let mut world = World::new(Bounds {
        pages,
        bytes: usize::MAX,
        resolved: 1 + dice.below(10),
        recent,
        small,
        slice,
        few: 3,
    });
    world.batch = if is_stormy && !seed.is_multiple_of(3) { 8 } else { 1 };
    world.plans_at_once = false;
    let refusal = Answer::Fails(FAILURES[dice.below(FAILURES.len())]);
    let refusing = |alert: &Alert, or| if is_poison(&id_of(alert).group) { refusal } else { or };
    let (mut answer, mut is_stalled, mut backup) = (Answer::Takes, false, world.store.clone());
    let mut writes: [Option<Write>; 3] = Default::default();
    more_dice.below(3);
    let (mut is_up, has_stale_requests) = (true, more_dice.below(4) == 0);
    for _ in 0..STEPS {
        world.room = rooms[room_dice.below(rooms.len())];
        if let Some(alertmanager) = &mut alertmanager {
            alertmanager.follow(&mut world, has_stale_requests);
            match more_dice.below(100) {
                0..25 => alertmanager.choose(&mut world),
                25..45 => alertmanager.send(&mut world, is_up, more_dice.below(5) > 0),
                45..60 if is_up => alertmanager.list(&mut world),
                60..63 => is_up = more_dice.below(3) > 0,
                63 => alertmanager.restart(),
                64..70 => world.join(),
                70..80 => world.begin_to_deliver(),
                80..95 => _ = world.answer_open(more_dice.below(8), |alert| refusing(alert, answer)),
                95..100 if !is_stalled => world.land(world.hearing()),
                _ => {}
            }
        }
        world.now_ms += dice.below(200) as u64;
        match dice.below(100) {
            0..3 => world.commit("plain", 0),
            3..8 => world.commit("other", dice.below(4)),
            8 if is_stormy && world.firing_since(&alert_id("keyed", 0)).is_some() => {
                world.publish_as(alert_id("keyed", 0), "replaced")
            }
            8..14 => world.commit("keyed", dice.below(6)),
            14..16 if is_stormy => world.commit_together("keyed", dice.below(40)..40),
            14..16 => (dice.below(40)..40).for_each(|key| world.commit("keyed", key)),
            16..30 => world.step(),
            30..60 => {
                let which = [0, 1, 1, 2, 2][dice.below(5)];
                match writes[which].take() {
                    Some(write) if is_stalled => writes[which] = Some(write),
                    Some(write) => world.land(write),
                    None if which == 0 && !world.has_every_rule() => {}
                    None if which == 0 => writes[which] = Some(world.checkpoint()),
                    None if which == 1 => writes[which] = world.recent(),
                    None => {
                        world.paging.plan(RECEIVER);
                        writes[which] = Some(world.progress());
                    }
                }
            }
            60..88 => (0..dice.below(12)).for_each(|_| _ = world.deliver(|alert| refusing(alert, answer))),
            88..92 => {
                let failure = Answer::Fails(FAILURES[dice.below(FAILURES.len())]);
                answer = [Answer::Takes, Answer::Takes, Answer::Takes, Answer::TakesSlowly, failure]
                    [dice.below(5)];
            }
            92..94 => is_stalled = dice.below(3) == 0,
            94..97 => {
                // Each of the old leader's writes may have landed.
                writes
                    .iter_mut()
                    .filter_map(Option::take)
                    .filter(|_| dice.below(2) == 0)
                    .for_each(|it| world.land(it));
                if stops && dice.below(2) == 0 {
                    world.stop_for_long()
                } else if alertmanager.is_some() {
                    world.begin_to_fail_over()
                } else {
                    world.fail_over()
                }
            }
            97 => backup = world.store.clone(),
            _ if goes_backward => {
                writes = Default::default();
                world.restore(backup.clone());
            }
            _ if loses_history => world.forget_history(1 + dice.below(10)),
            _ => {}
        }
    }
    writes.into_iter().flatten().for_each(|write| world.land(write));
    world.join();
    while world.answer_open(0, |_| Answer::Fails(Outcome::TimedOut)) {}
    if stops {
        world.restate();
    }
    world.run(1_000_000, |alert| refusing(alert, Answer::Takes));
    let held_up: Vec<_> = world.wrong().into_iter().filter(|id| !is_poison(&id.group)).collect();
    assert_eq!(held_up, [], "behind the pages that are refused with {refusal:?}");
    world.settle();
    world.assert_right();
    if let Some(alertmanager) = &mut alertmanager {
        alertmanager.follow(&mut world, has_stale_requests);
        alertmanager.settle(&mut world);
    }

    // A rule that stays within its bounds has every incident paged, whatever the others do.
    let firing = world.heard.iter().filter(|page| page.alert.is_firing());
    let paged: BTreeSet<_> = firing.map(|page| (id_of(&page.alert), page.alert.starts_at_unix_ms)).collect();
    let resolved = world.heard.iter().filter(|page| !page.alert.is_firing());
    let ended: BTreeSet<_> =
        resolved.map(|page| (id_of(&page.alert), page.alert.starts_at_unix_ms)).collect();
    for incident @ (id, _) in world.incidents.iter().filter(|_| loss == 0) {
        let has_room = 2 * world.incidents.iter().filter(|(other, _)| other.rule == id.rule).count() <= pages;
        assert!(!has_room || paged.contains(incident), "{incident:?} was never paged");
        let has_fired = alertmanager.as_ref().is_none_or(|it| it.fired.contains(incident));
        assert!(!has_room || has_fired, "Alertmanager never heard of {incident:?}");
        let is_over = world.firing_since(id) != Some(incident.1);
        let must_end = has_room && is_over;
        assert!(!must_end || ended.contains(incident), "the end of {incident:?} was never paged");
    }
}

#[test]
fn whatever_fails_every_incident_is_paged_and_none_resolves_early_or_stays_open() {
    let seeds = std::env::var("PAGER_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        for slice in [usize::MAX, 1 << (seed % 6)] {
            assert!(
                std::panic::catch_unwind(|| run(seed, slice, false)).is_ok(),
                "seed {seed} fails in slices of {slice}"
            );
        }
    }
}

#[test]
fn the_same_holds_through_long_stops_of_every_coordinator() {
    let seeds = std::env::var("PAGER_SEEDS").map_or(30, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let slice = if seed % 2 == 0 { usize::MAX } else { 4 };
        assert!(std::panic::catch_unwind(|| run(seed, slice, true)).is_ok(), "seed {seed} fails");
    }
}

#[test]
fn the_same_holds_at_alertmanager_and_through_takeovers_in_two_parts_and_requests_that_overlap() {
    let seeds = std::env::var("PAGER_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let fails = |seed: &u64| {
        let slice = [usize::MAX, 2, 8, 32][usize::try_from(seed / 2 % 4).unwrap()];
        std::panic::catch_unwind(|| {
            run_with(*seed, slice, seed % 2 == 1, Some(Alertmanager::default()), false)
        })
        .is_err()
    };
    // Each of these has shown a bug.
    let saved = [47, 51, 137, 182, 241, 2116, 7723, 7749, 8528];
    assert_eq!(Vec::from_iter((0..seeds).chain(saved).filter(fails)), [0; 0], "these seeds fail");
}

#[test]
fn the_same_holds_for_batches_replacements_and_incidents_that_go_past_a_storm() {
    let seeds = std::env::var("PAGER_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    let fails = |seed: &u64| {
        let slice = [usize::MAX, 2, 8, 32][usize::try_from(seed / 2 % 4).unwrap()];
        std::panic::catch_unwind(|| {
            run_with(*seed, slice, seed % 2 == 1, Some(Alertmanager::default()), true)
        })
        .is_err()
    };
    assert_eq!(Vec::from_iter((0..seeds).chain([137, 235]).filter(fails)), [0; 0], "these seeds fail");
}

#[test]
fn the_same_holds_for_groups_that_are_paged_side_by_side() {
    let seeds = std::env::var("PAGER_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let rooms = [Room::SideBySide, Room::SideBySide, Room::OtherGroup, Room::OtherRule];
    let fails = |seed: &u64| {
        let slice = [usize::MAX, 2, 8, 32][usize::try_from(seed / 2 % 4).unwrap()];
        std::panic::catch_unwind(|| {
            run_in(&rooms, *seed, slice, seed % 2 == 1, Some(Alertmanager::default()), true)
        })
        .is_err()
    };
    assert_eq!(Vec::from_iter((0..seeds).filter(fails)), [0; 0], "these seeds fail");
}

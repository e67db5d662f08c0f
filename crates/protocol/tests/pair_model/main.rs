//! Visits every state that a pair can reach with so many faults, running the real members and the real controller.
//!
//! In each state, whoever may acknowledge by itself has every acknowledged batch, and so has each disk in the stored set.
//! From each, the pair becomes whole again once the faults stop. Timeouts may come at any time, so nothing rests on them.
//!
//! A fault may come in any state. With few faults, all else may come in any order too. With more, the most urgent step is
//! taken each time but for a few *delays*. `PAIR_FAULTS=4 PAIR_DELAYS=2 cargo test --release --test pair_model` goes deeper.

#![allow(clippy::unwrap_used, reason = "a test makes its own data")]
#![allow(
    clippy::disallowed_types,
    clippy::disallowed_methods,
    reason = "no set is iterated, and the depth is a setting"
)]

mod node;
mod world;

use std::collections::{HashSet, VecDeque};
use std::hash::{Hash, Hasher};

use self::world::{Step, World};

/// No run with a few faults is this long, unless it goes round in circles.
const MAX_STEPS: usize = 300;

fn fingerprint(world: &impl Hash) -> u64 {
    let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
    world.hash(&mut hasher);
    hasher.finish()
}

/// Gives how many states there are, or the shortest way to a wrong one.
fn explore(start: &World, delays: Option<u8>) -> Result<usize, String> {
    let (mut seen, mut healing) = (HashSet::from([fingerprint(&(start, delays))]), HashSet::new());
    let (mut ways, mut queue) = (vec![None], VecDeque::from([(start.clone(), delays, 0)]));
    while let Some((world, delays, index)) = queue.pop_front() {
        let way = std::iter::successors(ways[index], |(from, _): &(usize, Step)| ways[*from]);
        let ends = || if way.clone().count() < MAX_STEPS { Ok(()) } else { Err("it never settles".into()) };
        if let Err(why) = world.check().and_then(|()| ends()).and_then(|()| heals(&world, &mut healing)) {
            let mut steps = Vec::from_iter(way.map(|(_, step)| step));
            steps.reverse();
            return Err(format!("after {steps:?}:\n{why}\n{world}"));
        }
        let mut is_urgent = true;
        for step in World::STEPS.into_iter().chain(World::FAULTS) {
            let is_free = is_urgent || matches!(step, Step::Write(_)) || World::FAULTS.contains(&step);
            let Some(left) = delays.map_or(Some(None), |it| it.checked_sub((!is_free).into()).map(Some))
            else {
                continue;
            };
            let Some(next) = world.after(step).filter(|next| *next != world) else { continue };
            is_urgent = false;
            if seen.insert(fingerprint(&(&next, left))) {
                ways.push(Some((index, step)));
                queue.push_back((next, left, ways.len() - 1));
            }
        }
    }
    Ok(seen.len())
}

/// Takes the most urgent step that does anything, until none does. `healing` has the states that are known to end well.
fn heals(start: &World, healing: &mut HashSet<u64>) -> Result<(), String> {
    let (mut world, mut steps) = (start.clone(), Vec::new());
    while healing.insert(fingerprint(&world)) {
        let next = World::STEPS
            .into_iter()
            .find_map(|step| Some((step, world.after(step).filter(|it| *it != world)?)));
        match next {
            Some((step, next)) if steps.len() < 2 * MAX_STEPS => {
                world = next;
                steps.push(step);
            }
            None if world.is_whole() => break,
            _ => return Err(format!("it is not whole after {steps:?}, in\n{world}\nfrom")),
        }
    }
    Ok(())
}

fn check(start: impl Fn(u8) -> World, faults: u8, delays: Option<u8>) {
    let setting = |name| std::env::var(name).ok().map(|it| it.parse().unwrap());
    let (faults, delays) =
        (setting("PAIR_FAULTS").unwrap_or(faults), delays.and(setting("PAIR_DELAYS").or(delays)));
    match explore(&start(faults), delays) {
        Ok(states) => println!("{states} states with {faults} faults and {delays:?} delays"),
        Err(why) => panic!("{why}"),
    }
}

#[test]
fn a_pair_loses_nothing_and_heals_in_any_order_of_events() {
    check(|faults| World::new(false, faults).healed(), 1, None);
}

#[test]
fn a_pair_loses_nothing_and_heals_after_several_faults() {
    check(|faults| World::new(false, faults).healed(), 2, Some(1));
}

#[test]
fn two_empty_disks_become_a_pair() {
    check(|faults| World::new(false, faults), 1, Some(1));
}

#[test]
fn a_lone_site_becomes_a_pair() {
    check(|faults| World::new(true, faults), 1, Some(1));
}

#[test]
fn an_old_disk_that_goes_on_before_it_has_heard_anyone_is_found_to_lose_a_batch() {
    let why = explore(&World::new(false, 2).healed().with_hasty_old_disks(), Some(2)).unwrap_err();
    assert!(why.contains("lacks an acknowledged batch"), "{why}");
}

#[test]
fn a_log_that_has_lost_only_its_last_batch_beside_a_damaged_disk_is_found_to_lose_it() {
    let why = explore(&World::new(false, 1).healed().with_short_lost_ends(), Some(1)).unwrap_err();
    assert!(why.contains("LoseEnd") && why.contains("lacks an acknowledged batch"), "{why}");
}

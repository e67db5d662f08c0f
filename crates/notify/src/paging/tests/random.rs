//! Whatever fails, the receivers end up right.

use std::collections::BTreeSet;

use proptest::test_runner::{RngAlgorithm, TestRng};

use super::world::{Answer, DOWN, REFUSES, World, alert_id, always};
use super::*;

fn answers(dice: &mut TestRng, is_webhook: bool) -> Box<dyn Fn(&Alert) -> Answer> {
    let odd = dice.random_range(0..6).to_string();
    let failure = if is_webhook {
        [DOWN, REFUSES, Answer::TakesSilently, Answer::Fails(Outcome::TimedOut)][dice.random_range(0..4)]
    } else {
        REFUSES
    };
    match dice.random_range(0..5) {
        0 => always(DOWN),
        1 => always(failure),
        2 => {
            Box::new(move |alert| if alert.labels.get("key") == Some(&odd) { failure } else { Answer::Takes })
        }
        _ => always(Answer::Takes),
    }
}

fn run(seed: u64) {
    let mut dice = TestRng::from_seed(RngAlgorithm::ChaCha, &[seed.to_le_bytes(); 4].concat());
    let capacity =
        Capacity { batch: [1, 1, 20][dice.random_range(0..3)], concurrency: [1, 4][dice.random_range(0..2)] };
    let mut world = World::with(capacity, [8, 50_000][dice.random_range(0..2)]);
    let (mut backup, mut excused, restores) = (world.disk.clone(), BTreeSet::new(), dice.random_bool(0.5));
    for _ in 0..60 {
        let (rule, first) = (["plain", "other", "keyed"][dice.random_range(0..3)], dice.random_range(0..6));
        match dice.random_range(0..24) {
            0..8 => world.turn(rule, first..first + 1),
            8 | 9 => world.turn("keyed", first..first + dice.random_range(5..130)),
            10 if world.fires(&alert_id(rule, first)) => world.publish(
                alert_id(rule, first),
                ["replaced", "held", "firing"][dice.random_range(0..3)],
                1,
            ),
            11 | 12 => world.webhook = answers(&mut dice, true),
            13 => world.alertmanager = answers(&mut dice, false),
            14 => {
                (world.saves_notes, world.answer_ms) =
                    (dice.random_bool(0.7), [10, 10, 300, 1500][dice.random_range(0..4)])
            }
            15 | 16 => world.fail_over(dice.random_bool(0.5)),
            17 => world.restart_all(),
            18 => {
                // The store takes an edit only if it also takes notes.
                world.saves_notes = true;
                world.run(30);
                world.relabel(
                    ["team = 'second'", "key = 'taken'", "route = '{{ $labels.key }}'"]
                        [dice.random_range(0..3)],
                );
            }
            19 => world.sweep(),
            20 => backup = world.disk.clone(),
            21 if restores => {
                let firing = Vec::from_iter(world.disk.stored.alerts.keys());
                excused.extend(world.incidents.keys().filter(|id| **id > backup.stored.epoch));
                world.restore(backup.clone(), dice.random_bool(0.5));
                firing
                    .into_iter()
                    .filter(|_| dice.random_bool(0.7))
                    .for_each(|id| world.publish(id, "firing", 1));
            }
            _ => world.generation().review = safezone_protocol::Review::Done,
        }
        world.run([0, 10, 50, 400, 2500][dice.random_range(0..5)]);
    }
    // Each term gives every rule a status of its own.
    ["other", "keyed"].into_iter().for_each(|rule| world.publish(AlertId::of_rule(rule), "firing", 1));
    world.settle();
    world.assert_right(&excused);
}

/// Plays every sixth seed, from the `part`th on, so that the parts run side by side. `SEEDS=A..B` runs others.
fn run_part(part: usize) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = (first.parse().unwrap()..end.parse().unwrap()).skip(part).step_by(6);
    let failed = seeds.filter(|seed| std::panic::catch_unwind(|| run(*seed)).is_err());
    assert_eq!(Vec::from_iter(failed), [0; 0], "these seeds fail");
}

mod whatever_fails_each_receiver_ends_up_holding_what_is_open_and_has_heard_of_every_incident_once {
    macro_rules! parts {
        ($($name:ident = $part:literal),*) => {$(
            #[test]
            fn $name() {
                super::run_part($part);
            }
        )*};
    }
    parts!(first = 0, second = 1, third = 2, fourth = 3, fifth = 4, sixth = 5);
}

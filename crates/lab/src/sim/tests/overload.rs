//! Fleets that have more to say than the leader, or one connection between coordinators, can take at once.

use safezone_coordinator::json::State;
use safezone_simnet::Links;

use super::*;

/// Each of 20 sites stands for so many that the answers to one question take the leader 0.8 s.
#[test]
fn answers_that_wait_in_the_leaders_own_queue_make_no_site_missing() {
    for seed in 0..4 {
        let (plan, _) = plan(seed, 20, FLOOD);
        let outcome = run(&Plan { message_us: Some(40_000), ..plan });
        let states = Vec::from_iter(outcome.record.sightings.iter().map(|seen| seen.status.status));
        assert!(states.contains(&State::Firing) && !states.contains(&State::Uncertain), "seed {seed}");
    }
}

/// One question takes the leader 1.6 s. See journal/bugs/thousands-of-sites-overload-the-leader.md.
#[test]
#[should_panic(expected = "the leader cannot keep up")]
fn a_fleet_whose_answers_take_the_leader_longer_than_a_beat_is_judged_in_time() {
    let (plan, _) = plan(0, 20, FLOOD);
    assert_eq!(run(&plan).verdict.broken, []);
    assert_eq!(
        run(&Plan { message_us: Some(80_000), ..plan }).verdict.broken,
        [],
        "the leader cannot keep up"
    );
}

/// See journal/bugs/large-fleets-are-late-under-loss.md.
#[test]
#[should_panic(expected = "too many changes are late")]
fn a_large_fleet_that_returns_under_loss_is_judged_in_time() {
    let play = |seed| {
        let (plan, crossing_ms) = plan(seed, 300, FLOOD);
        let links = Links { site_loss: "2%".parse().unwrap(), ..plan.links };
        let outage = episode(crossing_ms, 3_000, Fault::Isolate(Target::Leader, Way::Both));
        run(&Plan { links, coordinators: 1, round_trip_ms: 180..=200, episodes: vec![outage], ..plan })
            .verdict
    };
    let mut rate = promises::LossRate::default();
    for first in (0..64).step_by(8) {
        let verdicts: Vec<_> = (first..first + 8).into_par_iter().map(play).collect();
        verdicts.iter().for_each(|verdict| rate.add(verdict));
        assert!(rate.is_allowed(), "too many changes are late: {rate}");
    }
}

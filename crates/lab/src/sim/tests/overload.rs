//! Fleets that have more to say than the leader, or one connection between coordinators, can take at once.

use safezone_coordinator::json::State;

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

//! A key that is settled is served while the other keys of its rule are being cut or stored.

use safezone_protocol::Bounds;
use safezone_store::json::State::{self, Firing, Safe, Uncertain};

use crate::floods::ERRORS;
use crate::mass_changes::set_errors;
use crate::stage::Stage;

/// Bolt fires, acme is calm, and 1,500 other customers have just begun to fail.
fn in_a_storm(options: &str, slow_down: fn(&mut Stage)) -> Stage {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}{options}"));
    slow_down(&mut stage);
    (0..3).for_each(|site| stage.set(site, "acme", [1_000, 0]));
    stage.set(0, "bolt", [1_000, 900]);
    stage.run_to(40.0);
    assert_eq!(stage.answer_for("bolt"), Some("FIRING"));
    set_errors(&mut stage, 1_500, 100);
    stage
}

fn slow_to_cut(stage: &mut Stage) {
    stage.set_bounds(Bounds { slice: 1, ..Default::default() });
}

fn slow_to_store(stage: &mut Stage) {
    stage.set_bounds(Bounds { commit_bytes: 4_000, ..Default::default() });
    stage.change_ms = 10;
}

/// What a client is told of a customer in each tenth of a second, and whether only the key's own lease allows that.
fn answers(stage: &mut Stage, customer: &str, ms: u64) -> Vec<(Option<State>, bool)> {
    let mut answer = |_| {
        stage.run(100);
        let (of_rule, of_key) =
            (stage.look_up(&[customer]).map(|it| it.status), stage.key_answer_for(customer));
        assert!(of_rule.zip(of_key).is_none_or(|(one, other)| one == other), "the two leases disagree");
        (of_rule.or(of_key), of_rule.is_none())
    };
    (0..ms / 100).map(&mut answer).collect()
}

/// For each settled key, in how many of so many tenths of a second only its own lease serves it, and in how many nothing does.
fn service(options: &str, slow_down: fn(&mut Stage), tenths: u64) -> [(usize, usize); 3] {
    [("acme", Safe), ("unheard-of", Safe), ("bolt", Firing)].map(|(customer, state)| {
        let answers = answers(&mut in_a_storm(options, slow_down), customer, 100 * tenths);
        assert!(answers.iter().filter_map(|(answer, _)| *answer).all(|it| it == state));
        let count = |is_served| answers.iter().filter(|it| it.1 && it.0.is_some() == is_served).count();
        (count(true), count(false))
    })
}

#[test]
fn settled_keys_are_served_while_the_keys_of_a_storm_are_being_stored() {
    let service = service("", slow_to_store, 120);
    assert!(service.iter().all(|(by_key, silences)| *by_key > 50 && *silences == 0), "{service:?}");
}

/// The leader reads no later statements until the round is over, so that round is the last that can prove anything.
#[test]
fn settled_keys_are_served_from_the_round_in_which_the_keys_of_a_storm_are_being_cut() {
    let quick = service("", slow_to_cut, 600);
    assert!(quick.iter().all(|(by_key, _)| *by_key >= 15), "{quick:?}");
    // The last round that closes is served until 59 s, and the next until 68 s: by a key's lease, and later by its rule's.
    let slow = service("for = '10s'", slow_to_cut, 600);
    assert!(slow.iter().all(|(by_key, silences)| *by_key > 0 && *silences <= 1_000 - 680), "{slow:?}");
}

#[test]
fn a_key_that_no_later_update_mentions_is_served_for_as_long_as_the_keys_of_a_storm_are_being_cut() {
    let [calm, unknown, _] = service("", slow_to_cut, 600);
    assert!(
        [calm, unknown].iter().all(|(by_key, silences)| *by_key > 50 && *silences == 0),
        "{calm:?} {unknown:?}"
    );
}

#[test]
fn a_key_that_begins_to_fail_while_the_keys_of_a_storm_are_being_cut_is_not_safe_past_its_deadline() {
    for delay_ms in [1_000, 2_000, 3_000, 4_000] {
        let mut stage = in_a_storm("", slow_to_cut);
        stage.run(delay_ms);
        stage.set(1, "acme", [3_000, 2_000]);
        stage.run(2_900);
        let is_safe = answers(&mut stage, "acme", 10_000).iter().any(|(answer, _)| *answer == Some(Safe));
        assert!(!is_safe, "SAFE is served 3 s after a crossing in a storm");
    }
}

#[test]
fn no_key_of_a_storm_is_safe_past_its_deadline() {
    for slow_down in [slow_to_cut, slow_to_store] {
        let mut stage = in_a_storm("", slow_down);
        stage.run(3_000);
        for _ in 0..150 {
            let is_safe = |nth| stage.key_answer_for(&format!("c{nth}")) == Some(Safe);
            assert!(!(0..1_500).step_by(50).any(is_safe), "a key of the storm is SAFE");
            stage.run(100);
        }
    }
}

#[test]
fn a_key_that_turns_during_a_storm_is_not_served_as_it_was_past_its_deadline() {
    for slow_down in [slow_to_cut, slow_to_store] {
        for (customer, sums, was) in [("acme", [9_000, 8_000], Safe), ("bolt", [1_000, 0], Firing)] {
            let mut stage = in_a_storm("", slow_down);
            stage.run(4_000);
            stage.set(0, customer, sums);
            stage.run(3_000);
            let answers = answers(&mut stage, customer, 15_000);
            assert!(answers.iter().all(|(answer, _)| *answer != Some(was)), "{customer} is served as it was");
        }
    }
}

#[test]
fn a_key_is_not_safe_once_a_sites_lease_has_ended_during_a_storm() {
    for slow_down in [slow_to_cut, slow_to_store] {
        let mut stage = in_a_storm("", slow_down);
        stage.run(4_000);
        stage.cut_off.insert((2, 0));
        stage.run(10_000);
        let answers = answers(&mut stage, "acme", 20_000);
        assert!(answers.iter().all(|(it, _)| it.is_none_or(|it| it == Uncertain)), "SAFE without a site");
    }
}

#[test]
fn a_key_whose_limit_is_lowered_during_a_long_round_is_not_safe_past_its_deadline_and_the_others_are_served()
{
    for delay_ms in [500, 1_000, 1_500, 2_000, 3_000] {
        let mut stage = Stage::keyed(1, crate::rows::OWN_LIMITS);
        slow_to_cut(&mut stage);
        stage.run_to(5.0);
        crate::rows::apply_rows(&mut stage, "acme,0.9");
        stage.set(0, "acme", [1_000, 300]);
        stage.run_to(40.0);
        set_errors(&mut stage, 1_500, 900);
        stage.run(delay_ms);
        crate::rows::apply_rows(&mut stage, "acme,0.01");
        stage.run(3_000);
        assert_eq!(stage.key_answer_for("unheard-of"), Some(Safe), "after {delay_ms} ms");
        let is_safe = answers(&mut stage, "acme", 10_000).iter().any(|(answer, _)| *answer == Some(Safe));
        assert!(!is_safe, "SAFE is served 3 s after an edit that came {delay_ms} ms into a storm");
    }
}

//! A leader gives way if it both waits for a processor and fails to serve.

use safezone_protocol::Bounds;

use crate::floods::ERRORS;
use crate::mass_changes::set_errors;
use crate::stage::Stage;

/// So many coordinators have served a rule. Now its keys cross, and the leader needs half a minute to cut them.
fn falling_behind(coordinators: u8) -> Stage {
    let mut stage = Stage::keyed(coordinators, ERRORS);
    stage.set_bounds(Bounds { slice: 1, ..Default::default() });
    stage.run_to(5.0);
    leaders_during(&mut stage, 100, &[100]);
    set_errors(&mut stage, 3_000, 100);
    stage
}

/// Runs with so many percent of a processor for each coordinator, and gives the second at which each new leader began.
fn leaders_during(stage: &mut Stage, ms: u64, percents: &[u64]) -> Vec<u64> {
    let mut has_a_new_leader = |_: &u64| {
        percents.iter().enumerate().for_each(|(id, percent)| stage.note_processor_time(id, *percent));
        stage.run(10).contains(" leads")
    };
    (0..ms).step_by(10).filter(|ms| has_a_new_leader(ms)).map(|ms| ms / 1_000).collect()
}

#[test]
fn a_starved_leader_gives_way_as_soon_as_a_rule_has_no_status() {
    let mut stage = falling_behind(3);
    assert_eq!(leaders_during(&mut stage, 4_000, &[10, 100, 100]).len(), 1, "the starved leader stays");
}

#[test]
fn a_leader_that_has_a_processor_keeps_its_lead_however_far_it_is_behind() {
    let mut stage = falling_behind(3);
    assert_eq!(leaders_during(&mut stage, 10_000, &[60, 100, 100]), [0; 0], "an overloaded leader gives way");
    assert_eq!(stage.answer_for("c7"), None);
}

#[test]
fn a_starved_leader_keeps_its_lead_while_it_serves_every_rule_or_has_no_standby() {
    let mut stage = Stage::keyed(3, ERRORS);
    stage.run_to(5.0);
    assert!(leaders_during(&mut stage, 10_000, &[10, 100, 100]).is_empty());
    assert!(leaders_during(&mut falling_behind(1), 10_000, &[10]).is_empty());
}

#[test]
fn coordinators_that_are_all_starved_do_not_pass_the_lead_around() {
    let mut stage = falling_behind(3);
    let takeovers = leaders_during(&mut stage, 28_000, &[10, 10, 10]);
    assert!(takeovers.len() == 2 && takeovers[1] >= takeovers[0] + 20, "new leaders at {takeovers:?} s");
}

//! A site restarts while the leader is fetching something large from it.

use crate::floods::{ERRORS, junk};
use crate::stage::{KEYED_CONFIG, Stage};

/// The next process is asked the same query, and its answer has other bytes: it lacks the older ticks.
/// In the earlier restarts, it is the query that was on its way.
#[test]
fn a_site_that_restarts_while_its_answer_is_fetched_does_not_hold_up_the_rule() {
    let config = |groups| format!("lease = '4s'\n{KEYED_CONFIG}{ERRORS}for = '24s'\nmax_groups = {groups}");
    for restart_ms in [350, 300, 250, 100] {
        let mut stage = Stage::with_config(1, &config(4_000));
        for nth in 0..1_500 {
            let sums = [[25, 25], [60, 0], [300 + 3_777 * nth as i128, 0]];
            (0..3).for_each(|site| stage.set(site, &junk(nth, 8), sums[site]));
        }
        stage.set(0, "failing", [100, 100]);
        stage.run_to(9.3);
        stage.apply_rules(&config(4_001));
        stage.run(restart_ms);
        stage.restart_with(2, true);
        stage.run(1_000);
        assert_eq!(stage.answer_for("acme"), Some("SAFE"), "after a restart at {restart_ms} ms");
    }
}

/// A replica serves under a lease only once the store has the lease's epoch. See journal/bugs/no-rules-no-lease.md.
#[test]
fn a_new_leader_with_no_rules_has_a_lease_that_can_be_served() {
    let mut stage = Stage::with_config(1, "fields = { status.type = 'number' }");
    stage.run(20_000);
    let stored = stage.back_up().epoch;
    let (coordinator, now) = stage.first();
    assert!(stored >= coordinator.view(now).unwrap().epoch, "the store never reaches the lease's epoch");
}

/// It must not pass for a healthy pager with nothing to watch.
#[test]
fn a_leader_whose_store_has_lost_every_rule_has_no_lease_that_can_be_served() {
    let mut stage = Stage::with_config(1, "fields = { status.type = 'number' }");
    stage.run(5_000);
    let backup = stage.back_up();
    stage.apply_rules(&crate::stage::config("10s", ""));
    stage.run(5_000);
    stage.restore(backup);
    stage.run(5_000);
    let stored = stage.back_up().epoch;
    let (coordinator, now) = stage.first();
    assert!(coordinator.view(now).is_none_or(|view| stored < view.epoch));
}

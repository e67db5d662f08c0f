//! A site restarts while the leader is fetching something large from it.

use safezone_protocol::store::Maintenance;

use crate::floods::{ERRORS, junk};
use crate::mass_changes::{OTHER, config_with};
use crate::stage::{CALM, KEYED_CONFIG, SKEWED, Stage};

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

/// Every node has lost power. Gives the time from the sites' return until a rule with a long `for` has a status again,
/// if a site's next reports are lost from some moment on.
fn ms_until_served(keys: usize, (site, loss_ms): (usize, u64)) -> Option<u64> {
    let mut stage = Stage::with_config(1, &format!("lease = '4s'\n{KEYED_CONFIG}{ERRORS}for = '24s'"));
    for (key, site) in (0..keys).flat_map(|key| (0..3).map(move |site| (key, site))) {
        stage.set(site, &format!("calm-{key}"), if key % 3 == site { [1, 1] } else { [100, 0] });
    }
    stage.run(6_200);
    (0..3).for_each(|site| stage.set(site, "failing", [100, 90]));
    stage.restore(stage.back_up());
    (0..3).for_each(|site| stage.restart_with(site, true));
    (0..10_000).step_by(50).find(|since_ms| {
        stage.lost_reports[site] += if *since_ms == loss_ms { 2 } else { 0 };
        stage.run(50);
        stage.answer_for("acme").is_some()
    })
}

/// Real sites take the rest of the 3 s to link again.
#[test]
fn a_slow_rule_soon_has_a_status_after_a_blackout_although_reports_are_lost() {
    for (keys, site) in [(0, 0), (900, 0), (900, 2)] {
        for loss_ms in (1_000..1_700).step_by(100) {
            let took_ms = ms_until_served(keys, (site, loss_ms));
            assert!(took_ms.is_some_and(|ms| ms < 2_400), "{took_ms:?} after a loss at {loss_ms} ms");
        }
    }
}

/// The last cut still leaves out the first site, and the next waits for the second until the status is about to lapse.
#[test]
fn maintenance_that_moves_on_to_the_next_site_makes_nothing_uncertain() {
    let mut stage = Stage::settled(1);
    let leave = Maintenance { until_unix_ms: u64::MAX / 2, reason: String::new() };
    stage.edit_fleet(|fleet| fleet.sites.iter_mut().for_each(|it| it.maintenance = Some(leave.clone())));
    for (site, window) in [(1, SKEWED), (2, CALM)] {
        stage.cut_off.insert((site, 0));
        stage.windows[0] = window;
        stage.run(8_000);
        stage.cut_off.clear();
        stage.redial(site);
        stage.run(4_000);
    }
    assert!(stage.has_paged() && !stage.was_uncertain_since(5.0));
}

/// Its sites speak at every beat, for the sake of the keyed rule.
#[test]
fn a_slow_rule_is_checked_only_through_a_tick_at_which_it_is_judged() {
    let mut stage = Stage::with_config(1, &config_with(&format!("{ERRORS}{OTHER}for = '10s'")));
    stage.set(0, "acme", [2_000, 2_000]);
    stage.run(20_000);
    for _ in 0..10 {
        stage.run(1_000);
        let (leader, now) = stage.first();
        let checked =
            leader.view(now).unwrap().rules.iter().find(|it| it.name == "other").unwrap().checked_through;
        assert_eq!(checked.0 % 90, 0);
    }
}

/// Each of 300 keys stands for thousands. See journal/bugs/cold-start-with-a-long-history-is-late.md.
#[test]
#[should_panic(expected = "a calm key waits for the storm")]
fn a_calm_key_is_served_in_time_after_every_coordinator_has_restarted_in_a_storm() {
    let [few, many] = [3, 300].map(|keys| {
        let mut stage = Stage::keyed(1, ERRORS);
        (0..keys).for_each(|nth| stage.set(0, &format!("c{nth}"), [1_000, 900]));
        stage.run(5_000);
        stage.restore(stage.back_up());
        stage.set_bounds(safezone_protocol::Bounds { slice: 1, ..Default::default() });
        stage.run(3_000);
        stage.answer_for("acme")
    });
    assert_eq!(few, Some("SAFE"));
    assert_eq!(many, Some("SAFE"), "a calm key waits for the storm");
}

//! What people are shown of a calm rule rests on recent sums.

use crate::stage::Stage;

/// The estimate a lease after errors have ended that stayed far under the limit, and what was said meanwhile.
fn after_a_burst(value: &str, limit: &str) -> (f64, String) {
    let rule = format!("fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = '{value}'\nabove = {limit}");
    let mut stage = Stage::with_config(1, &rule);
    stage.windows = [[1_000, 10]; 3];
    stage.run(30_000);
    stage.windows = [[1_000, 0]; 3];
    let story = stage.run(10_000);
    let (leader, now) = stage.first();
    (leader.view(now).unwrap().rules[0].estimate.unwrap(), story)
}

#[test]
fn the_estimate_of_a_total_is_at_most_a_lease_old_and_costs_no_message() {
    let (estimate, story) = after_a_burst("sum(x > 0)", "1000");
    assert!(estimate == 0.0, "the estimate is still {estimate}");
    assert_eq!(story.lines().count(), after_a_burst("mean(x > 0)", "0.5").1.lines().count(), "{story}");
}

#[test]
fn the_estimate_of_a_mean_is_at_most_a_lease_old() {
    let (estimate, _) = after_a_burst("mean(x > 0)", "0.5");
    assert!(estimate == 0.0, "the estimate is still {estimate}");
}

/// Site 0 was quiet at the last cut, seven windows ago. Since then all have had the same traffic.
#[test]
fn a_total_compares_its_sites_with_a_recent_window_and_not_with_an_old_cut() {
    for (surge, moves) in [([500; 3], vec![400.0; 3]), ([100, 1_000, 100], vec![900.0])] {
        let mut stage =
            Stage::with_config(1, "[[rule]]\nname = 'r'\nvalue = 'count()'\nwindow = '10s'\nabove = 1000");
        for (counts, ms) in [([0, 100, 100], 5_000), ([100; 3], 70_000), (surge, 3_000)] {
            stage.windows = counts.map(|count| [count, 0]);
            stage.run(ms);
        }
        let found = stage.last_change.as_ref().unwrap().status.decision().unwrap();
        assert_eq!(Vec::from_iter(found.movers.iter().map(|mover| mover.moved_by)), moves);
    }
}

//! The estimate that people are shown is over sums that are at most a lease old.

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

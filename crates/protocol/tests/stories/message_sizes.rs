//! No message is longer than its receiver takes, and the room in one goes to the rules that need it.

use safezone_protocol::Bounds;

use crate::floods::{ERRORS, acme_fires_in_time, junk, settled};
use crate::stage::Stage;

/// So many more keyed rules with this value.
fn other_rules(count: usize, value: &str) -> String {
    let rule = |nth| {
        format!("\n[[rule]]\nname = 'r{nth}'\nby = ['customer']\nvalue = '{value}'\nabove = 0.9{nth}1\n")
    };
    (0..count).map(rule).collect()
}

#[test]
fn an_order_for_many_long_keys_that_fire_is_short() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}max_key_bytes = 1024"));
    stage.store_firing((0..18_000).map(|nth| junk(nth, 1_000)));
    stage.run(6_000);
    assert!(stage.longest_order < 18_000 * 3, "{} bytes", stage.longest_order);
    assert!(acme_fires_in_time(&mut stage, 1));
}

#[test]
fn idle_rules_do_not_hold_up_one_that_has_a_storm() {
    let mut stage = settled(&other_rules(49, "count()"), Bounds::default());
    (0..1_000).for_each(|nth| stage.set(1, &junk(nth, 240), [200, 100]));
    assert_eq!(stage.run(3_000).matches("\"} FIRING").count(), 1_000);
}

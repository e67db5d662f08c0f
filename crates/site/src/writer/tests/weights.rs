//! Weights that could make a sum overflow.

use safezone_protocol::Caveat;

use super::rules::install;
use super::{MEAN_OF_X, Site};
use crate::inbox::Refusal;

const HEAVY: &str = "{\"x\": 1000000000000, \"w\": 4294967295}\n";

fn config(statistic: &str) -> String {
    format!("weight_field = 'w'\n{}", MEAN_OF_X.replace("mean", statistic))
}

#[test]
fn a_window_takes_only_so_much_weight_also_across_a_restart() {
    for config in [config("variance"), config("variance") + "by = ['x']"] {
        let mut site = Site::new(&config);
        site.take(HEAVY);
        site.restart_with(&config);
        assert!(matches!(site.offer(None, HEAVY), Err(Refusal::TooHeavy)));
        site.take(&"{\"x\": 1000000, \"w\": 4294967295}\n{\"x\": 1000000000000}\n".repeat(1000));
        site.idle(6);
        site.take(HEAVY);
    }
}

#[test]
fn a_new_rule_is_not_filled_with_weights_that_only_the_old_one_had_room_for() {
    let mut site = Site::new(&config("mean"));
    site.take(&HEAVY.repeat(50_000));
    install(&mut site, &config("variance"));
    assert_eq!(site.window(), (vec![0; 3], Some(Caveat::ShortLog)));
}

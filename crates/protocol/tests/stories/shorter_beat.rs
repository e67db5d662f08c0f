//! An edit of `coordinators_apart` shortens the beat, and the first round after it is at a tick whose groups no site has kept.
//! See journal/bugs/edit-of-a-setting-doubts-firing-keys.md.

use crate::stage::Stage;

/// Whether any status becomes UNCERTAIN, if 1,000 keys fire, large reports are slow, and one site's are held up at first.
fn is_doubted(apart: &str, edit_at_s: f64, bulk_delay_ms: u64, held_up_ms: u64) -> bool {
    let mut stage = Stage::keyed(1, "value = 'mean(status >= 500)'\nabove = 0.05");
    for key in 1..=1_000_u128 {
        let name = format!("{:x}", key.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835));
        (0..3).for_each(|site| stage.set(site, &name, [10, 9]));
    }
    stage.run_to(edit_at_s);
    assert_eq!(stage.stored_alerts(), 1_000);
    (stage.bulk_delay_ms, stage.held_up) = (bulk_delay_ms, Some(0));
    stage.apply_rules(&format!("coordinators_apart = '{apart}'\n{}", stage.rules().source()));
    stage.run(held_up_ms);
    stage.held_up = None;
    stage.run(5_000);
    stage.was_uncertain_since(10.0)
}

#[test]
fn firing_keys_are_not_doubted_for_a_round_without_sums_if_a_whole_one_is_at_hand() {
    assert!(!is_doubted("70ms", 10.1, 1_300, 500));
}

#[test]
fn firing_keys_are_not_doubted_after_an_edit_that_leaves_the_beat_alone() {
    assert!(!is_doubted("1ms", 10.1, 1_300, 0));
}

#[test]
fn firing_keys_are_not_doubted_while_the_first_whole_round_of_a_shorter_beat_is_on_its_way() {
    for edit_at_s in (101..116).map(|tenths| f64::from(tenths) / 10.0) {
        assert!(!is_doubted("30ms", edit_at_s, 1_300, 0), "an edit at {edit_at_s} s doubts the firing keys");
    }
}

#[test]
#[should_panic(expected = "the firing keys are doubted")]
fn firing_keys_are_not_doubted_however_long_the_streams_of_a_shorter_beat_take_to_start() {
    assert!(!is_doubted("1ms", 10.1, 2_600, 0), "the slow reports are enough");
    assert!(!is_doubted("30ms", 10.1, 2_600, 0), "the firing keys are doubted");
}

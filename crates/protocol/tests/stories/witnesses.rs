//! A keyed rule that fires on silence, at sites that have too many keys to push them all.

use safezone_protocol::Bounds;

use crate::incidents::told;
use crate::stage::Stage;
use crate::tell::changes;

/// Each site has successes from 50 customers. It pushes them all if they are `few_keys` or fewer.
fn settled(few_keys: usize) -> Stage {
    let mut stage = Stage::keyed(1, "value = 'sum(status < 500)'\nbelow = 1\n");
    stage.set_bounds(Bounds { few_keys, ..Bounds::default() });
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    set_all(&mut stage, 1_000);
    stage.run(30_000);
    // The stage begins with a past in which nobody had a success.
    stage.changes.clear();
    stage
}

fn set_all(stage: &mut Stage, successes: i128) {
    for (site, key) in (0..3).flat_map(|site| (0..50).map(move |key| (site, key))) {
        stage.set(site, &format!("key-{key}"), [successes; 2]);
    }
}

/// The messages of a minute in which every key's sums change at every beat.
fn messages_of_a_busy_minute(stage: &mut Stage) -> usize {
    let beat = |beat: i128| {
        set_all(stage, 1_000 + beat);
        stage.run(1_500).matches('→').count()
    };
    (0..40).map(beat).sum()
}

#[test]
fn sites_with_many_keys_only_send_heartbeats_while_each_key_has_records() {
    assert!(messages_of_a_busy_minute(&mut settled(10)) <= 3 * 7);
    assert!(messages_of_a_busy_minute(&mut settled(50)) >= 3 * 40);
}

#[test]
fn a_key_fires_once_it_has_no_witness_and_until_it_is_forgotten() {
    let mut stage = settled(10);
    (0..2).for_each(|site| stage.set(site, "key-7", [0, 0]));
    assert_eq!(changes(&stage.run(60_000)), [""; 0]);
    stage.set(2, "key-7", [0, 0]);
    assert_eq!(changes(&stage.run(3_000)), ["{customer=\"key-7\"} FIRING", "FIRING"]);
    stage.customers.iter_mut().for_each(|customers| _ = customers.remove("key-7"));
    assert_eq!(changes(&stage.run(3_000)), ["{customer=\"key-7\"} SAFE", "SAFE"]);
}

#[test]
fn a_key_pages_only_once_the_floor_of_its_dead_witness_has_left_the_window() {
    let mut stage = settled(10);
    (0..2).for_each(|site| stage.set(site, "key-7", [0, 0]));
    stage.run(15_000);
    stage.cut_off.insert((2, 0));
    // Its last word is a floor, which vouches for only some of its records. That leaves the window as they would.
    stage.run(450_000);
    assert_eq!(told(&stage), [""; 0]);
    stage.run(170_000);
    assert_eq!(told(&stage), ["firing"]);
}

#[test]
fn a_silent_key_pages_at_once_beside_a_missing_site_that_never_had_it() {
    let mut stage = settled(10);
    stage.set(0, "new", [1_000; 2]);
    stage.run(15_000);
    stage.cut_off.insert((2, 0));
    stage.run(15_000);
    stage.set(0, "new", [0, 0]);
    stage.run(3_000);
    assert_eq!(told(&stage), ["firing"], "it waits for a site that never had it");
}

/// A known issue: see journal/bugs/count-below-a-large-limit-outgrows-the-book.md.
#[test]
#[should_panic(expected = "each key takes a statement at each site")]
fn keys_that_no_single_site_can_vouch_for_take_fewer_statements_than_they_have_sites() {
    let mut stage = Stage::keyed(1, "value = 'sum(status < 500)'\nbelow = 1500\n");
    stage.set_bounds(Bounds { few_keys: 10, statements: 120, ..Bounds::default() });
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    set_all(&mut stage, 1_000);
    stage.run(30_000);
    let is_safe = |key| stage.answer_for(&format!("key-{key}")) == Some("SAFE");
    assert!((0..50).any(is_safe));
    assert!((0..50).all(is_safe), "each key takes a statement at each site");
}

#[test]
fn a_key_that_the_book_has_no_room_for_pages_when_its_records_stop() {
    let mut stage = Stage::keyed(1, "value = 'sum(status < 500)'\nbelow = 1500\n");
    stage.set_bounds(Bounds { few_keys: 10, statements: 120, ..Bounds::default() });
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    set_all(&mut stage, 1_000);
    stage.run(30_000);
    let mut keys = (0..50).map(|key| format!("key-{key}"));
    let left_out = keys.find(|key| stage.answer_for(key) == Some("UNCERTAIN")).unwrap();
    for records in [400, 100, 20] {
        (0..3).for_each(|site| stage.set(site, &left_out, [records; 2]));
        stage.run(3_000);
    }
    assert_eq!(stage.answer_for(&left_out), Some("FIRING"));
}

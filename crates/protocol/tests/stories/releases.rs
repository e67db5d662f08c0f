//! A pushed key goes back to floors only if those would stand for long, and that takes no reply of its own.

use crate::groups::{ERRORS, FAILING, settled};
use crate::stage::Stage;

const BEAT_MS: u64 = 1_500;

/// acme fires, so every site speaks at every beat. There are too many keys to push them all.
fn speaking() -> Stage {
    let mut stage = settled(1, ERRORS);
    for (site, key) in (0..3).flat_map(|site| (0..600).map(move |key| (site, key))) {
        stage.set(site, &format!("calm-{key}"), [1_000, 0]);
    }
    (0..3).for_each(|site| stage.set(site, "acme", FAILING));
    stage.run(40_000);
    stage
}

/// A debt has every site push dune. Its errors then grow by so many at each of 30 beats. Gives the transcript.
fn with_errors_growing_by(step: i128) -> String {
    let mut stage = speaking();
    stage.set(0, "dune", [20_000, 0]);
    let beat = |nth: i128| {
        stage.set(2, "dune", [3_000, 300 + nth * step]);
        stage.run(BEAT_MS)
    };
    (0..30).map(beat).collect()
}

#[test]
fn the_reply_to_a_release_goes_with_the_next_update() {
    let transcript = with_errors_growing_by(0);
    let (_, after) = transcript.split_once("c0 → site-2  lend for").expect(&transcript);
    let reply = after.lines().find(|line| line.contains("site-2 → c0")).expect(&transcript);
    assert!(reply.contains("lends") && reply.contains("no change"), "{transcript}");
    assert!(!transcript.contains("probe"), "{transcript}");
}

#[test]
fn a_key_that_is_heading_for_its_limit_stays_pushed() {
    let transcript = with_errors_growing_by(80);
    assert!(transcript.contains("dune\"} FIRING") && !transcript.contains("lend for"), "{transcript}");
}

/// How many orders one site gets in two minutes in which 300 keys fire, each with about so many records at each site.
fn orders_while_keys_fire(records: i128) -> usize {
    let mut stage = speaking();
    let mut beat = |nth: i128| {
        for (site, key) in (0..3).flat_map(|site| (0..300).map(move |key| (site, key))) {
            stage.set(site, &format!("broken-{key}"), [records + nth % 2; 2]);
        }
        stage.run(BEAT_MS)
    };
    assert!(String::from_iter((0..4).map(&mut beat)).contains("FIRING"));
    String::from_iter((0..80).map(beat)).matches("c0 → site-2").count()
}

#[test]
fn keys_that_fire_get_floors_only_if_their_sums_change_often() {
    assert_eq!(orders_while_keys_fire(20), 0);
    assert!(orders_while_keys_fire(2_000) > 2);
}

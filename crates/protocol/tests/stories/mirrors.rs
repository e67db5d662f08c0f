//! Takeovers by standbys that mirror the ledger. Each site has debts for 5,000 keys, which take it 35 kB to state.

use safezone_protocol::Bounds;

use crate::floods::{ERRORS, acme_fires_in_time, junk};
use crate::stage::{KEYED_CONFIG, Stage};
use crate::tell::changes;

const DEBTS: usize = 5_000;

fn indebted() -> Stage {
    let mut stage = Stage::keyed(3, ERRORS);
    (0..3 * DEBTS).for_each(|nth| stage.set(nth % 3, &junk(nth, 0), [1, 1]));
    stage.run(8_000);
    assert!(stage.site_bytes.iter().all(|bytes| *bytes > 30_000));
    stage
}

/// Has every site change a debt at so many beats.
fn change_debts(stage: &mut Stage, beats: usize) {
    for beat in 0..beats {
        (0..3).for_each(|site| stage.set(site, &junk(site, 0), [[9, 9], [1, 0]][beat % 2]));
        stage.run(1_500);
    }
}

/// Stops the leader, lets any other go on, and gives the most bytes that a site has in the next 3 s.
fn take_over(stage: &mut Stage) -> usize {
    let (leader, term) = (stage.back_up().leader, stage.back_up().term);
    (stage.dead, stage.site_bytes) = (leader.map(|it| it.0), [0; 3]);
    let transcript = stage.run(3_000);
    assert!(stage.back_up().term > term && changes(&transcript) == ["SAFE"], "{transcript}");
    stage.site_bytes.into_iter().max().unwrap()
}

#[test]
fn takeovers_in_a_row_cost_a_site_no_restating() {
    let mut stage = indebted();
    for _ in 0..4 {
        change_debts(&mut stage, 2);
        let bytes = take_over(&mut stage);
        assert!(bytes < 2_000, "{bytes} bytes");
    }
    assert!(acme_fires_in_time(&mut stage, 1));
}

#[test]
fn a_small_site_goes_on_pushing_its_keys_under_a_rule_that_fires_on_silence() {
    let mut stage = Stage::keyed(3, "value = 'sum(status)'\nbelow = 1\n");
    stage.customers = Default::default();
    (0..3 * 800).for_each(|nth| stage.set(nth % 3, &junk(nth, 0), [5, 5]));
    stage.run(10_000);
    let bytes = take_over(&mut stage);
    assert!(bytes < 2_000, "{bytes} bytes");
}

#[test]
fn a_site_sends_the_updates_that_the_last_leader_did_not_pass_on() {
    let mut stage = indebted();
    stage.loses_mirroring = true;
    // Neither of these two sites has enough records to take the key across by itself.
    stage.set(0, "cove", [60, 60]);
    stage.run(3_000);
    let bytes = take_over(&mut stage);
    assert!(bytes < 2_000, "{bytes} bytes");
    stage.set(1, "cove", [60, 0]);
    assert_eq!(changes(&stage.run(3_000)), ["{customer=\"cove\"} FIRING", "FIRING"]);
}

#[test]
fn a_standby_that_is_far_behind_gets_a_snapshot_and_until_then_costs_only_bytes() {
    for (catching_up_ms, expected) in [(0, 30_000..50_000), (15_000, 0..2_000)] {
        let mut stage = indebted();
        stage.loses_mirroring = true;
        change_debts(&mut stage, 70);
        stage.loses_mirroring = false;
        stage.run(catching_up_ms);
        let bytes = take_over(&mut stage);
        assert!(expected.contains(&bytes), "{bytes} bytes");
        assert!(acme_fires_in_time(&mut stage, 1));
    }
}

/// Slow rules are added, and the leader reads one small report in each step. Six seconds after their tick it is still at it.
#[test]
fn a_leader_that_is_behind_still_sends_snapshots() {
    let mut stage = Stage::keyed(3, ERRORS);
    stage.set_bounds(Bounds { changes_per_step: 1, report_bytes: 300, ..Bounds::default() });
    stage.loses_mirroring = true;
    (0..3 * DEBTS).for_each(|nth| stage.set(nth % 3, &junk(nth, 0), [1, 1]));
    stage.run(30_000);
    change_debts(&mut stage, 70);
    stage.run_to(145.0);
    let decoded = stage.coordinator(0).0.work().statements;
    let slow = |nth| format!("[[rule]]\nname = 'slow-{nth}'\nby = ['customer']\nfor = '1m'\n{ERRORS}");
    stage.apply_rules(&format!("{KEYED_CONFIG}{ERRORS}{}", String::from_iter((0..16).map(slow))));
    stage.run_to(153.2);
    stage.loses_mirroring = false;
    stage.run(1_500);
    let (leader, now) = stage.coordinator(0);
    assert!(leader.progress(now).iter().any(|it| it.undecoded_bytes > 5_000), "the leader has caught up");
    let mirrored = stage.coordinator(1).0.mirrored_statements();
    let of_slow_rules = leader.work().statements - decoded;
    assert!(mirrored > of_slow_rules + 2 * DEBTS, "the standby has {mirrored} statements");
}

#[test]
fn mirrored_statements_prove_nothing_until_their_site_has_been_heard() {
    let mut stage = indebted();
    stage.cut_off.extend([(2, 0), (2, 1), (2, 2)]);
    stage.set(2, "acme", [9_000, 9_000]);
    stage.dead = Some(0);
    let changes = changes(&stage.run(4_000));
    assert!(!changes.iter().any(|it| it == "SAFE"), "the new leader says SAFE");
    assert!(changes[0].starts_with("UNCERTAIN"), "{changes:?}");
}

#[test]
fn an_update_that_would_keep_a_standby_from_its_pings_is_mirrored_in_parts() {
    let mut stage = indebted();
    (0..140_000).for_each(|nth| stage.set(2, &format!("y{nth}"), [1, 1]));
    stage.run(6_000);
    assert!(stage.work_of_step.statements < 60_000, "{:?}", stage.work_of_step);
    let bytes = take_over(&mut stage);
    assert!(bytes < 2_000, "{bytes} bytes");
}

#[test]
fn a_takeover_between_the_parts_of_an_update_loses_none_of_them() {
    for steps in 0..40 {
        let mut stage = Stage::keyed(3, ERRORS);
        stage.set_bounds(Bounds { changes_per_step: 1, report_bytes: 2_000, ..Bounds::default() });
        stage.run_to(5.9);
        (0..1_500).for_each(|nth| stage.set(0, &format!("c{nth}"), [200, 100]));
        stage.run(200 + 10 * steps);
        stage.dead = stage.back_up().leader.map(|it| it.0);
        stage.run(8_000);
        assert_eq!(stage.stored_alerts(), 1_500, "after {steps} steps");
    }
}

/// The keys that fire are at one site, so the others push them with no rows.
#[test]
fn a_snapshot_has_each_statement_once() {
    let mut stage = indebted();
    stage.loses_mirroring = true;
    (0..1_000).for_each(|nth| stage.set(0, &format!("c{nth}"), [200, 100]));
    change_debts(&mut stage, 70);
    (stage.loses_mirroring, stage.mirror_bytes) = (false, 0);
    stage.run(15_000);
    let each = stage.mirror_bytes as f64 / (2 * (3 * DEBTS + 1_000)) as f64;
    assert!(each < 15.0, "{each} bytes for a statement");
    (stage.dead, stage.site_bytes) = (stage.back_up().leader.map(|it| it.0), [0; 3]);
    stage.run(3_000);
    assert!(stage.site_bytes.iter().all(|bytes| *bytes < 10_000), "{:?}", stage.site_bytes);
    assert_eq!(stage.answer_for("c0"), Some("FIRING"));
}

#[test]
fn a_standby_with_a_mirror_takes_over_before_one_that_has_none_and_just_as_soon() {
    let takeovers = [1, 2].map(|restarted| {
        let mut stage = indebted();
        stage.loses_mirroring = true;
        stage.restart_coordinator(restarted);
        stage.run(3_000);
        stage.dead = Some(0);
        (0..200).find_map(|steps| {
            stage.run(10);
            Some((stage.back_up().leader.filter(|it| it.0 != 0)?.0, steps))
        })
    });
    let [Some((2, steps)), Some((1, usual))] = takeovers else { panic!("{takeovers:?}") };
    assert_eq!(steps, usual);
}

#[test]
fn a_new_leader_catches_its_copies_up_a_slice_at_a_time() {
    let mut stage = indebted();
    stage.loses_mirroring = true;
    (0..3 * 60).for_each(|nth| stage.set(nth % 3, &junk(nth, 0), [9, 9]));
    stage.run(3_000);
    stage.set_bounds(Bounds { changes_per_step: 30, ..Bounds::default() });
    stage.dead = Some(0);
    while stage.coordinator(1).0.leader().is_none_or(|it| it.0 != 1) {
        stage.run(10);
    }
    stage.are_busy = true;
    stage.run(300);
    stage.are_busy = false;
    let leaves_answers_unread = |_: &u32| {
        stage.run(10);
        let (standby, now) = stage.coordinator(1);
        standby.progress(now).iter().any(|rule| rule.undecoded_bytes > 0)
    };
    assert_eq!((0..2).filter(leaves_answers_unread).count(), 2);
    assert!(acme_fires_in_time(&mut stage, 1));
}

#[test]
fn a_site_whose_digest_is_not_that_of_the_copy_states_everything_again() {
    let mut stage = indebted();
    stage.forgery = Some(|report| {
        let first =
            report.ledgers.iter_mut().filter(|(_, it)| it.stream.attempt == 0 && it.chunk.offset == 0);
        // The answer to the offer begins with its length, and ends with the digest.
        for bytes in first.map(|(_, it)| &mut it.chunk.bytes).filter(|it| !it.is_empty()) {
            let last = usize::from(bytes[0]);
            bytes[last] ^= 1;
        }
    });
    take_over(&mut stage);
    assert!(stage.site_bytes[0] < 2_000 && stage.site_bytes[2] > 30_000, "{:?}", stage.site_bytes);
    assert!(acme_fires_in_time(&mut stage, 2));
}

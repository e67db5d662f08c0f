//! The first seeds of the kinds of sweep that no other test runs.

use std::ops::Range;

use super::*;

fn assert_keep_the_promises(seeds: Range<u64>, generator: &Generator) -> Vec<Verdict> {
    let judge = |seed: u64| {
        let name = generator.kinds().fold(seed.to_string(), |name, kind| format!("{name}-{kind}"));
        let arguments =
            generator.kinds().fold(format!("--seed {seed}"), |all, kind| format!("{all} --{kind}"));
        assert_keeps_the_promises_or_is_known(&generator.draw(seed), &name, &arguments)
    };
    seeds.into_par_iter().map(judge).collect()
}

#[test]
fn the_first_12_fleets_whose_keys_turn_often_break_no_promise() {
    assert_keep_the_promises(0..12, &Generator { is_dense: true, ..Generator::default() });
}

#[test]
fn the_first_12_fleets_with_takeovers_in_a_row_break_no_promise() {
    assert_keep_the_promises(0..12, &Generator { has_successions: true, ..Generator::default() });
}

#[test]
fn the_first_12_fleets_with_an_event_in_each_absence_break_no_promise() {
    assert_keep_the_promises(0..12, &Generator { has_gaps: true, ..Generator::default() });
}

#[test]
fn the_first_12_fleets_that_start_on_wrong_clocks_break_no_promise() {
    assert_keep_the_promises(0..12, &Generator { has_wrong_clocks: true, ..Generator::default() });
}

#[test]
fn the_first_24_fleets_with_backlogs_break_no_promise() {
    let generator = Generator { has_backlogs: true, ..Generator::default() };
    assert_keep_the_promises(0..12, &generator);
    assert_keep_the_promises(12..24, &Generator { has_checkpoints: true, ..generator });
}

#[test]
fn the_first_20_fleets_with_real_sources_and_backlogs_break_no_promise() {
    assert_keep_the_promises(
        0..20,
        &Generator { has_sources: true, has_backlogs: true, ..Generator::default() },
    );
}

#[test]
fn the_first_fleet_of_800_sites_breaks_no_promise() {
    assert_keep_the_promises(0..1, &Generator { is_large: true, ..Generator::default() });
}

#[test]
fn the_first_24_fleets_whose_store_is_restored_break_no_promise() {
    assert_keep_the_promises(0..24, &Generator { has_restores: true, ..Generator::default() });
}

#[test]
fn the_first_48_fleets_of_pairs_break_no_promise() {
    let generator = Generator { has_pairs: true, ..Generator::default() };
    assert_keep_the_promises(0..32, &generator);
    assert_keep_the_promises(32..48, &Generator { has_restores: true, ..generator });
}

#[test]
fn the_first_90_fleets_whose_slow_rules_are_lent_break_no_promise() {
    let generator = Generator { has_errands: true, ..Generator::default() };
    let kinds = [
        (0..48, generator.clone()),
        (48..60, Generator { is_crowded: true, ..generator.clone() }),
        (60..72, Generator { has_successions: true, ..generator.clone() }),
        (72..81, Generator { has_tables: true, ..generator.clone() }),
        (81..90, Generator { has_restores: true, ..generator }),
    ];
    kinds.into_iter().for_each(|(seeds, generator)| _ = assert_keep_the_promises(seeds, &generator));
}

#[test]
fn the_first_24_fleets_that_are_queried_break_no_promise() {
    let generator = Generator { has_queries: true, ..Generator::default() };
    let kinds = [
        (0..18, generator.clone()),
        (18..21, Generator { has_pairs: true, ..generator.clone() }),
        (21..24, Generator { has_distinct: true, ..generator }),
    ];
    let verdicts: Vec<_> =
        kinds.into_par_iter().flat_map(|(seeds, kind)| assert_keep_the_promises(seeds, &kind)).collect();
    let total = |count: fn(&Verdict) -> u64| verdicts.iter().map(count).sum::<u64>();
    assert!(2 * total(|it| it.counts.queries_checked) > total(|it| it.counts.queries_answered).max(2000));
}

#[test]
fn the_first_40_fleets_whose_rules_share_their_sums_break_no_promise() {
    let generator = Generator { has_families: true, ..Generator::default() };
    assert_keep_the_promises(0..16, &generator);
    assert_keep_the_promises(0..12, &Generator { is_dense: true, ..generator.clone() });
    assert_keep_the_promises(0..6, &Generator { has_gaps: true, ..generator.clone() });
    assert_keep_the_promises(0..6, &Generator { has_successions: true, ..generator });
}

#[test]
fn the_first_24_fleets_that_count_distinct_clients_break_no_promise() {
    let generator = Generator { has_distinct: true, ..Generator::default() };
    assert_keep_the_promises(0..12, &generator);
    // 2,000 keys need their hashes over a narrow line as this fleet starts.
    assert_keep_the_promises(64..65, &generator);
    assert_keep_the_promises(
        12..18,
        &Generator { has_tables: true, has_checkpoints: true, ..generator.clone() },
    );
    assert_keep_the_promises(400..406, &Generator { has_gaps: true, ..generator });
}

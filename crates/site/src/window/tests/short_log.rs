//! Edits of windows that reach further back than the log.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::log::RECORD_TICKS;

const VALUES: &[&str] = &[
    "sum(x)",
    "sum(x) offset 7m",
    "sum(x) offset 45m",
    "sum(x) offset 3605s",
    "sum(x) offset 5h",
    "sum(x) - sum(x) offset 20m",
    "sum(x)[30s] - sum(x) offset 1h",
    "sum(x)[2h] - sum(x)",
    "sum(y)[6h] - sum(x) offset 10m",
];
const WINDOW_TICKS: &[u64] = &[300, 3000, 6050, 12_000, 36_000, 216_000];

fn any_rules(rng: &mut StdRng) -> Arc<RuleSet> {
    let mut draw = |by| (*VALUES.choose(rng).unwrap(), *WINDOW_TICKS.choose(rng).unwrap(), by);
    let sets = std::iter::repeat_with(|| try_rules(&[draw(""), draw("by = ['key']"), draw("by = ['key']")]));
    Arc::new(sets.flatten().next().unwrap())
}

#[test]
fn what_has_no_caveat_is_exact_through_edits_of_offsets_and_steps() {
    for seed in 0..200 {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut site = Site::new(any_rules(rng));
        for _ in 0..200 {
            match rng.random_range(0..40) {
                0 | 1 => site.window.install(any_rules(rng), site.tick),
                2 => site.save_and_restore(),
                3..12 => {
                    let fill = site.build_fill_from(site.tick - RECORD_TICKS);
                    fill.into_iter().for_each(|fill| site.window.handle_filled(fill));
                }
                _ => {
                    let most_ticks = *[30, 700, 12_000].choose(rng).unwrap();
                    site.tick = site.tick + rng.random_range(0..most_ticks);
                    site.take(["a", "b", "c"].choose(rng).unwrap(), rng.random_range(1..1000));
                    site.tick = lookback::round_up(site.tick, 15);
                    site.seal();
                }
            }
        }
    }
}

#[test]
fn an_old_table_is_converted_by_the_builder_of_the_fill_and_not_by_the_edit() {
    let over = |ticks| rules(&[("sum(x)", ticks, "by = ['key']")]);
    let mut site = Site::new(over(864_000));
    site.take("a", 1);
    site.seal();
    site.window.install(over(432_000), site.tick);
    site.seal();
    assert!(site.window.wanted_fill().is_some() && site.window.tables.owes_a_conversion());
    site.build_fill();
    assert!(!site.window.tables.owes_a_conversion());
}

#[test]
fn a_window_that_the_release_before_saved_has_no_finer_steps_and_says_so_when_it_is_shortened() {
    let over = |ticks| rules(&[("sum(x)", ticks, "")]);
    let mut site = Site::new(over(864_000));
    site.take("a", 1);
    site.tick = site.tick + 18_000;
    site.seal();
    site.restore_without_reach();
    site.window.install(over(36_000), site.tick);
    site.seal();
    let fill = site.build_fill_from(site.tick - RECORD_TICKS);
    fill.into_iter().for_each(|fill| site.window.handle_filled(fill));
    let step = |_| {
        site.tick = site.tick + 50;
        site.seal().caveats()
    };
    let mut caveats: Vec<_> = (0..400).map(step).collect();
    caveats.dedup();
    assert_eq!(caveats, [vec![], vec![(0, Caveat::ShortLog)], vec![]]);
}

#[test]
fn a_keyed_rule_names_all_its_batches_after_an_upgrade_and_three_edits() {
    const BY: &str = "by = ['key']";
    let whole_again = ("sum(x)[2h] - sum(x)", 36_000, BY);
    let mut site = Site::new(rules(&[("sum(y)[6h]", 12_000, ""), ("sum(x) offset 45m", 6050, BY)]));
    site.tick = site.tick + 1000;
    site.take("a", 1);
    site.tick = site.tick + 4000;
    site.seal();
    site.restore_without_reach();
    let two_hours = ("sum(x)[2h] - sum(x)", 3000, BY);
    for (ticks, edited) in [
        (10_000, rules(&[two_hours])),
        (54_000, rules(&[("sum(x) offset 3605s", 36_000, BY), two_hours])),
        (1500, rules(&[whole_again])),
    ] {
        site.take("b", 1);
        site.tick = lookback::round_up(site.tick + ticks, 15);
        site.seal();
        site.window.install(edited, site.tick);
        site.seal();
        let fill = site.build_fill_from(site.tick - RECORD_TICKS);
        fill.into_iter().for_each(|fill| site.window.handle_filled(fill));
    }
    let sealed = site.seal();
    assert_eq!((sealed.spans[0].map(|span| span.first), sealed.caveats()), (Some(1), vec![]));
}

fn take_one_each_tick(site: &mut Site, ticks: u64) {
    for _ in 0..ticks {
        site.take("a", 1);
        site.seal();
    }
}

/// A keyed rule that has just gone from an hour to 20 s, and whose field the log has had for 12 s. Its panes are the hour's.
fn with_panes_that_are_too_long() -> Site {
    let over = |value, ticks| rules(&[(value, ticks, "by = ['key']")]);
    let mut site = Site::new(over("sum(y)", 36_000));
    take_one_each_tick(&mut site, 250);
    site.window.install(rules(&[("sum(y)", 36_000, "by = ['key']"), ("sum(y)", 36_000, "")]), site.tick);
    site.fill();
    let declared = site.tick;
    take_one_each_tick(&mut site, 120);
    site.window.install(over("sum(x)", 200), site.tick);
    let mut fill = site.build_fill().unwrap();
    fill.gaps.note(Caveat::LacksField("x".into()), declared - 1);
    site.window.handle_filled(fill);
    site
}

#[test]
fn a_keyed_rule_names_all_its_batches_after_an_edit_while_its_panes_are_too_long() {
    // The last edit comes at each stage of a long pane's leaving. Each seal checks the batches.
    for wait in (0..100).step_by(10) {
        let mut site = with_panes_that_are_too_long();
        take_one_each_tick(&mut site, wait);
        site.window.install(Arc::clone(site.window.rules()), site.tick);
        site.fill();
        take_one_each_tick(&mut site, 300);
        assert_eq!(site.seal().caveats(), []);
    }
}

#[test]
fn a_partial_finding_names_all_its_batches_while_its_panes_are_too_long() {
    let mut site = with_panes_that_are_too_long();
    for _ in 0..200 {
        site.take("a", 1);
        let sealed = site.seal();
        for (_, _, sums) in sealed.groups.iter().flat_map(|(_, table)| table.iter()) {
            let named = sealed.spans[0].map_or(0, |span| span.last + 1 - span.first);
            assert_eq!(sums[0], named.into(), "each batch has one record");
        }
    }
}

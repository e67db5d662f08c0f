//! Records that are too old for some rules.

use super::*;

const BY_KEY: &str = "by = ['key']";
const OURS: [Settings; 6] = [
    ("mean(x)", 20, ""),
    ("mean(x)", 60, ""),
    ("mean(x)", 20, BY_KEY),
    ("mean(x)", 60, BY_KEY),
    ("mean(x)[4s] - mean(x)[1h]", 60, ""),
    ("mean(x)", 36_000, ""),
];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_rule_counts_what_its_own_windows_allow_through_checkpoints_and_other_rules_edits(
        steps in prop::collection::vec((0..3_u8, 0..100_i64, 0..80_u32, 0..20_u8), 150),
    ) {
        let mut site = Site::new(rules(&OURS));
        for (key, value, age, event) in steps {
            match event {
                0 => site.save_and_restore(),
                1 => site.window.install(rules(&OURS), site.tick),
                2 => {
                    let theirs = [("mean(y)", 10, ""), ("variance(y)", 30, BY_KEY)];
                    site.window.install(rules(&[&OURS[..], &theirs].concat()), site.tick);
                }
                _ => site.fill(),
            }
            site.take_aged(&key.to_string(), value, age);
            site.take("fresh", 1);
            let sealed = site.seal();
            prop_assert!(sealed.caveats().iter().all(|(rule, _)| *rule >= OURS.len()));
        }
    }
}

#[test]
fn only_the_rules_for_which_most_records_are_too_old_are_blind() {
    let mut site = Site::new(rules(&OURS));
    for _ in 0..30 {
        site.take_aged("a", 1, 30);
        site.seal();
    }
    site.save_and_restore();
    site.window.install(rules(&OURS[..5]), site.tick);
    let blind = site.seal().gaps.into_iter().map(|(rule, gaps)| (rule, gaps.has(&Caveat::LateRecords)));
    assert_eq!(Vec::from_iter(blind), [(0, true), (2, true)]);
}

#[test]
#[should_panic(expected = "the old record counts")]
fn a_rule_whose_window_is_shortened_counts_no_record_that_is_too_old_for_it() {
    let mut site = Site::new(rules(&OURS[1..2]));
    site.take_aged("a", 100, 30);
    (0..2).for_each(|_| site.take("a", 1));
    site.seal();
    site.window.install(rules(&OURS[..1]), site.tick);
    site.fill();
    assert_eq!(site.window.seal(site.tick, |_, _| false).sums[..], [2, 2], "the old record counts");
}

#[test]
#[should_panic(expected = "it stays for a whole window")]
fn a_backlog_leaves_the_window_when_its_own_time_does() {
    let mut site = Site::new(rules(&[("sum(x)", 20, "")]));
    site.take_aged("a", 100, 15);
    (0..10).for_each(|_| _ = site.seal());
    assert!(site.seal().sums.iter().all(|sum| *sum == 0), "it stays for a whole window");
}

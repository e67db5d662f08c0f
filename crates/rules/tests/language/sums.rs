//! Which records count, and what they add.

use proptest::prelude::*;

use crate::{ABSENT, Record, compile, sums, value};

#[test]
fn a_record_counts_only_for_the_rules_whose_fields_it_has() {
    let rules = compile(&[
        &value("entropy(origin)"),
        &value("mean(x)"),
        &value("ratio(x, y)"),
        "value = 'mean(x)'\nwhere = \"origin != 'west'\"",
    ]);
    let records = [[0, 1, 10], [2, 2, ABSENT], [ABSENT, 4, 40], [1, ABSENT, 80]];
    assert_eq!(sums(&rules, &records), [vec![1, 1, 1], vec![3, 7], vec![2, 5, 50], vec![2, 3]]);
}

#[test]
fn rules_share_a_sum_however_they_spell_it() {
    let rules = compile(&[
        &value("correlation(x, y)"),
        &value("mean(y * x) / mean(x^2)"),
        "value = 'slope(y, x)'\nwindow = '1m'",
    ]);
    assert_eq!(rules.pane_keys().len(), 6);
}

#[test]
fn a_sum_keeps_its_key_when_other_rules_come_and_go() {
    let both = compile(&[&value("mean(y * y + x)"), &value("covariance(x, y)")]);
    let keys: Vec<u64> = both.rules()[1].pane_indexes.iter().map(|&index| both.pane_keys()[index]).collect();
    assert_eq!(both.only(&[1]).pane_keys(), keys);
    assert_eq!(both.only(&[1]).rules()[0].fingerprint, both.rules()[1].fingerprint);
}

#[test]
fn a_square_admits_a_terabyte_and_a_plain_sum_admits_anything() {
    let rules = compile(&[&value("variance(x)"), &value("mean(y)")]);
    let limit = i128::from(rules.max_magnitudes()[1]);
    assert!(limit > 1_000_000_000_000 && limit * limit <= 1 << 81 && (limit + 1) * (limit + 1) > 1 << 81);
    assert_eq!(rules.max_magnitudes()[2], i64::MAX);
}

#[test]
fn a_number_too_large_for_one_rule_is_absent_for_that_rule_alone() {
    let rules = compile(&[&value("mean(x^3)"), &value("mean(x)")]);
    assert_eq!(sums(&rules, &[[0, -i64::MAX, 0], [0, 2, 0]]), [[1, 8], [2, 2 - i128::from(i64::MAX)]]);
}

/// A term and the same in Rust, over `origin`, `x` and `y` in tenths.
type TermByHand = (&'static str, fn(i128, i128, i128) -> i128);

const TERMS: [TermByHand; 9] = [
    ("x * y", |_, x, y| x * y),
    ("-x^2 + y", |_, x, y| -x * x * 10 + y),
    ("abs(x - y) * 0.5", |_, x, y| (10 * x - y).abs() * 5),
    ("min(x, 7) - max(y, -2.25)", |_, x, y| 100 * x.min(7) - (10 * y).max(-225)),
    ("x * (origin == 'west')", |origin, x, _| x * i128::from(origin == 1)),
    ("x > 2.5 or y <= -1", |_, x, y| i128::from(x >= 3 || y <= -10)),
    ("not x < y and origin in ['east', 'other']", |origin, x, y| i128::from(10 * x >= y && origin != 1)),
    ("x not in [1, 2, -3]", |_, x, _| i128::from(![1, 2, -3].contains(&x))),
    ("y == 0.25 or 4 >= x / 3", |_, x, _| i128::from(x <= 12)),
];

fn records() -> impl Strategy<Value = Vec<Record>> {
    // A few huge numbers, so that some chunks need 128 bits and some do not.
    let number = || prop_oneof![300 => -30i64..30, 1 => -(1i64 << 38)..1 << 38];
    let record = (0i64..3, number(), number(), 0usize..200).prop_map(|(origin, x, y, lacking)| {
        let mut record = [origin, x, y];
        record.get_mut(lacking).into_iter().for_each(|field| *field = ABSENT);
        record
    });
    prop::collection::vec(record, 0..400)
}

proptest! {
    #[test]
    fn sums_by_column_equal_sums_by_record(records in records(), nth in 0..TERMS.len(), floor in -40i64..40) {
        let (term, by_hand) = TERMS[nth];
        let filter = format!("\nwhere = \"y >= {floor} / 10 and not (x == 0 and origin != 'east')\"");
        let rules = compile(&[
            &(value(&format!("mean({term})")) + &filter),
            &(value("quantile(y, 0.5, [-1, 0.05, 2])") + &filter),
        ]);
        let mut expected = [vec![0; 2], vec![0; 4]];
        for &[origin, x, y] in records.iter().filter(|record| !record.contains(&ABSENT)) {
            if y >= floor && (x != 0 || origin == 0) {
                expected[0][0] += 1;
                expected[0][1] += by_hand(origin.into(), x.into(), y.into());
                expected[1][[-10, 0, 20].iter().filter(|&&bound| y > bound).count()] += 1;
            }
        }
        prop_assert_eq!(sums(&rules, &records), expected);
    }
}

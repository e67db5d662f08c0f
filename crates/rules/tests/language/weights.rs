//! Records that count as many.

use std::collections::BTreeMap;

use proptest::prelude::*;

use super::*;

/// The pane of the plain rules, and each keyed rule's sums by key.
fn all_sums(
    rules: &RuleSet,
    records: &[Record],
    weights: Vec<u32>,
) -> BTreeMap<(usize, Vec<u8>, usize), i128> {
    let columns = (0..3).map(|field| records.iter().map(|record| record[field]).collect()).collect();
    let batch = Batch { records: records.len(), columns, weights, ..Batch::default() };
    let (mut all, mut pane) = (BTreeMap::new(), vec![0; rules.pane_keys().len()]);
    let mut add = |rule: usize, key: &[u8], sums: &[i128]| {
        for (place, sum) in sums.iter().enumerate().filter(|(_, sum)| **sum != 0) {
            *all.entry((rule, key.to_vec(), place)).or_default() += sum;
        }
    };
    rules.accumulate(&batch, &mut pane);
    add(usize::MAX, b"", &pane);
    for (index, rule) in rules.rules().iter().enumerate().filter(|(_, rule)| rule.is_keyed()) {
        rule.accumulate_groups(&batch, |key, sums| add(index, key.as_bytes(), sums));
    }
    all
}

proptest! {
    #[test]
    fn a_weighted_record_adds_what_its_copies_would(
        weighted in prop::collection::vec(((0..3i64, prop_oneof![-9..9i64, Just(ABSENT)], -50..50i64), 0..6u32), 0..200),
    ) {
        let values = ["count()", "entropy(origin)", "correlation(x, y)", "quantile(y, 0.5, [1, 2])", "mean(x > 2)"];
        let rules = values.map(|it| [value(it), value(it) + "\nby = ['x']"]).concat();
        let rules = compile(&Vec::from_iter(rules.iter().map(String::as_str)));
        let (records, weights): (Vec<Record>, Vec<u32>) = weighted.iter().map(|&(it, n)| (Record::from(it), n)).unzip();
        let copies = records.iter().zip(&weights).flat_map(|(record, &n)| vec![*record; n as usize]);
        let expected = all_sums(&rules, &Vec::from_iter(copies), Vec::new());
        prop_assert_eq!(all_sums(&rules, &records, weights), expected);
    }
}

#[test]
fn only_a_total_may_add_up_lines() {
    let file = |value: &str| {
        format!(
            "fields = {{ x.type = 'number', __line__ = {{ type = 'number', default = 1 }} }}\n\
             rule = [{{ name = 'r', value = '{value}', above = 1 }}]"
        )
    };
    RuleSet::parse_new(&file("sum(x * __line__) / rate(__line__) + mean(x)")).unwrap();
    for value in ["mean(x * __line__)", "ratio(x, __line__)", "mean(__line__) + 0 * sum(__line__)"] {
        let error = RuleSet::parse_new(&file(value)).unwrap_err().to_string();
        assert!(error.contains("only `sum` and `rate`"), "{error}");
        assert!(RuleSet::parse(&file(value)).is_ok(), "a stored file no longer opens");
    }
}

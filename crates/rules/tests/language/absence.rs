//! Records that lack a field: `required`, `default`, and the rules that they still count for.

use std::collections::BTreeMap;

use proptest::prelude::*;
use safezone_rules::sums::{Split, SplitRows};
use safezone_rules::{Batch, KeyRef, Lacking, RuleSet};

use crate::ABSENT;

/// A record's `status`, `upstream` and `waf`, which is an index into [`TEXTS`].
type Record = [i64; 3];
const TEXTS: [&str; 2] = ["block", "log"];

fn file(upstream: &str, waf: &str, rules: &[&str]) -> String {
    let rule = |(nth, settings)| format!("[[rule]]\nname = 'r{nth}'\nabove = 1\n{settings}\n");
    format!(
        "[fields]\nstatus = {{ type = 'number' }}\nupstream = {{ type = 'number'{upstream} }}\nwaf = {{ {waf} }}\n{}",
        String::from_iter(rules.iter().enumerate().map(rule))
    )
}

fn compile(upstream: &str, waf: &str, rules: &[&str]) -> RuleSet {
    RuleSet::parse(&file(upstream, waf, rules)).unwrap_or_else(|error| panic!("{error}"))
}

fn batch(records: &[Record]) -> Batch {
    let columns = (0..3).map(|field| records.iter().map(|record| record[field]).collect()).collect();
    let dictionaries = vec![Default::default(), Default::default(), TEXTS.iter().collect()];
    Batch { records: records.len(), columns, dictionaries, ..Batch::default() }
}

fn sums(rules: &RuleSet, records: &[Record]) -> Vec<i128> {
    let mut pane = vec![0; rules.pane_keys().len()];
    rules.accumulate(&batch(records), &mut pane);
    rules.rules()[0].pane_indexes.iter().map(|&index| pane[index]).collect()
}

fn sums_of(value: &str, records: &[Record]) -> Vec<i128> {
    sums(&compile("", "type = 'string'", &[&format!("value = \"{value}\"")]), records)
}

#[test]
fn a_record_needs_the_fields_of_only_one_side_of_an_or() {
    let records = [[502, ABSENT, 0], [200, ABSENT, 0], [200, 200, 0], [ABSENT, 504, 0], [ABSENT, ABSENT, 0]];
    assert_eq!(sums_of("mean(status >= 500 or upstream >= 500)", &records), [4, 2]);
    assert_eq!(sums_of("mean(status < 500 or upstream < 500)", &records), [4, 2]);
    assert_eq!(sums_of("mean(not (status >= 500 or upstream >= 500))", &records), [4, 2]);
    assert_eq!(sums_of("mean(status >= 500 or status == 429)", &records), [3, 1]);
    assert_eq!(sums_of("mean(status >= 500 and upstream >= 500)", &records), [1, 0]);
    let filtered = ["value = 'count()'\nwhere = 'status >= 500 or upstream >= 500'"];
    assert_eq!(sums(&compile("", "type = 'string'", &filtered), &records), [2]);
}

#[test]
fn each_total_of_a_formula_is_over_the_records_that_have_its_own_fields() {
    let records = [[403, ABSENT, 0], [200, 7, ABSENT], [200, ABSENT, ABSENT], [200, ABSENT, 1]];
    assert_eq!(sums_of("sum(waf == 'block') / count()", &records), [4, 1]);
    assert_eq!(sums_of("rate(waf != 'block') / rate()", &records), [4, 1]);
    assert_eq!(sums_of("sum(upstream + 1) + sum(waf == 'block')", &records), [3, 8, 1]);
    assert_eq!(sums_of("sum(upstream)", &records), [1, 7]);
    assert_eq!(sums_of("mean(waf == 'block')", &records), [2, 1]);
}

#[test]
fn an_absent_string_is_empty_to_a_test_that_is_about_the_empty_text() {
    let records = [[0, 0, 0], [0, 0, 1], [0, 0, ABSENT], [0, 0, ABSENT], [0, 0, ABSENT]];
    for (test, expected) in [
        ("waf == ''", [5, 3]),
        ("waf != ''", [5, 2]),
        ("waf in ['', 'log']", [5, 4]),
        ("waf =~ 'log|'", [5, 4]),
        ("waf !~ '.+'", [5, 3]),
        ("waf != 'log'", [2, 1]),
    ] {
        assert_eq!(sums_of(&format!("mean({test})"), &records), expected, "{test}");
    }
}

#[test]
fn a_default_stands_for_an_absent_field_in_terms_tests_and_keys() {
    let records = [[200, 5, 0], [200, ABSENT, ABSENT], [200, ABSENT, 1], [ABSENT, 1, ABSENT]];
    let kinds =
        ["type = 'string', default = 'log'", "type = 'category', values = ['block', 'log'], default = 'log'"];
    for waf in kinds {
        let rules = ["value = \"mean(upstream * (waf == 'log'))\"", "value = 'sum(upstream)'\nby = ['waf']"];
        let rules = compile(", default = 100", waf, &rules);
        assert_eq!(sums(&rules, &records), [4, 201]);
        let mut groups = BTreeMap::new();
        rules.rules()[1].accumulate_groups(&batch(&records), |key, sums| {
            *groups.entry(String::from_iter(key.to_key().values())).or_insert(0) += sums[1];
        });
        assert_eq!(groups, [("block".into(), 5), ("log".into(), 201)].into());
        assert_eq!(rules.rules()[1].required_fields, [0; 0]);
    }
}

#[test]
fn another_default_makes_other_sums_and_required_does_not() {
    let rules = ["", ", required = false", ", default = 0", ", default = 1"]
        .map(|upstream| compile(upstream, "type = 'string'", &["value = 'mean(upstream)'"]));
    let differs = |at: usize| rules[at].diff(&rules[at + 1]).iter().any(|it| it.needs_new_sums);
    assert_eq!([0, 1, 2].map(differs), [false, true, true]);
    assert_eq!(rules.each_ref().map(|it| it.rules()[0].required_fields.len()), [1, 0, 0, 0]);
}

#[test]
fn a_wrong_declaration_says_what_to_write() {
    for (upstream, waf, expected) in [
        (", default = 'none'", "", "not a number that the field can hold"),
        (", default = [1]", "", "one number or text"),
        (", default = 0, required = true", "", "never lacking"),
        (", required = 1", "", "true, false or a test"),
        (", required = 'statsu >= 500'", "", "did you mean `status`?"),
        (", required = 'upstream > 0'", "", "test another field"),
        ("", ", default = ''", "a group needs a name"),
    ] {
        let file = file(upstream, &format!("type = 'string'{waf}"), &["value = 'count()'\nby = ['waf']"]);
        let error = RuleSet::parse(&file).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn every_sum_has_a_source_in_a_checkpoint_of_format_2() {
    let rules = ["value = 'sum(status >= 500) / count()'", "value = 'mean(status >= 500)'"];
    let layout = compile("", "type = 'string'", &rules).format_2_layout().unwrap();
    assert_eq!((layout.pane_keys.len(), layout.pane_sources), (2, vec![0, 1, 0]));
    let layout = compile("", "type = 'string'", &[rules[0], "value = 'count()'"]).format_2_layout().unwrap();
    assert_eq!((layout.pane_keys.len(), layout.pane_sources), (3, vec![2, 1]));
}

proptest! {
    #[test]
    fn only_the_records_that_require_a_field_can_lack_it(
        runs in prop::collection::vec((prop::sample::select(&[200, 503, ABSENT][..]), any::<bool>(), 1usize..90), 0..8),
    ) {
        let run = |&(status, has, count): &(i64, bool, usize)| vec![[status, if has { 1 } else { ABSENT }, ABSENT]; count];
        let records: Vec<Record> = runs.iter().flat_map(run).collect();
        let rules = compile(", required = 'status != 200'", "type = 'string', required = false", &[]);
        let lacks: Vec<bool> = records.iter().filter(|it| it[0] == 503).map(|it| it[1] == ABSENT).collect();
        let expected = Lacking {
            field: 1,
            max: i64::MAX,
            required: lacks.len() as u64,
            lacking: lacks.iter().filter(|it| **it).count() as u64,
            leading: lacks.iter().take_while(|it| **it).count() as u64,
            trailing: lacks.iter().rev().take_while(|it| **it).count() as u64,
        };
        prop_assert_eq!(&rules.lacking(&batch(&records))[1..], &[expected]);
    }
}

/// The rows of a split, each with room for more sums than any rule here has.
#[derive(Debug, Default, PartialEq)]
struct Rows(Vec<Vec<u8>>, Vec<i128>);

impl SplitRows for Rows {
    fn row(&mut self, key: KeyRef) -> usize {
        self.0.push(key.as_bytes().to_vec());
        self.1.resize(16 * self.0.len(), 0);
        self.0.len() - 1
    }

    fn sums(&mut self) -> &mut [i128] {
        &mut self.1
    }
}

#[test]
fn an_empty_column_reads_as_one_in_which_every_record_lacks_the_field() {
    let settings = [
        "value = 'mean(status + upstream)'",
        "value = 'count()'\nwhere = \"waf != 'log'\"",
        "value = 'sum(status)'\nby = ['waf']",
        "value = 'count()'\nby = ['upstream', 'waf']",
    ];
    let read = |rules: &RuleSet, batch: &Batch| {
        let (mut pane, mut groups, mut rows) =
            (vec![0; rules.pane_keys().len()], Vec::new(), Rows::default());
        rules.accumulate(batch, &mut pane);
        for rule in rules.rules() {
            if !rule.by.is_empty() {
                rule.accumulate_groups(batch, |key, sums| {
                    groups.push((key.as_bytes().to_vec(), sums.to_vec()))
                });
            }
            Split::new(rules, rule, &[], &[1, 2]).add(batch, &vec![true; rule.windows.len()], &mut rows);
        }
        (pane, groups, rows, rules.lacking(batch), rules.excess_weight(batch))
    };
    for (upstream, waf) in
        [("", ""), (", default = 7", ", default = 'none'"), (", default = 0", ", default = 'log'")]
    {
        let rules = compile(upstream, &format!("type = 'string'{waf}"), &settings);
        for lacked in [&[0][..], &[1], &[2], &[1, 2], &[0, 1, 2]] {
            let mut empty =
                Batch { weights: vec![3; 200], ..batch(&[[200, 5, 0], [500, ABSENT, 1]].repeat(100)) };
            for &field in lacked {
                empty.columns[field].clear();
                empty.dictionaries[field].clear();
            }
            let mut full = empty.clone();
            lacked.iter().for_each(|&field| full.spell_out(field));
            assert_eq!(read(&rules, &empty), read(&rules, &full), "{upstream} {lacked:?}");
        }
    }
}

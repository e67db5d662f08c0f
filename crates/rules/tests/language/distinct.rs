//! `distinct(field)`.

use safezone_rules::distinct::Secret;
use safezone_rules::{Batch, RuleSet};

use crate::{ABSENT, FIELDS, compile, parse, value};

#[test]
fn what_cannot_be_bounded_from_above_is_refused_with_the_reason() {
    let of_values =
        ["distinct(x) / count()", "2 * distinct(x)", "distinct(x + 1)", "distinct(x) offset 1m", "uniq(x)"];
    let mut refusals = Vec::from(of_values.map(|text| parse(&[&value(text)])));
    refusals.push(parse(&["value = 'distinct(x)'\nby = ['x']"]));
    refusals
        .push(RuleSet::parse(&format!("{FIELDS}[[rule]]\nname = 'r'\nvalue = 'distinct(x)'\nbelow = 10")));
    let told = refusals.into_iter().map(|it| it.unwrap_err().render("rules.toml", false) + "\n\n");
    insta::assert_snapshot!(String::from_iter(told));
}

#[test]
fn a_record_counts_if_it_has_the_field_and_passes_the_filter_and_has_a_weight() {
    let rules = compile(&["value = 'distinct(x)'\nwhere = 'y > 0'"]);
    let columns = vec![vec![0; 6], vec![7, 7, 8, ABSENT, 9, 10], vec![1, 1, 1, 1, 0, 1]];
    let batch = Batch { records: 6, columns, weights: vec![1, 1, 5, 1, 1, 0], ..Batch::default() };
    let secret = rules.rules()[0].distinct().unwrap().secret;
    let seen = Vec::from_iter(rules.sightings(&batch)[0].hashes().iter().map(|(_, hash)| *hash));
    assert_eq!(seen, [b"7", b"7", b"8"].map(|text| secret.hash(text)));
}

#[test]
fn a_secret_changes_the_sums_of_a_distinct_rule_and_of_no_other_and_leaves_the_file_as_written() {
    let file = |value: &str| {
        format!(
            "rule = [{{ name = 'a', value = '{value}', above = 1 }}, {{ name = 'b', value = 'sum(x)', above = 1 }}]\n{FIELDS}"
        )
    };
    let with = |value: &str, byte: u8| RuleSet::parse(&file(value)).unwrap().with_secret(Secret([byte; 16]));
    let (one, other) = (with("distinct(x)", 1), with("distinct(x)", 2));
    let are_alike =
        |index: usize| one.rules()[index].sums_fingerprint == other.rules()[index].sums_fingerprint;
    assert_eq!([0, 1].map(are_alike), [false, true]);
    assert_eq!((one.written(), one.written_digest()), (&*file("distinct(x)"), other.written_digest()));
    assert_eq!(RuleSet::parse(one.source()).unwrap().secret(), Some(Secret([1; 16])));
    // A file cannot bring a secret of its own.
    assert_eq!(one.with_secret(Secret([2; 16])).source(), other.source());
    assert_eq!(with("count()", 1).source(), file("count()"));
}

//! Scraped series at a site that has a log too.

use safezone_rules::sums::{Split, SplitRows};
use safezone_rules::{Batch, KeyRef, RuleSet};

const FIELDS: &str = "[fields]
    __name__ = { type = 'string', default = '-' }
    code = { type = 'number', required = false }
    host = { type = 'string', default = 'unknown' }
    origin = { type = 'string' }
    status = { type = 'number' }";

fn compile(settings: &str) -> RuleSet {
    RuleSet::parse(&format!("{FIELDS}\n[[rule]]\nname = 'r'\nabove = 1\n{settings}")).unwrap()
}

/// `requests_total{code="500", status="500"}` has risen by 7.
fn series(is_beside_a_log: bool) -> Batch {
    let columns = vec![vec![0], vec![500], vec![], vec![], vec![500]];
    let dictionaries = vec![["requests_total"].into_iter().collect()];
    Batch { records: 1, columns, dictionaries, weights: vec![7], is_beside_a_log }
}

struct OneRow(Vec<i128>);

impl SplitRows for OneRow {
    fn row(&mut self, _: KeyRef) -> usize {
        0
    }

    fn sums(&mut self) -> &mut [i128] {
        &mut self.0
    }
}

/// What a rule counts of them. A query or an explanation must find the same.
fn count(settings: &str, is_beside_a_log: bool) -> i128 {
    let (rules, batch) = (compile(&format!("value = 'count()'\n{settings}")), series(is_beside_a_log));
    let mut pane = vec![0; rules.pane_keys().len()];
    rules.accumulate(&batch, &mut pane);
    let mut count = pane.first().copied().unwrap_or(0);
    for grouping in rules.groupings() {
        grouping.accumulate(&batch, |_, row| count += row[grouping.members()[0].sums[0]]);
    }
    let rule = &rules.rules()[0];
    let mut row = OneRow(vec![0; rule.windows.len()]);
    Split::new(&rules, rule, &[], &[]).add(&batch, &vec![true; rule.windows.len()], &mut row);
    assert_eq!(row.0[0], count, "{settings}");
    count
}

#[test]
fn beside_a_log_series_count_only_for_the_rules_that_are_meant_for_them() {
    assert_eq!([false, true].map(|it| count("", it)), [7, 0]);
    for of_series in [
        "where = \"__name__ == 'requests_total' and status >= 500\"",
        "where = 'code >= 500'",
        "where = 'status >= 500'",
        "by = ['status']",
        "by = ['host']",
        "by = ['__name__', 'host']",
    ] {
        assert_eq!([false, true].map(|it| count(of_series, it)), [7, 7], "{of_series}");
    }
}

#[test]
fn beside_a_log_series_neither_lack_its_fields_nor_stand_in_for_them() {
    let required_and_lacking = |settings: &str, is_beside_a_log| {
        let lacking = compile(settings).lacking(&series(is_beside_a_log));
        Vec::from_iter(lacking.iter().filter(|it| it.max == i64::MAX).map(|it| (it.required, it.lacking)))
    };
    let of_the_log = "value = 'mean(status >= 500)'\nby = ['origin']";
    assert_eq!(required_and_lacking(of_the_log, false), [(1, 1), (1, 0)]);
    assert_eq!(required_and_lacking(of_the_log, true), [(0, 0), (0, 0)]);
    let of_series = format!("{of_the_log}\nwhere = \"__name__ == 'requests_total'\"");
    assert_eq!(required_and_lacking(&of_series, true), [(1, 1), (1, 0)]);
}

#[test]
fn beside_a_log_series_count_for_all_the_totals_of_a_formula_or_for_none() {
    let rules = compile("value = 'sum(status >= 500) / count()'");
    let mut pane = vec![0; rules.pane_keys().len()];
    rules.accumulate(&series(true), &mut pane);
    assert_eq!(pane, [7, 7]);
}

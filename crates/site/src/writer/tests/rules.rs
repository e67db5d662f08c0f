use std::sync::Arc;

use safezone_protocol::{Caveat, Gaps};
use safezone_rules::RuleSet;
use safezone_zones::Finding;

use super::{MEAN_OF_X, MINUTE_MS, Requests, Site};
use crate::inbox::Refusal;
use crate::lock;

fn config(field: &str, value: &str) -> String {
    format!("window = '5m'\n[fields]\n{field}\n[[rule]]\nname = 'r'\nvalue = '{value}'\nabove = 0.5\n")
}

pub fn install(site: &mut Site, config: &str) {
    let rules = Arc::new(RuleSet::parse(config).unwrap());
    lock(&site.writer.shared.core).sequencer.install(Arc::clone(&rules));
    site.writer.keep_state(&Requests { rules: Some(rules), ..Requests::default() });
    site.pass(100);
}

/// The window under `new`, of records that were taken under `old`. A restart must not change it.
fn after_change(old: &str, values: &[&str], new: &str) -> (Vec<i128>, Option<Caveat>) {
    let mut site = Site::new(old);
    site.take(&values.iter().map(|value| format!("{{\"x\": {value}, \"y\": 1}}\n")).collect::<String>());
    install(&mut site, new);
    let window = site.window();
    site.restart();
    assert_eq!(site.window(), window);
    site.pass(5 * MINUTE_MS);
    assert_eq!(site.window().1, None);
    window
}

fn lacks(field: &str) -> Option<Caveat> {
    Some(Caveat::LacksField(field.into()))
}

#[test]
fn a_new_rule_is_filled_from_the_log_unless_that_lacks_its_field() {
    let variance = config("x = { type = 'number' }", "variance(x)");
    assert_eq!(after_change(MEAN_OF_X, &["3", "4"], &variance), (vec![2, 7, 25], None));
    let mean_of_y = config("y = { type = 'number' }", "mean(y)");
    assert_eq!(after_change(MEAN_OF_X, &["3"], &mean_of_y), (vec![0, 0], lacks("y")));
}

#[test]
fn a_longer_list_of_categories_is_filled_only_if_nothing_was_other() {
    let listing = |values| config(&format!("x = {{ type = 'category', values = {values} }}"), "entropy(x)");
    let (two, three, one) = (listing("['a', 'b']"), listing("['c', 'b', 'a']"), listing("['b']"));
    assert_eq!(after_change(&two, &["\"a\"", "\"a\"", "\"b\""], &three), (vec![0, 1, 2, 0], None));
    assert_eq!(after_change(&two, &["\"a\"", "\"c\""], &three).1, lacks("x"));
    assert_eq!(after_change(&two, &["\"a\"", "\"b\"", "\"c\""], &one), (vec![1, 2], None));
}

#[test]
fn a_string_fills_a_category_and_a_category_fills_a_string_unless_it_was_other() {
    let string = config("x = { type = 'string' }", "mean(x == \"b\")");
    let category = config("x = { type = 'category', values = ['b', 'a'] }", "entropy(x)");
    let (listed, unlisted) = (["\"a\"", "\"b\"", "\"b\""], ["\"c\"", "\"b\""]);
    assert_eq!(after_change(&string, &unlisted, &category), (vec![1, 0, 1], None));
    assert_eq!(after_change(&category, &listed, &string), (vec![3, 2], None));
    assert_eq!(after_change(&category, &unlisted, &string).1, lacks("x"));
    assert_eq!(after_change(&string, &listed, &string.replace("==", "!=")), (vec![3, 1], None));
}

#[test]
fn decimals_can_be_dropped_where_rounding_twice_is_rounding_once() {
    let keeping = |decimals| config(&format!("x = {{ type = 'number', decimals = {decimals} }}"), "mean(x)");
    assert_eq!(after_change(&keeping(1), &["2.56", "-7.44"], &keeping(0)), (vec![2, -4], None));
    assert_eq!(after_change(&keeping(1), &["2.54"], &keeping(0)).1, lacks("x"));
    assert_eq!(after_change(&keeping(1), &["2.5"], &keeping(2)).1, lacks("x"));
}

#[test]
fn after_an_edit_of_decimals_a_burst_does_not_pass_for_the_whole_window() {
    for limit in ["0.5", "0.6"] {
        let keeping =
            |decimals| config(&format!("x = {{ type = 'number', decimals = {decimals} }}"), "mean(x)");
        let mut site = Site::new(&keeping(2));
        let rough = site.take(&"{\"x\": 0.1}\n".repeat(100));
        install(&mut site, &keeping(3).replace("0.5", limit));
        let burst = site.take(&"{\"x\": 1}\n".repeat(10));
        assert_eq!(site.window().0, [10, 10_000]);
        let sealed = site.try_seal().unwrap();
        assert_eq!(sealed.gaps, [(0, Gaps::up_to(lacks("x").unwrap(), rough.tick))]);
        assert_eq!(sealed.spans[0].unwrap().first, burst.position);
    }
}

#[test]
fn each_new_rule_covers_just_the_ticks_after_the_last_that_the_log_cannot_give_it_exactly() {
    let fields = |values| {
        let category = format!("{{ type = 'category', values = {values} }}");
        format!("fields = {{ x = {category}, y = {category}, z = {{ type = 'number' }} }}\n")
    };
    let rule = |(name, value)| format!("[[rule]]\nname = '{name}'\nvalue = '{value}'\nabove = 0.5\n");
    let mut site = Site::new(&(fields("['a']") + &rule(("old", "count()"))));
    for (x, y) in [("a", "a"), ("b", "a"), ("a", "b"), ("a", "a")] {
        site.take(&format!(r#"{{"x": "{x}", "y": "{y}", "z": 1}}"#));
        site.pass(1000);
    }
    let rules = [("x", "entropy(x)"), ("y", "entropy(y)"), ("z", "sum(z)")].map(rule).concat();
    install(&mut site, &(fields("['a', 'b']") + &rules));
    assert_eq!(site.window().0, [2, 0, 0, 1, 0, 0, 4, 4]);
    let sealed = site.try_seal().unwrap();
    assert_eq!([0, 1, 2].map(|rule| sealed.spans[rule].unwrap().first), [3, 4, 1]);
    assert_eq!(sealed.caveats(), [(0, lacks("x").unwrap()), (1, lacks("y").unwrap())]);
}

#[test]
fn a_restart_during_a_switch_leaves_the_deciding_version_what_the_log_has_of_its_field() {
    let number = |decimals| format!("type = 'number', decimals = {decimals}");
    for by in ["", "by = ['k']"] {
        let file = |x: &str, test: &str| {
            let fields = format!("x = {{ {x} }}\nk = {{ type = 'string' }}");
            format!("{}{by}\n{test}\n", config(&fields, "sum(x)"))
        };
        let mut site = Site::new(&file(&number(1), ""));
        let last = site.take(&"{\"x\": 1, \"k\": \"a\"}\n".repeat(90)).tick;
        let tested = |decimals| file(&number(decimals), "where = 'k != \"test\"'");
        install(&mut site, &tested(1));
        site.window();
        let [running, edited] = [1, 2].map(|it| Arc::new(RuleSet::parse(&tested(it)).unwrap()));
        install(&mut site, edited.replacing(&running, last.0).with_incoming().source());
        site.restart();
        site.window();
        let sealed = if by.is_empty() { site.try_seal().unwrap() } else { site.seal_groups() };
        assert_eq!(sealed.caveats(), [(1, lacks("x").unwrap())]);
        let row = sealed.groups.first().and_then(|(_, table)| Some(table.iter().next()?.2.to_vec()));
        assert_eq!(row.unwrap_or(sealed.sums)[..2], [90, 900]);
    }
}

#[test]
fn rough_numbers_do_not_count_for_a_limit_that_may_lie_within_their_error() {
    let old = config("x = { type = 'number' }", "mean(x)");
    let new =
        config("x = { type = 'number', decimals = 3 }", "mean(x)").replace("above = 0.5", "below = 0.1");
    assert_eq!(after_change(&old, &["0.3"], &new), (vec![0, 0], lacks("x")));
}

#[test]
fn an_edit_of_decimals_gives_steady_numbers_no_spread() {
    let keeping = |decimals| {
        config(&format!("x = {{ type = 'number', decimals = {decimals} }}"), "stddev(x)")
            .replace("0.5", "0.15")
    };
    let mut site = Site::new(&keeping(0));
    site.take("{\"x\": 1.4}");
    install(&mut site, &keeping(1));
    site.take("{\"x\": 1.4}");
    let sums = site.window().0;
    let finding = site.writer.rules.rules()[0].condition.judge(&sums);
    assert!(!matches!(finding, Finding::Across(_)), "steady numbers are across");
}

#[test]
fn a_logged_number_too_large_for_a_new_rule_is_absent_for_it_as_a_new_one_would_be() {
    let variance = config("x = { type = 'number' }", "variance(x)");
    assert_eq!(after_change(MEAN_OF_X, &["1e18", "3"], &variance), (vec![1, 3, 9], None));
}

#[test]
fn a_longer_window_is_short_only_of_what_was_removed() {
    let longer = MEAN_OF_X.replace("5m", "20m");
    assert_eq!(after_change(MEAN_OF_X, &["3"], &longer), (vec![1, 3], None));

    let mut site = Site::new(MEAN_OF_X);
    for x in [1, 2] {
        site.take_x(x);
        site.pass(6 * MINUTE_MS);
    }
    install(&mut site, &longer);
    assert_eq!(site.window(), (vec![1, 2], Some(Caveat::ShortLog)));
    site.pass(8 * MINUTE_MS);
    assert_eq!(site.window(), (vec![1, 2], None));
}

#[test]
fn a_batch_that_was_summed_for_the_old_rules_is_sent_back() {
    let mut site = Site::new(MEAN_OF_X);
    let (batch, mut outcome) = site.submission(None, "{\"x\": 1}");
    install(&mut site, &config("x = { type = 'number' }", "variance(x)"));
    site.writer.commit_all(vec![batch]);
    assert!(matches!(outcome.try_recv(), Ok(Err(Refusal::RulesChanged))));
}

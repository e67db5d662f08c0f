use std::sync::Arc;

use safezone_protocol::Caveat;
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

/// Whether a leader would page for the mean of steady 0.1s and then of `burst` records of 1, around an edit of decimals and limit.
fn burst_is_across(limit: &str, burst: usize) -> bool {
    let keeping = |decimals| config(&format!("x = {{ type = 'number', decimals = {decimals} }}"), "mean(x)");
    let mut site = Site::new(&keeping(2));
    site.take(&"{\"x\": 0.1}\n".repeat(100));
    install(&mut site, &keeping(3).replace("0.5", limit));
    site.take(&"{\"x\": 1}\n".repeat(burst));
    let (sums, caveat) = site.window();
    assert_eq!(caveat, lacks("x"));
    matches!(site.writer.rules.rules()[0].condition.judge(&sums), Finding::Across(_))
}

#[test]
fn an_edit_of_decimals_does_not_shrink_the_window_to_a_burst() {
    assert!(!burst_is_across("0.5", 10));
    assert!(burst_is_across("0.5", 100), "a true incident is still found");
    let keeping = |decimals| config(&format!("x = {{ type = 'number', decimals = {decimals} }}"), "mean(x)");
    assert_eq!(after_change(&keeping(1), &["2.5", "-1"], &keeping(3)), (vec![2, 1500], lacks("x")));
    assert_eq!(after_change(&keeping(1), &["2.5", "1.2"], &keeping(0)), (vec![2, 3], lacks("x")));
}

#[test]
fn rough_numbers_do_not_count_for_a_limit_that_may_lie_within_their_error() {
    let old = config("x = { type = 'number' }", "mean(x)");
    let new =
        config("x = { type = 'number', decimals = 3 }", "mean(x)").replace("above = 0.5", "below = 0.1");
    assert_eq!(after_change(&old, &["0.3"], &new), (vec![0, 0], lacks("x")));
}

#[test]
#[should_panic(expected = "the burst is across")]
fn an_edit_of_both_decimals_and_limit_does_not_shrink_the_window_to_a_burst() {
    // Expected to fail: see journal/bug-more-decimals-page-falsely.md.
    assert!(!burst_is_across("0.6", 10), "the burst is across");
}

#[test]
#[should_panic(expected = "steady numbers are across")]
fn an_edit_of_decimals_gives_steady_numbers_no_spread() {
    // Expected to fail: see journal/bug-more-decimals-page-falsely.md.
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

/// Two rules, of which only the first reads `x`, at a site whose records have had `x` and then `name`.
fn after_a_new_path(name: &str, by: &str) -> Site {
    let with_path = |path| {
        let fields = format!("x = {{ type = 'number', path = '{path}' }}\ny = {{ type = 'number' }}");
        config(&fields, "sum(x)") + by + "\n[[rule]]\nname = 'unrelated'\nvalue = 'sum(y)'\nabove = 1\n"
    };
    let mut site = Site::new(&with_path("x"));
    for name in ["x", name] {
        for _ in 0..5 {
            site.take(&format!("{{\"{name}\": 1, \"y\": 1}}\n").repeat(40));
            site.pass(1000);
            site.try_seal();
        }
    }
    install(&mut site, &with_path("code"));
    site.take("{\"code\": 1, \"y\": 1}");
    site
}

#[test]
fn a_new_path_for_a_field_that_has_gone_leaves_its_rules_incomplete_for_a_window() {
    for by in ["", "by = ['y']"] {
        let mut site = after_a_new_path("code", by);
        for minutes in [0, 0, 4] {
            site.idle(minutes);
            assert_eq!(site.try_seal().unwrap().caveats, [(0, lacks("x").unwrap())], "{by}");
            site.restart();
        }
        site.idle(1);
        assert_eq!(site.window().1, None);
    }
}

#[test]
fn a_new_path_for_a_field_that_still_comes_keeps_its_history() {
    assert_eq!(after_a_new_path("x", "").window(), (vec![401, 401, 401, 401], None));
}

#[test]
fn a_new_path_keeps_no_rule_from_paging() {
    for rule in ["'sum(x)'\nbelow = 1", "'sum(x) - sum(x) offset 1m'\nabove = 1", "'9 - sum(x)'\nabove = 1"] {
        let mut site = after_a_new_path("code", &format!("[[rule]]\nname = 'withheld'\nvalue = {rule}"));
        assert_eq!(site.try_seal().unwrap().caveats, [(0, lacks("x").unwrap())], "{rule}");
    }
}

/// A known issue: see journal/bug-mending-a-rename-resolves-the-page.md.
#[test]
#[should_panic(expected = "the hole passes for no failures")]
fn a_new_path_leaves_a_budget_that_is_used_up_incomplete() {
    let mut site = after_a_new_path("code", "[[rule]]\nname = 'budget'\nvalue = '300 - sum(x)'\nbelow = 1");
    assert_eq!(site.try_seal().unwrap().caveats.len(), 2, "the hole passes for no failures");
}

/// The caveat once the records have followed a `path` that was edited before them.
fn after_an_early_path(restarts: bool) -> Option<Caveat> {
    let with_path = |path| config(&format!("x = {{ type = 'number', path = '{path}' }}"), "sum(x)");
    let mut site = Site::new(&with_path("x"));
    let send = |site: &mut Site, name| {
        for _ in 0..15 {
            site.take(&format!("{{\"{name}\": 1}}\n").repeat(40));
            site.pass(1000);
            site.try_seal();
        }
    };
    send(&mut site, "x");
    install(&mut site, &with_path("code"));
    send(&mut site, "x");
    if restarts {
        site.idle(2);
        site.restart();
    }
    send(&mut site, "code");
    site.window().1
}

#[test]
fn a_new_path_that_comes_before_its_rename_leaves_its_rules_incomplete_too() {
    assert_eq!(after_an_early_path(false), lacks("x"));
}

/// A known issue: see journal/bug-mending-a-rename-resolves-the-page.md.
#[test]
#[should_panic(expected = "the hole passes for no failures")]
fn a_new_path_that_comes_before_its_rename_is_remembered_through_a_restart() {
    assert_eq!(after_an_early_path(true), lacks("x"), "the hole passes for no failures");
}

#[test]
fn the_hole_before_a_new_path_needs_a_checkpoint_for_as_long_as_it_is_in_a_window() {
    let mut site = after_a_new_path("code", "");
    for (minutes, is_needed) in [(1, true), (5, false)] {
        site.idle(minutes);
        assert_eq!(lock(&site.writer.shared.core).sequencer.window().must_remember_fields(), is_needed);
    }
}

use super::*;

const RULES: &str = r#"
window = "10s"
weight_field = "w"
fields.customer = { type = "string", required = false }
fields.__line__ = { type = "number", default = 1 }
fields.path = { type = "string", default = "none" }
fields.x = { type = "number", required = "path != '/'" }
rule = [
    { name = "damped", value = "mean(x)", above = 10, recover_at = 5, for = "20s", keep_firing_for = "30s" },
    { name = "silent", value = "count()", below = 1, by = ["customer"], forget_after = "1m" },
    { name = "named", value = "sum(__line__)", above = 1, by = ["customer"] },
    { name = "failing", value = "ratio(x > 10, x == 0)", above = 1, by = ["customer"] },
    { name = "sticky", value = "mean(x)", above = 50, recover_at = 20, by = ["customer"] },
    { name = "each-site", value = "mean(x)", above = 10, by = ["site.name"] },
    { name = "eu-outage", value = "count()", below = 1, sites = "region == 'eu'" },
    { name = "crawl", value = "distinct(path)", above = 100, by = ["customer"] },
    { name = "regions", value = "sum(x)", above = 10, by = ["site.region"] },
    { name = "regional", value = "sum(x)", above = 10, by = ["site.region", "customer"] },
]"#;

fn failures(input: &str, expect: &str) -> anyhow::Result<Vec<String>> {
    let source = format!("rules = 'r'\n[[test]]\nname = 't'\ninput = [{input}]\nexpect = [{expect}]");
    Ok(Cases::parse(&source)?.run(&RuleSet::parse(RULES)?, &Tables::default())?.remove(0).failures)
}

#[test]
fn waits_and_the_recovery_limit_apply_to_the_tick() {
    let input = "{ every = '10s', until = '1m', record.x = 11 },
        { at = '1m', every = '10s', until = '2m', record.x = 6 },
        { at = '2m', every = '10s', until = '3m', record.x = 5 }";
    let expect = "{ at = '19900ms', rule = 'damped', status = 'SAFE', pending = true },
        { at = '20s', rule = 'damped', status = 'FIRING' },
        { at = '149900ms', rule = 'damped', status = 'FIRING', value = 5 },
        { at = '150s', rule = 'damped', status = 'SAFE', pending = false }";
    assert_eq!(failures(input, expect).unwrap(), [""; 0]);
}

#[test]
fn a_silent_key_fires_until_it_is_forgotten_and_a_wrong_expectation_says_what_was_found() {
    let expect = "{ at = '4s', rule = 'silent', status = 'SAFE' },
        { at = '15s', rule = 'silent', group.customer = 'a', status = 'SAFE' },
        { at = '74900ms', rule = 'silent', status = 'FIRING' },
        { at = '75s', rule = 'silent', status = 'SAFE' }";
    assert_eq!(
        failures("{ at = '5s', record.customer = 'a' }", expect).unwrap(),
        [r#"silent {"customer": "a"} at 15s: expected SAFE, found FIRING (0)"#]
    );
}

#[test]
fn a_misspelt_group_is_an_error_and_not_safe() {
    for group in ["customer = 'b'", "client = 'a'"] {
        let expect = format!("{{ rule = 'silent', group.{group}, status = 'SAFE' }}");
        assert!(failures("{ record.customer = 'a' }", &expect).is_err());
    }
}

#[test]
fn a_lull_is_no_recovery_and_counts_toward_none() {
    let input = "{ every = '10s', until = '30s', record.x = 11 }, { at = '2m', record.x = 11 },
        { at = '4m', every = '10s', until = '5m', record.x = 0 }";
    let expect = "{ at = '100s', rule = 'damped', status = 'UNCERTAIN' },
        { at = '2m', rule = 'damped', status = 'FIRING' },
        { at = '269900ms', rule = 'damped', status = 'FIRING' },
        { at = '270s', rule = 'damped', status = 'SAFE' }";
    assert_eq!(failures(input, expect).unwrap(), [""; 0]);
}

#[test]
fn every_site_has_a_name() {
    let input =
        "{ record.x = 1 }, { site.region = 'eu', record.x = 11 }, { site.name = 'oslo', record.x = 12 }";
    let expect = "{ rule = 'each-site', group = { 'site.name' = 'site-0' }, status = 'SAFE', value = 1 },
        { rule = 'each-site', group = { 'site.name' = 'site-1' }, status = 'FIRING', value = 11 },
        { rule = 'each-site', group = { 'site.name' = 'oslo' }, status = 'FIRING', value = 12 }";
    assert_eq!(failures(input, expect).unwrap(), [""; 0]);
}

#[test]
fn a_group_with_errors_and_no_successes_is_uncertain_and_casts_no_doubt_on_another() {
    let input = "{ record = { customer = 'a', x = 11 } }, { record = { customer = 'b', x = 5 } }";
    let expect = "{ rule = 'failing', group.customer = 'a', status = 'UNCERTAIN' },
        { rule = 'failing', group.customer = 'b', status = 'SAFE' },
        { rule = 'failing', status = 'UNCERTAIN' },
        { at = '11s', rule = 'failing', status = 'SAFE' }";
    assert_eq!(failures(input, expect).unwrap(), [""; 0]);
}

#[test]
fn a_record_that_never_comes_makes_no_key() {
    let input = "{ every = '1s', until = '1m', record.customer = 'a' }, { times = 0, record.customer = 'b' }";
    assert_eq!(failures(input, "{ at = '30s', rule = 'silent', status = 'SAFE' }").unwrap(), [""; 0]);
}

#[test]
fn a_rule_that_has_no_sites_is_uncertain() {
    let expect = "{ rule = 'eu-outage', status = 'UNCERTAIN' }, { rule = 'regions', status = 'UNCERTAIN' },
        { rule = 'regional', status = 'UNCERTAIN' }, { rule = 'each-site', status = 'SAFE' }";
    for input in ["", "{ site.zone = 'eu', record = { customer = 'a', x = 1 } }"] {
        assert_eq!(failures(input, expect).unwrap(), [""; 0]);
    }
    let expect = "{ rule = 'eu-outage', status = 'FIRING' }, { rule = 'regions', status = 'SAFE' },
        { rule = 'regional', status = 'SAFE' }";
    assert_eq!(failures("{ times = 0, site.region = 'eu', record.x = 1 }", expect).unwrap(), [""; 0]);
}

#[test]
fn a_rule_is_uncertain_while_its_window_holds_only_records_without_a_key() {
    let input = "{ site.region = 'eu', record = { customer = 'a', x = 1 } },
        { every = '1s', until = '30s', site.region = 'eu', record.x = 11 },
        { every = '1s', until = '30s', site.region = 'us', record = { customer = 'a', x = 0 } },
        { at = '20s', site.region = 'us', record = { customer = 'a', x = 11 } }";
    let expect = "{ at = '9900ms', rule = 'regional', status = 'SAFE' },
        { at = '10s', rule = 'regional', status = 'UNCERTAIN' },
        { at = '10s', rule = 'regional', group = { 'site.region' = 'eu', customer = 'a' }, status = 'UNCERTAIN' },
        { at = '10s', rule = 'regional', group = { 'site.region' = 'us', customer = 'a' }, status = 'SAFE' },
        { at = '10s', rule = 'silent', status = 'SAFE' },
        { at = '20s', rule = 'regional', status = 'FIRING' },
        { at = '39s', rule = 'regional', status = 'SAFE' }";
    assert_eq!(failures(input, expect).unwrap(), [""; 0]);
}

#[test]
fn a_rule_is_uncertain_once_its_field_is_renamed_or_dropped() {
    // What follows `x` in the records, whether another site still has it, and the status then.
    for (later, others, status) in [
        ("{ y = 0 }", 0, "UNCERTAIN"),
        ("{ y = 0 }", 50, "UNCERTAIN"),
        ("{}", 0, "UNCERTAIN"),
        ("{}", 50, "UNCERTAIN"),
        ("{ x = 0, y = 0 }", 0, "SAFE"),
    ] {
        let input = format!(
            "{{ every = '500ms', until = '3s', times = 50, site.region = 'eu', record.x = 0 }},
            {{ at = '3s', every = '500ms', until = '6s', times = 50, site.region = 'eu', record = {later} }},
            {{ at = '8s', times = 50, site.region = 'eu', record.x = 0 }},
            {{ every = '500ms', until = '9s', times = {others}, site = {{ region = 'eu', name = 'b' }}, record.x = 0 }},
            {{ every = '500ms', until = '9s', times = 50, site.region = 'us', record.x = 0 }}"
        );
        let expect = format!(
            "{{ at = '7s', rule = 'regions', status = '{status}' }},
            {{ at = '7s', rule = 'regions', group = {{ 'site.region' = 'us' }}, status = 'SAFE' }},
            {{ at = '2s', rule = 'regions', status = 'SAFE' }}, {{ at = '8s', rule = 'regions', status = 'SAFE' }}"
        );
        assert_eq!(failures(&input, &expect).unwrap(), [""; 0], "{later} beside {others}");
    }
}

#[test]
fn a_rule_is_safe_once_a_field_that_only_errors_have_has_ended() {
    let input = "{ every = '1s', until = '1m', times = 100, site.region = 'eu', record.path = '/' },
        { at = '5s', every = '1s', until = '15s', times = 10, site.region = 'eu', record = { path = '/', x = 1 } }";
    let expect = "{ at = '14s', rule = 'regions', status = 'FIRING' }, { at = '30s', rule = 'regions', status = 'SAFE' }";
    assert_eq!(failures(input, expect).unwrap(), [""; 0]);
}

/// A status goes by the records that count, and only a page waits for the others. See the story
/// `a_key_whose_records_have_left_a_blind_rules_window_is_safe_between_its_limits_and_keeps_its_page`.
#[test]
fn a_key_recovers_while_its_rule_is_blind_once_its_records_have_left_the_window() {
    for (times, back_at, during, after) in
        [(10, 30, "UNCERTAIN", "SAFE"), (0, 30, "SAFE", "SAFE"), (10, 8, "FIRING", "FIRING")]
    {
        let input = format!(
            "{{ every = '1s', until = '5s', times = 10, record = {{ customer = 'a', x = 100 }} }},
            {{ at = '5s', every = '1s', until = '{back_at}s', times = {times}, record.x = 100 }},
            {{ at = '{back_at}s', every = '1s', until = '1m', times = 10, record = {{ customer = 'a', x = 30 }} }}"
        );
        let expect = format!(
            "{{ at = '25s', rule = 'sticky', status = '{during}' }}, {{ at = '55s', rule = 'sticky', status = '{after}' }},
            {{ at = '2m', rule = 'sticky', status = 'SAFE' }}"
        );
        assert_eq!(failures(&input, &expect).unwrap(), [""; 0]);
    }
}

#[test]
fn a_record_of_no_weight_makes_no_key_known() {
    for (weight, status) in [(0, "SAFE"), (1, "FIRING")] {
        let input = format!("{{ record = {{ customer = 'a', x = 1, w = {weight} }} }}");
        let expect = format!("{{ at = '20s', rule = 'silent', status = '{status}' }}");
        assert_eq!(failures(&input, &expect).unwrap(), [""; 0]);
    }
}

#[test]
fn lines_count_once_whatever_their_weights() {
    let input =
        "{ record = { customer = 'a', x = 1, w = 0 } }, { record = { customer = 'a', x = 1, w = 9 } }";
    let expect = "{ rule = 'named', group.customer = 'a', status = 'FIRING', value = 2 }";
    assert_eq!(failures(input, expect).unwrap(), [""; 0]);
}

#[test]
fn a_distinct_count_has_each_value_once_and_copies_differ_only_if_they_are_varying() {
    let input = "{ times = 500, record = { customer = 'a', path = '/' } },
        { at = '1s', times = 60, varying = 'path', site.name = 'x', record = { customer = 'a', path = '/old' } },
        { at = '2s', times = 99, varying = 'path', site.name = 'y', record = { customer = 'a', path = '/old' } },
        { at = '3s', record = { customer = 'a', path = '/new' } }";
    let expect = "{ at = '2s', rule = 'crawl', group.customer = 'a', status = 'SAFE', value = 100 },
        { at = '3s', rule = 'crawl', group.customer = 'a', status = 'FIRING', value = 101 },
        { at = '12s', rule = 'crawl', group.customer = 'a', status = 'SAFE', value = 1 }";
    assert_eq!(failures(input, expect).unwrap(), [""; 0]);
    assert!(failures("{ varying = 'pth', record.x = 1 }", expect).is_err());
}

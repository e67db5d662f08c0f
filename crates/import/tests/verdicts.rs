//! Imported alerts, run over the records that `scrape` sends.
#![expect(clippy::unwrap_used, reason = "these are tests")]

use safezone_backtest::cases::Cases;
use safezone_import::Fleet;
use safezone_rules::RuleSet;
use serde_json::{Value, json};

/// What does not hold of `expected`, once each record has come so many times a second for three minutes.
fn failures(alert: &Value, records: &[(Value, u32)], expected: Value) -> Vec<String> {
    failures_in(&Fleet::default(), alert, records, expected)
}

/// The same where the lines of a log count as the metric `r`.
#[track_caller]
fn expect_of_log(expr: &str, records: &[(Value, u32)], expected: Value) {
    let fleet = Fleet { log_metric: Some("r".into()), ..Fleet::default() };
    assert_eq!(failures_in(&fleet, &alert(expr), records, expected), [""; 0], "{expr}");
}

fn failures_in(fleet: &Fleet, alert: &Value, records: &[(Value, u32)], expected: Value) -> Vec<String> {
    let input = |(record, times): &(Value, u32)| json!({ "every": "10s", "until": "3m", "record": weighing(record, 10 * times) });
    failures_on(fleet, alert, &records.iter().map(input).collect(), expected)
}

fn failures_on(fleet: &Fleet, alert: &Value, input: &Value, mut expected: Value) -> Vec<String> {
    let file = json!({ "groups": [{ "name": "g", "rules": [alert] }] }).to_string();
    let import = safezone_import::prometheus(&file, fleet).unwrap();
    let text = import.text.unwrap_or_else(|| panic!("{alert}: {:?}", import.notes));
    (expected["rule"], expected["at"]) = (json!("A"), json!("175s"));
    let case = json!({ "name": "a", "input": input, "expect": [expected] });
    let cases = Cases::parse(&toml::to_string(&json!({ "rules": "", "test": [case] })).unwrap()).unwrap();
    cases
        .run(
            &RuleSet::parse_new(&format!("weight_field = '__weight__'\n{text}")).unwrap(),
            &Default::default(),
        )
        .unwrap()
        .remove(0)
        .failures
}

fn weighing(record: &Value, weight: u32) -> Value {
    let mut record = record.clone();
    record["__weight__"] = json!(weight);
    record
}

fn alert(expr: &str) -> Value {
    json!({ "alert": "A", "expr": expr })
}

#[track_caller]
fn expect(expr: &str, records: &[(Value, u32)], expected: Value) {
    assert_eq!(failures(&alert(expr), records, expected), [""; 0], "{expr}");
}

fn of(metric: &str) -> Value {
    json!({ "__name__": metric, "__names_all__": true })
}

fn observed(le: f64, value: f64) -> Value {
    json!({ "__name__": "h_bucket", "le": le, "__observed__": value, "__mean__": value })
}

#[test]
fn a_series_that_lacks_a_label_counts_and_leaves_no_doubt() {
    let records = [(of("r"), 99), (json!({ "__name__": "r", "error": "timeout" }), 1)];
    let errors = "sum(rate(r{error='timeout'}[1m]))";
    expect(
        &format!("{errors} / sum(rate(r[1m])) > 0.05"),
        &records,
        json!({ "status": "SAFE", "value": 0.01 }),
    );
    expect(&format!("{errors} > 1"), &records[..1], json!({ "status": "SAFE" }));
}

#[test]
fn a_label_in_one_comparison_does_not_narrow_the_other() {
    let mut tagged = observed(1.0, 0.1);
    tagged["kind"] = json!("a");
    let expr = "sum(rate(h_sum[1m])) / sum(rate(h_count[1m])) > 0.5 and sum(rate(h_count{kind='a'}[1m])) > 1";
    expect(expr, &[(observed(1.0, 0.9), 50), (tagged, 5)], json!({ "status": "FIRING" }));
}

#[test]
fn a_least_count_keeps_its_own_window() {
    let expr = "sum by (c) (rate(r{a='b'}[20s])) / sum by (c) (rate(r[20s])) > 0.05 and sum by (c) (increase(r[1m])) >= 500";
    expect(expr, &[(json!({ "__name__": "r", "a": "b" }), 10)], json!({ "status": "FIRING" }));
}

#[test]
fn a_rule_is_safe_under_its_least_count() {
    let expr = "sum(rate(r{a='b'}[1m])) / sum(rate(r[1m])) > 0.05 and sum(rate(r[1m])) > 20";
    for rate in [0, 5] {
        expect(expr, &[(of("r"), rate)], json!({ "status": "SAFE" }));
    }
}

#[test]
fn a_comparison_with_the_past_does_not_fire_before_there_is_one() {
    let alert = alert("sum(rate(r[1m])) > 2 * sum(rate(r[1m] offset 5m))");
    let failures = failures(&alert, &[(of("r"), 5)], json!({ "status": "FIRING" }));
    assert!(!failures.is_empty(), "steady traffic pages for want of a past");
}

#[test]
fn division_by_zero_fires_as_it_does_in_prometheus() {
    let records = [(of("bad"), 5), (of("good"), 0)];
    let fires = |expr| failures(&alert(expr), &records, json!({ "status": "FIRING" })).is_empty();
    assert!(fires("sum(rate(bad[1m])) / sum(rate(good[1m])) > 0.1"));
    assert!(!fires("sum(rate(bad[1m])) / sum(rate(absent[1m])) > 0.1"));
    assert!(fires("sum(rate(bad[1m])) > 1 or sum(rate(g{a='b'}[1m])) / sum(rate(g[1m])) > 0.1"));
    assert!(!fires("sum(rate(bad[1m])) > 9 or sum(rate(g{a='b'}[1m])) / sum(rate(g[1m])) < 0.9"));
}

#[test]
fn a_new_series_is_no_surge_against_its_past() {
    let surge = "sum(rate(r[1m])) / sum(rate(r[1m] offset 5m)) > 2";
    for expr in [surge.into(), format!("{surge} and sum(rate(r[1m])) > 1")] {
        assert_ne!(
            failures(&alert(&expr), &[(of("r"), 5)], json!({ "status": "FIRING" })),
            [""; 0],
            "{expr}"
        );
    }
}

#[test]
fn a_series_that_stood_still_is_a_surge_against_its_past() {
    let alert = alert("sum(rate(r[1m])) / sum(rate(still[1m] offset 1m)) > 2");
    let failures = failures(&alert, &[(of("r"), 5), (of("still"), 0)], json!({ "status": "FIRING" }));
    assert!(failures.is_empty(), "a surge from a standstill does not fire");
}

#[test]
fn a_key_that_has_always_stood_still_fires() {
    let records = [(json!({ "__name__": "r", "queue": "mail" }), 0)];
    expect("sum by (queue) (rate(r[1m])) == 0", &records, json!({ "status": "FIRING" }));
}

#[test]
fn a_series_that_stands_still_fires_and_one_that_was_removed_does_not() {
    for (expr, field) in [
        ("rate(r[1m]) == 0", "__series__"),
        ("sum without (code) (rate(r[1m])) < 1", "__series__without__code"),
    ] {
        let series =
            |weight| weighing(&json!({ "__name__": "r", "__names_all__": true, field: "{}" }), weight);
        let busy = json!({ "every": "10s", "until": "1m", "record": series(50) });
        let still = json!({ "every": "10s", "until": "3m", "record": series(0) });
        for (input, status) in [(json!([busy, still]), "FIRING"), (json!([busy]), "SAFE")] {
            let failures = failures_on(&Fleet::default(), &alert(expr), &input, json!({ "status": status }));
            assert_eq!(failures, [""; 0], "{expr}");
        }
    }
}

#[test]
fn a_counter_that_is_just_at_its_limit_fires_only_if_the_comparison_includes_that() {
    // Ten a second, in the six batches of a minute.
    for (total, limit) in [("increase", 600), ("rate", 10)] {
        for (operator, status) in [(">=", "FIRING"), ("<=", "FIRING"), (">", "SAFE"), ("<", "SAFE")] {
            let expr = format!("sum({total}(r[1m])) {operator} {limit}");
            expect(&expr, &[(of("r"), 10)], json!({ "status": status }));
        }
    }
    expect("sum(increase(r[1m])) >= 601", &[(of("r"), 10)], json!({ "status": "SAFE" }));
    expect("sum(increase(r[1m])) <= 599", &[(of("r"), 10)], json!({ "status": "SAFE" }));
    for (rate, status) in [(0, "FIRING"), (1, "SAFE")] {
        expect("sum(rate(r[1m])) == 0", &[(of("r"), rate)], json!({ "status": status }));
    }
    let records = [(json!({ "__name__": "r", "a": "b" }), 5), (of("r"), 5)];
    for (operator, status) in [(">=", "FIRING"), (">", "SAFE")] {
        let expr = format!("sum(rate(r{{a='b'}}[1m])) / sum(rate(r[1m])) {operator} 0.5");
        expect(&expr, &records, json!({ "status": status }));
    }
}

#[test]
fn a_log_in_which_every_request_fails_fires_although_it_has_no_successes() {
    let [bad, good] = ["5..", "2.."].map(|status| format!("sum(rate(r{{status=~'{status}'}}[1m]))"));
    for record in [json!({ "status": 500 }), json!({ "__name__": "r", "status": 500 })] {
        for expr in [format!("{bad} / {good} > 0.05"), format!("{bad} > 0.05 * {good}")] {
            expect_of_log(&expr, &[(record.clone(), 5)], json!({ "status": "FIRING" }));
        }
    }
    let surge = format!("{bad} > 10 * {}", bad.replace(']', "] offset 1h"));
    expect_of_log(&surge, &[(json!({ "status": 500 }), 5)], json!({ "status": "FIRING" }));
}

#[test]
fn a_small_limit_is_kept_beside_a_large_one() {
    let expr = "sum(rate(r[1m])) * 1e12 > 1e11 and sum(rate(r{a='b'}[1m])) / sum(rate(r[1m])) < 0.4";
    expect(expr, &[(json!({ "__name__": "r", "a": "c" }), 9)], json!({ "status": "FIRING" }));
}

#[test]
fn a_counter_whose_name_ends_in_sum_counts() {
    let records = [(json!({ "__name__": "bytes_sum", "__mean__": 1.0 }), 7)];
    expect("sum(rate(bytes_sum[1m])) > 5", &records, json!({ "status": "FIRING", "value": 7.0 }));
}

#[test]
fn a_bucket_counts_whatever_its_bound() {
    for (bound, next) in [(0.357_913_941, 0.4), (0.799_999_999_999_999_9, 0.9), (1e-7, 2e-7)] {
        let expr = format!("sum(rate(h_bucket{{le='{bound}'}}[1m])) / sum(rate(h_count[1m])) < 0.1");
        let records = [(observed(bound, bound), 3), (observed(next, next), 1)];
        expect(&expr, &records, json!({ "status": "SAFE", "value": 0.75 }));
    }
}

#[test]
fn a_quantile_ends_at_the_histograms_highest_bound_and_no_sooner() {
    let mut beyond = observed(2.0, 2.0);
    beyond["__highest__"] = json!(1.0);
    let (quantile, records) = ("histogram_quantile(0.5, sum by (le) (rate(h_bucket[1m])))", [(beyond, 5)]);
    expect(&format!("{quantile} > 1"), &records, json!({ "status": "SAFE" }));
    expect(&format!("{quantile} >= 1"), &records, json!({ "status": "FIRING" }));
    let slow = [(observed(5000.0, 3750.0), 5)];
    expect(&format!("{quantile} > 100"), &slow, json!({ "status": "FIRING", "value": 3750.0 }));
    expect(&format!("{quantile} > 1e-7"), &[(observed(3e-7, 2e-7), 5)], json!({ "status": "FIRING" }));
}

#[test]
fn an_alert_that_shows_its_value_has_that_of_its_first_comparison() {
    let mut alert = alert("sum(rate(e[1m])) / sum(rate(r[1m])) > 0.1 and sum(rate(r[1m])) > 9");
    alert["annotations"] = json!({ "summary": "{{ $value }}" });
    let expected = json!({ "status": "FIRING", "value": 0.8 });
    assert_eq!(failures(&alert, &[(of("e"), 8), (of("r"), 10)], expected), [""; 0]);
}

#[test]
fn a_quantile_is_safe_under_its_least_count() {
    let expr =
        "histogram_quantile(0.5, sum by (le) (rate(h_bucket[1m]))) > 1 and sum(rate(h_count[1m])) > 20";
    let slow = |rate| [(observed(5.0, 4.0), rate)];
    expect(expr, &slow(50), json!({ "status": "FIRING" }));
    let failures = failures(&alert(expr), &slow(5), json!({ "status": "SAFE" }));
    assert!(!failures.concat().contains("UNCERTAIN"), "it is UNCERTAIN under its least count: {failures:?}");
    assert_eq!(failures, [""; 0]);
}

/// One series has the bound 0.5. The other has 0.25 and 1, so Prometheus has it only in the divisor.
#[test]
fn a_single_bound_leaves_out_the_series_that_lack_it() {
    let records = [("0.5 inf", 0.5), ("0.25 1 inf", 0.25)].map(|(bounds, bound)| {
        let mut record = observed(bound, 0.2);
        record["__bounds__"] = json!(bounds);
        (record, 5)
    });
    let expr = "sum(rate(h_bucket{le='0.5'}[1m])) / sum(rate(h_count[1m])) < 0.9";
    let with_both = failures(&alert(expr), &records, json!({ "status": "SAFE", "value": 1.0 }));
    assert!(!with_both.is_empty(), "a series that lacks the bound counts");
    expect(expr, &records, json!({ "status": "FIRING", "value": 0.5 }));
}

#[test]
fn a_mean_under_a_microsecond_counts() {
    let expr = "1e9 * sum(rate(h_sum[1m])) / sum(rate(h_count[1m])) > 100";
    expect(expr, &[(observed(1.0, 3e-6), 5)], json!({ "status": "FIRING" }));
    let mut records = [(observed(1.0, 3e-7), 5)];
    records[0].0["__mean_rest__"] = json!(3e-7);
    let as_zero = failures(&alert(expr), &records, json!({ "status": "SAFE", "value": 0.0 }));
    assert!(!as_zero.is_empty(), "the mean is taken for 0");
    expect(expr, &records, json!({ "status": "FIRING" }));
}

#[test]
fn a_quantile_beyond_the_highest_bound_is_not_under_it() {
    let mut beyond = observed(2.0, 2.0);
    beyond["__highest__"] = json!(1.0);
    let alert = alert("histogram_quantile(0.5, sum by (le) (rate(h_bucket[1m]))) < 1");
    let failures = failures(&alert, &[(beyond, 5)], json!({ "status": "SAFE" }));
    assert!(!failures.concat().contains("FIRING"), "it fires under the highest bound: {failures:?}");
    assert_eq!(failures, [""; 0]);
}

/// A disk does a read a second, each of 5 ms, so that its counter of time passes no whole unit.
fn failures_of_a_disk(time: &str) -> Vec<String> {
    let alert = alert(&format!("sum(rate({time}[1m])) / sum(rate(reads[1m])) > 0.002"));
    let records =
        [(of("reads"), 1), (json!({ "__name__": time, "__names_all__": true, "__fraction__": 0.05 }), 0)];
    failures(&alert, &records, json!({ "status": "FIRING", "value": 0.005 }))
}

#[test]
fn a_counter_counts_with_its_fractions_whatever_its_name() {
    for name in ["read_time_seconds_total", "read_time_total"] {
        assert_eq!(failures_of_a_disk(name), [""; 0]);
    }
}

#[test]
fn a_counter_that_is_no_number_takes_away_the_value_of_its_own_group_alone() {
    let of = |db, result| json!({ "__name__": "r", "db": db, "result": result });
    let mut unknown = of("a", "ok");
    unknown["__nan__"] = json!(1);
    let records = [(unknown, 0), (of("a", "error"), 5), (of("b", "error"), 5), (of("b", "ok"), 5)];
    let [errors, all] = ["{result='error'}", ""].map(|it| format!("sum by (db) (rate(r{it}[1m]))"));
    for expr in [format!("{errors} / {all} > 0.1"), format!("{all} < 20"), format!("{all} > 1")] {
        for (db, status) in [("a", "SAFE"), ("b", "FIRING")] {
            expect(&expr, &records, json!({ "group": { "db": db }, "status": status }));
        }
    }
}

#[test]
fn the_lines_of_an_unrelated_log_dilute_no_ratio() {
    let alert = alert("sum(rate(r{result='error'}[1m])) / sum(rate(r[1m])) > 0.05");
    let records = [
        (json!({ "__name__": "r", "result": "error" }), 5),
        (of("r"), 4),
        (json!({ "__name__": "r", "result": "ok" }), 1),
        (json!({ "status": 200 }), 490),
    ];
    assert_eq!(failures(&alert, &records, json!({ "status": "FIRING", "value": 0.5 })), [""; 0]);
    let of_logs = Fleet { log_metric: Some("r".into()), ..Fleet::default() };
    assert_eq!(failures_in(&of_logs, &alert, &records, json!({ "status": "SAFE", "value": 0.01 })), [""; 0]);
}

#[test]
fn the_lines_of_an_unrelated_log_add_to_no_total() {
    let records = [(of("r"), 20), (json!({ "status": 200 }), 500)];
    let found = failures(&alert("sum(rate(r[1m])) > 100"), &records, json!({ "status": "SAFE" }));
    assert_eq!(found, [""; 0], "its lines count");
}

#[test]
fn the_lines_of_an_unrelated_log_dilute_no_share_beside_other_comparisons() {
    let share = |window| format!("sum(rate(r{{result='error'}}[{window}])) / sum(rate(r[{window}]))");
    let (long, short) = (share("1m"), share("10s"));
    let records =
        [(json!({ "__name__": "r", "result": "error" }), 5), (of("r"), 5), (json!({ "status": 200 }), 490)];
    for expr in [
        format!("{long} > 0.05 and sum(rate(r[1m])) > 1"),
        format!("{long} > 0.05 and {short} > 0.05 or {short} > 0.4"),
        format!("1 - {long} < 0.95"),
    ] {
        expect(&expr, &records, json!({ "status": "FIRING" }));
    }
}

#[test]
fn a_line_of_a_log_counts_for_one_comparison_although_it_lacks_the_label_of_another() {
    let expr = "sum(rate(r{status=~'5..'}[1m])) > 1000 or sum(rate(r{error='timeout'}[1m])) > 10";
    expect_of_log(expr, &[(json!({ "error": "timeout" }), 50)], json!({ "status": "FIRING" }));
    let expr =
        "sum(rate(r{status=~'5..'}[1m])) / sum(rate(r[1m])) > 0.5 or sum(rate(r{error='timeout'}[1m])) > 10";
    expect_of_log(expr, &[(json!({ "error": "timeout" }), 50)], json!({ "status": "FIRING" }));
    let expr = "sum(rate(r[1m])) - sum(rate(r{cache='hit'}[1m])) > 10";
    expect_of_log(expr, &[(json!({}), 50)], json!({ "status": "FIRING" }));
}

#[test]
fn a_share_counts_the_lines_of_its_log_that_lack_its_label() {
    let records = [(json!({ "cache": "hit" }), 1), (json!({}), 9)];
    let expr = "sum(rate(r{cache='hit'}[1m])) / sum(rate(r[1m])) < 0.5";
    expect_of_log(expr, &records, json!({ "status": "FIRING", "value": 0.1 }));
}

#[test]
fn a_least_count_has_the_lines_of_its_log_that_lack_the_label_of_a_share() {
    let expr = "sum(rate(r{error='timeout'}[1m])) / sum(rate(r[1m])) > 0.05 and sum(rate(r[1m])) > 200";
    for good in [json!({ "error": "none" }), json!({})] {
        expect_of_log(
            expr,
            &[(json!({ "error": "timeout" }), 100), (good, 400)],
            json!({ "status": "FIRING" }),
        );
    }
}

#[test]
fn a_long_label_has_its_alert() {
    let record = json!({ "__name__": "r", "path": "a".repeat(300) });
    expect("sum by (path) (rate(r[1m])) > 5", &[(record, 30)], json!({ "status": "FIRING" }));
}

#[test]
fn observations_in_the_trillions_count_for_a_quantile() {
    let records = [(observed(1e9, 5e8), 10), (observed(1e14, 5e13), 10)];
    expect(
        "histogram_quantile(0.9, sum by (le) (rate(h_bucket[1m]))) > 2e9",
        &records,
        json!({ "status": "FIRING" }),
    );
}

#[test]
#[should_panic(expected = "it is SAFE over a failing log")]
fn a_total_is_not_safe_while_only_a_log_arrives() {
    let alert = alert("sum(rate(r{status=~'5..'}[1m])) > 5");
    let found = failures(&alert, &[(json!({ "status": 500 }), 100)], json!({ "status": "SAFE" }));
    assert!(!found.is_empty(), "it is SAFE over a failing log");
}

#[test]
#[should_panic(expected = "`__observed__` is beyond")]
fn observations_in_the_trillions_count_under_a_small_limit() {
    let records = [(observed(100.0, 50.0), 10), (observed(1e14, 5e13), 10)];
    expect(
        "histogram_quantile(0.9, sum by (le) (rate(h_bucket[1m]))) > 1000",
        &records,
        json!({ "status": "FIRING" }),
    );
}

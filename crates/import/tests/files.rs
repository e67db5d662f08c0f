//! The rule files that the import writes.
#![expect(clippy::unwrap_used, reason = "these are tests")]

use std::collections::BTreeSet;

use safezone_import::{Fleet, Import, prometheus};

const GUIDE: &str = include_str!("../../../docs/guides/promql.md");

fn import(yaml: &str) -> Import {
    prometheus(yaml, &Fleet { site_labels: BTreeSet::from(["region".to_owned()]), log_metric: None }).unwrap()
}

fn alerts<'a>(exprs: impl IntoIterator<Item = &'a str>) -> String {
    let alert = |(number, expr)| format!("  - {{ alert: A{number}, expr: {expr:?} }}\n");
    format!("groups:\n- name: g\n  rules:\n{}", String::from_iter(exprs.into_iter().enumerate().map(alert)))
}

/// The value and the limit of one expression, or why it is skipped.
fn translate(expr: &str) -> String {
    let Import { text, mut notes, .. } = import(&alerts([expr]));
    let Some(text) = text else { return notes.remove(0).replace("skipped A0: ", "") };
    let rule = &text.parse::<toml::Table>().unwrap()["rule"][0];
    let limits = ["above", "below", "min_records"].into_iter();
    let limits = limits.filter_map(|name| Some(format!(", {name} {}", rule.get(name)?)));
    rule["value"].as_str().unwrap().to_owned() + &String::from_iter(limits)
}

#[test]
fn every_shape_in_the_guide_is_translated() {
    let exprs = GUIDE.split("```promql\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let Import { text, imported, notes, .. } = import(&alerts(exprs));
    assert_eq!((imported, notes), (10, vec![]));
    insta::assert_snapshot!(text.unwrap());
}

#[test]
fn comparisons_keep_their_meaning_at_the_limit() {
    for (expr, expected) in [
        ("sum(increase(h_count[1m])) >= 10", "count(), above 9.5"),
        ("sum(increase(h_count[1m])) <= 10.7", "count(), below 10.5"),
        ("2 >= sum(rate(h_count[10s]))", "rate(), below 2.05"),
        ("sum(rate(h_count[10s])) == 0", "rate(), below 0.05"),
        (
            "sum(rate(h_count{a='b'}[1m])) / sum(rate(h_count[1m])) >= 0.5",
            "mean(a == 'b'), above 0.4999999995",
        ),
        (
            "sum(rate(h_count[5m])) > 2 * sum(rate(h_count[5m] offset 1w))",
            "min(rate() - (2 * rate() offset 7d), 0 + ((abs(sum(__line__) offset 7d + sum(__line__ * (__name__ == '(none)'))) - 0.5) * 1e12)), above 0.0",
        ),
        (
            "sum(rate(h_count[1m])) > 9 or sum(rate(h_count[1m])) < 1",
            "max(rate(), 9 - ((rate() - 1) * 9)), above 9.0",
        ),
        (
            "sum by (c) (rate(h_count[1m])) > 1 and sum by (c) (rate(h_count{a='b'}[1m])) > 5",
            "rate(a == 'b'), above 5.0, min_records 61",
        ),
    ] {
        assert_eq!(translate(expr), expected, "{expr}");
    }
}

#[test]
fn histograms_are_translated() {
    for (expr, expected) in [
        ("sum(rate(h_sum[5m])) / sum(rate(h_count[5m])) > 0.2", "mean(__mean__ + __mean_rest__), above 0.2"),
        (
            "sum(rate(h_bucket{le='0.5'}[5m])) / sum(rate(h_count[5m])) < 0.99",
            "mean(__bounds__ =~ '(.* )?0[.]5( .*)?|[(]none[)]' and le <= 0.5), below 0.99",
        ),
        (
            "sum(rate(h_bucket{le=~'1([.]0)?'}[5m])) / sum(rate(h_bucket{le='+Inf'}[5m])) < 0.99",
            "mean(__bounds__ =~ '(.* )?1( .*)?|[(]none[)]' and le <= 1), below 0.99",
        ),
    ] {
        assert_eq!(translate(expr), expected, "{expr}");
    }
}

#[test]
fn what_has_no_counterpart_is_skipped_with_the_reason() {
    for (expr, reason) in [
        ("up == 0", "reads `up` as a gauge"),
        ("sum(rate(h_bucket{le=~'1|2'}[1m])) > 1", "one bound"),
        ("sum(rate(h_bucket{le=~'1.*'}[1m])) > 1", "one bound"),
        ("sum(sum by (a) (rate(e[1m])) / sum by (a) (rate(r[1m]))) > 1", "over `a` that are not plain sums"),
        ("count(rate(r[1m]) > 1) > 3", "`count` over series"),
        ("sum by (a) (rate(e[1m])) > 1 and on () sum(rate(r[1m])) > 1", "only some of their labels"),
        ("absent(r)", "`absent` has no counterpart"),
        ("max(rate(r[1m])) > 1", "`max` over series"),
        ("sum(irate(r[1m])) > 1", "`irate` has no counterpart"),
        ("sum by (a) (rate(r[1m])) / on () group_left sum(rate(r[1m])) > 1", "only some of their labels"),
        ("sum by (a) (rate(r[1m])) / sum(rate(r[1m])) > 1", "different labels"),
        ("sum(rate(r[1m])) > bool 1", "`bool`"),
        ("sum(rate(r[1m]))", "not compared"),
        ("sum(rate(r{region='eu'}[1m])) / sum(rate(r[1m])) > 1", "different sites"),
        ("sum(rate(h_bucket[1m])) > 1", "a histogram's buckets"),
        ("sum(rate(r[1y])) > 1", "at most 30 days"),
        ("(sum(rate(r{a='b'}[1m])) / sum(rate(r[1m])) or vector(0)) < 0.9", "series that stand still"),
        ("sum(rate({__name__='r', __name__!='r'}[1m])) > 1", "does not name one metric"),
        ("sum(", "not PromQL"),
    ] {
        assert!(translate(expr).contains(reason), "{expr}: {}", translate(expr));
    }
}

#[test]
fn waits_labels_annotations_and_recording_rules_carry_over() {
    let Import { text, notes, .. } = import(
        r#"
kind: PrometheusRule
spec:
  groups:
  - name: g
    labels: { team: edge }
    rules:
    - record: job:errors:ratio
      expr: sum by (job) (rate(r{code=~"5\\d\\d"}[5m])) / sum by (job) (rate(r[5m]))
    - { record: circle, expr: circle }
    - alert: Errors
      expr: job:errors:ratio{job!="batch"} > 0.05
      for: 1h30m
      keep_firing_for: 5m
      labels: { severity: page, tier: 1 }
      annotations:
        summary: |
          {{ $labels.job }} has "{{ $value | humanizePercentage }}"
        query: '{{ with query "up" }}{{ end }}'
    - { alert: Errors, expr: "job:errors:ratio > 0.01", for: 0s }
    - { alert: Circle, expr: circle > 1 }
"#,
    );
    assert_eq!(notes.len(), 3);
    insta::assert_snapshot!(text.unwrap());
}

#[test]
fn a_page_has_the_labels_and_words_that_prometheus_gives_it() {
    let Import { text, notes, .. } = import(
        r#"
groups:
- name: g
  rules:
  - { record: blocks, expr: "sum by (rule, rules) (rate(b[5m]))", labels: { team: waf, tier: "2" } }
  - alert: Blocks
    expr: blocks > 2 * blocks offset 1h
    labels: { tier: "1" }
    annotations: { summary: "{{ $labels.rule }} of {{ $labels.rules }}", amount: "{{ $value }}" }
"#,
    );
    let rule = &text.unwrap().parse::<toml::Table>().unwrap()["rule"][0];
    assert_eq!(rule["labels"].to_string(), r#"{ team = "waf", tier = "1" }"#);
    assert_eq!(
        rule["annotations"].to_string(),
        r#"{ summary = "{{ $labels.group_rule }} of {{ $labels.rules }}" }"#
    );
    assert_eq!(
        notes,
        ["left out the annotation amount of Blocks: the rule's value is not Prometheus's `$value`"]
    );
}

#[test]
fn further_alerts_change_neither_the_fields_nor_the_earlier_rules() {
    let file = |exprs: &[&str], log_metric: Option<&str>| {
        let fleet = Fleet { log_metric: log_metric.map(String::from), ..Fleet::default() };
        let text = prometheus(&alerts(exprs.iter().copied()), &fleet).unwrap().text.unwrap();
        text.parse::<toml::Table>().unwrap()
    };
    let exprs =
        ["sum(rate(e[1m])) > 1", "sum(rate(g[1m])) > 1", "sum(rate(r[1m])) > 1", "sum(rate(r[1m])) > 2"];
    assert_eq!(file(&exprs[..1], None)["fields"], file(&exprs, None)["fields"]);
    assert_eq!(file(&exprs[..1], None)["rule"][0], file(&exprs[..3], None)["rule"][0]);
    assert_eq!(file(&exprs[..2], None)["rule"][1], file(&exprs, None)["rule"][1]);
    assert_eq!(file(&exprs[..1], None)["rule"][0], file(&exprs, None)["rule"][0]);
    assert_eq!(file(&exprs[..1], Some("e"))["rule"][0], file(&exprs, Some("e"))["rule"][0]);
}

#[test]
fn a_key_costs_no_traffic_for_the_test_that_its_series_are_there() {
    let [now, then] = ["", " offset 1h"].map(|offset| format!("sum by (c) (rate(r[5m]{offset}))"));
    for expr in [format!("{now} > 2 * {then}"), format!("{now} / {then} > 2"), format!("{now} == 0")] {
        let rules = safezone_rules::RuleSet::parse(&import(&alerts([&*expr])).text.unwrap()).unwrap();
        let rule = &rules.rules()[0];
        assert!(rule.counts_lines() && rule.condition.key_zones().is_some(), "{expr}");
        let steady = vec![100; rule.condition.dims()];
        assert!(rule.condition.default_zone().is_none_or(|zone| zone.margin(0.0, &steady) > 0.0), "{expr}");
    }
}

#[test]
fn a_new_import_can_be_applied_beside_one_of_the_last_release() {
    let parse = |text: &str| safezone_rules::RuleSet::parse(text).unwrap();
    let old = "fields.__name__ = { type = 'string', default = 'r' }
        rule = [{ name = 'old', value = 'rate()', where = \"__name__ == 'r'\", above = 1 }]";
    let new = import(&alerts(["sum(rate(r[1m])) > 1"])).text.unwrap();
    parse(old).with_namespace("b", &parse(&new)).map_err(|error| error.to_string()).unwrap();
}

#[test]
fn a_key_with_no_value_is_empty_as_in_prometheus() {
    let yaml = "groups:
- name: idle
  rules:
- name: web
  labels:
  rules:
  - alert: A
    expr: sum(rate(r[1m])) > 1
    labels:
    annotations: { a: , b: 1.50, c: no, d: 'null' }
";
    let text = prometheus(yaml, &Fleet::default()).unwrap().text.unwrap();
    assert!(text.contains(r#"annotations = { a = "", b = "1.50", c = "no", d = "null" }"#), "{text}");
}

#[test]
fn a_file_with_no_alerts_or_a_misspelt_setting_is_refused() {
    let error = |yaml| prometheus(yaml, &Fleet::default()).unwrap_err().to_string();
    assert_eq!(error("scrape_configs: []"), "it has no alert under `groups`");
    assert!(error("groups: [{ rules: [{ alert: A, expr: a, fro: 1m }] }]").contains("fro"));
}

/// The labels and annotations of each rule that one alert becomes, beside recording rules that differ in a label.
fn words(alert: &str) -> Vec<String> {
    let recording = |slo| {
        format!("  - {{ record: errors, expr: 'sum by (host) (rate(r[5m]))', labels: {{ slo: {slo} }} }}\n")
    };
    let Import { text, notes, .. } =
        import(&format!("groups:\n- name: g\n  rules:\n{}{}  - {alert}\n", recording("a"), recording("b")));
    let file = text.unwrap_or_else(|| panic!("{notes:?}")).parse::<toml::Table>().unwrap();
    let of_rule = |rule: &toml::Value| {
        let parts =
            ["by", "labels", "annotations"].into_iter().filter_map(|it| Some(rule.get(it)?.to_string()));
        Vec::from_iter(parts).join(" ")
    };
    file["rule"].as_array().unwrap().iter().map(of_rule).collect()
}

#[test]
fn each_recording_rule_that_an_alert_selects_gets_a_rule_with_the_alerts_name() {
    assert_eq!(
        words(
            "{ alert: A, expr: errors > 1, annotations: { s: '{{ $labels.slo }} {{ $labels.slo | toUpper }}' } }"
        ),
        [
            r#"["host"] { slo = "a" } { s = 'a {{ "a" | toUpper }}' }"#,
            r#"["host"] { alertname = "A", slo = "b" } { s = 'b {{ "b" | toUpper }}' }"#
        ]
    );
    assert_eq!(words("{ alert: A, expr: 'max without (slo) (errors{slo!=\"a\"} > 1)' }"), [r#"["host"]"#]);
}

#[test]
fn templates_give_what_they_give_in_prometheus() {
    let alert =
        |rest: &str| words(&format!("{{ alert: A, expr: 'errors{{slo=\"a\"}} > 1', {rest} }}")).remove(0);
    assert_eq!(alert("labels: { host: '{{$labels.host}}' }"), r#"["host"] { slo = "a" }"#);
    assert_eq!(
        alert("labels: { host: 'x{{ $labels.host }}' }"),
        r#"["host"] { host = "x{{ $labels.group_host }}", slo = "a" }"#
    );
    assert_eq!(
        alert("annotations: { s: '({{ $labels.instance }}) {{ $labels }}' }"),
        r#"["host"] { slo = "a" } { s = "() map[host:{{ $labels.host }} slo:a]" }"#
    );
    let annotations = "annotations: { s: '{{ $labels.code }} {{ $labels.job }} {{ $labels.region }}' }";
    assert_eq!(
        words(&format!("{{ alert: A, expr: 'sum without (code) (rate(r[5m])) > 1', {annotations} }}")),
        [
            r#"["__series__without__code", "site.region"] { s = " {{ $labels.job }} {{ $labels.site_region }}" }"#
        ]
    );
}

#[test]
fn a_groups_limit_and_query_offset_are_listed_as_left_out() {
    let notes = |settings: &str| {
        import(&alerts(["rate(r[5m]) > 1"]).replace("  rules:", &format!("{settings}  rules:"))).notes
    };
    let listed = notes("  limit: 10\n  query_offset: 1m\n");
    assert!(listed[0].starts_with("left out the limit of the group g: "), "{listed:?}");
    assert!(listed[1].starts_with("left out the query_offset of the group g: "), "{listed:?}");
    assert_eq!(notes("  limit: 0\n  query_offset: 0s\n  interval: 1m\n"), [""; 0]);
}

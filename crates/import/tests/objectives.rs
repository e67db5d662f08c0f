//! Burn-rate alerts in the shapes that Sloth, Pyrra and the Kubernetes mixin write, over steady counters, against promtool.
#![expect(clippy::unwrap_used, reason = "these are tests")]

use std::process::Command;

use safezone_backtest::cases::Cases;
use safezone_rules::RuleSet;
use serde_json::{Value, json};

/// A counter's name and labels, and what it gains in a second.
type Counter = (&'static str, Value, u32);

fn record(name: &str, expr: String, labels: Value) -> Value {
    json!({ "record": name, "expr": expr, "labels": labels })
}

/// The record that `scrape` sends for a second of a counter. A histogram is given by its buckets of 1 and beyond.
fn scraped((name, labels, rate): &Counter) -> Value {
    let mut record = labels.clone();
    (record["__name__"], record["__weight__"], record["__names_all__"]) =
        (json!(name), json!(10 * rate), json!(true));
    if let Some(bound) = labels["le"].as_str() {
        (record["le"], record["__bounds__"]) = (json!(if bound == "1" { 1 } else { 2 }), json!("1 inf"));
    }
    record
}

/// The same as Prometheus has them, whose buckets each take in those before.
fn series(counters: &[Counter]) -> Vec<Value> {
    let (mut all, mut so_far) = (Vec::new(), 0);
    for (name, labels, rate) in counters {
        so_far = if labels["le"] == "+Inf" { so_far + rate } else { *rate };
        let mut add = |name: &str, has_bound: bool| {
            let labels = labels.as_object().unwrap().iter().filter(|(name, _)| has_bound || *name != "le");
            let labels = Vec::from_iter(labels.map(|(name, value)| format!("{name}={value}"))).join(",");
            all.push(json!({ "series": format!("{name}{{{labels}}}"), "values": format!("100000+{}x10", 60 * so_far) }));
        };
        add(name, true);
        if labels["le"] == "+Inf" {
            add(&name.replace("_bucket", "_count"), false);
        }
    }
    all
}

/// Asserts that the alert `A` fires with these labels, or not at all, both in promtool and once it is imported.
#[track_caller]
fn assert_both(rules: &[Value], counters: &[Counter], labels: Option<Value>) {
    let (dir, file) =
        (tempfile::tempdir().unwrap(), json!({ "groups": [{ "name": "g", "rules": rules }] }).to_string());
    let alerts = Vec::from_iter(labels.iter().map(|labels| json!({ "exp_labels": labels })));
    let expected = json!({ "alertname": "A", "eval_time": "5m", "exp_alerts": alerts });
    let test = json!({ "interval": "1m", "input_series": series(counters), "alert_rule_test": [expected] });
    std::fs::write(dir.path().join("rules.yml"), &file).unwrap();
    std::fs::write(
        dir.path().join("test.yml"),
        json!({ "rule_files": ["rules.yml"], "tests": [test] }).to_string(),
    )
    .unwrap();
    let said =
        Command::new("promtool").args(["test", "rules", "test.yml"]).current_dir(&dir).output().unwrap();
    assert!(said.status.success(), "{}", String::from_utf8_lossy(&[said.stdout, said.stderr].concat()));

    let import = safezone_import::prometheus(&file, &Default::default()).unwrap();
    let text = import.text.unwrap_or_else(|| panic!("{:?}", import.notes));
    let imported = RuleSet::parse_new(&format!("weight_field = '__weight__'\n{text}")).unwrap();
    let [rule] = imported.rules() else { panic!("{text}") };
    let input = counters.iter().map(|it| json!({ "every": "10s", "until": "5m", "record": scraped(it) }));
    let expected =
        json!({ "rule": "A", "at": "295s", "status": if labels.is_some() { "FIRING" } else { "SAFE" } });
    let cases = json!({ "rules": "", "test": [{ "name": "a", "input": Vec::from_iter(input), "expect": [expected] }] });
    let cases = Cases::parse(&toml::to_string(&cases).unwrap()).unwrap();
    assert_eq!(cases.run(&imported, &Default::default()).unwrap().remove(0).failures, [""; 0], "{text}");
    if let Some(Value::Object(mut labels)) = labels {
        labels.retain(|name, _| !rule.by_names.contains(name));
        assert_eq!(json!(rule.labels), json!(labels));
    }
}

fn requests(job: &str, good: u32, bad: u32) -> [Counter; 2] {
    [("200", good), ("500", bad)]
        .map(|(code, rate)| ("requests_total", json!({ "job": job, "code": code }), rate))
}

#[test]
fn an_alert_in_the_shape_of_sloths_reads_its_own_objective() {
    let mut rules = Vec::new();
    for (job, window) in
        ["shop", "blog"].into_iter().flat_map(|job| ["5m", "30m", "1h", "6h"].map(|it| (job, it)))
    {
        let [bad, all] =
            [",code=~'5..'", ""].map(|it| format!("sum(rate(requests_total{{job='{job}'{it}}}[{window}]))"));
        let labels = json!({ "sloth_id": job, "sloth_window": window });
        rules.push(record(
            &format!("error:ratio{window}"),
            format!("({bad} or on() vector(0)) / ({all})"),
            labels,
        ));
    }
    let burns = |window, factor| {
        format!("max(error:ratio{window}{{sloth_id='shop'}} > ({factor} * 0.001)) without (sloth_window)")
    };
    let expr = format!(
        "({} and {}) or ({} and {})",
        burns("5m", 14),
        burns("1h", 14),
        burns("30m", 6),
        burns("6h", 6)
    );
    rules.push(json!({ "alert": "A", "expr": expr, "labels": { "severity": "page" } }));
    let fires = Some(json!({ "sloth_id": "shop", "severity": "page" }));
    assert_both(&rules, &[requests("shop", 99, 1), requests("blog", 100, 0)].concat(), fires);
    assert_both(&rules, &[requests("shop", 999, 1), requests("blog", 50, 50)].concat(), None);
}

#[test]
fn an_alert_in_the_shape_of_pyrras_reads_a_bucket() {
    let mut rules = Vec::from(["5m", "1h"].map(|window| {
        let [all, quick] = ["_count{job='shop'}", "_bucket{job='shop',le='1'}"]
            .map(|it| format!("sum(rate(time{it}[{window}]))"));
        record(
            &format!("time:burnrate{window}"),
            format!("({all} - {quick}) / {all}"),
            json!({ "job": "shop", "slo": "quick" }),
        )
    }));
    let burns =
        ["5m", "1h"].map(|it| format!("time:burnrate{it}{{job='shop',slo='quick'}} > (14 * (1-0.99))"));
    rules.push(
        json!({ "alert": "A", "expr": burns.join(" and "), "labels": { "long": "1h", "slo": "quick" } }),
    );
    let times = |slow| {
        [("1", 100), ("+Inf", slow)]
            .map(|(le, rate)| ("time_bucket", json!({ "job": "shop", "le": le }), rate))
    };
    assert_both(&rules, &times(20), Some(json!({ "job": "shop", "slo": "quick", "long": "1h" })));
    assert_both(&rules, &times(10), None);
}

#[test]
fn an_alert_in_the_shape_of_the_kubernetes_mixins_adds_up_reads_and_writes() {
    let mut rules = Vec::new();
    for (kind, verbs) in [("read", "LIST|GET"), ("write", "POST|PUT")] {
        for window in ["6h", "3d"] {
            let sum =
                |name, more| format!("sum by (cluster) (rate({name}{{verb=~'{verbs}'{more}}}[{window}]))");
            let quick = sum("time_bucket", r",le=~'1(\\.0)?'");
            let slow = format!("({} - ({quick} or vector(0)))", sum("time_count", ""));
            let expr = format!(
                "({slow} + {}) / {}",
                sum("requests_total", ",code=~'5..'"),
                sum("requests_total", "")
            );
            rules.push(record(&format!("burnrate{window}"), expr, json!({ "verb": kind })));
        }
    }
    let burns = ["3d", "6h"].map(|it| format!("sum by (cluster) (burnrate{it}) > (1.00 * 0.1)"));
    rules.push(json!({ "alert": "A", "expr": burns.join(" and on (cluster) ") }));
    let of = |verb: &str, slow: u32, failed: u32| {
        let labels = |name: &str, value: &str| json!({ "cluster": "one", "verb": verb, name: value });
        [
            ("time_bucket", labels("le", "1"), 100 - slow),
            ("time_bucket", labels("le", "+Inf"), slow),
            ("requests_total", labels("code", "200"), 100 - failed),
            ("requests_total", labels("code", "500"), failed),
        ]
    };
    let fires = || Some(json!({ "cluster": "one" }));
    assert_both(&rules, &[of("GET", 3, 3), of("PUT", 3, 3)].concat(), fires());
    assert_both(&rules, &[of("GET", 3, 3), of("PUT", 3, 0)].concat(), None);
    assert_both(&rules, &of("GET", 12, 0), fires());
}

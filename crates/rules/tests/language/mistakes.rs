//! What an operator is told about a bad file.

use safezone_rules::RuleSet;

use crate::{FIELDS, parse, value};

fn told<T: std::fmt::Debug>(result: Result<T, safezone_rules::ConfigError>) -> String {
    result.unwrap_err().render("rules.toml", false) + "\n\n"
}

#[test]
fn a_mistake_in_an_expression_is_underlined_with_a_suggestion() {
    let values = [
        "entropy(orign)",
        "corelation(x, y)",
        "avg(x)",
        "correlation(x)",
        "mean(x",
        "mean(x ** 2)",
        "x / mean(y)",
        "mean(x) > 5",
        "mean(x / y)",
        "mean(log(x))",
        "mean(origin)",
        r#"mean(origin == \"east\" or origin == \"wset\")"#,
        "mean(1 < x < 5)",
        "mean(x > 10ms)",
        "mean((y^16)^2)",
        "1 + entropy(origin)",
        "kl_divergence(origin, {east: 1, west: 1})",
        "quantile(x, 99, [1, 2])",
        "quantile(x, 0.99, [0.5, 1])",
        "count(x > 1)",
        "rate(x[5m])",
        "count()[5]",
        "count()[1s] offset 1d",
        "mean(starts_with(origin, 'e'))",
    ];
    insta::assert_snapshot!(values.map(|text| told(parse(&[&value(text)]))).concat());
}

#[test]
fn a_mistake_in_a_setting_is_underlined_with_a_suggestion() {
    let of_rules = [
        "min_record = 5",
        "below = 0",
        "window = '150ms'",
        "for = '5'",
        "where = 'x = 1'",
        "recover_at = 1.5",
        "by = ['region']",
        "sites = 'region == eu'",
        "sites = \"region =~ 'a)|(b'\"",
        "by = ['origin']\nforget_after = '1h'",
        "max_groups = 5",
    ]
    .map(|setting| told(parse(&[&format!("value = 'mean(x)'\n{setting}")])));
    let of_files = [
        "lease = '500ms'",
        "coordinators_apart = '201ms'",
        "window = ",
        "[fields]\nx = { type = 'numbr' }",
        "[fields]\nx = { type = 'category', values = ['a', 'a'] }",
        "[[rule]]\nname = 'a'",
    ]
    .map(|file| told(RuleSet::parse(file)));
    insta::assert_snapshot!(of_rules.concat() + &of_files.concat());
}

#[test]
fn every_bad_rule_is_reported_at_once() {
    let text = parse(&[&value("mean(a)"), &value("mean(x)"), &value("mean(b)")]).unwrap_err().to_string();
    assert!(
        text.contains("line 8: unknown field `a`") && text.contains("line 16: unknown field `b`"),
        "{text}"
    );
}

#[test]
fn a_very_deep_expression_is_refused_before_it_exhausts_the_stack() {
    for text in ["(".repeat(100_000), "mean(x) + ".repeat(20_000) + "1"] {
        assert!(told(parse(&[&value(&text)])).contains("operations deep"));
    }
}

#[test]
fn a_file_with_too_many_rules_is_refused_with_a_pointer_to_by() {
    let rule = value("mean(x)");
    assert!(parse(&vec![rule.as_str(); 2000]).is_ok());
    for rules in [3000, 20_000] {
        assert!(told(parse(&vec![rule.as_str(); rules])).contains("with `by`"));
    }
}

#[test]
fn a_diff_shows_a_change_of_coordinators_apart() {
    let [close, apart] = ["", "coordinators_apart = '70ms'"].map(|file| RuleSet::parse(file).unwrap());
    assert_eq!(close.diff(&apart)[0].to_string(), "~ fleet\n    coordinators_apart: 10ms -> 70ms");
}

#[test]
fn a_file_needs_no_rules_and_no_settings() {
    assert_eq!(RuleSet::parse("").unwrap().lease_ms(), 10_000);
    assert!(RuleSet::parse(FIELDS).unwrap().rules().is_empty());
    assert_eq!(parse(&[&value("mean(x)")]).unwrap().rules()[0].window_ticks, 6000);
}

#[test]
fn a_mistake_in_an_annotations_template_is_found_before_any_page() {
    let with = |template: &str| {
        let settings = "value = 'mean(x)'\nby = ['origin', 'site.region']\nlabels = { team = 'edge' }";
        parse(&[&format!("{settings}\nannotations = {{ note = '{template}' }}")])
    };
    with(
        "{{ $labels.origin }} {{ .Labels.site_region|toUpper }} {{ $labels.team }} {{ humanize $value }} }}",
    )
    .unwrap();
    for (template, expected) in [
        ("{{ $labels.orign }}", "`origin`"),
        ("{{ $value }}, {{ $value | humanise }}", "cannot be filled in"),
        ("{{ if $value }}high{{ end }}", "cannot be filled in"),
        ("{{ $value }", "never closed"),
    ] {
        let told = told(with(template));
        assert!(told.contains(expected), "{told}");
    }
}

#[test]
fn a_new_rule_cannot_take_the_name_of_a_signal_to_alertmanager() {
    for name in ["SafezoneStandby", "SafezoneWatchdog"] {
        let file = format!("rule = [{{ name = '{name}', value = 'count()', above = 1 }}]");
        let error = safezone_rules::RuleSet::parse_new(&file).unwrap_err().to_string();
        assert!(error.contains("another name") && safezone_rules::RuleSet::parse(&file).is_ok(), "{error}");
    }
}

#[test]
fn a_label_that_no_page_can_have_is_refused_in_a_new_file_but_not_in_a_stored_one() {
    let file = |label: &str| {
        format!(
            "fields.host.type = 'string'\n[[rule]]\nname = 'r'\nvalue = 'count()'\nby = ['host']\nabove = 1\nlabels.{label}"
        )
    };
    assert!(safezone_rules::RuleSet::parse_new(&file("route = '{{ $labels.host }}'")).is_ok());
    for (label, words) in [
        ("incident = 'a'", "the id of a page's incident"),
        ("safezone_fleet = 'a'", "--fleet-name"),
        ("route = '{{ $labels.hots }}'", "`host`"),
        ("route = '{{ if .Foo }}'", "cannot be filled in"),
    ] {
        let error = safezone_rules::RuleSet::parse_new(&file(label)).unwrap_err().to_string();
        assert!(error.contains(words) && safezone_rules::RuleSet::parse(&file(label)).is_ok(), "{error}");
    }
}

//! `safezone rules check` and `safezone rules test`, as an operator runs them.

use std::process::Command;

use crate::harness::BINARY;

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");

/// Whether `safezone rules …` succeeded, and all that it printed.
fn rules(arguments: &[&str]) -> (bool, String) {
    let output = Command::new(BINARY).arg("rules").args(arguments).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// Runs a subcommand on a file with this text.
fn on_text(subcommand: &str, text: &str) -> (bool, String) {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    rules(&[subcommand, file.path().to_str().unwrap()])
}

#[test]
fn check_warns_of_more_keys_than_a_rule_has_room_for() {
    let rule = "fields.c.type = 'string'\n[[rule]]\nname = 'r'\nvalue = 'count()'\nabove = 1\nby = ['c']\n";
    for (bound, warns) in [("", false), ("max_groups = 999999", true)] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("{rule}{bound}")).unwrap();
        let (passed, said) = rules(&["check", file.path().to_str().unwrap(), "--keys", "1000000"]);
        assert_eq!((passed, said.contains("raise its `max_groups`")), (true, warns), "{said}");
    }
}

#[test]
fn check_warns_of_a_distinct_limit_that_is_too_small_for_silence() {
    let is_warned_of = |limit: u32| {
        let rule = format!("[[rule]]\nname = 'r'\nvalue = 'distinct(c)'\nabove = {limit}");
        let (passed, said) = on_text("check", &format!("fields.c.type = 'string'\n{rule}"));
        assert!(passed, "{said}");
        said.contains("sites cannot stay silent")
    };
    assert_eq!([1599, 1600].map(is_warned_of), [true, false]);
}

#[test]
fn the_examples_pass_their_own_cases() {
    let (passed, said) = rules(&[
        "test",
        &format!("{EXAMPLES}/botnet.test.toml"),
        &format!("{EXAMPLES}/cdn.test.toml"),
        &format!("{EXAMPLES}/kestrel.test.toml"),
        &format!("{EXAMPLES}/tiers.test.toml"),
        &format!("{EXAMPLES}/traffic.test.toml"),
    ]);
    assert!(passed, "{said}");
}

#[test]
fn a_wrong_status_or_value_fails_its_case() {
    let cases = format!(
        r#"rules = "{EXAMPLES}/cdn.toml"
        [[test]]
        name = "wrong"
        input = [{{ times = 1000, record = {{ status = 500 }} }}]
        expect = [
            {{ rule = "server-errors", status = "SAFE" }},
            {{ rule = "server-errors", status = "FIRING", value = 0.99 }},
        ]"#
    );
    let (passed, said) = on_text("test", &cases);
    assert!(!passed && said.contains("expected SAFE, found FIRING (1)"), "{said}");
    assert!(said.contains("expected FIRING (0.99), found FIRING (1)"), "{said}");
}

#[test]
fn a_check_explains_a_good_file_and_points_into_a_bad_one() {
    let (passed, said) = rules(&["check", &format!("{EXAMPLES}/kestrel.toml")]);
    assert!(passed && said.contains("sum(latency_ms * size_kib)"), "{said}");

    let (passed, said) = on_text("check", "\nwindwo = '1m'");
    assert!(!passed && said.contains("line 2") && said.contains("did you mean `window`?"), "{said}");
}

/// The figures are from journal/estimates.md, for 10,000 customers at 100,000 records a second or more.
#[test]
fn a_check_estimates_memory_and_traffic_near_what_was_measured() {
    let file = "window = '3m'
        fields = { status = { type = 'number' }, customer = { type = 'string' } }
        rule = [{ name = 'errors', value = 'mean(status >= 500)', above = 0.05, by = ['customer'], for = '1m' }]";
    let (passed, said) = on_text("check", file);
    assert!(passed, "{said}");
    let figures = [
        ("memory   about ", " MB at each site", 11.7),
        ("in all:\n  memory   about ", " MB, with the", 38.3),
        ("traffic  about ", " B/s", 85.0),
        ("while calm, and ", " B/s", 590.0),
    ];
    for (before, unit, measured) in figures {
        let number =
            said.split_once(before).and_then(|(_, rest)| rest.split_once(unit)?.0.parse::<f64>().ok());
        assert!((0.67..1.5).contains(&(number.expect(&said) / measured)), "{measured}{unit}: {said}");
    }
}

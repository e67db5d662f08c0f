//! Several teams' files as one configuration.

use std::sync::Arc;

use safezone_rules::namespace::join_files;
use safezone_rules::{Batch, ConfigError, RuleSet, Subject};

fn file(top: &str, field: &str, rule: &str) -> String {
    format!("{top}\n[fields]\nx = {{ {field} }}\n[[rule]]\nname = \"{rule}\"\nvalue = \"mean(x)\"\nabove = 1")
}

const NUMBER: &str = "type = \"number\"";

fn apply(running: &RuleSet, namespace: &str, source: &str) -> Result<RuleSet, ConfigError> {
    running.with_namespace(namespace, &RuleSet::parse_new(source)?)
}

fn rules(set: &RuleSet) -> Vec<(&str, &str, u64)> {
    set.rules().iter().map(|rule| (&*rule.namespace, &*rule.name, rule.window_ticks)).collect()
}

fn base() -> RuleSet {
    RuleSet::parse(&file("window = \"1m\"\nlease = \"4s\"", NUMBER, "base")).unwrap()
}

#[test]
fn a_file_replaces_its_own_namespace_and_keeps_its_own_window() {
    let two = apply(&base(), "web", &file("window = \"2s\"", NUMBER, "w")).unwrap();
    let three = apply(&two, "api", &file("", "decimals = 0, type = \"number\"", "a")).unwrap();
    assert_eq!(rules(&three), [("default", "base", 600), ("api", "a", 6000), ("web", "w", 20)]);
    assert_eq!((three.fields().len(), three.lease_ms()), (1, 4000));
    assert_eq!(three.rules()[0].fingerprint, base().rules()[0].fingerprint);

    let edited = apply(&three, "default", &file("", NUMBER, "other")).unwrap();
    assert_eq!(rules(&edited), [("default", "other", 6000), ("api", "a", 6000), ("web", "w", 20)]);
    assert_eq!(apply(&three, "api", "# Nothing.").unwrap().source(), two.source());
}

#[test]
fn each_namespaces_rules_go_by_its_own_default_of_a_field() {
    let own = |name, default: &str| file("", &format!("{NUMBER}{default}"), name);
    let files = [("a", own("a", ", default = 5")), ("b", own("b", ", default = 7")), ("c", own("c", ""))];
    let set = files.iter().fold(base(), |set, (name, file)| apply(&set, name, file).unwrap());
    for ((_, file), rule) in files.iter().zip(&set.rules()[1..]) {
        assert_eq!(rule.fingerprint, RuleSet::parse(file).unwrap().rules()[0].fingerprint);
    }
    let columns = vec![vec![1, Batch::ABSENT]; set.fields().len()];
    let mut pane = vec![0; set.pane_keys().len()];
    set.accumulate(&Batch { records: 2, columns, ..Batch::default() }, &mut pane);
    let sums = set.rules().iter().map(|rule| Vec::from_iter(rule.pane_indexes.iter().map(|it| pane[*it])));
    assert_eq!(Vec::from_iter(sums), [[1, 1], [2, 6], [2, 8], [1, 1]]);

    let edited = apply(&set, "a", &own("a", ", default = 6")).unwrap();
    assert!(set.diff(&edited).iter().any(|it| it.subject == Subject::Field("x".into())));
    let folder = join_files("a", files.iter().map(|(name, file)| (*name, file.as_str())));
    assert!(RuleSet::parse(&folder).is_err(), "one namespace has two defaults");
}

#[test]
fn the_order_in_which_teams_apply_makes_no_difference() {
    let in_order = |names: [&str; 2]| {
        names.iter().fold(base(), |set, name| apply(&set, name, &file("", NUMBER, name)).unwrap()).digest()
    };
    assert_eq!(in_order(["a", "b"]), in_order(["b", "a"]));
}

#[test]
fn a_clash_names_both_places() {
    let cases = [
        (file("", "type = \"number\", decimals = 2", "w"), "web, line 3", "default, line 4"),
        (file("", NUMBER, "base"), "web, line 5", "default, line 6"),
        (file("lease = \"9s\"", NUMBER, "w"), "web, line 1", "default, line 2"),
    ];
    for (source, here, there) in cases {
        let error = apply(&base(), "web", &source).unwrap_err().to_string();
        let words = Vec::from_iter(error.split_whitespace().filter(|word| *word != "|")).join(" ");
        assert!(words.contains(here) && words.contains(there), "{error}");
    }
}

#[test]
fn a_team_may_repeat_a_setting_of_the_fleet_and_may_not_choose_one() {
    let with = |top| apply(&base(), "web", &file(top, NUMBER, "w"));
    assert!(with("lease = \"4000ms\"\ncoordinators_apart = \"10ms\"").is_ok());
    assert!(with("coordinators_apart = \"70ms\"").unwrap_err().to_string().contains("whole fleet"));
}

#[test]
fn the_files_of_a_folder_share_their_fields_and_a_mistake_names_its_file() {
    let folder = |value| {
        let rule = format!("\n[[rule]]\nname = \"w\"\nvalue = \"{value}\"\nabove = 1");
        let files = [("fields.toml", "[fields]\ny = { type = \"number\" }"), ("rules.toml", &rule)];
        apply(&base(), "web", &join_files("web", files))
    };
    assert_eq!(rules(&folder("mean(y)").unwrap())[1], ("web", "w", 6000));
    let error = folder("mean(x)").unwrap_err().to_string();
    assert!(error.contains("rules.toml of the namespace web, line 4: unknown field `x`"), "{error}");
}

#[test]
fn a_namespaces_rule_overlaps_its_earlier_version_like_any_other() {
    let own = |field: &str| {
        file("", NUMBER, "w").replace("x = ", &format!("{field} = ")).replace("(x)", &format!("({field})"))
    };
    let running = Arc::new(apply(&base(), "web", &own("y")).unwrap());
    let both = Arc::new(apply(&running, "web", &own("z")).unwrap()).replacing(&running, 100);
    let stored = RuleSet::parse(both.source()).unwrap();
    let values = Vec::from_iter(stored.rules().iter().map(|rule| (&*rule.namespace, &*rule.value)));
    assert_eq!(values, [("default", "mean(x)"), ("web", "mean(y)"), ("web", "mean(z)")]);
}

#[test]
fn a_file_that_ends_within_a_heading_takes_no_rules_from_the_next() {
    let two = apply(&base(), "web", &file("", NUMBER, "w")).unwrap();
    for (namespace, rule) in [("api", "a"), ("default", "base")] {
        let source = format!("{}\n#: namespace {namespace}", file("", NUMBER, rule));
        assert!(rules(&apply(&two, namespace, &source).unwrap()).contains(&("web", "w", 6000)));
    }
    // The same when the namespace that follows is applied later.
    let whole = RuleSet::parse(&format!("{}\n#: namespace api", base().source())).unwrap();
    assert_eq!(rules(&apply(&whole, "web", &file("", NUMBER, "w")).unwrap())[1], ("web", "w", 6000));
}

#[test]
fn a_change_of_the_settings_or_of_what_another_team_reads_is_beyond_a_namespace() {
    let reader = "\n#: namespace web\n[[rule]]\nname = 'w'\nvalue = 'mean(x)'\nabove = 1";
    let running = RuleSet::parse(&(file("", NUMBER, "base") + reader)).unwrap();
    let beyond = |own: String| running.changed_beyond(&apply(&running, "default", &own).unwrap(), "default");
    assert_eq!(beyond(file("window = '1m'", NUMBER, "renamed")), None);
    assert_eq!(beyond(file("lease = '4s'", NUMBER, "base")), Some(Subject::Fleet));
    assert_eq!(beyond(file("", "type = 'number', path = 'y'", "base")), Some(Subject::Field("x".into())));
    let taken = RuleSet::parse(&running.source().replace("namespace web", "namespace api")).unwrap();
    assert_eq!(running.changed_beyond(&taken, "api"), Some(Subject::Rule("w".into())));
}

#[test]
fn a_field_that_stops_the_dating_of_every_namespaces_records_is_beyond_one() {
    let next = apply(&base(), "web", "fields.took = { type = 'number', path = 'time' }").unwrap();
    assert_eq!(base().changed_beyond(&next, "web"), Some(Subject::Fleet));
}

#[test]
fn a_default_of_its_own_for_a_shared_field_is_not_beyond_a_namespace() {
    let next = apply(&base(), "web", &file("", &format!("{NUMBER}, default = 0"), "w")).unwrap();
    assert_eq!(base().changed_beyond(&next, "web"), None);
}

#[test]
fn a_whole_configuration_means_the_same_with_the_line_ends_of_windows() {
    let whole = apply(&base(), "web", &file("window = '2s'", NUMBER, "w")).unwrap();
    assert_eq!(whole.diff(&RuleSet::parse_new(&whole.source().replace('\n', "\r\n")).unwrap()), []);
}

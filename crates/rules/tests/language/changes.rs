//! From one rule set to the next.

use safezone_rules::RuleSet;

use crate::{compile, value};

#[test]
fn a_diff_shows_each_setting_and_which_rules_need_new_sums() {
    let before = compile(&[&value("mean(x)"), &value("mean(y)"), &value("entropy(origin)")]);
    let after = compile(&["value = 'mean(x)'\nfor = '1m'\nlabels.team = 'edge'", &value("variance(y)")]);
    let lines: Vec<String> = before.diff(&after).iter().map(ToString::to_string).collect();
    insta::assert_snapshot!(lines.join("\n"));
}

#[test]
fn comments_make_no_difference() {
    let before = compile(&[&value("mean(x)")]);
    assert_eq!(before.diff(&RuleSet::parse(&format!("# Note\n{}", before.source())).unwrap()), []);
}

#[test]
fn a_fingerprint_changes_with_the_meaning_and_not_with_the_paging() {
    let base = compile(&[&value("mean(y)")]);
    let changes = |from: &str, to: &str| {
        let edited = RuleSet::parse(&base.source().replace(from, to)).unwrap();
        edited.rules()[0].fingerprint != base.rules()[0].fingerprint
    };
    assert!(changes("above = 1", "above = 2") && changes("decimals = 1", "decimals = 2"));
    assert!(changes("above", "window = '1m'\nabove") && changes("above", "where = 'y > 0'\nabove"));
    for setting in
        ["for = '1m'", "keep_firing_for = '1m'", "recover_at = 0", "by = ['site.a']", "sites = \"a == 'b'\""]
    {
        assert!(changes("above", &format!("{setting}\nabove")), "{setting}");
    }
    assert!(!changes("above", "resolve_on_partial = false\nabove"));
    assert!(!changes("above", "uncertain_for = '1m'\nabove") && !changes("mean(y)", "mean( y )"));
}

#[test]
fn a_rule_has_the_fleets_unseen_for_unless_it_sets_its_own() {
    let rules = "[[rule]]\nname = 'a'\nvalue = 'count()'\nabove = 1\n\
                 [[rule]]\nname = 'b'\nvalue = 'count()'\nabove = 1\nunseen_for = '5s'";
    let [unset, set] =
        ["", "unseen_for = '10m'\n"].map(|it| RuleSet::parse(&format!("{it}{rules}")).unwrap());
    let all =
        |set: &RuleSet| [set.unseen_for_ms(), set.rules()[0].unseen_for_ms, set.rules()[1].unseen_for_ms];
    assert_eq!([all(&unset), all(&set)], [[120_000, 120_000, 5_000], [600_000, 600_000, 5_000]]);
    assert_eq!(unset.rules()[0].fingerprint, set.rules()[0].fingerprint);
}

#[test]
fn the_tolerance_for_lagging_sources_is_a_share_under_one() {
    let policy = |text: &str| {
        RuleSet::parse(text).map(|it| (it.source_policy().tolerance, it.source_policy().expiry_ms))
    };
    assert_eq!(policy("").unwrap(), (0.2, 3_600_000));
    assert_eq!(policy("source_tolerance = 0\nsource_expiry = '90s'").unwrap(), (0.0, 90_000));
    for wrong in ["1", "20", "-0.1", "nan"] {
        let error = policy(&format!("source_tolerance = {wrong}")).unwrap_err().to_string();
        assert!(error.contains("from 0 up to"), "{error}");
    }
}

#[test]
fn a_rule_names_the_metrics_that_pass_its_tests() {
    let set = RuleSet::parse(
        "fields.__name__ = { type = 'string', default = '-' }\n[[rule]]\nname = 'r'\nabove = 1\n\
         value = \"sum(__name__ == 'a_total') / sum(__name__ in ['b_bucket', '-'])\"",
    )
    .unwrap();
    let named = [Some("a"), Some("a_total"), Some("b"), None, Some("c")]
        .map(|it| set.names_metric(&set.rules()[0], it));
    assert_eq!(named, [true, true, true, true, false]);
    let fed = ["a", "b", "c"].map(|it| set.rules()[0].sums_of_metric(it));
    assert_eq!(fed, [[true, true, false], [true, false, true], [true, false, false]]);
}

#[test]
fn the_names_in_by_keep_their_running_order_unless_they_are_other_names() {
    let by = |lists: [&str; 3]| {
        let rules = lists.map(|list| format!("value = 'mean(x)'\nby = [{list}]"));
        compile(&rules.each_ref().map(String::as_str))
    };
    let running = by(["'origin', 'site.a', 'site.long'"; 3]);
    let edited =
        by(["'site.long', \"origin\", 'site.a'", "'site.a', 'origin'", "'site.a', 'site.long', 'origin'"]);
    let kept =
        by(["\"origin\", 'site.a', 'site.long'", "'site.a', 'origin'", "'origin', 'site.a', 'site.long'"]);
    assert_eq!(edited.with_order_of_by(&running).source(), kept.source());
}

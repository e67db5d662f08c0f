//! When `--config` counts. [`Site::restart`] is given another than these sites began with.

use safezone_protocol::MisreadSince;
use safezone_protocol::{Caveat, Gap, Term, Tick};

use super::{MEAN_OF_X, Requests, Site};
use crate::log::{MISREAD_FILE, Misread};

fn first_rules() -> String {
    MEAN_OF_X.replace("'number'", "'number', path = 'first'")
}

#[test]
fn a_site_that_has_had_a_leader_keeps_its_first_rules_whatever_config_then_says() {
    let mut site = Site::new(&first_rules());
    site.writer.keep_state(&Requests { term: Some(Term(1)), ..Requests::default() });
    site.restart();
    assert_eq!(site.writer.shared.rules().source(), first_rules());
}

#[test]
fn a_site_whose_earlier_release_saved_no_rules_goes_by_those_of_its_log() {
    let mut site = Site::new(&first_rules());
    site.writer.state.save(|state| state.term = Term(1)).unwrap();
    site.take_x(1);
    site.restart();
    assert_eq!(site.writer.shared.rules().source(), first_rules());
    assert_eq!(std::fs::read_to_string(site.dir.path().join("rules.toml")).unwrap(), first_rules());
}

#[test]
fn a_site_that_has_never_had_a_leader_goes_by_config() {
    let mut site = Site::new(&first_rules());
    site.take_x(1);
    site.restart();
    assert_eq!(site.writer.shared.rules().source(), MEAN_OF_X);
}

#[test]
fn saved_rules_that_are_cut_short_give_way_to_those_of_the_log() {
    let mut site = Site::new(&first_rules());
    site.writer.keep_state(&Requests { term: Some(Term(1)), ..Requests::default() });
    site.take(r#"{"first": 1}"#);
    std::fs::write(site.dir.path().join("rules.toml"), "").unwrap();
    site.restart();
    site.idle(3);
    assert_eq!(site.window(), (vec![1, 1], None));
}

#[test]
fn a_field_that_an_old_seed_has_misread_is_lacking_and_the_others_count() {
    let count = "[[rule]]\nname = 'all'\nvalue = 'count()'\nabove = 1\n";
    let mut site = Site::new(&(first_rules() + count));
    site.take(r#"{"first": 900, "x": 20}"#);
    site.pass(100);
    let fleets = safezone_rules::RuleSet::parse(&format!("{MEAN_OF_X}{count}")).unwrap();
    site.writer.correct_seed(fleets.into(), &MisreadSince::all(Tick(0))).unwrap();
    site.take_x(20);
    for _ in 0..2 {
        assert_eq!(site.window(), (vec![1, 20, 2], Some(Caveat::LacksField("x".into()))));
        assert_eq!(site.try_seal().unwrap().gaps.len(), 1);
        site.restart();
    }
}

#[test]
fn records_that_an_old_seed_has_weighed_otherwise_are_lost_input_for_one_window() {
    let fleets = || safezone_rules::RuleSet::parse(&format!("weight_field = 'w'\n{MEAN_OF_X}")).unwrap();
    for has_records in [false, true] {
        let mut site = Site::new(MEAN_OF_X);
        if has_records {
            site.take(r#"{"w": 100, "x": 20}"#);
        }
        site.pass(100);
        site.writer.correct_seed(fleets().into(), &MisreadSince::all(Tick(0))).unwrap();
        site.take(r#"{"w": 100, "x": 20}"#);
        for _ in 0..2 {
            let flaw = has_records.then_some(Caveat::LostInput);
            assert_eq!(site.window(), (vec![100, 2_000], flaw));
            site.restart();
        }
        site.pass(6 * super::MINUTE_MS);
        assert_eq!(site.window().1, None);
    }
}

#[test]
fn a_field_that_was_misread_costs_the_other_rules_nothing_of_a_checkpoint() {
    let others = "[[rule]]\nname = 'all'\nvalue = 'count()[1h]'\nabove = 1\n\
                  [[rule]]\nname = 'each'\nvalue = 'count()[1h]'\nby = ['x']\nabove = 1\n";
    let (fleets, mut site) = (format!("{MEAN_OF_X}{others}"), Site::new(&(first_rules() + others)));
    site.writer.keep_state(&Requests { term: Some(Term(1)), ..Requests::default() });
    site.take(r#"{"first": 1}"#);
    site.idle(30);
    site.take(r#"{"first": 900, "x": 20}"#);
    site.pass(5000);
    site.try_seal();
    site.save_checkpoint();
    site.pass(5000);
    site.writer
        .correct_seed(safezone_rules::RuleSet::parse(&fleets).unwrap().into(), &MisreadSince::all(Tick(0)))
        .unwrap();
    site.take_x(20);
    for minutes in [0, 0, 1] {
        site.idle(minutes);
        assert_eq!(site.window(), (vec![1, 20, 3], Some(Caveat::LacksField("x".into()))));
        let sealed = site.seal_groups();
        assert_eq!(Vec::from_iter(sealed.gaps.iter().map(|(rule, _)| *rule)), [0, 2]);
        assert_eq!(
            Vec::from_iter(sealed.groups[0].1.iter().map(|(_, key, _)| String::from_iter(key.values()))),
            ["20"]
        );
        site.restart_with(&fleets);
    }
}

#[test]
fn records_that_a_member_has_weighed_by_a_missed_edit_leave_its_checkpoint_and_its_keys() {
    let rules = "[[rule]]\nname = 'all'\nvalue = 'count()[1h]'\nabove = 1\n\
                 [[rule]]\nname = 'each'\nvalue = 'count()[1h]'\nby = ['x']\nabove = 1\n";
    let [old, fleets] = ["v", "w"].map(|it| format!("weight_field = '{it}'\n{MEAN_OF_X}{rules}"));
    let mut site = Site::new(&old);
    site.writer.keep_state(&Requests { term: Some(Term(1)), ..Requests::default() });
    site.take(r#"{"v": 900, "w": 2, "x": 10}"#);
    site.pass(5000);
    site.try_seal();
    site.save_checkpoint();
    site.take(r#"{"v": 900, "w": 2, "x": 10}"#);
    site.pass(5000);
    site.writer
        .correct_seed(safezone_rules::RuleSet::parse(&fleets).unwrap().into(), &MisreadSince::all(Tick(0)))
        .unwrap();
    site.take(r#"{"v": 900, "w": 2, "x": 20}"#);
    for _ in 0..3 {
        assert_eq!(site.window(), (vec![2, 40, 2], Some(Caveat::LostInput)));
        let sealed = site.seal_groups();
        let keys = sealed.groups[0].1.iter().map(|(_, key, _)| String::from_iter(key.values()));
        assert_eq!(Vec::from_iter(keys), ["20"]);
        site.restart_with(&fleets);
        site.idle(1);
        site.save_checkpoint();
    }
}

/// The last rule shares the first's count of records, and the third shares the second's table.
fn rules_of_a_day(path: &str) -> String {
    let rule = |(name, value, by)| format!("[[rule]]\nname = '{name}'\nvalue = '{value}'\nabove = 1\n{by}\n");
    let rules = [
        ("plain", "mean(x)", ""),
        ("keyed", "mean(x)", "by = ['k']"),
        ("each", "count()", "by = ['k']"),
        ("values", "distinct(x)", ""),
        ("all", "count()", ""),
    ];
    let fields =
        format!("x = {{ type = 'number', default = 7, path = '{path}' }}\nk = {{ type = 'string' }}");
    format!("window = '1d'\n[fields]\n{fields}\n{}", rules.map(rule).concat())
}

#[test]
fn a_missed_edit_of_a_path_costs_its_rules_only_the_batches_since_the_edit() {
    // The earlier records are in a checkpoint alone, or in the segment that also has the misread one.
    for minutes in [30, 0] {
        let (fleets, mut site) = (rules_of_a_day("new"), Site::new(&rules_of_a_day("old")));
        site.writer.keep_state(&Requests { term: Some(Term(1)), ..Requests::default() });
        let right = site.take(&"{\"old\": 1, \"k\": \"a\"}\n".repeat(90)).tick;
        site.idle(minutes);
        site.pass(1000);
        let misread = site.take(r#"{"old": 900, "new": 2, "k": "a"}"#).tick;
        site.pass(100);
        site.writer
            .correct_seed(
                safezone_rules::RuleSet::parse(&fleets).unwrap().into(),
                &MisreadSince::all(right + 1),
            )
            .unwrap();
        site.take(r#"{"new": 2, "k": "a"}"#);
        for minutes in [0, 0, 30, 0] {
            site.idle(minutes);
            assert_eq!(site.window().0, [91, 92, 91, 2, 92]);
            let sealed = site.seal_groups();
            let rows =
                sealed.groups.iter().flat_map(|(_, table)| table.iter().map(|(.., sums)| sums.to_vec()));
            assert_eq!(Vec::from_iter(rows), [vec![91, 92], vec![92]]);
            let gap = Gap { from: misread, ..Gap::up_to(Caveat::LacksField("x".into()), misread) };
            assert_eq!(sealed.gaps, [0, 1, 3].map(|rule| (rule, [gap.clone()].into_iter().collect())));
            site.restart_with(&fleets);
        }
    }
}

#[test]
fn a_site_that_misses_two_edits_keeps_the_second_field_up_to_its_own_edit() {
    let rules = |[x, y]: [&str; 2]| {
        let rule = |name| format!("{{ name = '{name}', value = 'sum({name})', above = 1 }}");
        let field = |name, path| format!("fields.{name} = {{ type = 'number', path = '{path}' }}");
        format!("window = '1h'\n{}\n{}\nrule = [{}, {}]", field("x", x), field("y", y), rule("x"), rule("y"))
    };
    for takes_a_third in [false, true] {
        let (fleets, mut site) = (rules(["new_x", "new_y"]), Site::new(&rules(["x", "y"])));
        let first = site.take(r#"{"x": 1, "y": 90}"#).tick + 1;
        site.pass(1000);
        let second = site.take(r#"{"x": 900, "y": 20}"#).tick + 1;
        site.pass(1000);
        let third = takes_a_third.then(|| site.take(r#"{"x": 900, "y": 900}"#).tick);
        site.pass(100);
        let since = MisreadSince { first, by_field: [("y".into(), second)].into() };
        site.writer.correct_seed(safezone_rules::RuleSet::parse(&fleets).unwrap().into(), &since).unwrap();
        for _ in 0..2 {
            assert!([1, 110].iter().all(|sum| site.window().0.contains(sum)), "{:?}", site.window());
            let gaps = site.try_seal().unwrap().gaps.clone();
            assert_eq!(safezone_protocol::Gaps::of_rule(&gaps, 1).iter().map(|gap| gap.from).min(), third);
            site.restart_with(&fleets);
        }
    }
}

/// See journal/bugs/missed-path-edit-drops-the-window.md.
#[test]
#[should_panic(expected = "the earlier sums are gone")]
fn a_missed_edit_of_a_path_costs_no_earlier_sums_although_a_checkpoint_has_followed_it() {
    let mut site = Site::new(&rules_of_a_day("old"));
    let right = site.take(r#"{"old": 1, "k": "a"}"#).tick;
    site.pass(1000);
    site.take(r#"{"old": 900, "new": 2, "k": "a"}"#);
    site.idle(30);
    let fleets = safezone_rules::RuleSet::parse(&rules_of_a_day("new")).unwrap();
    site.writer.correct_seed(fleets.into(), &MisreadSince::all(right + 1)).unwrap();
    assert_eq!(site.window().0[..2], [1, 1], "the earlier sums are gone");
}

#[test]
fn a_missed_edit_of_the_weight_costs_only_the_batches_since_the_edit() {
    let [old, fleets] = ["v", "w"].map(|it| format!("weight_field = '{it}'\n{MEAN_OF_X}"));
    let mut site = Site::new(&old);
    let right = site.take(r#"{"v": 3, "x": 10}"#).tick;
    site.pass(1000);
    site.take(r#"{"v": 900, "w": 2, "x": 10}"#);
    site.pass(100);
    site.writer
        .correct_seed(safezone_rules::RuleSet::parse(&fleets).unwrap().into(), &MisreadSince::all(right + 1))
        .unwrap();
    site.take(r#"{"w": 2, "x": 20}"#);
    assert_eq!(site.window(), (vec![5, 70], Some(Caveat::LostInput)));
}

#[test]
fn the_misread_fields_that_a8ed07c0_noted_are_those_of_every_batch_up_to_a_position() {
    let dir = tempfile::TempDir::new().unwrap();
    std::fs::write(dir.path().join(MISREAD_FILE), include_bytes!("misread-a8ed07c0")).unwrap();
    let digest = safezone_rules::RuleSet::parse(include_str!("misread-a8ed07c0.toml")).unwrap().digest();
    Misread::save_more(dir.path(), digest, 9..=9, vec!["y".into()]).unwrap();
    let fields = [1, 2, 3, 4, 9].map(|at| Misread::load(dir.path()).fields(digest, at..=at).concat());
    assert_eq!(fields, ["bad", "bad", "", "", "y"]);
}

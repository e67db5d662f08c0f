//! When `--config` counts. [`Site::restart`] is given another than these sites began with.

use safezone_protocol::Term;

use super::{MEAN_OF_X, Requests, Site};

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
    site.writer.correct_seed(fleets.into()).unwrap();
    site.take_x(20);
    for _ in 0..2 {
        assert_eq!(site.window(), (vec![1, 20, 2], Some(safezone_protocol::Caveat::LacksField("x".into()))));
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
        site.writer.correct_seed(fleets().into()).unwrap();
        site.take(r#"{"w": 100, "x": 20}"#);
        for _ in 0..2 {
            let flaw = has_records.then_some(safezone_protocol::Caveat::LostInput);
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
    site.writer.correct_seed(safezone_rules::RuleSet::parse(&fleets).unwrap().into()).unwrap();
    site.take_x(20);
    for minutes in [0, 0, 1] {
        site.idle(minutes);
        assert_eq!(site.window(), (vec![1, 20, 3], Some(safezone_protocol::Caveat::LacksField("x".into()))));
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
    site.writer.correct_seed(safezone_rules::RuleSet::parse(&fleets).unwrap().into()).unwrap();
    site.take(r#"{"v": 900, "w": 2, "x": 20}"#);
    for _ in 0..3 {
        assert_eq!(site.window(), (vec![2, 40, 2], Some(safezone_protocol::Caveat::LostInput)));
        let sealed = site.seal_groups();
        let keys = sealed.groups[0].1.iter().map(|(_, key, _)| String::from_iter(key.values()));
        assert_eq!(Vec::from_iter(keys), ["20"]);
        site.restart_with(&fleets);
        site.idle(1);
        site.save_checkpoint();
    }
}

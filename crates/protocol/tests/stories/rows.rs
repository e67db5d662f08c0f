//! Keys that take their limits from the rows of a table.

use safezone_rules::table::Table;
use safezone_store::json::State;

use crate::incidents::told;
use crate::stage::Stage;

/// A fifth of the requests at one site fail, which is a tenth of all.
const FAILING: [i128; 2] = [2_000, 400];

pub const OWN_LIMITS: &str =
    "value = 'mean(status >= 500)'\ntable = 't'\nabove = { column = 'most', default = 0.3 }\n";

pub fn apply_rows(stage: &mut Stage, rows: &str) {
    let table = Table::from_csv(format!("customer,most\n{rows}").as_bytes(), &[]).unwrap();
    let tables = stage.back_up().tables.with("t", Some(table)).unwrap();
    stage.first().0.apply_tables(tables).unwrap();
}

#[test]
fn no_wait_is_dated_from_before_the_edit_of_its_row() {
    for (wait_ms, late_ms) in [(5_000, 3_000), (20_000, 20_000)] {
        for (phase, takes_over) in (0..6).flat_map(|phase| [(phase, false), (phase, true)]) {
            let mut stage = Stage::keyed(3, &format!("{OWN_LIMITS}for = '{wait_ms}ms'"));
            stage.keeps_marks = true;
            stage.set(1, "acme", FAILING);
            stage.run(30_000 + phase * 1_700);
            apply_rows(&mut stage, "acme,0.05");
            stage.run(100);
            stage.copy_store();
            stage.dead = takes_over.then_some(0);
            let case = format!("for {wait_ms} ms, phase {phase}, takeover {takes_over}");
            stage.run(wait_ms - 200);
            assert!(!stage.has_paged(), "it is early: {case}");
            stage.run(late_ms);
            assert!(stage.has_paged(), "it is late: {case}");
        }
    }
}

#[test]
fn a_key_that_has_left_puts_no_other_in_doubt_after_an_edit_or_a_restart() {
    let config = format!(
        "fields = {{ customer.type = 'string', origin.type = 'string', status.type = 'number' }}\n\
         [[rule]]\nname = 'r'\nby = ['customer', 'origin']\n{OWN_LIMITS}"
    );
    for is_edited in [true, false] {
        let mut stage = Stage::with_config(1, &config);
        stage.customers =
            [(); 3].map(|()| ["acme|east", "brief|east"].map(|it| (it.into(), [1_000, 0])).into());
        stage.run(5_000);
        apply_rows(&mut stage, "acme,0.05");
        stage.run(10_000);
        stage.customers.iter_mut().for_each(|customers| _ = customers.remove("brief|east"));
        stage.run(10_000);
        match is_edited {
            true => stage.apply_rules(&format!("{config}keep_firing_for = '2s'")),
            false => stage.restore(stage.back_up()),
        }
        stage.run(20_000);
        assert_eq!(stage.look_up(&["acme", "east"]).unwrap().status, State::Safe);
        stage.set(1, "brief|east", [1_000, 900]);
        stage.run(5_000);
        assert!(stage.has_paged());
    }
}

#[test]
fn a_wait_that_an_edit_of_its_row_ends_starts_again_no_earlier_than_that() {
    for phase in 0..6 {
        let mut stage = Stage::keyed(1, &format!("{OWN_LIMITS}for = '40s'"));
        stage.run(5_000);
        apply_rows(&mut stage, "acme,0.08");
        stage.set(1, "acme", FAILING);
        stage.run(20_000 + phase * 1_700);
        assert!(stage.is_pending("acme"));
        apply_rows(&mut stage, "acme,0.05");
        stage.run(39_900);
        assert!(!stage.has_paged(), "it is early in phase {phase}");
        stage.run(20_000);
        assert!(stage.has_paged());
    }
}

/// A key's status, and whether it is across the limit that the store has.
fn doubt_about(stage: &Stage, key: &str) -> (&'static str, bool) {
    (stage.answer_for(key).unwrap(), stage.look_up(&[key]).unwrap().partial.is_some_and(|it| it.across))
}

#[test]
fn a_store_that_has_lost_rows_is_uncertain_of_every_key_and_pages_for_none_until_they_are_put_back() {
    for (coordinators, other_rows, restarts) in [(3, 0, 0), (1, 0, 0), (1, 0, 2), (1, 50_000, 1)] {
        let mut stage = Stage::keyed(coordinators, OWN_LIMITS);
        let others = String::from_iter((0..other_rows).map(|nth| format!("other-{nth},0.5\n")));
        let apply = |stage: &mut Stage, rows: &str| {
            apply_rows(stage, &format!("{others}same,0.1\n{rows}"));
            stage.run(3_000);
        };
        let lost = "loosened,0.9\ntightened,0.01\nadded,0.9";
        stage.run(5_000);
        apply(&mut stage, "loosened,0.1\ntightened,0.1\nremoved,0.1");
        let backup = stage.back_up();
        apply(&mut stage, lost);
        stage.restore(backup);
        stage.run(8_000);
        for _ in 0..restarts {
            stage.restart(1);
            stage.run(3_000);
        }
        let keys = ["added", "loosened", "removed", "same", "tightened", "unlisted"];
        keys.iter().for_each(|key| stage.set(1, key, [1_000, 200]));
        ["added", "unlisted"].iter().for_each(|key| stage.set(1, key, [1_000, 500]));
        stage.run(3_000);
        assert_eq!(keys.map(|key| doubt_about(&stage, key)), [("UNCERTAIN", true); 6]);
        assert_eq!(stage.answer_for("bolt"), Some("UNCERTAIN"));
        stage.run(10_000);
        assert!(stage.is_unconfirmed());
        stage.dead = (coordinators > 1).then_some(0);
        stage.run(10_000);
        assert_eq!(told(&stage), [""; 0]);
        assert_eq!(keys.map(|key| doubt_about(&stage, key)), [("UNCERTAIN", true); 6]);
        if stage.dead.is_some() {
            continue;
        }

        apply(&mut stage, lost);
        let paged =
            stage.changes.iter().filter(|it| it.incident.is_some()).map(|it| it.group.0[0].1.as_str());
        assert_eq!(Vec::from_iter(std::collections::BTreeSet::from_iter(paged)), keys[3..]);
        stage.run(15_000);
        assert_eq!(keys.map(|key| stage.answer_for(key).unwrap()), [["SAFE"; 3], ["FIRING"; 3]].concat()[..]);
        assert!(!stage.is_unconfirmed());
    }
}

/// The key is at a fifth: across the restored row, and between the lost row's limit and its `recover_at`, or under both.
#[test]
fn a_key_that_is_across_only_by_a_restored_row_never_pages_once_the_lost_one_is_back() {
    for options in ["", "keep_firing_for = '20s'", "for = '12s'", "recover_at = 0.05"] {
        let mut stage = Stage::keyed(1, &format!("{OWN_LIMITS}{options}"));
        stage.keeps_marks = true;
        stage.run(5_000);
        apply_rows(&mut stage, "solo,0.1");
        stage.run(3_000);
        let backup = stage.back_up();
        apply_rows(&mut stage, "solo,0.9");
        stage.run(3_000);
        stage.set(1, "solo", [1_000, 200]);
        stage.restore(backup);
        stage.run(40_000);
        assert_eq!(doubt_about(&stage, "solo"), ("UNCERTAIN", true), "{options}");
        apply_rows(&mut stage, "solo,0.9");
        stage.run(60_000);
        assert_eq!(told(&stage), [""; 0], "{options}");
        assert!(!stage.is_unconfirmed(), "{options}");
        stage.set(1, "solo", [1_000, 0]);
        stage.run(45_000);
        assert_eq!(stage.answer_for("solo"), Some("SAFE"), "{options}");
    }
}

#[test]
fn a_limit_that_was_tightened_while_its_site_was_down_counts_after_a_restore_and_a_restart() {
    let mut stage = Stage::keyed(1, OWN_LIMITS);
    stage.run(5_000);
    apply_rows(&mut stage, "solo,0.9");
    stage.run(3_000);
    stage.stop(1);
    apply_rows(&mut stage, "solo,0.1");
    stage.run(3_000);
    stage.restart(1);
    stage.run(3_000);
    let backup = stage.back_up();
    apply_rows(&mut stage, "solo,0.1\nanother,0.9");
    stage.run(3_000);
    stage.restore(backup);
    stage.restart(1);
    stage.run(8_000);
    stage.set(1, "solo", [1_000, 200]);
    stage.run(3_000);
    assert_eq!(doubt_about(&stage, "solo"), ("UNCERTAIN", true));
}

/// Each step has the same traffic and faults under both rules.
#[test]
fn a_limit_from_a_row_gives_the_statuses_and_pages_of_the_same_fixed_limit() {
    let steps: [fn(&mut Stage); 9] = [
        |stage| stage.set(1, "acme", [9_000, 8_900]),
        |stage| stage.restore(stage.back_up()),
        |stage| _ = stage.cut_off.insert((1, 0)),
        |stage| stage.set(1, "acme", [1_000, 0]),
        |stage| (stage.cut_off.clear(), stage.redial(1)).1,
        |stage| _ = stage.cut_off.insert((2, 0)),
        |stage| stage.set(0, "acme", [9_000, 8_900]),
        |stage| (stage.cut_off.clear(), stage.restart(2)).1,
        |stage| stage.set(0, "acme", [1_000, 0]),
    ];
    let totals = [("mean(status >= 500)", "above", 0.2, 0.99), ("sum(status < 500)", "below", 2_500.0, 1.0)];
    for (value, side, limit, default) in totals {
        for options in ["", "for = '4s'", "for = '12s'", "keep_firing_for = '8s'"] {
            let story = |limit_line: String| {
                let mut stage =
                    Stage::keyed(1, &format!("value = '{value}'\n{options}\n{side} = {limit_line}"));
                stage.keeps_marks = true;
                stage.customers.iter_mut().for_each(|customers| customers.clear());
                stage.run(5_000);
                apply_rows(&mut stage, &format!("acme,{limit}"));
                stage.run(20_000);
                (0..3).for_each(|site| stage.set(site, "acme", [1_000, 0]));
                // The stage's second sum is whatever the rule adds up, which for the total is the successes.
                let flip = |stage: &mut Stage| {
                    let sums = stage.customers.iter_mut().flat_map(|it| it.values_mut());
                    sums.filter(|_| side == "below").for_each(|sums| sums[1] = sums[0] - sums[1]);
                };
                flip(&mut stage);
                stage.run(20_000);
                stage.changes.clear();
                let statuses = steps.map(|step| {
                    [&flip as &dyn Fn(&mut Stage), &step, &flip].iter().for_each(|change| change(&mut stage));
                    Vec::from_iter((0..36).map(|_| (stage.run(1_000), stage.answer_for("acme")).1))
                });
                (told(&stage), statuses)
            };
            let fixed = story(limit.to_string());
            assert_eq!(fixed.0, ["firing", "resolved"].repeat(2), "{value} {options}");
            let listed = story(format!("{{ column = 'most', default = {default} }}\ntable = 't'"));
            assert_eq!(listed, fixed, "{value} {options}");
        }
    }
}

#[test]
fn a_key_that_fires_by_a_lost_row_is_never_safe_as_that_is_put_back() {
    for (wait, phase) in
        ["0s", "5s", "12s"].into_iter().flat_map(|wait| (0..3).map(move |phase| (wait, phase)))
    {
        let mut stage = Stage::keyed(1, &format!("{OWN_LIMITS}for = '{wait}'"));
        stage.keeps_marks = true;
        stage.set(1, "solo", [1_000, 200]);
        stage.run(5_000);
        apply_rows(&mut stage, "solo,0.9");
        stage.run(3_000);
        let backup = stage.back_up();
        apply_rows(&mut stage, "solo,0.1");
        stage.run(30_000);
        assert_eq!(stage.answer_for("solo"), Some("FIRING"));
        stage.restore(backup);
        stage.run(8_000 + phase * 2_300);
        apply_rows(&mut stage, "solo,0.1");
        for ms in (0..30_000).step_by(10) {
            stage.run(10);
            assert_ne!(stage.answer_for("solo"), Some("SAFE"), "after {ms} ms, for {wait} in phase {phase}");
            let is_due = ms > if wait == "12s" { 13_000 } else { 3_000 };
            assert!(!is_due || stage.answer_for("bolt") == Some("SAFE"), "after {ms} ms, for {wait}");
        }
        assert_eq!(stage.answer_for("solo"), Some("FIRING"), "for {wait} in phase {phase}");
    }
}

#[test]
fn rows_count_after_any_site_has_been_renamed() {
    for site in 0..3 {
        let mut stage = Stage::keyed(1, OWN_LIMITS);
        stage.run(5_000);
        apply_rows(&mut stage, "acme,0.05");
        stage.run(3_000);
        stage.edit_fleet(|fleet| fleet.sites[site].rename("renamed".into()));
        stage.run(5_000);
        apply_rows(&mut stage, "acme,0.05\nbolt,0.05");
        ["acme", "bolt"].iter().for_each(|key| stage.set(1, key, FAILING));
        stage.run(3_000);
        assert_eq!(["acme", "bolt"].map(|key| stage.answer_for(key)), [Some("FIRING"); 2], "site {site}");
    }
}

#[test]
fn a_key_with_no_limit_is_not_across_although_its_ratio_is_infinite() {
    let rule = "value = 'count() / sum(status < 500)'\ntable = 't'\nabove = { column = 'most' }";
    let mut stage = Stage::keyed(1, rule);
    stage.customers = Default::default();
    stage.run(5_000);
    apply_rows(&mut stage, "acme,0.5");
    stage.set(1, "acme", [900, 100]);
    stage.run(3_000);
    ["acme", "made-up"].iter().for_each(|key| stage.set(1, key, [900, 0]));
    stage.run(3_000);
    assert_eq!((told(&stage), stage.answer_for("made-up")), (vec!["firing"], Some("SAFE")));
    apply_rows(&mut stage, "bolt,0.5");
    stage.run(3_000);
    assert_eq!((told(&stage), stage.answer_for("acme")), (vec!["firing", "resolved"], Some("SAFE")));
}

#[test]
fn a_confirmation_lets_old_pages_end_only_after_a_key_that_still_fails_has_its_new_one() {
    let mut stage = Stage::keyed(1, OWN_LIMITS);
    stage.run(5_000);
    apply_rows(&mut stage, "acme,0.05");
    stage.set(1, "acme", FAILING);
    stage.run(3_000);
    let backup = stage.back_up();
    apply_rows(&mut stage, "acme,0.05\nbolt,0.9");
    stage.run(3_000);
    stage.restore(backup);
    stage.run(10_000);
    stage.changes.clear();
    let (leader, now) = stage.first();
    leader.confirm_store(now).unwrap();
    for _ in 0..400 {
        stage.run(10);
        assert!(!stage.back_up().may_end_all_older_pages() || told(&stage) == ["firing"]);
    }
    assert!(stage.back_up().may_end_all_older_pages());
}

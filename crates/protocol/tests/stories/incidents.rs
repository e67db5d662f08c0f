//! One incident is one page, whichever sites come and go. Each story is told of plain rules and of a keyed one.

use std::collections::BTreeSet;

use safezone_protocol::{Caveat, Change, Gap, Gaps, KeySet, LogId, Phase, SiteId, Status};

use crate::groups::{ERRORS, FAILING, HEALTHY};
use crate::pages::configs;
use crate::stage::{CALM, KEYED_CONFIG, SKEWED, Stage};
use crate::tell::assert_first;

/// What on-call has been told, each with the change behind it. An incident that replaces another pages before that resolves.
pub fn pages(stage: &Stage) -> Vec<(&'static str, &Change)> {
    let (mut told, mut open) = (Vec::new(), None);
    for change in stage.changes.iter().filter(|change| change.incident.is_some()) {
        let live = change.incident.filter(|it| it.is_live()).map(|it| it.id);
        told.extend((live.is_some() && live != open).then_some(("firing", change)));
        told.extend((open.is_some() && live != open).then_some(("resolved", change)));
        open = live;
    }
    told
}

pub fn told(stage: &Stage) -> Vec<&'static str> {
    pages(stage).into_iter().map(|(state, _)| state).collect()
}

pub fn last_of_incident(stage: &Stage) -> &Change {
    stage.changes.iter().rfind(|change| change.incident.is_some()).unwrap()
}

pub fn assert_held_by(stage: &Stage, site: u32, config: &str) {
    let last = last_of_incident(stage);
    assert_eq!(
        (last.incident.unwrap().phase, &last.holders[..]),
        (Phase::Held, &[SiteId(site)][..]),
        "{config}"
    );
}

pub fn set_failing(stage: &mut Stage, site: usize, is_failing: bool) {
    stage.windows[site] = if is_failing { SKEWED } else { CALM };
    stage.set(site, "acme", if is_failing { FAILING } else { HEALTHY });
}

pub fn bring_back(stage: &mut Stage, site: usize) {
    stage.cut_off.remove(&(site, 0));
    stage.redial(site);
}

fn with_any_waits() -> impl Iterator<Item = String> {
    ["", "for = '2s'", "keep_firing_for = '2s'"].into_iter().flat_map(configs)
}

/// By 30 s, site 2 is missing, and site 1 has failed and paged.
fn paged_beside_a_missing_site(config: &str) -> Stage {
    let mut stage = Stage::with_config(1, config);
    stage.keeps_marks = true;
    stage.run_to(5.0);
    stage.cut_off.insert((2, 0));
    stage.run_to(20.0);
    set_failing(&mut stage, 1, true);
    stage.run_to(30.0);
    assert_eq!(told(&stage), ["firing"], "{config}");
    stage
}

/// By 50 s, site 1 has gone dark too.
fn held_by_a_dark_site(config: &str) -> Stage {
    let mut stage = paged_beside_a_missing_site(config);
    stage.cut_off.insert((1, 0));
    stage.run_to(50.0);
    assert_held_by(&stage, 1, config);
    stage
}

/// A gap that begins at 30 s, and grows.
pub fn refusal(cause: Caveat) -> Gaps {
    let from = Stage::tick_ending(30.0);
    Gaps::from_iter([Gap { cause, from, through: from, is_growing: true, ..Gap::WHOLE }])
}

fn refusals() -> [Gaps; 3] {
    [Caveat::InputBlocked, Caveat::LateRecords, Caveat::AbsentField("status".into())].map(refusal)
}

#[test]
fn an_incident_resolves_and_the_next_pages_while_a_bystander_is_missing() {
    for config in with_any_waits() {
        let mut stage = paged_beside_a_missing_site(&config);
        set_failing(&mut stage, 1, false);
        stage.run(5_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
        set_failing(&mut stage, 0, true);
        stage.run(5_000);
        assert_eq!(told(&stage), ["firing", "resolved", "firing"], "{config}");
    }
}

#[test]
fn a_failing_site_that_goes_dark_holds_its_incident_through_a_takeover_until_it_is_back_and_well() {
    for config in with_any_waits() {
        let mut stage = held_by_a_dark_site(&config);
        stage.run_to(200.0);
        stage.restore(stage.back_up());
        stage.run_to(220.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
        set_failing(&mut stage, 1, false);
        bring_back(&mut stage, 1);
        stage.run(15_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_failing_site_that_is_lost_together_with_the_leader_holds_its_incident() {
    for config in with_any_waits() {
        let mut stage = paged_beside_a_missing_site(&config);
        stage.cut_off.insert((1, 0));
        stage.restore(stage.back_up());
        stage.run_to(60.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
        set_failing(&mut stage, 1, false);
        bring_back(&mut stage, 1);
        stage.run(15_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_site_that_all_of_a_keys_records_have_moved_to_holds_its_incident_if_it_is_lost_with_the_leader() {
    for [.., config] in ["", "for = '2s'", "keep_firing_for = '2s'"].map(configs) {
        let mut stage = paged_beside_a_missing_site(&config);
        stage.set(0, "acme", FAILING);
        stage.set(1, "acme", [0, 0]);
        stage.run_to(45.0);
        stage.cut_off.insert((0, 0));
        stage.restore(stage.back_up());
        stage.run_to(90.0);
        assert_held_by(&stage, 0, &config);
    }
}

/// By 45 s, the failure of site 1 has moved to site 0.
fn moved(config: &str) -> Stage {
    let mut stage = paged_beside_a_missing_site(config);
    set_failing(&mut stage, 0, true);
    set_failing(&mut stage, 1, false);
    stage.run_to(45.0);
    stage
}

pub fn lose_with_the_leader(stage: &mut Stage, site: usize) {
    stage.cut_off.insert((site, 0));
    stage.restore(stage.back_up());
    stage.run(30_000);
}

#[test]
fn a_site_that_a_failure_has_moved_to_holds_its_incident_if_it_is_lost_with_the_leader() {
    for config in with_any_waits() {
        let mut stage = moved(&config);
        lose_with_the_leader(&mut stage, 0);
        assert_held_by(&stage, 0, &config);
        set_failing(&mut stage, 1, true);
        stage.run(10_000);
        assert_eq!(told(&stage), ["firing", "firing", "resolved"], "{config}");
    }
}

#[test]
fn a_site_that_a_failure_has_left_again_does_not_hold_its_incident() {
    for config in with_any_waits() {
        let mut stage = moved(&config);
        set_failing(&mut stage, 1, true);
        set_failing(&mut stage, 0, false);
        stage.run_to(65.0);
        lose_with_the_leader(&mut stage, 0);
        set_failing(&mut stage, 1, false);
        stage.run(10_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_holder_whose_first_failures_come_just_after_its_return_pages_nobody() {
    for config in configs("") {
        let mut stage = held_by_a_dark_site(&config);
        stage.windows[1] = [0, 0];
        stage.set(1, "acme", [0, 0]);
        stage.run_to(59.6);
        stage.note_downtime(1, 30_000);
        bring_back(&mut stage, 1);
        stage.run(700);
        stage.end_downtime(1);
        set_failing(&mut stage, 1, true);
        stage.run(10_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
        set_failing(&mut stage, 1, false);
        stage.run(3_000);
        set_failing(&mut stage, 0, true);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing", "resolved", "firing"], "{config}");
    }
}

#[test]
fn an_open_incident_is_restated_within_a_minute_if_its_value_moves_and_otherwise_never() {
    for config in configs("") {
        let mut stage = paged_beside_a_missing_site(&config);
        let (before, told_so_far) = (last_of_incident(&stage).clone(), stage.changes.len());
        stage.run(120_000);
        assert_eq!(stage.changes.len(), told_so_far, "{config}");
        set_failing(&mut stage, 1, false);
        stage.windows[0] = [9_000_000, 50_000];
        stage.set(0, "acme", [20_000, 19_000]);
        stage.run(60_000);
        let [old, new] = [&before, last_of_incident(&stage)].map(|it| it.status.decision().unwrap());
        assert_ne!(old.value, new.value, "{config}");
        assert_eq!([old, new].map(|it| it.movers[0].site), [SiteId(1), SiteId(0)], "{config}");
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_site_that_was_gone_before_an_incident_does_not_hold_it_when_its_records_end_at_a_takeover() {
    let [.., config] = configs("");
    let mut stage = paged_beside_a_missing_site(&config);
    (0..2).for_each(|site| stage.set(site, "acme", [0, 0]));
    stage.restore(stage.back_up());
    stage.run(20_000);
    assert_eq!(told(&stage), ["firing", "resolved"]);
}

#[test]
fn a_holder_that_returns_failing_pages_nobody() {
    for config in with_any_waits() {
        let mut stage = held_by_a_dark_site(&config);
        bring_back(&mut stage, 1);
        stage.run(10_000);
        assert_eq!(
            (told(&stage), last_of_incident(&stage).incident.unwrap().phase),
            (vec!["firing"], Phase::Open),
            "{config}"
        );
    }
}

#[test]
fn a_failure_elsewhere_replaces_a_held_incident() {
    for config in with_any_waits() {
        let mut stage = held_by_a_dark_site(&config);
        set_failing(&mut stage, 0, true);
        stage.run(5_000);
        assert_eq!(told(&stage), ["firing", "firing", "resolved"], "{config}");
    }
}

#[test]
fn retiring_the_holder_resolves_an_incident() {
    for config in with_any_waits() {
        let mut stage = held_by_a_dark_site(&config);
        stage.edit_fleet(|fleet| fleet.sites[1].retired = true);
        stage.run(15_000);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_failing_site_on_a_new_disk_holds_its_incident_while_what_it_lost_would_keep_the_value_across() {
    for config in configs("window = '30s'") {
        let mut stage = paged_beside_a_missing_site(&config);
        set_failing(&mut stage, 1, false);
        stage.logs[1] = LogId(8);
        stage.restart(1);
        stage.run_to(45.0);
        assert_held_by(&stage, 1, &config);
        stage.run_to(73.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_failing_site_that_refuses_its_input_holds_its_incident() {
    for (config, gaps) in with_any_waits().flat_map(|it| refusals().map(|gaps| (it.clone(), gaps))) {
        let mut stage = paged_beside_a_missing_site(&format!("{config}\nwindow = '10s'"));
        stage.gaps[1] = gaps;
        stage.run_to(40.0);
        set_failing(&mut stage, 1, false);
        stage.run_to(60.0);
        assert_held_by(&stage, 1, &config);
        bring_back(&mut stage, 2);
        assert!(!stage.run_to(70.0).contains("SAFE"), "{config}");
        stage.gaps[1] = Gaps::default();
        assert_first(&stage.run_to(85.0), "SAFE", 70.0..=85.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_bystander_that_refuses_its_input_holds_no_incident() {
    for (config, gaps) in with_any_waits().flat_map(|it| refusals().map(|gaps| (it.clone(), gaps))) {
        let mut stage = paged_beside_a_missing_site(&config);
        stage.gaps[0] = gaps;
        stage.run_to(35.0);
        set_failing(&mut stage, 1, false);
        stage.run_to(40.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn an_incident_ends_by_a_total_that_is_stretched_over_the_part_of_its_window_that_is_no_longer_known() {
    use crate::absences::{set_totals, staged, totals};
    for (config, caveat) in
        totals("above = 270").into_iter().zip([Caveat::LacksField("x".into()), Caveat::ShortLog])
    {
        let mut stage = staged(&config.replace("'10s'", "'10m'"), [0; 3]);
        set_totals(&mut stage, [100; 3]);
        stage.run_to(40.0);
        stage.gaps.fill(Gaps::up_to(caveat, Stage::tick_ending(40.0) - 3_000));
        set_totals(&mut stage, [60; 3]);
        stage.run_to(70.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
        set_totals(&mut stage, [40; 3]);
        stage.run_to(85.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

/// A new rule may lack a field for days, and every disk may stay full as long.
#[test]
fn the_next_incident_pages_although_every_site_has_a_gap_and_the_leader_is_replaced() {
    for config in configs("keep_firing_for = '12s'") {
        for caveat in [Caveat::LacksField("x".into()), Caveat::InputBlocked] {
            let mut stage = paged_beside_a_missing_site(&config);
            stage.gaps.fill(match caveat {
                Caveat::InputBlocked => refusal(caveat),
                _ => Gaps::up_to(caveat, Stage::tick_ending(30.0) - 3_000),
            });
            set_failing(&mut stage, 1, false);
            stage.run_to(35.0);
            stage.restore(stage.back_up());
            stage.run_to(70.0);
            set_failing(&mut stage, 0, true);
            let story = stage.run(3_000);
            assert_eq!(told(&stage).iter().filter(|it| **it == "firing").count(), 2, "{config}: {story}");
        }
    }
}

/// Acme fails at site 2, which then has no room for it.
#[test]
fn an_incident_does_not_end_when_its_failing_site_has_no_room_for_it() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    stage.set(0, "acme", HEALTHY);
    stage.set(2, "acme", FAILING);
    stage.run(15_000);
    stage.customers[2].clear();
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::of([KeySet::hash(b"acme")]));
    stage.run(15_000);
    assert_eq!((stage.answer_for("acme"), told(&stage)), (Some("UNCERTAIN"), vec!["firing"]));
    stage.run(150_000);
    assert_eq!(told(&stage), ["firing"], "it resolves while the failures are hidden");
    stage.set(1, "acme", FAILING);
    stage.run(5_000);
    assert_eq!(told(&stage), ["firing", "firing", "resolved"], "a failure elsewhere pages");
    stage.set(1, "acme", HEALTHY);
    (stage.crowded, stage.turned_away) = (None, KeySet::of([]));
    stage.run(15_000);
    assert_eq!(told(&stage), ["firing", "firing", "resolved", "resolved"]);
}

#[test]
fn a_bystanders_return_pages_nobody_after_an_incident_has_ended_across_an_edit_or_a_takeover() {
    for (config, is_edited) in
        configs("keep_firing_for = '12s'").iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut stage =
            paged_beside_a_missing_site(&format!("{config}\nresolve_on_partial = {}", !is_edited));
        set_failing(&mut stage, 1, false);
        if is_edited {
            stage.apply_rules(config)
        } else {
            stage.restore(stage.back_up())
        }
        stage.run_to(60.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
        bring_back(&mut stage, 2);
        assert_first(&stage.run_to(80.0), "SAFE", 60.0..=63.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_bystanders_return_pages_nobody_while_only_recover_at_keeps_the_incident_open() {
    let rule =
        "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'sum(x)'\nabove = 50\nrecover_at = 20";
    let mut stage = Stage::with_config(1, rule);
    for (seconds, failures) in [(10.0, 7), (20.0, 100)] {
        stage.changes.clear();
        stage.windows = [[100, 7], [100, failures], [100, 7]];
        stage.run_to(seconds);
    }
    stage.cut_off.insert((2, 0));
    stage.run_to(35.0);
    stage.windows[1] = [100, 7];
    stage.run_to(60.0);
    bring_back(&mut stage, 2);
    assert_first(&stage.run_to(70.0), "FIRING", 60.0..=63.0);
    assert_eq!(told(&stage), ["firing"]);
}

#[test]
fn without_resolve_on_partial_an_incident_waits_for_a_whole_cut() {
    for config in configs("resolve_on_partial = false") {
        let mut stage = paged_beside_a_missing_site(&config);
        set_failing(&mut stage, 1, false);
        stage.run_to(60.0);
        assert_eq!(last_of_incident(&stage).incident.unwrap().phase, Phase::Held, "{config}");
        bring_back(&mut stage, 2);
        stage.run(3_000);
        assert!(matches!(last_of_incident(&stage).status, Status::Safe(_)), "{config}");
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_total_pages_two_minutes_after_a_site_that_it_needs_has_died() {
    let mut stage =
        Stage::with_config(1, "[[rule]]\nname = 'r'\nvalue = 'count()'\nwindow = '1m'\nbelow = 120000");
    stage.run_to(10.0);
    stage.cut_off.insert((0, 0));
    stage.run_to(130.0);
    assert_eq!(told(&stage), [""; 0]);
    stage.run_to(143.0);
    assert_eq!(told(&stage), ["firing"]);
    stage.run_to(400.0);
    bring_back(&mut stage, 0);
    stage.run(3_000);
    assert_eq!(told(&stage), ["firing", "resolved"]);
}

#[test]
fn a_silent_keys_incident_does_not_end_because_the_site_that_knew_it_is_missing() {
    let mut stage = Stage::keyed(1, "value = 'sum(status < 500)'\nbelow = 1\n");
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    stage.set(0, "cove", [10, 10]);
    stage.run(15_000);
    stage.changes.clear();
    stage.set(0, "cove", [0, 0]);
    stage.run(5_000);
    stage.cut_off.insert((0, 0));
    stage.run(20_000);
    stage.restore(stage.back_up());
    stage.run(20_000);
    bring_back(&mut stage, 0);
    stage.run(10_000);
    assert_eq!((told(&stage), stage.answer_for("cove")), (vec!["firing"], Some("FIRING")));
}

#[test]
fn a_key_whose_incident_has_ended_is_let_go_although_a_site_stays_missing() {
    let [.., keyed] = configs("");
    let mut stage = paged_beside_a_missing_site(&keyed);
    set_failing(&mut stage, 1, false);
    stage.run(130_000);
    assert_eq!((told(&stage), stage.stored_alerts()), (vec!["firing", "resolved"], 0));
}

#[test]
fn a_site_that_a_failure_spread_to_holds_its_incident_after_a_takeover() {
    for config in with_any_waits() {
        let mut stage = Stage::with_config(1, &config);
        stage.keeps_marks = true;
        stage.run_to(20.0);
        set_failing(&mut stage, 0, true);
        stage.run_to(30.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
        set_failing(&mut stage, 1, true);
        stage.run_to(45.0);
        stage.cut_off.insert((1, 0));
        stage.run_to(55.0);
        stage.restore(stage.back_up());
        stage.run_to(65.0);
        set_failing(&mut stage, 0, false);
        stage.run_to(80.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
        assert_held_by(&stage, 1, &config);
    }
}

#[test]
fn keep_firing_for_bridges_the_moment_in_which_a_returning_holder_looks_well() {
    for config in configs("keep_firing_for = '5s'") {
        let mut stage = held_by_a_dark_site(&config);
        set_failing(&mut stage, 1, false);
        bring_back(&mut stage, 1);
        stage.run(2_000);
        set_failing(&mut stage, 1, true);
        stage.run(15_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_site_whose_failure_grew_under_firing_floors_holds_a_storms_incidents() {
    let mut stage = Stage::keyed(1, "value = 'sum(status >= 500)'\nabove = 1000\n");
    for errors in [[9_000, 50], [900, 9_000]] {
        for beat in 0..40 {
            for (site, key) in (0..2).flat_map(|site| (0..300).map(move |key| (site, key))) {
                stage.set(site, &format!("key-{key}"), [10_000 + beat, errors[site]]);
            }
            stage.run(1_500);
        }
    }
    stage.cut_off.insert((1, 0));
    stage.run(30_000);
    let count =
        |phase| stage.changes.iter().filter(|it| it.incident.is_some_and(|it| it.phase == phase)).count();
    assert_eq!((count(Phase::Held), count(Phase::Ended)), (300, 0));
}

#[test]
fn a_storm_too_large_to_explain_at_once_does_not_wait_for_a_bystander_after_a_takeover() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.keeps_marks = true;
    let set_all = |stage: &mut Stage, sums| (0..3_500).for_each(|nth| stage.set(0, &format!("c{nth}"), sums));
    let count = |stage: &Stage, phase| {
        let incidents = stage.changes.iter().filter_map(|it| it.incident).filter(|it| it.phase == phase);
        BTreeSet::from_iter(incidents.map(|it| it.id)).len()
    };
    stage.run_to(10.0);
    set_all(&mut stage, FAILING);
    stage.run_to(25.0);
    stage.cut_off.insert((2, 0));
    stage.run_to(30.0);
    stage.restore(stage.back_up());
    stage.run_to(40.0);
    set_all(&mut stage, HEALTHY);
    stage.run_to(50.0);
    assert_eq!((count(&stage, Phase::Open), count(&stage, Phase::Ended)), (3_500, 3_500));
}

#[test]
fn a_higher_limit_does_not_end_an_incident_on_a_cut_from_before_the_edit() {
    for step in 0..6 {
        let mut stage = Stage::keyed(1, ERRORS);
        stage.run_to(10.0 + f64::from(step) * 0.3);
        stage.set(0, "riser", [1_000, 150]);
        for _ in 0..30 {
            if told(&stage).is_empty() {
                stage.run(100);
            }
        }
        assert_eq!(told(&stage), ["firing"], "{step}");
        stage.set(0, "riser", FAILING);
        stage.run(300);
        stage.apply_rules(&format!("{KEYED_CONFIG}{}", ERRORS.replace("0.1", "0.2")));
        stage.run(5_000);
        assert_eq!(told(&stage), ["firing"], "{step}");
    }
}

/// See journal/bugs/page-has-stale-words.md.
#[test]
fn a_groups_page_stops_naming_one_of_two_missing_sites_once_that_is_back() {
    let mut stage = paged_beside_a_missing_site(&configs("")[2]);
    stage.cut_off.insert((0, 0));
    stage.run(15_000);
    bring_back(&mut stage, 2);
    stage.run(15_000);
    let cut = &last_of_incident(&stage).status.decision().unwrap().cut;
    assert!(cut.covers(SiteId(2)), "its page names a site that is back");
}

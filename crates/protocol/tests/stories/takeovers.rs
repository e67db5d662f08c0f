//! A keyed rule's statuses outlast a takeover. No standby has a mirror here, and large reports take seconds, so a new
//! leader hears every site long before it has a round.

use safezone_protocol::{Bounds, Caveat, Group, LogId};
use safezone_store::json::State;

use crate::floods::{ERRORS, junk};
use crate::mass_changes::{served_through, set_errors};
use crate::stage::{KEYED_CONFIG, Stage};

const SLOW: &str = "for = '10s'\n";

/// Slow rules are judged at the ticks that end 3.1 s after the start, and every 9 s from then on.
const ROUND: f64 = 21.1;

fn slow_to_take_over(options: &str) -> Stage {
    let mut stage = Stage::keyed(3, &format!("{ERRORS}{options}"));
    (stage.loses_mirroring, stage.keeps_marks) = (true, true);
    (0..3_000).for_each(|nth| stage.set(nth % 3, &junk(nth, 0), [1, 1]));
    stage.run_to(ROUND - 1.0);
    stage
}

fn kill_the_leader(stage: &mut Stage) {
    stage.copy_store();
    (stage.dead, stage.bulk_delay_ms) = (stage.back_up().leader.map(|it| it.0), 1_000);
}

/// A customer's status, and whether it is inherited.
fn answer(stage: &Stage, customer: &str) -> Option<(State, bool)> {
    let group = Group([("customer".into(), customer.into())].into());
    stage.read(|leased| {
        let served = leased.rules().next()?;
        Some((served.look_up(&group)?.status, served.live.is_inherited()))
    })
}

/// What acme is served as in each step of so long.
fn answers(stage: &mut Stage, ms: u64) -> Vec<Option<(State, bool)>> {
    (0..ms / 10).map(|_| (stage.run(10), answer(stage, "acme")).1).collect()
}

fn inherited_ms(answers: &[Option<(State, bool)>]) -> usize {
    10 * answers.iter().flatten().filter(|(_, is_inherited)| *is_inherited).count()
}

fn longest_silence_ms(answers: &[Option<(State, bool)>]) -> usize {
    10 * answers.split(Option::is_some).map(<[_]>::len).max().unwrap()
}

#[test]
fn a_slow_rule_is_served_through_a_takeover_at_any_phase_of_its_rounds() {
    for phase in [0.0, 0.1, 0.3, 1.0, 5.0, 8.5] {
        let mut stage = slow_to_take_over(SLOW);
        stage.run_to(ROUND + phase);
        kill_the_leader(&mut stage);
        let answers = answers(&mut stage, 8_000);
        assert!(longest_silence_ms(&answers) <= 200, "no answer for {} ms", longest_silence_ms(&answers));
        assert!(inherited_ms(&answers) >= 900 && answers.last() == Some(&Some((State::Safe, false))));
    }
}

/// The rule has no status of its own while one region has news and the keys of the other are half judged.
#[test]
fn an_inherited_status_is_served_again_when_the_new_leader_has_lost_its_own() {
    let config =
        format!("{KEYED_CONFIG}{ERRORS}{SLOW}").replace(r#"["customer"]"#, "['customer', 'site.region']");
    let mut stage = Stage::with_config(3, &config);
    stage.set_bounds(Bounds { slice: 4, ..Default::default() });
    stage.keeps_marks = true;
    stage.run_to(2.0);
    stage.edit_fleet(|fleet| {
        for (site, region) in fleet.sites.iter_mut().zip(["eu", "us", "us"]) {
            site.labels.insert("region".into(), region.into());
        }
    });
    stage.run_to(ROUND - 1.0);
    stage.set(0, "acme", [2_000, 1_000]);
    (0..100).for_each(|nth| stage.set(1, &format!("c{nth}"), [200, 100]));
    stage.run_to(ROUND + 5.0);
    kill_the_leader(&mut stage);
    stage.bulk_delay_ms = 0;
    stage.run_to(ROUND + 17.9);
    let is_inherited = |stage: &Stage| stage.read(|leased| Some(leased.rules().next()?.live.is_inherited()));
    assert_eq!((is_inherited(&stage), stage.has_paged()), (Some(false), false));
    let answers = Vec::from_iter((0..200).map(|_| {
        stage.held_up = (!stage.has_paged()).then_some(0);
        (stage.run(10), is_inherited(&stage)).1
    }));
    assert!(!answers.contains(&None), "the rule has no answer");
    assert!(answers.contains(&Some(true)) && answers.last() == Some(&Some(false)), "{answers:?}");
}

#[test]
fn a_slow_rule_whose_changes_are_being_stored_is_served_for_longer_than_another_rule_could_be() {
    let quick = format!("[[rule]]\nname = 'quick'\nby = ['customer']\n{}", ERRORS.replace("0.1", "0.9"));
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '1m'\n{quick}"));
    stage.set_bounds(Bounds { commit_bytes: 10_000, ..Default::default() });
    // It has the sites speak at every beat, which keeps their leases long.
    stage.set(0, "loud", [200, 200]);
    stage.run_to(ROUND - 1.0);
    set_errors(&mut stage, 2_000, 100);
    stage.run_to(ROUND + 59.0);
    stage.change_ms = 2;
    let firing = |stage: &Stage| {
        stage.changes.iter().filter(|it| it.status.decision().is_some_and(|found| found.across)).count()
    };
    assert!((0..2_000).any(|_| (stage.run(10), firing(&stage) > 10).1));
    for ms in (0..3_500).step_by(10) {
        stage.run(10);
        assert!(
            served_through(&mut stage, "by-customer").is_some(),
            "the slow rule has no answer after {ms} ms"
        );
    }
    assert!(firing(&stage) < 2_000, "the changes were stored already");
}

#[test]
fn a_new_stream_of_events_begins_with_the_inherited_statuses() {
    let mut stage = slow_to_take_over(SLOW);
    kill_the_leader(&mut stage);
    stage.run(800);
    let in_force = stage.read(|leased| leased.in_force()).unwrap();
    assert_eq!(answer(&stage, "acme"), Some((State::Safe, true)));
    assert_eq!((in_force.changes.len(), in_force.unjudged.len()), (1, 0));
}

#[test]
fn a_crossing_that_begins_during_a_takeover_fires_by_its_deadline() {
    for (options, deadline_ms) in [("", 3_000), (SLOW, 30_000)] {
        let mut stage = slow_to_take_over(options);
        kill_the_leader(&mut stage);
        stage.bulk_delay_ms = 200;
        stage.run(300);
        stage.set(1, "acme", [2_000, 1_000]);
        stage.run(deadline_ms);
        assert_eq!(answer(&stage, "acme"), Some((State::Firing, false)));
    }
}

/// The sites come to the end of their patience only after 10 s, so the new leader has that long without a round.
fn stall_the_first_round(stage: &mut Stage) {
    stage.forgery = Some(|report| {
        for (_, section) in &mut report.ledgers {
            section.chunk.drop_bytes();
            section.chunk.backlog += 1 << 20;
        }
    });
}

#[test]
fn an_inherited_status_ends_at_its_deadline_however_many_leaders_pass_it_on() {
    let mut stage = slow_to_take_over(SLOW);
    stage.set(1, "acme", [2_000, 1_000]);
    stage.run_to(ROUND + 27.0 + 0.5);
    assert_eq!(answer(&stage, "acme"), Some((State::Firing, false)));
    stage.set(1, "acme", [2_000, 0]);
    stall_the_first_round(&mut stage);
    for _ in 0..4 {
        kill_the_leader(&mut stage);
        stage.bulk_delay_ms = 0;
        stage.run(4_000);
        assert_eq!(answer(&stage, "acme"), Some((State::Firing, true)));
    }
    kill_the_leader(&mut stage);
    stage.bulk_delay_ms = 0;
    stage.run(4_000);
    assert_eq!(answer(&stage, "acme"), None, "FIRING is served two leases after the recovery");
}

#[test]
fn a_round_that_closed_on_silence_is_not_handed_over_while_a_report_may_be_unread() {
    let mut stage = slow_to_take_over("");
    // The beat before this one ended 1.5 s earlier.
    stage.run_to(ROUND - 0.9);
    stage.set(1, "acme", [2_000, 1_000]);
    stage.lost_reports[1] = 1;
    stage.run_to(ROUND + 0.32);
    assert_eq!(answer(&stage, "acme"), Some((State::Safe, false)));
    kill_the_leader(&mut stage);
    stall_the_first_round(&mut stage);
    stage.run_to(ROUND + 2.2);
    assert_eq!(answer(&stage, "acme"), None, "SAFE is served 3 s after the crossing");
}

#[test]
fn no_status_is_inherited_in_other_circumstances() {
    type Mishap = fn(&mut Stage);
    let doubts: [(&str, Mishap); 5] = [
        ("a site is not heard", |stage| stage.cut_off.extend([(2, 1), (2, 2)])),
        ("a site has restarted", |stage| stage.restart_with(2, true)),
        ("a site has another log", |stage| stage.logs[2] = LogId(8)),
        ("sites have lost input", |stage| stage.caveat = Some(Caveat::LostInput)),
        ("a site has no room for keys", |stage| stage.crowded = Some(2)),
    ];
    for (doubt, begin) in doubts {
        let mut stage = slow_to_take_over(SLOW);
        kill_the_leader(&mut stage);
        begin(&mut stage);
        assert_eq!(inherited_ms(&answers(&mut stage, 4_000)), 0, "a status is inherited although {doubt}");
    }
}

#[test]
fn an_inherited_status_ends_with_a_sites_lease() {
    let mut stage = slow_to_take_over(SLOW);
    kill_the_leader(&mut stage);
    stall_the_first_round(&mut stage);
    stage.run(1_000);
    assert_eq!(answer(&stage, "acme"), Some((State::Safe, true)));
    stage.cut_off.extend([(1, 1), (1, 2)]);
    stage.run(10_000);
    let is_safe = |it: &Option<(State, bool)>| matches!(it, Some((State::Safe, _)));
    assert!(!answers(&mut stage, 5_000).iter().any(is_safe), "SAFE is served past a lease");
}

/// Leaves a site cut off from both standbys until the new leader has called it missing.
fn cut_off_until_missed(stage: &mut Stage, site: usize) {
    stage.cut_off.extend([(site, 1), (site, 2)]);
    assert!((0..1_200).any(|_| (stage.run(10), !is_present(stage, site)).1));
}

fn is_present(stage: &Stage, site: usize) -> bool {
    let (leader, now) = stage.coordinator(1);
    leader.sites(now).map_or(true, |sites| sites[site].present)
}

/// Brings a site back, and runs until the new leader counts it again.
fn let_return(stage: &mut Stage, site: usize) {
    stage.cut_off.retain(|(other, _)| *other != site);
    assert!((0..1_200).any(|_| (stage.run(10), is_present(stage, site)).1));
}

#[test]
fn an_inherited_status_is_served_again_once_a_site_that_was_given_up_is_back() {
    let mut stage = slow_to_take_over(SLOW);
    stage.run_to(ROUND + 0.5);
    kill_the_leader(&mut stage);
    stall_the_first_round(&mut stage);
    cut_off_until_missed(&mut stage, 1);
    assert_eq!(answer(&stage, "acme"), None, "SAFE is served although a site is missing");
    stage.repeat_last_probe();
    let_return(&mut stage, 1);
    stage.run(200);
    assert_eq!(answer(&stage, "acme"), Some((State::Safe, true)));
}

#[test]
fn an_inherited_doubt_goes_on_being_served_when_one_more_site_is_missing() {
    let mut stage = slow_to_take_over(SLOW);
    stage.cut_off.extend([(0, 0), (0, 1), (0, 2)]);
    stage.run_to(ROUND + 27.5);
    kill_the_leader(&mut stage);
    stall_the_first_round(&mut stage);
    stage.run(1_000);
    assert_eq!(answer(&stage, "acme"), Some((State::Uncertain, true)));
    cut_off_until_missed(&mut stage, 1);
    stage.run(200);
    assert_eq!(answer(&stage, "acme"), Some((State::Uncertain, true)));
    assert_eq!(stage.read(|leased| Some(leased.rules().next()?.live.missing.len())), Some(2));
}

/// The first site has been missing for three rounds.
fn lacking_a_site(mut stage: Stage) -> Stage {
    stage.cut_off.extend([(0, 0), (0, 1), (0, 2)]);
    stage.run_to(ROUND + 27.5);
    stage
}

#[test]
fn a_rule_that_lacks_a_site_is_served_through_a_takeover_at_which_another_leaves() {
    let mut stage = lacking_a_site(slow_to_take_over(SLOW));
    kill_the_leader(&mut stage);
    stage.cut_off.extend([(1, 1), (1, 2)]);
    let missing = |stage: &Stage| stage.read(|leased| Some(leased.rules().next()?.status().missing_sites));
    let all = Vec::from_iter((0..500).map(|_| (stage.run(10), missing(&stage)).1));
    assert!(all.iter().filter(|it| it.is_none()).count() <= 20, "the rule has no answer: {all:?}");
    assert!(all.iter().flatten().all(|sites| sites[0] == "site-0"), "the site is not named all along");
    assert_eq!(all.last(), Some(&Some(vec!["site-0".into(), "site-1".into()])));
}

#[test]
fn a_plain_rule_that_lacks_a_site_is_served_while_the_first_cut_waits_for_another() {
    let mut stage = Stage::with_config(3, &crate::stage::config("10s", ""));
    stage.keeps_marks = true;
    let mut stage = lacking_a_site(stage);
    let (leader, now) = stage.first();
    assert_eq!(leader.request_cut(now, "concentration"), Ok(true));
    stage.run(300);
    kill_the_leader(&mut stage);
    stage.cut_off.extend([(1, 1), (1, 2)]);
    let status = |stage: &Stage| stage.read(|leased| Some(leased.rules().next()?.status().status));
    let others = (0..400).filter(|_| (stage.run(10), status(&stage)).1 != Some(State::Uncertain)).count();
    assert!(others <= 20, "the rule has no answer in {others} steps");
}

#[test]
fn a_doubt_is_not_inherited_past_the_deadline_of_a_crossing_at_the_sites_at_hand() {
    let mut stage = lacking_a_site(slow_to_take_over(""));
    // The round at each beat is then final, and the last is 30 s after `ROUND`.
    run_with_small_updates(&mut stage, 2);
    kill_the_leader(&mut stage);
    stall_the_first_round(&mut stage);
    stage.cut_off.extend([(1, 1), (1, 2)]);
    stage.run_to(ROUND + 30.0 + 2.8);
    assert_eq!(answer(&stage, "acme"), Some((State::Uncertain, true)));
    stage.run(300);
    assert_eq!(answer(&stage, "acme"), None);
}

#[test]
fn a_first_round_takes_its_steps_while_it_waits_for_a_site_that_has_left_with_the_leader() {
    let mut stage = with_firing_keys("unseen_for = '0s'", 0, false);
    stage.set(0, "acme", [2_000, 1_000]);
    stage.run_to(ROUND + 10.52);
    kill_the_leader(&mut stage);
    stage.bulk_delay_ms = 0;
    cut_off_until_missed(&mut stage, 2);
    let said = stage.run(20);
    assert!(stage.has_paged(), "the round has steps to take yet: {said}");
}

/// Every site pushes 150 keys whose sums change in each beat, which takes less than a packet.
fn run_with_small_updates(stage: &mut Stage, beats: i128) {
    for beat in 0..beats {
        for (site, nth) in (0..3).flat_map(|site| (0..150).map(move |nth| (site, nth))) {
            stage.set(site, &format!("c{nth}"), [100_000 + 37 * nth * beat, 90_000 + 11 * nth * beat]);
        }
        stage.run(1_500);
    }
}

#[test]
fn a_site_that_answers_a_new_leader_is_not_missing_while_a_few_of_its_bytes_are_fetched_again() {
    let mut stage = Stage::keyed(3, ERRORS);
    stage.keeps_marks = true;
    run_with_small_updates(&mut stage, 8);
    kill_the_leader(&mut stage);
    stage.bulk_delay_ms = 0;
    stage.forgery = Some(|report| report.ledgers.iter_mut().for_each(|(_, it)| it.chunk.drop_bytes()));
    stage.run(2_200);
    stage.forgery = None;
    stage.run(2_000);
    assert!(!stage.was_uncertain_since(10.0), "a site that speaks is called missing");
    assert_eq!(answer(&stage, "acme"), Some((State::Safe, false)));
}

#[test]
fn the_first_probe_of_a_new_leader_brings_an_update_that_was_lost() {
    let mut stage = Stage::keyed(3, ERRORS);
    stage.keeps_marks = true;
    run_with_small_updates(&mut stage, 8);
    (0..150).for_each(|nth| stage.set(2, &format!("c{nth}"), [200_000 + 997 * nth, 150_000 + 13 * nth]));
    kill_the_leader(&mut stage);
    stage.bulk_delay_ms = 0;
    assert!((0..100).any(|_| stage.run(10).contains("c1 → site-2")));
    stage.lost_reports[2] = 1;
    let is_served = |stage: &Stage| answer(stage, "acme") == Some((State::Safe, false));
    let took_ms = (0..2_000).step_by(10).find(|_| (stage.run(10), is_served(&stage)).1);
    // The probe leaves after 360 ms, and a round trip takes 100.
    assert!(took_ms.is_some_and(|ms| ms <= 500), "it took a second round trip: {took_ms:?} ms");
}

#[test]
fn a_first_answer_that_is_too_old_to_be_believed_need_not_be_sent_again() {
    let mut stage = with_firing_keys(SLOW, 1_500, false);
    stage.run_to(ROUND + 30.0);
    (0..1_500).for_each(|nth| stage.set(2, &format!("c{nth}"), [200_000 + 997 * nth, 150_000 + 13 * nth]));
    stage.run_to(ROUND + 35.9);
    kill_the_leader(&mut stage);
    stage.bulk_delay_ms = 0;
    assert!((0..100).any(|_| stage.run(10).contains("c1 → site-2")));
    stage.held_up = Some(2);
    stage.run(900);
    stage.held_up = None;
    let said = stage.run(60);
    assert_eq!(answer(&stage, "acme"), Some((State::Safe, false)), "{said}");
}

#[test]
fn a_site_whose_stream_begins_anew_late_in_a_round_has_the_time_to_state_it() {
    let mut stage = slow_to_take_over(SLOW);
    stall_the_first_round(&mut stage);
    stage.run_to(ROUND + 3.0);
    stage.restart_with(1, true);
    stage.run(3_000);
    assert!(!stage.was_uncertain_since(ROUND), "a site that has only just been asked is called missing");
}

/// Runs until the store has taken a commit of which no read lease knows.
fn until_the_store_is_ahead(stage: &mut Stage, has_changed: impl Fn(&Stage) -> bool) {
    assert!((0..3_000).any(|_| (stage.run(10), has_changed(stage)).1));
    kill_the_leader(stage);
}

#[test]
fn no_status_is_inherited_after_an_edit_that_the_last_view_did_not_know() {
    let mut stage = slow_to_take_over(SLOW);
    stage.edit_fleet(|fleet| _ = fleet.sites[0].labels.insert("region".into(), "eu".into()));
    let version = stage.back_up().fleet.version;
    until_the_store_is_ahead(&mut stage, |stage| stage.back_up().fleet.version > version);
    assert_eq!(
        inherited_ms(&answers(&mut stage, 4_000)),
        0,
        "a status is inherited although the fleet differs"
    );
}

#[test]
fn a_safe_that_came_with_a_sites_return_is_not_inherited_once_that_site_is_away_again() {
    let mut stage = slow_to_take_over(SLOW);
    stage.cut_off.extend([(2, 0), (2, 1), (2, 2)]);
    stage.run(25_000);
    assert_eq!(answer(&stage, "acme"), Some((State::Uncertain, false)));
    // The standbys keep the view from before the return.
    stage.cut_off.clear();
    stage.redial(2);
    stage.loses_views = true;
    let before = stage.changes.len();
    until_the_store_is_ahead(&mut stage, |stage| stage.changes.len() > before);
    assert!(matches!(stage.changes.last().unwrap().status, safezone_protocol::Status::Safe(_)));
    stage.cut_off.extend([(2, 0), (2, 1), (2, 2)]);
    stage.loses_views = false;
    assert_eq!(inherited_ms(&answers(&mut stage, 4_000)), 0, "SAFE is inherited although a site is missing");
}

#[test]
fn a_change_that_the_last_view_did_not_know_is_inherited_if_nothing_is_in_doubt() {
    let mut stage = slow_to_take_over(SLOW);
    stage.set(1, "acme", [2_000, 1_000]);
    until_the_store_is_ahead(&mut stage, Stage::has_paged);
    assert!(answers(&mut stage, 1_000).contains(&Some((State::Firing, true))));
}

#[test]
fn no_status_is_inherited_from_a_store_that_may_have_lost_a_change() {
    let mut stage = slow_to_take_over(SLOW);
    kill_the_leader(&mut stage);
    stage.let_the_store_elect();
    assert_eq!(inherited_ms(&answers(&mut stage, 4_000)), 0, "a status is inherited with no continuity");
}

#[test]
fn an_edit_ends_the_inherited_statuses() {
    let mut stage = slow_to_take_over(SLOW);
    kill_the_leader(&mut stage);
    stage.run(800);
    assert_eq!(answer(&stage, "acme"), Some((State::Safe, true)));
    stage.apply_rules_at(
        1,
        &format!("{KEYED_CONFIG}{ERRORS}{SLOW}[[rule]]\nname = 'other'\nvalue = 'count()'\nabove = 1e9"),
    );
    stage.run(100);
    assert_eq!(inherited_ms(&answers(&mut stage, 4_000)), 0);
}

/// So many customers have been firing for a while, beside 3,000 that are calm. The standbys have their mirrors.
fn with_firing_keys(options: &str, keys: usize, lacks_a_site: bool) -> Stage {
    let mut stage = Stage::keyed(3, &format!("{ERRORS}{options}"));
    stage.keeps_marks = true;
    stage.cut_off.extend((0..3).map(|id| (2, id)).filter(|_| lacks_a_site));
    (0..9_000).for_each(|nth| stage.set(nth % 3, &junk(nth / 3, 0), [100, 0]));
    set_errors(&mut stage, keys, 100);
    stage.run_to(ROUND + 9.0 + 1.0);
    stage
}

/// Lets the first standby take over, and gives the statements that it has decoded by the time that it serves the rule.
fn statements_of_a_takeover(stage: &mut Stage) -> usize {
    kill_the_leader(stage);
    stage.bulk_delay_ms = 0;
    stage.run(500);
    assert!((0..300).any(|_| (stage.run(10), matches!(answer(stage, "acme"), Some((_, false)))).1));
    stage.coordinator(1).0.work().statements
}

#[test]
fn the_statements_that_a_new_leader_decodes_do_not_grow_with_the_keys_that_fire() {
    let impatient = &format!("{SLOW}unseen_for = '0s'")[..];
    for (options, lacks_a_site) in
        [("", false), (SLOW, false), ("keep_firing_for = '5s'", false), (impatient, true)]
    {
        let statements = [1_500, 6_000].map(|keys| {
            let mut stage = with_firing_keys(options, keys, lacks_a_site);
            // Keys whose sums never change stay pushed, and a cut of those takes no statement.
            for beat in 0..36 {
                for (site, nth) in (0..3).flat_map(|site| (0..keys).map(move |nth| (site, nth))) {
                    stage.set(site, &format!("c{nth}"), [100_000 + 3 * beat, 90_000 + beat]);
                }
                stage.run(1_500);
            }
            let (before, statements) = (stage.changes.len(), statements_of_a_takeover(&mut stage));
            assert!(stage.changes[before..].iter().all(|change| change.group.is_empty()));
            let across = stage.read(|leased| Some(leased.rules().next()?.groups_across().len()));
            assert_eq!(across, Some(keys));
            statements
        });
        assert!(statements[1] <= statements[0].max(100), "{statements:?} statements under {options:?}");
    }
}

#[test]
fn while_a_site_is_missing_a_new_leader_stores_nothing_of_the_keys_that_wait_or_have_recovered() {
    let mut stage = with_firing_keys("for = '30s'\nunseen_for = '0s'", 300, true);
    stage.run(36_000);
    assert!(stage.has_paged());
    (0..2).for_each(|site| (0..150).for_each(|nth| stage.set(site, &format!("c{nth}"), [200, 0])));
    stage.run(18_000);
    (0..2).for_each(|site| (0..100).for_each(|nth| stage.set(site, &format!("waiting-{nth}"), [200, 100])));
    stage.run(9_000);
    assert!(stage.is_pending("waiting-0"));
    assert_eq!(stage.stored_alerts(), 400);
    let before = stage.changes.len();
    statements_of_a_takeover(&mut stage);
    assert_eq!(stage.changes[before..].iter().filter(|change| !change.group.is_empty()).count(), 0);

    stage.cut_off.clear();
    (0..300).for_each(|nth| stage.set(2, &format!("c{nth}"), [200, 0]));
    stage.run(20_000);
    let last = stage.changes.iter().rfind(|it| it.group.0.iter().any(|(_, key)| key == "c0")).unwrap();
    assert!(matches!(last.status, safezone_protocol::Status::Safe(_)), "{last:?}");
}

#[test]
fn a_key_that_has_recovered_by_the_takeover_does_not_go_on_firing_on_its_stored_cut() {
    let mut stage = with_firing_keys("", 1_500, false);
    (0..3).for_each(|site| stage.set(site, "c7", [200, 0]));
    statements_of_a_takeover(&mut stage);
    stage.run(1_500);
    let states = ["c7", "c8"].map(|customer| answer(&stage, customer).unwrap().0);
    assert_eq!(states, [State::Safe, State::Firing], "c7 has recovered");
}

#[test]
fn a_key_that_fires_on_its_stored_cut_is_in_doubt_while_a_site_is_missing() {
    let mut stage = with_firing_keys("", 1_500, false);
    stage.cut_off.extend([(2, 1), (2, 2)]);
    statements_of_a_takeover(&mut stage);
    let last = stage.changes.iter().rfind(|change| !change.group.is_empty()).unwrap();
    assert_eq!(answer(&stage, "c7"), Some((State::Uncertain, false)));
    assert!(last.status.decision().is_some_and(|found| found.across && found.cut.inputs.len() >= 2));
}

#[test]
fn the_keys_that_fire_are_cut_again_if_the_store_may_have_lost_a_change() {
    let mut stage = with_firing_keys("", 1_500, false);
    stage.let_the_store_elect();
    let before = stage.changes.len();
    statements_of_a_takeover(&mut stage);
    assert!(stage.changes.len() > before + 1_500, "the keys are not restated");
}

#[test]
fn the_value_of_a_key_that_fires_is_restated_within_a_minute_through_takeovers_in_a_row() {
    let mut stage = with_firing_keys("", 1_500, false);
    (0..3).for_each(|site| stage.set(site, "c7", [200, 180]));
    let group = Group([("customer".into(), "c7".into())].into());
    let value = |stage: &Stage| stage.read(|leased| leased.rules().next()?.look_up(&group)?.value);
    for _ in 0..3 {
        kill_the_leader(&mut stage);
        stage.bulk_delay_ms = 0;
        stage.run(20_000);
    }
    assert_eq!(value(&stage), Some(0.9));
}

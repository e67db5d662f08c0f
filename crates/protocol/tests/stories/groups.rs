//! A keyed rule: errors above 10% for each customer. Each site starts with 1,000 good requests from each of two.

use insta::assert_snapshot;
use safezone_protocol::{Caveat, LogId};

use crate::stage::Stage;
use crate::tell::changes;

pub const ERRORS: &str = "value = 'mean(status >= 500)'\nabove = 0.1\n";

/// A customer's window at one site, and one that takes its errors over the fleet to 25%.
pub const HEALTHY: [i128; 2] = [1_000, 0];
pub const FAILING: [i128; 2] = [2_000, 1_000];

pub fn settled(coordinators: u8, rule: &str) -> Stage {
    let mut stage = Stage::keyed(coordinators, rule);
    stage.run(15_000);
    stage
}

/// A rule with `for = "1m"` and too many keys to push them all, of which a few have just been cut.
pub fn with_many_keys() -> Stage {
    let mut stage = settled(3, &format!("{ERRORS}for = '1m'"));
    for (site, key) in (0..3).flat_map(|site| (0..600).map(move |key| (site, key))) {
        stage.set(site, &format!("calm-{key}"), [1_000, 0]);
    }
    for key in ["first", "second", "third"] {
        stage.set(0, key, [1, 1]);
        stage.run(9_000);
        stage.set(0, key, [100, 1]);
    }
    stage
}

/// The seconds until acme fires.
pub fn seconds_to_fire(stage: &mut Stage) -> Option<u64> {
    (0..90).find(|_| stage.run(1_000).contains("acme\"} FIRING"))
}

#[test]
fn calm_keys_are_never_mentioned() {
    assert_snapshot!(Stage::keyed(1, ERRORS).run(20_000));
}

#[test]
fn a_lender_covers_the_exceptions_of_other_sites() {
    let mut stage = settled(1, ERRORS);
    (0..2).for_each(|site| stage.set(site, "cove", [100_000, 0]));
    stage.set(2, "dune", [5, 1]);
    stage.set(0, "dune", [9_000, 0]);
    let first = stage.run(12_000);
    stage.set(2, "cove", [5, 1]);
    assert_snapshot!(first + "        cove has an error at site-2\n" + &stage.run(3_000));
}

#[test]
fn a_key_that_crosses_with_no_warning_is_asked_for_and_then_pushed() {
    let mut stage = settled(1, ERRORS);
    stage.set(1, "acme", [2_000, 1_000]);
    let crossing = stage.run(3_000);
    stage.set(1, "acme", [1_000, 0]);
    assert_snapshot!(crossing + "        the errors leave the window\n" + &stage.run(1_500));
}

#[test]
fn with_a_long_for_a_lone_incident_is_cut_at_once_and_then_follows_the_heartbeats() {
    let mut stage = settled(1, &format!("{ERRORS}for = '20s'"));
    stage.set(1, "acme", [2_000, 1_000]);
    assert_snapshot!(stage.run(40_000));
}

#[test]
fn a_new_leader_finds_a_pushed_key_in_its_first_round() {
    let mut stage = settled(3, ERRORS);
    stage.set(1, "acme", [2_000, 1_000]);
    stage.run(3_000);
    stage.dead = Some(0);
    assert_snapshot!(stage.run(1_400));
}

#[test]
fn a_wait_that_the_last_leader_had_not_cut_yet_starts_where_the_value_crossed() {
    let fired_after = |death_ms: Option<u64>| {
        let mut stage = with_many_keys();
        stage.set(1, "acme", [2_000, 1_000]);
        (0..90).find(|second| {
            stage.dead = death_ms.filter(|ms| second * 1_000 >= *ms).map(|_| 0);
            stage.run(1_000).contains("acme\"} FIRING")
        })
    };
    assert!(fired_after(None).is_some_and(|second| (60..80).contains(&second)));
    assert_eq!(fired_after(Some(30_000)), fired_after(None));
}

#[test]
fn a_new_leader_does_not_date_a_wait_back_to_before_a_change_of_the_fleet() {
    let mut stage = with_many_keys();
    // The good requests at site-2 keep acme under its limit, until that site retires.
    stage.set(1, "acme", [2_000, 1_000]);
    stage.set(2, "acme", [100_000, 0]);
    stage.run(70_000);
    stage.edit_fleet(|fleet| fleet.sites[2].retired = true);
    stage.run(10_000);
    stage.dead = Some(0);
    let seconds = seconds_to_fire(&mut stage).map(|seconds| seconds + 10);
    assert!(seconds.is_some_and(|seconds| (60..80).contains(&seconds)), "{seconds:?}");
}

#[test]
fn with_few_keys_every_wait_shows_within_a_lease_however_many_there_are() {
    let mut stage = settled(1, &format!("{ERRORS}for = '1m'"));
    let mut messages = 0;
    for nth in 0..30 {
        let key = format!("new-{nth}");
        stage.set(nth % 3, &key, [9, 1]);
        messages += stage.run(10_000).matches('→').count();
        assert!(stage.is_pending(&key), "{key}");
    }
    // Beside the heartbeats, one site is asked for the name of each new key.
    assert!(messages < 3 * 300 * 15 / 100 + 2 * 30, "{messages} messages");
}

#[test]
fn a_for_that_is_no_multiple_of_the_beat_ends_with_a_cut_between_beats() {
    let mut stage = settled(1, &format!("{ERRORS}for = '2s'"));
    stage.set(1, "acme", [2_000, 1_000]);
    assert_snapshot!(stage.run(2_900));
}

#[test]
fn a_firing_group_has_a_partial_finding_while_a_site_is_missing() {
    let mut stage = settled(1, ERRORS);
    stage.set(1, "acme", [2_000, 1_000]);
    stage.run(3_000);
    stage.cut_off.insert((2, 0));
    let uncertain = ["{customer=\"acme\"} UNCERTAIN (MissingSites)", "UNCERTAIN (MissingSites)"];
    assert_eq!(changes(&stage.run(5_000)), uncertain);
    stage.cut_off.clear();
    assert_eq!(changes(&stage.run(10_000)), ["{customer=\"acme\"} FIRING", "FIRING"]);
}

#[test]
fn a_site_with_too_many_keys_keeps_the_rule_from_safe_and_leaves_watched_groups_whole() {
    let mut stage = settled(1, ERRORS);
    stage.crowded = Some(2);
    let unwatched = "UNCERTAIN (Incomplete(SiteId(2), TooManyGroups))";
    assert_eq!(changes(&stage.run(3_000)), [unwatched]);

    stage.set(1, "acme", [2_000, 1_000]);
    stage.set(1, "unknown-at-site-2", [2_000, 1_000]);
    let mut found = changes(&stage.run(3_000));
    found.sort();
    let partial = format!("{{customer=\"unknown-at-site-2\"}} {unwatched}");
    assert_eq!(found, ["FIRING", "{customer=\"acme\"} FIRING", &partial]);
}

#[test]
fn a_leader_that_has_no_room_for_more_keys_is_not_safe_until_they_have_gone() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.set_bounds(crate::floods::with_little_credit());
    stage.run(15_000);
    stage.set(0, "acme", [2_000, 1_000]);
    stage.run(3_000);
    let flood =
        |stage: &mut Stage, sums| (0..900).for_each(|key| stage.set(key % 3, &format!("flood-{key}"), sums));
    flood(&mut stage, [1, 1]);
    stage.run(3_000);
    stage.set(0, "acme", [2_000, 0]);
    stage.run(3_000);
    assert_eq!(stage.answer_for("acme"), Some("SAFE"));
    assert!((0..900).all(|key| stage.answer_for(&format!("flood-{key}")) != Some("SAFE")));
    flood(&mut stage, [0, 0]);
    assert_eq!(changes(&stage.run(6_000)).last().map(String::as_str), Some("SAFE"));
}

#[test]
fn a_key_that_has_gone_silent_fires_below_a_count_until_it_is_forgotten() {
    let mut stage = settled(1, "value = 'sum(status)'\nbelow = 1\n");
    (0..3).for_each(|site| stage.set(site, "acme", [1_000, 9]));
    (0..3).for_each(|site| stage.set(site, "bolt", [1_000, 9]));
    stage.run(3_000);
    (0..3).for_each(|site| stage.set(site, "acme", [0, 0]));
    assert_eq!(changes(&stage.run(3_000)), ["{customer=\"acme\"} FIRING", "FIRING"]);
    stage.customers.iter_mut().for_each(|customers| _ = customers.remove("acme"));
    assert_eq!(changes(&stage.run(3_000)), ["{customer=\"acme\"} SAFE", "SAFE"]);
}

#[test]
fn a_new_key_with_an_error_at_every_beat_costs_little_more_than_pushing() {
    let (mut stage, beats) = (settled(1, &format!("{ERRORS}min_records = 100")), 200);
    let mut messages = 0;
    for beat in 0..beats {
        stage.set(beat % 3, &format!("new-{beat}"), [1, 1]);
        messages += stage.run(1_500).matches('→').count();
    }
    assert!(messages < 3 * beats * 5 / 4, "{messages} messages");
}

/// The share of a site's input that is turned away is measured against this count.
#[test]
fn the_leader_knows_roughly_how_many_records_a_site_has() {
    let mut stage = settled(1, ERRORS);
    stage.set(1, "acme", [1_000_000, 0]);
    stage.customers[2].clear();
    stage.run(20_000);
    let (leader, now) = stage.first();
    let records = Vec::from_iter(leader.sites(now).unwrap().iter().map(|site| site.records));
    assert!(matches!(records[..], [1_666..=2_000, 834_000..=1_001_000, 0]), "{records:?}");
}

#[test]
fn a_sites_rate_of_records_is_not_diluted_by_another_rules_long_window() {
    let rules = "fields.x.type = 'number'
        rule = [
            { name = 'now', value = 'mean(x)', above = 9, window = '10s' },
            { name = 'budget', value = 'mean(x)', above = 9, window = '30d' },
        ]";
    let mut stage = Stage::with_config(1, rules);
    stage.run(5_000);
    let (leader, now) = stage.first();
    let rate = leader.sites(now).unwrap()[0].records_per_s;
    assert!((4_999.0..5_001.0).contains(&rate), "{rate}");
}

#[test]
fn a_grouped_rule_fires_only_on_a_cut_on_which_a_key_is_across() {
    let mut stage = settled(1, ERRORS);
    stage.set(1, "acme", FAILING);
    stage.run(5_600);
    (0..3).for_each(|site| stage.restart(site));
    stage.restore(stage.back_up());
    stage.run(1_000);
    // The key recovers between the new leader's first two rounds. Each site has news for the second, which makes it a cut.
    stage.set(1, "acme", HEALTHY);
    for (site, customer) in [(0, "acme"), (1, "bolt"), (2, "acme")] {
        stage.set(site, customer, [1_000, 120]);
    }
    stage.held_up = Some(2);
    let mut story = stage.run(1_200);
    stage.held_up = None;
    story += &stage.run(3_000);
    assert_eq!(stage.answer_for("acme"), Some("SAFE"), "{story}");
    let last_cut = |is_own: bool, across: bool| {
        let changes = stage.changes.iter().filter(|it| it.group.0.is_empty() == is_own);
        &changes.filter_map(|it| it.status.decision()).rfind(|it| it.across == across).unwrap().cut
    };
    assert!(
        last_cut(true, true) != last_cut(false, false),
        "it fires on the cut on which its only firing key has recovered: {story}"
    );
}

/// No key has been across for a while. This one crosses now, and each of the rule's own findings must be on the side of its cut.
#[track_caller]
fn assert_own_findings_follow(stage: &mut Stage, key: &str) {
    stage.set(0, key, FAILING);
    let (machine, now) = stage.first();
    let failing_at = machine.now(now).tick();
    stage.changes.clear();
    let story = stage.run(5_000);
    assert_eq!(stage.answer_for(key), Some("FIRING"), "{story}");
    for found in stage.changes.iter().filter(|it| it.group.is_empty()).filter_map(|it| it.status.decision()) {
        assert_eq!(found.across, found.cut.tick >= failing_at, "{story}");
    }
}

#[test]
fn a_grouped_rule_is_not_back_on_a_cut_between_two_rounds_that_was_only_of_other_keys() {
    for (back_ms, failing_ms) in (0..1_500).step_by(300).flat_map(|it| [0, 200, 400].map(|ms| (it, ms))) {
        let mut stage = settled(1, ERRORS);
        stage.caveat = Some(Caveat::LostInput);
        stage.set(0, "acme", FAILING);
        stage.run(5_000);
        stage.set(0, "acme", HEALTHY);
        stage.stop(1);
        stage.run(12_000 + back_ms);
        stage.caveat = None;
        stage.restart(1);
        stage.run(failing_ms);
        assert_own_findings_follow(&mut stage, "bolt");
    }
}

/// A new log puts its site in doubt for a window. Acme has a status of its own meanwhile, so it is cut as that ends.
#[test]
fn a_grouped_rule_does_not_fire_on_the_round_before_its_key_crossed() {
    for (lost_ms, failing_ms) in
        [0, 500, 1_000].into_iter().flat_map(|it| (0..6).map(move |nth| (it, 400 * nth)))
    {
        let mut stage = settled(1, &format!("{ERRORS}window = '8s'"));
        stage.set(0, "acme", FAILING);
        stage.run(3_000 + lost_ms);
        stage.logs[1] = LogId(8);
        stage.restart(1);
        stage.run(2_000);
        stage.set(0, "acme", HEALTHY);
        stage.run(5_000 + failing_ms);
        assert_own_findings_follow(&mut stage, "acme");
    }
}

/// Bolt's recovery is put off for its site's first records, so bolt alone is cut at each tick. Acme recovers meanwhile.
#[test]
fn a_grouped_rule_does_not_fire_on_a_cut_between_two_rounds_that_was_only_of_other_keys() {
    for (back_ms, well_ms) in (0..1_500).step_by(300).flat_map(|it| [300, 600, 900].map(|ms| (it, ms))) {
        let mut stage = settled(1, ERRORS);
        stage.set(1, "bolt", FAILING);
        stage.run(5_000);
        stage.stop(1);
        stage.run(12_000);
        stage.set(0, "acme", FAILING);
        stage.run(3_000 + back_ms);
        stage.set(1, "bolt", HEALTHY);
        stage.restart(1);
        stage.run(well_ms);
        stage.set(0, "acme", HEALTHY);
        let (machine, now) = stage.first();
        let well_at = machine.now(now).tick();
        let story = stage.run(5_000);
        let own = stage.changes.iter().filter(|it| it.group.is_empty()).filter_map(|it| it.status.decision());
        let last = own.filter(|it| it.across).map(|it| it.cut.tick).max().unwrap();
        assert!(last < well_at, "it fires on a cut with no key across: {back_ms} {well_ms} {story}");
    }
}

#[test]
fn small_sites_get_their_releases_although_the_largest_settles_every_round() {
    let mut stage = with_many_keys();
    stage.set(0, "huge", [100_000_000, 0]);
    let mut transcript = String::new();
    for round in 0..8 {
        for (site, key) in (0..3).flat_map(|site| (0..300).map(move |key| (site, key))) {
            stage.set(site, &format!("calm-{key}"), [1_000 + round, if round < 2 { 500 } else { 0 }]);
        }
        stage.set(2, &format!("calm-{}", 300 + round), [10, 5]);
        transcript = stage.run(9_000);
    }
    assert!(transcript.contains("→ site-0") && !transcript.contains(" keys at"), "{transcript}");
}

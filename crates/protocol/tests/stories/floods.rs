//! Keys from the internet: floods of many or long keys, and a site that lies about them. The rule is that of `groups`.

use std::sync::Arc;

use safezone_protocol::message::Report;
use safezone_protocol::message::keyed::{KeyFloor, Part, Piece, Update};
use safezone_protocol::{Bounds, KeySet, SiteId};
use safezone_rules::GroupKey;

use crate::stage::Stage;
use crate::tell::changes;

pub const ERRORS: &str = "value = 'mean(status >= 500)'\nabove = 0.1\nmin_records = 100\n";
const ACME_FIRES: &str = "{customer=\"acme\"} FIRING";
const SITE_2_IS_CROWDED: &str = "UNCERTAIN (Incomplete(SiteId(2), TooManyGroups))";

pub fn settled(options: &str, bounds: Bounds) -> Stage {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}{options}"));
    stage.set_bounds(bounds);
    stage.run(15_000);
    stage
}

/// A made-up name that shares next to nothing with its neighbours, does not compress, and comes after those of the real customers.
pub fn junk(nth: usize, bytes: usize) -> String {
    let hash = |place: usize| xxhash_rust::xxh3::xxh3_64_with_seed(&place.to_le_bytes(), nth as u64);
    let letter = |place| char::from(b'a' + (hash(place) % 26) as u8);
    format!("z{nth}-{}", String::from_iter((0..bytes).map(letter)))
}

/// Whether acme fires, whole, within 3 s of failing at a site.
pub fn acme_fires_in_time(stage: &mut Stage, site: usize) -> bool {
    stage.set(site, "acme", [2_000, 1_000]);
    changes(&stage.run(3_000)).iter().any(|change| change == ACME_FIRES)
}

/// Has each update of a report name these keys too, each with a floor far under 0.
fn name_too(report: &mut Report, keys: impl Fn(u32) -> Vec<GroupKey>) {
    for update in updates(report) {
        let keys = keys(update.number as u32);
        for (number, key) in (1_000 + update.number as u32 * keys.len() as u32..).zip(keys) {
            update.named.push(number);
            update.names.push(key);
            update.floored.push(number);
            update.floors.push(KeyFloor::under(-1e6).unwrap());
        }
    }
}

fn updates(report: &mut Report) -> impl Iterator<Item = &mut Update> {
    report.keyed.iter_mut().flat_map(|(_, keyed)| &mut keyed.updates).map(Arc::make_mut)
}

/// Gives site-2 something to say, so that there is an update to forge.
fn make_site_2_speak(stage: &mut Stage) -> String {
    stage.set(2, "cove", [1, 1]);
    stage.run(3_000)
}

#[test]
fn a_site_spreads_long_names_over_rounds_and_its_older_keys_go_first() {
    let mut stage = settled("", Bounds { report_bytes: 8_000, ..Bounds::default() });
    (0..200).for_each(|nth| stage.set(2, &junk(nth, 240), [1, 1]));
    stage.set(2, "acme", [2_000, 1_000]);
    let found = changes(&stage.run(3_000));
    assert!(found.iter().any(|change| change == ACME_FIRES), "{found:?}");
    stage.set(2, "acme", [2_000, 0]);
    let found = changes(&stage.run(60_000));
    assert_eq!(found[found.len() - 2..], [SITE_2_IS_CROWDED, "SAFE"]);
    assert!(stage.longest_report <= 8_000, "{} bytes", stage.longest_report);
}

#[test]
fn floors_that_a_site_has_no_room_to_lend_yet_leave_nothing_unwatched() {
    let mut stage = settled("", Bounds { report_bytes: 8_000, ..Bounds::default() });
    (0..200).for_each(|nth| stage.set(0, &junk(nth, 240), [100_000, 0]));
    // Exceptions that keep turning up have the leader ask the largest site to lend.
    for nth in 0..10 {
        stage.set(2, &junk(nth, 240), [5, 1]);
        assert_eq!(changes(&stage.run(3_000)), [""; 0]);
    }
    assert!((4_000..=8_000).contains(&stage.longest_report), "{} bytes", stage.longest_report);
}

#[test]
fn sums_that_are_too_long_for_one_report_leave_only_some_keys_unwatched() {
    let mut stage = settled("", Bounds { report_bytes: 4_000, ..Bounds::default() });
    (0..200).for_each(|nth| stage.set(2, &junk(nth, 0), [1 << 90, 1 << 89]));
    assert!(acme_fires_in_time(&mut stage, 1));
    let later = stage.run(20_000);
    assert!(!later.contains("MissingSites") && !later.contains("SAFE"));
    assert!(stage.longest_report <= 4_000, "{} bytes", stage.longest_report);
}

#[test]
fn orders_stay_short_however_many_long_keys_fail() {
    let mut stage = settled("max_key_bytes = 1024", Bounds::default());
    (0..6_000).for_each(|nth| stage.set(2, &junk(nth, 1_000), [1, 1]));
    stage.run(4_500);
    assert!(acme_fires_in_time(&mut stage, 2));
    stage.cut_off.insert((1, 0));
    stage.run(3_000);
    stage.cut_off.clear();
    stage.redial(1);
    stage.run(1_500);
    assert!((4_000_000..5_000_000).contains(&stage.longest_order), "{} bytes", stage.longest_order);
}

#[test]
fn one_sites_flood_leaves_room_in_each_query_for_the_keys_of_another() {
    // There is room for four keys, and the flood's are further from being proved than acme is.
    let mut stage = settled("", Bounds { sums: 4 * 3 * 3, ..Bounds::default() });
    (0..400).for_each(|nth| stage.set(2, &junk(nth, 0), [100_000, 90_000]));
    stage.customers[2].remove("acme");
    stage.run(6_000);
    stage.set(1, "dune", [200, 100]);
    assert!(stage.run(3_000).contains("{customer=\"dune\"} FIRING"));
}

#[test]
fn a_key_that_is_too_long_casts_no_doubt_on_any_other() {
    let mut stage = settled("", Bounds::default());
    stage.customers[2].remove("acme");
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::empty());
    assert_eq!(changes(&stage.run(3_000)), [SITE_2_IS_CROWDED]);
    assert!(acme_fires_in_time(&mut stage, 1));
    stage.set(1, "acme", [2_000, 0]);
    assert_eq!(changes(&stage.run(3_000)), ["{customer=\"acme\"} SAFE", SITE_2_IS_CROWDED]);
}

/// A known issue: see journal/bug-cold-start-in-a-flood-doubts-watched-keys.md.
#[test]
#[should_panic(expected = "it is in doubt, and a cold start is true")]
fn a_watched_key_that_crosses_during_a_cold_start_in_a_flood_is_pending() {
    for is_cold in [false, true] {
        let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '1m'"));
        (stage.crowded, stage.turned_away) = (Some(2), KeySet::of([KeySet::hash(b"cove")]));
        stage.keeps_marks = true;
        stage.run(15_000);
        (stage.dead, stage.crowded) = (is_cold.then_some(0), None);
        stage.set(1, "acme", [2_000, 1_000]);
        stage.run(12_000);
        if stage.dead.take().is_some() {
            stage.restore(stage.back_up());
        }
        stage.run(25_000);
        assert_eq!(stage.answer_for("acme"), Some("SAFE"), "it is in doubt, and a cold start is {is_cold}");
    }
}

#[test]
fn a_full_site_casts_doubt_only_on_the_keys_that_it_turned_away() {
    let mut stage = settled("", Bounds::default());
    stage.customers[2].remove("acme");
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::of([KeySet::hash(b"cove")]));
    stage.set(1, "cove", [2_000, 1_000]);
    let found = changes(&stage.run(3_000));
    assert!(found.contains(&format!("{{customer=\"cove\"}} {SITE_2_IS_CROWDED}")), "{found:?}");
    assert!(acme_fires_in_time(&mut stage, 1));

    stage.turned_away = KeySet::of([KeySet::hash(b"acme")]);
    let mut found = changes(&stage.run(3_000));
    found.sort();
    // The rule is restated, since other keys are unwatched now.
    assert_eq!(
        found,
        ["FIRING", &format!("{{customer=\"acme\"}} {SITE_2_IS_CROWDED}"), "{customer=\"cove\"} FIRING"]
    );
}

/// Whether the leader's view vouches for each of these customers, although the rule is in doubt.
pub fn are_vouched_for<const N: usize>(stage: &mut Stage, customers: [&str; N]) -> [bool; N] {
    let (leader, now) = stage.first();
    let unwatched = leader.view(now).unwrap().rules[0].unwatched.clone().filter(|it| !it.regions.is_empty());
    customers.map(|key| unwatched.as_ref().is_some_and(|it| !it.keys.contains(key.as_bytes())))
}

#[test]
fn the_view_vouches_for_the_keys_that_a_flood_has_spared_while_nothing_else_is_in_doubt() {
    let mut stage = settled("max_groups = 4", Bounds::default());
    (stage.crowded, stage.turned_away) = (Some(0), KeySet::of([KeySet::hash(b"turned-away")]));
    (0..99).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
    stage.run(3_000);
    let refused = junk(98, 0);
    assert_eq!(are_vouched_for(&mut stage, ["acme", "turned-away", &refused]), [true, false, false]);

    stage.turned_away = KeySet::ALL;
    stage.run(3_000);
    assert_eq!(are_vouched_for(&mut stage, ["acme"]), [false]);

    stage.turned_away = KeySet::empty();
    stage.run(3_000);
    assert_eq!(are_vouched_for(&mut stage, ["acme", "turned-away"]), [true, true]);

    stage.cut_off.insert((1, 0));
    stage.run(12_000);
    assert_eq!(are_vouched_for(&mut stage, ["acme"]), [false]);
}

/// The forgery loses track of a list as it passes 32,768 keys. So does a leader of the release before, or one that holds many such lists.
#[test]
fn a_list_that_was_too_long_for_the_leader_is_sent_again_once_it_fits() {
    let mut stage = settled("", Bounds::default());
    stage.forgery = Some(|report| {
        let is_long = |update: &&mut Update| update.window.unwatched == KeySet::of(32_700..32_800);
        updates(report).filter(is_long).for_each(|update| update.window.unwatched = KeySet::ALL);
    });
    for (count, is_spared) in [(32_700, true), (32_800, false), (32_700, true)] {
        (stage.crowded, stage.turned_away) = (Some(2), KeySet::of(0..count));
        stage.run(12_000);
        assert_eq!(are_vouched_for(&mut stage, ["acme"]), [is_spared], "with {count} keys");
    }
}

#[test]
fn a_site_that_names_too_many_keys_is_named_and_takes_no_room_from_the_others() {
    let mut stage = settled("max_groups = 10", Bounds::default());
    stage.forgery = Some(|report| {
        name_too(report, |update| (0..200).map(|nth| GroupKey::new([format!("{update}-{nth}")])).collect());
    });
    assert_eq!(changes(&make_site_2_speak(&mut stage)), [SITE_2_IS_CROWDED; 2], "once for each list of keys");
    (0..10).for_each(|nth| stage.set(1, &format!("dune-{nth}"), [2_000, 1_000]));
    assert_eq!(stage.run(3_000).matches("\"} FIRING").count(), 10);
}

#[test]
fn a_customer_that_fails_at_a_site_whose_flood_has_used_up_its_quota_still_fires() {
    let mut stage = settled("max_groups = 10", Bounds::default());
    (0..200).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
    assert_eq!(changes(&stage.run(3_000)), [SITE_2_IS_CROWDED]);
    stage.set(2, "dune", [2_000, 1_000]);
    assert!(stage.run(3_000).contains("{customer=\"dune\"} FIRING"));
}

#[test]
fn a_name_that_no_correct_site_could_have_is_not_passed_on() {
    let mut stage = settled("", Bounds::default());
    stage.forgery = Some(|report| {
        name_too(report, |_| {
            vec![GroupKey::new([junk(0, 100_000)]), GroupKey::new([junk(0, 200), junk(1, 0)])]
        });
    });
    stage.longest_order = 0;
    make_site_2_speak(&mut stage);
    assert!(acme_fires_in_time(&mut stage, 1));
    assert!(stage.longest_order < 200, "{} bytes", stage.longest_order);
}

#[test]
fn a_site_that_dates_its_updates_in_the_future_goes_missing() {
    let mut stage = settled("", Bounds::default());
    assert!(acme_fires_in_time(&mut stage, 1));
    stage.forgery = Some(|report| updates(report).for_each(|update| update.ticks += 100_000));
    stage.run(3_000);
    let mut is_named = |_: &u64| {
        stage.run(100);
        let (leader, now) = stage.first();
        leader.view(now).is_some_and(|view| view.rules[0].missing == [SiteId(2)])
    };
    let named = (0..200).filter(&mut is_named).count();
    assert!(named >= 200, "it was named for {named} ticks of 200");
}

/// Each site has 30 kB of names to state, and the leader is lost. Gives the changes, and how many times those bytes were sent.
fn fail_over_with_large_streams(bulk_delay_ms: u64) -> (Vec<String>, f64) {
    let mut stage = Stage::keyed(3, ERRORS);
    for site in 0..3 {
        (0..125).for_each(|nth| stage.set(site, &junk(nth, 240), [1, 1]));
    }
    stage.run(15_000);
    (stage.dead, stage.report_bytes, stage.bulk_delay_ms) = (Some(0), 0, bulk_delay_ms);
    (changes(&stage.run(15_000)), stage.report_bytes as f64 / 90_000.0)
}

#[test]
fn a_new_leader_gets_large_streams_once_and_misses_no_site_however_slowly_they_come() {
    for bulk_delay_ms in [0, 500] {
        let (found, copies) = fail_over_with_large_streams(bulk_delay_ms);
        assert!(found == ["SAFE"] && (1.0..1.2).contains(&copies), "{found:?} after {copies} copies");
    }
}

#[test]
fn an_update_that_has_only_been_announced_keeps_the_rule_from_being_proved() {
    let mut stage = settled("", Bounds::default());
    (0..125).for_each(|nth| stage.set(2, &junk(nth, 240), [1, 1]));
    stage.set(2, "acme", [2_000, 1_000]);
    stage.bulk_delay_ms = 60_000;
    let found = changes(&stage.run(3_500));
    assert!(found.first().is_some_and(|change| change.starts_with("UNCERTAIN")), "{found:?}");
}

#[test]
fn a_site_that_does_not_answer_is_not_sent_many_names_with_every_probe() {
    let mut stage = Stage::keyed(3, ERRORS);
    stage.run(15_000);
    (0..100).for_each(|nth| stage.set(0, &junk(nth, 240), [100, 100]));
    stage.stalled = Some(1);
    let told = stage.run(2_800);
    let orders: Vec<_> = told.lines().filter(|line| line.contains("→ site-1")).collect();
    let large = orders.iter().filter(|order| order.len() > 20_000).count();
    assert!(orders.len() > 6 && (1..=2).contains(&large), "{large} of {} orders", orders.len());
}

/// Has a report announce each of its updates as a large one, and give no answer.
fn only_announce(report: &mut Report) {
    for (_, section) in &mut report.keyed {
        let announce =
            |number| Piece { part: Part::Update(number), length: 1 << 20, offset: 0, bytes: Vec::new() };
        section.pieces = section.updates.drain(..).map(|update| announce(update.number)).collect();
        section.answer = None;
    }
}

#[test]
fn a_site_that_announces_large_updates_and_never_sends_them_is_missing_after_ten_seconds() {
    let others = (0..3).map(|nth| {
        format!("[[rule]]\nname = 'r{nth}'\nby = ['customer']\nvalue = 'count()'\nabove = 9{nth}\n")
    });
    let mut stage = settled(&String::from_iter(others), Bounds::default());
    stage.forgery = Some(only_announce);
    // Another lease starts every stream again.
    stage.apply_rules(&format!("lease = '11s'\n{}", stage.rules().source()));
    let found = changes(&stage.run(14_000));
    assert!(found.iter().any(|change| change.contains("MissingSites")), "{found:?}");
}

#[test]
fn a_site_that_never_sends_its_large_updates_holds_up_the_rule_only_once() {
    let mut stage = settled("", Bounds::default());
    stage.forgery = Some(only_announce);
    stage.set(0, "acme", [2_000, 1_000]);
    stage.run(14_000);
    for second in 0..120 {
        stage.run(1_000);
        assert_eq!(stage.answer_for("acme"), Some("UNCERTAIN"), "after {second} s");
    }

    // Once it is mended it comes back, even if its line is slow and it has much to say.
    (0..5_000).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
    (stage.forgery, stage.bulk_delay_ms) = (None, 200);
    stage.run(5_000);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    assert!(!changes(&stage.run(10_000)).iter().any(|change| change.contains("MissingSites")));
}

#[test]
fn a_site_that_sends_each_large_update_only_just_in_time_cannot_hold_up_the_rule_for_good() {
    let mut stage = settled("", Bounds::default());
    stage.bulk_delay_ms = 500;
    let (mut held_up_ms, mut is_named) = (0, false);
    for wave in 0..8 {
        (0..400).for_each(|nth| stage.set(2, &junk(400 * wave + nth, 240), [100, 100]));
        for _ in 0..90 {
            is_named |= changes(&stage.run(100)).iter().any(|change| change.contains("MissingSites"));
            held_up_ms += 100 * u64::from(stage.answer_for("acme").is_none());
        }
    }
    assert!(is_named && held_up_ms < 20_000, "held up for {held_up_ms} ms of 72 s; named: {is_named}");
}

#[test]
fn a_slow_site_is_not_missing_while_its_rule_has_the_time_to_wait() {
    let mut stage = settled("for = '10m'", Bounds::default());
    stage.bulk_delay_ms = 500;
    for wave in 0..8 {
        (0..300).for_each(|nth| stage.set(2, &junk(300 * wave + nth, 240), [100, 100]));
        (0..300 * wave).for_each(|nth| stage.set(2, &junk(nth, 240), [0, 0]));
        for _ in 0..90 {
            stage.run(100);
            assert_eq!(stage.answer_for("acme"), Some("SAFE"), "in wave {wave}");
        }
    }
}

//! Keys from the internet: floods of many or long keys, and a site that lies about them. The rule is that of `groups`.

use safezone_protocol::message::Report;
use safezone_protocol::{Bounds, KeySet, SiteId};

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

/// Bounds under which each of the three sites has credit for 64 statements, or 128 if it alone needs them.
pub fn with_little_credit() -> Bounds {
    Bounds { statements: 3 * 64, ..Bounds::default() }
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

#[test]
fn the_names_of_calm_keys_never_travel() {
    let mut stage = settled("", Bounds::default());
    (0..200).for_each(|nth| stage.set(2, &junk(nth, 240), [1, 1]));
    assert!(acme_fires_in_time(&mut stage, 2));
    stage.set(2, "acme", [2_000, 0]);
    assert_eq!(changes(&stage.run(60_000)), ["{customer=\"acme\"} SAFE", "SAFE"]);
    assert!(stage.longest_report <= 200 * 12, "{} bytes", stage.longest_report);
}

#[test]
fn sums_that_are_too_long_for_one_report_come_in_several() {
    let mut stage = settled("", Bounds { report_bytes: 4_000, ..Bounds::default() });
    (0..200).for_each(|nth| stage.set(2, &junk(nth, 0), [1 << 90, 1 << 89]));
    assert!(acme_fires_in_time(&mut stage, 1));
    assert_eq!(changes(&stage.run(20_000)), [""; 0]);
    assert_eq!(stage.stored_alerts(), 201);
    assert!(stage.longest_report <= 4_100, "{} bytes", stage.longest_report);
}

#[test]
fn orders_stay_short_however_many_long_keys_fail() {
    let mut stage = settled("max_key_bytes = 1024", Bounds::default());
    (0..6_000).for_each(|nth| stage.set(2, &junk(nth, 1_000), [99, 99]));
    stage.run(4_500);
    assert!(acme_fires_in_time(&mut stage, 2));
    stage.cut_off.insert((1, 0));
    stage.run(3_000);
    stage.cut_off.clear();
    stage.redial(1);
    stage.run(1_500);
    assert!((6_000..30_000).contains(&stage.longest_order), "{} bytes", stage.longest_order);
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

#[test]
fn a_flood_that_has_ended_beside_a_missing_site_leaves_no_doubt_for_the_next_leader() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '8s'"));
    stage.keeps_marks = true;
    stage.run_to(5.0);
    stage.cut_off.insert((0, 0));
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::of([KeySet::hash(b"cove")]));
    stage.run_to(25.0);
    stage.crowded = None;
    stage.run_to(40.0);
    stage.restore(stage.back_up());
    stage.run_to(50.0);
    stage.set(1, "acme", [2_000, 1_000]);
    stage.run_to(53.0);
    stage.cut_off.clear();
    stage.redial(0);
    stage.run_to(57.0);
    assert_eq!((stage.answer_for("acme"), stage.is_pending("acme")), (Some("SAFE"), true));
}

#[test]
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
    let mut stage = settled("", with_little_credit());
    (stage.crowded, stage.turned_away) = (Some(0), KeySet::of([KeySet::hash(b"turned-away")]));
    (0..200).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
    stage.run(3_000);
    assert_eq!(are_vouched_for(&mut stage, ["acme", "turned-away"]), [true, false]);
    let left_out = (0..200).filter(|nth| are_vouched_for(&mut stage, [&junk(*nth, 0)]) == [false]).count();
    assert_eq!(left_out, 200 - 128);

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

#[test]
fn a_site_that_is_out_of_credit_is_named_and_takes_none_from_the_others() {
    let mut stage = settled("", with_little_credit());
    (0..2_000).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
    assert_eq!(changes(&stage.run(3_000)).last().unwrap(), SITE_2_IS_CROWDED);
    (0..50).for_each(|nth| stage.set(1, &format!("dune-{nth}"), [2_000, 1_000]));
    assert_eq!(stage.run(3_000).matches("\"} FIRING").count(), 50);
}

#[test]
fn a_customer_that_fails_at_a_site_whose_flood_has_used_up_its_credit_still_fires() {
    let mut stage = settled("", with_little_credit());
    (0..200).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
    assert_eq!(changes(&stage.run(3_000)).last().unwrap(), SITE_2_IS_CROWDED);
    stage.set(2, "dune", [2_000, 1_000]);
    assert!(stage.run(3_000).contains("{customer=\"dune\"} FIRING"));
}

#[test]
fn a_site_that_garbles_its_stream_goes_missing() {
    let mut stage = settled("", Bounds::default());
    assert!(acme_fires_in_time(&mut stage, 1));
    stage.forgery = Some(|report| report.ledgers.iter_mut().for_each(|(_, it)| it.chunk.bytes.fill(0xff)));
    stage.run(3_000);
    let mut is_named = |_: &u64| {
        stage.run(100);
        let (leader, now) = stage.first();
        leader.view(now).is_some_and(|view| view.rules[0].missing == [SiteId(2)])
    };
    let named = (0..200).filter(&mut is_named).count();
    assert!(named >= 200, "it was named for {named} ticks of 200");
}

/// Each site has 30 kB of debts to state, and a standby with no mirror takes over. Gives the changes, and how many times
/// those bytes were sent.
fn fail_over_with_large_streams(bulk_delay_ms: u64) -> (Vec<String>, f64) {
    let mut stage = Stage::keyed(3, ERRORS);
    stage.loses_mirroring = true;
    for site in 0..3 {
        (0..4_000).for_each(|nth| stage.set(site, &junk(nth, 0), [1, 1]));
    }
    stage.run(15_000);
    let first_bytes = stage.report_bytes;
    assert!(first_bytes > 3 * 25_000);
    (stage.dead, stage.report_bytes, stage.bulk_delay_ms) = (Some(0), 0, bulk_delay_ms);
    (changes(&stage.run(15_000)), stage.report_bytes as f64 / first_bytes as f64)
}

#[test]
fn a_new_leader_gets_large_streams_once_and_misses_no_site_however_slowly_they_come() {
    for bulk_delay_ms in [0, 500] {
        let (found, copies) = fail_over_with_large_streams(bulk_delay_ms);
        assert!(found == ["SAFE"] && (0.9..1.2).contains(&copies), "{found:?} after {copies} copies");
    }
}

#[test]
fn an_update_that_has_only_been_announced_keeps_the_rule_from_being_proved() {
    let mut stage = settled("", Bounds::default());
    (0..4_000).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
    stage.set(2, "acme", [2_000, 1_000]);
    stage.bulk_delay_ms = 60_000;
    let found = changes(&stage.run(3_500));
    assert!(found.first().is_some_and(|change| change.starts_with("UNCERTAIN")), "{found:?}");
}

#[test]
fn a_site_that_does_not_answer_is_not_sent_a_large_order_with_every_probe() {
    let mut stage = Stage::keyed(3, ERRORS);
    stage.run(15_000);
    (0..8_000).for_each(|nth| stage.set(0, &junk(nth, 0), [100, 100]));
    (stage.stalled, stage.site_bytes) = (Some(1), [0; 3]);
    let orders = stage.run(2_800).matches("→ site-1").count();
    let copies = stage.site_bytes[1] as f64 / stage.longest_order as f64;
    assert!(orders > 6 && stage.longest_order > 12_000 && copies < 2.0, "{copies} copies in {orders} orders");
}

/// Has a report only announce the bytes of its streams.
pub fn only_announce(report: &mut Report) {
    for (_, section) in &mut report.ledgers {
        section.chunk.backlog += std::mem::take(&mut section.chunk.bytes).len() as u64;
    }
}

/// Gives site-2 a large update to make.
pub fn flood_site_2(stage: &mut Stage) {
    (0..5_000).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
}

#[test]
fn a_site_that_announces_large_updates_and_never_sends_them_is_missing_after_ten_seconds() {
    let others = (0..3).map(|nth| {
        format!("[[rule]]\nname = 'r{nth}'\nby = ['customer']\nvalue = 'count()'\nabove = 9{nth}\n")
    });
    let mut stage = settled(&String::from_iter(others), Bounds::default());
    stage.forgery = Some(only_announce);
    flood_site_2(&mut stage);
    // Another lease starts every stream again.
    stage.apply_rules(&format!("lease = '11s'\n{}", stage.rules().source()));
    let found = changes(&stage.run(14_000));
    assert!(found.iter().any(|change| change.contains("MissingSites")), "{found:?}");
}

#[test]
fn a_site_that_never_sends_its_large_updates_holds_up_the_rule_only_once() {
    let mut stage = settled("", Bounds::default());
    stage.forgery = Some(only_announce);
    flood_site_2(&mut stage);
    stage.set(0, "acme", [2_000, 1_000]);
    stage.run(14_000);
    for second in 0..120 {
        stage.run(1_000);
        assert_eq!(stage.answer_for("acme"), Some("UNCERTAIN"), "after {second} s");
    }

    // Once it is mended it comes back, even if its line is slow and it has much to say.
    (stage.forgery, stage.bulk_delay_ms) = (None, 200);
    stage.run(5_000);
    assert_eq!(stage.answer_for("acme"), Some("FIRING"));
    assert!(!changes(&stage.run(10_000)).iter().any(|change| change.contains("MissingSites")));
}

#[test]
fn a_site_on_probation_comes_back_although_a_full_line_never_lets_all_its_rules_catch_up() {
    let rule = |nth| format!("\n[[rule]]\nname = 'copy-{nth}'\nby = ['customer']\n{ERRORS}");
    let mut stage = settled(&String::from_iter((0..3).map(rule)), Bounds::default());
    stage.forgery = Some(only_announce);
    flood_site_2(&mut stage);
    assert!(changes(&stage.run(14_000)).iter().any(|change| change.contains("MissingSites")));
    (stage.forgery, stage.bulk_delay_ms) = (None, 800);
    let is_back = (0..10).any(|wave| {
        for (site, nth) in (0..3).flat_map(|site| (0..1_500).map(move |nth| (site, nth))) {
            stage.set(site, &format!("{site}-{wave}-{nth}"), [1, 1]);
        }
        (0..15).any(|_| {
            stage.run(100);
            let (leader, now) = stage.first();
            leader.sites(now).unwrap()[2].present
        })
    });
    assert!(is_back);
}

#[test]
fn a_site_that_sends_each_large_update_only_just_in_time_cannot_hold_up_the_rule_for_good() {
    let mut stage = settled("", Bounds::default());
    stage.bulk_delay_ms = 500;
    let (mut held_up_ms, mut is_named) = (0, false);
    for wave in 0..8 {
        (0..2_300).for_each(|nth| stage.set(2, &junk(2_300 * wave + nth, 240), [100, 100]));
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

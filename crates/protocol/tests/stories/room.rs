//! Keys that cannot be cut in time, mostly for lack of room. Such a key may go unwatched, but it is not SAFE then.

use safezone_protocol::{Change, KeySet, Status};

use crate::groups::{ERRORS, FAILING, settled};
use crate::hand_overs::assert_fires_before_it_is_safe;
use crate::stage::{KEYED_CONFIG, Stage};

/// Lets time pass, and asserts that a customer who is failing is not served as SAFE at any moment.
#[track_caller]
fn assert_never_safe(stage: &mut Stage, customer: &str, duration_ms: u64) {
    for elapsed_ms in (0..duration_ms).step_by(10) {
        assert_ne!(stage.answer_for(customer), Some("SAFE"), "after {elapsed_ms} ms");
        stage.run(10);
    }
}

/// A rule with little credit, after one failed request for each of so many made-up hosts.
fn with_junk(hosts: usize, options: &str) -> Stage {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}min_records = 100\n{options}"));
    stage.set_bounds(crate::floods::with_little_credit());
    stage.run(15_000);
    (0..hosts).for_each(|host| stage.set(0, &format!("junk-{host}"), [1, 1]));
    stage
}

#[test]
fn a_customer_fires_in_time_although_made_up_hosts_have_taken_the_room() {
    for (wait, deadline_ms) in [("0s", 3_000), ("1m", 80_000)] {
        let mut stage = with_junk(220, &format!("for = '{wait}'"));
        stage.run(deadline_ms * 2);
        stage.set(1, "acme", FAILING);
        stage.run(deadline_ms);
        assert_eq!(stage.answer_for("acme"), Some("FIRING"), "with for = {wait}");
        assert_never_safe(&mut stage, "acme", 20_000);
    }
}

/// It crosses just after the beat at 16.6 s. The next leaves it open, and its query waits in vain for site 2.
#[test]
fn an_open_key_is_not_safe_past_its_deadline() {
    let mut stage = Stage::keyed(1, ERRORS).without_policy();
    stage.run_to(16.6);
    stage.set(1, "acme", FAILING);
    stage.cut_off.insert((2, 0));
    stage.run_to(19.7);
    assert_never_safe(&mut stage, "acme", 3_000);
}

/// Acme fails at the sites at hand, and the site that returns has the records that make up for it.
#[test]
fn a_keyed_rule_does_not_fire_for_a_key_that_is_across_only_without_a_site_that_has_returned() {
    let timings = (0..1_500).step_by(300).flat_map(|it| [(it, false), (it, true)]);
    for ((back_ms, restarts), has_policy) in timings.flat_map(|it| [(it, false), (it, true)]) {
        let stage = Stage::keyed(1, ERRORS);
        let mut stage = if has_policy { stage } else { stage.without_policy() };
        stage.run(5_000);
        stage.cut_off.insert((2, 0));
        stage.run(12_000);
        stage.set(2, "acme", [100_000, 0]);
        stage.set(0, "acme", FAILING);
        stage.run(6_000 + back_ms);
        let found = stage.look_up(&["acme"]).and_then(|it| it.partial);
        assert!(found.is_some_and(|it| it.across));
        stage.cut_off.clear();
        if restarts {
            stage.restart(2)
        } else {
            stage.redial(2)
        }
        // Both have news for the next round, which makes it a cut.
        (0..2).for_each(|site| stage.set(site, "bolt", [1_000, 1]));
        let story = stage.run(12_000);
        assert_eq!(stage.answer_for("acme"), Some("SAFE"), "{story}");
        let fires = |it: &Change| matches!(it.status, Status::Firing(_));
        assert!(!stage.changes.iter().any(fires), "it fires on a partial finding: {story}");
    }
}

#[test]
fn a_key_that_a_site_has_no_room_for_is_not_safe_when_another_fires() {
    let mut stage = settled(1, ERRORS);
    stage.crowded = Some(2);
    stage.run(3_000);
    stage.set(1, "acme", FAILING);
    assert_never_safe(&mut stage, "turned-away", 10_000);
    assert_eq!(
        [stage.answer_for("acme"), stage.answer_for("turned-away")],
        [Some("FIRING"), Some("UNCERTAIN")]
    );
}

#[test]
fn a_storm_after_many_small_incidents_pages_every_customer_in_time() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}for = '1m'"));
    let customers = Vec::from_iter((0..600).map(|nth| format!("customer-{nth}")));
    for (site, customer) in (0..3).flat_map(|site| customers.iter().map(move |it| (site, it))) {
        stage.set(site, customer, [1_000, 0]);
    }
    stage.run(15_000);
    for incident in ["first", "second", "third", "fourth"] {
        stage.set(0, incident, [1, 1]);
        stage.run(9_000);
        stage.set(0, incident, [100, 1]);
    }
    customers.iter().for_each(|customer| stage.set(1, customer, FAILING));
    stage.run(60_000);
    assert!(!stage.has_paged());
    stage.run(20_000);
    assert_eq!(customers.iter().filter(|it| stage.answer_for(it) != Some("FIRING")).count(), 0);
}

#[test]
fn many_alerts_are_all_decided_when_a_site_returns() {
    let mut stage = with_junk(0, "");
    let customers = Vec::from_iter((0..50).map(|nth| format!("failing-{nth}")));
    customers.iter().for_each(|customer| stage.set(0, customer, FAILING));
    stage.run(3_000);
    stage.cut_off.insert((2, 0));
    stage.run(5_000);
    stage.cut_off.clear();
    stage.redial(2);
    stage.run(3_000);
    assert_eq!(customers.iter().filter(|it| stage.answer_for(it) != Some("FIRING")).count(), 0);
}

/// Nobody knows for how long it had been across when it found room, and a new leader knows no better.
#[test]
fn a_key_that_has_found_room_is_not_safe_until_its_wait_is_decided() {
    for (wait, is_taken_over) in [(5_000, false), (20_000, false), (20_000, true)] {
        let mut stage = settled(3, &format!("{ERRORS}for = '{wait}ms'"));
        stage.crowded = Some(2);
        stage.run(30_000);
        stage.set(2, "turned-away", FAILING);
        stage.crowded = None;
        assert_never_safe(&mut stage, "turned-away", 10_000);
        stage.dead = is_taken_over.then_some(0);
        stage.run(wait + 10_000);
        let mut own = stage.changes.iter().filter(|change| change.group.is_empty());
        assert!(!own.any(|it| it.epoch > stage.changes[1].epoch && matches!(it.status, Status::Safe(_))));
        assert!(stage.has_paged());
    }
}

#[test]
fn keys_that_cross_at_a_takeover_are_never_in_doubt() {
    let mut stage = Stage::keyed(3, &format!("{ERRORS}for = '5s'")).without_policy();
    stage.run(15_000);
    (0..18).for_each(|nth| stage.set(2, &format!("failing-{nth}"), [200, 100]));
    stage.dead = Some(0);
    stage.run(8_000);
    assert!(stage.has_paged());
    assert!(!stage.was_uncertain_since(15.0), "keys that fit were in doubt");
}

/// The sites cut the edited rule at once, but that cut speaks only of the keys which the leader knows.
#[test]
fn a_key_that_had_no_room_is_not_safe_between_an_edit_and_the_next_heartbeat() {
    let rule = |max_groups| format!("{ERRORS}for = '20s'\nmax_groups = {max_groups}");
    let mut stage = settled(1, &rule(10));
    stage.crowded = Some(2);
    stage.run_to(58.0);
    stage.apply_rules(&format!("{KEYED_CONFIG}{}", rule(100)));
    stage.crowded = None;
    stage.set(2, "turned-away", FAILING);
    assert_never_safe(&mut stage, "turned-away", 30_000);
    assert_eq!(stage.answer_for("turned-away"), Some("FIRING"));
}

/// A key that is too long is in no list of unwatched keys.
#[test]
fn a_key_that_was_too_long_is_not_safe_when_the_bound_is_raised() {
    for wait in ["5s", "20s"] {
        let rule = |bytes| format!("{ERRORS}for = '{wait}'\nmax_key_bytes = {bytes}");
        let mut stage = settled(1, &rule(8));
        (stage.crowded, stage.turned_away) = (Some(2), KeySet::empty());
        stage.run_to(58.0);
        stage.apply_rules(&format!("{KEYED_CONFIG}{}", rule(100)));
        stage.crowded = None;
        stage.set(2, "a-long-name", FAILING);
        assert_never_safe(&mut stage, "a-long-name", 30_000);
        assert_eq!(stage.answer_for("a-long-name"), Some("FIRING"));
    }
}

/// The leader that stored the edit is lost before it can say that the long key was not watched, alone or with all the others.
#[test]
fn a_key_that_was_too_long_is_not_safe_when_the_leader_that_raised_the_bound_is_lost() {
    for (is_cold, after_ms) in [(true, 10), (true, 50), (false, 10)] {
        let rule = |bytes| format!("{ERRORS}for = '5s'\nmax_key_bytes = {bytes}");
        let mut stage = settled(3, &rule(8));
        (stage.crowded, stage.turned_away, stage.keeps_marks) = (Some(2), KeySet::empty(), true);
        stage.run_to(58.0);
        stage.apply_rules(&format!("{KEYED_CONFIG}{}", rule(100)));
        stage.run(after_ms);
        assert_eq!(stage.back_up().rules.version, 2);
        stage.crowded = None;
        stage.set(2, "a-long-name", FAILING);
        if is_cold {
            stage.restore(stage.back_up());
        } else {
            stage.dead = Some(0);
            stage.run(1_000);
            stage.dead = None;
        }
        assert_fires_before_it_is_safe(&mut stage, "a-long-name");
    }
}

/// See journal/bugs/long-key-is-safe-after-a-flood-and-a-takeover.md.
#[test]
fn a_key_that_was_too_long_is_not_safe_when_the_leader_that_raised_the_bound_in_a_flood_is_lost() {
    for is_flooded in [false, true] {
        let rule = |bytes| format!("{ERRORS}for = '5s'\nmax_key_bytes = {bytes}");
        let mut stage = settled(3, &rule(8));
        let turned_away = KeySet::of(is_flooded.then(|| KeySet::hash(b"junk")));
        (stage.crowded, stage.turned_away, stage.keeps_marks) = (Some(2), turned_away, true);
        stage.run_to(58.0);
        stage.apply_rules(&format!("{KEYED_CONFIG}{}", rule(100)));
        stage.run(10);
        assert_eq!(stage.back_up().rules.version, 2);
        stage.crowded = None;
        stage.set(2, "a-long-name", FAILING);
        stage.dead = Some(0);
        stage.run(1_000);
        stage.dead = None;
        let answers = Vec::from_iter((0..200).map(|_| (stage.run(100), stage.answer_for("a-long-name")).1));
        assert_eq!(answers.last(), Some(&Some("FIRING")));
        assert!(!answers.contains(&Some("SAFE")), "it is SAFE, and a flood is {is_flooded}");
    }
}

#[test]
fn a_customer_that_moves_to_a_full_site_gets_room_after_an_earlier_flood() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}max_groups = 10\n"));
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::ALL);
    for wave in 0..5 {
        (0..5).for_each(|nth| stage.set(0, &format!("made-up-{wave}-{nth}"), FAILING));
        stage.run(5_000);
        stage.customers[0].clear();
        (stage.crowded, stage.turned_away) = (None, KeySet::empty());
        stage.run(30_000);
        (stage.crowded, stage.turned_away) = (Some(2), KeySet::ALL);
    }
    stage.set(0, "acme", FAILING);
    stage.run(10_000);
    assert!(stage.reserved.iter().any(|key| key.values().eq(["acme"])));
}

/// Only in the first case is the customer healthy. In the last, the site never lets it in.
#[test]
fn a_customer_does_not_page_for_the_records_that_a_full_site_has_turned_away() {
    for (there, ms, count) in [(Some([9_000, 0]), 150_000, 0), (Some([10, 0]), 3_000, 1), (None, 113_000, 1)]
    {
        let mut stage = settled(1, ERRORS);
        (stage.crowded, stage.turned_away) = (Some(2), KeySet::of([KeySet::hash(b"new")]));
        stage.set(0, "new", [100, 100]);
        stage.run(10_000);
        assert!(crate::incidents::pages(&stage).is_empty(), "it has paged without the full site's records");
        there.into_iter().for_each(|sums| stage.set(2, "new", sums));
        stage.run(ms);
        assert_eq!(crate::incidents::pages(&stage).len(), count, "with {there:?} there");
    }
}

/// The full site has dropped a record of it, and so does not count it for a window.
#[test]
fn a_failure_that_no_few_records_could_explain_pages_without_the_full_site() {
    for (failures, deadline_ms) in [(5_000, 3_000), (100, 13_000)] {
        let mut stage = settled(1, ERRORS);
        (stage.crowded, stage.turned_away) = (Some(2), KeySet::of([KeySet::hash(b"new")]));
        stage.set(0, "new", [failures; 2]);
        stage.run(deadline_ms);
        assert_eq!(crate::incidents::pages(&stage).len(), 1, "with {failures} failures");
    }
}

/// Its 9,000 good requests there are among more keys than the site can list. See journal/bugs/full-site-pages-a-healthy-customer.md.
#[test]
#[should_panic(expected = "a healthy customer has paged")]
fn a_customer_does_not_page_for_the_records_that_a_full_site_has_turned_away_and_cannot_list() {
    let mut stage = settled(1, ERRORS);
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::ALL);
    stage.set(0, "new", [100, 100]);
    stage.run(10_000);
    stage.set(2, "new", [9_000, 0]);
    stage.run(5_000);
    assert!(crate::incidents::pages(&stage).is_empty(), "a healthy customer has paged");
}

/// To the leader, this looks like the story above.
#[test]
fn a_failing_customer_pages_in_time_beside_a_full_site_that_cannot_list_what_it_has_turned_away() {
    let mut stage = settled(1, ERRORS);
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::ALL);
    stage.set(0, "new", [100, 100]);
    let seconds = (1..30).find(|_| (stage.run(1_000), crate::incidents::pages(&stage).len()).1 > 0);
    assert!(seconds.is_some_and(|it| it <= 3), "it pages after {seconds:?} s");
}

/// The full site has dropped one good request of it. See journal/bugs/full-site-pages-a-healthy-customer.md.
#[test]
#[should_panic(expected = "the page is late")]
fn a_small_failure_pages_in_time_although_a_full_site_has_dropped_one_of_its_records() {
    let mut stage = settled(1, ERRORS);
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::of([KeySet::hash(b"new")]));
    stage.set(0, "new", [100, 100]);
    stage.run(3_000);
    assert_eq!(crate::incidents::pages(&stage).len(), 1, "the page is late");
}

/// See journal/bugs/table-keeps-no-room-under-two-fields.md.
#[test]
#[should_panic(expected = "no site is told to keep room")]
fn sites_keep_room_for_a_listed_customer_under_a_rule_with_two_fields_in_by() {
    let [one, two] = ["'customer'", "'customer', 'status'"].map(|by| {
        let rule = "value = 'mean(status >= 500)'\ntable = 't'\nabove = { column = 'most' }";
        let config = KEYED_CONFIG.replace(r#"["customer"]"#, &format!("[{by}]"));
        let mut stage = Stage::with_config(1, &format!("{config}{rule}"));
        stage.customers.iter_mut().for_each(|customers| customers.clear());
        stage.run(5_000);
        crate::rows::apply_rows(&mut stage, "acme,0.05");
        stage.run(10_000);
        stage.reserved.iter().any(|key| key.values().next() == Some("acme"))
    });
    assert!(one);
    assert!(two, "no site is told to keep room");
}

/// A key fails only as it finds room, so it has all of its `for` ahead of it, and SAFE is the true answer.
fn assert_safe_once_it_has_room(make_room: impl Fn(&mut Stage, &str)) {
    let rule = format!("{ERRORS}for = '2m'\nwindow = '10s'\nmax_groups = 10");
    let mut stage = settled(1, &rule);
    stage.crowded = Some(2);
    stage.run(30_000);
    make_room(&mut stage, &format!("{KEYED_CONFIG}{rule}"));
    stage.crowded = None;
    stage.set(2, "turned-away", FAILING);
    stage.run(30_000);
    assert!(stage.is_pending("turned-away"));
    assert_eq!(stage.answer_for("turned-away"), Some("SAFE"), "the doubt outlasts the flood");
}

/// See journal/bugs/key-that-found-room-waits-out-its-for.md.
#[test]
#[should_panic(expected = "the doubt outlasts the flood")]
fn a_key_that_fails_only_as_a_flood_ends_is_safe_while_it_waits() {
    assert_safe_once_it_has_room(|_, _| {});
}

/// See journal/bugs/two-edits-prolong-the-doubt-after-a-flood.md.
#[test]
#[should_panic(expected = "the doubt outlasts the flood")]
fn a_key_that_fails_only_as_a_second_edit_makes_room_is_safe_while_it_waits() {
    assert_safe_once_it_has_room(|stage, config| {
        stage.apply_rules(&format!("{config}\nannotations.note = 'a'"));
        stage.run(1_500);
        stage.apply_rules(&config.replace("max_groups = 10", "max_groups = 100"));
    });
}

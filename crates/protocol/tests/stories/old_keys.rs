//! A flood that the leader has no room for costs the keys that came before it nothing, and nobody anything once it is over.

use safezone_protocol::{Bounds, KeySet};

use crate::floods::{ERRORS, are_vouched_for, junk, settled, with_little_credit};
use crate::stage::Stage;
use crate::tell::changes;

const OLD_KEYS: usize = 30;

/// The sites have had some healthy customers for a while, and are then each sent more failing keys than they have credit for.
fn flooded(coordinators: u8, sites: &[usize]) -> Stage {
    let mut stage = Stage::keyed(coordinators, ERRORS);
    stage.set_bounds(with_little_credit());
    // Their names come after the flood's.
    (0..OLD_KEYS).for_each(|nth| stage.set(2, &format!("zz-{nth}"), [1, 0]));
    stage.run(15_000);
    for &site in sites {
        (0..200).for_each(|nth| stage.set(site, &junk(1_000 * site + nth, 0), [1, 1]));
        stage.run(3_000);
    }
    stage
}

fn fail_old_keys(stage: &mut Stage) {
    (0..OLD_KEYS).for_each(|nth| stage.set(2, &format!("zz-{nth}"), [200, 100]));
}

fn firing(transcript: &str) -> usize {
    transcript.matches("\"} FIRING").count()
}

#[test]
fn old_keys_fire_in_time_whichever_sites_are_flooded() {
    for sites in [&[0, 1][..], &[2], &[0, 1, 2]] {
        let mut stage = flooded(1, sites);
        fail_old_keys(&mut stage);
        assert_eq!(firing(&stage.run(3_000)), OLD_KEYS, "with a flood at {sites:?}");
    }
}

#[test]
fn a_new_leader_finds_room_for_old_keys_whichever_site_it_hears_first() {
    let mut stage = flooded(3, &[0, 1, 2]);
    fail_old_keys(&mut stage);
    stage.dead = Some(0);
    assert_eq!(firing(&stage.run(3_000)), OLD_KEYS);
}

#[test]
fn the_doubt_ends_with_the_flood_although_a_site_had_no_credit_for_34_000_keys() {
    let mut stage = settled("max_groups = 40000", Bounds { statements: 300, ..Bounds::default() });
    (0..34_000).for_each(|nth| stage.set(2, &junk(nth, 0), [1, 1]));
    assert!(changes(&stage.run(4_500)).iter().any(|change| change.contains("TooManyGroups")));
    stage.customers[2].retain(|name, _| !name.starts_with('z'));
    assert_eq!(changes(&stage.run(6_000)), ["SAFE"]);
}

#[test]
fn an_old_key_is_not_in_doubt_although_all_sites_together_leave_more_keys_unwatched_than_one_can_list() {
    let mut stage = settled("max_groups = 40000", Bounds { statements: 300, ..Bounds::default() });
    (0..36_000).for_each(|nth| stage.set(nth % 3, &junk(nth, 0), [1, 1]));
    stage.run(4_500);
    assert_eq!(are_vouched_for(&mut stage, ["acme", &junk(9_999, 0)]), [true, false]);
}

#[test]
fn old_keys_fire_in_time_although_a_flood_came_calm_and_its_newest_keys_fail_first() {
    let mut stage = Stage::keyed(1, ERRORS);
    stage.set_bounds(with_little_credit());
    (0..OLD_KEYS).for_each(|nth| stage.set(2, &format!("zz-{nth}"), [1, 0]));
    stage.run(15_000);
    for (wave, sums) in [(0, [1, 0]), (1, [1, 0]), (2, [2, 1]), (1, [2, 1]), (0, [2, 1])] {
        (0..100).for_each(|nth| stage.set(2, &junk(1_000 * wave + nth, 0), sums));
        stage.run(3_000);
    }
    fail_old_keys(&mut stage);
    assert_eq!(firing(&stage.run(3_000)), OLD_KEYS, "the old keys did not fire");
    let mut flood = (0..300).map(|nth| junk(1_000 * (nth / 100) + nth % 100, 0));
    flood.clone().for_each(|key| stage.set(2, &key, [200, 100]));
    stage.run(3_000);
    assert_eq!(flood.find(|key| stage.answer_for(key) == Some("SAFE")), None);
    stage.customers[2].clear();
    stage.run(15_000);
    assert_eq!((stage.stored_alerts(), stage.answer_for("acme")), (0, Some("SAFE")));
}

#[test]
fn an_old_key_is_not_in_doubt_although_one_site_turns_away_60_000_keys() {
    let mut stage = settled("", Bounds::default());
    for count in [20_000, 60_000] {
        let hashes = (0..count).map(|nth| KeySet::hash(junk(nth, 0).as_bytes()));
        (stage.crowded, stage.turned_away) = (Some(2), KeySet::of(hashes));
        stage.run(12_000);
        assert_eq!(are_vouched_for(&mut stage, ["acme", &junk(count - 1, 0)]), [true, false]);
    }
}

#[test]
fn an_old_key_is_not_in_doubt_although_two_sites_leave_more_keys_unwatched_than_a_view_can_list() {
    let mut stage = settled("max_groups = 40000", Bounds { statements: 300, ..Bounds::default() });
    (0..5_000).for_each(|nth| stage.set(1, &junk(nth, 0), [1, 1]));
    let hashes = (5_000..265_000).map(|nth| KeySet::hash(junk(nth, 0).as_bytes()));
    (stage.crowded, stage.turned_away) = (Some(2), KeySet::of(hashes));
    stage.run(6_000);
    let answers = ["acme", &junk(4_999, 0), &junk(264_999, 0)].map(|key| stage.answer_for(key));
    assert_eq!(answers, ["SAFE", "UNCERTAIN", "UNCERTAIN"].map(Some));
}

/// The keys of the second wave fire from the room for old ones, and then lose it to those of the first.
#[test]
fn a_key_that_fires_and_loses_its_room_to_an_older_one_does_not_resolve() {
    for (wait, step_ms) in [("", 3_000), ("for = '2s'", 6_000), ("for = '10s'", 30_000)] {
        let mut stage = Stage::keyed(3, &format!("{ERRORS}{wait}"));
        stage.set_bounds(with_little_credit());
        stage.run(15_000);
        let failing = [200, 100];
        for (wave, sums) in [(0, [1, 0]), (1, [1, 0]), (2, failing), (1, failing), (0, failing)] {
            (0..100).for_each(|nth| stage.set(2, &junk(1_000 * wave + nth, 0), sums));
            let told = stage.run(step_ms);
            assert_eq!(
                (firing(&told) > 0, told.contains("\"} SAFE")),
                (sums == failing, false),
                "with `{wait}`"
            );
        }
        stage.dead = Some(0);
        assert!(!stage.run(step_ms).contains("SAFE"), "with `{wait}`");
    }
}

/// See journal/bugs/flood-in-waves-takes-the-names-of-old-keys.md.
#[test]
fn hundreds_of_old_keys_fire_in_time_although_a_flood_in_waves_has_filled_the_orders() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}max_key_bytes = 1024"));
    (0..400).for_each(|nth| stage.set(2, &format!("zz-{nth}"), [1, 0]));
    stage.run(15_000);
    for (wave, size, sums) in [(0, 4_500, [1, 0]), (1, 5_000, [2, 1]), (0, 4_500, [2, 1])] {
        (0..size).for_each(|nth| stage.set(2, &junk(10_000 * wave + nth, 1_000), sums));
        stage.run(4_500);
    }
    (0..400).for_each(|nth| stage.set(2, &format!("zz-{nth}"), [200, 100]));
    assert_eq!(firing(&stage.run(3_000)), 400, "the old keys were late");
}

/// See journal/bugs/flood-elsewhere-hides-old-hosts.md.
#[test]
#[should_panic(expected = "made-up keys have crowded it out")]
fn a_customer_fires_although_older_and_heavier_made_up_keys_have_the_credit() {
    let mut stage = Stage::keyed(1, "value = 'sum(status >= 500)'\nabove = 300\n");
    stage.set_bounds(with_little_credit());
    stage.run(15_000);
    // Each is just over the site's share of the limit, so it takes a statement and is never asked for.
    (0..200).for_each(|nth| stage.set(2, &junk(nth, 0), [1_000, 60]));
    stage.run(15_000);
    stage.set(2, "newer", [400, 400]);
    stage.run(3_000);
    assert_ne!(stage.answer_for("newer"), Some("SAFE"));
    assert_eq!(stage.answer_for("newer"), Some("FIRING"), "made-up keys have crowded it out");
}

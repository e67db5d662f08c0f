//! The pages of an earlier generation.

use std::collections::BTreeSet;

use safezone_protocol::{FleetId, Origin, Review};

use super::world::{DOWN, World, alert_id, always};
use super::*;

#[test]
fn what_still_fires_pages_once_more_and_then_its_old_page_resolves_whatever_its_labels_are() {
    for (is_in_backup, keep_running) in [false, true].into_iter().cartesian_product([false, true]) {
        let mut world = World::new();
        let mut backup = world.disk.clone();
        world.relabel("team = 'second'");
        world.turn("keyed", 0..1);
        world.settle();
        if is_in_backup {
            backup = world.disk.clone();
        }
        world.restore(backup, keep_running);
        world.run(10_000);
        assert_eq!(
            (world.told(), world.on_call()),
            (vec!["+keyed 0".into(), "+SafezoneGeneration".into()], vec!["+keyed 0".into()])
        );
        world.turn("keyed", 0..1);
        world.run(5000);
        assert_eq!(world.told()[2..], ["+keyed 0", "-keyed 0"]);
        assert_eq!(&world.heard.last().unwrap().alert.labels["team"], "second");
        world.settle();
        assert_eq!(world.told()[4..], ["-SafezoneGeneration"]);
        world.assert_right(&BTreeSet::new());
    }
}

#[test]
fn an_old_page_with_no_successor_stays_open_until_the_store_says_that_it_may_end() {
    for rule in ["plain", "keyed"] {
        let mut world = World::new();
        let mut backup = world.disk.clone();
        backup.stored.rules.set =
            Arc::new(RuleSet::parse("rule = [{ name = 'plain', value = 'count()', above = 0.1 }]").unwrap());
        world.turn(rule, 0..1);
        world.settle();
        world.restore(backup, false);
        world.publish(alert_id("plain", 0), "safe", 0);
        world.run(60_000);
        assert_eq!((world.open_in_alertmanager(), world.told().len()), (1, 2));
        world.settle();
        assert!(world.told().iter().any(|it| it.starts_with(&format!("-{rule}"))), "{:?}", world.told());
        world.assert_right(&BTreeSet::new());
    }
}

#[test]
fn an_old_page_ends_with_an_edit_that_takes_its_alert_away_unless_the_store_lacks_a_later_one() {
    for (is_confirmed, edit) in [true, false].into_iter().cartesian_product(["name = 'gone'", "by = []"]) {
        let mut world = World::new();
        world.turn("keyed", 0..1);
        world.turn("other", 0..1);
        world.settle();
        world.restore(world.disk.clone(), false);
        let lost = (!is_confirmed).then(|| (SiteId(0), Default::default()));
        Arc::make_mut(&mut world.disk.stored.lineage).lost = lost;
        match edit {
            "by = []" => world.edit("0.1, by = ['key']", "0.1"),
            _ => world.edit("name = 'keyed'", edit),
        }
        world.run(5000);
        let ended = Vec::from_iter(world.told().into_iter().filter(|it| it.starts_with('-')));
        assert_eq!(ended, Vec::from_iter(is_confirmed.then_some("-keyed 0")), "{edit}");
        assert_eq!(world.open_in_alertmanager(), 2 - ended.len());
    }
}

#[test]
fn a_webhook_is_told_to_close_the_old_pages_only_once_it_has_every_new_one() {
    let mut world = World::new();
    let backup = world.disk.clone();
    world.restore(backup, false);
    world.turn("keyed", 0..50);
    world.generation().review = Review::Done;
    world.run(200);
    world.restart_all();
    world.settle();
    let told = world.told();
    assert_eq!((told.len(), told[51].as_str()), (52, "-SafezoneGeneration"));
    assert!(world.heard.iter().all(|page| page.alert.generation == world.disk.stored.generation().began));
}

#[test]
fn the_pages_that_wait_at_a_restore_fire_and_then_resolve() {
    for keep_running in [false, true] {
        let mut world = World::new();
        (world.webhook, world.alertmanager) = (always(DOWN), always(DOWN));
        world.turn("keyed", 0..2);
        world.turn("keyed", 0..1);
        world.run(500);
        world.restore(world.disk.clone(), keep_running);
        world.settle();
        for (told, key) in [world.told(), world.on_call()].iter().cartesian_product(["keyed 0", "keyed 1"]) {
            let signs = String::from_iter(told.iter().filter_map(|it| it.strip_suffix(key)));
            assert_eq!(signs, "+-", "{told:?}");
        }
        world.assert_right(&BTreeSet::new());
    }
}

#[test]
fn the_open_pages_of_a_store_that_may_be_a_backup_are_not_repeated_for_five_seconds() {
    let mut world = World::new();
    world.turn("plain", 0..1);
    world.settle();
    world.restart_all();
    world.restart_alertmanager();
    world.run(4900);
    assert_eq!(world.open_in_alertmanager(), 0);
    world.run(200);
    assert_eq!(world.open_in_alertmanager(), 1);
}

#[test]
fn a_page_that_an_undetected_backup_lacks_is_left_alone_until_its_rule_has_a_cut() {
    let mut world = World::new();
    let backup = world.disk.clone();
    world.turn("plain", 0..1);
    world.settle();
    world.disk = backup;
    world.restart_all();
    world.run(60_000);
    assert_eq!(world.open_in_alertmanager(), 1);
    world.publish(alert_id("plain", 0), "safe", 0);
    world.run(1000);
    assert_eq!(world.open_in_alertmanager(), 0);
}

#[test]
fn a_stale_leaders_alert_is_resolved_and_a_namesakes_is_left_alone() {
    let mut world = World::new();
    (0..2).for_each(|_| world.turn("plain", 0..1));
    world.settle();
    world.now_ms += 3_600_000;
    world.run(1000);
    let ours = Alert::clone(&world.heard[0].alert);
    for (fleet_id, left) in [(ours.fleet_id.clone(), 0), (Some(FleetId(8).to_string()), 1)] {
        world.put_in_alertmanager(Alert { fleet_id, ..ours.clone() });
        world.run(1000);
        assert_eq!(world.open_in_alertmanager(), left);
    }
}

#[test]
fn a_copy_of_the_store_that_is_another_fleet_touches_none_of_the_first_ones_pages() {
    let mut world = World::new();
    world.turn("plain", 0..1);
    world.settle();
    let began = Epoch::start_of(Term(2));
    *world.generation() = safezone_protocol::Generation {
        fleet: FleetId(8),
        began,
        origin: Origin::Fork,
        review: Review::Done,
    };
    world.disk.stored.alerts = Default::default();
    world.restart_all();
    world.settle();
    assert_eq!((world.told(), world.open_in_alertmanager()), (vec!["+plain".into()], 1));
}

#[test]
fn a_webhook_that_no_flag_named_at_the_restore_is_told_of_it_when_it_is_back() {
    let mut world = World::new();
    let backup = world.disk.clone();
    world.turn("plain", 0..1);
    world.settle();
    world.name_webhooks(&[]);
    world.restore(backup, false);
    world.run(1000);
    world.name_webhooks(&["http://pager"]);
    world.fail_over(true);
    world.settle();
    assert!(world.told().contains(&"-SafezoneGeneration".into()), "{:?}", world.told());
}

#[test]
fn after_a_cold_start_alertmanager_gets_no_resolution_of_a_rule_before_its_open_pages() {
    let mut world = World::new();
    world.turn("keyed", 0..2);
    world.turn("other", 0..1);
    world.settle();
    world.restart_all();
    world.posts.clear();
    world.turn("keyed", 0..1);
    world.turn("other", 0..1);
    world.run(6000);
    let posted = world.posts.iter().flatten().map(|it| describe(it));
    assert_eq!(Vec::from_iter(posted.take(3)), ["-other 0", "+keyed 1", "-keyed 0"]);
}

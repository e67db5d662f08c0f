//! Very many groups of one rule.

use super::world::{Answer, World};
use super::*;

#[test]
fn two_changes_of_a_group_in_one_storm_are_taken_in_order() {
    let mut story = Story::new("by = ['key']");
    for (value, records) in [("a", 10), ("b", 20), ("a", 30)] {
        let status = Status::Firing(Decision { sums: vec![records, 0, 0], ..decision(true) });
        story.store_step(0, key(value), status, "replaced");
    }
    story.expect(0, "", &["+narrow a", "+narrow a", "-narrow a", "+narrow b"]);
    assert_eq!(&story.first_alert().labels["incident"], "3");
}

const TIGHT: Bounds =
    Bounds { pages: 100, bytes: 1 << 20, resolved: 10, recent: 20, small: 10, slice: 2000, few: 100 };

#[test]
fn a_flood_that_fills_the_outbox_costs_no_other_rule_a_page() {
    let mut world = World::new(TIGHT);
    world.turn("plain", 0..1);
    world.settle();
    world.turn("plain", 0..1);
    (0..2).for_each(|_| world.turn("other", 0..1));
    (0..20).for_each(|wave| world.turn("keyed", wave / 2 * 60..wave / 2 * 60 + 60));
    assert!(world.paging.backlog(RECEIVER).0 <= 2 * TIGHT.pages);
    world.settle();
    assert_eq!([world.heard_of("plain"), world.heard_of("other")], [[true, false]; 2]);
    world.assert_right();
}

#[test]
fn a_rules_pages_are_bounded_in_bytes_too() {
    let mut world = World::new(Bounds { bytes: 20_000, ..Bounds::default() });
    (0..400).for_each(|nth| world.turn("keyed", nth / 2..nth / 2 + 1));
    assert!(world.paging.backlog(RECEIVER).0 < 40);
}

#[test]
fn every_page_that_was_delivered_is_resolved_however_many_recover_at_once() {
    let mut world = World::new(TIGHT);
    for _ in 0..2 {
        world.turn("keyed", 0..500);
        world.settle();
        world.assert_right();
    }
}

#[test]
fn a_group_resolves_although_the_history_has_forgotten_its_recovery() {
    for carry_on in [World::catch_up, World::start_afresh, World::fail_over] {
        let mut world = World::new(Bounds::default());
        world.turn("keyed", 0..10);
        world.settle();
        (1..10).for_each(|key| world.commit("keyed", key));
        world.forget_history(2);
        carry_on(&mut world);
        world.settle();
        world.assert_right();
    }
}

#[test]
fn keys_that_come_and_go_do_not_pile_up() {
    let mut world = World::new(TIGHT);
    (0..100).for_each(|wave| world.turn("keyed", wave / 2 * 20..wave / 2 * 20 + 20));
    assert_eq!(world.paging.alerts().count(), 40);
}

#[test]
fn what_is_saved_for_a_change_does_not_grow_with_the_storm_around_it() {
    let mut world = World::new(Bounds::default());
    world.turn("keyed", 0..5000);
    world.settle();
    world.turn("keyed", 0..1);
    assert!(world.paging.checkpoint_rest_ms() >= 50_000);
    assert!(serde_json::to_vec(&world.paging.recent()).unwrap().len() < 2000);
    world.save_recent();
    assert!(world.deliver(|_| Answer::Takes));
}

#[test]
fn another_rules_page_does_not_wait_for_a_flood_to_be_saved() {
    let mut world = World::new(Bounds::default());
    world.settle();
    world.turn("keyed", 0..5000);
    world.turn("plain", 0..1);
    world.save_recent();
    while world.deliver(|_| Answer::Takes) {}
    assert_eq!((world.heard_of("plain"), world.heard_of("keyed")), (vec![true], vec![]));
    world.fail_over();
    world.settle();
    world.assert_right();
}

#[test]
fn another_rules_page_does_not_wait_for_a_flood_to_be_taken_in() {
    let mut world = World::new(Bounds::default());
    world.settle();
    (0..10_000).for_each(|key| world.commit("keyed", key));
    world.commit("plain", 0);
    world.step();
    assert!(world.paging.alerts().count() <= 2001, "the whole flood was taken in first");
    world.save_recent();
    assert!(world.deliver(|_| Answer::Takes));

    // A checkpoint from the middle of the flood loses none of it, and repeats nothing of the rule that went ahead.
    world.commit("plain", 0);
    world.step();
    world.land(world.checkpoint());
    assert!(world.paging.is_behind());
    world.land(world.progress());
    world.fail_over();
    world.settle();
    world.assert_right();
    assert_eq!((world.heard_of("plain"), world.heard_of("keyed").len()), (vec![true, false], 10_000));
}

#[test]
fn a_floods_finished_incidents_are_given_up_a_slice_at_a_time() {
    let mut world = World::new(Bounds { pages: 2000, slice: 64, ..Bounds::default() });
    world.turn("keyed", 0..1000);
    world.turn("keyed", 0..1000);
    let mut backlogs = vec![2000];
    for key in 1000..1300 {
        world.turn("keyed", key..key + 1);
        backlogs.push(world.paging.backlog(RECEIVER).0);
    }
    assert!(backlogs.windows(2).all(|pair| pair[0] <= pair[1] + 2 * 64), "{backlogs:?}");
    assert!(backlogs[300] < 1300);
}

/// A flood is in the checkpoint, in the recent note and among the changes since, and part of it has been delivered.
fn in_a_flood() -> World {
    let mut world = World::new(Bounds { slice: 50, small: 10, ..Bounds::default() });
    world.turn("other", 0..1);
    world.turn("keyed", 0..300);
    world.land(world.checkpoint());
    world.turn("keyed", 300..310);
    world.save_recent();
    (0..100).for_each(|_| _ = world.deliver(|_| Answer::Takes));
    world.land(world.progress());
    (310..500).for_each(|key| world.commit("keyed", key));
    world
}

#[test]
fn a_new_leader_pages_for_other_rules_before_it_has_taken_over_a_flood() {
    let mut world = in_a_flood();
    // The first two leaders are lost before they have got to the flood.
    for _ in 0..3 {
        world.commit("plain", 0);
        world.begin_to_fail_over();
        assert!(world.paging.alerts().all(|alert| alert.rule() != "keyed"), "the flood was taken over first");
        world.commit("other", 0);
        world.commit("keyed", 0);
        world.step();
        world.save_recent();
        while world.deliver(|_| Answer::Takes) {}
        world.land(world.progress());
    }
    assert_eq!(world.heard_of("plain"), [true, false, true]);
    assert_eq!(world.heard_of("other"), [true, false, true, false]);

    world.join();
    while world.paging.is_behind() {
        world.step();
    }
    world.settle();
    world.assert_right();
    assert_eq!(world.heard_of("keyed").len(), 503, "a page was lost or repeated");
}

fn sent(world: &mut World) -> usize {
    world.tell_alertmanager(1000).into_iter().filter(|fires| *fires).count()
}

#[test]
fn an_incident_that_ended_in_a_gap_of_the_history_is_not_sent_to_alertmanager_again() {
    let mut world = World::new(Bounds::default());
    world.turn("keyed", 0..10);
    sent(&mut world);
    world.settle();
    world.turn("keyed", 1..10);
    world.forget_history(1);
    for _ in 0..2 {
        world.fail_over_in_doubt("keyed");
        assert_eq!(sent(&mut world), 1);
        world.settle();
    }
    world.turn("keyed", 1..2);
    assert_eq!(sent(&mut world), 2);
    world.settle();
    world.assert_right();
}

#[test]
fn an_edit_of_annotations_does_not_send_an_incident_that_ended_in_a_gap_again() {
    let mut world = World::new(Bounds::default());
    world.turn("keyed", 0..10);
    sent(&mut world);
    world.settle();
    world.turn("keyed", 1..10);
    world.forget_history(1);
    world.fail_over_in_doubt("keyed");
    world.annotate();
    assert_eq!(sent(&mut world), 1);
}

#[test]
fn a_checkpoint_from_the_middle_of_a_flood_does_not_hide_a_gap_from_the_next_leader() {
    let mut world = World::new(Bounds { slice: 8, ..Bounds::default() });
    world.turn("keyed", 0..5);
    world.settle();
    (1..50).for_each(|key| world.commit("keyed", key));
    world.forget_history(40);
    world.step();
    world.land(world.checkpoint());
    world.catch_up();
    world.fail_over_in_doubt("keyed");
    assert_eq!(world.paging.open_count("keyed"), world.stored().alerts.len());
}

#[test]
fn a_new_incident_waits_for_no_storm_of_its_own_rule_to_be_taken_in_saved_or_delivered() {
    let mut world = World::new(Bounds::default());
    world.settle();
    world.commit_together("keyed", 1..10_000);
    world.commit("keyed", 0);
    world.step();
    world.save_recent();
    assert!(world.deliver(|_| Answer::Takes) && world.paging.is_behind());
    assert_eq!(describe(&world.heard[0]), "+keyed 0");

    world.land(world.progress());
    world.commit("keyed", 0);
    world.fail_over();
    world.batch = 500;
    world.settle();
    world.assert_right();
    assert_eq!(world.heard.len(), 10_001, "a page was lost or repeated");
}

#[test]
fn a_batch_that_is_refused_for_one_page_holds_up_no_other() {
    let mut world = World::new(Bounds::default());
    world.batch = 500;
    world.commit_together("keyed", 0..1200);
    world.catch_up();
    world.land(world.checkpoint());
    assert!(world.deliver(|_| Answer::Takes) && world.heard.len() == 500);
    world.run(3000, |alert| {
        if &alert.group["key"] == "600" { Answer::Fails(Outcome::Refused(400)) } else { Answer::Takes }
    });
    assert_eq!((world.heard.len(), world.paging.backlog(RECEIVER)), (1199, (1, 1)));
}

#[test]
fn the_end_of_a_storm_is_saved_at_once_but_steady_changes_within_it_are_not() {
    let mut world = World::new(Bounds { recent: 10, ..Bounds::default() });
    world.turn("keyed", 0..2000);
    let rest_ms = |_| {
        world.land(world.checkpoint());
        world.turn("keyed", 2000..2020);
        world.paging.checkpoint_rest_ms()
    };
    let rests_ms = Vec::from_iter((0..8).map(rest_ms));
    assert!(rests_ms[0] == 0 && rests_ms[7] >= 400, "{rests_ms:?}");
}

/// How many pages the receiver takes before that of a rule's first key, if no further checkpoint is saved.
fn pages_before_the_first_key(world: &mut World) -> Option<usize> {
    world.step();
    world.save_recent();
    (0..50).for_each(|_| _ = world.deliver(|_| Answer::Takes));
    world.heard.iter().position(|page| describe(page) == "+keyed 0")
}

#[test]
fn a_new_incident_goes_past_a_storm_that_came_a_few_keys_at_a_time() {
    let mut world = World::new(Bounds::default());
    world.turn("keyed", 1..1500);
    world.land(world.checkpoint());
    world.commit("keyed", 0);
    assert_eq!(pages_before_the_first_key(&mut world), Some(0));
    assert_eq!(describe(&world.heard[1]), "+keyed 1", "the backlog stands still");
    world.land(world.progress());
    world.fail_over();
    world.settle();
    assert_eq!(world.heard.len(), 1500, "a page was lost or repeated");
}

#[test]
fn the_end_of_an_incident_that_the_receiver_holds_open_goes_past_a_storm_and_the_next_still_pages() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 1..900);
    world.catch_up();
    for _ in 0..3 {
        world.commit("keyed", 0);
        world.catch_up();
        world.land(world.checkpoint());
        assert!((0..2).all(|_| world.deliver(|_| Answer::Takes)));
        world.land(world.progress());
    }
    let heard = world.heard.iter().map(describe).filter(|it| it.ends_with("keyed 0"));
    assert_eq!(heard.collect::<Vec<_>>(), ["+keyed 0", "-keyed 0", "+keyed 0"]);
    world.fail_over();
    world.settle();
    world.assert_right();
    assert_eq!(world.heard.len(), 902, "a page was lost or repeated");
}

#[test]
fn a_new_incident_is_no_part_of_the_mass_recovery_that_it_is_committed_with() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 1..1500);
    world.catch_up();
    world.land(world.checkpoint());
    world.commit_together("keyed", 0..1500);
    assert_eq!(pages_before_the_first_key(&mut world), Some(0));
}

#[test]
fn a_new_leader_pages_a_new_incident_before_it_has_taken_over_the_storm_of_its_rule() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 1..1500);
    world.catch_up();
    world.land(world.checkpoint());
    world.begin_to_fail_over();
    world.commit("keyed", 0);
    assert!(pages_before_the_first_key(&mut world).is_some(), "it waits for the storm to be loaded");
}

#[test]
fn a_new_leader_pages_what_the_last_had_no_time_to_before_it_has_taken_over_the_storm_of_its_rule() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 1..1500);
    world.catch_up();
    world.land(world.checkpoint());
    world.commit("keyed", 0);
    world.commit_together("keyed", 1500..2000);
    world.begin_to_fail_over();
    assert_eq!(pages_before_the_first_key(&mut world), Some(0));
    world.save_progress();
    world.fail_over();
    world.settle();
    assert_eq!(world.heard.len(), 2000, "a page was lost or repeated");
}

#[test]
fn a_new_leader_pages_a_keys_second_incident_before_it_has_taken_over_the_storm_of_its_rule() {
    let mut world = World::new(Bounds::default());
    (0..2).for_each(|_| world.turn("keyed", 0..1));
    world.settle();
    world.commit_together("keyed", 1..1500);
    world.catch_up();
    world.land(world.checkpoint());
    world.heard.clear();
    world.begin_to_fail_over();
    world.commit("keyed", 0);
    assert!(pages_before_the_first_key(&mut world).is_some(), "it waits for the storm to be loaded");
}

/// See journal/bugs/storm-across-a-failover-is-late.md.
#[test]
#[should_panic(expected = "it waits for the storm to be loaded")]
fn a_new_leader_pages_a_key_whose_earlier_pages_wait_before_it_has_taken_over_the_storm_of_its_rule() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 0..1500);
    world.turn("keyed", 0..1);
    world.land(world.checkpoint());
    world.begin_to_fail_over();
    world.commit("keyed", 0);
    assert!(pages_before_the_first_key(&mut world).is_some(), "it waits for the storm to be loaded");
}

#[test]
fn newcomers_page_once_through_further_takeovers_and_no_group_passes_its_own_earlier_pages() {
    let mut world = in_a_flood();
    // These groups' earlier pages are in the checkpoint, in the recent note, and among the changes since.
    world.turn("keyed", 200..201);
    world.land(world.checkpoint());
    (0..2).for_each(|_| world.turn("keyed", 600..601));
    world.save_recent();
    (0..2).for_each(|_| world.commit("keyed", 601));
    for (newcomer, known) in [(700, 200), (701, 600), (702, 601)] {
        world.begin_to_fail_over();
        [newcomer, known].into_iter().for_each(|key| world.commit("keyed", key));
        world.step();
        world.save_recent();
        while world.deliver(|_| Answer::Takes) {}
        world.save_progress();
        assert_eq!(sent(&mut world), 2, "Alertmanager gets the other rule's page and the newcomer's");
    }
    assert_eq!(
        Vec::from_iter(world.heard[100..].iter().map(describe)),
        ["+keyed 700", "+keyed 701", "+keyed 702"]
    );
    (700..703).for_each(|key| world.commit("keyed", key));
    world.join();
    world.settle();
    world.assert_right();
    assert_eq!(world.heard_of("keyed").len(), 514, "a page was lost or repeated");
}

#[test]
fn a_storms_checkpoint_has_each_alert_once() {
    let mut world = World::new(Bounds::default());
    world.commit_together("keyed", 0..1500);
    world.catch_up();
    world.land(world.checkpoint());
    assert_eq!(String::from_utf8_lossy(&world.store["pages"]).matches("summary").count(), 1500);
}

/// See journal/bugs/backlogs-drop-pages.md.
#[test]
#[should_panic(expected = "incidents were never paged")]
fn every_incident_is_paged_however_long_its_webhook_was_away() {
    let mut world = World::new(TIGHT);
    (0..400).for_each(|nth| world.turn("keyed", nth / 2..nth / 2 + 1));
    world.settle();
    world.assert_right();
    assert_eq!(world.heard.len(), 400, "incidents were never paged");
}

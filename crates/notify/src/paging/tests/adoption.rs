//! What Alertmanager notifies of when the store loses an incident's id.

use serde_json::Value;

use super::world::{World, alert_id};
use super::*;
use crate::alertmanager::{Comparison, body};
use crate::links::Links;
use crate::storm::Storms;

/// It knows an alert by its labels alone.
#[derive(Default)]
struct Alertmanager {
    open: BTreeMap<String, Value>,
    told: Vec<&'static str>,
}

impl Alertmanager {
    /// Lets the leader work for so many seconds, and gives all that on-call has been told.
    fn run(&mut self, world: &mut World, seconds: u64) -> &[&'static str] {
        let links = Links { coordinators: vec!["http://leader".into()], alertmanager: None };
        let mut comparison = Comparison::default();
        for _ in 0..seconds {
            world.catch_up();
            world.now_ms += 1000;
            let (now_ms, stored) = (world.now_ms, world.stored().clone());
            comparison = comparison.next(0, now_ms);
            for held in self.open.values().map(|it| serde_json::from_value(it.clone()).unwrap()) {
                comparison.add(held, &mut world.paging, &stored, "ours", now_ms);
            }
            let request = world.paging.next_request(0, now_ms).0.unwrap_or_default();
            let body = body(&request, &comparison.forgotten, &Storms::default(), &links, "ours", now_ms);
            let body: Value = serde_json::from_slice(&body).unwrap();
            let (watchdog, alerts) = body.as_array().unwrap().split_last().unwrap();
            for alert in alerts {
                let labels = alert["labels"].to_string();
                self.told.extend(if alert["endsAt"].as_str() > watchdog["startsAt"].as_str() {
                    self.open.insert(labels, alert.clone()).is_none().then_some("firing")
                } else {
                    self.open.remove(&labels).map(|_| "resolved")
                });
            }
            world.paging.feed().note_answer(0, now_ms, &request, true);
            world.land(world.hearing());
            world.land(world.checkpoint());
        }
        &self.told
    }
}

/// An incident has paged, and the store is then lost, or put back from a backup in which that is open.
fn after_each_loss() -> impl Iterator<Item = (Alertmanager, World, AlertId)> {
    let cases = ["plain", "keyed"].into_iter().flat_map(|rule| [(rule, false), (rule, true)]);
    cases.map(|(rule, is_in_backup)| {
        let (mut alertmanager, mut world) = (Alertmanager::default(), World::new(Bounds::default()));
        world.turn(rule, 0..1);
        assert_eq!(alertmanager.run(&mut world, 3), ["firing"]);
        if !is_in_backup {
            world = World::new(Bounds::default());
        }
        world.stop_for_long();
        world.publish_as(alert_id(rule, 0), "unknown");
        (alertmanager, world, alert_id(rule, 0))
    })
}

#[test]
fn an_incident_that_goes_on_through_a_loss_of_the_store_is_one_page_in_alertmanager() {
    for unjudged_s in [0, 2000] {
        for (mut alertmanager, mut world, id) in after_each_loss() {
            alertmanager.run(&mut world, unjudged_s);
            world.publish_as(id.clone(), "replaced");
            assert_eq!(alertmanager.run(&mut world, 5), ["firing"]);
            world.fail_over();
            assert_eq!(alertmanager.run(&mut world, 5), ["firing"]);

            world.stop_for_long();
            world.publish_as(id.clone(), "replaced");
            assert_eq!(alertmanager.run(&mut world, 5), ["firing"], "after a second restore");
            world.fail_over();
            world.publish_as(id.clone(), "partly-over");
            assert_eq!(alertmanager.run(&mut world, 5), ["firing", "resolved"]);
            world.publish_as(id, "partly-across");
            assert_eq!(alertmanager.run(&mut world, 5), ["firing", "resolved", "firing"]);
        }
    }
}

#[test]
fn an_incident_that_begins_after_a_loss_of_the_store_adopts_no_page_that_was_left_open() {
    for (mut alertmanager, mut world, id) in after_each_loss() {
        world.publish_as(AlertId::of_rule(&id.rule), "partly-safe");
        alertmanager.run(&mut world, 4);
        world.publish_as(id, "replaced");
        assert_eq!(alertmanager.run(&mut world, 5)[..2], ["firing", "firing"]);
    }
}

#[test]
fn an_incident_keeps_its_page_although_its_site_returns_long_after_a_loss_of_the_store() {
    for (mut alertmanager, mut world, id) in after_each_loss() {
        world.publish_as(AlertId::of_rule(&id.rule), "partly-safe");
        alertmanager.run(&mut world, 60);
        world.publish_as(id, "replaced-with-all");
        assert_eq!(alertmanager.run(&mut world, 5), ["firing"]);
    }
}

#[test]
fn a_low_key_keeps_its_page_although_a_missing_site_puts_off_its_incident_for_two_minutes() {
    for (seconds, told) in [(122, &["firing"][..]), (130, &["firing", "firing"])] {
        let (mut alertmanager, mut world, id) =
            after_each_loss().find(|(.., id)| id.rule == "keyed").unwrap();
        world.give_keyed("below = 100");
        world.publish_as(AlertId::of_rule(&id.rule), "partly-safe");
        alertmanager.run(&mut world, seconds);
        world.publish_as(id, "replaced");
        assert_eq!(alertmanager.run(&mut world, 5), told);
    }
}

#[test]
fn a_failure_elsewhere_pages_although_the_held_incident_has_gone_on_through_a_restore() {
    for (mut alertmanager, mut world, id) in after_each_loss() {
        world.prove_restore(true);
        world.publish_as(id.clone(), "replaced-with-all");
        alertmanager.run(&mut world, 5);
        world.publish_as(id.clone(), "held");
        assert_eq!(alertmanager.run(&mut world, 1), ["firing"]);
        world.publish_as(id, "replaced");
        assert_eq!(alertmanager.run(&mut world, 5), ["firing", "firing", "resolved"]);
    }
}

/// See journal/bugs/restore-swallows-a-failure-elsewhere.md.
#[test]
#[should_panic(expected = "the new failure notifies nobody")]
fn a_failure_elsewhere_pages_although_it_begins_during_a_restore() {
    let (mut alertmanager, mut world, id) = after_each_loss().next().unwrap();
    // The site at fault is still missing.
    world.publish_as(id, "replaced");
    assert_eq!(alertmanager.run(&mut world, 5), ["firing", "firing"], "the new failure notifies nobody");
}

#[test]
fn an_incident_adopts_no_id_that_alertmanager_has_seen_resolve() {
    for (mut alertmanager, mut world, id) in after_each_loss() {
        let (resolved, _) = alertmanager.open.pop_first().unwrap();
        world.publish_as(id, "replaced");
        assert_eq!(alertmanager.run(&mut world, 5), ["firing", "firing"]);
        assert!(!alertmanager.open.contains_key(&resolved));
    }
}

#[test]
fn a_webhook_gets_the_resolution_of_a_page_that_only_alertmanager_remembers() {
    for (step, expected) in [("replaced", &[true, false][..]), ("safe", &[false])] {
        for (mut alertmanager, mut world, id) in after_each_loss() {
            let former = alertmanager.open.values().next().unwrap()["labels"]["incident"].clone();
            world.publish_as(id.clone(), step);
            if step == "safe" {
                world.publish_as(AlertId::of_rule(&id.rule), step);
            }
            alertmanager.run(&mut world, 5);
            let pages = world.paging.undelivered(RECEIVER).unwrap();
            let is_former = |page: &Page| former == page.alert.labels["incident"];
            let since = pages.iter().filter(|page| !(is_former(page) && page.alert.is_firing()));
            assert_eq!(Vec::from_iter(since.map(|page| page.alert.is_firing())), expected);
            assert!(is_former(pages.last().unwrap()));
        }
    }
}

/// A page has adopted an id, and the notes are then lost under coordinators that keep the history.
fn after_each_second_loss() -> impl Iterator<Item = (Alertmanager, World, AlertId)> {
    after_each_loss().map(|(mut alertmanager, mut world, id)| {
        world.publish_as(id.clone(), "replaced");
        assert_eq!(alertmanager.run(&mut world, 60), ["firing"]);
        world.restore(Default::default());
        (alertmanager, world, id)
    })
}

#[test]
fn an_adopted_id_outlasts_the_notes_and_the_next_incident_still_pages() {
    for (mut alertmanager, mut world, id) in after_each_second_loss() {
        assert_eq!(alertmanager.run(&mut world, 5), ["firing"]);
        world.fail_over();
        world.publish_as(id.clone(), "partly-over");
        assert_eq!(alertmanager.run(&mut world, 5), ["firing", "resolved"]);
        world.publish_as(id, "partly-across");
        assert_eq!(alertmanager.run(&mut world, 5), ["firing", "resolved", "firing"]);
    }
}

#[test]
fn an_incident_that_begins_just_as_the_notes_are_lost_does_not_adopt_the_page_of_the_last() {
    for (mut alertmanager, mut world, id) in after_each_second_loss() {
        world.publish_as(id.clone(), "partly-over");
        world.publish_as(id, "partly-across");
        assert_eq!(alertmanager.run(&mut world, 10), ["firing", "firing", "resolved"]);
    }
}

#[test]
fn an_incident_keeps_its_page_although_another_term_begins_before_it_is_found_again() {
    for next_term in [World::stop_for_long, |world: &mut World| world.fail_over_in_doubt("other")] {
        for (mut alertmanager, mut world, id) in after_each_loss() {
            world.prove_restore(false);
            alertmanager.run(&mut world, 2);
            next_term(&mut world);
            world.publish_as(id, "replaced");
            assert_eq!(alertmanager.run(&mut world, 5), ["firing"]);
        }
    }
}

#[test]
fn a_page_that_the_store_has_as_held_is_kept_only_if_that_is_a_backup() {
    for (is_backup, told) in [(true, &["firing"][..]), (false, &["firing", "firing", "resolved"])] {
        let (mut alertmanager, mut world) = (Alertmanager::default(), World::new(Bounds::default()));
        ["firing", "held"].into_iter().for_each(|step| world.publish_as(alert_id("plain", 0), step));
        alertmanager.run(&mut world, 3);
        world.stop_for_long();
        if is_backup {
            world.prove_restore(true);
        }
        world.publish_as(alert_id("plain", 0), "replaced");
        assert_eq!(alertmanager.run(&mut world, 5), told);
    }
}

/// See journal/bugs/restore-strands-a-relabelled-page.md.
#[test]
#[should_panic(expected = "it has paged again")]
fn an_incident_that_goes_on_through_a_loss_of_the_store_is_one_page_although_its_labels_were_edited() {
    let (mut alertmanager, mut world, id) = after_each_loss().next().unwrap();
    let relabel = |mut alert: Value| {
        alert["labels"]["team"] = "former".into();
        (alert["labels"].to_string(), alert)
    };
    alertmanager.open = std::mem::take(&mut alertmanager.open).into_values().map(relabel).collect();
    world.publish_as(id, "replaced");
    assert_eq!(alertmanager.run(&mut world, 5), ["firing"], "it has paged again");
}

/// See journal/bugs/adopted-page-is-shown-for-2-s-again.md.
#[test]
#[should_panic(expected = "its resolution waits")]
fn an_adopted_page_resolves_as_soon_as_its_incident_ends() {
    let (mut alertmanager, mut world, id) = after_each_loss().next().unwrap();
    world.publish_as(id.clone(), "replaced");
    assert_eq!(alertmanager.run(&mut world, 1), ["firing"]);
    world.publish_as(id, "safe");
    assert_eq!(alertmanager.run(&mut world, 1), ["firing", "resolved"], "its resolution waits");
}

/// See journal/bugs/restore-swallows-a-failure-elsewhere.md.
#[test]
#[should_panic(expected = "it has paged again")]
fn an_incident_that_keeps_firing_through_a_restore_beside_a_missing_site_is_one_page() {
    let (mut alertmanager, mut world, id) = after_each_loss().find(|(.., id)| id.rule == "keyed").unwrap();
    world.give_keyed("above = 0.1, keep_firing_for = '5m'");
    world.publish_as(AlertId::of_rule(&id.rule), "partly-safe");
    assert_eq!(alertmanager.run(&mut world, 15), ["firing"]);
    world.publish_as(id, "replaced");
    assert_eq!(alertmanager.run(&mut world, 5), ["firing"], "it has paged again");
}

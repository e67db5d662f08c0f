//! A proxy before Alertmanager that refuses some alerts, and lets the others through.

use super::world::World;
use super::*;

/// Runs the leader for `ms`, with a proxy that `refuses` those. Gives each request, and what was taken of them all.
fn run(world: &mut World, ms: u64, refuses: impl Fn(&Alert) -> bool) -> (Vec<Vec<Arc<Alert>>>, Vec<String>) {
    let (mut requests, mut taken) = (Vec::new(), Vec::new());
    for _ in 0..ms / 50 {
        world.now_ms += 50;
        let now_ms = world.now_ms;
        if let Some(request) = world.paging.next_request(0, now_ms).0 {
            let (refused, passed): (Vec<_>, Vec<_>) = request.iter().cloned().partition(|it| refuses(it));
            world.paging.feed().note_answer(0, now_ms, &passed, true);
            world.paging.feed().note_refused(0, now_ms, &refused);
            taken.extend(
                passed.iter().map(|it| format!("{}{}", ["-", "+"][usize::from(it.is_firing())], it.rule())),
            );
            requests.push(request);
        }
        world.land(world.hearing());
    }
    taken.dedup();
    (requests, taken)
}

/// An incident of 8 s has been refused from its start, and for so long after its end.
fn refused_for(ms: u64) -> World {
    let mut world = World::new(Bounds::default());
    for ms in [8000, ms] {
        world.turn("plain", 0..1);
        run(&mut world, ms, |_| true);
    }
    world
}

#[test]
fn an_incident_that_ends_while_its_page_is_refused_is_shown_once_that_is_taken() {
    assert_eq!(run(&mut refused_for(600_000), 30_000, |_| false).1, ["+plain", "-plain"]);
}

#[test]
fn a_page_that_is_taken_after_a_refusal_resolves_in_time() {
    let mut world = World::new(Bounds::default());
    world.turn("plain", 0..1);
    run(&mut world, 3000, |_| true);
    assert_eq!(run(&mut world, 4000, |_| false).1, ["+plain"]);
    world.turn("plain", 0..1);
    assert_eq!(run(&mut world, 50, |_| false).1, ["-plain"]);
}

#[test]
fn finished_incidents_that_are_refused_for_good_spoil_no_other_request_and_hold_back_no_resolution() {
    let (mut world, is_made_up) =
        (World::new(Bounds::default()), |it: &Alert| it.group.get("key").unwrap().len() < 3);
    for _ in 0..2 {
        world.commit_together("keyed", 0..30);
        world.catch_up();
        run(&mut world, 3000, is_made_up);
    }
    // These are more than the store can record ahead of an incident that is unheard of.
    let mut requests = Vec::new();
    for _ in 0..2 {
        world.commit_together("keyed", 100..6100);
        world.catch_up();
        requests.extend(run(&mut world, 5000, is_made_up).0);
    }
    assert_eq!(requests.iter().flatten().filter(|it| !it.is_firing()).count(), 6000);
    let tries = Vec::from_iter(requests.iter().filter(|it| it.iter().any(|alert| is_made_up(alert))));
    assert!((20..=40).contains(&tries.len()) && tries.iter().all(|it| it.len() == 1));

    run(&mut world, 15 * 60 * 1000, is_made_up);
    assert!(run(&mut world, 5000, is_made_up).0.iter().all(Vec::is_empty), "they are tried for ever");
}

/// See journal/bugs/refused-page-counts-as-heard.md.
#[test]
#[should_panic(expected = "it is never shown")]
fn an_incident_whose_page_is_refused_is_shown_by_the_next_leader() {
    let mut world = refused_for(5000);
    world.fail_over();
    assert_eq!(run(&mut world, 30_000, |_| false).1, ["+plain", "-plain"], "it is never shown");
}

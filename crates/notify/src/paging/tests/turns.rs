//! In which order, and how many at a time, pages leave for a webhook.

use std::collections::BTreeSet;

use proptest::test_runner::{RngAlgorithm, TestRng};
use safezone_rules::table::Table;

use super::world::{Answer, DOWN, REFUSES, World, alert_id, always};
use super::*;

#[test]
fn a_storm_leaves_worst_first_behind_its_summary_which_resolves_once_every_group_has_a_page() {
    let mut world = World::new();
    world.answer_ms = 200;
    world.turn("plain", 0..1);
    world.run(300);
    world.heard.clear();
    (0..300).for_each(|nth| world.publish(alert_id("keyed", nth), "firing", nth as i128));
    world.settle();
    let groups = (0..300).rev().map(|nth| format!("+keyed {nth}"));
    assert_eq!(
        world.told(),
        Vec::from_iter(["+SafezoneStorm".into()].into_iter().chain(groups).chain(["-SafezoneStorm".into()]))
    );
    assert_eq!(&world.heard[0].alert.labels["team"], "first");
}

#[test]
fn a_webhook_that_can_take_a_storm_in_time_gets_no_summary() {
    for (batch, concurrency, keys) in [(1, 1, 250), (1, 8, 2000), (500, 1, 5000)] {
        let mut world = World::with(Capacity { batch, concurrency }, 50_000);
        world.turn("keyed", 0..keys);
        world.run(3000);
        assert_eq!(world.heard.len(), keys);
        assert!(world.heard.iter().all(|page| page.alert.kind == Kind::Crossing));
    }
}

#[test]
fn a_quick_webhook_gets_no_summary_for_a_new_leaders_first_answer_or_for_a_few_slow_ones() {
    for (slow_ms, for_ms) in [(60, 10), (5, 80), (400, 10)] {
        let mut world = World::new();
        (world.step_ms, world.answer_ms) = (1, 1);
        world.turn("keyed", 0..1000);
        world.run(200);
        if slow_ms == 60 {
            world.fail_over(true);
        }
        world.answer_ms = slow_ms;
        world.run(for_ms);
        world.answer_ms = 1;
        world.run(2500);
        assert_eq!(world.told().len(), 1000, "with answers of {slow_ms} ms");
    }
}

#[test]
fn a_webhook_that_stays_a_little_too_slow_soon_gets_the_summary() {
    let mut world = World::new();
    (world.step_ms, world.answer_ms) = (1, 1);
    world.turn("keyed", 0..1000);
    world.run(100);
    world.answer_ms = 5;
    world.run(150);
    assert!(world.told().contains(&"+SafezoneStorm".into()));
}

#[test]
fn a_thousand_pages_of_a_fifth_of_a_second_are_taken_in_time_at_the_declared_concurrency() {
    let mut world = World::with(Capacity { batch: 1, concurrency: 100 }, 50_000);
    world.answer_ms = 200;
    world.turn("keyed", 0..1000);
    world.run(3000);
    assert_eq!((world.heard.len(), world.most_open), (1000, 100));
}

#[test]
fn a_receiver_with_one_worker_never_has_a_second_page_of_a_storm_queued() {
    for answer_ms in [10, 200, 1500] {
        let mut world = World::new();
        world.answer_ms = answer_ms;
        world.turn("keyed", 0..200);
        world.run(20_000);
        assert_eq!(world.most_open, 1);
    }
}

#[test]
fn another_rules_page_and_a_new_keys_wait_for_one_answer_of_a_storm() {
    for (concurrency, (rule, page)) in
        [1, 6].into_iter().cartesian_product([("plain", "+plain"), ("keyed", "+keyed 0")])
    {
        let mut world = World::with(Capacity { batch: 1, concurrency }, 50_000);
        world.answer_ms = 200;
        world.turn("keyed", 1..3000);
        world.run(1000);
        world.turn(rule, 0..1);
        world.run(450);
        let heard = world.heard.iter().find(|it| describe(&it.alert) == page).expect("it waits");
        assert!(heard.epoch >= heard.alert.evidence.epoch);
    }
}

#[test]
fn an_incident_goes_before_most_of_a_storm_that_began_after_it() {
    let mut world = World::new();
    world.webhook = always(DOWN);
    world.turn("keyed", 0..1);
    world.turn("keyed", 1..3000);
    world.run(100);
    world.webhook = always(Answer::Takes);
    world.run(2000);
    assert!(world.told().contains(&"+keyed 0".into()));
}

#[test]
fn a_new_leaders_first_batch_has_an_incident_that_a_large_storm_came_after() {
    let mut world = World::with(Capacity { batch: 500, concurrency: 1 }, 50_000);
    world.run(300);
    world.turn("keyed", 0..1);
    world.turn("keyed", 1..40_000);
    world.fail_over(true);
    world.run(500);
    assert!(world.told()[..500].contains(&"+keyed 0".into()));
}

#[test]
fn a_tables_key_pages_and_resolves_before_a_flood_that_looks_just_like_it() {
    let mut world = World::new();
    let config = "fields.key.type = 'string'\n[[rule]]\nname = 'keyed'\nvalue = 'count()'\nby = ['key']\ntable = 't'\n\
                  above = { column = 'limit', default = 0.1 }\nlabels = { team = '{{ $row.team }}' }";
    let table =
        |team: &str| Table::from_csv(format!("key,limit,team\n1500,0.1,{team}\n").as_bytes(), &[]).ok();
    world.disk.stored.rules.set = Arc::new(RuleSet::parse(config).unwrap());
    for (team, page) in [("ann", "+keyed 1500"), ("bob", "-keyed 1500")] {
        world.disk.stored.tables = world.disk.stored.tables.with("t", table(team)).unwrap();
        world.restart_all();
        world.turn("keyed", 0..3000);
        world.run(200);
        let heard = world.heard.iter().find(|it| describe(&it.alert) == page).expect("it waits");
        assert_eq!(&heard.alert.labels["team"], "ann");
    }
}

#[test]
fn a_page_on_which_the_receiver_hangs_holds_up_no_other_for_long_and_is_tried_ever_less_often() {
    let mut world = World::new();
    world.webhook =
        Box::new(
            |alert| if alert.labels.get("key") == Some("0") { Answer::TakesSilently } else { Answer::Takes },
        );
    world.turn("keyed", 0..1);
    for nth in 1..30 {
        world.turn("keyed", nth..nth + 1);
        world.run(2100);
        assert!(world.told().contains(&format!("+keyed {nth}")));
    }
    assert!(world.heard.len() < 29 + 6, "it was tried {} times", world.heard.len() - 29);
}

#[test]
fn many_pages_that_are_refused_hold_up_the_next_of_their_rule_for_under_a_second() {
    let mut world = World::new();
    (world.step_ms, world.answer_ms) = (1, 1);
    world.webhook =
        Box::new(|alert| if alert.labels.get("key") == Some("99") { Answer::Takes } else { REFUSES });
    world.turn("keyed", 0..100);
    world.run(1000);
    assert_eq!(world.told(), ["+keyed 99"]);
}

#[test]
fn a_batch_that_is_refused_for_one_page_holds_up_no_other() {
    let mut world = World::with(Capacity { batch: 500, concurrency: 1 }, 50_000);
    world.webhook =
        Box::new(|alert| if alert.labels.get("key") == Some("3") { REFUSES } else { Answer::Takes });
    world.turn("keyed", 0..50);
    world.run(1500);
    assert_eq!((world.heard.len(), world.backlog()), (49, (1, 1)));
}

#[test]
fn every_rule_has_its_turn_as_soon_as_a_receiver_is_back() {
    for outage_ms in (5000..6000).step_by(130) {
        let mut world = World::new();
        world.webhook = always(DOWN);
        for rule in ["plain", "other", "plain"] {
            world.turn(rule, 0..1);
            world.run(300);
        }
        world.turn("keyed", 0..500);
        world.run(outage_ms);
        world.webhook = always(Answer::Takes);
        world.run(1500);
        let first = &world.told()[..12];
        assert!(
            ["+plain", "-plain", "+other 0"].iter().all(|it| first.contains(&it.to_string())),
            "{first:?}"
        );
    }
}

#[test]
fn a_request_that_was_given_up_has_a_lower_epoch_than_its_alerts_next_page_although_others_stay_open() {
    let mut world = World::new();
    world.webhook = always(Answer::TakesSilently);
    for rule in ["plain", "other"] {
        world.turn(rule, 0..1);
        world.run(2000);
    }
    world.webhook = always(Answer::Takes);
    world.turn("plain", 0..1);
    world.settle();
    let epochs = world.heard.iter().filter(|page| page.alert.rule() == "plain").map(|page| page.epoch);
    let [given_up, _, resolution] = Vec::from_iter(epochs)[..] else { panic!("{:?}", world.heard) };
    assert!(given_up < resolution, "were the first request to arrive last, it would open the alert again");
    world.assert_right(&BTreeSet::new());
}

/// The receiver gives this answer to the pages of the keyed rule's first so many keys, and takes the others.
fn failing_below(keys: usize, answer: Answer) -> Box<dyn Fn(&Alert) -> Answer> {
    Box::new(move |alert| {
        let key = alert.labels.get("key").filter(|_| alert.rule() == "keyed");
        if key.is_some_and(|it| it.parse::<usize>().unwrap() < keys) { answer } else { Answer::Takes }
    })
}

const HANGS: Answer = Answer::Fails(Outcome::TimedOut);

#[test]
fn a_page_that_timed_out_once_holds_up_nothing_while_another_rules_pages_hang() {
    let mut world = World::new();
    world.webhook = always(HANGS);
    world.turn("other", 0..1);
    world.run(100);
    world.webhook = failing_below(20, HANGS);
    world.turn("keyed", 0..20);
    world.run(30_000);
    assert!(world.told().contains(&"+other 0".into()));
    for (key, page) in [(0, "-other 0"), (1, "+other 1")] {
        world.turn("other", key..key + 1);
        world.run(1100);
        assert!(world.told().contains(&page.into()), "{:?}", world.told());
    }
    world.settle();
    world.assert_right(&BTreeSet::new());
}

#[test]
fn a_slow_request_that_a_later_epoch_has_overtaken_is_made_again_since_the_receiver_may_drop_it() {
    let mut world = World::new();
    world.webhook = always(HANGS);
    world.turn("other", 0..1);
    world.run(4000);
    (world.webhook, world.answer_ms) = (always(Answer::Takes), 4000);
    world.turn("plain", 0..1);
    world.run(500);
    world.answer_ms = 10;
    world.run(1500);
    world.turn("other", 0..1);
    world.run(1100);
    let resolved = world.heard.iter().find(|it| describe(&it.alert) == "-other 0").expect("it waits").epoch;
    world.settle();
    let last = world.heard.iter().rfind(|it| describe(&it.alert) == "+plain").unwrap();
    assert!(last.epoch >= resolved, "{:?}", world.heard);
}

#[test]
fn pages_that_a_proxy_fails_hold_up_no_other_that_opened_with_them() {
    let mut world = World::new();
    (world.step_ms, world.answer_ms) = (1, 1);
    world.webhook =
        Box::new(|alert| if alert.labels.get("key") == Some("30") { Answer::Takes } else { DOWN });
    world.turn("keyed", 0..60);
    world.run(1500);
    assert!(world.told().contains(&"+keyed 30".into()));
}

#[test]
fn the_pages_that_failed_in_an_outage_go_in_batches_again_once_it_is_over() {
    let mut world = World::with(Capacity { batch: 500, concurrency: 1 }, 50_000);
    world.webhook = always(DOWN);
    world.turn("keyed", 0..2000);
    world.run(30_000);
    (world.webhook, world.answer_ms) = (always(Answer::Takes), 100);
    world.run(2000);
    assert_eq!(world.told().len(), 2000);
}

/// Some keys' pages fail in one way. Other pages of that rule and of others open and end meanwhile, a few seconds apart.
#[test]
fn whatever_the_receiver_does_with_some_groups_pages_the_later_pages_of_others_keep_their_deadline() {
    for seed in 0..60_u64 {
        let mut dice = TestRng::from_seed(RngAlgorithm::ChaCha, &[seed.to_le_bytes(); 4].concat());
        let answer = [DOWN, REFUSES, HANGS, Answer::TakesSilently][dice.random_range(0..4)];
        let (batch, concurrency) = ([1, 1, 20][dice.random_range(0..3)], [1, 4][dice.random_range(0..2)]);
        let (mut world, failing) =
            (World::with(Capacity { batch, concurrency }, 50_000), [3, 25, 60, 300][dice.random_range(0..4)]);
        world.webhook = failing_below(failing, answer);
        world.turn("keyed", 0..failing);
        for _ in 0..20 {
            world.run(dice.random_range(1..5000));
            let (rule, key) = (["keyed", "other"][dice.random_range(0..2)], 1000 + dice.random_range(0..4));
            let page = format!("{}{rule} {key}", if world.fires(&alert_id(rule, key)) { '-' } else { '+' });
            let before = world.heard.len();
            world.turn(rule, key..key + 1);
            world.run(2100);
            let is_heard = world.heard[before..].iter().any(|it| describe(&it.alert) == page);
            assert!(is_heard, "seed {seed}: {page} waits beside {failing} pages that get {answer:?}");
        }
    }
}

/// Nothing tells it from them before it is tried, and a page that hangs takes a second to show that.
#[test]
#[should_panic = "it waits"]
fn a_page_that_opens_together_with_many_that_hang_keeps_its_deadline() {
    let mut world = World::new();
    world.webhook =
        Box::new(|alert| if alert.labels.get("key") == Some("12") { Answer::Takes } else { HANGS });
    world.turn("keyed", 0..25);
    world.run(3000);
    assert!(world.told().contains(&"+keyed 12".into()), "it waits");
}

#[test]
fn a_page_that_failed_once_does_not_wait_for_a_backlog_of_its_own_rule_or_of_another() {
    for (rule, (answer, takes_ms)) in
        ["other", "keyed"].into_iter().cartesian_product([(REFUSES, 500), (HANGS, TIMEOUT_MS)])
    {
        let (mut world, is_first) = (World::new(), std::cell::Cell::new(true));
        world.answer_ms = 500;
        world.webhook = Box::new(move |it| {
            if it.labels.get("key") == Some("99") && is_first.take() { answer } else { Answer::Takes }
        });
        world.turn(rule, 99..100);
        world.turn("keyed", 0..90);
        world.run(takes_ms + 4500);
        let is_heard = world.told().contains(&format!("+{rule} 99"));
        // Others that are taken meanwhile show that the receiver hangs on this page, which then waits 10 s.
        world.run(10_000);
        assert!(
            is_heard || (answer == HANGS && world.told().contains(&format!("+{rule} 99"))),
            "{rule} {answer:?}"
        );
    }
}

//! Many customers fail together. Among hundreds of sites every round trip waits for some lost packet, so these count them.

use safezone_protocol::{Bounds, Tick};

use crate::floods::{ERRORS, junk};
use crate::stage::{KEYED_CONFIG, Stage};

const CUSTOMERS: usize = 2_000;

/// How long after the next beat all customers fire, if they fail at so many sites. A message takes 50 ms.
fn delay_ms(sites: usize) -> u64 {
    let mut stage = Stage::keyed(1, ERRORS);
    let set_all = |stage: &mut Stage, sites: usize, errors: i128| {
        for (site, nth) in (0..sites).flat_map(|site| (0..CUSTOMERS).map(move |nth| (site, nth))) {
            stage.set(site, &format!("customer-{nth}"), [200, errors]);
        }
    };
    set_all(&mut stage, 3, 0);
    stage.run_to(16.7);
    set_all(&mut stage, sites, 100);
    stage.run_to(18.1);
    let is_waiting = |_: &u64| {
        stage.run(10);
        stage.changes.iter().filter(|change| change.status.decision().is_some_and(|it| it.across)).count()
            < CUSTOMERS
    };
    (0..3_000).step_by(10).take_while(is_waiting).last().unwrap_or(0)
}

/// One site is asked for the names.
#[test]
fn a_storm_at_every_site_fires_after_one_round_trip() {
    assert!(delay_ms(3) < 200, "{} ms", delay_ms(3));
}

/// The leader allows the third site 200 ms for its news.
#[test]
fn a_storm_at_most_sites_fires_after_one_round_trip() {
    assert!(delay_ms(2) < 350, "{} ms", delay_ms(2));
}

/// So many customers with names of so many bytes fail at 16.6 s, and the leader loses its direct links at `cut_at`.
fn page_in_time_across_a_cut(customers: usize, bytes: usize, cut_at: f64) -> bool {
    let mut stage = Stage::keyed(3, ERRORS);
    stage.run_to(16.6);
    (0..customers).for_each(|nth| stage.set(0, &junk(nth, bytes), [1_000, 900]));
    stage.run_to(cut_at);
    stage.cut_off.extend((0..3).map(|site| (site, 0)));
    stage.run_to(19.7);
    let is_in_time = stage.has_paged();
    stage.run(6_000);
    assert_eq!(stage.answer_for(&junk(0, bytes)), Some("FIRING"));
    is_in_time
}

/// The names take 55 kB. The cut comes as the leader has asked for them, or as it sends them on to the other sites.
#[test]
fn many_keys_fire_in_time_although_the_leader_is_cut_off_as_it_fetches_their_names() {
    for cut_at in [18.2, 18.5] {
        assert!(page_in_time_across_a_cut(400, 130, cut_at), "it is late after a cut at {cut_at} s");
    }
}

/// The names take 2.4 MB.
#[test]
fn keys_fire_in_time_although_the_leader_is_cut_off_as_it_fetches_megabytes_of_names() {
    for cut_at in [18.7, 18.8, 18.9, 19.0] {
        assert!(page_in_time_across_a_cut(10_000, 240, cut_at), "it is late after a cut at {cut_at} s");
    }
}

/// A fleet in which every customer has the same requests and errors at a site.
fn set_customers(stage: &mut Stage, customers: std::ops::Range<usize>, sums: [[i128; 2]; 3]) {
    for (site, nth) in (0..3).flat_map(|site| customers.clone().map(move |nth| (site, nth))) {
        stage.set(site, &junk(nth, 8), sums[site]);
    }
}

/// The largest site's floors cover the smallest site's errors, but a lost packet holds them up.
#[test]
fn calm_keys_are_not_asked_for_while_lenders_are_slow() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}\nfor = '1m'"));
    set_customers(&mut stage, 0..CUSTOMERS, [[1_000, 0], [100, 0], [2, 1]]);
    stage.bulk_delay_ms = 400;
    let story = stage.run(20_000);
    assert!(stage.is_serving() && stage.longest_order < 200, "{} bytes\n{story}", stage.longest_order);
}

#[test]
fn a_large_order_does_not_go_through_a_standby_for_one_lost_packet() {
    let mut stage = Stage::keyed(3, &format!("{ERRORS}\nfor = '1m'"));
    set_customers(&mut stage, 0..150, [[1_000, 0], [100, 0], [100, 0]]);
    stage.run_to(22.0);
    set_customers(&mut stage, 0..150, [[1_000, 500], [100, 0], [100, 0]]);
    stage.run_to(30.0);
    // The heartbeat is lost, and so is the copy of the probe that takes the direct link.
    stage.lost_reports[2] = 1;
    stage.cut_off.insert((2, 0));
    let mut story = stage.run_to(30.52);
    stage.cut_off.clear();
    story += &stage.run_to(32.0);
    assert!(
        stage.is_pending(&junk(0, 8)) && stage.longest_relayed < 1_400,
        "{} bytes\n{story}",
        stage.longest_relayed
    );
}

#[test]
fn a_new_leader_announces_new_alerts_without_restating_old_ones() {
    let mut stage = Stage::keyed(3, ERRORS);
    set_customers(&mut stage, 0..CUSTOMERS, [[200, 0]; 3]);
    stage.run_to(10.0);
    set_customers(&mut stage, 0..CUSTOMERS / 2, [[200, 100]; 3]);
    stage.run_to(16.7);
    set_customers(&mut stage, CUSTOMERS / 2..CUSTOMERS, [[200, 100]; 3]);
    stage.run_to(18.1);
    stage.dead = Some(0);
    let old = std::collections::BTreeSet::from_iter(stage.changes.drain(..).map(|change| change.group));
    stage.run_to(19.7);
    let groups = stage.changes.iter().filter(|change| !change.group.is_empty());
    let are_old = Vec::from_iter(groups.map(|change| old.contains(&change.group)));
    assert_eq!(are_old, [false; CUSTOMERS / 2]);
}

/// The site's news comes through a standby, and so must the leader's request for its bulk, and the query that follows.
#[test]
fn a_storm_fires_in_time_although_the_leader_has_just_been_cut_off_from_a_site() {
    let mut stage = Stage::keyed(3, ERRORS);
    set_customers(&mut stage, 0..CUSTOMERS, [[200, 0]; 3]);
    stage.run_to(16.6);
    set_customers(&mut stage, 0..CUSTOMERS, [[200, 0], [200, 0], [400, 300]]);
    stage.cut_off.insert((2, 0));
    let story = stage.run_to(19.6);
    assert!((0..CUSTOMERS).all(|nth| stage.answer_for(&junk(nth, 8)) == Some("FIRING")), "{story}");
}

/// Sites keep a tick's groups only in memory, so a query that waited for the lender would come too late for the other site.
#[test]
fn a_storm_keeps_its_first_tick_although_a_new_lender_is_slow_and_another_site_restarts() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}\nfor = '1m'"));
    set_customers(&mut stage, 0..300, [[1_000, 0], [100, 0], [100, 0]]);
    stage.run_to(22.0);
    set_customers(&mut stage, 0..300, [[1_000, 0], [1_000, 900], [100, 0]]);
    let mut story = stage.run_to(30.2);
    stage.held_up = Some(0);
    story += &stage.run_to(31.0);
    stage.restart(2);
    stage.held_up = None;
    story += &stage.run_to(33.0);
    assert!(stage.is_pending(&junk(0, 8)), "{story}");
}

/// 200 customers fail at 16.6 s, and the leader loses its direct links at `cut_at`. Their names take more than a packet.
fn fire_in_time_across_a_cut(cut_at: f64) -> bool {
    let mut stage = Stage::keyed(3, ERRORS);
    set_customers(&mut stage, 0..200, [[1_000, 0], [100, 0], [100, 0]]);
    stage.run_to(16.6);
    set_customers(&mut stage, 0..200, [[1_000, 900], [100, 0], [100, 0]]);
    stage.run_to(cut_at);
    stage.cut_off.extend((0..3).map(|site| (site, 0)));
    stage.run_to(19.7);
    (0..200).all(|nth| stage.answer_for(&junk(nth, 8)) == Some("FIRING"))
}

/// The cut comes before the beat, or while the names are being fetched, or as the query leaves.
#[test]
fn keys_fire_in_time_whenever_the_leader_is_cut_off_from_the_sites() {
    for cut_at in [17.0, 18.2, 18.3] {
        assert!(fire_in_time_across_a_cut(cut_at), "they are late after a cut at {cut_at} s");
    }
}

/// See journal/bugs/key-is-late-after-an-edit.md.
#[test]
#[should_panic(expected = "a lost order makes them late")]
fn keys_fire_in_time_although_a_very_large_order_leaves_on_a_link_that_has_just_died() {
    let failing = || {
        let mut stage = Stage::keyed(3, ERRORS);
        stage.run_to(16.6);
        (0..60_000).for_each(|nth| stage.set(0, &format!("c{nth}"), [1_000, 900]));
        stage
    };
    let (mut whole, mut cut) = (failing(), failing());
    let sent_ms = (0..3_000).step_by(10).find(|_| (whole.run(10), whole.longest_order > 48 << 10).1);
    cut.run(sent_ms.expect("no order is large"));
    cut.cut_off.extend((0..3).map(|site| (site, 0)));
    let [whole, cut] = [whole, cut].map(|mut stage| (stage.run_to(19.7), stage.has_paged()).1);
    assert!(whole, "they are late in any case");
    assert!(cut, "a lost order makes them late");
}

/// The store is slow, as while it elects, so both standbys stand. Each site has 30 kB of names to state to each.
#[test]
fn a_candidate_that_has_lost_does_not_relay_the_keys_that_it_asked_for() {
    let mut stage = Stage::keyed(3, ERRORS);
    for site in 0..3 {
        (0..125).for_each(|nth| stage.set(site, &junk(nth, 240), [1, 1]));
    }
    stage.run(15_000);
    (stage.dead, stage.claim_ms, stage.relayed_report_bytes) = (Some(0), 400, 0);
    stage.run(3_000);
    assert!(stage.is_serving() && stage.relayed_report_bytes < 1_000, "{} bytes", stage.relayed_report_bytes);
}

/// Whether one of many customers pages within 3 s, if the leader is lost 1.2 s after it has failed. From then on, a lost
/// packet holds up each large report by `resend_ms`. Until then, one holds up a site that the leader waits for.
fn one_key_pages_in_time_across_a_takeover(resend_ms: u64) -> bool {
    let mut stage = Stage::with_config(3, &format!("coordinators_apart = '70ms'\n{KEYED_CONFIG}{ERRORS}"));
    set_customers(&mut stage, 0..CUSTOMERS, [[1_000, 0], [100, 0], [2, 1]]);
    stage.run_to(20.1);
    stage.set(1, &junk(0, 8), [1_000, 900]);
    stage.run_to(20.7);
    stage.held_up = Some(2);
    stage.run_to(21.3);
    assert!(!stage.has_paged(), "the first leader has found it");
    (stage.dead, stage.held_up, stage.bulk_delay_ms) = (Some(0), None, resend_ms);
    stage.run_to(23.2);
    let is_in_time = stage.has_paged();
    stage.run(3_000);
    assert!(stage.has_paged() && !stage.was_uncertain_since(20.0), "it is worse than late");
    is_in_time
}

#[test]
fn one_key_of_many_fires_in_time_across_a_takeover() {
    assert!(one_key_pages_in_time_across_a_takeover(0));
}

/// Among hundreds of sites, each round trip waits for some lost packet.
#[test]
fn one_key_of_many_fires_in_time_across_a_takeover_under_loss() {
    assert!(one_key_pages_in_time_across_a_takeover(400), "it is late");
}

/// Customers with long names fail just after a beat, and the leader is lost while it fetches those names. No packet is lost.
fn assert_long_names_fire_in_time_across_a_takeover(customers: usize) {
    let mut stage = Stage::keyed(3, ERRORS);
    stage.run_to(16.6);
    for (site, nth) in (0..3).flat_map(|site| (0..customers).map(move |nth| (site, nth))) {
        stage.set(site, &junk(nth, 223), [1_000, 900]);
    }
    stage.run_to(18.7);
    stage.dead = Some(0);
    stage.run_to(19.7);
    let is_in_time = stage.stored_alerts() == customers;
    stage.run(1_000);
    assert_eq!(stage.stored_alerts(), customers, "it is worse than late");
    assert!(is_in_time, "{customers} keys are late");
}

#[test]
fn a_storm_of_long_names_fires_in_time_across_a_takeover() {
    [10, 3_000].into_iter().for_each(assert_long_names_fire_in_time_across_a_takeover);
}

/// See journal/bugs/storm-across-a-failover-is-late.md.
#[test]
#[should_panic(expected = "10000 keys are late")]
fn a_larger_storm_of_long_names_fires_in_time_across_a_takeover() {
    assert_long_names_fire_in_time_across_a_takeover(10_000);
}

/// Another customer fails at each beat, while a lost packet holds up the query for the first. Gives the ticks of the cuts at which they fire.
fn cuts_after_a_slow_query(options: &str) -> Vec<Tick> {
    let config = format!("coordinators_apart = '100ms'\n{KEYED_CONFIG}{ERRORS}\n{options}");
    let mut stage = Stage::with_config(3, &config);
    set_customers(&mut stage, 0..100, [[1_000, 0], [100, 0], [100, 0]]);
    for (nth, at) in [20.1, 20.6, 21.1].into_iter().enumerate() {
        stage.run_to(at);
        stage.set(1, &junk(nth, 8), [1_000, 900]);
        stage.held_up = (nth > 0).then_some(2);
    }
    stage.run_to(21.9);
    stage.held_up = None;
    stage.run_to(23.0);
    let of_keys = stage.changes.iter().filter(|change| !change.group.is_empty());
    of_keys
        .filter_map(|change| change.status.decision())
        .filter(|it| it.across)
        .map(|it| it.cut.tick)
        .collect()
}

/// A query for each round that it has missed would take a round trip each, and under loss it would never catch up.
#[test]
fn a_leader_that_is_behind_asks_once_for_the_rounds_that_it_has_missed() {
    let [first, second, third] = [20.6, 21.1, 21.6].map(Stage::tick_ending);
    assert_eq!(cuts_after_a_slow_query(""), [first, third, third]);
    assert_eq!(cuts_after_a_slow_query("keep_firing_for = '2s'"), [first, second, third]);
}

/// The leader has never heard of these keys, so it must ask for their ids.
#[test]
fn keys_whose_ids_are_withheld_fire_in_time_through_a_lost_answer_or_a_takeover() {
    for (fault_ms, is_takeover) in (0..400).step_by(50).flat_map(|ms| [(ms, false), (ms, true)]) {
        let mut stage = Stage::keyed(3, &format!("{ERRORS}for = '18s'"));
        stage.run_to(16.0);
        (0..60).for_each(|nth| stage.set(2, &format!("customer-{nth}"), [2_000, 1_000]));
        stage.run_to(21.1);
        let mut story = stage.run(fault_ms);
        if is_takeover {
            stage.dead = Some(0);
        } else {
            stage.lost_reports[2] += 1;
        }
        story += &stage.run(21_000);
        assert!(is_takeover || story.contains("spell 60 ids"), "{story}");
        for nth in 0..60 {
            assert_eq!(
                stage.answer_for(&format!("customer-{nth}")),
                Some("FIRING"),
                "{fault_ms} ms: {story}"
            );
        }
    }
}

#[test]
fn a_large_direction_goes_in_pieces_and_its_keys_still_fire_in_time() {
    let mut stage = Stage::with_config(1, &format!("{KEYED_CONFIG}{ERRORS}"));
    stage.set_bounds(Bounds { changes_per_step: 300, ..Bounds::default() });
    set_customers(&mut stage, 0..CUSTOMERS, [[200, 0]; 3]);
    stage.run_to(16.7);
    set_customers(&mut stage, 0..CUSTOMERS, [[1_000, 900], [200, 0], [200, 0]]);
    let said = stage.run(2_200);
    let orders = said.lines().filter(|line| line.contains("c0 →")).flat_map(|line| line.split(" keys"));
    let most = orders.filter_map(|it| it.rsplit(' ').next()?.parse().ok()).max();
    assert!(matches!(most, Some(100..=600)), "{said}");
    assert_eq!(stage.stored_alerts(), CUSTOMERS);
}

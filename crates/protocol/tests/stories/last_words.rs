//! What a leader knows of an absent site outlasts whatever else happens meanwhile.

use safezone_protocol::store::Member;
use safezone_protocol::{Caveat, Gap, Gaps};

use crate::absences::{set_totals, staged, totals};
use crate::incidents::{assert_held_by, bring_back, told};
use crate::stage::Stage;

#[test]
fn a_page_does_not_resolve_without_the_part_of_a_site_that_had_left_before_it() {
    for (config, takes_over) in totals("above = 100").iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut stage = staged(&config.replace("'10s'", "'10m'"), [0, -1_000, 0]);
        set_totals(&mut stage, [500, -1_000, 0]);
        stage.run_to(70.0);
        stage.cut_off.insert((0, 0));
        stage.run_to(90.0);
        set_totals(&mut stage, [500, 200, 0]);
        stage.run_to(105.0);
        if takes_over {
            stage.restore(stage.back_up());
        }
        set_totals(&mut stage, [500, -100, 0]);
        stage.run_to(125.0);
        assert_eq!(told(&stage), ["firing"], "{takes_over} {config}");
        assert_held_by(&stage, 0, config);
        set_totals(&mut stage, [500, -1_000, 0]);
        // Stored sums clear no site that had a part.
        if takes_over {
            bring_back(&mut stage, 0);
        }
        stage.run_to(145.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{takes_over} {config}");
    }
}

#[test]
fn a_site_that_a_new_store_has_never_heard_keeps_its_two_minutes() {
    let events: [fn(&mut Stage); 2] = [
        |stage| stage.edit_fleet(|fleet| _ = fleet.sites[1].labels.insert("region".into(), "eu".into())),
        |stage| stage.restore(stage.back_up()),
    ];
    for (config, event) in totals("below = 270").iter().flat_map(|it| events.map(|event| (it, event))) {
        let mut stage = staged(config, [100; 3]);
        stage.cut_off.insert((0, 0));
        stage.restore(Stage::with_config(1, config).back_up());
        stage.run_to(45.0);
        event(&mut stage);
        stage.run_to(145.0);
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run_to(163.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_takeover_gives_a_new_member_that_has_never_run_no_two_minutes() {
    for config in totals("below = 270") {
        let mut stage = staged(&config, [100; 3]);
        stage.edit_fleet(|fleet| fleet.sites.push(Member::new("site-3".into())));
        stage.run_to(35.0);
        stage.restore(stage.back_up());
        stage.run_to(40.0);
        set_totals(&mut stage, [50, 100, 100]);
        stage.run_to(60.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_full_disk_pages_no_low_total_whose_window_drains_before_the_gap_grows() {
    for (config, restarts) in totals("below = 270").iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut stage = staged(config, [100; 3]);
        let from = Stage::tick_ending(30.0);
        for age in 0..1_500 {
            let (through, is_growing) = (from + age, age >= 100);
            stage.gaps[0] = Gaps::from_iter([Gap {
                cause: Caveat::InputBlocked,
                from,
                through,
                is_growing,
                ..Gap::WHOLE
            }]);
            set_totals(&mut stage, [(100 - i128::from(age)).max(0), 100, 100]);
            match age {
                150 if restarts => stage.stop(0),
                170 if restarts => stage.restart(0),
                1_150 => assert_eq!(told(&stage), [""; 0], "{restarts} {config}"),
                _ => {}
            }
            stage.run(100);
        }
        assert_eq!(told(&stage), ["firing"], "{restarts} {config}");
    }
}

/// See journal/bugs/keyed-sum-resolves-without-a-dead-sites-part.md.
#[test]
fn a_page_does_not_resolve_without_a_part_that_its_site_never_named() {
    let [_, config] = totals("above = 100");
    let mut stage = staged(&config.replace("'10s'", "'10m'"), [0; 3]);
    stage.run_to(50.0);
    set_totals(&mut stage, [20, 0, 0]);
    stage.run_to(70.0);
    stage.cut_off.insert((0, 0));
    stage.run_to(90.0);
    set_totals(&mut stage, [20, 200, 0]);
    stage.run_to(105.0);
    assert_eq!(told(&stage), ["firing"]);
    set_totals(&mut stage, [20, 90, 0]);
    stage.run_to(125.0);
    assert_eq!(told(&stage), ["firing"], "it has resolved");
}

/// See journal/bugs/keyed-sum-resolves-without-a-dead-sites-part.md.
#[test]
#[should_panic(expected = "the page is still open")]
fn a_page_resolves_once_it_is_only_just_back_with_the_part_of_a_site_that_had_left_before_it() {
    let [_, config] = totals("above = 100");
    let mut stage = staged(&config.replace("'10s'", "'10m'"), [0, -1_000, 0]);
    set_totals(&mut stage, [500, -1_000, 0]);
    stage.run_to(70.0);
    stage.cut_off.insert((0, 0));
    stage.run_to(90.0);
    set_totals(&mut stage, [500, 200, 0]);
    stage.run_to(105.0);
    assert_eq!(told(&stage), ["firing"]);
    set_totals(&mut stage, [500, -410, 0]);
    stage.run_to(135.0);
    assert_eq!(told(&stage), ["firing", "resolved"], "the page is still open");
}

#[test]
fn a_new_disk_hides_no_failure_of_a_customer_that_its_site_had_never_had() {
    let mut stage = Stage::keyed(1, &format!("{}window = '10m'", crate::groups::ERRORS));
    stage.keeps_marks = true;
    stage.run_to(40.0);
    stage.logs[0] = safezone_protocol::LogId(8);
    stage.restart(0);
    stage.run_to(60.0);
    for (site, failures) in [0, 600, 0].into_iter().enumerate() {
        stage.set(site, "newcomer", [1_000, failures]);
    }
    stage.run(3_000);
    assert_eq!(told(&stage), ["firing"]);
}

/// Site 0 has nine tenths of a calm customer, which has never needed a floor of it.
/// See journal/bugs/new-disk-hides-a-new-keys-failure.md.
#[test]
#[should_panic(expected = "a healthy customer has paged")]
fn a_new_disk_pages_no_old_customer_for_a_small_failure_elsewhere() {
    let mut stage = Stage::keyed(1, &format!("{}window = '10m'", crate::groups::ERRORS));
    stage.keeps_marks = true;
    stage.set(0, "acme", [18_000, 0]);
    stage.run_to(40.0);
    stage.logs[0] = safezone_protocol::LogId(8);
    stage.set(0, "acme", [600, 0]);
    stage.restart(0);
    stage.run_to(60.0);
    assert_eq!(told(&stage), [""; 0]);
    stage.set(1, "acme", [1_400, 400]);
    stage.run(3_000);
    assert_eq!(told(&stage), [""; 0], "a healthy customer has paged");
}

#[test]
fn a_new_disk_pages_no_customer_for_a_surge_against_its_past() {
    let mut stage = Stage::keyed(1, "value = 'count() / count() offset 20s'\nwindow = '20s'\nabove = 1.8");
    let windows = stage.rules().rules()[0].windows.clone();
    let sums = |now, past| [0, 1].map(|nth| if windows[nth].offset_ticks == 0 { now } else { past });
    stage.keeps_marks = true;
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    for (site, records) in [3_000, 1_000, 1_000].into_iter().enumerate() {
        stage.set(site, "acme", sums(records, records));
    }
    stage.run_to(60.0);
    stage.changes.clear();
    stage.logs[0] = safezone_protocol::LogId(8);
    stage.set(0, "acme", sums(0, 0));
    stage.restart(0);
    for second in 1..=20 {
        stage.run(1_000);
        stage.set(0, "acme", sums(150 * second, 0));
    }
    assert_eq!(told(&stage), [""; 0], "a healthy customer has paged");
}

//! What a leader knows of an absent site outlasts whatever else happens meanwhile.

use safezone_protocol::store::{Member, Stored};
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

/// Every coordinator starts again, on a store that has had no room for any site's sums.
fn take_over_without_words(stage: &mut Stage) {
    stage.restore(Stored { last_sums: [].into(), ..stage.back_up() });
}

/// Site 0 has never been heard, or has only just been missed. The last leader has found the others calm without it.
#[test]
fn a_value_that_crosses_in_a_takeover_does_not_wait_for_a_site_that_was_away_already() {
    for (config, was_heard) in totals("below = 150").iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut stage = staged(config, [100; 3]);
        stage.cut_off.insert((0, 0));
        if !was_heard {
            stage.restore(Stage::with_config(1, config).back_up());
        }
        stage.run_to(41.5);
        set_totals(&mut stage, [100, 60, 60]);
        // The first of these leaders is lost before it has judged anything.
        for ms in [100, 3_000] {
            take_over_without_words(&mut stage);
            stage.run(ms);
        }
        assert_eq!(told(&stage), ["firing"], "{was_heard} {config}");
    }
}

/// The others were calm without site 0 only by the old limit, and the leader may be lost before it has applied the new one.
#[test]
fn a_site_that_was_away_already_explains_the_crossing_of_an_edited_limit_whenever_the_leader_is_lost() {
    for (config, ms) in totals("below = 150").iter().flat_map(|it| [20, 60, 200, 2_000].map(|ms| (it, ms))) {
        let mut stage = staged(config, [100; 3]);
        stage.cut_off.insert((0, 0));
        stage.run_to(50.0);
        stage.apply_rules(&config.replace("150", "270"));
        stage.run(ms);
        take_over_without_words(&mut stage);
        stage.run_to(70.0);
        assert_eq!(told(&stage), [""; 0], "{ms} {config}");
        assert!(ms < 200 || stage.is_unconfirmed(), "{ms} {config}");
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

/// The second part is only just over its site's share of the limit, so the site says that some key has it, and not which.
#[test]
fn a_page_does_not_resolve_without_a_part_that_its_site_never_named() {
    for own in [20, 17] {
        let [_, config] = totals("above = 100");
        let mut stage = staged(&config.replace("'10s'", "'10m'"), [0; 3]);
        stage.run_to(50.0);
        set_totals(&mut stage, [own, 0, 0]);
        stage.run_to(70.0);
        stage.cut_off.insert((0, 0));
        stage.run_to(90.0);
        set_totals(&mut stage, [own, 200, 0]);
        stage.run_to(105.0);
        assert_eq!(told(&stage), ["firing"]);
        set_totals(&mut stage, [own, 90, 0]);
        stage.run_to(125.0);
        assert_eq!(told(&stage), ["firing"], "it has resolved without {own}");
        set_totals(&mut stage, [own, 70, 0]);
        stage.run_to(145.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{own}");
    }
}

/// A site says nothing of a key whose part is within its share of the limit, so both look alike.
#[test]
fn a_dead_site_that_had_said_nothing_of_a_key_counts_as_having_none_of_it() {
    for own in [0, 1] {
        let [_, config] = totals("above = 100");
        let mut stage = staged(&config.replace("'10s'", "'10m'"), [own, 0, 0]);
        stage.cut_off.insert((0, 0));
        for (seconds, others) in [(50.0, 0), (65.0, 200), (70.0, 100)] {
            set_totals(&mut stage, [own, others, 0]);
            stage.run_to(seconds);
        }
        assert_eq!(told(&stage), ["firing", "resolved"], "{own}");
    }
}

/// Site 0 says nothing as its part grows from 500 to 600, so both look alike. Only the second takes the total across.
#[test]
fn a_page_that_is_only_just_back_waits_until_a_dead_sites_floor_has_run_out() {
    for own in [500, 600] {
        let [_, config] = totals("above = 100");
        let mut stage = staged(&config.replace("'10s'", "'10m'"), [0, -1_000, 0]);
        set_totals(&mut stage, [500, -1_000, 0]);
        stage.run_to(60.0);
        set_totals(&mut stage, [own, -1_000, 0]);
        stage.run_to(70.0);
        stage.cut_off.insert((0, 0));
        stage.run_to(90.0);
        set_totals(&mut stage, [own, 200, 0]);
        stage.run_to(105.0);
        set_totals(&mut stage, [own, -410, 0]);
        stage.run_to(135.0);
        assert_held_by(&stage, 0, &config);
        stage.run_to(240.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{own}");
    }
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

/// Its window still lacks most of its downtime as it leaves again, so its old word could fill that.
#[test]
fn a_site_that_was_well_for_a_lease_holds_no_page_when_it_leaves_again() {
    let cases = [(25_000, 10, true), (5_000, 10, false), (25_000, 200, false)];
    for (config, (back_ms, own, ends)) in totals("above = 270").iter().flat_map(|it| cases.map(|c| (it, c))) {
        let mut stage = staged(&config.replace("window = '10s'", "window = '60s'"), [1; 3]);
        set_totals(&mut stage, [900, 900, 1]);
        stage.run_to(40.0);
        stage.stop(0);
        stage.cut_off.insert((1, 0));
        stage.run_to(90.0);
        set_totals(&mut stage, [own, 1, 1]);
        let (from, through) = (Stage::tick_ending(40.0), Stage::tick_ending(90.0));
        stage.gaps[0] = Gaps::from_iter([Gap { from, through, is_nameless: true, ..Gap::WHOLE }]);
        stage.restart(0);
        stage.run(back_ms);
        stage.stop(0);
        stage.run(15_000);
        bring_back(&mut stage, 1);
        stage.run(12_000);
        assert_eq!(told(&stage), ["firing", "resolved"][..1 + usize::from(ends)], "{back_ms} {own} {config}");
    }
}

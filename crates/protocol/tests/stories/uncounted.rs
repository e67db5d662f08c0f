//! Input that no status counts neither opens nor ends a page: that of a site on maintenance, and records that a site never took.

use safezone_protocol::store::{Maintenance, Member};
use safezone_protocol::{Caveat, Gap, Gaps, Part, Status};

use crate::absences::{set_totals, staged, totals};
use crate::incidents::{assert_held_by, bring_back, told};
use crate::stage::Stage;

fn excuse(stage: &mut Stage) {
    let leave = Maintenance { until_unix_ms: u64::MAX, reason: String::new() };
    stage.edit_fleet(|fleet| fleet.sites[0].maintenance = Some(leave));
    stage.run(1_000);
}

fn status(stage: &Stage) -> &Status {
    &stage.changes.iter().rfind(|it| it.group.is_empty()).unwrap().status
}

/// By 80 s, or the next heartbeat of a slow rule, site 0 has been excused, has failed and paged, and has stopped.
fn kept_for_an_excused_site(config: &str) -> Stage {
    let mut stage = staged(config, [1; 3]);
    excuse(&mut stage);
    set_totals(&mut stage, [900, 1, 1]);
    stage.run_to(60.0);
    stage.cut_off.insert((0, 0));
    stage.run_to(if config.contains("\nfor = '1") { 88.0 } else { 80.0 });
    assert!(matches!(status(&stage), Status::Safe(_)), "{config}");
    assert_held_by(&stage, 0, config);
    stage
}

#[test]
fn a_failing_site_that_restarts_on_maintenance_has_one_page() {
    for wait in ["", "for = '5s'", "for = '10s'", "keep_firing_for = '5s'"] {
        for (config, takes_over) in
            totals(&format!("above = 270\n{wait}")).iter().flat_map(|it| [(it, false), (it, true)])
        {
            let mut stage = kept_for_an_excused_site(config);
            if takes_over {
                stage.restore(stage.back_up());
            }
            stage.run_to(90.0);
            set_totals(&mut stage, [0, 1, 1]);
            stage.cut_off.clear();
            stage.note_downtime(0, 30_000);
            stage.restart_with(0, true);
            stage.run(700);
            stage.end_downtime(0);
            set_totals(&mut stage, [900, 1, 1]);
            stage.run_to(130.0);
            assert_eq!(told(&stage), ["firing"], "{takes_over} {config}");
            assert!(matches!(status(&stage), Status::Firing(_)), "{takes_over} {config}");
            set_totals(&mut stage, [1; 3]);
            stage.run_to(150.0);
            assert_eq!(told(&stage), ["firing", "resolved"], "{takes_over} {config}");
            assert!(takes_over || !stage.was_uncertain_since(30.0), "{config}");
        }
    }
}

#[test]
fn a_page_ends_once_its_excused_site_is_back_and_well_or_has_had_two_minutes() {
    for (config, returns) in totals("above = 270").iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut stage = kept_for_an_excused_site(config);
        set_totals(&mut stage, [1; 3]);
        if returns {
            stage.cut_off.clear();
            stage.restart(0);
        }
        stage.run_to(if returns { 85.0 } else { 195.0 });
        assert_eq!(told(&stage), ["firing", "resolved"], "{returns} {config}");
        stage.run(10_000);
        assert_eq!(stage.stored_alerts(), 0, "{returns} {config}");
    }
}

/// A site starts again, and will never have its records from `since` until now.
fn restart_with_a_gap(stage: &mut Stage, site: usize, since: f64, now: f64) {
    stage.run_to(now);
    let (from, through) = (Stage::tick_ending(since), Stage::tick_ending(now));
    stage.gaps[site] =
        Gaps::from_iter([Gap { cause: Caveat::SourceDown, from, through, is_growing: false, ..Gap::WHOLE }]);
    stage.restart_with(site, true);
}

#[test]
fn a_kept_page_stays_open_while_the_gap_of_a_restart_may_hide_its_failure() {
    for config in totals("above = 270") {
        let mut stage = staged(&config.replace("window = '10s'", "window = '30s'"), [1; 3]);
        excuse(&mut stage);
        set_totals(&mut stage, [300, 1, 1]);
        stage.run_to(60.0);
        stage.stop(0);
        set_totals(&mut stage, [200, 1, 1]);
        restart_with_a_gap(&mut stage, 0, 60.0, 72.0);
        stage.run_to(90.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
        stage.run_to(102.0);
        stage.gaps = Default::default();
        stage.run_to(115.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn restarts_on_maintenance_in_a_row_page_no_low_total() {
    for config in totals("below = 270") {
        let mut stage = staged(&config.replace("window = '10s'", "window = '60s'"), [150, 120, 30]);
        for (site, left, totals) in [(0, 32.0, [110, 120, 30]), (1, 52.0, [110, 88, 30])] {
            let leave = Maintenance { until_unix_ms: u64::MAX, reason: String::new() };
            stage.edit_fleet(|fleet| fleet.sites[site].maintenance = Some(leave));
            stage.run_to(left);
            stage.stop(site);
            set_totals(&mut stage, totals);
            restart_with_a_gap(&mut stage, site, left, left + 16.0);
        }
        stage.run_to(85.0);
        assert!(matches!(status(&stage), Status::Firing(_)), "{config}");
        assert_eq!(told(&stage), [""; 0], "{config}");
    }
}

#[test]
fn a_page_that_waits_for_an_excused_site_swallows_no_failure_elsewhere() {
    for config in totals("above = 270") {
        let mut stage = kept_for_an_excused_site(&config);
        stage.run_to(90.0);
        set_totals(&mut stage, [0, 900, 1]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing", "firing", "resolved"], "{config}");
    }
}

fn refuse(stage: &mut Stage, cause: Caveat) {
    let from = Stage::tick_ending(31.0);
    stage.run_to(31.0);
    stage.gaps[0] = Gaps::from_iter([Gap { cause, from, through: from, is_growing: true, ..Gap::WHOLE }]);
    stage.run(2_000);
}

/// Each keeps the records of site 0 from counting.
const LOSSES: [fn(&mut Stage); 5] = [
    |stage| {
        excuse(stage);
        stage.cut_off.insert((0, 0));
    },
    |stage| refuse(stage, Caveat::InputBlocked),
    |stage| refuse(stage, Caveat::LateRecords),
    |stage| refuse(stage, Caveat::SourceDown),
    |stage| refuse(stage, Caveat::AbsentField("status".into())),
];

/// Tells a story of each total that has fired by 50 s for such a loss alone, and has paged nobody.
fn with_a_withheld_page(story: impl Fn(&mut Stage), pages: &[&str]) {
    for config in totals("below = 270") {
        for (nth, lose) in LOSSES.iter().enumerate() {
            let mut stage = staged(&config, [100; 3]);
            lose(&mut stage);
            stage.run_to(42.0);
            set_totals(&mut stage, [0, 100, 100]);
            stage.run_to(50.0);
            assert!(matches!(status(&stage), Status::Firing(_)), "{nth} {config}");
            assert_eq!(told(&stage), [""; 0], "{nth} {config}");
            story(&mut stage);
            assert_eq!(told(&stage), pages, "{nth} {config}");
        }
    }
}

#[test]
fn a_low_total_pages_nobody_for_input_that_does_not_count_even_across_a_takeover() {
    let story = |stage: &mut Stage| {
        stage.restore(stage.back_up());
        stage.run_to(70.0);
        assert!(matches!(status(stage), Status::Firing(_)));
        set_totals(stage, [100; 3]);
        stage.run(2_000);
        (stage.gaps, stage.cut_off) = Default::default();
        stage.restart(0);
        stage.run_to(100.0);
        assert_eq!(stage.stored_alerts(), 0);
    };
    with_a_withheld_page(story, &[]);
}

#[test]
fn it_pages_once_that_has_lasted_for_two_minutes() {
    with_a_withheld_page(|stage| _ = stage.run_to(165.0), &["firing"]);
}

#[test]
fn it_pages_at_once_for_an_outage_at_the_other_sites() {
    let story = |stage: &mut Stage| {
        set_totals(stage, [0, 100, 0]);
        stage.run(3_000);
    };
    with_a_withheld_page(story, &["firing"]);
}

#[test]
fn a_low_total_pages_nobody_while_a_slow_shipper_has_yet_to_find_its_restarted_site() {
    for (config, total) in totals("below = 270").iter().flat_map(|it| [(it, 100), (it, 0)]) {
        let mut stage = staged(config, [100; 3]);
        stage.stop(0);
        set_totals(&mut stage, [0, 100, 100]);
        stage.run_to(45.0);
        stage.note_downtime(0, 15_000);
        stage.restart_with(0, true);
        stage.run_to(50.0);
        assert_eq!(told(&stage), [""; 0], "{config}");
        set_totals(&mut stage, [total, 100, 100]);
        stage.end_downtime(0);
        stage.run_to(58.0);
        assert_eq!(told(&stage).len(), usize::from(total == 0), "{config}");
    }
}

#[test]
fn a_second_restart_pages_no_low_total_while_the_gap_of_the_first_is_in_the_window() {
    for config in totals("below = 270") {
        let mut stage = staged(&config.replace("window = '10s'", "window = '60s'"), [200, 50, 50]);
        stage.stop(0);
        set_totals(&mut stage, [160, 50, 50]);
        restart_with_a_gap(&mut stage, 0, 30.0, 42.0);
        stage.run_to(46.0);
        stage.stop(0);
        set_totals(&mut stage, [60, 50, 50]);
        stage.run_to(76.0);
        stage.note_downtime(0, 30_000);
        stage.restart_with(0, true);
        stage.run(5_000);
        assert!(matches!(status(&stage), Status::Firing(_)), "{config}");
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run_to(180.0);
        assert_eq!(told(&stage), ["firing"], "its shipper has had two minutes: {config}");
    }
}

#[test]
fn a_withheld_page_waits_for_the_shippers_of_a_site_that_has_just_started() {
    for (config, is_found) in totals("below = 270").iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut stage = staged(&config.replace("window = '10s'", "window = '60s'"), [200, 50, 50]);
        stage.stop(0);
        set_totals(&mut stage, [160, 50, 50]);
        restart_with_a_gap(&mut stage, 0, 30.0, 42.0);
        stage.run_to(46.0);
        stage.stop(0);
        set_totals(&mut stage, [120, 50, 50]);
        let (from, through) = (Stage::tick_ending(30.0), Stage::tick_ending(58.0));
        let gaps = |is_growing| {
            Gaps::from_iter([Gap { cause: Caveat::SourceDown, from, through, is_growing, ..Gap::WHOLE }])
        };
        stage.run_to(58.0);
        stage.gaps[0] = gaps(true);
        stage.restart_with(0, true);
        stage.run(700);
        stage.gaps[0] = gaps(!is_found);
        stage.run(3_000);
        assert_eq!(told(&stage), [""; 0], "its return has paged: {config}");
        if !is_found {
            stage.run_to(170.0);
            assert_eq!(told(&stage), ["firing"], "{config}");
        }
    }
}

#[test]
fn a_quick_restart_does_not_stretch_an_earlier_gap_over_a_true_fall() {
    let config = totals("below = 270")[0].replace("window = '10s'", "window = '60s'");
    let mut stage = staged(&config, [200, 50, 50]);
    let (from, through) = (Stage::tick_ending(30.0), Stage::tick_ending(31.0));
    stage.gaps[0] =
        Gaps::from_iter([Gap { cause: Caveat::SourceDown, from, through, is_growing: false, ..Gap::WHOLE }]);
    stage.run_to(60.0);
    stage.restart_with(0, true);
    stage.run(2_000);
    set_totals(&mut stage, [100, 50, 50]);
    stage.run(3_000);
    assert_eq!(told(&stage), ["firing"]);
}

#[test]
fn a_site_in_a_crash_loop_does_not_hide_its_failure() {
    for config in totals("above = 270") {
        for (clear_ms, gap_ms) in [(300, 200), (300, 400), (200, 600), (600, 200), (500, 400)] {
            let mut stage = staged(&config, [1; 3]);
            for nth in 0..40 {
                let from = Stage::tick_ending(30.0) + nth * (clear_ms + gap_ms) / 100;
                stage.gaps[0] = Gaps::default();
                stage.stop(0);
                stage.restart_with(0, true);
                set_totals(&mut stage, [if nth < 10 { 1 } else { 900 }, 1, 1]);
                stage.run(clear_ms);
                stage.gaps[0].add(Gap {
                    cause: Caveat::SourceDown,
                    from,
                    through: from,
                    is_growing: true,
                    ..Gap::WHOLE
                });
                stage.run(gap_ms);
            }
            assert_eq!(told(&stage), ["firing"], "{clear_ms} {gap_ms} {config}");
        }
    }
}

#[test]
fn restarts_that_overlap_page_no_low_total() {
    for (config, offset_ms) in
        totals("below = 150").iter().flat_map(|it| (0..1_500).step_by(300).map(move |ms| (it, ms)))
    {
        let mut stage = staged(config, [100, 100, 0]);
        stage.run(offset_ms);
        for site in 0..2 {
            stage.stop(site);
            stage.run(6_000);
        }
        for (site, totals) in [(0, [0, 100, 0]), (1, [100, 0, 0])] {
            set_totals(&mut stage, totals);
            stage.note_downtime(site, 12_000);
            stage.restart_with(site, true);
            stage.run(700);
            stage.end_downtime(site);
            set_totals(&mut stage, [100, 100, 0]);
            stage.run(4_000);
        }
        assert_eq!(told(&stage), [""; 0], "{offset_ms} {config}");
    }
}

#[test]
fn an_outage_that_an_ended_gap_cannot_explain_pages_by_its_deadline() {
    let config = totals("below = 270")[0].replace("window = '10s'", "window = '60s'");
    let mut stage = staged(&config, [240, 30, 30]);
    stage.stop(0);
    set_totals(&mut stage, [160, 30, 30]);
    restart_with_a_gap(&mut stage, 0, 30.0, 50.0);
    stage.run_to(70.0);
    assert_eq!(told(&stage), [""; 0]);
    set_totals(&mut stage, [80, 30, 30]);
    stage.run(5_000);
    assert_eq!(told(&stage), ["firing"], "the outage has not paged");
}

#[test]
fn a_page_stays_withheld_once_its_site_is_missing() {
    let story = |stage: &mut Stage| {
        stage.cut_off.insert((0, 0));
        stage.edit_fleet(|fleet| fleet.sites[0].maintenance = None);
        stage.run_to(80.0);
    };
    with_a_withheld_page(story, &[]);
}

/// A dead service and its dead shipper give a site the same silence.
#[test]
fn an_outage_that_takes_a_sites_sources_down_pages_after_unseen_for() {
    for config in totals("below = 270\nunseen_for = '30s'") {
        let mut stage = staged(&config, [200, 50, 50]);
        refuse(&mut stage, Caveat::SourceDown);
        for second in 3..=28 {
            set_totals(&mut stage, [200 - 20 * second.min(10) + 10, 50, 50]);
            stage.run(1_000);
        }
        assert!(matches!(status(&stage), Status::Firing(_)), "{config}");
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run(5_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_small_source_that_is_down_is_no_outage_of_its_whole_site() {
    for config in totals("below = 270") {
        let mut stage = staged(&config, [200, 50, 50]);
        refuse(&mut stage, Caveat::SourceDown);
        for second in 3..=20 {
            set_totals(&mut stage, [200 - 4 * second.min(10), 50, 50]);
            stage.run(1_000);
        }
        assert!(matches!(status(&stage), Status::Firing(_)), "{config}");
        assert_eq!(told(&stage), [""; 0], "a dead source has paged: {config}");
    }
}

#[test]
fn a_page_that_refused_records_have_put_off_waits_out_its_for_once_the_last_word_has_run_out() {
    for config in totals("below = 270\nfor = '30s'") {
        let mut stage = staged(&config, [100; 3]);
        refuse(&mut stage, Caveat::InputBlocked);
        set_totals(&mut stage, [0, 100, 100]);
        stage.run_to(180.0);
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run_to(201.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_wait_goes_on_while_its_failing_site_restarts_on_maintenance() {
    for config in totals("above = 270\nfor = '45s'") {
        let mut stage = staged(&config.replace("window = '10s'", "window = '2m'"), [1; 3]);
        excuse(&mut stage);
        set_totals(&mut stage, [900, 1, 1]);
        stage.run_to(52.0);
        stage.stop(0);
        stage.run_to(70.0);
        assert!(!stage.was_uncertain_since(30.0), "{config}");
        stage.restart_with(0, true);
        stage.run_to(75.0);
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.run_to(96.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_wait_goes_on_when_its_failure_moves_off_a_site_that_is_drained() {
    for config in totals("above = 270\nfor = '45s'") {
        let mut stage = staged(&config.replace("window = '10s'", "window = '2m'"), [1; 3]);
        excuse(&mut stage);
        set_totals(&mut stage, [900, 1, 1]);
        stage.run_to(52.0);
        stage.stop(0);
        stage.run_to(70.0);
        set_totals(&mut stage, [0, 900, 1]);
        stage.run_to(96.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_wait_ends_once_an_excused_sites_records_have_left_the_window() {
    for config in totals("above = 270\nfor = '45s'") {
        let mut stage = staged(&config, [1; 3]);
        excuse(&mut stage);
        set_totals(&mut stage, [900, 1, 1]);
        stage.run_to(52.0);
        stage.stop(0);
        stage.run_to(90.0);
        set_totals(&mut stage, [0, 900, 1]);
        stage.run_to(110.0);
        assert_eq!(told(&stage), [""; 0], "{config}");
    }
}

/// For all that is known of the first failure, it left the window just after its site did.
/// See journal/bugs/maintenance-restarts-a-wait.md.
#[test]
#[should_panic(expected = "two short failures have paged")]
fn a_failure_elsewhere_does_not_join_the_wait_of_an_excused_site() {
    for config in totals("above = 270\nfor = '45s'") {
        let mut stage = staged(&config.replace("window = '10s'", "window = '30s'"), [1; 3]);
        excuse(&mut stage);
        set_totals(&mut stage, [9_000, 1, 1]);
        stage.run_to(56.0);
        stage.stop(0);
        stage.run_to(75.0);
        set_totals(&mut stage, [0, 9_000, 1]);
        stage.run_to(110.0);
        assert_eq!(told(&stage), [""; 0], "two short failures have paged: {config}");
        stage.run_to(141.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

/// See journal/bugs/returning-site-pages-a-low-total.md.
#[test]
fn a_low_total_pages_nobody_as_a_returning_site_turns_its_backlog_away() {
    for config in totals("below = 270") {
        let mut stage = staged(&config.replace("window = '10s'", "window = '60s'"), [100; 3]);
        stage.stop(0);
        stage.run_to(75.0);
        let (from, through) = (Stage::tick_ending(30.0), Stage::tick_ending(75.0));
        stage.gaps[0] = Gaps::from_iter([Gap {
            cause: Caveat::SourceDown,
            from,
            through,
            is_growing: false,
            ..Gap::WHOLE
        }]);
        set_totals(&mut stage, [25, 100, 100]);
        stage.restart_with(0, true);
        stage.run_to(77.0);
        let from = Stage::tick_ending(77.0);
        stage.gaps[0].add(Gap {
            cause: Caveat::LateRecords,
            from,
            through: from,
            is_growing: true,
            ..Gap::WHOLE
        });
        stage.run_to(90.0);
        assert!(matches!(status(&stage), Status::Firing(_)), "{config}");
        assert_eq!(told(&stage), [""; 0], "its return has paged: {config}");
    }
}

#[test]
fn an_excused_sites_absence_is_no_part_of_a_pages_wait() {
    for (config, takes_over) in
        totals("below = 270\nfor = '60s'").iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut stage = staged(config, [100; 3]);
        LOSSES[0](&mut stage);
        stage.run_to(70.0);
        set_totals(&mut stage, [100, 100, 0]);
        stage.run_to(85.0);
        if takes_over {
            stage.restore(stage.back_up());
        }
        stage.run_to(129.0);
        assert!(matches!(status(&stage), Status::Firing(_)), "{takes_over} {config}");
        assert_eq!(told(&stage), [""; 0], "{takes_over} {config}");
        stage.run_to(150.0);
        assert_eq!(told(&stage), ["firing"], "{takes_over} {config}");
    }
}

#[test]
fn an_excused_site_that_was_seen_to_recover_holds_no_page() {
    for config in totals("above = 270\nkeep_firing_for = '30s'") {
        let mut stage = staged(&config, [1; 3]);
        excuse(&mut stage);
        set_totals(&mut stage, [900, 1, 1]);
        stage.run_to(60.0);
        set_totals(&mut stage, [1; 3]);
        stage.run_to(72.0);
        stage.stop(0);
        stage.run_to(95.0);
        assert_eq!(told(&stage), ["firing", "resolved"], "{config}");
    }
}

#[test]
fn a_site_that_refuses_records_hides_no_fall_that_the_others_show() {
    for config in totals("below = 90") {
        let mut stage = staged(&config, [100; 3]);
        refuse(&mut stage, Caveat::InputBlocked);
        set_totals(&mut stage, [0, 100, 100]);
        stage.run_to(50.0);
        set_totals(&mut stage, [0, 20, 20]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_withheld_page_waits_out_its_for() {
    for config in totals("below = 270\nfor = '8s'") {
        let mut stage = staged(&config, [100; 3]);
        LOSSES[0](&mut stage);
        stage.run_to(60.0);
        for (total, ms, pages) in [(0, 4_000, 0), (100, 4_000, 0), (0, 7_000, 0), (0, 4_000, 1)] {
            set_totals(&mut stage, [100, 100, total]);
            stage.run(ms);
            assert_eq!(told(&stage).len(), pages, "{config}");
        }
    }
}

#[test]
fn a_member_that_has_never_run_puts_off_a_low_total_for_only_a_lease() {
    for config in totals("below = 270") {
        let mut stage = staged(&config, [100; 3]);
        stage.edit_fleet(|fleet| fleet.sites.push(Member::new("site-3".into())));
        stage.run_to(40.0);
        set_totals(&mut stage, [50, 100, 100]);
        stage.run_to(55.0);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_stopped_source_holds_its_page_under_a_window_that_is_shorter_than_a_heartbeat() {
    for config in totals("above = 270") {
        let mut stage = staged(&config.replace("window = '10s'", "window = '2s'"), [1; 3]);
        set_totals(&mut stage, [900, 1, 1]);
        stage.run_to(40.0);
        for age in 0..600 {
            let (from, through) = (Stage::tick_ending(40.0), Stage::tick_ending(40.0) + age);
            stage.gaps[0] = Gaps::from_iter([Gap {
                cause: Caveat::SourceDown,
                from,
                through,
                is_growing: true,
                ..Gap::WHOLE
            }]);
            set_totals(&mut stage, [(900 - 45 * i128::from(age)).max(0), 1, 1]);
            stage.run(100);
        }
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_restart_on_maintenance_repeats_no_page_beside_a_missing_bystander() {
    for config in totals("above = 270") {
        let mut stage = kept_for_an_excused_site(&config);
        stage.stop(2);
        stage.run_to(100.0);
        set_totals(&mut stage, [0, 1, 1]);
        stage.cut_off.clear();
        stage.note_downtime(0, 40_000);
        stage.restart_with(0, true);
        stage.run(700);
        stage.end_downtime(0);
        set_totals(&mut stage, [900, 1, 1]);
        stage.run(5_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

#[test]
fn a_restart_puts_off_the_page_of_a_real_fall_for_only_a_lease() {
    for config in totals("below = 270") {
        let mut stage = staged(&config.replace("window = '10s'", "window = '60s'"), [100; 3]);
        stage.stop(0);
        stage.run_to(45.0);
        stage.restart_with(0, true);
        stage.run_to(55.0);
        set_totals(&mut stage, [60, 100, 100]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing"], "{config}");
    }
}

/// Site 0 is at fault, and comes back from 30 s without records. Its shipper, which is no source, takes so long to find it.
fn assert_one_page_through_a_return(has_restarted: bool, retry_ms: u64) {
    for config in totals("above = 270") {
        let mut stage = staged(&config, [0, 100, 100]);
        stage.span = Some(safezone_protocol::Span { first: 1, last: 1 });
        set_totals(&mut stage, [100; 3]);
        stage.run_to(45.0);
        stage.cut_off.insert((0, 0));
        set_totals(&mut stage, [50, 100, 100]);
        stage.run_to(75.0);
        stage.note_downtime(0, 30_000);
        if has_restarted {
            stage.cut_off.clear();
            stage.restart_with(0, true);
        } else {
            bring_back(&mut stage, 0);
        }
        stage.run(retry_ms);
        stage.end_downtime(0);
        set_totals(&mut stage, [100; 3]);
        stage.run(5_000);
        assert_eq!(told(&stage), ["firing"], "its return has resolved the page: {config}");
    }
}

#[test]
fn a_paused_site_resolves_no_page_before_its_shippers_have_caught_up() {
    assert_one_page_through_a_return(false, 700);
}

#[test]
fn a_restarted_site_resolves_no_page_before_a_slow_shipper_has_found_it() {
    assert_one_page_through_a_return(true, 5_000);
}

#[test]
fn a_paused_site_pages_nobody_before_its_shippers_have_caught_up() {
    for config in totals("below = 270") {
        let mut stage = staged(&config, [100; 3]);
        stage.cut_off.insert((0, 0));
        set_totals(&mut stage, [0, 100, 100]);
        stage.run_to(60.0);
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.note_downtime(0, 30_000);
        bring_back(&mut stage, 0);
        stage.run(700);
        stage.end_downtime(0);
        set_totals(&mut stage, [100; 3]);
        stage.run(5_000);
        assert_eq!(told(&stage), [""; 0], "its return has paged: {config}");
    }
}

#[test]
fn a_paused_site_pages_no_low_total_although_it_learns_of_a_dead_source_only_after_its_return() {
    for (config, after_ms) in totals("below = 270").iter().flat_map(|it| [(it, 300), (it, 600)]) {
        let mut stage = staged(config, [100; 3]);
        stage.cut_off.insert((0, 0));
        set_totals(&mut stage, [0, 100, 100]);
        stage.run_to(45.0);
        stage.note_downtime(0, 15_000);
        bring_back(&mut stage, 0);
        stage.run(after_ms);
        stage.end_downtime(0);
        let (from, through) = (Stage::tick_ending(30.0), Stage::tick_ending(45.0));
        stage.gaps[0] = Gaps::from_iter([Gap {
            cause: Caveat::SourceDown,
            from,
            through,
            is_growing: true,
            ..Gap::WHOLE
        }]);
        stage.run_to(52.0);
        assert!(matches!(status(&stage), Status::Firing(_)), "{after_ms} {config}");
        assert_eq!(told(&stage), [""; 0], "its return has paged: {after_ms} {config}");
        set_totals(&mut stage, [0, 100, 0]);
        stage.run(3_000);
        assert_eq!(told(&stage), ["firing"], "{after_ms} {config}");
    }
}

#[test]
fn a_paused_site_takes_no_share_across_before_its_shippers_have_caught_up() {
    assert_no_share_pages_at_a_return(700);
}

#[test]
fn a_returning_site_takes_no_share_across_while_its_window_fills() {
    assert_no_share_pages_at_a_return(4_000);
}

/// Site 0 has the good records, and lacks them for so long after its return.
fn assert_no_share_pages_at_a_return(empty_ms: u64) {
    let plain = "fields.x.type = 'number'\n[[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 0.1".to_owned();
    for config in [plain, format!("{}{}", crate::stage::KEYED_CONFIG, crate::groups::ERRORS)] {
        let set = |stage: &mut Stage, good| {
            for (site, sums) in [[good, 0], [1_000, 150], [1_000, 150]].into_iter().enumerate() {
                stage.windows[site] = sums;
                stage.set(site, "acme", sums);
            }
        };
        let mut stage = Stage::with_config(1, &config);
        set(&mut stage, 40_000);
        stage.run_to(40.0);
        stage.changes.clear();
        stage.cut_off.insert((0, 0));
        set(&mut stage, 0);
        stage.run_to(70.0);
        assert_eq!(told(&stage), [""; 0], "{config}");
        stage.note_downtime(0, 600_000);
        bring_back(&mut stage, 0);
        stage.run(empty_ms);
        stage.end_downtime(0);
        set(&mut stage, 40_000);
        stage.run(5_000);
        assert_eq!(told(&stage), [""; 0], "its return has paged: {config}");
    }
}

#[test]
fn a_gap_takes_no_short_window_above_a_long_one() {
    let (mut stage, set) = with_a_gap_in_the_long_window();
    set(&mut stage, 100, 250);
    stage.run_to(122.0);
    assert!(matches!(status(&stage), Status::Firing(_)));
    assert_eq!(told(&stage), [""; 0], "the gap has paged");
}

#[test]
fn a_surge_pages_by_its_deadline_once_it_is_across_with_the_gap_filled() {
    let (mut stage, set) = with_a_gap_in_the_long_window();
    set(&mut stage, 170, 420);
    stage.run_to(122.0);
    assert_eq!(told(&stage), [""; 0]);
    set(&mut stage, 270, 520);
    stage.run(3_000);
    assert_eq!(told(&stage), ["firing"]);
}

/// A stage of a rule that compares 10 s with a minute, and the way to set each site's counts of those.
fn with_a_gap_in_the_long_window() -> (Stage, impl Fn(&mut Stage, i128, i128)) {
    let config = "[[rule]]\nname = 'r'\nvalue = 'rate()[10s] / rate()'\nwindow = '1m'\nabove = 1.8";
    let mut stage = Stage::with_config(1, config);
    let windows = stage.rules().rules()[0].windows.clone();
    let set = move |stage: &mut Stage, short, long| {
        stage.windows = [[0, 1].map(|nth| if windows[nth].ticks == 100 { short } else { long }); 3];
    };
    set(&mut stage, 100, 600);
    stage.run_to(70.0);
    stage.changes.clear();
    let (from, through) = (Stage::tick_ending(70.0), Stage::tick_ending(105.0));
    for (is_growing, seconds) in [(true, 105.0), (false, 116.0)] {
        let through = if is_growing { from } else { through };
        stage.gaps.fill(Gaps::from_iter([Gap { from, through, is_growing, ..Gap::WHOLE }]));
        stage.run_to(seconds);
    }
    (stage, set)
}

#[test]
fn a_page_goes_on_while_its_status_waits_out_its_for_again_after_a_maintenance() {
    for (wait, deadline_ms) in [("9s", 12_000), ("15s", 35_000)] {
        let configs = totals(&format!("above = 270\nfor = '{wait}'"));
        for (config, takes_over) in configs.iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut stage = kept_for_an_excused_site(config);
            if takes_over {
                stage.restore(stage.back_up());
                stage.run(5_000);
            }
            bring_back(&mut stage, 0);
            stage.run(deadline_ms);
            assert_eq!(told(&stage), ["firing"], "{takes_over} {config}");
            assert!(matches!(status(&stage), Status::Firing(_)), "{takes_over} {config}");
        }
    }
}

#[test]
fn a_failure_elsewhere_waits_out_its_for_although_a_page_is_kept() {
    for (config, returns) in totals("above = 270\nfor = '9s'").iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut stage = kept_for_an_excused_site(config);
        set_totals(&mut stage, [1; 3]);
        stage.run(3_000);
        set_totals(&mut stage, [1, 900, 1]);
        if returns {
            bring_back(&mut stage, 0);
        }
        stage.run(8_000);
        assert!(matches!(status(&stage), Status::Safe(_)), "{returns} {config}");
    }
}

/// A stage of a rule that compares 20 s with the 20 s before, and the way to set site 0's counts of those.
fn with_a_past(limit: &str) -> (Stage, impl Fn(&mut Stage, i128, i128)) {
    let config =
        format!("[[rule]]\nname = 'r'\nvalue = 'count() / count() offset 20s'\nwindow = '20s'\n{limit}");
    let mut stage = Stage::with_config(1, &config);
    let windows = stage.rules().rules()[0].windows.clone();
    stage.windows = [[1; 2]; 3];
    (stage, move |stage: &mut Stage, now, past| {
        stage.windows[0] = [0, 1].map(|nth| if windows[nth].offset_ticks == 0 { now } else { past });
    })
}

#[test]
fn a_surge_over_a_past_that_begins_before_all_input_pages_only_once_some_site_has_that_past() {
    let (mut stage, set) = with_a_past("above = 1.8");
    stage.run_to(30.0);
    stage.changes.clear();
    for input in &mut stage.input {
        input.sources.young_since = Some(Stage::tick_ending(5.0));
    }
    stage.run(2_000);
    set(&mut stage, 2_000, 700);
    stage.run_to(44.0);
    assert!(matches!(status(&stage), Status::Firing(_)));
    assert_eq!(told(&stage), [""; 0]);
    stage.run_to(48.0);
    assert_eq!(told(&stage), ["firing"]);
}

#[test]
fn a_refusal_pages_no_fall_against_the_past_as_its_gap_begins_to_grow() {
    let (mut stage, set) = with_a_past("below = 0.8");
    set(&mut stage, 2_000, 2_000);
    stage.run_to(60.0);
    stage.changes.clear();
    let from = Stage::tick_ending(60.0);
    for age in 0..150 {
        let (through, is_growing) = (from + age, age >= 100);
        stage.gaps[0] =
            Gaps::from_iter([Gap { cause: Caveat::InputBlocked, from, through, is_growing, ..Gap::WHOLE }]);
        set(&mut stage, 2_000 - 10 * i128::from(age), 2_000);
        stage.run(100);
    }
    assert!(matches!(status(&stage), Status::Firing(_)));
    assert_eq!(told(&stage), [""; 0]);
}

#[test]
fn a_gap_from_before_a_rule_had_a_past_pages_nobody_an_offset_later() {
    assert_eq!(told_an_offset_after_a_gap(2_000), [""; 0], "the gap has paged");
}

#[test]
fn a_true_surge_over_a_past_with_such_a_gap_pages() {
    assert_eq!(told_an_offset_after_a_gap(4_000), ["firing"]);
}

/// The past had 2,000 records, of which a gap took 1,300.
fn told_an_offset_after_a_gap(records: i128) -> Vec<&'static str> {
    let (mut stage, set) = with_a_past("above = 1.8");
    stage.windows = [[0; 2]; 3];
    set(&mut stage, 2_000, 0);
    stage.run_to(30.0);
    let (from, through) = (Stage::tick_ending(30.0), Stage::tick_ending(43.0));
    stage.gaps[0] = Gaps::from_iter([Gap {
        cause: Caveat::SourceDown,
        from,
        through: from,
        is_growing: true,
        ..Gap::WHOLE
    }]);
    stage.run_to(43.0);
    stage.gaps[0] =
        Gaps::from_iter([Gap { cause: Caveat::SourceDown, from, through, is_growing: false, ..Gap::WHOLE }]);
    set(&mut stage, 700, 2_000);
    stage.run_to(63.0);
    stage.changes.clear();
    set(&mut stage, records, 700);
    stage.run(3_000);
    told(&stage)
}

#[test]
fn a_fall_against_the_past_pages_although_a_source_of_its_site_is_down() {
    assert_fall_pages_in_a_gap(Caveat::SourceDown);
}

#[test]
fn a_fall_against_the_past_pages_although_its_site_refuses_some_records() {
    assert_fall_pages_in_a_gap(Caveat::LateRecords);
}

#[test]
fn a_dead_source_pages_no_fall_against_the_past() {
    let (mut stage, set) = with_a_past("below = 0.75");
    stage.windows = [[1_100; 2]; 3];
    set(&mut stage, 1_800, 1_800);
    stage.run_to(30.0);
    stage.changes.clear();
    refuse(&mut stage, Caveat::SourceDown);
    for second in 3..=20 {
        set(&mut stage, 1_800 - 90 * second, 1_800);
        stage.run(1_000);
    }
    assert!(matches!(status(&stage), Status::Firing(_)));
    assert_eq!(told(&stage), [""; 0], "a dead source has paged");
}

/// Site 0 lacks a small part of its input, and then all of its traffic truly stops.
fn assert_fall_pages_in_a_gap(cause: Caveat) {
    let (mut stage, set) = with_a_past("below = 0.75");
    stage.windows = [[1_100; 2]; 3];
    set(&mut stage, 1_800, 1_800);
    stage.run_to(30.0);
    stage.changes.clear();
    let (from, part) = (Stage::tick_ending(30.0), Part::of(0.1));
    stage.gaps[0] =
        Gaps::from_iter([Gap { cause, from, through: from, is_growing: true, part, ..Gap::WHOLE }]);
    stage.run_to(50.0);
    set(&mut stage, 0, 1_800);
    stage.run_to(70.0);
    assert!(matches!(status(&stage), Status::Firing(_)));
    assert_eq!(told(&stage), ["firing"], "the fall has not paged");
}

#[test]
fn a_gap_pages_no_calm_key_for_a_fall_against_the_past() {
    let rule = "value = 'count() / count() offset 20s'\nwindow = '20s'\nbelow = 0.75";
    let mut stage = Stage::with_config(1, &format!("{}{rule}", crate::stage::KEYED_CONFIG));
    let windows = stage.rules().rules()[0].windows.clone();
    let sums = |now| [0, 1].map(|nth| if windows[nth].offset_ticks == 0 { now } else { 1_000 });
    stage.customers.iter_mut().for_each(|customers| customers.clear());
    (0..3).for_each(|site| stage.set(site, "acme", sums(1_000)));
    stage.run_to(60.0);
    stage.changes.clear();
    stage.stop(0);
    stage.set(0, "acme", sums(100));
    stage.run_to(77.0);
    assert_eq!(told(&stage), [""; 0]);
    restart_with_a_gap(&mut stage, 0, 60.0, 78.0);
    stage.run(5_000);
    assert_eq!(told(&stage), [""; 0], "the gap has paged");
}

#[test]
fn a_page_that_was_kept_through_maintenance_resolves_beside_a_bystanders_dead_source() {
    let mut stage = kept_for_an_excused_site(&totals("above = 270")[0]);
    let from = Stage::tick_ending(80.0);
    stage.gaps[1] = Gaps::from_iter([Gap {
        cause: Caveat::SourceDown,
        from,
        through: from,
        is_growing: true,
        ..Gap::WHOLE
    }]);
    stage.run_to(85.0);
    bring_back(&mut stage, 0);
    stage.run_to(100.0);
    assert_eq!(told(&stage), ["firing"]);
    set_totals(&mut stage, [1; 3]);
    stage.run_to(130.0);
    assert_eq!(told(&stage), ["firing", "resolved"], "a bystander holds the page");
}

#[test]
fn a_quick_restart_just_after_a_pause_pages_no_low_total() {
    let [paused, restarted] = [false, true].map(|restarts| {
        let mut stage = staged(&totals("below = 270")[0], [100; 3]);
        stage.cut_off.insert((0, 0));
        set_totals(&mut stage, [0, 100, 100]);
        stage.run_to(45.0);
        stage.note_downtime(0, 15_000);
        bring_back(&mut stage, 0);
        stage.run(100);
        if restarts {
            stage.stop(0);
            stage.run(200);
            stage.restart_with(0, true);
        }
        stage.run(200);
        let (from, through) = (Stage::tick_ending(30.0), Stage::tick_ending(45.0));
        stage.gaps[0] = Gaps::from_iter([Gap {
            cause: Caveat::SourceDown,
            from,
            through,
            is_growing: true,
            ..Gap::WHOLE
        }]);
        stage.run_to(52.0);
        assert!(matches!(status(&stage), Status::Firing(_)), "{restarts}");
        told(&stage).len()
    });
    assert_eq!(paused, 0);
    assert_eq!(restarted, 0, "its restart has paged");
}

#[test]
fn a_site_that_leaves_with_a_hole_is_no_fall_of_the_others() {
    for config in totals("below = 1000") {
        let mut stage = staged(&config, [100, 200, 710]);
        stage.note_downtime(2, 100);
        stage.run(15_000);
        stage.cut_off.extend([(1, 0), (2, 0)]);
        stage.run(30_000);
        assert_eq!(told(&stage), [""; 0], "{config}");
    }
}

#[test]
fn a_hole_adds_nothing_to_a_last_word_that_has_as_many_records_as_before() {
    for config in totals("above = 10") {
        let mut stage = staged(&config, [-500, 100, 400]);
        stage.note_downtime(2, 100);
        stage.run(5_000);
        stage.cut_off.extend([(0, 0), (2, 0)]);
        stage.run(30_000);
        assert_eq!(told(&stage), [""; 0], "{config}");
    }
}

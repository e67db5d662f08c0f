//! A restore begins a generation, in which every alert is judged afresh.

use safezone_protocol::store::{Maintenance, Stored};
use safezone_protocol::{AlertId, Epoch, FleetId, Group, Recall, SiteId, Witnessed};

use crate::groups::{ERRORS, FAILING, HEALTHY};
use crate::stage::{CALM, SKEWED, Stage, config};

/// An entropy of 0.88 is between a limit of 0.8 and a `recover_at` of 0.95.
const BETWEEN: [i128; 2] = [70_000, 30_000];

/// The ids of the incidents that have opened.
fn opened(stage: &Stage) -> Vec<Epoch> {
    stage
        .changes
        .iter()
        .filter_map(|it| it.incident.map(|incident| incident.id).filter(|id| *id == it.epoch))
        .collect()
}

fn plain() -> AlertId {
    AlertId::of_rule("concentration")
}

fn customer(name: &str) -> AlertId {
    AlertId { rule: "by-customer".into(), group: Group([("customer".into(), name.into())].into()) }
}

/// A fleet whose rule has these options and has just paged, with the store as it was when empty, before the incident, and during it.
fn paged(coordinators: u8, options: &str) -> (Stage, [Stored; 3]) {
    let mut stage = Stage::with_config(coordinators, &config("10s", options));
    stage.keeps_marks = true;
    let empty = stage.back_up();
    stage.run(5_000);
    let before = stage.back_up();
    stage.windows[1] = SKEWED;
    stage.run(5_000);
    let during = stage.back_up();
    // A plain restart leaves a change that every backup lacks.
    stage.restore(stage.back_up());
    stage.run(5_000);
    assert_eq!((opened(&stage).len(), stage.back_up().generation()), (1, before.generation()));
    stage.changes.clear();
    (stage, [empty, before, during])
}

fn forget_at_the_sites(stage: &mut Stage) {
    stage.witnessed = Default::default();
    (0..3).for_each(|site| stage.restart(site));
}

#[test]
fn what_is_across_pages_once_more_under_the_same_fleet_id_whoever_remembers_the_store() {
    let cases = [(1, None), (1, Some(0)), (3, None), (3, Some(0)), (3, Some(2))];
    for ((coordinators, remembering), which) in
        cases.into_iter().flat_map(|it| (0..3).map(move |nth| (it, nth)))
    {
        let (mut stage, backups) = paged(coordinators, "");
        let old = stage.back_up();
        if let Some(id) = remembering {
            stage.remembering.push(id);
            forget_at_the_sites(&mut stage);
        }
        stage.restore(backups[which].clone());
        let mut transcript = stage.run(4_000);
        let new = stage.back_up().generation().clone();
        let case = format!("{coordinators}, {remembering:?}, {which}");
        assert!(new.is_restore() && new.began > old.epoch, "{case}: {transcript}");
        assert_eq!((new.fleet, opened(&stage).len()), (old.generation().fleet, 1), "{case}: {transcript}");
        assert!(opened(&stage)[0] > new.began && !stage.back_up().may_end_older_page(&plain()));

        // Neither a restart nor the sites' word, after a coordinator's, begins another.
        stage.restore(stage.back_up());
        transcript += &stage.run(15_000);
        assert_eq!(
            (stage.back_up().generation().began, opened(&stage).len()),
            (new.began, 1),
            "{case}: {transcript}"
        );
    }
}

#[test]
fn a_plain_restart_is_no_restore_although_every_coordinator_remembers_the_store() {
    let (mut stage, _) = paged(3, "");
    stage.remembering = vec![0, 1, 2];
    stage.restore(stage.back_up());
    stage.run(6_000);
    assert_eq!((stage.back_up().generation().is_restore(), opened(&stage)), (false, Vec::new()));
}

#[test]
fn a_second_restore_of_the_same_backup_begins_another_generation() {
    let (mut stage, [_, before, _]) = paged(1, "");
    let began = [(); 2].map(|()| {
        stage.restore(before.clone());
        stage.run(5_000);
        stage.back_up().generation().began
    });
    assert!(began[0] < began[1] && opened(&stage).len() == 2, "{began:?}");
}

#[test]
fn an_old_page_may_end_only_once_its_alert_has_been_back_past_recover_at_for_keep_firing_for() {
    let (mut stage, [_, _, during]) = paged(1, "recover_at = 0.95\nkeep_firing_for = '20s'");
    stage.windows = [BETWEEN; 3];
    stage.run(4_000);
    stage.restore(during);
    let mut transcript = stage.run(40_000);
    stage.windows = [CALM; 3];
    transcript += &stage.run(19_000);
    assert!(!transcript.contains("SAFE") && opened(&stage).is_empty(), "{transcript}");
    assert!(!stage.back_up().may_end_older_page(&plain()) && !stage.back_up().may_end_all_older_pages());
    assert!(stage.run(15_000).contains("SAFE"));
    assert!(stage.back_up().may_end_older_page(&plain()) && stage.back_up().may_end_all_older_pages());
}

#[test]
fn keep_firing_for_counts_from_when_the_last_site_is_heard_after_a_restore() {
    let (mut stage, [before, ..]) = paged(1, "keep_firing_for = '20s'");
    stage.cut_off.insert((1, 0));
    stage.restore(before);
    stage.run(30_000);
    stage.windows = [CALM; 3];
    stage.cut_off.clear();
    let transcript = stage.run(19_000);
    assert!(!transcript.contains("SAFE") && !stage.back_up().may_end_older_page(&plain()), "{transcript}");
    assert!(stage.run(15_000).contains("SAFE"));
}

#[test]
fn an_old_page_waits_for_a_site_that_is_missing_or_on_maintenance_unless_an_operator_confirms_the_store() {
    for (is_excused, is_confirmed) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut stage, _) = paged(1, "");
        let leave = Maintenance { until_unix_ms: u64::MAX / 2, reason: String::new() };
        stage.edit_fleet(|fleet| fleet.sites[1].maintenance = is_excused.then_some(leave));
        stage.run(2_000);
        let backup = stage.back_up();
        stage.restore(stage.back_up());
        stage.run(5_000);
        stage.cut_off.insert((1, 0));
        stage.restore(backup);
        stage.run(60_000);
        assert!(stage.back_up().generation().is_restore() && !stage.back_up().may_end_older_page(&plain()));
        if is_confirmed {
            let (leader, now) = stage.first();
            leader.confirm_store(now).unwrap();
        } else {
            stage.windows[1] = CALM;
            stage.cut_off.clear();
            stage.redial(1);
        }
        stage.run(6_000);
        assert!(stage.back_up().may_end_older_page(&plain()), "{is_excused}, {is_confirmed}");
    }
}

#[test]
fn an_old_page_waits_for_a_site_that_has_returned_until_its_shippers_have_too() {
    for (options, still_fails) in [("", true), ("", false), ("for = '2s'", true), ("for = '2s'", false)] {
        let (mut stage, [_, before, _]) = paged(1, options);
        stage.cut_off.insert((1, 0));
        stage.restore(before);
        stage.run(30_000);
        stage.windows[1] = CALM;
        stage.note_downtime(1, 30_000);
        stage.cut_off.clear();
        stage.restart(1);
        stage.run(25_000);
        assert!(!stage.back_up().may_end_older_page(&plain()), "{options}");
        stage.end_downtime(1);
        stage.windows[1] = if still_fails { SKEWED } else { CALM };
        for _ in 0..2_500 {
            stage.run(10);
            assert!(!(still_fails && stage.back_up().may_end_older_page(&plain())), "{options}");
        }
        assert_eq!(stage.back_up().may_end_older_page(&plain()), !still_fails, "{options}");
    }
}

#[test]
fn each_keys_old_page_ends_by_itself_and_that_of_a_rule_which_is_gone_ends_with_the_last() {
    let mut stage = Stage::keyed(1, &format!("{ERRORS}recover_at = 0.05"));
    stage.run(5_000);
    ["acme", "bolt"].into_iter().for_each(|name| stage.set(1, name, FAILING));
    stage.run(5_000);
    let backup = stage.back_up();
    stage.set(1, "bolt", HEALTHY);
    stage.set(1, "acme", [1_000, 200]);
    stage.run(5_000);
    stage.restore(backup);
    stage.run(15_000);
    let may_end = |stage: &Stage| {
        [customer("acme"), customer("bolt"), plain()].map(|alert| stage.back_up().may_end_older_page(&alert))
    };
    assert_eq!(may_end(&stage), [false, true, false]);
    assert_eq!(["acme", "bolt"].map(|it| stage.answer_for(it)), [Some("UNCERTAIN"), Some("SAFE")]);
    stage.set(1, "acme", HEALTHY);
    stage.run(5_000);
    assert_eq!(may_end(&stage), [true; 3]);
}

#[test]
fn an_empty_store_is_unconfirmed_from_its_first_claim_if_a_coordinator_knows_another_configuration() {
    let mut stage = Stage::new(1);
    let empty = stage.back_up();
    stage.run(5_000);
    stage.apply_rules(&config("10s", "# edited"));
    stage.run(3_000);
    stage.remembering.push(0);
    stage.cut_off.extend((0..3).map(|site| (site, 0)));
    stage.restore(empty);
    assert!((0..500).any(|_| stage.run(10).contains("leads")));
    assert!(!stage.back_up().is_confirmed() && !stage.back_up().may_end_older_page(&plain()));
    stage.run(3_000);
    stage.apply_rules(&config("10s", "# edited"));
    stage.run(3_000);
    assert!(stage.back_up().is_confirmed());
}

#[test]
fn sites_that_come_from_another_fleet_do_not_give_this_one_their_id() {
    let (mut stage, [_, before, _]) = paged(1, "");
    let skipped = stage.back_up().lineage.skipped.last().unwrap().start;
    stage.witnessed[..2].fill(Witnessed { epoch: skipped, fleet: FleetId(99) });
    (0..2).for_each(|site| stage.restart(site));
    stage.restore(stage.back_up());
    stage.run(6_000);
    let after = stage.back_up();
    assert_eq!(
        (after.generation().is_restore(), after.generation().fleet),
        (true, before.generation().fleet)
    );
}

#[test]
fn a_fork_knows_no_disk_of_the_originals_pairs() {
    use safezone_protocol::pair::{Disk, InSyncSet, MemberId};

    let mut stored = Stage::settled(1).back_up();
    let set = InSyncSet::first(Disk { member: MemberId::A, id: 7 });
    std::sync::Arc::make_mut(&mut stored.lineage).pairs = std::sync::Arc::new([(SiteId(0), set)].into());
    stored.prepare_claim(stored.term, &Recall { unused_id: FleetId(9), is_fork: true, ..Recall::default() });
    assert!(stored.lineage.pairs.is_empty());
}

//! Each plan named `checker-*` passes because of one excuse. Here its record is falsified, so that the excuse does not fit.

use safezone_coordinator::json::{Cut, Partial, State};
use safezone_protocol::Tick;
use safezone_rules::RuleSet;

use super::wrong_or_late::{find, keyed, sound, with_other_rules};
use super::*;
use crate::promises::Severity::Wrong;
use crate::promises::{FaultKind, Promise, Sighting};

/// The verdict on a saved plan, whose record is falsified first.
fn falsified(name: &str, falsify: impl FnOnce(&mut Record)) -> Verdict {
    let saved = Saved::load(&saved::folder().join(format!("checker-{name}.toml"))).unwrap();
    judge(World::new(&saved.plan, None), falsify).verdict
}

/// Says that the faults which pass a test ended this much sooner than they did.
fn end_sooner(record: &mut Record, by_ms: u64, test: impl Fn(&FaultKind) -> bool) {
    for fault in record.faults.iter_mut().filter(|fault| test(&fault.kind)) {
        fault.until_ms = fault.until_ms.saturating_sub(by_ms).max(fault.from_ms);
    }
}

#[track_caller]
fn assert_says(verdict: &Verdict, evidence: &str) {
    assert!(verdict.broken.iter().any(|broken| broken.evidence.contains(evidence)), "{:#?}", verdict.broken);
}

#[test]
fn no_doubt_outlasts_the_records_that_were_turned_away() {
    for name in ["outage-breaks-the-wait-after-a-blind-spell", "dip-between-two-looks-ends-no-doubt"] {
        let verdict = falsified(name, |record| {
            // The site is said to have turned records away for only the first second.
            record.refusals.iter_mut().for_each(|it| it.when_ms.end = it.when_ms.start + 1000);
            record.faults.retain(|fault| !matches!(fault.kind, FaultKind::RefusingLate(_)));
            record.uncounted.clear();
        });
        assert_says(&verdict, "UNCERTAIN (Some(LateRecords)");
    }
}

#[test]
fn a_blind_recovery_is_held_to_the_wait_that_was_in_force() {
    let verdict = falsified("blind-recovery-beside-a-minor-site", |record| {
        // The edit that lengthened the wait is said to have come before the recovery.
        (record.configs[1].asked_ms, record.configs[1].settled_ms) = (record.from_ms, record.from_ms);
    });
    find(&verdict, Promise::NeverSooner, Wrong);
}

#[test]
fn a_region_that_keeps_a_site_is_not_excused_by_another_that_is_on_leave() {
    for name in ["region-left-to-a-site-on-leave", "plain-region-left-to-a-site-on-leave"] {
        let verdict = falsified(name, |record| record.relabels.clear());
        assert_says(&verdict, "clients hold UNCERTAIN (Some(Maintenance)");
    }
}

#[test]
fn a_clone_hides_a_loss_for_only_a_lease_after_it_has_stopped() {
    let verdict = falsified("lease-runs-from-the-clone", |record| {
        let hiding = |kind: &FaultKind| matches!(kind, FaultKind::Impaired(_) | FaultKind::Duplicate { .. });
        end_sooner(record, 1500, hiding);
        let away = record.faults.iter_mut().filter(|fault| fault.kind == FaultKind::Unreachable(0));
        away.for_each(|fault| fault.from_ms -= 1500);
    });
    assert_says(&verdict, "into InputLost");
}

#[test]
fn the_doubt_after_a_new_log_id_is_no_longer_than_it_has_to_be() {
    let is_doubt = |kind: &FaultKind| matches!(kind, FaultKind::InputLost { .. });
    let saved = Saved::load(&saved::folder().join("checker-doubt-runs-from-the-new-log-id.toml")).unwrap();
    // Clients hold UNCERTAIN for longest if the doubt ends just after a beat. Few timings give such a run, and any change to
    // the messages picks others, so it is searched for.
    let is_caught = |timing| {
        let plan = saved.plan.with_timing(timing);
        let verdict = judge(World::new(&plan, None), |record| end_sooner(record, 4000, is_doubt)).verdict;
        verdict.broken.iter().any(|it| it.evidence.contains("clients hold UNCERTAIN (Some(LostInput)"))
            && judge(World::new(&plan, None), |_| ()).verdict.broken.is_empty()
    };
    assert!((0..300).any(is_caught));
}

#[test]
fn a_count_over_no_site_is_not_across() {
    let rules = "window = '10s'\nlease = '3s'\nrule = [{ name = 'silence', value = 'count()', below = 5 }]";
    let isolate = |site| episode(40_000, 15_000, Fault::Isolate(Target::Site(site), Way::Both));
    let (rules, episodes) = (RuleSet::parse(rules).unwrap().into(), (0..3).map(isolate).collect());
    let mut record = sound(&Plan { rules, episodes, ..plan(1, 3, FLOOD).0 });
    let blind = record.sightings.iter().find(|seen| seen.status.missing_sites.len() == 3).unwrap();
    let (epoch, tick) = (blind.status.epoch, Tick::at(blind.at_ms).0 - 2);
    for seen in record.sightings.iter_mut().filter(|seen| seen.status.epoch == epoch) {
        seen.status.partial = Some(Partial { across: true, value: Some(0.0), pending_since_tick: None });
        seen.status.cut_tick = Some(tick);
    }
    let (value, sites) = (Some(0.0), Vec::new());
    let cut = Cut { epoch, tick, value, sites, across: Some(true), partial: true, ..record.cuts[0].clone() };
    record.cuts.push(cut);
    assert_says(&promises::check(&record), "it is across only for a count over no site");
}

/// Each site has room for two of the three keys. All are across, also while one site is missing.
fn record_with_too_little_room() -> Record {
    let mut plan = keyed("1", "max_groups = 2");
    plan.episodes.push(episode(40_000, 20_000, Fault::Isolate(Target::Site(0), Way::Both)));
    sound(&plan)
}

#[test]
fn the_partial_finding_of_a_key_that_may_have_had_no_room_has_a_true_value() {
    let mut record = record_with_too_little_room();
    for cut in record.cuts.iter_mut().filter(|cut| cut.partial && !cut.group.is_empty()) {
        cut.value = cut.value.map(|value| value + 1.0);
    }
    assert_says(&promises::check(&record), "but the inputs at tick");
}

#[test]
fn the_partial_finding_of_a_key_that_may_have_had_no_room_is_on_its_true_side() {
    let mut record = with_other_rules(&record_with_too_little_room(), "above = 1\n", "above = 1e9\n");
    record.sightings.retain(|seen| seen.status.group.is_empty() || seen.status.partial.is_some());
    assert_says(&promises::check(&record), "it is on the other side of the limit in force");
}

#[test]
fn a_forgotten_key_is_owed_under_a_longer_window_only_if_its_site_returns_while_it_has_records() {
    let path = saved::folder().join("checker-absent-site-recalls-a-forgotten-key.toml");
    let mut record = wrong_or_late::sound(&Saved::load(&path).unwrap().plan);
    // The key's last record leaves the new window 5 s after the edit.
    let edited_ms = record.configs[1].settled_ms;
    // Site 0 returns too, since a total that fires `below` waits for any missing site after an edit.
    let absences = record.faults.iter_mut().filter(|fault| matches!(fault.kind.site(), Some(0 | 2)));
    absences.for_each(|fault| fault.until_ms = fault.until_ms.min(edited_ms + 100));
    let broken = promises::check(&record).broken;
    assert!(broken.iter().any(|it| it.to_string().contains(r#"["quiet-7"] has owed Firing"#)), "{broken:#?}");
}

#[test]
fn a_retired_site_that_returns_on_an_old_disk_is_in_doubt_for_one_window_only() {
    let path = saved::folder().join("checker-retired-site-returns-on-an-old-disk.toml");
    let mut record = sound(&Saved::load(&path).unwrap().plan);
    let last = record.sightings.last().unwrap().status.epoch;
    let from_ms = record.sightings.iter().find(|seen| seen.status.epoch == last).unwrap().at_ms;
    record.sightings.retain(|seen| !(from_ms..from_ms + 5000).contains(&seen.at_ms));
    assert_says(&promises::check(&record), "has owed Safe");
}

#[test]
fn a_key_that_fell_silent_at_a_retired_site_is_owed_only_if_that_returns_while_it_has_records() {
    let verdict = falsified("retired-site-recalls-a-silent-key", |record| {
        // The key's last record leaves the window 17 s after the edit.
        end_sooner(record, 20_000, |kind| *kind == FaultKind::NotInFleet(0));
    });
    assert_says(&verdict, r#"["eu", "regular-0"] has owed Firing"#);
}

#[test]
fn an_alert_that_an_edit_ends_is_owed_a_page_unless_no_majority_was_in_touch_until_then() {
    let saved =
        Saved::load(&saved::folder().join("checker-edit-at-a-takeover-overtakes-a-page.toml")).unwrap();
    let is_outage =
        |kind: &FaultKind| matches!(kind, FaultKind::TooFewCoordinators | FaultKind::CoordinatorLost(_));
    // A page is owed only if a client saw the FIRING before the leader lost its majority, and that takes the right timing.
    let is_ever_owed = |sooner_ms| {
        let plans = (0..saved.timings).map(|timing| saved.plan.with_timing(timing));
        let falsify = |record: &mut Record| {
            // The pager makes up for an incident that has ended unpaged, so that page is taken out.
            let outages = record.faults.iter().filter(|it| it.kind == FaultKind::TooFewCoordinators);
            let since_ms = outages.map(|it| it.from_ms).max().unwrap();
            record.pages.as_mut().unwrap().retain(|page| page.at_ms < since_ms || !page.group.is_empty());
            end_sooner(record, sooner_ms, is_outage);
        };
        let mut broken = plans.flat_map(|plan| judge(World::new(&plan, None), falsify).verdict.broken);
        broken.any(|it| it.to_string().contains("nobody was paged"))
    };
    assert_eq!([0, 2000].map(is_ever_owed), [false, true]);
}

#[test]
fn a_partial_finding_is_owed_unless_a_lone_coordinator_has_restarted_and_misses_every_site() {
    let rules = "window = '10s'\nlease = '3s'\nrule = [{ name = 'surge', value = 'count()', above = 1e9 }]";
    let cases = [(3, Some(41_000), false), (2, Some(41_000), true), (3, None, true), (3, Some(20_000), true)];
    for (missing, restart_ms, is_owed) in cases {
        let isolate = |site| episode(40_000, 20_000, Fault::Isolate(Target::Site(site), Way::Both));
        let restart = restart_ms.map(|at_ms| episode(at_ms, 500, Fault::Kill(Target::Leader, Disk::Intact)));
        let episodes = (0..missing).map(isolate).chain(restart).collect();
        let rules = RuleSet::parse(rules).unwrap().into();
        let mut record = sound(&Plan { rules, episodes, coordinators: 1, ..plan(1, 3, FLOOD).0 });
        record.sightings.iter_mut().for_each(|seen| seen.status.partial = None);
        let broken = promises::check(&record).broken;
        assert_eq!(broken.iter().any(|it| it.promise == Promise::PartialInTime), is_owed, "{broken:#?}");
    }
}

#[test]
fn a_page_resolves_for_a_new_by_only_if_its_rule_has_had_one() {
    let name = "new-by-resolves-after-it-is-undone";
    let resolution = |record: &Record| {
        let absences = record.faults.iter().filter(|it| it.kind == FaultKind::Unreachable(0));
        let returns_ms = absences.map(|it| it.until_ms).max().unwrap();
        let mut pages = record.pages.iter().flatten();
        pages.rfind(|page| page.rule == "origin-concentration" && page.at_ms < returns_ms).unwrap().clone()
    };
    let mut plan = Saved::load(&saved::folder().join(format!("checker-{name}.toml"))).unwrap().plan;
    // A rule that loses its last site to a label ends its incident. One whose site is missing keeps it through the edits.
    let relabel = plan.episodes.iter_mut().find(|it| matches!(it.fault, Fault::Relabel(..))).unwrap();
    *relabel = episode(relabel.at_ms, 60_000, Fault::Isolate(Target::Site(0), Way::Both));
    // The same run, in which that edit changes only an annotation, gets the same resolution.
    let mut annotated = plan.clone();
    annotated.next_configs[3] = annotated.next_configs[1].clone();
    // The pager must read the store between two edits, which it does only under some timings.
    let resolves_for_that_edit = |timing| {
        let [resolved, record] = [&plan, &annotated].map(|plan| sound(&plan.with_timing(timing)));
        let [resolved, open] = [&resolved, &record].map(resolution);
        (!resolved.is_firing && open.is_firing).then_some((resolved, record))
    };
    let (resolved, mut record) = (0..9).find_map(resolves_for_that_edit).unwrap();
    let pages = record.pages.as_mut().unwrap();
    pages.insert(pages.partition_point(|page| page.at_ms <= resolved.at_ms), resolved);
    find(&promises::check(&record), Promise::IncidentLasts, Wrong);
}

#[test]
fn a_shorter_for_fires_at_once_unless_a_fault_may_have_ended_the_longer_wait() {
    for is_brief in [false, true] {
        let verdict = falsified("wait-lapses-before-its-for-is-shortened", |record| {
            // The alert is said to have waited for 2 s after its site's return.
            let fires = |seen: &&mut Sighting| seen.status.status == State::Firing;
            let mut firing = record.sightings.iter_mut().filter(fires).peekable();
            let until_ms = firing.peek().unwrap().at_ms + 2000;
            firing.filter(|seen| seen.at_ms < until_ms).for_each(|seen| seen.status.status = State::Safe);
            // Half a second of silence ends no wait.
            let silences =
                record.faults.iter_mut().filter(|fault| is_brief && fault.kind == FaultKind::Unreachable(0));
            silences.for_each(|fault| fault.from_ms = fault.until_ms - 500);
        });
        assert_eq!(verdict.broken.iter().any(|it| it.evidence.contains("though it had to fire")), is_brief);
    }
}

#[test]
fn a_key_that_finds_room_is_in_doubt_only_until_its_for_is_over() {
    let mut record = sound(&Saved::load(&saved::folder().join("770101483-shrunk.toml")).unwrap().plan);
    // The edit that made room is said to have come earlier, by a `for` and two leases.
    let edit = &mut record.configs[1];
    (edit.asked_ms, edit.settled_ms) = (edit.asked_ms - 12_000, edit.settled_ms - 12_000);
    record.faults.clear();
    assert_says(&promises::check(&record), "UNCERTAIN (Some(TooManyGroups)");
}

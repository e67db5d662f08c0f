//! The checker tells wrong from late, and judges single groups, waits and pages. Each test falsifies a sound record.

use std::ops::Range;

use safezone_coordinator::json::{Partial, ReasonCode, RuleStatus, State};
use safezone_protocol::{LogId, Tick};
use safezone_rules::{Batch, RuleSet};

use super::*;
use crate::oracle::{Ack, Rows};
use crate::promises::Severity::{Late, Wrong};
use crate::promises::{
    Broken, Channel, Excuse, FaultKind, FaultSpan, Page, Promise, Question, Relabel, Sighting,
};

/// The flood's rule is SAFE, FIRING from about 55 s to 65 s, and SAFE again. Those are its changes 0, 1 and 2.
pub(super) fn flood(options: &str) -> Plan {
    let mut plan = plan(1, 3, FLOOD).0;
    plan.rules = RuleSet::parse(&format!("{}\n{options}", plan.rules.source())).unwrap().into();
    plan
}

pub(super) fn sound(plan: &Plan) -> Record {
    let Outcome { record, verdict, .. } = run(plan);
    assert_eq!(verdict.broken, []);
    record
}

#[track_caller]
pub(super) fn find(verdict: &Verdict, promise: Promise, severity: Severity) -> Broken {
    let found = verdict.broken.iter().find(|broken| (broken.promise, broken.severity) == (promise, severity));
    let Some(found) = found else { panic!("{:#?}", verdict.broken) };
    found.clone()
}

/// When a change was first seen.
pub(super) fn seen_ms(record: &Record, nth: usize) -> u64 {
    record.sightings.iter().find(|seen| seen.status.epoch == record.cuts[nth].epoch).unwrap().at_ms
}

pub(super) fn add_fault(record: &mut Record, when_ms: Range<u64>, kind: FaultKind) {
    record.faults.push(FaultSpan { from_ms: when_ms.start, until_ms: when_ms.end, kind });
}

/// Holds the alert back for 6 s. Meanwhile polls get the old SAFE, or else a 503.
fn delay_alert(serves_safe: bool) -> (Record, u64) {
    delay_alert_of(&flood(""), serves_safe)
}

pub(super) fn delay_alert_of(plan: &Plan, serves_safe: bool) -> (Record, u64) {
    let mut record = sound(plan);
    let fired = record.sightings.iter().position(|seen| seen.status.status == State::Firing).unwrap();
    let before = record.sightings[..fired].iter().max_by_key(|seen| seen.status.epoch).unwrap();
    let (from_ms, safe) = (record.sightings[fired].at_ms, before.status.clone());
    record.pages = None;
    record.sightings.retain_mut(|seen| match seen.channel {
        _ if !(from_ms..from_ms + 6000).contains(&seen.at_ms) => true,
        Channel::Stream { .. } | Channel::Store => {
            seen.at_ms = from_ms + 6000;
            true
        }
        Channel::Poll { .. } => {
            seen.status = safe.clone();
            serves_safe
        }
    });
    (record, from_ms)
}

#[test]
fn an_alert_that_waits_behind_503s_is_late_and_one_that_waits_behind_safe_is_wrong() {
    let verdict = promises::check(&delay_alert(false).0);
    assert!((3000..6000).contains(&find(&verdict, Promise::AlertInTime, Late).lasted_ms));
    assert_eq!(verdict.worst().unwrap().severity, Late);
    let verdict = promises::check(&delay_alert(true).0);
    assert!((2700..6000).contains(&find(&verdict, Promise::AlertInTime, Wrong).lasted_ms));
}

#[test]
fn a_fault_outside_the_timing_model_excuses_a_503_but_not_safe() {
    for serves_safe in [false, true] {
        let (mut record, from_ms) = delay_alert(serves_safe);
        add_fault(&mut record, from_ms - 2000..from_ms + 6000, FaultKind::StoreDown);
        let severities: Vec<_> =
            promises::check(&record).broken.iter().map(|broken| broken.severity).collect();
        assert_eq!(severities, if serves_safe { &[Wrong][..] } else { &[] });
    }
}

#[test]
fn a_silent_site_excuses_safe_only_while_it_is_silent_and_within_its_lease() {
    let (record, from_ms) = delay_alert(true);
    let is_wrong = |silent_ms: Range<u64>, lease: &str| {
        let mut record = with_other_rules(&record, "\"10s\"\nwindow", &format!("\"{lease}\"\nwindow"));
        add_fault(&mut record, silent_ms, FaultKind::Impaired(0));
        promises::check(&record).worst().is_some_and(|broken| broken.severity == Wrong)
    };
    assert!(!is_wrong(from_ms - 2000..from_ms + 6000, "10s"));
    assert!(is_wrong(from_ms - 2000..from_ms + 1000, "10s"));
    assert!(is_wrong(from_ms - 2000..from_ms + 6000, "2s"));
}

/// The same record, as if the rules had said something else.
pub(super) fn with_other_rules(record: &Record, said: &str, says: &str) -> Record {
    let quoted = |text: &str| {
        let json = serde_json::to_string(text).unwrap();
        json[1..json.len() - 1].to_owned()
    };
    let text = serde_json::to_string(record).unwrap();
    assert!(text.contains(&quoted(said)), "{}", &text[..1000]);
    serde_json::from_str(&text.replace(&quoted(said), &quoted(says))).unwrap()
}

#[test]
fn firing_that_is_served_after_the_recovery_was_due_is_wrong() {
    let mut record = sound(&flood(""));
    let (firing_ms, safe_ms) = (seen_ms(&record, 1), seen_ms(&record, 2));
    let firing = record
        .sightings
        .iter()
        .find(|seen| seen.at_ms == firing_ms && seen.status.status == State::Firing)
        .unwrap()
        .status
        .clone();
    let stale = record.sightings.iter_mut().filter(|seen| seen.client == 2 && seen.at_ms >= safe_ms);
    stale.for_each(|seen| seen.status = firing.clone());
    assert!(find(&promises::check(&record), Promise::RecoveryInTime, Wrong).lasted_ms > 9000);
}

#[test]
fn lateness_that_outlasts_its_fault_by_a_lease_is_wrong_under_the_shipped_policy() {
    let mut record = sound(&flood(""));
    let (first, from_ms) = (record.cuts[0].epoch, record.from_ms);
    let doubted = record.sightings.iter_mut().filter(|seen| seen.status.epoch == first);
    doubted.for_each(|seen| seen.status.status = State::Uncertain);
    let judge = |lost_for_ms: u64, has_bad_advice: bool| {
        let mut record = Record { has_bad_advice, ..record.clone() };
        add_fault(&mut record, from_ms..from_ms + lost_for_ms, FaultKind::CoordinatorLost(2));
        promises::check(&record).worst().unwrap().severity
    };
    assert_eq!([judge(5000, false), judge(20_000, false), judge(5000, true)], [Wrong, Late, Late]);
}

#[test]
fn lateness_under_loss_is_counted_apart_and_only_its_rate_fails() {
    let (mut record, _) = delay_alert(true);
    add_fault(&mut record, 0..u64::MAX, FaultKind::Lossy);
    let (one, mut all) = (promises::check(&record), promises::LossRate::default());
    assert_eq!((one.broken.len(), one.late_under_loss.len(), one.counts.owed_under_loss), (0, 1, 2));
    all.add(&one);
    assert!(all.is_allowed());
    (1..10).for_each(|_| all.add(&one));
    assert!(!all.is_allowed());
    let short_lease = with_other_rules(&record, "\"10s\"\nwindow", "\"2s\"\nwindow");
    find(&promises::check(&short_lease), Promise::AlertInTime, Wrong);
}

#[test]
fn a_site_in_doubt_excuses_no_finding() {
    let (mut record, from_ms) = delay_alert(false);
    add_fault(&mut record, from_ms - 9000..from_ms + 9000, FaultKind::NewLog(0));
    find(&promises::check(&record), Promise::PartialInTime, Late);
}

#[test]
fn a_duplicate_of_every_site_excuses_a_finding_only_until_it_has_stopped() {
    let (record, from_ms) = delay_alert(false);
    let judge = |kind: fn(usize) -> FaultKind| {
        let mut record = record.clone();
        (0..3).for_each(|site| add_fault(&mut record, from_ms - 9000..from_ms + 9000, kind(site)));
        promises::check(&record)
    };
    assert_eq!(judge(|site| FaultKind::Duplicate { site, lacks_from: Tick(0) }).broken, []);
    find(&judge(FaultKind::Suspected), Promise::PartialInTime, Late);
}

#[test]
fn a_rollback_excuses_no_more_than_a_failover_does() {
    let (mut record, from_ms) = delay_alert(false);
    let whole_ms = find(&promises::check(&record), Promise::AlertInTime, Late).lasted_ms;
    add_fault(&mut record, from_ms + 500..from_ms + 501, FaultKind::StoreRolledBack);
    assert_eq!(find(&promises::check(&record), Promise::AlertInTime, Late).lasted_ms, whole_ms);
    add_fault(&mut record, from_ms - 500..from_ms + 9000, FaultKind::CoordinatorLost(0));
    assert!(find(&promises::check(&record), Promise::AlertInTime, Late).lasted_ms < whole_ms);
}

#[test]
fn a_disk_that_hangs_briefly_excuses_only_that_long() {
    let (record, from_ms) = delay_alert(false);
    let late_ms = |hang_ms: u64| {
        let mut record = record.clone();
        add_fault(&mut record, from_ms + 1000..from_ms + 1000 + hang_ms, FaultKind::SlowDisk(0));
        let broken = promises::check(&record).broken;
        broken.iter().map(|broken| broken.at_ms).min().unwrap() - from_ms
    };
    assert!(late_ms(300) < 3400);
    assert!(late_ms(1100) > 5000);
}

#[test]
fn a_site_whose_disk_hangs_past_its_lease_is_owed_uncertain() {
    let mut record = sound(&flood(""));
    let from_ms = record.from_ms;
    add_fault(&mut record, from_ms..from_ms + 13_000, FaultKind::SlowDisk(0));
    assert_eq!(promises::check(&record).broken, []);
    record.faults.last_mut().unwrap().until_ms += 3000;
    find(&promises::check(&record), Promise::UncertainPastLease, Late);
}

#[test]
fn a_slow_coordinator_is_an_excuse_only_if_it_leads() {
    let is_excused = |target| {
        let mut plan = flood("");
        plan.episodes.push(episode(40_000, 2000, Fault::Jam(target, 100)));
        run(&plan).verdict.counts.excused_ticks.contains_key(&Excuse::SlowCoordinator)
    };
    assert_eq!([Target::Leader, Target::Standby(1)].map(is_excused), [true, false]);
}

#[test]
fn excused_time_and_alerts_during_a_failover_are_counted() {
    let (mut plan, crossing_ms) = plan(1, 3, FLOOD);
    assert_eq!(run(&plan).verdict.counts.excused_part(), 0.0);
    plan.episodes.push(episode(40_000, 2000, Fault::StoreStall));
    plan.episodes.push(episode(crossing_ms, 5000, Fault::Kill(Target::Leader, Disk::Intact)));
    let counts = run(&plan).verdict.counts;
    assert_eq!((counts.excused_ticks, counts.alerts_in_failover), ([(Excuse::Store, 50)].into(), 1));
}

#[test]
fn an_alert_that_fires_before_its_for_is_over_is_wrong() {
    let record = with_other_rules(&sound(&flood("for = '1s'")), "for = '1s'", "for = '5s'");
    find(&promises::check(&record), Promise::NeverSooner, Wrong);
}

#[test]
fn a_wait_does_not_begin_during_a_fault_unless_some_finding_may_have_been_across() {
    let mut record = sound(&flood("for = '1s'"));
    record = with_other_rules(&record, "for = '1s'", "for = '5s'");
    let firing_ms = seen_ms(&record, 1);
    for kind in [FaultKind::Unreachable(1), FaultKind::StoreDown] {
        add_fault(&mut record, firing_ms - 9000..firing_ms - 500, kind);
        find(&promises::check(&record), Promise::NeverSooner, Wrong);
    }
    // Once a partial finding has paged, a whole one need not wait.
    let mut partial = record.sightings.iter().find(|seen| seen.at_ms >= firing_ms).unwrap().clone();
    partial.status.epoch = record.cuts[1].epoch - 1;
    (partial.status.status, partial.status.partial) =
        (State::Uncertain, Some(Partial { across: true, value: None, pending_since_tick: None }));
    record.sightings.retain(|seen| seen.status.epoch != partial.status.epoch);
    record.sightings.push(Sighting { at_ms: firing_ms - 1, ..partial });
    assert!(promises::check(&record).broken.iter().all(|broken| broken.promise != Promise::NeverSooner));
}

#[test]
fn a_wait_that_starts_again_without_cause_is_late() {
    let mut record = sound(&flood("for = '6s'"));
    let since_ms = seen_ms(&record, 1) - 2000;
    let later = record.sightings.iter_mut().filter(|seen| seen.at_ms > since_ms);
    later.filter_map(|seen| seen.status.pending_since_tick.as_mut()).for_each(|since| *since += 15);
    find(&promises::check(&record), Promise::WaitGoesOn, Late);
}

#[test]
fn an_alert_that_an_edit_sends_back_to_waiting_is_wrong() {
    let mut plan = flood("for = '1s'");
    plan.next_configs = vec![format!("{}\nannotations = {{ note = 'new' }}", plan.rules.source())];
    plan.episodes.push(episode(59_000, 0, Fault::ApplyRules(0)));
    let mut record = sound(&plan);
    // The recovery, under the new version, is given the cut of the alert.
    let (firing, epoch) = (record.cuts[1].clone(), record.cuts[2].epoch);
    for seen in record.sightings.iter_mut().filter(|seen| seen.status.epoch == epoch) {
        assert_eq!(seen.status.rules_version, 2);
        (seen.status.cut_tick, seen.status.value) = (Some(firing.tick), firing.value);
    }
    record.cuts[2] = safezone_coordinator::json::Cut { epoch, ..firing };
    find(&promises::check(&record), Promise::IncidentLasts, Wrong);
}

#[test]
fn safe_past_a_lease_is_wrong_while_an_edit_is_on_its_way() {
    let mut plan = flood("for = '1s'");
    plan.next_configs = vec![plan.rules.source().replace("for = '1s'", "for = '2s'")];
    plan.episodes.push(episode(52_000, 0, Fault::ApplyRules(0)));
    let mut record = sound(&plan);
    let from_ms = record.from_ms;
    record.configs[1].asked_ms = from_ms + 1000;
    add_fault(&mut record, from_ms + 2000..from_ms + 15_000, FaultKind::Unreachable(0));
    find(&promises::check(&record), Promise::UncertainPastLease, Wrong);
}

#[test]
fn a_rule_that_ignores_an_edit_of_labels_is_wrong() {
    let mut plan = flood("sites = \"region == 'eu'\"");
    plan.labels = vec![[("region".into(), "eu".into())].into(); 3];
    let mut record = sound(&plan);
    let at_ms = record.from_ms + 5000;
    let relabel = |site| Relabel { site, labels: [].into(), asked_ms: at_ms, stored_ms: at_ms + 50 };
    record.relabels.push(relabel(0));
    find(&promises::check(&record), Promise::ConsistentCut, Wrong);
    record.relabels.extend([1, 2].map(relabel));
    assert!(
        find(&promises::check(&record), Promise::NeverSafeWhileBlind, Wrong).evidence.contains("no site")
    );
}

#[test]
fn safe_while_a_site_turns_its_records_away_is_wrong() {
    let mut record = sound(&flood(""));
    let from_ms = record.from_ms;
    add_fault(&mut record, from_ms..from_ms + 18_000, FaultKind::RefusingLate(1));
    find(&promises::check(&record), Promise::NeverSafeWhileBlind, Wrong);
}

#[test]
fn a_recovery_that_is_claimed_while_a_site_is_late_must_be_true() {
    let mut record = sound(&flood(""));
    let is_firing = |seen: &&mut Sighting| seen.status.status == State::Firing;
    let first = record.sightings.iter_mut().find(|seen| is_firing(seen)).unwrap().at_ms;
    add_fault(&mut record, first + 1000..first + 9000, FaultKind::RefusingLate(1));
    assert_eq!(promises::check(&record).broken, []);
    for seen in record.sightings.iter_mut().filter(is_firing).filter(|seen| seen.at_ms > first + 2000) {
        (seen.status.status, seen.status.value, seen.status.cut_tick) = (State::Uncertain, None, None);
        seen.status.reason_code = Some(ReasonCode::LateRecords);
        seen.status.epoch += 1;
    }
    let broken = promises::check(&record).broken;
    assert!(broken.iter().any(|broken| broken.evidence.contains("has owed Firing")), "{broken:?}");
}

#[test]
fn a_lost_majority_does_not_hide_a_recovery_that_comes_too_soon() {
    let record = sound(&flood("keep_firing_for = '1s'"));
    let mut record = with_other_rules(&record, "keep_firing_for = '1s'", "keep_firing_for = '5s'");
    let safe_ms = seen_ms(&record, 2);
    add_fault(&mut record, safe_ms - 6000..safe_ms - 2000, FaultKind::TooFewCoordinators);
    find(&promises::check(&record), Promise::NeverSooner, Wrong);
}

#[test]
fn a_blind_spell_does_not_hide_a_false_recovery() {
    // The recovery comes after 1 s, and is judged as if the rule had asked for 9.
    let mut record = sound(&flood("keep_firing_for = '1s'"));
    record = with_other_rules(&record, "keep_firing_for = '1s'", "keep_firing_for = '9s'");
    let (safe_ms, safe_epoch) = (seen_ms(&record, 2), record.cuts[2].epoch);
    record.cuts[2].epoch += 1;
    record.pages = None;
    for seen in record.sightings.iter_mut().filter(|seen| seen.status.epoch == safe_epoch) {
        if seen.at_ms < safe_ms + 1000 {
            (seen.status.status, seen.status.value, seen.status.cut_tick) = (State::Uncertain, None, None);
            seen.status.reason_code = Some(ReasonCode::LateRecords);
        } else {
            seen.status.epoch += 1;
        }
    }
    add_fault(&mut record, safe_ms - 1000..safe_ms + 1000, FaultKind::RefusingLate(1));
    find(&promises::check(&record), Promise::NeverSooner, Wrong);
}

/// A rule with a group for each of the three origins, all of which fire or none of which does.
pub(super) fn keyed(limit: &str, options: &str) -> Plan {
    flood(&format!(
        "[[rule]]\nname = 'keyed'\nvalue = 'count()'\nby = ['origin']\nabove = {limit}\n{options}"
    ))
}

/// Judges a record in which each group is answered for with a status that a function chooses.
pub(super) fn asking(record: &Record, answer: impl Fn(&str, u64) -> State + Sync) -> Verdict {
    let own = &record.sightings.iter().find(|seen| seen.status.rule == "keyed").unwrap().status;
    promises::check_asking(record, &|Question { group, at_ms, .. }| {
        let (status, group) = (answer(&group[0].1, at_ms), group.iter().cloned().collect());
        Some(RuleStatus { status, group, ..own.clone() })
    })
}

#[test]
fn a_group_that_fires_in_the_events_but_is_answered_as_safe_is_wrong() {
    let record = sound(&keyed("1", ""));
    assert_eq!(asking(&record, |_, _| State::Firing).broken, []);
    let verdict = asking(&record, |key, _| if key == "west" { State::Safe } else { State::Firing });
    assert!(find(&verdict, Promise::AlertInTime, Wrong).lasted_ms > 40_000);
}

#[test]
fn a_group_is_asked_when_its_wait_began_just_before_it_fires() {
    let record = sound(&keyed("3500", "for = '1s'"));
    let fired = record.sightings.iter().find(|seen| !seen.status.group.is_empty()).unwrap();
    let polls = record.sightings.iter().filter(|seen| matches!(seen.channel, Channel::Poll { .. }));
    let last_ms = polls.map(|seen| seen.at_ms).filter(|ms| *ms < fired.at_ms).max().unwrap();
    let verdict = promises::check_asking(&record, &|Question { group, at_ms, .. }| {
        let pending_since_tick = Some(Tick::at(record.from_ms).0);
        let is_last = at_ms == last_ms && fired.status.group == group.iter().cloned().collect();
        is_last.then(|| RuleStatus { status: State::Safe, pending_since_tick, ..fired.status.clone() })
    });
    find(&verdict, Promise::NeverSooner, Wrong);
}

#[test]
fn a_group_that_gets_only_503s_while_its_rule_is_served_is_late() {
    let record = sound(&keyed("1e9", ""));
    let own = &record.sightings.iter().find(|seen| seen.status.rule == "keyed").unwrap().status;
    let verdict = promises::check_asking(&record, &|Question { group, at_ms, .. }| {
        let is_refused = (9000..15_000).contains(&at_ms.saturating_sub(record.from_ms));
        (!is_refused).then(|| RuleStatus { group: group.iter().cloned().collect(), ..own.clone() })
    });
    find(&verdict, Promise::UncertainOnlyWithCause, Late);
}

#[test]
fn a_calm_group_that_no_event_mentions_is_judged() {
    let mut record = sound(&keyed("1e9", ""));
    assert_eq!(asking(&record, |_, _| State::Safe).broken, []);
    find(&asking(&record, |_, _| State::Firing), Promise::RecoveryInTime, Wrong);
    let from_ms = record.from_ms + 9000;
    let doubt = |_: &str, at_ms| {
        if (from_ms..from_ms + 5000).contains(&at_ms) { State::Uncertain } else { State::Safe }
    };
    find(&asking(&record, doubt), Promise::UncertainOnlyWithCause, Late);
    add_fault(&mut record, from_ms..from_ms + 20_000, FaultKind::Unreachable(0));
    assert!(
        asking(&record, |_, _| State::Safe)
            .broken
            .iter()
            .any(|broken| broken.evidence.contains("\"] was SAFE"))
    );
}

#[test]
fn a_key_that_is_too_long_is_never_safe_and_casts_no_doubt_on_others() {
    let record = with_other_rules(
        &sound(&keyed("1e9", "max_key_bytes = 9")),
        "max_key_bytes = 9",
        "max_key_bytes = 5",
    );
    assert_eq!(
        asking(&record, |key, _| if key == "images" { State::Uncertain } else { State::Safe }).broken,
        []
    );
    find(&asking(&record, |_, _| State::Safe), Promise::NeverSafeWhileBlind, Wrong);
    find(&asking(&record, |_, _| State::Uncertain), Promise::UncertainOnlyWithCause, Wrong);
}

#[test]
fn a_flood_excuses_only_the_keys_that_came_with_it_and_never_as_safe() {
    let mut record = sound(&keyed("1e9", "max_groups = 5"));
    let flood_ms = record.from_ms + 20_000;
    let keys = (0..9).map(|junk| record.ledger.number(&vec![format!("junk-{junk}")])).collect();
    let sums = [vec![1; 8], vec![2_000_000_000]].concat();
    record.ledger.add_to_total(Tick::at(flood_ms), &[], &[Rows { keys, sums }]);
    let flooded_ms = flood_ms..flood_ms + 15_000;
    let answering = |doubted: &'static str| {
        let is_doubted = |key: &str, at_ms| key.starts_with(doubted) && flooded_ms.contains(&at_ms);
        let verdict =
            asking(&record, |key, at_ms| if is_doubted(key, at_ms) { State::Uncertain } else { State::Safe });
        let of_groups = verdict.broken.into_iter().filter(|broken| broken.evidence.starts_with("keyed ["));
        of_groups.map(|broken| broken.promise).collect::<Vec<_>>()
    };
    assert_eq!(answering("junk"), []);
    assert_eq!(answering(""), [Promise::UncertainOnlyWithCause]);
    assert_eq!(answering("junk-0"), [Promise::AlertInTime]);
    // Nor may the rule itself be SAFE while one of those keys is across.
    find(&promises::check(&record), Promise::AlertInTime, Wrong);
}

#[test]
fn safe_while_no_record_has_the_fields_of_by_is_wrong() {
    let mut plan = keyed("1e9", "");
    plan.episodes.push(episode(35_000, 40_000, Fault::Drought(vec![0, 1, 2])));
    let mut record = sound(&plan);
    let mut batch = plan.traffic.site(0).batch(0);
    batch.columns[0].fill(Batch::ABSENT);
    let summary = record.ledger.summarizer().summarize(&batch);
    for tick in (0..350).map(|tick| Tick::at(record.from_ms + 3000) + tick) {
        record
            .ledger
            .add_summary(Ack { site: 9, log: LogId(0), position: tick.0, tick, dated: None }, &summary);
    }
    assert!(
        find(&promises::check(&record), Promise::NeverSafeWhileBlind, Wrong).evidence.contains("`by` fields")
    );
}

/// Falsifies the flood's two pages: the alert, and its end.
fn paging(falsify: impl FnOnce(&mut Vec<Page>, u64)) -> Verdict {
    let mut record = sound(&flood(""));
    let pages = record.pages.as_mut().unwrap();
    assert_eq!(pages.iter().map(|page| page.is_firing).collect::<Vec<_>>(), [true, false]);
    falsify(pages, record.cuts[0].epoch);
    promises::check(&record)
}

#[test]
fn a_page_before_the_alert_is_wrong() {
    find(&paging(|pages, safe_epoch| pages[0].epoch = safe_epoch), Promise::OnePage, Wrong);
}

#[test]
fn a_page_that_resolves_during_its_incident_is_wrong() {
    let verdict =
        paging(|pages, _| (pages[1].epoch, pages[1].at_ms) = (pages[0].epoch, pages[0].at_ms + 4000));
    find(&verdict, Promise::IncidentLasts, Wrong);
}

#[test]
fn a_page_that_never_comes_comes_twice_or_never_resolves_is_caught() {
    find(&paging(|pages, _| pages.clear()), Promise::OnePage, Wrong);
    find(&paging(|pages, _| drop(pages.pop())), Promise::OnePage, Wrong);
    let orphan = |pages: &mut Vec<Page>, _| pages.push(Page { rule: "removed".into(), ..pages[0].clone() });
    assert!(find(&paging(orphan), Promise::OnePage, Wrong).evidence.contains("no rule has"));
}

#[test]
fn a_change_that_only_the_pager_read_explains_its_page_but_must_be_true_and_meets_no_deadline() {
    let mut record = sound(&flood(""));
    let epoch = record.cuts[1].epoch;
    let mut read = record.sightings.iter().find(|seen| seen.status.epoch == epoch).unwrap().clone();
    record.sightings.retain(|seen| seen.status.epoch != epoch);
    find(&promises::check(&record), Promise::OnePage, Wrong);

    (read.client, read.channel) = (usize::MAX, Channel::Store);
    let place = record.sightings.partition_point(|seen| seen.at_ms < read.at_ms);
    record.sightings.insert(place, read);
    let verdict = promises::check(&record);
    assert!(verdict.broken.iter().all(|broken| broken.promise != Promise::OnePage), "{:#?}", verdict.broken);
    assert!(verdict.broken.iter().any(|broken| broken.promise == Promise::AlertInTime));

    record.sightings[place].status.value = Some(0.0);
    find(&promises::check(&record), Promise::ConsistentCut, Wrong);
}

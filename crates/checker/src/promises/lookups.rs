//! Asks for single groups, most of which no list or event ever mentions.
//!
//! There may be thousands, so each is asked for now and then, just before it fires, and closely wherever one
//! answer would be wrong.

use std::collections::BTreeSet;

use safezone_coordinator::json::{RuleStatus, State};
use safezone_protocol::Tick;

use super::case::tick_before;
use super::ranges;
use super::served::Ban;
use super::timeline::Timeline;
use super::timing::report_late;
use super::{Alert, Case, Channel, DEADLINE_MS, FaultKind, Promise, Question, Sighting, Verdict, fires};

/// A group is asked for this many times while one answer would be wrong, and then more often if it gets one.
const CLOSELY: usize = 8;
const ONCE_WRONG: usize = 200;
/// Otherwise it is asked for at every so many polls, or more seldom if there are more groups than that.
const POLLS_APART: usize = 16;

/// Answers a question as a replica would have. `None` stands for a 503.
pub type Ask<'a> = &'a (dyn Fn(Question) -> Option<RuleStatus> + Sync);

/// What one of so many groups would have been told, together with some of the polls of its rule.
pub fn ask_for(
    case: &Case,
    ask: Ask,
    alert: &Alert,
    groups: usize,
    polls: &[&Sighting],
    bans: &[Ban],
) -> Vec<Sighting> {
    let answer = |poll: &&Sighting| {
        let status = ask(Question {
            rule: &poll.status.rule,
            group: &alert.group,
            at_ms: poll.at_ms,
            is_alone: false,
        })?;
        Some(Sighting { client: poll.client, channel: poll.channel, at_ms: poll.at_ms, status })
    };
    let apart = groups.max(POLLS_APART);
    let mut answers: Vec<Sighting> =
        polls.iter().skip(alert.key % apart).step_by(apart).filter_map(answer).collect();
    let changes = alert.changes();
    let has_fired = changes.iter().any(|seen| fires(&seen.status));
    // Only an answer says when a group's wait began, and among many groups most waits pass without one.
    for (index, change) in changes.iter().enumerate().filter(|_| case.oracle.rule.for_ms > 0) {
        if fires(&change.status) && !changes[..index].last().is_some_and(|last| fires(&last.status)) {
            answers.extend(
                polls[..polls.partition_point(|poll| poll.at_ms < change.at_ms)].last().and_then(answer),
            );
        }
    }
    for ban in bans.iter().filter(|ban| has_fired || ban.statuses.contains(&State::Safe)) {
        answers.extend(ask_alone(ask, alert, polls, ban));
        let polls = ban.covered(polls);
        for times in [CLOSELY, ONCE_WRONG] {
            let places = (0..polls.len()).step_by(polls.len() / times + 1).chain(polls.len().checked_sub(1));
            let known = answers.len();
            answers.extend(
                places.collect::<BTreeSet<_>>().into_iter().filter_map(|place| answer(&polls[place])),
            );
            if !answers[known..].iter().any(|seen| ban.is_broken_by(seen)) {
                break;
            }
        }
    }
    answers.sort_by_key(|seen| seen.at_ms);
    answers
}

/// What the leader would have said of a group while a ban held and its rule had no status.
fn ask_alone(ask: Ask, alert: &Alert, polls: &[&Sighting], ban: &Ban) -> Vec<Sighting> {
    let every_ms = Question::ALONE_EVERY_MS;
    let gaps = polls.windows(2).filter(|pair| pair[1].at_ms > pair[0].at_ms + 2 * every_ms);
    let each = gaps.flat_map(|pair| {
        let instants =
            (pair[0].at_ms / every_ms + 1..pair[1].at_ms / every_ms).map(move |nth| nth * every_ms);
        instants.filter(|ms| ban.ticks.contains(&tick_before(*ms))).take(2 * CLOSELY).filter_map(|at_ms| {
            let status =
                ask(Question { rule: &pair[0].status.rule, group: &alert.group, at_ms, is_alone: true })?;
            Some(Sighting {
                client: pair[0].client,
                channel: Channel::Poll { asked_ms: at_ms },
                at_ms,
                status,
            })
        })
    });
    each.collect()
}

/// Checks that replicas which answer for a rule do not go on refusing one of its groups. They may for a moment.
pub fn check_answered(case: &Case, ask: Ask, alert: &Alert, polls: &[&Sighting], verdict: &mut Verdict) {
    let is_answered = |poll: &Sighting| {
        ask(Question { rule: &poll.status.rule, group: &alert.group, at_ms: poll.at_ms, is_alone: false })
            .is_some()
    };
    let served = polls.iter().step_by(CLOSELY).filter(|poll| case.definition.served(poll));
    let answers: Vec<(u64, bool)> = served.map(|poll| (poll.at_ms, is_answered(poll))).collect();
    for spell in answers.chunk_by(|a, b| a.1 == b.1 && b.0 < a.0 + DEADLINE_MS / 2) {
        let when_ms = spell[0].0..spell[spell.len() - 1].0;
        if !spell[0].1 && when_ms.end >= when_ms.start + DEADLINE_MS {
            let evidence = format!("{} got only 503s from replicas that answered for its rule", alert.name);
            let when_ms = when_ms.start + DEADLINE_MS..when_ms.end;
            report_late(case, Promise::UncertainOnlyWithCause, when_ms, evidence, verdict);
        }
    }
}

/// Checks that a key that is watched is not UNCERTAIN while its own sites are healthy. It is given the answers that
/// are about such keys, in order of time.
pub fn check_certain(
    case: &Case,
    timeline: &Timeline,
    blind: &[std::ops::Range<u64>],
    answers: &[&Sighting],
    verdict: &mut Verdict,
) {
    for (stretch, _) in timeline.stretches.iter().filter(|(stretch, _)| stretch.is_whole == Some(true)) {
        let start = stretch.ticks.start.max(case.judged_ticks().start) + case.grace_ticks();
        let is_owed = |seen: &&&Sighting| {
            let tick = tick_before(seen.at_ms);
            start <= tick && Tick::at(seen.at_ms).0 < stretch.ticks.end && !ranges::holds(blind, tick)
        };
        let owed: Vec<&&Sighting> = answers.iter().filter(is_owed).collect();
        let is_uncertain = |seen: &Sighting| seen.status.status == State::Uncertain;
        let mut spells =
            owed.chunk_by(|a, b| is_uncertain(a) == is_uncertain(b)).filter(|spell| is_uncertain(spell[0]));
        let Some(spell) = spells.next() else { continue };
        let (status, when_ms) = (&spell[0].status, spell[0].at_ms..spell[spell.len() - 1].at_ms);
        // Under loss, the rule's own status has been counted for this.
        if when_ms.end >= when_ms.start + case.oracle.lease_ms
            || !case.has_fault(when_ms.start, when_ms.end, |kind| *kind == FaultKind::Lossy)
        {
            let (group, why): (Vec<_>, _) = (status.group.values().collect(), status.reason_code);
            let evidence = format!(
                "{} {group:?} is watched and has all its sites, but was served as UNCERTAIN ({why:?})",
                status.rule
            );
            report_late(case, Promise::UncertainOnlyWithCause, when_ms, evidence, verdict);
        }
    }
}

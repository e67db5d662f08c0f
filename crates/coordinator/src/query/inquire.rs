//! One query's rounds, from the choice of its tick to what they have found.

use std::collections::BTreeMap;
use std::time::Duration;

use safezone_protocol::lookup::Route;
use safezone_protocol::timing::{BEAT_STEP_TICKS, CUT_DEADLINE_MS, MAX_PRESENT_LEAD_MS, PROMISE_MS};
use safezone_protocol::{Now, SiteId, SiteView, TICK_MS, Tick};
use safezone_query::{Answer, Inquiry, Question, Scope, UNREADABLE, Unions};
use tokio::task::block_in_place;
use tokio::time::Instant;

use super::rounds::{Deposed, Rounds};
use super::{Findings, Host, Subject, unions};

/// So long after a call, the leader's clock has reached the tick of every record that was acknowledged before it, at whichever site.
pub const LEAD: Duration = Duration::from_millis(MAX_PRESENT_LEAD_MS);

/// How long it waits for the sites' scans, and for each other round.
const SCAN_PATIENCE: Duration = Duration::from_secs(10);
pub(super) const ROUND_PATIENCE: Duration = Duration::from_secs(3);

/// No round begins later than this.
const LAST_ROUND: Duration = Duration::from_secs(14);

/// A site has the hashes of a running rule for 10 s after their tick.
const LAST_ROUND_FOR_SETS: Duration = Duration::from_secs(8);

/// Every site keeps the records of this many ticks, and can read them in time.
const SURE_TICKS: u64 = 6000;

/// The sites that were asked and are left out, each with why unless it was silent.
pub type Missing = BTreeMap<SiteId, Option<String>>;

/// Asks about a window that ends `not_before` an instant. `None` if a site needs its log, and may not read it.
///
/// If a site has no part in the answer because another process has taken its place, as in a pair, all are asked again.
pub async fn inquire(
    rounds: &mut Rounds<'_, impl Host>,
    subject: &Subject,
    not_before: Instant,
) -> Result<Option<Findings>, Deposed> {
    let began = rounds.host.now();
    loop {
        let Some((findings, silent)) = ask_once(rounds, subject, not_before).await? else { return Ok(None) };
        if rounds.host.now() >= began + SCAN_PATIENCE || !has_successor(rounds, &silent).await? {
            return Ok(Some(findings));
        }
    }
}

/// Whether another process now speaks for one of these silent sites. A pair has the rest of its 3 s to find one.
async fn has_successor(rounds: &Rounds<'_, impl Host>, silent: &[SiteView]) -> Result<bool, Deposed> {
    let end = rounds.host.now() + Duration::from_millis(PROMISE_MS - CUT_DEADLINE_MS);
    while !silent.is_empty() {
        let (views, _) = rounds.look().await?;
        let is_new = |view: &SiteView| {
            silent.iter().any(|it| it.site == view.site && it.incarnation != view.incarnation)
        };
        if views.iter().any(is_new) {
            return Ok(true);
        } else if rounds.host.now() >= end || silent.iter().all(|view| view.pair.is_none()) {
            break;
        }
        rounds.host.sleep(Duration::from_millis(TICK_MS)).await;
    }
    Ok(false)
}

/// It also gives the sites that were silent.
async fn ask_once(
    rounds: &mut Rounds<'_, impl Host>,
    subject: &Subject,
    not_before: Instant,
) -> Result<Option<(Findings, Vec<SiteView>)>, Deposed> {
    let (host, may_read_logs) = (rounds.host, rounds.may_read_logs());
    rounds.keep_pace().await;
    let ((views, now), began) = (rounds.look().await?, host.now());
    let present = views.iter().filter(|view| view.present);
    let (sites, classes): (Vec<_>, Vec<_>) =
        present.filter_map(|it| Some((it, subject.class_of(it.site)?))).unzip();
    let tick = last_tick(subject, now, not_before.saturating_duration_since(began));
    let due = began + Duration::from_millis(tick.end_ms().saturating_sub(now.unix_ms));
    let mut missing = Missing::new();
    let since = since(rounds, subject, &sites, tick, &mut missing).await?;
    let scope = Scope { since: since.unwrap_or_default().0, tick: tick.0, ..subject.scope.clone() };
    let condition = subject.condition_over(&scope);
    let is_distinct = subject.rule.is_distinct();
    let goal = if is_distinct { Unions::inquiry_goal(subject.goal) } else { subject.goal };
    let mut inquiry = Inquiry::new(goal, condition.clone(), &classes, subject.budget(sites.len()));
    (0..sites.len())
        .filter(|index| missing.contains_key(&sites[*index].site))
        .for_each(|it| inquiry.give_up(it));

    let (mut requests, mut first_round) = (inquiry.next_round(), None);
    while !requests.is_empty() && host.now() < began + LAST_ROUND {
        let asked = Vec::from_iter(requests.iter().map(|(index, _)| *index));
        let question = |(index, request): (usize, _)| {
            let (site, via) = (sites[index], sites[index].via);
            match first_round {
                // The first try may have come too late for the running sums, since the leader's own link is dead.
                None if may_read_logs && scope.running.is_some() => {
                    (site, Route::Every, Question::Begin(scope.clone().into(), request))
                }
                None => (site, Route::Via(via), Question::Begin(scope.clone().into(), request)),
                Some(id) => (site, Route::Via(via), Question::More(id, request)),
            }
        };
        let patience = if first_round.is_none() && may_read_logs { SCAN_PATIENCE } else { ROUND_PATIENCE };
        let questions = Vec::from_iter(requests.into_iter().map(question));
        let mut answers = rounds.ask(questions, due, patience).await?;
        first_round.get_or_insert(rounds.id);
        if !may_read_logs && answers.values().any(|answer| *answer == Answer::NeedsLog) {
            return Ok(None);
        }
        // Adding up a fleet's rows can take a tenth of a second.
        requests = block_in_place(|| {
            for index in asked {
                let malformed = |why: &str| Some(why.to_owned());
                let taken = match answers.remove(&sites[index].site) {
                    Some(Answer::Begun(summary, reply)) => {
                        inquiry.take(index, Some(summary), reply).map_err(malformed)
                    }
                    Some(Answer::More(reply)) => inquiry.take(index, None, reply).map_err(malformed),
                    other => Err(other.map(why_missing)),
                };
                if let Err(why) = taken {
                    inquiry.give_up(index);
                    missing.insert(sites[index].site, why);
                }
            }
            inquiry.next_round()
        });
        if !requests.is_empty() {
            rounds.keep_pace().await;
        }
    }
    let mut outcome = match first_round.filter(|_| is_distinct) {
        Some(first) => {
            let last_round =
                if scope.running.is_some() { due + LAST_ROUND_FOR_SETS } else { began + LAST_ROUND };
            unions::count(rounds, subject, (&sites, &mut missing), (&mut inquiry, first), last_round).await?
        }
        None => block_in_place(|| inquiry.outcome()),
    };
    let summary =
        |(index, view): (usize, &&SiteView)| Some(((*view).clone(), inquiry.summary(index)?.clone()));
    let answered = Vec::from_iter(sites.iter().enumerate().filter_map(summary));
    if answered.is_empty() && subject.has_sites() {
        // The sums of no site are 0, and that is nobody's count.
        (outcome.has_total, outcome.is_proved) = (false, false);
    }
    let silent = sites.into_iter().filter(|view| missing.get(&view.site) == Some(&None)).cloned().collect();
    let covers = subject.covers(now, (since, tick), &answered, missing);
    Ok(Some((Findings { covers, outcome, condition, answered }, silent)))
}

/// A site has a running rule's sums only as it seals a tick, so that must be to come. It has keys only at some ticks.
fn last_tick(subject: &Subject, now: Now, lead: Duration) -> Tick {
    if subject.scope.running.is_none() {
        return Tick::at(now.unix_ms + u64::try_from(lead.as_millis()).unwrap_or(MAX_PRESENT_LEAD_MS));
    }
    let step = if subject.scope.query.by.is_empty() { 1 } else { BEAT_STEP_TICKS };
    Tick(Tick::at(now.unix_ms + MAX_PRESENT_LEAD_MS).0.next_multiple_of(step))
}

/// The first tick that counts, if the window reaches back further than some site can read its log.
async fn since(
    rounds: &mut Rounds<'_, impl Host>,
    subject: &Subject,
    sites: &[&SiteView],
    tick: Tick,
    missing: &mut Missing,
) -> Result<Option<Tick>, Deposed> {
    if subject.rule.span_ticks() <= SURE_TICKS || subject.scope.running.is_some() {
        return Ok(None);
    }
    let questions = Vec::from_iter(sites.iter().map(|view| (*view, Route::Via(view.via), Question::Reach)));
    let (mut answers, mut latest) =
        (rounds.ask(questions, rounds.host.now(), ROUND_PATIENCE).await?, Tick(0));
    for view in sites {
        match answers.remove(&view.site) {
            Some(Answer::Reach(first)) => latest = latest.max(Tick(first)),
            other => _ = missing.insert(view.site, other.map(why_missing)),
        }
    }
    Ok(Some(latest.min(tick + 1 - SURE_TICKS)).filter(|since| since.0 > subject.rule.span_at(tick.0).start))
}

pub(super) fn why_missing(answer: Answer) -> String {
    match answer {
        Answer::Refused(why) if why == UNREADABLE => {
            "it runs another release than the leader, and cannot answer until both are upgraded".into()
        }
        Answer::Refused(why) => why,
        Answer::Working => "it could not make its rows in time".into(),
        Answer::Reach(_) | Answer::NeedsLog | Answer::Begun(..) | Answer::More(_) | Answer::Hashes(_) => {
            "it answered another question".into()
        }
    }
}

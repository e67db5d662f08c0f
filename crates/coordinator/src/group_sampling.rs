//! Keeps a replica's [`GroupValues`](crate::group_values::GroupValues) fresh.
//!
//! The leader has the sums of a group that fires or is pending anyway, and copies those out once a second. Anything else
//! it must ask the sites for, which it does only for a viewer, and within a budget. That includes the keys of a long storm,
//! which floors prove to fire.

use std::sync::Arc;
use std::time::Duration;

use safezone_net::http::ApiError;
use safezone_net::now;
use safezone_protocol::lookup::KeyCounts;
use safezone_protocol::store::Stored;
use safezone_protocol::{Group, GroupCursor, GroupView, TICK_MS, Tick};
use safezone_query::Goal;
use safezone_rules::Rule;
use safezone_store::{Leased, ServedRule, render};
use tokio::time::sleep;

use crate::driver::Handle;
use crate::group_values::{Line, Reading, Subject};
use crate::json::{Covers, State};
use crate::query::{self, Asker, Findings, Wanted};
use crate::replica::Replica;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);

/// With this between slices, it takes in 40,000 groups a second.
const SLICE_REST: Duration = Duration::from_millis(100);

/// The sites are asked about one group at most this often.
const GROUP_EVERY_MS: u64 = 10_000;

/// They are asked for a rule's worst groups at most this often, and for so many.
pub const WORST_EVERY_MS: u64 = 4_000;
const WORST: [usize; 2] = [50, 400];

/// They are asked for their keys at most this often.
const KEYS_EVERY: Duration = Duration::from_secs(30);

/// From the end of a tick until the leader has copied out its sums.
const SAMPLE_DELAY_MS: u64 = 2_000;

/// How long a count of keys is waited for. It is longer than the deadline of its answers.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(2);
const LOOKUP_CHECK_EVERY: Duration = Duration::from_millis(25);

/// Asks the sites about a group unless its value is fresh. True if it is fresh afterward. It fails only if no value is known.
pub async fn refresh_group(
    replica: &Replica,
    asker: Asker,
    (stored, rule): (&Stored, &Rule),
    group: &Group,
) -> Result<bool, ApiError> {
    // The leader gets new sums of a keyed rule with a long `for` only once in each heartbeat.
    let lease_ms = stored.rules.set.lease_ms();
    let every_ms = GROUP_EVERY_MS.max(if rule.is_keyed() && rule.for_ms >= lease_ms { lease_ms } else { 0 });
    let age_ms =
        || replica.group_values.read(rule, group, |line| now().tick().since(line.latest().tick) * TICK_MS);
    let is_fresh = || age_ms().is_some_and(|ms| ms <= every_ms + SAMPLE_DELAY_MS);
    let subject = Subject::Group(rule.fingerprint, group.clone());
    if !is_fresh() {
        let (own, stored, rule, group) = (replica.clone(), stored.clone(), rule.clone(), group.clone());
        let asking = async move { ask_for_group(&own, asker, &stored, &rule, group).await };
        let outcome = look_up(replica, subject, Duration::from_millis(GROUP_EVERY_MS), asking).await;
        outcome.or_else(|error| age_ms().map(drop).ok_or(error))?;
    }
    Ok(is_fresh())
}

/// Asks the sites for the groups of a rule that are the worst now, about as many as are `shown`, unless they have just been asked.
///
/// Asking for the groups that are shown would not do. As a storm ebbs each would fall down the list, and a stale one take its place.
pub async fn refresh_worst(replica: &Replica, rule: &Rule, shown: usize) -> Result<(), ApiError> {
    let (own, rule, subject) = (replica.clone(), rule.clone(), Subject::Worst(rule.fingerprint));
    let asking = async move {
        let (stored, top) = (own.store.stored(), shown.clamp(WORST[0], WORST[1]));
        let (group, by, goal) = (&Group::default(), &rule.by_names[..], Goal::Top(top));
        let wanted = Wanted { group, by, goal, keeps_empty_rows: false, bytes: Wanted::BYTES };
        let (subject, found) = ask(&own, Asker::Lists, &stored, &rule, wanted).await?;
        let readings = Vec::from_iter(found.outcome.rows.iter().map(|row| reading(&rule, &found, &row.sums)));
        let answer = query::rows::answer(&subject, found);
        if let Some(value) = answer.rows.last().and_then(|it| it.value).filter(|_| answer.proved) {
            own.group_values.set_bound(&rule, Tick(answer.covers.tick), value);
        }
        for (row, reading) in answer.rows.iter().zip(readings) {
            let group =
                Group(rule.by_names.iter().map(|name| (name.clone(), row.values[name].clone())).collect());
            own.group_values.add_reading(&rule, group, reading);
        }
        Ok(())
    };
    look_up(replica, subject, Duration::from_millis(WORST_EVERY_MS), asking).await
}

/// Asks the sites for their keys unless they have just been counted.
pub async fn refresh_keys(replica: &Replica) {
    if replica.store.stored().rules.set.rules().iter().any(Rule::is_keyed) {
        let own = replica.clone();
        let counting = async move {
            let keys = tokio::time::timeout(LOOKUP_PATIENCE, count_keys(&own.driver)).await;
            keys.into_iter().flatten().for_each(|keys| own.group_values.set_keys(keys));
            Ok(())
        };
        _ = look_up(replica, Subject::Keys, KEYS_EVERY, counting).await;
    }
}

/// Waits for any lookup that is under way, whoever started it. Then makes one if it is still due.
async fn look_up(
    replica: &Replica,
    subject: Subject,
    every: Duration,
    asking: impl Future<Output = Result<(), ApiError>> + Send + 'static,
) -> Result<(), ApiError> {
    let values = replica.group_values.clone();
    while !values.begin_lookup(&subject, every) {
        if values.wait_for_lookup(&subject).await {
            return Ok(());
        }
    }
    // It goes on if this viewer leaves, since others may be waiting for it.
    let asking = tokio::spawn(async move {
        let outcome = asking.await;
        values.end_lookup(subject, outcome.is_ok());
        outcome
    });
    asking.await.unwrap_or_else(|_| Err(ApiError::unavailable("this coordinator is stopping")))
}

/// A group's value is the query for all of its records, with nothing to split them by.
async fn ask_for_group(
    replica: &Replica,
    asker: Asker,
    stored: &Stored,
    rule: &Rule,
    group: Group,
) -> Result<(), ApiError> {
    let wanted =
        Wanted { group: &group, by: &[], goal: Goal::Top(1), keeps_empty_rows: true, bytes: Wanted::BYTES };
    let (_, found) = ask(replica, asker, stored, rule, wanted).await?;
    if !found.answered.is_empty() && found.outcome.has_total {
        let is_seen = found.answered.iter().any(|(_, summary)| summary.rows > 0);
        replica.group_values.add_reading(
            rule,
            group,
            Reading { is_seen, ..reading(rule, &found, &found.outcome.total) },
        );
    }
    Ok(())
}

async fn ask(
    replica: &Replica,
    asker: Asker,
    stored: &Stored,
    rule: &Rule,
    wanted: Wanted<'_>,
) -> Result<(Arc<query::Subject>, Findings), ApiError> {
    let pass = replica.queries.budgets.admit(asker)?;
    let subject = query::Subject::new(stored, &stored.rules.set, rule, wanted);
    let subject = Arc::new(subject.map_err(ApiError::bad_request)?);
    let found = replica.queries.ask(&replica.driver, &pass, &subject).await?;
    Ok((subject, found))
}

/// Some of the sums that were found, with the sites that they lack.
fn reading(rule: &Rule, found: &Findings, sums: &[i128]) -> Reading {
    let Covers { tick, missing_sites, excluded_sites, problems, .. } = &found.covers;
    let lacking = missing_sites.iter().chain(excluded_sites).chain(problems.iter().map(|it| &it.site));
    let lacking = Vec::from_iter(std::collections::BTreeSet::from_iter(lacking.cloned()));
    Reading { is_whole: lacking.is_empty(), lacking, ..Reading::new(rule, Tick(*tick), sums) }
}

/// Runs for ever.
pub async fn keep_sampling(replica: Replica) {
    let has_values = |served: &ServedRule| {
        let is_of_labels = served.rule.is_grouped() && !served.rule.is_keyed();
        is_of_labels || (served.rule.is_keyed() && served.group_counts() != Default::default())
    };
    let wanted = |leased: &Leased| -> Vec<_> {
        let led = leased.rules().filter(|_| leased.view.leader == replica.id);
        led.filter(has_values).map(|served| served.rule.clone()).collect()
    };
    loop {
        sleep(SAMPLE_EVERY).await;
        replica.group_values.age(now().tick());
        for rule in replica.read_local(wanted).unwrap_or_default() {
            sample(&replica, &rule).await;
        }
    }
}

/// A slice at a time, with rests, so that a storm's values take little time from its statuses.
async fn sample(replica: &Replica, rule: &Rule) {
    let (fingerprint, mut next, mut open) = (rule.fingerprint, Some(GroupCursor::default()), Vec::new());
    while let Some(from) = next {
        let slice = replica.driver.call(move |machine, _| machine.groups(fingerprint, from).ok());
        let Some((views, rest)) = slice.await.flatten() else { return };
        open.extend(views.iter().map(|view| view.id.group.clone()));
        take_in(replica, rule, views);
        next = rest;
        if next.is_some() {
            sleep(SLICE_REST).await;
        }
    }
    replica.group_values.forget_ended(rule, open.iter());
}

fn take_in(replica: &Replica, rule: &Rule, mut views: Vec<GroupView>) {
    let is_known =
        |view: &GroupView, line: &Line| line.latest().tick >= view.tick && line.estimate == view.estimate;
    views.retain(|view| {
        replica.group_values.read(rule, &view.id.group, |line| is_known(view, line)) != Some(true)
    });
    let fleet = replica.store.stored().fleet.clone();
    // The served status lags the leader's sums by a commit, so it cannot vouch for them.
    let own_doubt = |view: &GroupView| {
        (!view.is_whole).then(|| view.lacking.iter().map(|site| render::name(*site, &fleet)).collect())
    };
    let Some(detached) = replica.read_local(|leased| Some(leased.rule(rule)?.detach())).flatten() else {
        return;
    };
    let read = |view: GroupView| {
        let doubt = own_doubt(&view).or_else(|| doubt_of(&detached.served(), &view));
        let whole = Reading::new(rule, view.tick, &view.sums);
        (view, Reading { is_whole: doubt.is_none(), lacking: doubt.unwrap_or_default(), ..whole })
    };
    let readings = views.into_iter().map(read).collect();
    replica.group_values.add_samples(rule, readings);
}

/// The leader's sums are over the sites at hand. If the group is UNCERTAIN they are not whole, and this gives the
/// sites that it is missing.
fn doubt_of(served: &ServedRule, view: &GroupView) -> Option<Vec<String>> {
    let status = served.live.reason.as_ref().map(|_| served.group_status(&view.id.group))?;
    (status.status == State::Uncertain).then_some(status.missing_sites)
}

async fn count_keys(driver: &Handle) -> Option<KeyCounts> {
    driver.call(|machine, now| machine.count_keys(now)).await?.ok()?;
    loop {
        sleep(LOOKUP_CHECK_EVERY).await;
        if let Some(keys) = driver.call(|machine, now| machine.counted_keys(now)).await? {
            return Some(keys);
        }
    }
}

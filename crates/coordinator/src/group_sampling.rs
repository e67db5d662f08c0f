//! Keeps a replica's [`GroupValues`](crate::group_values::GroupValues) fresh.
//!
//! The leader has the sums of a group that fires or is pending anyway, and copies those out once a second. Anything else
//! it must ask the sites for, which it does only for a viewer, and from one budget that all viewers share.

use std::time::Duration;

use safezone_net::now;
use safezone_protocol::lookup::{Outcome, Subject};
use safezone_protocol::message::lookup::MAX_TICKS;
use safezone_protocol::{Group, GroupCursor, GroupView, TICK_MS};
use safezone_rules::Rule;
use safezone_store::{Leased, ServedRule, render};
use tokio::time::sleep;

use crate::driver::Handle;
use crate::group_values::{Line, Reading};
use crate::json::State;
use crate::replica::Replica;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);

/// With this between slices, it takes in 40,000 groups a second.
const SLICE_REST: Duration = Duration::from_millis(100);

/// The sites are asked about one group at most this often.
const GROUP_EVERY_MS: u64 = 10_000;

/// They are asked for their keys at most this often.
const KEYS_EVERY: Duration = Duration::from_secs(30);

/// From the end of a tick until the leader has copied out its sums.
const SAMPLE_DELAY_MS: u64 = 2_000;

/// How long a lookup is waited for. It is longer than the deadline of its answers.
const LOOKUP_PATIENCE: Duration = Duration::from_secs(2);
const LOOKUP_CHECK_EVERY: Duration = Duration::from_millis(25);

/// Asks the sites about a group unless its value is fresh, or the budget is spent. True if it is fresh afterward.
pub async fn refresh_group(replica: &Replica, rule: &Rule, group: &Group) -> bool {
    // A keyed rule with a long `for` has new sums only once in each heartbeat.
    let lease_ms = replica.store.stored().rules.set.lease_ms();
    let every_ms = GROUP_EVERY_MS.max(if rule.is_keyed() && rule.for_ms >= lease_ms { lease_ms } else { 0 });
    let is_within = |ms: u64| {
        replica.group_values.read(rule, group, |line| now().tick().since(line.latest().tick) * TICK_MS <= ms)
            == Some(true)
    };
    // A key may be unknown to the leader until it fires. On-call then comes at once, and the sites still have its past.
    let subject = Subject::Group(rule.fingerprint, group.clone());
    let is_first_look = !replica.group_values.has_asked(&subject);
    let lacks_past = is_first_look && replica.group_values.read(rule, group, Line::points) < Some(MAX_TICKS);
    if lacks_past || !is_within(every_ms + SAMPLE_DELAY_MS) {
        look_up(replica, subject, Duration::from_millis(every_ms)).await;
    }
    // The latest sums that sites have may be a heartbeat old when they are asked for.
    is_within(2 * every_ms + SAMPLE_DELAY_MS)
}

/// Asks the sites for their keys unless they have just been counted, or the budget is spent.
pub async fn refresh_keys(replica: &Replica) {
    if replica.store.stored().rules.set.rules().iter().any(Rule::is_keyed) {
        look_up(replica, Subject::Keys, KEYS_EVERY).await;
    }
}

/// Starts a lookup if one is due and affordable. Then waits for any that is under way, whoever started it.
async fn look_up(replica: &Replica, subject: Subject, every: Duration) {
    if replica.group_values.begin_lookup(&subject, every) {
        // It goes on if this viewer leaves, since others may be waiting for it.
        let (replica, subject) = (replica.clone(), subject.clone());
        tokio::spawn(async move {
            let outcome = tokio::time::timeout(LOOKUP_PATIENCE, ask(&replica.driver, subject.clone())).await;
            replica.group_values.end_lookup(&replica.store.stored(), subject, outcome.ok().flatten());
        });
    }
    replica.group_values.wait_for_lookup(&subject).await;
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

async fn ask(driver: &Handle, subject: Subject) -> Option<Outcome> {
    let id = driver.call(move |machine, now| machine.begin_lookup(now, &subject)).await?.ok()??;
    loop {
        sleep(LOOKUP_CHECK_EVERY).await;
        if let Some(outcome) = driver.call(move |machine, now| machine.finish_lookup(now, id)).await? {
            return Some(outcome);
        }
    }
}

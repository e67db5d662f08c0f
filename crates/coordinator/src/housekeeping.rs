//! Work that nothing waits for: the log of what happened, and sweeping the store.

use std::time::Duration;

use safezone_protocol::store::Stored;
use safezone_store::render;

use crate::replica::Replica;

/// How often the leader deletes the records that are past their retention.
pub const SWEEP_EVERY: Duration = Duration::from_secs(30);

/// How often the leader reads the store's head.
pub const CHECK_STORE_EVERY: Duration = Duration::from_secs(1);

/// When more statuses than this change at once, those of groups are logged as one line.
const LOGGED_CHANGES_MAX: usize = 100;

/// Runs for ever, once the store has been read. `seed` is what the flags would put in an empty one.
pub async fn run(replica: Replica, seed: Stored) {
    let coordinators = replica.peers.len();
    if coordinators > 0 && coordinators.is_multiple_of(2) {
        tracing::warn!(
            "only a majority of the coordinators can lead, so {coordinators} survive no more losses than {}; run an odd number",
            coordinators - 1
        );
    }
    replica.store.confirm().await;
    let Stored { rules, fleet, .. } = replica.store.stored();
    if rules.set.written() != seed.rules.set.written() {
        tracing::warn!("--config differs from the stored rules, which run; see `safezone rules apply`");
    }
    if fleet != seed.fleet {
        tracing::info!("the flags differ from the stored fleet, which counts; see `safezone sites`");
    }
    tokio::join!(narrate(&replica), sweep(&replica), replica.store.sweep_when_full(), check_store(&replica));
}

/// While this coordinator leads, looks whether the store has gone backward. A calm leader seldom writes, and would not notice.
async fn check_store(replica: &Replica) {
    loop {
        tokio::time::sleep(CHECK_STORE_EVERY).await;
        if replica.leader() == Some(replica.id) && replica.store.has_gone_backward().await {
            replica.driver.call(|machine, _| machine.handle_store_behind()).await;
        }
    }
}

/// While this coordinator leads, deletes the records that are past their retention.
async fn sweep(replica: &Replica) {
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        if replica.leader() == Some(replica.id) {
            let records = replica.store.sweep().await;
            tracing::debug!(records, "swept the store");
        }
    }
}

/// Logs each new term, configuration, fleet and status.
async fn narrate(replica: &Replica) {
    let mut copy = replica.store.watch_copy();
    let mut told = replica.store.stored();
    while copy.changed().await.is_ok() {
        let (stored, changes) = {
            let copy = copy.borrow_and_update();
            (copy.stored.clone(), copy.history.held_after(told.epoch).cloned().collect::<Vec<_>>())
        };
        narrate_stored(replica, &told, &stored);
        if changes.len() > LOGGED_CHANGES_MAX {
            let (changes, epoch) = (changes.len(), stored.epoch.0);
            tracing::info!(
                changes,
                epoch,
                "many statuses changed; `safezone watch --after` shows the groups"
            );
        }
        let is_burst = changes.len() > LOGGED_CHANGES_MAX;
        for published in changes.iter().filter(|published| !is_burst || !published.is_of_a_group()) {
            let status = render::change(&published.change(), &stored.fleet);
            let (rule, epoch, value, reason) =
                (published.change().alert().to_string(), status.epoch, status.value, status.reason);
            tracing::info!(rule, status = %status.status, epoch, value, reason, "a status changed");
        }
        told = stored;
    }
}

fn narrate_stored(replica: &Replica, before: &Stored, after: &Stored) {
    if after.term != before.term {
        let leader = after.leader.map(|leader| replica.name_of(leader));
        tracing::info!(term = after.term.0, leader, "a term began");
    }
    let generation = after.generation();
    if generation.began != before.generation().began && generation.is_restore() {
        tracing::warn!(
            generation = generation.began.0,
            "the store was restored or lost, so every alert is judged afresh, and whatever is across pages once more"
        );
    }
    if after.rules.version != before.rules.version {
        tracing::info!(
            version = after.rules.version,
            rules = after.rules.set.rules().len(),
            "the rules changed"
        );
    }
    if after.fleet.version != before.fleet.version {
        tracing::info!(
            version = after.fleet.version,
            sites = after.fleet.members().count(),
            "the fleet changed"
        );
    }
}

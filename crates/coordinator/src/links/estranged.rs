//! Finds the coordinators that use another store than this one, as with another `--etcd` or `--etcd-prefix`.
//!
//! A leader stores its claim before it gives any lease, so a store that lacks the term of a lease is not that leader's. This
//! coordinator then stops hearing it, and so only a majority that shares one store can keep a leader.

use std::time::Duration;

use safezone_protocol::CoordinatorId;
use tokio::sync::mpsc;

use crate::replica::Replica;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A store that has just gone backward looks the same. Its leader finds that out within a second, and claims another term.
const LOOKS: usize = 8;

/// Sends each leader that is found to use another store. Runs for ever.
pub async fn keep_looking(replica: Replica, found: mpsc::Sender<CoordinatorId>) {
    let (mut last, mut looks) = (None, 0);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let lease = replica.driver.last_step.borrow().view.as_ref().map(|view| (view.leader, view.term));
        let Some((leader, term)) = lease else { continue };
        if replica.store.lacks_term(term).await {
            looks = if std::mem::replace(&mut last, lease) == lease { looks + 1 } else { 1 };
            if looks >= LOOKS {
                let _ = found.send(leader).await;
            }
        }
    }
}

//! Checks that the members are of one cluster.
//!
//! Members that were each restored by themselves are three healthy clusters, and may even have the same ids. So what counts is
//! that no read gives less than one that ended before it began, whichever members answer.

use std::time::Duration;

use futures::future::join_all;
use safezone_store::record::Stamp;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::grpc::Member;
use super::head_in;
use super::messages::RangeRequest;

const CHECK_EVERY: Duration = Duration::from_secs(1);

/// A member that takes longer is left out of a check. A start waits for the first check, so that has the least patience.
const PATIENCE: Duration = Duration::from_secs(2);
const FIRST_PATIENCE: Duration = Duration::from_millis(300);

/// Nothing is read or written unless the members count as [`Unity::One`].
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Unity {
    Unchecked,
    #[default]
    One,
    /// With the reason, for people.
    Split(String),
}

/// Waits until the members count as one cluster.
pub async fn until_one(unity: &watch::Sender<Unity>) {
    let _ = unity.subscribe().wait_for(|unity| *unity == Unity::One).await;
}

/// Runs for ever.
pub async fn keep_checking(members: Vec<Member>, head: RangeRequest, unity: watch::Sender<Unity>) {
    let mut patience = FIRST_PATIENCE;
    loop {
        let found = two_apart(&members, &head, patience).await.map_or(Unity::One, |mut urls| {
            urls.sort_unstable();
            Unity::Split(format!(
                "{} are not members of one etcd, so this coordinator uses neither and cannot lead; mend --etcd, or restore \
                 etcd again as docs/guides/runbook.md says",
                urls.join(" and ")
            ))
        });
        if let (Unity::Split(why), Unity::One | Unity::Unchecked) =
            (&found, unity.send_replace(found.clone()))
        {
            tracing::error!("{why}");
        }
        patience = PATIENCE;
        sleep(CHECK_EVERY).await;
    }
}

/// What one member has said to a linearizable read.
struct Reading<'a> {
    url: &'a str,
    cluster: u64,
    revision: i64,
    head: Stamp,
}

/// The URLs of two members that cannot be of one cluster.
async fn two_apart<'a>(
    members: &'a [Member],
    head: &RangeRequest,
    patience: Duration,
) -> Option<[&'a str; 2]> {
    let contradiction = |earlier: &[Reading<'a>], later: &[Reading<'a>]| {
        let mut pairs = earlier.iter().flat_map(|a| later.iter().map(move |b| (a, b)));
        let (a, b) = pairs.find(|(a, b)| {
            a.url != b.url && (a.cluster != b.cluster || b.revision < a.revision || b.head < a.head)
        })?;
        Some([a.url, b.url])
    };
    let first = read_all(members, head, patience).await;
    // Reads that overlap may differ by a write between them.
    contradiction(&first, &first)?;
    let second = read_all(members, head, patience).await;
    contradiction(&first, &second)
}

async fn read_all<'a>(members: &'a [Member], head: &RangeRequest, patience: Duration) -> Vec<Reading<'a>> {
    let read = |member: &'a Member| async move {
        let found = timeout(patience, member.range(head)).await.ok()?.ok()?;
        let header = found.header.clone()?;
        Some(Reading {
            url: &member.url,
            cluster: header.cluster_id,
            revision: header.revision,
            head: head_in(found).ok()?,
        })
    };
    join_all(members.iter().map(read)).await.into_iter().flatten().collect()
}

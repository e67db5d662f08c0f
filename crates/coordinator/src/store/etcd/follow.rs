//! Keeps the copy up to date from one member.
//!
//! Every member is followed at once, so losing one costs no time. A watch only says when to look. What to
//! read is decided by stamps and never by etcd's revisions, which start again when etcd is restored or wiped.

use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use safezone_store::record::{Packed, Stamp};
use tokio::sync::watch::Sender;
use tokio::time::{Instant, sleep, timeout};

use super::Keys;
use super::grpc::Member;
use super::messages::RangeRequest;
use super::unity::{Unity, until_one};
use crate::store::shared_copy::{SharedCopy, bytes_of};

/// How long to trust a silent watch before looking anyway.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A watch can die without a word, so one that has been silent for this many looks is replaced.
const SILENT_LOOKS_MAX: u32 = 5;

const RETRY: Duration = Duration::from_millis(100);

/// Small, since one record can hold a cut of 10,000 sites.
const RECORDS_PER_PAGE: i64 = 64;

/// At a start, a member that turns out to have more than this lets another go first, for so long.
const LONG_LOG_BYTES: usize = 1 << 20;
const FETCH_PATIENCE: Duration = Duration::from_millis(1_500);

/// So its first page is short.
const RECORDS_PER_FIRST_PAGE: i64 = 16;

pub async fn follow(member: Member, keys: Keys, copy: SharedCopy, unity: Sender<Unity>) {
    let mut failing = false;
    loop {
        if let Err(error) = watch(&member, &keys, &copy, &unity, &mut failing).await {
            member.note_lost();
            if !std::mem::replace(&mut failing, true) {
                tracing::warn!(member = member.url, "cannot follow an etcd member: {error:#}");
            }
            sleep(RETRY).await;
        }
    }
}

async fn watch(
    member: &Member,
    keys: &Keys,
    copy: &SharedCopy,
    unity: &Sender<Unity>,
    failing: &mut bool,
) -> anyhow::Result<()> {
    let (mut writes, _wanted) = member.watch(keys.head()).await?;
    let mut silent_looks = 0;
    while silent_looks < SILENT_LOOKS_MAX {
        match timeout(LOOK_EVERY, writes.chunk()).await {
            Ok(chunk) => silent_looks = chunk?.map(|_| 0).context("it ended the watch")?,
            Err(_) => silent_looks += 1,
        }
        until_one(unity).await;
        look(member, keys, copy).await?;
        if std::mem::take(failing) {
            tracing::info!(member = member.url, "following an etcd member again");
        }
    }
    Ok(())
}

/// Reads what the member has after the copy's last record. It has only committed records, however stale it is.
async fn look(member: &Member, keys: &Keys, copy: &SharedCopy) -> anyhow::Result<()> {
    let mut after = Bytes::from(keys.record(copy.stamp()));
    let (mut records, mut turn) = (Vec::<(Stamp, Packed)>::new(), None);
    let is_start = copy.stamp() == Stamp::default();
    loop {
        if is_start && turn.is_none() && bytes_of(&records) > LONG_LOG_BYTES {
            turn = Some(timeout(FETCH_PATIENCE, copy.fetching_all.lock()).await);
            if copy.stamp() != Stamp::default() {
                (after, records) = (keys.record(copy.stamp()).into(), Vec::new());
            }
        }
        let request = RangeRequest {
            key: [&after[..], b"\0"].concat().into(),
            range_end: keys.records_end().into(),
            limit: if is_start && records.is_empty() { RECORDS_PER_FIRST_PAGE } else { RECORDS_PER_PAGE },
            serializable: true,
            keys_only: false,
        };
        let began = Instant::now();
        let page = member.range(&request).await?;
        member.note_round_trip(Some(began.elapsed()));
        let earlier = records.len();
        for pair in page.pairs {
            let stamp = keys.stamp_in(&pair.key).context("a key among the records names none")?;
            records.push((stamp, Packed(pair.value)));
            after = pair.key;
        }
        if !page.more {
            return copy.take_in_aside(records).await;
        }
        copy.expect(&records[earlier..]);
    }
}

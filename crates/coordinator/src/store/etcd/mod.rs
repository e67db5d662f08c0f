//! The replicas' database: etcd, used through transactions alone. Its leases are too slow to elect with.

mod delay;
mod follow;
mod grpc;
mod hedge;
mod messages;
mod unity;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use futures::future::select_ok;
use safezone_protocol::Term;
use safezone_store::record::{Packed, Stamp};
use tokio::time::{Instant, sleep, timeout};

use self::grpc::{Failure, Member};
use self::hedge::{GAP, Members, SLOW_GAP};
use self::messages::{Compare, Is, RangeRequest, RangeResponse, RequestOp, TxnRequest};
use self::unity::Unity;
use super::backend::{Backend, Head, Rejected, Turn};
use super::first_note;
use super::shared_copy::SharedCopy;

/// Under etcd's default limit of 128.
const OPERATIONS_PER_TXN: usize = 100;

/// A large record takes longer to write, and repeating it sooner than that would only add to the load.
const BYTES_PER_EXTRA_MS: usize = 4096;

/// etcd's default `--max-request-bytes`.
pub(super) const REQUEST_BYTES_MAX: usize = 1536 << 10;

/// While a write waits for a slow store, the members are pinged this long apart, and one must answer within so long.
const PING_GAP: Duration = Duration::from_millis(50);
const PING_PATIENCE: Duration = Duration::from_millis(250);

/// How often each member's certificate is looked at.
const PROBES_APART: Duration = Duration::from_secs(10);

/// An etcd cluster.
pub struct Etcd {
    members: Members,
    /// The same, with a new connection for each call. One that stays open goes on naming a certificate that has been renewed.
    probes: Vec<Member>,
    keys: Keys,
    stable_at_append_since_ms: AtomicU64,
}

/// The names of the keys, under a prefix.
#[derive(Clone)]
struct Keys(String);

impl Keys {
    fn head(&self) -> String {
        format!("{}head", self.0)
    }

    fn records(&self) -> String {
        format!("{}record/", self.0)
    }

    fn record(&self, stamp: Stamp) -> String {
        format!("{}{stamp}", self.records())
    }

    fn stamp_in(&self, key: &[u8]) -> Option<Stamp> {
        str::from_utf8(key).ok()?.strip_prefix(&self.records())?.parse().ok()
    }

    /// Sorts after every record.
    fn records_end(&self) -> String {
        format!("{}~", self.records())
    }

    fn first_note(&self) -> String {
        format!("{}note", self.0)
    }

    /// Has the [`Turn`] of a note's last write.
    fn last_turn(&self, name: &str) -> String {
        format!("{}turn/{name}", self.0)
    }

    fn note(&self, name: &str) -> String {
        format!("{}note/{name}", self.0)
    }
}

impl Etcd {
    /// The cluster with these members, of which there is at least one.
    pub fn new(urls: &[String], prefix: &str, security: &safezone_net::Security) -> anyhow::Result<Self> {
        urls.iter().try_for_each(|url| security.allow_etcd(url))?;
        let http = security.etcd_client(grpc::settings).context("cannot make a client for etcd")?;
        let members = urls.iter().map(|url| Member::new(url, http.clone())).collect();
        let fresh = security.etcd_client(|builder| grpc::settings(builder).pool_max_idle_per_host(0))?;
        let secured = urls.iter().filter(|url| url.starts_with("https:"));
        Ok(Self {
            members: Members::new(members),
            probes: secured.map(|url| Member::new(url, fresh.clone())).collect(),
            keys: Keys(prefix.to_owned()),
            stable_at_append_since_ms: AtomicU64::new(0),
        })
    }

    pub(super) fn feed(&self, copy: &SharedCopy) {
        let Members { all, unity, .. } = &self.members;
        if all.len() > 1 {
            unity.send_replace(Unity::Unchecked);
            tokio::spawn(unity::keep_checking(
                all.clone(),
                RangeRequest::of(self.keys.head()),
                unity.clone(),
            ));
        }
        for probe in self.probes.clone() {
            tokio::spawn(async move {
                loop {
                    sleep(if probe.ping().await.is_ok() { PROBES_APART } else { PROBES_APART / 10 }).await;
                }
            });
        }
        for member in all {
            tokio::spawn(follow::follow(member.clone(), self.keys.clone(), copy.clone(), unity.clone()));
        }
    }

    /// A read that etcd rejects can only be waiting for an operator, so a new one follows after a pause.
    async fn read<T>(
        &self,
        gap: Duration,
        request: &RangeRequest,
        parse: fn(&Member, RangeResponse) -> Result<T, Failure>,
    ) -> T {
        loop {
            if let Ok(found) = self
                .members
                .hedge(gap, |member| async move { parse(member, member.range(request).await?) })
                .await
            {
                return found;
            }
        }
    }

    async fn value(&self, key: String) -> Option<Vec<u8>> {
        let mut found = self.read(GAP, &RangeRequest::of(key), |_, found| Ok(found)).await;
        found.pairs.pop().map(|pair| pair.value.into())
    }

    /// The time between attempts at a write. Each must be synced, and etcd answers no read meanwhile, so on a slow disk
    /// they would keep it from ever answering.
    fn write_gap(&self, least: Duration) -> Duration {
        least + self.delay() * 3 / 2
    }

    /// As [`Backend::append`], for as many of these records as one transaction takes. There must be at least one.
    pub(super) async fn append_some(
        &self,
        expected: Stamp,
        records: &[(Stamp, Packed)],
    ) -> Result<Stamp, Rejected> {
        let (mut success, mut stamp, mut bytes) = (Vec::new(), expected, 0);
        for (next, Packed(record)) in records.iter().take(OPERATIONS_PER_TXN) {
            if bytes > 0 && bytes + record.len() > REQUEST_BYTES_MAX / 2 {
                break;
            }
            success.push(RequestOp::put(self.keys.record(*next), record.clone()));
            (stamp, bytes) = (*next, bytes + record.len());
        }
        success.push(RequestOp::put(self.keys.head(), stamp.to_string()));
        let gap = self.write_gap(GAP + Duration::from_millis((bytes / BYTES_PER_EXTRA_MS) as u64));
        let unchanged = if expected == Stamp::default() {
            Compare::absent(self.keys.head())
        } else {
            Compare::value(self.keys.head(), Is::Equal, expected.to_string())
        };
        let request = &TxnRequest {
            conditions: vec![unchanged],
            success,
            failure: vec![RequestOp::get(self.keys.head())],
        };
        let append = |member: Member| async move {
            let mut answer = member.txn(request).await?;
            self.stable_at_append_since_ms.store(member.stable_since_ms(), Ordering::Relaxed);
            if answer.succeeded {
                return Ok(stamp);
            }
            head_in(answer.responses.pop().and_then(|response| response.range).context("etcd gave no head")?)
        };
        let began = Instant::now();
        let head = tokio::select! {
            head = self.members.hedge(gap, |member| append(member.clone())) => head,
            never = self.tell_slow_from_lost() => never,
        };
        self.members.delay().note_write(began);
        head
    }

    /// Whether any member answers in time for a leader to fall silent as early as it does under a quick store.
    pub(super) async fn is_in_reach(&self) -> bool {
        let pings = self.members.all.iter().map(|member| Box::pin(member.ping()));
        timeout(PING_PATIENCE, select_ok(pings)).await.is_ok_and(|answer| answer.is_ok())
    }

    /// A leader waits longer for a store that is slow, since a standby would be no quicker. But it must not if it alone has
    /// lost that store. Runs for ever.
    async fn tell_slow_from_lost<T>(&self) -> T {
        loop {
            sleep(PING_GAP).await;
            if !self.delay().is_zero() && !self.is_in_reach().await {
                self.members.delay().forget();
            }
        }
    }

    /// Lets etcd forget old versions of keys. Nothing reads them.
    async fn compact(&self) {
        let request = &RangeRequest::of(self.keys.head());
        let compact = |member: Member| async move {
            let revision = member.range(request).await?.header.unwrap_or_default().revision;
            // This fails if nothing was written since the last time. If it fails otherwise, the next will do.
            let _ = member.compact(revision).await;
            Ok(())
        };
        let _ = self.members.hedge(SLOW_GAP, |member| compact(member.clone())).await;
    }
}

#[async_trait]
impl Backend for Etcd {
    fn record_bytes_max(&self) -> usize {
        REQUEST_BYTES_MAX
    }

    fn delay(&self) -> Duration {
        self.members.delay().get()
    }

    async fn head(&self) -> Head {
        let head = |member: &Member, found| {
            Ok(Head { stamp: head_in(found)?, stable_since_ms: Some(member.stable_since_ms()) })
        };
        self.read(GAP, &RangeRequest::of(self.keys.head()), head).await
    }

    async fn append(&self, expected: Stamp, stamp: Stamp, record: Packed) -> Result<Stamp, Rejected> {
        self.append_some(expected, &[(stamp, record)]).await
    }

    fn stable_at_append_since_ms(&self) -> Option<u64> {
        Some(self.stable_at_append_since_ms.load(Ordering::Relaxed))
    }

    async fn records_after(&self, stamp: Stamp) -> Vec<Packed> {
        let (key, range_end) = (format!("{}\0", self.keys.record(stamp)), self.keys.records_end().into());
        let request = RangeRequest { range_end, ..RangeRequest::of(key) };
        let found = self.read(SLOW_GAP, &request, |_, found| Ok(found)).await;
        found.pairs.into_iter().map(|pair| Packed(pair.value)).collect()
    }

    async fn stamps(&self) -> Vec<Stamp> {
        let (prefix, range_end) = (self.keys.records(), self.keys.records_end().into());
        let request = RangeRequest { range_end, keys_only: true, ..RangeRequest::of(prefix) };
        let listed = self.read(SLOW_GAP, &request, |_, found| Ok(found)).await;
        listed.pairs.iter().filter_map(|pair| self.keys.stamp_in(&pair.key)).collect()
    }

    async fn remove(&self, stamps: &[Stamp]) {
        for stamps in stamps.chunks(OPERATIONS_PER_TXN) {
            let keys = &Vec::from_iter(stamps.iter().map(|&stamp| self.keys.record(stamp)));
            if self.members.hedge(SLOW_GAP, |member| member.delete(keys)).await.is_err() {
                break;
            }
        }
        self.compact().await;
    }

    fn fault(&self) -> Option<String> {
        if let Unity::Split(why) = &*self.members.unity.borrow() { Some(why.clone()) } else { None }
    }

    async fn rejection(&self) {
        self.members.rejections.notified().await;
    }

    fn certificate_ends(&self) -> Vec<(String, i64)> {
        self.probes.iter().filter_map(|it| Some((it.url.clone(), it.certificate_end()?))).collect()
    }

    async fn note(&self, name: &str) -> Option<Vec<u8>> {
        match self.value(self.keys.note(name)).await {
            None if name == first_note::NAME => {
                first_note::migrate(&self.value(self.keys.first_note()).await?)
            }
            note => note,
        }
    }

    async fn set_note(&self, Turn { term, number }: Turn, name: &str, note: Vec<u8>) -> bool {
        let head =
            |is, term| Compare::value(self.keys.head(), is, Stamp { term, ..Stamp::default() }.to_string());
        let (key, turn) = (self.keys.last_turn(name), |number: u64| format!("{:020}.{number:020}", term.0));
        let mut request = TxnRequest {
            conditions: Vec::new(),
            success: vec![
                RequestOp::put(self.keys.note(name), note),
                RequestOp::put(key.clone(), turn(number)),
            ],
            failure: vec![RequestOp::get(key.clone())],
        };
        // No comparison of values holds for a key that is absent, so a note's first write takes a second request.
        for is_next in [Compare::value(key.clone(), Is::Less, turn(number)), Compare::absent(key.clone())] {
            request.conditions = vec![head(Is::Greater, term), head(Is::Less, Term(term.0 + 1)), is_next];
            let (request, gap, began) = (&request, self.write_gap(SLOW_GAP), Instant::now());
            let answer = self.members.hedge(gap, |member| member.txn(request)).await;
            self.members.delay().note_write(began);
            let Ok(answer) = answer else { return false };
            let last = answer.responses.iter().find_map(|it| it.range.as_ref()?.pairs.first());
            if answer.succeeded || last.is_some() {
                // Another copy of this very request may have come first.
                return last.is_none_or(|last| last.value == turn(number));
            }
        }
        false
    }
}

fn head_in(found: RangeResponse) -> Result<Stamp, Failure> {
    Ok(found
        .pairs
        .first()
        .map_or(Ok(Stamp::default()), |pair| String::from_utf8_lossy(&pair.value).parse())?)
}

#[cfg(test)]
impl Etcd {
    /// A cluster that never answers, and that has just taken so long over each of two requests.
    pub(crate) async fn after_slow_answers(took: Duration) -> Self {
        let etcd = Self::new(&["http://127.0.0.1:1".into()], "test/", &Default::default()).unwrap();
        for _ in 0..2 {
            let began = Instant::now();
            tokio::time::advance(took).await;
            etcd.members.delay().note(began);
        }
        etcd
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_loses_a_slow_store_falls_silent_in_time() {
        let etcd = Etcd::after_slow_answers(Duration::from_millis(300)).await;
        let write = etcd.append(Stamp::default(), Stamp::default(), Packed(Default::default()));
        assert!(timeout(Duration::from_millis(310), write).await.is_err());
        assert_eq!(etcd.delay(), Duration::ZERO, "a standby takes over too late");
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_to_a_slow_store_is_not_repeated_while_it_is_on_its_way() {
        let took = Duration::from_millis(500);
        assert!(Etcd::after_slow_answers(took).await.write_gap(GAP) > took);
        assert_eq!(Etcd::after_slow_answers(Duration::ZERO).await.write_gap(GAP), GAP);
    }
}

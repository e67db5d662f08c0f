//! The replicas' database: etcd, used through transactions alone. Its leases are too slow to elect with.

mod follow;
mod gateway;
mod race;

use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use safezone_protocol::Term;
use serde::de::IgnoredAny;
use serde_json::json;

use self::gateway::{Member, Range, Txn, encode};
use self::race::{GAP, Members, SLOW_GAP};
use super::backend::Backend;
use super::copy::SharedCopy;
use super::record::{Packed, Stamp};

/// Under etcd's default limit of 128.
const OPERATIONS_PER_TXN: usize = 100;

/// A large record takes longer to write, and repeating it sooner than that would only add to the load.
const BYTES_PER_EXTRA_MS: usize = 4096;

/// An etcd cluster.
pub struct Etcd {
    members: Members,
    keys: Keys,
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

    /// Sorts after every record.
    fn records_end(&self) -> String {
        format!("{}~", self.records())
    }

    fn note(&self, name: &str) -> String {
        format!("{}note/{name}", self.0)
    }
}

impl Etcd {
    /// The cluster with these members, of which there is at least one.
    pub fn new(urls: &[String], prefix: &str, http: &reqwest::Client) -> Self {
        let members = urls.iter().map(|url| Member::new(url, http.clone())).collect();
        Self { members: Members::new(members), keys: Keys(prefix.to_owned()) }
    }

    pub(super) fn feed(&self, copy: &SharedCopy) {
        for member in &self.members.all {
            tokio::spawn(follow::follow(member.clone(), self.keys.clone(), copy.clone()));
        }
    }

    /// Lets etcd forget old versions of keys. Nothing reads them.
    async fn compact(&self) {
        let request = &json!({"key": encode(self.keys.head())});
        let compact = |member: Member| async move {
            let revision = member.range(request).await?.header.revision;
            // This fails if nothing was written since the last time. If it fails otherwise, the next will do.
            let _ = member.call::<IgnoredAny>("kv/compaction", &json!({"revision": revision})).await;
            Ok(())
        };
        self.members.race(SLOW_GAP, |member| compact(member.clone())).await;
    }
}

#[async_trait]
impl Backend for Etcd {
    async fn head(&self) -> Stamp {
        let request = &json!({"key": encode(self.keys.head())});
        self.members.race(GAP, |member| async move { head_in(&member.range(request).await?) }).await
    }

    async fn append(&self, expected: Stamp, stamp: Stamp, record: Packed) -> Stamp {
        let head = encode(self.keys.head());
        let unchanged = if expected == Stamp::default() {
            json!({"key": head, "target": "VERSION", "result": "EQUAL", "version": 0})
        } else {
            json!({"key": head, "target": "VALUE", "result": "EQUAL", "value": encode(expected.to_string())})
        };
        let request = &json!({
            "compare": [unchanged],
            "success": [
                {"request_put": {"key": encode(self.keys.record(stamp)), "value": encode(&record.0)}},
                {"request_put": {"key": head, "value": encode(stamp.to_string())}},
            ],
            "failure": [{"request_range": {"key": head}}],
        });
        let append = |member: Member| async move {
            match member.call("kv/txn", request).await? {
                Txn { succeeded: true, .. } => Ok(stamp),
                Txn { responses, .. } => {
                    head_in(&responses.first().context("etcd gave no head")?.response_range)
                }
            }
        };
        let extra = Duration::from_millis((record.0.len() / BYTES_PER_EXTRA_MS) as u64);
        self.members.race(GAP + extra, |member| append(member.clone())).await
    }

    async fn stamps(&self) -> Vec<Stamp> {
        let prefix = self.keys.records();
        let request =
            &json!({"key": encode(&prefix), "range_end": encode(self.keys.records_end()), "keys_only": true});
        let listed: Range = self.members.race(SLOW_GAP, |member| member.range(request)).await;
        let stamp = |key: &[u8]| str::from_utf8(key).ok()?.strip_prefix(&prefix)?.parse().ok();
        listed.kvs.iter().filter_map(|pair| stamp(&pair.key)).collect()
    }

    async fn remove(&self, stamps: &[Stamp]) {
        for stamps in stamps.chunks(OPERATIONS_PER_TXN) {
            let delete = |&stamp| json!({"request_delete_range": {"key": encode(self.keys.record(stamp))}});
            let deletions: Vec<_> = stamps.iter().map(delete).collect();
            let request = &json!({"success": deletions});
            self.members.race(SLOW_GAP, |member| member.call::<Txn>("kv/txn", request)).await;
        }
        self.compact().await;
    }

    async fn note(&self, name: &str) -> Option<Vec<u8>> {
        let request = &json!({"key": encode(self.keys.note(name))});
        let mut found: Range = self.members.race(GAP, |member| member.range(request)).await;
        found.kvs.pop().map(|pair| pair.value)
    }

    async fn set_note(&self, term: Term, name: &str, note: Vec<u8>) -> bool {
        let head_is = |result, term| {
            let start = Stamp { term, ..Stamp::default() }.to_string();
            json!({"key": encode(self.keys.head()), "target": "VALUE", "result": result, "value": encode(start)})
        };
        let request = &json!({
            "compare": [head_is("GREATER", term), head_is("LESS", Term(term.0 + 1))],
            "success": [{"request_put": {"key": encode(self.keys.note(name)), "value": encode(note)}}],
        });
        self.members.race(SLOW_GAP, |member| member.call::<Txn>("kv/txn", request)).await.succeeded
    }
}

fn head_in(found: &Range) -> anyhow::Result<Stamp> {
    found.kvs.first().map_or(Ok(Stamp::default()), |pair| String::from_utf8_lossy(&pair.value).parse())
}

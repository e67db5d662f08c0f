//! A steady load of bodies that were made beforehand, and a bare write and fsync beside it.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use futures::future::try_join_all;
use reqwest::header::CONTENT_TYPE;
use safezone_rules::{Batch, RuleSet};
use tokio::sync::oneshot;

use super::SitePlan;
use crate::cluster::{Cluster, Node};
use crate::load::{Encoder, Format, Receipt};
use crate::scenario::Traffic;

const BODIES: u64 = 64;
/// About what the log takes for a value.
const BARE_BYTES_PER_VALUE: usize = 2;

pub struct Pool {
    pub rules: Arc<RuleSet>,
    pub bodies: Vec<Body>,
    pub content_type: &'static str,
}

pub struct Body {
    pub bytes: Bytes,
    pub records: usize,
    pub pane: Vec<i128>,
    /// Its records, if some rule is keyed.
    pub keyed: Option<Batch>,
}

/// A batch that was acknowledged.
pub struct Sent {
    pub body: usize,
    pub tick: u64,
    /// From when it was sent; or, if its connection was still busy then, from when it was due.
    pub latency_ms: f64,
}

impl Pool {
    pub fn new(traffic: &Arc<Traffic>, format: Format) -> anyhow::Result<Self> {
        let (rules, encoder) = (Arc::clone(traffic.rules()), Encoder::new(format, traffic.rules()));
        let (mut batches, mut panes) = (traffic.site(0), traffic.site(0));
        let bodies = (0..BODIES).map(|tick| {
            let (batch, mut pane) = (batches.batch(tick), vec![0; rules.pane_keys().len()]);
            panes.pane(tick, &mut pane);
            Ok(Body { bytes: encoder.encode(&batch)?.into(), records: batch.records, pane, keyed: None })
        });
        Ok(Self {
            bodies: bodies.collect::<anyhow::Result<_>>()?,
            rules,
            content_type: encoder.content_type(),
        })
    }
}

/// Gives what was sent, and how long each bare fsync took. Those run meanwhile, to share the disk's moods.
pub async fn run(
    cluster: &Cluster,
    site: Node,
    pool: &Pool,
    plan: &SitePlan,
) -> anyhow::Result<(Vec<Sent>, Vec<f64>)> {
    let records: usize = pool.bodies.iter().map(|body| body.records).sum();
    let period =
        Duration::from_secs_f64(records as f64 / pool.bodies.len() as f64 / f64::from(plan.rate.max(1)));
    let (start, end) = (Instant::now(), Instant::now() + plan.duration);

    let bytes = plan.batch as usize * pool.rules.fields().len() * BARE_BYTES_PER_VALUE;
    let (path, (done, bare)) = (cluster.dir().join("bare"), oneshot::channel());
    thread::spawn(move || done.send(bare_fsyncs(&path, bytes, period.max(Duration::from_millis(10)), end)));

    let url = format!("{}/v1/records", cluster.url(site));
    let run: u32 = rand::random();
    let connection = async |lane: u32| {
        let mut sent = Vec::new();
        for number in (lane..).step_by(plan.connections as usize) {
            let mut due = start + period * number;
            if due.max(Instant::now()) >= end {
                break;
            } else if due > Instant::now() {
                tokio::time::sleep_until(due.into()).await;
                due = Instant::now();
            }
            let body = number as usize % pool.bodies.len();
            let request = cluster.http().post(&url).body(pool.bodies[body].bytes.clone());
            let request = request
                .header(CONTENT_TYPE, pool.content_type)
                .header("idempotency-key", format!("{run}-{number}"));
            let receipt: Receipt = request.send().await?.error_for_status()?.json().await?;
            ensure!(receipt.accepted == pool.bodies[body].records, "the site turned good records away");
            sent.push(Sent { body, tick: receipt.tick, latency_ms: due.elapsed().as_secs_f64() * 1000.0 });
        }
        Ok(sent)
    };
    let sent = try_join_all((0..plan.connections).map(connection)).await?;
    Ok((sent.into_iter().flatten().collect(), bare.await??))
}

/// Timed as the batches are, so that a stall of the disk counts against every write that it delays.
fn bare_fsyncs(path: &Path, bytes: usize, period: Duration, end: Instant) -> io::Result<Vec<f64>> {
    let (mut file, bytes, mut times_ms) = (File::create(path)?, vec![1; bytes], Vec::new());
    let mut due = Instant::now() + period / 2;
    while due < end {
        let started = due.checked_duration_since(Instant::now()).map_or(due, |early| {
            thread::sleep(early);
            Instant::now()
        });
        file.write_all(&bytes)?;
        file.sync_data()?;
        times_ms.push(started.elapsed().as_secs_f64() * 1000.0);
        due += period;
    }
    Ok(times_ms)
}

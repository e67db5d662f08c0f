//! One site's load.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use reqwest::StatusCode;
use reqwest::header::CONTENT_TYPE;
use safezone_net::{Client, ClientError};
use safezone_protocol::{LogId, TICK_MS, Tick};
use safezone_rules::Batch;
use serde::Deserialize;
use tokio_util::sync::CancellationToken;

use super::Encoder;
use crate::clock;
use crate::oracle::Ack;

/// A feed that is behind joins ticks, up to about this many records, as a shipper would.
const JOINED_RECORDS: usize = 20_000;
const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
/// The same if there is another member to turn to.
const MEMBER_PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Longer than any fault that a run inflicts.
const GIVE_UP: Duration = Duration::from_secs(120);

/// A site's answer to a batch.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Receipt {
    /// The records that it took.
    pub accepted: usize,
    /// The tick that it stamped them with.
    pub tick: u64,
    /// Their date, if that is earlier.
    pub dated_tick: Option<u64>,
    /// Its log, in hex.
    pub log: String,
    /// The batch's place in that log.
    pub position: u64,
}

impl Receipt {
    /// The same, for the oracle.
    pub fn ack(&self, site: usize) -> anyhow::Result<Ack> {
        let log = u64::from_str_radix(&self.log, 16)
            .with_context(|| format!("the log {:?} is not hex", self.log))?;
        Ok(Ack {
            site,
            log: LogId(log),
            position: self.position,
            tick: Tick(self.tick),
            dated: self.dated_tick.map(Tick),
        })
    }
}

/// A batch that was acknowledged.
pub struct Delivery<'a> {
    /// The first tick of the scenario that it holds.
    pub tick: u64,
    /// Its records.
    pub batch: &'a Batch,
    /// The answer.
    pub receipt: Receipt,
    /// From the first attempt to the answer.
    pub latency: Duration,
    /// How many attempts failed before it.
    pub retries: u32,
}

/// Sends one batch at a time to one site.
pub struct Feed {
    /// The site, or each member of a pair. A batch that fails goes to the next.
    pub clients: Vec<Client>,
    /// Writes the batches.
    pub encoder: Arc<Encoder>,
    /// When tick 0 of the scenario begins. It names the run in idempotency keys, too.
    pub start_unix_ms: u64,
    /// How long after a tick begins its batch is sent.
    pub offset_ms: u64,
    /// The ticks to send.
    pub ticks: Range<u64>,
    /// Whether overdue ticks may share a batch. If not, a rerun sends the very same batches.
    pub join_ticks: bool,
}

impl Feed {
    /// An offset that spreads a fleet's batches over the first half of a tick.
    pub fn stagger_ms(site: usize) -> u64 {
        site as u64 * 31 % (TICK_MS / 2)
    }

    /// Runs to the last tick, or until `stop`. A batch that was begun is always finished, for otherwise
    /// nobody would know whether it counts.
    pub async fn run(
        mut self,
        mut source: impl FnMut(u64) -> Batch,
        stop: &CancellationToken,
        mut delivered: impl FnMut(Delivery<'_>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        while let Some(tick) = self.ticks.next() {
            stop.run_until_cancelled(clock::sleep_until(self.due_ms(tick))).await;
            if stop.is_cancelled() {
                break;
            }
            let mut batch = source(tick);
            while self.join_ticks
                && batch.records < JOINED_RECORDS
                && self.due_ms(self.ticks.start) < clock::unix_ms()
            {
                let Some(overdue) = self.ticks.next() else { break };
                append(&mut batch, source(overdue));
            }
            if batch.records > 0 {
                delivered(self.deliver(tick, &batch).await?)?;
            }
        }
        Ok(())
    }

    fn due_ms(&self, tick: u64) -> u64 {
        self.start_unix_ms + tick * TICK_MS + self.offset_ms
    }

    async fn deliver<'a>(&mut self, tick: u64, batch: &'a Batch) -> anyhow::Result<Delivery<'a>> {
        let body = Bytes::from(self.encoder.encode(batch)?);
        let key = format!("{}-{tick}", self.start_unix_ms);
        let (began, mut retries) = (Instant::now(), 0);
        let receipt = loop {
            match self.attempt(&key, body.clone()).await {
                Ok(receipt) => break receipt,
                Err(error) if is_final(&error) || began.elapsed() > GIVE_UP => {
                    bail!(error.context(format!("{} did not take a batch", self.clients[0].url())))
                }
                Err(_) => retries += 1,
            }
            self.clients.rotate_left(1);
            tokio::time::sleep(RETRY_PAUSE).await;
        };
        let (url, sent) = (self.clients[0].url(), batch.records);
        ensure!(receipt.accepted == sent, "{url} took {} of {sent} good records", receipt.accepted);
        Ok(Delivery { tick, batch, receipt, latency: began.elapsed(), retries })
    }

    async fn attempt(&self, key: &str, body: Bytes) -> anyhow::Result<Receipt> {
        let (client, is_pair) = (&self.clients[0], self.clients.len() > 1);
        let patience = if is_pair { MEMBER_PATIENCE } else { ANSWER_PATIENCE };
        let request = client.post("/v1/records").timeout(patience).body(body);
        let request =
            request.header(CONTENT_TYPE, self.encoder.content_type()).header("Idempotency-Key", key);
        client.send(request).await?.json().await.context("the answer is no receipt")
    }
}

/// Shippers retry on 429 and 5xx, and when there is no answer.
fn is_final(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ClientError::Refused { status, .. })
        if status.is_client_error() && *status != StatusCode::TOO_MANY_REQUESTS)
}

fn append(batch: &mut Batch, mut more: Batch) {
    batch.dictionaries.resize(batch.dictionaries.len().max(more.dictionaries.len()), Default::default());
    for ((texts, new_texts), column) in
        batch.dictionaries.iter_mut().zip(&more.dictionaries).zip(&mut more.columns)
    {
        let indexes: Vec<i64> = new_texts.iter().map(|text| texts.push(text)).collect();
        let present = column.iter_mut().filter(|index| !indexes.is_empty() && **index != Batch::ABSENT);
        present.for_each(|index| *index = indexes[*index as usize]);
    }
    batch.records += more.records;
    batch.columns.iter_mut().zip(more.columns).for_each(|(column, more)| column.extend(more));
}

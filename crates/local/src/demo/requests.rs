//! The demo's traffic: made up, sent to the sites, and recorded for the comparison with push.

use std::fmt::Write;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use safezone_protocol::{TICK_MS, Tick};
use tokio::task::JoinSet;

use super::{SITES, region_of};

pub const CUSTOMERS: usize = 20_000;
pub const FAILING_CUSTOMER: &str = "acme";
pub const FAILING_REGION: &str = "europe";
#[expect(clippy::cast_possible_truncation, reason = "a tick is shorter than a second")]
pub const REQUESTS_PER_S: usize = SITES * BATCH_REQUESTS * (1000 / TICK_MS as usize);

/// Each site gets this many at each tick.
const BATCH_REQUESTS: usize = 500;
/// Customers' sizes follow Zipf's law, which gives the tenth 1% of the requests.
const FAILING_RANK: usize = 9;
const USUAL_ERROR_RATIO: f64 = 0.001;
const FAILING_ERROR_RATIO: f64 = 0.9;
/// As in the rules.
const ORIGINS: [&str; 8] = ["amber", "birch", "cedar", "delta", "ember", "fjord", "grove", "heath"];

#[derive(Clone, Copy)]
pub struct Request {
    /// Its customer's rank by size, from 0.
    pub customer: usize,
    pub origin: u8,
    pub status: u16,
}

/// What the sites were sent.
#[derive(Default)]
pub struct Recording {
    /// Each site's acknowledged batches, with the ticks in which they were sent.
    pub batches: [Vec<(Tick, Vec<Request>)>; SITES],
    /// When a site was lost, or none was any more, oldest first.
    pub losses: Vec<(Tick, Option<usize>)>,
}

#[derive(Default)]
struct Shared {
    is_failing: bool,
    sent: u64,
    recording: Option<Recording>,
}

/// Requests flow to every site until this is dropped.
pub struct Requests {
    shared: Arc<Mutex<Shared>>,
    _feeds: JoinSet<()>,
}

impl Requests {
    pub fn send(http: &reqwest::Client, site_urls: &[String]) -> anyhow::Result<Self> {
        let shared = Shared { recording: Some(Recording::default()), ..Shared::default() };
        let shared = Arc::new(Mutex::new(shared));
        let sizes = WeightedIndex::new((1..=CUSTOMERS).map(|rank| 1.0 / rank as f64))?;
        let feed = |(site, url): (usize, &String)| {
            feed(site, http.post(format!("{url}/v1/records")), sizes.clone(), shared.clone())
        };
        Ok(Self { _feeds: site_urls.iter().enumerate().map(feed).collect(), shared })
    }

    pub fn set_failing(&self, is_failing: bool) {
        lock(&self.shared).is_failing = is_failing;
    }

    /// Notes which site is dead, so that the replay loses it too.
    pub fn set_lost(&self, site: Option<usize>) {
        if let Some(recording) = &mut lock(&self.shared).recording {
            recording.losses.push((safezone_net::now().tick(), site));
        }
    }

    /// How many requests the sites have acknowledged.
    pub fn sent(&self) -> u64 {
        lock(&self.shared).sent
    }

    pub fn stop_recording(&self) -> Recording {
        lock(&self.shared).recording.take().unwrap_or_default()
    }
}

pub fn customer_name(rank: usize) -> String {
    if rank == FAILING_RANK { FAILING_CUSTOMER.into() } else { format!("customer-{rank}") }
}

fn lock(shared: &Mutex<Shared>) -> MutexGuard<'_, Shared> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

async fn feed(
    site: usize,
    post: reqwest::RequestBuilder,
    sizes: WeightedIndex<f64>,
    shared: Arc<Mutex<Shared>>,
) {
    let post = post.header("content-type", "application/x-ndjson");
    let mut ticks = tokio::time::interval(Duration::from_millis(TICK_MS));
    while let Some(post) = post.try_clone() {
        ticks.tick().await;
        let is_failing = lock(&shared).is_failing && region_of(site) == FAILING_REGION;
        let batch: Vec<_> = (0..BATCH_REQUESTS).map(|_| draw(&sizes, is_failing)).collect();
        let tick = safezone_net::now().tick();
        // The site that is killed refuses its requests, which is part of the story.
        if post.body(ndjson(&batch)).send().await.is_ok_and(|answer| answer.status().is_success()) {
            let mut shared = lock(&shared);
            shared.sent += batch.len() as u64;
            if let Some(recording) = &mut shared.recording {
                recording.batches[site].push((tick, batch));
            }
        }
    }
}

#[expect(clippy::cast_possible_truncation, reason = "there are only a few origins")]
fn draw(sizes: &WeightedIndex<f64>, is_failing: bool) -> Request {
    let mut rng = rand::rng();
    let customer = rng.sample(sizes);
    let ratio = if is_failing && customer == FAILING_RANK { FAILING_ERROR_RATIO } else { USUAL_ERROR_RATIO };
    let status = if rng.random_bool(ratio) { 502 } else { 200 };
    Request { customer, origin: rng.random_range(0..ORIGINS.len() as u8), status }
}

fn ndjson(batch: &[Request]) -> String {
    let mut body = String::new();
    for &Request { customer, origin, status } in batch {
        let (customer, origin) = (customer_name(customer), ORIGINS[usize::from(origin)]);
        let _ = writeln!(body, r#"{{"customer":"{customer}","origin":"{origin}","status":{status}}}"#);
    }
    body
}

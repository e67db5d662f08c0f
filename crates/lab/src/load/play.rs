//! Load for a cluster that someone else runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use safezone_net::Client;
use safezone_protocol::TICK_MS;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::{Delivery, Encoder, Feed, Format};
use crate::background::Background;
use crate::clock;
use crate::scenario::Traffic;

/// Plays `traffic` to its end, or until `stop`, and gives the number of records acknowledged.
pub async fn play(
    traffic: &Arc<Traffic>,
    sites: Vec<Client>,
    format: Format,
    stop: &CancellationToken,
) -> anyhow::Result<u64> {
    let threads = Background::new("load", std::thread::available_parallelism()?.get().min(sites.len()))?;
    let encoder = Arc::new(Encoder::new(format, traffic.rules()));
    let start_unix_ms = clock::unix_ms().next_multiple_of(TICK_MS);
    let (records, mut feeds) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
    for (site, client) in sites.into_iter().enumerate() {
        let (encoder, offset_ms) = (Arc::clone(&encoder), Feed::stagger_ms(site));
        let feed = Feed {
            clients: vec![client],
            encoder,
            start_unix_ms,
            offset_ms,
            ticks: 0..traffic.ticks(),
            join_ticks: true,
        };
        let (mut source, records, stop) = (traffic.site(site), Arc::clone(&records), stop.clone());
        let count = move |delivery: Delivery<'_>| {
            records.fetch_add(delivery.batch.records as u64, Ordering::Relaxed);
            Ok(())
        };
        feeds.spawn_on(
            async move { feed.run(|tick| source.batch(tick), &stop, count).await },
            threads.handle(),
        );
    }
    let all_done = async {
        while let Some(ended) = feeds.join_next().await {
            ended??;
        }
        anyhow::Ok(())
    };
    let bar = clock::progress("starting", traffic.ticks());
    tokio::select! {
        done = all_done => done?,
        () = stop.cancelled() => {}
        () = clock::show(&bar, start_unix_ms, traffic.fill_ticks()) => {}
    }
    Ok(records.load(Ordering::Relaxed))
}

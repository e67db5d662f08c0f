//! What a coordinator tells Prometheus, besides its link traffic.

mod scrape;

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub use self::scrape::Scrape;

/// The figures that are kept as things happen.
#[derive(Clone)]
pub struct Metrics {
    pub links: Gauge,
    pub streams: Gauge,
    pub mirrored: Gauge,
    pub step_seconds: Histogram,
    pub write_seconds: Histogram,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let seconds = || Histogram::new(exponential_buckets(0.001, 2.0, 13));
        let metrics = Self {
            links: Gauge::default(),
            streams: Gauge::default(),
            mirrored: Gauge::default(),
            step_seconds: seconds(),
            write_seconds: seconds(),
        };
        let Self { links, streams, mirrored, step_seconds, write_seconds } = metrics.clone();
        registry.register("safezone_site_links", "Sites that are linked to this coordinator", links);
        registry.register("safezone_event_streams", "Open event streams", streams);
        registry.register(
            "safezone_mirrored_statements",
            "Statements about keys that this standby could take over from",
            mirrored,
        );
        registry.register(
            "safezone_step_seconds",
            "From when a protocol step was due to its end",
            step_seconds,
        );
        registry.register(
            "safezone_store_write_seconds",
            "From a claim or commit to its outcome",
            write_seconds,
        );
        metrics
    }
}

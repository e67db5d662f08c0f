//! What `/metrics` says about a site.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};

pub struct Metrics {
    pub records_accepted: Counter,
    pub records_rejected: Counter,
    pub records_late: Counter,
    pub fields_unreadable: Counter,
    pub input_blocked: Gauge,
    pub batches: Counter,
    pub repeats: Counter,
    pub refusals: Family<[(&'static str, u16); 1], Counter>,
    pub sync_seconds: Histogram,
    pub disk_errors: Counter,
    pub log_bytes: Gauge,
    pub checkpoint_bytes: Gauge,
    pub damaged_segments: Counter,
    pub keys: Gauge,
    pub sealed_tick: Gauge,
    pub seal_delay_seconds: Histogram,
    pub incomplete_rules: Gauge,
    pub most_groups: Gauge,
    pub links: Gauge,
    pub plan_version: Gauge,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        fn add<M: Metric + Clone>(registry: &mut Registry, name: &str, help: &str, metric: M) -> M {
            registry.register(format!("safezone_site_{name}"), help, metric.clone());
            metric
        }
        let counter = |registry: &mut _, name, help| add(registry, name, help, Counter::default());
        let gauge = |registry: &mut _, name, help| add(registry, name, help, Gauge::default());
        let seconds = |registry: &mut _, name, help| {
            add(registry, name, help, Histogram::new(exponential_buckets(0.0005, 2.0, 13)))
        };
        Self {
            records_accepted: counter(registry, "records_accepted", "Records made durable"),
            records_rejected: counter(
                registry,
                "records_rejected",
                "Malformed records, with an estimate for each body that was refused for good",
            ),
            records_late: counter(
                registry,
                "records_late",
                "Records that were too old for at least one rule",
            ),
            fields_unreadable: counter(
                registry,
                "fields_unreadable",
                "Fields taken as absent because they could not be read",
            ),
            input_blocked: gauge(
                registry,
                "input_blocked",
                "1 while the site has refused every batch for a lease",
            ),
            batches: counter(registry, "batches", "Batches made durable"),
            repeats: counter(registry, "repeated_batches", "Batches answered from their idempotency key"),
            refusals: add(
                registry,
                "refused_requests",
                "Ingest requests refused, by code",
                Family::default(),
            ),
            sync_seconds: seconds(registry, "sync_seconds", "Time to write and sync one group of batches"),
            disk_errors: counter(registry, "disk_errors", "Writes and syncs that failed"),
            log_bytes: gauge(registry, "log_bytes", "The size of the log"),
            checkpoint_bytes: gauge(registry, "checkpoint_bytes", "The size of the last checkpoint"),
            damaged_segments: counter(
                registry,
                "damaged_segments",
                "Segments whose records are damaged, though a checkpoint has their sums",
            ),
            keys: gauge(registry, "idempotency_keys", "Idempotency keys remembered"),
            sealed_tick: gauge(registry, "sealed_tick", "The last sealed tick"),
            seal_delay_seconds: seconds(registry, "seal_delay_seconds", "Time from a tick's end to its seal"),
            incomplete_rules: gauge(registry, "incomplete_rules", "Rules whose window lacks some input"),
            most_groups: gauge(registry, "most_groups", "The groups watched for the rule that has the most"),
            links: gauge(registry, "links", "Coordinators that this site is linked to"),
            plan_version: gauge(
                registry,
                "plan_version",
                "The leader's last order that this site has followed",
            ),
        }
    }
}

/// A count as a gauge holds it.
pub fn gauge_value(count: impl TryInto<i64>) -> i64 {
    count.try_into().unwrap_or(i64::MAX)
}

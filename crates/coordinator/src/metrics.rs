//! What a coordinator tells Prometheus, besides its link traffic.

use std::fmt;
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use safezone_net::now;
use safezone_protocol::{TICK_MS, Tick};

use crate::driver::Standing;
use crate::json::State;
use crate::replica::{Replica, Vouched};

/// The figures that are kept as things happen.
#[derive(Clone)]
pub struct Metrics {
    pub links: Gauge,
    pub streams: Gauge,
    pub step_seconds: Histogram,
    pub write_seconds: Histogram,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let seconds = || Histogram::new(exponential_buckets(0.001, 2.0, 13));
        let metrics = Self {
            links: Gauge::default(),
            streams: Gauge::default(),
            step_seconds: seconds(),
            write_seconds: seconds(),
        };
        let Self { links, streams, step_seconds, write_seconds } = metrics.clone();
        registry.register("safezone_site_links", "Sites that are linked to this coordinator", links);
        registry.register("safezone_event_streams", "Open event streams", streams);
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

/// The figures that are read at each scrape. Those of rules are left out while the replica cannot vouch.
pub struct Scrape(pub Replica);

impl fmt::Debug for Scrape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Scrape")
    }
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Self(replica) = self;
        let stored = replica.store.stored();
        let missing = replica.glance(|vouched| vouched.view.missing.len() as u64);
        let leads = replica.leader() == Some(replica.id);
        let gauges = [
            ("safezone_leader", "Whether this coordinator leads", Some(leads.into())),
            ("safezone_vouching", "Whether it can vouch for statuses", Some(missing.is_some().into())),
            ("safezone_term", "The last term in its copy of the store", Some(stored.term.0)),
            ("safezone_epoch", "The last epoch in its copy of the store", Some(stored.epoch.0)),
            ("safezone_rules_version", "The version of the running rules", Some(stored.rules.version)),
            ("safezone_fleet_sites", "Sites in the fleet", Some(stored.fleet.members().count() as u64)),
            ("safezone_missing_sites", "Sites that are missing", missing),
        ];
        for (name, help, value) in gauges {
            if let Some(value) = value {
                let encoder = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
                ConstGauge::<u64>::new(value).encode(encoder)?;
            }
        }
        encode_distance(&replica.driver.standing.borrow().clone(), &mut encoder)?;
        replica.glance(|vouched| encode_rules(vouched, &mut encoder)).unwrap_or(Ok(()))
    }
}

fn encode_distance(standing: &Standing, encoder: &mut DescriptorEncoder) -> fmt::Result {
    let beat_ticks = standing.distance.beat_ticks();
    let gauges = [
        (
            "safezone_coordinator_round_trip_seconds",
            "The longest round trip between two coordinators",
            standing.round_trip_ms,
        ),
        ("safezone_beat_seconds", "The longest beat that this distance allows", beat_ticks * TICK_MS),
        (
            "safezone_worst_case_alert_seconds",
            "How long an alert can take at this distance if the leader is lost",
            standing.distance.worst_case_ms(beat_ticks),
        ),
    ];
    gauges.into_iter().try_for_each(|(name, help, ms)| {
        let encoder = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        ConstGauge::new(Duration::from_millis(ms).as_secs_f64()).encode(encoder)
    })
}

fn encode_rules(vouched: &Vouched, encoder: &mut DescriptorEncoder) -> fmt::Result {
    let (mut states, mut values, mut ages) = (Vec::new(), Vec::new(), Vec::new());
    for served in vouched.rules() {
        let (status, live) = (served.status(), served.live);
        let rule = ("rule", status.rule);
        for state in [State::Safe, State::Firing, State::Uncertain] {
            states
                .push((vec![rule.clone(), ("status", state.to_string())], f64::from(state == status.status)));
        }
        values.extend(live.exact.map(|exact| (vec![rule.clone()], exact.value)));
        let age_ms = now().unix_ms.saturating_sub(Tick(status.checked_through_tick).end_ms());
        ages.push((vec![rule], age_ms as f64 / 1000.0));
    }
    let families = [
        ("safezone_rule_status", "1 for the status that a rule has", states),
        ("safezone_rule_value", "A rule's value at its latest cut", values),
        ("safezone_rule_evidence_age_seconds", "How long ago every present site was last checked", ages),
    ];
    for (name, help, samples) in families {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (labels, value) in &samples {
            ConstGauge::new(*value).encode(family.encode_family(labels)?)?;
        }
    }
    Ok(())
}

//! The metrics that a site has only while it is a member of a pair.

use std::fmt;
use std::sync::{Arc, Mutex};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use safezone_protocol::pair::{Role, Word};

use crate::lock;

/// Its clones share the member's last word.
#[derive(Clone, Debug, Default)]
pub struct Gauges(Arc<Mutex<Option<Word>>>);

impl Gauges {
    pub fn show(&self, word: Option<Word>) {
        *lock(&self.0) = word;
    }

    /// A registry that has them.
    pub fn registry(&self) -> Registry {
        let mut registry = Registry::default();
        registry.register_collector(Box::new(self.clone()));
        registry
    }
}

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(word) = *lock(&self.0) else { return Ok(()) };
        let mut gauge = |name, help, value: i64| {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
        };
        let is_active = matches!(word.role, Role::Active(_));
        gauge(
            "safezone_site_pair_active",
            "Whether this member of a pair is the active one.",
            is_active.into(),
        )?;
        gauge(
            "safezone_site_pair_members_in_sync",
            "How many members hold every batch before it is acknowledged.",
            word.saved.set.map_or(0, |set| 1 + i64::from(set.standby.is_some())),
        )
    }
}

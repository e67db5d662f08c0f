//! Counts what crosses the links between sites and coordinators.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

/// A node's link traffic: whole frames, greetings included, before TLS. Links between coordinators are left out.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub(super) sent: Flow,
    pub(super) received: Flow,
}

/// The traffic in one direction.
#[derive(Clone, Debug, Default)]
pub(super) struct Flow {
    messages: Counter,
    bytes: Counter,
}

impl Flow {
    pub fn count(&self, frame_bytes: usize) {
        self.messages.inc();
        self.bytes.inc_by(frame_bytes as u64);
    }
}

impl Traffic {
    /// Adds the counters, under their full names, to a registry that has no prefix.
    pub fn register(registry: &mut Registry) -> Self {
        let messages = Family::<[(&str, &str); 1], Counter>::default();
        let bytes = Family::<[(&str, &str); 1], Counter>::default();
        let [sent, received] = ["sent", "received"].map(|direction| Flow {
            messages: messages.get_or_create(&[("direction", direction)]).clone(),
            bytes: bytes.get_or_create(&[("direction", direction)]).clone(),
        });
        registry.register("safezone_link_messages", "Messages between sites and coordinators", messages);
        registry.register("safezone_link_bytes", "Framed bytes between sites and coordinators", bytes);
        Self { sent, received }
    }

    /// The messages so far, in both directions.
    pub fn messages(&self) -> u64 {
        self.sent.messages.get() + self.received.messages.get()
    }

    /// The framed bytes so far, in both directions.
    pub fn bytes(&self) -> u64 {
        self.sent.bytes.get() + self.received.bytes.get()
    }
}

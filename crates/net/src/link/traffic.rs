//! Counts what crosses the links between sites and coordinators.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use safezone_protocol::wire::VERSION;

/// A node's link traffic: whole frames, greetings included, before TLS. Links between coordinators are left out.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub(super) sent: Flow,
    pub(super) received: Flow,
    /// The links that are up, by wire version. These include links between coordinators.
    links: Family<[(&'static str, u16); 1], Gauge>,
}

/// Counts a link as up for as long as this lives.
pub(super) struct OpenLink(Gauge);

impl Drop for OpenLink {
    fn drop(&mut self) {
        self.0.dec();
    }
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
        let traffic = Self { sent, received, links: Family::default() };
        registry.register("safezone_links", "Links that are up, by wire version", traffic.links.clone());
        traffic
    }

    pub(super) fn open(&self) -> OpenLink {
        let links = self.links.get_or_create(&[("wire_version", VERSION)]).clone();
        links.inc();
        OpenLink(links)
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

//! The coordinator daemon: links, store and API.
//!
//! Every decision is made by `safezone_protocol::coordinator`. This crate carries its messages (`links`,
//! `driver`), makes its claims and commits durable (`store`), and tells clients what is safe to tell
//! (`replica`, `api`).

mod api;
pub mod capacity;
mod charts;
pub mod client;
mod daemon;
mod distance;
mod driver;
mod group_sampling;
mod group_values;
mod housekeeping;
pub mod json;
mod links;
mod membership;
mod metrics;
mod options;
mod outage_watch;
mod outages;
mod page_source;
mod query;
mod refused_sites;
mod replica;
mod secret;
mod site_views;
mod source_lists;
mod stand_in;
mod step_log;
mod store;
mod traffic_meter;
mod unmatched;
mod workers;

pub use daemon::run;
pub use housekeeping::{CHECK_STORE_EVERY, SWEEP_EVERY};
pub use links::Peer;
pub use options::Options;
pub use page_source::news_for_pager;
pub use store::{CopyArgs, ForkArgs};
pub use workers::WORKERS;

/// The leader's part of a query, for the simulator.
pub mod asking {
    pub use crate::query::preview::Trial;
    pub use crate::query::rows::{answer, subject};
    pub use crate::query::{Deposed, Findings, Host, LEAD, Pace, Rounds, Subject, inquire};
}

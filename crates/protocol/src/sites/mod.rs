//! What the leader knows of each site: its lease, its route, its process, and the integrity of its log.

mod progress;
mod tracker;

pub(crate) use self::progress::{Presence, SiteProgress, Speaker};
pub(crate) use self::tracker::{Doubts, SiteTracker};

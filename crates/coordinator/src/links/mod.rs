//! The links to sites and to other coordinators.

mod accept;
mod allowance;
mod backlog;
mod estranged;
mod members;
mod peers;
mod side_lane;
mod site;

pub use accept::Acceptor;
pub use allowance::most_cost;
pub use backlog::Waiting;
pub use members::Members;
pub use peers::{Linked, Peer, Peers};
pub use site::{LinkId, SiteLink, SiteLinks, SiteUrls};

//! The bodies of the HTTP API, for the server and for its clients.

mod admin;
mod fleet;
mod status;
mod trend;

pub use admin::{Applied, Author, Config, Edit, Leader, Subject};
pub use fleet::{FleetChange, FleetVersion, Input, Leave, Maintenance, RefusedSite, Site, SiteDetail, Sites};
pub use status::{Category, Cut, CutSite, Groups, Mover, Partial, ReasonCode, Region, RuleStatus, State};
pub use trend::{Exact, GroupCounts, Mode, Point, Rule, Rules, Series, Sparkline, Traffic};

//! The bodies of the HTTP API, for the server and for its clients.

mod admin;
mod status;
mod trend;

pub use admin::{Applied, Config, FleetChange, FleetVersion, Leader, Site, Sites};
pub use status::{Cut, CutSite, Mover, Partial, ReasonCode, RuleStatus, State};
pub use trend::{Exact, Mode, Point, Rule, Rules, Series, Sparkline, Traffic};

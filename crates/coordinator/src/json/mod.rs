//! The bodies of the HTTP API, for the server and for its clients.

mod admin;
mod coverage;
mod explain;
mod fleet;
mod query;
mod sources;
mod tables;
mod trend;

pub use admin::{Applied, Confirmed, Leader, RunningConfig, Switch};
pub use coverage::{
    Coverage, GroupReading, GroupSeries, GroupValue, Keys, RuleCoverage, WorstGroup, WorstGroups,
};
pub use explain::{ExplainChoices, ExplainRequest, ExplainedRow, Explanation};
pub use fleet::{
    AuditPass, FleetChange, FleetVersion, Input, InputState, Leave, Maintenance, PairMember, RefusedSite,
    SavedFleet, SavedSite, Site, SiteDetail, Sites,
};
pub use query::{
    Cost, Covers, Order, Preview, PreviewRequest, PreviewedRule, QueryAnswer, QueryRequest, QueryRow,
    SiteProblem, WorstRow,
};
pub use safezone_store::json::*;
pub use sources::{Retirement, Source, SourceState, Sources};
pub use tables::{Cells, RuleTable, TableEdit, TableList, TableSummary};
pub use trend::{Exact, LinkTraffic, Mode, Outage, Point, Rule, Rules, Series, Sparkline, Traffic};

/// The header of a fresh stream of events, with the epoch at which the statuses that it begins with are current.
pub const CURRENT_THROUGH: &str = "safezone-current-through";

/// The header of a fresh stream of events that names the rules which the leader has yet to judge, if there are any.
pub const UNJUDGED_RULES: &str = "safezone-unjudged-rules";

//! The bodies of the HTTP API that come straight from the store.

mod edit;
mod incident;
mod status;

pub use edit::{Author, Config, Edit, Subject};
pub use incident::{Incident, IncidentState, Incidents, ListedIncident, Phase};
pub use status::{
    AcceptedLoss, Category, Cut, CutSite, Doubt, GroupCounts, Groups, Mover, Partial, ReasonCode, Region,
    RuleStatus, State,
};

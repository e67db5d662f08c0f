//! The shippers that feed the sites.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The named sources of some sites.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sources {
    /// In the order of their sites' names, and then of their own.
    pub sources: Vec<Source>,
}

/// A `tail`, a `scrape` or another shipper that gives a name, as its site last listed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Source {
    /// Its site.
    pub site: String,
    /// Its name there.
    pub name: String,
    /// How it is.
    pub state: SourceState,
    /// Whether it keeps some rule from being SAFE, since it lags beyond `source_tolerance`. It is left out unless it is true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaited: bool,
}

/// How a source is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SourceState {
    /// It has covered its time until about now.
    Up,
    /// It is silent, is behind, or cannot read its input.
    Lagging,
}

/// Sources that have been taken out of service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    /// Their site.
    pub site: String,
    /// Their names, as they are listed.
    pub names: Vec<String>,
}

//! What sites and coordinators say to each other. Callers carry these without looking inside.

/// From a coordinator to a site.
#[derive(Clone, Debug, PartialEq)]
pub enum ToSite {}

/// From a site to a coordinator.
#[derive(Clone, Debug, PartialEq)]
pub enum FromSite {}

/// Between coordinators.
#[derive(Clone, Debug, PartialEq)]
pub enum PeerMessage {}

//! The machines that a network joins.

use std::fmt;

/// A machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    /// A site's machine. Duplicates come after the fleet's own.
    Site(usize),
    /// A coordinator's machine.
    Coordinator(usize),
    /// All of the store's machines.
    Store,
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Site(site) => write!(f, "site-{site}"),
            Self::Coordinator(coordinator) => write!(f, "coordinator-{coordinator}"),
            Self::Store => f.write_str("store"),
        }
    }
}

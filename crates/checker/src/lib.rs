//! The oracle, and the checker that holds a record of a run against every promise.

pub mod oracle;
pub mod promises;

//! Scenarios, the oracle, the promise checker, the simulator and rival protocols.

pub mod cluster;
pub mod oracle;
pub mod promises;
pub mod scenario;

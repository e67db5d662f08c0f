//! Scenarios, the oracle, the promise checker, the simulator and rival protocols.

pub mod cluster;

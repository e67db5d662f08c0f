//! Runs of changes, or of states, in columns.
//!
//! The keys that one round decides share their rule, time, cut and kind of status. The first of them is stored whole. Those
//! that follow it and are alike take only their keys, values and sums.

mod read;
mod write;

pub(super) use self::read::{read_changes, read_states};
pub(super) use self::write::{AlertRuns, ChangeRun};

/// It is a NaN, which no value is.
const NO_VALUE: u64 = u64::MAX;

fn bits_of(value: Option<f64>) -> u64 {
    value.map_or(NO_VALUE, f64::to_bits)
}

fn value_of(bits: u64) -> Option<f64> {
    (bits != NO_VALUE).then(|| f64::from_bits(bits))
}

fn value_in(change: &safezone_protocol::Change) -> Option<f64> {
    change.status.decision()?.value
}

//! The keys of keyed rules: sets of them, numbers for them, and how many may be held.

pub(crate) mod bounds;
pub(crate) mod group_slots;
pub(crate) mod key_set;

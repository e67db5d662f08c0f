//! What single sites add to a value: their sums by key, their last words, and which of them moved it.

pub(super) mod alone;
pub(super) mod evidence;
mod last_word;
pub(super) mod rows;
mod site_sums;

pub use self::evidence::may_fire_on_silence;
pub(super) use self::last_word::memory_ticks;
pub(crate) use self::last_word::{LastWord, Origin, Unstated};
pub(crate) use self::site_sums::SiteSums;
use crate::SiteId;

/// The sites that may have left a key's records out for lack of room.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Crowded {
    /// In order.
    pub sites: Vec<SiteId>,
    /// Whether one of them lists the key, and so has had records of it.
    pub has_records: bool,
}

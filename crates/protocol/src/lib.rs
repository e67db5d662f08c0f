//! The site's and the coordinator's state machines, and their messages.
//!
//! There is no socket, clock, disk or runtime here. Inputs are `handle_*(now, …)`; outputs come from
//! `poll_output`, which the caller drains after each input. The daemons and the simulator drive the same code.

pub mod advice;
pub mod clock;
pub mod coordinator;
mod election;
mod ids;
mod keys;
mod leader;
pub mod lookup;
pub mod message;
mod mirror;
mod monitor;
mod outputs;
pub mod pair;
mod policy;
mod publish;
pub mod site;
mod sites;
mod status;
pub mod store;
mod sums;
pub mod timing;
mod tuning;
pub mod wire;
mod workers;

pub use ids::{CoordinatorId, Epoch, LogId, MachineTime, Now, SiteId, TICK_MS, Term, Tick};
pub use keys::bounds::Bounds;
pub use keys::group_slots::GroupSlots;
pub use keys::key_set::KeySet;
pub use leader::{Coverage, Errand, KeyWords};
pub use lookup::source_lists;
pub use monitor::may_fire_on_silence;
pub use outputs::event::{Cause, CutTimes, Departure, Event};
pub use status::blame;
pub use status::incident::{Incident, Phase, Storm};
pub use status::progress::{Glance, LateSite, LateStream, Progress, Wait, Work};
pub use status::scope_status::{Crowding, ScopeStatus};
pub use status::view::{
    GroupCursor, GroupView, Handover, KeyLease, Mode, Point, RuleView, SiteView, Unwatched, View,
};
pub use status::{
    AlertId, BlindSpot, Change, Cut, Decision, Group, Inputs, Mover, OtherMovers, Reason, RegionMover,
    Status, Unseen,
};
pub use store::generation::{FleetId, Generation, Origin, Recall, Recollection, Review, Witnessed};
pub use store::lineage::{Edition, Lineage, MisreadSince};
pub use sums::gaps::{Caveat, Gap, GapKind, Gaps, Part, Uncovered};
pub use sums::group_sums::{
    Dictionary, GroupKeys, GroupSums, Integers, KeyBits, KeyFilter, PagedIntegers, Reserve, Row,
};
pub use sums::sealed::{InputHealth, NoKeys, RecentInput, SealedTick, Sets, SourcesSummary, Span, Uncounted};
pub use workers::{Job, Workers};

//! The site's and the coordinator's state machines, and their messages.
//!
//! There is no socket, clock, disk or runtime here. Inputs are `handle_*(now, …)`; outputs come from
//! `poll_output`, which the caller drains after each input. The daemons and the simulator drive the same code.

pub mod advice;
pub mod blame;
mod bounds;
mod cadence;
pub mod clock;
pub mod coordinator;
mod election;
mod event;
mod gaps;
mod generation;
mod group_slots;
mod group_sums;
mod ids;
mod incident;
mod key_set;
mod leader;
mod lineage;
mod link_probes;
pub mod lookup;
pub mod message;
mod mirror;
mod monitor;
mod outbox;
mod own_limits;
pub mod pair;
mod policy;
mod progress;
mod publish;
mod recollections;
mod renumbering;
mod route;
mod scope_status;
mod sealed;
pub mod site;
mod sites;
pub mod source_lists;
mod status;
pub mod store;
mod stream;
pub mod timing;
mod tuning;
mod view;
pub mod wire;
mod witnesses;
mod workers;

pub use bounds::Bounds;
pub use event::{Cause, CutTimes, Departure, Event};
pub use gaps::{Caveat, Gap, GapKind, Gaps, Part, Uncovered};
pub use generation::{FleetId, Generation, Origin, Recall, Recollection, Review, Witnessed};
pub use group_slots::GroupSlots;
pub use group_sums::{
    Dictionary, GroupKeys, GroupSums, Integers, KeyBits, KeyFilter, PagedIntegers, Reserve, Row,
};
pub use ids::{CoordinatorId, Epoch, LogId, MachineTime, Now, SiteId, TICK_MS, Term, Tick};
pub use incident::{Incident, Phase, Storm};
pub use key_set::KeySet;
pub use leader::{Coverage, KeyWords};
pub use lineage::{Edition, Lineage};
pub use monitor::may_fire_on_silence;
pub use progress::{Glance, Progress, Wait, Work};
pub use scope_status::{Crowding, ScopeStatus};
pub use sealed::{InputHealth, NoKeys, RecentInput, SealedTick, Sets, SourcesSummary, Span, Uncounted};
pub use status::{
    AlertId, BlindSpot, Change, Cut, Decision, Group, Inputs, Mover, OtherMovers, Reason, RegionMover,
    Status, Unseen,
};
pub use view::{
    GroupCursor, GroupView, Handover, KeyLease, Mode, Point, RuleView, SiteView, Unwatched, View,
};
pub use workers::{Job, Workers};

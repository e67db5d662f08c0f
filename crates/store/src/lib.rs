//! The coordinators' store without its I/O.
//!
//! The store is a log of [records](record). This crate writes them ([`Writer`]), adds them up to a replica's
//! [copy](LocalCopy), and says what may be [served](Leased) from that copy. The daemon keeps the records in etcd or in a
//! file, and the simulator in memory.

mod checkpoints;
mod compose;
mod copy;
mod ended;
mod group_filter;
mod history;
mod incidents;
pub mod json;
mod memory;
pub mod record;
pub mod render;
mod serve;
mod statuses;
mod stream_grace;
mod succession;
mod tables;
mod writer;

pub use compose::{Base, CommitPlan, check_room};
pub use copy::{LocalCopy, Unpacked};
pub use group_filter::GroupFilter;
pub use history::{Gone, History, Retention};
pub use incidents::{IncidentQuery, Incidents};
pub use memory::MemoryLog;
pub use record::Published;
pub use serve::{DetachedRule, InForce, Leased, ServedRule};
pub use statuses::Statuses;
pub use stream_grace::StreamGrace;
pub use succession::Continuity;
pub use writer::{Append, Step, Writer, Writing};

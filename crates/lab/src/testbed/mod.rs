//! One run over many machines, with no channel between them but the product's own.
//!
//! A [`Plan`] is made once and copied to every host. Each runs [`host`], which starts its share at an agreed
//! time and appends to its own record. [`gather`] merges the records into the evidence that `bench` judges.
//! `docs/internals/testbed.md` is the guide.

mod faults;
mod gather;
mod host;
mod nodes;
mod outages;
mod pairs;
mod plan;
mod tape;
mod timesheet;

pub use self::gather::gather;
pub use self::host::{Assignment, host};
pub use self::pairs::Pair;
pub use self::plan::{Plan, Story};

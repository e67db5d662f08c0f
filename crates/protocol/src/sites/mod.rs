//! What coordinators know of each site: its lease, its route, its process, and the integrity of its log.
//!
//! A report passes two stages. Every coordinator keeps a [`Screen`], which turns away what no honest site says. The
//! leader also keeps a [`SiteTracker`], which decides whose reports count, and turns them into leases and doubts.
//! Nothing here knows what a rule computes.

mod blindness;
mod confirmations;
mod doubts;
mod former_rules;
mod identity;
mod integrity;
mod lease;
mod outsiders;
mod probes;
mod progress;
mod screen;
#[cfg(test)]
mod tests;
mod tracker;

pub(crate) use self::blindness::Blindness;
pub(crate) use self::confirmations::Floors;
pub(crate) use self::doubts::Doubts;
pub(crate) use self::identity::Arrival;
pub(crate) use self::lease::Departure;
pub(crate) use self::screen::{MAX_TERM_LEAD_S, Screen};
pub(crate) use self::tracker::SiteTracker;
use crate::Now;
use crate::message::Report;
use crate::timing::MAX_LEAD_MS;

/// A report renews the lease only if its tick ended at most this long ago. A slow disk or network fails this.
const MAX_LAG_MS: i64 = 700;

/// How long ago a report's tick ended; negative if that is still to come.
fn lag_ms(now: Now, report: &Report) -> i64 {
    now.unix_ms.cast_signed().saturating_sub_unsigned(report.through.end_ms())
}

/// Whether a report speaks of the present.
fn is_timely(now: Now, report: &Report) -> bool {
    (-MAX_LEAD_MS..=MAX_LAG_MS).contains(&lag_ms(now, report))
}

//! The rules for pages: when an incident opens, is held and ends while some sites cannot be seen.
//!
//! docs/paging.md gives them by example. A site is *unseen* for an alert while it is missing, has a hole that is still
//! growing, or has turned the key away. The *seen* value is exact over the records at hand.
//!
//! 1. The *filled* value adds each site's *last word*, for the part of each window that the site does not cover.
//! 2. An incident opens when the filled value has been across for `for`, and the seen value is across.
//! 3. An unseen site with no last word *explains* a crossing if the other sites were across without it as it left.
//! 4. A last word or an explanation runs out after `unseen_for`. That of a site which left during an incident lasts as long
//!    as the incident, except under a total that fires on silence, where it also goes once the other sites have halved.
//! 5. An incident ends when both values have been back for `keep_firing_for`. A key with too few records, which are across,
//!    is not back while a site that left during its incident is unseen, for up to `unseen_for`.
//! 6. It does not end until over half of the sites that *took the failure with them* are back.
//! 7. It is *held* once the seen value has been back for a lease and for `keep_firing_for`. A crossing without the sites that
//!    it is held for is then a new incident.
//! 8. Retiring a site, accepting its loss, or excusing one that is already unseen drops its last word and its hold. One that
//!    leaves on maintenance loses both after `unseen_for`.
//! 9. A crossing that unseen sites have kept from paging for a lease is *unconfirmed*, and its rule has a ticket.
//!
//! | | Knows | Rules |
//! |---|---|---|
//! | [`last_words`] | what each site last said | |
//! | [`absences`] | which sites a round lacks, since when, and how much of them | 8 |
//! | [`values`] | one key's seen and filled values | 1, 4 |
//! | [`machine`] | one alert's next state | 2, 3, 5, 6, 7, 9 |
//!
//! No SAFE or FIRING rests on anything that is guessed here. A whole cut has no unseen site, so on it the [`machine`] is the
//! plain rule of `for`, `keep_firing_for` and `recover_at`, and asserts that.

mod absences;
mod last_words;
mod machine;
#[cfg(test)]
mod tests;
mod values;

pub(super) use self::absences::{Absences, Lacks, Run, memory_ticks};
pub(crate) use self::last_words::LastWord;
pub(super) use self::machine::{Evidence, Found, Grade, Sides, Waits, next};
pub(super) use self::values::{Level, Values};

//! The rules for pages: when an incident opens, is held and ends while some sites cannot be seen.
//!
//! docs/paging.md has the nine rules, and the comments here use its numbers and its words. A site is *unseen* for an alert while
//! it is missing, has a hole that is still growing, or has turned the key away. The *seen* value is exact over the records at
//! hand, and the *filled* value adds each site's *last word* for what those lack.
//!
//! | | Knows | Rules |
//! |---|---|---|
//! | [`last_words`] | what each site last said | |
//! | [`absences`] | which sites a round lacks, since when, and how much of them | 8 |
//! | [`comeback`] | when a site with holes speaks for itself again | 1 |
//! | [`ranges`] | how far a key's filled value can be from its seen value | 1 |
//! | [`values`] | one key's seen and filled values | 1, 4 |
//! | [`machine`] | one alert's next state | 2, 3, 5, 6, 7, 9 |
//!
//! No SAFE or FIRING rests on anything that is guessed here. A whole cut has no unseen site, so on it the [`machine`] is the
//! plain rule of `for`, `keep_firing_for` and `recover_at`, and asserts that.

mod absences;
mod comeback;
mod last_words;
mod machine;
mod ranges;
#[cfg(test)]
mod tests;
mod values;

pub(super) use self::absences::{Absences, Lacks, Run};
pub(super) use self::comeback::Comeback;
pub(super) use self::machine::{Evidence, Found, Grade, Sides, Waits, next};
pub(super) use self::ranges::Ranges;
pub(super) use self::values::{Level, Onset, Values, Word};

//! Finds the top rows of a window, while the records stay at the sites. No I/O or clock.
//!
//! A [`Scope`] says what to add up. Each site makes its [`Rows`], from its log or from the sums of a running rule, and a
//! [`Witness`] answers for them. The leader's [`Inquiry`] then finds the fleet's best rows in a few rounds, by Cao and Wang's
//! uniform threshold algorithm (TPUT). That needs a score which adds up over sites. A ratio has none, so it is scored by its
//! margin from the last row of the top, in the zone that would prove a rule with that limit safe.

mod inquiry;
mod message;
mod parts;
mod plan;
mod ranking;
pub mod rates;
mod respondent;
mod running;
mod score;
mod splitter;
mod standings;
mod table;
#[cfg(test)]
mod tests;
mod unions;
mod weights;
mod witness;

pub use inquiry::{Inquiry, Outcome, Row};
pub use message::{Answer, MAX_MESSAGE_BYTES, Question, Reply, Request, Scope, Summary, UNREADABLE};
pub use parts::Parts;
pub use plan::Plan;
pub use ranking::Goal;
pub use respondent::{Records, Respondent, Scanned};
pub use running::flaw_in_words;
pub use splitter::Splitter;
pub use table::{RowList, Table};
pub use unions::{HashReply, HashRequest, Unions};
pub use witness::{Rows, Witness};

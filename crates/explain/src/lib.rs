//! Finds the rows of a window that do most to take a value across, while the records stay at the sites. No I/O or clock.
//!
//! Each site splits its own window into a [`Table`]. [`Weights`] give every row a score that adds up over sites. The leader's
//! [`Inquiry`] then finds the best rows of the fleet in a few rounds, by Cao and Wang's uniform threshold algorithm (TPUT),
//! with scores that may be negative.

mod inquiry;
mod message;
mod standings;
mod table;
#[cfg(test)]
mod tests;
mod weights;

pub use inquiry::{Inquiry, Outcome, Row};
pub use message::{Answer, MAX_MESSAGE_BYTES, Question, Request, Rows, Scope, decode, encode};
pub use table::{RowList, Table};
pub use weights::Weights;

//! The reasons behind a coordinator's decisions, for the log.

use std::fmt;

use crate::Term;

/// Something that an operator may want explained. It displays as one sentence.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// This coordinator's claim is durable.
    Leading {
        /// The term that it leads.
        term: Term,
    },
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Leading { term } => write!(f, "this coordinator now leads term {term}"),
        }
    }
}

//! The names of records.

use std::fmt;
use std::str::FromStr;

use anyhow::bail;
use safezone_protocol::{CoordinatorId, Term};

/// Names a record, and orders it. No two records get the same stamp. The default stands for an empty store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp {
    /// The author's term.
    pub term: Term,
    /// Rises with each record that the author tries to write.
    pub number: u64,
    /// Who wrote it.
    pub author: CoordinatorId,
    /// Random for each process. Two may try for the same term, and by mistake even under the same name.
    pub incarnation: u64,
}

/// Padded, so that the text sorts as the stamp does.
impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { term, number, author, incarnation } = self;
        write!(f, "{:012}.{number:012}.{:03}.{incarnation:016x}", term.0, author.0)
    }
}

impl FromStr for Stamp {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let [term, number, author, incarnation] = text.split('.').collect::<Vec<_>>()[..] else {
            bail!("{text:?} does not name a record");
        };
        Ok(Self {
            term: Term(term.parse()?),
            number: number.parse()?,
            author: CoordinatorId(author.parse()?),
            incarnation: u64::from_str_radix(incarnation, 16)?,
        })
    }
}

//! Slow rules that count the same records by the same keys are a **family**. In a storm each would have every site push the same
//! keys. Instead those go on the family's **roster**, and each site sends one [sheet](crate::message::ledger::sheet) a round with
//! all their sums. docs/internals/families.md gives the argument.
//!
//! The first rule is the [`host`], and gathers the sheets in its streams. Every rule is a [`member`], and reads its own columns
//! in place of its book. Its statements stay true meanwhile, so it can go back to them at any moment.

mod cut;
mod host;
mod line;
mod member;
mod roster;
mod words;

use std::sync::Arc;

use self::host::Host;
pub(crate) use self::host::share_sums;
pub(super) use self::line::SheetLine;
pub(super) use self::member::Member;
pub(super) use self::words::LastSheets;
use crate::message::ledger::sheet::{Columns, FamilyId, Roster};
use crate::{Bounds, Tick};

/// To read so many rows of a sheet, or to add them up, takes about as long as one statement does.
const ROWS_FOR_A_STATEMENT: usize = 4;

/// One request for a sheet from every site.
#[derive(Debug)]
struct Call {
    serial: u64,
    tick: Tick,
    rules: Vec<Columns>,
    roster: Arc<Roster>,
}

/// One rule's part in its family.
#[derive(Clone, Debug, Default)]
pub(super) struct Family {
    /// With none, it can have no siblings.
    id: Option<FamilyId>,
    /// See [`Bounds::shared_from`].
    shared_from: usize,
    /// The most keys on its roster, times its sites.
    most_rows: usize,
    host: Host,
    pub member: Member,
}

impl Family {
    pub fn new(id: Option<FamilyId>, bounds: Bounds) -> Self {
        Self { id, shared_from: bounds.shared_from.max(1), most_rows: bounds.statements, ..Self::default() }
    }
}

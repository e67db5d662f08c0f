//! The sheets that one site has been asked for in one stream, and the last that it has sent.

use std::collections::VecDeque;
use std::sync::Arc;

use super::{Call, ROWS_FOR_A_STATEMENT};
use crate::LogId;
use crate::message::ledger::Hashing;
use crate::message::ledger::sheet::{Columns, Sheet};
use crate::message::stream::Malformed;
use crate::wire;

/// A sheet, with the log that its site had.
pub(super) type Filed = (LogId, Arc<Sheet>);

#[derive(Clone, Debug, Default)]
pub(in super::super) struct SheetLine {
    /// Whether the site has said that it writes sheets.
    pub(super) is_able: bool,
    /// The last call that it was sent, and those that it may yet answer. The oldest come first.
    pub(super) told: Option<Arc<Call>>,
    asked: VecDeque<Arc<Call>>,
    last: Option<Filed>,
    /// The rows that have been read, and not yet counted as work.
    rows: usize,
}

impl SheetLine {
    pub(super) fn note_asked(&mut self, call: &Arc<Call>) {
        self.asked.push_back(self.told.insert(call.clone()).clone());
    }

    pub(super) fn answer_to(&self, call: &Call) -> Option<&Filed> {
        self.last.as_ref().filter(|(_, sheet)| sheet.serial == call.serial)
    }

    /// The next call has the site begin from nothing, and sheets that are on their way are skipped.
    pub(super) fn forget(&mut self) {
        *self = Self { is_able: self.is_able, ..Self::default() };
    }

    /// About how many statements the sheets were the work of that have been read since the last call.
    pub fn take_work(&mut self) -> usize {
        std::mem::take(&mut self.rows) / ROWS_FOR_A_STATEMENT
    }

    /// Takes the bytes that follow a [mark](wire::sheet::MARK).
    pub fn take(&mut self, bytes: &[u8], log: LogId, hashing: Hashing) -> Result<(), Malformed> {
        self.is_able = true;
        if bytes.is_empty() {
            return Ok(());
        }
        let serial = wire::sheet::serial_of(bytes).map_err(|_| Malformed)?;
        while self.asked.pop_front_if(|call| call.serial < serial).is_some() {}
        let Some(call) = self.asked.pop_front_if(|call| call.serial == serial) else { return Ok(()) };
        let shape = (&*call.roster, Columns::width(&call.rules), hashing);
        let sheet = wire::sheet::read(bytes, shape, self.last.as_ref().map(|(_, sheet)| &**sheet));
        let sheet = sheet.ok().filter(|it| it.vouching.len() == call.rules.len()).ok_or(Malformed)?;
        self.rows += sheet.ids().len();
        self.last = Some((log, Arc::new(sheet)));
        Ok(())
    }
}

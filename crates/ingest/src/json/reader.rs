//! Takes JSON records one at a time, by the short cut where it can.

use std::borrow::Cow;

use jiter::{Jiter, JiterError};

use super::{Lent, general, malformed, mend_escapes, skip_space, tolerant};
use crate::records::{Records, Row};
use crate::texts::Dictionaries;
use crate::{DecodeError, Decoder};

const NOT_AN_OBJECT: &str = "a record must be a JSON object";

pub(crate) struct Reader<'a> {
    pub records: Records<'a>,
    /// What a record has before its own fields are read.
    pub inherited: Row<'a>,
    row: Row<'a>,
    familiar: Lent<'a>,
}

impl<'a> Reader<'a> {
    pub fn new(decoder: &'a Decoder, texts: &'a Dictionaries) -> Self {
        let row = Row::new(decoder, texts);
        Self {
            records: Records::new(decoder),
            inherited: row.clone(),
            row,
            familiar: decoder.familiar.lend(),
        }
    }

    /// Takes the records of the line that `text` starts with, and gives the lines after it. They may follow one another
    /// with nothing between them.
    #[inline]
    pub fn take_line<'t>(&mut self, text: &'t [u8], number: usize) -> Result<&'t [u8], DecodeError> {
        let mut rest = text;
        loop {
            self.row.reset(&self.inherited);
            match self.familiar.read(rest, &mut self.row) {
                Some([b'\n', after @ ..] | [b'\r', b'\n', after @ ..] | after @ []) => {
                    return self.records.push(number, &self.row).map(|()| after);
                }
                Some(next @ [b'{', ..]) => rest = self.records.push(number, &self.row).map(|()| next)?,
                _ => break,
            }
        }
        let (line, after) =
            memchr::memchr(b'\n', rest).map_or((rest, &[][..]), |at| (&rest[..at], &rest[at + 1..]));
        let mut line = Cow::Borrowed(line);
        mend_escapes(&mut line);
        self.take_unfamiliar(&line, number, text.len() - rest.len()).map(|()| after)
    }

    /// `line` is what is left of one after `taken_bytes`.
    fn take_unfamiliar(&mut self, line: &[u8], number: usize, taken_bytes: usize) -> Result<(), DecodeError> {
        let is_boundary = |after: &&[u8]| matches!(skip_space(after), [] | [b'{', ..]);
        let mut rest = line;
        while let Some(&first) = skip_space(rest).first() {
            if first != b'{' {
                return self.records.reject(number, || NOT_AN_OBJECT.to_owned());
            }
            let (what, column, after) = match self.read_value(rest) {
                Ok(after) if is_boundary(&after) => {
                    self.records.push(number, &self.row)?;
                    rest = after;
                    continue;
                }
                Ok(after) => ("trailing characters".to_owned(), line.len() - skip_space(after).len(), None),
                Err(error) => {
                    let after = tolerant::length_in_spite_of(&error, rest).map(|length| &rest[length..]);
                    (
                        error.error_type.to_string(),
                        line.len() - rest.len() + error.index,
                        after.filter(is_boundary),
                    )
                }
            };
            // Past an error in the punctuation, the line's other records can only be counted.
            let further =
                || memchr::memchr_iter(b'}', rest).filter(|at| skip_space(&rest[at + 1..]).starts_with(b"{"));
            for _ in 0..=after.map_or_else(|| further().count(), |_| 0) {
                self.records.reject(number, || format!("{what} at column {}", taken_bytes + column + 1))?;
            }
            rest = after.unwrap_or_default();
        }
        Ok(())
    }

    /// Takes the value that the `rest` of a body starts with, and gives what follows it. Past an error in the punctuation
    /// there is no telling where the next record starts, so one spoils the whole body.
    pub fn take_element<'t>(&mut self, body: &[u8], rest: &'t [u8]) -> Result<&'t [u8], DecodeError> {
        let number = self.records.next_number();
        self.row.reset(&self.inherited);
        let after = match self.familiar.read(rest, &mut self.row).map_or_else(|| self.read_value(rest), Ok) {
            Ok(after) if rest.starts_with(b"{") => self.records.push(number, &self.row).map(|()| after),
            Ok(after) => self.records.reject(number, || NOT_AN_OBJECT.to_owned()).map(|()| after),
            Err(error) => {
                let (what, at) = (&error.error_type, body.len() - rest.len() + error.index);
                let length = tolerant::length_in_spite_of(&error, rest).ok_or_else(|| malformed(what, at))?;
                self.records.reject(number, || format!("{what} at byte {at}")).map(|()| &rest[length..])
            }
        };
        after.map(skip_space)
    }

    /// Reads the value that `text` starts with, into the row if it is an object, and gives what follows it.
    fn read_value<'t>(&mut self, text: &'t [u8]) -> Result<&'t [u8], JiterError> {
        let row = &mut self.row;
        row.reset(&self.inherited);
        let mut json = Jiter::new(text);
        match skip_space(text) {
            [b'{', ..] => general::read_object(&mut json, row.decoder.paths.root(), row)?,
            _ => json.next_skip()?,
        }
        Ok(&text[json.current_index()..])
    }
}

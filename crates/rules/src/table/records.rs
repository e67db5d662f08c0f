//! Splits a CSV file into records and cells.
//!
//! The `csv` crate's reader never fails on a quote: it reads on past one that is out of place, and so can swallow whole rows.

use std::borrow::Cow;

pub(super) const DELIMITERS: [char; 3] = [',', ';', '\t'];
pub(super) const LINE_ENDS: [char; 2] = ['\n', '\r'];

/// A cell, without its quotes and the spaces around it.
pub(super) struct Cell<'a> {
    pub text: Cow<'a, str>,
    pub is_quoted: bool,
}

/// A record that is not blank.
pub(super) struct Record<'a> {
    /// The line on which it starts.
    pub line: usize,
    /// As it is written.
    pub text: &'a str,
    pub cells: Vec<Cell<'a>>,
}

impl Record<'_> {
    /// Its cells, without the empty ones at its end.
    pub fn used_cells(&self) -> impl ExactSizeIterator<Item = &str> {
        let used = self.cells.iter().rposition(|cell| !cell.text.is_empty()).map_or(0, |last| last + 1);
        self.cells[..used].iter().map(|cell| &*cell.text)
    }

    /// An error that names its line.
    pub fn mistake(&self, why: impl std::fmt::Display) -> String {
        format!("line {}: {why}", self.line)
    }
}

/// The records that are yet to be read.
#[derive(Clone)]
pub(super) struct Records<'a> {
    pub delimiter: char,
    rest: &'a str,
    line: usize,
}

impl<'a> Records<'a> {
    /// No spreadsheet has more columns, even with empty ones.
    const MAX_CELLS: usize = 16_384;

    /// Excel may name the delimiter on a line of its own. Otherwise it is the first outside quotes.
    pub fn new(text: &'a str) -> Self {
        let rest = text.trim_start_matches('\u{feff}');
        let named = |delimiter| Some((delimiter, rest.strip_prefix("sep=")?.strip_prefix(delimiter)?));
        let (delimiter, rest) = DELIMITERS.into_iter().find_map(named).unwrap_or_else(|| {
            let header = rest.trim_start().split(LINE_ENDS).next().unwrap_or_default();
            let mut unquoted = header.split('"').step_by(2).flat_map(str::chars);
            (unquoted.find(|it| DELIMITERS.contains(it)).unwrap_or(','), rest)
        });
        Self { delimiter, rest, line: 1 }
    }

    /// The next record, unless the file has ended. An error names its line.
    pub fn read(&mut self) -> Result<Option<Record<'a>>, String> {
        while !self.rest.is_empty() {
            let mut record = Record { line: self.line, text: self.rest, cells: Vec::new() };
            loop {
                record.cells.push(self.read_cell().map_err(|why| record.mistake(why))?);
                let Some(rest) = self.rest.strip_prefix(self.delimiter) else { break };
                if record.cells.len() == Self::MAX_CELLS {
                    return Err(record.mistake(format!("the row has over {} cells", Self::MAX_CELLS)));
                }
                self.rest = rest;
            }
            self.rest = self.rest.trim_start_matches(LINE_ENDS);
            record.text = &record.text[..record.text.len() - self.rest.len()];
            self.line += line_ends(record.text.as_bytes());
            if record.used_cells().len() > 0 {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// Reads up to the next delimiter or line end that is outside quotes.
    fn read_cell(&mut self) -> Result<Cell<'a>, &'static str> {
        let ends = [self.delimiter, '\n', '\r'];
        let up_to_end = |text: &'a str| text.split_at(text.find(ends).unwrap_or(text.len()));
        let (plain, rest) = up_to_end(self.rest);
        if !plain.trim_start().starts_with('"') {
            self.rest = rest;
            return Ok(Cell { text: plain.trim().into(), is_quoted: false });
        }
        let (inside, mut end) = (&self.rest.trim_start()[1..], 0);
        loop {
            end += inside[end..].find('"').ok_or("a quote is never closed")?;
            if !inside[end + 1..].starts_with('"') {
                break;
            }
            end += 2;
        }
        let (text, (after, rest)) = (inside[..end].trim(), up_to_end(&inside[end + 1..]));
        if !after.trim().is_empty() {
            return Err(
                r#"a quote is not closed at the end of its cell; close it there, and write a quote within it as """#,
            );
        }
        self.rest = rest;
        let text = if text.contains('"') { text.replace("\"\"", "\"").into() } else { text.into() };
        Ok(Cell { text, is_quoted: true })
    }
}

/// How many lines end among these bytes.
pub(super) fn line_ends(bytes: &[u8]) -> usize {
    let ends_line =
        |at: &usize| bytes[*at] == b'\n' || (bytes[*at] == b'\r' && bytes.get(at + 1) != Some(&b'\n'));
    (0..bytes.len()).filter(ends_line).count()
}

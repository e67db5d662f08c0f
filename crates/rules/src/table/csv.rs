//! Tables as spreadsheets save them.

use ::csv::{ReaderBuilder, StringRecord, WriterBuilder};

use super::binding::RowCheck;
use super::{Row, Table, check_columns, column_name};
use crate::Rule;

const DELIMITERS: [char; 3] = [',', ';', '\t'];

impl Table {
    /// Reads a file whose first row names the columns. It must suit each of the rules that read it. An error names its line.
    pub fn from_csv(bytes: &[u8], readers: &[&Rule]) -> Result<Self, String> {
        let text = str::from_utf8(bytes).map_err(|error| {
            format!(
                "line {}: this is not UTF-8; save the file as \"CSV UTF-8\"",
                line_at(bytes, error.valid_up_to())
            )
        })?;
        let (delimiter, start) = delimiter(text);
        let mut reader = ReaderBuilder::new();
        reader.has_headers(false).flexible(true).delimiter(u8::try_from(delimiter).unwrap_or(b','));
        let (mut reader, mut record) = (reader.from_reader(&bytes[start..]), StringRecord::new());
        let line = |offset: usize| {
            line_at(bytes, offset + (text[offset..].len() - text[offset..].trim_start().len()))
        };
        let at = |offset: usize| move |why: String| format!("line {}: {why}", line(offset));
        // It gives where the next row that is not blank starts.
        let mut next_row = |record: &mut StringRecord| loop {
            let offset = start + usize::try_from(reader.position().byte()).unwrap_or_default();
            if !reader.read_record(record).map_err(|error| at(offset)(error.to_string()))? {
                return Ok::<_, String>(None);
            }
            let end = start + usize::try_from(reader.position().byte()).unwrap_or_default();
            if record.as_slice().contains(['\n', '\r']) && text[offset..end].matches('"').count() % 2 == 1 {
                return Err(at(offset)("a quote is never closed".into()));
            } else if !record.as_slice().trim().is_empty() {
                return Ok(Some(offset));
            }
        };
        let offset =
            next_row(&mut record)?.ok_or("the file is empty; its first line must name the columns")?;
        let columns = Vec::from_iter(used_cells(&record).map(column_name));
        check_columns(&columns).map_err(at(offset))?;
        let header = Self { columns, ..Self::new("") };
        let checks = readers.iter().map(|rule| RowCheck::new(rule, &header, delimiter == ';'));
        let checks = checks.collect::<Result<Vec<_>, _>>().map_err(at(offset))?;

        let (mut rows, mut offsets) = (String::with_capacity(text.len()), Vec::new());
        while let Some(offset) = next_row(&mut record)? {
            if used_cells(&record).len() > header.columns.len() {
                let why = format!(
                    "the row has more cells than the header; put a cell with a {delimiter:?} in quotes"
                );
                return Err(at(offset)(why));
            }
            Row::write(used_cells(&record), &mut rows).map_err(at(offset))?;
            offsets.push(offset);
        }
        let rows = Vec::from_iter(Row::all_in(&rows));
        for (row, offset) in rows.iter().zip(&offsets) {
            checks.iter().try_for_each(|check| check.of(*row)).map_err(at(*offset))?;
        }
        let table = Self::of_rows(header.columns, &rows)?;
        let keys = || table.rows().map(Row::key);
        let Some((key, _)) = keys().zip(keys().skip(1)).find(|(key, next)| key == next) else {
            return Ok(table);
        };
        let both = Vec::from_iter(rows.iter().zip(offsets).filter(|(row, _)| row.key() == key).take(2));
        Err(at(both[1].1)(format!("the key {key:?} is on line {} too; remove one of them", line(both[0].1))))
    }

    /// A file that [`Self::from_csv`] reads as this table, in the order of the keys.
    pub fn to_csv(&self) -> Vec<u8> {
        let mut rows = Vec::from_iter(self.rows());
        rows.sort_by_cached_key(|row| row.key());
        let mut writer = WriterBuilder::new().from_writer(Vec::new());
        let mut write = |cells: &mut dyn Iterator<Item = &str>| {
            let padded = cells.chain(std::iter::repeat("")).take(self.columns.len());
            writer.write_record(padded).expect("the rows are of one length, and memory does not fail");
        };
        write(&mut self.columns.iter().map(String::as_str));
        rows.iter().for_each(|row| write(&mut row.cells()));
        writer.into_inner().expect("memory does not fail")
    }
}

/// The delimiter, and where the rows start. Excel may name it on a line of its own. Otherwise it is the first outside quotes.
fn delimiter(text: &str) -> (char, usize) {
    let rows = text.trim_start_matches('\u{feff}');
    let named = |it: &char| rows.strip_prefix("sep=").is_some_and(|rest| rest.starts_with(*it));
    if let Some(delimiter) = DELIMITERS.into_iter().find(named) {
        return (delimiter, text.len() - rows.len() + "sep=,".len());
    }
    let header = rows.trim_start().split(['\n', '\r']).next().unwrap_or_default();
    let mut unquoted = header.split('"').step_by(2).flat_map(str::chars);
    (unquoted.find(|it| DELIMITERS.contains(it)).unwrap_or(','), text.len() - rows.len())
}

/// A record's cells, without the spaces around them, and without the empty ones at its end.
fn used_cells(record: &StringRecord) -> impl ExactSizeIterator<Item = &str> {
    let used = (0..record.len()).rfind(|at| !record[*at].trim().is_empty()).map_or(0, |last| last + 1);
    (0..used).map(|at| record[at].trim())
}

fn line_at(bytes: &[u8], offset: usize) -> usize {
    let ends_line =
        |at: &usize| bytes[*at] == b'\n' || (bytes[*at] == b'\r' && bytes.get(at + 1) != Some(&b'\n'));
    (0..offset).filter(ends_line).count() + 1
}

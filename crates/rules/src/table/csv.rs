//! Tables as spreadsheets save them.
//!
//! What could be read in two ways is refused by the file alone, since the rule that reads a column may come later.

use std::collections::BTreeSet;

use ::csv::{QuoteStyle, WriterBuilder};
use xxhash_rust::xxh3::xxh3_64;

use super::binding::RowCheck;
use super::records::{Cell, DELIMITERS, LINE_ENDS, Record, Records, line_ends};
use super::{Row, Table, check_columns, column_name, number};
use crate::Rule;

/// Reading a row takes memory however short it is.
const MAX_ROWS: usize = 10_000_000;

impl Table {
    /// Reads a file whose first row names the columns. It must suit each of the rules that read it. An error names its line.
    pub fn from_csv(bytes: &[u8], readers: &[&Rule]) -> Result<Self, String> {
        Self::from_csv_replacing(None, bytes, readers)
    }

    /// The same for a file that replaces a table. It may keep a row of that one which no key can match any more.
    pub fn from_csv_replacing(last: Option<&Self>, bytes: &[u8], readers: &[&Rule]) -> Result<Self, String> {
        let text = str::from_utf8(bytes).map_err(|error| {
            let line = line_ends(&bytes[..error.valid_up_to()]) + 1;
            format!("line {line}: this is not UTF-8; save the file as \"CSV UTF-8\"")
        })?;
        let mut records = Records::new(text);
        let header = records.read()?.ok_or("the file is empty; its first line must name the columns")?;
        let empty = Self { columns: header.used_cells().map(column_name).collect(), ..Self::new("") };
        check_columns(&empty.columns).map_err(|why| header.mistake(why))?;
        let checks = readers.iter().map(|rule| RowCheck::new(rule, &empty));
        let checks = checks.collect::<Result<Vec<_>, _>>().map_err(|why| header.mistake(why))?;

        let (mut rows, mut keys) = (String::with_capacity(text.len()), BTreeSet::new());
        let (from_the_top, mut dots) = (records.clone(), Dots::new(records.delimiter));
        while let Some(record) = records.read()? {
            let (start, mistake) = (rows.len(), |why| record.mistake(why));
            check_shape(&record, &header, records.delimiter).map_err(mistake)?;
            dots.check(&record, &empty.columns)?;
            Row::write(record.used_cells(), &mut rows).map_err(mistake)?;
            for row in Row::all_in(&rows[start..]) {
                checks.iter().try_for_each(|check| check.of(row)).map_err(mistake)?;
                let unmatched = checks.iter().find_map(|check| check.can_match(row).err());
                if let Some(why) = unmatched.filter(|_| last.is_none_or(|last| last.row(row.key()).is_none()))
                {
                    return Err(mistake(why));
                }
            }
            if !keys.insert(xxh3_64(record.cells[0].text.as_bytes())) {
                check_is_first(&record, from_the_top.clone())?;
            } else if keys.len() > MAX_ROWS {
                return Err(mistake(format!("a file has at most {MAX_ROWS} rows")));
            }
        }
        drop(keys);
        Self::of_rows(empty.columns, &Vec::from_iter(Row::all_in(&rows)))
    }

    /// A file that [`Self::from_csv`] reads as this table, in the order of the keys.
    pub fn to_csv(&self) -> Vec<u8> {
        let mut rows = Vec::from_iter(self.rows());
        rows.sort_by_cached_key(|row| row.key());
        let any = |test: fn(&str) -> bool| rows.iter().flat_map(|row| row.cells()).any(test);
        // Quotes around every cell leave no doubt of a line end or of a dot.
        let leaves_doubt = any(|cell| cell.contains(LINE_ENDS))
            || (any(number::has_decimal_comma) && any(number::may_have_dot_for_thousands));
        let quotes = if leaves_doubt { QuoteStyle::Always } else { QuoteStyle::Necessary };
        let mut writer = WriterBuilder::new().quote_style(quotes).from_writer(Vec::new());
        let mut write = |cells: &mut dyn Iterator<Item = &str>| {
            let padded = cells.chain(std::iter::repeat("")).take(self.columns.len());
            writer.write_record(padded).expect("the rows are of one length, and memory does not fail");
        };
        write(&mut self.columns.iter().map(String::as_str));
        rows.iter().for_each(|row| write(&mut row.cells()));
        writer.into_inner().expect("memory does not fail")
    }
}

/// Refuses a record whose cells may not be under the columns that they were meant for.
fn check_shape(record: &Record<'_>, header: &Record<'_>, delimiter: char) -> Result<(), String> {
    let columns = header.used_cells().len();
    let is_split_number = |pair: &[Cell<'_>]| {
        pair.iter().all(|cell| !cell.is_quoted) && number::are_halves(&pair[0].text, &pair[1].text)
    };
    // An empty cell too many is only a stray delimiter, unless the comma of a number may have pushed it out.
    let may_be_shifted = delimiter == ','
        && record.cells.len() > header.cells.len()
        && record.cells[1..].windows(2).any(is_split_number);
    if record.used_cells().len() > columns || may_be_shifted {
        return Err(format!(
            "the row has more cells than the header on line {}; put a cell with a {delimiter:?} in quotes, and no title above the header",
            header.line
        ));
    }
    let key = &record.cells[0];
    let has_delimiter = key.text.split(DELIMITERS).skip(1).any(|rest| !rest.starts_with(' '));
    if record.cells.len() < columns && !key.is_quoted && has_delimiter {
        return Err(format!(
            "the row has too few cells, and seems to have another delimiter than the header on line {}; part its cells with {delimiter:?}, or put its key in quotes",
            header.line
        ));
    }
    // One stray quote closes another. Whatever puts its header in quotes is a program, and closes them all.
    let lines = record.text.split(LINE_ENDS).filter(|line| !line.trim().is_empty());
    let is_spaced = |line: &str| line.split(delimiter).skip(1).any(|cell| cell.starts_with(' '));
    // Prose has a space after its commas, and a row only if the header has.
    let is_like_a_row = |line: &str| {
        (columns..=header.cells.len()).contains(&line.split(delimiter).count())
            && (!is_spaced(line) || is_spaced(header.text))
    };
    if record.cells.iter().any(|cell| cell.is_quoted)
        && !header.cells[0].is_quoted
        && lines.filter(|line| is_like_a_row(line)).count() > 1
    {
        return Err("a quote is closed only on a later line, and takes in what looks like other rows; close it on this line, \
                    or if the cell has several lines, put the header's names in quotes too"
            .into());
    }
    Ok(())
}

/// Refuses a record whose key an earlier one of `all` has.
fn check_is_first(record: &Record<'_>, mut all: Records<'_>) -> Result<(), String> {
    let key = &record.cells[0].text;
    while let Some(earlier) = all.read()?.filter(|earlier| earlier.line < record.line) {
        if earlier.cells[0].text == *key {
            return Err(record
                .mistake(format!("the key {key:?} is on line {} too; remove one of them", earlier.line)));
        }
    }
    Ok(())
}

/// Finds a cell such as `1.500` in a file that may be from where a dot stands between thousands.
struct Dots {
    has_semicolons: bool,
    has_decimal_comma: bool,
    /// The error for the first such cell.
    doubt: Option<String>,
}

impl Dots {
    fn new(delimiter: char) -> Self {
        Self { has_semicolons: delimiter == ';', has_decimal_comma: false, doubt: None }
    }

    fn check(&mut self, record: &Record<'_>, columns: &[String]) -> Result<(), String> {
        for (Cell { text, is_quoted }, column) in record.cells.iter().zip(columns).skip(1) {
            self.has_decimal_comma |= number::has_decimal_comma(text);
            if (self.has_semicolons || !is_quoted) && number::may_have_dot_for_thousands(text) {
                self.doubt.get_or_insert_with(|| {
                    record.mistake(format!("{text:?} in `{column}` {}", number::AMBIGUOUS))
                });
            }
        }
        self.doubt.take_if(|_| self.has_semicolons || self.has_decimal_comma).map_or(Ok(()), Err)
    }
}

//! One log record.

use std::borrow::Cow;
use std::collections::BTreeSet;

use super::attributes::entry;
use super::syntax::*;
use crate::DecodeError;
use crate::json::{self, Lent};
use crate::paths::Place;
use crate::records::{Parents, Records, Row};
use crate::slot::ABSENT;

/// The members that may have fields. The later wins, and has the higher number.
const SOURCES: [Member; 3] = [SEVERITY_TEXT, BODY, LOG_ATTRIBUTES];

pub(super) struct RecordReader<'d> {
    row: Row<'d>,
    before_body: Row<'d>,
    attributes: Parents,
    familiar: Lent<'d>,
    severity: Option<&'d Place>,
    broken_body: Option<BrokenJson>,
}

impl<'d> RecordReader<'d> {
    pub fn new(blank: &Row<'d>) -> Self {
        let (paths, familiar) = (&blank.decoder.paths, blank.decoder.familiar.lend());
        let severity = paths.follow(paths.root(), b"severity_text");
        Self {
            row: blank.clone(),
            before_body: blank.clone(),
            attributes: Parents::default(),
            familiar,
            severity,
            broken_body: None,
        }
    }

    /// A record that cannot be read is rejected alone, as long as its end can be found.
    pub fn take<'a, C: Cursor<'a>>(
        &mut self,
        log: &mut C,
        inherited: &Row<'d>,
        records: &mut Records,
    ) -> Walk {
        let (start, number) = (*log, records.next_number());
        let Err(error) = self.read(log, inherited) else { return Ok(records.push(number, &self.row)?) };
        *log = start;
        log.skip()?;
        Ok(records.reject(number, || match *error {
            DecodeError::Malformed { reason, .. } => reason,
            other => other.to_string(),
        })?)
    }

    fn read<'a, C: Cursor<'a>>(&mut self, log: &mut C, inherited: &Row<'d>) -> Walk {
        let (start, mut time, mut observed) = (*log, None, None);
        let (mut last_source, mut is_in_order) = (0, true);
        self.begin(inherited);
        log.members([LOG_ATTRIBUTES, TIME, OBSERVED_TIME, SEVERITY_TEXT, BODY], |(number, _), value| {
            if number == TIME.0 {
                return value.item().map(|item| time = Some(item));
            }
            if number == OBSERVED_TIME.0 {
                return value.item().map(|item| observed = Some(item));
            }
            if self.read_source(number, value)? {
                (last_source, is_in_order) = (number, is_in_order && last_source <= number);
            }
            Ok(())
        })?;
        if !is_in_order {
            self.read_in_order(start, inherited)?;
        }
        let row = &mut self.row;
        if row.lacks_instant() {
            set_time(time, row);
        }
        if row.lacks_time() {
            row.copy_time(inherited);
        }
        // A collector that reads a file without parsing its times gives only the time at which it read the line. That must not
        // stand for a time that cannot be read, or a backlog would pass for new.
        if row.lacks_time() {
            set_time(observed, row);
        }
        // The record would count without the fields of its body, and nobody would be told. But a collector may have put those
        // into the attributes too.
        match &self.broken_body {
            Some(BrokenJson { text, reason }) if names_a_missing_field(text, row) => Err(malformed(reason)),
            _ => Ok(()),
        }
    }

    #[inline]
    fn begin(&mut self, inherited: &Row<'d>) {
        self.row.reset(inherited);
        self.row.set_time(|_| ABSENT);
        (self.attributes, self.broken_body) = Default::default();
    }

    #[cold]
    fn read_in_order<'a, C: Cursor<'a>>(&mut self, log: C, inherited: &Row<'d>) -> Walk {
        self.begin(inherited);
        SOURCES.into_iter().try_for_each(|source| {
            { log }.members([source], |(number, _), value| self.read_source(number, value).map(drop))
        })
    }

    /// Reads the one of [`SOURCES`] that has this number. False if it surely had no field.
    #[inline(always)]
    fn read_source<'a, C: Cursor<'a>>(&mut self, number: u64, value: &mut C) -> Walk<bool> {
        if number == LOG_ATTRIBUTES.0 {
            return entry(value, self.row.decoder.paths.root(), &mut self.attributes, &mut self.row)
                .map(|()| true);
        }
        if number == BODY.0 {
            return self.read_body(value);
        }
        let Some(place) = self.severity else { return value.skip().map(|()| false) };
        let text = value.text()?;
        self.row.set(place, |slot| slot.text(&text));
        Ok(true)
    }

    /// A body has fields if it is a map, or a line of JSON that a collector passed on unparsed.
    fn read_body<'a, C: Cursor<'a>>(&mut self, body: &mut C) -> Walk<bool> {
        let (root, mut has_fields) = (self.row.decoder.paths.root(), false);
        body.members([STRING, MAP], |(number, _), value| {
            if number == MAP.0 {
                has_fields = true;
                let parents = &mut Parents::default();
                return value.members([MAP_ENTRIES], |_, inner| entry(inner, root, parents, &mut self.row));
            }
            let text = value.text()?;
            if text.trim_ascii_start().starts_with(b"{") {
                has_fields = true;
                self.read_line(text);
            }
            Ok(())
        })?;
        Ok(has_fields)
    }

    fn read_line(&mut self, mut text: Cow<[u8]>) {
        self.before_body.reset(&self.row);
        if self.familiar.read(&text, &mut self.row).is_some_and(|rest| json::skip_space(rest).is_empty()) {
            return;
        }
        self.row.reset(&self.before_body);
        json::mend_escapes(&mut text);
        let Err(error) = json::read_record(&text, &mut self.row) else { return };
        self.row.reset(&self.before_body);
        // A message may begin with a brace.
        if text.trim_ascii_start()[1..].trim_ascii_start().starts_with(b"\"") {
            let reason =
                format!("the body is not valid JSON: {} at column {}", error.error_type, error.index + 1);
            self.broken_body = Some(BrokenJson { text: text.into_owned(), reason });
        }
    }
}

#[inline]
fn set_time(nanos: Option<Item>, row: &mut Row) {
    // Zero is how OTLP says that the time is unknown.
    match nanos {
        Some(Item::Fixed64(nanos @ 1..)) => row.set_time(|slot| slot.integer(nanos)),
        Some(Item::Bytes(text)) if *text != *b"0" => row.set_time(|slot| slot.text(&text)),
        _ => {}
    }
}

/// A body that begins as a JSON object with a key does, and cannot be read as one.
struct BrokenJson {
    text: Vec<u8>,
    reason: String,
}

/// Whether `text` has keys that lead to a field which `row` lacks. Its nesting cannot be trusted, so they may be anywhere.
fn names_a_missing_field(text: &[u8], row: &Row) -> bool {
    fn leads_to_one(from: &Place, keys: &BTreeSet<&[u8]>, row: &Row) -> bool {
        let mut places = from
            .next_keys()
            .filter(|key| keys.contains(key))
            .filter_map(|key| row.decoder.paths.follow(from, key));
        places.any(|place| place.slots.iter().any(|slot| row.lacks(*slot)) || leads_to_one(place, keys, row))
    }
    // These values would give no field in a sound body either.
    let has_value = |after: &[u8], quoted: Option<&[u8]>| match after.trim_ascii().strip_prefix(b":") {
        Some(b"") => quoted.is_none_or(|text| !text.is_empty() && !text.ends_with(b"-")),
        Some(value) => !["null", "NaN", "Infinity", "-Infinity"]
            .iter()
            .any(|none| value.trim_ascii_start().starts_with(none.as_bytes())),
        None => false,
    };
    let pieces = text.split(|&byte| byte == b'"');
    let quoted = pieces.clone().skip(2).map(Some).chain([None]);
    let keys = (pieces.clone().zip(pieces.skip(1)).zip(quoted))
        .filter_map(|((key, after), quoted)| has_value(after, quoted).then_some(key));
    leads_to_one(row.decoder.paths.root(), &keys.collect(), row)
}

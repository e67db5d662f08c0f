//! The lines of a log to records. A line adds the same to every sum as the JSON that has its variables as strings.

use std::borrow::Cow;
use std::ops::Range;

use super::container::{Envelope, Pieces};
use super::kind::Kind;
use super::reading::{Reader, Unread};
use super::template::{Escape, Template};
use super::{LogFormat, content, is_json, lines, named, syslog};
use crate::paths::Place;
use crate::records::Row;
use crate::texts::Dictionaries;
use crate::{DecodeError, Decoded, Decoder, FORMATS_DURATION, USUAL_TIME_FIELD, escapes, json};

const CUT_SHORT: &str = "a line is cut short, or lacks its newline";
const REQUEST_PARTS: [&str; 3] = ["request_method", "request_uri", "server_protocol"];

/// Where a field's value is in a line.
#[derive(Clone, Copy)]
enum Source {
    Variable(usize),
    /// One of [`REQUEST_PARTS`], in this variable.
    RequestPart {
        variable: usize,
        part: usize,
    },
}

struct LineReader<'a> {
    template: Option<&'a Template>,
    /// The fields that are declared, of which the later wins.
    fields: Vec<(&'a Place, Source)>,
    text: Reader,
    json: json::Reader<'a>,
    row: Row<'a>,
}

pub(crate) fn decode(
    decoder: &Decoder,
    texts: &Dictionaries,
    format: &LogFormat,
    body: &[u8],
) -> Result<Decoded, DecodeError> {
    let (template, blank) = (format.template.as_ref(), Row::new(decoder, texts));
    let declared = |(name, source): (&str, _)| {
        Some((decoder.paths.follow(decoder.paths.root(), name.as_bytes())?, source))
    };
    let fields = template.into_iter().flat_map(sources).filter_map(declared).collect();
    let json = json::Reader::new(decoder, texts);
    let mut reader = LineReader { template, fields, text: Reader::default(), json, row: blank.clone() };
    let (mut pieces, mut number) = (Pieces::default(), 0);
    for line in lines(body) {
        let text = content(line);
        number += 1;
        // Only JSON shows by itself that it is whole.
        if !line.ends_with(b"\n") && !text.is_empty() && !is_json(text) {
            reader.json.records.reject(number, || CUT_SHORT.into())?;
        } else if let Some(envelope) = Envelope::around(text) {
            let Some(whole) = pieces.join(&envelope) else { continue };
            envelope.give_fields(&whole, &mut reader.json.inherited);
            reader.take(content(&whole), number)?;
            reader.json.inherited.reset(&blank);
        } else {
            reader.take(text, number)?;
        }
    }
    (0..pieces.unfinished()).try_for_each(|_| reader.json.records.reject(number, || CUT_SHORT.into()))?;
    Ok(reader.json.records.finish())
}

/// The parts of a request come first, so that a variable of the same name wins.
fn sources(template: &Template) -> impl Iterator<Item = (&str, Source)> {
    let parts = |variable| {
        REQUEST_PARTS
            .into_iter()
            .zip(0..)
            .map(move |(name, part)| (name, Source::RequestPart { variable, part }))
    };
    let variables =
        template.variables.iter().zip(0..).map(|(it, index)| (&*it.name, Source::Variable(index)));
    let time = template.time.map(|index| (USUAL_TIME_FIELD, Source::Variable(index)));
    let duration = template.duration.map(|index| (FORMATS_DURATION, Source::Variable(index)));
    template.request.into_iter().flat_map(parts).chain(variables).chain(time).chain(duration)
}

impl LineReader<'_> {
    /// A blank line, a header of a W3C log, or a message of a known server is no record and no flaw. A line is read as
    /// it stands if it can be; or else without syslog's header; or else with each run of spaces as one.
    fn take(&mut self, line: &[u8], number: usize) -> Result<(), DecodeError> {
        if line.is_empty() || is_w3c_header(line) {
            return Ok(());
        }
        // A value can begin as JSON does only if its quotes are not escaped.
        let Some(template) = self.template.filter(|it| it.escape == Escape::None || !is_json(line)) else {
            return self.json.take_line(syslog::message(line).unwrap_or(line), number).map(drop);
        };
        let mut outcome = self.read(template, line);
        if let Err(unread) = outcome {
            let message = syslog::message(line);
            if let Some(json) = message.filter(|it| template.escape == Escape::Backslash && is_json(it)) {
                return self.json.take_line(json, number).map(drop);
            } else if line.trim_ascii().is_empty()
                || template.is_named && named::is_message(message.unwrap_or(line))
            {
                return Ok(());
            }
            // Where a text of nginx's has several readings, a client may have sent the spaces.
            let is_padded = match unread {
                Unread::NoReading(_) => true,
                Unread::SeveralReadings(index) => matches!(
                    &template.variables[index..],
                    [one, next, ..] if one.end == b" " && [one.kind, next.kind] == [Kind::Own; 2]
                ),
            };
            let unpadded = unpadded(message.unwrap_or(line)).filter(|_| is_padded);
            let mut others = message.map(Cow::from).into_iter().chain(unpadded.map(Cow::from));
            outcome = others.find_map(|line| self.read(template, &line).ok()).ok_or(unread);
        }
        match outcome {
            Ok(()) => self.json.records.push(number, &self.row),
            Err(unread) => self.json.records.reject(number, || reason(unread, template)),
        }
    }

    /// Fills the row from a line of text.
    #[inline]
    fn read(&mut self, template: &Template, line: &[u8]) -> Result<(), Unread> {
        let closed = template.cuts_requests.then(|| named::closed(line)).flatten();
        let line = closed.as_deref().unwrap_or(line);
        let values = in_their_places(template, line, self.text.read(template, line)?)?;
        self.row.reset(&self.json.inherited);
        for &(place, source) in &self.fields {
            if let Some(value) = source.value(template, line, values) {
                self.row.set(place, |slot| slot.text(&value));
            }
        }
        Ok(())
    }
}

/// A line without the spaces that pad its columns, if it has any. Those within quotes stay.
fn unpadded(line: &[u8]) -> Option<Vec<u8>> {
    let (mut is_quoted, mut last) = (false, b' ');
    let is_kept = |byte: &u8| {
        is_quoted ^= *byte == b'"' && last != b'\\';
        std::mem::replace(&mut last, *byte) != b' ' || *byte != b' ' || is_quoted
    };
    Some(Vec::from_iter(line.iter().copied().filter(is_kept))).filter(|it| it.len() < line.len())
}

impl Source {
    #[inline]
    fn value<'a>(
        self,
        template: &Template,
        line: &'a [u8],
        values: &[Range<usize>],
    ) -> Option<Cow<'a, [u8]>> {
        let (Self::Variable(variable) | Self::RequestPart { variable, .. }) = self;
        let mut value = &line[values[variable].clone()];
        // A column of one's own may be padded.
        if template.variables[variable].kind == Kind::Own && template.variables[variable].fence.is_none() {
            while let [b' ', rest @ ..] | [rest @ .., b' '] = value {
                value = rest;
            }
        }
        if let Self::RequestPart { part, .. } = self {
            value = value.trim_ascii_end();
            let (first, last) = (memchr::memchr(b' ', value)?, memchr::memrchr(b' ', value)?);
            value = [&value[..first], value.get(first + 1..last)?.trim_ascii(), &value[last + 1..]][part];
        }
        Some(match (value, template.escape) {
            (b"-", _) if template.variables[variable].kind == Kind::BodyBytes => b"0".into(),
            // A dash is how a text log says that there is no value.
            (b"-", _) => b"".into(),
            (_, Escape::Backslash) => escapes::unescaped(value),
            (_, Escape::None) => value.into(),
        })
    }
}

/// A dash among a user's words shows that the line has more fields before it, unless `$remote_logname` has its own dash.
fn in_their_places<'a>(
    template: &Template,
    line: &[u8],
    values: &'a [Range<usize>],
) -> Result<&'a [Range<usize>], Unread> {
    let value = |index: usize| &line[values[index].clone()];
    let is_shifted =
        |&user: &usize| value(user - 1) != b"-" && memchr::memmem::find(value(user), b" - ").is_some();
    template.user.filter(is_shifted).map_or(Ok(values), |user| Err(Unread::NoReading(user)))
}

fn reason(unread: Unread, template: &Template) -> String {
    let (Unread::NoReading(index) | Unread::SeveralReadings(index)) = unread;
    let name = &template.variables[index].spelling;
    match unread {
        Unread::NoReading(_) => format!("a line is not JSON, and does not fit --log-format at ${name}"),
        Unread::SeveralReadings(_) => format!(
            "a line does not show where ${name} ends; check that --log-format names every field, \
             and have the server write \"${name}\" in quotes"
        ),
    }
}

fn is_w3c_header(line: &[u8]) -> bool {
    let names = ["Version:", "Fields:", "Software:", "Date:", "Start-Date:", "End-Date:", "Remark:"];
    line.strip_prefix(b"#").is_some_and(|rest| names.iter().any(|name| rest.starts_with(name.as_bytes())))
}

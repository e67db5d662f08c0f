//! Lines of a web server's access log, rewritten as JSON records.
//!
//! Each variable of the format becomes a key of the same name. The rest of the way is then that of any JSON, so a
//! line adds the same to every sum as the record that nginx would have logged with `escape=json`.

mod container;
mod directive;
mod kind;
mod named;
mod reading;
mod template;

use std::str::FromStr;

pub use self::container::whole_records_len;
use self::container::{Envelope, Pieces};
use self::kind::{Item, Kind};
use self::reading::{Reader, Unread};
use self::template::{Escape, Template};
use crate::json::{BYTE_ORDER_MARK, skip_space};
use crate::{Decoder, Encoding, Format, escapes};

/// Stands for a line that cannot be read. It is no record, so a decoder counts it as rejected.
const MISFIT: &[u8] = b"null";

/// How a log's lines are laid out: the name of a server's default, such as `combined`, or an nginx `log_format`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogFormat {
    /// `None` for a format that writes JSON, whose lines name their own fields.
    template: Option<Template>,
}

/// Why a text is not a log format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogFormatError {
    /// It names no variable.
    #[error(
        "give combined, common, vhost_combined, haproxy, haproxy_raw, envoy, cloudfront, or an nginx log_format \
         such as '$status $request_time' in single quotes"
    )]
    NoVariables,
    /// A quote or a brace is not closed.
    #[error("a `{0}` is not closed")]
    Unclosed(char),
    /// The directive's semicolon is not its end.
    #[error("there is more after the `;` that ends the log_format; give that one directive alone")]
    MoreAfterDirective,
    /// It has a newline.
    #[error(
        "the format has a newline, and a record must be one line; a directive must begin with `log_format`"
    )]
    SeveralLines,
    /// Ordinary lines would have several readings, which differ in where this variable ends.
    #[error(
        "nothing shows where ${0} ends, since its value can hold the text that follows it; \
         write it in quotes, as \"${0}\", in the server's format and here"
    )]
    Ambiguous(String),
    /// It writes JSON without escaping the values.
    #[error(
        "with escape=none, a quote in a request can add keys to the JSON; have nginx write it with escape=json"
    )]
    UnescapedJson,
}

/// Why a line is not a record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misfit {
    /// No reading gets past this variable.
    #[error("a line is not JSON, and does not fit --log-format at ${0}")]
    NoReading(String),
    /// It has several readings, which differ in where this variable ends.
    #[error(
        "a line does not show where ${0} ends; check that --log-format names every field, \
         and have the server write \"${0}\" in quotes"
    )]
    SeveralReadings(String),
    /// Its end is missing.
    #[error("a line is cut short")]
    CutShort,
}

/// Some lines of a log as NDJSON.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rewritten {
    /// A line for each record, and one that a decoder rejects for each line that could not be read.
    pub ndjson: Vec<u8>,
    /// What was wrong with the first of those.
    pub first_misfit: Option<Misfit>,
}

impl Default for LogFormat {
    fn default() -> Self {
        "combined".parse().expect("the built-in format is valid")
    }
}

impl FromStr for LogFormat {
    type Err = LogFormatError;

    fn from_str(text: &str) -> Result<Self, LogFormatError> {
        if let Some(text) = named::format(text.trim()) {
            return Ok(Self {
                template: Some(Template::parse(&text, Escape::Backslash, Kind::One(Item::AnyWord))?),
            });
        }
        let (text, escape) =
            directive::parse(text)?.unwrap_or_else(|| (text.replace(r"\t", "\t"), Escape::Backslash));
        let template = Template::parse(&text, escape, Kind::Own)?;
        match (is_json(text.as_bytes()), escape) {
            (true, Escape::None) => Err(LogFormatError::UnescapedJson),
            (true, Escape::Backslash) => Ok(Self { template: None }),
            (false, _) => {
                for line in [0, 1, 2].map(|upstreams| template.ordinary_line(upstreams)) {
                    if let Err(Unread::SeveralReadings(index)) = Reader::default().read(&template, &line) {
                        return Err(LogFormatError::Ambiguous(template.variables[index].spelling.clone()));
                    }
                }
                Ok(Self { template: Some(template) })
            }
        }
    }
}

impl LogFormat {
    /// Rewrites some lines, which may be in a container's envelopes. A line that is JSON already is copied.
    pub fn to_ndjson(&self, log: &[u8]) -> Rewritten {
        let mut rewritten = Rewritten { ndjson: Vec::with_capacity(log.len()), first_misfit: None };
        let (mut reader, mut pieces) = (Reader::default(), Pieces::default());
        for line in lines(log) {
            let text = content(line);
            match Envelope::around(text) {
                _ if !line.ends_with(b"\n") && text.is_empty() => {}
                // Only JSON shows by itself that it is whole.
                _ if !line.ends_with(b"\n") && !is_json(text) => {
                    rewritten.add(|_| Err(Misfit::CutShort));
                }
                None => rewritten.add(|out| self.write_record(text, &mut reader, out)),
                Some(envelope) => {
                    let Some(whole) = pieces.join(&envelope) else { continue };
                    rewritten.add(|out| {
                        let start = out.len();
                        self.write_record(content(&whole), &mut reader, out)?;
                        envelope.add_members(&whole, out, start);
                        Ok(())
                    });
                }
            }
        }
        (0..pieces.unfinished()).for_each(|_| rewritten.add(|_| Err(Misfit::CutShort)));
        rewritten
    }

    /// The time in a line's field `time`, if it has one that can be read.
    pub fn unix_ms_of(&self, line: &[u8]) -> Option<i64> {
        let record = self.to_ndjson(&[content(line), b"\n"].concat()).ndjson;
        let decoded = Decoder::of_times_alone().decode(Format::Ndjson, Encoding::Identity, &record).ok()?;
        decoded.times_unix_ms(jiff::Timestamp::now().as_millisecond()).next()?
    }

    /// Writes nothing for a line that is blank, or is a header of a W3C log.
    fn write_record(&self, line: &[u8], reader: &mut Reader, out: &mut Vec<u8>) -> Result<(), Misfit> {
        if line.is_empty() || is_w3c_header(line) {
            return Ok(());
        }
        // A value can begin as JSON does only if its quotes are not escaped.
        let Some(template) = self.template.as_ref().filter(|it| it.escape == Escape::None || !is_json(line))
        else {
            out.extend_from_slice(skip_space(line));
            return Ok(());
        };
        let name = |index: usize| template.variables[index].spelling.clone();
        match reader.read(template, line) {
            Ok(values) => write_object(template, |index| &line[values[index].clone()], out),
            Err(_) if line.trim_ascii().is_empty() => {}
            Err(Unread::NoReading(index)) => return Err(Misfit::NoReading(name(index))),
            Err(Unread::SeveralReadings(index)) => return Err(Misfit::SeveralReadings(name(index))),
        }
        Ok(())
    }
}

impl Rewritten {
    /// Adds the line that `write` writes, which may be blank.
    fn add(&mut self, write: impl FnOnce(&mut Vec<u8>) -> Result<(), Misfit>) {
        if let Err(misfit) = write(&mut self.ndjson) {
            self.ndjson.extend_from_slice(MISFIT);
            self.first_misfit.get_or_insert(misfit);
        }
        self.ndjson.push(b'\n');
    }
}

fn write_object<'a>(template: &Template, value: impl Fn(usize) -> &'a [u8], out: &mut Vec<u8>) {
    out.push(b'{');
    let mut member = |name: &str, value: &[u8]| {
        escapes::write_member(name, out, |out| match template.escape {
            // A dash is how a text log says that there is no value.
            _ if value == b"-" => {}
            Escape::Backslash => escapes::write_escaped(value, out),
            Escape::None => escapes::write_bytes(value, out),
        });
    };
    // These come first, so that a variable of the same name wins.
    if let Some(request) = template.request.map(&value)
        && let (Some(first), Some(last)) = (memchr::memchr(b' ', request), memchr::memrchr(b' ', request))
        && first < last
    {
        member("request_method", &request[..first]);
        member("request_uri", request[first + 1..last].trim_ascii());
        member("server_protocol", &request[last + 1..]);
    }
    for (index, variable) in template.variables.iter().enumerate() {
        match (variable.kind, value(index)) {
            (Kind::BodyBytes, b"-") => member(&variable.name, b"0"),
            (_, value) => member(&variable.name, value),
        }
    }
    if let Some(time) = template.time {
        member("time", value(time));
    }
    out.pop();
    out.push(b'}');
}

/// Each line with its newline, which only the last can lack.
fn lines(mut log: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = memchr::memchr(b'\n', log).map_or(log.len(), |newline| newline + 1);
        log.split_off(..length).filter(|line| !line.is_empty())
    })
}

/// A line without its ending, a byte order mark, or the zeros that a power loss leaves where earlier lines were.
fn content(line: &[u8]) -> &[u8] {
    let line = &line[line.iter().take_while(|&&byte| byte == 0).count()..];
    let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    line.strip_suffix(b"\r").unwrap_or(line)
}

fn is_json(line: &[u8]) -> bool {
    skip_space(line).strip_prefix(b"{").is_some_and(|rest| matches!(skip_space(rest), [b'"', ..] | b"}"))
}

fn is_w3c_header(line: &[u8]) -> bool {
    let names = ["Version:", "Fields:", "Software:", "Date:", "Start-Date:", "End-Date:", "Remark:"];
    line.strip_prefix(b"#").is_some_and(|rest| names.iter().any(|name| rest.starts_with(name.as_bytes())))
}

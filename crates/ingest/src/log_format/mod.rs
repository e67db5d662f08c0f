//! Lines of a web server's access log. Each variable of their format is a field of the same name.

mod container;
mod decode;
mod directive;
mod forced;
mod kind;
mod named;
mod reading;
mod syslog;
mod template;

use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

pub use self::container::{gather_records, whole_records_len};
pub(crate) use self::decode::decode;
use self::kind::{Item, Kind};
use self::reading::{Reader, Unread};
use self::template::{Escape, Template};
use crate::json::{BYTE_ORDER_MARK, skip_space};
use crate::{Decoder, Encoding};

/// A format travels in the address of each request.
const MAX_BYTES: usize = 16 << 10;

/// How a log's lines are laid out: the name of a server's default, such as `combined`, or an nginx `log_format`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogFormat {
    source: String,
    /// `None` for a format that writes JSON, whose lines name their own fields.
    template: Option<Template>,
    times: Option<Arc<OwnTimes>>,
}

/// Where a rule file says that records have their times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeFields {
    /// Its `time_field`.
    pub time_field: String,
    /// Its `duration_field`, if it has one.
    pub duration_field: Option<String>,
    /// How many nanoseconds the unit of that is.
    pub duration_unit_ns: Option<i64>,
}

impl TimeFields {
    /// Those of some rules, if they have any.
    pub fn of(rules: &safezone_rules::RuleSet) -> Option<Self> {
        let (times, duration) = rules.freshness().map(|it| (it, it.duration_field.as_ref()))?;
        let (duration_field, duration_unit_ns) = duration.map(|it| (it.path.clone(), it.unit_ns)).unzip();
        Some(Self { time_field: times.time_field.clone(), duration_field, duration_unit_ns })
    }
}

#[derive(Debug)]
struct OwnTimes(TimeFields, Decoder);

impl PartialEq for OwnTimes {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl Eq for OwnTimes {}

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
    /// It is too long to be sent with each batch.
    #[error("the format is longer than {MAX_BYTES} bytes")]
    TooLong,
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

impl Default for LogFormat {
    fn default() -> Self {
        "combined".parse().expect("the built-in format is valid")
    }
}

impl FromStr for LogFormat {
    type Err = LogFormatError;

    fn from_str(source: &str) -> Result<Self, LogFormatError> {
        if source.len() > MAX_BYTES {
            return Err(LogFormatError::TooLong);
        }
        Ok(Self { source: source.into(), template: template(source)?, times: None })
    }
}

impl LogFormat {
    /// The text that it was parsed from.
    pub fn as_str(&self) -> &str {
        &self.source
    }

    /// The same layout, for lines that have their times in these fields.
    #[must_use]
    pub fn timed_by(self, fields: Option<TimeFields>) -> Self {
        let with_decoder =
            |fields: TimeFields| Arc::new(OwnTimes(fields.clone(), Decoder::of_times_alone(Some(&fields))));
        Self { times: fields.map(with_decoder), ..self }
    }

    /// A line's time, from [its own fields](Self::timed_by) or else from `time`. If it gives its duration, that is its request's end.
    pub fn unix_ms_of(&self, line: &[u8]) -> Option<i64> {
        let now_ms = jiff::Timestamp::now().as_millisecond();
        let mut decoders = self.times.iter().map(|it| &it.1).chain([&*USUAL_TIMES]);
        decoders.find_map(|it| self.decode_alone(it, line)?.times_unix_ms(now_ms).next()?)
    }

    /// Whether a line is a record by itself.
    pub fn is_record(&self, line: &[u8]) -> bool {
        self.decode_alone(&USUAL_TIMES, line).is_some_and(|decoded| decoded.batch.records > 0)
    }

    fn decode_alone(&self, decoder: &Decoder, line: &[u8]) -> Option<crate::Decoded> {
        decoder.decode_log(self, Encoding::Identity, &[content(line), b"\n"].concat()).ok()
    }
}

static USUAL_TIMES: LazyLock<Decoder> = LazyLock::new(|| Decoder::of_times_alone(None));

fn template(source: &str) -> Result<Option<Template>, LogFormatError> {
    if let Some(text) = named::format(source.trim()) {
        let template = Template::parse(&text, Escape::Backslash, Kind::One(Item::AnyWord))?;
        let duration = template.variables.iter().position(|it| it.name == "duration_ms");
        return Ok(Some(Template {
            duration,
            cuts_requests: named::cuts_requests(&text),
            is_named: true,
            ..template
        }));
    }
    let (text, escape) =
        directive::parse(source)?.unwrap_or_else(|| (source.replace(r"\t", "\t"), Escape::Backslash));
    let template = Template::parse(&text, escape, Kind::Own)?;
    if is_json(text.as_bytes()) {
        return if escape == Escape::None { Err(LogFormatError::UnescapedJson) } else { Ok(None) };
    }
    for line in [0, 1, 2].map(|upstreams| template.ordinary_line(upstreams)) {
        if let Err(Unread::SeveralReadings(index)) = Reader::default().read(&template, &line) {
            return Err(LogFormatError::Ambiguous(template.variables[index].spelling.clone()));
        }
    }
    Ok(Some(template))
}

/// Each line with its newline, which only the last can lack.
fn lines(mut log: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = memchr::memchr(b'\n', log).map_or(log.len(), |newline| newline + 1);
        log.split_off(..length).filter(|line| !line.is_empty())
    })
}

/// A line without its ending, a byte order mark, or the zeros that a power loss leaves where earlier lines were.
#[inline]
fn content(line: &[u8]) -> &[u8] {
    let line = &line[line.iter().take_while(|&&byte| byte == 0).count()..];
    let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    line.strip_suffix(b"\r").unwrap_or(line)
}

#[inline]
fn is_json(line: &[u8]) -> bool {
    skip_space(line).strip_prefix(b"{").is_some_and(|rest| matches!(skip_space(rest), [b'"', ..] | b"}"))
}

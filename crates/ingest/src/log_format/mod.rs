//! Lines of a web server's access log, rewritten as JSON records.
//!
//! Each variable of the format becomes a key of the same name. The rest of the way is then that of any JSON, so a
//! line adds the same to every sum as the record that nginx would have logged with `escape=json`.

mod shape;
mod template;

use std::str::FromStr;

use self::shape::Shape;
pub use self::template::LogFormatError;

/// nginx's variables that are a number or a word, or a list or a time made of those. Any other may hold spaces.
const WORDS: &str = "body_bytes_sent bytes_sent connection connection_requests connection_time gzip_ratio host \
    hostname http2 http3 https limit_conn_status limit_req_status msec pid pipe remote_addr remote_port request_completion \
    request_id request_length request_method request_time scheme server_addr server_name server_port server_protocol \
    ssl_cipher ssl_protocol ssl_server_name ssl_session_reused status time_iso8601 time_local upstream_addr \
    upstream_bytes_received upstream_bytes_sent upstream_cache_status upstream_connect_time upstream_header_time \
    upstream_response_length upstream_response_time upstream_status";

/// How many upstreams a request is taken to have tried at most, where nothing shows the end of their list.
const MAX_UPSTREAMS: usize = 32;

/// How a log's lines are laid out: `combined`, `common`, or an nginx `log_format`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogFormat {
    /// What comes before the first variable.
    prefix: Vec<u8>,
    variables: Vec<Variable>,
    escape: Escape,
    /// The variable that is also given as `time`.
    time: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Escape {
    /// nginx writes a quote as `\x22`, and Apache as `\"`.
    Backslash,
    None,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Variable {
    name: String,
    /// The text that follows it. Only the last variable may have none, and then runs to the end of the line,
    /// unless it is a word.
    end: Vec<u8>,
    /// Whether it is one of [`WORDS`].
    is_word: bool,
    kind: Kind,
    shape: Shape,
}

/// The variables that need more than to be read up to their end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Plain,
    /// `GET /path HTTP/1.1`, whose parts are given too.
    Request,
    /// `04/Jan/2027:18:50:08 +0000`, which has a space.
    LocalTime,
    /// `0.003, 0.120 : 0.050`, when several upstreams were tried.
    UpstreamList,
    /// Apache writes a dash for an empty body.
    BodyBytes,
}

impl Default for LogFormat {
    fn default() -> Self {
        template::combined()
    }
}

impl FromStr for LogFormat {
    type Err = LogFormatError;

    fn from_str(text: &str) -> Result<Self, LogFormatError> {
        template::parse(text)
    }
}

impl LogFormat {
    /// Appends one line, given without its newline, to `out` as a JSON object. A line that is JSON already is
    /// copied. So is one that does not fit the format, for the decoder to reject and count; the result is then false.
    pub fn write_json(&self, line: &[u8], out: &mut Vec<u8>) -> bool {
        let start = out.len();
        let is_json = line.trim_ascii_start().first().is_none_or(|first| *first == b'{');
        let may_fit = !is_json || self.prefix.starts_with(b"{");
        if may_fit && self.convert(line.strip_suffix(b"\r").unwrap_or(line), out).is_some() {
            return true;
        }
        out.truncate(start);
        out.extend_from_slice(line);
        is_json
    }

    fn convert(&self, line: &[u8], out: &mut Vec<u8>) -> Option<()> {
        out.push(b'{');
        self.split(line, self.retries_in(line), |index, variable, value| {
            let value = if variable.kind == Kind::BodyBytes && value == b"-" { b"0" } else { value };
            self.write_member(&variable.name, value, out);
            if self.time == Some(index) {
                self.write_member("time", value, out);
            }
            if variable.kind == Kind::Request {
                self.write_request_parts(value, out);
            }
            Some(())
        })?;
        out.pop_if(|last| *last == b',');
        out.push(b'}');
        Some(())
    }

    /// How many upstreams the request tried after the first, if the format ends a list of them with the list's own separator.
    /// It is the lowest number with which nginx can have written the line, so text that a client has chosen cannot raise it.
    /// See `the_numbers_after_a_list_of_upstreams_show_how_long_it_is`.
    fn retries_in(&self, line: &[u8]) -> usize {
        if !self.variables.iter().any(Variable::is_open_list) {
            return 0;
        }
        let fits = |_, variable: &Variable, value: &[u8]| variable.shape.fits(value).then_some(());
        (0..MAX_UPSTREAMS).find(|&retries| self.split(line, retries, fits).is_some()).unwrap_or(0)
    }

    /// Shows `visit` each variable with its index and its value. None if the line does not fit, or `visit` says so.
    fn split(
        &self,
        line: &[u8],
        retries: usize,
        mut visit: impl FnMut(usize, &Variable, &[u8]) -> Option<()>,
    ) -> Option<()> {
        let mut rest = line.strip_prefix(&*self.prefix)?;
        for (index, variable) in self.variables.iter().enumerate() {
            let mut last_item = rest;
            if retries > 0 && variable.is_open_list() {
                last_item = (0..retries).try_fold(rest, |items, _| Some(shape::split_list(items)?.1))?;
            }
            let length = rest.len() - last_item.len() + variable.length_in(last_item, self.escape)?;
            visit(index, variable, rest.split_off(..length)?)?;
            rest = &rest[variable.end.len()..];
        }
        // Many a log has a few more fields than the format that it is known by.
        let ends_in_variable = self.variables.last().is_some_and(|last| last.end.is_empty());
        (ends_in_variable || matches!(rest, [] | [b' ', ..])).then_some(())
    }

    fn write_request_parts(&self, request: &[u8], out: &mut Vec<u8>) {
        let (Some(first), Some(last)) = (memchr::memchr(b' ', request), memchr::memrchr(b' ', request))
        else {
            return;
        };
        if first < last {
            self.write_member("request_method", &request[..first], out);
            self.write_member("request_uri", &request[first + 1..last], out);
            self.write_member("server_protocol", &request[last + 1..], out);
        }
    }

    /// Writes `"name":"value",`. A dash is how a text log says that there is no value.
    fn write_member(&self, name: &str, value: &[u8], out: &mut Vec<u8>) {
        let mut rest = if value == b"-" { &[] } else { value };
        for part in [b"\"", name.as_bytes(), b"\":\""] {
            out.extend_from_slice(part);
        }
        while let Some(at) = rest.iter().position(|byte| matches!(byte, b'"' | b'\\' | ..b' ')) {
            out.extend_from_slice(&rest[..at]);
            let (byte, length) = self.escape.unescape(&rest[at..]);
            match byte {
                b'"' | b'\\' => out.extend([b'\\', byte]),
                ..b' ' => out.extend(format!("\\u{byte:04x}").bytes()),
                _ => out.push(byte),
            }
            rest = &rest[at + length..];
        }
        out.extend_from_slice(rest);
        out.extend_from_slice(b"\",");
    }
}

impl Escape {
    /// The byte that `text` starts with, and how many bytes it is written in.
    fn unescape(self, text: &[u8]) -> (u8, usize) {
        let hex = |digits| u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
        match (self, text) {
            (Self::Backslash, [b'\\', byte @ (b'"' | b'\\'), ..]) => (*byte, 2),
            (Self::Backslash, [b'\\', b'x', _, _, ..]) => {
                hex(&text[2..4]).map_or((b'\\', 1), |byte| (byte, 4))
            }
            _ => (text[0], 1),
        }
    }
}

impl Variable {
    fn new(name: String, end: &[u8]) -> Self {
        let kind = match &*name {
            "request" => Kind::Request,
            "time_local" => Kind::LocalTime,
            "body_bytes_sent" => Kind::BodyBytes,
            name if name.starts_with("upstream_") => Kind::UpstreamList,
            _ => Kind::Plain,
        };
        let is_word = WORDS.split(' ').any(|word| word == name);
        Self { shape: Shape::of(&name), name, end: end.to_vec(), is_word, kind }
    }

    /// Whether it is a list whose end cannot be told from its own separator.
    fn is_open_list(&self) -> bool {
        self.shape.is_list && shape::after_separator(&self.end).is_some()
    }

    /// The length of this variable's value at the start of `text`, if its end is there.
    fn length_in(&self, text: &[u8], escape: Escape) -> Option<usize> {
        let Some(&first) = self.end.first() else { return Some(self.length_as_last(text)) };
        let mut inner_spaces = match self.kind {
            Kind::Request if first == b' ' => 2,
            Kind::LocalTime if first == b' ' => 1,
            _ => 0,
        };
        let mut at = 0;
        loop {
            at += memchr::memchr2(first, b'\\', text.get(at..)?)?;
            let (before, after) = text.split_at(at);
            if after[0] == b' ' && inner_spaces > 0 {
                inner_spaces -= 1;
            } else if after.starts_with(&self.end) && !self.list_goes_on(before, after) {
                return Some(at);
            }
            at += escape.unescape(after).1;
        }
    }

    /// The length of the value of a variable with which the format ends. The line may have further fields.
    fn length_as_last(&self, text: &[u8]) -> usize {
        // Other servers borrow this name for times that have a space or a comma.
        let is_foreign_time = self.name == "time_iso8601"
            && !matches!((text.get(10), text.get(19)), (Some(b'T'), Some(b'+' | b'-' | b'Z')));
        if !self.is_word || is_foreign_time {
            return text.len();
        }
        // nginx logs the name of a server as it was configured, which may be a regular expression.
        let is_pattern = self.name == "server_name" && text.starts_with(b"~");
        let separators: &[u8] = if is_pattern { b" \t" } else { b" \t,;|" };
        let is_end =
            |&at: &usize| separators.contains(&text[at]) && !self.list_goes_on(&text[..at], &text[at..]);
        let inner_spaces = usize::from(self.kind == Kind::LocalTime);
        (0..text.len()).filter(is_end).nth(inner_spaces).filter(|&length| length > 0).unwrap_or(text.len())
    }

    /// Whether a list's own separator lies here, which an unquoted list may share with its end.
    fn list_goes_on(&self, before: &[u8], after: &[u8]) -> bool {
        let is_within = |separator: &[u8]| {
            // An end that is a whole separator, or begins with one, cannot be told from it, and is taken for the end.
            let first = usize::from(self.end.starts_with(separator));
            (first..separator.len())
                .any(|at| before.ends_with(&separator[..at]) && after.starts_with(&separator[at..]))
        };
        self.kind == Kind::UpstreamList && (is_within(b", ") || is_within(b" : "))
    }
}

//! A format's variables, and the text between them.

use super::LogFormatError;
use super::kind::Kind;
use crate::{escapes, upstreams};

/// The variables that hold a request's time, the most precise first.
const TIMES: [&str; 3] = ["msec", "time_iso8601", "time_local"];
/// Those that every request has a value for.
const ALWAYS_THERE: [&str; 7] =
    ["msec", "request_time", "remote_addr", "status", "bytes_sent", "body_bytes_sent", "request_length"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Template {
    /// What comes before the first variable.
    pub prefix: Vec<u8>,
    /// At least one.
    pub variables: Vec<Variable>,
    pub escape: Escape,
    /// The variable that is also given as `time`.
    pub time: Option<usize>,
    /// The variable with a request's milliseconds, if its time is known to be that of its start.
    pub duration: Option<usize>,
    /// `$request`, whose parts are given too.
    pub request: Option<usize>,
    /// `$server_protocol`.
    pub protocol: Option<usize>,
    /// Whether the server cuts a long line short in or just before that, which is its last variable and holds no quote.
    pub cuts_requests: bool,
    /// Whether it is a server's default, whose other messages are known.
    pub is_named: bool,
    /// The variable of [`Kind::User`].
    pub user: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Escape {
    /// A value's quotes, backslashes and control characters are escaped, in the way of nginx, Apache or JSON.
    Backslash,
    None,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Variable {
    /// The name of its field.
    pub name: String,
    /// How the format has it, after its first `$`.
    pub spelling: String,
    pub kind: Kind,
    /// The text that follows it. Only the last variable may have none.
    pub end: Vec<u8>,
    /// Where `end` has its first quote or tab, if no value can hold one.
    pub fence: Option<usize>,
    /// Whether a space in its place is padding, and does not show that it is empty.
    is_never_empty: bool,
}

impl Template {
    /// A variable that nginx does not have is of the kind `unknown`.
    pub fn parse(text: &str, escape: Escape, unknown: Kind) -> Result<Self, LogFormatError> {
        let text = text.trim_matches(['\r', '\n']);
        if text.contains('\n') && !super::is_json(text.as_bytes()) {
            return Err(LogFormatError::SeveralLines);
        }
        let mut pieces = text.split('$');
        let prefix = pieces.next().unwrap_or_default().as_bytes().to_vec();
        let mut variables: Vec<Variable> = Vec::new();
        for piece in pieces {
            let (name, end) = match piece.strip_prefix('{') {
                Some(braced) => braced.split_once('}').ok_or(LogFormatError::Unclosed('{'))?,
                None => piece.split_at(piece.find(|char| !is_name(char)).unwrap_or(piece.len())),
            };
            if name.is_empty() || !name.chars().all(is_name) {
                return Err(LogFormatError::NoVariables);
            }
            // Nothing shows where one of two adjacent variables ends, so `$host$uri` is the one field `host_uri`.
            let (name, spelling, kind) = match variables.pop_if(|last| last.end.is_empty()) {
                Some(last) => (
                    format!("{}_{name}", last.name),
                    format!("{}${name}", last.spelling),
                    last.kind.with_any_end(),
                ),
                None => (
                    name.into(),
                    name.into(),
                    Kind::of(name, variables.last().map(|last| &*last.name)).unwrap_or(unknown),
                ),
            };
            let fence = Some(escapes::value_length(end.as_bytes()))
                .filter(|&at| escape == Escape::Backslash && at < end.len());
            let is_never_empty = end.starts_with(' ') && ALWAYS_THERE.contains(&&*name);
            variables.push(Variable { name, spelling, kind, end: end.into(), fence, is_never_empty });
        }
        if variables.is_empty() {
            return Err(LogFormatError::NoVariables);
        }
        // Only nginx writes such a list, and only its exact forms can show where one ends.
        if variables.iter().any(Variable::is_open_list) {
            variables.iter_mut().for_each(|variable| variable.kind = variable.kind.as_nginx_writes());
        }
        let find = |name: &str| variables.iter().position(|variable| variable.name == name);
        Ok(Self {
            time: TIMES.into_iter().find_map(find),
            request: find("request"),
            protocol: find("server_protocol"),
            duration: None,
            cuts_requests: false,
            is_named: false,
            user: variables.iter().position(|variable| variable.kind == Kind::User),
            prefix,
            variables,
            escape,
        })
    }

    /// The line of a browser's request that came through two proxies, and was tried at up to two upstreams.
    pub fn ordinary_line(&self, upstreams: usize) -> Vec<u8> {
        let mut line = self.prefix.clone();
        for Variable { name, kind, end, .. } in &self.variables {
            let (value, separator) =
                (kind.ordinary_value(name), if end.starts_with(b" : ") { " : " } else { ", " });
            let pieces: &[&str] = match (kind, upstreams, &**name) {
                (Kind::Upstreams(_), 0, _) => &["-"],
                (Kind::Upstreams(_), 2, "upstream_connect_time" | "upstream_header_time") => {
                    &["-", separator, value]
                }
                (Kind::Upstreams(_), 2, _) => &[value, separator, value],
                _ => &[value],
            };
            line.extend(pieces.concat().bytes().chain(end.iter().copied()));
        }
        line
    }
}

impl Variable {
    /// Whether the text that follows it in the format is at this place of a line.
    #[inline(always)]
    pub fn ends_at(&self, line: &[u8], at: usize) -> bool {
        // For so few bytes, this is faster than `starts_with`.
        line.len() >= at + self.end.len() && self.end.iter().zip(&line[at..]).all(|(one, other)| one == other)
    }

    /// See [`Kind::fits`].
    #[inline(always)]
    pub fn fits(&self, value: &[u8], reach: usize) -> bool {
        !(self.is_never_empty && value.is_empty()) && self.kind.fits(value, reach)
    }

    /// Apache writes `""` for the empty name, which any client can give.
    #[inline(always)]
    pub fn is_apaches_empty_user(&self, text: &[u8]) -> bool {
        text.starts_with(b"\"\" ") && self.name == "remote_user"
    }

    /// Whether it is a list that is followed by one of its own separators.
    fn is_open_list(&self) -> bool {
        matches!(self.kind, Kind::Upstreams(_)) && upstreams::after_separator(&self.end).is_some()
    }
}

fn is_name(char: char) -> bool {
    char.is_ascii_alphanumeric() || char == '_'
}

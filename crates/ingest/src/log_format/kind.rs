//! What a server can write for each variable. A value that it cannot have written shows that a line was misread.
//!
//! A kind must allow all that a client can put into the variable. If it did not, a line's true reading could be ruled
//! out and leave a false one as the only one.

use crate::upstreams;

/// The values of a variable. Any but a time and `ThreeDigits` may also be a dash or empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    One(Item),
    /// An item for each upstream that was tried.
    Upstreams(Item),
    /// A whole number, for which Apache writes a dash if it is 0.
    BodyBytes,
    ThreeDigits,
    /// A date and a time of day, with their zone if one follows.
    Time,
    /// `$remote_user` after `$remote_logname`. A dash as its first or last word shows that the line has more fields before it.
    User,
    /// A header or a part of one: any text that does not begin with a space.
    Header,
    /// Any text that a client chooses.
    Text,
    /// A path, which may hold any text after its start.
    Path,
    /// A name that nginx does not have, and so any text.
    Own,
}

/// A value without spaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Item {
    /// `502`, or what Envoy and HAProxy write if there was no answer.
    Status,
    /// `157`
    Whole,
    /// `0.120`
    Seconds,
    /// Either of those two, since the formats of other servers borrow nginx's names for times.
    Number,
    /// `MISS`
    Keyword,
    /// `192.0.2.7`, `::1`, `client.example` or `unix:`
    Address,
    /// `192.0.2.7:80`, a socket, or the name of a group of upstreams.
    Peer,
    /// `TLSv1.3`, or another word that the server chooses.
    Word,
    /// A word with any punctuation. A client can put that into a host, and a server's own name may be a regular expression.
    AnyWord,
}

impl Kind {
    /// `None` for a name that nginx does not have.
    pub fn of(name: &str, previous: Option<&str>) -> Option<Self> {
        const HEADERS: [&str; 7] = [
            "http_",
            "sent_http_",
            "upstream_http_",
            "sent_trailer_",
            "upstream_trailer_",
            "cookie_",
            "upstream_cookie_",
        ];
        Some(match &*name.to_ascii_lowercase() {
            "status" => Self::One(Item::Status),
            "body_bytes_sent" => Self::BodyBytes,
            "bytes_sent"
            | "connection"
            | "connection_requests"
            | "pid"
            | "remote_port"
            | "request_length"
            | "server_port" => Self::One(Item::Whole),
            "connection_time" | "gzip_ratio" | "msec" | "request_time" => Self::One(Item::Number),
            "https"
            | "limit_conn_status"
            | "limit_req_status"
            | "request_completion"
            | "request_method"
            | "scheme"
            | "upstream_cache_status" => Self::One(Item::Keyword),
            "realip_remote_addr" | "remote_addr" | "server_addr" => Self::One(Item::Address),
            "host" | "proxy_host" | "server_name" => Self::One(Item::AnyWord),
            "hostname"
            | "http2"
            | "http3"
            | "nginx_version"
            | "pipe"
            | "proxy_port"
            | "proxy_protocol_addr"
            | "request_id"
            | "ssl_cipher"
            | "ssl_protocol"
            | "server_protocol"
            | "ssl_session_id"
            | "ssl_session_reused" => Self::One(Item::Word),
            "upstream_addr" => Self::Upstreams(Item::Peer),
            "upstream_status" => Self::Upstreams(Item::Status),
            "upstream_connect_time"
            | "upstream_first_byte_time"
            | "upstream_header_time"
            | "upstream_queue_time"
            | "upstream_response_time"
            | "upstream_session_time" => Self::Upstreams(Item::Number),
            "upstream_bytes_received" | "upstream_bytes_sent" | "upstream_response_length" => {
                Self::Upstreams(Item::Whole)
            }
            "time_iso8601" | "time_local" => Self::Time,
            "remote_user" if previous == Some("remote_logname") => Self::User,
            "remote_logname" => Self::One(Item::Word),
            "document_uri" | "request_filename" | "request_uri" | "uri" => Self::Path,
            "remote_user" | "request_body" | "ssl_server_name" | "request" => Self::Text,
            "args" | "content_length" | "content_type" | "proxy_add_x_forwarded_for" | "query_string" => {
                Self::Header
            }
            name if name.starts_with("arg_") || HEADERS.iter().any(|it| name.starts_with(it)) => Self::Header,
            _ => return None,
        })
    }

    /// The same in a log that is surely nginx's, where a time has its point and every request has a status.
    pub fn as_nginx_writes(self) -> Self {
        match self {
            Self::One(Item::Status) => Self::ThreeDigits,
            Self::One(Item::Number) => Self::One(Item::Seconds),
            Self::Upstreams(Item::Number) => Self::Upstreams(Item::Seconds),
            other => other,
        }
    }

    /// The kind of a value of this one with any text after it.
    pub fn with_any_end(self) -> Self {
        if self.is_clients() { Self::Text } else { Self::Path }
    }

    /// What its values are made of, unless they are texts or times.
    #[inline]
    pub fn item(self) -> Option<Item> {
        match self {
            Self::One(item) | Self::Upstreams(item) => Some(item),
            Self::BodyBytes | Self::ThreeDigits => Some(Item::Whole),
            _ => None,
        }
    }

    pub fn is_text(self) -> bool {
        self.is_clients() || matches!(self, Self::Path | Self::Own)
    }

    /// Whether a client chooses how it begins.
    pub fn is_clients(self) -> bool {
        matches!(self, Self::User | Self::Header | Self::Text)
    }

    /// The greatest length of a value at the start of `text`, or `None` if the kind does not bound it.
    #[inline]
    pub fn reach(self, text: &[u8]) -> Option<usize> {
        Some(match self {
            Self::One(item) => run(text, |byte| item.has(byte)),
            Self::BodyBytes | Self::ThreeDigits => run(text, |byte| Item::Whole.has(byte)),
            Self::Upstreams(item) => {
                let mut length = run(text, |byte| item.has(byte));
                while let Some(rest) = upstreams::after_separator(&text[length..]) {
                    length = text.len() - rest.len() + run(rest, |byte| item.has(byte));
                }
                length
            }
            Self::Time => time_length(text).unwrap_or(0),
            Self::User | Self::Header | Self::Text | Self::Path | Self::Own => return None,
        })
    }

    /// Whether a value that is no longer than its `reach` is of this kind.
    #[inline]
    pub fn fits(self, value: &[u8], reach: usize) -> bool {
        match self {
            Self::One(item) => item.fits(value),
            Self::BodyBytes => Item::Whole.fits(value),
            Self::ThreeDigits => value.len() == 3 && is_digits(value),
            Self::Upstreams(item) => upstreams::items(value).all(|value| item.fits(value)),
            Self::Time => reach > 0 && value.len() == reach,
            Self::User => !value.starts_with(b"- ") && !value.ends_with(b" -"),
            Self::Header => !value.starts_with(b" "),
            Self::Text | Self::Path | Self::Own => true,
        }
    }

    /// A value, or an item of one, with the separators that it has in everyday traffic.
    pub fn ordinary_value(self, name: &str) -> &'static str {
        match (self, name) {
            (_, "request") => "GET /a HTTP/1.1",
            (_, "http_user_agent") => "Mozilla/5.0 (X11; Linux) AppleWebKit/537.36 (KHTML, like Gecko)",
            (_, "http_x_forwarded_for" | "proxy_add_x_forwarded_for") => "192.0.2.1, 192.0.2.2",
            (_, "http_accept_encoding") => "gzip, br",
            (_, "http_cookie") => "a=b; c=d",
            (Self::One(item) | Self::Upstreams(item), _) => match item {
                Item::Status | Item::Whole => "200",
                Item::Seconds | Item::Number => "0.120",
                Item::Address => "192.0.2.1",
                Item::Peer => "192.0.2.1:80",
                Item::Keyword | Item::Word | Item::AnyWord => "a",
            },
            (Self::BodyBytes, _) => "1570",
            (Self::ThreeDigits, _) => "200",
            (Self::Time, _) => "2027-01-04T18:50:08+00:00",
            (Self::Path, _) => "/a",
            (Self::User | Self::Header | Self::Text | Self::Own, _) => "a",
        }
    }
}

impl Item {
    const ALL: [Self; 9] = {
        use Item::*;
        [Status, Whole, Seconds, Number, Keyword, Address, Peer, Word, AnyWord]
    };

    /// Whether it [has](Self::has) a byte that neither begins an escape nor may end a value or a format.
    #[inline(always)]
    pub fn has_plainly(self, byte: u8) -> bool {
        static PLAIN: [[bool; 256]; Item::ALL.len()] = {
            let (mut plain, mut at) = ([[false; 256]; Item::ALL.len()], 0);
            while at < 256 * Item::ALL.len() {
                let (item, byte) = (Item::ALL[at / 256], at.to_le_bytes()[0]);
                plain[item as usize][at % 256] =
                    item.has(byte) && !matches!(byte, b'"' | b'\\' | b',' | b';' | b'|');
                at += 1;
            }
            plain
        };
        PLAIN[self as usize][usize::from(byte)]
    }

    #[inline]
    pub const fn has(self, byte: u8) -> bool {
        match self {
            Self::Status | Self::Whole => matches!(byte, b'0'..=b'9' | b'-' | b'+'),
            Self::Seconds | Self::Number => matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.'),
            Self::Keyword => byte.is_ascii_alphabetic() || matches!(byte, b'_' | b'-'),
            Self::Address | Self::Peer => {
                byte.is_ascii_alphanumeric()
                    || matches!(byte, b'.' | b':' | b'-' | b'_' | b'/' | b'%' | b'[' | b']' | b'@')
            }
            Self::Word => byte > b' ' && !matches!(byte, b'"' | b',' | b';' | b'|'),
            Self::AnyWord => byte > b' ',
        }
    }

    #[inline]
    fn fits(self, value: &[u8]) -> bool {
        matches!(value, b"" | b"-")
            || match self {
                Self::Status => value.len() == 3 && is_digits(value) || matches!(value, b"0" | b"-1"),
                Self::Whole | Self::Number => is_number(value),
                Self::Seconds => is_number(value) && value.contains(&b'.'),
                Self::Address | Self::Peer => !is_number(value) && value != b":",
                Self::Keyword | Self::Word | Self::AnyWord => true,
            }
    }
}

/// HAProxy gives some of its numbers a sign.
pub(super) fn is_number(text: &[u8]) -> bool {
    let digits = if let [b'+' | b'-', digits @ ..] = text { digits } else { text };
    digits.splitn(2, |&byte| byte == b'.').all(is_digits)
}

fn is_digits(text: &[u8]) -> bool {
    !text.is_empty() && text.iter().all(u8::is_ascii_digit)
}

#[inline]
fn run(text: &[u8], has: impl Fn(u8) -> bool) -> usize {
    text.iter().position(|&byte| !has(byte)).unwrap_or(text.len())
}

/// Where the time at the start of `text` ends. What it means is for the decoder to say.
fn time_length(text: &[u8]) -> Option<usize> {
    /// In a shape, `0` is a digit and `?` is any byte.
    #[inline]
    fn after<'a>(text: &'a [u8], shapes: &[&[u8]]) -> Option<&'a [u8]> {
        let is_like = |(byte, shape): (&u8, &u8)| match shape {
            b'0' => byte.is_ascii_digit(),
            _ => shape == byte || *shape == b'?',
        };
        shapes
            .iter()
            .find_map(|shape| text.get(shape.len()..).filter(|_| text.iter().zip(*shape).all(is_like)))
    }
    const ZONES: &[&[u8]] = &[b" +0000", b" -0000", b"+00:00", b"-00:00", b"Z", b"+0000", b"-0000"];
    let inside = text.strip_prefix(b"[");
    let rest = after(inside.unwrap_or(text), &[b"00/???/0000:00:00:00", b"0000-00-00?00:00:00"])?;
    let rest = match rest {
        [mark @ (b'.' | b','), digits @ ..] if digits.first().is_some_and(u8::is_ascii_digit) => {
            let past = &digits[run(digits, |byte| byte.is_ascii_digit())..];
            // With no zone after them, a comma and digits are the next field.
            after(past, ZONES).unwrap_or(if *mark == b'.' { past } else { rest })
        }
        _ => after(rest, ZONES).unwrap_or(rest),
    };
    let rest = if inside.is_some() { rest.strip_prefix(b"]")? } else { rest };
    Some(text.len() - rest.len())
}

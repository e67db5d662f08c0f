//! What nginx can write for some of its variables. A value that it cannot have written shows that a line was misread.

/// How a variable's values look.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Shape {
    item: Item,
    /// Whether it has an item for each upstream that was tried.
    pub is_list: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Item {
    Any,
    /// `502`
    Status,
    /// `0.120`
    Seconds,
    /// `157`
    Bytes,
    /// `192.0.2.7:80`, or the name of a group of upstreams.
    Address,
}

impl Shape {
    pub fn of(name: &str) -> Self {
        let of_upstream = name.strip_prefix("upstream_");
        let item = match of_upstream.unwrap_or(name) {
            "status" => Item::Status,
            "msec" | "request_time" | "connect_time" | "header_time" | "response_time" => Item::Seconds,
            "body_bytes_sent" | "bytes_sent" | "bytes_received" | "request_length" | "response_length" => {
                Item::Bytes
            }
            "addr" => Item::Address,
            _ => Item::Any,
        };
        Self { item, is_list: of_upstream.is_some() && item != Item::Any }
    }

    pub fn fits(self, mut value: &[u8]) -> bool {
        if !self.is_list {
            return self.item.fits(value);
        }
        // An upstream that never answered has a dash.
        let fits = |item: &[u8]| matches!(item, b"" | b"-") || self.item.fits(item);
        while let Some((item, rest)) = split_list(value) {
            if !fits(item) {
                return false;
            }
            value = rest;
        }
        fits(value)
    }
}

impl Item {
    fn fits(self, text: &[u8]) -> bool {
        let is_digits = |text: &[u8]| !text.is_empty() && text.iter().all(u8::is_ascii_digit);
        let is_seconds = || {
            memchr::memchr(b'.', text)
                .is_some_and(|dot| is_digits(&text[..dot]) && is_digits(&text[dot + 1..]))
        };
        match self {
            Self::Any => true,
            Self::Status => text.len() == 3 && is_digits(text),
            Self::Seconds => is_seconds(),
            Self::Bytes => is_digits(text),
            Self::Address => !is_digits(text) && !is_seconds() && !text.contains(&b' '),
        }
    }
}

/// The text before the first of a list's separators, and the text after it.
pub(super) fn split_list(text: &[u8]) -> Option<(&[u8], &[u8])> {
    (0..text.len()).find_map(|at| Some((&text[..at], after_separator(&text[at..])?)))
}

/// What follows the separator of a list that `text` starts with, if it does.
pub(super) fn after_separator(text: &[u8]) -> Option<&[u8]> {
    text.strip_prefix(b", ").or_else(|| text.strip_prefix(b" : "))
}

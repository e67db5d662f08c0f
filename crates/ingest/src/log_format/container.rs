//! The envelopes in which Kubernetes and Docker keep what a container writes.
//!
//! Both split a long line into pieces, and a piece of the other stream may come between two of them.

use std::borrow::Cow;
use std::sync::LazyLock;

use memchr::memmem::Finder;
use serde::Deserialize;
use serde_json::Value;

use super::{content, lines};
use crate::json;
use crate::records::Row;

static LOG_KEY: LazyLock<Finder> = LazyLock::new(|| Finder::new(br#""log":"#));

/// One line of a container's log file.
pub(super) struct Envelope<'a> {
    runtime: Runtime,
    time: &'a [u8],
    stream: Stream,
    piece: Cow<'a, [u8]>,
    ends_line: bool,
}

enum Runtime {
    /// `2027-01-04T18:50:08.000000001Z stdout F text`, with `P` in place of `F` for all but a line's last piece.
    Cri,
    /// `{"log":"text\n","stream":"stdout","time":"…"}`, in which only a line's last piece has the newline.
    Docker { attrs: Option<Value> },
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Stream {
    Stdout,
    Stderr,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DockerLine<'a> {
    log: String,
    stream: Stream,
    time: &'a str,
    attrs: Option<Value>,
}

impl<'a> Envelope<'a> {
    #[inline]
    pub fn around(line: &'a [u8]) -> Option<Self> {
        match line {
            [b'0'..=b'9', _, _, _, b'-', _, _, b'-', _, _, b'T', ..] => Self::of_cri(line),
            _ if line.starts_with(br#"{"log":"#) => Self::of_docker(line),
            // Another runtime, or a program in between, may order the keys otherwise. Most JSON logs begin with a time too.
            [b'{', b'"', b'a' | b's' | b't', ..] if LOG_KEY.find(line).is_some() => Self::of_docker(line),
            _ => None,
        }
    }

    fn of_cri(line: &'a [u8]) -> Option<Self> {
        let mut parts = line.splitn(4, |&byte| byte == b' ');
        let time = parts.next()?;
        let stream = match parts.next()? {
            b"stdout" => Stream::Stdout,
            b"stderr" => Stream::Stderr,
            _ => return None,
        };
        let ends_line = match parts.next()? {
            [tag @ (b'F' | b'P')] | [tag @ (b'F' | b'P'), b':', ..] => *tag == b'F',
            _ => return None,
        };
        Some(Self {
            runtime: Runtime::Cri,
            time,
            stream,
            piece: parts.next().unwrap_or_default().into(),
            ends_line,
        })
    }

    fn of_docker(line: &'a [u8]) -> Option<Self> {
        let DockerLine { log, stream, time, attrs } = serde_json::from_slice(line).ok()?;
        let (time, ends_line) = (time.as_bytes(), log.ends_with('\n'));
        Some(Self {
            runtime: Runtime::Docker { attrs },
            time,
            stream,
            piece: log.into_bytes().into(),
            ends_line,
        })
    }

    /// Sets the envelope's own fields, for the record in its whole `line`.
    pub fn give_fields(&self, line: &[u8], row: &mut Row) {
        let paths = &row.decoder.paths;
        let mut set = |name: &[u8], value| {
            if let Some(place) = paths.follow(paths.root(), name) {
                row.set(place, |slot| slot.text(value));
            }
        };
        set(b"time", self.time);
        set(b"stream", [b"stdout", b"stderr"][self.stream as usize]);
        if let Runtime::Docker { attrs } = &self.runtime {
            set(b"log", line);
            if let Some(attrs) = attrs.as_ref().filter(|_| paths.root().follow(b"attrs").is_some()) {
                // It has been read as JSON once already.
                _ = json::read_record(format!(r#"{{"attrs":{attrs}}}"#).as_bytes(), row);
            }
        }
    }
}

/// What has come of each stream's unfinished line.
#[derive(Default)]
pub(super) struct Pieces([Vec<u8>; 2]);

impl Pieces {
    /// The whole line, if this piece is its last.
    pub fn join<'a>(&mut self, envelope: &'a Envelope) -> Option<Cow<'a, [u8]>> {
        let earlier = &mut self.0[envelope.stream as usize];
        if envelope.ends_line && earlier.is_empty() {
            return Some(Cow::Borrowed(&envelope.piece));
        }
        earlier.extend_from_slice(&envelope.piece);
        envelope.ends_line.then(|| std::mem::take(earlier).into())
    }

    pub fn unfinished(&self) -> usize {
        self.0.iter().filter(|line| !line.is_empty()).count()
    }
}

/// The length of the longest start of some lines that leaves no split line of a container's log unfinished.
pub fn whole_records_len(log: &[u8]) -> usize {
    let (mut is_finished, mut length, mut whole) = ([true; 2], 0, 0);
    for line in lines(log) {
        if let Some(envelope) = Envelope::around(content(line)) {
            is_finished[envelope.stream as usize] = envelope.ends_line;
        }
        length += line.len();
        if is_finished == [true; 2] {
            whole = length;
        }
    }
    whole
}

/// Parts some lines of a log into the whole records, each with its pieces together, and the pieces of unfinished ones.
pub fn gather_records(log: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let (mut whole, mut pieces) = (Vec::with_capacity(log.len()), [Vec::new(), Vec::new()]);
    for line in lines(log) {
        let Some(envelope) = Envelope::around(content(line)) else {
            whole.extend_from_slice(line);
            continue;
        };
        let pieces = &mut pieces[envelope.stream as usize];
        pieces.extend_from_slice(line);
        if envelope.ends_line {
            whole.append(pieces);
        }
    }
    (whole, pieces.concat())
}

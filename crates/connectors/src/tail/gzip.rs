//! The text of a gzip file that may still be growing, as it does under nginx's `access_log … gzip`.
//!
//! Such a file is a row of members, one for each flush. A full disk or a kill leaves one of them cut short, and the
//! next is written right after it. A decoder would take that next one for more of the same, and make up text from it,
//! earlier lines included. So a member that is not whole is read only up to the next header.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use flate2::bufread::GzDecoder;

use super::archive::{self, Text};

const CHUNK_BYTES: u64 = 64 << 10;
const HEADER_BYTES: usize = 10;
/// How much text there is at least between two places that inflating can start again from.
const RESTART_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Inflater {
    /// Text that has been inflated and may be asked for again, and where in the whole text it begins.
    text: Vec<u8>,
    text_offset: u64,
    /// Where the current member begins, in the file and in the text.
    member_offsets: (u64, u64),
    member: Option<Member>,
    /// In place of members, if the file is an [`archive`]: its text, and how far that has been read.
    archive: Option<(Text, u64)>,
    /// The same for some earlier members, in order. Without them, a step back in a large log would inflate all of it again.
    /// See `a_rotation_does_not_inflate_a_compressed_log_from_its_start_again`.
    restarts: Vec<(u64, u64)>,
    /// The file's length at the last read.
    file_bytes: u64,
    /// Whether it had no more to give at that length.
    is_exhausted: bool,
    /// Where in the file the last member begins that was found damaged.
    damaged_at: Option<u64>,
    /// Where in the text the last part of it is missing.
    pub gap_at: Option<u64>,
}

struct Member {
    decoder: GzDecoder<BufReader<Part>>,
    /// Where in the whole text it has come to.
    text_offset: u64,
    /// The file's length when it was begun.
    file_bytes: u64,
    /// Where the next one begins, if this one is not whole and another follows it.
    next: Option<u64>,
}

impl Inflater {
    /// Up to `limit_bytes` of the text of the file's first `file_bytes`. It is cheap at offsets that never fall.
    pub fn read(
        &mut self,
        file: &Arc<File>,
        file_bytes: u64,
        offset: u64,
        limit_bytes: u64,
    ) -> io::Result<Vec<u8>> {
        if offset < self.text_offset {
            self.go_back(file_bytes, offset);
        }
        self.is_exhausted &= file_bytes <= self.file_bytes;
        self.file_bytes = self.file_bytes.max(file_bytes);
        loop {
            let passed = self.index_of(offset);
            self.text.drain(..passed);
            self.text_offset += passed as u64;
            if self.text_end() >= offset + limit_bytes || self.is_exhausted {
                return Ok(self.text[..self.index_of(offset + limit_bytes)].to_vec());
            }
            self.is_exhausted = !self.inflate_some(file)?;
        }
    }

    /// How long the file has been seen to be.
    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    pub fn damaged_at(&self) -> Option<u64> {
        self.damaged_at
    }

    /// How far the text has been inflated.
    pub fn text_end(&self) -> u64 {
        self.text_offset + self.text.len() as u64
    }

    /// Starts again from a member that begins no later than `offset` in the text. Of a file that has shrunk, nothing is known.
    fn go_back(&mut self, file_bytes: u64, offset: u64) {
        let mut restarts = std::mem::take(&mut self.restarts);
        restarts.retain(|(_, text_offset)| *text_offset <= offset && file_bytes >= self.file_bytes);
        let member_offsets = restarts.last().copied().unwrap_or_default();
        *self = Self { text_offset: member_offsets.1, member_offsets, restarts, ..Self::default() };
    }

    /// The place in `text` that is nearest to an offset in the whole text.
    fn index_of(&self, offset: u64) -> usize {
        usize::try_from(offset.saturating_sub(self.text_offset)).unwrap_or(usize::MAX).min(self.text.len())
    }

    /// Reads on from a decoder that has come to `offset` in the whole text, and keeps what is new.
    fn take_text(&mut self, decoder: impl Read, offset: &mut u64) -> io::Result<usize> {
        let mut more = Vec::new();
        let outcome = decoder.take(CHUNK_BYTES).read_to_end(&mut more);
        let known = usize::try_from(self.text_end() - *offset).unwrap_or(usize::MAX);
        self.text.extend(more.iter().skip(known));
        *offset += more.len() as u64;
        outcome
    }

    /// False at the end of the file. One that is still being written is begun again when it has grown.
    fn unpack_some(&mut self, mut text: Text, mut offset: u64) -> io::Result<bool> {
        match self.take_text(&mut text, &mut offset) {
            Ok(0) => {}
            Ok(_) => self.archive = Some((text, offset)),
            Err(error) if error.raw_os_error().is_some() => return Err(error),
            Err(_) => self.damaged_at = Some(0),
        }
        Ok(self.archive.is_some())
    }

    /// False at the end of the file. A member that is cut short there is begun again when the file has grown.
    fn inflate_some(&mut self, file: &Arc<File>) -> io::Result<bool> {
        let (start, text_start) = self.member_offsets;
        let rest = Part { file: Arc::clone(file), start, end: self.file_bytes };
        if start == 0 && self.member.is_none() && self.archive.is_none() {
            self.archive = archive::text(Part { end: u64::MAX, ..rest.clone() })?.map(|text| (text, 0));
        }
        if let Some((text, offset)) = self.archive.take() {
            return self.unpack_some(text, offset);
        }
        let mut member = match self.member.take() {
            Some(member) => member,
            None if start >= rest.end => return Ok(false),
            None => Member::begin(rest.clone(), text_start)?,
        };
        let outcome = self.take_text(&mut member.decoder, &mut member.text_offset);
        match (outcome, member.next) {
            (Ok(0), _) => {
                let reader = member.decoder.into_inner();
                self.member_offsets =
                    (reader.get_ref().start - reader.buffer().len() as u64, self.text_end());
                if self.text_end() >= self.restarts.last().map_or(0, |last| last.1) + RESTART_BYTES {
                    self.restarts.push(self.member_offsets);
                }
            }
            (Ok(_), _) => self.member = Some(member),
            (Err(error), _) if error.raw_os_error().is_some() => return Err(error),
            (Err(_), Some(next)) => {
                // Half a line must not spoil the next one. The site rejects it, and counts that.
                self.gap_at = Some(self.text_end());
                self.text.push(b'\n');
                (self.damaged_at, self.member_offsets) = (Some(start), (next, self.text_end()));
            }
            (Err(error), None) => {
                if error.kind() != io::ErrorKind::UnexpectedEof {
                    self.damaged_at = Some(start);
                }
                // The file may have grown since this member was begun.
                return Ok(member.file_bytes < rest.end);
            }
        }
        Ok(true)
    }
}

impl Member {
    /// The member that `rest` begins with.
    fn begin(mut rest: Part, text_offset: u64) -> io::Result<Self> {
        let decode = |part: &Part| GzDecoder::new(BufReader::new(part.clone()));
        let (file_bytes, mut next) = (rest.end, None);
        match io::copy(&mut decode(&rest), &mut io::sink()) {
            Ok(_) => {}
            Err(error) if error.raw_os_error().is_some() => return Err(error),
            Err(_) => (rest.end, next) = rest.clone().first_member()?,
        }
        Ok(Self { decoder: decode(&rest), text_offset, file_bytes, next })
    }
}

/// A range of a file's bytes.
#[derive(Clone)]
struct Part {
    file: Arc<File>,
    start: u64,
    end: u64,
}

impl Part {
    /// Where the bytes of its first member end, and where the second begins, going by headers alone.
    /// The zeros that a power loss leaves between them belong to neither.
    fn first_member(mut self) -> io::Result<(u64, Option<u64>)> {
        self.start += 1;
        let mut end = self.start;
        loop {
            let (start, mut bytes) = (self.start, Vec::new());
            (&mut self).take(CHUNK_BYTES).read_to_end(&mut bytes)?;
            let header = memchr::memchr_iter(0x1f, &bytes).find(|&at| may_be_header(&bytes[at..]));
            let last = bytes[..header.unwrap_or(bytes.len())].iter().rposition(|&byte| byte != 0);
            end = last.map_or(end, |last| start + last as u64 + 1);
            match header {
                Some(at) if at + HEADER_BYTES <= bytes.len() => return Ok((end, Some(start + at as u64))),
                _ if (bytes.len() as u64) < CHUNK_BYTES => return Ok((end, None)),
                Some(at) => self.start = start + at as u64,
                None => {}
            }
        }
    }
}

impl Read for Part {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let left = usize::try_from(self.end.saturating_sub(self.start)).unwrap_or(usize::MAX);
        let length = left.min(buffer.len());
        self.file.read_at(&mut buffer[..length], self.start).inspect(|&read| self.start += read as u64)
    }
}

/// Whether the bytes begin as a member does (RFC 1952), as far as they go.
fn may_be_header(bytes: &[u8]) -> bool {
    bytes.iter().take(HEADER_BYTES).enumerate().all(|(at, byte)| {
        matches!(
            (at, byte),
            (0, 0x1f) | (1, 0x8b) | (2, 8) | (3, ..32) | (4..8, _) | (8, 0 | 2 | 4) | (9, ..14 | 255)
        )
    })
}

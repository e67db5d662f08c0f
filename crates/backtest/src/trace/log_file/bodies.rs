//! A recorded log, cut into the bodies that `tail` or a shipper would have sent to a site.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use flate2::bufread::MultiGzDecoder;
use safezone_ingest::{Format, take_body, whole_records_len};

/// Lines go to the decoder in bodies of about this size.
const BODY_BYTES: u64 = 1 << 20;
/// How much of a file is looked at to tell what it holds.
const START_BYTES: u64 = 64 << 10;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

pub(super) struct Bodies {
    file: Box<dyn BufRead + Send + Sync>,
    format: Format,
    /// What has been read of the next body.
    next: Vec<u8>,
}

impl Bodies {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = BufReader::new(File::open(path)?);
        let mut file: Box<dyn BufRead + Send + Sync> = match file.fill_buf()?.starts_with(&GZIP_MAGIC) {
            true => Box::new(BufReader::new(MultiGzDecoder::new(file))),
            false => Box::new(file),
        };
        let mut start = Vec::new();
        file.by_ref().take(START_BYTES).read_to_end(&mut start)?;
        let format = Format::of_file(path, &start);
        let file = Box::new(io::Cursor::new(start).chain(file));
        Ok(Self { file, format, next: Vec::new() })
    }

    pub fn next(&mut self) -> io::Result<Option<(Format, Vec<u8>)>> {
        if self.next.is_empty() && self.file.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut body = std::mem::take(&mut self.next);
        match self.format {
            Format::Log => body = self.next_lines(body)?,
            // A collector's file has a request on each line.
            Format::OtlpJson => {
                self.file.read_until(b'\n', &mut body)?;
                match body.trim_ascii() {
                    [] => return Ok(Some((Format::Ndjson, body))),
                    [.., b'}'] => {}
                    // It was cut short, and is not the first line of an indented request.
                    _ if self.file.fill_buf()?.starts_with(b"{") => {}
                    _ => drop(self.file.read_to_end(&mut body)?),
                }
            }
            _ => body = self.next_records(body)?,
        }
        Ok(Some((self.format, body)))
    }

    /// The next part of a file that a site would take as one body.
    fn next_records(&mut self, mut start: Vec<u8>) -> io::Result<Vec<u8>> {
        loop {
            // Doubling keeps the search short, however large a record is.
            self.file.by_ref().take(BODY_BYTES.max(start.len() as u64)).read_to_end(&mut start)?;
            if self.file.fill_buf()?.is_empty() {
                return Ok(start);
            }
            if let Some(body) = take_body(self.format, &mut start) {
                self.next = start;
                return Ok(body);
            }
        }
    }

    fn next_lines(&mut self, mut lines: Vec<u8>) -> io::Result<Vec<u8>> {
        self.file.by_ref().take(BODY_BYTES).read_to_end(&mut lines)?;
        self.file.read_until(b'\n', &mut lines)?;
        match whole_records_len(&lines) {
            // Unlike a log that is still written, a recorded one may lack its last newline.
            _ if self.file.fill_buf()?.is_empty() => lines.push(b'\n'),
            0 => {}
            whole => self.next = lines.split_off(whole),
        }
        Ok(lines)
    }
}

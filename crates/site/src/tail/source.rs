//! One open file of a log, read as text whether or not it is compressed.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::SystemTime;

use flate2::bufread::{GzDecoder, MultiGzDecoder};
use serde::{Deserialize, Serialize};

/// How much of a file's beginning stands for its content.
pub const HEAD_BYTES: u64 = 4096;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const INFLATE_BYTES: u64 = 64 << 10;

/// Tells files apart across renames. The time of birth is there because inodes are used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    inode: u64,
    born: Option<SystemTime>,
}

impl Identity {
    pub fn of(file: &Metadata) -> Self {
        Self { inode: file.ino(), born: file.created().ok() }
    }
}

pub struct Source {
    pub identity: Identity,
    file: File,
    inflater: Option<Inflater>,
}

impl Source {
    /// None if the file is not there, as it may not be in the middle of a rotation.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        match File::open(path) {
            Ok(file) => Ok(Some(Self { identity: Identity::of(&file.metadata()?), file, inflater: None })),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    pub fn is_compressed(&self) -> io::Result<bool> {
        Ok(self.read_raw(0, 2)? == GZIP_MAGIC)
    }

    /// Whether its text is known to be shorter than this. That of a compressed file is not known without reading it.
    pub fn is_shorter_than(&self, bytes: u64) -> io::Result<bool> {
        Ok(self.metadata()?.len() < bytes && !self.is_compressed()?)
    }

    /// The first [`HEAD_BYTES`] of its text, as they are now.
    pub fn head(&self) -> io::Result<Vec<u8>> {
        if !self.is_compressed()? {
            return self.read_raw(0, HEAD_BYTES);
        }
        let mut head = Vec::new();
        // The error is that of a file cut short, of which the text so far is wanted.
        let _ =
            MultiGzDecoder::new(&*self.read_raw(0, 4 * HEAD_BYTES)?).take(HEAD_BYTES).read_to_end(&mut head);
        Ok(head)
    }

    /// Up to `limit_bytes` of its text. A compressed file is cheap to read only at offsets that never fall.
    pub fn read(&mut self, offset: u64, limit_bytes: u64) -> io::Result<Vec<u8>> {
        if !self.is_compressed()? {
            return self.read_raw(offset, limit_bytes);
        }
        self.inflater.take_if(|inflater| inflater.text_offset > offset);
        self.inflater.get_or_insert_default().read(&self.file, offset, limit_bytes)
    }

    fn read_raw(&self, offset: u64, limit_bytes: u64) -> io::Result<Vec<u8>> {
        let length = self.metadata()?.len().saturating_sub(offset).min(limit_bytes);
        let mut bytes = vec![0; usize::try_from(length).map_err(io::Error::other)?];
        let read = self.file.read_at(&mut bytes, offset)?;
        bytes.truncate(read);
        Ok(bytes)
    }
}

/// Reads a gzip file that may still be growing, as it does under nginx's `access_log … gzip`.
#[derive(Default)]
struct Inflater {
    /// Text that has been inflated and may be asked for again, and where in the whole text it begins.
    text: Vec<u8>,
    text_offset: u64,
    /// Where the current gzip member begins, in the file and in the text.
    member_offsets: (u64, u64),
    /// The current member's decoder, and where in the text it has come to.
    member: Option<(GzDecoder<BufReader<File>>, u64)>,
    /// The file's length when it last had no more to give. It is not tried again until that changes.
    exhausted_at: Option<u64>,
}

impl Inflater {
    fn read(&mut self, file: &File, offset: u64, limit_bytes: u64) -> io::Result<Vec<u8>> {
        let file_bytes = file.metadata()?.len();
        loop {
            let passed = self.index_of(offset);
            self.text.drain(..passed);
            self.text_offset += passed as u64;
            if self.text_end() >= offset + limit_bytes || self.exhausted_at == Some(file_bytes) {
                return Ok(self.text[..self.index_of(offset + limit_bytes)].to_vec());
            }
            if !self.inflate_some(file)? {
                self.exhausted_at = Some(file_bytes);
            }
        }
    }

    fn text_end(&self) -> u64 {
        self.text_offset + self.text.len() as u64
    }

    /// The place in `text` that is nearest to an offset in the whole text.
    fn index_of(&self, offset: u64) -> usize {
        usize::try_from(offset.saturating_sub(self.text_offset)).unwrap_or(usize::MAX).min(self.text.len())
    }

    /// False at the end of the file. A member that is cut short there is begun again when the file has grown.
    fn inflate_some(&mut self, file: &File) -> io::Result<bool> {
        let (mut decoder, start) = match self.member.take() {
            Some(member) => member,
            None => {
                let mut reader = BufReader::new(file.try_clone()?);
                reader.seek(SeekFrom::Start(self.member_offsets.0))?;
                if reader.fill_buf()?.is_empty() {
                    return Ok(false);
                }
                (GzDecoder::new(reader), self.member_offsets.1)
            }
        };
        let mut more = Vec::new();
        let outcome = (&mut decoder).take(INFLATE_BYTES).read_to_end(&mut more);
        let known = usize::try_from(self.text_end() - start).unwrap_or(usize::MAX);
        self.text.extend(more.iter().skip(known));
        match outcome {
            Ok(0) => self.member_offsets = (decoder.into_inner().stream_position()?, start),
            Ok(read) => self.member = Some((decoder, start + read as u64)),
            Err(error) if error.raw_os_error().is_some() => return Err(error),
            Err(error) => {
                if error.kind() != io::ErrorKind::UnexpectedEof {
                    tracing::warn!(%error, "a gzip file is damaged; its lines after the damage are lost");
                }
                return Ok(false);
            }
        }
        Ok(true)
    }
}

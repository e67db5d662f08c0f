//! What logrotate makes of a log, other than plain gzip: another compressor's file, or a gzip log that is compressed again.
//! No server writes to such a file, so it is read as one stream.

use std::io::{self, BufRead, BufReader, Read};

use bzip2::bufread::MultiBzDecoder;
use flate2::bufread::MultiGzDecoder;
use lzma_rust2::XzReader;

/// How much of a file's beginning tells its compressor.
pub const MAGIC_BYTES: u64 = 6;

pub type Text = Box<dyn Read + Send>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Compressor {
    Gzip,
    Bzip2,
    Xz,
    Zstd,
}

impl Compressor {
    pub fn of(magic: &[u8]) -> Option<Self> {
        match magic {
            [0x1f, 0x8b, ..] => Some(Self::Gzip),
            [b'B', b'Z', b'h', b'1'..=b'9', 0x31 | 0x17, ..] => Some(Self::Bzip2),
            [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Some(Self::Xz),
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Some(Self::Zstd),
            _ => None,
        }
    }
}

/// The text of a compressed file, unless that is plain gzip.
pub fn text(file: impl Read + Send + 'static) -> io::Result<Option<Text>> {
    let mut file = BufReader::new(file);
    let Some(outer) = Compressor::of(file.fill_buf()?) else { return Ok(None) };
    let mut text = BufReader::<Text>::new(match outer {
        Compressor::Gzip => Box::new(MultiGzDecoder::new(file)),
        Compressor::Bzip2 => Box::new(MultiBzDecoder::new(file)),
        Compressor::Xz => Box::new(XzReader::new(file, true)),
        Compressor::Zstd => Box::new(zstd::Decoder::with_buffer(file)?),
    });
    Ok(match text.fill_buf().ok().and_then(Compressor::of) {
        Some(Compressor::Gzip) => Some(Box::new(MultiGzDecoder::new(text))),
        _ if outer == Compressor::Gzip => None,
        _ => Some(Box::new(text)),
    })
}

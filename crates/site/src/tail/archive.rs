//! The compressors that logrotate is given in place of gzip. No server writes its log in these, so a file is one stream.

use std::io::{self, BufReader, Read};

use bzip2::bufread::MultiBzDecoder;
use lzma_rust2::XzReader;

/// How much of a file's beginning tells its compressor.
pub const MAGIC_BYTES: u64 = 6;

#[derive(Clone, Copy)]
pub enum Archive {
    Bzip2,
    Xz,
    Zstd,
}

impl Archive {
    pub fn of(magic: &[u8]) -> Option<Self> {
        match magic {
            [b'B', b'Z', b'h', b'1'..=b'9', 0x31 | 0x17, ..] => Some(Self::Bzip2),
            [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Some(Self::Xz),
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Some(Self::Zstd),
            _ => None,
        }
    }

    pub fn text(self, file: impl Read + Send + 'static) -> io::Result<Box<dyn Read + Send>> {
        let file = BufReader::new(file);
        Ok(match self {
            Self::Bzip2 => Box::new(MultiBzDecoder::new(file)),
            Self::Xz => Box::new(XzReader::new(file, true)),
            Self::Zstd => Box::new(zstd::Decoder::with_buffer(file)?),
        })
    }
}

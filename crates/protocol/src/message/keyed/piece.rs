//! A part of a keyed rule's report that is too large to send unasked.
//!
//! When a term begins, every site starts its streams at once, and together they can fill the line into the leader for
//! seconds. Leases and other rules' answers would wait behind them. So a site only announces a large part, and the
//! leader fetches it piece by piece, as fast as its line allows.

use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::TINFLStatus;
use miniz_oxide::inflate::core::{DecompressorOxide, decompress, inflate_flags};
use serde::{Deserialize, Serialize};

use super::KeyedReport;
use crate::message::RuleIndex;
use crate::wire::Codec;

/// This many bytes of a rule take about one packet. A site may always send them unasked.
pub(crate) const PACKET_BYTES: usize = 1_400;

/// The first byte of a part that is compressed with DEFLATE. Any other starts with a session of 0, which is a bit that is set.
const COMPRESSED: u8 = 0;

/// The fastest level of compression.
const LEVEL: u8 = 1;

/// A compressed part is padded until it grows no more than this many times, so that a hostile site cannot make the leader
/// do much work for few bytes.
const MAX_GROWTH: usize = 16;

/// A compressed part may have one block for each so many bytes that it may grow to. Ours are several times as long.
///
/// An empty block takes ten bits, and microseconds to read, so a part that is made of them would stop the leader for seconds.
/// See `a_part_of_many_empty_blocks_is_refused`.
const BYTES_PER_BLOCK: usize = 4 << 10;

/// Names a part of a stream. An answer sorts first, since the leader's rounds wait for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// The answer to the query with this id.
    Answer(u64),
    /// The update with this number.
    Update(u64),
}

/// Some of the bytes of a part. With none, it announces the part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// The part.
    pub part: Part,
    /// The part's length, or 0 if the site no longer has it.
    pub length: usize,
    /// Where these bytes begin in it.
    pub offset: usize,
    /// The bytes.
    pub bytes: Vec<u8>,
}

/// Asks a site for some of the bytes of a part that it has announced.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetch {
    /// The session of the stream.
    pub session: u64,
    /// Its rule.
    pub rule: RuleIndex,
    /// The part.
    pub part: Part,
    /// The first byte that is wanted.
    pub start: usize,
    /// The first byte after those.
    pub end: usize,
}

/// The bytes of a part are those of a section that holds nothing else, in the version that brought in pieces.
impl KeyedReport {
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        Codec::default().encode(self, &mut bytes);
        bytes
    }

    /// The same, compressed if that pays. Names such as paths and hosts repeat much that their neighbours in the
    /// list do not start with. Compression that saves under half is not worth the leader's time.
    pub(crate) fn to_fewest_bytes(&self) -> Vec<u8> {
        let plain = self.to_bytes();
        let mut compressed = [&[COMPRESSED], &compress_to_vec(&plain, LEVEL)[..]].concat();
        compressed.resize(compressed.len().max(plain.len().div_ceil(MAX_GROWTH)), 0);
        if 2 * compressed.len() <= plain.len() { compressed } else { plain }
    }

    /// Reads a part that has been fetched, and gives about how much memory it takes. `None` if the bytes are malformed, or
    /// grow to more than `max_bytes`.
    pub fn from_bytes(bytes: &[u8], max_bytes: usize) -> Option<(Self, usize)> {
        let decode = |plain: &[u8]| Codec::default().decode_and_weigh(plain).ok();
        let [COMPRESSED, compressed @ ..] = bytes else { return decode(bytes) };
        decode(&inflate(compressed, max_bytes.min(MAX_GROWTH * bytes.len()))?)
    }
}

fn inflate(mut compressed: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    const FLAGS: u32 = inflate_flags::TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF
        | inflate_flags::TINFL_FLAG_STOP_ON_BLOCK_BOUNDARY;
    let (mut state, mut plain, mut length) = (Box::<DecompressorOxide>::default(), vec![0; max_bytes], 0);
    for _block in 0..=max_bytes.div_ceil(BYTES_PER_BLOCK) {
        let (status, read, written) = decompress(&mut state, compressed, &mut plain, length, FLAGS);
        (compressed, length) = (compressed.get(read..)?, length + written);
        if status != TINFLStatus::BlockBoundary {
            plain.truncate(length);
            return (status == TINFLStatus::Done).then_some(plain);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use safezone_rules::GroupKey;

    use super::*;
    use crate::message::keyed::Update;

    fn naming(name: impl Fn(u32) -> String) -> KeyedReport {
        let names = (0..500).map(|nth| GroupKey::new([name(nth)])).collect();
        KeyedReport { updates: vec![Update { names, ..Update::default() }.into()], ..KeyedReport::default() }
    }

    fn read(bytes: &[u8], max_bytes: usize) -> Option<KeyedReport> {
        KeyedReport::from_bytes(bytes, max_bytes).map(|(part, _)| part)
    }

    #[test]
    fn a_part_comes_back_whether_it_is_compressed_padded_or_plain() {
        let paths = naming(|nth| format!("/api/v2/accounts/{nth}/orders/history?format=json"));
        let padded = naming(|nth| format!("{nth:.<1000}"));
        let random = naming(|nth| format!("{:x}", xxhash_rust::xxh3::xxh3_64(&nth.to_le_bytes())));
        for (part, gain) in [(paths, 4..MAX_GROWTH), (padded, 15..MAX_GROWTH + 1), (random, 1..2)] {
            let (plain, fewest) = (part.to_bytes(), part.to_fewest_bytes());
            assert!(gain.contains(&(plain.len() / fewest.len())), "{} for {}", fewest.len(), plain.len());
            assert_eq!(read(&fewest, plain.len()).as_ref(), Some(&part));
            assert_eq!(read(&plain, plain.len()), Some(part));
        }
    }

    #[test]
    fn a_part_that_grows_too_much_is_refused() {
        let part = naming(|nth| format!("{nth:.<1000}"));
        let unpadded = [&[COMPRESSED], &compress_to_vec(&part.to_bytes(), LEVEL)[..]].concat();
        assert_eq!(read(&unpadded, usize::MAX), None);
        assert_eq!(read(&part.to_fewest_bytes(), part.to_bytes().len() - 1), None);
    }

    #[test]
    fn a_part_of_many_empty_blocks_is_refused() {
        const FOUR_EMPTY_BLOCKS: [u8; 5] = [0x02, 0x08, 0x20, 0x80, 0x00];
        let part = naming(|nth| format!("/api/v2/accounts/{nth}/orders/history?format=json"));
        let after = |fours| {
            [&[COMPRESSED], &FOUR_EMPTY_BLOCKS.repeat(fours)[..], &part.to_fewest_bytes()[1..]].concat()
        };
        assert_eq!(read(&after(1), 4 << 20).as_ref(), Some(&part));
        assert!(read(&after(1_000), 4 << 20).is_none());
    }

    #[test]
    fn the_largest_parts_come_back_from_their_many_blocks() {
        for (random_digits, dots) in [(16, 40), (16, 0), (4, 200), (1, 60)] {
            let name = |nth: usize| {
                let hash = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(&nth.to_le_bytes()));
                GroupKey::new([format!("{}{}", &hash[..random_digits], ".".repeat(dots))])
            };
            let names = (0..(3 << 20) / (random_digits + dots)).map(name).collect();
            let updates = vec![Update { names, ..Update::default() }.into()];
            let part = KeyedReport { updates, ..KeyedReport::default() };
            assert!(read(&part.to_fewest_bytes(), part.to_bytes().len()) == Some(part));
        }
    }
}

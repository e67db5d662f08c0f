//! Checksummed frames: a mark, the payload's length, a CRC-32 of both of those, and the payload.

use std::io;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::files;

/// Lets a reader find the next frame after a damaged one.
const MARK: [u8; 4] = *b"\xf5SZ1";
const HEAD_BYTES: usize = 12;
const SECTOR_BYTES: usize = 512;

/// Appends a frame whose payload is what `write` appends.
pub fn put(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0; HEAD_BYTES]);
    write(out);
    let (head, payload) = out[start..].split_at_mut(HEAD_BYTES);
    let length = u32::try_from(payload.len()).expect("groups are bounded by the limit on bodies in flight");
    head[..4].copy_from_slice(&MARK);
    head[4..8].copy_from_slice(&length.to_le_bytes());
    let checksum = checksum(&head[..8], payload);
    head[8..].copy_from_slice(&checksum.to_le_bytes());
}

/// Takes an intact frame off the front of `bytes`, and gives its payload.
pub fn take<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (frame, rest) = split(bytes)?;
    let (head, payload) = frame.split_at(HEAD_BYTES);
    (head[8..] == checksum(&head[..8], payload).to_le_bytes()).then(|| {
        *bytes = rest;
        payload
    })
}

/// What is left of `bytes` from its first intact frame on.
pub fn skip_to_intact(bytes: &[u8]) -> Option<&[u8]> {
    memchr::memmem::find_iter(bytes, &MARK).map(|at| &bytes[at..]).find(|&rest| take(&mut { rest }).is_some())
}

/// Each intact frame of a file: its offset, all of it, and its payload.
pub fn intact(file: &[u8]) -> impl Iterator<Item = (u64, &[u8], &[u8])> {
    let mut rest = file;
    std::iter::from_fn(move || {
        let start = skip_to_intact(rest)?;
        rest = start;
        let payload = take(&mut rest)?;
        Some(((file.len() - start.len()) as u64, &start[..start.len() - rest.len()], payload))
    })
}

/// Whether a write that a crash cut short can have left these bytes, which begin at `offset` of their file.
///
/// Such a write ends early or has sectors missing. A frame that is all there and yet wrong has rotted since.
pub fn could_be_torn(bytes: &[u8], offset: usize) -> bool {
    let Some((frame, _)) = split(bytes) else { return true };
    let sectors = frame.get(offset.next_multiple_of(SECTOR_BYTES) - offset..).unwrap_or_default();
    sectors.chunks(SECTOR_BYTES).any(|sector| sector.iter().all(|&byte| byte == 0))
}

/// Splits after the frame that `bytes` claims to begin with.
fn split(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let length = u32::from_le_bytes(*bytes.strip_prefix(&MARK)?.first_chunk()?);
    bytes.split_at_checked(HEAD_BYTES.checked_add(length as usize)?)
}

fn checksum(head: &[u8], payload: &[u8]) -> u32 {
    let mut crc = crc32fast::Hasher::new();
    crc.update(head);
    crc.update(payload);
    crc.finalize()
}

/// Durably replaces a file by one frame, which holds a value in postcard's encoding.
pub fn write_file(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let (payload, mut bytes) = (postcard::to_stdvec(value).map_err(io::Error::other)?, Vec::new());
    put(&mut bytes, |out| out.extend_from_slice(&payload));
    files::replace(path, &bytes)
}

/// The value in such a file, if that is there and intact.
pub fn read_file<T: DeserializeOwned>(path: &Path) -> Option<T> {
    postcard::from_bytes(take(&mut &files::read_if_present(path).ok()??[..])?).ok()
}

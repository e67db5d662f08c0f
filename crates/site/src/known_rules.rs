//! The rule files that this site has run or has been sent by a leader, by hash.
//!
//! An audit names the file to work with. A file can be made to cost any amount of memory and time, so a site works
//! only with those that an administrator has applied, and a token that can only read cannot bring its own.

use std::io;
use std::path::Path;

use ring::digest::{SHA256, digest};
use safezone_rules::RuleSet;

use crate::files;

pub const FILE: &str = "rules.hashes";
const HASH_BYTES: usize = 32;
const MAX_HASHES: usize = 1024;

/// Remembers that these rules have been run.
pub fn note(data: &Path, rules: &RuleSet) -> io::Result<()> {
    note_source(data, rules.source())
}

pub fn note_source(data: &Path, source: &str) -> io::Result<()> {
    let hash = digest(&SHA256, source.as_bytes());
    let mut hashes = read(data)?;
    if hashes.ends_with(hash.as_ref()) {
        return Ok(());
    }
    hashes.extend_from_slice(hash.as_ref());
    files::replace(&data.join(FILE), &hashes[hashes.len().saturating_sub(MAX_HASHES * HASH_BYTES)..])
}

/// Whether this is the text of rules that have been run.
pub fn contains(data: &Path, source: &str) -> io::Result<bool> {
    let hash = digest(&SHA256, source.as_bytes());
    Ok(read(data)?.chunks(HASH_BYTES).any(|known| known == hash.as_ref()))
}

/// Whether some rules are known, and this text is none of them.
pub fn lacks(data: &Path, source: &str) -> io::Result<bool> {
    Ok(!read(data)?.is_empty() && !contains(data, source)?)
}

fn read(data: &Path) -> io::Result<Vec<u8>> {
    match files::read_if_present(&data.join(FILE)) {
        Err(error) if files::is_unreadable(&error) => Ok(Vec::new()),
        hashes => Ok(hashes?.unwrap_or_default()),
    }
}

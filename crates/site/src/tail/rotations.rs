//! The files that lie beside a log under the names that rotation gives.

use std::cmp::Reverse;
use std::ffi::OsStr;
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use super::cursor::FirstLine;
use super::source::Source;
use crate::files;

pub struct Rotation {
    pub source: Source,
    pub first_line: Option<FirstLine>,
    pub modified: SystemTime,
    pub is_compressed: bool,
}

/// The rotations that were modified at `since` or later. Of several copies of one file the fullest comes first:
/// plain before compressed, since the compressed one may be half written, and then the longest.
pub fn list(log: &Path, since: SystemTime) -> io::Result<Vec<Rotation>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(files::parent(log))? {
        let entry = entry?;
        if !is_rotation(&entry.file_name(), log) {
            continue;
        }
        // One that has just been renamed, or that this user may not read, must not stop the log itself from being sent.
        let Ok(metadata) = fs::metadata(entry.path()) else { continue };
        let modified = metadata.modified()?;
        if !metadata.is_file() || modified < since {
            continue;
        }
        let source = match Source::open(&entry.path()) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => None,
            opened => opened?,
        };
        let Some(source) = source else { continue };
        let (first_line, is_compressed) = (FirstLine::of(&source)?, source.is_compressed()?);
        found.push((Reverse(metadata.len()), Rotation { source, first_line, modified, is_compressed }));
    }
    found.sort_by_key(|(length, rotation)| (rotation.is_compressed, *length));
    Ok(found.into_iter().map(|(_, rotation)| rotation).collect())
}

/// `access.log.1`, `access.log-20270104` and `access.log.2.gz` are rotations of `access.log`.
fn is_rotation(name: &OsStr, log: &Path) -> bool {
    let suffix = name.as_encoded_bytes().strip_prefix(log.file_name().unwrap_or_default().as_encoded_bytes());
    let suffix = suffix.map(|suffix| suffix.strip_suffix(b".gz").unwrap_or(suffix));
    matches!(suffix, Some([b'.' | b'-', rest @ ..]) if rest.iter().all(|b| b.is_ascii_digit() || b"-_.".contains(b)))
}

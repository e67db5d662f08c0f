//! The files that lie beside a log under the names that rotation gives.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io, iter, thread};

use super::source::{HEAD_BYTES, Source};
use crate::files;

/// A directory whose rotations are renamed during each listing is listed so many times, with this pause between.
const MAX_LISTINGS: usize = 50;
const LISTING_PAUSE: Duration = Duration::from_millis(5);
/// As many links in a row as Linux follows.
const MAX_LINKS: usize = 40;

/// The inode of each name.
type Names = BTreeMap<PathBuf, u64>;

pub struct Rotation {
    pub source: Source,
    pub head: Vec<u8>,
    pub modified: SystemTime,
    /// The earliest time at which it is known to have been there.
    pub made: SystemTime,
}

impl Rotation {
    /// Whether it is plain text, and its head is all of it.
    pub fn is_short(&self) -> bool {
        (self.head.len() as u64) < HEAD_BYTES && self.source.is_compressed().is_ok_and(|is_so| !is_so)
    }
}

/// The rotations that were modified at `since` or later. Of several copies of one file the fullest comes first:
/// plain before compressed, since the compressed one may be half written, and then the longest.
pub fn list(log: &Path, since: SystemTime) -> io::Result<Vec<Rotation>> {
    list_by(|| names(log), since)
}

/// A file that is renamed after its name was read would be missed, and taken to be gone. So the names are read again
/// afterwards.
pub fn list_by(
    mut read_names: impl FnMut() -> io::Result<Names>,
    since: SystemTime,
) -> io::Result<Vec<Rotation>> {
    for _ in 1..MAX_LISTINGS {
        let names = read_names()?;
        let found = open(&names, since)?;
        if read_names()? == names {
            return Ok(found);
        }
        thread::sleep(LISTING_PAUSE);
    }
    open(&read_names()?, since)
}

/// If the log is a link, it may be the link that is rotated, or the file that it leads to, which may be missing just now.
pub fn names(log: &Path) -> io::Result<Names> {
    let mut names = names_beside(log)?;
    let target = |link: &Path| Some(files::parent(link).join(fs::read_link(link).ok()?));
    for path in iter::successors(target(log), |link| target(link)).take(MAX_LINKS) {
        // A directory that is gone, or that this user may not list, must not stop the log itself from being sent.
        names.extend(names_beside(&path).unwrap_or_default());
    }
    Ok(names)
}

fn names_beside(log: &Path) -> io::Result<Names> {
    let mut names = Names::new();
    for entry in fs::read_dir(files::parent(log))? {
        let entry = entry?;
        if is_rotation(&entry.file_name(), log) {
            names.insert(entry.path(), entry.ino());
        }
    }
    // `access.log.443` is another log if it has rotations of its own.
    let is_rotation_of = |path: &Path, other: &Path| is_rotation(path.file_name().unwrap_or_default(), other);
    let is_port =
        |path: &&PathBuf| path.extension().and_then(|it| it.to_str()?.parse::<u16>().ok()) >= Some(80);
    for other in Vec::from_iter(names.keys().filter(is_port).cloned()) {
        if names.extract_if(.., |path, _| is_rotation_of(path, &other)).count() > 0 {
            names.remove(&other);
        }
    }
    Ok(names)
}

fn open(names: &Names, since: SystemTime) -> io::Result<Vec<Rotation>> {
    let mut found = Vec::new();
    for path in names.keys() {
        // One that has just been renamed, or that this user may not read, must not stop the log itself from being sent.
        let Ok(metadata) = fs::metadata(path) else { continue };
        let modified = metadata.modified()?;
        if !metadata.is_file() || modified < since {
            continue;
        }
        let source = match Source::open(path) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => None,
            opened => opened?,
        };
        let Some(source) = source else { continue };
        let (head, made) = (source.head()?, metadata.created().map_or(modified, |born| born.min(modified)));
        let order = (source.is_compressed()?, Reverse(metadata.len()));
        found.push((order, Rotation { source, head, modified, made }));
    }
    found.sort_by_key(|(order, _)| *order);
    Ok(found.into_iter().map(|(_, rotation)| rotation).collect())
}

/// `access.log.1`, `access.log-20270104` and `access.log.2.gz` are rotations of `access.log`.
fn is_rotation(name: &OsStr, log: &Path) -> bool {
    let suffix = name.as_encoded_bytes().strip_prefix(log.file_name().unwrap_or_default().as_encoded_bytes());
    let suffix = suffix.map(|suffix| suffix.strip_suffix(b".gz").unwrap_or(suffix));
    matches!(suffix, Some([b'.' | b'-', rest @ ..]) if rest.iter().all(|b| b.is_ascii_digit() || b"-_.".contains(b)))
}

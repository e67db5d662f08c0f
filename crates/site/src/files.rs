//! The files of the data directory. The `watchdog` sees each call here, and this process remembers what it has written, so that
//! it can tell a file that something else has deleted or changed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

pub use safezone_net::files::*;

use crate::lock as lock_mutex;
use crate::watchdog::{watch, watched};

/// A file's inode, length and time of change, or nothing if it does not exist.
pub type Version = Option<(u64, u64, i64, i64)>;

#[derive(Clone, Copy, PartialEq)]
enum Known {
    /// This process left it so, or first found it so.
    As(Version),
    BeingChanged,
}

static KNOWN: Mutex<BTreeMap<PathBuf, Known>> = Mutex::new(BTreeMap::new());

pub fn version(path: &Path) -> io::Result<Version> {
    match watched(|| fs::metadata(path)) {
        Ok(it) => Ok(Some((it.ino(), it.len(), it.mtime(), it.mtime_nsec()))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// Runs work that writes a file.
pub fn change(path: &Path, work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let _watched = watch();
    let before = lock_mutex(&KNOWN).insert(path.into(), Known::BeingChanged);
    let after = work().and_then(|()| version(path));
    match after.as_ref().ok().map(|version| Known::As(*version)).or(before) {
        Some(known) => lock_mutex(&KNOWN).insert(path.into(), known),
        None => lock_mutex(&KNOWN).remove(path),
    };
    after.map(drop)
}

/// Whether something else has deleted, changed or replaced a file since this process last wrote it, or first asked.
pub fn is_tampered_with(path: &Path) -> bool {
    let mut known = lock_mutex(&KNOWN);
    let Ok(found) = version(path).map(Known::As) else { return true };
    ![found, Known::BeingChanged].contains(known.entry(path.into()).or_insert(found))
}

/// The file as this process last wrote it, whatever has become of it.
pub fn last_written(path: &Path) -> Version {
    if let Some(Known::As(version)) = lock_mutex(&KNOWN).get(path) { *version } else { None }
}

/// Takes a file as it is now for one that this process has written.
pub fn trust(path: &Path) {
    let mut known = lock_mutex(&KNOWN);
    if known.get(path) != Some(&Known::BeingChanged) {
        known.remove(path);
    }
}

/// Durably puts a draft in the place of a file that is `bad`, unless this process has written a newer one meanwhile.
pub fn restore(path: &Path, bad: Version, draft: &Path) -> io::Result<()> {
    let mut known = lock_mutex(&KNOWN);
    if known.get(path) != Some(&Known::BeingChanged) && version(path)? == bad {
        watched(|| fs::rename(draft, path))?;
        known.insert(path.into(), Known::As(version(path)?));
    }
    drop(known);
    sync_parent(path)
}

/// Whether a file that is open still has this name and length. Nobody can find what is written to one that was deleted.
pub fn is_in_place(file: &File, path: &Path, bytes: u64) -> bool {
    let (open, named) = watched(|| (file.metadata(), fs::metadata(path)));
    open.is_ok_and(|open| named.is_ok_and(|named| (named.ino(), named.len()) == (open.ino(), bytes)))
}

/// After a crash, the file has all of its old content or all of the new.
pub fn replace(path: &Path, content: &[u8]) -> io::Result<()> {
    change(path, || safezone_net::files::replace(path, content))
}

/// Makes a file's name durable, or its absence.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    watched(|| safezone_net::files::sync_parent(path))
}

/// Makes a directory, and those above it, durably.
pub fn create_dir(path: &Path) -> io::Result<()> {
    watched(|| safezone_net::files::create_dir(path))
}

/// A file's content, if it exists.
pub fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    watched(|| safezone_net::files::read_if_present(path))
}

pub fn remove_if_present(path: &Path) -> io::Result<()> {
    match watched(|| fs::remove_file(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

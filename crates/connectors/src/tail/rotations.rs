//! The files that lie beside a log under the names that rotation gives.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io, iter, thread};

use safezone_net::files;

use super::naming::is_usual;
use super::source::{HEAD_BYTES, Source};

/// A directory whose rotations are renamed during each listing is listed so many times, with this pause between.
const MAX_LISTINGS: usize = 50;
const LISTING_PAUSE: Duration = Duration::from_millis(5);
/// As many links in a row as Linux follows.
const MAX_LINKS: usize = 40;
pub const LOWEST_PORT: u16 = 80;

/// The inode of each name.
pub type Names = BTreeMap<PathBuf, u64>;

pub struct Rotation {
    pub path: PathBuf,
    pub source: Source,
    pub head: Vec<u8>,
    pub modified: SystemTime,
    /// The earliest time at which it is known to have been there.
    pub made: SystemTime,
    /// Whether its name ends in a number that may be a port, since rotations have not counted up to it.
    pub may_be_port: bool,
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

/// The log and, if it is a link, each path that it leads to. Any of them may be the one that is rotated, or be missing just now.
pub fn paths_of(log: &Path) -> impl Iterator<Item = PathBuf> {
    let target = |link: &PathBuf| Some(files::parent(link).join(fs::read_link(link).ok()?));
    iter::successors(Some(log.to_owned()), target).take(1 + MAX_LINKS)
}

/// The rotations under the usual names.
pub fn names(log: &Path) -> io::Result<Names> {
    let mut names = names_beside(log)?;
    for path in paths_of(log).skip(1) {
        // A directory that is gone, or that this user may not list, must not stop the log itself from being sent.
        names.extend(names_beside(&path).unwrap_or_default());
    }
    Ok(names)
}

pub fn names_in(dir: &Path, is_wanted: impl Fn(&[u8]) -> bool) -> io::Result<Names> {
    let mut names = Names::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if is_wanted(entry.file_name().as_encoded_bytes()) {
            names.insert(entry.path(), entry.ino());
        }
    }
    Ok(names)
}

fn names_beside(log: &Path) -> io::Result<Names> {
    let mut names = names_in(files::parent(log), |name| is_usual(name, log))?;
    // `access.log.443` is another log if it has rotations of its own.
    let is_rotation_of =
        |path: &Path, other: &Path| is_usual(path.file_name().unwrap_or_default().as_encoded_bytes(), other);
    for other in Vec::from_iter(names.keys().filter(|path| port(path).is_some()).cloned()) {
        if names.extract_if(.., |path, _| is_rotation_of(path, &other)).count() > 0 {
            names.remove(&other);
        }
    }
    Ok(names)
}

/// See [`Rotation::made`].
pub fn made(file: &fs::Metadata) -> io::Result<SystemTime> {
    file.modified().map(|modified| file.created().map_or(modified, |born| born.min(modified)))
}

fn port(path: &Path) -> Option<u16> {
    path.extension()?.to_str()?.parse().ok().filter(|number| *number >= LOWEST_PORT)
}

fn open(names: &Names, since: SystemTime) -> io::Result<Vec<Rotation>> {
    let (mut found, mut listed) = (Vec::new(), HashSet::new());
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
        // One file may be listed under two paths.
        let Some(source) = source.filter(|it| listed.insert(it.identity)) else { continue };
        let (head, made) = (source.head()?, made(&metadata)?);
        let order = (source.is_compressed()?, Reverse(metadata.len()));
        let is_listed = |number: u16| names.contains_key(&path.with_extension(number.to_string()));
        let may_be_port = port(path).is_some_and(|port| !(LOWEST_PORT - 1..port).all(is_listed));
        found.push((order, Rotation { path: path.clone(), source, head, modified, made, may_be_port }));
    }
    found.sort_by_key(|(order, _)| *order);
    Ok(found.into_iter().map(|(_, rotation)| rotation).collect())
}

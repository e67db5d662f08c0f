//! Which files are a log's rotations: those with the usual names, or those that the operator has declared.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io, iter, thread};

use glob::Pattern;
use safezone_net::files;

use super::archive::MAGIC_BYTES;
use super::listings::Listings;
use super::source::{HEAD_BYTES, Source};

/// A directory whose rotations are renamed during each listing is listed so many times, with this pause between.
const MAX_LISTINGS: usize = 50;
const LISTING_PAUSE: Duration = Duration::from_millis(5);
/// As many links in a row as Linux follows.
const MAX_LINKS: usize = 40;
const COMPRESSED: [&str; 5] = [".gz", ".bz2", ".xz", ".zst", ".zstd"];
pub const SEPARATORS: [char; 3] = ['.', '-', '_'];

/// The inode of each name.
pub type Names = BTreeMap<PathBuf, u64>;

/// Where rotations go.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Rotated {
    /// The files that rotation makes of the log, such as '/var/log/old/access.*.log*', or `none`. By default they are beside
    /// the log, and have its name with a number or a date
    #[arg(long = "rotated", value_name = "PATTERN", env = "SAFEZONE_ROTATED")]
    pub patterns: Vec<Pattern>,
    /// A further directory for rotations with those usual names, as logrotate's olddir
    #[arg(long = "olddir", value_name = "DIR")]
    pub old_dirs: Vec<PathBuf>,
    /// The pattern of the logs, if there is one. What that matches is wanted anyway, so `access.2.log` is then a rotation.
    #[arg(skip)]
    pub logs: Option<Pattern>,
    #[arg(skip)]
    listings: Listings,
}

pub struct Rotation {
    pub path: PathBuf,
    pub source: Source,
    pub head: Vec<u8>,
    /// Its length before the head was read.
    pub file_bytes: u64,
    pub modified: SystemTime,
    /// The earliest time at which it is known to have been there.
    pub made: SystemTime,
    /// If not, it has only been found by its content.
    pub is_declared: bool,
}

impl Rotation {
    /// Whether it is named as an archive, and is still too short to show its compressor. Its bytes are then no text.
    pub fn is_begun_archive(&self) -> bool {
        is_named_as_archive(&self.path) && self.file_bytes < MAGIC_BYTES
    }

    /// Whether it is plain text, and its head is all of it.
    pub fn is_short(&self) -> bool {
        (self.head.len() as u64) < HEAD_BYTES && self.source.is_compressed().is_ok_and(|is_so| !is_so)
    }
}

impl Rotated {
    /// `access.log.1`, `access.log-20270104`, `access-20270104.log` and `access.log.2.gz` are the usual names for rotations
    /// of `access.log`. `access.2.log` and `access.log.443` may be other logs.
    pub fn is_usual(&self, path: &Path, log: &Path) -> bool {
        let [name, log] = [path, log].map(|it| it.file_name().unwrap_or_default().to_string_lossy());
        let (plain, (stem, extension)) =
            (uncompressed(&name), log.split_at(log.rfind('.').unwrap_or(log.len())));
        let is_wanted = || self.logs.as_ref().is_some_and(|it| it.matches_path(&path.with_file_name(plain)));
        let is_date = |stamp: &str| stamp.bytes().filter(u8::is_ascii_digit).count() >= 6;
        let within = plain.strip_prefix(stem).and_then(|rest| rest.strip_suffix(extension));
        plain.strip_prefix(&*log).is_some_and(is_stamp)
            || within.is_some_and(|it| is_stamp(it) && (is_date(it) || it.starts_with('.') && is_wanted()))
    }

    /// Whether a file beside a log is one of its rotations, by its name alone.
    pub fn is_of(&self, path: &Path, log: &Path) -> bool {
        match self.patterns.is_empty() {
            true => self.is_usual(path, log),
            false => is_named_after(path, log) && self.patterns.iter().any(|it| it.matches_path(path)),
        }
    }

    /// The rotations of a log that has these paths, of which the first is the one that was given.
    pub fn names(&self, logs: &[PathBuf]) -> io::Result<Names> {
        let mut paths =
            Vec::from_iter(self.patterns.iter().flat_map(|it| glob::glob(it.as_str())).flatten().flatten());
        for log in logs {
            // Logrotate's `renamecopy` keeps it as `NAME.tmp` until it has been copied.
            paths.extend(COMPRESSED.into_iter().chain([".tmp"]).map(|it| log.with_added_extension(&it[1..])));
            let beside = self.patterns.is_empty().then(|| files::parent(log));
            for dir in beside.into_iter().chain(self.old_dirs.iter().map(PathBuf::as_path)) {
                // Another directory that is gone, or that this user may not list, must not stop the log itself from being sent.
                match self.listings.beginning(dir, log.file_stem().unwrap_or_default()) {
                    Err(error)
                        if dir == files::parent(&logs[0]) && error.kind() != io::ErrorKind::NotFound =>
                    {
                        return Err(error);
                    }
                    listed => paths.extend(listed.into_iter().flatten().filter(|it| self.is_usual(it, log))),
                }
            }
        }
        Ok(paths
            .into_iter()
            .filter_map(|path| fs::metadata(&path).ok().map(|file| (path, file.ino())))
            .collect())
    }
}

/// The rotations that were modified at `since` or later. Of several copies of one file the fullest comes first:
/// plain before compressed, since the compressed one may be half written, and then the longest.
///
/// A file that is renamed after its name was read would be missed, and taken to be gone. So the names are read again
/// afterwards.
pub fn list(
    mut read_names: impl FnMut() -> io::Result<Names>,
    since: SystemTime,
) -> io::Result<Vec<Rotation>> {
    for _ in 1..MAX_LISTINGS {
        let names = read_names()?;
        let found = open(names.keys(), since)?;
        if read_names()? == names {
            return Ok(found);
        }
        thread::sleep(LISTING_PAUSE);
    }
    open(read_names()?.keys(), since)
}

/// The log and, if it is a link, each path that it leads to. Any of them may be the one that is rotated, or be missing just now.
pub fn paths_of(log: &Path) -> impl Iterator<Item = PathBuf> {
    let target = |link: &PathBuf| Some(files::parent(link).join(fs::read_link(link).ok()?));
    iter::successors(Some(log.to_owned()), target).take(1 + MAX_LINKS)
}

pub fn is_named_as_archive(path: &Path) -> bool {
    let path = path.to_string_lossy();
    uncompressed(&path) != path
}

pub fn uncompressed(name: &str) -> &str {
    COMPRESSED.iter().find_map(|ending| name.strip_suffix(ending)).unwrap_or(name)
}

/// Whether it is a separator and then a number or a date, which does not begin with what may be a port.
fn is_stamp(text: &str) -> bool {
    let Some(stamp) = text.strip_prefix(SEPARATORS) else { return false };
    let first = stamp.split(|it: char| !it.is_ascii_digit()).next().and_then(|it| it.parse::<u128>().ok());
    matches!(first, Some(..80 | 2000..2100 | 65_536..))
        && stamp.chars().all(|it| "0123456789-_.:T".contains(it))
}

/// Whether a file's name has the log's stem, and then a number. Only its content can show that it is a rotation.
pub fn is_named_after(path: &Path, log: &Path) -> bool {
    let [name, stem] = [path.file_name(), log.file_stem()].map(|it| it.unwrap_or_default().to_string_lossy());
    let rest = name.strip_prefix(&*stem).filter(|_| path.file_name() != log.file_name());
    rest.is_some_and(|rest| rest.starts_with(SEPARATORS) && rest.contains(|it: char| it.is_ascii_digit()))
}

pub fn open<'a>(paths: impl Iterator<Item = &'a PathBuf>, since: SystemTime) -> io::Result<Vec<Rotation>> {
    let (mut found, mut listed) = (Vec::new(), HashSet::new());
    for path in paths {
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
        let (head, made) = (source.head()?, source.made()?);
        let (path, file_bytes) = (path.clone(), metadata.len());
        let order = (source.is_compressed()?, Reverse(file_bytes));
        found.push((order, Rotation { path, source, head, file_bytes, modified, made, is_declared: true }));
    }
    found.sort_by_key(|(order, _)| *order);
    Ok(found.into_iter().map(|(_, rotation)| rotation).collect())
}

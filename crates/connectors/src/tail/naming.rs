//! What a log's rotations are called, and where they are put.
//!
//! `access.2.log` and `old/access.log.2` may be rotations of `access.log`, or other logs. So beyond the usual names, a
//! way of naming counts only once the log's own content has been found under it.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use safezone_net::files;
use serde::{Deserialize, Serialize};

use super::rotations::{LOWEST_PORT, Names, names_in};

const COMPRESSED: [&str; 5] = [".gz", ".bz2", ".xz", ".zst", ".zstd"];

/// The files of one directory whose names differ only in a number or a date, and in their compression.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    pub dir: String,
    before: String,
    after: String,
    /// The form of the number or date, which tells `access.1.log` from `access.8080.log`.
    #[serde(default)]
    shape: Vec<usize>,
}

impl Naming {
    /// That of a file that may be a rotation of `log`, whose name has the log's stem and then a number.
    pub fn of(path: &Path, log: &Path) -> Option<Self> {
        let (name, stem) = (path.file_name()?.to_str()?, log.file_stem()?.to_str()?);
        let name = &name[..uncompressed(name.as_bytes()).len()];
        let start = stem.len() + name.strip_prefix(stem)?.find(|it: char| it.is_ascii_digit())?;
        let end = name.rfind(|it: char| it.is_ascii_digit())? + 1;
        let dir = fs::canonicalize(files::parent(path)).ok()?.to_str()?.to_owned();
        let shape = shape(&name.as_bytes()[start..end])?;
        Some(Self { dir, before: name[..start].into(), after: name[end..].into(), shape })
    }

    /// Whether its stamp follows the log's name or stem at once. `access_api.log.1` is a rotation of another log.
    pub fn is_plainly_of(&self, log: &Path) -> bool {
        let name = self.before.trim_end_matches(['.', '-', '_']);
        [log.file_name(), log.file_stem()].contains(&Some(name.as_ref()))
    }

    /// Its files. `access.2.log` is another log if it has rotations of its own, such as `access.2.1.log`.
    pub fn files(&self) -> Names {
        let mut names = names_in(self.dir.as_ref(), |name| self.stamp(name).is_some()).unwrap_or_default();
        let counted = self.counted(&names);
        let stamps = names.keys().filter_map(|path| self.stamp_of(path));
        let other_logs =
            BTreeSet::from_iter(stamps.filter_map(|stamp| {
                stamp.split_once(|it: char| !it.is_ascii_digit())?.0.parse::<u16>().ok()
            }));
        names.retain(|path, _| {
            let has_shape =
                self.stamp_of(path).and_then(|it| shape(it.as_bytes())).is_some_and(|it| it == self.shape);
            self.number_of(path)
                .map_or(has_shape, |it| (has_shape || it <= counted) && !other_logs.contains(&it))
        });
        names
    }

    /// Those of its files that may be other logs, since rotations have not counted up to their numbers.
    pub fn out_of_turn(&self) -> impl Iterator<Item = PathBuf> {
        let names = self.files();
        let counted = self.counted(&names);
        names.into_keys().filter(move |path| self.number_of(path) > Some(counted))
    }

    /// How far the files' numbers count up from 1.
    fn counted(&self, names: &Names) -> u16 {
        let numbers = BTreeSet::from_iter(names.keys().filter_map(|path| self.number_of(path)));
        (1..=u16::MAX).take_while(|number| numbers.contains(number)).last().unwrap_or(0)
    }

    /// The stamp in a file's name, if that is one number and no date.
    pub fn number_of(&self, path: &Path) -> Option<u16> {
        self.stamp_of(path)?.parse().ok()
    }

    fn stamp_of<'a>(&self, path: &'a Path) -> Option<&'a str> {
        str::from_utf8(self.stamp(path.file_name()?.as_encoded_bytes())?).ok()
    }

    fn stamp<'a>(&self, name: &'a [u8]) -> Option<&'a [u8]> {
        let rest = uncompressed(name).strip_prefix(self.before.as_bytes())?;
        rest.strip_suffix(self.after.as_bytes()).filter(|stamp| is_stamp(stamp))
    }
}

/// `access.log.1`, `access.log-20270104` and `access.log.2.gz` are the usual names for rotations of `access.log`.
pub fn is_usual(name: &[u8], log: &Path) -> bool {
    let suffix = name.strip_prefix(log.file_name().unwrap_or_default().as_encoded_bytes());
    matches!(suffix.map(uncompressed), Some([b'.' | b'-', stamp @ ..]) if is_stamp(stamp))
}

/// The files that may be rotations of `log`: in its directory, in those within and beside that one, and in `old_dirs`.
pub fn candidates(log: &Path, old_dirs: &[PathBuf]) -> Vec<(PathBuf, Naming)> {
    let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let near = [files::parent(log).to_owned(), files::parent(log).join("..")];
    let within = near.iter().flat_map(|dir| entries(dir)).filter(|path| path.is_dir());
    // A directory that has a log of the same name has that one's rotations.
    let is_free = |dir: &PathBuf| log.file_name().is_some_and(|name| !dir.join(name).exists());
    let others = within.chain([near[1].clone()]).filter(is_free);
    let dirs = old_dirs.iter().chain(&near[..1]).cloned().chain(others);
    dirs.flat_map(|dir| entries(&dir))
        .filter_map(|path| Naming::of(&path, log).map(|naming| (path, naming)))
        .collect()
}

fn uncompressed(name: &[u8]) -> &[u8] {
    COMPRESSED.iter().find_map(|ending| name.strip_suffix(ending.as_bytes())).unwrap_or(name)
}

/// The width of each number in a stamp. Those that are too low for a port are alike, so that 10 may follow 9.
fn shape(stamp: &[u8]) -> Option<Vec<usize>> {
    let is_low = |number: &str| number.len() <= 2 && number.parse().is_ok_and(|it: u16| it < LOWEST_PORT);
    let numbers = str::from_utf8(stamp).ok()?.split(|it: char| !it.is_ascii_digit());
    is_stamp(stamp).then(|| numbers.map(|it| if is_low(it) { 1 } else { it.len() }).collect())
}

fn is_stamp(text: &[u8]) -> bool {
    text.iter().all(|byte| byte.is_ascii_digit() || b"-_.:T".contains(byte))
}

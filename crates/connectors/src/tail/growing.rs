//! The matches of a pattern that are named as rotations, or have begun as another log's copy. One that gains lines of its own is a log, as a worker's `web.1.log` is.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::chain::Chain;
use super::cursor::Cursor;
use super::source::{Identity, Source};

/// Nothing that is being copied rests for this long.
const REST: Duration = Duration::from_secs(2);

/// What is known of one such file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    identity: Identity,
    /// So many of its bytes have been sent, or were there before the first start. None if it has appeared since.
    settled_bytes: Option<u64>,
    seen_bytes: u64,
    modified: SystemTime,
    /// Whether it has gained text that no other file had. Once is not enough, since a copy's original may just have gone.
    has_gained: bool,
}

/// A file that is a log of its own from a length on, unless a chain turns out to follow it.
pub struct Grown {
    pub identity: Identity,
    pub settled_bytes: u64,
}

/// Looks at the `rotations` among the `files` that match. With no `watches` yet, what they hold is settled.
pub fn look(
    watches: &mut Option<Vec<Watch>>,
    rotations: &[PathBuf],
    files: &[PathBuf],
    chains: &[Chain],
) -> Vec<(PathBuf, io::Result<Grown>)> {
    let is_first = watches.is_none();
    let mut known: HashMap<_, _> = watches.take().into_iter().flatten().map(|it| (it.identity, it)).collect();
    let (watches, mut grown) = (watches.insert(Vec::new()), Vec::new());
    for path in rotations.iter().chain(chains.iter().filter(|it| it.has_yielded()).map(|it| &it.log)) {
        let Ok((file, modified)) = fs::metadata(path).and_then(|it| it.modified().map(|time| (it, time)))
        else {
            continue;
        };
        let (identity, seen_bytes) = (Identity::of(&file), file.len());
        let mut watch = Watch { identity, settled_bytes: None, seen_bytes, modified, has_gained: false };
        match known.remove(&identity) {
            _ if is_first || chains.iter().any(|it| it.follows(identity)) => {
                watch.settled_bytes = Some(seen_bytes)
            }
            Some(before) if seen_bytes > before.seen_bytes => {
                match watch.follow(&before, path, files, chains) {
                    Ok(false) => {}
                    outcome => {
                        let settled_bytes = before.settled_bytes.unwrap_or(0);
                        grown.push((path.clone(), outcome.map(|_| Grown { identity, settled_bytes })));
                        watch = before;
                    }
                }
            }
            Some(before) if seen_bytes == before.seen_bytes => watch = before,
            Some(_) | None => {}
        }
        watches.push(watch);
    }
    grown
}

impl Watch {
    /// Goes on from an earlier look at a file that has grown since, and says whether it is a log.
    fn follow(
        &mut self,
        before: &Self,
        path: &Path,
        files: &[PathBuf],
        chains: &[Chain],
    ) -> io::Result<bool> {
        (self.settled_bytes, self.has_gained) = (before.settled_bytes, before.has_gained);
        let mut file = match Source::open(path) {
            // An archive is its compressor's alone until it is whole.
            Err(_) if before.settled_bytes.is_none() && super::rotations::is_named_as_archive(path) => None,
            file => file?,
        };
        let Some(file) = file.as_mut().filter(|it| it.identity == self.identity) else { return Ok(false) };
        let is_known = |file: &Source| {
            before.settled_bytes.is_none() && chains.iter().any(|it| it.claims(path, file, false))
        };
        if is_copy(file, files)?.unwrap_or_else(|| is_known(file)) {
            return Ok(false);
        }
        self.has_gained = true;
        Ok(before.has_gained || self.modified >= before.modified + REST && !file.is_compressed()?)
    }
}

/// Whether another of the files begins with all of this one's text. None if none even has its head. Of an archive only the head
/// is compared, or it would have to be inflated at every look.
fn is_copy(file: &mut Source, files: &[PathBuf]) -> io::Result<Option<bool>> {
    let (head, is_archive, mut verdict) = (file.head()?, file.is_compressed()?, None);
    for mut other in files.iter().filter_map(|it| Source::open(it).ok()?) {
        if verdict != Some(true) && other.identity != file.identity && other.head()?.starts_with(&head) {
            verdict =
                Some(is_archive || other.is_compressed()? || Cursor::at_end(file)?.is_held_by(&mut other)?);
        }
    }
    Ok(verdict)
}

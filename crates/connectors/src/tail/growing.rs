//! The matches of a pattern that are named as rotations, or have begun as another log's copy. One that gains lines of its own is a log, as a worker's `web.1.log` is.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::breaks::time_at_end;
use super::chain::Chain;
use super::cursor::Cursor;
use super::source::{Identity, Source};
use crate::clock::BATCH_MS;

/// Nothing that is being copied rests for this long at the end of a line.
const REST: Duration = Duration::from_secs(2);
/// Text that is old, or has no times and comes in blocks, is a copy's, unless it has been coming for this long.
const LONGEST_COPY: Duration = Duration::from_secs(300);

/// What is known of one such file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    identity: Identity,
    /// So many of its bytes have been sent, or were there before the first start. None if it has appeared since.
    settled_bytes: Option<u64>,
    seen_bytes: u64,
    modified: SystemTime,
    /// How many times in a row it has gained lines as a log does. Once is not enough, since a copy ends with a whole line too,
    /// and its original may just have gone.
    #[serde(default)]
    gains: u8,
    /// Since when it has been gaining text that no other file has.
    #[serde(default)]
    gaining_since: Option<SystemTime>,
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
    let mut paths =
        Vec::from_iter(rotations.iter().chain(chains.iter().filter(|it| it.has_yielded()).map(|it| &it.log)));
    // One may have gained lines and been rotated since the last look.
    let state = |path: &PathBuf| fs::metadata(path).ok().map(|it| (Identity::of(&it), it.len()));
    let present = HashSet::<_>::from_iter(paths.iter().filter_map(|it| Some(state(it)?.0)));
    if known.keys().any(|it| !present.contains(it)) {
        let has_grown = |(identity, bytes)| {
            !present.contains(&identity) && known.get(&identity).is_some_and(|it| bytes > it.seen_bytes)
        };
        paths.extend(files.iter().filter(|it| state(it).is_some_and(has_grown)));
    }
    for path in paths {
        let Ok((file, modified)) = fs::metadata(path).and_then(|it| it.modified().map(|time| (it, time)))
        else {
            continue;
        };
        let (identity, seen_bytes) = (Identity::of(&file), file.len());
        let mut watch =
            Watch { identity, settled_bytes: None, seen_bytes, modified, gains: 0, gaining_since: None };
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
        self.settled_bytes = before.settled_bytes;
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
        let is_plain = !file.is_compressed()?;
        let text = if is_plain { file.last_lines()?.0 } else { file.head()? };
        let last_ms = chains.first().and_then(|it| time_at_end(&text, &it.format));
        let since = *self.gaining_since.insert(before.gaining_since.unwrap_or(self.modified));
        let has_lasted = self.modified >= since + LONGEST_COPY;
        if has_lasted || last_ms.is_some_and(|ms| is_old(ms, file, chains)) {
            return Ok(has_lasted);
        }
        let mut ends_line =
            |bytes: u64| io::Result::Ok(is_plain && (bytes == 0 || file.read(bytes - 1, 1)? == b"\n"));
        let has_rested = self.modified >= before.modified + REST && ends_line(before.seen_bytes)?;
        self.gains =
            if last_ms.is_some() || ends_line(self.seen_bytes)? { before.gains.saturating_add(1) } else { 0 };
        Ok(has_rested || self.gains >= if last_ms.is_some() { 2 } else { 3 })
    }
}

/// Whether a line is from before its file's birth, and from before the logs' latest, whose times may be in another zone.
fn is_old(line_ms: i64, file: &Source, chains: &[Chain]) -> bool {
    let born = file.made().ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
    let born_ms = born.and_then(|it| i64::try_from(it.as_millis()).ok());
    let latest_ms = chains.iter().filter_map(Chain::latest_ms).max();
    born_ms.into_iter().chain(latest_ms).all(|ms| line_ms.saturating_add_unsigned(BATCH_MS) < ms)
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

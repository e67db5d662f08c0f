//! Finding a file that has been followed, wherever it has been put.
//!
//! If it is not among the rotations, the log's directory and those in, above and beside it are searched for a file with
//! the log's stem, a number and the same content.

use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use safezone_net::files;

use super::{Chain, Claims, Link};
use crate::tail::breaks::time_at_end;
use crate::tail::cursor::Cursor;
use crate::tail::rotations::{self, Names, Rotation, is_named_after, uncompressed};
use crate::tail::source::{Fingerprint, Identity, Source};

/// The file that a path leads to.
pub(super) fn target_of(log: &Path) -> Option<String> {
    fs::canonicalize(log).ok()?.into_os_string().into_string().ok()
}

impl Chain {
    /// The rotations that were modified at `since` or later. A cursor's file that is not among them is searched for.
    pub(super) fn list_rotations(
        &self,
        live: Option<&Source>,
        since: SystemTime,
    ) -> io::Result<Vec<Rotation>> {
        let mut listed = rotations::list(|| self.names(), since)?;
        for cursor in self.links.iter().filter(|link| link.source.is_none()).map(|link| &link.cursor) {
            let mut files = listed.iter().map(|it| &it.source).chain(live);
            if !files.any(|it| it.head().is_ok_and(|head| cursor.may_be_in(it, &head))) {
                // A file that cannot be read is somebody else's.
                let found = self.candidates().find(|path| self.is_file_of(cursor, path).unwrap_or(false));
                let found = rotations::open(found.iter(), since)?;
                listed.extend(found.into_iter().map(|it| Rotation { is_declared: false, ..it }));
            }
        }
        listed.retain(|it| live.is_none_or(|live| live.identity != it.source.identity));
        Ok(listed)
    }

    pub(super) fn names(&self) -> io::Result<Names> {
        self.rotated.names(&Vec::from_iter(rotations::paths_of(&self.log)))
    }

    /// The files that are named after the log, or after the one that it last led to: in its directory, and in those within,
    /// above and beside that one.
    fn candidates(&self) -> impl Iterator<Item = PathBuf> {
        let entries =
            |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
        let near = move |log: PathBuf| {
            let [own, above] = [files::parent(&log).to_owned(), files::parent(&log).join("..")];
            // A directory that has a log of the same name has that one's rotations.
            let is_free = |dir: &PathBuf| log.file_name().is_some_and(|name| !dir.join(name).exists());
            let others = entries(&own).chain(entries(&above)).chain([above]).filter(is_free);
            let dirs = Vec::from_iter(self.rotated.old_dirs.iter().cloned().chain([own]).chain(others));
            dirs.into_iter().flat_map(move |dir| entries(&dir)).filter(move |path| {
                is_named_after(path, &log) || path.to_str().map(uncompressed) == log.to_str()
            })
        };
        rotations::paths_of(&self.log).chain(self.place.target.iter().map(PathBuf::from)).flat_map(near)
    }

    /// Another log may begin with the same banner, but not with the same kilobyte or the same dated line.
    fn is_file_of(&self, cursor: &Cursor, path: &Path) -> io::Result<bool> {
        let Some(mut file) = Source::open(path)? else { return Ok(false) };
        let head = file.head()?;
        let is_dated =
            || head.get(..cursor.head_len()).and_then(|seen| time_at_end(seen, &self.format)).is_some();
        Ok((file.identity == cursor.identity || cursor.is_telling() || is_dated())
            && cursor.is_held_by(&mut file)?)
    }

    /// Whether the file at the log's path is another log's. It stays so when that one has long been done with it.
    pub(super) fn yields(&mut self, file: &Source, is_anothers: Claims) -> bool {
        let head = file.head().ok().and_then(|head| head.first_chunk::<1024>().map(|it| Fingerprint::of(it)));
        let known = head.map(|head| (file.identity, head));
        let yields = known.is_some() && self.place.yielded == known || is_anothers(&self.log, file, true);
        self.place.yielded = known.filter(|_| yields);
        yields
    }

    /// Whether the file at the log's path has been taken for another log's copy.
    pub fn has_yielded(&self) -> bool {
        self.place.yielded.is_some()
    }

    /// The file at the log's path, if it is not followed here.
    pub fn unfollowed_log(&self) -> Option<Identity> {
        self.live_identity().filter(|live| !self.follows(*live))
    }

    /// Takes over the cursor of a file that has been renamed from another's log to this one, so that it is found after a restart.
    pub fn take_over(&mut self, other: &mut Self, file: Identity) -> io::Result<()> {
        let place = other.links.iter().position(|it| it.cursor.identity == file);
        let (Some(place), Some(mut live)) = (place, Source::open(&self.log)?) else { return Ok(()) };
        if other.live_identity() == Some(file)
            || live.identity != file
            || !other.links[place].cursor.is_held_by(&mut live)?
        {
            return Ok(());
        }
        if self.is_empty() && place + 1 == other.links.len() {
            (self.place.recent, self.place.looked) = (other.place.recent.clone(), other.place.looked);
            self.place.unfinished = std::mem::take(&mut other.place.unfinished);
            self.place.carried = std::mem::take(&mut other.place.carried);
        }
        self.place.yielded = None;
        self.links.push(Link { source: Some(live), ..other.links.remove(place) });
        Ok(())
    }

    /// Whether another log's chain must leave a file alone, as one that this chain reads or has read. Two logs may have
    /// the same lines, so for a file that `is_a_log` by its path, only a rotation's name makes its content count.
    pub fn claims(&self, path: &Path, file: &Source, is_a_log: bool) -> bool {
        let is_known = |head: Vec<u8>| {
            let is_copy =
                |Link { cursor, source, .. }: &Link| match source.as_ref().and_then(|it| it.head().ok()) {
                    Some(own) if cursor.may_be_copied_as(&own) || cursor.is_blank() && !own.is_empty() => {
                        own.starts_with(&head)
                    }
                    _ => cursor.may_be_copied_as(&head),
                };
            self.links.iter().any(is_copy) || self.place.is_finished(file, &head)
        };
        let is_named =
            is_named_after(path, &self.log) || self.rotated.patterns.iter().any(|it| it.matches_path(path));
        self.follows(file.identity)
            || path == self.log && !self.is_empty() && !self.has_yielded()
            || (is_named || !is_a_log) && file.head().is_ok_and(is_known)
    }
}

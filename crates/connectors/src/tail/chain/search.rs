//! Finding the rotations, wherever they have been put.

use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use safezone_net::files;

use super::Chain;
use crate::tail::breaks::time_at_end;
use crate::tail::cursor::Cursor;
use crate::tail::naming::{self, Naming};
use crate::tail::rotations::{self, Names, Rotation};
use crate::tail::source::Source;

const MAX_NAMINGS: usize = 4;

/// The file that a path leads to.
pub(super) fn target_of(log: &Path) -> Option<String> {
    fs::canonicalize(log).ok()?.into_os_string().into_string().ok()
}

impl Chain {
    /// The rotations that were modified at `since` or later. A cursor's file that is not among them is searched for.
    pub(super) fn list_rotations(
        &mut self,
        live: Option<&Source>,
        since: SystemTime,
    ) -> io::Result<Vec<Rotation>> {
        let listed = rotations::list_by(|| self.names(), since)?;
        let mut found = Vec::new();
        for link in &self.links {
            let mut files = listed.iter().map(|it| &it.source).chain(live);
            found.extend(match &link.source {
                Some(source) if files.all(|it| it.identity != source.identity) => self.naming_of(source),
                None if !files.any(|it| it.head().is_ok_and(|head| link.cursor.may_be_in(it, &head))) => {
                    self.search(&link.cursor)
                }
                _ => None,
            });
        }
        // No content can show where such a log has gone, so a usual name in a usual place has to do.
        let has_left =
            self.links.last().is_none_or(|log| live.is_none_or(|it| it.identity != log.cursor.identity))
                && listed.iter().all(|it| it.made < self.place.looked);
        let unseen = self.made_while_unknown().filter(|(path, _)| self.is_in_olddir(path, has_left));
        found.extend(unseen.map(|(_, naming)| naming));
        found.dedup();
        found.retain(|naming| !self.place.namings.contains(naming));
        if found.is_empty() {
            return Ok(listed);
        }
        self.place.namings.extend(found);
        self.place.namings.drain(..self.place.namings.len().saturating_sub(MAX_NAMINGS));
        rotations::list_by(|| self.names(), since)
    }

    /// The files named like rotations that were made while the log went unwatched, if it had too little to be known by.
    pub(super) fn made_while_unknown(&self) -> impl Iterator<Item = (PathBuf, Naming)> {
        let is_unknown = self.is_unwatched() && self.links.last().is_none_or(|log| !log.cursor.is_telling());
        let is_new = |file: fs::Metadata| rotations::made(&file).is_ok_and(|made| made >= self.place.looked);
        self.logs()
            .filter(move |_| is_unknown)
            .flat_map(|log| naming::candidates(&log, &self.old_dirs))
            .filter(|(_, naming)| self.logs().any(|log| naming.is_plainly_of(&log)))
            .filter(|(path, naming)| naming.number_of(path) < Some(rotations::LOWEST_PORT))
            .filter(move |(path, _)| fs::metadata(path).is_ok_and(|file| file.is_file() && is_new(file)))
    }

    /// Whether a file has a usual name, in an `--olddir`. A directory within the log's may hold backups, so it counts only
    /// if the log `has_left` for no known place.
    fn is_in_olddir(&self, path: &Path, has_left: bool) -> bool {
        let (dir, name) = (files::parent(path), path.file_name().unwrap_or_default().as_encoded_bytes());
        let is_given = self.old_dirs.iter().any(|given| given == dir);
        let is_within = |log: &Path| dir.file_name().is_some() && files::parent(dir) == files::parent(log);
        self.logs().any(|log| naming::is_usual(name, &log) && (is_given || has_left && is_within(&log)))
    }

    fn names(&self) -> io::Result<Names> {
        let mut names = rotations::names(&self.log)?;
        names.extend(self.place.namings.iter().flat_map(Naming::files));
        if let Some(former) = self.former_target() {
            names.extend(rotations::names(&former).unwrap_or_default());
            names.insert(former, 0);
        }
        Ok(names)
    }

    /// Where the log was at the last survey, if it is a link that has been pointed elsewhere since.
    fn former_target(&self) -> Option<PathBuf> {
        self.place.target.as_ref().filter(|_| self.place.target != target_of(&self.log)).map(PathBuf::from)
    }

    fn logs(&self) -> impl Iterator<Item = PathBuf> {
        rotations::paths_of(&self.log).chain(self.former_target())
    }

    /// That of a file which was renamed while it was open, unless its name is a usual one.
    fn naming_of(&self, source: &Source) -> Option<Naming> {
        let path = source.path()?;
        let name = path.file_name()?.as_encoded_bytes();
        let is_beside =
            |log: &Path| fs::canonicalize(files::parent(log)).is_ok_and(|dir| dir == files::parent(&path));
        let is_unusual = !self.logs().any(|log| naming::is_usual(name, &log) && is_beside(&log));
        self.logs().find_map(|log| Naming::of(&path, &log)).filter(|_| is_unusual)
    }

    fn search(&self, cursor: &Cursor) -> Option<Naming> {
        let mut candidates = self.logs().flat_map(|log| naming::candidates(&log, &self.old_dirs));
        // A file that cannot be read is somebody else's.
        candidates.find(|(path, _)| self.is_file_of(cursor, path).unwrap_or(false)).map(|(_, naming)| naming)
    }

    /// Another log may begin with the same banner, but not with the same kilobyte or the same dated line.
    fn is_file_of(&self, cursor: &Cursor, path: &Path) -> io::Result<bool> {
        let Some(mut file) = path.is_file().then(|| Source::open(path)).transpose()?.flatten() else {
            return Ok(false);
        };
        let head = file.head()?;
        let is_dated =
            || head.get(..cursor.head_len()).and_then(|seen| time_at_end(seen, &self.format)).is_some();
        Ok((file.identity == cursor.identity || cursor.is_telling() || is_dated())
            && cursor.is_held_by(&mut file)?)
    }
}

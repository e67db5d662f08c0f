//! The files that a pattern matches. Unlike a shell's expansion, it tells a directory that cannot be read from an empty one.

use std::collections::HashSet;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use glob::Pattern;

/// The file system's own directory, which only root may enter, and in which no server logs.
const LOST_AND_FOUND: &str = "lost+found";

#[derive(Default)]
pub struct Matches {
    /// In order. A pipe, or a name that cannot be looked up, is among them, so that reading it fails.
    pub files: Vec<PathBuf>,
    /// Why there may be others.
    pub failure: Option<String>,
    /// The directories that `**` has led to, with how much of the pattern was left, since links may go in a circle.
    visited: HashSet<(u64, u64, usize)>,
}

fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

impl Matches {
    /// Those of a valid pattern that begins at the root.
    pub fn of(pattern: &str) -> Self {
        let mut matches = Self::default();
        matches.visit("/".into(), &Vec::from_iter(pattern.split('/').filter(|it| !it.is_empty())));
        matches.files.sort_unstable();
        matches.files.dedup();
        matches
    }

    fn visit(&mut self, path: PathBuf, parts: &[&str]) {
        if let Err(error) = self.descend(&path, parts)
            && !is_absence(&error)
        {
            let advice = "let this user read it, or give a pattern that leaves it out";
            self.failure = Some(format!("cannot look for logs in {}: {error}; {advice}", path.display()));
        }
    }

    fn descend(&mut self, path: &Path, parts: &[&str]) -> io::Result<()> {
        match parts {
            [] if !fs::metadata(path)
                .map_or_else(|it| !is_absence(&it), |it| it.is_file() || it.file_type().is_fifo()) => {}
            [] if path.to_str().is_none() => return Err(io::Error::other("its name is not UTF-8")),
            [] => self.files.push(path.into()),
            ["**", rest @ ..] => {
                let dir = fs::metadata(path)?;
                if dir.is_dir() && self.visited.insert((dir.dev(), dir.ino(), rest.len())) {
                    self.descend(path, rest)?;
                    entries(path)?.into_iter().for_each(|entry| self.visit(entry, parts));
                }
            }
            [part, rest @ ..] if !part.contains(['*', '?', '[']) => self.visit(path.join(part), rest),
            [part, rest @ ..] => {
                let pattern = Pattern::new(part).map_err(io::Error::other)?;
                let is_match =
                    |it: &PathBuf| pattern.matches(&it.file_name().unwrap_or_default().to_string_lossy());
                entries(path)?.into_iter().filter(is_match).for_each(|entry| self.visit(entry, rest));
            }
        }
        Ok(())
    }
}

fn entries(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path()));
    paths
        .filter(|it: &io::Result<PathBuf>| !it.as_ref().is_ok_and(|it| it.ends_with(LOST_AND_FOUND)))
        .collect()
}

//! Which logs there are to follow.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::Context;
use glob::{MatchOptions, Pattern};
use regex::Regex;

use super::rotations::{Rotated, SEPARATORS, uncompressed};
use super::successors::Successors;
use super::walk::Matches;

/// A day, perhaps with a time, as Tomcat, cronolog and rotatelogs put into a log's name.
static DATE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?:^|[^0-9])(20[0-9]{2}[-_.]?(?:0[1-9]|1[0-2])[-_.]?[0-3][0-9](?:[-_.:T]?[0-9]{2}){0,3})(?:[^0-9]|$)")
        .expect("it is valid")
});

/// What `tail` was given: one log, or a pattern.
pub struct Logs {
    pub path: PathBuf,
    pub pattern: Option<Pattern>,
    /// Whether the path is that of one log, even if its date stands for every other.
    pub names_a_log: bool,
    pub successors: Option<Successors>,
}

impl Logs {
    pub fn new(given: &Path) -> anyhow::Result<Self> {
        let path = std::path::absolute(given)?;
        let (text, name) = (path.to_string_lossy(), path.file_name().unwrap_or_default().to_string_lossy());
        let names_a_log = !text.contains(['*', '?', '[']) || path.symlink_metadata().is_ok();
        let date = DATE.captures(&name).and_then(|it| it.get(1)).filter(|_| text.ends_with(&*name));
        let any_date = date.map(|date| {
            let (before, after) = (&text[..text.len() - name.len() + date.start()], &name[date.end()..]);
            let digits = date.as_str().replace(|it: char| it.is_ascii_digit(), "[0-9]");
            [Pattern::escape(before), digits, Pattern::escape(after)].concat()
        });
        let given = match names_a_log {
            true => Pattern::escape(&text),
            false if text.ends_with("/**") => format!("{text}/*"),
            false => text.to_string(),
        };
        let (successors, pattern) =
            (Successors::new(&given), if names_a_log { any_date } else { Some(given) });
        let pattern = pattern.as_deref().map(Pattern::new).transpose();
        let pattern = pattern.with_context(|| format!("{text} is a bad pattern"))?;
        Ok(Self { pattern, path, names_a_log, successors })
    }

    /// Stands for the logs, whichever day's name they were given by.
    pub fn description(&self) -> String {
        let any_date =
            self.pattern.as_ref().filter(|_| self.names_a_log).map(|it| it.as_str().replace("[0-9]", "?"));
        any_date.unwrap_or_else(|| self.path.display().to_string())
    }

    /// The files that match, and those that begin as a match does; and why there may be others.
    pub fn files(&self) -> (Vec<PathBuf>, Option<String>) {
        let Some(pattern) = &self.pattern else { return (vec![self.path.clone()], None) };
        let Matches { files, failure, .. } =
            Matches::of(&format!("{}*", pattern.as_str().trim_end_matches('*')));
        (files, failure)
    }

    /// The logs among those files, and the matches that are named as rotations of a log, which may be `known` and missing just
    /// now. A link to another file is neither. A log that has been compressed or rotated is one although it is gone.
    pub fn among(
        &self,
        files: &[PathBuf],
        rotated: &Rotated,
        known: &BTreeSet<PathBuf>,
    ) -> (BTreeSet<PathBuf>, BTreeSet<PathBuf>) {
        let Some(pattern) = &self.pattern else { return (files.iter().cloned().collect(), BTreeSet::new()) };
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let is_match = |path: &PathBuf| pattern.matches_path_with(path, options);
        let log_of = |file: &PathBuf| {
            let plain = PathBuf::from(uncompressed(file.to_str()?));
            let is_compressed =
                is_match(&plain) && (!is_match(file) || known.contains(&plain) || plain.is_file());
            Some(if is_compressed { plain } else { file.clone() }).filter(is_match)
        };
        let mut logs = Vec::from_iter(files.iter().filter_map(log_of));
        // Of two hard links, the one with the longer name has the date.
        logs.sort_by_cached_key(|log| (log.is_symlink(), Reverse(log.as_os_str().len())));
        let mut inodes = HashSet::new();
        logs.retain(|log| log.metadata().map_or(true, |it| inodes.insert((it.dev(), it.ino()))));
        // A log may have come and been rotated, and have no successor yet. Not so if a link among the logs leads to such a file.
        let former_name = |file: &PathBuf| {
            let name = file.file_name()?.to_str()?;
            let mut stems = name.match_indices(SEPARATORS).map(|(end, _)| file.with_file_name(&name[..end]));
            stems.find(|log| is_match(log) && rotated.is_of(file, log) && !log.exists())
        };
        let is_linked =
            |file: &PathBuf| file.metadata().is_ok_and(|it| inodes.contains(&(it.dev(), it.ino())));
        let gone =
            files.iter().filter(|it| log_of(it).is_none()).filter_map(|it| Some((it, former_name(it)?)));
        let gone = Vec::from_iter(gone);
        let linked = BTreeSet::from_iter(gone.iter().filter(|(file, _)| is_linked(file)).map(|(_, log)| log));
        logs.extend(gone.iter().map(|(_, log)| log).filter(|log| !linked.contains(log)).cloned());
        let is_rotation = |file: &PathBuf| {
            let mut others =
                logs.iter().chain(known).filter(|it| it.as_os_str().len() < file.as_os_str().len());
            others.any(|log| log.parent() == file.parent() && rotated.is_of(file, log))
        };
        logs.iter().cloned().partition(|log| known.contains(log) || !is_rotation(log))
    }
}

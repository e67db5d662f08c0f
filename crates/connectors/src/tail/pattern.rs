//! Which logs there are to follow.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::Context;
use glob::{MatchOptions, Pattern};
use regex::Regex;

use super::rotations::{is_usual, uncompressed};

/// A day, perhaps with a time, as Tomcat, cronolog and rotatelogs put into a log's name.
static DATE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?:^|[^0-9a-zA-Z])(20[0-9]{2}[-_.]?(?:0[1-9]|1[0-2])[-_.]?[0-3][0-9](?:[-_.:T]?[0-9]{2}){0,3})(?:[^0-9a-zA-Z]|$)")
        .expect("it is valid")
});

/// What `tail` was given: one log, or a pattern.
pub struct Logs {
    pub path: PathBuf,
    pattern: Option<Pattern>,
    /// Whether the path is that of one log, even if its date stands for every other.
    pub names_a_log: bool,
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
        let pattern = if names_a_log { any_date } else { Some(text.to_string()) };
        let pattern = pattern.as_deref().map(Pattern::new).transpose();
        Ok(Self { pattern: pattern.with_context(|| format!("{text} is a bad pattern"))?, path, names_a_log })
    }

    /// Stands for the logs, whichever day's name they were given by.
    pub fn description(&self) -> String {
        let any_date =
            self.pattern.as_ref().filter(|_| self.names_a_log).map(|it| it.as_str().replace("[0-9]", "?"));
        any_date.unwrap_or_else(|| self.path.display().to_string())
    }

    pub fn is_one(&self) -> bool {
        self.pattern.is_none()
    }

    /// The paths that match, and the files that are named like their rotations.
    pub fn files(&self) -> Vec<PathBuf> {
        let Some(pattern) = &self.pattern else { return vec![self.path.clone()] };
        let files = glob::glob(&format!("{}*", pattern.as_str().trim_end_matches('*')));
        files.into_iter().flatten().flatten().collect()
    }

    /// The logs among those files. A file is none if it has the usual name of another's rotation, or is a link to another.
    /// A log that has been compressed is one although it is gone.
    pub fn among(
        &self,
        files: &[PathBuf],
        has_usual_names: bool,
        known: &BTreeSet<PathBuf>,
    ) -> BTreeSet<PathBuf> {
        let Some(pattern) = &self.pattern else { return files.iter().cloned().collect() };
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        let is_match = |path: &Path| pattern.matches_path_with(path, options);
        let log_of = |file: &PathBuf| {
            let name = file.file_name()?.to_str()?;
            let starts =
                name.match_indices(['.', '-', '_']).map(|(end, _)| file.with_file_name(&name[..end]));
            let mut logs = starts.filter(|log| has_usual_names && is_match(log) && is_usual(file, log));
            let log =
                logs.find(|log| known.contains(log) || log.is_file() || log.ends_with(uncompressed(name)));
            log.or_else(|| Some(file.clone()).filter(|it| is_match(it) && it.is_file()))
        };
        let mut logs = Vec::from_iter(BTreeSet::from_iter(files.iter().filter_map(log_of)));
        // Of two hard links, the one with the longer name has the date.
        logs.sort_by_cached_key(|log| (log.is_symlink(), Reverse(log.as_os_str().len())));
        let mut inodes = HashSet::new();
        logs.into_iter()
            .filter(|log| log.metadata().map_or(true, |it| inodes.insert((it.dev(), it.ino()))))
            .collect()
    }
}

//! Noticing that a server has gone on in a later file, which the path that was given does not stand for.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use regex::Regex;

use super::chain::Chain;
use super::source::Identity;
use super::walk::Matches;

/// A log that has had no line for this long may have been left.
const QUIET: Duration = Duration::from_secs(2);
const MONTH_NAME: &str = "(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)";

/// Whatever may be a date, in a file's name or across its directories: the year first or last, a short year, or a Unix time.
static ANY_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let (month, day, time) =
        (format!("(?:0[1-9]|1[0-2]|{MONTH_NAME})"), "[0-3][0-9]", "(?:[-_./:T]?[0-9]{2}){0,3}");
    let forms = [
        format!("20[0-9]{{2}}[-_./]?{month}(?:[-_./]?{day}{time})?"),
        format!("(?:{day}[-_.]?{month}|{month}[-_.]?{day})[-_.]?20[0-9]{{2}}{time}"),
        format!("[2-9][0-9](?:{month}{day}|[-_]{month}[-_]{day}){time}"),
        "(?:1[7-9]|2[0-9])[0-9]{8}".into(),
    ];
    Regex::new(&format!("(?:^|[^0-9])({})(?:[^0-9]|$)", forms.join("|"))).expect("it is valid")
});

/// The patterns of the files in which a dated log may go on.
pub struct Successors {
    /// With any other date.
    redated: String,
    /// Also with a number after the date, as when a day's file is full.
    numbered: [String; 3],
}

impl Successors {
    /// For a pattern, or an escaped path. None if it has no date.
    pub fn new(given: &str) -> Option<Self> {
        let (mut dated, mut rest) = (String::new(), given);
        while let Some(date) = ANY_DATE.captures(rest).and_then(|it| it.get(1)) {
            dated += &rest[..date.start()];
            let letters = date.as_str().replace(|it: char| it.is_ascii_alphabetic(), "?");
            dated += &letters.replace(|it: char| it.is_ascii_digit(), "[0-9]");
            rest = &rest[date.end()..];
        }
        // A greater number may be a port.
        let numbered =
            ["[0-9]", "[0-7][0-9]", "0[0-9][0-9]"].map(|number| format!("{dated}[-_.]{number}{rest}"));
        (!dated.is_empty()).then(|| Self { redated: dated + rest, numbered })
    }

    /// Says so if every log has stopped growing, and a later file has been written to since.
    pub fn failure(&self, chains: &[Chain]) -> Option<String> {
        let last = chains.iter().filter(|it| !it.is_empty()).max_by_key(|it| it.last_written())?;
        let written = last.last_written();
        written.elapsed().ok().filter(|quiet| *quiet >= QUIET)?;
        let born = |path: &Path| fs::metadata(path).and_then(|it| it.created()).ok();
        let is_unread = |path: &PathBuf| {
            fs::metadata(path).is_ok_and(|file| {
                file.len() > 0
                    && file.modified().is_ok_and(|it: SystemTime| it > written)
                    && !chains.iter().any(|it| it.log == *path || it.follows(Identity::of(&file)))
            })
        };
        let redated = Matches::of(&self.redated).files.into_iter().filter(is_unread);
        let redated =
            redated.filter(|it| has_true_date(it) && (*it > last.log || born(it) > born(&last.log)));
        // One that was there while the log still grew is another worker's.
        let is_next = |path: &PathBuf| {
            born(path) >= written.checked_sub(QUIET) && fs::metadata(&last.log).is_ok_and(|it| it.len() > 0)
        };
        let numbered = self.numbered.iter().flat_map(|it| Matches::of(it).files).filter(is_unread);
        let later = redated.chain(numbered.filter(|it| is_next(it) && has_true_date(it))).next()?;
        Some(format!(
            "{} has stopped growing, and its server seems to go on in {}; give a pattern that matches both, in quotes",
            last.log.display(),
            later.display()
        ))
    }
}

/// Whether a path has a date with its full year, or else one within a day of its file's own. Other digits may be an id.
fn has_true_date(path: &Path) -> bool {
    const DAY: Duration = Duration::from_secs(86_400);
    let times = fs::metadata(path).into_iter().flat_map(|it| [it.created(), it.modified()]).flatten();
    let times = Vec::from_iter(times);
    let days = times.iter().flat_map(|time| [*time - DAY, *time, *time + DAY]);
    let days = Vec::from_iter(
        days.map(|it| humantime::format_rfc3339_seconds(it).to_string()[..10].replace('-', "")),
    );
    let is_true = |date: &str| {
        let digits = date.replace(|it: char| !it.is_ascii_digit(), "");
        let unix =
            digits.parse().ok().and_then(|it| SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(it)));
        date.contains(char::is_alphabetic) && date.contains("20")
            || digits.len() >= 8
                && digits.len() != 10
                && [0, 4].iter().any(|at| digits[*at..].starts_with("20"))
            || days.iter().any(|day| {
                day.starts_with(&digits) || digits.starts_with(day) || digits.starts_with(&day[2..])
            })
            || unix.is_some_and(|unix| {
                times.iter().any(|time| (*time - 7 * DAY..*time + 2 * DAY).contains(&unix))
            })
    };
    ANY_DATE.captures_iter(&path.to_string_lossy()).any(|it| is_true(&it[1]))
}

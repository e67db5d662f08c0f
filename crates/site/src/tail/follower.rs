//! A log and the files that it has been rotated into.
//!
//! All of them are followed at once, since a server writes to the old file until it is told to reopen.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;

use super::cursor::{self, Cursor, HEAD_BYTES, Identity};
use crate::files;

/// How long a file that has been moved away or deleted is still read, after its last line.
const LINGER: Duration = Duration::from_secs(60);

pub struct Batch {
    pub key: String,
    pub lines: Vec<u8>,
}

pub struct Follower {
    log: PathBuf,
    state: PathBuf,
    /// Oldest first.
    followed: Vec<Followed>,
    saved: Vec<Cursor>,
}

struct Followed {
    cursor: Cursor,
    /// None after a start, until the file has been found again.
    file: Option<File>,
    last_seen: Instant,
}

/// A file that is there now.
struct Found {
    file: File,
    identity: Identity,
    is_live: bool,
    /// It begins as the live file does, so `copytruncate` is making it.
    is_copy: bool,
}

impl Follower {
    /// With no saved state, begins after what the files hold; or, with `from_start`, before the live one's.
    pub fn open(log: &Path, state: &Path, from_start: bool) -> anyhow::Result<Self> {
        let cursors: Vec<Cursor> = match files::read_if_present(state)? {
            Some(json) => {
                serde_json::from_slice(&json).context("it is damaged; remove it to start afresh")?
            }
            None => {
                let old = find(log)?.into_iter().filter(|found| !(found.is_live && from_start));
                old.map(|found| Cursor::at_end(&found.file)).collect::<io::Result<_>>()?
            }
        };
        files::replace(state, &serde_json::to_vec(&cursors)?)?;
        let followed = cursors.iter().cloned().map(|cursor| Followed::new(cursor, None)).collect();
        Ok(Self { log: log.into(), state: state.into(), followed, saved: cursors })
    }

    /// The next batch. It is the same one, also after a restart, until [`Self::advance`].
    pub fn next(&mut self) -> io::Result<Option<Batch>> {
        self.survey()?;
        let unfinished = self.followed.iter().position(|followed| followed.cursor.sending_bytes > 0);
        let candidates = unfinished.map_or(0..self.followed.len(), |index| index..index + 1);
        let mut batch = None;
        for Followed { cursor, file, last_seen } in &mut self.followed[candidates] {
            let lines = file.as_ref().map_or(Ok(Vec::new()), |file| cursor.choose(file))?;
            if !lines.is_empty() {
                (batch, *last_seen) = (Some(Batch { key: cursor.key(), lines }), Instant::now());
                break;
            }
        }
        self.save()?;
        Ok(batch)
    }

    /// The last batch has been acknowledged.
    pub fn advance(&mut self) {
        self.followed.iter_mut().for_each(|followed| followed.cursor.advance());
    }

    pub fn save(&mut self) -> io::Result<()> {
        let cursors: Vec<Cursor> = self.followed.iter().map(|followed| followed.cursor.clone()).collect();
        if cursors != self.saved {
            files::replace(&self.state, &serde_json::to_vec(&cursors)?)?;
            self.saved = cursors;
        }
        Ok(())
    }

    /// Matches the cursors with the files that are there now.
    fn survey(&mut self) -> io::Result<()> {
        let mut found = find(&self.log)?;
        let mut orphans = Vec::new();
        for followed in std::mem::take(&mut self.followed) {
            let same = found.iter().position(|found| found.identity == followed.cursor.identity);
            let file = same.map(|index| &found[index].file).or(followed.file.as_ref());
            if !file.map_or(Ok(false), |file| followed.cursor.fits(file))? {
                orphans.push(followed.cursor);
            } else if let Some(index) = same {
                self.followed.push(Followed::new(followed.cursor, Some(found.remove(index).file)));
            } else if followed.last_seen.elapsed() < LINGER || followed.has_unread()? {
                self.followed.push(followed);
            }
        }
        for orphan in orphans {
            self.move_to_copy(orphan, &mut found)?;
        }
        let new = found.into_iter().filter(|found| !found.is_copy);
        self.followed.extend(new.map(|found| Followed::new(Cursor::new(found.identity), Some(found.file))));
        Ok(())
    }

    /// A cursor whose file has been truncated goes on in the copy that was made first, if there is one.
    fn move_to_copy(&mut self, mut cursor: Cursor, found: &mut Vec<Found>) -> io::Result<()> {
        if cursor.seen_bytes() == 0 {
            return Ok(());
        }
        for index in 0..found.len() {
            if cursor.follow_into(&found[index].file)? {
                self.followed.push(Followed::new(cursor, Some(found.remove(index).file)));
                return Ok(());
            }
        }
        tracing::warn!(read_bytes = cursor.seen_bytes(), "a file is gone; any lines after those are lost");
        Ok(())
    }
}

impl Followed {
    fn new(cursor: Cursor, file: Option<File>) -> Self {
        Self { cursor, file, last_seen: Instant::now() }
    }

    fn has_unread(&self) -> io::Result<bool> {
        self.file.as_ref().map_or(Ok(false), |file| Ok(!self.cursor.clone().choose(file)?.is_empty()))
    }
}

/// The log's rotated files, oldest first, and then the log itself.
fn find(log: &Path) -> io::Result<Vec<Found>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(files::parent(log))? {
        let entry = entry?;
        let is_live = Some(entry.file_name().as_os_str()) == log.file_name();
        if is_live || is_rotation(&entry.file_name(), log) {
            match File::open(entry.path()) {
                Ok(file) => {
                    found.push(Found { identity: Identity::of(&file)?, file, is_live, is_copy: false })
                }
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
    }
    found.sort_by_cached_key(|found| (found.is_live, found.file.metadata().and_then(|m| m.modified()).ok()));
    if let Some((live, rotated)) = found.split_last_mut().filter(|(last, _)| last.is_live) {
        let live_head = cursor::read(&live.file, 0, HEAD_BYTES)?;
        for rotated in rotated {
            rotated.is_copy = live_head.starts_with(&cursor::read(&rotated.file, 0, HEAD_BYTES)?);
        }
    }
    // A rename during the listing can show one file under two names.
    let mut seen = HashSet::new();
    found.retain(|found| seen.insert(found.identity));
    Ok(found)
}

/// `access.log.1` and `access.log-20270104` are rotations of `access.log`. `access.log.2.gz` is not read.
fn is_rotation(name: &OsStr, log: &Path) -> bool {
    let suffix = name.as_encoded_bytes().strip_prefix(log.file_name().unwrap_or_default().as_encoded_bytes());
    matches!(suffix, Some([b'.' | b'-', rest @ ..]) if rest.iter().all(|b| b.is_ascii_digit() || b"-_.".contains(b)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::io::Write;

    use super::*;

    /// A log, and a site that counts each key once.
    struct Bench {
        dir: tempfile::TempDir,
        taken: BTreeMap<String, Vec<u8>>,
    }

    impl Bench {
        fn new() -> Self {
            Self { dir: tempfile::tempdir().unwrap(), taken: BTreeMap::new() }
        }

        fn path(&self, name: &str) -> PathBuf {
            self.dir.path().join(name)
        }

        fn write(&self, name: &str, text: &str) {
            let mut file = File::options().create(true).append(true).open(self.path(name)).unwrap();
            file.write_all(text.as_bytes()).unwrap();
        }

        fn rename(&self, from: &str, to: &str) {
            fs::rename(self.path(from), self.path(to)).unwrap();
        }

        fn start(&self) -> Follower {
            Follower::open(&self.path("log"), &self.path("state"), false).unwrap()
        }

        fn send_one(&mut self, follower: &mut Follower) -> bool {
            follower.next().unwrap().map(|batch| self.taken.entry(batch.key).or_insert(batch.lines)).is_some()
        }

        /// Sends all there is, and gives every line that has been counted.
        fn drain(&mut self, follower: &mut Follower) -> String {
            while self.send_one(follower) {
                follower.advance();
            }
            let mut lines: Vec<_> =
                self.taken.values().flat_map(|t| str::from_utf8(t).unwrap().lines()).collect();
            lines.sort_unstable();
            lines.join(" ")
        }
    }

    #[test]
    fn old_lines_are_left_and_half_a_line_waits() {
        let mut bench = Bench::new();
        bench.write("log.1", "older\n");
        bench.write("log", "old\na");
        let mut follower = bench.start();
        bench.write("log", "1\nb");
        assert_eq!(bench.drain(&mut follower), "a1");
        bench.write("log", "2\n");
        assert_eq!(bench.drain(&mut follower), "a1 b2");
    }

    #[test]
    fn a_crash_after_sending_repeats_the_same_batch_though_the_log_has_grown() {
        let mut bench = Bench::new();
        let mut follower = bench.start();
        bench.write("log", "a\n");
        bench.send_one(&mut follower);
        bench.write("log", "b\n");
        assert_eq!(bench.drain(&mut bench.start()), "a b");
    }

    #[test]
    fn lines_written_to_the_old_file_after_a_rotation_count() {
        let mut bench = Bench::new();
        let mut follower = bench.start();
        bench.write("log", "a\n");
        bench.drain(&mut follower);
        bench.rename("log", "log.1");
        bench.write("log", "c\n");
        bench.drain(&mut follower);
        bench.write("log.1", "b\n");
        fs::remove_file(bench.path("log.1")).unwrap();
        assert_eq!(bench.drain(&mut follower), "a b c");
    }

    #[test]
    fn two_rotations_while_it_is_down_lose_nothing() {
        let mut bench = Bench::new();
        let mut follower = bench.start();
        bench.write("log", "a\n");
        bench.drain(&mut follower);
        bench.write("log", "b\n");
        bench.rename("log", "log.2");
        bench.write("log.1", "c\n");
        bench.write("log.3.gz", "compressed\n");
        bench.write("log", "d\n");
        assert_eq!(bench.drain(&mut bench.start()), "a b c d");
    }

    #[test]
    fn copying_and_truncating_doubles_nothing() {
        let mut bench = Bench::new();
        let mut follower = bench.start();
        bench.write("log", "a\n");
        bench.drain(&mut follower);
        bench.write("log.1", "a\n");
        assert_eq!(bench.drain(&mut follower), "a");
        bench.write("log.1", "b\n");
        fs::write(bench.path("log"), "c\nd\ne\n").unwrap();
        assert_eq!(bench.drain(&mut follower), "a b c d e");
    }

    #[test]
    fn a_copy_that_lacks_the_last_lines_sent_is_not_sent_again() {
        let mut bench = Bench::new();
        let mut follower = bench.start();
        let many = "a\n".repeat(HEAD_BYTES as usize);
        bench.write("log.1", &many);
        bench.write("log", &format!("{many}b\n"));
        let before = bench.drain(&mut follower);
        fs::write(bench.path("log"), "c\n").unwrap();
        assert_eq!(bench.drain(&mut follower), before + " c");
    }
}

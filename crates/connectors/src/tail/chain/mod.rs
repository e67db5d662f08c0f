//! A log and the files that it has been rotated into, each with its cursor.
//!
//! A log only grows. A cursor goes on in its own file under whatever name, or else in a copy, which may be compressed.
//! A rotation is read only if it was the log for a while in which nobody looked. If the log's cursor goes on nowhere,
//! that is a break. Whatever may have lost a line is noted in `loss`.

mod batches;
mod brought;
mod missed;
mod place;
mod search;

use std::cmp::Reverse;
use std::ops::RangeBounds;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

use safezone_ingest::LogFormat;

pub use self::place::Place;
use super::breaks::Doubt;
use super::cursor::Cursor;
use super::rotations::{Rotated, Rotation};
use super::source::{Identity, Source};
use super::timeline::Loss;

/// A server writes to the old file until it is told to reopen, so a rotated file is followed until it has been quiet
/// for this long, and has been deleted or is no longer among the newest few.
const LINGER: Duration = Duration::from_secs(60);
/// No log is rotated twice within this time.
const UNWATCHED: Duration = Duration::from_secs(2);
const NEWEST_FILES: usize = 4;
/// A log that has been quiet for this long takes little room in the state.
const OLD: Duration = Duration::from_secs(3600);

/// Says whether any other chain [claims](Chain::claims) a file.
pub type Claims<'a> = &'a dyn Fn(&Path, &Source, bool) -> bool;

pub struct Chain {
    pub log: PathBuf,
    pub format: LogFormat,
    rotated: Rotated,
    /// Its cursors are in `links`.
    place: Place,
    links: Vec<Link>,
    /// When the cursors were last matched with the files.
    surveyed: Option<Instant>,
    /// The log's identity, length and time then, and since when it has had those.
    stamp: (Option<(Identity, u64, SystemTime)>, Instant),
    /// The log's time before the last survey.
    pub written_before: SystemTime,
    /// Whether some lines may never be sent.
    pub loss: Option<Loss>,
}

struct Link {
    cursor: Cursor,
    /// None until it has been found again, after a start or a truncation.
    source: Option<Source>,
    /// Since when it has had nothing to send.
    quiet_since: Option<Instant>,
}

/// The log and the files beside it, with no rotation under way between the two.
struct Listing {
    live: Option<Source>,
    live_head: Vec<u8>,
    rotations: Vec<Rotation>,
}

impl Chain {
    pub fn new(log: PathBuf, format: LogFormat, rotated: Rotated, mut place: Place) -> Self {
        let links = std::mem::take(&mut place.cursors).into_iter().map(|it| Link::new(it, None)).collect();
        let (stamp, written_before) = ((None, Instant::now()), place.looked);
        Self { log, format, rotated, place, links, surveyed: None, stamp, written_before, loss: None }
    }

    pub fn place(&self) -> Place {
        Place { cursors: self.links.iter().map(|link| link.cursor.clone()).collect(), ..self.place.clone() }
    }

    /// Matches the cursors with the files that are there now.
    pub fn survey(&mut self, is_anothers: Claims) -> io::Result<()> {
        self.written_before = self.place.looked;
        let stamp =
            fs::metadata(&self.log).and_then(|it| Ok((Identity::of(&it), it.len(), it.modified()?))).ok();
        // A server may write to a rotated file that has had no line so far.
        let has_first_lines = |it: &Link| {
            it.cursor.is_blank()
                && it.source.as_ref().is_some_and(|it| it.known_bytes().is_ok_and(|bytes| bytes > 0))
        };
        let is_settled = self.place.undecided.is_empty() && !self.links.iter().any(has_first_lines);
        if stamp != self.stamp.0 || self.is_unwatched() || self.is_behind() {
            self.stamp = (stamp, Instant::now());
        } else if self.stamp.1.elapsed() >= UNWATCHED && is_settled {
            // Most of the files that a pattern matches are old, and cost only this much.
            self.surveyed = Some(Instant::now());
            return Ok(());
        }
        loop {
            let live = Source::open(&self.log)?;
            let identity = live.as_ref().map(|live| live.identity);
            let is_own = self.links.iter().any(|it| Some(it.cursor.identity) == identity);
            let live = live.filter(|live| is_own || !self.yields(live, is_anothers));
            let looked = live.as_ref().map(|live| live.metadata()?.modified()).transpose()?;
            let read_head = || live.as_ref().map_or(Ok(Vec::new()), Source::head);
            let earlier_head = read_head()?;
            // Truncations are looked for before copies. `copytruncate` copies first, so the copy is then there.
            self.notice_truncations()?;
            let is_whole = self.links.iter().all(|link| link.source.is_some());
            let is_unrotated =
                self.links.iter().any(|it| Some(it.cursor.identity) == identity && it.cursor.is_telling());
            if !(is_whole && is_unrotated && is_settled) {
                let since = if is_whole { self.place.looked } else { SystemTime::UNIX_EPOCH };
                let rotations =
                    self.list_rotations(live.as_ref(), since.checked_sub(LINGER).unwrap_or(since))?;
                let live_head = read_head()?;
                if !live_head.starts_with(&earlier_head)
                    || self.live_identity() != identity
                    || self.notice_truncations()?
                {
                    continue;
                }
                self.follow(Listing { live, live_head, rotations }, is_anothers)?;
                self.place.target = search::target_of(&self.log).or(self.place.target.take());
            }
            self.surveyed = Some(Instant::now());
            self.place.looked = looked.unwrap_or(self.place.looked);
            return Ok(());
        }
    }

    fn notice_truncations(&mut self) -> io::Result<bool> {
        let mut has_noticed = false;
        for link in &mut self.links {
            if let Some(source) = &mut link.source
                && !link.cursor.fits(source)?
            {
                (link.source, has_noticed) = (None, true);
            }
        }
        Ok(has_noticed)
    }

    fn follow(&mut self, mut listing: Listing, is_anothers: Claims) -> io::Result<()> {
        // A log that was emptied in place has begun again, long after its birth.
        let was_log =
            |it: &&mut Rotation| self.links.iter().any(|link| link.cursor.identity == it.source.identity);
        listing.rotations.iter_mut().filter(was_log).for_each(|it| it.made = it.modified);
        let loss = if self.is_unwatched() || self.is_behind() { Loss::Lines } else { Loss::Moment };
        let has_lost_a_file = self.has_lost_a_file(&listing)? || self.has_missed_an_unreadable_file()?;
        // A server may write on to a rotated file until a later one has been seen to have lines.
        let last_written = self.links.iter().rposition(|link| !link.cursor.is_blank()).unwrap_or(0);
        self.find_own_files(&mut listing)?;
        self.find_copies(&mut listing)?;
        self.find_appended()?;
        let doubt = self.doubt_after_log(&listing)?;
        let has_lost_lines = self.has_lost_lines(&listing) || self.has_lost_a_rotation(last_written)?;
        let live = listing.live.take().filter(|live| !self.is_followed(live));
        let live = live.map(|live| self.link_for_new_log(live, doubt, &listing.live_head)).transpose()?;
        let is_edited = self.place.recent.is_repeated_at_start_of(&listing.live_head, &self.format);
        self.adopt_missed(listing, doubt, is_anothers)?;
        let is_unbroken = live.as_ref().is_some_and(|live| live.cursor.doubt.is_none());
        if has_lost_a_file || has_lost_lines && !is_unbroken && !is_edited {
            tracing::warn!(
                log = %self.log.display(),
                "lines may be lost, since the log may have gone unseen to a file that is not among its rotations; \
                 give --rotated if they have other names or places, and let this user read them"
            );
            self.loss = self.loss.max(Some(loss));
        }
        self.links.retain(|link| link.source.is_some());
        if live.is_some() && !is_unbroken && doubt.is_some_and(Doubt::is_after_break) {
            tracing::warn!(
                "a break: the log was cut, edited or replaced, and no rotated file continues it; reading it from its \
                 start, so old lines that have no time count twice"
            );
        }
        self.links.extend(live);
        // A rotated file may be deleted before its turn comes.
        self.links.iter_mut().rev().skip(1).try_for_each(Link::look_ahead)
    }

    /// Whether a file that was found nowhere may have had unread lines, as the log always may. And if the log has gone unseen
    /// to a place that is not declared, so may its successors.
    fn has_lost_lines(&self, listing: &Listing) -> bool {
        let has_left = listing.live.as_ref().is_none_or(|live| !self.is_followed(live));
        let is_gone = |link: &Link| link.source.is_none() && !link.cursor.is_blank();
        let is_declared = |Link { cursor, .. }: &Link| {
            let mut declared = listing.rotations.iter().filter(|it| it.is_declared);
            declared.any(|it| it.source.identity == cursor.identity || cursor.may_be_copied_as(&it.head))
        };
        let is_astray =
            |log: &Link| has_left && self.is_unwatched() && !log.cursor.is_blank() && !is_declared(log);
        self.links.last().is_some_and(|log| is_gone(log) || is_astray(log))
            || self.links.iter().any(|link| is_gone(link) && link.cursor.is_behind)
    }

    /// Whether a rotated file is gone that the server may not have left, as any from the link `last_written` on. A short
    /// one may not be known in its archive, but has not been deleted while a file from before its successor is there.
    fn has_lost_a_rotation(&self, last_written: usize) -> io::Result<bool> {
        for (Link { cursor, source, .. }, next) in
            self.links.iter().zip(self.links.iter().skip(1)).skip(last_written)
        {
            let left = next.cursor.identity.born.unwrap_or(self.place.looked);
            if source.is_none()
                && !cursor.is_in_copy
                && (cursor.is_telling() || !self.has_rotation_from(..left)?)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a rotation that was written to while nobody looked cannot be opened.
    fn has_missed_an_unreadable_file(&self) -> io::Result<bool> {
        let is_missed = |path: &PathBuf| {
            fs::metadata(path).is_ok_and(|file| {
                file.is_file()
                    && file.modified().is_ok_and(|it| it > self.place.looked)
                    && Source::open(path).is_err()
            })
        };
        Ok(self.is_unwatched() && !self.links.is_empty() && self.names()?.keys().any(is_missed))
    }

    /// Whether some rotation was last modified at one of these times.
    fn has_rotation_from(&self, times: impl RangeBounds<SystemTime>) -> io::Result<bool> {
        let modified = |path| fs::metadata(path).and_then(|it| it.modified());
        Ok(self.names()?.into_keys().flat_map(modified).any(|it| times.contains(&it)))
    }

    /// Whether a log that was last seen empty may have been rotated since, to a file that is lost or is not among its rotations.
    /// New lines in it prove nothing. An older rotation does, since it shows where they go, and is deleted first.
    fn has_lost_a_file(&self, listing: &Listing) -> io::Result<bool> {
        let Some(Link { cursor, .. }) = self.links.last().filter(|log| log.cursor.is_blank()) else {
            return Ok(false);
        };
        let is_known = |it: &Rotation| {
            let mut cursors = self.links.iter().map(|link| &link.cursor);
            cursors.any(|cursor| cursor.is_telling() && cursor.may_be_in(&it.source, &it.head))
        };
        let mut declared = listing.rotations.iter().filter(|it| it.is_declared);
        let is_found = declared.clone().any(|it| it.modified >= self.place.looked && !is_known(it));
        let same = listing.live.as_ref().filter(|live| live.identity == cursor.identity);
        let modified = same.map(|live| live.metadata()?.modified()).transpose()?;
        let is_emptied = listing.live_head.is_empty() && modified > Some(self.place.looked);
        if !is_found && (is_emptied || same.is_none() && self.is_unwatched()) {
            return Ok(true);
        } else if !self.is_unwatched() || declared.any(|it| it.source.identity == cursor.identity) {
            return Ok(false);
        }
        let may_be_rotated = is_found || !listing.live_head.is_empty();
        Ok(may_be_rotated && !self.has_rotation_from(..=self.place.looked)?)
    }

    /// As if the process had been stopped for a while.
    #[cfg(test)]
    pub fn look_away(&mut self) {
        self.surveyed = None;
    }

    fn is_unwatched(&self) -> bool {
        self.surveyed.is_none_or(|at| at.elapsed() >= UNWATCHED)
    }

    fn find_own_files(&mut self, listing: &mut Listing) -> io::Result<()> {
        for Link { cursor, source, .. } in &mut self.links {
            let is_live = listing.live.as_ref().is_some_and(|live| live.identity == cursor.identity);
            if source.is_none() {
                let own = listing.rotations.iter().map(|it| &it.source).chain(&listing.live);
                if let Some(mut own) =
                    own.into_iter().find(|it| it.identity == cursor.identity).map(Source::reopen)
                    && cursor.is_held_by(&mut own)?
                {
                    *source = Some(own);
                }
            }
            if let Some(source) = source.as_ref().filter(|_| !cursor.is_telling()) {
                cursor.note_head(&if is_live { listing.live_head.clone() } else { source.head()? });
            }
        }
        Ok(())
    }

    fn find_copies(&mut self, listing: &mut Listing) -> io::Result<()> {
        // Of files that begin alike, the log's own copy is the one that was written last.
        listing.rotations.sort_by_key(|rotation| rotation.modified < self.place.looked);
        let mut surest_first = Vec::from_iter((0..self.links.len()).rev());
        surest_first.sort_by_key(|&index| Reverse(self.links[index].cursor.head_len()));
        for index in surest_first {
            if let Some((rotation, copy)) = self.fullest_copy(&self.links[index], listing)? {
                let Link { cursor, source, .. } = &mut self.links[index];
                cursor.is_continued |=
                    listing.live.as_ref().is_some_and(|live| live.identity == cursor.identity);
                (cursor.identity, cursor.is_in_copy) = (copy.identity, true);
                cursor.note_head(&rotation.head);
                *source = Some(copy);
            }
        }
        Ok(())
    }

    /// A log that was emptied may have been appended to the archive of the one before, and then goes on there.
    fn find_appended(&mut self) -> io::Result<()> {
        if let [.., Link { cursor, source: Some(archive), .. }, Link { cursor: log, source: None, .. }] =
            &mut self.links[..]
            && cursor.go_on_as(log, archive)?
        {
            self.links.pop();
        }
        Ok(())
    }

    /// The rotation in which a link that has lost its file goes on. A backup may hold its cursor too, and lack later lines.
    fn fullest_copy<'a>(
        &self,
        link: &Link,
        listing: &'a Listing,
    ) -> io::Result<Option<(&'a Rotation, Source)>> {
        let Link { cursor, source: None, .. } = link else { return Ok(None) };
        // A file with only a banner begins like every other. Its copy is the first of that length to have been written since the
        // file was last seen as the log, or else since its birth.
        let is_log = self.links.last().is_some_and(|last| std::ptr::eq(last, link));
        let since =
            cursor.identity.born.filter(|_| !is_log).unwrap_or(self.place.looked).min(self.place.looked);
        let mut fullest: Option<(&Rotation, Source)> = None;
        for rotation in &listing.rotations {
            let mut copy = rotation.source.reopen();
            if cursor.is_blank() || self.is_followed(&copy) || !cursor.is_held_by(&mut copy)? {
                continue;
            }
            let is_anothers = self.place.is_finished(&rotation.source, &rotation.head)
                || is_copy(rotation, &self.heads(listing)?);
            let is_own =
                !is_anothers || rotation.modified >= since && cursor.head_len() == rotation.head.len();
            let is_better = |(other, known): &(&Rotation, Source)| {
                let is_twin = !is_log && !cursor.is_telling() && other.head == rotation.head;
                io::Result::Ok(is_twin && rotation.modified < other.modified || goes_further(&copy, known)?)
            };
            if is_own && fullest.as_ref().map_or(Ok(true), is_better)? {
                fullest = Some((rotation, copy));
            }
        }
        Ok(fullest)
    }

    fn heads(&self, listing: &Listing) -> io::Result<Vec<Vec<u8>>> {
        self.links
            .iter()
            .flat_map(|link| &link.source)
            .map(Source::head)
            .chain([Ok(listing.live_head.clone())])
            .collect()
    }

    /// How the file that was last seen as the log has ended, should another have taken its place.
    fn doubt_after_log(&self, listing: &Listing) -> io::Result<Option<Doubt>> {
        let Some(link @ Link { cursor, .. }) = self.links.last() else { return Ok(None) };
        Ok(match cursor.doubt {
            Some(unsettled) if unsettled.is_after_break() && cursor.is_blank() => Some(unsettled),
            _ if link.has_vanished(listing, self.place.looked)? => {
                let is_same_file = listing.live.as_ref().is_some_and(|it| it.identity == cursor.identity);
                Some(if is_same_file { Doubt::AfterEmptying } else { Doubt::AfterBreak }(cursor.first_line))
            }
            _ => Some(Doubt::AfterRotation(cursor.first_line)),
        })
    }

    /// A new log is read from its start, unless it has replaced the old one and is a copy of it, as rsync makes.
    fn link_for_new_log(&mut self, mut live: Source, doubt: Option<Doubt>, head: &[u8]) -> io::Result<Link> {
        let mut cursor = Cursor::new(&live, head, doubt);
        if let Some(old) = self.links.last_mut().filter(|_| doubt.is_some_and(Doubt::is_after_break))
            && let Some(shared) = old.end_shared_with(&mut live)?.filter(Cursor::is_telling)
        {
            cursor = shared;
            (cursor.identity, cursor.doubt, cursor.is_in_copy) = (live.identity, None, false);
        }
        Ok(Link::new(cursor, Some(live)))
    }

    fn is_followed(&self, file: &Source) -> bool {
        self.links.iter().flat_map(|link| &link.source).any(|source| source.identity == file.identity)
    }

    fn live_identity(&self) -> Option<Identity> {
        fs::metadata(&self.log).ok().map(|live| Identity::of(&live))
    }

    /// Whether there is a log, or the file that last was the log is still followed.
    pub fn has_log(&self) -> bool {
        let modified = |source: &Source| source.metadata().and_then(|it| it.modified()).ok();
        self.live_identity().is_some()
            || self
                .links
                .iter()
                .filter(|link| !link.cursor.is_in_copy)
                .flat_map(|link| &link.source)
                .any(|it| modified(it) >= Some(self.place.looked))
    }

    /// Whether one of its cursors is in this file.
    pub fn follows(&self, file: Identity) -> bool {
        self.links.iter().any(|link| link.cursor.identity == file)
    }

    /// When the log had last been written to, as of the last survey.
    pub fn last_written(&self) -> SystemTime {
        self.place.looked
    }

    /// Whether it follows no file.
    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    pub fn retire_quiet_files(&mut self) -> io::Result<()> {
        if self.place.looked.elapsed().is_ok_and(|quiet| quiet >= OLD) {
            self.place.recent.forget_lines();
        }
        let (count, live) = (self.links.len(), self.live_identity());
        for index in (0..count).rev() {
            if let Link { cursor, source: Some(source), quiet_since: Some(since) } = &self.links[index]
                && since.elapsed() >= LINGER
                && !cursor.is_behind
                && Some(source.identity) != live
                && (index + NEWEST_FILES < count || source.metadata()?.nlink() == 0)
            {
                self.place.finish(source)?;
                self.links.remove(index);
            }
        }
        Ok(())
    }
}

/// Whether it may be a copy, made at any time, of a file that has one of these heads.
fn is_copy(rotation: &Rotation, heads: &[Vec<u8>]) -> bool {
    heads.iter().any(|head| head.starts_with(&rotation.head))
}

impl Link {
    fn new(cursor: Cursor, source: Option<Source>) -> Self {
        Self { cursor, source, quiet_since: None }
    }

    /// Notes if its file has lines that have not been chosen.
    fn look_ahead(&mut self) -> io::Result<()> {
        if let Some(source) = self.source.as_mut().filter(|_| !self.cursor.is_blank()) {
            self.cursor.is_behind |= !source.read_lines(self.cursor.seen_bytes())?.is_empty();
        }
        Ok(())
    }

    /// Whether its file has been deleted or truncated, and no rotation has a copy that was made about then.
    fn has_vanished(&self, listing: &Listing, looked: SystemTime) -> io::Result<bool> {
        let is_copy =
            |it: &Rotation| it.modified + LINGER >= looked && self.cursor.may_be_copied_as(&it.head);
        let links = self.source.as_ref().map(Source::metadata).transpose()?.map_or(0, |file| file.nlink());
        Ok(links == 0 && !self.cursor.is_blank() && !listing.rotations.iter().any(is_copy))
    }

    /// If its file and `copy` are the same but for the end of one, a cursor after what they share.
    fn end_shared_with(&mut self, copy: &mut Source) -> io::Result<Option<Cursor>> {
        let Some(own) = &mut self.source else {
            return Ok(self.cursor.is_held_by(copy)?.then(|| self.cursor.clone()));
        };
        shared_end(own, copy)
    }
}

/// If two files are the same but for the end of one, a cursor after what they share.
fn shared_end(own: &mut Source, copy: &mut Source) -> io::Result<Option<Cursor>> {
    let (own_end, copys_end) = (Cursor::at_end(own)?, Cursor::at_end(copy)?);
    Ok(match own_end.is_held_by(copy)? {
        true => Some(own_end),
        false => copys_end.is_held_by(own)?.then_some(copys_end),
    })
}

/// Whether a file has all the lines of another, which are more than a banner, and then some more.
fn goes_further(file: &Source, other: &Source) -> io::Result<bool> {
    let (mut file, end) = (file.reopen(), Cursor::at_end(&mut other.reopen())?);
    Ok(end.is_telling() && end.is_held_by(&mut file)? && !file.read_lines(end.seen_bytes())?.is_empty())
}

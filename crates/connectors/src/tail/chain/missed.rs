//! The files that were the log while nobody looked.

use std::{fs, io};

use super::{Chain, Claims, Link, Listing, Place, is_copy, shared_end};
use crate::tail::breaks::Doubt;
use crate::tail::cursor::Cursor;
use crate::tail::rotations::Rotation;
use crate::tail::source::{Fingerprint, HEAD_BYTES, Source};
use crate::tail::timeline::Loss;

impl Chain {
    /// Follows the files that were the log since it was last looked at: those that were made since, and copy no other.
    pub(super) fn adopt_missed(
        &mut self,
        listing: Listing,
        doubt: Option<Doubt>,
        is_anothers: Claims,
    ) -> io::Result<()> {
        let mut heads = self.heads(&listing)?;
        let mut may_be_edited = false;
        for (age, link) in self.links.iter().rev().enumerate() {
            may_be_edited |= age < 2 && link.has_vanished(&listing, self.place.looked)?;
        }
        let log_born = fs::metadata(&self.log).ok().map(|log| log.created().ok());
        let mut missed = Vec::new();
        let (older, newer): (Vec<_>, Vec<_>) =
            listing.rotations.into_iter().partition(|it| self.place.was_there(it));
        self.place.undecided.clear();
        for mut rotation in newer.into_iter().filter(|it| it.is_declared && !it.is_begun_archive()) {
            if self.is_followed(&rotation.source) || is_anothers(&rotation.path, &rotation.source, false) {
                continue;
            }
            let begins_alike =
                self.place.is_finished(&rotation.source, &rotation.head) || is_copy(&rotation, &heads);
            if begins_alike && !self.only_begins_alike(&rotation, &older, &missed)? {
                // A log that was rotated with no more than its banner may yet be written to. A copy that has just been
                // begun looks the same, but is younger than the log.
                if rotation.is_short() && log_born.is_none_or(|born| Some(rotation.made) < born) {
                    self.place.undecided.push(rotation.source.identity);
                }
                continue;
            }
            heads.push(rotation.head.clone());
            // A server that writes on at its old offset begins every file with zeros, which say nothing.
            let is_like_a_gone_one = !rotation.head.starts_with(b"\0")
                && self
                    .links
                    .iter()
                    .any(|it| it.source.is_none() && it.cursor.may_be_copied_as(&rotation.head));
            let is_stale = (is_like_a_gone_one || may_be_edited)
                && !self.place.recent.is_before(&rotation.source.last_lines()?.0, &self.format);
            if is_stale {
                // Without times, nothing shows that it is only an edited copy.
                self.loss = self.loss.max((!self.place.recent.has_times()).then_some(Loss::Lines));
                self.place.finish(&rotation.source)?;
            } else {
                let doubt = if may_be_edited || begins_alike || is_like_a_gone_one {
                    Some(Doubt::AfterBreak(None))
                } else {
                    doubt
                };
                missed.push((Cursor::new(&rotation.source, &rotation.head, doubt), rotation));
            }
        }
        missed.sort_by_key(|(_, rotation)| rotation.modified);
        let live = self.live_identity();
        let live = self
            .links
            .pop_if(|link| link.source.as_ref().map(|it| it.identity).is_some_and(|it| Some(it) == live));
        for (cursor, Rotation { source, .. }) in missed {
            self.links.push(Link::new(cursor, Some(source)));
        }
        self.links.extend(live);
        Ok(())
    }

    /// Whether a file that begins as a known one does has other lines further on. That takes reading whole files, so it
    /// is asked only if the log has gone unwatched.
    fn only_begins_alike(
        &mut self,
        rotation: &Rotation,
        older: &[Rotation],
        missed: &[(Cursor, Rotation)],
    ) -> io::Result<bool> {
        if (rotation.head.len() as u64) < HEAD_BYTES || !self.is_unwatched() {
            return Ok(false);
        }
        let (mut file, live) = (rotation.source.reopen(), Source::open(&self.log)?);
        let followed = self.links.iter().flat_map(|link| &link.source);
        let rotated = missed.iter().map(|(_, it)| it).chain(older).map(|it| &it.source);
        for other in followed.chain(&live).chain(rotated) {
            if other.head()? == rotation.head && shared_end(&mut other.reopen(), &mut file)?.is_some() {
                return Ok(false);
            }
        }
        let Place { recent, ends, .. } = &self.place;
        let (head, end) = (Fingerprint::of(&rotation.head), file.end()?);
        if !self.place.is_finished(&rotation.source, &rotation.head) {
            return Ok(true);
        } else if recent.has_times() {
            return Ok(recent.is_before(&file.last_lines()?.0, &self.format));
        }
        // Of an archive that has gone only the head is known, so without times this may be a copy of it, or be new.
        let was_compared =
            ends.iter().any(|it| it[0] == head) || older.iter().any(|it| it.head == rotation.head);
        self.loss = self.loss.max((!was_compared).then_some(Loss::Lines));
        Ok(was_compared && !ends.contains(&[head, end]))
    }
}

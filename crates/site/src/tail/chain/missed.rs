//! The files that were the log while nobody looked.

use std::{fs, io};

use super::{Chain, LINGER, Link, Listing, is_copy, shared_end};
use crate::tail::breaks::Doubt;
use crate::tail::cursor::Cursor;
use crate::tail::rotations::Rotation;
use crate::tail::source::{HEAD_BYTES, Source};

impl Chain {
    /// Follows the files that were the log since it was last looked at: those that were made since, and copy no other.
    pub(super) fn adopt_missed(&mut self, listing: Listing, doubt: Option<Doubt>) -> io::Result<()> {
        let mut heads = self.heads(&listing)?;
        let mut may_be_edited = false;
        for (age, link) in self.links.iter().rev().enumerate() {
            may_be_edited |= age < 2 && link.has_vanished(&listing, self.place.looked)?;
        }
        let log_born = fs::metadata(&self.log).ok().map(|log| log.created().ok());
        let mut missed = Vec::new();
        // `access.log.443` is another log, unless this one has been rotated to such a name.
        let takes_ports = listing.rotations.iter().any(|it| it.may_be_port && self.is_followed(&it.source));
        for mut rotation in listing.rotations.into_iter().filter(|it| takes_ports || !it.may_be_port) {
            if rotation.made < self.place.looked || self.is_followed(&rotation.source) {
                continue;
            }
            let begins_alike = self.place.is_finished(&rotation) || is_copy(&rotation, &heads);
            if begins_alike && !self.only_begins_alike(&rotation, &missed)? {
                // A log that was rotated with no more than its banner may yet be written to. A copy that has just been
                // begun looks the same, but is younger than the log.
                if rotation.is_short() && log_born.is_none_or(|born| Some(rotation.made) < born) {
                    missed.push((Cursor::at_end(&mut rotation.source)?, rotation));
                }
                continue;
            }
            heads.push(rotation.head.clone());
            if self.links.iter().any(|it| it.source.is_none() && it.cursor.may_be_copied_as(&rotation.head)) {
                self.place.finish(&rotation.head);
            } else if may_be_edited
                && !self.place.recent.is_before(&rotation.source.last_lines()?.0, &self.format)
            {
                tracing::warn!(
                    "a break: a file has been replaced by a rotated one with no later line; skipping that"
                );
                self.place.finish(&rotation.head);
            } else {
                let doubt = if may_be_edited || begins_alike { Some(Doubt::AfterBreak(None)) } else { doubt };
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
    fn only_begins_alike(&self, rotation: &Rotation, missed: &[(Cursor, Rotation)]) -> io::Result<bool> {
        if (rotation.head.len() as u64) < HEAD_BYTES || self.surveyed.is_some_and(|at| at.elapsed() < LINGER)
        {
            return Ok(false);
        }
        let (mut file, live) = (rotation.source.reopen(), Source::open(&self.log)?);
        let followed = self.links.iter().flat_map(|link| &link.source);
        for other in followed.chain(&live).chain(missed.iter().map(|(_, it)| &it.source)) {
            if other.head()? == rotation.head && shared_end(&mut other.reopen(), &mut file)?.is_some() {
                return Ok(false);
            }
        }
        // Only its head is known of a file that is done with, so nothing but a later time tells another from it.
        let recent = &self.place.recent;
        Ok(!self.place.is_finished(rotation)
            || recent.has_times() && recent.is_before(&file.last_lines()?.0, &self.format))
    }
}

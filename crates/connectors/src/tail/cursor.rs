//! How far one file has been sent, whatever it is called by now.

use std::io;

use serde::{Deserialize, Serialize};

use super::breaks::{Doubt, Recent};
use super::source::{BATCH_BYTES, Fingerprint, HEAD_BYTES, Identity, Source};
use super::timeline::Round;

/// How much of the end of what has been seen stands for it.
const END_BYTES: u64 = 1024;

/// An offset, and the fingerprints by which the file is known. It goes on in any file that has them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub identity: Identity,
    pub first_line: Option<Fingerprint>,
    /// All before this has been acknowledged.
    sent_bytes: u64,
    /// The length of the batch after that, once it has been chosen. It may have reached the site.
    sending_bytes: u64,
    /// Of the file's first `head_bytes`, or of the bytes that were seen if those are more, up to [`HEAD_BYTES`].
    head: Fingerprint,
    #[serde(default)]
    head_bytes: u64,
    /// The length and fingerprint of the last few bytes that were seen.
    #[serde(default)]
    end: Option<(u64, Fingerprint)>,
    /// Why the next lines may have been sent from another file.
    #[serde(default)]
    pub doubt: Option<Doubt>,
    /// Whether the file had more lines than have been chosen, when it was last looked at.
    #[serde(default)]
    pub is_behind: bool,
    /// Whether it is the copy of a log that was emptied, so that its last line will never get its end.
    #[serde(default)]
    pub is_continued: bool,
    /// Whether it has gone on in a copy of its file, to which no server writes.
    #[serde(default)]
    pub is_in_copy: bool,
}

impl Cursor {
    /// A cursor at the beginning of a file.
    pub fn new(source: &Source, head: &[u8], doubt: Option<Doubt>) -> Self {
        Self {
            identity: source.identity,
            first_line: Fingerprint::of_first_line(head),
            sent_bytes: 0,
            sending_bytes: 0,
            head: Fingerprint::of(head),
            head_bytes: head.len() as u64,
            end: None,
            doubt,
            is_behind: !head.is_empty(),
            is_continued: false,
            is_in_copy: false,
        }
    }

    /// A cursor after a file's last whole line.
    pub fn at_end(source: &mut Source) -> io::Result<Self> {
        let (lines, sent_bytes) = source.last_lines()?;
        let mut cursor = Self { sent_bytes, is_behind: false, ..Self::new(source, &source.head()?, None) };
        cursor.note_end(&lines);
        Ok(cursor)
    }

    /// A cursor after the last whole line among a file's first bytes.
    pub fn within(source: &mut Source, bytes: u64) -> io::Result<Self> {
        let offset = bytes.saturating_sub(BATCH_BYTES);
        let lines = source.read_lines_within(offset, bytes - offset)?;
        let mut cursor =
            Self { sent_bytes: offset + lines.len() as u64, ..Self::new(source, &source.head()?, None) };
        cursor.note_end(&lines);
        Ok(cursor)
    }

    pub fn seen_bytes(&self) -> u64 {
        self.sent_bytes + self.sending_bytes
    }

    /// Whether its file has only been seen empty, so that there is nothing to know it by.
    pub fn is_blank(&self) -> bool {
        self.first_line.is_none() && self.head_len() == 0
    }

    /// Whether so much of its file has been seen that no other would begin alike by chance, or with the same banner.
    pub fn is_telling(&self) -> bool {
        self.head_len() as u64 >= END_BYTES
    }

    /// Whether a file that has been followed still holds what this cursor has seen.
    pub fn fits(&self, source: &mut Source) -> io::Result<bool> {
        Ok(self.begins_like(&source.head()?)
            && !source.is_shorter_than(self.seen_bytes())?
            && (source.is_compressed()? || self.ends_alike(source)?))
    }

    /// The same for any file. It has to inflate a compressed one.
    pub fn is_held_by(&self, source: &mut Source) -> io::Result<bool> {
        Ok(self.fits(source)? && self.ends_alike(source)?)
    }

    /// Whether a file with this head may be a copy of the cursor's, however early it was made.
    pub fn may_be_copied_as(&self, head: &[u8]) -> bool {
        self.first_line.is_some()
            && self.first_line == Fingerprint::of_first_line(head)
            && (head.len() < self.head_len() || self.begins_like(head))
    }

    /// Whether a file with this head may be the cursor's own, or a whole copy.
    pub fn may_be_in(&self, source: &Source, head: &[u8]) -> bool {
        if self.is_blank() { source.identity == self.identity } else { self.begins_like(head) }
    }

    fn begins_like(&self, head: &[u8]) -> bool {
        head.get(..self.head_len()).map(Fingerprint::of) == Some(self.head)
            && self.first_line.is_none_or(|line| Some(line) == Fingerprint::of_first_line(head))
    }

    fn ends_alike(&self, source: &mut Source) -> io::Result<bool> {
        let Some((bytes, end)) = self.end else { return Ok(true) };
        Ok(Fingerprint::of(&source.read(self.seen_bytes().saturating_sub(bytes), bytes)?) == end)
    }

    /// The batch in flight, if it is from this file.
    pub fn sending(&self, source: &mut Source) -> io::Result<Option<Vec<u8>>> {
        (self.sending_bytes > 0).then(|| source.read(self.sent_bytes, self.sending_bytes)).transpose()
    }

    /// Chooses a batch of whole lines that have not been sent, as far as the `round` goes. It is empty if there are none.
    /// `next` is the cursor of the file that followed this one as the log.
    pub fn choose(
        &mut self,
        source: &mut Source,
        next: Option<&Self>,
        recent: &Recent,
        round: &mut Round,
    ) -> io::Result<Vec<u8>> {
        loop {
            let room_bytes = BATCH_BYTES * round.pace.room(BATCH_BYTES);
            let (mut lines, mut doubt) = (source.read_lines_within(self.sent_bytes, room_bytes)?, self.doubt);
            if next.is_some_and(|next| self.is_followed_by_copy_of(next, &lines)) {
                self.is_behind = false;
                return Ok(Vec::new());
            }
            let repeated = recent.pass_repeats(&mut doubt, &lines, round.format);
            let due = repeated + round.take(source, self.sent_bytes + repeated as u64, &lines[repeated..])?;
            let is_behind = due < lines.len() || source.known_bytes()? > self.sent_bytes + room_bytes;
            // A file that has just been emptied has not been caught up with.
            self.is_behind = is_behind || self.is_behind && !self.fits(source)?;
            lines.truncate(due);
            let mut lines = self.claim(source, lines)?;
            if lines.is_empty() {
                return Ok(lines);
            }
            self.doubt = doubt;
            self.sent_bytes += repeated as u64;
            self.sending_bytes -= repeated as u64;
            if repeated < lines.len() {
                lines.drain(..repeated);
                return Ok(lines);
            }
        }
    }

    /// Whether these further lines of an archive are those of the next file, which has been appended to it. That file was begun
    /// only once the archive had no more, so they cannot be lines of its own that happen to be alike.
    fn is_followed_by_copy_of(&self, next: &Self, lines: &[u8]) -> bool {
        self.is_in_copy && next.seen_bytes() > 0 && next.may_be_copied_as(lines)
    }

    /// Takes the place of the `next` cursor, whose file is gone, if that has been appended to this one's.
    pub fn go_on_as(&mut self, next: &Self, archive: &mut Source) -> io::Result<bool> {
        let (sent_bytes, sending_bytes) = (self.seen_bytes() + next.sent_bytes, next.sending_bytes);
        let joined = Self { sent_bytes, sending_bytes, end: next.end, is_behind: true, ..self.clone() };
        let is_appended = self.sending_bytes == 0
            && self.is_in_copy
            && self.is_followed_by_copy_of(next, &archive.read(self.sent_bytes, HEAD_BYTES)?)
            && joined.ends_alike(archive)?;
        if is_appended {
            *self = joined;
            self.note_head(&archive.head()?);
        }
        Ok(is_appended)
    }

    /// Chooses what follows the file's last newline, if that passes a test.
    pub fn choose_rest(
        &mut self,
        source: &mut Source,
        is_due: impl FnOnce(&[u8]) -> bool,
    ) -> io::Result<Vec<u8>> {
        let rest = source.read(self.sent_bytes, BATCH_BYTES)?;
        if rest.contains(&b'\n') || !is_due(&rest) {
            return Ok(Vec::new());
        }
        self.claim(source, rest)
    }

    /// Makes what has just been read the batch in flight. It gives nothing if the file has changed meanwhile.
    fn claim(&mut self, source: &mut Source, lines: Vec<u8>) -> io::Result<Vec<u8>> {
        if lines.is_empty() {
            return Ok(lines);
        }
        // A short batch alone may well be at the same place again after a cut.
        let lacking = END_BYTES.saturating_sub(lines.len() as u64).min(self.sent_bytes);
        let before = match lacking > 0 && !source.is_compressed()? {
            true => source.read(self.sent_bytes - lacking, lacking)?,
            false => Vec::new(),
        };
        // The fit is checked last, so that a truncation during the reads is not missed.
        let head = source.head()?;
        if !self.fits(source)? {
            return Ok(Vec::new());
        }
        self.sending_bytes = lines.len() as u64;
        self.note_head(&head);
        self.note_end(&[&before, last_few(&lines)].concat());
        Ok(lines)
    }

    pub fn advance(&mut self) {
        self.sent_bytes += std::mem::take(&mut self.sending_bytes);
    }

    pub fn note_head(&mut self, head: &[u8]) {
        self.first_line = Fingerprint::of_first_line(head);
        (self.head, self.head_bytes) = (Fingerprint::of(head), head.len() as u64);
    }

    fn note_end(&mut self, last_seen: &[u8]) {
        let end = last_few(last_seen);
        self.end = Some((end.len() as u64, Fingerprint::of(end)));
    }

    pub fn head_len(&self) -> usize {
        usize::try_from(self.head_bytes.max(self.seen_bytes()).min(HEAD_BYTES)).unwrap_or(usize::MAX)
    }
}

fn last_few(bytes: &[u8]) -> &[u8] {
    &bytes[bytes.len().saturating_sub(usize::try_from(END_BYTES).unwrap_or(usize::MAX))..]
}

//! How large a term's commits may be, going by how fast the store takes them.

use crate::timing::{PROMISE_MS, READ_LEASE_MS};
use crate::{Now, Term};

/// With so many changes waiting, a commit that has taken no longer than this is followed by one of twice the room, up to a bound.
pub(super) const STRETCHED_CHANGES: usize = 10_000;
const QUICK_MS: u64 = READ_LEASE_MS / 4;
const MOST_STRETCH: usize = 4;

/// A wary term begins with about 300 keys in a commit, and each that is quick makes room for this many times as much.
const WARY_BYTES: usize = 48 << 10;
const WARY_GROWTH: usize = 2;

/// It is wary for this long, and then until nothing waits.
const WARY_MS: u64 = 10_000;

#[derive(Clone, Debug)]
pub(super) struct CommitRoom {
    /// See [`crate::Bounds::commit_bytes`].
    usual: usize,
    /// That of the next commit.
    bytes: usize,
    wary_until_ms: u64,
}

impl CommitRoom {
    /// A leader whose commit stalls is replaced, and the next has the same changes to store. So a term is wary if the `last` was
    /// short. Leaders in a row then each store some of a storm, however slow the store is.
    pub fn new(now: Now, last: Term, usual: usize) -> Self {
        // A term is at least the second in which it was claimed.
        let is_wary = last.0.saturating_mul(1_000).saturating_add(PROMISE_MS) >= now.unix_ms;
        let bytes = if is_wary { usual.min(WARY_BYTES) } else { usual };
        Self { usual, bytes, wary_until_ms: now.steady_ms + WARY_MS }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The next commit has at least this much, however long the one in flight takes.
    pub fn least(&self) -> usize {
        self.bytes.min(self.usual)
    }

    pub fn most(&self) -> usize {
        self.usual.saturating_mul(MOST_STRETCH)
    }

    /// A commit has landed, and even an empty one would have taken `travel_ms`. The store stands idle from the end of each until the
    /// leader's step is over, so while it is quick, a storm gets larger ones.
    pub fn note_commit(&mut self, now: Now, took_ms: u64, travel_ms: u64, waiting: usize) {
        let (usual, bytes) = (self.usual, self.bytes);
        self.bytes = match took_ms {
            _ if waiting == 0 && now.steady_ms >= self.wary_until_ms => usual,
            _ if bytes < usual && waiting > 0 && took_ms <= QUICK_MS + travel_ms => {
                usual.min(WARY_GROWTH * bytes)
            }
            _ if bytes < usual => bytes,
            _ if waiting < STRETCHED_CHANGES => usual,
            ..=QUICK_MS => self.most().min(bytes.saturating_mul(2)),
            _ if took_ms <= 2 * QUICK_MS => bytes,
            _ => usual,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: usize = 3 << 20;

    fn at(seconds: u64) -> Now {
        Now { steady_ms: 1_000 * seconds, unix_ms: 1_000 * seconds }
    }

    #[test]
    fn only_a_term_that_follows_a_short_one_begins_with_small_commits() {
        assert_eq!(
            [90, 99].map(|last| CommitRoom::new(at(100), Term(last), USUAL).bytes()),
            [USUAL, WARY_BYTES]
        );
    }

    #[test]
    fn small_commits_grow_only_while_full_ones_are_quick() {
        let mut room = CommitRoom::new(at(100), Term(99), USUAL);
        let sizes = [(10, 0), (10, 500), (250, 500)].map(|(took_ms, waiting)| {
            room.note_commit(at(101), took_ms, 0, waiting);
            room.bytes() / WARY_BYTES
        });
        assert_eq!(sizes, [1, 2, 2]);
    }

    #[test]
    fn a_term_that_has_lasted_and_caught_up_has_the_usual_room() {
        let mut room = CommitRoom::new(at(100), Term(99), USUAL);
        room.note_commit(at(111), 10, 0, 0);
        assert_eq!(room.bytes(), USUAL);
    }
}

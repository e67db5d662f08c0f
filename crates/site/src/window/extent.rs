//! Which batches a cut names.

use safezone_protocol::Span;

/// Where a rule's windows lie in the log. Dates need not rise with positions, so these are bounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    /// The first batch that has not left every window.
    pub first: Option<u64>,
    /// The first batch that has yet to enter the newest window, since its offset has not passed.
    pub waiting: Option<u64>,
}

impl Extent {
    /// That of two stretches of the log.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self { first: earlier(self.first, other.first), waiting: earlier(self.waiting, other.waiting) }
    }

    /// That of the same batches in two windows.
    #[must_use]
    pub fn or(self, other: Self) -> Self {
        let waiting = self.waiting.zip(other.waiting).map(|(one, other)| one.max(other));
        Self { first: earlier(self.first, other.first), waiting }
    }

    /// The batches to name, in a log that has come to `position`. One that comes after a batch that is waiting can have
    /// entered only if it is backdated, and none of those is later than `last_backdated`.
    pub fn span(self, position: u64, last_backdated: u64) -> Option<Span> {
        let last = self.waiting.map_or(position, |next| next.saturating_sub(1).max(last_backdated));
        self.first.filter(|first| *first <= last).map(|first| Span { first, last })
    }
}

fn earlier(one: Option<u64>, other: Option<u64>) -> Option<u64> {
    one.into_iter().chain(other).min()
}

//! Sharing the line into this coordinator among the streams that have more to send than they may send unasked.
//!
//! Leases and other rules' answers must not wait behind those bytes, so only a window of them is on its way. It starts
//! small, and is twice the most that has ever been asked for and delivered within one slow round trip. So it soon fits a
//! fast line, and never gets far ahead of a slow one.

use std::collections::{BTreeMap, VecDeque};

use crate::message::keyed::PACKET_BYTES;
use crate::monitor::ledger::Backlog;
use crate::timing::{CUT_DEADLINE_MS, MAX_ROUND_TRIP_MS};
use crate::{Now, SiteId};

/// No less than this is asked for at a time, as each request costs two messages.
const LEAST_BYTES: u64 = 3 * PACKET_BYTES as u64;

/// The most that one site sends of one rule at first, since whatever else it has to say waits behind that on its link…
const FIRST_BYTES: u64 = 64 << 10;

/// …and how much more it may send each time that the last came promptly, up to what one message holds with ease.
const PROMPT_GROWTH: u64 = 4;
const MOST_BYTES: u64 = 4 << 20;

/// Bytes that come within this long of being asked for show what the line can carry.
const PROMPT_MS: u64 = MAX_ROUND_TRIP_MS + 50;

#[derive(Clone, Debug, Default)]
pub(super) struct Line {
    /// When each of the latest chunks was asked for, and its bytes.
    delivered: VecDeque<(u64, u64)>,
    /// The most bytes that the line has carried promptly.
    proven: u64,
    /// Whether some site had bytes to send, and the window had no room for any of them.
    is_full: bool,
    /// When that was last so.
    full_ms: u64,
    /// The sites that have bytes to send, and when the window last had no room for each.
    shut_out_ms: BTreeMap<SiteId, u64>,
}

impl Line {
    pub fn note_delivered(&mut self, chunks: Vec<(u64, u64)>) {
        self.delivered.extend(chunks);
    }

    /// How many more bytes each of these streams may send now, in a fleet of so many sites. The most urgent come first.
    pub fn share(&mut self, now: Now, backlogs: &[Backlog], sites: usize) -> Vec<u64> {
        self.delivered.retain(|(asked_ms, _)| now.steady_ms <= asked_ms + PROMPT_MS);
        self.proven = self.proven.max(self.delivered.iter().map(|(_, bytes)| bytes).sum());
        let window = (2 * self.proven).max((sites * PACKET_BYTES) as u64).max(2 * LEAST_BYTES);
        let share = (window / backlogs.len().max(1) as u64).max(LEAST_BYTES);
        let mut by_site = BTreeMap::<SiteId, u64>::new();
        for backlog in backlogs {
            // Bytes that have not moved for this long are more likely lost than slow.
            let is_moving = now.steady_ms < backlog.moved_ms + CUT_DEADLINE_MS;
            *by_site.entry(backlog.site).or_default() +=
                backlog.on_its_way.min(if is_moving { u64::MAX } else { 1 });
        }
        // A site that sends slowly keeps its bytes on their way for long. So it takes at most half of the window from the others.
        let mut taken: u64 = by_site.values().map(|bytes| (window / 2).min(*bytes)).sum();
        let grant = |backlog: &Backlog| {
            let own = by_site.entry(backlog.site).or_default();
            let of_others = taken - (window / 2).min(*own);
            let (last, asked_ms) = backlog.last;
            let earned = last * if backlog.moved_ms <= asked_ms + PROMPT_MS { PROMPT_GROWTH } else { 1 };
            let bytes = backlog.waiting.min(share).min(earned.clamp(FIRST_BYTES, MOST_BYTES));
            if backlog.on_its_way > 0 || of_others + *own + bytes > window {
                return 0;
            }
            *own += bytes;
            taken = of_others + (window / 2).min(*own);
            bytes
        };
        let grants = backlogs.iter().map(grant).collect();
        // A site's own bytes are no excuse for it, so the line is full only if some site gets no room at all.
        self.is_full = by_site.values().any(|bytes| *bytes == 0);
        self.full_ms = if self.is_full { now.steady_ms } else { self.full_ms };
        // A site that has only now announced bytes may have been held up until the line was last full.
        let shut_out_ms =
            |(site, bytes)| (site, self.shut_out_ms(site).filter(|_| bytes > 0).unwrap_or(self.full_ms));
        self.shut_out_ms = by_site.into_iter().map(shut_out_ms).collect();
        grants
    }

    /// Whether the line may be so busy that other messages are lost on it.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// When the line last had no room for a site. `None` if the site has nothing more to send.
    pub fn shut_out_ms(&self, site: SiteId) -> Option<u64> {
        self.shut_out_ms.get(&site).copied()
    }
}

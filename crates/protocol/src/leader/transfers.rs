//! Fetching the large parts of keyed rules' reports, without filling the line into this coordinator.
//!
//! The leader keeps only a window of bytes on their way. The window starts small, and is twice the most that has ever been
//! asked for and delivered within one slow round trip. So it soon fits a fast line, and never gets far ahead of a slow one.

use std::collections::{BTreeMap, VecDeque};

use crate::message::RuleIndex;
use crate::message::keyed::{Fetch, KeyedReport, PACKET_BYTES, Part, Piece};
use crate::timing::{MAX_ROUND_TRIP_MS, STALL_MS};
use crate::{Now, SiteId};

/// No less than this is asked for at a time, as each request costs two messages.
const MIN_FETCH_BYTES: usize = 3 * PACKET_BYTES;

/// The most that one site sends of one rule at first, since whatever else it has to say waits behind that on its link.
/// Of a longer part, it is then asked for as much again as it has delivered.
const MAX_FETCH_BYTES: usize = 64 << 10;

/// Bytes that come within this long of being asked for show what the line can carry.
const PROMPT_MS: u64 = MAX_ROUND_TRIP_MS + 50;

/// A site keeps no more parts of one rule than this.
const MAX_PARTS: usize = 17;

/// One site's stream for one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Source {
    /// A slow rule can wait, so it sorts last.
    pub is_slow: bool,
    pub rule: RuleIndex,
    pub site: SiteId,
}

/// One part that a site has announced.
#[derive(Clone, Debug, Default)]
struct Transfer {
    length: usize,
    received: Vec<u8>,
    /// Up to where it has been asked for, and when that was last done.
    asked: usize,
    asked_ms: u64,
    /// When the site last sent a piece, or was asked for one while it owed none.
    owed_since_ms: u64,
}

impl Transfer {
    fn owed(&self) -> usize {
        self.asked.saturating_sub(self.received.len())
    }

    fn is_on_its_way(&self, now: Now) -> bool {
        self.owed() > 0 && now.steady_ms < self.asked_ms.max(self.owed_since_ms) + STALL_MS
    }
}

/// Every part that has been announced and is not yet whole.
#[derive(Clone, Debug, Default)]
pub(super) struct Transfers {
    by_source: BTreeMap<Source, BTreeMap<Part, Transfer>>,
    /// When each of the latest pieces was asked for, and its bytes.
    delivered: VecDeque<(u64, usize)>,
    /// The most bytes that the line has carried promptly.
    proven: usize,
    /// Whether the window was too small for all that could have been asked for.
    is_full: bool,
}

impl Transfers {
    /// None are under way, on a line that is known to carry this many bytes promptly.
    pub fn new(proven: usize) -> Self {
        Self { proven, ..Self::default() }
    }

    pub fn proven(&self) -> usize {
        self.proven
    }

    /// Whether the line may be so busy with parts that other messages are lost on it.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// How many bytes of each keyed rule a site may send unasked, in a fleet of this many.
    pub fn allowance(&self, sites: usize) -> usize {
        (self.proven / sites.max(1)).clamp(PACKET_BYTES, MAX_FETCH_BYTES)
    }

    /// Takes a piece of a part of at most `max_bytes`. Gives the part once it is whole, unless it is malformed.
    pub fn take(&mut self, now: Now, source: Source, piece: &Piece, max_bytes: usize) -> Option<KeyedReport> {
        let parts = self.by_source.entry(source).or_default();
        if !(1..=max_bytes).contains(&piece.length) {
            parts.remove(&piece.part);
            return None;
        }
        if piece.bytes.is_empty() && parts.len() < MAX_PARTS {
            parts.entry(piece.part).or_insert(Transfer { length: piece.length, ..Transfer::default() });
        }
        let transfer = parts.get_mut(&piece.part).filter(|it| it.length == piece.length)?;
        let new = piece.bytes.get(transfer.received.len().checked_sub(piece.offset)?..)?;
        let new = Some(&new[..new.len().min(transfer.owed())]).filter(|new| !new.is_empty())?;
        transfer.received.extend_from_slice(new);
        transfer.owed_since_ms = now.steady_ms;
        self.delivered.push_back((transfer.asked_ms, new.len()));
        if transfer.received.len() < transfer.length {
            return None;
        }
        KeyedReport::from_bytes(&parts.remove(&piece.part)?.received)
    }

    /// Drops the parts that are no longer wanted.
    pub fn retain(&mut self, mut is_wanted: impl FnMut(Source, Part) -> bool) {
        self.by_source.retain(|source, parts| {
            parts.retain(|part, _| is_wanted(*source, *part));
            !parts.is_empty()
        });
    }

    /// What to ask for now, of a fleet of this many sites.
    pub fn fetch(&mut self, now: Now, session: u64, sites: usize) -> Vec<(SiteId, Fetch)> {
        self.delivered.retain(|(asked_ms, _)| now.steady_ms <= asked_ms + PROMPT_MS);
        self.proven = self.proven.max(self.delivered.iter().map(|(_, bytes)| bytes).sum());
        let window = (2 * self.proven).max(sites * PACKET_BYTES).max(2 * MIN_FETCH_BYTES);
        let share = (window / self.by_source.len().max(1)).max(MIN_FETCH_BYTES);
        let on_its_way = |parts: &BTreeMap<Part, Transfer>| -> usize {
            parts.values().filter(|it| it.is_on_its_way(now)).map(Transfer::owed).sum()
        };
        let mut room = window.saturating_sub(self.by_source.values().map(on_its_way).sum());
        let mut fetches = Vec::new();
        for (source, parts) in self.by_source.iter_mut().filter(|(_, parts)| on_its_way(parts) == 0) {
            let delivered: usize = parts.values().map(|it| it.received.len()).sum();
            let mut left = share.min(delivered.max(MAX_FETCH_BYTES));
            for (part, transfer) in parts {
                let start = transfer.received.len();
                let bytes = left.min(transfer.length - start);
                if bytes == 0 || bytes > room {
                    break;
                }
                if transfer.owed() == 0 {
                    transfer.owed_since_ms = now.steady_ms;
                }
                (transfer.asked, transfer.asked_ms) = (start + bytes, now.steady_ms);
                (left, room) = (left - bytes, room - bytes);
                let fetch = Fetch { session, rule: source.rule, part: *part, start, end: start + bytes };
                fetches.push((source.site, fetch));
            }
        }
        self.is_full = self.by_source.values().any(|parts| on_its_way(parts) == 0);
        fetches
    }

    /// Since when a site that has announced a part has kept the leader waiting. That is `now` while it waits its turn.
    pub fn owed_since_ms(&self, now: Now, source: Source) -> Option<u64> {
        let parts = self.by_source.get(&source).filter(|parts| !parts.is_empty())?;
        let owed = parts.values().filter(|it| it.owed() > 0).map(|it| it.owed_since_ms).max();
        Some(owed.unwrap_or(now.steady_ms))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const PART: Part = Part::Update(1);

    fn at(steady_ms: u64) -> Now {
        Now { steady_ms, unix_ms: steady_ms }
    }

    fn source(site: SiteId) -> Source {
        Source { is_slow: false, rule: 0, site }
    }

    fn piece(length: usize, wanted: Range<usize>) -> Piece {
        Piece { part: PART, length, offset: wanted.start, bytes: vec![0; wanted.len()] }
    }

    /// 800 sites that are 100 ms away each announce 50 kB. Gives the time until all have come, and the longest queue.
    fn gather(bytes_per_ms: usize) -> (u64, u64) {
        let (mut transfers, mut longest_ms) = (Transfers::default(), 0);
        let mut on_the_line = VecDeque::<(u64, SiteId, Range<usize>)>::new();
        for site in (0..800).map(SiteId) {
            transfers.take(at(0), source(site), &piece(50_000, 0..0), usize::MAX);
        }
        let mut free_us = 0;
        for ms in (0..).step_by(10) {
            while let Some((_, site, wanted)) = on_the_line.pop_front_if(|(due_us, ..)| *due_us <= ms * 1_000)
            {
                transfers.take(at(ms), source(site), &piece(50_000, wanted), usize::MAX);
            }
            transfers.retain(|_, _| true);
            if transfers.by_source.is_empty() {
                return (ms, longest_ms);
            }
            for (site, Fetch { start, end, .. }) in transfers.fetch(at(ms), 0, 800) {
                free_us = free_us.max((ms + 100) * 1_000) + ((end - start) * 1_000 / bytes_per_ms) as u64;
                longest_ms = longest_ms.max(free_us / 1_000 - ms - 100);
                on_the_line.push_back((free_us, site, start..end));
            }
        }
        unreachable!("the times do not end")
    }

    #[test]
    fn a_slow_line_is_kept_busy_and_its_queue_short() {
        let (total_ms, queue_ms) = gather(4_000);
        assert!(total_ms < 10_500 && queue_ms < 400, "{total_ms} ms, with a queue of {queue_ms}");
    }

    #[test]
    fn a_fast_line_is_soon_used_in_full() {
        let (total_ms, _) = gather(125_000);
        assert!(total_ms < 800, "{total_ms} ms");
    }

    #[test]
    fn a_site_cannot_send_more_than_it_was_asked_for() {
        let (mut transfers, site) = (Transfers::default(), source(SiteId(0)));
        transfers.take(at(0), site, &piece(1 << 20, 0..0), usize::MAX);
        let asked = transfers.fetch(at(0), 0, 1)[0].1.end;
        transfers.take(at(0), site, &piece(1 << 20, 0..1 << 20), usize::MAX);
        assert_eq!(transfers.by_source[&site][&PART].received.len(), asked);
    }
}

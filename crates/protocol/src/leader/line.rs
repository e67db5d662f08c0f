//! Sharing the line into this coordinator among the streams that have more to send than they may send unasked.
//!
//! Leases and other rules' answers must not wait behind those bytes, so only a window of them is on its way. It starts
//! small, and is twice the most that has ever been asked for and delivered within one slow round trip. So it soon fits a
//! fast line, and never gets far ahead of a slow one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::message::ledger::PACKET_BYTES;
use crate::monitor::ledger::{Allowance, Backlog};
use crate::timing::{CUT_DEADLINE_MS, MAX_ROUND_TRIP_MS, PROMISE_MS};
use crate::{Now, SiteId};

/// No less than this is asked for at a time, as each request costs two messages.
const LEAST_BYTES: u64 = 3 * PACKET_BYTES as u64;

const SPARE_BYTES: u64 = 256;

/// The most that one site sends of one rule at first, since whatever else it has to say waits behind that on its link…
const FIRST_BYTES: u64 = 64 << 10;

/// …and how much more it may send each time that the last came promptly, up to what one message holds with ease.
const PROMPT_GROWTH: u64 = 4;
const MOST_BYTES: u64 = 4 << 20;

/// Bytes that come within this long of being asked for show what the line can carry.
const PROMPT_MS: u64 = MAX_ROUND_TRIP_MS + 50;

/// That allows for steps of this length.
const USUAL_STEP_MS: u64 = 20;

/// The window is shared among up to this many streams at a time, or one for each site.
const SHARING_STREAMS: usize = 64;

/// What cannot wait its turn may take this many times what the line has carried promptly, which takes it a second.
const URGENT_TIMES_PROVEN: u64 = 4;

/// So many bytes may be asked for again early on any line.
const LEAST_COPIED_BYTES: u64 = 48 << 10;

/// Any line is taken to carry this much promptly, except as a term begins, when every site has something to say, and for as
/// long afterward as it is seen to be slow.
const LEAST_PROVEN_BYTES: u64 = 16 << 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Line {
    /// While it `may_be_narrow`, the next stream gets room only then, or once bytes have come.
    next_turn_ms: u64,
    /// Whether its window is so small that the line's queue may not hold that at once. A packet that is lost there costs
    /// more than a round trip, so the window is spread over one.
    may_be_narrow: bool,
    /// When it was first shared out.
    first_ms: Option<u64>,
    /// The same for the last time, and about how long the leader's steps have lately taken.
    last_ms: Option<u64>,
    step_ms: u64,
    /// Until then, bytes that have not come are taken to be slow, since others have been.
    slow_until_ms: u64,
    /// The bytes that have lately been asked for again, and until when they count.
    copied: (u64, u64),
    /// When each of the latest chunks was asked for, and its bytes.
    delivered: VecDeque<(u64, u64)>,
    /// The most bytes that the line has carried promptly.
    proven: u64,
    /// Whether some site had bytes to send, and the window had no room for them.
    is_full: bool,
    /// When that was last so.
    full_ms: u64,
    /// The sites that have bytes to send, and when the window last had no room for each.
    shut_out_ms: BTreeMap<SiteId, u64>,
}

impl Line {
    /// Each chunk has when it was asked for, and its bytes.
    pub fn note_delivered(&mut self, now: Now, chunks: Vec<(u64, u64)>) {
        if chunks.iter().any(|(asked_ms, _)| now.steady_ms > asked_ms + 2 * PROMPT_MS) {
            self.slow_until_ms = now.steady_ms + CUT_DEADLINE_MS;
        }
        for (mut asked_ms, bytes) in chunks {
            // A single byte is only the herald of a chunk.
            self.next_turn_ms = if bytes > 1 { 0 } else { self.next_turn_ms };
            // Chunks that were asked for in turn count for longer, or else a distant fleet's window would never grow.
            if self.may_be_narrow && now.steady_ms <= asked_ms + PROMPT_MS {
                asked_ms = asked_ms.max(now.steady_ms.saturating_sub(MAX_ROUND_TRIP_MS / 4));
            }
            self.delivered.push_back((asked_ms, bytes));
        }
    }

    /// How many more bytes each of these streams may send now, in a fleet of so many sites. The most urgent come first.
    pub fn share(&mut self, now: Now, backlogs: &[Backlog], sites: usize) -> Vec<u64> {
        let prompt_ms = self.prompt_ms(now);
        self.delivered.retain(|(asked_ms, _)| now.steady_ms <= asked_ms + prompt_ms);
        self.proven = self.proven.max(self.delivered.iter().map(|(_, bytes)| bytes).sum());
        if now.steady_ms >= self.slow_until_ms.max(*self.first_ms.get_or_insert(now.steady_ms)) + PROMISE_MS {
            self.proven = self.proven.max(LEAST_PROVEN_BYTES);
        }
        let window = (2 * self.proven).max((sites * PACKET_BYTES) as u64).max(2 * LEAST_BYTES);
        // In a large fleet the rules take turns, which spares messages.
        let share = (window / backlogs.len().clamp(1, sites.max(SHARING_STREAMS)) as u64).max(LEAST_BYTES);
        let mut by_site = BTreeMap::<SiteId, u64>::new();
        for backlog in backlogs {
            // Bytes that have not moved for this long are more likely lost than slow.
            let is_moving = now.steady_ms < backlog.moved_ms + CUT_DEADLINE_MS;
            *by_site.entry(backlog.site).or_default() +=
                backlog.on_its_way.min(if is_moving { u64::MAX } else { 1 });
        }
        // A site that sends slowly keeps its bytes on their way for long. So it takes at most half of the window from the others.
        let mut taken: u64 = by_site.values().map(|bytes| (window / 2).min(*bytes)).sum();
        let mut held_back = BTreeSet::new();
        let grant = |backlog: &Backlog| {
            let own = by_site.entry(backlog.site).or_default();
            let of_others = taken - (window / 2).min(*own);
            let (last, asked_ms) = backlog.last;
            let earned = last * if backlog.moved_ms <= asked_ms + prompt_ms { PROMPT_GROWTH } else { 1 };
            // The site may have written a little more by the time that it hears of this.
            let with_more = backlog.waiting + SPARE_BYTES;
            let bytes = with_more.min(share).min(earned.clamp(FIRST_BYTES, MOST_BYTES));
            let fits = of_others + *own + bytes <= window;
            if backlog.on_its_way == 0 && (!fits || share < with_more) && of_others > window / 2 {
                held_back.insert(backlog.site);
            }
            if backlog.on_its_way > 0 || !fits {
                return 0;
            }
            *own += bytes;
            taken = of_others + (window / 2).min(*own);
            bytes
        };
        let mut grants = Vec::from_iter(backlogs.iter().map(grant));
        // Any more than this would be late on such a line anyway, and a fast one must be found out at once.
        let could_be_in_time = backlogs.iter().fold(0, |sum, it| it.waiting.saturating_add(sum))
            <= window * PROMISE_MS / PROMPT_MS;
        self.may_be_narrow = window < 2 * LEAST_PROVEN_BYTES && could_be_in_time;
        if self.may_be_narrow {
            self.spread(now, backlogs.iter().zip(&mut grants), window);
        }
        // A site's own bytes are no excuse for it. It is held back if it gets no room at all, or if one of its streams
        // gets too little while other sites take most of the window.
        held_back.extend(by_site.iter().filter(|(_, bytes)| **bytes == 0).map(|(site, _)| *site));
        self.is_full = !held_back.is_empty();
        self.full_ms = if self.is_full { now.steady_ms } else { self.full_ms };
        // A site that has only now announced bytes may have been held up until the line was last full.
        let shut_out_ms = |site| {
            (site, self.shut_out_ms(site).filter(|_| !held_back.contains(&site)).unwrap_or(self.full_ms))
        };
        self.shut_out_ms = by_site.into_keys().map(shut_out_ms).collect();
        grants
    }

    /// Takes back the grants whose turn has yet to come.
    fn spread<'a>(
        &mut self,
        now: Now,
        grants: impl Iterator<Item = (&'a Backlog, &'a mut u64)>,
        window: u64,
    ) {
        for (backlog, bytes) in grants.filter(|(_, bytes)| **bytes > 0) {
            if now.steady_ms < self.next_turn_ms {
                *bytes = 0;
            } else {
                // A stream's first packet needs no grant, but waits for the rest.
                let withheld = if backlog.last.0 == 0 { PACKET_BYTES as u64 } else { 0 };
                self.next_turn_ms = now.steady_ms + (*bytes + withheld) * PROMPT_MS / window;
            }
        }
    }

    /// An order leaves at the end of a step, and its answer waits for the end of another. Neither is the line's doing.
    fn prompt_ms(&mut self, now: Now) -> u64 {
        let gap_ms = now.steady_ms - self.last_ms.replace(now.steady_ms).unwrap_or(now.steady_ms);
        self.step_ms = gap_ms.min(PROMPT_MS).max(self.step_ms.saturating_sub(gap_ms / 8));
        PROMPT_MS + 2 * self.step_ms.saturating_sub(USUAL_STEP_MS)
    }

    /// Some streams' orders and answers have had to wait for this long.
    pub fn allow_for_step(&mut self, step_ms: u64) {
        self.step_ms = self.step_ms.max(step_ms.min(PROMPT_MS));
    }

    /// The equal part of each of so many sites.
    pub fn allowance(&self, sites: usize) -> Allowance {
        let sites = sites.max(1) as u64;
        let urgent = URGENT_TIMES_PROVEN * self.proven / sites;
        Allowance { standing: (self.proven / sites).min(FIRST_BYTES), urgent: urgent.min(MOST_BYTES) }
    }

    /// Whether to ask again, this early, for bytes that may only be slow. It may come through a standby, ahead of the
    /// leader's heartbeats. A rule that is not urgent can wait and see, unless it is just a packet.
    pub fn afford_copy(&mut self, now: Now, bytes: u64, is_urgent: bool) -> bool {
        let (spent, until_ms) = &mut self.copied;
        if now.steady_ms >= *until_ms {
            (*spent, *until_ms) = (0, now.steady_ms + CUT_DEADLINE_MS);
        }
        let most = (URGENT_TIMES_PROVEN * self.proven).clamp(LEAST_COPIED_BYTES, MOST_BYTES / 2);
        let may = (is_urgent || bytes <= PACKET_BYTES as u64)
            && !self.is_full
            && now.steady_ms >= self.slow_until_ms
            && *spent + bytes <= most;
        *spent += if may { bytes } else { 0 };
        may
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

#[cfg(test)]
mod tests {
    use super::*;

    fn at(steady_ms: u64) -> Now {
        Now { steady_ms, unix_ms: steady_ms }
    }

    fn backlog(site: u32, waiting: u64) -> Backlog {
        Backlog { site: SiteId(site), waiting, on_its_way: 0, last: (0, 0), moved_ms: 0 }
    }

    /// So many sites that are 100 ms away each announce so many bytes. Gives the time until all have come, and the
    /// longest queue.
    fn gather(line: Line, announced: (u32, u64), bytes_per_ms: u64) -> (u64, u64) {
        gather_in_steps(line, announced, bytes_per_ms, 10)
    }

    /// The same for a leader whose steps take this long. Its orders leave at their ends.
    fn gather_in_steps(
        mut line: Line,
        (sites, bytes): (u32, u64),
        bytes_per_ms: u64,
        step_ms: u64,
    ) -> (u64, u64) {
        let mut backlogs = Vec::from_iter((0..sites).map(|site| backlog(site, bytes)));
        let (mut on_the_line, mut free_us, mut longest_ms) = (VecDeque::<(u64, SiteId)>::new(), 0, 0);
        for ms in (0..).step_by(step_ms.try_into().unwrap()) {
            while let Some((_, site)) = on_the_line.pop_front_if(|(due_us, _)| *due_us <= ms * 1_000) {
                let backlog = backlogs.iter_mut().find(|it| it.site == site).unwrap();
                line.note_delivered(at(ms), vec![(backlog.last.1, std::mem::take(&mut backlog.on_its_way))]);
                backlog.moved_ms = ms;
            }
            backlogs.retain(|it| it.waiting + it.on_its_way > 0);
            if backlogs.is_empty() {
                return (ms, longest_ms);
            }
            let grants = line.share(at(ms), &backlogs, sites as usize);
            for (it, bytes) in backlogs.iter_mut().zip(grants).filter(|(_, bytes)| *bytes > 0) {
                // A grant has some bytes to spare.
                let bytes = bytes.min(it.waiting);
                *it = Backlog {
                    waiting: it.waiting - bytes,
                    on_its_way: bytes,
                    last: (bytes, ms),
                    moved_ms: ms,
                    ..*it
                };
                free_us = free_us.max((ms + step_ms + 90) * 1_000) + bytes * 1_000 / bytes_per_ms;
                longest_ms = longest_ms.max(free_us / 1_000 - ms - 100);
                on_the_line.push_back((free_us, it.site));
            }
        }
        unreachable!("the times do not end")
    }

    #[test]
    fn a_slow_line_is_kept_busy_and_its_queue_short() {
        let (total_ms, queue_ms) = gather(Line::default(), (800, 50_000), 4_000);
        assert!(total_ms < 10_500 && queue_ms < 400, "{total_ms} ms, with a queue of {queue_ms}");
    }

    #[test]
    fn a_small_fleets_first_bytes_do_not_queue_on_a_narrow_line() {
        let (_, queue_ms) = gather(Line::default(), (12, 1_000), 90);
        assert!(queue_ms < 50, "{queue_ms} ms");
    }

    #[test]
    fn a_small_fleet_soon_uses_a_fast_line_too() {
        let (total_ms, _) = gather(Line::default(), (12, 30_000), 125_000);
        assert!(total_ms < 800, "{total_ms} ms");
    }

    #[test]
    fn a_fast_line_is_soon_used_in_full() {
        let (total_ms, _) = gather(Line::default(), (800, 50_000), 125_000);
        assert!(total_ms < 800, "{total_ms} ms");
    }

    #[test]
    fn a_site_on_a_fast_line_sends_a_storm_in_two_round_trips() {
        let (total_ms, _) = gather(Line { proven: 1 << 20, ..Line::default() }, (1, 320_000), 125_000);
        assert!(total_ms < 300, "{total_ms} ms");
    }

    #[test]
    fn a_leaders_own_long_steps_do_not_keep_a_fast_line_narrow() {
        let (total_ms, _) = gather_in_steps(Line::default(), (800, 300_000), 125_000, 100);
        assert!(total_ms < 4_000, "{total_ms} ms");
    }

    #[test]
    fn a_site_whose_last_rule_waits_for_room_is_excused_although_its_first_has_some() {
        let mut backlogs = Vec::from_iter((0..10).flat_map(|_| 0..100).map(|site| backlog(site, 1 << 20)));
        let mut line = Line { proven: 1 << 20, ..Line::default() };
        let grants = line.share(at(0), &backlogs, 100);
        assert!(grants[..100].iter().all(|bytes| *bytes > 0));
        backlogs.iter_mut().zip(grants).for_each(|(it, bytes)| it.on_its_way = bytes);
        line.share(at(1_000), &backlogs, 100);
        assert!((0..100).all(|site| line.shut_out_ms(SiteId(site)) == Some(1_000)));
    }

    #[test]
    fn one_site_cannot_fill_the_line_however_many_rules_it_announces_bytes_for() {
        let (mut line, mut backlogs) = (Line::default(), vec![backlog(0, 1 << 20); 9]);
        let grants = line.share(at(0), &backlogs, 3);
        backlogs.iter_mut().zip(grants).for_each(|(it, bytes)| it.on_its_way = bytes);
        assert!(!line.is_full());
        backlogs.push(backlog(1, 50_000));
        assert!(line.share(at(10), &backlogs, 3)[9] > 0);
    }
}

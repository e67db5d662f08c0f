//! Telling a backlog from the old records that steady input always has, such as timeouts that are dated by their start.
//!
//! Unless somebody has asked for a check of ages, old records are left out only while they are most of the input. Only then
//! do the site's rules say so.

use std::collections::VecDeque;

use safezone_protocol::TICK_MS;
use safezone_protocol::timing::LATE_SPAN_TICKS;

/// For each of the last few seconds, how many records were old, and how many there were in all.
#[derive(Default)]
pub struct Backlog(VecDeque<(u64, usize, usize)>);

impl Backlog {
    /// Notes a batch, and says whether its old records are part of a backlog.
    pub fn includes(&mut self, now_ms: u64, old: usize, all: usize) -> bool {
        let second = now_ms / 1000;
        self.0.retain(|(then, ..)| second < then + LATE_SPAN_TICKS * TICK_MS / 1000);
        match self.0.back_mut().filter(|(then, ..)| *then >= second) {
            Some(last) => *last = (last.0, last.1 + old, last.2 + all),
            None => self.0.push_back((second, old, all)),
        }
        let (old, all) = self.0.iter().fold((0, 0), |(old, all), it| (old + it.1, all + it.2));
        2 * old > all
    }
}

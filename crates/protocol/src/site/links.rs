//! Getting a site's reports to the leader, whichever links work.
//!
//! The leader does not acknowledge the reports that it expects, as that would double the traffic. So a site cannot
//! tell that the leader has been paused, and its idle links to the standbys may be half open, in which case no new
//! leader can reach it. It therefore sends one such report in each heartbeat interval through a standby, taking them
//! in turn. That costs no message, and a dead link fails and is dialed again.
//! See `sites_find_the_new_leader_when_their_idle_links_died_and_the_old_one_is_paused`.

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64;

use crate::message::route::Route;
use crate::timing::{PATIENCE_MS, Schedule};
use crate::{CoordinatorId, Now, TICK_MS, Tick};

/// Retries slow down to this. A leader that appears later speaks first.
const MAX_WAIT_MS: u64 = 16 * PATIENCE_MS;

/// A report that a standby does not pass on is asked for again within this long. A short lease has no room for that.
const PROBE_WITHIN_MS: u64 = 1_000;

/// For this many of such a standby's turns the report goes to the leader as well, since a lost one costs several messages.
const SUSPECT_TURNS: u32 = 10;

/// The first time, it is only this many. A lost packet looks the same to the site, and is far more common.
const FIRST_SUSPECT_TURNS: u32 = 1;

#[derive(Clone, Debug, Default)]
pub(super) struct Links {
    links: BTreeSet<CoordinatorId>,
    pub leader: Option<CoordinatorId>,
    route: Route,
    unacked: Option<Unacked>,
    last_test: Option<LinkTest>,
    /// Spreads the sites' tests over the beats and the standbys. All at once they would queue on one link between coordinators.
    phase: u64,
    /// The standbys that have lost a report or the lead, as a paused one does, and for how many more of their turns.
    suspects: BTreeMap<CoordinatorId, u32>,
}

/// A report that was sent through a standby in order to test that link.
#[derive(Clone, Copy, Debug)]
struct LinkTest {
    standby: CoordinatorId,
    beat: Tick,
    sent_ms: u64,
    /// For how many turns the standby is suspect if the report is lost.
    suspect_turns: u32,
}

#[derive(Clone, Copy, Debug)]
struct Unacked {
    number: u64,
    retry_ms: u64,
    wait_ms: u64,
}

impl Links {
    /// `seed` differs from site to site.
    pub fn new(seed: u64) -> Self {
        Self { phase: xxh3_64(&seed.to_le_bytes()) >> u32::BITS, ..Self::default() }
    }

    pub fn set_link(&mut self, now: Now, coordinator: CoordinatorId, up: bool) {
        if !up {
            self.links.remove(&coordinator);
            return;
        }
        self.links.insert(coordinator);
        self.suspects.remove(&coordinator);
        if self.leader == Some(coordinator) {
            self.route.heard(now, None);
        }
    }

    /// This coordinator leads. The last leader may be paused.
    pub fn follow(&mut self, leader: CoordinatorId) {
        let deposed = self.leader.replace(leader).filter(|old| *old != leader);
        self.suspects.extend(deposed.map(|old| (old, SUSPECT_TURNS)));
    }

    /// The leader's message has come on this link.
    pub fn heard(&mut self, now: Now, link: CoordinatorId) {
        self.route.heard(now, (self.leader != Some(link)).then_some(link));
    }

    /// The link that is known to reach the leader, or else all of them.
    ///
    /// A direct link that seems to be up is used beside a relay, until it either works again or shows that it is dead.
    pub fn usual_links(&self) -> Vec<CoordinatorId> {
        match self.route.via.or(self.leader).filter(|link| self.links.contains(link)) {
            Some(way) => {
                self.links.iter().copied().filter(|link| *link == way || Some(*link) == self.leader).collect()
            }
            None => self.all_links(),
        }
    }

    /// The links for a report that the leader expects at `beat`, and that holds nothing urgent.
    pub fn routine_links(
        &mut self,
        now: Now,
        beat: Tick,
        schedule: Schedule,
        lease_ms: u64,
    ) -> Vec<CoordinatorId> {
        let usual = self.usual_links();
        let is_direct = self.leader.is_some_and(|leader| usual == [leader]);
        let turn_at = |beat: Tick| (beat.0 + self.phase) / schedule.heartbeat_ticks;
        let is_due = self.last_test.is_none_or(|test| turn_at(beat) > turn_at(test.beat));
        let has_room = schedule.heartbeat_ticks * TICK_MS + PROBE_WITHIN_MS <= lease_ms;
        let last = self.last_test.map(|test| test.standby);
        let standbys = self.links.iter().copied().filter(|link| Some(*link) != self.leader);
        let count = standbys.clone().count().max(1) as u64;
        let first =
            || (0..).zip(standbys.clone()).find(|(nth, _)| *nth == self.phase % count).map(|(_, it)| it);
        let next = last.map_or_else(first, |last| standbys.clone().min_by_key(|link| *link <= last));
        let Some(standby) = next.filter(|_| is_direct && is_due && has_room) else { return usual };
        let turns = self.suspects.remove(&standby);
        let suspect_turns = if turns.is_some() { SUSPECT_TURNS } else { FIRST_SUSPECT_TURNS };
        self.last_test = Some(LinkTest { standby, beat, sent_ms: now.steady_ms, suspect_turns });
        let Some(turns) = turns.and_then(|turns| turns.checked_sub(1)) else { return vec![standby] };
        self.suspects.insert(standby, turns);
        [usual, vec![standby]].concat()
    }

    /// The leader has asked where this site stands, perhaps because a standby has lost a report.
    pub fn probed(&mut self, now: Now) {
        if let Some(test) = self.last_test.filter(|test| now.steady_ms < test.sent_ms + PROBE_WITHIN_MS) {
            self.suspects.insert(test.standby, test.suspect_turns);
        }
    }

    pub fn all_links(&self) -> Vec<CoordinatorId> {
        self.links.iter().copied().collect()
    }

    /// A report that the leader is not expecting has been sent.
    pub fn await_ack(&mut self, now: Now, number: u64) {
        self.unacked = Some(Unacked { number, retry_ms: now.steady_ms + PATIENCE_MS, wait_ms: PATIENCE_MS });
    }

    /// Whether a report awaits its acknowledgement, and has not had to be repeated yet.
    pub fn has_just_reported(&self) -> bool {
        self.unacked.is_some_and(|unacked| unacked.wait_ms == PATIENCE_MS)
    }

    pub fn acked(&mut self, number: u64) {
        self.unacked.take_if(|unacked| unacked.number <= number);
    }

    pub fn retry_ms(&self) -> Option<u64> {
        self.unacked.map(|unacked| unacked.retry_ms)
    }

    /// Whether it is time to say everything again, on every link.
    pub fn take_retry(&mut self, now: Now) -> bool {
        let Some(unacked) = self.unacked.as_mut().filter(|unacked| unacked.retry_ms <= now.steady_ms) else {
            return false;
        };
        unacked.wait_ms = (2 * unacked.wait_ms).min(MAX_WAIT_MS);
        unacked.retry_ms = now.steady_ms + unacked.wait_ms;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::Distance;

    /// How many of 12 heartbeats go to the leader as well as to the one standby, if the leader asks again for the first
    /// `lost` of those that do not.
    fn doubled_heartbeats(mut lost: usize) -> usize {
        let (mut links, schedule) = (Links::default(), Schedule::new(10_000, Distance::default()));
        let at = |tick: Tick| Now { steady_ms: tick.end_ms(), unix_ms: tick.end_ms() };
        [0, 1].into_iter().for_each(|id| links.set_link(at(Tick(0)), CoordinatorId(id), true));
        links.follow(CoordinatorId(0));
        let is_doubled = |beat: &Tick| {
            let is_doubled = links.routine_links(at(*beat), *beat, schedule, 10_000).len() == 2;
            if !is_doubled && lost > 0 {
                lost -= 1;
                links.probed(at(*beat + 4));
            }
            is_doubled
        };
        (1..=12).map(|turn| Tick(turn * schedule.heartbeat_ticks)).filter(is_doubled).count()
    }

    #[test]
    fn one_late_heartbeat_costs_one_copy_and_a_standby_that_loses_two_is_long_suspect() {
        assert_eq!([0, 1, 2].map(doubled_heartbeats), [0, 1, 10]);
    }
}

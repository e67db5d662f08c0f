//! A coordinator's clock: it takes the fleet's time when it starts, and then keeps it.
//!
//! Only a majority moves it, and the coordinator itself always has a vote. So no one site can, whatever it says.

use std::collections::BTreeMap;

use super::reading::{LastReading, OffsetBounds};
use super::{BORROW_AHEAD_MS, Clock, DEADBAND_MS, Purpose, Reading, TOLERANCE_MS};
use crate::{CoordinatorId, MachineTime, SiteId};

/// A coordinator that starts waits this long for most of the fleet. Then it goes by the nodes that it has heard.
const WAIT_MS: u64 = 1_000;

/// How often coordinators tell each other the time, and how often one that does not know it asks.
const TELL_MS: u64 = 1_000;
const ASK_MS: u64 = 100;

/// A reading counts for this long: three of a site's.
const VOTE_MS: u64 = 180_000;

/// A coordinator that is set steps forward only if most nodes are this far ahead. They may be up to half as far ahead
/// just because it is slewing back, and has not corrected them yet.
const CATCH_UP_MS: i64 = 3 * TOLERANCE_MS;

/// A time that is doubtful puts a term no further ahead than this: a year.
const UNCONFIRMED_AHEAD_MS: u64 = 365 * 86_400_000;

/// A wall clock that is past the year 2200 is wrong, and a term that was named after it would leave few later ones.
const ABSURD_MS: u64 = 230 * UNCONFIRMED_AHEAD_MS;

/// The fleet's time moves toward the wall clocks by this many microseconds in each millisecond. That is ten times a
/// poor crystal's drift, and slow enough for a site that is corrected once a minute to stay within the tolerance.
const STEERING_RATE: i64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Node {
    Site(SiteId),
    Peer(CoordinatorId),
}

/// What the store says of the fleet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KnownFleet {
    /// How many sites and coordinators it has.
    pub nodes: usize,
    /// Whether it has only this coordinator.
    pub is_lone: bool,
    /// An instant that its time has passed.
    pub last_ms: u64,
    /// The second that its last term is named after, as an instant.
    pub term_ms: u64,
}

/// What another node's last reading said.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Vote {
    time: OffsetBounds,
    wall: OffsetBounds,
    is_of_site: bool,
    is_set: bool,
    heard: LastReading,
    until_ms: u64,
}

impl Vote {
    /// Whether it wins a tie with this machine's wall clock. Nothing tells which is right, but a site may have sealed the
    /// ticks between the two, and would have nothing to report for as long as it was set back.
    fn is_a_little_ahead(&self, machine: MachineTime) -> bool {
        let leads_by = |ms| self.time.ahead_of(machine.wall_offset_ms() + ms).is_some();
        self.is_of_site && leads_by(TOLERANCE_MS) && !leads_by(BORROW_AHEAD_MS)
    }
}

/// The fleet's time at one coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CoordinatorClock {
    clock: Clock,
    /// Whether the time is the fleet's. From then on the clock never goes back.
    is_set: bool,
    /// Whether it goes by the word of a minority until more are heard. It leads on that time, but tells it to nobody.
    is_borrowed: bool,
    /// Whether it goes by its own wall clock, which no other node has confirmed. It leads on that time too, and tells it to nobody.
    /// It goes on leading while sites correct it, which takes seconds over a slow link.
    is_presumed: bool,
    /// The later of its own time and that of the only site, if the earlier was preferred with nothing to tell which is right.
    overruled_ms: u64,
    /// The offset of a clock that would only now show the store's last time. One that is behind that is wrong.
    floor_ms: i64,
    lag_ms: u64,
    wait_until_ms: u64,
    votes: BTreeMap<Node, Vote>,
    has_new_votes: bool,
    exchange_due_ms: u64,
    /// Until then it follows the leader, and does not count votes.
    follows_until_ms: u64,
}

impl CoordinatorClock {
    /// A clock that guesses that the wall clock is right.
    pub fn new(machine: MachineTime) -> Self {
        Self {
            clock: Clock::from_wall(machine),
            is_set: false,
            is_borrowed: false,
            is_presumed: false,
            overruled_ms: 0,
            floor_ms: i64::MIN,
            lag_ms: 0,
            wait_until_ms: machine.steady_ms + WAIT_MS,
            votes: BTreeMap::new(),
            has_new_votes: true,
            exchange_due_ms: 0,
            follows_until_ms: 0,
        }
    }

    pub fn clock(&self) -> Clock {
        self.clock
    }

    /// Takes the guess for the fleet's time.
    pub fn trust(&mut self) {
        self.is_set = true;
    }

    /// Whether the time rests on more than this machine's wall clock: on other nodes, or else on the store.
    pub fn is_known(&self) -> bool {
        self.is_set || self.is_borrowed || self.is_presumed
    }

    /// Whether it rests on other nodes.
    pub fn is_seconded(&self) -> bool {
        self.is_set || self.is_borrowed
    }

    /// A time that earlier terms may have been named after, although this clock has not reached it.
    pub fn overruled_ms(&self) -> u64 {
        self.overruled_ms
    }

    /// How far it may be behind, while it goes by one site's guess.
    pub fn lag_ms(&self) -> u64 {
        if self.is_set { 0 } else { self.lag_ms }
    }

    /// Whether the time is known, or has been waited for.
    pub fn is_ready(&self, machine: MachineTime) -> bool {
        self.is_set || machine.steady_ms >= self.wait_until_ms
    }

    /// Takes a site's reading, which came `queue_ms` ago, and gives the one to send back.
    pub fn handle_site(
        &mut self,
        machine: MachineTime,
        queue_ms: u64,
        site: SiteId,
        reading: Reading,
    ) -> Option<Reading> {
        let vote = self.record(machine.earlier(queue_ms), Node::Site(site), reading);
        // The reading may only have been held up. An echo tells both ends which it is.
        let looks_wrong = !vote.time.agrees_with(self.clock.offset_ms(machine));
        let purpose = match reading.purpose {
            Purpose::Tell | Purpose::Ask if looks_wrong => Purpose::Ask,
            Purpose::Ask => Purpose::Answer,
            Purpose::Answer if self.is_presumed && !self.is_seconded() && self.refutes(vote) => Purpose::Tell,
            Purpose::Tell | Purpose::Answer => return None,
        };
        Some(self.reading(machine, purpose, Some(vote.heard)))
    }

    /// Takes another coordinator's reading, and gives the one to send back.
    pub fn handle_peer(
        &mut self,
        machine: MachineTime,
        peer: CoordinatorId,
        is_leader: bool,
        reading: Reading,
    ) -> Option<Reading> {
        let vote = self.record(machine, Node::Peer(peer), reading);
        if reading.is_set && (is_leader || !self.is_set) {
            self.clock.follow(machine, vote.time, self.is_set);
            self.is_set |= vote.time.confirms(self.clock.offset_ms(machine));
            self.follows_until_ms = machine.steady_ms + 2 * TELL_MS;
        }
        (reading.purpose == Purpose::Ask).then(|| self.vote(machine, Purpose::Answer, Some(vote.heard)))
    }

    /// Counts the votes, and gives the readings for `peers`. With no `fleet`, it takes the time only from a peer that knows it.
    pub fn step(
        &mut self,
        machine: MachineTime,
        fleet: impl FnOnce() -> Option<KnownFleet>,
        peers: impl Iterator<Item = CoordinatorId>,
    ) -> Vec<(CoordinatorId, Reading)> {
        let is_due = machine.steady_ms >= self.exchange_due_ms;
        let has_new_votes = std::mem::take(&mut self.has_new_votes);
        if !self.is_set && (is_due || has_new_votes) {
            fleet().into_iter().for_each(|fleet| self.take_time(machine, fleet));
        } else if is_due && machine.steady_ms >= self.follows_until_ms {
            self.keep_time(machine);
        }
        if !is_due {
            return Vec::new();
        }
        self.votes.retain(|_, vote| machine.steady_ms < vote.until_ms);
        let (purpose, gap_ms) = if self.is_set { (Purpose::Tell, TELL_MS) } else { (Purpose::Ask, ASK_MS) };
        self.exchange_due_ms = machine.steady_ms + gap_ms;
        let heard = |peer| self.votes.get(&Node::Peer(peer)).map(|vote| vote.heard);
        peers.map(|peer| (peer, self.vote(machine, purpose, heard(peer)))).collect()
    }

    /// Steps to the time that most nodes have, and is set once they agree with it.
    fn take_time(
        &mut self,
        machine: MachineTime,
        KnownFleet { nodes, is_lone, last_ms, term_ms }: KnownFleet,
    ) {
        // It has begun a term on this time. A wall clock that has stepped since is no better, and may be behind that term.
        if self.is_presumed && self.votes.is_empty() {
            return;
        }
        let (has_waited, before) = (self.is_ready(machine), self.clock.offset_ms(machine));
        // A guess from before the store's last time is wrong. The wall clock that it was taken from may have been set since.
        let floor_ms = last_ms.cast_signed() - machine.steady_ms.cast_signed();
        let is_refuted = |vote: &Vote| !vote.is_set && vote.time.behind(floor_ms).is_some();
        let mut times = Vec::from_iter(
            self.votes.values().map(|vote| if is_refuted(vote) { vote.wall } else { vote.time }),
        );
        // A node on a jammed link can confirm no time, and must not keep the others from a majority.
        // But it keeps its vote against a time that it rules out. See `slow_sites_still_outvote_a_time_that_they_rule_out`.
        if has_waited {
            let precise = Vec::from_iter(times.iter().copied().filter(|time| time.is_precise()));
            let is_spare =
                |time: OffsetBounds| precise.iter().filter(|it| it.may_agree_with(time)).nth(1).is_some();
            // Its first echo may take seconds too, and is waited for only while it could outvote them.
            let awaits_echoes = 2 * precise.len() <= times.len();
            times.retain(|time| {
                time.is_precise()
                    || (awaits_echoes && !time.has_echo())
                    || time.confirms(before)
                    || !is_spare(*time)
            });
        }
        // A fleet of two has no majority. A site that has kept the fleet's time wins, or one that is a little ahead.
        let is_pair = nodes == 2 && times.len() == 1;
        let site_knows = self.votes.values().any(|vote| vote.is_set || vote.is_a_little_ahead(machine));
        // Nor does it know best with a wall clock that is behind what the store has seen.
        if is_pair && has_waited && machine.wall_ms >= last_ms && !site_knows {
            if let Some(offset_ms) = times[0].ahead_of(before + TOLERANCE_MS).filter(|_| last_ms == 0) {
                let ahead_ms = offset_ms.abs_diff(before);
                self.overruled_ms = self.clock.read(machine).unix_ms + ahead_ms.min(UNCONFIRMED_AHEAD_MS);
            }
            times.clear();
        }
        if !is_pair || !site_knows {
            times.push(OffsetBounds::exact(machine.wall_offset_ms()));
        }
        let voters = if is_pair || has_waited { times.len() } else { nodes };
        let count_agreeing =
            |clock: Clock| times.iter().filter(|time| time.confirms(clock.offset_ms(machine))).count();
        // A step goes only as far as most are sure to be, which over slow links may be too short for most to agree.
        let has_most = |clock: &Clock| 2 * count_agreeing(*clock) > voters;
        let stepped = || majority_beyond(&times, voters, before, 0).map(Clock::new);
        let agreed = [self.clock, Clock::from_wall(machine)].into_iter().find(has_most);
        self.clock = agreed.or_else(stepped).unwrap_or(self.clock);
        let agreeing = count_agreeing(self.clock);
        self.is_set = 2 * agreeing > voters && (agreeing > 1 || is_pair || nodes == 1);
        // Clocks that are each sound can be too far apart for most to agree. With two others heard, no one liar chose this time.
        let is_seconded = self.votes.values().any(|vote| vote.time.confirms(self.clock.offset_ms(machine)));
        self.is_borrowed |= has_waited && self.votes.len() > 1 && is_seconded;
        if has_waited && !self.is_set && self.votes.len() == 1 {
            self.break_tie(machine, last_ms);
        }
        // A lone coordinator may never hear a site, and owes UNCERTAIN all the same. A term that is named after a wall
        // clock which is ahead of the store is the latest, unless both have gone backward. An empty store says nothing.
        let (least_ms, wall_ms) = (last_ms.max(term_ms), self.clock.read(machine).unix_ms);
        if has_waited
            && self.votes.is_empty()
            && is_lone
            && last_ms > 0
            && wall_ms >= least_ms
            && !self.is_set
        {
            if wall_ms >= ABSURD_MS {
                // A year past the last term would add a year with every start.
                let guess_ms = least_ms.max(last_ms + UNCONFIRMED_AHEAD_MS);
                self.clock = Clock::new(guess_ms.cast_signed() - machine.steady_ms.cast_signed());
            }
            self.is_presumed = true;
        }
    }

    /// Only one node of a larger fleet has been heard, and it disagrees. Either clock may be the wrong one, and sites that
    /// follow a time no longer vote against it. So it may lead on one of the two, but sets no clock until a third agrees.
    fn break_tie(&mut self, machine: MachineTime, last_ms: u64) {
        let Some(vote @ Vote { time, is_set, .. }) = self.votes.values().next().copied() else { return };
        let (wall_ms, floor_ms) =
            (machine.wall_offset_ms(), last_ms.cast_signed() - machine.steady_ms.cast_signed());
        let is_wall_plausible = wall_ms >= floor_ms;
        self.floor_ms = self.floor_ms.max(floor_ms);
        // Of two guesses that may be right, the earlier is the safe one to go by: a time can always step forward.
        let is_earlier = vote.is_of_site && !is_set && time.behind(wall_ms - CATCH_UP_MS).is_some();
        if is_earlier && time.ahead_of(self.floor_ms).is_some() {
            self.clock.follow(machine, time, false);
            self.is_borrowed |= time.confirms(self.clock.offset_ms(machine));
            self.lag_ms = wall_ms.abs_diff(self.clock.offset_ms(machine));
            self.overruled_ms = self.clock.read(machine).unix_ms + self.lag_ms.min(UNCONFIRMED_AHEAD_MS);
        } else if !is_set && !vote.is_a_little_ahead(machine) {
            // A time that it has presumed is no better than a guess once the wall clock has stepped away from it.
            let goes_by_wall =
                !self.is_borrowed && OffsetBounds::exact(wall_ms).agrees_with(self.clock.offset_ms(machine));
            self.is_presumed |= is_wall_plausible
                && goes_by_wall
                && (time.ahead_of(wall_ms).is_some() || (is_earlier && self.refutes(vote)));
        } else if time.ahead_of(floor_ms).is_some()
            && !(is_wall_plausible && time.ahead_of(wall_ms + BORROW_AHEAD_MS).is_some())
        {
            self.clock.follow(machine, time, false);
            self.is_borrowed |= time.confirms(self.clock.offset_ms(machine));
        }
    }

    /// Whether a node's guess is before a time that the fleet has passed.
    fn refutes(&self, vote: Vote) -> bool {
        !vote.is_set && vote.time.behind(self.floor_ms).is_some()
    }

    /// Catches up with most nodes if this machine's steady clock has stood still, or else steers by the wall clocks.
    fn keep_time(&mut self, machine: MachineTime) {
        let (offset_ms, voters) = (self.clock.offset_ms(machine), self.votes.len() + 1);
        let times: Vec<OffsetBounds> = self.votes.values().map(|vote| vote.time).collect();
        if let Some(target_ms) = majority_beyond(&times, voters, offset_ms, CATCH_UP_MS)
            && target_ms > offset_ms
        {
            self.clock = Clock::new(target_ms);
            return;
        }
        let own_wall = OffsetBounds::exact(machine.wall_offset_ms());
        let walls: Vec<OffsetBounds> = self.votes.values().map(|vote| vote.wall).chain([own_wall]).collect();
        let target_ms = majority_beyond(&walls, voters.max(2), offset_ms, DEADBAND_MS);
        self.clock.slew(machine, target_ms.unwrap_or(offset_ms), STEERING_RATE);
    }

    fn record(&mut self, machine: MachineTime, node: Node, reading: Reading) -> Vote {
        let vote = Vote {
            time: reading.bounds(machine),
            wall: reading.wall_bounds(machine),
            is_of_site: matches!(node, Node::Site(_)),
            is_set: reading.is_set,
            heard: reading.heard(machine),
            until_ms: machine.steady_ms + VOTE_MS,
        };
        self.votes.insert(node, vote);
        self.has_new_votes = true;
        vote
    }

    fn reading(&self, machine: MachineTime, purpose: Purpose, heard: Option<LastReading>) -> Reading {
        Reading::take(machine, self.clock, self.is_set, purpose, heard)
    }

    /// A peer counts this as a vote, and a borrowed time would be a second one for the clock that it came from.
    fn vote(&self, machine: MachineTime, purpose: Purpose, heard: Option<LastReading>) -> Reading {
        let is_anothers = self.is_borrowed
            && !self.is_set
            && (self.clock.offset_ms(machine) - machine.wall_offset_ms()).abs() > CATCH_UP_MS;
        let clock = if is_anothers { Clock::from_wall(machine) } else { self.clock };
        Reading::take(machine, clock, self.is_set, purpose, heard)
    }
}

/// If most of `voters` are certainly more than `margin_ms` to one side of `offset_ms`: the furthest offset that most
/// of them have reached.
fn majority_beyond(clocks: &[OffsetBounds], voters: usize, offset_ms: i64, margin_ms: i64) -> Option<i64> {
    let mut ahead: Vec<i64> =
        clocks.iter().filter_map(|clock| clock.ahead_of(offset_ms + margin_ms)).collect();
    let mut behind: Vec<i64> =
        clocks.iter().filter_map(|clock| clock.behind(offset_ms - margin_ms)).collect();
    ahead.sort_unstable_by(|a, b| b.cmp(a));
    behind.sort_unstable();
    ahead.get(voters / 2).or(behind.get(voters / 2)).copied()
}

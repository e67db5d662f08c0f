//! A site's clock. It sits between the site's state machine and its links, and follows the coordinators.
//!
//! A site adds a reading to its first report on a link, to its answer to a probe, and to one report a minute. The
//! coordinator answers only if that looks more than 100 ms off, so sound clocks cost no message.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use super::reading::{LastReading, OffsetBounds};
use super::{BORROW_AHEAD_MS, Clock, Purpose, Reading, TOLERANCE_MS};
use crate::message::{FromSite, Report, ToSite};
use crate::{CoordinatorId, MachineTime};

/// How long a site that starts without knowing the time asks for it, before it goes by its own guess.
pub const ASK_FOR_MS: u64 = 2_000;

/// How soon it asks again meanwhile.
pub const ASK_AGAIN_MS: u64 = 250;

/// A reading rides on a report this often, so that drift is noticed long before it matters.
const TELL_MS: u64 = 60_000;

/// The fleet's time at one site.
#[derive(Clone, Debug)]
pub struct SiteClock {
    clock: Clock,
    /// Whether a coordinator that knows the fleet's time has been heard. From then on the clock never goes back.
    is_set: bool,
    /// Whether any coordinator has agreed with the guess.
    is_seconded: bool,
    /// Whether the guess is the time that the last process had, and the wall clock agrees with it.
    is_kept: bool,
    /// The time of a leader that only presumes it. The site goes by that until its own is confirmed or corrected, but
    /// its readings still give its own, so that one clock never gets two votes.
    borrowed: Option<Clock>,
    /// The earliest instant that it may go back to for that, if it may at all.
    borrows_from_ms: Option<u64>,
    /// See [`Self::last_error`].
    last_error: Ordering,
    pub(super) leader: Option<CoordinatorId>,
    /// When the next reading is due on each link. It is due at once on a link that is not here.
    due_ms: BTreeMap<CoordinatorId, u64>,
}

impl SiteClock {
    /// A clock that is only a guess, until a coordinator has confirmed or corrected it.
    pub fn guess(clock: Clock) -> Self {
        Self {
            clock,
            is_set: false,
            is_seconded: false,
            is_kept: false,
            borrowed: None,
            borrows_from_ms: None,
            last_error: Ordering::Equal,
            leader: None,
            due_ms: BTreeMap::new(),
        }
    }

    /// A guess that two sources agree on. It outweighs the wall clock of a coordinator that has just started too.
    pub fn kept(clock: Clock) -> Self {
        Self { is_kept: true, ..Self::guess(clock) }
    }

    /// A clock that is right by definition, as at a site that has no coordinators.
    pub fn set(clock: Clock) -> Self {
        Self { is_set: true, ..Self::guess(clock) }
    }

    /// The fleet's time, as well as this site knows it.
    pub fn clock(&self) -> Clock {
        self.borrowed.filter(|_| !self.is_confirmed()).unwrap_or(self.clock)
    }

    /// Lets a guess go back to a leader's presumed time, if that is not before this instant. Only a site that can move
    /// its batches to other ticks may allow that.
    pub fn allow_borrowing(&mut self, from_unix_ms: Option<u64>) {
        self.borrows_from_ms = from_unix_ms;
    }

    /// Whether the time is the fleet's, and will never go back.
    pub fn is_set(&self) -> bool {
        self.is_set
    }

    /// Whether a site that is starting may stop asking, and stamp batches.
    pub fn is_confirmed(&self) -> bool {
        self.is_set || self.is_seconded
    }

    /// Whether the time may rest on nothing but this machine's word. A coordinator that seconds it may have borrowed it.
    pub fn is_guess(&self) -> bool {
        !self.is_set && !self.is_kept
    }

    /// Whether it was ahead of the fleet's time or behind, when it had last drifted from that by more than is allowed.
    pub fn last_error(&self) -> Ordering {
        self.last_error
    }

    /// A link has come up or gone down.
    pub fn handle_link(&mut self, coordinator: CoordinatorId) {
        self.due_ms.remove(&coordinator);
    }

    /// Asks for the time, for a site that has nothing else to say yet.
    pub fn ask(&self, machine: MachineTime) -> FromSite {
        FromSite::Clock(self.reading(machine, Purpose::Ask, None), None)
    }

    /// The message that carries a report, with a reading if one is due.
    pub fn wrap(&mut self, machine: MachineTime, to: CoordinatorId, report: Report) -> FromSite {
        if self.is_set && self.due_ms.get(&to).is_some_and(|ms| machine.steady_ms < *ms) {
            return FromSite::Report(report);
        }
        self.due_ms.insert(to, machine.steady_ms + TELL_MS);
        let purpose = if self.is_set { Purpose::Tell } else { Purpose::Ask };
        FromSite::Clock(self.reading(machine, purpose, None), Some(report))
    }

    /// Sees every message before the site's state machine does. Gives what to send back on the same link.
    pub fn handle_message(
        &mut self,
        machine: MachineTime,
        from: CoordinatorId,
        message: &ToSite,
    ) -> Option<FromSite> {
        let reading = match message {
            ToSite::Clock(reading) => reading,
            ToSite::Order(order) => {
                self.leader = order.claimed.then_some(order.leader).or(self.leader);
                // A site is probed when it is late, and its clock may be the reason.
                if order.probe {
                    self.due_ms.remove(&from);
                }
                return None;
            }
            _ => return None,
        };
        let bounds = reading.bounds(machine);
        if reading.is_set {
            let offset_ms = self.clock.offset_ms(machine);
            let ahead = bounds.behind(offset_ms - TOLERANCE_MS).map(|_| Ordering::Greater);
            let error = ahead.or(bounds.ahead_of(offset_ms + TOLERANCE_MS).map(|_| Ordering::Less));
            self.last_error = error.filter(|_| self.is_set).unwrap_or(self.last_error);
            self.clock.follow(machine, bounds, self.is_set);
        } else if self.leader == Some(from) && bounds.is_precise() {
            self.borrow(machine, bounds, reading.purpose == Purpose::Tell);
        }
        // An answer that was held up bounds the time only loosely, and the site goes on asking.
        let agrees = bounds.confirms(self.clock.offset_ms(machine));
        self.is_set |= agrees && reading.is_set;
        self.is_seconded |= agrees;
        let answer = self.reading(machine, Purpose::Answer, Some(reading.heard(machine)));
        (reading.purpose == Purpose::Ask).then_some(FromSite::Clock(answer, None))
    }

    /// Of two clocks that disagree, the earlier is the safe one to go by: a time can always step forward. It goes by a later
    /// one only if the leader's store shows that its own `is_wrong`.
    fn borrow(&mut self, machine: MachineTime, leader: OffsetBounds, is_wrong: bool) {
        let mut borrowed = self.clock();
        borrowed.follow(machine, leader, false);
        let is_far_behind = leader.ahead_of(self.clock.offset_ms(machine) - BORROW_AHEAD_MS).is_none();
        if (is_wrong || is_far_behind)
            && self.borrows_from_ms.is_some_and(|ms| ms <= borrowed.read(machine).unix_ms)
        {
            self.borrowed = Some(borrowed);
        }
    }

    fn reading(&self, machine: MachineTime, purpose: Purpose, heard: Option<LastReading>) -> Reading {
        Reading::take(machine, self.clock, self.is_set || self.is_kept, purpose, heard)
    }
}

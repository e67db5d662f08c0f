//! Simulated time: what is to happen, the dice that decide when, and the trace of what did.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::io::Write;
use std::ops::RangeInclusive;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use safezone_protocol::MachineTime;
use safezone_simnet::{NetworkEvent, Node, Segment, Socket};

use super::world::{Event, Input};

/// Runs begin in January 2027, so that terms and epochs have their real size.
const EARLIEST_START_MS: u64 = 1_800_000_000_000;

/// How much a replay tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    /// Faults, terms and changes of status.
    Story,
    /// Links and messages too.
    Messages,
}

/// Nearly every event is due within this long, so those are kept where they are found without a search.
const SOON_MS: u64 = 256;

pub struct Trace {
    pub detail: Detail,
    pub out: Box<dyn Write>,
}

pub struct Agenda {
    /// The true time, as Unix milliseconds.
    pub now_ms: u64,
    pub start_ms: u64,
    pub rng: SmallRng,
    /// What is due in each of the coming milliseconds, from now, in the order in which it was put here.
    soon: VecDeque<VecDeque<Event>>,
    /// The same for what is further off.
    later: BTreeMap<u64, VecDeque<Event>>,
    trace: Option<Trace>,
}

impl Agenda {
    pub fn new(seed: u64, trace: Option<Trace>) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let start_ms = EARLIEST_START_MS + 1000 * rng.random_range(0..90);
        let soon = (0..SOON_MS).map(|_| VecDeque::new()).collect();
        Self { now_ms: start_ms, start_ms, rng, soon, later: BTreeMap::new(), trace }
    }

    pub fn at(&mut self, ms: u64, event: Event) {
        match self.soon.get_mut(ms.saturating_sub(self.now_ms) as usize) {
            Some(events) => events.push_back(event),
            None => self.later.entry(ms).or_default().push_back(event),
        }
    }

    /// Schedules an event after a random wait.
    pub fn after(&mut self, wait_ms: RangeInclusive<u64>, event: Event) {
        let wait_ms = self.rng.random_range(wait_ms);
        self.at(self.now_ms + wait_ms, event);
    }

    /// Moves time on to the next event.
    pub fn advance(&mut self) -> Event {
        // This ends, because clients never stop asking.
        loop {
            if let Some(event) = self.soon[0].pop_front() {
                return event;
            }
            if let Some(due) = self.later.first_entry().filter(|due| *due.key() == self.now_ms + SOON_MS) {
                self.soon[0] = due.remove();
            }
            self.soon.rotate_left(1);
            self.now_ms += 1;
        }
    }

    pub fn tell(&mut self, detail: Detail, who: impl fmt::Display, what: fmt::Arguments) {
        if let Some(trace) = self.trace.as_mut().filter(|trace| detail <= trace.detail) {
            let seconds = (self.now_ms - self.start_ms) as f64 / 1000.0;
            // A reader who has closed the pipe still wants the exit code.
            let _ = writeln!(trace.out, "{seconds:8.3}  {:<14} {what}", who.to_string());
        }
    }
}

impl safezone_simnet::Agenda for Agenda {
    fn now_ms(&self) -> u64 {
        self.now_ms
    }

    fn rng(&mut self) -> &mut SmallRng {
        &mut self.rng
    }

    fn wake(&mut self, ms: u64, event: NetworkEvent) {
        self.at(ms, Event::Network(event));
    }

    fn deliver(&mut self, ms: u64, node: Node, socket: Socket, segment: Segment) {
        self.at(ms, Event::Input(node, Input::Segment(socket, segment)));
    }
}

/// One machine's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// How far its wall clock is ahead of the true time.
    pub offset_ms: i64,
    steady_origin_ms: u64,
}

impl Clock {
    pub fn new(agenda: &mut Agenda, skew_ms: u64) -> Self {
        // Clocks at both ends of what is allowed are the likeliest to show a bug.
        let half = skew_ms.cast_signed() / 2;
        let offset_ms = agenda.rng.random_range(-2 * half..=2 * half).clamp(-half, half);
        Self { offset_ms, steady_origin_ms: agenda.start_ms - agenda.rng.random_range(1000..1_000_000) }
    }

    pub fn read(self, agenda: &Agenda) -> MachineTime {
        let wall_ms = agenda.now_ms.saturating_add_signed(self.offset_ms);
        MachineTime { wall_ms, steady_ms: agenda.now_ms - self.steady_origin_ms }
    }
}

//! The election of a leader whose own thread is busy, to be run on another.

use super::{Action, Election, Input, Role};
use crate::clock::Clock;
use crate::message::{PeerMessage, Ping};
use crate::{CoordinatorId, MachineTime};

/// A copy of a leader's election. It keeps in touch by the same rules, and where the leader would step down it falls silent
/// for good. So a leader that finds its pings echoed afterward has had its majority all along.
#[derive(Clone, Debug)]
pub struct Understudy {
    election: Election,
    clock: Clock,
}

impl Understudy {
    pub(crate) fn of(election: &Election, clock: Clock) -> Option<Self> {
        (election.role == Role::Leader).then(|| Self { election: election.clone(), clock })
    }

    /// Whether it still leads in the term of a fresh one. It may then know of pings that the leader has yet to read.
    pub fn can_stand_for(&self, fresh: &Self) -> bool {
        (self.election.role, self.election.term) == (Role::Leader, fresh.election.term)
    }

    /// A ping has come. The leader must be given it too.
    pub fn handle_ping(&mut self, machine: MachineTime, from: CoordinatorId, ping: Ping) {
        let now = self.clock.read(machine);
        // After a pause of the whole process, it must miss its majority before any ping can hide that.
        self.election.handle(now, Input::Step { is_ready: false });
        self.election.handle(now, Input::Ping(from, ping));
        self.election.actions.clear();
    }

    /// A ping for each peer. `None` once it no longer leads.
    pub fn step(&mut self, machine: MachineTime) -> Option<Vec<(CoordinatorId, PeerMessage)>> {
        let (now, election) = (self.clock.read(machine), &mut self.election);
        election.ping_due_ms = 0;
        election.handle(now, Input::Step { is_ready: false });
        if election.role != Role::Leader {
            return None;
        }
        election.handle(now, Input::Heartbeat(election.term, election.me));
        let ping = |action| match action {
            Action::Ping(peer, ping) => Some((peer, PeerMessage::Ping(ping))),
            _ => None,
        };
        Some(election.actions.drain(..).filter_map(ping).collect())
    }
}

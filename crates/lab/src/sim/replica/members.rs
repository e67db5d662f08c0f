//! A coordinator's channels to the members of pairs.

use safezone_protocol::pair::{Announcement, ToMember};
use safezone_protocol::{MachineTime, SiteId};
use safezone_simnet::{Segment, Socket};

use super::Process;
use crate::sim::world::Outside;

impl Process {
    pub(super) fn handle_member(
        &mut self,
        outside: &mut Outside,
        now: MachineTime,
        (site, socket): (SiteId, Socket),
        segment: Segment,
    ) {
        match segment {
            Segment::Hello if self.has_read_store && self.is_member(site) => {
                self.members.insert(socket, (site, None));
                outside.network.send(&mut outside.agenda, socket, Segment::Welcome);
            }
            Segment::Data(bytes) if self.members.contains_key(&socket) => {
                self.machine.handle_ask(now, site, postcard::from_bytes(&bytes).expect("a member wrote it"));
            }
            _ => {
                self.members.remove(&socket);
                outside.network.close(&mut outside.agenda, socket);
            }
        }
    }

    /// Sends what is new in its copy of the store, and the leader's calls.
    pub(super) fn tell_members(&mut self, outside: &mut Outside, now: MachineTime) {
        let (called, stored) = (Vec::from_iter(self.machine.take_calls(now)), &self.copy.stored);
        self.members.retain(|socket, (site, announced)| {
            if stored.fleet.sites.get(site.index()).is_none_or(|entry| entry.retired) {
                outside.network.close(&mut outside.agenda, *socket);
                return false;
            }
            let lineage = &stored.lineage;
            let news = Announcement { era: lineage.generation.began, set: lineage.pairs.get(site).copied() };
            let news = (announced.replace(news) != Some(news)).then_some(ToMember::Announce(news));
            for message in news.into_iter().chain(called.contains(site).then_some(ToMember::Call)) {
                let bytes = postcard::to_allocvec(&message).expect("a vector has room");
                outside.network.send(&mut outside.agenda, *socket, Segment::Data(bytes));
            }
            true
        });
    }
}

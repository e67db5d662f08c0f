//! Makes each fault happen, says what it means for the promises, and puts it right.

use std::collections::BTreeSet;
use std::ops::Range;

use safezone_protocol::{SiteId, TICK_MS};
use safezone_simnet::{Node, Wall};

use super::agenda::Detail;
use super::operator::Edit;
use super::plan::{Disk, Episode, Fault, Target, Way};
use super::site::{LATE_SPAN_TICKS, SiteHost};
use super::sometimes::Sometimes;
use super::world::{Event, World};
use crate::promises::{FaultKind, Refusal, Restart};

/// The longest election of the store's own that the time budget has room for.
const ELECTION_MS: u64 = 700;

/// Packets that are held up for this long each way leave a round trip between coordinators within the timing model.
const HARMLESS_JAM_MS: u64 = 60;

/// An episode that has begun and not ended.
pub struct Active {
    /// The nodes that it hit: both of a pair's, or else one at most.
    nodes: Vec<Node>,
    /// The coordinator that it has made unfit to lead or to relay.
    pub lost: Option<Node>,
}

impl World<'_> {
    pub fn begin(&mut self, index: usize) {
        let Episode { fault, for_ms, .. } = &self.outside.plan.episodes[index];
        let (nodes, now_ms) = (self.nodes_of(fault), self.outside.agenda.now_ms);
        let node = nodes.first().copied();
        // One process has one fate at a time.
        let is_exclusive =
            |fault: &Fault| matches!(fault, Fault::Kill(..) | Fault::PowerLoss(..) | Fault::Pause(_));
        let is_late_already =
            matches!(fault, Fault::LateInput(site, _) if self.sites[*site].late_percent > 0);
        let is_second = |site| self.outside.plan.hits_only_members() && !self.is_in_sync(site);
        let is_stopped = is_exclusive(fault) && nodes.iter().any(|node| self.stopped.contains(node));
        if is_late_already || is_stopped || fault.pair().is_some_and(is_second) {
            self.episodes_left -= 1;
            return;
        }
        let who = node.map_or(String::new(), |node| node.to_string());
        self.outside.agenda.tell(
            Detail::Story,
            who,
            format_args!("BEGIN {} for {for_ms} ms", describe(fault)),
        );
        let is_for_good = *for_ms == Episode::FOR_GOOD_MS;
        let when = now_ms..if is_for_good { u64::MAX } else { now_ms + for_ms };
        let lost = node.filter(|_| self.unfits_coordinator(fault, node));
        if let Some(Node::Coordinator(coordinator)) = lost {
            self.note_fault(when.clone(), FaultKind::CoordinatorLost(coordinator));
            if !matches!(fault, Fault::CutStore(_) | Fault::Jam(_, ..=HARMLESS_JAM_MS)) {
                self.outside.lost_votes.push((coordinator, when.clone()));
            }
        }
        let nodes = match node {
            Some(_) => self.hit_nodes(index, fault, nodes, when.clone()),
            None => Vec::from_iter(self.hit_fleet(index, fault, when.clone())),
        };
        self.active.insert(index, Active { nodes, lost });
        if is_for_good {
            self.outside.reached.note(Sometimes::EndsWithMajority, true);
            self.count_as_over();
        } else {
            self.outside.agenda.at(when.end, Event::End(index));
            self.survey_reach();
        }
    }

    pub fn end(&mut self, index: usize) {
        let Some(Active { nodes, .. }) = self.active.remove(&index) else { return };
        let plan = self.outside.plan;
        let fault = &plan.episodes[index].fault;
        let who = nodes.first().map_or(String::new(), |node| node.to_string());
        self.outside.agenda.tell(Detail::Story, who, format_args!("END   {}", describe(fault)));
        self.outside.network.walls.remove(&index);
        match (fault, nodes.into_iter()) {
            (Fault::Kill(..) | Fault::PowerLoss(..), nodes) => nodes.for_each(|node| self.start(node)),
            (Fault::Pause(_), nodes) => nodes.for_each(|node| self.resume(node)),
            (Fault::Duplicate(_) | Fault::Clone(_), nodes) => nodes.for_each(|node| self.stop(node)),
            (Fault::Jam(..), nodes) => nodes.for_each(|node| _ = self.outside.network.jams_ms.remove(&node)),
            (Fault::ClockStep(_, by_ms), nodes) => {
                nodes.for_each(|node| self.clock_of(node).offset_ms -= by_ms)
            }
            (Fault::FullDisk(site), _) => {
                plan.hosts_of(*site).for_each(|host| self.sites[host].is_disk_full = false)
            }
            (Fault::LateInput(site, _), _) => {
                plan.hosts_of(*site).for_each(|host| self.sites[host].late_percent = 0)
            }
            (Fault::Hostile(site, _), _) => {
                for host in plan.hosts_of(*site) {
                    self.sites[host].lie = None;
                    if !self.stopped.contains(&Node::Site(host)) {
                        self.stop(Node::Site(host));
                        self.start(Node::Site(host));
                        let now_ms = self.outside.agenda.now_ms;
                        self.outside.record.restarts.push(Restart { site: *site, when_ms: now_ms..now_ms });
                    }
                }
            }
            (Fault::Drought(sites), _) => sites.iter().for_each(|site| self.droughts[*site] -= 1),
            (Fault::StoreStall, _) => {
                self.outside.store.stalls -= 1;
                self.outside.store.elections += 1;
                self.outside.store.resumes_ms =
                    self.outside.agenda.now_ms + self.outside.network.paths().store_election_ms();
            }
            _ => {}
        }
        self.count_as_over();
    }

    /// The run need not wait for one more episode.
    fn count_as_over(&mut self) {
        self.episodes_left -= 1;
        self.last_end_ms = self.outside.agenda.now_ms;
        self.healed_ms = self.healed_ms.max(self.last_end_ms);
        self.survey_reach();
    }

    fn nodes_of(&self, fault: &Fault) -> Vec<Node> {
        match fault.target() {
            None => Vec::new(),
            Some(Target::Site(site)) => Vec::from_iter(self.machines_of(&[site])),
            Some(Target::Active(site)) => vec![Node::Site(self.seats(site).0)],
            Some(Target::Partner(site)) => vec![Node::Site(self.seats(site).1)],
            Some(Target::Leader) => vec![Node::Coordinator(self.leader())],
            Some(Target::Standby(places)) => {
                vec![Node::Coordinator((self.leader() + places) % self.replicas.len())]
            }
        }
    }

    fn machines_of(&self, sites: &[usize]) -> BTreeSet<Node> {
        sites.iter().flat_map(|site| self.outside.plan.hosts_of(*site)).map(Node::Site).collect()
    }

    fn unfits_coordinator(&self, fault: &Fault, node: Option<Node>) -> bool {
        let is_harmless = matches!(fault, Fault::CutSites(..) | Fault::Reset(..) | Fault::ClockStep(..))
            || matches!(fault, Fault::CutPeers(..)) && self.replicas.len() == 1;
        matches!(node, Some(Node::Coordinator(_))) && !is_harmless
    }

    fn hit_nodes(&mut self, index: usize, fault: &Fault, nodes: Vec<Node>, when: Range<u64>) -> Vec<Node> {
        let (node, near) = (nodes[0], BTreeSet::from_iter(nodes.clone()));
        let site = if let Node::Site(host) = node { Some(self.sites[host].site) } else { None };
        match fault {
            Fault::Kill(_, disk) | Fault::PowerLoss(_, disk) => {
                // Only an operator can give up what a pair has lost with its last good disk.
                let is_last_disk =
                    self.outside.plan.has_pairs && site.is_some_and(|site| !self.is_in_sync(site));
                for &node in &nodes {
                    self.outside
                        .network
                        .unpowered
                        .extend(matches!(fault, Fault::PowerLoss(..)).then_some(node));
                    self.stop(node);
                    if let (Fault::PowerLoss(..), Node::Site(host)) = (fault, node) {
                        self.sites[host].kept = None;
                    }
                }
                self.outside.record.restarts.extend(site.map(|site| Restart { site, when_ms: when.clone() }));
                self.swap_disk(node, if is_last_disk { Disk::Intact } else { *disk }, when);
            }
            Fault::Pause(_) => nodes.iter().for_each(|node| self.pause(*node)),
            Fault::Isolate(_, way) => {
                let all =
                    (0..self.sites.len()).map(Node::Site).chain(self.coordinators()).chain([Node::Store]);
                let far = all.filter(|other| nodes.len() == 1 || !near.contains(other)).collect();
                self.build_walls(index, near, far, *way);
            }
            Fault::CutSites(Target::Active(site) | Target::Partner(site), _, way) => {
                self.build_walls(index, near, self.machines_of(&[*site]), *way);
            }
            Fault::CutSites(_, sites, way) => self.build_walls(index, near, self.machines_of(sites), *way),
            Fault::CutPeers(_, way) => self.build_walls(index, near, self.coordinators(), *way),
            Fault::CutStore(_) => self.build_walls(index, near, [Node::Store].into(), Way::Both),
            Fault::Reset(_, sites) => {
                // For this instant the links are as good as cut, which matters if the site has no others.
                let far = self.machines_of(sites);
                self.build_walls(index, near, far.clone(), Way::Both);
                self.survey_reach();
                self.outside.network.reset(&mut self.outside.agenda, node, &far);
            }
            Fault::Jam(_, by_ms) => {
                self.outside.network.jams_ms.extend(nodes.iter().map(|node| (*node, *by_ms)));
                if let Node::Coordinator(coordinator) = node {
                    self.slow_coordinators.push((self.outside.record.faults.len(), coordinator));
                }
                self.note_fault(when.start..when.end + by_ms, FaultKind::Delayed { site, by_ms: *by_ms });
            }
            Fault::ClockStep(_, by_ms) => {
                nodes.iter().for_each(|node| self.clock_of(*node).offset_ms += by_ms);
                self.count_wrong_clocks();
            }
            _ => unreachable!("{fault:?} has no target"),
        }
        nodes
    }

    fn hit_fleet(&mut self, index: usize, fault: &Fault, when: Range<u64>) -> Option<Node> {
        if let Fault::FullDisk(site) | Fault::LateInput(site, _) = *fault {
            // A simulated site with a full disk does not say so, as the daemon does.
            let is_total = matches!(fault, Fault::LateInput(_, 100));
            self.outside.record.refusals.push(Refusal { site, when_ms: when.clone(), is_total });
        }
        let plan = self.outside.plan;
        match fault {
            Fault::IsolateSites(sites, way) => {
                self.build_walls(index, self.machines_of(sites), self.coordinators(), *way);
            }
            Fault::SlowDisk(site) => self.active_machine(*site).disk_busy_until_ms = when.end,
            Fault::FullDisk(site) => self.active_machine(*site).is_disk_full = true,
            Fault::Hostile(site, lie) => {
                plan.hosts_of(*site).for_each(|host| self.sites[host].lie = Some(*lie))
            }
            Fault::Duplicate(site) => {
                let host = SiteHost::new(&mut self.outside, Node::Site(self.sites.len()), *site);
                return Some(self.start_duplicate(host, when));
            }
            Fault::Clone(site) => {
                let host =
                    self.sites[self.seats(*site).0].cloned(&mut self.outside, Node::Site(self.sites.len()));
                self.outside.reached.cloned.insert(SiteId(*site as u32));
                return Some(self.start_duplicate(host, when));
            }
            Fault::Drought(sites) => sites.iter().for_each(|site| self.droughts[*site] += 1),
            Fault::LateInput(site, percent) => {
                plan.hosts_of(*site).for_each(|host| self.sites[host].late_percent = *percent);
                self.healed_ms = self.healed_ms.max(when.end + LATE_SPAN_TICKS * TICK_MS);
            }
            Fault::Backlog(site, holdup) => {
                self.sites[*site].backlog.begin(*holdup, when.end);
                self.healed_ms = self.healed_ms.max(when.end + holdup.lingers_ms(when.end - when.start));
            }
            Fault::StoreStall => self.stall_store(when),
            Fault::StoreRollback(transactions) => {
                self.outside.store.roll_back(*transactions);
                self.has_rolled_back = true;
                self.excuse_gaps();
                self.note_fault(when, FaultKind::StoreRolledBack);
            }
            Fault::ApplyRules(_) => self.begin_edit(Edit::ApplyRules),
            Fault::EditRow(key, cells) => self.begin_edit(Edit::Row(key.clone(), cells.clone())),
            Fault::Relabel(site, labels) => self.begin_edit(Edit::Relabel(*site, labels.clone())),
            Fault::AddSite => {
                self.begin_edit(Edit::Add(self.outside.plan.members + self.operator.added));
                self.operator.added += 1;
            }
            Fault::RetireSite(site) => self.begin_edit(Edit::Retire(*site)),
            Fault::ReturnSite(site) => self.begin_edit(Edit::Add(*site)),
            Fault::Maintenance(site) => self.begin_edit(Edit::Excuse(*site, when.end)),
            _ => unreachable!("{fault:?} has a target"),
        }
        None
    }

    fn active_machine(&mut self, site: usize) -> &mut SiteHost {
        let (host, _) = self.seats(site);
        &mut self.sites[host]
    }

    fn coordinators(&self) -> BTreeSet<Node> {
        (0..self.replicas.len()).map(Node::Coordinator).collect()
    }

    fn build_walls(&mut self, index: usize, near: BTreeSet<Node>, far: BTreeSet<Node>, way: Way) {
        let out = (way != Way::In).then(|| Wall { from: near.clone(), to: far.clone() });
        let back = (way != Way::Out).then_some(Wall { from: far, to: near });
        self.outside.network.walls.insert(index, out.into_iter().chain(back).collect());
    }

    /// An election of the store's own is part of the loss of a coordinator at the same instant, or else counts as one.
    fn stall_store(&mut self, when: Range<u64>) {
        self.outside.store.stalls += 1;
        let mut faults = self.outside.record.faults.iter();
        let goes_with_loss = faults
            .any(|fault| matches!(fault.kind, FaultKind::CoordinatorLost(_)) && fault.from_ms == when.start);
        if when.end - when.start > ELECTION_MS || self.replicas.len() == 1 {
            self.note_fault(when, FaultKind::StoreDown);
        } else if !goes_with_loss {
            self.note_fault(when.start..when.start + 1, FaultKind::CoordinatorLost(self.leader()));
        }
    }

    fn swap_disk(&mut self, node: Node, disk: Disk, down: Range<u64>) {
        let Node::Site(site) = node else { return };
        if self.outside.plan.has_pairs {
            self.sites[site].swap_disk(&mut self.outside, disk);
            return;
        }
        let lacks_a_start = matches!(disk, Disk::Old(age_ms) if self.outside.agenda.now_ms - age_ms < self.sites[site].started_ms);
        if let Some((first, last)) = self.sites[site].swap_disk(&mut self.outside, disk) {
            // Nobody can tell how long the site went on before it stopped, so the doubt runs from its return.
            let until_ms = down.end.max(last.end_ms()) + self.longest_window_ms();
            self.doubts.push((self.outside.record.faults.len(), down.end));
            self.note_fault(
                down.start..until_ms,
                FaultKind::InputLost { site, ticks: first..=last, noticeable: false },
            );
        } else if disk == Disk::Empty || lacks_a_start {
            self.doubts.push((self.outside.record.faults.len(), down.end));
            self.note_fault(down.start..down.end + self.longest_window_ms(), FaultKind::NewLog(site));
        }
    }

    fn start_duplicate(&mut self, host: SiteHost, when: Range<u64>) -> Node {
        let (node, site, lacks_from) = (Node::Site(self.sites.len()), host.site, host.end_of_log());
        self.sites.push(host);
        self.outside.site_of_host.push(site);
        self.start(node);
        // Only a lease of silence shows that it is gone.
        let doubt_ms = self.outside.configs.longest_lease_ms();
        self.healed_ms = self.healed_ms.max(when.end + self.longest_window_ms());
        self.doubts.push((self.outside.record.faults.len(), when.end));
        self.note_fault(when.start..when.end + doubt_ms, FaultKind::Duplicate { site, lacks_from });
        node
    }

    pub fn longest_window_ms(&self) -> u64 {
        self.outside.configs.longest_window_ms()
    }
}

impl Fault {
    pub(super) fn target(&self) -> Option<Target> {
        use Fault::*;
        let (Kill(target, _)
        | PowerLoss(target, _)
        | Pause(target)
        | Isolate(target, _)
        | CutSites(target, ..)
        | CutPeers(target, _)
        | CutStore(target)
        | Reset(target, _)
        | Jam(target, _)
        | ClockStep(target, _)) = self
        else {
            return None;
        };
        Some(*target)
    }
}

/// A fault in few words, even if it lists 800 sites.
fn describe(fault: &Fault) -> String {
    let text = format!("{fault:?}");
    if text.len() > 80 { format!("{} … {}", &text[..50], &text[text.len() - 20..]) } else { text }
}

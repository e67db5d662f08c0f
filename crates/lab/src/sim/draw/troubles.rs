//! What goes wrong in a run, and when. Faults cluster around the instants at which a value changes sides.

use std::ops::Range;

use safezone_protocol::TICK_MS;

use super::scout::Crossing;
use super::{Dice, Plan};
use crate::promises::DEADLINE_MS;
use crate::sim::world::BOOT_MS;
use crate::sim::{Cue, Disk, Episode, Fault, Lie, Target, Way};

/// A fault may still be felt for this long after its end, while links are dialed again.
const AFTER_EFFECTS_MS: u64 = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    KillCoordinator,
    PauseCoordinator,
    IsolateCoordinator,
    CutPeersOrStore,
    CutAllSites,
    CutSomeSites,
    Reset,
    KillSite,
    PauseSite,
    IsolateSites,
    FlapSite,
    Jam,
    ClockStep,
    BadDisk,
    PowerLossDuringFsync,
    Duplicate,
    Clone,
    Drought,
    StoreStall,
    StoreRollback,
}

impl Kind {
    /// Those that lose a coordinator.
    const LOSSES: [Self; 4] =
        [Self::KillCoordinator, Self::PauseCoordinator, Self::IsolateCoordinator, Self::CutPeersOrStore];
    const OTHERS: [Self; 16] = [
        Self::CutAllSites,
        Self::CutSomeSites,
        Self::Reset,
        Self::KillSite,
        Self::PauseSite,
        Self::IsolateSites,
        Self::FlapSite,
        Self::Jam,
        Self::ClockStep,
        Self::BadDisk,
        Self::PowerLossDuringFsync,
        Self::Duplicate,
        Self::Clone,
        Self::Drought,
        Self::StoreStall,
        Self::StoreRollback,
    ];
}

/// The episodes of a plan, as they are drawn.
pub struct Troubles<'a> {
    dice: Dice,
    plan: &'a Plan,
    /// For each rule that has any, its crossings. Choosing a rule first keeps one with many keys from drawing all the fire.
    crossings: Vec<&'a [Crossing]>,
    /// The site that is likeliest to be hiding a crossing.
    culprit: usize,
    /// From when the promises apply until the story ends.
    story_ms: Range<u64>,
    /// The time around one failover that other faults keep out of, since nearly any of them would excuse a late alert.
    reserved_ms: Range<u64>,
    episodes: Vec<Episode>,
}

impl<'a> Troubles<'a> {
    pub fn new(dice: Dice, plan: &'a Plan, crossings: &'a [Crossing], culprit: usize) -> Self {
        let crossings = crossings.chunk_by(|a, b| a.rule == b.rule).collect();
        let story_ms = plan.boot_ms + BOOT_MS..plan.traffic.ticks() * TICK_MS;
        Self { dice, plan, crossings, culprit, story_ms, reserved_ms: 0..0, episodes: Vec::new() }
    }

    /// Those so far.
    pub fn episodes(&self) -> &[Episode] {
        &self.episodes
    }

    pub fn into_episodes(mut self) -> Vec<Episode> {
        self.episodes.sort_by_key(|episode| episode.at_ms);
        self.episodes
    }

    /// Most runs lose their leader just as an alert falls due, with nothing else wrong.
    pub fn add_failover(&mut self) {
        // Each crossing that lasts until its alert is owed, as its start, the end of its wait, and its deadline.
        let lasting = self.crossings.iter().copied().flatten().filter_map(|crossing| {
            let Range { start, end } = crossing.when_ms;
            let due_ms = start + self.for_ms(crossing);
            let deadline_ms =
                due_ms + if due_ms - start < self.lease_ms() { DEADLINE_MS } else { 2 * self.lease_ms() };
            (self.story_ms.start + DEADLINE_MS <= start && deadline_ms < end).then_some((
                start,
                due_ms,
                deadline_ms,
            ))
        });
        // The 3 s are the hardest to keep, so a rule with no wait is mostly preferred.
        let (mut owed, waiting): (Vec<_>, Vec<_>) =
            lasting.partition(|(start_ms, due_ms, _)| start_ms == due_ms);
        if owed.is_empty() || self.dice.one_in(4) {
            owed.extend(waiting);
        }
        let Some(&(start_ms, due_ms, deadline_ms)) = self.dice.any(&owed) else { return };
        if self.plan.coordinators > 1 && !self.dice.one_in(6) {
            let (kind, at_ms) = (self.dice.pick(&Kind::LOSSES), due_ms + self.dice.within(0..2500) - 1000);
            let episodes = self.trouble(kind, Target::Leader, at_ms);
            // A cue may be long in coming.
            self.episodes.extend(episodes.into_iter().map(|episode| Episode { cue: None, ..episode }));
            self.reserved_ms = start_ms - DEADLINE_MS..deadline_ms;
        }
    }

    /// Leaders are lost one after another. Before each loss a standby may fall behind or restart, so that it takes over
    /// with a mirror that is old or empty, and a site may be out of reach.
    pub fn add_successions(&mut self) {
        let (mut cluster, mut at_ms) = (Vec::new(), 0);
        for _ in 0..self.dice.within(2..6) {
            let (site, dice) = (Target::Site(self.site()), &mut self.dice);
            let standby = Target::Standby(dice.within(1..self.plan.coordinators));
            let losses =
                |it| [Fault::Kill(it, Disk::Intact), Fault::Pause(it), Fault::Isolate(it, Way::Both)];
            let lags = [&losses(standby)[..], &[Fault::Jam(standby, dice.span(100, 1500))]].concat();
            let mut add = |at_ms, for_ms, fault| cluster.push(Episode { at_ms, cue: None, for_ms, fault });
            if dice.one_in(2) {
                let for_ms = dice.span(200, 8000);
                add(at_ms, for_ms, dice.pick(&lags));
                at_ms += for_ms + dice.span(200, 4000);
            }
            if dice.one_in(4) {
                add(at_ms, dice.span(200, 5000), dice.pick(&losses(site)));
            }
            let for_ms = dice.span(600, 3000);
            add(at_ms, for_ms, dice.pick(&losses(Target::Leader)));
            at_ms += for_ms + dice.span(200, 6000);
        }
        self.place(cluster);
    }

    /// Clusters of faults of a few kinds, and now and then a hostile site.
    pub fn add_faults(&mut self, has_clones: bool) {
        let all =
            Kind::LOSSES.into_iter().chain(Kind::OTHERS).filter(|kind| has_clones || *kind != Kind::Clone);
        let mut kinds: Vec<Kind> = all.filter(|_| self.dice.one_in(3)).collect();
        kinds.push(self.dice.pick(&Kind::LOSSES));
        for _ in 0..self.dice.pick(&[1, 2, 3, 4, 6, 10]) {
            let (mut cluster, mut at_ms) = (Vec::new(), 0);
            for _ in 0..self.dice.pick(&[1, 1, 1, 2, 3]) {
                let standby = Target::Standby(self.dice.within(1..self.plan.coordinators.max(2)));
                let coordinator = if self.dice.within(0..5) < 3 { Target::Leader } else { standby };
                let kind = self.dice.pick(&kinds);
                cluster.extend(self.trouble(kind, coordinator, at_ms));
                at_ms += self.dice.span(1, 6000);
            }
            self.place(cluster);
        }
        // In a fleet of one, the hostile site would be most of the fleet.
        if self.plan.members > 2 && self.dice.one_in(8) {
            let (for_ms, fault) =
                (self.dice.span(2000, 40_000), Fault::Hostile(self.site(), self.dice.pick(&Lie::ALL)));
            self.place(vec![Episode { at_ms: 0, cue: None, for_ms, fault }]);
        }
    }

    /// Sites are away for over a lease or lack records, from or until about when a value changes sides. Leaders change meanwhile.
    pub fn add_absences(&mut self) {
        let others = [Kind::KillCoordinator, Kind::KillCoordinator, Kind::KillSite, Kind::StoreRollback];
        let others = [&others[..], &[self.dice.pick(&Kind::LOSSES), self.dice.pick(&Kind::OTHERS)]].concat();
        for _ in 0..self.dice.pick(&[2, 4, 6]) {
            let (site, lease_ms, turn_ms) = (self.site(), self.lease_ms(), self.instant());
            let (target, dice) = (Target::Site(site), &mut self.dice);
            let fault = dice.pick(&[
                Fault::Kill(target, Disk::Intact),
                Fault::Pause(target),
                Fault::Isolate(target, Way::Both),
                Fault::LateInput(site, 100),
            ]);
            let for_ms = lease_ms + dice.span(300, 2 * lease_ms);
            let at_ms = turn_ms.saturating_sub(dice.pick(&[0, lease_ms, for_ms])).max(self.story_ms.start);
            self.episodes.push(Episode { at_ms, cue: None, for_ms, fault });
            let (kind, at_ms) = (dice.pick(&others), at_ms + dice.within(0..for_ms + lease_ms));
            if kind != Kind::Clone && dice.one_in(2) {
                let episodes = self.trouble(kind, Target::Leader, at_ms);
                self.episodes.extend(episodes);
            }
        }
    }

    /// One more fault, around the start or the end of another. Half are restarts.
    pub fn add_near_a_fault(&mut self) {
        let (lease_ms, dice) = (self.lease_ms(), &mut self.dice);
        let Some(near) = dice.any(&self.episodes) else { return };
        let turn_ms = near.at_ms + dice.pick(&[0, lease_ms, near.for_ms % Episode::FOR_GOOD_MS]);
        let off_ms = dice.span(50, 8000);
        let at_ms = dice.pick(&[turn_ms + off_ms, turn_ms.saturating_sub(off_ms)]).max(self.story_ms.start);
        let any = [dice.pick(&Kind::LOSSES), dice.pick(&Kind::OTHERS), dice.pick(&Kind::OTHERS)];
        let kind = dice.pick(&[any, [Kind::KillCoordinator, Kind::KillSite, Kind::KillSite]].concat());
        let episodes = self.trouble(kind, Target::Leader, at_ms);
        self.add(episodes);
    }

    /// The sites that are not yet members join, and one may retire.
    pub fn add_membership(&mut self) {
        let members = self.plan.members;
        let mut edits = vec![Fault::AddSite; self.plan.traffic.sites() - members];
        edits.extend((members > 2 && self.dice.one_in(6)).then(|| Fault::RetireSite(self.site() % members)));
        for fault in edits {
            let at_ms = self.near_a_fault(0);
            self.add_edit(at_ms, fault);
        }
    }

    /// Perhaps a site gets leave to be away around the time of some fault, and is cut off for part of that time or for longer.
    pub fn add_maintenance(&mut self) {
        if self.plan.members == 1 || !self.dice.one_in(3) {
            return;
        }
        let (site, leave_ms) = (self.dice.within(0..self.plan.members), self.near_a_fault(15_000));
        let away_ms = (leave_ms + self.dice.within(0..12_000)).saturating_sub(4000).max(self.story_ms.start);
        for (at_ms, fault) in
            [(leave_ms, Fault::Maintenance(site)), (away_ms, Fault::Isolate(Target::Site(site), Way::Both))]
        {
            let for_ms = self.dice.within(2000..4 * self.plan.rules.lease_ms());
            self.episodes.push(Episode { at_ms, cue: None, for_ms, fault });
        }
    }

    /// Some runs end with only a majority of the coordinators, which must be enough.
    pub fn add_lasting_losses(&mut self) {
        if self.dice.one_in(4) {
            let loses_coordinator = |episode: &&mut Episode| {
                use Fault::{Isolate, Kill, Pause, PowerLoss};
                matches!(episode.fault, Kill(target, _) | PowerLoss(target, _) | Pause(target) | Isolate(target, _) if !matches!(target, Target::Site(_)))
            };
            let losses = self.episodes.iter_mut().filter(loses_coordinator);
            losses.take(self.plan.coordinators / 2).for_each(|episode| episode.for_ms = Episode::FOR_GOOD_MS);
        }
    }

    /// Now and then a site's shipper falls behind, with all of its batches or with about half.
    pub fn add_late_input(&mut self) {
        if self.dice.one_in(8) {
            let fault = Fault::LateInput(self.site(), self.dice.pick(&[100, 100, 100, 60, 50, 30]));
            let for_ms = self.dice.within(4000..30_000);
            self.place(vec![Episode { at_ms: 0, cue: None, for_ms, fault }]);
        }
    }

    /// Half of the sites that retire come back. One that has leave stays away, since its leave would not come back with it.
    pub fn add_return(&mut self) {
        let retired = self.episodes.iter().find_map(|episode| match episode.fault {
            Fault::RetireSite(site) => Some((episode.at_ms, site)),
            _ => None,
        });
        if let Some((at_ms, site)) = retired
            && !self.episodes.iter().any(|episode| episode.fault == Fault::Maintenance(site))
            && self.dice.one_in(2)
        {
            let away_ms = self.dice.span(500, 30_000);
            self.add_edit(at_ms + away_ms, Fault::ReturnSite(site));
        }
    }

    /// Now and then all sites are cut off at once, and their links heal one by one.
    pub fn add_slow_healing(&mut self) {
        if !(2..=24).contains(&self.plan.members) || !self.dice.one_in(10) {
            return;
        }
        let (least_ms, spread_ms) = (self.dice.span(1000, 2 * self.lease_ms()), self.dice.span(300, 6000));
        let cut_off = |site| Episode {
            at_ms: 0,
            cue: None,
            for_ms: least_ms + self.dice.within(0..spread_ms),
            fault: Fault::IsolateSites(vec![site], Way::Both),
        };
        let cluster = (0..self.plan.members).map(cut_off).collect();
        self.place(cluster);
    }

    /// Restarts of sites and of the leader, which lose nothing, at instants when a rule is likely to be waiting or firing.
    pub fn add_restarts(&mut self) {
        for _ in 0..self.dice.pick(&[1, 2, 4]) {
            let site = Target::Site(self.dice.within(0..self.plan.members));
            let fault = Fault::Kill(self.dice.pick(&[site, site, Target::Leader]), Disk::Intact);
            let (at_ms, for_ms) = (self.during_incident().0, self.dice.span(200, 2 * self.lease_ms()));
            self.episodes.push(Episode { at_ms, cue: None, for_ms, fault });
        }
    }

    pub fn add(&mut self, episodes: Vec<Episode>) {
        self.episodes.extend(episodes);
    }

    pub fn add_edit(&mut self, at_ms: u64, fault: Fault) {
        self.episodes.push(Episode { at_ms, cue: None, for_ms: 0, fault });
    }

    /// An instant at which a rule is likely to be waiting or firing, and that rule's name.
    pub fn during_incident(&mut self) -> (u64, String) {
        let Some(crossing) = self.crossing() else {
            return (self.dice.within(self.story_ms.clone()), self.plan.rules.rules()[0].name.clone());
        };
        let Range { start, end } = crossing.when_ms;
        let fires_ms = (start + self.for_ms(crossing) + 1500).min(end);
        let from_ms = self.dice.pick(&[start, fires_ms, fires_ms]);
        (self.dice.within(from_ms..end + 1).max(self.story_ms.start), crossing.rule.clone())
    }

    fn lease_ms(&self) -> u64 {
        self.plan.rules.lease_ms()
    }

    fn for_ms(&self, crossing: &Crossing) -> u64 {
        self.plan.rules.rules().iter().find(|rule| rule.name == crossing.rule).map_or(0, |rule| rule.for_ms)
    }

    fn crossing(&mut self) -> Option<&'a Crossing> {
        let of_rule = *self.dice.any(&self.crossings)?;
        self.dice.any(of_rule)
    }

    /// Mostly an instant around a crossing, the end of its wait, or its recovery.
    pub fn instant(&mut self) -> u64 {
        let Some(crossing) = self.crossing().filter(|_| !self.dice.one_in(5)) else {
            return self.dice.within(self.story_ms.clone());
        };
        let Range { start, end } = crossing.when_ms;
        let turn_ms = self.dice.pick(&[start, start + self.for_ms(crossing), end]);
        let before_ms = self.dice.pick(&[0, 1500, 1500, 4000, self.lease_ms() + 5000]);
        (turn_ms.saturating_sub(before_ms) + self.dice.within(0..2000)).max(self.story_ms.start)
    }

    /// The start of some episode, or up to this long before it.
    pub fn near_a_fault(&mut self, before_ms: u64) -> u64 {
        let at_ms = self.dice.any(&self.episodes).map_or(0, |episode| episode.at_ms);
        at_ms.saturating_sub(self.dice.within(0..before_ms + 1)).max(self.story_ms.start)
    }

    /// Adds episodes whose times count from 0, at some instant that keeps them out of the reserved time.
    fn place(&mut self, cluster: Vec<Episode>) {
        let length_ms = cluster.iter().map(|episode| episode.at_ms + episode.for_ms).max().unwrap_or(0)
            + AFTER_EFFECTS_MS;
        let Range { start, end } = self.reserved_ms;
        let is_clear = |at_ms: &u64| at_ms + length_ms < start || end < *at_ms;
        let at_ms = (0..10).map(|_| self.instant()).find(is_clear).unwrap_or(end);
        self.episodes
            .extend(cluster.into_iter().map(|episode| Episode { at_ms: at_ms + episode.at_ms, ..episode }));
    }

    fn site(&mut self) -> usize {
        if self.dice.one_in(2) { self.culprit } else { self.dice.within(0..self.plan.traffic.sites()) }
    }

    /// The episodes of one fault. Those that are about a coordinator hit this one.
    fn trouble(&mut self, kind: Kind, coordinator: Target, at_ms: u64) -> Vec<Episode> {
        let (site, all, lease_ms) = (self.site(), self.plan.traffic.sites(), self.lease_ms());
        let dice = &mut self.dice;
        let sites = if dice.one_in(4) { vec![site] } else { dice.some_of(all) };
        let way = dice.pick(&[Way::Both, Way::Both, Way::In, Way::Out]);
        let anyone = dice.pick(&[Target::Site(site), Target::Site(site), coordinator]);
        let nth = dice.within(0..self.plan.members) + 1;
        let cue = dice.pick(&[
            None,
            None,
            None,
            Some(Cue::Messages(nth)),
            Some(Cue::References(nth)),
            Some(Cue::Commit),
        ]);
        let for_ms = dice.span(200, 3 * lease_ms);
        let episode = |fault| Episode { at_ms, cue, for_ms, fault };
        let stop = |dice: &mut Dice, target, disk| {
            dice.pick(&[Fault::Kill(target, disk), Fault::PowerLoss(target, disk)])
        };
        let fault = match kind {
            Kind::KillCoordinator => stop(dice, coordinator, Disk::Intact),
            Kind::PauseCoordinator => Fault::Pause(coordinator),
            Kind::IsolateCoordinator => Fault::Isolate(coordinator, way),
            Kind::CutPeersOrStore => {
                dice.pick(&[Fault::CutPeers(coordinator, way), Fault::CutStore(coordinator)])
            }
            Kind::CutAllSites => Fault::CutSites(coordinator, (0..all).collect(), way),
            Kind::CutSomeSites => Fault::CutSites(coordinator, sites, way),
            Kind::Reset => return vec![Episode { for_ms: 1, ..episode(Fault::Reset(coordinator, sites)) }],
            Kind::KillSite => {
                let old = Disk::Old(dice.span(200, 40_000));
                let disk = dice.pick(&[Disk::Intact, Disk::Intact, Disk::Intact, Disk::Empty, old]);
                stop(dice, Target::Site(site), disk)
            }
            Kind::PauseSite => Fault::Pause(Target::Site(site)),
            Kind::IsolateSites => Fault::IsolateSites(sites, way),
            Kind::FlapSite => {
                let (for_ms, fault) =
                    (dice.span(2000, 2 * lease_ms), Fault::Isolate(Target::Site(site), way));
                let flap = |nth| Episode {
                    at_ms: at_ms + nth * (for_ms + 2500),
                    cue: None,
                    for_ms,
                    fault: fault.clone(),
                };
                return (0..4).map(flap).collect();
            }
            Kind::Jam => Fault::Jam(anyone, dice.span(100, 1500)),
            Kind::ClockStep => {
                // The largest are decades.
                let factor = dice.pick(&[-1, 1]) * dice.pick(&[1, 1, 100, 100_000, 40_000_000]);
                Fault::ClockStep(anyone, factor * dice.span(100, 20_000).cast_signed())
            }
            Kind::BadDisk => dice.pick(&[Fault::SlowDisk(site), Fault::FullDisk(site)]),
            Kind::PowerLossDuringFsync => {
                let loss = episode(Fault::PowerLoss(Target::Site(site), Disk::Intact));
                return vec![
                    episode(Fault::SlowDisk(site)),
                    Episode { at_ms: at_ms + for_ms / 2, cue: None, ..loss },
                ];
            }
            Kind::Duplicate => Fault::Duplicate(site),
            Kind::Clone => Fault::Clone(site),
            Kind::Drought => Fault::Drought(sites),
            Kind::StoreStall => Fault::StoreStall,
            Kind::StoreRollback => {
                return vec![Episode { for_ms: 1, ..episode(Fault::StoreRollback(dice.within(1..6))) }];
            }
        };
        // The store's own leader is often on the machine that is lost.
        let election = Episode { for_ms: dice.pick(&[300, 500, 700]), ..episode(Fault::StoreStall) };
        let with_election = Kind::LOSSES.contains(&kind) && self.plan.coordinators > 1 && dice.one_in(2);
        [episode(fault)].into_iter().chain(with_election.then_some(election)).collect()
    }
}

//! Every site is a pair, and single members fail: beside a seed's own faults, or in their place.

use safezone_simnet::Links;

use super::Dice;
use crate::sim::pairs::NEAR_MS;
use crate::sim::{Disk, Episode, Fault, Plan, Regions, Target, Way};

pub fn add(mut plan: Plan) -> Plan {
    let mut dice = Dice::new(plan.seed ^ 0x9a12);
    let (sites, story_ms) = (plan.traffic.sites(), plan.traffic.ticks() * safezone_protocol::TICK_MS);
    // The seed's faults are aimed at its crossings.
    let aims_ms: Vec<u64> = plan.episodes.iter().map(|episode| episode.at_ms).collect();
    if dice.one_in(3) {
        plan.episodes.clear();
        (plan.regions, plan.links) = (Regions::default(), Links::default());
        plan.round_trip_ms = 2..=NEAR_MS;
    }
    let favourite = dice.within(0..sites);
    for _ in 0..dice.pick(&[2, 4, 8, 16]) {
        let site = if dice.one_in(2) { favourite } else { dice.within(0..sites) };
        let aim_ms = dice.any(&aims_ms).copied().filter(|_| !dice.one_in(3));
        let near = aim_ms.map(|ms| (ms + dice.within(0..3000)).saturating_sub(1500));
        let at_ms = near.unwrap_or_else(|| dice.within(0..story_ms));
        let (for_ms, fault) = (dice.span(50, 20_000), fault(&mut dice, site));
        plan.episodes.push(Episode { at_ms, cue: None, for_ms, fault });
    }
    Plan { has_pairs: true, ..plan }
}

fn fault(dice: &mut Dice, site: usize) -> Fault {
    let member = if dice.one_in(3) { Target::Partner(site) } else { Target::Active(site) };
    let (old, way) =
        (Disk::Old(dice.span(200, 30_000)), dice.pick(&[Way::Both, Way::Both, Way::In, Way::Out]));
    let disk = dice.pick(&[Disk::Intact, Disk::Intact, old, Disk::Empty]);
    dice.pick(&[
        Fault::Kill(member, disk),
        Fault::PowerLoss(member, disk),
        Fault::Pause(member),
        Fault::Isolate(member, way),
        Fault::CutPeers(member, way),
        Fault::CutSites(member, Vec::new(), way),
    ])
}

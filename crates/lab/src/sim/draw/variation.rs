//! Plans that are like a given one. A rare failure has relatives, which fresh seeds would take hours to find.

use super::{Dice, Plan, Troubles};
use crate::sim::world::BOOT_MS;
use crate::sim::{Episode, Fault};

impl Plan {
    /// This plan with its faults moved a little, in the same order. Some last for another time, and there may be more.
    pub fn varied(&self, seed: u64) -> Self {
        let (mut dice, mut episodes) = (Dice::new(seed), self.episodes.clone());
        episodes.sort_by_key(|episode| episode.at_ms);
        let (most_ms, mut last_ms) = (dice.pick(&[100, 500, 2000]), self.boot_ms + BOOT_MS);
        for together in episodes.chunk_by_mut(|a, b| a.at_ms == b.at_ms) {
            let at_ms = together[0].at_ms;
            let moved_ms = (at_ms + dice.within(0..2 * most_ms)).saturating_sub(most_ms);
            last_ms = moved_ms.max(last_ms + 1);
            together.iter_mut().for_each(|episode| episode.at_ms = last_ms);
        }
        // An instant, an election of the store's and a loss for good each mean something of their own.
        let may_vary = |it: &&mut Episode| {
            (200..Episode::FOR_GOOD_MS).contains(&it.for_ms) && it.fault != Fault::StoreStall
        };
        for episode in episodes.iter_mut().filter(may_vary) {
            if dice.one_in(4) {
                episode.for_ms = dice.span(episode.for_ms / 2, episode.for_ms * 2);
            }
        }
        let mut troubles = Troubles::new(dice.fork(), self, &[], dice.within(0..self.members));
        troubles.add(episodes);
        for _ in 0..dice.pick(&[0, 1, 1, 2, 2, 3]) {
            troubles.add_near_a_fault();
        }
        Self { seed, episodes: troubles.into_episodes(), ..self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_variation_has_every_fault_of_its_plan_in_order_at_other_times() {
        let plan = Plan::draw(7);
        for varied in (0..20).map(|seed| plan.varied(seed)) {
            let mut rest = varied.episodes.iter();
            let same = plan.episodes.iter().map(|own| rest.find(|it| it.fault == own.fault).unwrap().at_ms);
            assert_ne!(Vec::from_iter(same), Vec::from_iter(plan.episodes.iter().map(|it| it.at_ms)));
        }
    }
}

//! Adds up one group's sums over its sites, tick by tick.

use std::collections::BTreeSet;

use crate::message::lookup::SiteSums;
use crate::{SiteId, Tick};

/// One group's sums over its sites at one tick.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupReading {
    /// The last tick of the window.
    pub tick: Tick,
    /// The sums. They are zeros if no site knows the key.
    pub sums: Vec<i128>,
    /// How many sites know the key.
    pub known_at: usize,
    /// The group's sites whose records are left out, in whole or in part.
    pub lacking: BTreeSet<SiteId>,
}

/// For each tick, its reading so far and how many sites had that tick. Then the sites whose sums the leader doubts.
#[derive(Clone, Debug)]
pub(super) struct SumsTally(Vec<(GroupReading, usize)>, BTreeSet<SiteId>);

impl SumsTally {
    pub fn new(ticks: &[Tick], dims: usize, sites: &BTreeSet<SiteId>, doubted: BTreeSet<SiteId>) -> Self {
        let blank =
            |&tick| (GroupReading { tick, sums: vec![0; dims], known_at: 0, lacking: sites.clone() }, 0);
        Self(ticks.iter().map(blank).collect(), doubted)
    }

    pub fn add(&mut self, site: SiteId, answers: Vec<Option<SiteSums>>) {
        for ((reading, sites), answer) in self.0.iter_mut().zip(answers) {
            let Some(SiteSums { sums, is_whole }) = answer else { continue };
            if let Some(sums) = sums {
                if sums.len() != reading.sums.len() {
                    continue;
                }
                reading.sums.iter_mut().zip(sums).for_each(|(total, sum)| *total = total.saturating_add(sum));
                reading.known_at += 1;
            }
            *sites += 1;
            if is_whole && !self.1.contains(&site) {
                reading.lacking.remove(&site);
            }
        }
    }

    /// The readings at the ticks that the most sites had. Sites drop old ticks, and one that has restarted has none.
    pub fn readings(self) -> Vec<GroupReading> {
        let most = self.0.iter().map(|(_, sites)| *sites).max().unwrap_or(0).max(1);
        self.0.into_iter().filter(|(_, sites)| *sites == most).map(|(reading, _)| reading).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sums_of_a_site_that_the_leader_doubts_are_not_whole_whatever_it_says() {
        let (sites, doubted) = (BTreeSet::from([SiteId(0), SiteId(1)]), BTreeSet::from([SiteId(1)]));
        let mut tally = SumsTally::new(&[Tick(1)], 1, &sites, doubted.clone());
        for site in sites {
            tally.add(site, vec![Some(SiteSums { sums: Some(vec![1]), is_whole: true })]);
        }
        assert_eq!(tally.readings()[0].lacking, doubted);
    }
}

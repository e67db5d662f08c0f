//! Panes from a scenario's generator.

use std::sync::Arc;

use rayon::prelude::*;
use safezone_rules::RuleSet;

use super::{Shape, Trace};
use crate::backtest::fleet::SHARD_SITES;
use crate::scenario::{SiteTraffic, Traffic};

/// A scenario being played.
pub struct Story {
    traffic: Arc<Traffic>,
    sites: Vec<SiteTraffic>,
}

impl Story {
    /// Plays planned traffic from its first tick.
    pub fn new(traffic: Arc<Traffic>) -> Self {
        Self { sites: (0..traffic.sites()).map(|site| traffic.site(site)).collect(), traffic }
    }
}

impl Trace for Story {
    fn rules(&self) -> &Arc<RuleSet> {
        self.traffic.rules()
    }

    fn shape(&self) -> Shape {
        Shape { sites: self.sites.len(), fill_ticks: self.traffic.fill_ticks(), ticks: self.traffic.ticks() }
    }

    fn read(&mut self, tick: u64, panes: &mut [i128]) -> anyhow::Result<()> {
        let panes = panes.par_chunks_mut(self.rules().pane_keys().len());
        let sites = self.sites.par_iter_mut().zip(panes).with_min_len(SHARD_SITES);
        sites.for_each(|(site, pane)| site.pane(tick, pane));
        Ok(())
    }

    fn down(&self, tick: u64) -> Vec<u32> {
        (0..self.sites.len() as u32).filter(|&site| self.traffic.is_down(site as usize, tick)).collect()
    }
}

//! Panes from a scenario's generator.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Context;
use rayon::prelude::*;
use safezone_backtest::trace::{Rows, Shape, Step, Trace};
use safezone_rules::{GroupKey, RuleSet};

use super::{SiteTraffic, Traffic};

/// A scenario being played.
pub struct Story {
    traffic: Arc<Traffic>,
    step: Step,
    /// Tables of customers are dear to make, so by default they come less often than the panes of the other rules.
    pane_step: Step,
    fill_ticks: u64,
    sites: Vec<SiteTraffic>,
}

impl Story {
    /// Plays planned traffic from its first tick.
    pub fn new(traffic: Arc<Traffic>) -> Self {
        Self::stepped(traffic, None)
    }

    /// How often input arrives.
    pub fn step(&self) -> Step {
        self.step
    }

    /// The same as [`Self::new`], with all of each step's input arriving in its last tick.
    pub fn stepped(traffic: Arc<Traffic>, step: Option<Step>) -> Self {
        let sites = (0..traffic.sites()).map(|site| traffic.site(site)).collect();
        let usual = traffic.customers.as_ref().map_or(Step::TICK, |it| Step::of_ticks(it.settings.step.0));
        let (pane_step, fill_ticks) = (step.unwrap_or(Step::TICK), traffic.fill_ticks());
        Self { step: step.unwrap_or(usual), pane_step, fill_ticks, sites, traffic }
    }

    /// Has the protocol run while the window fills, as it does on real processes. It is then counted from there too.
    #[must_use]
    pub fn from_an_empty_window(self) -> Self {
        Self { fill_ticks: 1, ..self }
    }
}

impl Trace for Story {
    fn rules(&self) -> &Arc<RuleSet> {
        self.traffic.rules()
    }

    fn shape(&self) -> Shape {
        Shape { sites: self.sites.len(), fill_ticks: self.fill_ticks, ticks: self.traffic.ticks() }
    }

    fn read(&mut self, ticks: Range<u64>, panes: &mut [i128]) -> anyhow::Result<()> {
        let pane_len = self.rules().pane_keys().len();
        if pane_len == 0 {
            return Ok(());
        }
        let panes = panes.par_chunks_mut(panes.len() / self.sites.len());
        self.sites.par_iter_mut().zip(panes).for_each(|(site, panes)| {
            panes.fill(0);
            let steps = ticks
                .clone()
                .zip(panes.chunks_mut(pane_len))
                .filter(|(tick, _)| self.pane_step.ends_with(*tick));
            for (last, pane) in steps {
                (last + 1 - self.pane_step.ticks()..=last).for_each(|tick| site.add_to(tick, pane));
            }
        });
        Ok(())
    }

    fn keys(&self, _rule: usize) -> &[GroupKey] {
        self.traffic.keys()
    }

    fn read_groups(&self, tick: u64, site: usize, rule: usize) -> anyhow::Result<Rows> {
        let Traffic { stage, customers, rules, rate, judged_share, .. } = &*self.traffic;
        let customers =
            customers.as_ref().context("only a scenario with customers has input for a keyed rule")?;
        let mut table = Vec::new();
        if self.step.ends_with(tick) {
            let nth = rules.rules()[..rule].iter().filter(|rule| rule.is_keyed()).count();
            customers.table(
                stage,
                site,
                tick + 1 - self.step.ticks()..tick + 1,
                rate * judged_share,
                nth,
                &mut table,
            );
        }
        Ok(Rows::of_table(&table, rules.rules()[rule].windows.len()))
    }

    fn down(&self, tick: u64) -> Vec<u32> {
        (0..self.sites.len() as u32).filter(|&site| self.traffic.is_down(site as usize, tick)).collect()
    }
}

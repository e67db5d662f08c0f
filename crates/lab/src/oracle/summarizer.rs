//! From records to sums.

use std::sync::Arc;

use safezone_rules::{Batch, RuleSet};

/// Turns a batch into the sums that a [`Ledger`](super::Ledger) keeps: a pane for each configuration.
#[derive(Clone, Debug, Default)]
pub struct Summarizer {
    pub(super) configs: Vec<Arc<RuleSet>>,
}

impl Summarizer {
    /// For these configurations, which must all declare the same fields.
    pub fn new(sources: &[&str]) -> anyhow::Result<Self> {
        let configs = sources.iter().map(|source| Ok(Arc::new(RuleSet::parse(source)?)));
        let configs: Vec<Arc<RuleSet>> = configs.collect::<anyhow::Result<_>>()?;
        anyhow::ensure!(
            configs.iter().all(|config| config.fields() == configs[0].fields()),
            "the oracle needs every configuration of a run to declare the same fields"
        );
        Ok(Self { configs })
    }

    /// A batch's sums: its pane under each configuration, end to end.
    pub fn sums(&self, batch: &Batch) -> Vec<i128> {
        let mut sums = vec![0; self.start_of(self.configs.len())];
        for (index, config) in self.configs.iter().enumerate() {
            config.accumulate(batch, &mut sums[self.start_of(index)..self.start_of(index + 1)]);
        }
        sums
    }

    /// Where a configuration's pane begins.
    pub(super) fn start_of(&self, config: usize) -> usize {
        self.configs[..config].iter().map(|config| config.pane_keys().len()).sum()
    }
}

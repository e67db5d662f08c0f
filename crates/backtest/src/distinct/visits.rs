//! A trace of made-up records, each of a customer and a client.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use safezone_rules::{Batch, Dictionary, RuleSet};
use safezone_site::window::Pane;

use super::HashPush;
use crate::trace::{Rows, Shape, Trace};

/// One record.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    /// The site that takes it.
    pub site: usize,
    /// Its `customer` is `customer-` and this.
    pub customer: u32,
    /// Its `client`.
    pub client: i64,
}

/// `F` gives the visits of each tick in turn.
pub struct Visits<F> {
    rules: Arc<RuleSet>,
    shape: Shape,
    make: F,
    /// Those of the ticks that were last read, by tick and site.
    panes: HashMap<u64, Vec<Pane>>,
    /// A rival that sees the same records.
    pub rival: Option<HashPush>,
}

impl<F: FnMut(u64) -> Vec<Visit>> Visits<F> {
    /// For one distinct rule, `distinct(client)` by `customer`, which has these further settings.
    pub fn new(settings: &str, shape: Shape, make: F) -> anyhow::Result<Self> {
        let rules = RuleSet::parse(&format!(
            "fields = {{ client.type = 'number', customer.type = 'string' }}
            [[rule]]
            name = 'clients'
            value = 'distinct(client)'
            by = ['customer']
            {settings}"
        ))?;
        Ok(Self { rules: rules.into(), shape, make, panes: HashMap::new(), rival: None })
    }
}

fn pane_of(rules: &RuleSet, visits: &[Visit]) -> Pane {
    let mut customers = Dictionary::default();
    let named = visits.iter().map(|it| customers.push(&format!("customer-{}", it.customer)));
    let columns = vec![visits.iter().map(|it| it.client).collect(), named.collect()];
    let dictionaries = vec![Dictionary::default(), customers];
    Pane::of(rules, &Batch { records: visits.len(), columns, dictionaries, ..Batch::default() })
}

impl<F: FnMut(u64) -> Vec<Visit> + Send + Sync> Trace for Visits<F> {
    fn rules(&self) -> &Arc<RuleSet> {
        &self.rules
    }

    fn shape(&self) -> Shape {
        self.shape
    }

    fn read(&mut self, ticks: Range<u64>, _: &mut [i128]) -> anyhow::Result<()> {
        self.panes.clear();
        for tick in ticks {
            let mut by_site = vec![Vec::new(); self.shape.sites];
            (self.make)(tick).into_iter().for_each(|visit| by_site[visit.site].push(visit));
            let panes: Vec<_> = by_site.par_iter().map(|visits| pane_of(&self.rules, visits)).collect();
            self.rival.iter_mut().for_each(|rival| rival.push(tick, &panes));
            self.panes.insert(tick, panes);
        }
        Ok(())
    }

    fn read_groups(&self, _: u64, _: usize, _: usize) -> anyhow::Result<Rows> {
        Ok(Rows::default())
    }

    fn batch(&self, tick: u64, site: usize) -> Option<Option<&Pane>> {
        Some(self.panes.get(&tick).map(|panes| &panes[site]))
    }
}

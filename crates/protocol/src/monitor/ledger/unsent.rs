//! Sending one step's directions. When many keys open at once, that takes several steps of the leader.

use std::collections::{BTreeMap, BTreeSet};

use super::LedgerProver;
use crate::message::ledger::{Bucket, Direction, Mode};
use crate::{Now, SiteId};

/// The directions that the round waits for, and that have yet to be written.
#[derive(Clone, Debug, Default)]
pub(super) struct Unsent {
    pub directions: BTreeMap<SiteId, Direction>,
    /// These sites are also to push these buckets, which are not in their directions yet.
    pub pushes: (BTreeSet<SiteId>, Vec<Bucket>),
}

impl LedgerProver {
    /// Has these sites push these buckets. If that makes many directives, each site's are worked out as they are sent.
    pub(super) fn add_pushes(&self, unsent: &mut Unsent, mut sites: Vec<SiteId>, buckets: &[Bucket]) {
        if sites.len() * buckets.len() <= self.changes_per_step {
            return self.add_directives(&mut unsent.directions, &sites, buckets, Mode::Push);
        }
        sites.retain(|site| self.panel.is_selective(*site));
        sites.iter().for_each(|site| _ = unsent.directions.entry(*site).or_default());
        unsent.pushes = (sites.into_iter().collect(), buckets.to_vec());
    }

    /// Sends as many as one step has time for.
    pub(super) fn send_some(&mut self, now: Now) {
        let (mut batch, mut pushers, mut work) = (BTreeMap::new(), Vec::new(), 0);
        let Unsent { directions, pushes: (sites, buckets) } = &mut self.unsent;
        while work < self.changes_per_step
            && let Some((site, direction)) = directions.pop_first()
        {
            pushers.extend(sites.take(&site));
            work += direction.directives.len() + buckets.len();
            batch.insert(site, direction);
        }
        if !pushers.is_empty() {
            self.add_directives(&mut batch, &pushers, &self.unsent.pushes.1, Mode::Push);
        }
        batch.into_iter().for_each(|(site, direction)| self.direct(site, direction, Some(now.steady_ms)));
    }
}

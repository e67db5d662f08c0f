//! How a leader tells a restored store from one that nobody has written to for a while.
//!
//! Each term begins at an epoch of its own, so a store skips those between its last change and the next term. It lists
//! them. Sites save the last epoch that a leader had stored, and name it in every report. One that names a skipped epoch
//! is a *witness*: it has seen a change that the store has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use safezone_rules::{Rule, RuleSet};

use crate::message::ToSite;
use crate::outputs::outbox::Outbox;
use crate::sites::SiteTracker;
use crate::store::Commit;
use crate::timing::MARKS_MS;
use crate::{Change, Epoch, FleetId, Now, SiteId, Witnessed};

/// So many witnesses prove a restore. One alone may be lying.
const WITNESSES: usize = 2;

/// So many sites are told of a change, since one may be away later or lose its disk.
const KEEPERS: usize = WITNESSES + 1;

/// The least time between two rounds of telling them.
const GAP_MS: u64 = 1_000;

/// One term's record of the epochs that sites hold.
#[derive(Clone, Debug, Default)]
pub(crate) struct Witnesses {
    /// The last epoch that this term has stored, and the fleet's id.
    stored: Witnessed,
    /// See [`crate::Lineage::skipped`]. A candidate has none.
    skipped: Vec<Range<Epoch>>,
    /// The latest epoch that each site has named.
    named: BTreeMap<SiteId, Witnessed>,
    /// The sites whose epoch is skipped. Each keeps it until a generation has begun.
    witnesses: BTreeSet<SiteId>,
    /// The least epoch that each keeper should hold.
    owed: BTreeMap<SiteId, Epoch>,
    /// The keepers to tell, from `due_ms` on.
    untold: BTreeSet<SiteId>,
    due_ms: u64,
}

impl Witnesses {
    /// The claim is durable, and the store of this fleet has skipped these epochs.
    pub fn handle_claimed(&mut self, fleet: FleetId, skipped: Vec<Range<Epoch>>) {
        self.stored.fleet = fleet;
        self.set_skipped(skipped);
    }

    /// A site's report names this epoch. True if that makes it a witness.
    pub fn handle_named(&mut self, site: SiteId, named: Witnessed) -> bool {
        let named = self.named.entry(site).and_modify(|it| *it = named.max(*it)).or_insert(named).epoch;
        if self.owed.get(&site).is_some_and(|owed| named < *owed) {
            self.untold.insert(site);
        } else {
            self.untold.remove(&site);
        }
        self.is_skipped(named) && self.witnesses.insert(site)
    }

    /// The sites that name an epoch which the store has lost.
    pub fn all(&self) -> &BTreeSet<SiteId> {
        &self.witnesses
    }

    /// Such an epoch, if enough sites name one.
    pub fn lost_epoch(&self, sites: &SiteTracker) -> Option<Epoch> {
        let first = self.witnesses.first()?;
        (self.witnesses.len() >= sites.members().take(WITNESSES).count()).then(|| self.named[first].epoch)
    }

    /// The id that the sites know the fleet by, or 0. If any has the store's own, those with another have come from another fleet.
    pub fn fleet(&self) -> FleetId {
        let with_an_id = self.named.values().filter(|it| it.fleet != FleetId(0));
        with_an_id
            .max_by_key(|it| (it.fleet == self.stored.fleet, it.epoch))
            .map_or(FleetId(0), |it| it.fleet)
    }

    /// A commit is durable. The keepers of a change are among its own sites, since a later leader judges its alert as
    /// soon as it has heard those.
    pub fn handle_committed(&mut self, commit: &Commit, rules: &RuleSet, sites: &SiteTracker) {
        commit.lineage.iter().for_each(|lineage| self.set_skipped(lineage.skipped.clone()));
        let vital = commit.changes.iter().filter(|change| needs_keepers(change, rules));
        self.stored.epoch = commit.changes.last().map_or(self.stored.epoch, |change| change.epoch);
        let mut cuts =
            Vec::from_iter(vital.map(|it| it.status.decision().map_or(&[][..], |it| &it.cut.inputs)));
        cuts.dedup_by(|a, b| std::ptr::eq(*a, *b));
        for cut in cuts {
            let mut keepers = BTreeSet::new();
            let mut able = (cut.iter().map(|it| it.site).chain(sites.members()))
                .filter(|site| sites.is_present(*site) && !self.witnesses.contains(site));
            while keepers.len() < KEEPERS
                && let Some(site) = able.next()
            {
                keepers.insert(site);
            }
            self.owed.extend(keepers.iter().map(|site| (*site, self.stored.epoch)));
            self.untold.extend(keepers);
        }
    }

    /// The epoch for a site to save. It is 0 as long as the site's own may be needed as evidence.
    pub fn epoch_for(&self, site: SiteId) -> Witnessed {
        let is_free = self.named.contains_key(&site) && !self.witnesses.contains(&site);
        if is_free && self.stored.epoch > Epoch(0) { self.stored } else { Witnessed::default() }
    }

    /// Tells the keepers that lack an epoch.
    pub fn step(&mut self, now: Now, sites: &SiteTracker, outbox: &mut Outbox) {
        if self.untold.is_empty() || now.steady_ms < self.due_ms {
            return;
        }
        self.due_ms = now.steady_ms + GAP_MS;
        for site in std::mem::take(&mut self.untold) {
            outbox.send(site, sites.via(site), ToSite::Witness(self.epoch_for(site)));
        }
    }

    fn set_skipped(&mut self, skipped: Vec<Range<Epoch>>) {
        self.skipped = skipped;
        self.witnesses =
            self.named.iter().filter(|(_, it)| self.is_skipped(it.epoch)).map(|(site, _)| *site).collect();
    }

    fn is_skipped(&self, epoch: Epoch) -> bool {
        self.skipped.iter().any(|epochs| epochs.contains(&epoch))
    }
}

/// Whether a leader whose store had lost this change could answer wrongly. A term's first change stands for the whole term.
///
/// That an incident goes on shows in its value, unless the rule holds it open. A long `for` is no exception: a backup either
/// has the start of its wait, or is so old that the time since is unknown anyway.
fn needs_keepers(change: &Change, rules: &RuleSet) -> bool {
    let has_memory = |rule: &Rule| {
        rule.may_recover_elsewhere()
            || rule.keep_firing_for_ms > 0
            || (1..MARKS_MS + 2 * rules.lease_ms()).contains(&rule.for_ms)
    };
    change.epoch.0 % Epoch::PER_TERM == 1
        || change.incident.is_some_and(|incident| {
            !incident.is_live()
                || rules.rules().iter().any(|rule| has_memory(rule) && rule.name == change.rule)
        })
}

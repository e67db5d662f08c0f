//! The sites that all of a monitor's keys have been judged without.
//!
//! A site may explain a crossing, or take a failure with it, only at the first finding that lacks it. Calm keys have no stored
//! state to say that this has been, so the next leader or an edited rule is told once for them all.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_rules::Rule;

use crate::SiteId;

/// How much of a site a round lacks. To lack more of it is a new departure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lack {
    /// It has holes, and none of them is growing.
    #[default]
    Hole,
    /// One is.
    GrowingHole,
    /// The round has none of its sums.
    All,
}

/// Those of one rule and region.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JudgedWithout {
    /// The first of the [`wait_fingerprints`](safezone_rules::Rule::wait_fingerprints) that the rule had then, or 0 once it has had
    /// another value or limit. A site may then explain a crossing again, even if that edit is undone.
    pub fingerprint: u32,
    /// What was lacking of each.
    pub sites: BTreeMap<SiteId, Lack>,
}

impl JudgedWithout {
    /// Whether its rule had this one's value and limit.
    pub(crate) fn is_of(&self, rule: &Rule) -> bool {
        self.fingerprint == rule.wait_fingerprints[0]
    }

    /// What is left of it once its rule is this one.
    pub(crate) fn under(self: &Arc<Self>, rule: &Rule) -> Arc<Self> {
        if self.is_of(rule) {
            self.clone()
        } else {
            Arc::new(Self { fingerprint: 0, sites: self.sites.clone() })
        }
    }

    /// Every key has been judged without these sites. A new leader may still be expecting those that are listed already.
    pub(crate) fn add(this: &mut Arc<Self>, rule: &Rule, sites: impl Iterator<Item = (SiteId, Lack)>) {
        let earlier = this.sites.iter().filter(|_| this.is_of(rule)).map(|(site, lack)| (*site, *lack));
        let all = Self { fingerprint: rule.wait_fingerprints[0], sites: earlier.chain(sites).collect() };
        if all != **this {
            *this = Arc::new(all);
        }
    }

    /// Keeps the sites that still lack something.
    pub(crate) fn retain(this: &mut Arc<Self>, lacks: impl Fn(&SiteId) -> bool) {
        if !this.sites.keys().all(&lacks) {
            Arc::make_mut(this).sites.retain(|site, _| lacks(site));
        }
    }

    /// Whether so much of a site was lacking, or more.
    pub(crate) fn has(&self, site: SiteId, lack: Lack) -> bool {
        self.sites.get(&site) >= Some(&lack)
    }
}

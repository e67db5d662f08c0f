//! The sites that try to connect and are not members. Their shippers are sending records that count for nothing.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use safezone_protocol::LogId;
use safezone_protocol::store::{Fleet, Member};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::json::RefusedSite;

/// Longer than a refused site waits before it tries again.
const REMEMBERED: Duration = Duration::from_secs(60);

/// A site that has not tried again for this long has stopped, and would only be missing if it were added.
const KNOCKING: Duration = Duration::from_secs(3);

/// Names come from outside, so they are bounded.
const NAMES_MAX: usize = 1000;

type Labels = BTreeMap<String, String>;

struct Refused {
    at: Instant,
    /// Its log, if it has said which that is.
    log: Option<LogId>,
    /// Its labels, if it is to be admitted.
    joins_with: Option<Labels>,
}

/// The last refusal of each.
#[derive(Clone, Default)]
pub struct RefusedSites(watch::Sender<BTreeMap<String, Refused>>);

impl RefusedSites {
    pub fn note(&self, name: &str, log: Option<LogId>, joins_with: Option<Labels>) {
        self.0.send_modify(|refused| {
            refused.retain(|_, it| it.at.elapsed() < REMEMBERED);
            if refused.len() < NAMES_MAX {
                refused.insert(name.to_owned(), Refused { at: Instant::now(), log, joins_with });
            }
        });
    }

    /// The log that a site had when it last tried, if that was lately.
    pub fn log_of(&self, name: &str) -> Option<LogId> {
        self.0.borrow().get(name).filter(|it| it.at.elapsed() < REMEMBERED)?.log
    }

    /// Those that are to be admitted, and have a name that no member has ever had.
    pub fn newcomers(&self, fleet: &Fleet) -> Vec<(String, Labels)> {
        let ever_members: HashSet<_> = fleet.sites.iter().flat_map(Member::names).collect();
        let refused = self.0.borrow();
        let new =
            refused.iter().filter(|(name, it)| it.at.elapsed() < KNOCKING && !ever_members.contains(name));
        new.filter_map(|(name, it)| Some((name.clone(), it.joins_with.clone()?))).collect()
    }

    /// Those that were refused lately, and have not been added to the fleet since.
    pub fn list(&self, fleet: &Fleet) -> Vec<RefusedSite> {
        let members: HashSet<_> = fleet.members().map(|(_, name)| name).collect();
        let ever_members: HashSet<_> = fleet.sites.iter().map(|site| &site.name).collect();
        let refused = self.0.borrow();
        let lately = refused
            .iter()
            .filter(|(name, it)| it.at.elapsed() < REMEMBERED && !members.contains(name.as_str()));
        lately
            .map(|(name, _)| RefusedSite { name: name.clone(), retired: ever_members.contains(name) })
            .collect()
    }
}

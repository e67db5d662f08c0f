//! The leader's view of each site, copied out of the protocol once a second for pages and metrics.

use std::sync::Arc;
use std::time::Duration;

use safezone_protocol::{SiteView, Term};
use tokio::sync::watch;

use crate::driver::Handle;

const REFRESH_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct SiteViews(watch::Sender<Option<Snapshot>>);

struct Snapshot {
    term: Term,
    sites: Arc<[SiteView]>,
}

impl SiteViews {
    /// The latest views, if this coordinator leads that term.
    pub fn of_term(&self, term: Term) -> Option<Arc<[SiteView]>> {
        self.0.borrow().as_ref().filter(|latest| latest.term == term).map(|latest| latest.sites.clone())
    }

    /// Runs for ever. A leader that has no read lease yet has not heard from its sites, so it is not asked.
    pub async fn keep_fresh(self, driver: Handle) {
        loop {
            let snapshot = driver.call(|machine, now| {
                Some(Snapshot { term: machine.view(now)?.term, sites: machine.sites(now).ok()?.into() })
            });
            self.0.send_replace(snapshot.await.flatten());
            tokio::time::sleep(REFRESH_EVERY).await;
        }
    }
}

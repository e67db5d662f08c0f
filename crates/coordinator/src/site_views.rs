//! The leader's view of each site and round, copied out of the protocol once a second for pages and metrics, and what follows from
//! one copy to the next about a site's input.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use safezone_protocol::{Progress, Reason, SiteId, SiteView, TICK_MS, Term};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::driver::Handle;
use crate::json::InputState;
use crate::store::Store;

const REFRESH_EVERY: Duration = Duration::from_secs(1);

/// Any large stream has a few stragglers. Input is late if more than this share of it is.
const LATE_SHARE_MIN: f64 = 0.01;

/// A site reports at least once in a lease, so its input is called late for this many leases after a report has shown that.
const LATE_LEASES: u32 = 2;

#[derive(Clone)]
pub struct SiteViews {
    latest: watch::Sender<Option<Snapshot>>,
    late: watch::Sender<HashMap<SiteId, Lateness>>,
    progress: watch::Sender<Vec<Progress>>,
    input_stopped_after: Duration,
}

struct Snapshot {
    term: Term,
    sites: Arc<[SiteView]>,
    blind_rules: BTreeMap<String, Reason>,
}

struct Lateness {
    /// The site's count of late records, when it was last looked at.
    count: u64,
    until: Option<Instant>,
}

impl SiteViews {
    pub fn new(input_stopped_after: Duration) -> Self {
        let (latest, late, progress) = Default::default();
        Self { latest, late, progress, input_stopped_after }
    }

    /// The latest views, if this coordinator leads that term.
    pub fn of_term(&self, term: Term) -> Option<Arc<[SiteView]>> {
        self.latest.borrow().as_ref().filter(|latest| latest.term == term).map(|latest| latest.sites.clone())
    }

    /// The rules that those sites have shown to be blind.
    pub fn blind_rules(&self, term: Term) -> Option<BTreeMap<String, Reason>> {
        self.latest.borrow().as_ref().filter(|it| it.term == term).map(|it| it.blind_rules.clone())
    }

    /// How far each keyed rule has come, if this coordinator leads. That needs no read lease.
    pub fn progress(&self) -> Vec<Progress> {
        self.progress.borrow().clone()
    }

    /// A site whose records are all late accepts none, but its input has not stopped.
    pub fn input_state(&self, view: &SiteView) -> InputState {
        let idle =
            Duration::from_millis(view.input.map_or(0, |input| input.idle_ticks.saturating_mul(TICK_MS)));
        let is_late = |late: &Lateness| late.until > Some(Instant::now());
        if self.late.borrow().get(&view.site).map_or_else(|| shows_lateness(view, None), is_late) {
            InputState::Late
        } else if idle >= self.input_stopped_after {
            InputState::Stopped
        } else {
            InputState::Flowing
        }
    }

    /// Runs for ever. A leader that has no read lease yet has not heard from its sites, so it is not asked.
    pub async fn keep_fresh(self, driver: Handle, store: Store) {
        loop {
            let snapshot = driver.call(|machine, now| {
                Some(Snapshot {
                    term: machine.view(now)?.term,
                    sites: machine.sites(now).ok()?.into(),
                    blind_rules: machine.blind_rules().ok()?,
                })
            });
            let snapshot = snapshot.await.flatten();
            let rules = store.stored().rules.set;
            let sites = snapshot.as_ref().map_or(&[][..], |snapshot| &snapshot.sites);
            self.note_late(sites, Duration::from_millis(rules.lease_ms()));
            self.latest.send_replace(snapshot);
            let progress = driver.call(|machine, now| machine.progress(now)).await;
            self.progress.send_replace(progress.unwrap_or_default());
            tokio::time::sleep(REFRESH_EVERY).await;
        }
    }

    fn note_late(&self, sites: &[SiteView], lease: Duration) {
        self.late.send_modify(|late| {
            let before = std::mem::take(late);
            for (view, input) in sites.iter().filter_map(|view| Some((view, view.input?))) {
                let before = before.get(&view.site);
                let is_late = shows_lateness(view, before.map(|it| (it.count, lease)));
                let until =
                    is_late.then(|| Instant::now() + LATE_LEASES * lease).or(before.and_then(|it| it.until));
                late.insert(view.site, Lateness { count: input.late, until });
            }
        });
    }
}

/// Whether a site's last report shows late input since an `earlier` count of its late records, which is at most so
/// old. With none, any of its recent ones may have come just now.
fn shows_lateness(view: &SiteView, earlier: Option<(u64, Duration)>) -> bool {
    let Some(input) = view.input else { return false };
    let is_much = |late: u64, accepted: f64| late as f64 > LATE_SHARE_MIN * (late as f64 + accepted);
    // A count that has fallen began again from zero, because its site restarted.
    let rise = |count| input.late.checked_sub(count).unwrap_or(input.late);
    // `records_per_s` has only the records that some rule counts, so the site's own counts must agree.
    earlier.is_none_or(|(count, age)| is_much(rise(count), view.records_per_s * age.as_secs_f64()))
        && is_much(input.recent.late, input.recent.accepted as f64)
}

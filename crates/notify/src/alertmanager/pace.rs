//! When a large storm's changes go to Alertmanager, which notifies at each second in which any arrive.
//!
//! If their rule asks, they are held back here and sent together. A slower route for some of them would split the storm
//! in two, and each half would say "resolved" without regard to the other.
//! See `a_storm_is_not_resolved_when_its_first_customers_recover`.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::Alert;
use crate::labels::Labels;

// Off by default. On a day when 600 customers crossed over 24 s, it cut 48 notifications to 12, and to 13 in a second
// run. It is off because a storm's changes then wait for up to a minute, and whoever can make up failing keys can
// delay that rule's real pages as long. Put it on a grouped rule whose storms are too loud, if that wait is
// acceptable. See "A storm that grows slowly" in journal/one-incident-one-page.md.
/// Holding changes back narrows the promise of 3 s, so a rule must ask for it with this label.
const EVERY_MINUTE: (&str, &str) = ("updates", "every-minute");

/// Nothing is held back from a rule with fewer groups than this that fire or have just recovered.
const LARGE: usize = 20;

/// Nothing is held back for longer.
const UPDATE: Duration = Duration::from_secs(60);

/// Groups that cross together may take a few commits to fire.
const TOGETHER: Duration = Duration::from_secs(2);

/// A storm has stopped growing, or ebbing, after this long. With a long `for`, groups fire in batches a lease apart.
const LULL: Duration = Duration::from_secs(15);

/// On-call need not wait for a lull to learn how large a storm is, so its first few pauses of this length do as well.
const PAUSE: Duration = Duration::from_secs(2);
const EARLY_UPDATES: usize = 3;

/// The pace of the alerts that share a notification.
#[derive(Default)]
pub(super) struct Pace {
    /// The changes that Alertmanager has yet to take: whether each fires, and when it was first seen.
    changes: HashMap<Labels, (bool, Instant)>,
    growth: Option<Run>,
    ebb: Option<Run>,
    is_large: bool,
    /// The changes that were seen by this time may go.
    released: Option<Instant>,
}

/// Changes in one direction with no lull between them.
#[derive(Clone, Copy)]
struct Run {
    first: Instant,
    last: Instant,
    early_updates: usize,
}

impl Pace {
    /// Whether an alert's changes may be held back.
    pub fn is_asked_for(alert: &Alert) -> bool {
        alert.labels.get(EVERY_MINUTE.0).is_some_and(|value| value == EVERY_MINUTE.1)
    }

    /// Takes in all the `changes` that Alertmanager lacks, and how many alerts fire that it knows to be `open`.
    /// Gives the time at which to ask again, if any are held back.
    pub fn update(&mut self, now: Instant, changes: &[&Alert], open: usize) -> Option<Instant> {
        for run in [&mut self.growth, &mut self.ebb] {
            run.take_if(|run| now >= run.last + LULL);
        }
        self.is_large &= self.growth.or(self.ebb).is_some();
        self.is_large |= open + changes.len() >= LARGE;
        // With nothing open, either the storm is over or what is held back is all that keeps it from looking so.
        let mut is_due = !self.is_large || open == 0;
        let mut known = std::mem::take(&mut self.changes);
        for alert in changes {
            is_due |= !Self::is_asked_for(alert);
            let fires = alert.is_firing();
            let entry = known.remove_entry(&alert.labels).filter(|(_, (fired, _))| *fired == fires);
            let (labels, change) = entry.unwrap_or_else(|| {
                let run = if fires { &mut self.growth } else { &mut self.ebb };
                let run = run.get_or_insert(Run { first: now, last: now, early_updates: 0 });
                run.last = now;
                is_due |= now == run.first || (fires && now < run.first + TOGETHER);
                (alert.labels.clone(), (fires, now))
            });
            self.changes.insert(labels, change);
        }
        let held = self.changes.values().filter(|(_, seen)| Some(*seen) > self.released);
        let due = held.map(|&(fires, seen)| self.due(fires, seen).unwrap_or(now)).min()?;
        if !is_due && now < due {
            return Some(due);
        }
        if let Some(growth) = self.growth.as_mut().filter(|_| !is_due) {
            growth.early_updates += 1;
        }
        self.released = Some(now);
        None
    }

    /// None if the change's run has ended.
    fn due(&self, fires: bool, seen: Instant) -> Option<Instant> {
        let run = if fires { self.growth } else { self.ebb }?;
        let quiet = if fires && run.early_updates < EARLY_UPDATES { PAUSE } else { LULL };
        Some((run.last + quiet).min(self.released.unwrap_or(seen) + UPDATE))
    }

    pub fn holds(&self, alert: &Alert) -> bool {
        self.changes.get(&alert.labels).is_some_and(|(_, seen)| Some(*seen) > self.released)
    }

    /// Alertmanager has taken this.
    pub fn forget(&mut self, alert: &Alert) {
        self.changes.remove(&alert.labels);
    }
}

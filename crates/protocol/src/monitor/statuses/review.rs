//! Keeping open incidents true: which sites are failing or missing now, and the value that clients were last told.
//!
//! A review goes by each site's newest sums, which cost no message and are of different ticks. So it decides no status.

use std::collections::BTreeMap;

use safezone_rules::Rule;

use super::prover::Parts;
use super::watch::RESTATED_AFTER_TICKS;
use super::{Monitor, Prover, Slot};
use crate::monitor::parts::evidence::{failing, fires_on_silence};
use crate::monitor::scope::Scope;
use crate::sums::add_up;
use crate::{SiteId, TICK_MS, Tick};

/// A round compares about so many sites' sums, if every key has records at every site.
const COMPARED_SITES: usize = 100_000;

/// It reviews at least so many incidents all the same.
const REVIEWED_MIN: usize = 128;

/// A round has so many incidents restated at most, since each is a change to store and to deliver.
const RESTATED_MAX: usize = 256;

/// How far the reviews have got. They take the open incidents in turn, and begin again after half a lease.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reviews {
    /// The round at which the present pass began, and the last round that has had its turn.
    began: Tick,
    round: Tick,
    /// Where the pass goes on, unless it is over.
    next: Option<Slot>,
}

fn reviewed_in_a_round(sites: usize) -> usize {
    (COMPARED_SITES / sites.max(1)).max(REVIEWED_MIN)
}

impl<P: Prover + ?Sized> Monitor<P> {
    /// About how many rounds pass until each of so many incidents is cut again, if floors prove them and so hide their values.
    pub fn rounds_between_restatings(&self, incidents: usize, sites: usize) -> u64 {
        let in_turn = incidents / reviewed_in_a_round(sites).min(RESTATED_MAX);
        RESTATED_AFTER_TICKS.div_ceil(self.subject.cadence.interval).max(in_turn as u64)
    }

    /// Reviews the next open incidents, if a round has come since the last time.
    pub(super) fn review(&mut self, scope: &Scope) {
        let (round, reviews) = (self.keys.round(), &mut self.reviews);
        if std::mem::replace(&mut reviews.round, round) == round {
            return;
        }
        if reviews.next.is_none() && round.0.abs_diff(reviews.began.0) >= self.subject.lease_ms / TICK_MS / 2
        {
            (reviews.began, reviews.next) = (round, Some(0));
        }
        let Some(first) = reviews.next.take() else { return };
        let room = reviewed_in_a_round(scope.members.len());
        let mut slots = Vec::from_iter(self.keys.open_incidents_from(first).take(room + 1));
        reviews.next = slots.split_off(slots.len().min(room)).pop();
        if slots.is_empty() {
            return;
        }
        let mut newest = BTreeMap::from_iter(self.prover.newest_parts(&slots));
        let (mut restated, is_silent) = (0, fires_on_silence(self.rule()));
        let returned = scope.last_return();
        for slot in slots {
            if restated == RESTATED_MAX {
                self.reviews.next = Some(slot);
                break;
            }
            let parts = newest.remove(&slot);
            let (value, failing) =
                parts.as_ref().and_then(|it| compare(self.keys.rules.of(slot), it)).unzip();
            let mut watch = self.keys.watch(slot, None);
            // A key that floors prove, or that fails everywhere, is restated only for its value.
            if let Some((failing, parts)) = failing.flatten().zip(parts).filter(|_| !is_silent)
                && failing.len() < parts.len()
            {
                watch.note_failing(&failing);
            }
            watch.note_return(returned, &scope.present);
            restated += usize::from(watch.refresh_if_stale(round, value));
        }
    }
}

/// The value of some sites' sums. If that is across, also the sites that are so by themselves.
fn compare(rule: &Rule, parts: &Parts) -> Option<(f64, Option<Vec<SiteId>>)> {
    let (condition, by_site) = (&rule.condition, parts.iter().map(|(site, sums)| (*site, &sums[..])));
    let value = condition.estimate(&add_up(condition.dims(), by_site.clone().map(|(_, sums)| sums)))?;
    Some((value, condition.limit.is_across(value).then(|| failing(condition, &by_site.collect()))))
}

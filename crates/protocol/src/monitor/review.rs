//! Keeping open incidents true: which sites are failing now, and the value that clients were last told.
//!
//! A review goes by each site's newest sums, which cost no message and are of different ticks. So it decides no status.

use std::collections::BTreeMap;

use safezone_rules::Rule;

use super::evidence::Comparison;
use super::prover::Parts;
use super::{Monitor, Prover, Scope, Slot, add_up, stand_ins};
use crate::store::Blame;
use crate::{Mover, SiteId, TICK_MS, Tick};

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

impl<P: Prover + ?Sized> Monitor<P> {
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
        let room = (COMPARED_SITES / scope.members.len().max(1)).max(REVIEWED_MIN);
        let mut slots = Vec::from_iter(self.keys.open_incidents_from(first).take(room + 1));
        reviews.next = slots.split_off(slots.len().min(room)).pop();
        if slots.is_empty() {
            return;
        }
        let rule = self.rule().clone();
        let gaps = scope.gaps(self.subject.index, &rule, round);
        let is_seen = |site: SiteId| scope.missing_since(site).is_none() && !gaps.contains_key(&site);
        let mut newest = BTreeMap::from_iter(self.prover.newest_parts(&slots));
        let mut restated = 0;
        for slot in slots {
            if restated == RESTATED_MAX {
                self.reviews.next = Some(slot);
                break;
            }
            let found =
                newest.remove(&slot).and_then(|parts| compare(self.keys.rules.of(slot), &parts, scope));
            let mut watch = self.keys.watch(slot, None);
            if let Some((_, Some(failing))) = &found {
                watch.note_failing(failing, is_seen);
            }
            restated += usize::from(watch.refresh_if_stale(round, found.map(|(value, _)| value)));
        }
    }
}

/// The value of some sites' sums. If that is across, also the sites that are so by themselves, each with its part.
fn compare(rule: &Rule, parts: &Parts, scope: &Scope) -> Option<(f64, Option<Vec<Blame>>)> {
    let (condition, limit) = (&rule.condition, rule.condition.limit);
    let total = add_up(condition.dims(), parts.iter().map(|(_, sums)| &sums[..]));
    let value = condition.estimate(&total)?;
    // No site can hide the failure of such a rule by going dark.
    if !limit.is_across(value) || stand_ins::fires_on_silence(rule) {
        return Some((value, None));
    }
    let by_site = parts.iter().map(|(site, sums)| (*site, &sums[..])).collect();
    let comparison = Comparison { condition, total: &total, value, rose: limit.is_across(f64::INFINITY) };
    let found = comparison.movers(&by_site, &BTreeMap::new(), scope);
    Some((value, Some(failing(rule, &found.movers, &found.blames))))
}

/// The blames of those movers that are across by themselves.
pub(super) fn failing(rule: &Rule, movers: &[Mover], blames: &[Blame]) -> Vec<Blame> {
    let fails = |site| {
        movers
            .iter()
            .any(|it| it.site == site && it.own_value.is_some_and(|own| rule.condition.limit.is_across(own)))
    };
    blames.iter().filter(|blame| fails(blame.site)).copied().collect()
}

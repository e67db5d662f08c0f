//! Saying how far the round has come.

use std::collections::BTreeSet;

use super::{LedgerMonitor, LedgerProver, Phase};
use crate::monitor::statuses::Prover;
use crate::{Glance, LateStream, Now, Progress, SiteId, Wait};

/// What is counted only to be shown.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Counts {
    /// The rounds that were given up for a later one.
    pub passed: u64,
    /// The keys that lacked a name when the round was last judged.
    pub nameless: usize,
    pub decoded: usize,
}

impl LedgerProver {
    fn wait(&self) -> Wait {
        let owes_update = |(site, _)| self.feeds[&site].owes_update(self.tick);
        match self.phase {
            _ if self.has_work_left() => Wait::Leader,
            _ if self.owing().any(owes_update) => Wait::Updates,
            _ if self.owing().next().is_some() || self.awaits_sheets() => Wait::Replies,
            _ if self.query.is_some() => Wait::Query,
            Phase::Closed => Wait::Nothing,
            _ => Wait::Time,
        }
    }
}

impl LedgerMonitor {
    /// See [`crate::Work::statements`].
    pub fn decoded(&self) -> usize {
        self.prover.counts.decoded
    }

    pub fn late_stream(&self, site: SiteId) -> Option<LateStream> {
        let feed = self.prover.feeds.get(&site)?;
        Some(LateStream {
            wait: match feed.owes_reply() {
                _ if feed.owes_update(self.prover.tick) => Wait::Updates,
                Some(_) => Wait::Replies,
                None => Wait::Query,
            },
            lacks_ids: feed.lacks_ids_since().is_some(),
            received: feed.stream().received(),
            on_their_way: feed.grant.on_its_way(feed.stream()),
            waiting: feed.grant.waiting(feed.stream()),
            unacked: feed.stream().unacked(),
        })
    }

    pub fn glance(&self) -> Glance {
        let prover = &self.prover;
        let awaited = BTreeSet::from_iter(prover.awaited().map(|(site, _)| site));
        let is_unread = |site: &SiteId| prover.feeds.get(site).is_some_and(|feed| feed.is_in_inbox);
        Glance {
            tick: prover.tick,
            steps: match &prover.phase {
                Phase::Gathering(attempt) | Phase::Directing(attempt, _) => Some(attempt.steps),
                Phase::Closed => None,
            },
            wait: prover.wait(),
            awaited_sites: awaited.len(),
            unread_sites: awaited.iter().copied().filter(is_unread).count(),
            silent_site: awaited.iter().copied().find(|site| !is_unread(site)),
            open_keys: prover.open.len(),
        }
    }

    pub fn progress(&self, now: Now) -> Progress {
        let (prover, Glance { steps, wait, awaited_sites, open_keys, .. }) = (&self.prover, self.glance());
        let present = || prover.feeds.values().filter(|feed| feed.is_present);
        Progress {
            rule: prover.rule.name.clone(),
            is_served: self.validity().is_some_and(|it| now.unix_ms < it.until_unix_ms),
            closed_age_ms: self.round_age_ms(now),
            age_ms: now.unix_ms.saturating_sub(prover.tick.end_ms()),
            rounds: (prover.rounds, prover.counts.passed),
            queries: prover.queries.0,
            steps: steps.unwrap_or(0),
            wait,
            awaited_sites,
            spelling_sites: present().filter(|feed| feed.lacks_ids_since().is_some()).count(),
            open_keys,
            keys_across: prover.notable.len(),
            nameless_keys: prover.counts.nameless,
            pushed_keys: prover.pushed.len(),
            statements: prover.feeds.keys().map(|site| prover.book.held_by(*site)).sum(),
            unwritten_orders: prover.unsent.directions.len(),
            outgoing_bytes: present().map(|feed| feed.stream().unacked()).sum(),
            incoming_bytes: present().map(|it| it.stream().announced() - it.stream().received()).sum(),
            undecoded_bytes: self.unread_bytes() as u64,
        }
    }
}

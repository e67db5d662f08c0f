//! What the book proves of one key, while the round may still be open for others.

use safezone_rules::GroupKey;

use super::panel::SiteRole;
use super::proof::Proof;
use super::{LedgerProver, NEWS_MS, Phase};
use crate::monitor::scope::Scope;
use crate::monitor::statuses::left_out::LeftOut;
use crate::monitor::statuses::prover::{KeyedProver, Slot};
use crate::{Now, SiteId, Tick};

impl KeyedProver for LedgerProver {
    fn tick(&self) -> Tick {
        self.tick
    }

    fn left_out(&self) -> &LeftOut {
        &self.left_out
    }

    fn left_out_mut(&mut self) -> &mut LeftOut {
        &mut self.left_out
    }

    fn slot_of_key(&self, key: &GroupKey) -> Option<Slot> {
        self.named.slot(self.hashing.id(key.as_bytes()))
    }

    fn proves(&self, now: Now, key: &GroupKey, across: bool, scope: &Scope) -> bool {
        let id = self.hashing.id(key.as_bytes());
        let bucket = self.hashing.bucket(id);
        if !self.has_every_statement(now, scope) {
            return false;
        }
        let tally = self.tally(bucket);
        let own = tally.keys.iter().find(|it| it.id == id);
        match self.proof_of(bucket, &tally) {
            Proof::Calm => !across,
            Proof::Firing(firing) => across && firing == id,
            Proof::Exact if across => own.is_some_and(|it| self.is_across(it)),
            Proof::Exact => !own.is_some_and(|it| self.is_notable(it)),
            Proof::Open => false,
        }
    }

    fn unchanged_through(&self, now: Now, key: &GroupKey, scope: &Scope) -> Tick {
        let id = self.hashing.id(key.as_bytes());
        let bucket = self.hashing.bucket(id);
        let holds = |tick: &Tick| {
            let keeps = |site| self.feeds.get(site).is_some_and(|it| it.keeps_statement_at(bucket, *tick));
            // A key's sums on the sheets may change while its floors stand.
            (now.unix_ms >= tick.end_ms() + NEWS_MS && !self.is_on_roster(bucket))
                && self.limits.hold_at(id, *tick)
                && scope.present.iter().all(keeps)
        };
        let later = (1..).map(|nth| self.tick + nth * self.cadence.interval);
        later.take_while(holds).last().unwrap_or(self.tick)
    }

    fn has_read_all(&self, tick: Tick, heard_through: impl Fn(SiteId) -> Option<Tick>) -> bool {
        let mut present = self.feeds.iter().filter(|(_, feed)| feed.is_present);
        (self.tick == tick && matches!(self.phase, Phase::Closed) && !self.news.has_updates)
            && present.all(|(site, feed)| feed.is_read_through(tick, heard_through(*site)))
    }
}

impl LedgerProver {
    /// Whether the book's totals are over the whole statements of just the present sites, at the round's tick.
    pub(super) fn has_every_statement(&self, now: Now, scope: &Scope) -> bool {
        let is_entered = |site: &SiteId| {
            let feed = self
                .feeds
                .get(site)
                .filter(|it| !it.owes_update(self.tick) && it.next_step(self.tick).is_none());
            feed.and_then(|feed| feed.stated_at(self.tick)).is_some_and(|stated| {
                let role = SiteRole { share: stated.terms.share, pushes_all: stated.terms.pushes_all };
                let is_whole = stated.window.gaps.flaw().is_none() && !stated.window.crowded;
                (is_whole && self.limits.is_in_force(stated.edition))
                    && self.book.panel().role_of(*site) == Some(role)
                    && (stated.tick == self.tick || now.unix_ms >= self.tick.end_ms() + NEWS_MS)
            })
        };
        !self.limits.hold_up_round
            && self.book.panel().sites() == scope.present
            && scope.present.iter().all(is_entered)
    }
}

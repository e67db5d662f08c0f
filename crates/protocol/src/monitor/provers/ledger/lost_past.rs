//! After a restore, a key between its limit and `recover_at` may be firing, and no site would mention it.
//!
//! Such a key is beyond `recover_at` at one of its sites at least. So the sites push the keys that would have a debt if that were
//! the limit, and each is open until it is proved to be back, or is cut.

use safezone_zones::KeyZones;

use super::proof::Tally;
use super::{Feed, LedgerMonitor, LedgerProver};
use crate::message::ledger::Terms;
use crate::message::ledger::own_limits::zones_at;
use crate::{Now, SiteId};

#[derive(Clone, Debug, Default)]
pub(super) struct RecoveryLimits {
    /// The digest of the keys' own limits that the rest was worked out for.
    limits: Option<u64>,
    /// The strictest `recover_at` of any key, and the zones that it has if a site's silence can speak of those.
    number: Option<f64>,
    zones: Option<KeyZones>,
    /// The sites that are to push by it, in order.
    unheard: Vec<SiteId>,
}

impl RecoveryLimits {
    /// A site's [`Terms::recover_at`](crate::message::ledger::Terms::recover_at).
    pub fn number_for(&self, site: SiteId) -> Option<f64> {
        self.number.filter(|_| self.unheard.binary_search(&site).is_ok())
    }

    /// Whether no key of a bucket can be beyond `recover_at`.
    pub fn clears(&self, tally: &Tally) -> bool {
        self.number.is_none() || tally.is_calm_by_pushes(self.zones.as_ref())
    }
}

impl LedgerProver {
    /// Whether a site's statements in the round have each key that may be beyond `recover_at` there, if they must.
    pub(super) fn shows_recovery(&self, site: SiteId, feed: &Feed) -> bool {
        let wanted = self.recovery.number_for(site);
        let has_terms =
            |terms: Terms| terms.pushes_all || (terms.recover_at == wanted && feed.has_recover_at());
        self.recovery.limits == Some(self.limits.own.digest())
            && (wanted.is_none() || feed.stated_at(self.tick).is_none_or(|it| has_terms(it.terms)))
    }

    fn work_out_recovery(&mut self, limits: Option<u64>) {
        let usual = self.rule.default_limit().recover_at;
        let number = limits.and_then(|_| self.limits.own.strictest_recover_at(usual));
        let is_alike =
            |it: &KeyZones| self.zones.as_ref().is_some_and(|own| own.needs_witness() == it.needs_witness());
        let zones = number.and_then(|it| zones_at(&self.rule.condition, it)).filter(is_alike);
        self.recovery = RecoveryLimits { limits, number, zones, unheard: Vec::new() };
        self.book.change_all();
    }
}

impl LedgerMonitor {
    /// Call it before each step.
    pub fn follow_past(&mut self, now: Now) {
        let (has_lost_past, prover) = (self.has_lost_its_past(), &mut self.prover);
        let limits = has_lost_past.then(|| prover.limits.own.digest());
        prover.news.has_updates |= has_lost_past && !prover.has_lost_past;
        prover.has_lost_past = has_lost_past;
        let is_new = limits != prover.recovery.limits;
        if is_new {
            prover.work_out_recovery(limits);
        }
        let prover = &self.prover;
        let sites = prover.feeds.keys().copied().take_while(|_| prover.recovery.number.is_some());
        let unheard = Vec::from_iter(sites.filter(|site| self.has_lost_past_of(*site)));
        let prover = &mut self.prover;
        if unheard != prover.recovery.unheard || (is_new && prover.rule.may_recover_elsewhere()) {
            prover.recovery.unheard = unheard;
            prover.follow_terms(now);
        }
    }
}

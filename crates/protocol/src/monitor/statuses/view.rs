//! What the leader and the policy may look at.

use std::sync::Arc;

use safezone_rules::Rule;

use super::past::Unjudged;
use super::watches::Mark;
use super::{Keys, Monitor, Names, Prover, Summary, Validity};
use crate::message::RuleIndex;
use crate::monitor::parts::LastWord;
use crate::monitor::scope::Scope;
use crate::status::Gist;
use crate::timing::cadence::Cadence;
use crate::{AlertId, Caveat, Cut, Now, Reason, SiteId, Tick};

impl<P: Prover + ?Sized> Monitor<P> {
    pub fn rule(&self) -> &Arc<Rule> {
        self.subject.names.rule()
    }

    pub fn names(&self) -> &Names {
        &self.subject.names
    }

    pub fn index(&self) -> RuleIndex {
        self.subject.index
    }

    pub fn cadence(&self) -> Cadence {
        self.subject.cadence
    }

    pub fn prover(&self) -> &P {
        &self.prover
    }

    /// The last word of each site that it has one of.
    pub fn last_words(&self) -> impl Iterator<Item = (SiteId, &LastWord)> {
        self.absences.words.iter().map(|(site, word, _)| (site, word))
    }

    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// Whether the store has lost what became of its alerts, and they have yet to be judged with every site.
    pub fn has_lost_its_past(&self) -> bool {
        matches!(self.past.cause(), Some(Unjudged::Lost(_)))
    }

    /// The tick through which all its alerts have been judged.
    pub fn watermark(&self) -> Option<Tick> {
        let behind = if self.is_interrupted() { self.subject.cadence.interval } else { 0 };
        let judged = self.past.watermark()? - behind;
        Some(self.keys.all_settled_through().map_or(judged, |tick| tick.min(judged)))
    }

    /// See [`crate::Lineage::waits_through`].
    pub fn waits_through(&self) -> Option<Tick> {
        self.subject.waits_through
    }

    /// What its keys come to. Until that is known, none of its statuses is served.
    pub fn summary(&self) -> Option<&Summary> {
        self.summary.as_ref()
    }

    /// With none, its statuses may not be served.
    pub fn validity(&self) -> Option<Validity> {
        self.validity
    }

    /// Whether what became of a site's keys is unknown.
    pub fn has_lost_past_of(&self, site: SiteId) -> bool {
        self.past.is_lost_at(site)
    }

    /// How long ago the tick of its last round ended, or else how long ago it started.
    pub fn round_age_ms(&self, now: Now) -> u64 {
        let of_round = self.cover.as_ref().map(|cover| now.unix_ms.saturating_sub(cover.tick.end_ms()));
        of_round.unwrap_or(now.steady_ms.saturating_sub(self.started_ms))
    }

    /// Whether it has had a round since it last started.
    pub fn has_begun(&self) -> bool {
        self.cover.is_some()
    }

    /// Whether it has had its round of the last judged tick up to `tick`, and has nothing under way.
    pub fn has_finished_with(&self, tick: Tick) -> bool {
        self.cover.as_ref().is_some_and(|cover| cover.tick >= self.subject.cadence.judged_at(tick))
            && self.awaited().next().is_none()
            && !self.has_work_left()
    }

    /// When it started, on the steady clock, if it has yet to settle every key once.
    pub fn starting_since_ms(&self) -> Option<u64> {
        self.cover.as_ref().is_none_or(|cover| cover.first.is_some()).then_some(self.started_ms)
    }

    /// Why a key that has no status of its own is not SAFE, if the findings are whole.
    pub fn blind_spot(&self, scope: &Scope) -> Option<Reason> {
        let past = self.may_hide_past_alerts().then_some(Reason::UnknownPast);
        let crowded = self.crowded_site(scope).map(|site| Reason::Incomplete(site, Caveat::TooManyGroups));
        self.blindness.clone().or(crowded).or(past)
    }

    /// A slow rule's calm keys are taken for SAFE after a round that lacked sites, since none can fire before the next. But
    /// one may have fired already if the past is unknown. See `an_alert_whose_rule_is_applied_again_to_an_empty_store_is_not_safe`.
    fn may_hide_past_alerts(&self) -> bool {
        self.past.cause().is_some()
            && self.rule().is_keyed()
            && (self.awaits_every_key() || self.cover.as_ref().is_some_and(|cover| cover.flaw.is_some()))
    }

    /// Sites do not mention a key that only `recover_at` would keep firing. So after a restore they are told to state every
    /// key, and only a round from after that order has reached them shows all that may have fired.
    pub(super) fn awaits_every_key(&self) -> bool {
        self.rule().is_keyed()
            && self.rule().may_recover_elsewhere()
            && matches!(self.past.cause(), Some(Unjudged::Lost(_)))
            && !self.prover.has_seen_every_key()
    }

    /// The site that is named for keys which are not watched.
    pub fn crowded_site(&self, scope: &Scope) -> Option<SiteId> {
        self.unwatched.or(scope.crowded_site(self.subject.index, self.rule()))
    }

    /// Why it is uncertain now, or why some of its keys are.
    pub fn reason(&self, scope: &Scope) -> Option<Reason> {
        match self.keys.alerts().next().filter(|_| !self.rule().is_keyed()) {
            Some((_, only)) => only.reason(self.rule(), self.blindness.as_ref()),
            None => self.summary.as_ref()?.reason.clone().or_else(|| self.blind_spot(scope)),
        }
    }

    /// That reason, and those that it hides.
    pub fn reasons(&self, scope: &Scope) -> impl Iterator<Item = Reason> {
        let is_unknown = self.summary.as_ref().is_some_and(|summary| summary.has_unknown_alerts);
        self.reason(scope)
            .into_iter()
            .chain(scope.reasons(self.subject.index, self.rule()))
            .chain(is_unknown.then_some(Reason::UnknownPast))
    }

    /// Whether the seen value of one of its alerts is across, with no open page.
    pub fn has_unpaged_crossing(&self) -> bool {
        self.keys.any(Mark::Unpaged)
    }

    /// Whether unseen sites have kept one of its crossings from paging for a lease.
    pub fn is_unconfirmed(&self) -> bool {
        self.keys.any(Mark::Unconfirmed)
    }

    /// The alerts that clients have been told are not SAFE.
    pub fn unresolved(&self) -> impl Iterator<Item = AlertId> {
        let unresolved =
            self.keys.alerts().filter(|(_, watch)| watch.shown.gist.is_some_and(|gist| gist != Gist::Safe));
        unresolved.filter_map(|(slot, _)| self.subject.names.id_of(self.prover.key(slot)))
    }

    /// Each alert from `first` on, with its last cut, its sums, and whether they are whole.
    pub fn last_cuts(
        &self,
        first: super::Slot,
    ) -> impl Iterator<Item = (super::Slot, AlertId, &Cut, &[i128], bool)> {
        self.keys.alerts_from(first).filter_map(|(slot, watch)| {
            let (cut, (_, sums)) = watch.cut().zip(watch.last_cut())?;
            Some((slot, self.subject.names.id_of(self.prover.key(slot))?, &**cut, sums, watch.flaw.is_none()))
        })
    }
}

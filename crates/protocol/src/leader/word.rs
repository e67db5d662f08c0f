//! The leader's word that the stored statuses are right, and the pulse that carries it to the standbys.

use std::sync::Arc;

use super::Leader;
use super::seat::Presence;
use crate::budget::PULSE_MS;
use crate::coordinator::Post;
use crate::message::PeerMessage;
use crate::{Mode, Now, RuleView, SiteView, Term, View};

/// The longest that one word holds: several pulses, and less than a failover.
const HOLD_MS: u64 = 600;

/// A view, and when it ends on the steady clock.
#[derive(Debug)]
pub(super) struct Word {
    view: Arc<View>,
    until_ms: u64,
}

impl Leader {
    pub(crate) fn view(&self, now: Now) -> Option<Arc<View>> {
        let holds = |word: &&Word| now.steady_ms < word.until_ms && !self.lacks_witness;
        self.word.as_ref().filter(holds).map(|word| word.view.clone())
    }

    /// The standbys have fallen silent, and may have taken over. The store would say so, unless it has gone
    /// backward since. So the sites are asked too.
    pub(crate) fn seek_witness(&mut self) {
        self.lacks_witness = true;
        self.orders.announce();
    }

    /// A site or a standby has just said which term it follows.
    pub(crate) fn witness(&mut self, term: Term) {
        self.lacks_witness &= term != self.term;
    }

    pub(crate) fn sites(&self, now: Now) -> Vec<SiteView> {
        let view = |(site, seat): (_, &super::seat::Seat)| SiteView {
            site,
            present: seat.presence == Presence::Present,
            silent_ms: seat.heard_ms.map(|ms| now.steady_ms.saturating_sub(ms)),
            lag_ms: seat.lag_ms,
            input: seat.input,
            via: seat.route.via,
            log: seat.mark.map(|mark| mark.log),
            position: seat.mark.map_or(0, |mark| mark.position),
            records: self.watches.iter().map(|watch| watch.records_of(site) as u64).max().unwrap_or(0),
        };
        self.roll.members().map(view).collect()
    }

    /// Renews the word and sends a pulse, when one is due.
    ///
    /// While a change is being stored, the old word is left to run out: it never outlasts a lease, so a
    /// stalled store cannot keep SAFE on show. The pulse stops too, so that a standby can try the store.
    pub(super) fn pulse(&mut self, now: Now, post: &mut Post) {
        if now.steady_ms < self.pulse_due_ms || self.outbox.is_stalled(now) {
            return;
        }
        self.pulse_due_ms = now.steady_ms + PULSE_MS;
        if self.outbox.is_settled() {
            self.word = self.give_word(now);
        }
        let view = self.view(now);
        post.tell_peers(&PeerMessage::Pulse { term: self.term, sent_unix_ms: now.unix_ms, view });
    }

    /// The word on all that has been decided so far. None until every rule has a status in this term,
    /// and none after a pause until every rule has been cut again.
    pub(super) fn give_word(&self, now: Now) -> Option<Word> {
        if self.watches.iter().flat_map(|watch| &watch.gatherings).any(|cut| cut.tick <= self.slept_through) {
            return None;
        }
        let heard = self.roll.present().map(|site| &self.roll[site]).filter(|seat| seat.heard_ms.is_some());
        let checked_through = heard.map(|seat| seat.through).min().unwrap_or_default();
        let rules = self.watches.iter().map(|watch| {
            Some(RuleView {
                name: watch.rule.name.clone(),
                checked_through: watch
                    .outcome
                    .as_ref()
                    .map_or(checked_through, |cut| cut.tick.max(checked_through)),
                reason: watch.said.as_ref()?.reason.clone(),
                missing: self.doubts.missing.clone(),
                excluded: Vec::new(),
                exact: watch.exact(),
                estimate: watch.forecast.map(|forecast| forecast.seen),
                mode: if watch.proof().is_some() { Mode::Zone } else { Mode::Paced },
            })
        });
        let lease_end_ms = self.roll.first_lease_end_ms(self.rules.set.lease_ms());
        let until_ms = lease_end_ms.unwrap_or(u64::MAX).min(now.steady_ms + HOLD_MS);
        let view = View {
            leader: self.me,
            term: self.term,
            epoch: self.outbox.epoch,
            until_unix_ms: now.unix_ms + until_ms.saturating_sub(now.steady_ms),
            missing: self.doubts.missing.clone(),
            rules: rules.collect::<Option<_>>()?,
        };
        Some(Word { view: Arc::new(view), until_ms })
    }
}

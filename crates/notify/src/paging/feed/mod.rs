//! What Alertmanager is to be sent, and when.
//!
//! It holds each alert's latest state, and keeps nothing through a restart. So an alert that fires is sent again and again,
//! which notifies nobody. A resolution would notify again, so it is sent once. Times here are since the takeover.

mod duty;
mod hearing;
mod pace;
mod queue;
mod replica;

use std::sync::Arc;

use safezone_protocol::Epoch;

pub(crate) use self::hearing::Heard;
use self::hearing::Hearing;
pub(crate) use self::replica::{OVERDUE_MS, REPEAT_MS, Replica};
use super::Bounds;
use crate::Alert;

/// Alertmanager's replicas tell each other what they have notified. So they count as one receiver that must hear of each
/// incident, and yet each is sent every alert.
#[derive(Clone, Debug, Default)]
pub(crate) struct Feed {
    hearing: Hearing,
    replicas: Vec<Replica>,
}

impl Feed {
    pub(super) fn new(replicas: usize, heard: Heard, now_unix_ms: u64) -> Self {
        Self { hearing: Hearing::new(heard, now_unix_ms), replicas: vec![Replica::default(); replicas] }
    }

    pub fn replica(&mut self, nth: usize) -> &mut Replica {
        &mut self.replicas[nth]
    }

    /// The next request to a replica, if one is due.
    pub(super) fn next(&mut self, nth: usize, now_ms: u64) -> Option<Vec<Arc<Alert>>> {
        let duty = &self.replicas[nth].duty;
        if duty.is_trusted(now_ms) {
            for (resolved, is_overdue) in self.hearing.release(duty.proved_through_ms.unwrap_or(now_ms)) {
                for replica in &mut self.replicas {
                    if is_overdue { replica.push_overdue(&resolved) } else { replica.push(&resolved, false) }
                }
            }
        }
        self.replicas[nth].next(now_ms)
    }

    /// A replica has taken these of that request.
    pub fn note_answer(&mut self, nth: usize, now_ms: u64, alerts: &[Arc<Alert>], was_quick: bool) {
        if let Some(from_ms) = self.replicas[nth].duty.shows_from(now_ms) {
            alerts.iter().for_each(|alert| self.hearing.note_heard(from_ms, alert));
        }
        self.replicas[nth].note_answer(now_ms, alerts, was_quick);
    }

    /// It has refused these of that request. Those that fire go with the repeats. Those that ended before any replica took them
    /// are tried in requests of their own, so that they spoil no other.
    pub fn note_refused(&mut self, nth: usize, now_ms: u64, alerts: &[Arc<Alert>]) {
        let replica = &mut self.replicas[nth];
        replica.note_sent(now_ms, alerts);
        for alert in alerts {
            if let Some(from_ms) = replica.duty.shows_from(now_ms) {
                self.hearing.note_refused(from_ms, alert);
            }
            self.hearing.ended_refused(alert).into_iter().for_each(|page| replica.set_aside(now_ms, page));
        }
        for resolved in self.hearing.give_up_refused(now_ms) {
            self.replicas.iter_mut().for_each(|replica| replica.push(&resolved, false));
        }
    }

    /// A replica has restarted, or has begun to notify. What was sent before may have reached nobody.
    pub fn note_restart(&mut self, nth: usize, now_ms: u64) {
        if !self.replicas[nth].duty.is_silent {
            self.hearing.show_again();
        }
        self.replicas[nth].note_restart(now_ms);
    }

    /// Has the replicas that notify take once more the resolutions that they have taken since then.
    pub fn repeat_resolutions_since(&mut self, since_ms: u64) {
        for replica in self.replicas.iter_mut().filter(|it| !it.duty.is_silent) {
            replica.repeat_resolutions(since_ms, u64::MAX);
        }
    }

    /// Whether Alertmanager has every resolution, if there is one.
    pub(super) fn has_all_resolutions(&self) -> bool {
        let has_all = |it: &Replica| !it.duty.is_silent && it.duty.is_intact() && it.has_all_resolutions();
        self.replicas.is_empty() || self.replicas.iter().any(has_all)
    }

    /// Takes in an alert's new state.
    pub(super) fn push(&mut self, alert: &Arc<Alert>, was_firing: bool, bounds: &Bounds) {
        let is_old = alert.incident_id().is_some_and(|id| self.has_recorded(alert.rule(), id));
        if self.hearing.gives_up(alert, bounds.pages) {
            self.replicas.iter_mut().for_each(|replica| replica.push(alert, is_old));
            self.forget(alert);
        } else if !self.replicas.is_empty() && self.hearing.lets_through(alert, was_firing) {
            self.replicas.iter_mut().for_each(|replica| replica.push(alert, is_old));
        } else if let Some(page) = self.hearing.ended_refused(alert) {
            self.replicas.iter_mut().for_each(|replica| replica.set_aside(0, page));
        }
    }

    /// Whether it is a page that no replica has taken.
    pub(super) fn is_unheard(&self, alert: &Alert) -> bool {
        self.hearing.is_unheard(alert)
    }

    /// Leaves unsent a page whose id another has adopted. Alertmanager listed that id, and so has heard of it.
    pub(super) fn pass_over(&mut self, now_ms: u64, replaced: &Arc<Alert>) {
        self.hearing.note_heard(now_ms, replaced);
        self.forget(replaced);
    }

    pub(super) fn forget(&mut self, resolved: &Arc<Alert>) {
        self.replicas.iter_mut().for_each(|replica| replica.forget(resolved));
    }

    /// All that it has taken in so far came from an earlier leader's notes, which `may_be_a_backup`.
    pub(super) fn note_inherited(&mut self, may_be_a_backup: bool) {
        let is_doubted = |alert: &Alert| may_be_a_backup && !self.hearing.is_unheard(alert);
        self.replicas.iter_mut().for_each(|replica| replica.note_inherited(is_doubted));
    }

    /// See [`Hearing::skip_finished`].
    pub(super) fn skip_finished(&mut self) {
        for resolved in self.hearing.skip_finished() {
            self.replicas.iter_mut().for_each(|replica| replica.push(&resolved, false));
        }
    }

    /// Whether no later leader can take this incident for one that Alertmanager has yet to hear of.
    pub(super) fn has_recorded(&self, rule: &str, id: Epoch) -> bool {
        self.hearing.saved.has(rule, id)
    }

    pub fn note_saved(&mut self, heard: Heard) {
        self.hearing.saved = heard;
    }

    /// See [`Hearing::unshown`].
    pub(super) fn unshown(&self) -> Vec<[Arc<Alert>; 2]> {
        self.hearing.unshown().collect()
    }

    /// See [`Hearing::heard`].
    pub(super) fn heard<'a>(
        &self,
        read: Epoch,
        behind: impl Iterator<Item = (&'a String, Epoch)>,
    ) -> Option<Heard> {
        let is_showing = self.replicas.iter().any(|replica| replica.duty.is_notifying());
        (!self.replicas.is_empty()).then(|| {
            let heard = self.hearing.heard(read, behind);
            if is_showing { heard } else { self.hearing.without_the_shown(heard) }
        })
    }

    /// Takes in the feed of other groups.
    pub(super) fn absorb(&mut self, other: Self) {
        self.hearing.absorb(other.hearing);
        self.replicas.iter_mut().zip(other.replicas).for_each(|(own, other)| own.absorb(other));
    }
}

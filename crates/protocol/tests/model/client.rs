//! A client that asks every replica at every step, and holds the answers against the truth.

use std::borrow::Cow;

use safezone_protocol::{Caveat, Epoch, Group, Reason, RuleView, Status, TICK_MS, Tick, View};

use crate::fault::{Fault, Node};
use crate::rule::Rule;
use crate::store::Content;
use crate::world::LEASE_MS;

/// How long a site's sums take to become a finding: an order, its answer and a tick's end.
const CUT_MS: u64 = 400;

#[derive(Clone, Debug)]
pub struct Client {
    pub rule: Rule,
    /// The first tick at which the value is across. It stays so.
    pub crossing: Tick,
    /// When the site that sees the crossing could last be heard by some coordinator, and last could not.
    site_up_ms: u64,
    site_down_ms: u64,
    /// Since when it cannot be heard, while that lasts.
    site_left_ms: Option<u64>,
    /// When that site came back after so long that no finding may have been across for a lease. That ends a wait.
    wait_lost_ms: Option<u64>,
    /// When it came back after a whole lease away, having left before its sums were across, with the rest found to be back.
    wait_ended_ms: Option<u64>,
    /// Whether FIRING or a partial finding that is across has been served, and whether one that is back has.
    was_paged: bool,
    was_back: bool,
    store_forgot: bool,
    /// Whether any fault so far gives cause for UNCERTAIN: to the alert that crosses, and to the calm one.
    has_cause: (bool, bool),
    epoch: Epoch,
    pub saw_wrong_status: bool,
    pub saw_needless_doubt: bool,
    pub saw_epoch_fall: bool,
    /// Whether the key that crosses has been unwatched when it could no longer be SAFE.
    pub saw_unwatched_key: bool,
    pub saw_inherited_status: bool,
}

impl Client {
    pub fn new(rule: Rule, crossing: Tick) -> Self {
        Self {
            rule,
            crossing,
            site_up_ms: 0,
            site_down_ms: 0,
            site_left_ms: None,
            wait_lost_ms: None,
            wait_ended_ms: None,
            was_paged: false,
            was_back: false,
            store_forgot: false,
            has_cause: (false, false),
            epoch: Epoch::default(),
            saw_wrong_status: false,
            saw_needless_doubt: false,
            saw_epoch_fall: false,
            saw_unwatched_key: false,
            saw_inherited_status: false,
        }
    }

    pub fn note_site(&mut self, now_ms: u64, can_be_heard: bool) {
        if !can_be_heard {
            self.site_left_ms.get_or_insert(now_ms);
        } else if let Some(left_ms) = self.site_left_ms.take().filter(|_| self.rule.for_ms() > 0) {
            self.note_absence(left_ms, now_ms);
        }
        *(if can_be_heard { &mut self.site_up_ms } else { &mut self.site_down_ms }) = now_ms;
    }

    /// The other site alone is never across, so only this one's sums keep a wait going. A new leader does not have its last.
    fn note_absence(&mut self, left_ms: u64, now_ms: u64) {
        let last_across = self.rule.last_judged(left_ms);
        if now_ms + CUT_MS >= last_across.end_ms() + LEASE_MS {
            self.wait_lost_ms = Some(now_ms);
        }
        if self.was_back && now_ms > left_ms + LEASE_MS && left_ms < self.crossing.end_ms() {
            self.wait_ended_ms = Some(now_ms);
        }
    }

    /// How much longer the rule may take to fire, because its wait has had to start again.
    pub fn second_wait_ms(&self) -> u64 {
        self.wait_lost_ms.map_or(0, |_| self.rule.for_ms())
    }

    /// A coordinator has read a report that the site sent at `sent_ms`. A lease runs from a site's last message, even
    /// one that waited for a coordinator that was paused.
    pub fn note_report(&mut self, sent_ms: u64) {
        self.site_up_ms = self.site_up_ms.max(sent_ms);
    }

    /// A fault has begun. A clock's is no cause for UNCERTAIN, and a site's is none for another region.
    pub fn note_fault(&mut self, fault: Fault) {
        let (crossing, calm) = match fault {
            Fault::ClockAhead(_) | Fault::ClockBehind(_) => (false, false),
            Fault::Pause(Node::Site(site)) if self.rule == Rule::Regional => (site == 0, site != 0),
            Fault::DuplicateSite if self.rule == Rule::Regional => (true, false),
            _ => (true, true),
        };
        self.store_forgot |= matches!(fault, Fault::StoreRollback | Fault::StoreWiped);
        self.has_cause = (self.has_cause.0 || crossing, self.has_cause.1 || calm);
    }

    /// Judges what a replica serves under a read lease, given each alert's last change. True if the crossing is FIRING.
    pub fn note_answer(&mut self, now_ms: u64, view: &View, copy: &Content) -> bool {
        let (changes, is_inherited) = (&copy.changes, view.rules.iter().any(RuleView::is_inherited));
        let change_of = |group: &Group| {
            let last = changes.get(group)?;
            let inherited = || Some(copy.statuses.of_group(&last.rule, group)?.change());
            let is_covered = last.epoch.term() == view.term || (is_inherited && group.is_empty());
            is_covered.then_some(Cow::Borrowed(last)).or_else(inherited)
        };
        // An edit's record ends the statuses of the rule and of its groups together.
        let own = change_of(&Group::default()).filter(|own| copy.statuses.of_rule(&own.rule).is_some());
        let Some(own) = own else { return false };
        self.saw_epoch_fall |= own.epoch < self.epoch;
        self.epoch = self.epoch.max(own.epoch);

        let (crossing, calm) = self.rule.alerts();
        let of_crossing = change_of(&crossing);
        let status = of_crossing.as_ref().map(|change| &change.status);
        let is_uncertain = |status: &Status| matches!(status, Status::Uncertain { .. });
        let is_across = |status: &Status| status.decision().is_some_and(|decision| decision.across);
        let is_firing = |status: &Status| matches!(status, Status::Firing(_));
        self.saw_wrong_status |= match status {
            Some(status) if !self.rule.is_keyed() || is_across(status) => !self.is_right(now_ms, status),
            Some(Status::Safe(decision)) if self.rule.for_ms() == 0 && decision.cut.tick >= self.crossing => {
                true
            }
            // A key that is not across is SAFE, unless the rule is UNCERTAIN or the read lease says that keys are unwatched.
            _ if self.may_be_safe(now_ms) => false,
            _ if view.rules.iter().any(has_unwatched_keys) => {
                self.saw_unwatched_key = true;
                false
            }
            _ => !is_uncertain(&own.status),
        };
        // A site's silence excuses the leader that took it for good news, and not one that inherits from that.
        let is_overdue = now_ms > self.crossing.end_ms() + self.rule.for_ms() + self.rule.deadline_ms();
        let is_safe = !status.is_some_and(is_across) && !is_uncertain(status.unwrap_or(&own.status));
        self.saw_wrong_status |= is_inherited && is_safe && is_overdue && self.wait_lost_ms.is_none();
        // Nor may the finding over the sites at hand be inherited for longer, if the site that crosses has been among them.
        let is_back = !status.is_some_and(is_across) && self.site_down_ms == 0;
        self.saw_wrong_status |= is_inherited && is_back && is_overdue;
        self.saw_inherited_status |= is_inherited;
        self.was_paged |= status.is_some_and(is_across);
        self.was_back |= matches!(status, Some(Status::Uncertain { partial: Some(it), .. }) if !it.across);
        let fires = status.is_some_and(is_firing);
        let mut flood = changes
            .keys()
            .filter(|group| ![&own.group, &crossing].contains(group) && Some(*group) != calm.as_ref());
        let any_fires = fires || flood.any(|group| change_of(group).is_some_and(|it| is_firing(&it.status)));
        self.saw_wrong_status |= !is_uncertain(&own.status) && any_fires != is_firing(&own.status);
        self.saw_needless_doubt |= !self.has_cause.0 && is_uncertain(status.unwrap_or(&own.status));
        if let Some(calm) = calm.as_ref().and_then(change_of) {
            self.saw_wrong_status |= calm.status.decision().is_some_and(|decision| decision.across);
            self.saw_needless_doubt |= !self.has_cause.1 && is_uncertain(&calm.status);
        }
        fires && !is_uncertain(&own.status)
    }

    /// The first tick at which the rule may fire.
    fn wait_end(&self) -> Tick {
        // A site that returns is asked for the tick that has just ended, or for a keyed rule's last round.
        let first_whole =
            |ms| if self.rule.is_keyed() { self.rule.last_judged(ms) } else { Tick::at(ms) - 1 };
        self.wait_ended_ms.map_or(self.crossing, first_whole) + self.rule.for_ms() / TICK_MS
    }

    fn is_right(&self, now_ms: u64, status: &Status) -> bool {
        let wait_end = self.wait_end();
        match status {
            // With a `for`, a cut that is across is SAFE until the wait is over.
            Status::Safe(decision) => {
                (decision.cut.tick < self.crossing || self.rule.for_ms() > 0) && self.may_be_safe(now_ms)
            }
            Status::Firing(decision) => decision.cut.tick >= wait_end && !self.is_past_lease(now_ms),
            Status::Uncertain { partial, .. } => {
                partial.as_ref().is_none_or(|partial| !partial.across || partial.cut.tick >= wait_end)
            }
        }
    }

    /// A site that cannot be heard may hide a crossing, but only until its lease ends. No failover excuses anything,
    /// and nor does the absence of the other site. Once it has paged, if only on a partial finding, there is no wait left.
    fn may_be_safe(&self, now_ms: u64) -> bool {
        let wait_end_ms = self.wait_lost_ms.unwrap_or(self.crossing.end_ms()) + self.rule.for_ms();
        now_ms <= wait_end_ms.max(self.site_down_ms) + self.rule.deadline_ms()
            && !self.is_past_lease(now_ms)
            && (!self.was_paged || self.store_forgot)
    }

    fn is_past_lease(&self, now_ms: u64) -> bool {
        now_ms > self.site_up_ms + LEASE_MS
    }
}

fn has_unwatched_keys(rule: &RuleView) -> bool {
    matches!(rule.reason, Some(Reason::Incomplete(_, Caveat::TooManyGroups)))
}

//! Letting replies wait for the next heartbeat, so that a slow round takes two messages and not three.
//!
//! A key that was calm at the last round cannot fire at this one. So the kernel can have the round while such keys are still
//! open. Sites write their replies at once, and send them with their next reports. The round is then revised, before the
//! next one opens, and a wait starts at the tick at which its key crossed.
//!
//! No reply waits about a key that has an alert. Nor does one in a round that is late or large, as sites come or go,
//! while a key is unwatched, or if sites soon speak anyway. A site that restarts loses its reply, so a wait may start a
//! round late. It then ends with a cut between rounds, which keeps its deadline.

use std::collections::BTreeSet;

use super::findings::Listed;
use super::proof::Proof;
use super::steps::Obstacles;
use super::unsent::Unsent;
use super::{Attempt, LedgerProver, Phase};
use crate::message::ledger::{Bucket, Mode};
use crate::monitor::statuses::{Keys, Slot};
use crate::timing::PROMISE_MS;
use crate::{KeySet, Now, TICK_MS, Tick};

/// Replies wait only after so many undisturbed rounds in a row have asked every site. Fewer are far from the bound on messages.
const BUSY_ROUNDS: u32 = 2;

/// If they come early all the same, other rules have the sites speak. They then do not wait for so many rounds.
const NEEDLESS_ROUNDS: u64 = 40;

#[derive(Clone, Debug, Default)]
pub(super) struct Deferral {
    stage: Stage,
    /// How many rounds in a row count toward [`BUSY_ROUNDS`], and the tick of the last.
    busy: (u32, Tick),
    needless_until: Tick,
    /// The ends of the waits that may have begun a round late, since a reply was lost.
    late_ends: BTreeSet<Tick>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Off,
    /// Some sites have been let wait, and the round waits for the others.
    Asked,
    /// The kernel has had the round without some keys.
    Closed,
    /// The round is being settled in full.
    Revising,
}

impl LedgerProver {
    /// Whether the replies to this round's last step are likely to wait.
    pub fn may_defer(&self) -> bool {
        let Deferral { stage, busy: (rounds, last), needless_until, .. } = self.deferral;
        self.cadence.is_slow
            && stage == Stage::Off
            && !(self.holds_sites() || self.is_overloaded())
            && (rounds >= BUSY_ROUNDS && last + self.cadence.interval == self.tick)
            && self.tick >= needless_until
            && self.has_many_sums()
    }

    /// Whether a round that has closed is open again, for the replies that have waited.
    pub fn is_revising(&self) -> bool {
        self.deferral.stage == Stage::Revising
    }

    /// The open buckets that the round cannot close without, unless that is so of all.
    pub(super) fn pressing(&self, now: Now, lacks: &Obstacles, keys: &Keys) -> Option<Vec<Bucket>> {
        // Any key that is across must have crossed since the last round.
        let is_undisturbed = keys.round() + self.cadence.interval == self.tick
            && !(self.news.has_other_sites || self.has_lost_past)
            && self.left_out.keys == Some(KeySet::empty());
        let is_in_time = self.may_defer() && now.unix_ms < self.tick.end_ms() + PROMISE_MS;
        let is_pressing = |bucket: &Bucket| {
            self.named.slots_in(self.hashing.ids(*bucket)).any(|slot| keys.holds(slot))
                && self.only_to_be_restated(*bucket, keys).is_none()
        };
        (is_undisturbed && (is_in_time || self.deferral.stage == Stage::Asked) && !lacks.is_large())
            .then(|| lacks.open.iter().copied().filter(is_pressing).collect())
    }

    /// The key of a bucket that is open only for the sake of a fresh value.
    fn only_to_be_restated(&self, bucket: Bucket, keys: &Keys) -> Option<Slot> {
        let Proof::Firing(id) = self.proof_of(bucket, &self.tally(bucket)) else { return None };
        let is_whole = self.feeds.values().all(|feed| feed.is_present);
        self.named.slot(id).filter(|&slot| {
            self.named.slots_in(self.hashing.ids(bucket)).all(|other| other == slot || !keys.holds(other))
                && (keys.is_to_be_restated(slot) && keys.may_fire_on_floors(slot))
                && (keys.is_whole(slot) == is_whole && !self.deserted.contains(&bucket))
        })
    }

    /// Lets those sites of a step for all sites wait that nothing pressing is asked of.
    pub(super) fn defer_replies(&mut self, unsent: &mut Unsent, lacks: &Obstacles) {
        if let Some(pressing) = lacks.pressing.as_ref().filter(|_| self.may_defer()) {
            let needed = self.sites_to_direct(self.panel.sites().to_vec(), pressing, Mode::Push);
            let needed = BTreeSet::from_iter(needed.into_iter().chain(self.silent_sites()));
            let nameless = BTreeSet::from_iter(lacks.names.iter().map(|id| self.hashing.bucket(*id)));
            for (site, draft) in &mut unsent.directions {
                draft.may_wait =
                    !needed.contains(site) && !draft.names.iter().any(|it| nameless.contains(it));
            }
            if unsent.directions.values().any(|draft| draft.may_wait) {
                self.deferral.stage = Stage::Asked;
            }
        }
        let (rounds, last) = self.deferral.busy;
        if !lacks.open.is_empty() && last < self.tick {
            let goes_on = last + self.cadence.interval == self.tick;
            self.deferral.busy = (if goes_on { rounds.saturating_add(1) } else { 1 }, self.tick);
        }
    }

    /// Whether the round can close although these buckets are open. It then lists those that go on firing.
    pub(super) fn closes_ahead(&mut self, lacks: &Obstacles, listed: &mut Listed, keys: &Keys) -> bool {
        let closes = self.deferral.stage == Stage::Asked
            && lacks.pressing.as_ref().is_some_and(Vec::is_empty)
            && (lacks.names.is_empty() && self.silent_sites().next().is_none());
        if closes {
            listed.firing.extend(lacks.open.iter().filter_map(|it| self.only_to_be_restated(*it, keys)));
        }
        closes
    }

    /// The round closes, and `is_ahead` of some replies or not.
    pub(super) fn note_closing(&mut self, is_ahead: bool) {
        self.deferral.stage = if is_ahead { Stage::Closed } else { Stage::Off };
        self.deferral.late_ends.retain(|end| *end > self.tick);
    }

    /// Opens a round again that closed ahead of some replies, once those have come or are due. True if it does.
    pub(super) fn revise_for_replies(&mut self, now: Now) -> bool {
        let next = self.tick + self.cadence.interval;
        let is_due = now.tick() > next;
        let have_come = || !self.feeds.values().any(|feed| feed.is_present && feed.lacks_updates(self.tick));
        if self.deferral.stage != Stage::Closed || !(is_due || have_come()) {
            return false;
        }
        if now.tick() + 1 < next {
            self.deferral.needless_until = self.tick + NEEDLESS_ROUNDS * self.cadence.interval;
        }
        self.feeds.values_mut().for_each(|feed| feed.await_replies(Some(now.steady_ms)));
        self.deferral.stage = Stage::Revising;
        self.phase = Phase::Gathering(Attempt::new(now.steady_ms, false));
        true
    }

    /// Some reply may never come, so keys that crossed at this tick may start their waits at the next. Those are cut as soon
    /// as they end, and not at the next round, which keeps their deadline.
    pub(super) fn give_up_deferral(&mut self) {
        if std::mem::take(&mut self.deferral.stage) != Stage::Off {
            self.note_lost_reply(self.tick);
            self.deferral.busy = (0, self.tick);
        }
    }

    /// A site's process began at this tick. The one before may have had a reply for an earlier leader.
    pub(super) fn note_boot(&mut self, now: Now, boot: Tick) {
        if self.rounds == 0 && self.cadence.is_slow && boot <= now.tick() {
            self.note_lost_reply(self.cadence.judged_at(boot - 1));
        }
    }

    fn note_lost_reply(&mut self, tick: Tick) {
        let end = tick + self.cadence.interval + self.rule.for_ms.div_ceil(TICK_MS);
        self.deferral.late_ends.extend((end > self.tick).then_some(end));
    }

    /// With fewer, it costs less to push them all than to ask in every round.
    fn has_many_sums(&self) -> bool {
        self.feeds.values().filter_map(|it| it.keys()).any(|keys| keys > self.orders.few_keys / self.dims())
    }

    /// The first such end that has yet to be cut.
    pub(super) fn next_late_end(&self) -> Option<Tick> {
        self.deferral
            .late_ends
            .range(self.tick.max(self.queries.1) + 1..)
            .next()
            .copied()
            .filter(|_| self.has_many_sums())
    }
}

//! From cuts and doubts to a status.

use safezone_zones::Finding;

use super::gathering::{Outcome, same_side, value_of};
use super::watch::Watch;
use crate::message::RuleIndex;
use crate::sites::Doubts;
use crate::{Caveat, Reason, Status, Tick};

/// A status, less the details that may move without a new epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Gist {
    Safe,
    Firing,
    Uncertain { cause: Cause, across: Option<bool> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cause {
    Sites,
    Duplicate,
    Incomplete,
    Undefined,
}

/// What was last said of a rule.
#[derive(Debug)]
pub(super) struct Said {
    gist: Gist,
    /// Why it is uncertain now.
    pub reason: Option<Reason>,
    /// Whether only a new cut is needed for something better to be said.
    pub wants_cut: bool,
    /// The cut behind the last status that had one. Movers are measured from it.
    cut: Option<Outcome>,
}

impl Said {
    /// The first word on a rule that has just been applied.
    pub fn uncertain(reason: Reason) -> Self {
        let gist = Gist::Uncertain { cause: cause(&reason), across: None };
        Self { gist, reason: Some(reason), wants_cut: false, cut: None }
    }
}

impl Watch {
    /// The rule's new status, if it has changed. `ended` is the last tick that is over.
    pub fn judge(
        &mut self,
        index: RuleIndex,
        doubts: &Doubts,
        ended: Tick,
        fleet_version: u64,
    ) -> Option<Status> {
        let window_ticks = self.rule.window_ticks;
        let doubt = doubts.reason(index, window_ticks, ended);
        let Some(outcome) = &mut self.outcome else { return self.judge_without_cut(doubt?, doubts) };
        outcome.whole &= doubt.is_none() && doubts.lost_input(window_ticks, outcome.tick).is_none();

        let held = doubts.flapping.filter(|_| matches!(outcome.finding, Finding::Safe(_)) && !outcome.void);
        let was_safe = self.said.as_ref().is_some_and(|said| said.gist == Gist::Safe);
        let reason = match (doubt.or(held.filter(|_| !was_safe).map(Reason::Flapping)), outcome.finding) {
            (Some(reason), _) => Some(reason),
            (None, _) if !outcome.whole => return self.await_whole_cut(doubts, fleet_version),
            (None, Finding::Undefined(why)) => Some(Reason::Undefined(why)),
            (None, _) => None,
        };
        let wants_cut = outcome.void && !doubts.is_filling(index);
        self.say(reason, wants_cut, doubts, fleet_version)
    }

    /// Nothing is in doubt any more, but the last cut is from when something was. It still gives a partial finding.
    fn await_whole_cut(&mut self, doubts: &Doubts, fleet_version: u64) -> Option<Status> {
        let reason = self.said.as_ref().and_then(|said| said.reason.clone());
        let filling = || Some(Reason::Incomplete(self.outcome.as_ref()?.filling_site()?, Caveat::Filling));
        let reason = reason.or_else(filling);
        self.say(reason.or(Some(Reason::MissingSites)), true, doubts, fleet_version)
    }

    /// A status that was carried over a change of rules or fleet ends at the first doubt, cut or no cut.
    fn judge_without_cut(&mut self, reason: Reason, doubts: &Doubts) -> Option<Status> {
        let said = self.said.as_mut()?;
        if said.reason.replace(reason.clone()).is_some() {
            return None;
        }
        *said = Said { cut: said.cut.take(), ..Said::uncertain(reason.clone()) };
        Some(Status::Uncertain { reason, missing: doubts.missing.clone(), partial: None })
    }

    fn say(
        &mut self,
        reason: Option<Reason>,
        wants_cut: bool,
        doubts: &Doubts,
        fleet: u64,
    ) -> Option<Status> {
        let outcome = self.outcome.as_ref()?;
        let across = value_of(outcome.finding).map(|_| matches!(outcome.finding, Finding::Across(_)));
        let before = self.said.take();
        let gist = match (&reason, before.as_ref().map(|said| said.gist)) {
            (None, _) if across == Some(true) => Gist::Firing,
            (None, _) => Gist::Safe,
            // A void cut changes nothing that is already uncertain: the next one is on its way.
            (Some(_), Some(gist @ Gist::Uncertain { .. })) if outcome.void => gist,
            (Some(reason), _) => {
                Gist::Uncertain { cause: cause(reason), across: across.filter(|_| !outcome.void) }
            }
        };
        let changed = before.as_ref().is_none_or(|said| said.gist != gist);
        let earlier = before.and_then(|said| said.cut);
        if !changed {
            self.said = Some(Said { gist, reason, wants_cut, cut: earlier });
            return None;
        }

        let since = earlier.as_ref().filter(|earlier| earlier.tick < outcome.tick);
        let decision = outcome.decision(&self.rule.condition, fleet, since);
        // Movers are of interest for a crossing, so they are measured from when the last side began.
        let cut = match earlier {
            Some(earlier) if same_side(earlier.finding, outcome.finding) || decision.is_none() => {
                Some(earlier)
            }
            _ => decision.is_some().then(|| outcome.clone()),
        };
        self.said = Some(Said { gist, reason: reason.clone(), wants_cut, cut });
        Some(match reason {
            Some(reason) => Status::Uncertain { reason, missing: doubts.missing.clone(), partial: decision },
            None if gist == Gist::Firing => Status::Firing(decision?),
            None => Status::Safe(decision?),
        })
    }
}

fn cause(reason: &Reason) -> Cause {
    match reason {
        Reason::MissingSites | Reason::Flapping(_) => Cause::Sites,
        Reason::DuplicateSite(_) => Cause::Duplicate,
        Reason::Incomplete(..) => Cause::Incomplete,
        Reason::Undefined(_) | Reason::Unrecognized => Cause::Undefined,
    }
}

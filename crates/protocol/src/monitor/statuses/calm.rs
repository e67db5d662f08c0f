//! What holds for all the keys that have no status of their own.

use std::sync::Arc;

use super::Monitor;
use super::prover::KeyedProver;
use crate::monitor::scope::Scope;
use crate::{Caveat, Cut, Reason};

/// The status that the calm keys of one scope have in common.
#[derive(Clone, Debug)]
pub(crate) struct Calm {
    /// Why they are UNCERTAIN. With no doubt there is a cut.
    pub doubt: Option<Reason>,
    /// The cut on which they are not across.
    pub cut: Option<Arc<Cut>>,
    /// Why neither holds for the [keys that are not watched](Monitor::unwatched_keys).
    pub crowding: Option<Reason>,
}

impl Calm {
    /// Whether clients would be told the same, apart from which cut is named.
    pub fn is_like(&self, other: &Self) -> bool {
        (&self.doubt, self.cut.is_some(), &self.crowding)
            == (&other.doubt, other.cut.is_some(), &other.crowding)
    }

    /// Whether every calm key is SAFE.
    pub fn is_safe(&self) -> bool {
        self.doubt.is_none() && self.crowding.is_none()
    }
}

impl<P: KeyedProver> Monitor<P> {
    /// The status of its calm keys, once it has a summary. `shown` is the last that clients were told.
    pub fn calm(&self, scope: &Scope, shown: Option<&Calm>) -> Option<Calm> {
        let (summary, reason) = (self.summary.as_ref()?, self.reason(scope));
        let doubt = reason.clone().filter(|_| !self.doubts_only_some_keys());
        let has_left_out =
            self.prover.left_out().keys.as_ref().is_some_and(|keys| keys.hashes() != Some(&[]));
        let crowding = reason.clone().filter(|_| self.unwatched.is_some() || has_left_out);
        // While keys are open there may be no cut to go by, and the last finding stands until the next has come.
        let standing = shown.filter(|shown| shown.doubt == doubt).and_then(|shown| shown.cut.as_ref());
        let cut = summary.cut.as_ref().or(standing).cloned();
        // A doubt ends only on a cut.
        let lasting = || {
            let unjudged =
                Reason::Incomplete(scope.members.first().copied().unwrap_or_default(), Caveat::Filling);
            reason.or_else(|| shown?.doubt.clone()).unwrap_or(unjudged)
        };
        Some(Calm { doubt: doubt.or_else(|| cut.is_none().then(lasting)), cut, crowding })
    }
}

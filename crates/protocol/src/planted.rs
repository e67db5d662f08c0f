//! Bugs that tests plant, to show that the promise checker catches them. A release build has no way to plant one.

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The leader takes an order for delivered once it is sent, and trusts reports that name an old reference.
    OldReferenceTrusted,
    /// A site that missed a new reference confirms it when it is probed, and goes on with the old one.
    LostZoneUpdate,
    /// A site takes a report for delivered once it is sent, and the leader overlooks the gap.
    LostFloor,
    /// A new leader numbers its changes from the last epoch, not after it.
    EpochReused,
    /// Leases never end.
    SafePastLease,
    /// Sites answer for their latest tick, whichever was asked for.
    MixedTicks,
}

#[cfg(debug_assertions)]
thread_local!(static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) });

/// Plants a bug in every state machine that this thread drives, or removes it.
#[cfg(debug_assertions)]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

impl Bug {
    #[cfg(debug_assertions)]
    pub(crate) fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }

    #[cfg(not(debug_assertions))]
    pub(crate) const fn is_planted(self) -> bool {
        false
    }
}

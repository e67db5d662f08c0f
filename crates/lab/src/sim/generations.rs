//! What must hold of the store's generations after every transaction. A breach stops the run.

use safezone_protocol::store::Stored;
use safezone_protocol::{Epoch, Recollection};
use safezone_store::LocalCopy;

use crate::promises::{FaultKind, Record};

/// Checks a transaction that took the store from `old` to `new`. Its author's own file said `remembered` as that started.
pub fn assert_transaction(old: &LocalCopy, new: &LocalCopy, remembered: Recollection, record: &Record) {
    let (before, after): (&Stored, &Stored) = (&old.stored, &new.stored);
    let began = after.generation().began;
    let has_gone_back = record.faults.iter().any(|fault| fault.kind == FaultKind::StoreRolledBack);
    assert!(began == Epoch(0) || has_gone_back, "a generation began although the store never went back");
    if !has_gone_back && before.term.0 > 0 {
        assert_eq!(before.generation().fleet, after.generation().fleet, "the fleet has another id");
    }
    if began == Epoch::start_of(after.term) && after.term != before.term {
        assert!(after.alerts.is_empty(), "a generation began with some alert's state");
        assert_eq!(new.statuses.all().count(), 0, "a generation began with some status in force");
    }
    for change in new.history.held_after(before.epoch).filter(|it| it.epoch() > began) {
        let is_older = change.change().incident.is_some_and(|it| it.id < began);
        assert!(!is_older, "an incident of an earlier generation went on");
    }
    // A running coordinator's copy mends the store, and a claim from it names the epoch that the store had reached.
    assert!(
        remembered.epoch <= after.epoch.max(began) || remembered.fleet != after.generation().fleet,
        "a coordinator leads in the same generation on a store that lacks what it has served"
    );
}

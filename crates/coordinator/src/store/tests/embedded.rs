//! What holds on any database, shown on the quicker one.

use std::path::Path;
use std::time::Duration;

use safezone_local::cluster::wait_until;

use super::*;

/// Waits for an earlier handle's task to let go of the file.
pub async fn open(directory: &Path, retention: Retention) -> Author {
    let open = async || Store::embedded(directory, seed(4), retention).ok();
    Author::new(wait_until("the file is free", Duration::from_secs(10), open).await.unwrap(), 0)
}

#[tokio::test]
async fn everything_committed_is_there_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let mut before = open(directory.path(), AMPLE).await;
    assert!(before.claims(0, 5).await);
    let (fleet, marks) = (seed(9).fleet, marks(9));
    let parts = Commit { fleet: Some(fleet.clone()), marks: Some(marks.clone()), ..commit(5, &[("b", 1)]) };
    assert!(before.commits(Commit { rules: Some(rules(2)), ..parts }).await);
    drop(before);

    let after = open(directory.path(), AMPLE).await;
    let stored = after.store.stored();
    assert_eq!((stored.term, stored.epoch, stored.rules.version), (Term(5), epoch(5, 1), 2));
    assert_eq!((stored.fleet, stored.marks), (fleet, marks));
    assert_eq!(after.store.copy().statuses.of_rule("b").unwrap().inputs().unwrap(), cut(4, 0).inputs);
}

#[tokio::test]
async fn a_restarted_coordinator_cannot_go_on_in_its_old_term() {
    let directory = tempfile::tempdir().unwrap();
    assert!(open(directory.path(), AMPLE).await.claims(0, 5).await);
    let mut after = open(directory.path(), AMPLE).await;
    assert!(!after.commits(commit(5, &[("a", 1)])).await);
    assert!(!after.claims(0, 5).await && !after.claims(5, 5).await);
    assert!(after.claims(5, 6).await);
}

#[tokio::test]
async fn a_commit_that_is_given_up_and_repeated_is_stored_once() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), AMPLE).await;
    assert!(author.claims(0, 5).await);
    for count in 1..=20 {
        let _ = futures::poll!(Box::pin(author.commits(commit(5, &[("a", count)]))));
        assert!(author.commits(commit(5, &[("a", count)])).await);
    }
    assert_eq!(author.changes_after(Epoch(0)), Ok((1..=20).map(|count| epoch(5, count)).collect()));
}

#[tokio::test]
async fn retention_keeps_what_is_in_force_and_admits_the_gap() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), Retention { changes: 3, ..AMPLE }).await;
    assert!(author.claims(0, 5).await);
    assert!(author.commits(commit(5, &[("b", 1)])).await);
    assert!(author.commits(Commit { rules: Some(rules(2)), ..commit(5, &[]) }).await);
    for count in 2..=10 {
        assert!(author.commits(Commit { marks: Some(marks(4)), ..commit(5, &[]) }).await);
        assert!(author.commits(commit(5, &[("a", count)])).await);
    }
    assert_eq!(author.store.sweep().await, 8 + 6, "the older marks, and changes 2 to 7");
    drop(author);

    let author = open(directory.path(), AMPLE).await;
    assert_eq!(author.status("b"), Some(epoch(5, 1)));
    assert!(author.store.copy().config(1).is_some(), "b's status names version 1");
    assert_eq!(author.changes_after(epoch(5, 7)), Ok(vec![epoch(5, 8), epoch(5, 9), epoch(5, 10)]));
    assert_eq!(author.changes_after(epoch(5, 6)), Err(Gone));
    assert_eq!(author.changes_after(Epoch(0)), Err(Gone));
}

#[tokio::test]
async fn a_cursor_among_changes_that_the_store_lost_is_gone() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), AMPLE).await;
    assert!(author.claims(0, 5).await && author.commits(commit(5, &[("a", 1)])).await);
    assert!(author.claims(5, 9).await && author.commits(commit(9, &[("a", 1)])).await);

    assert_eq!(author.changes_after(epoch(5, 1)), Ok(vec![epoch(9, 1)]));
    assert_eq!(author.changes_after(epoch(5, 2)), Err(Gone));
    assert_eq!(author.changes_after(epoch(9, 7)), Ok(vec![]), "a copy that is behind waits");
}

#[tokio::test]
async fn a_claim_keeps_the_edits_that_the_store_took_after_it_forgot_an_earlier_one() {
    let [first, second] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut leader = open(first.path(), AMPLE).await;
    assert!(leader.claims(0, 5).await);
    // The standby's copy has the leader's term, and then a claim of its own that the leader's store lacks.
    let mut standby = open(second.path(), AMPLE).await;
    standby.reads(&leader).await;
    assert!(standby.claims(5, 6).await);
    let fleet = Arc::new(Fleet { version: 2, ..Fleet::clone(&seed(9).fleet) });
    assert!(leader.commits(Commit { rules: Some(rules(2)), ..commit(5, &[]) }).await);
    assert!(leader.commits(Commit { fleet: Some(fleet.clone()), ..commit(5, &[]) }).await);

    let mut standby = Author::new(Store::new(leader.store.backend.clone(), standby.store.copy.clone()), 1);
    assert!(standby.claims(6, 7).await);
    let stored = leader.store.stored();
    assert_eq!((stored.term, stored.rules.version, stored.fleet), (Term(7), 2, fleet));
}

#[tokio::test]
async fn a_rule_that_is_redefined_has_no_status_until_it_gets_a_new_one() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), AMPLE).await;
    assert!(author.claims(0, 5).await && author.commits(commit(5, &[("a", 1), ("b", 2)])).await);
    assert!(author.commits(Commit { rules: Some(rules(2)), ..commit(5, &[]) }).await);
    assert_eq!((author.status("a"), author.status("b")), (None, Some(epoch(5, 2))));
}

#[test]
fn a_record_with_a_flipped_bit_is_never_read_as_another() {
    let packed = record(Stamp::default(), &commit(5, &[("a", 1)]));
    for bit in 0..packed.0.len() * 8 {
        let mut damaged = packed.0.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        if let Ok(record) = Packed(damaged.into()).unpack() {
            assert_eq!(format!("{record:?}"), format!("{:?}", packed.unpack().unwrap()), "bit {bit}");
        }
    }
}

#[tokio::test]
async fn a_write_that_was_given_up_puts_no_earlier_note_back() {
    let directory = tempfile::tempdir().unwrap();
    assert_a_late_write_puts_no_note_back(open(directory.path(), AMPLE).await).await;
}

/// A coordinator stands only once its store is open. See journal/bugs/cold-start-with-a-long-history-is-late.md.
#[tokio::test]
#[should_panic(expected = "a start reads the whole history")]
async fn a_start_does_not_wait_for_the_changes_that_are_no_longer_in_force() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), AMPLE).await;
    assert!(author.claims(0, 5).await);
    for tens in 0..10 {
        let changes = Vec::from_iter((1..=10).map(|count| ("a", 10 * tens + count)));
        assert!(author.commits(commit(5, &changes)).await);
    }
    drop(author);

    let author = open(directory.path(), AMPLE).await;
    assert_eq!(author.status("a"), Some(epoch(5, 100)));
    let read = author.changes_after(Epoch(0)).map_or(0, |changes| changes.len());
    assert!(read < 100, "a start reads the whole history");
}

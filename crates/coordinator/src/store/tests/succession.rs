//! The statuses that outlast a term.

use std::path::Path;

use super::embedded::open;
use super::groups::{customer, turn, view_of};
use super::*;
use crate::store::SharedCopy;

/// Customers 0 to 2 fire.
async fn with_three_firing(directory: &Path) -> Author {
    let mut author = open(directory, AMPLE).await;
    assert!(author.claims(0, 5).await && author.commits(turn(5, 0, 0..3, true)).await);
    assert!(author.commits(commit(5, &[("a", 4)])).await);
    author
}

/// Claims the next term as a standby that has just held a read lease, and states only the rule. Gives the number of changes that the claim inherits.
async fn take_over(author: &mut Author) -> usize {
    author.store.note_lease(view_of(&author.store.stored(), &[]).into());
    claim_and_state_the_rule(author).await
}

async fn claim_and_state_the_rule(author: &mut Author) -> usize {
    let reply = author
        .writer
        .carry_out(Request::Claim { expected: Term(5), term: Term(6), recall: Default::default() }.into())
        .await;
    let Some(Reply::Claimed(stored)) = reply else { panic!("{reply:?}") };
    assert!(author.commits(commit(6, &[("a", 1)])).await);
    (0..4).filter_map(|number| stored.inherited.as_ref()?.change_of(&customer(number))).count()
}

fn firing(author: &Author) -> Vec<u64> {
    let copy = author.store.copy();
    let last = |number: &u64| copy.statuses.of_group("a", &customer(*number).group);
    (0..4)
        .filter(|number| last(number).is_some_and(|it| matches!(it.change().status, Status::Firing(_))))
        .collect()
}

/// One replica of a store that has lost the recovery of customer 1 and the firing of customer 3, and one that saw both.
async fn after_a_loss(directory: &Path) -> (Author, Author) {
    let [lost, restored] = ["lost", "restored"].map(|name| directory.join(name));
    let mut old = with_three_firing(&lost).await;
    std::fs::create_dir(&restored).unwrap();
    std::fs::copy(lost.join("store.redb"), restored.join("store.redb")).unwrap();
    assert!(old.commits(turn(5, 4, [1], false)).await && old.commits(turn(5, 5, [3], true)).await);
    let unaware = open(&restored, AMPLE).await;
    let witness = Author::new(Store::new(unaware.store.backend.clone(), SharedCopy::new(seed(4), AMPLE)), 1);
    witness.reads(&old).await;
    (unaware, witness)
}

#[tokio::test]
async fn keys_go_on_firing_under_a_new_leader_that_does_not_restate_them() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = with_three_firing(directory.path()).await;
    assert_eq!(take_over(&mut author).await, 3);
    drop(author);
    for _ in 0..2 {
        let author = open(directory.path(), Retention::NONE).await;
        assert_eq!(firing(&author), [0, 1, 2]);
        author.store.sweep().await;
    }
}

#[tokio::test]
async fn nothing_is_inherited_without_a_lease_that_shows_the_store_to_be_whole() {
    for lease_epoch in [None, Some(epoch(5, 9))] {
        let directory = tempfile::tempdir().unwrap();
        let mut author = with_three_firing(directory.path()).await;
        if let Some(epoch) = lease_epoch {
            author.store.note_lease(view_of(&Stored { epoch, ..author.store.stored() }, &[]).into());
        }
        assert_eq!((claim_and_state_the_rule(&mut author).await, firing(&author)), (0, vec![]));
    }
}

#[tokio::test]
async fn nothing_is_inherited_if_a_key_would_never_be_judged_again() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = with_three_firing(directory.path()).await;
    assert!(author.commits(Commit { alerts: vec![(customer(1), None)], ..commit(5, &[]) }).await);
    assert_eq!((take_over(&mut author).await, firing(&author)), (0, vec![]));
}

#[tokio::test]
async fn a_replica_that_saw_changes_which_the_store_lost_comes_to_agree_with_the_new_leader() {
    let directory = tempfile::tempdir().unwrap();
    let (mut leader, witness) = after_a_loss(directory.path()).await;
    assert_eq!((take_over(&mut leader).await, firing(&witness)), (3, vec![0, 2, 3]));
    witness.reads(&leader).await;
    assert!(witness.store.copy().is_astray());
    witness.store.watch_copy().wait_for(|copy| !copy.is_astray()).await.unwrap();
    assert_eq!(firing(&witness), [0, 1, 2]);
}

#[tokio::test]
async fn a_leader_that_saw_changes_which_the_store_lost_inherits_none() {
    let directory = tempfile::tempdir().unwrap();
    let (standby, mut witness) = after_a_loss(directory.path()).await;
    assert_eq!((take_over(&mut witness).await, firing(&witness), firing(&standby)), (0, vec![], vec![]));
}

#[tokio::test]
async fn a_term_that_has_run_on_is_followed_only_by_one_above_its_epochs() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = with_three_firing(directory.path()).await;
    assert!(author.commits(commit(5, &[("a", Epoch::PER_TERM + 1)])).await);
    assert_eq!(author.store.copy().in_force().count(), 4);
    assert_eq!((author.claims(5, 6).await, author.claims(5, 7).await), (false, true));
}

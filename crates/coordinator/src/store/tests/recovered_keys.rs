//! What is answered for a key whose recovery may have left the history.

use std::path::Path;

use safezone_store::Leased;

use super::embedded::open;
use super::groups::{customer, turn, view_of};
use super::*;
use crate::json::State;

const SHORT: Retention = Retention { changes: 10, ..AMPLE };
const CUT: Option<u64> = Some(17_990_000_000);

/// A change of rule `a` itself.
fn of_rule(count: u64, is_firing: bool) -> Commit {
    let mut commit = commit(5, &[("a", count)]);
    if is_firing {
        let found = Decision { across: true, cut: cut(4, 0), ..Decision::default() };
        commit.changes[0].status = Status::Firing(found);
    }
    commit
}

/// Customers 0 and 1 fire, the rule does so with the third epoch, and customer 1 recovers with the fourth.
async fn after_a_recovery(directory: &Path, retention: Retention) -> Author {
    let source = "[fields]\ncustomer = { type = 'string' }\n\
                  [[rule]]\nname = 'a'\nvalue = 'count()'\nby = ['customer']\nabove = 5\n";
    let rules = Rules { version: 1, set: Arc::new(RuleSet::parse(source).unwrap()) };
    let mut author = open(directory, retention).await;
    assert!(author.claims(0, 5).await);
    let rules = Commit { rules: Some(Rules { version: 2, ..rules }), ..commit(5, &[]) };
    for mut commit in [rules, turn(5, 0, 0..2, true), of_rule(3, true), turn(5, 3, [1], false)] {
        commit.changes.iter_mut().for_each(|change| change.rules_version = 2);
        assert!(author.commits(commit).await);
    }
    author
}

async fn change_another_rule(author: &mut Author, counts: std::ops::Range<u64>) {
    for count in counts {
        assert!(author.commits(commit(5, &[("b", count)])).await);
    }
}

/// The status, the epoch and the cut of a customer.
fn answer(author: &Author, number: u64) -> (State, Epoch, Option<u64>) {
    let (copy, group) = (author.store.copy(), customer(number).group);
    let view = view_of(&copy.stored, &["a"]);
    let served = Leased { view: &view, copy: &copy }.rule(&copy.stored.rules.set.rules()[0]).unwrap();
    let status = served.look_up(&group).unwrap();
    (status.status, Epoch(status.epoch), status.cut_tick)
}

/// A known issue: see journal/bug-key-epoch-goes-back.md.
#[tokio::test]
#[should_panic(expected = "the epoch went back")]
async fn the_epoch_of_a_key_does_not_go_back_when_its_recovery_leaves_the_history() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = after_a_recovery(directory.path(), SHORT).await;
    assert_eq!(answer(&author, 1), (State::Safe, epoch(5, 4), CUT));
    change_another_rule(&mut author, 5..31).await;
    assert!(answer(&author, 1).1 >= epoch(5, 4), "the epoch went back");
}

#[tokio::test]
async fn the_keys_of_a_safe_rule_keep_its_epoch_and_its_cut() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = after_a_recovery(directory.path(), SHORT).await;
    for mut commit in [turn(5, 4, [0], false), of_rule(6, false)] {
        commit.changes[0].rules_version = 2;
        assert!(author.commits(commit).await);
    }
    change_another_rule(&mut author, 7..31).await;
    assert_eq!(answer(&author, 1), (State::Safe, epoch(5, 6), CUT));
}

#[tokio::test]
async fn a_key_whose_total_may_be_withheld_is_not_answered_as_not_across() {
    use safezone_protocol::{Caveat, Reason, Unseen};
    let directory = tempfile::tempdir().unwrap();
    let mut author = after_a_recovery(directory.path(), AMPLE).await;
    let lacks_field = Reason::Incomplete(SiteId(0), Caveat::LacksField("bytes".into()));
    let no_side = Some(Unseen::UnwatchedKeys);
    let cases = [
        (lacks_field.clone(), false, None, true),
        (lacks_field.clone(), false, no_side, false),
        (lacks_field, true, None, false),
        (Reason::MissingSites, false, no_side, false),
        (Reason::MissingSites, true, None, true),
    ];
    for (count, (reason, across, unseen, has_finding)) in (5..).zip(cases) {
        let partial = Some(Decision { across, unseen, cut: cut(4, 0), ..Decision::default() });
        let mut commit = of_rule(count, false);
        commit.changes[0].rules_version = 2;
        commit.changes[0].status = Status::Uncertain { reason, missing: Vec::new(), partial };
        assert!(author.commits(commit).await);
        assert_eq!(answer(&author, 7), (State::Uncertain, epoch(5, count), CUT.filter(|_| has_finding)));
    }
}

/// A known issue: see journal/bug-unwatched-key-keeps-its-epoch.md.
#[tokio::test]
#[should_panic(expected = "one epoch has two statuses")]
async fn a_key_that_becomes_unwatched_changes_its_epoch_with_its_status() {
    use safezone_protocol::{Caveat, Reason};
    let directory = tempfile::tempdir().unwrap();
    let author = after_a_recovery(directory.path(), AMPLE).await;
    let (status, before, _) = answer(&author, 7);
    assert_eq!(status, State::Safe);

    // The rule goes on firing, so the leader commits nothing, and only its read lease tells of the flood.
    let copy = author.store.copy();
    let mut view = view_of(&copy.stored, &["a"]);
    view.rules[0].reason = Some(Reason::Incomplete(SiteId(0), Caveat::TooManyGroups));
    let served = Leased { view: &view, copy: &copy }.rule(&copy.stored.rules.set.rules()[0]).unwrap();
    let after = served.look_up(&customer(7).group).unwrap();
    assert_eq!(after.status, State::Uncertain);
    assert!(Epoch(after.epoch) > before, "one epoch has two statuses");
}

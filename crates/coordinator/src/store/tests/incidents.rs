//! The list of incidents.

use std::ops::Range;

use safezone_protocol::{Incident, Phase};
use safezone_store::IncidentQuery;

use super::embedded::open;
use super::groups::{customer, turn};
use super::*;
use crate::json::{IncidentState, Incidents};

const ALL: IncidentQuery = IncidentQuery {
    rule: None,
    state: None,
    groups: None,
    during: (0, u64::MAX),
    waiting_for: None,
    before: None,
    limit: usize::MAX,
};

/// These customers' incidents reach a phase. The first of them opened with the change after the term's `opened`th.
fn reach(after: u64, customers: Range<u64>, opened: u64, phase: Phase) -> Commit {
    let mut commit = turn(5, after, customers, phase != Phase::Ended);
    for ((change, (_, state)), count) in commit.changes.iter_mut().zip(&mut commit.alerts).zip(opened + 1..) {
        let incident = Incident {
            id: epoch(5, count),
            started_at_unix_ms: count,
            phase,
            value: Some(0.5),
            is_shadow: false,
            storm: None,
            awaits_storm: false,
        };
        (change.incident, change.at_unix_ms) = (Some(incident), 100);
        state.iter_mut().for_each(|state| state.incident = Some(incident));
    }
    commit
}

fn list(author: &Author, query: IncidentQuery) -> Incidents {
    author.store.copy().incidents().list(query)
}

/// When each began and ended.
fn spells(author: &Author, query: IncidentQuery) -> Vec<(u64, Option<u64>)> {
    let incidents = list(author, query).incidents.into_iter().map(|it| it.incident);
    incidents.map(|it| (it.started_at_unix_ms, it.ended_at_unix_ms)).collect()
}

#[tokio::test]
async fn an_incident_that_resolves_is_replaced_or_loses_its_rule_stays_listed_after_its_changes_are_gone() {
    let (directory, retention) = (tempfile::tempdir().unwrap(), Retention { changes: 10, ..AMPLE });
    let mut author = open(directory.path(), retention).await;
    assert!(author.claims(0, 5).await && author.commits(reach(0, 0..4, 0, Phase::Open)).await);
    assert!(author.commits(reach(4, 0..1, 0, Phase::Ended)).await);
    assert!(author.commits(reach(5, 1..2, 5, Phase::Open)).await);
    assert!(
        author.commits(Commit { alerts: vec![(customer(2), None)], at_unix_ms: 200, ..commit(5, &[]) }).await
    );
    for (after, is_firing) in [(6, true), (2_006, false)] {
        assert!(author.commits(turn(5, after, 1_000..3_000, is_firing)).await);
    }
    assert!(author.claims(5, 6).await && author.commits(commit(6, &[("a", 1)])).await);
    assert!(author.store.sweep().await > 0);
    drop(author);

    let author = open(directory.path(), retention).await;
    let in_state = |state| spells(&author, IncidentQuery { state: Some(state), ..ALL });
    assert_eq!(in_state(IncidentState::Open), [(6, None), (4, None)]);
    assert_eq!(in_state(IncidentState::Ended), [(3, Some(200)), (2, Some(6)), (1, Some(100))]);
    assert_eq!(spells(&author, IncidentQuery { rule: Some("b"), ..ALL }), []);
}

#[tokio::test]
async fn the_event_that_opens_an_incident_ends_the_one_that_it_replaces() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), AMPLE).await;
    assert!(author.claims(0, 5).await && author.commits(reach(0, 0..2, 0, Phase::Open)).await);
    assert!(author.commits(reach(2, 1..3, 2, Phase::Open)).await);
    drop(author);

    let author = open(directory.path(), AMPLE).await;
    let copy = author.store.copy();
    let replaced = |count| {
        let event = copy.change(epoch(5, count)).unwrap().event(&copy.stored.fleet);
        event.replaced_incident.map(|it| (it.id, it.state))
    };
    assert_eq!([2, 3, 4].map(replaced), [None, Some((epoch(5, 2).0, IncidentState::Ended)), None]);
}

#[tokio::test]
async fn pages_give_each_incident_once_although_others_open_and_end_meanwhile() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), AMPLE).await;
    assert!(author.claims(0, 5).await && author.commits(reach(0, 0..4, 0, Phase::Open)).await);
    let first = IncidentQuery { limit: 2, ..ALL };
    assert_eq!(spells(&author, first), [(4, None), (3, None)]);
    let second = IncidentQuery { before: list(&author, first).next.map(Epoch), ..first };
    assert!(author.commits(reach(4, 0..3, 0, Phase::Ended)).await);
    assert!(author.commits(reach(7, 0..2, 7, Phase::Open)).await);
    assert_eq!(
        (spells(&author, second), list(&author, second).next),
        (vec![(2, Some(100)), (1, Some(100))], None)
    );
}

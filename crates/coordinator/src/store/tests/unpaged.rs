//! The changes that wait for the pager.

use std::time::Duration;

use safezone_notify::{PagingState, Source};
use safezone_protocol::{Incident, Phase, Tick};

use super::embedded::open;
use super::*;
use crate::replica::Replica;
use crate::site_views::SiteViews;

const TIGHT: Retention = Retention { changes: 2, is_paged: true, ..AMPLE };

/// An incident of rule `a`, and then so many changes of `b`, each in a record of its own.
async fn incident_and_flood(author: &mut Author, flood: u64) {
    assert!(author.claims(0, 5).await);
    for count in 1..=3 + flood {
        let mut commit = commit(5, &[(if count <= 3 { "a" } else { "b" }, count)]);
        if count == 2 {
            commit.changes[0].status = Status::Firing(Decision { across: true, ..Decision::default() });
        }
        let phase = [(2, Phase::Open), (3, Phase::Ended)].into_iter().find(|(nth, _)| *nth == count);
        commit.changes[0].incident = phase
            .map(|(_, phase)| Incident { id: epoch(5, 2), ..Incident::opening_at(Tick(0)).in_phase(phase) });
        assert!(author.commits(commit).await);
    }
}

/// What a pager gets that has taken in the first change.
fn news(author: &Author) -> Vec<u64> {
    author.store.copy().retained_after(epoch(5, 1)).map(|it| it.epoch().0 - epoch(5, 0).0).collect()
}

#[tokio::test]
async fn an_incident_is_paged_although_the_history_has_forgotten_all_of_it() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), TIGHT).await;
    incident_and_flood(&mut author, 10).await;
    let (driver, sites) = (crate::driver::channel().0, SiteViews::new(Duration::MAX));
    let replica = Replica::new(CoordinatorId(0), Vec::new(), author.store, driver, sites);
    let mut paging = PagingState::default();
    paging.set_receivers(["webhook"]);
    paging.catch_up(0, replica.news(Epoch(0)));
    let pages = paging.undelivered("webhook").unwrap();
    let fires: Vec<_> = pages.iter().map(|page| page.alert.ends_at_unix_ms.is_none()).collect();
    assert_eq!(fires, [true, false], "the incident was never paged");
}

#[tokio::test]
async fn changes_are_kept_until_the_pager_has_read_them_even_through_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), TIGHT).await;
    incident_and_flood(&mut author, 5).await;
    author.store.keep_for_pages(epoch(5, 1), Vec::new());
    assert_eq!(author.changes_after(epoch(5, 1)), Err(Gone));
    assert_eq!(news(&author), [2, 3, 4, 5, 6, 7, 8]);
    author.store.sweep().await;
    drop(author);

    let author = open(directory.path(), TIGHT).await;
    assert_eq!(news(&author), [2, 3, 4, 5, 6, 7, 8]);
    author.store.keep_for_pages(epoch(5, 8), Vec::new());
    assert_eq!(news(&author), [3, 7, 8]);
}

#[tokio::test]
async fn the_records_that_pages_are_made_from_outlast_the_history_and_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), TIGHT).await;
    incident_and_flood(&mut author, 5).await;
    let opening = author.store.copy().retained_after(epoch(5, 1)).next().unwrap().stamp();
    author.store.keep_for_pages(epoch(5, 8), vec![opening]);
    author.store.sweep().await;
    drop(author);
    assert_eq!(news(&open(directory.path(), TIGHT).await), [2, 3, 7, 8]);
}

#[tokio::test]
async fn a_storm_of_700_000_keys_and_its_end_are_kept_whole_until_the_pager_reads_them() {
    const KEYS: u64 = 700_000;
    let directory = tempfile::tempdir().unwrap();
    let mut author = open(directory.path(), TIGHT).await;
    assert!(author.claims(0, 5).await);
    for first in (0..2 * KEYS).step_by(50_000) {
        let cut = cut(800, first);
        let changes = (first..first + 50_000).map(|nth| {
            let (key, across) = (nth % KEYS, nth < KEYS);
            let found = Decision {
                value: Some(nth as f64),
                sums: vec![nth.into(), key.into()],
                across,
                cut: cut.clone(),
                ..Decision::default()
            };
            let (status, phase) = if across {
                (Status::Firing(found), Phase::Open)
            } else {
                (Status::Safe(found), Phase::Ended)
            };
            Change {
                group: safezone_protocol::Group([("customer".into(), format!("{key:036}"))].into()),
                incident: Some(Incident {
                    id: epoch(5, key + 2),
                    ..Incident::opening_at(Tick(0)).in_phase(phase)
                }),
                status,
                ..change("a", epoch(5, nth + 2), cut.clone())
            }
        });
        assert!(author.commits(Commit { changes: changes.collect(), ..commit(5, &[]) }).await);
    }
    assert_eq!(news(&author).len() as u64, 2 * KEYS);
}

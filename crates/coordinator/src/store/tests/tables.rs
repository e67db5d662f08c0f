//! Tables in the log.

use safezone_rules::table::{Table, Tables};

use super::embedded::open;
use super::*;
use crate::store::SharedCopy;

/// It has several shards.
fn customers() -> Tables {
    let rows = String::from_iter((0..20_000).map(|key| format!("customer-{key},0.0{key}\n")));
    let table = Table::from_csv(format!("customer,limit\n{rows}").as_bytes(), &[]).unwrap();
    Tables::default().with("t", Some(table)).unwrap()
}

fn edited(tables: &Tables, key: u64) -> Tables {
    let cells = [("limit".to_owned(), format!("{}", tables.version))].into();
    tables
        .with("t", Some(tables.get("t").unwrap().with_row(&format!("customer-{key}"), Some(&cells)).unwrap()))
        .unwrap()
}

/// Stores each shard that is not in `before` by itself, and then the manifest.
async fn write(author: &mut Author, term: u64, before: &Tables, tables: &Tables) {
    for shard in tables.shards().filter(|shard| before.shards().all(|old| old != *shard)) {
        assert!(author.commits(Commit { shards: vec![shard.clone()], ..commit(term, &[]) }).await);
    }
    assert!(author.commits(Commit { tables: Some(tables.clone()), ..commit(term, &[]) }).await);
}

async fn claim(author: &mut Author, expected: u64) -> Stored {
    let claim =
        Request::Claim { expected: Term(expected), term: Term(expected + 1), recall: Default::default() };
    let Some(Reply::Claimed(stored)) = author.writer.carry_out(claim.into()).await else {
        panic!("it is refused")
    };
    stored
}

#[tokio::test]
async fn a_table_outlasts_restarts_and_sweeps_and_its_old_rows_do_not() {
    let directory = tempfile::tempdir().unwrap();
    let (mut author, mut tables) = (open(directory.path(), Retention::NONE).await, customers());
    claim(&mut author, 0).await;
    write(&mut author, 1, &Tables::default(), &tables).await;
    for term in 1..4 {
        for key in 0..20 {
            let next = edited(&tables, key);
            write(&mut author, term, &tables, &next).await;
            tables = next;
        }
        // The leader dies half way through an edit.
        let unfinished = edited(&tables, 0).shards().cloned().collect();
        assert!(author.commits(Commit { shards: unfinished, ..commit(term, &[]) }).await);
        author.store.sweep().await;
        drop(author);
        author = open(directory.path(), Retention::NONE).await;
        let stored = claim(&mut author, term).await;
        assert_eq!((&stored.tables, stored.lacks_shards), (&tables, false));
        author.store.sweep().await;
        assert!(author.store.backend.stamps().await.len() <= tables.shards().count() + 2);
    }
}

/// One replica of a store that has lost an edit, and one that saw it. Also the tables before and after that edit.
async fn after_a_loss(directory: &std::path::Path) -> (Author, Author, [Tables; 2]) {
    let [lost, restored] = ["lost", "restored"].map(|name| directory.join(name));
    let (mut old, tables) = (open(&lost, AMPLE).await, [customers(), edited(&customers(), 7)]);
    claim(&mut old, 0).await;
    write(&mut old, 1, &Tables::default(), &tables[0]).await;
    std::fs::create_dir(&restored).unwrap();
    std::fs::copy(lost.join("store.redb"), restored.join("store.redb")).unwrap();
    write(&mut old, 1, &tables[0], &tables[1]).await;
    let unaware = open(&restored, AMPLE).await;
    let witness = Author::new(Store::new(unaware.store.backend.clone(), SharedCopy::new(seed(4), AMPLE)), 1);
    witness.reads(&old).await;
    (unaware, witness, tables)
}

#[tokio::test]
async fn a_leader_that_saw_an_edit_which_the_store_lost_is_told_to_write_the_rows_again() {
    let directory = tempfile::tempdir().unwrap();
    let (unaware, mut witness, [_, later]) = after_a_loss(directory.path()).await;
    let stored = claim(&mut witness, 1).await;
    assert_eq!((&stored.tables, stored.lacks_shards), (&later, true));
    assert!(unaware.store.copy().is_astray(), "it must not answer from the earlier table");
    write(&mut witness, 2, &Tables::default(), &later).await;
    assert_eq!(unaware.store.stored().tables, later);
    assert!(!claim(&mut witness, 2).await.lacks_shards);
}

#[tokio::test]
async fn a_replica_that_saw_an_edit_which_the_store_lost_comes_to_agree_with_the_new_leader() {
    let directory = tempfile::tempdir().unwrap();
    let (mut unaware, witness, [earlier, _]) = after_a_loss(directory.path()).await;
    claim(&mut unaware, 1).await;
    witness.reads(&unaware).await;
    witness.store.watch_copy().wait_for(|copy| !copy.is_astray()).await.unwrap();
    assert_eq!(witness.store.copy().stored.tables, earlier);
}

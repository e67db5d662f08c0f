//! The figures in journal/store.md:
//! `cargo test -p safezone-coordinator measure -- --ignored --nocapture --test-threads 1`.

use std::time::{Duration, Instant};

use safezone_local::cluster::{Cluster, Node};

use super::etcd::{lay_out, learns, replica, start};
use super::*;

const ROUNDS: u64 = 20;

fn summary(mut times: Vec<Duration>) -> String {
    times.sort();
    format!("median {:.1?}, worst {:.1?}", times[times.len() / 2], times[times.len() - 1])
}

async fn start_with_election_timeout(ms: u64) -> Cluster {
    let mut cluster = lay_out();
    for member in 0..3 {
        let flags = [format!("--election-timeout={ms}"), format!("--heartbeat-interval={}", ms / 10)];
        cluster[Node::Etcd(member)].entry.argv.extend(flags);
    }
    start(&mut cluster).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn a_commit_made_as_etcd_loses_its_leader() {
    for (election_ms, kill) in [100, 250, 500, 1000].into_iter().flat_map(|ms| [(ms, true), (ms, false)]) {
        let mut cluster = start_with_election_timeout(election_ms).await;
        let (mut leader, standby) =
            (replica(&cluster, 0, seed(4)).await, replica(&cluster, 1, seed(4)).await);
        assert!(leader.claims(0, 5).await);
        let (mut commits, mut copies) = (Vec::new(), Vec::new());
        for count in 1..=ROUNDS {
            let member = Node::Etcd(cluster.etcd_leader().await.unwrap());
            let began = Instant::now();
            if kill {
                cluster[member].kill()
            } else {
                cluster[member].pause()
            }
            assert!(leader.commits(commit(5, &[("a", count)])).await);
            let committed = Instant::now();
            learns(&standby, epoch(5, count)).await;
            commits.push(committed - began);
            copies.push(committed.elapsed());
            cluster.restart(member).await.unwrap();
        }
        let fault = if kill { "killed" } else { "paused" };
        println!("{election_ms} ms, {fault}: commit {}; then the copy {}", summary(commits), summary(copies));
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn claims_and_restatements_of_sixty_four_rules() {
    let mut cluster = lay_out();
    start(&mut cluster).await;
    let mut term = 0;
    for (sites, windows) in [(800, 1), (800, 64), (10_000, 1), (10_000, 64)] {
        let (mut leader, standby) =
            (replica(&cluster, 0, seed(4)).await, replica(&cluster, 1, seed(4)).await);
        let (mut claims, mut commits) = (Vec::new(), Vec::new());
        term += 1;
        assert!(leader.claims(term - 1, term).await);
        let (fleet, marks) = (Some(seed(sites).fleet), Some(marks(sites)));
        assert!(leader.commits(Commit { fleet, marks, ..commit(term, &[]) }).await);
        for _ in 0..ROUNDS / 2 {
            term += 1;
            let (restatement, began) = (restatement(term, 0, sites, windows), Instant::now());
            assert!(leader.claims(term - 1, term).await);
            let claimed = Instant::now();
            assert!(leader.commits(restatement).await);
            learns(&standby, epoch(term, 64)).await;
            claims.push(claimed - began);
            commits.push(claimed.elapsed());
        }
        let restatement = restatement(term, 0, sites, windows);
        let json = serde_json::to_vec(&restatement.changes).unwrap().len();
        let plain = postcard::to_stdvec(&restatement.changes).unwrap().len();
        let packed = record(Stamp::default(), &restatement).0.len();
        println!(
            "{sites} sites, {windows} windows: {json} B as JSON, {plain} B as postcard, {packed} B packed"
        );
        println!("    claim {}; commit and copy {}", summary(claims), summary(commits));
    }
}

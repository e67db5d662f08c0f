//! Replicas on three real members of etcd.

use std::time::Duration;

use safezone_local::cluster::{Cluster, Node, Role, Spec, wait_until};
use tokio::time::timeout;

use super::*;
use crate::store::Etcd;
use crate::store::backend::Rejected;

/// Less than the time after which a hung call is given up, so a test fails if anything waits for one.
const SOON: Duration = Duration::from_secs(4);

/// Three members that have not been started. The cluster's other nodes never are.
pub fn lay_out() -> Cluster {
    Cluster::lay_out(Spec { coordinators: 3, ..Spec::new("safezone", rules(1).set.source(), 0) }).unwrap()
}

pub async fn start(cluster: &mut Cluster) {
    (0..3).for_each(|member| cluster.spawn(Node::Etcd(member)).unwrap());
    for member in 0..3 {
        cluster.answering(Node::Etcd(member)).await.unwrap();
    }
}

pub async fn replica(cluster: &Cluster, id: u8, seed: Stored) -> Author {
    let store = Store::etcd(
        Etcd::new(&cluster.urls(Role::Etcd), "test/", &safezone_net::Security::default()).unwrap(),
        seed,
        AMPLE,
    );
    store.confirm().await;
    Author::new(store, id)
}

async fn two_replicas() -> (Cluster, Author, Author) {
    let mut cluster = lay_out();
    start(&mut cluster).await;
    let (first, second) = (replica(&cluster, 0, seed(4)).await, replica(&cluster, 1, seed(4)).await);
    (cluster, first, second)
}

/// Waits for the copy to get there by itself.
pub async fn learns(replica: &Author, epoch: Epoch) {
    let mut copy = replica.store.watch_copy();
    timeout(SOON, copy.wait_for(|copy| copy.stored.epoch >= epoch)).await.unwrap().unwrap();
}

/// A calm fleet writes only every 10 s, so each of its watches is soon replaced for its silence.
#[tokio::test]
async fn a_watch_that_is_replaced_ends_in_etcd_too() {
    let mut cluster = lay_out();
    start(&mut cluster).await;
    let _replica = replica(&cluster, 0, seed(4)).await;
    let has_one_of_several = async || {
        let scrape = cluster.http().get(format!("{}/metrics", cluster.url(Node::Etcd(0))));
        let metrics = scrape.send().await.ok()?.text().await.ok()?;
        let value = |name: &str| {
            metrics.lines().find(|it| it.starts_with(name))?.rsplit(' ').next()?.parse::<u32>().ok()
        };
        let begun = value("grpc_server_started_total{grpc_method=\"Watch\"")?;
        (begun > 1 && value("etcd_debugging_mvcc_watcher_total")? == 1).then_some(begun)
    };
    // The first look may fall between the start of the second call and the start of its watcher.
    for _ in 0..2 {
        wait_until("one watch is left", Duration::from_secs(30), has_one_of_several).await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn of_two_claims_to_one_term_one_wins() {
    let (_cluster, mut first, mut second) = two_replicas().await;
    for term in 1..=10 {
        tokio::join!(first.store.confirm(), second.store.confirm());
        let won = tokio::join!(first.claims(term - 1, term), second.claims(term - 1, term));
        assert!(won.0 != won.1, "term {term}: {won:?}");
    }
}

#[tokio::test]
async fn of_two_processes_with_one_name_one_wins() {
    let (cluster, mut first, _) = two_replicas().await;
    let mut duplicate = replica(&cluster, 0, seed(4)).await;
    let won = tokio::join!(first.claims(0, 5), duplicate.claims(0, 5));
    assert!(won.0 != won.1, "{won:?}");
}

#[tokio::test]
async fn a_new_term_fences_the_old_leader() {
    let (_cluster, mut old, mut new) = two_replicas().await;
    assert!(old.claims(0, 5).await && old.store.set_note(Term(5), "n", b"five".into()).await);
    assert!(new.claims(5, 6).await);
    assert!(!old.commits(commit(5, &[("a", 1)])).await);
    assert!(!old.store.set_note(Term(5), "n", b"late".into()).await);
    new.store.confirm().await;
    assert_eq!((new.status("a"), new.store.note("n").await), (None, Some(b"five".into())));
}

#[tokio::test]
async fn a_late_duplicate_changes_nothing() {
    let (_cluster, mut leader, _) = two_replicas().await;
    assert!(leader.claims(0, 5).await);
    let claim = leader.store.copy().stamp;
    assert!(leader.commits(commit(5, &[("a", 1)])).await);
    let first = leader.store.copy().stamp;
    assert!(leader.commits(commit(5, &[("a", 2)])).await);
    let head = leader.store.copy().stamp;

    for (expected, stamp) in [(Stamp::default(), claim), (claim, first)] {
        let duplicate = record(stamp, &commit(5, &[("a", 1)]));
        assert_eq!(leader.store.backend.append(expected, stamp, duplicate).await, Ok(head));
    }
}

#[tokio::test]
async fn a_write_that_etcd_will_never_take_is_given_up() {
    let (_cluster, mut leader, _) = two_replicas().await;
    assert!(leader.claims(0, 5).await);
    let head = leader.store.copy().stamp;
    for bytes in [1_700_000, 5_000_000] {
        let append =
            leader.store.backend.append(head, Stamp { number: 9, ..head }, Packed(vec![0; bytes].into()));
        assert_eq!(timeout(SOON, append).await, Ok(Err(Rejected)));
    }
    assert!(leader.commits(commit(5, &[("a", 1)])).await);
}

#[tokio::test]
async fn commits_and_copies_wait_for_no_paused_member() {
    let (cluster, mut leader, standby) = two_replicas().await;
    assert!(leader.claims(0, 5).await);
    for count in 1..=3 {
        let member = Node::Etcd(cluster.etcd_leader().await.unwrap());
        cluster[member].pause();
        assert!(timeout(SOON, leader.commits(commit(5, &[("a", count)]))).await.unwrap());
        learns(&standby, epoch(5, count)).await;
        timeout(SOON, standby.store.confirm()).await.unwrap();
        cluster[member].resume();
    }
    assert_eq!(standby.changes_after(Epoch(0)), Ok(vec![epoch(5, 1), epoch(5, 2), epoch(5, 3)]));
}

#[tokio::test]
async fn the_store_is_in_reach_while_any_member_runs_even_without_a_quorum() {
    let mut cluster = lay_out();
    start(&mut cluster).await;
    let etcd = Etcd::new(&cluster.urls(Role::Etcd), "test/", &safezone_net::Security::default()).unwrap();
    (0..2).for_each(|member| cluster[Node::Etcd(member)].pause());
    timeout(SOON, async { while !etcd.is_in_reach().await {} }).await.unwrap();
    cluster[Node::Etcd(2)].kill();
    assert!(!etcd.is_in_reach().await);
}

/// See journal/bugs/leader-loses-a-slow-store.md.
#[tokio::test]
#[should_panic(expected = "the store passes for slow")]
async fn a_member_that_has_lost_its_quorum_is_not_taken_for_a_slow_store() {
    let mut cluster = lay_out();
    start(&mut cluster).await;
    let etcd = Etcd::new(&cluster.urls(Role::Etcd), "test/", &safezone_net::Security::default()).unwrap();
    (0..2).for_each(|member| cluster[Node::Etcd(member)].kill());
    let reached = timeout(SOON, async { while !etcd.is_in_reach().await {} }).await;
    assert!(reached.is_err(), "the store passes for slow");
}

#[tokio::test]
async fn a_reader_notices_an_election_in_etcd_however_unchanged_the_head() {
    let (mut cluster, mut leader, standby) = two_replicas().await;
    assert!(leader.claims(0, 5).await);
    let before_ms = safezone_net::now().steady_ms;
    let member = Node::Etcd(cluster.etcd_leader().await.unwrap());
    cluster[member].kill();
    assert!(standby.store.confirm().await > Some(before_ms));
}

#[tokio::test]
async fn sixty_four_different_cuts_of_ten_thousand_sites_are_committed() {
    let (cluster, mut leader, _) = two_replicas().await;
    assert!(leader.claims(0, 5).await);
    let (fleet, marks) = (Some(seed(10_000).fleet), Some(marks(10_000)));
    assert!(leader.commits(Commit { fleet, marks, ..restatement(5, 0, 10_000, 64) }).await);

    let newcomer = replica(&cluster, 2, seed(4)).await;
    assert_eq!(newcomer.changes_after(Epoch(0)).unwrap().len(), 64);
    assert_eq!(newcomer.store.copy().statuses.of_rule("a").unwrap().inputs().unwrap(), cut(10_000, 0).inputs);
}

#[tokio::test]
async fn a_newcomer_reads_a_store_that_was_swept_and_compacted() {
    let (cluster, mut leader, standby) = two_replicas().await;
    assert!(leader.claims(0, 5).await);
    for count in 1..=130 {
        assert!(leader.commits(Commit { marks: Some(marks(4)), ..commit(5, &[]) }).await);
        assert!(leader.commits(commit(5, &[("a", count)])).await);
    }
    assert_eq!((leader.store.sweep().await, leader.store.sweep().await), (129, 0));
    assert!(leader.commits(commit(5, &[("b", 131)])).await);

    learns(&standby, epoch(5, 131)).await;
    let newcomer = replica(&cluster, 2, seed(4)).await;
    assert_eq!(newcomer.changes_after(Epoch(0)).unwrap().len(), 131);
    assert_eq!(newcomer.store.stored().marks, marks(4));
}

#[tokio::test]
async fn a_wiped_store_takes_no_copy_back_and_the_next_claim_mends_it() {
    let (mut cluster, mut leader, standby) = two_replicas().await;
    assert!(leader.claims(0, 5).await);
    let mut redefinition = Commit { rules: Some(rules(2)), ..commit(5, &[("a", 1)]) };
    redefinition.changes[0].rules_version = 2;
    assert!(leader.commits(redefinition).await);
    learns(&standby, epoch(5, 1)).await;
    (0..3).for_each(|member| cluster.wipe(Node::Etcd(member)).unwrap());
    start(&mut cluster).await;

    standby.store.confirm().await;
    assert_eq!(standby.status("a"), Some(epoch(5, 1)));
    assert_eq!(leader.store.sweep().await, 0);
    assert!(!leader.commits(commit(5, &[("a", 2)])).await, "the term has a hole");
    assert_eq!(leader.store.copy().mended_in, Term(0));
    assert!(leader.claims(5, 6).await && leader.commits(commit(6, &[("a", 1)])).await);
    assert_eq!(leader.store.copy().mended_in, Term(6));

    learns(&standby, epoch(6, 1)).await;
    assert_eq!(standby.changes_after(Epoch(0)), Ok(vec![epoch(5, 1), epoch(6, 1)]));
    let newcomer = replica(&cluster, 2, seed(4)).await;
    assert_eq!(newcomer.store.stored().rules.version, 2);
    assert_eq!(newcomer.changes_after(Epoch(0)), Err(Gone));
    // Either may lead before the coordinator that mended the store has replaced its old notes.
    assert_eq!([standby.store.copy().mended_in, newcomer.store.copy().mended_in], [Term(6); 2]);
}

/// The new leader cannot resolve a group that it never knew to fire, so the client must start again.
#[tokio::test]
async fn a_stream_cannot_go_on_from_a_change_that_the_next_leader_never_saw() {
    let (mut cluster, mut leader, standby) = two_replicas().await;
    assert!(leader.claims(0, 5).await && leader.commits(commit(5, &[("a", 1)])).await);
    learns(&standby, epoch(5, 1)).await;
    (0..3).for_each(|member| cluster.wipe(Node::Etcd(member)).unwrap());
    start(&mut cluster).await;

    let mut newcomer = replica(&cluster, 2, seed(4)).await;
    assert!(newcomer.claims(0, 6).await && newcomer.commits(commit(6, &[("b", 1)])).await);
    learns(&standby, epoch(6, 1)).await;
    assert_eq!(standby.changes_after(epoch(5, 1)), Err(Gone));
    assert_eq!(newcomer.changes_after(epoch(5, 1)), Err(Gone));
}

#[tokio::test]
async fn a_note_of_any_size_that_was_written_can_be_read() {
    let (_cluster, mut leader, standby) = two_replicas().await;
    assert!(leader.claims(0, 5).await && leader.store.set_note(Term(5), "n", vec![0; 257 << 20]).await);
    assert_eq!(standby.store.note("n").await.map(|note| note.len()), Some(257 << 20));
}

#[tokio::test]
async fn a_note_that_is_too_large_for_one_request_is_stored() {
    let (_cluster, mut leader, standby) = two_replicas().await;
    assert!(leader.claims(0, 5).await);
    for round in 0..3 {
        let note: Vec<u8> = (0..300_000).flat_map(|word| noise((round, word)).to_le_bytes()).collect();
        assert!(leader.store.set_note(Term(5), "large", note.clone()).await);
        assert!(standby.store.note("large").await == Some(note));
    }
}

#[test]
fn edits_are_refused_before_a_claim_outgrows_etcd() {
    use crate::store::etcd::REQUEST_BYTES_MAX;
    use safezone_store::check_room;

    let text = |of: (usize, usize)| (0..4).map(|part| format!("{:016x}", noise((of, part)))).collect();
    let mut stored = Stored { marks: marks(1600), ..seed(1600) };
    let unlabelled = stored.clone();
    let refusal = (0..16).find_map(|label| {
        let mut after = stored.clone();
        for (index, site) in Arc::make_mut(&mut after.fleet).sites.iter_mut().enumerate() {
            site.labels.insert(text((index, label)), text((index, !label)));
        }
        check_room(&stored, &after, REQUEST_BYTES_MAX).map(|()| stored = after).err()
    });
    assert!(refusal.unwrap().to_string().contains("has room for 1024 KiB"));
    assert!(
        check_room(&stored, &unlabelled, 520 << 10).is_ok(),
        "a store that is too large can be made smaller"
    );
    let claim =
        Base { head: Stamp::default(), stored, mended_in: Term(0), restated_in: Term(0), checkpoint: None }
            .claim(Stamp::default(), Term(0), &Default::default())
            .unwrap();
    assert!((REQUEST_BYTES_MAX / 2..REQUEST_BYTES_MAX * 3 / 4).contains(&claim.0.len()));
}

#[test]
fn sites_are_refused_before_the_marks_of_retired_ones_outgrow_etcd() {
    use crate::store::etcd::REQUEST_BYTES_MAX;
    use safezone_store::check_room;

    let mut stored = seed(0);
    for sites in (8_000..=96_000).step_by(8_000) {
        let mut after = seed(sites);
        Arc::make_mut(&mut after.fleet).sites.iter_mut().rev().skip(8_000).for_each(|it| it.retired = true);
        after.marks = stored.marks.clone();
        if check_room(&stored, &after, REQUEST_BYTES_MAX).is_err() {
            break;
        }
        stored = Stored { marks: marks(sites), ..after };
    }
    assert!(stored.marks.len() >= 16_000);
    let mut fewer = stored.clone();
    Arc::make_mut(&mut fewer.fleet).sites.iter_mut().rev().skip(1).for_each(|it| it.retired = true);
    assert!(check_room(&stored, &fewer, 520 << 10).is_ok(), "sites can always be retired");
    let claim =
        Base { head: Stamp::default(), stored, mended_in: Term(0), restated_in: Term(0), checkpoint: None }
            .claim(Stamp::default(), Term(0), &Default::default())
            .unwrap();
    assert!(claim.0.len() < REQUEST_BYTES_MAX * 3 / 4, "a claim takes {} bytes", claim.0.len());
}

#[tokio::test]
async fn a_full_etcd_is_swept_although_nobody_can_lead() {
    let mut cluster = lay_out();
    (0..3).for_each(|member| cluster[Node::Etcd(member)].entry.flag("--quota-backend-bytes", 1 << 20));
    start(&mut cluster).await;
    let mut leader = replica(&cluster, 0, seed(4)).await;
    assert!(leader.claims(0, 5).await);
    for sites in 1000.. {
        if !leader.commits(Commit { marks: Some(marks(sites)), ..commit(5, &[]) }).await {
            break;
        }
    }
    let records = async || leader.store.backend.stamps().await.len();
    assert!(records().await > 10);
    let is_swept = async || (records().await < 5).then_some(());
    tokio::select! {
        swept = wait_until("the old records are gone", Duration::from_secs(60), is_swept) => swept.unwrap(),
        () = leader.store.sweep_when_full() => unreachable!(),
    }
}

#[tokio::test]
async fn members_of_different_clusters_are_neither_read_nor_written_even_if_their_ids_are_alike() {
    let mut cluster = lay_out();
    // This is what a restore with no flags makes of each member.
    for member in 0..3 {
        let argv = &mut cluster[Node::Etcd(member)].entry.argv;
        let peer = "http://127.0.0.1:1";
        for (flag, value) in [
            ("--name", "one"),
            ("--initial-advertise-peer-urls", peer),
            ("--initial-cluster", &format!("one={peer}")),
        ] {
            let at = argv.iter().position(|word| word == flag).unwrap();
            argv[at + 1] = value.into();
        }
    }
    start(&mut cluster).await;
    let mut leader = replica(&cluster, 0, seed(4)).await;
    let first =
        Etcd::new(&cluster.urls(Role::Etcd)[..1], "test/", &safezone_net::Security::default()).unwrap();
    assert!(Author::new(Store::etcd(first, seed(4), AMPLE), 1).claims(0, 5).await);
    let fault =
        wait_until("the split is found", Duration::from_secs(60), async || leader.store.fault()).await;
    assert!(fault.unwrap().contains("not members of one etcd"));
    assert!(timeout(Duration::from_millis(300), leader.claims(5, 6)).await.is_err());
}

#[tokio::test]
async fn a_write_that_was_given_up_puts_no_earlier_note_back() {
    let (_cluster, leader, _) = two_replicas().await;
    assert_a_late_write_puts_no_note_back(leader).await;
}

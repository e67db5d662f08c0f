//! What an operator does to a site that runs: makes it a pair, stops a member, and makes it a lone site again.

use std::fs;
use std::path::PathBuf;

use safezone_lab::cluster::{Cluster, Node, Party, wait_until};

use super::rig::{COORDINATOR, MEMBERS, PATIENCE, Rig, spec};

/// Moves a member's flags off its command line. Gives the file that it now watches, and what to write there.
pub(super) fn use_pair_file(cluster: &mut Cluster, member: Node) -> (PathBuf, String) {
    let entry = &mut cluster[member].entry;
    let at = entry.argv.iter().position(|it| it == "--member").unwrap();
    let (file, flags) = (entry.data.with_extension("flags"), entry.argv.split_off(at).join(" "));
    entry.flag("--pair-file", file.display());
    (file, flags)
}

async fn until_logged(rig: &Rig, node: Node, words: &str) {
    let is_logged = async || fs::read_to_string(&rig.cluster[node].log).ok()?.find(words);
    wait_until(&format!("it logs {words:?}"), PATIENCE, is_logged).await.unwrap();
}

async fn until_lone(rig: &Rig, node: Node) {
    rig.until("it is a lone site", "/v1/sites/site-0", |site| site["members"].is_null()).await;
    let metrics = rig.cluster.http().get(format!("{}/metrics", rig.cluster.url(node))).send().await.unwrap();
    assert!(!metrics.text().await.unwrap().contains("safezone_site_pair"));
    rig.flows().await;
}

#[tokio::test]
async fn a_lone_site_becomes_a_pair_and_a_lone_site_again_with_no_restart_and_no_recovery() {
    let mut cluster = Cluster::lay_out(spec()).unwrap();
    let [a, b] = MEMBERS;
    let [(a_file, a_flags), (b_file, b_flags)] = MEMBERS.map(|member| use_pair_file(&mut cluster, member));
    cluster.restart(COORDINATOR).await.unwrap();
    cluster.restart(a).await.unwrap();
    let mut rig = Rig::on(cluster).await;

    // Neither a mistake in the file nor a port that is taken stops it.
    fs::write(&a_file, "--member c").unwrap();
    until_logged(&rig, a, "cannot use --pair-file").await;
    let taken = rig.cluster.url(COORDINATOR).trim_start_matches("http://");
    fs::write(&a_file, format!("--member a --pair-listen {taken} --partner {taken}")).unwrap();
    until_logged(&rig, a, "cannot become a member").await;
    until_lone(&rig, a).await;

    for _ in 0..2 {
        fs::write(&a_file, &a_flags).unwrap();
        fs::write(&b_file, &b_flags).unwrap();
        rig.cluster.restart(b).await.unwrap();
        assert_eq!(rig.whole().await, [a, b]);
        fs::remove_file(&a_file).unwrap();
        rig.cluster[b].kill();
        until_lone(&rig, a).await;
    }
    fs::write(&a_file, &a_flags).unwrap();
    rig.cluster.restart(b).await.unwrap();
    rig.whole().await;
    assert_eq!(fs::read_to_string(&rig.cluster[a].log).unwrap().matches("recovery_ms").count(), 1);

    // A member stays one for as long as its partner may have batches that it lacks.
    fs::remove_file(&b_file).unwrap();
    rig.whole().await;
    rig.cluster.wipe(a).unwrap();
    until_lone(&rig, b).await;
    rig.assert_counted_once_at(&[b]).await;
    rig.assert_never_uncertain().await;
}

#[tokio::test]
async fn a_member_that_is_told_to_stop_takes_records_until_its_partner_has_been_given_the_lead() {
    let mut rig = Rig::start(spec()).await;
    let [active, standby] = rig.whole().await;
    rig.cluster.network().partition(|from, to| (from, to) == (Party::Member(standby), Party::Coordinator(0)));
    rig.cluster[active].terminate();
    rig.flows().await;
    rig.flows().await;
    rig.cluster.network().heal();
    let ended = wait_until("it ends", PATIENCE, async || rig.cluster[active].reap()).await.unwrap();
    assert!(ended.success());
    rig.down_to(standby).await;
    rig.assert_counted_once_at(&[standby]).await;
    rig.assert_never_uncertain().await;
}

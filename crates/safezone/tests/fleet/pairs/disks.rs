//! A pair whose disks are copied, damaged or lost, and whose store is restored.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use safezone_lab::cluster::{Node, Party, wait_until};
use serde_json::Value;

use super::rig::{COORDINATOR, MEMBERS, PATIENCE, RECORDS, Rig, spec};
use crate::harness::safezone;

#[tokio::test]
async fn while_its_partner_is_down_a_member_goes_on_from_its_own_disk_and_not_from_a_copy() {
    let mut rig = Rig::start(spec()).await;
    let [victim, partner] = rig.whole().await;
    let backup = rig.back_up(victim).await;
    rig.kill_both().await;
    rig.put_back(victim, &backup);
    rig.cluster.restart(victim).await.unwrap();
    rig.refuses(victim, "is a copy").await;
    rig.cluster.restart(partner).await.unwrap();

    let [active, standby] = rig.kill_both().await;
    rig.cluster.restart(standby).await.unwrap();
    rig.down_to(standby).await;
    rig.cluster.restart(active).await.unwrap();

    // A pair that is moved has nothing better than its copies.
    for member in rig.kill_both().await {
        let copy = rig.back_up(member).await;
        rig.put_back(member, &copy);
        rig.cluster.restart(member).await.unwrap();
    }
    rig.whole().await;
    rig.assert_counted_once_at(&MEMBERS).await;
}

#[tokio::test]
async fn an_old_disk_that_passes_for_the_members_own_gives_way_to_the_longer_log_even_of_a_copy() {
    let mut rig = Rig::start(spec()).await;
    for (nth, is_copied) in [(0, false), (1, false), (0, true), (1, true)] {
        let members = rig.whole().await;
        let (old, partner) = (members[nth], members[1 - nth]);
        // With no coordinator the set stays as it is, and no leader learns how long the log is.
        rig.kill_coordinators();
        let backup = rig.back_up(old).await;
        rig.flows().await;
        rig.flows().await;
        rig.cluster[partner].kill();
        rig.roll_back(old, &backup);
        if is_copied {
            let copy = rig.back_up(partner).await;
            rig.put_back(partner, &copy);
        }
        rig.cluster.restart(old).await.unwrap();
        rig.refuses(old, "neither a partner that is in sync nor a leader").await;

        // It would be given the lead if it reached a leader before it met its partner.
        rig.cluster.network().partition(|from, to| {
            [(from, to), (to, from)].contains(&(Party::Member(old), Party::Coordinator(0)))
        });
        rig.cluster.restart(partner).await.unwrap();
        rig.cluster.restart(COORDINATOR).await.unwrap();
        rig.flows().await;
        rig.cluster.network().heal();
    }
    rig.whole().await;
    rig.assert_counted_once_at(&MEMBERS).await;
}

#[tokio::test]
async fn two_damaged_members_mend_each_other_although_one_starts_twice() {
    let mut rig = Rig::start(spec()).await;
    for _ in 0..4 {
        rig.whole().await;
    }
    let members = rig.kill_both().await;
    for (member, thirds) in members.into_iter().zip([1, 2]) {
        let segments = rig.cluster[member].entry.data.join("log").read_dir().unwrap();
        let paths = segments.map(|entry| entry.unwrap().path());
        let segment = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        let mut bytes = fs::read(&segment).unwrap();
        let at = bytes.iter().rposition(|byte| *byte != 0).unwrap() * thirds / 3;
        bytes[at] ^= 0xff;
        fs::write(segment, bytes).unwrap();
    }
    for _ in 0..2 {
        rig.cluster.restart(members[0]).await.unwrap();
        rig.refuses(members[0], "is damaged").await;
    }
    rig.cluster.restart(members[1]).await.unwrap();
    rig.whole().await;
    rig.assert_counted_once_at(&MEMBERS).await;
}

#[tokio::test]
async fn the_batches_that_a_snapshot_lacks_count_again_once_the_partner_is_back() {
    let mut rig = Rig::start(spec()).await;
    let [old, partner] = rig.whole().await;
    rig.kill_coordinators();
    let backup = rig.back_up(old).await;
    rig.flows().await;
    rig.flows().await;
    rig.cluster[partner].kill();
    rig.roll_back(old, &backup);
    for node in [old, COORDINATOR] {
        rig.cluster.restart(node).await.unwrap();
    }
    rig.down_to(old).await;

    rig.cluster.restart(partner).await.unwrap();
    let has_loss = |it: &Value| it.as_array().unwrap().iter().any(|it| it["reason_code"] == "lost_input");
    rig.until("the loss is reported", "/v1/rules/total/history", has_loss).await;
    let acks = rig.finish().await;
    let sums =
        [acks.len() as u64, acks.iter().map(|(number, _)| number).sum()].map(|it| (RECORDS * it).to_string());
    let has_all = async || {
        let text = rig
            .cluster
            .http()
            .get(format!("{}/v1/sums", rig.cluster.url(old)))
            .send()
            .await
            .ok()?
            .text()
            .await
            .ok()?;
        sums.iter().all(|sum| text.lines().any(|line| line.ends_with(&format!(" {sum}")))).then_some(())
    };
    wait_until("every batch counts once", PATIENCE, has_all).await.unwrap();
    rig.status("total", "SAFE").await;
}

#[tokio::test]
async fn two_members_go_on_with_no_coordinator_after_a_loss_of_power_has_left_the_standby_one_write_ahead() {
    let mut rig = Rig::start(spec()).await;
    let [active, standby] = rig.whole().await;
    rig.finish().await;
    let data = rig.cluster[active].entry.data.clone();
    let segment = data.join("log").read_dir().unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
    let synced =
        [segment, data.join("state"), data.join("reached")].map(|path| (fs::read(&path).unwrap(), path));
    let (http, url) = (rig.cluster.http().clone(), format!("{}/v1/records", rig.cluster.url(active)));
    let send = async || {
        let request = http.post(&url).header("idempotency-key", "last").body(r#"{"x": 1}"#);
        request.send().await.ok()?.error_for_status().ok()?.text().await.ok()
    };
    let first = send().await.unwrap();
    rig.kill_coordinators();
    [active, standby].into_iter().for_each(|member| rig.cluster[member].kill());
    synced.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    for member in [active, standby] {
        rig.cluster.restart(member).await.unwrap();
    }
    assert_eq!(wait_until("the pair answers", PATIENCE, send).await.unwrap(), first);
}

fn first_segment(rig: &Rig, member: Node) -> PathBuf {
    let segments = rig.cluster[member].entry.data.join("log").read_dir().unwrap();
    segments.map(|entry| entry.unwrap().path()).min().unwrap()
}

/// Overwrites its header and its first batches, and gives what was there.
fn damage(segment: &Path) -> Vec<u8> {
    let good = fs::read(segment).unwrap()[..600].to_vec();
    fs::File::options().write(true).open(segment).unwrap().write_all_at(&[0x55; 600], 0).unwrap();
    good
}

#[tokio::test]
async fn damage_in_either_log_is_mended_from_the_other() {
    let mut rig = Rig::start(spec()).await;
    for member in rig.whole().await {
        let segment = first_segment(&rig, member);
        let good = damage(&segment);
        let is_mended = async || fs::read(&segment).unwrap().starts_with(&good).then_some(());
        wait_until("it is mended while it runs", PATIENCE, is_mended).await.unwrap();
    }
    let [active, standby] = rig.kill_both().await;
    damage(&first_segment(&rig, active));
    rig.cluster.restart(active).await.unwrap();
    rig.refuses(active, "is damaged").await;
    rig.cluster.restart(standby).await.unwrap();

    // Only the mended copy is left.
    rig.whole().await;
    rig.cluster.wipe(standby).unwrap();
    rig.down_to(active).await;
    rig.assert_counted_once_at(&[active]).await;
}

#[tokio::test]
async fn a_pair_goes_on_through_a_restore_and_reports_a_doubt_only_if_it_has_lost_a_disk_too() {
    let mut rig = Rig::start(spec()).await;
    let (store, backup) =
        (rig.cluster[COORDINATOR].entry.data.join("store.redb"), rig.cluster.dir().join("backup"));
    let [active, standby] = rig.whole().await;
    rig.kill_coordinators();
    fs::copy(&store, &backup).unwrap();
    rig.cluster.restart(COORDINATOR).await.unwrap();
    let fail_over = async |rig: &mut Rig, from: Node, to: Node| {
        rig.cluster[from].kill();
        rig.down_to(to).await;
        rig.cluster.restart(from).await.unwrap();
        rig.whole().await;
    };
    fail_over(&mut rig, active, standby).await;

    // The store goes back to a set that has the other member active, on a disk that is no more.
    rig.kill_coordinators();
    fs::copy(&backup, &store).unwrap();
    rig.cluster.restart(COORDINATOR).await.unwrap();
    let place = usize::from(standby == MEMBERS[1]);
    rig.until("the store has the members' set", "/v1/sites/site-0", |site| {
        site["members"][place]["active"] == true
    })
    .await;
    fail_over(&mut rig, standby, active).await;
    let site = rig.until("it is present", "/v1/sites/site-0", |site| site["present"] == true).await;
    rig.status("total", "SAFE").await;

    rig.kill_coordinators();
    rig.cluster.wipe(standby).unwrap();
    fs::copy(&backup, &store).unwrap();
    rig.cluster.restart(COORDINATOR).await.unwrap();
    rig.cluster.restart(standby).await.unwrap();
    rig.until("its log has a new id", "/v1/sites/site-0", |now| {
        now["present"] == true && now["log"] != site["log"]
    })
    .await;
    rig.whole().await;
    rig.until("the loss is reported", "/v1/rules/total", |it| it["reason_code"] == "lost_input").await;
    safezone(&["sites", "accept-loss", "site-0", "--url", rig.cluster.url(COORDINATOR)]);
    rig.status("total", "SAFE").await;
}

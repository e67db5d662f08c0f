//! Opens the archive that `scripts/write-pair-fixture.py` made. One of its two batches is in the checkpoints alone.
#![cfg(target_os = "linux")]

use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::Value;

use super::data::{start_on, story, unpack};
use super::{answer, assert_keeps};
use crate::harness::BINARY;
use crate::pages::chain::PATIENCE;
use crate::pairs::accept_loss;

const COORDINATOR: Node = Node::Coordinator(0);
const MEMBERS: [Node; 2] = [Node::Site(0), Node::Partner(0)];

fn lay_out() -> (Cluster, Value) {
    let spec = Spec::new(BINARY, "rule = [{ name = 'unused', value = 'count()', above = 1 }]", 1);
    let cluster = unpack("a8ed07c0-pair", Spec { pairs: true, ..spec });
    let story = story(&cluster);
    (cluster, story)
}

/// Waits until this member is the only one, and checks that it has both batches and their keys.
async fn assert_alone_and_whole(cluster: &Cluster, story: &Value, nth: usize) {
    answer(cluster, "/v1/sites/site-0", |it| {
        it["present"] == true && it["members"][1 - nth]["in_sync"] == false
    })
    .await;
    for (key, receipt) in story["receipts"].as_object().unwrap() {
        let post = cluster.http().post(format!("{}/v1/records", cluster.url(MEMBERS[nth])));
        let sent =
            post.header("idempotency-key", key).body(story["records"].as_str().unwrap().to_owned()).send();
        let repeat: Value = sent.await.unwrap().error_for_status().unwrap().json().await.unwrap();
        ["accepted", "tick", "position"].iter().for_each(|name| assert_keeps(&repeat[name], &receipt[name]));
    }
    let has_both = async || {
        let sums = cluster.http().get(format!("{}/v1/sums", cluster.url(MEMBERS[nth]))).send().await.ok()?;
        sums.text().await.ok()?.lines().position(|line| line.contains("total") && line.ends_with(" 150"))
    };
    wait_until("its own sum has both batches", PATIENCE, has_both).await.unwrap();
    answer(cluster, "/v1/rules/total", |it| it["status"] == "FIRING" && it["value"] == 150.0).await;
}

#[tokio::test]
async fn either_directory_of_a_pair_opens_whole_even_if_the_other_has_lost_its_checkpoint() {
    for (nth, lacking) in [(0, None), (1, None), (0, Some(0)), (0, Some(1))] {
        let (mut cluster, story) = lay_out();
        if let Some(lacking) = lacking {
            std::fs::remove_file(cluster[MEMBERS[lacking]].entry.data.join("checkpoint")).unwrap();
        }
        start_on(&mut cluster, &story, &[COORDINATOR, MEMBERS[0], MEMBERS[1]]);
        cluster.in_sync(0).await.unwrap();
        cluster.wipe(MEMBERS[1 - nth]).unwrap();
        assert_alone_and_whole(&cluster, &story, nth).await;
    }
}

#[tokio::test]
async fn a_member_of_that_pair_keeps_its_long_window_when_the_loss_of_the_other_is_accepted() {
    let (mut cluster, story) = lay_out();
    start_on(&mut cluster, &story, &[COORDINATOR, MEMBERS[1]]);
    accept_loss(&cluster).await;
    assert_alone_and_whole(&cluster, &story, 1).await;
}

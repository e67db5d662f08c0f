//! A disk that stalls, fails or is full, and a clock that is set back.
#![cfg(target_os = "linux")]

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use super::*;

/// A site with `faults.c` preloaded, which has taken the record 1.
pub async fn faulty() -> Cluster {
    let mut cluster = lay_out(&["--max-body-size", "64KiB"]);
    let library = cluster.dir().join("faults.so");
    let mut compile = Command::new("cc");
    compile.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fleet/site/faults.c"));
    compile
        .arg(format!("-DFAULTS={:?}", cluster.dir()))
        .args(["-shared", "-fPIC", "-ldl", "-o"])
        .arg(&library);
    assert!(compile.status().unwrap().success());
    cluster[SITE].entry.argv.splice(..0, ["env".into(), format!("LD_PRELOAD={}", library.display())]);
    cluster.restart(SITE).await.unwrap();
    answer(record(&cluster, 1)).await;
    cluster
}

pub fn begin(cluster: &Cluster, fault: &str) {
    fs::write(cluster.dir().join(fault), "").unwrap();
}

pub fn end(cluster: &Cluster, fault: &str) {
    fs::remove_file(cluster.dir().join(fault)).unwrap();
}

async fn until_seals_stop(cluster: &Cluster) -> (u64, [i64; 2]) {
    let probe = async || sealed(cluster).await.filter(|(tick, _)| tick + 10 < Tick::at(clock::unix_ms()).0);
    wait_until("no tick has been sealed for a second", PATIENCE, probe).await.unwrap()
}

#[tokio::test]
async fn a_stalled_fsync_holds_back_the_answer_and_the_seal_and_then_brings_429() {
    let cluster = faulty().await;
    begin(&cluster, "stall");
    let held = tokio::spawn(answer(record(&cluster, 10)));
    let (last_sealed, _) = until_seals_stop(&cluster).await;

    // There is room for five requests.
    let mut more = tokio::task::JoinSet::new();
    (0..5).for_each(|_| drop(more.spawn(record(&cluster, 100).send())));
    let refused = more.join_next().await.unwrap().unwrap().unwrap();
    assert_eq!(refused.status(), StatusCode::TOO_MANY_REQUESTS);
    assert!(refused.headers().contains_key("retry-after"));
    assert!(!held.is_finished());

    end(&cluster, "stall");
    assert!(held.await.unwrap().tick > last_sealed);
    assert!(more.join_all().await.into_iter().all(|response| response.unwrap().status().is_success()));
    assert_eq!(window(&cluster).await, [3, 111]);
}

#[tokio::test]
async fn a_batch_whose_fsync_failed_is_refused_and_gone_even_though_the_next_fsync_succeeds() {
    let mut cluster = faulty().await;
    begin(&cluster, "fail-once");
    refusal(record(&cluster, 10), StatusCode::SERVICE_UNAVAILABLE, "cannot write its log").await;
    assert_eq!(window(&cluster).await, [1, 1]);
    cluster.restart(SITE).await.unwrap();
    assert_eq!(window(&cluster).await, [1, 1]);
    assert_eq!(answer(record(&cluster, 10)).await.position, 2);
}

#[tokio::test]
async fn while_a_failed_batch_cannot_be_removed_its_tick_is_not_sealed() {
    let cluster = faulty().await;
    begin(&cluster, "fail");
    // The first batch may be on the disk, so it gets no answer. The second is never written.
    assert!(record(&cluster, 10).send().await.is_err_and(|error| !error.is_timeout()));
    refusal(record(&cluster, 10), StatusCode::SERVICE_UNAVAILABLE, "cannot write its log").await;
    until_seals_stop(&cluster).await;
    end(&cluster, "fail");
    assert_eq!(window(&cluster).await, [1, 1]);
    answer(record(&cluster, 10)).await;
    assert_eq!(window(&cluster).await, [2, 11]);
}

#[tokio::test]
async fn a_refused_batch_does_not_count_after_a_power_loss_that_undoes_its_cut() {
    let mut cluster = faulty().await;
    let log = cluster[SITE].entry.data.join("log");
    let segments = || {
        let paths = fs::read_dir(&log).unwrap().map(|entry| entry.unwrap().path());
        BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
    };
    begin(&cluster, "fail");
    begin(&cluster, "stall");
    let bytes = || segments().values().map(Vec::len).sum::<usize>();
    let (before, sent) = (bytes(), tokio::spawn(record(&cluster, 10).send()));
    // The batch has been written, and its fsync hangs. A failing disk may keep all of that, and no later change.
    wait_until("the batch is written", PATIENCE, async || (bytes() > before).then_some(())).await.unwrap();
    let on_disk = segments();
    end(&cluster, "stall");
    let is_refused = sent.await.unwrap().is_ok_and(|it| it.status() == StatusCode::SERVICE_UNAVAILABLE);
    cluster[SITE].kill();
    on_disk.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    end(&cluster, "fail");
    cluster.restart(SITE).await.unwrap();
    let counted = window(&cluster).await;
    assert!(!is_refused || counted == [1, 1], "the refused batch counts: {counted:?}");
}

#[tokio::test]
async fn a_full_disk_refuses_new_batches_answers_repeats_goes_on_sealing_and_recovers() {
    let mut cluster = faulty().await;
    begin(&cluster, "full");
    for _ in 0..2 {
        refusal(record(&cluster, 10), StatusCode::INSUFFICIENT_STORAGE, "disk is full").await;
    }
    let first = answer(record(&cluster, 1)).await;
    assert_eq!((first.position, window(&cluster).await), (1, [1, 1]));
    end(&cluster, "full");
    answer(record(&cluster, 10)).await;
    cluster.restart(SITE).await.unwrap();
    assert_eq!((answer(record(&cluster, 1)).await, window(&cluster).await), (first, [2, 11]));
}

#[tokio::test]
async fn a_tick_sealed_while_idle_takes_no_batch_after_a_restart_with_the_clock_set_back() {
    let mut cluster = faulty().await;
    window(&cluster).await;
    window(&cluster).await;
    let (last_sealed, _) = sealed(&cluster).await.unwrap();
    cluster[SITE].kill();
    begin(&cluster, "slow-clock");
    cluster.restart(SITE).await.unwrap();
    assert!(answer(record(&cluster, 10)).await.tick > last_sealed);
    assert_eq!(window(&cluster).await, [2, 11]);
}

#[tokio::test]
async fn a_second_process_cannot_open_the_same_data() {
    let cluster = start(&[]).await;
    let argv = &cluster[SITE].entry.argv;
    let output = Command::new(&argv[0]).args(&argv[1..]).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("another process holds"), "{output:?}");
}

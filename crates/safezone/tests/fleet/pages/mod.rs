//! What on-call receives while leaders come and go.

mod bad_day;
pub mod chain;
mod edits;
mod hover;
mod long_stop;
mod open_pages;
mod replicas;
mod restarts;
mod rig;
pub mod services;
mod tables;
mod weather;
mod whole_day;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use chain::{Chain, PATIENCE};
use safezone_lab::cluster::{Node, Party, wait_until};
use serde_json::{Value, json};

use crate::harness::RULE;

const PROMISE: Duration = Duration::from_secs(3);

/// Long enough for several of the leader's resends and of Alertmanager's notifications.
const WATCH: Duration = Duration::from_secs(5);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crossing_in_nginxs_log_pages_with_its_cut_and_a_killed_leader_resolves_nothing() -> Result<()> {
    let mut chain = Chain::start("").await?;
    chain.turn(false, Node::Coordinator(0)).await?;
    let earlier = chain.received("/on-call").len();
    chain.turn(true, Node::Coordinator(0)).await?;

    let page =
        wait_until("on-call is paged", PROMISE, async || chain.received("/on-call").into_iter().nth(earlier));
    let page = page.await?["alerts"][0].take();
    assert_eq!([&page["status"], &page["labels"]["alertname"]], ["firing", RULE]);
    let cut: Value = chain.cluster.http().get(text(&page, "cut")).send().await?.json().await?;
    for (annotation, key) in [("epoch", "epoch"), ("cut_tick", "tick")] {
        assert_eq!(text(&page, annotation), cut[key].to_string());
    }
    assert_eq!(text(&page, "value").parse().ok(), cut["value"].as_f64());
    assert!(cut["across"] == true && cut["sites"][0]["last"].is_u64(), "{cut}");
    assert!(chain.alert("SafezoneWatchdog").await?.is_some());

    let leader = Node::Coordinator(chain.cluster.leader().await?);
    chain.cluster[leader].kill();
    assert_eq!(last_wrong(&chain, true).await?, None);
    for link in ["cut", "dashboard"] {
        chain.cluster.http().get(text(&page, link)).send().await?.error_for_status()?;
    }
    let restated = chain.alert(RULE).await?.unwrap();
    assert!(text(&restated, "epoch") > text(&page, "epoch"), "the new leader has not spoken");
    assert!(chain.received("/on-call")[earlier..].iter().all(|page| page["status"] == "firing"));
    assert_eq!(webhook_states(&chain).last().unwrap(), "firing");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn alertmanager_is_right_within_3_s_of_a_stale_leader_waking() -> Result<()> {
    let chain = Chain::start("").await?;
    chain.turn(true, Node::Coordinator(0)).await?;
    let stale = wait_until("the alert fires", PATIENCE, async || chain.alert(RULE).await.ok()?).await?;

    for firing in [false, true, false] {
        let leader = chain.cluster.leader().await?;
        chain.cluster[Node::Coordinator(leader)].pause();
        chain.turn(firing, Node::Coordinator((leader + 1) % 3)).await?;
        let told = async || (chain.alert(RULE).await.ok()?.is_some() == firing).then_some(());
        wait_until("the new leader tells Alertmanager", PROMISE, told).await?;
        chain.cluster[Node::Coordinator(leader)].resume();
        // Being right again within 3 s would keep the promise, but the stale alert would have paged someone.
        assert_eq!(last_wrong(&chain, firing).await?, None);
    }

    // A pause seldom falls in the instant between the last check and the write, so that alert is sent from here.
    let late = json!([{"labels": stale["labels"], "startsAt": stale["startsAt"], "endsAt": stale["endsAt"]}]);
    chain.cluster.http().post(&chain.alerts_url).json(&late).send().await?.error_for_status()?;
    let wrong = last_wrong(&chain, false).await?;
    eprintln!("after a stale alert, Alertmanager was last wrong at {wrong:?}");
    ensure!(wrong < Some(PROMISE));

    assert!(webhook_states(&chain).ends_with(&["firing", "resolved", "firing", "resolved"].map(Value::from)));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_can_reach_only_alertmanager_falls_silent() -> Result<()> {
    let chain = Chain::start("").await?;
    chain.turn(true, Node::Coordinator(0)).await?;
    let leader = chain.cluster.leader().await?;
    chain.cluster.network().isolate(Party::Coordinator(leader));
    chain.turn(false, Node::Coordinator((leader + 1) % 3)).await?;
    let told = async || chain.alert(RULE).await.ok()?.is_none().then_some(());
    wait_until("the new leader tells Alertmanager", PROMISE, told).await?;
    assert_eq!(last_wrong(&chain, false).await?, None);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_firing_for_holds_across_a_failover() -> Result<()> {
    let mut chain = Chain::start("keep_firing_for = \"5m\"").await?;
    chain.turn(true, Node::Coordinator(0)).await?;
    let leader = chain.cluster.leader().await?;
    let survivor = Node::Coordinator((leader + 1) % 3);
    for (nth, collapsed) in [false, false, true, false].into_iter().enumerate() {
        chain.collapse(collapsed);
        wait_until("the value is on the other side of the limit", PATIENCE, async || {
            let rule = chain.cluster.get(survivor, "/v1/rules").await?["rules"][0].take();
            ((rule["estimate"].as_f64()? < rule["below"].as_f64()?) == collapsed).then_some(())
        })
        .await?;
        if nth == 0 {
            chain.cluster[Node::Coordinator(leader)].kill();
        }
    }
    assert_eq!(last_wrong(&chain, true).await?, None);
    assert_eq!(webhook_states(&chain), ["firing"]);
    assert_eq!(chain.received("/on-call").len(), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_leader_resolves_an_alert_that_the_store_knows_nothing_of_and_leaves_others_alone() -> Result<()>
{
    let mut chain = Chain::start("").await?;
    chain.turn(false, Node::Coordinator(0)).await?;
    let watchdog = async || chain.alert("SafezoneWatchdog").await.ok()?;
    let ours = wait_until("it pages", PATIENCE, watchdog).await?["labels"]["safezone_fleet"].take();
    let firing = |name, severity, fleet: &Value| json!({"labels": {"alertname": name, "rule": RULE, "severity": severity, "safezone_fleet": fleet, "incident": "7"}});
    // Ours carry the fleet's name and the rule's own labels.
    let others = [
        firing("Foreign", "page", &ours),
        firing(RULE, "staging", &ours),
        firing(RULE, "page", &json!("theirs")),
    ];
    let alerts = [&others[..], &[firing(RULE, "page", &ours)]].concat();
    chain.cluster.http().post(&chain.alerts_url).json(&alerts).send().await?.error_for_status()?;

    let leader = Node::Coordinator(chain.cluster.leader().await?);
    chain.cluster[leader].kill();
    let rest = async || {
        let listed: Vec<Value> =
            chain.cluster.http().get(&chain.alerts_url).send().await.ok()?.json().await.ok()?;
        listed.iter().all(|it| it["labels"] != alerts[3]["labels"]).then_some(listed)
    };
    let rest = wait_until("the forgotten alert is resolved", PATIENCE, rest).await?;
    ensure!(others.iter().all(|other| rest.iter().any(|it| it["labels"] == other["labels"])));
    Ok(())
}

fn text<'a>(alert: &'a Value, annotation: &str) -> &'a str {
    alert["annotations"][annotation].as_str().unwrap()
}

/// Watches Alertmanager for a while, and gives the last time that it disagreed.
async fn last_wrong(chain: &Chain, firing: bool) -> Result<Option<Duration>> {
    let (start, mut wrong) = (Instant::now(), None);
    let mut pace = tokio::time::interval(Duration::from_millis(10));
    while start.elapsed() < WATCH {
        if chain.alert(RULE).await?.is_some() != firing {
            wrong = Some(start.elapsed());
        }
        pace.tick().await;
    }
    Ok(wrong)
}

/// What the webhook has been told of the crossing, without repeats. Its epochs must never have gone backward.
fn webhook_states(chain: &Chain) -> Vec<Value> {
    let mut pages = chain.received("/webhook");
    assert!(pages.is_sorted_by_key(|page| page["epoch"].as_u64()), "{pages:?}");
    pages.dedup_by_key(|page| page["id"].clone());
    pages
        .iter()
        .filter(|page| page["alert"]["kind"] == "crossing")
        .map(|page| page["state"].clone())
        .collect()
}

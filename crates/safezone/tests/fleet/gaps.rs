//! Input that a site cannot count neither opens a page nor resolves one.

use std::time::Duration;

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Spec};
use serde_json::{Value, json};

use crate::harness::BINARY;
use crate::small_fleet::SmallFleet;

const ACME: &str = "/v1/rules/r/group?customer=acme";
const ERRORS: &str = "value = 'mean(status >= 500)'\nabove = 0.5";

/// Two sites, and a rule by customer for which each has room for 20 keys.
async fn start(rule: &str) -> Result<SmallFleet> {
    let config = format!(
        "window = '4s'\nlease = '2s'\nfields = {{ status.type = 'number', customer.type = 'string' }}\n\
         [[rule]]\nname = 'r'\nby = ['customer']\nmax_groups = 20\n{rule}"
    );
    SmallFleet::start(Spec::new(BINARY, &config, 2), &[("--input-stopped-after", "1h")]).await
}

fn acme(status: u32) -> String {
    format!("{}\n", json!({"customer": "acme", "status": status})).repeat(10)
}

fn flood() -> String {
    (0..40).map(|nth| format!("{}\n", json!({"customer": format!("made-up-{nth}"), "status": 200}))).collect()
}

/// Gives each site its batch five times a second.
async fn send_for(fleet: &SmallFleet, seconds: u64, batches: [&str; 2]) -> Result<()> {
    let mut pace = tokio::time::interval(Duration::from_millis(200));
    for _ in 0..5 * seconds {
        pace.tick().await;
        for (site, batch) in batches.iter().enumerate().filter(|(_, batch)| !batch.is_empty()) {
            fleet.send(site, *batch).await?;
        }
    }
    Ok(())
}

/// What the webhook has been told of acme.
fn pages(fleet: &SmallFleet) -> Vec<Value> {
    let pages = fleet.received("/webhook").into_iter();
    pages
        .filter(|page| page["alert"]["labels"]["customer"] == "acme")
        .map(|page| page["state"].clone())
        .collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_whose_traffic_moves_to_a_full_site_is_paged_only_once_it_is_silent() -> Result<()> {
    let fleet = start("value = 'count()'\nbelow = 1").await?;
    send_for(&fleet, 6, [&acme(200), &flood()]).await?;
    send_for(&fleet, 10, ["", &(flood() + &acme(200))]).await?;
    assert_eq!(pages(&fleet), [""; 0]);
    send_for(&fleet, 9, ["", &flood()]).await?;
    assert_eq!(pages(&fleet), ["firing"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_whose_failures_move_to_a_full_site_is_resolved_only_once_they_end() -> Result<()> {
    let fleet = start(ERRORS).await?;
    send_for(&fleet, 6, [&acme(500), &flood()]).await?;
    send_for(&fleet, 10, ["", &(flood() + &acme(500))]).await?;
    assert_eq!(fleet.until(ACME, |_| true).await?["status"], "FIRING");
    assert_eq!(pages(&fleet), ["firing"]);
    send_for(&fleet, 9, ["", &(flood() + &acme(200))]).await?;
    assert_eq!(pages(&fleet), ["firing", "resolved"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_heavy_key_that_is_new_to_a_full_site_fires() -> Result<()> {
    let fleet = start("value = 'count()'\nabove = 500").await?;
    let made_up = (0..1000).map(|nth| format!("{}\n", json!({"customer": format!("once-{nth}")})));
    fleet.send(1, String::from_iter(made_up)).await?;
    send_for(&fleet, 1, ["", &(flood() + &json!({"customer": "acme"}).to_string())]).await?;
    send_for(&fleet, 2, ["", &(flood() + &acme(200).repeat(20))]).await?;
    fleet.until(ACME, |status| status["status"] == "FIRING").await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_stays_open_while_the_failing_site_lacks_a_field_that_the_other_has() -> Result<()> {
    let fleet = start(ERRORS).await?;
    let failing = acme(500).repeat(3);
    send_for(&fleet, 6, [&acme(200), &failing]).await?;
    send_for(&fleet, 10, [&acme(200), &failing.replace("status", "code")]).await?;
    let status = fleet.until("/v1/rules/r", |status| status["reason_code"] == "no_keys").await?;
    assert!(status["reason"].to_string().contains("site-1 lack the field status"), "{status}");
    send_for(&fleet, 6, [&acme(200), &failing]).await?;
    assert_eq!(pages(&fleet), ["firing"]);
    send_for(&fleet, 9, [&acme(200), &acme(200)]).await?;
    assert_eq!(pages(&fleet), ["firing", "resolved"]);
    Ok(())
}

#[tokio::test]
async fn neither_more_sites_nor_a_first_file_can_make_a_low_total_outgrow_the_leader() -> Result<()> {
    let config = "window = '4s'\nfields.customer.type = 'string'\n\
                  [[rule]]\nname = 'r'\nby = ['customer']\nvalue = 'count()'\nbelow = 3000";
    let (mut cluster, node) = (Cluster::start(Spec::new(BINARY, config, 1)).await?, Node::Coordinator(0));
    for (sites, status) in [(161, 400), (160, 200)] {
        let change = json!({"add": Vec::from_iter((1..sites).map(|nth| format!("site-{nth}")))});
        let answer =
            cluster.http().post(format!("{}/v1/sites", cluster.url(node))).json(&change).send().await?;
        assert_eq!(answer.status(), status, "{}", answer.text().await?);
    }

    let argv = &mut cluster[node].entry.argv;
    let count = argv.iter().position(|it| it == "--sites").unwrap() + 1;
    argv[count] = "161".into();
    // The stored rules and sites run, whatever the flags say.
    cluster.restart(node).await?;
    cluster.wipe(node)?;
    assert!(cluster.restart(node).await.is_err());
    assert!(cluster[node].log_tail().contains("each of its 161 sites"), "{}", cluster[node].log_tail());
    Ok(())
}

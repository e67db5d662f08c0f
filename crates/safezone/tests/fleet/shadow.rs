//! What the receivers get of a rule with `shadow = true`.

use anyhow::Result;
use safezone_lab::cluster::{Node, Role, Spec, wait_until};
use serde_json::{Value, json};

use crate::harness::{BINARY, on_etcd};
use crate::pages::chain::PATIENCE;
use crate::restores::{follow_the_runbook, restore_etcd};
use crate::small_fleet::SmallFleet;

/// `tried-blind` has no records, which would open a ticket. The pages of `marker` show how far the pager has come.
fn rules(shadow: bool) -> String {
    format!(
        "fields = {{ customer.type = 'string', x.type = 'number' }}
        rule = [
          {{ name = 'tried', value = 'sum(x)', by = ['customer'], above = 10, shadow = {shadow} }},
          {{ name = 'tried-blind', value = 'mean(x)', where = 'x > 1000', above = 10, shadow = true }},
          {{ name = 'marker', value = 'count()', where = 'x == 0', by = ['customer'], above = 0 }},
        ]"
    )
}

async fn send(fleet: &SmallFleet, customer: &str, x: i32) -> Result<()> {
    fleet.send(0, json!({"customer": customer, "x": x}).to_string()).await
}

/// Waits until the webhook and Alertmanager have a page that is newer than all that has happened so far.
async fn mark(fleet: &SmallFleet, name: &str) -> Result<()> {
    send(fleet, name, 0).await?;
    let is_marked = async || {
        let at_webhook =
            fleet.received("/webhook").iter().any(|it| it["alert"]["labels"]["customer"] == name);
        let is_listed = fleet.alerts().await?.iter().any(|it| it["labels"]["customer"] == name);
        (at_webhook && is_listed).then_some(())
    };
    wait_until("the marker has paged", PATIENCE, is_marked).await
}

/// The labels of all that the webhook has had, and then of all that Alertmanager has, about the rules that are tried.
async fn told(fleet: &SmallFleet) -> Vec<Value> {
    let hooked = fleet.received("/webhook").into_iter().map(|page| page["alert"].clone());
    let labels = hooked.chain(fleet.alerts().await.unwrap()).map(|alert| alert["labels"].clone());
    labels.filter(|it| it["rule"].as_str().is_some_and(|rule| rule.starts_with("tried"))).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_shadow_rule_reaches_no_receiver_through_a_takeover_and_a_restore_until_it_may_page() -> Result<()>
{
    let mut fleet = SmallFleet::start(on_etcd(Spec::new(BINARY, rules(true), 1)), &[]).await?;
    let open = "/v1/incidents?rule=tried&state=open";
    send(&fleet, "lasting", 20).await?;
    send(&fleet, "passing", 20).await?;
    fleet.until(open, |it| it["total"] == 2).await?;
    mark(&fleet, "first").await?;
    follow_the_runbook(&fleet.cluster, "snapshot save", "");

    let leader = fleet.until("/v1/leader", |_| true).await?["name"].clone();
    let coordinators = fleet.cluster.nodes(Role::Coordinator);
    let leader = coordinators.iter().find(|node| leader == fleet.cluster[**node].entry.name).unwrap();
    fleet.cluster.restart(*leader).await?;
    mark(&fleet, "after-the-takeover").await?;
    restore_etcd(&mut fleet.cluster);
    mark(&fleet, "after-the-restore").await?;
    fleet.until("/v1/rules/tried/groups", |it| it["total"] == 2).await?;
    send(&fleet, "passing", -20).await?;
    let incident = fleet.until(open, |it| it["total"] == 1).await?["incidents"][0].clone();
    assert_eq!((&incident["group"]["customer"], &incident["shadow"]), (&json!("lasting"), &json!(true)));
    assert!(fleet.command(&["status", "tried"]).contains("shadow rule"));
    mark(&fleet, "before-the-edit").await?;
    assert_eq!(told(&fleet).await, [] as [Value; 0]);

    // A replica that starts now reads the finished shadow under a rule that pages.
    let file = fleet.cluster.dir().join("paging.toml");
    std::fs::write(&file, rules(false))?;
    fleet.command(&["rules", "apply", file.to_str().unwrap()]);
    wait_until("it pages", PATIENCE, async || (told(&fleet).await.len() >= 2).then_some(())).await?;
    let page = fleet.received("/webhook").into_iter().find(|it| it["alert"]["labels"]["rule"] == "tried");
    let summary = page.unwrap()["alert"]["evidence"]["summary"].take();
    assert!(summary.as_str().unwrap().contains(" 20"), "the page lacks its value: {summary}");
    for nth in 0..coordinators.len() {
        fleet.cluster.restart(Node::Coordinator(nth)).await?;
    }
    mark(&fleet, "last").await?;
    for labels in told(&fleet).await {
        let page = (&labels["alertname"], &labels["customer"], &labels["incident"]);
        assert_eq!(page, (&json!("tried"), &json!("lasting"), &json!(incident["id"].to_string())));
    }
    Ok(())
}

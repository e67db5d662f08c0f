//! A rule or a group that cannot see is UNCERTAIN, says why, and still fires.

use std::process::Command;

use anyhow::Result;
use safezone_lab::clock;
use safezone_lab::cluster::{Node, Spec};
use serde_json::{Value, json};

use crate::harness::BINARY;
use crate::small_fleet::SmallFleet;

const RULE: &str = "/v1/rules/r";

/// Two sites, and a rule with these options that fires on an `x` above 10.
async fn start(options: &str) -> Result<SmallFleet> {
    let config = format!(
        "lease = '2s'\ntime_field = 'at'\nmax_age = '30s'\n\
        [fields]\nx = {{ type = 'number' }}\ncustomer = {{ type = 'string' }}\n\
        [[rule]]\nname = 'r'\nvalue = 'sum(x)'\nabove = 10\n{options}"
    );
    SmallFleet::start(Spec::new(BINARY, &config, 2), &[("--input-stopped-after", "1h")]).await
}

async fn until_status(fleet: &SmallFleet, path: &str, wanted: &str) -> Result<Value> {
    fleet.until(path, |status| status["status"] == wanted).await
}

/// Waits until a status is UNCERTAIN with a reason's code, and gives its sentence.
async fn until_reason(fleet: &SmallFleet, path: &str, code: &str) -> Result<String> {
    let status = fleet.until(path, |it| it["status"] == "UNCERTAIN" && it["reason_code"] == code).await?;
    Ok(status["reason"].to_string())
}

async fn until_ticket(fleet: &SmallFleet, ticket: &str) -> Result<()> {
    for count in 1.. {
        if fleet.notifications("/tickets", count).await?.iter().any(|line| line == ticket) {
            break;
        }
    }
    Ok(())
}

fn passes_check(fleet: &SmallFleet) -> Result<bool> {
    let url = fleet.cluster.url(Node::Coordinator(0));
    Ok(Command::new(BINARY).args(["status", "--check", "--url", url]).output()?.status.success())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rule_is_not_safe_while_a_site_turns_its_records_away_as_late_and_still_fires() -> Result<()> {
    let fleet = start("").await?;
    until_status(&fleet, RULE, "SAFE").await?;
    assert!(passes_check(&fleet)?);
    let late = format!("{}\n", json!({"at": clock::unix_ms() - 60_000, "x": 1})).repeat(40);
    fleet.send(1, &late).await?;
    assert!(until_reason(&fleet, RULE, "late_records").await?.contains("site-1"));
    assert!(!passes_check(&fleet)?);
    until_ticket(&fleet, "firing SafezoneSiteFaulty site-1").await?;

    fleet.send(1, &"{\"x\": 0}\n".repeat(200)).await?;
    until_status(&fleet, RULE, "SAFE").await?;
    fleet.send(1, &late.repeat(10)).await?;
    until_reason(&fleet, RULE, "late_records").await?;
    fleet.send(0, "{\"x\": 50}\n").await?;
    let firing = until_status(&fleet, RULE, "FIRING").await?;
    assert_eq!(fleet.until(&format!("/v1/cuts/{}", firing["epoch"]), |_| true).await?["partial"], false);
    assert!(fleet.until("/v1/sites/site-1", |_| true).await?.to_string().contains("as too old"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rule_is_not_safe_while_its_records_lack_their_key_at_every_site() -> Result<()> {
    let (fleet, acme) = (start("by = ['customer']").await?, "/v1/rules/r/group?customer=acme");
    until_status(&fleet, RULE, "SAFE").await?;
    fleet.send(1, "{\"x\": 50}\n").await?;
    assert!(until_reason(&fleet, RULE, "no_keys").await?.contains("site-1"));
    until_reason(&fleet, acme, "no_keys").await?;
    assert!(!passes_check(&fleet)?);
    until_ticket(&fleet, "firing SafezoneUncertain r").await?;

    fleet.send(0, "{\"x\": 1, \"customer\": \"acme\"}\n").await?;
    until_status(&fleet, RULE, "SAFE").await?;
    until_status(&fleet, acme, "SAFE").await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_that_has_no_value_is_counted_and_named_although_another_fires() -> Result<()> {
    let config = "fields = { x.type = 'number', customer.type = 'string' }\n\
        [[rule]]\nname = 'r'\nvalue = 'sum(x >= 500) / sum(x < 500)'\nby = ['customer']\nabove = 0.5\n";
    let fleet = SmallFleet::start(Spec::new(BINARY, config, 1), &[]).await?;
    let records = [("acme", 500), ("bolt", 500), ("bolt", 200)];
    fleet
        .send(0, records.map(|(name, x)| format!("{}\n", json!({"customer": name, "x": x}))).concat())
        .await?;
    let is_counted = |groups: &Value| groups["firing"] == 1 && groups["out_of_domain"] == 1;
    fleet.until("/v1/rules", |it| is_counted(&it["rules"][0]["groups"])).await?;
    let said = fleet.command(&["status"]);
    assert!(said.contains("1 with no value") && said.contains("acme"), "{said}");
    let scrape = fleet.cluster.http().get(format!("{}/metrics", fleet.cluster.url(Node::Coordinator(0))));
    let metrics = scrape.send().await?.text().await?;
    assert!(metrics.contains("safezone_rule_groups_out_of_domain{rule=\"r\"} 1"), "{metrics}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rule_or_a_region_with_no_site_is_not_safe() -> Result<()> {
    let fleet = start("by = ['site.region']").await?;
    let region = |name| format!("/v1/rules/r/group?site.region={name}");
    until_reason(&fleet, RULE, "no_sites").await?;
    until_ticket(&fleet, "firing SafezoneUncertain r").await?;
    fleet.command(&["sites", "label", "site-0", "region=eu"]);
    fleet.command(&["sites", "label", "site-1", "region=us"]);
    fleet.send(1, "{\"x\": 50}\n").await?;
    until_status(&fleet, &region("us"), "FIRING").await?;
    until_status(&fleet, &region("eu"), "SAFE").await?;
    until_reason(&fleet, &region("nowhere"), "no_sites").await?;

    fleet.command(&["sites", "label", "site-1", "region=eu"]);
    until_status(&fleet, &region("eu"), "FIRING").await?;
    until_reason(&fleet, &region("us"), "no_sites").await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_region_whose_sites_are_all_in_maintenance_is_uncertain_and_pages_nobody() -> Result<()> {
    let quiet = "[[rule]]\nname = 'quiet'\nvalue = 'count()'\nby = ['site.name']\nbelow = 1\nfor = '3s'";
    let (mut fleet, alone) = (start(quiet).await?, "/v1/rules/quiet/group?site.name=site-1");
    for site in 0..2 {
        fleet.send(site, "{\"x\": 1}\n").await?;
    }
    fleet.until(alone, |it| it["status"] == "SAFE" && it["pending_since_tick"].is_null()).await?;
    let pages = fleet.received("/on-call").len();
    fleet.command(&["sites", "maintenance", "site-1", "--for", "2h"]);
    fleet.cluster[Node::Site(1)].kill();
    until_reason(&fleet, alone, "maintenance").await?;

    // By then it would have waited out its `for`, had an empty cut counted.
    let (other, after) = ("/v1/rules/r", clock::unix_ms() / 100 + 70);
    fleet.until(other, |it| it["checked_through_tick"].as_u64() > Some(after)).await?;
    until_reason(&fleet, alone, "maintenance").await?;
    until_status(&fleet, "/v1/rules/quiet/group?site.name=site-0", "SAFE").await?;
    assert_eq!((fleet.received("/on-call").len(), fleet.received("/tickets").len()), (pages, 0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_is_not_watched_is_uncertain_whatever_else_fires() -> Result<()> {
    let fleet = start("by = ['customer']\nmax_groups = 2\nmax_key_bytes = 8").await?;
    let group = |name| format!("/v1/rules/r/group?customer={name}");
    let send = async |name, x| fleet.send(0, &format!("{}\n", json!({"customer": name, "x": x}))).await;
    until_status(&fleet, &group("12345678"), "SAFE").await?;
    until_reason(&fleet, &group("123456789"), "key_too_long").await?;

    for (name, x) in [("first", 1), ("second", 1), ("third", 50), ("first", 50)] {
        send(name, x).await?;
    }
    until_status(&fleet, RULE, "FIRING").await?;
    assert!(until_reason(&fleet, &group("third"), "too_many_groups").await?.contains("site-0"));
    until_ticket(&fleet, "firing SafezoneUncertain r").await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_has_recovered_is_uncertain_once_its_region_is_blind() -> Result<()> {
    let fleet = start("by = ['customer', 'site.name']").await?;
    let group = |name, site| format!("/v1/rules/r/group?customer={name}&site.name=site-{site}");
    let send = async |name, x| fleet.send(0, &format!("{}\n", json!({"customer": name, "x": x}))).await;
    send("down", 50).await?;
    send("back", 50).await?;
    until_status(&fleet, &group("back", 0), "FIRING").await?;
    send("back", -50).await?;
    until_status(&fleet, &group("back", 0), "SAFE").await?;

    fleet.send(0, &format!("{}\n", json!({"at": clock::unix_ms() - 60_000})).repeat(40)).await?;
    until_reason(&fleet, &group("back", 0), "late_records").await?;
    until_status(&fleet, &group("down", 0), "FIRING").await?;
    until_status(&fleet, &group("back", 1), "SAFE").await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stray_late_record_is_no_trouble_although_every_rule_counts_only_errors() {
    let fleet = start("where = 'x > 5'").await.unwrap();
    let batch = format!("{}\n", json!({"at": clock::unix_ms() - 60_000})) + &"{\"x\": 0}\n".repeat(2000);
    for _ in 0..300 {
        fleet.send(1, &batch).await.unwrap();
        let coverage = fleet.until("/v1/coverage", |_| true).await.unwrap();
        assert_eq!(coverage["late_sites"], json!([]), "one late record in 2,000 makes the input late");
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rule_is_not_safe_when_its_field_vanishes_with_the_one_that_requires_it() -> Result<()> {
    let config = "fields = { status.type = 'number', code = { type = 'number', required = 'status >= 500' } }
        rule = [{ name = 'r', value = 'sum(code == 7)', above = 10 }]";
    let fleet = SmallFleet::start(Spec::new(BINARY, config, 1), &[]).await?;
    fleet.send(0, "{\"status\": 200}").await?;
    until_status(&fleet, RULE, "SAFE").await?;
    for _ in 0..3 {
        fleet.send(0, &"{\"http\": {\"status\": 500, \"code\": 7}}\n".repeat(20)).await?;
        tokio::time::sleep(std::time::Duration::from_millis(700)).await;
    }
    assert!(until_reason(&fleet, RULE, "no_keys").await?.contains("status"));
    Ok(())
}

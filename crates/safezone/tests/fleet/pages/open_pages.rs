//! What on-call is shown, and warned of, while pages are open or about to be.

use std::process::Command;

use anyhow::Result;
use safezone_lab::cluster::{Node, Spec, wait_until};
use serde_json::json;

use super::chain::PATIENCE;
use crate::harness::{BINARY, any_coordinator};
use crate::small_fleet::SmallFleet;

const CONFIG: &str = "lease = '2s'
fields = { status.type = 'number', customer.type = 'string' }
rule = [{ name = 'errors', value = 'mean(status >= 500)', by = ['customer'], above = 0.05 }]";

fn requests(customer: &str, status: u32, count: usize) -> String {
    format!("{}\n", json!({"status": status, "customer": customer})).repeat(count)
}

fn warnings(fleet: &SmallFleet, arguments: &[&str]) -> Result<String> {
    let output =
        Command::new(BINARY).args(arguments).args(["--url", &any_coordinator(&fleet.cluster)]).output()?;
    assert!(output.status.success(), "{output:?}");
    Ok(String::from_utf8(output.stderr)?)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_that_waits_for_a_site_is_listed_and_excusing_that_site_says_what_it_does() -> Result<()> {
    let mut fleet = SmallFleet::start(Spec::new(BINARY, CONFIG, 2), &[]).await?;
    assert_eq!(warnings(&fleet, &["sites", "maintenance", "site-0", "--for", "1s"])?, "");
    fleet.send(0, requests("acme", 200, 100)).await?;
    fleet.send(1, requests("acme", 502, 100)).await?;
    fleet.until("/v1/rules/errors/group?customer=acme", |acme| acme["status"] == "FIRING").await?;

    fleet.cluster[Node::Site(1)].kill();
    let is_waiting = |list: &serde_json::Value| list["groups"][0]["unresolved"] == true;
    fleet.until("/v1/rules/errors/groups?show=active", is_waiting).await?;
    let shown = fleet.command(&["status"]);
    assert!(shown.contains("1 with a page still open") && shown.contains("acme"), "{shown}");

    let warned = warnings(&fleet, &["sites", "maintenance", "site-1", "--for", "1h"])?;
    assert!(warned.contains("alerts are open for errors"), "{warned}");
    let resolved = async || fleet.received("/on-call").into_iter().find(|it| it["status"] == "resolved");
    let resolved = wait_until("the page resolves", PATIENCE, resolved).await?;
    let summary = resolved["alerts"][0]["annotations"]["summary"].as_str().unwrap();
    assert!(summary.ends_with("This leaves out site-1, away for maintenance"), "{summary}");
    Ok(())
}

/// Site 1 has the failures of a rule with `resolve_on_partial` and these further settings, and dies. It then holds the page.
async fn lose_the_failing_site(settings: &str, path: &str) {
    let config = CONFIG.replace("by = ['customer']", &format!("resolve_on_partial = true{settings}"));
    let mut fleet = SmallFleet::start(Spec::new(BINARY, &config, 2), &[]).await.unwrap();
    fleet.send(0, requests("acme", 200, 100)).await.unwrap();
    fleet.send(1, requests("acme", 502, 100)).await.unwrap();
    fleet.until(path, |rule| rule["status"] == "FIRING").await.unwrap();

    fleet.cluster[Node::Site(1)].kill();
    let rule = fleet.until(path, |rule| rule["partial"]["across"] == false).await.unwrap();
    assert_eq!(rule["unresolved"], true, "its page is open");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_that_resolve_on_partial_has_left_open_is_listed_as_open() {
    lose_the_failing_site("", "/v1/rules/errors").await;
    lose_the_failing_site(", keep_firing_for = '1s'", "/v1/rules/errors").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keys_page_that_resolve_on_partial_has_left_open_is_listed_as_open() {
    lose_the_failing_site(", by = ['customer']", "/v1/rules/errors/group?customer=acme").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_that_resolve_on_partial_has_resolved_is_not_listed_as_open() -> Result<()> {
    for settings in ["resolve_on_partial = true", "resolve_on_partial = true, keep_firing_for = '1s'"] {
        let config = CONFIG.replace("by = ['customer']", settings);
        let mut fleet = SmallFleet::start(Spec::new(BINARY, &config, 2), &[]).await?;
        fleet.send(0, requests("acme", 502, 10)).await?;
        fleet.until("/v1/rules/errors", |rule| rule["status"] == "FIRING").await?;
        fleet.cluster[Node::Site(1)].kill();
        fleet.until("/v1/rules/errors", |rule| rule["partial"]["across"] == true).await?;

        fleet.send(0, requests("acme", 200, 1000)).await?;
        let rule = fleet.until("/v1/rules/errors", |rule| rule["partial"]["across"] == false).await?;
        assert!(rule["unresolved"].is_null(), "{rule}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_page_that_an_edit_has_resolved_is_not_listed_as_open() -> Result<()> {
    const RULE: &str = "/v1/rules/errors";
    let config = CONFIG.replace("by = ['customer']", "keep_firing_for = '2s', resolve_on_partial = false");
    let mut fleet = SmallFleet::start(Spec::new(BINARY, &config, 3), &[]).await?;
    fleet.send(0, requests("acme", 502, 10)).await?;
    fleet.until(RULE, |rule| rule["status"] == "FIRING").await?;
    fleet.cluster[Node::Site(2)].kill();
    fleet.until(RULE, |rule| rule["partial"]["across"] == true).await?;
    fleet.send(0, requests("acme", 200, 1000)).await?;
    assert_eq!(fleet.until(RULE, |rule| rule["partial"]["across"] == false).await?["unresolved"], true);

    let file = fleet.cluster.dir().join("edited.toml");
    std::fs::write(&file, config.replace("partial = false", "partial = true"))?;
    warnings(&fleet, &["rules", "apply", file.to_str().unwrap()])?;
    assert!(fleet.notifications("/on-call", 2).await?[1].starts_with("resolved"));
    assert!(fleet.until(RULE, |_| true).await?["unresolved"].is_null(), "its page has resolved");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_storm_names_the_customer_that_is_worst_now_and_that_notifies_nobody() -> Result<()> {
    let fleet = SmallFleet::start(Spec::new(BINARY, CONFIG, 1), &[]).await?;
    fleet.send(0, (1..=6).map(|nth| requests(&format!("c{nth}"), 502, nth)).collect::<String>()).await?;
    let has_all = async || fleet.received("/on-call").pop().filter(|it| it["alerts"][5].is_object());
    wait_until("on-call is told of all", PATIENCE, has_all).await?;
    let notifications = fleet.count("/on-call");

    fleet.send(0, requests("c1", 502, 99)).await?;
    let names_it = |alert: &serde_json::Value| {
        alert["annotations"]["storm"]
            .as_str()
            .is_some_and(|it| it.contains("The worst are c1 (100 of 100), c6"))
    };
    wait_until("the storm names it", PATIENCE, async || fleet.alerts().await?.into_iter().find(names_it))
        .await?;
    crate::small_fleet::let_alertmanager_settle().await;
    assert_eq!(fleet.count("/on-call"), notifications);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_decimals_for_a_key_are_refused_while_its_page_is_open() -> Result<()> {
    let config = |name, decimals| {
        format!(
            "fields = {{ x.type = 'number', v = {{ type = 'number', decimals = {decimals} }} }}
            rule = [{{ name = '{name}', value = 'mean(x)', above = 10, by = ['v'] }}]"
        )
    };
    let fleet = SmallFleet::start(Spec::new(BINARY, config("r", 1), 1), &[]).await?;
    let client = crate::harness::client(&fleet.cluster.urls(safezone_lab::cluster::Role::Coordinator));
    fleet.send(0, r#"{"v": 1.5, "x": 100}"#.to_owned()).await?;
    fleet.until("/v1/rules/r/group?v=1.5", |it| it["incident"]["state"] == "open").await?;
    for (decimals, is_dry_run) in [(2, true), (2, false), (0, false)] {
        let refusal = format!("{:#}", client.apply(&config("r", decimals), is_dry_run).await.unwrap_err());
        assert!(
            refusal.contains("other `decimals` for v would page the open incidents of r again"),
            "{refusal}"
        );
    }
    client.apply(&config("renamed", 2), true).await?;
    fleet.send(0, r#"{"v": 1.5, "x": -100}"#.to_owned()).await?;
    let is_taken = async || client.apply(&config("r", 2), false).await.ok();
    wait_until("the edit is taken once the page has ended", PATIENCE, is_taken).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edit_warns_if_it_restarts_a_wait() -> Result<()> {
    let config = CONFIG.replace("above", "for = '1m', above");
    let fleet = SmallFleet::start(Spec::new(BINARY, &config, 1), &[]).await?;
    fleet.send(0, requests("acme", 502, 100)).await?;
    fleet.until("/v1/rules/errors/groups?show=pending", |list| list["total"] == 1).await?;
    let file = fleet.cluster.dir().join("edited.toml");
    let warned = |old, new| {
        std::fs::write(&file, config.replace(old, new))?;
        warnings(&fleet, &["rules", "apply", "--dry-run", file.to_str().unwrap()])
    };
    assert_eq!(warned("1m", "2m")?, "");
    assert!(warned("0.05", "0.08")?.contains("starts the wait of `for` again, for 1 pending alert"));
    Ok(())
}

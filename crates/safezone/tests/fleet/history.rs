//! What can be looked at afterward: charts, metrics, and who changed what.

use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use safezone_lab::cluster::{Node, Role, Spec, wait_until};
use serde_json::{Value, json};

use crate::harness::{BINARY, on_etcd};
use crate::pages::chain::{PATIENCE, spawn};
use crate::small_fleet::SmallFleet;

const CONFIG: &str = "lease = '2s'\n[fields]\nx = { type = 'number' }\n\
    [[rule]]\nname = 'high'\nvalue = 'mean(x)'\nabove = 10\n\
    [[rule]]\nname = 'calm'\nvalue = 'mean(x)'\nabove = 1000000\n\
    [[rule]]\nname = 'regions'\nvalue = 'mean(x)'\nabove = 10\nby = ['site.region']\n";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn charts_and_edits_survive_the_loss_of_every_coordinator() -> Result<()> {
    for spec in [Spec::new(BINARY, CONFIG, 1), on_etcd(Spec::new(BINARY, CONFIG, 1))] {
        let mut fleet = SmallFleet::start(spec, &[("--user-header", "X-Forwarded-User")]).await?;
        for (url, region) in fleet.cluster.urls(Role::Coordinator).iter().zip(["a", "b", "c"]) {
            let request =
                fleet.cluster.http().post(format!("{url}/v1/sites")).header("x-forwarded-user", "alice");
            request
                .json(&json!({"label": {"site-0": {"region": region}}}))
                .send()
                .await?
                .error_for_status()?;
        }
        let has = |series: &Value, value| {
            series["exact"].as_array().unwrap().iter().any(|point| point["value"] == value)
        };
        fleet.send(0, "{\"x\": 50}\n").await?;
        fleet.until("/v1/rules/high/series", |series| has(series, 50.0)).await?;
        fleet.send(0, "{\"x\": -50}\n").await?;
        let recovered = fleet.until("/v1/rules/high", |status| status["status"] == "SAFE").await?;
        let saved = recovered["cut_tick"].as_u64().unwrap() + 70;
        fleet.until("/v1/rules/high", |status| status["checked_through_tick"].as_u64() > Some(saved)).await?;

        let coordinators = fleet.cluster.nodes(Role::Coordinator);
        coordinators.iter().for_each(|&node| fleet.cluster[node].kill());
        coordinators.iter().try_for_each(|&node| fleet.cluster.spawn(node))?;
        fleet.cluster.ready().await?;
        for &node in &coordinators {
            let series = fleet.cluster.get(node, "/v1/rules/high/series").await.unwrap();
            assert!(has(&series, 50.0), "{series}");
        }
        let edits = fleet.until("/v1/edits", |_| true).await?;
        let users: Vec<_> = edits.as_array().unwrap().iter().map(|edit| &edit["author"]["user"]).collect();
        assert_eq!(users, vec!["alice"; coordinators.len()]);
    }
    Ok(())
}

async fn start_prometheus(fleet: &mut SmallFleet) -> Result<String> {
    let targets: Vec<_> =
        fleet.cluster.urls(Role::Coordinator).iter().map(|url| url.replace("http://", "")).collect();
    let job = json!({"job_name": "safezone-coordinator", "scrape_interval": "1s", "static_configs": [{"targets": targets}]});
    std::fs::write(fleet.cluster.dir().join("prometheus.yml"), json!({"scrape_configs": [job]}).to_string())?;
    let address = fleet.cluster.free_address()?;
    let mut prometheus = Command::new("prometheus");
    prometheus.args(["--config.file=prometheus.yml", "--storage.tsdb.path=samples"]);
    spawn(&fleet.cluster, "prometheus", prometheus.arg(format!("--web.listen-address={address}")))?;
    Ok(format!("http://{address}/api/v1/query"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_query_of_the_grafana_dashboard_has_an_answer_on_a_real_prometheus() -> Result<()> {
    let mut fleet = SmallFleet::start(on_etcd(Spec::new(BINARY, CONFIG, 2)), &[]).await?;
    let prometheus = start_prometheus(&mut fleet).await?;
    let http = fleet.cluster.http().clone();
    let values = async |query: &str| -> Option<Vec<f64>> {
        let answer: Value =
            http.get(&prometheus).query(&[("query", query)]).send().await.ok()?.json().await.ok()?;
        assert_eq!(answer["status"], "success", "{query}: {answer}");
        answer["data"]["result"]
            .as_array()?
            .iter()
            .map(|series| series["value"][1].as_str()?.parse().ok())
            .collect()
    };
    let expect = async |query: &str, expected: f64| {
        wait_until(&format!("{query} is {expected}"), PATIENCE, async || {
            (values(query).await? == [expected]).then_some(())
        })
        .await
    };
    fleet.command(&["sites", "label", "site-0", "region=eu"]);
    fleet.send(0, "{\"x\": 1}\n").await?;
    expect("max(safezone_rule_value{rule='calm'})", 1.0).await?;

    // This rule stays far from its limit, so nothing makes the leader take a cut for it.
    fleet.send(0, "{\"x\": 99}\n").await?;
    expect("max(safezone_rule_value{rule='calm'})", 50.0).await?;
    fleet.cluster[Node::Site(1)].kill();
    expect("max(safezone_rule_partial_value{rule='high'})", 50.0).await?;

    let dashboard: Value = serde_json::from_str(include_str!("../../../../deploy/grafana/safezone.json"))?;
    let known = [
        ("Rules firing", 1.0),
        ("Across on the data at hand", 1.0),
        ("Groups firing", 1.0),
        ("Rules pending", 0.0),
        ("Sites missing", 1.0),
        ("Coordinators serving", 3.0),
        ("Sites that are away", 1.0),
        ("Status", 3.0),
    ];
    for panel in dashboard["panels"].as_array().unwrap() {
        let known = known.iter().find(|(title, _)| panel["title"] == *title);
        for target in panel["targets"].as_array().unwrap() {
            let rule = if panel["title"] == "Groups" { "regions" } else { "high" };
            let query =
                target["expr"].as_str().unwrap().replace("$rule", rule).replace("$__rate_interval", "1m");
            let has_answer = async || values(&query).await.filter(|values| !values.is_empty());
            wait_until(&format!("{query} has an answer"), Duration::from_secs(10), has_answer).await?;
            if let Some((_, expected)) = known {
                expect(&query, *expected).await?;
            }
        }
    }
    Ok(())
}

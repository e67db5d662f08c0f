//! What the API, the metrics and the commands show is true of the data behind it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::{Value, json};

use crate::harness::{BINARY, audit, client, on_etcd};

const COORDINATOR: Node = Node::Coordinator(0);
const PATIENCE: Duration = Duration::from_secs(60);

fn config(decimals: u32, by: &str) -> String {
    format!(
        "lease = '4s'\ntime_field = 'time'\nmax_age = '30s'\nfields.x = {{ type = 'number', decimals = {decimals} }}
        fields.v = {{ type = 'number', decimals = 2 }}\nrule = [{{ name = 'r', value = 'mean(x)', above = 10, by = [{by}] }}]"
    )
}

async fn send(cluster: &Cluster, site: usize, records: Value) -> Result<()> {
    let post = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
    Ok(post.json(&records).send().await?.error_for_status().map(drop)?)
}

/// Waits until a part of an answer is as expected, and gives the whole.
pub async fn until(
    cluster: &Cluster,
    path: &str,
    pointer: &str,
    expected: impl Into<Value>,
) -> Result<Value> {
    let expected = expected.into();
    let holds =
        async || cluster.get(COORDINATOR, path).await.filter(|it| it.pointer(pointer) == Some(&expected));
    wait_until(&format!("{pointer} of {path} is {expected}"), PATIENCE, holds).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_that_joins_regions_of_different_ticks_passes_its_audit() -> Result<()> {
    // The regions' ticks differ if one's round ends before the other's. A site that is far away sees to that.
    let round_trips = vec![Duration::ZERO, Duration::from_millis(200)];
    let cluster =
        Cluster::start(Spec { round_trips, ..Spec::new(BINARY, config(0, "'v', 'site.name'"), 2) }).await?;
    let mut turn = 0;
    let joins_ticks = async || {
        turn += 1;
        let (x, status) = if turn % 2 == 1 { (1000 * turn, "FIRING") } else { (-1000 * turn, "SAFE") };
        send(&cluster, 1, json!([{"x": 0, "v": 1}])).await.unwrap();
        send(&cluster, 0, json!([{"x": x, "v": 1}])).await.unwrap();
        let epoch = until(&cluster, "/v1/rules/r", "/status", status).await.unwrap()["epoch"].as_u64()?;
        audit(&cluster, epoch);
        let cut = cluster.get(COORDINATOR, &format!("/v1/cuts/{epoch}")).await?;
        cut["sites"].as_array()?.iter().any(|site| site["tick"].is_u64()).then_some(())
    };
    wait_until("a cut joins two ticks", 2 * PATIENCE, joins_ticks).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_knows_of_late_input_from_a_sites_first_report() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY, config(0, ""), 1)).await?;
    cluster[COORDINATOR].kill();
    send(&cluster, 0, json!([{"x": 1}, {"x": 1}, {"x": 1, "time": 1_000_000_000}])).await?;
    cluster.restart(COORDINATOR).await?;
    until(&cluster, "/v1/coverage", "/late_sites/0", "site-0").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_that_lacks_a_site_is_called_partial() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY, config(0, ""), 2)).await?;
    send(&cluster, 0, json!([{"x": 1}])).await?;
    let whole = until(&cluster, "/v1/rules/r", "/status", "SAFE").await?["cut_tick"].take();
    cluster[Node::Site(1)].kill();
    until(&cluster, "/v1/rules/r", "/reason_code", "missing_sites").await?;
    send(&cluster, 0, json!([{"x": 99}])).await?;
    let partial = until(&cluster, "/v1/rules/r", "/partial/across", true).await?["cut_tick"].as_u64();
    let exact: Value = client(&cluster.urls(Role::Coordinator)).ask("/v1/rules/r/exact").await?;
    assert_eq!(exact["partial"], true);
    let is_charted = async || {
        let ticks =
            cluster.get(COORDINATOR, "/v1/rules/r/series").await?["partial_ticks"].as_array().cloned();
        ticks.filter(|ticks| ticks.iter().any(|tick| tick.as_u64() >= partial))
    };
    assert!(!wait_until("the chart has a partial cut", PATIENCE, is_charted).await?.contains(&whole));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_number_finds_its_group_however_it_is_spelled_and_no_series_comes_twice_in_a_switch() -> Result<()>
{
    let cluster = Cluster::start(Spec::new(BINARY, config(0, "'v'"), 1)).await?;
    send(&cluster, 0, json!([{"x": 99, "v": 1.5}])).await?;
    for list in ["/v1/rules/r/groups", "/v1/incidents"] {
        until(&cluster, &format!("{list}?group.v=1.5"), "/total", 1).await?;
    }
    let applied = client(&cluster.urls(Role::Coordinator)).apply(&config(1, "'v'"), false).await?;
    assert_eq!(applied.switches.len(), 1);
    let mut counts_of_rounds = BTreeSet::new();
    let has_gone_on = async || {
        let page = cluster.http().get(format!("{}/metrics", cluster.url(COORDINATOR))).send().await.ok()?;
        let (page, mut seen) = (page.text().await.ok()?, BTreeSet::new());
        for (series, value) in
            page.lines().filter(|it| !it.starts_with('#')).filter_map(|it| it.rsplit_once(' '))
        {
            assert!(seen.insert(series), "{series} comes twice");
            counts_of_rounds.extend(series.starts_with("safezone_rounds_closed").then(|| value.to_owned()));
        }
        (counts_of_rounds.len() >= 3).then_some(())
    };
    wait_until("more rounds close", PATIENCE, has_gone_on).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_path_or_method_is_refused_in_json() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY, config(0, ""), 1)).await?;
    for (node, known) in [(COORDINATOR, "/v1/rules"), (Node::Site(0), "/v1/records")] {
        for (path, status) in [("/v1/nothing", 404), (known, 405)] {
            let answer = cluster.http().patch(format!("{}{path}", cluster.url(node))).send().await?;
            assert_eq!(
                (answer.status().as_u16(), answer.headers().contains_key("allow")),
                (status, status == 405)
            );
            assert!(answer.json::<Value>().await?["error"].is_string());
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_fills_the_hole_that_a_short_pause_leaves_in_its_chart() -> Result<()> {
    let cluster = Cluster::start(on_etcd(Spec::new(BINARY, config(0, ""), 1))).await?;
    send(&cluster, 0, json!([{"x": 0}])).await?;
    let leader = cluster.leader().await.unwrap();
    let [leader, standby] = [leader, (leader + 1) % 3].map(Node::Coordinator);
    let until_charted = async |cluster: &Cluster, node, value: f64| {
        let has_it = async || {
            let series = cluster.get(node, "/v1/rules/r/series").await?;
            series["exact"].as_array()?.iter().any(|point| point["value"] == value).then_some(())
        };
        wait_until(&format!("{node:?} has {value} in its chart"), PATIENCE, has_it).await
    };
    until_charted(&cluster, standby, 0.0).await?;
    cluster[standby].pause();
    for (x, mean) in [(100, 50.0), (-97, 1.0)] {
        send(&cluster, 0, json!([{"x": x}])).await?;
        until_charted(&cluster, leader, mean).await?;
    }
    cluster[standby].resume();
    until_charted(&cluster, standby, 50.0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_ends_the_incident_of_a_rule_that_gains_a_by() {
    let cluster = Cluster::start(Spec::new(BINARY, config(0, ""), 1)).await.unwrap();
    send(&cluster, 0, json!([{"x": 99, "v": 1}])).await.unwrap();
    until(&cluster, "/v1/rules/r", "/status", "FIRING").await.unwrap();
    client(&cluster.urls(Role::Coordinator)).apply(&config(0, "'site.name'"), false).await.unwrap();
    until(&cluster, "/v1/incidents?state=ended", "/total", 1).await.unwrap();
    let changes = until(&cluster, "/v1/rules/r/history", "/0/rule", "r").await.unwrap();
    let is_ended = changes.as_array().unwrap().iter().any(|change| change["incident"]["state"] == "ended");
    assert!(is_ended, "no change ends the incident");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_event_ends_the_incident_of_a_rule_that_is_removed() {
    let cluster = Cluster::start(Spec::new(BINARY, config(0, ""), 1)).await.unwrap();
    send(&cluster, 0, json!([{"x": 99, "v": 1}])).await.unwrap();
    let firing = until(&cluster, "/v1/rules/r", "/status", "FIRING").await.unwrap();
    let other = config(0, "").replace("name = 'r'", "name = 'other'");
    client(&cluster.urls(Role::Coordinator)).apply(&other, false).await.unwrap();
    until(&cluster, "/v1/incidents?state=ended", "/total", 1).await.unwrap();
    let request = cluster.http().get(format!("{}/v1/events", cluster.url(COORDINATOR)));
    let mut stream = request.header("last-event-id", firing["epoch"].to_string()).send().await.unwrap();
    let mut text = String::new();
    // A comment comes once there is nothing else to send.
    while !text.ends_with(":\n") {
        text += str::from_utf8(&stream.chunk().await.unwrap().unwrap()).unwrap();
    }
    assert!(text.contains(r#""state":"ended""#), "no event ends the incident");
    assert!(text.contains(r#""reason_code":"rule_removed""#), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_label_takes_the_last_site_of_an_incident_only_if_that_is_meant_and_then_ends_it() -> Result<()> {
    let rules = config(0, "").replace("above = 10", "above = 10, sites = \"region == 'eu'\"");
    let cluster = Cluster::start(Spec::new(BINARY, rules, 1)).await?;
    let label = async |region: &str, end_incidents: bool| {
        let change = json!({"label": {"site-0": {"region": region}}, "end_incidents": end_incidents});
        client(&cluster.urls(Role::Coordinator)).change_fleet(&serde_json::from_value(change).unwrap()).await
    };
    for region in ["eu", "ue", "eu"] {
        label(region, false).await?;
    }
    send(&cluster, 0, json!([{"x": 99, "v": 1}])).await?;
    until(&cluster, "/v1/incidents?state=open", "/total", 1).await?;
    let refusal = label("ue", false).await.map(drop).expect_err("the label was taken");
    assert!(format!("{refusal:#}").contains("--end-incidents"), "{refusal:#}");
    until(&cluster, "/v1/sites", "/sites/0/labels/region", "eu").await?;
    label("us", true).await?;
    until(&cluster, "/v1/incidents?state=ended", "/total", 1).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_looked_up_value_names_a_site_that_is_away_on_maintenance() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY, config(0, "'v'"), 2)).await?;
    for site in [0, 1] {
        send(&cluster, site, json!([{"x": 1, "v": 1}, {"x": 20 + 20 * site, "v": 2}])).await?;
    }
    let change = json!({"maintenance": {"site-1": {"for_ms": 3_600_000, "reason": ""}}});
    until(&cluster, "/v1/rules/r", "/status", "FIRING").await?;
    client(&cluster.urls(Role::Coordinator)).change_fleet(&serde_json::from_value(change)?).await?;
    cluster[Node::Site(1)].kill();
    let lacking = async |v: u32, value: f64| {
        let post = cluster.http().post(format!("{}/v1/rules/r/group/value?v={v}", cluster.url(COORDINATOR)));
        let latest = post.send().await.ok()?.json::<Value>().await.ok()?["latest"].take();
        (latest["value"] == value).then(|| latest["lacking_sites"].clone())
    };
    for (v, value) in [(2, 20.0), (1, 1.0)] {
        let named = wait_until("the value is known", PATIENCE, async || lacking(v, value).await).await?;
        assert_eq!(named, json!(["site-1"]));
    }
    Ok(())
}

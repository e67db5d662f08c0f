//! What readers are told, and what they can do to a coordinator.

use std::fs::{self, File};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::Router;
use axum::http::Uri;
use safezone_coordinator::client::Event;
use safezone_coordinator::json::{RuleStatus, State};
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{BINARY, client, on_etcd};
use crate::small_fleet::SmallFleet;

const COORDINATOR: Node = Node::Coordinator(0);
const PATIENCE: Duration = Duration::from_secs(30);
const FIELDS: &str = "lease = '2s'\n[fields]\nx = { type = 'number' }\nhost = { type = 'string' }\n\
                      version = { type = 'number', decimals = 2 }\norigin = { type = 'category', values = ['east'] }\n";

fn rule(name: &str, more: &str) -> String {
    format!("[[rule]]\nname = '{name}'\nvalue = 'mean(x)'\nabove = 10\n{more}\n")
}

async fn start(rules: &[String], sites: usize, flags: &[(&str, &str)]) -> Result<SmallFleet> {
    SmallFleet::start(Spec::new(BINARY, format!("{FIELDS}{}", rules.concat()), sites), flags).await
}

async fn change_fleet(cluster: &Cluster, change: Value) -> Result<()> {
    client(&cluster.urls(Role::Coordinator)).change_fleet(&serde_json::from_value(change)?).await?;
    Ok(())
}

/// Sends a record of a host, and waits for the status that it gives that host.
async fn bring(fleet: &SmallFleet, host: &str, x: i64, status: &str) -> Result<()> {
    fleet.send(0, json!({"host": host, "x": x}).to_string()).await?;
    fleet.until(&format!("/v1/rules/hosts/group?host={host}"), |it| it["status"] == status).await.map(drop)
}

#[tokio::test]
async fn a_group_is_looked_up_by_the_value_that_its_records_count_under() -> Result<()> {
    let fleet = start(&[rule("r", "by = ['origin', 'version']")], 1, &[]).await?;
    fleet.send(0, r#"{"origin": "north", "version": 1.5, "x": 99}"#).await?;
    fleet.until("/v1/rules/r", |it| it["status"] == "FIRING").await?;
    let look_up = |query: &str| {
        fleet
            .cluster
            .http()
            .get(format!("{}/v1/rules/r/group?{query}", fleet.cluster.url(COORDINATOR)))
            .send()
    };
    let status = fleet.until("/v1/rules/r/group?origin=north&version=1.5", |_| true).await?;
    assert_eq!(status["status"], "FIRING");
    assert_eq!(status["group"], json!({"origin": "other", "version": "1.50"}));
    for query in ["origin=&version=1.5", "origin=east&version=v1"] {
        assert_eq!(look_up(query).await?.status(), 400, "{query}");
    }
    Ok(())
}

#[tokio::test]
async fn a_stream_that_reconnects_replays_no_incident_from_before_it_began() -> Result<()> {
    let mut fleet = start(&[rule("hosts", "by = ['host']")], 1, &[]).await?;
    bring(&fleet, "failing", 99, "FIRING").await?;
    bring(&fleet, "over", 99, "FIRING").await?;
    bring(&fleet, "over", -99, "SAFE").await?;
    let client = client(&fleet.cluster.urls(Role::Coordinator));
    let mut events = client.events(None);
    events.next().await?;
    fleet.cluster.restart(COORDINATOR).await?;
    bring(&fleet, "new", 99, "FIRING").await?;
    loop {
        let Event::Change(change) = events.next().await? else { continue };
        match change.group.get("host").map(String::as_str) {
            Some("new") => return Ok(()),
            host => assert_ne!(host, Some("over")),
        }
    }
}

#[tokio::test]
async fn watch_says_which_groups_recovered_in_a_gap_of_the_history() -> Result<()> {
    let mut fleet = start(&[rule("hosts", "by = ['host']")], 1, &[("--retain-changes", "1")]).await?;
    bring(&fleet, "a", 99, "FIRING").await?;
    let output = fleet.cluster.dir().join("watch.json");
    let mut watch = Command::new(BINARY);
    watch.args(["watch", "--json", "--url", fleet.cluster.url(COORDINATOR)]).stdout(File::create(&output)?);
    let pid = fleet.cluster.group().spawn(&mut watch)?.id().to_string();
    let shows = async |state| {
        let printed = fs::read_to_string(&output).ok()?;
        let mut statuses = printed.lines().filter_map(|line| serde_json::from_str::<RuleStatus>(line).ok());
        statuses.rfind(|it| it.group.values().eq(["a"])).filter(|last| last.status == state)
    };
    wait_until("the host is shown firing", PATIENCE, async || shows(State::Firing).await).await?;

    Command::new("kill").args(["-STOP", &pid]).status()?;
    fleet.cluster.restart(COORDINATOR).await?;
    bring(&fleet, "a", -99, "SAFE").await?;
    bring(&fleet, "b", 99, "FIRING").await?;
    bring(&fleet, "c", 99, "FIRING").await?;
    Command::new("kill").args(["-CONT", &pid]).status()?;
    wait_until("it is shown safe", PATIENCE, async || shows(State::Safe).await).await?;
    let has_the_rest = async || fs::read_to_string(&output).ok().filter(|it| it.contains(r#""host":"c""#));
    let printed = wait_until("the others are shown", PATIENCE, has_the_rest).await?;
    let statuses = printed.lines().filter_map(|line| serde_json::from_str::<RuleStatus>(line).ok());
    assert!(statuses.map(|it| it.epoch).is_sorted(), "{printed}");
    Ok(())
}

#[tokio::test]
async fn grafana_counts_a_region_that_fires_and_a_wait_that_goes_on_while_a_site_is_missing() -> Result<()> {
    let mut fleet = start(&[rule("each", "by = ['site.name']"), rule("slow", "for = '10m'")], 2, &[]).await?;
    fleet.cluster[Node::Site(1)].kill();
    fleet.until("/v1/rules/slow", |it| it["reason_code"] == "missing_sites").await?;
    fleet.send(0, r#"{"x": 99}"#).await?;
    fleet.until("/v1/rules/slow", |it| it["partial"]["pending_since_tick"].is_u64()).await?;
    fleet.until("/v1/rules/each/group?site.name=site-0", |it| it["status"] == "FIRING").await?;
    let url = format!("{}/metrics", fleet.cluster.url(COORDINATOR));
    let scrape = async || {
        let metrics = fleet.cluster.http().get(&url).send().await.ok()?.text().await.ok()?;
        metrics.contains("safezone_rule_status{").then_some(metrics)
    };
    let metrics = wait_until("the rules have metrics", PATIENCE, scrape).await?;

    let samples = metrics
        .lines()
        .filter(|line| line.starts_with("safezone_rule"))
        .filter_map(|line| line.rsplit_once(' '));
    let series = Vec::from_iter(samples.map(|(series, values)| json!({"series": series, "values": values})));
    let dashboard: Value = serde_json::from_str(include_str!("../../../../deploy/grafana/safezone.json"))?;
    let shows_one = |title: &str| {
        let panel =
            dashboard["panels"].as_array().unwrap().iter().find(|panel| panel["title"] == title).unwrap();
        json!({"expr": panel["targets"][0]["expr"], "exp_samples": [{"labels": "{}", "value": 1}]})
    };
    let queries = ["Rules firing", "Rules pending"].map(shows_one);
    let file = fleet.cluster.dir().join("panels.yml");
    let test = json!({"interval": "1m", "input_series": series, "promql_expr_test": queries});
    fs::write(&file, json!({"tests": [test]}).to_string())?;
    crate::operations::passes(Command::new("promtool").args(["test", "rules"]).arg(file))
}

#[tokio::test]
async fn a_crowd_that_asks_about_every_site_under_every_rule_delays_no_alert() -> Result<()> {
    let calm =
        (0..99).map(|nth| format!("[[rule]]\nname = 'r{nth}'\nvalue = 'mean(x)'\nabove = 1e{}\n", nth + 9));
    let fleet =
        start(&Vec::from_iter(calm.chain([rule("r", "sites = \"name == 'site-0'\"")])), 1, &[]).await?;
    let far = Vec::from_iter((0..799).map(|nth| format!("far-{nth}")));
    let leave = |name: &String| (name.clone(), json!({"for_ms": 3_600_000, "reason": ""}));
    let away = Value::Object(far.iter().map(leave).collect());
    change_fleet(&fleet.cluster, json!({"add": far, "maintenance": away})).await?;
    fleet.send(0, r#"{"x": 1}"#).await?;
    let calm = fleet.until("/v1/rules/r", |it| it["status"] == "SAFE").await?;
    let client = client(&fleet.cluster.urls(Role::Coordinator));
    let mut events = client.events(calm["epoch"].as_u64());

    let mut crowd = Vec::new();
    for _ in 0..900 {
        crowd.push(TcpStream::connect(fleet.cluster.url(COORDINATOR).trim_start_matches("http://")).await?);
    }
    for reader in &mut crowd {
        reader.write_all("GET /v1/coverage HTTP/1.1\r\nHost: x\r\n\r\n".repeat(20).as_bytes()).await?;
    }
    fleet.send(0, r#"{"x": 99}"#).await?;
    let crossed = Instant::now();
    while !matches!(events.next().await?, Event::Change(it) if it.rule == "r" && it.status == State::Firing) {
    }
    assert!(crossed.elapsed() < Duration::from_secs(3), "it took {:?}", crossed.elapsed());
    Ok(())
}

#[tokio::test]
async fn a_region_that_is_wholly_missing_does_not_age_the_evidence_of_the_rest() -> Result<()> {
    let mut fleet = start(&[rule("r", "by = ['host', 'site.name']")], 2, &[]).await?;
    let calm = fleet.until("/v1/rules/r", |it| it["status"] == "SAFE").await?;
    fleet.cluster[Node::Site(1)].kill();
    fleet.until("/v1/rules/r", |it| it["missing_sites"] == json!(["site-1"])).await?;
    let is_newer = |it: &Value| it["checked_through_tick"].as_u64() > calm["checked_through_tick"].as_u64();
    let later =
        |it: &Value| it["checked_through_tick"].as_u64() > it["cut_tick"].as_u64().map(|tick| tick + 10);
    fleet.until("/v1/rules/r", |it| is_newer(it) && later(it)).await.map(drop)
}

#[tokio::test]
async fn a_restart_does_not_pass_for_new_input() -> Result<()> {
    let mut fleet = start(&[rule("r", "")], 1, &[("--input-stopped-after", "4s")]).await?;
    fleet.send(0, r#"{"x": 1}"#).await?;
    fleet.send(0, "not a record").await?;
    // A site saves its state every 5 s. Its count of rejected records tells its two processes apart.
    fleet
        .until("/v1/sites/site-0", |it| {
            it["input"]["rejected"] == 1 && it["input"]["idle_ms"].as_u64() > Some(10_000)
        })
        .await?;
    fleet.cluster.restart(Node::Site(0)).await?;
    let restarted = fleet.until("/v1/sites/site-0", |it| it["input"]["rejected"] == 0).await?;
    assert_eq!(restarted["input"]["state"], "stopped");
    Ok(())
}

#[tokio::test]
async fn a_standby_holds_no_body_for_a_reader() -> Result<()> {
    let cluster = Cluster::start(on_etcd(Spec::new(BINARY, format!("{FIELDS}{}", rule("r", "")), 1))).await?;
    let standby = Node::Coordinator((cluster.leader().await? + 1) % 3);
    let answered = async || {
        let mut reader = TcpStream::connect(cluster.url(standby).trim_start_matches("http://")).await.ok()?;
        reader
            .write_all(b"GET /v1/sites HTTP/1.1\r\nHost: x\r\nContent-Length: 2000000\r\n\r\n")
            .await
            .ok()?;
        let mut status = [0; 12];
        reader.read_exact(&mut status).await.ok()?;
        status.ends_with(b"200").then_some(())
    };
    wait_until("it answers without waiting for the body", PATIENCE, answered).await
}

#[tokio::test]
async fn a_crowd_that_asks_about_silences_puts_one_question_at_a_time_to_alertmanager() -> Result<()> {
    let (listener, most) = (TcpListener::bind("127.0.0.1:0").await?, Arc::new(AtomicUsize::new(0)));
    let (url, open, seen) =
        (format!("http://{}", listener.local_addr()?), Arc::new(AtomicUsize::new(0)), most.clone());
    let list = async move |uri: Uri| {
        if uri.query().is_some_and(|query| query.contains("active=false") && query.contains("acme")) {
            seen.fetch_max(open.fetch_add(1, Ordering::SeqCst) + 1, Ordering::SeqCst);
            tokio::time::sleep(Duration::from_millis(20)).await;
            open.fetch_sub(1, Ordering::SeqCst);
        }
        "[]"
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(list)).into_future());
    let config = format!("{FIELDS}{}", rule("hosts", "by = ['host']"));
    let mut cluster = Cluster::lay_out(Spec::new(BINARY, config, 1))?;
    cluster[COORDINATOR].entry.flag("--alertmanager", url);
    cluster.launch().await?;
    let ask = |_| cluster.get(COORDINATOR, "/v1/rules/hosts/group/silence?host=acme");
    let answers = futures::future::join_all((0..100).map(ask)).await;
    assert!(answers.iter().flatten().any(|answer| answer["silenced"] == false));
    assert!(most.load(Ordering::SeqCst) <= 2, "{most:?} at once");
    Ok(())
}

#[tokio::test]
async fn crowds_that_wait_for_no_turn_delay_no_alert_while_many_groups_fire_or_wait() -> Result<()> {
    let keyed = |name, more| rule(name, &format!("by = ['host']\nmax_groups = 20000\n{more}"));
    let rules = [rule("r", "where = \"origin == 'east'\""), keyed("hosts", ""), keyed("slow", "for = '10m'")];
    let config = format!("{FIELDS}{}", rules.concat()).replace("lease = '2s'", "");
    let cluster = Cluster::start(Spec::new(BINARY, config, 1)).await?;
    let send = async |lines: String| {
        cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0)))).body(lines).send().await
    };
    let until = async |path: &str, wanted: &dyn Fn(&Value) -> bool| {
        wait_until(path, 2 * PATIENCE, async || cluster.get(COORDINATOR, path).await.filter(wanted)).await
    };
    send(r#"{"origin": "east", "x": 1}"#.into()).await?;
    let first = until("/v1/rules/r", &|it| it["status"] == "SAFE").await?;
    send((0..20_000).map(|nth| format!("{}\n", json!({"host": nth.to_string(), "x": 99}))).collect()).await?;
    let has_all = |it: &Value| {
        it["rules"][1]["groups"]["firing"] == 20_000 && it["rules"][2]["groups"]["pending"] == 20_000
    };
    until("/v1/rules", &has_all).await?;
    let last = until("/v1/rules/r", &|_| true).await?;
    assert_eq!(last["status"], "SAFE");

    let address = cluster.url(COORDINATOR).trim_start_matches("http://");
    let replay = format!("/v1/events?groups=false HTTP/1.1\r\nLast-Event-ID: {}", first["epoch"]);
    let mut crowd = Vec::new();
    for request in ["/v1/rules/slow HTTP/1.1", "/openapi.json HTTP/1.1", "/metrics HTTP/1.1", &replay] {
        for _ in 0..200 {
            crowd.push((TcpStream::connect(address).await?, format!("GET {request}\r\nHost: x\r\n\r\n")));
        }
    }
    for (reader, request) in &mut crowd {
        reader.write_all(request.repeat(100).as_bytes()).await?;
    }
    send(r#"{"origin": "east", "x": 99}"#.into()).await?;
    let crossed = Instant::now();
    until("/v1/rules/r", &|it| it["status"] == "FIRING").await?;
    assert!(crossed.elapsed() < Duration::from_secs(3), "it took {:?}", crossed.elapsed());
    Ok(())
}

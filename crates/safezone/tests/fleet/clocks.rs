//! Wall clocks that step, or are wrong from the start. No test here declares a fault for that, so nothing is excused.
#![cfg(target_os = "linux")]

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::Arc;

use safezone_coordinator::json::{RuleStatus, State};
use safezone_lab::bench::{Fault, Signal, Trial};
use safezone_lab::clock;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use safezone_lab::load::Format;
use safezone_lab::scenario::Traffic;
use serde_json::{Value, json};

use crate::harness::{
    BINARY, client, crossing_ms, is_certain, judge, lasting_crossings, lone, next_cut, replicated, safezone,
};
use crate::pages::chain::PATIENCE;

const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;

/// Lays out a cluster whose sites and coordinators each have a wall clock that [`set_clock`] can move.
pub fn lay_out(spec: Spec) -> Cluster {
    let mut cluster = Cluster::lay_out(spec).unwrap();
    give_clocks(&mut cluster);
    cluster
}

/// The same for a cluster that has been laid out. It takes effect at each node's next start.
pub fn give_clocks(cluster: &mut Cluster) {
    let (source, library) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fleet/clock.c"), cluster.dir().join("clock.so"));
    let compiled = Command::new("cc").args([source, "-shared", "-fPIC", "-ldl", "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());
    for node in [Role::Site, Role::Coordinator].map(|role| cluster.nodes(role)).concat() {
        set_clock(cluster, node, 0);
        let offset = format!("CLOCK_OFFSET={}", cluster[node].entry.data.with_extension("clock").display());
        cluster[node]
            .entry
            .argv
            .splice(..0, ["env".into(), format!("LD_PRELOAD={}", library.display()), offset]);
    }
}

pub fn set_clock(cluster: &Cluster, node: Node, offset_ms: i64) {
    let path = cluster[node].entry.data.with_extension("clock");
    let file = File::options().create(true).truncate(false).write(true).open(path).unwrap();
    file.write_all_at(&offset_ms.to_ne_bytes(), 0).unwrap();
}

async fn launch(mut cluster: Cluster, traffic: &Arc<Traffic>) -> Trial {
    cluster.launch().await.unwrap();
    let mut trial = Trial::over(cluster, Arc::clone(traffic), Format::Ndjson, &[]).unwrap();
    trial.run_until(trial.time_of(traffic.fill_ticks())).await.unwrap();
    trial
}

/// Steps one node's clock just before each crossing, and lets the recovery come before the next.
async fn no_step_costs_anything(mut trial: Trial, traffic: &Arc<Traffic>, node: Node) {
    let offsets_ms = [HOUR_MS, 0, -500, -YEAR_MS];
    for (nth, offset_ms) in offsets_ms.into_iter().enumerate() {
        trial.run_until(crossing_ms(&trial, traffic, nth) - 1000).await.unwrap();
        set_clock(&trial.cluster, node, offset_ms);
    }
    trial.run_until(crossing_ms(&trial, traffic, offsets_ms.len() - 1) + 4000).await.unwrap();
    let (report, _) = judge(trial).await;
    assert!(report.verdict.alert_delays_ms.len() >= offsets_ms.len(), "{report}");
}

#[tokio::test]
async fn no_step_of_the_leaders_clock_delays_an_alert() {
    let traffic = lasting_crossings(4);
    let trial = launch(lay_out(replicated(&traffic)), &traffic).await;
    let leader = Node::Coordinator(trial.cluster.leader().await.unwrap());
    no_step_costs_anything(trial, &traffic, leader).await;
}

#[tokio::test]
async fn no_step_of_a_lone_coordinators_clock_delays_an_alert() {
    let traffic = lasting_crossings(4);
    no_step_costs_anything(launch(lay_out(lone(&traffic)), &traffic).await, &traffic, Node::Coordinator(0))
        .await;
}

#[tokio::test]
async fn no_step_of_a_sites_clock_loses_a_batch_or_delays_an_alert() {
    let traffic = lasting_crossings(4);
    no_step_costs_anything(launch(lay_out(lone(&traffic)), &traffic).await, &traffic, Node::Site(1)).await;
}

/// The checker's own clock is right, so it finds nothing amiss only if the fleet's is too.
#[tokio::test]
async fn nodes_that_start_a_year_off_take_the_time_of_the_others() {
    let traffic = lasting_crossings(4);
    let cluster = lay_out(lone(&traffic));
    set_clock(&cluster, Node::Coordinator(0), YEAR_MS);
    set_clock(&cluster, Node::Site(0), YEAR_MS / 2);
    let mut trial = launch(cluster, &traffic).await;
    let first = next_cut(&trial, "the fleet agrees", is_certain).await;
    assert!(first.epoch / 1_000_000 <= clock::unix_ms() / 1000 + 1, "the term came from the wrong clock");

    for (fault, node) in
        [(Fault::Site(Signal::Kill, 1), Node::Site(1)), (Fault::Leader(Signal::Kill), Node::Coordinator(0))]
    {
        let active = trial.inject(fault).await.unwrap();
        set_clock(&trial.cluster, node, -YEAR_MS);
        trial.heal(active).await.unwrap();
        next_cut(&trial, "the node is back", |status: &RuleStatus| status.status == State::Firing).await;
    }
    judge(trial).await;
}

const MEAN_OF_X: &str = "lease = '2s'\nwindow = '5m'\n[fields]\nx = { type = 'number' }\n\
                         [[rule]]\nname = 'r'\nvalue = 'mean(x)'\nabove = 100\n";
const LONE: Node = Node::Coordinator(0);

async fn until(cluster: &Cluster, path: &str, wanted: impl Fn(&Value) -> bool) -> Value {
    wait_until(path, PATIENCE, async || cluster.get(LONE, path).await.filter(&wanted)).await.unwrap()
}

/// Three sites with right clocks, and a rule that is SAFE.
async fn calm_fleet() -> Cluster {
    let mut cluster = lay_out(Spec::new(BINARY, MEAN_OF_X, 3));
    cluster.launch().await.unwrap();
    let records = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0))));
    records.json(&json!([{"x": 1}])).send().await.unwrap();
    until(&cluster, "/v1/rules/r", |it| it["status"] == "SAFE").await;
    cluster
}

#[tokio::test]
async fn a_maintenance_lasts_as_long_as_was_asked_whatever_the_leaders_wall_clock_says() {
    let mut cluster = calm_fleet().await;
    for (site, offset_ms, for_ms) in [(1, HOUR_MS, 1000), (2, -HOUR_MS, 600_000)] {
        set_clock(&cluster, LONE, offset_ms);
        let change = json!({"maintenance": {format!("site-{site}"): {"for_ms": for_ms, "reason": ""}}});
        let change = serde_json::from_value(change).unwrap();
        client(&cluster.urls(Role::Coordinator)).change_fleet(&change).await.unwrap();
        cluster[Node::Site(site)].kill();
    }
    until(&cluster, "/v1/rules/r", |it| {
        it["missing_sites"] == json!(["site-1"]) && it["excluded_sites"] == json!(["site-2"])
    })
    .await;
}

/// The tick and kind of each point of a chart, oldest first. Which kind a second gets is up to the policy.
fn points(series: &Value) -> Vec<(u64, &'static str)> {
    let of_kind = |kind: &'static str| {
        series[kind].as_array().unwrap().iter().map(move |point| (point["tick"].as_u64().unwrap(), kind))
    };
    let mut points = Vec::from_iter(of_kind("exact").chain(of_kind("estimates")));
    points.sort_unstable();
    points
}

/// Those that are older than two saves. The leader saves its charts every 5 s.
fn saved_points(series: &Value) -> Vec<(u64, &'static str)> {
    let mut points = points(series);
    let newest = points.last().map_or(0, |(tick, _)| *tick);
    points.retain(|(tick, _)| newest > tick + 100);
    points
}

#[tokio::test]
async fn a_lone_coordinator_that_starts_days_ahead_makes_no_switch_and_keeps_its_charts() {
    let mut cluster = calm_fleet().await;
    let file = cluster.dir().join("edited.toml");
    std::fs::write(&file, MEAN_OF_X.replace('x', "y")).unwrap();
    safezone(&["rules", "apply", file.to_str().unwrap(), "--url", cluster.url(LONE)]);
    let has_switch = |config: &Value| config.to_string().contains("at_unix_ms");
    let version = until(&cluster, "/v1/config", has_switch).await["version"].take();
    let saved = saved_points(&until(&cluster, "/v1/rules/r/series", |it| saved_points(it).len() >= 3).await);

    let sites = cluster.nodes(Role::Site);
    sites.iter().for_each(|site| cluster[*site].pause());
    set_clock(&cluster, LONE, 48 * HOUR_MS);
    cluster.restart(LONE).await.unwrap();
    until(&cluster, "/v1/rules/r", |it| it["missing_sites"][2].is_string()).await;
    sites.iter().for_each(|site| cluster[*site].resume());
    until(&cluster, "/v1/rules/r", |it| it["missing_sites"] == json!([])).await;
    assert_eq!(until(&cluster, "/v1/config", |_| true).await["version"], version, "the switch was made");
    until(&cluster, "/v1/rules/r/series", |it| points(it).starts_with(&saved)).await;
}

#[tokio::test]
async fn the_only_site_that_is_up_is_heard_and_loses_nothing_whichever_of_two_clocks_is_wrong() {
    for (wrong, offset_ms) in
        [Node::Site(0), LONE].into_iter().flat_map(|it| [(it, 2 * HOUR_MS), (it, -2 * HOUR_MS)])
    {
        let mut cluster = lay_out(Spec::new(BINARY, MEAN_OF_X, 2));
        set_clock(&cluster, wrong, offset_ms);
        for node in [Node::Site(0), LONE] {
            cluster.restart(node).await.unwrap();
        }
        let records = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0))));
        records.json(&json!([{"x": 900}])).send().await.unwrap().error_for_status().unwrap();
        until(&cluster, "/v1/rules/r", |it| it["missing_sites"] == json!(["site-1"])).await;
        cluster.restart(Node::Site(1)).await.unwrap();
        let status = until(&cluster, "/v1/rules/r", |it| it["status"] == "FIRING").await;
        let checked_ms = status["checked_through_tick"].as_u64().unwrap() * 100;
        assert!(checked_ms.abs_diff(clock::unix_ms()) < 600_000, "the wrong clock has won");
    }
}

/// The site comes back on an empty disk, so nothing of its own says that its clock is wrong.
#[tokio::test]
async fn the_only_site_that_is_up_is_heard_although_its_clock_is_before_the_stores_last_time() {
    let mut cluster = calm_fleet().await;
    for node in [LONE, Node::Site(0), Node::Site(1), Node::Site(2)] {
        cluster[node].kill();
    }
    std::fs::remove_dir_all(&cluster[Node::Site(1)].entry.data).unwrap();
    set_clock(&cluster, Node::Site(1), -2 * HOUR_MS);
    for node in [Node::Site(1), LONE] {
        cluster.restart(node).await.unwrap();
    }
    let records = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(1))));
    records.json(&json!([{"x": 900}])).send().await.unwrap().error_for_status().unwrap();
    let status = until(&cluster, "/v1/rules/r", |it| it["partial"]["across"] == true).await;
    let changed_ms = status["changed_at_unix_ms"].as_u64().unwrap();
    assert!(changed_ms.abs_diff(clock::unix_ms()) < 600_000, "the wrong clock has won");
}

/// By the time that the only site guesses, the other's maintenance has yet to end.
#[tokio::test]
async fn a_guess_that_may_be_slow_revives_no_maintenance() {
    let mut cluster = lay_out(Spec::new(BINARY, MEAN_OF_X, 2));
    set_clock(&cluster, LONE, 2 * HOUR_MS);
    for node in [Node::Site(0), LONE] {
        cluster.restart(node).await.unwrap();
    }
    until(&cluster, "/v1/rules/r", |it| it["missing_sites"] == json!(["site-1"])).await;
    let change = json!({"maintenance": {"site-1": {"for_ms": HOUR_MS, "reason": ""}}});
    let change = serde_json::from_value(change).unwrap();
    client(&cluster.urls(Role::Coordinator)).change_fleet(&change).await.unwrap();
    let records = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0))));
    records.json(&json!([{"x": 900}])).send().await.unwrap().error_for_status().unwrap();
    let status = until(&cluster, "/v1/rules/r", |it| it["incident"].is_object()).await;
    assert_eq!(status["missing_sites"], json!(["site-1"]));
}

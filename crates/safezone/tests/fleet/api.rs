//! The coordinators' API and the commands on it, as a script would use them.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::Duration;

use safezone_coordinator::client::Event;
use safezone_coordinator::json::{Config, Cut, Exact, RuleStatus, Rules, Series, Sites, State, Traffic};
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::Value;

use crate::harness::{BINARY, client, on_etcd, safezone};

const PATIENCE: Duration = Duration::from_secs(30);
const CONFIG: &str = "window = '10m'\nlease = '2s'\n[fields]\nx = { type = 'number' }\n\
                      [[rule]]\nname = 'high'\nvalue = 'mean(x)'\nabove = 10\n";

const BY_REGION: &str = "[[rule]]\nname = 'regions'\nvalue = 'mean(x)'\nabove = 10\nby = ['site.region']\n";

async fn send(cluster: &Cluster, site: Node, x: i64) {
    let request = cluster.http().post(format!("{}/v1/records", cluster.url(site)));
    let request = request.header("content-type", "application/x-ndjson").body(format!("{{\"x\": {x}}}\n"));
    request.send().await.unwrap().error_for_status().unwrap();
}

async fn until(cluster: &Cluster, wanted: impl Fn(&RuleStatus) -> bool) -> RuleStatus {
    let client = client(&cluster.urls(Role::Coordinator));
    let probe = async || client.get("/v1/rules/high").await.ok().filter(&wanted);
    wait_until("the status is as wanted", PATIENCE, probe).await.unwrap()
}

/// Moves the mean to either side of the limit, `times` times in all, and gives the last change.
async fn swing(cluster: &Cluster, times: u32) -> RuleStatus {
    for swing in 0..times {
        send(cluster, Node::Site(0), 100 * (-3i64).pow(swing)).await;
        let state = if swing % 2 == 0 { State::Firing } else { State::Safe };
        until(cluster, |status| status.status == state).await;
    }
    until(cluster, |_| true).await
}

async fn code(cluster: &Cluster, path: &str, last_event_id: &str) -> u16 {
    let request = cluster.http().get(format!("{}{path}", cluster.url(Node::Coordinator(0))));
    request.header("last-event-id", last_event_id).send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn every_replica_serves_every_call() {
    let cluster = Cluster::start(on_etcd(Spec::new(BINARY, CONFIG, 3))).await.unwrap();
    send(&cluster, Node::Site(1), 0).await;
    until(&cluster, |status| status.status == State::Safe).await;
    let alert = swing(&cluster, 1).await;
    for url in cluster.urls(Role::Coordinator) {
        let client = client(&[url]);
        let cut: Cut = client.get(&format!("/v1/cuts/{}", alert.epoch)).await.unwrap();
        let batches: Vec<_> = cut.sites.iter().map(|site| (&*site.site, site.first, site.last)).collect();
        assert_eq!(
            batches,
            [("site-0", Some(1), Some(1)), ("site-1", Some(1), Some(1)), ("site-2", None, None)]
        );
        assert_eq!((cut.value.unwrap(), &*cut.movers[0].site), (50.0, "site-0"));

        let sites: Sites = client.get("/v1/sites").await.unwrap();
        assert_eq!(sites.sites[0].url.as_deref(), Some(cluster.url(Node::Site(0))));
        assert_eq!(sites.sites[0].log.as_ref(), Some(&cut.sites[0].log));

        let rules: Rules = client.get("/v1/rules").await.unwrap();
        assert_eq!((&*rules.rules[0].expression, rules.rules[0].above), ("mean(x)", Some(10.0)));
        let history: Vec<RuleStatus> = client.get("/v1/rules/high/history?limit=1").await.unwrap();
        assert_eq!(history.iter().map(|change| change.epoch).collect::<Vec<_>>(), [alert.epoch]);
        assert_eq!(client.get::<Config>("/v1/config/1").await.unwrap().source, CONFIG);
        assert_eq!(client.get::<Traffic>("/v1/traffic").await.unwrap().sites, 3);
        let series = async || client.get::<Series>("/v1/rules/high/series").await.ok();
        let sampled = async || series().await?.exact.pop().filter(|point| point.value == 50.0);
        wait_until("the alert's value is sampled", PATIENCE, sampled).await.unwrap();
    }
    let garbled = cluster.http().get(format!("{}/v1/cuts/latest", cluster.url(Node::Coordinator(0))));
    assert!(garbled.send().await.unwrap().json::<Value>().await.unwrap()["error"].is_string());
    for path in ["/v1/rules/low", "/v1/cuts/7", "/v1/config/2"] {
        assert_eq!(code(&cluster, path, "").await, 404, "{path}");
    }
}

#[tokio::test]
async fn every_path_in_the_openapi_document_is_served() {
    let cluster = Cluster::start(Spec::new(BINARY, format!("{CONFIG}{BY_REGION}"), 1)).await.unwrap();
    let epoch = swing(&cluster, 1).await.epoch.to_string();
    client(&cluster.urls(Role::Coordinator))
        .apply_table("owners", "customer\nacme".into(), false)
        .await
        .unwrap();
    let document = cluster.get(Node::Coordinator(0), "/openapi.json").await.unwrap();
    for (path, methods) in document["paths"].as_object().unwrap() {
        let path = match path.split_once("{name}") {
            Some(("/v1/sites/", _)) => "/v1/sites/site-0".into(),
            Some(("/v1/tables/", rest)) => format!("/v1/tables/owners{}", rest.replace("{key}", "acme")),
            Some((_, rest)) if rest.starts_with("/group") => {
                format!("/v1/rules/regions{rest}?site.region=eu")
            }
            _ => path.clone(),
        };
        let path = path.replace("{name}", "high").replace("{version}", "1").replace("{epoch}", &epoch);
        let expected = if methods.get("get").is_some() { 200 } else { 405 };
        assert_eq!(code(&cluster, &path, "").await, expected, "{path}");
    }
}

#[tokio::test]
async fn a_stream_resumes_exactly_or_gets_410() {
    let flags = vec!["--retain-changes=2".into()];
    let cluster =
        Cluster::start(Spec { coordinator_flags: flags, ..Spec::new(BINARY, CONFIG, 1) }).await.unwrap();
    let client = client(&cluster.urls(Role::Coordinator));
    let mut live = client.events(None);
    let mut changes = vec![live.next().await.unwrap()];
    swing(&cluster, 3).await;
    for _ in 0..3 {
        changes.push(live.next().await.unwrap());
    }
    let epoch =
        |event: &Event| if let Event::Change(change) = event { change.epoch } else { panic!("{event:?}") };

    let mut resumed = client.events(Some(epoch(&changes[1])));
    assert_eq!([resumed.next().await.unwrap(), resumed.next().await.unwrap()], changes[2..]);
    assert_eq!(code(&cluster, "/v1/events", &epoch(&changes[0]).to_string()).await, 410);
    assert_eq!(code(&cluster, "/v1/events", "yesterday").await, 400);
    assert_eq!(client.events(None).next().await.unwrap(), changes[3]);
}

/// A client has such an epoch if the store was emptied after the clocks had been ahead.
#[tokio::test]
async fn a_stream_from_an_epoch_that_the_store_has_not_reached_gets_410() {
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG, 1)).await.unwrap();
    let last = swing(&cluster, 1).await.epoch;
    let answer = async |epoch: u64| {
        let probe =
            async || Some(code(&cluster, "/v1/events", &epoch.to_string()).await).filter(|it| *it != 503);
        wait_until("the coordinator answers", PATIENCE, probe).await.unwrap()
    };
    assert_eq!((answer(last).await, answer((1 << 53) - 1).await), (200, 410));
}

#[tokio::test]
async fn a_stream_on_a_standby_rides_out_a_failover() {
    let mut cluster = Cluster::start(on_etcd(Spec::new(BINARY, CONFIG, 1))).await.unwrap();
    let leader = cluster.leader().await.unwrap();
    let url = format!("{}/v1/events", cluster.url(Node::Coordinator((leader + 2) % 3)));
    let mut stream = cluster.http().get(url).send().await.unwrap();
    cluster[Node::Coordinator(leader)].kill();
    send(&cluster, Node::Site(0), 100).await;

    let mut text = String::new();
    while !text.contains("FIRING") {
        text += str::from_utf8(&stream.chunk().await.unwrap().expect("the stream goes on")).unwrap();
    }
}

#[tokio::test]
async fn a_replica_left_alone_answers_503_and_ends_its_streams() {
    let spec = Spec { round_trips: vec![Duration::ZERO], ..Spec::new(BINARY, CONFIG, 1) };
    let cluster = Cluster::start(on_etcd(spec)).await.unwrap();
    let stream = cluster.http().get(format!("{}/v1/events", cluster.url(Node::Coordinator(0))));
    let stream = stream.timeout(PATIENCE).send().await.unwrap();
    cluster.network().isolate(safezone_lab::cluster::Party::Coordinator(0));

    assert_eq!(code(&cluster, "/v1/rules/high", "").await, 503, "its copy may be behind from now on");
    stream.text().await.unwrap();
    for path in ["/v1/events", "/v1/leader", "/readyz"] {
        assert_eq!(code(&cluster, path, "0").await, 503, "{path}");
    }
    cluster.network().heal();
    let serving = async || cluster.get(Node::Coordinator(0), "/v1/rules/high").await;
    wait_until("it serves statuses again", PATIENCE, serving).await.unwrap();
}

#[tokio::test]
async fn viewers_share_one_exact_value() {
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG, 2)).await.unwrap();
    send(&cluster, Node::Site(0), 1).await;
    let before = until(&cluster, |status| status.status == State::Safe).await.cut_tick.unwrap();
    until(&cluster, |status| status.checked_through_tick > before + 50).await;

    let url = format!("{}/v1/rules/high/exact", cluster.url(Node::Coordinator(0)));
    let ask = async |_| cluster.http().post(&url).send().await.unwrap().json::<Exact>().await.unwrap();
    let answers = futures::future::join_all((0..40).map(ask)).await;
    assert!(answers[0].fresh && answers[0].exact.unwrap().tick > before, "{:?}", answers[0]);
    assert!(answers.iter().all(|answer| *answer == answers[0]));
}

#[tokio::test]
async fn sites_join_and_retire_through_a_standby() {
    let mut cluster = Cluster::start(on_etcd(Spec::new(BINARY, CONFIG, 2))).await.unwrap();
    let standby = cluster.url(Node::Coordinator((cluster.leader().await.unwrap() + 1) % 3)).to_owned();
    let client = client(std::slice::from_ref(&standby));
    send(&cluster, Node::Site(0), 1).await;
    let newcomer = cluster.add_site("paris").unwrap();
    cluster.restart(newcomer).await.unwrap();
    send(&cluster, newcomer, 99).await;
    let refused = async || cluster[newcomer].log_tail().contains("safezone sites add paris").then_some(());
    wait_until("the stranger is told what to do", PATIENCE, refused).await.unwrap();

    safezone(&["sites", "add", "paris", "--url", &standby]);
    let alert = until(&cluster, |status| status.status == State::Firing).await;
    let cut: Cut = client.get(&format!("/v1/cuts/{}", alert.epoch)).await.unwrap();
    assert_eq!((cut.value.unwrap(), cut.fleet_version, cut.sites.len()), (50.0, 2, 3));

    safezone(&["sites", "retire", "paris", "--url", &standby]);
    assert_eq!(until(&cluster, |status| status.status == State::Safe).await.value, Some(1.0));
    let listed = safezone(&["sites", "list", "--url", &standby]);
    assert!(listed.contains("site-1") && !listed.contains("paris"), "{listed}");
    assert!(safezone(&["status", "--check", "--url", &standby]).contains("SAFE"));
}

#[tokio::test]
async fn putting_the_names_of_by_in_another_order_changes_nothing() {
    let config = |by: &str| CONFIG.replace("above = 10", &format!("above = 10\nby = [{by}]"));
    let cluster = Cluster::start(Spec::new(BINARY, config("'site.name', 'site.rack'"), 1)).await.unwrap();
    let client = client(&[cluster.url(Node::Coordinator(0)).to_owned()]);
    let applied = client.apply(&config("'site.rack', 'site.name'"), false).await.unwrap();
    assert!(applied.already_running && applied.differences.is_empty());
}

#[tokio::test]
async fn a_dry_run_or_a_bad_file_changes_nothing_and_a_good_one_is_versioned() {
    let mut cluster = Cluster::start(Spec::new(BINARY, CONFIG, 1)).await.unwrap();
    let (url, file) = (cluster.url(Node::Coordinator(0)).to_owned(), cluster.dir().join("next.toml"));
    swing(&cluster, 1).await;
    std::fs::write(&file, CONFIG.replace("above = 10", "above = 500")).unwrap();
    let apply = ["rules", "apply", file.to_str().unwrap(), "--url", &url];
    let client = client(std::slice::from_ref(&url));

    assert!(safezone(&[&apply[..], &["--dry-run"]].concat()).contains("above: 10 -> 500"));
    let refusal = client.apply(&CONFIG.replace("mean(x)", "mean(y)"), false).await.unwrap_err();
    assert!(refusal.to_string().contains("400"), "{refusal}");
    let refusal = client.apply("\n", false).await.unwrap_err();
    assert!(refusal.to_string().contains("the file is empty"), "{refusal}");
    assert_eq!(client.get::<Config>("/v1/config").await.unwrap().version, 1);

    assert!(safezone(&apply).contains("version 2 is running"));
    assert_eq!(until(&cluster, |_| true).await.rules_version, 2, "the old limit's status is not served");
    assert!(safezone(&apply).contains("already running"));
    cluster.restart(Node::Coordinator(0)).await.unwrap();
    assert_eq!(until(&cluster, |status| status.status == State::Safe).await.rules_version, 2);
}

#[tokio::test]
async fn watch_prints_each_change_once_while_its_replicas_die() {
    let mut cluster = Cluster::start(on_etcd(Spec::new(BINARY, CONFIG, 1))).await.unwrap();
    let mut watch = Command::new(BINARY);
    watch
        .args(["watch", "--json", "--url", &cluster.urls(Role::Coordinator).join(",")])
        .stdout(Stdio::piped());
    let mut watch = cluster.group().spawn(&mut watch).unwrap();
    let lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    let mut epochs =
        lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap()["epoch"].as_u64());
    let first = epochs.next().unwrap().unwrap();
    cluster[Node::Coordinator(0)].kill();
    let last = swing(&cluster, 2).await.epoch;

    let survivor = client(&cluster.urls(Role::Coordinator)[1..]);
    let history: Vec<RuleStatus> = survivor.get("/v1/rules/high/history").await.unwrap();
    for change in history.iter().rev().filter(|change| change.epoch > first && change.epoch <= last) {
        assert_eq!(epochs.next().unwrap(), Some(change.epoch));
    }
    watch.kill().unwrap();
    watch.wait().unwrap();
}

#[test]
fn a_network_too_slow_for_the_promise_is_refused() {
    for flag in ["--max-rtt=201ms", "--max-skew=101ms", "--etcd-election-timeout=1s"] {
        let required = "coordinator --config=x --data=x --sites=1 --listen=127.0.0.1:0 --link=127.0.0.1:0";
        let output = Command::new(BINARY).args(required.split(' ')).arg(flag).output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && complaint.contains("within 3 s"), "{flag}: {complaint}");
    }
}

//! A scraper that stops or dies, or that would read too seldom, beside one that does not.

use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process};
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::{Value, json};

use crate::harness::BINARY;
use crate::shown::until;

const SITE: Node = Node::Site(0);
const RULE: &str = "/v1/rules/r";

async fn start(limit: &str) -> Result<Cluster> {
    start_with("", limit).await
}

/// A source that is leaving is retired after `unseen_for`.
async fn start_for_leavers(limit: &str) -> Result<Cluster> {
    start_with("unseen_for = '10s'\n", limit).await
}

async fn start_with(settings: &str, limit: &str) -> Result<Cluster> {
    let config = format!(
        "{settings}window = '8s'\nfields.c.type = 'string'\nrule = [{{ name = 'r', value = 'rate()', {limit} }}]"
    );
    Cluster::start(Spec::new(BINARY, config, 1)).await
}

/// Scrapes a new exporter that counts 100 a second.
async fn scrape(cluster: &Cluster, flags: &[&str]) -> Result<Child> {
    let (began, listener) = (Instant::now(), tokio::net::TcpListener::bind("127.0.0.1:0").await?);
    let page = format!("http://{}/", listener.local_addr()?);
    let count = async move || format!("n_total{{c=\"a\"}} {}\n", began.elapsed().as_millis() / 10);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(count)).into_future());
    let mut command = Command::new(BINARY);
    command.args(["scrape", &page, "--metric", "n_total", "--name", "a", "--url", cluster.url(SITE)]);
    cluster.group().spawn(command.args(flags).stderr(Stdio::null()))
}

async fn until_listed(cluster: &Cluster, expected: Value) -> Result<Value> {
    let listed = async || cluster.get(SITE, "/v1/sources").await.filter(|it| *it == expected);
    wait_until(&format!("the sources are {expected}"), Duration::from_secs(60), listed).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_scraper_is_waited_for_through_a_restart_until_it_is_retired() -> Result<()> {
    let mut cluster = start("above = 1e6").await?;
    let mut scraper = scrape(&cluster, &[]).await?;
    until_listed(&cluster, json!({"a": "up"})).await?;
    scraper.kill()?;
    let file = cluster[SITE].entry.data.join("sources.json");
    let is_saved = async || std::fs::read_to_string(&file).ok().filter(|it| it.contains("awaited"));
    wait_until("the site has saved that it is down", Duration::from_secs(60), is_saved).await?;
    cluster.restart(SITE).await?;
    until_listed(&cluster, json!({"a": "down"})).await?;
    until(&cluster, RULE, "/reason_code", "source_down").await?;

    let retire = cluster.http().delete(format!("{}/v1/sources?source=a", cluster.url(SITE)));
    retire.send().await?.error_for_status()?;
    until(&cluster, RULE, "/status", "SAFE").await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scraper_reads_as_often_as_the_window_needs_and_can_retire_itself() -> Result<()> {
    let cluster = start_for_leavers("above = 50").await?;
    let scraper = scrape(&cluster, &["--every", "5m", "--retire-on-stop"]).await?;
    until(&cluster, RULE, "/status", "FIRING").await?;
    kill_process(Pid::from_child(&scraper), Signal::TERM)?;
    until_listed(&cluster, json!({})).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scraper_that_is_stopped_for_a_while_pages_for_no_low_total() {
    let try_with = async |by: &str, path: &str| {
        // It is well once a tenth of its window has filled.
        let cluster = start(&format!("below = 10, by = [{by}]")).await?;
        let mut scraper = scrape(&cluster, &[]).await?;
        let is_fed = async || {
            cluster
                .get(Node::Coordinator(0), "/v1/sites/site-0")
                .await
                .filter(|it| it["position"].as_u64() > Some(4))
        };
        wait_until("the site has had some batches", Duration::from_secs(60), is_fed).await?;
        until(&cluster, path, "/status", "SAFE").await?;
        let before = until(&cluster, "/v1/incidents", "/next", Value::Null).await?;
        kill_process(Pid::from_child(&scraper), Signal::TERM)?;
        let has_changed =
            async || cluster.get(Node::Coordinator(0), path).await.filter(|it| it["status"] == "FIRING");
        let changed = wait_until("the total has fallen", Duration::from_secs(100), has_changed).await?;
        assert_eq!(changed["incident"], Value::Null, "a stopped scraper has paged");
        scraper.wait()?;
        scrape(&cluster, &[]).await?;
        until(&cluster, path, "/status", "SAFE").await?;
        assert_eq!(until(&cluster, "/v1/incidents", "/next", Value::Null).await?["total"], before["total"]);
        anyhow::Ok(())
    };
    tokio::try_join!(try_with("", RULE), try_with("'c'", "/v1/rules/r/group?c=a")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn records_of_no_weight_are_no_input() -> Result<()> {
    let cluster = start("above = 1e6").await?;
    let post = cluster.http().post(format!("{}/v1/records?weight_field=w", cluster.url(SITE)));
    post.body("{\"w\": 0}\n{\"w\": 0}\n{\"w\": 7}\n").send().await?.error_for_status()?;
    let metrics = cluster.http().get(format!("{}/metrics", cluster.url(SITE))).send().await?.text().await?;
    assert!(metrics.lines().any(|line| line.ends_with("records_accepted_total 1")), "{metrics}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scraper_that_is_stopped_for_a_restart_does_not_retire_itself() -> Result<()> {
    let cluster = start("above = 1e6").await?;
    let mut scraper = scrape(&cluster, &["--retire-on-stop"]).await?;
    until_listed(&cluster, json!({"a": "up"})).await?;
    kill_process(Pid::from_child(&scraper), Signal::USR1)?;
    assert!(scraper.wait()?.success());
    until_listed(&cluster, json!({"a": "stopping"})).await.map(drop)
}

/// Follows the log in a folder of its own for each server, under a path that is the same for all.
fn tail(cluster: &Cluster, server: &str, flags: &[&str]) -> Result<Child> {
    let folder = cluster.dir().join(server);
    std::fs::create_dir_all(&folder)?;
    std::fs::File::options().create(true).append(true).open(folder.join("log"))?;
    let mut command = Command::new(BINARY);
    command.args(["tail", "/proc/self/cwd/log", "--url", cluster.url(SITE)]).args(flags);
    cluster.group().spawn(command.current_dir(folder).stderr(Stdio::null()))
}

async fn until_states(cluster: &Cluster, expected: &[&str]) -> Result<()> {
    let are_so = async || {
        let listed = cluster.get(SITE, "/v1/sources").await?;
        let mut states = Vec::from_iter(listed.as_object()?.values().filter_map(Value::as_str));
        states.sort_unstable();
        (states == expected).then_some(())
    };
    wait_until(&format!("the sources are {expected:?}"), Duration::from_secs(60), are_so).await
}

/// One that ends within 2 s of a namesake's start has been restarted, for all that the site can tell.
async fn until_both_are_known(cluster: &Cluster) -> Result<()> {
    until_states(cluster, &["up", "up"]).await?;
    tokio::time::sleep(Duration::from_secs(4)).await;
    until_states(cluster, &["up", "up"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_tail_is_missed_beside_another_of_its_name() -> Result<()> {
    let cluster = start_for_leavers("above = 1e6").await?;
    let tail = |server| tail(&cluster, server, &["--state", "state", "--retire-on-stop"]);
    let (mut dying, leaving) = (tail("one")?, tail("other")?);
    until_both_are_known(&cluster).await?;
    dying.kill()?;
    dying.wait()?;
    until_states(&cluster, &["down", "up"]).await?;
    until(&cluster, RULE, "/reason_code", "source_down").await?;
    kill_process(Pid::from_child(&leaving), Signal::TERM)?;
    until_states(&cluster, &["down"]).await?;
    tail("one")?;
    until_states(&cluster, &["up"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tail_retires_its_own_entry_and_not_that_of_a_dead_namesake() -> Result<()> {
    let cluster = start_for_leavers("above = 1e6").await?;
    let tail = |server| tail(&cluster, server, &["--state", "state", "--retire-on-stop"]);
    let mut leaving = tail("one")?;
    until_states(&cluster, &["up"]).await?;
    let mut dying = tail("other")?;
    until_both_are_known(&cluster).await?;
    dying.kill()?;
    dying.wait()?;
    let one_is_down = async || {
        let mut listed = cluster.get(SITE, "/v1/sources").await?;
        listed.as_object_mut()?.retain(|_, state| state == "down");
        (listed.as_object()?.len() == 1).then_some(listed)
    };
    let dead = wait_until("one is down", Duration::from_secs(60), one_is_down).await?;
    kill_process(Pid::from_child(&leaving), Signal::TERM)?;
    leaving.wait()?;
    until_listed(&cluster, dead).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_tail_that_is_run_for_a_moment_leaves_no_entry_behind() -> Result<()> {
    let cluster = start_for_leavers("above = 1e6").await?;
    let mut service = tail(&cluster, "one", &["--state", "service"])?;
    until_states(&cluster, &["up"]).await?;
    let mut trial = tail(&cluster, "one", &["--state", "trial", "--retire-on-stop"])?;
    // Long enough for each to be heard several times.
    tokio::time::sleep(Duration::from_secs(4)).await;
    kill_process(Pid::from_child(&trial), Signal::TERM)?;
    trial.wait()?;
    until_states(&cluster, &["up"]).await?;
    service.kill()?;
    service.wait()?;
    until_states(&cluster, &["down"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scraper_gives_the_field_that_holds_a_whole_series_if_a_rule_reads_it() -> Result<()> {
    let field = "__series__without__instance";
    let cluster =
        start_with(&format!("fields.{field}.type = 'string'\n"), &format!("above = 10, by = ['{field}']"))
            .await?;
    let _scraper = scrape(&cluster, &[]).await?;
    until(&cluster, "/v1/rules/r/groups", &format!("/groups/0/group/{field}"), r#"{c="a"}"#).await.map(drop)
}

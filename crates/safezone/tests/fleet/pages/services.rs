//! What PagerDuty and Slack are sent by a real Alertmanager on the shipped routes and templates.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use anyhow::Result;
use axum::http::{StatusCode, Uri};
use axum::{Json, Router};
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::chain::{PATIENCE, Received};
use crate::harness::BINARY;

/// The routes' minute between two updates of a storm, as a test can wait for it.
const UPDATE_S: u64 = 6;

/// An Alertmanager, and stand-ins for the services behind it.
pub struct Services {
    pub alertmanager: Child,
    pub url: String,
    received: Received,
}

/// Whether PagerDuty's Events API v2 takes an event.
fn is_valid(event: &Value) -> bool {
    let fits = |text: &Value, most| text.as_str().is_some_and(|it| (1..=most).contains(&it.chars().count()));
    let payload = &event["payload"];
    event["routing_key"] == "the-key"
        && fits(&event["dedup_key"], 255)
        && fits(&payload["summary"], 1024)
        && fits(&payload["source"], 1024)
        && ["critical", "error", "warning", "info"].iter().any(|it| payload["severity"] == *it)
}

impl Services {
    /// Starts them, and then the cluster, whose coordinators page through them.
    pub async fn start(spec: Spec) -> Result<(Cluster, Self)> {
        let (mut cluster, received) = (Cluster::lay_out(spec)?, Received::default());
        let (listener, log) = (TcpListener::bind("127.0.0.1:0").await?, received.clone());
        let stand_in = format!("http://{}", listener.local_addr()?);
        let take = async move |uri: Uri, Json(body): Json<Value>| {
            if uri.path() == "/v2/enqueue" && !is_valid(&body) {
                return (StatusCode::BAD_REQUEST, "invalid event");
            }
            log.lock().unwrap().push((uri.path().into(), body));
            (StatusCode::OK, "ok")
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(take)).into_future());

        let routes = include_str!("../../../../../deploy/alertmanager/pagerduty-slack.yml")
            .replace("/etc/alertmanager", &cluster.dir().display().to_string())
            .replace("https://events.pagerduty.com", &stand_in)
            .replace("http://pager.example.com", &stand_in)
            .replace("group_interval: 1m", &format!("group_interval: {UPDATE_S}s"));
        for (name, text) in [
            ("alertmanager.yml", routes),
            ("safezone.tmpl", include_str!("../../../../../deploy/alertmanager/safezone.tmpl").into()),
            ("pagerduty.key", "the-key\n".into()),
            ("slack-pages.url", format!("{stand_in}/slack-pages\n")),
            ("slack-tickets.url", format!("{stand_in}/slack-tickets\n")),
        ] {
            fs::write(cluster.dir().join(name), text)?;
        }
        let (address, mut command) = (cluster.free_address()?, Command::new("prometheus-alertmanager"));
        command.args([
            "--config.file=alertmanager.yml",
            "--storage.path=alerts",
            "--cluster.listen-address=",
        ]);
        command
            .arg(format!("--web.listen-address={address}"))
            .current_dir(cluster.dir())
            .stderr(Stdio::null());
        let services = Self {
            alertmanager: cluster.group().spawn(&mut command)?,
            url: format!("http://{address}"),
            received,
        };
        for node in cluster.nodes(Role::Coordinator) {
            cluster[node].entry.flag("--alertmanager", &services.url);
        }
        cluster.launch().await?;
        wait_until("Alertmanager is up", PATIENCE, async || services.at("/still-alive").pop()).await?;
        Ok((cluster, services))
    }

    fn at(&self, path: &str) -> Vec<Value> {
        let received = self.received.lock().unwrap();
        received.iter().filter(|(at, _)| at == path).map(|(_, body)| body.clone()).collect()
    }

    /// The event that opened each of PagerDuty's open incidents, by its title. A further event with the same key pages nobody.
    fn open_incidents(&self) -> BTreeMap<String, Value> {
        let mut open = BTreeMap::new();
        for event in self.at("/v2/enqueue") {
            match (event["dedup_key"].to_string(), event["event_action"] == "trigger") {
                (key, true) => _ = open.entry(key).or_insert(event),
                (key, false) => _ = open.remove(&key),
            }
        }
        open.into_values().map(|event| (text(&event["payload"]["summary"]).to_owned(), event)).collect()
    }

    /// Waits until PagerDuty has an open incident whose title begins so.
    async fn incident(&self, title: &str) -> Result<(String, Value)> {
        let found = async || self.open_incidents().into_iter().find(|(it, _)| it.starts_with(title));
        let found = wait_until(&format!("PagerDuty has {title:?}"), PATIENCE, found).await;
        found.map_err(|error| error.context(format!("it has {:?}", self.open_incidents().keys())))
    }

    /// Waits for a message in a channel that has these words.
    async fn message(&self, channel: &str, words: &str) -> Result<Value> {
        let all = || Vec::from_iter(self.at(channel).into_iter().map(|mut it| it["attachments"][0].take()));
        let has = |it: &Value| format!("{}\n{}", text(&it["title"]), text(&it["text"])).contains(words);
        let found =
            wait_until(&format!("Slack has {words:?}"), PATIENCE, async || all().into_iter().find(has)).await;
        found.map_err(|error| error.context(format!("it has {:#?}", all())))
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

const CONFIG: &str = "lease = '4s'
fields = { status.type = 'number', customer.type = 'string' }
rule = [{ name = 'errors', value = 'mean(status >= 500)', by = ['customer'], above = 0.05, annotations.runbook = 'Call <@U1> & wait' }]";

/// It would notify a whole channel, add a link, turn bold, and start a line of its own.
const HOSTILE: &str = "<!channel> <http://x|y> *a&b*\nz";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_customer_is_an_incident_of_its_own_and_a_sites_storm_is_one_that_names_the_site() -> Result<()>
{
    let (mut cluster, services) = Services::start(Spec::new(BINARY, CONFIG, 4)).await?;
    let (http, sites) = (cluster.http().clone(), cluster.urls(Role::Site));
    let send = async |site: usize, customers: &[String], status: u32, records: usize| {
        let lines = customers
            .iter()
            .map(|it| format!("{}\n", json!({"customer": it, "status": status})).repeat(records));
        let request = http.post(format!("{}/v1/records", sites[site]));
        anyhow::Ok(request.body(String::from_iter(lines)).send().await?.error_for_status().map(drop)?)
    };
    let lone = ["acme", HOSTILE, "late"].map(String::from);
    let shops = Vec::from_iter((0..400).map(|nth| format!("shop-{nth:03}")));
    for site in 0..3 {
        send(site, &[&lone[..], &shops].concat(), 200, 40).await?;
    }

    send(0, &lone[..1], 502, 30).await?;
    let (title, event) = services.incident("errors for customer \"acme\"").await?;
    assert_eq!(title, "errors for customer \"acme\": 30 of 150 records failed, at site-0");
    assert!(text(&event["links"][0]["href"]).ends_with("/#/rules/errors?customer=acme"), "{event}");
    assert!(text(&event["payload"]["custom_details"]["firing"]).contains("Call <@U1> & wait"), "{event}");
    let message = services.message("/slack-pages", "errors for customer \"acme\", at site-0").await?;
    assert!(text(&message["text"]).contains("mean(status &gt;= 500) = 0.2, above 0.05"), "{message}");

    send(0, &lone[1..2], 502, 30).await?;
    services.incident(r#"errors for customer "<!channel> <http://x|y> *a&b*\nz": 30 of"#).await?;
    let message =
        services.message("/slack-pages", r"&lt;!channel&gt; &lt;http://x|y&gt; *a&amp;b*\nz").await?;
    let (words, link) = text(&message["text"]).rsplit_once('\n').unwrap();
    let markup = [text(&message["title"]), text(&message["fallback"]), words].concat();
    assert!(
        !markup.contains(['<', '>']) && link.ends_with("|Silence>") && link.matches('|').count() == 1,
        "{message}"
    );
    assert_eq!(message["mrkdwn_in"], json!(["pretext"]));

    let began = Instant::now();
    // The storm grows for some seconds, and amid it another customer fails elsewhere.
    for (nth, some) in shops.chunks(50).enumerate() {
        send(1, some, 502, 30).await?;
        services.incident("errors: many are failing at site-1 since ").await?;
        if nth == 3 {
            send(2, &lone[2..], 502, 30).await?;
        }
        let fires = async || {
            let status = cluster
                .get(Node::Coordinator(0), &format!("/v1/rules/errors/group?customer={}", some[49]))
                .await;
            status.filter(|it| it["status"] == "FIRING")
        };
        wait_until("they fire", PATIENCE, fires).await?;
    }
    services.incident("errors for customer \"late\"").await?;
    let message = services.message("/slack-pages", "At site-1: 403 groups fire. The worst are ").await?;
    assert!(text(&message["title_link"]).ends_with("/#/rules/errors"), "{message}");
    // Those three, the storm, and the two that came before it could be told from them.
    assert_eq!(services.open_incidents().len(), 6, "{:?}", services.open_incidents().keys());

    // A leader that knows only the store gives each page the same labels.
    cluster.restart(Node::Coordinator(0)).await?;
    send(1, &shops, 200, 500).await?;
    services.message("/slack-pages", "Resolved: errors: many were failing at site-1 since ").await?;
    let has_the_lone = async || (services.open_incidents().len() == 3).then_some(());
    wait_until("only the lone customers' incidents are open", PATIENCE, has_the_lone).await?;
    let keys = BTreeSet::from_iter(services.at("/v2/enqueue").iter().map(|it| it["dedup_key"].to_string()));
    assert_eq!(keys.len(), 6);
    // Six incidents have opened and three have resolved. The rest are the storm's updates.
    let messages = services.at("/slack-pages").len() as u64;
    assert!(messages <= 9 + began.elapsed().as_secs() / UPDATE_S, "{messages} messages");

    cluster[Node::Site(3)].kill();
    let ticket = services.message("/slack-tickets", "site-3").await?;
    assert_eq!((&ticket["title"], services.open_incidents().len()), (&json!("SafezoneSiteMissing"), 3));
    Ok(())
}

#[test]
fn the_shipped_routes_send_a_rule_that_is_marked_as_a_ticket_to_tickets_and_any_other_to_on_call() {
    for file in ["alertmanager.yml", "pagerduty-slack.yml"] {
        let routes = format!("--config.file={}/../../deploy/alertmanager/{file}", env!("CARGO_MANIFEST_DIR"));
        for (severity, receiver) in [("severity=ticket", "tickets"), ("severity=page", "on-call")] {
            for labels in [
                &["alertname=errors"][..],
                &["alertname=errors", "safezone_storm=now"],
                &["alertname=SafezoneMissedIncidents"],
            ] {
                let mut amtool = Command::new("amtool");
                amtool.args(["config", "routes", "test", &routes, "rule=errors", severity]).args(labels);
                let chosen = String::from_utf8(amtool.output().unwrap().stdout).unwrap();
                assert_eq!(chosen.trim(), receiver, "{file}: {severity} {labels:?}");
            }
        }
    }
}

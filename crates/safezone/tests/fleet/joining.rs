//! Sites that join by themselves, with certificates that openssl has made by the guide's words.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use safezone_net::{Client, ClientArgs, ClientError};
use serde_json::{Value, json};

use crate::harness::{BINARY, safezone};

const GUIDE: &str = include_str!("../../../../docs/guides/joining.md");
const PATIENCE: Duration = Duration::from_secs(30);
const COORDINATOR: Node = Node::Coordinator(0);
const SITES: [Node; 2] = [Node::Site(0), Node::Site(1)];

const CONFIG: &str = r#"
lease = "4s"
[[rule]]
name = "silence"
value = "count()"
by = ["site.region"]
below = 1
window = "5s"
for = "2s"
"#;

struct Fleet {
    cluster: Cluster,
    pki: PathBuf,
}

impl Fleet {
    /// Starts nothing. The coordinator knows of no site.
    fn lay_out() -> Result<Self> {
        let cluster = Cluster::lay_out(Spec::new(BINARY, CONFIG, SITES.len()))?;
        let mut fleet = Self { pki: cluster.dir().join("pki"), cluster };
        fs::create_dir(&fleet.pki)?;
        for node in [COORDINATOR].into_iter().chain(SITES) {
            fleet.issue(node, 1);
            let entry = &mut fleet.cluster[node].entry;
            for text in entry.argv.iter_mut().chain([&mut entry.url]) {
                *text = text.replace("http://", "https://");
            }
            entry.flag("--credentials", fleet.pki.join(&entry.name).display());
        }
        let argv = &mut fleet.cluster[COORDINATOR].entry.argv;
        let sites = argv.iter().position(|it| it == "--sites").unwrap();
        argv.splice(sites..sites + 2, ["--admit-sites".to_owned()]);
        fleet.cluster[SITES[0]].entry.flag("--label", "region=eu");
        fleet.cluster[SITES[1]].entry.flag("--label", "region=us");
        Ok(fleet)
    }

    fn issue(&self, node: Node, days: u32) {
        let functions = GUIDE.split_once("```sh\n").unwrap().1.split_once("```").unwrap().0;
        let role = if node == COORDINATOR { "coordinator" } else { "site" };
        let script =
            format!("{functions}\nissue {role} {} IP:127.0.0.1 {days}", self.cluster[node].entry.name);
        let output = Command::new("bash").args(["-ec", &script]).current_dir(&self.pki).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    fn client(&self, node: Node, scope: &str) -> Client {
        let (token_file, ca) = (Some(self.pki.join(format!("{scope}.token"))), Some(self.pki.join("ca.crt")));
        ClientArgs { token_file, ca, ..ClientArgs::plain(self.cluster.url(node)) }.client().unwrap()
    }

    async fn until(&self, path: &str, what: &str, holds: impl Fn(&Value) -> bool) -> Result<Value> {
        let client = self.client(COORDINATOR, "read");
        wait_until(what, PATIENCE, async || client.get_json(path).await.ok().filter(&holds)).await
    }

    /// Nothing if it is ready.
    async fn until_readiness(&self, node: Node, words: Option<&str>) -> Result<()> {
        let client = self.client(node, "read");
        let holds = async || match (client.send(client.get("/readyz")).await, words) {
            (Ok(_), None) => Some(()),
            (Err(ClientError::Refused { message, .. }), Some(words)) => message.contains(words).then_some(()),
            _ => None,
        };
        wait_until(&format!("/readyz of {node:?} says {words:?}"), PATIENCE, holds).await
    }

    async fn expiry(&self, node: Node) -> Option<f64> {
        let client = self.client(node, "read");
        let metrics = client.send(client.get("/metrics")).await.ok()?.text().await.ok()?;
        let value =
            |line: &str| line.strip_prefix("safezone_certificate_expiry_timestamp_seconds ")?.parse().ok();
        metrics.lines().find_map(value)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sites_join_with_their_labels_and_renew_their_certificates_under_load() -> Result<()> {
    let mut fleet = Fleet::lay_out()?;
    fleet.cluster.spawn(COORDINATOR)?;
    fleet.until("/v1/rules/silence", "the rule has no site", |it| it["reason_code"] == "no_sites").await?;
    let (batches, mut shippers) = (Arc::new(AtomicU64::new(0)), tokio::task::JoinSet::<()>::new());
    for site in SITES {
        fleet.cluster.spawn(site)?;
        let (client, batches) = (fleet.client(site, "ingest"), batches.clone());
        wait_until("the site serves", PATIENCE, async || client.send(client.get("/healthz")).await.ok())
            .await?;
        shippers.spawn(async move {
            loop {
                let request =
                    client.post("/v1/records").header("Connection", "close").body("{}\n".repeat(1000));
                client.send(request).await.unwrap();
                batches.fetch_add(1, Ordering::Relaxed);
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
    }
    let both =
        |it: &Value| it["sites"].as_array().unwrap().iter().filter(|it| it["present"] == true).count() == 2;
    let sites = fleet.until("/v1/sites", "both have joined", both).await?;
    let oslo = sites["sites"].as_array().unwrap().iter().find(|it| it["name"] == "site-0").unwrap();
    assert_eq!(oslo["labels"], json!({"region": "eu"}));
    fleet.until_readiness(SITES[0], None).await?;
    let before = fleet.until("/v1/rules/silence", "it is SAFE", |it| it["status"] == "SAFE").await?;

    for node in [COORDINATOR].into_iter().chain(SITES) {
        let old = fleet.expiry(node).await;
        fleet.issue(node, 90);
        let is_renewed = async || (fleet.expiry(node).await > old).then_some(());
        wait_until("the new certificate is in use", PATIENCE, is_renewed).await?;
    }
    let (sent, tick) = (batches.load(Ordering::Relaxed), safezone_lab::clock::unix_ms() / 100);
    let is_later = |it: &Value| it["checked_through_tick"].as_u64() > Some(tick + 50);
    let after = fleet.until("/v1/rules/silence", "a window has gone by", is_later).await?;
    assert_eq!((&after["status"], &after["epoch"]), (&before["status"], &before["epoch"]));
    assert!(batches.load(Ordering::Relaxed) > sent && shippers.try_join_next().is_none());
    fleet.until("/v1/incidents", "nothing has paged", |it| it["incidents"] == json!([])).await?;

    // A new link shows that both ends take the renewed certificates.
    fleet.cluster[COORDINATOR].kill();
    fleet.cluster.spawn(COORDINATOR)?;
    fleet.until("/v1/sites", "both are back", both).await.map(drop)
}

#[tokio::test]
async fn a_site_that_is_retired_or_has_a_bad_label_is_not_admitted_and_not_ready() -> Result<()> {
    let mut fleet = Fleet::lay_out()?;
    fleet.cluster[SITES[1]].entry.flag("--label", "a-b=c");
    [COORDINATOR, SITES[0], SITES[1]].into_iter().try_for_each(|node| fleet.cluster.spawn(node))?;
    fleet.until_readiness(SITES[1], Some("\"a-b\" cannot name a label")).await?;
    fleet.until("/v1/sites", "only one has joined", |it| it["sites"].as_array().unwrap().len() == 1).await?;

    let admin = fleet.client(COORDINATOR, "admin");
    admin.send(admin.post("/v1/sites").json(&json!({"add": ["site-1"], "retire": ["site-0"]}))).await?;
    fleet.until_readiness(SITES[1], None).await?;
    fleet.until_readiness(SITES[0], Some("add it with `safezone sites add site-0`")).await
}

#[test]
fn certificates_can_be_issued_again_for_a_longer_list() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let certs = |args: &[&str]| {
        safezone(&[&["certs", "--json", "--dir", dir.path().to_str().unwrap()], args].concat())
    };
    certs(&["init"]);
    certs(&["issue", "site", "oslo"]);
    let oslo = || fs::read(dir.path().join("nodes/oslo/node.pem")).unwrap();
    let before = oslo();
    let new: Vec<Value> = serde_json::from_str(&certs(&["issue", "site", "oslo", "lima"]))?;
    assert_eq!((new.len(), &new[0]["name"], oslo()), (1, &json!("lima"), before));
    Ok(())
}

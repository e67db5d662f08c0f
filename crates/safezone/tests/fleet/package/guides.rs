//! The guides and the runbook, in the order in which a user follows them on one secured fleet.

use std::fs;
use std::os::unix::fs::symlink;

use anyhow::{Context, Result};
use safezone_lab::cluster::{Node, Role, wait_until};
use serde_json::{Value, json};

use super::machines::{Machines, commands_under};
use super::pairs::{REPOSITORY, install, until_site};
use crate::harness::any_coordinator;
use crate::pages::chain::{Received, start_receiver};
use crate::security::PATIENCE;

fn guide(name: &str) -> String {
    fs::read_to_string(format!("{REPOSITORY}/docs/guides/{name}.md")).unwrap().replace("oslo", "site-0")
}

/// The fenced block of a guide that has these words.
fn block(name: &str, words: &str) -> String {
    let guide = guide(name);
    let blocks = guide.split("```").skip(1).step_by(2).filter_map(|block| Some(block.split_once('\n')?.1));
    blocks.into_iter().find(|block| block.contains(words)).unwrap().into()
}

/// The indented commands under a heading.
fn indented(name: &str, heading: &str) -> String {
    let guide = guide(name);
    let section = guide.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
    Vec::from_iter(section.lines().filter_map(|line| line.strip_prefix("    "))).join("\n")
}

struct Operator {
    machines: Machines,
    received: Received,
    /// Where the shipper of the first site sends.
    host: String,
    customers: usize,
}

impl Operator {
    fn run(&self, commands: &str) -> Result<String> {
        let cluster = &self.machines.fleet.cluster;
        let settings = format!(
            "set -e\nexport SAFEZONE_URL={} SAFEZONE_CA=pki/ca.pem SAFEZONE_TOKEN_FILE=pki/admin.token TRIAL=.",
            any_coordinator(cluster)
        );
        let commands = commands.replace("COORDINATOR/", &format!("{}/", cluster.url(Node::Coordinator(0))));
        self.machines.shell(&format!("{settings}\n{}", commands.replace("--url COORDINATOR", "")))
    }

    /// Has a host serve 100 requests, so many of which fail. They have the fields of the shipped nginx log.
    async fn serve(&self, host: &str, failures: usize) -> Result<()> {
        let line = |nth| {
            format!("{}\n", json!({"host": host, "status": if nth < failures { 502 } else { 200 }, "ms": 1}))
        };
        fs::write(self.machines.dir().join("batch"), String::from_iter((0..100).map(line)))?;
        let post = format!(
            "curl -fs --cacert pki/ca.pem --oauth2-bearer $(cat pki/nodes/site-0/ingest.token) -H 'Idempotency-Key: {host}' \
             -H 'Content-Type: application/x-ndjson' --data-binary @batch https://{}:9100/v1/records",
            self.host
        );
        wait_until("the site takes records", PATIENCE, async || self.machines.shell(&post).ok())
            .await
            .map(drop)
    }

    /// Gives the labels of a customer's page.
    async fn page(&self, rule: &str, customer: &str) -> Result<Value> {
        let find = async || {
            let received = self.received.lock().unwrap();
            let mut all = received.iter().map(|(_, page)| &page["alert"]["labels"]);
            all.find(|it| it["alertname"] == rule && it["customer"] == customer).cloned()
        };
        wait_until(&format!("{rule} pages for {customer}"), PATIENCE, find).await
    }

    /// Follows some commands. Then a customer that has yet to be seen fails, and each of these rules must page for it.
    async fn follow(&mut self, commands: &str, rules: &[&str]) -> Result<()> {
        self.run(commands)?;
        self.customers += 1;
        let customer = format!("customer-{}.example", self.customers);
        self.serve(&customer, 100).await?;
        for rule in rules {
            self.page(rule, &customer).await.with_context(|| {
                format!("after {commands}: {:?}", self.run(&format!("safezone status {rule} --json")))
            })?;
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_guides_leave_each_others_alerts_working() -> Result<()> {
    let (mut machines, (receiver, received)) = (Machines::new()?, start_receiver().await?);
    for node in machines.fleet.cluster.nodes(Role::Coordinator) {
        let flags = machines.root(node).join("run/flags");
        fs::write(&flags, format!("{}\n--webhook\n{receiver}", fs::read_to_string(&flags)?))?;
        fs::create_dir_all(machines.root(node).join("etc/etcd/credentials"))?;
    }
    let [a, b] = install(&mut machines).await?;
    machines
        .nodes
        .iter()
        .try_for_each(|node| fs::create_dir_all(machines.root(*node).join("etc/safezone/credentials")))?;
    symlink(format!("{REPOSITORY}/examples"), machines.dir().join("examples"))?;
    let mut operator = Operator { machines, received, host: a.host.clone(), customers: 0 };
    let (first, both) = (["customer-errors"], ["customer-errors", "web-errors"]);

    let write = block("deploy", "TRIAL=$(mktemp -d)").replace("TRIAL=$(mktemp -d)", "");
    operator.follow(&(write + &block("deploy", "--namespace customers")), &first).await?;

    operator.follow(&indented("tiers", "2."), &first).await?;
    operator.serve("bank", 2).await?;
    assert_eq!(operator.page("customer-errors", "bank").await?["team"], "gold-desk");
    let portal = indented("tiers", "4.");
    let (token, edit) = portal.split_at(portal.find("curl").context("the guide has changed")?);
    let copy = block("runbook", "copy()").replace("etcd-$name", "etcd-${name#coordinator-}");
    operator.follow(&format!("{token}{copy}"), &first).await?;
    wait_until("the portal edits a row", PATIENCE, async || operator.run(&format!("{edit} -f")).ok()).await?;
    operator.serve("shop", 2).await?;
    assert_eq!(operator.page("customer-errors", "shop").await?["team"], "gold-desk");

    // These are the two changes that the guide asks for after the deployment guide.
    let web = block("writing-a-rule", "shadow = true").replace("customer-errors", "web-errors");
    fs::write(
        operator.machines.dir().join("web.toml"),
        web.replace(r#""string" }"#, r#""string", path = "host" }"#),
    )?;
    for (words, rules) in [("rules preview", &first[..]), ("safezone status", &first), ("sed -i", &both)] {
        let session = block("writing-a-rule", words).replace("customer-errors", "web-errors");
        let commands =
            session.lines().filter_map(|line| line.strip_prefix("$ ")).filter(|it| !it.contains(" status "));
        operator.follow(&Vec::from_iter(commands).join("\n"), rules).await?;
    }

    let pair = commands_under("Set up a pair", &guide("pairs")).context("the guide has changed")?.to_owned();
    operator.follow(&pair, &both).await?;
    let pairs = pair.lines().find(|line| line.contains("PAIRS=")).context("the guide has changed")?;
    let replace = "openssl rand -hex 32 > pki/nodes/site-0/ingest.token\nsafezone certs renew --all";
    operator.follow(&format!("{pairs}\n{replace}\n{copy}"), &both).await?;
    until_site(&operator.machines, "both are in sync", |site| {
        site["members"].as_array().is_some_and(|all| all.iter().all(|it| it["in_sync"] == true))
    })
    .await?;
    operator.host = b.host;
    operator.follow(&format!("ssh root@{} 'systemctl disable --now safezone-site'", a.host), &both).await?;
    operator.follow(&block("runbook", "store save"), &both).await?;
    operator
        .follow("echo '# None.' > none.toml && safezone rules apply none.toml --namespace web", &first)
        .await?;
    operator.follow(&block("runbook", "store restore"), &both).await?;
    operator.follow(&block("runbook", "sites maintenance"), &both).await
}

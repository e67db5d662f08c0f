//! Customers that have limits and owners of their own.

use std::collections::BTreeSet;
use std::fs;

use anyhow::Result;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::{Value, json};

use super::chain::{PATIENCE, Received, spawn, start_receiver};
use crate::harness::{BINARY, any_coordinator, audit, copy_store, on_etcd, safezone};

const RULES: &str = r#"
lease = "4s"
[fields]
status = { type = "number" }
customer = { type = "string" }
[[rule]]
name = "errors"
value = "mean(status >= 500)"
by = ["customer"]
table = "customers"
above = { column = "error_limit", default = 0.05 }
labels = { team = "{{ $row.owner }}" }
annotations = { plan = "{{ $labels.customer }} is {{ $row.tier }}" }
"#;

const CUSTOMERS: &str = "\u{feff}Customer;Error_Limit;Owner;Tier\r\nbank;1%;gold-desk;gold\r\n\r\nshop;;web-desk;usual\r\nblog;20%;free-desk;free\r\n";

/// Each team has a receiver of its own.
const ROUTES: &str = "
route: {receiver: rest, group_by: [alertname, customer], group_wait: 0s, group_interval: 1s, routes: [
  {receiver: gold-desk, matchers: [team=gold-desk]}, {receiver: web-desk, matchers: [team=web-desk]},
  {receiver: free-desk, matchers: [team=free-desk]}]}
receivers: [{name: rest}, {name: gold-desk, webhook_configs: [{url: 'URL/gold-desk'}]},
  {name: web-desk, webhook_configs: [{url: 'URL/web-desk'}]}, {name: free-desk, webhook_configs: [{url: 'URL/free-desk'}]}]
";

struct Rig {
    cluster: Cluster,
    received: Received,
    /// A coordinator that is running.
    asked: Node,
}

impl Rig {
    async fn start(spec: Spec) -> Result<Self> {
        let (mut cluster, (receiver, received)) = (Cluster::lay_out(spec)?, start_receiver().await?);
        fs::write(cluster.dir().join("routes.yml"), ROUTES.replace("URL", &receiver))?;
        let address = cluster.free_address()?;
        let mut alertmanager = std::process::Command::new("prometheus-alertmanager");
        alertmanager.args(["--config.file=routes.yml", "--storage.path=alerts", "--cluster.listen-address="]);
        spawn(&cluster, "alertmanager", alertmanager.arg(format!("--web.listen-address={address}")))?;
        for node in cluster.nodes(Role::Coordinator) {
            cluster[node].entry.flag("--alertmanager", format!("http://{address}"));
        }
        cluster.launch().await?;
        let file = cluster.dir().join("customers.csv");
        fs::write(&file, CUSTOMERS)?;
        safezone(&[
            "tables",
            "apply",
            "customers",
            file.to_str().unwrap(),
            "--url",
            &any_coordinator(&cluster),
        ]);
        Ok(Self { cluster, received, asked: Node::Coordinator(0) })
    }

    /// Sends a site so many good requests and so many bad ones, for each of these customers.
    async fn send(&self, site: usize, customers: &[&str], good: usize, bad: usize) -> Result<()> {
        let of = |customer| {
            (0..good + bad)
                .map(move |nth| json!({"customer": customer, "status": if nth < good { 200 } else { 503 }}))
        };
        let post = self.cluster.http().post(format!("{}/v1/records", self.cluster.url(Node::Site(site))));
        post.json(&Value::from_iter(customers.iter().flat_map(of))).send().await?.error_for_status()?;
        Ok(())
    }

    /// Sets a row, or with null removes it.
    async fn edit(&self, customer: &str, row: Value) -> Result<()> {
        let (http, url) = (self.cluster.http(), self.cluster.url(self.asked));
        let url = format!("{url}/v1/tables/customers/rows/{customer}");
        let request = || if row.is_null() { http.delete(&url) } else { http.put(&url).json(&row) };
        wait_until("the row is stored", PATIENCE, async || {
            request().send().await.ok()?.error_for_status().ok().map(drop)
        })
        .await
    }

    async fn status(&self, customer: &str) -> Option<Value> {
        self.cluster.get(self.asked, &format!("/v1/rules/errors/group?customer={customer}")).await
    }

    /// Waits until the rule is certain, and just these customers fire.
    async fn until_firing(&self, customers: &[&str]) -> Result<()> {
        wait_until(&format!("{customers:?} fire"), PATIENCE, async || {
            let rule = self.cluster.get(self.asked, "/v1/rules/errors").await?;
            let groups = self.cluster.get(self.asked, "/v1/rules/errors/groups").await?;
            let firing =
                groups["groups"].as_array()?.iter().filter_map(|it| it["group"]["customer"].as_str());
            let is_so = BTreeSet::from_iter(firing) == BTreeSet::from_iter(customers.iter().copied());
            (is_so && rule["status"] != "UNCERTAIN").then_some(())
        })
        .await
    }

    /// Runs a command against the coordinator that is running.
    fn run(&self, command: &[&str]) -> String {
        safezone(&[command, &["--url", self.cluster.url(self.asked)]].concat())
    }

    fn apply(&self, command: &[&str], file: &str, text: &str) -> Result<()> {
        let file = self.cluster.dir().join(file);
        fs::write(&file, text)?;
        self.run(&[command, &[file.to_str().unwrap()]].concat());
        Ok(())
    }

    /// Waits until a team has been told just this.
    async fn until_told(&self, team: &str, expected: &[&str]) -> Result<()> {
        wait_until(&format!("{team} is told {expected:?}"), PATIENCE, async || {
            let received = self.received.lock().unwrap();
            let alerts =
                received.iter().filter(|(path, _)| path[1..] == *team).map(|(_, body)| &body["alerts"][0]);
            let mut told = Vec::from_iter(
                alerts.map(|it| format!("{} {}", it["status"], it["annotations"]["plan"]).replace('"', "")),
            );
            told.dedup();
            (told == expected).then_some(())
        })
        .await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn customers_fire_and_recover_at_their_own_limits_and_page_their_owners_through_edits_and_a_failover()
-> Result<()> {
    let mut rig = Rig::start(on_etcd(Spec::new(BINARY, RULES, 2))).await?;
    let all = ["bank", "shop", "blog"];
    // All three always have the same rate of errors, of which only one site sees any. It is 2% now.
    rig.send(0, &all, 500, 0).await?;
    rig.send(1, &all, 480, 20).await?;
    rig.until_firing(&["bank"]).await?;
    rig.until_told("gold-desk", &["firing bank is gold"]).await?;
    let epoch = rig.status("bank").await.unwrap()["epoch"].as_u64().unwrap();
    let cut = rig.cluster.get(rig.asked, &format!("/v1/cuts/{epoch}")).await.unwrap();
    assert_eq!([&cut["limit"], &cut["value"]], [0.01, 0.02]);
    audit(&rig.cluster, epoch);

    // 10.9%.
    rig.send(1, &all, 0, 100).await?;
    rig.until_firing(&["bank", "shop"]).await?;
    rig.edit("blog", json!({"error_limit": "10%", "owner": "free-desk", "tier": "paid"})).await?;
    let leader = rig.cluster.leader().await?;
    rig.cluster[Node::Coordinator(leader)].kill();
    rig.asked = Node::Coordinator((leader + 1) % 3);
    rig.until_firing(&all).await?;
    rig.until_told("free-desk", &["firing blog is paid"]).await?;

    rig.edit("shop", json!({"error_limit": 0.5, "owner": "web-desk", "tier": "usual"})).await?;
    rig.until_firing(&["bank", "blog"]).await?;
    rig.until_told("web-desk", &["firing shop is usual", "resolved shop is usual"]).await?;

    // A site that starts again has lost the limits. It is 3% then.
    rig.cluster[Node::Site(0)].kill();
    rig.cluster.spawn(Node::Site(0))?;
    rig.cluster.answering(Node::Site(0)).await?;
    rig.send(1, &all, 2900, 0).await?;
    rig.until_firing(&["bank"]).await?;
    rig.until_told("free-desk", &["firing blog is paid", "resolved blog is paid"]).await?;
    rig.until_told("gold-desk", &["firing bank is gold"]).await?;

    rig.edit("bank", Value::Null).await?;
    rig.until_firing(&[]).await?;
    rig.until_told("gold-desk", &["firing bank is gold", "resolved bank is gold"]).await?;
    let table = safezone(&["tables", "get", "customers", "--url", rig.cluster.url(rig.asked)]);
    assert_eq!(table, "customer,error_limit,owner,tier\nblog,10%,free-desk,paid\nshop,0.5,web-desk,usual\n");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_no_default_a_flood_of_other_keys_disturbs_nothing() -> Result<()> {
    let rig =
        Rig::start(Spec::new(BINARY, RULES.replace(", default = 0.05 }", " }\nmax_groups = 10"), 2)).await?;
    rig.send(0, &["blog", "shop"], 70, 30).await?;
    rig.until_firing(&["blog"]).await?;
    let flood = Vec::from_iter((0..5000).map(|nth| format!("bot-{nth}")));
    rig.send(1, &Vec::from_iter(flood.iter().map(String::as_str)), 0, 1).await?;
    rig.send(1, &["bank", "blog"], 98, 2).await?;
    rig.until_firing(&["bank"]).await?;
    rig.send(1, &["bank"], 900, 0).await?;
    rig.until_firing(&[]).await?;
    // Its sums were kept while there was room.
    rig.edit("shop", json!({"error_limit": 0.2})).await?;
    rig.until_firing(&["shop"]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_gives_its_limit_to_every_key_that_has_its_customer() -> Result<()> {
    let rig = Rig::start(Spec::new(
        BINARY,
        RULES
            .replace(r#"["customer"]"#, r#"["status", "customer"]"#)
            .replace("mean(status >= 500)", "count() / 100"),
        2,
    ))
    .await?;
    rig.send(0, &["bank", "shop", "blog"], 2, 0).await?;
    rig.until_firing(&["bank"]).await?;
    rig.send(1, &["bank", "shop", "blog"], 0, 6).await?;
    rig.until_firing(&["bank", "shop"]).await?;
    rig.edit("bank", json!({"error_limit": 1})).await?;
    rig.until_firing(&["shop"]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_customer_that_falls_silent_fires_below_its_own_limit() -> Result<()> {
    for default in ["", ", default = 0.05"] {
        let rules =
            RULES.replace("mean(status >= 500)", "count() / 100").replace("above", "window = '5s'\nbelow");
        let rig = Rig::start(Spec::new(BINARY, rules.replace(", default = 0.05", default), 2)).await?;
        rig.send(0, &["bank", "blog"], 3, 0).await?;
        rig.until_firing(&["blog"]).await?;
        rig.until_firing(&["bank", "blog"]).await?;
        rig.edit("blog", json!({"error_limit": 0})).await?;
        rig.until_firing(&["bank"]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rule_that_lacks_its_table_and_has_no_default_is_not_safe_and_resolves_nothing() -> Result<()> {
    let rules = RULES.replace(", default = 0.05", "");
    let rig = Rig::start(Spec::new(BINARY, &rules, 2)).await?;
    rig.send(0, &["bank"], 90, 10).await?;
    rig.until_firing(&["bank"]).await?;
    let incident = rig.status("bank").await.unwrap()["incident"]["id"].clone();

    rig.apply(&["rules", "apply"], "next.toml", &rules.replace(r#""customers""#, r#""typo""#))?;
    for path in ["", "/group?customer=blog", "/group?customer=bank"] {
        wait_until("the table is missed", PATIENCE, async || {
            let status = rig.cluster.get(rig.asked, &format!("/v1/rules/errors{path}")).await;
            status.filter(|it| it["reason_code"] == "no_table")
        })
        .await?;
    }
    assert_eq!(rig.status("bank").await.unwrap()["unresolved"], true);

    rig.apply(&["tables", "apply", "typo"], "typo.csv", CUSTOMERS)?;
    rig.until_firing(&["bank"]).await?;
    assert_eq!(rig.status("bank").await.unwrap()["incident"]["id"], incident);
    rig.send(1, &["bank"], 2000, 0).await?;
    rig.until_firing(&[]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_customer_that_has_no_limit_is_not_safe() -> Result<()> {
    let rig = Rig::start(Spec::new(BINARY, RULES.replace(", default = 0.05", ""), 2)).await?;
    rig.send(0, &["bank", "stranger"], 0, 100).await?;
    rig.until_firing(&["bank"]).await?;
    let url = format!("{}/v1/rules/errors/group?customer=stranger", rig.cluster.url(rig.asked));
    let answer = rig.cluster.http().get(url).send().await?;
    assert_eq!(answer.status(), 404);
    assert!(answer.text().await?.contains("has no limit"));

    rig.edit("stranger", json!({"error_limit": 2})).await?;
    let is_safe = async || rig.status("stranger").await.filter(|it| it["status"] == "SAFE");
    wait_until("it is watched", PATIENCE, is_safe).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_and_a_copy_of_the_store_have_its_tables() -> Result<()> {
    let (dir, coordinator) = (tempfile::tempdir()?, Node::Coordinator(0));
    let spec = Spec { dir: Some(dir.path().into()), ..Spec::new(BINARY, RULES, 2) };
    let mut rig = Rig::start(spec.clone()).await?;
    // So many rows take several commits.
    let more = String::from_iter((0..10_000).map(|nth| format!("customer-{nth};{nth}e-5;web-desk;usual\n")));
    rig.apply(&["tables", "apply", "customers"], "all.csv", &format!("{CUSTOMERS}{more}"))?;
    rig.edit("blog", json!({"error_limit": "1.5%"})).await?;
    rig.send(0, &["bank", "shop", "blog", "customer-7", "customer-9000"], 98, 2).await?;
    let (table, firing) = (rig.run(&["tables", "get", "customers"]), ["bank", "blog", "customer-7"]);

    let (store, backup) = (rig.cluster[coordinator].entry.data.join("store.redb"), dir.path().join("backup"));
    rig.cluster[coordinator].kill();
    fs::copy(&store, &backup)?;
    rig.cluster.restart(coordinator).await?;
    rig.edit("bank", Value::Null).await?;
    rig.until_firing(&firing[1..]).await?;
    rig.cluster[coordinator].kill();
    fs::copy(&backup, &store)?;
    rig.cluster.restart(coordinator).await?;
    let is_behind = async || rig.run(&["status", "--json"]).contains("store_behind").then_some(());
    wait_until("the lost row is missed", PATIENCE, is_behind).await?;
    for customer in &firing[1..] {
        let path = format!("errors/group?customer={customer}");
        let status =
            crate::shown::until(&rig.cluster, &format!("/v1/rules/{path}"), "/partial/across", true).await?;
        assert!(status["incident"].is_null() && status["reason_code"] == "store_behind", "{status}");
    }
    rig.run(&["store", "confirm"]);
    rig.until_firing(&firing).await?;
    assert_eq!(rig.run(&["tables", "get", "customers"]), table);

    rig.cluster.stop().await;
    rig.cluster = Cluster::lay_out(on_etcd(spec))?;
    copy_store(&mut rig.cluster).await;
    for node in [Role::Coordinator, Role::Site].map(|role| rig.cluster.nodes(role)).concat() {
        rig.cluster.spawn(node)?;
    }
    rig.until_firing(&firing).await?;
    assert_eq!(rig.run(&["tables", "get", "customers"]), table);
    Ok(())
}

//! The dashboard on a bad day at full size: 800 sites, and 1,000 groups that fire.
//!
//! The coordinator and three sites are processes. The other sites are stand-ins with no records, which speak the
//! real protocol on real connections, so a small machine is enough.

use std::sync::Arc;
use std::time::Duration;

use safezone_coordinator::json::FleetChange;
use safezone_lab::bench::leader::stand_in;
use safezone_lab::cluster::{Cluster, Node, Role, launch, wait_until};
use safezone_rules::RuleSet;
use serde_json::json;
use tokio::task::JoinSet;

use super::browser::Browser;
use super::{COORDINATOR, command, fed_once, post};
use crate::harness::client;

const SITES: usize = 800;
const PROCESSES: usize = 3;
const REGIONS: [&str; 4] = ["africa", "america", "asia", "europe"];

/// It sorts before every other key. It has markup, the characters that end the parts of an address, and one that
/// turns the text after it around.
const HOSTILE_KEY: &str = "<img id=planted src=x> a/b?c=d&e#f%\u{202e}";
const HOSTILE_KEY_SHOWN: &str = r"<img id=planted src=x> a/b?c=d&e#f%\u{202e}";

/// The calm rule comes first, so that it takes sorting to put another at the top.
const CONFIG: &str = r#"
[fields]
customer = { type = "string" }
ms = { type = "number" }
[[rule]]
name = "calm"
value = "mean(ms)"
above = 1e6
[[rule]]
name = "patient"
value = "mean(ms)"
above = 100
for = "1h"
[[rule]]
name = "patient-customers"
value = "mean(ms)"
by = ["customer"]
above = 1000
for = "1h"
[[rule]]
name = "customers"
value = "mean(ms)"
by = ["customer"]
above = 100
"#;

/// The stand-ins need up to half a core between them. On a busy machine a single thread gets less than that, their
/// reports grow old, and the leader rightly calls hundreds of them missing.
#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn a_bad_day_with_800_sites_and_1000_firing_groups_can_be_read() {
    let (mut cluster, _stand_ins) = start().await;
    let browser = Browser::start(&mut cluster).await;
    for site in 0..PROCESSES {
        post(&cluster, site, record("well", 10)).await;
    }
    browser.open(cluster.url(COORDINATOR)).await;
    browser.sees("h1", "All 4 rules are safe").await;

    let storm: String = (1..1000).map(|nth| record(&format!("customer-{nth:03}"), 500)).collect();
    post(&cluster, 1, storm + &record(HOSTILE_KEY, 5000)).await;
    the_groups_that_fire_are_listed_and_any_other_is_found(&cluster, &browser).await;
    a_key_is_shown_as_text_and_leads_to_its_own_page(&cluster, &browser).await;
    a_wait_is_pending(&cluster, &browser).await;

    cluster[Node::Site(2)].kill();
    a_partial_finding_is_red_and_first_and_the_rest_look_calm(&cluster, &browser).await;
    command(&cluster, &["sites", "maintenance", "site-2", "--for", "2h", "--reason", "new disks"]);
    a_site_in_maintenance_is_named_and_not_missing(&cluster, &browser).await;
    assert_eq!(browser.errors().await, Vec::<String>::new());
}

async fn start() -> (Cluster, JoinSet<()>) {
    let mut cluster = Cluster::lay_out(fed_once(CONFIG, PROCESSES)).unwrap();
    let argv = &mut cluster[COORDINATOR].entry.argv;
    let flag = argv.iter().position(|flag| flag == "--sites").unwrap();
    argv[flag + 1] = SITES.to_string();
    let rules = Arc::new(RuleSet::parse(CONFIG).unwrap());
    let links: Vec<_> = cluster.links().iter().map(ToString::to_string).collect();
    let stand_ins =
        (PROCESSES..SITES).map(|site| stand_in::idle(site, rules.clone(), links.clone())).collect();
    cluster.launch().await.unwrap();

    let region = |site: usize| [("region".into(), Some(REGIONS[site % REGIONS.len()].into()))].into();
    let label = (0..SITES).map(|site| (launch::site_name(site), region(site))).collect();
    let change = FleetChange { label, ..FleetChange::default() };
    client(&cluster.urls(Role::Coordinator)).change_fleet(&change).await.unwrap();
    (cluster, stand_ins)
}

fn record(customer: &str, ms: u32) -> String {
    format!("{}\n", json!({"customer": customer, "ms": ms}))
}

async fn open(cluster: &Cluster, browser: &Browser, view: &str) {
    browser.open(&format!("{}/#/{view}", cluster.url(COORDINATOR))).await;
}

async fn the_groups_that_fire_are_listed_and_any_other_is_found(cluster: &Cluster, browser: &Browser) {
    browser.sees("a.rule", "1,000 groups").await;
    browser.sees(".open", "and 992 more").await;
    open(cluster, browser, "rules/customers").await;
    browser.sees(".more", "25 of 1,000").await;
    browser.counts(".groups li", 25).await;
    browser.click(".groups ~ .more button").await;
    browser.sees(".more", "100 of 1,000").await;

    browser.type_in("input", "-987").await;
    browser.sees(".groups li", "FIRING\ncustomer-987\n500.0").await;
    browser.type_in("input", "well").await;
    browser.sees(".looked-up", "Look up well").await;
    browser.click(".looked-up a").await;
    browser.sees("h1", "SAFE\nwell").await;
    browser.sees(".facts", "10.00\n3 records").await;
    assert!(!browser.text(".facts").await.contains("incomplete"), "not all 800 sites answered");
    open(cluster, browser, "rules/customers").await;
    browser.sees(".groups li", "FIRING").await;
}

async fn a_key_is_shown_as_text_and_leads_to_its_own_page(cluster: &Cluster, browser: &Browser) {
    browser.type_in("input", "").await;
    browser.sees(".groups li", HOSTILE_KEY_SHOWN).await;
    browser.click(".groups a").await;
    browser.sees("h1", &format!("FIRING\n{HOSTILE_KEY_SHOWN}")).await;
    browser.sees(".facts", "5,000").await;
    // The leader has a key's sums from the round after it fires.
    let all_have_values = async || {
        let metrics =
            cluster.http().get(format!("{}/metrics", cluster.url(COORDINATOR))).send().await.ok()?;
        (metrics.text().await.ok()?.matches("safezone_group_value{rule=\"customers\"").count() == 1_000)
            .then_some(())
    };
    wait_until("Prometheus gets 1,000 values", Duration::from_secs(10), all_have_values).await.unwrap();
    assert_eq!(browser.count("#planted").await, 0);

    browser.become_a_phone().await;
    for (view, selector) in [("", ".open"), ("rules/customers", ".groups")] {
        open(cluster, browser, view).await;
        browser.sees(selector, HOSTILE_KEY_SHOWN).await;
        assert!(browser.fits().await, "#/{view} is wider than a phone");
        assert_eq!(browser.count("#planted").await, 0);
    }
}

async fn a_wait_is_pending(cluster: &Cluster, browser: &Browser) {
    open(cluster, browser, "").await;
    browser.sees("h1", "1 rule firing, 2 pending").await;
    open(cluster, browser, "rules/patient").await;
    browser.sees("h1", "PENDING").await;
    browser.sees(".wait", "of 1 h").await;
    open(cluster, browser, "rules/patient-customers").await;
    browser.sees(".groups li", &format!("PENDING\n{HOSTILE_KEY_SHOWN}")).await;
    browser.counts(".groups li", 1).await;
}

async fn a_partial_finding_is_red_and_first_and_the_rest_look_calm(cluster: &Cluster, browser: &Browser) {
    open(cluster, browser, "").await;
    browser.sees("h1", "1 rule firing on incomplete data, 2 pending").await;
    browser.sees("a.rule", "1,000 groups\nfiring").await;
    browser.sees("a.rule:last-child", "NOT FIRING").await;
    let only_the_first_is_red = async || {
        (browser.is_red("a.rule .badge").await && !browser.is_red("a.rule:last-child .badge").await)
            .then_some(())
    };
    wait_until("the first rule is red and the last is not", Duration::from_secs(10), only_the_first_is_red)
        .await
        .unwrap();
    browser.sees(".notice", "site-2 is missing").await;
    assert_eq!(browser.text("body").await.matches("site-2").count(), 1);

    open(cluster, browser, "fleet").await;
    browser.sees("h1", "1 of 800 sites missing").await;
    browser.counts(".squares .square", 800).await;
    assert!(browser.fits().await, "the fleet is wider than a phone");
}

async fn a_site_in_maintenance_is_named_and_not_missing(cluster: &Cluster, browser: &Browser) {
    browser.sees("h1", "800 sites, 1 away for maintenance").await;
    browser.sees(".sites .excluded", "new disks").await;
    open(cluster, browser, "").await;
    browser.sees("h1", "1 rule firing, 2 pending").await;
    browser.sees("a.rule:last-child", "SAFE").await;
    browser.sees(".aside", "Left out for maintenance: site-2").await;
    browser.click(".aside a").await;
    browser.sees(".notice", "new disks").await;
    browser.sees(".edits li", "maintenance").await;
}

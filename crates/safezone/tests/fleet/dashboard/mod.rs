//! The dashboard, in Chromium.

mod browser;

use std::time::{Duration, Instant};

use safezone_lab::cluster::{Cluster, Node, Role, Spec};

use self::browser::{Browser, ENTER, LEFT, TAB};
use crate::harness::{BINARY, on_etcd};

const COORDINATOR: Node = Node::Coordinator(0);

/// The page trusts an answer for 2 s. The rest is for asking the browser what it shows.
const NOTICES_WITHIN: Duration = Duration::from_millis(2500);

const CONFIG: &str = r#"
lease = "4s"
[fields]
ms = { type = "number" }
[[rule]]
name = "calm"
value = "mean(ms)"
above = 1e6
[[rule]]
name = "slow"
value = "mean(ms)"
above = 100
annotations = { summary = "<img id=planted src=x>", runbook = "javascript:alert(1)" }
"#;

fn three_sites() -> Spec {
    Spec::new(BINARY, CONFIG, 3)
}

async fn send(cluster: &Cluster, site: usize, ms: u32) {
    let request = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
    request.body(format!("{{\"ms\": {ms}}}")).send().await.unwrap().error_for_status().unwrap();
}

/// A browser that shows both rules SAFE, at a mean of 10.
async fn watch(spec: Spec) -> (Cluster, Browser) {
    let mut cluster = Cluster::start(spec).await.unwrap();
    for site in 0..3 {
        send(&cluster, site, 10).await;
    }
    let browser = Browser::start(&mut cluster).await;
    browser.open(cluster.url(COORDINATOR)).await;
    browser.sees("h1", "Both rules are safe").await;
    browser.sees("a.rule", "SAFE").await;
    (cluster, browser)
}

/// Call it as contact is cut.
async fn stops_showing_safe(browser: &Browser) {
    let cut_at = Instant::now();
    browser.sees("[role=alert]", "Lost contact").await;
    assert!(cut_at.elapsed() < NOTICES_WITHIN, "it took {:?}", cut_at.elapsed());
    let page = browser.text("body").await;
    assert!(page.contains("UNKNOWN"), "{page}");
    assert!(!page.replace("safezone", "").to_lowercase().contains("safe"), "{page}");
}

#[tokio::test]
async fn a_firing_rule_comes_first_and_the_keyboard_leads_to_the_site_that_moved_it() {
    let (cluster, browser) = watch(three_sites()).await;
    browser.sees("a.rule", "calm").await;
    send(&cluster, 1, 970).await;
    browser.sees("a.rule", "FIRING").await;
    browser.sees("title", "1 firing").await;

    browser.tab_to("slow").await;
    browser.press(ENTER).await;
    browser.sees(".movers li", "site-1").await;
    browser.sees(".inputs", "250.0").await;
    browser.sees(".history li", "FIRING").await;
    browser.sees(".history li + li", "SAFE").await;

    browser.tab_to("Exact value now").await;
    browser.press(ENTER).await;
    browser.sees("header output", "250.0").await;

    browser.tab_to("1 h").await;
    browser.press(TAB).await;
    browser.press(LEFT).await;
    browser.sees(".legend output", " · e").await;
    assert_eq!(browser.errors().await, Vec::<String>::new());
}

#[tokio::test]
async fn a_lost_site_makes_rules_uncertain_and_heads_the_fleet_on_a_phone() {
    let (mut cluster, browser) = watch(three_sites()).await;
    browser.become_a_phone().await;
    cluster[Node::Site(2)].kill();
    browser.sees("h1", "2 uncertain").await;

    let views = [
        ("", "a.rule", "UNCERTAIN"),
        ("rules/slow", ".notice", "site-2 is missing"),
        ("fleet", ".sites .missing:first-child", "site-2"),
        ("fleet", ".bars", "Pushing sums"),
    ];
    for (view, selector, words) in views {
        browser.open(&format!("{}/#/{view}", cluster.url(COORDINATOR))).await;
        browser.sees(selector, words).await;
        let fits = "document.documentElement.scrollWidth <= innerWidth";
        assert_eq!(browser.evaluate(fits).await, true, "#/{view} is wider than a phone");
    }

    cluster.restart(Node::Site(2)).await.unwrap();
    browser.sees("h1", "3 sites, all present").await;
}

#[tokio::test]
async fn a_paused_or_dead_coordinator_is_lost_contact_until_it_is_back() {
    let (mut cluster, browser) = watch(three_sites()).await;
    cluster[COORDINATOR].pause();
    stops_showing_safe(&browser).await;
    cluster[COORDINATOR].resume();
    browser.sees("a.rule", "SAFE").await;

    browser.open(&format!("{}/#/rules/slow", cluster.url(COORDINATOR))).await;
    browser.sees(".history", "SAFE").await;
    cluster[COORDINATOR].kill();
    stops_showing_safe(&browser).await;
    cluster.restart(COORDINATOR).await.unwrap();
    browser.sees("h1", "SAFE").await;
    assert_eq!(browser.text("[role=alert]").await, "");
}

#[tokio::test]
async fn a_replica_that_answers_503_is_lost_contact() {
    let (mut cluster, browser) = watch(on_etcd(three_sites())).await;
    for member in cluster.nodes(Role::Etcd) {
        cluster[member].kill();
    }
    stops_showing_safe(&browser).await;
    browser.sees("[role=alert]", "this replica").await;
}

#[tokio::test]
async fn markup_in_a_rule_is_shown_as_text_and_the_page_may_not_reach_outside() {
    let (cluster, browser) = watch(three_sites()).await;
    browser.open(&format!("{}/#/rules/slow", cluster.url(COORDINATOR))).await;
    browser.sees(".heading", "<img id=planted src=x>").await;
    browser.sees(".heading", "javascript:alert(1)").await;
    assert_eq!(browser.evaluate("document.querySelectorAll('#planted, .heading a').length").await, 0);

    let outside = cluster.url(Node::Site(0));
    let reach =
        format!("fetch('{outside}/healthz', {{mode: 'no-cors'}}).then(() => 'reached', () => 'refused')");
    assert_eq!(browser.evaluate(&reach).await, "refused");
}

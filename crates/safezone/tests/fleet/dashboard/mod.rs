//! The dashboard, in Chromium.

mod any_customer;
mod browser;
mod coverage;
mod explain;
mod full_size;
mod incidents;
mod lost_sites;
mod on_call;
mod own_limits;
mod query;
mod secured;
mod storm;
mod truth;

use std::time::Duration;

use safezone_lab::clock::unix_ms;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};

use self::browser::{Browser, ENTER, LEFT, TAB};
use crate::harness::{BINARY, on_etcd, safezone};

const COORDINATOR: Node = Node::Coordinator(0);

/// The page trusts an answer for 2 s. The rest is for drawing, and the page itself notes when that is done.
const NOTICES_WITHIN_MS: u64 = 2500;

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

/// A fleet whose sites get a few batches and no more. However long its test takes, their input does not count as stopped.
fn fed_once(config: impl Into<String>, sites: usize) -> Spec {
    let coordinator_flags = ["--input-stopped-after", "1h"].map(String::from).into();
    Spec { coordinator_flags, ..Spec::new(BINARY, config, sites) }
}

fn three_sites() -> Spec {
    fed_once(CONFIG, 3)
}

async fn send(cluster: &Cluster, site: usize, ms: u32) {
    post(cluster, site, format!("{{\"ms\": {ms}}}")).await;
}

async fn post(cluster: &Cluster, site: usize, lines: String) {
    let request = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
    request.body(lines).send().await.unwrap().error_for_status().unwrap();
}

fn command(cluster: &Cluster, arguments: &[&str]) {
    safezone(&[arguments, &["--url", cluster.url(COORDINATOR)]].concat());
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
    let note_the_loss = "new MutationObserver(() => (window.lostAt = document.querySelector('[role=alert]') && (window.lostAt ?? Date.now())))
        .observe(document.body, { subtree: true, childList: true })";
    browser.evaluate(note_the_loss).await;
    (cluster, browser)
}

/// Call it as contact is cut.
async fn stops_showing_safe(browser: &Browser) {
    let cut_ms = unix_ms();
    browser.sees("[role=alert]", "Lost contact").await;
    let took_ms = browser.evaluate("window.lostAt").await.as_u64().unwrap().saturating_sub(cut_ms);
    assert!(took_ms < NOTICES_WITHIN_MS, "it took {took_ms} ms");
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
    browser.sees("title", "1 rule firing").await;

    browser.tab_to("slow").await;
    browser.press(ENTER).await;
    browser.sees(".movers li", "site-1").await;
    browser.sees(".inputs", "250.0").await;
    browser.sees(".history li", "FIRING").await;
    browser.sees(".history li + li", "SAFE").await;

    browser.sees(".movers li", "490.0").await;

    browser.tab_to("Exact value now").await;
    browser.press(ENTER).await;
    browser.sees("header output", "250.0").await;

    browser.tab_to("1 d").await;
    browser.press(TAB).await;
    browser.press(LEFT).await;
    browser.sees(".legend output", " · e").await;
    assert_eq!(browser.errors().await, Vec::<String>::new());
}

#[tokio::test]
async fn a_lost_site_is_named_once_and_heads_the_fleet_on_a_phone() {
    let (mut cluster, browser) = watch(three_sites()).await;
    browser.become_a_phone().await;
    cluster[Node::Site(2)].kill();
    browser.sees("h1", "No rule is firing at the sites that can be reached").await;
    let page = browser.text("body").await;
    assert_eq!(page.matches("site-2").count(), 1, "{page}");
    assert!(page.contains("UNCERTAIN") && !page.contains("SAFE"), "{page}");

    let views = [
        ("", "a.rule", "NOT FIRING"),
        ("rules/slow", ".notice", "site-2 is missing"),
        ("sites/site-2", "h1", "MISSING"),
        ("fleet", ".sites .missing:first-child", "site-2"),
        ("fleet", ".bars", "Regular reports"),
    ];
    for (view, selector, words) in views {
        browser.open(&format!("{}/#/{view}", cluster.url(COORDINATOR))).await;
        browser.sees(selector, words).await;
        assert!(browser.fits().await, "#/{view} is wider than a phone");
    }

    cluster.restart(Node::Site(2)).await.unwrap();
    browser.sees("h1", "3 sites, all present").await;
}

#[tokio::test]
async fn rules_do_not_look_calm_with_most_of_their_sites_missing() {
    let (mut cluster, browser) = watch(three_sites()).await;
    cluster[Node::Site(1)].kill();
    cluster[Node::Site(2)].kill();
    browser.sees("h1", "2 rules uncertain").await;
    browser.sees("a.rule", "It lacks 2 of its 3 sites").await;
}

#[tokio::test]
async fn an_alert_shows_its_filter_and_the_category_and_region_behind_it() {
    let config = r#"
        [fields]
        ms = { type = "number" }
        origin = { type = "category", values = ["east", "west"] }
        [[rule]]
        name = "spread"
        value = "entropy(origin)"
        where = "ms > 5"
        below = 0.5
    "#;
    let mut cluster = Cluster::start(fed_once(config, 2)).await.unwrap();
    command(&cluster, &["sites", "label", "site-1", "region=eu"]);
    let browser = Browser::start(&mut cluster).await;
    browser.open(&format!("{}/#/rules/spread", cluster.url(COORDINATOR))).await;
    let from = |origin: &str| format!("{{\"ms\": 9, \"origin\": \"{origin}\"}}\n");
    post(&cluster, 0, from("east") + &from("west")).await;
    browser.sees("h1", "SAFE").await;
    post(&cluster, 1, from("west").repeat(98)).await;

    browser.sees("h1", "FIRING").await;
    browser.sees(".heading", "where ms > 5").await;
    browser.sees(".categories", "west\n50.0%\n99.0%").await;
    browser.sees(".regions li", "eu").await;
    browser.click(".movers a").await;
    browser.sees("h1", "site-1").await;
    browser.sees(".history li", "spread").await;
    assert_eq!(browser.errors().await, Vec::<String>::new());
}

#[tokio::test]
async fn the_fleet_shows_rejected_records_stopped_input_a_retired_site_and_who_retired_it() {
    let flags = ["--user-header", "x-user"].map(String::from).into();
    let (cluster, browser) = watch(Spec { coordinator_flags: flags, ..three_sites() }).await;
    let url = cluster.url(COORDINATOR);
    let retire = cluster.http().post(format!("{url}/v1/sites")).header("x-user", "alice");
    retire.json(&serde_json::json!({"retire": ["site-2"]})).send().await.unwrap().error_for_status().unwrap();
    post(&cluster, 1, "{\"ms\": 10}\nnot a record\n".into()).await;

    browser.open(&format!("{url}/#/fleet")).await;
    browser.sees(".notice", "Retired, but still running: site-2").await;
    browser.sees(".sites", "1 malformed").await;
    browser.open(&format!("{url}/#/changes")).await;
    browser.sees(".edits li", "site-2").await;
    browser.sees(".edits li", "alice").await;

    // Input counts as stopped after 30 s, which is all the patience that one wait has.
    tokio::time::sleep(Duration::from_secs(15)).await;
    browser.open(&format!("{url}/#/fleet")).await;
    browser.sees("h1", "2 without input").await;
    send(&cluster, 0, 10).await;
    browser.sees("h1", "1 without input").await;
    assert_eq!(browser.errors().await, Vec::<String>::new());
}

/// No test can wait for a day, so the page is handed one. The coordinator's own tests show that it keeps a day.
#[tokio::test]
async fn the_chart_joins_up_a_whole_day_of_thinned_points() {
    let (cluster, browser) = watch(three_sites()).await;
    let a_point_a_minute = r#"((real) => { window.fetch = (path, options) => {
        if (!path.endsWith("series?since_tick=0")) return real(path, options);
        const point = (_, minute) => ({ tick: Math.floor(Date.now() / 100) - 600 * (1439 - minute), value: 10 });
        return Promise.resolve(Response.json({ exact: [], estimates: Array.from({ length: 1370 }, point) }));
    } })(window.fetch)"#;
    browser.evaluate(a_point_a_minute).await;
    browser.open(&format!("{}/#/rules/slow", cluster.url(COORDINATOR))).await;
    browser.click(".choice button:last-child").await;
    browser.sees(".choice [aria-pressed=true]", "1 d").await;
    browser.sees(".legend", "estimate").await;
    let path = browser.evaluate("document.querySelector('.chart .estimate').getAttribute('d')").await;
    let first_line = path.as_str().unwrap().split('M').nth(1).unwrap();
    assert_eq!(first_line.split('L').count(), 1370);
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

#[tokio::test]
async fn a_time_with_no_coordinator_is_not_shown_as_safe() {
    let (mut cluster, browser) = watch(three_sites()).await;
    browser.open(&format!("{}/#/rules/calm", cluster.url(COORDINATOR))).await;
    browser.sees(".facts", "SAFE since").await;
    // The leader saves every 2 s that it is watching, and an outage is a gap of over 3 s.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let since = async || browser.text(".facts").await.split_once("SAFE since").map(|it| it.1[..9].to_owned());
    let before = since().await;
    cluster[COORDINATOR].kill();
    tokio::time::sleep(Duration::from_secs(8)).await;
    cluster.restart(COORDINATOR).await.unwrap();

    let is_shown = async || (browser.count(".stretch.UNKNOWN").await == 1).then_some(());
    wait_until("the chart shows the outage", Duration::from_secs(30), is_shown).await.unwrap();
    browser.sees(".facts", "SAFE since").await;
    assert_ne!(since().await, before);
}

#[tokio::test]
async fn the_chart_draws_no_status_before_it_knows_its_width() {
    let (_cluster, browser) = watch(three_sites()).await;
    let hold_back_the_width = "((Real) => { window.ResizeObserver = class extends Real {
        observe(element) { window.measure = () => super.observe(element); }
    } })(window.ResizeObserver)";
    browser.evaluate(hold_back_the_width).await;
    browser.evaluate("location.hash = '#/rules/calm'").await;
    browser.sees(".history li", "SAFE").await;
    browser.sees(".legend", "exact").await;
    assert_eq!(browser.count(".stretch").await, 0, "a status is drawn in a chart that has no width");

    browser.evaluate("window.measure()").await;
    let is_shown = async || (browser.count(".stretch.SAFE").await > 0).then_some(());
    wait_until("the chart shows the status", Duration::from_secs(30), is_shown).await.unwrap();
}

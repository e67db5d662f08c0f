//! Nothing that is shown is untrue, whichever sites come and go.

use std::time::Duration;

use safezone_lab::cluster::{Cluster, Node, wait_until};
use serde_json::json;
use tokio::time::sleep;

use super::browser::{Browser, PATIENCE, WIDTHS};
use super::{COORDINATOR, fed_once, post};

const CONFIG: &str = "lease = '4s'
fields = { ms.type = 'number', customer.type = 'string' }
rule = [{ name = 'each', value = 'mean(ms)', by = ['customer'], above = 100 }, { name = 'all', value = 'mean(ms)', above = 100 }]";
const PAGES: [&str; 2] = ["rules/all", "rules/each?customer=acme"];

fn record(ms: u32) -> String {
    format!("{}\n", json!({"customer": "acme", "ms": ms}))
}

async fn start(settings: &str) -> (Cluster, Browser) {
    let mut cluster = Cluster::start(fed_once(format!("{settings}\n{CONFIG}"), 3)).await.unwrap();
    let browser = Browser::start(&mut cluster).await;
    browser.set_width(WIDTHS[0]).await;
    for site in 0..3 {
        post(&cluster, site, record(10)).await;
    }
    (cluster, browser)
}

pub async fn open(cluster: &Cluster, browser: &Browser, view: &str) {
    browser.open("about:blank").await;
    browser.open(&format!("{}/#/{view}", cluster.url(COORDINATOR))).await;
}

/// The start that the first screen and each of the pages gives, once they have this badge.
async fn starts(cluster: &Cluster, browser: &Browser, badge: &str, look: &str) -> Vec<String> {
    let (mut starts, row) = (Vec::new(), ".open a[href*=acme]");
    for (view, heading, facts) in [("", row, row), (PAGES[0], "h1", ".facts"), (PAGES[1], "h1", ".facts")] {
        open(cluster, browser, view).await;
        browser.sees(&format!("{heading} {look}"), badge).await;
        browser.sees(facts, "since ").await;
        starts.push(browser.text(facts).await.split_once("since ").unwrap().1[..8].to_owned());
    }
    starts
}

#[tokio::test]
async fn an_incidents_start_outlasts_another_sites_pause_and_the_leaders_death() {
    let (mut cluster, browser) = start("").await;
    post(&cluster, 1, record(5000)).await;
    let first = starts(&cluster, &browser, "FIRING", ".FIRING").await;
    cluster[Node::Site(2)].pause();
    assert_eq!(starts(&cluster, &browser, "FIRING", ".ACROSS").await, first);
    cluster[Node::Site(2)].resume();
    cluster.restart(COORDINATOR).await.unwrap();
    assert_eq!(starts(&cluster, &browser, "FIRING", ".FIRING").await, first);
}

#[tokio::test]
async fn nothing_looks_calm_while_a_page_waits_for_its_failing_site() {
    let (mut cluster, browser) = start("").await;
    post(&cluster, 1, record(5000)).await;
    let first = starts(&cluster, &browser, "FIRING", ".FIRING").await;
    cluster[Node::Site(1)].kill();
    assert_eq!(starts(&cluster, &browser, "UNRESOLVED", ".OPEN").await, first);
    for view in PAGES {
        open(&cluster, &browser, view).await;
        browser
            .sees(
                ".notice.OPEN",
                "Check site-1\n\nIt was failing, and can no longer be seen. The failure no longer shows",
            )
            .await;
        browser.sees(".movers li", "site-1").await;
        browser.sees(".history li", "UNRESOLVED").await;
        browser.sees(".card:has(.stretch.OPEN)", "Value").await;
        assert_eq!(browser.count(".CALM").await, 0, "{view}");
    }
    browser.photograph("held").await;
    for (view, selector) in [("", ".open"), ("rules/each", ".groups"), ("sites/site-1", ".history")] {
        open(&cluster, &browser, view).await;
        browser.sees(selector, "UNRESOLVED").await;
        if selector != ".history" {
            for words in ["10.00 ", "incomplete data"] {
                browser.sees(&format!("{selector} a[href*=acme] .value"), words).await;
            }
        }
        assert_eq!(browser.count(".CALM").await, 0, "{view}");
    }
    assert_eq!(browser.errors().await, [""; 0]);
}

/// A real takeover is over too soon for a test to be sure of seeing it, so the page is given the answer of that time.
#[tokio::test]
async fn a_firing_rule_that_a_new_leader_has_yet_to_judge_is_unknown_and_not_new() {
    let (cluster, browser) = start("").await;
    post(&cluster, 1, record(5000)).await;
    open(&cluster, &browser, "").await;
    browser.sees("h1", "2 rules firing").await;
    let unjudged = "void (window.fetch = ((real) => async (path, options) => {
        const response = await real(path, options);
        if (!path.endsWith('v1/rules') || !response.ok) return response;
        const answer = await response.json();
        const rules = answer.rules.map((it) => ({ ...it, current: null, groups: null, last_change: it.current }));
        return Response.json({ ...answer, rules });
    })(window.fetch))";
    browser.evaluate(unjudged).await;
    browser.sees("h1", "2 rules unknown").await;
    browser.sees("a.rule", "UNKNOWN\nwas firing").await;
    browser.sees("main", "Those of 2 rules are not known now").await;
}

/// A calm rule has no cut for as long as its proof holds, and the change that a lost site causes names that old cut.
#[tokio::test]
async fn the_chart_dates_the_loss_of_a_site_by_when_it_was_noticed() {
    let (mut cluster, browser) = start("").await;
    open(&cluster, &browser, PAGES[0]).await;
    browser.sees("h1", "SAFE").await;
    sleep(Duration::from_secs(10)).await;
    cluster[Node::Site(1)].kill();
    browser.sees(".card:has(.stretch.CALM)", "Value").await;
    let width = async |look: &str| {
        let width = format!("document.querySelector('.stretch.{look} rect')?.width.baseVal.value ?? 0");
        browser.evaluate(&width).await.as_f64().unwrap()
    };
    assert!(width("SAFE").await > 2.0 * width("CALM").await);
}

#[tokio::test]
async fn a_site_that_lost_input_does_not_look_healthy() {
    let (mut cluster, browser) = start("").await;
    open(&cluster, &browser, PAGES[0]).await;
    browser.sees("h1", "SAFE").await;
    let has_heard =
        async || cluster.get(COORDINATOR, "/v1/sites/site-1").await.filter(|site| site["position"] == 1);
    wait_until("the leader knows of the batch", PATIENCE, has_heard).await.unwrap();
    cluster[Node::Site(1)].kill();
    std::fs::remove_dir_all(&cluster[Node::Site(1)].entry.data).unwrap();
    cluster.restart(Node::Site(1)).await.unwrap();
    open(&cluster, &browser, "fleet").await;
    browser.sees("h1.UNCERTAIN", "1 with lost input").await;
    browser.click(".sites .lost a").await;
    browser.sees("h1", "LOST INPUT\nsite-1").await;
    browser.sees(".command", "safezone sites accept-loss site-1 --url").await;
    browser.photograph("lost-input").await;
    browser.paste_command().await;
    browser.sees("h1", "PRESENT").await;
}

#[tokio::test]
async fn a_customer_does_not_turn_green_because_the_input_of_its_failing_site_stops() {
    let (cluster, browser) = start("window = '5s'").await;
    let feed = async |values: &[u32]| loop {
        for (site, &ms) in values.iter().enumerate() {
            post(&cluster, site, record(ms)).await;
        }
        sleep(Duration::from_millis(200)).await;
    };
    let feeding_until = async |values: &[u32], selector: &str, badge: &str| {
        tokio::select! {
            () = browser.sees(selector, badge) => {}
            () = feed(values) => {}
        }
    };
    open(&cluster, &browser, PAGES[1]).await;
    feeding_until(&[10, 10, 5000], "h1 .FIRING", "FIRING").await;
    let watch = "new MutationObserver(() => window.wasGreen ||= !!document.querySelector('h1 .SAFE'))
        .observe(document.body, { subtree: true, attributes: true, childList: true })";
    browser.evaluate(watch).await;
    feeding_until(&[10, 10], "h1 .UNCERTAIN", "INPUT MISSING").await;
    browser.sees(".notice", "It came from site-2, where no record has arrived").await;
    assert_ne!(browser.evaluate("window.wasGreen").await, true);
    browser.photograph("input-stopped").await;
    feeding_until(&[10, 10, 10], "h1 .SAFE", "SAFE").await;

    browser.click(".incidents a").await;
    browser.sees(".card:has(.chart) h2", "Value in the incident of ").await;
    let bounds = browser.evaluate("document.querySelector('.chart .bounds').getAttribute('d')").await;
    assert_eq!(bounds.as_str().unwrap().matches('M').count(), 2, "the chart lacks its start or its end");
    assert_eq!(browser.errors().await, [""; 0]);
}

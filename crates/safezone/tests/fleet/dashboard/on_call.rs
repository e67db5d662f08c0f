//! A night on call, behind a real Alertmanager: finding a customer, and seeing what keeps a page from coming.

use std::process::Command;

use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::json;

use super::browser::{Browser, ENTER, PATIENCE};
use super::truth::open;
use super::{COORDINATOR, fed_once, post};
use crate::harness::client;
use crate::pages::services::Services;

const CONFIG: &str = r#"
fields = { status.type = "number", customer.type = "string" }
[[rule]]
name = "errors"
value = "mean(status >= 500)"
by = ["customer"]
table = "customers"
above = { column = "error_limit", default = 0.05 }
min_records = 20
labels = { team = "{{ $row.owner }}" }
[[rule]]
name = "all-errors"
value = "sum(status >= 500)"
above = 50
[[rule]]
name = "teapots"
value = "count()"
where = "status == 418"
above = 100
[[rule]]
name = "trial"
value = "count()"
above = 1
shadow = true
"#;

fn records(customer: &str, failures: usize, others: usize) -> String {
    let line = |status| format!("{}\n", json!({"status": status, "customer": customer}));
    line(502).repeat(failures) + &line(200).repeat(others)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_call_finds_any_customer_and_is_shown_what_keeps_a_page_from_coming() {
    let (mut cluster, mut services) =
        Services::start(Spec { pairs: true, ..fed_once(CONFIG, 2) }).await.unwrap();
    let browser = Browser::start(&mut cluster).await;
    let table = "customer,error_limit,owner\nacme,0.25,ann\n";
    client(&cluster.urls(Role::Coordinator)).apply_table("customers", table.into(), false).await.unwrap();
    post(&cluster, 0, records("acme", 60, 40) + &records("tiny", 10, 0) + &records("globex", 30, 70)).await;
    post(&cluster, 1, records("well", 0, 50)).await;

    what_cannot_fire_is_not_green(&cluster, &browser).await;
    a_silence_shows_on_the_first_screen(&cluster, &browser, &services).await;
    part_of_a_name_is_enough(&cluster, &browser).await;
    incidents_are_narrowed(&cluster, &browser).await;
    lists_hold_still_in_a_storm(&cluster, &browser).await;
    an_old_value_has_its_age(&browser).await;
    a_pair_that_is_down_to_one_shows(&mut cluster, &browser).await;

    assert_eq!(browser.count(".notice.FIRING").await, 0);
    services.alertmanager.kill().unwrap();
    services.alertmanager.wait().unwrap();
    browser.sees(".notice.FIRING", &format!("Alertmanager at {} has taken nothing for ", services.url)).await;
    browser.sees("title", "Pages are not getting through").await;
    browser.reads_well("alertmanager-down").await;
}

async fn what_cannot_fire_is_not_green(cluster: &Cluster, browser: &Browser) {
    open(cluster, browser, "rules/errors?customer=tiny").await;
    browser.sees("h1", "TOO FEW RECORDS").await;
    browser.sees(".notice", "It has 10 records in the last 10 min, and all of them failed").await;
    browser.sees(".facts", "needs 20 records").await;
    assert_eq!(browser.count(".SAFE").await, 0);
    browser.reads_well("too-few").await;

    open(cluster, browser, "rules/teapots").await;
    browser.sees("h1", "NO RECORDS").await;
    browser.sees(".notice", "It counts only records where status == 418").await;
    browser.reads_well("no-records").await;
}

async fn a_silence_shows_on_the_first_screen(cluster: &Cluster, browser: &Browser, services: &Services) {
    open(cluster, browser, "rules/all-errors").await;
    browser.sees(".actions a[href*='rule%3D%22all-errors%22']", "Silence").await;
    browser.reads_well("rule").await;
    open(cluster, browser, "").await;
    browser.sees("h1", "2 rules firing").await;
    browser.sees(".open [href*=acme] .value", "limit 0.25").await;
    browser.sees(".open [href*=globex] .value", "limit 0.05").await;
    browser.sees(".open [href*=trial] .mark", "shadow: pages nobody").await;
    for matcher in ["customer=acme", "rule=all-errors"] {
        let mut amtool = Command::new("amtool");
        amtool.args([
            "silence",
            "add",
            matcher,
            "-a",
            "ann",
            "-c",
            "a test",
            "--alertmanager.url",
            &services.url,
        ]);
        assert!(amtool.output().unwrap().status.success());
    }
    browser.sees(".open [href*=acme] .mark", "silenced").await;
    browser.sees(".open [href*=all-errors] .mark", "silenced").await;
    assert_eq!(browser.count(".open [href*=globex] .mark").await, 0);
    browser.reads_well("silenced").await;
}

async fn part_of_a_name_is_enough(cluster: &Cluster, browser: &Browser) {
    for (view, typed, heading) in [
        ("", "acm", "FIRING\nacme"),
        ("", "customer=well", "SAFE\nwell"),
        ("", "site-1", "PRESENT\nsite-1"),
        ("", "teap", "teapots"),
        ("rules/errors", "acm", "FIRING\nacme"),
    ] {
        open(cluster, browser, view).await;
        browser.sees(".rows", "acme").await;
        browser.type_in("input", typed).await;
        if typed == "acm" {
            browser.sees(".found li:only-child, .groups li:only-child", "acme").await;
            browser.reads_well(if view.is_empty() { "found" } else { "groups-found" }).await;
        }
        browser.press(ENTER).await;
        browser.sees("h1", heading).await;
    }
    browser.sees(".tag", "team: ann").await;
    browser.reads_well("customer").await;
}

async fn incidents_are_narrowed(cluster: &Cluster, browser: &Browser) {
    post(cluster, 0, records("globex", 0, 1000)).await;
    open(cluster, browser, "incidents").await;
    browser.counts(".incidents li", 4).await;
    browser.choose("[aria-label=State]", "ended").await;
    browser.sees(".incidents li:only-child", "ENDED\nglobex errors\nbegan with 0.3000 limit 0.05").await;
    browser.choose("[aria-label=State]", "").await;
    browser.type_in("input", "customer=acme").await;
    browser.sees(".incidents li:only-child", "FIRING\nacme errors\nbegan with 0.6000 limit 0.25").await;
    browser.type_in("input", "").await;
    browser.choose("[aria-label=Time]", "between").await;
    browser.counts("[name=from]", 1).await;
    // The three that are open have yet to end by any time.
    browser.choose("[name=from]", "2200-01-01T00:00").await;
    browser.counts(".incidents li", 3).await;
    browser.reads_well("filtered").await;
    browser.choose("[name=to]", "2020-01-01T00:00").await;
    browser.sees(".empty", "No such incident").await;
    browser.choose("[aria-label=Time]", "1").await;
    browser.counts(".incidents li", 4).await;
}

async fn lists_hold_still_in_a_storm(cluster: &Cluster, browser: &Browser) {
    let storm = |shops: std::ops::Range<usize>| {
        String::from_iter(shops.map(|nth| records(&format!("shop-{nth}"), 10 + nth, 50)))
    };
    let names = async |list: &str| {
        browser
            .evaluate(&format!("[...document.querySelectorAll('{list} strong')].map(it => it.innerText)"))
            .await
    };
    post(cluster, 1, storm(0..20)).await;
    let all_fire = async || cluster.get(COORDINATOR, "/v1/incidents").await.filter(|it| it["total"] == 24);
    wait_until("they all fire", PATIENCE, all_fire).await.unwrap();
    open(cluster, browser, "incidents").await;
    browser.sees(".pages", "20 of 24").await;
    let before = names(".incidents").await;
    post(cluster, 1, storm(20..25)).await;
    browser.sees(".newer", "Show 5 newer").await;
    assert_eq!(names(".incidents").await, before);
    browser.reads_well("storm-history").await;
    browser.click(".newer").await;
    browser.sees(".incidents", "shop-24").await;

    open(cluster, browser, "").await;
    browser.sees(".open", "and 20 more of errors").await;
    let before = names(".open").await;
    assert_eq!([&before[0], &before[1]], ["acme", "shop-24"]);
    post(cluster, 1, records("shop-22", 40, 0) + &storm(25..30)).await;
    browser.sees(".open", "and 25 more of errors").await;
    browser.sees(".open [href*=shop-22] .value", "0.5902").await;
    assert_eq!(names(".open").await, before);
    post(cluster, 1, records("worst", 100, 0)).await;
    browser.sees(".open li", "worst").await;
}

/// Sites stop sending a firing group's values only after some minutes, so the page is given the answer of such a time.
async fn an_old_value_has_its_age(browser: &Browser) {
    let aged = "void (window.fetch = ((real) => async (path, options) => {
        const response = await real(path, options);
        if (!path.includes('/groups/worst') || !response.ok) return response;
        const answer = await response.json();
        answer.groups.forEach((it) => (it.latest.tick = Math.floor(Date.now() / 100) - 145));
        return Response.json(answer);
    })(window.fetch))";
    browser.evaluate(aged).await;
    browser.sees(".open [href*=worst] .value", "1.000 as of 14 s ago").await;
}

async fn a_pair_that_is_down_to_one_shows(cluster: &mut Cluster, browser: &Browser) {
    assert!(!browser.text("main").await.contains("one machine"));
    cluster[Node::Partner(1)].kill();
    browser.sees("main", "site-1 is down to one machine").await;
    browser.click(".notice:has(+ .rules) a").await;
    browser.sees("h1", "DOWN TO ONE MACHINE\nsite-1").await;
    browser.sees(".notice", "Its machine b is down or behind").await;
    browser.reads_well("pair").await;
    browser.click(".up").await;
    browser.sees("h1", "1 down to one machine").await;
}

//! Each customer is shown as itself, with the limit that it was judged by.

use safezone_lab::cluster::{Cluster, Role};
use serde_json::json;

use super::browser::{Browser, ENTER};
use super::truth::open;
use super::{fed_once, post};
use crate::harness::client;

const CONFIG: &str = "fields = { ms.type = 'number', customer.type = 'string' }
[[rule]]
name = 'each'
value = 'mean(ms)'
by = ['customer']
table = 't'
above = { column = 'most' }
labels = { owner = '{{ $row.owner }}' }";

async fn set_limit(cluster: &Cluster, most: u32) {
    let table = format!("customer,most,owner\nglobex,{most},ann\nglobex-eu,{most},bob\n");
    client(&cluster.urls(Role::Coordinator)).apply_table("t", table.into(), false).await.unwrap();
}

async fn send(cluster: &Cluster, customer: &str, ms: i32) {
    post(cluster, 0, json!({"customer": customer, "ms": ms}).to_string()).await;
}

/// `globex` is calm, `globex-eu` fires, and `no  row` would if it had a limit.
async fn start() -> (Cluster, Browser) {
    let mut cluster = Cluster::start(fed_once(CONFIG, 1)).await.unwrap();
    let browser = Browser::start(&mut cluster).await;
    set_limit(&cluster, 20).await;
    for (customer, ms) in [("globex", 1), ("globex-eu", 50), ("no  row", 900)] {
        send(&cluster, customer, ms).await;
    }
    open(&cluster, &browser, "rules/each").await;
    browser.sees(".groups", "globex-eu").await;
    (cluster, browser)
}

#[tokio::test]
async fn enter_opens_the_customer_that_was_typed_and_not_a_firing_one_like_it() {
    let (cluster, browser) = start().await;
    browser.type_in("input", "globex").await;
    browser.press(ENTER).await;
    browser.sees("h1", "globex").await;
    assert_eq!(browser.text("h1 bdi").await, "globex");
    browser.sees(".tag", "owner: ann").await;

    send(&cluster, "globex", 500).await;
    open(&cluster, &browser, "").await;
    browser.counts(".open li", 2).await;
    browser.type_in("input", "globex").await;
    browser.counts(".found li", 2).await;
    browser.press(ENTER).await;
    browser.sees(".tag", "owner: ann").await;
}

#[tokio::test]
async fn an_ended_incident_is_drawn_against_the_limit_that_paged_and_on_no_other_customers_page() {
    let (cluster, browser) = start().await;
    send(&cluster, "globex-eu", -50).await;
    browser.sees(".incidents", "ENDED").await;
    set_limit(&cluster, 300).await;
    browser.click(".incidents a").await;
    browser.sees(".facts", "above 300").await;
    browser.sees(".card:has(.chart)", "fires above 20").await;

    let address = browser.evaluate("location.hash.slice(2)").await;
    open(&cluster, &browser, &address.as_str().unwrap().replace("globex-eu", "globex")).await;
    browser.sees(".columns", "that of another rule or group").await;
    assert_eq!(browser.errors().await, [""; 0]);
}

#[tokio::test]
async fn a_customer_that_recovers_is_not_shown_with_the_value_at_which_it_fired() {
    let (cluster, browser) = start().await;
    browser.click(".groups a").await;
    browser.sees(".facts div", "50.00").await;
    let watch = "new MutationObserver(() => window.wasStale ||= !!document.querySelector('.history li:first-child .SAFE')
        && document.querySelector('.facts div').innerText.includes('50.00')).observe(document.body, { subtree: true, childList: true })";
    browser.evaluate(watch).await;
    send(&cluster, "globex-eu", -50).await;
    browser.sees(".history li", "SAFE").await;
    browser.sees(".facts div", "0.000").await;
    assert_eq!(browser.evaluate("window.wasStale").await, false);
}

#[tokio::test]
async fn a_customer_with_no_limit_is_not_green_and_is_said_never_to_fire() {
    let (cluster, browser) = start().await;
    open(&cluster, &browser, "rules/each?customer=no++row").await;
    browser.sees("h1", "NO LIMIT\nno \\u{20}row").await;
    browser.sees("main", "This can never fire").await;
}

#[tokio::test]
async fn a_key_may_have_a_name_that_every_object_of_the_browser_has() {
    let config = "fields.constructor.type = 'string'\nrule = [{ name = 'r', value = 'count()', by = ['constructor'], above = 0 }]";
    let mut cluster = Cluster::start(fed_once(config, 1)).await.unwrap();
    let browser = Browser::start(&mut cluster).await;
    post(&cluster, 0, json!({"constructor": "acme"}).to_string()).await;
    open(&cluster, &browser, "rules/r").await;
    browser.sees(".groups", "acme").await;
    assert_eq!(browser.errors().await, [""; 0]);
}

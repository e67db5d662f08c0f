//! Among many missing sites, on-call is sent to those that were failing.

use safezone_lab::cluster::{Cluster, Node};
use serde_json::json;

use super::browser::Browser;
use super::truth::open;
use super::{COORDINATOR, command, fed_once, post};

const CONFIG: &str = "lease = '4s'
fields = { status.type = 'number', customer.type = 'string' }
rule = [{ name = 'errors', value = 'mean(status >= 500)', by = ['customer'], above = 0.3 }]";
const ACME: &str = "rules/errors?customer=acme";

/// The first five are well, and the other twelve fail. These two do so most.
const SITES: usize = 17;
const WORST: [usize; 2] = [7, 8];

fn records(status: u32, count: usize) -> String {
    format!("{}\n", json!({"customer": "acme", "status": status})).repeat(count)
}

#[tokio::test]
async fn the_sites_to_check_are_those_that_were_failing_and_excusing_them_is_said_to_resolve_the_page() {
    let mut cluster = Cluster::start(fed_once(CONFIG, SITES)).await.unwrap();
    let browser = Browser::start(&mut cluster).await;
    for site in 0..5 {
        post(&cluster, site, records(200, 200)).await;
    }
    // Only the last of these batches takes the value past its limit, so the page has them all.
    for site in (5..SITES).filter(|site| !WORST.contains(site)) {
        post(&cluster, site, records(502, 20)).await;
    }
    post(&cluster, WORST[0], records(502, 200)).await;
    post(&cluster, WORST[1], records(502, 2000)).await;

    open(&cluster, &browser, ACME).await;
    browser.sees("p.others", "2 more sites moved it less, and 2 of them are past the limit too").await;
    browser.click(".split [value='site.name']").await;
    browser.click(".split button").await;
    browser.sees(".card:has(.split) .more", "There are more rows than these 10").await;
    browser.reads_well("many-failing").await;
    cluster[COORDINATOR].pause();
    browser.sees("h1", "UNKNOWN").await;
    cluster[COORDINATOR].resume();
    browser.sees("h1", "FIRING").await;
    browser.click(".card:has(.split) .more button").await;
    browser.counts(".explained tbody tr", SITES as u64).await;
    assert_eq!(browser.count(".card:has(.split) .more").await, 0);

    (0..5).chain(WORST).for_each(|site| cluster[Node::Site(site)].kill());
    browser.sees(".notice.OPEN", "They were failing, and can no longer be seen. Other sites are still").await;
    browser.sees(".notice.OPEN strong", "Check site-8, site-7").await;
    browser.sees(".notice.OPEN .note", "site-0, site-1, site-2, site-3, site-4.").await;
    browser.reads_well("lost-and-firing").await;
    for view in ["", "rules/errors", ACME] {
        open(&cluster, &browser, view).await;
        browser.sees(".notice.OPEN strong", "Check site-8, site-7").await;
        browser.sees(".notice.OPEN p", "Other sites are still failing").await;
    }

    post(&cluster, 5, records(200, 1000)).await;
    browser.sees("h1", "UNRESOLVED").await;
    browser.sees(".notice.OPEN", "in maintenance, or retiring them, can resolve the page although").await;
    browser.sees(".notice.OPEN strong", "Check site-8, site-7").await;
    browser.sees(".notice.OPEN p", "They were failing").await;
    browser.sees(".movers li", "site-8").await;
    browser.reads_well("lost-and-held").await;
    for (name, view) in [("held-first-screen", ""), ("held-rule", "rules/errors")] {
        open(&cluster, &browser, view).await;
        browser.sees(".notice.OPEN strong", "Check site-8, site-7").await;
        browser.sees(".rows .mark", "waiting for ").await;
        browser.reads_well(name).await;
    }
    open(&cluster, &browser, "sites/site-8").await;
    browser.sees(".notice", "can resolve that page although the failure goes on").await;
    browser.sees(".incidents", "acme").await;
    browser.reads_well("held-site").await;
    let of_present = cluster.get(COORDINATOR, "/v1/incidents?waiting_for=site-5").await.unwrap();
    assert_eq!(of_present["total"], 0);

    browser.paste_command().await;
    command(&cluster, &["sites", "maintenance", "site-7", "--for", "1h"]);
    open(&cluster, &browser, "incidents").await;
    browser.sees(".incidents li:only-child", "ENDED").await;
    open(&cluster, &browser, "fleet").await;
    browser.sees(".bars", "Regular reports").await;
    browser.reads_well("fleet").await;
}

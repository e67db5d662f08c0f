//! On-call's jobs, on a laptop and on a phone.

use safezone_lab::cluster::{Cluster, wait_until};
use serde_json::json;

use super::browser::{Browser, ENTER, PATIENCE, WIDTHS};
use super::{COORDINATOR, fed_once, post};

const CONFIG: &str = "fields = { status.type = 'number', customer.type = 'string', path.type = 'string' }
rule = [{ name = 'errors', value = 'mean(status >= 500)', by = ['customer', 'path'], above = 0.05 }]";
const WORST: &str = "north-sea-ferries-and-freight.example.com";

fn records(customer: &str, path: &str, failures: usize, others: usize) -> String {
    let line = |status| format!("{}\n", json!({"status": status, "customer": customer, "path": path}));
    line(502).repeat(failures) + &line(200).repeat(others)
}

/// Thirty customers fail at 0.5 on each of two paths, and one more at 0.1.
async fn storm() -> (Cluster, Browser) {
    let mut cluster = Cluster::start(fed_once(CONFIG, 2)).await.unwrap();
    let failing =
        (0..60).map(|nth| records(&format!("shop-{:02}", nth / 2), ["/api", "/img"][nth % 2], 50, 50));
    post(&cluster, 0, records(WORST, "/api", 1, 9) + &records("calm", "/api", 0, 5)).await;
    post(&cluster, 1, failing.collect()).await;
    let browser = Browser::start(&mut cluster).await;
    (cluster, browser)
}

async fn open_afresh(cluster: &Cluster, browser: &Browser, width: u32, view: &str) {
    browser.open("about:blank").await;
    browser.set_width(width).await;
    browser.open(&format!("{}/#/{view}", cluster.url(COORDINATOR))).await;
}

async fn can_be_read(browser: &Browser, name: &str) {
    browser.photograph(name).await;
    assert!(browser.fits().await && !browser.cuts_short(".rows .name").await, "{name}");
    assert_eq!(browser.errors().await, [""; 0]);
}

#[tokio::test]
async fn the_first_screen_leads_to_the_customer_whose_value_is_the_worst_now() {
    let (cluster, browser) = storm().await;
    open_afresh(&cluster, &browser, WIDTHS[0], "").await;
    browser.sees(".open", "and 53 more of errors").await;
    assert!(!browser.text(".open").await.contains(WORST));
    post(&cluster, 0, records(WORST, "/api", 35, 0)).await;
    for width in WIDTHS {
        open_afresh(&cluster, &browser, width, "").await;
        browser.sees(".open li", &format!("FIRING\n{WORST} · /api errors\n0.8000 ")).await;
        browser.sees(".open li", "limit 0.05\nsince ").await;
        can_be_read(&browser, "first-screen").await;
        browser.click(".open a").await;
        browser.sees("h1", &format!("FIRING\n{WORST}")).await;
        browser.sees(".facts", "0.8000").await;
    }
}

#[tokio::test]
async fn each_box_searches_its_own_key_enter_opens_the_group_and_back_keeps_the_search() {
    let (cluster, browser) = storm().await;
    let [customer, path] = ["customer", "path"].map(|name| format!("[aria-label='Find by {name}']"));
    for width in WIDTHS {
        open_afresh(&cluster, &browser, width, "rules/errors").await;
        browser.sees(".more", "25 of 61").await;
        can_be_read(&browser, "groups").await;
        browser.type_in(&path, "p").await;
        browser.sees(".more", "25 of 31").await;
        browser.type_in(&customer, "SHOP-07").await;
        browser.click(".groups li:only-child a").await;
        browser.sees("h1", "FIRING\nshop-07 · /api").await;

        browser.back().await;
        browser.sees(".groups li", "shop-07 · /api").await;
        browser.counts(".groups li", 1).await;
        assert_eq!(browser.evaluate(&format!("document.querySelector({customer:?}).value")).await, "SHOP-07");

        browser.type_in(&customer, "nobody").await;
        browser.sees(".looked-up", "Look up nobody · p").await;
        assert_eq!(browser.count(".SAFE").await, 0);
        browser.press(ENTER).await;
        browser.sees("h1", "nobody").await;
        assert_eq!(browser.count(".SAFE").await, 0);
        browser.sees("h1", "NOT SEEN").await;
    }
}

#[tokio::test]
async fn every_incident_is_in_the_history_and_leads_to_its_chart_its_cut_and_a_command_that_works() {
    let (cluster, browser) = storm().await;
    for width in WIDTHS {
        open_afresh(&cluster, &browser, width, "incidents").await;
        browser.sees(".pages", "20 of 61").await;
        can_be_read(&browser, "history").await;
        let mut names = std::collections::BTreeSet::new();
        for seen in [20, 40, 60, 61] {
            let has_turned = async || {
                let page = "[...document.querySelectorAll('.incidents strong')].map(it => it.innerText)";
                names.extend(browser.evaluate(page).await.as_array()?.iter().map(ToString::to_string));
                (names.len() == seen).then_some(())
            };
            wait_until("the page turns", PATIENCE, has_turned).await.unwrap();
            browser.click(".pages button:last-child").await;
        }
        browser.sees(".pages", "20 of 61").await;

        browser.type_in("input", "ferries").await;
        browser.sees(".incidents li:only-child", WORST).await;
        browser.click(".incidents li:only-child a").await;
        browser.sees(".card:has(.chart) h2", "Value in the incident of ").await;
        browser.sees(".incidents", "on the chart").await;
        browser.click(".batches summary").await;
        browser.sees(".batches tbody tr", "1 to 1").await;
        browser.counts(".batches tbody tr", 2).await;
        can_be_read(&browser, "incident").await;
        browser.paste_command().await;
    }
}

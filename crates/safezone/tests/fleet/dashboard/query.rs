//! Asking a question and trying a limit, on a laptop and on a phone.

use safezone_lab::cluster::Cluster;
use serde_json::json;

use super::browser::{Browser, WIDTHS};
use super::{COORDINATOR, fed_once, post};
use crate::harness::safezone;

const FIELDS: &str = "[fields]\nstatus.type = 'number'\ncustomer.type = 'string'\n";
const RULE: &str = "rule = [{ name = 'errors', value = 'mean(status >= 500)', where = \"customer != 'a\\\"b'\", by = ['customer'], \
    above = 0.3, min_records = 50, shadow = true }]";
const PLANTED: &str = "<img id=planted src=x> o'brien & sons";

#[tokio::test]
async fn a_rule_links_to_a_trial_of_another_limit_and_a_question_gets_its_rows() {
    let mut cluster = Cluster::start(fed_once(format!("{RULE}\n{FIELDS}"), 2)).await.unwrap();
    let lines = |(customer, records, errors): (&str, usize, usize)| {
        let line = |status| format!("{}\n", json!({"status": status, "customer": customer}));
        line(503).repeat(errors) + &line(200).repeat(records - errors)
    };
    for site in 0..2 {
        let customers = [(PLANTED, 100, 50), ("globex", 10_000, 600), ("initech", 100, 1), ("hooli", 1, 1)];
        post(&cluster, site, String::from_iter(customers.map(lines))).await;
    }
    let (browser, url) = (Browser::start(&mut cluster).await, cluster.url(COORDINATOR).to_owned());
    for width in WIDTHS {
        browser.open("about:blank").await;
        browser.set_width(width).await;
        browser.open(&format!("{url}/#/rules/errors")).await;
        browser.sees(".heading", "shadow").await;
        browser.click("a[href^='#/query?']").await;
        browser.click(".trial button").await;
        assert_eq!(browser.evaluate("document.forms.query.order.value").await, "highest");
        browser.sees("[aria-live] h2", "1 group is past this limit now").await;
        browser.type_in("[name=limit]", "0.05").await;
        browser.counts("[aria-live] h2", 0).await;
        browser.click(".trial button").await;
        browser.sees("[aria-live] h2", "2 groups are past this limit now").await;
        browser.sees(".explained tbody", PLANTED).await;
        browser.sees("[aria-live] .facts", "errors has them already").await;
        browser.reads_well("preview").await;
        browser.set_width(width).await;
        assert!(browser.fits().await && browser.count("#planted").await == 0);
        let file = cluster.dir().join("tried.toml");
        std::fs::write(&file, format!("{FIELDS}{}", browser.text(".tried").await)).unwrap();
        let printed = safezone(&["rules", "preview", file.to_str().unwrap(), "--url", &url]);
        assert!(printed.contains("errors-tried: 2 groups are across"), "{printed}");

        browser.type_in("[name=value]", "sum(status >= 500)").await;
        browser.click("[name=query] button").await;
        browser.sees("[aria-live] h2", "The highest values").await;
        let first = browser.text(".explained tbody tr").await;
        assert_eq!(Vec::from_iter(first.split_whitespace()), ["globex", "20,000", "1,200"]);
        browser.paste_command().await;
        browser.photograph("query").await;
        assert!(browser.fits().await);
        assert_eq!(browser.errors().await, [""; 0]);
    }
    browser.click("nav a[href='#/query']").await;
    browser.sees("h1", "Ask the fleet").await;
    browser.type_in("[name=value]", "mean(stats)").await;
    browser.click("[name=query] button").await;
    browser.sees("[aria-live] .notice", "did you mean `status`?").await;
}

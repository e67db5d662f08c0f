//! Asking why, on a laptop and on a phone.

use safezone_lab::cluster::{Cluster, Node};
use serde_json::json;

use super::browser::{Browser, WIDTHS};
use super::{COORDINATOR, fed_once, post};

const CONFIG: &str = "fields = { status.type = 'number', customer.type = 'string', path.type = 'string' }
rule = [{ name = 'errors', value = 'mean(status >= 500)', by = ['customer'], above = 0.05, explain_by = ['status'] }]";
const CUSTOMER: &str = "o'brien & sons";
const PATH: &str = "/checkout/<img id=planted src=x>/confirm-the-order-and-pay-for-it";

#[tokio::test]
async fn a_groups_page_splits_its_window_names_a_site_that_is_down_and_offers_a_command_that_works() {
    let mut cluster = Cluster::start(fed_once(CONFIG, 3)).await.unwrap();
    let line = |path, status| format!("{}\n", json!({"status": status, "customer": CUSTOMER, "path": path}));
    for site in 0..3 {
        post(
            &cluster,
            site,
            line(PATH, 504).repeat(400) + &line("/img", 200).repeat(2000) + &line("/img", 500),
        )
        .await;
    }
    let browser = Browser::start(&mut cluster).await;
    for (width, failures) in WIDTHS.into_iter().zip(["1,200", "800"]) {
        browser.open("about:blank").await;
        browser.set_width(width).await;
        browser.open(&format!("{}/#/rules/errors", cluster.url(COORDINATOR))).await;
        browser.click(".groups a").await;
        browser.sees("h1", CUSTOMER).await;
        browser.click(".split [value=path]").await;
        assert_eq!(browser.count(".explained, .split [value=customer]").await, 0);
        if width == WIDTHS[1] {
            cluster[Node::Site(2)].kill();
        }
        browser.click(".split button").await;
        browser.sees(".explained tbody th", &format!("status 504 path {PATH}")).await;
        assert_eq!(
            [browser.text(".explained tbody td").await, browser.text(".explained b").await],
            [failures, "1.000"]
        );
        assert!(!browser.text("body").await.contains("has seen this"));
        assert_eq!(
            browser.text(".card:has(.split)").await.contains("No answer from site-2"),
            width == WIDTHS[1]
        );
        browser.photograph("explain").await;
        assert!(browser.fits().await && browser.count("#planted").await == 0);
        assert!(browser.text(".card:has(.split) .command").await.contains("explain"));
        browser.paste_command_in(".card:has(.split)").await;
        assert_eq!(browser.errors().await, [""; 0]);
    }
}

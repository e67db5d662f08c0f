//! What the dashboard and the commands say of the sites and keys that each rule watches.

use std::process::Command;
use std::time::Duration;

use safezone_lab::clock::unix_ms;
use safezone_lab::cluster::{Cluster, Spec};
use serde_json::json;

use super::browser::Browser;
use super::{COORDINATOR, post};
use crate::harness::BINARY;

const CONFIG: &str = r#"
lease = "4s"
time_field = "time"
max_age = "30s"
fields = { customer.type = "string", ms.type = "number" }
[[rule]]
name = "customers"
value = "mean(ms)"
by = ["customer"]
above = 100
[[rule]]
name = "each-site"
value = "mean(ms)"
by = ["site.name"]
above = 100
"#;

/// Whether the command succeeded, and all that it printed.
fn run(cluster: &Cluster, arguments: &[&str]) -> (bool, String) {
    let output =
        Command::new(BINARY).args(arguments).args(["--url", cluster.url(COORDINATOR)]).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// Does `work` while each site gets a record of a customer of its own several times a second. That record is this many
/// seconds old. A site with no age gets none.
async fn feeding(cluster: &Cluster, ages_s: [Option<u64>; 3], work: impl Future<Output = ()>) {
    let feed = async {
        loop {
            for (site, age_s) in ages_s.iter().enumerate().filter_map(|(site, age)| Some((site, (*age)?))) {
                let time = unix_ms() / 1000 - age_s;
                let record = json!({"customer": format!("c\"{site}"), "ms": 10 + site, "time": time});
                post(cluster, site, record.to_string()).await;
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = work => {}
        () = feed => {}
    }
}

#[tokio::test]
async fn nothing_says_all_safe_beside_stopped_or_late_input() {
    let flags = ["--input-stopped-after", "8s"].map(String::from).into();
    let spec = Spec { coordinator_flags: flags, ..Spec::new(BINARY, CONFIG, 3) };
    let mut cluster = Cluster::start(spec).await.unwrap();
    let browser = Browser::start(&mut cluster).await;
    let url = cluster.url(COORDINATOR);
    feeding(&cluster, [Some(0); 3], async {
        browser.open(&format!("{url}/#/rules/each-site?site.name=site-2")).await;
        browser.sees(".facts", "12.00").await;
        browser.open(&format!("{url}/#/")).await;
        browser.sees("h1", "Both rules are safe").await;
        browser.sees("a.rule .watches", "3 sites\n3 groups").await;
        assert!(run(&cluster, &["status"]).1.contains("3 sites, 3 keys"));
        assert!(run(&cluster, &["status", "--check"]).0);
    })
    .await;

    feeding(&cluster, [Some(0), None, Some(60)], async {
        browser.sees("main", "Records are arriving too late at site-2").await;
        browser.sees("main", "No records are reaching site-1\n").await;
        let page = browser.text("main").await;
        assert!(page.contains("1 of 3 sites") && !page.contains("safe"), "{page}");
        let (is_ok, table) = run(&cluster, &["status", "--check"]);
        assert!(!is_ok && table.contains("1 of 3 sites"), "{table}");
        assert!(
            table.contains("no records are reaching site-1, ") && table.contains("counted at site-2, "),
            "{table}"
        );
        browser.open(&format!("{url}/#/sites/site-2")).await;
        browser.sees("h1", "INPUT LATE").await;
        assert!(!browser.text("main").await.contains("no record"));
    })
    .await;

    browser.open(&format!("{url}/#/")).await;
    feeding(&cluster, [Some(0); 3], browser.sees("h1", "Both rules are safe")).await;
    assert_eq!(browser.errors().await, Vec::<String>::new());
}

#[tokio::test]
async fn applying_a_rule_that_watches_no_site_warns_of_it() {
    let cluster = Cluster::start(Spec::new(BINARY, CONFIG, 1)).await.unwrap();
    let file = cluster.dir().join("next.toml");
    std::fs::write(&file, format!("{CONFIG}sites = \"regoin == 'eu'\"")).unwrap();
    let (is_ok, printed) = run(&cluster, &["rules", "apply", file.to_str().unwrap()]);
    let warning = "warning: each-site uses the label `regoin`, which no site has, so it watches nothing";
    assert!(is_ok && printed.contains(warning) && printed.matches("warning").count() == 1, "{printed}");
}

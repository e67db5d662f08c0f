//! Signing in to a fleet with TLS and tokens through the example's load balancer, and staying there while coordinators fail.

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::process::Command;

use anyhow::Result;
use safezone_lab::cluster::{Node, Role, wait_until};
use serde_json::Value;

use super::browser::{Browser, PATIENCE};
use crate::harness::safezone;
use crate::pages::chain::spawn;
use crate::security::Secured;

const RULES: &str = "lease = '4s'
fields = { ms.type = 'number', customer.type = 'string' }
[[rule]]
name = 'each'
value = 'mean(ms)'
by = ['customer']
above = 100
";

async fn start_nginx(fleet: &mut Secured) -> Result<SocketAddr> {
    let (address, pki) = (fleet.cluster.free_address()?, fleet.pki.display());
    let mut http = include_str!("../../../../../deploy/nginx/dashboard.conf")
        .replace("listen 443", &format!("listen {address}"))
        .replace("/etc/nginx/safezone/ca.pem", &format!("{pki}/ca.pem"))
        .replace("/etc/nginx/safezone/dashboard-key", "/etc/nginx/safezone/dashboard")
        .replace("/etc/nginx/safezone/dashboard", &format!("{pki}/nodes/coordinator-0/node"));
    for (nth, url) in (1..).zip(fleet.cluster.urls(Role::Coordinator)) {
        http = http.replace(&format!("coordinator-{nth}.example.com:9000"), &url["https://".len()..]);
    }
    let scratch =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path {kind};"));
    let config = "daemon off; master_process off; pid nginx.pid; events {}";
    let config = format!("{config} http {{ access_log off; {}\n{http} }}", scratch.concat());
    fs::write(fleet.cluster.dir().join("nginx.conf"), config)?;
    let mut nginx = Command::new("nginx");
    spawn(
        &fleet.cluster,
        "nginx",
        nginx.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(fleet.cluster.dir()),
    )?;
    wait_until("nginx listens", PATIENCE, async || TcpStream::connect(address).ok()).await?;
    Ok(address)
}

fn apply(fleet: &Secured, rules: &str) -> Result<()> {
    let (file, pki) = (fleet.cluster.dir().join("next.toml"), fleet.pki.display());
    fs::write(&file, rules)?;
    let (ca, token) = (format!("--ca={pki}/ca.pem"), format!("--token-file={pki}/admin.token"));
    let urls = fleet.cluster.urls(Role::Coordinator).join(",");
    safezone(&["rules", "apply", &file.display().to_string(), &ca, &token, "--url", &urls]);
    Ok(())
}

/// Gives `acme` a record, and waits until its page has the mean that follows.
async fn send(fleet: &Secured, browser: &Browser, ms: u32, mean: &str) {
    let record = format!(r#"{{"customer": "acme", "ms": {ms}}}"#);
    assert_eq!(fleet.ingest(Some("nodes/site-0/ingest.token"), &["-d", &record]), 200);
    browser.sees(".facts", mean).await;
}

#[tokio::test]
async fn a_signed_in_page_goes_on_through_a_failover_and_an_unrelated_edit_with_its_chart_whole() -> Result<()>
{
    let mut fleet = Secured::start(3).await?;
    apply(&fleet, RULES)?;
    let (address, browser) = (start_nginx(&mut fleet).await?, Browser::start(&mut fleet.cluster).await);
    browser.open(&format!("https://ann:wrong@{address}/")).await;
    assert_eq!(browser.count("#app").await, 0);
    let token = fs::read_to_string(fleet.pki.join("read.token"))?;
    browser.open(&format!("https://ann:{}@{address}/#/rules/each?customer=acme", token.trim())).await;
    for (ms, mean) in [(500, "500.0"), (520, "510.0"), (540, "520.0")] {
        send(&fleet, &browser, ms, mean).await;
    }
    browser.click(".batches summary").await;
    browser.sees(".command", &format!("--url 'https://{address}'")).await;
    // A page that starts afresh has only what the new leader knows.
    let points = async || {
        let dots = "document.querySelector('.chart .exact')?.getAttribute('d').split('M').length ?? 0";
        browser.evaluate(dots).await.as_u64().unwrap()
    };

    let leader = serde_json::from_str::<Value>(
        &fleet.curl(Node::Coordinator(0), "/v1/leader", Some("read.token"), &[]).1,
    )?;
    let nodes = fleet.cluster.nodes(Role::Coordinator);
    let leader = nodes.into_iter().find(|node| leader["name"] == *fleet.cluster[*node].entry.name).unwrap();
    fleet.cluster[leader].pause();
    send(&fleet, &browser, 560, "530.0").await;
    fleet.cluster[leader].kill();
    send(&fleet, &browser, 580, "540.0").await;
    browser.sees("h1", "FIRING").await;
    browser.sees(".legend", "exact").await;
    let before = points().await;

    apply(&fleet, &format!("{RULES}[[rule]]\nname = 'other'\nvalue = 'mean(ms)'\nabove = 1e6"))?;
    browser.sees("footer", "2 rules").await;
    send(&fleet, &browser, 600, "550.0").await;
    browser.sees(".legend", "exact").await;
    assert!(points().await > before, "the chart had {before} points, and has {}", points().await);
    browser.sees(".contact", "Live").await;
    Ok(())
}

//! Opens the archives that `scripts/write-troubled-fixture.py` made, in which three of five sites stay dead.
#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use axum::{Json, Router};
use safezone_lab::cluster::{Node, Spec, wait_until};
use serde_json::Value;
use tokio::net::TcpListener;

use super::answer;
use super::data::{start_on, story, unpack};
use crate::harness::BINARY;
use crate::pages::chain::PATIENCE;

fn ids(incidents: &Value) -> BTreeSet<String> {
    incidents.as_array().unwrap().iter().map(|it| it["id"].to_string()).collect()
}

/// The incidents that some pages give this state.
fn paged(pages: &[Value], state: &str) -> BTreeSet<String> {
    let pages = pages.iter().filter(|page| page["state"] == state && page["alert"]["kind"] == "crossing");
    pages.map(|page| page["alert"]["labels"]["incident"].as_str().unwrap().into()).collect()
}

#[tokio::test]
async fn open_held_kept_and_withheld_pages_stay_so_and_those_that_waited_are_delivered() {
    open("b222729a-troubled", "127.22.27.29:9095").await;
}

#[tokio::test]
async fn the_pages_and_sources_of_0_3_0_do_likewise() {
    open("a8ed07c0-troubled", "127.22.27.30:9095").await;
}

/// The stored webhook is found only at the `address` that it had when the archive was written.
async fn open(archive: &str, address: &str) {
    let received = Arc::new(Mutex::new(Vec::<Value>::new()));
    let log = Arc::clone(&received);
    let webhook = Router::new().fallback(async move |Json(page): Json<Value>| log.lock().unwrap().push(page));
    tokio::spawn(axum::serve(TcpListener::bind(address).await.unwrap(), webhook).into_future());
    let spec = Spec::new(BINARY, "rule = [{ name = 'unused', value = 'count()', above = 1 }]", 5);
    let coordinator_flags = vec!["--webhook".into(), format!("http://{address}")];
    let mut cluster = unpack(archive, Spec { coordinator_flags, ..spec });
    let story = story(&cluster);
    start_on(&mut cluster, &story, &[Node::Site(0), Node::Site(4), Node::Coordinator(0)]);

    let (open, ended) = (ids(&story["open"]), ids(&story["ended"]));
    let waiting = &(&open | &ended) - &paged(story["pages"].as_array().unwrap(), "firing");
    assert_eq!(waiting.len(), 2);
    let are_delivered = async || {
        let received = received.lock().unwrap();
        (paged(&received, "firing").is_superset(&waiting) && paged(&received, "resolved").is_superset(&ended))
            .then_some(())
    };
    wait_until("the pages that waited are delivered", PATIENCE, are_delivered).await.unwrap();

    // By now every rule has been judged without the dead sites for longer than a lease.
    let judged_through = story["stopped_unix_ms"].as_u64().unwrap() / 100 + 300;
    for (rule, status) in
        [("open", "FIRING"), ("held", "UNCERTAIN"), ("kept", "SAFE"), ("withheld", "FIRING")]
    {
        let is_judged = |it: &Value| it["checked_through_tick"].as_u64() >= Some(judged_through);
        assert_eq!(
            answer(&cluster, &format!("/v1/rules/{rule}"), is_judged).await["status"],
            status,
            "{rule}"
        );
    }
    assert_eq!(ids(&answer(&cluster, "/v1/incidents?state=open", |_| true).await["incidents"]), open);
    let pages = received.lock().unwrap().clone();
    assert_eq!(paged(&pages, "resolved"), ended);
    assert!(paged(&pages, "firing").is_subset(&(&open | &ended)), "{pages:?}");

    let sources = cluster.get(Node::Site(4), "/v1/sources").await.unwrap();
    let names = |sources: &Value| Vec::from_iter(sources.as_object().unwrap().keys().cloned());
    assert_eq!(names(&sources), names(&story["sources"]));
}

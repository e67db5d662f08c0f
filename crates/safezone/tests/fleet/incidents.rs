//! Incidents, as the API gives them.

use anyhow::Result;
use safezone_lab::cluster::{Node, Spec};
use serde_json::{Value, json};

use crate::harness::BINARY;
use crate::small_fleet::SmallFleet;

const CONFIG: &str = "lease = '2s'
fields = { y.type = 'number', k.type = 'string' }
rule = [{ name = 'r', value = 'sum(y)', by = ['k'], above = 100 }]";

async fn turn(fleet: &SmallFleet, key: &str, y: i64, status: &str) -> Result<Value> {
    fleet.send(0, format!("{}\n", json!({"k": key, "y": y}))).await?;
    fleet.until(&format!("/v1/rules/r/group?k={key}"), |it| it["status"] == status).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_incident_keeps_its_id_and_start_through_a_missing_site_and_a_new_leader() -> Result<()> {
    let mut fleet = SmallFleet::start(Spec::new(BINARY, CONFIG, 2), &[]).await?;
    let opened = turn(&fleet, "a", 1000, "FIRING").await?["incident"].clone();
    assert_eq!(opened["value"], 1000.0);

    fleet.cluster[Node::Site(1)].kill();
    let partial = fleet.until("/v1/rules/r/group?k=a", |it| it["partial"]["across"] == true).await?;
    fleet.cluster.restart(Node::Coordinator(0)).await?;
    fleet.cluster.restart(Node::Site(1)).await?;
    assert_eq!([&partial["incident"], &turn(&fleet, "a", 1, "FIRING").await?["incident"]], [&opened; 2]);
    let open = fleet.until("/v1/incidents?rule=r&state=open", |_| true).await?;
    let mut listed = opened.clone();
    (listed["rule"], listed["group"]) = (json!("r"), json!({"k": "a"}));
    assert_eq!(open, json!({"incidents": [listed], "next": null, "total": 1}));

    turn(&fleet, "a", -1000, "SAFE").await?;
    let history = fleet.until("/v1/rules/r/group/history?k=a", |_| true).await?;
    (listed["state"], listed["phase"]) = (json!("ended"), json!("ended"));
    listed["ended_at_unix_ms"] = history[0]["changed_at_unix_ms"].clone();
    assert_eq!(fleet.until("/v1/incidents", |_| true).await?["incidents"], json!([listed]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_that_is_resumed_by_its_last_id_replays_no_incident_that_was_over() -> Result<()> {
    let fleet = SmallFleet::start(Spec::new(BINARY, CONFIG, 1), &[]).await?;
    for (key, y, status) in [("a", 1000, "FIRING"), ("b", 1000, "FIRING"), ("b", -1000, "SAFE")] {
        turn(&fleet, key, y, status).await?;
    }
    // A comment comes once there is nothing else to send.
    let read = async |last_id: &str| {
        let request =
            fleet.cluster.http().get(format!("{}/v1/events", fleet.cluster.url(Node::Coordinator(0))));
        let mut stream = request.header("last-event-id", last_id).send().await?.error_for_status()?;
        let mut text = String::new();
        while !text.ends_with(":\n") {
            text += str::from_utf8(&stream.chunk().await?.expect("the stream goes on"))?;
        }
        anyhow::Ok(text)
    };
    let fresh = read("").await?;
    let last_id = fresh.lines().rev().find_map(|line| line.strip_prefix("id: ")).unwrap();
    assert_eq!(read(last_id).await?, ":\n");
    Ok(())
}

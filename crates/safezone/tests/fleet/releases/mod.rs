//! What earlier releases have left: their data, and a fleet that still runs one.

mod data;
mod pair;
mod troubled;
mod upgrade;
mod upgrade_in_trouble;

use safezone_lab::cluster::{Cluster, Node, wait_until};
use serde_json::Value;

use crate::pages::chain::PATIENCE;

/// The first coordinator's answer, once it passes a test.
async fn answer(cluster: &Cluster, path: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
    let get = async || cluster.get(Node::Coordinator(0), path).await;
    match wait_until(path, PATIENCE, async || get().await.filter(&is_wanted)).await {
        Ok(answer) => answer,
        Err(error) => panic!("{error}: {:?}", get().await),
    }
}

/// Sends a batch under a key, and gives the site's answer.
async fn send(cluster: &Cluster, site: usize, key: &str, records: &str) -> Value {
    let post = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
    let post = post.header("content-type", "application/x-ndjson").header("idempotency-key", key);
    post.body(records.to_owned()).send().await.unwrap().error_for_status().unwrap().json().await.unwrap()
}

/// Asserts that an answer says all that an earlier release's did.
#[track_caller]
fn assert_keeps(new: &Value, old: &Value) {
    fn keeps(new: &Value, old: &Value) -> bool {
        match (new, old) {
            (_, Value::Object(old)) => old.iter().all(|(name, old)| keeps(&new[name], old)),
            (Value::Array(new), Value::Array(old)) => {
                new.len() == old.len() && new.iter().zip(old).all(|(new, old)| keeps(new, old))
            }
            _ => new == old,
        }
    }
    assert!(keeps(new, old), "it was {old}, and is {new}");
}

//! A limit from a table is as good as the same limit in the rule's file.

use std::time::Duration;

use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};

use crate::harness::{BINARY, any_coordinator, client, safezone};

/// Each of two waits, under a fixed limit of 10 and under a row's.
fn rules(window: &str) -> String {
    let mut source =
        format!("window = '{window}'\nfields = {{ customer.type = 'string', x.type = 'number' }}\n");
    for wait in ["for", "keep_firing_for"] {
        for (kind, limit) in [("fixed", "10"), ("listed", "{ column = 'most', default = 100 }\ntable = 't'")]
        {
            source += &format!(
                "[[rule]]\nname = '{kind}-{wait}'\nvalue = 'mean(x)'\nby = ['customer']\n{wait} = '1h'\nabove = {limit}\n"
            );
        }
    }
    source
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_with_a_row_has_the_statuses_waits_and_warnings_of_a_fixed_limit() {
    let cluster = Cluster::start(Spec::new(BINARY, rules("10m"), 1)).await.unwrap();
    let client = client(&cluster.urls(Role::Coordinator));
    client.apply_table("t", "customer,most\nacme,10\n".into(), false).await.unwrap();
    let send = async |x: i32| {
        let post = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0))));
        let sent = post.json(&serde_json::json!([{ "customer": "acme", "x": x }])).send().await;
        sent.unwrap().error_for_status().unwrap();
    };
    let both_show = async |path: &str, pointer: &str| {
        for path in ["fixed", "listed"].map(|kind| format!("/v1/rules/{kind}-{path}")) {
            let shown = async || cluster.get(Node::Coordinator(0), &path).await?.pointer(pointer)?.as_u64();
            wait_until(&format!("{path} has {pointer}"), Duration::from_secs(60), shown).await.unwrap();
        }
    };
    send(50).await;
    both_show("for/group?customer=acme", "/pending_since_tick").await;
    both_show("for/groups?show=pending", "/groups/0/pending_since_tick").await;
    both_show("for", "/pending_since_tick").await;
    both_show("keep_firing_for/group?customer=acme", "/incident/id").await;
    let warnings = client.apply(&rules("9m"), true).await.unwrap().warnings;
    assert_eq!(warnings.iter().filter(|it| it.contains("for 1 pending alert")).count(), 2, "{warnings:?}");
    let shown = safezone(&["status", "listed-for", "customer=acme", "--url", &any_coordinator(&cluster)]);
    assert!(shown.contains("above 10 "), "{shown}");
    send(-50).await;
    both_show("keep_firing_for/group?customer=acme", "/recovering_since_tick").await;
}

//! Rules that are grouped by a string field.

use std::collections::BTreeMap;

use safezone_lab::group_scrape::GroupScrape;
use safezone_rules::GroupKey;
use safezone_site::audit::{self, Claim, Question, Verdict, Witness};

use super::*;

const BY_CUSTOMER: &str = "[fields]\nx = { type = 'number' }\ncustomer = { type = 'string' }\n\
                           [[rule]]\nname = 'all'\nvalue = 'mean(x)'\nabove = 10\n\
                           [[rule]]\nname = 'each'\nvalue = 'mean(x)'\nby = ['customer']\nabove = 10\nmax_groups = 2\n";
const AWKWARD: &str = "a \"quoted\"\nname";

async fn site_with_two_customers() -> (Cluster, Answer) {
    let mut cluster = Cluster::lay_out(Spec::new(BINARY, BY_CUSTOMER, 1)).unwrap();
    cluster.restart(SITE).await.unwrap();
    let answer = send(&cluster, [("acme", 1), (AWKWARD, 30), ("acme", 3)]).await;
    (cluster, answer)
}

async fn send<Name: serde::Serialize>(
    cluster: &Cluster,
    records: impl IntoIterator<Item = (Name, i64)>,
) -> Answer {
    let line = |(customer, x)| format!("{}\n", serde_json::json!({ "customer": customer, "x": x }));
    answer(post(cluster, "/v1/records").body(records.into_iter().map(line).collect::<String>())).await
}

/// Each customer's count and sum, of all that has been acknowledged so far.
async fn groups(cluster: &Cluster) -> (BTreeMap<GroupKey, Vec<i128>>, Option<String>) {
    let now = Tick::at(clock::unix_ms()).0;
    let scrape = wait_until("the running tick's groups are sealed", PATIENCE, async || {
        GroupScrape::fetch(cluster, cluster.url(SITE), "each").await.filter(|scrape| scrape.tick >= now)
    });
    let scrape = scrape.await.unwrap();
    (scrape.groups, scrape.incomplete)
}

#[tokio::test]
async fn watched_groups_stay_exact_through_a_flood_of_keys_and_a_crash() {
    let (mut cluster, _) = site_with_two_customers().await;
    let sums =
        |acme| BTreeMap::from([(GroupKey::new(["acme"]), acme), (GroupKey::new([AWKWARD]), vec![1, 30])]);
    assert_eq!(groups(&cluster).await, (sums(vec![2, 4]), None));

    let flood = (0..100_000).map(|number| (number.to_string(), 0));
    send(&cluster, flood.chain([("x".repeat(1 << 20), 0), ("acme".into(), 5)])).await;
    for _ in 0..2 {
        assert_eq!(groups(&cluster).await, (sums(vec![3, 9]), Some("too_many_groups".into())));
        let text = cluster.http().get(format!("{}/v1/sums", cluster.url(SITE))).send().await.unwrap();
        let text = text.text().await.unwrap();
        assert!(text.contains("} 100005\n") && text.contains("} 39\n"), "{text}");
        cluster[SITE].kill();
        cluster.restart(SITE).await.unwrap();
    }
}

#[tokio::test]
async fn an_audit_of_a_group_sums_that_groups_records_alone() {
    let (cluster, sent) = site_with_two_customers().await;
    groups(&cluster).await;
    let client = safezone_net::ClientArgs::plain(cluster.url(SITE)).client().unwrap();
    for (customer, value, verdict) in [
        (AWKWARD, Some(30.0), Verdict::Match),
        ("acme", Some(2.0), Verdict::Match),
        ("acme", Some(30.0), Verdict::Mismatch),
        ("nobody", None, Verdict::Match),
    ] {
        let group = [("customer".into(), customer.into())].into();
        let (url, batch) = (Some(cluster.url(SITE).into()), Some(sent.position));
        let claim = Claim {
            question: Question::new(BY_CUSTOMER.into(), "each", &group, sent.tick).unwrap(),
            value,
            is_of_group: true,
            across: value > Some(10.0),
            witnesses: vec![Witness {
                site: "a".into(),
                url,
                log: sent.log.clone(),
                first: batch,
                last: batch,
            }],
        };
        assert_eq!(audit::audit(&claim, &client, || ()).await.unwrap().verdict, verdict, "{customer}");
    }
}

//! Rules that are grouped by a string field.

use std::collections::BTreeMap;

use safezone_lab::group_scrape::GroupScrape;
use safezone_rules::GroupKey;
use safezone_site::audit::{self, Claim, Question, Verdict, Witness};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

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
            limit: None,
            recover_at: None,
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
                tick: None,
            }],
        };
        assert_eq!(
            audit::audit(&claim, &client, async |_| Ok(None), || ()).await.unwrap().verdict,
            verdict,
            "{customer}"
        );
    }
}

#[tokio::test]
async fn readers_that_stop_in_the_middle_of_the_groups_cannot_fill_the_sites_memory() {
    let config = BY_CUSTOMER.replace("max_groups = 2", "max_groups = 20000");
    let mut cluster = Cluster::lay_out(Spec::new(BINARY, config, 1)).unwrap();
    cluster.restart(SITE).await.unwrap();
    let name = |nth: u64| format!("{:x}", nth.wrapping_mul(0x9e37_79b9_7f4a_7c15)).repeat(12);
    send(&cluster, (0..20_000).map(|nth| (name(nth), 0))).await;
    groups(&cluster).await;
    // Each is charged for a table of 5 MB, so the first has lost its answer by the time of the last.
    let address = cluster.url(SITE).trim_start_matches("http://").parse().unwrap();
    let mut readers = Vec::new();
    for _ in 0..40 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut reader = socket.connect(address).await.unwrap();
        reader
            .write_all(b"GET /v1/sums/each HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n")
            .await
            .unwrap();
        reader.read_u8().await.unwrap();
        readers.push(reader);
    }
    let is_whole = async |reader: &mut TcpStream| {
        let mut answer = Vec::new();
        reader.read_to_end(&mut answer).await.is_ok() && answer.ends_with(b"\r\n0\r\n\r\n")
    };
    assert_eq!([is_whole(&mut readers[0]).await, is_whole(&mut readers[39]).await], [false, true]);
}

//! A shipper gets the same answers from a standby, and across a takeover, as from a lone site.

use reqwest::header::CONTENT_TYPE;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::Value;

use super::rig::{COORDINATOR, MEMBERS, PATIENCE, spec};

const CONFIG: &str =
    "window = '1d'\nfields.x.type = 'number'\nrule = [{ name = 'r', value = 'sum(x)', above = 1e9 }]";
const PROTOBUF: &str = "application/x-protobuf";

/// A request: its method, its path, its headers and its body.
type Request = (&'static str, &'static str, Vec<(&'static str, &'static str)>, Vec<u8>);

/// Batches that are taken, repeated and refused in each way, and a source's requests.
fn requests() -> Vec<Request> {
    let (one, large) = (b"{\"x\": 1}\n".to_vec(), b"{\"x\": 1}\n".repeat(10_000));
    let batch = |headers: &[_], body: &[u8]| ("POST", "/v1/records", headers.to_vec(), body.to_vec());
    let numbered = |number| batch(&[("idempotency-key", "stream"), ("batch-number", number)], &one);
    let logs = |body: &[u8]| ("POST", "/v1/logs", vec![("content-type", PROTOBUF)], body.to_vec());
    vec![
        batch(&[("idempotency-key", "first")], &one),
        batch(&[("idempotency-key", "first")], &large),
        batch(&[("idempotency-key", "large")], &large),
        batch(&[], &large),
        batch(&[], b"{\"x\": 2}\nno record\n{\"x\": \"no number\"}\n"),
        batch(&[("content-type", "image/png")], &one),
        batch(&[("content-encoding", "gzip")], &one),
        numbered("2"),
        numbered("1"),
        numbered("2"),
        logs(b"\n\0"),
        logs(b"\n\x7f"),
        logs(&large),
        (
            "POST",
            "/v1/records?source=web&every_ms=60000&from_age_ms=1000&to_age_ms=0",
            Vec::new(),
            one.clone(),
        ),
        ("DELETE", "/v1/sources?source=nobody", Vec::new(), Vec::new()),
        ("GET", "/v1/nothing", Vec::new(), Vec::new()),
    ]
}

/// The status, the content type, and the body less what differs from run to run.
async fn answer(
    cluster: &Cluster,
    node: Node,
    (method, path, headers, body): Request,
) -> (u16, String, Value) {
    let request = cluster.http().request(method.parse().unwrap(), format!("{}{path}", cluster.url(node)));
    let request = headers.into_iter().fold(request, |it, (name, value)| it.header(name, value));
    let response = request.body(body).send().await.unwrap();
    let kind = response.headers().get(CONTENT_TYPE).map_or("", |it| it.to_str().unwrap()).to_owned();
    let (status, bytes) = (response.status().as_u16(), response.bytes().await.unwrap());
    let mut body =
        serde_json::from_slice(&bytes).unwrap_or_else(|_| Value::from(String::from_utf8_lossy(&bytes)));
    if let Some(fields) = body.as_object_mut() {
        fields.retain(|name, _| !["log", "tick", "dated_tick"].contains(&name.as_str()));
    }
    (status, kind, body)
}

/// Every answer, and then what the site has counted of them.
async fn answers(cluster: &Cluster, to: Node, counted_at: Node) -> (Vec<(u16, String, Value)>, Vec<String>) {
    let mut answers = Vec::new();
    for request in requests() {
        answers.push(answer(cluster, to, request).await);
    }
    let metrics = cluster.http().get(format!("{}/metrics", cluster.url(counted_at))).send().await.unwrap();
    let is_count =
        |line: &&str| ["safezone_site_records_", "safezone_site_refus"].iter().any(|it| line.starts_with(it));
    let mut counts = Vec::from_iter(metrics.text().await.unwrap().lines().filter(is_count).map(String::from));
    counts.sort();
    assert!(counts.iter().any(|line| line.contains("413")), "{counts:?}");
    (answers, counts)
}

async fn sums(cluster: &Cluster, node: Node) -> Vec<String> {
    let now = safezone_protocol::Tick::at(safezone_lab::clock::unix_ms()).0;
    let sealed = async || {
        let text = cluster
            .http()
            .get(format!("{}/v1/sums", cluster.url(node)))
            .send()
            .await
            .ok()?
            .text()
            .await
            .ok()?;
        let mut lines = text.lines().filter(|line| !line.starts_with('#')).map(String::from);
        (lines.next()?.rsplit(' ').next()?.parse::<u64>().ok()? >= now).then(|| lines.collect())
    };
    wait_until("the running tick is sealed", PATIENCE, sealed).await.unwrap()
}

#[tokio::test]
async fn a_standby_answers_as_a_lone_site_does_and_a_takeover_is_a_restart() {
    let spec =
        Spec { config: CONFIG.into(), site_flags: vec!["--max-body-size".into(), "64KiB".into()], ..spec() };
    let mut lone = Cluster::start(Spec { pairs: false, ..spec.clone() }).await.unwrap();
    let mut pair = Cluster::start(spec).await.unwrap();
    let (site, [active, standby]) = (Node::Site(0), pair.in_sync(0).await.unwrap());
    assert_eq!(answers(&pair, standby, active).await, answers(&lone, site, site).await);
    assert_eq!(sums(&pair, standby).await, sums(&lone, site).await);

    for (cluster, node) in [(&mut lone, site), (&mut pair, active)] {
        cluster[node].terminate();
        wait_until("it ends", PATIENCE, async || cluster[node].reap()).await.unwrap();
        cluster.restart(node).await.unwrap();
    }
    assert_eq!(pair.in_sync(0).await.unwrap(), [standby, active]);
    assert_eq!(pair.get(active, "/v1/sources").await.unwrap(), lone.get(site, "/v1/sources").await.unwrap());
    assert_eq!(answers(&pair, active, standby).await, answers(&lone, site, site).await);
    assert_eq!(sums(&pair, active).await, sums(&lone, site).await);
}

#[tokio::test]
async fn a_standby_that_cannot_dial_its_partner_is_not_ready_although_it_is_in_sync() {
    let mut cluster = Cluster::lay_out(spec()).unwrap();
    let nobody = cluster.free_address().unwrap().to_string();
    *cluster[MEMBERS[1]].entry.argv.iter_mut().skip_while(|it| *it != "--partner").nth(1).unwrap() = nobody;
    for node in [COORDINATOR, MEMBERS[0], MEMBERS[1]] {
        cluster.restart(node).await.unwrap();
    }
    let text = async |path| {
        cluster.http().get(format!("{}{path}", cluster.url(MEMBERS[1]))).send().await.ok()?.text().await.ok()
    };
    let is_in_sync = async || text("/metrics").await?.find("members_in_sync 2");
    wait_until("it is in sync", PATIENCE, is_in_sync).await.unwrap();
    assert!(text("/readyz").await.unwrap().contains("check --partner"));
}

#[tokio::test]
async fn a_record_that_is_sent_once_an_edit_has_been_answered_has_its_new_field_at_a_standby_that_takes_over()
{
    let config = |path| {
        format!(
            "fields.x = {{ type = 'number', path = '{path}' }}\nrule = [{{ name = 'r', value = 'sum(x)', above = 5 }}]"
        )
    };
    let mut cluster = Cluster::start(Spec { config: config("old"), ..spec() }).await.unwrap();
    let [active, standby] = cluster.in_sync(0).await.unwrap();
    let edit = cluster.http().put(format!("{}/v1/config", cluster.url(COORDINATOR))).body(config("new"));
    edit.send().await.unwrap().error_for_status().unwrap();
    cluster[active].kill();
    let request = ("POST", "/v1/records", vec![("idempotency-key", "k")], b"{\"new\": 9}".to_vec());
    assert_eq!(answer(&cluster, standby, request).await.0, 200);
    let has_fired =
        async || cluster.get(COORDINATOR, "/v1/rules/r").await.filter(|it| it["status"] == "FIRING");
    wait_until("the record counts", PATIENCE, has_fired).await.unwrap();
}

#[tokio::test]
async fn a_member_with_no_partner_refuses_otlp_in_its_own_form() {
    let mut cluster = Cluster::start(spec()).await.unwrap();
    cluster.in_sync(0).await.unwrap();
    [COORDINATOR, MEMBERS[0]].into_iter().for_each(|node| cluster[node].kill());
    cluster.restart(MEMBERS[1]).await.unwrap();
    let request = ("POST", "/v1/logs", vec![("content-type", PROTOBUF)], b"\n\0".to_vec());
    let (status, kind, body) = answer(&cluster, MEMBERS[1], request).await;
    assert_eq!((status, kind.as_str()), (503, PROTOBUF));
    assert!(body.as_str().unwrap().contains("member b"), "{body}");
}

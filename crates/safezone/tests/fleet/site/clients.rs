//! Good and bad requests, from real clients.

use std::process::Command;

use futures::future::join_all;

use super::*;

async fn delivers(client: &str) {
    let cluster = start(&[]).await;
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fleet/site/clients.py");
    let output =
        Command::new("python3").args([script, client, cluster.url(SITE)]).env("no_proxy", "*").output();
    assert!(
        output.as_ref().is_ok_and(|output| output.status.success() && output.stderr.is_empty()),
        "{output:?}"
    );
    assert_eq!(window(&cluster).await, [100, 5050]);
}

#[tokio::test]
async fn the_opentelemetry_sdk_delivers_records() {
    delivers("opentelemetry").await;
}

#[tokio::test]
async fn pyarrow_delivers_records() {
    delivers("pyarrow").await;
}

#[tokio::test]
async fn a_shippers_retry_counts_once_when_keyed_by_its_body() {
    delivers("shipper").await;
}

#[tokio::test]
async fn a_retry_without_a_key_counts_again() {
    let cluster = start(&[]).await;
    for position in [1, 2] {
        assert_eq!(answer(post(&cluster, "/v1/records").body("{\"x\": 4}")).await.position, position);
    }
    assert_eq!(window(&cluster).await, [2, 8]);
}

#[tokio::test]
async fn bad_records_are_named_the_rest_are_taken_and_every_repeat_gets_the_same_answer() {
    let mut cluster = start(&[]).await;
    let body = "{\"x\": 1}\nnonsense\n{\"x\": 1e300}\n{}\n{\"x\": 2}\n";
    let batch =
        |cluster: &Cluster| answer(post(cluster, "/v1/records").header("idempotency-key", "k").body(body));
    let answers = join_all((0..20).map(|_| batch(&cluster))).await;
    let first = &answers[0];
    assert_eq!((first.accepted, first.rejected, first.unreadable), (4, 1, 1));
    assert_eq!(first.errors.iter().map(|error| error.line).collect::<Vec<_>>(), [2, 3]);
    assert!(answers.iter().all(|answer| answer == first));

    cluster.restart(SITE).await.unwrap();
    assert_eq!(batch(&cluster).await, *first);
    assert_eq!(window(&cluster).await, [2, 3]);
}

#[tokio::test]
async fn a_repeat_gets_the_first_answer_although_its_body_cannot_be_taken() {
    let cluster = start(&["--max-body-size", "1MiB"]).await;
    let batch = |key: &str, body: &[u8]| {
        let request = post(&cluster, "/v1/records").header("content-type", "application/json");
        request.header("idempotency-key", key).body(body.to_vec())
    };
    let first = answer(batch("k", b"[{\"x\": 7}]")).await;
    let (broken, large) = (b"[{\"x\": 1}, {\"x\"", vec![b' '; 5 << 20]);
    assert_eq!(answer(batch("k", broken)).await, first);
    assert_eq!(answer(batch("k", &large)).await, first);
    assert_eq!(batch("new", broken).send().await.unwrap().status(), StatusCode::BAD_REQUEST);
    refusal(batch("new", &large), StatusCode::PAYLOAD_TOO_LARGE, "smaller batches").await;
    assert_eq!(window(&cluster).await, [1, 7]);
}

#[tokio::test]
async fn a_request_that_cannot_be_taken_is_told_why() {
    let cluster = start(&["--max-body-size", "1MiB"]).await;
    let records = || post(&cluster, "/v1/records");
    refusal(records().body(vec![b'\n'; 5 << 20]), StatusCode::PAYLOAD_TOO_LARGE, "smaller batches").await;
    refusal(records().header("content-type", "text/csv"), StatusCode::UNSUPPORTED_MEDIA_TYPE, "x-ndjson")
        .await;
    refusal(post(&cluster, "/v1/records?key=name"), StatusCode::BAD_REQUEST, "body").await;
    assert_eq!(window(&cluster).await, [0, 0]);
}

#[tokio::test]
async fn an_otlp_refusal_is_a_status_in_the_requests_own_encoding() {
    let cluster = start(&[]).await;
    let refusal = async |content_type: &str, body: &'static str| {
        let request = post(&cluster, "/v1/logs").header("content-type", content_type).body(body);
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), StatusCode::BAD_REQUEST);
        assert_eq!(response.headers()["content-type"], content_type);
        response.text().await.unwrap()
    };
    let status: serde_json::Value =
        refusal("application/json", r#"{"resourceLogs":["#).await.parse().unwrap();
    assert_eq!(status["code"], 3);
    assert!(status["message"].as_str().unwrap().starts_with("the body is not valid OTLP"), "{status}");
    let message = "the body is not valid OTLP: the protobuf is damaged or cut short";
    let expected = format!("\x08\x03\x12{}{message}", char::from(u8::try_from(message.len()).unwrap()));
    assert_eq!(refusal("application/x-protobuf", "\x0a\x7f").await, expected);
}

#[tokio::test]
async fn a_site_describes_its_api_and_stops_cleanly() {
    let mut cluster = start(&[]).await;
    let document = cluster.get(SITE, "/openapi.json").await.unwrap();
    let paths: Vec<_> = document["paths"].as_object().unwrap().keys().collect();
    assert_eq!(paths.len(), 7, "{paths:?}");
    for name in
        document.to_string().split("#/components/schemas/").skip(1).filter_map(|s| s.split('"').next())
    {
        assert!(document["components"]["schemas"][name].is_object(), "{name} is not described");
    }
    cluster[SITE].terminate();
    assert!(wait_until("it ends", PATIENCE, async || cluster[SITE].reap()).await.unwrap().success());
}

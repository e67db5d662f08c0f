//! Every call that edits heeds `dry_run`, `If-Match` and `Idempotency-Key`.

use reqwest::Method;
use safezone_lab::cluster::{Cluster, Node, Spec};
use serde_json::Value;

use crate::harness::BINARY;

const FIELDS: &str = "[fields]\ncustomer = { type = 'string' }\n";
const TABLE: &str = "customer,limit\nacme,1\nbank,2\n";

/// The status and the body of the coordinator's answer to a call such as `GET /v1/edits`.
async fn call(cluster: &Cluster, line: &str, headers: &[(&str, &str)], body: &str) -> (u16, Value) {
    let (method, path) = line.split_once(' ').unwrap();
    let url = format!("{}{path}", cluster.url(Node::Coordinator(0)));
    loop {
        let request = cluster.http().request(method.parse::<Method>().unwrap(), &url).body(body.to_owned());
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let answer = request.header("content-type", "application/json").send().await.unwrap();
        if answer.status() != 503 {
            return (answer.status().as_u16(), answer.json().await.unwrap());
        }
    }
}

#[tokio::test]
async fn a_dry_run_or_a_stale_version_changes_nothing_on_any_route() {
    let cluster = Cluster::start(Spec::new(BINARY, FIELDS, 2)).await.unwrap();
    assert_eq!(call(&cluster, "PUT /v1/tables/t", &[], TABLE).await.0, 200);
    let before = call(&cluster, "GET /v1/edits", &[], "").await;
    for (line, body) in [
        ("PUT /v1/config", "# Nothing."),
        ("PUT /v1/tables/t", "customer,limit\n"),
        ("DELETE /v1/tables/t", ""),
        ("PUT /v1/tables/t/rows/acme", r#"{"limit": 9}"#),
        ("DELETE /v1/tables/t/rows/acme", ""),
        ("POST /v1/sites", r#"{"retire": ["site-1"]}"#),
        ("POST /v1/store/confirm", ""),
    ] {
        for (query, version, status) in
            [("?dry_run=true", "*", 200), ("?dryrun=true", "*", 400), ("", "\"77\"", 412)]
        {
            let answer = call(&cluster, &format!("{line}{query}"), &[("if-match", version)], body).await;
            assert_eq!(answer.0, status, "{line}{query}: {answer:?}");
            assert_eq!(call(&cluster, "GET /v1/edits", &[], "").await, before, "{line}{query}");
        }
    }
    let records = cluster.http().post(format!("{}/v1/records?dry_run=true", cluster.url(Node::Site(0))));
    let records = records.header("content-type", "application/x-ndjson").body("{}\n");
    assert_eq!(records.send().await.unwrap().status(), 400);
}

#[tokio::test]
async fn a_repeated_edit_gets_its_first_answer_although_a_later_edit_would_refuse_it() {
    let cluster = Cluster::start(Spec::new(BINARY, FIELDS, 2)).await.unwrap();
    let field = |kind| format!("[fields]\nx = {{ type = '{kind}' }}\n");
    let edits = [
        ("PUT /v1/tables/t", TABLE),
        ("PUT /v1/config?namespace=api", &field("number")),
        ("POST /v1/sites", r#"{"label": {"site-1": {"region": "eu"}}}"#),
    ];
    let answers = async || {
        let mut answers = Vec::new();
        for (line, body) in edits {
            let (status, mut answer) = call(&cluster, line, &[("idempotency-key", "nightly")], body).await;
            assert_eq!(status, 200, "{line}: {answer}");
            answer["warnings"].take();
            answers.push(answer);
        }
        answers
    };
    let first = answers().await;
    let rule = "[[rule]]\nname = 'r'\nvalue = 'count()'\nby = ['customer']\ntable = 't'\nabove = { column = 'most' }";
    for (line, body) in [
        ("PUT /v1/tables/t/rows/bank", r#"{"most": 9}"#),
        ("PUT /v1/config?namespace=api", &format!("{FIELDS}{rule}")),
        ("PUT /v1/config?namespace=web", &field("string")),
        ("POST /v1/sites", r#"{"retire": ["site-1"]}"#),
    ] {
        assert_eq!(call(&cluster, line, &[], body).await.0, 200, "{line}");
    }
    assert_eq!(answers().await, first);
}

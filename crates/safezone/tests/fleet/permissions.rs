//! Who may do what: every route of each kind of node, with each kind of token.

use std::collections::BTreeSet;
use std::fs;

use anyhow::Result;
use safezone_lab::cluster::{Node, Role, wait_until};
use serde_json::{Value, json};

use crate::security::{PATIENCE, Secured};

/// Each token by its letter in the tables below. `o` is another site's ingest token, and `-` is none at all.
const TOKENS: [(char, Option<&str>); 9] = [
    ('-', None),
    ('i', Some("nodes/site-0/ingest.token")),
    ('o', Some("nodes/site-1/ingest.token")),
    ('s', Some("metrics.token")),
    ('r', Some("read.token")),
    ('n', Some("namespace.web.token")),
    ('t', Some("table.t.token")),
    ('m', Some("maintenance.token")),
    ('a', Some("admin.token")),
];
const READERS: &str = "rntma";
const QUERIERS: &str = "rna";
const ANYONE: &str = "-iosrntma";

/// A route, the query and body to call it with, and who gets past the check of the caller. Every other GET is for readers.
type Permission = (&'static str, &'static str, &'static str, &'static str);

const AT_A_COORDINATOR: &[Permission] = &[
    ("GET /healthz", "", "", ANYONE),
    ("GET /readyz", "", "", ANYONE),
    ("GET /openapi.json", "", "", ANYONE),
    ("GET /metrics", "", "", READERS),
    ("GET /", "", "", READERS),
    ("POST /v1/rules/{name}/exact", "", "", READERS),
    ("POST /v1/rules/{name}/group/value", "", "", READERS),
    ("POST /v1/coverage", "", "", READERS),
    ("POST /v1/rules/{name}/explain", "", "{}", QUERIERS),
    ("POST /v1/query", "", "{}", QUERIERS),
    ("POST /v1/preview", "", "{}", QUERIERS),
    ("PUT /v1/config", "", "mistake", "a"),
    ("PUT /v1/config", "?namespace=web", "mistake", "na"),
    ("PUT /v1/config", "?namespace=api", "mistake", "a"),
    ("PUT /v1/config", "?dry_run=true", "mistake", READERS),
    ("POST /v1/sites", "", r#"{"retire": ["none"]}"#, "a"),
    ("POST /v1/sites", "", r#"{"maintenance": {"none": null}}"#, "ma"),
    ("POST /v1/sources/retire", "", r#"{"site": "none", "names": []}"#, "a"),
    ("POST /v1/store/confirm", "", "", "a"),
    ("PUT /v1/tables/{name}", "", "", "ta"),
    ("DELETE /v1/tables/{name}", "", "", "ta"),
    ("PUT /v1/tables/{name}/rows/{key}", "", "{}", "ta"),
    ("DELETE /v1/tables/{name}/rows/{key}", "", "", "ta"),
    ("DELETE /v1/tables/other", "", "", "a"),
];

const AT_A_SITE: &[Permission] = &[
    ("GET /healthz", "", "", ANYONE),
    ("GET /readyz", "", "", ANYONE),
    ("GET /openapi.json", "", "", ANYONE),
    ("GET /metrics", "", "", "srntma"),
    ("POST /v1/records", "", "", "i"),
    ("POST /v1/logs", "", "", "i"),
    ("PUT /v1/sources", "", "", "i"),
    ("DELETE /v1/sources", "", "", "i"),
    ("GET /v1/sources/progress", "", "", "i"),
    ("POST /v1/audit", "", "{}", READERS),
];

async fn start(coordinators: usize) -> Result<Secured> {
    let mut fleet = Secured::lay_out(coordinators, &[])?;
    for limit in [&["--namespace", "web"][..], &["--table", "t"], &["--maintenance"]] {
        fleet.certs(&[&["token"], limit].concat());
    }
    fleet.certs(&["renew", "--all"]);
    for node in [Role::Etcd, Role::Coordinator, Role::Site].map(|role| fleet.cluster.nodes(role)).concat() {
        fleet.cluster.spawn(node)?;
    }
    fleet.until_missing(&[]).await?;
    Ok(fleet)
}

/// The letters of the tokens that a call is not refused to.
async fn admitted(
    fleet: &Secured,
    node: Node,
    (route, query, body, _): (&str, &str, &str, &str),
) -> Result<String> {
    let (method, path) = route.split_once(' ').unwrap();
    let path = path.split('/').map(|part| if part.starts_with('{') { "t" } else { part });
    let path = Vec::from_iter(path).join("/") + query;
    // An event stream would never end, but for an id that cannot be read.
    let mut args = vec!["-X", method, "-H", "Content-Type: application/json", "-H", "Last-Event-ID: x"];
    args.extend(["--data-binary", body].into_iter().filter(|_| method != "GET"));
    let mut letters = String::new();
    for (letter, token) in TOKENS {
        let ask = async || {
            Some(fleet.curl(node, &path, token, &args).0)
                .filter(|it| *it != 0 && (*it != 503 || path == "/readyz"))
        };
        let status = wait_until(&format!("{route} is answered"), PATIENCE, ask).await?;
        letters.extend((![401, 403].contains(&status)).then_some(letter));
    }
    Ok(letters)
}

#[tokio::test(flavor = "multi_thread")]
async fn each_route_of_each_node_admits_only_the_tokens_that_are_meant_for_it() -> Result<()> {
    let fleet = start(3).await?;
    let leader = fleet.curl(Node::Coordinator(0), "/v1/leader", Some("read.token"), &[]).1;
    // A standby checks each call, and then has the leader check some again.
    let standby = Node::Coordinator(usize::from(leader.contains("coordinator-0")));
    for (node, table) in [(standby, AT_A_COORDINATOR), (Node::Site(0), AT_A_SITE)] {
        let document: Value = serde_json::from_str(&fleet.curl(node, "/openapi.json", None, &[]).1)?;
        let methods = |(path, item): (&String, &Value)| {
            Vec::from_iter(
                item.as_object().unwrap().keys().map(|method| format!("{} {path}", method.to_uppercase())),
            )
        };
        let mut others = BTreeSet::from_iter(document["paths"].as_object().unwrap().iter().flat_map(methods));
        others.retain(|route| table.iter().all(|(listed, ..)| listed != route));
        assert!(others.iter().all(|route| route.starts_with("GET ")), "say who may call {others:?}");
        for permission in
            table.iter().copied().chain(others.iter().map(|route| (route.as_str(), "", "", READERS)))
        {
            assert_eq!(admitted(&fleet, node, permission).await?, permission.3, "{permission:?} at {node:?}");
        }
    }
    Ok(())
}

#[test]
fn the_example_for_prometheus_shows_sites_only_the_token_for_their_metrics() {
    let example = include_str!("../../../../deploy/prometheus/prometheus.yml");
    let (_, of_sites) = example.split_once("job_name: safezone-site").unwrap();
    assert!(of_sites.contains("credentials_file: metrics.token") && !of_sites.contains("read.token"));
}

/// The hashes of a distinct count give away the values of its field.
#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_cannot_query_audits_sums_and_gets_no_hashes() -> Result<()> {
    let fleet = start(1).await?;
    let rules = "fields.client.type = 'string'\n\
        rule = [{ name = 'many', value = 'distinct(client)', above = 1 }, { name = 'busy', value = 'count()', above = 1 }]";
    let get = |path: &str, token| fleet.curl(Node::Coordinator(0), path, Some(token), &[]).1;
    let put = ["-X", "PUT", "--data-binary", rules];
    assert_eq!(fleet.curl(Node::Coordinator(0), "/v1/config", Some("admin.token"), &put).0, 200);
    let records = "{\"client\": \"a\"}\n{\"client\": \"b\"}\n{\"client\": \"c\"}";
    assert_eq!(fleet.ingest(Some("nodes/site-0/ingest.token"), &["-d", records]), 200);
    let has_a_cut = async || {
        let status: Value = serde_json::from_str(&get("/v1/rules/busy", "read.token")).ok()?;
        status["cut_tick"].as_u64().filter(|_| !status["incident"].is_null())
    };
    let tick = wait_until("the records are counted", PATIENCE, has_a_cut).await?;
    let config: Value = serde_json::from_str(&get("/v1/config/2", "read.token"))?;
    for (token, of_hashes) in [
        ("read.token", 200),
        ("namespace.web.token", 200),
        ("table.t.token", 403),
        ("maintenance.token", 403),
    ] {
        let pass: Value = serde_json::from_str(&get("/v1/sites/site-0/audit-pass", token))?;
        fs::write(fleet.pki.join("pass"), pass["pass"].as_str().unwrap())?;
        for (shown, (rule, expected)) in
            [token, "pass"].into_iter().flat_map(|it| [(it, ("busy", 200)), (it, ("many", of_hashes))])
        {
            let question = json!({"config": config["source"], "rule": rule, "tick": tick}).to_string();
            let args = ["-H", "Content-Type: application/json", "--data-binary", &question];
            let (status, answer) = fleet.curl(Node::Site(0), "/v1/audit", Some(shown), &args);
            assert_eq!(status, expected, "{rule} for {token}, showing {shown}: {answer}");
        }
    }
    Ok(())
}

//! Teams that apply their own files, with tokens of their own.

use std::fs;

use anyhow::Result;
use safezone_lab::cluster::{Node, Role, wait_until};
use serde_json::Value;

use crate::harness::safezone;
use crate::security::{PATIENCE, Secured};

const COORDINATOR: Node = Node::Coordinator(0);

fn file(rule: &str) -> String {
    format!(
        "[fields]\nms = {{ type = \"number\" }}\n[[rule]]\nname = \"{rule}\"\nvalue = \"mean(ms)\"\nabove = 5\n"
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_token_changes_only_what_it_is_for_and_a_reader_may_try_a_file() -> Result<()> {
    let fleet = Secured::start(3).await?;
    fleet.certs(&["token", "--namespace", "web"]);
    fleet.certs(&["token", "--maintenance", "--holder", "noc"]);
    fleet.certs(&["renew", "--all"]);
    let (web, noc) = ("namespace.web.token", "maintenance.noc.token");
    for node in fleet.cluster.nodes(Role::Coordinator) {
        let reads = async || (fleet.curl(node, "/v1/config", Some(web), &[]).0 == 200).then_some(());
        wait_until("the new token is known", PATIENCE, reads).await?;
    }
    let put = |query: &str, token, body: &str| {
        fleet.curl(
            COORDINATOR,
            &format!("/v1/config{query}"),
            Some(token),
            &["-X", "PUT", "--data-binary", body],
        )
    };
    let names = || {
        let rules: Value =
            serde_json::from_str(&fleet.curl(COORDINATOR, "/v1/config", Some(web), &[]).1).unwrap();
        let source = rules["source"].as_str().unwrap();
        Vec::from_iter(source.lines().filter_map(|line| line.strip_prefix("name = ")).map(String::from))
            .join(" ")
    };

    let (status, tried) = put("?namespace=web&dry_run=true", "read.token", &file("w"));
    assert!(status == 200 && tried.contains(r#"{"rule":"w"}"#) && !tried.contains("slow"), "{tried}");
    let smuggled = format!("{}\n#: namespace api\n{}", file("w"), file("a"));
    for (query, token, body, refusal) in [
        ("?namespace=web", "read.token", &file("w"), 403),
        ("?namespace=web&dry_run=false", "read.token", &file("w"), 403),
        ("?namespace=web", noc, &file("w"), 403),
        ("?namespace=api", web, &file("w"), 403),
        ("", web, &file("w"), 403),
        ("", web, &smuggled, 403),
        ("?namespace=web", web, &smuggled, 400),
        ("?namespace=web", web, &file("slow"), 400),
    ] {
        assert_eq!(put(query, token, body).0, refusal, "{query} with {token}");
    }
    assert_eq!(names(), r#""slow""#);

    let (pki, folder) = (fleet.cluster.dir().join("pki"), fleet.cluster.dir().join("web"));
    fs::create_dir(&folder)?;
    ["v", "w"].iter().try_for_each(|rule| fs::write(folder.join(format!("{rule}.toml")), file(rule)))?;
    let [folder, ca, token] = [folder, pki.join("ca.pem"), pki.join(web)].map(|it| it.display().to_string());
    let url = fleet.cluster.url(COORDINATOR);
    safezone(&[
        "rules",
        "apply",
        &folder,
        "--namespace",
        "web",
        "--url",
        url,
        "--ca",
        &ca,
        "--token-file",
        &token,
    ]);
    assert_eq!(names(), r#""slow" "v" "w""#);
    assert_eq!(put("", "admin.token", &file("other")).0, 200);
    assert_eq!(names(), r#""other" "v" "w""#);

    let post = |token, body| {
        let args = ["-H", "Content-Type: application/json", "--data-binary", body];
        fleet.curl(COORDINATOR, "/v1/sites", Some(token), &args).0
    };
    let (leave, more) = (
        r#"{"maintenance": {"site-0": null}}"#,
        r#"{"maintenance": {"site-0": null}, "retire": ["site-1"]}"#,
    );
    assert_eq!([post(noc, leave), post(web, leave), post(noc, more)], [200, 403, 403]);
    assert_eq!(fleet.curl(COORDINATOR, "/v1/store/confirm", Some(web), &["-X", "POST"]).0, 403);
    for path in ["/v1/tables/t", "/v1/tables/t/rows/acme"] {
        assert_eq!(fleet.curl(COORDINATOR, path, Some(web), &["-X", "DELETE"]).0, 403);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_token_audits_sites_that_have_never_heard_of_it() -> Result<()> {
    let fleet = Secured::start(1).await?;
    fleet.certs(&["token", "--namespace", "web"]);
    fleet.certs(&["renew", "coordinator-0"]);
    assert_eq!(fleet.ingest(Some("nodes/site-0/ingest.token"), &["-d", r#"{"ms": 500}"#]), 200);
    let fired = async || {
        let (_, body) = fleet.curl(COORDINATOR, "/v1/rules/slow", Some("namespace.web.token"), &[]);
        serde_json::from_str::<Value>(&body).ok().filter(|status| status["status"] == "FIRING")
    };
    let epoch = wait_until("the rule fires", PATIENCE, fired).await?["epoch"].to_string();
    let [ca, token] = ["pki/ca.pem", "pki/namespace.web.token"]
        .map(|it| fleet.cluster.dir().join(it).display().to_string());
    safezone(&[
        "audit",
        &epoch,
        "--url",
        fleet.cluster.url(COORDINATOR),
        "--ca",
        &ca,
        "--token-file",
        &token,
    ]);
    Ok(())
}

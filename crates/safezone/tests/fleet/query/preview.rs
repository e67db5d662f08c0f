//! A preview, against what its rules then do.

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::StdRng;
use safezone_lab::cluster::{Cluster, Node, Spec, wait_until};
use serde_json::{Value, json};

use super::{ERRORS, config, oracle, start};
use crate::harness::{BINARY, any_coordinator, client, safezone};
use crate::pages::chain::PATIENCE;
use crate::small_fleet::SmallFleet;

fn run(cluster: &Cluster, command: &[&str], rules: &str) -> Result<String> {
    let file = cluster.dir().join("candidate.toml");
    std::fs::write(&file, rules)?;
    Ok(safezone(
        &[&["rules"], command, &[file.to_str().unwrap(), "--url", &any_coordinator(cluster)]].concat(),
    ))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_preview_changes_nothing_and_agrees_with_its_rules_once_they_are_applied() -> Result<()> {
    let records = oracle::records(&mut StdRng::seed_from_u64(4), 60_000, 4, 20_000.0);
    let cluster = start(|spec| spec, ERRORS, &records).await?;
    let table = "customer,most\ncustomer-1,0.001\ncustomer-7,0.99\ncustomer-5,0.0001\n";
    client(&[any_coordinator(&cluster)]).apply_table("limits", table.into(), false).await?;
    let errors = "value = 'mean(status >= 500)', by = ['customer']";
    let candidate = config(&format!(
        "{{ name = 'errors', {errors}, above = 0.05, min_records = 20 }},
        {{ name = 'any-error', {errors}, above = 0 }},
        {{ name = 'own', {errors}, table = 'limits', above = {{ column = 'most', default = 0.3 }}, min_records = 50 }},
        {{ name = 'linked', value = 'correlation(ms, kib)', by = ['customer', 'site.region'], above = 0.4, min_records = 30 }},
        {{ name = 'quiet', value = 'count()', where = 'origin == \"west\"', by = ['site.name'], sites = 'region != \"us\"', below = 3000 }},
        {{ name = 'none', value = 'count()', where = 'status == 418', below = 1 }},
        {{ name = 'calm', value = 'entropy(origin)', below = 0.5 }}"
    ));
    let version = async || cluster.get(Node::Coordinator(0), "/v1/config").await.unwrap()["version"].take();
    let (before, preview) = (version().await, run(&cluster, &["preview", "--json"], &candidate)?);
    let preview = serde_json::from_str::<Value>(&preview)?["rules"].take();
    assert_eq!((version().await, preview.as_array().unwrap().len()), (before, 7));
    assert_eq!(
        (&preview[0]["logs_read"], &preview[0]["cost"]["shares_sums_with"]),
        (&json!(0), &json!("errors"))
    );
    let busiest = std::collections::BTreeSet::from_iter(
        records.iter().filter(|it| it.site == 0).flat_map(|it| &it.customer),
    );
    assert!(
        preview[0]["cost"]["keys"] == busiest.len()
            && preview[0]["cost"]["estimate"]["memory_bytes"].as_f64() > Some(1e6)
    );

    // An edited rule is first judged at the last beat, which must not be older than the preview.
    let is_past = async || {
        let status = cluster.get(Node::Coordinator(0), "/v1/rules/errors").await?;
        (status["checked_through_tick"].as_u64()? >= preview[0]["tick"].as_u64()?).then_some(())
    };
    wait_until("a beat has followed the preview", PATIENCE, is_past).await?;
    run(&cluster, &["apply"], &candidate)?;
    for found in preview.as_array().unwrap() {
        let path = format!("/v1/rules/{}", found["rule"].as_str().unwrap());
        let is_whole =
            async || cluster.get(Node::Coordinator(0), &path).await.filter(|it| it["status"] != "UNCERTAIN");
        let status = wait_until("the rule is judged", PATIENCE, is_whole).await?;
        let firing = match found["by"] == json!([]) {
            true => Vec::from_iter(Some(status).filter(|it| it["status"] == "FIRING")),
            false => {
                let groups =
                    cluster.get(Node::Coordinator(0), &format!("{path}/groups?limit=100000")).await.unwrap();
                groups["groups"].as_array().unwrap().clone()
            }
        };
        assert!(found["proved"] == true && found["across"] == firing.len(), "{} fire: {found}", firing.len());
        assert_eq!(firing.is_empty(), found["rule"] == "calm");
        let value_of =
            |it: &Value| (it.get("group").unwrap_or(&json!({})).to_string(), it["value"].as_f64().unwrap());
        let values = BTreeMap::from_iter(firing.iter().map(value_of));
        let mut worst = Vec::from_iter(values.values().copied());
        worst.sort_by(|a, b| if found["rule"] == "quiet" { a.total_cmp(b) } else { b.total_cmp(a) });
        let rows = found["worst"].as_array().unwrap();
        assert_eq!(rows.len(), worst.len().min(10));
        for (row, worst) in rows.iter().zip(worst) {
            assert!(row["value"] == worst && values[&row["values"].to_string()] == worst, "{row}: {found}");
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_preview_says_what_the_logs_lack() -> Result<()> {
    let records = oracle::records(&mut StdRng::seed_from_u64(5), 200, 4, 10.0);
    let cluster = start(|spec| spec, ERRORS, &records).await?;
    let rules = "{ name = 'by-pop', value = 'count()', by = ['pop'], above = 1 }, { name = 'daily', value = 'count()[1d]', below = 1e6 }, \
        { name = 'picky', value = 'mean(kib)', above = 1, min_records = 5000 }";
    let printed = run(&cluster, &["preview"], &format!("{}\npop.type = 'string'", config(rules)))?;
    let (new_field, long) = printed.split_once("daily").unwrap();
    assert!(
        new_field.contains("site-0, site-1, site-2, site-3: the older part of its log lacks the field pop"),
        "{printed}"
    );
    assert!(
        long.contains("200 over 200 records") && long.contains("logs are shorter than its window"),
        "{printed}"
    );
    assert!(
        long.contains("picky has no value over 200 records") && long.contains("`min_records` asks for 5000"),
        "{printed}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_guide_goes_from_a_query_to_a_page() -> Result<()> {
    const GUIDE: &str = include_str!("../../../../../docs/guides/writing-a-rule.md");
    let blocks = |kind| GUIDE.split(kind).skip(1).map(|it| it.split("```").next().unwrap());
    let fields = "fields = { customer.type = 'string', status.type = 'number' }";
    let fleet = SmallFleet::start(Spec::new(BINARY, fields, 2), &[]).await?;
    for (customer, records, errors) in
        [("acme", 1200, 600), ("globex", 90_000, 90), ("initech", 500, 30), ("hooli", 2, 2)]
    {
        let line = |nth| {
            format!("{}\n", json!({"customer": customer, "status": if nth < errors { 503 } else { 200 }}))
        };
        for site in 0..2 {
            fleet.send(site, String::from_iter((site..records).step_by(2).map(line))).await?;
        }
    }
    std::fs::write(fleet.cluster.dir().join("web.toml"), blocks("```toml\n").next().unwrap())?;
    let pages = || fleet.received("/webhook").into_iter().filter(|it| it["alert"]["kind"] == "crossing");
    for block in blocks("```console\n") {
        let (commands, expected): (Vec<_>, Vec<_>) = block.lines().partition(|line| line.starts_with("$ "));
        let script = String::from_iter(commands.iter().map(|line| format!("{}\n", &line[2..])));
        let words = |text: &str| Vec::from_iter(text.split_whitespace()).join(" ");
        assert_eq!(pages().count(), 0, "it has paged before {script}");
        // A line that ends in an ellipsis goes on with figures that vary.
        let prints_it = async || {
            let mut bash = Command::new("bash");
            bash.args(["-ec", &format!("safezone() {{ {BINARY} \"$@\"; }}\n{script}")])
                .current_dir(fleet.cluster.dir());
            let output = bash.env("SAFEZONE_URL", any_coordinator(&fleet.cluster)).output().unwrap();
            let printed = words(&String::from_utf8_lossy(&output.stdout));
            println!("{script}{printed}{}", String::from_utf8_lossy(&output.stderr));
            let mut parts = expected.iter().flat_map(|line| line.split('…'));
            (output.status.success() && parts.all(|part| printed.contains(&words(part)))).then_some(())
        };
        wait_until(&script, PATIENCE, prints_it).await?;
    }
    let page = wait_until("it pages", PATIENCE, async || pages().next()).await?;
    assert_eq!(page["alert"]["labels"]["customer"], "acme");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_preview_warns_of_a_customer_whose_ratio_is_infinite() -> Result<()> {
    let rule = |value: &str| {
        format!(
            "fields = {{ customer.type = 'string', status.type = 'number' }}
            rule = [{{ name = 'r', value = '{value}', by = ['customer'], above = 0.3 }}]"
        )
    };
    let cluster = Cluster::start(Spec::new(BINARY, rule("mean(status >= 500)"), 1)).await?;
    let records = json!([{"customer": "acme", "status": 500}, {"customer": "globex", "status": 200}]);
    let post = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(0))));
    post.json(&records).send().await?.error_for_status()?;
    crate::shown::until(&cluster, "/v1/rules/r", "/status", "FIRING").await?;
    let preview = run(&cluster, &["preview", "--json"], &rule("ratio(status >= 500, status < 500)"))?;
    assert!(preview.contains("the value of 1 of its groups is infinite"), "{preview}");
    Ok(())
}

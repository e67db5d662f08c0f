//! Queries, against an oracle over the records that were sent.

mod bounds;
mod measure;
mod measure_scans;
mod oracle;
mod preview;

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::StdRng;
use reqwest::StatusCode;
use safezone_lab::cluster::{Cluster, Node, Role, Spec, wait_until};
use serde_json::{Value, json};

use self::oracle::{FIELDS, Question, REGIONS, Record, STATISTICS};
use crate::harness::{BINARY, any_coordinator, on_etcd, safezone};
use crate::pages::chain::PATIENCE;

const ERRORS: &str =
    "{ name = 'errors', value = 'mean(status >= 500)', by = ['customer'], above = 0.9, min_records = 500 }";

fn config(rules: &str) -> String {
    format!("lease = '3s'\nrule = [{rules}]\n{FIELDS}")
}

async fn send(cluster: &Cluster, records: &[Record]) -> Result<()> {
    for site in 0..cluster.nodes(Role::Site).len() {
        for batch in Vec::from_iter(records.iter().filter(|record| record.site == site)).chunks(10_000) {
            let request = cluster.http().post(format!("{}/v1/records", cluster.url(Node::Site(site))));
            request
                .body(String::from_iter(batch.iter().map(|it| it.line())))
                .send()
                .await?
                .error_for_status()?;
        }
    }
    Ok(())
}

async fn post(cluster: &Cluster, coordinator: usize, path: &str, body: &Value) -> Result<reqwest::Response> {
    let url = format!("{}{path}", cluster.url(Node::Coordinator(coordinator)));
    Ok(cluster.http().post(url).json(body).timeout(PATIENCE).send().await?)
}

/// It waits for as long as a refusal says.
async fn query(cluster: &Cluster, coordinator: usize, body: &Value) -> Result<Value> {
    loop {
        let answer = post(cluster, coordinator, "/v1/query", body).await?;
        let Some(seconds) = answer.headers().get("retry-after") else {
            ensure!(answer.status() == StatusCode::OK, "{body}: {}", answer.text().await?);
            return Ok(answer.json().await?);
        };
        tokio::time::sleep(Duration::from_secs(seconds.to_str()?.parse()?)).await;
    }
}

async fn until_missing(cluster: &Cluster, sites: &[&str]) -> Result<()> {
    let are_they = async || {
        let all = cluster.get(Node::Coordinator(0), "/v1/rules").await?;
        let is_so = |rule: &Value| {
            rule["current"]["missing_sites"] == json!(sites) && rule["current"]["reason_code"] != "filling"
        };
        all["rules"].as_array()?.iter().all(is_so).then_some(())
    };
    wait_until(&format!("{sites:?} are missing"), PATIENCE, are_they).await
}

/// Four sites with their regions, and these records.
async fn start(spec: impl FnOnce(Spec) -> Spec, rules: &str, records: &[Record]) -> Result<Cluster> {
    let cluster = Cluster::start(spec(Spec::new(BINARY, config(rules), 4))).await?;
    for (site, region) in REGIONS.iter().enumerate() {
        safezone(&[
            "sites",
            "label",
            &format!("site-{site}"),
            &format!("region={region}"),
            "--url",
            &any_coordinator(&cluster),
        ]);
    }
    send(&cluster, records).await?;
    until_missing(&cluster, &[]).await?;
    Ok(cluster)
}

/// `QUERY_SEED` and `QUERY_ROUNDS` make it ask others, and more.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn random_queries_of_every_statistic_equal_the_oracle_also_with_sites_missing() -> Result<()> {
    let setting = |name, default: u64| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let rng = &mut StdRng::seed_from_u64(setting("QUERY_SEED", 78));
    let records = oracle::records(rng, 120_000, 4, 40_000.0);
    let rules = format!(
        "{ERRORS}, {{ name = 'busy', value = 'count()', by = ['customer', 'origin'], above = 1e9 }},
        {{ name = 'mix', value = 'entropy(origin)', below = 0.1 }}, {{ name = 'slow', value = 'mean(ms)', by = ['customer'], above = 1e6 }}"
    );
    let mut cluster = start(on_etcd, &rules, &records).await?;
    let (mut asked, mut proved, mut from_rules) = (0, 0, 0);
    for (missing, rounds) in [(&[][..], 3), (&[1, 3], 2)] {
        if !missing.is_empty() {
            cluster[Node::Site(1)].kill();
            cluster[Node::Site(3)].pause();
        }
        // The first of these are asked before the sites are missed.
        let statistics = (0..rounds * setting("QUERY_ROUNDS", 1)).flat_map(|_| STATISTICS);
        let questions = Vec::from_iter(statistics.map(|statistic| Question::random(rng, statistic)));
        let ask =
            async |(nth, question): (usize, &Question)| query(&cluster, nth % 3, &question.body()).await;
        let answers: Vec<_> =
            stream::iter(questions.iter().enumerate()).map(ask).buffered(4).try_collect().await?;
        for (question, answer) in questions.iter().zip(&answers) {
            question.check(answer, &records, missing);
            (asked, proved) = (asked + 1, proved + usize::from(answer["proved"] == true));
            from_rules += usize::from(answer["logs_read"] == 0);
        }
    }
    println!("of {asked} queries, {proved} were proved, and {from_rules} read no log");
    assert!(10 * proved >= 9 * asked && from_rules > 0);
    Ok(())
}

fn about(value: &str, by: &'static [&'static str]) -> Question {
    let statistic = *STATISTICS.iter().find(|(text, _)| *text == value).unwrap();
    Question { statistic, filter: None, sites: None, by, min_records: 0, top: 10, is_lowest: false }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_rule_answers_with_no_log_and_has_what_was_just_acknowledged() -> Result<()> {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut records = oracle::records(rng, 20_000, 4, 3000.0);
    let plain = "{ name = 'mix', value = 'entropy(origin)', below = 0.1 }";
    let cluster = start(|spec| spec, &format!("{ERRORS}, {plain}"), &records).await?;
    let seventh = Some((
        "customer == 'customer-7'",
        (|it| it.customer.as_deref() == Some("customer-7")) as fn(&Record) -> bool,
    ));
    let questions = [
        about("sum(status >= 500)", &["customer"]),
        Question { min_records: 20, ..about("mean(status >= 500)", &["site.region", "customer"]) },
        Question { filter: seventh, ..about("mean(status >= 500)", &[]) },
        Question { filter: seventh, ..about("sum(status >= 500)", &["customer"]) },
        about("herfindahl(origin)", &["site.name"]),
    ];
    for question in &questions {
        // The sites write on to the files that they have open, and a scan finds none.
        for site in cluster.nodes(Role::Site) {
            let files = std::fs::read_dir(cluster[site].entry.data.join("log"))?.map(|it| it.unwrap().path());
            files
                .filter(|it| it.extension().is_some_and(|it| it == "log"))
                .try_for_each(std::fs::remove_file)?;
        }
        let fresh = oracle::records(rng, 500, 4, 30.0);
        send(&cluster, &fresh).await?;
        records.extend(fresh);
        let answer = query(&cluster, 0, &question.body()).await?;
        question.check(&answer, &records, &[]);
        assert_eq!(
            [&answer["logs_read"], &answer["proved"], &answer["problems"]],
            [&json!(0), &json!(true), &json!([])]
        );
    }
    let scanned = query(&cluster, 0, &about("count()", &["origin"]).body()).await?;
    assert_eq!(scanned["problems"][0]["detail"], "its log does not reach back to the start of the window");

    let truth =
        Question { min_records: 500, ..about("mean(status >= 500)", &["customer"]) }.rows(&records, &[]);
    let look_up = async |(values, (records, value)): (&Vec<String>, &(usize, Option<f64>))| {
        let path = format!("/v1/rules/errors/group/value?customer={}", values[0]);
        let latest = post(&cluster, 0, &path, &json!({})).await?.json::<Value>().await?["latest"].take();
        ensure!(latest["records"] == *records && oracle::agree(latest["value"].as_f64(), *value), "{latest}");
        Ok(())
    };
    stream::iter(truth.iter().take(20)).map(look_up).buffered(4).try_collect::<()>().await?;

    let printed = safezone(&[
        "query",
        "sum(status >= 500)",
        "--by",
        "customer",
        "--top",
        "1",
        "--url",
        &any_coordinator(&cluster),
    ]);
    let errors = about("sum(status >= 500)", &["customer"]).rows(&records, &[]);
    let (values, (count, most)) = errors.iter().max_by(|a, b| a.1.1.partial_cmp(&b.1.1).unwrap()).unwrap();
    let expected = format!("customer RECORDS VALUE {} {count} {}", values[0], most.unwrap());
    assert_eq!(Vec::from_iter(printed.split_whitespace()).join(" "), expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_whose_rule_has_no_room_for_all_keys_reads_its_log_instead() -> Result<()> {
    let records = oracle::records(&mut StdRng::seed_from_u64(2), 5000, 4, 1000.0);
    let cluster = start(|spec| spec, &ERRORS.replace(" }", ", max_groups = 20 }"), &records).await?;
    let question = Question { top: 1000, ..about("mean(status >= 500)", &["customer"]) };
    let answer = query(&cluster, 0, &question.body()).await?;
    question.check(&answer, &records, &[]);
    assert_eq!((&answer["logs_read"], &answer["proved"]), (&json!(4), &json!(true)));
    let (rare, (count, _)) =
        question.rows(&records, &[]).into_iter().min_by_key(|(_, (count, _))| *count).unwrap();
    let answer = query(
        &cluster,
        0,
        &json!({"value": "sum(status >= 500)", "where": format!("customer == '{}'", rare[0])}),
    )
    .await?;
    assert_eq!(answer["rows"][0]["records"], count);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_has_the_window_of_the_file_unless_it_names_another() -> Result<()> {
    let rule = "{ name = 'r', value = 'count()', by = ['customer'], below = 1 }";
    let records = oracle::records(&mut StdRng::seed_from_u64(3), 50, 4, 1.0);
    let cluster =
        start(|spec| Spec { config: format!("window = '2s'\n{}", spec.config), ..spec }, rule, &records)
            .await?;
    // The rule remembers the silent key, and that is no row.
    let rows = async |body| query(&cluster, 0, &body).await.unwrap()["rows"].take();
    let has_left =
        async || (rows(json!({"value": "count()", "by": ["customer"]})).await == json!([])).then_some(());
    wait_until("the records leave the window", PATIENCE, has_left).await?;
    assert_eq!(rows(json!({"value": "count()"})).await, json!([{"values": {}, "records": 0, "value": 0.0}]));
    assert_eq!(rows(json!({"value": "count()", "window": "1h"})).await[0]["value"], 50.0);
    assert_eq!(rows(json!({"value": "count()[5m] offset 1s - count()[1s]"})).await[0]["value"], 50.0);

    let before_the_fleet = "count()[5m] - count()[1m] offset 5m";
    assert_eq!(rows(json!({"value": before_the_fleet, "by": ["customer"]})).await, json!([]));
    let answer = query(&cluster, 0, &json!({"value": before_the_fleet})).await?;
    assert_eq!(answer["rows"][0]["value"], Value::Null);
    assert_eq!(answer["problems"][0]["detail"], "it has no records from as long ago as `offset` asks");
    Ok(())
}

//! What is refused, and what a crowd of queries leaves alone.

use std::collections::BTreeSet;

use anyhow::Result;
use reqwest::StatusCode;
use safezone_lab::cluster::{Node, wait_until};
use serde_json::{Value, json};

use super::{ERRORS, post, start};
use crate::harness::{self, crossing_ms, judge, lasting_crossings, lone};
use crate::pages::chain::PATIENCE;
use crate::security::Secured;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_that_is_wrong_or_too_large_is_told_why() -> Result<()> {
    let cluster = start(|spec| spec, ERRORS, &[]).await?;
    let any_of = |count: usize, test: &dyn Fn(usize) -> String| {
        let tens =
            (0..count).step_by(10).map(|first| Vec::from_iter((first..first + 10).map(test)).join(" or "));
        Vec::from_iter(tens.map(|it| format!("({it})"))).join(" or ")
    };
    let mistakes = [
        (json!({}), "missing field `value`"),
        (json!({"value": "count()", "filter": "x"}), "unknown field `filter`"),
        (json!({"value": "count()", "order": "down"}), "`highest` or `lowest`"),
        (json!({"value": "mean(stats)"}), "in `value`: unknown field `stats`; did you mean `status`?"),
        (json!({"value": "count()\nabove = 1"}), "in `value`"),
        (json!({"value": "count()", "where": "origin == 'north'"}), "in `where`"),
        (json!({"value": "count()", "sites": "region > 1"}), "in `sites`"),
        (json!({"value": "count()", "by": ["custmer"]}), "in `by`: unknown field `custmer`"),
        (json!({"value": "count()", "by": ["site.zone"]}), "no site has the label `zone`"),
        (json!({"value": "count()", "sites": "region == 'mars'"}), "no site counts"),
        (json!({"value": "count()", "window": "90d"}), "in `window`: a duration is at most 30 days"),
        (json!({"value": "count()", "top": 1001}), "from 1 to 1000"),
        (json!({"value": format!("{}count(){}", "(".repeat(5000), ")".repeat(5000))}), "deep"),
        (
            json!({"value": "count()", "where": any_of(10, &|nth| format!("customer =~ '.{{{nth}}}'"))}),
            "8 regular expressions",
        ),
        (
            json!({"value": "count()", "where": any_of(300, &|nth| format!("kib == {}", 2 * nth))}),
            "256 passes",
        ),
        (json!({"value": format!("quantile(kib, 0.5, {:?})", Vec::from_iter(1..2000))}), "1500 buckets"),
    ];
    for (body, words) in mistakes {
        let answer = post(&cluster, 0, "/v1/query", &body).await?;
        let (status, answer) = (answer.status(), answer.json::<Value>().await?);
        assert!(status == 400 && answer["error"].as_str().unwrap().contains(words), "{words}: {answer}");
    }
    let too_large = post(&cluster, 0, "/v1/query", &json!({"value": "a".repeat(20_000)})).await?;
    assert_eq!(too_large.status(), 413);
    assert!(too_large.text().await?.contains("16 KiB"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_token_has_its_own_budget_and_one_for_a_table_or_a_site_cannot_query() -> Result<()> {
    let (fleet, coordinator) = (Secured::start(1).await?, Node::Coordinator(0));
    for limit in [&["--table", "limits"][..], &["--maintenance"], &["--namespace", "web"]] {
        fleet.certs(&[&["token"], limit].concat());
    }
    fleet.certs(&["renew", "coordinator-0"]);
    let ask = |token, path, body| fleet.curl(coordinator, path, token, &["-i", "-d", body]);
    let query = |token| ask(token, "/v1/query", r#"{"value": "count()"}"#);
    let is_known = async || (query(Some("namespace.web.token")).0 == 200).then_some(());
    wait_until("the new tokens are known", PATIENCE, is_known).await?;
    for (token, status) in [
        (None, 401),
        (Some("nodes/site-0/ingest.token"), 401),
        (Some("table.limits.token"), 403),
        (Some("maintenance.token"), 403),
    ] {
        assert_eq!(query(token).0, status, "{token:?}");
        assert_eq!(
            ask(token, "/v1/preview", r#"{"query": {"value": "count()"}, "limit": 1}"#).0,
            status,
            "{token:?}"
        );
    }
    let is_over = std::sync::atomic::AtomicBool::new(false);
    let hammer = || {
        let refusals = std::iter::repeat_with(|| query(Some("read.token")));
        let mut refusals = refusals.take_while(|_| !is_over.load(std::sync::atomic::Ordering::Relaxed));
        let (_, refusal) = refusals.find(|(status, _)| *status != 200)?;
        let other = query(Some("namespace.web.token")).0;
        is_over.store(true, std::sync::atomic::Ordering::Relaxed);
        Some((refusal, other))
    };
    let refusals =
        std::thread::scope(|scope| [(); 24].map(|()| scope.spawn(hammer)).map(|it| it.join().unwrap()));
    for (refusal, other) in refusals.iter().flatten() {
        assert!(
            refusal.contains(" 429") && refusal.contains("retry-after: ") && *other == 200,
            "{other}, {refusal}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_promise_is_kept_while_a_crowd_fills_every_kind_of_lane() -> Result<()> {
    let traffic = lasting_crossings(3);
    let mut trial = harness::start(lone(&traffic), &traffic).await;
    let url = format!("{}/v1/query", trial.cluster.url(Node::Coordinator(0)));
    let (outcomes, mut seen) = tokio::sync::mpsc::unbounded_channel();
    let asker = |nth: usize| {
        let (http, url, outcomes) = (trial.cluster.http().clone(), url.clone(), outcomes.clone());
        let scan = json!({"value": "variance(latency_ms)", "by": ["size_kib", "origin"], "top": 1000});
        let question = [scan, json!({"value": "entropy(origin)", "by": ["site.name"]})][nth % 2].clone();
        async move {
            loop {
                let answer = http.post(&url).json(&question).timeout(PATIENCE).send().await.unwrap();
                let status = answer.status();
                _ = outcomes.send((
                    status,
                    answer.json::<Value>().await.unwrap()["logs_read"].as_u64().map(|it| it > 0),
                ));
            }
        }
    };
    let crowd = tokio::task::JoinSet::<()>::from_iter((0..20).map(asker));
    trial.run_until(crossing_ms(&trial, &traffic, 1) + 3500).await?;
    drop((crowd, outcomes));
    assert_eq!(judge(trial).await.0.verdict.alert_delays_ms.len(), 2);
    let expected =
        [(StatusCode::OK, Some(false)), (StatusCode::OK, Some(true)), (StatusCode::TOO_MANY_REQUESTS, None)];
    assert_eq!(BTreeSet::from_iter(std::iter::from_fn(|| seen.try_recv().ok())), expected.into());
    Ok(())
}

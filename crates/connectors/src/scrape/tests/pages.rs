//! The pages that Prometheus reads.

use std::collections::BTreeMap;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use super::{scrape, weights};
use crate::scrape::sample::Labels;

const TEXT: &str = "# HELP r A \\ help, with r{a=\"no\"} 7\n\
    # a comment\n\n\
    r 1\n\
    r{a=\"CORP\\operator\"} 2\n\
    r{a=\"q\\\"\\\\\\n\"} 3\n\
    r{a=\"comma\",} 4\n\
    r{ a = \"blanks\" , b = \"\" }\t5 \n\
    r{a=\"}, # {b=\\\"c\\\"} 9\"} 6e0\n\
    r{a=\"é ✓\"} +7.\n\
    r{a=\"raw\nnewline\"} 8\n\
    r{a=\"no comma\" b=\"c\"} 9\n\
    r{a=\"tight\"}10\n\
    r{le=\"0.5\"} 11\n\
    r_other 12\n";
const OPEN_METRICS: &str = "# TYPE r counter\n# UNIT r_seconds seconds\n\
    r_total{a=\"x\"} 1.0 # {trace_id=\"a b\"} 0.5 1520879607.789\n\
    r_created{a=\"x\"} 1520430000.123\n\
    r_total 2 # {} 1\n\
    # EOF\n";

/// Each series that `scrape` finds, with its value.
fn series(page: &str) -> BTreeMap<Labels, f64> {
    let mut page = super::read(page, &["r".into()]).unwrap();
    assert_eq!(page.flaw, None);
    page.metrics.remove("r").unwrap().into_iter().map(|(labels, reading)| (labels, reading.count)).collect()
}

#[tokio::test]
async fn a_real_prometheus_finds_the_same_series_on_odd_pages() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = listener.local_addr().unwrap();
    let pages = [("text", "text/plain", TEXT), ("open", "application/openmetrics-text", OPEN_METRICS)];
    let route = |router: axum::Router, (job, kind, page): (&str, &'static str, &'static str)| {
        router.route(&format!("/{job}"), axum::routing::get(async move || ([("content-type", kind)], page)))
    };
    tokio::spawn(axum::serve(listener, pages.into_iter().fold(axum::Router::new(), route)).into_future());
    let job = |(job, ..): (&str, &str, &str)| json!({"job_name": job, "metrics_path": format!("/{job}"), "static_configs": [{"targets": [target]}]});
    let dir = tempfile::tempdir().unwrap();
    let config = json!({"global": {"scrape_interval": "1s"}, "scrape_configs": pages.map(job)});
    std::fs::write(dir.path().join("prometheus.yml"), config.to_string()).unwrap();
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut prometheus = Command::new("prometheus");
    prometheus.args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        &format!("--web.listen-address={address}"),
    ]);
    prometheus.current_dir(&dir).stderr(Stdio::null());
    let _prometheus = tokio::process::Command::from(prometheus).kill_on_drop(true).spawn().unwrap();

    let client = safezone_net::ClientArgs::plain(address.to_string()).client().unwrap();
    let began = Instant::now();
    for (job, _, page) in pages {
        let query = format!("/api/v1/query?query={{__name__=~'r|r_total',job='{job}'}}");
        let found = loop {
            let answer = client.get_json::<Value>(&query).await.unwrap_or_default();
            match answer["data"]["result"].as_array() {
                Some(found) if !found.is_empty() => break found.clone(),
                _ => assert!(began.elapsed() < Duration::from_secs(60), "Prometheus has not read {job}"),
            }
            let targets = client.get_json::<Value>("/api/v1/targets").await.unwrap_or_default();
            let mut targets = targets["data"]["activeTargets"].as_array().into_iter().flatten();
            assert_eq!(targets.find(|it| it["health"] == "down").map(|it| &it["lastError"]), None);
            tokio::time::sleep(Duration::from_millis(200)).await;
        };
        let theirs = found.iter().map(|it| {
            let mut labels: Labels = serde_json::from_value(it["metric"].clone()).unwrap();
            labels.retain(|name, _| name != "job" && name != "instance");
            (labels, it["value"][1].as_str().unwrap().parse().unwrap())
        });
        assert_eq!(series(page), theirs.collect());
    }
}

#[test]
fn a_page_that_was_saved_on_windows_or_is_indented_is_read() {
    assert_eq!(series("\u{feff}r{a=\"x\"} 1\r\n  r 2\r\n"), series("r{a=\"x\"} 1\nr 2\n"));
}

#[test]
fn a_name_in_quotes_is_found_as_it_is_or_with_underscores() {
    let page =
        |n| format!("# TYPE \"web.hits\" counter\n{{\"http.method\"=\"GET\", \"web.hits_total\"}} {n}\n");
    let records = |metric| scrape(metric, &[&page(1), &page(4)]).remove(0);
    assert_eq!(
        records("web.hits_total"),
        [json!({"__name__": "web.hits_total", "http.method": "GET", "http_method": "GET", "__weight__": 3})]
    );
    assert_eq!(
        records("web_hits_total"),
        [json!({"__name__": "web_hits_total", "http_method": "GET", "__weight__": 3})]
    );
}

#[test]
fn a_label_with_a_dot_is_also_found_with_underscores_whatever_its_metric_is_called() {
    let page = |n| format!("r{{\"http.status\"=\"500\",\"a.b\"=\"x\",a_b=\"y\"}} {n}\n");
    let record = json!({"__name__": "r", "http.status": "500", "http_status": "500", "a.b": "x", "a_b": "y", "__weight__": 3});
    assert_eq!(scrape("r", &[&page(1), &page(4)]), [[record]]);
    assert!(super::is_up(&page(1), &super::selector("r{http_status='500'}").unwrap()));
}

#[test]
fn buckets_with_no_le_count_once() {
    let buckets = |n| format!("h_bucket{{vmrange=\"1...2\"}} {n}\nh_bucket{{vmrange=\"2...4\"}} {n}\n");
    let whole = |n| format!("{}h_sum {}\nh_count {}\n", buckets(n), 4 * n, 2 * n);
    assert_eq!(
        scrape("h", &[&whole(1), &whole(4)]),
        [[json!({"__name__": "h_count", "__weight__": 6, "__mean__": 2.0})]]
    );
    assert_eq!(weights("h_bucket", &[&buckets(1), &buckets(4)]), [6]);
}

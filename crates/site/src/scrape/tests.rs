use std::time::Instant;

use serde_json::{Value, json};

use super::exposition::read;
use super::increases::Counters;

/// The records of each page after the first, in the order of their text.
fn scrape(metric: &str, pages: &[&str]) -> Vec<Vec<Value>> {
    let mut counters = Counters::default();
    let records = pages.iter().map(|page| {
        let (mut records, readings) = (Vec::new(), read(page, &[metric.into()]).unwrap().readings);
        counters.update(Instant::now(), readings, |record| records.push(json!(record)));
        records.sort_by_key(Value::to_string);
        records
    });
    let mut records = Vec::from_iter(records);
    assert_eq!(records.remove(0), [Value::Null; 0], "the first page's counts are of an unknown past");
    records
}

fn weights(metric: &str, pages: &[&str]) -> Vec<u64> {
    scrape(metric, pages).iter().map(|records| weight(records.iter())).collect()
}

fn weight<'a>(records: impl Iterator<Item = &'a Value>) -> u64 {
    records.map(|record| record["__weight__"].as_u64().unwrap()).sum()
}

#[test]
fn an_increase_is_a_record_with_its_series_labels() {
    let pages =
        ["r{a=\"x\\\"y\",b=\"\"} 5\nr_other 1", "# TYPE r counter\nr{a=\"x\\\"y\"} 1.2e1 17\nr_other 9"];
    assert_eq!(scrape("r", &pages), [[json!({"__name__": "r", "a": "x\"y", "__weight__": 7})]]);
}

#[test]
fn a_counter_that_was_reset_or_has_appeared_counts_from_zero() {
    assert_eq!(weights("r", &["r 100", "r 103", "r 2", "r 2", "r 2\nr{a=\"new\"} 40"]), [3, 2, 0, 40]);
}

#[test]
fn a_series_that_comes_back_does_not_count_its_past_again() {
    assert_eq!(weights("r", &["r 100", "", "r 104"]), [0, 4]);
}

#[test]
fn an_increase_that_is_too_heavy_for_one_record_takes_several() {
    let records = scrape("r", &["r 0", "r 1e10"]).remove(0);
    assert_eq!((records.len(), weight(records.iter())), (3, 10_000_000_000));
}

#[test]
fn fractions_wait_until_they_make_a_whole() {
    assert_eq!(weights("r", &["r 0.5", "r 0.9", "r 1.3", "r 3.99", "r 4"]), [0, 1, 2, 1]);
}

fn histogram([fast, slow, all]: [u32; 3], sum: f64) -> String {
    let buckets =
        format!("h_bucket{{le=\"+Inf\"}} {all}\nh_bucket{{le=\"1\"}} {fast}\nh_bucket{{le=\"5\"}} {slow}");
    format!("# TYPE h histogram\n{buckets}\nh_sum {sum}\nh_count {all}")
}

#[test]
fn a_histogram_gives_each_bucket_its_own_observations_spread_evenly() {
    let pages = [histogram([3, 3, 4], 20.0), histogram([19, 99, 104], 370.0)];
    for name in ["h", "h_bucket", "h_count", "h_sum"] {
        let records = scrape(name, &[&pages[0], &pages[1]]).remove(0);
        let under = |field: &str, most| weight(records.iter().filter(|it| it[field].as_f64() <= Some(most)));
        assert_eq!([1.0, 5.0, 10.0].map(|most| under("le", most)), [16, 96, 100]);
        assert_eq!([0.5, 1.0, 2.0, 5.0].map(|most| under("__observed__", most)), [8, 16, 36, 96]);
        assert!(records.iter().all(|it| it["__mean__"] == 3.5 && it["__name__"] == "h_bucket"));
    }
}

#[test]
fn a_histogram_is_reset_as_a_whole_and_a_torn_one_counts_nothing_twice() {
    let pages = [[3, 5, 5], [4, 5, 5], [4, 6, 6], [0, 9, 9]].map(|counts| histogram(counts, 1.0));
    assert_eq!(weights("h", &pages.each_ref().map(String::as_str)), [1, 0, 9]);
}

#[test]
fn a_summary_gives_its_count_and_mean() {
    let pages = ["s{quantile=\"0.5\"} NaN\ns_sum 1\ns_count 1", "s{quantile=\"0.5\"} 2\ns_sum 2\ns_count 5"];
    assert_eq!(scrape("s", &pages), [[json!({"__name__": "s_count", "__weight__": 4, "__mean__": 0.25})]]);
}

#[test]
fn a_page_that_cannot_be_read_is_refused_whole() {
    let error = |page| read(page, &["r".into()]).unwrap_err().to_string();
    assert_eq!(error("other 1\nr{a=\"x} 1"), "line 2 is not in Prometheus's text format");
    assert_eq!(error("r 1\nr 2"), "line 2 repeats a series");
    assert_eq!(error("r NaN"), "line 1 has a counter that is negative, or no number");
    assert_eq!(error("# TYPE r gauge\nr 1"), "r is a gauge, and only counters have increases");
}

#[test]
fn a_metric_that_is_declared_with_no_series_is_not_lacking() {
    let page = read("# TYPE a counter\nb 1\n<html>", &["a".into(), "b".into(), "c".into()]).unwrap();
    assert_eq!(page.lacking, ["c"]);
}

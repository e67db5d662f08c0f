use serde_json::{Value, json};

use super::backlog::{Backlog, Cutting, Increase};
use super::exposition::{is_up, read, selector};
use super::increases::Counters;
use super::sample::Labels;
use super::target;

mod pages;
mod running;
mod spreading;

/// Reads a page a second. Gives whether each could be read, and its records, which have their `age` in seconds.
fn play(wanted: &str, pages: &[&str]) -> Vec<(bool, Vec<Value>)> {
    let mut counters = Counters::default();
    counters.naming_interval_ms = Some(10_000);
    let wanted = Vec::from_iter(wanted.split(' ').map(String::from));
    let step = |(now_ms, page): (u64, &&str)| {
        let Ok(page) = read(page, &wanted) else { return (false, Vec::new()) };
        let mut records = Vec::new();
        for increase in counters.update(now_ms, page).increases {
            let age = (now_ms - increase.since_ms) / 1000;
            let whole = Backlog {
                increases: vec![Increase { since_ms: now_ms, ..increase }],
                ..Backlog::new(now_ms, now_ms)
            };
            for mut record in whole.batches(Cutting::new(0)).flat_map(|(_, lines)| parse(&lines)) {
                record["age"] = json!(age);
                records.push(record);
            }
        }
        records.sort_by_key(Value::to_string);
        (true, records)
    };
    (10_000..).step_by(1000).zip(pages).map(step).collect()
}

fn parse(lines: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(lines).into_iter().map(Result::unwrap).collect()
}

/// The increases of each page after the first, in the order of their text.
fn scrape(wanted: &str, pages: &[&str]) -> Vec<Vec<Value>> {
    let increases = play(wanted, pages).into_iter().map(|(_, mut records)| {
        records.iter_mut().for_each(|it| _ = it.as_object_mut().unwrap().remove("__names_all__"));
        records.retain_mut(|it| it.as_object_mut().unwrap().remove("age").is_some() && it["__weight__"] != 0);
        records
    });
    let mut records = Vec::from_iter(increases);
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

#[test]
fn weights_and_fractions_add_up_to_each_increase() {
    let pages = ["r 7.5", "r 7.75", "r 7.75", "r 9.25", "r 0.125", "r 1e10"];
    let part = |it: &Value| it["__weight__"].as_f64().unwrap() + it["__fraction__"].as_f64().unwrap_or(0.0);
    let gains = Vec::from_iter(play("r", &pages).iter().map(|it| it.1.iter().map(part).sum::<f64>()));
    assert_eq!(gains, [0.0, 0.25, 0.0, 1.5, 0.125, 1e10 - 0.125]);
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
fn a_histogram_is_reset_with_its_count_and_a_torn_one_counts_nothing_twice() {
    let pages = [[3, 5, 5], [4, 5, 5], [4, 6, 6], [0, 5, 5]].map(|counts| histogram(counts, 1.0));
    assert_eq!(weights("h", &pages.each_ref().map(String::as_str)), [1, 0, 5]);
}

#[test]
fn a_bucket_that_falls_and_comes_back_changes_no_count() {
    for (low, later) in [(499_999, 500_005), (0, 500_010), (0, 5)] {
        let pages = [(500_000, 0), (low, 10), (later, 20), (later + 5, 30)]
            .map(|(fast, more)| histogram([fast, 900_000 + more, 1_000_000 + more], 1.0));
        let records = scrape("h", &pages.each_ref().map(String::as_str));
        assert_eq!(Vec::from_iter(records.iter().map(|it| weight(it.iter()))), [10; 3], "{low} {later}");
        assert_eq!(weight(records[2].iter().filter(|it| it["le"] == 1.0)), 5, "{low} {later}");
    }
}

#[test]
fn a_last_bucket_or_a_sum_that_falls_alone_resets_nothing_else() {
    let page = |last, sum, count| format!("h_bucket{{le=\"+Inf\"}} {last}\nh_sum {sum}\nh_count {count}");
    assert_eq!(weights("h", &[&page(900, 1, 900), &page(899, 1, 903), &page(905, 1, 905)]), [3, 2]);
    let records = scrape("h", &[&page(900, 7000, 900), &page(904, 2, 904)]).remove(0);
    assert_eq!((weight(records.iter()), &records[0]["__mean__"]), (4, &json!(0.5)));
}

#[test]
fn a_summary_gives_its_count_and_mean() {
    let pages = ["s{quantile=\"0.5\"} NaN\ns_sum 1\ns_count 1", "s{quantile=\"0.5\"} 2\ns_sum 2\ns_count 5"];
    assert_eq!(scrape("s", &pages), [[json!({"__name__": "s_count", "__weight__": 4, "__mean__": 0.25})]]);
}

#[test]
fn a_line_that_cannot_be_read_costs_its_own_series_alone_and_a_gauge_is_refused() {
    assert_eq!(weights("r", &["r{a=\"x} 1\nr{a=\"y\"} 1", "r{a=\"x} 9\nr{a=\"y\"} 3"]), [2]);
    let flaw = read("r{a=\"x} 1\nr 1", &["r".into()]).unwrap().flaw;
    assert_eq!(flaw.unwrap(), "a line of r is not in Prometheus's text format");
    let error = read("# TYPE r gauge\nr 1", &["r".into()]).unwrap_err().to_string();
    assert_eq!(error, "r is a gauge, and only counters have increases");
}

/// For each page: whether all was seen, and the weight and age of each increase.
fn seen_and_gains(wanted: &str, pages: &[String]) -> Vec<(bool, Vec<(u64, u64)>)> {
    let gain = |it: &Value| it["__weight__"].as_u64().filter(|weight| *weight > 0).zip(it["age"].as_u64());
    let played = play(wanted, &Vec::from_iter(pages.iter().map(String::as_str)));
    played.iter().map(|(is_seen, records)| (*is_seen, records.iter().filter_map(gain).collect())).collect()
}

#[test]
fn a_series_that_is_no_number_hides_no_other() {
    for odd in ["NaN", "-1", "+Inf"] {
        let values = [(odd, 0), (odd, 1), ("900", 1), ("902", 1), (odd, 4), (odd, 4), ("907", 4)];
        let pages = values.map(|(a, b)| format!("r{{db=\"a\"}} {a}\nr{{db=\"b\"}} {b}"));
        let expected = [
            (true, vec![]),
            (true, vec![(1, 1)]),
            (true, vec![]),
            (true, vec![(2, 1)]),
            (true, vec![(3, 1)]),
            (true, vec![]),
            (true, vec![(5, 3)]),
        ];
        assert_eq!(seen_and_gains("r", &pages), expected, "{odd}");
    }
}

#[test]
fn a_series_says_so_at_each_reading_while_it_is_no_number() {
    let played = play("r", &["r{ok=\"yes\"} 0", "r{ok=\"yes\"} NaN", "r{ok=\"yes\"} NaN", "r{ok=\"yes\"} 0"]);
    let record =
        json!({"__name__": "r", "ok": "yes", "__weight__": 0, "__nan__": 1, "__names_all__": true, "age": 0});
    assert_eq!(
        Vec::from_iter(played[1..].iter().map(|it| it.1.clone())),
        [vec![record.clone()], vec![record], vec![]]
    );
}

#[test]
fn a_histogram_with_a_bucket_that_is_no_number_counts_nothing_twice() {
    let pages = [("5", 9), ("NaN", 10), ("5", 11)]
        .map(|(fast, all)| format!("h_bucket{{le=\"1\"}} {fast}\nh_bucket{{le=\"+Inf\"}} {all}"));
    assert_eq!(seen_and_gains("h", &pages), [(true, vec![]), (true, vec![]), (true, vec![(2, 2)])]);
}

#[test]
fn a_metric_that_is_declared_with_no_series_is_not_lacking() {
    let wanted = ["a", "b", "c", "d_total"].map(String::from);
    let page = read("# TYPE a counter\nb 1\n# TYPE d counter\n<html>", &wanted).unwrap();
    assert_eq!(page.flaw.unwrap(), "the page has no c");
}

#[test]
fn of_a_repeated_series_the_first_line_counts() {
    assert_eq!(weights("r", &["r 1\nr 50", "r 3\nr 90"]), [2]);
}

#[test]
fn a_series_counts_by_its_type_and_not_by_its_name_or_labels() {
    let page = |n| format!("# TYPE r counter\nr{{quantile=\"0.9\"}} {n}\n# TYPE r_count gauge\nr_count -{n}");
    assert_eq!(weights("r", &[&page(1), &page(4)]), [3]);
    assert_eq!(weights("r", &["# TYPE r counter\nr_total 1", "# TYPE r counter\nr_total 6"]), [5]);
    assert_eq!(
        scrape("b_sum", &["b_sum 1", "b_sum 8"]),
        [[json!({"__name__": "b_sum", "__weight__": 7, "__mean__": 1.0})]]
    );
}

#[test]
fn a_page_with_none_of_the_metrics_is_no_reading() {
    assert_eq!(weights("r", &["up 0", "r 50000000", "r 50000007"]), [0, 7]);
    let pages = ["r 1", "up 0", "up 0", "r 9"].map(String::from);
    assert_eq!(seen_and_gains("r", &pages)[1..], [(false, vec![]), (false, vec![]), (true, vec![(8, 3)])]);
}

#[test]
fn what_a_metric_gains_while_it_is_off_the_page_has_its_true_age() {
    let gains = |pages: [&str; 3]| seen_and_gains("e r", &pages.map(String::from)).remove(2).1;
    assert_eq!(gains(["e 1\nr 1", "r 2", "e 5\nr 3"]), [(4, 2), (1, 1)]);
    assert_eq!(gains(["e 7\nr 9", "r 1", "e 2\nr 2"]), [(2, 1), (1, 1)], "one that has begun again is new");
}

/// The bias: one that an exporter had hidden without a word serves the same pages.
#[test]
fn a_metric_that_is_printed_late_counts_from_zero_whatever_its_size() {
    assert_eq!(weights("r e", &["r 1", "r 101\ne 500"]), [600]);
    assert_eq!(weights("r e", &["r 1", "r 1\ne 50000000"]), [50_000_000]);
    assert_eq!(weights("e", &["# TYPE e counter", "e 1"]), [1]);
}

#[test]
fn a_metric_that_has_only_now_been_asked_for_does_not_count_its_past() {
    let (mut counters, [r, e]) = (Counters::default(), ["r", "e"].map(String::from));
    counters.update(1000, read("r 1\ne 500", std::slice::from_ref(&r)).unwrap());
    let increases = counters.update(2000, read("r 3\ne 600", &[r, e]).unwrap()).increases;
    assert_eq!(Vec::from_iter(increases.iter().map(|it| it.weight)), [2]);
}

#[test]
fn only_the_series_that_up_names_speaks_of_health() {
    let page = "nginx_up 1\nreplica_up 0\nok{collector=\"a\"} 1\nok{collector=\"b\"} 0\n# TYPE e counter\n";
    let verdicts = [
        "nginx_up",
        "replica_up",
        "absent",
        "ok",
        "ok{collector='a'}",
        "ok{collector=~'b|c'}",
        "{__name__='nginx_up'}",
    ]
    .map(|up| is_up(page, &selector(up).unwrap()));
    assert_eq!(verdicts, [true, false, false, false, true, false, true]);
    assert!(play("e", &[page])[0].0);
    selector("nginx_up == 1").unwrap_err();
}

#[test]
fn increases_are_spread_evenly_in_batches_of_up_to_two_seconds_and_add_up_exactly() {
    let page = |n: f64| {
        let rare = String::from_iter((0..3000).map(|id| format!("rare{{id=\"{id}\"}} {}\n", n / 60.0)));
        read(
            &format!("{rare}busy {}\nslow {}", 100.0 * n, n / 80.0),
            &["rare", "busy", "slow"].map(String::from),
        )
        .unwrap()
    };
    let mut counters = Counters::default();
    counters.update(1_000, page(0.0));
    let batches = Vec::from_iter(
        counters
            .update(61_000, page(60.0))
            .batches(Cutting::new(0))
            .map(|(end_ms, lines)| (end_ms, parse(&lines))),
    );
    let starts = [1_000].into_iter().chain(batches.iter().map(|(end_ms, _)| *end_ms));
    let seconds =
        Vec::from_iter(starts.zip(&batches).map(|(start_ms, (end_ms, _))| (end_ms - start_ms) as f64 / 1e3));
    assert!(seconds.iter().all(|it| *it <= 2.0) && seconds.last() == Some(&0.5), "{seconds:?}");
    let part = |it: &Value| it["__weight__"].as_f64().unwrap() + it["__fraction__"].as_f64().unwrap_or(0.0);
    for (name, rate, tolerance) in [("rare", 50.0, 3.0), ("busy", 100.0, 1.0), ("slow", 0.0125, 1e-12)] {
        let of =
            |records: &[Value]| records.iter().filter(|it| it["__name__"] == name).map(part).sum::<f64>();
        let parts = Vec::from_iter(batches.iter().map(|(_, records)| of(records)));
        let is_even =
            parts.iter().zip(&seconds).all(|(part, seconds)| (part - rate * seconds).abs() <= tolerance);
        assert!(is_even, "{name}: {parts:?}");
        assert!((parts.iter().sum::<f64>() - 60.0 * rate).abs() < 1e-9, "{name}");
    }
    assert_eq!(
        counters.update(62_100, page(61.0)).batches(Cutting::new(0)).count(),
        1,
        "an ordinary reading"
    );
}

#[test]
fn a_month_away_takes_a_few_thousand_batches() {
    let (mut counters, wanted) = (Counters::default(), ["r".to_owned()]);
    counters.update(1_000, read("r 0", &wanted).unwrap());
    let backlog = counters.update(2_592_001_000, read("r 259200000", &wanted).unwrap());
    let weights =
        Vec::from_iter(backlog.batches(Cutting::new(0)).map(|(_, lines)| weight(parse(&lines).iter())));
    assert_eq!(
        (weights.len() / 1000, weights.iter().sum::<u64>(), weights.last()),
        (2, 259_200_000, Some(&50))
    );
}

#[test]
fn an_idle_metric_that_its_exporter_drops_is_no_gap() {
    let pages = ["e 1\nr 1", "e 9\nr 2", "e 9\nr 3", "r 4", "r 5", "e 2\nr 6", "e 2\nr 7", "r 8"];
    assert!(play("e r", &pages).iter().all(|(is_seen, _)| *is_seen));
    assert_eq!(weights("e r", &pages), [9, 1, 1, 1, 3, 1, 1]);
}

#[test]
fn a_name_that_has_series_of_its_own_does_not_stand_for_a_total() {
    assert_eq!(weights("r", &["r_total 1\nr_count 1", "r_total 5\nr_count 5"]), [4]);
}

#[test]
fn a_bucket_that_comes_or_goes_counts_nothing_again() {
    let finer = |n, counts| format!("h_bucket{{le=\"0.1\"}} {n}\n{}", histogram(counts, 1.0));
    let pages = [
        histogram([900, 950, 1000], 1.0),
        finer(1, [901, 953, 1003]),
        histogram([902, 954, 1005], 1.0),
        finer(500, [902, 954, 1005]),
    ];
    let records = scrape("h", &pages.each_ref().map(String::as_str));
    assert_eq!(Vec::from_iter(records.iter().map(|it| weight(it.iter()))), [3, 2, 0]);
    assert_eq!(weight(records[0].iter().filter(|it| it["le"] == 0.1)), 1);
    assert_eq!(weight(records[1].iter().filter(|it| it["__highest__"] == 5.0)), 1);
}

#[test]
fn a_series_that_stands_still_is_made_known() {
    let mut records = play("r", &["r{a=\"x\"} 700"; 21]).into_iter().flat_map(|(_, records)| records);
    assert!(records.any(|it| it["a"] == "x"), "the site never learns of its key");
}

#[test]
fn a_series_has_the_labels_that_prometheus_would_give_it() {
    let instances =
        ["127.0.0.1", "[::1]", "localhost", "web-2"].map(|host| target::instance(host, 9113, "edge-0"));
    assert_eq!(instances, ["edge-0:9113", "edge-0:9113", "edge-0:9113", "web-2:9113"]);
    let job = |name: &str| Labels::from([("job".into(), name.into())]);
    assert_eq!(
        json!(target::label(job("mailer"), &job("api"), false)),
        json!({"job": "api", "exported_job": "mailer"})
    );
    assert_eq!(target::label(job("mailer"), &job("api"), true), job("mailer"));
}

#[test]
fn another_collectors_failure_hides_no_metric_that_has_yet_to_count() {
    let other = |is_well: u8| format!("node_scrape_collector_success{{collector=\"zfs\"}} {is_well}");
    let blank = &format!("{}\n# TYPE e counter", other(0));
    assert!(play("e", &[blank, blank]).iter().all(|(is_seen, _)| *is_seen));
    assert_eq!(weights("e", &[blank, &format!("{}\ne 1500", other(0))]), [1_500]);
    assert_eq!(weights("e", &[blank, &format!("{}\ne 50", other(1))]), [50]);
    assert_eq!(weights("e", &["other_up 0\n# TYPE e counter", "other_up 0\ne 1500"]), [1_500]);
}

#[test]
fn an_unrelated_gauge_of_health_hides_no_metric_that_has_yet_to_count() {
    let pages =
        ["app_up 1\nreplica_up 1\nok 1\n# TYPE e counter", "app_up 1\nreplica_up 0\nok 2\n# TYPE e counter"];
    let played = play("e", &pages);
    assert!(played[0].0);
    assert!(played[1].0, "the source is down");
}

#[test]
fn a_backlog_for_a_slow_site_has_fewer_batches_and_the_same_weight() {
    let increase =
        super::backlog::Increase { since_ms: 1_000, weight: 600, fraction: 0.0, fields: r#"{"a":1}"#.into() };
    let backlog = super::Backlog { increases: vec![increase], ..super::Backlog::new(1_000, 7_000) };
    let weights = |least_ms| {
        Vec::from_iter(backlog.batches(Cutting::new(least_ms)).map(|(_, it)| weight(parse(&it).iter())))
    };
    assert_eq!((weights(0), weights(3_000)), (vec![50; 12], vec![300; 2]));
}

#[test]
fn a_gauge_that_says_why_a_metric_is_hidden_is_believed_unasked() {
    let failure = |wanted: &[&str], text: &str| {
        let page = read(text, &Vec::from_iter(wanted.iter().map(|it| it.to_string()))).unwrap();
        super::exposition::failure(text, &page)
    };
    let both = ["nginx_requests_total", "go_runs_total"];
    assert_eq!(failure(&both, "nginx_up 0\nother_up 1\ngo_runs_total 1").unwrap(), "nginx_up");
    assert_eq!(failure(&["e"], "up 0\n# TYPE e counter").unwrap(), "up");
    assert_eq!(failure(&["app_errors"], "replica_up 0\n# TYPE app_errors counter"), None);
    assert_eq!(failure(&["app_errors", "app_panics"], "app_up 0\napp_errors 9"), None);
    for well in ["nginx_up 1\ngo_runs_total 1", "nginx_backend_up 0\nnginx_requests_total 1"] {
        assert_eq!(failure(&both, well), None, "{well}");
    }
    assert_eq!(failure(&["e"], "app_up 1\nreplica_up 0\n# TYPE e counter"), None);
}

#[test]
#[should_panic(expected = "the sum is held back")]
fn a_counter_named_sum_counts_while_one_named_count_stands_still() {
    let page = |sum| format!("# TYPE x_count counter\nx_count 5\n# TYPE x_sum counter\nx_sum {sum}");
    assert!(!scrape("x_sum", &[&page(10), &page(20)])[0].is_empty(), "the sum is held back");
}

//! When a gain counts, if it took longer than one reading.

use serde_json::Value;

use super::{Counters, Cutting, parse, read, weight};
use crate::scrape::renewals::{Covers, Renewals};

/// The records of each batch, for what some counters gain in 12 s.
fn spread(gains: &[(&str, u64)]) -> Vec<Vec<Value>> {
    let page = |times: u64| {
        let text =
            String::from_iter(gains.iter().map(|(series, gain)| format!("{series} {}\n", gain * times)));
        read(&text, &["a".into(), "b".into()]).unwrap()
    };
    let mut counters = Counters::default();
    counters.update(1_000, page(0));
    counters.update(13_000, page(1)).batches(Cutting::new(0)).map(|(_, lines)| parse(&lines)).collect()
}

fn of<'a>(records: &'a [Value], label: &'a str, value: &'a str) -> impl Iterator<Item = &'a Value> {
    records.iter().filter(move |it| it[label] == value)
}

#[test]
fn equal_counters_have_equal_weights_in_every_batch() {
    for gain in [1, 5, 443, 100_003] {
        for records in
            spread(&[("a{x=\"1\"}", gain), ("a{x=\"2\"}", 7), ("b{x=\"1\"}", gain), ("b{x=\"2\"}", 7)])
        {
            assert_eq!(
                weight(of(&records, "__name__", "a")),
                weight(of(&records, "__name__", "b")),
                "{gain}"
            );
        }
    }
    for records in spread(&[("a{state=\"accepted\"}", 443), ("a{state=\"handled\"}", 443)]) {
        assert_eq!(weight(of(&records, "state", "accepted")), weight(of(&records, "state", "handled")));
    }
}

#[test]
fn with_their_fractions_counters_that_add_up_do_so_in_every_batch() {
    let units = |it: &Value| {
        it["__weight__"].as_f64().unwrap() * 1e12
            + (it["__fraction__"].as_f64().unwrap_or(0.0) * 1e12).round()
    };
    for records in
        spread(&[("a", 450), ("b{code=\"200\"}", 443), ("b{code=\"404\"}", 6), ("b{code=\"500\"}", 1)])
    {
        let [a, b] = ["a", "b"].map(|name| of(&records, "__name__", name).map(units).sum::<f64>());
        assert_eq!(a, b);
    }
}

/// Reads the page of each of these seconds. Gives what each reading covers, and its weight.
fn follow(seconds: impl Iterator<Item = u64>, page: impl Fn(u64) -> String) -> Vec<(Covers, u64)> {
    let (mut counters, mut renewals) = (Counters::default(), Renewals::default());
    let step = |second: u64| {
        let (mut page, now_ms) = (read(&page(second), &["r".into()]).unwrap(), 1_000 * second);
        // As across a restart.
        renewals = postcard::from_bytes(&postcard::to_stdvec(&renewals).unwrap()).unwrap();
        match renewals.let_out(&mut page, counters.read_ms().unwrap_or(now_ms), now_ms) {
            Covers::Nothing => (Covers::Nothing, 0),
            covers => (covers, counters.update(now_ms, page).increases.iter().map(|it| it.weight).sum()),
        }
    };
    seconds.map(step).collect()
}

/// A counter of 100 a second, as of this second. The exporter's clock is years behind.
fn sample(second: u64) -> String {
    format!("r {} {}\n", 100 * second, 1_500_000_000_000 + 1_000 * second)
}

fn is_steady(readings: &[(Covers, u64)]) -> bool {
    readings
        .iter()
        .all(|(covers, weight)| *covers == Covers::SinceTheLastReading && weight.abs_diff(100) <= 1)
}

#[test]
fn a_page_that_is_renewed_now_and_then_gives_steady_gains_in_either_format() {
    let open_metrics =
        |second: u64| format!("r {} {}.0 # {{}} 1\n# EOF\n", 100 * second, 1_500_000_000 + second);
    for readings in [follow(3..60, |it| sample(it / 7 * 7)), follow(3..60, |it| open_metrics(it / 7 * 7))] {
        assert_eq!(readings[3..5], [(Covers::Nothing, 0), (Covers::FromNow, 0)]);
        assert!(is_steady(&readings[5..]), "{readings:?}");
    }
    assert!(is_steady(&follow(3..60, sample)[1..]), "a page that is always new is not held back");
}

#[test]
fn a_cached_page_loses_and_gains_nothing_while_it_is_not_read() {
    let readings = follow((3..20).chain(40..60), |it| sample(it / 7 * 7));
    assert!(readings[17].1.abs_diff(2_100) <= 1 && is_steady(&readings[18..]), "{readings:?}");
}

#[test]
fn timestamps_that_stand_still_cover_nothing_and_an_older_page_is_no_reset() {
    let renewed = |second| match second {
        21..49 => 14 - 7 * (second % 2),
        _ => second / 7 * 7,
    };
    let readings = follow(3..70, |it| sample(renewed(it)));
    assert!(readings[19..46].iter().all(|it| *it == (Covers::Nothing, 0)), "{readings:?}");
    assert!(readings[46].1.abs_diff(2_800) <= 1 && is_steady(&readings[47..]), "{readings:?}");
}

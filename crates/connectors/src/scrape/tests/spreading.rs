//! When a gain counts, if it took longer than one reading.

use serde_json::Value;

use super::{Counters, Cutting, parse, read, weight};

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

#[test]
#[should_panic(expected = "the gain of 7 s counts in one")]
fn a_gain_takes_as_long_as_its_timestamps_say() {
    let mut counters = Counters::default();
    for second in 0..=7_u64 {
        let page = format!("r {} {}\n", second / 7 * 700, 1_500_000_000_000 + second / 7 * 7_000);
        let backlog = counters.update(10_000 + 1_000 * second, read(&page, &["r".into()]).unwrap());
        let is_even = backlog.batches(Cutting::new(0)).all(|(_, lines)| weight(parse(&lines).iter()) <= 200);
        assert!(is_even, "the gain of 7 s counts in one");
    }
}

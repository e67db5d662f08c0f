//! Records that count as many.

use safezone_ingest::{Decoded, Decoder, Encoding, Format, Limits};
use safezone_rules::RuleSet;

fn decoder(settings: &str) -> Decoder {
    let rules = RuleSet::parse(&format!("{settings}\n[fields]\nx = {{ type = 'number' }}")).unwrap();
    Decoder::new(&rules, Limits::default())
}

fn decode(decoder: &Decoder, lines: &[&str]) -> Decoded {
    decoder.decode(Format::Ndjson, Encoding::Identity, lines.join("\n").as_bytes()).unwrap()
}

#[test]
fn a_weight_is_a_whole_number_and_any_other_rejects_its_record() {
    let weights =
        ["100", "2.5", "\"7\"", "-1", "null", "4294967296", "3.0", "\"many\"", "0", "[1, 2]", "4294967295"];
    let lines =
        Vec::from_iter(weights.iter().zip(1..).map(|(n, x)| format!(r#"{{"x": {x}, "a": {{"n": {n}}}}}"#)));
    let lines = Vec::from_iter(["{"].into_iter().chain(lines.iter().map(String::as_str)));
    let Decoded { batch, flaws, .. } = decode(&decoder("weight_field = 'a.n'"), &lines);
    assert_eq!((batch.records, batch.columns), (6, vec![vec![1, 3, 5, 7, 9, 11]]));
    assert_eq!(batch.weights, [100, 7, 1, 3, 0, u32::MAX]);
    assert_eq!(Vec::from_iter(flaws.problems.iter().map(|it| it.line)), [1, 3, 5, 7, 9, 11]);
    assert_eq!((flaws.rejected, flaws.unreadable), (6, 0));
}

#[test]
fn a_late_record_takes_its_weight_with_it() {
    let decoder = decoder("weight_field = 'other'\ntime_field = 't'\nmax_age = '30s'").weighted_by("n");
    let lines = [
        r#"{"t": 1800000000, "n": -1}"#,
        r#"{"t": 1700000000, "n": 2}"#,
        r#"{"t": 1800000000, "n": 3, "other": 9}"#,
    ];
    let mut decoded = decode(&decoder, &lines);
    decoded.drop_late([1_800_000_000_000; 2], 30_000);
    assert_eq!((decoded.batch.weights, decoded.flaws.late, decoded.flaws.rejected), (vec![3], 1, 1));
}

//! What the targets share. Beyond not panicking, each checks what the next stage relies on.

use std::sync::LazyLock;

use safezone_ingest::{Decoder, Encoding, Format, Limits};
use safezone_rules::{Batch, RuleSet};

const LIMITS: Limits = Limits { max_bytes: 1 << 16, max_records: 1 << 10 };

/// The rules of the sample bodies, which seed the targets.
pub static RULES: LazyLock<RuleSet> =
    LazyLock::new(|| RuleSet::parse(include_str!("../../crates/ingest/tests/samples/rules.toml")).unwrap());

/// Decodes a body. Whatever is taken must be a whole batch within the limits.
pub fn ingest(format: Format, encoding: Encoding, body: &[u8]) -> Option<Batch> {
    static DECODER: LazyLock<Decoder> = LazyLock::new(|| Decoder::new(&RULES, LIMITS));
    let decoded = DECODER.decode(format, encoding, body).ok()?;
    assert!(decoded.batch.records + decoded.flaws.rejected <= LIMITS.max_records);
    assert!(decoded.batch.columns.iter().all(|column| column.len() == decoded.batch.records));
    sum(&RULES, &decoded.batch);
    Some(decoded.batch)
}

pub fn sum(rules: &RuleSet, batch: &Batch) -> Vec<i128> {
    let mut pane = vec![0; rules.pane_keys().len()];
    rules.accumulate(batch, &mut pane);
    pane
}

/// Compiles a configuration. Its mistakes must render, or else its rules must run on extreme records.
pub fn configure(source: &str) {
    let rules = match RuleSet::parse(source) {
        Ok(rules) => rules,
        Err(mistakes) => return assert!(mistakes.to_string().contains("line")),
    };
    assert!(rules.diff(&rules).is_empty());
    for edge in [2, 3_000_000_000, i64::MAX] {
        let column = |&max: &i64| vec![0, 1, edge.min(max), -edge, Batch::ABSENT];
        let pane =
            sum(&rules, &Batch { records: 5, columns: rules.max_magnitudes().iter().map(column).collect(), ..Batch::default() });
        for rule in rules.rules() {
            let sums: Vec<i128> = rule.pane_indexes.iter().map(|&index| pane[index]).collect();
            assert_eq!(sums.len(), rule.condition.dims());
            rule.condition.judge(&sums);
            if let Some(zone) = rule.condition.zone(&sums) {
                assert!(!zone.margin(0.5, &sums).is_nan());
            }
        }
    }
    rules.explain();
}

//! The rule language, through the crate's public interface.

#![allow(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    clippy::unwrap_used,
    reason = "a test makes its own data"
)]

mod absence;
mod changes;
mod distinct;
mod groups;
mod mistakes;
mod namespaces;
mod overlap;
mod series;
mod sums;
mod tables;
mod values;
mod weights;
mod windows;

use safezone_rules::{Batch, ConfigError, RuleSet};

const ABSENT: i64 = Batch::ABSENT;

/// A record's `origin`, `x` and `y`, as a batch holds them.
type Record = [i64; 3];

const FIELDS: &str = r#"[fields]
origin = { type = "category", values = ["east", "west"] }
x = { type = "number" }
y = { type = "number", decimals = 1 }
"#;

/// A file of [`FIELDS`] and one rule for each text of settings. The rules are called r0, r1 and so on.
fn parse(rules: &[&str]) -> Result<RuleSet, ConfigError> {
    let table = |(index, settings)| format!("[[rule]]\nname = \"r{index}\"\nabove = 1\n{settings}\n");
    RuleSet::parse(&(FIELDS.to_owned() + &rules.iter().enumerate().map(table).collect::<String>()))
}

fn compile(rules: &[&str]) -> RuleSet {
    parse(rules).unwrap_or_else(|error| panic!("{error}"))
}

fn value(expression: &str) -> String {
    format!("value = \"{expression}\"")
}

/// Each rule's sums over the records.
fn sums(rules: &RuleSet, records: &[Record]) -> Vec<Vec<i128>> {
    let columns = (0..3).map(|field| records.iter().map(|record| record[field]).collect()).collect();
    let mut pane = vec![0; rules.pane_keys().len()];
    rules.accumulate(&Batch { records: records.len(), columns, ..Batch::default() }, &mut pane);
    rules.rules().iter().map(|rule| rule.pane_indexes.iter().map(|&index| pane[index]).collect()).collect()
}

//! How many records are behind a value, and how many of them failed.

use std::fmt;

use safezone_protocol::{Change, Decision};
use safezone_rules::Rule;
use serde::{Deserialize, Serialize};

use crate::text::{PART_BYTES, clipped};

/// The records in the window at a cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Those that count for the rule.
    pub records: u64,
    /// If the rule counts the records that pass a test, those that take it toward its limit.
    pub failures: Option<u64>,
    /// What those have in common, such as `have status >= 500`.
    pub failures_are: Option<String>,
}

impl Counts {
    /// None if the decision does not have this rule's sums.
    pub(crate) fn of(rule: &Rule, decision: &Decision) -> Option<Self> {
        Self::of_sums(rule, &decision.sums)
    }

    /// None if these are not this rule's sums, or count only the records of a past window.
    pub fn of_sums(rule: &Rule, sums: &[i128]) -> Option<Self> {
        let records = (sums.len() == rule.condition.dims()).then(|| rule.present_records(sums))??;
        let (failures, failures_are) = (rule.counted_test().map(|test| clipped(test, PART_BYTES)))
            .and_then(|test| {
                Some(if rule.passes_are_failures(records)? {
                    (sums[1], format!("have {test}"))
                } else {
                    (records.saturating_sub(sums[1]), format!("do not have {test}"))
                })
            })
            .unzip();
        let failures = failures.and_then(|failures| failures.try_into().ok());
        Some(Self { records: records.try_into().ok()?, failures, failures_are })
    }

    /// What a storm's changes are ranked by: the failures behind one, or else its records.
    pub fn damage_of(rule: &Rule, change: &Change) -> u64 {
        change.status.decision().and_then(|found| Self::of(rule, found)).map_or(0, |counts| counts.damage())
    }

    pub(crate) fn damage(&self) -> u64 {
        self.failures.unwrap_or(self.records)
    }

    /// `1204 of 15000`, or `15000 records`.
    pub(crate) fn in_brief(&self) -> String {
        match self.failures {
            Some(failures) => format!("{failures} of {}", self.records),
            None => format!("{} records", self.records),
        }
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.failures.zip(self.failures_are.as_ref()) {
            Some((failures, test)) => write!(f, "{failures} of {} records {test}", self.records),
            None if self.records == 1 => f.write_str("1 record"),
            None => write!(f, "{} records", self.records),
        }
    }
}

#[cfg(test)]
mod tests {
    use safezone_rules::RuleSet;

    use super::*;

    #[test]
    fn a_comparison_with_the_past_gives_the_records_of_the_present() {
        let records = |value: &str| {
            let file =
                format!("fields.x.type = 'number'\nrule = [{{ name = 'r', value = '{value}', above = 5 }}]");
            let rules = RuleSet::parse(&file).unwrap();
            let rule = &rules.rules()[0];
            let sums = rule.windows.iter().map(|it| if it.offset_ticks == 0 { 52 } else { 0 });
            Counts::of_sums(rule, &Vec::from_iter(sums)).map(|it| it.records)
        };
        assert_eq!(records("rate() - rate() offset 1h"), Some(52));
        assert_eq!(records("mean(x) - mean(x) offset 1h"), Some(52));
        assert_eq!(records("sum(x) - sum(x) offset 1h"), None);
    }
}

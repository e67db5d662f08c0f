//! The fields that a site read from other paths than the fleet did, because its `--config` was out of date or it had missed an edit.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;
use std::path::Path;

use safezone_rules::RuleSet;
use serde::{Deserialize, Serialize};

use super::frame;

pub const FILE: &str = "misread";

/// For each set of rules that did so: its digest, the last position that it may have read, and the names of those fields.
/// Then comes the first such position of each, which the files of earlier releases lack.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Misread(Vec<(u64, u64, Vec<String>)>, Vec<u64>);

impl Misread {
    /// Stands among the fields for the `weight_field`. Such batches count for no rule.
    pub const WEIGHT: &str = crate::window::WEIGHT;

    /// What can be made of the batches of these rules without those fields.
    pub fn without(rules: &RuleSet, fields: &[String]) -> RuleSet {
        let rest = rules.disbelieving(fields);
        if fields.iter().any(|it| it == Self::WEIGHT) { rest.only(&[]) } else { rest }
    }

    pub fn load(data: &Path) -> Self {
        let path = data.join(FILE);
        let from_the_start = |all: Vec<_>| {
            let firsts = vec![0; all.len()];
            Self(all, firsts)
        };
        frame::read_file(&path).or_else(|| frame::read_file(&path).map(from_the_start)).unwrap_or_default()
    }

    pub fn save_more(
        data: &Path,
        digest: u64,
        positions: RangeInclusive<u64>,
        fields: Vec<String>,
    ) -> io::Result<()> {
        let mut all = Self::load(data);
        all.0.push((digest, *positions.end(), fields));
        all.1.push(*positions.start());
        frame::write_file(&data.join(FILE), &all)
    }

    /// Those of any batch at these positions that was read by the rules with this digest.
    pub fn fields(&self, digest: u64, positions: RangeInclusive<u64>) -> Vec<String> {
        let entries = self.0.iter().zip(&self.1).filter(|((own, last, _), first)| {
            *own == digest && positions.start().max(first) <= positions.end().min(last)
        });
        Vec::from_iter(BTreeSet::from_iter(entries.flat_map(|((.., fields), _)| fields.clone())))
    }
}

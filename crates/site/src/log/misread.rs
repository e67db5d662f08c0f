//! The fields that a site read from other paths than the fleet did, because its `--config` was out of date or it had missed an edit.

use std::io;
use std::path::Path;

use safezone_rules::RuleSet;
use serde::{Deserialize, Serialize};

use super::frame;

pub const FILE: &str = "misread";

/// For each set of rules that did so: its digest, the last position that it may have read, and the names of those fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Misread(Vec<(u64, u64, Vec<String>)>);

impl Misread {
    /// Stands among the fields for the `weight_field`. Every sum has the weights in it, so such batches count for no rule.
    pub const WEIGHT: &str = "(weight)";

    /// What can be made of the batches of these rules without those fields.
    pub fn without(rules: &RuleSet, fields: &[String]) -> RuleSet {
        let rest = rules.disbelieving(fields);
        if fields.iter().any(|it| it == Self::WEIGHT) { rest.only(&[]) } else { rest }
    }

    pub fn load(data: &Path) -> Self {
        frame::read_file(&data.join(FILE)).unwrap_or_default()
    }

    pub fn save_more(data: &Path, digest: u64, position: u64, fields: Vec<String>) -> io::Result<()> {
        let mut all = Self::load(data);
        all.0.push((digest, position, fields));
        frame::write_file(&data.join(FILE), &all)
    }

    /// Those of the batches up to or from this position that were read by the rules with this digest.
    pub fn fields(&self, digest: u64, position: u64) -> Vec<String> {
        self.0.iter().filter(|it| it.0 == digest && position <= it.1).flat_map(|it| it.2.clone()).collect()
    }
}

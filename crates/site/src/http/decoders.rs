//! The decoders for the running rules.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use safezone_ingest::{Decoder, Limits};
use safezone_rules::RuleSet;

use super::dating::Times;
use crate::lock;

/// Requests choose their weight fields, so only this many of their decoders are kept.
const MAX_WEIGHTED: usize = 16;

pub struct Decoders {
    pub rules: Arc<RuleSet>,
    limits: Limits,
    /// One for each of [`Times::ALL`].
    plain: [Arc<Decoder>; 3],
    /// By the times that they read, and by their weight fields.
    weighted: Mutex<HashMap<(Times, String), Arc<Decoder>>>,
}

impl Decoders {
    pub fn new(rules: Arc<RuleSet>, limits: Limits) -> Self {
        let plain = Times::ALL.map(|times| build(&rules, limits, times).into());
        Self { rules, limits, plain, weighted: Mutex::default() }
    }

    pub fn get(&self, times: Times, weight_field: Option<&str>) -> Arc<Decoder> {
        let Some(path) = weight_field else { return Arc::clone(&self.plain[times as usize]) };
        let mut weighted = lock(&self.weighted);
        if weighted.len() > MAX_WEIGHTED {
            weighted.clear();
        }
        let known = weighted.entry((times, path.to_owned()));
        Arc::clone(known.or_insert_with(|| build(&self.rules, self.limits, times).weighted_by(path).into()))
    }
}

fn build(rules: &RuleSet, limits: Limits, times: Times) -> Decoder {
    match times {
        Times::Ignored => Decoder::ignoring_time(rules, limits),
        Times::Certain => Decoder::noticing_time(rules, limits),
        Times::All => Decoder::assuming_time(rules, limits),
    }
}

//! The keys that the leader has had each rule keep room for.
//!
//! They belong to the rule, and not to one of its tables. So a table that is built from the log, after an edit or a
//! restart, has room for them before a flood in that log can take it.

use std::collections::BTreeMap;
use std::sync::Arc;

use safezone_protocol::Tick;
use safezone_rules::{GroupKey, RuleSet};

use super::Window;
use super::keyed::Tables;

/// By a rule's name, and whether it is the version that has yet to take over.
#[derive(Clone, Debug, Default)]
pub struct Reserves(pub BTreeMap<(String, bool), Arc<[GroupKey]>>);

impl Reserves {
    /// Whether it is a clone of the other, and neither has changed since.
    pub fn is_clone_of(&self, other: &Self) -> bool {
        self.0.keys().eq(other.0.keys())
            && self.0.values().zip(other.0.values()).all(|(a, b)| Arc::ptr_eq(a, b))
    }

    /// Those for `rules`. A version that has none yet begins with that of the other.
    fn follow(&self, rules: &RuleSet) -> Self {
        let keyed = rules.rules().iter().filter(|rule| rule.is_keyed());
        let reserves = keyed.filter_map(|rule| {
            let of_version = |is_incoming| self.0.get(&(rule.name.clone(), is_incoming));
            let keys = of_version(rule.is_incoming).or_else(|| of_version(!rule.is_incoming))?;
            Some(((rule.name.clone(), rule.is_incoming), Arc::clone(keys)))
        });
        Self(reserves.collect())
    }

    pub(super) fn give_to(&self, tables: &mut Tables, rules: &RuleSet, tick: Tick) {
        for (index, rule) in rules.rules().iter().enumerate().filter(|(_, rule)| rule.is_keyed()) {
            if let Some(keys) = self.0.get(&(rule.name.clone(), rule.is_incoming)) {
                tables.reserve(index, Arc::clone(keys), tick);
            }
        }
    }
}

impl Window {
    /// Keeps room for some keys of the running rule that has this fingerprint, however full its table gets.
    pub fn reserve(&mut self, fingerprint: u64, keys: Arc<[GroupKey]>) {
        let rules = Arc::clone(self.rules());
        if let Some((index, rule)) =
            rules.rules().iter().enumerate().find(|(_, it)| it.fingerprint == fingerprint)
        {
            self.reserves.0.insert((rule.name.clone(), rule.is_incoming), Arc::clone(&keys));
            self.tables.reserve(index, keys, self.tick);
        }
    }

    pub(crate) fn reserves(&self) -> &Reserves {
        &self.reserves
    }

    /// Has the running rules keep the room that rules of their names kept before.
    pub(crate) fn keep_reserves(&mut self, earlier: &Reserves) {
        let rules = Arc::clone(self.rules());
        self.reserves = earlier.follow(&rules);
        self.reserves.give_to(&mut self.tables, &rules, self.tick);
        self.distinct.reserve(&rules, &self.reserves);
    }
}

//! A rule file that is being drawn or edited.

use std::sync::Arc;

use safezone_rules::RuleSet;
use toml::{Table, Value};

#[derive(Clone, Debug, PartialEq)]
pub struct Config {
    /// All but the rules.
    pub settings: Table,
    pub rules: Vec<Table>,
}

impl Config {
    pub fn of(rules: &RuleSet) -> Self {
        let mut settings: Table = rules.source().parse().expect("a rule set's source is TOML");
        let rules = settings.remove("rule").and_then(|rules| rules.try_into().ok()).unwrap_or_default();
        Self { settings, rules }
    }

    /// `None` if the product refuses it.
    pub fn parse(&self) -> Option<Arc<RuleSet>> {
        let mut file = self.settings.clone();
        file.insert("rule".into(), self.rules.clone().into());
        RuleSet::parse(&file.to_string()).ok().map(Arc::new)
    }
}

pub fn duration(ms: u64) -> Value {
    format!("{ms}ms").into()
}

/// Sets one of a rule's waits, or takes it away for 0.
pub fn set_wait(rule: &mut Table, name: &str, ms: u64) {
    rule.remove(name);
    rule.extend((ms > 0).then(|| (name.into(), duration(ms))));
}

/// Puts `recover_at` on the safe side of the limit, by this part of the limit.
pub fn set_band(rule: &mut Table, band: f64) {
    let limit = |name: &str| rule.get(name).and_then(Value::as_float);
    let below = limit("below").map(|limit| limit + band * limit.abs());
    let recover_at = below.or(limit("above").map(|limit| limit - band * limit.abs()));
    rule.extend(recover_at.map(|threshold| ("recover_at".into(), threshold.into())));
}

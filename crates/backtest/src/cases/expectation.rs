//! What a case expects of one alert at one time.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, ensure};
use safezone_rules::Rule;
use safezone_zones::{Finding, Undefined};
use serde::Deserialize;

use super::blindness::Blindness;
use super::history::{History, State};
use super::input::GroupValues;
use super::tick;

/// How far a value may be from the expected one, relatively, unless a case says otherwise.
const DEFAULT_TOLERANCE: f64 = 1e-6;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Expectation {
    at: Option<String>,
    pub rule: String,
    group: Option<BTreeMap<String, String>>,
    status: Status,
    pending: Option<bool>,
    value: Option<f64>,
    within: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
enum Status {
    Safe,
    Firing,
    Uncertain,
}

/// What an alert shows.
struct Found {
    status: Status,
    pending: bool,
    value: Option<f64>,
    /// The value in words, or why there is none.
    detail: String,
}

impl Expectation {
    /// How the rule falls short of it, if it does.
    pub fn failure(
        &self,
        rule: &Rule,
        alerts: &BTreeMap<GroupValues, History>,
        blindness: &Blindness,
    ) -> anyhow::Result<Option<String>> {
        let now = tick(&self.at)?;
        let found = if rule.is_grouped() && self.group.is_none() {
            ensure!(self.value.is_none(), "`{}` has a value for each group: add `group`", rule.name);
            Found::of_all_groups(alerts.iter().map(|(group, history)| (group, history.state_at(now))))
                .unless_blind(blindness.no_keys(None, now))
        } else {
            // A misspelt group would be SAFE whatever the rule did.
            let group = self.group_values(rule)?;
            let history = alerts.get(&group);
            let history =
                history.with_context(|| format!("no input counts for {group:?} in `{}`", rule.name))?;
            Found::of_alert(rule, history.state_at(now)).unless_blind(blindness.no_keys(Some(&group), now))
        };
        let found = blindness.no_sites().map_or(found, Found::uncertain);
        let value_is_right = self.value.is_none_or(|expected| {
            let tolerance = self.within.unwrap_or(DEFAULT_TOLERANCE * expected.abs());
            found.value.is_some_and(|value| (value - expected).abs() <= tolerance)
        });
        let is_met = found.status == self.status
            && value_is_right
            && self.pending.is_none_or(|pending| pending == found.pending);
        Ok((!is_met).then(|| format!("{self}, found {found}")))
    }

    fn group_values(&self, rule: &Rule) -> anyhow::Result<GroupValues> {
        let Some(group) = &self.group else { return Ok(Vec::new()) };
        let values: GroupValues = rule.by_names.iter().filter_map(|name| group.get(name).cloned()).collect();
        let names_match = values.len() == group.len() && values.len() == rule.by.len();
        ensure!(
            names_match,
            "a `group` of `{}` has exactly the names in its `by`: {:?}",
            rule.name,
            rule.by_names
        );
        Ok(values)
    }
}

impl Found {
    fn uncertain(why: &str) -> Self {
        Self { status: Status::Uncertain, pending: false, value: None, detail: why.to_owned() }
    }

    /// What a rule cannot see keeps it from being SAFE, and not from firing.
    fn unless_blind(self, why: Option<String>) -> Self {
        match why {
            Some(why) if self.status == Status::Safe => {
                Self { pending: self.pending, ..Self::uncertain(&why) }
            }
            _ => self,
        }
    }

    fn of_alert(rule: &Rule, state: State) -> Self {
        let (value, detail) = match state.finding {
            Some(Finding::Safe(value) | Finding::Across(value)) => (Some(value), value.to_string()),
            Some(Finding::Undefined(Undefined::TooFewRecords)) => (None, "too few records".to_owned()),
            Some(Finding::Undefined(Undefined::NoVariance)) => (None, "a field does not vary".to_owned()),
            Some(Finding::Undefined(Undefined::OutOfDomain)) => (None, "the value is undefined".to_owned()),
            None => (None, "the group has no records".to_owned()),
        };
        let status = match value {
            None if !rule.is_grouped() => Status::Uncertain,
            _ if state.firing => Status::Firing,
            _ if state.is_out_of_domain => Status::Uncertain,
            _ => Status::Safe,
        };
        Self { status, pending: state.is_pending(), value, detail }
    }

    fn of_all_groups<'a>(states: impl Iterator<Item = (&'a GroupValues, State)>) -> Self {
        let (mut firing, mut undefined, mut pending) = (Vec::new(), Vec::new(), false);
        for (group, state) in states {
            firing.extend(state.firing.then_some(group));
            undefined.extend(state.is_out_of_domain.then_some(group));
            pending |= state.is_pending();
        }
        match firing.as_slice() {
            [] if !undefined.is_empty() => {
                let detail = format!("the value is undefined for {undefined:?}");
                Self { status: Status::Uncertain, pending, value: None, detail }
            }
            [] => Self { status: Status::Safe, pending, value: None, detail: "no group fires".to_owned() },
            _ => Self {
                status: Status::Firing,
                pending: false,
                value: None,
                detail: format!("for {firing:?}"),
            },
        }
    }
}

impl fmt::Display for Expectation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let group = self.group.as_ref().map(|group| format!(" {group:?}")).unwrap_or_default();
        let pending =
            self.pending.map_or("", |pending| if pending { " and pending" } else { " and not pending" });
        let value = self.value.map(|value| format!(" ({value})")).unwrap_or_default();
        let at = self.at.as_deref().unwrap_or("0s");
        write!(f, "{}{group} at {at}: expected {}{pending}{value}", self.rule, self.status)
    }
}

impl fmt::Display for Found {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{} ({})", self.status, if self.pending { " and pending" } else { "" }, self.detail)
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_uppercase())
    }
}

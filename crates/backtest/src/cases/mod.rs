//! An operator's own test cases for a rule file. `docs/reference/rules.md` has their format.
//!
//! Records go through the decoder, the sums and the statistics that a site uses.

mod blindness;
mod expectation;
mod history;
mod input;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use safezone_ingest::Decoder;
use safezone_protocol::TICK_MS;
use safezone_rules::table::{Limits, Tables};
use safezone_rules::{GroupKey, RuleSet};
use serde::{Deserialize, Serialize};

use self::blindness::{Blindness, Fields};
use self::expectation::Expectation;
use self::history::History;
use self::input::Input;
use crate::table_files::TableFiles;

/// A file of test cases.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cases {
    rules: PathBuf,
    /// The files of the tables that the rules read, by their names.
    #[serde(default)]
    tables: BTreeMap<String, PathBuf>,
    test: Vec<Case>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Case {
    name: String,
    #[serde(default)]
    input: Vec<Input>,
    expect: Vec<Expectation>,
}

/// How one case went. It displays as a line, and one more for each failure.
#[derive(Debug, Serialize)]
pub struct Outcome {
    /// The case's name.
    pub name: String,
    /// Each expectation that was not met.
    pub failures: Vec<String>,
}

impl Cases {
    /// Reads a file of cases.
    pub fn parse(source: &str) -> anyhow::Result<Self> {
        let mut cases: Self = toml::from_str(source)?;
        ensure!(!cases.test.is_empty(), "there are no cases: add a [[test]]");
        cases.test.iter_mut().for_each(|case| input::name_sites(&mut case.input));
        Ok(cases)
    }

    /// The rule file that the cases in the file at `own_path` are about.
    pub fn rule_file(&self, own_path: &Path) -> PathBuf {
        own_path.parent().unwrap_or(own_path).join(&self.rules)
    }

    /// The tables that they name.
    pub fn tables(&self, rules: &RuleSet, own_path: &Path) -> anyhow::Result<Tables> {
        let files = TableFiles { tables: self.tables.clone().into_iter().collect() };
        files.read_all(
            rules,
            own_path.parent().unwrap_or(own_path),
            r#"add tables = { NAME = "FILE.csv" } at the top"#,
        )
    }

    /// Runs every case. An error means that one of them makes no sense.
    pub fn run(&self, rules: &RuleSet, tables: &Tables) -> anyhow::Result<Vec<Outcome>> {
        let decoder = Decoder::new(rules, safezone_ingest::Limits::default());
        let run = |case: &Case| {
            case.run(rules, tables, &decoder).with_context(|| format!("in the case `{}`", case.name))
        };
        self.test.iter().map(run).collect()
    }
}

impl Case {
    fn run(&self, rules: &RuleSet, tables: &Tables, decoder: &Decoder) -> anyhow::Result<Outcome> {
        ensure!(!self.expect.is_empty(), "it expects nothing, so it cannot fail");
        let arrivals = self.input.iter().map(|input| input.decode(rules, decoder));
        let arrivals = arrivals.collect::<anyhow::Result<Vec<_>>>()?;
        let fields = Fields::new(rules, &arrivals);
        let mut failures = Vec::new();
        for expectation in &self.expect {
            let rule = rules.rules().iter().find(|rule| rule.name == expectation.rule);
            let rule = rule.with_context(|| format!("there is no rule `{}`", expectation.rule))?;
            let groups = input::by_group(rules, rule, &arrivals)?.into_iter();
            let limits = Limits::new(Arc::new(rule.clone()), tables);
            let history = |(group, inputs): (Vec<String>, _)| {
                let fields = group.iter().zip(&rule.by).filter(|(_, entry)| entry.field().is_some());
                let own = limits.of(&GroupKey::new(fields.map(|(value, _)| value)));
                (
                    group,
                    History::new(
                        own.map_or(Cow::Borrowed(rule), |own| Cow::Owned(rule.judged_by(own))),
                        inputs,
                    ),
                )
            };
            let alerts = groups.map(history).collect();
            failures.extend(expectation.failure(rule, &alerts, &Blindness::new(rule, &arrivals, &fields))?);
        }
        Ok(Outcome { name: self.name.clone(), failures })
    }
}

fn tick(at: &Option<String>) -> anyhow::Result<u64> {
    let Some(at) = at else { return Ok(0) };
    let elapsed =
        humantime::parse_duration(at).with_context(|| format!("`{at}` is not a time such as \"90s\""))?;
    Ok(u64::try_from(elapsed.as_millis())? / TICK_MS)
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}  {}", if self.failures.is_empty() { "ok    " } else { "FAILED" }, self.name)?;
        self.failures.iter().try_for_each(|failure| write!(f, "\n        {failure}"))
    }
}

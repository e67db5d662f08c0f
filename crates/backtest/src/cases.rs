//! An operator's own test cases for a rule file. `docs/rules.md` has their format.
//!
//! Records go through the decoder, the sums and the statistics that a site uses.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use safezone_ingest::{Decoder, Encoding, Format, Limits};
use safezone_protocol::TICK_MS;
use safezone_rules::{Rule, RuleSet};
use safezone_zones::Finding;
use serde::{Deserialize, Serialize};

/// How far a value may be from the expected one, relatively, unless a case says otherwise.
const DEFAULT_TOLERANCE: f64 = 1e-6;

/// A file of test cases.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cases {
    rules: PathBuf,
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

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Input {
    at: Option<String>,
    times: Option<u32>,
    record: toml::Table,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Expectation {
    at: Option<String>,
    rule: String,
    status: Status,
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
        let cases: Self = toml::from_str(source)?;
        ensure!(!cases.test.is_empty(), "there are no cases: add a [[test]]");
        Ok(cases)
    }

    /// The rule file that the cases in the file at `own_path` are about.
    pub fn rule_file(&self, own_path: &Path) -> PathBuf {
        own_path.parent().unwrap_or(own_path).join(&self.rules)
    }

    /// Runs every case. An error means that one of them makes no sense.
    pub fn run(&self, rules: &RuleSet) -> anyhow::Result<Vec<Outcome>> {
        let decoder = Decoder::new(rules, Limits::default());
        let run =
            |case: &Case| case.run(rules, &decoder).with_context(|| format!("in the case `{}`", case.name));
        self.test.iter().map(run).collect()
    }
}

impl Case {
    fn run(&self, rules: &RuleSet, decoder: &Decoder) -> anyhow::Result<Outcome> {
        ensure!(!self.expect.is_empty(), "it expects nothing, so it cannot fail");
        let panes =
            self.input.iter().map(|input| input.pane(rules, decoder)).collect::<anyhow::Result<Vec<_>>>()?;
        let mut failures = Vec::new();
        for expectation in &self.expect {
            let rule = rules.rules().iter().find(|rule| rule.name == expectation.rule);
            let rule = rule.with_context(|| format!("there is no rule `{}`", expectation.rule))?;
            let finding = rule.condition.judge(&window(rule, &panes, tick(&expectation.at)?));
            failures.extend(expectation.failure(finding));
        }
        Ok(Outcome { name: self.name.clone(), failures })
    }
}

impl Input {
    /// Its tick, and its sums.
    fn pane(&self, rules: &RuleSet, decoder: &Decoder) -> anyhow::Result<(u64, Vec<i128>)> {
        let json = serde_json::to_string(&self.record)?;
        let decoded = decoder.decode(Format::Json, Encoding::Identity, json.as_bytes())?;
        if let Some(rejection) = decoded.flaws.problems.first() {
            bail!("a site would reject {json}: {}", rejection.reason);
        }
        let mut pane = vec![0; rules.pane_keys().len()];
        rules.accumulate(&decoded.batch, &mut pane);
        pane.iter_mut().for_each(|sum| *sum *= i128::from(self.times.unwrap_or(1)));
        Ok((tick(&self.at)?, pane))
    }
}

impl Expectation {
    fn failure(&self, finding: Finding) -> Option<String> {
        let (status, value, found) = match finding {
            Finding::Safe(value) => (Status::Safe, Some(value), value.to_string()),
            Finding::Across(value) => (Status::Firing, Some(value), value.to_string()),
            Finding::Undefined(why) => (Status::Uncertain, None, format!("{why:?}")),
        };
        let value_is_right = self.value.is_none_or(|expected| {
            let tolerance = self.within.unwrap_or(DEFAULT_TOLERANCE * expected.abs());
            value.is_some_and(|value| (value - expected).abs() <= tolerance)
        });
        (status != self.status || !value_is_right).then(|| {
            let expected = self.value.map(|value| format!(" ({value})")).unwrap_or_default();
            let at = self.at.as_deref().unwrap_or("0s");
            format!("{} at {at}: expected {}{expected}, found {status} ({found})", self.rule, self.status)
        })
    }
}

/// A rule's sums over its window at `now`.
fn window(rule: &Rule, panes: &[(u64, Vec<i128>)], now: u64) -> Vec<i128> {
    let inside = || panes.iter().filter(|(tick, _)| *tick <= now && now - tick < rule.window_ticks);
    rule.pane_indexes.iter().map(|&index| inside().map(|(_, pane)| pane[index]).sum()).collect()
}

fn tick(at: &Option<String>) -> anyhow::Result<u64> {
    let Some(at) = at else { return Ok(0) };
    let elapsed =
        humantime::parse_duration(at).with_context(|| format!("`{at}` is not a time such as \"90s\""))?;
    Ok(u64::try_from(elapsed.as_millis())? / TICK_MS)
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_uppercase())
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}  {}", if self.failures.is_empty() { "ok    " } else { "FAILED" }, self.name)?;
        self.failures.iter().try_for_each(|failure| write!(f, "\n        {failure}"))
    }
}

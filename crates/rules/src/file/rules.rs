//! The `[[rule]]` tables.

use std::collections::{BTreeMap, BTreeSet};

use safezone_zones::{Condition, Limit};
use serde::Deserialize;
use toml::Spanned;
use xxhash_rust::xxh3::xxh3_64;

use super::{Text, duration_ms, window_ticks};
use crate::compile::{Compiled, Compiler};
use crate::error::Mistake;
use crate::sums::Plan;
use crate::syntax::{self, Ast};
use crate::{Field, Rule};

const MAX_NAME_BYTES: usize = 128;
/// Over all rules, end to end. A cut carries every one of them from every site.
const MAX_SUMS: usize = 1 << 15;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[rule]] table")]
pub(super) struct RuleEntry {
    pub name: Text,
    value: Text,
    above: Option<Spanned<f64>>,
    below: Option<Spanned<f64>>,
    r#where: Option<Text>,
    window: Option<Text>,
    min_records: Option<Spanned<i64>>,
    #[serde(default)]
    labels: BTreeMap<Text, String>,
    #[serde(default)]
    annotations: BTreeMap<Text, String>,
    r#for: Option<Text>,
    keep_firing_for: Option<Text>,
    uncertain_for: Option<Text>,
}

/// Compiles a file's rules one after another, into one plan.
pub(super) struct Rules<'a> {
    source: &'a str,
    fields: &'a [Field],
    default_window_ticks: u64,
    plan: Plan,
    names: BTreeSet<String>,
    sums: usize,
}

impl<'a> Rules<'a> {
    pub fn new(source: &'a str, fields: &'a [Field], default_window_ticks: u64) -> Self {
        Self { source, fields, default_window_ticks, plan: Plan::default(), names: BTreeSet::new(), sums: 0 }
    }

    pub fn into_plan(mut self) -> Plan {
        self.plan.finish();
        self.plan
    }

    pub fn add(&mut self, entry: &RuleEntry) -> Result<Rule, Mistake> {
        let name = self.claim(&entry.name)?;
        let Compiled { statistic, tallies, sum_names, fields } = self.compile(entry)?;
        let condition = Condition { statistic, limit: entry.limit()?, min_records: entry.min_records()? };
        let window_ticks = entry.window.as_ref().map_or(Ok(self.default_window_ticks), window_ticks)?;
        let range = self.sums..self.sums + sum_names.len();
        if range.end > MAX_SUMS {
            let message = format!("the rules need more than {MAX_SUMS} sums");
            return Err(Mistake::new(&entry.value.span(), message, "use fewer rules, values or buckets"));
        }
        self.sums = range.end;
        let pane_indexes: Vec<usize> = tallies.into_iter().flat_map(|tally| self.plan.place(tally)).collect();
        let keys: Vec<u64> = pane_indexes.iter().map(|&index| self.plan.keys()[index]).collect();
        let delay_ms = |delay: &Option<Text>| delay.as_ref().map_or(Ok(0), duration_ms);
        Ok(Rule {
            fingerprint: xxh3_64(format!("{name} {keys:?} {window_ticks} {condition:?}").as_bytes()),
            name,
            value: entry.value.get_ref().clone(),
            filter: entry.r#where.as_ref().map(|filter| filter.get_ref().clone()),
            condition,
            window_ticks,
            sum_names,
            pane_indexes,
            range,
            fields,
            labels: label_set(&entry.labels)?,
            annotations: label_set(&entry.annotations)?,
            for_ms: delay_ms(&entry.r#for)?,
            keep_firing_for_ms: delay_ms(&entry.keep_firing_for)?,
            uncertain_for_ms: delay_ms(&entry.uncertain_for)?,
        })
    }

    fn claim(&mut self, name: &Text) -> Result<String, Mistake> {
        let text = name.get_ref();
        let fits_in_url = text.chars().all(|c| c.is_ascii_alphanumeric() || "-_.:".contains(c));
        if !fits_in_url || text.len() > MAX_NAME_BYTES || !text.contains(char::is_alphanumeric) {
            let message = format!("a rule's name is 1 to {MAX_NAME_BYTES} letters, digits and - _ . :");
            return Err(Mistake::new(
                &name.span(),
                message,
                r#"it goes in URLs: write one such as "slow-origin""#,
            ));
        }
        if !self.names.insert(text.clone()) {
            return Err(Mistake::new(&name.span(), format!("two rules are called `{text}`"), "rename one"));
        }
        Ok(text.clone())
    }

    fn compile(&mut self, entry: &RuleEntry) -> Result<Compiled, Mistake> {
        let mut compiler = Compiler::new(&mut self.plan.graph, self.fields);
        let filter = entry
            .r#where
            .as_ref()
            .map(|text| within(self.source, text, |ast| compiler.test(ast)))
            .transpose()?;
        within(self.source, &entry.value, |ast| compiler.value(ast, filter))
    }
}

impl RuleEntry {
    fn limit(&self) -> Result<Limit, Mistake> {
        let finite = |limit: &Spanned<f64>| match *limit.get_ref() {
            value if value.is_finite() => Ok(value),
            _ => Err(Mistake::new(&limit.span(), "a limit must be finite", "write a number")),
        };
        match (&self.above, &self.below) {
            (Some(above), None) => finite(above).map(Limit::Above),
            (None, Some(below)) => finite(below).map(Limit::Below),
            (None, None) => {
                Err(Mistake::new(&self.name.span(), "this rule has no limit", "add `above` or `below`"))
            }
            (Some(_), Some(below)) => {
                Err(Mistake::new(&below.span(), "a rule has one limit", "write two rules"))
            }
        }
    }

    fn min_records(&self) -> Result<u64, Mistake> {
        let Some(written) = &self.min_records else { return Ok(1) };
        // No statistic has a value over no records, so 0 asks for the same as 1.
        u64::try_from(*written.get_ref())
            .map(|records| records.max(1))
            .map_err(|_| Mistake::new(&written.span(), "`min_records` is negative", "write 1 or more"))
    }
}

/// Labels or annotations, whose names Alertmanager must accept.
fn label_set(written: &BTreeMap<Text, String>) -> Result<BTreeMap<String, String>, Mistake> {
    let check = |(name, value): (&Text, &String)| {
        let text = name.get_ref();
        let legal = text.starts_with(|c: char| !c.is_ascii_digit())
            && text.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
        match text.as_str() {
            "alertname" => Err(Mistake::new(&name.span(), "`alertname` is the rule's name", "remove it")),
            _ if legal => Ok((text.clone(), value.clone())),
            _ => {
                let help = "use letters, digits and _, with no digit first";
                Err(Mistake::new(&name.span(), format!("Alertmanager would refuse the name `{text}`"), help))
            }
        }
    };
    written.iter().map(check).collect()
}

/// Parses the expression in a TOML string and compiles it. A mistake gets its place in the whole file.
fn within<T>(
    source: &str,
    text: &Text,
    compile: impl FnOnce(&Ast) -> Result<T, Mistake>,
) -> Result<T, Mistake> {
    syntax::parse(text.get_ref()).and_then(|ast| compile(&ast)).map_err(|mistake| {
        let [start, end] = [mistake.span.start, mistake.span.end].map(|at| place_in_file(source, text, at));
        Mistake { span: start.zip(end).map_or(text.span(), |(start, end)| start..end), ..mistake }
    })
}

/// Where a byte of a string's value was written. Escapes such as `\"` only add characters to the file, so
/// the value's characters are matched in order. One like `\t` that stands for another character has no place.
fn place_in_file(source: &str, text: &Text, offset: usize) -> Option<usize> {
    let written = source.get(text.span())?;
    let quotes = if written.starts_with("\"\"\"") || written.starts_with("'''") { 3 } else { 1 };
    let mut rest = written.get(quotes..)?;
    for c in text.get_ref().get(..offset)?.chars() {
        rest = rest.split_once(c)?.1;
    }
    Some(text.span().end - rest.len())
}

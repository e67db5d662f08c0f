//! The `[[rule]]` tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use safezone_zones::{Condition, Finding, Limit, Statistic};
use serde::Deserialize;
use toml::Spanned;
use xxhash_rust::xxh3::xxh3_64;

use super::groups::{MAX_GROUPS, MAX_KEY_BYTES, explain_by, group_by};
use super::{Text, duration_ms, limits, window_ticks};
use crate::compile::{Compiled, Compiler, Dialect};
use crate::distinct::Secret;
use crate::duration::TICK_MS;
use crate::error::Mistake;
use crate::namespace::DEFAULT_NAMESPACE;
use crate::syntax::{self, Ast};
use crate::table_use::{OwnLimit, TableUse};
use crate::{Field, FieldKind, GroupBy, KeyLimits, Rule, SiteSelector, Window, template};

const MAX_NAME_BYTES: usize = 128;
/// Over all rules, end to end. A cut carries every one of them from every site.
const MAX_SUMS: usize = 1 << 15;
/// Each keeps a table of keys at every site, and takes its own pass over every batch.
const MAX_KEYED_RULES: usize = 100;
/// Each hashes every record, and keeps sets of its own at every site.
const MAX_DISTINCT_RULES: usize = 32;
/// A rule with many sums watches fewer keys by default, so that it has at most this many totals.
const DEFAULT_MAX_KEYED_SUMS: usize = 1 << 26;
const DEFAULT_FORGET_AFTER_MS: u64 = 3_600_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[rule]] table")]
pub(super) struct RuleEntry {
    pub name: Text,
    /// That of its file, in a source that has several.
    #[serde(skip)]
    pub namespace: Option<String>,
    value: Text,
    table: Option<Text>,
    above: limits::Number,
    below: limits::Number,
    // Off by default. With it 5% from the limit, a hover cost 0.138 messages per site per second, where the worst
    // trace without it cost 0.684 (journal/earlier-figures.md). The pages that it saves were not measured. It is off because
    // the alert then goes on firing while the value is back inside its limit. Set it for a value that hovers at its
    // limit. See journal/near-the-limit.md.
    recover_at: limits::Number,
    #[serde(default)]
    pub by: Vec<Text>,
    // Off by default. With it a page names the rows that did most, a second or two after it opens. It is off because only
    // the operator knows which fields matter, and their values then leave the sites. Set it on any rule that pages. See
    // journal/explain.md.
    #[serde(default)]
    explain_by: Vec<Text>,
    sites: Option<Text>,
    max_groups: Option<Spanned<i64>>,
    max_key_bytes: Option<Spanned<i64>>,
    forget_after: Option<Text>,
    r#where: Option<Text>,
    window: Option<Text>,
    // Off by default, beyond the one record that most statistics need. It keeps a handful of requests from paging, as
    // one request did in a drill. That gain was not measured. It is off because a group with fewer records is SAFE
    // even if all of them fail, and a rule without groups is UNCERTAIN. Set it for a mean or a ratio whose traffic
    // can be thin. See "Following the guide" in journal/credentials.md.
    min_records: Option<Spanned<i64>>,
    #[serde(default)]
    labels: BTreeMap<Text, Text>,
    #[serde(default)]
    annotations: BTreeMap<Text, Text>,
    // Off by default. In 20 minutes of a hover on entropy, 10 s cut 182 pages to 46, and 1 min to none. With 1 min
    // the worst trace cost 0.115 messages per site per second, against 0.684 (journal/earlier-figures.md). It is off because
    // it delays every page, and a shorter crossing never pages. Set it where such a crossing does not matter. To
    // quiet a hover, try `keep_firing_for` first. See "Which damping to recommend" in journal/pages.md.
    r#for: Option<Text>,
    // Off by default. In 20 minutes of a hover on entropy, 10 s cut 182 pages to 37, and 5 min to one, which came at
    // the first crossing. It is off because it delays every recovery by as long. Set it for a value that hovers at
    // its limit. See "Which damping to recommend" in journal/pages.md.
    keep_firing_for: Option<Text>,
    // Off by default. It spares on-call the `SafezoneUncertain` of a short spell with no value. That gain was not
    // measured. It is off because nobody is told meanwhile that the rule cannot be judged. Set it where such spells
    // are expected, as in the first hour of a rule with `offset 1h` (examples/traffic.toml). No journal entry covers
    // it.
    uncertain_for: Option<Text>,
    unseen_for: Option<Text>,
    // With `false`, an incident stays open until a cut has every site, which a large fleet may never have.
    resolve_on_partial: Option<bool>,
    // Off by default, since the rule then pages nobody. Set it to see for some days what a new rule would page for. See
    // journal/queries.md.
    #[serde(default)]
    shadow: bool,
}

/// Compiles a file's rules one after another.
pub(super) struct Rules<'a> {
    source: &'a str,
    fields: &'a [Field],
    default_window_ticks: u64,
    dialect: Dialect,
    lease_ms: u64,
    unseen_for_ms: u64,
    secret: Secret,
    names: BTreeSet<String>,
    sums: usize,
    keyed_rules: usize,
    distinct_rules: usize,
}

impl<'a> Rules<'a> {
    pub fn with_lease(self, lease_ms: u64) -> Self {
        Self { lease_ms, ..self }
    }

    pub fn with_unseen_for(self, unseen_for_ms: u64) -> Self {
        Self { unseen_for_ms, ..self }
    }

    pub fn with_secret(self, secret: Secret) -> Self {
        Self { secret, ..self }
    }

    pub fn new(source: &'a str, fields: &'a [Field], default_window_ticks: u64, dialect: Dialect) -> Self {
        Self {
            source,
            fields,
            default_window_ticks,
            dialect,
            lease_ms: super::DEFAULT_LEASE_MS,
            unseen_for_ms: super::DEFAULT_UNSEEN_FOR_MS,
            secret: Secret::default(),
            names: BTreeSet::new(),
            sums: 0,
            keyed_rules: 0,
            distinct_rules: 0,
        }
    }

    /// The next rules see these fields.
    pub fn over(&mut self, fields: &'a [Field]) -> &mut Self {
        self.fields = fields;
        self
    }

    /// The rule, which has no place in a pane yet.
    pub fn add(&mut self, entry: &RuleEntry) -> Result<Rule, Mistake> {
        let name = self.claim(&entry.name)?;
        let by = group_by(&entry.by, self.fields)?;
        let window_ticks = entry.window.as_ref().map_or(Ok(self.default_window_ticks), window_ticks)?;
        let Compiled {
            statistic,
            recipe,
            sum_names,
            windows,
            max_magnitudes,
            needed_fields,
            required_fields,
            weighs_lines,
        } = self.compile(entry, &by, Window::new(window_ticks, 0))?;
        let RuleEntry { above, below, recover_at, table, .. } = entry;
        let settings = limits::Settings { name: entry.name.span(), above, below, recover_at, table };
        let templates = entry.labels.values().chain(entry.annotations.values());
        let (OwnLimit { limit, recover_at }, table) = settings.check(&statistic, &by, templates)?;
        let condition = Condition { limit, min_records: entry.min_records(&statistic)?, statistic };
        self.sums += sum_names.len();
        if self.sums > MAX_SUMS {
            let message = format!("the rules need more than {MAX_SUMS} sums");
            return Err(Mistake::new(
                &entry.value.span(),
                message,
                "use fewer values or buckets, or one rule with `by` in place of many",
            ));
        }
        let delay_ms = |delay: &Option<Text>| delay.as_ref().map_or(Ok(0), duration_ms);
        let sites = entry.sites.as_ref().map(|text| within(self.source, text, SiteSelector::compile));
        let mut rule = Rule {
            is_incoming: false,
            fingerprint: 0,
            wait_fingerprints: [0; 2],
            former_wait_fingerprints: [0; 2],
            retyped_wait_fingerprints: None,
            format_2_wait_fingerprints: None,
            kept_until_due_ticks: 0,
            sums_fingerprint: 0,
            name,
            namespace: entry.namespace.as_deref().unwrap_or(DEFAULT_NAMESPACE).to_owned(),
            value: entry.value.get_ref().clone(),
            filter: entry.r#where.as_ref().map(|filter| filter.get_ref().clone()),
            recover_at,
            table: None,
            key_limits: entry.key_limits(&by, &condition, table.as_ref())?,
            condition,
            by,
            by_names: entry.by.iter().map(|name| name.get_ref().clone()).collect(),
            explain_by: explain_by(&entry.explain_by, self.fields)?,
            sites: sites.transpose()?,
            window_ticks,
            windows,
            sum_names,
            pane_indexes: Vec::new(),
            range: 0..0,
            fields: max_magnitudes.keys().copied().collect(),
            max_magnitudes: max_magnitudes.into_values().collect(),
            needed_fields,
            required_fields,
            weighs_lines,
            labels: label_set(&entry.labels)?,
            annotations: label_set(&entry.annotations)?,
            for_ms: delay_ms(&entry.r#for)?,
            keep_firing_for_ms: delay_ms(&entry.keep_firing_for)?,
            uncertain_for_ms: delay_ms(&entry.uncertain_for)?,
            unseen_for_ms: entry.unseen_for.as_ref().map_or(Ok(self.unseen_for_ms), duration_ms)?,
            resolve_on_partial: entry.resolve_on_partial.unwrap_or(true),
            is_shadow: entry.shadow,
            is_on_trial: false,
            recipe: Arc::new(recipe),
        };
        self.check_annotations(entry, &rule)?;
        self.keyed_rules += usize::from(rule.is_keyed());
        if rule.is_keyed() && self.keyed_rules > MAX_KEYED_RULES {
            let message = format!("a file holds at most {MAX_KEYED_RULES} rules with a field in `by`");
            return Err(Mistake::new(&entry.name.span(), message, "merge rules by adding a field to `by`"));
        }
        self.distinct_rules += usize::from(rule.is_distinct());
        if rule.is_distinct() && self.distinct_rules > MAX_DISTINCT_RULES {
            let message = format!("a file holds at most {MAX_DISTINCT_RULES} rules with `distinct`");
            return Err(Mistake::new(&entry.name.span(), message, "merge rules by adding a field to `by`"));
        }
        rule.former_wait_fingerprints = wait_fingerprints(&rule, rule.sum_keys());
        rule.format_2_wait_fingerprints = self.format_2_wait_fingerprints(entry, &rule);
        let is_category = |&field: &usize| matches!(self.fields[field].kind, FieldKind::Category { .. });
        let by_meaning = wait_fingerprints(&rule, &[rule.recipe.meanings.digest()]);
        (rule.wait_fingerprints, rule.retyped_wait_fingerprints) = match rule.fields.iter().any(is_category) {
            true => (by_meaning, self.wait_fingerprints_over_strings(entry, &rule)),
            false => (rule.former_wait_fingerprints, Some(by_meaning)),
        };
        let sums = if rule.fields.iter().any(is_category) {
            &[rule.recipe.meanings.digest()]
        } else {
            rule.sum_keys()
        };
        rule.table = table.map(|used| Arc::new(TableUse { wait_subject: rule.wait_subject(sums), ..used }));
        (rule.fingerprint, rule.sums_fingerprint) = (fingerprint(&rule), sums_fingerprint(&rule));
        // The fingerprint is of `forget_after` as written, so that every release agrees on it.
        remember_keys_until_due(&mut rule, self.lease_ms);
        Ok(rule)
    }

    fn format_2_wait_fingerprints(&self, entry: &RuleEntry, rule: &Rule) -> Option<[u32; 2]> {
        (rule.for_ms > 0 || rule.keep_firing_for_ms > 0).then_some(())?;
        let twin =
            Rules::new(self.source, self.fields, self.default_window_ticks, Dialect::CheckpointFormat2);
        let recipe = twin.compile(entry, &rule.by, Window::new(rule.window_ticks, 0)).ok()?.recipe;
        let is_category = |&field: &usize| matches!(self.fields[field].kind, FieldKind::Category { .. });
        let sums: &[u64] =
            if rule.fields.iter().any(is_category) { &[recipe.meanings.digest()] } else { &recipe.keys };
        Some(wait_fingerprints(rule, sums))
    }

    /// Those that a rule would have if every category were a string, provided that it would then mean the same.
    fn wait_fingerprints_over_strings(&self, entry: &RuleEntry, rule: &Rule) -> Option<[u32; 2]> {
        let as_string = |field: &Field| match field.kind {
            FieldKind::Category { .. } => Field { kind: FieldKind::String, ..field.clone() },
            _ => field.clone(),
        };
        let fields: Vec<Field> = self.fields.iter().map(as_string).collect();
        let twin = Rules::new(self.source, &fields, self.default_window_ticks, self.dialect)
            .with_lease(self.lease_ms)
            .with_secret(self.secret);
        let recipe = twin.compile(entry, &rule.by, Window::new(rule.window_ticks, 0)).ok()?.recipe;
        (recipe.meanings.digest() == rule.recipe.meanings.digest())
            .then(|| wait_fingerprints(rule, &recipe.keys))
    }

    fn check_annotations(&self, entry: &RuleEntry, rule: &Rule) -> Result<(), Mistake> {
        let mut labels = rule.group_label_names();
        labels.extend(rule.labels.keys().cloned().chain(["alertname", "rule", "incident"].map(String::from)));
        entry.annotations.values().try_for_each(|text| {
            template::check(text.get_ref(), &labels, entry.table.is_some())
                .map_err(|mistake| locate(self.source, text, mistake))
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

    fn compile(&self, entry: &RuleEntry, by: &[GroupBy], window: Window) -> Result<Compiled, Mistake> {
        let mut compiler =
            Compiler::new(self.fields, by.iter().filter_map(GroupBy::field).collect(), window, self.dialect);
        let filter = entry
            .r#where
            .as_ref()
            .map(|text| within(self.source, text, |ast| compiler.test(ast)))
            .transpose()?;
        within(self.source, &entry.value, |ast| compiler.value(ast, filter, self.secret))
    }
}

/// Sums are known by what they add up, so a weighted sum of lines could take the place of one that is not.
pub(super) fn check_lines(entry: &RuleEntry, rule: &Rule) -> Result<(), Mistake> {
    let message = format!("only `sum` and `rate` may add up `{}`", Field::LINE);
    let mistake =
        Mistake::new(&entry.value.span(), message, "write a mean as sum(x * __line__) / sum(__line__)");
    if rule.weighs_lines { Err(mistake) } else { Ok(()) }
}

/// A key must be remembered until its page is due. If it would not be, `forget_after` counts from then.
fn remember_keys_until_due(rule: &mut Rule, lease_ms: u64) {
    let due_ticks = rule.for_ms.saturating_add(rule.for_ms.min(lease_ms).saturating_mul(2)).div_ceil(TICK_MS);
    let ticks = &mut rule.key_limits.forget_after_ticks;
    if (1..due_ticks).contains(ticks) {
        *ticks = ticks.saturating_add(due_ticks);
        rule.kept_until_due_ticks = due_ticks;
    }
}

/// Hashes everything that a rule's status depends on. A setting at its default adds nothing, so that a
/// release with a new setting keeps the fingerprints of the rules that do not use it.
pub(crate) fn fingerprint(rule: &Rule) -> u64 {
    let Rule { name, window_ticks, condition, windows, by_names, .. } = rule;
    let plain = Window { ticks: *window_ticks, offset_ticks: 0, step_ticks: 1 };
    let options = [
        windows.iter().any(|window| *window != plain).then(|| format!(" {windows:?}")),
        rule.recover_at.map(|limit| format!(" recover_at {limit:?}")),
        (rule.for_ms > 0).then(|| format!(" for {}", rule.for_ms)),
        (rule.keep_firing_for_ms > 0).then(|| format!(" keep_firing_for {}", rule.keep_firing_for_ms)),
        rule.is_shadow.then(|| " shadow".to_owned()),
        rule.is_grouped().then(|| format!(" by {by_names:?}")),
        rule.is_keyed().then(|| format!(" {:?}", rule.key_limits)),
        rule.sites.as_ref().map(|sites| format!(" sites {:?}", sites.test)),
        (rule.table.as_ref().filter(|used| used.has_limits()))
            .map(|used| format!(" table {} {:?} {:?}", used.name, used.limit, used.recover_at)),
    ];
    let options: String = options.into_iter().flatten().collect();
    xxh3_64(format!("{name} {:?} {window_ticks} {condition:?}{options}", rule.sum_keys()).as_bytes())
}

/// `sums` stand for what the rule adds up.
fn wait_fingerprints(rule: &Rule, sums: &[u64]) -> [u32; 2] {
    rule.wait_fingerprints_about(&rule.wait_subject(sums))
}

/// Hashes the rule's name, and everything that its sums depend on but for the bounds on its keys.
fn sums_fingerprint(rule: &Rule) -> u64 {
    let keeps_silent_keys = rule.key_limits.forget_after_ticks > 0;
    xxh3_64(format!("{} {:?} {:?} {keeps_silent_keys}", rule.name, rule.sum_keys(), rule.windows).as_bytes())
}

impl RuleEntry {
    fn key_limits(
        &self,
        by: &[GroupBy],
        condition: &Condition,
        table: Option<&TableUse>,
    ) -> Result<KeyLimits, Mistake> {
        let is_keyed = by.iter().any(|entry| entry.field().is_some());
        let bound = self.max_groups.as_ref().or(self.max_key_bytes.as_ref());
        if let Some(bound) = bound.filter(|_| !is_keyed) {
            let message = "only a rule with a field in `by` has keys to bound";
            return Err(Mistake::new(&bound.span(), message, "remove this, or add `by`"));
        }
        // A row may ask for any number of records, and no row is taken to allow fewer than none.
        let limit = match (table.filter(|used| used.limit.name.is_some()), condition.limit) {
            (Some(_), Limit::Below(_)) => Limit::Below(f64::MAX),
            (Some(used), Limit::Above(_)) => Limit::Above(used.limit.default.unwrap_or(0.0)),
            (None, limit) => limit,
        };
        let silence = Condition { limit, ..condition.clone() }.judge(&vec![0; condition.dims()]);
        let silence_fires = is_keyed && matches!(silence, Finding::Across(_));
        let forget_after_ms = match &self.forget_after {
            // No ticks at all would mean that silence cannot fire, and then no key is ever said to be forgotten.
            Some(text) if silence_fires => duration_ms(text)?.max(TICK_MS),
            Some(text) => {
                let message =
                    "`forget_after` is for a rule with a field in `by` that fires on an empty window";
                return Err(Mistake::new(&text.span(), message, "remove it: a silent key cannot fire here"));
            }
            None if silence_fires => DEFAULT_FORGET_AFTER_MS,
            None => 0,
        };
        Ok(KeyLimits {
            max_groups: MAX_GROUPS
                .by_default_at_most(DEFAULT_MAX_KEYED_SUMS / condition.dims())
                .read(self.max_groups.as_ref())?,
            max_key_bytes: MAX_KEY_BYTES.read(self.max_key_bytes.as_ref())?,
            forget_after_ticks: forget_after_ms.div_ceil(TICK_MS),
        })
    }

    fn min_records(&self, statistic: &Statistic) -> Result<u64, Mistake> {
        // Only a formula over totals has a value with no records. For any other, 0 asks for the same as 1.
        let least = u64::from(statistic.is_per_record());
        let Some(written) = &self.min_records else { return Ok(least) };
        u64::try_from(*written.get_ref())
            .map(|records| records.max(least))
            .map_err(|_| Mistake::new(&written.span(), "`min_records` is negative", "write 0 or more"))
    }
}

/// What a new file's labels must keep to. A stored file need not: a page's own labels take the place of those of the
/// same name, and an action that cannot be filled in stays as it was written.
pub(super) fn check_labels(source: &str, entry: &RuleEntry, rule: &Rule) -> Result<(), Mistake> {
    if ["SafezoneStandby", "SafezoneWatchdog"].contains(&rule.name.as_str()) {
        let message = "Alertmanager would take this rule's pages for the fleet's own signal of that name";
        return Err(Mistake::new(&entry.name.span(), message, "give the rule another name"));
    }
    let mut known = rule.group_label_names();
    known.extend(["alertname", "rule"].map(String::from));
    entry.labels.iter().try_for_each(|(name, text)| match name.get_ref().as_str() {
        "incident" => {
            Err(Mistake::new(&name.span(), "`incident` is the id of a page's incident", "rename it"))
        }
        "safezone_fleet" => {
            let help = "remove it, and give the coordinators --fleet-name";
            Err(Mistake::new(&name.span(), "`safezone_fleet` is the fleet's name", help))
        }
        _ => template::check(text.get_ref(), &known, entry.table.is_some())
            .map_err(|mistake| locate(source, text, mistake)),
    })
}

/// Labels or annotations, whose names Alertmanager must accept.
fn label_set(written: &BTreeMap<Text, Text>) -> Result<BTreeMap<String, String>, Mistake> {
    let check = |(name, value): (&Text, &Text)| {
        let (text, alertname) = (name.get_ref(), value.get_ref());
        let legal = text.starts_with(|c: char| !c.is_ascii_digit())
            && text.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
        match text.as_str() {
            "alertname"
                if alertname.is_empty() || alertname.contains("{{") || alertname.starts_with("Safezone") =>
            {
                let message =
                    "an `alertname` is a plain text, and those that begin with Safezone are the fleet's own";
                Err(Mistake::new(&value.span(), message, "remove it, and pages get the rule's name"))
            }
            _ if legal => Ok((text.clone(), value.get_ref().clone())),
            _ => {
                let help = "use letters, digits and _, with no digit first";
                Err(Mistake::new(&name.span(), format!("Alertmanager would refuse the name `{text}`"), help))
            }
        }
    };
    written.iter().map(check).collect()
}

/// Parses the expression in a TOML string and compiles it.
pub(super) fn within<T>(
    source: &str,
    text: &Text,
    compile: impl FnOnce(&Ast) -> Result<T, Mistake>,
) -> Result<T, Mistake> {
    syntax::parse(text.get_ref())
        .and_then(|ast| compile(&ast))
        .map_err(|mistake| locate(source, text, mistake))
}

/// Turns a mistake's place in a TOML string into its place in the whole file.
fn locate(source: &str, text: &Text, mistake: Mistake) -> Mistake {
    let [start, end] = [mistake.span.start, mistake.span.end].map(|at| place_in_file(source, text, at));
    Mistake { span: start.zip(end).map_or(text.span(), |(start, end)| start..end), ..mistake }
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

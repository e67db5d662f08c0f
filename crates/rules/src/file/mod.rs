//! The configuration file: its TOML, and the checks on each setting.

mod fields;
mod forms;
mod freshness;
mod groups;
mod limits;
mod merge;
mod query;
mod rules;
mod sources;

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use toml::Spanned;

use self::fields::FieldEntry;
use self::forms::{OtherForm, Visible};
pub use self::freshness::{DurationField, Freshness};
pub(crate) use self::query::{compile_query, usual_window};
pub(crate) use self::rules::fingerprint;
use self::rules::{RuleEntry, Rules};
pub use self::sources::SourcePolicy;
use crate::compile::Dialect;
use crate::error::Mistake;
use crate::sums::Requirement;
use crate::{Field, Rule, RuleSet, duration, secret};

const DEFAULT_WINDOW_TICKS: u64 = 6000;
const DEFAULT_LEASE_MS: u64 = 10_000;
/// A shorter lease could end while a healthy site's heartbeat is on its way.
const MIN_LEASE_MS: u64 = 1000;
pub(crate) const DEFAULT_UNSEEN_FOR_MS: u64 = 120_000;
pub(crate) const DEFAULT_COORDINATORS_APART_MS: u64 = 10;
/// The longest round trip between two coordinators that the election's timers can allow for.
pub const MAX_COORDINATORS_APART_MS: u64 = 200;
const MAX_FILE_BYTES: usize = 512 << 10;
/// The most bytes of any [`RuleSet::source`], which may hold earlier files too.
pub const MAX_SOURCE_BYTES: usize = 4 * MAX_FILE_BYTES;
/// Each rule has its own status, cut and part in every report. Groups share theirs.
const MAX_RULES: usize = 2500;
const USE_BY: &str = "one rule with `by` can replace all that differ only in a field's value";

type Text = Spanned<String>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    window: Option<Text>,
    lease: Option<Text>,
    unseen_for: Option<Text>,
    source_tolerance: Option<Spanned<f64>>,
    source_expiry: Option<Text>,
    coordinators_apart: Option<Text>,
    time_field: Option<Text>,
    // Off by default, since a backlog keeps its own time without it, and it turns away timeouts that are dated by their start.
    // It keeps old records out of a batch that also has new ones. That gain was not measured. Set it for a shipper that mixes
    // the two. See journal/dated-batches.md.
    max_age: Option<Text>,
    duration_field: Option<Text>,
    duration_unit: Option<Text>,
    weight_field: Option<Text>,
    #[serde(default)]
    fields: BTreeMap<Text, FieldEntry>,
    #[serde(skip)]
    other_forms: Vec<OtherForm>,
    #[serde(default)]
    rule: Vec<RuleEntry>,
}

impl File {
    fn fields(&self) -> Result<Vec<Field>, Vec<Mistake>> {
        all(self.forms().into_iter().map(|(name, entry, _)| entry.check(name)))
    }

    fn window_ticks(&self) -> Result<u64, Mistake> {
        self.window.as_ref().map_or(Ok(DEFAULT_WINDOW_TICKS), window_ticks)
    }

    fn unseen_for_ms(&self) -> Result<u64, Mistake> {
        self.unseen_for.as_ref().map_or(Ok(DEFAULT_UNSEEN_FOR_MS), duration_ms)
    }
}

/// The set of the rules in a file, or the first mistake of each part that has one.
pub(crate) fn parse(source: &str, dialect: Dialect) -> Result<RuleSet, Vec<Mistake>> {
    let (written, secret) = secret::split(source);
    if written.len() > MAX_FILE_BYTES {
        let message = format!("the file is larger than {} KiB", MAX_FILE_BYTES >> 10);
        return Err(vec![Mistake::new(&(0..0), message, format!("every site gets a copy; {USE_BY}"))]);
    }
    let file: File = merge::read(source).map_err(|mistake| vec![mistake])?;
    if let Some(extra) = file.rule.get(MAX_RULES) {
        let message = format!("there are {} rules, and a file holds at most {MAX_RULES}", file.rule.len());
        return Err(vec![Mistake::new(&extra.name.span(), message, USE_BY)]);
    }
    let fields = file.fields()?;
    let visible = Visible::new(&file, &fields, &Vec::from_iter(0..fields.len()));
    let required = file.forms().into_iter().enumerate().filter(|(index, _)| fields[*index].is_required());
    let requirements = all(required.map(|(index, (_, entry, owners))| {
        entry.requirement(source, visible.to(owners.and_then(BTreeSet::first)), index)
    }))?
    .into();
    let window_ticks = file.window_ticks().map_err(|m| vec![m])?;
    let lease_ms = file.lease.as_ref().map_or(Ok(DEFAULT_LEASE_MS), lease_ms).map_err(|m| vec![m])?;
    let unseen_for_ms = file.unseen_for_ms().map_err(|m| vec![m])?;
    let coordinators_apart_ms = (file.coordinators_apart.as_ref())
        .map_or(Ok(DEFAULT_COORDINATORS_APART_MS), coordinators_apart_ms)
        .map_err(|m| vec![m])?;
    let freshness = freshness::check(&file).map_err(|m| vec![m])?;
    file.weight_field.iter().try_for_each(fields::check_path).map_err(|m| vec![m])?;

    let mut compiled = Rules::new(source, &fields, window_ticks, dialect)
        .with_lease(lease_ms)
        .with_unseen_for(unseen_for_ms)
        .with_secret(secret.unwrap_or_default());
    let rules =
        all(file.rule.iter().map(|entry| compiled.over(visible.to(entry.namespace.as_ref())).add(entry)))?;
    Ok(RuleSet {
        unseen_for_ms,
        coordinators_apart_ms,
        freshness,
        source_policy: sources::check(&file).map_err(|m| vec![m])?,
        weight_field: file.weight_field.as_ref().map(|path| path.get_ref().clone()),
        secret,
        requirements,
        ..RuleSet::new(source.into(), lease_ms, fields, rules)
    })
}

/// The fields of a file that has compiled before.
pub(crate) fn fields_of(source: &str) -> Option<Vec<Field>> {
    merge::read(source).ok()?.fields().ok()
}

/// Compiles the wanted rules of such a file again, over `fields` that include its own. It adds the `requirements` of
/// those that have none yet, by their indexes.
pub(crate) fn compile_over(
    source: &str,
    fields: &[Field],
    is_wanted: impl Fn(&str) -> bool,
    requirements: &mut BTreeMap<usize, Requirement>,
) -> Option<Vec<Rule>> {
    let file = merge::read(source).ok()?;
    let place = |own: &Field| fields.iter().position(|field| field.reads_like(own));
    let places: Vec<usize> = file.fields().ok()?.iter().map(place).collect::<Option<_>>()?;
    let visible = Visible::new(&file, fields, &places);
    for ((_, entry, owners), index) in file.forms().into_iter().zip(places) {
        if fields[index].is_required() && !requirements.contains_key(&index) {
            requirements.insert(
                index,
                entry.requirement(source, visible.to(owners.and_then(BTreeSet::first)), index).ok()?,
            );
        }
    }
    let mut compiled = Rules::new(source, fields, file.window_ticks().ok()?, Dialect::Current)
        .with_unseen_for(file.unseen_for_ms().ok()?)
        .with_secret(secret::split(source).1.unwrap_or_default());
    let wanted = file.rule.iter().filter(|entry| is_wanted(entry.name.get_ref()));
    wanted.map(|entry| compiled.over(visible.to(entry.namespace.as_ref())).add(entry).ok()).collect()
}

/// The mistakes for which a file is refused as it is applied, although one that a store holds with them still runs.
pub(crate) fn check_new(set: &RuleSet) -> Result<(), Vec<Mistake>> {
    let file: File = merge::read(set.source()).map_err(|mistake| vec![mistake])?;
    let check =
        |(entry, rule)| rules::check_labels(set.source(), entry, rule).and(rules::check_lines(entry, rule));
    all(file.rule.iter().zip(set.rules()).map(check)).map(drop)
}

/// A file's text for coordinators that a test has placed this far apart. A file with a setting of its own keeps that.
pub fn with_coordinators_apart(source: &str, round_trip_ms: u64) -> String {
    let is_unset = merge::read(source).is_ok_and(|file| file.coordinators_apart.is_none());
    if is_unset && round_trip_ms > DEFAULT_COORDINATORS_APART_MS {
        format!("coordinators_apart = \"{}ms\"\n{source}", round_trip_ms.min(MAX_COORDINATORS_APART_MS))
    } else {
        source.to_owned()
    }
}

/// The source of `set`, with the entries of each `by` in the order that the same rule has in `running`, if they are the same.
pub(crate) fn reorder_by(set: &RuleSet, running: &RuleSet) -> Option<String> {
    let orders: BTreeMap<_, _> = running.rules().iter().map(|rule| (&rule.name, &rule.by_names)).collect();
    let (file, mut source) = (merge::read(set.source()).ok()?, set.source().to_owned());
    // From the end of the file, so that each replacement leaves the places of the others as they were.
    for entry in file.rule.iter().rev() {
        let order = orders.get(entry.name.get_ref()).filter(|order| order.len() == entry.by.len());
        let place = |name: &String| entry.by.iter().find(|it| it.get_ref() == name).map(Text::span);
        let places: Option<Vec<_>> = order.and_then(|order| order.iter().map(place).collect());
        for (to, from) in entry.by.iter().zip(places.unwrap_or_default()).rev() {
            source.replace_range(to.span(), &set.source()[from]);
        }
    }
    (source != set.source()).then_some(source)
}

/// Every result's value, or else every mistake.
fn all<T>(results: impl Iterator<Item = Result<T, Mistake>>) -> Result<Vec<T>, Vec<Mistake>> {
    let mut mistakes = Vec::new();
    let values = results.filter_map(|result| result.map_err(|mistake| mistakes.push(mistake)).ok()).collect();
    if mistakes.is_empty() { Ok(values) } else { Err(mistakes) }
}

fn from_toml(error: &toml::de::Error) -> Mistake {
    let (span, message) = (error.span().unwrap_or_default(), error.message());
    // Serde says "unknown field `abov`, expected one of `name`, `value`, …", and has no other way to tell.
    let mut quoted = message.split('`').skip(1).step_by(2);
    match quoted.next() {
        Some(name) if message.starts_with("unknown field") => {
            Mistake::unknown(&span, "setting", name, quoted)
        }
        Some(name) if message.starts_with("unknown variant") => Mistake::unknown(&span, "type", name, quoted),
        Some(name) if message.starts_with("missing field") => {
            Mistake::new(&span, format!("`{name}` is missing"), format!("add {name} = \"…\""))
        }
        _ => Mistake { span, message: message.to_owned(), help: None },
    }
}

fn duration_ms(text: &Text) -> Result<u64, Mistake> {
    duration::milliseconds(text.get_ref(), &text.span())
}

fn window_ticks(text: &Text) -> Result<u64, Mistake> {
    duration::whole_ticks(text.get_ref(), &text.span())
}

fn coordinators_apart_ms(text: &Text) -> Result<u64, Mistake> {
    match duration_ms(text)? {
        ms @ ..=MAX_COORDINATORS_APART_MS => Ok(ms),
        _ => Err(Mistake::new(
            &text.span(),
            format!("the election's timers allow for a round trip of at most {MAX_COORDINATORS_APART_MS} ms"),
            r#"give the longest round trip between two coordinators, such as "70ms", or place them closer together"#,
        )),
    }
}

fn lease_ms(text: &Text) -> Result<u64, Mistake> {
    match duration_ms(text)? {
        ms @ MIN_LEASE_MS.. => Ok(ms),
        _ => Err(Mistake::new(
            &text.span(),
            "a lease under 1 s could end while a healthy site's heartbeat is on its way",
            r#"use "1s" or more; the default is "10s""#,
        )),
    }
}

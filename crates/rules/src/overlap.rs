//! Make before break: the time for which two versions of a rule run side by side.
//!
//! Sites cannot work out the past of a rule that reads what they never logged, and keys that mean something new have yet to
//! wait out their `for`. After such an edit the *outgoing* version goes on deciding, while sites add up the *incoming* one too.
//!
//! An overlap is a part of the source: the applied file is followed by the earlier ones, each with the ticks until which its
//! rules decide. So the store, the wire and a site's log hold it like any other rules.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::duration::TICK_MS;
use crate::error::Mistake;
use crate::{Field, FieldKind, MAX_SOURCE_BYTES, Rule, RuleSet, file};

/// Stands between the applied file and the earlier ones. Stores and logs hold it.
const HEADING: &str = "\n# Earlier versions of some rules, which decide until the given ticks.\n";

/// A longer window takes over once this much of it is known, so that a wrong rule does not stay in force for days.
const MAX_FILL_TICKS: u64 = 10 * 60 * 1000 / TICK_MS;

/// By this long after an edit, every site that is in reach logs the new fields.
const INSTALL_TICKS: u64 = 3_000 / TICK_MS;

#[derive(Clone, Debug)]
pub(crate) struct Overlap {
    file: Arc<RuleSet>,
    outgoing: Vec<Outgoing>,
    /// In a set that has only the rules which decide, the set that has the incoming ones too.
    with_incoming: Option<Arc<RuleSet>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Appendix {
    outgoing: Vec<Outgoing>,
}

/// An earlier file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Outgoing {
    source: String,
    /// The names of its rules that still decide, each with the tick at which the incoming version takes over.
    until: BTreeMap<String, u64>,
    #[serde(skip)]
    fields: Vec<Field>,
}

/// Splits a [source](RuleSet::source) into the applied file, and the earlier ones if some of their rules still decide.
pub fn split_source(source: &str) -> (&str, Option<&str>) {
    match source.find(&format!("{HEADING}[[outgoing]]")) {
        Some(end) => (&source[..end], Some(&source[end..])),
        None => (source, None),
    }
}

/// The set of a file and the appendix that [`split_source`] found after it.
pub(crate) fn parse(file: RuleSet, appendix: &str) -> Result<RuleSet, Mistake> {
    let start = file.source.len() + 1;
    let outgoing = toml::from_str::<Appendix>(appendix).ok().map(|it| it.outgoing);
    outgoing.and_then(|outgoing| join(&Arc::new(file), appendix, outgoing)).ok_or_else(|| {
        let span = start..start + HEADING.trim().len();
        Mistake::new(
            &span,
            "the earlier versions of the rules cannot be read",
            "remove all from this line on",
        )
    })
}

/// The set in which each outgoing rule has the place of its incoming version. Those follow all the rules that decide.
///
/// A field comes once for each form in which it is read. They stay in the order of their names, which the keys of sums depend on.
fn join(file: &Arc<RuleSet>, appendix: &str, mut outgoing: Vec<Outgoing>) -> Option<RuleSet> {
    let source = Some(format!("{}{appendix}", file.source)).filter(|it| it.len() <= MAX_SOURCE_BYTES)?;
    let mut fields = file.fields.clone();
    for earlier in &mut outgoing {
        earlier.fields = file::fields_of(&earlier.source)?;
        let is_new = |field: &&Field| !fields.iter().any(|known| known.reads_like(field));
        fields.extend(Vec::from_iter(earlier.fields.iter().filter(is_new).cloned()));
    }
    fields.sort_by(|a, b| a.name.cmp(&b.name));
    let mut requirements = BTreeMap::new();
    let mut rules = file::compile_over(&file.source, &fields, |_| true, &mut requirements)?;
    let places: BTreeMap<_, usize> = file.rules.iter().map(|rule| &rule.name).zip(0..).collect();
    for Outgoing { source, until, .. } in &outgoing {
        for rule in file::compile_over(source, &fields, |name| until.contains_key(name), &mut requirements)? {
            let place = *places.get(&rule.name)?;
            let rule = rule.paging_as(&rules[place]);
            let incoming = std::mem::replace(&mut rules[place], rule);
            rules.push(Rule { is_incoming: true, ..incoming });
        }
    }
    Some(RuleSet {
        source: source.as_str().into(),
        digest: xxh3_64(source.as_bytes()),
        requirements: requirements.into_values().collect(),
        overlap: Some(Overlap { file: file.clone(), outgoing, with_incoming: None }),
        ..file.with_rules(fields, rules)
    })
}

/// The rules that decide while these are outgoing. If the source would be too large, the oldest switch at once.
fn overlapping(file: &Arc<RuleSet>, mut outgoing: Vec<Outgoing>) -> Arc<RuleSet> {
    outgoing.retain(|earlier| !earlier.until.is_empty());
    let from = |oldest: usize| {
        let appendix = Appendix { outgoing: outgoing[oldest..].to_vec() };
        join(file, &format!("{HEADING}{}", toml::to_string(&appendix).ok()?), appendix.outgoing)
    };
    (0..outgoing.len()).find_map(from).map_or_else(|| file.clone(), |set| Arc::new(set.deciding()))
}

impl RuleSet {
    /// The file that was last applied, with no earlier version of any rule.
    pub fn file(self: &Arc<Self>) -> &Arc<Self> {
        self.overlap.as_ref().map_or(self, |overlap| &overlap.file)
    }

    /// Only the rules that decide, so that each name comes once. Its source and digest stay the same.
    #[must_use]
    pub fn deciding(self) -> Self {
        let Some(overlap) = self.overlap.clone().filter(|it| it.with_incoming.is_none()) else { return self };
        let deciding = self.only(&Vec::from_iter(0..overlap.file.rules.len()));
        Self { overlap: Some(Overlap { with_incoming: Some(Arc::new(self)), ..overlap }), ..deciding }
    }

    /// What sites run: the rules that decide, at the same indexes, and then the incoming versions under the same names.
    pub fn with_incoming(self: &Arc<Self>) -> &Arc<Self> {
        self.overlap.as_ref().and_then(|overlap| overlap.with_incoming.as_ref()).unwrap_or(self)
    }

    /// The rules of which an earlier version decides, each with the tick at which that of the file takes over.
    pub fn switches(&self) -> impl Iterator<Item = (&str, u64)> {
        let outgoing = self.overlap.iter().flat_map(|overlap| &overlap.outgoing);
        outgoing.flat_map(|earlier| &earlier.until).map(|(name, tick)| (name.as_str(), *tick))
    }

    /// The rules that decide once some of the [switches](Self::switches) are made.
    pub fn after_switches(self: &Arc<Self>, is_made: impl Fn(&str) -> bool) -> Arc<Self> {
        let mut outgoing = self.outgoing();
        outgoing.iter_mut().for_each(|earlier| earlier.until.retain(|name, _| !is_made(name)));
        overlapping(self.file(), outgoing)
    }

    /// The rules that decide once this file is applied at `tick` in place of `running`.
    pub fn replacing(self: &Arc<Self>, running: &Arc<Self>, tick: u64) -> Arc<Self> {
        let (file, last_file, mut outgoing) = (self.file(), running.file(), running.outgoing());
        let planned: BTreeMap<String, (usize, u64)> = (outgoing.iter_mut().enumerate())
            .flat_map(|(nth, it)| {
                std::mem::take(&mut it.until).into_iter().map(move |(name, at)| (name, (nth, at)))
            })
            .collect();
        let (source, fields) = (last_file.source().into(), last_file.fields.clone());
        outgoing.push(Outgoing { source, until: BTreeMap::new(), fields });
        let [deciding, last] = [running, last_file]
            .map(|set| BTreeMap::from_iter(set.rules.iter().rev().map(|rule| (&rule.name, rule))));
        for rule in &file.rules {
            let Some(old) = deciding.get(&rule.name).filter(|old| old.fingerprint != rule.fingerprint) else {
                continue;
            };
            // An incident that opened under a key of the old version would page again under the new one's.
            if rule.key_with_other_decimals_than(old).is_some() {
                continue;
            }
            // A version that has paged nobody must not begin to, by a limit that the same edit takes away.
            if old.is_shadow && !rule.is_shadow && !rule.has_limits_of(old) {
                continue;
            }
            let (nth, planned) = planned.get(&rule.name).copied().unwrap_or((outgoing.len() - 1, u64::MAX));
            let has_past = follows_from_sums(rule, old) || file.is_logged(rule, &outgoing[nth].fields);
            let fill_ticks = if has_past { 0 } else { rule.span_ticks().min(MAX_FILL_TICKS) };
            let ticks = fill_ticks + file.key_wait_ticks(rule, old);
            // An edit that leaves the incoming version's sums and waits alone does not put its switch off.
            let incoming = last[&rule.name];
            let goes_on = follows_from_sums(rule, incoming)
                && (ticks == fill_ticks
                    || (rule.sum_keys(), rule.wait_fingerprints[0], rule.for_ms)
                        == (incoming.sum_keys(), incoming.wait_fingerprints[0], incoming.for_ms));
            if ticks > 0 {
                let until = (tick + INSTALL_TICKS + ticks).min(if goes_on { planned } else { u64::MAX });
                outgoing[nth].until.insert(rule.name.clone(), until);
            }
        }
        overlapping(file, outgoing)
    }

    /// For how long `rule` must be watched before it replaces `old`, since records may have other keys under it. The key that
    /// takes over a failure must be ready to fire when the old one's page is resolved.
    fn key_wait_ticks(&self, rule: &Rule, old: &Rule) -> u64 {
        if rule.has_other_keys_than(old) && rule.for_ms > 0 {
            (rule.for_ms + self.lease_ms).div_ceil(TICK_MS)
        } else {
            0
        }
    }

    /// Whether a log with these fields says exactly what one of this set's rules reads.
    fn is_logged(&self, rule: &Rule, logged: &[Field]) -> bool {
        let mut read = rule.fields.iter().map(|index| &self.fields[*index]);
        read.all(|field| {
            logged.iter().any(|old| old.name == field.name && field.kind.follows_from(&old.kind))
        })
    }

    fn outgoing(&self) -> Vec<Outgoing> {
        self.overlap.as_ref().map(|overlap| overlap.outgoing.clone()).unwrap_or_default()
    }
}

impl Rule {
    /// This outgoing version, with what the `incoming` one says of pages. Those settings need no past, so they do not wait.
    fn paging_as(mut self, incoming: &Self) -> Self {
        if self.is_shadow != incoming.is_shadow {
            self.is_on_trial = self.is_shadow && incoming.can_confirm(&self);
            self.is_shadow = incoming.is_shadow;
            self.fingerprint = file::fingerprint(&self);
        }
        (self.uncertain_for_ms, self.unseen_for_ms) = (incoming.uncertain_for_ms, incoming.unseen_for_ms);
        self.resolve_on_partial = incoming.resolve_on_partial;
        // Templates name the group's labels and the cells of its row.
        let table = |rule: &Self| rule.table.as_ref().map(|used| used.name.clone());
        if self.by_names == incoming.by_names && table(&self) == table(incoming) {
            (self.labels, self.annotations) = (incoming.labels.clone(), incoming.annotations.clone());
        }
        self
    }

    /// Whether its first records say of each group of an `old` version whether that fails. Those of a total do not.
    fn can_confirm(&self, old: &Self) -> bool {
        let value = |times: i128| {
            self.condition.estimate(&Vec::from_iter((1..).take(self.windows.len()).map(|nth| times * nth)))
        };
        let is_ratio = || value(1 << 20).is_some_and(|once| value(1 << 21) == Some(once));
        (self.by_names == old.by_names && !self.has_other_keys_than(old))
            && self.windows.iter().all(|window| *window == self.windows[0])
            && (self.condition.statistic.is_per_record() || is_ratio())
    }

    /// Whether it takes as much to fire as under an `old` version.
    fn has_limits_of(&self, old: &Self) -> bool {
        let limits = |rule: &Self| {
            let table = rule.table.as_ref().map(|used| (used.name.clone(), used.limit.clone()));
            (rule.condition.limit, rule.condition.min_records, rule.for_ms, table)
        };
        limits(self) == limits(old)
    }

    /// Whether a record may have another key under it than under an `old` version with the same `by`.
    pub fn has_other_keys_than(&self, old: &Self) -> bool {
        self.is_keyed()
            && self.by_names == old.by_names
            && self.translate_keys_of(old).is_none_or(|keys| keys.can_split() || keys.can_merge())
    }

    /// A name in `by` whose numbers have other `decimals` than under an `old` version with the same `by`, so that no key stays.
    pub fn key_with_other_decimals_than(&self, old: &Self) -> Option<&str> {
        let decimals = |rule: &Self, nth: usize| match rule.recipe.kind_in_key(rule.by[nth].field()?)? {
            FieldKind::Number { decimals } => Some(*decimals),
            _ => None,
        };
        let differs =
            |nth: &usize| decimals(self, *nth).zip(decimals(old, *nth)).is_some_and(|(a, b)| a != b);
        (self.by_names == old.by_names).then_some(())?;
        (0..self.by.len()).find(differs).map(|nth| self.by_names[nth].as_str())
    }
}

/// Whether the sums that sites keep for `old` give exactly those of `rule`.
fn follows_from_sums(rule: &Rule, old: &Rule) -> bool {
    let has_windows = |(new, from): &(usize, usize)| rule.windows[*new] == old.windows[*from];
    rule.derive_from(old).is_some_and(|sums| sums.unsure.is_none() && sums.parts.iter().all(has_windows))
        && rule.translate_keys_of(old).is_some_and(|keys| !keys.can_split())
}

//! The true counts of a replay's distinct rules, from whole sets of all sites' values together.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use safezone_protocol::Tick;
use safezone_protocol::timing::PROMISE_MS;
use safezone_rules::distinct::EXACT;
use safezone_rules::table::{Limits, Tables};
use safezone_rules::{GroupKey, KeyRef, RuleSet};

use crate::trace::Trace;
use crate::{Change, State, truth};

/// A count of over [`EXACT`] may be off by this part, which is five standard deviations.
const ERROR: f64 = 0.04;

/// It has every distinct rule that counts all sites together. Any other is replayed, and not checked.
#[derive(Debug)]
pub(crate) struct Counts(Vec<Counted>);

#[derive(Debug)]
struct Counted {
    /// Its place among the distinct rules.
    nth: usize,
    limits: Limits,
    /// How long after a crossing it must fire.
    deadline_ms: u64,
    numbers: HashMap<Vec<u8>, usize>,
    keys: Vec<Key>,
    /// By tick, the values that leave then unless they have come again, each with its key.
    leaving: BTreeMap<u64, Vec<(usize, u64)>>,
}

#[derive(Debug)]
struct Key {
    name: GroupKey,
    limit: f64,
    /// Each value, and the first tick whose window lacks it.
    values: HashMap<u64, u64>,
    /// Its count from each tick at which that has changed, since it first came near its limit.
    history: Vec<(u64, usize)>,
}

#[derive(Default)]
pub(crate) struct Verdict {
    pub wrong: Vec<String>,
    pub late: Vec<String>,
    pub alert_delays_ms: Vec<u64>,
}

impl Counts {
    pub fn new(rules: &RuleSet) -> Self {
        let distinct = rules.rules().iter().filter(|rule| rule.is_distinct()).enumerate();
        let counted = distinct.filter(|(_, rule)| !truth::has_own_sites(rule)).map(|(nth, rule)| Counted {
            nth,
            limits: Limits::new(Arc::new(rule.clone()), &Tables::default()),
            deadline_ms: PROMISE_MS + rule.for_ms + if rule.for_ms > 0 { rules.lease_ms() } else { 0 },
            numbers: HashMap::default(),
            keys: Vec::new(),
            leaving: BTreeMap::new(),
        });
        Self(counted.collect())
    }

    pub fn go_by(&mut self, tables: &Tables) {
        self.0.iter_mut().for_each(|it| it.limits = Limits::new(it.limits.rule().clone(), tables));
    }

    /// Takes the next tick, which the trace has just read.
    pub fn push(&mut self, trace: &dyn Trace, tick: u64) {
        self.0.iter_mut().for_each(|counted| counted.push(trace, tick));
    }

    /// Judges the changes that a protocol made while it ran.
    pub fn judge(&self, changes: &[Change], run_ms: Range<u64>) -> Verdict {
        let mut verdict = Verdict::default();
        for counted in &self.0 {
            let (rule, mut by_key) = (counted.limits.rule(), BTreeMap::<GroupKey, Vec<&Change>>::new());
            for change in changes.iter().filter(|it| it.rule == rule.name && it.group.len() == rule.by.len())
            {
                by_key
                    .entry(GroupKey::new(rule.by_names.iter().map(|it| &change.group[it])))
                    .or_default()
                    .push(change);
            }
            for (name, changes) in &by_key {
                let history =
                    counted.numbers.get(name.as_bytes()).map_or(&[][..], |it| &counted.keys[*it].history);
                verdict.wrong.extend(changes.iter().filter_map(|change| mistake_in(change, history)));
            }
            for key in &counted.keys {
                let changes = by_key.get(&key.name).map_or(&[][..], Vec::as_slice);
                counted.check_deadlines(key, changes, &run_ms, &mut verdict);
            }
        }
        verdict
    }
}

fn margin(count: f64) -> f64 {
    if count > EXACT as f64 { ERROR * count } else { 0.0 }
}

fn mistake_in(change: &Change, history: &[(u64, usize)]) -> Option<String> {
    let (tick, value) = change.cut_tick.zip(change.value).filter(|_| change.status != State::Uncertain)?;
    let count =
        history[..history.partition_point(|(since, _)| *since <= tick)].last().map(|(_, it)| *it as f64);
    let is_right = count.map_or(change.status == State::Safe, |count| (value - count).abs() <= margin(count));
    (!is_right).then(|| format!("epoch {} has the value {value}, and the count was {count:?}", change.epoch))
}

impl Counted {
    fn push(&mut self, trace: &dyn Trace, tick: u64) {
        let (until, mut changed) = (super::expiry(self.limits.rule(), tick), Vec::new());
        for pane in (0..trace.shape().sites).filter_map(|site| trace.batch(tick, site).flatten()) {
            let sightings = &pane.sightings()[self.nth];
            let numbers = Vec::from_iter(sightings.keys().map(|key| self.number(key)));
            let leaving = self.leaving.entry(until).or_default();
            for &(row, hash) in sightings.hashes() {
                if self.keys[numbers[row]].values.insert(hash, until) != Some(until) {
                    leaving.push((numbers[row], hash));
                }
            }
            changed.extend(numbers);
        }
        for (number, hash) in self.leaving.remove(&tick).unwrap_or_default() {
            if self.keys[number].values.get(&hash) == Some(&tick) {
                self.keys[number].values.remove(&hash);
                changed.push(number);
            }
        }
        for number in changed {
            let Key { limit, values, history, .. } = &mut self.keys[number];
            let is_near = !self.limits.rule().is_keyed() || values.len() as f64 > *limit / 2.0;
            if history.last().map_or(is_near, |(_, last)| *last != values.len()) {
                history.push((tick, values.len()));
            }
        }
    }

    fn number(&mut self, key: &[u8]) -> usize {
        self.numbers.get(key).copied().unwrap_or_else(|| {
            let name = KeyRef::new(key).to_key();
            let limit = self.limits.rule_of(Some(&name)).condition.limit.threshold();
            self.keys.push(Key { name, limit, values: HashMap::default(), history: Vec::new() });
            *self.numbers.entry(key.into()).or_insert(self.keys.len() - 1)
        })
    }

    /// A key that has been across for long enough must not be SAFE.
    fn check_deadlines(&self, key: &Key, changes: &[&Change], run_ms: &Range<u64>, verdict: &mut Verdict) {
        let rule = self.limits.rule();
        let is_across = |(_, count): &(u64, usize)| {
            *count as f64 - margin(*count as f64) > key.limit && *count as u64 >= rule.condition.min_records
        };
        let mut spells = key.history.chunk_by(|a, b| is_across(a) == is_across(b)).map(|it| it[0]).peekable();
        while let Some(first) = spells.next() {
            let from_ms = Tick(first.0).end_ms().max(run_ms.start);
            let until_ms = spells.peek().map_or(run_ms.end, |(tick, _)| Tick(*tick).end_ms());
            // As in the checker, a fleet has 3 s to come up.
            let due_ms = from_ms.max(run_ms.start + PROMISE_MS) + self.deadline_ms;
            if !is_across(&first) || due_ms >= until_ms {
                continue;
            }
            match changes.iter().rfind(|it| it.at_ms <= due_ms).filter(|it| it.status != State::Safe) {
                Some(change) => verdict.alert_delays_ms.extend(change.at_ms.checked_sub(from_ms)),
                None => verdict.late.push(format!(
                    "AlertInTime: {} {:?} is across from tick {}, and next changed at {:?} ms",
                    rule.name,
                    key.name,
                    first.0,
                    changes.iter().map(|it| it.at_ms).find(|ms| *ms > due_ms)
                )),
            }
        }
    }
}

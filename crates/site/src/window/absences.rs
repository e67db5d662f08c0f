//! The stretches in which a site's records lacked a required field. Each is a refused gap for the rules that read it.
//!
//! A **run** is the latest records that require a field, back to the last that had it.

use safezone_protocol::{Caveat, Gap, Gaps, TICK_MS, Tick};
use safezone_rules::{Field, Rule, RuleSet};
use serde::{Deserialize, Serialize};

use super::Pane;

/// A run is steady once it has this many records…
const STEADY_RECORDS: u64 = 30;
/// …over this long. One batch from another kind of log is therefore not.
const STEADY_TICKS: u64 = 1_000 / TICK_MS;
/// A run of this many is a gap already, though none that grows. A short window would otherwise drain, and resolve its
/// page, before the run is steady.
const SUSPECT_RECORDS: u64 = 5;
/// If no more records come, a gap grows for a window, and no longer than this.
const MAX_IDLE_TICKS: u64 = 600_000 / TICK_MS;

/// What is known of each field of one rule set, and then of each of its [bounds](RuleSet::bounds).
/// A bound that has no history yet goes by its field's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Absences(Vec<History>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct History {
    last_present: Option<Tick>,
    run: Option<Run>,
    /// The steady runs that have ended.
    ended: Gaps,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    first: Tick,
    last: Tick,
    records: u64,
}

impl Absences {
    /// Those of a site that has had no record.
    pub fn new(rules: &RuleSet) -> Self {
        Self(vec![History::default(); rules.fields().len()])
    }

    /// Takes in some records of `tick`.
    pub fn push(&mut self, tick: Tick, rules: &RuleSet, pane: &Pane) {
        for (field, _) in subjects(rules).skip(self.0.len()) {
            self.0.push(self.0[field].clone());
        }
        for lacking in &pane.lacking {
            let Some(place) = place(rules, lacking.field, lacking.max) else { continue };
            let history = &mut self.0[place];
            history.extend_run(tick, lacking.leading);
            if lacking.lacking < lacking.required {
                history.ended.retain(|gap| tick.since(gap.through) < rules.longest_window_ticks());
                history.end_run(tick, &rules.fields()[lacking.field]);
                history.extend_run(tick, lacking.trailing);
            }
        }
    }

    /// Follows an edit. A field keeps its history unless other records now require it.
    pub(super) fn follow(&mut self, old: &RuleSet, new: &RuleSet) {
        let history = |(field, max): (usize, i64)| {
            let (known, field) = (old.fields().iter().zip(0..), &new.fields()[field]);
            let same = known.filter(|(old, _)| (&old.name, &old.presence) == (&field.name, &field.presence));
            same.min_by_key(|(old, _)| old.kind != field.kind)
                .map(|(_, it)| self.history(old, it, max).clone())
                .unwrap_or_default()
        };
        self.0 = subjects(new).map(history).collect();
    }

    fn history(&self, rules: &RuleSet, field: usize, max: i64) -> &History {
        place(rules, field, max).and_then(|place| self.0.get(place)).unwrap_or(&self.0[field])
    }

    /// Whether a window of these rules can have saved it at `tick`.
    pub(super) fn fits(&self, rules: &RuleSet, tick: Tick) -> bool {
        self.0.len() >= rules.fields().len()
            && self.0.iter().flat_map(|it| it.run).all(|run| run.last <= tick)
    }

    /// The gaps of one of the rules at `tick`. Some may have left its window.
    pub fn gaps(&self, rules: &RuleSet, rule: &Rule, tick: Tick) -> impl Iterator<Item = Gap> {
        let deciding = rules.deciding_fields(rule).into_iter().map(|field| (field, i64::MAX));
        rule.required_within().chain(deciding).flat_map(move |(field, max)| {
            let history = self.history(rules, field, max);
            let current = history.run.and_then(|run| {
                let is_recent = tick < run.last + rule.span_ticks().min(MAX_IDLE_TICKS);
                let is_growing = is_recent && (run.is_steady() || history.fills_window(run, rule, tick));
                let through = if is_recent { tick } else { run.last };
                (is_growing || run.records >= SUSPECT_RECORDS)
                    .then(|| Gap { is_growing, ..run.gap(&rules.fields()[field], through) })
            });
            history.ended.iter().cloned().chain(current)
        })
    }
}

/// The field and the largest magnitude that each history is of.
fn subjects(rules: &RuleSet) -> impl Iterator<Item = (usize, i64)> {
    (0..rules.fields().len()).map(|field| (field, i64::MAX)).chain(rules.bounds().iter().copied())
}

fn place(rules: &RuleSet, field: usize, max: i64) -> Option<usize> {
    match max {
        i64::MAX => Some(field),
        _ => Some(rules.fields().len() + rules.bounds().binary_search(&(field, max)).ok()?),
    }
}

impl History {
    fn extend_run(&mut self, tick: Tick, records: u64) {
        if records > 0 {
            let run = self.run.get_or_insert(Run { first: tick, last: tick, records: 0 });
            (run.last, run.records) = (tick, run.records.saturating_add(records));
        }
    }

    fn end_run(&mut self, tick: Tick, field: &Field) {
        self.last_present = Some(tick);
        self.ended.extend(self.run.take().filter(|run| run.is_steady()).map(|run| run.gap(field, tick)));
    }

    /// Whether a rule has had nothing but the run to go by. The run then counts even if it came in one batch.
    fn fills_window(&self, run: Run, rule: &Rule, tick: Tick) -> bool {
        run.records >= STEADY_RECORDS
            && tick.since(run.first) >= STEADY_TICKS
            && self.last_present < Some(Tick(rule.span_at(tick.0).start))
    }
}

impl Run {
    fn is_steady(self) -> bool {
        self.records >= STEADY_RECORDS && self.last.since(self.first) >= STEADY_TICKS
    }

    fn gap(self, field: &Field, through: Tick) -> Gap {
        Gap {
            cause: Caveat::AbsentField(field.name.clone()),
            from: self.first,
            through,
            is_growing: false,
            ..Gap::WHOLE
        }
    }
}

//! A preview is the query for all the groups of a rule that are across their limits.

use std::sync::Arc;

use safezone_protocol::store::Stored;
use safezone_protocol::{Group, TICK_MS, Tick};
use safezone_query::{Goal, Row};
use safezone_rules::table::{Limits, OwnLimit};
use safezone_rules::{Rule, RuleSet};
use safezone_zones::{Condition, Finding};

use super::{Findings, Subject, Wanted, rows};
use crate::json::{Cost, PreviewedRule, QueryRequest, WorstRow};

/// How many groups it names.
const WORST: usize = 10;

/// It counts every group that is across, so the sites may send more than for a top.
const BYTES: (usize, usize) = (16 << 20, 1 << 20);

/// A rule that is to be tried.
pub struct Trial {
    /// What the sites are to be asked.
    pub subject: Arc<Subject>,
    limits: Limits,
    warnings: Vec<String>,
}

impl Trial {
    /// The error says why the rule could not be applied, or cannot be tried.
    pub fn of_rule(stored: &Stored, set: &RuleSet, rule: &Rule) -> Result<Self, String> {
        let warnings = Vec::from_iter(stored.tables.check(rule)?);
        let limits = Limits::new(Arc::new(rule.clone()), &stored.tables);
        let loosest = rule.judged_by(OwnLimit { limit: limits.loosest(), recover_at: None });
        let keeps_empty_rows =
            !rule.is_keyed() || loosest.condition.judge(&vec![0; rule.condition.dims()]).value().is_some();
        let wanted = Wanted {
            group: &Group::default(),
            by: &rule.by_names,
            goal: Goal::Across,
            keeps_empty_rows,
            bytes: BYTES,
        };
        let subject =
            Subject::new(stored, set, &loosest, wanted).map_err(|why| format!("{}: {why}", rule.name))?;
        Ok(Self { subject: subject.into(), limits, warnings })
    }

    /// The same for a query with a limit.
    pub fn of_query(stored: &Stored, query: &QueryRequest, limit: f64) -> Result<Self, String> {
        let (set, rule) = rows::compile(stored, query, limit)?;
        Self::of_rule(stored, &set, &rule)
    }

    /// What its caller gets.
    pub fn describe(&self, found: Findings) -> PreviewedRule {
        let rule = self.limits.rule();
        let if_across = |row: &Row| {
            let own = self.condition_of(row, &found);
            matches!(own.judge(&row.sums), Finding::Across(_)).then_some(own.limit.threshold())
        };
        let across = Vec::from_iter(found.outcome.rows.iter().filter_map(|row| Some((row, if_across(row)?))));
        let worst = |(row, limit): &(&Row, f64)| WorstRow {
            row: rows::row(&self.subject, &found, row),
            limit: *limit,
        };
        let cost = self.cost(&found);
        PreviewedRule {
            rule: rule.name.clone(),
            by: rule.by_names.clone(),
            across: across.len(),
            proved: found.outcome.is_proved,
            worst: across.iter().take(WORST).map(worst).collect(),
            records: found.records(&found.outcome.total),
            value: found.value(),
            warnings: self.warnings.iter().cloned().chain(self.doubts(&found, &cost)).collect(),
            cost,
            covers: found.covers.clone(),
        }
    }

    fn condition_of(&self, row: &Row, found: &Findings) -> Condition {
        let limit = self.limits.of(&row.key).unwrap_or(self.limits.rule().own_limit()).limit;
        Condition { limit, ..found.condition.clone() }
    }

    fn cost(&self, found: &Findings) -> Cost {
        let (rule, scope) = (self.limits.rule(), &self.subject.scope);
        let seconds = (rule.windows[0].ticks * TICK_MS) as f64 / 1000.0;
        let rates = found
            .answered
            .iter()
            .map(|(view, it)| view.records_per_s.max(found.records(&it.total) as f64 / seconds));
        Cost {
            sums: rule.condition.dims(),
            keys: found.answered.iter().map(|(_, it)| it.rows).max().filter(|_| rule.is_keyed()).unwrap_or(0),
            records_per_s: rates.fold(0.0, f64::max),
            shares_sums_with: self.subject.running.clone().filter(|_| scope.pins.is_empty()),
        }
    }

    /// Why the rule may find something else once it runs, besides what the sites have said.
    fn doubts(&self, found: &Findings, cost: &Cost) -> impl Iterator<Item = String> {
        let (rule, tick) = (self.limits.rule(), Tick(found.covers.tick));
        let oldest = found.answered.iter().map(|(_, summary)| summary.first_tick).min();
        let young = oldest.filter(|first| *first > rule.span_at(tick.0).start).map(|first| {
            let seconds = tick.since(Tick(first)) * TICK_MS / 1000;
            format!("the sites' logs are shorter than its window: they began {seconds} s ago")
        });
        let has_no_records = !found.answered.is_empty() && found.outcome.total.iter().all(|sum| *sum == 0);
        let (records, least) = (found.records(&found.outcome.total), rule.condition.min_records);
        let room = rule.key_limits.max_groups as u64;
        let may_be_across = |row: &&Row| self.condition_of(row, found).may_hide_a_crossing(&row.sums);
        let infinite = found.outcome.rows.iter().filter(may_be_across).count();
        let doubts = [
            (infinite > 0).then(|| {
                format!("it would be UNCERTAIN, since the value of {infinite} of its groups is infinite, as with errors over no successes")
            }),
            has_no_records
                .then(|| "no record in the window has its fields and passes its `where`".to_owned()),
            (1..least)
                .contains(&records)
                .then(|| format!("the window has {records} records, and its `min_records` asks for {least}")),
            young,
            (cost.keys > room).then(|| {
                format!("a site has {} keys, and it would watch {room}; raise its `max_groups`", cost.keys)
            }),
        ];
        doubts.into_iter().flatten()
    }
}

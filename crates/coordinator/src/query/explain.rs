//! An explanation is the query for the rows that do most to take a rule's value across.

use std::sync::Arc;

use safezone_net::http::ApiError;
use safezone_protocol::Group;
use safezone_protocol::store::Stored;
use safezone_query::{Goal, Row};
use safezone_rules::Rule;
use safezone_rules::table::{Limits, OwnLimit};

use super::{Asker, Pass, Subject, Wanted, words};
use crate::json::{ExplainedRow, Explanation};
use crate::replica::Replica;

/// How many rows a page names at most.
const PAGE_ROWS: usize = 5;

/// A page has the sites send little more than their best rows.
const PAGE_BYTES: (usize, usize) = (Wanted::BYTES.0, 5000);

/// Explains one group of a running rule, or all of the rule if `group` is empty.
pub async fn for_a_call(
    replica: &Replica,
    pass: &Pass,
    (stored, rule): (&Stored, &Rule),
    (group, by, top): (&Group, &[String], usize),
) -> Result<Explanation, ApiError> {
    let wanted =
        Wanted { group, by, goal: Goal::Pushing(top), keeps_empty_rows: false, bytes: Wanted::BYTES };
    let subject = subject(stored, rule, wanted).map_err(ApiError::bad_request)?;
    explain(replica, pass, subject, group).await
}

/// A group's top rows by its rule's `explain_by`, in words. `None` if no site can be asked now.
pub async fn for_a_page(replica: &Replica, rule: &str, group: &Group) -> Option<String> {
    let stored = replica.store.stored();
    let rule = stored.rules.set.rules().iter().find(|it| it.name == rule)?;
    let (by, goal) = (&rule.explain_by[..], Goal::Pushing(PAGE_ROWS));
    let subject = match subject(
        &stored,
        rule,
        Wanted { group, by, goal, keeps_empty_rows: false, bytes: PAGE_BYTES },
    ) {
        Ok(subject) => subject,
        Err(why) => return Some(format!("The window cannot be split: {why}")),
    };
    let pass = replica.queries.budgets.admit(Asker::Pages).ok()?;
    let explanation = explain(replica, &pass, subject, group).await.ok()?;
    (explanation.covers.sites > 0).then(|| words::words(&explanation))
}

/// Rows are ranked against the key's own limit, or the default one for all keys together. With no limit, that is 0.
fn subject(stored: &Stored, rule: &Rule, wanted: Wanted<'_>) -> Result<Subject, String> {
    let (key, labels) = if wanted.group.is_empty() { Default::default() } else { wanted.group.split(rule) };
    let of_key = |key| Limits::new(Arc::new(rule.clone()), &stored.tables).rule_of(Some(key)).own_limit();
    let own = key.as_ref().map_or(rule.default_limit(), of_key);
    let judged = rule.judged_by(OwnLimit::named(own.limit, own.threshold().or(Some(0.0)), None));
    let subject = Subject::new(stored, &stored.rules.set, &judged, wanted)?;
    if !subject.has_sites() {
        return Err(format!("no site counts for {}{labels}", rule.name));
    }
    subject.check_labels().map(|()| subject)
}

async fn explain(
    replica: &Replica,
    pass: &Pass,
    subject: Subject,
    group: &Group,
) -> Result<Explanation, ApiError> {
    let subject = Arc::new(subject);
    let found = replica.queries.ask(&replica.driver, pass, &subject).await?;
    let (outcome, value) = (&found.outcome, |sums: &[i128]| found.condition.judge(sums).value());
    let row = |row: &Row| ExplainedRow {
        values: subject.values_of(row),
        records: found.records(&row.sums),
        value: value(&row.sums),
        value_without: value(&Vec::from_iter(
            outcome.total.iter().zip(&row.sums).map(|(all, own)| all.saturating_sub(*own)),
        ))
        .filter(|_| !subject.rule.is_distinct()),
        pushes_across: row.rank > 0.0,
    };
    Ok(Explanation {
        rule: subject.rule.name.clone(),
        group: group.0.iter().cloned().collect(),
        by: subject.names(),
        records: found.records(&outcome.total),
        value: found.value(),
        rows: outcome.rows.iter().map(row).collect(),
        proved: outcome.is_proved,
        proved_rows: outcome.proved_rows,
        covers: found.covers.clone(),
    })
}

//! `POST /v1/query`: the rows with the highest values, or the lowest.

use safezone_protocol::store::Stored;
use safezone_protocol::{Group, Tick};
use safezone_query::{Goal, Row};
use safezone_rules::table::OwnLimit;
use safezone_rules::{Query, Rule, RuleSet};
use safezone_zones::Limit;

use super::{Findings, Subject, Wanted};
use crate::json::{Order, QueryAnswer, QueryRequest, QueryRow};

const TOP_DEFAULT: usize = 10;
const TOP_MAX: usize = 1000;

/// Each may take milliseconds and megabytes to compile, at the leader and at every site.
const MAX_REGULAR_EXPRESSIONS: usize = 8;

/// Each takes a site about a nanosecond for every record of the window.
const MAX_PASSES: usize = 256;

/// How many rows a call asks for.
pub fn top(asked: Option<usize>) -> Result<usize, String> {
    Some(asked.unwrap_or(TOP_DEFAULT))
        .filter(|top| (1..=TOP_MAX).contains(top))
        .ok_or(format!("`top` goes from 1 to {TOP_MAX}"))
}

/// A query as the only rule of a set, and as it is with this `limit`. The error says what is wrong with it.
pub(super) fn compile(
    stored: &Stored,
    request: &QueryRequest,
    limit: f64,
) -> Result<(RuleSet, Rule), String> {
    let QueryRequest { value, r#where, sites, by, window, min_records, order, top: _ } = request.clone();
    let texts = || [&value].into_iter().chain(&r#where).chain(&sites);
    if texts().map(|text| text.matches("=~").count() + text.matches("!~").count()).sum::<usize>()
        > MAX_REGULAR_EXPRESSIONS
    {
        return Err(format!(
            "a query has at most {MAX_REGULAR_EXPRESSIONS} regular expressions; join some with `|`"
        ));
    }
    let usual = Query::over(stored.rules.set.file());
    let window = window.unwrap_or(usual.window.clone());
    let secret = crate::secret::of_fleet(&stored.rules.set);
    let set = Query { value, filter: r#where, sites, by, window, min_records, secret, ..usual }.compile()?;
    if set.explain()[0].passes > MAX_PASSES {
        return Err(format!(
            "this query would take over {MAX_PASSES} passes over the records; use fewer tests and terms"
        ));
    }
    let limit = if order == Order::Highest { Limit::Above(limit) } else { Limit::Below(limit) };
    let rule = set.rules()[0].judged_by(OwnLimit { limit, recover_at: None });
    Ok((set, rule))
}

/// What a request asks. The error says what is wrong with it.
pub fn subject(stored: &Stored, request: &QueryRequest) -> Result<Subject, String> {
    let (goal, (set, rule)) = (Goal::Top(top(request.top)?), compile(stored, request, 0.0)?);
    let wanted = Wanted {
        group: &Group::default(),
        by: &rule.by_names,
        goal,
        keeps_empty_rows: false,
        bytes: Wanted::BYTES,
    };
    let subject = Subject::new(stored, &set, &rule, wanted)?;
    subject.check_labels()?;
    match subject.has_sites() {
        true => Ok(subject),
        false => Err("no site counts for this query; `safezone sites list` shows the sites' labels".into()),
    }
}

/// What its caller gets.
pub fn answer(subject: &Subject, found: Findings) -> QueryAnswer {
    let (outcome, by) = (&found.outcome, subject.names());
    let has_values = !subject.lacks_its_past(Tick(found.covers.tick), &found.answered);
    let rows = if by.is_empty() {
        let total = of_sums(&found, &outcome.total);
        vec![QueryRow { value: found.value().filter(|_| has_values), ..total }]
    } else {
        outcome.rows.iter().filter(|_| has_values).map(|it| row(subject, &found, it)).collect()
    };
    let proved_rows = if outcome.is_proved { rows.len() } else { outcome.proved_rows.min(rows.len()) };
    QueryAnswer { by, rows, proved: outcome.is_proved, proved_rows, covers: found.covers }
}

pub(super) fn row(subject: &Subject, found: &Findings, row: &Row) -> QueryRow {
    let values = subject.values_of(row).into_iter().map(|(name, value)| (name, value.unwrap_or_default()));
    QueryRow { values: values.collect(), ..of_sums(found, &row.sums) }
}

fn of_sums(found: &Findings, sums: &[i128]) -> QueryRow {
    QueryRow {
        values: Default::default(),
        records: found.records(sums),
        value: found.condition.judge(sums).value(),
    }
}

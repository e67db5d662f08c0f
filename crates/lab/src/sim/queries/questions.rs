//! What the client asks: the value of any rule that the run ever has, and values that no rule has the sums for.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use safezone_coordinator::asking::{self, Findings, Subject, Trial};
use safezone_coordinator::json::{Order, QueryRequest};
use safezone_protocol::store::{Member, Stored};
use safezone_protocol::{SiteId, TICK_MS};
use safezone_rules::{Rule, RuleSet};
use safezone_zones::Limit;
use toml::{Table, Value, toml};

use crate::promises::queries::{Query, Reply, Values};
use crate::sim::plan::{Configs, number_of};

pub struct Questions {
    /// One rule for each, with no setting about sites.
    pub rules: RuleSet,
    requests: Vec<QueryRequest>,
}

/// A question as the leader has compiled it.
pub enum Asked {
    Top(Arc<Subject>),
    Preview(Trial),
}

impl Questions {
    pub fn about(configs: &Configs) -> Self {
        let mut file: Table = configs.0[0].source().parse().expect("a rule set's source is TOML");
        file.retain(|name, _| ["fields", "lease", "distinct_secret"].contains(&name));
        let parse = |rules: &[Table]| {
            let named = |(nth, rule): (usize, &Table)| {
                let mut rule = rule.clone();
                rule.insert("name".into(), format!("query-{nth}").into());
                rule
            };
            let mut file = file.clone();
            file.insert("rule".into(), Vec::from_iter(rules.iter().enumerate().map(named)).into());
            RuleSet::parse(&file.to_string()).ok()
        };
        let mut tables = Vec::new();
        for table in configs.0.iter().flat_map(|set| set.rules()).flat_map(variations) {
            if !tables.contains(&table) && parse(std::slice::from_ref(&table)).is_some() {
                tables.push(table);
            }
        }
        let rules = parse(&tables).expect("each of them is valid");
        let request = |(rule, table): (&Rule, &Table)| QueryRequest {
            value: rule.value.clone(),
            r#where: rule.filter.clone(),
            by: rule.by_names.clone(),
            window: table["window"].as_str().map(String::from),
            min_records: table.contains_key("min_records").then_some(rule.condition.min_records),
            ..QueryRequest::default()
        };
        Self { requests: rules.rules().iter().zip(&tables).map(request).collect(), rules }
    }

    /// `None` if the leader refuses it, as it does when no site counts.
    pub fn draw(&self, rng: &mut SmallRng, stored: &Stored) -> Option<(Query, Asked)> {
        let rule = rng.random_range(0..self.requests.len());
        let mut request = self.requests[rule].clone();
        let label = *[None, None, None, Some("name"), Some("region")].choose(rng)?;
        request.by.extend(label.map(|label| format!("site.{label}")));
        let labels = |member: &Member| match label {
            Some("name") => Some(Values::from([("site.name".into(), member.name.clone())])),
            Some(label) => Some(Values::from([(format!("site.{label}"), member.labels.get(label)?.clone())])),
            None => Some(Values::new()),
        };
        let members = (0..).map(SiteId).zip(&stored.fleet.sites).filter(|(_, member)| !member.retired);
        let sites = members.filter_map(|(id, member)| Some((number_of(&stored.fleet, id)?, labels(member)?)));

        let limit = self.rules.rules()[rule].condition.limit;
        let top = rng.random_ratio(3, 4).then_some((*[1, 3, 10, 1000].choose(rng)?, rng.random_ratio(1, 4)));
        let is_lowest = top.map_or(matches!(limit, Limit::Below(_)), |(_, is_lowest)| is_lowest);
        (request.top, request.order) =
            (top.map(|it| it.0), if is_lowest { Order::Lowest } else { Order::Highest });
        // With few bytes to spend, a small fleet needs as many rounds as a large one.
        let bytes = *[0, 300, 2000, 500_000].choose(rng)?;
        let asked = match top {
            Some(_) => Asked::Top(asking::subject(stored, &request).ok()?.within(bytes).into()),
            None => Asked::Preview(Trial::of_query(stored, &request, limit.threshold()).ok()?),
        };
        Some((
            Query { rule, sites: sites.collect(), top, acknowledged: BTreeMap::new(), when_ms: 0..0 },
            asked,
        ))
    }
}

/// The rule's own value, the same over another window, and two about its keys. The product may refuse some.
fn variations(rule: &Rule) -> Vec<Table> {
    let (value, by) = (rule.value.clone(), Vec::from_iter(rule.key_names().cloned()));
    let window = format!("{}ms", rule.window_ticks * TICK_MS);
    let side = if matches!(rule.condition.limit, Limit::Below(_)) { "below" } else { "above" };
    let mut own = toml! { value = value by = by window = window };
    own.insert(
        side.into(),
        Some(rule.condition.limit.threshold()).filter(|it| it.is_finite()).unwrap_or(1.0).into(),
    );
    own.extend(rule.filter.clone().map(|filter| ("where".into(), filter.into())));
    let least = i64::try_from(rule.condition.min_records).ok().filter(|least| *least > 1);
    own.extend(least.map(|least| ("min_records".into(), least.into())));
    let with =
        |name: &str, value: Value| Table::from_iter(own.clone().into_iter().chain([(name.into(), value)]));
    let mut all = vec![own.clone(), with("window", "3s".into())];
    if rule.is_keyed() {
        all.extend(["count()", "sum(status >= 500)"].map(|value| with("value", value.into())));
    }
    all
}

impl Asked {
    pub fn subject(&self) -> &Arc<Subject> {
        match self {
            Self::Top(subject) | Self::Preview(Trial { subject, .. }) => subject,
        }
    }

    /// What the API would answer.
    pub fn reply(&self, found: Findings) -> Reply {
        match self {
            Self::Top(subject) => {
                let answer = asking::answer(subject, found);
                let (found, proved_rows, is_proved) = (answer.rows.len(), answer.proved_rows, answer.proved);
                Reply { covers: answer.covers, rows: answer.rows, found, proved_rows, is_proved }
            }
            Self::Preview(trial) => {
                let answer = trial.describe(found);
                let rows = answer.worst.into_iter().map(|it| it.row).collect();
                Reply {
                    covers: answer.covers,
                    rows,
                    found: answer.across,
                    proved_rows: 0,
                    is_proved: answer.proved,
                }
            }
        }
    }
}

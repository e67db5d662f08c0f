//! `safezone status RULE LABEL=VALUE`.

use anyhow::ensure;
use safezone_coordinator::client::Client;
use safezone_coordinator::json::{GroupReading, GroupValue, Rule, RuleStatus, State};
use safezone_net::now;
use safezone_protocol::Tick;
use serde_json::json;

use super::{group, join, limit, remarks};
use crate::print;

pub fn parse_label(text: &str) -> Result<(String, String), &'static str> {
    let (label, value) = text.split_once('=').ok_or("write it as LABEL=VALUE, such as customer=acme")?;
    Ok((label.into(), value.into()))
}

/// Prints a group's status, and its value now, which the leader may have to ask the sites for.
pub async fn show(
    client: &Client,
    rule: &Rule,
    labels: &[(String, String)],
    as_json: bool,
) -> anyhow::Result<()> {
    ensure!(!rule.by.is_empty(), "{} has no `by`, and so no groups", rule.name);
    let is_given = |name: &String| labels.iter().any(|(label, _)| label == name);
    ensure!(
        labels.len() == rule.by.len() && rule.by.iter().all(is_given),
        "name a group of {} as {}=VALUE",
        rule.name,
        rule.by.join("=VALUE ")
    );
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(labels).finish();
    let value: GroupValue = client.ask(&format!("/v1/rules/{}/group/value?{query}", rule.name)).await?;
    let status: RuleStatus = client.get(&format!("/v1/rules/{}/group?{query}", rule.name)).await?;
    if as_json {
        return print::json(&json!({"status": status, "value": value}));
    }
    let rule = &with_limit(rule, value.limit);
    let (latest, now_ms) = (value.latest.as_ref(), now().unix_ms);
    let age = |tick| format!("{:.1} s", now_ms.saturating_sub(Tick(tick).end_ms()) as f64 / 1000.0);
    let at_odds = latest.filter(|latest| is_at_odds(rule, &status, latest)).map(|latest| {
        let newer = status.value.zip(status.cut_tick).filter(|(_, tick)| *tick > latest.tick);
        let newer = newer
            .map(|(value, tick)| format!(", and the status rests on {value:.4}, from {} ago", age(tick)));
        format!("this value is from {} ago{}", age(latest.tick), newer.unwrap_or_default())
    });
    let stale = (!value.fresh).then(|| "the sites could not be asked just now".to_owned());
    let row = [
        format!("{}{}", rule.name, group(&status)),
        status.status.to_string(),
        print::or_dash(latest.and_then(|latest| latest.value).map(|value| format!("{value:.4}"))),
        print::or_dash(limit(rule)),
        print::or_dash(latest.map(|latest| latest.records.to_string())),
        print::or_dash(latest.map(|latest| age(latest.tick))),
        join([at_odds, remarks(&status, now_ms), latest.and_then(caveat), stale]),
    ];
    print::table(["GROUP", "STATUS", "VALUE", "LIMIT", "RECORDS", "AGE", ""], [row].into_iter())
}

/// The rule as it is for a group, whose limit may come from its row.
fn with_limit(rule: &Rule, limit: Option<f64>) -> Rule {
    let is_below = rule.below.is_some() || rule.table.as_ref().is_some_and(|table| table.below.is_some());
    Rule { above: limit.filter(|_| !is_below), below: limit.filter(|_| is_below), ..rule.clone() }
}

/// Whether the value is on the other side of the limit than the status, as one from before a change is.
fn is_at_odds(rule: &Rule, status: &RuleStatus, reading: &GroupReading) -> bool {
    let is_across =
        |value| rule.above.is_some_and(|it| value > it) || rule.below.is_some_and(|it| value < it);
    status.status != State::Uncertain
        && reading.value.is_some_and(|value| is_across(value) != (status.status == State::Firing))
}

/// Why a value is absent, or is not the whole story.
fn caveat(reading: &GroupReading) -> Option<String> {
    let absent = match (reading.seen, reading.partial) {
        (true, _) => reading.reason.clone(),
        (false, false) => Some("no site has a record of it in the window".into()),
        (false, true) => Some("no site that answered has a record of it in the window".into()),
    };
    let partial = reading.partial.then(|| "the value leaves some input out".to_owned());
    Some(join([absent, partial])).filter(|caveat| !caveat.is_empty())
}

//! `safezone status`.

use std::io::Write;

use anyhow::{Context, ensure};
use safezone_coordinator::client::Client;
use safezone_coordinator::json::{
    Coverage, GroupCounts, Groups, Rule, RuleCoverage, RuleStatus, Rules, State,
};
use safezone_net::ClientArgs;
use safezone_protocol::{Group, Tick};

use crate::print;

mod one_group;

pub use one_group::parse_label;

/// How many groups are shown under each rule, unless one rule is asked for.
const GROUPS_SHOWN: usize = 10;

/// How many sites a warning names.
const SITES_NAMED: usize = 5;

/// Show each rule's status, and the groups that fire or are pending. Give --url several coordinators, with commas, to ask whichever can answer
#[derive(clap::Args)]
pub struct Args {
    /// Only this rule, with all such groups
    rule: Option<String>,
    /// Only this group, calm or not, with its value now: customer=acme
    #[arg(value_name = "LABEL=VALUE", value_parser = one_group::parse_label, conflicts_with = "check")]
    group: Vec<(String, String)>,
    // Off by default, so that the command fails only if it gets no answer. It lets a script wait until all is well,
    // which is a gain that was not measured. Turn it on in such a script. No journal entry weighs it;
    // journal/bugs/restart-passes-for-input.md is about what it checks.
    /// Fail unless every rule that is shown is SAFE, and none of their sites has stopped or late input. A shadow rule counts only if it is named
    #[arg(long)]
    check: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::runtime::block_on(show(args))
}

async fn show(args: Args) -> anyhow::Result<()> {
    let client = Client::new(&args.client)?;
    let mut running: Rules = client.get("/v1/rules").await?;
    if let Some(name) = &args.rule {
        running.rules.retain(|rule| rule.name == *name);
        let hint = if name.contains('=') { ". For one group, write: status RULE LABEL=VALUE" } else { "" };
        let rule = running.rules.first().with_context(|| format!("no rule is named {name:?}{hint}"))?;
        if !args.group.is_empty() {
            return one_group::show(&client, rule, &args.group, args.json).await;
        }
    }
    // Scripts ask often, so only the table has the sites count their keys.
    let path = "/v1/coverage";
    let asked = if args.json || args.check { client.get(path).await } else { client.ask(path).await };
    // Only the leader can answer that, and the statuses are worth showing without it.
    let coverage: Option<Coverage> = asked
        .inspect_err(|error| eprintln!("warning: cannot tell whether the sites have input: {error}"))
        .ok();
    let cover = |rule: &Rule| coverage.as_ref()?.rules.iter().find(|covered| covered.rule == rule.name);
    let has_input = |rule| cover(rule).is_some_and(|it| it.sites > 0 && it.sites_without_input == 0);
    let lacks_input = !running.rules.iter().all(has_input);
    if args.json {
        print::json(&Document { running: &running, coverage: coverage.as_ref() })?;
    } else {
        let limit = if args.rule.is_some() { usize::MAX } else { GROUPS_SHOWN };
        let mut rows = Vec::new();
        for rule in &running.rules {
            rows.push(row(rule, cover(rule), running.now_unix_ms));
            if rule.groups.is_some_and(|counts| counts != GroupCounts::default()) {
                let path = format!("/v1/rules/{}/groups?show=active&limit={limit}", rule.name);
                rows.extend(group_rows(rule, &client.get(&path).await?, running.now_unix_ms));
            }
        }
        print::table(
            ["RULE", "STATUS", "LAST EXACT", "LIMIT", "WATCHES", "EVIDENCE", "EPOCH", ""],
            rows.into_iter(),
        )?;
        if let Some(coverage) = coverage.as_ref().filter(|_| lacks_input) {
            warn("no records are reaching", &coverage.stopped_sites)?;
            warn("records are arriving too late to be counted at", &coverage.late_sites)?;
        }
    }
    let is_safe = |rule: &Rule| rule.current.as_ref().is_some_and(|current| current.status == State::Safe);
    // A rule that is only being tried must not hold up an upgrade.
    let mut checked = running.rules.iter().filter(|rule| !rule.shadow || args.rule.is_some());
    ensure!(!args.check || checked.all(is_safe), "not every rule is SAFE");
    ensure!(
        !(args.check && lacks_input),
        "every rule is SAFE, but not all are known to be getting their records"
    );
    Ok(())
}

/// What `--json` prints.
#[derive(serde::Serialize)]
struct Document<'a> {
    #[serde(flatten)]
    running: &'a Rules,
    coverage: Option<&'a Coverage>,
}

fn warn(trouble: &str, sites: &[String]) -> std::io::Result<()> {
    let (named, others) = sites.split_at(sites.len().min(SITES_NAMED));
    let others = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
    if named.is_empty() {
        return Ok(());
    }
    writeln!(
        std::io::stdout(),
        "warning: {trouble} {}{others}, so no rule can see what happens there",
        named.join(", ")
    )
}

/// Such as "11 of 12 sites, about 3000 keys".
fn watched(&RuleCoverage { sites, sites_with_input, keys, .. }: &RuleCoverage) -> String {
    let plural = |is_one: bool| if is_one { "" } else { "s" };
    let some = if sites_with_input < sites { format!("{sites_with_input} of ") } else { String::new() };
    let keys = keys.map(|keys| {
        format!(", {}{} key{}", if keys.exact { "" } else { "about " }, keys.count, plural(keys.count == 1))
    });
    format!("{some}{sites} site{}{}", plural(sites == 1), keys.unwrap_or_default())
}

fn row(rule: &Rule, covered: Option<&RuleCoverage>, now_unix_ms: u64) -> [String; 8] {
    let of_current = |show: &dyn Fn(&RuleStatus) -> String| print::or_dash(rule.current.as_ref().map(show));
    let age_ms = |status: &RuleStatus| now_unix_ms.saturating_sub(Tick(status.checked_through_tick).end_ms());
    [
        rule.name.clone(),
        of_current(&|status| status.status.to_string()),
        print::or_dash(rule.exact.map(|exact| format!("{:.4}", exact.value))),
        print::or_dash(limit(rule)),
        print::or_dash(covered.map(watched)),
        of_current(&|status| format!("{:.1} s old", age_ms(status) as f64 / 1000.0)),
        of_current(&|status| status.epoch.to_string()),
        match &rule.current {
            Some(status) => join([
                rule.shadow.then(|| "shadow rule, pages nobody".into()),
                rule.groups.and_then(count_groups),
                remarks(status, now_unix_ms),
            ]),
            None => "waiting for its first cut".into(),
        },
    ]
}

fn limit(rule: &Rule) -> Option<String> {
    rule.above.map(|limit| format!("above {limit}")).or(rule.below.map(|limit| format!("below {limit}")))
}

fn count_groups(
    GroupCounts { firing, partial, pending, unresolved, out_of_domain }: GroupCounts,
) -> Option<String> {
    let counts = [
        (firing, "firing"),
        (partial, "firing on incomplete data"),
        (pending, "pending"),
        (unresolved, "with a page still open"),
        (out_of_domain, "with no value"),
    ];
    let counts: Vec<_> = counts
        .iter()
        .filter(|(count, _)| *count > 0)
        .map(|(count, what)| format!("{count} {what}"))
        .collect();
    (!counts.is_empty()).then(|| format!("groups: {}", counts.join(", ")))
}

fn group_rows(rule: &Rule, Groups { groups, total }: &Groups, now_unix_ms: u64) -> Vec<[String; 8]> {
    let row = |status: &RuleStatus| {
        [
            format!("  {}", group(status)),
            status.status.to_string(),
            print::or_dash(status.value.map(|value| format!("{value:.4}"))),
            String::new(),
            String::new(),
            String::new(),
            status.epoch.to_string(),
            remarks(status, now_unix_ms).unwrap_or_default(),
        ]
    };
    let mut rows: Vec<_> = groups.iter().map(row).collect();
    if *total > groups.len() {
        let mut more: [String; 8] = Default::default();
        more[0] = format!("  and {} more", total - groups.len());
        more[7] = format!("`safezone status {}` shows them all", rule.name);
        rows.push(more);
    }
    rows
}

/// A status's group as `{customer="acme"}`, escaped for a terminal. It is empty for a rule itself.
pub fn group(status: &RuleStatus) -> Group {
    Group(status.group.clone().into_iter().collect())
}

/// What else there is to say of a status: its wait, why it is UNCERTAIN, and whom it leaves out.
pub fn remarks(status: &RuleStatus, now_unix_ms: u64) -> Option<String> {
    let pending_since =
        status.pending_since_tick.or(status.partial.and_then(|partial| partial.pending_since_tick));
    let pending = pending_since
        .map(|tick| format!("pending for {} s", now_unix_ms.saturating_sub(Tick(tick).end_ms()) / 1000));
    let partial = status.partial.map(|partial| {
        let side = if partial.across { "FIRING" } else { "not firing" };
        match partial.value {
            Some(value) => format!("{side} on the incomplete data, which had {value:.4} at first"),
            None => format!("{side} on the incomplete data"),
        }
    });
    let excluded = &status.excluded_sites;
    let excluded = (!excluded.is_empty()).then(|| format!("away for maintenance: {}", excluded.join(", ")));
    let unresolved =
        status.unresolved.then(|| match status.incident.as_ref().map(|it| &it.waiting_for[..]) {
            None | Some([]) => "its page is still open".to_owned(),
            Some(sites) => format!("its page is open, and waits for {}", sites.join(", ")),
        });
    Some(join([unresolved, pending, status.reason.clone(), partial, excluded]))
        .filter(|remarks| !remarks.is_empty())
}

/// The parts that there are, with semicolons between.
pub fn join(parts: impl IntoIterator<Item = Option<String>>) -> String {
    parts.into_iter().flatten().collect::<Vec<_>>().join("; ")
}

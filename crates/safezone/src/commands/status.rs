//! `safezone status`.

use anyhow::{Context, ensure};
use safezone_coordinator::client::Client;
use safezone_coordinator::json::{Rule, RuleStatus, Rules, State};
use safezone_net::ClientArgs;
use safezone_protocol::Tick;

use crate::print;

/// Show each rule's status. Give --url several coordinators, with commas, to ask whichever can answer
#[derive(clap::Args)]
pub struct Args {
    /// Only this rule
    rule: Option<String>,
    /// Fail unless every rule that is shown is SAFE
    #[arg(long)]
    check: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut running: Rules =
        crate::runtime::block_on(async { Ok(Client::new(&args.client)?.get("/v1/rules").await?) })?;
    if let Some(name) = &args.rule {
        running.rules.retain(|rule| rule.name == *name);
        running.rules.first().with_context(|| format!("no rule is named {name:?}"))?;
    }
    if args.json {
        print::json(&running)?;
    } else {
        let rows = running.rules.iter().map(|rule| row(rule, running.now_unix_ms));
        print::table(["RULE", "STATUS", "LAST EXACT", "LIMIT", "EVIDENCE", "EPOCH", ""], rows)?;
    }
    let is_safe = |rule: &Rule| rule.current.as_ref().is_some_and(|current| current.status == State::Safe);
    ensure!(!args.check || running.rules.iter().all(is_safe), "not every rule is SAFE");
    Ok(())
}

fn row(rule: &Rule, now_unix_ms: u64) -> [String; 7] {
    let of_current = |show: &dyn Fn(&RuleStatus) -> String| print::or_dash(rule.current.as_ref().map(show));
    let age_ms = |status: &RuleStatus| now_unix_ms.saturating_sub(Tick(status.checked_through_tick).end_ms());
    let limit =
        rule.above.map(|limit| format!("above {limit}")).or(rule.below.map(|limit| format!("below {limit}")));
    [
        rule.name.clone(),
        of_current(&|status| status.status.to_string()),
        print::or_dash(rule.exact.map(|exact| format!("{:.4}", exact.value))),
        print::or_dash(limit),
        of_current(&|status| format!("{:.1} s old", age_ms(status) as f64 / 1000.0)),
        of_current(&|status| status.epoch.to_string()),
        rule.current.as_ref().map_or_else(|| "waiting for its first cut".into(), doubts),
    ]
}

/// Why a status is UNCERTAIN, and what is known all the same.
pub fn doubts(status: &RuleStatus) -> String {
    let partial = status.partial.map(|partial| {
        let side = if partial.across { "ACROSS" } else { "not across" };
        format!("; the data at hand give {:.4}, {side} the limit", partial.value.unwrap_or(f64::NAN))
    });
    status.reason.clone().unwrap_or_default() + &partial.unwrap_or_default()
}

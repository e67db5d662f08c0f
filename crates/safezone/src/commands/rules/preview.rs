//! `safezone rules preview`.

use std::io::Write;
use std::path::PathBuf;

use safezone_backtest::estimate::{Estimate, Load};
use safezone_coordinator::client::Client;
use safezone_coordinator::json::{Cost, PreviewedRule, WorstRow};
use safezone_rules::{Rule, RuleSet};
use serde_json::json;

use super::check::{size, traffic};
use crate::commands::common::Common;
use crate::commands::query::{cells, number, warnings};
use crate::print;

/// Say what each of a file's rules would find now, and what it would cost. It changes nothing, and the read token will do
#[derive(clap::Args)]
pub struct Args {
    /// A file, or a folder of .toml files, as for `rules apply`
    file: PathBuf,
    /// The namespace that it is for [default: default]
    #[arg(long, value_name = "NAME")]
    namespace: Option<String>,
    #[command(flatten)]
    common: Common,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let namespace = args.namespace.as_deref();
    let rules = super::read_for(&args.file, namespace)?;
    let asking =
        async { anyhow::Ok(Client::new(&args.common.client)?.preview(namespace, rules.source()).await?) };
    let preview = crate::runtime::block_on(asking)?;
    let found = preview
        .rules
        .iter()
        .zip(rules.rules())
        .map(|(found, rule)| (found, estimate(&rules, rule, &found.cost)));
    if args.common.json {
        let with_estimate = |(found, estimate): (&PreviewedRule, Estimate)| {
            let mut entry = json!(found);
            entry["cost"]["estimate"] = json!(estimate);
            entry
        };
        return print::json(
            &json!({"rules": Vec::from_iter(found.map(with_estimate)), "warnings": preview.warnings}),
        );
    }
    if rules.rules().is_empty() {
        writeln!(std::io::stdout(), "{} has no rules.", args.file.display())?;
    }
    found.into_iter().try_for_each(|(found, estimate)| show(found, estimate))?;
    preview.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(writeln!(std::io::stdout(), "Nothing was changed.")?)
}

#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "the cast saturates, and it is an estimate"
)]
fn estimate(rules: &RuleSet, rule: &Rule, cost: &Cost) -> Estimate {
    let keys = u32::try_from(cost.keys).unwrap_or(u32::MAX).max(1);
    Load { records_per_s: (cost.records_per_s.ceil() as u32).max(1), keys, values: Load::USUAL_VALUES }
        .of_rule(rules, rule)
}

fn show(found: &PreviewedRule, estimate: Estimate) -> anyhow::Result<()> {
    let (PreviewedRule { rule, by, across, cost, .. }, mut out) = (found, std::io::stdout());
    let at_least = if found.proved { "" } else { "at least " };
    match (by.is_empty(), across) {
        (true, 0) if found.value.is_none() => {
            writeln!(out, "{rule} has no value over {} records", found.records)?;
        }
        (true, _) => {
            let verb = if *across > 0 { "is across its limit" } else { "is not across its limit" };
            writeln!(
                out,
                "{rule} {verb}: its value is {} over {} records",
                number(found.value),
                found.records
            )?;
        }
        (false, 1) => writeln!(out, "{rule}: {at_least}1 group is across its limit")?,
        (false, _) => writeln!(out, "{rule}: {at_least}{across} groups are across their limits")?,
    }
    if !by.is_empty() && !found.worst.is_empty() {
        let head = by.iter().cloned().chain(["RECORDS", "VALUE", "LIMIT"].map(String::from)).collect();
        let line = |WorstRow { row, limit }: &WorstRow| [cells(by, row), vec![limit.to_string()]].concat();
        let mut lines: Vec<Vec<String>> = [head].into_iter().chain(found.worst.iter().map(line)).collect();
        lines.iter_mut().for_each(|line| line[0].insert_str(0, "  "));
        print::columns(lines)?;
    }
    let keys = if cost.keys > 0 { format!(", which has {} keys", cost.keys) } else { String::new() };
    let shared = cost
        .shares_sums_with
        .as_ref()
        .map(|other| format!("; the running rule {other} has these sums already"));
    writeln!(
        out,
        "  memory   about {} at the busiest site{keys}{}",
        size(estimate.memory_bytes),
        shared.unwrap_or_default()
    )?;
    writeln!(out, "  traffic  {}", traffic(estimate))?;
    warnings(&found.covers)
        .chain(found.warnings.clone())
        .try_for_each(|warning| writeln!(out, "  warning  {warning}"))?;
    Ok(writeln!(out)?)
}

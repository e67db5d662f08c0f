//! `safezone rules check`.

use std::io::Write;
use std::path::{Path, PathBuf};

use safezone_backtest::estimate::{Estimate, Load};
use safezone_backtest::table_files::TableFiles;
use safezone_protocol::TICK_MS;
use safezone_protocol::timing::{PROMISE_MS, Schedule};
use safezone_rules::{Rule, RuleSet};
use serde_json::json;

use crate::print;

const SECONDS_A_DAY: f64 = 86_400.0;

/// Check a file, explain each rule, and estimate its memory and traffic at a site
#[derive(clap::Args)]
pub struct Args {
    /// The configuration: a file, or a folder of them
    file: PathBuf,
    #[command(flatten)]
    tables: TableFiles,
    /// For the estimates: how many records a site takes each second
    #[arg(long, value_name = "N", default_value_t = 150_000)]
    rate: u32,
    /// For the estimates: how many keys, such as customers, a site sees for a rule that has a field in `by`
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    keys: u32,
    /// For the estimates: how many values, such as addresses, a site sees in the window of a distinct count
    #[arg(long, value_name = "N", default_value_t = Load::USUAL_VALUES)]
    values: u32,
    /// For the warning about a distinct count's limit: how many sites the fleet has
    #[arg(long, value_name = "N", default_value_t = 800)]
    sites: u32,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let rules = super::read(&args.file)?;
    let tables = args.tables.read(&rules, Path::new(""))?;
    for rule in rules.rules() {
        let table = rule.table.as_ref().and_then(|used| tables.get(&used.name));
        table.and_then(|table| table.lacks_for_pages(rule)).iter().for_each(|it| eprintln!("warning: {it}"));
    }
    let load = Load { records_per_s: args.rate, keys: args.keys, values: args.values };
    let estimates = rules.rules().iter().map(|rule| load.of_rule(&rules, rule));
    for rule in rules.rules().iter().filter(|rule| load.overfills(&rules, rule)) {
        eprintln!(
            "warning: `{}` has room for {} keys at a site, which is fewer than --keys, so it would be UNCERTAIN; raise its `max_groups`",
            rule.name, rule.key_limits.max_groups
        );
    }
    for (rule, sites) in rules.rules().iter().filter_map(|rule| Some((rule, load.most_sites(&rules, rule)?)))
    {
        eprintln!(
            "warning: `{}` would be UNCERTAIN with more than about {sites} such sites, since each reports every key that is below the limit there; lower the limit, or watch only the keys of a table",
            rule.name
        );
    }
    for rule in rules.rules().iter().filter(|rule| is_too_low_for_silence(rule, args.sites)) {
        eprintln!(
            "warning: `{}` has a limit under twice the number of sites ({}, see --sites), so sites cannot stay silent: it stays exact, and costs what it does at its busiest",
            rule.name, args.sites
        );
    }
    let explained = rules.explain().into_iter().zip(estimates);
    if args.json {
        let with_estimate = |(explanation, estimate)| {
            let mut entry = json!(explanation);
            entry["estimate"] = json!(estimate);
            entry
        };
        return print::json(&explained.map(with_estimate).collect::<Vec<_>>());
    }
    let mut out = std::io::stdout().lock();
    for (explanation, estimate) in explained {
        writeln!(out, "{explanation}")?;
        writeln!(out, "  memory   about {} at each site", size(estimate.memory_bytes))?;
        writeln!(out, "  traffic  {}\n", traffic(estimate))?;
    }
    for (name, table) in tables.by_name.iter() {
        writeln!(out, "The table {name} suits its rules. Rows: {}.\n", table.row_count())?;
    }
    writeln!(out, "{}\n", beat(&rules))?;
    let (count, total) = (rules.rules().len(), load.of_file(&rules));
    let rule_or_rules = if count == 1 { "rule" } else { "rules" };
    writeln!(
        out,
        "{} is valid, and has {count} {rule_or_rules}. Each site needs in all:",
        args.file.display()
    )?;
    writeln!(out, "  memory   about {}, with the program itself", size(total.memory_bytes))?;
    if total.even_memory_bytes > 1.1 * total.memory_bytes {
        writeln!(
            out,
            "           or {} if no keys are far busier than the rest",
            size(total.even_memory_bytes)
        )?;
    }
    writeln!(out, "  traffic  {}", traffic(total))?;
    write!(out, "These are rough estimates for a site with {} records a second (--rate)", args.rate)?;
    if rules.rules().iter().any(|rule| rule.is_keyed()) {
        write!(out, " and {} keys (--keys)", args.keys)?;
    }
    if rules.rules().iter().any(Rule::is_distinct) {
        write!(out, ", with {} values in a window (--values)", args.values)?;
    }
    Ok(writeln!(out, ".\n`safezone backtest` measures the traffic on your own logs.")?)
}

/// Whether a distinct count's limit leaves each site a share of under two values.
fn is_too_low_for_silence(rule: &Rule, sites: u32) -> bool {
    rule.is_distinct()
        && rule.default_limit().threshold().is_some_and(|it| it < 2.0 * f64::from(sites))
        && !rule.by_names.iter().any(|it| it == "site.name")
}

/// What `coordinators_apart` and the lease come to.
fn beat(rules: &RuleSet) -> String {
    let Schedule { beat_ticks, distance, .. } = Schedule::set_by(rules);
    let (apart_ms, beat_ms) = (rules.coordinators_apart_ms(), beat_ticks * TICK_MS);
    let text =
        format!("With coordinators_apart = \"{apart_ms}ms\", sites check their rules every {beat_ms} ms.");
    match distance.worst_case_ms(beat_ticks) {
        ..=PROMISE_MS => text,
        worst_ms => format!(
            "{text} No beat keeps the 3 s at that distance: a failover may delay an alert to {worst_ms} ms."
        ),
    }
}

pub(super) fn traffic(estimate: Estimate) -> String {
    let rate = |per_s| format!("{}/s ({} a day)", size(per_s), size(per_s * SECONDS_A_DAY));
    let (calm, busy) = (rate(estimate.calm_bytes_per_s), rate(estimate.busy_bytes_per_s));
    if calm == busy {
        format!("about {calm}, whether it is calm or not")
    } else {
        format!("about {calm} while calm, and {busy} at its busiest")
    }
}

/// A number of bytes with two significant digits, since an estimate has no more.
pub(super) fn size(bytes: f64) -> String {
    let unit = 10f64.powf(bytes.max(10.0).log10().floor() - 1.0);
    let rounded = (bytes / unit).round() * unit;
    let prefixes = [(1e9, "GB"), (1e6, "MB"), (1e3, "kB")];
    let (scale, name) = prefixes.into_iter().find(|(scale, _)| rounded >= *scale).unwrap_or((1.0, "B"));
    format!("{} {name}", rounded / scale)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_size_has_two_significant_digits() {
        let sizes = [0.0, 16.7, 999.0, 1_449.0, 123e6, 2.55e12].map(super::size);
        assert_eq!(sizes, ["0 B", "17 B", "1 kB", "1.4 kB", "120 MB", "2600 GB"]);
    }
}

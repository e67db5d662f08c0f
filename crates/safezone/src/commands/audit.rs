//! `safezone audit`

use std::collections::HashMap;
use std::io::Write;

use anyhow::bail;
use indicatif::ProgressBar;
use safezone_coordinator::client::Client;
use safezone_coordinator::json::{AuditPass, Config, Cut, Site, Sites};
use safezone_net::ClientArgs;
use safezone_site::audit::{self, Claim, Question, Report, Verdict, Witness};
use serde_json::json;

use crate::{exit, runtime};

/// Work an alert out again from the records in the sites' logs, and say whether it matches
///
/// Exits with 0 if it does, with 1 if the logs contradict it, and with 3 if it cannot be checked.
/// Only the coordinators are shown the token. Each site is shown a pass that is good for nothing else.
#[derive(clap::Args)]
pub struct Args {
    /// The epoch of a change that has a cut
    epoch: u64,
    /// Of each site that is a pair, ask this member in place of the active one
    #[arg(long, value_name = "a|b", value_parser = ["a", "b"])]
    member: Option<String>,
    #[command(flatten)]
    coordinator: ClientArgs,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (cut, report) = runtime::block_on(audit(&args)).map_err(|error| error.context(exit::Undecided))?;
    let out = &mut std::io::stdout().lock();
    if args.json {
        let mut line = json!(report);
        for (name, value) in
            [("rule", json!(cut.rule)), ("epoch", json!(cut.epoch)), ("value", json!(cut.value))]
        {
            line[name] = value;
        }
        if !cut.group.is_empty() {
            line["group"] = json!(cut.group);
        }
        writeln!(out, "{line}")?;
    } else {
        print(out, &cut, &report)?;
    }
    match report.verdict {
        Verdict::Match => Ok(()),
        Verdict::Unverifiable => Err(exit::Undecided.into()),
        Verdict::Mismatch => bail!("the sites' logs contradict epoch {}", cut.epoch),
    }
}

async fn audit(args: &Args) -> anyhow::Result<(Cut, Report)> {
    let coordinator = Client::new(&args.coordinator)?;
    let cut: Cut = coordinator.get(&format!("/v1/cuts/{}", args.epoch)).await?;
    let config: Config = coordinator.get(&format!("/v1/config/{}", cut.rules_version)).await?;
    let fleet: Sites = coordinator.get("/v1/sites").await?;

    let url = |site: Site| {
        let member = site.members.into_iter().find(|it| Some(&it.member) == args.member.as_ref());
        (site.name, member.map_or(site.url, |member| member.url))
    };
    let mut urls: HashMap<_, _> = fleet.sites.into_iter().map(url).collect();
    let witnesses = cut.sites.iter().cloned().map(|inputs| Witness {
        url: urls.remove(&inputs.site).flatten(),
        site: inputs.site,
        log: inputs.log,
        first: inputs.first,
        last: inputs.last,
        tick: inputs.tick,
    });
    let question = Question::new(config.source, &cut.rule, &cut.group, cut.tick)?;
    let claim = Claim {
        question,
        value: cut.value,
        is_of_group: !cut.group.is_empty(),
        across: cut.across == Some(true),
        limit: cut.limit,
        recover_at: cut.recover_at,
        witnesses: witnesses.collect(),
    };

    let first_url = args.coordinator.url.split(',').next().unwrap_or_default().into();
    let credentials = ClientArgs { url: first_url, ..args.coordinator.clone() }.client()?;
    let progress = ProgressBar::new(cut.sites.len() as u64);
    let has_token = args.coordinator.token.is_some() || args.coordinator.token_file.is_some();
    let pass_to = async |site: &str| match has_token {
        true => Ok(coordinator.get::<AuditPass>(&format!("/v1/sites/{site}/audit-pass")).await?.pass),
        false => Ok(None),
    };
    let report = audit::audit(&claim, &credentials, pass_to, || progress.inc(1)).await;
    progress.finish_and_clear();
    Ok((cut, report?))
}

fn print(out: &mut impl Write, cut: &Cut, report: &Report) -> std::io::Result<()> {
    writeln!(out, "{} at tick {}, over {} sites", cut.rule, cut.tick, cut.sites.len())?;
    for (name, value) in &cut.group {
        writeln!(out, "  for {name} = {value:?}")?;
    }
    match cut.value {
        Some(value) => writeln!(out, "  the cut   {value}")?,
        None => writeln!(out, "  the cut   has no value")?,
    }
    if let Some(limit) = cut.limit.filter(|_| !cut.group.is_empty()) {
        writeln!(out, "  its limit {limit}")?;
    }
    if let Some(value) = report.recomputed_value {
        writeln!(out, "  the logs  {value}, from {} records", report.records)?;
    }
    for problem in &report.problems {
        writeln!(out, "  {}: {}", problem.site.as_deref().unwrap_or("in total"), problem.detail)?;
    }
    if report.verdict == Verdict::Match {
        writeln!(out, "Epoch {} matches the sites' logs.", cut.epoch)?;
    }
    Ok(())
}

//! `safezone sites`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use safezone_coordinator::client::{Client, with_doubt};
use safezone_coordinator::json::{FleetChange, InputState, Leave, Rule, Rules, Site, Sites, State};

use super::common::Common;
use super::consent::Consent;
use crate::print::{self, or_dash};

const IDLE_WORTH_A_REMARK_MS: u64 = 10_000;

/// List, add, rename, label and retire sites while the fleet runs
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show every member as the leader sees it, the missing ones first
    List(Common),
    /// Make sites members. Start them first: every rule is UNCERTAIN until they have joined
    Add(Named),
    /// Take sites out of the fleet. Their records stop counting at once
    Retire(Named),
    /// Give a site a new name. It stays the same site, so an incident there does not page again. Restart it under that name too
    Rename(Renaming),
    /// Set labels of a site, by which rules select and group sites
    Label(Labels),
    /// Let sites be away for a time without making any rule UNCERTAIN. They still count whenever they can be reached
    Maintenance(Maintenance),
    /// Give up the input that sites have lost, as after a new disk. Their rules can then be SAFE, and cuts name the gap
    AcceptLoss(Named),
    /// Make the members, their labels and their accepted losses those of a saved list, in one edit. Sites that it lacks are retired
    Restore(Saved),
}

#[derive(clap::Args)]
struct Saved {
    /// What `safezone sites list --json` printed
    file: PathBuf,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Renaming {
    /// The name that it has
    old: String,
    /// The name that it is to have
    new: String,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Labels {
    /// The site's name
    name: String,
    /// Such as region=eu. An empty value removes the label, and labels that are not named stay
    #[arg(required = true, value_name = "LABEL=VALUE", value_parser = parse_label)]
    labels: Vec<(String, Option<String>)>,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Maintenance {
    /// How long from now, such as 2h. It then expires by itself
    #[arg(long = "for", value_name = "DURATION", required_unless_present = "end")]
    length: Option<humantime::Duration>,
    /// Why, for whoever sees the fleet meanwhile
    #[arg(long, value_name = "TEXT", requires = "length")]
    reason: Option<String>,
    /// End the maintenance now
    #[arg(long, conflicts_with = "length")]
    end: bool,
    #[command(flatten)]
    sites: Named,
}

fn parse_label(text: &str) -> Result<(String, Option<String>), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write a label as NAME=VALUE, such as region=eu")?;
    Ok((name.to_owned(), (!value.is_empty()).then(|| value.to_owned())))
}

#[derive(clap::Args)]
struct Named {
    /// The sites' names
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    #[command(flatten)]
    common: Common,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::runtime::block_on(async {
        match args.action {
            Action::List(common) => list(&common).await,
            Action::Restore(Saved { file, consent, common }) => {
                change(&common, restoring(&file, consent)?).await
            }
            Action::Rename(Renaming { old, new, consent: Consent { end_incidents }, common }) => {
                change(
                    &common,
                    FleetChange { rename: [(old, new)].into(), end_incidents, ..FleetChange::default() },
                )
                .await
            }
            Action::Add(Named { names, common }) => {
                change(&common, FleetChange { add: names, ..FleetChange::default() }).await
            }
            Action::Retire(Named { names, common }) => {
                change(&common, FleetChange { retire: names, ..FleetChange::default() }).await
            }
            Action::AcceptLoss(Named { names, common }) => {
                change(&common, FleetChange { accept_loss: names, ..FleetChange::default() }).await
            }
            Action::Label(Labels { name, labels, consent: Consent { end_incidents }, common }) => {
                let label = [(name, labels.into_iter().collect())].into();
                change(&common, FleetChange { label, end_incidents, ..FleetChange::default() }).await
            }
            Action::Maintenance(Maintenance { length, reason, sites, .. }) => {
                let leave = length.map(|length| Leave {
                    for_ms: u64::try_from(length.as_millis()).unwrap_or(u64::MAX),
                    reason: reason.unwrap_or_default(),
                });
                let maintenance = sites.names.into_iter().map(|name| (name, leave.clone())).collect();
                // Excusing a site that is away already may resolve alerts at once, so they are looked at first.
                if leave.is_some() {
                    warn_of_open_alerts(&sites.common).await?;
                }
                change(&sites.common, FleetChange { maintenance, ..FleetChange::default() }).await
            }
        }
    })
}

/// The edit that makes the fleet that of a saved list.
pub fn restoring(file: &Path, Consent { end_incidents }: Consent) -> anyhow::Result<FleetChange> {
    let saved = serde_json::from_str(&crate::files::read(file)?)
        .with_context(|| format!("{} is not what `safezone sites list --json` prints", file.display()))?;
    Ok(FleetChange { restore: Some(saved), end_incidents, ..FleetChange::default() })
}

async fn warn_of_open_alerts(common: &Common) -> anyhow::Result<()> {
    let is_open = |rule: &&Rule| match (rule.groups, &rule.current) {
        (Some(groups), _) => groups.firing + groups.partial + groups.unresolved > 0,
        (None, Some(it)) => {
            it.status == State::Firing || it.unresolved || it.partial.is_some_and(|it| it.across)
        }
        (None, None) => false,
    };
    // The warning must not keep a site from being excused.
    let Ok(running) = Client::new(&common.client)?.get::<Rules>("/v1/rules").await else { return Ok(()) };
    let open: Vec<_> = running.rules.iter().filter(is_open).map(|rule| rule.name.as_str()).collect();
    if !open.is_empty() {
        eprintln!(
            "warning: alerts are open for {}. Those that are across only with an excused site's records resolve once it has \
             been away for two minutes, or at once if it is missing now. They page again when it is back; --end takes it back",
            open.join(", ")
        );
    }
    Ok(())
}

async fn list(common: &Common) -> anyhow::Result<()> {
    let mut fleet: Sites = Client::new(&common.client)?.get("/v1/sites").await?;
    if common.json {
        return print::json(&fleet);
    }
    fleet.sites.sort_by_key(|site| site.present);
    print::table(
        ["SITE", "STATE", "SILENT", "ROUGH RECORDS", "LOG", "POSITION", "URL", "LABELS", ""],
        fleet.sites.iter().map(row),
    )?;
    for site in &fleet.refused {
        let standing = if site.retired { "is retired" } else { "is not a member" };
        eprintln!("{} {standing} but is running, and its records do not count", site.name.escape_debug());
    }
    Ok(())
}

fn row(site: &Site) -> [String; 9] {
    let state = match (site.present, &site.via) {
        (false, _) if site.maintenance.is_some() => "excluded".into(),
        (false, _) => "MISSING".into(),
        (true, None) => "present".into(),
        (true, Some(standby)) => format!("present via {standby}"),
    };
    [
        site.name.clone(),
        state,
        or_dash(site.silent_ms.map(|ms| format!("{:.1} s", ms as f64 / 1000.0))),
        site.records.to_string(),
        or_dash(site.log.clone()),
        site.position.to_string(),
        or_dash(site.url.as_ref().map(|url| url.escape_debug().to_string())),
        site.labels.iter().map(|(name, value)| format!("{name}={value}")).collect::<Vec<_>>().join(","),
        remarks(site).join("; "),
    ]
}

fn remarks(site: &Site) -> Vec<String> {
    let mut remarks = Vec::from_iter(site.duplicate.then(|| "two processes use this name".to_owned()));
    remarks.extend(site.members.iter().map(|it| {
        let role = match (it.active, it.in_sync) {
            (true, _) => "active",
            (false, true) => "in sync",
            (false, false) => "OUT OF SYNC",
        };
        format!("{} {role}", it.member)
    }));
    remarks.extend(site.fault.clone());
    if let Some(maintenance) = &site.maintenance {
        let until =
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(maintenance.until_unix_ms));
        remarks.push(format!("maintenance until {until} {}", maintenance.reason).trim_end().to_owned());
    }
    let Some(input) = site.input else { return remarks };
    if input.state == InputState::Late {
        remarks.push("its records are arriving too late".into());
    } else if input.idle_ms >= IDLE_WORTH_A_REMARK_MS {
        remarks.push(format!("no input for {} s", input.idle_ms / 1000));
    }
    let counts =
        [(input.rejected, "rejected"), (input.late, "late"), (input.unreadable, "unreadable fields")];
    remarks
        .extend(counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{count} {what}")));
    remarks
}

async fn change(common: &Common, change: FleetChange) -> anyhow::Result<()> {
    let fleet = Client::new(&common.client)?.change_fleet(&change).await.map_err(with_doubt)?;
    let overload = safezone_coordinator::capacity::of_sites(fleet.sites).filter(|_| !change.add.is_empty());
    overload.iter().for_each(|warning| eprintln!("warning: {warning}"));
    if common.json {
        return print::json(&fleet);
    }
    Ok(writeln!(
        std::io::stdout(),
        "the fleet is at version {}, with {} sites",
        fleet.fleet_version,
        fleet.sites
    )?)
}

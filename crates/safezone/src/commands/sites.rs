//! `safezone sites`.

use std::io::Write;

use safezone_coordinator::client::Client;
use safezone_coordinator::json::{FleetChange, Site, Sites};
use safezone_net::ClientArgs;

use crate::print::{self, or_dash};

/// List, add and retire sites while the fleet runs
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
}

#[derive(clap::Args)]
struct Named {
    /// The sites' names
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::runtime::block_on(async {
        match args.action {
            Action::List(common) => list(&common).await,
            Action::Add(Named { names, common }) => {
                change(&common, FleetChange { add: names, retire: vec![] }).await
            }
            Action::Retire(Named { names, common }) => {
                change(&common, FleetChange { add: vec![], retire: names }).await
            }
        }
    })
}

async fn list(common: &Common) -> anyhow::Result<()> {
    let mut fleet: Sites = Client::new(&common.client)?.get("/v1/sites").await?;
    if common.json {
        return print::json(&fleet);
    }
    fleet.sites.sort_by_key(|site| site.present);
    print::table(
        ["SITE", "STATE", "SILENT", "RECORDS", "LOG", "POSITION", "URL"],
        fleet.sites.iter().map(row),
    )
}

fn row(site: &Site) -> [String; 7] {
    let state = match (site.present, &site.via) {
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
        or_dash(site.url.clone()),
    ]
}

async fn change(common: &Common, change: FleetChange) -> anyhow::Result<()> {
    let fleet = Client::new(&common.client)?.change_fleet(&change).await?;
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

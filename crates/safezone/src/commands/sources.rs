//! `safezone sources`.

use std::io::Write;

use safezone_coordinator::client::Client;
use safezone_coordinator::json::{Retirement, Source, SourceState};

use super::common::Common;
use crate::print;

/// List and retire the tails, scrapes and other named shippers that feed the sites
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each site's sources, the lagging ones first
    List {
        /// Only this site's
        #[arg(long, value_name = "SITE")]
        site: Option<String>,
        #[command(flatten)]
        common: Common,
    },
    /// Stop waiting for sources that have been taken out of service. One that speaks again is listed again
    Retire {
        /// Their site
        site: String,
        /// Their names, as they are listed. Put quotes around one that has a space
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        common: Common,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::runtime::block_on(async {
        match args.action {
            Action::List { site, common } => list(site.as_deref(), &common).await,
            Action::Retire { site, names, common } => retire(&Retirement { site, names }, &common).await,
        }
    })
}

async fn list(site: Option<&str>, common: &Common) -> anyhow::Result<()> {
    let mut listed = Client::new(&common.client)?.sources(site).await?;
    if common.json {
        return print::json(&listed);
    }
    listed.sources.sort_by_key(|source| (!source.awaited, source.state == SourceState::Up));
    let row = |Source { site, name, state, awaited }: Source| {
        let state = if state == SourceState::Up { "up" } else { "lagging" };
        [site, name, state.into(), if awaited { "keeps rules from being SAFE" } else { "" }.into()]
    };
    print::table(["SITE", "NAME", "STATE", ""], listed.sources.into_iter().map(row))
}

async fn retire(asked: &Retirement, common: &Common) -> anyhow::Result<()> {
    let retired = Client::new(&common.client)?.retire_sources(asked).await?;
    if common.json {
        return print::json(&retired);
    }
    for name in &retired.names {
        writeln!(std::io::stdout(), "{} no longer waits for {name:?}", retired.site)?;
    }
    Ok(())
}

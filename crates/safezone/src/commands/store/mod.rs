//! `safezone store`.

mod saved;

use std::io::Write;

use safezone_coordinator::client::Client;
use safezone_coordinator::json::Confirmed;
use safezone_coordinator::{CopyArgs, ForkArgs};
use safezone_net::ClientArgs;

use super::consent::Consent;
use crate::print;

/// Save the configuration, move the coordinators' store, or mend it after it was lost or restored from a backup
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Save the rules, the tables and the fleet together, in a new folder
    Save(saved::Args),
    /// Put a saved folder back into a store that has lost edits. Rules, tables and sites that it lacks are removed, but for running sites that have joined since
    Restore {
        #[command(flatten)]
        saved: saved::Args,
        #[command(flatten)]
        consent: Consent,
    },
    /// Make the store's rules, tables and fleet replace those that the sites run. Put them right first: sites drop the sums and
    /// the fields that these rules do not need. Alerts whose past is unknown start afresh
    Confirm {
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Copy a stopped lone coordinator's store into an empty etcd, with its history and its pages
    Copy(CopyArgs),
    /// Make a copy of a store into that of another fleet, which leaves this one's pages alone. Run it before any coordinator starts on the copy
    Fork(ForkArgs),
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Save(args) => crate::runtime::block_on(args.save()),
        Action::Restore { saved, consent } => crate::runtime::block_on(saved.restore(consent)),
        Action::Confirm { json, client } => confirm(json, &client),
        Action::Fork(args) => {
            let id = crate::runtime::block_on(args.fork())?;
            Ok(writeln!(
                std::io::stdout(),
                "the store is now that of the fleet {id}, with no alert open; start its coordinators"
            )?)
        }
        Action::Copy(args) => {
            let (records, notes) = crate::runtime::block_on(args.copy())?;
            Ok(writeln!(
                std::io::stdout(),
                "copied {records} records and {notes} notes; now start the coordinators with --etcd"
            )?)
        }
    }
}

fn confirm(json: bool, client: &ClientArgs) -> anyhow::Result<()> {
    let confirmed: Confirmed =
        crate::runtime::block_on(async { Ok(Client::new(client)?.ask("/v1/store/confirm").await?) })?;
    if json {
        return print::json(&confirmed);
    }
    let Confirmed { rules_version, rules, fleet_version, sites } = confirmed;
    Ok(writeln!(
        std::io::stdout(),
        "confirmed version {rules_version} of the rules, with {rules} rules, and version {fleet_version} of the fleet, with {sites} sites"
    )?)
}

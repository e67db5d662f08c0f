//! `safezone tables`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use safezone_coordinator::client::{Client, with_doubt};
use safezone_coordinator::json::{TableEdit, TableList};
use safezone_net::ClientArgs;
use safezone_rules::namespace::check_name;

use super::common::Common;
use crate::print;

/// Work with tables, which give each key its own limit and owner
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Replace a table with a CSV file. A file with a mistake changes nothing
    Apply {
        /// The table
        #[arg(value_parser = table_name)]
        name: String,
        /// Its first line names the columns, and its first column is the key
        file: PathBuf,
        /// Count the rows that would change, and change nothing. The read token will do
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        common: Common,
    },
    /// Show the tables, and the rules that read them
    List {
        #[command(flatten)]
        common: Common,
    },
    /// Print a table as CSV, with any rows that were set through the API
    Get {
        /// The table
        #[arg(value_parser = table_name)]
        name: String,
        #[command(flatten)]
        client: ClientArgs,
    },
    /// Remove a table that no rule reads
    Remove {
        /// The table
        #[arg(value_parser = table_name)]
        name: String,
        #[command(flatten)]
        common: Common,
    },
}

fn table_name(name: &str) -> Result<String, String> {
    check_name("table", name).map(|()| name.to_owned())
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::runtime::block_on(async {
        match args.action {
            Action::Apply { name, file, dry_run, common } => {
                let csv = std::fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
                let edit = Client::new(&common.client)?.apply_table(&name, csv.into(), dry_run).await;
                let edit =
                    edit.map_err(with_doubt).with_context(|| format!("cannot apply {}", file.display()))?;
                if common.json { print::json(&edit) } else { show_edit(&name, &edit, dry_run) }
            }
            Action::Remove { name, common } => {
                let edit = Client::new(&common.client)?.remove_table(&name).await.map_err(with_doubt)?;
                if common.json { print::json(&edit) } else { show_edit(&name, &edit, false) }
            }
            Action::Get { name, client } => {
                Ok(std::io::stdout().write_all(&Client::new(&client)?.table(&name).await?)?)
            }
            Action::List { common } => {
                let list: TableList = Client::new(&common.client)?.get("/v1/tables").await?;
                if common.json { print::json(&list) } else { show_list(&list) }
            }
        }
    })
}

fn show_edit(name: &str, edit: &TableEdit, dry_run: bool) -> anyhow::Result<()> {
    let TableEdit { rows, added, changed, removed, warnings, .. } = edit;
    let (verb, outcome) = if dry_run { ("would have", "; nothing was changed") } else { ("has", "") };
    let rows = if *rows == 1 { "1 row".into() } else { format!("{rows} rows") };
    writeln!(
        std::io::stdout(),
        "{name} {verb} {rows}: {added} added, {changed} changed, {removed} removed{outcome}"
    )?;
    Ok(warnings.iter().try_for_each(|warning| writeln!(std::io::stderr(), "warning: {warning}"))?)
}

fn show_list(list: &TableList) -> anyhow::Result<()> {
    let rows = list
        .tables
        .iter()
        .map(|it| [it.name.clone(), it.rows.to_string(), it.columns.join(", "), it.rules.join(", ")]);
    print::table(["TABLE", "ROWS", "COLUMNS", "RULES"], rows)
}

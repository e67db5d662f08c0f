//! `safezone store save` and `safezone store restore`: the whole configuration as a folder of files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use safezone_coordinator::client::{Client, with_doubt};
use safezone_coordinator::json::{Applied, RunningConfig, SavedFleet, SavedSite, Site, Sites, TableList};
use safezone_net::{ClientArgs, ClientError};
use safezone_rules::RuleSet;
use safezone_rules::namespace::{DEFAULT_NAMESPACE, check_name, join_files, namespaces_in};
use safezone_rules::table::Table;

use crate::commands::consent::Consent;

const RULES: &str = "rules.toml";
const SITES: &str = "sites.json";
const TABLES: &str = "tables";

/// How often a save begins again because somebody has edited the rules or the fleet meanwhile.
const TRIES: usize = 5;

const ASK_AGAIN: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// The folder, with rules.toml, sites.json and tables/NAME.csv
    folder: PathBuf,
    #[command(flatten)]
    client: ClientArgs,
}

impl Args {
    pub async fn save(&self) -> anyhow::Result<()> {
        let (client, folder) = (Client::new(&self.client)?, self.folder.display());
        ensure!(
            !self.folder.exists(),
            "{folder} exists; name a new folder, so that a failure cannot spoil the last copy"
        );
        for _ in 0..TRIES {
            let Some(files) = fetch(&client).await? else { continue };
            self.write(&files).with_context(|| format!("cannot write {folder}"))?;
            return Ok(writeln!(std::io::stdout(), "saved the rules, the tables and the fleet in {folder}")?);
        }
        bail!("the rules or the fleet keep changing, so nothing was saved; try again")
    }

    fn write(&self, files: &[(String, Vec<u8>)]) -> std::io::Result<()> {
        fs::create_dir_all(self.folder.join(TABLES))?;
        files.iter().try_for_each(|(name, content)| {
            let mut file = File::create(self.folder.join(name))?;
            file.write_all(content).and_then(|()| file.sync_all())
        })
    }

    /// A store that is behind calls nothing SAFE until all of these edits are made, so they take effect as one.
    pub async fn restore(&self, consent: Consent) -> anyhow::Result<()> {
        let mut fleet = crate::commands::sites::restoring(&self.folder.join(SITES), consent)?;
        let source = crate::files::read(&self.folder.join(RULES))?;
        RuleSet::parse_new(&source).context(RULES)?;
        let tables = read_tables(&self.folder.join(TABLES))?;

        let client = Client::new(&self.client)?.ending_incidents(consent.end_incidents);
        let bridges = bridges(&client, &tables).await.context("nothing was changed")?;
        if let Some(saved) = &mut fleet.restore {
            keep_newcomers(saved, &client).await.context("nothing was changed")?;
        }
        client.change_fleet(&fleet).await.map_err(with_doubt)?;
        let warnings = replace_rules_and_tables(&client, &source, &tables, &bridges)
            .await
            .context("only a part of the folder was restored; mend the cause, and run this again")?;
        warnings.iter().try_for_each(|warning| writeln!(std::io::stderr(), "warning: {warning}"))?;
        Ok(writeln!(
            std::io::stdout(),
            "the rules, the tables and the fleet are those of {}",
            self.folder.display()
        )?)
    }
}

/// Adds to the `saved` members those that are running and have joined since, as a site can with no operator. Retiring one would
/// make its rules SAFE without it.
async fn keep_newcomers(saved: &mut SavedFleet, client: &Client) -> anyhow::Result<()> {
    let known = BTreeSet::from_iter(saved.sites.iter().chain(&saved.retired).map(|it| it.name.clone()));
    let newcomers = loop {
        let Sites { mut sites, .. } = client.get("/v1/sites").await?;
        sites.retain(|it| !known.contains(&it.name));
        // A new leader lists a site as present until that has had the time to answer.
        if !sites.iter().any(|it| it.present && it.silent_ms.is_none()) {
            break sites;
        }
        tokio::time::sleep(ASK_AGAIN).await;
    };
    for Site { name, labels, present, .. } in newcomers {
        let fate = if present { "it is running, so it stays" } else { "it is not running, so it is retired" };
        writeln!(std::io::stderr(), "warning: the folder does not know the site {name}; {fate}")?;
        saved.sites.extend(present.then_some(SavedSite { name, labels, accepted_loss_through_tick: None }));
    }
    Ok(())
}

/// For each saved table whose stored version the running rules need, a file that both they and the saved rules can.
async fn bridges(
    client: &Client,
    tables: &BTreeMap<String, String>,
) -> anyhow::Result<BTreeMap<String, Vec<u8>>> {
    let (mut bridges, TableList { tables: stored, .. }) = (BTreeMap::new(), client.get("/v1/tables").await?);
    for (name, file) in tables.iter().filter(|(name, _)| stored.iter().any(|it| it.name == **name)) {
        let refusal = match client.apply_table(name, file.clone().into(), true).await {
            Ok(_) => continue,
            Err(refusal @ ClientError::Refused { status, .. }) if status == 400 => refusal,
            Err(error) => return Err(error.into()),
        };
        let widen = async {
            let read = |csv: &[u8]| Table::from_csv(csv, &[]).map_err(anyhow::Error::msg);
            let both = read(file.as_bytes())?.widened_by(&read(&client.table(name).await?)?);
            let both = both.map_err(anyhow::Error::msg)?.to_csv();
            client.apply_table(name, both.clone().into(), true).await?;
            anyhow::Ok(both)
        };
        let help = || {
            format!(
                "cannot apply the table {name} ({refusal}); if a running rule stands in its way, remove that first"
            )
        };
        bridges.insert(name.clone(), widen.await.with_context(help)?);
    }
    Ok(bridges)
}

/// Gives the warnings about the outcome.
async fn replace_rules_and_tables(
    client: &Client,
    source: &str,
    tables: &BTreeMap<String, String>,
    bridges: &BTreeMap<String, Vec<u8>>,
) -> anyhow::Result<Vec<String>> {
    let apply = async |name: &str, file: Vec<u8>| {
        let applied = client.apply_table(name, file.into(), false).await;
        applied.map_err(with_doubt).with_context(|| format!("cannot apply the table {name}"))
    };
    // A new table may find no room beside the old ones, or not suit a running rule. Its own rules are UNCERTAIN until it follows them.
    let mut put_off = Vec::new();
    for (name, file) in tables {
        let file = bridges.get(name).cloned().unwrap_or_else(|| file.clone().into());
        match client.apply_table(name, file.into(), false).await {
            Err(ClientError::Refused { status, .. }) if status == 400 => put_off.push(name),
            applied => {
                _ = applied.map_err(with_doubt).with_context(|| format!("cannot apply the table {name}"))?
            }
        }
    }
    let RunningConfig { source: running, .. } = client.get("/v1/config").await?;
    let applied = match client.apply(source, false).await {
        // A file with no heading replaces only the default namespace, and so may clash with the others. Empty ones cannot.
        Err(ClientError::Refused { status, .. })
            if status == 400 && unsaved(&running, source).next().is_some() =>
        {
            let emptied = unsaved(&running, source).map(|name| join_files(name, [("removed", "")]));
            client.apply(&(source.to_owned() + &String::from_iter(emptied)), false).await
        }
        applied => applied,
    };
    let mut warnings = applied.map_err(with_doubt)?.warnings;
    for name in bridges.keys() {
        apply(name, tables[name].clone().into()).await?;
    }
    let running: RunningConfig = client.get("/v1/config").await?;
    let mut version = running.version;
    for name in unsaved(&running.source, source) {
        Applied { version, warnings, .. } =
            client.apply_to(Some(name), "# Removed.", Some(version)).await.map_err(with_doubt)?;
    }
    let TableList { tables: stored, .. } = client.get("/v1/tables").await?;
    for table in stored.iter().filter(|table| !tables.contains_key(&table.name)) {
        client.remove_table(&table.name).await.map_err(with_doubt)?;
        warnings = client.apply(source, true).await?.warnings;
    }
    for name in put_off {
        apply(name, tables[name].clone().into()).await?;
        warnings = client.apply(source, true).await?.warnings;
    }
    Ok(warnings)
}

/// The namespaces that are running, and that the saved rules lack.
fn unsaved<'a>(running: &'a str, saved: &'a str) -> impl Iterator<Item = &'a str> {
    (&namespaces_in(running) - &namespaces_in(saved)).into_iter().filter(|it| *it != DEFAULT_NAMESPACE)
}

/// The files by their names, unless the rules or the fleet changed while they were read. The fleet's is the last, so a folder
/// that was written only in part cannot be restored.
async fn fetch(client: &Client) -> anyhow::Result<Option<Vec<(String, Vec<u8>)>>> {
    let read = async || {
        anyhow::Ok((
            client.get::<RunningConfig>("/v1/config").await?,
            client.get::<Sites>("/v1/sites").await?,
        ))
    };
    let (config, fleet) = read().await?;
    let mut files = vec![(RULES.to_owned(), config.source.clone().into_bytes())];
    for table in client.get::<TableList>("/v1/tables").await?.tables {
        files.push((format!("{TABLES}/{}.csv", table.name), client.table(&table.name).await?.into()));
    }
    files.push((SITES.into(), serde_json::to_vec_pretty(&fleet)?));
    let (later, later_fleet) = read().await?;
    // The runbook restores the newest folder, which this one would be.
    ensure!(
        !config.store_behind && !later.store_behind,
        "the store lacks edits that the sites have followed, so nothing was saved; \
         run `safezone store restore` with the last saved folder, or `safezone store confirm`"
    );
    Ok((later.source == config.source && later_fleet.fleet_version == fleet.fleet_version).then_some(files))
}

/// Each table's file by its name. A mistake in any is found before anything is changed.
fn read_tables(folder: &Path) -> anyhow::Result<BTreeMap<String, String>> {
    let mut tables = BTreeMap::new();
    for entry in fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))? {
        let path = entry?.path();
        let Some(name) = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".csv")) else {
            continue;
        };
        let file = crate::files::read(&path)?;
        let checked = check_name("table", name).and_then(|()| Table::from_csv(file.as_bytes(), &[]));
        checked.map_err(anyhow::Error::msg).with_context(|| format!("cannot use {}", path.display()))?;
        tables.insert(name.to_owned(), file);
    }
    Ok(tables)
}

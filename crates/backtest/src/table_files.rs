//! Tables that are read from files, for trying rules with no coordinator.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use safezone_rules::RuleSet;
use safezone_rules::table::{Table, Tables};

/// The flag that names them.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct TableFiles {
    /// A table that the rules read, and its CSV file. Give one for each table
    ///
    /// With --cells or --panes it is limits=FILE, whose columns are key and limit
    #[arg(long = "table", value_name = "NAME=FILE", value_parser = name_and_file)]
    pub tables: Vec<(String, PathBuf)>,
}

fn name_and_file(text: &str) -> Result<(String, PathBuf), &'static str> {
    let (name, file) = text.split_once('=').ok_or("write it as in customers=customers.csv")?;
    Ok((name.into(), file.into()))
}

impl TableFiles {
    /// Reads the files, whose paths start from `folder`. Each must suit the rules that read it.
    pub fn read(&self, rules: &RuleSet, folder: &Path) -> anyhow::Result<Tables> {
        self.tables.iter().try_fold(Tables::default(), |tables, (name, file)| {
            let (path, readers) = (folder.join(file), rules.readers_of(name));
            ensure!(!readers.is_empty(), "no rule reads a table that is named {name:?}");
            let csv = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let table = Table::from_csv(&csv, &readers).and_then(|table| tables.with(name, Some(table)));
            table.map_err(|why| anyhow!("{} cannot be used: {why}", path.display()))
        })
    }

    /// The same for rules that are to be judged, which would go by the wrong limits without their tables.
    pub fn read_all(&self, rules: &RuleSet, folder: &Path, how: &str) -> anyhow::Result<Tables> {
        let tables = self.read(rules, folder)?;
        for rule in rules.rules() {
            let lacking =
                rule.table.as_ref().filter(|used| used.has_limits() && tables.get(&used.name).is_none());
            if let Some(used) = lacking {
                return Err(anyhow!(
                    "the rule {} takes its limits from the table {}; {how}",
                    rule.name,
                    used.name
                ));
            }
        }
        Ok(tables)
    }
}

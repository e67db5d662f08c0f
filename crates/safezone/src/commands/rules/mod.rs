//! `safezone rules`.

mod apply;
mod check;
mod import;
mod preview;
mod test;

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use safezone_rules::RuleSet;
use safezone_rules::namespace::{DEFAULT_NAMESPACE, check_name, join_files};

/// Work with rule files
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Check(check::Args),
    Test(test::Args),
    Preview(preview::Args),
    Apply(apply::Args),
    Import(import::Args),
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.action {
        Action::Check(args) => check::run(args),
        Action::Test(args) => test::run(args),
        Action::Preview(args) => preview::run(args),
        Action::Apply(args) => apply::run(args),
        Action::Import(args) => import::run(args),
    }
}

/// Reads a rule file, or a folder of them. The error shows each mistake at its place.
fn read(file: &Path) -> anyhow::Result<RuleSet> {
    read_for(file, None)
}

/// The same for a namespace.
fn read_for(file: &Path, namespace: Option<&str>) -> anyhow::Result<RuleSet> {
    let namespace = namespace.unwrap_or(DEFAULT_NAMESPACE);
    check_name("namespace", namespace).map_err(anyhow::Error::msg)?;
    let name = file.display().to_string();
    let source = if file.is_dir() { read_folder(file, namespace)? } else { crate::files::read(file)? };
    RuleSet::parse_new(&source).map_err(|mistakes| {
        anyhow!("{name} cannot be used\n{}", mistakes.render(&name, std::io::stderr().is_terminal()))
    })
}

/// The rule files in a folder, in the order of their names. Their tests, and hidden files, are left out.
fn read_folder(folder: &Path, namespace: &str) -> anyhow::Result<String> {
    let mut files = BTreeMap::new();
    for entry in std::fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.ends_with(".toml") && !name.ends_with(".test.toml") && !name.starts_with('.') {
            files.insert(name, crate::files::read(&entry.path())?);
        }
    }
    ensure!(!files.is_empty(), "{} has no .toml file with rules", folder.display());
    Ok(join_files(namespace, files.iter().map(|(name, text)| (name.as_str(), text.as_str()))))
}

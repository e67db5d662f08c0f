//! The scenarios that are built into the binary.

use std::path::Path;

use anyhow::Context;

use super::Scenario;
use super::file::Script;

macro_rules! embed {
    ($folder:literal: $($name:literal),*) => {
        &[$(($name, include_str!(concat!("../../../../", $folder, "/", $name, ".toml")))),*]
    };
}

pub const SCENARIOS: &[(&str, &str)] = embed!("scenarios":
    "kestrel", "calm", "drain", "slow", "surge", "step", "waves", "hover", "sites-down", "sites-down-crossing",
    "flapping", "blinking", "square-wave", "opposing", "pinned",
    "median", "shallow", "hover-recover", "jump", "jump-one",
    "many-rules", "many-calm", "failover", "failover-hover", "testbed", "testbed-customers", "testbed-failovers",
    "testbed-calm-again", "testbed-customer-failovers", "target", "upheavals",
    "customers", "customers-calm", "customers-sparse", "customers-bad-day", "customers-sparse-bad-day", "many-keys"
);
const STATISTICS: &[(&str, &str)] =
    embed!("scenarios/rules": "entropy", "correlation", "expression", "builtins");
const OTHER_RULES: &[(&str, &str)] =
    embed!("scenarios/rules": "many", "customers", "full", "many-keys", "target");
const EXAMPLES: &[(&str, &str)] = embed!("examples": "kestrel");

/// A scenario, and the text of its configuration.
pub fn load(name_or_path: &str) -> anyhow::Result<(Script, String)> {
    let (name, statistic) = match name_or_path.rsplit_once('-') {
        Some((name, suffix)) if find(STATISTICS, suffix).is_some() => (name, Some(suffix)),
        _ => (name_or_path, None),
    };
    let text =
        find(SCENARIOS, name).map_or_else(|| std::fs::read_to_string(name), Ok).with_context(|| {
            let names = Scenario::names().collect::<Vec<_>>().join(", ");
            format!("`{name}` is not a scenario. Give a file, or one of: {names}")
        })?;
    let script: Script = toml::from_str(&text).with_context(|| format!("in the scenario `{name}`"))?;

    let rules = statistic.unwrap_or(&script.rules);
    let path = Path::new(name).with_file_name(rules);
    let config = [STATISTICS, OTHER_RULES, EXAMPLES].into_iter().find_map(|files| find(files, rules));
    let config = config.map_or_else(|| std::fs::read_to_string(&path), Ok);
    let config = config.with_context(|| format!("cannot read the scenario's rules, {}", path.display()))?;
    Ok((script, config))
}

fn find(files: &[(&str, &str)], name: &str) -> Option<String> {
    files.iter().find(|file| file.0 == name).map(|file| file.1.to_owned())
}

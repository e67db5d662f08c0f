//! Flags that change every rule of a replay.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

// All are off by default, so that a replay is of the rules as they are written. Use them to try a setting before you
// edit the file. What each gains, and its journal entry, is beside the setting in crates/rules/src/file/rules.rs.
/// What to change in each rule. `None` leaves a setting as it is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct RuleSettings {
    /// Fire only once the value has been across for this long
    #[arg(long = "for", value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub wait: Option<Duration>,
    /// Recover only once the value has been back for this long
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub keep_firing_for: Option<Duration>,
    /// Once firing, stay so while the value is strictly beyond this
    #[arg(long, value_name = "X", allow_hyphen_values = true)]
    pub recover_at: Option<f64>,
    /// With fewer records than this in the window, there is no value
    #[arg(long, value_name = "N")]
    pub min_records: Option<u32>,
    /// The length of the window [default: the configuration's, or 10m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub window: Option<Duration>,
}

impl RuleSettings {
    /// The text of a configuration with these settings. With none it is unchanged, so errors name the right lines.
    pub fn apply(&self, source: &str) -> Result<String> {
        if *self == Self::default() {
            return Ok(source.to_owned());
        }
        let mut config: toml::Table = source.parse().context("the configuration is not TOML")?;
        let written =
            |duration: Duration| toml::Value::from(humantime::format_duration(duration).to_string());
        let settings = [
            ("for", self.wait.map(written)),
            ("keep_firing_for", self.keep_firing_for.map(written)),
            ("recover_at", self.recover_at.map(Into::into)),
            ("min_records", self.min_records.map(Into::into)),
            ("window", self.window.map(written)),
        ];
        let rules = config.get_mut("rule").and_then(toml::Value::as_array_mut).context("there is no rule")?;
        for rule in rules.iter_mut().filter_map(toml::Value::as_table_mut) {
            rule.extend(settings.iter().filter_map(|(name, value)| Some((name.to_string(), value.clone()?))));
        }
        Ok(toml::to_string(&config)?)
    }
}

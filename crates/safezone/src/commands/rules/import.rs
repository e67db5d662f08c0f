//! `safezone rules import`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;

/// Translate another system's alerts, and print them as a rule file
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    system: System,
}

#[derive(clap::Subcommand)]
enum System {
    /// Alerting rules over counters and histograms. Those that cannot be translated are listed, with the reason
    Prometheus {
        /// A rule file, or a PrometheusRule resource
        file: PathBuf,
        /// A label that belongs to sites and not to their series, such as region. Give it once for each
        #[arg(long = "site-label", value_name = "NAME")]
        site_labels: Vec<String>,
        /// The metric that a record with no __name__, as from a log, counts as. Without this, it counts for no imported rule
        #[arg(long, value_name = "NAME")]
        log_metric: Option<String>,
    },
}

pub fn run(
    Args { system: System::Prometheus { file, site_labels, log_metric } }: Args,
) -> anyhow::Result<()> {
    let fleet = safezone_import::Fleet { site_labels: site_labels.into_iter().collect(), log_metric };
    let import = safezone_import::prometheus(&crate::files::read(&file)?, &fleet);
    let import = import.with_context(|| format!("cannot import {}", file.display()))?;
    import.notes.iter().for_each(|note| eprintln!("{note}"));
    let text = import.text.with_context(|| format!("no alert of {} can be translated", file.display()))?;
    eprintln!("Alerts imported: {}. Skipped: {}.", import.imported, import.skipped);
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

//! `safezone rules apply`.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use safezone_coordinator::client::{Client, with_doubt};
use safezone_coordinator::json::{Applied, Switch};
use safezone_rules::Subject;

use crate::commands::common::Common;
use crate::commands::consent::Consent;
use crate::print;

/// Make a file's rules the running ones. Any coordinator will do, and a file with a mistake changes nothing
#[derive(clap::Args)]
pub struct Args {
    /// A file, or a folder of .toml files, with all the rules of the namespace. A running one that it lacks is removed
    file: PathBuf,
    /// The namespace to replace. The rules of any other stay as they are [default: default]
    #[arg(long, value_name = "NAME")]
    namespace: Option<String>,
    // Off by default, since the command is there to apply. It shows what an edit would do before it does it, which is
    // a gain that was not measured. Turn it on to review an edit. No journal entry covers it.
    /// Show the difference, and change nothing. The read token will do
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    common: Common,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let namespace = args.namespace.as_deref();
    let rules = super::read_for(&args.file, namespace)?;
    let applied = crate::runtime::block_on(async {
        let client = Client::new(&args.common.client)?.ending_incidents(args.consent.end_incidents);
        // The difference is fetched first: a call that is repeated after a failover may find none left.
        let mut applied = client.apply_to(namespace, rules.source(), None).await?;
        if !args.dry_run {
            // It replaces only the version that the difference is from, so that no edit is undone unseen.
            let done = client
                .apply_to(namespace, rules.source(), Some(applied.version))
                .await
                .map_err(with_doubt)?;
            applied.warnings.retain(|warning| !done.warnings.contains(warning));
            applied.warnings.extend(done.warnings);
            (applied.version, applied.switches) = (done.version, done.switches);
        }
        Ok(applied)
    })?;
    if args.common.json { print::json(&applied) } else { show(&applied, args.dry_run) }
}

fn show(applied: &Applied, dry_run: bool) -> anyhow::Result<()> {
    let Applied { version, already_running, differences, switches, warnings } = applied;
    let mut out = std::io::stdout().lock();
    for difference in differences {
        writeln!(out, "{}", difference.to_string().trim_end())?;
        if difference.after
            && difference.edits.iter().any(|edit| edit.setting == "shadow" && edit.to.is_none())
        {
            let is_on_trial = switches.iter().any(|it| difference.subject == Subject::Rule(it.rule.clone()));
            let unless = if is_on_trial { ", unless the new version's first records are well" } else { "" };
            writeln!(out, "    (its open incidents page at once{unless})")?;
        }
    }
    if differences.is_empty() && !already_running {
        writeln!(out, "only comments, layout or order differ")?;
    }
    match (already_running, dry_run) {
        (true, _) => writeln!(out, "this file is already running, as version {version}")?,
        (false, true) => writeln!(out, "nothing was changed; version {version} is running")?,
        (false, false) => writeln!(out, "version {version} is running")?,
    }
    for Switch { rule, at_unix_ms } in switches {
        let left = Duration::from_secs(at_unix_ms.saturating_sub(safezone_net::now().unix_ms).div_ceil(1000));
        let left = humantime::format_duration(left);
        writeln!(
            out,
            "{rule}: its earlier version decides for {left} more, while the sites gather what the new one needs"
        )?;
    }
    for warning in warnings {
        writeln!(std::io::stderr(), "warning: {warning}")?;
    }
    Ok(())
}

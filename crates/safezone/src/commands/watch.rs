//! `safezone watch`.

use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use safezone_coordinator::client::{Client, Event};
use safezone_coordinator::json::RuleStatus;
use safezone_net::ClientArgs;

use super::status::{group, join, remarks};
use crate::print;

/// Print each change of status. Give --url several coordinators, with commas, to outlive the loss of one
#[derive(clap::Args)]
pub struct Args {
    /// Only this rule
    rule: Option<String>,
    /// Begin with the changes after this epoch, and not with the current statuses
    #[arg(long, value_name = "EPOCH")]
    after: Option<u64>,
    /// Print a line of JSON for each change
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    crate::runtime::block_on(async {
        let client = Client::new(&args.client)?;
        let mut events = client.events(args.after);
        loop {
            match events.next().await? {
                Event::Change(change) if args.rule.as_ref().is_some_and(|rule| *rule != change.rule) => {}
                Event::Change(change) if args.json => print::json(&change)?,
                Event::Change(change) => writeln!(std::io::stdout(), "{}", line(&change))?,
                Event::ContactLost => eprintln!("no coordinator can confirm the statuses; still trying"),
                Event::ContactRegained => eprintln!("in contact again"),
                Event::HistoryGone => {
                    eprintln!("some changes are no longer retained; the current statuses follow")
                }
            }
        }
    })
}

fn line(change: &RuleStatus) -> String {
    let at = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(change.changed_at_unix_ms));
    let value = change.value.map(|value| format!("{value:.4}"));
    let detail = join([value, remarks(change, change.changed_at_unix_ms)]);
    format!("{at}  epoch {}  {:<9}  {}{}  {detail}", change.epoch, change.status, change.rule, group(change))
}

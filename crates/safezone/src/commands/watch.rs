//! `safezone watch`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use safezone_coordinator::client::{Client, Event, is_passing};
use safezone_coordinator::json::{RuleStatus, State};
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
        let (mut across, mut has_gap, mut recovered) = (BTreeSet::new(), false, Vec::new());
        loop {
            match events.next().await? {
                Event::Change(change) => {
                    if std::mem::take(&mut has_gap) {
                        events
                            .coming()
                            .chain([&*change])
                            .for_each(|current| _ = across.remove(&alert(current)));
                        recovered.extend(look_up_recovered(&client, std::mem::take(&mut across)).await?);
                        // The stream says that these were back by its last current status, and goes on from there.
                        let through = events.coming().last().unwrap_or(&change).epoch;
                        recovered.iter_mut().for_each(|it: &mut RuleStatus| it.epoch = it.epoch.min(through));
                    }
                    let mut changes = Vec::from_iter(recovered.extract_if(.., |it| it.epoch <= change.epoch));
                    changes.push(*change);
                    changes.sort_by_key(|it| it.epoch);
                    for change in
                        changes.iter().filter(|it| args.rule.as_ref().is_none_or(|rule| *rule == it.rule))
                    {
                        if is_across(change) && !change.group.is_empty() {
                            across.insert(alert(change));
                        } else {
                            across.remove(&alert(change));
                        }
                        if args.json {
                            print::json(change)?;
                        } else {
                            writeln!(std::io::stdout(), "{}", line(change))?;
                        }
                    }
                }
                Event::ContactLost => eprintln!("no coordinator can confirm the statuses; still trying"),
                Event::ContactRegained => eprintln!("in contact again"),
                Event::HistoryGone => {
                    has_gap = true;
                    eprintln!("some changes are no longer retained; the current statuses follow")
                }
            }
        }
    })
}

/// A rule's name, and a group of it.
type Alert = (String, BTreeMap<String, String>);

fn alert(status: &RuleStatus) -> Alert {
    (status.rule.clone(), status.group.clone())
}

fn is_across(status: &RuleStatus) -> bool {
    status.status == State::Firing || status.partial.is_some_and(|partial| partial.across)
}

/// The statuses of groups whose recovery was in a gap of the history. A fresh stream does not mention them.
async fn look_up_recovered(client: &Client, groups: BTreeSet<Alert>) -> anyhow::Result<Vec<RuleStatus>> {
    let mut statuses = Vec::new();
    for (rule, group) in groups {
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(&group).finish();
        loop {
            match client.get(&format!("/v1/rules/{rule}/group?{query}")).await {
                // One that has crossed again is on its way in the stream.
                Ok(status) => statuses.extend(Some(status).filter(|status| !is_across(status))),
                Err(error) if is_passing(&error) => {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    continue;
                }
                // Its rule has been removed, or has no such group any more.
                Err(_) => {}
            }
            break;
        }
    }
    Ok(statuses)
}

fn line(change: &RuleStatus) -> String {
    let at = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(change.changed_at_unix_ms));
    let value = change.value.map(|value| format!("{value:.4}"));
    let detail = join([value, remarks(change, change.changed_at_unix_ms)]);
    format!("{at}  epoch {}  {:<9}  {}{}  {detail}", change.epoch, change.status, change.rule, group(change))
}

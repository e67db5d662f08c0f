//! The rules of a site that has never had a leader.
//!
//! A site logs only the fields that its rules declare, as those rules read them. Its `--config` may be long out of
//! date, so it asks the coordinators before it takes a record, and goes on asking while it waits to be added.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use safezone_net::link::{Dialer, Membership};
use safezone_protocol::clock::ASK_FOR_MS;
use safezone_rules::RuleSet;
use tokio::time::{sleep, timeout};

use crate::shared::Shared;

const PATIENCE: Duration = Duration::from_millis(ASK_FOR_MS);
const INTERVAL: Duration = Duration::from_secs(2);

/// The running rules, if some coordinator tells them and they are not the `known` ones.
pub async fn running_rules(dialers: &[Dialer], known: &RuleSet) -> Option<RuleSet> {
    dialers.first()?;
    let questions = dialers.iter().map(|dialer| Box::pin(dialer.ask_for_rules(known.digest())));
    let (source, _) = timeout(PATIENCE, select_ok(questions)).await.ok()?.ok()?;
    let rules = RuleSet::parse(&source?).ok().filter(|rules| rules.source() != known.source())?;
    tracing::info!("going by the coordinators' rules in place of --config");
    Some(rules)
}

/// Hands the writer each edit of the rules, until a coordinator admits the site.
pub async fn follow(dialers: Vec<Dialer>, membership: Membership, shared: Arc<Shared>) {
    while shared.metrics.links.get() == 0 {
        if membership.refusal().is_some()
            && let Some(rules) = running_rules(&dialers, &shared.rules()).await
        {
            shared.inbox.ask(|requests| requests.seed = Some(rules.into()));
        }
        sleep(INTERVAL).await;
    }
}

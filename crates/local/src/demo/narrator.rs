//! Tells what the coordinator says, as it says it, and is never silent for long.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::{Context, ensure};
use console::style;
use safezone_coordinator::client::{Client, Event, Events};
use safezone_coordinator::json::{Cut, Groups, ReasonCode, RuleStatus, State};
use tokio::time::{Instant, timeout, timeout_at};

use super::comparison::Reading;
use super::numbers::thousands;
use super::requests::Requests;
use super::{RULE, region_of};
use crate::cluster::{Cluster, launch};

/// Longer than any scene.
const PATIENCE: Duration = Duration::from_secs(60);
/// After this long with nothing to tell, it gives the count of requests and messages.
const LONGEST_SILENCE: Duration = Duration::from_secs(4);
const PENDING_POLL: Duration = Duration::from_millis(200);
const BLAMED_SITES: usize = 4;

pub struct Narrator<'a> {
    client: &'a Client,
    events: Events<'a>,
    requests: &'a Requests,
    start: Instant,
    spoke: Instant,
    /// The requests and the traffic at the last count.
    counted: (u64, Reading),
    /// The last change of each rule, and of each customer in it.
    last: HashMap<(String, Option<String>), RuleStatus>,
}

impl<'a> Narrator<'a> {
    pub fn new(client: &'a Client, requests: &'a Requests, reading: Reading) -> Self {
        let (start, events) = (Instant::now(), client.events(None));
        Self { client, events, requests, start, spoke: start, counted: (0, reading), last: HashMap::new() }
    }

    pub fn say(&mut self, words: &str) {
        self.spoke = Instant::now();
        println!("{:>5.1} s  {words}", self.start.elapsed().as_secs_f64());
    }

    /// Tells of what happens for this long.
    pub async fn wait(&mut self, cluster: &Cluster, duration: Duration) -> anyhow::Result<()> {
        let end = Instant::now() + duration;
        while Instant::now() < end {
            self.listen(cluster, end).await?;
        }
        Ok(())
    }

    /// Tells of what happens until [`RULE`], or one customer in it, has the `wanted` status.
    pub async fn until(
        &mut self,
        cluster: &Cluster,
        customer: Option<&str>,
        wanted: State,
    ) -> anyhow::Result<RuleStatus> {
        let (alert, end) = ((RULE.to_owned(), customer.map(str::to_owned)), Instant::now() + PATIENCE);
        loop {
            if let Some(last) = self.last.get(&alert).filter(|last| last.status == wanted) {
                return Ok(last.clone());
            }
            ensure!(Instant::now() < end, "{} never became {wanted}", customer.unwrap_or(RULE));
            self.listen(cluster, end).await?;
        }
    }

    /// The same until a customer is pending. That is not a change, so it has to be asked for.
    pub async fn until_pending(&mut self, cluster: &Cluster) -> anyhow::Result<()> {
        let ask = async {
            loop {
                self.wait(cluster, PENDING_POLL).await?;
                let mut active: Groups =
                    self.client.get(&format!("/v1/rules/{RULE}/groups?show=active")).await?;
                if let Some(group) = active.groups.pop() {
                    return anyhow::Ok(group);
                }
            }
        };
        let group = timeout(PATIENCE, ask).await.context("no customer crossed the limit")??;
        if group.pending_since_tick.is_some() {
            let (badge, name) = (style("PENDING").magenta(), name(&group.rule, &group.group));
            self.say(&format!(
                "  {badge:<9} {name:<32} across the limit, and waiting to see whether that lasts"
            ));
        }
        Ok(())
    }

    /// Names the sites that moved a value most.
    pub fn blame(&mut self, cut: &Cut) {
        for mover in cut.movers.iter().take(BLAMED_SITES) {
            if let Some((site, own)) = launch::index_of(&mover.site).zip(mover.own_value) {
                let (name, region) = (&mover.site, region_of(site));
                self.say(&format!("{:14}{name}, in {region}, fails {:.0}% of them", "", 100.0 * own));
            }
        }
    }

    /// Tells of one thing, unless `end` comes first.
    async fn listen(&mut self, cluster: &Cluster, end: Instant) -> anyhow::Result<()> {
        let silent_at = self.spoke + LONGEST_SILENCE;
        match timeout_at(end.min(silent_at), self.events.next()).await {
            Ok(event) => {
                if let Event::Change(change) = event? {
                    self.tell(*change);
                }
            }
            Err(_) if silent_at < end => self.count(Reading::take(cluster).await?),
            Err(_) => {}
        }
        Ok(())
    }

    fn count(&mut self, reading: Reading) {
        let now = (self.requests.sent(), reading);
        let before = std::mem::replace(&mut self.counted, now);
        let (requests, messages) = (thousands(now.0 - before.0), now.1.messages - before.1.messages);
        self.say(
            &style(format!("  {requests} more requests, and {messages} more messages")).dim().to_string(),
        );
    }

    fn tell(&mut self, change: RuleStatus) {
        let detail = describe(&change);
        let alert = (change.rule.clone(), change.group.get("customer").cloned());
        let (status, name) = (change.status, name(&change.rule, &change.group));
        let earlier = self.last.insert(alert, change);
        if let Some(detail) = detail.filter(|_| earlier.is_none_or(|earlier| earlier.status != status)) {
            let badge = match status {
                State::Safe => style("SAFE").green(),
                State::Firing => style("FIRING").red().bold(),
                State::Uncertain => style("UNCERTAIN").yellow(),
            };
            self.say(&format!("  {badge:<9} {name:<32} {detail}"));
        }
    }
}

fn name(rule: &str, group: &BTreeMap<String, String>) -> String {
    group.values().fold(rule.to_owned(), |name, value| format!("{name} for {value}"))
}

/// What to say of a change, if it is worth a line. A grouped rule that fires is not: its group has one.
fn describe(change: &RuleStatus) -> Option<String> {
    let partial = change.partial.and_then(|partial| Some((partial.value?, partial.across)));
    match (change.status, change.value) {
        (_, Some(value)) => Some(format!("{value:.4}")),
        (State::Safe, None) => Some("no customer is over the limit".into()),
        (State::Uncertain, None) if change.reason_code == Some(ReasonCode::MissingSites) => {
            let (value, across) = partial?;
            let side = if across { "across the limit" } else { "calm" };
            Some(format!("{}; the rest give {value:.4}, which is {side}", change.reason.as_ref()?))
        }
        (State::Firing | State::Uncertain, None) => None,
    }
}

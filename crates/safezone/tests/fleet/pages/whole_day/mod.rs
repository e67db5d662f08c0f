//! A whole day of on-call's in about a minute, with a real Alertmanager on the shipped routes.

mod gradual;

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::Result;
use safezone_lab::cluster::{Node, Spec, wait_until};
use serde_json::Value;

use super::chain::PATIENCE;
use crate::harness::{BINARY, on_etcd};
use crate::small_fleet::{SmallFleet, let_alertmanager_settle};

const CONFIG: &str = "lease = '2s'
[fields]
status = { type = 'number' }
customer = { type = 'string' }
[[rule]]
name = 'errors'
value = 'mean(status >= 500)'
by = ['customer']
above = 0.05
";

const SITES: usize = 4;

/// The site that stays down.
const LOST: usize = SITES - 1;

struct Day {
    fleet: SmallFleet,
    /// How many of on-call's notifications have been accounted for.
    read: usize,
}

impl Day {
    async fn start(config: &str) -> Result<Self> {
        let spec = Spec { round_trips: vec![Duration::from_millis(20)], ..Spec::new(BINARY, config, SITES) };
        let fleet = SmallFleet::start(on_etcd(spec), &[("--input-stopped-after", "1h")]).await?;
        for site in 0..SITES {
            let region = format!("region={}", if site == 0 { "eu" } else { "us" });
            fleet.command(&["sites", "label", &format!("site-{site}"), &region]);
        }
        Ok(Self { fleet, read: 0 })
    }

    /// Gives each of these sites so many requests of each customer.
    async fn send(
        &self,
        sites: &[usize],
        customers: &BTreeSet<String>,
        status: u32,
        count: usize,
    ) -> Result<()> {
        let line =
            |customer| format!("{{\"status\": {status}, \"customer\": \"{customer}\"}}\n").repeat(count);
        let lines: String = customers.iter().map(line).collect();
        let sends = sites.iter().map(|site| self.fleet.send(*site, lines.clone()));
        futures::future::try_join_all(sends).await.map(drop)
    }

    /// Waits until on-call has been told that these customers have this status. It must be told of no other change.
    async fn is_told(&mut self, status: &str, customers: &BTreeSet<String>) -> Result<Vec<Value>> {
        let told = |notifications: &[Value], status: &str| -> BTreeSet<String> {
            let customers = |notification: &Value, status: &str| -> BTreeSet<String> {
                let alerts =
                    notification["alerts"].as_array().unwrap().iter().filter(|it| it["status"] == status);
                alerts.map(|alert| alert["labels"]["customer"].as_str().unwrap().to_owned()).collect()
            };
            // A customer whose page is replaced by another in the same notification has not resolved.
            let of = |it| {
                if status == "firing" {
                    customers(it, status)
                } else {
                    &customers(it, status) - &customers(it, "firing")
                }
            };
            notifications.iter().flat_map(of).collect()
        };
        let news = || self.fleet.received("/on-call").split_off(self.read);
        let has_all = async || Some(news()).filter(|news| told(news, status).is_superset(customers));
        let news = wait_until(&format!("on-call is told of {} {status}", customers.len()), PATIENCE, has_all)
            .await?;
        let resolved = if status == "resolved" { customers } else { &BTreeSet::new() };
        assert_eq!(&told(&news, "resolved"), resolved, "an incident was resolved while it went on");
        println!("{} notifications said that {} customers were {status}", news.len(), customers.len());
        self.read += news.len();
        self.is_quiet("that news").await;
        Ok(news)
    }

    async fn is_quiet(&self, after: &str) {
        let_alertmanager_settle().await;
        let news = self.fleet.notifications("/on-call", 0).await.unwrap().split_off(self.read);
        assert!(news.is_empty(), "no incident changed, yet after {after} on-call was told {news:?}");
    }

    async fn until_late_is(&self, wanted: impl Fn(&Value) -> bool) -> Result<Value> {
        self.fleet.until("/v1/rules/errors/group?customer=late", wanted).await
    }

    async fn tighten_the_limit(&self, config: &str) -> Result<()> {
        let file = self.fleet.cluster.dir().join("edited.toml");
        fs::write(&file, config.replace("0.05", "0.04"))?;
        self.fleet.command(&["rules", "apply", file.to_str().unwrap()]);
        self.until_late_is(|late| late["status"] == "FIRING" && late["rules_version"] == 2).await?;
        self.is_quiet("an edit").await;
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_day_of_storms_edits_restarts_and_failover_notifies_only_when_an_incident_changes() -> Result<()> {
    play(CONFIG).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_same_day_is_as_quiet_for_a_rule_with_for() -> Result<()> {
    play(&format!("{CONFIG}for = '2s'\n")).await
}

async fn play(config: &str) -> Result<()> {
    let mut day = Day::start(config).await?;
    let storm: BTreeSet<_> = (0..600).map(|nth| format!("customer-{nth}")).collect();
    let late = BTreeSet::from(["late".to_owned()]);
    day.send(&[0, 1, 2, 3], &(&storm | &late), 200, 20).await?;
    day.fleet.until("/v1/rules/errors", |rule| rule["status"] == "SAFE").await?;

    day.send(&[0], &storm, 502, 7).await?;
    let news = day.is_told("firing", &storm).await?;
    let lead = news.last().unwrap()["alerts"][0]["annotations"]["storm"].as_str().unwrap();
    assert!(lead.starts_with("In region eu"), "{lead}");
    // They recover at that site too. Otherwise they would be across again whenever the others were away.
    day.send(&[0], &storm, 200, 200).await?;
    day.is_told("resolved", &storm).await?;
    play_the_rest(day, config).await
}

/// What follows the storm.
async fn play_the_rest(mut day: Day, config: &str) -> Result<()> {
    let late = BTreeSet::from(["late".to_owned()]);
    day.send(&[0, 1, 2, 3], &late, 502, 50).await?;
    let news = day.is_told("firing", &late).await?;
    let form = day.fleet.until("/v1/rules/errors/group/silence?customer=late", |_| true).await?;
    assert!(form["url"].is_string() && form["url"] == news[0]["alerts"][0]["annotations"]["silence"]);
    day.tighten_the_limit(config).await?;

    for site in 0..SITES {
        day.fleet.cluster[Node::Site(site)].kill();
        day.until_late_is(|late| late["partial"]["across"] == true).await?;
        if site != LOST {
            day.fleet.cluster.restart(Node::Site(site)).await?;
            day.until_late_is(|late| late["status"] == "FIRING").await?;
        }
    }
    day.is_quiet("the sites' restarts").await;

    let (leader, before) =
        (day.fleet.cluster.leader().await?, day.fleet.until("/v1/rules/errors", |_| true).await?);
    day.fleet.cluster[Node::Coordinator(leader)].kill();
    // A new leader restates the rule, and need not restate its groups.
    day.fleet.until("/v1/rules/errors", |rule| rule["epoch"] != before["epoch"]).await?;
    day.until_late_is(|late| late["partial"]["across"] == true).await?;
    day.is_quiet("a failover").await;

    // The customer recovers to 3.4%, but has 4.5% with the lost site's last word, which so holds its page. It then fails again.
    day.send(&[0, 1, 2], &late, 200, 1400).await?;
    day.until_late_is(|late| late["partial"]["across"] == false).await?;
    day.until_late_is(|late| late["incident"]["phase"] == "held").await?;
    day.is_quiet("a recovery without one site").await;
    day.send(&[0, 1, 2], &late, 502, 2000).await?;
    day.is_told("firing", &late).await?;

    println!("on-call had {} notifications in all", day.read);
    assert!(day.read <= 20);
    Ok(())
}

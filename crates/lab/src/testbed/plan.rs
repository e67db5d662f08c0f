//! What every host must agree on: the story, who runs what, and the credentials.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Write;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use safezone_net::authority::{Authority, Kind};
use safezone_protocol::TICK_MS;
use serde::{Deserialize, Serialize};

use super::Pair;
use crate::bench::crossings;
use crate::cluster::launch;
use crate::scenario::{Options, Scenario, Traffic};

pub(super) const PLAN_FILE: &str = "plan.json";
pub(super) const CONFIG_FILE: &str = "safezone.toml";
pub(super) const PKI_DIR: &str = "pki";
const CERTIFICATE_DAYS: u16 = 30;

/// The traffic of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Story {
    /// A built-in scenario, or a file that every host has.
    pub scenario: String,
    /// What to change in it.
    pub options: Options,
}

impl Story {
    /// The same on every host.
    pub fn traffic(&self) -> anyhow::Result<Arc<Traffic>> {
        Scenario::load(&self.scenario)?.plan(&self.options)
    }
}

/// Who runs what. A host may have several parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// The traffic.
    pub story: Story,
    /// Each coordinator's host. If there are several, each also runs a member of etcd.
    pub coordinators: Vec<String>,
    /// The hosts whose clients watch the coordinators.
    pub observers: Vec<String>,
    /// Each site's host.
    pub sites: Vec<String>,
    /// The sites that the story cuts off, each with the ticks of that.
    pub outages: Vec<(usize, Range<u64>)>,
    /// The sites that are pairs.
    pub pairs: BTreeMap<usize, Pair>,
    /// No two nodes share a port, so that all hosts can be rehearsed on one machine.
    pub first_port: u16,
}

impl Plan {
    /// Spreads the sites over `hosts`: equally many on each, and as nearly equal a load as that allows.
    pub fn place(traffic: &Traffic, hosts: &[String]) -> anyhow::Result<Vec<String>> {
        ensure!(!hosts.is_empty(), "name at least one host for the sites");
        let rates: Vec<f64> = (0..traffic.sites()).map(|site| traffic.rate_of(site)).collect();
        Ok(balance(&rates, hosts.len()).into_iter().map(|host| hosts[host].clone()).collect())
    }

    /// Makes a pair of the busiest lone site of its first host that the story never cuts off.
    pub fn add_pair(&mut self, traffic: &Traffic, pair: Pair) -> anyhow::Result<()> {
        let is_free = |site: &usize| !self.pairs.contains_key(site) && traffic.outages_of(*site).is_empty();
        let site = on(&self.sites, &pair.hosts[0])
            .filter(is_free)
            .max_by(|&a, &b| traffic.rate_of(a).total_cmp(&traffic.rate_of(b)))
            .with_context(|| format!("{} has no site that could be a pair", pair.hosts[0]))?;
        let story = traffic.fill_ticks()..traffic.ticks();
        ensure!(story.contains(&(pair.at_s * 1000 / TICK_MS)), "second {} is not in the story", pair.at_s);
        self.pairs.insert(site, pair);
        Ok(())
    }

    /// Writes the plan, the configuration and every node's credentials into a new directory.
    pub fn write(&self, traffic: &Traffic, coordinators_apart: Duration, dir: &Path) -> anyhow::Result<()> {
        ensure!(
            !self.coordinators.is_empty() && !self.observers.is_empty(),
            "name a coordinator and an observer"
        );
        let ports = usize::from(self.first_port) + super::nodes::ports(self);
        ensure!(ports <= u16::MAX.into(), "the nodes' ports would end at {ports}; begin lower");
        let mut authority = Authority::init(&dir.join(PKI_DIR))?;
        let names = [
            (Kind::Site, &self.sites, launch::site_name as fn(usize) -> String),
            (Kind::Coordinator, &self.coordinators, launch::coordinator_name),
            (Kind::Etcd, &self.coordinators, launch::etcd_name),
        ];
        for (kind, hosts, name) in names {
            for (index, host) in hosts.iter().enumerate() {
                let pair = self.pairs.get(&index).filter(|_| kind == Kind::Site);
                let hosts = pair.map_or(std::slice::from_ref(host), |pair| &pair.hosts);
                authority.issue(kind, &[name(index)], hosts, CERTIFICATE_DAYS)?;
            }
        }
        let apart_ms = coordinators_apart.as_millis().try_into()?;
        fs::write(
            dir.join(CONFIG_FILE),
            safezone_rules::with_coordinators_apart(traffic.rules().source(), apart_ms),
        )?;
        Ok(fs::write(dir.join(PLAN_FILE), serde_json::to_vec_pretty(self)?)?)
    }

    /// Reads what [`Self::write`] wrote.
    pub fn read(dir: &Path) -> anyhow::Result<Self> {
        let path = dir.join(PLAN_FILE);
        let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&text).with_context(|| format!("{} is no plan", path.display()))
    }

    /// What will happen when, for whoever times the faults.
    pub fn describe(&self, traffic: &Arc<Traffic>) -> String {
        let hosts: HashSet<_> = self.sites.iter().collect();
        let load = |host: &&String| on(&self.sites, host).map(|site| traffic.rate_of(site)).sum::<f64>();
        let most = hosts.iter().map(load).fold(0.0, f64::max);
        let mut text = format!(
            "{} sites on {} hosts; the busiest takes {most:.0} records/s.\n",
            self.sites.len(),
            hosts.len()
        );
        let mut events = vec![(0, "the load begins".to_owned()), (traffic.ticks(), "the end".to_owned())];
        events.extend(traffic.stretches().map(|(name, ticks)| (ticks.start, format!("== {name}"))));
        events.extend(crossings(traffic).into_iter().map(|crossing| {
            (
                crossing.tick + 1,
                format!("{} {}", crossing.rule, if crossing.across { "crosses" } else { "recovers" }),
            )
        }));
        events
            .extend(self.pairs.iter().map(|(site, pair)| (pair.at_s * 1000 / TICK_MS, pair.describe(*site))));
        events.sort();
        for (tick, what) in events {
            let _ = writeln!(text, "start + {:>6.1} s  {what}", (tick * TICK_MS) as f64 / 1000.0);
        }
        text
    }
}

/// The places in a list of hosts that name this one.
pub(super) fn on<'a>(hosts: &'a [String], host: &'a str) -> impl Iterator<Item = usize> + 'a {
    (0..hosts.len()).filter(move |&index| hosts[index] == host)
}

/// The busiest site first, each to the least loaded host that has room.
fn balance(rates: &[f64], hosts: usize) -> Vec<usize> {
    let mut by_rate: Vec<usize> = (0..rates.len()).collect();
    by_rate.sort_by(|&a, &b| rates[b].total_cmp(&rates[a]));
    let room = rates.len().div_ceil(hosts);
    let (mut loads, mut placed) = (vec![(0.0_f64, 0); hosts], vec![0; rates.len()]);
    for site in by_rate {
        let open = (0..hosts).filter(|&host| loads[host].1 < room);
        let host = open.min_by(|&a, &b| loads[a].0.total_cmp(&loads[b].0)).expect("there is room for all");
        loads[host] = (loads[host].0 + rates[site], loads[host].1 + 1);
        placed[site] = host;
    }
    placed
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_busiest_site_shares_its_host_with_the_quietest() {
        assert_eq!(super::balance(&[0.1, 4.0, 1.0, 0.2, 1.1, 0.9], 2), [0, 0, 1, 0, 1, 1]);
    }
}

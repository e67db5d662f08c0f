//! The file in which whoever injected faults says what they did.

use std::path::Path;

use anyhow::{Context, ensure};
use safezone_protocol::Tick;
use serde::Deserialize;

use super::plan::on;
use super::{Pair, Plan};
use crate::promises::{FaultKind, FaultSpan, Maintenance};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct File {
    pub fault: Vec<HostFault>,
    pub maintenance: Vec<SiteLeave>,
    pub duplicate: Vec<Duplicate>,
}

/// A second process that ran under a site's name. Times are Unix seconds.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Duplicate {
    /// The number in its name.
    site: usize,
    from: f64,
    until: f64,
}

impl Duplicate {
    /// Only a lease of silence shows that it is gone.
    pub fn fault(&self, lease_ms: u64) -> FaultSpan {
        let kind = FaultKind::Duplicate { site: self.site, lacks_from: Tick::at(ms(self.from)) };
        FaultSpan { from_ms: ms(self.from), until_ms: ms(self.until) + lease_ms, kind }
    }
}

/// A site that was given leave with `safezone sites maintenance`. Times are Unix seconds.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteLeave {
    /// The number in its name.
    site: usize,
    /// When the command was run, to within two seconds.
    from: f64,
    /// When the leave expires, as the command printed it.
    until: f64,
}

impl SiteLeave {
    pub fn maintenance(&self) -> Maintenance {
        let (asked_ms, stored_ms) = (ms(self.from - two_seconds()), ms(self.from + two_seconds()));
        Maintenance { site: self.site, asked_ms, stored_ms, until_ms: ms(self.until) }
    }
}

/// Hosts or sites that were dead, paused or cut off. Times are Unix seconds.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostFault {
    /// For the report.
    pub what: String,
    #[serde(default)]
    hosts: Vec<String>,
    /// Single sites, by the numbers in their names.
    #[serde(default)]
    sites: Vec<usize>,
    from: f64,
    /// Never, unless given.
    until: Option<f64>,
    /// How far off either time may be, which includes the time that a node takes to start.
    #[serde(default = "two_seconds")]
    give_or_take: f64,
}

fn two_seconds() -> f64 {
    2.0
}

pub fn read(path: &Path) -> anyhow::Result<File> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    toml::from_str(&text).with_context(|| format!("in {}", path.display()))
}

impl HostFault {
    pub fn began_ms(&self) -> u64 {
        ms(self.from)
    }

    /// What it means for the promises. Near either end, a site may or may not be reachable.
    pub fn faults(&self, plan: &Plan) -> anyhow::Result<Vec<FaultSpan>> {
        let (from, until, slack) = (self.from, self.until.unwrap_or(f64::INFINITY), self.give_or_take);
        let fault = |kind, from, until| FaultSpan { from_ms: ms(from), until_ms: ms(until), kind };
        let (mut faults, mut sites) = (Vec::new(), self.sites.clone());
        for host in &self.hosts {
            let before = faults.len() + sites.len();
            let coordinators = on(&plan.coordinators, host);
            faults.extend(coordinators.map(|index| fault(FaultKind::CoordinatorLost(index), from, until)));
            sites.extend(on(&plan.sites, host).filter(|site| !plan.pairs.contains_key(site)));
            let has_member = plan.pairs.values().any(|pair| pair.hosts.contains(host));
            let what = &self.what;
            ensure!(
                faults.len() + sites.len() > before || has_member,
                "{what:?} names {host}, which has no site and no coordinator"
            );
        }
        for site in sites {
            faults.push(fault(FaultKind::Impaired(site), from - slack, from + slack));
            faults.push(fault(FaultKind::Impaired(site), until - slack, until + slack));
            if from + slack < until - slack {
                faults.push(fault(FaultKind::Unreachable(site), from + slack, until - slack));
            }
        }
        Ok(faults)
    }
}

/// A pair is excused only from when both of its hosts may be down, until both are back.
pub fn of_pairs(faults: &[HostFault], plan: &Plan) -> Vec<FaultSpan> {
    let spans_of = |host| {
        let own = faults.iter().filter(move |it| it.hosts.contains(host));
        own.map(|it| (ms(it.from - it.give_or_take), ms(it.until.unwrap_or(f64::INFINITY) + it.give_or_take)))
    };
    let mut both = Vec::new();
    for (&site, Pair { hosts: [a, b], .. }) in &plan.pairs {
        for (one, other) in spans_of(a).flat_map(|one| spans_of(b).map(move |other| (one, other))) {
            let (from_ms, until_ms) = (one.0.max(other.0), one.1.min(other.1));
            // If the last one in sync is the later to return, the other waits for it.
            let (overlaps, until_ms) = (from_ms < until_ms, one.1.max(other.1));
            both.extend(overlaps.then_some(FaultSpan { from_ms, until_ms, kind: FaultKind::Impaired(site) }));
        }
    }
    both
}

fn ms(seconds: f64) -> u64 {
    (seconds * 1000.0) as u64
}

//! What the nodes spend: processor time, memory, and traffic as they and as the kernel count it.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::time::Duration;

use safezone_net::Client;
use serde::{Deserialize, Serialize};

use super::sockets::Sockets;
use crate::clock;
use crate::cluster::Node;

const SCRAPE_PATIENCE: Duration = Duration::from_secs(1);

/// What one node spent since its last reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// When it was taken.
    pub at_ms: u64,
    /// Of which node.
    pub node: Node,
    /// What it found.
    pub spent: Spent,
}

/// One kind of spending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spent {
    /// By the process.
    Process {
        /// In user and kernel mode.
        cpu_ms: u64,
        /// The most memory that it has ever held.
        peak_rss_kib: u64,
    },
    /// On a coordinator's links to sites, both ways, by its own count.
    Link {
        /// Messages.
        messages: u64,
        /// Their bytes, framed.
        bytes: u64,
        /// No step of the protocol has yet taken longer, from when it was due.
        #[serde(default)]
        steps_within_ms: u64,
    },
    /// On a site's links, both ways, by the kernel's count.
    Kernel {
        /// TCP segments, bare acknowledgements included.
        packets: u64,
        /// Their payload, TLS included.
        bytes: u64,
    },
}

/// Turns counters that rise, and start again with their process, into differences.
#[derive(Default)]
pub struct Meter {
    cpu_ms: HashMap<u32, u64>,
    link: BTreeMap<Node, (u64, u64)>,
    sockets: Sockets,
}

impl Meter {
    /// The processor time and memory of each node's process. Empty where there is no `/proc`.
    pub fn processes(&mut self, pids: &[(Node, u32)]) -> Vec<Reading> {
        let mut read = |pid| {
            let (cpu_ms, peak_rss_kib) = (cpu_ms(pid)?, peak_rss_kib(pid)?);
            let before = self.cpu_ms.insert(pid, cpu_ms).unwrap_or(0);
            Some(Spent::Process { cpu_ms: cpu_ms.saturating_sub(before), peak_rss_kib })
        };
        pids.iter().filter_map(|&(node, pid)| Some(reading(node, read(pid)?))).collect()
    }

    /// The traffic of the sites among `pids` to the ports that they dial. Empty where there is no `ss`.
    pub fn kernel(&mut self, pids: &[(Node, u32)], link_ports: &[u16]) -> Vec<Reading> {
        let by_pid = self.sockets.read(link_ports);
        let sites = pids.iter().filter(|(node, _)| matches!(node, Node::Site(_) | Node::Partner(_)));
        sites
            .filter_map(|(node, pid)| {
                let &(packets, bytes) = by_pid.get(pid)?;
                Some(reading(*node, Spent::Kernel { packets, bytes }))
            })
            .collect()
    }

    /// A coordinator's own count. What it spends between its last reading and a crash is lost.
    pub async fn link(&mut self, node: Node, client: &Client) -> Option<Reading> {
        let answer = client.send(client.get("/metrics").timeout(SCRAPE_PATIENCE)).await.ok()?;
        let text = answer.text().await.ok()?;
        let now = (total(&text, "safezone_link_messages_total"), total(&text, "safezone_link_bytes_total"));
        // A count that fell has started again, as Prometheus would assume.
        let before = self.link.insert(node, now).filter(|before| before.0 <= now.0).unwrap_or_default();
        let (messages, bytes) = (now.0.saturating_sub(before.0), now.1.saturating_sub(before.1));
        Some(reading(
            node,
            Spent::Link { messages, bytes, steps_within_ms: highest_ms(&text, "safezone_step_seconds") },
        ))
    }
}

fn reading(node: Node, spent: Spent) -> Reading {
    Reading { at_ms: clock::unix_ms(), node, spent }
}

/// The sum of a counter over its labels.
pub(crate) fn total(metrics: &str, name: &str) -> u64 {
    let series = metrics.lines().filter(|line| line.starts_with(name));
    series.filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum()
}

/// The upper edge of the highest bucket that a histogram of seconds has used.
fn highest_ms(metrics: &str, name: &str) -> u64 {
    let (count, prefix) = (total(metrics, &format!("{name}_count")), format!("{name}_bucket{{le=\""));
    let buckets = metrics.lines().filter_map(|line| line.strip_prefix(&prefix)?.split_once("\"} "));
    let full = buckets.filter(|(_, within)| within.parse() == Ok(count));
    full.filter_map(|(edge, _)| Some((edge.parse::<f64>().ok()? * 1e3).round() as u64)).min().unwrap_or(0)
}

/// The processor time that a process has used.
pub fn cpu_ms(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // After the program's name, which may hold spaces, `utime` and `stime` are the 12th and 13th fields.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let clock_ticks: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(clock_ticks * 1000 / rustix::param::clock_ticks_per_second())
}

/// The most memory that a process has held.
pub fn peak_rss_kib(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()
}

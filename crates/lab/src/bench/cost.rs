//! Adds readings up over a stretch of time.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::meter::{Reading, Spent};
use crate::cluster::Node;

/// TLS, TCP/IP and the acknowledgement, for each message.
const OVERHEAD_BYTES: f64 = 126.0;
/// IPv4, and TCP with timestamps.
const HEADER_BYTES: f64 = 52.0;
const WORST_MS: u64 = 10_000;

/// What a fleet spent in one stretch of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Cost {
    /// How long the stretch is.
    pub seconds: f64,
    /// Between sites and coordinators, both ways, heartbeats and greetings included.
    pub messages_per_site_s: f64,
    /// The same, in the stretch's worst ten seconds.
    pub worst_10s_messages_per_site_s: f64,
    /// The messages' framed size, plus 126 bytes each.
    pub wire_bytes_per_site_s: f64,
    /// The packets on the links, as the sites' kernels count them. Null without `ss`.
    pub kernel_packets_per_site_s: Option<f64>,
    /// Their payload, plus 52 bytes each for TCP/IP.
    pub kernel_bytes_per_site_s: Option<f64>,
    /// The sites' mean use of a processor.
    pub site_cores_mean: f64,
    /// The busiest site's.
    pub site_cores_max: f64,
    /// The busiest coordinator's, which includes serving the run's clients.
    pub leader_cores: f64,
    /// That of all coordinators and etcd together.
    pub central_cores: f64,
}

/// An amount that was spent evenly over a time.
struct Spell {
    node: Node,
    ms: Range<u64>,
    counts: [u64; 2],
}

/// A run's readings, ready to be cut into stretches.
#[derive(Default)]
pub struct Costs {
    sites: usize,
    cpu: Vec<Spell>,
    link: Vec<Spell>,
    kernel: Vec<Spell>,
    peak_rss_kib: BTreeMap<Node, u64>,
    pub steps_within_ms: u64,
}

impl Costs {
    pub fn new(sites: usize, mut readings: Vec<Reading>) -> Self {
        readings.sort_by_key(|reading| (reading.node, reading.at_ms));
        let mut costs = Self { sites, ..Self::default() };
        for Reading { at_ms, node, spent } in readings {
            let (spells, counts) = match spent {
                Spent::Process { cpu_ms, peak_rss_kib } => {
                    let peak = costs.peak_rss_kib.entry(node).or_default();
                    *peak = peak_rss_kib.max(*peak);
                    (&mut costs.cpu, [cpu_ms, 0])
                }
                Spent::Link { messages, bytes, steps_within_ms } => {
                    costs.steps_within_ms = steps_within_ms.max(costs.steps_within_ms);
                    (&mut costs.link, [messages, bytes])
                }
                Spent::Kernel { packets, bytes } => (&mut costs.kernel, [packets, bytes]),
            };
            // A node's first reading covers its start-up, and belongs to no stretch.
            let since_ms = spells.last().filter(|last| last.node == node).map_or(at_ms, |last| last.ms.end);
            spells.push(Spell { node, ms: since_ms..at_ms, counts });
        }
        costs
    }

    /// The most memory that one of the chosen nodes held.
    pub fn peak_rss_mib(&self, chosen: impl Fn(Node) -> bool) -> f64 {
        let peaks = self.peak_rss_kib.iter().filter(|(node, _)| chosen(**node)).map(|(_, &kib)| kib);
        peaks.max().unwrap_or(0) as f64 / 1024.0
    }

    /// The sum of the most that each coordinator and each member of etcd held.
    pub fn central_rss_mib(&self) -> f64 {
        self.peak_rss_kib.range(..Node::Partner(0)).map(|(_, &kib)| kib).sum::<u64>() as f64 / 1024.0
    }

    pub fn over(&self, ms: &Range<u64>) -> Cost {
        let [messages, bytes] = self.per_site_s(&self.link, ms);
        let [packets, payload] = self.per_site_s(&self.kernel, ms);
        let tens = (ms.start..ms.end.saturating_sub(WORST_MS)).step_by(1000);
        let tens = tens.map(|from_ms| self.per_site_s(&self.link, &(from_ms..from_ms + WORST_MS))[0]);
        let sites = self.cores(ms, |node| matches!(node, Node::Site(_) | Node::Partner(_)));
        let coordinators = self.cores(ms, |node| matches!(node, Node::Coordinator(_)));
        Cost {
            seconds: seconds(ms),
            messages_per_site_s: messages,
            worst_10s_messages_per_site_s: tens.fold(messages, f64::max),
            wire_bytes_per_site_s: bytes + OVERHEAD_BYTES * messages,
            kernel_packets_per_site_s: (!self.kernel.is_empty()).then_some(packets),
            kernel_bytes_per_site_s: (!self.kernel.is_empty()).then_some(payload + HEADER_BYTES * packets),
            site_cores_mean: sites.iter().sum::<f64>() / self.sites as f64,
            site_cores_max: sites.into_iter().fold(0.0, f64::max),
            leader_cores: coordinators.into_iter().fold(0.0, f64::max),
            central_cores: self
                .cores(ms, |node| matches!(node, Node::Coordinator(_) | Node::Etcd(_)))
                .iter()
                .sum(),
        }
    }

    fn per_site_s(&self, spells: &[Spell], ms: &Range<u64>) -> [f64; 2] {
        within(spells, ms).map(|count| count / self.sites as f64 / seconds(ms))
    }

    fn cores(&self, ms: &Range<u64>, chosen: impl Fn(Node) -> bool) -> Vec<f64> {
        let by_node = self.cpu.chunk_by(|a, b| a.node == b.node).filter(|spells| chosen(spells[0].node));
        by_node.map(|spells| within(spells, ms)[0] / 1000.0 / seconds(ms)).collect()
    }
}

fn within(spells: &[Spell], ms: &Range<u64>) -> [f64; 2] {
    spells.iter().fold([0.0; 2], |total, spell| {
        let overlap_ms = spell.ms.end.min(ms.end).saturating_sub(spell.ms.start.max(ms.start));
        let part = overlap_ms as f64 / (spell.ms.end - spell.ms.start).max(1) as f64;
        [0, 1].map(|kind| total[kind] + part * spell.counts[kind] as f64)
    })
}

pub fn seconds(ms: &Range<u64>) -> f64 {
    ms.end.saturating_sub(ms.start).max(1) as f64 / 1000.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_counts_for_the_part_of_it_that_lies_in_the_stretch() {
        let reading = |(at_ms, messages)| Reading {
            at_ms,
            node: Node::Coordinator(0),
            spent: Spent::Link { messages, bytes: 0, steps_within_ms: 0 },
        };
        let costs = Costs::new(2, [(1000, 999), (3000, 8), (5000, 16)].map(reading).into());
        assert_eq!(costs.over(&(0..4000)).messages_per_site_s, (8.0 + 16.0 / 2.0) / 2.0 / 4.0);
    }
}

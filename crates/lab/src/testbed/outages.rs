//! The outages that are part of the story. A site that has any reaches the coordinators through a proxy on its host.

use std::convert::Infallible;
use std::net::ToSocketAddrs;
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use safezone_protocol::TICK_MS;

use super::Plan;
use crate::clock;
use crate::cluster::{Network, Party};
use crate::promises::{FaultKind, FaultSpan};

/// A host cuts or mends a wire within this long of the story's time, and bytes that were under way have then arrived.
const SLACK_MS: u64 = 1000;

/// The proxies of one host. Each site is a region to itself there.
pub struct Wires {
    network: Network,
    outages: Vec<(usize, Range<u64>)>,
}

impl Wires {
    pub fn new(plan: &Plan) -> anyhow::Result<Self> {
        Ok(Self { network: Network::new()?, outages: plan.outages.clone() })
    }

    /// The addresses that a site must dial, to reach the coordinators' `links`.
    pub fn route(&mut self, site: usize, links: Vec<String>) -> anyhow::Result<Vec<String>> {
        if self.outages.iter().all(|(other, _)| *other != site) {
            return Ok(links);
        }
        let wire = |(index, link): (usize, &String)| {
            let target = link.to_socket_addrs()?.next().with_context(|| format!("{link} has no address"))?;
            let ends = (Party::Region(site), Party::Coordinator(index));
            Ok(self.network.wire(ends, target, Duration::ZERO)?.to_string())
        };
        links.iter().enumerate().map(wire).collect()
    }

    /// Cuts and mends the wires. After the story's `ticks`, they stay as they are.
    pub async fn follow_the_story(&self, start_ms: u64, ticks: u64) -> Infallible {
        for tick in (clock::unix_ms().saturating_sub(start_ms) / TICK_MS).min(ticks - 1)..ticks {
            clock::sleep_until(start_ms + tick * TICK_MS).await;
            let is_down = |party| {
                self.outages
                    .iter()
                    .any(|(site, ticks)| party == Party::Region(*site) && ticks.contains(&tick))
            };
            self.network.partition(|from, to| is_down(from) || is_down(to));
        }
        std::future::pending().await
    }
}

/// What those outages mean for the promises.
pub fn faults(plan: &Plan, start_ms: u64) -> impl Iterator<Item = FaultSpan> {
    let spans = plan.outages.iter().flat_map(move |(site, ticks)| {
        let [from, until] = [ticks.start, ticks.end].map(|tick| start_ms + tick * TICK_MS);
        [
            (FaultKind::Impaired(*site), from - TICK_MS, from + SLACK_MS),
            (FaultKind::Unreachable(*site), from + SLACK_MS, until - TICK_MS),
            (FaultKind::Impaired(*site), until - TICK_MS, until + SLACK_MS),
        ]
    });
    spans.filter(|(_, from, until)| from < until).map(|(kind, from_ms, until_ms)| FaultSpan {
        from_ms,
        until_ms,
        kind,
    })
}

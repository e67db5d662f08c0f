//! Free loopback ports that stay ours while their node is down.
//!
//! Asking the kernel for port 0 is not enough: while a killed node is away, any outgoing connection may
//! take its port. So these lie outside the ephemeral range. Clusters keep out of each other's way by
//! holding a UDP socket for each block of TCP ports, which the kernel releases however we exit.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::bail;

/// Below this are other services, and the test bed.
const LOWEST: u16 = 10_240;
/// Linux's default, for systems that do not say.
const USUAL_EPHEMERAL: (u16, u16) = (32_768, 60_999);
const LEAST_PORTS: u16 = 2048;
const BLOCK_PORTS: u16 = 32;

/// Hands out ports, and keeps other clusters off them until it is dropped.
pub struct Ports {
    range: Range<u16>,
    next_block: u16,
    claims: Vec<UdpSocket>,
    unused: Range<u16>,
}

impl Ports {
    /// The same seed gives the same ports in the same order, as long as they are free.
    pub fn new(seed: u64) -> Self {
        let range = outside(ephemeral_range().unwrap_or(USUAL_EPHEMERAL));
        let next_block =
            u16::try_from(seed % u64::from(blocks_in(&range))).expect("a remainder is below its divisor");
        Self { range, next_block, claims: Vec::new(), unused: 0..0 }
    }

    /// An address that nothing listens on.
    pub fn take(&mut self) -> anyhow::Result<SocketAddr> {
        for _ in 0..=blocks_in(&self.range) {
            if let Some(address) = self.unused.by_ref().map(loopback).find(|a| TcpListener::bind(a).is_ok()) {
                return Ok(address);
            }
            self.claim_next_block();
        }
        bail!(
            "no loopback port from {} to {} is free; stop another cluster",
            self.range.start,
            self.range.end - 1
        )
    }

    fn claim_next_block(&mut self) {
        let first = self.range.start + self.next_block * BLOCK_PORTS;
        self.next_block = (self.next_block + 1) % blocks_in(&self.range);
        if let Ok(claim) = UdpSocket::bind(loopback(first)) {
            self.claims.push(claim);
            self.unused = first..first + BLOCK_PORTS;
        }
    }
}

fn ephemeral_range() -> Option<(u16, u16)> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ends = text.split_whitespace().map(str::parse);
    Some((ends.next()?.ok()?, ends.next()?.ok()?))
}

/// The longer side of the ephemeral range. If that leaves too few ports, its start, and some risk.
fn outside((first, last): (u16, u16)) -> Range<u16> {
    let (below, above) =
        (LOWEST..first.max(LOWEST + LEAST_PORTS), last.saturating_add(1).max(LOWEST)..u16::MAX);
    if above.len() >= below.len() { above } else { below }
}

fn blocks_in(range: &Range<u16>) -> u16 {
    (range.end - range.start) / BLOCK_PORTS
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn ports_keep_clear_of_the_ephemeral_range_wherever_it_is() {
        assert_eq!(outside((32_768, 60_999)), 10_240..32_768);
        assert_eq!(outside((16_384, 32_767)), 32_768..65_535);
        assert_eq!(outside((1024, 65_535)), 10_240..12_288);
    }

    #[test]
    fn two_clusters_with_one_seed_get_different_ports() {
        let (mut a, mut b) = (Ports::new(7), Ports::new(7));
        let ports: BTreeSet<_> = (0..100).flat_map(|_| [a.take().unwrap(), b.take().unwrap()]).collect();
        assert_eq!(ports.len(), 200);
    }
}

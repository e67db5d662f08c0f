//! Free loopback ports that stay ours while their node is down.
//!
//! Asking the kernel for port 0 is not enough: while a killed node is away, any outgoing connection may
//! take its port. So these lie below the ephemeral range. Clusters keep out of each other's way by
//! holding a UDP socket for each block of TCP ports, which the kernel releases however we exit.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::bail;

const RANGE: Range<u16> = 16_384..32_768;
const BLOCK_PORTS: u16 = 32;
const BLOCKS: u16 = (RANGE.end - RANGE.start) / BLOCK_PORTS;

/// Hands out ports, and keeps other clusters off them until it is dropped.
pub struct Ports {
    next_block: u16,
    claims: Vec<UdpSocket>,
    unused: Range<u16>,
}

impl Ports {
    /// The same seed gives the same ports in the same order, as long as they are free.
    pub fn new(seed: u64) -> Self {
        Self { next_block: (seed % u64::from(BLOCKS)) as u16, claims: Vec::new(), unused: 0..0 }
    }

    /// An address that nothing listens on.
    pub fn take(&mut self) -> anyhow::Result<SocketAddr> {
        for _ in 0..=BLOCKS {
            if let Some(address) = self.unused.by_ref().map(loopback).find(|a| TcpListener::bind(a).is_ok()) {
                return Ok(address);
            }
            self.claim_next_block();
        }
        bail!("no loopback port from {} to {} is free; stop another cluster", RANGE.start, RANGE.end - 1)
    }

    fn claim_next_block(&mut self) {
        let first = RANGE.start + self.next_block * BLOCK_PORTS;
        self.next_block = (self.next_block + 1) % BLOCKS;
        if let Ok(claim) = UdpSocket::bind(loopback(first)) {
            self.claims.push(claim);
            self.unused = first..first + BLOCK_PORTS;
        }
    }
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn two_clusters_with_one_seed_get_different_ports() {
        let (mut a, mut b) = (Ports::new(7), Ports::new(7));
        let ports: BTreeSet<_> = (0..100).flat_map(|_| [a.take().unwrap(), b.take().unwrap()]).collect();
        assert_eq!(ports.len(), 200);
    }
}

//! Delay and partitions without root: each connection between two parties passes through a proxy.
//!
//! A cut wire looks like a lost route, not like a closed port. Bytes wait in silence and arrive if the wire
//! heals in time. If not, both ends lose the connection, as they would to `TCP_USER_TIMEOUT`.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::background::Background;

const GIVE_UP: Duration = Duration::from_secs(2);
const CHUNKS_IN_FLIGHT: usize = 1024;
const CHUNK_BYTES: usize = 16 * 1024;
const BACKLOG: u32 = 4096;

/// One end of a wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    /// All the sites of a region.
    Region(usize),
    /// A coordinator.
    Coordinator(usize),
    /// A member of etcd, as coordinators see it.
    Etcd(usize),
    /// One member of a pair. It has wires of its own, to its partner and to each coordinator.
    Member(super::Node),
}

/// The wires of a cluster. They have threads of their own, so that a busy test adds no delay.
pub struct Network {
    threads: Background,
    open: BTreeMap<(Party, Party), watch::Sender<bool>>,
}

#[derive(Clone)]
struct Direction {
    delay: Duration,
    open: watch::Receiver<bool>,
}

impl Network {
    /// A network with no wires yet.
    pub fn new() -> io::Result<Self> {
        Ok(Self { threads: Background::new("network", 2)?, open: BTreeMap::new() })
    }

    /// Lays a wire, and gives the address that `from` must dial to reach `to` at `target`.
    pub fn wire(
        &mut self,
        (from, to): (Party, Party),
        target: SocketAddr,
        round_trip: Duration,
    ) -> io::Result<SocketAddr> {
        let [out, back] = [(from, to), (to, from)].map(|ends| Direction {
            delay: round_trip / 2,
            open: self.open.entry(ends).or_insert_with(|| watch::Sender::new(true)).subscribe(),
        });
        let _inside = self.threads.handle().enter();
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(BACKLOG)?;
        let address = listener.local_addr()?;
        tokio::spawn(serve(listener, target, out, back));
        Ok(address)
    }

    /// Cuts every direction for which `lost(sender, receiver)` holds, and heals the others.
    pub fn partition(&self, lost: impl Fn(Party, Party) -> bool) {
        for (&(from, to), open) in &self.open {
            open.send_replace(!lost(from, to));
        }
    }

    /// Cuts one party off from all others.
    pub fn isolate(&self, party: Party) {
        self.partition(|from, to| from == party || to == party);
    }

    /// Cuts a coordinator off from the sites alone.
    pub fn cut_from_sites(&self, coordinator: usize) {
        self.partition(|from, to| match (from, to) {
            (Party::Region(_), other) | (other, Party::Region(_)) => other == Party::Coordinator(coordinator),
            _ => false,
        });
    }

    /// Ends the partition.
    pub fn heal(&self) {
        self.partition(|_, _| false);
    }
}

async fn serve(listener: TcpListener, target: SocketAddr, out: Direction, back: Direction) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => drop(tokio::spawn(connect(caller, target, out.clone(), back.clone()))),
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

async fn connect(
    mut caller: TcpStream,
    target: SocketAddr,
    mut out: Direction,
    back: Direction,
) -> io::Result<()> {
    out.pass(Instant::now()).await?;
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    tokio::select! {
        end = out.carry(from_caller, to_callee) => end,
        end = back.carry(from_callee, to_caller) => end,
    }
}

impl Direction {
    /// Waits until something that was sent at `sent` has crossed the wire.
    async fn pass(&mut self, sent: Instant) -> io::Result<()> {
        if !self.delay.is_zero() {
            sleep_until(sent + self.delay).await;
        }
        timeout(GIVE_UP, self.open.wait_for(|&open| open)).await?.map(drop).map_err(io::Error::other)
    }

    /// Carries bytes until their end, which crosses the wire like any of them.
    async fn carry(mut self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let (wire, mut in_flight) = mpsc::channel(CHUNKS_IN_FLIGHT);
        let take = async move {
            let mut buffer = vec![0; CHUNK_BYTES];
            loop {
                let length = from.read(&mut buffer).await.unwrap_or(0);
                if wire.send((Instant::now(), buffer[..length].to_vec())).await.is_err() || length == 0 {
                    return Ok(());
                }
            }
        };
        let deliver = async move {
            while let Some((sent, chunk)) = in_flight.recv().await {
                self.pass(sent).await?;
                to.write_all(&chunk).await?;
            }
            Ok(())
        };
        tokio::try_join!(take, deliver).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENDS: (Party, Party) = (Party::Region(0), Party::Coordinator(0));

    async fn wired(round_trip: Duration) -> (Network, TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut network = Network::new().unwrap();
        let address = network.wire(ENDS, listener.local_addr().unwrap(), round_trip).unwrap();
        let site = TcpStream::connect(address).await.unwrap();
        (network, site, listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn a_wire_delays_each_direction() {
        let (_network, mut site, mut coordinator) = wired(Duration::from_millis(100)).await;
        let start = Instant::now();
        site.write_u8(1).await.unwrap();
        let byte = coordinator.read_u8().await.unwrap();
        coordinator.write_u8(byte).await.unwrap();
        assert_eq!(site.read_u8().await.unwrap(), 1);
        assert!(start.elapsed() >= Duration::from_millis(100));
    }

    #[tokio::test]
    async fn a_cut_direction_loses_its_bytes_and_the_other_works() {
        let (network, mut site, mut coordinator) = wired(Duration::ZERO).await;
        network.partition(|from, _| from == ENDS.1);
        coordinator.write_u8(1).await.unwrap();
        site.write_u8(2).await.unwrap();
        assert_eq!(coordinator.read_u8().await.unwrap(), 2);
        assert!(site.read_u8().await.is_err());
    }
}

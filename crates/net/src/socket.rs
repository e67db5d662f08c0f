//! TCP, as links and HTTP both use it.

use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::Security;
use crate::seats::{Seat, Seats};

/// A whole fleet dials at once when a coordinator starts. The kernel caps this at `net.core.somaxconn`.
const BACKLOG: u32 = 16_384;

/// Accepting fails when descriptors run out, and would fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A connection, with or without TLS.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Sync + Unpin> Stream for S {}

/// A listening socket with a bound on its open connections.
#[derive(Debug)]
pub(crate) struct Port {
    listener: TcpListener,
    pub address: SocketAddr,
    seats: Seats,
}

/// A connection, which counts toward its port's bound until `seat` is dropped.
pub(crate) struct Accepted {
    pub tcp: TcpStream,
    pub remote: SocketAddr,
    pub seat: Seat,
}

impl Accepted {
    /// Has the runtime of the calling thread watch its socket.
    pub fn move_to_this_runtime(self) -> std::io::Result<Self> {
        Ok(Self { tcp: TcpStream::from_std(self.tcp.into_std()?)?, ..self })
    }
}

impl Port {
    pub fn bind(address: SocketAddr, security: &Security, max_connections: usize) -> anyhow::Result<Self> {
        security.allow_listening(address)?;
        raise_descriptor_limit();
        let listener = listen(address).with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { address: listener.local_addr()?, listener, seats: Seats::new(max_connections) })
    }

    /// The next connection. While the port is full of proven ones, callers wait in the kernel's backlog.
    pub async fn accept(&self) -> Accepted {
        let permit = self.seats.make_room().await;
        loop {
            match self.listener.accept().await {
                Ok((tcp, remote)) => {
                    return Accepted { tcp, remote, seat: self.seats.seat(permit, remote.ip()) };
                }
                Err(error) => tracing::warn!(address = %self.address, %error, "cannot accept a connection"),
            }
            tokio::time::sleep(ACCEPT_PAUSE).await;
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A node that was killed must get its port back while its old connections linger.
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// The usual soft limit of 1,024 is less than one fleet. If it cannot be raised, `accept` says so in time.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Sends each write at once, and fails the connection once a write has gone unacknowledged for `patience`.
pub(crate) fn tune(tcp: &TcpStream, patience: Duration) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(tcp).set_tcp_user_timeout(Some(patience))?;
    #[cfg(not(target_os = "linux"))]
    let _ = patience;
    tcp.set_nodelay(true)
}

/// Has the kernel take no further write while this many bytes have yet to leave. By default it takes megabytes, and nothing
/// can overtake those. Bytes that have left and await their acknowledgement do not count, so a fast line stays full.
pub(crate) fn limit_unsent(tcp: &TcpStream, bytes: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(tcp).set_tcp_notsent_lowat(bytes)?;
    #[cfg(not(target_os = "linux"))]
    let _ = (tcp, bytes);
    Ok(())
}

/// Has the kernel check a connection once it has been idle for `idle`, so that a machine that lost power is noticed.
pub(crate) fn probe_when_idle(tcp: &TcpStream, idle: Duration) -> io::Result<()> {
    let second = Duration::from_secs(1);
    socket2::SockRef::from(tcp)
        .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(idle).with_interval(second))
}

/// Asks the kernel whether the other end has closed. The runtime learns of that only on its next turn.
pub(crate) struct Hangup(socket2::Socket);

impl Hangup {
    pub fn watch(tcp: &TcpStream) -> io::Result<Self> {
        socket2::SockRef::from(tcp).try_clone().map(Self)
    }

    /// True once all that was sent has been read, and the other end has closed.
    pub fn has_come(self) -> bool {
        match self.0.peek(&mut [MaybeUninit::uninit()]) {
            Ok(bytes) => bytes == 0,
            Err(error) => error.kind() != io::ErrorKind::WouldBlock,
        }
    }
}

# Hurting real processes without root

Tests and benchmarks start up to 806 processes, many clusters at once, and must leave nothing behind.

**Ports.** Port 0 would give ephemeral ports, and any outgoing connection can take one of those while its node is
dead. So ports come from outside the ephemeral range. (At first that was a fixed 16,384 to 32,767, until we met machines
whose ephemeral range is exactly that. Now it is read from the kernel.) A cluster claims blocks of 32 by holding a *UDP* socket on the first:
no lock files, nothing to clean up, and it works between processes.

**Leaving nothing running.** `Drop` does not run after `kill -9`, nor after a panic in a release build. Linux's
parent-death signal needs `unsafe`, and fires when the spawning *thread* ends. Instead the nodes join the process
group of a shell that waits on a pipe from us and then kills its group. A test kills `safezone local` with SIGKILL
to keep it so.

**Partitions.** Network namespaces with nftables and netem would be truer, but need root on every run. A proxy needs
none. A naive one would close connections, which tells both ends at once and makes a partition too easy. Ours
withholds bytes in silence, and drops the connection after 2 s, as `TCP_USER_TIMEOUT` would. Packet loss is left to
the test bed on real machines.

**Clients on their own thread.** Delays are measured by clients that share no thread and no lock with the load.

## Wrong guesses

- **A failover scenario that stopped crossing.** The first had a window as long as its period, 10 s. Each jump in
  the traffic left the window just as the next was due, so the jumps had to grow until the traffic could not follow:
  9 crossings in 500 s instead of 50. The run passed, with 15 faults and only 5 alerts in two minutes, and that
  mismatch gave it away. With a window of 15 s each jump leaves as the opposite one is due.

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
- **A torn reference with nothing to tear.** The test cuts the leader off from one of two regions, waits until the
  other has a new reference, and kills the leader. Its first set-up never got that far, and neither did a second
  with 30 s of calm in front. The reason was a finding of its own: a fleet that starts with an *empty* window was
  paced for minutes (0.667 messages per site per second on `bench calm --duration 40s`). No backtest had shown that,
  because they all start with the window full. With the protocol fixed (0.213 on the same command over 50 s), the
  second set-up passed as it stood.
- **A seed fixes the run.** It does not fix the beats, which follow the wall clock. That same test failed in CI after many passes.
  Forcing each of the 15 places, three times, failed it twice: where a beat sees the first ticks of the flood, the leader
  foresees the crossing and orders a plain cut. Then two relayed probes were long enough to pass for a reference, or the leader
  paced and sent none. Sites now publish the version of the order that they follow, and a test can place its traffic against the beats.

## What it measured

With 40 sites, round trips of 20 to 200 ms and a development build, on a machine that was busy with other work.
Each was run once, and broke no promise.

| `safezone bench …` | Faults | Alerts | Median | Worst |
|---|---|---|---|---|
| `failover` | 50 | 50 | 823 ms | 1,697 ms |
| `failover-hover` | 50 | 86, the hovering rule's included | 633 ms | 1,681 ms |
| `failover --faults kills,pauses,partitions --duration 300s` | 29 | 21 with every site reachable | 710 ms | 1,690 ms |

The first two are from before the floors were tuned. An [independent checker](independent-check.md) later ran those two
side by side on release builds, once at each commit. The last two rows are our own, after the backoff at etcd. Again no promise broke.

| `safezone bench …` | Commit | Load on 32 cores | Faults | Alerts | Median | Worst |
|---|---|---|---|---|---|---|
| `failover` | 26adc98 | 5 to 29 | 50 | 50 | 517 ms | 1,543 ms |
| `failover-hover` | 26adc98 | the same | 50 | 82 | 522 ms | 1,416 ms |
| `failover` | 097f4e5 | 16 to 65 | 50 | 50 | 726 ms | 1,570 ms |
| `failover-hover` | 097f4e5 | the same | 50 | 85 | 628 ms | 1,570 ms |
| `failover` | ead3647 | 3 at the end | 50 | 50 | 814 ms | 1,311 ms |
| `failover-hover` | ead3647 | the same | 50 | 85 | 613 ms | 1,533 ms |

The test with 800 site processes, `cargo nextest run --run-ignored only of_800`, ran once at 097f4e5 and passed in 39 s.
The load was 21 as it began, and reached 129.

Faults are spread evenly around a crossing, so these worst
cases are what 50 draws found, and not the worst that the time budget allows.

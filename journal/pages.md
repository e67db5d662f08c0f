# Pages across failover

A page must leave within the 3 s, survive the loss of the leader, and not be undone by a leader that was replaced.
Timings are from a debug build on a machine that was busy compiling (load above 60 on 32 cores).

## What a new leader starts from

The first plan was a cursor for each receiver, with the damping rebuilt from the stored history. It was given up on
paper, for two reasons. History is trimmed: once FIRING has gone and only a long UNCERTAIN is left, a new leader does
not know that the alert fires, and Alertmanager lets it lapse. And a page that is due to a timer is in no history, so two
leaders can disagree on whether it was sent.

So the leader saves one ledger, under its term: the dampers, the alerts, and each webhook's waiting pages. A webhook page
leaves only once it is saved, and the next only once its delivery is. That costs a write in front of each page, which
Alertmanager's do not wait for. From the leader's decision to the receiver, over 20 crossings (`safezone local
--coordinators 3`, with `--alertmanager` and `--webhook` at one small receiver that notes the time):

| | median | worst |
|---|---|---|
| Alertmanager's API, which waits for no save | 18 ms | 32 ms |
| webhook, saved first | 21 ms | 41 ms |

That was before the fence below. With it, at half the load, the medians were 15 and 17 ms and the worst 23 and 28 ms,
so its cost is lost in the noise.

A timer first stamped its page with the moment at which it was noticed. A replay then gives other times and other ids,
so it now uses the moment at which it was due, and a property test compares a replay with the original.

## The fence that did not hold

The first fence asked the coordinator, just before writing each request, whether its own word still held by the clock.
The test with a paused leader passed, and in six wakings Alertmanager was never seen wrong. I took that to mean that the
fence worked.

To see whether the test could fail, I cut the resending of resolved alerts from 15 minutes to half a second. It failed,
but too early: at a waking, and not at the stale word that the test itself injects. Logging each request showed why. A
leader that wakes renews its own word at its first step, a millisecond or so before it hears of the new term, and
the resend timer is due at that same instant. The new leader had been overwriting it within a second, which keeps the
promise and can still page someone. A leader that was cut off from all but Alertmanager did the same.

| Fence | Woken leader | Cut-off leader |
|---|---|---|
| its own word, by the clock (ad8d2a6) | Alertmanager wrong until 0.98 s | wrong until 0.98 s |
| a read of the store, less than 250 ms old | never wrong | never wrong |

The test now demands that Alertmanager is never wrong after a waking (`cargo test --test fleet pages::`). A stale word
that is injected by hand still lasts up to 0.99 s. The price is a read of etcd for each request, and no pages while etcd
is down, when the API answers 503 too.

## Which damping to recommend

Pages in 20 minutes of hover at 40 sites, simulated (`cargo test --test fleet pages::hover -- --nocapture`):

| | changes | none | `for` 10 s | `for` 1 min | `keep_firing_for` 10 s | `keep_firing_for` 5 min |
|---|---|---|---|---|---|---|
| entropy | 183 | 182 | 46 | 0 | 37 | 1 |
| correlation | 145 | 144 | 42 | 0 | 31 | 1 |

A `for` that is long enough to be quiet never tells on-call at all. `keep_firing_for` pages once, and at the first
crossing, so the examples use it. On real processes only a few crossings and a failover are tested. One 20-minute run of
`safezone load hover` proved nothing: it never reached the limit that `safezone scenario hover --config` had placed.
The cause was [chance in the counts](prometheus-rival.md#enough-crossings), which `load` now leaves out.

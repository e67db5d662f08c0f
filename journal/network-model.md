# A network that loses packets and fills up

**The problem.** The simulator and the backtest passed what real machines failed. Their network lost no packet on a site's link, and carried a
message of any size in half a round trip. On [the test bed](full-scale.md) with 1% loss, the last of 800 answers came 0.3 s after the rest, and a
new leader was sent 20 to 40 MB at once. Neither could happen in the lab.

**The short answer.** The lab now has loss and floods. Against real machines it is within 25% on calm traffic and on most other figures with the
coordinators side by side. **It is still kinder than the world with the coordinators 70 ms apart, and shows only some of the late failovers.**

## The choices

| Option | Verdict |
|---|---|
| Add a computed delay to each message | Cheap, but a flood is a feedback between senders, and a formula has none |
| A real TCP stack in simulated time, such as `smoltcp` | Not tried. It is not Linux's, and Linux's timers are what costs the time |
| Packets, with an event for each acknowledgement and each timer | Four events for each heartbeat, where there were two |
| **Packets, with acknowledgements that are read when the sender next acts** | Kept. A sender is woken only after a loss, or while data waits for its window. A lone packet costs what it did |

With no loss, `backtest --scenario waves --coordinators 3 --duration 5m` gives the same figures as before, in 4% more CPU time.

There are two congestion controls because they differ by more than a factor of ten at 1% loss. CUBIC is Linux's default, and the test bed ran BBR.

**A full line excuses nothing.** The product fills it with its own traffic, so the checker only names it in the evidence.

One lost packet on a path of 60 ms, in milliseconds until it arrives:

| | Linux | The model |
|---|--:|--:|
| alone | 313 | 290 |
| with `TCP_RTO_MIN_US` at 20 ms | 135 | 110 |
| followed by a packet of one byte | 113 | 105 |

So real timers fire about 24 ms late. The calibration adds that to `rto_min_ms`. The simulator and the backtest do not.

## Against real machines

    safezone-lab calibrate calm-again failovers

800 sites, 10,000 customers, 1% loss, BBR, four regions and lines of 500 Mbit/s. Every figure, real or simulated, is from one run of the protocol of `fc11f08`.

| | 70 ms apart: real | simulated | Side by side: real | simulated |
|---|--:|--:|--:|--:|
| Calm, messages per site per second | 0.195 | 0.157 (−19%) | 0.168 | 0.150 (−11%) |
| Calm after four crossings, packets | 2.98 | **0.31 (−90%)** | 0.32 | 0.26 (−18%) |
| A crossing every 14 s, messages | 2.15 | **1.22 (−43%)** | 0.81 | 0.80 (−2%) |
| Median alert | 0.76 s | 0.77 s (+1%) | 0.75 s | **0.98 s (+30%)** |
| Failovers of 8 that missed the 3 s | 6 | **0** | 2 | **0** |
| The worst of them | 8.1 s | 2.6 s | 14.3 s | 1.6 s |

The real runs' seeds, their packet size and the instants of their failovers were not kept. We took packets of 1,400 bytes, and failovers as the
test bed's other runs had them: within 1.5 s of a crossing, every other one with etcd's leader. In 10 of those 16 the alert had already fired, so it could not be late.

**That was our mistake.** We had struck only *after* each crossing, but `bench` strikes up to 1.5 s before or after it, and then the flood of a takeover can meet the crossing.
The calibration now does the same. With nothing else changed, on the protocol of 1206719, seeds 1 and 2 give:

| | 70 ms apart: real | simulated | Side by side: real | simulated |
|---|--:|--:|--:|--:|
| Failovers of 8 that missed the 3 s | 6 | 1 and 4 | 2 | **0 and 0** |
| The worst of them | 8.1 s | 3.1 and 4.5 s | 14.3 s | 1.7 and 1.6 s |

So the model does show late failovers at 70 ms apart, though fewer and milder, and still none side by side. Seed 2 repeats the other misses: −41% for a crossing every 14 s at 70 ms apart, and +42% for
the median alert side by side. The table of reading rates below is from before this change.

**The flood is there, but whether it makes an alert late hangs on one number that we do not know.** A takeover at 70 ms apart sends 30,000 to 60,000 packets
in two seconds. We timed the leader at 54 ns for each byte of those streams, and 75 in a second try, so one core reads 150 Mbit/s at best. That is less than the line carries.

| What a coordinator can read | 70 ms apart | Side by side |
|---|---|---|
| all that its line brings | no miss; worst 2.5 s | no miss; worst 1.7 s |
| 300 Mbit/s: two cores, as in the table above | no miss; worst 2.6 s. Twice the calm rule had no status for 3.6 s | no miss; worst 1.6 s |
| 150 Mbit/s: `--reading-cores 1` | **no whole cut in the 79 s after the first takeover**, when we stopped it | slower, and not judged |

The real coordinators had four cores, shared with etcd and a tunnel, and their misses lie between the last two rows. With one core the model also shows what the
test bed once logged: coordinators that measure each other to be far apart, and begin new terms for it. We chose two cores after seeing the other rows, and did not
search between them for a fit, since it would prove nothing. The time that sites need to make their streams is not modelled at all.

**Not reproduced: a fleet that goes on pushing.** At 70 ms apart the real one cost as much in the calm as pushing does. The simulated one pushes for a few
seconds now and then, and is released. We do not know what kept the real one there. The median alert side by side is of twelve crossings under a beat of 1.5 s, and that miss is not traced either.

## The short story

On `kestrel` in 85 s, real processes [seemed to send 27 to 45% more](baseline.md#real-processes-against-the-backtest) than the backtest. The error was in the comparison.

    safezone-lab calibrate short-story --seeds 11..13

| Messages per site per second | Three runs | Against the real mean |
|---|---|--:|
| real processes | 0.229, 0.266, 0.251 | |
| the backtest, started on a full window | 0.263, 0.265, 0.262 | +6% |
| the same, less 7 messages for its cold start | 0.180, 0.182, 0.179 | −27% |
| **the backtest, running while the window fills** | 0.229, 0.244, 0.232 | −5% |

We had taken the cold start off as pure overhead. But it buys something: a fresh reference, at the story's first tick. A real fleet takes its references in its first seconds, on a
window that is nearly empty, and must renew them during the story. The replay that runs from the start shows just that: one more resync of each rule in the story's first 10 s, at two messages a site each.
That is most of the missing 4 to 7 messages. It is paid once, which is why long stories agreed.

A real run of 150 sites had one such resync that the cold backtest lacks, 18 s into the story, and cost 0.207. That is between the corrected figure (0.172) and the running replay (0.255),
which had two. So which rules renew, and when, varies from run to run.

## Finding the flood with a seed

Of seeds 0 to 999, nine fill a line. Seed 27 is the first in which that makes healthy sites go missing after a takeover, and it passes when the line is made wide.
It is kept, shrunk, as [a plan](../crates/lab/plans/new-leader-flooded.toml). [Another](../crates/lab/plans/first-leader-flooded.toml) needs no fault at all.

## Wrong guesses

- **That late batches explained the short story**, as we guessed at the time. A replay with no late batch closes the gap.
- **That it came from the window's becoming full.** With a minute of calm before the story in place of 30 s, the real run had the same resync at the same instant, and cost 0.212.
- **That the line was what a new leader ran into.** 500 Mbit/s takes the flood in under a second. Its own processor is the narrower place.
- **That the backtest needed the sums only of sites that a story takes down.** Under heavy loss a partial finding may leave out any site, and the checker held its
  value against the whole fleet's. Such a finding now counts as late, and its value is not judged.

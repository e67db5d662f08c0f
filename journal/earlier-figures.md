# Earlier figures

These passages stood on the page of performance until it was cut down to the present figures. They are of the commits that they name.

The simulated runs have coordinators side by side and lose no packets. [Real networks cost more](#the-full-load-on-204-machines).

The targets here are those that stood when each figure was measured. The suite now holds several rows to tighter ones, such as 0.119 messages for a calm fleet and 187 bytes for 64 rules;
[its list](../crates/lab/src/suite/rows.rs) is the one that counts. Figures that miss their target are in **bold**. Each names its commit, and **those for traffic are from before the kernels were merged** and keys got their present bounds.
On one seed and a clean network, [the merge itself](one-kernel.md#what-it-costs) made no case more than 0.6% dearer. The suite has not been run on the bounds.

## Rules for the whole fleet

    safezone-lab backtest --suite --seeds 201..205

800 sites and three coordinators for 20 minutes, round trips of 20 to 200 ms, on entropy and on correlation. Each figure is the
worst of five seeds that were not used for tuning, at `b2d8ae4`. No run broke a promise. [The suite's own targets](../crates/lab/src/suite/rows.rs) are tighter for some rows.

| Case | Messages | Target |
|---|--:|--:|
| calm, or sites drained to nothing | 0.116 | 0.16 |
| the same with a 30 s lease | 0.040 | 0.06 |
| calm, with 8 sites down, or with one that keeps dropping out | 0.119 | 0.17 |
| a crossing and its recovery | 0.133 | 0.22 |
| `waves`, which cross once a minute | 0.261 | 0.30 |
| a shallow crossing every two minutes, while regions fail over | 0.255 | 0.30 |
| calm, with the limit at the value's median | **0.415** on correlation, 0.323 on entropy | 0.38 |
| any trace, hovers and adversaries included | 0.684, and **1.10 ×** push's bytes in a hover (one seed, at `c42a63b`) | 0.69, and 1.05 × |
| … in the worst 10 s | 1.66 | 2.0 |
| any trace, with `for = "1m"` | 0.115 | 0.15 |
| a hover, with `recover_at` 5% from the limit | 0.138 | 0.16 |
| 64 calm rules | 0.122, and 42 bytes | 0.17, and 50 |
| … with a window of 5 minutes, and of 1 | **0.132**, **0.231** | 0.13, 0.22 |
| 64 rules, of which 3 cross and 1 hovers | **0.691**, and **276** bytes (four seeds, at `728ce6e`) | 0.69, and 250 |
| … all with `for = "1m"` | 0.126, and 54 bytes | 0.16, and 60 |

| Median alert | Correlation | Entropy | Target |
|---|--:|--:|--:|
| `waves` | 0.22 s | 0.22 s | |
| a step with no warning, at one site | 0.12 s | 0.22 s | 0.35 s |
| … at all sites | 0.22 s | **0.39 s**, at `728ce6e` | 0.35 s |
| a hover | 0.82 s | 0.82 s | |

`scripts/rough-traffic.py` is a second generator, with heavy-tailed bursts and regions that fail over. On the same seeds it gives 0.685 for
a hover, 0.223 for waves and 0.240 for shallow crossings. With the limit at the median it gives 0.364 on correlation and **0.461** on entropy.
[The journal](near-the-limit.md) says what each mechanism earns.

With a window of one minute, 64 calm rules sent 166 bytes.

Seed 201 was played again at `e6dd074e`, for the page of performance. Three of those runs, repeated at `2da8082a`, gave the same figures. `many-calm` was stopped after 33 minutes on one core, with no result.

## Traffic, simulated

The plots are of one seed at `b2d8ae4`, by `scripts/plot-costs.py`; both are in 51e06dae. They show push in its earlier code of whole bytes, so its two lines for groups are about 2.5 times too high. A site's cost does not grow with the fleet. It grows slowly with the number of
groups, and reaches push's only when the value stays very near its limit.

## The full load on 204 machines

One run of [the test bed](../docs/internals/testbed.md), at `f39d47f` with `bed91a7` and `b925679`: 800 sites with TLS and fsync, two rules at 3 s and 10,000 customers with
`for = "1m"`. Regions were 20 to 200 ms away, coordinators up to 70 ms apart, and 1% of packets were lost each way.

| | Calm, 2 min | 28 crossings, 7 min | Nine crossings with faults, 5 min | Hover, 1 min |
|---|--:|--:|--:|--:|
| million records acknowledged a second | 123 | 125 | 124 | 125 |
| messages (the calm target is 0.20) | **2.30** | 2.23 | 2.87 | 2.39 |
| … in the worst 10 s | 2.72 | 2.77 | 17.6 | 3.13 |
| bytes | 470 | 470 | 2,015 | 477 |
| cores at the mean site, and at the leader | 0.027, 0.14 | 0.028, 0.15 | 0.028, 0.12 | 0.027, 0.15 |

**That run missed its targets.** Distant coordinators shorten the beat, and with packet loss the sites never left push. `add7b81` is meant to mend that, and
has not been measured at this size. The median alert took **0.80 s**, against 0.5. In failovers **two alerts were late**, at 3.2 and 10.7 s, and 37 were UNCERTAIN without cause.
All 781 cuts that could be judged were right. After a power loss the sites served again in 0.5 s, and 1.2 s at worst.

An earlier run (`360003b`), with the two rules alone, coordinators side by side and 0.5% loss, cost 0.111 when calm and 0.723 in a hover.
[The journal](full-scale.md) has both, fault by fault.

With 10,000 site processes, 20 failovers gave a median alert of 1.9 s and a worst of **3.06 s**; a second run's worst was **4.2 s**. Calm cost **0.330**, against 0.241 for 800 sites
on the same lossy network. With coordinators 70 ms apart as well, alerts in a failover took over 6 s.

## Against earlier versions

    scripts/bench-stories.sh CHECKOUT --sites 800 --rate 200 --fill 30s --duration 85s --seed N   # with the window and TMPDIR that baseline.md gives

800 real site processes on one quiet machine, three runs each. The stories are short and their windows are not full, which makes them dear.
The classic protocol and `1f00938` ran in turn, and `25d0f9c` afterwards. [The journal](baseline.md) has every run.

| Messages; bytes | classic (`ee0a794`) | `25d0f9c` | `1f00938` |
|---|--:|--:|--:|
| `kestrel` | 0.99 to 1.27; 195 to 249 | 0.32 to 0.38; 67 to 81 | 0.23 to 0.27; 38 to 45 |
| `waves` | 12.8 to 13.5; 2,393 to 2,529 | 0.76 to 0.80; 157 to 165 | 0.56 to 0.62; 91 to 101 |
| `hover` | 33.6 to 35.1; 6,299 to 6,572 | 0.67; 123 | 0.67; 99 |
| the median alert in that hover | 0.05 s | 0.53 s | **1.06 s** |

On stories of four minutes, real processes send what the backtest says within 3%, once its cold start is left out (7 and 19% less with it).
On a story of 85 s that correction is wrong, and made real processes look 27 to 45% dearer. A backtest that
[runs while the window fills](network-model.md#the-short-story), as they do, is within 9% of them.

## A site

    safezone-lab bench-site kestrel --duration 610s       # or many-rules

150,000 records a second of NDJSON, with fsync, until the window is full. One run each. The fast machine had 32 cores and other
work (`5dc21c9`); the slow one was a virtual machine with 8 (`097f4e5`).

| | 2 rules, fast | slow | 64 rules, fast | slow | Target |
|---|--:|--:|--:|--:|---|
| bytes a line | 253 | 253 | 381 | 381 | |
| cores | 0.095 | **0.239** | 0.163 | **0.391** | 0.2 |
| MiB | 20 | 18 | 34 | 28 | 32, and 128 |
| acknowledgement p99, ms | 8.3 | 10.7 | 9.4 | 12.5 | twice the next row, plus 5 |
| a bare write and fsync, p99, ms | 5.3 | 7.2 | 6.0 | 7.8 | |
| log bytes a record | 2.9 | 2.9 | 9.2 | 9.2 | 12 |
| restart after `kill -9`, s | 0.19 | 1.19 | 0.52 | **2.23** | 2 |

Short runs with 64 rules on the fast machine have taken from 0.14 to 0.21 core, so that target is met only on a good processor.

Those figures are from before [checkpoints](../docs/internals/site.md#checkpoints). With them (`837fa9c`, on the fast machine) the two take 28 and
55 MiB. With reads slowed to 21 MB/s, as from a cold and shared disk, they restart in 0.85 and 1.47 s, where two rules took 13.2 s.
That is a model of a slow disk; the full run above has real power losses.

## The leader

On a quiet machine with 32 cores, with rules for the whole fleet, at `504b3b2`. The last row includes two runs at `26adc98`, on a slower host.

| | Cores | MiB | Worst alert | Target |
|---|--:|--:|--:|---|
| 800 real sites, `many-rules` | 0.056 | 164 | 1.48 s | 0.25 core, 256 MiB |
| `bench-leader --sites 10000`, two runs | 0.19 to 0.20 | 191 | 1.52 s | 2 cores |
| `bench-leader --sites 6000 --coordinators 3`, with both leaders killed at each of 36 crossings | 0.38 to 0.55, all three | 125 | 0.87 s | 3 s |

Since then it has taken 0.15 core and 487 MiB with 10,000 customers, and 0.4 core and 552 MiB with 10,000 sites, in the runs above.

## Against Prometheus

With 64 rules for the whole fleet, the comparison is from an earlier version:

    safezone-lab bench many-rules --prometheus --sites 800 --coordinators 3 --fill 10m --exact-counts --seed N

Prometheus 2.42 scrapes the same sites' sums each second, and evaluates the same 64 rules. Each site takes about 1,000 records a second, and
neither side uses TLS. Three runs of 20 minutes at `05c358f`, as safezone / Prometheus:

| Seed | 501 | 502 | 503 | Target |
|---|--:|--:|--:|--:|
| wire bytes | 154 / 7,337 = 1/48 | 173 / 7,296 = 1/42 | 175 / 7,505 = 1/43 | 1/40 |
| central cores, etcd included | 0.22 / 8.95 = 1/41 | 0.21 / 9.10 = 1/42 | 0.22 / 8.82 = 1/41 | 1/20 |
| crossings | 70 | 57 | 58 | |
| median delay, s | 0.75 / 1.12 | 0.66 / 1.21 | 0.77 / 1.34 | lower |
| worst delay, s | 1.48 / 1.84 | 1.44 / 1.71 | 1.48 / 3.33 | |

The margin on bytes is thin, and quicker traffic loses it. An earlier commit gave 1/23 with the story squeezed into 160 s, and 1/5.8 with
a window of one minute. [The journal](prometheus-rival.md) has those runs.

## A million on real processes

    safezone-lab bench many-keys --sites 4 --rate 150000 --fill 1m --duration 90s --faults kills --seed 5

This is from before standbys had a mirror. Through 11 kills of leaders and sites no promise broke, and the slowest of 97 alerts took 1.8 s. A site took 0.09 cores and 138 MiB, and the leader 0.03 cores and 45 MiB.
With a new stream after every kill, that was 3.8 messages and 5,300 bytes.

# Figures that left the page with 0.3.0

### Against the last release

    safezone-lab backtest --scenario customers --sites 100 --duration 600s --seed 61873 --customers N --for 1m   # or 0s, and --protocol push

These are bytes, with messages in brackets, for 100 sites with every key replayed. Each is one run, and none broke a promise. This release and push ran at `97ce5d91`.

| Customers | This release | 1a9b12ab | Push |
|---|--:|--:|--:|
| 10,000, `for = "1m"` | 48 (0.22) | 60 (0.21) | 441 (0.11) |
| 10,000, within 3 s | 161 (0.86) | 172 (0.78) | 1,485 (0.67) |
| 100,000, `for = "1m"` | 148 (**0.36**, against a target of 0.34) | 621 (0.36) | 1,808 (0.11) |
| 100,000, within 3 s | 404 (1.49) | 1,332 (1.09) | 4,773 (0.67) |

## A tenth of the target

With `--customers 100000 --seed 6312`, at `83205b65` and with no power loss of the leader, polls found a keyed rule with no answer for at most **6 s** in a failover, and 2 s otherwise.
One host's record was lost, so that run's answers were not judged, and **no size has been shown to keep every promise**. [The journal](run-at-the-target.md) has every run.

## Against the first version

    scripts/bench-stories.sh CHECKOUT --sites 800 --rate 200 --fill 30s --duration 85s --seed N

`ee0a794`, which ran the classic protocol, and `60a7b07d` took turns on 32 AMD EPYC cores. These are the ranges of [seeds 7411 to 7413](baseline.md#with-the-logs-on-disk).
The three fleets of 800 real sites shared one disk and kept 20 cores busy. The stories are short and their windows are not full, which makes them dear.

| Story | Commit | Messages | Bytes | Worst alert, s | Broken promises |
|---|---|--:|--:|--:|--:|
| `kestrel` | `ee0a794` | 0.97 to 1.24 | 195 to 248 | 0.59 to 0.98 | 0 |
| | `60a7b07d` | 0.22 to 0.29 | 42 to 54 | 0.80 to 0.89 | 0 |
| `waves` | `ee0a794` | 5.09 to 5.92 | 954 to 1,099 | 0.92 to 1.00 | 0 |
| | `60a7b07d` | 0.58 to 0.62 | 95 to 101 | 0.90 to 2.04 | 0 |
| `hover` | `ee0a794` | 6.75 to 8.52 | 1,244 to 1,560 | 0.95 to 1.14 | 0 |
| | `60a7b07d` | 0.66 to 0.67 | 100 to 101 | 1.87 to 2.11 | 0 |

## Measured only on earlier builds

These are for rules over the whole fleet, on real processes and builds from before 1a9b12ab. [The journal](earlier-figures.md) has the commands and the runs.

| | Result | Target |
|---|---|---|
| The leader, with 800 sites and 64 rules | 0.056 cores, 164 MiB | 0.25 cores, 256 MiB |
| … with 10,000 sites | 0.20 cores, 191 MiB | 2 cores |
| Against Prometheus, with 800 sites and 64 rules | 1/42 of its bytes, and 1/41 of its cores. With a window of one minute, **1/5.8** of its bytes | 1/40 and 1/20 |
| Against the backtest, less its cold start | The same traffic within 3% | |

## A storm of keys at b123c156

    python3 checks/mass_change.py NEW_FOLDER        # and with --kill-in-storm, --keys N, --restart-in-storm

Real processes with four sites, on 11 cores, at `b123c156`, in three runs. Every key was right. [The journal](storm-timeline.md) has where the time goes.

| Keys that cross at once | 100,000 | With the leader killed meanwhile | 700,000 | 1,000,000 | Target |
|---|--:|--:|--:|--:|---|
| the last is in the event stream after | 2.2 to 2.8 s | 3.2 to 4.6 s | 10, 11 s | 16 s | 3, 5 and 60 s |
| their rule does not answer for | 0.1 to 0.6 s, with no 503 | 1.4 to 2.1 s | 6.4, 6.7 s | 13 s | no 503 at 100,000 |
| another rule does not answer for | 0.1 s | 0.1 s | 0.1 s | 0.2 s | |
| its page takes | 0.2 to 0.5 s | 0.5 s | 0.3 s | 0.4 s | 3 s |
| that of a new key of the same rule | 0.8 to 0.9 s | 1.8 s, or **3.9 and 4.3 s** | **3.5, 3.9 s** | **6.7, 7.1 s** | 3 s |
| plain and keyed rules answer after all coordinators restart | 1.3, 1.6 s | 1.3, 1.5 s | 1.9, 3.9 s | 3.0, 5.6 s | 3 and 15 s |
| … while every key fires | | | | 2.7, 14.8 s | 3 and 15 s |
| … just as every key crosses | | | | 2.3, **21 s** | 3 and 15 s |

- The last two columns leave out a run in which the host withheld processor time. Its storms took **39 and 44 s**, and another rule did not answer for **6.6 s**.
- The 100,000 were in the stream 1.5 to 1.9 s after the sites had checked them, so a crossing just after a check can be **0.3 s late**. On four busy cores that took 2.0 to 2.4 s at `2da8082a`, and 6.2 to 7.0 s at `1a9b12ab`.
- In two of the runs with a kill, the new key queued with the storm. Those times are Alertmanager's, and a webhook that takes 200 pages a second **did not have it after 90 s**. That was before the pager was rewritten, and [such a key is still late](bugs/storm-across-a-failover-is-late.md): among a million on three cores, neither receiver had it after 90 s.

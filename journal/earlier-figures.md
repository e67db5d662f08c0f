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

# The runs behind the page of performance, with their builds

The page gives each figure once, and names only a release. These are the same runs in full, with their commits, seeds and comparisons.

## Rules for the whole fleet

    safezone-lab backtest --scenario NAME-entropy --coordinators 3 --seed 201      # and NAME-correlation

800 simulated sites for 20 minutes, 20 to 200 ms away, at `e6dd074e`, but for the row of hovers and adversaries, which has seed 73519 at `905e2b19`. Each figure is the worst of its [scenarios](../docs/internals/scenarios.md) on both statistics, with one seed. No promise broke.

| Case | Scenarios | Messages | Target |
|---|---|--:|--:|
| Calm | `calm`, `drain` | 0.116 | 0.16 |
| … with a 30 s lease | `calm --lease 30s` | 0.040 | 0.06 |
| … with 8 sites down, or one that keeps dropping out | `sites-down`, `flapping` | 0.117 | 0.17 |
| A crossing and its recovery | `slow`, `surge`, `step` | 0.134 | 0.22 |
| A crossing every minute or two | `waves`, `shallow` | 0.247 | 0.30 |
| The limit at the value's median | `median` | 0.367 | 0.38 |
| Hovers and adversaries | `hover`, `square-wave`, `opposing`, `pinned` | 0.674, and **1.07 ×** push's bytes in `hover` | 0.69, and 1.05 × |
| … with `for = "1m"` | `hover --for 1m` | 0.115 | 0.15 |
| … with `recover_at` 5% from the limit | `hover-recover` | 0.116 | 0.16 |
| … under loss, with distant coordinators | `hover --loss 1% --coordinators-apart 70ms` | **1.03** | |
| The worst 10 s of any, with no loss | | 1.62 | 2.0 |
| 64 rules, of which 3 cross and 1 hovers | `many-rules` | 0.687, and 161 bytes | 0.69, and 250 |

| Median alert | Correlation | Entropy | Target |
|---|--:|--:|--:|
| A smooth crossing (`waves`) | 0.22 s | 0.17 s | |
| A jump at one site (`jump-one`) | 0.29 s | 0.12 s | 0.35 s |
| A jump at all sites (`jump`) | 0.22 s | 0.32 s, and **0.37 s** with seed 202 | 0.35 s |
| `hover` | 0.76 s | 0.72 s | |

One seed flatters: over five, [an earlier build](earlier-figures.md#rules-for-the-whole-fleet) **missed the targets for `median` and for 64 rules**, calm ones with short windows included. Those runs have not been repeated.

## Many keys

800 uneven sites at 150,000 records a second, with [long-tailed customers](../docs/internals/scenarios.md#a-million-customers), from a cold start. Every answer was checked.
**In the fourth row the first status took 3.3 s, so about 5,000 alerts were [0.3 s late](../README.md#known-issues).** No other promise broke.

    scripts/long-tail-table.py --seed 73511 --keys 100000 --sample 1 --push-sample 3 --seconds 600 --for 1m day

Each row is one run on that fresh seed, at `905e2b19`. Push's bytes are scaled up from one key in 3 of 100,000, and one in 15 of a million.
**A sample overstates the product's bytes and understates its messages.** [The journal](replies-that-wait.md) says why, and where the bytes go.

| Case | Sample | Minutes | Messages | Target | Bytes | Push's | Part of push's | Target |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 100,000 keys, `for = "1m"` | all | 10 | 0.296 | 0.34 | 146 | 1,581 | 0.093 | 0.125 |
| 100,000 keys, within 3 s | all | 5 | **2.05** | 2.0 | 554 | 5,415 | 0.102 | 0.125 |
| A million, `for = "1m"` | all | 5 | **0.361** | 0.34 | 734 | 6,423 | 0.114 | 0.125 |
| A million, within 3 s | 1/5 | 5 | **2.04** | 2.0 | 1,742 | 14,570 | 0.120 | 0.125 |
| A million with `for`, and a tenth failing (`keys`) | 1/15 | 10 | 0.279 | 0.34 | 1,367 | 5,432 | 0.25 | 0.5 |
| … a scan of five million (`scan`) | 1/15 | 10 | 0.280 | 0.34 | 833 | 5,367 | 0.16 | 0.33 |
| … 70% of the sites failing (`sites`) | 1/15 | 10 | 0.299 | 0.34 | 5,952 | 5,919 | 1.01 | 1.1 |

The cold start weighs twice as much in five minutes as in ten. With one key in 7 for ten minutes, the third row has 0.280 messages and **0.127** of push's bytes.

With all of the million keys, the window and those five minutes replay within 700 s on 32 cores that other replays share, and took 37 GiB at `82de5733`. The target is 20 minutes and 64 GiB:

    safezone-lab long-tail --seconds 600 --seed N | safezone backtest --cells - --sites 800 --step 1s \
        --statistic mean --above 0.05 --min-records 1000 --window 5m --for 1m --json

### The leader

It was timed [alone](../docs/internals/bench.md#the-leader-alone) with all million keys and seed 4711, on eight quiet cores of an AMD EPYC, three times at `684851ea`. Its start is the first 18 s, and the rest is 18 to 36 s more.

| One rule | Cores | Longest step, ms | Cores at its start | Longest step then | Peak GiB |
|---|--:|--:|--:|--:|--:|
| Target | 1 | 50 | 1 | 50 | 4 |
| `for = "1m"` | 0.26 to 0.32 | 37 to 45 | **1.6 to 1.8** | **157 to 206** | 1.5 |
| Within 3 s | 0.86 to 0.94 | **51 to 65** | **2.8 to 3.3** | **207 to 306** | 1.8 |

In that start, with full windows and no mirror, **the second rule had no status for 4.8 s, and so alerted late**, although the leader's work took no simulated time.

### By kind of rule

    scripts/rule-kinds-table.py --seed 73512 --sample 3 scenarios/rules/target.toml scenarios/rules/kinds.toml

Each rule ran alone for ten minutes from a cold start, on 800 sites with eight away and 1% loss. Single figures are of that command at `905e2b19`, scaled up from a third of 100,000 customers.
Ranges are over three seeds at `6fe99e96`, from one in 16. No answer was wrong.

| Rule | Messages | Bytes | Part of push's (target 0.125) |
|---|--:|--:|--:|
| An error ratio of 5%, or the same as a quantile | 0.16–0.18 | 105–109 | 0.09–0.10 |
| One of 30%, within 3 s | 0.71–0.72 | 138–141 | 0.04 |
| A burn rate | 0.13 | 49–51 | 0.02 |
| A count of errors that about one key in eight exceeds | 0.37 | 336 | **0.29** |
| A rate of errors that about one in ten does | 0.39 | 323 | **0.28** |
| `rate()` below 10 | 0.16 | 179 | **0.17** |
| `count()` below 1 | 0.13 | 44–46 | 0.04–0.05 |

### Ten thousand customers

`safezone-lab backtest --scenario customers --duration 600s --seed 73519 --for 1m` (or `0s`) at `905e2b19`, with 800 sites and every key replayed.

| Case | Messages | Target | Bytes | Target |
|---|--:|--:|--:|--:|
| `for = "1m"` | 0.198 | 0.25 | 47 | 60 |
| within 3 s | 0.860 | 2.0 | 161 | 186 |

Push sends fewer *messages*: 0.111 with `for`, and 0.667 without. The gain is in bytes. [The suite](../docs/internals/bench.md#the-suite) has tighter targets for customers, such as 0.17 and 0.80 messages over 20 minutes, and has not been run on this release.

## On many machines

**The target of a million customers under ten rules is missed:** no answer was found wrong, but some were late.

    safezone-lab testbed plan plan --hosts … --coordinators … --observers … --sites 800 \
        --scenario target --duration 12m --coordinators-apart 70ms --seed 9417

[The test bed](../docs/internals/testbed.md) ran 800 sites at 125 million records a second, with TLS and fsync, 20 to 200 ms from the coordinators, with 1% loss and eight sites away.
There were 160 virtual AMD EPYC machines of two cores, and coordinators of eight, whose traffic went through tunnels that use those cores.
Such machines differ in speed by up to a factor of two, and **these coordinators seem to have been of the faster kind**. It is one run, at `ce1326cf`, in which one customer in 200 is judged. It had no pairs.

| A million customers, ten keyed rules and a plain one | Calm | Crossings | Storm | Faults |
|---|--:|--:|--:|--:|
| messages | 4.7 | 4.8 | 5.4 | 6.4 |
| bytes | 2,478 | 2,572 | 4,621 | 3,726 |
| the leader's cores | 1.9 | 2.0 | 2.7 | 2.4 |

| The longest time with no answer, s (target 2) | The plain rule | The keyed rule with no `for` | The nine with a `for` |
|---|--:|--:|--:|
| Calm, and crossings | 0 | 0 | 0 |
| Eight sites are cut off at once | 1.0 | **4.8** | 1.4 |
| A storm of 10,000 customers | 0 | **2.9** | 0 |
| One site returns as another leaves | 0 | **4.1** | 0 |
| The leader is killed | 1.8 | **7.2** | **7.7** |
| … is paused | 1.7 | 2.0 | 1.9 |
| … loses power | 1.7 | **2.5** | **3.9** |
| 80 sites restart, eight at a time | 0 | **5.9** | **2.7** |

The checker found **14 late answers**, by at most 2.7 s. None of 549 incidents was missed or false. The 2,256 cuts that it could check matched, and 72 it could not. **31 healthy sites were briefly called missing**, 30 of them in takeovers.
The 75 alerts with no `for` took a median of 2.3 s, and at most **3.4 s**. A site took 0.08 cores on average and at most 661 MiB, and the leader 11.1 GiB. [The journal](where-the-time-goes-after-the-mends.md) sets each phase beside its limit.

**An earlier build [collapsed](where-the-time-goes.md#what-the-first-run-showed) on coordinators of the slower kind**, and gave wrong answers. The causes that were found are mended, but no run on such machines has followed.
**No size has been shown to keep every promise on many machines.**

## A site

    safezone-lab bench-site kestrel --duration 610s       # or many-rules

150,000 records a second of NDJSON, with fsync, until the window is full. One run each, on three busy cores of a virtual AMD EPYC, at `e6dd074e`.

| | 2 rules | 64 rules | Target |
|---|--:|--:|---|
| bytes a line | 253 | 381 | |
| cores | 0.105 | 0.169 | 0.2 |
| MiB | **35** | 71 | 32, and 128 |
| acknowledgement p99, ms | 11.4 | 13.9 | twice the next row, plus 5 |
| a bare write and fsync, p99, ms | 9.4 | 9.6 | |
| log bytes a record | 2.9 | 9.1 | 12 |
| restart after `kill -9`, s | 0.27 | 0.45 | 2 |

[A slower machine](earlier-figures.md#a-site) can take 2.5 times the processor time, and **miss the targets for it**.

    safezone-lab bench-site customers --customers 1000000 --rules 3 --duration 315s

Rules that are grouped by customer, at the same rate, with a full window of 5 minutes and Zipf keys. Every group's sums are checked, before and after the restart.
One run each, all three at once on four cores of a busy virtual AMD EPYC, beside a compiler (`e0c7d396`).

| Rules × customers | 3 × 1,000,000 | 20 × 100,000 | 20 × 1,000,000 | Target |
|---|--:|--:|--:|---|
| cores | 0.19 | 0.19 | 0.29 | 0.3 for the last |
| peak MiB | 493 | 287 | [**854**](site-processor-time.md#memory-has-grown-with-mimalloc) | 500, 300 and 800 |
| acknowledgement p99, ms | 22 | 18 | **32** | the next row, plus 15 |
| a bare write and fsync, p99, ms | 12 | 12 | 13 | |

On four quiet cores, the first of those restarts after `kill -9` in 0.5 s just after a checkpoint, and **1.4 s** just before the next, against a target of 1 s. 0.2.0 took 1.4 and 3.1 s.
Its peak memory was then **531 MiB**, and 0.2.0's 502. Each is the median of three runs, by [this method](quick-restart.md).

With `--rate 6000000 --batch 5000 --connections 24 --duration 10s`, and the site held to 8 quiet cores of that kind, the first takes all 6.0 million records a second, against a target of 5.
In three runs it used 4.1 to 4.5 cores and up to 654 MiB, sealed every tick, and acknowledged with a p99 of 21 to 35 ms.

These are processor seconds for a million records of NDJSON, beside DuckDB, which groups the same lines from a cached file on one thread. Each is the median and range of three runs on fresh data,
on four cores of a machine whose other cores ran other benchmarks. The script is not in this repository: [the journal](site-processor-time.md) describes it.

| | 0.1.0 | Now | Times DuckDB's | Target |
|---|--:|--:|--:|---|
| 20 rules, 100,000 keys | 10.1 (7.0 to 10.1) | 1.55 (1.37 to 1.65) | **1.9** (1.7 to 2.1) | 1.5 times |
| 3 rules, 1,000,000 keys | 4.3 (3.0 to 4.6) | 1.45 (1.06 to 1.49) | **1.9** (1.8 to 2.3) | 1.5 times |
| nested lines of 1 KB | 3.1 (2.4 to 3.3) | 1.69 (1.29 to 1.87) | **1.0** (0.9 to 1.1) | 0.8 times |
| batches of 10, at 20,000 records a second | 29.5 (29.0 to 30.4) | **20.4** (13.7 to 20.5) | | half of 0.1.0's |

    scripts/ingest-cost.py target/release/safezone --seconds 4

| Processor seconds for a million records, the median of three runs on a busy machine | 0.1.0 | Now | Target |
|---|--:|--:|---|
| flat NDJSON | 1.07 | 0.90 | |
| OTLP JSON | 7.37 | 1.30 | a quarter |
| text, with `tail` | 2.42 | **1.27** | a third |

    safezone-lab bench-site kestrel --format arrow --rate 3000000 --batch 30000 --duration 30s

Fed Arrow, one site sustains 3.0 million records a second. That is 17 million for each core of a machine with 32 (`5dc21c9`), and **7.9** on that slower one, against a target of 10.

### A pair

    safezone-lab bench-site kestrel --duration 20s --pairs
    safezone-lab bench-site customers --customers 1000000 --rules 3 --duration 120s --pairs

150,000 records a second. One run each, of a development build, with both members on the same four cores and the same disk of a busy machine (`b743902a`). **No pair has been measured on two machines.**

| | A lone site | A pair | A pair with 1,000,000 keys | Target |
|---|--:|--:|--:|---|
| acknowledgement p99, ms | 8.3 | 10.2 | 17.2 | twice a lone site's |
| the slowest one after `kill -9` of the active member, s | | 0.48 | 0.26 | 2 |
| the slowest one in its clean stop, s | | 0.07 | 0.18 | 0.5 |
| an empty member catches up, s | | 0.2 | 3.3 | 60 |
| acknowledgement p99 meanwhile, ms | | 7.8 | 13.4 | |

Under a lighter load, a pause of the active member stopped input for 0.7 s, and a crossing fired within 0.9 s through a kill, pause or stop of either. A pair sent the coordinators 1.002 times a lone site's bytes.
[The journal](pairs.md#on-real-processes) has those runs.

## Failovers and storms

    safezone-lab bench-failovers --seed 102 FLAGS

[Simulated](../docs/internals/bench.md) at `b123c156`, or `4510a915` for the rows of three runs: 800 sites, 1% of them unreachable, 1% packet loss, and the coordinators 70 ms apart. No answer was wrong, and one run of the second row was late. Times are the median and the worst.

| Flags | A change | No rule answers for | A site's bytes beyond `--no-fault` |
|---|--:|--:|--:|
| *Target* | 3 s for 99%, and 4 s | 1 s | 2 kB |
| `--runs 12` | 0.93, 2.51 s | **1.13, 1.58 s** | 1.5 kB |
| `--runs 6 --keys 100000 --crossing 100` | 2.31, **3.15 s** | 0.73, **1.28 s** | **2.2 kB** |
| `--runs 3 --keys 1000000 --crossing 100` | 1.82, 2.20 s | 0.56, 0.62 s | **2.03 kB** |
| `--runs 6 --keys 100000 --crossing 10 --busy 5000 --sites 100 --missing 1` | 2.03, 2.35 s | 0.73, **1.09 s** | **2.2 kB** |
| `--runs 3 --keys 100000 --crossing 100 --sites 4000 --missing 40 --message-us 50` | 2.09, 2.77 s | 0.76, 1.00 s | |
| `--runs 3 --sites 10000 --missing 100 --message-us 50` | 2.13, 2.60 s | **1.31, 1.39 s** | |

**The second and fourth rows no longer hold:** at `ce1326cf` most of their keys [wait for the absent sites](bugs/key-that-crosses-in-a-takeover-waits-for-an-absent-site.md), which return after 7 s. The other rows with keys have not been run again.
The last two charge the leader [what a message really takes](overload.md#what-a-message-costs). **At the default of 120 µs, their changes take 5.0 and 6.2 s**, and the last calls healthy sites missing.
In the rows with six runs or more, etcd loses its leader too in half of the runs, and takes 0.5 to 0.8 s to elect another.

### A storm of keys

    python3 checks/mass_change.py NEW_FOLDER --keys 1000000 --no-pages

A million keys cross at once, on real processes with four sites and 32 quiet cores. These are the ranges of three runs of each build, taken in turn. Every key was right.

| Seconds | 0.2.0 | Now (`ceaa1bae`) | Target |
|---|--:|--:|--:|
| The last key is in the event stream after | 12.8 to 14.5 | **9.7 to 11.9** | 5 |
| A new key of that rule is, after | 4.6 to 6.3 | **3.2 to 3.7** | 3 |
| The rule has no status, in the storm | 9.1 to 11.2 | **6.5 to 7.9** | |
| … at a takeover while all keys fire | 8.8 to 9.7 | **3.5 to 3.8** | 1.5 |
| … while all recover | 5.4 to 8.3 | **7.6 to 8.0** | |

Three runs of a later build took 10.2 to 13.1 s for the last key. With `--keys 300000 --kill-in-storm`, one run had a new key at both receivers after 2.8 s.
[The journal](storms-side-by-side.md) says where the time goes. Smaller storms, and restarts of all coordinators, were [last timed on an earlier build](earlier-figures.md#a-storm-of-keys-at-b123c156).

### Pages in a storm

    cargo bench -p safezone-notify --bench storm -- 1000000 [alertmanager|batches|webhook] [--takeovers]

The pager alone, a leader and a standby in one process. It was a test build, on three cores of a busy machine, in one run each. Its store is in memory and commits 50,000 changes a second, and the receivers are stand-ins that answer at once.

| Receiver | Keys | Takeovers | Of the storm's pages | A new incident of that rule takes at most |
|---|--:|---|---|--:|
| Alertmanager, at `282028e6` | 100,000 | none | all after 3.8 s | 0.05 s |
| | 1,000,000 | none | all after 50 s | 0.49 s |
| Alertmanager, at `17f2d31e` | 1,000,000 | every 3 s | 494,000 in 120 s | 0.74 s |
| `--webhook`, at `17f2d31e` | 1,000,000 | every 3 s | 41,000 in 120 s | 2.9 s |

With a million keys the process took 3.4 to 3.7 GiB. Each change there has a record to itself, which those of a real storm share. [The journal](pager-cells.md#figures) has more.

## Queries

    SAFEZONE=$PWD/target/release/safezone cargo test --test fleet query::measure -- --ignored --nocapture --test-threads 1
    cargo test --release -p safezone-query scale -- --ignored --nocapture

The targets at 800 sites with full windows are 2 s and 5 kB a site for a top 10, and 1 s for one customer. One machine cannot hold that, so it is measured in three parts, with no loss.
Times are of five calls on an idle 32-core AMD EPYC virtual machine, and include the 0.4 to 0.9 s until the query's tick has ended.

- **One site** has a full window: 90 million records of a million customers, in the page cache.
- **800 processes** have 5,000 records each, and are 20 to 200 ms away.
- **800 stand-ins** have full windows of a million customers, in one process. Their bytes are those of the busiest site, both ways, without the query's own text of about 100.

| The question | One site | 800 processes | 800 stand-ins |
|---|--:|--:|---|
| One customer's error ratio, from a running rule | 0.54–0.79 s | 0.70–1.02 s | |
| The ten with most errors, likewise | 0.54–0.91 s | 0.86–1.18 s | 921 bytes, proved |
| The ten highest ratios of 1,000 records or more, likewise | 0.67–1.05 s | 1.33–1.58 s | 2,214 bytes, all found, **not proved** |
| One customer's latency, from the logs | **1.5–1.6 s** | 0.62–0.63 s | |
| The ten with most bytes, from the logs | **3.6–5.4 s** | 0.85–0.90 s | |

With 10,000 records or more, the stand-ins' highest ratios are proved. A site that is down, and still has its lease, adds up to 1.4 s.
`explain` reads the logs too, and takes 1.0 to 1.2 s at such a site for one customer by origin and status (`explain::measure`).

## Edits and tables

With 5,000 keys firing at four sites, `scripts/edit-costs.py` counts 277 bytes in 18 s at the busiest site. An edit of a comment, of a label that no rule reads, or of the set of sites makes that 385 to 430, and restates no group.

    scripts/edit-costs.py target/debug/safezone --table

The table has a million random names of 12 bytes, of which 100,000 have limits. Three coordinators on etcd and four sites share three busy cores of a virtual AMD EPYC. Bytes are framed, both ways, at the busiest site in 18 s.

| Edit | The call takes | Bytes | Target |
|---|--:|--:|--:|
| None | | 30 | |
| A million rows, into an empty table | 4.1 s | 1,196,044 | |
| One row's limit | 14 ms | 94 | under 200 |
| One row's owner | 23 ms | 28 | |
| Every row's owner, and one limit | 3.3 s | 339 | |

    safezone-lab long-tail --sites 50 --sample 10 --seconds 630 | safezone backtest --cells - --sites 50 --step 1s \
        --statistic mean --above 0.05 --min-records 1000 --window 5m --for 1m --table limits=FILE.csv --json

With limits from 1 to 20% for a random tenth of the million keys, the steady traffic (beyond a run of `--seconds 330`) is 86.9 bytes, against 86.5 with one limit for all. The target is twice that.
Each site is also sent 505 kB once, which **has not been measured at 800 sites**.

## Against Prometheus

    safezone-lab bench customers --prometheus --format arrow --fill 310s --duration 130s --seed N \
        --customers 10000 --sites 160 --rate 8000        # and 100000, 60, 20000

A lone coordinator and Prometheus 2.42 watch the same real sites, with one rule that has `for = "1m"`. These are the ranges of seeds 5211 to 5213, on 32 quiet AMD EPYC cores, at `e552eec8`.
No promise broke, and Prometheus's values were the oracle's.

| | safezone | 0.1.0 | Prometheus | Part, at worst | Target |
|---|--:|--:|--:|--:|--:|
| 10,000 customers at 160 sites: bytes | 33 to 36 | 68 to 121 | 6,066 to 8,028 | 1/172 | 1/100 |
| … central cores | 0.033 to 0.036 | 0.030 to 0.031 | 5.0 to 6.1 | 1/138 | 1/50 |
| … central MiB | 54 to 58 | 62 to 81 | 7,745 to 9,659 | 1/144 | 1/50 |
| 100,000 customers at 60 sites: bytes | 91 to 98 | 910 to 947 | 53,323 to 56,256 | 1/576 | 1/100 |
| … central cores | 0.033 to 0.036 | 0.038 to 0.039 | 12.0 to 12.4 | 1/346 | 1/50 |
| … central MiB | 57 to 59 | 195 to 212 | 25,395 to 27,330 | 1/428 | 1/50 |

With 100,000 customers Prometheus made only 55 to 62% of its evaluations, and never alerted for 7 of 27 crossings. The fleets are this small because it does not fit a larger one on that machine.

## The third run at the target

**The target of a million customers under ten rules is missed:** no answer was found wrong, but some were late. No size has been shown to keep every promise on many machines.

    safezone-lab testbed plan plan --hosts … --coordinators … --observers … --sites 800 \
        --scenario target --duration 12m --coordinators-apart 70ms --seed 9417

This is one run of 0.3.0 on [160 machines](../docs/internals/testbed.md) of two cores, with coordinators of eight that seem to have been of a fast kind. 800 sites took 125 million records a second, with TLS and fsync, 20 to 200 ms away, with 1% loss and eight sites away. One customer in 200 was judged, and there were no pairs.

| A million customers, ten keyed rules and a plain one | Calm | Crossings | Storm | Faults |
|---|--:|--:|--:|--:|
| messages | 4.7 | 4.8 | 5.4 | 6.4 |
| bytes | 2,478 | 2,572 | 4,621 | 3,726 |
| the leader's cores | 1.9 | 2.0 | 2.7 | 2.4 |

| The longest time with no answer, s (target 2) | The plain rule | The keyed rule with no `for` | The nine with a `for` |
|---|--:|--:|--:|
| Calm, and crossings | 0 | 0 | 0 |
| Eight sites are cut off at once | 1.0 | **4.8** | 1.4 |
| A storm of 10,000 customers | 0 | **2.9** | 0 |
| One site returns as another leaves | 0 | **4.1** | 0 |
| The leader is killed | 1.8 | **7.2** | **7.7** |
| … is paused | 1.7 | 2.0 | 1.9 |
| … loses power | 1.7 | **2.5** | **3.9** |
| 80 sites restart, eight at a time | 0 | **5.9** | **2.7** |

**14 answers were late**, by at most 2.7 s, and **31 healthy sites were briefly called missing**. None of 549 incidents was missed or false. The 2,256 cuts that could be checked matched, and 72 could not be.
Alerts with no `for` took a median of 2.3 s, and at most **3.4 s**. A site took 0.08 cores and at most 661 MiB, and the leader 11.1 GiB.

## The target with 0.3.0

**The target of a million customers under ten rules is missed.** Such a fleet is answered in time while it is calm. After a failover, or while hundreds of sites restart, keyed rules can go unanswered for minutes. No size has been shown to keep every promise on many machines.

These are [two runs](every-site-restarts.md) of [the test bed](../docs/internals/testbed.md), on 160 machines of two cores with coordinators of eight. 800 sites took 126 million records a second, with TLS and fsync, 20 to 200 ms away, with 1% loss and eight sites away. One customer in 200 was judged.
The first run had fast coordinators. The second had the last mends and slower ones, and from the kill on the hypervisor took a quarter of its leaders' time. Cells have the first, then the second.

| Ten keyed rules and a plain one | Calm | Storm | Target when calm |
|---|--:|--:|--:|
| messages | **4.8, 5.5** | 6.1, 6.4 | 2.0 |
| bytes | **2,870, 3,018** | 5,363, 5,446 | 1,500 |
| the leader's cores | 2.2, 2.4 | 3.5, 3.6 | |

Seven messages in ten are the leader's questions about keys near their limits, and the replies.

| The longest time with no answer, s (target 2) | The plain rule | The keyed rule with no `for` | The nine with a `for` |
|---|--:|--:|--:|
| A cold start's first minute | 0.2, 0.2 | **3.0, 5.4** | 0.6, **5.0** |
| Calm | 0, 0 | 0.4, 0.3 | 0, 0 |
| A storm of 10,000 customers | 0, 0 | **9.7, 3.8** | 0.6, **3.5** |
| The 80 s after the leader is killed | 1.5, **2.2** | **6.7, 45** | **7.1, 7.4** |
| The 50 s after it is paused | 1.5, 2.0 | **5.5, 15** | 1.5, **27** |
| The 80 s around its loss of power | 1.6, **2.6** | **3.1, 70** | **2.9, 58** |
| Every site restarts, 20 every 8 s | **4.8, 10** | **24, 119** | **153, all 330** |

Up to the restarts, the second run had **46 late answers and 12 wrong ones**, among 396 incidents. Eleven of those were silences of 15 to 71 s, and one was a page that was held for the wrong site. The first run, judged up to the loss of power, had **45 late answers and one such page**.
No incident was missed or false. Their 2,287 cuts that could be checked matched, and 437 could not be. **Over 300 healthy sites were briefly called missing** in the second run. The answers during the restarts were not judged.

Eight pairs each lost a member, and their input stopped for at most 0.8 s after a kill and 1.3 s after a pause. An empty member was in sync again within 40 s.
A site took 0.09 cores and at most 846 MiB. The leader took **11.8 GiB** (target 4), and 18 while the sites restarted.

# Prometheus as a rival

The obvious way to do this job is to scrape every site's sums and evaluate the rules centrally. To be worth having, the product
was to take 1/40 of the wire bytes and 1/20 of the central processor time, and to alert sooner. It does all three on the scenario as
written ([three runs](../docs/performance.md#against-prometheus)). On quicker traffic **it misses on bytes**.

## Making it fair

Both watch the same sites in the same run, and the oracle checks Prometheus's values too.

- It scrapes sums that the sites have already windowed, so it needs no range queries.
- A recording rule reads each series once a second and adds the sites up. The statistics use those totals.
- Rules that share no sums are in separate groups, which run in parallel.
- `GOGC=400`, and no compression of its log, trade memory and disk for processor time. So its memory figure is not its least.
- Sites compress as Prometheus's own exporters do. The fastest level sent a third more.
- An alert counts when Prometheus posts it, with no Alertmanager to wait for. Our own figures include etcd and the standbys.

No figures were kept for what each of the other settings earns.

## Enough crossings

Steering knows only expected counts. At the 1,000 records a second that one machine can give 800 sites, chance keeps a hovering
value on one side of its limit for many minutes. `--exact-counts` leaves that chance out. And at first a crossing counted only after
a calm, which left three. Now every crossing that lasts 3 s counts, unless the alert was still firing.

## The first runs

`safezone bench many-rules --prometheus --coordinators 3 --exact-counts`, with Prometheus 2.42, on 32 cores. One run each, as
safezone / Prometheus. No promise was broken. The first two had the machine to themselves; the third shared it, at loads up to 90.

| | `--sites 800 --window 1m --fill 1m --duration 3m` | `--sites 800 --fill 10m --duration 160s` | `--sites 160 --fill 10m` |
|---|--:|--:|--:|
| commit | 5dc21c9 | 504b3b2 | 504b3b2 |
| wire bytes/site/s | 1,133 / 6,609 = **1/5.8** | 327 / 7,507 = **1/23** | 207 / 6,840 = **1/33** |
| central cores | 0.30 / 13.2 = 1/44 | 0.30 / 13.5 = 1/44 | 0.36 / 2.7 = 1/7.5 |
| central MiB | 546 / 12,100 | 452 / 14,081 | 274 / 3,085 |
| crossings | 10 | 10 | 59 |
| median delay, ms | 596 / 1,195 | 952 / 1,273 | 860 / 920 |
| worst delay, ms | 1,533 / 3,329 | 1,476 / 1,895 | 1,432 / 2,958 |

The lead in delay is small, and rests on few crossings at 800 sites.

## Why their bytes missed

One rule hovers, so every site reports at every beat, and the messages are about 0.7 a second in all three runs. What differs is
how much each carries.

The first run shortened the window to save time, on the guess that it would not matter. It matters most. The backtest, at 800
sites and the same rate, gives 1,094 bytes for a 1-minute window and a 3-minute story, 302 with a 10-minute window, and 212
with a 10-minute story too. At 150,000 records a second the short window still costs 806. Probably the calm rules' floors keep
breaking, as a short window moves faster; that was not traced.

The scenario as written, 20 minutes after a 10-minute fill, was at first run only at 160 sites. There 1/40 allows 171 bytes. Its quietest 20 s
took 141, and the whole story 207. The backtest's estimate for it is a fifth too low (175, where the run's own count gives 223).

00c2934 came after these runs, and took the backtest from 175 bytes to 160, and the second run's from 320 to 297. We guessed that this
would not close the gap, and called the target missed. **That was wrong.** The scenario as written, at 800 sites, then took 154, 173 and 175 bytes:
1/48, 1/42 and 1/43. How much of that is the change, and how much the size of the fleet, was not separated. The first of those runs shared the machine
with other work during its fill.

## Ten thousand customers

    TMPDIR=/dev/shm safezone-lab bench customers --prometheus --sites 400 --rate 5000 --format arrow \
        --coordinators 3 --fill 3m --duration 210s --seed 31

The aim was 1/100 of Prometheus's bytes, and 1/50 of its central processor time and memory. **It was not shown.** The benchmark itself
calls both runs void, as Prometheus's values were further than 0.1% from the oracle's. The cause is below, and the check was not loosened. Even
taken as they are, the figures miss on bytes and on processor time.

Prometheus scrapes and evaluates every 9 s. It evaluates a rule on one core, so the customers are hashed into eight shards, each with
its own copy of the rule. `GOGC` is Go's default: on 6 sites, 400 saved 23% of the processor time, and nearly doubled the memory.

One run each, at 76680c7 with the oracle's fix from dbc2c40, as safezone / Prometheus. The two ran at the same time, and kept 32 cores
about 80% busy. The 5-minute window was full only for the last 90 s. Neither side used TLS, and no promise was broken.

| | `--sites 400 --rate 5000` | `--sites 120 --rate 8000` |
|---|--:|--:|
| wire bytes/site/s | 101 / 6,004 = **1/59** | 159 / 7,016 = **1/44** |
| central cores, etcd included | 0.262 / 11.6 = **1/44** | 0.254 / 4.06 = **1/16** |
| central MiB | 365 / 18,449 = 1/51 | 283 / 6,638 = **1/23** |
| crossings | 8 | 10 |
| median delay, with the wait of 60 s | 67.0 / 89.1 s | 67.8 / 77.0 s |
| worst delay | 70.7 / 107.9 s | 71.9 / 88.2 s |
| alerts past 80 s, and never given | 0, 0 / 5, 2 | 0, 0 / 2, 0 |
| evaluations that Prometheus made | 90% | 99% |
| its values' error | 0.22% | 0.30% |

So 400 sites were already more than Prometheus kept up with on that busy machine. Our processor time hardly depends on the fleet: the
leader took 0.038 core of the 0.262. Our bytes are nearly twice the backtest's 57 at the full rate. A guess, not tested: at this rate,
rare customers are still reaching each site for the first time, and their keys must be spelled out.

An earlier attempt, at 400 sites and 8,000 records a second, ended when batches timed out. A profile on 40 sites then put 39% of the
benchmark's time in one loop. The oracle walked all 10,000 keys to number each one, under the lock that all load shares. dbc2c40 mends that.

## A tighter wire format

Of 179 bytes in `backtest --scenario many-rules --sites 800 --seed 7`, 89 are packet headers. A report averages 120 bytes: 63 for the sums of
paced rules and cuts, 30 for floors, and 26 for the rest, which hardly changes.

So f2769bd sends a shape that repeats as one byte, and each difference in about as many bits as it has. We expected 10%, and got 5: **179 → 170**.
It costs a codec of our own, 140 more lines and a new wire version, and the second message on a link grows, since widths must be learnt.
It is reverted. Fewer packets would count for more than smaller ones.
[A later format](wire.md) did go to bits, once the header had grown and wire versions needed a schema anyway.

## Why the runs with customers were void

Their windows were still filling. Sites are scraped at different moments, and a slow rule's sums are up to 9 s old, so sites then weigh differently than they do at any one tick.
At 60 sites Prometheus was off by 2.8% with `--fill 20s`, by 1.3% with `90s`, and not at all with `320s`. The check was not changed. That age of the sums also adds to Prometheus's delay.

## Valid runs, with full windows

With `--fill 310s` all twelve runs were valid: [three seeds of two sizes, for 1a9b12ab and for `e552eec8` in turn](../docs/performance.md#against-prometheus).
The two sizes ran side by side and kept 21 of 32 cores busy. An earlier run of 60 sites on three busy cores had given only 1/37 of the processor time.
Our figure is mostly the cost of serving the benchmark's polls, so the part falls as the fleet grows. Three coordinators with etcd took 0.26 cores above, which would be 1/19 to 1/48 here.

Prometheus's alerts were past their 80 s at 7 of 21 crossings with 10,000 customers. With 100,000, 13 of 27 were, and 7 never came. Up to 9 s of that is the age of the sums that our sites serve it.

# What the fixes cost in all

Each bug's own file says what its fix cost. This is the traffic before and after them, for each site and second, from

    safezone-lab backtest --suite ROW --sites 100 --seeds 1

at `010f926` and at `c361c6f1`. Each figure is the worst of the row's runs, on one seed, and a single figure did not change. No run broke a promise or had a late answer.

| Row | Messages | Bytes | With 1% loss, 70 ms apart: messages | Bytes |
|---|--:|--:|--:|--:|
| `calm` | 0.116 | 16 | 0.131 | 18 |
| … at 800 sites | 0.116 | 16 | 0.128 → 0.129 | 18 |
| `long-lease` | 0.040 | 6 | 0.049 | 7 |
| `crossing` | 0.134 | 22 | 0.154 → 0.155 | 25 → 26 |
| `any-trace` | 0.679 | 115 → 116 | 2.129 → 1.950 | 355 → 333 |
| `waves` | 0.237 | 46 | 0.325 → 0.334 | 63 → 65 |
| … at 800 sites | 0.233 | 47 | 0.361 → 0.363 | 71 → 72 |
| `for` | 0.115 | 21 → 22 | 0.130 | 24 |
| `recover-at` | 0.127 | 20 | 0.146 → 0.147 | 22 |
| `jump` | 0.225 | 37 | 0.286 | 50 |
| `sites-down` | 0.107 | 15 | 0.119 | 17 |
| `partial-finding` | 0.121 | 20 | 0.140 | 23 |
| `flapping` | 0.127 | 18 | 0.140 → 0.139 | 20 |
| `many-rules` | 0.692 | 164 → 165 | 1.826 → **2.049** | 451 → **629** |
| `customers` | 0.150 → **0.213** | 48 → **74** | 0.169 → **0.235** | 53 → **80** |
| `customers-calm` | 0.125 → 0.124 | 33 → **42** | 0.136 → 0.144 | 36 → **47** |
| `customers-sparse` | 0.143 → **0.194** | 32 → **39** | 0.158 → **0.210** | 36 → **44** |
| `customers-sparse-3s` | 0.718 | 124 → 125 | 2.245 → 2.271 | 358 → 365 |
| `customers-bad-day` | 0.157 → **0.237** | 285 → 306 | 0.274 → **0.366** | 435 → 459 |

Without loss, rules that have no keys cost what they did. Keyed rules with a long `for` take up to half as many messages again, since
[every open key is now cut at once](bugs/restart-puts-off-a-slow-alert.md). That puts `customers` over its target of 0.17 messages at 100 sites.

For a while `customers-calm` took 306 bytes under loss, which [was a bug](bugs/calm-keys-are-all-asked-for.md). The rise of `many-rules` under loss seems to be chance, since the policy for plain rules has not changed.
Its budget runs out now and then, and all 64 rules push for about 50 s. Three minutes of the scenario under seeds 1 to 3 cost 484, 1,302 and 1,153 bytes at `010f926`, and 636, 1,040 and 776 at `928f132`.

`customers-3s` did not finish in the four minutes that it was given, at either commit. The other rows were not run.

## At 800 sites

These are of seed 601, beside the worst of four or five seeds at `728ce6e`. The first three rows are from `8b6323e1`, and the last two, which take up to two hours of processor time, from `1551cbac`. No run broke a promise.

| Row | Messages | Bytes | With 1% loss, 70 ms apart: messages | Bytes | Late answers |
|---|--:|--:|--:|--:|--:|
| `calm` | 0.116 → 0.116 | 16 | 0.129 | 18 | 0 |
| `waves` | 0.26 → 0.246 | 49 | 0.372 | 74 | 0 |
| a hover | 0.69 → 0.677 | 119 | not run | | |
| `customers-3s` | 0.728 → 0.726 | 186 → 179 | 3.651 | 994 | 30 |
| `customers` | 0.152 → **0.183** | 59 → 60 | 0.341 | 111 | 3 |

So `customers` misses its target of 0.17 messages at 800 sites too. Both rows for customers miss the target of a twentieth of push's bytes, as they did before.

## After `e27d5a00`

The tables above were not measured again. These are the costs of the later fixes that an operator may notice.

| Fix | Cost |
|---|---|
| [A total's estimate](bugs/estimate-is-stale-for-good.md) | No more messages. A calm site's 12 bytes a second became 13 with one total, 32 with 20 and 214 with 200 |
| [A retry that is compressed anew](bugs/key-body-gzip-retry-counts-twice.md) | Under `?key=body`, the median answer to a gzipped batch with a time in its header went from 6.2 to 7.8 ms. A retry across a rollback counts twice |
| [A slow rule amid edits](bugs/edits-in-a-row-keep-a-new-leader-from-serving.md) | An edit of a run can wait a second longer, and about every third got 503 with a store 300 ms away |
| [A brief clone](bugs/brief-clone-is-doubted-for-a-window.md) | While pings between coordinators are lost, a restarted site can be believed 0.35 s later |
| [A fresh stream after an edit](bugs/fresh-stream-after-edit-omits-rule.md) | It can begin a commit later, or get 503, for up to 1.75 s |
| [A mended `path`](bugs/mending-a-rename-resolves-the-page.md), and [a listed value](bugs/edit-of-a-by-field-resolves-page.md) | Rules or keys are UNCERTAIN after those edits, where they were SAFE |
| [A page that a new store lacks](bugs/one-to-three-strands-webhook-page.md) | After a cold start, a webhook can get one needless resolution for an incident |
| [A webhook's new password](bugs/webhook-password-strands-page.md) | One more read of the store at each takeover. A later rollback drops the pages that wait |
| [Repeated resolutions](bugs/takeovers-repeat-resolution.md) | One more note in the store for each Alertmanager that has restarted |

No wire version is new. [The changelog](../CHANGELOG.md) lists the new fields in the store and in `tail`'s state.

## All fixes since ff81bee6

ff81bee6 and eda14fda took turns on 32 AMD EPYC cores that ran nothing else. Each bug's own file has the cost of the fixes that came after eda14fda.

**Simulated traffic at 800 sites is the same, to the digits shown.** These are one run each of the commands and seeds in [performance.md](../docs/performance.md). No promise broke. None of them has a fault, a total or a table, which is where the fixes send more.

| Case | Messages | Bytes | The coordinators' cores |
|---|--:|--:|--:|
| `calm-entropy`, `calm-correlation` | 0.116, 0.116 | 15.9, 15.7 | |
| `waves-entropy`, `waves-correlation` | 0.246, 0.212 | 48.6, 35.4 | |
| `hover-entropy`, `hover-correlation` | 0.674, 0.674 | 117.5, 101.1 | |
| 10,000 customers, with `for` and without | 0.198, 0.860 | 46.5, 161.3 | |
| 100,000 customers, with `for` | 0.296 | 146 | 0.072 → 0.069 |
| … without | 2.052 | 554 | 0.232 → 0.223 |

**On real processes, no cost stands out from the spread.** The outside review's `at_size` rig ran 800 sites and 100,000 customers under five rules, three times each. These are the ranges.

| Phase | Messages | Bytes | The coordinators' cores |
|---|--:|--:|--:|
| Hovering | 2.58–2.71 → 2.55–2.60 | 1,125–1,181 → 1,124–1,192 | 1.10–1.19 → 1.16–1.25 |
| Leaders lost in a resync | 2.99–3.47 → 2.93–2.98 | 1,028–1,064 → 995–1,021 | 1.72–2.47 → 1.40–2.46 |
| A paused site | 2.60–2.91 → 2.78–2.94 | 816–851 → 825–843 | 1.30–1.82 → 1.44–1.86 |
| A storm | 2.40–2.75 → 2.41–2.47 | 976–1,027 → 959–1,007 | 1.51–1.52 → 1.49–1.58 |

A whole run, with its rig, took 1,969 to 2,054 s of processor time before, and 1,909 to 2,168 s after.

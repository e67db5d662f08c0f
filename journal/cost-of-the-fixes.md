# What the fixes cost in all

Each bug's own file says what its fix cost. This is the traffic before and after them, for each site and second, from

    safezone-lab backtest --suite ROW --sites 100 --seeds 1

at `010f926` and at `74d5caf`. Each figure is the worst of the row's runs, on one seed. No run broke a promise.

| Row | Messages | Bytes | With 1% loss, 70 ms apart: messages | Bytes |
|---|--:|--:|--:|--:|
| `calm` | 0.116 | 16 | 0.131 | 18 |
| `long-lease` | 0.040 | 6 | 0.049 | 7 |
| `crossing` | 0.134 | 22 | 0.154 → 0.155 | 25 |
| `any-trace` | 0.679 | 115 | 2.129 → 1.973 | 355 → 336 |
| `waves` | 0.237 | 46 | 0.325 → 0.334 | 63 → 65 |
| `for` | 0.115 | 21 | 0.130 | 24 |
| `recover-at` | 0.127 | 20 | 0.146 → 0.145 | 23 → 22 |
| `jump` | 0.225 | 37 | 0.286 | 50 |
| `sites-down` | 0.107 | 15 | 0.119 | 17 |
| `partial-finding` | 0.121 | 20 | 0.140 | 23 |
| `flapping` | 0.127 | 18 | 0.140 → 0.139 | 20 |
| `many-rules` | 0.692 | 164 | 1.826 → **2.110** | 451 → **732** |
| `customers` | 0.150 → **0.213** | 48 → **75** | 0.169 → **0.242** | 53 → **89** |
| `customers-calm` | 0.125 → 0.123 | 33 → **44** | 0.136 → **0.187** | 36 → **306** |
| `customers-sparse` | 0.143 → **0.193** | 32 → **39** | 0.158 → **0.208** | 36 → **43** |
| `customers-sparse-3s` | 0.718 | 123 → 124 | 2.245 → 2.220 | 358 → 354 |
| `customers-bad-day` | 0.157 → **0.236** | 285 → 308 | 0.274 → **0.368** | 435 → 467 |

A single figure did not change. Without loss, rules that have no keys cost what they did. Keyed rules with a long `for` take up to half as many messages again, since
[every open key is now cut at once](bug-restart-puts-off-a-slow-alert.md).

The rise of `customers-calm` under loss [was a bug](bug-calm-keys-are-all-asked-for.md), and it is now 50 bytes. That of `many-rules` seems to be chance. The policy for plain rules has not changed.
Under loss its budget runs out now and then, and all 64 rules push for about 50 s, which happened three times in this run. Three minutes of the scenario under seeds 1 to 3 cost 484, 1,302 and 1,153 bytes at `010f926`,
and 636, 1,040 and 776 at `928f132`.

`customers-3s`, `customers-bad-day-3s`, `many-calm` and `window-1m` did not finish in the five minutes that they were given, at either commit, and `many-rules` may have been cut short.
The other rows were not run, and nothing was run at 800 sites.

## Since then

The rise of `customers-calm` under loss came from two bugs, which are mended, and it was 51 bytes at `f97389a`. That of `many-rules` looks like chance: over three short seeds it took 484 to 1,302 bytes at `010f926`,
and 636 to 1,040 at `928f132`. The table has not been measured again for the later fixes, whose own files give their costs.

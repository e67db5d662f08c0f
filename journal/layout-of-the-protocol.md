# The layout of the protocol

`monitor/` had its provers, its statuses and its pages in one heap, and they imported each other. `protocol/src` had 33 files beside its folders, and has 6 now.

Each folder of `monitor/` now uses only those before it: `scope`, `parts`, `pages`, `statuses`, `provers`. No behaviour was to change, and the protocol's 880 unit tests and stories passed unedited.

| Order | Why, or why not |
|---|---|
| The provers under the statuses | A prover asks the kernel which keys have alerts, so about 20 methods of `Keys` would need a trait on the hottest path. It was not built |
| **The statuses under the provers** | Chosen. The kernel had `Prover` already. `KeyedProver` and `Recounter` replace its imports of the ledger and of the distinct counts |

The provers could once reach every field of a `Monitor`. They now reach two, the prover and the keys. A distinct rule pays a few dynamic calls for each round, which was not measured.

53 comments no longer cite a saved plan. Those that name the test of their rule still do.

## What is left

- The tests of `pages` drive a `Watch`, so they import from `statuses`. Files within one folder still import each other.
- 27 names of types are still shared within the crate, of 53. Many are public, or are one idea in two modules, such as `site::Output` and `pair::Output`. The likeliest to mislead are `KeyId`, `Rows`, `Route` and `Word`. Types that are private to a file were not counted or renamed.
- Of the repeated lines that were added since 0.2.0, most are lists of fields and signatures. The two scripts that write fixtures share two small functions, and the checks repeat their options.
- `checks/every_key.py` and `checks/pairs.py` share the oracle with the other judges, but each keeps a record of its own. `checks/distinct.py` counts sets, and so has its own oracle.
- The tests on real processes still have fixed sleeps. They were not gone through, nor run on starved cores, for this change.

## Installed outside the checkout

| From | Built at | What ran |
|---|---|---|
| The package of `scripts/package.sh`, unpacked with `dpkg-deb -x` | fc6171da | The guide's first page, the dashboard in a browser, and `safezone demo` to its end |
| `cargo install --locked --debug --git file://… safezone`, with no optimisation | 72b17b1f | The guide's first page, and the dashboard in a browser |

Both paged a real Alertmanager for `shop.example` alone, and nothing needed mending. The static program has 36.9 MB, and the package 12.0 MB. Neither `apt-get install` nor systemd was tried.
